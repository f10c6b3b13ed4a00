//! A read that carries another's token takes back nothing that the other has shown, on any ledger of the partition.
//!
//! It may be of a lower height, if the first has counted a block that not every ledger has decided. The replays judge each
//! read at its own height, so only the bookings that began or ended between the two are left to judge here.

use foldhash::{HashMap, HashSet};

use crate::bookings::Fates;
use crate::history::{History, Read, View};
use crate::json::{Hold, Kind, Listing};
use crate::keys::Write;
use crate::name::{Name, Token};
use crate::report::{Promise, Report};

/// A booking has begun or ceased to stand.
struct Turn<'a> {
    height: u64,
    booking: &'a Write<'a>,
    stands: bool,
}

pub fn check(history: &History, writes: &[Write], fates: &Fates, report: &mut Report) {
    let mut sequels = HashMap::<(Token, Name), Vec<&Read>>::default();
    for read in &history.reads {
        read.after.iter().for_each(|&token| sequels.entry((token, read.chain.partition)).or_default().push(read));
    }
    sequels.values_mut().for_each(|reads| reads.sort_by_key(|read| read.height));
    let (turns, mut judged) = (turns(writes, fates), HashSet::default());
    for first in &history.reads {
        let partition = first.chain.partition;
        let later = first.token.and_then(|token| sequels.get(&(token, partition)));
        let Some((later, turns)) = later.zip(turns.get(&partition)) else { continue };
        let above = |height| turns.partition_point(|turn| turn.height <= height);
        let between = turns[..above(first.height)].iter().enumerate().skip(above(later[0].height));
        for (number, &Turn { height, booking, stands }) in between {
            // Many reads can give the same token.
            if shows(first, booking) != Some(stands) || !judged.insert((first.token, partition, number)) {
                continue;
            }
            let is_of_its_time = |read: &&&Read| stands || booking.place.height <= read.height;
            for read in later.iter().take_while(|read| read.height < height).filter(is_of_its_time) {
                report.require(Promise::TokenReads, shows(read, booking) != Some(!stands), read.line, || {
                    let (key, what) = (&booking.op.key, if stands { "made" } else { "ended" });
                    format!("the read doesn't show {key:?} as {what}, but its token's, on line {}, does", first.line)
                });
            }
        }
    }
}

/// By partition, in order.
fn turns<'a>(writes: &'a [Write], fates: &Fates) -> HashMap<Name, Vec<Turn<'a>>> {
    let mut turns = HashMap::<_, Vec<_>>::default();
    for (booking, fate) in writes.iter().zip(&fates.of) {
        if booking.op.op == Kind::Book && booking.committed().is_some() {
            let own = turns.entry(booking.chain.partition).or_default();
            own.push(Turn { height: booking.place.height, booking, stands: true });
            // Legs that were cancelled, that a replacement keeps or that lapse don't come free with the others.
            let is_whole = booking.is_unchanged() && booking.op.hold_ms.is_none();
            let cancel = fate.ended.and_then(|(_, by)| by).map(|by| &writes[by]);
            let cancel = cancel.filter(|cancel| is_whole && cancel.op.op == Kind::Cancel);
            own.extend(cancel.map(|cancel| Turn { height: cancel.place.height, booking, stands: false }));
        }
    }
    turns.values_mut().for_each(|turns| turns.sort_by_key(|turn| turn.height));
    turns
}

/// Whether a read shows the booking, or its units, as taken. It may say nothing of them, or call them pending.
fn shows(read: &Read, booking: &Write) -> Option<bool> {
    match &read.view {
        View::Pool { pool, free: Listing::Units(free), booked: Listing::Units(booked), .. } => {
            let is_read = |hold: &&Hold| (Some(hold.ledger), hold.pool) == (read.chain.ledger, *pool);
            let units = booking.holds().iter().filter(|_| booking.amendments.is_none()).find(is_read)?.set();
            (units.is_subset(booked) || units.is_subset(free)).then(|| units.is_subset(booked))
        }
        View::Booking { key, booking: shown, .. } if *key == booking.op.key => match shown.state.as_str() {
            "booked" | "held" => Some(true),
            "unknown" | "cancelled" => Some(false),
            _ => None,
        },
        _ => None,
    }
}
