//! After the faults: resolves every open operation, and reads everything back so that the checker sees any loss.

use std::time::{Duration, Instant};

use fastrand::Rng;
use futures_util::stream::{self, StreamExt};
use serde_json::{Value, json};

use crate::load::{AMPLE, RESERVE, SCARCE_POOLS, read_pool};
use crate::session::{Session, is_final, partition_of};

const AT_ONCE: usize = 256;
/// How long a healed network may take over one step of the audit, besides a little for each operation.
const STEP_MAX: Duration = Duration::from_secs(30);
const OPERATION_MAX: Duration = Duration::from_millis(10);
/// One in this many answered writes is sent again, and must get the same answer.
const REPEAT_ONE_IN: u8 = 8;

/// Returns what a healed network failed to answer.
pub async fn run(session: &Session, rng: &mut Rng) -> Vec<String> {
    let own = own_steps(session, rng);
    let pools = [
        ("reads of pools", read_pools(session)),
        ("moves home", bring_home(session)),
        ("last reads of pools", read_pools(session)),
    ];
    take_steps(session, own.into_iter().chain(pools), rng).await
}

/// The same for a second account, which has only its writes and bookings.
pub async fn run_for_second_account(session: &Session, rng: &mut Rng) -> Vec<String> {
    take_steps(session, own_steps(session, rng), rng).await
}

type Step = (&'static str, Vec<Value>);

fn own_steps(session: &Session, rng: &mut Rng) -> [Step; 2] {
    let mut writes = session.writes();
    let bookings = writes.iter().filter(|(op, _)| op["op"] == "book");
    let read_booking =
        |(op, _): &(Value, _)| json!({"op": "read_booking", "partition": partition_of(op), "booking": op["key"]});
    let bookings = bookings.map(read_booking).collect();
    writes.retain(|(_, is_resolved)| !is_resolved || rng.u8(..REPEAT_ONE_IN) == 0);
    let with_full_assurance = |(mut op, _): (Value, _)| {
        op["assurance"] = "full".into();
        op
    };
    [
        ("open or repeated writes", writes.into_iter().map(with_full_assurance).collect()),
        ("reads of bookings", bookings),
    ]
}

async fn take_steps(session: &Session, steps: impl IntoIterator<Item = Step>, rng: &mut Rng) -> Vec<String> {
    let mut failures = Vec::new();
    for (name, ops) in steps {
        let unanswered = send_all(session, ops, rng).await;
        if let Some((op, outcome)) = unanswered.first() {
            failures.push(format!("{} {name} got no final answer, such as {op}: {outcome}", unanswered.len()));
            break;
        }
    }
    failures
}

async fn send_all(session: &Session, ops: Vec<Value>, rng: &mut Rng) -> Vec<(Value, Value)> {
    let deadline = Instant::now() + STEP_MAX + OPERATION_MAX * ops.len() as u32;
    let send = async |op: Value, mut rng: Rng| {
        if Instant::now() >= deadline {
            return (op, Value::Null);
        }
        if let Some(partition) = op["partition"].as_str().filter(|_| op["key"].is_null()) {
            let outcome = session.attempt(&session.any_reader(partition, &mut rng), &op, "audit").await;
            if is_final(&outcome) {
                return (op, outcome);
            }
        }
        let outcome = session.insist(&op, "audit", deadline.saturating_duration_since(Instant::now()), &mut rng).await;
        (op, outcome)
    };
    let mut outcomes: Vec<_> =
        stream::iter(ops).map(|op| send(op, rng.fork())).buffer_unordered(AT_ONCE).collect().await;
    outcomes.retain(|(_, outcome)| !is_final(outcome));
    outcomes.sort_by_key(|(_, outcome)| outcome.is_null());
    outcomes
}

fn scarce_pools(session: &Session) -> Vec<String> {
    (0..SCARCE_POOLS).map(|number| session.pool(number)).collect()
}

fn read_pools(session: &Session) -> Vec<Value> {
    let pools = [scarce_pools(session), vec![session.pool(AMPLE), session.pool(RESERVE)]].concat();
    let read_all = |(ledger, partition): (&String, &String)| {
        let mut reads: Vec<_> = pools.iter().map(|pool| read_pool(partition, ledger, pool)).collect();
        reads.iter_mut().for_each(|read| read["counts"] = false.into());
        reads
    };
    session.sides().flat_map(read_all).collect()
}

fn bring_home(session: &Session) -> Vec<Value> {
    let home = |(ledger, partition): (&String, &String)| {
        json!({"op": "move", "key": session.fresh_key(), "ledger": ledger, "pools": scarce_pools(session),
               "count": u16::MAX, "from": partition, "to": ledger})
    };
    session.sides().filter(|(ledger, partition)| ledger != partition).map(home).collect()
}
