//! How each of the generator's clients reaches the network.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chimera_client::{Config, ReadTokens};
use chimera_harness::{Endpoint, Target};
use chimera_localnet::Localnet;
use chimera_types::Network;

use crate::args::TargetArgs;
pub use crate::source::Route;

const ACCOUNT_WAIT_MAX: Duration = Duration::from_secs(3);

pub struct Routes {
    pub localnet: Option<Localnet>,
    pub regions: Vec<String>,
    target: Target,
    /// By region. A region's clients share their read tokens, and all regions share the blocks that were verified.
    configs: Vec<Config>,
}

impl Routes {
    pub fn new(args: &TargetArgs, patience: Duration) -> Result<Routes> {
        let localnet = args.dir.as_deref().map(Localnet::open).transpose()?;
        let target = match localnet.as_ref().map(Localnet::manifest).transpose()? {
            Some(manifest) => {
                let gateways = manifest.gateways.iter().chain(&manifest.other_gateways).map(Endpoint::from).collect();
                Target { gateways, ..Target::from(&manifest) }
            }
            None => remote(args)?,
        };
        let shared = Config { patience, ..target.config()? };
        let regions = BTreeSet::from_iter(target.gateways.iter().map(|gateway| gateway.region.clone()));
        ensure!(!regions.is_empty(), "the network has no gateway");

        // A key means nothing at another marketplace's gateway, so a region's clients keep to those of their own.
        let accounts = accounts_of(&target)?;
        let known: BTreeSet<_> = accounts.iter().flatten().collect();
        let gateways: Vec<_> = target.gateways.iter().zip(&accounts).collect();
        let config = |region: &String| {
            let mut local = gateways.iter().filter(|(gateway, _)| gateway.region == *region);
            let token = local.clone().find_map(|(gateway, _)| gateway.token.as_ref()).unwrap_or(&target.token);
            let account =
                local.find_map(|(_, account)| account.as_ref()).or(known.first().copied().filter(|_| known.len() == 1));
            ensure!(account.is_some() || known.is_empty(), "no gateway in {region} says whose it is");
            let own = gateways.iter().filter(|(_, theirs)| known.len() <= 1 || theirs.as_ref() == account);
            Ok(Config {
                gateways: nearest_first(shared.verifier.network(), region, own.map(|(gateway, _)| *gateway)),
                token: token.clone(),
                account: account.cloned(),
                read_tokens: Arc::new(ReadTokens::new(shared.verifier.network().clone())),
                ..shared.clone()
            })
        };
        let configs = regions.iter().map(config).collect::<Result<_>>()?;
        Ok(Routes { localnet, regions: regions.into_iter().collect(), target, configs })
    }

    pub fn account(&self, region: usize) -> Option<&str> {
        self.configs[region].account.as_deref()
    }

    pub fn accounts(&self) -> BTreeSet<&str> {
        (0..self.regions.len()).filter_map(|region| self.account(region)).collect()
    }

    pub fn network(&self) -> &Arc<Network> {
        self.configs[0].verifier.network()
    }

    pub fn config(&self, region: usize, route: &Route) -> Result<Config> {
        let mut config = self.configs[region].clone();
        match route {
            Route::Gateways => {}
            Route::Flood => config.patience = Duration::ZERO,
            Route::HotelValidators => {
                config.token = self.target.token.clone();
                let of_hotel = self.target.validators.iter().filter(|validator| validator.serves("hotel"));
                config.gateways = nearest_first(self.network(), &self.regions[region], of_hotel);
                ensure!(!config.gateways.is_empty(), "--validator-reads needs --dir");
            }
            Route::Operator(ledger) => {
                let token = self.target.operator_tokens.get(ledger);
                config.token = token.with_context(|| format!("there is no operator token for {ledger:?}"))?.clone();
                let own: Vec<_> = self.target.gateways_of(ledger).cloned().collect();
                if !own.is_empty() {
                    config.gateways = own;
                }
            }
        }
        Ok(config)
    }
}

fn remote(args: &TargetArgs) -> Result<Target> {
    let token =
        |region: &String| args.region_tokens.iter().find(|(of, _)| of == region).map(|(_, token)| token.clone());
    let gateway = |(region, url): &(String, String)| Endpoint {
        region: region.clone(),
        token: token(region),
        ..Endpoint::at(url)
    };
    Ok(Target {
        genesis: args.genesis.clone().context("give --dir or --genesis")?,
        ca: args.ca.clone(),
        token: args.token.clone().context("give --token")?,
        operator_tokens: args.operator_tokens.iter().cloned().collect(),
        gateways: args.gateways.iter().map(gateway).collect(),
        operator_gateways: args.operator_gateways.clone(),
        validators: Vec::new(),
    })
}

/// The account of each gateway that answers.
fn accounts_of(target: &Target) -> Result<Vec<Option<String>>> {
    let connections = target.connections()?;
    let asked = target.gateways.iter().map(async |gateway| {
        let token = gateway.token.as_ref().unwrap_or(&target.token);
        let body = connections.get(&gateway.url, "/v1/me", token, ACCOUNT_WAIT_MAX).await.ok()?;
        Some(serde_json::from_slice::<serde_json::Value>(&body).ok()?["account"].as_str()?.to_owned())
    });
    Ok(runtime()?.block_on(futures_util::future::join_all(asked)))
}

pub fn runtime() -> Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

fn nearest_first<'a>(network: &Network, from: &str, servers: impl Iterator<Item = &'a Endpoint>) -> Vec<String> {
    let mut servers: Vec<_> = servers.collect();
    servers.sort_by_key(|to| (to.region != from, network.round_trip_ms(from, &to.region).unwrap_or(u32::MAX)));
    servers.into_iter().map(|server| server.url.clone()).collect()
}
