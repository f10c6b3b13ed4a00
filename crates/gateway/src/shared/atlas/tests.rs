use std::cell::Cell;

use chimera_ops::Consistency;

use super::*;

fn room() -> PoolDigest {
    PoolDigest::of("room")
}

fn holder(number: usize) -> PartitionId {
    PartitionId::opened(&[0, 1], number as u64).unwrap()
}

fn stir() -> [Stir; 1] {
    [Stir { ledger: 0, pool: room(), has_new_holder: false }]
}

/// A base chain's mirror. It counts the questions about single holders.
#[derive(Default)]
struct Base {
    holders: Vec<PartitionId>,
    is_stranger: bool,
    sent: BTreeMap<PartitionId, u64>,
    received: BTreeMap<PartitionId, u64>,
    surveys: BTreeMap<PartitionId, (Instant, Shelf)>,
    questions: Cell<usize>,
}

impl Base {
    fn answer<T>(&self, answer: T) -> T {
        self.questions.update(|count| count + 1);
        answer
    }
}

impl BaseChain for Base {
    fn holders(&self) -> Vec<PartitionId> {
        self.holders.iter().map(|&holder| self.answer(holder)).collect()
    }

    fn runs(&self, _: PartitionId) -> bool {
        self.answer(!self.is_stranger)
    }

    fn is_sought(&self, one: PartitionId) -> bool {
        self.answer(one == holder(0))
    }

    fn version(&self) -> Option<u64> {
        Some(0)
    }

    fn sent(&self, holder: PartitionId) -> u64 {
        self.answer(self.sent.get(&holder).copied().unwrap_or(0))
    }

    fn received(&self, holder: PartitionId) -> u64 {
        self.answer(self.received.get(&holder).copied().unwrap_or(0))
    }

    fn surveyed_at(&self, holder: PartitionId) -> Option<Instant> {
        self.answer(self.surveys.get(&holder).map(|&(at, _)| at))
    }

    fn survey(&self, holder: PartitionId, since: Instant) -> Shelf {
        self.answer(self.surveys.get(&holder).filter(|(at, _)| *at >= since).map_or(Shelf::Unsettled, |own| own.1))
    }
}

const AT_REST: Standing = Standing { height: 1, received: 0, first_overdue_ms: None, is_joint: true };
const BOOKING: Asker = Asker::Booking { samples: false };
const WALL_MS: u64 = 1_000;

struct Gateway {
    atlas: Atlas,
    base: Base,
    now: Instant,
    home: PartitionId,
}

impl Gateway {
    /// It watches the room, whose holders are all bare.
    fn new(count: usize, is_stranger: bool) -> Gateway {
        let base = Base { holders: (0..count).map(holder).collect(), is_stranger, ..Base::default() };
        let mut gateway = Gateway { atlas: Atlas::default(), base, now: Instant::now(), home: holder(15) };
        for asked in gateway.atlas.watch(room(), &gateway.base, gateway.now).unwrap() {
            gateway.atlas.report((asked, Some(AT_REST)), None::<std::iter::Empty<_>>, |_| (Shelf::Bare, 0));
        }
        gateway
    }

    fn tick(&mut self) -> Instant {
        self.now += Duration::from_millis(20);
        self.now
    }

    fn report(&mut self, number: usize, standing: Standing, found: (Shelf, u64)) {
        self.atlas.report((holder(number), Some(standing)), Some([room()].into_iter()), |_| found);
    }

    fn list(&mut self, since: Instant, asker: Asker) -> (Vec<usize>, Option<Gap>) {
        let demand = Demand { since, now: self.now, wall_ms: WALL_MS, home: self.home, asker };
        self.atlas.watch(room(), &self.base, self.now).unwrap();
        let Shortlist { holders, gap } = self.atlas.shortlist(&room(), demand, &self.base);
        (holders.iter().map(|one| self.base.holders.binary_search(one).unwrap()).collect(), gap)
    }

    /// A whole round, in which each holder has this height, or gives no answer.
    fn round(&mut self, height: impl Fn(PartitionId) -> Option<Height>) {
        let began = self.tick();
        let RoundPlan { pools, holders, .. } = self.atlas.begin_round(began);
        let heights = holders.into_iter().filter_map(|one| Some((one, height(one)?))).collect();
        self.atlas.end_round(began, &pools, &heights);
    }

    /// What a new booking is told after its round.
    fn book(&mut self) -> (Vec<usize>, Option<Gap>) {
        let since = self.tick();
        assert_eq!(self.list(since, BOOKING).1, Some(Gap::Unconfirmed));
        self.round(|_| Some(1));
        self.list(since, BOOKING)
    }
}

#[test]
fn a_pool_with_few_holders_is_not_watched() {
    let base = Base { holders: (0..FEW).map(holder).collect(), ..Base::default() };
    assert_eq!(Atlas::default().watch(room(), &base, Instant::now()), Err(base.holders));
}

#[test]
fn a_round_serves_all_bookings_that_came_before_it_and_no_other() {
    let mut gateway = Gateway::new(20, false);
    let [first, second] = [gateway.tick(), gateway.tick()];
    assert_eq!(gateway.list(first, BOOKING), (vec![], Some(Gap::Unconfirmed)));
    let began = gateway.tick();
    let RoundPlan { pools, holders, .. } = gateway.atlas.begin_round(began);
    gateway.list(second, BOOKING);
    assert!(!gateway.atlas.wants_round());
    let later = gateway.tick();
    gateway.atlas.end_round(began, &pools, &holders.into_iter().map(|one| (one, 1)).collect());
    let gaps = [first, second, later].map(|since| gateway.list(since, BOOKING).1);
    assert_eq!(gaps, [None, None, Some(Gap::Unconfirmed)]);
    assert!(gateway.atlas.wants_round());
    assert_eq!(gateway.list(later, Asker::Check(Consistency::Local)), (vec![], None));
}

#[test]
fn the_more_partitions_a_round_has_refusals_for_the_later_is_the_next() {
    let mut gateway = Gateway::new(20, false);
    let intervals = [(1, BOOKING), (10, BOOKING), (300, BOOKING), (300, Asker::Check(Consistency::Latest))].map(
        |(homes, asker)| {
            let since = gateway.tick();
            for number in 0..300 {
                gateway.home = holder(number % homes);
                gateway.list(since, asker);
            }
            gateway.atlas.begin_round(since).interval_ms
        },
    );
    assert_eq!(intervals, [4, 32, 256, 2]);
}

#[test]
fn later_requests_ask_nothing_about_single_holders() {
    let mut gateway = Gateway::new(300, false);
    assert_eq!(gateway.book(), (vec![], None));
    gateway.base.questions.take();
    assert_eq!((gateway.book(), gateway.atlas.stocked(&room())), ((vec![], None), vec![]));
    assert_eq!(gateway.base.questions.take(), 0);
}

#[test]
fn a_holder_is_visited_if_it_is_silent_or_ahead_of_its_report_or_has_an_overdue_hold_or_has_stopped() {
    let mut gateway = Gateway::new(20, false);
    gateway.report(3, Standing { first_overdue_ms: Some(WALL_MS), ..AT_REST }, (Shelf::Bare, 0));
    gateway.report(4, Standing { first_overdue_ms: Some(WALL_MS + 1), ..AT_REST }, (Shelf::Bare, 0));
    gateway.atlas.withdraw(holder(5));
    let since = gateway.tick();
    gateway.list(since, BOOKING);
    gateway.round(|one| (one != holder(1)).then_some(1 + Height::from(one == holder(2))));
    assert_eq!(gateway.list(since, BOOKING), (vec![1, 2, 3, 5], None));
    // The one that has come back was in no round.
    [2, 3, 5].into_iter().for_each(|one| gateway.report(one, Standing { height: 2, ..AT_REST }, (Shelf::Bare, 0)));
    assert_eq!(gateway.list(since, BOOKING), (vec![1, 5], None));
}

#[test]
fn a_booking_waits_for_many_unsettled_holders_unless_they_are_solo_or_it_is_late() {
    let (mut gateway, many) = (Gateway::new(20, false), Vec::from_iter(0..=FEW));
    many.iter().for_each(|&one| gateway.report(one, AT_REST, (Shelf::Unsettled, 0)));
    let since = gateway.now;
    assert_eq!(gateway.book(), (vec![], Some(Gap::InFlux)));
    assert_eq!(gateway.list(since, Asker::LateBooking), (many.clone(), None));
    assert_eq!([0, 0, 1].map(|turns| gateway.atlas.take_turn(since + turns * TURN_INTERVAL)), [true, false, true]);
    gateway.report(0, Standing { is_joint: false, ..AT_REST }, (Shelf::Unsettled, 0));
    assert_eq!(gateway.book(), (many, None));
}

#[test]
fn a_booking_first_tries_a_few_of_many_stocked_holders() {
    let mut gateway = Gateway::new(20, false);
    (0..20).for_each(|one| gateway.report(one, AT_REST, (Shelf::Stocked, 0)));
    let since = gateway.now;
    assert_eq!(gateway.book(), (Vec::from_iter(0..20), None));
    let sample = gateway.list(since, Asker::Booking { samples: true });
    assert_eq!(sample, (vec![0, 1, 2, 15, 16, 17, 18, 19], Some(Gap::Sampled)));
}

#[test]
fn one_survey_serves_the_bookings_that_came_before_it_until_units_leave_the_base_chain() {
    let mut gateway = Gateway::new(20, true);
    assert_eq!(gateway.atlas.stocked(&room()), [holder(0)]);
    let since = gateway.now;
    assert_eq!(gateway.book(), (vec![], Some(Gap::Unsurveyed)));
    assert_eq!(gateway.list(since, Asker::LateBooking), (Vec::from_iter(0..20), None));
    let asked = gateway.tick();
    gateway.base.surveys.extend((0..20).map(|one| (holder(one), (asked, Shelf::Bare))));
    gateway.base.surveys.insert(holder(7), (asked, Shelf::Stocked));
    assert_eq!(gateway.list(since, BOOKING), (vec![7], None));
    gateway.base.questions.take();
    gateway.tick();
    assert_eq!((gateway.list(since, BOOKING), gateway.base.questions.take()), ((vec![7], None), 0));

    gateway.base.surveys.insert(holder(9), (asked, Shelf::Unsettled));
    gateway.atlas.note_base(Some(&stir()), gateway.now);
    assert_eq!(gateway.list(since, BOOKING), (vec![7, 9], None));
    assert_eq!(gateway.book(), (vec![], Some(Gap::Unsurveyed)));
}

#[test]
fn a_pool_that_nobody_names_is_forgotten_by_its_holders_too() {
    let mut gateway = Gateway::new(20, false);
    gateway.report(3, Standing { first_overdue_ms: Some(1), ..AT_REST }, (Shelf::Bare, 0));
    let counts = [1, 2].map(|lives| {
        gateway.atlas.note_base(Some(&[]), gateway.now + lives * WATCH_LIFE);
        [gateway.atlas.watches.len(), gateway.atlas.holders.len(), gateway.atlas.overdue.len()]
    });
    assert_eq!(counts, [[1, 20, 1], [0, 0, 0]]);
}

/// A holder's state after one of its blocks.
#[derive(Clone, Copy, Default)]
struct Block {
    is_free: bool,
    received: u64,
    sent: u64,
}

/// One room wanders, is booked and is given back, while every mirror lags by itself.
#[test]
fn a_room_is_passed_over_only_if_it_was_booked_at_some_time_since_the_request() {
    const BUSY: usize = 2;
    let mut passed_over = 0;
    for seed in 0..400u64 {
        let mut state = seed;
        let mut roll = |sides: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) as usize % sides
        };
        let mut gateway = Gateway::new(FEW + 1, false);
        // Each of the base chain's blocks sends the room to a holder, or takes it back from one.
        let (mut on_base, mut base_seen) = (Vec::<(usize, bool)>::new(), 0);
        let (mut chains, mut seen) = ([(); BUSY].map(|()| vec![Block::default(); 2]), [1; BUSY]);
        let (mut since, mut is_booked, mut was_booked, mut round) = (gateway.tick(), false, false, None);
        for _ in 0..300 {
            let (one, now) = (roll(BUSY), gateway.tick());
            let count = |is_sent| on_base.iter().filter(|&&own| own == (one, is_sent)).count() as u64;
            let last = *chains[one].last().unwrap();
            let is_here = last.received > last.sent;
            match roll(11) {
                0 if on_base.last().is_none_or(|&(_, is_sent)| !is_sent) => on_base.push((one, true)),
                0 if last.sent > count(false) => on_base.push((one, false)),
                1 if count(true) > last.received => {
                    chains[one].push(Block { is_free: true, received: last.received + 1, ..last })
                }
                2 if is_here => {
                    chains[one].push(Block { is_free: is_booked, ..last });
                    (is_booked, was_booked) = (!is_booked, true);
                }
                3 if last.is_free => chains[one].push(Block { is_free: false, sent: last.sent + 1, ..last }),
                4 if let Some(&(to, is_sent)) = on_base.get(base_seen) => {
                    let counts = if is_sent { &mut gateway.base.sent } else { &mut gateway.base.received };
                    *counts.entry(holder(to)).or_default() += 1;
                    gateway.atlas.note_base(Some(&stir()), now);
                    base_seen += 1;
                }
                5 | 6 if let Some(&Block { is_free, received, sent }) = chains[one].get(seen[one] + 1) => {
                    seen[one] += 1;
                    let shelf = if is_free { Shelf::Stocked } else { Shelf::Bare };
                    gateway.report(one, Standing { height: seen[one] as Height, received, ..AT_REST }, (shelf, sent));
                }
                7 if roll(3) == 0 => (since, was_booked) = (now, is_booked),
                8 if round.is_none() => {
                    let RoundPlan { pools, holders: all, .. } = gateway.atlas.begin_round(now);
                    let height = |at: usize| chains.get(at).map_or(1, |chain| chain.len() as Height - 1);
                    round = Some((now, pools, BTreeMap::from_iter(all.into_iter().zip((0..).map(height)))));
                }
                9 if let Some((began, pools, heights)) = round.take() => {
                    gateway.atlas.end_round(began, &pools, &heights)
                }
                _ => {}
            }
            let (listed, gap) = gateway.list(since, BOOKING);
            if let (Some(&(to, true)), None) = (on_base[..base_seen].last(), gap)
                && !listed.contains(&to)
            {
                assert!(was_booked, "seed {seed}");
                passed_over += 1;
            }
        }
    }
    assert!(passed_over > 1_000, "{passed_over}");
}
