//! Checking as few of the batches' signatures as will do.

use std::collections::BTreeSet;

use chimera_ops::wire::Command;
use chimera_ops::{Author, Batch};
use chimera_types::{Hash, Identity, Network, PartitionId, Rules, Scheme, Signature};

use crate::local::opened::Opened;

const REMEMBERED_MAX: usize = 2_048;

/// So many take about 0.4 ms, which is worth a thread.
const CLAIMS_PER_THREAD_MIN: usize = 32;
const THREADS_MAX: usize = 8;

pub type Claim = (Identity, Hash, Signature);

/// Those of a batch that has been decoded.
pub fn offer_claims<'a>(
    place: (&'a Network, PartitionId),
    batch: &'a Batch,
    commands: &'a [Command],
) -> impl Iterator<Item = Claim> {
    let account = if let Author::Account(name) = &batch.head.author { &name[..] } else { "" };
    commands.iter().flat_map(move |command| command.offer_claims(place, account))
}

/// Checks many side by side, since each costs several times as much as its booking. Under ZIP 215 the verdict doesn't depend
/// on how they are split.
pub fn are_signed(scheme: Scheme, claims: &[Claim]) -> bool {
    let threads = (claims.len() / CLAIMS_PER_THREAD_MIN).min(THREADS_MAX);
    if threads < 2 {
        return scheme.all_signed(claims);
    }
    std::thread::scope(|scope| {
        let start = |part| (part, std::thread::Builder::new().spawn_scoped(scope, move || scheme.all_signed(part)));
        Vec::from_iter(claims.chunks(claims.len().div_ceil(threads)).map(start)).into_iter().all(
            |started| match started {
                (_, Ok(thread)) => thread.join().expect("checking a signature doesn't panic"),
                (part, Err(_)) => scheme.all_signed(part),
            },
        )
    })
}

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

    /// Whether the batch and its offers have been found good.
    pub fn has_checked(&self, batch: &Batch) -> bool {
        self.is_known(&batch.claim())
    }

    pub fn check(&mut self, scheme: Scheme, batch: &Batch, offers: impl Iterator<Item = Claim>) -> bool {
        let claim @ (signer, digest, signature) = batch.claim();
        if !(self.is_known(&claim)
            || (scheme.signed(&signer, &digest, &signature) && are_signed(scheme, &Vec::from_iter(offers))))
        {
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
