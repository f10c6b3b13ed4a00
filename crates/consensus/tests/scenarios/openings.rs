//! Sides that begin on their own ledgers' openings. The tests play the base chains.

use std::ops::Range;
use std::sync::Arc;

use chimera_consensus::{Herald, Message, Note, Standing, Tidings};
use chimera_types::testing::signed_by;
use chimera_types::*;

use crate::cluster::{A, B, Cluster, GATEWAY, secret, set};
use crate::fakes::{Command, new_disk};
use crate::is_ready;

pub fn begin(cluster: &mut Cluster, (ledger, epoch): (LedgerId, Epoch), validators: Range<usize>, standing: Standing) {
    for index in validators {
        let now = cluster.clock();
        assert!(cluster.replica(index).begin_side(SetId { ledger, epoch }, standing, now));
    }
}

pub fn opened() -> Cluster {
    let mut cluster = Cluster::unopened(0..4, 4..8);
    begin(&mut cluster, (A, 0), 0..4, Standing::Ready);
    begin(&mut cluster, (B, 0), 4..8, Standing::Ready);
    cluster
}

/// A base chain hands over to `members`, which only the `informed` processes learn.
pub fn hand_over(
    cluster: &Cluster,
    ledger: LedgerId,
    members: Range<usize>,
    informed: Range<usize>,
) -> Arc<ValidatorSet> {
    let base = cluster.lineages[informed.start].of(&cluster.network, ledger);
    let handover = signed_handover(&base, set(ledger, base.latest(ledger).id.epoch + 1, members));
    informed.for_each(|index| assert_eq!(cluster.lineages[index].adopt(&cluster.network, &handover), Ok(true)));
    handover.set.clone()
}

pub fn signed_handover(base: &Sets, next: Arc<ValidatorSet>) -> Arc<Handover> {
    let old = base.latest(next.id.ledger);
    let Handover { set, mut header, decision } = Handover::opening(base.partition(), next);
    (header.draft.height, header.draft.links[0].set) = (set.id.epoch.into(), old.id);
    let ballot = Ballot { sets: vec![old.id], ..decision.statement.ballot };
    let statement = Statement { kind: Kind::TwoA, ballot, height: header.draft.height, block: header.hash() };
    let signers = (0..GATEWAY).map(secret).filter(|key| old.weight_of(&key.identity()) > 0);
    Arc::new(Handover { set, header, decision: signed_by(base, statement, signers) })
}

fn decided(cluster: &mut Cluster, index: usize, ledger: LedgerId) -> Height {
    cluster.replica(index).decided(ledger).0
}

/// Whether a ledger orders its own business within a few seconds.
pub fn works(cluster: &mut Cluster, index: usize, ledger: LedgerId) -> bool {
    let (before, nonce) = (decided(cluster, index, ledger), cluster.now.as_millis() as u64);
    cluster.replica(index).submit(Command::Own(ledger, nonce).entry()).unwrap();
    cluster.run(5_000);
    decided(cluster, index, ledger) > before
}

#[test]
fn a_first_bundle_needs_no_timeout_and_no_rejoining() {
    for b in [4..8, 1..5] {
        let mut cluster = Cluster::unopened(0..4, b.clone());
        begin(&mut cluster, (A, 0), 0..4, Standing::Ready);
        begin(&mut cluster, (B, 0), b, Standing::Ready);
        cluster.start(GATEWAY);
        let wait = cluster.load(100, |_, _| {});
        assert!(wait <= 240, "{wait} ms");
        assert_eq!(cluster.notes, []);
        assert_eq!(cluster.replica(0).status().ledgers[0].term, 0);
    }
}

#[test]
fn a_region_whose_collector_is_dead_is_shown_the_opening_unasked() {
    // Validator 1 is the only one of its ledger in the region of 4 and 7.
    let mut cluster = Cluster::unopened(0..4, 4..8);
    cluster.losing = Some(|_, _| true);
    cluster.run(50);
    // They would still answer the questions so far.
    (0..4).for_each(|index| cluster.start(index));
    begin(&mut cluster, (A, 0), 0..4, Standing::Ready);
    cluster.run(10);
    cluster.kill(1);
    cluster.run(100);
    cluster.losing = Some(|_, message| !matches!(message, Message::OpeningVote(_) | Message::Handovers(_)));
    cluster.run(400);
    assert!((4..8).all(|index| cluster.replica(index).sets().has_begun(A)));
}

#[test]
fn a_side_works_and_replaces_its_validators_before_its_partner_opens() {
    let mut cluster = Cluster::unopened(0..4, 4..8);
    (4..8).for_each(|index| cluster.kill(index));
    begin(&mut cluster, (A, 0), 0..4, Standing::Ready);
    cluster.run(900);
    assert!(cluster.replica(0).is_joint(), "it waits for the partner first");
    assert!(works(&mut cluster, 0, A));
    let next = hand_over(&cluster, A, 8..12, 0..GATEWAY + 1);
    cluster.replica(0).submit(Command::NextSet(next).entry()).unwrap();
    begin(&mut cluster, (A, 0), 8..12, Standing::Starting);
    cluster.run(10_000);
    (0..4).for_each(|index| cluster.kill(index));
    assert!(works(&mut cluster, 8, A));

    (4..8).for_each(|index| cluster.start(index));
    begin(&mut cluster, (B, 0), 4..8, Standing::Ready);
    cluster.run(10_000);
    assert!(cluster.load(200, |_, _| {}) <= 160);
}

#[test]
fn a_side_restarts_although_one_of_its_validators_has_a_partners_side_that_it_cannot_prove() {
    for first in 0..2 {
        let mut cluster = Cluster::unopened(0..2, [0, 4, 5]);
        [4, 5].into_iter().for_each(|index| cluster.kill(index));
        for word in [Standing::Ready, Standing::Starting] {
            [first, 1 - first].into_iter().for_each(|index| cluster.start(index));
            begin(&mut cluster, (A, 0), 0..2, word);
            begin(&mut cluster, (B, 0), 0..1, word);
            cluster.run(5_000);
            assert!(works(&mut cluster, first, A), "{word:?}");
        }
        assert!(!cluster.replica(1).sets().has_begun(B));
    }
}

#[test]
fn an_opening_is_checked_after_any_number_of_handovers_that_the_partner_never_saw() {
    let mut cluster = Cluster::unopened(0..4, 4..8);
    (0..40).for_each(|_| drop(hand_over(&cluster, B, 8..12, 8..12)));
    (4..8).for_each(|index| cluster.kill(index));
    begin(&mut cluster, (A, 0), 0..4, Standing::Ready);
    begin(&mut cluster, (B, 40), 8..12, Standing::Ready);
    cluster.start(GATEWAY);
    cluster.run(1_500);
    assert!(cluster.load(200, |_, _| {}) <= 160);
    let base = cluster.lineages[GATEWAY].latest(&cluster.network, B);
    assert!(Arc::ptr_eq(&base, cluster.replica(GATEWAY).sets().latest(B)), "a process holds each set once");
}

#[test]
fn ledgers_that_both_replace_their_validators_learn_each_others_and_then_fall_silent() {
    let cluster = Cluster::unopened(0..1, 1..2);
    let (network, identity) = (&cluster.network, |index: usize| secret(index).identity());
    let mut heralds = [0, 1, 2, 3].map(|index| Herald::new(identity(index), cluster.lineages[index].clone()));
    let mut clock = (0..).map(std::time::Duration::from_secs);
    // Even validators are A's. Returns how many calls were made.
    let mut run = |up: Range<usize>| {
        let mut calls = 0;
        for (now, caller) in clock.by_ref().take(60).flat_map(|now| up.clone().map(move |caller| (now, caller))) {
            heralds[caller].set_partners([A, B][caller % 2], [[B, A][caller % 2]].into());
            for (card, call) in heralds[caller].tick(network, now) {
                calls += 1;
                let Some(callee) = up.clone().find(|&index| identity(index) == card.identity) else { continue };
                let known = heralds[callee].receive(network, identity(caller), &call).unwrap();
                if let Some(Tidings::Handovers(page)) = heralds[caller].receive(network, card.identity, &known) {
                    Herald::verify(&cluster.lineages[callee], network, &page);
                }
                assert_eq!(heralds[caller].receive(network, card.identity, &known), None, "one page for each call");
            }
        }
        calls
    };
    assert_eq!(run(0..2), 0);
    for _ in 0..20 {
        [0..1, 2..3].into_iter().for_each(|informed| drop(hand_over(&cluster, A, 2..3, informed)));
    }
    run(1..3);
    [1..2, 3..4].into_iter().for_each(|informed| drop(hand_over(&cluster, B, 3..4, informed)));
    run(1..4);
    let known = |index: usize, ledger| cluster.lineages[index].latest(network, ledger).id.epoch;
    assert_eq!((known(2, B), known(3, A)), (1, 20));
    assert_eq!(run(2..4), 0);
}

#[test]
fn nobody_vouches_for_a_side_that_has_not_opened() {
    let mut cluster = Cluster::unopened(0..4, 4..8);
    assert!(!cluster.replica(0).sets().latest(B).has_correct_among((0..8).map(|index| secret(index).identity())));
}

#[test]
fn retired_keys_win_no_joint_vote_with_an_opening() {
    let mut cluster = Cluster::unopened(0..4, 4..8);
    hand_over(&cluster, B, 8..12, 0..4);
    begin(&mut cluster, (A, 0), 0..4, Standing::Ready);
    begin(&mut cluster, (B, 0), 4..8, Standing::Ready);
    cluster.submit(Command::Bundle(1));
    cluster.run(5_000);
    assert!(works(&mut cluster, 0, A));
    assert_eq!(cluster.replica(0).status().committed, 0);
}

#[test]
fn a_side_whose_base_chain_has_moved_on_hands_over_first() {
    let mut cluster = Cluster::unopened(0..4, 4..8);
    let next = hand_over(&cluster, B, 5..9, 0..GATEWAY + 1);
    begin(&mut cluster, (A, 0), 0..4, Standing::Ready);
    begin(&mut cluster, (B, 0), 4..9, Standing::Ready);
    cluster.replica(5).submit(Command::NextSet(next.clone()).entry()).unwrap();
    cluster.start(GATEWAY);
    cluster.run(5_000);
    assert!(cluster.load(200, |_, _| {}) <= 160);
    assert_eq!(cluster.replica(0).sets().handover(next.id).unwrap().header.draft.links.len(), 1);
}

#[test]
fn two_openings_are_rivals_and_leave_the_other_ledger_working() {
    let mut cluster = Cluster::unopened(0..4, 4..8);
    hand_over(&cluster, B, 8..12, 8..12);
    // Each half of A sees one of them.
    cluster.severed.extend((0..2).flat_map(|a| (8..12).map(move |b| (a, b))));
    cluster.severed.extend((2..4).chain(8..12).flat_map(|a| (4..8).map(move |b| (a, b))));
    begin(&mut cluster, (B, 0), 4..8, Standing::Ready);
    begin(&mut cluster, (B, 1), 8..12, Standing::Ready);
    cluster.run(200);
    assert_eq!([0, 2].map(|index| cluster.replica(index).sets().latest(B).id.epoch), [0, 1]);
    (4..12).for_each(|index| cluster.kill(index));
    begin(&mut cluster, (A, 0), 0..4, Standing::Ready);
    cluster.run(10_000);
    assert!((0..4).all(|index| cluster.notes.contains(&(index, Note::RivalSets(B)))), "{:?}", cluster.notes);
    assert!(works(&mut cluster, 0, A) && works(&mut cluster, 3, A));
}

#[test]
fn a_lost_disk_rejoins_and_a_restart_of_all_trusts_the_logs() {
    let mut cluster = opened();
    cluster.start(GATEWAY);
    cluster.load(200, |_, _| {});
    cluster.disks[1] = new_disk();
    cluster.start(1);
    begin(&mut cluster, (A, 0), 1..2, Standing::Lost);
    assert_eq!(cluster.replica(1).status().ledgers[0].standing, Some(Standing::Lost));
    cluster.run(5_000);
    assert!(cluster.notes.contains(&(1, Note::Rejoined(A))));

    cluster.load(200, |_, _| {});
    (0..8).for_each(|index| cluster.start(index));
    begin(&mut cluster, (A, 0), 0..4, Standing::Ready);
    assert!(!is_ready(&mut cluster, 0), "a log with votes is no new one, whatever the driver says");
    cluster.run(8_000);
    assert!(cluster.load(200, |_, _| {}) <= 160);
}

#[test]
fn an_opening_is_still_taken_where_only_a_later_handover_has_survived() {
    let mut cluster = opened();
    cluster.start(GATEWAY);
    cluster.load(100, |_, _| {});
    let next = hand_over(&cluster, B, 5..9, 0..GATEWAY + 1);
    cluster.replica(5).submit(Command::NextSet(next.clone()).entry()).unwrap();
    cluster.run(1_000);
    let whole = cluster.replica(0).sets().clone();
    let mut rest = Sets::new(cluster.network.clone(), whole.partition());
    rest.skip_to(&[whole.step(next.id).unwrap()]);
    assert_eq!(rest.adopt(whole.opening(B).unwrap()), Ok(true));
    assert_eq!((rest.first(B), rest.latest(B)), (whole.first(B), &next));
}

#[test]
fn sides_without_a_block_go_on_after_a_restart_of_all() {
    let mut cluster = opened();
    cluster.run(200);
    (0..8).for_each(|index| cluster.start(index));
    begin(&mut cluster, (A, 0), 0..4, Standing::Starting);
    begin(&mut cluster, (B, 0), 4..8, Standing::Starting);
    cluster.start(GATEWAY);
    cluster.run(8_000);
    assert!(cluster.load(200, |_, _| {}) <= 160);
}

#[test]
fn a_validator_of_both_ledgers_votes_for_one_only_on_its_own_base_chains_word() {
    let mut cluster = Cluster::unopened(0..4, 3..7);
    begin(&mut cluster, (A, 0), 0..4, Standing::Ready);
    begin(&mut cluster, (B, 0), 4..7, Standing::Ready);
    cluster.run(100);
    let standings = cluster.replica(3).status().ledgers.into_iter().map(|ledger| ledger.standing);
    assert_eq!(Vec::from_iter(standings), [Some(Standing::Ready), Some(Standing::Lost)]);
}

#[test]
fn an_opening_is_signed_despite_a_bad_share_and_lost_messages() {
    let mut cluster = opened();
    cluster.losing = Some(|_, _| true);
    cluster.run(300);
    cluster.losing = None;
    cluster.tampering = Some((0, |message, _| {
        if let Message::OpeningVote(vote) = message {
            vote.share.0[0] ^= 1;
        }
        std::time::Duration::ZERO
    }));
    cluster.start(GATEWAY);
    cluster.run(6_000);
    assert!(!cluster.replica(4).sets().opening(A).unwrap().is_unsigned_opening());
    assert!(cluster.load(200, |_, _| {}) <= 160);
}

#[test]
fn a_gateway_that_follows_no_base_chain_learns_its_later_handovers_from_either_ledger() {
    for dark in [0..0, 4..8] {
        let mut cluster = opened();
        cluster.load(100, |_, _| {});
        let next = hand_over(&cluster, B, 4..8, 0..8);
        cluster.losing = Some(|_, message| matches!(message, Message::FetchLineage(_)));
        cluster.submit(Command::NextSet(next.clone()));
        cluster.run(2_000);
        assert_eq!(*cluster.replica(GATEWAY).sets().latest(B), next);
        dark.for_each(|index| cluster.kill(index));
        cluster.losing = None;
        cluster.run(10_000);
        assert_eq!(cluster.lineages[GATEWAY].latest(&cluster.network, B), next);
    }
}

#[test]
fn a_gateway_whose_checkpoint_is_later_than_an_opening_follows_the_hashes_back_to_it() {
    let mut cluster = Cluster::unopened(0..4, 4..8);
    let first = hand_over(&cluster, B, 4..8, 0..8);
    begin(&mut cluster, (A, 0), 0..4, Standing::Ready);
    begin(&mut cluster, (B, 1), 4..8, Standing::Ready);
    cluster.run(2_000);
    (0..300).for_each(|_| _ = hand_over(&cluster, B, 4..8, 0..8));
    let (network, base) = (cluster.network.clone(), cluster.lineages[4].of(&cluster.network, B));
    let late = Lineages::with_store(Arc::new(MemoryHandovers::default()), base.tail(1));

    let (next, _) = late.next_toward(&network, first.id).unwrap();
    let forged = Step { before: Hash::ZERO, ..base.step(next).unwrap() };
    assert!(!late.recall(&network, first.id, &[forged, base.step(first.id).unwrap()]));

    (cluster.lineages[GATEWAY], cluster.disks[GATEWAY]) = (late, new_disk());
    cluster.start(GATEWAY);
    cluster.run(2_000);
    assert_eq!(*cluster.replica(GATEWAY).sets().first(B), first);
}
