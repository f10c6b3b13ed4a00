//! How each of the generator's clients reaches the network.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chimera_client::{Client, Config, Connections, ReadTokens};
use chimera_harness::{Endpoint, Target};
use chimera_localnet::Localnet;
use chimera_types::Network;

use crate::args::TargetArgs;
pub use crate::source::Route;

const ACCOUNT_WAIT_MAX: Duration = Duration::from_secs(3);
/// Setting up and auditing are not measured, and outlast a fault whatever patience the load has.
const UNMEASURED_PATIENCE: Duration = Duration::from_secs(60);

pub struct Routes {
    pub localnet: Option<Localnet>,
    pub regions: Vec<String>,
    /// One for each region, in their order, and then one for each further marketplace that has a gateway in a region.
    pub origins: Vec<Origin>,
    /// The processes whose blocks and messages are counted, each with its token, which may be empty.
    pub metered: Vec<(String, String)>,
    target: Target,
}

/// One marketplace's clients in one region. They share their read tokens, and all origins share the blocks that were verified.
pub struct Origin {
    pub region: String,
    /// Its number, in the order in which the gateways were given.
    pub marketplace: usize,
    config: Config,
}

impl Origin {
    pub fn account(&self) -> Option<&str> {
        self.config.account.as_deref()
    }
}

impl Routes {
    pub fn new(args: &TargetArgs, patience: Duration) -> Result<Routes> {
        let localnet = args.dir.as_deref().map(Localnet::open).transpose()?;
        let mut metrics_urls = Vec::from_iter(args.metrics.iter().map(|url| Endpoint::at(url).url));
        let target = match localnet.as_ref().map(Localnet::manifest).transpose()? {
            Some(manifest) => {
                let others = manifest.other_gateways.iter().chain(manifest.operator_gateways.values());
                metrics_urls.extend(manifest.gateways.iter().chain(others).map(|gateway| gateway.url.clone()));
                metrics_urls.extend(manifest.validators.iter().map(|validator| validator.url.clone()));
                let gateways = manifest.gateways.iter().chain(&manifest.other_gateways).map(Endpoint::from).collect();
                Target { gateways, ..Target::from(&manifest) }
            }
            None => remote(args)?,
        };
        let shared = Config { patience, ..target.config()? };
        let regions = BTreeSet::from_iter(target.gateways.iter().map(|gateway| gateway.region.clone()));
        ensure!(!regions.is_empty(), "the network has no gateway");

        let (regions, accounts) = (Vec::from_iter(regions), accounts_of(&target)?);
        let origins = origins(&target, &regions, &accounts, &shared)?;
        let with_token = |url: String| {
            let token = own_token(&target, &url).or(args.metrics_token.as_ref());
            (url, token.cloned().unwrap_or_default())
        };
        Ok(Routes { localnet, regions, origins, metered: metrics_urls.into_iter().map(with_token).collect(), target })
    }

    pub fn has_rivals(&self) -> bool {
        self.origins.iter().any(|origin| origin.marketplace > 0)
    }

    pub fn connections(&self) -> Result<Connections> {
        self.target.connections()
    }

    pub fn unmeasured_client(&self, route: &Route) -> Result<Client> {
        Ok(Client::new(Config { patience: UNMEASURED_PATIENCE, ..self.config(0, route)? })?)
    }

    pub fn network(&self) -> &Arc<Network> {
        self.origins[0].config.verifier.network()
    }

    pub fn config(&self, origin: usize, route: &Route) -> Result<Config> {
        let mut config = self.origins[origin].config.clone();
        match route {
            Route::Gateways | Route::Crowd => {}
            Route::Flood => config.patience = Duration::ZERO,
            Route::HotelValidators => {
                config.token = self.target.token.clone();
                let of_hotel = self.target.validators.iter().filter(|validator| validator.serves("hotel"));
                config.gateways = nearest_first(self.network(), &self.origins[origin].region, of_hotel);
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

/// A token goes only to the gateways that it was given for, since another party may run the others.
fn own_token<'a>(target: &'a Target, url: &str) -> Option<&'a String> {
    let gateway = target.gateways.iter().find(|gateway| gateway.url == url);
    gateway.map(|gateway| gateway.token.as_ref().unwrap_or(&target.token)).or_else(|| {
        let (ledger, _) = target.operator_gateways.iter().find(|(_, own)| Endpoint::at(own).url == url)?;
        target.operator_tokens.get(ledger)
    })
}

/// `accounts` has that of each gateway that answers.
fn origins(target: &Target, regions: &[String], accounts: &[Option<String>], shared: &Config) -> Result<Vec<Origin>> {
    let (gateways, mut seen) = (Vec::from_iter(target.gateways.iter().zip(accounts)), BTreeSet::new());
    let known = Vec::from_iter(accounts.iter().flatten().filter(|&account| seen.insert(account)));
    // A key means nothing at another marketplace's gateway, so clients keep to those of their own.
    let origin = |&(gateway, account): &(&Endpoint, &Option<String>)| {
        let (region, account) =
            (&gateway.region, account.as_ref().or(known.first().copied().filter(|_| known.len() == 1)));
        ensure!(account.is_some() || known.is_empty(), "no gateway in {region} says whose it is");
        let own = gateways.iter().filter(|(_, theirs)| known.len() <= 1 || theirs.as_ref() == account);
        let config = Config {
            gateways: nearest_first(shared.verifier.network(), region, own.map(|(gateway, _)| *gateway)),
            token: gateway.token.as_ref().unwrap_or(&target.token).clone(),
            account: account.cloned(),
            read_tokens: Arc::new(ReadTokens::new(shared.verifier.network().clone())),
            ..shared.clone()
        };
        let marketplace = known.iter().position(|&known| Some(known) == account).unwrap_or(0);
        Ok(Origin { region: region.clone(), marketplace, config })
    };
    let first_in = |region: &String| {
        let local = gateways.iter().filter(|(gateway, _)| gateway.region == *region);
        local.min_by_key(|(_, account)| account.is_none()).expect("each region is a gateway's")
    };
    let (answering, mut seen) = (gateways.iter().filter(|(_, account)| account.is_some()), BTreeSet::new());
    let all = regions.iter().map(first_in).chain(answering);
    all.filter(|(gateway, account)| seen.insert((&gateway.region, *account))).map(origin).collect()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_gateway_is_sent_its_own_token_and_no_other_process_any_of_those() {
        let target = Target {
            genesis: "none".into(),
            ca: None,
            token: "ours".into(),
            operator_tokens: [("hotel".into(), "hotel's".into())].into(),
            gateways: vec![Endpoint::at("a"), Endpoint { token: Some("theirs".into()), ..Endpoint::at("b") }],
            operator_gateways: vec![("hotel".into(), "c/".into())],
            validators: Vec::new(),
        };
        let tokens = ["a", "b", "c", "d"].map(|url| own_token(&target, url).map(String::as_str));
        assert_eq!(tokens, [Some("ours"), Some("theirs"), Some("hotel's"), None]);
    }
}
