//! Keys that must have no say: those of a set that has handed over, and those for which anybody can sign.

use chimera_ops::wire::{Body, Command, Key};
use chimera_ops::*;
use chimera_types::*;
use serde_json::{Value, json};

use crate::harness::*;

const FORGER: u8 = 66;
const ZERO: Identity = Identity([0; 32]);

fn replace_hotel_validators() -> Value {
    let joining = (30..34).map(|seed| json!({"name": format!("v{seed}"), "weight": 1, "card": card(seed)}));
    let leaving = NETWORK.ledger(HOTEL).set.validators.iter().map(|v| json!({"name": v.card.name, "weight": 0}));
    json!({"op": "set_validators", "key": "new", "ledger": "hotel", "validators": joining.chain(leaving).collect::<Vec<_>>()})
}

/// A made-up next transfer with room 0 and a new operator's key, signed by the hotel's first set.
fn forge(world: &mut World, from: &str, to: &str) -> Entry {
    let (source, destination) = (world.chain(from).id, world.chain(to).id);
    let received = world.chain(to).app.channel(HOTEL, source).received;
    let room = Lot { pool: "room".into(), units: [0].into_iter().collect() };
    let transfer = [encode(&(0u8, room)), encode(&(4u8, vec![secret(FORGER).identity()]))].concat();
    let chain = Hash::of("chimera/1/transfer", &(Hash::ZERO, Hash::of_bulk(&transfer)));
    let heads = vec![(HOTEL, destination, (received + 1, chain, 0u64, 0u64))];
    let set = SetId { ledger: HOTEL, epoch: 0 };
    let links = vec![Link { set, parent: Hash::ZERO }];
    let draft = Draft { partition: source, height: 1, links, time_ms: 0, settled: 0, body: Hash::ZERO };
    let channels = Rules::V1.digest("channels", &heads);
    let results = Results { outcomes: Hash::ZERO, outcome_count: 0, channels, handovers: Vec::new() };
    let header = Header { draft, results };
    let ballot = Ballot { term: 0, round: u32::from(from != "hotel"), sets: vec![set] };
    let statement = Statement { kind: Kind::TwoA, ballot, height: 1, block: header.hash() };
    let quorums = vec![world.chain(from).quorum(statement, |_| true)];
    let proof = Proof { header, descendants: Vec::new(), quorums };
    Entry::Application(encode(&(2u8, HOTEL, proof, heads, Hash::ZERO, vec![transfer], Vec::<Hash>::new())).into())
}

fn is_operator(chain: &Chain, key: Identity) -> bool {
    chain.app.may_sign(&Author::Operator(HOTEL), &key)
}

#[test]
fn a_retired_set_proves_nothing_on_any_channel_even_one_that_was_never_used() {
    let mut world = World::stocked();
    world.send(replace_hotel_validators());
    let partitions = ["hotel", "air+hotel", "hotel+rail", "air+hotel+rail"];
    for (from, to) in partitions.into_iter().flat_map(|from| partitions.map(|to| (from, to))).filter(|(a, b)| a != b) {
        let (forged, source) = (forge(&mut world, from, to), world.chain(from).id);
        let chain = world.chain(to);
        let before = (chain.app.channel(HOTEL, source), chain.pool(HOTEL, "room"));
        let is_drained = chain.app.peers(HOTEL).all(|peer| peer != source);
        assert_eq!(is_drained, ![from, to].contains(&"hotel"));
        assert!(is_drained || before.0.peer_epoch == 1, "{from} to {to}");
        assert_eq!(chain.app.admit(&forged), Err(Rejection::Stale));
        chain.commit(vec![forged]);
        assert_eq!((chain.app.channel(HOTEL, source), chain.pool(HOTEL, "room")), before);
        assert!(!is_operator(chain, secret(FORGER).identity()));
    }
}

/// Three rooms are on their way home, and both ends have handed over. Also returns their import from before that.
fn hand_over_during_a_move(rules: Rules) -> (World, Entry) {
    let mut world = World::stocked_under(rules);
    world.order(move_rooms("m", 3, "hotel+rail", "hotel"));
    let early = world.imports(HOTEL, "hotel+rail", "hotel").remove(0);
    world.order(replace_hotel_validators());
    let handover = Entry::Handover(world.chain("hotel").sets.history()[0].clone());
    world.main().commit(vec![handover]);
    (world, early)
}

#[test]
fn under_rules_3_what_the_old_set_had_sent_arrives_on_the_strength_of_its_handover() {
    let (mut world, early) = hand_over_during_a_move(Rules::V3);
    let [record, import] = <[Entry; 2]>::try_from(world.imports(HOTEL, "hotel+rail", "hotel")).unwrap();

    let chain = world.chain("hotel");
    chain.commit(vec![record]);
    assert_eq!(chain.app.admit(&early), Err(Rejection::Stale));
    chain.commit(vec![import]);
    assert_eq!(chain.pool(HOTEL, "room")[0], "0-2");
}

#[test]
fn what_the_old_set_had_sent_arrives_only_on_the_word_of_the_new_one() {
    let (mut world, early) = hand_over_during_a_move(Rules::LATEST);
    let [import] = <[Entry; 1]>::try_from(world.imports(HOTEL, "hotel+rail", "hotel")).unwrap();

    let chain = world.chain("hotel");
    assert_eq!(chain.app.admit(&early), Err(Rejection::Stale));
    chain.commit(vec![early]);
    assert_eq!(chain.pool(HOTEL, "room")[0], "");
    chain.commit(vec![import]);
    assert_eq!(chain.pool(HOTEL, "room")[0], "0-2");
}

#[test]
fn a_partners_handover_gives_a_base_chain_nothing_to_order_and_its_voters_wait_for_the_keys() {
    let mut world = World::stocked();
    // A partition's first block sends its fences.
    world.chains.iter_mut().for_each(|chain| _ = chain.commit(Vec::new()));
    world.carry();
    let tips = |world: &mut World| ["hotel", "air", "air+hotel"].map(|name| world.chain(name).tips.clone());
    let before = tips(&mut world);
    let joining = json!([{"name": "v30", "weight": 1, "card": card(30)}]);
    world.send(json!({"op": "set_validators", "key": "new", "ledger": "rail", "validators": joining}));
    assert_eq!(tips(&mut world), before);

    world.send(move_rooms("m", 3, "hotel+rail", "hotel"));
    let (voter, tip) = voter_of(world.chain("hotel"));
    voter.learn_sets(&Sets::new(NETWORK.clone(), world.main().id).into());
    assert_eq!(voter.check_imports(&tip, HOTEL), Err(Unproven::LacksKeys));
    voter.learn_sets(&world.main().sets.clone().into());
    assert_eq!(voter.check_imports(&tip, HOTEL), Ok(()));
}

/// Another replica of the hotel's base chain, which has executed its blocks and carried nothing, and the last block.
fn voter_of(chain: &Chain) -> (chimera_inventory::Inventory, Hash) {
    let (mut voter, mut log) = (inventory(chain.id, 2, u64::MAX), Vec::from_iter(chain.blocks.values()));
    log.sort_by_key(|block| block.header.draft.height);
    log.iter().for_each(|block| _ = voter.execute(&block.header.draft, &block.entries).unwrap());
    (voter, chain.tips[&HOTEL])
}

#[test]
fn a_partner_that_shows_each_voter_another_set_costs_a_base_chain_one_block() {
    let [mut world, mut rival] = [30, 31].map(|seed| {
        let mut world = World::stocked();
        let joining = json!([{"name": format!("v{seed}"), "weight": 1, "card": card(seed)}]);
        world.send(json!({"op": "set_validators", "key": "new", "ledger": "rail", "validators": joining}));
        world.order(move_rooms("m", 3, "hotel+rail", "hotel"));
        world
    });
    let [plain, unreadable] = [&mut world, &mut rival].map(|world| world.imports(HOTEL, "hotel+rail", "hotel"));
    assert_eq!(world.chain("hotel").try_extend(&[HOTEL], unreadable), Err(NO_VOTE.into()));

    // That voter leads next, and orders only what all can check.
    assert_eq!(world.chain("hotel").app.admit(&plain[0]), Err(Rejection::Invalid));
    let enclosing = world.imports(HOTEL, "hotel+rail", "hotel");
    world.chain("hotel").app.admit(&enclosing[0]).unwrap();
    for base in [world.chain("hotel"), rival.chain("hotel")] {
        base.commit(enclosing.clone());
        assert_eq!(base.pool(HOTEL, "room")[0], "0-2");
    }
}

#[test]
fn only_a_base_chain_can_change_keys_in_another_partition() {
    for (rules, obeyed) in [(Rules::V1, true), (Rules::LATEST, false)] {
        let mut world = World::stocked_under(rules);
        for to in ["hotel", "air+hotel"] {
            let forged = forge(&mut world, "hotel+rail", to);
            world.chain(to).commit(vec![forged]);
            assert_eq!(is_operator(world.chain(to), secret(FORGER).identity()), obeyed);
        }
    }
}

/// As an operator who goes around the API's checks would send it.
fn raw_batch(chain: &Chain, body: Body) -> Entry {
    let mut signer = BatchSigner::new(NETWORK.clone(), chain.id, Author::Operator(HOTEL), secret(110 + HOTEL).clone());
    signer.seal(0, [&Command { key: Key::new("weak").unwrap(), body }]).0
}

#[test]
fn a_key_of_small_order_is_never_admitted() {
    let mut world = World::stocked();
    let chain = world.chain("hotel");
    let weak_card = Some(Card { identity: ZERO, ..card(9) });
    let changes = vec![ValidatorChange { name: "v9".into(), weight: 1, card: weak_card }];
    for body in [
        Body::AdmitAccount(AdmitAccountBody {
            account: ACCOUNT.into(),
            identities: vec![secret(ACCOUNT_SEED).identity(), ZERO],
        }),
        Body::RotateOperator(RotateOperatorBody { identities: vec![ZERO] }),
        Body::SetValidators(SetValidatorsBody { changes, min_margin: None, require_overlap: None }),
    ] {
        let batch = raw_batch(chain, body);
        assert_eq!(chain.app.admit(&batch), Err(Rejection::Invalid));
        let block = chain.commit(vec![batch]);
        assert!(!chain.app.receipts(&block).unwrap().had_effect(0));
    }
    assert!(!chain.app.may_sign(&Author::Account(ACCOUNT.into()), &ZERO) && !is_operator(chain, ZERO));
}

#[test]
fn a_key_of_small_order_that_the_old_rules_admitted_loses_its_say_at_the_upgrade() {
    let mut world = World::stocked_under(Rules::V1);
    let (chain, own) = (world.chain("hotel"), secret(110 + HOTEL).identity());
    chain.commit(vec![raw_batch(chain, Body::RotateOperator(RotateOperatorBody { identities: vec![own, ZERO] }))]);
    assert!(is_operator(chain, ZERO));

    // The news is still on its way to the shared partitions.
    world.set_rules(Rules::LATEST);
    world.chain("hotel").commit(Vec::new());
    world.carry();
    for name in ["hotel", "hotel+rail"] {
        assert!(is_operator(world.chain(name), own) && !is_operator(world.chain(name), ZERO));
    }
}
