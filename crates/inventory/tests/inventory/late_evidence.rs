//! Evidence that a second recovery gets is older than what the ledger has done since the first.

use chimera_ops::BookingState::*;
use chimera_ops::{Effect, Reason};

use crate::disaster::*;
use crate::harness::*;
use crate::lost_changes::{lose_all, papers};

#[test]
fn a_late_confirmation_of_a_hold_that_has_expired_since_is_not_answered_as_confirmed() {
    for has_operations in [true, false] {
        let mut disaster = Disaster::after(|world| {
            world.send(with(trip("anna", 1), "hold_ms", 60_000));
            world.send(with(trip("ben", 1), "hold_ms", 600_000));
        });
        let payments = ["anna", "ben"].map(|key| amend("confirm", &format!("pay-{key}"), key));
        let late = lose_all(&mut disaster, payments.clone());
        disaster.recover(&Vec::new());
        disaster.kept.main().time_ms += 120_000;
        disaster.resume();
        disaster.recover(&papers(&late, has_operations));
        assert_eq!(["anna", "ben"].map(|key| disaster.kept.main().state(key)), [Expired, Booked]);
        let answers = payments.map(|op| disaster.kept.send(op)).map(|outcome| (outcome.effect, outcome.reason));
        assert_eq!(answers, [(None, Some(Reason::Expired)), (Some(Effect::Confirmed), None)]);
    }
}
