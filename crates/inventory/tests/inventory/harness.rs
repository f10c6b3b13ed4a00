//! A network of three ledgers in which a test plays consensus.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use chimera_inventory::{Approved, Config, Inventory, Recovery, Repair, View};
use chimera_ops::wire::Body;
use chimera_ops::*;
use chimera_types::testing::sum_of_votes;
use chimera_types::*;
use serde_json::{Value, json};

pub const AIR: LedgerId = 0;
pub const HOTEL: LedgerId = 1;
pub const RAIL: LedgerId = 2;
pub const NO_VOTE: &str = "voters refuse its imports";
pub const ACCOUNT: &str = "acme";
pub const ACCOUNT_SEED: u8 = 100;

pub fn secret(seed: u8) -> &'static Secret {
    static SECRETS: LazyLock<Vec<Secret>> = LazyLock::new(|| (0..128).map(|n| Secret::from_seed([n; 32])).collect());
    &SECRETS[usize::from(seed)]
}

pub fn card(seed: u8) -> Card {
    Card::new(format!("v{seed}"), "here".into(), "localhost:1".into(), secret(seed))
}

/// Validators 0 and 1 serve every ledger, and each ledger has one of its own.
pub static NETWORK: LazyLock<Arc<Network>> = LazyLock::new(|| {
    let ledger = |(name, ledger): (&str, u8)| Ledger {
        name: name.into(),
        operator: secret(110 + ledger).identity(),
        accounts: BTreeMap::from([(ACCOUNT.into(), secret(ACCOUNT_SEED).identity())]),
        set: Arc::new(ValidatorSet {
            id: SetId { ledger, epoch: 0 },
            validators: [(0, 3), (1, 3), (2 + ledger, 1)].map(|(n, weight)| Validator { card: card(n), weight }).into(),
            min_margin: MIN_MARGIN_DEFAULT,
            require_overlap: false,
        }),
    };
    let genesis = Genesis {
        format: 1,
        name: "test".into(),
        ledgers: [("air", AIR), ("hotel", HOTEL), ("rail", RAIL)].map(ledger).into(),
        partitions: vec![vec![0], vec![1], vec![2], vec![0, 1], vec![1, 2], vec![0, 1, 2]],
        round_trips_ms: BTreeMap::new(),
    };
    Network::with_scheme(genesis, Scheme::Simulated).unwrap()
});

pub fn operation(json: Value) -> Operation {
    Request::from_value(json).unwrap().op
}

pub fn inventory(partition: PartitionId, seed: u8, snapshot_work: u64) -> Inventory {
    inventory_in(&NETWORK, partition, seed, snapshot_work)
}

fn inventory_in(network: &Arc<Network>, partition: PartitionId, seed: u8, snapshot_work: u64) -> Inventory {
    Inventory::new(
        network.clone(),
        partition,
        Config {
            seed: [seed; 16],
            keep_receipts: true,
            snapshot_work,
            side_bytes_max: chimera_inventory::SIDE_BYTES_DEFAULT,
            quota_bytes: chimera_types::QUOTA_BYTES,
            cold: None,
        },
    )
}

/// The pieces of an inventory that keeps everything in memory.
pub fn pieces(frozen: Box<dyn Frozen>) -> Vec<Bytes> {
    let checked = |Piece { hash, bytes }| bytes.filter(|bytes| Hash::of_bulk(bytes) == hash).unwrap();
    frozen.pieces().map(checked).collect()
}

pub fn salt(op: &Operation) -> Option<Salt> {
    TravelerKey([7; 32]).salt(op)
}

/// A bundle of `count` rooms of the pool `room` and as many seats of the pool `seat`.
pub fn trip(key: &str, count: u32) -> Value {
    json!({"op": "book", "key": key, "traveler": "t", "legs": [
        {"ledger": "hotel", "pools": ["room"], "count": count}, {"ledger": "rail", "pools": ["seat"], "count": count}]})
}

pub fn amend(op: &str, key: &str, booking: &str) -> Value {
    json!({"op": op, "key": key, "partition": "hotel+rail", "booking": booking})
}

pub fn move_rooms(key: &str, count: u32, from: &str, to: &str) -> Value {
    json!({"op": "move", "key": key, "ledger": "hotel", "pools": ["room"], "count": count, "from": from, "to": to})
}

pub fn with(mut json: Value, field: &str, value: impl Into<Value>) -> Value {
    json[field] = value.into();
    json
}

pub fn units(outcome: &Outcome) -> Vec<Vec<u16>> {
    outcome.holds.iter().map(|hold| hold.units.clone()).collect()
}

/// One partition: a replica, and the tip of each ledger's chain.
pub struct Chain {
    pub id: PartitionId,
    pub app: Inventory,
    pub sets: Sets,
    pub tips: BTreeMap<LedgerId, Hash>,
    pub blocks: BTreeMap<Hash, Block>,
    pub time_ms: u64,
    /// Those of the next block.
    pub rules: Rules,
    /// What the next block records as settled, if that is more than its parents did.
    pub settled: Height,
    pub snapshots: BTreeMap<Hash, Vec<Bytes>>,
    /// Those of the last block.
    pub concerns: Concerns,
    pub footprint: Footprint,
    next_sets: BTreeMap<Hash, Vec<Arc<ValidatorSet>>>,
}

impl Chain {
    pub fn at_origin(network: &Arc<Network>, id: PartitionId, snapshot_work: u64) -> Chain {
        Chain {
            id,
            app: inventory_in(network, id, 1, snapshot_work),
            sets: Sets::new(network.clone(), id),
            tips: network.ledgers_of(id).iter().map(|&ledger| (ledger, network.origin(id))).collect(),
            blocks: BTreeMap::new(),
            time_ms: 1_000_000,
            rules: Rules::LATEST,
            settled: 0,
            snapshots: BTreeMap::new(),
            concerns: Concerns::default(),
            footprint: Footprint::default(),
            next_sets: BTreeMap::new(),
        }
    }

    pub fn ledgers(&self) -> Vec<LedgerId> {
        self.tips.keys().copied().collect()
    }

    pub fn height(&self, block: &Hash) -> Height {
        self.blocks.get(block).map_or(0, |block| block.header.draft.height)
    }

    /// Signs operations of one author with the key that the genesis gives it.
    pub fn batch(&self, ops: &[Value]) -> Entry {
        match operation(ops[0].clone()).operator().and_then(|name| NETWORK.ledger_named(name)) {
            Some(ledger) => self.batch_by(Author::Operator(ledger), 110 + ledger, ops),
            None => self.batch_by(Author::Account(ACCOUNT.into()), ACCOUNT_SEED, ops),
        }
    }

    pub fn batch_by(&self, author: Author, seed: u8, ops: &[Value]) -> Entry {
        let command = |json: &Value| {
            let op = operation(json.clone());
            let mut command = op.compile(&NETWORK, salt(&op)).unwrap();
            // Its gateway would have found that the base chain shares no such pool.
            if let Body::Book(bundle) = &mut command.body
                && self.rules.forms_a_star()
                && self.tips.keys().any(|&ledger| !self.app.lacking_pools(bundle, ledger).is_empty())
            {
                bundle.advice = Some(Box::default());
            }
            self.app.shorten([&mut command]);
            command
        };
        let commands: Vec<_> = ops.iter().map(command).collect();
        let mut signer = BatchSigner::new(NETWORK.clone(), self.id, author.clone(), secret(seed).clone());
        signer.date_ms = self.rules.dates_batches().then(|| self.app.batch_date(author.operator()));
        let (entry, count) = signer.seal(self.app.era(), &commands);
        assert_eq!(count, ops.len());
        entry
    }

    /// Executes a block on the tips of `ledgers`, and makes it their tip.
    pub fn try_extend(&mut self, ledgers: &[LedgerId], entries: Vec<Entry>) -> Result<Hash, String> {
        let link = |ledger: &LedgerId| Link { set: self.sets.latest(*ledger).id, parent: self.tips[ledger] };
        let links: Vec<Link> = ledgers.iter().map(link).collect();
        let parents = || links.iter().filter_map(|link| self.blocks.get(&link.parent)).map(|block| &block.header.draft);
        let height = parents().map(|parent| parent.height).max().unwrap_or(0) + 1;
        let mut settled = parents().map(|parent| parent.settled).max().unwrap_or(0).max(self.settled);
        if links.len() > 1 && links.iter().all(|link| link.parent == links[0].parent) && parents().any(Draft::is_merge)
        {
            settled = height - 1;
        }
        self.time_ms += 1;
        let body = self.rules.body_digest(&entries.iter().map(Entry::hash).collect::<Vec<_>>());
        let draft = Draft { partition: self.id, height, links, time_ms: self.time_ms, settled, body };
        let Execution { results, next_sets, frozen, concerns, footprint, .. } = self.app.execute(&draft, &entries)?;
        (self.concerns, self.footprint) = (concerns, footprint);
        let header = Header { draft, results };
        let hash = header.hash();
        if ledgers.iter().any(|&ledger| self.app.check_imports(&hash, ledger).is_err()) {
            self.app.discard(&hash);
            return Err(NO_VOTE.into());
        }
        self.snapshots.extend(frozen.map(|frozen| (hash, pieces(frozen))));
        self.blocks.insert(hash, Block { header, entries });
        self.next_sets.insert(hash, next_sets);
        self.tips.extend(ledgers.iter().map(|&ledger| (ledger, hash)));
        Ok(hash)
    }

    pub fn joint(&mut self, entries: Vec<Entry>) -> Hash {
        self.try_extend(&self.ledgers(), entries).unwrap()
    }

    /// A solo block, which its ledger decides at once.
    pub fn solo(&mut self, ledger: LedgerId, entries: Vec<Entry>) -> Hash {
        let block = self.try_extend(&[ledger], entries).unwrap();
        self.decide(&[ledger], block);
        block
    }

    /// The first block of these sides of an opened partition, under their ledgers' first sets.
    pub fn begin_sides(&mut self, ledgers: &[LedgerId]) {
        let sets = Vec::from_iter(ledgers.iter().map(|&ledger| NETWORK.ledger(ledger).set.clone()));
        sets.iter().for_each(|set| _ = self.sets.begin(set.clone()));
        let openings = sets.into_iter().map(Entry::Opening).collect();
        match ledgers {
            &[alone] => self.solo(alone, openings),
            _ => self.commit(openings),
        };
    }

    /// The block of a recovery that the ledger's operator has approved.
    pub fn recover(&mut self, ledger: LedgerId, plan: Hash, repair: Repair) {
        let set = self.sets.latest(ledger);
        let next_set = ValidatorSet { id: set.id.next(), ..ValidatorSet::clone(set) }.into();
        let recovery = Recovery { ledger, parent: self.tips[&ledger], plan, repair, next_set };
        let signature = NETWORK.scheme().sign(secret(110 + ledger), &recovery.digest(&NETWORK));
        self.solo(ledger, vec![Approved { recovery, operator: secret(110 + ledger).identity(), signature }.entry()]);
    }

    pub fn decide(&mut self, ledgers: &[LedgerId], block: Hash) {
        ledgers.iter().for_each(|&ledger| self.app.decide(ledger, &block));
        for set in self.next_sets.remove(&block).unwrap_or_default() {
            let Proof { header, mut quorums, .. } = self.proof(block, ledgers);
            assert!(self.sets.adopt(&Arc::new(Handover { set, header, decision: quorums.remove(0) })).unwrap());
        }
    }

    /// A joint block that every ledger decides.
    pub fn commit(&mut self, entries: Vec<Entry>) -> Hash {
        let block = self.joint(entries);
        self.decide(&self.ledgers(), block);
        if !self.blocks[&block].header.draft.is_merge() {
            self.settled = self.height(&block);
            self.app.prune(&block);
        }
        block
    }

    /// Makes the block with which a new set begins, if the ledger's tip is a handover.
    pub fn begin_epoch(&mut self, ledger: LedgerId) {
        let Some(tip) = self.blocks.get(&self.tips[&ledger]).map(|tip| &tip.header.draft) else { return };
        if self.rules.voters_check_imports() && tip.link(ledger).unwrap().set != self.sets.latest(ledger).id {
            match tip.links.len() == self.tips.len() && self.tips.values().all(|other| *other == self.tips[&ledger]) {
                true => self.commit(Vec::new()),
                false => self.solo(ledger, Vec::new()),
            };
        }
    }

    /// The 2a votes of every validator of `ledgers`, in a joint ballot only if that is all of them.
    pub fn proof(&self, block: Hash, ledgers: &[LedgerId]) -> Proof {
        let header = self.blocks[&block].header.clone();
        let sets = ledgers.iter().map(|&ledger| header.draft.link(ledger).unwrap().set).collect();
        let ballot = Ballot { term: 1, round: u32::from(ledgers.len() < self.tips.len()), sets };
        let statement = Statement { kind: Kind::TwoA, ballot, height: header.draft.height, block };
        Proof { header, descendants: Vec::new(), quorums: vec![self.quorum(statement, |_| true)] }
    }

    /// The votes of those of the ballot's validators whose seeds are chosen.
    pub fn quorum(&self, statement: Statement, chosen: impl Fn(u8) -> bool) -> Quorum {
        let (committee, digest) = (self.sets.voters(&statement.ballot).unwrap(), statement.digest(&NETWORK, self.id));
        let seeds = committee.members().iter().map(|member| member.card.name[1..].parse().unwrap());
        sum_of_votes(&committee, &digest, statement, seeds.filter(|&seed| chosen(seed)).map(secret)).unwrap()
    }

    /// The outcome of `op`, at a position in a block that `ledgers` decided.
    pub fn outcome(&self, block: Hash, (entry, index): (usize, usize), op: &Value, ledgers: &[LedgerId]) -> Outcome {
        let receipt = self.app.receipts(&block).unwrap().receipt(entry, index).expect("the batch had no effect");
        let (op, proof) = (operation(op.clone()), Arc::new(self.proof(block, ledgers)));
        let mut names = PoolNames::of(&op);
        self.app.name_pools(&receipt.leaf, &mut names);
        receipt.outcome_with(&NETWORK, &names, salt(&op), Assurance::Full, Some(proof))
    }

    /// Admits and commits a batch, and verifies the outcome of its first operation after a trip through JSON.
    pub fn send_batch(&mut self, batch: Entry, op: &Value) -> Outcome {
        self.app.admit(&batch).unwrap();
        let block = self.commit(vec![batch]);
        let outcome = self.outcome(block, (0, 0), op, &self.ledgers());
        let outcome: Outcome = serde_json::from_str(&serde_json::to_string(&outcome).unwrap()).unwrap();
        if outcome.is_final() {
            verify(&outcome, Some(&operation(op.clone())), &self.sets).unwrap();
            let certificate = outcome.certificate.as_ref().unwrap();
            assert!(certificate.cuts().is_none_or(|cuts| cuts == self.app.known_cuts(certificate.scope())));
        }
        outcome
    }

    /// The free, booked and pending units.
    pub fn pool(&self, ledger: LedgerId, name: &str) -> [String; 3] {
        let pool = self.app.read_pool(View::Decided, ledger, name);
        [pool.free, pool.booked, pool.pending].map(String::from)
    }

    pub fn state(&self, booking: &str) -> BookingState {
        self.app.read_booking(ACCOUNT, booking).state
    }
}

pub struct World {
    pub chains: Vec<Chain>,
}

impl World {
    pub fn new(snapshot_work: u64) -> World {
        let chain = |id| Chain::at_origin(&NETWORK, id, snapshot_work);
        World { chains: NETWORK.partitions().map(chain).collect() }
    }

    pub fn set_rules(&mut self, rules: Rules) {
        self.chains.iter_mut().for_each(|chain| chain.rules = rules);
    }

    /// With ten units each of `room` and `seat` in `hotel+rail`.
    pub fn stocked() -> World {
        World::stocked_under(Rules::LATEST)
    }

    pub fn stocked_under(rules: Rules) -> World {
        let mut world = World::new(u64::MAX);
        world.set_rules(rules);
        world.stock("hotel", "room", "0-9", "hotel+rail");
        world.stock("rail", "seat", "0-9", "hotel+rail");
        world
    }

    pub fn chain(&mut self, name: &str) -> &mut Chain {
        &mut self.chains[NETWORK.partition_named(name).unwrap().index()]
    }

    pub fn main(&mut self) -> &mut Chain {
        self.chain("hotel+rail")
    }

    pub fn stock(&mut self, ledger: &str, pool: &str, units: &str, partition: &str) -> Outcome {
        let key = format!("{pool}/{units}/{}", self.chain(ledger).time_ms);
        self.send(
            json!({"op": "stock", "key": key, "ledger": ledger, "pool": pool, "units": units, "partition": partition}),
        )
    }

    /// Commits an operation, and carries nothing to other partitions.
    pub fn order(&mut self, op: Value) -> Outcome {
        let chain = &mut self.chains[operation(op.clone()).partition(&NETWORK).unwrap().index()];
        chain.send_batch(chain.batch(std::slice::from_ref(&op)), &op)
    }

    pub fn send(&mut self, op: Value) -> Outcome {
        let outcome = self.order(op);
        self.carry();
        outcome
    }

    /// What the ledger's decided tip in one partition has for another.
    pub fn imports(&mut self, ledger: LedgerId, from: &str, to: &str) -> Vec<Entry> {
        let source = self.chain(from);
        source.begin_epoch(ledger);
        let tip = source.tips[&ledger];
        let Some(block) = source.blocks.get(&tip) else { return Vec::new() };
        let voters: Vec<_> = block.header.draft.links.iter().map(|link| link.set.ledger).collect();
        let exports = source.app.exports(ledger, &source.proof(tip, &voters), &source.sets);
        let destination = self.chain(to);
        let own = exports.iter().filter(|export| export.to == destination.id);
        own.flat_map(|export| [destination.app.imports(export), destination.app.reveals(export)].concat()).collect()
    }

    /// Commits what the hotel has sent from one partition to another, by way of its base chain if they are siblings.
    pub fn deliver(&mut self, from: &str, to: &str) {
        let is_direct = [from, to].contains(&"hotel");
        for (from, to) in if is_direct { vec![(from, to)] } else { vec![(from, to), (from, "hotel"), ("hotel", to)] } {
            self.imports(HOTEL, from, to).into_iter().for_each(|entry| _ = self.chain(to).commit(vec![entry]));
        }
    }

    /// Carries transfers, acknowledgements and handovers until no partition has news for another.
    pub fn carry(&mut self) {
        let mut busy = true;
        while std::mem::take(&mut busy) {
            for (from, to) in NETWORK.partitions().flat_map(|from| NETWORK.partitions().map(move |to| (from, to))) {
                for &ledger in NETWORK.ledgers_of(from).iter().filter(|l| NETWORK.ledgers_of(to).contains(l)) {
                    let mut entries = self.imports(ledger, &NETWORK.partition_name(from), &NETWORK.partition_name(to));
                    let [source, destination] = [from, to].map(|id| &self.chains[id.index()].sets);
                    if from == NETWORK.base_chain(ledger) {
                        entries.extend(
                            source
                                .following(&[destination.latest(ledger).id])
                                .map(|step| Entry::Handover(step.handover)),
                        );
                    }
                    // The first block under new rules may outdate the others.
                    let chain = &self.chains[to.index()];
                    let rules = |block: &Block| {
                        Rules::of(&block.header.draft, &Vec::from_iter(block.entries.iter().map(Entry::hash)))
                    };
                    if chain.blocks.get(&chain.tips[&ledger]).and_then(rules) != Some(chain.rules) {
                        entries.truncate(1);
                    }
                    for entry in entries {
                        let chain = &mut self.chains[to.index()];
                        let admission = chain.app.admit(&entry).unwrap();
                        assert!(admission.owner == Some(ledger) && entry.size() <= BLOCK_BYTES_MAX);
                        chain.commit(vec![entry.clone()]);
                        assert_eq!(chain.app.admit(&entry), Err(Rejection::Stale));
                        busy = true;
                    }
                }
            }
        }
    }
}
