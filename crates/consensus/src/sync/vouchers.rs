//! Who vouches for the contents of a snapshot.
//!
//! No header commits to the state, so the keys of a retired set could sign false pieces for a true block. But a correct
//! validator offers only a snapshot that it wrote itself, or took by the rule here. So trust passes from set to set.
//!
//! After a change of all validators only the set that left has the state. It is believed until the new one has begun,
//! since over a third of that one are then correct and have the state too.

use std::collections::{BTreeMap, BTreeSet};

use chimera_types::{Hash, Identity, Quorum, SetId, ValidatorSet, trust};

use crate::acceptor::{Chains, Mark};
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Message, SideStatus};

#[derive(Default)]
pub(crate) struct Vouchers {
    /// The quorum of the snapshot that this validator had before its start. Its own word needs no other, and the others may
    /// be too light to give theirs.
    pub once_held: Option<Quorum>,
    /// The hash of the snapshot that each validator offered last.
    offers: BTreeMap<Identity, Hash>,
    /// The members of each latest set whose last status had no lock of its epoch.
    yet_to_lock: BTreeMap<SetId, BTreeSet<Identity>>,
    /// Those whose status is wanted.
    unheard: BTreeSet<Identity>,
}

fn members(set: &ValidatorSet) -> impl Iterator<Item = Identity> {
    set.validators.iter().map(|validator| validator.card.identity)
}

fn is_of(set: SetId, mark: Option<Mark>) -> bool {
    mark.is_some_and(|mark| mark.rank.0 >= set.epoch)
}

impl Vouchers {
    pub fn note_offer(&mut self, cx: &Context, from: Identity, quorum: &Quorum) {
        self.offers.insert(from, quorum.statement.block);
        self.offers.retain(|peer, _| cx.members.is_validator(peer));
    }

    pub fn note_status(&mut self, cx: &Context, from: Identity, sides: &[SideStatus]) {
        self.yet_to_lock.retain(|&set, _| !cx.sets().has_retired(set));
        for side in sides.iter().filter(|side| cx.members.placement_of(&[side.set]).is_some()) {
            let those = self.yet_to_lock.entry(side.set).or_default();
            let counts = cx.members.is_validator(&from) && !is_of(side.set, side.lock);
            _ = if counts { those.insert(from) } else { those.remove(&from) };
        }
    }

    /// Whether a correct validator has signed, offered or held the snapshot of this verified quorum.
    pub fn vouch_for(&self, cx: &Context, chain: &impl Chains, quorum: &Quorum) -> bool {
        // No correct peer serves a validator that is in no set, so this one has yet to hear of a handover.
        if cx.mine().is_empty() && cx.config.accounts.is_empty() && cx.config.permit.is_none() {
            return false;
        }
        if self.once_held.as_ref().is_some_and(|own| own.statement == quorum.statement) {
            return true;
        }
        let Ok(voters) = cx.sets().signatories(quorum) else { return false };
        let signers = voters.signers_of(quorum).map(|own| own.card.identity);
        let offerers = self.offers.iter().filter(|(_, hash)| **hash == quorum.statement.block).map(|(peer, _)| *peer);
        let all = BTreeSet::from_iter(signers.chain(offerers));
        let vouches = |set: &ValidatorSet| set.has_correct_among(all.iter().copied());
        cx.served().iter().map(|&ledger| cx.sets().latest(ledger)).any(|latest| {
            let previous = || cx.sets().get(latest.id.previous()).filter(|_| self.has_yet_to_begin(cx, chain, latest));
            vouches(latest) || previous().is_some_and(|previous| vouches(&previous))
        })
    }

    /// Any quorum has a correct member with a lock on each block that the set has decided.
    fn has_yet_to_begin(&self, cx: &Context, chain: &impl Chains, set: &ValidatorSet) -> bool {
        let weight = |member: Identity| u64::from(set.weight_of(&member));
        let (total, unheard): (u64, u64) = (members(set).map(weight).sum(), self.in_doubt(cx, set).map(weight).sum());
        !is_of(set.id, chain.polka(set.id.ledger)) && total - unheard >= trust::quorum(total)
    }

    /// The other members that may have a lock of the set's epoch.
    fn in_doubt(&self, cx: &Context, set: &ValidatorSet) -> impl Iterator<Item = Identity> {
        let those = self.yet_to_lock.get(&set.id);
        members(set).filter(move |member| *member != cx.me && !those.is_some_and(|those| those.contains(member)))
    }

    /// Asks those who haven't offered that snapshot which they have.
    pub fn canvass(&mut self, cx: &Context, chain: &impl Chains, outbox: &mut Outbox, quorum: &Quorum) {
        let mut peers = BTreeSet::new();
        cx.recent_sets().for_each(|set| peers.extend(members(&set)));
        peers.retain(|peer| *peer != cx.me && self.offers.get(peer) != Some(&quorum.statement.block));
        // No piece has this hash.
        outbox.send(peers, Message::FetchPiece(Hash::ZERO));
        let latest = cx.served().iter().map(|&ledger| cx.sets().latest(ledger));
        let idle = latest.filter(|set| !is_of(set.id, chain.polka(set.id.ledger)));
        self.unheard = idle.flat_map(|set| self.in_doubt(cx, set)).collect();
    }

    pub fn take_unheard(&mut self) -> BTreeSet<Identity> {
        std::mem::take(&mut self.unheard)
    }
}
