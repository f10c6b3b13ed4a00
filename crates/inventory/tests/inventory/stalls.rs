//! Nothing that a partition's thread does at once takes longer as the state grows.
//!
//! Where no count shows that, a test compares the CPU time of two jobs, which differ many times more without the bound.

use std::time::Duration;

use chimera_inventory::{Inventory, LAPSE_WAIT_MS};
use chimera_ops::*;
use chimera_types::*;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

use crate::harness::*;
use crate::{lapsing, pulling};

/// The least of several tries.
fn cpu_time<T>(mut job: impl FnMut() -> T) -> Duration {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let timed = |_| {
        let (start, _result) = (now(), job());
        now() - start
    };
    (0..7).map(timed).min().unwrap()
}

#[test]
fn an_old_extract_is_made_again_without_the_parts_of_all_accounts() {
    let mut world = World::new(u64::MAX);
    let chain = world.chain("hotel");
    for numbers in Vec::from_iter(0..4_000).chunks(80) {
        let admit = |n: &u32| {
            let (name, identities) =
                (format!("agency-{n:04}"), [secret(9 + u8::from(n.is_multiple_of(3_999))).identity()]);
            json!({"op": "admit_account", "key": name, "ledger": "hotel", "account": name, "identities": identities})
        };
        chain.commit(vec![chain.batch(&Vec::<Value>::from_iter(numbers.iter().map(admit)))]);
    }
    let (block, keys) = (chain.joint(vec![]), [secret(10).identity()]);
    let first = chain.app.extract(&block, &keys).unwrap();
    assert!(first.windows(11).any(|name| name == b"agency-3999"));
    let executing = cpu_time(|| chain.commit(vec![]));
    let remaking = cpu_time(|| assert_eq!(chain.app.extract(&block, &keys).unwrap(), first));
    assert!(remaking < executing / 3, "{remaking:?} against {executing:?}");
}

#[test]
fn a_block_with_more_batches_than_it_can_pay_for_has_no_signature_checked() {
    let mut world = World::stocked();
    let chain = world.main();
    let Entry::Application(batch) = chain.batch(&[trip("k", 1)]) else { unreachable!() };
    let mut forged = batch.to_vec();
    forged[1] ^= 1;
    let most = (BLOCK_WORK_MAX / SIGNATURE_WORK) as usize;
    for (count, problem) in [(most, "a batch has a bad signature"), (most + 1, "the block has too much work")] {
        let entries = vec![Entry::Application(forged.clone().into()); count];
        assert_eq!(chain.try_extend(&[HOTEL, RAIL], entries), Err(problem.into()));
    }
}

#[test]
fn a_gateway_takes_no_extract_with_more_records_than_a_block_can_append() {
    for (records, is_taken) in [(200_000, true), (400_000, false)] {
        let mut world = World::new(u64::MAX);
        let chain = world.main();
        chain.app.book.state.mirror_records(&[], records).unwrap();
        let block = chain.joint(vec![]);
        let mut gateway = Inventory::mirror(NETWORK.clone(), chain.id, chain.app.config.clone(), Vec::new());
        let applied = gateway.apply(&chain.blocks[&block].header, &chain.app.extract(&block, &[]).unwrap());
        assert_eq!(applied.is_ok(), is_taken);
    }
}

fn stock_hotel(world: &mut World, pools: &[String], units: &Units, partition: &str) {
    for pools in pools.chunks(256) {
        let stock = json!({"op": "stock", "key": pools[0], "ledger": "hotel", "pools": pools, "units": units});
        world.send(with(stock, "partition", partition));
    }
}

fn names(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("p{number}")).collect()
}

/// The hotel's base chain with 62 pools, each with so many separate units.
fn scattered(thousands: u16) -> (World, Vec<String>) {
    let (mut world, pools) = (World::new(u64::MAX), names(62));
    for first in (0..thousands).map(|at| 2_000 * at) {
        let units = Units::from_iter((first..first + 2_000).step_by(2));
        let stock = json!({"op": "stock", "key": first.to_string(), "ledger": "hotel", "pools": pools});
        world.order(with(with(stock, "units", units.to_string()), "partition", "hotel"));
    }
    (world, pools)
}

#[test]
fn a_pull_costs_no_more_for_its_pools_being_scattered() {
    let [few, many] = [1, 30].map(|thousands| {
        let (mut world, pools) = scattered(thousands);
        world.order(
            json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": pools, "rules": {"shared": true}}),
        );
        let need = |units: &str| Need {
            pools: pools[..31].iter().map(|pool| wire::PoolDigest::of(pool)).collect(),
            count: 1,
            candidates: vec![Candidates { units: units.parse().unwrap(), lacking: u32::MAX >> 1 }],
        };
        // Only the last need can't be met, since the others take its units.
        let (chain, ask) = (world.chain("hotel"), Ask::Units([vec![need("0-65535"); 9], vec![need("0-16")]].concat()));
        let batch = pulling::batch(chain, &[pulling::pull("p", "hotel+rail", chain.time_ms, ask)]);
        cpu_time(|| {
            let block = chain.commit(vec![batch.clone()]);
            assert_eq!(pulling::refusal(chain, block), Some(Reason::SoldOut));
        })
    });
    assert!(many < 4 * few, "{many:?} against {few:?}");
}

#[test]
fn passing_over_closed_units_costs_no_more_for_their_being_scattered() {
    let [few, many] = [1, 16].map(|thousands| {
        let (mut world, pools) = scattered(thousands);
        world.order(json!({"op": "close", "key": "c", "ledger": "hotel", "pools": pools}));
        world.order(json!({"op": "reopen", "key": "r", "ledger": "hotel", "pools": pools[31..], "units": "998"}));
        let options = Vec::from_iter(pools.chunks(31).map(|pools| json!({"pools": pools, "count": 1})));
        let book = |key| json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "any_of": options}]});
        assert_eq!(units(&world.order(book("first".to_string()))), [[998]; 31]);

        let chain = world.chain("hotel");
        let time = cpu_time(|| chain.commit(vec![chain.batch(&[book(chain.time_ms.to_string())])]));
        assert!(chain.app.admit(&chain.batch(&[book("next".into())])).unwrap().work > chain.app.counted_work());
        assert_eq!(chain.app.read_pool(0, HOTEL, "p61").closed.len(), 1_000 * usize::from(thousands) - 1);
        time
    });
    assert!(many < 4 * few, "{many:?} against {few:?}");
}

/// A hold of a seat, and of `count` units in each of the first 217 pools of [`names`].
fn wide_hold(key: usize, count: usize, hold_ms: u64) -> Value {
    let pools = names(7 * 31);
    let legs = pools.chunks(31).map(|pools| json!({"ledger": "hotel", "pools": pools, "count": count}));
    let legs = Vec::from_iter(legs.chain([json!({"ledger": "rail", "pools": ["seat"], "count": 1})]));
    json!({"op": "book", "key": key.to_string(), "legs": legs, "hold_ms": hold_ms})
}

fn with_wide_holds(holds: usize, count: usize) -> World {
    let mut world = World::stocked();
    stock_hotel(&mut world, &names(7 * 31), &Units::every(), "hotel+rail");
    world.stock("rail", "seat", "10-999", "hotel+rail");
    let chain = world.main();
    (0..holds).for_each(|key| _ = chain.commit(vec![chain.batch(&[wide_hold(key, count, 60_000)])]));
    world
}

#[test]
fn a_block_cancels_no_more_units_than_one_can_book() {
    let mut world = with_wide_holds(300, 16);
    let chain = world.main();
    let cancels = chain.batch(&Vec::from_iter((0..300).map(|n| amend("cancel", &format!("c{n}"), &n.to_string()))));
    assert_eq!(chain.app.admit(&cancels).unwrap().work, BLOCK_WORK_MAX);
    chain.commit(vec![cancels.clone()]);
    assert_eq!([chain.state("150"), chain.state("240")], [BookingState::Cancelled, BookingState::Held]);
    chain.commit(vec![cancels]);
    assert_eq!(chain.pool(HOTEL, "p0"), ["0-65535", "", ""]);
}

fn admit_modest(world: &mut World) {
    for ledger in ["hotel", "rail"] {
        let admit = json!({"op": "admit_account", "key": "a", "ledger": ledger, "account": "modest"});
        world.send(with(admit, "identities", json!([secret(9).identity()])));
    }
}

#[test]
fn one_accounts_backlog_of_holds_delays_no_expiry_or_lapse_of_another() {
    for is_solo in [false, true] {
        let mut world = with_wide_holds(200, 1);
        admit_modest(&mut world);
        let chain = world.main();
        let holds = ["a", "b", "c"].map(|key| with(trip(key, 1), "hold_ms", 60_000));
        chain.commit(vec![chain.batch_by(Author::Account("modest".into()), 9, &holds)]);
        assert_eq!(chain.pool(HOTEL, "room")[1], "0-2");
        chain.time_ms += 60_000 + LAPSE_WAIT_MS;
        for backlog in ["92-199", "184-199", ""] {
            _ = if is_solo { chain.solo(HOTEL, vec![]) } else { chain.commit(vec![]) };
            assert_eq!([&chain.pool(HOTEL, "room")[1], &chain.pool(HOTEL, "p0")[1]], ["", backlog]);
        }
    }
}

#[test]
fn making_accounts_known_in_a_partition_costs_no_more_for_its_many_caps() {
    let [few, many] = [1, 20_000].map(|caps| {
        let mut world = World::new(u64::MAX);
        for pools in names(caps).chunks(1_000) {
            let op = json!({"op": "set_rules", "key": pools[0], "ledger": "hotel", "pools": pools, "create": true});
            world.order(with(op, "rules", json!({"shared": true, "max_per_account": 4})));
        }
        for (ledger, name) in [(HOTEL, "hotel"), (RAIL, "rail")] {
            for account in (0..50).map(|number| number.to_string()) {
                let admit = json!({"op": "admit_account", "key": account, "ledger": name, "account": account});
                world.order(with(admit, "identities", json!([secret(9).identity()])));
            }
            world
                .imports(ledger, name, "hotel+rail")
                .into_iter()
                .for_each(|entry| _ = world.main().commit(vec![entry]));
        }
        let (reveals, chain) = (world.imports(HOTEL, "hotel", "hotel+rail"), world.main());
        assert_eq!(reveals.len(), 50);
        let block = chain.joint(reveals.clone());
        cpu_time(|| chain.app.execute(&chain.blocks[&block].header.draft, &reveals).unwrap())
    });
    assert!(many < 4 * few, "{many:?} against {few:?}");
}

/// The first block after a merge that has three blocks' worth of a rival's lapsed holds to end.
fn book_amid_lapsed_holds(op: Value) -> Outcome {
    let mut world = with_wide_holds(200, 1);
    admit_modest(&mut world);
    let chain = world.main();
    let late = chain.time_ms + 60_000 + LAPSE_WAIT_MS;
    (0..3).for_each(|_| lapsing::solo_at(chain, HOTEL, late));
    lapsing::merge(chain);
    let outcome = chain.send_batch(chain.batch_by(Author::Account("modest".into()), 9, std::slice::from_ref(&op)), &op);
    assert_eq!(chain.app.due_ms(), Some(0));
    (0..3).for_each(|_| _ = chain.commit(vec![]));
    assert_eq!(chain.pool(RAIL, "seat")[1], if outcome.reason.is_none() { "0" } else { "" });
    outcome
}

#[test]
fn after_a_merge_a_booking_waits_for_no_other_accounts_lapsed_holds() {
    assert_eq!(book_amid_lapsed_holds(trip("a", 1)).reason, None);
    let mut held_seat = trip("b", 1);
    held_seat["legs"][1] = json!({"ledger": "rail", "pools": ["seat"], "units": [199]});
    assert_eq!(book_amid_lapsed_holds(held_seat).reason, Some(Reason::Busy));
}

#[test]
#[should_panic(expected = "a rival's lapsed holds put the booking off")]
fn after_a_merge_a_booking_waits_for_no_lapsed_holds_of_its_own_pools() {
    let mut op = trip("a", 1);
    op["legs"][0]["pools"] = json!(["p0"]);
    assert_ne!(book_amid_lapsed_holds(op).reason, Some(Reason::Busy), "a rival's lapsed holds put the booking off");
}
