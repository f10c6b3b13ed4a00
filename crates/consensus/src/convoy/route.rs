//! Which aggregator serves whom. Every validator derives the same from a convoy's head and the sets.

use std::collections::BTreeSet;
use std::time::Duration;

use chimera_types::{Identity, Network, SetId};

use super::manifest::Manifest;
use crate::placement::Placement;

pub(super) struct Route<'a> {
    manifest: &'a Manifest,
    network: &'a Network,
    /// The region of each aggregator.
    regions: Vec<&'a str>,
}

impl<'a> Route<'a> {
    /// `None` while the anchor's validators are unknown, or if an aggregator isn't one. Only they may see every leaf.
    pub fn of(manifest: &'a Manifest, network: &'a Network) -> Option<Route<'a>> {
        let anchor = manifest.lists[&manifest.head.anchor].roster.as_ref()?;
        let region = |aggregator| Some(&*anchor.regions[anchor.region_of(aggregator)?].name);
        Some(Route { manifest, network, regions: manifest.head.aggregators.iter().map(region).collect::<Option<_>>()? })
    }

    /// Each of a set's validators, after the place of its aggregator: that of its region, or else the nearest.
    pub fn served(&self, roster: &'a Placement) -> impl Iterator<Item = (usize, Identity)> {
        let aggregators = &self.manifest.head.aggregators;
        roster.regions.iter().flat_map(move |region| {
            let trip = |from: &str| self.network.round_trip_ms(from, &region.name).unwrap_or(u32::MAX);
            let distance = |&place: &usize| (self.regions[place] != region.name, trip(self.regions[place]));
            let nearest = (0..self.regions.len()).min_by_key(distance).unwrap_or(0);
            let place_of = move |member| aggregators.iter().position(|it| it == member).unwrap_or(nearest);
            region.members.iter().map(move |member| (place_of(member), *member))
        })
    }

    /// The captain's round trip within which a quorum of the anchor lies, if the genesis has that.
    pub fn quorum_round_trip(&self) -> Option<Duration> {
        let (anchor, mut voters) = (self.manifest.lists[&self.manifest.head.anchor].roster.as_ref()?, Vec::new());
        for region in &anchor.regions {
            let trip = Duration::from_millis(self.network.round_trip_ms(self.regions[0], &region.name)?.into());
            voters.extend(region.seats.iter().map(|&seat| (trip, seat)));
        }
        anchor.nearest_quorum(0, &voters).map(|(radius, _)| radius)
    }

    /// For each aggregator, those of its validators that have a leaf of a list, and so need that list's sum.
    pub fn audiences(&self, set: SetId) -> Vec<BTreeSet<Identity>> {
        let (lists, mut audiences) = (&self.manifest.lists, vec![BTreeSet::new(); self.regions.len()]);
        for roster in self.manifest.partners(set).iter().filter_map(|partner| lists[partner].roster.as_ref()) {
            self.served(roster).for_each(|(place, member)| _ = audiences[place].insert(member));
        }
        audiences
    }
}
