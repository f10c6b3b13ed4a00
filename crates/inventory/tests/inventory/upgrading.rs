use chimera_inventory::Inventory;
use chimera_ops::*;
use chimera_types::{Application, Draft, GENESIS_FORMAT, Genesis, LedgerId, Link, Network, PartitionId, Rules, Scheme};
use serde_json::json;

use crate::harness::*;

#[test]
fn a_chain_never_goes_back_to_older_rules() {
    let mut world = World::stocked_under(Rules::V1);
    let chain = world.main();
    chain.rules = Rules::V2;
    chain.solo(HOTEL, vec![]);
    chain.rules = Rules::V1;
    chain.solo(RAIL, vec![]);
    assert!(chain.try_extend(&[HOTEL], vec![]).is_err());
    assert!(chain.try_extend(&[HOTEL, RAIL], vec![]).is_err());
    chain.rules = Rules::V2;
    chain.commit(vec![]);
}

#[test]
fn the_old_rules_take_no_snapshot_and_the_first_joint_block_under_the_new_ones_does() {
    let mut world = World::new(1);
    world.set_rules(Rules::V1);
    world.stock("hotel", "room", "0-9", "hotel+rail");
    assert!(world.chains.iter().all(|chain| chain.snapshots.is_empty()));

    let mut world = World::stocked_under(Rules::V1);
    world.send(trip("a", 2));
    let chain = world.main();
    chain.rules = Rules::V2;
    let (first, _) = (chain.commit(vec![]), chain.commit(vec![]));
    assert_eq!(chain.snapshots.keys().collect::<Vec<_>>(), [&first]);
    let mut restored = inventory(chain.id, 2, u64::MAX);
    restored.restore(&chain.blocks[&first].header, &mut chain.snapshots[&first].iter().cloned()).unwrap();
    assert_eq!(restored.read_booking(ACCOUNT, "a").state, BookingState::Booked);
}

#[test]
fn a_move_that_left_under_the_old_rules_arrives_under_the_new_ones() {
    let mut world = World::stocked_under(Rules::V1);
    world.order(move_rooms("m", 2, "hotel+rail", "hotel"));
    world.set_rules(Rules::V2);
    world.carry();
    assert_eq!(world.chain("hotel").pool(HOTEL, "room")[0], "0-1");
}

/// Restores a snapshot with one booking, in whose record one byte is changed. It counts from the end of the key.
fn restore_with_byte(offset: usize) -> Result<Inventory, String> {
    let mut world = World::stocked_under(Rules::V1);
    world.send(trip("the-key", 2));
    let chain = world.main();
    chain.rules = Rules::V2;
    let block = chain.commit(vec![]);
    let mut pieces = chain.snapshots[&block].iter().map(|piece| {
        let mut bytes = piece.to_vec();
        if let Some(key) = bytes.windows(7).position(|text| text == b"the-key") {
            bytes[key + 7 + offset] = 99;
        }
        bytes.into()
    });
    let mut restored = inventory(chain.id, 2, u64::MAX);
    restored.restore(&chain.blocks[&block].header, &mut pieces).map(|()| restored)
}

#[test]
fn a_snapshot_with_a_record_of_an_unknown_kind_is_refused() {
    const ROLE: usize = 2;
    assert!(restore_with_byte(ROLE).err().unwrap().contains("can't be decoded"));
}

#[test]
#[should_panic(expected = "can't be decoded")]
fn a_booking_that_cannot_be_decoded_is_never_taken_for_a_pruned_one() {
    const VERDICT: usize = 20;
    restore_with_byte(VERDICT).unwrap().read_booking(ACCOUNT, "the-key");
}

#[test]
fn a_partition_takes_up_newer_rules_once_every_ledger_has_consented() {
    let mut world = World::stocked_under(Rules::V1);
    let agreed = |chain: &mut Chain, ledgers: &[LedgerId]| {
        let link = |ledger: &LedgerId| Link { set: chain.sets.latest(*ledger).id, parent: chain.tips[ledger] };
        chain.app.consented_rules(&Vec::from_iter(ledgers.iter().map(link)))
    };
    let consent = |ledger| json!({"op": "upgrade", "key": "u", "ledger": ledger, "rules": 2});
    world.send(consent("hotel"));
    assert_eq!([agreed(world.chain("hotel"), &[HOTEL]), agreed(world.main(), &[HOTEL, RAIL])], [2, 1]);
    world.send(consent("rail"));
    let chain = world.main();
    assert_eq!([agreed(chain, &[HOTEL]), agreed(chain, &[HOTEL, RAIL])], [1, 2]);
    chain.rules = Rules::V2;
    chain.commit(vec![]);
    assert_eq!(agreed(chain, &[HOTEL]), 2);
}

#[test]
fn no_block_needs_a_consent_to_rules_6_under_any_genesis() {
    for format in 1..=GENESIS_FORMAT {
        let network = Network::with_scheme(Genesis { format, ..NETWORK.genesis().clone() }, Scheme::Simulated).unwrap();
        let chain = Chain::at_origin(&network, PartitionId::listed(4), u64::MAX);
        for ledgers in [&[HOTEL][..], &[HOTEL, RAIL]] {
            let link = |ledger: &LedgerId| Link { set: chain.sets.latest(*ledger).id, parent: chain.tips[ledger] };
            let links = ledgers.iter().map(link).collect();
            let draft = Draft {
                partition: PartitionId::listed(4),
                height: 1,
                links,
                time_ms: 1,
                settled: 0,
                body: network.origin(PartitionId::listed(4)),
            };
            assert_eq!(Rules::numbered(chain.app.agreed_rules(&draft)), Some(Rules::V6));
        }
    }
}

#[test]
fn validators_refuse_a_consent_to_rules_that_they_do_not_know() {
    let mut world = World::new(u64::MAX);
    let chain = world.chain("hotel");
    let unknown = Rules::LATEST.number() + 1;
    assert!(Request::from_value(json!({"op": "upgrade", "key": "u", "ledger": "hotel", "rules": unknown})).is_err());
    let command =
        wire::Command { key: wire::Key::new("u").unwrap(), body: wire::Body::Upgrade(UpgradeBody { rules: unknown }) };
    let mut signer = BatchSigner::new(NETWORK.clone(), chain.id, Author::Operator(HOTEL), secret(110 + HOTEL).clone());
    assert!(chain.try_extend(&[HOTEL], vec![signer.seal(0, [&command]).0]).is_err());
}

#[test]
fn a_ledger_whose_partner_is_dark_takes_up_rules_6_alone_and_the_book_follows_at_the_merge() {
    for old in [Rules::V1, Rules::V2, Rules::V3, Rules::V4, Rules::V5] {
        let mut world = World::stocked_under(old);
        world.send(trip("paid", 1));
        world.send(with(trip("held", 2), "hold_ms", 10_000));
        world.main().commit(Vec::new());
        world.main().solo(RAIL, Vec::new());
        world.set_rules(Rules::FLOOR);

        let (chain, order) = (world.main(), move_rooms("home", 9, "hotel+rail", "hotel"));
        chain.time_ms += 3_600_000;
        let dated = chain.batch(std::slice::from_ref(&order));
        assert_eq!(chain.app.admit(&dated).err(), None);
        let block = chain.solo(HOTEL, vec![dated]);
        assert_eq!(chain.outcome(block, (0, 0), &order, &[HOTEL]).reason, None, "the hold has lapsed, after {old:?}");

        chain.commit(Vec::new());
        let first = chain.commit(Vec::new());
        let mut restored = inventory(chain.id, 2, u64::MAX);
        restored.restore(&chain.blocks[&first].header, &mut chain.snapshots[&first].iter().cloned()).unwrap();
        chain.app = restored;
        world.carry();
        assert_eq!(world.chain("hotel").pool(HOTEL, "room")[0], "1-9");
        assert_eq!(world.main().pool(RAIL, "seat")[..2], ["1-9", "0"]);
        assert_eq!(["paid", "held"].map(|key| world.main().state(key)), [BookingState::Booked, BookingState::Expired]);
    }
}

#[test]
fn a_batch_that_an_old_gateway_signed_runs_under_rules_4_and_its_repeat_books_nothing_more() {
    for old in [Rules::V1, Rules::V2, Rules::V3] {
        let mut world = World::stocked_under(old);
        let batch = world.main().batch(&[trip("trip", 2)]);
        world.set_rules(Rules::FLOOR);
        let (first, repeat) = (world.main().send_batch(batch, &trip("trip", 2)), world.send(trip("trip", 2)));
        assert_eq!([units(&first), units(&repeat)], [[[0, 1]; 2]; 2]);
        assert_eq!(world.main().pool(HOTEL, "room")[1], "0-1");
    }
}

#[test]
fn a_snapshot_with_an_unknown_section_is_refused_by_that_name() {
    let mut world = World::new(1);
    world.stock("hotel", "room", "0-9", "hotel+rail");
    let chain = world.main();
    let block = chain.commit(Vec::new());
    let mut pieces = chain.snapshots[&block].iter().map(|piece| {
        let mut bytes = piece.to_vec();
        piece.windows(5).position(|text| text == b"heard").into_iter().for_each(|at| bytes[at + 4] = b't');
        bytes.into()
    });
    let problem = inventory(chain.id, 2, 1).restore(&chain.blocks[&block].header, &mut pieces).unwrap_err();
    assert!(problem.contains(r#"doesn't know its section "heart""#), "{problem}");
}
