//! A leader's choice of one hub in each region, and their replacement when they fail.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Application, Ballot, Disk, Height, Identity};

use super::Replica;
use crate::placement::HUBS_MAX;
use crate::{Message, Proposal};

/// How much longer than the round trip a region's votes may take.
const LATE_BY: Duration = Duration::from_millis(120);
/// The round trips that a new hub has for making its connections and opening their windows. If it were judged sooner,
/// each of a far region's members would fail in turn.
const WARMING_TRIPS: u32 = 5;
/// That time doubles while hubs fail this soon after it. The region is then probably catching up, which each change upsets.
const RELAPSE_WITHIN: Duration = Duration::from_secs(5);
const WARMING_DOUBLINGS_MAX: u32 = 3;
/// How long the leader itself feeds a hub that was late while another hub fed it.
const DIRECT_FOR: Duration = Duration::from_secs(60);
const RECENT_MAX: usize = 8;

#[derive(Clone, Copy, Default)]
struct Hub {
    /// The first height that it answers for.
    first: Height,
    warm_at: Duration,
    direct_until: Duration,
    /// How many hubs before it failed in quick succession.
    relapses: u32,
}

#[derive(Default)]
pub(super) struct Hubs {
    /// The last leader.
    pub predecessor: Option<Identity>,
    chosen: BTreeMap<Identity, Hub>,
    /// Those to which the leader didn't send its last proposal, since another hub passes it on.
    indirect: Vec<Identity>,
    /// The highest block that each member has voted on.
    voted: BTreeMap<Identity, Height>,
    /// The latest proposals, which a hub that dies may not have passed on.
    recent: VecDeque<Arc<Proposal>>,
}

impl Hubs {
    /// Starts from the last leader's hubs, to which everyone is already connected.
    pub fn new(earlier: &[Identity]) -> Hubs {
        let chosen = earlier.iter().skip(1).map(|&hub| (hub, Hub::default())).collect();
        Hubs { predecessor: earlier.first().copied(), chosen, ..Hubs::default() }
    }

    pub fn has_voted(&self, member: &Identity, height: Height) -> bool {
        self.voted.get(member).is_some_and(|&voted| voted >= height)
    }

    /// Whether a hub and a fair part of its region's voters have voted on the block at `due`, if that went through it.
    fn has_served(&self, hub: &Identity, voters: &[Identity], due: Option<Height>) -> bool {
        let Some(due) = due.filter(|&due| due >= self.chosen[hub].first) else { return true };
        let prompt = |member: &&Identity| self.has_voted(member, due);
        // A hub that votes and doesn't relay shows in its region's silence.
        prompt(&hub) && voters.iter().filter(prompt).count() * 3 >= voters.len()
    }
}

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn on_voter_heard(&mut self, voter: Identity, height: Height) {
        // A vote that the leader had to ask for itself doesn't show that a hub works.
        for lead in self.leads.values_mut().filter(|lead| height > lead.retried_height) {
            let highest = lead.hubs.voted.entry(voter).or_default();
            *highest = height.max(*highest);
        }
    }

    /// The hubs for the proposal at `height`, with this leader first. `after_reports` is whether a quorum has just spoken.
    pub(super) fn choose_hubs(&mut self, ballot: &Ballot, height: Height, after_reports: bool) -> Vec<Identity> {
        let (placement, now) = (self.cx.members.placement(ballot).clone(), self.cx.now.monotonic);
        let state = &self.leads[ballot].hubs;
        let (mut chosen, mut doubted) = (BTreeMap::new(), Vec::new());
        for region in placement.regions.iter().filter(|region| !region.members.contains(&self.cx.me)).take(HUBS_MAX - 1)
        {
            let members = &region.members;
            let due = self.due_from(ballot, &region.name);
            let voters: Vec<_> = members.iter().copied().filter(|member| !placement.is_reserve(member)).collect();
            let old = members.iter().position(|member| state.chosen.contains_key(member));
            let late = old
                .map(|old| members[old])
                .filter(|hub| now >= state.chosen[hub].warm_at && !state.has_served(hub, &voters, due));
            // The fault may be that of the hub which fed it.
            let failed = late.is_some_and(|hub| !state.indirect.contains(&hub));
            let start = old.map_or(0, |old| old + usize::from(failed));
            let turns = members.iter().copied().cycle().skip(start).take(members.len());
            let hub = self.likeliest_alive(ballot, turns, failed || after_reports);
            // A hub seldom fails alone.
            doubted.extend(members.iter().filter(|_| failed));
            let relapsed = late.map(|hub| state.chosen[&hub]).filter(|hub| now < hub.warm_at + RELAPSE_WITHIN);
            let relapses = relapsed.map_or(0, |hub| (hub.relapses + 1).min(WARMING_DOUBLINGS_MAX));
            let warm_at = now + (WARMING_TRIPS << relapses) * self.round_trip_to(&region.name);
            let record = |hub: Identity| match state.chosen.get(&hub) {
                None => Hub { first: height, warm_at, direct_until: warm_at, relapses },
                Some(&old) if late == Some(hub) => Hub { first: height, direct_until: now + DIRECT_FOR, ..old },
                Some(&old) if now < old.warm_at => Hub { first: height, ..old },
                Some(&old) => old,
            };
            chosen.extend(hub.map(|hub| (hub, record(hub))));
        }
        let hubs: Vec<_> = [self.cx.me].into_iter().chain(chosen.keys().copied()).collect();
        // A hub that was inherited, or just chosen, may be in a region that is cut off.
        let is_alive = |feeder: Identity| {
            let due =
                placement.region_of(&feeder).and_then(|rank| self.due_from(ballot, &placement.regions[rank].name));
            now >= chosen[&feeder].warm_at && due.is_some_and(|due| state.has_voted(&feeder, due))
        };
        let is_fed = |hub: &Identity| {
            now >= chosen[hub].direct_until && self.feeder_of(&placement, &hubs, hub).is_some_and(is_alive)
        };
        let indirect = chosen.keys().copied().filter(is_fed).collect();
        if let Some(lead) = self.leads.get_mut(ballot) {
            (lead.hubs.chosen, lead.hubs.indirect) = (chosen, indirect);
            lead.tempo.on_proposal(height, now);
        }
        doubted.into_iter().for_each(|member| self.hail(member));
        hubs
    }

    /// Sends a proposal to the hubs that no other hub feeds. One that replaces a dead hub first gets the blocks that
    /// died with it, so that its region can fetch them nearby.
    pub(super) fn send_to_hubs(&mut self, proposal: &Arc<Proposal>) {
        let Some(lead) = self.leads.get_mut(&proposal.ballot) else { return };
        let mut recent = std::mem::take(&mut lead.hubs.recent);
        let (state, placement) = (&self.leads[&proposal.ballot].hubs, self.cx.members.placement(&proposal.ballot));
        let direct: Vec<_> = proposal.hubs[1..].iter().copied().filter(|hub| !state.indirect.contains(hub)).collect();
        let dead = recent.back().into_iter().flat_map(|last| &last.hubs).filter(|hub| self.is_down(hub));
        let bereft: Vec<_> = dead.map(|hub| placement.region_of(hub)).collect();
        let heirs = direct.iter().filter(|hub| bereft.contains(&placement.region_of(hub)) && !self.is_down(hub));
        let lacking = |hub: Identity| {
            let unvoted = move |earlier: &&Arc<Proposal>| !state.has_voted(&hub, earlier.block.header.draft.height);
            recent.iter().filter(unvoted).map(move |earlier| (hub, earlier.clone()))
        };
        for (hub, earlier) in heirs.copied().flat_map(lacking).collect::<Vec<_>>() {
            self.outbox.send([hub], Message::Proposal(earlier));
        }
        self.outbox.send(direct, Message::Proposal(proposal.clone()));
        recent.push_back(proposal.clone());
        recent.drain(..recent.len().saturating_sub(RECENT_MAX));
        self.leads.entry(proposal.ballot.clone()).and_modify(|lead| lead.hubs.recent = recent);
    }

    /// The first of `turns` that isn't in doubt, or else that isn't down. If they have just had cause to speak, it is
    /// the first that was heard about as lately as any.
    fn likeliest_alive(
        &self,
        ballot: &Ballot,
        turns: impl Iterator<Item = Identity> + Clone,
        have_spoken: bool,
    ) -> Option<Identity> {
        let mut up = turns.filter(|member| !self.is_down(member));
        let mut alive = up.clone().filter(|member| self.seems_alive(ballot.sets[0].ledger, member));
        let least = have_spoken.then(|| alive.clone().filter_map(|member| self.silence_of(&member)).min()).flatten();
        let speaks = |member: &Identity| least.is_none_or(|least| self.heard_within(member, least + self.patience()));
        alive.find(speaks).or_else(|| up.next())
    }

    /// The highest block that a region should have voted on by now.
    pub(super) fn due_from(&self, ballot: &Ballot, region: &str) -> Option<Height> {
        let tempo = &self.leads[ballot].tempo;
        tempo.proposed_by(
            self.cx
                .now
                .monotonic
                .saturating_sub(self.round_trip_to(region) + LATE_BY + 4 * tempo.drag().max(self.ambient.delay)),
        )
    }

    /// The round trip that the genesis gives, or a generous guess.
    pub(super) fn round_trip_to(&self, region: &str) -> Duration {
        let known = self.cx.config.network.round_trip_ms(&self.cx.config.region, region);
        known.map_or(self.cx.config.timing.timeout / 4, |ms| Duration::from_millis(ms.into()))
    }
}
