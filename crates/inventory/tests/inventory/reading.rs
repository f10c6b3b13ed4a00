use chimera_inventory::{Audience, View};
use chimera_ops::*;
use serde_json::{Value, json};

use crate::harness::*;

/// Every page of a search in `hotel+rail`.
fn search(world: &mut World, query: Value) -> Vec<Vec<(String, u32)>> {
    let query = with(with(with(query, "op", "search"), "partition", "hotel+rail"), "ledger", "hotel");
    let Operation::Search(mut query) = operation(query) else { panic!() };
    let mut pages = Vec::new();
    loop {
        let page = world.main().app.search(View::Decided, HOTEL, &query);
        pages.push(page.pools.into_iter().map(|pool| (pool.pool, pool.free)).collect());
        query.cursor = page.next;
        if query.cursor.is_none() {
            return pages;
        }
    }
}

#[test]
fn reads_show_nothing_of_undecided_blocks() {
    let mut world = World::stocked();
    world.send(trip("a", 2));
    world.order(
        json!({"op": "stock", "key": "s", "ledger": "hotel", "pool": "new", "units": "0", "partition": "hotel+rail"}),
    );
    let import = world.imports(HOTEL, "hotel", "hotel+rail");
    let chain = world.main();
    let first = chain.joint(vec![chain.batch(&[trip("b", 3), amend("cancel", "c", "a")])]);
    chain.joint(vec![chain.batch(&[move_rooms("m", 2, "hotel+rail", "hotel")])]);
    chain.joint(import);
    assert_eq!([chain.pool(HOTEL, "room"), chain.pool(HOTEL, "new")], [["2-9", "0-1", ""], ["", "", ""]]);
    assert_eq!([chain.state("a"), chain.state("b")], [BookingState::Booked, BookingState::Unknown]);
    let place = Place::new(chain.id, None, chain.height(&first));
    chain.decide(&[HOTEL], first);
    assert!(!chain.app.has_reached(&place) && chain.app.has_reached(&Place { ledger: Some(HOTEL), ..place }));
    chain.decide(&[RAIL], first);
    assert!(chain.app.has_reached(&place));
    assert_eq!(chain.pool(HOTEL, "room"), ["0-1,5-9", "2-4", ""]);
    assert_eq!(chain.app.read_booking(ACCOUNT, "b").holds[1].units, [2, 3, 4]);
    assert_eq!(search(&mut world, json!({"prefix": ""})), [[("room".to_string(), 7)]]);
}

#[test]
fn a_search_forgets_the_pools_of_a_fork_that_their_ledger_has_left() {
    let mut world = World::stocked();
    world.order(json!({"op": "stock", "key": "s", "ledger": "hotel", "pools": ["new", "newer"], "units": "0",
        "partition": "hotel+rail"}));
    let (import, fork) = (world.imports(HOTEL, "hotel", "hotel+rail"), world.main().tips.clone());
    world.main().solo(HOTEL, Vec::new());
    world.main().solo(HOTEL, import);
    assert_eq!(search(&mut world, json!({"prefix": ""})).concat().len(), 3);

    world.main().tips = fork;
    world.order(trip("a", 2));
    assert_eq!(search(&mut world, json!({"prefix": ""})), [[("room".to_string(), 8)]]);
}

#[test]
fn a_search_pages_through_a_prefix_or_a_list_in_order_of_name() {
    let mut world = World::stocked();
    let name = |n: u32| format!("{}/{n:04}", ["Graz", "Köln", "Wien"][n as usize % 3]);
    for half in [0..1_000, 1_000..2_000] {
        let pools: Vec<_> = half.map(|n| name(n * 7 % 2_000)).collect();
        world.send(json!({"op": "stock", "key": pools[0], "ledger": "hotel", "pools": pools, "units": "0-4", "partition": "hotel+rail"}));
    }
    world.send(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": [name(1)]}));
    let pages = search(&mut world, json!({"prefix": "Ko\u{308}ln/", "limit": 333}));
    assert_eq!(pages.iter().map(Vec::len).collect::<Vec<_>>(), [333, 333]);
    assert_eq!(pages.concat(), (4..2_000).step_by(3).map(|n| (name(n), 5)).collect::<Vec<_>>());

    let pages = search(&mut world, json!({"pools": ["room", "absent", name(0), "room"], "limit": 2}));
    assert_eq!(pages, [vec![(name(0), 5), ("absent".into(), 0)], vec![("room".into(), 10)]]);
}

#[test]
fn a_feed_resumes_where_it_stopped_and_shows_each_audience_its_own_part() {
    let mut world = World::stocked();
    world.send(with(trip("a", 1), "hold_ms", 60_000));
    world.send(trip("refused", 11));
    world.send(amend("confirm", "y", "a"));
    world.send(with(trip("b", 2), "replaces", "a"));
    world.send(amend("cancel", "c", "b"));
    let chain = world.main();
    chain.joint(vec![chain.batch(&[trip("undecided", 1)])]);

    let (mut page, mut seen) = (chimera_inventory::FeedPage { more: true, ..Default::default() }, Vec::new());
    while page.more {
        page = chain.app.feed(Audience::Account(ACCOUNT), page.next, 2);
        seen.extend(
            page.changes.iter().map(|change| format!("{} {:?} {}", change.booking, change.state, change.holds.len())),
        );
    }
    assert_eq!(seen, ["a Held 2", "a Booked 2", "a Replaced 2", "b Booked 2", "b Cancelled 2"]);
    assert_eq!(chain.app.feed(Audience::Account("rival"), FeedCursor::default(), 100).changes, []);
    let rails = chain.app.feed(Audience::Ledger(RAIL), FeedCursor::default(), 100).changes;
    assert_eq!(rails.iter().flat_map(|change| &change.holds).map(|hold| &*hold.pool).collect::<Vec<_>>(), ["seat"; 5]);
}

#[test]
fn a_ledgers_feed_has_its_operators_decided_moves_and_withdrawals() {
    let mut world = World::stocked();
    world.send(move_rooms("move", 2, "hotel+rail", "air+hotel"));
    world.send(json!({"op": "withdraw", "key": "out", "ledger": "hotel", "partition": "hotel+rail", "pools": ["room"], "count": 1}));
    world.send(trip("a", 1));
    world
        .send(json!({"op": "move", "key": "all", "ledger": "hotel", "all": true, "from": "hotel+rail", "to": "hotel"}));
    assert_eq!(world.send(move_rooms("refused", 2, "hotel+rail", "hotel")).status, Status::Refused);
    world.stock("hotel", "room", "10-19", "hotel+rail");
    let chain = world.main();
    let undecided = chain.joint(vec![chain.batch(&[move_rooms("later", 1, "hotel+rail", "hotel")])]);

    let mut query = Feed { partition: "hotel+rail".into(), ledger: None, cursor: None, limit: None, follow: false };
    let now = Feed { cursor: Some(Feed::NOW.into()), ..query.clone() }.start().unwrap();
    let mut read_on = |chain: &Chain| {
        let (mut seen, mut more) = (Vec::new(), true);
        while more {
            let page = chain.app.feed(Audience::Ledger(HOTEL), query.start().unwrap(), 1);
            assert!(page.moves.len() <= 1);
            seen.extend(page.moves.iter().map(|one| json!([one.key, one.to, one.moved[0].pool, one.moved[0].units])));
            (query.cursor, more) = (Some(page.next.to_string()), page.more);
        }
        Value::from(seen)
    };
    let moves =
        json!([["move", "air+hotel", "room", "0-1"], ["out", null, "room", "2"], ["all", "hotel", "room", "4-9"]]);
    assert_eq!(read_on(chain), moves);
    let now = chain.app.feed(Audience::Ledger(HOTEL), now, 9).next;
    chain.decide(&[HOTEL], undecided);
    assert_eq!(read_on(chain), json!([["later", "hotel", "room", "10"]]));
    assert_eq!(chain.app.feed(Audience::Ledger(HOTEL), now, 9).moves.len(), 1);
    for other in [Audience::Ledger(RAIL), Audience::Account(ACCOUNT)] {
        assert_eq!(chain.app.feed(other, FeedCursor::default(), 9).moves, []);
    }
}
