//! Checking as few of the batches' signatures as will do.

use std::collections::BTreeSet;

use chimera_ops::Batch;
use chimera_types::{Hash, Identity, Rules, Scheme, Signature};

use crate::local::opened::Opened;

const REMEMBERED_MAX: usize = 2_048;

type Claim = (Identity, Hash, Signature);

/// The latest signatures that admission found good, so that a leader checks each only once.
#[derive(Default)]
pub struct Signatures {
    recent: BTreeSet<(Hash, Signature)>,
    older: BTreeSet<(Hash, Signature)>,
}

impl Signatures {
    /// A batch's digest covers its signer.
    fn is_known(&self, &(_, digest, signature): &Claim) -> bool {
        self.recent.contains(&(digest, signature)) || self.older.contains(&(digest, signature))
    }

    pub fn check(&mut self, scheme: Scheme, batch: &Batch) -> bool {
        let claim @ (signer, digest, signature) = batch.claim();
        if !(self.is_known(&claim) || scheme.signed(&signer, &digest, &signature)) {
            return false;
        }
        self.remember(claim);
        true
    }

    pub fn remember(&mut self, (_, digest, signature): Claim) {
        if self.recent.len() >= REMEMBERED_MAX / 2 {
            self.older = std::mem::take(&mut self.recent);
        }
        self.recent.insert((digest, signature));
    }

    /// Checks, all at once, the signatures of the batches that no later batch of the same signer vouches for.
    pub fn check_block(&self, scheme: Scheme, rules: Rules, entries: &[Opened], hashes: &[Hash]) -> Result<(), String> {
        let (mut vouched, mut claims) = (BTreeSet::new(), Vec::new());
        for (entry, &hash) in entries.iter().zip(hashes).rev() {
            let Opened::Batch(batch) = entry else { continue };
            let name = if rules.links_signatures() { hash } else { batch.digest() };
            if !vouched.contains(&(name, batch.head.signer)) {
                claims.extend(Some(batch.claim()).filter(|claim| !self.is_known(claim)));
            }
            vouched.insert((batch.head.previous, batch.head.signer));
        }
        if scheme.all_signed(&claims) { Ok(()) } else { Err("a batch has a bad signature".into()) }
    }
}
