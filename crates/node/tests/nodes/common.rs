//! Real nodes on loopback, with a hook that runs closures on their partitions' threads.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use chimera_inventory::View;
use chimera_node::*;
use chimera_ops::wire::Command;
use chimera_ops::{Author, BatchSigner, Request, TravelerKey};
use chimera_types::*;
use serde_json::{Value, json};

pub const HOTEL: PartitionId = PartitionId::listed(0);
pub const RAIL: PartitionId = PartitionId::listed(1);
pub const BOTH: PartitionId = PartitionId::listed(2);
pub const GATEWAY: u8 = 50;
const ACCOUNT: u8 = 100;
const OPERATOR: u8 = 101;
const PATIENCE: Duration = Duration::from_secs(90);

pub type Task = Box<dyn FnOnce(&mut Replica) + Send>;

pub struct Runner;

impl Hook for Runner {
    type Request = Task;

    fn request(&mut self, replica: &mut Replica, task: Task, _: Now) {
        task(replica);
    }

    fn output(&mut self, _: &mut Replica, _: &Output, _: Now) {}

    fn turn(&mut self, _: &mut Replica, _: Now) {}

    fn deadline(&self) -> Option<Duration> {
        None
    }
}

pub fn secret(number: u8) -> Secret {
    Secret::from_seed([number; 32])
}

#[track_caller]
pub fn eventually(what: &str, mut done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !done() {
        assert!(start.elapsed() < PATIENCE, "never: {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Validators are numbered, and those from [`GATEWAY`] up are gateways.
pub struct Cluster {
    pub nodes: BTreeMap<u8, Node<Task>>,
    pub network: Arc<Network>,
    addresses: BTreeMap<u8, std::net::SocketAddr>,
    pub dir: tempfile::TempDir,
}

impl Cluster {
    /// Sets up the ledgers `hotel` and `rail`, and starts nothing.
    pub fn new(hotel: &[u8], rail: &[u8]) -> Cluster {
        let _ = tracing_subscriber::fmt()
            .with_test_writer()
            .with_ansi(false)
            .with_max_level(tracing::Level::INFO)
            .try_init();
        // On an address of the cluster's own, no other test takes the port of a node that is down.
        let [a, b, ..] = random().unwrap();
        let host = if cfg!(target_os = "linux") { [127, 1 + a % 200, b, 1] } else { [127, 0, 0, 1] };
        let listeners: Vec<_> =
            (0..10).map(|_| TcpListener::bind((std::net::Ipv4Addr::from(host), 0)).unwrap()).collect();
        let addresses = (0..).zip(listeners.iter().map(|listener| listener.local_addr().unwrap())).collect();
        let ledger = |ledger, name: &str, members: &[u8]| {
            let validators = members.iter().map(|&n| Validator { card: card(n, &addresses), weight: 1 }).collect();
            let (id, min_margin) = (SetId { ledger, epoch: 0 }, MIN_MARGIN_DEFAULT);
            Ledger {
                name: name.into(),
                operator: secret(OPERATOR).identity(),
                accounts: [("market".into(), secret(ACCOUNT).identity())].into(),
                set: Arc::new(ValidatorSet { id, validators, min_margin, require_overlap: false }),
            }
        };
        let genesis = Genesis {
            format: GENESIS_FORMAT,
            name: "test".into(),
            ledgers: vec![ledger(0, "hotel", hotel), ledger(1, "rail", rail)],
            partitions: vec![vec![0], vec![1], vec![0, 1]],
            round_trips_ms: BTreeMap::new(),
        };
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("genesis.json"), serde_json::to_vec(&genesis).unwrap()).unwrap();
        Cluster { nodes: BTreeMap::new(), network: Network::new(genesis).unwrap(), addresses, dir }
    }

    /// Starts the validators and one gateway, and stocks the pool `p` of each ledger in the shared partition.
    pub fn running(hotel: &[u8], rail: &[u8]) -> Cluster {
        let mut cluster = Cluster::new(hotel, rail);
        for &number in hotel.iter().chain(rail).collect::<std::collections::BTreeSet<_>>() {
            cluster.start_first(number);
        }
        cluster.start(GATEWAY);
        for ledger in ["hotel", "rail"] {
            cluster.stock(ledger, "p");
        }
        cluster
    }

    pub fn card(&self, number: u8) -> Card {
        card(number, &self.addresses)
    }

    pub fn config(&self, number: u8) -> Config {
        let mut config = Config::new(format!("{number}.key"), "genesis.json", format!("{number}.data"));
        config.listen = self.addresses.get(&number).copied().unwrap_or(config.listen);
        config.ledgers = ["hotel", "rail"].iter().filter(|_| number < GATEWAY).map(|&name| name.into()).collect();
        let config = config.relative_to(self.dir.path());
        if !config.key.exists() {
            write_key(&config.key, &secret(number)).unwrap();
        }
        config
    }

    pub fn start_first(&mut self, number: u8) {
        initialize(&self.config(number)).unwrap();
        self.start(number);
    }

    pub fn start(&mut self, number: u8) {
        self.start_with(number, &self.config(number));
    }

    pub fn start_with(&mut self, number: u8, config: &Config) {
        let accounts = [HOTEL, RAIL, BOTH]
            .map(|partition| (partition, vec![(Author::Account("market".into()), secret(ACCOUNT))]))
            .into();
        let role = if number < GATEWAY { Role::Validator } else { Role::Follower { accounts } };
        self.nodes.insert(number, Node::start(config, role, |_, _| Runner).unwrap());
    }

    pub fn stop(&mut self, number: u8) {
        let handle = self.nodes.remove(&number).unwrap().handle();
        handle.wait().unwrap();
    }

    /// `None` if the node doesn't run the partition.
    pub fn ask<T: Send + 'static>(
        &self,
        number: u8,
        partition: PartitionId,
        question: impl FnOnce(&mut Replica) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = mpsc::channel();
        let task: Task = Box::new(move |replica| _ = reply.send(question(replica)));
        self.nodes[&number].handle().send(partition, task).ok()?;
        answer.recv().ok()
    }

    #[track_caller]
    pub fn wait(&self, number: u8, partition: PartitionId, holds: impl Fn(&Replica) -> bool + Send + Clone + 'static) {
        eventually(&format!("the condition on node {number} in partition {partition}"), || {
            let holds = holds.clone();
            self.ask(number, partition, move |replica| holds(replica)) == Some(true)
        });
    }

    /// Signs operations of one author and partition, and submits them through a node.
    pub fn submit(&self, number: u8, operations: impl IntoIterator<Item = Value>) {
        let operations: Vec<_> = operations.into_iter().map(|json| Request::from_value(json).unwrap().op).collect();
        let (network, first) = (self.network.clone(), &operations[0]);
        let partition = first.partition(&network).unwrap();
        let (author, key) = match first.operator() {
            Some(ledger) => (Author::Operator(network.ledger_named(ledger).unwrap()), OPERATOR),
            None => (Author::Account("market".into()), ACCOUNT),
        };
        let compile = |op: &chimera_ops::Operation| op.compile(&network, TravelerKey([0; 32]).salt(op)).unwrap();
        let mut commands: Vec<Command> = operations.iter().map(compile).collect();
        let mut signer = BatchSigner::new(network, partition, author, secret(key));
        let submit = move |replica: &mut Replica| {
            replica.app().shorten(&mut commands);
            let mut rest = &commands[..];
            while !rest.is_empty() {
                let (entry, taken) = signer.seal(replica.app().era(), rest);
                replica.submit(entry).unwrap();
                rest = &rest[taken..];
            }
        };
        self.ask(number, partition, submit).unwrap();
    }

    /// Stock starts on the base chain, so it arrives only if the validators carry it across.
    pub fn stock(&self, ledger: &str, pool: &'static str) {
        let stock = json!({"op": "stock", "key": pool, "ledger": ledger, "pool": pool, "units": "0-99", "partition": "hotel+rail"});
        self.submit(GATEWAY, [stock]);
        let ledger = self.network.ledger_named(ledger).unwrap();
        self.wait(GATEWAY, BOTH, move |replica| {
            replica.app().read_pool(View::Committed, ledger, pool).free.len() == 100
        });
    }

    /// Books a unit of each ledger through a gateway, and waits until it is committed.
    pub fn book(&self, gateway: u8, key: &'static str) {
        let leg = |ledger| json!({"ledger": ledger, "pools": ["p"], "count": 1});
        let booking = json!({"op": "book", "key": key, "traveler": "t", "legs": [leg("hotel"), leg("rail")]});
        // A batch is for one era, so it is signed again if the ledgers have parted and merged meanwhile.
        let mut signed_for = None;
        eventually(key, || {
            let state = |replica: &mut Replica| replica.app().era();
            let era = self.ask(gateway, BOTH, state);
            if std::mem::replace(&mut signed_for, era) != era {
                self.submit(gateway, [booking.clone()]);
            }
            self.ask(gateway, BOTH, move |replica| is_booked(replica, key)) == Some(true)
        });
    }

    #[track_caller]
    pub fn wait_booked(&self, number: u8, key: &'static str) {
        self.wait(number, BOTH, move |replica| is_booked(replica, key));
    }

    #[track_caller]
    pub fn wait_setback(&self, number: u8, partition: PartitionId) {
        let node = self.nodes[&number].handle();
        eventually("the setback", || node.has_ended() || node.setbacks().contains_key(&partition));
        assert!(!node.has_ended());
    }

    #[track_caller]
    pub fn wait_ready(&self, number: u8, partition: PartitionId) {
        self.wait(number, partition, |replica| replica.status().ledgers.iter().all(|ledger| ledger.ready));
    }
}

/// Until it is dropped, a file or folder is a link to itself. That can't be read, even by root.
pub struct Unreadable(PathBuf);

impl Unreadable {
    pub fn new(path: PathBuf) -> Unreadable {
        let _ = std::fs::rename(&path, path.with_added_extension("kept"));
        std::os::unix::fs::symlink(&path, &path).unwrap();
        Unreadable(path)
    }
}

impl Drop for Unreadable {
    fn drop(&mut self) {
        std::fs::remove_file(&self.0).unwrap();
        let _ = std::fs::rename(self.0.with_added_extension("kept"), &self.0);
    }
}

/// Replaces a folder. No test here may start a program such as `cp`, since a child briefly holds the sockets and locks of
/// the other tests' nodes, which then can't start again.
pub fn try_copy(from: &Path, to: &Path) -> std::io::Result<()> {
    std::fs::remove_dir_all(to).ok();
    std::fs::create_dir(to)?;
    std::fs::read_dir(from)?.try_for_each(|entry| {
        let (from, to) = entry.map(|entry| (entry.path(), to.join(entry.file_name())))?;
        if from.is_dir() { try_copy(&from, &to) } else { std::fs::copy(from, to).map(drop) }
    })
}

pub fn is_booked(replica: &Replica, key: &str) -> bool {
    replica.app().read_booking("market", key).state == chimera_ops::BookingState::Booked
}

fn card(number: u8, addresses: &BTreeMap<u8, std::net::SocketAddr>) -> Card {
    Card::new(format!("v{number}"), "here".into(), addresses[&number].to_string(), &secret(number))
}
