//! Verifies certificates at a pairing for each block, and follows each partition's validator sets.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};

use chimera_ops::{Operation, Outcome, ProvenBlock, SetHistory, VerifyError};
use chimera_types::{Hash, Network, PartitionId, Proof, ProofError, Sets};
use smallvec::SmallVec;

use crate::lock;

const PROOFS_REMEMBERED_MAX: usize = 8_192;

struct Verified {
    block: ProvenBlock,
    proof: Arc<Proof>,
}

/// A block can have several proofs: one for each ledger that decided it alone, and one with overlap assurance.
#[derive(Default)]
struct Remembered {
    by_block: HashMap<Hash, SmallVec<[Arc<Verified>; 2]>>,
    oldest_first: VecDeque<Hash>,
}

impl Remembered {
    fn insert(&mut self, verified: Arc<Verified>) {
        self.oldest_first.push_back(verified.block.hash());
        self.by_block.entry(verified.block.hash()).or_default().push(verified);
        if self.oldest_first.len() > PROOFS_REMEMBERED_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.by_block.remove(&oldest);
        }
    }
}

pub struct Verifier {
    network: Arc<Network>,
    /// By partition. Pairings run on a clone of the `Arc`, outside the lock.
    sets: Vec<Mutex<Arc<Sets>>>,
    remembered: Mutex<Remembered>,
}

impl Verifier {
    pub fn new(network: Arc<Network>) -> Verifier {
        let sets = network.partitions().map(|id| Mutex::new(Arc::new(Sets::new(network.clone(), id)))).collect();
        Verifier { network, sets, remembered: Mutex::default() }
    }

    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Panics on a partition that is not of this network.
    pub fn sets(&self, partition: PartitionId) -> Arc<Sets> {
        lock(&self.sets[usize::from(partition)]).clone()
    }

    /// Verifies the handovers that are new, and keeps them up to the first that fails.
    pub fn adopt(&self, handovers: &SetHistory) -> Result<(), ProofError> {
        for (name, history) in &handovers.partitions {
            let partition = self.network.partition_named(name).ok_or(ProofError::Malformed)?;
            let mut sets = lock(&self.sets[usize::from(partition)]);
            history.iter().try_for_each(|handover| Arc::make_mut(&mut sets).adopt(handover).map(drop))?;
        }
        Ok(())
    }

    /// Checks that the certificate proves this outcome, and that it answers `op`.
    ///
    /// A block that is already proven needs no second proof. The certificate is then given the one that was verified,
    /// so that it passes offline too.
    pub fn verify(&self, outcome: &mut Outcome, op: Option<&Operation>) -> Result<(), VerifyError> {
        let certificate = outcome.certificate.as_ref().ok_or(VerifyError::Missing)?;
        let mut known = lock(&self.remembered).by_block.get(&certificate.block).cloned().unwrap_or_default();
        if let Some(proof) = &certificate.proof
            && !known.iter().any(|verified| verified.block.proven().full || verified.proof == *proof)
        {
            known.push(self.prove(proof)?);
        }
        let mut problem = VerifyError::Missing;
        for verified in known.iter().rev() {
            match verified.block.check(outcome, op) {
                Ok(()) => {
                    outcome
                        .certificate
                        .iter_mut()
                        .for_each(|certificate| certificate.proof = Some(verified.proof.clone()));
                    return Ok(());
                }
                Err(error) => problem = error,
            }
        }
        Err(problem)
    }

    fn prove(&self, proof: &Arc<Proof>) -> Result<Arc<Verified>, ProofError> {
        let sets = self.sets.get(usize::from(proof.header.draft.partition)).ok_or(ProofError::Malformed)?;
        let sets = lock(sets).clone();
        let verified = Arc::new(Verified { block: ProvenBlock::verify(proof, &sets)?, proof: proof.clone() });
        lock(&self.remembered).insert(verified.clone());
        Ok(verified)
    }
}
