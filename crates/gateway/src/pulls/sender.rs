//! One party's pulls from one ledger in one partition, from their queue to the block that serves them.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use chimera_consensus::Output;
use chimera_ops::wire::{Command, PoolDigest};
use chimera_ops::{BatchSigner, Reason};
use chimera_types::{Entry, Hash, Height, LedgerId, PartitionId, Transit};

use crate::view::Context;

const SEAL_INTERVAL_MS: u64 = 2;
/// A source that has left a pull undecided for this long offers nothing until it has decided that one. It is longer than a
/// change of leader takes, or a ledger's going on without its partner.
pub const DARK_AFTER_MS: u64 = 3_000;

pub type Ticket = Arc<OnceLock<Heard>>;

/// The answer to a pull.
pub struct Heard {
    /// What it has set on its way, or why it brought nothing.
    pub result: Result<Transit, Reason>,
    /// That of its block, or 0 if it had none.
    pub height: Height,
    /// For a pull of quota: how many units of each pool the account holds there.
    pub held: Vec<(PoolDigest, u32)>,
}

struct Awaited {
    ticket: Ticket,
    /// The partition that it sends something to first.
    to: PartitionId,
    is_for_quota: bool,
}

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
    /// The executed blocks that hold it, each with the answers that stand once it is decided.
    blocks: BTreeMap<Hash, Vec<(Ticket, Heard)>>,
}

impl Sender {
    pub fn new(ledger: LedgerId, signer: BatchSigner) -> Sender {
        Sender { ledger, signer, queued: Vec::new(), batches: BTreeMap::new(), next_seal_ms: 0 }
    }

    pub fn enqueue(&mut self, pull: Command, first_stop: PartitionId) -> Ticket {
        let ticket = Ticket::default();
        let is_for_quota = pull.body.pull().is_some_and(|pull| pull.ask.is_for_quota());
        self.queued.push((pull, Awaited { ticket: ticket.clone(), to: first_stop, is_for_quota }));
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
        self.signer.date_ms = Some(context.replica.app().batch_date(Some(self.ledger)));
        while !self.queued.is_empty() {
            let (entry, count) = self.signer.seal(0, self.queued.iter().map(|(command, _)| command));
            let awaited = self.queued.drain(..count).map(|(_, awaited)| awaited).collect();
            let batch = Batch { sealed_ms: context.now_ms, awaited, blocks: BTreeMap::new() };
            if let Entry::Application(bytes) = &entry {
                context.replica.app_mut().note_own_batch(bytes);
            }
            match context.replica.submit(entry) {
                Ok(hash) => _ = self.batches.insert(hash, batch),
                Err(_) => batch.close(),
            }
        }
    }

    /// A pull of units is answered as soon as a block has it, though they leave only once that is decided. One of quota is
    /// answered then, since a refusal may rest on its counts. So is a refusal that would turn the booking away.
    pub fn observe(&mut self, output: &Output, context: &Context) {
        let app = context.replica.app();
        match output {
            _ if self.batches.is_empty() => {}
            Output::Executed { hash, block, .. } if let Some(receipts) = app.receipts(hash) => {
                let height = block.header.draft.height;
                for (entry, id) in receipts.entries().enumerate() {
                    let Some(batch) = self.batches.get_mut(&id) else { continue };
                    let later = batch.blocks.entry(*hash).or_default();
                    for (command, awaited) in batch.awaited.iter().enumerate().filter(|_| receipts.had_effect(entry)) {
                        let result =
                            receipts.put_off(entry, command).map_or(Ok(app.sent_so_far(self.ledger, awaited.to)), Err);
                        let mut heard = Heard { result, height, held: Vec::new() };
                        if awaited.is_for_quota {
                            let receipt = receipts.receipt(entry, command);
                            let holds = receipt.iter().flat_map(|receipt| receipt.leaf.holds.iter());
                            heard.held.extend(holds.map(|held| (held.pool, held.units.len() as u32)));
                            later.push((awaited.ticket.clone(), heard));
                        } else if matches!(
                            heard.result,
                            Err(Reason::NotAllowed | Reason::AccountSuspended | Reason::TooManyPartitions)
                        ) {
                            later.push((awaited.ticket.clone(), heard));
                        } else {
                            _ = awaited.ticket.set(heard);
                        }
                    }
                }
            }
            Output::Decided { ledger, hash, .. } if *ledger == self.ledger => {
                for (_, mut batch) in self.batches.extract_if(.., |_, batch| batch.blocks.contains_key(hash)) {
                    batch.blocks.remove(hash).into_iter().flatten().for_each(|(ticket, heard)| _ = ticket.set(heard));
                    batch.close();
                }
            }
            Output::Dropped(hash) => self.batches.remove(hash).into_iter().for_each(Batch::close),
            Output::Restored => std::mem::take(&mut self.batches).into_values().for_each(Batch::close),
            _ => {}
        }
    }
}

impl Batch {
    /// The fate of those that have no answer yet is unknown, and the source may be asked again.
    fn close(self) {
        let lost = || Heard { result: Err(Reason::Busy), height: 0, held: Vec::new() };
        self.awaited.into_iter().for_each(|awaited| _ = awaited.ticket.set(lost()));
    }
}
