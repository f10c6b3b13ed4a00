// Times the page for benchmarks/features, on the localnet in the given directory. It prints milliseconds by step.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { startBrowser } from "./localnet.js";

const REPEATS = 5;

/** @type {import("./localnet.js").Manifest} */
const net = JSON.parse(readFileSync(`${process.argv[2]}/localnet.json`, "utf8"));
const [url, pool, browser] = [net.gateways[0]?.url ?? "", `~${randomUUID()}`, await startBrowser()];
for (const ledger of ["rail", "hotel"]) {
  const body = JSON.stringify({ op: "stock", key: pool, ledger, pool, units: "0-99", partition: "hotel+rail" });
  await fetch(`${url}/v1/ops`, {
    method: "POST",
    headers: { authorization: `Bearer ${net.operator_tokens[ledger]}` },
    body,
  });
}

/** @type {Record<string, number[]>} */
const waits = {};
for (let repeat = 0; repeat < REPEATS; repeat++) {
  const page = await browser.newPage();
  /** @type {(step: string, act: () => Promise<unknown>, selector: string, text: string) => Promise<void>} */
  const time = async (step, act, selector, text) => {
    const began = performance.now();
    await act();
    await page.waitForFunction((goal) => document.querySelector(goal.selector)?.textContent?.includes(goal.text), {
      selector,
      text,
    });
    waits[step] = [...(waits[step] ?? []), performance.now() - began];
  };
  await time("Load the page", () => page.goto(url), "#sign-in", "API token");
  await page.getByLabel("API token").fill(net.token);
  await time("Show the network", () => page.getByLabel("API token").press("Enter"), "#partitions", "hotel+rail");
  await page.locator("#inventory-ledger").selectOption("hotel");
  await time("Find a pool by name", () => page.locator("#inventory-words").fill(pool), "#inventory", pool);
  for (const [position, ledger] of ["rail", "hotel"].entries()) {
    await page.locator(".leg").nth(position).getByLabel("Ledger").selectOption(ledger);
    await page.locator(".leg").nth(position).getByLabel("Pool").fill(pool);
  }
  await time("Book a bundle", () => page.locator("#booking-key").press("Enter"), "#outcome", "committed");
  await page.close();
}
await browser.close();
console.log(JSON.stringify(waits));
