//! Many stores in a process that may open few files. The limit is the whole process's, so this file has one test.

use std::sync::Arc;

use chimera_store::{Durability, OsDirectory, Store};
use chimera_types::{Disk, Hash, PieceStore};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[test]
fn more_stores_can_be_in_use_than_the_process_may_open_files() {
    let folder = tempfile::tempdir().unwrap();
    setrlimit(Resource::Nofile, Rlimit { current: Some(32), ..getrlimit(Resource::Nofile) }).unwrap();
    let (mut stores, piece) = (Vec::new(), Hash::of_bulk(b"piece"));
    for (number, durability) in (0..40).zip([Durability::Synced, Durability::Lazy].into_iter().cycle()) {
        let directory = OsDirectory::in_locked(&folder.path().join(number.to_string())).unwrap();
        let mut store = Store::open_in(Arc::new(directory), durability).unwrap();
        store.put_piece(piece, "piece".into());
        let positions = ["first", "second"].map(|record| {
            let position = store.append(record.into());
            store.take_job().unwrap().run().map(|_| position).unwrap()
        });
        assert_eq!(store.read(positions[0]).unwrap(), "first");
        assert_eq!(store.pieces().read(&piece, 0, 5).unwrap(), b"piece");
        stores.push(store);
    }
}
