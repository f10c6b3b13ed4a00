//! Spreads blocks from five gateways to 105 validators over TLS with WAN delay, and reports time, bytes and CPU.
//! Nothing is signed, proven or executed, which flatters the erasure code most.

mod schemes;

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use chimera_net::{Conditions, Endpoint, Event, Process, Settings, Transport};
use chimera_types::{Hash, Identity, Secret, encode};
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use schemes::{Assembly, Part, REGIONS, Scheme, VALIDATORS};

const ROUND_TRIPS: &str = include_str!("../../../reference/round-trips-ms.csv");
const INTERVAL: Duration = Duration::from_millis(50);
const WARM_UP_BLOCKS: u32 = 60;
const BLOCKS: u32 = 100;

#[derive(Parser)]
struct Args {
    scheme: Scheme,
    #[arg(default_value_t = 50_000)]
    block_bytes: usize,
}

/// A validator holds a whole block: its number, when, and the bytes that the validator has sent so far.
struct Held(usize, u32, Instant, u64);

fn secret(process: usize) -> Secret {
    Secret::from_seed([process as u8; 32])
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

fn conditions() -> Result<Conditions> {
    let rows: Vec<Vec<_>> = ROUND_TRIPS.lines().map(|line| line.split(',').collect()).collect();
    let mut conditions = Conditions::default();
    for row in &rows[1..] {
        for (to, ms) in rows[0].iter().zip(row).skip(1) {
            conditions.round_trips_ms.entry(row[0].into()).or_default().insert((*to).into(), ms.parse()?);
        }
    }
    for process in 0..VALIDATORS + REGIONS {
        let region = rows[0][1 + process % REGIONS].into();
        conditions.processes.insert(secret(process).identity(), Process { name: process.to_string(), region });
    }
    Ok(conditions)
}

fn send(endpoint: &mut Endpoint, identities: &[Identity], to: &[usize], block: u32, part: &Part) {
    let frame = Bytes::from(encode(&(block, part)));
    to.iter().for_each(|&peer| endpoint.send(identities[peer], frame.clone()));
}

fn validate(scheme: Scheme, me: usize, mut endpoint: Endpoint, all: &[Identity], held: &Sender<Held>) -> Result<()> {
    let (mut events, mut blocks) = (Vec::new(), BTreeMap::<u32, Assembly>::new());
    loop {
        endpoint.poll(None, &mut events)?;
        for event in events.drain(..) {
            let Event::Frame(_, frame) = event else { continue };
            let (block, part) = borsh::from_slice(&frame)?;
            let assembly = blocks.entry(block).or_default();
            let was_whole = assembly.whole;
            for (to, part) in assembly.receive(scheme, me, part)? {
                send(&mut endpoint, all, &to, block, &part);
            }
            if assembly.whole && !was_whole {
                held.send(Held(me, block, Instant::now(), endpoint.traffic().bytes_sent))?;
            }
        }
    }
}

fn main() -> Result<()> {
    let Args { scheme, block_bytes } = Args::parse();
    let file = tempfile::NamedTempFile::new()?;
    conditions()?.write(file.path())?;
    let identities: Vec<_> = (0..VALIDATORS + REGIONS).map(|process| secret(process).identity()).collect();
    let (mut endpoints, mut addresses, mut acceptors) = (Vec::new(), Vec::new(), Vec::new());
    for process in 0..identities.len() {
        let settings = Settings { conditions: Some(file.path().into()), ..Settings::new(Hash::ZERO, secret(process)) };
        let (transport, listener) = (Transport::new(settings)?, TcpListener::bind("127.0.0.1:0")?);
        addresses.push(listener.local_addr()?.to_string());
        endpoints.push(transport.endpoint(0)?);
        acceptors.push(transport.listen(listener, |_| {})?);
    }
    for endpoint in &mut endpoints {
        identities.iter().zip(&addresses).for_each(|(peer, address)| endpoint.know(*peer, vec![address.clone()]));
    }
    let (mut gateways, (sender, held)) = (endpoints.split_off(VALIDATORS), channel());
    for (me, endpoint) in endpoints.into_iter().enumerate() {
        let (identities, sender) = (identities.clone(), sender.clone());
        std::thread::spawn(move || validate(scheme, me, endpoint, &identities, &sender));
    }

    let (batch, start) = (Part::Batch(vec![7; block_bytes / REGIONS].into()), Instant::now());
    let (mut sent_at, mut cpu) = (Vec::new(), Duration::ZERO);
    for block in 0..WARM_UP_BLOCKS + BLOCKS {
        cpu = if block == WARM_UP_BLOCKS { cpu_time() } else { cpu };
        sent_at.push(Instant::now());
        gateways.iter_mut().for_each(|gateway| send(gateway, &identities, &scheme.first_receivers(), block, &batch));
        while start.elapsed() < INTERVAL * (block + 1) {
            gateways.iter_mut().try_for_each(|gateway| gateway.poll(Some(Duration::ZERO), &mut Vec::new()))?;
            std::thread::sleep(INTERVAL / 10);
        }
    }
    let cpu = cpu_time() - cpu;
    std::thread::sleep(Duration::from_secs(1));
    report(scheme, block_bytes, &sent_at, held.try_iter(), cpu);
    Ok(())
}

fn report(scheme: Scheme, block_bytes: usize, sent_at: &[Instant], held: impl Iterator<Item = Held>, cpu: Duration) {
    let (mut waits, mut sent) = (BTreeMap::<u32, Vec<Duration>>::new(), BTreeMap::new());
    for Held(validator, block, at, bytes) in held.filter(|held| held.1 >= WARM_UP_BLOCKS) {
        waits.entry(block).or_default().push(at - sent_at[block as usize]);
        sent.insert(validator, bytes);
    }
    let quorum = |waits: &mut Vec<Duration>| {
        waits.sort();
        waits.get(VALIDATORS * 2 / 3).copied()
    };
    let mut quorums: Vec<_> = waits.values_mut().filter_map(quorum).collect();
    quorums.sort();
    println!(
        "{scheme:?}: {} of {BLOCKS} blocks reached a quorum, in {:.1?} at the median and {:.1?} at worst; \
         the busiest validator sent {:.1} times the block; {:.1} CPU-ms a block",
        quorums.len(),
        quorums.get(quorums.len() / 2).copied().unwrap_or_default(),
        quorums.last().copied().unwrap_or_default(),
        sent.values().max().map_or(0.0, |&bytes| bytes as f64) / (sent_at.len() * block_bytes) as f64,
        cpu.as_secs_f64() * 1e3 / f64::from(BLOCKS),
    );
}
