//! Real nodes whose logs are damaged.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use crate::common::*;
use chimera_consensus::{Record, Repairs};
use chimera_inventory::{ColdStorage, Config, Inventory};
use chimera_node::Replica;
use chimera_store::{Durability, Job, Store, place_of};
use chimera_types::{Disk, Height};
use prometheus_client::registry::Registry;
use serde_json::json;

const FOUR: [u8; 4] = [0, 1, 2, 3];

fn busy_cluster() -> Cluster {
    let cluster = Cluster::running(&FOUR, &FOUR);
    ["a", "b", "c", "d", "e", "f"].into_iter().for_each(|key| cluster.book(GATEWAY, key));
    FOUR.into_iter().for_each(|number| cluster.wait_booked(number, "f"));
    cluster
}

/// A byte of a block in a stopped validator's log.
fn place(cluster: &Cluster, number: u8, height: Height) -> (PathBuf, u64) {
    let folder = cluster.config(number).data_dir.join("hotel+rail.store");
    let mut store = Store::open(&folder, Durability::Lazy).unwrap();
    let positions = store.recovered();
    let is_it =
        |at: &u64| matches!(Record::read(&mut store, *at), Some(Record::Block(b)) if b.header.draft.height == height);
    let (name, offset) = place_of(positions.into_iter().find(is_it).unwrap());
    (folder.join(name), offset + 56)
}

fn flip((path, offset): &(PathBuf, u64)) {
    let (file, mut byte) = (std::fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, *offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], *offset).unwrap();
}

fn counter(cluster: &Cluster, number: u8, name: &str) -> u64 {
    let (mut registry, mut text) = (Registry::default(), String::new());
    cluster.nodes[&number].handle().register_metrics(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    let prefix = format!("chimera_{name}_total{{partition=\"hotel+rail\"}} ");
    text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok()).unwrap_or(0)
}

fn wait_repaired(cluster: &Cluster, number: u8) {
    eventually("a repair", || counter(cluster, number, "disk_repairs") > 0);
    assert_eq!(counter(cluster, number, "log_gaps_found"), 1);
    assert_eq!(cluster.ask(number, BOTH, |replica| replica.repairs()), Some(Repairs::default()));
}

/// With the gateway down too, no process has the whole chain.
#[test]
fn a_different_bad_block_on_every_validator_is_repaired_and_stays_so() {
    let mut cluster = busy_cluster();
    FOUR.into_iter().chain([GATEWAY]).for_each(|number| cluster.stop(number));
    let places = FOUR.map(|number| place(&cluster, number, 2 + Height::from(number)));
    places.iter().for_each(flip);
    FOUR.into_iter().for_each(|number| cluster.start(number));
    for number in FOUR {
        cluster.wait_booked(number, "f");
        wait_repaired(&cluster, number);
    }
    cluster.start(GATEWAY);
    cluster.book(GATEWAY, "g");

    // Two of the bits come right again.
    FOUR.into_iter().for_each(|number| cluster.stop(number));
    places[..2].iter().for_each(flip);
    FOUR.into_iter().for_each(|number| cluster.start(number));
    cluster.book(GATEWAY, "h");
    for number in FOUR {
        cluster.wait_booked(number, "h");
        assert_eq!(counter(&cluster, number, "log_gaps_found"), 0);
    }
}

#[test]
fn the_scrub_finds_a_bad_block_under_a_running_validator() {
    let mut cluster = busy_cluster();
    cluster.stop(0);
    let place = place(&cluster, 0, 3);
    cluster.start(0);
    cluster.wait_ready(0, BOTH);
    flip(&place);
    wait_repaired(&cluster, 0);

    // Its disk now needs nobody's help.
    FOUR.into_iter().chain([GATEWAY]).for_each(|number| cluster.stop(number));
    cluster.start(0);
    cluster.wait_booked(0, "f");
}

#[test]
fn a_validator_whose_memory_went_wrong_before_the_first_snapshot_reads_its_log_again() {
    let cluster = busy_cluster();
    let forget = |replica: &mut Replica| {
        let (seed, [snapshot_work, side_bytes_max, quota_bytes]) = ([0; 16], [u64::MAX; 3]);
        let config = Config { seed, keep_receipts: true, snapshot_work, side_bytes_max, quota_bytes, cold: None };
        *replica.app_mut() = Inventory::new(replica.app().network().clone(), BOTH, config);
    };
    cluster.ask(0, BOTH, forget).unwrap();
    cluster.book(GATEWAY, "g");
    cluster.wait_booked(0, "g");
    cluster.wait_ready(0, BOTH);
}

/// Validator 0 has the record of the booking `a` only on its disk.
fn cluster_with_a_cold_record() -> Cluster {
    let mut cluster = Cluster::new(&FOUR, &FOUR);
    cluster.start_first(0);
    let keep_nothing_hot = |replica: &mut Replica| {
        let cold = Some(ColdStorage {
            piece_store: Arc::new(replica.disk_mut().pieces()),
            hot_chunks: 0,
            budget: Default::default(),
        });
        let config = Config { cold, ..replica.app().config.clone() };
        *replica.app_mut() = Inventory::new(replica.app().network().clone(), BOTH, config);
    };
    cluster.ask(0, BOTH, keep_nothing_hot).unwrap();
    FOUR[1..].iter().for_each(|&number| cluster.start_first(number));
    cluster.start(GATEWAY);
    ["hotel", "rail"].into_iter().for_each(|ledger| cluster.stock(ledger, "p"));
    cluster.book(GATEWAY, "a");
    let mut keys = 0..2_000_000;
    while !cluster.ask(0, BOTH, looks_up_on_disk).unwrap() {
        assert!(!keys.is_empty(), "no record has left the memory");
        let cancel = |key: u32| json!({"op": "cancel", "key": key.to_string(), "booking": format!("none {key}"), "partition": "hotel+rail"});
        cluster.submit(GATEWAY, keys.by_ref().take(4_000).map(cancel));
        cluster.wait(GATEWAY, BOTH, |replica| replica.status().oldest_pending.is_none());
    }
    cluster
}

/// It takes two records, since the group that was read last is still in memory.
fn looks_up_on_disk(replica: &mut Replica) -> bool {
    replica.app_mut().book.state.records.take_reads();
    ["a", "2000"].map(|key| is_booked(replica, key)) == [true, false]
        && replica.app_mut().book.state.records.take_reads() > 1
}

#[test]
fn a_validator_that_cannot_do_without_a_damaged_record_repairs_it_and_goes_on() {
    let mut cluster = cluster_with_a_cold_record();
    let folder = cluster.config(0).data_dir.join("hotel+rail.store");
    // In one turn, so that no repair comes between.
    let damage_and_look_up = move |replica: &mut Replica| {
        let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        for path in paths.filter(|path| path.extension().is_some_and(|extension| extension == "piece")) {
            std::fs::write(path, [0; 64]).unwrap();
        }
        looks_up_on_disk(replica)
    };
    assert_eq!(cluster.ask(0, BOTH, damage_and_look_up), None);
    cluster.wait_booked(0, "a");
    cluster.wait_ready(0, BOTH);
    // Every quorum now has its vote.
    cluster.stop(1);
    cluster.book(GATEWAY, "b");
    cluster.stop(0);
}

/// While the test keeps this job to itself, the shared partition's own files get nothing, and only the journal does.
fn keep_a_write(cluster: &Cluster, number: u8) -> Job {
    let mut kept = None;
    eventually("a write to keep", || {
        let take = |replica: &mut Replica| {
            Record::Lost(Vec::new()).append_to(replica.disk_mut());
            let has_journal = std::thread::current().name().is_some_and(|name| name.starts_with("worker"));
            has_journal.then(|| replica.disk_mut().take_job()).flatten()
        };
        kept = cluster.ask(number, BOTH, take).unwrap();
        kept.is_some()
    });
    kept.unwrap()
}

/// A running node may remove a file meanwhile.
fn copy_folder(from: &Path, to: &Path) {
    eventually("a copy", || try_copy(from, to).is_ok());
}

/// Stops a validator's common worker until the sender is dropped, and tells whether it had decided the booking.
fn freeze(cluster: &Cluster, number: u8, key: &'static str) -> (bool, mpsc::Sender<()>) {
    let ((reply, answer), (thaw, gate)) = (mpsc::channel(), mpsc::channel());
    let task = move |replica: &mut Replica| {
        reply.send(is_booked(replica, key)).unwrap();
        let _ = gate.recv();
    };
    assert!(cluster.nodes[&number].handle().send(BOTH, Box::new(task)).is_ok());
    (answer.recv().unwrap(), thaw)
}

/// A gateway verifies a convoy's decision at once, and validators only with the next list of tips. In between, a confirmed
/// booking rests on their votes alone.
#[test]
fn a_confirmed_booking_that_no_validator_has_decided_comes_back_after_a_crash_of_all() {
    for validators in [&FOUR[..1], &FOUR] {
        let mut cluster = Cluster::running(validators, validators);
        let kept = Vec::from_iter(validators.iter().map(|&number| keep_a_write(&cluster, number)));
        let (mut keys, mut key, mut frozen) = (0.., "", Vec::new());
        eventually("a booking that only the gateway has decided", || {
            frozen.clear();
            key = keys.next().unwrap().to_string().leak();
            cluster.book(GATEWAY, key);
            frozen.extend(validators.iter().map(|&number| freeze(&cluster, number, key)));
            frozen.iter().all(|(has_decided, _)| !has_decided)
        });
        let read = move |replica: &mut Replica| replica.app().read_booking("market", key);
        let confirmed = cluster.ask(GATEWAY, BOTH, read).unwrap();
        let copy = |number: u8| cluster.dir.path().join(format!("{number}.crashed"));
        let crashed = |&number: &u8| chimera_node::Config { data_dir: copy(number), ..cluster.config(number) };
        let configs = Vec::from_iter(validators.iter().map(crashed));
        validators.iter().for_each(|&number| copy_folder(&cluster.config(number).data_dir, &copy(number)));
        drop(frozen);
        kept.into_iter().for_each(|job| _ = job.run().unwrap());
        validators.iter().chain(&[GATEWAY]).for_each(|&number| cluster.stop(number));

        // No gateway is there to show the decision, or to ask for a block.
        validators.iter().zip(&configs).for_each(|(&number, config)| cluster.start_with(number, config));
        for &number in validators {
            cluster.wait_booked(number, key);
            assert_eq!(cluster.ask(number, BOTH, read).as_ref(), Some(&confirmed));
        }
        cluster.start(GATEWAY + 1);
        cluster.wait_booked(GATEWAY + 1, key);
        cluster.book(GATEWAY + 1, "next");
    }
}

/// Copies of a lone validator's disk at a crash, when only its journal had the booking `a`. Only the first one's journal is whole.
fn crashed() -> (Cluster, [PathBuf; 4]) {
    let mut cluster = Cluster::running(&[0], &[0]);
    let kept = keep_a_write(&cluster, 0);
    cluster.book(GATEWAY, "a");
    // A validator logs a decision only at the next list of tips, and the votes on `b` then sync that.
    cluster.wait_booked(0, "a");
    cluster.book(GATEWAY, "b");
    cluster.stop(GATEWAY);
    let (live, copies) =
        (cluster.config(0), ["whole", "damaged", "emptied", "missing"].map(|name| cluster.dir.path().join(name)));
    copies.iter().for_each(|copy| copy_folder(&live.data_dir, copy));
    kept.run().unwrap();
    cluster.stop(0);
    let mut journals = (0..4).map(|number| format!("{number}.journal"));
    let journal = journals.find(|name| copies[0].join(name).exists()).unwrap();
    assert!(!live.data_dir.join(&journal).exists());
    // A release with four workers may have written any of their journals, whichever worker has the partition now.
    for (copy, suffix) in copies.iter().flat_map(|copy| [(copy, ""), (copy, "ing")]) {
        std::fs::rename(copy.join(format!("{journal}{suffix}")), copy.join(format!("3.journal{suffix}"))).unwrap();
    }

    let files = std::fs::read_dir(copies[1].join("3.journal")).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|path| path.extension().unwrap() == "log").for_each(|path| std::fs::remove_file(path).unwrap());
    copies[2..].iter().for_each(|copy| std::fs::remove_dir_all(copy.join("3.journal")).unwrap());
    std::fs::create_dir(copies[2].join("3.journal")).unwrap();
    (cluster, copies)
}

#[test]
fn a_folder_that_cannot_be_completed_after_a_crash_stops_no_other_and_gets_its_due_later() {
    let (mut cluster, copies) = crashed();
    for (data_dir, is_whole) in copies.into_iter().zip([true, false, false, false]) {
        let unreadable = Unreadable::new(data_dir.join("hotel+rail.store/owner.toml"));
        let config = chimera_node::Config { data_dir, ..cluster.config(0) };
        for _ in 0..2 {
            cluster.start_with(0, &config);
            cluster.wait_setback(0, BOTH);
            cluster.wait_ready(0, HOTEL);
            cluster.stop(0);
        }
        drop(unreadable);
        let backup = config.data_dir.with_extension("backup");
        if is_whole {
            chimera_node::back_up(&config, &backup, chimera_node::OnDamage::Fail).unwrap();
            cluster.start_with(0, &chimera_node::Config { data_dir: backup, ..config.clone() });
            assert_eq!(cluster.ask(0, BOTH, |replica| is_booked(replica, "a")), Some(true));
            cluster.stop(0);
        }
        cluster.start_with(0, &config);
        let found = cluster.ask(0, BOTH, |replica| (is_booked(replica, "a"), replica.is_lost(0)));
        assert_eq!(found, Some((is_whole, !is_whole)));
        cluster.stop(0);
        assert!(["owed", "lost"].iter().all(|due| !config.data_dir.join(format!("hotel+rail.{due}")).exists()));
    }
}

#[test]
fn a_booking_that_only_the_journal_has_survives_a_crash_and_damage_there_is_noticed() {
    let (mut cluster, copies) = crashed();
    let live = cluster.config(0);
    // The copies have no last votes, which would show the loss too.
    for (data_dir, is_whole) in copies.into_iter().zip([true, false, false, false]) {
        cluster.start_with(0, &chimera_node::Config { data_dir, ..live.clone() });
        assert_eq!(cluster.ask(0, BOTH, |replica| [0, 1].map(|ledger| replica.is_lost(ledger))), Some([!is_whole; 2]));
        assert_eq!(cluster.ask(0, HOTEL, |replica| replica.is_lost(0)), Some(false));
        assert_eq!(cluster.ask(0, BOTH, |replica| is_booked(replica, "a")), Some(is_whole));
        cluster.stop(0);
    }
}
