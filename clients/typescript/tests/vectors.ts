// The test vectors that the clients of all three languages share.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import type { FinalOutcome, Genesis, Operation, SetHistory } from "../src/index.js";

export interface Case {
  name: string;
  expect: string;
  sets: string;
  op: Operation;
  alone?: boolean;
  account?: string | null;
  outcome: FinalOutcome;
}

export const vectors: {
  genesis: Genesis;
  sets: Record<string, { valid: boolean; answer: SetHistory }>;
  cases: Case[];
} = JSON.parse(readFileSync(new URL("../../../vectors.json", import.meta.url), "utf8"));

export const caseNamed = (name: string): Case =>
  vectors.cases.find((known) => known.name === name) ?? assert.fail(name);

export const setsNamed = (name: string): SetHistory => vectors.sets[name]?.answer ?? assert.fail(name);
