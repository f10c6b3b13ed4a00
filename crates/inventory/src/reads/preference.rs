//! Keeps a plan to a booking's earlier options, by barring the later ones.

use std::ops::Range;

use chimera_ops::Units;
use chimera_ops::wire::Bundle;

use crate::inventory::Inventory;
use crate::state::side::Side;

impl Inventory {
    /// What is `own`, with each leg's options barred after the first whose units may be elsewhere. A booking may take a later one
    /// only once it has looked there.
    pub fn up_to_first_shared(&self, bundle: &Bundle, own: Vec<Option<Units>>) -> Vec<Option<Units>> {
        let may_be_elsewhere = |(side, pool): (&Side, u32)| side.is_shared(pool) || side.may_be_untold(pool);
        bar_after(bundle, own, |_, span| {
            self.find_pools(bundle).take(span.end).skip(span.start).flatten().any(may_be_elsewhere)
        })
    }
}

/// Bars each leg's options after the first that is not barred, and `is_last` by its position and those of its pools.
pub(super) fn bar_after(
    bundle: &Bundle,
    mut supply: Vec<Option<Units>>,
    is_last: impl Fn(usize, Range<usize>) -> bool,
) -> Vec<Option<Units>> {
    let (mut start, mut ended_leg) = (0, None);
    for (at, choice) in bundle.choices.iter().enumerate() {
        let span = start..start + usize::from(choice.pools);
        start = span.end;
        let has_later = bundle.choices.get(at + 1).is_some_and(|next| next.leg == choice.leg);
        let Some(units) = supply.get_mut(span.clone()) else { break };
        if ended_leg == Some(choice.leg) {
            units.fill(None);
        } else if has_later && units.iter().all(Option::is_some) && is_last(at, span) {
            ended_leg = Some(choice.leg);
        }
    }
    supply
}
