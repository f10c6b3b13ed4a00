//! An operator's change to one leg of a booking.
//!
//! The booking's first record stays as it is, since its key must go on getting the same answer. A later record has all of
//! the leg's units from then on, and whoever looks the booking up lays those over the first.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::Held;
use chimera_ops::codec::Var;
use chimera_types::LedgerId;

use crate::records::format::{Answer, Head, Label};

/// Each leaves a record under the booking's key, and looking a key up reads all of its records.
pub const AMENDMENTS_MAX: usize = 64;

/// It follows the head of its record. Only the account and this ledger are shown it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Amended<P> {
    pub ledger: LedgerId,
    pub leg: u8,
    /// The time and the height of its block, and its index there. A recovery that restores it keeps them.
    pub moment: (Var, Var, Var),
    /// There are none while a recovery waits for another booking to give them up.
    pub holds: Vec<Held<P>>,
    pub waives: bool,
    /// An empty one lifts the last.
    pub mark: Option<String>,
    pub reason: String,
}

impl<P> Amended<P> {
    /// The same with its pools in another form, if each has one.
    pub fn with_pools<Q>(&self, mut convert: impl FnMut(&P) -> Option<Q>) -> Option<Amended<Q>> {
        let Amended { ledger, leg, moment, ref holds, waives, ref mark, ref reason } = *self;
        let held = |old: &Held<P>| Some(Held { leg, ledger, pool: convert(&old.pool)?, units: old.units.clone() });
        let holds = holds.iter().map(held).collect::<Option<_>>()?;
        Some(Amended { ledger, leg, moment, holds, waives, mark: mark.clone(), reason: reason.clone() })
    }
}

impl Amended<Var> {
    pub fn read(mut record: &[u8]) -> Option<Amended<Var>> {
        Head::deserialize(&mut record).and_then(|_| borsh::from_slice(record)).ok()
    }

    pub fn apply_to(&self, Answer { holds, trailer, .. }: &mut Answer) {
        holds.retain(|held| held.leg != self.leg);
        holds.extend(self.holds.iter().cloned());
        holds.sort_by_key(|held| held.leg);
        trailer.cancel_until.retain(|&(leg, _)| !(self.waives && leg == self.leg));
        if let Some(mark) = &self.mark {
            Label::edit(&mut trailer.labels, (self.ledger, self.leg), |label| label.mark = mark.clone());
        }
    }
}
