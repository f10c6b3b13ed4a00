// Lists a partition's latest bookings from its feed, finds one by its key, and cancels it.

/** @import {Api, BookingState, Change, Me, Outcome, Status} from "./api.js" */
import { freshKey, partitionsOf } from "./api.js";
import { element, find, muted, offer, show, table } from "./dom.js";
import { explainError, explainRefusal, holdsTable, NO_ANSWER, stands, stateBadge, visible } from "./words.js";

const LISTED_MAX = 8;
const PAGE_CHANGES = 1_024;
/** A feed with more news than this is read on from its end. */
const PAGES_MAX = 4;
const REVOKED_BY_LEG = "If a supplier revokes one of its legs, the others stand.";

/** @typedef {{cursor?: string, hasGaps: boolean, latest: Map<string, Change>}} Feed */
/** @typedef {{key?: string, isOpen?: boolean, note?: string}} Cancel It keeps its key until it has an outcome. */

export class Bookings {
  #api;
  /** The ledger whose feed an operator sees. A marketplace sees its own. */
  #ledger;
  #partition = find("#bookings-partition", HTMLSelectElement);
  #key = find("#bookings-key", HTMLInputElement);
  /** @type {Map<string, Feed>} */
  #feeds = new Map();
  /** The reads of a feed take turns. */
  #listing = Promise.resolve();
  /** The key whose state is shown. */
  #shown = "";
  /** @type {[string, BookingState | undefined][] | undefined} Each partition, and what it last said of that key. */
  #states;
  /** @type {Map<string, Cancel>} By partition and booking. A cancel outlasts the card that it was begun on. */
  #cancels = new Map();
  /** Counts the look-ups, so that a late answer to an earlier one is dropped. */
  #lookups = 0;
  #open = 0;

  /**
   * @param {Api} api
   * @param {Me} me
   */
  constructor(api, me) {
    this.#api = api;
    this.#ledger = me.books ? undefined : me.operates[0];
    this.#partition.replaceChildren();
    this.#partition.onchange = () => this.#list();
    show("#found");
    const form = find("#find-booking", HTMLFormElement);
    form.hidden = !me.books;
    form.onsubmit = (event) => {
      event.preventDefault();
      void this.#find(this.#key.value);
    };
  }

  /** @param {Status} status */
  async refresh({ partitions, unreported = [] }) {
    const names = this.#ledger ? partitionsOf(partitions, this.#ledger) : partitions.map(({ name }) => name);
    names.push(...unreported.filter((name) => !this.#ledger || name.split("+").includes(this.#ledger)));
    offer(
      this.#partition,
      names.sort((a, b) => Number(b.includes("+")) - Number(a.includes("+"))),
    );
    await Promise.all([this.#list(), this.#shown && this.#open === 0 && this.#lookUp()]);
  }

  /** @param {string} partition */
  turnTo(partition) {
    this.#partition.value = partition;
    void this.#list();
  }

  #list() {
    const [partition, failed] = [this.#partition.value, () => [element("p", "problem", NO_ANSWER)]];
    this.#listing = this.#listing.then(async () => {
      const view = await this.#readOn(partition).catch(failed);
      if (partition === this.#partition.value) show("#bookings", ...view);
    });
    return this.#listing;
  }

  /** @param {string} partition */
  async #readOn(partition) {
    /** @type {Feed} */
    const feed = this.#feeds.get(partition) ?? { hasGaps: false, latest: new Map() };
    this.#feeds.set(partition, feed);
    for (let pages = 1; ; pages++) {
      const query = { partition, ledger: this.#ledger, cursor: feed.cursor, limit: PAGE_CHANGES };
      const page = await this.#api.read("feed", query);
      const isPruned = page.error?.code === "cursor_pruned";
      if (page.error && !isPruned) return [element("p", "problem", explainError(page))];
      for (const change of page.changes ?? []) {
        const id = JSON.stringify([change.account, change.booking]);
        feed.latest.delete(id);
        feed.latest.set(id, change);
      }
      feed.latest = new Map([...feed.latest].slice(-LISTED_MAX));
      feed.cursor = page.next;
      // What is skipped may have changed the bookings so far, so they are dropped.
      if (isPruned || (page.more && pages === PAGES_MAX))
        Object.assign(feed, { cursor: "now", hasGaps: true, latest: new Map() });
      else if (!page.more) return this.#view(feed);
    }
  }

  /** @param {Feed} feed */
  #view({ latest, hasGaps }) {
    const rows = [...latest.values()].reverse().map((change) => {
      const { account, booking, state, holds } = change;
      const open = Object.assign(element("button", "link", visible(booking)), { onclick: () => this.#find(booking) });
      const pools = element("span", "", poolsOf(holds), muted(explainChange(change)));
      return [this.#ledger ? `${account}: ${visible(booking)}` : open, stateBadge(state), pools];
    });
    const note = hasGaps
      ? "Only bookings that change from now on are listed."
      : rows.length > 0
        ? ""
        : "This partition has no bookings yet.";
    const list = rows.length > 0 ? [table(["Latest bookings", "State", "Pools"], rows)] : [];
    return note ? [...list, element("p", "muted", note)] : list;
  }

  /** @param {string} key */
  async #find(key) {
    [this.#key.value, this.#shown, this.#states] = [key, key, undefined];
    this.#draw();
    await this.#lookUp();
  }

  /** A key is unique only within a partition, so each is asked. */
  async #lookUp() {
    const [key, lookup] = [this.#shown, ++this.#lookups];
    const partitions = [...this.#partition.options].map(({ value }) => value);
    this.#open += 1;
    const states = await Promise.all(partitions.map((partition) => this.#api.booking(partition, key)));
    this.#open -= 1;
    if (lookup !== this.#lookups) return;
    this.#states = partitions.map((partition, at) => [partition, states[at]]);
    this.#draw();
  }

  #draw() {
    const [key, states] = [this.#shown, this.#states];
    if (!states) return show("#found", muted("Looking…"));
    const found = states.flatMap(([partition, booking]) =>
      booking && booking.state !== "unknown" ? this.#booking(partition, key, booking) : [],
    );
    // Once a booking has ended, its state says more than the answer to a cancel does.
    const answers = states.flatMap(([partition, { state = "pending" } = {}]) => {
      const { note } = this.#cancelOf(partition, key);
      return note && (stands(state) || state === "pending") ? [element("p", "problem", note)] : [];
    });
    const silent = states.filter(([, booking]) => !booking).map(([partition]) => partition);
    const none = `${silent.length > 0 ? "No other" : "No"} partition has a booking with that key.`;
    const notes = [
      ...(silent.length > 0 ? [`There is no answer from ${silent.join(", ")}.`] : []),
      ...(found.length > 0 ? [] : [none]),
    ];
    show("#found", ...found, ...answers, ...notes.map((note) => element("p", "muted", note)));
  }

  /** @type {(partition: string, key: string, booking: BookingState) => HTMLElement[]} */
  #booking(partition, key, { state, holds, expires_ms, on_revoke }) {
    const until = expires_ms ? `, until ${new Date(expires_ms).toLocaleString()}` : "";
    const heading = element(
      "p",
      "spread",
      stateBadge(state),
      element("code", "", visible(key)),
      muted(`in ${partition}${until}`),
    );
    if (!stands(state)) return [heading];
    const cancel = element("button", "", "Cancel booking");
    cancel.disabled = Boolean(this.#cancelOf(partition, key).isOpen);
    cancel.onclick = () => this.#cancel(partition, key);
    const notes = on_revoke === "leg" && state === "booked" ? [element("p", "muted", REVOKED_BY_LEG)] : [];
    return [heading, holdsTable(holds), ...notes, element("p", "", cancel)];
  }

  /** @type {(partition: string, booking: string) => Cancel} */
  #cancelOf(partition, booking) {
    return this.#cancels.get(JSON.stringify([partition, booking])) ?? {};
  }

  /** @type {(partition: string, booking: string) => Promise<void>} */
  async #cancel(partition, booking) {
    if (!confirm(`Cancel ${booking}, and release all its units?`)) return;
    /** @param {Cancel} cancel */
    const keep = (cancel) => {
      this.#cancels.set(JSON.stringify([partition, booking]), cancel);
      this.#draw();
    };
    const { key = freshKey() } = this.#cancelOf(partition, booking);
    keep({ key, isOpen: true });
    const { outcome } = await this.#api.write({ op: "cancel", key, partition, booking });
    // The same key would get the same refusal for good.
    keep({ key: outcome.certificate ? undefined : key, note: explainCancel(outcome) });
    if (outcome.status === "committed") await Promise.all([this.#lookUp(), this.#list()]);
  }
}

/** @param {Outcome} outcome */
function explainCancel(outcome) {
  if (outcome.status === "committed") return "The cancel went through.";
  if (outcome.status === "refused") return `It was not cancelled: ${explainRefusal(outcome)}.`;
  const why = outcome.error ? explainError(outcome) : "There was no answer in time.";
  return `It is not known to be cancelled. ${why} Cancel it again to learn the outcome.`;
}

/** @type {(holds: Change["holds"]) => string} */
const poolsOf = (holds) => `${holds.at(-1)?.pool ?? ""}${holds.length > 1 ? ` and ${holds.length - 1} more` : ""}`;

/** @param {Change} change */
function explainChange({ released, revoked_by, reason, replaced_by }) {
  if (revoked_by) return ` (${revoked_by} revoked ${released ? poolsOf(released) : "it"}: ${reason})`;
  if (released) return ` (released ${poolsOf(released)})`;
  return replaced_by ? ` (now ${visible(replaced_by)})` : "";
}
