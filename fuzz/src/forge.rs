//! Changes consensus values field by field, and signs the result with everybody's keys.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::*;

use crate::bend;
use crate::harness::{NETWORK, secret};
use crate::tape::Tape;

/// Chooses a quorum with parts. It is a single value, so that the inputs which are kept as tests keep their meaning.
const LISTED: u8 = 0xa7;

pub fn secret_of(identity: &Identity) -> Option<&'static Secret> {
    (0..128).map(secret).find(|secret| secret.identity() == *identity)
}

/// Signs for whoever the quorum names.
pub fn sign_quorum(quorum: &mut Quorum, sets: &Sets) {
    let Ok(voters) = sets.voters(&quorum.statement.ballot) else { return };
    let Some(sums) = voters.sums(quorum, NETWORK.domain(sets.partition()), sets.partition()) else { return };
    let mut signatures = Vec::from_iter(quorum.parts.iter_mut().map(|part| &mut part.signature));
    signatures.push(&mut quorum.signature);
    for (Sum { seats, digest, .. }, signature) in sums.iter().zip(signatures) {
        let signers = seats.iter().filter_map(|&seat| secret_of(&voters.members()[seat].card.identity));
        let shares: Vec<_> = signers.map(|signer| signer.share(Scheme::Simulated, digest)).collect();
        *signature = Scheme::Simulated.aggregate(shares.iter()).unwrap_or(*signature);
    }
}

fn any_place(tape: &mut Tape) -> chimera_types::Place {
    match tape.below(PATH_HASHES_MAX + 2) {
        0 => chimera_types::Place::ALONE,
        length => chimera_types::Place { salt: VoteSalt([1; _]), path: vec![Hash([2; _]); length] },
    }
}

/// Changes a quorum's parts. One that has none gets a part of each ledger's first validators, to be signed later.
fn bend_parts(quorum: &mut Quorum, tape: &mut Tape) {
    let at = tape.below(quorum.parts.len());
    let Some(part) = quorum.parts.get_mut(at) else {
        let part = |ledger: &Ledger| {
            let mut signers = Signers::none(ledger.set.validators.len());
            (0..ledger.set.validators.len()).for_each(|seat| signers.insert(seat));
            Part { ledger: ledger.set.id.ledger, place: any_place(tape), signers, signature: quorum.signature }
        };
        let ledgers = quorum.statement.ballot.ledgers().filter_map(|id| NETWORK.ledgers().get(usize::from(id)));
        let parts = ledgers.map(part).collect();
        return *quorum = Quorum::of_parts(quorum.statement.clone(), parts);
    };
    match tape.below(5) {
        0 => part.ledger = tape.number(part.ledger.into()) as LedgerId,
        1 => part.signers.0 = tape.bytes(2).to_vec(),
        2 => part.place = any_place(tape),
        3 => bend::list(&mut part.place.path, tape),
        _ => bend::list(&mut quorum.parts, tape),
    }
}

/// Keeps the change only if the value can still be decoded.
pub fn bend_encoded<T: BorshSerialize + BorshDeserialize>(value: &mut T, tape: &mut Tape) {
    let mut bytes = encode(value);
    bend::bytes(&mut bytes, tape);
    if let Ok(changed) = borsh::from_slice(&bytes) {
        *value = changed;
    }
}

fn bend_set(set: &mut SetId, tape: &mut Tape) {
    match tape.flag() {
        true => set.ledger = tape.number(set.ledger.into()) as LedgerId,
        false => set.epoch = tape.number(set.epoch.into()) as Epoch,
    }
}

pub fn bend_ballot(ballot: &mut Ballot, tape: &mut Tape) {
    let at = tape.below(ballot.sets.len());
    match tape.below(5) {
        0 => ballot.term = tape.number(ballot.term.into()) as u32,
        1 => ballot.round = tape.number(ballot.round.into()) as u32,
        2 => bend::list(&mut ballot.sets, tape),
        3 => ballot.sets.get_mut(at).into_iter().for_each(|set| bend_set(set, tape)),
        _ => {
            ballot.round = tape.number(ballot.round.into()) as u32;
            ballot.sets = ballot.sets.get(at).into_iter().copied().collect();
        }
    }
}

/// `blocks` are those that it may name instead.
pub fn bend_statement(statement: &mut Statement, blocks: &[Header], tape: &mut Tape) {
    match (tape.below(4), tape.any(blocks)) {
        (0, _) => statement.kind = tape.pick(&[Kind::OneB, Kind::TwoA, Kind::Timeout, Kind::Snapshot]),
        (1, _) => statement.height = tape.number(statement.height),
        (2, Some(header)) => (statement.height, statement.block) = (header.draft.height, header.hash()),
        _ => bend_ballot(&mut statement.ballot, tape),
    }
}

pub fn bend_quorum(quorum: &mut Quorum, blocks: &[Header], tape: &mut Tape) {
    match tape.byte() {
        LISTED => (0..=tape.below(3)).for_each(|_| bend_parts(quorum, tape)),
        choice if choice % 4 == 0 => quorum.signers.0 = tape.bytes(2).to_vec(),
        _ => bend_statement(&mut quorum.statement, blocks, tape),
    }
}

pub fn bend_draft(draft: &mut Draft, blocks: &[Header], tape: &mut Tape) {
    let at = tape.below(draft.links.len());
    match (tape.below(8), draft.links.get_mut(at), tape.any(blocks)) {
        (0, ..) => draft.height = tape.number(draft.height),
        (1, ..) => draft.settled = tape.number(draft.settled),
        (2, ..) => draft.time_ms = tape.number(draft.time_ms),
        (3, Some(link), _) => bend_set(&mut link.set, tape),
        (4, Some(link), Some(parent)) => {
            link.parent = parent.hash();
            draft.height = draft.height.max(parent.draft.height.saturating_add(1));
        }
        (5 | 6, _, Some(Header { draft: parent, results })) => {
            let hash = Header { draft: parent.clone(), results: results.clone() }.hash();
            draft.links.iter_mut().for_each(|link| link.parent = hash);
            (draft.height, draft.time_ms) = (parent.height.saturating_add(1), parent.time_ms);
            draft.settled = if parent.is_merge() { parent.height } else { parent.settled };
        }
        _ => bend::list(&mut draft.links, tape),
    }
}

pub fn bend_handover(handover: &mut Arc<Handover>, tape: &mut Tape) {
    let Handover { set, header, decision } = Arc::make_mut(handover);
    match tape.below(4) {
        0 => bend_draft(&mut header.draft, &[], tape),
        1 => bend_set(&mut Arc::make_mut(set).id, tape),
        2 => bend::list(&mut Arc::make_mut(set).validators, tape),
        _ => bend_encoded(set, tape),
    }
    header.results.handovers = vec![set.hash()];
    (decision.statement.height, decision.statement.block) = (header.draft.height, header.hash());
}

/// Leaves the proof's own header as it is.
pub fn bend_proof(proof: &mut Proof, tape: &mut Tape) {
    let blocks = [std::slice::from_ref(&proof.header), &proof.descendants].concat();
    let at = tape.below(proof.quorums.len());
    match (tape.below(4), proof.quorums.get_mut(at)) {
        (0 | 1, Some(quorum)) => bend_quorum(quorum, &blocks, tape),
        (2, _) => {
            let mut header = tape.pick(&blocks);
            bend_draft(&mut header.draft, &blocks, tape);
            proof.descendants.push(header);
        }
        _ => bend::list(&mut proof.quorums, tape),
    }
}
