//! The papers that one source has for one partition, before anybody has checked them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::wire::Body;
use chimera_ops::{Operation, Outcome, Salt, claimed_leaf};
use chimera_types::{Hash, Header, Height, LedgerId, Manifest, Network, Proof, Quorum, SetId, Sets};

use crate::channels::heads::Heads;
use crate::evidence::earlier::EarlierLosses;

/// How far a kept chain needs no evidence.
#[derive(Clone, Default)]
pub struct Whole {
    /// Above this height a block may be lost, to this recovery or an earlier one.
    pub height: Height,
    /// Whether the chain still knows how many pools it had there. If not, the evidence must number them itself.
    pub knows_pools: bool,
    pub(super) earlier: EarlierLosses,
}

impl Whole {
    /// Whether that holds on this block's chain too, which may have parted from the kept one anywhere.
    pub(super) fn holds_for(&self, header: &Header) -> bool {
        self.earlier.lost_from(header) != Some(0)
    }
}

/// A certificate's leaf, and its way to the root of its block.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct PlacedLeaf {
    pub bytes: Vec<u8>,
    pub position: u32,
    pub path: Vec<Hash>,
}

/// What a source has of one block.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Exhibit {
    pub header: Header,
    pub quorums: Vec<Quorum>,
    pub leaves: Vec<PlacedLeaf>,
    /// Before rules 4 with the heads of the channels, since the header has one hash of both.
    pub extract: Option<(Heads, Bytes)>,
}

/// What ties a gateway's share of a snapshot to the validators' signatures.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Endorsement {
    pub manifest: Arc<Manifest>,
    pub quorum: Quorum,
    pub guide: Bytes,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Dossier {
    pub(super) blocks: BTreeMap<Hash, Exhibit>,
    /// Each with the pieces that name its pools, and those of the shares that have lost records.
    pub(super) snapshots: Vec<(Endorsement, Vec<Bytes>)>,
    /// A leaf has only digests of its pools and of its operation. These may be what was hashed.
    pub(super) pools: BTreeSet<String>,
    pub(super) operations: Vec<Body>,
    /// The digests of operations that name a traveler, and so aren't worth guessing.
    #[borsh(skip)]
    pub(super) salted: BTreeSet<Hash>,
}

impl Dossier {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty() && self.snapshots.is_empty()
    }

    /// The earliest of a ledger's sets that has signed any of these blocks.
    pub fn first_signer(&self, sets: &Sets, ledger: LedgerId) -> Option<SetId> {
        let quorums = self.blocks.values().flat_map(|exhibit| &exhibit.quorums);
        let own = |quorum: &Quorum| quorum.statement.ballot.sets.iter().copied().find(|id| id.ledger == ledger);
        let mut quorums = Vec::from_iter(quorums.filter_map(|quorum| Some((own(quorum)?, quorum))));
        quorums.sort_by_key(|&(set, _)| set);
        quorums.into_iter().find_map(|(set, quorum)| sets.verify(quorum).ok()?.contains(&ledger).then_some(set))
    }

    pub(super) fn exhibit(&mut self, header: &Header) -> &mut Exhibit {
        let new = || Exhibit { header: header.clone(), quorums: Vec::new(), leaves: Vec::new(), extract: None };
        self.blocks.entry(header.hash()).or_insert_with(new)
    }

    pub(super) fn add_quorum(&mut self, quorum: &Quorum) {
        let exhibit = self.blocks.get_mut(&quorum.statement.block).filter(|own| !own.quorums.contains(quorum));
        exhibit.into_iter().for_each(|exhibit| exhibit.quorums.push(quorum.clone()));
    }

    pub fn add_proof(&mut self, proof: &Proof) {
        proof.descendants.iter().chain([&proof.header]).for_each(|header| _ = self.exhibit(header));
        proof.quorums.iter().for_each(|quorum| self.add_quorum(quorum));
    }

    /// Adds an outcome whose block's proof has been added.
    pub fn add_outcome(&mut self, network: &Network, outcome: &Outcome) -> Result<(), &'static str> {
        let certificate = outcome.certificate.as_ref().ok_or("it has no certificate")?;
        let exhibit = self.blocks.get_mut(&certificate.block).ok_or("no certificate has the proof of its block")?;
        let mut bytes = Vec::new();
        claimed_leaf(network, outcome, &exhibit.header)?.write(&mut bytes);
        exhibit.leaves.push(PlacedLeaf { bytes, position: certificate.position, path: certificate.path.clone() });
        self.pools.extend(outcome.holds.iter().map(|hold| hold.pool.clone()));
        self.salted.extend(certificate.salt.map(|_| certificate.operation));
        Ok(())
    }

    /// Adds an operation if it has a certificate's digest. Only this shows which booking it replaced or revoked.
    pub fn add_operation(&mut self, network: &Network, op: &Operation, salt: Option<Salt>, digest: Hash) {
        let body = op.compile(network, salt).map(|command| command.body);
        self.operations.extend(body.ok().filter(|body| body.digest(&mut Vec::new()) == digest));
    }
}
