// The JSON of operations and outcomes. Don't edit it: clients/generate makes it from the OpenAPI document.

import type { Card, Proof } from "./chain.js";

/**
 * Units, as a list of numbers or as inclusive ranges such as `"0-99,120"`.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "UnitList".
 */
export type UnitList = number[] | string;
/**
 * Something that a read must include.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "After".
 */
export type After = Token | Certificate;
/**
 * Names the blocks that an answer came from. A read that carries it never answers from before them.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Token".
 */
export type Token = string;
/**
 * The `op` of a write.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "OpKind".
 */
export type OpKind =
  | "book"
  | "cancel"
  | "confirm"
  | "stock"
  | "move"
  | "withdraw"
  | "retire"
  | "admit_account"
  | "limit_account"
  | "suspend_account"
  | "rotate_operator"
  | "set_validators"
  | "upgrade"
  | "approve"
  | "close"
  | "reopen"
  | "set_rules"
  | "revoke"
  | "allow_partners"
  | "leave_partner"
  | "amend"
  | "attest"
  | "extend"
  | "statement"
  | "set_capacity"
  | "pull"
  | "operator_pull"
  | "intent"
  | "finish";
/**
 * Whose decision makes an outcome final.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Scope".
 */
export type Scope = "all" | "own";
/**
 * Changes one of this ledger's legs of a permanent booking. The other legs stand, and any held replacement ends.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "AmendLeg".
 */
export type AmendLeg =
  | {
      account: string;
      /**
       * The booking's key.
       */
      booking: string;
      /**
       * All that the leg has now. If it has anything else, the amendment is refused as `unknown_leg`.
       */
      from?: LegUnits[];
      /**
       * With `to`: pools of the leg whose units stay in it, even if they are retired or closed. `to` replaces the others.
       */
      keep?: string[];
      ledger: string;
      /**
       * Counts from 0, over all of the booking's legs.
       */
      leg: number;
      /**
       * A word such as `used`, which bars cancelling or replacing the leg. An empty one lifts that.
       */
      mark?: string;
      op: "amend";
      partition: string;
      /**
       * Shown in the feeds.
       */
      reason: string;
      to: Destination;
      /**
       * Lifts the leg's deadline for cancelling.
       */
      waive?: boolean;
    }
  | {
      account: string;
      /**
       * The booking's key.
       */
      booking: string;
      /**
       * All that the leg has now. If it has anything else, the amendment is refused as `unknown_leg`.
       */
      from?: LegUnits[];
      keep?: never;
      ledger: string;
      /**
       * Counts from 0, over all of the booking's legs.
       */
      leg: number;
      /**
       * A word such as `used`, which bars cancelling or replacing the leg. An empty one lifts that.
       */
      mark?: string;
      op: "amend";
      partition: string;
      /**
       * Shown in the feeds.
       */
      reason: string;
      to?: Destination;
      waive: true;
    }
  | {
      account: string;
      /**
       * The booking's key.
       */
      booking: string;
      /**
       * All that the leg has now. If it has anything else, the amendment is refused as `unknown_leg`.
       */
      from?: LegUnits[];
      keep?: never;
      ledger: string;
      /**
       * Counts from 0, over all of the booking's legs.
       */
      leg: number;
      /**
       * A word such as `used`, which bars cancelling or replacing the leg. An empty one lifts that.
       */
      mark: string;
      op: "amend";
      partition: string;
      /**
       * Shown in the feeds.
       */
      reason: string;
      to?: Destination;
      /**
       * Lifts the leg's deadline for cancelling.
       */
      waive?: boolean;
    };
/**
 * Either `pools` with `count` or `units`, or `any_of`, as in a leg.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Destination".
 */
export type Destination =
  | {
      any_of: LegOption[];
      count?: never;
      pools?: never;
      same_units?: boolean;
      units?: never;
    }
  | {
      any_of?: never;
      count: number;
      pools: string[];
      same_units?: boolean;
      units?: never;
    }
  | {
      any_of?: never;
      count?: never;
      pools: string[];
      same_units?: boolean;
      units: number[];
    };
/**
 * The lowest `count` free units, or the listed `units`, of every one of `pools`.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "LegOption".
 */
export type LegOption =
  | {
      count: number;
      offer?: Offer;
      pools: string[];
      same_units?: boolean;
      units?: never;
    }
  | {
      count?: never;
      offer?: Offer;
      pools: string[];
      same_units?: boolean;
      units: number[];
    };
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Assurance".
 */
export type Assurance = "full" | "overlap";
/**
 * Certifies what a booking holds at this block. One that doesn't stand is refused with its state.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Attest".
 */
export type Attest =
  | {
      account: string;
      /**
       * The booking's key.
       */
      booking: string;
      /**
       * For an operator, which gets only this ledger's legs of the booking of `account`.
       */
      ledger: string;
      op: "attest";
      partition: string;
    }
  | {
      account?: never;
      /**
       * The booking's key.
       */
      booking: string;
      ledger?: never;
      op: "attest";
      partition: string;
    };
/**
 * Why an operation was refused.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Reason".
 */
export type Reason =
  | "sold_out"
  | "unit_unavailable"
  | "unknown_pool"
  | "cancelled"
  | "key_reused"
  | "already_stocked"
  | "insufficient_overlap"
  | "unknown_booking"
  | "expired"
  | "replaced"
  | "account_suspended"
  | "account_limit"
  | "unknown_account"
  | "too_many_accounts"
  | "invalid_validators"
  | "retired"
  | "replacement_open"
  | "too_complex"
  | "invalid"
  | "unsettled"
  | "busy"
  | "account_full"
  | "unknown_leg"
  | "revoked"
  | "min_pools"
  | "max_hold_ms"
  | "sell_until_ms"
  | "cancel_until_ms"
  | "max_per_account"
  | "validators_changed"
  | "rival_addition"
  | "preempted"
  | "given_up"
  | "not_in_leg"
  | "min_nights"
  | "not_allowed"
  | "too_many_partitions"
  | "rival_charter"
  | "unknown_charter"
  | "unconfirmed"
  | "marked"
  | "offer_keys"
  | "offer_expired"
  | "stop_sell"
  | "change_expired"
  | "not_shared"
  | "stale_version"
  | "has_capacity";
/**
 * Either `pools` with `count` or `units`, or `any_of`, or `keep`.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Leg".
 */
export type Leg =
  | {
      add?: never;
      /**
       * Options, of which the first that is wholly available is taken.
       */
      any_of: LegOption[];
      count?: never;
      keep?: never;
      ledger: string;
      offer?: never;
      pools?: never;
      /**
       * Takes the same unit numbers from each pool of an option.
       */
      same_units?: boolean;
      units?: never;
    }
  | {
      add?: never;
      any_of?: never;
      count: number;
      keep?: never;
      ledger: string;
      offer?: Offer;
      pools: string[];
      /**
       * Takes the same unit numbers from each pool of an option.
       */
      same_units?: boolean;
      units?: never;
    }
  | {
      add?: never;
      any_of?: never;
      count?: never;
      keep?: never;
      ledger: string;
      offer?: Offer;
      pools: string[];
      /**
       * Takes the same unit numbers from each pool of an option.
       */
      same_units?: boolean;
      units: number[];
    }
  | {
      /**
       * With `keep`: more pools for the leg, such as another night. It takes as many units of each as it has of its last pool, or
       * with `same_units` the same ones.
       */
      add?: string[];
      any_of?: never;
      count?: never;
      /**
       * Carries over the leg with this number from the booking that `replaces` names. With `pools` or `units`, it
       * keeps only those.
       */
      keep: number;
      ledger: string;
      offer?: Offer;
      pools?: string[];
      same_units?: false;
      units?: number[];
    }
  | {
      /**
       * With `keep`: more pools for the leg, such as another night. It takes as many units of each as it has of its last pool, or
       * with `same_units` the same ones.
       */
      add: string[];
      any_of?: never;
      count?: never;
      /**
       * Carries over the leg with this number from the booking that `replaces` names. With `pools` or `units`, it
       * keeps only those.
       */
      keep: number;
      ledger: string;
      offer?: Offer;
      pools?: string[];
      /**
       * Takes the same unit numbers from each pool of an option.
       */
      same_units?: boolean;
      units?: number[];
    };
/**
 * What an operator's revocation does to a booking that isn't a hold.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "OnRevoke".
 */
export type OnRevoke = "bundle" | "leg";
/**
 * A booking's key, if it is in the partition of exactly the legs' ledgers. Any other needs its partition too.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Replaces".
 */
export type Replaces = string | BookingIn;
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "BookingState".
 */
export type BookingState =
  "booked" | "cancelled" | "refused" | "pending" | "unknown" | "held" | "expired" | "replaced" | "revoked";
/**
 * How far a change of suppliers has come in the old booking's partition.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "IntentState".
 */
export type IntentState = "open" | "confirmed" | "cancelled" | "expired";
/**
 * Any `count` units, or the listed `units`, of every one of `pools`.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "CheckOption".
 */
export type CheckOption =
  | {
      count: number;
      ledger: string;
      pools: string[];
      same_units?: boolean;
      units?: never;
    }
  | {
      count?: never;
      ledger: string;
      pools: string[];
      same_units?: boolean;
      units: number[];
    };
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Consistency".
 */
export type Consistency = "latest" | "local";
/**
 * What a cancellation, a confirmation, an extension, a step of a change of suppliers or a count did.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Effect".
 */
export type Effect =
  | "released"
  | "already_cancelled"
  | "was_refused"
  | "preempted"
  | "already_expired"
  | "already_replaced"
  | "confirmed"
  | "already_confirmed"
  | "already_revoked"
  | "extended"
  | "unchanged"
  | "intended"
  | "changed"
  | "abandoned"
  | "superseded";
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "ErrorCode".
 */
export type ErrorCode =
  | "invalid"
  | "too_large"
  | "unauthorized"
  | "key_reused"
  | "overloaded"
  | "partition_unavailable"
  | "behind"
  | "cursor_pruned"
  | "account_full";
/**
 * One item of a list of bookings.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Listed".
 */
export type Listed = Booking & {
  account: string;
  booking: string;
  partition: string;
  /**
   * In an operator's list, when it last got any of the units that were asked for.
   */
  since_ms?: number;
  /**
   * In an operator's list, those of its own legs for which it has sent an `amend` with `waive`.
   */
  waived_legs?: number[];
};
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "MarketplaceWrite".
 */
export type MarketplaceWrite = Book | Cancel | Confirm | Attest | Extend;
/**
 * Moves free units: `units` or up to `count` from each of `pools`, or one page of `all`.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Move".
 */
export type Move =
  | {
      all?: false;
      /**
       * Takes nothing unless all that was asked for is free.
       */
      all_or_none?: boolean;
      count: number;
      from: string;
      ledger: string;
      op: "move";
      page?: never;
      pools: string[];
      /**
       * Takes the same units from every pool: only those that are free in all.
       */
      same_units?: boolean;
      to: string;
      units?: never;
    }
  | {
      all?: false;
      /**
       * Takes nothing unless all that was asked for is free.
       */
      all_or_none?: boolean;
      count?: never;
      from: string;
      ledger: string;
      op: "move";
      page?: never;
      pools: string[];
      /**
       * Takes the same units from every pool: only those that are free in all.
       */
      same_units?: boolean;
      to: string;
      units: UnitList;
    }
  | {
      all: true;
      all_or_none?: false;
      count?: never;
      from: string;
      ledger: string;
      op: "move";
      /**
       * With `all`: the page, from 0.
       */
      page?: number;
      pools?: never;
      same_units?: false;
      to: string;
      units?: never;
    };
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Operation".
 */
export type Operation = (Write | Read) & {
  assurance?: Assurance;
  /**
   * How long to wait for the answer, before it is `pending` or `behind`.
   */
  wait_ms?: number | bigint;
};
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Write".
 */
export type Write = {
  key: string;
} & (MarketplaceWrite | OperatorWrite);
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "OperatorWrite".
 */
export type OperatorWrite =
  | Stock
  | Move
  | Withdraw
  | Retire
  | AdmitAccount
  | LimitAccount
  | SuspendAccount
  | RotateOperator
  | SetValidators
  | Upgrade
  | Approve
  | Close
  | Reopen
  | SetRules
  | Revoke
  | AllowPartners
  | LeavePartner
  | Statement
  | SetCapacity
  | AmendLeg;
/**
 * Adds `units` to `pool`, or to each of `pools`. If the ledger already has any of them, all are refused.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Stock".
 */
export type Stock =
  | {
      ledger: string;
      op: "stock";
      /**
       * Where the units will be sold.
       */
      partition: string;
      pool: string;
      pools?: never;
      /**
       * Inclusive ranges, such as `0-199`.
       */
      units: string;
    }
  | {
      ledger: string;
      op: "stock";
      /**
       * Where the units will be sold.
       */
      partition: string;
      pool?: never;
      pools: string[];
      /**
       * Inclusive ranges, such as `0-199`.
       */
      units: string;
    };
/**
 * Takes free units out of sale. They can be stocked again.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Withdraw".
 */
export type Withdraw =
  | {
      /**
       * Takes nothing unless all that was asked for is free.
       */
      all_or_none?: boolean;
      count: number;
      ledger: string;
      op: "withdraw";
      partition: string;
      pools: string[];
      /**
       * Takes the same units from every pool: only those that are free in all.
       */
      same_units?: boolean;
      units?: never;
    }
  | {
      /**
       * Takes nothing unless all that was asked for is free.
       */
      all_or_none?: boolean;
      count?: never;
      ledger: string;
      op: "withdraw";
      partition: string;
      pools: string[];
      /**
       * Takes the same units from every pool: only those that are free in all.
       */
      same_units?: boolean;
      units: UnitList;
    };
/**
 * Makes the ledger's next validator set. What isn't named stays as it is.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "SetValidators".
 */
export type SetValidators =
  | {
      /**
       * Skips the gateway's check that the new set has a running quorum. If it has none, the ledger ends.
       */
      force?: boolean;
      ledger: string;
      /**
       * In hundredths of a percent.
       */
      min_margin?: number;
      op: "set_validators";
      require_overlap?: boolean;
      /**
       * Makes it an error unless each validator that it names has that weight already, as when only cards change.
       */
      same_weights?: boolean;
      validators: ValidatorChange[];
    }
  | {
      /**
       * Skips the gateway's check that the new set has a running quorum. If it has none, the ledger ends.
       */
      force?: boolean;
      ledger: string;
      /**
       * In hundredths of a percent.
       */
      min_margin: number;
      op: "set_validators";
      require_overlap?: boolean;
      /**
       * Makes it an error unless each validator that it names has that weight already, as when only cards change.
       */
      same_weights?: boolean;
      validators?: ValidatorChange[];
    }
  | {
      /**
       * Skips the gateway's check that the new set has a running quorum. If it has none, the ledger ends.
       */
      force?: boolean;
      ledger: string;
      /**
       * In hundredths of a percent.
       */
      min_margin?: number;
      op: "set_validators";
      require_overlap: boolean;
      /**
       * Makes it an error unless each validator that it names has that weight already, as when only cards change.
       */
      same_weights?: boolean;
      validators?: ValidatorChange[];
    };
/**
 * Ends bookings, with every leg on every ledger: one, given by `partition`, `account` and `booking`, or all on `pools`.
 * A booking whose `on_revoke` is `leg` loses only the legs that this covers.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Revoke".
 */
export type Revoke =
  | {
      account: string;
      booking: string;
      ledger: string;
      op: "revoke";
      partition: string;
      pools?: never;
      /**
       * Shown in the feeds.
       */
      reason: string;
      units?: never;
    }
  | {
      account?: never;
      booking?: never;
      ledger: string;
      op: "revoke";
      partition?: never;
      pools: string[];
      /**
       * Shown in the feeds.
       */
      reason: string;
      units?: UnitList;
    };
/**
 * Gives each of these shared pools a count, and stocks or withdraws units to match it.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "SetCapacity".
 */
export type SetCapacity =
  | {
      ledger: string;
      lift?: false;
      op: "set_capacity";
      pools: string[];
      /**
       * The most that may be booked in all partitions together, with those that are booked already.
       */
      units: number;
      /**
       * A pool that has had a higher one keeps its count.
       */
      version: number;
    }
  | {
      ledger: string;
      lift: true;
      op: "set_capacity";
      pools: string[];
      units?: never;
      /**
       * A pool that has had a higher one keeps its count.
       */
      version: number;
    };
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Read".
 */
export type Read = {
  /**
   * For reads only.
   */
  after?: After[];
  consistency?: Consistency;
} & (ReadPool | ReadBooking | ListBookings | ReadAccount | Search | Feed | Check);
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "ReadBooking".
 */
export type ReadBooking =
  | {
      account: string;
      booking: string;
      /**
       * For an operator, with `account`: that account's booking, with only this ledger's legs.
       */
      ledger: string;
      op: "read_booking";
      /**
       * Left out, the key is looked up in all partitions.
       */
      partition?: string;
    }
  | {
      account?: never;
      booking: string;
      ledger?: never;
      op: "read_booking";
      /**
       * Left out, the key is looked up in all partitions.
       */
      partition?: string;
    };
/**
 * Counts the units of the listed `pools`, or of those whose names start with `prefix`, in order of name.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Search".
 */
export type Search =
  | {
      containing?: never;
      /**
       * The `next` of the page before.
       */
      cursor?: string;
      ledger: string;
      limit?: number;
      op: "search";
      partition: string;
      pools: string[];
      prefix?: never;
      /**
       * With `prefix` or `containing`: also the pools that are retired, until they are pruned.
       */
      retired?: boolean;
      /**
       * With `pools`: the answer's `free` also says how many units are free in all of them.
       */
      same_units?: boolean;
    }
  | {
      containing?: never;
      /**
       * The `next` of the page before.
       */
      cursor?: string;
      ledger: string;
      limit?: number;
      op: "search";
      partition: string;
      pools?: never;
      prefix: string;
      /**
       * With `prefix` or `containing`: also the pools that are retired, until they are pruned.
       */
      retired?: boolean;
      same_units?: false;
    }
  | {
      /**
       * In place of `pools`: only names that have this text. They come in the order in which they were stocked.
       */
      containing: string;
      /**
       * The `next` of the page before.
       */
      cursor?: string;
      ledger: string;
      limit?: number;
      op: "search";
      partition: string;
      pools?: never;
      prefix?: string;
      /**
       * With `prefix` or `containing`: also the pools that are retired, until they are pruned.
       */
      retired?: boolean;
      same_units?: false;
    };
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Outcome".
 */
export type Outcome =
  | FinalOutcome
  | ReadOutcome
  | {
      key?: string;
      /**
       * Where the operation was ordered: a move's source, and the base chain for stock.
       */
      partition?: string;
      /**
       * With `pending`: the partitions that may have the units, or the part of a cap, and have given none so far. In a
       * refusal: those that are closed to the account. In a read of several partitions: those that gave no answer.
       * It is only the gateway's word. A committed change of suppliers without `replaced` names the old partition.
       */
      passed_over?: string[];
      reason?: Reason;
      status: "pending";
    }
  | {
      error: OpError;
      key?: string;
      /**
       * Where the operation was ordered: a move's source, and the base chain for stock.
       */
      partition?: string;
      /**
       * With `pending`: the partitions that may have the units, or the part of a cap, and have given none so far. In a
       * refusal: those that are closed to the account. In a read of several partitions: those that gave no answer.
       * It is only the gateway's word. A committed change of suppliers without `replaced` names the old partition.
       */
      passed_over?: string[];
      status: "error";
    };
/**
 * Which units, or only how many.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Tally".
 */
export type Tally = number[] | number;
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "PartitionRead".
 */
export type PartitionRead = ReadPool | ReadBooking | ListBookings | ReadAccount | Search | Feed | Check;

export interface Amount {
  /**
   * Takes nothing unless all that was asked for is free.
   */
  all_or_none?: boolean;
  count?: number;
  pools: string[];
  /**
   * Takes the same units from every pool: only those that are free in all.
   */
  same_units?: boolean;
  units?: UnitList;
}
/**
 * What one ledger allows an account.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "AccountStanding".
 */
export interface AccountStanding {
  /**
   * Whether any key may sign for it.
   */
  admitted: boolean;
  max_units?: number;
  name: string;
  suspended: boolean;
  /**
   * The ledger's units that count against `max_units` in this partition.
   */
  units: number;
}
/**
 * Sets the keys that may sign for an account. The account keeps its bookings. With no keys it is shut out.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "AdmitAccount".
 */
export interface AdmitAccount {
  account: string;
  identities: string[];
  ledger: string;
  op: "admit_account";
}
/**
 * Together with its outcome's other fields, all that is needed to rebuild a leaf and climb to a decided header.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Certificate".
 */
export interface Certificate {
  author: Author;
  /**
   * The hash of the header.
   */
  block: string;
  /**
   * That of the leaf: 1 in a block that 0.1.0 made, 2 up to 0.5.0, and 3 since.
   */
  format: number;
  op?: OpKind;
  /**
   * The operation's digest.
   */
  operation: string;
  path: string[];
  /**
   * The leaf's position in this block. For a repeated key it differs from the outcome's `index`.
   */
  position: number;
  proof: Proof;
  /**
   * From format 3 on: the recoveries that the outcome's token names, if there are any.
   */
  recoveries?: string;
  salt?: string;
  scope?: Scope;
  sent?: Sent[];
}
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Author".
 */
export interface Author {
  account?: string;
  /**
   * The operator of the ledger at this position in the genesis.
   */
  operator?: number;
}
/**
 * An operator's operation has reached partition `to` once that has received `count` transfers from this one.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Sent".
 */
export interface Sent {
  count: number;
  to: number | string;
}
/**
 * Adds to the list of the ledgers with which this one may be booked. At first, ledgers of the genesis allow each other.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "AllowPartners".
 */
export interface AllowPartners {
  /**
   * One more partner, of which the ledger's validators then learn. A ledger with a charter is first allowed in this way.
   */
  charter?: {
    [k: string]: unknown;
  };
  ledger: string;
  op: "allow_partners";
  /**
   * Ledgers' names. Each of them must allow this ledger too.
   */
  partners?: string[];
}
/**
 * What a leg has in one pool.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "LegUnits".
 */
export interface LegUnits {
  pool: string;
  units: number[];
}
/**
 * A supplier's signed consent to one option of one booking.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Offer".
 */
export interface Offer {
  /**
   * The leg's deadline for cancelling, in place of that of its pools.
   */
  cancel_until_ms?: number;
  /**
   * It must be booked before this time, in milliseconds since 1970.
   */
  expires_ms: number;
  signature: string;
  /**
   * One of the `offer_keys` of each of the option's pools.
   */
  signer: string;
  /**
   * 32 bytes, such as the hash of a fare. Only the account and this ledger are shown them.
   */
  terms: string;
}
/**
 * What an `amend` did to a leg, besides any change of its units.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Amendment".
 */
export interface Amendment {
  ledger: string;
  leg: number;
  mark?: string;
  waive?: boolean;
}
/**
 * What a base chain is told of an addition; see [`crate::Proposal`].
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Approval".
 */
export interface Approval {
  /**
   * The addition's hash.
   */
  addition: string;
  /**
   * The number of the new partition.
   */
  partition: number;
  /**
   * The sets of the ledgers that this one will share the partition with, if any. With its own among them, the
   * ledger only returns to a partition that it had given up.
   */
  partners: {
    [k: string]: unknown;
  }[];
  /**
   * That of the addition before, or of the genesis.
   */
  previous: string;
  /**
   * Gives up the ledger's last approval, which was for an addition that others have not approved.
   */
  replace?: boolean;
  /**
   * The hash of this ledger's present validator set.
   */
  set: string;
}
/**
 * Gives the ledger's approval to the network's next ledger or partition.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Approve".
 */
export interface Approve {
  approval: Approval;
  ledger: string;
  op: "approve";
}
/**
 * What `check` says of one option.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Availability".
 */
export interface Availability {
  available: boolean;
  /**
   * How many units are free that would serve it, whatever the rules and caps.
   */
  free: number;
  reason?: Reason;
}
/**
 * Takes every leg or none, in the partition of exactly the legs' ledgers.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Book".
 */
export interface Book {
  /**
   * Books nothing: a key that has no outcome yet is refused as `given_up`. It is no part of the body that is compared.
   */
  give_up?: boolean;
  /**
   * Releases the units after this long, unless the booking is confirmed.
   */
  hold_ms?: number | bigint;
  legs: Leg[];
  on_revoke?: OnRevoke;
  op: "book";
  replaces?: Replaces;
  /**
   * 32 bytes, such as the hash of a quoted price. They are in the certificate, and in each ledger's feed.
   */
  terms?: string;
  /**
   * Reaches the ledgers only as a keyed digest.
   */
  traveler?: string;
}
/**
 * A booking, and the partition that it is in.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "BookingIn".
 */
export interface BookingIn {
  /**
   * The booking's key.
   */
  booking: string;
  partition: string;
}
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Booking".
 */
export interface Booking {
  /**
   * Until when all of it can be cancelled, if its pools had such a rule.
   */
  cancel_until_ms?: number;
  expires_ms?: number;
  /**
   * What the booking holds now, so empty unless it is booked or held.
   */
  holds: Hold[];
  /**
   * The legs that have a note.
   */
  legs?: LegNote[];
  on_revoke?: OnRevoke;
  /**
   * For a held replacement: the key of the booking that stands until it is confirmed. The two may have the same units.
   */
  replaces?: string;
  state: BookingState;
  terms?: string;
}
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Hold".
 */
export interface Hold {
  ledger: string;
  /**
   * Counts from 0, and is 0 for a move or a withdrawal.
   */
  leg: number;
  pool: string;
  units: number[];
}
/**
 * What is noted on one leg, besides its units.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "LegNote".
 */
export interface LegNote {
  leg: number;
  /**
   * Its operator's; see `amend`.
   */
  mark?: string;
  /**
   * Those of the offer that it was sold on.
   */
  terms?: string;
}
/**
 * Cancels a booking, or confirms a hold.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Cancel".
 */
export interface Cancel {
  /**
   * The booking's key.
   */
  booking: string;
  /**
   * For a cancel: releases only these legs, numbered from 0, and keeps the rest.
   */
  legs?: number[];
  op: "cancel";
  partition: string;
}
/**
 * A pool's count, from `set_capacity`.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Capacity".
 */
export interface Capacity {
  /**
   * How many more the pool still has. None is sold until these have come free and are withdrawn.
   */
  owed: number;
  /**
   * The most that may be booked in all partitions together.
   */
  units: number;
  version: number;
}
/**
 * One item of a feed: a booking entered `state`, and took, kept or released `holds`.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Change".
 */
export interface Change {
  account: string;
  amended?: Amendment;
  booking: string;
  /**
   * After an extension: the hold's new `expires_ms`. Nothing else has changed.
   */
  extended_to_ms?: number;
  height: number;
  holds: Hold[];
  intent?: IntentNote;
  /**
   * Those of the legs in this change that have a note.
   */
  legs?: LegNote[];
  /**
   * Only in a feed of all partitions.
   */
  partition?: string;
  /**
   * That of the revocation or the amendment.
   */
  reason?: string;
  /**
   * After a cancel, a revocation or an amendment of some legs: what those gave up. The state is unchanged, and `holds`
   * has all that the booking has now.
   */
  released?: Hold[];
  /**
   * The key of the booking that has replaced it.
   */
  replaced_by?: string;
  /**
   * From the making of a held replacement to its confirmation or end: the key of the booking that it is to replace.
   * Units that both have were sold once, and come free only when both have ended.
   */
  replaces?: string;
  /**
   * The ledger whose operator has revoked it or those legs.
   */
  revoked_by?: string;
  state: BookingState;
  terms?: string;
  /**
   * That of its block, unless 0.1.0 made that.
   */
  time_ms?: number;
}
/**
 * A change of suppliers, as the feed of the old booking shows it.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "IntentNote".
 */
export interface IntentNote {
  expires_ms: number;
  /**
   * That of the change, and so of the booking with the new legs.
   */
  key: string;
  state: IntentState;
}
/**
 * Judges each option by itself, as `book` would, and takes nothing.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Check".
 */
export interface Check {
  /**
   * That of the booking, if it is to be a hold.
   */
  hold_ms?: number | bigint;
  op: "check";
  options: CheckOption[];
  /**
   * The ledgers of the bundle that the options are for, such as `hotel+rail`. Left out, each is booked alone. It
   * matters to pools that aren't shared, and to an account's `max_units`.
   */
  partition?: string;
}
/**
 * Takes units out of sale in every partition, or puts them back. A booked unit stays booked, and closed.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Close".
 */
export interface Close {
  ledger: string;
  op: "close";
  pools: string[];
  /**
   * Only for `reopen`: leaves closed the units that a recovery had closed, and that have been closed again since.
   */
  spare_later?: boolean;
  units?: UnitList;
}
/**
 * Cancels a booking, or confirms a hold.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Confirm".
 */
export interface Confirm {
  /**
   * The booking's key.
   */
  booking: string;
  legs?: never;
  op: "confirm";
  partition: string;
}
/**
 * Gives a hold more time. It never shortens one.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Extend".
 */
export interface Extend {
  /**
   * The hold's key.
   */
  booking: string;
  /**
   * How long it is to last in all, counted from its booking.
   */
  hold_ms: number | bigint;
  op: "extend";
  partition: string;
}
/**
 * Committed changes to the account's bookings, in order.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Feed".
 */
export interface Feed {
  /**
   * The `next` of the page before, from any replica, or `now` to skip every change so far.
   */
  cursor?: string;
  /**
   * Waits up to `wait_ms` for a change, in place of answering with an empty page.
   */
  follow?: boolean;
  /**
   * For an operator: every account's changes to this ledger's items instead.
   */
  ledger?: string;
  limit?: number;
  op: "feed";
  /**
   * Left out, the feed is of all partitions, and each change names its own.
   */
  partition?: string;
}
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "FinalOutcome".
 */
export interface FinalOutcome {
  assurance?: Assurance;
  capacity?: Capacity;
  certificate: Certificate;
  effect?: Effect;
  /**
   * The number of the validator set that `set_validators` made.
   */
  epoch?: number;
  /**
   * When a hold ends, in the partition's time, as milliseconds since 1970.
   */
  expires_ms?: number;
  height: number;
  holds?: Hold[];
  index: number;
  key: string;
  leg?: number;
  /**
   * Whether a feed has more to read now, or a move or a withdrawal stopped at its limit.
   */
  more?: boolean;
  /**
   * What a move of `all` moved.
   */
  moved?: Lot[];
  /**
   * For a move of `all`, a refused one too: how many pages the ledger's pools fill.
   */
  pages?: number;
  /**
   * Where the operation was ordered: a move's source, and the base chain for stock.
   */
  partition: string;
  /**
   * With `pending`: the partitions that may have the units, or the part of a cap, and have given none so far. In a
   * refusal: those that are closed to the account. In a read of several partitions: those that gave no answer.
   * It is only the gateway's word. A committed change of suppliers without `replaced` names the old partition.
   */
  passed_over?: string[];
  /**
   * In an answer that rests on there being no record: records made up to this time may have been pruned.
   */
  pruned_ms?: number;
  reason?: Reason;
  replaced?: FinalOutcome;
  statement?: Turnover;
  status: "committed" | "refused";
  /**
   * Those of the booking that this answers.
   */
  terms?: string;
  /**
   * The time of the block at `height`, in milliseconds since 1970, unless 0.1.0 made that block.
   */
  time_ms?: number;
  token?: Token;
  /**
   * A move or a withdrawal left free units whose release awaits a verdict.
   */
  unsettled?: boolean;
}
/**
 * Units of one pool, as ranges.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Lot".
 */
export interface Lot {
  pool: string;
  units: string;
}
/**
 * What a statement certifies: the changes between a ledger and an account, at all heights below its own.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Turnover".
 */
export interface Turnover {
  account: string;
  count: number;
  hash: string;
  ledger: string;
}
/**
 * Takes a partner off the ledger's list. Their partitions take no more bookings, and the ledger's free units there go
 * to its base chain. Bookings stand. `allow_partners` undoes it.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "LeavePartner".
 */
export interface LeavePartner {
  ledger: string;
  op: "leave_partner";
  partner: string;
}
/**
 * Caps the units of this ledger that an account holds in each partition.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "LimitAccount".
 */
export interface LimitAccount {
  account: string;
  ledger: string;
  /**
   * Left out, it lifts the limit.
   */
  max_units?: number;
  op: "limit_account";
}
/**
 * For an operator: the bookings that stand on these pools, one partition after another.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "ListBookings".
 */
export interface ListBookings {
  /**
   * The `next` of the page before.
   */
  cursor?: string;
  ledger: string;
  limit?: number;
  op: "list_bookings";
  /**
   * Only those in this partition.
   */
  partition?: string;
  pools: string[];
  units?: UnitList;
}
/**
 * In a ledger's feed: its operator took free units out of the partition.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Movement".
 */
export interface Movement {
  height: number;
  key: string;
  moved: Lot[];
  /**
   * Only in a feed of all partitions.
   */
  partition?: string;
  /**
   * The partition that they go to. A withdrawal has none.
   */
  to?: string;
}
/**
 * Why an attempt changed nothing.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "OpError".
 */
export interface OpError {
  code: ErrorCode;
  /**
   * The path of the field at fault, such as `legs[1].count`.
   */
  field?: string;
  message: string;
}
/**
 * Closes pools for good, in every partition. Seven days later their bookings and keys may be pruned.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Retire".
 */
export interface Retire {
  ledger: string;
  op: "retire";
  pools: string[];
}
/**
 * A suspended account can cancel and read, but can't book or confirm.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "SuspendAccount".
 */
export interface SuspendAccount {
  account: string;
  ledger: string;
  op: "suspend_account";
  suspended: boolean;
}
/**
 * Sets the keys that may sign for the ledger's operator.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "RotateOperator".
 */
export interface RotateOperator {
  identities: string[];
  ledger: string;
  op: "rotate_operator";
}
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "ValidatorChange".
 */
export interface ValidatorChange {
  card?: Card;
  name: string;
  /**
   * 0 removes the validator.
   */
  weight: number;
}
/**
 * Gives the ledger's consent to newer rules. A partition takes them up once all of its ledgers have consented.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Upgrade".
 */
export interface Upgrade {
  ledger: string;
  op: "upgrade";
  /**
   * The number of the rules, which every validator of the ledger must know.
   */
  rules: number;
}
/**
 * Takes units out of sale in every partition, or puts them back. A booked unit stays booked, and closed.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Reopen".
 */
export interface Reopen {
  ledger: string;
  op: "reopen";
  pools: string[];
  /**
   * Only for `reopen`: leaves closed the units that a recovery had closed, and that have been closed again since.
   */
  spare_later?: boolean;
  units?: UnitList;
}
/**
 * Sets the rules of these pools in every partition.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "SetRules".
 */
export interface SetRules {
  /**
   * Adds any pool that the ledger lacks, with no units, so that its first stock is sold under the rules.
   */
  create?: boolean;
  ledger: string;
  /**
   * Changes only the rules that are named, and lifts those that are `null` or `false`. Otherwise all are replaced.
   */
  merge?: boolean;
  op: "set_rules";
  pools: string[];
  rules: PoolRules;
}
/**
 * A booking that breaks one is refused with that rule's name as the reason.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "PoolRules".
 */
export interface PoolRules {
  /**
   * Until when a booking can be cancelled or replaced. It keeps the deadline that it was made under.
   */
  cancel_until_ms?: number;
  /**
   * The longest `hold_ms`.
   */
  max_hold_ms?: number;
  /**
   * The most units of the pool that one account may hold, in all partitions together.
   */
  max_per_account?: number;
  /**
   * A minimum stay: the fewest adjoining nights in an option that has this one, by the dates that end their names.
   */
  min_nights?: number;
  /**
   * The fewest pools in an option that has this one.
   */
  min_pools?: number;
  /**
   * An option that has this pool needs an offer that one of these keys has signed.
   */
  offer_keys?: string[];
  /**
   * When sales end, in milliseconds since 1970.
   */
  sell_until_ms?: number;
  /**
   * A booking may take the pool's free units from any of the ledger's partitions.
   */
  shared?: boolean;
  /**
   * Bars all sales, whichever units are closed or reopened meanwhile.
   */
  stop_sell?: boolean;
}
/**
 * Certifies a count and a hash of the changes between a ledger and an account, at all heights below its own.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "Statement".
 */
export interface Statement {
  /**
   * Only the ledger's operator names it. An account gets its own statement.
   */
  account?: string;
  ledger: string;
  op: "statement";
  partition: string;
}
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "ReadPool".
 */
export interface ReadPool {
  /**
   * Answers with how many units there are, instead of which.
   */
  counts?: boolean;
  ledger: string;
  op: "read_pool";
  partition: string;
  pool: string;
}
/**
 * An account's standing with a ledger, and the units that count against its cap in a partition.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "ReadAccount".
 */
export interface ReadAccount {
  /**
   * For the ledger's operator. An account reads its own.
   */
  account?: string;
  ledger: string;
  op: "read_account";
  partition: string;
}
/**
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "ReadOutcome".
 */
export interface ReadOutcome {
  account?: AccountStanding;
  assurance?: Assurance;
  booked?: Tally;
  booking?: Booking;
  bookings?: Listed[];
  capacity?: Capacity;
  changes?: Change[];
  closed?: Tally;
  free?: Tally;
  height?: number;
  /**
   * Whether a feed has more to read now, or a move or a withdrawal stopped at its limit.
   */
  more?: boolean;
  /**
   * In a ledger's feed, beside `changes`.
   */
  moves?: Movement[];
  /**
   * The `cursor` of the next page. A search has none on its last page, and a feed always has one.
   */
  next?: string;
  /**
   * For `check`, in the order of its own.
   */
  options?: Availability[];
  /**
   * Where the operation was ordered: a move's source, and the base chain for stock.
   */
  partition?: string;
  /**
   * With `pending`: the partitions that may have the units, or the part of a cap, and have given none so far. In a
   * refusal: those that are closed to the account. In a read of several partitions: those that gave no answer.
   * It is only the gateway's word. A committed change of suppliers without `replaced` names the old partition.
   */
  passed_over?: string[];
  pending?: Tally;
  pools?: PoolCounts[];
  /**
   * In an answer that rests on there being no record: records made up to this time may have been pruned.
   */
  pruned_ms?: number;
  rules?: PoolRules;
  statement?: Turnover;
  status: "ok";
  token?: Token;
}
/**
 * One pool of a search.
 *
 * This interface was referenced by `Amount`'s JSON-Schema
 * via the `definition` "PoolCounts".
 */
export interface PoolCounts {
  booked: number;
  capacity?: Capacity;
  /**
   * Not booked, and not for sale. That is all of them while the pool's rules allow no sale.
   */
  closed?: number;
  /**
   * Free units in the ledger's other partitions, by name.
   */
  elsewhere?: {
    [k: string]: number;
  };
  free: number;
  pending: number;
  pool: string;
  rules?: PoolRules;
  /**
   * A booking can take the units that are free `elsewhere` too.
   */
  shared?: boolean;
}
