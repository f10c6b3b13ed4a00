use std::time::Duration;

use chimera_types::Statement;

use super::*;
use crate::Message;
use crate::testing::{Forest, Modules, one_b, peer, verified};

/// A replica that has nothing, and two blocks of which a quorum of each ledger has cast this `kind` of vote on the second.
fn behind(kind: Kind) -> (Modules, [Whole; 2]) {
    let (mut forest, (mut modules, [])) = (Forest::new(), Modules::with_blocks(0));
    let first = forest.joint(forest.root(), 0);
    let second = forest.joint(first, 0);
    modules.chain.keep_waiting(verified(Statement { kind, ..one_b(2, second) }, 0..8));
    let whole = |hash| Whole::check(&modules.cx, forest.node(hash).block.clone(), Some(peer(1))).unwrap();
    let blocks = [first, second].map(whole);
    (modules, blocks)
}

#[test]
fn the_highest_missing_ancestor_of_a_wanted_block_is_fetched() {
    let (mut modules, [first, second]) = behind(Kind::OneB);
    modules.executor.receive(modules.chain.tree(), second.clone());
    assert_eq!(modules.executor.reach(&mut surroundings!(modules), second.hash), Ok(()));
    for _ in 0..2 {
        modules.executor.fetch_wanted(&mut surroundings!(modules), &mut modules.detector, &modules.overlay);
        modules.cx.now.monotonic += Duration::from_millis(20);
    }
    assert_eq!(modules.outbox.take_messages().pop().unwrap().1, Message::Fetch { above: 0, block: Some(first.hash) });
}

#[test]
fn a_block_that_fails_is_given_up_and_shows_the_state_wrong_only_if_every_ledger_has_decided_it() {
    for (kind, failure) in [(Kind::OneB, Failure::Refused), (Kind::TwoA, Failure::Diverged(1))] {
        let (mut modules, blocks) = behind(kind);
        let wanted = blocks[1].hash;
        blocks.into_iter().for_each(|whole| modules.executor.receive(modules.chain.tree(), whole));
        assert_eq!(modules.executor.wanted(&surroundings!(modules)), [(2, wanted)]);
        assert_eq!(modules.executor.reach(&mut surroundings!(modules), wanted), Err(failure));
        assert!(modules.executor.wanted(&surroundings!(modules)).is_empty());
    }
}
