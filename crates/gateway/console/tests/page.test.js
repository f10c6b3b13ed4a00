// Uses the page as a person would, in Chromium, against a real network.

/** @import {Locator, Page} from "playwright-core" */
import assert from "node:assert/strict";
import { copyFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { chimera, startBrowser, startLocalnet } from "./localnet.js";

const WAIT_MS_MAX = 60_000;
const MARKUP = "<img src=x onerror=alert(1)><b>Zürich &amp; 東京</b>";
const INVENTORY = [
  "ledger,pool,units,partition",
  "rail,train,0-99,hotel+rail",
  "hotel,room,0-9,hotel+rail",
  "hotel,room,10-14,hotel",
  "hotel,suite,0-0,hotel+rail",
  ...["twin", "firm", "shut", "annex", "fixed", "ruled", "Łódź", "Tromsø", "Gießen"].map(
    (pool) => `hotel,zone/${pool},0-3,hotel+rail`,
  ),
  ...["trio", "wing", "wing2", "late", "part", "own"].map((pool) => `hotel,zz/${pool},0-2,hotel+rail`),
  "hotel,zz/home,0-2,hotel",
  "hotel,zone/loft,0-0,hotel+rail",
  "hotel,single,0-9,hotel+rail",
  "hotel,zone/lodge,0-3,hotel+rail",
  "rail,zone/sleeper,0-3,hotel+rail",
  "hotel,zone/Graz/Harborline/Double/2027-07-14,0-39,air+hotel+rail",
  ...Array.from({ length: 3_000 }, (_, number) => `hotel,zone/Bern/${number},0-0,hotel`),
  `hotel,${MARKUP},0-0,hotel+rail`,
  ...Array.from({ length: 10 }, (_, number) => `air,flight-${number},0-9,air+hotel`),
].join("\n");

const browser = await startBrowser();
after(() => browser.close());
const net = await startLocalnet(INVENTORY);
after(() => net.stop());

/**
 * Every test also fails on a script error, a breach of the policy, a request elsewhere, or a token in a URL.
 * @type {(name: string, body: (page: Page) => Promise<void>, token?: string) => void}
 */
function pageTest(name, body, token = net.token) {
  test(name, async (context) => {
    const page = await browser.newPage();
    context.after(() => page.close());
    page.setDefaultTimeout(WAIT_MS_MAX);
    /** @type {string[]} */
    const faults = [];
    page.on("pageerror", (error) => faults.push(error.message));
    page.on("console", (line) => /Failed to load resource/.test(line.text()) || faults.push(line.text()));
    page.on("request", (request) => {
      if (!request.url().startsWith(net.url) || request.url().includes(token)) faults.push(request.url());
    });
    page.on("dialog", (dialog) => dialog.accept());
    await page.goto(net.url);
    await connect(page, token);
    await body(page).catch(async (error) => {
      context.diagnostic(await page.locator("body").innerText());
      throw error;
    });
    assert.doesNotMatch(await page.locator("body").innerText(), /fetch|HTTP \d|undefined|NaN|legs\[|Error/);
    assert.deepEqual(faults, []);
  });
}

/** @type {(page: Page, token: string) => Promise<void>} */
async function connect(page, token) {
  await page.getByLabel("API token").fill(token);
  await page.getByRole("button", { name: "Connect" }).click();
}

/** @type {(locator: Locator, text: string | RegExp) => Promise<void>} */
const shows = (locator, text) => locator.filter({ hasText: text }).first().waitFor();

/** @type {(page: Page) => Promise<void>} */
const submit = (page) => page.getByRole("button", { name: "Book", exact: true }).click();

/** @type {(page: Page, room: string, count?: number) => Promise<void>} */
async function fillTrip(page, room, count = 1) {
  for (const [position, leg] of [
    { ledger: "rail", pool: "train" },
    { ledger: "hotel", pool: room },
  ].entries()) {
    const row = page.locator(".leg").nth(position);
    await row.getByLabel("Ledger").selectOption(leg.ledger);
    await row.getByLabel("Pool").fill(leg.pool);
    await row.getByLabel("Units").fill(String(count));
  }
}

test("the policy allows only the node's own files", async () => {
  const response = await fetch(`${net.url}/console`);
  const policy = response.headers.get("content-security-policy") ?? "";
  assert.equal(response.url, `${net.url}/console/`);
  for (const directive of ["default-src", "form-action", "frame-ancestors", "base-uri", "trusted-types"]) {
    assert.ok(policy.includes(`${directive} 'none'`), directive);
  }
  assert.doesNotMatch(policy, /unsafe|\*|https?:|data:/);
});

pageTest(
  "a wrong token shows nothing, and a right one is stored nowhere",
  async (page) => {
    await shows(page.getByRole("alert"), "does not accept");
    assert.ok(await page.locator("main").isHidden());
    await connect(page, net.token);
    await shows(page.getByRole("status"), "gateway ready");
    assert.deepEqual(await page.context().storageState(), { cookies: [], origins: [] });
    assert.equal(await page.evaluate(() => sessionStorage.length), 0);
    assert.equal(page.url(), `${net.url}/console/`);
    await page.getByRole("button", { name: "Forget token" }).click();
    await page.getByLabel("API token").waitFor();
    assert.equal(await page.getByLabel("API token").inputValue(), "");
  },
  "not-a-token-of-this-node",
);

pageTest("it shows the ledgers, their overlap and the partitions", async (page) => {
  await shows(page.locator("#ledgers .ledger-summary"), /^rail5 validators.*100% of weight reachable/);
  await shows(page.locator("#overlap tr"), /^hotel and rail4hotel [\d.]+% · rail [\d.]+%connected$/);
  await shows(page.locator("#partitions tr"), /^hotel\+railjoint(core|rail)-\d (us|eu)-/);
  assert.equal(await page.locator("#partitions tbody tr").count(), 7);
});

/** @type {(page: Page) => Promise<void>} */
async function verifyAsThePageSays(page) {
  for (const name of ["outcome.json", "sets.json"]) {
    const [download] = await Promise.all([page.waitForEvent("download"), page.getByText(`Save ${name}`).click()]);
    await download.saveAs(join(net.scratch, name));
  }
  const words = (await page.locator(".command").innerText()).split(" ").slice(1);
  // The network's own folder has the directory beside the genesis, which a user may lack.
  await copyFile(net.genesis, join(net.scratch, "genesis.json"));
  await chimera(...words.map((word) => (word.endsWith(".json") ? join(net.scratch, word) : word)));
}

/** @type {(pool: string) => Promise<number>} */
async function booked(pool) {
  const { stdout } = await chimera(
    "search",
    "--dir",
    net.dir,
    "--json",
    "--ledger",
    "hotel",
    "--partition",
    "hotel+rail",
    "--prefix",
    pool,
  );
  return JSON.parse(stdout).pools[0].booked;
}

pageTest("a bundle takes its units and empties the form, and a refusal says what is left where", async (page) => {
  await page.locator("#inventory-ledger").selectOption("hotel");
  await shows(page.locator("#inventory tr"), /^room5 \/ 5.*10 \/ 10/);
  await fillTrip(page, "room", 2);
  await submit(page);
  await shows(page.locator("#outcome tr"), "hotelroom0-1");
  await shows(page.locator("#inventory tr"), /^room5 \/ 5.*8 \/ 10/);
  for (const pool of await page.locator(".leg .pool").all()) assert.equal(await pool.inputValue(), "");
  await verifyAsThePageSays(page);

  await fillTrip(page, "room", 9);
  await submit(page);
  await shows(page.locator("#outcome"), /^refused.*needs 9 of hotel's room in hotel\+rail.*Certificate/);
  for (const left of [/^hotel5$/, /^hotel\+rail8$/]) await shows(page.locator("#outcome tr"), left);
});

pageTest("a double click books once, however fast the answer", async (page) => {
  await fillTrip(page, "single");
  await page.getByRole("button", { name: "Book", exact: true }).dblclick();
  await shows(page.locator("#outcome"), /^committed/);
  await submit(page);
  await shows(page.locator("#bookings tr"), "single");
  assert.equal(await booked("single"), 1);
});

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

/**
 * Lets the first such write through, and answers as a gateway may answer the browser's own repeat of it.
 * @type {(page: Page, op: string) => Promise<unknown>}
 */
function turnRepeatAway(page, op) {
  let isFirst = true;
  return page.route("**/v1/ops", async (route) => {
    if (!isFirst || route.request().postDataJSON().op !== op) return route.continue();
    isFirst = false;
    await route.fetch();
    await route.fulfill({ status: 503, json: { status: "error", error: { code: "behind" } } });
  });
}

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

/** @type {(...args: string[]) => Promise<unknown>} */
const operate = (...args) => chimera(...args, "--dir", net.dir, "--ledger", "hotel");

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

/** @type {(page: Page, key: string) => Promise<void>} */
async function findBooking(page, key) {
  await page.getByLabel("Key to find").fill(key);
  await page.getByRole("button", { name: "Find" }).click();
}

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

pageTest("throughput and latency follow the load", async (page) => {
  await shows(page.locator(".committed strong"), /^0$/);
  await Promise.all([
    chimera("bench", "--dir", net.dir, "--workload", "holiday", "--rate", "50", "--seconds", "6"),
    ...["committed", "reads", "p50", "p99"].map((tile) => shows(page.locator(`.${tile} strong`), /[1-9]/)),
  ]);
});

pageTest("it says when the node stops answering, and recovers", async (page) => {
  await shows(page.getByRole("status"), "gateway ready");
  await page.context().setOffline(true);
  await shows(page.getByRole("status"), "no answer");
  await page.context().setOffline(false);
  await shows(page.getByRole("status"), "gateway ready");
});

pageTest("it shows a ledger going dark and coming back", async (page) => {
  await chimera("localnet", "cut", "--dir", net.dir, "air-1", "air-2");
  await shows(page.locator("#ledgers .ledger-summary"), /^air.*no quorum/);
  await shows(page.locator("#warnings li"), /air has no quorum.*air-1, air-2/);
  await shows(page.locator("#partitions tr"), /^air\+rail(solo)?no quorum in air/);
  assert.equal(await page.locator("#partitions tr").filter({ hasText: /^air/ }).locator(".good").count(), 0);
  // An idle partition has no reason to go solo.
  await page.locator(".leg").first().getByLabel("Pool").fill("flight-0");
  await page.locator(".leg").last().getByLabel("Pool").fill("room");
  await submit(page);
  await shows(page.locator("#partitions tr"), /^air\+hotelsolo.*hotel: core-\d/);
  await chimera("localnet", "heal", "--dir", net.dir);
  await shows(page.locator("#partitions tr"), /^air\+hoteljoint/);
  await shows(page.locator("#ledgers .ledger-summary"), /^air.*100% of weight/);
});

pageTest("a booking shows the leg that was revoked, and its replacement the one that it kept", async (page) => {
  const run = (/** @type {string} */ line) => chimera(...line.split(" "), "--dir", net.dir);
  await run("book --key night-1 --on-revoke leg rail:zone/sleeper hotel:zone/lodge");
  await run("revoke --ledger rail zone/sleeper --keep-open --reason landslide");
  await shows(page.locator("#bookings tr"), /^night-1bookedzone\/lodge \(rail revoked zone\/sleeper: landslide\)/);
  await run("book --key night-2 --on-revoke leg --replaces night-1 rail@3:zone/sleeper hotel=keep1");
  await shows(page.locator("#bookings tr"), /^night-1replaced.*now night-2/);
  await page.getByRole("button", { name: "night-2" }).click();
  await shows(page.locator("#found"), /sleeper3hotelzone\/lodge0If a supplier revokes/);
});

pageTest("it shows an extension, and draws a statement that counts it", async (page) => {
  const run = (/** @type {string} */ line) => chimera(...line.split(" "), "--dir", net.dir);
  const before = JSON.parse((await run("statement --ledger rail --partition hotel+rail --json")).stdout).statement;
  await run("book --key slow --hold-ms 600000 rail:zone/sleeper hotel:zone/lodge");
  await run("extend slow --hold-ms 900000");
  await shows(page.locator("#bookings tr"), /^slowheld.*extended until/);
  await page.getByLabel("Supplier").selectOption("rail");
  await page.getByLabel("Traded in").selectOption("hotel+rail");
  await page.getByRole("button", { name: "Draw up" }).click();
  await shows(page.locator("#statement-outcome"), new RegExp(`rail and marketplace.*: ${before.count + 2}\\.`));
});

pageTest("a gateway that is cut off says so, and blames no ledger", async (page) => {
  await chimera("localnet", "cut", "--dir", net.dir, net.gateways[0]?.name ?? "");
  await shows(page.getByRole("status"), "gateway cut off");
  await shows(page.locator("#warnings li"), "cut off");
  assert.doesNotMatch(await page.locator("main").innerText(), /no quorum/);
  assert.equal(await page.locator("#partitions .good").count(), 0);
  await chimera("localnet", "heal", "--dir", net.dir);
  await shows(page.getByRole("status"), "gateway ready");
});

pageTest("its verify command works after the validators have changed", async (page) => {
  await chimera("validators", "set", "--dir", net.dir, "--ledger", "rail", "rail-1=11");
  await shows(page.locator("#ledgers .ledger-summary"), /^rail.*set 1/);
  await fillTrip(page, "room");
  await submit(page);
  await shows(page.locator("#outcome"), /^committed.*"epoch": 1/s);
  await verifyAsThePageSays(page);
});

pageTest("its verify command works in a partition that was added", async (page) => {
  await chimera("ledger", "add", "--dir", net.dir, "ferry", "core-1=1", "core-2=1");
  await chimera("partition", "add", "--dir", net.dir, "ferry+hotel");
  const file = join(net.scratch, "ferry.csv");
  await writeFile(file, "ledger,pool,units,partition\nferry,deck,0-9,ferry+hotel\nhotel,cabin,0-9,ferry+hotel\n");
  await chimera("stock", "import", "--dir", net.dir, file);
  await shows(page.locator("#partitions tr"), /^ferry\+hoteljoint/);
  await fillTrip(page, "cabin");
  await page.locator(".leg").first().getByLabel("Ledger").selectOption("ferry");
  await page.locator(".leg").first().getByLabel("Pool").fill("deck");
  await submit(page);
  await shows(page.locator("#outcome"), /^committed.*ferry\+hotel/s);
  // A verifier takes a charter only from its user.
  await assert.rejects(verifyAsThePageSays(page), /has no partition/);
  await shows(page.locator("#outcome"), "keep your charters.json beside the genesis");
  await copyFile(join(net.dir, "charters.json"), join(net.scratch, "charters.json"));
  await verifyAsThePageSays(page);
});
