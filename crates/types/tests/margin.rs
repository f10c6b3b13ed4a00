use chimera_types::trust::{Weight, common_weight, margin, quorum};
use proptest::prelude::*;

fn brute_force(weights: &[(Weight, Weight)]) -> u64 {
    let weigh = |subset: u32, pick: fn(&(Weight, Weight)) -> Weight| -> u64 {
        weights.iter().enumerate().filter(|(i, _)| subset >> i & 1 == 1).map(|(_, w)| u64::from(pick(w))).sum()
    };
    let all = (1 << weights.len()) - 1;
    let quorums = |pick| (0..=all).filter(|&s| weigh(s, pick) >= quorum(weigh(all, pick))).collect::<Vec<u32>>();
    let (of_a, of_b) = (quorums(|w| w.0), quorums(|w| w.1));
    of_a.iter().flat_map(|a| of_b.iter().map(move |b| a & b)).map(|both| weigh(both, |w| w.0)).min().unwrap_or(0)
}

proptest! {
    #[test]
    fn the_margin_never_exceeds_brute_force(weights in prop::collection::vec((0..12u32, 0..12u32), 1..9)) {
        prop_assert!(common_weight(&weights) <= brute_force(&weights));
    }
}

#[test]
fn a_quorum_is_more_than_two_thirds() {
    assert_eq!([3, 4, 45, 70, 90].map(quorum), [3, 3, 31, 47, 61]);
}

#[test]
fn identical_ledgers_share_half_of_four_validators() {
    assert_eq!(margin(&[(1, 1); 4]), 5_000);
}
