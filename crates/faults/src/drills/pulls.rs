//! A leader or the gateway dies while bookings are at every stage of pulling their units and their quota.

use std::cell::Cell;

use anyhow::{Result, ensure};
use fastrand::Rng;
use tokio::time::sleep;

use super::moves::{Convoy, UNITS};
use super::{RUSH_BEFORE_FAULT, Victim, rush};
use crate::load::{booking_of, read_pool};
use crate::probes;
use crate::rounds::Scene;
use crate::session::is_final;
use crate::suppliers::share;
use crate::target::entries;

/// There is a unit for every client, and all begin in another partition.
pub async fn run(scene: &mut Scene<'_, '_>, victim: Victim, ledger: &str) -> Result<()> {
    let session = scene.striker.session;
    let Convoy { pool, to, gateway, kind, fault, .. } = Convoy::prepare(scene, victim, ledger).await?;
    probes::decree(session, share(ledger, std::slice::from_ref(&pool), Some(UNITS as u32)), &mut scene.rng).await?;

    let (in_flight, seed) = (Cell::new(0), scene.rng.u64(..));
    let client = async |number: usize| {
        let (op, mut rng) = (booking_of(session, &to, ledger, &pool), Rng::with_seed(seed ^ number as u64));
        let first = if victim == Victim::Gateway { gateway.clone() } else { session.any_gateway(&mut rng) };
        in_flight.update(|count| count + 1);
        let mut outcome = session.attempt(&first, &op, "rush").await;
        if !is_final(&outcome) {
            outcome = probes::insist(session, &op, &mut rng).await?;
        }
        in_flight.update(|count| count - 1);
        ensure!(outcome["status"] != "refused", "{op} got {outcome}, although there was a unit for everybody");
        Ok(())
    };
    let kill = async {
        sleep(RUSH_BEFORE_FAULT).await;
        scene.note("pulls in flight", in_flight.get());
        scene.strike(kind, &fault).await
    };
    let (answers, killed) = tokio::join!(rush(UNITS, client), kill);
    killed?;
    answers.into_iter().collect::<Result<()>>()?;

    let mut rng = Rng::with_seed(seed);
    let are_sold = probes::wait_for("every shared unit to be sold", async || {
        let shown = probes::insist(session, &read_pool(&to, ledger, &pool), &mut rng).await.ok()?;
        (entries(&shown["booked"]).count() == UNITS).then_some(())
    });
    scene.endure(are_sold).await?;
    scene.undo().await
}
