//! The entries that a leader may order, and whose turn it is.
//!
//! Parties take turns by work, and so do the senders within a party. Both levels are self-clocked fair queues: whoever
//! would have been served least after its next entry goes first, and a newcomer counts as served like the last to go.
//! An entry has a place for each submitter and goes at the earliest, so nobody can bury another's in its own backlog.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{
    Admission, BLOCK_BYTES_MAX, BLOCK_WORK_MAX, Ballot, Committee, Entry, Hash, Identity, LedgerId, Party, Transit,
};

use super::room::Room;
use super::throttle::{COSTLY_FROM, Throttle, price_of};
use super::{Submitter, Usage, cost_of};

use crate::durations::{BACKLOG_FROM, QUEUED_ENTRY_LIFETIME};

/// A block takes no further entry beyond this work, so that executing it doesn't look like a silent leader.
pub(super) const BLOCK_WORK_AIM: u64 = 60_000;
/// Where blocks are far apart, the aim is this much for each millisecond between them, up to the second figure. Otherwise
/// a slower pace, which is meant to leave more time for bookings, would cap their rate.
const WORK_PER_MS: u64 = 1_200;
const SLOW_BLOCK_WORK_AIM: u64 = 150_000;

/// A block takes no further entry beyond either.
#[derive(Clone, Copy)]
pub(crate) struct Aim {
    bytes: usize,
    work: u64,
}

impl Aim {
    /// For a block that has waited this long for the pace.
    pub fn new(bytes: usize, pause: Duration) -> Aim {
        let work = (pause.as_millis() as u64).saturating_mul(WORK_PER_MS);
        Aim { bytes, work: work.clamp(BLOCK_WORK_AIM, SLOW_BLOCK_WORK_AIM) }
    }
}

/// Whose turns an entry takes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Flow {
    /// What a party's followers send, whoever signed it. Otherwise replaying a rival's batches would use up its turns.
    Direct(Party),
    /// What validators send for this author: complaints that they pass on, and their own entries.
    /// Validators excuse no wait of a new entry for replays, nor of a light one for costly ones, so those go apart.
    Relayed { author: Party, may_be_replay: bool, is_costly: bool },
    /// What they send without an author, by its ledger.
    Unsigned(Option<LedgerId>),
}

impl Flow {
    pub fn account(self) -> Option<Party> {
        let (Flow::Direct(party) | Flow::Relayed { author: party, .. }) = self else { return None };
        matches!(party, Party::Account(_)).then_some(party)
    }
}

/// One sender's entries for one owner, which keep their order, and whether they are those that pass its backlog.
type LaneId = (Identity, Option<LedgerId>, bool);

#[derive(Clone)]
pub(super) struct Queued {
    pub entry: Entry,
    pub hash: Hash,
    pub bytes: usize,
    pub admission: Admission,
    pub sender: Identity,
    /// `None` is this replica, which holds the entry anyway.
    pub submitter: Option<Submitter>,
    pub carried: bool,
    /// It has no turn while any of these is still to be imported.
    pub awaited: Vec<Transit>,
    pub born_at: Duration,
}

impl Queued {
    fn place(&self) -> (Flow, LaneId) {
        let flow = match (self.submitter, self.admission.author) {
            (Some(Submitter::Party(party)), _) => Flow::Direct(party),
            (_, Some(author)) => {
                let is_costly = price_of(self.admission.work, self.bytes) >= COSTLY_FROM;
                Flow::Relayed { author, may_be_replay: self.admission.may_be_replay, is_costly }
            }
            (_, None) => Flow::Unsigned(self.admission.owner),
        };
        (flow, (self.sender, self.admission.owner, self.admission.is_settlement))
    }

    fn cost(&self) -> u64 {
        cost_of(self.admission.work, self.bytes)
    }
}

#[derive(Default)]
struct FlowQueue {
    served: u64,
    /// How much the lane that went last had been served.
    clock: u64,
    lanes: BTreeMap<LaneId, Lane>,
}

#[derive(Default)]
struct Lane {
    served: u64,
    arrivals: BTreeSet<u64>,
    usage: Usage,
}

#[derive(Default)]
pub(super) struct Queue {
    /// In order of arrival.
    entries: BTreeMap<u64, Queued>,
    by_hash: BTreeMap<(Hash, Option<Submitter>), u64>,
    arrivals: u64,
    /// The entries that await an import.
    awaiting: BTreeSet<u64>,
    flows: BTreeMap<Flow, FlowQueue>,
    /// How much the flow that went last had been served.
    clock: u64,
    usage: BTreeMap<Option<Submitter>, Usage>,
    room: Room,
    pub throttle: Throttle,
}

/// The entries of a new block.
#[derive(Default)]
pub(crate) struct Picked {
    pub entries: Vec<Entry>,
    pub hashes: Vec<Hash>,
    pub has_own_business: bool,
    bytes: usize,
    work: u64,
}

impl Picked {
    pub fn add_if_room(&mut self, entry: Entry) {
        if self.entries.iter().chain([&entry]).map(Entry::size).sum::<usize>() <= BLOCK_BYTES_MAX {
            self.hashes.push(entry.hash());
            self.entries.push(entry);
        }
    }
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn contains(&self, hash: &Hash) -> bool {
        self.find(hash).is_some()
    }

    fn find(&self, hash: &Hash) -> Option<u64> {
        self.by_hash.range((*hash, None)..).next().filter(|((of, _), _)| of == hash).map(|(_, &arrival)| arrival)
    }

    pub fn usage_of(&self, submitter: &Submitter) -> Usage {
        self.usage.get(&Some(*submitter)).copied().unwrap_or_default()
    }

    pub fn push(&mut self, mut queued: Queued) {
        if self.by_hash.contains_key(&(queued.hash, queued.submitter)) {
            return;
        }
        self.arrivals += 1;
        queued.admission.is_settlement = queued.admission.is_settlement && self.meets_backlog(&queued);
        let ((flow, lane), bytes, cost) = (queued.place(), queued.bytes, queued.cost());
        let flow = self.flows.entry(flow).or_insert_with(|| FlowQueue { served: self.clock, ..FlowQueue::default() });
        let lane = flow.lanes.entry(lane).or_insert(Lane { served: flow.clock, ..Lane::default() });
        lane.arrivals.insert(self.arrivals);
        lane.usage.add(bytes, cost);
        self.usage.entry(queued.submitter).or_default().add(bytes, cost);
        if let Some(Submitter::Validator(validator)) = queued.submitter {
            self.room.usage.add(bytes, cost);
            self.room.sent.entry(validator).or_default().add(bytes, cost);
        }
        self.awaiting.extend((!queued.awaited.is_empty()).then_some(self.arrivals));
        self.by_hash.insert((queued.hash, queued.submitter), self.arrivals);
        self.entries.insert(self.arrivals, queued);
    }

    /// Without one, a sender's batches keep their order, in which one signature vouches for all of them.
    fn meets_backlog(&self, queued: &Queued) -> bool {
        let (flow, (sender, owner, _)) = queued.place();
        let oldest = self.flows.get(&flow).and_then(|flow| flow.lanes.get(&(sender, owner, false))?.arrivals.first());
        oldest.is_some_and(|arrival| queued.born_at >= self.entries[arrival].born_at + BACKLOG_FROM)
    }

    /// Gives an entry that is waiting already a place in this submitter's lane too.
    pub fn push_again(&mut self, hash: &Hash, sender: Identity, submitter: Submitter, born_at: Duration) {
        if let Some(arrival) = self.find(hash) {
            let (submitter, awaited) = (Some(submitter), Vec::new());
            self.push(Queued { sender, submitter, awaited, born_at, ..self.entries[&arrival].clone() });
        }
    }

    pub fn remove(&mut self, hash: &Hash) -> Option<Queued> {
        std::iter::from_fn(|| self.remove_place(self.find(hash)?)).last()
    }

    fn remove_place(&mut self, arrival: u64) -> Option<Queued> {
        let queued = self.entries.remove(&arrival)?;
        self.by_hash.remove(&(queued.hash, queued.submitter));
        self.awaiting.remove(&arrival);
        let ((flow_id, lane_id), bytes, cost) = (queued.place(), queued.bytes, queued.cost());
        let flow = self.flows.get_mut(&flow_id)?;
        let lane = flow.lanes.get_mut(&lane_id)?;
        lane.arrivals.remove(&arrival);
        if lane.usage.subtract(bytes, cost) {
            flow.lanes.remove(&lane_id);
        }
        if flow.lanes.is_empty() {
            self.flows.remove(&flow_id);
        }
        if self.usage.get_mut(&queued.submitter)?.subtract(bytes, cost) {
            self.usage.remove(&queued.submitter);
        }
        if matches!(queued.submitter, Some(Submitter::Validator(_))) && self.room.usage.subtract(bytes, cost) {
            self.room.sent.clear();
        }
        Some(queued)
    }

    /// Brings what validators have sent within their room. One gives up the newest entries of its longest lane, since it may
    /// only have passed on an account's flood.
    pub fn make_room(&mut self, committee: &Committee, bytes: u64) -> Option<()> {
        while let Some(validator) = self.room.evictee(committee, bytes, |one| self.usage_of(&Submitter::Validator(one)))
        {
            let own = (validator, None, false)..=(validator, Some(LedgerId::MAX), true);
            let lanes = self.flows.values().flat_map(|flow| flow.lanes.range(own.clone()));
            let (_, longest) = lanes.max_by_key(|(_, lane)| lane.usage.room())?;
            self.remove_place(*longest.arrivals.last()?);
        }
        Some(())
    }

    /// Drops the places that are too old. Those who sent the entry later still count on theirs.
    pub fn sweep(&mut self, now: Duration) {
        self.throttle.sweep(now);
        let old = self.entries.iter().take_while(|(_, queued)| now >= queued.born_at + QUEUED_ENTRY_LIFETIME);
        for arrival in old.map(|(&arrival, _)| arrival).collect::<Vec<_>>() {
            self.remove_place(arrival);
        }
    }

    /// Gives their turns to the entries whose wait `is_over`, and returns whether there were any.
    pub fn end_waits(&mut self, mut is_over: impl FnMut(&Queued) -> bool) -> bool {
        let ended = Vec::from_iter(self.awaiting.extract_if(.., |arrival| is_over(&self.entries[arrival])));
        ended.iter().for_each(|arrival| _ = self.entries.get_mut(arrival).map(|queued| queued.awaited.clear()));
        !ended.is_empty()
    }

    pub fn remove_if(&mut self, is_barred: impl Fn(&&Queued) -> bool) {
        for hash in self.entries.values().filter(is_barred).map(|queued| queued.hash).collect::<Vec<_>>() {
            self.remove(&hash);
        }
    }

    /// The entry of a flow that is next for this ballot.
    fn head_of(&self, flow: &FlowQueue, ballot: &Ballot, essential_only: bool) -> Option<&Queued> {
        let fits = |owner: Option<LedgerId>| owner.map_or(ballot.is_joint(), |owner| ballot.rank(owner).is_some());
        let heads = flow.lanes.iter().filter(|((_, owner, _), _)| fits(*owner)).filter_map(|(_, lane)| {
            let mut entries = lane.arrivals.iter().map(|arrival| (arrival, &self.entries[arrival]));
            let suits_all = |Queued { admission, .. }: &Queued| admission.essential && !admission.can_wait;
            let is_due = |queued: &Queued| queued.awaited.is_empty() && (!essential_only || suits_all(queued));
            let (arrival, head) = entries.find(|(_, queued)| is_due(queued))?;
            Some(((lane.served + head.cost(), arrival), head))
        });
        heads.min_by_key(|(turn, _)| *turn).map(|(_, head)| head)
    }

    pub fn has_work_for(&self, ballot: &Ballot, essential_only: bool, now: Duration) -> bool {
        self.flows
            .iter()
            .any(|(&id, flow)| self.throttle.allows(id, now) && self.head_of(flow, ballot, essential_only).is_some())
    }

    /// What each waiting entry awaits.
    pub fn awaited(&self) -> impl Iterator<Item = &[Transit]> + Clone {
        self.awaiting.iter().map(|arrival| &self.entries[arrival].awaited[..])
    }

    /// The entries that await nothing, in order of arrival.
    pub fn ready(&self) -> impl Iterator<Item = &Queued> + Clone {
        self.entries.values().filter(|queued| queued.awaited.is_empty())
    }

    /// Takes out the entries for the next block. It ends at the first that doesn't fit, which then leads the next one.
    pub fn pick(&mut self, ballot: &Ballot, essential_only: bool, aim: Aim, now: Duration) -> Picked {
        self.pick_more(Picked::default(), ballot, essential_only, aim, now)
    }

    pub fn pick_more(
        &mut self,
        mut picked: Picked,
        ballot: &Ballot,
        essential_only: bool,
        aim: Aim,
        now: Duration,
    ) -> Picked {
        let turn_of = |queue: &Queue, id: Flow| {
            let flow = queue.flows.get(&id).filter(|_| queue.throttle.allows(id, now))?;
            queue
                .head_of(flow, ballot, essential_only)
                .map(|head| (flow.served + head.cost(), id, head.hash, head.submitter))
        };
        let mut turns: BTreeSet<_> = self.flows.keys().filter_map(|&id| turn_of(self, id)).collect();
        let (mut bytes, mut work) = (picked.bytes, picked.work);
        while let Some((served, id, hash, submitter)) =
            turns.pop_first().filter(|_| work < aim.work && bytes < aim.bytes)
        {
            let Some(next) = self.by_hash.get(&(hash, submitter)).map(|arrival| &self.entries[arrival]) else {
                // It has just gone at another flow's turn.
                turns.extend(turn_of(self, id));
                continue;
            };
            let flow = self.flows.get_mut(&id).expect("a flow stays while it has entries");
            let lane = flow.lanes.get_mut(&next.place().1).expect("and so does a lane");
            // One that had nothing for the last ballots has saved up no turns.
            (self.clock, flow.clock) = (self.clock.max(served), flow.clock.max(lane.served + next.cost()));
            (bytes, work) = (bytes + next.bytes, work + next.admission.work);
            if bytes > BLOCK_BYTES_MAX || work > BLOCK_WORK_MAX {
                // The clocks are at its turn now, so no newcomer gets ahead of it.
                break;
            }
            (flow.served, lane.served) = (self.clock, flow.clock);
            let has_more = lane.arrivals.len() > 1 || flow.lanes.len() > 1;
            self.throttle.charge(id, next.admission.work, next.bytes, has_more, now);
            picked.has_own_business |= next.admission.owner.is_some() && !next.carried;
            picked.hashes.push(hash);
            picked.entries.extend(self.remove(&hash).map(|queued| queued.entry));
            turns.extend(turn_of(self, id));
        }
        Picked { bytes, work, ..picked }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{A, joint_ballot, solo_ballot};

    /// The entry's first byte names the party, and its second the sender. Operators are never throttled.
    fn push(queue: &mut Queue, [account, sender]: [u8; 2], work: u64) -> Hash {
        let entry = Entry::Application([&[account, sender][..], &queue.arrivals.to_be_bytes()].concat().into());
        let admission = Admission {
            owner: None,
            author: Some(Party::Operator(account)),
            work,
            essential: false,
            can_wait: false,
            may_be_replay: false,
            is_settlement: false,
        };
        let (hash, sender, submitter) =
            (entry.hash(), Identity([sender; 32]), Some(Submitter::Party(Party::Operator(account))));
        queue.push(Queued {
            entry,
            hash,
            bytes: 10,
            admission,
            sender,
            submitter,
            carried: false,
            awaited: Vec::new(),
            born_at: Duration::ZERO,
        });
        hash
    }

    fn block(queue: &mut Queue) -> Vec<[u8; 2]> {
        let names = |entry: Entry| if let Entry::Application(bytes) = entry { [bytes[0], bytes[1]] } else { panic!() };
        queue
            .pick(&joint_ballot(0), false, Aim::new(usize::MAX, Duration::ZERO), Duration::ZERO)
            .entries
            .into_iter()
            .map(names)
            .collect()
    }

    #[test]
    fn a_light_entry_passes_a_backlog_of_any_length() {
        let mut queue = Queue::default();
        (0..1_000).for_each(|number| _ = push(&mut queue, [1, number as u8], 50_000));
        for _ in 0..100 {
            let hash = push(&mut queue, [2, 0], 200);
            block(&mut queue);
            block(&mut queue);
            assert!(!queue.contains(&hash));
        }
    }

    #[test]
    fn parties_get_equal_work_whatever_their_senders_and_sizes() {
        let mut queue = Queue::default();
        (0..6_000).for_each(|number| _ = push(&mut queue, [1, number as u8], 500));
        (0..100).for_each(|_| _ = push(&mut queue, [2, 0], 30_000));
        let ordered: Vec<_> = (0..40).flat_map(|_| block(&mut queue)).collect();
        let cost = |account, work| ordered.iter().filter(|[of, _]| *of == account).count() as u64 * cost_of(work, 10);
        assert!(cost(1, 500).abs_diff(cost(2, 30_000)) <= cost_of(30_000, 10));
    }

    #[test]
    fn an_entry_that_needs_a_whole_block_gets_one_among_endless_small_ones() {
        let mut queue = Queue::default();
        let heavy = push(&mut queue, [1, 0], BLOCK_WORK_MAX);
        for _ in 0..6 {
            (0..100).for_each(|_| _ = push(&mut queue, [2, 0], 1_000));
            block(&mut queue);
        }
        assert!(!queue.contains(&heavy));
    }

    #[test]
    fn a_sender_keeps_its_order_and_a_complaint_passes_it() {
        let mut queue = Queue::default();
        let hashes = [40_000, 100, 40_000, 40_000, 300].map(|work| push(&mut queue, [1, 0], work));
        queue.push_again(&hashes[4], Identity([9; 32]), Submitter::Validator(Identity([9; 32])), Duration::ZERO);
        assert!(!queue.has_work_for(&solo_ballot(A, 1), false, Duration::ZERO));
        assert_eq!(
            queue.pick(&joint_ballot(0), false, Aim::new(usize::MAX, Duration::ZERO), Duration::ZERO).hashes,
            [4, 0, 1, 2].map(|index| hashes[index])
        );
        queue.sweep(QUEUED_ENTRY_LIFETIME);
        assert!(queue.is_empty() && queue.flows.is_empty() && queue.usage.is_empty());
    }

    #[test]
    fn payments_pass_their_own_senders_backlog_and_nothing_else() {
        let place = |born_at| {
            let mut queue = Queue::default();
            let [.., last] = [10_000, 10_000, 100].map(|work| push(&mut queue, [1, 0], work));
            let payments = queue.remove(&last).unwrap();
            queue.push(Queued {
                admission: Admission { is_settlement: true, ..payments.admission },
                born_at,
                ..payments
            });
            let picked = queue.pick(&joint_ballot(0), false, Aim::new(usize::MAX, Duration::ZERO), born_at);
            picked.hashes.iter().position(|hash| *hash == last)
        };
        assert_eq!([Duration::ZERO, BACKLOG_FROM].map(place), [Some(2), Some(0)]);
    }

    #[test]
    fn a_slow_pace_makes_room_for_more_work_up_to_a_limit() {
        let picked = [0, 50, 100, 10_000].map(|pause_ms| {
            let (mut queue, aim) = (Queue::default(), Aim::new(usize::MAX, Duration::from_millis(pause_ms)));
            (0..30).for_each(|_| _ = push(&mut queue, [1, 1], 10_000));
            queue.pick(&joint_ballot(0), false, aim, Duration::ZERO).entries.len()
        });
        assert_eq!(picked, [6, 6, 12, 15]);
    }
}
