//! Lets the lightest validators rest. They execute and keep every block, but vote only when others are missing.
//!
//! With skewed weights, half of the validators may hold a tenth of the weight, and each vote costs a signature, a sync
//! and a message to every hub. Not voting is always safe.

use chimera_types::{Application, Ballot, Committee, Disk, Identity};

use super::Replica;

/// The most weight of a ledger that may be resting or missing. What is left is a quorum even without a fifth of it.
const RESTING_PERCENT_MAX: u64 = 13;

fn totals(committee: &Committee) -> Vec<u64> {
    committee.sets().iter().map(|set| set.validators.iter().map(|v| u64::from(v.weight)).sum()).collect()
}

/// The weight of each ledger that may still go without voting.
struct Room<'a>(&'a Committee, Vec<u64>);

impl Room<'_> {
    fn new(committee: &Committee) -> Room<'_> {
        Room(committee, totals(committee).iter().map(|total| total * RESTING_PERCENT_MAX / 100).collect())
    }

    fn take(&mut self, seat: usize) -> bool {
        let mut shares = self.1.iter_mut().zip(&self.0.members()[seat].weights);
        shares.all(|(room, &weight)| room.checked_sub(weight.into()).map(|left| *room = left).is_some())
    }
}

/// The seats of those who may rest, lightest first. Each has less than half the mean weight in each of its ledgers.
pub(crate) fn lightest(committee: &Committee) -> Vec<usize> {
    let totals = totals(committee);
    // In millionths of the mean.
    let heft = |seat: &usize| {
        let ledgers = committee.members()[*seat].weights.iter().zip(committee.sets()).zip(&totals);
        ledgers.map(|((&weight, set), total)| u64::from(weight) * set.validators.len() as u64 * 1_000_000 / total).max()
    };
    let mut seats: Vec<_> = (0..committee.members().len()).filter(|seat| heft(seat) < Some(500_000)).collect();
    seats.sort_by_key(heft);
    let mut room = Room::new(committee);
    seats.into_iter().take_while(|&seat| room.take(seat)).collect()
}

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn rests(&self, ballot: &Ballot, member: &Identity, count: u16, hubs: &[Identity]) -> bool {
        self.placement(ballot).rests(member, count) && !hubs.contains(member)
    }

    /// How many of the lightest may rest, given the weight that is down or late.
    pub(super) fn count_resting(&self, ballot: &Ballot) -> u16 {
        let (placement, lead) = (self.placement(ballot), &self.leads[ballot]);
        let mut room = Room::new(&placement.committee);
        for region in placement.regions.iter().filter(|_| !placement.lightest.is_empty()) {
            let due = self.due_from(ballot, &region.name);
            let late = |member| self.is_down(member) || due.is_some_and(|due| !lead.hubs.has_voted(member, due));
            let heavy = region.seats.iter().zip(&region.members).filter(|(seat, _)| !placement.lightest.contains(seat));
            if !heavy.filter(|(_, member)| late(member)).all(|(&seat, _)| room.take(seat)) {
                return 0;
            }
        }
        placement.lightest.iter().take_while(|&&seat| room.take(seat)).count() as u16
    }
}
