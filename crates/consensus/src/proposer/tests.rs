use chimera_types::{Block, Link, SetId};

use super::opening::can_inherit;
use super::*;
use crate::Timing;
use crate::durations::{BASELINE_MAX, BASELINE_WINDOW};
use crate::facts::facts;
use crate::safety::chain::Chain;
use crate::safety::tree::Node;
use crate::testing::{A, B, Forest, Modules, context, mark, one_b, peer, verified};

const ROUND_TRIP: Duration = Duration::from_millis(90);
const BLOCK_BYTES: usize = 30_000;

/// The gap after each of these blocks, whose polkas come this many ms after the round trip.
fn gaps(excesses_ms: impl IntoIterator<Item = u64>) -> Vec<Duration> {
    let (mut tempo, mut now) = (Tempo::default(), Duration::from_secs(100));
    let gap = |(excess, height)| {
        tempo.on_proposal(height, BLOCK_BYTES, now);
        tempo.on_polka(height, ROUND_TRIP, now + ROUND_TRIP + Duration::from_millis(excess));
        now += Duration::from_millis(20);
        tempo.gap_after(BLOCK_BYTES, &Timing::default(), None, Duration::ZERO)
    };
    excesses_ms.into_iter().zip(1..).map(gap).collect()
}

#[test]
fn a_longer_way_and_lost_packets_do_not_slow_the_pace() {
    let late = (0..500).map(|block| if block % 3 == 0 { 15 } else { 150 });
    assert!(gaps(late).iter().all(|gap| *gap == Timing::default().block_interval));
}

#[test]
fn a_standing_queue_slows_the_pace_for_as_long_as_it_lasts() {
    let blocks = 3 * BASELINE_WINDOW.as_millis() as usize / 20;
    let gaps = gaps([5; 10].into_iter().chain(vec![60; blocks]).chain([5]));
    let (least, queued) = (Timing::default().block_interval, Duration::from_millis(45) - BASELINE_MAX);
    assert!(gaps[20..10 + blocks].iter().all(|gap| *gap > least + queued));
    assert_eq!(gaps.last(), Some(&least));
}

#[test]
fn a_base_chains_beat_is_a_round_of_votes_and_less_for_many_clients_unless_votes_are_queued() {
    let beat_ms = |excesses_ms: &[u64]| {
        let mut tempo = Tempo::default();
        for (height, &excess) in (1..).zip(excesses_ms) {
            let now = Duration::from_millis(100_000 + 50 * height);
            tempo.on_proposal(height, 0, now);
            tempo.on_polka(height, ROUND_TRIP, now + ROUND_TRIP + Duration::from_millis(excess));
        }
        [0, 15].map(|awaited| tempo.own_beat(awaited).as_millis())
    };
    let after = |usual_ms| beat_ms(&[&[10][..], &[usual_ms; 80]].concat());
    assert_eq!([beat_ms(&[]), after(10), after(30), after(900)], [[0, 0], [100, 25], [119, 104], [149, 149]]);
    assert!(beat_ms(&[10, 10, 900])[0] < 115);
}

fn joint_ballot(term: u32) -> Ballot {
    Ballot { term, round: 0, sets: [A, B].map(|ledger| SetId { ledger, epoch: 0 }).into() }
}

fn tips(forest: &Forest, polkas: [Hash; 2]) -> Vec<Tip> {
    let tip = |(ledger, block)| Tip {
        ledger,
        decided: (0, forest.root()),
        polka: Some(mark(forest, (0, 0), block)),
        lock: None,
    };
    [A, B].into_iter().zip(polkas).map(tip).collect()
}

fn report(term: u32, lock: Option<Mark>) -> Vec<SideStatus> {
    let standing = crate::Standing::Ready;
    let side = |&set| SideStatus { set, line: Hash::ZERO, disputed: false, term, round: 0, standing, lock };
    joint_ballot(term).sets.iter().map(side).collect()
}

#[test]
fn a_reported_lock_is_not_built_on_if_the_leader_would_refuse_its_verdict() {
    let ballot = joint_ballot(2);
    let leader = (0..8).find(|&index| context(0).members.leader(&ballot) == peer(index)).unwrap();
    for (settled, expected_height) in [(0, 2), (1, 1)] {
        let (mut forest, (mut modules, [])) = (Forest::new(), Modules::with_blocks(leader));
        let first = forest.joint(forest.root(), 1);
        let second = forest.joint(first, 2);
        let mut block = Block::clone(&forest.node(second).block);
        block.header.draft.settled = settled;
        block.header.draft.time_ms += 1;
        let claimed = block.header.hash();
        forest.tree.insert(Node::new(claimed, block.into(), 0));
        let sides = report(2, Some(mark(&forest, (0, 0), claimed)));
        modules.chain = Chain::new(forest.tree);
        modules.chain.raise(&verified(one_b(1, first), 0..8));
        let mut proposer = Proposer::default();
        proposer.on_new_ballots(&modules.cx, &modules.overlay, [ballot.clone()].into_iter());
        (0..8).for_each(|index| proposer.on_report(peer(index), &sides));
        let start = proposer.leads[&ballot].start(facts!(modules), &*modules.app, &ballot);
        assert!(matches!(start, Some(Start::Propose(block, _)) if block.header.draft.height == expected_height));
    }
}

#[test]
fn a_ballot_opens_on_a_quorums_reports_with_the_highest_polka_or_a_merge() {
    let (mut forest, ballot, detector) = (Forest::new(), joint_ballot(1), FailureDetector::default());
    let (joint, solo) = (forest.joint(forest.root(), 1), forest.solo(B, forest.root(), 1));
    let cx = (0..8).map(context).find(|cx| cx.members.leader(&ballot) == cx.me).unwrap();
    let mut proposer = Proposer::default();
    proposer.on_new_ballots(&cx, &Overlay::new(&cx), [ballot.clone(), joint_ballot(2)].into_iter());
    assert!(proposer.ballots().eq([&ballot]));
    let opening = |proposer: &Proposer, polkas| {
        let (lead, tips) = (&proposer.leads[&ballot], tips(&forest, polkas));
        lead.opening(&cx, &detector, &forest.tree, (&ballot, &tips), Duration::ZERO, |_, _| true)
    };
    cx.members.everyone().members().for_each(|member| proposer.on_report(member, &report(0, None)));
    assert_eq!(opening(&proposer, [joint; 2]), None);
    cx.members.everyone().members().for_each(|member| proposer.on_report(member, &report(1, None)));
    assert_eq!(opening(&proposer, [joint; 2]), Some(Opening::Repropose(joint)));
    let links = ballot.sets.iter().zip([joint, solo]).map(|(&set, parent)| Link { set, parent }).collect();
    assert_eq!(opening(&proposer, [joint, solo]), Some(Opening::Build(links)));
}

#[test]
fn only_a_block_above_every_known_polka_is_inherited() {
    let mut forest = Forest::new();
    let (first, rival) = (forest.joint(forest.root(), 1), forest.joint(forest.root(), 2));
    let last = forest.joint(first, 3);
    let inherits = |polka| can_inherit(&forest.tree, &joint_ballot(1), &tips(&forest, [polka; 2]), forest.node(last));
    assert!(inherits(first) && !inherits(rival));
}

#[test]
fn a_quiet_partition_gives_way_by_the_root_of_the_loads_and_within_bounds() {
    let gap_ms = |interval_ms, load_ratio| {
        let timing = Timing { block_interval: Duration::from_millis(interval_ms), ..Timing::default() };
        Tempo::default()
            .gap_after(30_000, &timing, Some(Busiest { load_ratio, gap: Duration::from_secs(1) }), Duration::ZERO)
            .as_millis()
    };
    assert_eq!([1.0, 4.0, 1e6].map(|load_ratio| gap_ms(10, load_ratio)), [10, 20, 30]);
    assert_eq!(gap_ms(40, 9.0), 65);
}

#[test]
fn on_one_host_a_much_quieter_partition_follows_the_busiest_ones_pace() {
    let timing = Timing { block_interval: Duration::from_millis(20), on_one_host: true, ..Timing::default() };
    let gap_ms = |load_ratio, busiest_ms| {
        let busiest = Busiest { load_ratio, gap: Duration::from_millis(busiest_ms) };
        Tempo::default().gap_after(30_000, &timing, Some(busiest), Duration::ZERO).as_millis()
    };
    assert_eq!([5, 40, 900].map(|busiest_ms| gap_ms(16.0, busiest_ms)), [50, 100, 125]);
    // Partitions of like load would otherwise slow each other without end.
    assert_eq!([1.0, 4.0].map(|load_ratio| gap_ms(load_ratio, 900)), [20, 40]);
}
