use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, Header, Kind, LedgerId, Quorum, SetId, Sets};

pub const PROOF_HEADERS_MAX: usize = 1_024;
pub const PROOF_QUORUMS_MAX: usize = 9;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("validator set {} of ledger {} is unknown: newer handovers are needed", .0.epoch, .0.ledger)]
    UnknownSet(SetId),
    #[error("validator set {} of ledger {} is older than those that are known: earlier handovers are needed", .0.epoch, .0.ledger)]
    ForgottenSet(SetId),
    #[error("the ballot does not fit the partition")]
    BadBallot,
    #[error("the signers are no ledger's quorum at that height")]
    NoQuorum,
    #[error("the aggregate signature is wrong for this network, partition, block and signers")]
    BadSignature,
    #[error("a quorum's parts are not of its ballot's ledgers, each once and in order, or a path fits no list")]
    BadParts,
    #[error("the handover is not decided by the set before it")]
    BadHandover,
    #[error("the directory is not this network's, or lacks an approval")]
    BadDirectory,
    #[error("the proof is too large, or its headers and quorums do not belong together")]
    Malformed,
}

/// Proof that ledgers decided a block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proof {
    pub header: Header,
    /// The headers that lead from the quorums' blocks down to `header`. Usually none.
    pub descendants: Vec<Header>,
    /// 2a quorums on the block or its descendants, and for overlap assurance a joint polka.
    pub quorums: Vec<Quorum>,
}

/// What a [`Proof`] shows about its block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Proven {
    /// The ledgers that decided it, ascending.
    pub decided_by: Vec<LedgerId>,
    /// Every ledger of the partition decided it.
    pub full: bool,
    /// It has a joint polka, and a 2a quorum from the same ballot of a ledger that is connected to all the others.
    pub overlap: bool,
}

impl Proof {
    /// Verifies every part of the proof, at about a pairing for each signature.
    pub fn verify(&self, sets: &Sets) -> Result<Proven, ProofError> {
        if self.descendants.len() > PROOF_HEADERS_MAX
            || !(1..=PROOF_QUORUMS_MAX).contains(&self.quorums.len())
            || self.header.draft.partition != sets.partition()
        {
            return Err(ProofError::Malformed);
        }
        let target = self.header.hash();
        let mut headers: BTreeMap<Hash, &Header> = self.descendants.iter().map(|h| (h.hash(), h)).collect();
        headers.insert(target, &self.header);

        let (mut decided_by, mut polkas, mut anchored) = (BTreeSet::new(), Vec::new(), Vec::new());
        for quorum in &self.quorums {
            let statement = &quorum.statement;
            let header = headers.get(&statement.block).ok_or(ProofError::Malformed)?;
            let linked = |set: &SetId| header.draft.link(set.ledger).is_some_and(|link| link.set == *set);
            if header.draft.height != statement.height || !statement.ballot.sets.iter().all(linked) {
                return Err(ProofError::Malformed);
            }
            let quorate = sets.verify(quorum)?;
            let reaches = |ledger: &LedgerId| descends(&headers, *ledger, statement.block, target);
            let place = (&statement.ballot, statement.block);
            match statement.kind {
                Kind::OneB if quorate == sets.ledgers() && quorate.iter().all(reaches) => polkas.push(place),
                Kind::TwoA => {
                    decided_by.extend(quorate.iter().copied().filter(reaches));
                    // Margins are those of the adopted sets, which an enclosed one may differ from.
                    let partial = quorate != sets.ledgers() && quorum.enclosed.is_empty();
                    if partial && sets.voters(&statement.ballot)?.anchors().iter().any(|l| quorate.contains(l)) {
                        anchored.push(place);
                    }
                }
                _ => return Err(ProofError::Malformed),
            }
        }
        Ok(Proven {
            full: decided_by.iter().eq(sets.ledgers()),
            overlap: anchored.iter().any(|place| polkas.contains(place)),
            decided_by: decided_by.into_iter().collect(),
        })
    }
}

/// Whether `target` is `block` or its ancestor, and both are on the ledger's chain.
fn descends(headers: &BTreeMap<Hash, &Header>, ledger: LedgerId, mut block: Hash, target: Hash) -> bool {
    while let Some(link) = headers.get(&block).and_then(|header| header.draft.link(ledger)) {
        if block == target {
            return true;
        }
        block = link.parent;
    }
    false
}
