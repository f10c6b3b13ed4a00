//! What a replica can say about its partition, for people and for gateways.

use std::time::Duration;

use chimera_types::{Application, Card, Disk, Height, Identity, LedgerId, SetId};

use super::{Repairs, Replica};
use crate::Standing;
use crate::acceptor::Chains;

#[derive(Debug, Clone)]
pub struct PartitionStatus {
    /// Every ledger is in the same joint ballot.
    pub joint: bool,
    /// The highest block that every ledger has decided.
    pub committed: Height,
    /// Blocks are known to exist that this replica hasn't executed.
    pub behind: bool,
    /// How long this replica's oldest entry has waited.
    pub oldest_pending: Option<Duration>,
    pub repairs: Repairs,
    pub ledgers: Vec<LedgerStatus>,
}

#[derive(Debug, Clone)]
pub struct LedgerStatus {
    pub set: SetId,
    pub term: u32,
    pub round: u32,
    pub leader: Card,
    pub decided: Height,
    /// `None` unless this replica is one of the ledger's validators.
    pub standing: Option<Standing>,
    /// See [`Replica::has_started`].
    pub ready: bool,
}

impl<A: Application, D: Disk> Replica<A, D> {
    pub fn is_joint(&self) -> bool {
        let first = self.pacemaker.view(self.cx.ledgers()[0]);
        first.1 == 0 && self.cx.ledgers().iter().all(|&ledger| self.pacemaker.view(ledger) == first)
    }

    /// Whether this replica was a validator of the partition, and is none now. Its peers soon stop answering it.
    pub fn has_left(&self) -> bool {
        let earlier =
            |latest: SetId| (0..latest.epoch).filter_map(move |epoch| self.cx.sets().get(SetId { epoch, ..latest }));
        self.cx.mine().is_empty()
            && self.cx.sets().latest_ids().into_iter().flat_map(earlier).any(|set| set.weight_of(&self.cx.me) > 0)
    }

    /// Whether the log may lack votes for a ledger, so that this replica can't vote until others have decided without it.
    pub fn is_lost(&self, ledger: LedgerId) -> bool {
        self.sides[&ledger].standing == Standing::Lost
            || self.voter.record().ended_blindly(ledger, self.cx.sets().latest(ledger).id.epoch)
    }

    pub fn send_roll_call(&mut self, to: impl IntoIterator<Item = Identity>, bytes: bytes::Bytes) {
        self.outbox.send(to, crate::Message::RollCall(bytes));
    }

    /// Replaces [`crate::Config::seeds`].
    pub fn set_seeds(&mut self, seeds: Vec<Identity>) {
        self.cx.config.seeds = seeds;
    }

    pub fn status(&self) -> PartitionStatus {
        let ledger_status = |&ledger: &LedgerId| {
            let (ballot, side) = (self.ballot_of(ledger), &self.sides[&ledger]);
            let committee = &self.cx.members.placement(&ballot).committee;
            let leader = committee.index_of(&self.cx.members.leader(&ballot)).unwrap_or(0);
            LedgerStatus {
                set: self.cx.sets().latest(ledger).id,
                term: ballot.term,
                round: ballot.round,
                leader: committee.members()[leader].card.clone(),
                decided: self.chain.decided(ledger).0,
                standing: self.cx.mine().contains(&ledger).then_some(side.standing),
                ready: self.has_started(ledger),
            }
        };
        PartitionStatus {
            joint: self.is_joint(),
            committed: self.chain.committed(),
            behind: self.is_behind(),
            oldest_pending: self.mempool.oldest_own().map(|since| self.cx.now.monotonic.saturating_sub(since)),
            repairs: self.repairs(),
            ledgers: self.cx.ledgers().iter().map(ledger_status).collect(),
        }
    }
}
