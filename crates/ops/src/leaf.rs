//! What a block's Merkle tree says about one operation.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Hash, LedgerId};
use serde::{Deserialize, Serialize};

use crate::codec::{List, Var, append};
use crate::wire::{Key, PoolDigest};
use crate::{Author, Effect, Lot, Reason, Units};

pub const LEAF_FORMAT: u8 = 1;

/// Units that an operation took from pool `P`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Held<P> {
    pub leg: u8,
    pub ledger: LedgerId,
    pub pool: P,
    pub units: Units,
}

/// An operator's operation has reached partition `to` once that has received `count` transfers from this one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Sent {
    pub to: u16,
    pub count: u64,
}

/// All of an outcome but its holds. It is a refusal if it has a reason.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Verdict {
    pub reason: Option<Reason>,
    pub leg: Option<u8>,
    pub effect: Option<Effect>,
    pub expires_ms: Option<u64>,
    /// Present for an operator's operation.
    pub business: Option<Box<Business>>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Business {
    pub moved: Vec<Lot>,
    pub pages: Option<u32>,
    pub epoch: Option<u32>,
    pub sent: Vec<Sent>,
}

impl Verdict {
    pub fn refused(reason: Reason) -> Verdict {
        Verdict { reason: Some(reason), ..Verdict::default() }
    }

    pub fn sent(&self) -> &[Sent] {
        self.business.as_ref().map_or(&[], |business| &business.sent)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshDeserialize)]
pub struct Leaf {
    pub author: Author,
    pub key: Key,
    /// See [`crate::wire::Body::digest`].
    pub operation: Hash,
    /// Where the key was first ordered.
    pub height: Var,
    pub index: Var,
    pub verdict: Verdict,
    pub holds: List<Held<PoolDigest>>,
}

impl Leaf {
    /// Appends the bytes that are hashed.
    pub fn write(&self, bytes: &mut Vec<u8>) {
        let Leaf { author, key, operation, height, index, verdict, holds } = self;
        let holds = holds.iter().map(|held| (held, held.pool));
        Leaf::write_parts(bytes, (author, key, operation), (*height, *index), verdict, holds);
    }

    /// [`Leaf::write`] without building the leaf. Each hold comes with its pool's digest.
    #[inline]
    pub fn write_parts<'a, P: 'a>(
        bytes: &mut Vec<u8>,
        (author, key, operation): (&Author, &Key, &Hash),
        (height, index): (Var, Var),
        verdict: &Verdict,
        holds: impl ExactSizeIterator<Item = (&'a Held<P>, PoolDigest)>,
    ) {
        append(bytes, &(LEAF_FORMAT, author, key, operation, height, index, verdict, Var(holds.len() as u64)));
        holds.for_each(|(held, pool)| append(bytes, &([held.leg, held.ledger], pool, &held.units)));
    }

    pub fn read(bytes: &[u8]) -> Option<Leaf> {
        borsh::from_slice(bytes.strip_prefix(&[LEAF_FORMAT])?).ok()
    }
}
