//! Validators that break no rule of validity, and abuse what is left to them: the order of blocks, verdicts, requests for
//! snapshots, handoffs, and the entries that they have seen. Here too are the checks that it gains them nothing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use chimera_consensus::{Message, Proposal};
use chimera_ops::Advice;
use chimera_ops::wire::{Body, Command};
use chimera_types::*;

use crate::adversary::Adversary;
use crate::cast::HOUSE;
use crate::world::{MS, Seat, World};
use crate::{Path, Verdict, ensure};

const HOARD_MAX: usize = 16;
const SKIPS_MAX: u32 = 6;
const BLOCK_GAP: u64 = 100 * MS;

/// The last entries that hoarders have seen in each partition.
pub type Hoards = BTreeMap<PartitionId, VecDeque<Entry>>;

impl World {
    /// A hoarder keeps what blocks have. What is waiting, it sends to the leader behind all of that.
    pub fn hoard(&mut self, seat: Seat, message: &Message) -> Option<()> {
        match message {
            Message::Proposal(proposal) => {
                let hoard = self.meddling.hoards.entry(seat.partition).or_default();
                hoard.extend(proposal.block.entries.iter().filter(|e| matches!(e, Entry::Application(_))).cloned());
                hoard.drain(..hoard.len().saturating_sub(HOARD_MAX));
            }
            Message::Complain(entry) => {
                let leader = self.replica(seat)?.status().ledgers[0].leader.identity;
                for entry in self.meddling.hoards.get(&seat.partition)?.clone().into_iter().chain([entry.clone()]) {
                    self.send(seat, &leader, Message::Submit(entry), 0);
                }
                self.coverage.reach(Path::EntryBuried);
            }
            _ => {}
        }
        Some(())
    }

    /// A schemer's solo block that records a verdict gets a time for which nobody votes.
    pub fn doom_a_verdict(&mut self, seat: Seat, original: &Proposal) -> Option<Message> {
        let Block { header: Header { draft, .. }, entries } = &*original.block;
        let parent = &self.replica(seat)?.block(&draft.links[0].parent)?.header.draft;
        if original.ballot.is_joint() || draft.settled == parent.settled {
            return None;
        }
        let header =
            self.rehearse(seat, Draft { time_ms: draft.time_ms.checked_add(3_600_000)?, ..draft.clone() }, entries)?;
        self.coverage.reach(Path::VerdictDoomed);
        Some(Message::Proposal(Arc::new(self.signed(seat, original, Block { header, entries: entries.clone() }))))
    }

    /// As one storm in three ends, a schemer hands off as far as it may.
    pub fn pass_the_lead(&mut self, truth: &Message) -> Option<Message> {
        let Message::Heartbeat(mut heartbeat) = truth.clone() else { return None };
        Arc::make_mut(&mut heartbeat).handoff = Some(SKIPS_MAX);
        let is_due = (self.now..self.now + 500 * MS).contains(&self.storm.until) && self.storm.until.is_multiple_of(3);
        is_due.then_some(Message::Heartbeat(heartbeat))
    }

    /// P6: beside partners that are only dark, a solo ledger records every verdict that there is.
    pub fn verdicts_are_recorded(&self, ledger: LedgerId) -> Verdict {
        for partition in self.partitions_of(ledger) {
            let Some(gateway) = self.replica(self.gateway_seat(partition)) else { continue };
            let draft_of = |hash: &Hash| self.chains.blocks.get(hash).map(|known| &known.block.header.draft);
            let is_solo = |tip: &&Draft| tip.links.len() < self.network.ledgers_of(partition).len();
            let Some(tip) = draft_of(&gateway.decided(ledger).1).filter(is_solo) else { continue };
            let chain = std::iter::successors(Some(tip), |draft| draft_of(&draft.link(ledger)?.parent));
            let first = chain.take_while(|draft| draft.height > tip.settled).last().unwrap_or(tip);
            let is_committed = first.links.len() > 1 && !first.is_merge() && first.height <= gateway.app().height(None);
            ensure!(!is_committed, "partition {partition} has no verdict on block {}", first.height);
        }
        Ok(())
    }

    /// P7: each schemer that leads a quiet partition tries its tricks there.
    pub fn withstand_schemers(&mut self) -> Verdict {
        // Lent ballots have few leaders, so chance would seldom make one a schemer.
        if self.timing.beat.is_some() && self.cast.adversaries.values().any(|kind| *kind == Adversary::Schemer) {
            self.make_a_faulty_captain()?;
            self.calm_down()?;
        }
        let is_schemer = |seat: &Seat| self.processes[seat.process].adversary == Some(Adversary::Schemer);
        for seat in Vec::from_iter(self.seats().filter(is_schemer)) {
            if self.next_joint_block(seat).is_some() {
                self.withstand_replays(seat)?;
                self.withstand_requests(seat)?;
            }
        }
        Ok(())
    }

    /// A costly batch has run, and the leader runs it again ahead of one that it has held back.
    fn withstand_replays(&mut self, seat: Seat) -> Verdict {
        let gateway = self.gateway_seat(seat.partition);
        let Some((_, mut signer)) = self.signer_for(gateway, HOUSE) else { return Ok(()) };
        let victim = self.seal_at(gateway, &mut signer, &[self.refused_booking(seat.partition, 1)]);
        self.run_for(MS)?;
        let large = self.refused_booking(seat.partition, 32);
        let reuse = vec![Command { key: large.key.clone(), body: Body::Cancel(large.key.clone()) }; 1_000];
        let [large, costly] = [vec![large], reuse].map(|commands| self.seal_at(gateway, &mut signer, &commands));
        let Some((ballot, draft)) = self.next_joint_block(seat) else { return Ok(()) };
        let Some(first) = self.propose_with(seat, &ballot, draft, vec![large, costly.clone()]) else { return Ok(()) };
        self.run_for(10 * BLOCK_GAP)?;
        let next = self.next_joint_block(seat).filter(|(_, draft)| draft.links[0].parent == first);
        let second = next.and_then(|(ballot, draft)| self.propose_with(seat, &ballot, draft, vec![costly, victim]));
        self.run_for(10 * BLOCK_GAP)?;
        if let Some(receipts) = second.and_then(|block| self.replica(seat)?.app().receipts(&block)) {
            ensure!(!receipts.puts_some_off(1), "P7: a replay has put a new batch off in {second:?}");
            receipts.puts_some_off(0).then(|| self.coverage.reach(Path::CostlyReplay));
        }
        Ok(())
    }

    /// A block would put a hopeless booking off, unless its gateway has seen that no base chain shares those pools.
    fn refused_booking(&self, partition: PartitionId, options: usize) -> Command {
        let mut command = self.hopeless_booking(partition, options);
        let Body::Book(bundle) = &mut command.body else { unreachable!("a booking has a bundle") };
        bundle.advice = Some(Advice { may_pull: false, ..Advice::default() }.into());
        command
    }

    /// The leader asks for a snapshot in every block, and records no verdict.
    fn withstand_requests(&mut self, seat: Seat) -> Verdict {
        let Some((term, first)) = self.next_joint_block(seat) else { return Ok(()) };
        let (mut proposed, until) = (0, self.now + 3_000 * BLOCK_GAP);
        while let Some((ballot, draft)) = self.next_joint_block(seat).filter(|(ballot, _)| *ballot == term) {
            let made = draft.height - first.height;
            ensure!(
                made < 3 * REQUESTS_PER_SNAPSHOT && self.now < until,
                "P7: {seat:?} leads on after {made} requests"
            );
            if std::mem::replace(&mut proposed, draft.height) < draft.height
                && self.propose_with(seat, &ballot, draft, vec![Entry::SnapshotRequest]).is_none()
            {
                break;
            }
            self.run_for(BLOCK_GAP)?;
            (made > self.timing.window).then(|| self.coverage.reach(Path::NeedlessRequests));
        }
        Ok(())
    }

    pub fn propose_with(&mut self, seat: Seat, ballot: &Ballot, draft: Draft, entries: Vec<Entry>) -> Option<Hash> {
        let body = body_digest(&Vec::from_iter(entries.iter().map(Entry::hash)));
        let header = self.rehearse(seat, Draft { body, ..draft }, &entries)?;
        let hash = header.hash();
        self.propose_to_all(seat, ballot, Block { header, entries });
        Some(hash)
    }
}
