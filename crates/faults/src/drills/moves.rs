//! A leader or the client dies while moves are at every stage of their way, and bookings race them.

use std::cell::Cell;

use anyhow::{Context, Result};
use fastrand::Rng;
use serde_json::json;
use tokio::time::sleep;

use super::{RUSH_BEFORE_FAULT, Victim, rush};
use crate::faults::{Fault, Kind};
use crate::load::{booking_of, read_pool};
use crate::probes::{self, STALL};
use crate::rounds::Scene;
use crate::session::{Session, is_final};
use crate::target::{Endpoint, entries};

/// The pool has as many units as the rush has clients, of whom one in a few books and the others move.
pub const UNITS: usize = 300;
const BOOK_ONE_IN: usize = 5;

/// A fresh pool in one partition, another that its units are to reach, and the fault that will hit them on their way.
pub struct Convoy {
    pub pool: String,
    pub from: String,
    pub to: String,
    pub gateway: Endpoint,
    pub kind: Kind,
    pub fault: Fault,
}

impl Convoy {
    pub async fn prepare(scene: &mut Scene<'_, '_>, victim: Victim, ledger: &str) -> Result<Self> {
        let session = scene.striker.session;
        let mut partitions: Vec<_> = session.partitions_of(ledger).collect();
        scene.rng.shuffle(&mut partitions);
        let [from, to] = *partitions.first_chunk().with_context(|| format!("{ledger} has only one partition"))?;
        let (pool, units) = (session.pool(format_args!("convoy/{}", session.fresh_key())), format!("0-{}", UNITS - 1));
        let stock = json!({"op": "stock", "ledger": ledger, "pool": pool, "units": units, "partition": from});
        probes::decree(session, stock, &mut scene.rng).await?;

        let gateway = session.any_gateway(&mut scene.rng);
        let aim = if victim == Victim::SourceLeader { from } else { to };
        let (kind, name) = match victim {
            Victim::Gateway => (Kind::KillGateway, gateway.name.clone()),
            _ => (Kind::KillLeader, scene.striker.leader(aim).await.with_context(|| format!("{aim} has no leader"))?),
        };
        let fault = Fault { aim: Some(format!("{from} to {to}")), victims: vec![name], restarts: true };
        Ok(Self { pool, from: from.clone(), to: to.clone(), gateway, kind, fault })
    }
}

pub async fn run(scene: &mut Scene<'_, '_>, victim: Victim, ledger: &str) -> Result<()> {
    let session = scene.striker.session;
    let Convoy { pool, from, to, gateway, kind, fault } = Convoy::prepare(scene, victim, ledger).await?;
    let (in_flight, answered, seed) = (Cell::new(0), Cell::new(0), scene.rng.u64(..));
    let client = async |number: usize| {
        let mut rng = Rng::with_seed(seed ^ number as u64);
        if number.is_multiple_of(BOOK_ONE_IN) {
            session.insist(&booking_of(session, &from, ledger, &pool), "rush", STALL, &mut rng).await;
            return;
        }
        let op = json!({"op": "move", "key": session.fresh_key(), "ledger": ledger, "pools": [pool], "count": 1,
                        "from": from, "to": to});
        in_flight.update(|count| count + 1);
        let outcome = match victim {
            Victim::Gateway => session.attempt(&gateway, &op, "rush").await,
            _ => session.insist(&op, "rush", STALL, &mut rng).await,
        };
        in_flight.update(|count| count - 1);
        answered.update(|count| count + usize::from(is_final(&outcome)));
    };
    let kill = async {
        sleep(RUSH_BEFORE_FAULT).await;
        scene.note("moves in flight", in_flight.get());
        scene.strike(kind, &fault).await
    };
    tokio::join!(rush(UNITS, client), kill).1?;
    let arrived = scene.endure(arrive(session, ledger, &pool, [&to, &from], Rng::with_seed(seed))).await?;
    scene.note("answered", answered.get());
    scene.note("arrived", arrived);
    scene.undo().await
}

/// Waits, with the victim still down, until no unit is on its way. Returns how many the destination has.
async fn arrive(session: &Session, ledger: &str, pool: &str, [to, from]: [&String; 2], mut rng: Rng) -> Result<usize> {
    let mut count = async |partition: &str| {
        let shown = probes::insist(session, &read_pool(partition, ledger, pool), &mut rng).await.ok()?;
        Some(entries(&shown["free"]).chain(entries(&shown["booked"])).count())
    };
    // Counting the destination first counts no unit twice.
    probes::wait_for("moved units to arrive", async || {
        let arrived = count(to).await?;
        (arrived + count(from).await? == UNITS).then_some(arrived)
    })
    .await
}
