//! Nothing that a partition's thread does at once takes longer as the state grows.
//!
//! Where no count shows that, a test compares the CPU time of two jobs, which differ many times more without the bound.

use std::time::Duration;

use chimera_inventory::Inventory;
use chimera_ops::*;
use chimera_types::*;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

use crate::harness::*;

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
