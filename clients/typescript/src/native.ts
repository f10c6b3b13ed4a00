// The compiled module, which is the Rust client with JSON text going in and out.

import { createRequire } from "node:module";
import { ChimeraError, UnknownSetError, UnreachableError, VerifyError } from "./errors.js";

export interface Knowledge {
  adopt(sets: string): void;
  accept(charter: string): void;
  trust(checkpoint: string): void;
  checkpoint(): string;
  verify(outcome: string, op?: string, account?: string): string;
  note(token: string): void;
  latest(partition: string): string | null;
}

export interface Session {
  send(op: string): Promise<string>;
  close(): void;
}

export interface Signer {
  identity(): string;
  sign(quote: string): string;
}

export const native: {
  Knowledge: new (genesis: string) => Knowledge;
  Session: new (knowledge: Knowledge, settings: string) => Session;
  Signer: new (knowledge: Knowledge, secret: string) => Signer;
  reconcile(statement: string, changes: string, earlier: string | undefined, ownFeed: boolean): void;
} = createRequire(import.meta.url)("./chimera.node");

const BY_KIND = new Map<string, new (message: string) => Error>([
  ["config", TypeError],
  ["doubt", ChimeraError],
  ["unreachable", UnreachableError],
  ["verify", VerifyError],
  ["unknown_set", UnknownSetError],
]);

/** Gives an error of the compiled module its class. */
export function translate(error: unknown): unknown {
  const [, kind = "", message = ""] = /^(\w+) (.*)$/s.exec(error instanceof Error ? error.message : "") ?? [];
  const Class = BY_KIND.get(kind);
  return Class ? new Class(message) : error;
}

export function translated<T>(call: () => T): T {
  try {
    return call();
  } catch (error) {
    throw translate(error);
  }
}
