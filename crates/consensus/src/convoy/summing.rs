//! An aggregator's part in one convoy: it hands each validator its slice, and adds up the votes on each list.
//!
//! It knows from its connections who has voted, so it passes a sum on without a pairing. It *audits* one, which finds any
//! voter with a bad share, when a receiver says that it is spoiled.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Committee, Hash, Identity, Kind, Mac, Scheme, SetId, Share, Signers};

use super::manifest::Manifest;
use super::route::Route;
use super::wire::{ConvoyId, ListShare, Signal, Sum};
use super::{Errands, Own};
use crate::aggregator::bad_signers;
use crate::gossip::Sheet;

struct Tally {
    committee: Arc<Committee>,
    digest: Hash,
    shares: BTreeMap<usize, (Share, Vec<Mac>)>,
    /// The first quorum, and its MACs for each of the list's audience if all signers sent theirs.
    sum: Option<(Sum, Vec<Mac>)>,
    is_audited: bool,
}

impl Tally {
    fn add_up(&mut self, scheme: Scheme, set: SetId, audience: usize) -> Option<()> {
        (self.sum.is_none() && !self.committee.quorate(self.shares.keys().copied()).is_empty()).then_some(())?;
        let mut signers = Signers::none(self.committee.members().len());
        self.shares.keys().for_each(|&seat| signers.insert(seat));
        let signature = scheme.aggregate(self.shares.values().map(|(share, _)| share))?;
        let are_whole = self.shares.values().all(|(_, macs)| macs.len() == audience);
        let mac = |at: usize| self.shares.values().fold(Mac::default(), |sum, (_, macs)| sum ^ macs[at]);
        let macs = if are_whole { (0..audience).map(mac).collect() } else { Vec::new() };
        self.sum = Some((Sum { set, signers, signature }, macs));
        Some(())
    }
}

/// The validators that have the same slice.
struct Group {
    members: Vec<Identity>,
    /// The sums that they need and haven't been sent.
    owed: BTreeSet<(Kind, SetId)>,
    sets: BTreeSet<SetId>,
}

pub(super) struct Summing {
    id: ConvoyId,
    groups: Vec<Group>,
    audiences: BTreeMap<SetId, Vec<Identity>>,
    tallies: BTreeMap<(Kind, SetId), Tally>,
    /// Each list's shares again, for its leaves' replicas.
    pub sheets: BTreeMap<SetId, Arc<[Sheet]>>,
}

impl Summing {
    /// Sends out the slices of the aggregator at this place.
    pub fn begin(manifest: &Manifest, route: &Route, place: usize, errands: &mut Errands) -> Summing {
        let (head, mut seats, mut tallies) = (&manifest.head, BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        let kinds = || [Kind::OneB, Kind::TwoA].into_iter().filter(|&kind| kind >= head.first_vote);
        for (&set, roster) in manifest.lists.iter().filter_map(|(set, list)| Some((set, list.roster.as_ref()?))) {
            let served = route.served(roster).filter(|&(by, _)| by == place);
            served.for_each(|(_, member)| seats.entry(member).or_default().push(set));
            for kind in kinds() {
                let (committee, shares) = (roster.committee.clone(), BTreeMap::new());
                tallies.insert(
                    (kind, set),
                    Tally {
                        committee,
                        digest: manifest.lists[&set].digest(kind),
                        shares,
                        sum: None,
                        is_audited: false,
                    },
                );
            }
        }
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for (member, own) in seats {
            alike.entry(if own.contains(&head.anchor) { vec![head.anchor] } else { own }).or_default().push(member);
        }
        let mut groups = Vec::new();
        for (own, members) in alike {
            let others = members.iter().copied().filter(|member| *member != head.aggregators[place]);
            errands.send(others, Signal::Slice(manifest.slice(&own)));
            let sets = BTreeSet::from_iter(own.iter().flat_map(|&set| manifest.partners(set)));
            let owed = kinds().flat_map(|kind| sets.iter().map(move |&set| (kind, set))).collect();
            groups.push(Group { members, owed, sets });
        }
        let listed = manifest.lists.keys().filter(|_| head.first_vote == Kind::OneB);
        let audiences = listed.map(|&set| (set, Vec::from_iter(route.audiences(set).swap_remove(place)))).collect();
        let rosters = manifest.lists.iter().filter_map(|(&set, list)| Some((set, &list.roster.as_ref()?.committee)));
        let sheets = rosters.map(|(set, voters)| (set, kinds().map(|kind| Sheet::new(voters.clone(), kind)).collect()));
        Summing { id: head.id, groups, audiences, tallies, sheets: sheets.collect() }
    }

    /// Returns whether any share is new, and whether that completes a sum.
    pub fn count(
        &mut self,
        own: &Own,
        from: Identity,
        kind: Kind,
        shares: Vec<ListShare>,
        now: Duration,
    ) -> (bool, bool) {
        let (mut is_first, mut is_news) = (false, false);
        for ListShare { set, digest, share, macs } in shares.into_iter().filter(|_| !own.faulty.contains(&from)) {
            let audience = self.audience_size(kind, set);
            if let Some(tally) = self.tallies.get_mut(&(kind, set)).filter(|tally| tally.digest == digest)
                && let Some(seat) = tally.committee.index_of(&from).filter(|seat| !tally.shares.contains_key(seat))
            {
                let macs = if macs.len() == audience { macs } else { Vec::new() };
                self.sheets[&set].iter().for_each(|sheet| sheet.sign(kind, seat, share, now));
                tally.shares.insert(seat, (share, macs));
                is_first = true;
                is_news |= tally.add_up(own.scheme(), set, audience).is_some();
            }
        }
        (is_first, is_news)
    }

    fn audience_size(&self, kind: Kind, set: SetId) -> usize {
        self.audiences.get(&set).filter(|_| kind == Kind::OneB).map_or(0, Vec::len)
    }

    /// Sends each group its sums of a kind in one message once all are there, or those that are if the rest are overdue.
    pub fn pass_on(&mut self, kind: Kind, is_overdue: bool, errands: &mut Errands) {
        let sum_of = |set: SetId| self.tallies.get(&(kind, set))?.sum.as_ref();
        for Group { members, owed, .. } in &mut self.groups {
            let due = || owed.iter().filter(|(of, _)| *of == kind).map(|&(_, set)| sum_of(set));
            if !(is_overdue || due().all(|sum| sum.is_some())) {
                continue;
            }
            let ready = Vec::from_iter(due().flatten());
            ready.iter().for_each(|(sum, _)| _ = owed.remove(&(kind, sum.set)));
            // MACs differ for each receiver.
            let alike = if kind == Kind::OneB { 1 } else { members.len() };
            for to in members.chunks(alike).filter(|_| !ready.is_empty()) {
                let mac = |set, macs: &[Mac]| macs.get(self.audiences.get(set)?.binary_search(&to[0]).ok()?).copied();
                let sums = ready.iter().map(|(sum, macs)| (sum.clone(), mac(&sum.set, macs))).collect();
                errands.send(to.iter().copied(), Signal::Sums { convoy: self.id, kind, sums });
            }
        }
    }

    /// Drops the bad shares of a list. If there were any, its next sum goes to all who had the last.
    pub fn audit(&mut self, own: &mut Own, kind: Kind, set: SetId) {
        let audience = self.audience_size(kind, set);
        let Some(tally) = self.tallies.get_mut(&(kind, set)).filter(|it| it.sum.is_some() && !it.is_audited) else {
            return;
        };
        let shares = Vec::from_iter(tally.shares.iter().map(|(&seat, &(share, _))| (seat, share)));
        let bad = bad_signers(own.scheme(), &tally.committee, &tally.digest, &shares);
        // The shares that complete the next sum are unchecked, so only a sum that was right ends the audits.
        tally.is_audited = bad.is_empty();
        for seat in bad {
            own.faulty.insert(tally.committee.members()[seat].card.identity);
            tally.shares.remove(&seat);
            tally.sum = None;
        }
        if tally.sum.is_none() {
            tally.add_up(own.scheme(), set, audience);
            let groups = self.groups.iter_mut().filter(|group| group.sets.contains(&set));
            groups.for_each(|group| _ = group.owed.insert((kind, set)));
        }
    }

    pub fn sum(&self, kind: Kind, set: SetId) -> Option<&Sum> {
        Some(&self.tallies.get(&(kind, set))?.sum.as_ref()?.0)
    }

    pub fn has_sum(&self, kind: Kind, set: SetId) -> bool {
        self.sum(kind, set).is_some()
    }

    pub fn has_share(&self, kind: Kind, set: SetId, seat: usize) -> bool {
        self.tallies.get(&(kind, set)).is_some_and(|tally| tally.shares.contains_key(&seat))
    }
}
