//! One trip as a Chimera bundle, or as two-phase commit between base chains.

use std::time::Instant;

use anyhow::{Result, ensure};
use chimera_ops::{Amend, Book, Leg, Operation, Outcome, Reason, Status};
use futures_util::future::try_join_all;

use crate::port::Port;

/// A prepared leg must not lapse, and this is the longest hold there is.
const HOLD_MS: u64 = 86_400_000;
/// How much of a certified block's hash a step's key cites, in hexadecimal digits.
const CITED_DIGITS: usize = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Protocol {
    /// Chimera's bundle: one commit, in the ledgers' shared partition
    Bundle,
    /// Two commits in sequence: prepare on each ledger, then commit on each. The prepares' certificates are the decision
    Direct,
    /// Four commits in sequence: a coordinator's begin, the prepares, its decision, and the commits
    Coordinated,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Isolation {
    /// A prepare sets its units aside, and others can take the rest
    Escrow,
    /// A prepare locks its pools, and a transaction that meets a lock is aborted
    Locks,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Committed,
    /// It met a lock, which says nothing about whether the trip is available.
    Aborted,
    Refused,
}

/// The one-unit pool that stands for a pool's lock.
pub fn lock_of(pool: &str) -> String {
    format!("lock/{pool}")
}

/// Carries one trip through its steps. Each leg is on another ledger, and the first leg's ledger coordinates.
pub struct Relayer {
    pub port: Port,
    pub isolation: Isolation,
    pub trip: Book,
}

impl Relayer {
    /// Returns once every ledger has applied the verdict, with the time at which it became certain.
    pub async fn run(&self, protocol: Protocol) -> Result<(Verdict, Instant)> {
        if protocol == Protocol::Bundle {
            let outcome = self.port.certify(Operation::Book(self.trip.clone())).await?;
            return Ok((if succeeded(&outcome) { Verdict::Committed } else { Verdict::Refused }, Instant::now()));
        }
        let coordinated = protocol == Protocol::Coordinated;
        let begin = if coordinated { vec![self.record("begin", &[]).await?] } else { Vec::new() };
        let votes = try_join_all(self.trip.legs.iter().map(|leg| self.prepare(leg, &begin))).await?;
        let verdict = self.verdict(&votes);
        let decision = if coordinated { &[self.record("decide", &votes).await?] } else { &votes[..] };
        let decided = Instant::now();
        let prepared = self.trip.legs.iter().zip(&votes).filter(|(_, vote)| succeeded(vote));
        try_join_all(prepared.map(|(leg, _)| self.finish(leg, self.key("prepare", &begin), verdict, decision))).await?;
        Ok((verdict, decided))
    }

    /// A step's key cites the certified blocks that justify it. The ledger doesn't check them, which saves it work.
    fn key(&self, step: &str, grounds: &[Outcome]) -> String {
        let blocks = grounds.iter().flat_map(|outcome| &outcome.certificate).map(|certificate| certificate.block);
        let cited: String = blocks.map(|block| format!(".{}", &block.to_string()[..CITED_DIGITS])).collect();
        format!("{}.{step}{cited}", self.trip.key)
    }

    /// Writes to the coordinator's log. Cancelling a key that was never booked is the cheapest certified write.
    async fn record(&self, step: &str, grounds: &[Outcome]) -> Result<Outcome> {
        let (key, partition) = (self.key(step, grounds), self.trip.legs[0].ledger.clone());
        self.commit(Operation::Cancel(Amend {
            key,
            partition,
            booking: format!("{}.no-{step}", self.trip.key),
            legs: None,
        }))
        .await
    }

    async fn prepare(&self, leg: &Leg, grounds: &[Outcome]) -> Result<Outcome> {
        let locks =
            || Leg { pools: leg.pools.iter().map(|pool| lock_of(pool)).collect(), count: Some(1), ..leg.clone() };
        let legs = (self.isolation == Isolation::Locks).then(locks).into_iter().chain([leg.clone()]).collect();
        let (key, traveler) = (self.key("prepare", grounds), self.trip.traveler.clone());
        self.port
            .certify(Operation::Book(Book { key, traveler, legs, hold_ms: Some(HOLD_MS), ..Book::default() }))
            .await
    }

    fn verdict(&self, votes: &[Outcome]) -> Verdict {
        let met_lock = |vote: &Outcome| {
            self.isolation == Isolation::Locks && (vote.reason, vote.leg) == (Some(Reason::SoldOut), Some(0))
        };
        match votes {
            _ if votes.iter().all(succeeded) => Verdict::Committed,
            _ if votes.iter().all(|vote| succeeded(vote) || met_lock(vote)) => Verdict::Aborted,
            _ => Verdict::Refused,
        }
    }

    async fn finish(&self, leg: &Leg, prepare: String, verdict: Verdict, grounds: &[Outcome]) -> Result<Outcome> {
        let amend =
            Amend { key: self.key("finish", grounds), partition: leg.ledger.clone(), booking: prepare, legs: None };
        let op = match (verdict, self.isolation) {
            (Verdict::Committed, Isolation::Escrow) => Operation::Confirm(amend),
            // One operation keeps the units and frees the locks.
            (Verdict::Committed, Isolation::Locks) => Operation::Book(Book {
                terms: None,
                key: amend.key,
                traveler: self.trip.traveler.clone(),
                legs: vec![leg.clone()],
                hold_ms: None,
                replaces: Some(amend.booking),
            }),
            _ => Operation::Cancel(amend),
        };
        self.commit(op).await
    }

    async fn commit(&self, op: Operation) -> Result<Outcome> {
        let outcome = self.port.certify(op).await?;
        ensure!(succeeded(&outcome), "step {:?} must commit, and was refused as {:?}", outcome.key, outcome.reason);
        Ok(outcome)
    }
}

fn succeeded(outcome: &Outcome) -> bool {
    outcome.status == Status::Committed
}
