// Borsh and Chimera's compact forms. Each function takes exactly one JSON value for each encoding, or throws.

import { sha256 as hash } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { ensure } from "./errors.js";

export type Bytes = Uint8Array;
type Encoder<T> = (value: T) => Bytes;

const UUID = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/;
const KEY_BYTES_MAX = 64;

/** Takes a list, since a list of holds can be longer than a call's arguments may be. */
export function join(parts: Bytes[]): Bytes {
  const joined = new Uint8Array(parts.reduce((length, part) => length + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    joined.set(part, offset);
    offset += part.length;
  }
  return joined;
}

export const sha256 = (...parts: Bytes[]): Bytes => hash(join(parts));

/** In hexadecimal, so that digests can be compared and looked up. */
export const digest = (domain: string, ...parts: Bytes[]): string => bytesToHex(sha256(text(domain), ...parts));

function unsigned(size: number): Encoder<number> {
  return (value) => {
    ensure(Number.isSafeInteger(value) && value >= 0 && value < 256 ** size, "a number is out of range");
    return Uint8Array.from({ length: size }, (_, index) => Math.floor(value / 256 ** index) % 256);
  };
}

export const [u8, u16, u32, u64] = [unsigned(1), unsigned(2), unsigned(4), unsigned(8)];

/** LEB128. */
export function varint(value: number): Bytes {
  ensure(Number.isSafeInteger(value) && value >= 0, "a number is out of range");
  return value < 0x80 ? u8(value) : join([u8((value % 0x80) + 0x80), varint(Math.floor(value / 0x80))]);
}

export function flag(value: boolean): Bytes {
  ensure(typeof value === "boolean", "a flag is neither true nor false");
  return u8(Number(value));
}

export function unhex(value: string, size: number): Bytes {
  ensure(value.length === 2 * size, "a byte string has the wrong length");
  return hexToBytes(value);
}

export const hash32 = (value: string): Bytes => unhex(value, 32);

export function utf8(value: string): Bytes {
  ensure(value.isWellFormed(), "a text is not Unicode");
  return utf8ToBytes(value);
}

export function text(value: string): Bytes {
  const bytes = utf8(value);
  return join([u32(bytes.length), bytes]);
}

export const option = <T>(value: T | null | undefined, encode: Encoder<T>): Bytes =>
  value == null ? u8(0) : join([u8(1), encode(value)]);

export const vec = <T>(items: T[], encode: Encoder<T>, length = u32): Bytes =>
  join([length(items.length), ...items.map((item) => encode(item))]);

export function orderedMap<T>(entries: Record<string, T>, encode: Encoder<T>): Bytes {
  const order = (name: string) => bytesToHex(utf8(name));
  const sorted = Object.entries(entries).sort(([a], [b]) => (order(a) < order(b) ? -1 : 1));
  return vec(sorted, ([name, value]) => join([text(name), encode(value)]));
}

export function key(value: string): Bytes {
  const bytes = utf8(value);
  ensure(bytes.length >= 1 && bytes.length <= KEY_BYTES_MAX, "a key is empty or too long");
  return UUID.test(value) ? join([u8(0), hexToBytes(value.replaceAll("-", ""))]) : join([u8(bytes.length), bytes]);
}

export const poolDigest = (name: string): Bytes => sha256(utf8("chimera/1/pool"), utf8(name)).subarray(0, 16);

/** Takes a list of numbers, or ranges such as `0-9,12`. */
export function units(value: number[] | string): Bytes {
  const ranges = typeof value === "string" ? value.split(",").map(range) : value.map((n) => ({ first: n, last: n }));
  const runs: typeof ranges = [];
  for (const { first, last } of ranges.sort((a, b) => a.first - b.first)) {
    ensure(u16(first) && u16(last) && first <= last, "a range of units runs backwards");
    const run = runs.at(-1);
    if (run && first <= run.last + 1) run.last = Math.max(run.last, last);
    else runs.push({ first, last });
  }
  return vec(runs, ({ first, last }) => join([varint(first), varint(last - first)]), varint);
}

function range(part: string): { first: number; last: number } {
  const [, first, last = first] = /^\s*\+?(\d+)\s*(?:-\s*\+?(\d+)\s*)?$/.exec(part) ?? [];
  return { first: Number(first), last: Number(last) };
}
