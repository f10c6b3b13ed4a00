//! Holds a move between two shared partitions back until the base chain, which passes its units on, has been asked.
//!
//! Only that chain knows whom the ledger allows. The source would certify the move, and the units would stay half way.

use std::sync::Arc;
use std::time::Duration;

use chimera_ops::wire::Body;
use chimera_ops::{OpError, Reach};
use chimera_types::{LedgerId, Network, PartitionId};
use tokio::time::Instant;

use super::vetting::ask;
use crate::batcher::Write;
use crate::reply::Outbox;
use crate::router::{Job, Router};

/// The destination of a write in `from`, if its units get there by way of the base chain.
pub fn sibling(network: &Network, ledger: LedgerId, from: PartitionId, body: &Body) -> Option<PartitionId> {
    let Reach::UnitsTo(to) = body.reach() else { return None };
    Some(to).filter(|&to| to != from && ![from, to].contains(&network.base_chain(ledger)))
}

/// Hands the write to its source's service, or else answers it. If another attempt `is_under_way`, that may yet take effect.
pub async fn vet(
    router: Arc<Router>,
    ledger: LedgerId,
    (from, to): (PartitionId, PartitionId),
    mut write: Box<Write>,
    is_under_way: bool,
) {
    let (start, mut outbox) = (Instant::now(), Outbox::default());
    match check(&router, ledger, (from, to), &write).await {
        Ok(()) => {
            write.wait_ms = write.wait_ms.saturating_sub(start.elapsed().as_millis() as u64);
            router.send(from, &mut vec![Job::Write(write)], &mut outbox);
        }
        Err(_) if is_under_way => {
            let pending = write.pending(&router.shared().network(), from);
            if let Some(reply) = write.reply {
                outbox.post(reply, pending);
            }
        }
        Err(error) => write.fail(error).into_iter().for_each(|(reply, answer)| outbox.post(reply, answer)),
    }
    outbox.flush();
}

async fn check(
    router: &Router,
    ledger: LedgerId,
    (from, to): (PartitionId, PartitionId),
    write: &Write,
) -> Result<(), OpError> {
    let (network, deadline) = (router.shared().network(), Instant::now() + Duration::from_millis(write.wait_ms));
    let base = network.base_chain(ledger);
    // The batcher turns the move away.
    if !router.shared().runs(base) {
        return Ok(());
    }
    let Some(partner) = ask(router, base, deadline, |sender| Job::Consent { ledger, to, sender }).await? else {
        return Ok(());
    };
    let key = write.command.key.clone();
    if ask(router, from, deadline, |sender| Job::Recall { ledger, key, sender }).await?.is_repeat {
        return Ok(());
    }
    let [ledger, partner] = [ledger, partner].map(|id| &network.ledger(id).name);
    Err(OpError::invalid("to", format!("{ledger} doesn't allow {partner} as a partner")))
}
