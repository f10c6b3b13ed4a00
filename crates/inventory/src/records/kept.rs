//! A replacement that keeps some legs replaces only the rest of its booking.
//!
//! So the booking is split in two. The kept units never come free, and no rule of sale sees them. All that judges a
//! replacement, in a block or at a gateway, is shown only the rest.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Bundle, PoolDigest};
use chimera_ops::{Held, Keep, Reason};

use crate::records::format::Label;
use crate::records::live::{Live, only_in};

/// What a replacement carries over, by the numbers of its own legs.
#[derive(Default)]
pub struct Kept {
    pub holds: Vec<Held<Var>>,
    pub cancel_until: Vec<(u8, Var)>,
    pub labels: Vec<Label>,
    /// The legs that keep less than they had, as bits.
    pub narrowed: u8,
}

impl Kept {
    /// Has the bundle's additions want what their legs have in their last pools.
    pub fn fit(&self, bundle: &mut Bundle) {
        bundle.fit_additions(|leg| self.holds.iter().rfind(|held| held.leg == leg).map(|held| &held.units));
    }

    /// Hides the kept units from a held replacement that has some of them too.
    pub fn hide_from(&self, mut other: Live) -> Live {
        if !self.holds.is_empty() {
            other.answer.holds = only_in([other.holds()], [&self.holds[..]]).into_iter().collect();
        }
        other
    }
}

impl Live {
    /// Takes out all legs but one, as an amendment of that one keeps them.
    pub fn split_off_others(&mut self, leg: u8) -> Kept {
        let holds = self.holds().iter().filter(|held| held.leg != leg).cloned().collect();
        self.answer.holds.retain(|held| held.leg == leg);
        Kept { holds, ..Kept::default() }
    }

    /// Takes out what is to be kept. A leg that is kept whole then counts as released. A refusal names the new leg.
    pub fn split_off(
        &mut self,
        keeps: &[Keep],
        digest: impl Fn(&Held<Var>) -> PoolDigest,
    ) -> Result<Kept, (Reason, u8)> {
        let mut kept = Kept::default();
        for &Keep { leg, ledger, from, ref pools, ref units } in keeps {
            if !self.holds().iter().any(|held| (held.leg, held.ledger) == (from, ledger)) {
                return Err((Reason::UnknownLeg, leg));
            }
            let before = kept.holds.len();
            let is_kept = |held: &Held<Var>| held.leg == from && (pools.is_empty() || pools.contains(&digest(held)));
            for held in self.answer.holds.iter_mut().filter(|held| is_kept(held)) {
                let units = units.as_ref().unwrap_or(&held.units).clone();
                if !units.without(&held.units).is_empty() {
                    return Err((Reason::NotInLeg, leg));
                }
                held.units = held.units.without(&units);
                kept.holds.push(Held { leg, ledger, pool: held.pool, units });
            }
            if kept.holds.len() - before < pools.len() {
                return Err((Reason::NotInLeg, leg));
            }
            self.answer.holds.retain(|held| !held.units.is_empty());
            match self.legs() >> from & 1 {
                0 => self.released |= 1 << from,
                _ => kept.narrowed |= 1 << leg,
            }
            let deadlines = self.answer.trailer.cancel_until.iter().filter(|(own, _)| *own == from);
            kept.cancel_until.extend(deadlines.map(|&(_, until_ms)| (leg, until_ms)));
            let labels = self.answer.trailer.labels.iter().filter(|label| label.leg == from);
            kept.labels.extend(labels.map(|label| Label { leg, ..label.clone() }));
        }
        Ok(kept)
    }
}
