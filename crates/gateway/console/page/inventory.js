// Shows a page of one ledger's pools, with their units in each of its partitions.

/** @import {Api, Me, Outcome, Status} from "./api.js" */
import { freeBeyond, partitionsOf } from "./api.js";
import { element, figure, find, muted, offer, show, table } from "./dom.js";
import { explainError, NO_ANSWER, visible } from "./words.js";

const PAGE_POOLS = 8;
const SCAN_POOLS = 1_024;
/** A search pauses after this many requests, the fewer if it has found something. Next takes it further. */
const SCAN_PAGES_MIN = 6;
const SCAN_PAGES_MAX = 256;

/** @typedef {{prefix: string, cursor?: string, skip: number}} Position A page of the API's search, and a pool on it. */

/** Unicode doesn't split these letters into a plain one and an accent. */
const PLAIN = new Map(Object.entries({ Ł: "L", Ø: "O", Đ: "D", Ð: "D", Ħ: "H", Ŧ: "T", Æ: "AE", Œ: "OE", Þ: "TH" }));

/**
 * A name as a plain keyboard spells it. Capitals also make one spelling of ß and ss, of ı and i, and of ς and σ.
 * @type {(text: string) => string}
 */
const fold = (text) =>
  text
    .normalize("NFKD")
    .toUpperCase()
    .replace(/\p{M}/gu, "")
    .replace(/[^ -~]/g, (letter) => PLAIN.get(letter) ?? letter);

export class Inventory {
  #api;
  #pick;
  /** All the pools that the token may see begin with this. */
  #scope;
  #ledger = find("#inventory-ledger", HTMLSelectElement);
  #words = find("#inventory-words", HTMLInputElement);
  #back = find("#inventory-back", HTMLButtonElement);
  #forward = find("#inventory-next", HTMLButtonElement);
  /** @type {Status["partitions"]} */
  #partitions = [];
  /** @type {Position[]} The positions that led to this page. */
  #positions = [];
  /** @type {Position | undefined} */
  #next;
  /** @type {string[] | undefined} This page's pools, if finding them took too long to repeat at each refresh. */
  #kept;
  /** Counts the user's choices, so that a late answer to an earlier one is dropped. */
  #choice = 0;
  #loads = 0;

  /**
   * @param {Api} api
   * @param {Me} me
   * @param {(ledger: string, pool: string) => void} pick
   */
  constructor(api, { operates: [own], prefix = "" }, pick) {
    this.#scope = prefix;
    this.#ledger.replaceChildren(...(own ? [new Option(own, own)] : []));
    this.#api = api;
    this.#pick = pick;
    this.#ledger.onchange = () => this.#turnTo([]);
    this.#words.oninput = () => this.#turnTo([]);
    this.#back.onclick = () => this.#turnTo(this.#positions.slice(0, -1));
    this.#forward.onclick = () => this.#turnTo(this.#positions.concat(this.#next ?? []));
  }

  /** @param {Status} status */
  async refresh({ partitions }) {
    this.#partitions = partitions;
    const baseChains = partitions.filter(({ sides }) => sides.length === 1).map(({ name }) => name);
    offer(this.#ledger, baseChains);
    if (this.#loads === 0) await this.#load();
  }

  /** @param {Position[]} positions */
  async #turnTo(positions) {
    this.#positions = positions;
    this.#kept = undefined;
    this.#choice += 1;
    this.#forward.disabled = true;
    await this.#load();
  }

  async #load() {
    const choice = this.#choice;
    this.#loads += 1;
    const view = await this.#read(this.#ledger.value, choice).catch(() => element("p", "problem", NO_ANSWER));
    this.#loads -= 1;
    if (choice !== this.#choice) return;
    this.#back.disabled = this.#positions.length === 0;
    this.#forward.disabled = this.#next === undefined;
    show("#inventory", view);
  }

  /** @type {(ledger: string, choice: number) => Promise<HTMLElement>} */
  async #read(ledger, choice) {
    const pools = this.#kept ?? (await this.#scan(ledger, choice));
    if (!Array.isArray(pools)) return element("p", "problem", explainError(pools));
    if (pools.length === 0)
      return element("p", "muted", this.#next ? "No pools so far. Next searches on." : "No pools.");
    const partitions = await this.#api.fullest(this.#partitions, ledger, pools);
    const found = await Promise.all(
      partitions.map((partition) => this.#api.read("search", { ledger, partition, pools })),
    );
    const rows = pools.map((pool) => [this.#name(ledger, pool), ...found.map((one) => units(one, pool))]);
    const headings = ["Pool: free / all units in", ...partitions];
    const hidden = partitionsOf(this.#partitions, ledger).length - partitions.length;
    if (hidden <= 0) return table(headings, rows);
    const counts = new Map(found[0]?.pools?.map((pool) => [pool.pool, freeBeyond(pool, partitions)]));
    if ([...counts.values()].some((free) => free > 0)) {
      headings.push("the others");
      for (const [at, pool] of pools.entries()) rows[at]?.push(muted(`${figure(counts.get(pool) ?? 0)} free`));
    }
    const note = `Partitions without a column: ${figure(hidden)}. Only their free units are counted.`;
    return element("div", "", table(headings, rows), element("p", "muted", note));
  }

  /**
   * Finds a page of pools, or else an error. First come those that start with the text, which the node finds at once.
   * Then come the others that have every word, in any case and with or without accents.
   * All stock starts on the base chain, so that is where the pools are listed.
   * @type {(ledger: string, choice: number) => Promise<string[] | Outcome>}
   */
  async #scan(ledger, choice) {
    const [typed, scope] = [this.#words.value.trim().normalize(), this.#scope];
    const text = typed.startsWith(scope) ? typed : scope + typed;
    const words = fold(typed).split(/\s+/);
    /** @type {(pool: string) => boolean} */
    const isOtherMatch = (pool) => !pool.startsWith(text) && words.every((word) => fold(pool).includes(word));
    /** @type {string[]} */
    const pools = [];
    /** @type {Position | undefined} */
    let position = this.#positions.at(-1) ?? { prefix: text, skip: 0 };
    let pages = 0;
    while (position && pools.length < PAGE_POOLS && pages++ < (pools.length > 0 ? SCAN_PAGES_MIN : SCAN_PAGES_MAX)) {
      const { prefix, cursor, skip } = /** @type {Position} */ (position);
      const limit = prefix === text ? PAGE_POOLS : SCAN_POOLS;
      const page = await this.#api.read("search", { ledger, partition: ledger, prefix, cursor, limit });
      if (!page.pools || choice !== this.#choice) return page;
      const others = prefix === scope ? undefined : { prefix: scope, skip: 0 };
      position = page.next === undefined ? others : { prefix, cursor: page.next, skip: 0 };
      for (const [at, { pool }] of page.pools.entries()) {
        if (at < skip || !(prefix === text || isOtherMatch(pool))) continue;
        if (pools.length === PAGE_POOLS) {
          position = { prefix, cursor, skip: at };
          break;
        }
        pools.push(pool);
      }
    }
    this.#next = position;
    this.#kept = pages > 2 ? pools : undefined;
    return pools;
  }

  /** @type {(ledger: string, pool: string) => HTMLElement} */
  #name(ledger, pool) {
    const button = element("button", "link", visible(pool));
    button.title = "Put it in the form";
    button.onclick = () => this.#pick(ledger, pool);
    return button;
  }
}

/** @type {(answer: Outcome, name: string) => HTMLElement} */
function units(answer, name) {
  if (!answer.pools) return Object.assign(element("span", "warn", "unknown"), { title: explainError(answer) });
  const { free = 0, booked = 0, pending = 0, closed = 0 } = answer.pools.find(({ pool }) => pool === name) ?? {};
  const all = free + booked + pending + closed;
  if (all === 0) return muted("–");
  const cell = element("span", "", element("b", free === 0 ? "bad" : "", figure(free)), muted(` / ${figure(all)}`));
  if (pending > 0) cell.append(element("div", "warn", `${figure(pending)} pending`));
  if (closed > 0) cell.append(element("div", "warn", `${figure(closed)} closed`));
  return cell;
}
