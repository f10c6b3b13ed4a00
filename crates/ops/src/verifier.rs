//! The offline verifier: a block's proof costs a pairing, and each of its outcomes a few hashes.

use std::sync::Arc;

use chimera_types::{Hash, Height, Network, PartitionId, Proof, ProofError, Proven, Sets, merkle};

use crate::codec::Var;
use crate::wire::{Key, PoolDigest};
use crate::*;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error("the outcome has no certificate, or the certificate has no proof")]
    Missing,
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("the ledgers that decided the block are too few for the assurance that the outcome claims")]
    Assurance,
    #[error("the certificate does not prove this outcome: {0}")]
    Outcome(&'static str),
    #[error("the certificate is for another operation")]
    Operation,
}

/// Checks that the certificate proves exactly this outcome, and if `op` is given, that it answers that operation.
///
/// `sets` are those of the outcome's partition. Whose operation it was is proven too: see [`Certificate::author`].
pub fn verify(outcome: &Outcome, op: Option<&Operation>, sets: &Sets) -> Result<(), VerifyError> {
    let proof = outcome.certificate.as_ref().and_then(|certificate| certificate.proof.as_ref());
    ProvenBlock::verify(proof.ok_or(VerifyError::Missing)?, sets)?.check(outcome, op)
}

/// A block whose proof was verified.
#[derive(Debug, Clone)]
pub struct ProvenBlock {
    network: Arc<Network>,
    partition: PartitionId,
    height: Height,
    hash: Hash,
    root: Hash,
    leaves: u32,
    proven: Proven,
}

impl ProvenBlock {
    pub fn verify(proof: &Proof, sets: &Sets) -> Result<ProvenBlock, ProofError> {
        Ok(ProvenBlock {
            proven: proof.verify(sets)?,
            network: sets.network().clone(),
            partition: sets.partition(),
            height: proof.header.draft.height,
            hash: proof.header.hash(),
            root: proof.header.results.outcomes,
            leaves: proof.header.results.outcome_count,
        })
    }

    /// Equals [`Certificate::block`] in the block's certificates.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn proven(&self) -> &Proven {
        &self.proven
    }

    /// Like [`verify`], with this block in place of the certificate's own proof.
    pub fn check(&self, outcome: &Outcome, op: Option<&Operation>) -> Result<(), VerifyError> {
        let certificate = outcome.certificate.as_ref().ok_or(VerifyError::Missing)?;
        let leaf = self.leaf(outcome, certificate).map_err(VerifyError::Outcome)?;
        let mut bytes = Vec::with_capacity(512);
        leaf.write(&mut bytes);
        if merkle::climb(merkle::leaf(&bytes), certificate.position, self.leaves, &certificate.path) != Some(self.root)
        {
            return Err(VerifyError::Outcome("the block has no such leaf"));
        }
        let assured = match (leaf.author.operator(), outcome.assurance.unwrap_or_default()) {
            (Some(ledger), _) => self.proven.decided_by.contains(&ledger),
            (None, Assurance::Full) => self.proven.full,
            (None, Assurance::Overlap) => self.proven.full || self.proven.overlap,
        };
        if !assured {
            return Err(VerifyError::Assurance);
        }
        let answers = |op: &Operation| {
            let operator = leaf.author.operator().map(|ledger| self.network.ledger(ledger).name.as_str());
            let same =
                |command: wire::Command| command.key == leaf.key && command.body.digest(&mut bytes) == leaf.operation;
            op.partition(&self.network) == Ok(self.partition)
                && op.operator() == operator
                && op.compile(&self.network, certificate.salt).is_ok_and(same)
        };
        if op.is_none_or(answers) { Ok(()) } else { Err(VerifyError::Operation) }
    }

    /// The leaf that the outcome claims. Every field goes into it, or is checked here.
    fn leaf(&self, outcome: &Outcome, certificate: &Certificate) -> Result<Leaf, &'static str> {
        let Outcome { key, partition, status, reason, leg, effect, holds, expires_ms, moved, pages, epoch, .. } =
            outcome;
        let Certificate { format, block, author, operation, sent, .. } = certificate;
        let require = |holds: bool, problem| if holds { Ok(()) } else { Err(problem) };
        require(*format == CERTIFICATE_FORMAT, "the certificate's format is unknown")?;
        require(*block == self.hash, "the proof is of another block")?;
        require(partition.as_deref() == Some(self.network.partition_name(self.partition)), "the partition differs")?;
        require(*status == if reason.is_some() { Status::Refused } else { Status::Committed }, "the status differs")?;
        require(*reason != Some(Reason::KeyReused) && is_plain_write(outcome), "it has fields that can't be proven")?;

        let (height, index) = outcome.height.zip(outcome.index).ok_or("it has no height and index")?;
        let place = Place { partition: self.partition, ledger: author.operator(), height };
        require(height <= self.height && place.fits(&self.network), "its place is not in this block's past")?;
        let names_place = |token: &Token| token.places(&self.network).is_ok_and(|places| places[0] == place);
        require(outcome.token.as_ref().is_none_or(names_place), "the token names another block")?;

        let business = Business { moved: moved.clone(), pages: *pages, epoch: *epoch, sent: sent.clone() };
        let business = (author.operator().is_some() || business != Business::default()).then(|| Box::new(business));
        Ok(Leaf {
            author: author.clone(),
            key: key.as_deref().and_then(Key::new).ok_or("it has no valid key")?,
            operation: *operation,
            height: Var(height),
            index: Var(index.into()),
            verdict: Verdict { reason: *reason, leg: *leg, effect: *effect, expires_ms: *expires_ms, business },
            holds: holds.iter().map(|hold| self.held(hold)).collect::<Option<_>>().ok_or("a hold is malformed")?,
        })
    }

    fn held(&self, hold: &Hold) -> Option<Held<PoolDigest>> {
        let ledger = self.network.ledger_named(&hold.ledger)?;
        let units = hold.units.is_sorted_by(|a, b| a < b).then(|| hold.units.iter().copied().collect())?;
        Some(Held { leg: hold.leg, ledger, pool: PoolDigest::of(&hold.pool), units })
    }
}

fn is_plain_write(outcome: &Outcome) -> bool {
    matches!(
        outcome,
        Outcome {
            error: None,
            free: None,
            booked: None,
            pending: None,
            booking: None,
            pools: None,
            changes: None,
            moves: None,
            next: None,
            more: None,
            ..
        }
    )
}
