//! What a gateway's mirror reports of a pool stays true until a block stirs that pool.

use chimera_inventory::{Shelf, Stir};
use chimera_ops::wire::PoolDigest;
use chimera_types::Application;

use crate::harness::*;
use crate::privacy::{Gateway, acme, tip};
use crate::pulling::{ask_for_pools, shared_world};

#[test]
fn a_pool_is_bare_only_while_no_uncommitted_block_or_rival_could_free_a_unit() {
    let (mut world, room) = (World::stocked(), PoolDigest::of("room"));
    let chain = world.main();
    let shelf = |chain: &Chain| chain.app.shelf(HOTEL, &room);
    let most = chain.joint(vec![chain.batch(&[trip("most", 9)])]);
    assert_eq!(shelf(chain), Shelf::Stocked);
    let last = chain.joint(vec![chain.batch(&[with(trip("last", 1), "hold_ms", 60_000)])]);
    chain.decide(&[HOTEL, RAIL], most);
    chain.decide(&[HOTEL], last);
    assert_eq!(shelf(chain), Shelf::Unsettled);
    chain.decide(&[RAIL], last);
    assert_eq!((shelf(chain), chain.app.first_overdue_ms()), (Shelf::Bare, Some(chain.time_ms + 60_000)));

    let tips = chain.tips.clone();
    let cancel = chain.joint(vec![chain.batch(&[amend("cancel", "off", "most")])]);
    assert_eq!(shelf(chain), Shelf::Unsettled);
    chain.tips = tips;
    chain.joint(Vec::new());
    assert_eq!(shelf(chain), Shelf::Unsettled);
    chain.decide(&[HOTEL, RAIL], cancel);
    chain.app.prune(&cancel);
    assert_eq!(shelf(chain), Shelf::Stocked);
}

#[test]
fn a_mirror_tells_of_changed_units_and_of_new_holders_only_while_it_is_asked_to() {
    let (mut world, mut gateway) = (shared_world(), Gateway::of("hotel", &[acme()]));
    let mut follow = |world: &mut World, goes_on| {
        let chain = world.chain("hotel");
        gateway.follow(chain, tip(chain));
        gateway.app.take_stirs(goes_on)
    };
    let stir = |has_new_holder| Some(vec![Stir { ledger: HOTEL, pool: PoolDigest::of("room"), has_new_holder }]);
    assert_eq!(follow(&mut world, true), None);
    ask_for_pools(&mut world, "air+hotel+rail", &["room"]);
    assert_eq!(follow(&mut world, true), stir(true));
    world.stock("hotel", "room", "50", "hotel");
    assert_eq!(follow(&mut world, false), stir(false));
    assert_eq!(follow(&mut world, false), None);
}
