import assert from "node:assert/strict";
import { test } from "node:test";
import { UnknownSetError, Verifier, VerifyError } from "../src/index.js";
import { type Case, caseNamed, setsNamed, vectors } from "./vectors.js";

function judge({ sets, outcome, op, alone, account }: Case, verifier = new Verifier(vectors.genesis)): string {
  verifier.adopt(setsNamed(sets));
  try {
    verifier.verify(outcome, alone ? undefined : op, account ?? undefined);
    return "valid";
  } catch (error) {
    assert(error instanceof VerifyError);
    return error instanceof UnknownSetError ? "unknown_set" : "invalid";
  }
}

for (const listed of vectors.cases) {
  test(`${listed.name} is ${listed.expect}`, () => assert.equal(judge(listed), listed.expect));
}

for (const [name, { valid, answer }] of Object.entries(vectors.sets)) {
  test(`handovers: ${name}`, () => {
    const adopt = () => new Verifier(vectors.genesis).adopt(answer);
    if (valid) assert.doesNotThrow(adopt);
    else assert.throws(adopt, VerifyError);
  });
}

test("a checkpoint spares a new verifier the handovers", () => {
  const { outcome, op } = caseNamed("after two handovers");
  const [first, second] = [new Verifier(vectors.genesis), new Verifier(vectors.genesis)];
  first.adopt(setsNamed("true"));
  const [early, checkpoint] = [second.checkpoint(), first.checkpoint()];
  for (const junk of [checkpoint.replace(JSON.parse(checkpoint).network, "0".repeat(64)), '{"partitions":1}']) {
    assert.throws(() => second.trust(junk), VerifyError);
  }
  assert.throws(() => second.verify(outcome, op), UnknownSetError);
  second.trust(checkpoint);
  second.trust(early);
  second.verify(outcome, op);
  assert.equal(second.checkpoint(), checkpoint);
  assert.notEqual(checkpoint, early);
});

function* slots(holder: object): Generator<[object, string, unknown]> {
  for (const [name, value] of Object.entries(holder)) {
    yield [holder, name, value];
    if (typeof value === "object") yield* slots(value);
  }
}

test("junk in any field is rejected", () => {
  const [changed, verifier] = [structuredClone(caseNamed("a solo descendant")), new Verifier(vectors.genesis)];
  for (const [holder, name, kept] of slots(changed.outcome)) {
    for (const junk of [-1, 1.5, "x", [[]], { x: 1 }]) {
      Reflect.set(holder, name, junk);
      assert.equal(judge(changed, verifier), "invalid", `${name} as ${JSON.stringify(junk)}`);
    }
    Reflect.set(holder, name, kept);
  }
});
