// Replays a trace through the client, for benchmarks/clients, which describes the output.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Operation } from "chimera-client";

const [directory, url = "", trace = "", startAt] = process.argv.slice(2);
const { genesis, token } = JSON.parse(readFileSync(`${directory}/localnet.json`, "utf8"));
const client = new Client({
  genesis: JSON.parse(readFileSync(genesis, "utf8")),
  gateways: [url],
  token,
  account: "marketplace",
});

async function hold(op: Operation, due: number): Promise<number> {
  assert.equal((await client.send(op)).status, "committed");
  return performance.now() - due;
}

const lines = readFileSync(trace, "utf8").trim().split("\n");
const start = 1e3 * Number(startAt) - performance.timeOrigin;
const [used, calls] = [process.cpuUsage(), [] as Promise<number>[]];
for (const line of lines) {
  const { at_ms, ...op } = JSON.parse(line);
  while (start + at_ms > performance.now()) await sleep(start + at_ms - performance.now());
  calls.push(hold(op, start + at_ms));
}
const [waits_ms, { user, system }] = [await Promise.all(calls), process.cpuUsage(used)];
console.log(JSON.stringify({ waits_ms, cpu_s: (user + system) / 1e6 }));
