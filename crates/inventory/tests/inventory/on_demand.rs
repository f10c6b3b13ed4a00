//! A partition hears of a shared pool only when one of its bookings pulls.

use chimera_inventory::View;
use chimera_ops::wire::{Body, Command, PoolDigest};
use chimera_ops::*;
use serde_json::{Value, json};

use crate::harness::*;
use crate::pulling::*;

fn world() -> World {
    let mut world = World::stocked();
    world.stock("air", "flight", "0-99", "air+hotel");
    world.stock("hotel", "private", "0-9", "hotel");
    set_rules(&mut world, &["room"], json!({"shared": true}));
    world
}

fn knows(world: &mut World, pool: &str) -> bool {
    world.chain("air+hotel").app.pool_number(HOTEL, &PoolDigest::of(pool)).is_some()
}

/// The gateway says whether a pull could help, by what it has seen before `meanwhile`.
fn advise(world: &mut World, op: Value, may_pull: Option<bool>, meanwhile: fn(&mut World)) -> (Status, Option<Reason>) {
    let (key, mut bundle) = compile(&op);
    let grounds = (may_pull == Some(false)).then(|| world.chain("air+hotel").app.grounds(ACCOUNT, &bundle, None));
    bundle.advice =
        may_pull.map(|may_pull| Advice { may_pull, held: Some(vec![]), grounds, ..Advice::default() }.into());
    meanwhile(world);
    let chain = world.chain("air+hotel");
    let outcome = chain.send_batch(batch(chain, &[Command { key, body: Body::Book(bundle) }]), &op);
    (outcome.status, outcome.reason)
}

#[test]
fn a_pull_that_brings_nothing_makes_a_holder_and_nothing_else_does() {
    let mut world = world();
    ask_for_pools(&mut world, "air+hotel", &["private", "misspelt"]);
    assert!(!knows(&mut world, "room") && !knows(&mut world, "private"));
    let command = pull("p", "air+hotel", world.chain("hotel").time_ms, any_rooms(1));
    assert_eq!(send(&mut world, "hotel", command), Some(Reason::SoldOut));
    set_rules(&mut world, &["room"], json!({"min_pools": 2}));
    assert_eq!(world.chain("air+hotel").app.read_pool(View::Decided, HOTEL, "room").rules.min_pools, Some(2));
    let height = world.chain("air+hotel+rail").app.height(None);
    world.send(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": ["room"]}));
    assert_eq!(world.chain("air+hotel+rail").app.height(None), height);
}

#[test]
fn a_booking_of_a_pool_that_its_partition_lacks_is_refused_only_on_its_gateways_word() {
    let (mut world, put_off) = (world(), (Status::Pending, Some(Reason::SoldOut)));
    world.stock("hotel", "week", "0-9", "air+hotel");
    set_rules(&mut world, &["week"], json!({"min_pools": 7}));
    let either = json!({"any_of": [{"pools": ["week"], "count": 1}, {"pools": ["room"], "count": 1}]});
    for op in [rooms_by_air("a", 1), by_air("a", either)] {
        for may_pull in [None, Some(true)] {
            assert_eq!(advise(&mut world, op.clone(), may_pull, |_| {}), put_off);
        }
    }
    let private = by_air("b", json!({"pools": ["private"], "count": 1}));
    assert_eq!(advise(&mut world, private, Some(false), |_| {}), (Status::Refused, Some(Reason::UnknownPool)));
    let hears = |world: &mut World| ask_for_pools(world, "air+hotel", &["room"]);
    assert_eq!(advise(&mut world, rooms_by_air("a", 1), Some(false), hears), put_off);
}
