//! Peers and clients that flood a real network must not stop it, bloat it, or keep another client from booking.

use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::common::*;
use chimera_consensus::{Message, SideStatus, Standing, Status};
use chimera_net::{Endpoint, Event, FRAME_BYTES_MAX, Settings, Transport};
use chimera_types::*;

const PARTITION: &str = "hotel+rail";
const BUNDLES_PER_FLOOD: usize = 3;
const FLOOD_TIME_MIN: Duration = Duration::from_secs(2);
const BYTES_PER_VOLLEY: usize = 256 << 10;
const FRAMES_PER_VOLLEY: usize = 128;
const CONNECTIONS_PER_GATEWAY: usize = 16;
const GROWTH_KIB_MAX: u64 = 300 << 10;

/// A peer of every validator of the partition.
struct Flooder {
    endpoint: Endpoint,
    validators: Vec<Identity>,
}

impl Flooder {
    fn new(network: &Network, account: Option<&Secret>) -> Flooder {
        let (secret, partition) =
            (Secret::from_seed(chimera_node::random().unwrap()), network.partition_named(PARTITION).unwrap());
        let mut endpoint = Transport::new(Settings::new(network.id(), secret.clone()))
            .unwrap()
            .endpoint_for(network, partition)
            .unwrap();
        let committee = committee(network);
        committee
            .members()
            .iter()
            .for_each(|member| endpoint.know(member.card.identity, vec![member.card.address.clone()]));
        let mut flooder =
            Flooder { endpoint, validators: committee.members().iter().map(|member| member.card.identity).collect() };
        if let Some(account) = account {
            let signature = account.sign(&Hash::of("chimera/1/follower", &(network.id(), secret.identity())));
            flooder.send(encode(&Message::Introduce(vec![(account.identity(), signature)])));
        }
        // Only a follower gets a pong.
        let (question, answer) = match account {
            Some(_) => (Message::Ping { sent_us: 1 }, Message::Pong { sent_us: 1 }),
            None => (Message::Reading, Message::Unknown),
        };
        let mut events = Vec::new();
        eventually("every validator's answer", || {
            flooder.send(encode(&question));
            (0..20).for_each(|_| flooder.endpoint.poll(Some(Duration::from_millis(1)), &mut events).unwrap());
            let answered = |&validator: &Identity| events.contains(&Event::Frame(validator, encode(&answer).into()));
            flooder.validators.iter().all(answered).then_some(())
        });
        flooder
    }

    fn send(&mut self, frame: Vec<u8>) {
        let frame = bytes::Bytes::from(frame);
        self.validators.iter().for_each(|&validator| self.endpoint.send(validator, frame.clone()));
    }

    fn flood(mut self, frame: Frames, reads: bool, over: &AtomicBool) {
        let mut numbers = 0..;
        while !over.load(Ordering::Relaxed) {
            let mut bytes = 0;
            for frame in numbers.by_ref().take(FRAMES_PER_VOLLEY).map(frame) {
                bytes += frame.len();
                self.send(frame);
                if bytes >= BYTES_PER_VOLLEY {
                    break;
                }
            }
            let next = Instant::now() + Duration::from_millis(25) * bytes.div_ceil(BYTES_PER_VOLLEY) as u32;
            self.endpoint.flush();
            while let Some(left) = next.checked_duration_since(Instant::now()) {
                match reads {
                    true => self.endpoint.poll(Some(left), &mut Vec::new()).unwrap(),
                    false => std::thread::sleep(left),
                }
            }
        }
    }
}

/// Makes the frame with a given number.
type Frames<'a> = &'a (dyn Fn(u64) -> Vec<u8> + Sync);

fn committee(network: &Network) -> Committee {
    let ledgers = network.ledgers_of(network.partition_named(PARTITION).unwrap());
    Committee::new(Scheme::Bls, ledgers.iter().map(|&ledger| network.ledger(ledger).set.clone()).collect())
}

/// Well formed, so that it takes a pairing to see that it is false.
fn false_decision(network: &Network, block: Hash, signature: Aggregate) -> Quorum {
    let committee = committee(network);
    let ballot = Ballot { term: 1_000, round: 0, sets: committee.sets().iter().map(|set| set.id).collect() };
    let mut signers = Signers::none(committee.members().len());
    (0..committee.members().len()).for_each(|member| signers.insert(member));
    Quorum::new(Statement { kind: Kind::TwoA, ballot, height: 1 << 40, block }, signers, signature)
}

fn false_handover(network: &Network, signature: Aggregate) -> Arc<Handover> {
    let sets = committee(network).sets().to_vec();
    let set = ValidatorSet { id: SetId { epoch: 1, ..sets[0].id }, ..ValidatorSet::clone(&sets[0]) };
    let links = sets.iter().map(|set| Link { set: set.id, parent: Hash::ZERO }).collect();
    let partition = network.partition_named(PARTITION).unwrap();
    let draft = Draft { partition, height: 1 << 40, links, time_ms: 0, settled: 0, body: Hash::ZERO };
    let results = Results { outcomes: Hash::ZERO, outcome_count: 0, channels: Hash::ZERO, handovers: vec![set.hash()] };
    let header = Header { draft, results };
    Arc::new(Handover { set: Arc::new(set), decision: false_decision(network, header.hash(), signature), header })
}

/// The most memory that a process has had. It is 0 where there is no `/proc`.
fn peak_kib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    line.map_or(0, |line| line.trim_end_matches("kB").trim().parse().unwrap())
}

/// Ends a flood when a test ends, however it ends.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

fn withstands(net: &Net, name: &str, flooder: Flooder, reads: bool, frame: Frames) {
    books_during(net, name, |over| flooder.flood(frame, reads, over));
}

/// Sends each gateway `head` and then `filler` for ever, on several connections that never read and that come back
/// when they are closed.
fn withstands_http(net: &Net, name: &str, head: &str, filler: &[u8]) {
    let gateways = net.manifest().gateways;
    let connect = |url: &str| {
        let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
        stream.write_all(head.as_bytes()).unwrap();
        stream.set_nonblocking(true).unwrap();
        (stream, 0)
    };
    let urls = gateways.iter().flat_map(|gateway| [&gateway.url; CONNECTIONS_PER_GATEWAY]);
    let mut connections: Vec<_> = urls.map(|url| (url, connect(url))).collect();
    books_during(net, name, |over| {
        while !over.load(Ordering::Relaxed) {
            for (url, connection) in &mut connections {
                match connection.0.write(&filler[connection.1..]) {
                    Ok(written) => connection.1 = (connection.1 + written) % filler.len(),
                    Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {}
                    Err(_) => *connection = connect(url),
                }
            }
            std::thread::sleep(Duration::from_millis(25));
        }
    });
}

fn books_during(net: &Net, name: &str, flood: impl FnOnce(&AtomicBool) + Send) {
    let (pids, over) = (net.pids(), AtomicBool::new(false));
    let before: Vec<_> = pids.iter().map(|&pid| peak_kib(pid)).collect();
    let slowest = std::thread::scope(|scope| {
        let _ending = Ending(&over);
        scope.spawn(|| flood(&over));
        std::thread::sleep(FLOOD_TIME_MIN);
        let book = |number| {
            let started = Instant::now();
            let legs = [&format!("{name} {number}").replace(' ', "-"), "rail:seat", "hotel:room"];
            assert_eq!(net.run("book --json --key", &legs).ok().json()["status"], "committed", "during {name}");
            started.elapsed()
        };
        (0..BUNDLES_PER_FLOOD).map(book).max()
    });
    assert!(!pids.iter().any(|&pid| is_gone(pid)), "a process died of {name}");
    let growth = pids.iter().zip(before).map(|(&pid, before)| peak_kib(pid).saturating_sub(before)).max().unwrap();
    println!("{name}: the slowest bundle took {:.2?}, and a process grew by {} MiB", slowest.unwrap(), growth >> 10);
    assert!(growth < GROWTH_KIB_MAX, "{name} made a process grow by {growth} KiB");
}

#[test]
fn bundles_commit_and_memory_stays_bounded_during_each_flood() {
    let net = Net::up(&["--no-restart"]);
    // Long names make two megabytes of blocks, which every fetch then asks for.
    let filler = (0..16_000).map(|number| format!("hotel,{number:0128},0-0,{PARTITION}\n")).collect::<String>();
    net.write(
        "stock.csv",
        format!("ledger,pool,units,partition\nhotel,room,0-99,{PARTITION}\nrail,seat,0-99,{PARTITION}\n{filler}"),
    );
    net.run("stock import", &["stock.csv"]).ok();

    let network = &chimera_node::read_genesis(&net.path("net/genesis.json")).unwrap();
    let mut keys = std::fs::read_dir(net.path("net/keys")).unwrap().map(|file| file.unwrap().path());
    let account =
        chimera_node::read_key(&keys.find(|path| path.to_string_lossy().ends_with(".account.key")).unwrap()).unwrap();
    let (follower, point) = (|| Flooder::new(network, Some(&account)), account.prove_possession());
    let quorum = false_decision(network, Hash::ZERO, point);
    let side = |&set| SideStatus {
        set,
        line: Hash::ZERO,
        disputed: false,
        term: 0,
        round: 0,
        standing: Standing::Ready,
        lock: None,
    };
    let sides = quorum.statement.ballot.sets.iter().map(side).collect();
    let status =
        Message::Status(Box::new(Status { reply: true, sides, quorums: vec![quorum.clone(); 32], your_vote: None }));
    let marker = |number| Entry::Marker {
        ledger: quorum.statement.ballot.sets[0].ledger,
        nonce: Hash::of("flood", &number),
        rejoin: true,
    };
    let handovers = Message::Handovers(vec![false_handover(network, point); 8]);
    let bitmap = Message::Quorum(Quorum { signers: Signers(vec![0xff; FRAME_BYTES_MAX / 2]), ..quorum.clone() });
    let fetch = Message::Fetch { above: 0, block: None };

    withstands(&net, "pings", follower(), true, &|sent_us| encode(&Message::Ping { sent_us }));
    withstands(&net, "fetches", follower(), true, &|_| encode(&fetch));
    withstands(&net, "unread fetches", follower(), false, &|_| encode(&fetch));
    withstands(&net, "piece fetches", follower(), true, &|number| {
        encode(&Message::FetchPiece(Hash::of("flood", &number)))
    });
    withstands(&net, "false statuses", follower(), true, &|_| encode(&status));
    withstands(&net, "huge bitmaps", follower(), true, &|_| encode(&bitmap));
    withstands(&net, "complaints", follower(), true, &|number| encode(&Message::Complain(marker(number))));
    withstands(&net, "markers", follower(), true, &|number| encode(&Message::Submit(marker(number))));
    withstands(&net, "garbage", follower(), true, &|number| [&[number as u8 % 24][..], &[0xff; 40]].concat());
    withstands(&net, "false handovers", Flooder::new(network, None), true, &|_| encode(&handovers));

    let token = net.manifest().token;
    let post = |path| {
        format!(
            "POST {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n",
            1u64 << 40
        )
    };
    let read = format!("{{\"op\":\"search\",\"partition\":\"{PARTITION}\",\"ledger\":\"hotel\",\"prefix\":\"0\"}}\n");
    let brackets = [b'['; 64 << 10];
    withstands_http(&net, "endless headers", "GET /healthz HTTP/1.1\r\nA: ", &brackets);
    withstands_http(&net, "endless bodies", &post("/v1/ops"), &brackets);
    withstands_http(&net, "endless lines", &post("/v1/stream"), &brackets);
    withstands_http(&net, "unread searches", &post("/v1/stream"), read.repeat(100).as_bytes());
}
