//! A network namespace with one TUN device.

use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tun_rs::{DeviceBuilder, SyncDevice};

pub const MTU: usize = 1_500;
pub const HOSTS_MAX: usize = 254;
/// From the range that RFC 2544 sets aside for benchmarks.
const SUBNET: [u8; 3] = [198, 18, 0];

/// Dropping this removes the namespace.
pub struct Host {
    namespace: String,
    device: Arc<SyncDevice>,
}

impl Host {
    pub fn create(prefix: &str, number: usize) -> Result<Host> {
        let name = format!("tb{}x{number}", std::process::id());
        let device = DeviceBuilder::new().name(&name).build_sync().context("cannot make a TUN device; run as root")?;
        let host = Host { namespace: format!("{prefix}-{number}"), device: Arc::new(device) };
        let (namespace, [a, b, c]) = (&host.namespace, SUBNET);
        ip(&format!("netns add {namespace}"))?;
        ip(&format!("link set {name} netns {namespace} mtu {MTU} txqueuelen 10000"))?;
        ip(&format!("-n {namespace} address add {a}.{b}.{c}.{number}/24 dev {name}"))?;
        ip(&format!("-n {namespace} link set {name} up"))?;
        ip(&format!("-n {namespace} link set lo up"))?;
        Ok(host)
    }

    pub fn device(&self) -> Arc<SyncDevice> {
        self.device.clone()
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        let _ = ip(&format!("netns delete {}", self.namespace));
    }
}

/// The index, from 0, of the host that an IPv4 packet is for.
pub fn addressee(packet: &[u8]) -> Option<usize> {
    let (&last, subnet) = packet.get(16..20).filter(|_| packet[0] >> 4 == 4)?.split_last()?;
    usize::from(last).checked_sub(1).filter(|_| subnet == SUBNET)
}

fn ip(arguments: &str) -> Result<()> {
    let status = Command::new("ip").args(arguments.split(' ')).status().context("cannot run ip; install iproute2")?;
    ensure!(status.success(), "`ip {arguments}` failed");
    Ok(())
}
