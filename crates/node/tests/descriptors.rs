//! A process that runs out of file descriptors. The limit is the whole process's, so this file has one test.

use chimera_node::{Existing, PRIVATE, write_file};
use chimera_store::StoreError;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[test]
fn a_file_that_cannot_be_written_for_want_of_descriptors_is_no_failure_of_the_disk() {
    let (folder, usual) = (tempfile::tempdir().unwrap(), getrlimit(Resource::Nofile));
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..usual }).unwrap();
    let written = write_file(&folder.path().join("handover"), b"", PRIVATE, Existing::Replace);
    setrlimit(Resource::Nofile, usual).unwrap();
    let error = StoreError::io(String::new(), "keep a handover", written.unwrap_err().downcast().unwrap());
    assert!(matches!(error, StoreError::Unavailable { .. }), "{error}");
}
