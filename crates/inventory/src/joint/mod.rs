//! What only joint blocks do, and a merge may void: booking, confirming, ending and pruning bookings.

pub mod amending;
pub mod attempts;
pub mod attesting;
pub mod blame;
pub mod booking;
pub mod caps;
pub mod changing;
pub mod extending;
pub mod headroom;
pub mod keeping;
pub mod lapses;
pub mod lifecycle;
pub mod matching;
pub mod options;
pub mod policies;
pub mod quotas;
pub mod reamending;
pub mod restoring;
pub mod revoking;
pub mod rivalry;
pub mod search;
pub mod signed_terms;
pub mod snug;
pub mod statements;
pub mod stays;
pub mod sweep;
pub mod taking;
pub mod trial;

use chimera_ops::codec::Var;
use chimera_ops::wire::Body;
use chimera_ops::{Author, Reason};
use chimera_types::{Height, LEDGERS_PER_PARTITION_MAX, LedgerId};

use crate::joint::options::{Journals, Shelves};
use crate::pools::Pools;
use crate::state::book::Book;
use crate::state::side::Side;
use crate::state::track::Track;

/// Why a booking is refused, and the leg at fault.
pub type Refusal = (Reason, Option<u8>);

/// The state that a joint block gives its accounts' operations.
pub struct Market<'a> {
    pub book: &'a mut Book,
    pub sides: &'a mut [Track<Side>],
    pub ledgers: chimera_types::Members,
    pub height: Height,
}

/// What the partition's ledgers allow one account, or an operator in its joint business.
pub struct Permissions<'a> {
    pub author: &'a Author,
    pub account: Var,
    /// Why it can't book.
    pub barred: Option<Reason>,
    /// See [`crate::policy::parting`].
    pub is_parting: bool,
    pub max_units: [Option<u32>; LEDGERS_PER_PARTITION_MAX],
    /// See [`crate::policy::usage::Usage::room`].
    pub basic_room: u64,
}

impl<'a> Permissions<'a> {
    /// Those of the account with this name and number.
    pub fn of(
        author: &'a Author,
        (name, account): (&str, Var),
        sides: &[Track<Side>],
        basic_room: u64,
    ) -> Permissions<'a> {
        let (barred, is_parting, max_units) = Default::default();
        let mut permissions = Permissions { author, account, barred, is_parting, max_units, basic_room };
        for (slot, side) in sides.iter().enumerate() {
            let Some(account) = side.state.summary.authority.accounts.get(name) else { continue };
            permissions.max_units[slot] = account.max_units;
            if account.suspended {
                permissions.barred = Some(Reason::AccountSuspended);
                permissions.is_parting |= side.state.summary.parting.contains_key(name);
            }
        }
        permissions
    }
}

impl Market<'_> {
    /// The number of the account whose booking a command of this author names.
    pub fn holder(&self, author: Var, body: &Body) -> Option<Var> {
        body.account().map_or(Some(author), |name| self.book.summary.number_of(name))
    }

    #[inline]
    pub fn slot(&self, ledger: LedgerId) -> usize {
        // The usual case has no branch to mispredict.
        if let [first, _] = *self.ledgers {
            return usize::from(first < ledger);
        }
        self.ledgers.iter().take_while(|&&other| other < ledger).count()
    }

    #[inline]
    pub fn pools(&self, ledger: LedgerId) -> &Pools {
        &self.sides[self.slot(ledger)].state.pools
    }

    #[inline]
    pub fn pools_mut(&mut self, ledger: LedgerId) -> &mut Pools {
        &mut self.sides[self.slot(ledger)].state.pools
    }
}

impl Shelves for Market<'_> {
    #[inline]
    fn pools_mut(&mut self, ledger: LedgerId) -> &mut Pools {
        Market::pools_mut(self, ledger)
    }

    fn journals(&self) -> Journals {
        let mut lengths = Journals::default();
        self.sides.iter().zip(&mut lengths).for_each(|(side, length)| *length = side.state.pools.mark().journal);
        lengths
    }

    fn undo_to(&mut self, journals: Journals) {
        self.sides.iter_mut().zip(journals).for_each(|(side, journal)| side.state.pools.undo_to(journal));
    }
}
