//! Reads of several partitions: a booking by its key, a party's one feed, and `check`.
//!
//! Each is a task beside the HTTP handlers, which sends ordinary reads to the partitions and puts their answers together.
//! So consistency, tokens and privacy are judged where they always are. See journal/reads-without-partitions.md.

mod booking;
mod check;
mod feed;
mod records;
mod span;
mod stock;
mod unopened;

use std::sync::Arc;
use std::time::Duration;

use chimera_admission::{Client, Gate};
use chimera_ops::{OpError, Operation, Outcome, Request};

pub use self::check::judge;
use self::records::Records;
pub use self::span::{Answered, PART_WAIT_MAX, Span};
use crate::errors;
use crate::queries::READ_WORK;
use crate::reply::{Gathering, Outbox, Reply};
use crate::router::Router;

/// A read ends within this time of its client's hanging up.
const HANGUP_INTERVAL: Duration = Duration::from_secs(1);

/// The answer has up to so many `items`, and the request had so many `bytes`.
pub fn begin(
    request: Request,
    (items, bytes): (u32, u64),
    router: &Arc<Router>,
    (gate, client): (&Arc<Gate>, Client),
    reply: Reply,
) -> Result<(), OpError> {
    if reply.mailbox.is_congested() {
        return Err(errors::unread_answers());
    } else if gate.refuses(client) {
        return Err(errors::overloaded());
    }
    let span = Span::new(request, router.clone(), client, Gathering::new(&reply.mailbox))?;
    let parts = match span.request.op {
        Operation::ReadBooking(_) | Operation::Feed(_) => Records::count_for(&span)?,
        _ => span.cited().count(),
    };
    let mut permit = gate.enter(client, READ_WORK * (u64::from(items) + parts as u64), bytes);
    tokio::spawn(async move {
        let answer = async {
            match &span.request.op {
                Operation::ReadBooking(read) => booking::find(&span, read).await,
                Operation::Feed(feed) => feed::page(&span, feed, &mut permit).await,
                Operation::Check(check) => judge(&span, check).await,
                write => unopened::turn_away(&span, write.operator().expect("no other read spans partitions")).await,
            }
        };
        let hangup = async {
            while !reply.mailbox.is_closed() {
                tokio::time::sleep(HANGUP_INTERVAL).await;
            }
        };
        let outcome: Outcome = tokio::select! {
            answer = answer => answer.unwrap_or_else(|failure| *failure.0),
            () = hangup => return,
        };
        let (key, mut outbox) = (span.request.op.key().map(Into::into), Outbox::default());
        // The answer takes its parts' place among the unread ones.
        drop(span);
        outbox.post(reply, Outcome { key, ..outcome }.into());
        outbox.flush();
    });
    Ok(())
}
