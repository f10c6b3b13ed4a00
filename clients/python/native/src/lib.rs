//! `chimera_client._native`. The client's thread never takes the interpreter's lock: it leaves replies in an inbox.

use std::cell::Cell;
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::Duration;

use chimera_binding::{Failure, Paused, Reply};
use pyo3::prelude::*;

pyo3::create_exception!(_native, NativeError, pyo3::exceptions::PyException, "Its arguments are a kind and a message.");

fn raise(Failure { kind, message }: Failure) -> PyErr {
    NativeError::new_err((kind, message))
}

thread_local! {
    static PAUSED: Cell<Option<Paused>> = const { Cell::new(None) };
}

/// Keeps every client's threads away from their locks until this thread calls `resume`.
#[pyfunction]
fn pause(py: Python) {
    py.detach(|| PAUSED.set(Some(chimera_binding::pause())));
}

#[pyfunction]
fn resume() {
    PAUSED.take();
}

#[pyfunction]
fn reconcile(py: Python, statement: &str, changes: &str, earlier: Option<&str>, own_feed: bool) -> PyResult<()> {
    py.detach(|| chimera_binding::reconcile(statement, changes, earlier, own_feed)).map_err(raise)
}

/// Each call lets go of the interpreter, since it may wait for a thread that is forking.
#[pyclass(frozen)]
struct Knowledge(chimera_binding::Knowledge);

#[pymethods]
impl Knowledge {
    #[new]
    fn new(py: Python, genesis: &str) -> PyResult<Knowledge> {
        py.detach(|| chimera_binding::Knowledge::new(genesis)).map(Knowledge).map_err(raise)
    }

    fn adopt(&self, py: Python, sets: &str) -> PyResult<()> {
        py.detach(|| self.0.adopt(sets)).map_err(raise)
    }

    fn accept(&self, py: Python, charter: &str) -> PyResult<()> {
        py.detach(|| self.0.accept(charter)).map_err(raise)
    }

    fn trust(&self, py: Python, checkpoint: &str) -> PyResult<()> {
        py.detach(|| self.0.trust(checkpoint)).map_err(raise)
    }

    fn checkpoint(&self, py: Python) -> PyResult<String> {
        py.detach(|| self.0.checkpoint()).map_err(raise)
    }

    fn verify(&self, py: Python, outcome: &str, op: Option<&str>, account: Option<&str>) -> PyResult<String> {
        py.detach(|| self.0.verify(outcome, op, account)).map_err(raise)
    }

    fn note(&self, py: Python, token: String) {
        py.detach(|| self.0.note(token));
    }

    fn latest(&self, py: Python, partition: &str) -> Option<String> {
        py.detach(|| self.0.latest(partition))
    }
}

#[pyclass(frozen)]
struct Signer(chimera_binding::Signer);

#[pymethods]
impl Signer {
    #[new]
    fn new(knowledge: &Knowledge, secret: &str) -> PyResult<Signer> {
        chimera_binding::Signer::new(&knowledge.0, secret).map(Signer).map_err(raise)
    }

    fn identity(&self) -> String {
        self.0.identity()
    }

    fn sign(&self, py: Python, quote: &str) -> PyResult<String> {
        py.detach(|| self.0.sign(quote)).map_err(raise)
    }
}

/// Replies, each with the number of its call.
#[pyclass(frozen)]
struct Inbox {
    sender: mpsc::Sender<(u64, Reply)>,
    receiver: Mutex<mpsc::Receiver<(u64, Reply)>>,
    bell: Option<Arc<Bell>>,
}

/// A socket that is readable while there may be replies, for an event loop to watch.
struct Bell {
    rung: UnixStream,
    heard: UnixStream,
}

impl Bell {
    fn new() -> std::io::Result<Arc<Bell>> {
        let (rung, heard) = UnixStream::pair()?;
        [&rung, &heard].into_iter().try_for_each(|end| end.set_nonblocking(true))?;
        Ok(Arc::new(Bell { rung, heard }))
    }

    fn ring(&self) {
        // A full socket is readable already.
        let _ = (&self.rung).write(&[0]);
    }

    fn silence(&self) {
        let _ = (&self.heard).read_to_end(&mut Vec::new());
    }
}

#[pymethods]
impl Inbox {
    #[new]
    #[pyo3(signature = (has_bell = false))]
    fn new(has_bell: bool) -> PyResult<Inbox> {
        let (sender, receiver) = mpsc::channel();
        Ok(Inbox { sender, receiver: Mutex::new(receiver), bell: has_bell.then(Bell::new).transpose()? })
    }

    fn fileno(&self) -> RawFd {
        self.bell.as_ref().map_or(-1, |bell| bell.heard.as_raw_fd())
    }

    /// Waits for a reply, and returns all that there are. Each has the kind `ok` and JSON, or a failure's two parts.
    fn take(&self, py: Python, wait_ms: u64) -> Vec<(u64, &'static str, String)> {
        self.bell.iter().for_each(|bell| bell.silence());
        let receiver = || self.receiver.lock().unwrap_or_else(PoisonError::into_inner);
        let first = py.detach(|| receiver().recv_timeout(Duration::from_millis(wait_ms)).ok());
        // More may have come while this thread waited for the interpreter.
        let parts = |(number, reply): (u64, Reply)| match reply {
            Ok(json) => (number, "ok", json),
            Err(Failure { kind, message }) => (number, kind, message),
        };
        first.into_iter().chain(receiver().try_iter()).map(parts).collect()
    }
}

#[pyclass(frozen)]
struct Session(chimera_binding::Session);

#[pymethods]
impl Session {
    #[new]
    fn new(knowledge: &Knowledge, settings: &str) -> PyResult<Session> {
        chimera_binding::Session::new(&knowledge.0, settings).map(Session).map_err(raise)
    }

    fn send(&self, op: String, inbox: &Inbox, number: u64) {
        let (sender, bell) = (inbox.sender.clone(), inbox.bell.clone());
        self.0.send(op, move |reply| {
            drop(sender.send((number, reply)));
            bell.iter().for_each(|bell| bell.ring());
        });
    }
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Inbox, Knowledge, NativeError, Session, Signer, pause, reconcile, resume};
}
