//! What a read of all partitions needs to know of one, so that it visits only those with something to say.
//!
//! A *synopsis* says where a party's last change in a partition is. It stands for a read only where that would find nothing,
//! and exists only while nothing is unusual about the partition. So every answer, refusal and wait still comes from a
//! partition's own thread.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::time::Instant;

use chimera_ops::wire::Key;
use chimera_ops::{Bookmark, FeedCursor};
use chimera_types::Height;

/// Stands for a key. Two that share one cost a needless visit, and no client can make them collide.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyTag(u32);

impl KeyTag {
    pub fn of(key: &Key) -> KeyTag {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        KeyTag(HASHER.hash_one(key.encoded()) as u32)
    }
}

#[derive(Clone, Copy, Default)]
pub struct Synopsis {
    pub blank: Blank,
    /// No record from this one on is of the gateway's parties, or may have been pruned.
    pub quiet_from: u64,
    /// Its quorums have answered a follower's last probe, and this is when the next is due.
    pub in_touch_until: Option<Instant>,
}

/// What a read seeks in a partition.
#[derive(Clone, Copy)]
pub enum Sought {
    Key(KeyTag),
    ChangesFrom(FeedCursor),
    /// The same for a follower, who must also learn at this time whether the quorums still answer.
    NewsFrom(FeedCursor, Instant),
}

/// All that a partition would have said, where it has none of that.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Blank {
    /// Every ledger has decided this height, and no other.
    pub height: Height,
    pub feed_end: FeedCursor,
    pub pruned_ms: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Finding {
    Blank(Blank),
    /// Nothing is unusual, and there are records that the feed has yet to pass.
    Backlog,
    /// Only a visit tells.
    Unknown,
}

impl Synopsis {
    pub(super) fn answer(&self, sought: Sought, may_have: impl FnOnce(KeyTag) -> bool) -> Finding {
        match sought {
            Sought::Key(tag) if !may_have(tag) => Finding::Blank(self.blank),
            Sought::ChangesFrom(start) if self.has_nothing_from(start) => Finding::Blank(self.blank),
            Sought::ChangesFrom(start) if start.changes.next < self.quiet_from => Finding::Backlog,
            Sought::NewsFrom(start, now) if Some(now) < self.in_touch_until && self.has_nothing_from(start) => {
                Finding::Blank(self.blank)
            }
            _ => Finding::Unknown,
        }
    }

    fn has_nothing_from(&self, start: FeedCursor) -> bool {
        let end = self.blank.feed_end;
        match start {
            FeedCursor::NOW => true,
            FeedCursor::START => self.quiet_from == 0 && end.moves.next == 0,
            _ => {
                let is_quiet = (self.quiet_from..=end.changes.next).contains(&start.changes.next);
                is_quiet && FeedCursor { changes: Bookmark { next: end.changes.next, ..start.changes }, ..start } == end
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn cursor(text: &str) -> FeedCursor {
        text.parse().unwrap()
    }

    fn synopsis() -> Synopsis {
        let blank = Blank { height: 4, feed_end: cursor("9.0.0.0.0.1"), pruned_ms: None };
        Synopsis { blank, quiet_from: 5, in_touch_until: None }
    }

    #[test]
    fn it_stands_only_for_a_cursor_that_has_passed_the_last_change_in_this_very_history() {
        let answer = |start| synopsis().answer(Sought::ChangesFrom(start), |_| true);
        let lacks = |text: &&str| answer(cursor(text)) == Finding::Blank(synopsis().blank);
        assert!(["5.0.0.0.0.1", "9.0.0.0.0.1"].iter().all(lacks));
        let others = ["4.0.0.0.0.1", "10.0.0.0.0.1", "9", "9.0.0.0.0.2", "9.0.0.0.1.1", "6.0.8.0.0.1", "9.1.0.0.0.1"];
        assert!(!others.iter().any(lacks));
        let starts = [FeedCursor::START, cursor("5"), FeedCursor::NOW];
        assert_eq!(starts.map(|start| answer(start) == Finding::Backlog), [true, false, false]);
    }

    #[test]
    fn it_stands_for_a_follower_only_between_an_answered_probe_and_the_next() {
        let (now, end) = (Instant::now(), synopsis().blank.feed_end);
        let stands = |(in_touch_until, start)| {
            Synopsis { in_touch_until, ..synopsis() }.answer(Sought::NewsFrom(start, now), |_| true) != Finding::Unknown
        };
        let later = Some(now + Duration::from_secs(1));
        let cases = [(later, end), (later, FeedCursor::START), (Some(now), end), (None, end)];
        assert_eq!(cases.map(stands), [true, false, false, false]);
    }
}
