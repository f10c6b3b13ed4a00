// The form that books a bundle, and the outcome with its certificate.

/** @import {Api, Certificate, Outcome, Status} from "./api.js" */
import { badge, describe, element, figure, find, muted, offer, show, table } from "./dom.js";

const LEGS_MAX = 8;
const REPEAT = "It may still take effect. Book again with the same key and legs to learn the outcome.";

/** @param {Element} row */
const fieldsOf = (row) => ({
  ledger: find(".ledger", HTMLSelectElement, row),
  pool: find(".pool", HTMLInputElement, row),
  count: find(".count", HTMLInputElement, row),
});

export class Booking {
  #api;
  #ledgers;
  #fields = find("#booking-fields", HTMLFieldSetElement);
  #legs = find("#legs", HTMLElement);
  #key = find("#booking-key", HTMLInputElement);
  #add = find("#add-leg", HTMLButtonElement);

  /**
   * @param {Api} api
   * @param {Status} status
   */
  constructor(api, status) {
    this.#api = api;
    this.#ledgers = status.ledgers.map(({ name }) => name);
    this.#add.onclick = () => this.#addLeg();
    find("#booking", HTMLFormElement).onsubmit = (event) => {
      event.preventDefault();
      void this.#book();
    };
    // After a change of token, the form keeps a booking that may still be pending.
    if (this.#key.value !== "") return;
    this.#addLeg();
    this.#addLeg();
    this.#renewKey();
  }

  /** @param {Status} status */
  refresh(status) {
    this.#ledgers = status.ledgers.map(({ name }) => name);
    for (const row of this.#legs.children) offer(fieldsOf(row).ledger, this.#ledgers);
  }

  /**
   * Puts the pool in the first empty leg, or in a new one.
   * @type {(ledger: string, pool: string) => void}
   */
  pick(ledger, pool) {
    if (this.#fields.disabled) return;
    const leg = [...this.#legs.children].map(fieldsOf).find((leg) => leg.pool.value === "") ?? this.#addLeg();
    if (!leg) return;
    leg.ledger.value = ledger;
    leg.pool.value = pool;
  }

  #addLeg() {
    const position = this.#legs.children.length;
    if (position >= LEGS_MAX) return undefined;
    const row = find(".leg", HTMLElement, document.importNode(find("#leg", HTMLTemplateElement).content, true));
    const fields = fieldsOf(row);
    offer(fields.ledger, this.#ledgers);
    fields.ledger.selectedIndex = position % this.#ledgers.length;
    find("button", HTMLButtonElement, row).onclick = () => {
      row.remove();
      this.#add.disabled = false;
    };
    this.#legs.append(row);
    this.#add.disabled = position + 1 >= LEGS_MAX;
    return fields;
  }

  #renewKey() {
    const digits = [...crypto.getRandomValues(new Uint8Array(12))].map((byte) => byte.toString(16).padStart(2, "0"));
    this.#key.value = `console-${digits.join("")}`;
  }

  /** The key changes only after a final outcome, so trying again can't book twice. */
  async #book() {
    const legs = [...this.#legs.children].map(fieldsOf).map(({ ledger, pool, count }) => ({
      ledger: ledger.value,
      pools: [pool.value],
      count: count.valueAsNumber,
    }));
    const start = performance.now();
    this.#fields.disabled = true;
    show("#outcome", muted("Booking…"));
    try {
      const { outcome, text } = await this.#api.book({ key: this.#key.value, legs });
      if (outcome.certificate) {
        show("#outcome", ...verdict(outcome, performance.now() - start), ...proof(outcome, outcome.certificate, text));
        this.#renewKey();
      } else if (outcome.error) {
        show("#outcome", badge("bad", "error"), element("p", "problem", outcome.error.message));
      } else {
        show("#outcome", badge("warn", "pending"), element("p", "", REPEAT));
      }
    } catch (error) {
      show("#outcome", badge("warn", "no answer"), element("p", "", `${describe(error)}. ${REPEAT}`));
    } finally {
      this.#fields.disabled = false;
    }
  }
}

/** @type {(outcome: Outcome, waitMs: number) => HTMLElement[]} */
function verdict({ status, key, reason, leg, holds }, waitMs) {
  const state = badge(status === "committed" ? "good" : "bad", status);
  const heading = element("div", "spread", state, element("code", "", key ?? ""), muted(`in ${figure(waitMs)} ms`));
  if (reason) {
    const where = leg === undefined ? "" : ` at leg ${leg + 1}`;
    return [heading, element("p", "", `Nothing was booked: ${reason.replaceAll("_", " ")}${where}.`)];
  }
  const rows = holds?.map(({ ledger, pool, units }) => [ledger, pool, units.join(", ")]) ?? [];
  return [heading, table(["Ledger", "Pool", "Unit numbers"], rows)];
}

/** @type {(outcome: Outcome, certificate: Certificate, text: string) => HTMLElement[]} */
function proof({ partition, height, index, assurance }, { block, operation, proof }, text) {
  const facts = {
    Place: `${partition}, height ${height}, index ${index}`,
    Assurance: assurance ?? "",
    Block: element("code", "", block),
    Operation: element("code", "", operation),
    Signature: element("code", "", proof.quorums.map(({ signature }) => signature).join(" ")),
  };
  const list = Object.entries(facts).flatMap(([name, fact]) => [element("dt", "", name), element("dd", "", fact)]);
  const save = element("a", "", "Save outcome.json");
  save.href = `data:application/json,${encodeURIComponent(text)}`;
  save.download = "outcome.json";
  const command = element("code", "", "chimera verify --genesis genesis.json outcome.json");
  return [
    element("p", "spread", element("b", "", "Certificate"), save),
    element("dl", "", ...list),
    element(
      "details",
      "",
      element("summary", "", "JSON"),
      element("pre", "", JSON.stringify(JSON.parse(text), null, 2)),
    ),
    element("p", "muted", "This page does not check the signature. To do so offline:", element("br", ""), command),
  ];
}
