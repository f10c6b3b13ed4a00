//! A wide-area network on one machine that carries real IP packets, so the kernel's TCP and UDP meet its faults.
//!
//! Each host is a network namespace with one TUN device, and this program forwards between those. It needs root.

mod host;
mod link;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tun_rs::SyncDevice;

use crate::host::{HOSTS_MAX, Host, MTU};
use crate::link::{Faults, Uplink};

const UDP: u8 = 17;

/// Runs a command beside hosts 1, 2, and so on. Host N has the address 198.18.0.N, and `ip netns exec $TESTBED-N` enters it.
#[derive(Parser)]
struct Args {
    /// The region of each host
    #[arg(long, value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// CSV with the milliseconds between regions
    #[arg(long, default_value = "reference/round-trips-ms.csv")]
    round_trips: PathBuf,
    #[command(flatten)]
    faults: Faults,
    /// Drops every UDP packet, as a firewall might
    #[arg(long)]
    block_udp: bool,
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

/// A packet, and when it arrives.
type Flight = (Instant, Vec<u8>);

fn main() -> Result<ExitCode> {
    let args = Args::parse();
    ensure!(args.hosts.len() <= HOSTS_MAX, "there can be at most {HOSTS_MAX} hosts");
    let prefix = format!("testbed-{}", std::process::id());
    let hosts = (1..=args.hosts.len()).map(|number| Host::create(&prefix, number)).collect::<Result<Vec<_>>>()?;
    let (inboxes, arrivals): (Vec<_>, Vec<_>) = hosts.iter().map(|_| channel()).unzip();
    let trips = read_round_trips(&args).with_context(|| format!("cannot read {}", args.round_trips.display()))?;
    for ((host, region), arrivals) in hosts.iter().zip(&args.hosts).zip(arrivals) {
        let way = |to: &String| {
            let trip = trips.get(&(region.clone(), to.clone()));
            Ok((*trip.with_context(|| format!("no round trip from {region} to {to}"))? / 2, region != to))
        };
        let uplink = Uplink::new(args.faults, args.hosts.iter().map(way).collect::<Result<_>>()?);
        let (reader, writer, inboxes) = (host.device(), host.device(), inboxes.clone());
        std::thread::spawn(move || forward(&reader, uplink, &inboxes, args.block_udp));
        std::thread::spawn(move || deliver(&writer, &arrivals));
    }
    let status = Command::new(&args.command[0]).args(&args.command[1..]).env("TESTBED", prefix).status()?;
    Ok(if status.success() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn read_round_trips(args: &Args) -> Result<BTreeMap<(String, String), Duration>> {
    let mut reader = csv::Reader::from_path(&args.round_trips)?;
    let (regions, mut trips) = (reader.headers()?.clone(), BTreeMap::new());
    for row in reader.records() {
        let row = row?;
        for (to, ms) in regions.iter().zip(&row).skip(1) {
            trips.insert((row[0].into(), to.into()), Duration::from_millis(ms.parse()?));
        }
    }
    Ok(trips)
}

fn forward(device: &Arc<SyncDevice>, mut uplink: Uplink, inboxes: &[Sender<Flight>], block_udp: bool) {
    let mut buffer = [0; MTU];
    while let Ok(length) = device.recv(&mut buffer) {
        let packet = &buffer[..length];
        let to = host::addressee(packet).filter(|&to| to < inboxes.len() && !(block_udp && packet[9] == UDP));
        if let Some((to, arrival)) = to.and_then(|to| Some((to, uplink.carry(to, length, Instant::now())?))) {
            let _ = inboxes[to].send((arrival, packet.to_vec()));
        }
    }
}

fn deliver(device: &Arc<SyncDevice>, arrivals: &Receiver<Flight>) {
    let mut flights = BinaryHeap::<Reverse<Flight>>::new();
    loop {
        let wait = flights.peek().map_or(Duration::MAX, |Reverse((due, _))| *due - Instant::now());
        match arrivals.recv_timeout(wait) {
            Ok(flight) => flights.push(Reverse(flight)),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        while let Some(Reverse((_, packet))) = flights.peek().filter(|Reverse((due, _))| *due <= Instant::now()) {
            // A host that can't take it loses it.
            let _ = device.send(packet);
            flights.pop();
        }
    }
}
