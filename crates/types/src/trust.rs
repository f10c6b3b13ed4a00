//! The arithmetic of weighted quorums, and of how far two ledgers' quorums must overlap.

/// A validator's voting weight in one ledger. Sums are taken as `u64`.
pub type Weight = u32;

/// Shares of a ledger's weight are counted in hundredths of a percent.
pub const WHOLE: u32 = 10_000;

/// The least weight that is more than two thirds of `total`.
pub fn quorum(total: u64) -> u64 {
    total * 2 / 3 + 1
}

/// The most weight that a quorum can do without.
pub fn omissible(total: u64) -> u64 {
    total.saturating_sub(quorum(total))
}

/// A lower bound on the weight of ledger A that any A quorum and any B quorum have in common.
///
/// `weights` holds each validator's weight in A and in B, zero where it is no member.
pub fn common_weight(weights: &[(Weight, Weight)]) -> u64 {
    let total_a: u64 = weights.iter().map(|&(a, _)| u64::from(a)).sum();
    let total_b: u64 = weights.iter().map(|&(_, b)| u64::from(b)).sum();
    let mut shared: Vec<(u64, u64)> =
        weights.iter().filter(|&&(a, b)| a > 0 && b > 0).map(|&(a, b)| (a.into(), b.into())).collect();
    let shared_a: u64 = shared.iter().map(|&(a, _)| a).sum();

    // A fractional knapsack: B's quorum leaves out those who cost it least for each unit of A weight.
    shared.sort_by(|&(a1, b1), &(a2, b2)| (a2 * b1).cmp(&(a1 * b2)));
    let mut room = omissible(total_b);
    let mut omitted_by_b = 0;
    for (a, b) in shared {
        let taken = b.min(room);
        omitted_by_b += a * taken / b;
        room -= taken;
    }
    shared_a.saturating_sub(omissible(total_a)).saturating_sub(omitted_by_b)
}

/// The margin of A toward B: [`common_weight`] as a share of A's weight, out of [`WHOLE`], rounded down.
pub fn margin(weights: &[(Weight, Weight)]) -> u32 {
    let total_a: u64 = weights.iter().map(|&(a, _)| u64::from(a)).sum();
    (common_weight(weights) * u64::from(WHOLE)).checked_div(total_a).unwrap_or(0) as u32
}
