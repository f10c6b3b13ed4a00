//! One account sends far more than a leader can order.

use chimera_consensus::{Message, Note};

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
