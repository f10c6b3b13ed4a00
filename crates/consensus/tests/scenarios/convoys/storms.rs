//! Seeded faults, beside a captain that proposes rival blocks. The sea judges every vote and decision.

use chimera_types::Hash;

use super::sea::*;
use super::{all, partition};

fn draw(seed: u64, number: u64, below: usize) -> usize {
    let [low, high, ..] = Hash::of("storm", &(seed, number)).0;
    usize::from(u16::from_le_bytes([low, high])) % below
}

fn storm(seed: u64) {
    let twinned = Sea::new(Some(BEAT)).leader(partition(&[0, 1])).0;
    let mut sea = Sea::with_twin(Some(BEAT), twinned);
    let since = sea.now;
    for spell in 0..5 {
        let draw = move |what: u64, below| draw(seed, spell * 8 + what, below);
        // Each validator hears only one of the twins.
        let hears_twin = move |to: usize| self::draw(seed, 1_000 + to as u64, 2) == 0;
        let (region, ledger, lost) = (draw(0, 12), draw(1, 15), draw(2, 3) * 15);
        let is_cut =
            move |index: usize| index % 3 == region || LEDGERS.get(ledger).is_some_and(|it| it.contains(&index));
        let mut count = 0;
        sea.meddler = Some(Box::new(move |from, to, _| {
            count += 1;
            let is_unheard = (from == TWIN && !hears_twin(to)) || (from == twinned && hears_twin(to));
            from == to || !(is_unheard || is_cut(from) != is_cut(to) || self::draw(seed, count << 16, 256) < lost)
        }));
        sea.jitter_ms = draw(3, 3) as u64 * 40;
        for victim in (4..4 + draw(7, 4) as u64).map(|what| draw(what, TWIN)).filter(|&victim| victim != twinned) {
            sea.kill(victim);
            sea.restart(victim);
        }
        sea.load(800, 1);
    }
    assert!(sea.has_seen_rivals());
    (sea.meddler, sea.jitter_ms) = (None, 0);
    sea.kill(TWIN);
    sea.kill(twinned);
    sea.run(30_000);
    let stuck = Vec::from_iter(sea.partitions.iter().filter(|&&id| sea.longest(since, |it| it == id) == u128::MAX));
    assert!(stuck.is_empty(), "seed {seed}: {stuck:?}");
    let calm = sea.now;
    sea.load(300, 1);
    sea.run(5_000);
    assert!(sea.longest(calm, all) < 4_000, "seed {seed}: {:?}", sea.waits(calm, all));
}

#[test]
fn no_storm_forks_a_partition_and_every_bundle_commits_afterwards() {
    std::thread::scope(|scope| (0..3).for_each(|seed| _ = scope.spawn(move || storm(seed))));
}
