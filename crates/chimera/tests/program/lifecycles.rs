//! Random lives of bookings on a few scarce rooms, against real processes, with the checker as the judge.

use crate::common::*;
use fastrand::Rng;
use serde_json::{Value, json};

const PARTITION: &str = "hotel+rail";
const STORIES: u64 = 400;
const STORY_GAP_MS: u64 = 10;
const HOLD_MS_MAX: u64 = 600;
const POOLS: [&str; 3] = ["a", "b", "c"];

fn booking(rng: &mut Rng, key: &str) -> Value {
    let mut leg = |ledger| {
        let mut option = || json!({"pools": [rng.choice(POOLS)], "count": rng.u8(1..=2)});
        json!({"ledger": ledger, "any_of": [option(), option()]})
    };
    let mut op = json!({"op": "book", "key": key, "legs": [leg("rail"), leg("hotel"), leg("hotel")]});
    if rng.bool() {
        op["hold_ms"] = rng.u64(50..HOLD_MS_MAX).into();
    }
    op
}

/// The hotel's operator steps in.
fn order(rng: &mut Rng, booking: &str) -> Value {
    let (pools, first) = ([rng.choice(POOLS)], rng.u16(..39));
    let units = [first, first + 1];
    let mut op = match rng.u8(..6) {
        0 => json!({"op": "close", "pools": [POOLS[0]], "units": units}),
        1 => json!({"op": "reopen", "pools": [POOLS[0]]}),
        2 => json!({"op": "set_rules", "pools": [POOLS[0]], "rules": {"max_hold_ms": rng.u64(200..2 * HOLD_MS_MAX)}}),
        3 => json!({"op": "revoke", "reason": "leak", "pools": pools, "units": units}),
        _ => {
            json!({"op": "revoke", "reason": "fraud", "partition": PARTITION, "account": "marketplace", "booking": booking})
        }
    };
    (op["key"], op["ledger"]) = (format!("order-{booking}").into(), "hotel".into());
    op
}

/// A booking, and then anything at all about it and its replacements, a few milliseconds apart.
fn story(rng: &mut Rng, number: u64) -> Vec<(u64, Value)> {
    let (mut keys, mut at_ms) = (vec![format!("{number}")], number * STORY_GAP_MS);
    let mut ops = vec![(at_ms, booking(rng, &keys[0]))];
    for step in 0..8 {
        let (key, earlier) = (format!("{number}-{step}"), keys[rng.usize(..keys.len())].clone());
        let about = |op| json!({"op": op, "key": key, "partition": PARTITION, "booking": earlier});
        let op = match rng.u8(..11) {
            0..3 => {
                let mut replacement = booking(rng, &key);
                replacement["replaces"] = earlier.into();
                keys.push(key);
                replacement
            }
            3..5 => about("confirm"),
            5 => about("cancel"),
            9 => {
                let mut cancel = about("cancel");
                cancel["legs"] = json!([rng.u8(..3)]);
                cancel
            }
            6..9 => json!({"op": "read_booking", "partition": PARTITION, "booking": earlier}),
            _ => json!({"op": "read_pool", "partition": PARTITION, "ledger": "hotel", "pool": rng.choice(POOLS)}),
        };
        at_ms += rng.u64(..120);
        ops.push((at_ms, op));
    }
    if number.is_multiple_of(8) {
        ops.push((at_ms - rng.u64(..=at_ms.min(300)), order(rng, &keys[0])));
    }
    let undo = |key| json!({"op": "cancel", "key": format!("undo-{key}"), "partition": PARTITION, "booking": key});
    ops.extend(keys.iter().map(|key| (at_ms + rng.u64(100..HOLD_MS_MAX), undo(key))));
    ops
}

#[test]
fn holds_replacements_and_cancels_tell_one_story() {
    let net = Net::up(&[]);
    let rows = ["hotel", "rail"].map(|ledger| POOLS.map(|pool| format!("{ledger},{pool},0-39,{PARTITION}\n")).concat());
    net.write("stock.csv", format!("ledger,pool,units,partition\n{}", rows.concat()));
    net.run("stock import stock.csv", &[]).ok();

    let mut rng = Rng::with_seed(1);
    let ops = (0..STORIES).flat_map(|number| story(&mut rng, number));
    let line = |(at_ms, mut op): (u64, Value)| {
        op["at_ms"] = at_ms.into();
        format!("{op}\n")
    };
    net.write("trace", String::from_iter(ops.map(line)));
    net.run("bench --trace trace --history history", &[]).ok();

    let mut history = std::fs::read_to_string(net.path("history")).unwrap();
    for ledger in [None, Some("hotel")] {
        let mut op = json!({"at_ms": 0, "op": "feed", "partition": PARTITION, "ledger": ledger, "limit": 1_024});
        for page in 0.. {
            net.write("feed.json", &op);
            net.run("bench --trace feed.json --history page", &[]).ok();
            let mut line: Value = serde_json::from_slice(&std::fs::read(net.path("page")).unwrap()).unwrap();
            // Each run has a clock of its own.
            (line["sent_ms"], line["done_ms"]) = (json!(1_000_000 + page), json!(1_000_001 + page));
            history += &format!("{line}\n");
            op["cursor"] = line["outcome"]["next"].clone();
            if line["outcome"]["more"] == false {
                break;
            }
        }
    }
    net.write("history", &history);
    let verdict = run(net.home.path(), "check history --inventory stock.csv".split(' '));
    assert!(verdict.out.ends_with(" 0 violations\n"), "{verdict:?}");
    for word in [
        "replacement_open",
        "already_replaced",
        "already_expired",
        "already_confirmed",
        "sold_out",
        "revoked_by",
        "\"released\":",
        "\"closed\":",
    ] {
        assert!(history.contains(word), "no story met {word}");
    }
}
