//! Ledger B is Byzantine, and shows its quorums in the worst order or at the worst time.

use std::sync::Arc;

use chimera_consensus::{Message, Now, Output, SideStatus, Standing, Status};
use chimera_types::testing::signed_by;
use chimera_types::*;

use crate::cluster::{A, B, Cluster, DELAY, GATEWAY, secret, set};
use crate::disjoint;
use crate::fakes::{Command, MemoryDisk, Tape};

fn block(cluster: &mut Cluster, parents: &[(LedgerId, Hash)], settled: Height) -> Arc<Block> {
    let partition = cluster.replica(GATEWAY).sets().partition();
    let below =
        parents.iter().filter_map(|(_, parent)| Some(cluster.replica(GATEWAY).block(parent)?.header.draft.clone()));
    let (height, time_ms) = below.map(|draft| (draft.height + 1, draft.time_ms)).max().unwrap();
    let links = parents.iter().map(|&(ledger, parent)| Link { set: SetId { ledger, epoch: 0 }, parent }).collect();
    let draft = Draft { partition, height, links, time_ms, settled, body: body_digest(&[]) };
    Arc::new(Block {
        header: Header { results: Tape::default().execute(&draft, &[]).unwrap().results, draft },
        entries: Vec::new(),
    })
}

fn quorum(sets: &Sets, statement: Statement, signers: std::ops::Range<usize>) -> Quorum {
    signed_by(sets, statement, signers.map(secret))
}

/// Shows the gateway a 2a quorum of `signers` on the last of `blocks`, and answers its fetches with them.
fn decide(cluster: &mut Cluster, term: u32, signers: std::ops::Range<usize>, blocks: &[Arc<Block>]) {
    let (header, sets) = (&blocks.last().unwrap().header, cluster.replica(GATEWAY).sets().clone());
    let ballot = Ballot { term, round: 0, sets: sets.latest_ids() };
    let statement = Statement { kind: Kind::TwoA, ballot, height: header.draft.height, block: header.hash() };
    show(cluster, GATEWAY, quorum(&sets, statement, signers), blocks, cluster.clock());
    cluster.now += 10 * DELAY;
}

/// Shows one replica a quorum, and answers its fetches with `blocks`, for ten delays from `now`.
fn show(cluster: &mut Cluster, index: usize, quorum: Quorum, blocks: &[Arc<Block>], mut now: Now) {
    let mut inbox = vec![(secret(0).identity(), Message::Quorum(quorum))];
    for _ in 0..10 {
        now = Now { monotonic: now.monotonic + DELAY, wall_ms: now.wall_ms + DELAY.as_millis() as u64 };
        let replica = cluster.replica(index);
        inbox.drain(..).for_each(|(from, message)| replica.receive(from, message, now));
        replica.tick(now);
        for output in replica.outputs() {
            if let Output::Send { to, message: Message::Fetch { .. }, .. } = output {
                inbox.push((to[0], Message::Blocks { blocks: blocks.to_vec(), quorums: Vec::new(), settled_to: 0 }));
            }
        }
    }
}

#[test]
fn a_merge_whose_other_side_forks_below_a_committed_block_is_still_followed() {
    let mut cluster = disjoint();
    let (_, start) = cluster.replica(GATEWAY).decided(A);
    let shared = block(&mut cluster, &[(A, start), (B, start)], 0);
    let fork = block(&mut cluster, &[(B, start)], 0);
    decide(&mut cluster, 0, 0..8, std::slice::from_ref(&shared));
    assert_eq!(cluster.replica(GATEWAY).status().committed, shared.header.draft.height);

    // A's validators decided this before B let anyone see its votes on the shared block.
    let merge = block(&mut cluster, &[(A, shared.header.hash()), (B, fork.header.hash())], 0);
    decide(&mut cluster, 1, 0..4, &[fork, merge.clone()]);
    assert_eq!(cluster.replica(GATEWAY).decided(A).1, merge.header.hash());
}

#[test]
fn a_replica_leaves_a_partners_fork_only_for_a_newer_quorum_of_every_ledger() {
    let mut cluster = disjoint();
    let (_, start) = cluster.replica(GATEWAY).decided(A);
    let shared = block(&mut cluster, &[(A, start), (B, start)], 0);
    let mut fork = shared.clone();
    Arc::make_mut(&mut fork).header.draft.time_ms += 1;
    decide(&mut cluster, 0, 4..8, std::slice::from_ref(&fork));
    decide(&mut cluster, 1, 4..8, std::slice::from_ref(&shared));
    assert_eq!(cluster.replica(GATEWAY).decided(B).1, fork.header.hash());

    let hash = shared.header.hash();
    let next = block(&mut cluster, &[(A, hash), (B, hash)], 0);
    decide(&mut cluster, 1, 0..8, std::slice::from_ref(&next));
    assert_eq!(cluster.replica(GATEWAY).decided(B).1, next.header.hash());
    assert_eq!(cluster.replica(GATEWAY).status().committed, next.header.draft.height);
}

#[test]
fn the_root_moves_once_every_chain_has_settled_it() {
    let mut cluster = disjoint();
    let (_, start) = cluster.replica(GATEWAY).decided(A);
    let first = block(&mut cluster, &[(A, start), (B, start)], 0);
    let (height, hash) = (first.header.draft.height, first.header.hash());
    decide(&mut cluster, 0, 0..8, &[first]);
    let second = block(&mut cluster, &[(A, hash), (B, hash)], height);
    decide(&mut cluster, 0, 4..8, std::slice::from_ref(&second));
    assert!(cluster.replica(GATEWAY).block(&start).is_some());
    decide(&mut cluster, 0, 0..4, &[second]);
    assert!(cluster.replica(GATEWAY).block(&start).is_none());
}

/// B's validators hand over to those of `next` in a block whose parent doesn't exist.
fn dead_end(sets: &Sets, height: Height, next: &ValidatorSet) -> Arc<Handover> {
    let (old, partition) = (sets.latest(B).id, sets.partition());
    let set = Arc::new(ValidatorSet { id: SetId { epoch: old.epoch + 1, ..old }, ..next.clone() });
    let links = vec![Link { set: old, parent: Hash::ZERO }];
    let draft = Draft { partition, height, links, time_ms: 0, settled: 0, body: Hash::ZERO };
    let results = Results { handovers: vec![set.hash()], ..Tape::default().execute(&draft, &[]).unwrap().results };
    let (header, ballot) = (Header { draft, results }, Ballot { term: 0, round: 1, sets: vec![old] });
    let statement = Statement { kind: Kind::TwoA, ballot, height, block: header.hash() };
    Arc::new(Handover { set, header, decision: quorum(sets, statement, 4..8) })
}

#[test]
fn a_ledger_that_hands_over_without_end_takes_no_more_memory() {
    let mut sets = disjoint().replica(GATEWAY).sets().clone();
    (1..20_000).for_each(|height| assert_eq!(sets.adopt(&dead_end(&sets, height, sets.latest(B))), Ok(true)));
    assert_eq!((sets.latest(B).id.epoch, sets.in_memory(B).count()), (19_999, 16));
}

#[test]
fn a_partner_cannot_keep_a_validator_from_snapshots_by_naming_it_in_a_false_handover() {
    let mut cluster = disjoint();
    cluster.load(7_000, |_, _| {});
    cluster.kill(1);
    cluster.disks[1] = MemoryDisk::default();
    cluster.start(1);
    let (handover, now) = (dead_end(cluster.replica(GATEWAY).sets(), 1, &set(B, 1, [1, 5, 6, 7])), cluster.clock());
    cluster.replica(1).receive(secret(4).identity(), Message::Handovers(vec![handover]), now);
    assert_eq!(cluster.replica(1).sets().latest(B).id.epoch, 1);
    cluster.cut.extend(4..8);
    cluster.run(10_000);
    assert_eq!(cluster.restored, [1]);
    assert_eq!(cluster.replica(1).decided(A), cluster.replica(0).decided(A));
}

#[test]
fn a_partner_cannot_keep_a_ledgers_last_validators_from_handing_over_by_naming_them_on_a_line_that_it_leaves() {
    let mut cluster = Cluster::new([0], 4..8);
    cluster.load(300, |_, _| {});
    (4..8).for_each(|partner| cluster.kill(partner));
    let (handover, now) = (dead_end(cluster.replica(GATEWAY).sets(), 1, &set(B, 1, [0, 5, 6, 7])), cluster.clock());
    cluster.replica(0).receive(secret(4).identity(), Message::Handovers(vec![handover]), now);
    let sets = cluster.replica(0).sets().clone();
    let side = |set: SetId| {
        let line = if set.ledger == A { sets.line(set).unwrap() } else { Hash::of("another line", &()) };
        SideStatus { set, line, disputed: false, term: 0, round: 0, standing: Standing::Ready, lock: None }
    };
    let sides = sets.latest_ids().into_iter().map(side).collect();
    let status = Message::Status(Status { reply: false, sides, quorums: Vec::new(), your_vote: None }.into());
    (5..8).for_each(|partner| cluster.replica(0).receive(secret(partner).identity(), status.clone(), now));

    cluster.submit(Command::NextSet(set(A, 1, [1])));
    cluster.run(10_000);
    assert_eq!(cluster.replica(0).sets().latest(A).id.epoch, 1);
    cluster.submit(Command::Own(A, 0));
    cluster.run(20_000);
    assert_eq!(cluster.tip(A).draft.sets(), [SetId { ledger: A, epoch: 1 }]);
}

#[test]
fn a_new_gateway_follows_a_ledger_whose_partner_has_handed_over_and_gone() {
    assert_gateway_follows(&mut with_new_gateway(false, 4..8));
}

#[test]
fn so_does_one_that_the_partner_has_shown_a_rival_set_first() {
    assert_gateway_follows(&mut with_new_gateway(true, 4..8));
}

#[test]
fn such_a_gateway_follows_joint_blocks_too_but_takes_none_as_committed_and_stops_no_bundles() {
    let mut cluster = with_new_gateway(true, 0..0);
    assert_gateway_follows(&mut cluster);
    cluster.submit(Command::NextSet(set(A, 1, [0, 1, 2, 8])));
    assert_gateway_follows(&mut cluster);
    assert_eq!(cluster.replica(GATEWAY).sets().latest(A).id.epoch, 1);
    cluster.kill(GATEWAY);
    cluster.start(GATEWAY);
    assert_gateway_follows(&mut cluster);

    let own = cluster.submit(Command::Own(A, 0));
    cluster.run(1_000);
    let height = cluster.replica(GATEWAY).decided(A).0;
    assert_eq!(cluster.replica(0).status().committed, height);
    assert!(!cluster.proven(&own).unwrap().full && cluster.replica(GATEWAY).decided(B).0 < height);
}

/// B has handed over, and there is a later snapshot. Then these validators go, and a gateway starts on an empty disk.
fn with_new_gateway(is_misled: bool, gone: std::ops::Range<usize>) -> Cluster {
    let mut cluster = disjoint();
    let rival = dead_end(cluster.replica(GATEWAY).sets(), 1, &set(B, 1, [5, 6]));
    cluster.submit(Command::NextSet(set(B, 1, 4..7)));
    cluster.load(9_000, |_, _| {});
    gone.chain([GATEWAY]).for_each(|index| cluster.kill(index));
    cluster.disks[GATEWAY] = MemoryDisk::default();
    cluster.start(GATEWAY);
    let (shown, now) = (Vec::from_iter(is_misled.then_some(rival)), cluster.clock());
    cluster.replica(GATEWAY).receive(secret(4).identity(), Message::Handovers(shown), now);
    cluster
}

#[track_caller]
fn assert_gateway_follows(cluster: &mut Cluster) {
    let number = cluster.now.as_secs();
    cluster.replica(0).submit(Command::Own(A, number).entry()).unwrap();
    cluster.run(30_000);
    assert_eq!(cluster.replica(GATEWAY).decided(A), cluster.replica(0).decided(A), "the gateway is stranded");
    let own = cluster.submit(Command::Own(A, number + 1));
    cluster.run(3_000);
    assert!(cluster.proven(&own).is_some());
}

/// A known issue. The others can't tell it from the victim of a Byzantine partner, whom their own ledger may need.
#[test]
#[should_panic(expected = "the bundles have stopped")]
fn bundles_go_on_beside_a_validator_of_both_ledgers_with_a_dropped_handover() {
    let mut cluster = after_a_dropped_handover();
    cluster.start(3);
    cluster.run(10_000);
    let goes_on = cluster.commits_within(20_000);
    cluster.kill(3);
    cluster.disks[3] = MemoryDisk::default();
    cluster.start(3);
    assert!(cluster.commits_within(20_000));
    assert!(goes_on, "the bundles have stopped");
}

/// A known issue. Both handovers have real signatures, and a replica keeps to the first that it sees.
#[test]
#[should_panic(expected = "the gateway is misled")]
fn an_empty_gateway_that_meets_such_a_validator_first_still_takes_the_true_set() {
    let mut cluster = after_a_dropped_handover();
    cluster.kill(GATEWAY);
    cluster.disks[GATEWAY] = MemoryDisk::default();
    cluster.cut.extend([3, GATEWAY]);
    [3, GATEWAY].into_iter().for_each(|index| cluster.start(index));
    cluster.run(20_000);
    cluster.kill(3);
    cluster.run(100);
    cluster.cut.clear();
    cluster.run(20_000);
    let [own, others] = [GATEWAY, 0].map(|index| cluster.replica(index).sets().latest(B).clone());
    assert_eq!(own.id, others.id);
    assert!(own == others, "the gateway is misled");
}

/// Validator 3 is in both ledgers, and is down. Its disk has a handover of B in whose place the others have made another.
fn after_a_dropped_handover() -> Cluster {
    let mut cluster = Cluster::new(0..4, 3..8);
    let (dropped, now) = (dead_end(cluster.replica(3).sets(), 2, &set(B, 1, 3..7)), cluster.clock());
    cluster.cut.insert(3);
    cluster.replica(3).receive(secret(4).identity(), Message::Handovers(vec![dropped]), now);
    cluster.run(100);
    cluster.kill(3);
    cluster.run(100);
    cluster.cut.clear();
    cluster.submit(Command::NextSet(set(B, 1, 3..8)));
    cluster.load(300, |_, _| {});
    cluster
}

#[test]
fn a_validator_trusts_its_log_for_no_ledger_whose_handover_its_chain_does_not_lead_to() {
    let mut cluster = disjoint();
    cluster.load(300, |_, _| {});
    cluster.kill(1);
    cluster.start(1);
    // It alone is a quorum of this set, so it need hear from nobody before it trusts its log.
    let (handover, now) = (dead_end(cluster.replica(GATEWAY).sets(), 1, &set(B, 1, [1])), cluster.clock());
    cluster.replica(1).receive(secret(4).identity(), Message::Handovers(vec![handover]), now);
    cluster.cut.extend(4..8);
    cluster.run(10_000);
    let standings: Vec<_> = cluster.replica(1).status().ledgers.iter().map(|side| side.standing).collect();
    assert_eq!(standings, [Some(Standing::Ready), Some(Standing::Starting)]);
}

/// B votes for a term and goes dark. Its timeout certificate reaches A `solo_ms` after A has gone solo. Returns whether A then decides
/// its own business within `limit_ms`.
fn outlasts_a_late_timeout_certificate(solo_ms: u64, limit_ms: u64) -> bool {
    let mut cluster = disjoint();
    cluster.cut.extend(4..8);
    cluster.submit(Command::Own(A, 1));
    while cluster.replica(GATEWAY).is_joint() {
        cluster.run(1);
    }
    cluster.run(solo_ms);
    let (term, sets) = (cluster.replica(0).status().ledgers[0].term + 1, cluster.replica(0).sets().clone());
    let ballot = Ballot { term, round: 0, sets: sets.latest_ids() };
    let timeout_certificate =
        quorum(&sets, Statement { kind: Kind::Timeout, ballot, height: 0, block: Hash::ZERO }, 0..8);
    let now = Now { monotonic: cluster.now, wall_ms: cluster.now.as_millis() as u64 };
    for index in 0..4 {
        cluster.replica(index).receive(secret(4).identity(), Message::Quorum(timeout_certificate.clone()), now);
        assert!(cluster.replica(index).is_joint());
    }
    let own = cluster.submit(Command::Own(A, 2));
    cluster.run(limit_ms);
    cluster.proven(&own).is_some()
}

#[test]
fn a_late_timeout_certificate_holds_up_a_solo_ledger_only_briefly() {
    assert!(outlasts_a_late_timeout_certificate(0, 1_500));
    assert!(outlasts_a_late_timeout_certificate(2_000, 3_000));
}

#[test]
fn a_partner_that_never_stops_handing_over_does_not_stop_own_business() {
    for gap_ms in [10, 100, 400] {
        let mut cluster = disjoint();
        cluster.run(500);
        cluster.cut.extend(4..8);
        let (mut sets, entry) = (cluster.replica(GATEWAY).sets().clone(), cluster.submit(Command::Own(A, 0)));
        for turn in 0..10_000 / gap_ms {
            let handover = dead_end(&sets, 100 + turn, sets.latest(B));
            sets.adopt(&handover).unwrap();
            // Each is shown to one validator first, so that they never agree on the latest.
            let (now, victim) = (cluster.clock(), cluster.replica(turn as usize % 4));
            let news = sets.following(&[victim.sets().latest(B).id]).map(|step| step.handover).collect();
            victim.receive(secret(4).identity(), Message::Handovers(news), now);
            cluster.run(gap_ms);
        }
        assert!(cluster.proven(&entry).is_some(), "with a handover every {gap_ms} ms");
    }
}

#[test]
fn a_decision_at_a_false_height_is_forgotten_once_its_block_shows_that() {
    for is_block_first in [true, false] {
        let mut cluster = disjoint();
        let ((_, start), ballot, now) = (cluster.replica(GATEWAY).decided(A), cluster.joint_ballot(), cluster.clock());
        let next = block(&mut cluster, &[(B, start)], 0);
        let block = if is_block_first { start } else { next.header.hash() };
        let lie = cluster.quorum(Statement { kind: Kind::TwoA, ballot, height: 1 << 40, block }, 4..8);
        for index in (0..4).chain([GATEWAY]) {
            show(&mut cluster, index, lie.clone(), std::slice::from_ref(&next), now);
        }
        cluster.now += 10 * DELAY;
        cluster.run(1_000);
        assert!(!cluster.replica(GATEWAY).lags(B) && !cluster.replica(0).lags(B));
        // A new leader opens its ballot only when it has caught up.
        let leader = cluster.leader();
        cluster.kill(leader);
        assert!(cluster.commits_within(3_000), "{:?}", cluster.notes);
    }
}

#[test]
fn a_decision_on_a_block_that_does_not_exist_is_forgotten_once_the_partner_has_gone_on_below_it() {
    let mut cluster = disjoint();
    cluster.load(100, |_, _| {});
    let (ballot, leader) = (cluster.joint_ballot(), cluster.leader());
    let lie = cluster.quorum(Statement { kind: Kind::TwoA, ballot, height: 1 << 40, block: Hash([7; 32]) }, 4..8);
    // The partner's replicas are correct programs, which would stop voting if they were shown what their keys have signed.
    cluster.losing = Some(|_, message| encode(message).windows(32).any(|bytes| bytes == [7; 32]));
    for is_believed in [true, false] {
        for index in [(leader + 2) % 4, GATEWAY] {
            let now = cluster.clock();
            cluster.replica(index).receive(secret(4).identity(), Message::Quorum(lie.clone()), now);
            cluster.run(1_000);
            assert_eq!([cluster.replica(index).lags(B), cluster.replica(index).status().behind], [is_believed; 2]);
        }
        cluster.replica(leader).step_down();
        cluster.run(5_000);
        cluster.load(100, |_, _| {});
    }
}
