//! In seeds with [`WIDE_BIT`], six ledgers draw their validators from the same twelve, and only some of them combine.
//!
//! As in a large network, one ledger is in most shared partitions and has the most validators, and most processes serve
//! several ledgers and have no part in the others.

use chimera_types::LedgerId;
use chimera_types::trust::Weight;

use crate::cast::{VALIDATORS_MAX, Weights};
use crate::dice::Dice;

/// It can be added to a seed of any other kind but a joining one.
pub const WIDE_BIT: u64 = 1 << 49;
pub const WIDE_LEDGERS: usize = 6;

/// Each has a [`crate::opening::slot`] of its own, beyond the base chains'.
const COMBINATIONS: [&[LedgerId]; 7] = [&[0, 4], &[0, 5], &[1, 5], &[2, 5], &[3, 5], &[1, 2, 5], &[2, 3, 4]];

/// The ledgers of each partition in a network of so many. A narrow one has every combination.
pub fn combinations(ledgers: usize) -> Vec<Vec<LedgerId>> {
    let ids = 0..ledgers as LedgerId;
    if ledgers == WIDE_LEDGERS {
        return ids.map(|id| vec![id]).chain(COMBINATIONS.map(Vec::from)).collect();
    }
    (1..1u8 << ledgers).map(|bits| ids.clone().filter(|id| bits >> id & 1 == 1).collect()).collect()
}

/// `shared` validators are in every ledger. Each ledger takes its others from anywhere.
pub fn draw_wide_weights(dice: &mut Dice, shared: usize) -> Vec<Weights> {
    let spread = dice.pick(&[1, 1, 2, 5]);
    let weights_of = |ledger: usize| {
        let count = if ledger + 1 == WIDE_LEDGERS { 6 } else { 4 + usize::from(dice.percent(20)) };
        let mut weights = vec![0; VALIDATORS_MAX];
        for id in (0..shared).chain(dice.shuffled(shared..VALIDATORS_MAX)).take(count) {
            weights[id] = 1 + dice.below(spread) as Weight;
        }
        weights
    };
    (0..WIDE_LEDGERS).map(weights_of).collect()
}
