//! Who vouches for the contents of a snapshot.
//!
//! No header commits to the state, so the keys of a retired set could sign false pieces for a true block. But a correct
//! validator offers only a snapshot that it wrote itself, or took by the rule here. So trust passes from set to set.

use std::collections::{BTreeMap, BTreeSet};

use chimera_types::{Hash, Identity, Quorum};

use crate::Message;
use crate::context::Context;
use crate::outbox::Outbox;

/// The hash of the snapshot that each validator offered last.
#[derive(Default)]
pub(crate) struct Vouchers(BTreeMap<Identity, Hash>);

impl Vouchers {
    pub fn note_offer(&mut self, cx: &Context, from: Identity, quorum: &Quorum) {
        self.0.insert(from, quorum.statement.block);
        self.0.retain(|peer, _| cx.members.is_validator(peer));
    }

    /// Whether a correct validator of a recent set has signed or offered the snapshot of this verified quorum.
    pub fn vouch_for(&self, cx: &Context, quorum: &Quorum) -> bool {
        let Ok(voters) = cx.sets().signatories(quorum) else { return false };
        let signers = quorum.signers.iter().filter_map(|at| voters.members().get(at)).map(|own| own.card.identity);
        let offerers = self.0.iter().filter(|(_, hash)| **hash == quorum.statement.block).map(|(peer, _)| *peer);
        let all = BTreeSet::from_iter(signers.chain(offerers));
        cx.recent_sets().any(|set| set.has_correct_among(all.iter().copied()))
    }

    /// Asks those who haven't offered that snapshot which they have.
    pub fn canvass(&self, cx: &Context, outbox: &mut Outbox, quorum: &Quorum) {
        let mut peers = BTreeSet::new();
        cx.recent_sets().for_each(|set| peers.extend(set.validators.iter().map(|own| own.card.identity)));
        peers.retain(|peer| *peer != cx.me && self.0.get(peer) != Some(&quorum.statement.block));
        // No piece has this hash.
        outbox.send(peers, Message::FetchPiece(Hash::ZERO));
    }
}
