use chimera_types::Hash;

use super::*;
use crate::testing::{Forest, Modules};
use crate::{Note, Output};

#[test]
fn a_block_that_was_logged_before_its_parent_is_replayed_after_it() {
    let (mut forest, (mut modules, [])) = (Forest::new(), Modules::with_blocks(0));
    let first = forest.joint(forest.root(), 0);
    let second = forest.joint(first, 0);
    let [late, early] = [second, first].map(|hash| modules.storage.log_block(&hash, &forest.node(hash).block));
    let (storage, tree) = (&mut modules.storage, modules.chain.tree());
    assert!(matches!(storage.read_back(tree, late, &mut Refused::new()), Ok(None)));
    assert_eq!(storage.stranded().holes().collect::<Vec<_>>(), [(1, first)]);
    assert!(matches!(storage.read_back(tree, early, &mut Refused::new()), Ok(Some(Replayed::Block(..)))));
    assert_eq!(storage.log_block(&first, &forest.node(first).block), early, "it is not logged twice");
    assert_eq!(storage.next_unstranded(), Some(late));
}

#[test]
fn a_damaged_block_that_memory_has_is_logged_again_and_the_repair_is_reported() {
    let (mut modules, [block]) = Modules::with_blocks(0);
    let record = Record::Block(modules.chain.tree().get(&block).unwrap().block.clone());
    let position = modules.storage.log(record.clone());
    modules.storage.disk_mut().lose_record(position);
    modules.with_storage(Storage::look_for_damage);
    assert_eq!(modules.storage.repairs().gaps, 1);
    let moved_to = modules.chain.tree().get(&block).unwrap().position;
    assert!(moved_to > position && Record::read(modules.storage.disk_mut(), moved_to) == Some(record));

    modules.outbox.take();
    modules.with_storage(Storage::advance_repair);
    assert_eq!(modules.storage.repairs(), Repairs::default());
    assert!(matches!(modules.outbox.take()[0], Output::Noted(Note::Repaired)));
}

#[test]
fn a_fetch_is_answered_with_the_named_blocks_ancestors_above_the_height() {
    let (mut modules, [_, second, third]) = Modules::with_blocks(0);
    let mut heights = |above, block| {
        let answer = modules.storage.answer_fetch(&modules.cx, modules.chain.tree(), above, Some(block));
        let Message::Blocks { blocks, .. } = answer else { panic!("{answer:?}") };
        blocks.iter().map(|block| block.header.draft.height).collect::<Vec<_>>()
    };
    assert_eq!([heights(1, third), heights(0, second), heights(0, Hash::ZERO)], [vec![3, 2], vec![2, 1], vec![]]);
}
