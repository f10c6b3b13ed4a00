//! What an archive takes for news of its ledger.

use chimera_consensus::Permit;

use crate::cluster::{A, Cluster, GATEWAY, secret};

#[test]
fn a_validator_that_is_cut_off_with_an_archive_brings_it_no_news() {
    let mut cluster = Cluster::base_chain(0..4);
    cluster.permit = Some(Permit::sign(&cluster.network, A, &secret(0), &secret(GATEWAY).identity()));
    cluster.start(GATEWAY);
    let mut told_at = Default::default();
    let mut age_s_after = |cluster: &mut Cluster, seconds| {
        for _ in 0..10 * seconds {
            cluster.run(100);
            told_at = cluster.replica(GATEWAY).last_news(A).map_or(told_at, |(at, _)| at);
        }
        (cluster.now - told_at).as_secs()
    };
    assert!(age_s_after(&mut cluster, 25) < 20);
    let neighbor = (cluster.leader() + 1) % 4;
    let others = (0..4).filter(|&other| other != neighbor);
    cluster.severed.extend(others.flat_map(|other| [(other, GATEWAY), (other, neighbor), (neighbor, other)]));
    assert!(age_s_after(&mut cluster, 40) > 30);
    cluster.severed.clear();
    assert!(age_s_after(&mut cluster, 25) < 20);
}
