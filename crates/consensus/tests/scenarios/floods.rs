//! One account sends far more than a leader can order.

use chimera_consensus::{Message, Note, Timing};
use chimera_types::BLOCK_WORK_MAX;

use crate::cluster::Cluster;
use crate::disjoint;
use crate::fakes::{Command, RIVAL};

/// Every 10 ms, three blocks' worth for the leader, and to each validator a complaint of an entry that nobody else has.
fn flood(cluster: &mut Cluster, ms: u64) {
    let (leader, now) = (cluster.leader(), cluster.clock());
    let entry = |number: u64| Command::Rivals(ms * 100 + number, 60_000).entry();
    (0..3).for_each(|number| cluster.replica(leader).receive(RIVAL.identity(), Message::Submit(entry(number)), now));
    for index in 0..8 {
        cluster.replica(index).receive(RIVAL.identity(), Message::Complain(entry(10 + index as u64)), now);
    }
}

#[test]
fn a_flood_costs_another_account_under_a_fifth_of_its_wait_and_deposes_no_leader() {
    let alone = disjoint().load(5_000, |_, _| {});
    let mut cluster = disjoint();
    let flooded = cluster.load(5_000, flood);
    assert!(flooded * 5 < alone * 6, "{flooded} ms against {alone}");
    assert!(cluster.notes.iter().all(|(_, note)| !matches!(note, Note::TimedOut(_))), "{:?}", cluster.notes);
}

/// For 12 s another account has a bundle in every block, and the rival complains to some validators of entries with some
/// work, of which executions show little. All must be ordered, with no doubt of the leader.
fn assert_orders_all(complaints_at: impl Fn(u64) -> Vec<(u64, std::ops::Range<usize>)>) {
    let (mut cluster, mut sent) = (disjoint(), Vec::new());
    cluster.tape.shown_work_max = 7_000;
    cluster.restart_with(Timing::default());
    cluster.notes.clear();
    cluster.load(12_000, |cluster, ms| {
        for (work, validators) in complaints_at(ms) {
            let (entry, now) = (Command::Rivals(sent.len() as u64, work).entry(), cluster.clock());
            sent.push(entry.hash());
            validators
                .for_each(|to| cluster.replica(to).receive(RIVAL.identity(), Message::Complain(entry.clone()), now));
        }
    });
    assert_eq!(cluster.notes, []);
    assert!(sent.iter().all(|entry| cluster.proven(entry).is_some()));
}

#[test]
fn a_batch_that_needs_a_whole_block_gets_one_among_another_accounts_small_ones() {
    assert_orders_all(|ms| Vec::from_iter((ms % 3_000 == 500).then_some((BLOCK_WORK_MAX, 0..8))));
}

#[test]
fn an_account_that_sends_too_much_has_no_correct_leader_replaced() {
    assert_orders_all(|ms| match ms % 6_000 {
        500 => Vec::from_iter((0..8).map(|to| (BLOCK_WORK_MAX, to..to + 1))),
        _ => Vec::new(),
    });
}

#[test]
fn nor_has_one_that_complains_of_a_light_batch_behind_its_costly_ones() {
    assert_orders_all(|ms| match ms % 6_000 {
        500 => Vec::from_iter((0..4).map(|to| (BLOCK_WORK_MAX, to..to + 1))),
        700 => vec![(100, 4..8)],
        _ => Vec::new(),
    });
}
