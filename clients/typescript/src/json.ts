// JSON whose 64-bit integers stay exact. One that a number can't hold is a bigint.

import { randomUUID } from "node:crypto";

/** Stands in front of a bigint's digits while they pass as a string. Nobody else can guess it. */
const MARK = randomUUID();
const MARKED = new RegExp(`"${MARK}(-?\\d+)"`, "g");
const MAY_BE_LARGE = /[:,[]\s*-?\d{16}/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

export function stringify(value: unknown): string {
  try {
    return JSON.stringify(value);
  } catch {
    const text = JSON.stringify(value, (_, part) => (typeof part === "bigint" ? `${MARK}${part}` : part));
    return text.replace(MARKED, "$1");
  }
}

export function parse<T>(text: string): T {
  if (!MAY_BE_LARGE.test(text)) return JSON.parse(text);
  const isLarge = (token: string) => /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token));
  const marked = text.replace(STRING_OR_NUMBER, (token) => (isLarge(token) ? `"${MARK}${token}"` : token));
  const isMarked = (part: unknown): part is string => typeof part === "string" && part.startsWith(MARK);
  return JSON.parse(marked, (_, part) => (isMarked(part) ? BigInt(part.slice(MARK.length)) : part));
}
