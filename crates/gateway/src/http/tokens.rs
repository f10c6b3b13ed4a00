//! Bearer tokens, and what each one allows.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use chimera_types::{Hash, LedgerId, Network};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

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
}

/// What a token allows. One token may be listed under several roles.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Roles {
    pub account: bool,
    pub operator_of: Vec<LedgerId>,
}

/// A token's digest. Digests have one length, so comparing them tells nothing of a token's.
#[derive(Clone, Copy)]
pub struct Credential(Hash);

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
    /// Each token, with the ledger that it operates, or `None` for the account.
    grants: Vec<(Credential, Option<LedgerId>)>,
}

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

impl Loaded {
    fn roles(&self, credential: &Credential) -> Option<Roles> {
        let mut roles = Roles::default();
        for (_, ledger) in self.grants.iter().filter(|(known, _)| known.0.0.ct_eq(&credential.0.0).into()) {
            roles.account |= ledger.is_none();
            roles.operator_of.extend(ledger);
        }
        (roles != Roles::default()).then_some(roles)
    }
}

impl Keyring {
    pub fn open(path: &Path, shared: Arc<Shared>) -> anyhow::Result<Keyring> {
        let network = shared.network();
        let stamp = Stamp::of(path, &network);
        let loaded = Loaded { at: Instant::now(), stamp, grants: read_grants(path, &network)? };
        Ok(Keyring { path: path.to_owned(), shared, loaded: Mutex::new(loaded) })
    }

    /// The roles of a token, if it has any. A new token is good as soon as it is in the file.
    pub fn roles(&self, credential: &Credential) -> Option<Roles> {
        let recent = Some(self.loaded.lock()).filter(|loaded| loaded.at.elapsed() < RELOAD_AFTER);
        if let Some(roles) = recent.and_then(|loaded| loaded.roles(credential)) {
            return Some(roles);
        }
        // Anybody can send an unknown token, so that costs no more than a look at the file, outside the lock.
        let stamp = Stamp::of(&self.path, &self.shared.network());
        let mut loaded = self.loaded.lock();
        if loaded.stamp != stamp || loaded.at.elapsed() >= RELOAD_AFTER {
            (loaded.at, loaded.stamp) = (Instant::now(), stamp);
            match read_grants(&self.path, &self.shared.network()) {
                Ok(grants) => loaded.grants = grants,
                Err(error) => tracing::warn!("keeping the tokens in force: {error:#}"),
            }
        }
        loaded.roles(credential)
    }
}

fn read_grants(path: &Path, network: &Network) -> anyhow::Result<Vec<(Credential, Option<LedgerId>)>> {
    let read = || {
        let file = std::fs::File::open(path)?;
        chimera_node::check_private(&file)?;
        // The parser's own message quotes the file, and so the tokens.
        let tokens: Tokens = toml::from_str(&std::io::read_to_string(file)?)
            .map_err(|_| anyhow!("it must be TOML with a list `account` and a table `operators` of lists"))?;
        let mut grants: Vec<_> = tokens.account.iter().map(|token| (token, None)).collect();
        for (name, tokens) in &tokens.operators {
            let ledger = network.ledger_named(name).with_context(|| format!("there is no ledger {name:?}"))?;
            grants.extend(tokens.iter().map(|token| (token, Some(ledger))));
        }
        let sound = |token: &str| token.len() >= TOKEN_BYTES_MIN && token.bytes().all(|byte| byte.is_ascii_graphic());
        ensure!(
            grants.iter().all(|(token, _)| sound(token)),
            "a token is at least {TOKEN_BYTES_MIN} printable ASCII characters, with no spaces"
        );
        Ok(grants.into_iter().map(|(token, ledger)| (Credential::of(token), ledger)).collect())
    };
    read().with_context(|| format!("the tokens file {}", path.display()))
}
