//! Bearer tokens, and what each one allows.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use chimera_types::{Hash, LedgerId, Network};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use toml::de::{DeTable, DeValue};

use super::limited::{Limited, Limits};
use crate::shared::Shared;

pub const TOKEN_BYTES_MIN: usize = 16;
/// The file is read again when a request finds it this old, so an idle process does nothing.
const RELOAD_AFTER: Duration = Duration::from_secs(1);

/// The tokens file. To rotate a token, add the new one, move the clients over, and remove the old one.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tokens {
    /// These book, cancel and read.
    pub account: Vec<String>,
    /// By ledger name. These run that ledger's own business, and read.
    pub operators: BTreeMap<String, Vec<String>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub limited: Vec<Limited>,
}

impl Tokens {
    pub fn parse(text: &str) -> anyhow::Result<Tokens> {
        // The parser's own message quotes the file, and so the tokens.
        toml::from_str(text)
            .map_err(|_| anyhow!("it must be TOML with a list `account`, a table `operators` of lists, and any `limited` tokens as documented"))
    }

    /// Whether a process would take these.
    pub fn check(&self) -> anyhow::Result<()> {
        let sound =
            |token: &String| token.len() >= TOKEN_BYTES_MIN && token.bytes().all(|byte| byte.is_ascii_graphic());
        let limited = || self.limited.iter().map(|limited| &limited.token);
        let all = || self.operators.values().flatten().chain(&self.account).chain(limited());
        ensure!(
            limited().all(|own| all().filter(|&token| token == own).count() == 1),
            "a limited token is listed twice"
        );
        ensure!(all().all(sound), "a token is at least {TOKEN_BYTES_MIN} printable ASCII characters, with no spaces");
        Ok(())
    }
}

/// What a token allows. One token may be listed under several roles.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Roles {
    pub account: bool,
    pub operator_of: Vec<LedgerId>,
    pub limits: Option<Arc<Limits>>,
}

impl Roles {
    pub fn include(&self, others: &Roles) -> bool {
        (self.limits.is_none() || self.limits == others.limits)
            && self.account >= others.account
            && others.operator_of.iter().all(|ledger| self.operator_of.contains(ledger))
    }
}

/// A token's digest. Digests have one length, so comparing them tells nothing of a token's.
#[derive(Clone, Copy)]
pub struct Credential(Hash);

impl PartialEq for Credential {
    fn eq(&self, other: &Credential) -> bool {
        self.0.0.ct_eq(&other.0.0).into()
    }
}

impl Credential {
    pub fn of(token: &str) -> Credential {
        Credential(Hash::of("chimera/1/bearer", token))
    }
}

/// The tokens in force, which follow the file.
pub struct Keyring {
    path: PathBuf,
    shared: Arc<Shared>,
    loaded: Mutex<Loaded>,
}

struct Loaded {
    at: Instant,
    stamp: Stamp,
    grants: Vec<Grant>,
}

/// A token, with the ledger that it operates, or `None` for the account.
type Grant = (Credential, Option<LedgerId>, Option<Arc<Limits>>);

/// Tells cheaply whether reading the file again may give other grants. It may name a ledger that has yet to be added.
#[derive(PartialEq, Eq)]
struct Stamp {
    inode_size_and_ctime: Option<(u64, u64, i64, i64)>,
    ledgers: usize,
}

impl Stamp {
    fn of(path: &Path, network: &Network) -> Stamp {
        let file = std::fs::metadata(path).ok().map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec()));
        Stamp { inode_size_and_ctime: file, ledgers: network.ledgers().len() }
    }
}

impl Keyring {
    pub fn open(path: &Path, shared: Arc<Shared>) -> anyhow::Result<Keyring> {
        let network = shared.network();
        let stamp = Stamp::of(path, &network);
        let listing = Listing::read(path).with_context(|| describe(path))?;
        let tokens = listing.tokens().with_context(|| describe(path))?;
        warn_of_unknown_ledgers(&tokens, &network);
        let loaded = Loaded { at: Instant::now(), stamp, grants: grants(&tokens, &network) };
        Ok(Keyring { path: path.to_owned(), shared, loaded: Mutex::new(loaded) })
    }

    /// The roles of a token, if it has any. A new token is good as soon as it is in the file.
    pub fn roles(&self, credential: &Credential) -> Option<Roles> {
        let recent = Some(self.loaded.lock()).filter(|loaded| loaded.at.elapsed() < RELOAD_AFTER);
        if let Some(roles) = recent.and_then(|loaded| loaded.roles(credential)) {
            return Some(roles);
        }
        // Anybody can send an unknown token, so that costs no more than a look at the file, outside the lock.
        let network = self.shared.network();
        let stamp = Stamp::of(&self.path, &network);
        let mut loaded = self.loaded.lock();
        if (loaded.stamp != stamp || loaded.at.elapsed() >= RELOAD_AFTER)
            && let Err(error) = loaded.reload(&self.path, stamp, &network)
        {
            tracing::warn!(
                "accepting only earlier tokens that are known to be listed: {}: {error:#}",
                describe(&self.path)
            );
        }
        loaded.roles(credential)
    }
}

impl Loaded {
    fn roles(&self, credential: &Credential) -> Option<Roles> {
        let mut roles = Roles::default();
        for (_, ledger, limits) in self.grants.iter().filter(|(known, ..)| known == credential) {
            roles.account |= ledger.is_none();
            roles.operator_of.extend(ledger);
            roles.limits.clone_from(limits);
        }
        (roles != Roles::default()).then_some(roles)
    }

    /// A faulty file grants nothing new, and a token stays in force only on evidence that the file still lists it.
    fn reload(&mut self, path: &Path, stamp: Stamp, network: &Network) -> anyhow::Result<()> {
        let has_changed = self.stamp != stamp;
        (self.at, self.stamp) = (Instant::now(), stamp);
        let listing = Listing::read(path).inspect_err(|_| self.grants.retain(|_| !has_changed))?;
        let tokens = listing.tokens().inspect_err(|_| {
            let (listed, words) = (grants(&listing.legible_tokens(), network), listing.words_if_broken());
            let holders = Vec::from_iter(self.grants.iter().map(|(token, ..)| *token));
            // A token that appears as often as before has lost none of its roles.
            let count = |among: &[Credential], token: &Credential| among.iter().filter(|&word| word == token).count();
            self.grants.retain(|grant| listed.contains(grant) || count(&words, &grant.0) >= count(&holders, &grant.0));
        })?;
        if has_changed {
            warn_of_unknown_ledgers(&tokens, network);
        }
        self.grants = grants(&tokens, network);
        Ok(())
    }
}

/// A tokens file as it was read.
struct Listing {
    file: File,
    text: String,
}

impl Listing {
    fn read(path: &Path) -> std::io::Result<Listing> {
        let (mut file, mut bytes) = (File::open(path)?, Vec::new());
        file.read_to_end(&mut bytes)?;
        Ok(Listing { file, text: String::from_utf8_lossy(&bytes).into() })
    }

    fn tokens(&self) -> anyhow::Result<Tokens> {
        chimera_node::check_private(&self.file)?;
        let tokens = Tokens::parse(&self.text)?;
        tokens.check().map(|()| tokens)
    }

    /// The words outside what may be meant as comments, if it isn't TOML. One slip can hide whole tables from a parser.
    fn words_if_broken(&self) -> Vec<Credential> {
        let lines = if DeTable::parse(&self.text).is_err() { self.text.lines() } else { "".lines() };
        let kept = lines.filter_map(|line| line.split(['#', ';']).next()?.split("//").next());
        kept.flat_map(|line| line.split(['"', '\'', ',', '[', ']', ' '])).map(Credential::of).collect()
    }

    /// What can be made out of a file that has mistakes.
    fn legible_tokens(&self) -> Tokens {
        let table = DeTable::parse_recoverable(&self.text).0.into_inner();
        let list = |value: &DeValue| {
            let items = value.as_array().into_iter().flatten();
            Vec::from_iter(items.filter_map(|item| item.get_ref().as_str().map(String::from)))
        };
        let operators = table.get("operators").and_then(|value| value.get_ref().as_table()).into_iter().flatten();
        #[derive(Default, Deserialize)]
        struct Part {
            limited: Vec<Limited>,
        }
        Tokens {
            limited: toml::from_str::<Part>(&self.text).unwrap_or_default().limited,
            account: table.get("account").map(|value| list(value.get_ref())).unwrap_or_default(),
            operators: operators.map(|(name, value)| (name.get_ref().to_string(), list(value.get_ref()))).collect(),
        }
    }
}

/// The tokens of a ledger that the network lacks grant nothing until it is added.
fn grants(tokens: &Tokens, network: &Network) -> Vec<Grant> {
    let operators = tokens.operators.iter().filter_map(|(name, list)| Some((Some(network.ledger_named(name)?), list)));
    let lists = operators.chain([(None, &tokens.account)]);
    let limited = tokens.limited.iter().filter_map(|own| {
        let ledger = own.operator.as_ref().map_or(Some(None), |name| network.ledger_named(name).map(Some))?;
        Some((Credential::of(&own.token), ledger, Some(own.limits().into())))
    });
    lists
        .flat_map(|(ledger, list)| list.iter().map(move |token| (Credential::of(token), ledger, None)))
        .chain(limited)
        .collect()
}

fn warn_of_unknown_ledgers(tokens: &Tokens, network: &Network) {
    let limited = tokens.limited.iter().flat_map(|own| &own.operator);
    for name in tokens.operators.keys().chain(limited).filter(|name| network.ledger_named(name).is_none()) {
        tracing::warn!(
            "the tokens file names {name:?}, which is no ledger of this network, so those tokens allow nothing"
        );
    }
}

fn describe(path: &Path) -> String {
    format!("the tokens file {}", path.display())
}
