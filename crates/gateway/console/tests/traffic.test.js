import assert from "node:assert/strict";
import { test } from "node:test";
import { between, parse } from "../page/traffic.js";

/** @type {(seconds: number, committed: number, overloaded: number, waits: number[]) => ReturnType<typeof parse>} */
function reading(seconds, committed, overloaded, waits) {
  const lines = [
    `chimera_api_outcomes_total{class="book",result="committed"} ${committed}`,
    `chimera_api_outcomes_total{class="book",result="overloaded"} ${overloaded}`,
    `chimera_api_outcomes_total{class="amend",result="committed"} ${1000 * seconds}`,
    ...["0.25", "0.5", "+Inf"].map((le, at) => `chimera_api_wait_seconds_bucket{le="${le}",class="book"} ${waits[at]}`),
  ];
  return parse(lines.join("\n"), 1000 * seconds);
}

test("rates and quantiles cover only the bookings between two readings", () => {
  const point = between(reading(1, 900, 0, [900, 900, 900]), reading(3, 1000, 8, [900, 1000, 1000]));
  assert.deepEqual(point, { time: 3000, committed: 50, refused: 0, failed: 4, reads: 0, p50: 375, p99: 497.5 });
});

test("waits beyond the last bucket show as its bound", () => {
  assert.equal(between(reading(1, 0, 0, [0, 0, 0]), reading(2, 5, 0, [0, 0, 5]))?.p50, 500);
});

test("an idle node has no latency, and a restarted one no rate", () => {
  assert.equal(between(reading(1, 5, 0, [5, 5, 5]), reading(2, 5, 0, [5, 5, 5]))?.p50, undefined);
  assert.equal(between(reading(1, 5, 0, [5, 5, 5]), reading(2, 1, 0, [1, 1, 1])), undefined);
});
