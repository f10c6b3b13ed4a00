// Draws a statement: the certified total of the changes between a ledger and an account.

/** @import {Api, Me, Outcome, Status} from "./api.js" */
import { freshKey, partitionsOf } from "./api.js";
import { certificateView } from "./certificate.js";
import { element, find, muted, offer, show } from "./dom.js";
import { explainError } from "./words.js";

export class Statement {
  #api;
  #me;
  #ledger = find("#statement-ledger", HTMLSelectElement);
  #partition = find("#statement-partition", HTMLSelectElement);
  #account = find("#statement-account", HTMLInputElement);
  /** @type {Status["partitions"]} */
  #partitions = [];

  /**
   * @param {Api} api
   * @param {Me} me
   */
  constructor(api, me) {
    this.#api = api;
    this.#me = me;
    find("#statement-party", HTMLElement).hidden = this.#account.disabled = me.books;
    for (const select of [this.#ledger, this.#partition]) select.replaceChildren();
    show("#statement-outcome");
    this.#ledger.onchange = () => {
      this.#partition.replaceChildren();
      this.#offerPartitions();
    };
    find("#statement", HTMLFormElement).onsubmit = (event) => {
      event.preventDefault();
      void this.#draw();
    };
  }

  /** @param {Status} status */
  refresh({ partitions, ledgers }) {
    this.#partitions = partitions;
    offer(this.#ledger, this.#me.books ? ledgers.map(({ name }) => name) : this.#me.operates);
    this.#offerPartitions();
  }

  #offerPartitions() {
    offer(this.#partition, partitionsOf(this.#partitions, this.#ledger.value));
  }

  async #draw() {
    const fields = find("#statement-fields", HTMLFieldSetElement);
    const account = this.#me.books ? undefined : this.#account.value;
    const of = { ledger: this.#ledger.value, partition: this.#partition.value, account };
    fields.disabled = true;
    show("#statement-outcome", muted("Sending…"));
    const { outcome, text } = await this.#api.write({ op: "statement", key: freshKey(), ...of });
    const proof = outcome.certificate ? await certificateView(this.#api, outcome, outcome.certificate, text) : [];
    fields.disabled = false;
    show("#statement-outcome", view(outcome), ...proof);
  }
}

/** @type {(outcome: Outcome) => HTMLElement} */
function view(outcome) {
  if (!outcome.statement)
    return element("p", "problem", outcome.error ? explainError(outcome) : "There was no answer in time. Try again.");
  const { ledger, account, count, hash } = outcome.statement;
  const total = `Changes between ${ledger} and ${account} below height ${outcome.height}: ${count}.`;
  return element("p", "", `${total} Their hash begins with ${hash.slice(0, 16)}.`);
}
