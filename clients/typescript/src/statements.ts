// Checks a statement against a feed, that of the account or that of the ledger.

import { stringify } from "./json.js";
import { native, translated } from "./native.js";
import type { Change, Outcome } from "./shapes.js";

/**
 * Throws `VerifyError` unless the changes lead from the `earlier` statement, or from none, to this one.
 *
 * They must be in the feed's order. Those of other heights, accounts and ledgers are passed over. It works offline, and
 * verifies no certificate.
 */
export function reconcile(statement: Outcome, changes: Iterable<Change>, earlier?: Outcome): void {
  translated(() => native.reconcile(stringify(statement), stringify([...changes]), earlier && stringify(earlier)));
}
