// Pools, searches, checks, and what operators change.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { chimera } from "../localnet.js";
import {
  browser,
  connect,
  fillTrip,
  findBooking,
  MARKUP,
  net,
  operate,
  pageTest,
  shows,
  submit,
  turnRepeatAway,
  WAIT_MS_MAX,
} from "./common.js";

pageTest("a rule that refuses a booking is explained in words", async (page) => {
  await fillTrip(page, "zone/ruled", 2);
  for (const [rule, words] of Object.entries({
    "--max-per-account=1": "more of it than one account may hold",
    "--min-pools=2": "only as part of a longer stay",
    "--sell-until=2020-01-01T00:00:00Z": "its sales have ended",
  })) {
    await operate("rules", "zone/ruled", rule);
    await submit(page);
    await shows(page.locator("#outcome"), words);
  }
});

pageTest("a double click on a pool fills one leg", async (page) => {
  await page.locator("#inventory-ledger").selectOption("rail");
  await page.locator("#inventory").getByRole("button", { name: "train" }).dblclick();
  const pools = await page.locator(".leg .pool").all();
  assert.deepEqual(await Promise.all(pools.map((pool) => pool.inputValue())), ["train", ""]);
});

pageTest("closed units don't look sold out", async (page) => {
  await operate("close", "zone/shut");
  await fillTrip(page, "zone/shut");
  await submit(page);
  await shows(page.locator("#outcome tr"), /^hotel\+rail0, and 4 closed$/);
  await page.locator("#inventory-ledger").selectOption("hotel");
  await page.getByLabel("Pools with the words").fill("zone/shut");
  await shows(page.locator("#inventory tr"), /^zone\/shut.*0 \/ 44 closed/);
});

pageTest("a booking is found by key or in the list, and stays cancelled when its key is repeated", async (page) => {
  const book = async () => {
    await fillTrip(page, "room");
    await page.getByLabel("Booking key").fill("order-81");
    await submit(page);
  };
  await page.getByLabel("Key to find").fill("order-81");
  await page.getByRole("button", { name: "Find" }).click();
  await shows(page.locator("#found"), "No partition has a booking with that key");
  await book();
  await page.locator("#bookings").getByRole("button", { name: "order-81" }).click();
  await shows(page.locator("#found"), /^bookedorder-81in hotel\+rail.*hotelroom2/);
  await page.getByRole("button", { name: "Cancel booking" }).click();
  await shows(page.locator("#found"), /^cancelledorder-81/);
  await shows(page.locator("#bookings tr"), /^order-81cancelled/);
  await book();
  await shows(page.locator("#outcome"), /^cancelledorder-81.*nothing new/);
  assert.equal(await page.locator("#outcome table").count(), 0);
});

pageTest("a mistake is explained in words", async (page) => {
  await fillTrip(page, "x".repeat(200));
  await submit(page);
  await shows(page.locator("#outcome"), /^not bookedA pool's name has at most 128 bytes\.$/);
});

pageTest("search finds any part of a name, in any case", async (page) => {
  await page.locator("#inventory-ledger").selectOption("hotel");
  for (const [words, pool] of Object.entries({
    graz: "Graz/",
    zurich: MARKUP,
    lodz: "Łódź",
    tromso: "Tromsø",
    giessen: "Gießen",
    "double Harborline": "Graz/",
    "bern/29": "Bern/29",
  })) {
    await page.getByLabel("Pools with the words").fill(words);
    await shows(page.locator("#inventory tbody tr:first-child"), pool);
  }
  await page.getByRole("button", { name: "Next" }).click();
  await shows(page.locator("#inventory tbody tr:first-child"), "Bern/2906");
});

pageTest("at 390 px nothing is clipped", async (page) => {
  await page.setViewportSize({ width: 390, height: 844 });
  await page.locator("#inventory-ledger").selectOption("hotel");
  await page.getByLabel("Pools with the words").fill("graz");
  await fillTrip(page, "room");
  await submit(page);
  await Promise.all([shows(page.locator("#bookings tr"), "room"), shows(page.locator("#inventory"), "40 / 40")]);
  const clipped = await page.evaluate(() => {
    const boxes = [document.documentElement, ...document.querySelectorAll(".card, .scroll, td, .spread")];
    return boxes.filter((box) => box.scrollWidth > box.clientWidth).map((box) => box.textContent?.slice(0, 80));
  });
  assert.deepEqual(clipped, []);
});

pageTest("markup in a pool's name or a key stays text", async (page) => {
  await page.locator("#inventory-ledger").selectOption("rail");
  await page.locator("#inventory").getByRole("button", { name: "train" }).click();
  await page.locator("#inventory-ledger").selectOption("hotel");
  await page.getByRole("button", { name: MARKUP }).click();
  await page.getByLabel("Booking key").fill(MARKUP);
  await submit(page);
  await shows(page.locator("#outcome td"), MARKUP);
  await shows(page.locator("#outcome code"), MARKUP);
  assert.equal(await page.locator("main img").count(), 0);
});

pageTest("the inventory pages and filters", async (page) => {
  const pools = page.locator("#inventory button");
  await page.locator("#inventory-ledger").selectOption("air");
  await shows(pools, "flight-7");
  await page.getByRole("button", { name: "Next" }).click();
  await shows(pools, "flight-9");
  assert.deepEqual(await pools.allTextContents(), ["flight-8", "flight-9"]);
  await page.getByRole("button", { name: "Previous" }).click();
  await shows(pools, "flight-0");
  await page.getByLabel("Pools with the words").fill("flight-9");
  await shows(pools, "flight-9");
  assert.equal(await pools.count(), 1);
});

pageTest(
  "an operator sees its own tools and no booking form",
  async (page) => {
    await shows(page.locator("#partitions tr"), "hotel+rail");
    assert.ok(await page.locator("#booking").isHidden());
    await shows(page.locator("#bookings tr"), /^marketplace: order-81cancelledroom$/);
    await page.locator("#inventory").getByRole("button", { name: "room", exact: true }).click();
    await page.getByLabel("Unit numbers").fill("10-11");
    await page.locator("#tools-partition").selectOption("hotel");
    await page.locator("#tools-to").selectOption("air+hotel");
    await page.getByRole("button", { name: "Send" }).click();
    await shows(page.locator("#tools-outcome"), /^committed.*hotelroom10-11/);
    await shows(page.locator("#inventory tr"), /^room3 \/ 32 \/ 2/);
    await page.getByLabel("Action").selectOption("stock");
    await page.getByLabel("Unit numbers").fill("10");
    await page.getByRole("button", { name: "Send" }).click();
    await shows(page.locator("#tools-outcome"), "already has some of those units");
  },
  net.operator_tokens.hotel,
);

pageTest(
  "a withdrawal names the units that it has left",
  async (page) => {
    await chimera("book", "--dir", net.dir, "hotel=2:zone/annex", "rail:train");
    await page.getByLabel("Action").selectOption("withdraw");
    await page.locator("#tools-pool").fill("zone/annex");
    await page.getByLabel("Unit numbers").fill("0-3");
    await page.locator("#tools-partition").selectOption("hotel+rail");
    await page.getByRole("button", { name: "Send" }).click();
    await shows(page.locator("#tools-outcome"), /^committed in part.*left as they are: 0-1\..*zone\/annex2-3/);
  },
  net.operator_tokens.hotel,
);

pageTest(
  "a passing error is no proof that nothing was stocked",
  async (page) => {
    await page.getByLabel("Action").selectOption("stock");
    await page.locator("#tools-pool").fill("zone/annex");
    await page.getByLabel("Unit numbers").fill("50");
    await turnRepeatAway(page, "stock");
    await page.getByRole("button", { name: "Send" }).click();
    await shows(page.locator("#tools-outcome"), "catching up");
    assert.match(await page.locator("#tools-outcome").innerText(), /^pending/);
    await page.getByRole("button", { name: "Send" }).click();
    await shows(page.locator("#tools-outcome"), /^committed/);
  },
  net.operator_tokens.hotel,
);

pageTest("Check adds up the legs that compete for a pool", async (page) => {
  await fillTrip(page, "zz/home", 2);
  await page.locator(".leg").first().getByLabel("Ledger").selectOption("hotel");
  await page.locator(".leg").first().getByLabel("Pool").fill("zz/home");
  await page.getByRole("button", { name: "Check" }).click();
  await shows(page.locator("#outcome"), "zz/home3No: too few");
});

pageTest("Check adds up a ledger's legs against the account's cap", async (page) => {
  const json = { status: "ok", account: { name: "marketplace", admitted: true, max_units: 4, units: 3 } };
  await page.route("**/v1/ops", (route) =>
    route.request().postDataJSON().op === "read_account" ? route.fulfill({ json }) : route.continue(),
  );
  await fillTrip(page, "zz/own");
  await page.locator(".leg").first().getByLabel("Ledger").selectOption("hotel");
  await page.locator(".leg").first().getByLabel("Pool").fill("zz/trio");
  await page.getByRole("button", { name: "Add leg" }).click();
  await page.locator(".leg").last().getByLabel("Ledger").selectOption("rail");
  await page.locator(".leg").last().getByLabel("Pool").fill("train");
  await page.getByRole("button", { name: "Check" }).click();
  await shows(page.locator("#outcome"), /zz.trio3No: .*zz.own3No: .*Yes/);
});

pageTest("a form without a pool or without legs says so", async (page) => {
  await page.getByRole("button", { name: "Check" }).click();
  await page.locator(".pool:invalid:focus").waitFor();
  for (const _ of [0, 1]) await page.getByLabel("Remove leg").first().click();
  await submit(page);
  await shows(page.locator("#outcome"), "at least one leg");
});

pageTest("the outcome follows an amendment and a revocation", async (page) => {
  await fillTrip(page, "zz/wing");
  await submit(page);
  await shows(page.locator("#outcome"), /^committed/);
  await operate("amend", "zz/wing", "--to", "zz/wing2", "--reason", "leak");
  await shows(page.locator("#outcome td"), "zz/wing2");
  await operate("revoke", "zz/wing2", "--reason", "flood");
  await shows(page.locator("#outcome"), /^revoked/);
  assert.equal(await page.locator("#outcome table").count(), 0);
});

pageTest("a key has a row for each partition, and Find tells of a revoked leg", async (page) => {
  const book = ["book", "--dir", net.dir, "--key", "twice", "--on-revoke", "leg"];
  await chimera(...book, "hotel:zz/home");
  await chimera(...book, "rail:train", "hotel:zz/part");
  await shows(page.locator("#bookings tr"), "twicebookedzz/part");
  await shows(page.locator("#bookings tr"), "twicebookedzz/home");
  await operate("revoke", "zz/part", "--reason", "fire");
  await findBooking(page, "twice");
  await shows(page.locator("#found"), "hotel revoked zz/part: fire");
});

pageTest("known issue: Find doesn't tell of it once the page has skipped that part of the feed", async (page) => {
  await page.route("**/v1/ops", (route) => {
    const { op, cursor } = route.request().postDataJSON();
    const isFarBehind = op === "feed" && (!cursor || cursor === "behind");
    const json = { status: "ok", changes: [], more: true, next: "behind" };
    return isFarBehind ? route.fulfill({ json }) : route.continue();
  });
  await page.reload();
  await connect(page, net.token);
  await shows(page.locator("#bookings"), "Only bookings that change from now on");
  await findBooking(page, "twice");
  await shows(page.locator("#found"), "in hotel+rail");
  const isTold = async () => assert.match(await page.locator("#found").innerText(), /hotel revoked zz\/part: fire/);
  await assert.rejects(isTold, "it is fixed, so this test should now expect the reason");
});

pageTest("a waiver clears the refusal of a cancel", async (page) => {
  await operate("rules", "zz/late", "--cancel-until", "2020-01-01T00:00:00Z");
  await chimera("book", "--dir", net.dir, "--key", "late", "rail:train", "hotel:zz/late");
  await findBooking(page, "late");
  await page.getByRole("button", { name: "Cancel booking" }).click();
  await shows(page.locator("#found"), "It was not cancelled");
  await operate("amend", "zz/late", "--waive", "--reason", "strike");
  await page.locator("#found", { hasNotText: "It was not cancelled" }).waitFor();
});

pageTest("free units in partitions without a column are counted", async (page) => {
  const headers = { Authorization: `Bearer ${net.token}` };
  const status = await (await fetch(`${net.url}/v1/status`, { headers })).json();
  const model = status.partitions.find((/** @type {{name: string}} */ { name }) => name === "air+hotel");
  const elsewhere = Object.fromEntries(Array.from({ length: 7 }, (_, nth) => [`air+x${nth}`, 5]));
  status.partitions.push(...Object.keys(elsewhere).map((name) => ({ ...model, name })));
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  const json = { status: "ok", pools: [{ pool: "spread", free: 0, booked: 0, pending: 0, elsewhere }] };
  await page.route("**/v1/ops", (route) =>
    route.request().postDataJSON().op === "search" ? route.fulfill({ json }) : route.continue(),
  );
  await shows(page.locator("#inventory"), /the othersspread.*10 free/);
});

pageTest("a token with a prefix sees its pools, and learns that it may not cancel", async (page) => {
  const file = join(net.dir, "tokens.toml");
  const token = (await chimera("token", "add", "--file", file, "--prefix", "zz/")).stdout.trim();
  await page.reload();
  await connect(page, token);
  await page.locator("#inventory-ledger").selectOption("hotel");
  await shows(page.locator("#inventory tr"), "zz/own");
  await page.getByLabel("Pools with the words").fill("RIO");
  await shows(page.locator("#inventory tbody tr:first-child"), "zz/trio");
  await fillTrip(page, "zz/home");
  await page.getByLabel("Remove leg").first().click();
  await turnRepeatAway(page, "book");
  await submit(page);
  await page.getByRole("button", { name: "Give up" }).click();
  await shows(page.locator("#outcome"), "had gone through, and this token may not cancel it");
  assert.ok(await page.getByLabel("Booking key").isEnabled());
  await shows(page.locator("#outcome"), "may have changed or ended");
});

test("a validator says where a marketplace's bookings are", async (context) => {
  const page = await browser.newPage();
  context.after(() => page.close());
  page.setDefaultTimeout(WAIT_MS_MAX);
  await page.goto(`${net.validators[0]?.url}/console/`);
  await connect(page, net.token);
  await shows(page.locator("#bookings"), "at its own gateways");
});
