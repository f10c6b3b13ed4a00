//! A gateway's mirror answers as a validator does, though it is shown nothing of others and trusts no validator.

use std::collections::BTreeMap;

use bytes::Bytes;
use chimera_inventory::{Audience, Config, Inventory, View};
use chimera_ops::*;
use chimera_types::*;
use serde_json::{Value, json};

use crate::amending::repair_all;
use crate::harness::*;
use crate::keeping::rebook;
use crate::mending::flooded;
use crate::replacing::{change, stay};
use crate::revoking_legs::{by_leg, cancel_train};

const RIVAL: &str = "rival";
const RIVAL_SEED: u8 = 101;
/// Every key of the account `acme` has this in it.
const MARK: &str = "confidential";

type Role = (Author, u8);

pub fn acme() -> Role {
    (Author::Account(ACCOUNT.into()), ACCOUNT_SEED)
}

fn rival() -> Role {
    (Author::Account(RIVAL.into()), RIVAL_SEED)
}

fn operator(ledger: LedgerId) -> Role {
    (Author::Operator(ledger), 110 + ledger)
}

fn mentions(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|window| window == text.as_bytes())
}

/// A gateway, of `hotel+rail` unless another partition is named.
pub struct Gateway {
    pub app: Inventory,
    roles: Vec<Role>,
    height: Height,
    received: Vec<u8>,
}

impl Gateway {
    fn new(roles: &[Role]) -> Gateway {
        Gateway::of("hotel+rail", roles)
    }

    pub fn of(partition: &str, roles: &[Role]) -> Gateway {
        let config = Config {
            seed: [9; 16],
            keep_receipts: true,
            snapshot_work: u64::MAX,
            side_bytes_max: chimera_inventory::SIDE_BYTES_DEFAULT,
            quota_bytes: chimera_types::QUOTA_BYTES,
            cold: None,
        };
        let keys = roles.iter().map(|(author, seed)| (author.clone(), secret(*seed).identity())).collect();
        let app = Inventory::mirror(NETWORK.clone(), NETWORK.combination_named(partition).unwrap(), config, keys);
        let app = app.holding(roles.iter().map(|(_, seed)| secret(*seed).clone()).collect());
        Gateway { app, roles: roles.into(), height: 0, received: Vec::new() }
    }

    fn keys(&self) -> Vec<Identity> {
        self.roles.iter().map(|(_, seed)| secret(*seed).identity()).collect()
    }

    pub fn was_sent(&self, bytes: &[u8]) -> bool {
        self.received.windows(bytes.len()).any(|window| window == bytes)
    }

    /// Applies the chain's blocks up to `last`, which are all committed.
    pub fn follow(&mut self, chain: &Chain, last: Height) {
        while self.height < last {
            self.height += 1;
            let header = header_at(chain, self.height);
            let extract = chain.app.extract(&header.hash(), &self.keys()).unwrap();
            self.app.apply(header, &extract).unwrap();
            chain.ledgers().into_iter().for_each(|ledger| self.app.decide(ledger, &header.hash()));
            self.app.prune(&header.hash());
            self.received.extend(extract);
        }
    }

    /// Starts from the chain's last snapshot but `back`.
    pub fn restore(&mut self, chain: &mut Chain, back: usize) {
        let mut blocks: Vec<_> = chain.snapshots.keys().map(|block| (chain.height(block), *block)).collect();
        blocks.sort();
        let (height, block) = blocks[blocks.len() - 1 - back];
        let hashes: Vec<_> = chain.snapshots[&block].iter().map(|piece| Hash::of_bulk(piece)).collect();
        let stored: BTreeMap<_, _> = hashes.iter().copied().zip(chain.snapshots[&block].clone()).collect();
        let (keys, disk) = (self.keys(), &mut |hash: &Hash| stored.get(hash).cloned());
        let guide = chain.app.guide(&hashes, &keys, disk).unwrap();
        let (mut pieces, wanted) = self.app.open_guide(&hashes, &guide).unwrap();
        pieces.extend(wanted.iter().map(|hash| chain.app.exported_piece(&hashes, hash, &keys, disk).unwrap()));
        // It also asks for every piece of the validators' own snapshot.
        let extra: Vec<Bytes> =
            hashes.iter().filter_map(|hash| chain.app.exported_piece(&hashes, hash, &keys, disk)).collect();
        self.received.extend([&pieces[..], &extra, &[guide]].concat().concat());
        self.app.restore(&chain.blocks[&block].header, &mut pieces.into_iter()).unwrap();
        self.height = height;
    }

    fn assert_agrees_with(&self, chain: &Chain) {
        let (own, theirs) = (&self.app, &chain.app);
        for (ledger, pool) in [(HOTEL, "room"), (RAIL, "seat")] {
            for view in [View::Decided.at(0), View::Decided.at(chain.time_ms + 3_600_000)] {
                assert_eq!(own.read_pool(view, ledger, pool), theirs.read_pool(view, ledger, pool));
            }
        }
        for (author, _) in &self.roles {
            assert!(own.covers(author));
            let (audience, accounts) = match author {
                Author::Account(name) => (Audience::Account(name), [(HOTEL, &**name), (RAIL, &**name)]),
                Author::Operator(ledger) => (Audience::Ledger(*ledger), [(*ledger, ACCOUNT), (*ledger, RIVAL)]),
            };
            let feed = theirs.feed(audience, FeedCursor::default(), 100);
            assert!(!feed.changes.is_empty());
            assert_eq!(own.feed(audience, FeedCursor::default(), 100), feed);
            for (ledger, name) in accounts {
                assert_eq!(own.read_account(ledger, name), theirs.read_account(ledger, name));
                for key in feed.changes.iter().filter(|change| change.account == name).map(|change| &change.booking) {
                    assert_eq!(own.read_legs(ledger, name, key, 0), theirs.read_legs(ledger, name, key, 0));
                }
            }
        }
    }
}

fn header_at(chain: &Chain, height: Height) -> &Header {
    chain.blocks.values().map(|block| &block.header).find(|header| header.draft.height == height).unwrap()
}

pub fn tip(chain: &Chain) -> Height {
    chain.height(&chain.tips[&HOTEL])
}

fn order(chain: &mut Chain, (author, seed): Role, op: Value) {
    let outcome = chain.send_batch(chain.batch_by(author, seed, std::slice::from_ref(&op)), &op);
    assert_eq!(outcome.reason, None, "{op}");
}

#[test]
fn a_gateway_counts_holds_as_lapsed_until_the_last_step_after_the_merge_has_ended_them() {
    let mut world = World::new(1);
    world.stock("hotel", "room", "0-9", "hotel+rail");
    world.stock("rail", "seat", "0-9", "hotel+rail");
    crate::lapsing::let_a_backlog_lapse(&mut world);
    let (chain, mut gateway) = (world.main(), Gateway::new(&[acme()]));
    let last_solo = tip(chain);
    gateway.follow(chain, last_solo - 3);
    for header in (last_solo - 2..=last_solo).map(|height| header_at(chain, height)) {
        gateway.app.apply(header, &chain.app.extract(&header.hash(), &gateway.keys()).unwrap()).unwrap();
        gateway.app.decide(HOTEL, &header.hash());
    }
    let merge = chain.commit(vec![]);
    gateway.app.apply(&chain.blocks[&merge].header, &chain.app.extract(&merge, &gateway.keys()).unwrap()).unwrap();
    [HOTEL, RAIL].into_iter().for_each(|ledger| gateway.app.decide(ledger, &merge));
    gateway.height = tip(chain);
    for is_last in [false, false, true] {
        let block = chain.commit(vec![]);
        gateway.follow(chain, tip(chain));
        assert_eq!(chain.snapshots.contains_key(&block), is_last);
        for (ledger, pool) in [(HOTEL, "room"), (RAIL, "seat")] {
            let read = |app: &Inventory| app.read_pool(View::Decided.at(chain.time_ms), ledger, pool);
            assert_eq!(read(&gateway.app), read(&chain.app));
        }
        let read = |app: &Inventory| app.read_legs(RAIL, ACCOUNT, "21-999", 0);
        assert_eq!(read(&gateway.app), read(&chain.app));
    }
}

/// Both accounts book, hold, confirm, replace and cancel. Snapshots are frequent.
fn traded() -> World {
    let mut world = World::new(1);
    world.stock("hotel", "room", "0-29", "hotel+rail");
    world.stock("rail", "seat", "0-29", "hotel+rail");
    for ledger in ["hotel", "rail"] {
        let identities = [secret(RIVAL_SEED).identity()];
        world.send(
            json!({"op": "admit_account", "key": "a", "ledger": ledger, "account": RIVAL, "identities": identities}),
        );
    }
    world.send(json!({"op": "limit_account", "key": "b", "ledger": "hotel", "account": ACCOUNT, "max_units": 25}));
    for (role, mark) in [(acme(), MARK), (rival(), "open")] {
        let key = |name: &str| format!("{mark}-{name}");
        let hold = |name: &str| with(trip(&key(name), 2), "hold_ms", 60_000);
        let ops = [
            with(trip(&key("booked"), 1), "terms", "ab".repeat(32)),
            hold("held"),
            hold("halved"),
            with(amend("cancel", &key("1"), &key("halved")), "legs", [1]),
            hold("confirmed"),
            amend("confirm", &key("2"), &key("confirmed")),
            with(trip(&key("new"), 3), "replaces", key("confirmed")),
            trip(&key("gone"), 1),
            amend("cancel", &key("3"), &key("gone")),
        ];
        ops.into_iter().for_each(|op| order(world.main(), role.clone(), op));
    }
    world.send(json!({"op": "close", "key": "d", "ledger": "hotel", "pools": ["room"], "units": "28-29"}));
    order(world.main(), rival(), trip("open-last", 1));
    world
}

#[test]
fn every_party_reads_what_a_validator_does_from_the_start_or_from_a_snapshot() {
    let mut world = traded();
    let chain = world.main();
    let (hotel, rail) = (operator(HOTEL), operator(RAIL));
    let casts = [vec![acme()], vec![rival()], vec![hotel.clone()], vec![hotel.clone(), rail], vec![acme(), hotel]];
    for roles in casts {
        for snapshot in [None, Some(0), Some(1)] {
            let mut gateway = Gateway::new(&roles);
            snapshot.into_iter().for_each(|back| gateway.restore(chain, back));
            gateway.follow(chain, tip(chain));
            gateway.assert_agrees_with(chain);
        }
    }
}

#[test]
fn an_operators_gateway_knows_that_a_booking_was_refused_and_not_why() {
    let mut world = traded();
    let chain = world.main();
    let refused = [trip("plain", 16), with(trip("priced", 16), "terms", "cd".repeat(32))];
    order(chain, acme(), trip("most", 8));
    for op in &refused {
        assert_eq!(chain.send_batch(chain.batch(std::slice::from_ref(op)), op).reason, Some(Reason::SoldOut));
    }
    order(chain, acme(), trip("later", 1));
    for from_snapshot in [false, true] {
        let mut gateway = Gateway::new(&[operator(RAIL)]);
        from_snapshot.then(|| gateway.restore(chain, 0));
        gateway.follow(chain, tip(chain));
        gateway.assert_agrees_with(chain);
        for (key, state) in
            [("plain", BookingState::Refused), ("priced", BookingState::Refused), ("no", BookingState::Unknown)]
        {
            let read = gateway.app.read_legs(RAIL, ACCOUNT, key, 0);
            assert_eq!((read.state, &read), (state, &chain.app.read_legs(RAIL, ACCOUNT, key, 0)));
        }
        assert!(!gateway.received.windows(32).any(|window| window == [0xcd; 32]));
    }
}

#[test]
fn a_gateway_knows_that_units_are_on_their_way_though_their_pool_was_shared_only_later() {
    let mut world = World::stocked();
    world.order(move_rooms("m", 10, "hotel+rail", "air+hotel"));
    world
        .order(json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": ["room"], "rules": {"shared": true}}));
    let rules = world.imports(HOTEL, "hotel", "hotel+rail");
    let (chain, mut gateway) = (world.main(), Gateway::new(&[acme()]));
    chain.commit(rules);
    gateway.follow(chain, tip(chain));
    let moved = chain.app.sent_so_far(HOTEL, NETWORK.partition_named("air+hotel").unwrap());
    assert!(
        moved.count > 0
            && gateway.app.last_departure(HOTEL, &chimera_ops::wire::PoolDigest::of("room"), moved.to) == moved
    );
}

/// Only one from before rules 4 can have a later deadline of its own.
#[test]
fn a_gateway_is_told_that_a_held_replacements_units_have_its_originals_deadline() {
    let mut world = World::stocked_under(chimera_types::Rules::V3);
    let chain = world.main();
    let mut gateway = Gateway::new(&[operator(RAIL)]);
    let (old, new) = (with(stay("old", &[0]), "hold_ms", 5_000), change("new", &[1], "old", 3_600_000));
    for (op, pending) in [(old, "0"), (new, "0-1"), (amend("confirm", "y", "old"), "")] {
        order(chain, acme(), op);
        gateway.follow(chain, tip(chain));
        let rooms = [&gateway.app, &chain.app].map(|app| app.read_pool(chain.time_ms + 60_000, HOTEL, "room").pending);
        assert_eq!(rooms.map(String::from), [pending; 2]);
    }
}

#[test]
fn so_it_is_of_one_that_was_made_under_rules_2() {
    let mut world = World::stocked_under(chimera_types::Rules::V2);
    let (chain, mut gateway) = (world.main(), Gateway::new(&[operator(RAIL)]));
    order(chain, acme(), with(stay("old", &[0]), "hold_ms", 5_000));
    order(chain, acme(), change("new", &[1], "old", 3_600_000));
    chain.rules = chimera_types::Rules::V3;
    chain.commit(Vec::new());
    gateway.follow(chain, tip(chain));
    assert_eq!(String::from(gateway.app.read_pool(chain.time_ms + 60_000, HOTEL, "room").pending), "0-1");
}

#[test]
fn no_gateway_shows_half_of_such_a_replacement_if_it_lapses_before_the_first_merge() {
    let mut world = World::stocked_under(chimera_types::Rules::V2);
    let (chain, mut gateway) = (world.main(), Gateway::new(&[acme()]));
    order(chain, acme(), with(stay("old", &[0]), "hold_ms", 5_000));
    order(chain, acme(), change("new", &[1], "old", 3_600_000));
    gateway.follow(chain, tip(chain));
    chain.rules = chimera_types::Rules::LATEST;
    chain.time_ms += 60_000;
    for _ in 0..2 {
        let block = chain.solo(RAIL, Vec::new());
        let extract = chain.app.extract(&block, &gateway.keys()).unwrap();
        gateway.app.apply(&chain.blocks[&block].header, &extract).unwrap();
        gateway.app.decide(RAIL, &block);
    }
    for app in [&chain.app, &gateway.app] {
        let pool = |ledger, name| app.read_pool(chain.time_ms, ledger, name);
        assert_eq!([pool(RAIL, "seat").free, pool(HOTEL, "room").pending].map(String::from), ["0-9", "0-1"]);
    }
}

#[test]
fn an_operators_gateway_reads_a_held_replacement_as_pending_once_its_original_is_overdue() {
    let mut world = World::stocked_under(chimera_types::Rules::V3);
    let (chain, mut gateway) = (world.main(), Gateway::new(&[operator(HOTEL)]));
    order(chain, acme(), with(stay("old", &[0]), "hold_ms", 5_000));
    order(chain, acme(), change("new", &[1], "old", 3_600_000));
    gateway.follow(chain, tip(chain));
    let due_ms = chain.app.read_booking(ACCOUNT, "old").expires_ms.unwrap();
    let state = |gateway: &Gateway, now_ms| gateway.app.read_legs(HOTEL, ACCOUNT, "new", now_ms).state;
    assert_eq!([due_ms - 1, due_ms].map(|now_ms| state(&gateway, now_ms)), [BookingState::Held, BookingState::Pending]);

    chain.rules = chimera_types::Rules::LATEST;
    order(chain, acme(), amend("confirm", "y", "old"));
    gateway.follow(chain, tip(chain));
    assert_eq!(state(&gateway, due_ms), BookingState::Held);
}

#[test]
#[should_panic(expected = "the gateway shows another deadline")]
fn it_shows_that_a_replacement_of_rules_3_ends_with_its_originals_deadline_for_cancelling() {
    let mut world = World::stocked_under(chimera_types::Rules::V3);
    let until_ms = world.main().time_ms + 60_000;
    crate::pulling::set_rules(&mut world, &["room"], json!({"cancel_until_ms": until_ms}));
    let (chain, mut gateway) = (world.main(), Gateway::new(&[operator(HOTEL)]));
    order(chain, acme(), stay("old", &[0]));
    order(chain, acme(), change("new", &[1], "old", 3_600_000));
    chain.rules = chimera_types::Rules::LATEST;
    chain.commit(Vec::new());
    gateway.follow(chain, tip(chain));
    let expires_ms = |app: &Inventory| app.read_legs(HOTEL, ACCOUNT, "new", chain.time_ms).expires_ms.unwrap();
    assert!(expires_ms(&chain.app) <= until_ms + 1);
    assert_eq!(expires_ms(&gateway.app), expires_ms(&chain.app), "the gateway shows another deadline");
}

#[test]
fn a_rival_is_sent_nothing_of_an_account_and_an_operator_only_its_own_legs() {
    let mut world = traded();
    let chain = world.main();
    for from_snapshot in [false, true] {
        let [own, other, hotel] = [acme(), rival(), operator(HOTEL)].map(|role| {
            let mut gateway = Gateway::new(&[role]);
            from_snapshot.then(|| gateway.restore(chain, 0));
            gateway.follow(chain, tip(chain));
            gateway
        });
        assert!(mentions(&own.received, MARK) && !mentions(&other.received, MARK));
        let key = format!("{MARK}-booked");
        assert_eq!(other.app.read_booking(ACCOUNT, &key).state, BookingState::Unknown);
        assert_eq!(other.app.read_account(HOTEL, ACCOUNT).map(|seen| (seen.max_units, seen.units)), Some((None, 0)));
        assert!(!other.app.covers(&acme().0));
        let ledgers = |gateway: &Gateway| gateway.app.read_booking(ACCOUNT, &key).holds.len();
        assert_eq!((ledgers(&own), ledgers(&hotel)), (2, 1));
    }
}

#[test]
fn an_extract_with_any_byte_changed_or_a_part_left_out_is_refused() {
    let mut world = traded();
    let (chain, mut gateway) = (world.main(), Gateway::new(&[rival(), operator(HOTEL)]));
    let last = tip(chain);
    gateway.follow(chain, last - 1);
    let (header, keys) = (header_at(chain, last), gateway.keys());
    for fewer in [&keys[..0], &keys[..1], &keys[1..]] {
        let problem = gateway.app.apply(header, &chain.app.extract(&header.hash(), fewer).unwrap()).err();
        assert!(problem.is_some_and(|problem| problem.contains("lacks the part")));
    }
    let extract = chain.app.extract(&header.hash(), &keys).unwrap();
    let mut accepted = Vec::new();
    for at in 0..extract.len() {
        let mut forged = extract.to_vec();
        forged[at] ^= 1;
        if gateway.app.apply(header, &forged).is_ok() {
            gateway.app.discard(&header.hash());
            accepted.push(at);
        }
    }
    assert_eq!(accepted, [0usize; 0], "of {} bytes", extract.len());
    gateway.follow(chain, last);
    gateway.assert_agrees_with(chain);
}

#[test]
fn a_withdrawn_key_is_shown_no_more_of_its_account() {
    let mut world = traded();
    for ledger in ["hotel", "rail"] {
        let identities = [secret(102).identity()];
        world.send(
            json!({"op": "admit_account", "key": "c", "ledger": ledger, "account": ACCOUNT, "identities": identities}),
        );
    }
    let (chain, mut gateway) = (world.main(), Gateway::new(&[acme()]));
    order(chain, (acme().0, 102), trip("afterwards", 1));
    gateway.follow(chain, tip(chain));
    assert!(!mentions(&gateway.received, "afterwards") && !gateway.app.covers(&acme().0));
}

#[test]
fn a_solo_block_tells_an_account_and_its_operator_of_a_new_limit_and_nobody_else() {
    let mut world = World::stocked();
    crate::capping::admit_rival(&mut world, &["hotel", "rail"]);
    world.send(trip("a", 2));
    let mut gateways = [acme(), operator(HOTEL), rival(), operator(RAIL)].map(|role| Gateway::new(&[role]));
    let chain = world.main();
    gateways.iter_mut().for_each(|gateway| gateway.follow(chain, tip(chain)));
    let before = gateways.each_ref().map(|gateway| gateway.app.read_account(HOTEL, ACCOUNT));
    world.order(json!({"op": "limit_account", "key": "l", "ledger": "hotel", "account": ACCOUNT, "max_units": 7}));
    world.order(json!({"op": "suspend_account", "key": "s", "ledger": "hotel", "account": ACCOUNT, "suspended": true}));
    let imports = world.imports(HOTEL, "hotel", "hotel+rail");
    let chain = world.main();
    let block = chain.solo(HOTEL, imports);
    let (header, now) = (&chain.blocks[&block].header, chain.app.read_account(HOTEL, ACCOUNT));
    assert!(matches!(now, Some(AccountStanding { suspended: true, max_units: Some(7), units: 2, .. })));
    for (at, (gateway, before)) in gateways.iter_mut().zip(before).enumerate() {
        let without_parts = chain.app.extract(&block, &[]).unwrap();
        assert!(at == 3 || gateway.app.apply(header, &without_parts).is_err());
        gateway.app.apply(header, &chain.app.extract(&block, &gateway.keys()).unwrap()).unwrap();
        gateway.app.decide(HOTEL, &block);
        assert_eq!(gateway.app.read_account(HOTEL, ACCOUNT), if at < 2 { now.clone() } else { before });
        assert!(!gateway.app.may_lack_standings(View::Decided, HOTEL));
    }
}

#[test]
fn a_gateway_whose_guide_left_out_its_operators_share_follows_on_until_it_can_start_afresh() {
    let mut world = traded();
    world.send(move_rooms("m", 1, "hotel+rail", "hotel"));
    crate::retention::retire(&mut world, "hotel", "room");
    let chain = world.main();
    let earlier = chain.snapshots.len();
    (0..3).for_each(|_| crate::retention::wait(chain, 2 * chimera_inventory::RETENTION_MS));
    // The block after one of these snapshots prunes keys.
    for back in 0..=chain.snapshots.len() - earlier {
        let mut gateway = Gateway::new(&[operator(HOTEL)]);
        let roles = std::mem::take(&mut gateway.roles);
        gateway.restore(chain, back);
        gateway.roles = roles;
        gateway.follow(chain, tip(chain));
        assert!(gateway.app.has_gap_to_fill());
    }
}

/// A gateway ignores a solo ledger at twice the quota at which its validators refuse all blocks.
#[test]
fn a_large_move_home_costs_a_gateway_under_twice_what_it_costs_a_validator() {
    for (pools, units) in
        [(1_000, "0-9".into()), (40, Vec::from_iter((0..500).map(|n| (60_000 + 2 * n).to_string())).join(","))]
    {
        let (mut world, pools) = (World::new(u64::MAX), Vec::from_iter((0..pools).map(|n| format!("{n:0>60}"))));
        let stock = json!({"op": "stock", "key": "s", "ledger": "hotel", "pools": pools, "units": units});
        world.send(with(stock, "partition", "hotel+rail"));
        let (chain, mut gateway) = (world.main(), Gateway::new(&[operator(HOTEL)]));
        gateway.follow(chain, tip(chain));
        let home =
            json!({"op": "move", "key": "m", "ledger": "hotel", "units": units, "from": "hotel+rail", "to": "hotel"});
        let block = chain.solo(HOTEL, vec![chain.batch(&[with(home, "pools", pools.clone())])]);
        let [free, ..] = chain.pool(HOTEL, &pools[0]);
        assert!(free.is_empty() && !gateway.app.read_pool(View::Decided, HOTEL, &pools[0]).free.is_empty());
        let extract = chain.app.extract(&block, &gateway.keys()).unwrap();
        let applied = gateway.app.apply(&chain.blocks[&block].header, &extract).unwrap();
        let own = extract.len() as u64 + applied.execution.footprint.other;
        let theirs = chain.blocks[&block].size() as u64 + chain.footprint.other;
        assert!(own < 2 * theirs, "{own} and {theirs}");
    }
}

#[test]
fn a_gateway_plans_a_change_with_the_units_of_retired_pools_that_still_count() {
    let mut world = World::new(1);
    for (ledger, pool) in [("hotel", "first"), ("hotel", "second"), ("rail", "seat")] {
        world.stock(ledger, pool, "0-9", "hotel+rail");
    }
    let mut op = trip("old", 1);
    op["legs"][0] = json!({"ledger": "hotel", "pools": ["first", "second"], "count": 2});
    world.send(op.clone());
    world.send(json!({"op": "limit_account", "key": "l", "ledger": "hotel", "account": ACCOUNT, "max_units": 4}));
    let options = [5, 4, 3, 2, 1].map(|count| json!({"pools": [format!("room{count}")], "count": count}));
    op["legs"][0] = json!({"ledger": "hotel", "any_of": options});
    let (_, change) = crate::pulling::compile(&with(with(op, "key", "new"), "replaces", "old"));
    let elsewhere = [(PartitionId::listed(0), vec![Units::every().lowest(9); change.pools.len()])];
    let counted_and_pulled = |Gateway { app, .. }: &Gateway| {
        let (own, limits) = (app.own_supply(ACCOUNT, &change), app.limiting_caps(ACCOUNT, &change, &BTreeMap::new()));
        let plan = chimera_inventory::plan(&change, (&own, &limits), &elsewhere, 0).unwrap();
        (app.read_account(HOTEL, ACCOUNT).unwrap().units, plan[&(PartitionId::listed(0), HOTEL)][0].count)
    };
    let mut gateway = Gateway::new(&[acme()]);
    for (pool, counted) in [("first", 4), ("second", 2)] {
        world.order(json!({"op": "retire", "key": pool, "ledger": "hotel", "pools": [pool]}));
        let (imports, chain) = (world.imports(HOTEL, "hotel", "hotel+rail"), world.main());
        chain.commit(imports);
        gateway.follow(chain, tip(chain));
        assert_eq!(counted_and_pulled(&gateway), (counted, 4));
        let mut restored = Gateway::new(&[acme()]);
        restored.restore(chain, 0);
        chain.commit(vec![]);
        for gateway in [&mut gateway, &mut restored] {
            gateway.follow(chain, tip(chain));
            assert_eq!(counted_and_pulled(gateway), (counted - 2, 4));
        }
    }
}

#[test]
fn a_revocation_that_a_recovery_sends_again_counts_as_received_only_once_it_has_arrived() {
    for recoveries in [1, 2] {
        let (mut world, mut gateway) = (flooded(Rules::LATEST), Gateway::new(&[acme()]));
        let (base, shared) = (world.chain("hotel").id, world.main().id);
        let arrived = world.main().app.channel(HOTEL, base).received;
        let sent = world.chain("hotel").app.channel(HOTEL, shared).sent;
        (0..recoveries).for_each(|_| _ = repair_all(&mut world, &["hotel+rail"]));
        for orders in [None, Some(101)] {
            let chain = &*world.main();
            for header in (gateway.height + 1..=chain.app.height(None)).map(|height| header_at(chain, height)) {
                gateway.app.apply(header, &chain.app.extract(&header.hash(), &gateway.keys()).unwrap()).unwrap();
                header.draft.links.iter().for_each(|link| gateway.app.decide(link.set.ledger, &header.hash()));
                gateway.height += 1;
            }
            for app in [&chain.app, &gateway.app] {
                assert_eq!([arrived, sent].map(|count| app.has_received(HOTEL, base, count)), [true, orders.is_some()]);
                assert_eq!(app.orders_by(HOTEL, 0, (base, sent)), orders);
            }
            world.carry();
        }
    }
}

#[test]
fn only_the_account_and_the_ledger_itself_are_told_why_a_leg_was_revoked() {
    let mut world = World::new(1);
    world.stock("hotel", "room", "0-9", "hotel+rail");
    world.stock("rail", "seat", "0-9", "hotel+rail");
    for op in [by_leg("a"), cancel_train("0"), rebook("b", "a", json!({}), 5)] {
        assert_eq!(world.send(op).reason, None);
    }
    let (chain, [hotel, rail]) = (world.main(), [HOTEL, RAIL].map(operator));
    chain.commit(vec![]);
    for (roles, is_told) in
        [(vec![acme()], true), (vec![rail.clone()], true), (vec![hotel.clone(), rail], true), (vec![hotel], false)]
    {
        let (mut following, mut restored) = (Gateway::new(&roles), Gateway::new(&roles));
        following.follow(chain, tip(chain));
        restored.restore(chain, 0);
        for gateway in [following, restored] {
            gateway.assert_agrees_with(chain);
            assert_eq!(mentions(&gateway.received, "landslide"), is_told, "{roles:?}");
        }
    }
}

#[test]
fn only_the_account_and_the_ledger_itself_are_told_of_an_amendment_and_its_mark() {
    use crate::amending_legs::reseat;
    let mut world = World::new(1);
    world.stock("hotel", "room", "0-9", "hotel+rail");
    world.stock("rail", "seat", "0-9", "hotel+rail");
    let keeps_both = json!({"op": "book", "key": "b", "replaces": "a", "legs": [
        {"ledger": "hotel", "keep": 0}, {"ledger": "rail", "keep": 1}]});
    let open = with(rebook("open", "a", json!({}), 9), "hold_ms", 9_000);
    for op in [trip("a", 1), open, with(reseat("own-key", "a", "seat", 5), "mark", "boarded"), keeps_both] {
        assert_eq!(world.send(op).reason, None);
    }
    let (chain, [hotel, rail]) = (world.main(), [HOTEL, RAIL].map(operator));
    chain.commit(vec![]);
    for roles in [vec![acme()], vec![rail.clone()], vec![hotel.clone(), rail.clone()], vec![hotel.clone()]] {
        let (mut following, mut restored) = (Gateway::new(&roles), Gateway::new(&roles));
        following.follow(chain, tip(chain));
        restored.restore(chain, 0);
        for gateway in [following, restored] {
            gateway.assert_agrees_with(chain);
            let is_told = ["landslide", "boarded"].map(|text| mentions(&gateway.received, text));
            assert_eq!(is_told, [roles != [hotel.clone()]; 2], "{roles:?}");
            assert!(roles.contains(&rail) || !mentions(&gateway.received, "own-key"), "{roles:?}");
        }
    }
}

#[test]
fn a_pruning_on_a_dropped_fork_spoils_no_extract() {
    let mut world = World::new(u64::MAX);
    let room =
        |pool: &str| json!({"op": "book", "key": pool, "legs": [{"ledger": "hotel", "pools": [pool], "count": 1}]});
    ["past", "future"].iter().for_each(|pool| _ = world.stock("hotel", pool, "0-9", "hotel"));
    world.send(room("past"));
    assert_eq!(world.send(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": ["past"]})).reason, None);

    let chain = world.chain("hotel");
    let before = (chain.tips.clone(), chain.time_ms);
    chain.time_ms += 9 * 86_400_000;
    let mut fork = Vec::new();
    while !chain.concerns.prunes {
        assert!(fork.len() < 20, "nothing is pruned");
        chain.time_ms += 60_000;
        fork.push(chain.joint(vec![]));
    }
    for block in fork.iter().rev() {
        chain.app.discard(block);
        chain.blocks.remove(block);
    }
    (chain.tips, chain.time_ms) = before;

    assert_eq!(world.send(room("future")).reason, None);
    let chain = world.chain("hotel");
    let last = chain.commit(vec![]);
    Gateway::of("hotel", &[acme()]).follow(chain, chain.height(&last));
}
