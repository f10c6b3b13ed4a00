//! The decisions that a validator's replicas have lately learned. An import that names one of them needs no further pairing.
//!
//! A decision counts only for the ledger, the domain and the very set that signed it, so it says no more than a true proof would.
//! A set's number is not enough: retired keys can give a replica that lags another set under that number. The table is only a
//! cache, and whatever it lacks is checked by its signature. `models/imports.py` shows what else must not stand in for a proof.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use chimera_types::{Hash, Kind, LedgerId, Proof, Quorum, Sets, ValidatorSet};

use crate::local::import::Unchecked;

/// Once the newer of two generations has so many digests, the older is dropped. That is some seconds of a very busy host.
const GENERATION_MAX: usize = 1 << 15;

/// All of a process's inventories share one.
#[derive(Clone, Default)]
pub struct Decisions(Arc<Mutex<[BTreeSet<Hash>; 2]>>);

/// The block's hash covers its partition.
fn of_block(domain: Hash, set: &ValidatorSet, block: Hash) -> Hash {
    Hash::of("chimera/6/decided", &(domain, set.hash(), block))
}

fn of_quorum(decided: Hash, quorum: &Quorum) -> Hash {
    Hash::of("chimera/6/decided-by", &(decided, quorum))
}

impl Decisions {
    fn generations(&self) -> MutexGuard<'_, [BTreeSet<Hash>; 2]> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Takes a replica's own proof of a block. That replica must have verified its quorums, under these sets.
    pub fn note(&self, ledger: LedgerId, proof: &Proof, sets: &Sets) {
        let Some(set) = proof.header.draft.link(ledger).and_then(|link| sets.get(link.set)) else { return };
        let block = proof.header.hash();
        let is_on_chain = |quorum: &Quorum| {
            let parent = |hash: &Hash| {
                let header = proof.descendants.iter().find(|header| header.hash() == *hash)?;
                Some(header.draft.link(ledger)?.parent)
            };
            std::iter::successors(Some(quorum.statement.block), parent).any(|hash| hash == block)
        };
        let decides = |quorum: &&Quorum| {
            quorum.statement.kind == Kind::TwoA
                && quorum.statement.ballot.sets.contains(&set.id)
                && sets.weigh(quorum).is_ok_and(|ledgers| ledgers.contains(&ledger))
                && is_on_chain(quorum)
        };
        let decided = of_block(sets.network().domain(sets.partition()), &set, block);
        let digests = proof.quorums.iter().filter(decides).flat_map(|quorum| [decided, of_quorum(decided, quorum)]);
        self.add(&Vec::from_iter(digests));
    }

    /// A quorum of the set has cast a 2a on the block. That will do for a voter, but a leader still needs a proof.
    pub(crate) fn note_unproven(&self, domain: Hash, set: &ValidatorSet, block: Hash) {
        self.add(&[of_block(domain, set, block)]);
    }

    fn add(&self, digests: &[Hash]) {
        let [newer, older] = &mut *self.generations();
        if newer.len() >= GENERATION_MAX {
            *older = std::mem::take(newer);
        }
        newer.extend(digests);
    }

    fn has(&self, digest: Hash) -> bool {
        self.generations().iter().any(|generation| generation.contains(&digest))
    }

    /// Whether the import's block is decided, whatever its proof is worth.
    pub(crate) fn has_block_of(&self, Unchecked { domain, set, quorum, .. }: &Unchecked) -> bool {
        self.has(of_block(*domain, set, quorum.statement.block))
    }

    /// Whether its proof is one that was verified here, and so convinces those who lack the block too.
    pub(crate) fn has_proof_of(&self, Unchecked { domain, set, quorum, .. }: &Unchecked) -> bool {
        self.has(of_quorum(of_block(*domain, set, quorum.statement.block), quorum))
    }
}
