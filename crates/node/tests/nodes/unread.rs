//! Reads that can't be made. They say nothing about what the disk holds.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use crate::common::*;
use chimera_consensus::{History, OpenError, Timing};
use chimera_inventory::Inventory;
use chimera_node::*;
use chimera_store::{Directory, Durability, MemoryDirectory, Store, StoreError};
use chimera_types::Hash;

/// A stopped validator that has the booking `a`.
fn stopped() -> Cluster {
    let mut cluster = Cluster::running(&[0], &[0]);
    cluster.book(GATEWAY, "a");
    cluster.wait_booked(0, "a");
    [GATEWAY, 0].into_iter().for_each(|number| cluster.stop(number));
    cluster
}

fn open(cluster: &Cluster, store: Store) -> Result<Replica, OpenError> {
    let config = chimera_consensus::Config {
        network: cluster.network.clone(),
        partition: BOTH,
        secret: secret(0),
        permit: None,
        accounts: Vec::new(),
        region: "here".into(),
        nonce: Hash::ZERO,
        seeds: Vec::new(),
        history: History::default(),
        timing: Timing::default(),
    };
    let settings = chimera_inventory::Config {
        seed: Default::default(),
        keep_receipts: true,
        snapshot_work: chimera_inventory::SNAPSHOT_WORK_DEFAULT,
        side_bytes_max: chimera_inventory::SIDE_BYTES_DEFAULT,
        quota_bytes: chimera_types::QUOTA_BYTES,
        cold: None,
    };
    let app = Inventory::new(cluster.network.clone(), BOTH, settings);
    Replica::open(config, app, store, Now { monotonic: Duration::ZERO, wall_ms: 0 })
}

#[test]
fn a_replica_opens_on_all_of_its_log_or_not_at_all() {
    let (cluster, whole) = (stopped(), MemoryDirectory::default());
    for entry in std::fs::read_dir(cluster.config(0).data_dir.join("hotel+rail.store")).unwrap() {
        let path = entry.unwrap().path();
        whole.create(path.file_name().unwrap().to_str().unwrap(), &std::fs::read(&path).unwrap()).unwrap();
    }
    for reads in 0.. {
        let disk = whole.copy();
        disk.fail_one_read_after(reads, ErrorKind::OutOfMemory);
        let store = match Store::open_in(Arc::new(disk.clone()), Durability::Synced) {
            Err(StoreError::Unavailable { .. }) => continue,
            store => store.unwrap(),
        };
        match open(&cluster, store) {
            Err(error) => assert!(matches!(error, OpenError::Unread(_)), "read {reads}: {error}"),
            Ok(replica) => {
                assert!(is_booked(&replica, "a") && replica.repairs() == Default::default(), "read {reads}");
                if disk.will_fail_a_read() {
                    return assert!(reads > 20);
                }
            }
        }
    }
}

#[test]
fn a_small_file_that_cannot_be_read_ends_the_start_and_is_not_replaced() {
    let cluster = stopped();
    let config = cluster.config(0);
    let base_chains =
        ["store/owner.toml", "handovers"].map(|file| vec![format!("hotel.{file}"), format!("rail.{file}")]);
    for names in [vec!["node.toml".into()], vec!["additions".into()]].into_iter().chain(base_chains) {
        let _unreadable = Vec::from_iter(names.iter().map(|name| Unreadable::new(config.data_dir.join(name))));
        let ended = Node::start(&config, Role::Validator, |_, _| Runner).and_then(|node| {
            eventually(&names[0], || node.handle().has_ended());
            node.handle().wait()
        });
        let error = ended.unwrap_err();
        assert!(format!("{error:#}").contains("levels of symbolic links") && !error.is::<DiskFailure>(), "{error:#}");
    }
}

#[test]
fn a_shared_partition_that_cannot_be_read_stops_no_other_and_is_tried_again() {
    let mut cluster = stopped();
    let unreadable = Unreadable::new(cluster.config(0).data_dir.join("hotel+rail.handovers"));
    cluster.start(0);
    cluster.wait_setback(0, BOTH);
    cluster.wait_ready(0, HOTEL);
    drop(unreadable);
    cluster.wait_booked(0, "a");
}

#[test]
fn a_base_chain_that_cannot_be_read_stops_no_other_ledger_and_is_tried_again() {
    let mut cluster = stopped();
    let unreadable = Unreadable::new(cluster.config(0).data_dir.join("hotel.store/owner.toml"));
    [0, GATEWAY].into_iter().for_each(|number| cluster.start(number));
    cluster.wait_setback(0, HOTEL);
    cluster.wait_ready(GATEWAY, RAIL);
    cluster.stock("rail", "q");
    drop(unreadable);
    cluster.wait_ready(GATEWAY, HOTEL);
    cluster.stock("hotel", "q");
}

#[test]
fn a_backup_with_a_folder_that_cannot_be_read_starts_and_marks_that_later() {
    let mut cluster = stopped();
    let config = Config { data_dir: cluster.config(0).data_dir.with_extension("backup"), ..cluster.config(0) };
    back_up(&cluster.config(0), &config.data_dir, OnDamage::Fail).unwrap();
    let unreadable = Unreadable::new(config.data_dir.join("hotel+rail.store/owner.toml"));
    cluster.start_with(0, &config);
    cluster.wait_setback(0, BOTH);
    drop(unreadable);
    cluster.wait(0, BOTH, |replica| is_booked(replica, "a") && replica.is_lost(0));
}
