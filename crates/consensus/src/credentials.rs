//! How a follower shows validators that an admitted account stands behind it, and an archive that a ledger's operator does.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Hash, Identity, LedgerId, Network, Secret, Signature};

use crate::context::Context;
use crate::followers::credential;
use crate::strangers::{self, Silences};
use crate::{Message, Output};

/// So many refusals in a row are no accident.
const REFUSALS_MAX: u32 = 8;

/// An operator's word that one process may be sent a ledger's whole blocks. It counts while that key operates that ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Permit {
    pub ledger: LedgerId,
    pub operator: Identity,
    pub signature: Signature,
}

impl Permit {
    pub fn sign(network: &Network, ledger: LedgerId, operator: &Secret, archive: &Identity) -> Permit {
        let signature = network.scheme().sign(operator, &Permit::digest(network, ledger, archive));
        Permit { ledger, operator: operator.identity(), signature }
    }

    pub fn is_for(&self, network: &Network, archive: &Identity) -> bool {
        let signs = |digest| network.scheme().signed(&self.operator, &digest, &self.signature);
        signs(Permit::digest(network, self.ledger, archive))
            || (self.is_by_first_operator(network) && signs(Hash::of("chimera/4/archive", &(network.id(), archive))))
    }

    /// The permits of 0.4.0 don't sign their ledger. But it let a ledger's first key sign for no other, so that key names it.
    fn is_by_first_operator(&self, network: &Network) -> bool {
        network.ledger_ids().filter(|&ledger| network.ledger(ledger).operator == self.operator).eq([self.ledger])
    }

    fn digest(network: &Network, ledger: LedgerId, archive: &Identity) -> Hash {
        Hash::of("chimera/5/archive", &(network.id(), ledger, archive))
    }
}

#[derive(Default)]
pub(crate) struct Credentials {
    /// Signed when it is first needed.
    introduction: Option<Message>,
    shown_to: BTreeSet<Identity>,
    silences: Silences,
    /// When a validator last told this follower how the chain stands, which it does only for those that it knows.
    pub news_at: Option<Duration>,
    /// How often validators have called it unknown since. Once or twice may only mean that one has restarted.
    refusals: u32,
}

impl Credentials {
    /// What must go before a message to `peers`, for those that may not know this replica. An opened partition doesn't tell
    /// a stranger that it is one, so a question's long silence counts as that.
    pub fn precede(&mut self, cx: &Context, message: &Message, peers: &[Identity]) -> Vec<Output> {
        let to = self.silences.note_sent(cx, message, peers);
        to.iter().for_each(|peer| self.show_again(peer));
        let reminder = to.first().and_then(|_| strangers::acquaintance(cx));
        let mut outputs = self.introduce_to(cx, peers, matches!(message, Message::FetchOpening(_)));
        outputs.extend(reminder.map(|message| Output::Send { to, message, durable: false }));
        outputs
    }

    /// A follower learns an opened partition's validators only once they know it, so it first `seeks` among the base chains'.
    fn introduce_to(&mut self, cx: &Context, peers: &[Identity], seeks: bool) -> Vec<Output> {
        let (keys, network) = (&cx.config.accounts, &cx.config.network);
        if keys.is_empty() && cx.config.permit.is_none() {
            return Vec::new();
        }
        let is_new = |peer: &Identity| {
            (cx.members.is_validator(peer) || (seeks && strangers::is_present(cx, peer))) && self.shown_to.insert(*peer)
        };
        let to: Vec<_> = peers.iter().copied().filter(is_new).collect();
        if to.is_empty() {
            return Vec::new();
        }
        let vouch = |key: &Secret| (key.identity(), network.scheme().sign(key, &credential(network, &cx.me)));
        let introduce = || Message::Introduce(keys.iter().map(vouch).collect());
        let introduction = (!keys.is_empty()).then(|| self.introduction.get_or_insert_with(introduce).clone());
        let send = |message| Output::Send { to: to.clone(), message, durable: false };
        introduction.into_iter().chain(cx.config.permit.map(Message::Permit)).map(send).collect()
    }

    /// Notes what a message shows of whether validators accept this replica.
    pub fn observe(&mut self, cx: &Context, from: &Identity, message: &Message) {
        self.silences.note_heard(from);
        match message {
            _ if !cx.mine().is_empty() || cx.members.everyone().committee.index_of(from).is_none() => {}
            Message::Unknown => self.refusals = self.refusals.saturating_add(1),
            Message::Proposal(_) | Message::Heartbeat(_) | Message::Status(_) => {
                (self.news_at, self.refusals) = (Some(cx.now.monotonic), 0)
            }
            _ => {}
        }
    }

    /// A follower stays awake then, since only that shows whether it is shut out.
    pub fn are_in_doubt(&self) -> bool {
        self.refusals > 0
    }

    pub fn are_refused(&self) -> bool {
        self.refusals >= REFUSALS_MAX
    }

    /// A peer may have lost them.
    pub fn show_again(&mut self, peer: &Identity) {
        self.shown_to.remove(peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{A, B, NETWORK, context, peer, secret};

    #[test]
    fn each_validator_is_shown_them_once_for_each_time_that_it_may_have_lost_them() {
        let (mut cx, mut credentials) = (context(9), Credentials::default());
        cx.config.accounts = vec![secret(12).clone(), secret(13).clone()];
        let outputs = credentials.introduce_to(&cx, &[peer(1), peer(10)], false);
        assert!(matches!(&outputs[..], [Output::Send { message: Message::Introduce(keys), .. }] if keys.len() == 2));
        assert!(credentials.introduce_to(&cx, &[peer(1), peer(10)], false).is_empty());
        credentials.show_again(&peer(1));
        let outputs = credentials.introduce_to(&cx, &[peer(1), peer(10)], false);
        assert!(matches!(&outputs[0], Output::Send { to, .. } if *to == [peer(1)]));
    }

    #[test]
    fn a_permit_is_for_one_ledger_even_if_its_key_operates_two() {
        let permit = Permit::sign(&NETWORK, A, secret(15), &peer(9));
        assert!(permit.is_for(&NETWORK, &peer(9)));
        assert!(!Permit { ledger: B, ..permit }.is_for(&NETWORK, &peer(9)));
    }

    #[test]
    fn a_permit_that_signs_no_ledger_counts_only_where_its_key_names_one() {
        let mut genesis = NETWORK.genesis().clone();
        genesis.ledgers[1].operator = peer(14);
        let apart = Network::with_scheme(genesis, NETWORK.scheme()).unwrap();
        let counts = |network: &Network, key| {
            let signature =
                network.scheme().sign(secret(key), &Hash::of("chimera/4/archive", &(network.id(), peer(9))));
            [A, B].map(|ledger| Permit { ledger, operator: peer(key), signature }.is_for(network, &peer(9)))
        };
        assert_eq!([counts(&apart, 15), counts(&apart, 14)], [[true, false], [false, true]]);
        assert_eq!([counts(&apart, 13), counts(&NETWORK, 15)], [[false; 2]; 2]);
    }
}
