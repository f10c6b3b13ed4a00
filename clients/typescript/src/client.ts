import { readFileSync } from "node:fs";
import { rootCertificates } from "node:tls";
import type { Charter, Genesis } from "./chain.js";
import { ChimeraError } from "./errors.js";
import { parse, stringify } from "./json.js";
import { native, type Session, translate, translated } from "./native.js";
import type { Operation, Outcome } from "./shapes.js";
import { KNOWLEDGE, ReadTokens, Verifier } from "./verifier.js";

/** How many operations `sendAll` keeps in flight. */
const WINDOW = 2_048;

export type Result = Outcome | ChimeraError;

export interface ClientOptions {
  genesis: Genesis;
  /** Those of the ledgers that have joined since the genesis. */
  charters?: Charter[];
  /** Base URLs, in order of preference. */
  gateways: string[];
  /** The bearer token. */
  token: string;
  /** The account that certificates must name. */
  account?: string;
  /** No attempt starts later than this after the first. The default is 30,000. */
  patienceMs?: number;
  /** Certificate authorities for HTTPS, in place of Node's own and those of `NODE_EXTRA_CA_CERTS`. */
  caPem?: string;
}

/** A session that is collected fails its calls, so those with open calls are kept here, with their number. */
const busy = new Map<Session, number>();

/**
 * Sends operations to gateways, and believes only what their certificates prove.
 *
 * Connections and verification run on a thread of the client's own, which combines concurrent calls.
 */
export class Client {
  readonly verifier: Verifier;
  readonly readTokens: ReadTokens;
  readonly #session: Session;

  constructor({ genesis, charters = [], gateways, token, account, patienceMs = 30_000, caPem }: ClientOptions) {
    this.verifier = new Verifier(genesis);
    for (const charter of charters) this.verifier.accept(charter);
    this.readTokens = new ReadTokens(this.verifier);
    const ca_pem = caPem ?? (gateways.some((url) => url.startsWith("https:")) ? nodeAuthorities() : undefined);
    const settings = { gateways, token, account, ca_pem, patience_ms: Math.min(patienceMs, Number.MAX_SAFE_INTEGER) };
    this.#session = translated(() => new native.Session(this.verifier[KNOWLEDGE], JSON.stringify(settings)));
  }

  /**
   * Sends an operation, to one gateway after another, until it has a final answer or patience runs out.
   *
   * A `committed` or `refused` outcome has been verified. `pending`, like a `ChimeraError`, means that a write may
   * still take effect.
   */
  async send(op: Operation): Promise<Outcome> {
    return this.#send(stringify(op));
  }

  async #send(text: string): Promise<Outcome> {
    const session = this.#session;
    busy.set(session, (busy.get(session) ?? 0) + 1);
    try {
      return parse(await session.send(text));
    } catch (error) {
      throw translate(error);
    } finally {
      const open = (busy.get(session) ?? 1) - 1;
      if (open > 0) busy.set(session, open);
      else busy.delete(session);
    }
  }

  /**
   * Sends independent operations many at a time, and yields their results in order. It sends as it is iterated.
   *
   * Each is retried and verified as by `send`. What `send` would throw is yielded.
   */
  async *sendAll(ops: Iterable<Operation>): AsyncGenerator<Result> {
    const window: Promise<Result>[] = [];
    try {
      for (const op of ops) {
        const result = this.#send(stringify(op)).catch(asResult);
        // Any other error is thrown at its turn, and must not count as unhandled until then.
        result.catch(() => {});
        if (window.push(result) === WINDOW) yield* window.splice(0, 1);
      }
    } catch (error) {
      // What was sent before `ops` threw, or gave an operation that has no JSON, still has its results.
      yield* window;
      throw error;
    }
    yield* window;
  }

  /** Ends the client's thread. Calls that are still open throw `ChimeraError`. An idle client needs no closing. */
  close(): void {
    this.#session.close();
  }
}

function nodeAuthorities(): string {
  const extra = process.env.NODE_EXTRA_CA_CERTS;
  return [...rootCertificates, extra ? readFileSync(extra, "utf8") : ""].join("\n");
}

function asResult(error: unknown): ChimeraError {
  if (error instanceof ChimeraError) return error;
  throw error;
}
