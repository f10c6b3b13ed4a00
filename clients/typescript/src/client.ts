import type { Genesis, SetHistory } from "./chain.js";
import { type Bytes, join } from "./encoding.js";
import { ChimeraError, ensure, present, UnknownSetError, UnreachableError, untrusted } from "./errors.js";
import type { FinalOutcome, Operation, Outcome } from "./shapes.js";
import { answersIn, batches, type Result } from "./stream.js";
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

interface Call {
  request: Operation;
  result: Result;
  inDoubt: boolean;
}

/** Gives an unchecked answer, or an error, for each request. */
type Post = (gateway: number, requests: Operation[]) => Promise<Reply<Result[]>>;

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
    const [result] = await this.#settle([this.#withToken(structuredClone(op))], this.#postOne);
    if (result instanceof ChimeraError) throw result;
    return present(result, "there is no result");
  }

  /**
   * Sends independent operations many at a time, and yields their results in order. It sends as it is iterated.
   *
   * Each is retried and verified as by `send`. What `send` would throw is yielded.
   */
  async *sendAll(ops: Iterable<Operation>): AsyncGenerator<Result> {
    for (const batch of batches(ops)) {
      const requests = batch.map((op) => this.#withToken(op));
      yield* await this.#settle(requests, this.#postMany);
    }
  }

  /** Repeats whichever requests have no final answer. */
  async #settle(requests: Operation[], post: Post): Promise<Result[]> {
    const [deadline, first, count] = [performance.now() + this.#patienceMs, this.#preferred, this.#gateways.length];
    const unsent = new UnreachableError("it was not sent");
    const calls: Call[] = requests.map((request) => ({ request, result: unsent, inDoubt: false }));
    for (let attempt = 0, unsettled = calls; ; attempt++) {
      const gateway = (first + attempt) % count;
      const { body: answers, retryAfterMs } = await post(
        gateway,
        unsettled.map((call) => call.request),
      );
      for (const [at, call] of unsettled.entries()) {
        call.result = await this.#believe(gateway, call.request, answers[at] as Result).catch(asResult);
        call.inDoubt ||= call.result instanceof ChimeraError || call.result.status === "pending";
      }
      unsettled = unsettled.filter((call) => isWorthRepeating(call.result));
      if (unsettled.length === 0) {
        this.#preferred = gateway;
        return calls.map(conclusion);
      }
      // The next gateway is tried at once when the first is gone. Jitter keeps clients from retrying in step.
      const backoff = (Math.min(PAUSE_FIRST_MS * 2 ** attempt, PAUSE_MAX_MS) * (1 + Math.random())) / 2;
      const lost = unsettled[0]?.result instanceof ChimeraError;
      const [pause, timeLeft] = [lost && attempt === 0 ? 0 : backoff, deadline - performance.now()];
      if (pause >= timeLeft) return calls.map(conclusion);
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

  readonly #postOne: Post = (gateway, requests) =>
    this.#fetch<Result>(gateway, "/v1/ops", waitMsOf(requests), JSON.stringify(requests[0])).then(
      (reply) => ({ ...reply, body: [reply.body] }),
      (error) => ({ body: [asResult(error)], retryAfterMs: 0 }),
    );

  /** Keeps the answers that came before a stream broke. */
  readonly #postMany: Post = async (gateway, requests) => {
    const [url, chunks] = [`${this.#gateways[gateway]}/v1/stream?share_proofs=true`, [] as Bytes[]];
    const lines = requests.map((request) => JSON.stringify(request)).join("\n");
    const missing = await this.#download(url, waitMsOf(requests), lines, chunks).then(
      () => unreachable(url, "the stream ended without one"),
      (cause) => unreachable(url, cause),
    );
    return { body: answersIn(textOf(chunks), requests.length, missing), retryAfterMs: 0 };
  };

  async #believe(gateway: number, request: Operation, outcome: Result): Promise<Outcome> {
    if (outcome instanceof ChimeraError) throw outcome;
    untrusted(() => ensure(outcome.status !== "error" || outcome.error.code, "an error has no code"));
    if (outcome.status === "pending" || outcome.status === "error") return outcome;
    if (outcome.status === "ok") ensure(!("key" in request), "a write was answered like a read");
    else await this.#verify(gateway, request, outcome);
    untrusted(() => this.readTokens.note(outcome.token ?? ""));
    return outcome;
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
    const [url, chunks] = [this.#gateways[gateway] + path, [] as Bytes[]];
    try {
      const headers = await this.#download(url, waitMs, body, chunks);
      return { body: JSON.parse(textOf(chunks)), retryAfterMs: 1e3 * (Number(headers.get("retry-after")) || 0) };
    } catch (cause) {
      throw unreachable(url, cause);
    }
  }

  async #download(url: string, waitMs: number, body: string | null, chunks: Bytes[]): Promise<Headers> {
    const [method, signal] = [body === null ? "GET" : "POST", AbortSignal.timeout(waitMs)];
    const response = await fetch(url, { method, headers: this.#headers, body, signal, redirect: "error" });
    let length = 0;
    for await (const chunk of response.body ?? []) {
      length += chunk.length;
      if (length > RESPONSE_BYTES_MAX) throw new RangeError("the answer is too long");
      chunks.push(chunk);
    }
    return response.headers;
  }
}

const textOf = (chunks: Bytes[]): string => new TextDecoder().decode(join(chunks));

const unreachable = (url: string, cause: unknown) => new UnreachableError(`no answer from ${url}: ${cause}`, { cause });

const waitMsOf = (requests: Operation[]): number =>
  Math.max(...requests.map((request) => request.wait_ms ?? WAIT_MS_DEFAULT)) + SILENCE_MAX_MS;

function asResult(error: unknown): ChimeraError {
  if (error instanceof ChimeraError) return error;
  throw error;
}

const isWorthRepeating = (result: Result): boolean =>
  result instanceof ChimeraError ||
  result.status === "pending" ||
  (result.status === "error" && TRANSIENT.includes(result.error.code));

/** An error says that nothing changed, which is untrue if an earlier attempt may yet commit. */
function conclusion({ request, result, inDoubt }: Call): Result {
  if (!inDoubt || !("key" in request) || result instanceof ChimeraError || result.status !== "error") return result;
  if (result.error.code === "unauthorized") {
    return new ChimeraError(`unauthorized, after an attempt that may take effect: ${result.error.message}`);
  }
  return isWorthRepeating(result) ? { status: "pending", key: request.key } : result;
}
