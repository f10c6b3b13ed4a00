//! Lets the reserves rest. They execute and keep every block, but vote only when others are missing, and a hub sends them
//! several blocks at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Application, Ballot, Disk, Identity, LedgerId, Signers};

use super::Replica;
use crate::{Message, Proposal};

/// How long a hub holds back blocks from those who rest. Waking for each block costs more than executing it.
const HOLD: Duration = Duration::from_millis(300);
/// Even one that rests pings a busy leader every second. This many timeouts without a word mean that it is gone.
const ABSENT_AFTER_TIMEOUTS: u32 = 3;
const HELD_BYTES_MAX: usize = 512 << 10;

/// The proposals that a hub is holding back from one member.
pub(super) struct Backlog {
    due: Duration,
    bytes: usize,
    proposals: Vec<Arc<Proposal>>,
}

pub(super) type Backlogs = BTreeMap<Identity, Backlog>;

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn rests(&self, ballot: &Ballot, member: &Identity, resting: &Signers, hubs: &[Identity]) -> bool {
        self.cx.members.placement(ballot).rests(member, resting) && !hubs.contains(member)
    }

    /// How late this validator may be sent a ledger's blocks. It is zero unless it rests.
    pub(super) fn lag(&self, ledger: LedgerId) -> Duration {
        let side = &self.sides[&ledger];
        let rests =
            !side.resting.is_empty() && self.rests(&self.ballot_of(ledger), &self.cx.me, &side.resting, &side.hubs);
        HOLD * u32::from(rests)
    }

    /// The reserves that may rest, given the weight that is down or late, unless all are needed.
    pub(super) fn choose_resting(&self, ballot: &Ballot) -> Option<Signers> {
        let (placement, lead) = (self.cx.members.placement(ballot), &self.leads[ballot]);
        let mut room = placement.room.clone();
        let heard = |member: &Identity, time| *member == self.cx.me || self.heard_within(member, time);
        let absent = |member: &Identity| !heard(member, ABSENT_AFTER_TIMEOUTS * self.patience());
        for region in placement.regions.iter().filter(|_| !placement.reserves.is_empty()) {
            let due = self.due_from(ballot, &region.name);
            // Before any vote is due, only the last leader's neighbors are in doubt: they may have gone with it.
            let in_doubt = lead.hubs.predecessor.is_some_and(|last| region.members.contains(&last));
            let prompt = |member| match due {
                Some(due) => lead.hubs.has_voted(member, due),
                None => !in_doubt || heard(member, self.patience() / 2),
            };
            let late = |member| self.is_down(member) || absent(member) || !prompt(member);
            let voters = region.seats.iter().zip(&region.members).filter(|(_, member)| !placement.is_reserve(member));
            if !voters.filter(|(_, member)| late(member)).all(|(&seat, _)| room.lose(&placement.committee, seat)) {
                return None;
            }
        }
        // Waking a reserve that is gone brings no vote.
        let reserves: Vec<_> = placement.reserves.iter().map(|&seat| (seat, absent(&placement.member(seat)))).collect();
        if !reserves.iter().all(|&(seat, gone)| !gone || room.lose(&placement.committee, seat)) {
            return None;
        }
        let mut resting = Signers::none(placement.committee.members().len());
        let spared = reserves.into_iter().filter(|&(seat, gone)| gone || room.take(&placement.committee, seat));
        spared.for_each(|(seat, _)| resting.insert(seat));
        Some(resting)
    }

    /// Takes out of `to` those whose copy can wait, and sends what was waiting to the others.
    pub(super) fn hold_back(&mut self, proposal: &Arc<Proposal>, to: &mut Vec<Identity>) {
        let (placement, now) = (self.cx.members.placement(&proposal.ballot).clone(), self.cx.now.monotonic);
        let bytes = proposal.block.size();
        let heir = self.cx.members.successor(&proposal.ballot);
        let can_wait = |member: &mut Identity| {
            placement.rests(member, &proposal.resting) && *member != heir && !self.followers.is_subscriber(member)
        };
        for member in to.extract_if(.., can_wait) {
            // Each member has its own phase, so that they don't all work at once.
            let phase = HOLD * u32::from(member.0[0] ^ self.cx.me.0[0]) / 256;
            let due = now + HOLD - Duration::from_nanos(((now + phase).as_nanos() % HOLD.as_nanos()) as u64);
            let backlog = self.backlogs.entry(member).or_insert(Backlog { due, bytes: 0, proposals: Vec::new() });
            backlog.proposals.push(proposal.clone());
            backlog.bytes += bytes;
        }
        self.send_backlogs(to);
    }

    /// Sends the backlogs that are due or full, and those of `at_once`.
    pub(super) fn send_backlogs(&mut self, at_once: &[Identity]) {
        let now = self.cx.now.monotonic;
        let goes = |member: &Identity, backlog: &mut Backlog| {
            backlog.due <= now || backlog.bytes >= HELD_BYTES_MAX || at_once.contains(member)
        };
        for (member, backlog) in self.backlogs.extract_if(.., goes).collect::<Vec<_>>() {
            backlog.proposals.into_iter().for_each(|proposal| self.outbox.send([member], Message::Proposal(proposal)));
        }
    }
}
