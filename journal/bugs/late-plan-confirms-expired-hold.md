# A late recovery certified a confirmation whose hold stayed expired

**Found by** a model that tested recoveries for late evidence.

**How it showed.** A hold was in the backup, and its confirmation was lost, so it expired after the first recovery. A second recovery was given the confirmation's certificate. A repeat of that key was then certified as `confirmed`, while the booking read `expired`.

**Cause.** The story of a confirmation's key and that of its booking are carried out apart. The booking's does nothing to one that has ended, but the key's came back regardless.

**Fix.** Under rules 5 the key of a successful confirmation doesn't come back if its booking is expired, which no confirmed booking can be. A repeat is then refused as `expired`, as it was before the second recovery. The check is in the execution and not in the plan, since a merge may still void the expiry.

**Cost.** The paid booking [stays lost](late-confirmation-brings-no-plan.md), and the plan still counts the key among those that it restores. The key of a lost extension still comes back with its first answer, since a hold can rightly expire after one.

**Test.** `a_late_confirmation_of_a_hold_that_has_expired_since_is_not_answered_as_confirmed` in `inventory/tests/inventory/late_evidence.rs`.

**Since 0.5.0.** [A later attempt](../late-evidence.md) has mended most of what was left.
