//! Readying a batch for execution. Nearly every pool and key in it is a cache miss, and here those overlap.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Body, Bundle, Command, PoolRef};
use chimera_types::LedgerId;

use crate::market::Market;
use crate::storage::Probe;

/// In place of the number of a pool that the side doesn't have.
pub const UNKNOWN_POOL: u32 = u32::MAX;

/// Buffers that one batch leaves to the next.
#[derive(Default)]
pub struct Scratch {
    /// The number of each pool of each booking, and the side that it is on.
    pub numbers: Vec<u32>,
    slots: Vec<usize>,
    /// One for each command's key, and then one for each booking that a command refers to.
    pub probes: Vec<Probe>,
    pub bytes: Vec<u8>,
}

/// Whether every pool that the commands give by number exists.
pub fn numbers_exist(commands: &mut [Command], count: impl Fn(LedgerId) -> u32) -> bool {
    let exists = |(ledger, pool): (_, &mut PoolRef)| !matches!(*pool, PoolRef::Number(n) if n >= count(ledger));
    bundles(commands).all(|bundle| bundle.pools_mut().all(exists))
}

fn bundles(commands: &mut [Command]) -> impl Iterator<Item = &mut Bundle> {
    commands.iter_mut().filter_map(|command| match &mut command.body {
        Body::Book(bundle) => Some(bundle),
        _ => None,
    })
}

impl Market<'_> {
    /// Fills `scratch`, and puts each pool's digest in its command.
    pub fn prepare(&self, account: Var, commands: &mut [Command], scratch: &mut Scratch) {
        let Scratch { numbers, slots, probes, .. } = scratch;
        let referred = commands.iter().filter_map(|command| command.body.booking());
        let keys = commands.iter().map(|command| &command.key).chain(referred);
        probes.clear();
        probes.extend(keys.map(|key| self.book.records.probe(account, key)));
        numbers.clear();
        slots.clear();
        bundles(commands).flat_map(Bundle::pools_mut).for_each(|(ledger, pool)| {
            slots.push(self.slot(ledger));
            numbers.push(match pool {
                PoolRef::Number(number) => *number,
                PoolRef::Digest(digest) => self.pools(ledger).find(digest).unwrap_or(UNKNOWN_POOL),
            });
        });

        // These loops have no branch that is hard to predict, so the processor runs far ahead of its loads.
        let pool = |(&slot, &number): (&usize, &u32)| {
            (number != UNKNOWN_POOL).then(|| self.sides[slot].state.pools.get(number))
        };
        let pools = slots.iter().zip(numbers.iter()).map(pool);
        self.book.records.prefetch(probes);
        std::hint::black_box(pools.clone().flatten().fold(0, |sum, pool| sum ^ pool.retired_ms));

        for (reference, pool) in bundles(commands).flat_map(|bundle| bundle.pools.iter_mut()).zip(pools) {
            *reference = pool.map_or(*reference, |pool| PoolRef::Digest(pool.digest));
        }
    }
}
