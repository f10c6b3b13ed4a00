//! Which leg a refusal names, when the booking has shared pools.
//!
//! A block sees only its own partition, so the first leg that it can't serve may be one that a pull would have served. The
//! gateway has seen all partitions, and names the leg that is short in all of them. The block checks that it is short here.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Bundle, Choice};
use chimera_ops::{Held, Reason};

use crate::joint::headroom::Headrooms;
use crate::joint::options::{Shelves, offers, want_of};
use crate::joint::rivalry::{Legs, members, rivals};
use crate::joint::{Market, Refusal};
use crate::records::format::Answer;

impl Market<'_> {
    /// Tries the booking again without the legs that pulls might serve, but for the `short` one. If those can be had by
    /// now, the refusal names no leg, which has the booking put off so that it pulls the rest.
    pub fn blame(&mut self, (bundle, numbers): (&Bundle, &[u32]), short: u8, replaced: &[Held<Var>]) -> Refusal {
        let rivals = rivals(offers(bundle, numbers));
        // Legs that compete for a pool can only be judged together.
        let with_rivals =
            |legs: Legs| rivals.iter().fold(legs, |legs, _| members(legs).fold(legs, |all, leg| all | rivals[leg]));
        let shared = offers(bundle, numbers).filter(|&offer| self.has_shared_pool(offer));
        let suspects = with_rivals(1 << short);
        let tried = suspects | !with_rivals(shared.fold(0, |legs, offer| legs | 1 << offer.choice.leg));
        let tried = Vec::from_iter(members(tried).map(|leg| leg as u8));

        let (mut part, mut pools) =
            (Bundle { hold_ms: bundle.hold_ms, amended_leg: bundle.amended_leg, ..Bundle::default() }, Vec::new());
        for (position, offer) in offers(bundle, numbers).enumerate() {
            if let Ok(leg) = tried.binary_search(&offer.choice.leg) {
                part.offers.extend(bundle.offer_at(position).map(|signed| (part.choices.len() as u8, signed.clone())));
                part.choices.push(Choice { leg: leg as u8, ..offer.choice.clone() });
                pools.extend(offer.numbers);
            }
        }
        let before = self.journals();
        self.free(replaced);
        let taken = self.take_allowed(&part, &pools, (&Headrooms::default(), &[]), &mut Answer::default());
        self.undo_to(before);
        match taken.map_err(|(reason, leg)| (reason, tried[usize::from(leg)])) {
            Ok(()) => (Reason::SoldOut, None),
            Err((_, leg)) if leg != short && suspects >> leg & 1 == 1 => {
                let first = bundle.choices.iter().find(|choice| choice.leg == short);
                (first.map_or(Reason::SoldOut, |choice| want_of(&choice.want)), Some(short))
            }
            Err((reason, leg)) => (reason, Some(leg)),
        }
    }
}
