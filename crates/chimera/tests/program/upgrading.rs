//! A whole network that an earlier release ran, and that was killed under load, starts under this program.
//!
//! `fixtures/make-stopped` makes such a network. It has snapshots, open holds, a move on its way, operations without an
//! answer, and validators that stopped at different blocks. Others were stopped while solo, amid a handover, with added
//! ledgers, or with transfers between siblings and parts of a cap on their way. From 0.4.0 on they have archives, kept and
//! amended legs and offers, and the added ledgers have partitions that are open, half open and left. From 0.6.0 on they
//! have counts, added nights and changes of suppliers, of which one is under way.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use crate::common::*;
use chimera_client::{Client, Config};
use chimera_ops::{Booking, BookingState, Change, Operation, Outcome, Reason, Request, Status};
use chimera_types::Rules;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

/// The hotel's pool of which the account may hold so many units, in the networks that have three ledgers.
const CAP: (&str, usize) = ("capped", 24);

#[derive(Deserialize)]
struct Attempt {
    op: Operation,
    /// Only if it was final.
    outcome: Option<Outcome>,
    /// Only if the earlier release was never sent it.
    due: Option<Due>,
}

#[derive(Deserialize)]
struct Due {
    reason: Option<Reason>,
}

/// A read of a booking that nothing changes, and the earlier release's answer.
#[derive(Deserialize)]
struct Note {
    op: Value,
    booking: Booking,
}

/// How far a reader had come in a feed.
#[derive(Deserialize)]
struct Reader {
    op: Value,
    cursor: String,
    seen: Vec<Change>,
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

fn lines<T: DeserializeOwned>(path: PathBuf) -> Vec<T> {
    let lines = if path.exists() { text(path) } else { String::new() };
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn gateway_address(home: &Path) -> String {
    let config = text(home.join("gateway-eu-8405.gateway.toml"));
    config.split('"').find(|value| value.ends_with(":8405")).unwrap().into()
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
        let network = chimera_node::read_network(&home.join("genesis.json")).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let urls = vec![format!("http://{}", gateway_address(home))];
        let client = Client::new(Config::new(network, urls, text(home.join("account.token")))).unwrap();
        Running { home: home.into(), client, runtime, _processes: processes }
    }

    /// A verified, final answer.
    fn send(&self, request: impl Into<Request>) -> Outcome {
        let request @ Request { op, .. } = &request.into();
        let operator = if let Operation::Feed(feed) = op { feed.ledger.as_deref() } else { op.operator() };
        let token = text(self.home.join(format!("{}.token", operator.unwrap_or("account"))));
        let client = self.client.with_token(&token).unwrap();
        let attempt = || self.runtime.block_on(client.send(request.clone()));
        eventually(&format!("an answer to {op:?}"), || {
            match attempt() {
                Ok(got) if got.is_final() || got.status == Status::Ok => return Some(got),
                other => println!("{:?}", other.map(|got| json!(got).to_string())),
            }
            None
        })
    }

    fn ask(&self, op: Value) -> Outcome {
        self.send(Request::from_value(op).unwrap())
    }

    fn book(&self, key: &str, ledgers: [&str; 2], pool: &str) -> (Operation, Outcome) {
        let legs = ledgers.map(|ledger| json!({"ledger": ledger, "pools": [pool], "count": 1}));
        let op = Request::from_value(json!({"op": "book", "key": key, "legs": legs})).unwrap().op;
        (op.clone(), self.send(op))
    }

    fn changes(&self, mut op: Value, cursor: Option<&str>) -> Vec<Change> {
        let mut changes = Vec::new();
        op["cursor"] = json!(cursor);
        loop {
            let page = json!(self.ask(op.clone()));
            changes.extend(Vec::<Change>::deserialize(&page["changes"]).unwrap());
            if page["more"] != true {
                return changes;
            }
            op["cursor"] = page["next"].clone();
        }
    }

    /// A reader that goes on from its old cursor misses nothing, and sees nothing twice.
    fn resume(&self, Reader { op, cursor, seen }: &Reader) {
        let before = self.changes(op.clone(), None);
        // Up to 0.5.0 no feed showed `replaces`.
        let as_now = |old: &Change| {
            before.iter().find(|now| *old == Change { replaces: None, ..(*now).clone() }).unwrap_or(old).clone()
        };
        let resumed = Vec::from_iter(seen.iter().map(as_now).chain(self.changes(op.clone(), Some(cursor))));
        let after = self.changes(op.clone(), None);
        // Only the changes of one partition have an order.
        let feeds = [before, resumed, after];
        for partition in BTreeSet::from_iter(feeds.iter().flatten().map(|change| &change.partition)) {
            let is_there = |change: &&Change| change.partition == *partition;
            let [before, resumed, after] = feeds.each_ref().map(|feed| Vec::from_iter(feed.iter().filter(is_there)));
            assert!(resumed.starts_with(&before) && after.starts_with(&resumed), "{op} from {cursor}");
        }
    }

    /// No part of the cap was lost or doubled, so the account gets exactly the rest of it.
    fn fill_the_cap(&self, answers: &mut Vec<(Operation, Outcome)>) {
        let holds = answers.iter().filter(|(op, _)| matches!(op, Operation::Book(_))).flat_map(|(_, got)| &got.holds);
        let held: usize = holds.filter(|h| h.ledger == "hotel" && h.pool == CAP.0).map(|h| h.units.len()).sum();
        for number in (held..=CAP.1).filter(|_| held > 0) {
            let (key, reason) = match number == CAP.1 {
                true => ("cap-refused".into(), Some(Reason::MaxPerAccount)),
                false => (format!("cap-{number}"), None),
            };
            let (op, outcome) = self.book(&key, ["hotel", ["air", "rail"][number / 4 % 2]], CAP.0);
            assert_eq!(outcome.reason, reason, "{key}");
            answers.push((op, outcome));
        }
    }

    /// Every booking is as its key says, and every unit is free in one partition or has one booking.
    fn audit(&self, answers: &[(Operation, Outcome)], now_ms: u64) {
        let mut taken = BTreeMap::<(&str, &str), Vec<(&str, u16)>>::new();
        let is_given_up = answers.iter().any(|(op, outcome)| {
            matches!(op, Operation::Book(book) if book.key == "room-midway") && outcome.reason == Some(Reason::GivenUp)
        });
        for (op, outcome) in answers {
            let Operation::Book(book) = op else { continue };
            let extensions =
                answers.iter().filter(|(op, _)| matches!(op, Operation::Extend(e) if e.booking == book.key));
            let expires_ms = extensions.map(|(_, extended)| extended.expires_ms).fold(outcome.expires_ms, Ord::max);
            let expected = match book.key.rsplit('-').next().unwrap() {
                "refused" | "preempted" | "abandoned" => BookingState::Refused,
                "cancelled" => BookingState::Cancelled,
                "revoked" => BookingState::Revoked,
                "replaced" => BookingState::Replaced,
                "confirmed" | "past" => BookingState::Booked,
                // The gateway gives up a change that it finds open, unless the repeated request is quicker.
                "midway" if is_given_up => BookingState::Refused,
                "leaving" if !is_given_up => BookingState::Cancelled,
                _ => match expires_ms {
                    Some(expires_ms) if expires_ms <= now_ms => BookingState::Expired,
                    Some(_) => BookingState::Held,
                    None => BookingState::Booked,
                },
            };
            let partition = outcome.partition.as_deref().unwrap();
            let read = self.ask(json!({"op": "read_booking", "partition": partition, "booking": book.key}));
            let booking = read.booking.unwrap();
            let is_live = matches!(expected, BookingState::Booked | BookingState::Held);
            let legs = if book.key.ends_with("halved") { 1 } else { outcome.holds.len() };
            let mut holds = Vec::from_iter(outcome.holds[..legs].iter().filter(|_| is_live));
            for (op, amended) in answers {
                if matches!(op, Operation::Amend(amend) if amend.booking == book.key && amend.to.is_some()) {
                    amended.holds.iter().for_each(|hold| holds[usize::from(hold.leg)] = hold);
                }
            }
            assert_eq!((booking.state, &Vec::from_iter(&booking.holds)), (expected, &holds), "{}", book.key);
            for hold in holds {
                let units = hold.units.iter().map(|&unit| (partition, unit));
                taken.entry((&hold.ledger, &hold.pool)).or_default().extend(units);
            }
        }
        let network = self.client.network();
        let used = answers.iter().map(|(_, outcome)| outcome.partition.as_deref().unwrap().into());
        let partitions = BTreeSet::from_iter(network.partitions().map(|id| network.partition_name(id)).chain(used));
        // The units of a pool with a count come and go, so refusals show how many it has.
        taken.retain(|(_, pool), _| *pool != "gone" && !pool.starts_with("counted/"));
        for ((ledger, pool), taken) in taken {
            let closes = answers.iter().filter_map(|(op, _)| match op {
                Operation::Close(close) if close.ledger == ledger && close.pools.contains(&pool.into()) => {
                    close.units.as_ref()
                }
                _ => None,
            });
            let closed = BTreeSet::from_iter(closes.flat_map(|units| Vec::from_iter(units.parse().unwrap().iter())));
            let places = partitions.iter().map(|name| &**name).filter(|name| name.split('+').any(|one| one == ledger));
            let places = Vec::from_iter(places);
            // The idle units of a shared pool go home by themselves, perhaps between two reads.
            eventually(&format!("each unit of {ledger}:{pool} to be in one place"), || {
                let (units, is_shared) = self.census(&places, ledger, pool, &taken, &closed);
                assert!(is_shared || units == Vec::from_iter(0..220), "{ledger}:{pool} has {units:?}");
                (units == Vec::from_iter(0..220)).then_some(())
            });
        }
    }

    /// The pool's units in those partitions, and whether it is shared. Exactly these must be booked and closed.
    fn census(
        &self,
        partitions: &[&str],
        ledger: &str,
        pool: &str,
        taken: &[(&str, u16)],
        closed: &BTreeSet<u16>,
    ) -> (Vec<u16>, bool) {
        let (mut units, mut shown, mut is_shared) = (Vec::new(), BTreeSet::new(), false);
        for &partition in partitions {
            let op = json!({"op": "read_pool", "partition": partition, "ledger": ledger, "pool": pool});
            let read = json!(self.ask(op));
            let list = |name| read.get(name).map_or(Vec::new(), |list| Vec::<u16>::deserialize(list).unwrap());
            let mut booked = Vec::from_iter(taken.iter().filter(|(at, _)| *at == partition).map(|&(_, unit)| unit));
            booked.sort_unstable();
            assert_eq!(list("booked"), booked, "{ledger}:{pool} in {partition}");
            shown.extend(list("closed"));
            units.extend([booked, list("free"), list("closed")].concat());
            is_shared |= read["rules"]["shared"] == true;
        }
        assert_eq!(shown, *closed, "{ledger}:{pool}");
        units.sort_unstable();
        (units, is_shared)
    }
}

/// What each archive says that it has, when it checks a copy of its directory.
fn archived(home: &Path) -> Vec<String> {
    let configs = ["hotel", "rail"].map(|ledger| format!("archive-{ledger}.archive.toml"));
    let copy = |config: &String| {
        let said = run(home, ["archive", "copy", "--config", config, "--to", "copy"]).ok().out;
        std::fs::remove_dir_all(home.join("copy")).unwrap();
        said
    };
    configs.iter().filter(|config| home.join(config).exists()).map(copy).collect()
}

fn starts_whole(archive: &str) {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/{archive}"));
    let home = tempfile::tempdir().unwrap();
    finish(Command::new("tar").arg("-xf").arg(archive).current_dir(&home)).ok();
    // The genesis has this address, so only one such network can run at a time.
    let lock = format!("chimera-upgrading-{}.lock", gateway_address(home.path()));
    let turn = File::create(std::env::temp_dir().join(lock)).unwrap();
    turn.lock().unwrap();
    let _room = chimera_turns::Turn::take();
    let attempts: Vec<Attempt> = lines(home.path().join("history.jsonl"));
    let readers: Vec<Reader> = lines(home.path().join("feeds.jsonl"));
    let notes: Vec<Note> = lines(home.path().join("notes.jsonl"));
    let mut answers = Vec::new();
    rewind(home.path(), &attempts);
    let archives = archived(home.path());

    // The first life takes up the latest rules, so a consent in the second changes nothing. Later ones start from a
    // snapshot under those rules. By the fourth, the holds that the earlier release made have expired.
    for (life, days) in [("first", 0), ("second", 0), ("third", 0), ("fourth", 2)] {
        File::create(home.path().join("days-ahead")).unwrap().set_len(days).unwrap();
        let net = Running::start(home.path());
        for Attempt { op, outcome: before, due } in &attempts {
            let after = net.send(op.clone());
            if let Some(due) = due {
                assert_eq!(after.reason, due.reason, "{op:?}");
            }
            if let Some(before) = before {
                net.client.verifier().check(before, Some(op)).unwrap();
                let gist = |o: &Outcome| (o.reason, o.effect, o.height, o.index, o.holds.clone(), o.expires_ms);
                assert_eq!((gist(&after), &after.statement), (gist(before), &before.statement), "{op:?}");
            }
            if let (Operation::Book(book), Some(before)) = (op, before) {
                let (partition, after) = (&before.partition, json!([before.token, before.certificate]));
                let read = json!({"op": "read_booking", "partition": partition, "booking": book.key, "after": after});
                assert_ne!(net.ask(read).booking.unwrap().state, BookingState::Unknown);
            }
            answers.extend((life == "first").then(|| (op.clone(), after)));
        }
        for ledger in ["hotel", "rail"].into_iter().filter(|_| life == "second") {
            let consent = json!({"op": "upgrade", "key": "up", "ledger": ledger, "rules": Rules::LATEST.number()});
            assert_eq!(net.ask(consent).status, Status::Committed);
        }
        if life == "first" {
            net.fill_the_cap(&mut answers);
        }
        let (op, new) = net.book(life, ["hotel", "rail"], "p");
        let now_ms = time_ms(&new).unwrap();
        answers.push((op, new));
        net.audit(&answers, now_ms);
        readers.iter().for_each(|reader| net.resume(reader));
        notes.iter().for_each(|note| assert_eq!(net.ask(note.op.clone()).booking.as_ref(), Some(&note.booking)));
    }
    archives.iter().zip(archived(home.path())).for_each(|(old, new)| assert_ne!(*old, new, "an archive stood still"));
}

#[test]
fn a_network_that_was_killed_under_an_earlier_release_starts_whole() {
    let fixtures = std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")).unwrap();
    let names = fixtures.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let archives = Vec::from_iter(names.filter(|name| name.ends_with("-stopped.tar.xz")));
    assert!(!archives.is_empty());
    std::thread::scope(|scope| {
        for archive in &archives {
            std::thread::Builder::new().name(archive.clone()).spawn_scoped(scope, || starts_whole(archive)).unwrap();
        }
    });
}
