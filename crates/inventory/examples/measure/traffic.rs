//! Skewed bookings and cancellations, in the form that a gateway sends.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Body, Bundle, Choice, Command, Key, PoolRef, Want};

/// After this many bookings other pools are the most wanted, so that none sells out.
const SEASON_BOOKINGS: usize = 1_000_000;
/// A block's time is its height, so this is a number of blocks.
const HOLD_MS: u64 = 100;
const CONFIRMED_AFTER_BOOKINGS: usize = 10_000;

pub struct Traffic {
    /// Whether two bookings in five are holds, of which three in four are confirmed.
    pub has_holds: bool,
    state: u64,
    pools: usize,
    bookings: usize,
}

pub fn pool_name(number: usize) -> String {
    format!("Some City {:04}/Harborline Hotel/Double/{:06}", number % 997, number / 997)
}

fn key(kind: u32, number: usize) -> Key {
    Key::new(&format!("{kind:08x}-0000-4000-8000-{number:012x}")).unwrap()
}

impl Traffic {
    pub fn new(pools: usize) -> Traffic {
        Traffic { has_holds: false, state: 1, pools, bookings: 0 }
    }

    fn uniform(&mut self) -> f64 {
        self.state = self.state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.state >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Zipf with exponent 1 below the hundred most wanted pools, which are scattered among the rest.
    pub fn pool(&mut self) -> usize {
        let rank = 100.0 * ((self.pools as f64 / 100.0 + 1.0).powf(self.uniform()) - 1.0);
        (rank as usize * 7_919 + self.bookings / SEASON_BOOKINGS) % self.pools
    }

    /// Adds a booking of five pools on average, and 12% of the time a cancellation of any earlier one.
    pub fn book(&mut self, commands: &mut Vec<Command>) {
        let mut bundle = Bundle { traveler: Some([7; 16]), ..Bundle::default() };
        for (leg, most_pools) in [(0, 6.0), (1, 2.0)] {
            let (pools, count) = (1 + (self.uniform() * most_pools) as u8, 1 + (self.uniform() * 3.0) as u8);
            bundle.choices.push(Choice { leg, ledger: leg, pools, want: Want::Lowest(count) });
            let first = self.pool();
            bundle.pools.extend((first..).take(pools.into()).map(|night| PoolRef::Number((night % self.pools) as u32)));
        }
        let is_held = |booking: usize| self.has_holds && booking % 5 < 2;
        bundle.hold_ms = Var(if is_held(self.bookings) { HOLD_MS } else { 0 });
        if let Some(hold) = self.bookings.checked_sub(CONFIRMED_AFTER_BOOKINGS).filter(|&n| is_held(n) && n % 4 > 0) {
            commands.push(Command { key: key(2, self.bookings), body: Body::Confirm(key(0, hold)) });
        }
        commands.push(Command { key: key(0, self.bookings), body: Body::Book(bundle) });
        if self.uniform() < 0.12 {
            let booking = key(0, (self.uniform() * self.bookings as f64) as usize);
            commands.push(Command { key: key(1, self.bookings), body: Body::Cancel(booking) });
        }
        self.bookings += 1;
    }
}
