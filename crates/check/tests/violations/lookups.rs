//! Searches and feeds.

use super::*;

fn row(pool: &str, free: u32, booked: u32) -> Value {
    json!({"pool": pool, "free": free, "booked": booked, "pending": 0})
}

fn search(height: u64, cursor: Option<&str>, rows: &[Value], next: Option<&str>) -> Value {
    json!({"op": {"op": "search", "partition": JOINT, "ledger": "hotel", "prefix": "r", "cursor": cursor, "limit": 2},
           "outcome": {"status": "ok", "height": height, "pools": rows, "next": next}})
}

fn three_pools(lines: &[Value]) -> Vec<Value> {
    [&[stock("s3", "hotel", "roof", "0-1", 2), stock("s4", "hotel", "rotunda", "0-1", 3)], lines].concat()
}

#[test]
fn a_search_is_one_snapshot() {
    let legs = json!([{"ledger": "hotel", "pools": ["roof", "room"], "count": 1},
                      {"ledger": "rail", "pools": ["seat"], "count": 1}]);
    let holds = json!([{"leg": 0, "ledger": "hotel", "pool": "roof", "units": [0]},
                       {"leg": 0, "ledger": "hotel", "pool": "room", "units": [0]},
                       {"leg": 1, "ledger": "rail", "pool": "seat", "units": [0]}]);
    let stay = during(40, 90, committed(json!({"op": "book", "key": "a", "legs": legs}), 2, json!({"holds": holds})));
    let found = |height, roof, room| {
        let rows = [row("roof", 2 - roof, roof), row("room", 4 - room, room)];
        three_pools(&[stay.clone(), search(height, None, &rows, Some("x"))])
    };
    passes(&found(1, 0, 0));
    passes(&found(2, 1, 1));
    assert_eq!(judge_in(Scope::All, &stocked(&found(1, 0, 1))).broken(), [Promise::TrueReads]);
    breaks(Promise::TrueReads, &found(2, 0, 1));
    breaks(Promise::FreshReads, &[book("a", 2, &[0], &[0]), search(1, None, &[row("room", 4, 0)], None)]);
}

#[test]
fn pages_show_each_pool_once() {
    let [roof, room, rotunda] = [row("roof", 2, 0), row("room", 4, 0), row("rotunda", 2, 0)];
    let pages = |first: &[&Value], second: &[&Value]| {
        let [first, second] = [first, second].map(|rows| rows.iter().copied().cloned().collect::<Vec<_>>());
        three_pools(&[search(1, None, &first, Some("x")), search(1, Some("x"), &second, None)])
    };
    passes(&pages(&[&roof, &room], &[&rotunda]));
    passes(&pages(&[&roof], &[&room, &rotunda]));
    breaks(Promise::WholePages, &pages(&[&roof, &room], &[&room, &rotunda]));
    breaks(Promise::WholePages, &pages(&[&roof], &[&rotunda]));
    breaks(Promise::WholePages, &pages(&[&roof, &room], &[]));
    breaks(Promise::WholePages, &pages(&[&room, &roof], &[&rotunda]));
    breaks(Promise::WholePages, &pages(&[&roof, &room, &rotunda], &[]));
    breaks(Promise::WholePages, &pages(&[&roof, &room], &[&rotunda, &row("suite", 0, 0)]));
    let listed = |rows| with(search(1, None, rows, None), json!({"op": {"prefix": null, "pools": ["room", "attic"]}}));
    let both = [row("attic", 0, 0), room];
    passes(&[listed(&both)]);
    breaks(Promise::WholePages, &[listed(&both[1..])]);
}

#[test]
fn a_moving_unit_is_not_counted_twice() {
    let broken = |here, elsewhere: Value| {
        let found = search(if here == 4 { 1 } else { 2 }, None, &[with(row("room", here, 0), elsewhere)], None);
        judge_in(Scope::All, &stocked(&[during(20, 90, move_rooms(2, JOINT, "hotel", 1, &[0])), found])).broken()
    };
    assert_eq!(broken(3, json!({"elsewhere": {"hotel": 1}})), []);
    assert_eq!(broken(3, json!({"elsewhere": {"hotel": 0}})), []);
    assert_eq!(broken(4, json!({"elsewhere": {"hotel": 1}})), [Promise::CountedOnce]);
    assert_eq!(broken(3, json!({"elsewhere": {"rail": 0}})), [Promise::CountedOnce]);
}

pub fn change(booking: &Value, height: u64, state: &str) -> Value {
    let (key, holds) = (&booking["op"]["key"], &booking["outcome"]["holds"]);
    json!({"height": height, "account": "tours", "booking": key, "state": state, "holds": holds})
}

pub fn feed(height: u64, cursor: Option<&str>, changes: &[&Value], next: &str, more: bool) -> Value {
    json!({"op": {"op": "feed", "partition": JOINT, "cursor": cursor},
           "outcome": {"status": "ok", "height": height, "changes": changes, "next": next, "more": more}})
}

/// Two bookings in one block and a cancel, and the changes that they make.
fn trade() -> ([Value; 3], [Value; 3]) {
    let (a, b) = (book("a", 1, &[0], &[0]), with(book("b", 1, &[1], &[1]), json!({"outcome": {"index": 1}})));
    let changes = [change(&a, 1, "booked"), change(&b, 1, "booked"), change(&a, 2, "cancelled")];
    ([a, b, about("cancel", "a", 2, "released")], changes)
}

#[test]
fn a_feed_has_just_the_changes_in_order() {
    let (writes, [a, b, undo]) = trade();
    let whole = |changes: &[&Value]| [&writes[..], &[feed(2, None, changes, "x", false)]].concat();
    passes(&whole(&[&a, &b, &undo]));
    let changed = |fields| with(b.clone(), fields);
    let ghost = changed(json!({"booking": "c"}));
    let wrong: [&[&Value]; 9] = [
        &[&a, &undo],
        &[&a, &b],
        &[&b, &a, &undo],
        &[&a, &undo, &b],
        &[&a, &b, &b, &undo],
        &[&a, &b, &ghost, &undo],
        &[&a, &changed(json!({"height": 2})), &undo],
        &[&a, &changed(json!({"holds": a["holds"]})), &undo],
        &[&a, &b, &undo, &changed(json!({"height": 2, "state": "expired"}))],
    ];
    wrong.into_iter().for_each(|changes| breaks(Promise::TrueFeeds, &whole(changes)));
}

#[test]
fn a_feed_resumes_anywhere() {
    let (writes, [a, b, undo]) = trade();
    let then = |pages: &[Value]| [&writes[..], &[feed(2, None, &[&a], "x", true)], pages].concat();
    let rest = feed(2, Some("x"), &[&b, &undo], "z", false);
    passes(&then(&[local(feed(1, Some("x"), &[&b], "y", false), &[]), rest.clone()]));
    breaks(Promise::TrueFeeds, &then(&[feed(2, Some("x"), &[&undo], "z", true)]));
    breaks(Promise::TrueFeeds, &then(&[feed(2, Some("x"), &[&a, &b, &undo], "z", false)]));
    breaks(Promise::TrueFeeds, &then(&[rest.clone(), feed(2, Some("x"), &[&b], "z", true)]));
    breaks(Promise::TrueFeeds, &then(&[rest, feed(2, Some("x"), &[&undo], "y", true)]));
    breaks(Promise::FreshReads, &then(&[feed(1, Some("x"), &[&b], "y", false)]));
}

#[test]
fn a_feed_keeps_to_its_account_or_ledger() {
    let booked = with(book("a", 1, &[0], &[0]), json!({"account": "tours"}));
    let (whole, room) = (change(&booked, 1, "booked"), booked["outcome"]["holds"][0].clone());
    let own = with(whole.clone(), json!({"holds": [room]}));
    let rivals = with(book("a", 2, &[1], &[1]), json!({"account": "rival"}));
    let foreign = with(change(&rivals, 2, "booked"), json!({"account": "rival"}));
    let foreign_room = with(foreign.clone(), json!({"holds": [foreign["holds"][0]]}));
    let then = |page| [booked.clone(), rivals.clone(), with(page, json!({"account": "tours"}))];
    let hotels = |changes: &[&Value]| with(feed(2, None, changes, "x", false), json!({"op": {"ledger": "hotel"}}));
    passes(&then(hotels(&[&own, &foreign_room])));
    passes(&then(feed(2, None, &[&whole], "x", false)));
    breaks(Promise::TrueFeeds, &then(hotels(&[&own])));
    breaks(Promise::TrueFeeds, &then(hotels(&[&whole, &foreign])));
    breaks(Promise::TrueFeeds, &then(feed(2, None, &[&whole, &foreign], "x", false)));
}

#[test]
fn a_ledgers_feed_has_its_moves() {
    let shown = |height: u64, units| json!({"height": height, "key": format!("move-{height}"), "to": "hotel", "moved": [{"pool": "room", "units": units}]});
    let then = |moves: &[&Value]| {
        let page =
            with(feed(1, None, &[], "x", false), json!({"op": {"ledger": "hotel"}, "outcome": {"moves": moves}}));
        [move_rooms(1, JOINT, "hotel", 1, &[0]), move_rooms(2, JOINT, "hotel", 1, &[1]), page]
    };
    let (first, second) = (shown(1, "0-0"), shown(2, "1-1"));
    passes(&then(&[&first, &second]));
    let wrong: [&[&Value]; 5] = [
        &[&first],
        &[&second, &first],
        &[&first, &second, &second],
        &[&first, &shown(2, "2-2")],
        &[&first, &second, &shown(3, "2-2")],
    ];
    wrong.into_iter().for_each(|moves| breaks(Promise::TrueFeeds, &then(moves)));
}
