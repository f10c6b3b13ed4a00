// An operator's form, which stocks, moves and withdraws units of one pool.

/** @import {Api, Me, Status} from "./api.js" */
import { canNeverAct, freshKey, partitionsOf } from "./api.js";
import { badge, element, find, muted, offer, show } from "./dom.js";
import { explainError, explainRefusal, holdsTable, ranges } from "./words.js";

export class Tools {
  #api;
  #fields = find("#tools-fields", HTMLFieldSetElement);
  #ledger = find("#tools-ledger", HTMLSelectElement);
  #action = find("#tools-action", HTMLSelectElement);
  #pool = find("#tools-pool", HTMLInputElement);
  #units = find("#tools-units", HTMLInputElement);
  #partition = find("#tools-partition", HTMLSelectElement);
  #to = find("#tools-to", HTMLSelectElement);
  /** @type {Status["partitions"]} */
  #partitions = [];
  /** The last request that has no final outcome, and its key. Sending the same again must repeat the key. */
  #undecided = { request: "", key: "" };

  /**
   * @param {Api} api
   * @param {Me} me
   */
  constructor(api, { operates }) {
    this.#api = api;
    this.#ledger.replaceChildren();
    offer(this.#ledger, operates);
    this.#action.onchange = () => this.#arrange();
    this.#ledger.onchange = () => {
      for (const select of [this.#partition, this.#to]) select.replaceChildren();
      this.#arrange();
    };
    this.#ledger.dispatchEvent(new Event("change"));
    find("#tools", HTMLFormElement).onsubmit = (event) => {
      event.preventDefault();
      void this.#send();
    };
  }

  /** @param {Status} status */
  refresh({ partitions }) {
    this.#partitions = partitions;
    this.#arrange();
  }

  /** @type {(ledger: string, pool: string) => void} */
  pick(ledger, pool) {
    if (ledger === this.#ledger.value) this.#pool.value = pool;
  }

  #arrange() {
    for (const select of [this.#partition, this.#to]) offer(select, partitionsOf(this.#partitions, this.#ledger.value));
    find("#tools-destination", HTMLElement).hidden = this.#action.value !== "move";
  }

  async #send() {
    const [op, partition] = [this.#action.value, this.#partition.value];
    const place = op === "move" ? { from: partition, to: this.#to.value } : { partition };
    const request = { op, ledger: this.#ledger.value, pools: [this.#pool.value], units: this.#units.value, ...place };
    const isFirst = JSON.stringify(request) !== this.#undecided.request;
    if (isFirst) this.#undecided = { request: JSON.stringify(request), key: freshKey() };
    this.#fields.disabled = true;
    show("#tools-outcome", muted("Sending…"));
    const { outcome } = await this.#api.write({ ...request, key: this.#undecided.key });
    this.#fields.disabled = false;
    if (outcome.certificate) this.#undecided = { request: "", key: "" };
    if (outcome.status === "committed") {
      this.#units.value = "";
      const taken = new Set(outcome.holds?.flatMap(({ units }) => units));
      const left = op === "stock" ? [] : unitsIn(request.units).filter((unit) => !taken.has(unit));
      const note = element(
        "p",
        "",
        `These units were not free in ${partition}, and were left as they are: ${ranges(left)}.`,
      );
      const verdict = left.length > 0 ? [badge("warn", "committed in part"), note] : [badge("good", "committed")];
      show("#tools-outcome", ...verdict, ...(outcome.holds ? [holdsTable(outcome.holds)] : []));
    } else if (outcome.status === "refused") {
      show(
        "#tools-outcome",
        badge("bad", "refused"),
        element("p", "", `Nothing changed in ${partition}: ${explainRefusal(outcome)}.`),
      );
    } else if (canNeverAct(outcome, isFirst)) {
      show("#tools-outcome", badge("bad", "not done"), element("p", "problem", explainError(outcome)));
    } else {
      const why = outcome.error ? `${explainError(outcome)} ` : "";
      show(
        "#tools-outcome",
        badge("warn", "pending"),
        element("p", "", `${why}It may still take effect. Send it again to learn the outcome.`),
      );
    }
  }
}

/**
 * The units of ranges that the node has accepted, ascending.
 * @param {string} text
 */
function unitsIn(text) {
  const units = [...text.matchAll(/(\d+)(?:\s*-\s*(\d+))?/g)].flatMap(([, first, last = first]) =>
    Array.from({ length: Number(last) - Number(first) + 1 }, (_, at) => Number(first) + at),
  );
  return [...new Set(units)].sort((a, b) => a - b);
}
