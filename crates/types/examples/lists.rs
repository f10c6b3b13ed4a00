//! Measures the size of quorums with parts, and the time that they take to verify. See journal/listed-votes.md.
//!
//! Each time is the least of many tries on fresh signatures, so that a busy machine spoils it little.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_types::testing::{listed_by, part_of};
use chimera_types::*;

const LEDGERS: u8 = 56;
const VALIDATORS: usize = 22;
/// Ledger `n` has the validators from `n` times this on.
const STRIDE: usize = 7;
const TRIES: u64 = 30;
const SALT: VoteSalt = VoteSalt([7; _]);

fn network(keys: &[Secret]) -> Arc<Network> {
    let card = |(at, key)| Card::new(format!("v{at}"), "here".into(), "localhost:1".into(), key);
    let validators = Vec::from_iter(keys.iter().enumerate().map(card).map(|card| Validator { card, weight: 1 }));
    let ledger = |ledger: u8| {
        let validators = validators[usize::from(ledger) * STRIDE..][..VALIDATORS].to_vec();
        let set = ValidatorSet { id: SetId { ledger, epoch: 0 }, validators, min_margin: 1, require_overlap: false };
        Ledger { name: format!("l{ledger:02}"), operator: keys[0].identity(), accounts: [].into(), set: set.into() }
    };
    let pairs = (1..LEDGERS).map(|partner| vec![0, partner]);
    let partitions = (0..LEDGERS).map(|id| vec![id]).chain(pairs).chain([3, 4, 8].map(|n| (0..n).collect())).collect();
    let ledgers = (0..LEDGERS).map(ledger).collect();
    Network::new(Genesis { format: GENESIS_FORMAT, name: "n".into(), ledgers, partitions, round_trips_ms: [].into() })
        .expect("the genesis is well formed")
}

fn sets_of(network: &Arc<Network>, ledgers: &[LedgerId]) -> Sets {
    let partition = network.partitions().find(|&it| *network.ledgers_of(it) == *ledgers).expect("it is listed");
    Sets::new(network.clone(), partition)
}

fn decision(sets: &Sets, height: u64) -> Statement {
    let ballot = Ballot { term: 1, round: 0, sets: sets.latest_ids() };
    Statement { kind: Kind::TwoA, ballot, height, block: Hash::ZERO }
}

fn plain(sets: &Sets, statement: Statement, keys: &[Secret]) -> Quorum {
    let voters = sets.voters(&statement.ballot).expect("the sets are known");
    let (mut signers, digest) =
        (Signers::none(voters.members().len()), statement.digest(sets.network(), sets.partition()));
    let seated = keys.iter().filter(|key| voters.index_of(&key.identity()).map(|seat| signers.insert(seat)).is_some());
    let shares = Vec::from_iter(seated.map(|key| key.share(Scheme::Bls, &digest)));
    Quorum::new(statement, signers, Scheme::Bls.aggregate(shares.iter()).expect("somebody signs"))
}

/// The decisions of `count` blocks of ledger 0's partitions, by one list for each ledger.
fn convoy<'a>(partitions: &'a [Sets], count: usize, serial: u64, keys: &[Secret]) -> Vec<(&'a Sets, Quorum)> {
    let blocks = partitions.iter().cycle().take(count).zip(serial << 32..);
    let mut all = Vec::from_iter(blocks.map(|(sets, height)| (sets, Quorum::of_parts(decision(sets, height), vec![]))));
    for ledger in 0..=partitions.len() as LedgerId {
        let own = Vec::from_iter(all.iter_mut().filter(|(sets, _)| sets.ledgers().contains(&ledger)));
        let leaves = own.iter().map(|(sets, it)| it.statement.leaf(sets.network().id(), sets.partition(), SALT));
        let (list, (sets, first)) = (List::new(leaves.collect()).expect("it has leaves"), &*own[0]);
        let part = part_of(sets, sets.latest(ledger), &first.statement, list.place(0, SALT), keys).expect("all sign");
        for (at, (_, quorum)) in own.into_iter().enumerate() {
            quorum.parts.push(Part { place: list.place(at, SALT), ..part.clone() });
        }
    }
    all
}

fn least<T>(tries: u64, make: impl Fn(u64) -> T, check: impl Fn(&T) -> bool) -> Duration {
    let time = |input: T| {
        let start = Instant::now();
        assert!(check(black_box(&input)));
        start.elapsed()
    };
    (1..=tries).map(make).map(time).min().unwrap_or_default()
}

fn main() {
    let keys =
        (0..(usize::from(LEDGERS) * STRIDE + VALIDATORS) as u64).map(|at| Secret::from_seed(Hash::of("key", &at).0));
    let keys = Vec::from_iter(keys);
    let network = network(&keys);
    println!("ledgers  leaves  bytes   JSON  to verify");
    for (ledgers, leaves) in [1, 2, 3, 4, 8].into_iter().flat_map(|n| [0, 16, 256, 4_096].map(|leaves| (n, leaves))) {
        let sets = sets_of(&network, &Vec::from_iter(0..ledgers));
        let make = |height| match leaves {
            0 => plain(&sets, decision(&sets, height), &keys),
            _ => listed_by(&sets, decision(&sets, height), leaves, &keys),
        };
        let (time, json) = (least(TRIES, make, |it| sets.verify(it).is_ok()), serde_json::json!(make(0)).to_string());
        println!("{ledgers:7} {leaves:7} {:6} {:6} {time:>10.2?}", encode(&make(0)).len(), json.len());
    }
    println!("\n  lists  blocks   together  one by one");
    for (lists, blocks) in [(3, 8), (12, 40), (56, 200)] {
        let partitions = Vec::from_iter((1..lists).map(|partner| sets_of(&network, &[0, partner])));
        let make = |serial| convoy(&partitions, blocks, serial, &keys);
        let together = least(TRIES, make, |all| {
            verify_together(all.iter().map(|(sets, quorum)| (*sets, quorum))).iter().all(Result::is_ok)
        });
        let apart =
            least(TRIES, |serial| make(TRIES + serial), |all| all.iter().all(|(sets, it)| sets.verify(it).is_ok()));
        println!("{lists:7} {blocks:7} {together:>10.2?} {apart:>11.2?}");
    }
}
