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

use chimera_admission::{Client, Permit};
use chimera_ops::{OpError, Operation, Outcome, Request};

use self::span::Span;
use crate::budget::Holder;
use crate::errors;
use crate::reply::{Outbox, Reply};
use crate::router::Router;

/// A read ends within this time of its client's hanging up.
const HANGUP_INTERVAL: Duration = Duration::from_secs(1);

pub fn begin(
    request: Request,
    router: &Arc<Router>,
    (client, holder, mut permit): (Client, Arc<Holder>, Permit),
    reply: Reply,
) -> Result<(), OpError> {
    if reply.mailbox.is_congested() {
        return Err(errors::unread_answers());
    }
    let span = Span::new(request, router.clone(), client, holder)?;
    tokio::spawn(async move {
        let answer = async {
            match &span.request.op {
                Operation::ReadBooking(read) => booking::find(&span, read).await,
                Operation::Feed(feed) => feed::page(&span, feed, &mut permit).await,
                Operation::Check(check) => check::judge(&span, check).await,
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
        let mut outbox = Outbox::default();
        outbox.post(reply, Outcome { key: span.request.op.key().map(Into::into), ..outcome }.into());
        outbox.flush();
    });
    Ok(())
}
