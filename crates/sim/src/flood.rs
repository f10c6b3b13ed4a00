//! A validator that buries its peers in votes and quorums which are false, or true and of no use.

use std::sync::Arc;

use chimera_consensus::{Message, Proposal};
use chimera_types::*;

use crate::Path;
use crate::world::{Micros, SECOND, Seat, World};

/// More than the statements that a replica lets one voter open.
const BURST: usize = 700;
const DRIZZLE: usize = 6;
const BURST_GAP: Micros = 20 * SECOND;

impl World {
    /// Sends one peer a mix of near misses of a real proposal. That is an aggregator, mostly.
    pub fn flood(&mut self, seat: Seat, proposal: &Proposal) {
        let anyone = self.dice.pick(&self.cast.cards).identity;
        let to = self
            .dice
            .any(proposal.route.aggregators.iter().copied())
            .filter(|_| self.dice.percent(70))
            .unwrap_or(anyone);
        let burst = self.now >= self.storm.flood_at && self.dice.percent(10);
        if to == self.processes[seat.process].secret.identity() || !(burst || self.dice.percent(20)) {
            return;
        }
        if burst {
            self.storm.flood_at = self.now + BURST_GAP;
            self.coverage.reach(Path::Flood);
        }
        for _ in 0..if burst { BURST } else { DRIZZLE } {
            let statement = self.near_miss(proposal);
            let quorum = self.dice.percent(20).then(|| self.false_quorum(seat, statement.clone())).flatten();
            let message = match quorum {
                Some(polka) if self.dice.percent(30) => Message::AuthenticatedPolka { polka, mac: Mac::default() },
                Some(quorum) => Message::Quorum(quorum),
                None => self.vote_of(seat, statement),
            };
            self.send(seat, &to, message, 0);
        }
    }

    /// It names the real block at no wrong place, and no other block in a 1b at the real one, which would expel it.
    fn near_miss(&mut self, proposal: &Proposal) -> Statement {
        let (header, mut ballot) = (&proposal.block.header, proposal.ballot.clone());
        let kind = self.dice.pick(&[Kind::OneB, Kind::TwoA, Kind::TwoA, Kind::Timeout, Kind::Snapshot]);
        ballot.term = ballot.term.saturating_add(self.dice.pick(&[0, 0, 0, 1, 2, 1_000, u32::MAX]));
        let (ahead, junk) = (self.dice.within(1..1 << 40), Hash::of("junk", &self.dice.within(0..u64::MAX)));
        let (height, block) = match self.dice.below(10) {
            0 => (header.draft.height, header.hash()),
            1 if kind != Kind::OneB => (self.dice.pick(&[0, header.draft.height, Height::MAX]), junk),
            _ => (header.draft.height + 1_000 + ahead, junk),
        };
        Statement { kind, ballot, height, block }
    }

    /// Its own signature, in the name of everybody, or with made-up sets of which it is the only member.
    fn false_quorum(&mut self, seat: Seat, statement: Statement) -> Option<Quorum> {
        let (voters, process) =
            (self.replica(seat)?.sets().voters(&statement.ballot).ok()?, &self.processes[seat.process]);
        let validators = vec![Validator { card: self.cast.cards[process.validator?].clone(), weight: 1 }];
        let alone =
            |set: &Arc<ValidatorSet>| ValidatorSet { validators: validators.clone(), ..ValidatorSet::clone(set) };
        let enclosed: Vec<_> = voters.sets().iter().map(alone).map(Arc::new).collect();
        let (count, enclosed) =
            if self.dice.percent(70) { (voters.members().len(), Vec::new()) } else { (1, enclosed) };
        let mut signers = Signers::none(count);
        (0..count).for_each(|member| signers.insert(member));
        let share = process.secret.share(Scheme::Simulated, &statement.digest(&self.network, seat.partition));
        Some(Quorum { enclosed, ..Quorum::new(statement, signers, Scheme::Simulated.aggregate([&share].into_iter())?) })
    }
}
