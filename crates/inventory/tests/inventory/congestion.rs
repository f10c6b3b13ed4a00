//! A partition that acknowledges nothing holds up only what is meant for it.

use chimera_ops::Status;
use chimera_types::{Application, Rejection};
use serde_json::{Value, json};

use crate::harness::*;

fn stock(key: &str, partition: &str) -> Value {
    json!({"op": "stock", "key": key, "ledger": "hotel", "pool": key, "units": "0-9", "partition": partition})
}

fn waits(chain: &mut Chain, op: &Value) -> bool {
    let batch = chain.batch(std::slice::from_ref(op));
    chain.app.admit(&batch) == Err(Rejection::Early)
}

/// Commits one operation in each block, until the next must wait.
fn congest(chain: &mut Chain, op: impl Fn(usize) -> Value) {
    let fits = |number: &usize| {
        let goes = !waits(chain, &op(*number));
        goes.then(|| chain.commit(vec![chain.batch(&[op(*number)])])).is_some()
    };
    assert!((4_000..4_100).contains(&(0..5_000).take_while(fits).count()));
}

#[test]
fn an_operator_keeps_its_base_chain_while_a_channel_is_congested() {
    let mut world = World::stocked();
    congest(world.chain("hotel"), |number| stock(&number.to_string(), "hotel+rail"));
    let own = secret(110 + HOTEL).identity();
    for op in [
        stock("home", "hotel"),
        stock("elsewhere", "air+hotel"),
        json!({"op": "withdraw", "key": "w", "ledger": "hotel", "pools": ["home"], "count": 1, "partition": "hotel"}),
        json!({"op": "close", "key": "c", "ledger": "hotel", "pools": ["home", "elsewhere"]}),
        json!({"op": "revoke", "key": "x", "ledger": "hotel", "pools": ["elsewhere"], "reason": "flood"}),
        json!({"op": "suspend_account", "key": "s", "ledger": "hotel", "account": ACCOUNT, "suspended": true}),
        json!({"op": "rotate_operator", "key": "r", "ledger": "hotel", "identities": [own, secret(120).identity()]}),
        json!({"op": "set_validators", "key": "v", "ledger": "hotel", "validators": [{"name": "v0", "weight": 4}]}),
    ] {
        assert_eq!(world.order(op.clone()).status, Status::Committed, "{op}");
    }
    let unknown = json!({"op": "revoke", "key": "y", "ledger": "hotel", "pools": ["none"], "reason": "flood"});
    assert!(!waits(world.chain("hotel"), &unknown));
    assert!(waits(world.chain("hotel"), &stock("more", "hotel+rail")));
    assert!(waits(world.chain("hotel"), &json!({"op": "close", "key": "d", "ledger": "hotel", "pools": ["room"]})));
    world.carry();
    assert_eq!(world.send(stock("more", "hotel+rail")).status, Status::Committed);
}

#[test]
fn units_go_home_from_a_partition_whose_moves_have_congested_the_way_to_another() {
    let mut world = World::stocked();
    world.stock("hotel", "room", "10-5999", "hotel+rail");
    for number in 0..4_100 {
        world.order(move_rooms(&number.to_string(), 1, "hotel+rail", "air+hotel"));
        world.deliver("hotel+rail", "hotel");
        world.deliver("hotel", "hotel+rail");
    }
    let stuck = world.chain("air+hotel").id;
    assert!(!world.chain("hotel").app.destinations(HOTEL).contains(&stuck));
    assert_eq!(world.order(move_rooms("home", 1, "hotel+rail", "hotel")).status, Status::Committed);
}

#[test]
fn moves_to_a_sibling_wait_while_the_way_to_the_base_chain_is_congested() {
    let mut world = World::stocked();
    world.stock("hotel", "room", "10-5999", "hotel+rail");
    congest(world.main(), |number| move_rooms(&number.to_string(), 1, "hotel+rail", "air+hotel"));
}
