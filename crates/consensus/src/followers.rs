//! Who may follow this replica without voting, and who has subscribed to its news.
//!
//! New keys and identities cost nothing, so every limit here is for a whole party: an account, or a ledger's operator.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{Application, Hash, Identity, LedgerId, Network, Party, Signature};

use crate::Permit;
use crate::context::Context;
use crate::durations::{FOLLOWER_LEASE, READER_LEASE};
use crate::mempool::Submitter;

const FOLLOWERS_PER_PARTY_MAX: usize = 128;
pub(crate) const KEYS_PER_FOLLOWER_MAX: usize = 32;
/// Validators don't count, since their number is bounded.
const SUBSCRIBERS_MAX: usize = 1_024;

struct Subscription {
    party: Option<Party>,
    until: Duration,
    to_proposals: bool,
}

#[derive(Default)]
pub(crate) struct Followers {
    /// The keys that have vouched for each on its present connection, and whose the first was.
    sponsors: BTreeMap<Identity, (Vec<Identity>, Party)>,
    /// Those of them that have shown a permit.
    archives: BTreeMap<Identity, Permit>,
    /// Those of them whose keys were no longer accepted at the last look.
    lapsed: BTreeSet<Identity>,
    subscriptions: BTreeMap<Identity, Subscription>,
    /// The ledgers of which each has shown a rival handover on its present connection, where that stopped no bundles.
    disputes: BTreeMap<Identity, BTreeSet<LedgerId>>,
}

/// What a party signs to let a process follow.
pub(crate) fn credential(network: &Network, follower: &Identity) -> Hash {
    Hash::of("chimera/1/follower", &(network.id(), follower))
}

impl Followers {
    /// The party by whose right `peer` follows, for as long as a key that vouched for it is that party's.
    pub fn party_of(&self, app: &dyn Application, peer: &Identity) -> Option<Party> {
        self.keys_of(peer).iter().find_map(|key| app.party_of(key))
    }

    /// Whether `peer` is a validator here, or may follow.
    pub fn knows(&self, cx: &Context, app: &dyn Application, peer: &Identity) -> bool {
        *peer == cx.me || self.submitter_of(cx, app, peer).is_some()
    }

    /// Whether it was admitted on its present connection, if only by a key that has been withdrawn since.
    pub fn has_admitted(&self, peer: &Identity) -> bool {
        self.sponsors.contains_key(peer)
    }

    /// Those who have shown credentials that are still good.
    pub fn admitted(&self, app: &dyn Application) -> impl Iterator<Item = Identity> {
        self.sponsors.keys().copied().filter(|peer| self.party_of(app, peer).is_some())
    }

    /// Those whose credentials have ceased to be good since the last call.
    pub fn take_lapsed(&mut self, app: &dyn Application) -> Vec<Identity> {
        let lapsed = self.sponsors.keys().copied().filter(|peer| self.party_of(app, peer).is_none()).collect();
        let known = std::mem::replace(&mut self.lapsed, lapsed);
        self.lapsed.difference(&known).copied().collect()
    }

    /// Whether `peer` may be sent whole blocks, although it has no vote.
    pub fn is_archive(&self, app: &dyn Application, peer: &Identity) -> bool {
        self.archives.get(peer).is_some_and(|permit| app.operates(permit.ledger, &permit.operator))
    }

    /// Some may not be accepted, or no longer.
    pub fn keys_of(&self, peer: &Identity) -> Vec<Identity> {
        self.sponsors.get(peer).map_or_else(|| vec![*peer], |(keys, _)| keys.clone())
    }

    /// `None` for an unknown peer.
    pub fn submitter_of(&self, cx: &Context, app: &dyn Application, peer: &Identity) -> Option<Submitter> {
        match cx.members.is_validator(peer) {
            true => Some(Submitter::Validator(*peer)),
            false => self.party_of(app, peer).map(Submitter::Party),
        }
    }

    /// Admits a follower whose credential is good. Returns the fellow that had to make room: the one heard longest ago.
    pub fn on_introduction(
        &mut self,
        cx: &Context,
        app: &dyn Application,
        (from, key, signature): (Identity, Identity, &Signature),
        heard_at: impl Fn(&Identity) -> Option<Duration>,
    ) -> Option<Identity> {
        let network = &cx.config.network;
        let is_signed = || network.scheme().signed(&key, &credential(network, &from), signature);
        self.admit(app, (from, key), is_signed, heard_at)
    }

    /// The same for an archive.
    pub fn on_permit(
        &mut self,
        cx: &Context,
        app: &dyn Application,
        (from, permit): (Identity, &Permit),
        heard_at: impl Fn(&Identity) -> Option<Duration>,
    ) -> Option<Identity> {
        if !(app.operates(permit.ledger, &permit.operator) && permit.is_for(&cx.config.network, &from)) {
            return None;
        }
        self.archives.insert(from, *permit);
        self.admit(app, (from, permit.operator), || true, heard_at)
    }

    fn admit(
        &mut self,
        app: &dyn Application,
        (from, key): (Identity, Identity),
        is_signed: impl Fn() -> bool,
        heard_at: impl Fn(&Identity) -> Option<Duration>,
    ) -> Option<Identity> {
        // A further key needn't be accepted now. The follower is still owed the blocks from when it was.
        if let Some((keys, _)) = self.sponsors.get_mut(&from) {
            if !keys.contains(&key) && is_signed() {
                keys.drain(..keys.len().saturating_sub(KEYS_PER_FOLLOWER_MAX - 1));
                keys.push(key);
            }
            return None;
        }
        let party = app.party_of(&key).filter(|_| is_signed())?;
        self.sponsors.insert(from, (vec![key], party));
        let fellows =
            self.sponsors.iter().filter(|&(peer, (_, of))| *of == party && *peer != from).map(|(peer, _)| *peer);
        let is_crowded = fellows.clone().count() >= FOLLOWERS_PER_PARTY_MAX;
        let quietest = fellows.filter(|_| is_crowded).min_by_key(heard_at)?;
        self.dismiss(&quietest);
        Some(quietest)
    }

    pub fn note_dispute(&mut self, peer: Identity, ledger: LedgerId) {
        self.disputes.entry(peer).or_default().insert(ledger);
    }

    pub fn disputes_of(&self, peer: &Identity) -> Option<&BTreeSet<LedgerId>> {
        self.disputes.get(peer)
    }

    /// It must show its credentials again.
    pub fn dismiss(&mut self, peer: &Identity) {
        self.disputes.remove(peer);
        self.archives.remove(peer);
        if self.sponsors.remove(peer).is_some() {
            self.unsubscribe(peer);
        }
    }

    /// When there is no room, a party with more subscriptions than the newcomer's gives one up.
    pub fn subscribe(&mut self, cx: &Context, peer: Identity, submitter: Submitter, to_proposals: bool, dormant: bool) {
        let party = if let Submitter::Party(party) = submitter { Some(party) } else { None };
        if let Some(party) = party.filter(|_| !self.subscriptions.contains_key(&peer)) {
            let mut held = BTreeMap::<Party, Vec<Identity>>::new();
            for (&peer, subscription) in &self.subscriptions {
                subscription.party.into_iter().for_each(|party| held.entry(party).or_default().push(peer));
            }
            if held.values().map(Vec::len).sum::<usize>() >= SUBSCRIBERS_MAX {
                let own = held.get(&party).map_or(0, Vec::len);
                let greediest = held.values().max_by_key(|peers| peers.len()).filter(|peers| peers.len() > own + 1);
                let Some(peers) = greediest else { return };
                self.unsubscribe(&peers[0]);
            }
        }
        let lease = if party.is_none() && !to_proposals { READER_LEASE } else { FOLLOWER_LEASE };
        let until = if dormant { Duration::MAX } else { cx.now.monotonic + lease };
        self.subscriptions.insert(peer, Subscription { party, until, to_proposals });
    }

    pub fn unsubscribe(&mut self, peer: &Identity) {
        self.subscriptions.remove(peer);
    }

    /// Renewals may have waited for this replica's thread, for up to the `grace`.
    pub fn on_timer(&mut self, cx: &Context, grace: Duration) {
        self.subscriptions.retain(|_, subscription| cx.now.monotonic < subscription.until.saturating_add(grace));
    }

    pub fn is_subscriber(&self, peer: &Identity) -> bool {
        self.subscriptions.contains_key(peer)
    }

    /// Those who want proposals, or else everyone who wants timeout certificates and decisions.
    pub fn subscribers(&self, to_proposals: bool) -> impl Iterator<Item = Identity> + '_ {
        let wants = move |(_, subscription): &(_, &Subscription)| subscription.to_proposals || !to_proposals;
        self.subscriptions.iter().filter(wants).map(|(peer, _)| *peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{A, B, NETWORK, Stub, context, party, secret};

    fn peer(number: usize) -> Identity {
        Identity(Hash::of("peer", &(number as u64)).0)
    }

    #[test]
    fn a_party_with_many_keys_has_no_more_followers_than_one_with_a_single_key() {
        let (cx, mut followers, app) = (context(0), Followers::default(), Stub::default());
        for number in 0..1_024 {
            let key = secret(Stub::OPERATOR_KEYS.start + (number % 4) as u8);
            let signature = NETWORK.scheme().sign(key, &credential(&NETWORK, &peer(number)));
            followers.on_introduction(&cx, &app, (peer(number), key.identity(), &signature), |_| None);
            followers.subscribe(
                &cx,
                peer(number),
                followers.submitter_of(&cx, &app, &peer(number)).unwrap(),
                true,
                false,
            );
        }
        let admitted = (0..1_024).filter(|&number| followers.party_of(&app, &peer(number)).is_some());
        assert_eq!([admitted.count(), followers.subscribers(true).count()], [FOLLOWERS_PER_PARTY_MAX; 2]);
    }

    #[test]
    fn when_subscriptions_run_out_a_new_party_gets_an_equal_share_and_a_validator_its_own() {
        let (cx, mut followers) = (context(0), Followers::default());
        for number in 0..9 * FOLLOWERS_PER_PARTY_MAX {
            followers.subscribe(
                &cx,
                peer(number),
                Submitter::Party(party((number / FOLLOWERS_PER_PARTY_MAX) as u8)),
                true,
                false,
            );
        }
        let last = (8 * FOLLOWERS_PER_PARTY_MAX..9 * FOLLOWERS_PER_PARTY_MAX).map(peer);
        assert_eq!(last.filter(|peer| followers.is_subscriber(peer)).count(), SUBSCRIBERS_MAX / 9);
        let validator = secret(1).identity();
        followers.subscribe(&cx, validator, Submitter::Validator(validator), true, false);
        assert_eq!(followers.subscribers(true).count(), SUBSCRIBERS_MAX + 1);
    }

    #[test]
    fn a_permit_counts_only_while_its_key_operates_the_ledger_that_it_names() {
        let is_archive = |ledger| {
            let (cx, mut followers, app) = (context(0), Followers::default(), Stub::default());
            let permit = Permit::sign(&NETWORK, ledger, secret(Stub::OPERATOR_KEYS.start), &peer(0));
            followers.on_permit(&cx, &app, (peer(0), &permit), |_| None);
            [followers.is_archive(&app, &peer(0)), followers.knows(&cx, &app, &peer(0))]
        };
        assert_eq!([A, B].map(is_archive), [[true; 2], [false; 2]]);
    }
}
