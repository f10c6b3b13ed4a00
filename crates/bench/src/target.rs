//! The network under load, and how each of the generator's clients reaches it.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chimera_client::{Config, ReadTokens};
use chimera_localnet::Localnet;
use chimera_types::Network;

use crate::args::TargetArgs;
pub use crate::source::Route;

pub struct Target {
    pub localnet: Option<Localnet>,
    pub regions: Vec<String>,
    /// By region. A region's clients share their read tokens, and all regions share the blocks that were verified.
    configs: Vec<Config>,
    operator_tokens: BTreeMap<String, String>,
    operator_gateways: Vec<(String, String)>,
    /// Regions and URLs.
    hotel_validators: Vec<(String, String)>,
}

impl Target {
    pub fn new(args: &TargetArgs, patience: Duration) -> Result<Target> {
        let mut args = args.clone();
        let localnet = args.dir.as_deref().map(Localnet::open).transpose()?;
        let mut hotel_validators = Vec::new();
        if let Some(manifest) = localnet.as_ref().map(Localnet::manifest).transpose()? {
            args.gateways = manifest.gateways.into_iter().map(|gateway| (gateway.region, gateway.url)).collect();
            (args.genesis, args.token) = (Some(manifest.genesis), Some(manifest.token));
            args.operator_tokens = manifest.operator_tokens.into_iter().collect();
            let of_hotel = manifest.validators.into_iter().filter(|validator| validator.weights.contains_key("hotel"));
            hotel_validators = of_hotel.map(|validator| (validator.region, validator.url)).collect();
        }
        let genesis = args.genesis.context("give --dir or --genesis")?;
        let network = read_network(&genesis).with_context(|| format!("cannot read {}", genesis.display()))?;
        let read_ca = |path| std::fs::read(&path).with_context(|| format!("cannot read {path:?}"));
        let shared = Config {
            ca_pem: args.ca.map(read_ca).transpose()?,
            patience,
            ..Config::new(network.clone(), Vec::new(), args.token.context("give --token")?)
        };

        let mut regions: Vec<_> = args.gateways.iter().map(|(region, _)| region.clone()).collect();
        regions.sort();
        regions.dedup();
        ensure!(!regions.is_empty(), "the network has no gateway");
        let config = |region: &String| Config {
            gateways: nearest_first(&network, region, &args.gateways),
            read_tokens: Arc::new(ReadTokens::new(network.clone())),
            ..shared.clone()
        };
        Ok(Target {
            localnet,
            configs: regions.iter().map(config).collect(),
            regions,
            operator_tokens: args.operator_tokens.into_iter().collect(),
            operator_gateways: args.operator_gateways,
            hotel_validators,
        })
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
                ensure!(!self.hotel_validators.is_empty(), "--validator-reads needs --dir");
                config.gateways = nearest_first(self.network(), &self.regions[region], &self.hotel_validators);
            }
            Route::Operator(ledger) => {
                let token = self.operator_tokens.get(ledger);
                config.token = token.with_context(|| format!("there is no operator token for {ledger:?}"))?.clone();
                let own = self.operator_gateways.iter().filter(|(name, _)| name == ledger);
                let own: Vec<_> = own.map(|(_, url)| url.clone()).collect();
                if !own.is_empty() {
                    config.gateways = own;
                }
            }
        }
        Ok(config)
    }
}

fn read_network(path: &Path) -> Result<Arc<Network>> {
    Network::new(serde_json::from_slice(&std::fs::read(path)?)?).map_err(anyhow::Error::msg)
}

fn nearest_first(network: &Network, from: &str, servers: &[(String, String)]) -> Vec<String> {
    let mut servers: Vec<_> = servers.iter().collect();
    servers.sort_by_key(|(region, _)| (region != from, network.round_trip_ms(from, region).unwrap_or(u32::MAX)));
    servers.into_iter().map(|(_, url)| url.clone()).collect()
}
