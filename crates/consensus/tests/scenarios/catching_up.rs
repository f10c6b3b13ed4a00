//! Replicas that have fallen behind.

use crate::cluster::{A, Cluster, GATEWAY};

/// Its last blocks were lost to the cut, and others now have their heights.
#[test]
fn a_deposed_leader_finds_where_the_chain_left_its_own() {
    let mut cluster = Cluster::base_chain(0..4);
    let (leader, mut decided_at_healing) = (cluster.leader(), 0);
    cluster.load(2_000, |cluster, ms| match ms {
        200 => _ = cluster.cut.insert(leader),
        1_500 => {
            cluster.cut.clear();
            decided_at_healing = cluster.replica(GATEWAY).decided(A).0;
        }
        1_990 => assert!(cluster.replica(leader).decided(A).0 >= decided_at_healing),
        _ => {}
    });
}
