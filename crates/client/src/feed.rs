//! Where a feed that is followed from `now` starts. `now` moves on, so each new attempt would skip the changes before it.

use chimera_ops::{Feed, Operation, Outcome, Request};

pub(crate) enum FeedStart {
    /// Any other operation.
    Given,
    /// A page that doesn't wait must first say where the feed ends.
    Sought,
    Found(String),
}

impl FeedStart {
    pub fn of(request: &Request) -> FeedStart {
        match &request.op {
            Operation::Feed(Feed { follow: true, cursor: Some(cursor), .. }) if cursor == Feed::NOW => {
                FeedStart::Sought
            }
            _ => FeedStart::Given,
        }
    }

    /// What is sent in place of the request, if anything.
    pub fn stand_in(&self, request: &Request) -> Option<Request> {
        let Operation::Feed(feed) = &request.op else { return None };
        let feed = match self {
            FeedStart::Given => return None,
            FeedStart::Sought => Feed { follow: false, ..feed.clone() },
            FeedStart::Found(cursor) => Feed { cursor: Some(cursor.clone()), ..feed.clone() },
        };
        Some(Request { op: Operation::Feed(feed), ..request.clone() })
    }

    /// Returns whether this answer only gave the start, so that the call goes on.
    pub fn learn(&mut self, answer: &Outcome) -> bool {
        let (FeedStart::Sought, Some(cursor)) = (&self, &answer.next) else { return false };
        *self = FeedStart::Found(cursor.clone());
        true
    }
}
