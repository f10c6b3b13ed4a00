// The node's HTTP API, and the fields of its answers that the page reads.

/**
 * @typedef {{name: string, region: string, weight: number}} Validator
 * @typedef {{name: string, epoch: number, weight: number, quorum: number, reachable_weight: number | null,
 *   validators: Validator[], missing: string[]}} Ledger
 * @typedef {{ledger: string, toward: string, percent: number, connected: boolean}} Margin
 * @typedef {{ledger: string, height: number, leader: string | null}} Side
 * @typedef {{name: string, mode: "joint" | "solo", height: number, leader: string | null, ready: boolean,
 *   margins: Margin[], sides: Side[], in_flight: number}} Partition
 * @typedef {{role: string, ready: boolean, partitions: Partition[], ledgers: Ledger[], warnings: string[]}} Status
 * @typedef {{pool: string, free: number, booked: number, pending: number}} Pool
 * @typedef {{block: string, operation: string, proof: {quorums: {signature: string}[]}}} Certificate
 * @typedef {{status: "committed" | "refused" | "pending" | "ok" | "error", key?: string, partition?: string,
 *   error?: {message: string}, reason?: string, leg?: number, height?: number, index?: number, assurance?: string,
 *   holds?: {ledger: string, pool: string, units: number[]}[], certificate?: Certificate, pools?: Pool[],
 *   next?: string}} Outcome
 */

/** Longer than an operation's default `wait_ms`. */
const WRITE_WAIT_MS_MAX = 15_000;
const READ_WAIT_MS_MAX = 5_000;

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

  async metrics() {
    return (await this.#get("metrics")).text();
  }

  /**
   * Reads what this node knows to be decided, which costs the validators nothing.
   * @param {object} fields
   * @returns {Promise<Outcome>}
   */
  async search(fields) {
    const body = JSON.stringify({ op: "search", consistency: "local", ...fields });
    return (await this.#call("v1/ops", READ_WAIT_MS_MAX, body)).json();
  }

  /**
   * Also returns the answer's own text, since parsing may round a certificate's numbers.
   * @param {object} fields
   * @returns {Promise<{outcome: Outcome, text: string}>}
   */
  async book(fields) {
    const response = await this.#call("v1/ops", WRITE_WAIT_MS_MAX, JSON.stringify({ op: "book", ...fields }));
    const text = await response.text();
    return { outcome: JSON.parse(text), text };
  }
}
