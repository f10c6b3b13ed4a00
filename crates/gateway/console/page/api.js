// The node's HTTP API, and the fields of its answers that the page reads.

/**
 * @typedef {{name: string, region: string, weight: number}} Validator
 * @typedef {{name: string, epoch: number, weight: number, quorum: number, reachable_weight: number | null,
 *   validators: Validator[], missing: string[]}} Ledger
 * @typedef {{ledger: string, toward: string, percent: number, connected: boolean}} Margin
 * @typedef {{ledger: string, height: number, leader: string | null}} Side
 * @typedef {{name: string, mode: "joint" | "solo", height: number, leader: string | null, ready: boolean,
 *   margins: Margin[], sides: Side[], in_flight: number}} Partition
 * @typedef {{role: string, ready: boolean, partitions: Partition[], ledgers: Ledger[], warnings: string[],
 *   unreported?: string[], troubles: {kind: string}[]}} Status
 * @typedef {{pool: string, free: number, booked: number, pending: number, closed?: number,
 *   elsewhere?: Record<string, number>}} Pool
 * @typedef {{books: boolean, operates: string[], prefix?: string}} Me
 * @typedef {{block: string, operation: string, author: {account?: string},
 *   proof: {header: {draft: {height: number}}, quorums: {signature: string}[]}}} Certificate
 * @typedef {{ledger: string, pool: string, units: number[]}} Hold
 * @typedef {{state: string, holds: Hold[], expires_ms?: number, cancel_until_ms?: number, on_revoke?: string,
 *   legs?: {leg: number, mark?: string, terms?: string}[]}} BookingState
 * @typedef {{partition?: string, account: string, booking: string, state: string, holds: Hold[], released?: Hold[],
 *   revoked_by?: string, reason?: string, replaces?: string, replaced_by?: string,
 *   extended_to_ms?: number, amended?: {ledger: string, leg: number, mark?: string}}} Change
 * @typedef {{status: "committed" | "refused" | "pending" | "ok" | "error", key?: string, partition?: string,
 *   error?: {code: string, field?: string}, reason?: string, leg?: number, effect?: string, height?: number,
 *   index?: number, assurance?: string, holds?: Hold[], certificate?: Certificate, pools?: Pool[], time_ms?: number,
 *   booking?: BookingState, changes?: Change[], next?: string, more?: boolean, passed_over?: string[],
 *   statement?: {ledger: string, account: string, count: number, hash: string},
 *   bookings?: (BookingState & {partition: string})[], options?: {reason?: string, free: number}[],
 *   account?: {max_units?: number, units: number}, rules?: {max_per_account?: number}}} Outcome
 */

/** Longer than an operation's default `wait_ms`. */
const WRITE_WAIT_MS_MAX = 15_000;
const READ_WAIT_MS_MAX = 5_000;
/** A partition without a quorum holds up a look-up for this long. */
const LOOKUP_WAIT_MS = 2_000;
/** So many partitions' units fit side by side. */
const COMPARED_MAX = 6;

export class Unauthorized extends Error {
  constructor() {
    super("This node does not accept that token.");
  }
}

export class Api {
  #token;

  /** @param {string} token */
  constructor(token) {
    // No other token fits in a header.
    if (!/^[ -~]+$/.test(token)) throw new Unauthorized();
    this.#token = token;
  }

  /** @type {(path: string, waitMs: number, body?: string) => Promise<Response>} */
  #call(path, waitMs, body) {
    return fetch(`../${path}`, {
      method: body ? "POST" : "GET",
      body,
      headers: { Authorization: `Bearer ${this.#token}`, "Content-Type": "application/json" },
      cache: "no-store",
      redirect: "error",
      signal: AbortSignal.timeout(waitMs),
    });
  }

  /** @param {string} path */
  async #get(path) {
    const response = await this.#call(path, READ_WAIT_MS_MAX);
    if (response.status === 401) throw new Unauthorized();
    if (!response.ok) throw new Error(`HTTP ${response.status}`);
    return response;
  }

  /** @returns {Promise<Status>} */
  async status() {
    return (await this.#get("v1/status")).json();
  }

  /** @returns {Promise<Me>} */
  async me() {
    return (await this.#get("v1/me")).json();
  }

  /** @param {string} partition */
  async sets(partition) {
    const sets = await (await this.#get(`v1/sets?partition=${encodeURIComponent(partition)}`)).text();
    if (JSON.parse(sets).more) throw new Error("The handovers don't fit in one answer.");
    const directory = await (await this.#get("v1/directory")).text();
    // They are joined as text, since parsing would round large numbers.
    return `{"directory":${directory},${sets.slice(1)}`;
  }

  async metrics() {
    return (await this.#get("metrics")).text();
  }

  /**
   * Reads what this node knows to be decided, which costs the validators nothing.
   * @param {string} op
   * @param {object} fields
   * @returns {Promise<Outcome>}
   */
  async read(op, fields) {
    const body = JSON.stringify({ op, consistency: "local", ...fields });
    return (await this.#call("v1/ops", READ_WAIT_MS_MAX, body)).json();
  }

  /**
   * The bookings with this key, which a quorum confirms. With no answer the outcome is `pending`.
   * @type {(booking: string, partition?: string) => Promise<Outcome>}
   */
  lookUp(booking, partition) {
    const read = this.read("read_booking", { partition, booking, consistency: "latest", wait_ms: LOOKUP_WAIT_MS });
    return read.catch(() => ({ status: "pending" }));
  }

  /** @type {(partition: string, booking: string) => Promise<BookingState | undefined>} */
  async booking(partition, booking) {
    return (await this.lookUp(booking, partition)).booking;
  }

  /**
   * A ledger's partitions, with its base chain first. Of many, it gives those with the most free units of these pools.
   * @type {(partitions: Partition[], ledger: string, pools: string[]) => Promise<string[]>}
   */
  async fullest(partitions, ledger, pools) {
    const names = partitionsOf(partitions, ledger).sort((a, b) => Number(b === ledger) - Number(a === ledger));
    if (names.length <= COMPARED_MAX) return names;
    const found = await this.read("search", { ledger, partition: ledger, pools }).catch(() => undefined);
    /** @param {string} name */
    const free = (name) => (found?.pools ?? []).reduce((sum, { elsewhere }) => sum + (elsewhere?.[name] ?? 0), 0);
    const others = names.filter((name) => free(name) > 0).sort((a, b) => free(b) - free(a));
    return [ledger, ...others].slice(0, COMPARED_MAX);
  }

  /**
   * With no answer the outcome is `pending`. The answer's own text comes too, since parsing may round its numbers.
   * @param {object} op
   * @returns {Promise<{outcome: Outcome, text: string}>}
   */
  async write(op) {
    try {
      const text = await (await this.#call("v1/ops", WRITE_WAIT_MS_MAX, JSON.stringify(op))).text();
      return { outcome: JSON.parse(text), text };
    } catch {
      return { outcome: { status: "pending" }, text: "" };
    }
  }
}

/**
 * Whether the error holds for every attempt with the same key and body. Any other may be the answer to a repeat of a write
 * that is under way, since a browser or a proxy sends a request again by itself when its connection breaks.
 * A lack of rights counts only if the page has sent the write once, since it may have had them before.
 * @type {(outcome: Outcome, isFirst: boolean) => boolean}
 */
export const canNeverAct = ({ error }, isFirst) =>
  ["key_reused", "invalid", "too_large", ...(isFirst ? ["unauthorized", "account_full"] : [])].includes(
    error?.code ?? "",
  );

export function freshKey() {
  const digits = [...crypto.getRandomValues(new Uint8Array(12))].map((byte) => byte.toString(16).padStart(2, "0"));
  return `console-${digits.join("")}`;
}

/** @type {(partitions: Partition[], ledger: string) => string[]} */
export const partitionsOf = (partitions, ledger) =>
  partitions.filter(({ sides }) => sides.some((side) => side.ledger === ledger)).map(({ name }) => name);

/**
 * A pool's free units outside these partitions, by the answer of one of them.
 * @type {(pool: Pool | undefined, shown: string[]) => number}
 */
export const freeBeyond = (pool, shown) =>
  Object.entries(pool?.elsewhere ?? {}).reduce((sum, [name, free]) => sum + (shown.includes(name) ? 0 : free), 0);
