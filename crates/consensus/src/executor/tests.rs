use std::time::Duration;

use chimera_types::Statement;

use super::*;
use crate::Message;
use crate::facts::facts;
use crate::testing::{Forest, Modules, Stub, Withholder, one_b, peer, verified};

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

#[test]
fn a_proposal_without_outcomes_is_blamed_on_its_sender_however_old_the_clock_makes_it() {
    let (mut modules, [Whole { block, .. }, _]) = behind(Kind::TwoA);
    let (routes, patience) = (facts!(modules).routes(), Duration::ZERO);
    let Modules { mempool, cx, outbox, app, chain, quota, .. } = &mut modules;
    let around =
        &mut crate::mempool::Surroundings { cx, outbox, app: &mut **app, tree: chain.tree(), quota, routes, patience };
    let entry = mempool.submit(around, Stub::batch(1, 0, 100, 0), Vec::new()).unwrap();
    (modules.app.withholder, modules.cx.mirrors) = (Some(Withholder(entry)), true);
    modules.cx.now.wall_ms = block.header.draft.time_ms + 4_500;

    let extract = Block { header: block.header.clone(), entries: vec![Entry::Extract(Default::default())] };
    let fetched = Whole::check(&modules.cx, extract.into(), Some(peer(1))).unwrap();
    let proposed = Whole { is_proposed: true, ..fetched.clone() };
    let mut execute = |whole| modules.executor.execute(&mut surroundings!(modules), whole, false);
    assert_eq!(execute(proposed), Err(Failure::BadExtract(peer(1), WITHHELD.into())));
    assert_eq!(execute(fetched), Ok(()));
}

#[test]
fn a_follower_drops_no_records_on_a_leaders_word_and_need_not_fetch_the_block_again() {
    let (_, [Whole { block, hash, .. }, _]) = behind(Kind::TwoA);
    let (mut modules, []) = Modules::with_blocks(0);
    (modules.app.withholder, modules.cx.mirrors) = (Some(Withholder(Hash::ZERO)), true);
    let extract = Block { header: block.header.clone(), entries: vec![Entry::Extract(Withholder::PRUNING.into())] };
    let whole = Whole::check(&modules.cx, extract.into(), Some(peer(1))).unwrap();
    modules.executor.receive(modules.chain.tree(), whole);
    modules.offers.accept(one_b(1, hash), false);
    for _ in 0..20 {
        assert_eq!(modules.executor.reach(&mut surroundings!(modules), hash), Ok(()));
        modules.executor.fetch_wanted(&mut surroundings!(modules), &mut modules.detector, &modules.overlay);
        modules.cx.now.monotonic += Duration::from_millis(20);
    }
    assert!(!modules.chain.tree().contains(&hash) && modules.outbox.take_messages().is_empty());
    modules.chain.keep_waiting(verified(Statement { kind: Kind::TwoA, ..one_b(1, hash) }, 0..8));
    assert_eq!(modules.executor.reach(&mut surroundings!(modules), hash), Ok(()));
    assert!(modules.chain.tree().contains(&hash));
}

#[test]
fn rival_blocks_that_drop_records_are_each_tried_once_until_a_quorum_comes() {
    let (mut forest, (mut modules, [])) = (Forest::new(), Modules::with_blocks(0));
    (modules.app.withholder, modules.cx.mirrors) = (Some(Withholder(Hash::ZERO)), true);
    let rivals = [0, 1].map(|time_ms| forest.joint(forest.root(), time_ms));
    for hash in rivals {
        let header = forest.node(hash).block.header.clone();
        let extract = Block { header, entries: vec![Entry::Extract(Withholder::PRUNING.into())] };
        let whole = Whole::check(&modules.cx, extract.into(), Some(peer(1))).unwrap();
        modules.executor.receive(modules.chain.tree(), whole);
        modules.offers.accept(one_b(1, hash), false);
        assert_eq!(modules.executor.reach(&mut surroundings!(modules), hash), Ok(()));
    }
    // Another try would fail now.
    modules.app.withholder = None;
    assert_eq!(modules.executor.wanted(&surroundings!(modules)).len(), 2);
    assert_eq!(rivals.map(|hash| modules.executor.reach(&mut surroundings!(modules), hash)), [Ok(()), Ok(())]);
}
