//! Random histories, of which a recovery is shown only some certificates.

use std::collections::BTreeMap;

use chimera_inventory::View;
use chimera_ops::BookingState::{Booked, Held, Unknown};
use chimera_ops::{Effect, Units};
use proptest::collection::vec;
use proptest::prelude::*;
use serde_json::Value;

use crate::disaster::*;
use crate::evidence::feed;
use crate::harness::*;

const PARTITIONS: [&str; 2] = ["hotel", "hotel+rail"];

/// What to do, in which partition, and to which earlier key.
type Step = (u8, usize, usize);

fn op_of(number: usize, &(dice, place, back): &Step) -> Value {
    let (key, earlier, partition) =
        (format!("k{number}"), format!("k{}", number.wrapping_sub(back)), PARTITIONS[place]);
    let mut book = trip(&key, 1 + u32::from(back % 3 == 0));
    book["legs"][1] = book["legs"][place].clone();
    let amend = |op| with(amend(op, &key, &earlier), "partition", partition);
    let hold_ms = [5_000, 3_600_000][back % 2];
    match dice {
        0 | 1 => book,
        2 => with(book, "hold_ms", hold_ms),
        3 => with(book, "replaces", earlier),
        4 | 5 => with(with(book, "replaces", earlier), "hold_ms", hold_ms),
        6 | 7 => amend("confirm"),
        8 => amend("cancel"),
        9 => with(amend("cancel"), "legs", vec![back % 2]),
        _ => move_rooms(&key, 3, partition, PARTITIONS[1 - place]),
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, ..ProptestConfig::default() })]

    #[test]
    fn a_booking_that_stood_and_is_shown_stands_again_and_no_unit_is_in_two_hands(
        steps in vec(((0..11u8, prop_oneof![1 => Just(0), 3 => Just(1)], 1..5usize), 0..10u8), 10..40),
        tenths_hidden in 0..5u8,
        backup in 0..10usize,
    ) {
        let ops = Vec::from_iter(steps.iter().enumerate().map(|(number, (step, _))| op_of(number, step)));
        let mut disaster = Disaster::after(|world| {
            world.stock("hotel", "room", "10-15", "hotel");
            ops[..backup].iter().for_each(|op| _ = world.send(op.clone()));
        });
        let (mut shown, mut hidden) = (Vec::new(), Vec::new());
        for (op, (_, luck)) in ops.iter().zip(&steps).skip(backup) {
            disaster.lost.main().time_ms += 1_000;
            let outcome = disaster.lose(op.clone());
            if *luck >= tenths_hidden { &mut shown } else { &mut hidden }.push((op.clone(), outcome));
        }
        shown.retain(|(_, outcome)| outcome.is_final());
        let plan = disaster.recover(&match tenths_hidden % 2 {
            0 => certificates_with_operations(&shown),
            _ => certificates(shown.iter().map(|(_, outcome)| outcome)),
        });
        disaster.load_lists(&plan);

        let (Disaster { mut lost, mut kept }, mut owners, mut everywhere) = (disaster, BTreeMap::new(), Units::default());
        let (mut sold, mut on_sale) = (Units::default(), Units::default());
        for partition in PARTITIONS {
            let (lost, kept, mut taken) = (&lost.chain(partition).app, &kept.chain(partition).app, Units::default());
            for key in ops.iter().map(|op| op["key"].as_str().unwrap()) {
                let [then, now] = [lost, kept].map(|app| app.read_booking(ACCOUNT, key));
                let has_changed = |effect| matches!(effect, Some(Effect::Confirmed | Effect::Released));
                let is_proven = hidden.iter().all(|(op, own)| op["key"] != key && !(op["booking"] == key && has_changed(own.effect)));
                let is_lasting = then.state == Booked || (then.state == Held && then.expires_ms > Some(3_600_000));
                // Which open hold replaces which may take all certificates and operations to tell.
                if is_proven && is_lasting && (then.state == Booked || tenths_hidden == 0) {
                    prop_assert_eq!(&now, &then, "{}", key);
                }
                let rooms = then.holds.iter().filter(|hold| hold.pool == "room").flat_map(|hold| hold.units.clone());
                if hidden.iter().all(|(op, _)| op["key"] != key) {
                    sold = sold.union(&rooms.collect());
                }
                if shown.iter().any(|(op, outcome)| op["key"] == key && !outcome.holds.is_empty()) {
                    prop_assert_eq!(now.state == Unknown, then.state == Unknown, "{} is forgotten", key);
                }
                for unit in now.holds.iter().filter(|hold| hold.pool == "room").flat_map(|hold| &hold.units) {
                    taken = taken.union(&Units::from_iter([*unit]));
                    prop_assert!(now.state == Held || owners.insert(*unit, key).is_none(), "room {} is sold twice", unit);
                }
            }
            let pool = kept.read_pool(View::Decided, HOTEL, "room");
            prop_assert_eq!((&pool.booked, kept.read_account(HOTEL, ACCOUNT).unwrap().units), (&taken, taken.len() as u64));
            let here = pool.free.union(&pool.booked).union(&pool.closed);
            prop_assert!(everywhere.intersection(&here).is_empty());
            (everywhere, on_sale) = (everywhere.union(&here), on_sale.union(&pool.free));
        }
        prop_assert!(sold.intersection(&on_sale).is_empty());
        let doubtful = plan.restoration.doubtful.units.iter().filter(|(_, lot)| lot.pool == "room");
        let listed = doubtful.fold(everywhere, |all, (_, lot)| all.union(&lot.units));
        // The hotel's plan can't list the rooms of a bundle that only the railway's ends. They are withdrawn.
        let ended = feed(&mut kept).into_iter().filter(|change| change.revoked_by.as_deref() == Some("rail"));
        let rooms = ended.flat_map(|change| change.holds).filter(|hold| hold.pool == "room");
        let withdrawn = Units::from_iter(rooms.flat_map(|hold| hold.units)).without(&listed);
        prop_assert_eq!(listed.union(&withdrawn).to_string(), "0-15");
        prop_assert!(withdrawn.is_empty() || kept.stock("hotel", "room", &withdrawn.to_string(), "hotel").reason.is_none());
    }
}
