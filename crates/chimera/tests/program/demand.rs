//! The rebalancer's policy, on a pool whose moves take no time.

use std::time::Duration;

use chimera::commands::rebalance::demand::{PoolDemand, transfers};
use chimera::commands::rebalance::families::{Families, Family};
use chimera_ops::Hold;

struct Pool {
    demands: [PoolDemand; 3],
    free: [u32; 3],
    booked: [u32; 3],
}

impl Pool {
    fn new(free: [u32; 3]) -> Pool {
        let mut pool = Pool { demands: Default::default(), free, booked: [0; 3] };
        pool.demands.iter_mut().for_each(|demand| demand.open = true);
        pool
    }

    /// Sells what it can of `demand`, and returns how many units the rebalancer then moves.
    fn round(&mut self, demand: [u32; 3]) -> u32 {
        for (at, wanted) in demand.into_iter().enumerate() {
            let sold = wanted.min(self.free[at]);
            (self.free[at], self.booked[at]) = (self.free[at] - sold, self.booked[at] + sold);
            self.demands[at].observe(self.free[at], self.booked[at], Duration::from_millis(300));
        }
        let transfers = transfers(&self.demands);
        for transfer in &transfers {
            self.free[transfer.from] -= transfer.count;
            self.free[transfer.to] += transfer.count;
        }
        transfers.iter().map(|transfer| transfer.count).sum()
    }
}

#[test]
fn a_rush_gets_everything_in_a_few_rounds_however_the_pool_was_split() {
    for (free, rounds) in [([67, 67, 66], 2), ([1, 100, 99], 3), ([0, 200, 0], 3), ([199, 0, 1], 2)] {
        let mut pool = Pool::new(free);
        pool.round([0; 3]);
        (0..rounds).for_each(|_| _ = pool.round([1_000, 0, 0]));
        assert_eq!(pool.booked, [200, 0, 0], "from {free:?}");
    }
}

#[test]
fn a_trickle_leaves_ample_stock_where_it_is() {
    let mut pool = Pool::new([500, 20, 500]);
    assert_eq!((0..100).map(|_| pool.round([1, 0, 1])).sum::<u32>(), 0);
}

#[test]
fn two_sides_share_by_demand() {
    let mut pool = Pool::new([10, 10, 980]);
    (0..24).for_each(|_| _ = pool.round([30, 10, 0]));
    assert!(pool.booked[0] >= 660 && pool.booked[1] >= 220, "{:?}", pool.booked);
}

#[test]
fn a_quiet_pool_comes_to_rest() {
    for left in 1..10 {
        let mut pool = Pool::new([5, left, 0]);
        pool.round([0; 3]);
        pool.round([5, 0, 0]);
        (0..60).for_each(|_| _ = pool.round([0; 3]));
        assert_eq!((0..20).map(|_| pool.round([0; 3])).sum::<u32>(), 0);
        assert!(left < 3 || !pool.free.contains(&0), "{:?}", pool.free);
    }
}

#[test]
fn a_closed_demand_only_gives() {
    let mut pool = Pool::new([0, 30, 0]);
    (pool.demands[1].open, pool.demands[2].open) = (false, false);
    pool.round([0; 3]);
    assert_eq!(pool.free, [30, 0, 0]);
}

#[test]
fn pools_are_a_family_until_they_sell_singly_and_whenever_a_leg_has_several() {
    let leg = |pools: &[&str]| {
        Vec::from_iter(pools.iter().map(|&pool| Hold {
            leg: 0,
            ledger: "hotel".into(),
            pool: pool.into(),
            units: vec![0],
        }))
    };
    let family = |names: &[&str]| Some(Family::from_iter(names.iter().map(|&name| name.into())));
    let mut families = Families::default();
    (0..7).for_each(|_| families.observe(&leg(&["Graz/1"])));
    assert_eq!(families.of("Graz/2"), family(&["Graz/"]));
    families.observe(&leg(&["Graz/1"]));
    assert_eq!(families.of("Graz/2"), None);
    families.observe(&leg(&["Graz/2", "Graz/3"]));
    assert_eq!(families.of("Graz/1"), family(&["Graz/"]));
    [["a", "b"], ["b", "c"]].iter().for_each(|pools| families.observe(&leg(pools)));
    assert_eq!(families.of("a"), family(&["a", "b", "c"]));
}
