//! Random histories of a three-ledger partition: blocks that are dropped, decided by only some ledgers, and merged.

use std::collections::BTreeMap;

use bytes::Bytes;
use chimera_inventory::{Audience, Inventory, LAPSE_WAIT_MS, View};
use chimera_ops::*;
use chimera_types::{Application, Entry, Hash, LedgerId, Views};
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::harness::*;

const PARTITION: &str = "air+hotel+rail";
const LEDGERS: [&str; 3] = ["air", "hotel", "rail"];
const ALL: [LedgerId; 3] = [AIR, HOTEL, RAIL];
const POOLS: [&str; 2] = ["p", "q"];
const UNITS: u16 = 24;
const KEYS: u8 = 40;

#[derive(Debug, Clone)]
enum Step {
    /// A joint block that these ledgers, as bits, decide and keep. If the chains have parted, it is a merge.
    Joint(u8, Vec<Value>),
    Solo(LedgerId, Vec<Value>),
    /// Blocks that only one replica sees, and that nobody decides.
    Fork(Vec<Vec<Value>>, bool),
    /// The ledger moves units back in from its base chain, or stocks a new pool.
    Return(LedgerId, u32),
    Settle,
    Restore,
    /// A solo block in which the ledger moves units home. It is dated far ahead, and later ones aren't.
    Outlast(LedgerId),
    /// An operator's operation on its base chain, which only that ledger imports if the chains have parted.
    Decree(LedgerId, Value),
}

fn key() -> impl Strategy<Value = String> {
    (0..KEYS).prop_map(|n| format!("k{n}"))
}

fn option() -> impl Strategy<Value = Value> {
    let pools = prop::collection::vec(prop::sample::select(&["p", "p", "q", "q", "new"][..]), 1..3);
    let distinct = |mut pools: Vec<_>| {
        pools.dedup();
        pools
    };
    (pools.prop_map(distinct), 1..4u16, 0..UNITS, 0..4).prop_map(|(pools, count, unit, kind)| match kind {
        0 => json!({"pools": pools, "units": [unit]}),
        _ => json!({"pools": pools, "count": count, "same_units": kind == 1}),
    })
}

fn operations() -> impl Strategy<Value = Vec<Value>> {
    let legs = prop::array::uniform3(prop::collection::vec(option(), 1..3));
    let extras = (prop::option::weighted(0.3, 1..12u64), prop::option::weighted(0.2, key()));
    let book = (key(), legs, extras).prop_map(|(key, legs, (hold_ms, replaces))| {
        let legs: Vec<_> = LEDGERS.iter().zip(legs).map(|(ledger, any)| json!({"ledger": ledger, "any_of": any})).collect();
        json!({"op": "book", "key": key, "legs": legs, "hold_ms": hold_ms, "replaces": replaces.filter(|old| *old != key)})
    });
    let amend = (prop::sample::select(&["cancel", "cancel", "confirm"][..]), any::<u8>(), key()).prop_map(
        |(op, n, booking)| json!({"op": op, "key": format!("a{n}"), "partition": PARTITION, "booking": booking}),
    );
    let home = (prop::sample::select(&LEDGERS[..]), any::<u8>(), 1..5).prop_map(|(ledger, n, count)| {
        json!({"op": "move", "key": format!("m{n}"), "ledger": ledger, "pools": POOLS, "count": count, "from": PARTITION, "to": ledger})
    });
    prop::collection::vec(prop_oneof![4 => book, 4 => amend, 1 => home], 0..6)
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        10 => operations().prop_map(|ops| Step::Joint(7, ops)),
        2 => (1..7u8, operations()).prop_map(|(deciders, ops)| Step::Joint(deciders, ops)),
        1 => (0..3u8, operations()).prop_map(|(ledger, ops)| Step::Solo(ledger, ops)),
        3 => (prop::collection::vec(operations(), 1..4), any::<bool>()).prop_map(|(ops, keep)| Step::Fork(ops, keep)),
        2 => (0..3u8, 0..5u32).prop_map(|(ledger, count)| Step::Return(ledger, count)),
        2 => Just(Step::Settle),
        1 => Just(Step::Restore),
    ]
}

/// Few keys and small bundles, so that holds, their replacements and their confirmations keep meeting in outages.
fn step_among_holds() -> impl Strategy<Value = Step> {
    let key = || (0..8).prop_map(|n| format!("k{n}"));
    let extras = (prop::option::weighted(0.8, 5..60u64), prop::option::weighted(0.6, key()));
    let book = (key(), 1..4, extras).prop_map(|(key, count, (hold_ms, replaces))| {
        let legs = LEDGERS.map(|ledger| json!({"ledger": ledger, "pools": ["p"], "count": count}));
        json!({"op": "book", "key": key, "legs": legs, "hold_ms": hold_ms, "replaces": replaces.filter(|old| *old != key)})
    });
    let amend = (prop::sample::select(&["cancel", "confirm", "confirm"][..]), any::<u16>(), key()).prop_map(
        |(op, n, booking)| json!({"op": op, "key": format!("a{n}"), "partition": PARTITION, "booking": booking}),
    );
    let ops = prop::collection::vec(prop_oneof![3 => book, 2 => amend], 0..4);
    prop_oneof![
        8 => (prop_oneof![3 => Just(7), 1 => 1..7u8], ops).prop_map(|(deciders, ops)| Step::Joint(deciders, ops)),
        2 => (0..3u8).prop_map(Step::Outlast),
        3 => Just(Step::Settle),
        2 => (0..3u8, prop::sample::select(&["close", "reopen", "revoke"][..]), 0..6u16).prop_map(|(ledger, op, unit)| {
            let op = json!({"op": op, "ledger": LEDGERS[usize::from(ledger)], "pools": ["p"], "units": [unit]});
            Step::Decree(ledger, if op["op"] == "revoke" { with(op, "reason", "why") } else { op })
        }),
        1 => Just(Step::Restore),
    ]
}

/// The world's replica sees every fork. The witness sees only decided blocks, and is restored from snapshots.
struct Trial {
    world: World,
    witness: Inventory,
    committed: Hash,
    /// Each booking's first outcome in a committed block.
    promised: BTreeMap<String, Outcome>,
    /// The booking that each of those named in `replaces`.
    originals: BTreeMap<String, String>,
    /// Those of each block, for the account and for an operator, as they were first made.
    extracts: BTreeMap<Hash, [Bytes; 2]>,
}

fn reads(app: &Inventory) -> impl PartialEq + std::fmt::Debug + use<> {
    let pools = [View::Decided, View::Committed]
        .map(|view| ALL.map(|ledger| ["p", "q", "new"].map(|pool| app.read_pool(view, ledger, pool))));
    let bookings: Vec<_> = (0..KEYS).map(|n| app.read_booking(ACCOUNT, &format!("k{n}"))).collect();
    (pools, bookings, app.feed(Audience::Account(ACCOUNT), Default::default(), 10_000), app.era())
}

impl Trial {
    fn new() -> Trial {
        let mut world = World::new(1);
        for (ledger, pool) in LEDGERS.iter().flat_map(|ledger| POOLS.map(|pool| (ledger, pool))) {
            world.stock(ledger, pool, &format!("0-{}", UNITS - 1), PARTITION);
        }
        let chain = world.chain(PARTITION);
        let (committed, witness) = (chain.commit(vec![]), inventory(chain.id, 2, 1));
        let mut trial = Trial {
            world,
            witness,
            committed,
            promised: BTreeMap::new(),
            originals: BTreeMap::new(),
            extracts: BTreeMap::new(),
        };
        trial.step(Step::Restore);
        trial
    }

    fn chain(&mut self) -> &mut Chain {
        self.world.chain(PARTITION)
    }

    fn is_parted(&mut self) -> bool {
        let tips = &self.chain().tips;
        tips.values().any(|tip| *tip != tips[&AIR])
    }

    fn batches(&mut self, ops: &[Value]) -> Vec<Entry> {
        ops.iter().map(|op| self.chain().batch(std::slice::from_ref(op))).collect()
    }

    /// Executes a block on both replicas, which must agree to the byte, and has `deciders` keep it.
    fn extend(&mut self, ledgers: &[LedgerId], deciders: &[LedgerId], entries: Vec<Entry>) -> Hash {
        let chain = self.world.chain(PARTITION);
        let mut tips = chain.tips.clone();
        let hash = chain.try_extend(ledgers, entries).unwrap();
        let block = &chain.blocks[&hash];
        let execution = self.witness.execute(&block.header.draft, &block.entries).unwrap();
        assert_eq!(execution.results, block.header.results);
        assert_eq!(execution.frozen.map(pieces).as_ref(), chain.snapshots.get(&hash));
        if deciders == ALL && !block.header.draft.is_merge() {
            self.committed = hash;
        }
        chain.decide(deciders, hash);
        deciders.iter().for_each(|&ledger| self.witness.decide(ledger, &hash));
        tips.extend(deciders.iter().map(|&ledger| (ledger, hash)));
        chain.tips = tips;
        hash
    }

    fn joint(&mut self, deciders: &[LedgerId], ops: &[Value]) {
        let ops = if self.is_parted() { &[] } else { ops };
        let entries = self.batches(ops);
        let block = self.extend(&ALL, deciders, entries);
        let chain = self.world.chain(PARTITION);
        for (entry, op) in ops.iter().enumerate().filter(|(_, op)| block == self.committed && op["op"] == "book") {
            if chain.app.receipts(&block).unwrap().had_effect(entry) {
                let outcome = chain.outcome(block, (entry, 0), op, &ALL);
                let known = self.promised.contains_key(op["key"].as_str().unwrap());
                assert!(known || outcome.is_final(), "a void block's key was kept");
                let original = op["replaces"].as_str().filter(|_| !known);
                self.originals.extend(original.map(|original| (outcome.key.clone().unwrap(), original.into())));
                self.promised.entry(outcome.key.clone().unwrap()).or_insert(outcome);
            }
        }
    }

    fn fork(&mut self, blocks: &[Vec<Value>], keep: bool) {
        let tips = self.chain().tips.clone();
        let mut hashes = if self.is_parted() { vec![self.chain().joint(vec![])] } else { vec![] };
        for ops in blocks {
            let entries = self.batches(ops);
            hashes.push(self.chain().joint(entries));
        }
        hashes.iter().rev().filter(|_| !keep).for_each(|hash| self.chain().app.discard(hash));
        self.chain().tips = tips;
    }

    fn bring_in(&mut self, ledger: LedgerId, count: u32) {
        let name = LEDGERS[usize::from(ledger)];
        for entry in self.world.imports(ledger, PARTITION, name) {
            self.world.chain(name).commit(vec![entry]);
        }
        let key = self.world.chain(name).time_ms.to_string();
        self.world.order(match count {
            0 => json!({"op": "stock", "key": key, "ledger": name, "pool": "new", "units": "0-5", "partition": PARTITION}),
            _ => json!({"op": "move", "key": key, "ledger": name, "pools": POOLS, "count": count, "from": name, "to": PARTITION}),
        });
        let imports = self.world.imports(ledger, name, PARTITION);
        let ledgers = if self.is_parted() { &[ledger][..] } else { &ALL };
        self.extend(ledgers, ledgers, imports);
    }

    fn step(&mut self, step: Step) {
        match step {
            Step::Joint(bits, ops) => {
                self.joint(&ALL.into_iter().filter(|l| bits >> l & 1 == 1).collect::<Vec<_>>(), &ops)
            }
            Step::Solo(ledger, mut ops) => {
                ops.retain(|op| op["ledger"] == LEDGERS[usize::from(ledger)]);
                let entries = self.batches(&ops);
                self.extend(&[ledger], &[ledger], entries);
            }
            Step::Outlast(ledger) => {
                let (name, key) = (LEDGERS[usize::from(ledger)], self.chain().time_ms.to_string());
                let home = json!({"op": "move", "key": key, "ledger": name, "pools": ["p"], "count": 3, "from": PARTITION, "to": name});
                self.chain().time_ms += 2 * LAPSE_WAIT_MS;
                self.step(Step::Solo(ledger, vec![home]));
                self.chain().time_ms -= 2 * LAPSE_WAIT_MS;
            }
            Step::Decree(ledger, op) => {
                let name = LEDGERS[usize::from(ledger)];
                let key = self.world.chain(name).time_ms.to_string();
                self.world.order(with(op, "key", key));
                let imports = self.world.imports(ledger, name, PARTITION);
                let ledgers = if self.is_parted() { &[ledger][..] } else { &ALL };
                self.extend(ledgers, ledgers, imports);
            }
            Step::Fork(blocks, keep) => self.fork(&blocks, keep),
            Step::Return(ledger, count) => self.bring_in(ledger, count),
            Step::Settle => {
                let chain = self.world.chain(PARTITION);
                chain.settled = chain.height(&self.committed);
                chain.app.prune(&self.committed);
            }
            Step::Restore => {
                let chain = self.world.chain(PARTITION);
                let at_tip = chain.tips.values().all(|tip| *tip == self.committed);
                if let Some(pieces) = chain.snapshots.get(&self.committed).filter(|_| at_tip) {
                    self.witness.restore(&chain.blocks[&self.committed].header, &mut pieces.iter().cloned()).unwrap();
                }
            }
        }
        assert_eq!(reads(&self.world.chain(PARTITION).app), reads(&self.witness));
        self.compare_extracts();
    }

    /// A block's extracts stay the same, whether it is applied, undone, committed or void.
    fn compare_extracts(&mut self) {
        let chain = self.world.chain(PARTITION);
        for block in chain.blocks.keys() {
            let extracts = [ACCOUNT_SEED, 110].map(|seed| chain.app.extract(block, &[secret(seed).identity()]));
            if let [Some(account), Some(operator)] = extracts {
                let extracts = [account, operator];
                assert_eq!(*self.extracts.entry(*block).or_insert(extracts.clone()), extracts);
            }
        }
    }

    /// Every unit is free in exactly one partition, or held by exactly one booking that its client was told of.
    /// Only a held replacement may share units, and only with its original.
    fn audit(&mut self) {
        (0..2).for_each(|_| self.step(Step::Joint(7, vec![])));
        self.world.carry();
        let mut held: BTreeMap<(String, String), Vec<u16>> = BTreeMap::new();
        for key in (0..KEYS).map(|n| format!("k{n}")) {
            let mut booking = self.chain().app.read_booking(ACCOUNT, &key);
            let promised = self.promised.get(&key);
            match booking.state {
                BookingState::Unknown | BookingState::Pending => assert_eq!(promised, None),
                BookingState::Refused => assert_eq!(promised.unwrap().status, Status::Refused),
                BookingState::Booked | BookingState::Held => assert_eq!(promised.unwrap().holds, booking.holds),
                _ => assert_eq!(promised.unwrap().status, Status::Committed),
            }
            if let Some(original) = self.originals.get(&key).filter(|_| booking.state == BookingState::Held) {
                let standing = self.world.chain(PARTITION).app.read_booking(ACCOUNT, original).holds;
                assert!(!standing.is_empty(), "{key} has outlived {original}");
                for (hold, old) in (0..booking.holds.len()).flat_map(|hold| standing.iter().map(move |old| (hold, old)))
                {
                    let Hold { ledger, pool, units, .. } = &mut booking.holds[hold];
                    units.retain(|unit| (&*ledger, &*pool) != (&old.ledger, &old.pool) || !old.units.contains(unit));
                }
            }
            booking
                .holds
                .into_iter()
                .for_each(|hold| held.entry((hold.ledger, hold.pool)).or_default().extend(hold.units));
        }
        for (ledger, pool) in ALL.into_iter().flat_map(|ledger| POOLS.map(|pool| (ledger, pool))) {
            let name = LEDGERS[usize::from(ledger)];
            let [here, home] =
                [PARTITION, name].map(|at| self.world.chain(at).app.read_pool(View::Decided, ledger, pool));
            let mut units = held.remove(&(name.into(), pool.into())).unwrap_or_default();
            assert_eq!(here.booked, units.iter().copied().collect());
            units.extend([here.free, here.closed, home.free, home.closed].iter().flat_map(Units::iter));
            units.sort_unstable();
            assert_eq!(units, (0..UNITS).collect::<Vec<_>>());
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 500, ..ProptestConfig::default() })]

    #[test]
    fn replicas_agree_and_units_are_conserved_through_forks_merges_and_restores(steps in prop::collection::vec(step(), 1..60)) {
        let mut trial = Trial::new();
        steps.into_iter().for_each(|step| trial.step(step));
        trial.audit();
    }

    #[test]
    fn units_are_conserved_when_holds_lapse_on_some_sides(steps in prop::collection::vec(step_among_holds(), 1..40)) {
        let mut trial = Trial::new();
        steps.into_iter().for_each(|step| trial.step(step));
        trial.audit();
    }

    #[test]
    fn no_bytes_make_an_entry_panic(op in operations(), edits in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4)) {
        let mut world = World::new(u64::MAX);
        world.stock("hotel", "p", "0-9", PARTITION);
        let chain = world.chain(PARTITION);
        for op in op {
            let Entry::Application(bytes) = chain.batch(&[op]) else { panic!() };
            let mut signed = bytes[65..].to_vec();
            edits.iter().for_each(|(at, byte)| *at.get_mut(&mut signed[64..]) = *byte);
            // Signed again, as a dishonest account or operator could.
            let digest = Hash::of("chimera/1/batch", &(NETWORK.id(), chain.id, Hash::of_bulk(&signed)));
            let signer = [ACCOUNT_SEED, 110, 111, 112].map(secret).into_iter().find(|s| s.identity().0 == signed[..32]);
            let entry = Entry::Application([&[BATCH_TAG][..], &signer.unwrap().sign(&digest).0, &signed].concat().into());
            let admitted = chain.app.admit(&entry).is_ok();
            prop_assert!(chain.try_extend(&ALL, vec![entry]).is_ok() || !admitted);
        }
    }
}
