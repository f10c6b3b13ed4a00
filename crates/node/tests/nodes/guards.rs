//! Mistakes in the set-up, failing disks, and peers and callers that ask too much.

use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use crate::common::*;
use chimera_net::{Event, Settings, Transport};
use chimera_node::*;
use serde_json::json;

fn refusal(config: &Config) -> String {
    format!("{:#}", Node::start(config, Role::Validator, |_, _| Runner).err().expect("it started"))
}

#[test]
fn a_data_directory_serves_one_process_key_network_and_format() {
    let mut cluster = Cluster::new(&[0], &[1]);
    let config = cluster.config(0);
    cluster.start_first(0);
    assert!(refusal(&config).contains("another process is using it"));
    cluster.stop(0);

    assert!(initialize(&config).unwrap_err().to_string().contains("not the key's first start"));
    assert!(refusal(&Config { key: cluster.config(1).key, ..config.clone() }).contains("another key"));
    let other = Cluster::new(&[0], &[0]);
    assert!(refusal(&Config { genesis: other.config(0).genesis, ..config.clone() }).contains("another network"));
    assert!(refusal(&Config { data_dir: other.dir.path().into(), ..config.clone() }).contains("not a data directory"));
    std::fs::write(config.data_dir.join("node.toml"), "format = 6\nnews = true").unwrap();
    assert!(refusal(&config).contains("has format 6"));
}

#[test]
fn an_empty_directory_is_a_lost_disk_unless_it_was_initialized() {
    let mut cluster = Cluster::new(&[0], &[1]);
    cluster.start_first(0);
    cluster.start(1);
    let standing = |replica: &mut Replica| replica.status().ledgers[0].standing;
    assert_eq!(cluster.ask(0, HOTEL, standing), Some(Some(chimera_consensus::Standing::Ready)));
    assert_eq!(cluster.ask(1, RAIL, standing), Some(Some(chimera_consensus::Standing::Lost)));
}

#[test]
fn keys_are_private_and_never_replaced() {
    let cluster = Cluster::new(&[0], &[0]);
    let config = cluster.config(0);
    assert_eq!(std::fs::metadata(&config.key).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(write_key(&config.key, &secret(9)).is_err());
    assert_eq!(read_key(&config.key).unwrap().identity(), secret(0).identity());
    let as_gateway = Node::start(
        &config,
        Role::Follower { accounts: [(HOTEL, vec![(chimera_ops::Author::Operator(0), secret(9))])].into() },
        |_, _| Runner,
    );
    assert!(as_gateway.err().unwrap().to_string().contains("a gateway needs its own"));

    std::fs::write(&config.key, "not a key").unwrap();
    assert!(refusal(&config).contains("64 hexadecimal digits"));
    std::fs::set_permissions(&config.key, std::fs::Permissions::from_mode(0o644)).unwrap();
    assert!(refusal(&config).contains("chmod 600"));
}

#[test]
fn a_configuration_is_strict_and_listens_on_loopback() {
    let cluster = Cluster::new(&[0], &[0]);
    let read = |extra: &str| {
        let path = cluster.dir.path().join("node.toml");
        std::fs::write(&path, format!("key = '0.key'\ngenesis = 'genesis.json'\ndata_dir = '0.data'\n{extra}"))
            .unwrap();
        read_toml::<Config>(&path).map(|config| config.relative_to(cluster.dir.path()))
    };
    let plain = read("").unwrap();
    assert!(plain.listen.ip().is_loopback() && plain.key == cluster.config(0).key && plain.conditions.is_none());
    assert!(format!("{:#}", read("lisen = '127.0.0.1:1'").unwrap_err()).contains("lisen"));
    for (extra, complaint) in [
        ("partitions = ['air']", "no partition \"air\""),
        ("partitions = []", "is empty"),
        ("block_interval_ms = 0", "block_interval_ms"),
        ("conditions = 'missing.json'", "missing.json"),
        (&format!("seeds = [{{ identity = '{}', address = 'localhost' }}]", secret(1).identity()), "host:port"),
    ] {
        assert!(refusal(&read(extra).unwrap()).contains(complaint), "{extra}");
    }
}

#[test]
fn a_gateway_follows_the_base_chain_between_two_of_its_partitions() {
    let mut cluster = Cluster::new(&[0], &[0]);
    let (mut config, mut genesis) = (cluster.config(GATEWAY), cluster.network.genesis().clone());
    let mut tram = chimera_types::Ledger { name: "tram".into(), ..genesis.ledgers[1].clone() };
    Arc::make_mut(&mut tram.set).id.ledger = 2;
    genesis.ledgers.push(tram);
    genesis.partitions = vec![vec![0], vec![1], vec![2], vec![0, 1], vec![0, 2]];
    std::fs::write(&config.genesis, serde_json::to_vec(&genesis).unwrap()).unwrap();
    config.partitions = Some(vec!["hotel+rail".into(), "hotel+tram".into()]);
    cluster.start_with(GATEWAY, &config);
    assert_eq!([HOTEL, RAIL].map(|base| cluster.ask(GATEWAY, base, |_| ()).is_some()), [true, false]);
}

/// Notes whether any entry was decided. A leader opens its term with an empty block.
struct Witness(Arc<AtomicBool>);

impl Hook for Witness {
    type Request = Task;

    fn request(&mut self, replica: &mut Replica, task: Task, _: Now) {
        task(replica);
    }

    fn output(&mut self, _: &mut Replica, output: &Output, _: Now) {
        self.0.fetch_or(matches!(output, Output::Decided { block, .. } if !block.entries.is_empty()), Ordering::SeqCst);
    }

    fn turn(&mut self, _: &mut Replica, _: Now) {}

    fn deadline(&self) -> Option<Duration> {
        None
    }
}

/// A ledger of one validator, which decides as soon as it hears its own votes.
fn lone_validator() -> (Cluster, Arc<AtomicBool>) {
    let (mut cluster, decided) = (Cluster::new(&[0], &[1]), Arc::new(AtomicBool::new(false)));
    let (config, seen) = (cluster.config(0), decided.clone());
    initialize(&config).unwrap();
    cluster.nodes.insert(0, Node::start(&config, Role::Validator, move |_, _| Witness(seen.clone())).unwrap());
    cluster.wait(0, HOTEL, |replica| replica.has_started(0));
    (cluster, decided)
}

#[test]
fn a_validator_hears_its_own_vote_only_after_the_sync() {
    let (cluster, decided) = lone_validator();
    // While the test keeps one write to itself, the store starts no other.
    let mut stalled = None;
    eventually("a write to keep", || {
        let take = |replica: &mut Replica| {
            chimera_consensus::Record::Lost(Vec::new()).append_to(replica.disk_mut());
            replica.disk_mut().take_job()
        };
        stalled = cluster.ask(0, HOTEL, take).unwrap();
        stalled.is_some()
    });
    cluster.submit(
        0,
        [json!({"op": "stock", "key": "s", "ledger": "hotel", "pool": "p", "units": "0-9", "partition": "hotel"})],
    );
    std::thread::sleep(Duration::from_millis(300));
    assert!(!decided.load(Ordering::SeqCst));
    stalled.unwrap().run().unwrap();
    eventually("the decision", || decided.load(Ordering::SeqCst));
}

#[test]
fn a_failed_write_stops_the_node_and_decides_nothing() {
    let (mut cluster, decided) = lone_validator();
    eventually("the log is at rest", || {
        cluster.ask(0, HOTEL, |replica| replica.disk_mut().completed() == replica.disk_mut().ticket()).unwrap()
    });
    // The block outgrows the log's first file, and the second cannot be made.
    std::fs::remove_dir_all(cluster.config(0).data_dir.join("hotel.store")).unwrap();
    let pools: Vec<_> = (0..1_000).map(|number| format!("{number:0100}")).collect();
    let stock =
        json!({"op": "stock", "key": "s", "ledger": "hotel", "pools": pools, "units": "0-9", "partition": "hotel"});
    cluster.submit(0, [stock]);
    let error = cluster.nodes.remove(&0).map(|node| node.handle().wait()).unwrap().unwrap_err();
    assert!(error.to_string().contains("hotel.store"), "{error}");
    assert!(!decided.load(Ordering::SeqCst));
}

#[test]
fn requests_beyond_the_limit_are_handed_back_and_the_rest_are_served() {
    let mut cluster = Cluster::new(&[0], &[1]);
    cluster.start_first(0);
    let (handle, (served, count), (release, gate)) = (cluster.nodes[&0].handle(), mpsc::channel(), mpsc::channel());
    assert!(matches!(handle.send(RAIL, Box::new(|_| ())), Err(Refused::NotRunning(_))));

    let entered = served.clone();
    let block: Task = Box::new(move |_| (entered.send(()).unwrap(), gate.recv().unwrap()).1);
    assert!(handle.send(HOTEL, block).is_ok());
    count.recv().unwrap();
    for _ in 0..REQUESTS_QUEUED_MAX {
        let served = served.clone();
        assert!(handle.send(HOTEL, Box::new(move |_| served.send(()).unwrap())).is_ok());
    }
    assert!(matches!(handle.send(HOTEL, Box::new(|_| ())), Err(Refused::Full(_))));
    release.send(()).unwrap();
    drop(served);
    assert_eq!(count.iter().count(), REQUESTS_QUEUED_MAX);
}

#[test]
fn an_unknown_peers_garbage_neither_stops_a_partition_nor_opens_one_to_clients() {
    let cluster = Cluster::running(&[0], &[1]);
    let transport = Transport::new(Settings::new(cluster.network.id(), secret(9))).unwrap();
    let target = cluster.card(0);
    for partition in [RAIL, BOTH] {
        let (mut endpoint, mut events) = (transport.endpoint_for(&cluster.network, partition).unwrap(), Vec::new());
        endpoint.know(target.identity, vec![target.address.clone()]);
        // Every kind of message, with lengths that claim gigabytes.
        (0..32).for_each(|kind| endpoint.send(target.identity, [&[kind][..], &[0xff; 40]].concat().into()));
        let follow = chimera_consensus::Message::Follow { proposals: true, dormant: false };
        endpoint.send(target.identity, chimera_types::encode(&follow).into());
        eventually("an answer", || {
            endpoint.poll(Some(Duration::ZERO), &mut events).unwrap();
            !events.is_empty()
        });
        let unknown = chimera_types::encode(&chimera_consensus::Message::Unknown);
        assert_eq!(events[0], Event::Frame(target.identity, unknown.into()));
    }
    assert_eq!(cluster.nodes[&0].handle().running(), [HOTEL, BOTH]);
    cluster.book(GATEWAY, "one");
}
