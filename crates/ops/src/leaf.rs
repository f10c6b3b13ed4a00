//! What a block's Merkle tree says about one operation.

use borsh::io::{self, Read};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Hash, LedgerId, PartitionId};
use serde::{Deserialize, Serialize};

use crate::codec::{List, Var, append, push_pair};
use crate::wire::{Key, PoolDigest};
use crate::{Author, Cuts, Effect, Lot, OpKind, Reason, Scope, Stated, Units};

/// The first byte of a leaf. Those of 0.1.0 have no notes, and those up to 0.5.0 no cuts in them.
#[inline]
fn format_of(notes: Option<&Notes>) -> u8 {
    notes.map_or(1, |notes| if notes.cuts.is_some() { FORMAT_WITH_CUTS } else { 2 })
}

pub(crate) const FORMAT_WITH_CUTS: u8 = 3;

/// Units that an operation took from pool `P`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize)]
pub struct Held<P> {
    pub leg: u8,
    pub ledger: LedgerId,
    pub pool: P,
    pub units: Units,
}

impl<P: BorshDeserialize> BorshDeserialize for Held<P> {
    /// Inlined, so that it is decoded straight into its list.
    #[inline(always)]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Held<P>> {
        let (leg, ledger) = (u8::deserialize_reader(reader)?, u8::deserialize_reader(reader)?);
        Ok(Held { leg, ledger, pool: P::deserialize_reader(reader)?, units: Units::deserialize_reader(reader)? })
    }
}

/// An operator's operation has reached partition `to` once that has received `count` transfers from this one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Sent {
    #[cfg_attr(feature = "openapi", schema(schema_with = id_schema))]
    pub to: PartitionId,
    pub count: u64,
}

/// A listed partition has a number, and one that has opened by itself a text.
#[cfg(feature = "openapi")]
fn id_schema() -> utoipa::openapi::OneOfBuilder {
    use utoipa::PartialSchema;
    utoipa::openapi::OneOfBuilder::new().item(u16::schema()).item(String::schema())
}

/// All of an outcome but its holds. It is a refusal if it has a reason.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Verdict {
    pub reason: Option<Reason>,
    pub leg: Option<u8>,
    pub effect: Option<Effect>,
    pub expires_ms: Option<u64>,
    /// Present for a ledger's own business.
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

    /// Appends its encoding. That of an ordinary booking has nothing in it.
    #[inline(always)]
    pub fn push(&self, bytes: &mut Vec<u8>) {
        match self {
            Verdict { reason: None, leg: None, effect: None, expires_ms: None, business: None } => bytes.extend([0; 5]),
            _ => append(bytes, self),
        }
    }

    pub fn sent(&self) -> &[Sent] {
        self.business.as_ref().map_or(&[], |business| &business.sent)
    }
}

/// What follows the holds in a leaf from format 2 on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshDeserialize)]
pub struct Notes {
    pub scope: Scope,
    pub op: OpKind,
    /// The time of the block that first ordered the key, or 0 if that was made by 0.1.0.
    pub time_ms: Var,
    pub remarks: Remarks,
    /// The operation changed nothing and its key is still unused, so this leaf is no outcome and has no certificate.
    pub put_off: bool,
    /// From format 3 on: the recoveries that the chains of its scope had come through.
    #[borsh(skip)]
    pub cuts: Option<Cuts>,
}

/// What few outcomes have.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Remarks {
    /// If the answer rests on there being no record: the time up to which records may have been pruned, or 0.
    pub pruned_ms: Var,
    /// A move or withdrawal stopped at its limit, after the last pool that it lists.
    pub more: bool,
    /// It left free units whose release awaits a verdict.
    pub unsettled: bool,
    /// Those of a booking.
    pub terms: Option<Hash>,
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
    #[borsh(skip)]
    pub notes: Option<Notes>,
    /// It follows the notes of a statement.
    #[borsh(skip)]
    pub stated: Option<Box<Stated>>,
}

impl Leaf {
    /// Also that of its certificate.
    pub fn format(&self) -> u8 {
        format_of(self.notes.as_ref())
    }

    pub fn is_put_off(&self) -> bool {
        self.notes.is_some_and(|notes| notes.put_off)
    }

    /// Appends the bytes that are hashed.
    pub fn write(&self, bytes: &mut Vec<u8>) {
        let Leaf { author, key, operation, height, index, verdict, holds, notes, stated } = self;
        let holds = holds.iter().map(|held| (held, held.pool));
        Leaf::write_parts(bytes, (author, key, operation), (*height, *index), verdict, holds, notes.as_ref());
        stated.iter().for_each(|stated| append(bytes, stated));
    }

    /// [`Leaf::write`] without building the leaf. Each hold comes with its pool's digest.
    #[inline]
    pub fn write_parts<'a, P: 'a>(
        bytes: &mut Vec<u8>,
        (author, key, operation): (&Author, &Key, &Hash),
        (height, index): (Var, Var),
        verdict: &Verdict,
        holds: impl ExactSizeIterator<Item = (&'a Held<P>, PoolDigest)>,
        notes: Option<&Notes>,
    ) {
        bytes.push(format_of(notes));
        append(bytes, author);
        append(bytes, key);
        bytes.extend_from_slice(&operation.0);
        push_pair(bytes, height.0, index.0);
        verdict.push(bytes);
        append(bytes, &Var(holds.len() as u64));
        for (held, pool) in holds {
            let mut place = [held.leg; 2 + size_of::<PoolDigest>()];
            place[1] = held.ledger;
            place[2..].copy_from_slice(&pool.0);
            bytes.extend_from_slice(&place);
            held.units.push(bytes);
        }
        if let Some(Notes { scope, op, time_ms, remarks, put_off, cuts }) = notes {
            append(bytes, &(scope, op));
            time_ms.push(bytes);
            append(bytes, &(remarks, put_off));
            cuts.iter().for_each(|cuts| cuts.push(bytes));
        }
    }

    pub fn read(bytes: &[u8]) -> Option<Leaf> {
        let (&format, mut rest) = bytes.split_first()?;
        let mut leaf = Leaf::deserialize(&mut rest).ok()?;
        if !rest.is_empty() {
            let notes = Notes::deserialize(&mut rest).ok()?;
            let cuts = if format == FORMAT_WITH_CUTS { Some(Cuts::take(&mut rest)?) } else { None };
            leaf.notes = Some(Notes { cuts, ..notes });
        }
        if !rest.is_empty() {
            leaf.notes.filter(|notes| notes.op == OpKind::Statement)?;
            leaf.stated = Some(borsh::from_slice(rest).ok()?);
        }
        (leaf.format() == format).then_some(leaf)
    }
}
