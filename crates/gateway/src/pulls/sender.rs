//! The account's pulls from one ledger in one partition, from their queue to the block that serves them.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use chimera_consensus::Output;
use chimera_inventory::Transit;
use chimera_ops::wire::Command;
use chimera_ops::{BatchSigner, Reason};
use chimera_types::{Entry, Hash, LedgerId, PartitionId};

use crate::view::Context;

const SEAL_INTERVAL_MS: u64 = 2;
/// A source that has left a pull undecided for this long offers nothing until it has decided that one. It is longer than a
/// change of leader takes, or a ledger's going on without its partner.
const DARK_AFTER_MS: u64 = 3_000;

/// Gets what a pull has set on its way, or why it brought nothing.
pub type Ticket = Arc<OnceLock<Result<Transit, Reason>>>;

/// A pull's ticket, and the partition that it sends something to first.
type Awaited = (Ticket, PartitionId);

pub struct Sender {
    ledger: LedgerId,
    signer: BatchSigner,
    queued: Vec<(Command, Awaited)>,
    /// By the hashes of their entries, until the ledger has decided them.
    batches: BTreeMap<Hash, Batch>,
    next_seal_ms: u64,
}

struct Batch {
    sealed_ms: u64,
    awaited: Vec<Awaited>,
    /// The executed blocks that hold it.
    blocks: Vec<Hash>,
}

impl Sender {
    pub fn new(ledger: LedgerId, signer: BatchSigner) -> Sender {
        Sender { ledger, signer, queued: Vec::new(), batches: BTreeMap::new(), next_seal_ms: 0 }
    }

    pub fn enqueue(&mut self, pull: Command, first_stop: PartitionId) -> Ticket {
        let ticket = Ticket::default();
        self.queued.push((pull, (ticket.clone(), first_stop)));
        ticket
    }

    pub fn is_dark(&self, now_ms: u64) -> bool {
        self.batches.values().any(|batch| batch.sealed_ms + DARK_AFTER_MS <= now_ms)
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        (!self.queued.is_empty()).then_some(self.next_seal_ms)
    }

    pub fn turn(&mut self, context: &mut Context) {
        if self.deadline_ms().is_none_or(|deadline_ms| context.now_ms < deadline_ms) {
            return;
        }
        self.next_seal_ms = context.now_ms + SEAL_INTERVAL_MS;
        while !self.queued.is_empty() {
            let (entry, count) = self.signer.seal(0, self.queued.iter().map(|(command, _)| command));
            let awaited = self.queued.drain(..count).map(|(_, awaited)| awaited).collect();
            let batch = Batch { sealed_ms: context.now_ms, awaited, blocks: Vec::new() };
            if let Entry::Application(bytes) = &entry {
                context.replica.app_mut().note_own_batch(bytes);
            }
            match context.replica.submit(entry) {
                Ok(hash) => _ = self.batches.insert(hash, batch),
                Err(_) => batch.lose(),
            }
        }
    }

    /// A ticket is answered as soon as a block has the pull. Its units leave only once that is decided.
    pub fn observe(&mut self, output: &Output, context: &Context) {
        let app = context.replica.app();
        match output {
            _ if self.batches.is_empty() => {}
            Output::Executed { hash, .. } if let Some(receipts) = app.receipts(hash) => {
                for (entry, id) in receipts.entries().enumerate() {
                    let Some(batch) = self.batches.get_mut(&id) else { continue };
                    batch.blocks.push(*hash);
                    for (command, (ticket, to)) in
                        batch.awaited.iter().enumerate().filter(|_| receipts.had_effect(entry))
                    {
                        _ = ticket
                            .set(receipts.put_off(entry, command).map_or(Ok(app.sent_so_far(self.ledger, *to)), Err));
                    }
                }
            }
            Output::Decided { ledger, hash, .. } if *ledger == self.ledger => self
                .batches
                .extract_if(.., |_, batch| batch.blocks.contains(hash))
                .for_each(|(_, batch)| batch.close(Reason::Expired)),
            Output::Dropped(hash) => self.batches.remove(hash).into_iter().for_each(Batch::lose),
            Output::Restored => std::mem::take(&mut self.batches).into_values().for_each(Batch::lose),
            _ => {}
        }
    }
}

impl Batch {
    /// Its fate is unknown, and the source may be asked again.
    fn lose(self) {
        self.close(Reason::Busy);
    }

    /// Gives this reason to those that have no answer yet.
    fn close(self, reason: Reason) {
        self.awaited.into_iter().for_each(|(ticket, _)| _ = ticket.set(Err(reason)));
    }
}
