//! The inventory's work on its records, and nothing else, done in redb. `journal/booking-store.md` has the results.
//!
//! `cargo run --release --manifest-path experiments/booking-store/Cargo.toml -- [BOOKINGS] [CACHE_MIB]`
//!
//! Times are the thread's CPU time. Like a snapshot, only a commit every 300,000 bookings is durable.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use redb::{Database, Durability, ReadableTable, Table, TableDefinition};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RECORDS: TableDefinition<u128, &[u8]> = TableDefinition::new("records");
const BOOKINGS_PER_BLOCK: u64 = 2_500;
const BLOCKS_PER_SYNC: u64 = 120;
const ROUNDS: u64 = 5;
/// The inventory's records, less their keys.
const BOOKING: [u8; 74] = [1; 74];
const CANCELLATION: [u8; 40] = [2; 40];

fn cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ThreadCPUTime).try_into()?)
}

/// Keys are UUIDs, which arrive in no order.
fn scatter(number: u64) -> u128 {
    u128::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
}

/// Adds a booking under a new key, and 12% of the time cancels any earlier one.
fn book(table: &mut Table<u128, &[u8]>, number: u64) -> Result<()> {
    ensure!(table.insert(scatter(2 * number), &BOOKING[..])?.is_none(), "a key was repeated");
    let random = (scatter(number) >> 64) as u64;
    if random % 100 < 12 {
        let booking = scatter(2 * (random / 100 % (number + 1)));
        let mut record = table.get(booking)?.context("a booking is lost")?.value().to_vec();
        record[0] = 0;
        table.insert(booking, &record[..])?;
        table.insert(scatter(2 * number + 1), &CANCELLATION[..])?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let argument = |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse::<u64>());
    let (bookings, cache_mib) = (argument(1, 5_000_000)?, argument(2, 1_024)?);
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("records.redb");
    let database = Database::builder().set_cache_size((cache_mib << 20).try_into()?).create(&path)?;
    let blocks = bookings.div_ceil(ROUNDS * BOOKINGS_PER_BLOCK);
    for round in 0..ROUNDS {
        let start = cpu_time()?;
        for block in round * blocks..(round + 1) * blocks {
            let mut transaction = database.begin_write()?;
            if !(block + 1).is_multiple_of(BLOCKS_PER_SYNC) {
                transaction.set_durability(Durability::None)?;
            }
            let mut table = transaction.open_table(RECORDS)?;
            (0..BOOKINGS_PER_BLOCK).try_for_each(|offset| book(&mut table, block * BOOKINGS_PER_BLOCK + offset))?;
            drop(table);
            transaction.commit()?;
        }
        let each = (cpu_time()? - start).as_secs_f64() * 1e6 / (blocks * BOOKINGS_PER_BLOCK) as f64;
        let (total, megabytes) = ((round + 1) * blocks * BOOKINGS_PER_BLOCK, path.metadata()?.len() / 1_000_000);
        println!("{total} bookings: {each:.2} µs each; a file of {megabytes} MB");
    }
    Ok(())
}
