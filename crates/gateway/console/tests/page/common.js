// The network and the browser that the tests of the page share.

/** @import {Locator, Page} from "playwright-core" */
import assert from "node:assert/strict";
import { copyFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { chimera, startBrowser, startLocalnet } from "../localnet.js";

export const WAIT_MS_MAX = 60_000;
export const MARKUP = "<img src=x onerror=alert(1)><b>Zürich &amp; 東京</b>";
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

export const browser = await startBrowser();
after(() => browser.close());
export const net = await startLocalnet(INVENTORY);
after(() => net.stop());

/**
 * Every test also fails on a script error, a breach of the policy, a request elsewhere, or a token in a URL.
 * @type {(name: string, body: (page: Page) => Promise<void>, token?: string) => void}
 */
export function pageTest(name, body, token = net.token) {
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
export async function connect(page, token) {
  await page.getByLabel("API token").fill(token);
  await page.getByRole("button", { name: "Connect" }).click();
}

/** @type {(locator: Locator, text: string | RegExp) => Promise<void>} */
export const shows = (locator, text) => locator.filter({ hasText: text }).first().waitFor();

/** @type {(page: Page) => Promise<void>} */
export const submit = (page) => page.getByRole("button", { name: "Book", exact: true }).click();

/** @type {(page: Page, room: string, count?: number) => Promise<void>} */
export async function fillTrip(page, room, count = 1) {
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

/** @type {(page: Page) => Promise<void>} */
export async function verifyAsThePageSays(page) {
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
export async function booked(pool) {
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

/** @type {(...args: string[]) => Promise<unknown>} */
export const operate = (...args) => chimera(...args, "--dir", net.dir, "--ledger", "hotel");

/** @type {(page: Page, key: string) => Promise<void>} */
export async function findBooking(page, key) {
  await page.getByLabel("Key to find").fill(key);
  await page.getByRole("button", { name: "Find" }).click();
}

/**
 * Lets the first such write through, and answers as a gateway may answer the browser's own repeat of it.
 * @type {(page: Page, op: string) => Promise<unknown>}
 */
export function turnRepeatAway(page, op) {
  let isFirst = true;
  return page.route("**/v1/ops", async (route) => {
    if (!isFirst || route.request().postDataJSON().op !== op) return route.continue();
    isFirst = false;
    await route.fetch();
    await route.fulfill({ status: 503, json: { status: "error", error: { code: "behind" } } });
  });
}
