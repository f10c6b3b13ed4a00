//! Measures the transport's CPU for each message and the error of injected delay, on the traffic of an aggregator.
//!
//! `votes MEMBERS ROUND_TRIP_MS BLOCK_BYTES`: an aggregator sends a block to every member 50 times a second, for five
//! seconds, and each member answers with a vote. Members' round trips are spread from one to two times the given one.

use std::error::Error;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use bytes::Bytes;
use chimera_net::{Conditions, Endpoint, Event, Process, Settings, Transport, Trunk};
use chimera_types::{Hash, Identity, PartitionId, Secret};
use rustix::time::{ClockId, clock_gettime};

const BLOCKS: u32 = 250;
const WARM_UP_BLOCKS: u32 = 50;
const INTERVAL: Duration = Duration::from_millis(20);
const VOTE_BYTES: usize = 200;

fn secret(number: u8) -> Secret {
    Secret::from_seed([number; 32])
}

fn clock(id: ClockId) -> Duration {
    clock_gettime(id).try_into().unwrap_or_default()
}

fn stamped(size: usize) -> Bytes {
    let mut frame = (clock(ClockId::Monotonic).as_nanos() as u64).to_le_bytes().to_vec();
    frame.resize(size, 0);
    frame.into()
}

fn age(frame: &[u8]) -> Duration {
    clock(ClockId::Monotonic) - Duration::from_nanos(u64::from_le_bytes(std::array::from_fn(|i| frame[i])))
}

fn member(mut endpoint: Endpoint) -> std::io::Result<()> {
    let mut events = Vec::new();
    loop {
        endpoint.poll(None, &mut events)?;
        for event in events.drain(..) {
            if let Event::Frame(aggregator, _) = event {
                endpoint.send(aggregator, stamped(VOTE_BYTES));
            }
        }
    }
}

/// Returns how late each vote was, in microseconds.
fn lead(aggregator: &mut Endpoint, members: &[(Identity, f64)], blocks: u32, size: usize) -> std::io::Result<Vec<f64>> {
    let (start, mut events, mut late_us) = (Instant::now(), Vec::new(), Vec::new());
    for number in 1..=blocks {
        let block = stamped(size);
        members.iter().for_each(|(member, _)| aggregator.send(*member, block.clone()));
        while let Some(left) = (INTERVAL * number).checked_sub(start.elapsed()) {
            aggregator.poll(Some(left), &mut events)?;
            for event in events.drain(..) {
                let Event::Frame(from, vote) = event else { continue };
                let round_trip_ms = members.iter().find(|(member, _)| *member == from).map_or(0.0, |(_, ms)| *ms);
                late_us.push(age(&vote).as_secs_f64() * 1e6 - round_trip_ms * 500.0);
            }
        }
    }
    Ok(late_us)
}

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |index| std::env::args().nth(index).ok_or("usage: votes MEMBERS ROUND_TRIP_MS BLOCK_BYTES");
    let (count, round_trip_ms, size): (u8, f64, usize) =
        (argument(1)?.parse()?, argument(2)?.parse()?, argument(3)?.parse()?);

    let (mut conditions, mut members) = (Conditions::default(), Vec::new());
    for number in 0..=count {
        let (name, ms) = (number.to_string(), round_trip_ms * (1.0 + f64::from(number) / f64::from(count)));
        conditions.round_trips_ms.entry("0".into()).or_default().insert(name.clone(), ms);
        conditions.round_trips_ms.entry(name.clone()).or_default().insert("0".into(), ms);
        conditions.processes.insert(secret(number).identity(), Process { region: name.clone(), name });
        members.extend((number > 0).then(|| (secret(number).identity(), ms)));
    }
    let file = tempfile::NamedTempFile::new()?;
    conditions.write(file.path())?;
    let settings =
        |number| Settings { conditions: Some(file.path().into()), ..Settings::new(Hash::ZERO, secret(number)) };

    let (mut aggregator, mut acceptors) =
        (Transport::new(settings(0))?.endpoint(Trunk::Own(PartitionId::listed(0)))?, Vec::new());
    for number in 1..=count {
        let (transport, listener) = (Transport::new(settings(number))?, TcpListener::bind("127.0.0.1:0")?);
        aggregator.know(secret(number).identity(), vec![listener.local_addr()?.to_string()]);
        let mut endpoint = transport.endpoint(Trunk::Own(PartitionId::listed(0)))?;
        endpoint.know(secret(0).identity(), Vec::new());
        acceptors.push(transport.listen(listener, |_| {})?);
        std::thread::spawn(|| member(endpoint));
    }

    lead(&mut aggregator, &members, WARM_UP_BLOCKS, size)?;
    let (cpu, waits) = (clock(ClockId::ProcessCPUTime), aggregator.traffic().waits);
    let mut late_us = lead(&mut aggregator, &members, BLOCKS, size)?;
    let (cpu, waits) = (clock(ClockId::ProcessCPUTime) - cpu, aggregator.traffic().waits - waits);
    late_us.sort_by(f64::total_cmp);
    let votes = late_us.len();
    println!(
        "{:.1} CPU-µs a message, both ends; {:.2} aggregator waits a vote; votes late by {:.0} / {:.0} / {:.0} µs (min / p50 / p99)",
        cpu.as_secs_f64() * 1e6 / (2 * votes) as f64,
        waits as f64 / votes as f64,
        late_us[0],
        late_us[votes / 2],
        late_us[votes * 99 / 100],
    );
    Ok(())
}
