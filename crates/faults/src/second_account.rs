//! A second account, which the ledgers admit during the run, with a gateway of its own that no fault hits.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use serde_json::json;

use crate::cluster::{Cluster, chimera};
use crate::keys::{Key, configure, read_config};
use crate::probes;
use crate::session::Session;
use crate::target::{Endpoint, Target};

pub struct SecondAccount {
    pub session: Arc<Session>,
    _gateway: tokio::process::Child,
}

impl SecondAccount {
    pub async fn start(host: &Session, cluster: &Cluster, rng: &mut Rng) -> Result<Self> {
        let account = format!("second-{}", host.run_id);
        let dir = std::path::absolute(cluster.dir.join(&account))?;
        let key = Key::generate("account", &account, &dir).await?;
        for ledger in host.ledgers() {
            let op = json!({"op": "admit_account", "ledger": ledger, "account": account, "identities": [key.identity]});
            probes::decree(host, op, rng).await?;
        }
        let (_, mut config) =
            read_config(cluster.localnet.manifest()?.gateways.first().context("there is no gateway")?)?;
        let address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?.to_string();
        config.retain(|name, _| name != "operator_keys");
        configure(&mut config, None, "traveler_key", &key.path)?;
        configure(&mut config, None, "account_key", &key.path)?;
        configure(&mut config, Some("node"), "key", &Key::generate("gateway", &account, &dir).await?.path)?;
        configure(&mut config, Some("node"), "data_dir", "data")?;
        configure(&mut config, Some("api"), "account", &account)?;
        configure(&mut config, Some("api"), "listen", &address)?;
        let path = dir.join("gateway.toml");
        fs::write(&path, config.to_string())?;
        let log = File::create(dir.join("gateway.log"))?;
        let mut gateway =
            chimera()?.args(["gateway", "--config"]).arg(path).stdout(log.try_clone()?).stderr(log).spawn()?;

        let endpoint = Endpoint { name: account.clone(), ..Endpoint::at(&format!("http://{address}")) };
        // If the gateway dies, another program may get its port, so no load may go there.
        let started = probes::wait_for("the second account's gateway", async || match gateway.try_wait() {
            Ok(None) => host.status(&endpoint).await.ok().filter(|status| status["ready"] == true).map(|_| true),
            _ => Some(false),
        });
        ensure!(started.await?, "the second account's gateway died: see its log in {}", dir.display());
        let target = Target { gateways: vec![endpoint], validators: Vec::new(), ..Target::clone(&host.target()) };
        Ok(Self { session: host.beside(&account, target), _gateway: gateway })
    }
}
