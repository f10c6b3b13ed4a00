import { type Genesis, Network, type SetHistory } from "./chain.js";
import { ensure, present, untrusted } from "./errors.js";
import { Memo } from "./memo.js";
import { leaf, operationDigest, partitionOf } from "./operations.js";
import { merkleRoot, type Proven, verifyProof } from "./proof.js";
import { Sets } from "./sets.js";
import type { FinalOutcome, Operation, Outcome } from "./shapes.js";

const PROOFS_REMEMBERED_MAX = 1_024;
const UNPROVABLE_FIELDS = [
  "error",
  "free",
  "booked",
  "pending",
  "booking",
  "pools",
  "changes",
  "moves",
  "next",
  "more",
];

/** Verifies outcomes offline. A proof that it has seen lately costs no second pairing. */
export class Verifier {
  readonly network: Network;
  readonly #sets: Map<string, Sets>;
  readonly #proofs = new Memo<Proven>(PROOFS_REMEMBERED_MAX);

  constructor(genesis: Genesis) {
    this.network = untrusted(() => new Network(genesis));
    this.#sets = new Map(this.network.partitions.map((name, index) => [name, new Sets(this.network, index)]));
  }

  /** Takes in the answer of `GET /v1/sets`. Throws `VerifyError` at the first handover that is not valid. */
  adopt(history: SetHistory): void {
    untrusted(() => {
      for (const [name, handovers] of Object.entries(history.partitions)) {
        for (const handover of handovers) this.#setsOf(name).adopt(handover);
      }
    });
  }

  /** Throws `VerifyError` unless the certificate proves exactly this outcome, of `op` and `account` if given. */
  verify(outcome: Outcome, op?: Operation, account?: string): void {
    untrusted(() => {
      ensure(outcome.status === "committed" || outcome.status === "refused", "the outcome is not final");
      const { proof, position, path, author } = outcome.certificate;
      const sets = this.#setsOf(outcome.partition);
      this.#checkClaims(
        outcome,
        this.#proofs.get(JSON.stringify([sets.partition, proof]), () => verifyProof(proof, sets)),
      );
      const { outcomes, outcome_count } = proof.header.results;
      const root = merkleRoot(leaf(outcome, this.network), position, outcome_count, path);
      ensure(root === outcomes.toLowerCase(), "the block has no such leaf");
      ensure(account === undefined || (author.account ?? account) === account, "the outcome is another account's");
      ensure(op === undefined || this.#answers(outcome, op), "the certificate is for another operation");
    });
  }

  #setsOf(partition: string): Sets {
    return present(this.#sets.get(partition), "there is no such partition");
  }

  /** Checks the fields that are not in the leaf. */
  #checkClaims(outcome: FinalOutcome, proven: Proven): void {
    const { status, reason, height, token, assurance = "full", certificate } = outcome;
    const [{ draft }, { operator }] = [certificate.proof.header, certificate.author];
    ensure(certificate.format === 1, "the certificate's format is unknown");
    ensure(certificate.block.toLowerCase() === proven.block, "the proof is of another block");
    ensure(status === (reason == null ? "committed" : "refused"), "the status differs");
    const plain = reason !== "key_reused" && UNPROVABLE_FIELDS.every((field) => Reflect.get(outcome, field) == null);
    ensure(plain && ["full", "overlap"].includes(assurance), "the outcome has fields that cannot be proven");
    ensure(height <= draft.height, "its place is not in this block's past");
    const place = `${this.network.tokenPrefix}.${draft.partition}-${operator ?? "all"}-${height}`;
    ensure(token == null || token === place || token.startsWith(`${place}.`), "the token names another block");
    const byAssurance = proven.full || (assurance === "overlap" && proven.overlap);
    const assured = operator == null ? byAssurance : proven.decidedBy.has(operator);
    ensure(assured, "the ledgers that decided the block are too few for the assurance that the outcome claims");
  }

  #answers({ key, partition, certificate }: FinalOutcome, op: Operation): boolean {
    return (
      "key" in op &&
      op.key === key &&
      partitionOf(op) === partition &&
      certificate.author.operator === ("ledger" in op ? this.network.ledgers.indexOf(op.ledger) : undefined) &&
      operationDigest(op, this.network, certificate.salt) === certificate.operation.toLowerCase()
    );
  }
}
