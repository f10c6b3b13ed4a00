// Lists a partition's latest bookings from its feed, finds one by its key, and cancels it.

/** @import {Api, BookingState, Change, Me, Status} from "./api.js" */
import { freshKey, partitionsOf } from "./api.js";
import { element, find, muted, offer, show, table } from "./dom.js";
import { explainError, explainRefusal, holdsTable, NO_ANSWER, stands, stateBadge, visible } from "./words.js";

const LISTED_MAX = 8;
const PAGE_CHANGES = 1_024;
/** A feed with more news than this is read on from its end. */
const PAGES_MAX = 4;

/** @typedef {{cursor?: string, hasGaps: boolean, latest: Map<string, Change>}} Feed */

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
  /** What was last shown for it, as JSON. */
  #states = "";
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
    const rows = [...latest.values()].reverse().map(({ account, booking, state, holds }) => {
      const open = Object.assign(element("button", "link", visible(booking)), { onclick: () => this.#find(booking) });
      const pools = `${holds.at(-1)?.pool ?? ""}${holds.length > 1 ? ` and ${holds.length - 1} more` : ""}`;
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
    [this.#key.value, this.#shown, this.#states] = [key, key, ""];
    show("#found", muted("Looking…"));
    await this.#lookUp();
  }

  /** A key is unique only within a partition, so each is asked. */
  async #lookUp() {
    const [key, lookup] = [this.#shown, ++this.#lookups];
    const partitions = [...this.#partition.options].map(({ value }) => value);
    this.#open += 1;
    const states = await Promise.all(partitions.map((partition) => this.#api.booking(partition, key)));
    this.#open -= 1;
    if (lookup !== this.#lookups || JSON.stringify(states) === this.#states) return;
    this.#states = JSON.stringify(states);
    const found = partitions.flatMap((partition, at) => {
      const booking = states[at];
      return booking && booking.state !== "unknown" ? this.#booking(partition, key, booking) : [];
    });
    const silent = partitions.filter((_, at) => !states[at]);
    const none = `${silent.length > 0 ? "No other" : "No"} partition has a booking with that key.`;
    const notes = [
      ...(silent.length > 0 ? [`There is no answer from ${silent.join(", ")}.`] : []),
      ...(found.length > 0 ? [] : [none]),
    ];
    show("#found", ...found, ...notes.map((note) => element("p", "muted", note)));
  }

  /** @type {(partition: string, key: string, booking: BookingState) => HTMLElement[]} */
  #booking(partition, key, { state, holds, expires_ms }) {
    const until = expires_ms ? `, until ${new Date(expires_ms).toLocaleString()}` : "";
    const heading = element(
      "p",
      "spread",
      stateBadge(state),
      element("code", "", visible(key)),
      muted(`in ${partition}${until}`),
    );
    if (!stands(state)) return [heading];
    const [cancel, problem] = [element("button", "", "Cancel booking"), element("span", "problem")];
    const op = { op: "cancel", key: freshKey(), partition, booking: key };
    cancel.onclick = async () => {
      if (!confirm(`Cancel ${key}, and release all its units?`)) return;
      cancel.disabled = true;
      const { outcome } = await this.#api.write(op);
      cancel.disabled = false;
      if (outcome.status === "committed") return void (await Promise.all([this.#lookUp(), this.#list()]));
      if (outcome.status === "refused") {
        // The same key would get the same refusal for good.
        op.key = freshKey();
        problem.textContent = `It was not cancelled: ${explainRefusal(outcome)}.`;
      } else if (outcome.error) problem.textContent = explainError(outcome);
      else problem.textContent = "There was no answer in time. Press again to learn the outcome.";
    };
    return [heading, holdsTable(holds), element("p", "", cancel, " ", problem)];
  }
}
