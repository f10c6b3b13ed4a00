// What the page shows, and plain bookings.

import assert from "node:assert/strict";
import { test } from "node:test";
import { booked, connect, fillTrip, net, pageTest, shows, submit, verifyAsThePageSays } from "./common.js";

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
