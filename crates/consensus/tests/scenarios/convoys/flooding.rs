//! A very busy partition leaves the convoys, and returns once it is calm.

use chimera_consensus::{Note, TimeoutReason};

use super::sea::*;
use super::{PROMPT_MS, all, is_lent_everywhere};
use crate::fakes::Command;

#[test]
fn a_flood_gets_a_leader_of_its_own_which_lends_again_although_its_work_never_pauses() {
    let (mut sea, busy, mut nonces) = (Sea::new(Some(BEAT)), partition(&[0, 1]), 0..);
    let mut offer = |sea: &mut Sea, ms: u64, work: u64| {
        for nonce in nonces.by_ref().take(ms as usize / 20) {
            sea.submit(busy, Command::Rivals(nonce, work));
            sea.load(20, 1);
        }
    };
    let since = sea.now;
    offer(&mut sea, 1_000, 1_000);
    assert!(is_lent_everywhere(&mut sea));
    offer(&mut sea, 4_000, 4_000);
    assert!(!sea.replica(GATEWAY, busy).is_lent() && !sea.replica(0, busy).is_lent());
    offer(&mut sea, 12_000, 1);
    assert!(is_lent_everywhere(&mut sea));
    sea.run(2_000);
    let is_for_bulk = |note: &Note| !matches!(note, Note::TimedOut(why) if *why != TimeoutReason::TooBusyForConvoys);
    assert!(
        sea.timed_out() == [busy].into() && sea.notes.iter().all(|(.., note)| is_for_bulk(note)),
        "{:?}",
        sea.notes
    );
    assert!(sea.longest(since, |id| id != busy) <= PROMPT_MS, "{}", sea.longest(since, |id| id != busy));
    assert!(sea.longest(since, all) < 600, "{}", sea.longest(since, all));
}

#[test]
fn every_flood_gets_a_leader_in_the_best_region() {
    let (mut sea, busy, mut nonces) = (Sea::new(Some(BEAT)), partition(&[0, 1]), 0..);
    let regions = [(); 4].map(|()| {
        for nonce in nonces.by_ref().take(100) {
            sea.submit(busy, Command::Rivals(nonce, 4_000));
            sea.run(20);
        }
        assert!(!sea.replica(GATEWAY, busy).is_lent());
        let region = sea.replica(GATEWAY, busy).status().ledgers.remove(0).leader.region.clone();
        sea.run(5_000);
        assert!(sea.replica(GATEWAY, busy).is_lent());
        region
    });
    assert!(regions.iter().all(|region| *region == regions[0]), "{regions:?}");
}
