//! What a peer that neither serves nor follows the partition may still be sent: nothing beyond its own handover.

use chimera_types::{Height, Identity, Quorum, SetId, Sets};

use crate::Message;

/// The height of the last block on which `peer` had a say, if it was in a set that has just handed over, and else 0.
pub(crate) fn last_height_of(peer: &Identity, sets: &Sets) -> Height {
    let left = |id: SetId| {
        let old = sets.get(SetId { epoch: id.epoch.checked_sub(1)?, ..id })?;
        sets.handover(id).filter(|_| old.weight_of(peer) > 0).map(|handover| handover.header.draft.height)
    };
    sets.latest_ids().into_iter().filter_map(left).max().unwrap_or(0)
}

/// Whether a message can tell what is in a block, or make its receiver ask for one.
pub(crate) fn tells_of_blocks(message: &Message) -> bool {
    use Message::*;
    matches!(
        message,
        Proposal(_)
            | Heartbeat(_)
            | Blocks { .. }
            | Snapshot { .. }
            | Piece(_)
            | Export { .. }
            | ExportedPiece(_)
            | Outline(_)
            | LongBlocks(_)
            | Slice { .. }
            | Submit(_)
            | SubmitAfter(..)
            | Complain(_)
            | Quorum(_)
            | Status(_)
    )
}

/// The part of a message that is about heights up to `last`, if any is.
pub(crate) fn up_to(message: &Message, last: Height) -> Option<Message> {
    let (mut message, is_old) = (message.clone(), |quorum: &Quorum| quorum.statement.height <= last);
    match &mut message {
        Message::Proposal(proposal) if proposal.block.header.draft.height <= last => {}
        Message::Quorum(quorum) if is_old(quorum) => {}
        Message::Status(status) => status.quorums.retain(is_old),
        Message::Blocks { blocks, quorums, settled_to } => {
            blocks.retain(|block| block.header.draft.height <= last);
            quorums.retain(is_old);
            *settled_to = last.min(*settled_to);
        }
        _ => return None,
    }
    Some(message)
}

#[cfg(test)]
mod tests {
    use super::*;
    use chimera_types::Hash;

    use crate::testing::{A, context, handover_to, one_b, peer, quorum, set};

    #[test]
    fn a_validator_that_left_is_told_of_blocks_up_to_its_handover_and_an_unknown_peer_of_none() {
        let mut cx = context(1);
        assert!(cx.members.adopt(&handover_to(set(A, 1, 1..5))));
        let [left, unknown] = [0, 9].map(|index| last_height_of(&peer(index), cx.sets()));
        let polka = |height| Message::Quorum(quorum(one_b(height, Hash::ZERO), 0..8));
        assert_eq!(up_to(&polka(1), left), Some(polka(1)));
        assert_eq!([up_to(&polka(2), left), up_to(&polka(1), unknown)], [None, None]);
        assert_eq!(up_to(&Message::Piece("state".into()), left), None);
    }
}
