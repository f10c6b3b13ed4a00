import type { Genesis, SetHistory } from "./chain.js";
import { type Bytes, join } from "./encoding.js";
import { ChimeraError, ensure, UnknownSetError, UnreachableError, untrusted } from "./errors.js";
import type { FinalOutcome, Operation, Outcome } from "./shapes.js";
import { ReadTokens } from "./tokens.js";
import { Verifier } from "./verifier.js";

const WAIT_MS_DEFAULT = 10_000;
/** How long past its `wait_ms` an attempt may go unanswered before the gateway counts as lost. */
const SILENCE_MAX_MS = 2_000;
const GET_MAX_MS = 10_000;
const PAUSE_FIRST_MS = 50;
const PAUSE_MAX_MS = 1_000;
const RESPONSE_BYTES_MAX = 256 << 20;
const AFTER_MAX = 64;
const TRANSIENT = ["overloaded", "partition_unavailable", "behind"];

export interface ClientOptions {
  genesis: Genesis;
  /** Base URLs, in order of preference. */
  gateways: string[];
  /** The bearer token. */
  token: string;
  /** The account that certificates must name. */
  account?: string;
  /** No attempt starts later than this after the first. The default is 30,000. */
  patienceMs?: number;
}

interface Reply<T> {
  body: T;
  retryAfterMs: number;
}

/** Sends operations to gateways, and believes only what their certificates prove. */
export class Client {
  readonly verifier: Verifier;
  readonly readTokens: ReadTokens;
  readonly #gateways: string[];
  readonly #headers: Headers;
  readonly #account: string | undefined;
  readonly #patienceMs: number;
  #preferred = 0;

  constructor({ genesis, gateways, token, account, patienceMs = 30_000 }: ClientOptions) {
    if (gateways.length === 0 || !gateways.every((url) => /^https?:\/\//.test(url))) {
      throw new TypeError("gateways must be a list of http:// or https:// URLs");
    }
    if (!/^[ -~]*$/.test(token)) throw new TypeError("the token holds a character that a header cannot");
    this.verifier = new Verifier(genesis);
    this.readTokens = new ReadTokens(this.verifier.network);
    this.#gateways = gateways.map((url) => url.replace(/\/+$/, ""));
    this.#headers = new Headers({ authorization: `Bearer ${token}`, "content-type": "application/json" });
    this.#account = account;
    this.#patienceMs = patienceMs;
  }

  /**
   * Sends an operation, to one gateway after another, until it has a final answer or patience runs out.
   *
   * A `committed` or `refused` outcome has been verified. `pending`, like a `ChimeraError`, means that a write may
   * still take effect.
   */
  async send(op: Operation): Promise<Outcome> {
    const [request, deadline] = [this.#withToken(structuredClone(op)), performance.now() + this.#patienceMs];
    const [first, count] = [this.#preferred, this.#gateways.length];
    for (let attempt = 0, inDoubt = false; ; attempt++) {
      const gateway = (first + attempt) % count;
      const { body: result, retryAfterMs } = await this.#attempt(gateway, request).catch((error) => {
        if (error instanceof ChimeraError) return { body: error, retryAfterMs: 0 };
        throw error;
      });
      const lost = result instanceof ChimeraError;
      if (lost || result.status === "pending") {
        inDoubt = true;
      } else if (result.status !== "error" || !TRANSIENT.includes(result.error.code)) {
        this.#preferred = gateway;
        return result;
      }
      // The next gateway is tried at once when the first is gone. Jitter keeps clients from retrying in step.
      const backoff = (Math.min(PAUSE_FIRST_MS * 2 ** attempt, PAUSE_MAX_MS) * (1 + Math.random())) / 2;
      const [pause, timeLeft] = [lost && attempt === 0 ? 0 : backoff, deadline - performance.now()];
      if (pause >= timeLeft) {
        if (lost) throw result;
        // An error says that nothing changed, which is untrue if an earlier attempt may yet commit.
        return inDoubt && "key" in request && result.status === "error"
          ? { status: "pending", key: request.key }
          : result;
      }
      // `Retry-After` speaks for one gateway, so it matters once all have been asked.
      const asked = (attempt + 1) % count === 0 ? retryAfterMs : 0;
      await new Promise((resolve) => setTimeout(resolve, Math.min(Math.max(pause, asked), timeLeft)));
    }
  }

  /** A linearizable read needs no token: it includes everything that was answered before it began. */
  #withToken(op: Operation): Operation {
    if ("key" in op || op.consistency !== "local") return op;
    const [after, token] = [op.after ?? [], this.readTokens.latest(op.partition)];
    return token && after.length < AFTER_MAX ? { ...op, after: [...after, token] } : op;
  }

  async #attempt(gateway: number, request: Operation): Promise<Reply<Outcome>> {
    const waitMs = (request.wait_ms ?? WAIT_MS_DEFAULT) + SILENCE_MAX_MS;
    const reply = await this.#fetch<Outcome>(gateway, "/v1/ops", waitMs, JSON.stringify(request));
    const outcome = reply.body;
    untrusted(() => ensure(outcome.status !== "error" || outcome.error.code, "an error has no code"));
    if (outcome.status === "pending" || outcome.status === "error") return reply;
    if (outcome.status === "ok") ensure(!("key" in request), "a write was answered like a read");
    else await this.#verify(gateway, request, outcome);
    untrusted(() => this.readTokens.note(outcome.token ?? ""));
    return reply;
  }

  async #verify(gateway: number, request: Operation, outcome: FinalOutcome): Promise<void> {
    const wanted = outcome.assurance !== "overlap" || request.assurance === "overlap";
    ensure(wanted, "the outcome has overlap assurance, which the operation did not accept");
    try {
      this.verifier.verify(outcome, request, this.#account);
    } catch (error) {
      if (!(error instanceof UnknownSetError)) throw error;
      const path = `/v1/sets?partition=${encodeURIComponent(outcome.partition)}`;
      this.verifier.adopt((await this.#fetch<SetHistory>(gateway, path, GET_MAX_MS)).body);
      this.verifier.verify(outcome, request, this.#account);
    }
  }

  async #fetch<T>(gateway: number, path: string, waitMs: number, body: string | null = null): Promise<Reply<T>> {
    const url = this.#gateways[gateway] + path;
    try {
      const [method, signal] = [body === null ? "GET" : "POST", AbortSignal.timeout(waitMs)];
      const response = await fetch(url, { method, headers: this.#headers, body, signal, redirect: "error" });
      const retryAfterMs = 1e3 * (Number(response.headers.get("retry-after")) || 0);
      return { body: JSON.parse(await boundedText(response)), retryAfterMs };
    } catch (cause) {
      throw new UnreachableError(`no answer from ${url}: ${cause}`, { cause });
    }
  }
}

async function boundedText(response: Response): Promise<string> {
  const chunks: Bytes[] = [];
  let length = 0;
  for await (const chunk of response.body ?? []) {
    length += chunk.length;
    if (length > RESPONSE_BYTES_MAX) throw new RangeError("the answer is too long");
    chunks.push(chunk);
  }
  return new TextDecoder().decode(join(chunks));
}
