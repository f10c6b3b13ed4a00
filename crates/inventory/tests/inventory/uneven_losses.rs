//! Evidence for chains that were kept up to different moments.

use chimera_ops::BookingState::Cancelled;
use chimera_ops::Reason;
use serde_json::json;

use crate::disaster::*;
use crate::evidence::{assert_is_whole, at_home, held, home, on_sale};
use crate::harness::*;

#[test]
fn a_proven_block_counts_once_whichever_ledgers_have_kept_it() {
    for railways_blocks in 0..3 {
        let mut disaster = Disaster::after(|world| {
            [held(trip("paid", 1)), trip("gone", 1), trip("cut", 1)].into_iter().for_each(|op| _ = world.send(op))
        });
        let ops = [
            trip("new", 1),
            held(trip("paid-later", 1)),
            trip("gone-later", 1),
            amend("confirm", "pay", "paid"),
            amend("cancel", "undo", "gone"),
            with(amend("cancel", "shorten", "cut"), "legs", vec![1]),
            amend("cancel", "early", "never"),
        ];
        let (lost, kept) = (disaster.lost.main(), disaster.kept.main());
        lost.commit(vec![lost.batch(&ops)]);
        let (before, block) = (kept.tips[&RAIL], kept.joint(vec![kept.batch(&ops)]));
        kept.decide(&[HOTEL, RAIL][..railways_blocks.min(1) + 1], block);
        match railways_blocks {
            0 => _ = kept.tips.insert(RAIL, before),
            1 => {}
            _ => {
                kept.settled = kept.height(&block);
                kept.solo(RAIL, Vec::new());
            }
        }
        let later = [amend("confirm", "a", "paid-later"), amend("cancel", "b", "gone-later"), trip("again", 2)];
        let history = Vec::from_iter(ops.into_iter().chain(later).map(|op| (op.clone(), disaster.lose(op))));
        let papers = disaster.gateway(account(), |_| ());
        let plan = disaster.recover(&papers);
        disaster.load_lists(&plan);
        let [now, then] = [&mut disaster.kept, &mut disaster.lost].map(|world| on_sale(world, "hotel+rail", "room"));
        assert_eq!(now, then, "{railways_blocks}");
        assert_is_whole(&mut disaster, &history, true);
    }
}

#[test]
fn a_unit_that_two_kept_chains_have_booked_never_goes_on_sale_in_both() {
    let resold = || {
        let mut disaster = Disaster::after(|world| _ = world.send(home("first", &[0])));
        let shown = vec![disaster.lose(at_home("cancel", "undo", "first"))];
        disaster.lose(with(move_rooms("out", 1, "hotel", "hotel+rail"), "pools", vec!["home"]));
        let mut bundle = trip("bundle", 1);
        bundle["legs"][0]["pools"] = json!(["home"]);
        disaster.lose(bundle);
        (disaster, shown)
    };
    for ends in 0..3 {
        let (mut disaster, mut shown) = resold();
        // The railway has kept the shared partition.
        std::mem::swap(disaster.kept.main(), resold().0.lost.main());
        shown.push(disaster.lose(amend("cancel", "undo", "bundle")));
        let plan = disaster.recover(&certificates(&shown[..ends]));
        disaster.load_lists(&plan);
        let world = &mut disaster.kept;
        [at_home("cancel", "late", "first"), amend("cancel", "late", "bundle")]
            .into_iter()
            .for_each(|op| _ = world.send(op));
        let free = ["hotel", "hotel+rail"].map(|partition| on_sale(world, partition, "home"));
        assert_eq!(free, [["1-9", ""], ["1-9", "0"], ["0-9", ""]][ends]);
        assert_eq!(plan.audit.booked_twice.is_empty(), ends > 0);
    }
}

#[test]
fn a_booking_that_was_cancelled_while_it_was_lost_comes_back_cancelled() {
    let mut disaster = Disaster::after(|_| ());
    let late = disaster.lose(home("late", &[0]));
    disaster.recover(&Vec::new());
    assert_eq!(disaster.kept.send(at_home("cancel", "undo", "late")).reason, Some(Reason::Preempted));
    disaster.recover(&certificates([&late]));
    assert_eq!(disaster.kept.chain("hotel").state("late"), Cancelled);
}
