//! Recoveries from a backup, and the disks that return with the blocks which those have dropped.

use chimera_consensus::{Anchor, Fit, Message, OpenError, Reach, Record, graft};
use chimera_types::testing::signed_by;
use chimera_types::{Entry, Handover, Kind, LedgerId};

use crate::cluster::{A, B, Cluster, GATEWAY, secret, set};
use crate::fakes::{Command, MemoryDisk, Records};

const FOUR: std::ops::Range<usize> = 0..4;

/// Every disk is lost, and the first validator has a backup. Returns the gateway's disk.
fn lose_all(cluster: &mut Cluster, mut backup: MemoryDisk) -> MemoryDisk {
    Record::Lost(vec![A, B]).append_to(&mut backup);
    (0..=GATEWAY).for_each(|index| cluster.kill(index));
    cluster.run(100);
    let gateways = cluster.disks[GATEWAY].clone();
    cluster.disks.fill_with(MemoryDisk::default);
    cluster.disks[0] = backup;
    (0..=GATEWAY).for_each(|index| cluster.start(index));
    gateways
}

/// Plans on the first validator, and has all four sign. Nothing is delivered.
fn sign_recovery(cluster: &mut Cluster, ledger: LedgerId) -> Handover {
    let planner = cluster.replica(0);
    let anchor = planner.anchor(ledger).or_else(|_| planner.anchor_despite_missing(ledger)).unwrap();
    sign_on(cluster, ledger, &anchor)
}

fn sign_on(cluster: &mut Cluster, ledger: LedgerId, anchor: &Anchor) -> Handover {
    let next = set(ledger, anchor.ballot.sets[0].epoch + 1, FOUR);
    let mut signed = None;
    for index in FOUR {
        cluster.replica(index).stay_out();
        let built = (0..50).find_map(|_| {
            cluster.run(100);
            cluster.replica(index).build_recovery(ledger, anchor, Command::Recovery(next.clone()).entry()).ok()
        });
        let header = built.expect("a signer lacks the blocks");
        signed = Some((cluster.replica(index).sign_recovery(anchor, &header, false).unwrap(), header));
        cluster.start(index);
    }
    let (vote, header) = signed.unwrap();
    Handover { set: next, header, decision: signed_by(cluster.replica(0).sets(), vote.statement, FOUR.map(secret)) }
}

fn finish(cluster: &mut Cluster, handover: Handover) {
    for index in FOUR {
        let (now, fit) = (cluster.clock(), cluster.replica(index).fit(handover.set.id.previous(), &handover.header));
        assert_eq!(fit.at_best(), Fit::Signed);
        cluster.replica(index).receive(secret(99).identity(), Message::Handovers(vec![handover.clone().into()]), now);
    }
    cluster.run(3_000);
}

fn recover(cluster: &mut Cluster, ledger: LedgerId) {
    let handover = sign_recovery(cluster, ledger);
    finish(cluster, handover);
}

fn return_gateway(cluster: &mut Cluster, disk: MemoryDisk) {
    cluster.kill(GATEWAY);
    cluster.disks[GATEWAY] = disk;
    cluster.decided.clear();
    cluster.start(GATEWAY);
    cluster.run(5_000);
}

#[test]
fn a_disk_with_dropped_blocks_keeps_them_however_far_the_chain_has_gone_on() {
    // The shorter loss is within the blocks that the gateway has yet to settle.
    for lost_ms in [10, 500] {
        let mut cluster = Cluster::new(FOUR, FOUR);
        cluster.load(100, |_, _| {});
        let (backup, lost) = (cluster.disks[0].copy(), Command::Bundle(1).entry());
        cluster.submit(Command::Bundle(1));
        cluster.load(lost_ms, |_, _| {});
        let disk = lose_all(&mut cluster, backup);
        cluster.decided.clear();
        cluster.run(3_000);
        [A, B].into_iter().for_each(|ledger| recover(&mut cluster, ledger));
        cluster.load(6_000, |_, _| {});

        return_gateway(&mut cluster, disk);
        assert!(cluster.replica(GATEWAY).is_on_dropped_fork(A) && !cluster.replica(GATEWAY).has_started(A));
        let has =
            |record: &Record, entry: &Entry| matches!(record, Record::Block(block) if block.entries.contains(entry));
        assert!(!cluster.disks[GATEWAY].find(|record| has(record, &lost)).is_empty());
    }
}

#[test]
fn a_recovery_leaps_over_the_handovers_that_somebody_can_prove() {
    for is_shared in [false, true] {
        let mut cluster = if is_shared { Cluster::new(FOUR, FOUR) } else { Cluster::base_chain(FOUR) };
        cluster.load(100, |_, _| {});
        let older = cluster.disks[GATEWAY].copy();
        cluster.load(5_000, |_, _| {});
        let (backup, kept) = (cluster.disks[0].copy(), cluster.replica(0).decided(A));
        cluster.load(100, |_, _| {});
        let (passed_over, longer) = (cluster.disks[GATEWAY].copy(), cluster.disks[1].copy());
        for epoch in 1..=2 {
            cluster.submit(Command::NextSet(set(A, epoch, FOUR)));
            cluster.load(100, |_, _| {});
        }
        let proven = cluster.replica(GATEWAY).sets().history();
        lose_all(&mut cluster, backup);
        cluster.decided.clear();
        // The others hear of the handovers before they have any block, so only the plan can vouch for those.
        FOUR.for_each(|index| assert!(cluster.replica(index).take_handovers(&proven)));
        cluster.run(3_000);
        let anchor = cluster.replica(0).anchor_past_handovers(A).unwrap();
        assert_eq!((anchor.height, anchor.block, anchor.passed), (kept.0, kept.1, 2));
        let leap = sign_recovery(&mut cluster, A);

        // A disk that has more holds the plan up.
        let mut late = cluster.open(1, longer).unwrap();
        late.take_handovers(&proven);
        assert_eq!(late.fit(leap.set.id.previous(), &leap.header).for_plan(&anchor), Fit::Overtaken);

        finish(&mut cluster, leap);
        if is_shared {
            recover(&mut cluster, B);
        }
        cluster.load(100, |_, _| {});
        assert_eq!(cluster.replica(GATEWAY).sets().history().iter().filter(|own| proven.contains(own)).count(), 2);
        for (disk, is_dropped) in [(older, false), (passed_over, true)] {
            return_gateway(&mut cluster, disk);
            for _ in 0..2 {
                let gateway = cluster.replica(GATEWAY);
                assert_eq!([gateway.is_on_dropped_fork(A), gateway.has_started(A)], [is_dropped, !is_dropped]);
                cluster.start(GATEWAY);
                cluster.run(2_000);
            }
        }
    }
}

#[test]
fn a_plan_can_drop_refuted_blocks_that_a_signer_is_locked_on_but_no_decided_one() {
    let mut cluster = Cluster::base_chain(FOUR);
    cluster.load(100, |_, _| {});
    cluster.losing = Some(|_, message| matches!(message, Message::Vote(vote, _) if vote.statement.kind == Kind::TwoA));
    cluster.submit(Command::Bundle(u64::MAX - 1));
    cluster.run(100);
    (0..=GATEWAY).for_each(|index| cluster.kill(index));
    cluster.run(100);
    cluster.disks[1..].fill_with(MemoryDisk::default);
    (cluster.losing, cluster.decided) = Default::default();
    (0..=GATEWAY).for_each(|index| cluster.start(index));
    cluster.run(3_000);

    let whole = cluster.replica(0).anchor(A).unwrap();
    assert!(whole.height > whole.decided && !cluster.replica(0).is_lost(A));
    assert!(cluster.replica(0).anchor_before(A, whole.clone(), whole.decided).is_err());
    let anchor = cluster.replica(0).anchor_before(A, whole.clone(), whole.decided + 1).unwrap();
    let handover = sign_on(&mut cluster, A, &anchor);
    let fit = cluster.replica(0).fit(handover.set.id.previous(), &handover.header);
    assert_eq!([&anchor, &whole].map(|anchor| fit.for_plan(anchor)), [Fit::Signed, Fit::Overtaken]);
    finish(&mut cluster, handover);
    let entry = cluster.submit(Command::Bundle(u64::MAX));
    cluster.run(3_000);
    assert!(cluster.proven(&entry).is_some());
}

#[test]
fn an_archive_adds_no_decision_of_a_proposal_that_a_partners_recovery_has_dropped() {
    let mut cluster = Cluster::new(FOUR, FOUR);
    cluster.load(100, |_, _| {});
    let mut backup = cluster.disks[0].copy();
    cluster.load(50, |_, _| {});
    let mut archive = cluster.disks[1].copy();
    lose_all(&mut cluster, backup.copy());
    cluster.decided.clear();
    cluster.run(3_000);
    recover(&mut cluster, B);

    for position in archive.find(|record| matches!(record, Record::Block(_))) {
        Record::read(&mut archive, position).unwrap().append_to(&mut backup);
    }
    let (sets, mut backup) = (cluster.replica(0).sets(), backup.copy());
    let (_, dropped) = graft(&mut backup, &mut archive, sets, |_| Ok::<_, OpenError>(())).unwrap();
    let cut = sets.last_handover(B).unwrap().header.draft.height;
    assert!(dropped > 0 && Reach::of(&mut backup.copy(), sets).unwrap().whole < cut);
}
