// Weighted quorums, and how far two ledgers' quorums must overlap.

import type { Validator, ValidatorSet } from "./chain.js";

export const WHOLE = 10_000;

export const weightOf = (validators: Validator[]): bigint =>
  validators.reduce((sum, validator) => sum + BigInt(validator.weight), 0n);

export const quorumOf = (set: ValidatorSet): bigint => (weightOf(set.validators) * 2n) / 3n + 1n;

const omissible = (set: ValidatorSet): bigint => weightOf(set.validators) - quorumOf(set);

/** A lower bound on the share of its own weight that any two quorums have in common, out of `WHOLE`. */
function margin(own: ValidatorSet, other: ValidatorSet): bigint {
  const costs = new Map(other.validators.map(({ card, weight }) => [card.identity.toLowerCase(), BigInt(weight)]));
  const shared = own.validators.flatMap(({ card, weight }) => {
    const cost = costs.get(card.identity.toLowerCase());
    return cost ? [{ weight: BigInt(weight), cost }] : [];
  });
  // The other's quorum leaves out those who cost it least for each unit of our weight.
  shared.sort((a, b) => Number(b.weight * a.cost - a.weight * b.cost));
  let [common, room] = [-omissible(own), omissible(other)];
  for (const { weight, cost } of shared) {
    // biome-ignore lint/complexity/useMathMinMax: Math.min throws on a BigInt.
    const taken = cost < room ? cost : room;
    common += weight - (weight * taken) / cost;
    room -= taken;
  }
  return common > 0n ? (common * BigInt(WHOLE)) / weightOf(own.validators) : 0n;
}

export const connected = (a: ValidatorSet, b: ValidatorSet): boolean =>
  margin(a, b) >= a.min_margin && margin(b, a) >= b.min_margin;
