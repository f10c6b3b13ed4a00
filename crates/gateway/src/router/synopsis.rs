//! What a read of all partitions needs to know of one, so that it visits only those with something to say.
//!
//! A gateway keeps a *synopsis* of each partition on its route: which keys its parties have used there, and where their last
//! change is. It stands for a read only where that would find nothing, and only while nothing is unusual about the partition.
//! So every answer, refusal and wait still comes from a partition's own thread.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use chimera_ops::wire::Key;
use chimera_ops::{Bookmark, FeedCursor};
use chimera_types::{Height, LedgerId};

/// Stands for a key. Two that share one cost a needless visit, and no client can make them collide.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct KeyTag(u32);

impl KeyTag {
    pub fn of(key: &Key) -> KeyTag {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        KeyTag(HASHER.hash_one(key.encoded()) as u32)
    }
}

#[derive(Default)]
pub struct Synopsis {
    /// `None` while a read must visit the partition.
    pub height: Option<Height>,
    /// Where the feed of each party ends whose records are here. `None` stands for the account.
    pub ends: Vec<(Option<LedgerId>, FeedCursor)>,
    /// No record from this one on is of those parties, or may have been pruned.
    pub quiet_from: u64,
    pub pruned_ms: Option<u64>,
    pub keys: HashSet<KeyTag>,
}

/// What a read seeks in a partition.
#[derive(Clone, Copy)]
pub enum Sought {
    Key(KeyTag),
    ChangesFrom(FeedCursor),
}

/// All that a partition would have said, where it has none of that.
pub struct Blank {
    /// Every ledger has decided this height, and no other.
    pub height: Height,
    pub feed_end: FeedCursor,
    pub pruned_ms: Option<u64>,
}

impl Synopsis {
    pub fn has_backlog(&self, party: Option<LedgerId>, sought: Sought) -> bool {
        let is_before = matches!(sought, Sought::ChangesFrom(start) if start.changes.next < self.quiet_from);
        is_before && self.height.is_some() && self.ends.iter().any(|(of, _)| *of == party)
    }

    pub fn lacks(&self, party: Option<LedgerId>, sought: Sought) -> Option<Blank> {
        let (height, &(_, end)) = (self.height?, self.ends.iter().find(|(of, _)| *of == party)?);
        let lacks = match sought {
            Sought::Key(tag) => !self.keys.contains(&tag),
            Sought::ChangesFrom(FeedCursor::NOW) => true,
            Sought::ChangesFrom(FeedCursor::START) => self.quiet_from == 0 && end.moves.next == 0,
            Sought::ChangesFrom(start) => {
                let is_quiet = (self.quiet_from..=end.changes.next).contains(&start.changes.next);
                is_quiet && FeedCursor { changes: Bookmark { next: end.changes.next, ..start.changes }, ..start } == end
            }
        };
        lacks.then_some(Blank { height, feed_end: end, pruned_ms: self.pruned_ms })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stands_only_for_a_cursor_that_has_passed_the_last_change_in_this_very_history() {
        let cursor = |text: &str| text.parse::<FeedCursor>().unwrap();
        let ends = vec![(None, cursor("9.0.0.0.0.1"))];
        let mut synopsis = Synopsis { height: Some(4), ends, quiet_from: 5, ..Synopsis::default() };
        let lacks =
            |synopsis: &Synopsis, party, text| synopsis.lacks(party, Sought::ChangesFrom(cursor(text))).is_some();
        assert!(["5.0.0.0.0.1", "9.0.0.0.0.1"].iter().all(|text| lacks(&synopsis, None, text)));
        let others = ["4.0.0.0.0.1", "10.0.0.0.0.1", "9", "9.0.0.0.0.2", "9.0.0.0.1.1", "6.0.8.0.0.1", "9.1.0.0.0.1"];
        assert!(!others.iter().any(|text| lacks(&synopsis, None, text)));
        assert!(!lacks(&synopsis, Some(0), "9.0.0.0.0.1"));
        let has_backlog = |(party, start)| synopsis.has_backlog(party, Sought::ChangesFrom(start));
        let starts =
            [(None, FeedCursor::START), (None, cursor("5")), (None, FeedCursor::NOW), (Some(0), FeedCursor::START)];
        assert_eq!(starts.map(has_backlog), [true, false, false, false]);
        synopsis.height = None;
        assert!(!lacks(&synopsis, None, "9.0.0.0.0.1"));
    }
}
