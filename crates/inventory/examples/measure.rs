//! Measures what a booking, a read, stock and a snapshot cost one replica, on skewed data.
//!
//! `cargo run --release -p chimera-inventory --example measure -- [POOLS_PER_LEDGER] [BOOKINGS] [BOOKINGS_PER_BLOCK]`
//!
//! Times are the thread's CPU time.

use std::collections::{BTreeMap, VecDeque};
use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use chimera_inventory::{Config, Inventory, SNAPSHOT_WORK_DEFAULT, View};
use chimera_ops::{Amend, Author, BatchSigner, Book, Leg, Operation, Stock, TravelerKey};
use chimera_types::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LEDGERS: [&str; 2] = ["hotel", "rail"];
const JOINT: PartitionId = 2;
const UNDECIDED_BLOCKS: usize = 10;
const BOOKINGS_PER_BATCH: usize = 5;
const GATEWAYS: usize = 5;
const SMALL_BLOCK: usize = GATEWAYS * BOOKINGS_PER_BATCH;
const COLD_BLOCKS: usize = 400;
/// More than a core's caches, which it shares with other validators in a large localnet.
const EVICTION_BYTES: usize = 64 << 20;

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn secret() -> Secret {
    Secret::from_seed([1; 32])
}

fn network() -> Arc<Network> {
    let card = Card::new("v".into(), "here".into(), "localhost:1".into(), &secret());
    let ledger = |(name, ledger): (&str, LedgerId)| {
        let validators = vec![Validator { card: card.clone(), weight: 1 }];
        let set = ValidatorSet { id: SetId { ledger, epoch: 0 }, validators, min_margin: 1, require_overlap: false };
        let accounts = BTreeMap::from([("market".into(), card.identity)]);
        Ledger { name: name.into(), operator: card.identity, accounts, set: Arc::new(set) }
    };
    let (ledgers, partitions) =
        (LEDGERS.into_iter().zip(0..).map(ledger).collect(), vec![vec![0], vec![1], vec![0, 1]]);
    let round_trips_ms = BTreeMap::new();
    Network::new(Genesis { format: GENESIS_FORMAT, name: "measure".into(), ledgers, partitions, round_trips_ms })
        .unwrap()
}

struct Replica {
    network: Arc<Network>,
    partition: PartitionId,
    app: Inventory,
    tip: Option<Header>,
    undecided: VecDeque<Hash>,
    frozen: Option<(Header, Box<dyn Frozen>)>,
    busy: Duration,
    longest: Duration,
}

impl Replica {
    fn new(network: &Arc<Network>, partition: PartitionId) -> Replica {
        let config = Config { seed: [3; 16], keep_receipts: false, snapshot_work: SNAPSHOT_WORK_DEFAULT };
        let (app, network) = (Inventory::new(network.clone(), partition, config), network.clone());
        let (undecided, busy, longest) = Default::default();
        Replica { network, partition, app, tip: None, undecided, frozen: None, busy, longest }
    }

    /// Executes a block, and decides all but the last `undecided`.
    fn extend(&mut self, entries: &[Entry], undecided: usize) {
        let (partition, ledgers) = (self.partition, self.network.ledgers_of(self.partition));
        let parent = self.tip.as_ref().map_or(self.network.origin(partition), Header::hash);
        let height = self.tip.as_ref().map_or(1, |tip| tip.draft.height + 1);
        let links = ledgers.iter().map(|&ledger| Link { set: SetId { ledger, epoch: 0 }, parent }).collect();
        let settled = self.app.height(None);
        let draft = Draft { partition, height, links, time_ms: height, settled, body: Hash::ZERO };
        let start = cpu_time();
        let Execution { results, frozen, .. } = self.app.execute(&draft, entries).unwrap();
        let header = self.tip.insert(Header { draft, results });
        self.undecided.push_back(header.hash());
        while self.undecided.len() > undecided {
            let block = self.undecided.pop_front().unwrap();
            ledgers.iter().for_each(|&ledger| self.app.decide(ledger, &block));
            self.app.prune(&block);
        }
        let spent = cpu_time() - start;
        (self.busy, self.longest) = (self.busy + spent, self.longest.max(spent));
        self.frozen = frozen.map(|frozen| (header.clone(), frozen)).or(self.frozen.take());
    }

    fn proof(&self, sets: &Sets) -> Proof {
        let header = self.tip.clone().unwrap();
        let ballot = Ballot { term: 0, round: 0, sets: sets.latest_ids() };
        let statement = Statement { kind: Kind::TwoA, ballot, height: header.draft.height, block: header.hash() };
        let share = secret().share(Scheme::Bls, &statement.digest(&self.network, self.partition));
        let signature = Scheme::Bls.aggregate([&share].into_iter()).unwrap();
        Proof { header, descendants: vec![], quorums: vec![Quorum { statement, signers: Signers(vec![1]), signature }] }
    }
}

fn pool_name(number: usize) -> String {
    format!("Some City {:04}/Harborline Hotel/Double/{:06}", number % 997, number / 997)
}

/// Stocks a ledger's pools on its base chain, and carries them to `joint`. Returns the base chain's time.
fn stock(network: &Arc<Network>, joint: &mut Replica, ledger: LedgerId, pools: usize) -> Duration {
    let mut base = Replica::new(network, network.base_chain(ledger));
    let mut signer = BatchSigner::new(network.clone(), base.partition, Author::Operator(ledger), secret());
    let sets = Sets::new(network.clone(), base.partition);
    for (round, numbers) in (0..pools).collect::<Vec<_>>().chunks(1_000).enumerate() {
        let op = Operation::Stock(Stock {
            key: round.to_string(),
            ledger: LEDGERS[usize::from(ledger)].into(),
            pools: numbers.iter().map(|&number| pool_name(number)).collect(),
            units: "0-65535".into(),
            partition: "hotel+rail".into(),
            ..Stock::default()
        });
        base.extend(&[signer.seal(0, [&op.compile(network, None).unwrap()]).0], 0);
        if round % 8 == 7 || numbers.last() == Some(&(pools - 1)) {
            let imports = joint.app.imports(&base.app.exports(ledger, &base.proof(&sets), &sets)[0]);
            joint.extend(&imports, 0);
        }
    }
    base.busy
}

struct Traffic {
    state: u64,
    pools: usize,
}

impl Traffic {
    fn uniform(&mut self) -> f64 {
        self.state = self.state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.state >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Zipf with exponent 1 below the hundred most wanted pools, which are scattered among the rest.
    fn pool(&mut self) -> String {
        let rank = 100.0 * ((self.pools as f64 / 100.0 + 1.0).powf(self.uniform()) - 1.0);
        pool_name(rank as usize * 7_919 % self.pools)
    }

    fn leg(&mut self, ledger: usize, most_pools: f64) -> Leg {
        let pools = (0..=(self.uniform() * most_pools) as usize).map(|_| self.pool()).collect();
        Leg { ledger: LEDGERS[ledger].into(), pools, count: Some(1 + (self.uniform() * 3.0) as u32), ..Leg::default() }
    }

    /// A booking of five pools on average, and 12% of the time a cancellation of an earlier one.
    fn operations(&mut self, number: usize) -> Vec<Operation> {
        let uuid = |kind: u32, number: usize| format!("{kind:08x}-0000-4000-8000-{number:012x}");
        let (legs, traveler) = (vec![self.leg(0, 6.0), self.leg(1, 2.0)], Some(number.to_string()));
        let mut ops = vec![Operation::Book(Book { key: uuid(0, number), traveler, legs, ..Book::default() })];
        if self.uniform() < 0.12 {
            let booking = uuid(0, (self.uniform() * number as f64) as usize);
            ops.push(Operation::Cancel(Amend { key: uuid(1, number), partition: "hotel+rail".into(), booking }));
        }
        ops
    }
}

fn resident_bytes() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kilobytes =
        status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next()?.parse().ok());
    kilobytes.unwrap_or(f64::NAN) * 1024.0
}

fn micros(time: Duration, count: usize) -> f64 {
    time.as_secs_f64() * 1e6 / count as f64
}

/// Books these numbers, and returns the bytes of their batches. With `eviction`, each block starts on cold caches.
fn book(joint: &mut Replica, traffic: &mut Traffic, numbers: &[usize], per_block: usize, eviction: &mut [u8]) -> usize {
    let network = joint.network.clone();
    let signer = |_| BatchSigner::new(network.clone(), JOINT, Author::Account("market".into()), secret());
    let (mut signers, mut bytes): ([_; GATEWAYS], _) = (std::array::from_fn(signer), 0);
    (joint.busy, joint.longest) = Default::default();
    for block in numbers.chunks(per_block) {
        let mut seal = |numbers: &[usize]| {
            let compile = |op: Operation| op.compile(&network, TravelerKey([2; 32]).salt(&op)).unwrap();
            let mut commands: Vec<_> = numbers.iter().flat_map(|&n| traffic.operations(n)).map(compile).collect();
            commands.iter_mut().for_each(|command| command.shorten(|ledger, pool| joint.app.pool_number(ledger, pool)));
            signers[numbers[0] / BOOKINGS_PER_BATCH % GATEWAYS].seal(0, &commands).0
        };
        let entries: Vec<Entry> = block.chunks(BOOKINGS_PER_BATCH).map(&mut seal).collect();
        bytes += entries.iter().map(Entry::size).sum::<usize>();
        black_box(&mut *eviction).iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
        joint.extend(&entries, UNDECIDED_BLOCKS);
    }
    bytes
}

fn main() {
    let argument = |index, default| std::env::args().nth(index).map_or(default, |text| text.parse().expect("a number"));
    let (pools, bookings, per_block) = (argument(1, 200_000), argument(2, 2_000_000), argument(3, 250));
    let (network, numbers): (_, Vec<usize>) =
        (network(), (0..bookings + COLD_BLOCKS * (per_block + SMALL_BLOCK)).collect());
    let mut joint = Replica::new(&network, JOINT);
    let base = stock(&network, &mut joint, 0, pools) + stock(&network, &mut joint, 1, pools);
    let (on_base, here) = (micros(base, 2 * pools), micros(joint.busy, 2 * pools));
    println!("stock: {on_base:.2} µs a pool on the base chain, {here:.2} µs at the destination");

    let (mut traffic, before) = (Traffic { state: 1, pools }, resident_bytes());
    let bytes = book(&mut joint, &mut traffic, &numbers[..bookings], per_block, &mut []) / bookings;
    let (each, memory) = (micros(joint.busy, bookings), (resident_bytes() - before) / bookings as f64);
    let longest = joint.longest;
    println!("booking: {each:.2} µs, {bytes} bytes in a block, {memory:.0} in memory; longest block {longest:.1?}");
    let (large, small) = numbers[bookings..].split_at(COLD_BLOCKS * per_block);
    for (numbers, per_block) in [(large, per_block), (small, SMALL_BLOCK)] {
        book(&mut joint, &mut traffic, numbers, per_block, &mut vec![0; EVICTION_BYTES]);
        println!("booking on cold caches, {per_block} in a block: {:.2} µs", micros(joint.busy, numbers.len()));
    }

    let (names, start): (Vec<_>, _) = ((0..200_000).map(|_| traffic.pool()).collect(), cpu_time());
    names.iter().for_each(|name| drop(black_box(joint.app.read_pool(View::Decided, 0, name))));
    println!("read: {:.2} µs with {UNDECIDED_BLOCKS} blocks undecided", micros(cpu_time() - start, names.len()));

    if let Some((header, frozen)) = joint.frozen.take() {
        let start = cpu_time();
        let pieces: Vec<_> = frozen.pieces().collect();
        let (made, bytes, count) =
            (cpu_time() - start, pieces.iter().map(|piece| piece.len()).sum::<usize>(), pieces.len());
        Replica::new(&network, JOINT).app.restore(&header, &mut pieces.into_iter()).unwrap();
        let restored = cpu_time() - start - made;
        println!(
            "snapshot: {} MB in {count} pieces, made in {made:.1?}, restored in {restored:.1?}",
            bytes / 1_000_000
        );
    }
}
