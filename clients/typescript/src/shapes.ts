// The JSON of operations and outcomes. The gateway's /openapi.json describes each field.

import type { Card, Proof } from "./chain.js";

export type Assurance = "full" | "overlap";

export interface LegOption {
  pools: string[];
  count?: number;
  units?: number[];
  same_units?: boolean;
}

export type Leg = { ledger: string } & (LegOption | { any_of: LegOption[]; same_units?: boolean });

export interface Book {
  op: "book";
  legs: Leg[];
  traveler?: string;
  hold_ms?: number | bigint;
  replaces?: string;
  terms?: string;
}

export interface Amount {
  pools: string[];
  count?: number;
  units?: number[] | string;
  same_units?: boolean;
  all_or_none?: boolean;
}

export interface PoolRules {
  shared?: boolean;
  min_pools?: number;
  max_per_account?: number;
  max_hold_ms?: number;
  sell_until_ms?: number;
  cancel_until_ms?: number;
}

export interface ValidatorChange {
  name: string;
  weight: number;
  card?: Card;
}

export type MarketplaceWrite =
  | Book
  | { op: "cancel"; partition: string; booking: string; legs?: number[] }
  | { op: "confirm"; partition: string; booking: string };

export type OperatorWrite = { ledger: string } & (
  | { op: "stock"; pool?: string; pools?: string[]; units: string; partition: string }
  | ({ op: "move"; from: string; to: string } & ((Amount & { all?: false }) | { all: true; page?: number }))
  | ({ op: "withdraw"; partition: string } & Amount)
  | { op: "retire"; pools: string[] }
  | { op: "close" | "reopen"; pools: string[]; units?: number[] | string }
  | { op: "set_rules"; pools: string[]; rules: PoolRules; create?: boolean }
  | { op: "revoke"; reason: string; partition: string; account: string; booking: string }
  | { op: "revoke"; reason: string; pools: string[]; units?: number[] | string }
  | { op: "admit_account"; account: string; identities: string[] }
  | { op: "limit_account"; account: string; max_units?: number }
  | { op: "suspend_account"; account: string; suspended: boolean }
  | { op: "rotate_operator"; identities: string[] }
  | {
      op: "set_validators";
      validators?: ValidatorChange[];
      min_margin?: number;
      require_overlap?: boolean;
      same_weights?: boolean;
      force?: boolean;
    }
  | { op: "upgrade"; rules: number }
  | { op: "approve"; approval: Record<string, unknown> }
);

export type Write = { key: string } & (MarketplaceWrite | OperatorWrite);

export interface ListBookings {
  op: "list_bookings";
  ledger: string;
  pools: string[];
  units?: number[] | string;
  partition?: string;
  cursor?: string;
  limit?: number;
}

export type Read = { consistency?: "latest" | "local"; after?: (string | Certificate)[] } & (
  | PartitionRead
  | ListBookings
);

export type PartitionRead = { partition: string } & (
  | { op: "read_pool"; ledger: string; pool: string; counts?: boolean }
  | { op: "read_booking"; booking: string; ledger?: string; account?: string }
  | { op: "read_account"; ledger: string; account?: string }
  | {
      op: "search";
      ledger: string;
      pools?: string[];
      prefix?: string;
      containing?: string;
      retired?: boolean;
      same_units?: boolean;
      cursor?: string;
      limit?: number;
    }
  | { op: "feed"; ledger?: string; follow?: boolean; cursor?: string; limit?: number }
);

export type Operation = (Write | Read) & { wait_ms?: number | bigint; assurance?: Assurance };

export interface Hold {
  leg: number;
  ledger: string;
  pool: string;
  units: number[];
}

export interface Certificate {
  format: number;
  block: string;
  proof: Proof;
  author: { account?: string; operator?: number };
  scope?: "all" | "own";
  op?: string;
  operation: string;
  salt?: string;
  sent?: { to: number; count: number }[];
  position: number;
  path: string[];
}

export type BookingState =
  "booked" | "cancelled" | "refused" | "pending" | "unknown" | "held" | "expired" | "replaced" | "revoked";

export interface Booking {
  state: BookingState;
  holds: Hold[];
  expires_ms?: number;
  cancel_until_ms?: number;
  terms?: string;
}

export interface Change {
  height: number;
  account: string;
  booking: string;
  state: BookingState;
  holds: Hold[];
  time_ms?: number;
  released?: Hold[];
  replaced_by?: string;
  revoked_by?: string;
  reason?: string;
  terms?: string;
}

/** A write's last word. It is a refusal if it has a reason. */
export interface FinalOutcome {
  status: "committed" | "refused";
  key: string;
  partition: string;
  reason?: string;
  leg?: number;
  effect?: string;
  height: number;
  index: number;
  time_ms?: number;
  pruned_ms?: number;
  unsettled?: boolean;
  /** With `pending`: the partitions that a booking waits for. In a refusal: those that are closed to the account. */
  passed_over?: string[];
  more?: boolean;
  assurance?: Assurance;
  holds?: Hold[];
  expires_ms?: number;
  terms?: string;
  moved?: { pool: string; units: string }[];
  pages?: number;
  epoch?: number;
  token?: string;
  certificate: Certificate;
}

export interface ReadOutcome {
  status: "ok";
  height?: number;
  pruned_ms?: number;
  token?: string;
  free?: number[] | number;
  booked?: number[] | number;
  pending?: number[] | number;
  closed?: number[] | number;
  rules?: PoolRules;
  booking?: Booking;
  bookings?: (Booking & { account: string; booking: string; partition: string })[];
  account?: { name: string; admitted: boolean; suspended: boolean; max_units?: number; units: number };
  pools?: {
    pool: string;
    free: number;
    booked: number;
    pending: number;
    closed?: number;
    shared?: boolean;
    elsewhere?: Record<string, number>;
  }[];
  changes?: Change[];
  /** Without `to`, a withdrawal. */
  moves?: { height: number; key: string; to?: string; moved: { pool: string; units: string }[] }[];
  next?: string;
  more?: boolean;
}

export type Outcome =
  | FinalOutcome
  | ReadOutcome
  | { status: "pending"; key?: string; partition?: string; reason?: string }
  | { status: "error"; key?: string; error: { code: string; message: string; field?: string } };
