// Bookings and cancels whose answers are lost, late or turned away.

/** @import {Page} from "playwright-core" */
import assert from "node:assert/strict";
import { chimera } from "../localnet.js";
import { booked, connect, fillTrip, net, operate, pageTest, shows, submit, turnRepeatAway } from "./common.js";

/**
 * Books with the answer lost, or with the request itself. No look-up is answered until the returned function is called.
 * @type {(page: Page, room: string, arrives: boolean) => Promise<() => Promise<void>>}
 */
async function bookInDoubt(page, room, arrives) {
  await fillTrip(page, room);
  await page.route("**/v1/ops", async (route) => {
    const { op } = route.request().postDataJSON();
    if (op === "book" && arrives) await route.fetch();
    await (op === "book" || op === "read_booking" ? route.abort() : route.continue());
  });
  await submit(page);
  await shows(page.locator("#outcome"), /^pending.*may still take effect/);
  return () => page.unrouteAll({ behavior: "wait" });
}

pageTest("after a lost answer and a reload, the form is locked until the page has found the booking", async (page) => {
  const heal = await bookInDoubt(page, "suite", true);
  await page.reload();
  await connect(page, net.token);
  await shows(page.locator("#outcome"), /^pending.*outcome is not known/);
  const fields = await page.locator(".leg input, .leg select, .leg button, #booking-key, #add-leg").all();
  assert.deepEqual(await Promise.all(fields.map((field) => field.isDisabled())), Array(10).fill(true));
  await heal();
  // There is only one suite, so a second booking would be refused.
  await shows(page.locator("#outcome"), /^booked.*This booking went through.*hotelsuite0/);
  assert.ok(await page.getByLabel("Booking key").isEnabled());
});

pageTest("after a lost answer and a reload, booking again takes nothing more", async (page) => {
  await bookInDoubt(page, "zone/loft", true);
  await page.reload();
  await connect(page, net.token);
  await shows(page.locator("#outcome"), /^pending.*outcome is not known/);
  await page.route("**/v1/ops", (route) => {
    const { op } = route.request().postDataJSON();
    return op === "book" ? route.continue() : route.fallback();
  });
  // There is only one loft, so a second booking would be refused.
  await submit(page);
  await shows(page.locator("#outcome"), /^present state unknown.*This booking went through/);
});

pageTest("a passing error is no proof that nothing was booked", async (page) => {
  await fillTrip(page, "zone/twin");
  await turnRepeatAway(page, "book");
  await submit(page);
  await shows(page.locator("#outcome"), /^(not )?booked/);
  assert.match(await page.locator("#outcome").innerText(), /^booked/);
});

pageTest("a booking that the account may not make leaves the form open", async (page) => {
  await fillTrip(page, "zone/twin");
  const refusal = { status: 401, json: { status: "error", error: { code: "unauthorized" } } };
  await page.route("**/v1/ops", (route) =>
    route.request().postDataJSON().op === "book" ? route.fulfill(refusal) : route.continue(),
  );
  await submit(page);
  await shows(page.locator("#outcome"), "may not do that");
  assert.ok(await page.getByLabel("Booking key").isEnabled());
});

pageTest("a booking that is given up can't arrive later, and the form gets a new key", async (page) => {
  await (await bookInDoubt(page, "zone/twin", false))();
  const key = await page.getByLabel("Booking key").inputValue();
  await page.getByRole("button", { name: "Give up" }).click();
  await shows(page.locator("#outcome"), /^cancelled/);
  assert.notEqual(await page.getByLabel("Booking key").inputValue(), key);
  await page.getByLabel("Booking key").fill(key);
  await submit(page);
  await shows(page.locator("#outcome"), /^refused.*was given up/);
});

pageTest("a booking whose cancel is in doubt can only be given up again", async (page) => {
  const heal = await bookInDoubt(page, "zone/twin", false);
  await page.route("**/v1/ops", (route) => route.abort());
  await page.getByRole("button", { name: "Give up" }).click();
  await shows(page.locator("#outcome"), "not known to be cancelled");
  await page.reload();
  await connect(page, net.token);
  await shows(page.locator("#outcome"), /^pending/);
  assert.ok(await page.getByRole("button", { name: "Book", exact: true }).isDisabled());
  await heal();
  await page.getByRole("button", { name: "Give up" }).click();
  await shows(page.locator("#outcome"), /^cancelled/);
  assert.ok(await page.getByRole("button", { name: "Book", exact: true }).isEnabled());
});

/**
 * Has the status look like that of a gateway which follows neither the trips' partition nor rail.
 * @param {Page} page
 * @param {string[]} unreported
 */
async function unfollow(page, unreported = []) {
  await shows(page.locator("#partitions"), /(?<!\+)hotel\+rail/);
  const headers = { Authorization: `Bearer ${net.token}` };
  const status = await (await fetch(`${net.url}/v1/status`, { headers })).json();
  const partitions = status.partitions.filter(
    (/** @type {{name: string}} */ { name }) => !["hotel+rail", "rail"].includes(name),
  );
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, partitions, unreported } }));
  await page.locator("#partitions", { hasNotText: /(?<!\+)hotel\+rail/ }).waitFor();
}

pageTest("a booking for a partition that the gateway doesn't follow leaves the form open", async (page) => {
  await unfollow(page);
  await fillTrip(page, "nowhere");
  await submit(page);
  await shows(page.locator("#outcome"), /^(not booked|refused)/);
  assert.match(await page.locator("#outcome").innerText(), /follows no partition/);
  assert.ok(await page.getByLabel("Booking key").isEnabled());
});

pageTest("a partition that is too busy to report or to answer is not taken to lack a key", async (page) => {
  await fillTrip(page, "nowhere");
  await unfollow(page, ["hotel+rail"]);
  await submit(page);
  await shows(page.locator("#outcome"), /too busy/);
  const json = { status: "error", error: { code: "partition_unavailable" }, passed_over: ["hotel+rail"] };
  await page.route("**/v1/ops", (route) =>
    route.request().postData()?.includes("order-80") ? route.fulfill({ json }) : route.continue(),
  );
  await page.getByLabel("Key to find").fill("order-80");
  await page.getByRole("button", { name: "Find" }).click();
  await shows(page.locator("#found"), /no answer from.* hotel\+rail/);
  assert.doesNotMatch(await page.locator("#found").innerText(), /No partition has/);
});

pageTest("Check judges each leg, and books nothing", async (page) => {
  await fillTrip(page, "zone/Tromsø", 5);
  await page.getByRole("button", { name: "Check" }).click();
  await shows(page.locator("#outcome"), /train\d+Yeszone\/Tromsø4No: /);
});

pageTest("of a thousand partitions it shows a few, and first those that need attention", async (page) => {
  const headers = { Authorization: `Bearer ${net.token}` };
  const status = await (await fetch(`${net.url}/v1/status`, { headers })).json();
  const model = status.partitions.find((/** @type {{name: string}} */ { name }) => name === "air+hotel");
  for (let nth = 0; nth < 1_000; nth++)
    status.partitions.push({ ...model, name: `air+x${nth}`, mode: nth === 900 ? "solo" : "joint" });
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await shows(page.locator("#partitions tbody tr").first(), "air+x900solo");
  assert.equal(await page.locator("#partitions tbody tr").count(), 16);
  await shows(page.locator("#inventory thead"), /units inairair\+hotel$/);
});

pageTest("giving up never books, even if the status lacks the partition", async (page) => {
  await (await bookInDoubt(page, "zone/twin", false))();
  await unfollow(page);
  await page.getByRole("button", { name: "Give up" }).click();
  await shows(page.locator("#outcome"), /^(cancelled|committed|refused)/);
  assert.match(await page.locator("#outcome").innerText(), /^cancelled/);
});

pageTest("a proxy that withholds the metrics costs only the traffic's panel", async (page) => {
  await shows(page.getByRole("status"), /^gateway ready$/);
  await page.route("**/metrics", (route) => route.fulfill({ status: 403 }));
  await shows(page.locator("#traffic"), "traffic isn't shown");
  // Nothing may be left from a refresh that still got the metrics.
  await page.reload();
  await connect(page, net.token);
  await shows(page.locator("#traffic"), "traffic isn't shown");
  await shows(page.getByRole("status"), /^gateway ready$/);
});

pageTest(
  "a key keeps its spaces, a refused cancel says why, and a found booking shows its present state",
  async (page) => {
    await operate("rules", "zone/firm", "--cancel-until", "2020-01-01T00:00:00Z");
    await fillTrip(page, "zone/firm");
    await page.getByLabel("Booking key").fill("order-77 ");
    await submit(page);
    await shows(page.locator("#outcome"), /^committed/);
    await page.getByLabel("Key to find").fill("order-77 ");
    await page.getByRole("button", { name: "Find" }).click();
    await shows(page.locator("#found"), /^bookedorder-77␣/);
    await page.getByRole("button", { name: "Cancel booking" }).click();
    await shows(page.locator("#found"), "not cancelled: the time for cancelling it has passed");
    await operate("revoke", "zone/firm", "--reason", "flood");
    await shows(page.locator("#found"), /^revokedorder-77␣/);
  },
);

pageTest("giving up cancels a booking that has arrived, or says that it stands and why", async (page) => {
  await operate("rules", "zone/fixed", "--cancel-until", "2020-01-01T00:00:00Z");
  for (const [pool, answer, kept] of /** @type {const} */ ([
    ["zone/fixed", /had gone through, and it was not cancelled: the time for cancelling it has passed/, 1],
    ["zone/Tromsø", /^cancelled/, 0],
  ])) {
    await bookInDoubt(page, pool, true);
    await page.route("**/v1/ops", (route) =>
      route.request().postDataJSON().op === "book" ? route.continue() : route.fallback(),
    );
    await page.getByRole("button", { name: "Give up" }).click();
    await shows(page.locator("#outcome"), answer);
    assert.doesNotMatch(await page.locator("#outcome").innerText(), /nothing new/);
    assert.equal(await booked(pool), kept);
  }
});

pageTest("a cancel keeps its answer through an outage", async (page) => {
  await chimera("book", "--dir", net.dir, "--key", "order-78", "hotel:zone/fixed", "rail:train");
  await page.getByLabel("Key to find").fill("order-78");
  await page.getByRole("button", { name: "Find" }).click();
  await shows(page.locator("#found"), /^booked/);
  let isDark = false;
  await page.route("**/v1/ops", async (route) => {
    if (route.request().postDataJSON().op !== "cancel") return isDark ? route.abort() : route.continue();
    isDark = true;
    await shows(page.locator("#found"), "no answer from");
    await route.continue();
  });
  await page.getByRole("button", { name: "Cancel booking" }).click();
  await shows(page.locator("#found"), /^It was not cancelled: the time for cancelling/);
  isDark = false;
  await shows(page.locator("#found"), /^booked.*It was not cancelled/);
});

pageTest("a pending booking stops blaming an outage that has ended", async (page) => {
  await fillTrip(page, "zone/twin");
  const outage = { status: 503, json: { status: "error", error: { code: "partition_unavailable" } } };
  await page.route("**/v1/ops", (route) => route.fulfill(outage));
  await submit(page);
  await shows(page.locator("#outcome"), /^pending.*out of reach/);
  await page.unrouteAll({ behavior: "wait" });
  await shows(page.locator("#outcome"), /^pendingThe ledgers answer, and this booking has not reached them/);
});
