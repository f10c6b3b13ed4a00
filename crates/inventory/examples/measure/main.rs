//! Measures what a booking, a read, stock and a snapshot cost one replica, on skewed data.
//!
//! `cargo run --release -p chimera-inventory --example measure -- [POOLS_PER_LEDGER] [BOOKINGS] [BOOKINGS_PER_BLOCK] [FLAG]...`
//!
//! With `--leader` each batch is admitted first. With `--warm` or `--brief` it stops after the bookings on warm or on cold caches.
//! With `--holds` 40% of the bookings are holds, as in the workload `rush`.
//! With `--ruled` each ledger has a shared pool with a cap, which nobody books.
//! With `--gateways` two follow: that of the account which books, and one that has no part in the bookings.
//! The hash of the last block shows whether two builds have the same outcomes.
//! Times are the thread's CPU time, but for the restart's. Snapshots go to the temporary directory, at about 110 bytes a booking.

mod replica;
mod traffic;

use std::hint::black_box;
use std::time::Duration;

use chimera_inventory::View;
use chimera_ops::{Author, BatchSigner, Operation, PoolRules, SetRules, Stock};
use chimera_types::{Application, Entry, Header, LedgerId, Sets};

use crate::replica::{Gateway, JOINT, LEDGERS, Replica, cpu_time, network, secret};
use crate::traffic::{Traffic, pool_name};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const UNDECIDED_BLOCKS: usize = 10;
const GATEWAYS: usize = 5;
const BATCHES_PER_BLOCK: usize = 50;
const BOOKINGS_PER_BATCH_MIN: usize = 5;
const COLD_BLOCKS: usize = 200;
const ROUNDS: usize = 5;
/// More than a core's caches, which it shares with other validators in a large localnet.
const EVICTION_BYTES: usize = 64 << 20;

/// Stocks a ledger's pools on its base chain, and carries them to `joint`. Returns the base chain.
fn stock(joint: &mut Replica, ledger: LedgerId, pools: usize) -> Replica {
    let network = &joint.network.clone();
    let mut base = Replica::new(network, network.base_chain(ledger));
    let mut signer = BatchSigner::new(network.clone(), base.partition, Author::Operator(ledger), secret());
    let [sets, joint_sets] = [base.partition, JOINT].map(|partition| Sets::new(network.clone(), partition));
    let mut carry = |base: &mut Replica| {
        let imports = joint.app.imports(&base.app.exports(ledger, &base.proof(&sets), &sets)[0]);
        joint.extend(&imports, 0);
        // The acknowledgement empties the base chain's outbox.
        let back = joint.app.exports(ledger, &joint.proof(&joint_sets), &joint_sets);
        base.extend(&back.iter().flat_map(|export| base.app.imports(export)).collect::<Vec<_>>(), 0);
    };
    if has_flag("--ruled") {
        let rules = PoolRules { shared: true, max_per_account: Some(2), ..PoolRules::default() };
        let (key, name, pools) = ("rules".into(), LEDGERS[usize::from(ledger)].into(), vec!["ruled".into()]);
        let op =
            Operation::SetRules(SetRules { key, ledger: name, pools, rules: rules.into(), merge: false, create: true });
        base.extend(&[signer.seal(0, [&op.compile(network, None).unwrap()]).0], 0);
        carry(&mut base);
    }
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
            carry(&mut base);
        }
    }
    assert_eq!(base.app.channel(ledger, JOINT).unacknowledged, 0);
    base
}

/// The process's memory in MB: `VmRSS` now, or `VmHWM` at most.
fn memory(field: &str) -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let value = status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().nth(1)?.parse().ok());
    value.map_or(0, |kibibytes: usize| kibibytes * 1_024 / 1_000_000)
}

fn has_flag(flag: &str) -> bool {
    std::env::args().any(|argument| argument == flag)
}

fn micros(time: Duration, count: usize) -> f64 {
    time.as_secs_f64() * 1e6 / count as f64
}

/// Returns the µs and the bytes in a block of one booking. With `eviction`, each block starts on cold caches.
fn book(
    joint: &mut Replica,
    traffic: &mut Traffic,
    blocks: usize,
    per_block: usize,
    eviction: &mut [u8],
) -> (f64, usize) {
    let signer = |_| BatchSigner::new(joint.network.clone(), JOINT, Author::Account("market".into()), secret());
    let (mut signers, mut bytes): ([_; GATEWAYS], _) = (std::array::from_fn(signer), 0);
    let (per_batch, mut commands) = (BOOKINGS_PER_BATCH_MIN.max(per_block / BATCHES_PER_BLOCK), Vec::new());
    (joint.busy, joint.elapsed, joint.longest) = Default::default();
    for _ in 0..blocks {
        let seal = |(batch, first): (usize, usize)| {
            commands.clear();
            (first..per_block.min(first + per_batch)).for_each(|_| traffic.book(&mut commands));
            signers[batch % GATEWAYS].seal(0, &commands).0
        };
        let entries: Vec<Entry> = (0..per_block).step_by(per_batch).enumerate().map(seal).collect();
        bytes += entries.iter().map(Entry::size).sum::<usize>();
        black_box(&mut *eviction).iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
        if has_flag("--leader") {
            let start = cpu_time();
            assert!(entries.iter().all(|entry| joint.app.admit(entry).is_ok()));
            joint.busy += cpu_time() - start;
        }
        joint.extend(&entries, UNDECIDED_BLOCKS);
    }
    (micros(joint.busy, blocks * per_block), bytes / (blocks * per_block))
}

fn main() {
    let argument = |index, default| std::env::args().nth(index).map_or(default, |text| text.parse().expect("a number"));
    let (pools, bookings, per_block) = (argument(1, 200_000), argument(2, 1_000_000), argument(3, 250));
    let (mut joint, mut traffic) = (Replica::new(&network(), JOINT), Traffic::new(pools));
    traffic.has_holds = has_flag("--holds");
    if has_flag("--gateways") {
        joint.gateways = [Some("market"), None].map(|account| Gateway::new(&joint.network, account)).into();
    }
    let bases = [0, 1].map(|ledger| stock(&mut joint, ledger, pools));
    let (on_base, here) = (micros(bases[0].busy + bases[1].busy, 2 * pools), micros(joint.busy, 2 * pools));
    println!(
        "stock: {on_base:.2} µs a pool on the base chain, {here:.2} µs at the destination; {} MB",
        memory("VmRSS")
    );

    for _ in 0..ROUNDS {
        let (each, bytes) = book(&mut joint, &mut traffic, bookings.div_ceil(ROUNDS * per_block), per_block, &mut []);
        let (longest, memory) = (joint.longest, memory("VmRSS"));
        println!("booking: {each:.2} µs, {bytes} bytes in a block; longest block {longest:.1?}; {memory} MB");
        for Gateway { making, applying, bytes, .. } in &mut joint.gateways {
            let [making, applying] = [making, applying].map(|time| micros(std::mem::take(time), bookings / ROUNDS));
            let bytes = std::mem::take(bytes) / (bookings / ROUNDS);
            println!("  gateway: {bytes} bytes, {making:.2} µs to make and {applying:.2} µs to apply");
        }
    }
    println!("last block: {:?}", joint.tip.as_ref().map(Header::hash));
    if has_flag("--warm") {
        return;
    }
    println!("memory, with both base chains: {} MB at most", memory("VmHWM"));
    for per_block in [per_block, GATEWAYS * BOOKINGS_PER_BATCH_MIN] {
        let (each, _) = book(&mut joint, &mut traffic, COLD_BLOCKS, per_block, &mut vec![0; EVICTION_BYTES]);
        println!("booking on cold caches, {per_block} in a block: {each:.2} µs");
    }
    if has_flag("--brief") {
        return;
    }
    joint.evict_pieces();
    let (each, _) = book(&mut joint, &mut traffic, COLD_BLOCKS, per_block, &mut []);
    let elapsed = micros(joint.elapsed, COLD_BLOCKS * per_block);
    println!("booking with old records out of the page cache: {each:.2} µs, and {elapsed:.2} µs by the clock");

    let (names, start): (Vec<_>, _) = ((0..200_000).map(|_| pool_name(traffic.pool())).collect(), cpu_time());
    names.iter().for_each(|name| drop(black_box(joint.app.read_pool(View::Decided, 0, name))));
    println!("read: {:.2} µs with {UNDECIDED_BLOCKS} blocks undecided", micros(cpu_time() - start, names.len()));

    joint.evict_pieces();
    if let Some((bytes, time, blocks)) = joint.restart() {
        println!(
            "restart: {} MB of snapshot restored in {time:.1?}, with {blocks} blocks to replay",
            bytes / 1_000_000
        );
    }
}
