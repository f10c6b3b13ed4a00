//! Makes a run old: enough records to fill a chunk, which can go cold, and a week for them to be pruned.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use chimera_inventory::RETENTION_MS;
use chimera_ops::{Author, Book, Operation, Withdraw};
use chimera_store::Pieces;
use chimera_types::{Hash, LedgerId, PartitionId, PieceStore, Workers};

use crate::Verdict;
use crate::cast::HOUSE;
use crate::workload::PAST;
use crate::world::{SECOND, World};

/// The inventory prunes, and drops from memory, only whole chunks of this many records.
const CHUNK_RECORDS: usize = 8_192;
const BATCH_COMMANDS: usize = 1_024;
const DAY_MS: u64 = RETENTION_MS / 7;
/// The keys of the operations that only fill a chunk. They ask for a retired pool, and nobody waits for them.
pub const BALLAST: &str = "ballast";

/// A replica's snapshot pieces, which tell when records are read back from them.
pub struct WatchedPieceStore(pub Pieces, pub Arc<AtomicBool>);

impl PieceStore for WatchedPieceStore {
    fn has(&self, piece: &Hash) -> bool {
        PieceStore::has(&self.0, piece)
    }

    fn workers(&self) -> Workers {
        Workers::ALONE
    }

    fn read_ahead(&self, _: &Hash, _: usize, _: usize) {}

    fn read(&self, piece: &Hash, offset: usize, length: usize) -> std::io::Result<Vec<u8>> {
        self.1.store(true, Relaxed);
        PieceStore::read(&self.0, piece, offset, length)
    }
}

impl World {
    /// Fills a chunk of the accounts' records, or of one operator's. The past pool must be retired in the partition.
    pub fn fill_a_chunk(&mut self, partition: PartitionId, operator: Option<LedgerId>) -> Verdict {
        self.books.old_partition = Some(partition);
        let (bundle, network) = (self.bundle_of(partition, Some(PAST)), &self.network);
        let operation = |key| match operator {
            None => Operation::Book(Book { key, ..bundle.clone() }),
            Some(ledger) => {
                let (ledger, partition) =
                    (network.ledger(ledger).name.clone(), network.partition_name(partition).into());
                Operation::Withdraw(Withdraw {
                    key,
                    ledger,
                    pools: vec![PAST.into()],
                    count: Some(1),
                    partition,
                    ..Withdraw::default()
                })
            }
        };
        let command = |number| operation(format!("{BALLAST}{number}")).compile(network, None).expect("it is valid");
        let commands: Vec<_> = (0..CHUNK_RECORDS).map(command).collect();
        let (seat, author) =
            (self.gateway_seat(partition), operator.map_or(Author::Account(HOUSE.into()), Author::Operator));
        let place = self.valid_key(seat, &author).unwrap_or(0);
        commands.chunks(BATCH_COMMANDS).try_for_each(|batch| self.submit(seat, &author, place, batch))?;
        self.run_for(SECOND)
    }

    /// Puts every clock forward, mostly by enough to prune.
    pub fn let_days_pass(&mut self) {
        let days = self.dice.pick(&[6, 8, 8, 8, 8]);
        self.trace(|| format!("{days} days pass"));
        self.books.is_week_old = days * DAY_MS >= RETENTION_MS;
        self.processes.iter_mut().for_each(|process| process.skipped_ms += days * DAY_MS);
    }
}
