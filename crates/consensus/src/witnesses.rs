//! Who can vouch that a recovery loses nothing.
//!
//! A *witness* was there for the blocks in question, on a disk that has been intact since. A ledger's own witnesses vouch
//! for all of its blocks. A partner's have no part in its solo blocks, which can move any free unit away to be sold. So they
//! vouch that no bundle is lost, and never that a unit is unsold.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Identity, ValidatorSet};

/// What a recovery may lose in one partition.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Loss {
    Nothing,
    SoloBlocks,
    AnyBlock,
}

/// A block of a partner's chain that the recovered chain lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stride {
    Solo,
    Joint,
    /// The partner's own recovery. Whoever has signed it, or has joined since, counts as intact only from there on.
    Recovery,
}

/// What a partner's latest validators can show.
pub struct Testimony<'a> {
    pub set: &'a ValidatorSet,
    /// Those whose logs are intact for the partner's ledger.
    pub intact: BTreeSet<Identity>,
    /// The partner's chain from where it parts from the recovered one, unless some of that is missing.
    pub beyond: Option<Vec<Stride>>,
}

impl Testimony<'_> {
    /// Whether the partner has too few witnesses, or has had a recovery since the two chains parted.
    pub fn has_lost_blocks(&self) -> bool {
        !is_in_every_quorum(self.set, |validator| self.intact.contains(validator))
            || self.beyond.iter().flatten().any(|&stride| stride == Stride::Recovery)
    }

    fn vouches_for_bundles(&self) -> bool {
        is_in_every_quorum(self.set, |validator| self.intact.contains(validator))
            && self.beyond.as_ref().is_some_and(|beyond| beyond.iter().all(|&stride| stride == Stride::Solo))
    }
}

impl Loss {
    /// `witnesses` are those of the recovering `set`.
    pub fn of(set: &ValidatorSet, witnesses: &BTreeSet<Identity>, partners: &[Testimony]) -> Loss {
        if is_in_every_quorum(set, |validator| witnesses.contains(validator)) {
            Loss::Nothing
        } else if partners.iter().any(Testimony::vouches_for_bundles) {
            Loss::SoloBlocks
        } else {
            Loss::AnyBlock
        }
    }

    /// Whether a lost block may have taken the partition's units, so that none may stay on sale.
    pub fn puts_units_in_doubt(self) -> bool {
        self != Loss::Nothing
    }
}

/// Whether every quorum of the set has one of these.
pub fn is_in_every_quorum(set: &ValidatorSet, is_one: impl Fn(&Identity) -> bool) -> bool {
    !is_quorum(set, |validator| !is_one(validator))
}

pub fn is_quorum(set: &ValidatorSet, is_one: impl Fn(&Identity) -> bool) -> bool {
    let weights =
        set.validators.iter().map(|validator| (is_one(&validator.card.identity), u64::from(validator.weight)));
    let total = weights.clone().map(|(_, weight)| weight).sum();
    weights.filter(|(counts, _)| *counts).map(|(_, weight)| weight).sum::<u64>() >= chimera_types::trust::quorum(total)
}
