//! What a replica can say about its partition, for people and for gateways.

use std::time::Duration;

use chimera_types::{Card, Height, LedgerId, SetId};

use crate::acceptor::Chains;
use crate::facts::Facts;
use crate::reader::Reader;
use crate::rejoin::has_started;
use crate::{Payer, Repairs, Standing};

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
    /// How much of its quota the ledger's solo work has used.
    pub solo_bytes: u64,
    /// `None` unless this replica is one of the ledger's validators.
    pub standing: Option<Standing>,
    /// See [`crate::Replica::has_started`].
    pub ready: bool,
}

impl LedgerStatus {
    pub(crate) fn of(facts: Facts, reader: &Reader, ledger: LedgerId) -> LedgerStatus {
        let (cx, ballot) = (facts.cx, facts.ballot(ledger));
        let committee = &cx.members.placement(&ballot).committee;
        let leader = committee.index_of(&cx.members.leader(&ballot)).unwrap_or(0);
        // Before any side has begun, nobody leads.
        let leader = committee.members().get(leader).map(|member| member.card.clone());
        LedgerStatus {
            set: cx.sets().latest(ledger).id,
            term: ballot.term,
            round: ballot.round,
            leader: leader.or_else(|| cx.present_validators().next()).expect("every ledger has validators"),
            decided: facts.chain.decided(ledger).0,
            solo_bytes: facts.quota.usage_of(Payer::Solo(ledger)),
            standing: cx.mine().contains(&ledger).then_some(facts.rejoin.standing(ledger)),
            ready: has_started(facts, reader, ledger),
        }
    }
}
