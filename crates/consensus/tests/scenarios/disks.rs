//! Old disks, damaged disks and wrong states.

use std::ops::RangeInclusive;
use std::sync::Arc;

use chimera_consensus::{Message, Note, OpenError, Output, Record, Repairs, Replica, WINDOW};
use chimera_types::testing::signed_by;
use chimera_types::{Disk, Handover, Hash, Height, Kind, PROOF_HEADERS_MAX};

use crate::cluster::{A, Cluster, GATEWAY, secret, set};
use crate::fakes::{ACCOUNT, Command, Flaw, MemoryDisk, Records, config};
use crate::is_ready;

/// Both ledgers have the same four validators.
fn four() -> Cluster {
    Cluster::new(0..4, 0..4)
}

fn has_noted(cluster: &Cluster, index: usize, is_it: impl Fn(&Note) -> bool) -> bool {
    cluster.notes.iter().any(|(by, note)| *by == index && is_it(note))
}

fn restart_all(cluster: &mut Cluster) {
    (0..=GATEWAY).for_each(|index| cluster.kill(index));
    cluster.run(100);
    (0..=GATEWAY).for_each(|index| cluster.start(index));
}

fn load_up_to(cluster: &mut Cluster, height: Height) {
    while cluster.replica(GATEWAY).status().committed < height {
        cluster.load(1_000, |_, _| {});
    }
}

fn block_at(height: Height) -> impl Fn(&Record) -> bool {
    move |record| matches!(record, Record::Block(block) if block.header.draft.height == height)
}

fn quorum_for_snapshot(height: Height) -> impl Fn(&Record) -> bool {
    move |record| matches!(record, Record::Quorum(quorum) if (quorum.statement.kind, quorum.statement.height) == (Kind::Snapshot, height))
}

/// Validator 0 has lost the lists of all snapshots but the one after `certified`, which never gets a quorum.
fn with_only_an_uncertified_snapshot(certified: Height) -> Cluster {
    let mut cluster = four();
    load_up_to(&mut cluster, certified);
    cluster.shy_of_snapshots.extend(0..4);
    let next = certified + cluster.tape.snapshot_every;
    load_up_to(&mut cluster, next);
    assert!(cluster.disks[0].find(quorum_for_snapshot(next)).is_empty());
    cluster.kill(0);
    cluster.disks[0].lose_records(|record| matches!(record, Record::Snapshot(own) if own.header.draft.height < next));
    cluster
}

#[test]
fn signing_a_recovery_restores_no_standing_in_an_epoch_that_another_handover_began() {
    let mut cluster = Cluster::base_chain(0..4);
    cluster.load(100, |_, _| {});
    let handover = || Command::NextSet(set(A, 1, 0..4));
    cluster.submit(handover());
    cluster.load(300, |_, _| {});
    [2, 3].into_iter().for_each(|index| cluster.kill(index));
    cluster.disks[3] = MemoryDisk::default();
    cluster.start(3);
    let anchor = cluster.replica(3).anchor(A).unwrap();
    let header = cluster.replica(3).build_recovery(A, &anchor, handover().entry()).unwrap();
    cluster.replica(3).sign_recovery(&anchor, &header, false).unwrap();
    for _ in 0..2 {
        cluster.kill(3);
        cluster.start(3);
        cluster.run(10_000);
        assert!(cluster.replica(3).is_lost(A) && !is_ready(&mut cluster, 3));
    }
    cluster.start(2);
    cluster.run(10_000);
    assert!(is_ready(&mut cluster, 3));
}

/// The cluster verifies the proof of every block that the gateway decides.
#[test]
fn a_repaired_log_proves_a_retired_sets_blocks_by_their_own_decisions() {
    let mut cluster = Cluster::base_chain(0..4);
    cluster.tape.snapshot_every = Height::MAX;
    restart_all(&mut cluster);
    cluster.run(5_000);
    while cluster.replica(GATEWAY).status().committed < 2 * WINDOW + PROOF_HEADERS_MAX as Height {
        cluster.load(10_000, |_, _| {});
    }
    cluster.submit(Command::NextSet(set(A, 1, 0..4)));
    cluster.load(300, |_, _| {});
    let decided = cluster.replica(GATEWAY).decided(A).0;
    cluster.kill(GATEWAY);
    cluster.disks[GATEWAY].lose_records(block_at(1));
    // The log is then replayed before it is known which blocks lead to the handover.
    cluster.losing = Some(|_, message| matches!(message, Message::Headers { .. }));
    cluster.start(GATEWAY);
    assert_eq!(cluster.replica(GATEWAY).decided(A).0, 0);
    cluster.run(10_000);
    assert!(cluster.replica(GATEWAY).decided(A).0 >= decided);
}

#[test]
fn old_disks_wait_for_a_witness_that_is_slow_to_answer() {
    let mut cluster = four();
    cluster.load(100, |_, _| {});
    let backups = [0, 1].map(|index| cluster.disks[index].copy());
    cluster.kill(2);
    cluster.load(300, |_, _| {});
    let decided = cluster.replica(3).decided(A).0;
    [0, 1].into_iter().for_each(|index| cluster.kill(index));
    cluster.disks[..2].clone_from_slice(&backups);
    cluster.cut.extend(3..=GATEWAY);
    (0..3).for_each(|index| cluster.start(index));
    cluster.replica(0).submit(Command::Own(A, 1).entry()).unwrap();
    cluster.run(3_000);
    assert!((0..3).all(|index| !is_ready(&mut cluster, index)));
    cluster.cut.clear();
    cluster.run(10_000);
    for index in [0, 1] {
        assert!(cluster.notes.contains(&(index, Note::RolledBack)) && !cluster.replica(index).has_started(A));
    }
    assert_eq!(cluster.replica(2).decided(A).0, decided);
}

#[test]
fn after_a_restart_of_all_the_view_changes_while_the_last_witness_is_awaited() {
    let mut cluster = four();
    cluster.load(100, |_, _| {});
    let term = |cluster: &mut Cluster| cluster.replica(0).status().ledgers[0].term;
    let before = term(&mut cluster);
    (0..4).for_each(|index| cluster.kill(index));
    cluster.run(100);
    (0..3).for_each(|index| cluster.start(index));
    cluster.run(2_000);
    assert_eq!(term(&mut cluster), before + 1);
    assert!((0..3).all(|index| !is_ready(&mut cluster, index)));
    cluster.start(3);
    assert!(cluster.load(100, |_, _| {}) < 500);
    assert_eq!(term(&mut cluster), before + 1, "{:?}", cluster.notes);
}

#[test]
fn a_resumed_virtual_machine_stops_and_rejoins() {
    let mut cluster = four();
    let victim = (cluster.leader() + 1) % 4;
    let (memory, disk) = (cluster.suspend(victim), cluster.disks[victim].copy());
    let old_disk = std::mem::replace(&mut cluster.disks[victim], disk);
    cluster.start(victim);
    cluster.run(5_000);
    // Every quorum now has its vote.
    let other = (victim + 1) % 4;
    cluster.cut.insert(other);
    cluster.load(300, |_, _| {});
    cluster.disks[victim] = old_disk;
    cluster.resume(victim, memory);
    assert!(cluster.replica(victim).has_started(A));
    cluster.notes.clear();
    cluster.run(5_000);
    assert!(cluster.notes.contains(&(victim, Note::RolledBack)) && !cluster.replica(victim).has_started(A));

    cluster.cut.clear();
    cluster.run(20_000);
    assert!(cluster.notes.contains(&(victim, Note::Rejoined(A))) && cluster.replica(victim).has_started(A));
    cluster.kill(other);
    cluster.load(300, |_, _| {});
}

#[test]
fn a_wrong_state_raises_an_alarm_answers_nothing_and_is_replaced() {
    for flaw in [Flaw::InSnapshots, Flaw::InResults] {
        let mut cluster = four();
        cluster.load(3_000, |_, _| {});
        let victim = (cluster.leader() + 1) % 4;
        cluster.replica(victim).app_mut().flaw = Some(flaw);
        let mut was_silent = false;
        cluster.load(4_000, |cluster, _| {
            let alarmed = has_noted(cluster, victim, |note| matches!(note, Note::Diverged(_)));
            if alarmed && cluster.replica(victim).app().flaw.is_some() {
                assert!(!cluster.replica(victim).has_started(A) && !is_ready(cluster, victim));
                was_silent = true;
            }
        });
        assert!(was_silent && cluster.restored == [victim], "{flaw:?}: {:?}", cluster.notes);
        assert!(cluster.replica(victim).app().flaw.is_none() && cluster.replica(victim).has_started(A));
        cluster.kill((victim + 1) % 4);
        cluster.load(300, |_, _| {});
    }
}

#[test]
fn validators_that_each_lack_another_piece_repair_each_other() {
    let mut cluster = four();
    cluster.load(7_000, |_, _| {});
    let height = cluster.replica(GATEWAY).status().committed;
    let piece = |index: usize| Hash::of_bulk(&[index as u8]);
    (0..=GATEWAY).for_each(|index| cluster.disks[index].lose_piece(&piece(index)));
    restart_all(&mut cluster);
    assert_eq!(cluster.replica(0).status().committed, 0);
    cluster.run(5_000);
    for index in 0..4 {
        assert!(cluster.disks[index].has_piece(&piece(index)) && cluster.notes.contains(&(index, Note::Repaired)));
        assert!(cluster.replica(index).status().committed >= height);
        assert_eq!(cluster.replica(index).repairs(), Repairs::default());
    }
    cluster.load(300, |_, _| {});
}

#[test]
fn a_validator_serves_the_blocks_that_it_cannot_execute() {
    let mut cluster = four();
    load_up_to(&mut cluster, 450);
    let height = cluster.replica(GATEWAY).status().committed;
    (0..=GATEWAY).for_each(|index| cluster.kill(index));
    (1..4).for_each(|index| cluster.disks[index].lose_records(block_at(430)));
    // The only copy of that block lies above a snapshot that its holder can't restore.
    cluster.disks[0].lose_piece(&Hash::of_bulk(&[0]));
    cluster.losing = Some(|from, message| from == 0 && matches!(message, Message::FetchPiece(_)));
    (0..4).for_each(|index| cluster.start(index));
    cluster.run(10_000);
    assert_eq!(cluster.replica(0).status().committed, 0);
    assert!((1..4).all(|index| cluster.replica(index).status().committed >= height));
    let question = Message::FetchHeaders { ledger: A, block: cluster.decided[&(A, 440)], height: 440 };
    let now = cluster.clock();
    cluster.replica(0).receive(secret(1).identity(), question, now);
    let has_headers = |output: &Output| matches!(output, Output::Send { message: Message::Headers(_, headers), .. } if headers.len() >= 40);
    assert!(cluster.replica(0).outputs().iter().any(has_headers));
}

#[test]
fn a_lost_block_is_given_up_once_a_snapshot_above_it_is_certified() {
    let mut cluster = four();
    load_up_to(&mut cluster, 300);
    cluster.losing = Some(|from, message| from == 0 && matches!(message, Message::Fetch { .. }));
    cluster.disks[0].lose_records(block_at(250));
    cluster.run(1_000);
    assert_eq!(cluster.replica(0).repairs().blocks, 1);
    load_up_to(&mut cluster, 400);
    // Those that lose a block below their snapshot serve none below it any more.
    (1..4).for_each(|index| cluster.disks[index].lose_records(block_at(260)));
    cluster.run(1_000);
    cluster.losing = None;
    cluster.run(5_000);
    assert!((0..4).all(|index| cluster.notes.contains(&(index, Note::Repaired))), "{:?}", cluster.notes);
    assert_eq!(cluster.replica(0).repairs(), Repairs::default());
}

#[test]
fn holes_below_a_snapshot_that_has_no_quorum_are_filled() {
    let mut cluster = with_only_an_uncertified_snapshot(200);
    let lost = [250, 300, 301];
    lost.into_iter().for_each(|height| cluster.disks[0].lose_records(block_at(height)));
    cluster.start(0);
    assert!(cluster.replica(0).status().committed >= 400);
    cluster.run(5_000);
    assert!(lost.into_iter().all(|height| !cluster.disks[0].find(block_at(height)).is_empty()));
    assert_eq!(cluster.replica(0).repairs(), Repairs::default());
}

#[test]
fn a_lost_block_of_a_fork_below_such_a_snapshot_is_not_asked_for() {
    let mut cluster = with_only_an_uncertified_snapshot(200);
    let disk = &mut cluster.disks[0];
    let position = disk.find(block_at(250))[0];
    let Some(Record::Block(mut fork)) = Record::read(disk, position) else { panic!("it was just found") };
    Arc::make_mut(&mut fork).header.draft.time_ms += 1;
    Record::Block(fork).append_to(disk);
    cluster.start(0);
    cluster.run(2_000);
    cluster.disks[0].lose_records(block_at(250));
    cluster.run(5_000);
    assert_eq!((cluster.disks[0].find(block_at(250)).len(), cluster.replica(0).repairs()), (1, Repairs::default()));
}

#[test]
fn a_peers_snapshot_stands_in_for_lost_blocks_that_all_have_dropped() {
    let mut cluster = with_only_an_uncertified_snapshot(400);
    assert!((0..4).all(|index| cluster.disks[index].find(block_at(100)).is_empty()));
    cluster.start(0);
    cluster.run(5_000);
    let lists =
        cluster.disks[0].find(|record| matches!(record, Record::Snapshot(own) if own.header.draft.height == 400));
    assert!(!lists.is_empty() && cluster.restored.is_empty());
    assert_eq!(cluster.replica(0).repairs(), Repairs::default());
}

#[test]
fn a_validator_that_has_left_awaits_no_repair_until_it_joins_again() {
    for is_damaged_while_running in [false, true] {
        let mut cluster = Cluster::new(0..5, 0..4);
        load_up_to(&mut cluster, 450);
        // After the second handover, peers don't even know it.
        for epoch in 1..=2 {
            cluster.submit(Command::NextSet(set(A, epoch, 0..4)));
            cluster.load(300, |_, _| {});
        }
        assert!(cluster.replica(4).has_left());
        let (piece, record) = (Hash::of_bulk(&[3]), cluster.disks[4].find(block_at(430))[0]);
        cluster.disks[4].lose_piece(&piece);
        for has_restarted in [!is_damaged_while_running, true] {
            // A disk reports its gaps at each start.
            cluster.disks[4].lose_record(record);
            if has_restarted {
                cluster.kill(4);
                cluster.start(4);
            }
            cluster.run(3_000);
            assert_eq!(cluster.replica(4).repairs(), Repairs::default());
        }
        assert!(has_noted(&cluster, 4, |note| matches!(note, Note::DamagedAfterLeaving { .. })));
        assert!(!has_noted(&cluster, 4, |note| matches!(note, Note::Damaged { .. } | Note::Repaired)));

        cluster.submit(Command::NextSet(set(A, 3, [0, 1, 2, 4])));
        cluster.load(300, |_, _| {});
        cluster.run(10_000);
        assert!(cluster.notes.contains(&(4, Note::Repaired)) && cluster.disks[4].has_piece(&piece));
        assert_eq!(cluster.replica(4).repairs(), Repairs::default());
        // Every quorum now has its vote.
        cluster.kill(0);
        cluster.load(300, |_, _| {});
    }
}

#[test]
fn a_log_that_this_program_cannot_follow_is_an_error() {
    let mut cluster = four();
    cluster.load(300, |_, _| {});
    let mut newer = cluster.disks[0].copy();
    let position = newer.append(vec![200, 1, 2].into());
    assert_eq!(cluster.open(0, newer).err(), Some(OpenError::Undecodable { position }));

    cluster.tape.flaw = Some(Flaw::InResults);
    assert_eq!(cluster.open(0, cluster.disks[0].copy()).err(), Some(OpenError::Mismatch { height: 1 }));
}

#[test]
fn a_wrong_block_that_nobody_voted_for_keeps_no_validator_from_starting() {
    let mut cluster = four();
    let leader = cluster.leader();
    cluster.replica(leader).app_mut().flaw = Some(Flaw::InResults);
    cluster.load(300, |_, _| {});
    let mut disk: MemoryDisk = cluster.disks[leader].copy();
    assert!(disk.recovered().into_iter().any(|at| matches!(Record::read(&mut disk, at), Some(Record::Block(_)))));
    cluster.kill(leader);
    cluster.notes.clear();
    cluster.start(leader);
    cluster.run(5_000);
    assert!(has_noted(&cluster, leader, |note| matches!(note, Note::InvalidBlock(_))));
    assert!(cluster.replica(leader).has_started(A));
}

#[test]
fn a_handover_that_every_store_has_and_no_log_is_still_decided() {
    for mut cluster in [Cluster::base_chain(0..4), four()] {
        cluster.load(100, |_, _| {});
        cluster.submit(Command::NextSet(set(A, 1, 0..5)));
        // Each log ends just before its process learned of the handover.
        let mut logs = Vec::from_iter(cluster.disks.iter().map(MemoryDisk::copy));
        while (0..4).any(|index| cluster.replica(index).sets().last_handover(A).is_none()) {
            for (index, log) in logs.iter_mut().enumerate() {
                if cluster.replica(index).sets().last_handover(A).is_none() {
                    *log = cluster.disks[index].copy();
                }
            }
            cluster.run(1);
        }
        let sets = cluster.replica(0).sets().clone();
        (0..=GATEWAY).for_each(|index| cluster.kill(index));
        cluster.run(1_000);
        for (index, log) in logs.into_iter().enumerate() {
            let mut config = config(sets.network(), sets.partition(), &secret(index), "r0");
            config.history.checkpoint = sets.tail(1);
            config.accounts.extend((index == GATEWAY).then(|| ACCOUNT.clone()));
            let replica = Replica::open(config, cluster.tape, log, cluster.clock()).unwrap();
            cluster.resume(index, replica);
        }
        cluster.run(5_000);
        let bundle = cluster.submit(Command::Bundle(0));
        cluster.run(10_000);
        assert!(cluster.proven(&bundle).is_some_and(|proven| proven.full));
    }
}

/// Validator 3 and the gateway are off, with a handover that the others' recovery has forgotten. Later sets have `members`.
fn recovered_from_an_older_epoch(later_handovers: u32, members: std::ops::Range<usize>) -> Cluster {
    let mut cluster = Cluster::base_chain(0..4);
    let handover = |epoch| Command::NextSet(set(A, epoch, 0..4));
    cluster.load(100, |_, _| {});
    cluster.submit(handover(1));
    cluster.load(10_000, |_, _| {});
    (0..=GATEWAY).for_each(|index| cluster.kill(index));
    cluster.run(1_000);
    cluster.decided.clear();
    for index in 0..3 {
        cluster.disks[index] = MemoryDisk::default();
        cluster.start(index);
    }
    let anchor = cluster.replica(0).anchor(A).unwrap();
    let [(header, vote), ..] = [0, 1, 2].map(|index| {
        let header = cluster.replica(index).build_recovery(A, &anchor, handover(1).entry()).unwrap();
        let vote = cluster.replica(index).sign_recovery(&anchor, &header, false).unwrap();
        (header, vote)
    });
    let (decision, now) = (signed_by(cluster.replica(0).sets(), vote.statement, (0..3).map(secret)), cluster.clock());
    let news = Message::Handovers(vec![Arc::new(Handover { set: set(A, 1, 0..4), header, decision })]);
    (0..3).for_each(|index| cluster.replica(index).receive(secret(0).identity(), news.clone(), now));
    cluster.run(20_000);
    for epoch in 2..2 + later_handovers {
        cluster.replica(0).submit(Command::NextSet(set(A, epoch, members.clone())).entry()).unwrap();
        cluster.run(5_000);
        assert_eq!(cluster.replica(0).sets().latest(A).id.epoch, epoch);
    }
    cluster
}

#[test]
fn disks_with_a_handover_that_a_recovery_forgot_answer_nothing_and_mislead_nobody() {
    for later_handovers in 0..2 {
        let mut cluster = recovered_from_an_older_epoch(later_handovers, 0..4);
        for index in [GATEWAY, 3, GATEWAY] {
            cluster.start(index);
            let read = cluster.replica(index).begin_read();
            cluster.run(10_000);
            assert!(cluster.replica(index).decided(A).0 > cluster.replica(0).decided(A).0);
            assert!(!cluster.replica(index).read_is_fresh(read, A) && !cluster.replica(index).has_started(A));
            assert!(cluster.replica(index).is_on_dropped_fork(A));
            assert!((0..3).all(|index| is_ready(&mut cluster, index) && !cluster.replica(index).lags(A)));
        }
    }
}

#[test]
fn such_a_disk_leads_no_empty_one_astray_even_if_it_is_the_first_to_answer() {
    let mut cluster = recovered_from_an_older_epoch(0, 0..4);
    cluster.start(3);
    cluster.run(10_000);
    let others = [0, 1, 2].map(|index| (index, cluster.suspend(index)));
    cluster.disks[GATEWAY] = MemoryDisk::default();
    cluster.start(GATEWAY);
    cluster.run(10_000);
    assert_eq!(cluster.replica(GATEWAY).sets().latest(A).id.epoch, 0);
    others.into_iter().for_each(|(index, replica)| cluster.resume(index, replica));
    cluster.run(10_000);
    assert!(cluster.replica(GATEWAY).has_started(A));
}

#[test]
fn such_a_disk_learns_of_it_even_if_its_validator_was_removed_long_ago() {
    let mut cluster = recovered_from_an_older_epoch(3, 0..3);
    cluster.start(3);
    cluster.run(10_000);
    assert!(cluster.replica(3).has_dropped_blocks(A));
}

#[test]
fn a_validator_takes_its_lost_snapshot_again_although_the_others_are_too_light_to_vouch() {
    let (mut cluster, heavy) = (four(), 4);
    load_up_to(&mut cluster, 450);
    (0..=GATEWAY).for_each(|index| cluster.replica(index).app_mut().snapshot_every = Height::MAX);
    let mut next = set(A, 1, [0, 1, heavy]);
    Arc::make_mut(&mut next).validators[2].weight = 8;
    cluster.submit(Command::NextSet(next));
    cluster.run(5_000);
    cluster.load(100, |_, _| {});
    cluster.run(2_000);
    assert_eq!(std::mem::take(&mut cluster.restored), [heavy]);

    cluster.kill(heavy);
    cluster.disks[heavy].lose_records(|record| match record {
        Record::Quorum(quorum) => quorum.statement.kind == Kind::Snapshot,
        other => matches!(other, Record::Snapshot(_)),
    });
    // The votes that a start logs must remember the snapshot too.
    cluster.losing = Some(|_, message| matches!(message, Message::Snapshot { .. }));
    cluster.start(heavy);
    cluster.run(2_000);
    cluster.kill(heavy);
    cluster.losing = None;
    cluster.start(heavy);
    cluster.run(10_000);
    assert_eq!(cluster.restored, [heavy]);
    let height = cluster.replica(GATEWAY).decided(A).0;
    cluster.load(100, |_, _| {});
    assert!(cluster.replica(GATEWAY).decided(A).0 > height);
}

const HEAVY: usize = 4;

/// Snapshots come every 700 blocks, and [`HEAVY`] writes none before its next start.
fn with_a_slow_writer(mut cluster: Cluster, height: Height) -> Cluster {
    cluster.tape.snapshot_every = 700;
    cluster.restart_with(cluster.timing);
    cluster.replica(HEAVY).app_mut().snapshot_every = Height::MAX;
    load_up_to(&mut cluster, height);
    assert!(!cluster.disks[0].find(quorum_for_snapshot(height / 700 * 700)).is_empty());
    cluster
}

/// It gets most of the weight, and votes. Then all restart, and it has lost these blocks.
fn mend_as_the_heaviest(mut cluster: Cluster, holes: &[RangeInclusive<Height>]) {
    let mut next = set(A, 1, [0, 1, HEAVY]);
    Arc::make_mut(&mut next).validators[2].weight = 8;
    cluster.submit(Command::NextSet(next));
    cluster.run(5_000);
    cluster.load(100, |_, _| {});

    cluster.kill(HEAVY);
    cluster.disks[HEAVY].lose_records(|record| match record {
        Record::Block(block) => holes.iter().any(|hole| hole.contains(&block.header.draft.height)),
        _ => false,
    });
    restart_all(&mut cluster);
    cluster.run(40_000);
    assert_eq!(cluster.replica(HEAVY).repairs(), Repairs::default(), "the log has holes");
    assert!(!cluster.restored.contains(&HEAVY));
    let height = cluster.replica(GATEWAY).decided(A).0;
    cluster.load(100, |_, _| {});
    assert!(cluster.replica(GATEWAY).decided(A).0 > height);
}

#[test]
fn a_validator_that_can_trust_no_snapshot_gets_a_lost_block_from_below_it() {
    mend_as_the_heaviest(with_a_slow_writer(four(), 800), &[100..=100]);
}

#[test]
fn it_also_fills_several_holes_and_long_ones_and_one_that_spans_the_snapshot() {
    mend_as_the_heaviest(with_a_slow_writer(four(), 800), &[1..=10, 100..=600, 680..=720, 760..=760]);
}

/// A known issue: nobody has the block, and the peers are too light to vouch for the state.
#[test]
#[should_panic(expected = "the log has holes")]
fn it_even_fills_a_hole_below_two_snapshots_that_it_has_missed() {
    mend_as_the_heaviest(with_a_slow_writer(Cluster::new(0..=HEAVY, 0..4), 1_500), &[100..=100]);
}
