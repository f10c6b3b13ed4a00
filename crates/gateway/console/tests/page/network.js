// Load, outages, later changes of bookings, and changes of the network.

import assert from "node:assert/strict";
import { copyFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { chimera } from "../localnet.js";
import { fillTrip, net, pageTest, shows, submit, verifyAsThePageSays } from "./common.js";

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
