//! A ledger goes dark just as it has decided a block.

use chimera_consensus::Message;
use chimera_types::Kind;

use crate::cluster::{A, B, Cluster, GATEWAY, secret};
use crate::fakes::Command;

#[test]
fn a_verdict_that_one_reachable_replica_has_reaches_all_within_a_second() {
    let lit: Vec<_> = (0..10).chain([GATEWAY]).collect();
    for &holder in &lit {
        // B's 2a votes reach nobody, until an aggregator's sum of them reaches only the holder.
        let mut cluster = Cluster::new(0..10, 10..14);
        cluster.losing = Some(|from, message| {
            (10..14).contains(&from) && matches!(message, Message::Vote(vote, _) if vote.statement.kind == Kind::TwoA)
        });
        cluster.submit(Command::Bundle(0));
        let before = cluster.replica(GATEWAY).decided(A).0;
        while cluster.replica(GATEWAY).decided(A).0 == before {
            cluster.run(1);
        }
        cluster.cut.extend(10..14);
        let gateway = cluster.replica(GATEWAY);
        let (height, block) = gateway.decided(A);
        let decision = gateway.proof(&block).unwrap().quorums.into_iter().find(|q| q.statement.kind == Kind::TwoA);
        let verdict = cluster.quorum(decision.unwrap().statement, 0..14);
        // It may take a while until the holder can be reached.
        cluster.run(holder as u64 % 3 * 2_100);
        assert!(lit.iter().all(|&index| cluster.replica(index).decided(B).0 < height));

        let now = cluster.clock();
        cluster.replica(holder).receive(secret(10).identity(), Message::Quorum(verdict), now);
        cluster.run(1_000);
        let lacking: Vec<_> = lit.iter().filter(|&&index| cluster.replica(index).decided(B).0 < height).collect();
        assert!(lacking.is_empty(), "{lacking:?} lack what {holder} has");
    }
}
