//! Readying a batch for execution. Nearly every pool and key in it is a cache miss, and here those overlap.

use chimera_ops::Author;
use chimera_ops::codec::Var;
use chimera_ops::wire::{Body, Command, PoolRef};
use chimera_types::BLOCK_WORK_MAX;

use crate::inventory::Inventory;
use crate::local::opened::Opened;

const READS_WORTH_OVERLAPPING: usize = 2;

impl Inventory {
    /// Replaces the digests of bookings' pools with their numbers, where their ledgers have decided those. Offers sign digests.
    pub fn shorten<'a>(&self, commands: impl IntoIterator<Item = &'a mut Command>) {
        let mut sought = Vec::new();
        for command in commands {
            let Body::Book(bundle) = &mut command.body else { continue };
            if !bundle.offers.is_empty() {
                continue;
            }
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
