//! A ledger's own business, which a merge never voids: its stock, rules, validators, moves and pulls.

pub mod accusation;
pub mod amends;
pub mod capacity;
pub mod homing;
pub mod import;
pub mod invitation;
pub mod opened;
pub mod operator;
pub mod policies;
pub mod pulls;
pub mod recovery;
pub mod release;
pub mod restoring;
pub mod revoking;
pub mod validators;

use std::ops::Range;

use chimera_ops::codec::Var;
use chimera_ops::{Business, Effect, Held, Remarks};
use chimera_types::{Height, Network, PartitionId, ValidatorSet};

use crate::state::book::Book;
use crate::state::side::Side;

/// The state that a block gives one ledger's own business.
pub struct Local<'a> {
    pub network: &'a Network,
    pub partition: PartitionId,
    pub height: Height,
    pub is_joint: bool,
    pub side: &'a mut Side,
    /// In a joint block.
    pub book: Option<&'a Book>,
    /// In the journal, from the first effect of an unsettled block, this one included, to the end of those blocks that
    /// the batch waits for.
    pub awaited: Range<u64>,
    /// The batch's [`chimera_ops::BatchHead::era`].
    pub era: Height,
    /// The set that this block hands over to.
    pub next_set: &'a mut Option<ValidatorSet>,
}

/// An operation's outcome, as it is built up.
#[derive(Default)]
pub struct Report {
    pub business: Business,
    pub effect: Option<Effect>,
    pub holds: Vec<Held<Var>>,
    pub remarks: Remarks,
    pub is_put_off: bool,
}
