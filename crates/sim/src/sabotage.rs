//! What a ledger can do to its partners once its quorum is Byzantine: it signs anything at all.

use std::sync::Arc;

use chimera_consensus::Message;
use chimera_types::*;

use crate::Path;
use crate::adversary::Adversary;
use crate::cast::KEYS;
use crate::world::{Seat, World};

impl World {
    /// Shows one forgery to some of the network.
    pub fn sabotage(&mut self) -> Option<()> {
        let rogue = self.cast.rogue?;
        let shared =
            |seat: &Seat| matches!(self.network.ledgers_of(seat.partition), all @ [_, _, ..] if all.contains(&rogue));
        let saboteurs = self.seats().filter(|seat| self.processes[seat.process].adversary == Some(Adversary::Saboteur));
        let seats: Vec<_> = saboteurs.filter(shared).collect();
        let seat = self.dice.any(seats)?;
        let side = self.replica(seat)?.status().ledgers.into_iter().find(|side| side.set.ledger == rogue)?;
        let term = side.term.saturating_add(self.dice.pick(&[0, 0, 0, 0, 1, 1, 7, u32::MAX]));
        let ballot = Ballot { term, round: side.round + 1, sets: vec![side.set] };
        let (kind, nowhere) = (self.dice.pick(&[Kind::OneB, Kind::TwoA, Kind::TwoA]), Hash::of("nowhere", &self.now));
        let message = match self.dice.below(8) {
            0 => Message::Quorum(
                self.certify(seat, Statement { kind: Kind::Wish, ballot, height: 0, block: Hash::ZERO })?,
            ),
            1 => {
                let height = side.decided.saturating_add(self.dice.pick(&[0, 1, 1_000, Height::MAX]));
                Message::Quorum(self.certify(seat, Statement { kind, ballot, height, block: nowhere })?)
            }
            2 => Message::Handovers(vec![Arc::new(self.false_handover(seat, ballot)?)]),
            _ => {
                let header = self.fork(seat, side.set)?;
                let (height, block) = (header.draft.height, header.hash());
                self.storm.forks.insert(block, Arc::new(Block { header, entries: Vec::new() }));
                Message::Quorum(self.certify(seat, Statement { kind, ballot, height, block })?)
            }
        };
        self.coverage.reach(Path::Sabotage);
        let reach = self.dice.pick(&[30, 100]);
        for identity in self.processes.iter().map(|process| process.secret.identity()).collect::<Vec<_>>() {
            if self.dice.percent(reach) {
                self.send(seat, &identity, message.clone(), 0);
            }
        }
        Some(())
    }

    /// The signatures of all adversaries, if they are a quorum.
    fn certify(&self, seat: Seat, statement: Statement) -> Option<Quorum> {
        let sets = self.replica(seat)?.sets();
        let (voters, digest) = (sets.voters(&statement.ballot).ok()?, statement.digest(&self.network, seat.partition));
        let (mut signers, mut shares) = (Signers::none(voters.members().len()), Vec::new());
        for secret in self.cast.adversaries.keys().map(|&id| &KEYS.validators[id]) {
            if let Some(member) = voters.index_of(&secret.identity()) {
                signers.insert(member);
                shares.push(secret.share(Scheme::Simulated, &digest));
            }
        }
        let quorum =
            Quorum { statement, signers, signature: Scheme::Simulated.aggregate(shares.iter())?, enclosed: Vec::new() };
        sets.verify(&quorum).is_ok().then_some(quorum)
    }

    /// A valid solo block, on the ledger's decided block or a little below it.
    fn fork(&mut self, seat: Seat, set: SetId) -> Option<Header> {
        let (steps, replica) = (self.dice.below(4), &mut self.host(seat).replica);
        let down = |hash: &Hash| Some(replica.block(hash)?.header.draft.link(set.ledger)?.parent);
        let chain = std::iter::successors(Some(replica.decided(set.ledger).1), down);
        let parent = chain.take(steps + 1).filter(|hash| replica.block(hash).is_some()).last()?;
        let below = replica.block(&parent)?.header.draft.clone();
        let draft =
            Draft { height: below.height + 1, links: vec![Link { set, parent }], body: body_digest(&[]), ..below };
        self.rehearse(seat, draft, &[])
    }

    /// Passes the ledger to the same validators again, at a block that no chain has.
    fn false_handover(&mut self, seat: Seat, ballot: Ballot) -> Option<Handover> {
        let old = ballot.sets[0];
        let mut header = self.fork(seat, old)?;
        let id = SetId { epoch: old.epoch + 1, ..old };
        let set = Arc::new(ValidatorSet { id, ..ValidatorSet::clone(self.replica(seat)?.sets().get(old)?) });
        header.draft.height = self.dice.pick(&[1, header.draft.height, header.draft.height + 1_000]);
        header.results.handovers = vec![set.hash()];
        let statement = Statement { kind: Kind::TwoA, ballot, height: header.draft.height, block: header.hash() };
        Some(Handover { set, header, decision: self.certify(seat, statement)? })
    }
}
