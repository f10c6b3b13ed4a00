//! A recovery from a backup gives the ordinals of lost records to new ones.

use chimera_inventory::{Approved, Audience, Recovery, Repair};
use chimera_ops::{Feed, FeedCursor};
use chimera_types::*;

use crate::harness::*;

fn book(world: &mut World, keys: &[&str]) -> FeedCursor {
    keys.iter().for_each(|key| _ = world.send(trip(key, 1)));
    let next = world.main().app.feed(Audience::Account(ACCOUNT), FeedCursor::START, 100).next;
    Feed { cursor: Some(next.to_string()), ..Feed::default() }.start().unwrap()
}

#[test]
fn a_cursor_that_has_passed_lost_changes_is_refused_and_any_other_goes_on() {
    let (mut lost, mut world) = (World::stocked(), World::new(1));
    world.stock("hotel", "room", "0-9", "hotel+rail");
    world.stock("rail", "seat", "0-9", "hotel+rail");
    let (beyond, kept) = (book(&mut lost, &["kept", "lost"]), book(&mut world, &["kept"]));

    let chain = world.main();
    let (set, repair) = (chain.sets.latest(HOTEL), Repair { withdraw_all: true, ..Repair::default() });
    let next_set = ValidatorSet { id: set.id.next(), ..ValidatorSet::clone(set) }.into();
    let recovery = Recovery { ledger: HOTEL, parent: chain.tips[&HOTEL], plan: Hash::ZERO, repair, next_set };
    let signature = NETWORK.scheme().sign(secret(110 + HOTEL), &recovery.digest(&NETWORK));
    chain.solo(HOTEL, vec![Approved { recovery, operator: secret(110 + HOTEL).identity(), signature }.entry()]);
    (0..2).for_each(|_| _ = chain.commit(Vec::new()));
    world.stock("hotel", "room", "10-19", "hotel+rail");
    let later = book(&mut world, &["new"]);
    book(&mut world, &["newer"]);

    let chain = world.main();
    let (tip, mut restored) = (chain.tips[&HOTEL], inventory(chain.id, 2, 1));
    restored.restore(&chain.blocks[&tip].header, &mut chain.snapshots[&tip].iter().cloned()).unwrap();
    for app in [&chain.app, &restored] {
        let read = |cursor| {
            let page = app.feed(Audience::Account(ACCOUNT), cursor, 100);
            (!page.is_cursor_dropped).then_some(page.changes.len())
        };
        assert_eq!([beyond, kept, later, FeedCursor::NOW].map(read), [None, Some(2), Some(1), Some(0)]);
    }
}
