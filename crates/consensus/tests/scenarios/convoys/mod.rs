//! The convoy engine, with real replicas. Four trips between regions take 160 ms.

mod bystanders;
mod captains;
mod flooding;
mod imports;
mod newcomers;
mod offenders;
mod sea;
mod stalls;
mod storms;

use std::collections::BTreeSet;

use chimera_consensus::convoy::Signal;
use chimera_consensus::{Message, Replica, Standing};
use chimera_types::{Mac, PartitionId};
use sea::*;

use crate::cluster::set;
use crate::fakes::Command;

/// The usual wait, with a beat at each end.
const PROMPT_MS: u128 = 225;

fn all(_: PartitionId) -> bool {
    true
}

fn is_lent_everywhere(sea: &mut Sea) -> bool {
    sea.partitions.clone().into_iter().all(|id| sea.replica(GATEWAY, id).is_lent())
}

/// Runs a load through a fault, and then asserts that bundles are prompt again. Returns the longest wait before that.
#[track_caller]
fn through(sea: &mut Sea, ms: u64, fault: impl FnOnce(&mut Sea)) -> u128 {
    let before = sea.now;
    sea.load(300, 2);
    fault(sea);
    sea.load(ms, 2);
    let after = sea.now;
    sea.load(500, 2);
    sea.run(3_000);
    assert!(sea.longest(after, all) <= PROMPT_MS, "{:?}\n{:?}", sea.waits(after, all), sea.notes);
    sea.longest(before, all)
}

#[test]
fn a_validator_signs_and_sends_for_each_list_and_not_for_each_block() {
    let mut sea = Sea::new(Some(BEAT));
    let since = sea.now;
    (sea.counts, sea.traffic) = Default::default();
    sea.meddler = Some(Box::new(|_, _, packet| {
        assert!(!matches!(packet, Packet::Message(id, Message::Heartbeat(_)) if id.is_opened()));
        true
    }));
    sea.load(2_000, 10);
    sea.run(2_000);
    assert!(sea.longest(since, all) <= PROMPT_MS && sea.notes.is_empty(), "{:?}", sea.notes);
    assert!(["proposal", "vote", "quorum", "lacks"].iter().all(|name| !sea.traffic.contains_key(name)));
    // Each ledger anchors its partitions with all later ones. A beat has two votes on each list, and tips have one.
    let seats: usize = (0..5).flat_map(|anchor| &LEDGERS[anchor..]).map(|members| members.len()).sum();
    let rounds = 2 * (2_000 / BEAT.as_millis() as u64 + 2) + 5;
    let Counts { blocks, shares, messages, .. } = sea.counts;
    assert!(
        blocks > 1_900 && shares <= rounds * seats as u64 && messages <= 4 * rounds * seats as u64,
        "{:?}",
        sea.counts
    );
}

#[test]
fn a_captain_stays_dormant_while_a_batch_waits_for_its_beat() {
    let mut sea = Sea::new(Some(4 * BEAT));
    let id = sea.partitions[0];
    sea.submit(id, Command::Bundle(1 << 40));
    sea.run(5_000);
    let (since, (captain, _)) = (sea.now, sea.leader(id));
    sea.submit(id, Command::Bundle(2 << 40));
    let mut has_waited = false;
    for _ in 0..500 {
        sea.run(1);
        has_waited |= sea.replica(captain, id).awaits_beat();
        assert!(sea.replica(captain, id).is_dormant());
    }
    assert!(has_waited && sea.longest(since, all) < 500);
}

#[test]
fn validators_verify_every_decision_by_the_next_list_of_tips_and_then_rest() {
    let mut sea = Sea::new(Some(BEAT));
    sea.load(500, 2);
    sea.run(1_300);
    for id in sea.partitions.clone() {
        let (ledger, decided) = (sea.network.ledgers_of(id)[0], sea.replica(GATEWAY, id).status().committed);
        for &index in LEDGERS[usize::from(ledger)] {
            assert!(sea.replica(index, id).decided(ledger).0 == decided && sea.replica(index, id).is_dormant());
        }
    }
}

#[test]
fn a_captain_is_replaced_by_one_election_although_its_last_convoys_reached_only_some() {
    let mut sea = Sea::new(Some(BEAT));
    let (captain, _) = sea.leader(partition(&[0, 1]));
    let longest = through(&mut sea, 3_000, |sea| {
        sea.meddler = Some(Box::new(move |from, to, packet| {
            from != captain || to % 3 != captain % 3 || !matches!(packet, Packet::Signal(Signal::Slice(_)))
        }));
        sea.load(100, 2);
        sea.kill(captain);
    });
    assert!(longest < 2_000 && sea.timed_out().is_empty(), "{longest} {:?}", sea.notes);
    assert_ne!(sea.leader(partition(&[0, 1])).0, captain);
}

#[test]
fn a_dark_ledger_holds_up_others_only_for_a_moment_and_its_partitions_come_back() {
    let mut sea = Sea::new(Some(BEAT));
    let (network, is_dark) = (sea.network.clone(), |index| LEDGERS[5].contains(&index));
    let (is_apart, before) = (|id| !network.ledgers_of(id).contains(&5), sea.now);
    sea.meddler = Some(Box::new(move |from, to, _| is_dark(from) == is_dark(to)));
    sea.load(500, 2);
    let noticed = sea.now;
    let (own, decided) = (partition(&[0, 5]), sea.replica(0, partition(&[0, 5])).decided(0).0);
    sea.replica(0, own).submit(Command::Own(0, 1).entry()).unwrap();
    sea.load(2_000, 2);
    sea.run(4_000);
    let longest = [before, noticed].map(|since| sea.longest(since, is_apart));
    assert!(longest[0] < 600 && longest[1] <= PROMPT_MS, "{longest:?}");
    assert!(!sea.timed_out().into_iter().any(is_apart) && sea.replica(0, own).decided(0).0 > decided);

    sea.meddler = None;
    sea.run(10_000);
    assert!(sea.longest(before, all) < u128::MAX && is_lent_everywhere(&mut sea));
    assert!(through(&mut sea, 0, |_| {}) <= PROMPT_MS);
}

#[test]
fn ledgers_that_were_all_late_a_while_ago_share_their_convoys_again() {
    let mut sea = Sea::new(Some(BEAT));
    let shares = |sea: &mut Sea| {
        sea.counts = Default::default();
        sea.load(1_000, 10);
        sea.counts.shares
    };
    let usual = shares(&mut sea);
    for _ in 0..3 {
        sea.meddler = Some(Box::new(|_, _, packet| !matches!(packet, Packet::Signal(Signal::Shares { .. }))));
        sea.load(100, 10);
        sea.meddler = None;
        sea.load(2_400, 10);
    }
    let after = shares(&mut sea);
    assert!(after < 2 * usual, "{usual} {after}");
}

#[test]
fn blocks_that_share_a_convoy_with_a_dark_ledgers_are_listed_again() {
    let mut sea = Sea::new(Some(BEAT));
    let (network, since) = (sea.network.clone(), sea.now);
    sea.meddler = Some(Box::new(|from, _, _| !LEDGERS[5].contains(&from)));
    sea.load(10, sea.partitions.len());
    sea.run(1_000);
    let longest = sea.longest(since, |id| !network.ledgers_of(id).contains(&5));
    assert!((PROMPT_MS..600).contains(&longest), "{longest}");
}

#[test]
fn a_partition_whose_leaves_nobody_can_cast_holds_up_no_other() {
    let mut sea = Sea::new(Some(BEAT));
    let (spoiled, before) = (partition(&[0, 1]), sea.now);
    for &index in &LEDGERS[1][1..4] {
        sea.replica(index, spoiled).app_mut().flaw = Some(crate::fakes::Flaw::InResults);
    }
    sea.load(500, 2);
    let noticed = sea.now;
    sea.load(1_000, 2);
    sea.run(1_000);
    let is_other = |id| id != spoiled;
    assert!(sea.longest(before, is_other) < 600 && sea.longest(noticed, is_other) <= PROMPT_MS);
    assert!(sea.timed_out().into_iter().all(|id| id == spoiled));
}

#[test]
fn an_aggregator_that_passes_nothing_on_is_replaced() {
    let mut sea = Sea::new(Some(BEAT));
    let (captain, _) = sea.leader(partition(&[0, 1]));
    let mut mute = None;
    through(&mut sea, 2_000, |sea| {
        sea.meddler = Some(Box::new(move |from, _, packet| match packet {
            Packet::Signal(Signal::Slice(slice))
                if from != captain && slice.head.id.captain == slice.head.aggregators[0] =>
            {
                slice.head.anchor.ledger != 0 || from % 3 != GATEWAY % 3 || *mute.get_or_insert(from) != from
            }
            _ => true,
        }));
    });
    assert_eq!(sea.timed_out(), BTreeSet::new());
}

#[test]
fn a_voter_whose_shares_and_codes_are_false_spoils_no_certificate() {
    let mut sea = Sea::new(Some(BEAT));
    let longest = through(&mut sea, 1_500, |sea| {
        sea.meddler = Some(Box::new(|from, _, packet| {
            if let (4, Packet::Signal(Signal::Shares { shares, .. })) = (from, packet) {
                shares
                    .iter_mut()
                    .for_each(|it| (it.share.0[0], it.macs) = (!it.share.0[0], vec![Mac(1); it.macs.len()]));
            }
            true
        }));
    });
    assert!(longest < 600 && sea.traffic.contains_key("spoiled") && sea.timed_out().is_empty(), "{longest}");
}

/// A ledger never gets the block, and every aggregator claims that it has voted.
#[test]
fn no_validator_locks_on_a_polka_whose_signers_did_not_vote() {
    let mut sea = Sea::new(Some(BEAT));
    let (id, mut before) = (partition(&[0, 5]), None);
    sea.meddler = Some(Box::new(move |_, to, packet| match packet {
        Packet::Signal(Signal::Slice(_)) => !LEDGERS[5].contains(&to),
        Packet::Signal(Signal::Sums { sums, .. }) => {
            let (mut sum, mac) = before.get_or_insert(sums[0].clone()).clone();
            (sum.set.ledger, sum.signers.0) = (5, vec![0b1111]);
            sums.push((sum, mac));
            true
        }
        _ => true,
    }));
    sea.submit(id, Command::Bundle(1));
    sea.run(1_000);
    assert!(sea.traffic["spoiled"] > 0);
}

#[test]
fn a_partition_that_its_captain_starves_elects_a_leader_of_its_own() {
    let mut sea = Sea::new(Some(BEAT));
    let (starved, since) = (partition(&[0, 4]), sea.now);
    let (captain, _) = sea.leader(starved);
    sea.meddler = Some(Box::new(move |_, to, packet| {
        to != captain
            || !matches!(packet, Packet::Message(id, Message::Submit(_) | Message::Complain(_)) if *id == starved)
    }));
    sea.load(300, 2);
    sea.run(8_000);
    assert!(sea.longest(since, all) < 5_000 && sea.longest(since, |id| id != starved) <= PROMPT_MS);
    assert_eq!(sea.timed_out(), [starved].into());
}

#[test]
fn validators_rejoin_by_convoys_after_a_restart_and_a_lost_disk() {
    let mut sea = Sea::new(Some(BEAT));
    let (captain, _) = sea.leader(partition(&[0, 1]));
    let restarted = LEDGERS[0][..4].iter().copied().find(|&index| index != captain).unwrap();
    through(&mut sea, 7_000, |sea| {
        sea.disks.iter_mut().filter(|((index, _), _)| *index == 22).for_each(|(_, disk)| *disk = Default::default());
        for index in [restarted, 22] {
            sea.kill(index);
            sea.restart(index);
        }
    });
    for (index, id) in [(restarted, partition(&[0, 1])), (22, partition(&[0, 5])), (22, partition(&[4, 5]))] {
        let standings = sea.replica(index, id).status().ledgers.into_iter().filter_map(|ledger| ledger.standing);
        assert_eq!(Vec::from_iter(standings), [Standing::Ready]);
    }
    assert_eq!(sea.timed_out(), BTreeSet::new());
}

#[test]
fn every_partition_goes_on_after_all_validators_have_restarted() {
    let mut sea = Sea::new(Some(BEAT));
    let since = sea.now;
    sea.load(300, 2);
    (0..GATEWAY).for_each(|index| sea.kill(index));
    (0..GATEWAY).for_each(|index| sea.restart(index));
    sea.run(20_000);
    assert!(sea.longest(since, all) < 15_000, "{:?} {:?}", sea.waits(since, all), sea.notes);
    assert!(is_lent_everywhere(&mut sea));
    assert!(through(&mut sea, 0, |_| {}) < 2 * PROMPT_MS);
}

#[test]
fn a_restart_of_all_validators_needs_no_election_in_a_shared_partition() {
    // Some have voted on blocks whose decision they never verified, unless the last list of tips has come.
    for rest_ms in [3_000, 150, 0] {
        let mut sea = Sea::new(Some(BEAT));
        let since = sea.now;
        sea.load(300, 2);
        sea.run(rest_ms);
        (0..GATEWAY).for_each(|index| sea.kill(index));
        (0..GATEWAY).for_each(|index| sea.restart(index));
        sea.load(300, 2);
        sea.run(10_000);
        assert_eq!(sea.timed_out(), BTreeSet::new(), "{rest_ms}: {:?}", sea.notes);
        assert!(sea.longest(since, all) < 3_000, "{rest_ms}: {:?}", sea.waits(since, all));
    }
}

#[test]
fn a_partition_whose_validators_all_restart_before_its_first_block_gets_that_unasked() {
    let mut sea = Sea::launched(Some(BEAT), TWIN);
    // No captain builds without reports.
    sea.meddler = Some(Box::new(|_, _, packet| !matches!(packet, Packet::Signal(Signal::Report { .. }))));
    sea.run(400);
    let id = partition(&[0, 1]);
    let mut members = LEDGERS[0].iter().chain(LEDGERS[1]).copied();
    let waits =
        |it: &mut Replica<_, _>| it.status().committed == 0 && [0, 1].map(|l| it.sets().has_begun(l)) == [true; 2];
    assert!(members.clone().all(|index| waits(sea.replica(index, id))));
    (0..=GATEWAY).for_each(|index| sea.kill(index));
    sea.meddler = None;
    sea.run(100);
    (0..GATEWAY).for_each(|index| sea.restart(index));
    sea.run(10_000);
    assert!(members.all(|index| sea.replica(index, id).status().committed > 0));
    assert_eq!(sea.timed_out(), BTreeSet::new());
}

#[test]
fn a_partner_and_the_anchor_hand_over_in_a_lent_ballot() {
    let mut sea = Sea::new(Some(BEAT));
    let id = partition(&[0, 1]);
    through(&mut sea, 2_500, |sea| {
        sea.submit(id, Command::NextSet(set(1, 1, LEDGERS[1][..4].iter().copied())));
        sea.load(500, 2);
        sea.submit(id, Command::NextSet(set(0, 1, LEDGERS[0][1..].iter().copied())));
    });
    assert_eq!(Vec::from_iter(sea.replica(GATEWAY, id).sets().latest_ids().iter().map(|set| set.epoch)), [1, 1]);
    assert_eq!(sea.timed_out(), BTreeSet::new());
}

#[test]
fn a_captain_ends_a_hold_that_is_due_and_has_snapshots_certified() {
    let mut sea = Sea::new(Some(BEAT));
    let (id, due_ms) = (partition(&[4, 5]), sea.clock().wall_ms + 500);
    let height = sea.replica(GATEWAY, id).status().committed;
    for &index in LEDGERS[4].iter().chain(LEDGERS[5]) {
        let app = sea.replica(index, id).app_mut();
        (app.due_ms, app.snapshot_every) = (Some(due_ms), height + 1);
    }
    sea.run(4_000);
    assert!(sea.replica(GATEWAY, id).status().committed > height && sea.traffic["quorum"] > 0);
    assert!(sea.replica(17, id).app().due_ms.is_none() && sea.timed_out().is_empty());
}

#[test]
fn every_bundle_commits_although_one_signal_in_twenty_is_lost() {
    let mut sea = Sea::new(Some(BEAT));
    let (since, mut count) = (sea.now, 0u64);
    sea.meddler = Some(Box::new(move |from, to, packet| {
        count += 1;
        from == to || !matches!(packet, Packet::Signal(_)) || chimera_types::Hash::of("loss", &count).0[0] >= 13
    }));
    sea.load(3_000, 2);
    sea.run(8_000);
    let waits = sea.waits(since, all);
    assert!(waits[waits.len() / 2] < 500 && waits[waits.len() - 1] < 5_000, "{waits:?}");
}
