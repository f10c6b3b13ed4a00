//! The list of what a recovery puts back, because [evidence](crate::evidence) proves that lost blocks had it.
//!
//! No block could hold that list, so it is a chain of pages. The recovery names the hash of the first, and each page that
//! of the next. Anybody can therefore deliver them, and nobody can alter one. Pages are their ledger's own business, and
//! joint blocks [carry them out](crate::joint::restoring). Until that is settled the partition sells nothing, and the side
//! lets none of the list's units leave.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::codec::Var;
use chimera_ops::limits::{KEY, LEGS_MAX, MARK, OPTION_POOLS, POOL_NAME, POOLS_PER_OPTION_MAX, REASON};
use chimera_ops::wire::Key;
use chimera_ops::{BookingState, Effect, Held, Remarks, Units, Verdict};
use chimera_types::{Entry, Hash, Height, LedgerId, Rules, encode};

use crate::records::amended::Amended;
use crate::records::format::{Label, LegNotes, Revocation, Trailer};
use crate::storage::Tree;

pub const PAGE_TAG: u8 = 7;
/// A story then counts about as much as its booking did.
const BYTES_PER_WORK: usize = 8;
/// In place of the operation's digest, which a ledger's gateway isn't told.
pub const UNKNOWN_OPERATION: [u8; 16] = [0; 16];
/// The same for a booking that has its holds from an attestation. It may have changed in any way before that.
pub const ATTESTED_OPERATION: [u8; 16] = 1u128.to_be_bytes();
/// In place of the deadline of a leg that is known to have none, whatever its pools' rules say.
pub const NO_DEADLINE: Var = Var(u64::MAX);

/// The order puts a booking before whatever refers to it from the same block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// A refused one too.
    Booking,
    Hold,
    Preemption,
    Amendment,
    /// A second story of a kept booking, for the legs that had to wait until all kept bookings had given up their units.
    Moved,
}

/// Which key a story is of. Every ledger's list is in this order, so that lists can be compared as they are read.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Title {
    /// Whether the key's answer was lost, and not only what became of its booking.
    pub is_lost: bool,
    /// That of the answer.
    pub time_ms: u64,
    pub kind: Kind,
    pub account: String,
    pub key: String,
}

impl Title {
    /// For the end of a kept replacement that was still held. It comes before its original's story, which would end it otherwise.
    pub fn of_open_replacement(self) -> Title {
        Title { is_lost: false, time_ms: 0, kind: Kind::Hold, ..self }
    }

    pub fn is_of_open_replacement(&self) -> bool {
        (self.is_lost, self.time_ms, self.kind) == (false, 0, Kind::Hold)
    }
}

/// A key's answer, with only one ledger's holds.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Made<P> {
    pub operation: [u8; 16],
    pub verdict: Verdict,
    pub holds: Vec<Held<P>>,
    pub trailer: Trailer,
    /// The trailer's, whose own encoding leaves them out.
    pub legs: LegNotes,
    /// Likewise, and only this ledger's.
    pub labels: Vec<Label>,
    /// If not, the trailer has only what a certificate shows, and the pools' rules give the deadlines for cancelling.
    pub is_whole: bool,
    /// The booking that it amends, or would replace.
    pub refers_to: Option<String>,
}

impl<P> Made<P> {
    /// Of two proofs of one answer, that with the greater tells more.
    pub fn fullness(&self) -> (bool, bool, bool) {
        (self.is_whole, !self.may_be_of(UNKNOWN_OPERATION), self.operation == ATTESTED_OPERATION)
    }

    pub fn may_be_of(&self, operation: [u8; 16]) -> bool {
        [UNKNOWN_OPERATION, ATTESTED_OPERATION, operation].contains(&self.operation)
    }

    /// With only what a certificate shows.
    pub fn from_leaf(operation: [u8; 16], verdict: Verdict, holds: Vec<Held<P>>, remarks: Remarks) -> Made<P> {
        let (trailer, (legs, labels)) = (Trailer { remarks, ..Trailer::default() }, Default::default());
        Made { operation, verdict, holds, trailer, legs, labels, is_whole: false, refers_to: None }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct End {
    pub state: BookingState,
    pub revocation: Option<Revocation>,
    pub replaced_by: Option<String>,
}

impl End {
    /// A ledger ends a booking that has changed in a way that isn't proven to all.
    pub fn unseen(ledger: LedgerId) -> End {
        let reason = "what became of it was lost in a recovery".into();
        End { state: BookingState::Revoked, revocation: Some(Revocation { ledger, reason }), replaced_by: None }
    }
}

/// What has become of a booking.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Fate {
    pub is_confirmed: bool,
    /// The latest deadline that an extension has given it, or 0.
    pub extended_to_ms: u64,
    /// The legs that it has released, as bits.
    pub released: u8,
    /// Those of them that are known to have been revoked, and why.
    pub revoked: Vec<(u8, Revocation)>,
    pub end: Option<End>,
}

impl Fate {
    pub fn is_blank(&self) -> bool {
        !self.is_confirmed && self.extended_to_ms == 0 && self.released == 0 && self.end.is_none()
    }

    pub fn keeps(&self, leg: u8) -> bool {
        self.end.is_none() && self.released >> leg & 1 == 0
    }

    /// Adds those of these legs that it hasn't released yet.
    pub fn release(&mut self, legs: u8, why: Option<&Revocation>) {
        let new = legs & !self.released;
        self.revoked.extend(why.filter(|_| new != 0).map(|why| (new, why.clone())));
        self.released |= new;
    }

    pub fn forget_releases(&mut self, legs: u8) {
        self.released &= !legs;
        self.revoked.iter_mut().for_each(|(revoked, _)| *revoked &= !legs);
    }

    /// The legs that were cancelled, and then those of each revocation.
    pub fn releases(&self) -> impl Iterator<Item = (u8, Option<&Revocation>)> {
        let cancelled = self.revoked.iter().fold(self.released, |rest, (legs, _)| rest & !legs);
        [(cancelled, None)].into_iter().chain(self.revoked.iter().map(|(legs, why)| (*legs, Some(why))))
    }
}

/// All that one ledger has seen proven of one key.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Story {
    pub title: Title,
    pub made: Option<Made<String>>,
    pub fate: Fate,
    /// What this ledger's operator has made of its legs, with one for each. That takes no other ledger's word.
    pub amended: Vec<Amended<String>>,
}

impl Story {
    /// Whether it is within the limits of an operation. A ledger beyond its fault bound can sign any list.
    pub fn is_valid(&self, ledger: LedgerId, ledgers: &[LedgerId], rules: Rules) -> bool {
        let is_key = |key: &String| Key::new(key).is_some();
        let is_hold = |held: &Held<String>| {
            (held.ledger == ledger && usize::from(held.leg) < LEGS_MAX && POOL_NAME.allows(held.pool.len()))
                && (1..=u8::MAX.into()).contains(&held.units.len())
        };
        let is_label = |label: &Label| label.ledger == ledger && MARK.allows(label.mark.len());
        let is_amendment = |Amended { ledger: own, leg, holds, mark, reason, .. }: &Amended<String>| {
            (*own == ledger && OPTION_POOLS.allows(holds.len()) && REASON.allows(reason.len()))
                && holds.iter().all(|held| held.leg == *leg && is_hold(held))
                && mark.iter().all(|mark| MARK.allows(mark.len()))
        };
        let is_answer = |Made { verdict, holds, trailer, refers_to, labels, .. }: &Made<String>| {
            let is_taken = verdict.reason.is_none() && matches!(self.title.kind, Kind::Booking | Kind::Hold);
            let is_extension = self.title.kind == Kind::Amendment
                && matches!(verdict.effect, Some(Effect::Extended | Effect::Unchanged | Effect::Intended));
            let is_finish = self.title.kind == Kind::Amendment && verdict.effect == Some(Effect::Changed);
            (holds.len() <= LEGS_MAX * POOLS_PER_OPTION_MAX && holds.iter().all(is_hold))
                && (holds.is_empty() != is_taken
                    || (is_taken && rules.restores_bookings_without_own_legs())
                    || is_finish)
                && verdict.expires_ms.is_some() == (is_extension || (is_taken && self.title.kind == Kind::Hold))
                && (verdict.expires_ms != Some(0) && verdict.business.is_none())
                && (trailer.cancel_until.len() <= LEGS_MAX && refers_to.iter().all(is_key))
                && (labels.len() <= LEGS_MAX && labels.iter().all(is_label))
        };
        let is_revocation = |by: &Revocation| ledgers.contains(&by.ledger) && REASON.allows(by.reason.len());
        let is_end = |End { state, revocation, replaced_by }: &End| {
            use BookingState::{Cancelled, Expired, Replaced, Revoked};
            (matches!(state, Cancelled | Expired | Replaced | Revoked) && replaced_by.iter().all(is_key))
                && revocation.iter().all(is_revocation)
        };
        (KEY.allows(self.title.account.len()) && is_key(&self.title.key))
            && self.made.is_some() == (self.title.is_lost && !matches!(self.title.kind, Kind::Preemption | Kind::Moved))
            && (self.amended.len() <= LEGS_MAX && self.amended.iter().all(is_amendment))
            && (self.made.iter().all(is_answer) && self.fate.end.iter().all(is_end))
            && self.fate.revoked.iter().all(|(legs, by)| legs & !self.fate.released == 0 && is_revocation(by))
    }
}

/// What a side must do about the units of one pool.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct PoolWork {
    /// Those that bookings get back here. Caps count them from the start.
    pub taken: Units,
    /// Those that bookings get back in other partitions. A copy that is free here goes, and a base chain counts them as stocked.
    pub elsewhere: Units,
    pub closed: Units,
    /// Those of bookings that only another ledger has ended or left out. No page lists any.
    pub overruled: Units,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Page {
    pub(crate) ledger: LedgerId,
    pub(crate) pools: Vec<(String, PoolWork)>,
    /// One [`Story`] after another.
    pub(crate) stories: Bytes,
    pub(crate) next: Option<Hash>,
}

impl Page {
    pub fn hash(&self) -> Hash {
        Hash::of("chimera/4/restoration", self)
    }

    /// Whether these are the pages of the list that begins with `first`, in order.
    pub fn are_all(first: Option<Hash>, pages: &[Page]) -> bool {
        pages.iter().try_fold(first, |due, page| (due == Some(page.hash())).then_some(page.next)) == Some(None)
    }

    pub(crate) fn work(&self) -> u64 {
        (encode(self).len() / BYTES_PER_WORK) as u64
    }

    pub fn entry(&self) -> Entry {
        Entry::Application(encode(&(PAGE_TAG, self)).into())
    }
}

/// A side's list, as far as it has arrived.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Restoring {
    pub plan: Hash,
    /// The hash of the next page, unless all are here.
    pub awaited: Option<Hash>,
    pub stories: Tree<u32, Bytes>,
    pub pools: Tree<String, PoolWork>,
    /// So many orders to revoke are older than the recovery. They are carried out between the stories of kept bookings
    /// and those of lost ones, which may be later than they. Any other orders wait.
    pub older_orders: u64,
    pub bytes: u64,
    /// The side's settled height when it last put the list's free units away.
    pub put_away_at: Option<Height>,
    /// On a base chain, what the partitions that finished before it have withdrawn since.
    pub withdrawn: Tree<String, Units>,
}

/// How far the book has come with one side's list. A merge voids this together with the bookings.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    pub plan: Option<Hash>,
    pub page: u32,
    offset: u32,
    /// The height of the block that reached the end of every list.
    pub finished_at: Option<Height>,
}

impl Restoring {
    pub fn new(plan: Hash, first_page: Hash, older_orders: u64) -> Restoring {
        let (stories, pools, withdrawn) = Default::default();
        Restoring {
            plan,
            awaited: Some(first_page),
            stories,
            pools,
            older_orders,
            bytes: 0,
            put_away_at: None,
            withdrawn,
        }
    }

    /// A bookmark in an earlier recovery's list stands for the start of this one.
    pub fn place_of(&self, bookmark: Bookmark) -> Bookmark {
        let plan = Some(self.plan);
        if bookmark.plan == plan { bookmark } else { Bookmark { plan, ..Bookmark::default() } }
    }

    /// Whether stories of kept bookings may be left at the book's bookmark.
    pub fn has_kept_stories(&self, bookmark: Bookmark) -> bool {
        self.awaited.is_some() || self.read(self.place_of(bookmark)).is_some_and(|(story, _)| !story.title.is_lost)
    }

    /// The story at a bookmark, and the bookmark after it.
    pub fn read(&self, mut at: Bookmark) -> Option<(Story, Bookmark)> {
        loop {
            let page = self.stories.get(&at.page)?;
            // A faulty ledger can give two lists the same plan, and so the same bookmark.
            let mut rest = page.get(at.offset as usize..).unwrap_or_default();
            match Story::deserialize(&mut rest) {
                Ok(story) => return Some((story, Bookmark { offset: (page.len() - rest.len()) as u32, ..at })),
                Err(_) => (at.page, at.offset) = (at.page + 1, 0),
            }
        }
    }
}
