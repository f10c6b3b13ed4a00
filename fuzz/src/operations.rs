//! The body of `POST /v1/ops`, from its bytes to a batch that validators decode.

use std::sync::LazyLock;

use chimera_ops::*;
use chimera_types::{Entry, PartitionId};
use serde_json::{Value, json};

use crate::bend;
use crate::harness::*;
use crate::tape::Tape;

/// Each kind of operation, with each optional field.
pub static EXAMPLES: LazyLock<Vec<Value>> = LazyLock::new(|| {
    let by_hotel = |op: &str, fields: Value| with(with(with(fields, "op", op), "key", op), "ledger", "hotel");
    let read = |op: &str, fields: Value| with(with(fields, "op", op), "partition", "hotel+rail");
    let options =
        json!([{"pools": ["suite", "room"], "units": [3]}, {"pools": ["room"], "count": 2, "same_units": true}]);
    let legs = json!([{"ledger": "hotel", "any_of": options}, {"ledger": "rail", "pools": ["seat"], "units": [4, 5]}]);
    let token = Token::new(&NETWORK, [Place::new(PartitionId::listed(4), None, 1)]);
    vec![
        trip("trip", 1),
        with(trip("hold", 2), "hold_ms", 1_000),
        with(trip("swap", 1), "replaces", "trip"),
        json!({"op": "book", "key": "choice", "legs": legs, "wait_ms": 5, "assurance": "overlap"}),
        amend("cancel", "cancel", "trip"),
        amend("confirm", "confirm", "hold"),
        move_rooms("count", 2, "hotel+rail", "hotel"),
        by_hotel("move", json!({"all": true, "page": 0, "from": "hotel+rail", "to": "air+hotel"})),
        by_hotel("stock", json!({"pools": ["room", "suite"], "units": "10-19", "partition": "hotel+rail"})),
        by_hotel("withdraw", json!({"pools": ["room"], "units": "1-3,7", "partition": "hotel+rail"})),
        by_hotel("retire", json!({"pools": ["room"]})),
        by_hotel("admit_account", json!({"account": ACCOUNT, "identities": [secret(ACCOUNT_SEED).identity()]})),
        by_hotel("limit_account", json!({"account": ACCOUNT, "max_units": 2})),
        by_hotel("suspend_account", json!({"account": ACCOUNT, "suspended": true})),
        by_hotel("allow_partners", json!({"partners": ["rail"]})),
        by_hotel("rotate_operator", json!({"identities": [secret(110 + HOTEL).identity()]})),
        by_hotel(
            "set_validators",
            json!({"validators": [{"name": "v3", "weight": 2}], "min_margin": 1, "require_overlap": true}),
        ),
        by_hotel("set_validators", json!({"validators": [{"name": "v9", "weight": 1, "card": card(9)}]})),
        read("read_pool", json!({"ledger": "hotel", "pool": "room", "counts": true, "after": [token]})),
        read("read_booking", json!({"booking": "trip", "consistency": "local"})),
        read("search", json!({"ledger": "hotel", "prefix": "ro", "cursor": "r", "limit": 1})),
        read("feed", json!({"ledger": "hotel", "cursor": "0", "limit": 1})),
    ]
});

pub fn bent_example(tape: &mut Tape) -> Value {
    let mut json = tape.pick(&EXAMPLES);
    (0..tape.below(4)).for_each(|_| bend::json(&mut json, tape));
    json
}

pub fn operations(input: &[u8]) {
    let tape = &mut Tape(input);
    let mut body = bent_example(tape).to_string().into_bytes();
    while !tape.is_over() {
        bend::bytes(&mut body, tape);
    }
    check(&body);
    check(input);
}

fn check(body: &[u8]) -> Option<()> {
    let request = Request::parse(body).ok()?;
    let op = &request.op;
    assert_eq!(Request::parse(&serde_json::to_vec(op).unwrap()).unwrap().op, *op, "parsing it again changes it");
    request.places(&NETWORK).ok()?;
    let partition = op.partition(&NETWORK).ok()?;
    let command = op.compile(&NETWORK, salt(op)).ok()?;

    // One client's command that validators refused would take the other clients' in its batch with it.
    let author = op
        .operator()
        .and_then(|name| NETWORK.ledger_named(name))
        .map_or(Author::Account(ACCOUNT.into()), Author::Operator);
    let mut signer = BatchSigner::new(NETWORK.clone(), partition, author, secret(ACCOUNT_SEED).clone());
    let (Entry::Application(entry), 1) = signer.seal(0, [&command]) else { panic!("it fits no batch") };
    let (batch, mut decoded) = (Batch::open(&NETWORK, partition, &entry).unwrap(), Commands::default());
    assert!(batch.decode(&NETWORK, partition, &mut decoded).is_some(), "validators refuse {op:?}");
    assert_eq!(decoded[0].body.digest(&mut Vec::new()), command.body.digest(&mut Vec::new()));
    Some(())
}
