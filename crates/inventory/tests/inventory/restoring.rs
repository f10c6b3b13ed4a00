//! A replica that was restored from a snapshot gives every later block the results that the others do.
//!
//! The histories are random, with long runs of unsettled blocks and budgets so small that a few units of work decide
//! what is put off and which block has a snapshot. A new kind of operation or of state belongs in [`step`].

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use chimera_inventory::{Inventory, LAPSE_WAIT_MS, RETENTION_MS};
use chimera_ops::wire::PoolDigest;
use chimera_ops::*;
use chimera_types::{Application, BLOCK_WORK_MAX, Block, Entry, Execution, Hash, LedgerId, Rules};
use proptest::prelude::*;
use proptest::sample::{select, subsequence};
use proptest::strategy::ValueTree;
use proptest::test_runner::{RngAlgorithm, RngSeed, TestRng, TestRunner};
use serde_json::{Value, json};

use crate::harness::*;
use crate::pulling;

const MAIN: &str = "hotel+rail";
const BOTH: [LedgerId; 2] = [HOTEL, RAIL];
const POOLS: [&str; 3] = ["room", "suite", "seat"];

/// The operations of one author. Each gets a new key.
#[derive(Debug, Clone)]
enum Batch {
    Of(Vec<Value>),
    /// Cancels, confirms or replaces some of the last bookings.
    Amending(Vec<(&'static str, usize)>),
    Pulls(Vec<Ask>),
}

#[derive(Debug, Clone)]
enum Step {
    /// A joint block that these ledgers decide, or a merge if the chains have parted.
    Joint(Vec<LedgerId>, Vec<Batch>),
    /// The hotel's, with the batches that are its own business.
    Solo(Vec<Batch>),
    Settle,
    /// An operation of the hotel's base chain, and the imports that follow in both directions.
    Decree(Value),
    Wait(u64),
}

fn rooms() -> impl Strategy<Value = Vec<&'static str>> {
    subsequence(&POOLS[..2], 1..=2)
}

/// Up to `most`, of a few kinds. An author is put off only after it has cost twice what it paid, which takes many.
fn repeated<T: Clone + Debug>(item: impl Strategy<Value = T>, most: usize) -> impl Strategy<Value = Vec<T>> {
    let count = prop_oneof![1..10usize, 1..most];
    (prop::collection::vec(item, 1..5), count)
        .prop_map(|(kinds, count)| kinds.into_iter().cycle().take(count).collect())
}

fn batch() -> impl Strategy<Value = Batch> {
    let hold_ms = prop::option::weighted(0.3, 1..20u64);
    let book = (rooms(), 1..3u32, any::<bool>(), hold_ms).prop_map(|(pools, count, same_units, hold_ms)| {
        let hotel = json!({"ledger": "hotel", "pools": pools, "count": count, "same_units": same_units});
        json!({"op": "book", "legs": [hotel, {"ledger": "rail", "pools": ["seat"], "count": 1}], "hold_ms": hold_ms})
    });
    let release = |ledger: &'static str, pools: BoxedStrategy<Vec<&'static str>>| {
        let op = (pools, 0..50, any::<bool>()).prop_map(move |(pools, kind, same_units)| {
            let home = json!({"op": "move", "ledger": ledger, "from": MAIN, "to": ledger});
            match kind {
                0..5 => json!({"op": "withdraw", "ledger": ledger, "partition": MAIN, "pools": pools, "count": 1}),
                5..20 => with(with(with(home, "pools", pools), "count", 1), "all_or_none", true),
                _ => with(with(with(home, "pools", pools), "count", 1), "same_units", same_units),
            }
        });
        repeated(op, 60).prop_map(Batch::Of)
    };
    let ask = prop_oneof![3 => Just(pulling::any_rooms(1)), 1 => Just(Ask::Quota(vec![(PoolDigest::of("suite"), 1)]))];
    let amendment = (select(&["cancel", "cancel", "confirm", "replace"][..]), 0..40usize);
    prop_oneof![
        16 => repeated(book, 250).prop_map(Batch::Of),
        8 => prop::collection::vec(amendment, 1..16).prop_map(Batch::Amending),
        12 => release("hotel", rooms().boxed()),
        4 => release("rail", Just(vec!["seat"]).boxed()),
        8 => repeated(ask, 60).prop_map(Batch::Pulls),
        1 => Just(Batch::Of(vec![json!({"op": "move", "ledger": "rail", "from": MAIN, "to": "rail", "all": true})])),
    ]
}

fn decree() -> impl Strategy<Value = Value> {
    let units = (0..100u16).prop_map(|first| format!("{first}-{}", first + 5));
    let cap = prop::option::of(20..900u32);
    prop_oneof![
        3 => (rooms(), 1..9u32).prop_map(|(pools, count)| {
            json!({"op": "move", "pools": pools, "count": count, "from": "hotel", "to": MAIN})
        }),
        3 => (select(&["close", "reopen", "revoke"][..]), rooms(), units).prop_map(|(op, pools, units)| {
            let op = json!({"op": op, "pools": pools, "units": units});
            if op["op"] == "revoke" { with(op, "reason", "why") } else { op }
        }),
        2 => cap.prop_map(|cap| {
            json!({"op": "set_rules", "pools": ["suite"], "rules": {"shared": true, "max_per_account": cap}})
        }),
        1 => prop::option::of(0..400u32).prop_map(|most| json!({"op": "limit_account", "account": ACCOUNT, "max_units": most})),
        1 => (0..3u8).prop_map(|n| json!({"op": "admit_account", "account": format!("new{n}"), "identities": [secret(n).identity()]})),
        1 => Just(json!({"op": "retire", "pools": ["suite"]})),
    ]
}

fn step() -> impl Strategy<Value = Step> {
    let batches = || prop::collection::vec(batch(), 0..4);
    prop_oneof![
        24 => batches().prop_map(|batches| Step::Joint(BOTH.into(), batches)),
        1 => (select(&BOTH[..]), batches()).prop_map(|(ledger, batches)| Step::Joint(vec![ledger], batches)),
        1 => batches().prop_map(Step::Solo),
        4 => Just(Step::Settle),
        4 => decree().prop_map(Step::Decree),
        1 => select(&[2 * LAPSE_WAIT_MS, 2 * LAPSE_WAIT_MS, RETENTION_MS][..]).prop_map(Step::Wait),
    ]
}

/// Its replicas have never been restored.
struct History {
    world: World,
    budget: u64,
    keys: usize,
    bookings: Vec<String>,
    committed: Option<Hash>,
}

impl History {
    fn of(rules: Rules, snapshot_work: u64, budget: u64, steps: Vec<Step>) -> History {
        let mut world = World::new(snapshot_work);
        world.set_rules(rules);
        for (ledger, pool) in ["hotel", "hotel", "rail"].into_iter().zip(POOLS) {
            world.stock(ledger, pool, "0-19999", MAIN);
            world.stock(ledger, pool, "20000-20199", ledger);
        }
        world.send(
            json!({"op": "set_rules", "key": "s", "ledger": "hotel", "pools": ["room"], "rules": {"shared": true}}),
        );
        world.main().app.lower_work_budget(budget);
        let mut history = History { world, budget, keys: 0, bookings: Vec::new(), committed: None };
        steps.into_iter().for_each(|step| history.step(step));
        history
    }

    fn key(&mut self) -> String {
        self.keys += 1;
        format!("k{}", self.keys)
    }

    fn entry(&mut self, batch: Batch) -> Entry {
        let ops = match batch {
            Batch::Of(ops) => ops,
            Batch::Amending(amendments) => Vec::from_iter(amendments.into_iter().map(|(op, back)| {
                let booking = self.bookings.iter().nth_back(back).map_or("none", String::as_str);
                if op == "replace" { with(trip("", 1), "replaces", booking) } else { amend(op, "", booking) }
            })),
            Batch::Pulls(asks) => {
                let now_ms = self.world.main().time_ms;
                let pulls =
                    Vec::from_iter(asks.into_iter().map(|ask| pulling::pull(&self.key(), "hotel", now_ms, ask)));
                return pulling::batch(self.world.main(), &pulls);
            }
        };
        let ops = Vec::from_iter(ops.into_iter().map(|op| with(op, "key", self.key())));
        self.bookings.extend(ops.iter().filter(|op| op["op"] == "book").map(|op| op["key"].as_str().unwrap().into()));
        self.world.main().batch(&ops)
    }

    fn is_parted(&mut self) -> bool {
        let tips = &self.world.main().tips;
        tips[&HOTEL] != tips[&RAIL]
    }

    fn extend(&mut self, ledgers: &[LedgerId], deciders: &[LedgerId], entries: Vec<Entry>) {
        let chain = self.world.main();
        let tips = chain.tips.clone();
        let block = chain.try_extend(ledgers, entries).unwrap();
        chain.decide(deciders, block);
        chain.tips = tips;
        chain.tips.extend(deciders.iter().map(|&ledger| (ledger, block)));
        if deciders == BOTH && !chain.blocks[&block].header.draft.is_merge() {
            self.committed = Some(block);
        }
    }

    fn step(&mut self, step: Step) {
        match step {
            Step::Joint(deciders, batches) => {
                let batches = if self.is_parted() { Vec::new() } else { batches };
                let entries = batches.into_iter().map(|batch| self.entry(batch)).collect();
                self.extend(&BOTH, &deciders, entries);
            }
            Step::Solo(mut batches) => {
                batches.retain(|batch| match batch {
                    Batch::Of(ops) => ops[0]["ledger"] == "hotel",
                    other => matches!(other, Batch::Pulls(_)),
                });
                let entries = batches.into_iter().map(|batch| self.entry(batch)).collect();
                self.extend(&[HOTEL], &[HOTEL], entries);
            }
            Step::Settle => {
                let chain = self.world.main();
                self.committed.iter().for_each(|block| chain.app.prune(block));
                chain.settled = self.committed.map_or(chain.settled, |block| chain.height(&block));
            }
            Step::Decree(op) => {
                for entry in self.world.imports(HOTEL, MAIN, "hotel") {
                    self.world.chain("hotel").commit(vec![entry]);
                }
                let op = with(with(op, "ledger", "hotel"), "key", self.key());
                self.world.order(op);
                let ledgers = if self.is_parted() { &[HOTEL][..] } else { &BOTH };
                let imports = self.world.imports(HOTEL, "hotel", MAIN);
                self.extend(ledgers, ledgers, imports);
            }
            Step::Wait(ms) => self.world.chains.iter_mut().for_each(|chain| chain.time_ms += ms),
        }
    }

    /// A replica of a partition that has the history's budgets.
    fn replica(&mut self, partition: &str) -> Inventory {
        let chain = self.world.chain(partition);
        let mut replica = inventory(chain.id, 2, chain.app.config.snapshot_work);
        (partition == MAIN).then(|| replica.lower_work_budget(self.budget));
        replica
    }

    fn compare_restored_replicas(&mut self) {
        for partition in [MAIN, "hotel"] {
            let (mut replica, chain) = (self.replica(partition), self.world.chain(partition));
            let work = follow(&mut replica, chain, NETWORK.origin(chain.id));
            for &root in chain.snapshots.keys() {
                for (block, counted) in follow(&mut replica, chain, root) {
                    assert_eq!(counted, work[&block], "from {} at {}", chain.height(&root), chain.height(&block));
                }
            }
        }
    }
}

/// The blocks that have no ancestor beside `root`, parents first.
fn blocks_after(chain: &Chain, root: Hash) -> Vec<(Hash, &Block)> {
    let mut blocks = Vec::from_iter(chain.blocks.iter().map(|(&hash, block)| (hash, block)));
    blocks.sort_by_key(|(_, block)| block.header.draft.height);
    let mut known = BTreeSet::from([root]);
    blocks.retain(|(hash, block)| {
        block.header.draft.links.iter().all(|link| known.contains(&link.parent)) && known.insert(*hash)
    });
    blocks
}

/// Executes all that follows `root`, and compares each header and snapshot. Returns the work of each block.
pub fn follow(replica: &mut Inventory, chain: &Chain, root: Hash) -> BTreeMap<Hash, u64> {
    if let Some(snapshot) = chain.snapshots.get(&root) {
        replica.restore(&chain.blocks[&root].header, &mut snapshot.iter().cloned()).unwrap();
    }
    let work = blocks_after(chain, root).into_iter().map(|(hash, Block { header, entries })| {
        let (execution, heights) =
            (replica.execute(&header.draft, entries).unwrap(), (chain.height(&root), header.draft.height));
        assert_eq!(execution.results, header.results, "from and at heights {heights:?}");
        assert!(execution.frozen.map(pieces).as_ref() == chain.snapshots.get(&hash), "snapshots at {heights:?}");
        (hash, replica.counted_work())
    });
    work.collect()
}

fn snapshot_work() -> impl Strategy<Value = u64> {
    prop_oneof![Just(1), 500..20_000u64]
}

/// `PROPTEST_CASES` and `PROPTEST_RNG_SEED` give other histories.
fn config() -> ProptestConfig {
    ProptestConfig { cases: 48, max_shrink_iters: 300, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() }
}

proptest! {
    #![proptest_config(config())]

    #[test]
    fn a_replica_restored_at_any_snapshot_agrees_on_every_later_header_and_unit_of_work(
        snapshot_work in snapshot_work(),
        budget in 0..2_000u64,
        steps in prop::collection::vec(step(), 1..40),
    ) {
        History::of(Rules::LATEST, snapshot_work, budget, steps).compare_restored_replicas();
    }

    #[test]
    fn under_rules_2_the_records_give_the_same_work_unless_units_were_pulled_or_arrived(
        snapshot_work in snapshot_work(),
        budget in 0..2_000u64,
        mut steps in prop::collection::vec(step(), 1..30),
    ) {
        steps.retain(|step| !matches!(step, Step::Decree(op) if op["op"] == "move"));
        for step in &mut steps {
            if let Step::Joint(_, batches) | Step::Solo(batches) = step {
                batches.retain(|batch| !matches!(batch, Batch::Pulls(_)));
            }
        }
        History::of(Rules::V2, snapshot_work, budget, steps).compare_restored_replicas();
    }

    #[test]
    fn under_rules_2_a_restored_replica_follows_the_headers_of_those_that_went_through(
        snapshot_work in snapshot_work(),
        budget in 0..2_000u64,
        steps in prop::collection::vec(step(), 1..40),
    ) {
        follow_from_each_snapshot_of_rules_2(snapshot_work, budget, steps);
    }

    #[test]
    fn a_replica_restored_under_older_rules_agrees_after_the_upgrade_even_if_that_begins_solo(
        rules in select(&[Rules::V2, Rules::V3][..]),
        snapshot_work in snapshot_work(),
        budget in 0..2_000u64,
        [before, after] in prop::array::uniform2(prop::collection::vec(step(), 1..15)),
        solo in prop::collection::vec(step(), 0..6),
    ) {
        let mut history = History::of(rules, snapshot_work, budget, before);
        history.world.set_rules(Rules::FLOOR);
        history.step(Step::Wait(2 * LAPSE_WAIT_MS));
        let solo = solo.into_iter().map(|step| if let Step::Joint(_, batches) = step { Step::Solo(batches) } else { step });
        solo.chain(after).for_each(|step| history.step(step));
        follow_from_each_snapshot(history);
    }
}

fn follow_from_each_snapshot_of_rules_2(snapshot_work: u64, budget: u64, steps: Vec<Step>) {
    follow_from_each_snapshot(History::of(Rules::V2, snapshot_work, budget, steps));
}

fn follow_from_each_snapshot(mut history: History) {
    let (mut replica, chain) = (history.replica(MAIN), history.world.main());
    for (&root, snapshot) in &chain.snapshots {
        replica.restore(&chain.blocks[&root].header, &mut snapshot.iter().cloned()).unwrap();
        for (hash, block) in blocks_after(chain, root) {
            let frozen = offer(&mut replica, block).unwrap().frozen;
            assert!(frozen.map(pieces).as_ref() == chain.snapshots.get(&hash));
        }
    }
}

/// In this history one author's missing work takes a block beyond its budget, and another is put off.
#[test]
fn under_rules_2_a_restored_replica_finds_where_a_block_passed_its_budget() {
    let seed: Hash =
        serde_json::from_value(json!("114f63d429aa3f193a3b4b45b05180690c1c0a1139d417ced7abaddc55c8b7c4")).unwrap();
    let mut runner =
        TestRunner::new_with_rng(ProptestConfig::default(), TestRng::from_seed(RngAlgorithm::ChaCha, &seed.0));
    let histories = (snapshot_work(), 0..2_000u64, prop::collection::vec(step(), 1..40));
    let (snapshot_work, budget, steps) = histories.new_tree(&mut runner).unwrap().current();
    follow_from_each_snapshot_of_rules_2(snapshot_work, budget, steps);
}

#[test]
fn under_rules_2_a_restored_replica_follows_an_author_of_whose_pools_only_one_was_pulled() {
    let withdraw = |pool| json!({"op": "withdraw", "ledger": "hotel", "partition": MAIN, "pools": [pool], "count": 1});
    let stay = |ledger, pools: &[&str]| json!({"ledger": ledger, "pools": pools, "count": 1});
    let book = json!({"op": "book", "legs": [stay("hotel", &POOLS[..2]), stay("rail", &POOLS[2..])]});
    let blocks = [
        vec![Batch::Pulls(vec![pulling::any_rooms(1); 50])],
        vec![Batch::Of(vec![book; 250])],
        vec![Batch::Of(vec![withdraw("suite"); 50]), Batch::Of(vec![withdraw("room"); 40])],
    ];
    follow_from_each_snapshot_of_rules_2(1, 0, blocks.map(|batches| Step::Joint(BOTH.into(), batches)).into());
}

fn joint(op: Value, count: usize) -> Step {
    Step::Joint(BOTH.into(), vec![Batch::Of(vec![op; count])])
}

fn offer(replica: &mut Inventory, Block { header, entries }: &Block) -> Result<Execution, String> {
    let execution = replica.follow(header, entries, &Vec::from_iter(entries.iter().map(Entry::hash)))?;
    assert_eq!(execution.results, header.results);
    Ok(execution)
}

/// A leader that counts otherwise is played by one that has another threshold.
#[test]
fn the_header_says_where_a_snapshot_falls_only_as_far_as_rules_2_leave_that_in_doubt() {
    const THRESHOLD: u64 = 12_000;
    let (early, late) = (1, u64::MAX);
    let moves = |count| joint(move_rooms("", 1, MAIN, "hotel"), count);
    for (rules, is_settled, count, leader, is_followed) in [
        (Rules::V2, false, 1, early, true),
        (Rules::V2, true, 1, early, false),
        (Rules::V3, false, 1, early, false),
        // These pass the threshold with their doubtful work, and the last without it too.
        (Rules::V2, false, 400, late, true),
        (Rules::V2, false, 1_000, late, false),
    ] {
        let mut history = History::of(rules, THRESHOLD, BLOCK_WORK_MAX, Vec::new());
        while !history.committed.is_some_and(|block| history.world.main().snapshots.contains_key(&block)) {
            history.step(joint(trip("", 1), 500));
        }
        is_settled.then(|| history.step(Step::Settle));
        let (mut running, chain) = (history.replica(MAIN), history.world.main());
        follow(&mut running, chain, NETWORK.origin(chain.id));
        chain.app.config.snapshot_work = leader;
        history.step(moves(count));
        let chain = history.world.main();
        let (tip, case) = (chain.tips[&HOTEL], format!("{rules:?}, {is_settled}, {count}"));
        let froze = offer(&mut running, &chain.blocks[&tip]).map(|execution| execution.frozen.is_some());
        assert_eq!(froze.ok(), is_followed.then_some(leader == early), "{case}");
    }
}

#[test]
fn a_block_that_0_2_0_made_after_a_restore_is_followed_by_a_replica_restored_there_too() {
    let mut history = History::of(Rules::V2, 1, 0, vec![joint(trip("", 1), 500)]);
    let (mut replica, chain) = (history.replica(MAIN), history.world.main());
    let root = chain.tips[&HOTEL];
    for app in [&mut replica, &mut chain.app] {
        app.restore(&chain.blocks[&root].header, &mut chain.snapshots[&root].iter().cloned()).unwrap();
    }
    // With no effects to count it puts nothing off.
    chain.app.lower_work_budget(BLOCK_WORK_MAX);
    history.step(joint(move_rooms("", 1, MAIN, "hotel"), 100));
    let chain = history.world.main();
    let block = &chain.blocks[&chain.tips[&HOTEL]];
    assert_ne!(replica.execute(&block.header.draft, &block.entries).unwrap().results, block.header.results);
    offer(&mut replica, block).unwrap();
}
