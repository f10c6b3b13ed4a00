//! Judges when correct validators lend a ballot and whom they then follow, and tries them with captains that fail.
//!
//! A breach of most of these rules only wastes a ballot, which the run's patient goals would never show.

use chimera_consensus::Output;
use chimera_node::Replica;
use chimera_ops::Operation;
use chimera_types::{Kind, LedgerId, PartitionId};

use crate::cast::within_bound;
use crate::process::ProcessId;
use crate::wire::{EVERYONE, Harm, Traffic, group};
use crate::world::{MS, Micros, SECOND, Seat, World};
use crate::{Path, Verdict, ensure};

const LOSS: Harm = Harm::Lose { percent: 100, refused: false };

/// A replica's highest term.
pub struct Term {
    number: u32,
    /// It has started in that, or has seen a decision since it entered.
    may_be_lent: bool,
}

fn term_of(replica: &Replica) -> u32 {
    replica.status().ledgers.iter().map(|side| side.term).max().unwrap_or(0)
}

impl Term {
    pub fn at_start(replica: &Replica) -> Term {
        Term { number: term_of(replica), may_be_lent: true }
    }

    pub fn observe(&mut self, replica: &Replica, output: &Output) {
        match output {
            Output::Changed => {
                let number = term_of(replica);
                // A handover can undo the terms that retired keys have certified.
                let may_be_lent = number < self.number || (number == self.number && self.may_be_lent);
                *self = Term { number, may_be_lent };
            }
            Output::Decided { .. } | Output::Restored => self.may_be_lent = true,
            _ => {}
        }
    }
}

impl World {
    pub fn shared_partitions(&self) -> Vec<PartitionId> {
        self.partitions().filter(|&at| self.network.ledgers_of(at).len() > 1).collect()
    }

    /// After each turn. Only a term's own leader hears of the locks, so no captain can make its first block.
    pub fn judge_loan(&mut self, seat: Seat) -> Verdict {
        let process = &self.processes[seat.process];
        let Some(host) = process.hosts.get(&seat.partition).filter(|_| process.adversary.is_none()) else {
            return Ok(());
        };
        if let Some((ledger, term)) = host.replica.base_term() {
            let highest = self.base_terms.entry(ledger).or_default();
            *highest = term.max(*highest);
        }
        ensure!(host.term.may_be_lent || !host.replica.is_lent(), "{seat:?} lends a term that has decided nothing");
        Ok(())
    }

    /// A correct validator follows the captain of this term. Fewer than a third of an anchor must not choose that.
    pub fn check_reign(&self, id: ProcessId, anchor: LedgerId, term: u32) -> Verdict {
        let is_real = term <= self.base_terms.get(&anchor).copied().unwrap_or(0) || !self.cast.is_sound(anchor);
        ensure!(is_real, "v{id} follows the captain of term {term}, which ledger {anchor} has never reached");
        Ok(())
    }

    /// Whatever the faults have left, every ballot is lent again, and the judges then see each partition's votes in lists.
    pub fn book_in_convoys(&mut self) -> Verdict {
        for partition in self.shared_partitions() {
            let ledgers = self.network.ledgers_of(partition);
            let seats = Vec::from_iter(ledgers.iter().flat_map(|&ledger| self.witnesses(partition, ledger)));
            self.demand("the ballot is lent", |world| {
                let keeper = seats.iter().find(|&&seat| !world.replica(seat).is_some_and(|replica| replica.is_lent()));
                keeper.map_or(Ok(()), |seat| Err(format!("{seat:?} follows no captain")))
            })?;
            let (lists, bundle) = (self.coverage.count(Path::ListOfOneBs), self.bundle(partition));
            self.order(Operation::Book(bundle));
            self.demand("a bundle is answered", |world| world.all_answered(|_| true))?;
            ensure!(self.coverage.count(Path::ListOfOneBs) > lists, "no list was signed for a bundle in {partition}");
        }
        Ok(())
    }

    /// P6: a Byzantine anchor does nothing for a lent partition but name ever new captains, and its partner goes on alone.
    pub fn outlast_a_flapping_anchor(&mut self) -> Verdict {
        let is_hostage = |at: &PartitionId| !at.is_opened() && !self.cast.is_sound(self.anchor_of(*at));
        let hostages = Vec::from_iter(self.shared_partitions().into_iter().filter(is_hostage));
        let Some(partition) = self.dice.any(hostages) else { return Ok(()) };
        let partners = self.network.ledgers_of(partition).into_iter().copied().filter(|&it| self.cast.is_sound(it));
        let Some(partner) = self.dice.any(partners) else { return Ok(()) };
        let adversaries = group((0..self.processes.len()).filter(|&id| self.processes[id].adversary.is_some()));
        self.trouble(adversaries, EVERYONE, Traffic::Partition(partition), LOSS, Micros::MAX);
        self.piracy.is_relentless = true;
        self.bring_home(partner)?;
        self.piracy.is_relentless = false;
        self.reconnect();
        self.coverage.reach(Path::FlappingOutlasted);
        Ok(())
    }

    /// A captain dies when only some have voted for its block. If every quorum of reports must name that, the next one
    /// offers no rival, although it may never have seen the block.
    pub fn outlive_a_captain(&mut self) -> Verdict {
        self.run_for(2 * SECOND)?;
        let commands = |seat: &Seat| self.replica(*seat).is_some_and(|replica| replica.is_captain());
        let Some(captain) = self.dice.any(Vec::from_iter(self.seats().filter(commands))) else { return Ok(()) };
        let Seat { process, partition } = captain;
        let can_spare = |ledger| self.is_tolerable(ledger, self.chains.latest_weights(ledger), |id| id == process);
        let next = self.next_joint_block(captain).filter(|_| self.cast.ledgers().all(can_spare));
        let Some((ballot, draft)) = next else { return Ok(()) };
        let (deaf, bundle) = (self.some(), self.bundle(partition));
        self.trouble(EVERYONE, deaf, Traffic::Proposals, LOSS, Micros::MAX);
        self.trouble(EVERYONE, EVERYONE, Traffic::Votes(Kind::OneB), LOSS, Micros::MAX);
        self.order(Operation::Book(bundle));
        let votes = |world: &World| world.chains.one_bs_at(partition, &ballot, draft.height).to_vec();
        self.run_until(SECOND, |world| !votes(world).is_empty())?;
        self.run_for(150 * MS)?;
        self.crash(process, false);
        self.reconnect();
        let before = votes(self);
        self.demand("a bundle outlives its captain", |world| world.all_answered(|_| true))?;
        let is_no_rivals_voter = |id| id == process || before.iter().any(|(voter, _)| *voter == id);
        let is_named = |ledger| !within_bound(self.chains.latest_weights(ledger), is_no_rivals_voter);
        if ballot.ledgers().any(is_named) {
            let is_heeded = votes(self).iter().all(|(_, block)| *block == before[0].1);
            ensure!(is_heeded, "a new captain of {partition} has passed over the block that its voters report");
            self.coverage.reach(Path::ReportsHeeded);
        }
        self.start(process)?;
        self.calm_down()
    }
}
