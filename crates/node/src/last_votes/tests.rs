use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;

use chimera_types::*;
use tempfile::TempDir;

use super::slots::{LOOK_INTERVAL, NAME, PAGE_BYTES};
use super::*;
use crate::shutdown::is_failed_io;

const HOTEL: PartitionId = PartitionId::listed(0);
const BOTH: PartitionId = PartitionId::listed(2);

struct Disk {
    dir: TempDir,
    network: Arc<Network>,
}

fn opened(serial: u64) -> PartitionId {
    PartitionId::opened(&[0, 1], serial).unwrap()
}

impl Disk {
    fn new() -> Disk {
        let secret = Secret::from_seed([0; 32]);
        let ledger = |ledger, name: &str| {
            let validators =
                vec![Validator { card: Card::new("v".into(), "r".into(), "v:1".into(), &secret), weight: 1 }];
            let (id, min_margin) = (SetId { ledger, epoch: 0 }, MIN_MARGIN_DEFAULT);
            let set = Arc::new(ValidatorSet { id, validators, min_margin, require_overlap: false });
            Ledger { name: name.into(), operator: secret.identity(), accounts: BTreeMap::new(), set }
        };
        let genesis = Genesis {
            format: GENESIS_FORMAT,
            name: "test".into(),
            ledgers: vec![ledger(0, "hotel"), ledger(1, "rail")],
            partitions: vec![vec![0], vec![1], vec![0, 1]],
            round_trips_ms: BTreeMap::new(),
        };
        Disk { dir: tempfile::tempdir().unwrap(), network: Network::new(genesis).unwrap() }
    }

    /// As a process has it after a start.
    fn start(&self) -> VotesFolder {
        VotesFolder::beside(&self.dir.path().join("data")).unwrap()
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join("data.votes").join(name)
    }

    fn write(&self, folder: &VotesFolder, partition: PartitionId, bytes: &[u8]) {
        folder.open(&self.network, partition).unwrap().0.write(bytes).unwrap();
    }

    /// Whether a start finds these bytes. Any may follow them.
    fn has(&self, partition: PartitionId, bytes: &[u8]) -> bool {
        self.start().open(&self.network, partition).unwrap().1.starts_with(bytes)
    }
}

#[test]
fn shared_partitions_share_one_file_whatever_the_sizes_of_their_votes() {
    let (disk, mut latest) = (Disk::new(), BTreeMap::new());
    for (round, sizes) in (0..).zip([[300, 300, 300], [5_000, 1, PAGE_BYTES], [9, PAGE_BYTES - 30, 20_000], [4_000; 3]])
    {
        let folder = disk.start();
        for (serial, size) in (0..).zip(sizes) {
            let bytes = vec![1 + 3 * round + serial; size];
            disk.write(&folder, opened(serial.into()), &bytes);
            assert!(folder.open(&disk.network, opened(serial.into())).unwrap().1.starts_with(&bytes));
            latest.insert(opened(serial.into()), bytes);
            assert!(latest.iter().all(|(&partition, bytes)| disk.has(partition, bytes)));
        }
    }
    assert_eq!(std::fs::read_dir(disk.path("")).unwrap().count(), 1);
}

#[test]
fn the_file_does_not_grow_with_votes_or_with_starts() {
    let disk = Disk::new();
    for round in 0..3 {
        let folder = disk.start();
        (0..20).for_each(|turn| disk.write(&folder, opened(turn % 4), &[round; 1_200]));
    }
    assert_eq!(disk.path(NAME).metadata().unwrap().len().div_ceil(PAGE_BYTES as u64), 4);
}

#[test]
fn a_lost_or_damaged_page_takes_only_its_own_partitions_votes() {
    for harm in [vec![0; PAGE_BYTES], vec![2], vec![0xff; 9]] {
        let disk = Disk::new();
        let folder = disk.start();
        (0..3).for_each(|serial| disk.write(&folder, opened(serial.into()), &[serial + 1; 300]));
        let file = std::fs::File::options().write(true).open(disk.path(NAME)).unwrap();
        file.write_all_at(&harm, PAGE_BYTES as u64).unwrap();
        let found = || [0, 1, 2].map(|serial| disk.has(opened(serial.into()), &[serial + 1; 300]));
        assert_eq!(found(), [true, false, true]);
        disk.write(&disk.start(), opened(1), &[2; 3_000]);
        assert_eq!(found(), [true; 3]);
    }
}

#[test]
fn a_released_file_counts_until_its_partition_has_a_slot_and_goes_only_once_that_is_synced() {
    let disk = Disk::new();
    std::fs::create_dir(disk.path("")).unwrap();
    let released = disk.path("hotel+rail");
    // An upgrade may fail, and the older release then goes on.
    for bytes in [b"first", b"later"] {
        std::fs::write(&released, bytes).unwrap();
        assert!(disk.has(BOTH, bytes) && disk.has(BOTH, bytes));
    }
    let folder = disk.start();
    disk.write(&folder, BOTH, b"new");
    assert!(folder.open(&disk.network, BOTH).unwrap().1.starts_with(b"new") && released.exists());
    assert!(disk.has(BOTH, b"new") && !released.exists());
}

#[test]
fn a_write_fails_once_its_file_is_seen_to_be_gone() {
    let disk = Disk::new();
    let folder = disk.start();
    let [mut own, mut shared] = [HOTEL, BOTH].map(|partition| folder.open(&disk.network, partition).unwrap().0);
    assert!(own.write(b"a").is_ok() && shared.write(b"a").is_ok());
    std::fs::remove_dir_all(disk.path("")).unwrap();
    assert!(own.write(b"b").is_err_and(|error| error.is::<Unwritable>() && !is_failed_io(&error)));
    std::thread::sleep(LOOK_INTERVAL);
    assert!(shared.write(b"b").is_err_and(|error| error.is::<Unwritable>()));
}

#[test]
fn a_write_that_the_disk_fails_is_a_failure_of_the_disk() {
    let disk = Disk::new();
    let file = VoteFile::create(&disk.path("hotel"), Duration::ZERO).unwrap();
    let judge = |errno: rustix::io::Errno| is_failed_io(&file.judge(Err(errno.into())).unwrap_err());
    assert_eq!([rustix::io::Errno::IO, rustix::io::Errno::NOSPC].map(judge), [true, false]);
}
