// The partition and the digest of a write, and the leaf that its outcome claims.

import { bytesToHex } from "@noble/hashes/utils.js";
import { cardBytes, type Network } from "./chain.js";
import {
  type Bytes,
  flag,
  hash32,
  join,
  key,
  option,
  poolDigest,
  sha256,
  text,
  u8,
  u16,
  u32,
  u64,
  unhex,
  units,
  utf8,
  varint,
  vec,
} from "./encoding.js";
import { ensure, present } from "./errors.js";
import type { Amount, Book, FinalOutcome, Hold, ValidatorChange, Write } from "./shapes.js";

// A word is encoded as its position.
const REASONS = [
  ...["sold_out", "unit_unavailable", "unknown_pool", "cancelled", "key_reused", "already_stocked"],
  ...["insufficient_overlap", "unknown_booking", "expired", "replaced", "account_suspended", "account_limit"],
  ...["unknown_account", "too_many_accounts", "invalid_validators", "retired"],
];
const EFFECTS = [
  ...["released", "already_cancelled", "was_refused", "preempted", "already_expired", "already_replaced"],
  ...["confirmed", "already_confirmed"],
];

export function partitionOf(op: Write): string {
  switch (op.op) {
    case "book":
      return [...new Set(op.legs.map((leg) => leg.ledger))].sort().join("+");
    case "move":
      return op.from;
    case "cancel":
    case "confirm":
    case "withdraw":
      return op.partition;
    default:
      return op.ledger;
  }
}

const pool = (name: string): Bytes => poolDigest(name.normalize("NFC"));

function bundle(op: Book, network: Network, salt: string | undefined): Bytes[] {
  ensure((op.traveler == null) === (salt == null), "a traveler and a salt go together");
  const hide = (name: string) => sha256(utf8("chimera/1/traveler"), unhex(salt ?? "", 16), utf8(name)).subarray(0, 16);
  const choices = op.legs.flatMap((leg, index) => {
    const options = "pools" in leg && leg.pools.length > 0 ? [leg] : "any_of" in leg ? leg.any_of : [];
    return options.map((choice) => {
      const same = Boolean(leg.same_units || choice.same_units);
      const want = choice.units ? [u8(2), units(choice.units)] : [flag(same), u8(choice.count ?? 0)];
      const bytes = join([u8(index), u8(network.ledgers.indexOf(leg.ledger)), u8(choice.pools.length), ...want]);
      return { bytes, pools: choice.pools };
    });
  });
  const pools = choices.flatMap((choice) => choice.pools);
  return [
    join([option(op.traveler, hide), varint(op.hold_ms ?? 0), option(op.replaces, key)]),
    vec(choices, (choice) => choice.bytes, varint),
    vec(pools, (name) => join([u8(0), pool(name)]), varint),
  ];
}

const amount = (op: Amount): Bytes =>
  join([vec(op.pools, pool), ...(op.units == null ? [u8(0), u32(op.count ?? 0)] : [u8(1), units(op.units)])]);

const validatorChange = ({ name, weight, card }: ValidatorChange): Bytes =>
  join([text(name), u32(weight), option(card, cardBytes)]);

function body(op: Write, network: Network, salt: string | undefined): Bytes[] {
  const partition = (name: string) => u16(network.partitions.indexOf(name));
  switch (op.op) {
    case "book":
      return [u8(0), ...bundle(op, network, salt)];
    case "cancel":
      return [u8(1), key(op.booking)];
    case "confirm":
      return [u8(2), key(op.booking)];
    case "stock": {
      const names = op.pool == null ? present(op.pools, "stock names no pool") : [op.pool];
      return [u8(3), vec(names, (name) => text(name.normalize("NFC"))), units(op.units), partition(op.partition)];
    }
    case "move":
      return op.all ? [u8(5), u32(op.page ?? 0), partition(op.to)] : [u8(4), amount(op), partition(op.to)];
    case "withdraw":
      return [u8(6), amount(op)];
    case "retire":
      return [u8(7), vec(op.pools, pool)];
    case "admit_account":
      return [u8(8), text(op.account), vec(op.identities, hash32)];
    case "limit_account":
      return [u8(9), text(op.account), option(op.max_units, u32)];
    case "suspend_account":
      return [u8(10), text(op.account), flag(op.suspended)];
    case "rotate_operator":
      return [u8(11), vec(op.identities, hash32)];
    case "set_validators": {
      const policy = [option(op.min_margin, u32), option(op.require_overlap, flag)];
      return [u8(12), vec(op.validators ?? [], validatorChange), ...policy];
    }
  }
}

export const operationDigest = (op: Write, network: Network, salt: string | undefined): string =>
  bytesToHex(sha256(utf8("chimera/1/op"), ...body(op, network, salt)));

function held({ leg = 0, ledger, pool: name, units: numbers }: Hold, network: Network): Bytes {
  const ascending = numbers.every((unit, index) => unit > (numbers[index - 1] ?? -1));
  ensure(ascending, "a hold's units are out of order");
  return join([u8(leg), u8(network.ledgers.indexOf(ledger)), poolDigest(name), units(numbers)]);
}

export function leaf(outcome: FinalOutcome, network: Network): Bytes {
  const { author, operation, sent = [] } = outcome.certificate;
  const business = join([
    vec(outcome.moved ?? [], (lot) => join([text(lot.pool), units(lot.units)])),
    join([option(outcome.pages, u32), option(outcome.epoch, u32)]),
    vec(sent, ({ to, count }) => join([u16(to), u64(count)])),
  ]);
  const { account, operator } = author;
  const fits = Object.keys(author).length === 1 && (operator != null || !business.some(Boolean));
  ensure(fits, "the author can have no such outcome");
  return join([
    u8(1),
    join(operator == null ? [u8(0), text(present(account, "there is no author"))] : [u8(1), u8(operator)]),
    join([key(outcome.key), hash32(operation), varint(outcome.height), varint(outcome.index)]),
    join([option(outcome.reason, (word) => u8(REASONS.indexOf(word))), option(outcome.leg, u8)]),
    join([option(outcome.effect, (word) => u8(EFFECTS.indexOf(word))), option(outcome.expires_ms, u64)]),
    option(operator, () => business),
    vec(outcome.holds ?? [], (hold) => held(hold, network), varint),
  ]);
}
