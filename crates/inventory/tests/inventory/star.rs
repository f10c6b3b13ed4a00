//! A ledger's channels as a star: what the base chain passes on, whom it tells of a pool, and how the old channels end.

use std::collections::BTreeSet;

use chimera_inventory::View;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Outcome, Reason, Sent, Status, Units};
use chimera_types::{PartitionId, Rules};
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::amending::{on_rooms, recover, repair_all};
use crate::capping::{PARTITIONS, book_capped, restore_all};
use crate::harness::*;
use crate::privacy::{Gateway, acme};
use crate::pulling::{any_rooms, batch, pull, rooms_by_air, set_rules};

fn id(name: &str) -> PartitionId {
    NETWORK.partition_named(name).unwrap()
}

fn sent_to(outcome: Outcome) -> Vec<std::borrow::Cow<'static, str>> {
    outcome.certificate.unwrap().sent.iter().map(|sent| NETWORK.partition_name(sent.to)).collect()
}

fn revoke(key: &str) -> Value {
    json!({"op": "revoke", "key": key, "ledger": "hotel", "pools": ["room"], "reason": "flood"})
}

/// How many blocks each of the hotel's partitions makes for these operations.
fn blocks_for(world: &mut World, ops: impl IntoIterator<Item = Value>) -> [usize; 4] {
    let before = PARTITIONS.map(|name| (name, world.chain(name).blocks.len()));
    ops.into_iter().for_each(|op| assert_eq!(world.send(op).reason, None));
    before.map(|(name, count)| world.chain(name).blocks.len() - count)
}

#[test]
fn closing_and_retiring_a_pool_makes_blocks_only_where_it_has_been() {
    let retire = json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": ["room"]});
    assert_eq!(blocks_for(&mut World::stocked(), [on_rooms("close", &[0]), retire]), [4, 0, 2, 0]);
}

#[test]
fn a_revocation_goes_to_every_partition_that_has_ever_had_a_unit_and_to_no_other() {
    let mut world = World::stocked();
    assert_eq!(sent_to(world.send(revoke("a"))), ["hotel+rail", "hotel"]);
    set_rules(&mut world, &["room"], json!({"shared": true}));
    assert_eq!(sent_to(world.send(revoke("b"))), ["hotel+rail", "hotel"]);
    crate::pulling::send(&mut world, "hotel+rail", pull("p", "air+hotel", 1_000_000, any_rooms(1)));
    world.send(move_rooms("home", 1, "air+hotel", "hotel"));
    assert_eq!(sent_to(world.send(revoke("c"))), ["air+hotel", "hotel+rail", "hotel"]);
}

#[test]
fn a_partition_that_heard_of_a_pool_while_it_was_shared_keeps_no_stale_closure() {
    let mut world = World::stocked();
    set_rules(&mut world, &["room"], json!({"shared": true}));
    world.send(on_rooms("close", &[0]));
    set_rules(&mut world, &["room"], json!({}));
    world.send(on_rooms("reopen", &[0]));
    world.send(move_rooms("m", 1, "hotel+rail", "air+hotel"));
    assert_eq!(world.chain("air+hotel").pool(HOTEL, "room")[0], "0");
}

#[test]
fn a_new_holder_holds_up_no_sale_under_a_cap_and_can_use_all_the_rest_of_it() {
    let mut world = World::stocked();
    world.stock("air", "flight", "0-9", "air+hotel");
    set_rules(&mut world, &["room"], json!({"max_per_account": 4}));
    world.order(move_rooms("m", 5, "hotel+rail", "air+hotel"));
    world.deliver("hotel+rail", "hotel");
    world.deliver("hotel", "hotel+rail");
    assert_eq!(world.send(trip("a", 1)).status, Status::Committed);
    assert_eq!(book_capped(&mut world, rooms_by_air("b", 3)), None);
    assert_eq!(book_capped(&mut world, rooms_by_air("c", 1)), Some(Reason::MaxPerAccount));
}

#[test]
fn the_base_chain_keeps_pulled_units_whose_destination_is_slow_and_passes_moved_ones_on() {
    let mut world = World::stocked();
    set_rules(&mut world, &["room"], json!({"shared": true}));
    for key in (0..300).map(|number| number.to_string()) {
        world.order(
            json!({"op": "stock", "key": key, "ledger": "hotel", "pool": key, "units": "0", "partition": "air+hotel"}),
        );
    }
    let chain = world.main();
    chain.commit(vec![batch(chain, &[pull("p", "air+hotel", 1_000_000, any_rooms(2))])]);
    world.order(move_rooms("m", 3, "hotel+rail", "air+hotel"));
    world.deliver("hotel+rail", "air+hotel");
    assert_eq!(PARTITIONS.map(|name| world.chain(name).pool(HOTEL, "room")[0].clone()), ["0-1", "2-4", "5-9", ""]);
}

#[test]
fn gateways_know_the_holders_and_the_moves_that_have_arrived_from_blocks_and_from_snapshots() {
    let mut world = World::new(1);
    world.set_rules(Rules::V3);
    world.stock("hotel", "old", "0-9", "air+hotel");
    world.set_rules(Rules::V4);
    world.stock("hotel", "room", "0-9", "air+hotel");
    let Sent { count, .. } = world.send(move_rooms("m", 1, "air+hotel", "hotel+rail")).certificate.unwrap().sent[0];
    for restores in [false, true] {
        let [base, shared] = ["hotel", "hotel+rail"].map(|name| {
            let (mut gateway, chain) = (Gateway::of(name, &[acme()]), world.chain(name));
            restores.then(|| gateway.restore(chain, 0));
            gateway.follow(chain, chain.height(&chain.tips[&HOTEL]));
            gateway.app
        });
        let holders = ["room", "old"].map(|pool| base.holders(HOTEL, &PoolDigest::of(pool)));
        assert_eq!(holders, [&PARTITIONS[1..3], &PARTITIONS[1..]].map(|all| Vec::from_iter(all.iter().map(|n| id(n)))));
        assert_eq!([count, count + 1].map(|count| shared.has_received(HOTEL, id("air+hotel"), count)), [true, false]);
        assert_eq!(Vec::from_iter(shared.peers(HOTEL)), [id("hotel")]);
    }
}

/// Partitions are given by their positions in [`PARTITIONS`].
#[derive(Debug, Clone)]
enum Step {
    Move(usize, usize),
    Pull(usize, usize),
    Close(u16, bool),
    SetRules {
        is_shared: bool,
        cap: Option<u32>,
    },
    /// One channel delivers what it has.
    Carry(usize, usize),
    Upgrade,
    /// One that loses no block.
    Recover,
}

fn step() -> impl Strategy<Value = Step> {
    let pair = || (0..4usize, 1..4usize).prop_map(|(from, offset)| (from, (from + offset) % 4));
    prop_oneof![
        6 => pair().prop_map(|(from, to)| Step::Move(from, to)),
        4 => pair().prop_map(|(from, to)| Step::Pull(from, to)),
        3 => (0..ROOMS, any::<bool>()).prop_map(|(unit, closes)| Step::Close(unit, closes)),
        2 => (any::<bool>(), prop::option::of(3..5u32)).prop_map(|(is_shared, cap)| Step::SetRules { is_shared, cap }),
        12 => pair().prop_map(|(from, to)| Step::Carry(from, to)),
        1 => Just(Step::Upgrade),
        1 => Just(Step::Recover),
    ]
}

const ROOMS: u16 = 8;

struct Move {
    from: PartitionId,
    sent: Sent,
    unit: u16,
    has_arrived: bool,
}

struct Trial {
    world: World,
    moves: Vec<Move>,
}

impl Trial {
    /// With all rooms in one partition, under rules 3 or 4.
    fn new(is_old: bool, first: usize) -> Trial {
        let mut world = World::new(1);
        world.set_rules(if is_old { Rules::V3 } else { Rules::V4 });
        world.stock("hotel", "room", &format!("0-{}", ROOMS - 1), PARTITIONS[first]);
        world.stock("rail", "seat", "0-9", "hotel+rail");
        PARTITIONS.iter().for_each(|name| _ = world.chain(name).commit(Vec::new()));
        Trial { world, moves: Vec::new() }
    }

    fn rooms_in(&self, partition: PartitionId) -> Units {
        let pool = self.world.chains[partition.index()].app.read_pool(View::Decided, HOTEL, "room");
        pool.free.union(&pool.closed)
    }

    fn is_received(&self, &Move { from, sent, .. }: &Move) -> bool {
        self.world.chains[sent.to.index()].app.has_received(HOTEL, from, sent.count)
    }

    fn play(&mut self, part: &str, steps: &[Step]) {
        for (number, step) in steps.iter().enumerate() {
            self.take(&format!("{part}/{number}"), step);
            for at in 0..self.moves.len() {
                let Move { sent, unit, .. } = self.moves[at];
                self.moves[at].has_arrived |= self.rooms_in(sent.to).iter().any(|here| here == unit);
                assert!(self.moves[at].has_arrived || !self.is_received(&self.moves[at]), "a move was answered early");
            }
        }
    }

    fn take(&mut self, key: &str, step: &Step) {
        let world = &mut self.world;
        match *step {
            Step::Move(from, to) => {
                let outcome = world.order(move_rooms(key, 1, PARTITIONS[from], PARTITIONS[to]));
                if let (Some(hold), Some(certificate)) = (outcome.holds.first(), &outcome.certificate) {
                    let (from, sent, unit) = (id(PARTITIONS[from]), certificate.sent[0], hold.units[0]);
                    self.moves.push(Move { from, sent, unit, has_arrived: false });
                }
            }
            Step::Pull(from, to) => {
                let chain = world.chain(PARTITIONS[from]);
                chain.commit(vec![batch(chain, &[pull(key, PARTITIONS[to], 1_000_000, any_rooms(1))])]);
            }
            Step::Close(unit, closes) => {
                world.order(with(on_rooms(if closes { "close" } else { "reopen" }, &[unit]), "key", key));
            }
            Step::SetRules { is_shared, cap } => {
                let rules =
                    cap.into_iter().fold(json!({"shared": is_shared}), |all, cap| with(all, "max_per_account", cap));
                world.order(
                    json!({"op": "set_rules", "key": key, "ledger": "hotel", "pools": ["room"], "rules": rules}),
                );
            }
            Step::Carry(from, to) => {
                let entries = world.imports(HOTEL, PARTITIONS[from], PARTITIONS[to]);
                entries.into_iter().for_each(|entry| _ = world.chain(PARTITIONS[to]).commit(vec![entry]));
            }
            Step::Upgrade => world.set_rules(Rules::V4),
            Step::Recover => {
                world.set_rules(Rules::V4);
                let audit = repair_all(world, &[]);
                assert!(audit.off_sale.is_empty() && audit.closed.is_empty(), "{audit:?}");
            }
        }
    }

    /// Once nothing is on its way. Returns how many rooms there are.
    fn audit(&mut self) -> usize {
        self.world.set_rules(Rules::V4);
        restore_all(&mut self.world);
        self.world.carry();
        assert!(self.moves.iter().all(|one| self.is_received(one)), "a move is never answered");
        let (base, mut rooms) = (&self.world.chains[id("hotel").index()].app, BTreeSet::new());
        for partition in PARTITIONS.map(id) {
            assert!(self.rooms_in(partition).iter().all(|unit| rooms.insert(unit)), "a room is in two partitions");
        }
        for partition in PARTITIONS[1..].iter().map(|name| id(name)) {
            let app = &self.world.chains[partition.index()].app;
            assert_eq!(Vec::from_iter(app.peers(HOTEL)), [id("hotel")], "an old channel is still in use");
            if !self.rooms_in(partition).is_empty() {
                assert!(base.holders(HOTEL, &PoolDigest::of("room")).contains(&partition));
                let policy = |app: &chimera_inventory::Inventory| {
                    let side = app.sides.iter().map(|side| &side.state).find(|side| side.ledger == HOTEL).unwrap();
                    side.summary.v2.policies.get_or_default(app.pool_number(HOTEL, &PoolDigest::of("room")).unwrap())
                };
                assert_eq!(policy(app), policy(base));
            }
        }
        rooms.len()
    }

    /// No part of the cap is lost, and none is there twice.
    fn use_up_the_cap(&mut self) {
        let world = &mut self.world;
        let Some(cap) = world.chain("hotel").app.read_pool(0, HOTEL, "room").rules.max_per_account else { return };
        world.stock("hotel", "room", "20-29", "hotel+rail");
        assert_eq!(book_capped(world, trip("all", cap)), None);
        assert_eq!(book_capped(world, trip("more", 1)), Some(Reason::MaxPerAccount));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 500, ..ProptestConfig::default() })]

    #[test]
    fn an_upgrade_or_a_recovery_at_any_moment_loses_no_unit_and_no_rule(
        (is_old, first) in (any::<bool>(), 0..2usize),
        steps in prop::collection::vec(step(), 1..70),
    ) {
        let mut trial = Trial::new(is_old, first);
        trial.play("only", &steps);
        assert_eq!(trial.audit(), usize::from(ROOMS));
        trial.use_up_the_cap();
    }

    #[test]
    fn any_partitions_can_go_back_to_a_backup_and_no_unit_or_count_is_used_twice(
        (is_old, first) in (any::<bool>(), 0..2usize),
        [kept, lost, later] in prop::array::uniform3(prop::collection::vec(step(), 0..25)),
        losers in prop::sample::subsequence(&PARTITIONS[..], 1..=4),
    ) {
        let [mut backup, mut trial] = [(); 2].map(|()| Trial::new(is_old, first));
        [&mut backup, &mut trial].into_iter().for_each(|trial| trial.play("kept", &kept));
        trial.play("lost", &Vec::from_iter(lost.into_iter().filter(|step| !matches!(step, Step::Recover))));
        losers.iter().for_each(|name| std::mem::swap(trial.world.chain(name), backup.world.chain(name)));
        trial.world.set_rules(Rules::V4);
        recover(&mut trial.world, &losers);
        // A move that its source remembers must not stay pending, even if its units went off sale.
        trial.moves.retain(|one| !losers.contains(&&*NETWORK.partition_name(one.from)));
        trial.moves.iter_mut().for_each(|one| one.has_arrived = true);
        for (name, units) in PARTITIONS.into_iter().zip(["10-11", "12-13", "14-15", "16-17"]) {
            assert_eq!(trial.world.stock("hotel", "room", units, name).reason, None);
        }
        trial.play("later", &later);
        assert!(trial.audit() >= 8);
        trial.use_up_the_cap();
    }
}
