// Takes a token, and then keeps the page up to date.

import { Api, Unauthorized } from "./api.js";
import { Booking } from "./booking.js";
import { badge, describe, find, show } from "./dom.js";
import { Inventory } from "./inventory.js";
import { showNetwork } from "./network.js";
import { showTraffic } from "./traffic.js";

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
    const booking = new Booking(api, await api.status());
    signIn.reset();
    show("#sign-in-error");
    [signIn.hidden, signOut.hidden, panels.hidden] = [true, false, false];
    await watch(api, booking);
  } catch (error) {
    show("#sign-in-error", describe(error));
    show("#connection");
    [signIn.hidden, signOut.hidden, panels.hidden] = [false, true, true];
  }
  connect.disabled = false;
};

/**
 * Ends only when the node stops accepting the token.
 * @type {(api: Api, booking: Booking) => Promise<never>}
 */
async function watch(api, booking) {
  const inventory = new Inventory(api, (ledger, pool) => booking.pick(ledger, pool));
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, REFRESH_EVERY_MS));
    try {
      const [status] = await Promise.all([api.status(), api.metrics().then(showTraffic)]);
      showNetwork(status);
      booking.refresh(status);
      show("#connection", status.ready ? badge("good", `${status.role} ready`) : badge("warn", "catching up"));
      panels.classList.remove("stale");
      await inventory.refresh(status);
    } catch (error) {
      if (error instanceof Unauthorized) throw error;
      show("#connection", badge("bad", `no answer: ${describe(error)}`));
      panels.classList.add("stale");
    }
    await pause;
    // A hidden tab gets no frames, and so asks the node nothing.
    await new Promise(requestAnimationFrame);
  }
}
