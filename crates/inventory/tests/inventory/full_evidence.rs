//! After a random history and a recovery with all of its evidence, every booking and unit is as it was.

use chimera_inventory::View;
use chimera_ops::BookingState::{Refused, Unknown};
use chimera_ops::Units;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::{Value, json};

use crate::amending_legs::{amendment, of_room, reseat};
use crate::disaster::*;
use crate::harness::*;
use crate::keeping::{counted, rebook};

/// What to do, to which earlier booking, and a number for the details.
pub type Step = (u8, usize, u16);

pub fn history(steps: &[Step]) -> (Vec<Value>, Vec<String>) {
    let mut bookings = Vec::<String>::new();
    let op = |(number, &(dice, back, unit)): (usize, &Step)| {
        let (key, earlier) = (&format!("k{number}"), bookings.iter().nth_back(back).map_or("none", String::as_str));
        let (hold_ms, is_by_leg) = ([5_500, 3_600_000][usize::from(unit % 2)], unit % 3 > 0);
        let book = |op| if is_by_leg { with(op, "on_revoke", "leg") } else { op };
        let op = match dice {
            0 | 1 => book(trip(key, 1)),
            2 => with(book(trip(key, 1)), "hold_ms", hold_ms),
            3 => with(book(trip(key, 1)), "replaces", earlier),
            4 => book(rebook(key, earlier, json!({}), unit)),
            5 | 6 => with(book(rebook(key, earlier, json!({}), unit)), "hold_ms", hold_ms),
            7 => amend("confirm", key, earlier),
            8 => amend("cancel", key, earlier),
            9 => with(amend("cancel", key, earlier), "legs", vec![unit % 2]),
            10 => of_room(reseat(key, earlier, "room", unit)),
            11 => reseat(key, earlier, "seat", unit),
            12 => of_room(with(amendment(key, earlier), "mark", "used")),
            13 => amend("attest", key, earlier),
            _ => json!({"op": "revoke", "key": key, "ledger": (["hotel", "rail"][usize::from(unit % 2)]),
                "partition": "hotel+rail", "account": ACCOUNT, "booking": earlier, "reason": "strike"}),
        };
        bookings.extend((op["op"] == "book").then(|| key.clone()));
        op
    };
    (steps.iter().enumerate().map(op).collect(), bookings)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn all_is_as_before(steps in vec((0..15u8, 0..3usize, 0..10u16), 5..30), backup in 0..15usize, source in 0..3u8) {
        let (ops, bookings) = history(&steps);
        let (before, after) = ops.split_at(backup.min(ops.len() - 1));
        let mut disaster = Disaster::after(|world| before.iter().for_each(|op| _ = world.send(op.clone())));
        let mut shown = Vec::new();
        for op in after {
            disaster.lost.main().time_ms += 1_000;
            shown.push((op.clone(), disaster.lose(op.clone())));
        }
        shown.retain(|(_, outcome)| outcome.is_final());
        disaster.lost.main().time_ms += 60_000;
        (0..3).for_each(|_| _ = disaster.lost.main().commit(Vec::new()));
        let [hotels, railways] = [HOTEL, RAIL].map(|ledger| match source {
            0 => disaster.gateway(account(), |_| ()),
            1 => disaster.gateway(operator(ledger), |_| ()),
            _ => certificates_with_operations(&shown),
        });
        let plan = disaster.recover_each(&hotels, &railways);
        disaster.load_lists(&plan);

        let Disaster { lost, kept } = &mut disaster;
        for key in &bookings {
            let [then, now] = [&mut *lost, kept].map(|world| world.main().app.read_booking(ACCOUNT, key));
            // An operator's gateway isn't told why a booking was refused.
            if (source, then.state, now.state) != (1, Refused, Unknown) {
            prop_assert_eq!(now, then, "{} after {}", key, json!([before, after]));}
        }
        prop_assert_eq!(counted(kept), counted(lost));
        let [then, now] = [lost, kept].map(|world| world.main().app.read_pool(View::Decided, HOTEL, "room"));
        let doubtful = plan.restoration.doubtful.units.iter().fold(Units::default(), |all, (_, lot)| all.union(&lot.units));
        prop_assert_eq!((now.booked, now.free), (then.booked, then.free.without(&doubtful)), "{}", json!([before, after]));
    }
}
