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
  parse,
  type Result,
  stringify,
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
  streams: number;
}

/** Gives its answers in turn, and then repeats the last. An answer may be a function of the request. */
async function start(context: TestContext, ...answers: unknown[]): Promise<Gateway> {
  const gateway: Gateway = { url: "", sets: "none", received: [], streams: 0 };
  const answerTo = (line: string) => {
    const answer = answers[Math.min(gateway.received.push(parse(line)), answers.length) - 1];
    return typeof answer === "function" ? answer(parse(line)) : answer;
  };
  const server = createServer(async (request, response) => {
    assert.equal(request.headers.authorization, "Bearer secret");
    let answer: unknown = setsNamed(gateway.sets);
    if (request.url === "/v1/ops") answer = answerTo(await text(request));
    if (request.url === "/v1/stream?share_proofs=true") {
      gateway.streams += 1;
      const lines = (await text(request)).trim().split("\n");
      // Last first, since a stream answers in any order.
      answer = lines
        .map((op, line) => `${stringify({ line, ...answerTo(op) })}\n`)
        .reverse()
        .join("");
    }
    if (answer === DROP) response.destroy();
    else if (typeof answer === "string") response.end(answer);
    else if (answer !== HANG) response.setHeader("retry-after", "1").end(stringify(answer));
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

test("a lasting error does not end the doubt", async (context) => {
  for (const code of ["unauthorized", "invalid", "too_large"]) {
    const sender = client([await start(context, { status: "pending" }), await start(context, error(code))]);
    await assert.rejects(sender.send(bundle.op), /may take effect/);
  }
});

test("no answer throws", async (context) => {
  await assert.rejects(client([await start(context, DROP)], { patienceMs: 0 }).send(bundle.op), UnreachableError);
});

test("an answer to something else is not believed", async (context) => {
  const lies = [caseNamed("sold out").outcome, caseNamed("overlap").outcome, { status: "ok" }, { status: "error" }];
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

test("a set that is known to have retired answers nothing new", async (context) => {
  const sender = client([await start(context, bundle.outcome)], { patienceMs: 0 });
  assert.deepEqual(sender.verifier.retired(await sender.send(bundle.op)), []);
  sender.verifier.adopt(setsNamed("true"));
  assert.deepEqual(sender.verifier.retired(bundle.outcome), [{ ledger: "hotel", epoch: 0 }]);
  await assert.rejects(sender.send(bundle.op), /retired/);
});

test("unsigned fields are not passed on", async (context) => {
  const sender = client([await start(context, { ...bundle.outcome, paid: true })]);
  assert.deepEqual(await sender.send(bundle.op), bundle.outcome);
});

const read = (number: number) => ({ op: "read_booking", partition: "hotel", booking: `${number}` }) as const;
const echo = ({ booking }: { booking: string }) => ({ status: "ok", height: Number(booking) });

async function sendAll(sender: Client, ops: Operation[]): Promise<Result[]> {
  const results = [];
  for await (const result of sender.sendAll(ops)) results.push(result);
  return results;
}

test("many operations share requests, and come back in order", async (context) => {
  const [gateway, ops] = [await start(context, echo), Array.from({ length: 3_000 }, (_, number) => read(number))];
  const sender = client([gateway]);
  assert.deepEqual(await Promise.all(ops.map((op) => sender.send(op))), ops.map(echo));
  assert(gateway.streams > 0 && gateway.streams < 1_000);
  assert.deepEqual(await sendAll(sender, ops), ops.map(echo));
  const [lost] = await sendAll(client([await start(context, DROP)], { patienceMs: 0 }), [bundle.op]);
  assert(lost instanceof UnreachableError);
});

test("closing ends the calls that are open", async (context) => {
  const sender = client([await start(context, HANG)]);
  const waiting = sender.send({ ...bundle.op, wait_ms: 600_000 });
  sender.close();
  await assert.rejects(waiting, /closed/);
});

test("the environment's proxy is sent nothing", async (context) => {
  const proxy = await start(context, echo);
  Object.assign(process.env, { HTTP_PROXY: proxy.url, http_proxy: proxy.url, NO_PROXY: "", no_proxy: "" });
  assert.deepEqual([await client([await start(context, echo)]).send(read(1)), proxy.received], [echo(read(1)), []]);
});

test("names are composed, and 64-bit integers are exact", async (context) => {
  const answer = { status: "ok", height: 2n ** 64n - 1n, next: '[9007199254740993,"' };
  const gateway = await start(context, answer);
  const op = { op: "read_pool", partition: "hotel", ledger: "hotel", pool: "Zu\u0308rich", wait_ms: 600_000 } as const;
  assert.deepEqual(await client([gateway]).send(op), answer);
  assert.deepEqual(gateway.received, [{ ...op, pool: "Z\u00fcrich" }]);
  const tooLong = await client([gateway]).send({ ...op, wait_ms: 2n ** 64n - 1n });
  assert.match(tooLong.status === "error" ? tooLong.error.message : "", /^wait_ms: .* not 18446744073709551615$/);
});

test("a number that is not finite is invalid, and never left out", async (context) => {
  const gateway = await start(context, bundle.outcome);
  for (const hold_ms of [Number.NaN, Number.POSITIVE_INFINITY]) {
    const outcome = await client([gateway]).send({ ...bundle.op, hold_ms } as Operation);
    assert.equal(outcome.status === "error" && outcome.error.code, "invalid");
  }
  assert.deepEqual(gateway.received, []);
});

test("nothing is sent after an operation that has no JSON", async (context) => {
  let taken = 0;
  function* ops() {
    for (const op of [read(1), undefined as never, read(3)]) {
      taken += 1;
      yield op;
    }
  }
  const results = client([await start(context, echo)]).sendAll(ops());
  assert.deepEqual((await results.next()).value, echo(read(1)));
  await assert.rejects(results.next(), TypeError);
  assert.equal(taken, 2);
});

test("what was sent before the operations' source threw is yielded first", async (context) => {
  function* ops() {
    yield read(1);
    throw new Error("no more");
  }
  const results = client([await start(context, echo)]).sendAll(ops());
  assert.deepEqual((await results.next()).value, echo(read(1)));
  await assert.rejects(results.next(), /no more/);
});
