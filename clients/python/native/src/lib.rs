//! `chimera_client._native`. The client's thread never takes the interpreter's lock: it leaves replies in an inbox.

use std::sync::{Mutex, PoisonError, mpsc};
use std::time::Duration;

use chimera_binding::{Failure, Reply};
use pyo3::prelude::*;

pyo3::create_exception!(_native, NativeError, pyo3::exceptions::PyException, "Its arguments are a kind and a message.");

fn raise(Failure { kind, message }: Failure) -> PyErr {
    NativeError::new_err((kind, message))
}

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

    fn trust(&self, py: Python, checkpoint: &str) -> PyResult<()> {
        py.detach(|| self.0.trust(checkpoint)).map_err(raise)
    }

    fn checkpoint(&self) -> PyResult<String> {
        self.0.checkpoint().map_err(raise)
    }

    fn verify(&self, py: Python, outcome: &str, op: Option<&str>, account: Option<&str>) -> PyResult<String> {
        py.detach(|| self.0.verify(outcome, op, account)).map_err(raise)
    }

    fn note(&self, token: String) {
        self.0.note(token);
    }

    fn latest(&self, partition: &str) -> Option<String> {
        self.0.latest(partition)
    }
}

/// Replies, each with the number of its call.
#[pyclass(frozen)]
struct Inbox {
    sender: mpsc::Sender<(u64, Reply)>,
    receiver: Mutex<mpsc::Receiver<(u64, Reply)>>,
}

#[pymethods]
impl Inbox {
    #[new]
    fn new() -> Inbox {
        let (sender, receiver) = mpsc::channel();
        Inbox { sender, receiver: Mutex::new(receiver) }
    }

    /// Waits for a reply, and returns all that there are. Each has the kind `ok` and JSON, or a failure's two parts.
    fn take(&self, py: Python, wait_ms: u64) -> Vec<(u64, &'static str, String)> {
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
        let sender = inbox.sender.clone();
        self.0.send(op, move |reply| drop(sender.send((number, reply))));
    }
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Inbox, Knowledge, NativeError, Session};
}
