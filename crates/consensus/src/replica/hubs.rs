//! A leader's choice of one hub in each region, and their replacement when they fail.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Application, Ballot, Disk, Height, Identity};

use super::Replica;
use crate::placement::HUBS_MAX;

#[derive(Default)]
pub(super) struct Hubs {
    chosen: Vec<Identity>,
    /// The highest block that each member has voted on.
    voted: BTreeMap<Identity, Height>,
    /// A proposal, and when it went out. Members that haven't reached it a while later are late.
    probe: Option<(Height, Duration)>,
}

impl Hubs {
    /// Starts from the last leader's hubs, to which everyone is already connected.
    pub fn new(earlier: &[Identity]) -> Hubs {
        Hubs { chosen: earlier.iter().skip(1).copied().collect(), ..Hubs::default() }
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
        let state = &self.leads[ballot].hubs;
        let probe = state.probe.filter(|&(_, at)| now >= at + self.config.timing.timeout * 3 / 4);
        let prompt = |member: &Identity| {
            probe.is_none_or(|(height, _)| state.voted.get(member).is_some_and(|&voted| voted >= height))
        };
        let mut chosen = vec![self.me];
        for region in placement.regions.iter().filter(|region| !region.members.contains(&self.me)).take(HUBS_MAX - 1) {
            let members = &region.members;
            let old = members.iter().position(|member| state.chosen.contains(member));
            // A hub that votes and doesn't relay shows in its region's silence.
            let relayed = members.iter().filter(|member| prompt(member)).count() * 3 >= members.len();
            let start = old.map_or(0, |old| old + usize::from(!(relayed && prompt(&members[old]))));
            let mut candidates = members.iter().cycle().skip(start).take(members.len());
            chosen.extend(candidates.find(|member| !self.is_down(member)));
        }
        if let Some(lead) = self.leads.get_mut(ballot) {
            if probe.is_some() || lead.hubs.probe.is_none() || lead.hubs.chosen != chosen {
                lead.hubs.probe = Some((height, now));
            }
            lead.hubs.chosen.clone_from(&chosen);
        }
        chosen
    }
}
