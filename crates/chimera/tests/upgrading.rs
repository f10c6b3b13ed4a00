//! A whole network that an earlier release ran, and that was killed under load, starts under this program.
//!
//! `fixtures/make-stopped` makes such a network. It has snapshots, open holds, a move on its way, operations without an
//! answer, and validators that stopped at different blocks.

mod common;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use chimera_client::{Client, Config};
use chimera_ops::{BookingState, Operation, Outcome, Request, Status};
use chimera_types::Rules;
use common::*;
use serde::Deserialize;
use serde_json::{Value, json};

/// The genesis has this address, so only one such network can run at a time.
const GATEWAY: &str = "http://127.77.0.2:8405";
const SHARED: &str = "hotel+rail";

#[derive(Deserialize)]
struct Attempt {
    op: Operation,
    /// Only if it was final.
    outcome: Option<Outcome>,
}

struct Running {
    home: PathBuf,
    client: Client,
    runtime: tokio::runtime::Runtime,
    _processes: Vec<Guard>,
}

fn text(path: PathBuf) -> String {
    std::fs::read_to_string(path).unwrap().trim().into()
}

fn time_ms(outcome: &Outcome) -> Option<u64> {
    Some(outcome.certificate.as_ref()?.proof.as_ref()?.header.draft.time_ms)
}

/// Sets the clocks back to a minute after the last answer. An archive would otherwise age until its keys are pruned.
fn rewind(home: &Path, attempts: &[Attempt]) {
    let last_ms = attempts.iter().filter_map(|attempt| time_ms(attempt.outcome.as_ref()?)).max().unwrap();
    let age = (UNIX_EPOCH + Duration::from_millis(last_ms + 60_000)).elapsed().unwrap_or_default();
    File::create(home.join("seconds-behind")).unwrap().set_len(age.as_secs()).unwrap();
}

impl Running {
    fn start(home: &Path) -> Running {
        let mut processes = Vec::new();
        for file in std::fs::read_dir(home).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()) {
            if let [name, role, "toml"] = file.split('.').collect::<Vec<_>>()[..] {
                let log = File::options().create(true).append(true).open(home.join(format!("{name}.log"))).unwrap();
                let mut process = command(home);
                process.env("LD_PRELOAD", &*TROUBLES).env("TROUBLES", home);
                processes.push(Guard(process.args([role, "--config", &file]).stderr(log).spawn().unwrap()));
            }
        }
        let network = chimera_node::read_genesis(&home.join("genesis.json")).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let client = Client::new(Config::new(network, vec![GATEWAY.into()], text(home.join("account.token")))).unwrap();
        Running { home: home.into(), client, runtime, _processes: processes }
    }

    /// A verified, final answer.
    fn send(&self, op: &Operation) -> Outcome {
        let token = text(self.home.join(format!("{}.token", op.operator().unwrap_or("account"))));
        let client = self.client.with_token(&token).unwrap();
        let attempt = || self.runtime.block_on(client.send(op.clone())).ok();
        eventually(&format!("an answer to {op:?}"), || {
            attempt().filter(|got| got.is_final() || got.status == Status::Ok)
        })
    }

    fn ask(&self, op: Value) -> Outcome {
        self.send(&Request::from_value(op).unwrap().op)
    }

    /// Every booking is as its key says, and every unit is free in one partition or has one booking.
    fn audit(&self, answers: &[(Operation, Outcome)], now_ms: u64) {
        let mut taken = BTreeMap::<(String, String), Vec<u16>>::new();
        for (op, outcome) in answers {
            let Operation::Book(book) = op else { continue };
            let expected = match book.key.rsplit('-').next().unwrap() {
                "refused" | "preempted" => BookingState::Refused,
                "cancelled" => BookingState::Cancelled,
                "revoked" => BookingState::Revoked,
                "replaced" => BookingState::Replaced,
                "confirmed" | "past" => BookingState::Booked,
                _ => match outcome.expires_ms {
                    Some(expires_ms) if expires_ms <= now_ms => BookingState::Expired,
                    Some(_) => BookingState::Held,
                    None => BookingState::Booked,
                },
            };
            let read = self.ask(json!({"op": "read_booking", "partition": SHARED, "booking": book.key}));
            let booking = read.booking.unwrap();
            let is_live = matches!(expected, BookingState::Booked | BookingState::Held);
            let legs = if book.key.ends_with("halved") { 1 } else { outcome.holds.len() };
            let holds = if is_live { &outcome.holds[..legs] } else { &[] };
            assert_eq!((booking.state, &booking.holds[..]), (expected, holds), "{}", book.key);
            holds.iter().for_each(|h| taken.entry((h.ledger.clone(), h.pool.clone())).or_default().extend(&h.units));
        }
        for ((ledger, pool), mut units) in taken.into_iter().filter(|((_, pool), _)| pool != "gone") {
            let [shared, home] = [SHARED, &ledger].map(|partition| {
                json!(self.ask(json!({"op": "read_pool", "partition": partition, "ledger": ledger, "pool": pool})))
            });
            assert_eq!(shared["booked"], json!(BTreeSet::from_iter(&units)));
            let closes = answers.iter().filter_map(|(op, _)| match op {
                Operation::Close(close) if close.ledger == ledger && close.pools.contains(&pool) => {
                    close.units.as_ref()
                }
                _ => None,
            });
            let closed = BTreeSet::from_iter(closes.flat_map(|units| Vec::from_iter(units.parse().unwrap().iter())));
            let shown = [&shared, &home].into_iter().filter_map(|read| read.get("closed"));
            assert_eq!(BTreeSet::from_iter(shown.flat_map(|list| Vec::<u16>::deserialize(list).unwrap())), closed);
            let lists = [&shared, &home].into_iter().flat_map(|read| [read.get("free"), read.get("closed")]).flatten();
            units.extend(lists.flat_map(|list| Vec::<u16>::deserialize(list).unwrap()));
            units.sort_unstable();
            assert_eq!(units, Vec::from_iter(0..220), "{ledger}:{pool}");
        }
    }
}

#[test]
fn a_network_that_was_killed_under_an_earlier_release_starts_whole() {
    let turn = File::create(std::env::temp_dir().join("chimera-upgrading.lock")).unwrap();
    turn.lock().unwrap();
    let fixtures = std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")).unwrap();
    let is_archive = |path: &PathBuf| path.to_string_lossy().ends_with("-stopped.tar.xz");
    let archives: Vec<_> = fixtures.map(|entry| entry.unwrap().path()).filter(is_archive).collect();
    assert!(!archives.is_empty());
    for archive in archives {
        let home = tempfile::tempdir().unwrap();
        finish(Command::new("tar").arg("-xf").arg(archive).current_dir(&home)).ok();
        let history = text(home.path().join("history.jsonl"));
        let attempts: Vec<Attempt> = history.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        let legs = ["hotel", "rail"].map(|ledger| json!({"ledger": ledger, "pools": ["p"], "count": 1}));
        let mut answers = Vec::new();
        rewind(home.path(), &attempts);

        // The ledgers consent to the latest rules in the second life, and the third starts from a snapshot under those.
        // By the fourth, the holds that the earlier release made have expired.
        for (life, days) in [("first", 0), ("second", 0), ("third", 0), ("fourth", 2)] {
            File::create(home.path().join("days-ahead")).unwrap().set_len(days).unwrap();
            let net = Running::start(home.path());
            for Attempt { op, outcome: before } in &attempts {
                let after = net.send(op);
                if let Some(before) = before {
                    net.client.verifier().check(before, Some(op)).unwrap();
                    let gist = |o: &Outcome| (o.reason, o.effect, o.height, o.index, o.holds.clone(), o.expires_ms);
                    assert_eq!(gist(&after), gist(before), "{op:?}");
                }
                answers.extend((life == "first").then(|| (op.clone(), after)));
            }
            for ledger in ["hotel", "rail"].into_iter().filter(|_| life == "second") {
                let consent = json!({"op": "upgrade", "key": "up", "ledger": ledger, "rules": Rules::LATEST.number()});
                assert_eq!(net.ask(consent).status, Status::Committed);
            }
            let op = Request::from_value(json!({"op": "book", "key": life, "legs": legs})).unwrap().op;
            let new = net.send(&op);
            let now_ms = time_ms(&new).unwrap();
            answers.push((op, new));
            net.audit(&answers, now_ms);
        }
    }
}
