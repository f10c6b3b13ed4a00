//! Finds a booking by its key alone. A key is unique only within a partition, so there may be several.

use chimera_ops::wire::Key;
use chimera_ops::{Booking, BookingState, Listed, Operation, Outcome, ReadBooking};

use super::records::{Parts, Records};
use super::span::{Answered, PART_WAIT_MAX, Span};
use crate::router::{KeyTag, Sought};

pub async fn find(span: &Span, read: &ReadBooking) -> Answered {
    let mut records = Records::new(span)?;
    let sought = Key::new(&read.booking).map(|key| Sought::Key(KeyTag::of(&key)));
    let part = (|_| Operation::ReadBooking(read.clone()), |_| sought);
    let Parts { answers: parts, blanks } = records.read_all(&part, (span.consistency(), PART_WAIT_MAX)).await?;
    let pruned = parts.iter().map(|(_, answer)| answer.pruned_ms).chain(blanks.iter().map(|(_, it)| it.pruned_ms));
    let pruned_ms = pruned.flatten().max();
    let account = read.account.as_ref().or(span.shared().authority.account.as_ref()).cloned().unwrap_or_default();
    let (mut found, mut tokens, mut unknown) = (Vec::new(), Vec::new(), Some(Booking::only(BookingState::Unknown)));
    for &(partition, ref answer) in &parts {
        match answer.booking.clone() {
            Some(details) if details.state != BookingState::Unknown => {
                found.push(Listed {
                    since_ms: None,
                    account: account.clone(),
                    booking: read.booking.clone(),
                    partition: span.name(partition),
                    details,
                    waived_legs: Vec::new(),
                });
                tokens.extend(&answer.token);
            }
            none => unknown = none,
        }
    }
    found.sort_by_key(|listed| rank(listed.details.state));
    // Its client would take any other state to mean that nothing is booked under this key.
    let stands = found.first().is_some_and(|first| rank(first.details.state) <= rank(BookingState::Pending));
    if let Some((_, failure)) = records.missed().next().filter(|_| !stands) {
        let mut failure = failure.clone();
        failure.0.passed_over = span.names(records.missed().map(|(partition, _)| partition));
        return Err(failure);
    }
    let was_made = found.iter().any(|listed| listed.details.state != BookingState::Refused);
    Ok(Outcome {
        partition: found.first().map(|first| first.partition.clone()),
        booking: found.first().map(|first| first.details.clone()).or(unknown),
        bookings: Some(found),
        pruned_ms: pruned_ms.filter(|_| !was_made),
        ..span.outcome(tokens, records.missed().map(|(partition, _)| partition))
    })
}

fn rank(state: BookingState) -> u8 {
    match state {
        BookingState::Booked | BookingState::Held => 0,
        BookingState::Pending => 1,
        BookingState::Refused => 3,
        _ => 2,
    }
}
