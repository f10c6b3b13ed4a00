//! A backup only reads its source, and is made only if it is whole.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use crate::common::*;
use chimera_node::*;
use serde_json::json;

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    // A running process may rename a file meanwhile.
    let paths = std::fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    let read =
        |path: PathBuf| std::fs::read(&path).map_or_else(|_| contents(&path), |bytes| [(path.clone(), bytes)].into());
    paths.flat_map(read).collect()
}

/// The file of the hotel's first change of validators.
fn first_handover() -> Vec<u8> {
    let cluster = Cluster::running(&[0], &[0]);
    let validators = json!([{"name": "v0", "weight": 2}]);
    cluster.submit(0, [json!({"op": "set_validators", "key": "v1", "ledger": "hotel", "validators": validators})]);
    let handover = cluster.config(0).data_dir.join("hotel.handovers/0/0/1");
    eventually("a handover", || handover.exists());
    std::fs::read(handover).unwrap()
}

#[test]
fn damage_to_a_log_a_snapshot_or_a_handover_fails_the_backup_and_leaves_nothing() {
    let mut cluster = Cluster::running(&[0], &[0]);
    let (config, backup) = (cluster.config(0), cluster.dir.path().join("backup"));
    let store = config.data_dir.join("hotel.store");
    let files = |kind: &str| {
        let paths = std::fs::read_dir(&store).unwrap().map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.extension() == Some(kind.as_ref())))
    };
    for epoch in (1..).take_while(|_| cluster.ask(0, HOTEL, |replica| replica.anchor_sets()[0].epoch) == Some(0)) {
        let (key, validators) = (format!("v{epoch}"), json!([{"name": "v0", "weight": epoch + 1}]));
        cluster.submit(0, [json!({"op": "set_validators", "key": key, "ledger": "hotel", "validators": validators})]);
        cluster.wait(0, HOTEL, move |replica| replica.sets().latest(0).id.epoch == epoch);
    }
    [GATEWAY, 0].into_iter().for_each(|number| cluster.stop(number));

    let handover = vec![config.data_dir.join("hotel.handovers/0/0/1")];
    for (victims, what) in [(files("log"), "the log"), (files("piece"), "the snapshot"), (handover, "a handover")] {
        let flip = |file: &PathBuf| {
            let mut bytes = std::fs::read(file).unwrap();
            bytes.iter_mut().skip(100).step_by(500).for_each(|byte| *byte ^= 1);
            std::fs::write(file, bytes).unwrap();
        };
        victims.iter().for_each(flip);
        let refusal = back_up(&config, &backup, OnDamage::Fail).expect_err(what).to_string();
        assert!(refusal.contains(&format!("{what} of hotel is damaged")), "{refusal}");
        victims.iter().for_each(flip);
    }
    back_up(&config, &backup, OnDamage::Fail).unwrap();
    std::fs::remove_dir_all(&store).unwrap();
    let refusal = back_up(&config, &backup.with_extension("next"), OnDamage::Fail).unwrap_err();
    assert!(refusal.to_string().contains("the folder of hotel is missing"));
}

#[test]
fn a_snapshot_of_a_running_validator_is_not_changed_and_its_backup_has_the_journals_blocks_and_the_partners() {
    let mut cluster = Cluster::running(&[0], &[0]);
    cluster.book(GATEWAY, "trip");
    cluster.wait_booked(0, "trip");
    let (live, [snapshot, backup]) =
        (cluster.config(0), ["snapshot", "backup"].map(|name| cluster.dir.path().join(name)));
    let mut files = BTreeMap::new();
    eventually("a quiet moment", || std::mem::replace(&mut files, contents(&live.data_dir)) == files);
    files.insert(live.data_dir.join("partners/0/0/1"), first_handover());
    for (path, bytes) in files {
        let path = snapshot.join(path.strip_prefix(&live.data_dir).unwrap());
        std::fs::create_dir_all(path.parent().unwrap()).and_then(|()| std::fs::write(path, bytes)).unwrap();
    }
    let before = contents(&snapshot);
    back_up(&Config { data_dir: snapshot.clone(), ..live.clone() }, &backup, OnDamage::Fail).unwrap();
    assert!(contents(&snapshot) == before && backup.join("partners/0/0/1").exists());

    [GATEWAY, 0].into_iter().for_each(|number| cluster.stop(number));
    let has_trip = |bytes: &Vec<u8>| bytes.windows(4).any(|word| word == b"trip");
    assert!(contents(&backup.join("hotel+rail.store")).values().any(has_trip));
}

#[test]
fn root_may_not_write_to_another_users_data_directory() {
    let cluster = Cluster::new(&[0], &[0]);
    let config = cluster.config(0);
    initialize(&config).unwrap();
    check_user(&config.data_dir).unwrap();
    // Only root can give a file away.
    if std::os::unix::fs::chown(config.data_dir.join("node.toml"), Some(54_321), None).is_ok() {
        assert!(initialize_ledger(&config, "ferry").unwrap_err().to_string().contains("sudo -u '#54321'"));
    }
}

#[test]
fn a_founders_disk_needs_no_folder_of_a_ledger_that_its_config_omits() {
    let mut cluster = Cluster::new(&[0], &[0]);
    let config = chimera_node::Config { ledgers: vec!["hotel".into()], ..cluster.config(0) };
    // It must not run the other ledger, since a disk that has had a log of that would have lost something.
    chimera_node::initialize(&config).unwrap();
    cluster.start_with(0, &config);
    cluster.stop(0);
    std::fs::remove_dir_all(config.data_dir.join("rail.store")).unwrap();
    let backup = cluster.dir.path().join("backup");
    assert!(back_up(&cluster.config(0), &backup, OnDamage::Fail).is_err());
    back_up(&config, &backup, OnDamage::Fail).unwrap();
}

fn await_record(config: &Config) {
    let has_all = |bytes: Vec<u8>| Births::open(Some(&bytes), true).logged().count() == 3;
    eventually("the record of the logs", || std::fs::read(config.data_dir.join("births")).is_ok_and(has_all));
}

fn stopped_cluster() -> Cluster {
    let mut cluster = Cluster::running(&[0], &[0]);
    await_record(&cluster.config(0));
    [GATEWAY, 0].into_iter().for_each(|number| cluster.stop(number));
    cluster
}

/// Makes a backup at `name`, and an archive's copy at `name.copy`.
fn copy_both_ways(cluster: &Cluster, name: &str, on_damage: OnDamage) -> [anyhow::Result<()>; 2] {
    let (config, path) = (cluster.config(0), |name: &str| cluster.dir.path().join(name));
    let (network, key) = (read_network_of(&config).unwrap(), read_key(&config.key).unwrap());
    let permit = PermitFile::sign(&network, network.ledger_named("hotel").unwrap(), &key, key.identity());
    std::fs::write(path("permit"), serde_json::to_vec(&permit).unwrap()).unwrap();
    let archive = copy_archive(&config, &path("permit"), &path(name).with_extension("copy"), on_damage);
    [back_up(&config, &path(name), on_damage), archive.map(drop)]
}

/// What a backup and an archive's copy refuse, once a whole disk has been spoilt.
fn refusals_after(spoil: impl FnOnce(&Path)) -> [String; 2] {
    let cluster = stopped_cluster();
    let (config, copy) = (cluster.config(0), |name, on_damage| copy_both_ways(&cluster, name, on_damage));
    copy("whole", OnDamage::Fail).into_iter().for_each(Result::unwrap);
    spoil(&config.data_dir);
    copy("evidence", OnDamage::Warn).into_iter().for_each(Result::unwrap);
    copy("spoilt", OnDamage::Fail).map(|copied| copied.unwrap_err().to_string())
}

#[test]
fn a_folder_that_has_lost_its_files_fails_every_copy() {
    let empty = |disk: &Path| {
        contents(&disk.join("hotel.store")).keys().try_for_each(std::fs::remove_file).unwrap();
    };
    for refusal in refusals_after(empty) {
        assert!(refusal.contains("the folder of hotel has lost its log"), "{refusal}");
    }
}

#[test]
fn a_partners_damaged_handover_fails_every_copy() {
    let spoil = |disk: &Path| {
        std::fs::create_dir_all(disk.join("partners/7/0")).unwrap();
        std::fs::write(disk.join("partners/7/0/1"), "no step").unwrap();
    };
    for refusal in refusals_after(spoil) {
        assert!(refusal.contains("(remove partners/7/0/1)"), "{refusal}");
    }
}

#[test]
fn a_folder_that_has_kept_only_its_owners_name_fails_every_copy() {
    let empty = |disk: &Path| {
        let files = contents(&disk.join("hotel.store"));
        files.keys().filter(|file| !file.ends_with("owner.toml")).try_for_each(std::fs::remove_file).unwrap();
    };
    for refusal in refusals_after(empty) {
        assert!(refusal.contains("the folder of hotel has lost its log"), "{refusal}");
    }
}

#[test]
fn a_damaged_record_of_the_logs_fails_every_copy() {
    for refusal in refusals_after(|disk| std::fs::write(disk.join("births"), "junk").unwrap()) {
        assert!(refusal.contains("births is damaged"), "{refusal}");
    }
}

#[test]
fn a_disk_records_the_logs_that_it_has_only_fetched() {
    let mut cluster = Cluster::running(&[0, 1], &[0, 1]);
    [GATEWAY, 1].into_iter().for_each(|number| cluster.stop(number));
    // It counts as lost, and the other alone can't decide its return.
    std::fs::remove_dir_all(cluster.config(1).data_dir).unwrap();
    cluster.start(1);
    await_record(&cluster.config(1));
}

#[test]
fn what_a_killed_backup_has_left_bars_no_other_and_nothing_else_is_removed() {
    let mut cluster = Cluster::new(&[0], &[0]);
    cluster.start_first(0);
    cluster.stop(0);
    let (config, backup) = (cluster.config(0), cluster.dir.path().join("backup"));
    let partial = backup.with_extension("partial");
    std::fs::create_dir(&partial).unwrap();
    std::fs::write(partial.join("notes"), "mine").unwrap();
    assert!(back_up(&config, &backup, OnDamage::Fail).is_err());
    let running = std::fs::File::create(partial.join(".copying")).unwrap();
    running.lock().unwrap();
    assert!(back_up(&config, &backup, OnDamage::Fail).is_err() && partial.join("notes").exists());
    running.unlock().unwrap();
    back_up(&config, &backup, OnDamage::Fail).unwrap();
    assert!(["notes", ".copying"].iter().all(|name| !backup.join(name).exists()));
}

#[test]
fn every_copy_gets_the_label_that_its_source_has_lost() {
    let cluster = stopped_cluster();
    let source = cluster.config(0).data_dir.join("node.toml");
    let label = std::fs::read(&source).unwrap();
    std::fs::remove_file(source).unwrap();
    copy_both_ways(&cluster, "unlabelled", OnDamage::Fail).into_iter().for_each(Result::unwrap);
    for copy in ["unlabelled", "unlabelled.copy"] {
        assert_eq!(std::fs::read(cluster.dir.path().join(copy).join("node.toml")).unwrap(), label);
    }
}
