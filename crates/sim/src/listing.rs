//! In seeds with [`LISTED_BIT`], most quorums turn on their way into ones with parts, by the same voters.
//!
//! Replicas then log those, certify snapshots and hand over with them, and put them in proofs and imports.

use chimera_consensus::Message;
use chimera_types::testing::{part_of, place_among, vote_at};
use chimera_types::{Committee, Kind, Quorum, Secret, Sets, Vote};

use crate::Path;
use crate::cast::KEYS;
use crate::dice::Dice;
use crate::process::ProcessId;
use crate::world::{Seat, World};

/// It can be added to a seed of any other kind.
pub const LISTED_BIT: u64 = 1 << 48;

const LEAF_COUNTS: [usize; 5] = [1, 2, 3, 5, 8];

impl World {
    pub fn list_the_votes(&mut self, seat: Seat, message: &mut Message) {
        let Some(host) = self.processes[seat.process].hosts.get(&seat.partition) else { return };
        // Its MACs are on the statement itself.
        if !self.has_lists || matches!(message, Message::AuthenticatedPolka { .. }) || self.dice.percent(15) {
            return;
        }
        let (sets, dice) = (host.replica.sets(), &mut self.dice);
        message.for_each_quorum(|quorum| {
            let Ok(voters) = sets.signatories(quorum) else { return };
            if quorum.parts.is_empty() && sets.are_signed(&voters, quorum) {
                *quorum = in_parts(sets, &voters, quorum, dice);
            }
        });
    }

    /// Counts the uses that a replica has made of quorums with parts, as far as its message shows them.
    pub fn note_parts(&mut self, message: &mut Message) {
        let path = match message {
            _ if !self.has_lists => return,
            Message::Handovers(_) => Path::ListedHandover,
            Message::Snapshot { .. } | Message::Export { .. } => Path::ListedSnapshot,
            Message::Status(_) => Path::ListedStatus,
            _ => return,
        };
        message.for_each_quorum(|quorum| quorum.parts.iter().take(1).for_each(|_| self.coverage.reach(path)));
    }

    /// The vote that a peer shows to its own voter may be a listed one too.
    pub fn list_a_shown_vote(&mut self, seat: Seat, to: ProcessId, message: &mut Message) {
        let (Message::Status(status), true) = (message, self.has_lists) else { return };
        let (Some(host), key) = (self.processes[seat.process].hosts.get(&seat.partition), self.processes[to].secret)
        else {
            return;
        };
        let is_real = |vote: &&mut Vote| vote.signed_by(&key.vote_key(), &self.network, seat.partition);
        if let Some(vote) =
            status.your_vote.as_mut().filter(is_real).filter(|vote| vote.statement.kind != Kind::Timeout)
        {
            let sets = host.replica.sets();
            let place = place_among(sets, &vote.statement, self.dice.pick(&LEAF_COUNTS), self.now);
            *vote = vote_at(sets, vote.statement.clone(), place, key);
        }
    }
}

fn in_parts(sets: &Sets, voters: &Committee, whole: &Quorum, dice: &mut Dice) -> Quorum {
    let statement = &whole.statement;
    let has_signed = |key: &&Secret| voters.signers_of(whole).any(|it| it.card.vote_key == key.vote_key());
    let (keys, quorate) = (Vec::from_iter(KEYS.validators.iter().filter(has_signed)), voters.quorate_in(whole));
    // A decision needs no part that is short of a quorum. Fewer votes of other kinds still count for something.
    let needed = voters.sets().iter().filter(|set| statement.kind != Kind::TwoA || quorate.contains(&set.id.ledger));
    let mut part = |set| {
        let place = place_among(sets, statement, dice.pick(&LEAF_COUNTS), dice.within(0..u64::MAX));
        part_of(sets, set, statement, place, keys.iter().copied())
    };
    match Vec::from_iter(needed.filter_map(&mut part)) {
        parts if parts.is_empty() => whole.clone(),
        parts => Quorum { enclosed: whole.enclosed.clone(), ..Quorum::of_parts(statement.clone(), parts) },
    }
}
