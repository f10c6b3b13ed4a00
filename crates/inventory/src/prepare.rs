//! Readying a batch for execution. Nearly every pool and key in it is a cache miss, and here those overlap.

use chimera_ops::Author;
use chimera_ops::codec::Var;
use chimera_ops::wire::{Body, Command, PoolRef};
use chimera_types::{BLOCK_WORK_MAX, Hash, LedgerId};

use crate::Inventory;
use crate::entries::Opened;
use crate::market::Market;
use crate::pools::Pools;
use crate::storage::Probe;
use crate::work::Meter;

/// In place of the number of a pool that the side doesn't have.
pub const UNKNOWN_POOL: u32 = u32::MAX;
const READS_WORTH_OVERLAPPING: usize = 2;

/// Buffers that one batch leaves to the next.
#[derive(Default)]
pub struct Scratch {
    /// The number of each pool of each booking.
    pub numbers: Vec<u32>,
    /// One for each command's key, and then one for each booking that a command refers to.
    pub probes: Vec<Probe>,
    /// The digest of each command's body.
    pub operations: Vec<Hash>,
    pub bytes: Vec<u8>,
    pub meter: Meter,
}

#[inline]
pub fn number_of(pools: &Pools, reference: &PoolRef) -> u32 {
    match reference {
        PoolRef::Number(number) => *number,
        PoolRef::Digest(digest) => pools.find(digest).unwrap_or(UNKNOWN_POOL),
    }
}

/// Whether every pool that the commands give by number exists.
pub fn numbers_exist(commands: &mut [Command], has: impl Fn(LedgerId, u32) -> bool) -> bool {
    let mut exist = true;
    for_each_option(commands, |ledger, pools| {
        exist &= pools.iter().all(|pool| !matches!(*pool, PoolRef::Number(number) if !has(ledger, number)));
    });
    exist
}

#[inline]
fn for_each_option(commands: &mut [Command], mut visit: impl FnMut(LedgerId, &mut [PoolRef])) {
    for command in commands {
        if let Body::Book(bundle) = &mut command.body {
            bundle.options_mut().for_each(|(ledger, pools)| visit(ledger, pools));
        }
    }
}

impl Inventory {
    /// Replaces the digests of bookings' pools with their numbers, where their ledgers have decided those.
    pub fn shorten<'a>(&self, commands: impl IntoIterator<Item = &'a mut Command>) {
        let mut sought = Vec::new();
        for command in commands {
            let Body::Book(bundle) = &mut command.body else { continue };
            for (ledger, references) in bundle.options_mut() {
                let Some(side) = self.side(ledger) else { continue };
                let (pools, decided) = (&side.state.pools, side.decided().pools.count);
                for reference in references {
                    if let PoolRef::Digest(digest) = *reference {
                        sought.push((pools, pools.start_finding(&digest), digest, decided, reference));
                    }
                }
            }
        }
        sought.iter().for_each(|(pools, probe, ..)| pools.go_on_finding(*probe));
        for (pools, probe, digest, decided, reference) in sought {
            // A batch must never outlive a number that it has.
            let is_lasting = |&number: &u32| number < decided && !pools.get(number).is_retired();
            *reference = pools.find_at(probe, &digest).filter(is_lasting).map_or(*reference, PoolRef::Number);
        }
    }

    /// Starts fetching all the old bookings that a block refers to, so that the disk works on them at once.
    ///
    /// That decodes the batches twice, so it is done only while blocks do read from the disk.
    pub(crate) fn read_ahead(&mut self, entries: &[Opened]) {
        let book = &mut self.book.state;
        if book.records.take_reads() < READS_WORTH_OVERLAPPING {
            return;
        }
        let mut work = 0;
        for entry in entries {
            if let Opened::Batch(batch) = entry
                && let Author::Account(name) = &batch.head.author
                && let Some(&account) = book.summary.accounts.get(name)
                && work <= BLOCK_WORK_MAX
                && let Some(more) = batch.decode(&self.network, self.partition, &mut self.commands)
            {
                work += more;
                for key in self.commands.iter().filter_map(|command| command.body.booking()) {
                    book.records.read_ahead(book.records.probe(Var(account.into()), key));
                }
            }
        }
    }
}

impl Market<'_> {
    /// Fills `scratch`, and puts each pool's digest in its command.
    pub fn prepare(&self, account: Var, commands: &mut [Command], scratch: &mut Scratch) {
        let Scratch { numbers, probes, bytes, operations, .. } = scratch;
        numbers.clear();
        for_each_option(commands, |ledger, references| {
            let pools = self.pools(ledger);
            for reference in references {
                let number = number_of(pools, reference);
                if number != UNKNOWN_POOL {
                    pools.prefetch(number);
                }
                numbers.push(number);
            }
        });
        let referred = commands.iter().filter_map(|command| command.body.booking());
        let keys = commands.iter().map(|command| &command.key).chain(referred);
        probes.clear();
        keys.for_each(|key| probes.push(self.book.records.probe(account, key)));
        self.book.records.prefetch(probes);

        for_each_option(commands, |ledger, references| {
            let pools = self.pools(ledger);
            for reference in references {
                if let PoolRef::Number(number) = *reference {
                    *reference = PoolRef::Digest(pools.digest(number));
                }
            }
        });
        Body::digest_each(commands.iter().map(|command| &command.body), bytes, operations);
    }
}
