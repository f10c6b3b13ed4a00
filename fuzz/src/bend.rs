//! Small changes to bytes, lists and JSON.

use serde_json::{Value, json};

use crate::tape::Tape;

pub fn bytes(bytes: &mut Vec<u8>, tape: &mut Tape) {
    let at = tape.below(bytes.len() + 1);
    let (new, replaced) = match tape.below(5) {
        0 => (vec![tape.byte()], 1),
        1 => (tape.number(0).to_le_bytes().to_vec(), tape.pick(&[8, 1])),
        2 => ([vec![0xff; tape.below(10)], vec![tape.byte()]].concat(), 1),
        3 => (bytes[tape.below(bytes.len())..].iter().take(tape.below(128)).copied().collect(), 0),
        _ => (tape.bytes(16).to_vec(), tape.below(17)),
    };
    bytes.splice(at..bytes.len().min(at + replaced), new);
}

pub fn list<T: Clone>(list: &mut Vec<T>, tape: &mut Tape) {
    let (at, length) = (tape.below(list.len()), list.len());
    match tape.below(5) {
        _ if length == 0 => {}
        0 => list.clear(),
        1 => drop(list.remove(at)),
        2 => list.reverse(),
        3 if length == 1 => list.extend(vec![list[at].clone(); tape.below(34)]),
        _ => list.push(list[at].clone()),
    }
}

/// Changes one node, at any depth.
pub fn json(value: &mut Value, tape: &mut Tape) {
    const WORDS: [&str; 12] = [
        "",
        "air",
        "hotel",
        "rail",
        "hotel+rail",
        "air+hotel",
        "room",
        "seat",
        "0-65535",
        "9-3,",
        "overlap",
        "e\u{301}",
    ];
    let deeper = tape.below(8) > 0;
    match value {
        Value::Object(fields) if !fields.is_empty() => {
            let name = fields.keys().nth(tape.below(fields.len())).cloned().unwrap_or_default();
            if deeper { json(&mut fields[&name], tape) } else { drop(fields.remove(&name)) }
        }
        Value::Array(items) if deeper && !items.is_empty() => {
            let at = tape.below(items.len());
            json(&mut items[at], tape);
        }
        Value::Array(items) => list(items, tape),
        Value::Number(number) if deeper => {
            *value = (tape.number(number.as_u64().unwrap_or(0)) >> tape.pick(&[0, 0, 32, 48])).into()
        }
        Value::Bool(flag) if deeper => *flag = !*flag,
        Value::String(text) if deeper && tape.flag() => *text = tape.pick(&WORDS).into(),
        Value::String(text) if deeper => {
            let mut changed = text.clone().into_bytes();
            bytes(&mut changed, tape);
            *text = String::from_utf8_lossy(&changed).into();
        }
        _ => *value = tape.pick(&[Value::Null, json!(-1), json!([]), json!({}), json!(true), json!(1e300)]),
    }
}
