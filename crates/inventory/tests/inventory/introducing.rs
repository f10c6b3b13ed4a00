//! Channels that older rules began with an introduction, and that so lack the sets before it.

use chimera_types::*;
use serde_json::json;

use crate::harness::*;
use crate::opening::{ADDED, approve, carry, news, proposal};

const BASE: PartitionId = PartitionId::listed(0);
const OLD: PartitionId = PartitionId::listed(3);

fn hand_over(world: &mut World, ledger: LedgerId, weight: u32) -> Entry {
    let (name, validators) = (&NETWORK.ledger(ledger).name, [json!({"name": "v0", "weight": weight})]);
    world.order(json!({"op": "set_validators", "key": weight.to_string(), "ledger": name, "validators": validators}));
    Entry::Handover(world.chain(name).sets.last_handover(ledger).unwrap().clone())
}

#[test]
fn a_channel_follows_a_handover_that_cites_a_set_from_before_its_introduction() {
    let mut world = World::new(1);
    world.set_rules(Rules::V3);
    for (ledgers, weight) in [(&[HOTEL][..], 4), (&[AIR, HOTEL], 5)] {
        let entries = ledgers.iter().map(|&ledger| hand_over(&mut world, ledger, weight)).collect();
        world.chain("air+hotel").commit(entries);
    }
    // Air's base chain hears of the hotel's two handovers there. Air's own cites the set between them.
    let [first, _, second] = <[Entry; 3]>::try_from(news(&world, OLD, BASE)).unwrap();
    world.chain("air").commit(vec![first, second]);
    let addition = proposal(&world, &[AIR, RAIL]);
    assert_eq!(approve(&mut world, &addition, "a", false), None);
    world.chains.push(Chain::at_origin(&NETWORK.with(addition.into()).unwrap(), ADDED, 1));
    world.set_rules(Rules::V3);
    for (from, to) in [(BASE, ADDED), (ADDED, BASE), (BASE, ADDED), (BASE, OLD)] {
        carry(&mut world, from, to);
    }
    let epoch = |world: &World| world.chains[ADDED.index()].app.channel(AIR, OLD).peer_epoch;
    assert_eq!(epoch(&world), 0);
    carry(&mut world, OLD, ADDED);
    assert_eq!(epoch(&world), 1);
}
