//! Several real nodes, with TLS and synced logs.

use std::time::Duration;

use crate::common::*;
use chimera_consensus::Message;
use chimera_net::{Settings, Transport};
use chimera_node::{Config, Seed, initialize};
use chimera_types::{Ballot, Hash, Kind, Scheme, Statement, Vote, encode};
use prometheus_client::registry::Registry;
use serde_json::json;

const FOUR: &[u8] = &[0, 1, 2, 3];

#[test]
fn bookings_reach_every_node_and_survive_a_restart_of_all() {
    let mut cluster = Cluster::running(FOUR, &[1, 2, 3, 4]);
    assert_eq!(cluster.nodes[&0].handle().running(), [HOTEL, BOTH]);
    cluster.start(GATEWAY + 1);
    cluster.book(GATEWAY, "one");
    cluster.book(GATEWAY + 1, "two");
    let everyone: Vec<_> = cluster.nodes.keys().copied().collect();
    everyone.iter().for_each(|&number| cluster.wait_booked(number, "two"));

    everyone.iter().for_each(|&number| cluster.stop(number));
    everyone.iter().for_each(|&number| cluster.start(number));
    cluster.book(GATEWAY, "three");
    for key in ["one", "two", "three"] {
        everyone.iter().for_each(|&number| cluster.wait_booked(number, key));
    }

    let (mut registry, mut text) = (Registry::default(), String::new());
    cluster.nodes[&0].handle().register_metrics(&mut registry);
    eventually("metrics", || {
        text.clear();
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        text.contains("chimera_ready{partition=\"hotel+rail\"} 1")
    });
    assert!(text.contains("chimera_log_write_seconds_count ") && !text.contains("chimera_log_write_seconds_count 0"));
}

#[test]
fn a_stopped_leader_is_replaced_and_votes_again_after_losing_its_disk() {
    let mut cluster = Cluster::running(FOUR, FOUR);
    cluster.book(GATEWAY, "one");
    let leader = cluster.ask(GATEWAY, BOTH, |replica| replica.status().ledgers[0].leader.identity).unwrap();
    let leader = *FOUR.iter().find(|&&number| secret(number).identity() == leader).unwrap();
    cluster.stop(leader);
    cluster.book(GATEWAY, "two");

    std::fs::remove_dir_all(cluster.config(leader).data_dir).unwrap();
    cluster.start(leader);
    [HOTEL, RAIL, BOTH].into_iter().for_each(|partition| cluster.wait_ready(leader, partition));
    cluster.wait_booked(leader, "one");
    // Now there is no quorum without it.
    cluster.stop((leader + 1) % 4);
    cluster.book(GATEWAY, "three");
}

#[test]
fn a_ledger_is_handed_to_new_validators_that_a_sleeper_finds_by_a_seed() {
    let mut cluster = Cluster::running(&[0], &[1]);
    cluster.book(GATEWAY, "one");
    cluster.start_first(2);
    assert!(cluster.nodes[&2].handle().running().is_empty());

    let join = |number: u8| json!({"name": format!("v{number}"), "weight": 1, "card": cluster.card(number)});
    let changes = json!([join(1), join(2), {"name": "v0", "weight": 0}]);
    cluster.submit(GATEWAY, [json!({"op": "set_validators", "key": "s", "ledger": "hotel", "validators": changes})]);
    for (number, partition) in [(1, HOTEL), (2, HOTEL), (1, BOTH), (2, BOTH), (GATEWAY, HOTEL), (GATEWAY, BOTH)] {
        cluster.wait(number, partition, |replica| replica.sets().latest(0).id.epoch == 1);
        cluster.wait_ready(number, partition);
    }
    cluster.book(GATEWAY, "two");
    cluster.stock("hotel", "before");
    cluster.stop(0);
    cluster.stock("hotel", "after");

    cluster.stop(2);
    cluster.start(2);
    assert_eq!(cluster.nodes[&2].handle().running(), [HOTEL, BOTH]);

    let mut config = cluster.config(GATEWAY + 1);
    config.partitions = Some(vec!["hotel".into()]);
    config.seeds = vec![Seed { identity: secret(2).identity(), address: cluster.card(2).address }];
    cluster.start_with(GATEWAY + 1, &config);
    assert_eq!(cluster.nodes[&(GATEWAY + 1)].handle().running(), [HOTEL]);
    cluster.wait(GATEWAY + 1, HOTEL, |replica| replica.sets().latest(0).id.epoch == 1 && replica.has_started(0));
}

#[test]
fn a_ledger_that_names_a_validator_gets_its_base_chain_run_only_by_consent() {
    let mut cluster = Cluster::running(FOUR, &[4]);
    cluster.stop(4);
    cluster.start_with(4, &Config { ledgers: Vec::new(), ..cluster.config(4) });
    let changes = json!([{"name": "v4", "weight": 1, "card": cluster.card(4)}]);
    cluster.submit(GATEWAY, [json!({"op": "set_validators", "key": "s", "ledger": "hotel", "validators": changes})]);
    cluster.wait(4, BOTH, |replica| replica.sets().latest(0).id.epoch == 1);
    cluster.stock("hotel", "unwanted");
    cluster.book(GATEWAY, "one");
    assert_eq!(cluster.nodes[&4].handle().running(), [RAIL, BOTH]);
    let store = std::fs::read_dir(cluster.config(4).data_dir.join("hotel.store")).unwrap();
    let mut logs = store.map(|entry| entry.unwrap().path()).filter_map(|path| std::fs::read(path).ok());
    assert!(logs.all(|log| !log.windows(8).any(|bytes| bytes == b"unwanted")));

    cluster.stop(4);
    cluster.start(4);
    cluster.wait_ready(4, HOTEL);
    cluster.stop(0);
    cluster.stock("hotel", "wanted");
}

#[test]
fn a_key_that_the_genesis_lacks_must_name_its_ledgers() {
    let cluster = Cluster::new(FOUR, FOUR);
    let refusal = initialize(&Config { ledgers: Vec::new(), ..cluster.config(5) }).unwrap_err();
    assert!(refusal.to_string().contains("list the ledgers that it will serve"), "{refusal}");
    initialize(&cluster.config(5)).unwrap();
}

#[test]
fn a_new_gateway_catches_up_from_a_snapshot_once_the_log_is_pruned() {
    let mut cluster = Cluster::running(&[0], &[0]);
    cluster.book(GATEWAY, "one");
    let options: Vec<_> = (0..32).map(|i| json!({"pools": ["p"], "units": [1_000 + i]})).collect();
    let legs: Vec<_> = (0..8).map(|i| json!({"ledger": (["hotel", "rail"][i % 2]), "any_of": options})).collect();
    let first_segment = std::fs::read_dir(cluster.config(0).data_dir.join("hotel+rail.store")).unwrap();
    let first_segment = first_segment.map(|entry| entry.unwrap().path()).min().unwrap();
    let mut keys = 0..;
    eventually("the log is pruned", || {
        let refused = |key: u32| json!({"op": "book", "key": key.to_string(), "traveler": "t", "legs": legs});
        cluster.submit(GATEWAY, keys.by_ref().take(500).map(refused));
        cluster.wait(GATEWAY, BOTH, |replica| replica.status().oldest_pending.is_none());
        !first_segment.exists()
    });
    cluster.start(GATEWAY + 1);
    cluster.wait_booked(GATEWAY + 1, "one");
    cluster.stop(0);
    cluster.start(0);
    cluster.wait_booked(0, "one");
    cluster.book(GATEWAY + 1, "two");
}

#[test]
fn a_checkpoint_has_the_handovers_since_the_last_snapshot() {
    let cluster = Cluster::running(&[0], &[0]);
    for weight in [2, 3] {
        let (key, validators) = (format!("weight-{weight}"), json!([{"name": "v0", "weight": weight}]));
        cluster.submit(
            GATEWAY,
            [json!({"op": "set_validators", "key": key, "ledger": "hotel", "validators": validators})],
        );
        cluster.wait(GATEWAY, HOTEL, move |replica| replica.sets().latest(0).id.epoch == weight - 1);
    }
    let handovers = cluster.nodes[&GATEWAY].handle().handovers(HOTEL).unwrap();
    eventually("the keeper has the last set", || handovers.sets().latest(0).id.epoch == 2);
    assert_eq!(Vec::from_iter(handovers.checkpoint().iter().map(|step| step.id().epoch)), [1, 2]);
}

#[test]
fn double_signing_in_a_shared_partition_removes_the_offender_everywhere() {
    let mut cluster = Cluster::running(FOUR, FOUR);
    cluster.book(GATEWAY, "one");
    let status = cluster.ask(GATEWAY, BOTH, |replica| replica.status()).unwrap();
    let (leader, sets) = (&status.ledgers[0].leader, status.ledgers.iter().map(|side| side.set).collect());
    let offender = *FOUR.iter().find(|&&number| secret(number).identity() != leader.identity).unwrap();
    cluster.stop(offender);

    let mut twin = Transport::new(Settings::new(cluster.network.id(), secret(offender)))
        .unwrap()
        .endpoint_for(&cluster.network, BOTH)
        .unwrap();
    twin.know(leader.identity, vec![leader.address.clone()]);
    let ballot = Ballot { term: status.ledgers[0].term, round: 0, sets };
    for block in [Hash([1; 32]), Hash([2; 32])] {
        let statement = Statement { kind: Kind::OneB, ballot: ballot.clone(), height: status.committed + 5, block };
        let share = secret(offender).share(Scheme::Bls, &statement.digest(&cluster.network, BOTH));
        twin.send(leader.identity, encode(&Message::Vote(Vote::new(statement, share), Vec::new())).into());
    }
    let offender = secret(offender).identity();
    for (partition, ledger) in [(HOTEL, 0), (RAIL, 1), (BOTH, 0), (BOTH, 1)] {
        eventually("the offender is out", || {
            twin.poll(Some(Duration::ZERO), &mut Vec::new()).unwrap();
            cluster.ask(GATEWAY, partition, move |replica| replica.sets().latest(ledger).weight_of(&offender))
                == Some(0)
        });
    }
    cluster.book(GATEWAY, "two");
}

fn worker_of(cluster: &Cluster, number: u8) -> Option<String> {
    cluster.ask(number, BOTH, |_| std::thread::current().name().unwrap().to_owned())
}

#[test]
fn a_busy_partition_gets_a_worker_of_its_own_whether_or_not_its_peers_find_it_busy() {
    // No block is decided without both.
    let cluster = Cluster::running(&[0], &[1]);
    let mut keys = 0..;
    for number in [0, 1, GATEWAY] {
        eventually("a worker of its own", || {
            // It must leave the convoys first.
            let legs = ["hotel", "rail"].map(|ledger| json!({"ledger": ledger, "pools": ["none"], "count": 1}));
            let booking = |key: u32| json!({"op": "book", "key": key.to_string(), "traveler": "t", "legs": legs});
            if cluster.ask(GATEWAY, BOTH, |replica| replica.status().oldest_pending) == Some(None) {
                cluster.submit(GATEWAY, keys.by_ref().take(15_000).map(booking));
            }
            cluster.ask(number, BOTH, |_| Hash::of_bulk(&vec![0; 64 << 20]));
            worker_of(&cluster, number).as_deref() == Some("hotel+rail")
        });
        for key in ["a", "b", "c"] {
            cluster.book(GATEWAY, format!("{number}{key}").leak());
        }
    }
    let is_back = |number| worker_of(&cluster, number).is_some_and(|name| name.starts_with("worker"));
    eventually("all are back with the convoys", || [0, 1, GATEWAY].into_iter().all(is_back));
    cluster.book(GATEWAY, "lent");
}

#[test]
fn a_partition_that_has_its_common_worker_to_itself_stays_there_and_writes_only_its_own_log() {
    let cluster = Cluster::running(&[0], &[0]);
    let cpu_time = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    for key in 0..30 {
        // A quarter of a core at most.
        cluster.ask(0, BOTH, move |_| {
            let start = cpu_time();
            while (cpu_time() - start).tv_nsec < 15_000_000 {}
        });
        std::thread::sleep(std::time::Duration::from_millis(45));
        cluster.book(GATEWAY, key.to_string().leak());
    }
    assert!(worker_of(&cluster, 0).is_some_and(|name| name.starts_with("worker")));
    let written = || cluster.ask(0, BOTH, |replica| replica.disk_mut().written());
    for key in ["a", "b", "c"] {
        let before = written();
        cluster.book(GATEWAY, key);
        // Behind a journal, its own files would wait for seconds.
        let is_writing = cluster.ask(0, BOTH, |replica| replica.disk_mut().is_writing());
        assert!(is_writing == Some(true) || written() > before);
    }
}

#[test]
fn a_shared_partition_that_stands_still_holds_up_no_base_chain() {
    let (cluster, (release, gate)) = (Cluster::running(&[0], &[0]), std::sync::mpsc::channel::<()>());
    let height = || cluster.ask(GATEWAY, HOTEL, |replica| replica.decided(0).0);
    assert!(cluster.nodes[&0].handle().send(BOTH, Box::new(move |_| _ = gate.recv())).is_ok());
    for key in ["a", "b"] {
        let before = height();
        let stock =
            json!({"op": "stock", "key": key, "ledger": "hotel", "pool": key, "units": "0", "partition": "hotel"});
        cluster.submit(GATEWAY, [stock]);
        eventually("a block", || height() > before);
    }
    drop(release);
}
