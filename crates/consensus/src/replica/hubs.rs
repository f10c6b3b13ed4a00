//! A leader's choice of one hub in each region, and their replacement when they fail.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Application, Ballot, Disk, Height, Identity};

use super::Replica;
use super::leading::Lead;
use crate::placement::HUBS_MAX;

/// How much longer than the round trip a region's votes may take.
const LATE_BY: Duration = Duration::from_millis(120);

#[derive(Default)]
pub(super) struct Hubs {
    /// Each hub, and the first height that went through it.
    chosen: BTreeMap<Identity, Height>,
    /// The highest block that each member has voted on.
    voted: BTreeMap<Identity, Height>,
}

impl Hubs {
    /// Starts from the last leader's hubs, to which everyone is already connected.
    pub fn new(earlier: &[Identity]) -> Hubs {
        Hubs { chosen: earlier.iter().skip(1).map(|&hub| (hub, 0)).collect(), ..Hubs::default() }
    }

    /// Whether a hub and a fair part of its region have voted on the block at `due`, if that went through it.
    fn has_served(&self, hub: &Identity, region: &[Identity], due: Option<Height>) -> bool {
        let Some(due) = due.filter(|&due| due >= self.chosen[hub]) else { return true };
        let prompt = |member: &&Identity| self.voted.get(member).is_some_and(|&voted| voted >= due);
        // A hub that votes and doesn't relay shows in its region's silence.
        prompt(&hub) && region.iter().filter(prompt).count() * 3 >= region.len()
    }
}

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn on_voter_heard(&mut self, voter: Identity, height: Height) {
        for lead in self.leads.values_mut() {
            let highest = lead.hubs.voted.entry(voter).or_default();
            *highest = height.max(*highest);
        }
    }

    /// The hubs for the proposal at `height`, with this leader first.
    pub(super) fn choose_hubs(&mut self, ballot: &Ballot, height: Height) -> Vec<Identity> {
        let (placement, now) = (self.placement(ballot).clone(), self.now.monotonic);
        let Lead { hubs: state, tempo, .. } = &self.leads[ballot];
        let mut chosen = BTreeMap::new();
        for region in placement.regions.iter().filter(|region| !region.members.contains(&self.me)).take(HUBS_MAX - 1) {
            let members = &region.members;
            let patience = self.round_trip_to(&region.name) + LATE_BY + 4 * tempo.drag();
            let due = tempo.proposed_by(now.saturating_sub(patience));
            let old = members.iter().position(|member| state.chosen.contains_key(member));
            let start = old.map_or(0, |old| old + usize::from(!state.has_served(&members[old], members, due)));
            let hub = members.iter().cycle().skip(start).take(members.len()).find(|member| !self.is_down(member));
            chosen.extend(hub.map(|&hub| (hub, state.chosen.get(&hub).copied().unwrap_or(height))));
        }
        let hubs = [self.me].into_iter().chain(chosen.keys().copied()).collect();
        if let Some(lead) = self.leads.get_mut(ballot) {
            lead.hubs.chosen = chosen;
            lead.tempo.on_proposal(height, now);
        }
        hubs
    }

    /// The round trip that the genesis gives, or a generous guess.
    pub(super) fn round_trip_to(&self, region: &str) -> Duration {
        let known = self.config.network.round_trip_ms(&self.config.region, region);
        known.map_or(self.config.timing.timeout / 4, |ms| Duration::from_millis(ms.into()))
    }
}
