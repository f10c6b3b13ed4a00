//! Where the clients send their requests.

use std::collections::BTreeMap;

use chimera_localnet::Manifest;
use serde_json::Value;

#[derive(Clone, Debug)]
pub struct Endpoint {
    pub name: String,
    pub url: String,
    /// A validator's ledgers. `None` for a process that is asked about every partition.
    pub ledgers: Option<Vec<String>>,
}

impl Endpoint {
    pub fn at(url: &str) -> Self {
        Self { name: url.into(), url: url.trim_end_matches('/').into(), ledgers: None }
    }

    pub fn serves(&self, partition: &str) -> bool {
        self.ledgers.as_ref().is_none_or(|own| ledgers_of(partition).any(|ledger| own.iter().any(|o| o == ledger)))
    }
}

#[derive(Clone)]
pub struct Target {
    pub token: String,
    pub operator_tokens: BTreeMap<String, String>,
    pub gateways: Vec<Endpoint>,
    pub validators: Vec<Endpoint>,
    /// The validators that the current fault hits, which get more than their share of reads.
    pub victims: Vec<String>,
}

impl From<&Manifest> for Target {
    fn from(manifest: &Manifest) -> Self {
        let endpoint = |name: &str, url: &str, ledgers| Endpoint { name: name.into(), ledgers, ..Endpoint::at(url) };
        let members = manifest.validators.iter().filter(|validator| !validator.weights.is_empty());
        Self {
            token: manifest.token.clone(),
            operator_tokens: manifest.operator_tokens.clone(),
            gateways: manifest.gateways.iter().map(|gateway| endpoint(&gateway.name, &gateway.url, None)).collect(),
            validators: members.map(|v| endpoint(&v.name, &v.url, Some(v.weights.keys().cloned().collect()))).collect(),
            victims: Vec::new(),
        }
    }
}

impl Target {
    pub fn any_gateway(&self, rng: &mut fastrand::Rng) -> Endpoint {
        self.gateways[rng.usize(..self.gateways.len())].clone()
    }

    /// A validator of the partition, or now and then a gateway.
    pub fn any_reader(&self, partition: &str, rng: &mut fastrand::Rng) -> Endpoint {
        let kind = rng.u8(..4);
        let serving = self.validators.iter().filter(|validator| kind > 0 && validator.serves(partition));
        let (hit, spared): (Vec<_>, Vec<_>) = serving.partition(|validator| self.victims.contains(&validator.name));
        let among = if kind == 1 && !hit.is_empty() { hit } else { [hit, spared].concat() };
        rng.choice(among).cloned().unwrap_or_else(|| self.any_gateway(rng))
    }
}

/// The entry of that name in one of a status's lists.
pub fn named<'a>(list: &'a Value, name: &str) -> &'a Value {
    entries(list).find(|entry| entry["name"] == name).unwrap_or(&Value::Null)
}

pub fn entries(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

pub fn ledgers_of(partition: &str) -> impl Iterator<Item = &str> {
    partition.split('+')
}
