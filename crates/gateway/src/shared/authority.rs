//! Whom a process acts for: the keys that it signs with, and the account whose bookings it shows.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use chimera_node::read_key;
use chimera_ops::wire::Command;
use chimera_ops::{Author, OpError, TravelerKey};
use chimera_types::{Hash, Identity, Ledger, LedgerId, Network, PartitionId, Secret};

use crate::config::{GatewayConfig, ValidatorConfig};

#[derive(Default)]
pub struct Authority {
    pub account: Option<String>,
    /// A validator has none.
    pub signers: Signers,
    pub travelers: Option<TravelerKey>,
}

/// Keys by operated ledger, and under `None` the account's. The list only grows, so looking one up takes no lock.
#[derive(Default)]
pub struct Signers(boxcar::Vec<(Option<LedgerId>, (Author, Secret))>);

impl Signers {
    pub fn iter(&self) -> impl Iterator<Item = (&Option<LedgerId>, &(Author, Secret))> {
        self.0.iter().map(|(_, (role, signer))| (role, signer))
    }

    pub fn get(&self, role: &Option<LedgerId>) -> Option<&(Author, Secret)> {
        self.iter().find(|(own, _)| *own == role).map(|(_, signer)| signer)
    }
}

impl Authority {
    #[cfg(test)]
    pub fn operating(ledger: LedgerId, secret: Secret) -> Authority {
        let authority = Authority::default();
        authority.signers.0.push((Some(ledger), (Author::Operator(ledger), secret)));
        authority
    }

    /// Checks a command as validators will, since one that they reject makes its whole batch invalid.
    pub fn vet(
        &self,
        command: &Command,
        (network, partition): (&Network, PartitionId),
        operator: Option<LedgerId>,
    ) -> Result<(), OpError> {
        if !command.body.is_valid(network, partition, operator) {
            return Err(OpError::invalid("op", "is beyond what a ledger accepts in one operation"));
        }
        let claims = command.offer_claims((network, partition), self.account.as_deref().unwrap_or_default());
        if !network.scheme().all_signed(&Vec::from_iter(claims)) {
            let problem = "an offer isn't signed for this account, key, leg, option and hold_ms";
            return Err(OpError::invalid("legs", problem));
        }
        Ok(())
    }

    pub fn is_gateway(&self) -> bool {
        !self.signers.0.is_empty()
    }

    /// An account's key is for every partition, and an operator's only for its ledger's. Each is shown to validators, so
    /// that an operator who has admitted a wrong key for the account can still undo that.
    pub fn keys_to_follow(&self, network: &Network) -> BTreeMap<PartitionId, Vec<(Author, Secret)>> {
        let keys = |partition| {
            let roles = network.ledgers_of(partition).iter().copied().map(Some).chain([None]);
            (partition, roles.filter_map(|role| self.signers.get(&role).cloned()).collect())
        };
        network.partitions().map(keys).collect()
    }

    pub fn of_validator(config: &ValidatorConfig, network: &Network) -> Authority {
        let names: BTreeSet<_> = network.genesis().ledgers.iter().flat_map(|ledger| ledger.accounts.keys()).collect();
        let only = names.first().filter(|_| names.len() == 1).map(|name| name.to_string());
        Authority { account: config.api.account.clone().or(only), ..Authority::default() }
    }

    /// Reads the operators' keys of the ledgers that aren't `known`. Partitions that are running can't take further keys.
    pub fn add_operators(&self, config: &GatewayConfig, network: &Network, known: &[Ledger]) -> Result<()> {
        for (name, path) in config.operator_keys.iter().filter(|(name, _)| !network.passed_over().contains(name)) {
            let ledger = network.ledger_named(name).with_context(|| format!("operator_keys: no ledger is {name:?}"))?;
            if known.iter().all(|other| other.name != *name) && self.signers.get(&Some(ledger)).is_none() {
                self.signers.0.push((Some(ledger), (Author::Operator(ledger), read_key(path)?)));
            }
        }
        Ok(())
    }

    pub fn of_gateway(config: &GatewayConfig, network: &Network) -> Result<Authority> {
        let mut authority = Authority::default();
        authority.add_operators(config, network, &[])?;
        let Some(account_key) = &config.account_key else { return Ok(authority) };
        let secret = read_key(account_key)?;
        let account = config.api.account.as_ref().or(account_of(&secret.identity(), network.ledgers()));
        let account = account.context("the genesis does not name the account key: set api.account to its account")?;
        // An added ledger names the key that the account had by then, which need not be its first.
        ensure!(
            account_of(&secret.identity(), &network.genesis().ledgers).is_some() || config.traveler_key.is_some(),
            "the account key is not the genesis's: set traveler_key to the file of the account's first key"
        );
        let seed = *read_key(config.traveler_key.as_ref().unwrap_or(account_key))?.seed();
        authority.travelers = Some(TravelerKey(Hash::of("chimera/1/traveler-key", &seed).0));
        authority.signers.0.push((None, (Author::Account(account.clone()), secret)));
        authority.account = Some(account.clone());
        Ok(authority)
    }
}

fn account_of<'a>(key: &Identity, ledgers: &'a [Ledger]) -> Option<&'a String> {
    ledgers.iter().flat_map(|ledger| &ledger.accounts).find(|(_, named)| *named == key).map(|(name, _)| name)
}

#[cfg(test)]
mod tests {
    use chimera_types::{Card, GENESIS_FORMAT, Genesis, SetId, Validator, ValidatorSet};

    use super::*;
    use crate::ApiConfig;

    #[test]
    fn a_key_that_only_an_added_ledger_names_does_not_pass_for_the_accounts_first() {
        let (dir, keys) = (tempfile::tempdir().unwrap(), [1, 2].map(|seed| Secret::from_seed([seed; 32])));
        let ledger = |name: &str, ledger: LedgerId| {
            let key = &keys[usize::from(ledger)];
            let validators = vec![Validator { card: Card::new(name.into(), "r".into(), "v:1".into(), key), weight: 1 }];
            let set =
                ValidatorSet { id: SetId { ledger, epoch: 0 }, validators, min_margin: 1, require_overlap: false };
            let accounts = [("market".into(), key.identity())].into();
            Ledger { name: name.into(), operator: key.identity(), accounts, set: set.into() }
        };
        let (ledgers, ferry, round_trips_ms) = (vec![ledger("hotel", 0)], ledger("ferry", 1), Default::default());
        let sets = vec![ledgers[0].set.clone()];
        let genesis =
            Genesis { format: GENESIS_FORMAT, name: "n".into(), ledgers, partitions: vec![vec![0]], round_trips_ms };
        let network = Network::new(genesis).unwrap();
        let network = network.with(network.propose(Vec::new(), Some(ferry), sets).into()).unwrap();

        let starts = keys.map(|key| {
            let path = dir.path().join(key.identity().to_string());
            chimera_node::write_key(&path, &key).unwrap();
            let node = chimera_node::Config::new(path.clone(), path.clone(), path.clone());
            let api = ApiConfig::new(([127, 0, 0, 1], 0).into(), path.clone());
            let (account_key, traveler_key, operator_keys) = (Some(path), None, Default::default());
            let config = GatewayConfig { account_key, traveler_key, operator_keys, node, api };
            Authority::of_gateway(&config, &network)
                .map(drop)
                .map_err(|error| error.to_string().contains("traveler_key"))
        });
        assert_eq!(starts, [Ok(()), Err(true)]);
    }
}
