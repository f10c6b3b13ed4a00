// JSON whose 64-bit integers stay exact. One that a number can't hold is a bigint.

import { randomUUID } from "node:crypto";

/** Stands in front of a bigint's digits, or a number that JSON lacks, while they pass as a string. Nobody else can guess it. */
const MARK = randomUUID();
const MARKED = new RegExp(`"${MARK}([^"]+)"`, "g");
const MAY_BE_LARGE = /[:,[]\s*-?\d{16}/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** `NaN` and `Infinity` are written as they are, which is no JSON. A `null` in their place would mean "left out". */
export function stringify(value: unknown): string {
  const isOdd = (part: unknown) => typeof part === "bigint" || (typeof part === "number" && !Number.isFinite(part));
  return JSON.stringify(value, (_, part) => (isOdd(part) ? `${MARK}${part}` : part)).replace(MARKED, "$1");
}

export function parse<T>(text: string): T {
  if (!MAY_BE_LARGE.test(text)) return JSON.parse(text);
  const isLarge = (token: string) => /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token));
  const marked = text.replace(STRING_OR_NUMBER, (token) => (isLarge(token) ? `"${MARK}${token}"` : token));
  const isMarked = (part: unknown): part is string => typeof part === "string" && part.startsWith(MARK);
  return JSON.parse(marked, (_, part) => (isMarked(part) ? BigInt(part.slice(MARK.length)) : part));
}
