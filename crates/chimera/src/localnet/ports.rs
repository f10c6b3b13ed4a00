//! Loopback ports that stay free while their process is down.

use std::hash::{BuildHasher, RandomState};
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::RangeInclusive;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

const LOWEST_PORT: u16 = 10_000;
/// Another loopback address than the one that validators take their datagrams on.
const LEASES: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const RELEASE_WAIT_MAX: Duration = Duration::from_secs(5);
const RELEASE_POLL: Duration = Duration::from_millis(20);
/// Linux's default.
const EPHEMERAL_DEFAULT: RangeInclusive<u16> = 32_768..=u16::MAX;

/// Hands out ports from outside the ephemeral range, where no outgoing connection can take them.
pub struct Ports {
    candidates: std::vec::IntoIter<u16>,
    /// Other localnets skip a port while a UDP socket has its number, even if nothing listens on it yet.
    leases: Vec<UdpSocket>,
}

impl Ports {
    pub fn new() -> Ports {
        let ephemeral = ephemeral_range().unwrap_or(EPHEMERAL_DEFAULT);
        let (mut outside, inside): (Vec<u16>, Vec<u16>) =
            (LOWEST_PORT..=u16::MAX).partition(|port| !ephemeral.contains(port));
        let start = RandomState::new().hash_one(()) as usize % outside.len().max(1);
        outside.rotate_left(start);
        // Some machines make every port ephemeral, and a small risk is better than no localnet.
        outside.extend(inside);
        Ports { candidates: outside.into_iter(), leases: Vec::new() }
    }

    pub fn take(&mut self) -> Result<SocketAddr> {
        loop {
            let port = self.candidates.next().context("no loopback port is free")?;
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
            if self.lease(address).is_ok() {
                return Ok(address);
            }
        }
    }

    /// Takes a particular port, as when a localnet resumes. A process that was just killed may hold it a moment longer.
    pub fn reclaim(&mut self, address: SocketAddr) -> std::io::Result<()> {
        let deadline = Instant::now() + RELEASE_WAIT_MAX;
        loop {
            match self.lease(address) {
                Err(error) if error.kind() == ErrorKind::AddrInUse && Instant::now() < deadline => sleep(RELEASE_POLL),
                outcome => return outcome,
            }
        }
    }

    fn lease(&mut self, address: SocketAddr) -> std::io::Result<()> {
        let lease = UdpSocket::bind((LEASES, address.port()))?;
        UdpSocket::bind(address)?;
        TcpListener::bind(address)?;
        self.leases.push(lease);
        Ok(())
    }
}

fn ephemeral_range() -> Option<RangeInclusive<u16>> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (low, high) = text.trim().split_once(char::is_whitespace)?;
    Some(low.parse().ok()?..=high.trim().parse().ok()?)
}
