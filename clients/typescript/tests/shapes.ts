// The types are generated. This compiles only while they keep the names that were released, and refuse these mistakes.

import type * as shapes from "../src/index.js";

export type Released = [
  [shapes.Amount, shapes.Assurance, shapes.Book, shapes.Booking, shapes.BookingState, shapes.Certificate],
  [shapes.Change, shapes.FinalOutcome, shapes.Hold, shapes.Leg, shapes.LegOption, shapes.ListBookings],
  [shapes.MarketplaceWrite, shapes.Operation, shapes.OperatorWrite, shapes.Outcome, shapes.PartitionRead],
  [shapes.PoolRules, shapes.Read, shapes.ReadOutcome, shapes.ValidatorChange, shapes.Write],
];

export const operations: shapes.Operation[] = [
  { op: "search", partition: "hotel", ledger: "hotel", prefix: "", containing: "Graz", cursor: "7" },
  // @ts-expect-error A write needs its key.
  { op: "book", legs: [] },
  // @ts-expect-error A leg needs pools or options.
  { op: "book", key: "k", legs: [{ ledger: "hotel" }] },
  // @ts-expect-error A revocation names a booking or pools.
  { op: "revoke", key: "k", ledger: "hotel", reason: "flood" },
  { op: "set_capacity", key: "k", ledger: "hotel", pools: ["room"], units: 18, version: 4812 },
  { op: "set_capacity", key: "k", ledger: "hotel", pools: ["room"], lift: true, version: 4813 },
  // @ts-expect-error A count needs its version.
  { op: "set_capacity", key: "k", ledger: "hotel", pools: ["room"], units: 18 },
];

export function heightOf(outcome: shapes.Outcome): number {
  if (outcome.status === "committed") return outcome.certificate.proof.header.draft.height;
  // @ts-expect-error A read has no certificate.
  return outcome.status === "ok" && outcome.certificate ? 1 : 0;
}
