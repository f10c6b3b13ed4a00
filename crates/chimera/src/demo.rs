//! `chimera demo`: the main job and one failure, on a small network of real processes.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use chimera_client::Verifier;
use chimera_localnet::Request;
use chimera_ops::{Book, BookingState, Leg, Operation, Outcome, ReadBooking, Status};

use crate::commands::output::{describe, headline, succeeded};
use crate::commands::target::Connection;
use crate::interrupt::Interrupt;
use crate::localnet::Up;
use crate::tables::Source;

/// With four ledgers, a localnet's genesis has only their base chains.
const NETWORK: &str = "name,region,rail,hotel,air,ferry
core-1,us-east,1,1,1,1
core-2,eu-west,1,1,1,1
core-3,us-west,1,1,1,0
core-4,eu-central,1,1,0,1
edge-1,eu-central,1,0,1,1";
const PARTITION: &str = "hotel+rail";
const TRAIN: &str = "MR12 Wien-Graz/2027-07-14/2nd";
const NIGHTS: [&str; 2] = ["Graz/Harborline/Double/2027-07-14", "Graz/Harborline/Double/2027-07-15"];

pub async fn run() -> Result<()> {
    let interrupt = Interrupt::listen()?;
    let dir = tempfile::Builder::new().prefix("chimera-demo-").tempdir()?;
    let network = dir.path().join("network.csv");
    std::fs::write(&network, NETWORK)?;
    let up = Up::in_dir(dir.path().join("net"), network.display().to_string());
    interrupt.or(show(up)).await.context("interrupted")??;
    dir.close()?;
    println!("\nAll processes are stopped and their files removed. `chimera localnet up` keeps a network running.");
    Ok(())
}

async fn show(up: Up) -> Result<()> {
    println!("1. Start four ledgers (rail, hotel, air and ferry). Each keeps its stock on its own chain.");
    let rooms = NIGHTS.map(|night| format!("hotel,{night},0-99,hotel,true\n")).concat();
    let stock = format!("ledger,pool,units,partition,shared\nrail,{TRAIN},0-299,rail,true\n{rooms}");
    let mut running = up.start(Some(&Source::new("the demo's stock", &stock))).await?;
    let manifest = running.supervisor.manifest();
    let connection = Connection::to_localnet(manifest)?;
    println!("{} validators and {} gateways are running.", manifest.validators.len(), manifest.gateways.len());

    println!("\n2. Book two train seats and a room for two nights, as one bundle. Nobody has set up {PARTITION}.");
    let first = bundle("order-1", &NIGHTS);
    let outcome = timed(&connection, first.clone(), Status::Committed).await?;

    println!("\n3. Verify its certificate offline, from the genesis alone.");
    let verifier = Verifier::new(connection.network.clone());
    verifier.check(&outcome, Some(&first))?;
    let mut forged = outcome.clone();
    forged.holds.iter_mut().flat_map(|hold| &mut hold.units).for_each(|unit| *unit += 1);
    let rejection = verifier.check(&forged, None).err().context("a forged outcome was verified")?;
    println!("Verified: both ledgers decided it. With other seats written in, {rejection}.");

    println!("\n4. Ask for the same train with a night that isn't on sale.");
    timed(&connection, bundle("order-2", &["Graz/Harborline/Double/2027-12-31"]), Status::Refused).await?;

    let leader = leader(&connection).await?;
    println!("\n5. Kill {leader}, the leader of {PARTITION}, and book again. The refused bundle took no seats.");
    running.supervisor.obey(Request::Kill(leader))?;
    timed(&connection, bundle("order-3", &NIGHTS), Status::Committed).await?;

    let read = ReadBooking { partition: PARTITION.into(), booking: "order-1".into(), ..ReadBooking::default() };
    let booking = succeeded(connection.send(Operation::ReadBooking(read)).await?)?.booking;
    let kept = booking.is_some_and(|booking| booking.state == BookingState::Booked && booking.holds == outcome.holds);
    ensure!(kept, "the first booking did not survive");
    println!("{} leads now, and the first booking is still there.", self::leader(&connection).await?);
    Ok(())
}

fn bundle(key: &str, nights: &[&str]) -> Operation {
    let leg = |ledger: &str, pools: &[&str], count| {
        let pools = pools.iter().map(|&pool| pool.into()).collect();
        Leg { ledger: ledger.into(), pools, count: Some(count), ..Leg::default() }
    };
    let legs = vec![leg("rail", &[TRAIN], 2), leg("hotel", nights, 1)];
    Operation::Book(Book { key: key.into(), legs, ..Book::default() })
}

async fn timed(connection: &Connection, op: Operation, expected: Status) -> Result<Outcome> {
    let start = Instant::now();
    let outcome = connection.send(op).await?;
    ensure!(outcome.status == expected, "unexpected outcome: {}", headline(&outcome));
    println!("{}\n  answered and certified in {} ms", describe(&outcome), start.elapsed().as_millis());
    Ok(outcome)
}

/// The leader as the gateway that gave the last answer knows it.
async fn leader(connection: &Connection) -> Result<String> {
    let status: chimera_gateway::status::Status = connection.client.get("/v1/status").await?;
    let partition = status.partitions.into_iter().find(|partition| partition.name == PARTITION);
    partition.and_then(|partition| partition.leader).context("the partition has no leader")
}
