//! A process that runs out of file descriptors. The limit is the whole process's, so this file has one test.

use std::time::Duration;

use chimera_store::{Durability, Store, StoreError};
use chimera_types::{Damage, Disk};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[test]
fn a_brief_want_of_descriptors_is_waited_out_and_a_long_one_stops_the_store_without_damage() {
    let (folder, usual) = (tempfile::tempdir().unwrap(), getrlimit(Resource::Nofile));
    let open = || Store::open(folder.path(), Durability::Synced).unwrap();
    let run_out = || setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..usual }).unwrap();
    let restore = move || setrlimit(Resource::Nofile, usual).unwrap();

    let mut store = open();
    let position = store.append("vote".into());
    run_out();
    let relief = std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(100));
        restore();
    });
    store.close().unwrap();
    relief.join().unwrap();

    let mut store = open();
    run_out();
    assert_eq!((store.read(position), store.take_damage()), (None, Damage::default()));
    restore();
    store.append("a vote that rests on that".into());
    assert!(store.check().is_err() && store.take_job().is_none());
    assert!(matches!(store.close(), Err(StoreError::Unavailable { .. })));
    assert_eq!(open().recovered(), [position]);
}
