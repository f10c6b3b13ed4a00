// Checks a statement against a feed, that of the account or that of the ledger.

import { stringify } from "./json.js";
import { native, translated } from "./native.js";
import type { Change, Outcome } from "./shapes.js";

/**
 * Throws `VerifyError` unless the changes lead from the `earlier` statement, or from none, to this one.
 *
 * They must be in the feed's order. Those of other heights, accounts and ledgers are passed over. It works offline, and
 * verifies no certificate. Give `ownFeed` for changes that the account has read itself: its feed repeats a ledger's units
 * whenever another's leg changes, which no statement covers and no bill may do.
 */
export function reconcile(
  statement: Outcome,
  changes: Iterable<Change>,
  earlier?: Outcome,
  { ownFeed = false }: { ownFeed?: boolean } = {},
): void {
  const start = earlier && stringify(earlier);
  translated(() => native.reconcile(stringify(statement), stringify([...changes]), start, ownFeed));
}
