//! The running total of the changes between one ledger and one account, which a statement certifies.
//!
//! Each change is a *line*, with only what the feeds of both show. The lines of one height are hashed together, after the
//! total before them. A hash for each line would cost a booking more; see journal/statements.md.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Hash, Height, LedgerId};

use crate::codec::{Var, append};
use crate::wire::{Key, PoolDigest};
use crate::{BookingState, Units};

/// It stands where the next hold's leg would.
const END_OF_HOLDS: u8 = u8::MAX;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Total {
    pub count: u64,
    pub hash: Hash,
}

/// What the leaf of a statement ends with.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stated {
    pub ledger: LedgerId,
    pub account: String,
    pub total: Total,
}

/// What few lines have.
#[derive(Default, PartialEq, BorshSerialize)]
pub struct Details<'a> {
    pub terms: Option<Hash>,
    /// By leg and pool.
    pub released: Vec<(u8, PoolDigest, Units)>,
    /// For a leg: its mark, and the terms of its offer.
    pub notes: Vec<(u8, Option<String>, Option<Hash>)>,
    /// The leg, whether its deadline is waived, and its new mark.
    pub amended: Option<(u8, bool, Option<&'a str>)>,
    /// Whether this ledger has revoked it, if any has.
    pub is_revoker: Option<bool>,
    pub reason: Option<&'a str>,
    pub extended_to_ms: Option<u64>,
}

/// Those of one height.
#[derive(Default)]
pub struct Lines {
    count: u64,
    bytes: Vec<u8>,
}

impl Lines {
    #[inline]
    pub fn push<'a>(
        &mut self,
        (booking, state, time_ms): (&Key, BookingState, u64),
        holds: impl Iterator<Item = (u8, PoolDigest, &'a Units)>,
        details: Option<Details>,
    ) {
        let bytes = &mut self.bytes;
        append(bytes, &(booking, state));
        Var(time_ms).push(bytes);
        for (leg, pool, units) in holds {
            let mut place = [leg; 1 + size_of::<PoolDigest>()];
            place[1..].copy_from_slice(&pool.0);
            bytes.extend_from_slice(&place);
            units.push(bytes);
        }
        match details {
            Some(details) if details != Details::default() => append(bytes, &(END_OF_HOLDS, Some(details))),
            _ => bytes.extend_from_slice(&[END_OF_HOLDS, 0]),
        }
        self.count += 1;
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }
}

impl Total {
    pub fn after(self, height: Height, lines: &Lines) -> Total {
        if lines.is_empty() {
            return self;
        }
        let hash = Hash::of("chimera/4/statement", &(self.hash, height, &lines.bytes));
        Total { count: self.count.saturating_add(lines.count), hash }
    }
}
