//! Pulls of shared units. The test plays the gateway.

use chimera_inventory::{plan, short_leg};
use chimera_ops::wire::{Body, Bundle, Command, Key, PoolDigest};
use chimera_ops::*;
use chimera_types::{Application, Entry, Hash, PartitionId, Rejection};
use serde_json::{Value, json};

use crate::harness::*;
use crate::merging::split;

fn id(name: &str) -> PartitionId {
    NETWORK.partition_named(name).unwrap()
}

pub fn set_rules(world: &mut World, pools: &[&str], rules: Value) {
    let key = format!("rules/{}", world.chain("hotel").time_ms);
    world.send(json!({"op": "set_rules", "key": key, "ledger": "hotel", "pools": pools, "rules": rules}));
}

pub fn batch(chain: &Chain, commands: &[Command]) -> Entry {
    let mut signer =
        BatchSigner::new(NETWORK.clone(), chain.id, Author::Account(ACCOUNT.into()), secret(ACCOUNT_SEED).clone());
    signer.seal(chain.app.era(), commands).0
}

pub fn pull(key: &str, to: &str, since_ms: u64, ask: Ask) -> Command {
    let pull = Pull { ledger: HOTEL, to: id(to), seniority: Seniority { since_ms, lot: 0 }, ask };
    Command { key: Key::new(key).unwrap(), body: Body::Pull(pull.into()) }
}

pub fn any_rooms(count: u8) -> Ask {
    let candidates = vec![Candidates { units: Units::every(), lacking: 1 }];
    Ask::Units(vec![Need { pools: vec![PoolDigest::of("room")], count, candidates }])
}

pub fn refusal(chain: &Chain, block: Hash) -> Option<Reason> {
    chain.app.receipts(&block).unwrap().put_off(0, 0)
}

/// Commits a pull and carries what it sent. Returns why it brought nothing.
pub fn send(world: &mut World, from: &str, command: Command) -> Option<Reason> {
    let chain = world.chain(from);
    let entry = batch(chain, &[command]);
    let admission = chain.app.admit(&entry).unwrap();
    assert_eq!((admission.owner, admission.essential), (Some(HOTEL), false));
    let block = chain.commit(vec![entry]);
    let refusal = refusal(chain, block);
    world.carry();
    refusal
}

fn now(world: &mut World) -> u64 {
    world.main().time_ms
}

pub fn shared_world() -> World {
    let mut world = World::stocked();
    world.stock("air", "flight", "0-99", "air+hotel");
    set_rules(&mut world, &["room"], json!({"shared": true}));
    ask_for_pools(&mut world, "air+hotel", &["room"]);
    world
}

pub fn ask_for_pools(world: &mut World, to: &str, pools: &[impl AsRef<str>]) {
    let ask = Ask::Pools(pools.iter().map(|pool| PoolDigest::of(pool.as_ref())).collect());
    let command = pull("pools", to, world.chain("hotel").time_ms, ask);
    assert_eq!(send(world, "hotel", command), None);
}

pub fn by_air(key: &str, mut rooms: Value) -> Value {
    rooms["ledger"] = "hotel".into();
    json!({"op": "book", "key": key, "legs": [{"ledger": "air", "pools": ["flight"], "count": 1}, rooms]})
}

pub fn rooms_by_air(key: &str, count: u32) -> Value {
    by_air(key, json!({"pools": ["room"], "count": count}))
}

pub fn compile(op: &Value) -> (Key, Bundle) {
    let op = operation(op.clone());
    let Command { key, body: Body::Book(bundle) } = op.compile(&NETWORK, salt(&op)).unwrap() else { panic!() };
    (key, bundle)
}

/// Books as a gateway does, after the pulls that its plan has. Returns their number too.
pub fn book(world: &mut World, op: Value) -> (Outcome, usize) {
    let ((key, mut bundle), home) = (compile(&op), operation(op.clone()).partition(&NETWORK).unwrap());
    let (app, name, now_ms) =
        (|at: PartitionId| &world.chains[at.index()].app, NETWORK.partition_name(home), 1_000_000);
    let others =
        NETWORK.partitions().filter(|&at| at != home).map(|at| (at, app(at).sight(&bundle, HOTEL, now_ms).pullable));
    let plan =
        plan(&bundle, (&app(home).own_supply(ACCOUNT, &bundle), &Default::default()), &Vec::from_iter(others), 0)
            .unwrap_or_default();
    let pulls = plan.len();
    for ((from, _), needs) in plan {
        let command = pull(&key.to_string(), &name, now_ms, Ask::Units(needs));
        assert_eq!(send(world, &NETWORK.partition_name(from), command), None);
    }
    let chain = world.chain(&name);
    bundle.advice = chain.app.advice_for(&bundle).map(|advice| Advice { may_pull: false, ..advice }.into());
    (chain.send_batch(batch(chain, &[Command { key, body: Body::Book(bundle) }]), &op), pulls)
}

#[test]
fn a_booking_gets_exactly_what_it_lacks_and_the_same_room_on_every_night() {
    let mut world = shared_world();
    for (pool, units, partition) in
        [("mon", "0-1", "hotel+rail"), ("tue", "1-1", "air+hotel"), ("tue", "2-2", "hotel"), ("wed", "0-2", "hotel")]
    {
        world.stock("hotel", pool, units, partition);
    }
    let stay = |key| by_air(key, json!({"pools": ["mon", "tue", "wed"], "count": 1, "same_units": true}));
    set_rules(&mut world, &["mon", "tue"], json!({"shared": true}));
    assert_eq!(book(&mut world, stay("unshared")).1, 0);
    set_rules(&mut world, &["wed"], json!({"shared": true}));
    let (outcome, pulls) = book(&mut world, stay("a"));
    assert_eq!((units(&outcome), pulls), (vec![vec![0], vec![1], vec![1], vec![1]], 2));
    assert_eq!(
        [world.main().pool(HOTEL, "mon"), world.chain("hotel").pool(HOTEL, "wed")],
        [["0", "", ""], ["0,2", "", ""]]
    );
    let (outcome, pulls) = book(&mut world, stay("b"));
    assert_eq!((outcome.reason, pulls), (Some(Reason::SoldOut), 0));

    world.send(json!({"op": "close", "key": "c", "ledger": "hotel", "pools": ["room"], "units": [0]}));
    assert_eq!(units(&book(&mut world, rooms_by_air("c", 2)).0)[1], [1, 2]);
    assert_eq!(units(&book(&mut world, by_air("d", json!({"pools": ["room"], "units": [7]}))).0)[1], [7]);
    let (outcome, pulls) = book(&mut world, with(rooms_by_air("e", 3), "replaces", "c"));
    assert_eq!((&units(&outcome)[1][..], pulls), (&[1, 2, 3][..], 1));
    assert_eq!(book(&mut world, rooms_by_air("f", 6)).1, 0);
}

#[test]
fn a_stay_takes_the_room_that_leaves_no_gap() {
    let mut world = shared_world();
    ["d1", "d2", "d3"].into_iter().for_each(|pool| _ = world.stock("hotel", pool, "0-3", "air+hotel"));
    set_rules(&mut world, &["d1", "d2", "d3"], json!({"shared": true}));
    world.send(by_air("before", json!({"pools": ["d1"], "units": [1, 3]})));
    world.send(by_air("after", json!({"pools": ["d3"], "units": [3]})));
    let night = |key| by_air(key, json!({"pools": ["d2"], "count": 1, "same_units": true}));
    assert_eq!(["a", "b", "c"].map(|key| units(&book(&mut world, night(key)).0)[1][0]), [3, 1, 0]);
}

#[test]
fn advice_keeps_a_key_unused_and_is_no_part_of_the_operation() {
    let mut world = shared_world();
    let op = rooms_by_air("a", 1);
    let (key, mut bundle) = compile(&op);
    let chain = world.chain("air+hotel");
    bundle.advice = chain.app.advice_for(&bundle).map(Box::new);
    let advised = [Command { key, body: Body::Book(bundle) }];
    let outcome = chain.send_batch(batch(chain, &advised), &op);
    assert_eq!((outcome.status, chain.state("a")), (Status::Pending, BookingState::Unknown));
    let first = book(&mut world, op.clone()).0;
    let chain = world.chain("air+hotel");
    assert_eq!((first.status, chain.send_batch(batch(chain, &advised), &op).height), (Status::Committed, first.height));
}

#[test]
fn a_pull_runs_once_takes_only_settled_units_and_outlives_its_voided_block() {
    let mut world = shared_world();
    world.send(trip("a", 9));
    let since_ms = now(&mut world);
    let chain = world.main();
    split(chain, HOTEL, &[amend("cancel", "n", "a")]);
    let greedy = chain.solo(HOTEL, vec![batch(chain, &[pull("two", "hotel", since_ms, any_rooms(2))])]);
    assert_eq!(refusal(chain, greedy), Some(Reason::SoldOut));
    let one = batch(chain, &[pull("one", "hotel", since_ms, any_rooms(1))]);
    let solo = chain.solo(HOTEL, vec![one.clone()]);
    assert_eq!(refusal(chain, solo), None);
    chain.commit(vec![]);
    chain.commit(vec![]);
    chain.commit(vec![chain.batch(&[amend("cancel", "n", "a")])]);
    let again = chain.commit(vec![one.clone()]);
    assert_eq!(refusal(chain, again), Some(Reason::KeyReused));
    world.carry();
    assert_eq!(
        [world.main().pool(HOTEL, "room"), world.chain("hotel").pool(HOTEL, "room")],
        [["0-8", "", ""], ["9", "", ""]]
    );

    let chain = world.main();
    chain.time_ms += 200_000;
    let late = chain.commit(vec![one.clone()]);
    assert_eq!((refusal(chain, late), chain.app.admit(&one)), (Some(Reason::Expired), Err(Rejection::Stale)));
}

#[test]
fn a_pull_needs_the_rule_a_standing_account_and_a_batch_of_its_own() {
    let mut world = World::stocked();
    let since_ms = now(&mut world);
    let one = |key| pull(key, "hotel", since_ms, any_rooms(1));
    assert_eq!(send(&mut world, "hotel+rail", one("a")), Some(Reason::SoldOut));
    set_rules(&mut world, &["room"], json!({"shared": true}));
    world.send(json!({"op": "suspend_account", "key": "s", "ledger": "hotel", "account": ACCOUNT, "suspended": true}));
    assert_eq!(send(&mut world, "hotel+rail", one("b")), Some(Reason::AccountSuspended));

    let chain = world.main();
    let (key, bundle) = compile(&trip("t", 1));
    let booking = Command { key, body: Body::Book(bundle) };
    let elsewhere = pull("c", "rail", since_ms, any_rooms(1));
    for commands in [vec![one("d"), booking.clone()], vec![booking, one("e")], vec![elsewhere]] {
        assert_eq!(chain.app.admit(&batch(chain, &commands)), Err(Rejection::Invalid));
    }
}

#[test]
fn a_claim_yields_only_to_an_older_booking_and_no_account_keeps_a_unit_moving() {
    let mut world = shared_world();
    world.send(trip("most", 9));
    let since_ms = now(&mut world);
    let hop =
        |world: &mut World, key: &str, (from, to), since_ms| send(world, from, pull(key, to, since_ms, any_rooms(1)));
    let (out, back) = (("hotel+rail", "air+hotel"), ("air+hotel", "hotel+rail"));
    assert_eq!(hop(&mut world, "a", out, since_ms), None);
    assert_eq!(hop(&mut world, "younger", back, since_ms + 1), Some(Reason::SoldOut));
    assert_eq!(hop(&mut world, "older", back, since_ms - 1), None);
    world.main().time_ms += 1_000;
    assert_eq!(hop(&mut world, "after the claim", out, since_ms), None);
    assert_eq!(hop(&mut world, "a fourth time", back, since_ms - 9), Some(Reason::SoldOut));

    // A booking that could pull another unit leaves this one alone. One that can't takes it, and wipes the slate.
    let ((key, mut bundle), chain) = (compile(&rooms_by_air("local", 1)), world.chain("air+hotel"));
    bundle.advice = chain.app.advice_for(&bundle).map(Box::new);
    let block = chain.commit(vec![batch(chain, &[Command { key, body: Body::Book(bundle) }])]);
    assert_eq!(refusal(chain, block), Some(Reason::SoldOut));
    assert_eq!(world.send(rooms_by_air("local", 1)).reason, None);
    world.send(with(amend("cancel", "n", "local"), "partition", "air+hotel"));
    assert_eq!(hop(&mut world, "afresh", back, since_ms + 9), None);
}

#[test]
fn legs_that_compete_pull_whatever_choice_serves_them_all() {
    let either = json!({"any_of": [{"pools": ["double"], "count": 1}, {"pools": ["suite"], "count": 1}]});
    let nights = |pools: [&str; 2]| json!({"pools": pools, "count": 1, "same_units": true});
    let cases = [
        (vec![("double", "0-0"), ("suite", "0-0")], [either, json!({"pools": ["double"], "count": 1})]),
        (
            vec![("double", "0-1")],
            [json!({"pools": ["double"], "count": 1}), json!({"pools": ["double"], "units": [0]})],
        ),
        (vec![("mon", "0-1"), ("tue", "0-1"), ("wed", "0-0")], [nights(["mon", "tue"]), nights(["tue", "wed"])]),
    ];
    for (stock, [first, second]) in cases {
        // Each pool in turn is at home already.
        for at_home in 0..=stock.len() {
            let mut world = shared_world();
            for (at, (pool, units)) in stock.iter().enumerate() {
                world.stock("hotel", pool, units, if at == at_home { "air+hotel" } else { "hotel" });
                set_rules(&mut world, &[pool], json!({"shared": true}));
            }
            let mut op = by_air("party", first.clone());
            op["legs"].as_array_mut().unwrap().push(with(second.clone(), "ledger", "hotel"));
            assert_eq!(book(&mut world, op.clone()).0.reason, None, "{op} with pool {at_home} at home");
            let (again, pulls) = book(&mut world, with(op, "key", "again"));
            assert_eq!((again.status, pulls), (Status::Refused, 0));
        }
    }
}

#[test]
fn a_gateway_that_has_not_heard_that_a_pool_is_shared_gets_no_refusal() {
    let mut world = shared_world();
    assert_eq!(world.send(rooms_by_air("a", 1)).status, Status::Pending);
    assert_eq!(book(&mut world, rooms_by_air("a", 1)).0.status, Status::Committed);
}

#[test]
fn units_of_a_block_that_may_be_voided_are_possible_but_not_pullable() {
    let mut world = shared_world();
    world.send(trip("old", 2));
    let chain = world.main();
    split(chain, HOTEL, &[trip("new", 8), amend("cancel", "n", "old")]);
    let sight = chain.app.sight(&compile(&rooms_by_air("a", 1)).1, HOTEL, 0);
    assert_eq!([&sight.pullable[1], &sight.possible[1]].map(Units::to_string), ["", "0-9"]);
}

#[test]
fn units_that_only_an_undecided_block_takes_off_sale_are_possible() {
    let order = |op| json!({"op": op, "key": "k", "ledger": "hotel", "pools": ["suite"]});
    for op in [order("close"), order("retire"), with(order("set_rules"), "rules", json!({}))] {
        let mut world = World::stocked();
        world.stock("hotel", "suite", "0-3", "hotel");
        set_rules(&mut world, &["suite"], json!({"shared": true}));
        let (chain, bundle) = (world.chain("hotel"), compile(&by_air("a", json!({"pools": ["suite"], "count": 1}))).1);
        let seen = |chain: &Chain| {
            let sight = chain.app.sight(&bundle, HOTEL, 0);
            (sight.pullable[1].len(), sight.possible[1].len())
        };
        let block = chain.joint(vec![chain.batch(std::slice::from_ref(&op))]);
        assert_eq!(seen(chain), (0, 4), "{op}");
        let [free, doubtful] = chain.app.free_and_doubtful(HOTEL, &PoolDigest::of("suite"), 0);
        assert_eq!(free.union(&doubtful).len(), 4, "{op}");
        assert_eq!(chain.app.listings(&bundle, id("air+hotel")).len(), 1, "{op}");
        chain.decide(&[HOTEL], block);
        assert_eq!(seen(chain), (0, 0), "{op}");
    }
}

#[test]
fn the_time_of_an_undecided_block_ends_no_sale() {
    let mut world = World::stocked();
    let until_ms = world.main().time_ms + 60_000;
    set_rules(&mut world, &["room"], json!({"shared": true, "sell_until_ms": until_ms}));
    let (chain, bundle) = (world.main(), compile(&trip("a", 1)).1);
    chain.time_ms = until_ms;
    let block = chain.joint(vec![]);
    assert!(chain.app.own_supply(ACCOUNT, &bundle)[0].is_some());
    chain.decide(&[HOTEL, RAIL], block);
    assert_eq!(chain.app.own_supply(ACCOUNT, &bundle)[0], None);
}

#[test]
fn a_replacement_counts_on_the_units_of_the_held_one_that_it_ends() {
    let mut world = shared_world();
    world.send(trip("most", 7));
    book(&mut world, rooms_by_air("a", 1));
    book(&mut world, with(with(rooms_by_air("held", 2), "replaces", "a"), "hold_ms", 60_000));
    let (outcome, pulls) = book(&mut world, with(rooms_by_air("b", 3), "replaces", "a"));
    assert_eq!((outcome.status, pulls), (Status::Committed, 1));
}

#[test]
fn an_earlier_option_is_pulled_although_a_later_one_is_in_place() {
    let mut world = shared_world();
    world.stock("hotel", "near", "0-9", "air+hotel");
    let either = |key, count| {
        by_air(key, json!({"any_of": [{"pools": ["room"], "count": count}, {"pools": ["near"], "count": 1}]}))
    };
    let got = |(outcome, pulls): (Outcome, usize)| (outcome.holds[1].pool.clone(), pulls);
    assert_eq!(got(book(&mut world, either("a", 10))), ("room".into(), 1));
    assert_eq!(got(book(&mut world, either("b", 1))), ("near".into(), 0));
}

#[test]
fn a_block_passes_over_a_shared_option_only_once_its_gateway_has_ruled_that_out() {
    let mut world = shared_world();
    world.stock("hotel", "near", "0-9", "air+hotel");
    let mut send = |key: &str, first: &str, ruled_out: Option<&[u8]>| {
        let op = by_air(key, json!({"any_of": ([first, "near"].map(|pool| json!({"pools": [pool], "count": 1})))}));
        let ((key, mut bundle), chain) = (compile(&op), world.chain("air+hotel"));
        let mut advice = chain.app.advice_for(&bundle).unwrap();
        ruled_out.into_iter().for_each(|ruled_out| advice.ruled_out = ruled_out.into());
        bundle.advice = Some(advice.into());
        chain.send_batch(batch(chain, &[Command { key, body: Body::Book(bundle) }]), &op).status
    };
    assert_eq!(["room", "untold"].map(|first| send("a", first, None)), [Status::Pending; 2]);
    assert_eq!([send("a", "room", Some(&[0, 1])), send("late", "room", Some(&[]))], [Status::Committed; 2]);
    assert_eq!(world.chain("air+hotel").pool(HOTEL, "near")[0], "2-9");
}

#[test]
fn a_booking_that_takes_a_juniors_unit_leaves_it_its_own() {
    let mut world = shared_world();
    let since_ms = now(&mut world);
    let (senior, junior) = (since_ms - 1, since_ms);
    for (key, since_ms) in [("junior", junior), ("senior", senior)] {
        assert_eq!(send(&mut world, "hotel+rail", pull(key, "air+hotel", since_ms, any_rooms(1))), None);
    }
    let chain = world.chain("air+hotel");
    let commands = [("senior", senior), ("junior", junior)].map(|(key, since_ms)| {
        let (key, mut bundle) = compile(&rooms_by_air(key, 1));
        let seniority = Some(Seniority { since_ms, lot: 0 });
        bundle.advice = Some(Advice { seniority, ..Advice::first(&bundle) }.into());
        Command { key, body: Body::Book(bundle) }
    });
    chain.commit(vec![batch(chain, &commands)]);
    assert_eq!(["senior", "junior"].map(|key| chain.state(key)), [BookingState::Booked; 2]);
}

#[test]
fn a_replacement_does_not_count_on_its_units_of_a_retired_pool() {
    let mut world = shared_world();
    world.stock("hotel", "old", "0-0", "air+hotel");
    world.send(by_air("a", json!({"pools": ["old"], "count": 1})));
    world.send(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": ["old"]}));
    let options = ["old", "room"].map(|pool| json!({"pools": [pool], "count": 1}));
    let (outcome, pulls) = book(&mut world, with(by_air("b", json!({"any_of": options})), "replaces", "a"));
    assert_eq!((outcome.status, pulls), (Status::Committed, 1));
}

#[test]
fn a_gateways_word_that_no_pull_can_help_holds_only_under_the_rules_that_it_saw() {
    let mut world = World::stocked();
    set_rules(&mut world, &["room"], json!({"shared": true, "min_pools": 2}));
    let (op, (key, mut bundle)) = (trip("a", 11), compile(&trip("a", 11)));
    let before = world.main().app.grounds(ACCOUNT, &bundle, None).rules;
    set_rules(&mut world, &["room"], json!({"shared": true}));
    let chain = world.main();
    for (rules, status) in
        [(before, Status::Pending), (chain.app.grounds(ACCOUNT, &bundle, None).rules, Status::Refused)]
    {
        let (held, grounds) = (Some(Vec::new()), Some(Grounds { rules, caps: None, short_leg: None }));
        bundle.advice = Some(Advice { held, grounds, ..Advice::default() }.into());
        let entry = batch(chain, &[Command { key: key.clone(), body: Body::Book(bundle.clone()) }]);
        assert_eq!(chain.send_batch(entry, &op).status, status);
    }
}

#[test]
fn its_word_that_a_cap_is_in_the_way_holds_only_while_the_account_has_no_more_room() {
    for (cancels, status) in [(false, Status::Refused), (true, Status::Pending)] {
        let mut world = World::stocked();
        world.stock("hotel", "room", "50-59", "hotel");
        set_rules(&mut world, &["room"], json!({"shared": true, "max_per_account": 1}));
        assert_eq!(crate::capping::book_capped(&mut world, trip("first", 1)), None);
        let mut op = trip("a", 1);
        op["legs"][0] = json!({"ledger": "hotel", "pools": ["room"], "units": [50]});
        let ((key, mut bundle), app) = (compile(&op), &world.main().app);
        let holdings = [((HOTEL, PoolDigest::of("room")), Holding { here: 1, elsewhere: 0 })].into();
        let grounds = app.grounds(ACCOUNT, &bundle, Some(&app.limiting_caps(ACCOUNT, &bundle, &holdings)));
        bundle.advice = Some(Advice { held: Some(Vec::new()), grounds: Some(grounds), ..Advice::default() }.into());
        cancels.then(|| world.send(amend("cancel", "c", "first")));
        let chain = world.main();
        let outcome = chain.send_batch(batch(chain, &[Command { key, body: Body::Book(bundle) }]), &op);
        assert_eq!((outcome.status, outcome.reason), (status, Some(Reason::MaxPerAccount)));
    }
}

/// Books rooms, which are all in another partition, and then other legs. Its gateway finds that no pull can help.
fn refuse(world: &mut World, key: &str, legs: Value, meanwhile: impl FnOnce(&mut World)) -> Outcome {
    let op = json!({"op": "book", "key": key, "legs": legs});
    let ((key, mut bundle), now_ms) = (compile(&op), now(world));
    let others = [(id("hotel+rail"), world.main().app.sight(&bundle, HOTEL, now_ms).possible)];
    let app = &world.chain("air+hotel").app;
    let short_leg = short_leg(&bundle, &app.own_supply(ACCOUNT, &bundle), &others);
    let grounds = Some(Grounds { short_leg, ..app.grounds(ACCOUNT, &bundle, None) });
    bundle.advice = Some(Advice { held: Some(Vec::new()), grounds, ..Advice::default() }.into());
    meanwhile(world);
    let chain = world.chain("air+hotel");
    chain.send_batch(batch(chain, &[Command { key, body: Body::Book(bundle) }]), &op)
}

fn leg(ledger: &str, pool: &str, count: u32) -> Value {
    json!({"ledger": ledger, "pools": [pool], "count": count})
}

#[test]
fn a_refusal_names_the_leg_that_no_pull_could_serve() {
    let mut world = shared_world();
    world.stock("air", "jet", "0-0", "air+hotel");
    let (rooms, jet) = (|count| leg("hotel", "room", count), |count| leg("air", "jet", count));
    let no_such_room = json!({"ledger": "hotel", "pools": ["room"], "units": [77]});
    for (key, legs, reason, short) in [
        ("later", json!([rooms(1), jet(2)]), Reason::SoldOut, 1),
        ("earlier", json!([jet(2), rooms(1)]), Reason::SoldOut, 0),
        ("shared", json!([jet(1), rooms(11)]), Reason::SoldOut, 1),
        ("together", json!([rooms(1), jet(1), jet(1)]), Reason::SoldOut, 2),
        ("rivals", json!([rooms(6), jet(1), rooms(5)]), Reason::SoldOut, 2),
        ("listed", json!([rooms(1), jet(1), no_such_room]), Reason::UnitUnavailable, 2),
    ] {
        let refusal = refuse(&mut world, key, legs, |_| {});
        assert_eq!((refusal.reason, refusal.leg), (Some(reason), Some(short)), "{key}");
    }
    assert_eq!(world.chain("air+hotel").pool(AIR, "jet"), ["0", "", ""]);
}

#[test]
fn a_leg_that_can_be_had_by_now_is_not_blamed_and_the_booking_goes_on() {
    let mut world = shared_world();
    world.stock("air", "jet", "0-0", "air+hotel");
    let legs = json!([leg("hotel", "room", 1), leg("air", "jet", 2)]);
    let put_off = refuse(&mut world, "a", legs.clone(), |world| _ = world.stock("air", "jet", "1-1", "air+hotel"));
    assert_eq!((put_off.status, put_off.reason), (Status::Pending, Some(Reason::SoldOut)));
    assert_eq!(book(&mut world, json!({"op": "book", "key": "a", "legs": legs})).0.status, Status::Committed);
}
