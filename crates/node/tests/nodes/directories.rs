//! Data directories that are old copies, of an older format, damaged, or another network's.

use std::path::{Path, PathBuf};

use crate::common::*;
use chimera_consensus::{Record, Standing};
use chimera_node::*;
use chimera_store::{Durability, Store};
use chimera_types::Disk;
use serde_json::json;

fn copy(from: &Path, to: &Path) {
    try_copy(from, to).unwrap();
}

/// A stopped validator that is alone in both ledgers, and its data directory.
fn stopped() -> (Cluster, PathBuf) {
    let mut cluster = Cluster::running(&[0], &[0]);
    [GATEWAY, 0].into_iter().for_each(|number| cluster.stop(number));
    let data = cluster.config(0).data_dir;
    (cluster, data)
}

/// Why a validator doesn't start.
fn failure(config: &Config) -> String {
    let ended = Node::start(config, Role::Validator, |_, _| Runner).and_then(|node| {
        eventually("the end", || node.handle().has_ended());
        node.handle().wait()
    });
    format!("{:#}", ended.unwrap_err())
}

fn restart(cluster: &mut Cluster) {
    cluster.start(0);
    [HOTEL, RAIL, BOTH].into_iter().for_each(|partition| cluster.wait_ready(0, partition));
    cluster.stop(0);
}

/// Gives the hotel another validator in place of 0, and stops 0.
fn hand_over(cluster: &mut Cluster) {
    cluster.start_first(2);
    let changes = json!([{"name": "v2", "weight": 1, "card": cluster.card(2)}, {"name": "v0", "weight": 0}]);
    cluster.submit(GATEWAY, [json!({"op": "set_validators", "key": "s", "ledger": "hotel", "validators": changes})]);
    for number in [2, GATEWAY] {
        cluster.wait(number, HOTEL, |replica| replica.sets().latest(0).id.epoch == 1 && replica.has_started(0));
    }
    cluster.stop(0);
}

#[test]
fn a_validator_that_is_alone_tells_an_old_copy_of_its_directory_from_the_latest() {
    let (mut cluster, data) = stopped();
    let [old, latest] = ["old", "latest"].map(|name| cluster.dir.path().join(name));
    copy(&data, &old);
    [0, GATEWAY].into_iter().for_each(|number| cluster.start(number));
    cluster.book(GATEWAY, "a");
    [GATEWAY, 0].into_iter().for_each(|number| cluster.stop(number));
    copy(&data, &latest);

    // A start without the disk, as before it is mounted, takes nothing from the evidence or from the latest disk.
    std::fs::remove_dir_all(&data).unwrap();
    assert!(initialize(&cluster.config(0)).unwrap_err().to_string().contains("has a vote of this key"));
    for disk in [None, Some(&old)] {
        disk.inspect(|old| copy(old, &data));
        cluster.start(0);
        let standing = cluster.ask(0, BOTH, |replica| replica.status().ledgers[0].standing);
        assert_eq!(standing, Some(Some(Standing::Lost)));
        cluster.stop(0);
    }
    copy(&latest, &data);
    cluster.start(0);
    cluster.wait_ready(0, BOTH);
    cluster.wait_booked(0, "a");
}

#[test]
fn the_file_that_0_5_0_kept_for_a_shared_partition_tells_them_apart_too_until_a_vote_has_replaced_it() {
    let (mut cluster, data) = stopped();
    let [old, latest] = ["old", "latest"].map(|name| cluster.dir.path().join(name));
    let book = |cluster: &mut Cluster, key| {
        [0, GATEWAY].into_iter().for_each(|number| cluster.start(number));
        cluster.book(GATEWAY, key);
        [GATEWAY, 0].into_iter().for_each(|number| cluster.stop(number));
    };
    let is_lost_on = |cluster: &mut Cluster, disk: &Path| {
        copy(disk, &data);
        cluster.start(0);
        let is_lost = cluster.ask(0, BOTH, |replica| replica.is_lost(0));
        cluster.stop(0);
        is_lost == Some(true)
    };
    copy(&data, &old);
    book(&mut cluster, "a");
    copy(&data, &latest);
    let folder = data.with_added_extension("votes");
    let votes = read_last_votes(&data, &cluster.network, BOTH).unwrap();
    std::fs::write(folder.join("hotel+rail"), chimera_types::encode(&(2u8, &votes))).unwrap();
    ["shared.slots", "hotel", "rail"].iter().for_each(|name| std::fs::remove_file(folder.join(name)).unwrap());

    std::fs::remove_dir_all(&data).unwrap();
    assert!(initialize(&cluster.config(0)).unwrap_err().to_string().contains("hotel+rail has a vote of this key"));
    assert!(is_lost_on(&mut cluster, &old));
    copy(&latest, &data);
    book(&mut cluster, "b");
    assert!(is_lost_on(&mut cluster, &latest) && !folder.join("hotel+rail").exists());

    std::fs::remove_dir_all(&data).unwrap();
    ["hotel", "rail"].iter().for_each(|name| std::fs::remove_file(folder.join(name)).unwrap());
    assert!(initialize(&cluster.config(0)).unwrap_err().to_string().contains("shared.slots has a vote of this key"));
}

#[test]
fn a_validator_that_cannot_keep_its_last_votes_ends_and_does_not_start() {
    let mut cluster = Cluster::running(&[0], &[0]);
    let file = cluster.config(0).data_dir.with_added_extension("votes").join("hotel");
    // Not even root can write through this link.
    std::os::unix::fs::symlink("nowhere/hotel", file.with_extension("link")).unwrap();
    std::fs::rename(file.with_extension("link"), &file).unwrap();
    let stock =
        json!({"op": "stock", "key": "q", "ledger": "hotel", "pool": "q", "units": "0-9", "partition": "hotel"});
    cluster.submit(GATEWAY, [stock]);
    eventually("the end", || cluster.nodes[&0].handle().has_ended());
    let handle = cluster.nodes.remove(&0).unwrap().handle();
    for complaint in [format!("{:#}", handle.wait().unwrap_err()), failure(&cluster.config(0))] {
        assert!(complaint.contains("must keep its last votes"), "{complaint}");
    }
}

#[test]
fn the_format_is_raised_only_once_every_log_has_opened_and_before_any_is_written() {
    let (mut cluster, data) = stopped();
    let (label, sound) = (data.join("node.toml"), cluster.dir.path().join("sound"));
    let older = format!("format = 1\nnetwork = '{}'\nidentity = '{}'\n", cluster.network.id(), secret(0).identity());
    std::fs::write(&label, &older).unwrap();
    copy(&data, &sound);
    let open = |partition: &str| Store::open(&data.join(format!("{partition}.store")), Durability::Synced).unwrap();
    let mut store = open("rail");
    store.append(vec![0xff].into());
    store.close().unwrap();

    let logs = || ["hotel", "rail", "hotel+rail"].map(|partition| open(partition).recovered());
    let before = logs();
    assert!(failure(&cluster.config(0)).contains("can't decode"));
    assert_eq!((std::fs::read_to_string(&label).unwrap(), logs()), (older, before));

    copy(&sound, &data);
    restart(&mut cluster);
    // The released programs refuse every format above 4.
    assert!(std::fs::read_to_string(&label).unwrap().starts_with("format = 5\n"));
}

#[test]
fn a_damaged_label_is_written_again_for_its_own_key_only() {
    let (mut cluster, data) = stopped();
    let label = data.join("node.toml");
    let whole = std::fs::read_to_string(&label).unwrap();
    let wrong_network = whole.replace(&cluster.network.id().to_string(), &chimera_types::Hash::ZERO.to_string());
    for damaged in [
        None,
        Some("\0".repeat(200)),
        Some(whole.replace("= 4", "= 5")),
        Some(whole.replace("= 4", "= 3")),
        Some(wrong_network),
    ] {
        damaged.map_or_else(|| std::fs::remove_file(&label), |text| std::fs::write(&label, text)).unwrap();
        let refusal = failure(&Config { key: cluster.config(1).key, ..cluster.config(0) });
        assert!(refusal.contains("another key"), "{refusal}");
        restart(&mut cluster);
        assert_eq!(std::fs::read_to_string(&label).unwrap(), whole);
    }
    // What an interrupted backup leaves.
    ["node.toml", "additions"].iter().for_each(|name| std::fs::remove_file(data.join(name)).unwrap());
    assert!(failure(&cluster.config(0)).contains("not a data directory"));
}

#[test]
fn the_handovers_of_another_network_are_refused() {
    let mut other = Cluster::running(&[0], &[1]);
    hand_over(&mut other);
    let ((cluster, data), foreign) = (stopped(), other.config(0).data_dir.join("hotel.handovers"));
    copy(&foreign, &data.join("hotel.handovers"));
    assert!(failure(&cluster.config(0)).contains("another network"));
    // Those of 0.2.0 name no owner.
    std::fs::remove_file(data.join("hotel.handovers/owner.toml")).unwrap();
    assert!(failure(&cluster.config(0)).contains("another network"));
    std::fs::remove_file(foreign.join("owner.toml")).unwrap();
    other.start(0);
    other.wait(0, HOTEL, |replica| replica.sets().latest(0).id.epoch == 1);
}

#[test]
fn a_gateway_keeps_the_handovers_of_a_log_that_it_empties() {
    let mut cluster = Cluster::running(&[0], &[1]);
    hand_over(&mut cluster);
    let handover = cluster.ask(GATEWAY, HOTEL, |replica| replica.sets().history().remove(0)).unwrap();
    cluster.stop(GATEWAY);

    // As 0.1.0 leaves it.
    let data = cluster.config(GATEWAY).data_dir;
    ["hotel.store", "hotel.handovers"].iter().for_each(|name| std::fs::remove_dir_all(data.join(name)).unwrap());
    let mut store = Store::open(&data.join("hotel.store"), Durability::Lazy).unwrap();
    Record::Handover(handover).append_to(&mut store);
    store.close().unwrap();
    cluster.start(GATEWAY);
    assert_eq!(cluster.ask(GATEWAY, HOTEL, |replica| replica.sets().latest(0).id.epoch), Some(1));
    cluster.wait(GATEWAY, HOTEL, |replica| replica.has_started(0));
}

#[test]
fn a_backup_leaves_out_no_partition_that_the_directory_lacks() {
    let (cluster, data) = stopped();
    std::fs::create_dir(data.join("ferry.store")).unwrap();
    let backup = cluster.dir.path().join("backup");
    assert!(
        back_up(&cluster.config(0), &backup, OnDamage::Fail)
            .unwrap_err()
            .to_string()
            .contains("has the partition ferry")
    );
    std::fs::remove_dir(data.join("ferry.store")).unwrap();
    back_up(&cluster.config(0), &backup, OnDamage::Fail).unwrap();
}

#[test]
fn a_backup_whose_last_write_looks_torn_still_says_that_it_may_lack_votes() {
    let (cluster, data) = stopped();
    let backup = data.with_extension("backup");
    chimera_node::back_up(&cluster.config(0), &backup, OnDamage::Fail).unwrap();
    let files = std::fs::read_dir(backup.join("hotel.store")).unwrap().map(|entry| entry.unwrap().path());
    let last = files.filter(|file| file.extension().is_some_and(|kind| kind == "log")).max().unwrap();
    let mut bytes = std::fs::read(&last).unwrap();
    // All but its header.
    bytes[48..].fill(0);
    std::fs::write(&last, bytes).unwrap();

    let mut store = Store::open(&backup.join("hotel.store"), Durability::Lazy).unwrap();
    let end = *store.recovered().last().unwrap();
    assert!(matches!(Record::read(&mut store, end), Some(Record::Lost(ledgers)) if ledgers == [0]));
}

#[test]
fn a_backup_whose_logs_have_lost_their_last_files_still_counts_as_lost() {
    let (mut cluster, data) = stopped();
    let backup = data.with_extension("backup");
    chimera_node::back_up(&cluster.config(0), &backup, OnDamage::Fail).unwrap();
    copy(&data.join("hotel.store"), &backup.join("hotel.store"));
    copy(&backup, &data);
    std::fs::remove_dir_all(data.with_added_extension("votes")).unwrap();
    for _ in 0..2 {
        cluster.start(0);
        assert!(cluster.ask(0, HOTEL, |replica| replica.is_lost(0)).unwrap());
        cluster.stop(0);
    }
}

#[test]
fn so_does_such_a_backup_of_0_2_0_which_has_no_mark_and_its_live_directory_does_not() {
    for is_backup in [false, true] {
        let (mut cluster, data) = stopped();
        let label = std::fs::read_to_string(data.join("node.toml")).unwrap();
        let kept = label.lines().filter(|line| line.starts_with("network") || line.starts_with("identity"));
        std::fs::write(data.join("node.toml"), Vec::from_iter(kept.chain(["format = 1"])).join("\n")).unwrap();
        if is_backup {
            std::fs::remove_file(data.join("additions")).unwrap();
        }
        for _ in 0..2 {
            cluster.start(0);
            assert_eq!(cluster.ask(0, HOTEL, |replica| replica.is_lost(0)), Some(is_backup));
            cluster.stop(0);
        }
    }
}

#[test]
fn an_operators_own_folder_or_file_is_not_the_mark_of_a_backup() {
    let (mut cluster, data) = stopped();
    let (own, backup) = (data.join("backup"), data.with_extension("backup"));
    std::fs::create_dir(&own).unwrap();
    restart(&mut cluster);
    std::fs::remove_dir(&own).unwrap();
    std::fs::write(&own, "notes").unwrap();
    restart(&mut cluster);
    assert_eq!(std::fs::read(&own).unwrap(), b"notes");
    chimera_node::back_up(&cluster.config(0), &backup, OnDamage::Fail).unwrap();
    assert_eq!(std::fs::read(backup.join("backup")).unwrap(), b"");
}
