//! Finishes the changes that nobody is working on any more.
//!
//! The intent tells only where the decision is, and by which digest. That can't make the booking, but it can give it up, which either
//! finds its outcome or forces a no. Several gateways may do so at once, since they all send the same two writes.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use chimera_admission::Client;
use chimera_inventory::OpenIntent;
use chimera_ops::wire::{Body, Command};
use chimera_ops::{FinishBody, GiveUpBody, ORPHAN_MS, Venue};
use chimera_types::PartitionId;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::Instant;

use super::steps::{Step, Steps, is_booked};
use crate::router::Router;
use crate::view::Context;

/// How often a partition with open intents looks for orphans, and so how soon one is tried again.
const LOOK_INTERVAL_MS: u64 = 1_000;

/// One partition's part, on its own thread.
#[derive(Default)]
pub struct Lookout {
    due_ms: Option<u64>,
}

impl Lookout {
    pub fn turn(&mut self, context: &Context) {
        let (shared, app) = (context.shared, context.replica.app());
        let account = shared.authority.account.as_deref().filter(|_| shared.authority.travelers.is_some());
        let Some(account) = account.filter(|account| app.has_open_intents(account)) else { return self.due_ms = None };
        if context.now_ms < *self.due_ms.get_or_insert(context.now_ms + LOOK_INTERVAL_MS) {
            return;
        }
        self.due_ms = Some(context.now_ms + LOOK_INTERVAL_MS);
        // A replica that is catching up has intents that were finished long ago.
        if context.view().is_ready(None) && !context.is_lagging {
            let now_ms = shared.clocks.now_ms(context.ledgers()[0]).unwrap_or(context.wall_ms);
            let old = app.open_intents(account).filter(|intent| intent.made_ms + ORPHAN_MS <= now_ms);
            shared.orphans.report(old.map(|intent| (context.partition, intent)));
        }
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        self.due_ms
    }
}

/// Runs for as long as the process does.
pub async fn adopt(router: Arc<Router>) {
    let (mut adopted, mut attempts) = (HashSet::new(), FuturesUnordered::new());
    loop {
        tokio::select! {
            reported = router.shared().orphans.take() => {
                let new = reported.into_iter().filter(|orphan| adopted.insert(orphan.clone()));
                attempts.extend(new.map(|orphan| async { (finish(&router, &orphan).await, orphan) }));
            }
            Some((_, orphan)) = attempts.next() => {
                adopted.remove(&orphan);
            }
        }
    }
}

/// Whatever comes of it, an intent that stays open is reported again.
async fn finish(router: &Arc<Router>, (old, intent): &(PartitionId, OpenIntent)) -> Option<()> {
    let OpenIntent { key, booking, sealed, .. } = intent;
    let steps = Steps::new(router.clone(), Client::default(), Instant::now() + Duration::from_millis(ORPHAN_MS));
    let salt = router.shared().authority.travelers.as_ref()?.salt_for(&key.to_string());
    let Some(Venue { partition, operation }) = Venue::open(sealed, &steps.network, salt) else {
        tracing::warn!(%key, "can't finish a change of suppliers: this gateway lacks its ledgers, or has another traveler_key");
        return None;
    };
    let give_up = Command { key: key.clone(), body: Body::GiveUp(GiveUpBody { operation }) };
    let is_booked = is_booked(&steps.take(partition, Step::settling(give_up)).await)?;
    let finish = FinishBody { booking: booking.clone(), is_booked }.command(key);
    let is_final = steps.take(*old, Step::settling(finish)).await.is_final();
    is_final.then(|| tracing::info!(%key, is_booked, "finished a change of suppliers that had been left open"))
}
