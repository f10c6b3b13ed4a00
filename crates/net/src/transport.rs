//! The part of the transport that a process's endpoints share.

use std::collections::BTreeMap;
use std::io;
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, SystemTime};

use chimera_types::{Hash, Network, PartitionId, Secret};

use crate::knocks::Knocks;
use crate::listener::Listener;
use crate::mailbox::Mailbox;
use crate::{Conditions, Endpoint, IDLE_TIME_DEFAULT, Trunk};

/// This program's version.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");
const CONDITIONS_POLL_PERIOD: Duration = Duration::from_millis(100);

pub struct Settings {
    pub network: Hash,
    pub secret: Secret,
    /// What peers are told of this program.
    pub version: String,
    /// A [`Conditions`] file to obey, and to watch for changes.
    pub conditions: Option<PathBuf>,
    /// A connection that carries nothing for this long is closed, if either side can dial the other again.
    pub idle_time: Duration,
}

impl Settings {
    pub fn new(network: Hash, secret: Secret) -> Settings {
        Settings { network, secret, version: VERSION.into(), conditions: None, idle_time: IDLE_TIME_DEFAULT }
    }
}

pub(crate) struct Shared {
    pub settings: Settings,
    state: Mutex<State>,
    pub knocks: Knocks,
}

#[derive(Default)]
pub(crate) struct State {
    pub mailboxes: BTreeMap<Trunk, Mailbox>,
    pub conditions: Arc<Conditions>,
    pub listening: bool,
}

impl Shared {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Makes a process's endpoints, and accepts connections for them.
#[derive(Clone)]
pub struct Transport(Arc<Shared>);

impl Transport {
    pub fn new(settings: Settings) -> io::Result<Transport> {
        let shared = Arc::new(Shared { settings, state: Mutex::default(), knocks: Knocks::default() });
        if let Some(path) = shared.settings.conditions.clone() {
            let version = version_of(&path);
            shared.state().conditions = Arc::new(Conditions::read(&path)?);
            let shared = Arc::downgrade(&shared);
            std::thread::Builder::new().name("conditions".into()).spawn(move || watch(&shared, &path, version))?;
        }
        Ok(Transport(shared))
    }

    /// The endpoint of a trunk. There is one at a time.
    pub fn endpoint(&self, trunk: Trunk) -> io::Result<Endpoint> {
        Endpoint::new(self.0.clone(), trunk, None)
    }

    /// An endpoint for somebody who deals with just one partition. It adds and removes any tags itself.
    pub fn endpoint_for(&self, network: &Network, partition: PartitionId) -> io::Result<Endpoint> {
        let trunk = Trunk::of(network, partition);
        Endpoint::new(self.0.clone(), trunk, (trunk == Trunk::Common).then_some(partition))
    }

    /// Accepts connections until the result is dropped, and datagrams on the UDP port of the same number. When one names a trunk that has no endpoint, `dormant`
    /// gets the chance to make one. Nobody has been authenticated by then.
    pub fn listen(&self, listener: TcpListener, dormant: impl Fn(Trunk) + Send + 'static) -> io::Result<Listener> {
        self.0.state().listening = true;
        Listener::start(self.0.clone(), listener, Box::new(dormant))
    }
}

type Version = Option<(u64, SystemTime)>;

fn version_of(path: &Path) -> Version {
    let metadata = std::fs::metadata(path).ok()?;
    Some((metadata.ino(), metadata.modified().ok()?))
}

fn watch(shared: &Weak<Shared>, path: &Path, mut seen: Version) {
    loop {
        std::thread::sleep(CONDITIONS_POLL_PERIOD);
        let Some(shared) = shared.upgrade() else { return };
        let version = version_of(path);
        if std::mem::replace(&mut seen, version) == version {
            continue;
        }
        match Conditions::read(path) {
            Ok(conditions) => {
                tracing::info!(cut = ?conditions.cut, "the network conditions changed");
                let mut state = shared.state();
                state.conditions = Arc::new(conditions);
                state.mailboxes.values().for_each(Mailbox::wake);
            }
            Err(error) => tracing::warn!(%error, "keeping the old network conditions"),
        }
    }
}
