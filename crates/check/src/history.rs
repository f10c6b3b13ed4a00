//! Reads a history, in parallel, and keeps what the checks need.

use std::io::{self, BufRead, BufReader, Read as _};

use anyhow::{Result, anyhow};
use rayon::prelude::*;

use crate::json::{
    Booking, Capacity, Chain, Change, Hold, Kind, Line, Listed, Listing, Lot, Movement, Outcome, Request, Row,
    Standing, Status, Unit,
};
use crate::name::{Name, Token};
use crate::report::{Promise, Report};

/// How much of the file is in memory at once.
const CHUNK_BYTES: u64 = 64 << 20;
/// A longer line is refused.
const LINE_BYTES_MAX: u64 = 256 << 20;
/// The errors that promise to have changed nothing. Any other may be a client's own word for a lost connection.
const DEFINITE_ERRORS: [&str; 7] =
    ["invalid", "too_large", "unauthorized", "key_reused", "overloaded", "partition_unavailable", "behind"];
/// The size of a page whose request has no `limit`.
const PAGE_DEFAULT: u32 = 100;

#[derive(Default)]
pub struct History {
    pub(crate) lines: usize,
    pub(crate) attempts: Vec<Attempt>,
    pub(crate) reads: Vec<Read>,
    /// What reading alone has shown.
    pub(crate) remarks: Report,
}

/// One try at an operation that may change something.
pub struct Attempt {
    pub line: usize,
    pub op: Box<Request>,
    pub chain: Chain,
    pub sent_ms: f64,
    pub done_ms: f64,
    pub reply: Reply,
    pub account: Option<Name>,
    pub signer: Option<Name>,
}

pub enum Reply {
    Final(Box<Outcome>),
    Error(&'static str),
    Unknown,
}

/// A read that was answered.
pub struct Read {
    pub line: usize,
    pub chain: Chain,
    pub sent_ms: f64,
    pub done_ms: f64,
    pub is_latest: bool,
    /// It counts a block that other readers may not yet.
    pub is_overlap: bool,
    pub after: Box<[Token]>,
    pub height: u64,
    pub token: Option<Token>,
    pub view: View,
}

pub enum View {
    Pool {
        pool: Name,
        free: Listing,
        booked: Listing,
        pending: Listing,
        capacity: Option<Capacity>,
    },
    /// An operator is shown only its own `ledger`'s legs.
    Booking {
        key: Box<str>,
        booking: Box<Booking>,
        ledger: Option<Name>,
    },
    Account {
        ledger: Name,
        standing: Box<Standing>,
    },
    Search(Box<SearchPage>),
    Feed(Box<FeedPage>),
}

pub struct SearchPage {
    pub prefix: Option<Name>,
    pub listed: Box<[Name]>,
    pub cursor: Option<Name>,
    pub limit: usize,
    pub rows: Box<[Row]>,
    /// With `same_units`: how many are free in all of the listed pools.
    pub in_all: Option<u64>,
    pub next: Option<Name>,
}

pub struct FeedPage {
    /// The ledger, if its operator asked.
    pub ledger: Option<Name>,
    pub account: Option<Name>,
    pub cursor: Option<Name>,
    pub limit: usize,
    pub changes: Box<[Change]>,
    pub moves: Box<[Movement]>,
    pub next: Name,
    pub more: bool,
}

enum Entry {
    Attempt(Attempt),
    Read(Read),
    Reads(Vec<Read>),
    Several(Vec<Entry>),
    Unsound(&'static str),
    Unjudged(&'static str),
    Nothing,
}

impl History {
    pub fn read(source: impl io::Read) -> Result<Self> {
        let mut source = BufReader::new(source);
        let mut history = Self::default();
        let mut chunk = Vec::new();
        let mut first_line = 1;
        while source.by_ref().take(CHUNK_BYTES).read_to_end(&mut chunk)? > 0 {
            source.by_ref().take(LINE_BYTES_MAX).read_until(b'\n', &mut chunk)?;
            let lines: Vec<_> = chunk.strip_suffix(b"\n").unwrap_or(&chunk).par_split(|byte| *byte == b'\n').collect();
            let entries: Vec<_> = lines.par_iter().enumerate().map(|(n, text)| parse(first_line + n, text)).collect();
            for (n, entries) in entries.into_iter().enumerate() {
                history.lines += usize::from(!lines[n].trim_ascii().is_empty());
                entries?.into_iter().for_each(|entry| history.add(first_line + n, entry));
            }
            first_line += lines.len();
            chunk.clear();
        }
        crate::keeping::inherit_options(&mut history.attempts);
        Ok(history)
    }

    fn add(&mut self, line: usize, entry: Entry) {
        match entry {
            Entry::Attempt(attempt) => self.attempts.push(attempt),
            Entry::Read(read) => self.reads.push(read),
            Entry::Reads(reads) => self.reads.extend(reads),
            Entry::Several(entries) => entries.into_iter().for_each(|entry| self.add(line, entry)),
            Entry::Unsound(why) => self.remarks.require(Promise::SoundAnswers, false, line, || why.into()),
            Entry::Unjudged(why) => self.remarks.cannot_judge(why),
            Entry::Nothing => {}
        }
    }
}

/// The line's entry, and a remark on it.
fn parse(number: usize, text: &[u8]) -> Result<[Entry; 2]> {
    if text.trim_ascii().is_empty() {
        return Ok([Entry::Nothing, Entry::Nothing]);
    }
    let mut line = match serde_json::from_slice::<Line>(text) {
        Ok(line) => line,
        Err(error) => {
            let entry = parse_odd(text).ok_or_else(|| anyhow!("line {number} is not a line of a history: {error}"))?;
            return Ok([entry, Entry::Nothing]);
        }
    };
    line.op.complete();
    Ok(match crate::changing::split(&mut line) {
        Some(old) => [line, old].map(|line| Entry::Several(entries(number, line).into())),
        None => entries(number, line),
    })
}

fn entries(number: usize, mut line: Line) -> [Entry; 2] {
    let flaw = flaw(&line);
    qualify_keys(&mut line);
    let entry = match line.op.op {
        Kind::Other => Entry::Unjudged(OTHER_OPERATIONS),
        Kind::ListBookings => Entry::Reads(listed(number, line)),
        kind if kind.is_read() => read(number, line).map_or(Entry::Nothing, Entry::Read),
        _ => Entry::Attempt(attempt(number, line, flaw.is_none())),
    };
    [entry, flaw.map_or(Entry::Nothing, Entry::Unsound)]
}

/// Keys are unique only within an account, so a line that names its account gets that name in front of each.
fn qualify_keys(Line { op, outcome, account, signer, .. }: &mut Line) {
    if op.op == Kind::Amend || (matches!(op.op, Kind::Attest | Kind::Statement) && op.account.is_some()) {
        // It is its operator's key, and its account's units.
        (op.key, *account, *signer) = (format!("{}'s {}", op.ledger, op.key).into(), account.and(op.account), None);
        op.booking.iter_mut().zip(*account).for_each(|(key, account)| *key = format!("{account}:{key}").into());
        return;
    }
    let Some(own) = account.filter(|_| op.chain().ledger.is_none()) else { return };
    let qualify = |account: Name, key: &mut Box<str>| *key = format!("{account}:{key}").into();
    let own = op.account.filter(|_| op.op == Kind::ReadBooking).unwrap_or(own);
    [&mut op.key].into_iter().chain(&mut op.booking).chain(&mut op.replaces).for_each(|key| qualify(own, key));
    for listed in outcome.iter_mut().flat_map(|outcome| outcome.bookings.iter_mut().flatten()) {
        qualify(listed.account, &mut listed.booking);
    }
    for change in outcome.iter_mut().flat_map(|outcome| outcome.changes.iter_mut().flatten()) {
        change.qualifier = change.account.as_str().len() + 1;
        let others = change.replaced_by.iter_mut().chain(change.intent.iter_mut().map(|intent| &mut intent.key));
        [&mut change.booking].into_iter().chain(others).for_each(|key| qualify(change.account, key));
    }
}

const OTHER_OPERATIONS: &str = "operations of other kinds, which move no units";

/// A line may fail to parse because it has a kind of operation with other fields, or one that the server rejected too.
fn parse_odd(text: &[u8]) -> Option<Entry> {
    let line: serde_json::Value = serde_json::from_slice(text).ok()?;
    if matches!(line["outcome"]["error"]["code"].as_str(), Some("invalid" | "too_large")) {
        return Some(Entry::Nothing);
    }
    let kind: Kind = serde_json::from_value(line["op"]["op"].clone()).ok()?;
    (kind == Kind::Other).then_some(Entry::Unjudged(OTHER_OPERATIONS))
}

fn flaw(Line { op, outcome, sent_ms, done_ms, .. }: &Line) -> Option<&'static str> {
    let outcome = outcome.as_ref()?;
    let has_view = match op.op {
        Kind::ReadBooking => outcome.booking.is_some(),
        Kind::ListBookings => outcome.bookings.is_some(),
        Kind::ReadAccount => outcome.account.is_some(),
        Kind::Search => outcome.pools.is_some(),
        Kind::Feed => outcome.changes.is_some() && outcome.next.is_some(),
        _ => outcome.free.is_some() && outcome.booked.is_some(),
    };
    let is_elsewhere = |partition| partition != op.chain().partition && partition != op.partition;
    Some(match outcome.status {
        _ if outcome.unverified => "the client could not verify the certificate",
        Status::Pending | Status::Error => return None,
        _ if op.op == Kind::Other => return None,
        _ if done_ms.is_none_or(|done_ms| done_ms < *sent_ms) => "the answer has no time, or precedes its request",
        status if op.op.is_read() != (status == Status::Ok) => "the status doesn't fit the operation",
        _ if outcome.height.is_none() => "the answer has no height",
        Status::Ok if !has_view => "the read shows nothing",
        Status::Ok => return outcome.booking.as_deref().and_then(booking_flaw),
        _ if outcome.index.is_none() => "the answer has no index",
        _ if outcome.key.as_ref().is_some_and(|key| *key != op.key) => "the answer is for another key",
        _ if outcome.partition.is_some_and(is_elsewhere) => "the answer is from another partition",
        _ if outcome.is_overlap() && op.assurance != outcome.assurance => {
            "overlap answers a request for full assurance"
        }
        status if (status == Status::Refused) != outcome.reason.is_some() => "the status and the reason disagree",
        Status::Committed if op.op == Kind::Book && op.hold_ms.is_some() != outcome.expires_ms.is_some() => {
            "a booking has expires_ms if and only if it is a hold"
        }
        _ => return None,
    })
}

fn booking_flaw(Booking { state, holds, expires_ms, .. }: &Booking) -> Option<&'static str> {
    match state.as_str() {
        "held" | "pending" => None,
        _ if expires_ms.is_some() => Some("a booking that is no hold has expires_ms"),
        "booked" => None,
        _ => (!holds.is_empty()).then_some("a booking that doesn't stand has holds"),
    }
}

fn attempt(line: usize, Line { mut op, sent_ms, done_ms, outcome, account, signer }: Line, is_sound: bool) -> Attempt {
    if op.op == Kind::Stock && op.pools.is_empty() {
        op.pools = Box::new([op.pool]);
    }
    let reply = match outcome {
        // Such a refusal stores nothing, and its key can be used again. One that is only pending may still take effect.
        Some(outcome) if is_sound && outcome.status == Status::Refused && outcome.reason() == "unsettled" => {
            Reply::Error("unsettled")
        }
        Some(mut outcome) if is_sound && matches!(outcome.status, Status::Committed | Status::Refused) => {
            if op.all {
                let hold = |Lot { pool, units }| Hold {
                    leg: 0,
                    ledger: op.ledger,
                    pool,
                    units: units.0.iter().map(|unit| unit as Unit).collect(),
                };
                outcome.holds = std::mem::take(&mut outcome.moved).into_iter().map(hold).collect();
            }
            Reply::Final(Box::new(outcome))
        }
        Some(Outcome { status: Status::Error, error: Some(error), .. })
            if DEFINITE_ERRORS.contains(&error.code.as_str()) =>
        {
            Reply::Error(error.code.as_str())
        }
        _ => Reply::Unknown,
    };
    let done_ms = done_ms.unwrap_or(f64::INFINITY);
    Attempt { line, chain: op.chain(), op: Box::new(op), sent_ms, done_ms, reply, account, signer }
}

/// Each item of a list is an operator's read of that booking. Only a partition's first page is a `latest` one.
fn listed(line: usize, Line { op, sent_ms, done_ms, outcome, .. }: Line) -> Vec<Read> {
    let Some(Outcome { bookings: Some(bookings), height: Some(height), assurance, .. }) = outcome else {
        return Vec::new();
    };
    let read = |Listed { booking: key, partition, details, .. }| Read {
        line,
        chain: Chain::joint(partition),
        sent_ms,
        done_ms: done_ms.unwrap_or(f64::INFINITY),
        is_latest: false,
        is_overlap: assurance.is_some(),
        after: Box::default(),
        height,
        token: None,
        view: View::Booking { key, booking: details.into(), ledger: Some(op.ledger) },
    };
    bookings.into_iter().map(read).collect()
}

fn read(line: usize, Line { op, sent_ms, done_ms, outcome, account, .. }: Line) -> Option<Read> {
    let outcome = outcome.filter(|outcome| outcome.status == Status::Ok)?;
    let (chain, is_overlap) = (op.chain(), outcome.is_overlap());
    let (cursor, limit, next) = (op.cursor, op.limit.unwrap_or(PAGE_DEFAULT) as usize, outcome.next);
    let view = match op.op {
        Kind::ReadBooking => {
            let ledger = op.account.map(|_| op.ledger);
            // In a history of one account, a key that an operator doesn't find may have been asked for under another.
            let is_telling = |booking: &Booking| account.is_some() || booking.state.as_str() != "unknown";
            let booking = outcome.booking.filter(|booking| ledger.is_none() || is_telling(booking))?;
            View::Booking { key: op.booking?, booking, ledger }
        }
        Kind::ReadAccount => View::Account { ledger: op.ledger, standing: outcome.account? },
        Kind::Search => {
            let (prefix, listed, rows) = (op.prefix, op.pools, outcome.pools?);
            let in_all = outcome.free.map(|free| free.count());
            View::Search(Box::new(SearchPage { prefix, listed, cursor, limit, rows, in_all, next }))
        }
        Kind::Feed => {
            let ledger = Some(op.ledger).filter(|ledger| !ledger.as_str().is_empty());
            let (changes, moves, next, more) = (outcome.changes?, outcome.moves, next?, outcome.more);
            View::Feed(Box::new(FeedPage { ledger, account, cursor, limit, changes, moves, next, more }))
        }
        _ => {
            // The replay takes a closed unit for a free one that no booking may have.
            let pending = outcome.pending.unwrap_or(Listing::Units(Default::default()));
            let (free, booked) = (outcome.free?.and(outcome.closed), outcome.booked?);
            View::Pool { pool: op.pool, free, booked, pending, capacity: outcome.capacity }
        }
    };
    // A read that accepts overlap may have asked only one ledger, and may show what another reader doesn't yet.
    let is_latest = op.consistency.is_none_or(|consistency| consistency.as_str() == "latest")
        && op.assurance.is_none_or(|assurance| assurance.as_str() == "full");
    let (height, token) = (outcome.height?, outcome.token);
    Some(Read { line, chain, sent_ms, done_ms: done_ms?, is_latest, is_overlap, after: op.after, height, token, view })
}
