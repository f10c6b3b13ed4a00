# A cancel was committed while its booking stood

**How it showed.** A trip stood in `hotel+rail`. Its cancel named `hotel`, and got `committed`, with the effect `preempted`. A shop that checks the status refunds the traveler and keeps paying for the room.

**Cause.** One operation had two jobs. Ending a booking has failed if it finds nothing. Giving up a pending one has then succeeded. A partition can't tell which was meant, nor see the others' keys.

**Fix.** Under rules 4 such a cancel is refused as `preempted`. It still bars the key, so a program that gives up by cancelling stays safe. Giving up is now the booking's own body with `give_up`.
Its legs choose the partition, so that can't be wrong, and the flag is outside the digest, so it competes for the key's one outcome like any other attempt.

**What was not chosen.**
- A gateway that looks in the other partitions first can't answer while one is dark, and a key may rightly be in use in two.
- A `give_up` that also cancels would give one key two outcomes, and needs a third answer for a booking past its `cancel_until_ms`. The client sends that cancel itself.
- The reason `cancelled` for a booking that was given up would, with `replaces`, read as if the old booking were gone. So it is `given_up`.

**Tests.** `a_cancel_that_finds_nothing_is_refused_unless_its_key_has_an_older_answer` and `giving_up_refuses_a_key_that_has_no_outcome_and_changes_no_other` in `inventory/tests/inventory/booking.rs`.
