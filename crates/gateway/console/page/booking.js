// The form that books a bundle, and its outcome.

/** @import {Api, Outcome, Status} from "./api.js" */
import { canNeverAct, freeBeyond, freshKey } from "./api.js";
import { certificateView } from "./certificate.js";
import { badge, element, figure, find, muted, offer, show, table } from "./dom.js";
import { explainError, explainRefusal, holdsTable, NO_ANSWER, stands, stateBadge, visible } from "./words.js";

/** @typedef {{ledger: string, pools: string[], count: number}} Leg */
/** @typedef {{key: string, legs: Leg[], cancelKey?: string}} Order One with a `cancelKey` is being given up. */

const LEGS_MAX = 8;
const UNITS_MAX = 16;
const REPEAT =
  "It may still take effect, and this page keeps looking. Press Book to send it again, or Give up to cancel it.";
const GIVE_UP_AGAIN = "It is not known to be cancelled. Press Give up again to learn the outcome.";
/** Where a booking is kept, in this tab, from before it is sent until its outcome is known. */
const UNDECIDED = "undecided booking";

/** @param {Element} row */
const fieldsOf = (row) => ({
  ledger: find(".ledger", HTMLSelectElement, row),
  pool: find(".pool", HTMLInputElement, row),
  count: find(".count", HTMLInputElement, row),
});

/** @type {(order: Order) => string} */
const partitionOf = ({ legs }) => [...new Set(legs.map(({ ledger }) => ledger))].sort().join("+");

/** @type {(a: string[], b: string[]) => boolean} */
const isSame = (a, b) => a[0]?.normalize() === b[0]?.normalize();

export class Booking {
  #api;
  #status;
  #booked;
  #fields = find("#booking-fields", HTMLFieldSetElement);
  #legs = find("#legs", HTMLFieldSetElement);
  #key = find("#booking-key", HTMLInputElement);
  #add = find("#add-leg", HTMLButtonElement);
  #check = find("#check", HTMLButtonElement);
  #giveUp = find("#give-up", HTMLButtonElement);
  #submit = find("#booking [type=submit]", HTMLButtonElement);
  /** @type {Order | undefined} One that was sent, and may yet take effect. */
  #undecided;
  /** The last key that this page made up. Nobody has used that before. */
  #freshKey = "";
  /** The outcome card's look-ups, and the last that it shows, so that a late answer to an earlier one is dropped. */
  #lookups = 0;
  #followed = 0;

  /**
   * @param {Api} api
   * @param {Status} status
   * @param {() => void} booked
   */
  constructor(api, status, booked) {
    this.#api = api;
    this.#status = status;
    this.#booked = booked;
    this.#add.onclick = () => this.#addLeg();
    this.#check.onclick = () => this.#judge();
    this.#giveUp.onclick = () => this.#abandon();
    find("#booking", HTMLFormElement).onsubmit = (event) => {
      event.preventDefault();
      void this.#book();
    };
    const undecided = JSON.parse(sessionStorage.getItem(UNDECIDED) ?? "null");
    this.#fill(undecided ?? {});
    this.#await(undecided ?? undefined);
    if (undecided?.cancelKey) showPending(GIVE_UP_AGAIN);
    else if (undecided) showPending(`This booking was sent, and its outcome is not known. ${REPEAT}`);
  }

  get #ledgers() {
    return this.#status.ledgers.map(({ name }) => name);
  }

  /** @param {Status} status */
  async refresh(status) {
    this.#status = status;
    for (const row of this.#legs.children) offer(fieldsOf(row).ledger, this.#ledgers);
    const order = this.#undecided;
    if (!order) return this.#follow();
    if (order.cancelKey || this.#fields.disabled) return;
    const { state = "pending" } = (await this.#api.booking(partitionOf(order), order.key)) ?? {};
    if (state === "pending" || order !== this.#undecided || this.#fields.disabled) return;
    // Only a booking that has been ordered is sent again unasked, to get its certificate.
    if (state === "unknown") showPending(`The ledgers answer, and this booking has not reached them. ${REPEAT}`);
    else await this.#book();
  }

  /** Keeps the booking on the outcome card up to date, since it can be amended, revoked or cancelled. */
  async #follow() {
    const details = document.querySelector("#outcome [data-booking]");
    if (!(details instanceof HTMLElement)) return;
    const { partition = "", booking = "" } = details.dataset;
    const lookup = ++this.#lookups;
    const { booking: now, error } = await this.#api.lookUp(booking, partition);
    if (error?.code === "unauthorized" && details.isConnected && !details.querySelector(".muted"))
      details.append(muted("This is how it was made. This token may not look it up, so it may have changed or ended."));
    if (!now || !details.isConnected || lookup < this.#followed) return;
    this.#followed = lookup;
    const shown = find("#outcome .badge", HTMLElement);
    if (now.state !== "booked" || shown.textContent !== "committed") shown.replaceWith(stateBadge(now.state));
    show("#outcome [data-booking]", ...(stands(now.state) ? [holdsTable(now.holds)] : []));
  }

  /**
   * Locks the form for as long as an order is undecided. A key is unique only in its partition, so other legs could book twice.
   * @param {Order | undefined} order
   */
  #await(order) {
    this.#undecided = order;
    if (order) sessionStorage.setItem(UNDECIDED, JSON.stringify(order));
    else sessionStorage.removeItem(UNDECIDED);
    this.#legs.disabled = this.#key.disabled = Boolean(order);
    this.#add.disabled = Boolean(order) || this.#legs.children.length >= LEGS_MAX;
    [this.#giveUp.hidden, this.#check.hidden] = [!order, Boolean(order)];
    this.#submit.disabled = Boolean(order?.cancelKey);
  }

  /**
   * Puts the pool in the first empty leg, or in a new one, unless a leg has it already.
   * @type {(ledger: string, pool: string) => void}
   */
  pick(ledger, pool) {
    if (this.#fields.disabled || this.#undecided) return;
    const legs = [...this.#legs.children].map(fieldsOf);
    if (legs.some((leg) => leg.ledger.value === ledger && leg.pool.value === pool)) return;
    const leg = legs.find((leg) => leg.pool.value === "") ?? this.#addLeg();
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

  /** @param {{key?: string, legs?: (Leg | undefined)[]}} booking */
  #fill({ key, legs = [undefined, undefined] }) {
    this.#freshKey = freshKey();
    this.#key.value = key ?? this.#freshKey;
    this.#legs.replaceChildren();
    for (const leg of legs) {
      const fields = this.#addLeg();
      if (!leg || !fields) continue;
      fields.ledger.value = leg.ledger;
      fields.pool.value = leg.pools[0] ?? "";
      fields.count.valueAsNumber = leg.count;
    }
  }

  get #entered() {
    return [...this.#legs.children].map(fieldsOf).map(({ ledger, pool, count }) => ({
      ledger: ledger.value,
      pools: [pool.value],
      count: count.valueAsNumber,
    }));
  }

  /** Says what the form lacks, if anything. */
  #isComplete() {
    if (this.#legs.children.length > 0) return find("#booking", HTMLFormElement).reportValidity();
    show("#outcome", element("p", "problem", "A booking needs at least one leg."));
    return false;
  }

  /** Shows whether each leg could be booked beside the others, and takes nothing. */
  async #judge() {
    if (!this.#isComplete()) return;
    const legs = this.#entered;
    // The node judges each option by itself, so each asks for all that the bundle needs of its pool.
    const needs = legs.map(({ ledger, pools }) =>
      legs.reduce((sum, leg) => sum + (leg.ledger === ledger && isSame(leg.pools, pools) ? leg.count : 0), 0),
    );
    const options = legs.map((leg, at) => ({ ...leg, count: Math.min(needs[at] ?? 0, UNITS_MAX) }));
    this.#fields.disabled = true;
    const query = { options, partition: partitionOf({ key: "", legs: options }) };
    const [answer, caps] = await Promise.all([
      this.#api.read("check", query).catch(() => undefined),
      Promise.all(legs.map((leg, at) => this.#capOnSum(query.partition, legs, leg, needs[at] ?? 0))),
    ]);
    this.#fields.disabled = false;
    if (!answer?.options) return show("#outcome", element("p", "problem", answer ? explainError(answer) : NO_ANSWER));
    const judged = answer.options.map(({ reason, free }, at) => ({
      reason: reason ?? (free < (needs[at] ?? 0) ? "sold_out" : caps[at]),
      free,
    }));
    const rows = judged.map(({ reason, free }, at) => [
      visible(options[at]?.pools[0] ?? ""),
      figure(free),
      reason === "busy" ? "Not known yet" : reason ? `No: ${explainRefusal({ status: "refused", reason })}.` : "Yes",
    ]);
    show("#outcome", table(["Pool", "Free", "Available"], rows));
  }

  /**
   * The cap that a leg passes only together with others, which no single option shows. It is `busy` if that can't be told.
   * @type {(partition: string, legs: Leg[], leg: Leg, ofPool: number) => Promise<"account_limit" | "max_per_account" | "busy" | undefined>}
   */
  async #capOnSum(partition, legs, { ledger, pools }, ofPool) {
    const ofLedger = legs.reduce((sum, leg) => sum + (leg.ledger === ledger ? leg.count : 0), 0);
    if (ofLedger > Math.min(ofPool, UNITS_MAX)) {
      const account = (await this.#api.read("read_account", { partition, ledger }).catch(() => undefined))?.account;
      if (!account) return "busy";
      if (account.units + ofLedger > (account.max_units ?? Infinity)) return "account_limit";
    }
    if (ofPool <= UNITS_MAX) return undefined;
    const pool = await this.#api.read("read_pool", { partition, ledger, pool: pools[0] }).catch(() => undefined);
    const cap = pool?.rules?.max_per_account;
    if (cap !== undefined && ofPool > cap) return "max_per_account";
    return cap !== undefined || pool?.status !== "ok" ? "busy" : undefined;
  }

  /** The key changes only after a final outcome, and a commit empties the form, so pressing again can't book twice. */
  async #book() {
    const [earlier, start] = [this.#undecided, performance.now()];
    if (!earlier && !this.#isComplete()) return;
    const order = earlier ?? { key: this.#key.value, legs: this.#entered };
    // Once it is sent, the form would stay locked for as long as the partition is out of reach.
    const partition = this.#status.partitions.find(({ name }) => name === partitionOf(order));
    if (!earlier && this.#status.unreported?.includes(partitionOf(order)))
      return showNotBooked("This gateway is too busy in the partition of these ledgers. Try again.");
    const followed = [...this.#status.partitions.map(({ name }) => name), ...(this.#status.unreported ?? [])];
    if (!earlier && !partition && !order.legs.every(({ ledger }) => followed.includes(ledger)))
      return showNotBooked("This gateway follows no partition of exactly these ledgers, and can't open one.");
    // A side that has opened alone is solo until the first bundle.
    if (!earlier && partition?.mode === "solo" && partition.height > 0)
      return showNotBooked(explainError({ status: "error", error: { code: "partition_unavailable" } }));
    this.#await(order);
    this.#fields.disabled = true;
    show("#outcome", muted("Booking…"));
    try {
      const { outcome, text } = await this.#api.write({ op: "book", ...order });
      if (outcome.certificate) {
        const isOwn = Boolean(earlier) || order.key === this.#freshKey;
        const note = isRepeat(outcome) ? explainRepeat(outcome, isOwn) : undefined;
        await this.#conclude(order, { outcome, text }, performance.now() - start, note);
      } else if (canNeverAct(outcome, !earlier)) {
        showNotBooked(explainError(outcome));
        this.#await(undefined);
      } else {
        showPending(`${outcome.error ? explainError(outcome) : "There was no answer in time."} ${REPEAT}`);
      }
    } finally {
      this.#fields.disabled = false;
    }
  }

  /** Keeps the undecided booking from being made, or cancels it if it has been. */
  async #abandon() {
    if (!this.#undecided) return;
    const { key, legs, cancelKey = freshKey() } = this.#undecided;
    if (!confirm(`Give up the booking ${key}, and cancel it if it has been made?`)) return;
    this.#await({ key, legs, cancelKey });
    this.#fields.disabled = true;
    show("#outcome", muted("Giving up…"));
    try {
      const start = performance.now();
      const booking = await this.#api.write({ op: "book", key, legs, give_up: true });
      const cancel = { op: "cancel", key: cancelKey, partition: booking.outcome.partition, booking: key };
      const ending = booking.outcome.status === "committed" ? (await this.#api.write(cancel)).outcome : undefined;
      if (booking.outcome.status === "refused" || ending?.status === "committed") {
        show("#outcome", stateBadge("cancelled"), element("p", "", "That booking holds nothing, and never will."));
        this.#fill({ legs });
        this.#await(undefined);
      } else if (ending?.status === "refused") {
        const why = `This booking had gone through, and it was not cancelled: ${explainRefusal(ending)}.`;
        await this.#conclude({ key, legs }, booking, performance.now() - start, element("p", "problem", why));
      } else if (ending?.error?.code === "unauthorized") {
        const why = "This booking had gone through, and this token may not cancel it.";
        await this.#conclude({ key, legs }, booking, performance.now() - start, element("p", "problem", why));
      } else if (canNeverAct(booking.outcome, false)) {
        showNotBooked(explainError(booking.outcome));
        this.#await(undefined);
      } else {
        const last = ending ?? booking.outcome;
        showPending(last.error ? `${explainError(last)} ${GIVE_UP_AGAIN}` : GIVE_UP_AGAIN);
      }
    } finally {
      this.#fields.disabled = false;
    }
  }

  /**
   * Shows a booking's certified outcome, and opens the form for the next.
   * @type {(order: Order, answer: {outcome: Outcome, text: string}, waitMs: number, note?: HTMLElement) => Promise<void>}
   */
  async #conclude({ key, legs }, { outcome, text }, waitMs, note) {
    const certificate = outcome.certificate ? certificateView(this.#api, outcome, outcome.certificate, text) : [];
    const [[state, ...details], proof] = await Promise.all([this.#verdict(outcome, legs), certificate]);
    const heading = element(
      "div",
      "spread",
      state,
      element("code", "", visible(key)),
      muted(`in ${figure(waitMs)} ms`),
    );
    const body = element("div", "", ...details);
    if (!outcome.reason) Object.assign(body.dataset, { partition: outcome.partition, booking: key });
    show("#outcome", heading, ...(note ? [note] : []), body, ...proof);
    this.#fill(outcome.reason ? { legs } : {});
    this.#await(undefined);
    this.#booked();
  }

  /**
   * A badge and its details. A booking that was made in an earlier block may have ended since.
   * @type {(outcome: Outcome, legs: Leg[]) => Promise<[HTMLElement, ...HTMLElement[]]>}
   */
  async #verdict(outcome, legs) {
    const { key = "", partition = "", holds = [] } = outcome;
    if (outcome.reason) return [badge("bad", "refused"), ...(await this.#refusal(outcome, legs))];
    if (!isRepeat(outcome)) return [badge("good", "committed"), holdsTable(holds)];
    const now = await this.#api.booking(partition, key);
    if (!now) return [badge("warn", "present state unknown")];
    return [stateBadge(now.state), ...(stands(now.state) ? [holdsTable(now.holds)] : [])];
  }

  /** @type {(outcome: Outcome, legs: Leg[]) => Promise<HTMLElement[]>} */
  async #refusal(outcome, legs) {
    const leg = legs[outcome.leg ?? -1];
    if (!leg) return [element("p", "", `Nothing was booked: ${explainRefusal(outcome)}.`)];
    const { ledger, pools, count } = leg;
    const wanted = `The bundle needs ${count} of ${ledger}'s ${visible(pools[0] ?? "")} in ${outcome.partition}`;
    const shown = await this.#api.fullest(this.#status.partitions, ledger, pools);
    let beyond = 0;
    const reads = shown.map(async (partition) => {
      const found = await this.#api.read("search", { ledger, partition, pools }).catch(() => undefined);
      if (partition === ledger) beyond = freeBeyond(found?.pools?.[0], shown);
      const { free = 0, closed = 0 } = found?.pools?.[0] ?? {};
      return [
        partition,
        found?.pools ? `${figure(free)}${closed > 0 ? `, and ${figure(closed)} closed` : ""}` : "unknown",
      ];
    });
    const rows = await Promise.all(reads);
    const left = table(["Partition", "Free now"], beyond > 0 ? [...rows, ["the others", figure(beyond)]] : rows);
    return [element("p", "", `Nothing was booked. ${wanted}, and ${explainRefusal(outcome)}.`), left];
  }
}

/** @type {(outcome: Outcome) => boolean} */
const isRepeat = ({ height, certificate }) => height !== certificate?.proof.header.draft.height;

/**
 * If the earlier attempt was the page's own, its outcome is news to the user, who must not be led to book again.
 * @type {(outcome: Outcome, isOwn: boolean) => HTMLElement | undefined}
 */
function explainRepeat({ reason, time_ms }, isOwn) {
  const usedBefore = "This key was used before, so nothing new was booked. The certificate is of its first outcome.";
  if (!isOwn) return element("p", "", usedBefore);
  const when = time_ms ? ` on ${new Date(time_ms).toLocaleString()}` : "";
  return reason ? undefined : element("p", "", `This booking went through${when}.`);
}

/** @type {(why: string) => void} */
const showPending = (why) => show("#outcome", badge("warn", "pending"), element("p", "", why));

/** @type {(why: string) => void} */
const showNotBooked = (why) => show("#outcome", badge("bad", "not booked"), element("p", "problem", why));
