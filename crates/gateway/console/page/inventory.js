// Shows a page of one ledger's pools, with their units in each of its partitions.

/** @import {Api, Outcome, Status} from "./api.js" */
import { describe, element, figure, find, muted, offer, show, table } from "./dom.js";

const PAGE_POOLS = 8;

export class Inventory {
  #api;
  #pick;
  #ledger = find("#inventory-ledger", HTMLSelectElement);
  #prefix = find("#inventory-prefix", HTMLInputElement);
  #back = find("#inventory-back", HTMLButtonElement);
  #forward = find("#inventory-next", HTMLButtonElement);
  /** @type {Status["partitions"]} */
  #partitions = [];
  /** @type {string[]} The cursors that led to this page. */
  #cursors = [];
  /** @type {string | undefined} */
  #next;
  /** Counts the user's choices, so that a late answer to an earlier one is dropped. */
  #choice = 0;

  /**
   * @param {Api} api
   * @param {(ledger: string, pool: string) => void} pick
   */
  constructor(api, pick) {
    this.#api = api;
    this.#pick = pick;
    this.#ledger.onchange = () => this.#turnTo([]);
    this.#prefix.oninput = () => this.#turnTo([]);
    this.#back.onclick = () => this.#turnTo(this.#cursors.slice(0, -1));
    this.#forward.onclick = () => this.#turnTo(this.#cursors.concat(this.#next ?? []));
  }

  /** @param {Status} status */
  async refresh({ partitions }) {
    this.#partitions = partitions;
    const baseChains = partitions.filter(({ sides }) => sides.length === 1).map(({ name }) => name);
    offer(this.#ledger, baseChains);
    await this.#load();
  }

  /** @param {string[]} cursors */
  async #turnTo(cursors) {
    this.#cursors = cursors;
    this.#choice += 1;
    this.#forward.disabled = true;
    await this.#load();
  }

  async #load() {
    const choice = this.#choice;
    const { view, next } = await this.#read(this.#ledger.value).catch((error) => ({
      view: element("p", "problem", describe(error)),
      next: undefined,
    }));
    if (choice !== this.#choice) return;
    this.#next = next;
    this.#back.disabled = this.#cursors.length === 0;
    this.#forward.disabled = next === undefined;
    show("#inventory", view);
  }

  /**
   * All stock starts on the base chain, so that is where the pools are listed.
   * @param {string} ledger
   */
  async #read(ledger) {
    const query = { prefix: this.#prefix.value, cursor: this.#cursors.at(-1), limit: PAGE_POOLS };
    const base = await this.#api.search({ ledger, partition: ledger, ...query });
    if (base.error) throw new Error(base.error.message);
    const pools = base.pools?.map(({ pool }) => pool) ?? [];
    if (pools.length === 0) return { view: element("p", "muted", "No pools."), next: base.next };

    const shared = this.#partitions
      .filter(({ name, sides }) => name !== ledger && sides.some((side) => side.ledger === ledger))
      .map(({ name }) => name);
    const others = await Promise.all(shared.map((partition) => this.#api.search({ ledger, partition, pools })));
    const rows = pools.map((pool) => [this.#name(ledger, pool), ...[base, ...others].map((one) => units(one, pool))]);
    return { view: table(["Pool: free / all units in", ledger, ...shared], rows), next: base.next };
  }

  /** @type {(ledger: string, pool: string) => HTMLElement} */
  #name(ledger, pool) {
    const button = element("button", "link", pool);
    button.title = "Add to the bundle";
    button.onclick = () => this.#pick(ledger, pool);
    return button;
  }
}

/** @type {(answer: Outcome, name: string) => HTMLElement} */
function units(answer, name) {
  if (!answer.pools) return Object.assign(element("span", "warn", "unknown"), { title: answer.error?.message ?? "" });
  const { free = 0, booked = 0, pending = 0 } = answer.pools.find(({ pool }) => pool === name) ?? {};
  const all = free + booked + pending;
  if (all === 0) return muted("–");
  const cell = element("span", "", element("b", free === 0 ? "bad" : "", figure(free)), muted(` / ${figure(all)}`));
  if (pending > 0) cell.append(element("div", "warn", `${figure(pending)} pending`));
  return cell;
}
