// What a client knows of a network: its validator sets, and how far it has seen each chain.

import type { Charter, Genesis, SetHistory } from "./chain.js";
import { stringify } from "./json.js";
import { type Knowledge, native, translated } from "./native.js";
import type { Operation, Outcome } from "./shapes.js";

/** For the rest of this package only. */
export const KNOWLEDGE = Symbol("knowledge");

/** Verifies outcomes offline, on the calling thread. It checks each block's signature once, in about a millisecond. */
export class Verifier {
  readonly [KNOWLEDGE]: Knowledge;

  constructor(genesis: Genesis) {
    this[KNOWLEDGE] = translated(() => new native.Knowledge(stringify(genesis)));
  }

  /** Takes in the answer of `GET /v1/sets`. Throws `VerifyError` at the first handover that is not valid. */
  adopt(history: SetHistory): void {
    translated(() => this[KNOWLEDGE].adopt(stringify(history)));
  }

  /** Takes a ledger that has joined by this charter for true. Its source must be trusted, as that of the genesis is. */
  accept(charter: Charter): void {
    translated(() => this[KNOWLEDGE].accept(stringify(charter)));
  }

  /** Starts from the validator sets in a checkpoint's JSON. Nothing verifies them, so its source must be trusted. */
  trust(checkpoint: string): void {
    translated(() => this[KNOWLEDGE].trust(checkpoint));
  }

  /** The JSON of the latest validator sets that are known, for a later verifier to `trust`. */
  checkpoint(): string {
    return translated(() => this[KNOWLEDGE].checkpoint());
  }

  /** Throws `VerifyError` unless the certificate proves exactly this outcome, of `op` and `account` if given. */
  verify(outcome: Outcome, op?: Operation, account?: string): void {
    translated(() => this[KNOWLEDGE].verify(stringify(outcome), op && stringify(op), account));
  }

  /** Verifies the outcome, and lists the validator sets behind it that have since handed over to others. */
  retired(outcome: Outcome): { ledger: string; epoch: number }[] {
    return JSON.parse(translated(() => this[KNOWLEDGE].verify(stringify(outcome))));
  }
}

/** Remembers how far a client has seen each chain, so that its local reads never go back. */
export class ReadTokens {
  readonly #knowledge: Knowledge;

  constructor(verifier: Verifier) {
    this.#knowledge = verifier[KNOWLEDGE];
  }

  /** Takes in a token that you vouch for, such as another client's. One of another network is ignored. */
  note(token: string): void {
    this.#knowledge.note(token);
  }

  /** One token for all that was seen of the partition. */
  latest(partition: string): string | undefined {
    return this.#knowledge.latest(partition) ?? undefined;
  }
}
