//! A base chain whose every block has a pull.

use std::sync::Mutex;

use chimera_consensus::{Heartbeat, Message};
use chimera_types::testing::take_simulated_work;
use chimera_types::{Hash, Kind};

use crate::cluster::{A, Cluster, DELAY, GATEWAY, secret};
use crate::fakes::Command;

/// Sends a pull every 5 ms, and looks at the cluster each millisecond. Returns how many blocks were decided.
fn pull_for(cluster: &mut Cluster, ms: u64, mut look: impl FnMut(&mut Cluster)) -> u64 {
    let before = cluster.replica(GATEWAY).decided(A).0;
    for ms in 0..ms {
        if ms % 5 == 0 {
            cluster.submit(Command::Pull(cluster.now.as_millis() as u64));
        }
        cluster.run(1);
        look(cluster);
    }
    cluster.replica(GATEWAY).decided(A).0 - before
}

fn busy_chain() -> Cluster {
    let mut cluster = Cluster::placed_base_chain(0..GATEWAY);
    pull_for(&mut cluster, 2_000, |_| {});
    cluster
}

/// The height of the last block that a validator knows to be decided, with a proof or without.
fn known_height(cluster: &mut Cluster, index: usize) -> u64 {
    let replica = cluster.replica(index);
    let unproven = replica.block(&replica.app().unproven).map_or(0, |block| block.header.draft.height);
    unproven.max(replica.decided(A).0)
}

#[test]
fn its_blocks_are_a_round_of_votes_apart_unless_clients_wait_for_them() {
    let (mut cluster, round_ms) = (busy_chain(), 2 * DELAY.as_millis() as u64);
    let blocks = pull_for(&mut cluster, 2_000, |_| {});
    assert!((1_000 / round_ms..=2_100 / round_ms).contains(&blocks), "{blocks}");
    let book = |cluster: &mut Cluster| {
        if cluster.now.as_millis().is_multiple_of(2) {
            cluster.submit(Command::Bundle(cluster.now.as_millis() as u64));
        }
    };
    assert!(pull_for(&mut cluster, 2_000, book) > 2 * blocks);
}

#[test]
fn all_know_of_each_decision_at_once_and_only_the_leader_and_a_captain_verify_it() {
    let mut cluster = busy_chain();
    let leader = cluster.leader();
    let [aggregator, other] = [true, false]
        .map(|is_one| (0..GATEWAY).find(|&index| index != leader && cluster.is_aggregator(index) == is_one).unwrap());
    [aggregator, other].into_iter().for_each(|index| cluster.replica(index).serve_captain(true));
    pull_for(&mut cluster, 200, |_| {});
    take_simulated_work();
    let blocks = pull_for(&mut cluster, 2_000, |cluster| {
        let height = cluster.replica(GATEWAY).decided(A).0;
        assert!((0..GATEWAY).all(|index| known_height(cluster, index) >= height));
        assert!([leader, aggregator, other].into_iter().all(|index| cluster.replica(index).decided(A).0 >= height));
    });
    // Those three and the gateway, which this cluster has verify its proofs again, and everybody for each verdict.
    let pairings = take_simulated_work().pairings;
    assert!(pairings < 6 * blocks + 3 * GATEWAY as u64, "{pairings} for {blocks}");
}

#[test]
fn a_heartbeat_between_its_blocks_calls_for_no_tick_unless_it_has_news() {
    static LAST: Mutex<Option<Heartbeat>> = Mutex::new(None);
    let mut cluster = busy_chain();
    let leader = cluster.leader();
    cluster.tampering = Some((leader, |message, _| {
        if let Message::Heartbeat(heartbeat) = message {
            *LAST.lock().unwrap() = Some(Heartbeat::clone(heartbeat));
        }
        Default::default()
    }));
    pull_for(&mut cluster, 200, |_| {});
    let (last, now) = (LAST.lock().unwrap().take().unwrap(), cluster.clock());
    let decided = cluster.replica(GATEWAY).decided(A).0;
    let mut wants_tick = |heartbeat: Heartbeat| {
        let gateway = cluster.replica(GATEWAY);
        gateway.tick(now);
        gateway.receive(secret(leader).identity(), Message::Heartbeat(heartbeat.into()), now);
        gateway.wants_tick()
    };
    let mut at_tips = (decided..decided + 8).map(|tip| Heartbeat { tip: Some(tip), ..last.clone() });
    let plain = at_tips.find(|heartbeat| !wants_tick(heartbeat.clone())).unwrap();
    assert!(wants_tick(Heartbeat { tip: plain.tip.map(|tip| tip + 1), ..plain.clone() }));
    assert!(wants_tick(Heartbeat { handoff: Some(1), ..plain }));
}

#[test]
fn a_decision_whose_signers_have_not_all_voted_is_not_believed() {
    let mut cluster = busy_chain();
    let forger = (0..GATEWAY).rev().find(|&index| cluster.is_aggregator(index)).unwrap();
    cluster.tampering = Some((forger, |message, _| {
        if let Message::AuthenticatedPolka { polka, .. } = message {
            polka.statement.kind = Kind::TwoA;
        }
        Default::default()
    }));
    cluster.losing = Some(|_, message| matches!(message, Message::Vote(vote, _) if vote.statement.kind == Kind::TwoA));
    pull_for(&mut cluster, 100, |_| {});
    (0..GATEWAY).for_each(|index| cluster.replica(index).app_mut().unproven = Hash::ZERO);
    pull_for(&mut cluster, 200, |_| {});
    assert!((0..GATEWAY).all(|index| cluster.replica(index).app().unproven == Hash::ZERO));
}
