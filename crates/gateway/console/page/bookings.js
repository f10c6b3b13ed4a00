// Lists the latest bookings from the feed, finds one by its key, and cancels it.

/** @import {Api, BookingState, Change, Me, Outcome} from "./api.js" */
import { freshKey } from "./api.js";
import { element, find, muted, show, table } from "./dom.js";
import { explainError, explainRefusal, holdsTable, NO_ANSWER, some, stands, stateBadge, visible } from "./words.js";

const LISTED_MAX = 8;
const PAGE_CHANGES = 1_024;
const PAGE_WAIT_MS = 1_000;
/** A feed with more news than this is read on from its end. */
const PAGES_MAX = 4;
const REVOKED_BY_LEG = "If a supplier revokes one of its legs, the others stand. Only those that stand are shown.";
/** For so many bookings the page remembers why they lost units. */
const LOSSES_MAX = 4_096;

/** @typedef {{cursor?: string, hasGaps: boolean, latest: Map<string, Change>}} Feed */
/**
 * @typedef {{key?: string, isOpen?: boolean, note?: string, refusedOn?: string}} Cancel
 * It keeps its key until it has an outcome. A refusal is shown while the booking has the terms that it was refused on.
 */

export class Bookings {
  #api;
  /** The ledger whose feed an operator sees. A marketplace sees its own. */
  #ledger;
  #key = find("#bookings-key", HTMLInputElement);
  /** @type {Feed} */
  #feed = { hasGaps: false, latest: new Map() };
  /** The reads of a feed take turns. */
  #listing = Promise.resolve();
  /** The key whose state is shown. */
  #shown = "";
  /** @type {Outcome | undefined} What the node last said of that key. */
  #answer;
  /** @type {Map<string, Cancel>} By partition and booking. A cancel outlasts the card that it was begun on. */
  #cancels = new Map();
  /** Counts the look-ups, so that a late answer to an earlier one is dropped. */
  #lookups = 0;
  #open = 0;
  /** Why this token sees no bookings at this node, if so. */
  #obstacle = "";
  /** @type {Map<string, string[]>} By partition and booking. Only the feed tells why a leg has gone. */
  #losses = new Map();

  /**
   * @param {Api} api
   * @param {Me} me
   * @param {boolean} isGateway
   */
  constructor(api, me, isGateway) {
    this.#api = api;
    const isAccount = me.books && isGateway;
    this.#ledger = isAccount ? undefined : me.operates[0];
    if (me.prefix !== undefined) this.#obstacle = "A token that is limited to some pools can't list or find bookings.";
    else if (!isAccount && !this.#ledger) this.#obstacle = "A marketplace's bookings are shown at its own gateways.";
    show("#found");
    const form = find("#find-booking", HTMLFormElement);
    form.hidden = !isAccount || Boolean(this.#obstacle);
    form.onsubmit = (event) => {
      event.preventDefault();
      void this.#find(this.#key.value);
    };
  }

  async refresh() {
    if (this.#obstacle) return show("#bookings", element("p", "muted", this.#obstacle));
    await Promise.all([this.#list(), this.#shown && this.#open === 0 && this.#lookUp()]);
  }

  #list() {
    const failed = () => [element("p", "problem", NO_ANSWER)];
    this.#listing = this.#listing.then(async () => show("#bookings", ...(await this.#readOn().catch(failed))));
    return this.#listing;
  }

  async #readOn() {
    const feed = this.#feed;
    for (let pages = 1; ; pages++) {
      const query = { ledger: this.#ledger, cursor: feed.cursor, limit: PAGE_CHANGES, wait_ms: PAGE_WAIT_MS };
      const page = await this.#api.read("feed", query);
      const isPruned = page.error?.code === "cursor_pruned";
      if (page.error && !isPruned) return [element("p", "problem", explainError(page))];
      for (const change of page.changes ?? []) {
        const id = JSON.stringify([change.partition, change.account, change.booking]);
        feed.latest.delete(id);
        feed.latest.set(id, change);
        if (change.released) {
          const booking = JSON.stringify([change.partition, change.booking]);
          this.#losses.set(booking, [...(this.#losses.get(booking) ?? []), explainChange(change)].slice(-LISTED_MAX));
        }
      }
      this.#losses = new Map([...this.#losses].slice(-LOSSES_MAX));
      feed.latest = new Map([...feed.latest].slice(-LISTED_MAX));
      feed.cursor = page.next;
      // What is skipped may have changed the bookings so far, so they are dropped.
      if (isPruned || (page.more && pages === PAGES_MAX))
        Object.assign(feed, { cursor: "now", hasGaps: true, latest: new Map() });
      else if (!page.more) return [...this.#view(feed), ...silence(page)];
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
        : "There are no bookings yet.";
    const list = rows.length > 0 ? [table(["Latest bookings", "State", "Pools"], rows)] : [];
    return note ? [...list, element("p", "muted", note)] : list;
  }

  /** @param {string} key */
  async #find(key) {
    [this.#key.value, this.#shown, this.#answer] = [key, key, undefined];
    this.#draw();
    await this.#lookUp();
  }

  async #lookUp() {
    const lookup = ++this.#lookups;
    this.#open += 1;
    const answer = await this.#api.lookUp(this.#shown);
    this.#open -= 1;
    if (lookup !== this.#lookups) return;
    this.#answer = answer;
    this.#draw();
  }

  #draw() {
    const [key, answer] = [this.#shown, this.#answer];
    if (!answer) return show("#found", muted("Looking…"));
    const { bookings = [], status, error } = answer;
    const found = bookings.flatMap((booking) => this.#booking(booking.partition, key, booking));
    // Once a booking has ended, its state says more than the answer to a cancel does.
    const answers = [...this.#cancels].flatMap(([id, { note, refusedOn }]) => {
      const [partition, booking] = JSON.parse(id);
      const now = bookings.find((one) => one.partition === partition);
      if (now && stands(now.state) && refusedOn && refusedOn !== termsOf(now)) return [];
      const { state = "pending" } = now ?? {};
      return note && booking === key && (stands(state) || state === "pending") ? [element("p", "problem", note)] : [];
    });
    const failure = error ? explainError(answer) : "There is no answer from this node.";
    const none = element("p", "muted", status === "ok" ? "No partition has a booking with that key." : failure);
    show("#found", ...found, ...answers, ...silence(answer), ...(found.length > 0 ? [] : [none]));
  }

  /** @type {(partition: string, key: string, booking: BookingState) => HTMLElement[]} */
  #booking(partition, key, { state, holds, expires_ms, on_revoke, legs = [] }) {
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
    const losses = this.#losses.get(JSON.stringify([partition, key]));
    if (losses) notes.push(element("p", "problem", `It has changed since it was made${losses.join("")}.`));
    for (const { leg, mark, terms } of legs) {
      if (mark) notes.push(element("p", "muted", `Leg ${leg} is marked “${mark}”.`));
      if (terms) notes.push(element("p", "muted", `Leg ${leg} was offered on the terms ${terms.slice(0, 16)}…`));
    }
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
    const terms = termsOf(this.#answer?.bookings?.find((one) => one.partition === partition));
    keep({ key, isOpen: true });
    const { outcome } = await this.#api.write({ op: "cancel", key, partition, booking });
    const refusedOn = outcome.status === "refused" ? terms : undefined;
    // The same key would get the same refusal for good.
    keep({ key: outcome.certificate ? undefined : key, note: explainCancel(outcome), refusedOn });
    if (outcome.status === "committed") await Promise.all([this.#lookUp(), this.#list()]);
  }
}

/** @type {(booking?: BookingState) => string} */
const termsOf = (booking) => JSON.stringify([booking?.cancel_until_ms, booking?.legs]);

/** @type {(answer: Outcome) => HTMLElement[]} */
const silence = ({ passed_over = [] }) =>
  passed_over.length > 0 ? [element("p", "muted", `There is no answer from ${some(passed_over)}.`)] : [];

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
function explainChange({ released, revoked_by, reason, replaces, replaced_by, amended, extended_to_ms }) {
  if (extended_to_ms) return ` (extended until ${new Date(extended_to_ms).toLocaleString()})`;
  if (amended) return ` (${amended.ledger} ${released ? "moved" : "amended"} leg ${amended.leg}: ${reason})`;
  if (revoked_by) return ` (${revoked_by} revoked ${released ? poolsOf(released) : "it"}: ${reason})`;
  if (released) return ` (released ${poolsOf(released)})`;
  if (replaced_by) return ` (now ${visible(replaced_by)})`;
  return replaces ? ` (a change of ${visible(replaces)})` : "";
}
