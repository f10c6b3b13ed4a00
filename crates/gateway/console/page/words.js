// Says what the API's codes mean. No message of the node or the browser reaches the page.

/** @import {Hold, Outcome} from "./api.js" */
import { badge, table } from "./dom.js";

export const NO_ANSWER = "This node does not answer.";

const ERRORS = new Map([
  ["unauthorized", "This token or this gateway may not do that."],
  ["account_full", "The ledgers keep no more of this account's bookings. It may be suspended."],
  ["too_large", "The request is too large."],
  ["key_reused", "This key was already used for something else. Find it under Bookings, or enter another key."],
  ["overloaded", "The gateway is busy. Try again in a moment."],
  ["partition_unavailable", "That partition can't answer now, because a ledger is out of reach. Try again later."],
  ["behind", "This node is catching up. Try again in a moment."],
]);

const FIELDS = new Map([
  ["key", "A key has at most 64 bytes."],
  ["booking", "A key has at most 64 bytes."],
  ["pool", "A pool's name has at most 128 bytes."],
  ["pools", "A pool's name has at most 128 bytes."],
  ["legs", "These ledgers have no partition together."],
  ["units", "Write the units as ranges from 0 to 65535, such as 0-9,12."],
  ["to", "Choose two different partitions."],
]);

const REASONS = new Map([
  ["sold_out", "too few units are free"],
  ["unit_unavailable", "those units are not free"],
  ["unknown_pool", "the partition has no such pool, or it is retired"],
  ["cancelled", "this key was cancelled before the booking arrived"],
  ["given_up", "the booking with this key was given up"],
  ["preempted", "the partition has no booking with that key"],
  ["min_pools", "that pool is sold only as part of a longer stay or journey"],
  ["min_nights", "that night is sold only as part of a longer stay"],
  ["sell_until_ms", "its sales have ended"],
  ["stop_sell", "its supplier has stopped sales"],
  ["has_capacity", "it is sold by count, and not by number"],
  ["offer_keys", "it is sold only on an offer that its supplier has signed"],
  ["max_per_account", "that is more of it than one account may hold"],
  ["account_suspended", "a ledger has suspended this account"],
  ["account_limit", "this account has reached a ledger's cap"],
  ["not_allowed", "one of these ledgers has left another as a partner"],
  ["insufficient_overlap", "the ledgers share too few validators at the moment"],
  ["already_stocked", "the ledger already has some of those units"],
  ["retired", "the pool is retired"],
  ["too_complex", "its legs compete for the same pools in too many ways"],
  ["cancel_until_ms", "the time for cancelling it has passed"],
  ["marked", "its supplier has marked a leg, for instance as used"],
  ["unsettled", "those units await a verdict, so try again later"],
]);

/** @param {Outcome} outcome */
export function explainError({ error }) {
  const field = error?.field
    ?.replace(/\[\d+\]/g, "")
    .split(".")
    .at(-1);
  const invalid = error?.code === "invalid" ? (FIELDS.get(field ?? "") ?? "Check what you entered.") : undefined;
  return invalid ?? ERRORS.get(error?.code ?? "") ?? "The node turned that down.";
}

/** @type {(outcome: Outcome) => string} */
export const explainRefusal = ({ reason = "" }) => REASONS.get(reason) ?? `the ledgers gave the reason “${reason}”`;

/**
 * Spaces are part of a name, and a page would hide them at its ends or in a row.
 * @type {(name: string) => string}
 */
export const visible = (name) => name.replace(/^\s+|\s+$|\s{2,}/g, (spaces) => "␣".repeat(spaces.length));

/** @type {(state: string) => boolean} */
export const stands = (state) => state === "booked" || state === "held";

/** @type {(state: string) => HTMLElement} */
export const stateBadge = (state) =>
  badge(state === "booked" ? "good" : /^(held|pending)$/.test(state) ? "warn" : "bad", state);

/** @param {Hold[]} holds */
export function holdsTable(holds) {
  return table(
    ["Ledger", "Pool", "Unit numbers"],
    holds.map(({ ledger, pool, units }) => [ledger, visible(pool), ranges(units)]),
  );
}

/** @param {number[]} units Ascending. */
export function ranges(units) {
  const firsts = units.filter((unit, at) => units[at - 1] !== unit - 1);
  const lasts = units.filter((unit, at) => units[at + 1] !== unit + 1);
  return firsts.map((first, at) => (first === lasts[at] ? first : `${first}-${lasts[at]}`)).join(", ");
}

const NAMED_MAX = 8;

/** @type {(names: string[]) => string} */
export const some = (names) =>
  names.slice(0, NAMED_MAX).join(", ") + (names.length > NAMED_MAX ? ` and ${names.length - NAMED_MAX} more` : "");
