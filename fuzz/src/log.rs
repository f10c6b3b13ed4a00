//! The log reader, on files that were damaged at random or forged with right checksums.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use chimera_store::{Directory, Durability, MemoryDirectory, Store};
use chimera_types::{Disk, Position};

use self::format::{Frame, Header, Kind};
use crate::tape::Tape;

#[allow(dead_code, reason = "the store uses the rest")]
#[path = "../../crates/store/src/format.rs"]
mod format;

const STARTS_MAX: usize = 6;

pub fn log(input: &[u8]) {
    let (tape, directory) = (&mut Tape(input), MemoryDirectory::default());
    let (mut written, mut forged) = (BTreeMap::<Position, Bytes>::new(), false);
    for _ in 0..STARTS_MAX {
        let Ok(mut store) = Store::open_in(Arc::new(directory.clone()), Durability::Synced) else {
            return assert!(forged, "damage must not keep a validator from starting");
        };
        let found: BTreeMap<_, _> = store.recovered().into_iter().map(|at| (at, store.read(at))).collect();
        if !forged {
            let kept: BTreeMap<_, _> = found.into_iter().map(|(at, record)| (at, record.unwrap())).collect();
            assert!(kept.iter().all(|(at, record)| written.get(at) == Some(record)), "a record was made up");
            assert!(store.damaged() || kept == written, "a synced record was lost in silence");
            written = kept;
        }
        if tape.is_over() {
            return;
        }
        for _ in 0..1 + tape.below(4) {
            let record = Bytes::copy_from_slice(tape.bytes(24));
            written.insert(store.append(record.clone()), record);
            store.take_job().unwrap().run().unwrap();
        }
        store.close().unwrap();
        let names = directory.list().unwrap();
        let name = tape.pick(&names);
        directory.tamper(&name, |file| forged |= tamper(&name, file, &written, tape)).unwrap();
    }
}

/// Returns whether it forged a checksum. It spares the log's last frame, whose loss nothing could show.
fn tamper(name: &str, file: &mut [u8], written: &BTreeMap<Position, Bytes>, tape: &mut Tape) -> bool {
    let Some(number) = format::segment_named(name) else { return false };
    let Ok(header) = Header::decode(number, file) else { return false };
    let here: Vec<_> = written.keys().copied().filter(|&at| format::segment_of(at) == number).collect();
    let Some(&last) = here.last() else { return false };
    let end = format::offset_of(last) + format::framed_bytes(written[&last].len());
    let (at, new, forged) = match tape.below(5) {
        0 => (0, Header { previous_end: tape.number(header.previous_end), ..header }.encode(), true),
        1 => {
            let (at, body) = (tape.pick(&here), tape.number(last).to_le_bytes());
            let mut frame = Frame::of(tape.pick(&[Kind::Record, Kind::Floor]), &body, tape.number(32) as usize);
            frame.length = tape.number(8) as usize;
            (format::offset_of(at), [&frame.encode(header.salt, at)[..], &body].concat(), true)
        }
        2 => (tape.below(end), vec![0; tape.below(64)], false),
        _ => (tape.below(end), tape.bytes(8).to_vec(), false),
    };
    file[at..end].iter_mut().zip(new).for_each(|(old, new)| *old = new);
    forged
}
