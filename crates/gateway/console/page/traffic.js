// Shows this node's throughput and latency, from the differences between readings of its metrics.

import { drawing, element, figure, muted, shape, show } from "./dom.js";

const HISTORY_MS = 60_000;

/**
 * A reading has running totals. `waits` has each bucket's upper bound in seconds, and the bookings up to it.
 * @typedef {{bookings: Map<string, number>, reads: number, waits: Map<number, number>, time: number}} Reading
 * @typedef {{time: number, committed: number, refused: number, failed: number, reads: number,
 *   p50?: number, p99?: number}} Point
 */

/** @type {Reading | undefined} */
let previous;
/** @type {Point[]} */
let points = [];

/** @param {string} metrics */
export function showTraffic(metrics) {
  const reading = parse(metrics, performance.now());
  const point = previous && between(previous, reading);
  previous = reading;
  points = points.filter(({ time }) => reading.time - time <= HISTORY_MS).concat(point ?? []);
  const others = point && `${figure(point.refused)} refused · ${figure(point.failed)} other`;
  show(
    "#traffic",
    tile("Bookings committed", "committed", "/s", others),
    tile("Reads answered", "reads", "/s"),
    tile("Booking latency, median", "p50", " ms"),
    tile("Booking latency, 99th percentile", "p99", " ms"),
  );
}

/** A proxy should keep the metrics from the public, and the other panels don't need them. */
export const showNoTraffic = () =>
  show("#traffic", muted("This node's traffic isn't shown, since its metrics are out of reach."));

/** @type {(metrics: string, time: number) => Reading} */
export function parse(metrics, time) {
  /** @type {Reading} */
  const reading = { bookings: new Map(), reads: 0, waits: new Map(), time };
  for (const [, name, labels = "", value] of metrics.matchAll(/^chimera_api_(\w+)\{(.*)\} (\S+)$/gm)) {
    const label = Object.fromEntries([...labels.matchAll(/(\w+)="([^"]*)"/g)].map((match) => match.slice(1)));
    if (name === "outcomes_total" && label.class === "book") reading.bookings.set(label.result, Number(value));
    if (name === "outcomes_total" && label.class === "read" && label.result === "ok") reading.reads = Number(value);
    if (name === "wait_seconds_bucket" && label.class === "book") {
      reading.waits.set(label.le === "+Inf" ? Infinity : Number(label.le), Number(value));
    }
  }
  return reading;
}

/**
 * Nothing if a total fell, which means that the node has restarted.
 * @type {(before: Reading, after: Reading) => Point | undefined}
 */
export function between(before, after) {
  const seconds = (after.time - before.time) / 1000;
  const rates = [...after.bookings].map(([result, total]) => ({
    result,
    rate: (total - (before.bookings.get(result) ?? 0)) / seconds,
  }));
  const reads = (after.reads - before.reads) / seconds;
  if (reads < 0 || rates.some(({ rate }) => rate < 0)) return undefined;
  const point = { time: after.time, committed: 0, refused: 0, failed: 0, reads };
  for (const { result, rate } of rates)
    point[result === "committed" || result === "refused" ? result : "failed"] += rate;
  const waits = [...after.waits].map(([bound, total]) => ({ bound, count: total - (before.waits.get(bound) ?? 0) }));
  return { ...point, p50: quantileMs(waits, 0.5), p99: quantileMs(waits, 0.99) };
}

/**
 * Interpolates within a bucket, as Prometheus does. Beyond the last bound it gives that bound.
 * @type {(buckets: {bound: number, count: number}[], share: number) => number | undefined}
 */
function quantileMs(buckets, share) {
  const rank = share * (buckets.at(-1)?.count ?? 0);
  const index = buckets.findIndex(({ count }) => count >= rank);
  const [lower, upper] = [buckets[index - 1] ?? { bound: 0, count: 0 }, buckets[index]];
  if (rank <= 0 || !upper) return undefined;
  const width = upper.bound === Infinity ? 0 : upper.bound - lower.bound;
  return 1000 * (lower.bound + (width * (rank - lower.count)) / (upper.count - lower.count));
}

/** @type {(title: string, series: keyof Point, unit: string, note?: string) => HTMLElement} */
function tile(title, series, unit, note = "") {
  const latest = points.at(-1)?.[series];
  const peak = Math.max(0, ...points.map((point) => point[series] ?? 0));
  const value = element("span", "", element("strong", "", latest === undefined ? "–" : figure(latest)), muted(unit));
  return element(
    "div",
    `card ${series}`,
    element("h2", "muted", title),
    element("div", "spread", value, muted(note)),
    drawing("chart", `${title} in the last minute`, curve(series, 1.15 * peak || 1)),
    element("div", "spread axis", muted("this node, last minute"), muted(`peak ${figure(peak)}${unit}`)),
  );
}

/** @type {(series: keyof Point, top: number) => SVGElement[]} */
function curve(series, top) {
  const now = points.at(-1)?.time ?? 0;
  const corners = points.flatMap(({ time, [series]: value }) =>
    value === undefined ? [] : [[100 - (100 * (now - time)) / HISTORY_MS, 100 - (100 * value) / top]],
  );
  if (corners.length < 2) return [];
  const area = [[corners[0]?.[0], 100], ...corners, [corners.at(-1)?.[0], 100]];
  return [shape("polygon", { points: area.join(" ") }), shape("polyline", { points: corners.join(" ") })];
}
