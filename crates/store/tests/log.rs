use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;

use bytes::Bytes;
use chimera_store::{Directory, Durability, Journal, MemoryDirectory, Redo, Store, StoreError, place_of};
use chimera_types::{Damage, Disk, Hash, PieceStore, Position};
use proptest::prelude::*;

const FIRST_SEGMENT: &str = "0000000001.log";

fn open(directory: &MemoryDirectory) -> Store {
    Store::open_in(Arc::new(directory.clone()), Durability::Synced).unwrap()
}

fn flush(store: &mut Store) {
    store.take_job().unwrap().run().unwrap();
}

fn record(number: usize, length: usize) -> Bytes {
    (0..length).map(|i| (i * 31 + number) as u8).collect()
}

/// Makes the log look like one of 0.1.0.
fn forget_header_copies(directory: &MemoryDirectory) {
    let names = directory.list().unwrap();
    names.iter().filter(|name| name.ends_with(".header")).for_each(|name| directory.forget(name).unwrap());
}

fn contents(store: &mut Store) -> BTreeMap<Position, Bytes> {
    store.recovered().into_iter().map(|position| (position, store.read(position).unwrap())).collect()
}

/// Appends records, each in a job of its own.
fn fill(store: &mut Store, count: usize, length: usize) -> BTreeMap<Position, Bytes> {
    let append = |number| {
        let position = store.append(record(number, length));
        flush(store);
        (position, record(number, length))
    };
    (0..count).map(append).collect()
}

#[test]
fn a_real_directory_keeps_records_and_pieces_and_is_locked() {
    for durability in [Durability::Synced, Durability::Lazy] {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("data/hotel+rail");
        let mut store = Store::open(&path, durability).unwrap();
        assert!(matches!(Store::open(&path, durability), Err(StoreError::InUse { .. })));
        let hash = Hash::of_bulk(b"piece");
        store.put_piece(hash, "piece".into());
        let mut written = fill(&mut store, 40, 5_001);
        written.extend(fill(&mut store, 2, 3 << 20));
        assert!(written.iter().all(|(position, body)| store.read(*position).as_ref() == Some(body)));
        store.close().unwrap();

        let mut store = Store::open(&path, durability).unwrap();
        assert!(!store.damaged());
        assert_eq!(contents(&mut store), written);
        assert_eq!(store.piece(&hash).unwrap(), "piece");
    }
}

#[test]
fn writes_during_a_job_are_readable_and_share_the_next() {
    let mut store = open(&MemoryDirectory::default());
    let first = store.append("first".into());
    let job = store.take_job().unwrap();
    let second = store.append("second".into());
    store.append("third".into());
    assert!(store.take_job().is_none());
    assert_eq!((store.read(first).unwrap(), store.read(second).unwrap()), ("first".into(), "second".into()));
    assert!(std::thread::spawn(|| job.run()).join().unwrap().unwrap() < store.ticket());
    flush(&mut store);
    assert_eq!(store.completed(), store.ticket());
}

#[test]
fn any_changed_byte_of_a_closed_log_is_reported_at_every_start() {
    let directory = MemoryDirectory::default();
    let mut store = open(&directory);
    let written = fill(&mut store, 4, 48);
    store.close().unwrap();
    for offset in 0..32 + 4 * 64 {
        let directory = directory.copy();
        directory.tamper(FIRST_SEGMENT, |bytes| bytes[offset] ^= 4).unwrap();
        let mut store = open(&directory);
        assert!(store.damaged(), "byte {offset}");
        assert!(contents(&mut store).iter().all(|(position, body)| written[position] == body));
        let (&later, _) = fill(&mut store, 1, 8).first_key_value().unwrap();
        assert!(open(&directory).damaged(), "byte {offset}");
        store.drop_before(later);
        flush(&mut store);
        assert!(!open(&directory).damaged(), "byte {offset}");
    }
}

#[test]
fn a_missing_segment_is_damage() {
    let directory = MemoryDirectory::default();
    fill(&mut open(&directory), 20, 10_000);
    for name in [FIRST_SEGMENT, "0000000002.log"] {
        let directory = directory.copy();
        directory.remove(name).unwrap();
        assert!(open(&directory).damaged(), "{name}");
        forget_header_copies(&directory);
        assert!(open(&directory).damaged(), "{name}");
    }
}

#[test]
fn a_missing_last_segment_is_damage_at_every_start() {
    let directory = MemoryDirectory::default();
    let written = fill(&mut open(&directory), 20, 10_000);
    directory.forget("0000000003.log").unwrap();
    let mut store = open(&directory);
    let (gaps, last) = (store.take_damage().gaps, written.keys().last().unwrap());
    assert!(gaps[0].contains(last) && contents(&mut store).len() == 16);
    assert!(fill(&mut store, 1, 8).keys().all(|later| later > last));
    assert_eq!(open(&directory).take_damage().gaps, gaps);
}

#[test]
fn a_last_segment_that_is_cut_off_anywhere_is_damage_at_every_start() {
    for (count, length, cut) in [(20, 1_008, 32), (20, 1_008, 4_096), (20, 1_008, 32 + 19 * 1_024), (1, 99_999, 65_536)]
    {
        let folder = tempfile::tempdir().unwrap();
        let open = || Store::open(folder.path(), Durability::Synced).unwrap();
        let (&last, _) = fill(&mut open(), count, length).last_key_value().unwrap();
        assert!(!open().damaged());
        std::fs::File::options().write(true).open(folder.path().join(FIRST_SEGMENT)).unwrap().set_len(cut).unwrap();
        let mut store = open();
        let gaps = store.take_damage().gaps;
        assert!(gaps.len() == 1 && gaps[0].contains(&last), "{cut}: {gaps:x?}");
        assert!(fill(&mut store, 1, 8).keys().all(|&later| later > last));
        drop(store);
        assert_eq!(open().take_damage().gaps, gaps);
    }
}

#[test]
fn a_copy_without_a_size_still_shows_a_missing_segment() {
    let directory = MemoryDirectory::default();
    fill(&mut open(&directory), 1, 3);
    let name = &directory.list().unwrap()[0];
    directory.rename(name, &name.replace("-4096.", ".")).unwrap();
    assert!(!open(&directory).damaged());
    directory.forget(FIRST_SEGMENT).unwrap();
    assert!(open(&directory).damaged());
}

#[test]
fn a_bad_first_page_takes_only_its_own_records() {
    let (directory, other) = (MemoryDirectory::default(), MemoryDirectory::default());
    let mut running = open(&directory);
    let written = fill(&mut running, 20, 1_008);
    other.salt();
    fill(&mut open(&other), 20, 1_008);
    let stale = other.read(FIRST_SEGMENT).unwrap();
    let beyond: BTreeMap<_, _> = written.into_iter().skip(4).collect();
    for page in [&[0; 4_096], &stale[..4_096], &stale[4_096..8_192]] {
        directory.tamper(FIRST_SEGMENT, |bytes| bytes[..4_096].copy_from_slice(page)).unwrap();
        let mut store = open(&directory.copy());
        assert_eq!(contents(&mut store), beyond);
        let mut found = [store.take_damage().gaps, scrub(&mut running).gaps];
        found.iter_mut().for_each(|gaps| gaps.sort_by_key(|gap| gap.start));
        assert_eq!((&found[0], &found[0][1].end), (&found[1], beyond.keys().next().unwrap()));
    }
    directory.spoil_sector(FIRST_SEGMENT, 0).unwrap();
    assert_eq!(contents(&mut open(&directory)), beyond);
}

#[test]
fn damage_takes_only_the_records_that_it_touches() {
    let directory = MemoryDirectory::default();
    let mut store = open(&directory);
    let written = fill(&mut store, 40, 1_008);
    store.close().unwrap();
    let lost = |change: fn(&mut [u8])| {
        let directory = directory.copy();
        directory.tamper(FIRST_SEGMENT, change).unwrap();
        let mut store = open(&directory);
        let (found, gaps) = (contents(&mut store), store.take_damage().gaps);
        let lost: Vec<_> = written.keys().filter(|position| !found.contains_key(position)).collect();
        assert!(!gaps.is_empty() && lost.iter().all(|position| gaps.iter().any(|gap| gap.contains(position))));
        lost.len()
    };
    assert_eq!(lost(|bytes| bytes[2_000] ^= 1), 1);
    assert_eq!(lost(|bytes| bytes[4_096..8_192].fill(0)), 5);
    assert_eq!(lost(|bytes| bytes.copy_within(4_096..8_192, 12_288)), 5);
    assert_eq!(lost(|bytes| bytes[..32].fill(0)), 0);
    forget_header_copies(&directory);
    assert_eq!(lost(|bytes| bytes[25] ^= 1), 0, "one bit of a header is corrected");
}

#[test]
fn a_page_that_cannot_be_read_is_damage_even_at_the_end_of_the_log() {
    let directory = MemoryDirectory::default();
    let written = fill(&mut open(&directory), 20, 1_008);
    for (page, lost) in [(1, 5), (5, 1)] {
        let directory = directory.copy();
        directory.spoil_sector(FIRST_SEGMENT, page * 4_096).unwrap();
        let mut store = open(&directory);
        assert!(store.damaged());
        assert_eq!(contents(&mut store).len(), written.len() - lost);
    }
}

fn scrub(store: &mut Store) -> Damage {
    std::iter::from_fn(|| store.next_scrub()).for_each(|scrub| _ = scrub.run());
    store.take_damage()
}

#[test]
fn the_scrub_finds_a_stale_header_of_the_same_number() {
    // A start corrects one wrong bit, and then has the stale salt too.
    for flip in [0, 1] {
        let (directory, other) = (MemoryDirectory::default(), MemoryDirectory::default());
        let mut store = open(&directory);
        let written = fill(&mut store, 30, 10_000);
        forget_header_copies(&directory);
        other.salt();
        fill(&mut open(&other), 1, 8);
        let mut stale = other.read(FIRST_SEGMENT).unwrap()[..32].to_vec();
        stale[0] ^= flip;
        directory.tamper(FIRST_SEGMENT, |bytes| bytes[..32].copy_from_slice(&stale)).unwrap();
        let (left, gaps) = (contents(&mut open(&directory.copy())), scrub(&mut store).gaps);
        assert!(left.len() < written.len());
        for position in written.keys().filter(|position| !left.contains_key(position)) {
            assert!(gaps.iter().any(|gap| gap.contains(position)), "{flip}: {position:x} isn't in {gaps:x?}");
        }
    }
}

#[test]
fn the_scrub_finds_what_the_next_start_would() {
    let (directory, hash) = (MemoryDirectory::default(), Hash::of_bulk(b"piece"));
    let mut store = open(&directory);
    store.put_piece(hash, "piece".into());
    fill(&mut store, 30, 10_000);
    store.append("not yet written".into());
    assert_eq!(scrub(&mut store), Damage::default());
    directory.tamper(FIRST_SEGMENT, |bytes| bytes[100] ^= 1).unwrap();
    directory.forget("0000000002.log").unwrap();
    directory.tamper(&format!("{hash}.piece"), |bytes| bytes[0] ^= 1).unwrap();
    let gaps = open(&directory.copy()).take_damage().gaps;
    let gap = gaps[1].clone();
    assert_eq!((gaps.len(), scrub(&mut store)), (2, Damage { gaps, pieces: vec![hash] }));

    // A gap doesn't grow when the segments before it are dropped.
    let floor = gap.end - 8;
    store.drop_before(floor);
    flush(&mut store);
    assert_eq!(open(&directory.copy()).take_damage().gaps[0], floor..gap.end);

    // A file that is gone can still be dropped.
    let (&last, _) = fill(&mut store, 1, 8).first_key_value().unwrap();
    store.drop_before(last);
    flush(&mut store);
    assert_eq!(scrub(&mut store), Damage::default());
}

#[test]
fn the_scrub_reaches_the_pieces_of_a_log_that_outruns_it() {
    let (directory, hash) = (MemoryDirectory::default(), Hash::of_bulk(b"piece"));
    let mut store = open(&directory);
    store.put_piece(hash, "piece".into());
    fill(&mut store, 1, 8);
    directory.tamper(&format!("{hash}.piece"), |bytes| bytes[0] ^= 1).unwrap();
    for _ in 0..2 {
        store.next_scrub().unwrap().run();
        fill(&mut store, 1, 1 << 20);
    }
    assert_eq!(store.take_damage().pieces, [hash]);
}

#[test]
fn a_snapshot_writes_again_a_piece_that_was_damaged_or_lost_since_the_last() {
    let (directory, hash) = (MemoryDirectory::default(), Hash::of_bulk(b"piece"));
    let (mut store, name) = (open(&directory), format!("{hash}.piece"));
    store.pieces().put(hash, b"piece").unwrap();
    for lose in [false, true] {
        if lose { directory.forget(&name) } else { directory.tamper(&name, |bytes| bytes[0] ^= 1) }.unwrap();
        store.pieces().put(hash, b"piece").unwrap();
        assert_eq!((directory.read(&name).unwrap(), store.take_damage().pieces), ("piece".into(), vec![hash]));
    }
}

#[test]
fn a_piece_that_went_wrong_in_memory_is_reported_and_never_replaces_its_sound_copy() {
    let (mut store, hash) = (open(&MemoryDirectory::default()), Hash::of_bulk(b"piece"));
    store.pieces().put(hash, b"piece").unwrap();
    assert!(matches!(store.pieces().put(hash, b"piecd"), Err(StoreError::WrongMemory { .. })));
    assert_eq!((store.piece(&hash).unwrap(), store.take_damage()), ("piece".into(), Damage::default()));
}

#[test]
fn the_format_is_pinned_and_another_version_is_refused() {
    let directory = MemoryDirectory::default();
    fill(&mut open(&directory), 1, 3);
    assert_eq!(directory.list().unwrap(), ["0000000001-000000000000000001000000d9a4da1f-4096.header", FIRST_SEGMENT]);
    let change = |bytes: &mut [u8]| {
        let text: String = bytes[..56].iter().map(|byte| format!("{byte:02x}")).collect();
        assert_eq!(&text[..64], "4348494d454c4f470100000001000000000000000000000001000000d9a4da1f");
        assert_eq!(&text[64..], "3bf90219010300002000000090ae4324001f3e0000000000");
        bytes[8] = 2;
        let checksum = crc32c::crc32c(&bytes[..28]);
        bytes[28..32].copy_from_slice(&checksum.to_le_bytes());
    };
    directory.tamper(FIRST_SEGMENT, change).unwrap();
    let opened = Store::open_in(Arc::new(directory), Durability::Synced);
    assert!(matches!(opened, Err(StoreError::Format { found: 2, .. })));
}

#[test]
fn a_full_disk_is_final_and_loses_nothing() {
    let directory = MemoryDirectory::default();
    let mut store = open(&directory);
    let written = fill(&mut store, 3, 100);
    directory.fail_after(0, ErrorKind::StorageFull);
    store.append("too much".into());
    assert!(matches!(store.take_job().unwrap().run(), Err(StoreError::Full { .. })));
    directory.stop_failing();
    store.append("later".into());
    assert!(store.take_job().is_none() && store.completed() < store.ticket());
    assert_eq!(contents(&mut open(&directory)), written);
}

#[test]
fn dropped_segments_are_used_again() {
    let directory = MemoryDirectory::default();
    let mut store = open(&directory);
    for _ in 0..8 {
        let (&last, _) = fill(&mut store, 5, 2 << 20).last_key_value().unwrap();
        store.drop_before(last);
    }
    flush(&mut store);
    let count = |suffix| directory.list().unwrap().iter().filter(|name| name.ends_with(suffix)).count();
    assert!(count("") - count(".header") <= 5 && count(".header") == count(".log"));
    assert_eq!(open(&directory).recovered().len(), 1);
}

#[test]
fn pieces_are_dropped_after_the_sync_unless_put_again_and_are_repaired() {
    let directory = MemoryDirectory::default();
    let mut store = open(&directory);
    let [kept, dropped, reused] = [b"a", b"b", b"c"].map(|piece| {
        store.pieces().put(Hash::of_bulk(piece), piece).unwrap();
        Hash::of_bulk(piece)
    });
    store.pieces().sync().unwrap();
    store.keep_pieces(BTreeSet::from([kept]));
    store.pieces().put(reused, b"c").unwrap();
    assert!(open(&directory.copy()).has_piece(&dropped));
    flush(&mut store);
    assert_eq!([kept, dropped, reused].map(|hash| open(&directory).has_piece(&hash)), [true, false, true]);

    directory.tamper(&format!("{kept}.piece"), |bytes| bytes[0] ^= 1).unwrap();
    assert!(store.piece(&kept).is_none() && !store.has_piece(&kept));
    store.put_piece(kept, "a".into());
    flush(&mut store);
    assert_eq!(open(&directory).piece(&kept).unwrap(), "a");

    // Damage from before the start is repaired by a put, though nobody has read the piece.
    directory.tamper(&format!("{kept}.piece"), |bytes| bytes[0] ^= 1).unwrap();
    let mut store = open(&directory);
    store.pieces().put(kept, b"a").unwrap();
    assert_eq!(store.piece(&kept).unwrap(), "a");
}

#[test]
fn a_repaired_piece_is_read_from_its_new_file() {
    let (directory, hash) = (MemoryDirectory::default(), Hash::of_bulk(b"ab"));
    let mut store = open(&directory);
    store.pieces().put(hash, b"ab").unwrap();
    directory.tamper(&format!("{hash}.piece"), |bytes| bytes[1] ^= 1).unwrap();
    assert_eq!(store.pieces().read(&hash, 0, 1).unwrap(), b"a");
    assert!(store.piece(&hash).is_none());
    store.pieces().put(hash, b"ab").unwrap();
    assert_eq!(store.pieces().read(&hash, 1, 1).unwrap(), b"b");
}

#[test]
fn pieces_of_any_length_come_back_from_a_real_disk_in_order_up_to_a_damaged_one() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = Store::open(directory.path(), Durability::Synced).unwrap();
    let lengths = [1, 4_095, 4_096, 4_097, 128 << 10, 300_001].into_iter().chain(10..80);
    let pieces: Vec<Bytes> = lengths.enumerate().map(|(number, length)| record(number, length)).collect();
    let hashes: Vec<Hash> = pieces.iter().map(|piece| Hash::of_bulk(piece)).collect();
    hashes.iter().zip(&pieces).for_each(|(hash, piece)| store.put_piece(*hash, piece.clone()));
    assert!(store.pieces_in_order(&hashes).eq(pieces.iter().cloned()));
    store.close().unwrap();

    std::fs::write(directory.path().join(format!("{}.piece", hashes[70])), "damaged").unwrap();
    let mut store = Store::open(directory.path(), Durability::Synced).unwrap();
    assert!(store.pieces_in_order(&hashes).eq(pieces[..70].iter().cloned()));
}

#[test]
fn a_piece_that_is_wanted_again_outlives_the_litter_that_names_it() {
    let directory = MemoryDirectory::default();
    let mut store = open(&directory);
    let [wanted, unwanted] = [1, 2].map(|number| record(number, 100));
    [&wanted, &unwanted].into_iter().for_each(|piece| store.put_piece(Hash::of_bulk(piece), piece.clone()));
    store.take_job().unwrap().run().unwrap();
    store.keep_pieces(BTreeSet::new());
    let litter = store.take_job().unwrap().write().unwrap().unwrap();
    store.pieces().put(Hash::of_bulk(&wanted), &wanted).unwrap();
    litter.clear().unwrap();
    assert_eq!([&wanted, &unwanted].map(|piece| store.piece(&Hash::of_bulk(piece))), [Some(wanted), None]);
}

#[derive(Debug, Clone)]
enum Step {
    Append(usize),
    Flush,
    Drop(usize),
    /// The job stops after this many operations. With a seed, the power goes too.
    Crash(usize, Option<u64>),
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        4 => (0..600usize).prop_map(Step::Append),
        2 => (0..40_000usize).prop_map(Step::Append),
        3 => Just(Step::Flush),
        1 => (0..4usize).prop_map(Step::Drop),
        2 => (0..14usize, any::<Option<u64>>()).prop_map(|(operations, seed)| Step::Crash(operations, seed)),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn crashes_leave_a_prefix_with_all_that_was_synced(steps in prop::collection::vec(step(), 1..60), lazy: bool) {
        let directory = MemoryDirectory::default();
        let durability = if lazy { Durability::Lazy } else { Durability::Synced };
        let open = || Store::open_in(Arc::new(directory.clone()), durability).unwrap();
        let (mut store, mut written, mut synced, mut floor) = (open(), BTreeMap::new(), 0, 0);
        for (number, step) in steps.into_iter().enumerate() {
            match step {
                Step::Append(length) => {
                    let body = record(number, length);
                    store.put_piece(Hash::of_bulk(&body), body.clone());
                    let position = store.append(body.clone());
                    prop_assert!(written.keys().all(|&earlier| earlier < position));
                    written.insert(position, body);
                }
                Step::Flush => {
                    prop_assert!(store.take_job().is_none_or(|job| job.run().is_ok()));
                    synced = if lazy { synced } else { written.keys().last().copied().unwrap_or(0) };
                }
                Step::Drop(kept) => {
                    floor = floor.max(written.keys().rev().nth(kept).copied().unwrap_or(0));
                    store.drop_before(floor);
                }
                Step::Crash(operations, seed) => {
                    directory.fail_after(operations, ErrorKind::Other);
                    let _ = store.take_job().map(|job| job.run());
                    if let Some(mut bits) = seed {
                        directory.lose_power(|| { bits = bits.rotate_left(1); bits & 3 != 0 });
                    }
                    directory.stop_failing();
                    store = open();
                    let found = contents(&mut store);
                    prop_assert!(!store.damaged());
                    let headless = directory.copy();
                    for &position in found.keys() {
                        headless.tamper(&place_of(position).0, |bytes| bytes[..32].fill(0)).unwrap();
                    }
                    let mut headless = Store::open_in(Arc::new(headless), durability).unwrap();
                    prop_assert_eq!(&contents(&mut headless), &found);
                    prop_assert!(found.iter().all(|(position, body)| written.get(position) == Some(body)));
                    prop_assert!(found.values().all(|body| store.piece(&Hash::of_bulk(body)).is_some()));
                    synced = synced.max(found.keys().last().copied().unwrap_or(0));
                    prop_assert!(written.keys().all(|p| !(floor..=synced).contains(p) || found.contains_key(p)));
                    written = found;
                }
            }
        }
    }

    #[test]
    fn a_scrambled_log_gives_only_true_records(changes in prop::collection::vec((0..3632usize, any::<u8>()), 1..40)) {
        let directory = MemoryDirectory::default();
        let mut store = open(&directory);
        let written = fill(&mut store, 30, 100);
        store.close().unwrap();
        directory.tamper(FIRST_SEGMENT, |bytes| changes.iter().for_each(|&(at, byte)| bytes[at] = byte)).unwrap();
        let mut store = open(&directory);
        let found = contents(&mut store);
        prop_assert!(found.iter().all(|(position, body)| written.get(position) == Some(body)));
        prop_assert!(found == written || store.damaged());
    }
}

#[test]
fn a_store_in_use_can_be_read_and_is_left_as_it_was() {
    let folder = tempfile::tempdir().unwrap();
    let mut owner = Store::open(folder.path(), Durability::Synced).unwrap();
    let position = owner.append("a block".into());
    owner.take_job().unwrap().run().unwrap();
    let half_written = folder.path().join("0.tmp");
    std::fs::write(&half_written, "a piece").unwrap();

    let mut reader = Store::open_read_only(folder.path()).unwrap();
    assert_eq!((reader.recovered(), reader.read(position)), (vec![position], Some("a block".into())));
    reader.append("another".into());
    assert!(reader.close().is_err() && half_written.exists());
}

fn redo(journal: &MemoryDirectory, folders: &[MemoryDirectory]) -> Result<(), StoreError> {
    let redo = Redo::read(open(journal))?;
    assert!(!redo.may_lack_any);
    (0..folders.len()).try_for_each(|name| redo.apply(&name.to_string(), Arc::new(folders[name].clone())))
}

#[test]
fn one_sync_of_a_journal_completes_new_logs_that_have_no_file_yet() {
    let (disk, folders) = (MemoryDirectory::default(), [(); 3].map(|()| MemoryDirectory::default()));
    let (mut journal, mut stores) = (Journal::open_in(Arc::new(disk.clone())).unwrap(), folders.each_ref().map(open));
    journal.take_job().unwrap().run().unwrap();
    for (name, store) in stores.iter_mut().enumerate() {
        store.append(record(name, 100));
        assert!(journal.cover(&name.to_string(), store) && store.completed() < store.ticket());
    }
    // A write and a sync.
    disk.fail_after(2, ErrorKind::Other);
    journal.take_job().unwrap().run().unwrap();
    assert!(stores.iter().all(|store| store.completed() == store.ticket()));
    assert!(folders.iter().all(|folder| folder.list().unwrap().is_empty()));

    disk.stop_failing();
    redo(&disk, &folders).unwrap();
    for (name, folder) in folders.iter().enumerate() {
        assert!(contents(&mut open(folder)).into_values().eq([record(name, 100)]));
    }
}

#[test]
fn a_journal_hides_no_loss_of_its_own_or_of_a_store() {
    let (disk, folder) = (MemoryDirectory::default(), MemoryDirectory::default());
    let (mut journal, mut store) = (Journal::open_in(Arc::new(disk.clone())).unwrap(), open(&folder));
    fill(&mut store, 1, 100);
    let old = folder.copy();
    fill(&mut store, 1, 100);
    for number in 0..2 {
        store.append(record(number, 100));
        assert!(journal.cover("0", &mut store));
        journal.take_job().unwrap().run().unwrap();
    }
    for (folder, is_damaged) in [(folder, false), (old, true), (MemoryDirectory::default(), true)] {
        redo(&disk, std::slice::from_ref(&folder)).unwrap();
        assert_eq!(open(&folder).damaged(), is_damaged);
    }
    disk.remove(FIRST_SEGMENT).unwrap();
    assert!(Redo::read(open(&disk)).unwrap().may_lack_any);

    store.put_piece(Hash::of_bulk(b"piece"), "piece".into());
    assert!(!journal.cover("0", &mut store), "a later record would be durable before the piece");
}

#[test]
fn a_bad_bit_anywhere_in_a_journal_damages_at_most_one_log_and_no_loss_is_silent() {
    let (disk, folders) = (MemoryDirectory::default(), [(); 4].map(|()| MemoryDirectory::default()));
    let (mut journal, mut stores) = (Journal::open_in(Arc::new(disk.clone())).unwrap(), folders.each_ref().map(open));
    fill(&mut stores[0], 1, 40);
    let (mut counts, mut last_job) = ([1, 0, 0, 0], 0);
    for name in [0, 1, 0, 2, 3] {
        // Damage to the last job looks like a torn write, in any log.
        disk.tamper(FIRST_SEGMENT, |bytes| last_job = bytes.iter().rposition(|&byte| byte > 0).unwrap_or(0)).ok();
        stores[name].append(record(name, 40));
        counts[name] += 1;
        assert!(journal.cover(&name.to_string(), &mut stores[name]));
        journal.take_job().unwrap().run().unwrap();
    }
    let mut harmed = BTreeSet::new();
    for at in (12..last_job).step_by(4) {
        let (disk, folders) = (disk.copy(), folders.each_ref().map(MemoryDirectory::copy));
        disk.tamper(FIRST_SEGMENT, |bytes| bytes[at] ^= 1).unwrap();
        (0..2).for_each(|_| redo(&disk, &folders).unwrap());
        let mut after = folders.each_ref().map(open);
        let lacking = Vec::from_iter((0..4).filter(|&name| contents(&mut after[name]).len() < counts[name]));
        assert_eq!(Vec::from_iter((0..4).filter(|&name| after[name].damaged())), lacking, "byte {at}");
        assert!(lacking.len() <= 1);
        harmed.extend(lacking);
    }
    assert_eq!(Vec::from_iter(harmed), [0, 1, 2]);
}

proptest! {
    #[test]
    fn what_a_journal_completed_survives_power_losses_also_while_it_is_redone(
        steps in prop::collection::vec((0..2_usize, 0..9_u8, 0..20_000_usize), 1..80),
        survivals in prop::collection::vec(any::<bool>(), 1..40),
        (last_ops, redo_ops) in (0..12_usize, 0..20_usize),
    ) {
        let (disk, folders) = (MemoryDirectory::default(), [(); 2].map(|()| MemoryDirectory::default()));
        let (mut journal, mut stores) = (Journal::open_in(Arc::new(disk.clone())).unwrap(), folders.each_ref().map(open));
        let (mut appended, mut jobs) = ([(); 2].map(|()| BTreeMap::new()), [None, None]);
        for (number, (name, step, length)) in steps.into_iter().enumerate() {
            let (store, job) = (&mut stores[name], &mut jobs[name]);
            match step {
                0..3 => drop(appended[name].insert(store.append(record(number, length)), record(number, length))),
                3 | 4 => drop(journal.cover(&name.to_string(), store)),
                5 => drop((journal.trim(), journal.take_job().map(|job| job.run().unwrap()))),
                6 => *job = job.take().or_else(|| store.rest()),
                7 => drop(job.take().map(|job| job.run().unwrap())),
                _ => if let Some(&last) = appended[name].keys().last() {
                    store.drop_before(last);
                    appended[name] = appended[name].split_off(&last);
                },
            }
        }
        let mut survivals = survivals.into_iter().cycle();
        let mut lose_power = || {
            for folder in folders.iter().chain([&disk]) {
                folder.lose_power(|| survivals.next().unwrap());
                folder.stop_failing();
            }
        };
        folders.iter().for_each(|folder| folder.fail_after(last_ops, ErrorKind::Other));
        jobs.into_iter().flatten().for_each(|job| drop(job.run()));
        lose_power();
        folders.iter().for_each(|folder| folder.fail_after(redo_ops, ErrorKind::Other));
        let _ = redo(&disk, &folders);
        lose_power();
        redo(&disk, &folders).unwrap();
        lose_power();
        for name in 0..2 {
            let mut after = open(&folders[name]);
            let found = contents(&mut after);
            prop_assert!(!after.damaged());
            for (position, body) in appended[name].iter().filter(|(position, _)| stores[name].is_durable(**position)) {
                prop_assert!(found.get(position) == Some(body));
            }
        }
    }
}
