use std::sync::Arc;

use chimera_types::{Hash, Kind, Signature, Statement};

use super::contacts::contacts;
use super::counting::counting;
use super::deciding::deciding;
use super::gossiping::gossiping;
use super::leading::leading;
use super::receiving::receiving;
use super::rejoining::rejoining;
use super::storing::storing;
use super::submitting::submitting;
use super::views::views;
use super::voting::sign;
use crate::acceptor::Chains;
use crate::durations::PROMPT_INTERVAL;
use crate::safety::voter::Cast;
use crate::testing::{A, B, Modules, Stub, context, handover_to, joint_ballot, one_b, peer, quorum, set};
use crate::{Message, Output, Proposal, Record, Route};

fn two_a(height: u64, block: Hash) -> Statement {
    Statement { kind: Kind::TwoA, ..one_b(height, block) }
}

/// The first term's leader, or else another validator.
fn validator(leads: bool) -> u8 {
    (0..8).find(|&index| (context(0).members.leader(&joint_ballot(0)) == peer(index)) == leads).unwrap()
}

#[test]
fn a_peer_is_prompted_at_a_limited_rate() {
    let (mut modules, []) = Modules::with_blocks(0);
    for expected in [1, 0, 1] {
        gossiping!(modules).prompt(peer(1));
        assert_eq!(modules.outbox.take_messages().len(), expected);
        modules.cx.now.monotonic += PROMPT_INTERVAL / 2;
    }
}

#[test]
fn a_broken_connection_ends_a_subscription() {
    let (mut modules, []) = Modules::with_blocks(0);
    contacts!(modules).on_follow(peer(12), true, false);
    assert!(modules.followers.is_subscriber(&peer(12)));
    contacts!(modules).on_broken(peer(12));
    assert!(!modules.followers.is_subscriber(&peer(12)));
}

#[test]
fn an_entry_goes_to_the_leader() {
    let ((mut modules, []), entry) = (Modules::with_blocks(validator(false)), Stub::batch(1, 0, 1, 0));
    assert_eq!(submitting!(modules).submit(entry.clone()).ok(), Some(entry.hash()));
    assert!(modules.outbox.take_messages().contains(&(peer(validator(true)), Message::Submit(entry))));
}

#[test]
fn an_own_vote_that_the_log_lacks_stops_the_voting_and_is_logged() {
    let (mut modules, [block]) = Modules::with_blocks(0);
    rejoining!(modules).on_unlogged_vote(&two_a(1, block));
    assert!(!modules.rejoin.is_ready(A));
    let [Record::Voter { votes, .. }] = &modules.records()[..] else { panic!("the votes aren't logged") };
    assert_eq!(votes.votes(A).lock.map(|lock| lock.block), Some(block));
}

#[test]
fn a_state_that_was_found_wrong_stops_the_voting() {
    let (mut modules, []) = Modules::with_blocks(0);
    storing!(modules).diverge(1, 0);
    assert!(modules.storage.snapshots().has_diverged() && !modules.rejoin.is_ready(A));
}

#[test]
fn a_handover_is_logged_once_and_changes_the_joint_ballot_of_every_ledger() {
    let ((mut modules, []), handover) = (Modules::with_blocks(1), handover_to(set(A, 1, 1..5)));
    let changed = [(); 2].map(|()| views!(modules).hand_over(peer(1), (*handover).clone()));
    assert_eq!(changed, [Some(vec![A, B]), None]);
    assert!(matches!(modules.records()[..], [Record::Handover(_)]));
}

#[test]
fn a_block_is_committed_only_once_every_ledger_has_decided_it() {
    let (mut modules, [block]) = Modules::with_blocks(9);
    for (voters, decided, is_committed) in [(0..4, [1, 0], false), (4..8, [1, 1], true)] {
        deciding!(modules).on_quorum(peer(1), quorum(two_a(1, block), voters));
        assert_eq!([A, B].map(|ledger| modules.chain.decided(ledger).0), decided);
        let outputs = modules.outbox.take();
        assert_eq!(outputs.iter().any(|output| matches!(output, Output::Committed { .. })), is_committed);
    }
}

#[test]
fn the_vote_that_completes_a_polka_locks_the_aggregator() {
    let (mut modules, [block]) = Modules::with_blocks(0);
    for voter in [1, 2, 3, 4, 5, 6] {
        assert_eq!(modules.voter.votes(A).lock, None);
        counting!(modules).on_vote(peer(voter), sign(&context(voter), Cast::unchecked(one_b(1, block))), Vec::new());
    }
    assert_eq!(modules.voter.votes(A).lock.map(|lock| lock.block), Some(block));
}

#[test]
fn only_a_proposal_that_its_leader_has_signed_is_taken() {
    let ((mut modules, [block]), leader) = (Modules::with_blocks(validator(false)), peer(validator(true)));
    let block = modules.chain.tree().get(&block).unwrap().block.clone();
    for is_leader in [false, true] {
        let (signer, route) = (context(validator(is_leader)), Route { aggregators: vec![leader], ..Route::default() });
        let (ballot, block, signature) = (joint_ballot(0), block.clone(), Signature([0; 64]));
        let mut proposal = Proposal { ballot, block, route, more: false, signature, quorums: Vec::new() };
        proposal.sign(&signer.config.network, &signer.config.secret);
        assert_eq!(receiving!(modules).on_proposal(leader, Arc::new(proposal)).is_some(), is_leader);
        assert_eq!(modules.offers.proposed(A).is_some(), is_leader);
    }
}

#[test]
fn a_new_leader_sends_heartbeats_and_proposes_nothing_before_a_quorum_has_reported() {
    let (mut modules, []) = Modules::with_blocks(validator(true));
    views!(modules).on_new_ballots(&[A, B]);
    modules.outbox.take();
    leading!(modules).lead();
    let sent = modules.outbox.take_messages();
    assert_eq!(sent.iter().filter(|(_, message)| matches!(message, Message::Heartbeat(_))).count(), 7);
    assert!(!sent.iter().any(|(_, message)| matches!(message, Message::Proposal(_))));
}
