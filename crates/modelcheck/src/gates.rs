//! Finds out, by trying, which quorums a real replica must have seen before it sends a 1b for a proposal.
//!
//! The replica is new for each try, so its own votes play no part. What remains are its rules about verdicts, merges,
//! handovers and openings.

use std::sync::Arc;
use std::time::Duration;

use chimera_consensus::{Message, Now, Output, Proposal, Route, fakes};
use chimera_types::{Hash, Secret, SetId, Signature, Statement};

use crate::facts::{self, Facts, holds};
use crate::stand_ins;
use crate::world::{Exhibit, World};

/// The most quorums that one try shows to the replica, and that one certificate holds.
const EXHIBITS_MAX: usize = 3;
/// A replica has asked for a missing block by then, and given up on no leader.
const FETCH_DELAY: Duration = Duration::from_millis(30);

/// The least sets of facts whose exhibits pass a test.
pub fn sufficient(exhibits: &[Exhibit], mut passes: impl FnMut(&[&Exhibit]) -> bool) -> Vec<Facts> {
    let mut found: Vec<Facts> = Vec::new();
    let mut choices: Vec<Vec<usize>> = vec![Vec::new()];
    while !choices.is_empty() {
        for choice in std::mem::take(&mut choices) {
            let shown: Vec<_> = choice.iter().map(|&index| &exhibits[index]).collect();
            let facts = shown.iter().fold(0, |facts, exhibit| facts | exhibit.facts);
            if found.iter().any(|&enough| holds(enough, facts)) {
                continue;
            }
            if passes(&shown) {
                found.push(facts);
            } else if choice.len() < EXHIBITS_MAX {
                let next = choice.last().map_or(0, |last| last + 1);
                choices.extend((next..exhibits.len()).map(|index| [choice.as_slice(), &[index]].concat()));
            }
        }
    }
    facts::minimal(found)
}

/// The least sets of facts on which this validator endorses the proposal.
pub fn gate(world: &World, exhibits: &[Exhibit], secret: &Secret, one_b: &Statement) -> Vec<Facts> {
    let timeout_certificate = Message::Quorum(world.timeout_certificate(&one_b.ballot));
    let ancestry = ancestry(world, one_b.block);
    let mut all: Vec<Hash> = world.nodes.iter().map(|node| node.hash).collect();
    all.sort_by_key(|hash| *hash != one_b.block);
    let least: Vec<Hash> = all.iter().copied().filter(|hash| ancestry.contains(hash)).collect();
    // Other blocks can help, by carrying a decision, or hinder, by showing a conflict.
    // Ancestors that are proposed get a vote first, which bars a merge. Those that are fetched get none.
    let fetched: Vec<_> = least.iter().filter_map(|hash| world.node(hash)).map(|node| node.block.clone()).collect();
    let deliveries = [vec![one_b.block], least, all].map(|blocks| proposals(world, one_b, &blocks));

    // It would take its own signature on an exhibit for proof that its log is old.
    let secret = &secret.with_vote_key_of(&stand_ins::secret("nobody"));
    let endorses = |shown: &[&Exhibit], openings: &[SetId], blocks: &[Message]| {
        let mut replica = world.replica(secret, openings);
        let handovers = Message::Handovers(shown.iter().filter_map(|e| world.handover(&e.quorum)).collect());
        let quorums = shown.iter().map(|exhibit| Message::Quorum(exhibit.quorum.clone()));
        for message in [handovers, timeout_certificate.clone()].into_iter().chain(blocks.iter().cloned()).chain(quorums)
        {
            replica.receive(secret.identity(), message, Now::default());
        }
        stand_ins::start_together(&mut replica, world.secrets.keys());
        let later = Now { monotonic: FETCH_DELAY, ..Now::default() };
        let mut outputs = fakes::turn(&mut replica, later);
        for output in &outputs {
            if let Output::Send { to, message: Message::Fetch { .. }, .. } = output {
                let blocks = Message::Blocks { blocks: fetched.clone(), quorums: Vec::new(), settled_to: 0 };
                replica.receive(to[0], blocks, later);
            }
        }
        outputs.extend(fakes::turn(&mut replica, later));
        let is_one_b = |message: &Message| matches!(message, Message::Vote(vote, _) if vote.statement == *one_b);
        outputs.iter().any(|output| matches!(output, Output::Send { message, .. } if is_one_b(message)))
    };
    // A replica that sees a quorum from a later ballot of these ledgers has left this one.
    let is_later = |exhibit: &&Exhibit| {
        let shown = &exhibit.quorum.statement.ballot;
        let concerned = one_b.ballot.ledgers().any(|ledger| facts::votes_of(ledger, exhibit.facts) != 0);
        concerned && (shown.term, shown.round) > (one_b.ballot.term, one_b.ballot.round)
    };
    let earlier: Vec<_> = exhibits.iter().filter(|exhibit| !is_later(exhibit)).cloned().collect();
    let choices = world.choices_of_openings();
    sufficient(&earlier, |shown| {
        choices.iter().any(|openings| deliveries.iter().any(|blocks| endorses(shown, openings, blocks)))
    })
}

fn ancestry(world: &World, block: Hash) -> Vec<Hash> {
    let links = world.node(&block).into_iter().flat_map(|node| &node.draft().links);
    links.flat_map(|link| ancestry(world, link.parent)).chain([block]).collect()
}

/// Each block as proposed by every validator, one of whom leads the ballot.
fn proposals(world: &World, one_b: &Statement, blocks: &[Hash]) -> Vec<Message> {
    let mut messages = Vec::new();
    for node in blocks.iter().filter_map(|hash| world.node(hash)) {
        for (&identity, secret) in &world.secrets {
            let mut proposal = Proposal {
                ballot: one_b.ballot.clone(),
                block: node.block.clone(),
                route: Route { aggregators: vec![identity], ..Route::default() },
                more: false,
                signature: Signature([0; 64]),
                quorums: Vec::new(),
            };
            proposal.sign(&world.network, secret);
            messages.push(Message::Proposal(Arc::new(proposal)));
        }
    }
    messages
}
