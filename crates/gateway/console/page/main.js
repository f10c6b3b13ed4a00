// Takes a token, and then keeps the page up to date.

/** @import {Me, Status} from "./api.js" */
import { Api, Unauthorized } from "./api.js";
import { Booking } from "./booking.js";
import { Bookings } from "./bookings.js";
import { badge, find, show } from "./dom.js";
import { Inventory } from "./inventory.js";
import { showNetwork } from "./network.js";
import { Statement } from "./statement.js";
import { Tools } from "./tools.js";
import { showNoTraffic, showTraffic } from "./traffic.js";
import { NO_ANSWER } from "./words.js";

const REFRESH_EVERY_MS = 2_000;

const signIn = find("#sign-in", HTMLFormElement);
const signOut = find("#sign-out", HTMLButtonElement);
const panels = find("#console", HTMLElement);

// The token is stored nowhere, so a reload forgets it.
signOut.onclick = () => location.reload();

signIn.onsubmit = async (event) => {
  event.preventDefault();
  const connect = find("button", HTMLButtonElement, signIn);
  connect.disabled = true;
  try {
    const api = new Api(find("#token", HTMLInputElement).value.trim());
    const [me, status] = await Promise.all([api.me(), api.status()]);
    signIn.reset();
    show("#sign-in-error");
    [signIn.hidden, signOut.hidden, panels.hidden] = [true, false, false];
    await watch(api, arrange(api, me, status));
  } catch (error) {
    show("#sign-in-error", error instanceof Unauthorized ? error.message : NO_ANSWER);
    show("#connection");
    [signIn.hidden, signOut.hidden, panels.hidden] = [false, true, true];
  }
  connect.disabled = false;
};

/** @typedef {{refresh: (status: Status) => Promise<void> | void}} Panel */

/**
 * Shows the panels that this token can use at this node.
 * @type {(api: Api, me: Me, status: Status) => Panel[]}
 */
function arrange(api, me, status) {
  const isGateway = status.role === "gateway";
  const bookings = me.books || me.operates.length > 0 ? new Bookings(api, me, isGateway) : undefined;
  const booking = isGateway && me.books ? new Booking(api, status, () => void bookings?.refresh()) : undefined;
  const tools = isGateway && me.operates.length > 0 ? new Tools(api, me) : undefined;
  const statement = isGateway && bookings ? new Statement(api, me) : undefined;
  const inventory = new Inventory(api, me, (ledger, pool) => (booking ?? tools)?.pick(ledger, pool));
  for (const [name, panel] of Object.entries({ bookings, booking, tools, statement }))
    find(`#${name}-card`, HTMLElement).hidden = !panel;
  return [inventory, bookings, booking, tools, statement].filter((panel) => panel !== undefined);
}

/** @param {Status} status */
function connection(status) {
  if (status.troubles.some(({ kind }) => kind === "cut_off")) return badge("bad", `${status.role} cut off`);
  return status.ready ? badge("good", `${status.role} ready`) : badge("warn", `${status.role} not ready`);
}

/**
 * Ends only when the node stops accepting the token.
 * @type {(api: Api, parts: Panel[]) => Promise<never>}
 */
async function watch(api, parts) {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, REFRESH_EVERY_MS));
    try {
      const [status] = await Promise.all([api.status(), api.metrics().then(showTraffic, showNoTraffic)]);
      showNetwork(status);
      show("#connection", connection(status));
      panels.classList.remove("stale");
      // A long search must not hold up the status.
      await Promise.race([Promise.all(parts.map((panel) => panel.refresh(status))), pause]);
    } catch (error) {
      if (error instanceof Unauthorized) throw error;
      show("#connection", badge("bad", "no answer from this node"));
      panels.classList.add("stale");
    }
    await pause;
    // A hidden tab gets no frames, and so asks the node nothing.
    await new Promise(requestAnimationFrame);
  }
}
