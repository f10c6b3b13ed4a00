//! Changes to the account and to keys, under load. The history judges which writes may then go through.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use chimera_localnet::{GatewayEntry, Request};
use futures_util::future::try_join_all;
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::keys::{Key, configure, read_config};
use crate::load::{AMPLE, RESERVE, ample_booking, read_pool};
use crate::probes;
use crate::rounds::Scene;
use crate::session::Session;

/// A cap is this many units above what the base chain has booked for good, so that the load runs into it.
const HEADROOM: u64 = 20;

fn account_of(session: &Session) -> Result<&str> {
    session.account.as_deref().context("the genesis has more than one account")
}

pub async fn suspend(scene: &mut Scene<'_, '_>, ledger: &str) -> Result<()> {
    let session = scene.striker.session;
    let (account, mut rng) = (account_of(session)?, scene.rng.fork());
    let suspend = |is| json!({"op": "suspend_account", "ledger": ledger, "account": account, "suspended": is});
    let uncapped = json!({"op": "limit_account", "ledger": ledger, "account": account});
    probes::decree(session, suspend(true), &mut rng).await?;
    scene.endure(async { Ok(()) }).await?;
    let ample = probes::insist(session, &read_pool(ledger, ledger, &session.pool(AMPLE)), &mut rng).await?;
    let mut capped = uncapped.clone();
    capped["max_units"] = (ample["booked"].as_u64().unwrap_or_default() + HEADROOM).into();
    probes::decree(session, capped, &mut rng).await?;
    probes::decree(session, suspend(false), &mut rng).await?;
    scene.endure(async { Ok(()) }).await?;
    probes::decree(session, uncapped, &mut rng).await?;
    scene.undo().await
}

/// The keys with which a gateway signs for the account and for one ledger's operator.
struct Signers {
    account: Key,
    operator: Key,
}

/// Follows the steps of docs/accounts.md, but leaves one gateway behind until the old keys are out.
pub async fn rotate(scene: &mut Scene<'_, '_>, ledger: &str) -> Result<()> {
    let (session, cluster) = (scene.striker.session, scene.striker.cluster);
    let (gateways, account) = (cluster.localnet.manifest()?.gateways, account_of(session)?);
    let (laggard, others) =
        gateways.split_last().filter(|(_, others)| !others.is_empty()).context("too few gateways")?;
    let (_, config) = read_config(laggard)?;
    anyhow::ensure!(config.contains_key("operator_keys"), "this drill needs a localnet with one marketplace");
    let open =
        |role, path: Option<&toml::Value>| Key::open(role, Path::new(path.and_then(|p| p.as_str()).unwrap_or("")));
    let operator = open("operator", config.get("operator_keys").and_then(|keys| keys.get(ledger)))?;
    let old = Signers { account: open("account", config.get("account_key"))?, operator };
    let dir = cluster.dir.join(format!("keys-{}", session.fresh_key()));
    let operator = Key::generate("operator", ledger, &dir).await?;
    let new = Signers { account: Key::generate("account", account, &dir).await?, operator };
    gateways.iter().for_each(|gateway| old.note(session, gateway, ledger));

    accept(scene, ledger, [&old, &new].map(Signers::identities).into()).await?;
    for gateway in others {
        new.install(session, cluster, gateway, ledger).await?;
    }
    accept(scene, ledger, vec![new.identities()]).await?;
    scene.endure(is_shut_out(session, ledger, &laggard.name)).await?;
    new.install(session, cluster, laggard, ledger).await?;
    // A localnet that is resumed goes back to the keys of its genesis.
    let first = session.network.genesis().ledgers.iter().find(|own| own.name == ledger).context("no such ledger")?;
    accept(scene, ledger, vec![new.identities(), [json!(first.accounts.get(account)), json!(first.operator)]]).await?;
    scene.undo().await
}

/// Makes exactly these pairs of identities good for the account, in every ledger, and for the ledger's operator.
async fn accept(scene: &mut Scene<'_, '_>, ledger: &str, pairs: Vec<[Value; 2]>) -> Result<()> {
    let session = scene.striker.session;
    let (accounts, operators): (Vec<_>, Vec<_>) =
        pairs.into_iter().map(|[account, operator]| (account, operator)).unzip();
    let account = account_of(session)?;
    let admit = |ledger| json!({"op": "admit_account", "ledger": ledger, "account": account, "identities": accounts});
    let rotate = json!({"op": "rotate_operator", "ledger": ledger, "identities": operators});
    let decree = async |op, mut rng| probes::decree(session, op, &mut rng).await;
    try_join_all(session.ledgers().map(admit).chain([rotate]).map(|op| decree(op, scene.rng.fork()))).await.map(drop)
}

async fn is_shut_out(session: &Session, ledger: &str, name: &str) -> Result<()> {
    let target = session.target();
    let gateway = target.gateways.iter().find(|gateway| gateway.name == name).context("a gateway is gone")?;
    let withdraw = json!({"op": "withdraw", "key": session.fresh_key(), "ledger": ledger, "partition": ledger,
                          "pools": [session.pool(RESERVE)], "count": 1});
    for op in [ample_booking(session, ledger), withdraw] {
        let outcome = session.attempt(gateway, &op, "probe").await;
        ensure!(outcome["status"] != "committed", "{name} has a key that was rotated out, but {op} got {outcome}");
    }
    Ok(())
}

impl Signers {
    fn identities(&self) -> [Value; 2] {
        [json!(self.account.identity), json!(self.operator.identity)]
    }

    fn note(&self, session: &Session, gateway: &GatewayEntry, ledger: &str) {
        session.note_signer(&gateway.name, None, &self.account.identity);
        session.note_signer(&gateway.name, Some(ledger), &self.operator.identity);
    }

    /// Restarts a gateway on these keys.
    async fn install(&self, session: &Session, cluster: &Cluster, gateway: &GatewayEntry, ledger: &str) -> Result<()> {
        let (path, mut config) = read_config(gateway)?;
        let first = config.get("account_key").cloned().context("the gateway has no account")?;
        config.entry("traveler_key").or_insert(first);
        configure(&mut config, None, "account_key", &self.account.path)?;
        configure(&mut config, Some("operator_keys"), ledger, &self.operator.path)?;
        fs::write(path, config.to_string())?;
        cluster.ask([Request::Kill(gateway.name.clone())]).await?;
        self.note(session, gateway, ledger);
        cluster.ask([Request::Start(gateway.name.clone())]).await?;
        let endpoint = crate::target::Endpoint::at(&gateway.url);
        probes::wait_for("a gateway on new keys", async || session.get(&endpoint, "/readyz").await.ok()).await.map(drop)
    }
}
