// Retries, tokens and validator changes, against gateways on loopback whose answers the test chooses.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import {
  Client,
  type ClientOptions,
  type Operation,
  type Result,
  UnknownSetError,
  UnreachableError,
  VerifyError,
} from "../src/index.js";
import { caseNamed, setsNamed, vectors } from "./vectors.js";

const [bundle, late] = [caseNamed("bundle"), caseNamed("after two handovers")];
const [HANG, DROP] = [Symbol(), Symbol()];

interface Gateway {
  url: string;
  sets: string;
  received: unknown[];
}

/** Gives its answers in turn, and then repeats the last. */
async function start(context: TestContext, ...answers: unknown[]): Promise<Gateway> {
  const gateway: Gateway = { url: "", sets: "none", received: [] };
  const server = createServer(async (request, response) => {
    assert.equal(request.headers.authorization, "Bearer secret");
    let answer: unknown = setsNamed(gateway.sets);
    if (request.url !== "/v1/sets?partition=hotel%2Brail") {
      const requests = (await text(request)).split("\n").map((line) => JSON.parse(line));
      const count = gateway.received.push(request.url === "/v1/stream?share_proofs=true" ? requests : requests[0]);
      answer = answers[Math.min(count, answers.length) - 1];
    }
    if (answer === DROP) response.destroy();
    else if (typeof answer === "string") response.end(answer);
    else if (answer !== HANG) response.setHeader("retry-after", "1").end(JSON.stringify(answer));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  gateway.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return gateway;
}

function client(gateways: Gateway[], options: Partial<ClientOptions> = {}): Client {
  const urls = gateways.map((gateway) => gateway.url);
  return new Client({ genesis: vectors.genesis, gateways: urls, token: "secret", account: "tours", ...options });
}

const error = (code: string) => ({ status: "error", error: { code, message: "no" } });

test("the same request goes to each gateway until one proves its answer", async (context) => {
  const forged = { ...bundle.outcome, holds: [] };
  const answers = [DROP, error("overloaded"), { status: "pending" }, HANG, forged, bundle.outcome];
  const gateways = await Promise.all(answers.map((answer) => start(context, answer)));
  const [sender, op] = [client(gateways), { ...bundle.op, wait_ms: 500 }];
  assert.deepEqual(await sender.send(op), bundle.outcome);
  await sender.send(op);
  const received = gateways.map((gateway) => gateway.received);
  assert.deepEqual(received, [[op], [op], [op], [op], [op], [op, op]]);
});

test("a lasting error is not retried", async (context) => {
  const gateway = await start(context, error("key_reused"), bundle.outcome);
  assert.deepEqual(await client([gateway]).send(bundle.op), error("key_reused"));
});

test("Retry-After is obeyed", async (context) => {
  const [gateway, began] = [await start(context, error("behind"), bundle.outcome), performance.now()];
  assert.deepEqual(await client([gateway]).send(bundle.op), bundle.outcome);
  assert(performance.now() - began >= 1_000);
});

test("an error after a pending attempt is reported as pending", async (context) => {
  const sender = client([await start(context, { status: "pending" }, error("overloaded"))], { patienceMs: 1_000 });
  assert.deepEqual(await sender.send(bundle.op), { status: "pending", key: "order-81" });
  assert.deepEqual(await sender.send(bundle.op), error("overloaded"));
});

test("a gateway that lacks the token does not end the doubt", async (context) => {
  const sender = client([await start(context, { status: "pending" }), await start(context, error("unauthorized"))]);
  await assert.rejects(sender.send(bundle.op), /may take effect/);
});

test("no answer throws", async (context) => {
  await assert.rejects(client([await start(context, DROP)], { patienceMs: 0 }).send(bundle.op), UnreachableError);
});

test("an answer to something else is not believed", async (context) => {
  const lies = [
    caseNamed("sold out").outcome,
    caseNamed("overlap").outcome,
    { status: "ok" },
    { status: "error" },
    null,
  ];
  for (const lie of lies) {
    await assert.rejects(client([await start(context, lie)], { patienceMs: 0 }).send(bundle.op), VerifyError);
  }
  const rival = client([await start(context, bundle.outcome)], { patienceMs: 0, account: "rival" });
  await assert.rejects(rival.send(bundle.op), VerifyError);
});

test("a local read carries the highest token of its partition", async (context) => {
  const gateway = await start(context, bundle.outcome, caseNamed("repeated key").outcome, { status: "ok" });
  const sender = client([gateway]);
  await sender.send(bundle.op);
  await sender.send(bundle.op);
  for (const [partition, added] of Object.entries({ "hotel+rail": { after: [bundle.outcome.token] }, hotel: {} })) {
    const read = { op: "read_booking", partition, booking: "order-81", consistency: "local" } as const;
    await sender.send(read);
    assert.deepEqual(gateway.received.at(-1), { ...read, ...added });
  }
});

test("new validators are believed only with their handovers", async (context) => {
  const gateway = await start(context, late.outcome);
  const sender = client([gateway], { patienceMs: 0 });
  await assert.rejects(sender.send(late.op), UnknownSetError);
  gateway.sets = "decided by the other ledger";
  await assert.rejects(sender.send(late.op), /handover is not decided/);
  gateway.sets = "true";
  assert.deepEqual(await sender.send(late.op), late.outcome);
});

const lines = (...answers: [number, object][]): string =>
  answers.map(([line, answer]) => `${JSON.stringify({ line, ...answer })}\n`).join("");

async function sendAll(sender: Client, ops: Operation[]): Promise<Result[]> {
  const results = [];
  for await (const result of sender.sendAll(ops)) results.push(result);
  return results;
}

test("a stream repeats only the lines without a proven answer", async (context) => {
  const [whole, ops] = [bundle.outcome, [0, 1, 2, 3, 4, 5].map((wait_ms) => ({ ...bundle.op, wait_ms }))];
  const bare = { ...whole, certificate: { ...whole.certificate, proof: undefined } };
  const broken = lines([3, whole], [0, bare], [1, { ...bare, holds: [] }], [2, error("behind")], [4, error("invalid")]);
  const first = await start(context, `${broken}{"line":5,"sta`);
  const second = await start(context, lines([2, whole], [1, bare], [0, bare]));
  assert.deepEqual(await sendAll(client([first, second]), ops), [whole, whole, whole, whole, error("invalid"), whole]);
  assert.deepEqual([first.received, second.received], [[ops], [[ops[1], ops[2], ops[5]]]]);
});

test("a stream reports each doubt", async (context) => {
  const [ops, busy] = [Array(3).fill(bundle.op), error("overloaded")];
  const gateway = await start(context, lines([0, { status: "pending" }], [1, busy]), lines([0, busy], [1, busy]));
  const [doubted, turnedAway, lost] = await sendAll(client([gateway], { patienceMs: 1_000 }), ops);
  assert.deepEqual([doubted, turnedAway], [{ status: "pending", key: "order-81" }, busy]);
  assert(lost instanceof UnreachableError);
  const stranger = client([await start(context, error("unauthorized"))]);
  assert.deepEqual(await sendAll(stranger, ops), Array(3).fill(error("unauthorized")));
});
