//! Waiting for the base chains to tell a partition of this gateway's account, which also opens it.

use std::time::{Duration, Instant};

use chimera_ops::OpError;
use chimera_types::{Network, PartitionId};

use crate::shared::Shared;
use crate::{errors, troubles};

const LOOK_INTERVAL: Duration = Duration::from_millis(25);

/// For a request that has waited `since` then. It fails if the introduction won't come.
pub fn pursue(shared: &Shared, network: &Network, partition: PartitionId, since: Instant) -> Result<(), OpError> {
    if let Some((ledger, reason)) = shared.introductions.refusal_since(partition, since) {
        return Err(errors::not_opened(&network.ledger(ledger).name, &network.partition_name(partition), reason));
    }
    if shared.seek_introduction(partition, network) { Ok(()) } else { Err(troubles::shut_out(shared, partition)) }
}

/// Returns once the gateway follows the partition.
pub async fn await_following(shared: &Shared, partition: PartitionId, until: Instant) -> Result<(), OpError> {
    let since = Instant::now();
    while !shared.runs(partition) {
        shared.drain.admit()?;
        pursue(shared, &shared.network(), partition, since)?;
        if Instant::now() >= until {
            return Err(errors::behind());
        }
        tokio::time::sleep(LOOK_INTERVAL).await;
    }
    Ok(())
}
