use chimera_ops::*;
use chimera_types::{Application, Entry, Rejection};
use serde_json::json;

use crate::harness::*;

#[test]
fn stock_is_refused_whole_if_the_ledger_has_any_of_it_anywhere() {
    let mut world = World::stocked();
    assert_eq!(world.stock("hotel", "room", "9-12", "air+hotel").reason, Some(Reason::AlreadyStocked));
    let both = json!({"op": "stock", "key": "s", "ledger": "hotel", "pools": ["new", "room"], "units": "0", "partition": "hotel"});
    assert_eq!(world.send(both).reason, Some(Reason::AlreadyStocked));
    assert_eq!(world.stock("hotel", "new", "0", "hotel").status, Status::Committed);
    assert_eq!(world.stock("hotel", "room", "10-12", "air+hotel").status, Status::Committed);
    assert_eq!(world.chain("air+hotel").pool(HOTEL, "room")[0], "10-12");
    assert_eq!(world.chain("hotel").pool(HOTEL, "room"), ["", "", ""]);
}

#[test]
fn a_move_takes_only_free_units_and_arrives_exactly_once() {
    let mut world = World::stocked();
    world.send(trip("a", 7));
    let outcome = world.order(move_rooms("m", 5, "hotel+rail", "air+hotel"));
    assert_eq!(units(&outcome), [[7, 8, 9]]);
    let (source, to) = (world.chain("hotel").id, world.chain("air+hotel").id);
    assert_eq!(outcome.certificate.unwrap().sent, [Sent { to, count: 3 }]);
    assert_eq!(world.main().app.channel(HOTEL, source).unacknowledged, 1);

    let first_hop = world.imports(HOTEL, "hotel+rail", "hotel").remove(0);
    world.chain("hotel").commit(vec![first_hop.clone(), first_hop]);
    let import = world.imports(HOTEL, "hotel", "air+hotel").remove(0);
    let chain = world.chain("air+hotel");
    let block = chain.joint(vec![import.clone(), import.clone()]);
    assert_eq!((chain.app.admit(&import), chain.app.channel(HOTEL, source).received), (Err(Rejection::Early), 0));
    chain.decide(&[AIR, HOTEL], block);
    assert_eq!((chain.app.admit(&import), chain.app.channel(HOTEL, source).received), (Err(Rejection::Stale), 1));

    world.send(move_rooms("on", 1, "air+hotel", "hotel"));
    world.chain("air+hotel").commit(vec![import]);
    assert_eq!(world.chain("air+hotel").pool(HOTEL, "room"), ["8-9", "", ""]);
    assert_eq!(world.main().app.channel(HOTEL, source).unacknowledged, 0);
    assert_eq!(world.send(move_rooms("none", 1, "hotel+rail", "hotel")).reason, Some(Reason::SoldOut));
    assert_eq!(units(&world.send(move_rooms("m", 5, "hotel+rail", "air+hotel"))), [[7, 8, 9]]);
}

#[test]
fn an_import_needs_the_owning_ledgers_quorum_and_every_byte_intact() {
    let mut world = World::stocked();
    world.order(move_rooms("m", 5, "hotel+rail", "hotel"));
    let source = world.main();
    let by_rail = source.app.exports(HOTEL, &source.proof(source.tips[&HOTEL], &[RAIL]), &source.sets).remove(0);
    let Entry::Application(genuine) = world.imports(HOTEL, "hotel+rail", "hotel").remove(0) else { panic!() };
    let chain = world.chain("hotel");
    let flip = |at: usize| genuine.iter().enumerate().map(|(i, byte)| byte ^ u8::from(i == at)).collect();
    for forged in (0..genuine.len()).map(flip).map(Entry::Application).chain(chain.app.imports(&by_rail)) {
        assert!(chain.app.admit(&forged).is_err());
        if let Ok(block) = chain.try_extend(&[HOTEL], vec![forged]) {
            chain.decide(&[HOTEL], block);
        }
        assert_eq!(chain.pool(HOTEL, "room")[0], "");
    }
    chain.commit(vec![Entry::Application(genuine)]);
    assert_eq!(chain.pool(HOTEL, "room")[0], "0-4");
}

#[test]
fn cancelled_units_can_be_booked_at_once_but_moved_only_when_settled() {
    let mut world = World::stocked();
    world.send(trip("a", 9));
    let chain = world.main();
    let early = move_rooms("early", 10, "hotel+rail", "hotel");
    let block = chain.joint(vec![
        chain.batch(&[amend("cancel", "c", "a"), trip("b", 2)]),
        chain.batch(std::slice::from_ref(&early)),
    ]);
    chain.decide(&[HOTEL, RAIL], block);
    assert_eq!(units(&chain.outcome(block, (1, 0), &early, &[HOTEL])), [[9]]);
    let waiting = world.order(move_rooms("rest", 10, "hotel+rail", "hotel"));
    assert_eq!((waiting.status, waiting.reason, waiting.certificate), (Status::Pending, Some(Reason::Unsettled), None));
    assert_eq!(units(&world.order(move_rooms("rest", 10, "hotel+rail", "hotel"))), [[2, 3, 4, 5, 6, 7, 8]]);
}

#[test]
fn withdrawn_units_leave_the_ledger_and_can_be_stocked_again() {
    let mut world = World::stocked();
    world.send(trip("a", 2));
    let withdraw = json!({"op": "withdraw", "key": "w", "ledger": "hotel", "pools": ["room"], "units": "1-3", "partition": "hotel+rail"});
    assert_eq!(units(&world.send(withdraw)), [[2, 3]]);
    assert_eq!(world.main().pool(HOTEL, "room"), ["4-9", "0-1", ""]);
    assert_eq!(world.stock("hotel", "room", "1-3", "hotel").reason, Some(Reason::AlreadyStocked));
    assert_eq!(world.stock("hotel", "room", "2-3", "hotel").status, Status::Committed);
}

#[test]
fn a_backlog_crosses_in_several_imports_in_order_and_all_of_it_can_come_home() {
    let mut world = World::new(u64::MAX);
    for group in 0..20 {
        let pools: Vec<_> = (0..1_000).map(|n| format!("{group}/{n}")).collect();
        let stock = json!({"op": "stock", "key": pools[0], "ledger": "hotel", "pools": pools, "units": "0-99", "partition": "air+hotel"});
        world.order(stock);
    }
    let imports = world.imports(HOTEL, "hotel", "air+hotel");
    assert_eq!(imports.len(), 3);
    assert_eq!(world.chain("air+hotel").app.admit(&imports[1]), Err(Rejection::Early));
    world.carry();

    let (mut page, mut pages, mut moved) = (0, 1, Vec::new());
    while page < pages {
        let all = json!({"op": "move", "key": page.to_string(), "ledger": "hotel", "all": true, "page": page, "from": "air+hotel", "to": "hotel"});
        let outcome = world.send(all);
        (page, pages) = (page + 1, outcome.pages.unwrap());
        moved.extend(outcome.moved);
    }
    assert_eq!((pages, moved.len()), (20, 20_000));
    for lot in moved {
        assert_eq!(lot.units.to_string(), "0-99");
        assert_eq!(["hotel", "air+hotel"].map(|at| world.chain(at).pool(HOTEL, &lot.pool)[0].clone()), ["0-99", ""]);
    }
}

#[test]
fn replaying_takes_no_import_whose_proof_was_bad() {
    let mut world = World::stocked();
    world.order(move_rooms("m", 3, "hotel+rail", "hotel"));
    let source = world.main();
    let mut proof = source.proof(source.tips[&HOTEL], &[HOTEL, RAIL]);
    proof.quorums[0] = source.quorum(proof.quorums[0].statement.clone(), |seed| seed == 0);
    let exports = source.app.exports(HOTEL, &proof, &source.sets);
    let good = world.imports(HOTEL, "hotel+rail", "hotel");
    let chain = world.chain("hotel");
    let bad = chain.app.imports(exports.iter().find(|export| export.to == chain.id).unwrap());
    let blocks = [bad.clone(), [bad, good].concat()].map(|entries| chain.commit(entries));

    let mut log: Vec<_> = chain.blocks.iter().collect();
    log.sort_by_key(|(_, block)| block.header.draft.height);
    let (mut restarted, mut seen) = (inventory(chain.id, 2, u64::MAX), Vec::new());
    for (hash, block) in log {
        let hashes: Vec<_> = block.entries.iter().map(Entry::hash).collect();
        assert_eq!(restarted.replay(&block.header, &block.entries, &hashes).unwrap().results, block.header.results);
        restarted.prune(hash);
        if blocks.contains(hash) {
            seen.push(restarted.read_pool(chimera_inventory::View::Decided, HOTEL, "room").free.to_string());
        }
    }
    assert_eq!(seen, ["", "0-2"]);
}

#[test]
fn a_move_can_keep_units_together_and_take_all_or_none() {
    let mut world = World::stocked();
    world.stock("hotel", "next", "3-12", "hotel+rail");
    let both = |key, count, conditions: &[&str]| {
        let op = with(move_rooms(key, count, "hotel+rail", "hotel"), "pools", ["room", "next"]);
        conditions.iter().fold(op, |op, condition| with(op, condition, true))
    };
    assert_eq!(units(&world.send(both("a", 2, &["same_units"]))), [[3, 4], [3, 4]]);
    assert_eq!(world.send(both("b", 6, &["same_units", "all_or_none"])).reason, Some(Reason::SoldOut));
    assert_eq!(world.send(both("c", 9, &["all_or_none"])).reason, Some(Reason::SoldOut));
    let unknown = with(both("d", 1, &["all_or_none"]), "pools", ["room", "none"]);
    assert_eq!(world.send(unknown).reason, Some(Reason::UnknownPool));
    assert_eq!(units(&world.send(both("e", 1, &["all_or_none"]))), [[0], [5]]);
    let withdraw = |key, condition| {
        let op = json!({"op": "withdraw", "key": key, "ledger": "hotel", "pools": ["room", "next"], "units": "5-7", "partition": "hotel+rail"});
        with(op, condition, true)
    };
    assert_eq!(world.send(withdraw("f", "all_or_none")).reason, Some(Reason::UnitUnavailable));
    assert_eq!(units(&world.send(withdraw("g", "same_units"))), [[6, 7], [6, 7]]);

    // Unit 8 would make it whole, once its cancellation is settled.
    world.send(crate::replacing::stay("h", &[8]));
    let chain = world.main();
    let whole = both("i", 2, &["same_units", "all_or_none"]);
    let block =
        chain.commit(vec![chain.batch(&[amend("cancel", "n", "h")]), chain.batch(std::slice::from_ref(&whole))]);
    assert_eq!(chain.app.receipts(&block).unwrap().put_off(1, 0), Some(Reason::Unsettled));
    assert_eq!(units(&world.send(whole)), [[8, 9], [8, 9]]);
}
