//! What each peer's false signatures have cost this replica, and who was caught voting twice.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::Identity;

use crate::context::Context;
use crate::durations::FALSEHOOD_PENALTY;

/// A correct aggregator passes on a false sum for each block in flight, until it has found the voter at fault.
const FALSEHOODS_MAX: u32 = 64;

#[derive(Default)]
pub(crate) struct Penalties {
    /// When each will have worked off the pairings that it has wasted.
    forgiven_at: BTreeMap<Identity, Duration>,
    caught: BTreeSet<Identity>,
}

impl Penalties {
    /// Runs a check of a peer's signatures, unless too many of them have been false lately.
    pub fn check<T>(&mut self, cx: &Context, peer: Identity, check: impl FnOnce() -> Option<T>) -> Option<T> {
        let now = cx.now.monotonic;
        if self.forgiven_at.get(&peer).is_some_and(|&at| at > now + FALSEHOODS_MAX * FALSEHOOD_PENALTY) {
            return None;
        }
        let checked = check();
        if checked.is_none() {
            let forgiven_at = self.forgiven_at.entry(peer).or_default();
            *forgiven_at = now.max(*forgiven_at) + FALSEHOOD_PENALTY;
        }
        checked
    }

    pub fn is_caught(&self, peer: &Identity) -> bool {
        self.caught.contains(peer)
    }

    pub fn on_double_vote(&mut self, peer: Identity) {
        self.caught.insert(peer);
    }

    pub fn forget(&mut self, peer: &Identity) {
        self.forgiven_at.remove(peer);
        self.caught.remove(peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{context, peer};

    #[test]
    fn a_forger_gets_a_bounded_number_of_checks_and_then_one_for_each_penalty_served() {
        let (mut cx, mut penalties) = (context(0), Penalties::default());
        let checks = |cx: &Context, penalties: &mut Penalties| {
            let mut count = 0;
            for _ in 0..1_000 {
                penalties.check(cx, peer(1), || {
                    count += 1;
                    None::<()>
                });
            }
            count
        };
        assert_eq!(checks(&cx, &mut penalties), FALSEHOODS_MAX + 1);
        assert_eq!(penalties.check(&cx, peer(2), || Some(7)), Some(7));
        cx.now.monotonic += 3 * FALSEHOOD_PENALTY;
        assert_eq!(checks(&cx, &mut penalties), 3);
    }
}
