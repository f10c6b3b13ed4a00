//! Stocks a seat and a room on a localnet, books both as one bundle, reads the booking, changes it and cancels it.
//!
//! `cargo run -p chimera-client --example book -- DIR`

use anyhow::{Context, ensure};
use chimera_client::{Client, Config};
use chimera_ops::{
    Amend, AmendLeg, Book, Consistency, Destination, DrawStatement, ExtendHold, Feed, Leg, Operation, PoolRules,
    ReadBooking, Reckoning, Request, SetCapacity, SetRules, Status, Stock,
};
use chimera_types::Network;

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let localnet =
        chimera_localnet::Manifest::read(std::env::args().nth(1).context("give a localnet's DIR")?.as_ref())?;
    let network =
        Network::new(serde_json::from_slice(&std::fs::read(&localnet.genesis)?)?).map_err(anyhow::Error::msg)?;
    let gateways: Vec<_> = localnet.gateways.iter().map(|gateway| gateway.url.clone()).collect();
    let client = Client::new(Config::new(network.clone(), gateways.clone(), localnet.token.clone()))?;
    let operator_of = |ledger: &str| {
        // Where there are several marketplaces, each operator has its own gateway.
        let urls = localnet.operator_gateways.get(ledger).map_or(gateways.clone(), |own| vec![own.url.clone()]);
        Client::new(Config::new(network.clone(), urls, localnet.operator_tokens[ledger].clone()))
    };

    let (key, partition) = (format!("order-{:08x}", fastrand::u32(..)), String::from("hotel+rail"));
    let mut legs = Vec::new();
    for (ledger, pool) in [("rail", format!("Wien-Graz/{key}")), ("hotel", format!("Graz/Double/{key}"))] {
        let stock = Stock {
            key: key.clone(),
            ledger: ledger.into(),
            pool: Some(pool.clone()),
            pools: Vec::new(),
            units: "0-9".into(),
            partition: partition.clone(),
        };
        operator_of(ledger)?.send(Operation::Stock(stock)).await?;
        legs.push(Leg { ledger: ledger.into(), pools: vec![pool], count: Some(1), ..Leg::default() });
    }

    let feed = |cursor| Operation::Feed(Feed { partition: partition.clone(), cursor, ..Feed::default() });
    let statement = |name| {
        let (key, partition) = (format!("{name}-{key}"), partition.clone());
        Operation::Statement(DrawStatement { key, partition, ledger: "hotel".into(), account: None })
    };
    let cursor = client.send(feed(Some(Feed::NOW.into()))).await?.next;
    let opening = client.send(statement("opening")).await?;

    let booked = client.send(Operation::Book(Book { key: key.clone(), legs, ..Book::default() })).await?;
    ensure!(booked.status == Status::Committed, "not booked: {booked:?}");
    booked.holds.iter().for_each(|hold| println!("booked and verified: {} {:?}", hold.pool, hold.units));

    // A local read is fast, and still includes the booking, because the client carries its token.
    let read = Operation::ReadBooking(ReadBooking { booking: key.clone(), ..ReadBooking::default() });
    let seen = client.send(Request { consistency: Some(Consistency::Local), ..read.into() }).await?;
    println!("state: {:?}", seen.booking.context("the read failed")?.state);

    // The traveler takes seat 7, and keeps the room, which is leg 1. Paying takes longer than the hold's first minute.
    let seat =
        Leg { ledger: "rail".into(), pools: vec![format!("Wien-Graz/{key}")], units: Some(vec![7]), ..Leg::default() };
    let legs = vec![seat, Leg { ledger: "hotel".into(), keep: Some(1), ..Leg::default() }];
    let change = format!("change-{key}");
    let book = Book {
        key: change.clone(),
        replaces: Some(key.as_str().into()),
        hold_ms: Some(60_000),
        legs,
        ..Book::default()
    };
    let changed = client.send(Operation::Book(book)).await?;
    ensure!(changed.status == Status::Committed, "not changed: {changed:?}");
    let extend = ExtendHold {
        key: format!("wait-{key}"),
        partition: partition.clone(),
        booking: change.clone(),
        hold_ms: 600_000,
    };
    let longer = client.send(Operation::Extend(extend)).await?;
    ensure!(longer.expires_ms > changed.expires_ms, "not extended: {longer:?}");
    let confirm =
        Amend { key: format!("pay-{key}"), partition: partition.clone(), booking: change.clone(), legs: None };
    client.send(Operation::Confirm(confirm)).await?;

    // The railway moves its own leg to seat 9.
    let amend = AmendLeg {
        key: format!("reseat-{key}"),
        ledger: "rail".into(),
        partition: partition.clone(),
        account: "marketplace".into(),
        booking: change.clone(),
        to: Some(Destination {
            pools: vec![format!("Wien-Graz/{key}")],
            units: Some(vec![9]),
            ..Destination::default()
        }),
        reason: "broken seat".into(),
        ..AmendLeg::default()
    };
    let amended = operator_of("rail")?.send(Operation::Amend(amend)).await?;
    ensure!(amended.status == Status::Committed, "not reseated: {amended:?}");

    let cancelled = client
        .send(Operation::Cancel(Amend {
            key: format!("undo-{key}"),
            partition: partition.clone(),
            booking: change,
            legs: None,
        }))
        .await?;
    println!("cancelled: {:?}", cancelled.effect.context("the cancellation failed")?);

    // The hotel can bill from its own feed, which adds up to the same statements.
    let closing = client.send(statement("closing")).await?;
    let mut reckoning = Reckoning::new(&closing, Some(&opening))?.of_own_feed(true);
    client.send(feed(cursor)).await?.changes.iter().flatten().for_each(|change| reckoning.add(change));
    reckoning.finish()?;

    // The hotel also sells its suites elsewhere, so it sends a count of them. One that comes late changes nothing.
    let (hotel, ledger, pools) = (operator_of("hotel")?, String::from("hotel"), vec![format!("Graz/Suite/{key}")]);
    let rules = PoolRules { shared: true, ..PoolRules::default() }.into();
    let share = SetRules {
        key: format!("share-{key}"),
        ledger: ledger.clone(),
        pools: pools.clone(),
        rules,
        merge: false,
        create: true,
    };
    hotel.send(Operation::SetRules(share)).await?;
    for (units, version, status) in [(1, 8, Status::Committed), (5, 7, Status::Refused)] {
        let (key, ledger, pools) = (format!("{version}-{key}"), ledger.clone(), pools.clone());
        let count = SetCapacity { key, ledger, pools, units: Some(units), lift: false, version };
        let counted = hotel.send(Operation::SetCapacity(count)).await?;
        ensure!(counted.status == status, "not counted by its version: {counted:?}");
    }
    Ok(())
}
