// Times the TypeScript client for benchmarks/features, whose interfaces.py describes the lines.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client } from "chimera-client";

const [genesis, gateways] = [JSON.parse(readFileSync(process.argv[2] ?? "", "utf8")), process.argv.slice(3)];
const clients = new Map<string, Client>();
for await (const line of createInterface(process.stdin)) {
  const [token, ops] = JSON.parse(line);
  const client = clients.get(token) ?? new Client({ genesis, gateways, token });
  clients.set(token, client);
  const [began, outcomes] = [performance.now(), [] as unknown[]];
  if (ops.length === 1) outcomes.push(await client.send(ops[0]));
  else for await (const outcome of client.sendAll(ops)) outcomes.push(outcome);
  console.log(JSON.stringify([performance.now() - began, outcomes]));
}
