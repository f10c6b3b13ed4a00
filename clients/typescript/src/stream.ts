// The lines of `/v1/stream`.

import type { Proof } from "./chain.js";
import { type ChimeraError, present } from "./errors.js";
import type { Operation, Outcome } from "./shapes.js";

export type Result = Outcome | ChimeraError;

/** A batch may be written whole before any answer is read, so it must not fill the gateway's buffer of answers. */
const BATCH_LINES_MAX = 2_048;
const BATCH_CHARACTERS_MAX = 1 << 20;

/** Yields copies, which the caller's later changes don't reach. */
export function* batches(ops: Iterable<Operation>): Generator<Operation[]> {
  let [batch, size]: [Operation[], number] = [[], 0];
  for (const op of ops) {
    const line = JSON.stringify(op);
    size += line.length;
    if (batch.push(JSON.parse(line)) === BATCH_LINES_MAX || size >= BATCH_CHARACTERS_MAX) {
      yield batch;
      [batch, size] = [[], 0];
    }
  }
  if (batch.length > 0) yield batch;
}

/** Puts the answers in the order of their requests, each with its proof. */
export function answersIn(body: string, count: number, missing: ChimeraError): Result[] {
  const [answers, proofs] = [new Map<number, Outcome>(), new Map<string, Proof>()];
  try {
    for (const text of body.split("\n")) {
      const { line, ...answer } = JSON.parse(text);
      // The gateway turned down the whole request.
      if (line === undefined && answers.size === 0 && answer.status === "error") return Array(count).fill(answer);
      if (answer.certificate) {
        answer.certificate.proof ??= present(proofs.get(answer.certificate.block), "no proof");
        proofs.set(answer.certificate.block, answer.certificate.proof);
      }
      answers.set(line, answer);
    }
  } catch {
    // An empty or garbled line ends the stream.
  }
  return Array.from({ length: count }, (_, line) => answers.get(line) ?? missing);
}
