// A real network on loopback, and a browser.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const START_WAIT_MS_MAX = 120_000;
const BINARY = process.env.CHIMERA ?? "chimera";

/** @typedef {{genesis: string, token: string, operator_tokens: Record<string, string>, gateways: {name: string, url: string}[], validators: {url: string}[]}} Manifest */

/** @param {string[]} args */
export const chimera = (...args) => promisify(execFile)(BINARY, args);

/** @param {string} inventory CSV. */
export async function startLocalnet(inventory) {
  const scratch = mkdtempSync(join(tmpdir(), "chimera-console-"));
  const [dir, csv] = [join(scratch, "net"), join(scratch, "inventory.csv")];
  writeFileSync(csv, inventory);
  const args = ["localnet", "up", "--dir", dir, "--inventory", csv];
  const supervisor = spawn(BINARY, args, { stdio: ["ignore", "ignore", "inherit"] });
  const exit = once(supervisor, "exit");
  const stop = async () => {
    supervisor.kill();
    await exit;
    rmSync(scratch, { recursive: true });
  };
  const deadline = Date.now() + START_WAIT_MS_MAX;
  while (!existsSync(join(dir, "localnet.json"))) {
    if (supervisor.exitCode !== null || Date.now() > deadline) {
      await stop();
      throw new Error("the localnet did not start");
    }
    await sleep(100);
  }
  /** @type {Manifest} */
  const manifest = JSON.parse(readFileSync(join(dir, "localnet.json"), "utf8"));
  return { ...manifest, url: manifest.gateways[0]?.url ?? "", dir, scratch, stop };
}

/** Playwright's own flags turn off the browser's background traffic. */
export const startBrowser = () => chromium.launch({ executablePath: process.env.CHROMIUM, args: ["--disable-quic"] });
