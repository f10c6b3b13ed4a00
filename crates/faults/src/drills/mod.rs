//! Rounds that set the scene for their fault, so that it hits what a random one seldom does.

mod accounts;
mod dark;
mod moves;
mod overlap;
mod pulls;

use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::faults::{Fault, name_of};
use crate::rounds::Scene;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Drill {
    /// A ledger goes dark in a rush of bundles that accept overlap
    DarkRush,
    /// A ledger requires overlap while another's validators change, so that the margin goes and comes back
    LoseOverlap,
    /// kill -9 of the source's leader amid moves
    KillSource,
    /// kill -9 of the destination's leader amid moves
    KillDestination,
    /// kill -9 of the gateway amid moves, whose client doesn't come back
    KillMover,
    /// A ledger suspends the account, and then caps it
    Suspend,
    /// The account's key and an operator's are rotated, and one gateway stays on the old ones
    Rotate,
    /// kill -9 of the source's leader while bookings pull shared units and their cap
    KillPullSource,
    /// kill -9 of the destination's leader amid such pulls
    KillPullDestination,
    /// kill -9 of the gateway amid its pulls, whose clients go on to another
    KillPuller,
}

/// Who dies while units are on their way.
#[derive(Clone, Copy, PartialEq)]
enum Victim {
    SourceLeader,
    DestinationLeader,
    Gateway,
}

impl Drill {
    pub async fn run(self, mut scene: Scene<'_, '_>) -> Result<()> {
        let ledger = scene.striker.choose_ledger(&mut scene.rng)?;
        scene.round.describe(name_of(self), &Fault { aim: Some(ledger.clone()), ..Fault::default() });
        match self {
            Self::DarkRush => dark::run(&mut scene, &ledger).await,
            Self::LoseOverlap => overlap::run(&mut scene, &ledger).await,
            Self::KillSource => moves::run(&mut scene, Victim::SourceLeader, &ledger).await,
            Self::KillDestination => moves::run(&mut scene, Victim::DestinationLeader, &ledger).await,
            Self::KillMover => moves::run(&mut scene, Victim::Gateway, &ledger).await,
            Self::KillPullSource => pulls::run(&mut scene, Victim::SourceLeader, &ledger).await,
            Self::KillPullDestination => pulls::run(&mut scene, Victim::DestinationLeader, &ledger).await,
            Self::KillPuller => pulls::run(&mut scene, Victim::Gateway, &ledger).await,
            Self::Suspend => accounts::suspend(&mut scene, &ledger).await,
            Self::Rotate => accounts::rotate(&mut scene, &ledger).await,
        }
    }
}

/// How long a rush takes to start all its clients. Its fault strikes when most have started.
const RUSH: Duration = Duration::from_millis(1_200);
const RUSH_BEFORE_FAULT: Duration = Duration::from_millis(900);

/// Starts `count` clients at even intervals.
async fn rush<T>(count: usize, client: impl AsyncFn(usize) -> T) -> Vec<T> {
    let start = async |number: usize| {
        sleep(RUSH.mul_f64(number as f64 / count as f64)).await;
        client(number).await
    };
    join_all((0..count).map(start)).await
}
