//! The form of one record.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::{List, Var, Word, append, push_pair};
use chimera_ops::wire::Key;
use chimera_ops::{BookingState, Effect, Held, IntentState, LegNote, Remarks, Stated, Verdict};
use chimera_types::{Hash, LedgerId, PartitionId};

/// Taking such a record for a pruned one would tell a client that its booking never was.
pub const UNDECODABLE: &str = "a stored record can't be decoded; was it written by a newer release?";

/// A record's position among all that the partition's book, or one side, ever had.
pub type Ordinal = u64;

/// An account's number and a key. On a side that number is 0, and in the book an operator has its [`operator_number`].
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Name {
    pub account: Var,
    pub key: Key,
}

/// No account has it, so no gateway is shown the keys of an operator's joint business.
pub fn operator_number(ledger: LedgerId) -> Var {
    Var((u32::MAX - u32::from(ledger)).into())
}

#[inline]
pub fn numbered_operator(number: Var) -> Option<LedgerId> {
    u64::from(u32::MAX).checked_sub(number.0)?.try_into().ok()
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// A booking, taken or refused. An [`Answer`] follows, as for the next two.
    Booking,
    /// Any other operation on a booking, and the booking that it found.
    Amendment(Option<Var>),
    /// An operator's operation that is no [`Role::Release`], and has found no booking.
    Business,
    /// The booking at this ordinal has a new state.
    Status(BookingState, Var),
    /// The key was cancelled before it arrived.
    Preempted,
    /// An operator's move to this partition, or else its withdrawal. An [`Answer`] follows.
    Release(Option<PartitionId>),
    /// Follows a held replacement twice, under the key of each of the two bookings. Ledgers' gateways are told of it only if a time
    /// follows, as under rules 3, since snapshots have committed to what they are told of older ones.
    Link(Link),
    /// The booking at this ordinal has released some legs. Each that it has released so far has a bit.
    Legs(Var, u8),
    /// An operator has changed a leg of the booking at this ordinal. An [`Amended`](super::amended::Amended) follows.
    Amended(Var),
    /// The hold at this ordinal has a later deadline than this one, which it had before.
    Extended(Var, Var),
    /// The booking at this ordinal is changing its suppliers. An [`Intention`](super::intent::Intention) follows the time.
    Intent(Var),
    /// That has ended. It has the ordinals of the booking and of the intent.
    Finish(IntentState, Var, Var),
}

impl Role {
    pub fn has_answer(self) -> bool {
        matches!(self, Role::Booking | Role::Amendment(_) | Role::Business | Role::Release(_))
    }
}

/// The ordinals of a booking and of its held replacement.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub original: Var,
    pub replacement: Var,
}

impl Link {
    pub fn other(self, one: Ordinal) -> Option<Ordinal> {
        let (original, replacement) = (self.original.0, self.replacement.0);
        (one == original).then_some(replacement).or((one == replacement).then_some(original))
    }
}

#[derive(Clone, BorshDeserialize)]
pub struct Head {
    pub name: Name,
    pub height: Var,
    /// The deadline of the hold that a booking starts, an extension prolongs or a status ends, or that of an intent, or 0.
    pub hold_until: Var,
    pub role: Role,
}

impl Head {
    #[inline]
    pub fn write(&self, bytes: &mut Vec<u8>) {
        append(bytes, &self.name.account);
        append(bytes, &self.name.key);
        push_pair(bytes, self.height.0, self.hold_until.0);
        append(bytes, &self.role);
    }
}

#[derive(Default)]
pub struct Answer {
    /// The first half of the operation's digest.
    pub operation: [u8; 16],
    pub index: Var,
    pub verdict: Verdict,
    pub holds: List<Held<Var>, 12>,
    /// The pools that the operation named and didn't take. Its key is kept until these are retired too.
    pub others: List<(LedgerId, Var), 12>,
    /// The time of its block. It follows the fields above, except in a record of 0.1.0, where it is 0.
    pub time_ms: Var,
    /// It follows the time, unless it has its default value.
    pub trailer: Trailer,
    /// It refuses a booking, and its ledgers' gateways are told so. A record says that itself, in a last byte, since
    /// snapshots have committed to what ledgers are told of older ones.
    pub is_told_refusal: bool,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Trailer {
    pub remarks: Remarks,
    /// The booking that an amendment came before.
    pub awaited: Option<Box<Key>>,
    /// For each leg of a booking that has such a rule, until when it can be cancelled.
    pub cancel_until: Vec<(u8, Var)>,
    /// It follows the others, after [`LEGS_TAG`], unless it has its default value.
    #[borsh(skip)]
    pub legs: LegNotes,
    /// In order of leg. They come next, after [`LABELS_TAG`], if there are any.
    #[borsh(skip)]
    pub labels: Vec<Label>,
    /// That of a statement, after [`STATED_TAG`].
    #[borsh(skip)]
    pub stated: Option<Box<Stated>>,
    /// In a held replacement, as bits: the legs whose offer is only their original's. They follow [`INHERITED_TAG`], if there are any.
    #[borsh(skip)]
    pub inherited_offers: u8,
}

/// What a leg's ledger has put on it. No other ledger is shown that.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Label {
    pub leg: u8,
    pub ledger: LedgerId,
    /// It bars cancelling or replacing the leg, unless it is empty.
    pub mark: String,
    /// The terms of its offer, and that one's deadline, by which a ledger restores a booking from its own gateway.
    pub offer: Option<(Hash, Option<u64>)>,
}

impl Label {
    pub fn note(&self) -> LegNote {
        let mark = Some(self.mark.clone()).filter(|mark| !mark.is_empty());
        LegNote { leg: self.leg, mark, terms: self.offer.map(|(terms, _)| terms) }
    }

    /// Changes a leg's label among `all`, which have none that is blank.
    pub fn edit(all: &mut Vec<Label>, (ledger, leg): (LedgerId, u8), change: impl FnOnce(&mut Label)) {
        let (at, blank) = (all.partition_point(|label| label.leg < leg), Label { leg, ledger, ..Label::default() });
        let mut label = if all.get(at).is_some_and(|label| label.leg == leg) { all.remove(at) } else { blank.clone() };
        change(&mut label);
        if label != blank {
            all.insert(at, label);
        }
    }
}

/// What a booking's legs need beyond their units, under rules 4.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LegNotes {
    /// A revocation releases only those that it covers.
    pub are_revoked_singly: bool,
    /// In a held replacement, as bits: its own legs that it has kept, and the original's of which it gives nothing up.
    pub kept: u8,
    pub spared: u8,
}

/// It stands where a refusal has the byte of [`Answer::is_told_refusal`].
const LEGS_TAG: u8 = 2;
const LABELS_TAG: u8 = 3;
const STATED_TAG: u8 = 4;
const INHERITED_TAG: u8 = 5;

/// Follows the time in the record of a revoked booking's state, or of its revoked legs.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Revocation {
    pub ledger: LedgerId,
    pub reason: String,
}

impl Answer {
    /// The labels of the legs that it holds.
    pub fn notes(&self) -> impl Iterator<Item = LegNote> {
        self.trailer.labels.iter().filter(|label| self.holds.iter().any(|held| held.leg == label.leg)).map(Label::note)
    }

    /// Gives it the time of its block, and says what was pruned if it may rest on a record that is gone.
    #[inline]
    pub fn date(&mut self, time_ms: u64, pruned: Pruned) {
        self.time_ms = Var(time_ms);
        if self.verdict.reason.is_some() || matches!(self.verdict.effect, Some(Effect::Preempted | Effect::WasRefused))
        {
            self.trailer.remarks.pruned_ms = Var(pruned.time_ms);
        }
    }

    #[inline]
    pub fn write(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&self.operation);
        self.index.push(bytes);
        self.verdict.push(bytes);
        append(bytes, &Var(self.holds.len() as u64));
        for &Held { leg, ledger, pool, ref units } in self.holds.iter() {
            match Word::small(pool.0) {
                Some(pool) => Word::byte(leg).then(Word::byte(ledger)).then(pool).push(bytes),
                None => append(bytes, &(leg, ledger, pool)),
            }
            units.push(bytes);
        }
        append(bytes, &self.others);
        if self.time_ms.0 > 0 {
            self.time_ms.push(bytes);
            if self.trailer != Trailer::default() {
                append(bytes, &self.trailer);
                if self.trailer.legs != LegNotes::default() {
                    append(bytes, &(LEGS_TAG, self.trailer.legs));
                }
                if !self.trailer.labels.is_empty() {
                    append(bytes, &(LABELS_TAG, &self.trailer.labels));
                }
                self.trailer.stated.iter().for_each(|stated| append(bytes, &(STATED_TAG, stated)));
                if self.trailer.inherited_offers != 0 {
                    bytes.extend([INHERITED_TAG, self.trailer.inherited_offers]);
                }
            }
            bytes.extend(self.is_told_refusal.then_some(1));
        }
    }

    /// It is boxed, since it has nearly a kilobyte and callers pass it on several times.
    pub fn read(bytes: &[u8]) -> borsh::io::Result<Box<Answer>> {
        let mut answer = Box::<Answer>::default();
        answer.read_over(bytes).map(|()| answer)
    }

    /// Decodes in place, since an answer is dear to move.
    #[inline]
    pub fn read_over(&mut self, mut bytes: &[u8]) -> borsh::io::Result<()> {
        (self.operation, self.index, self.verdict) = BorshDeserialize::deserialize(&mut bytes)?;
        self.holds.read_over(&mut bytes)?;
        self.others.read_over(&mut bytes)?;
        self.time_ms = if bytes.is_empty() { Var(0) } else { Var::deserialize(&mut bytes)? };
        (self.trailer, self.is_told_refusal) = after_time(bytes)?;
        Ok(())
    }
}

/// The last two fields of an [`Answer`]. A trailer is longer than a byte.
#[inline]
pub fn after_time(mut bytes: &[u8]) -> borsh::io::Result<(Trailer, bool)> {
    let mut trailer = if bytes.len() > 1 { Trailer::deserialize(&mut bytes)? } else { Trailer::default() };
    if bytes.first() == Some(&LEGS_TAG) {
        (_, trailer.legs) = <(u8, _)>::deserialize(&mut bytes)?;
    }
    if bytes.first() == Some(&LABELS_TAG) {
        (_, trailer.labels) = <(u8, _)>::deserialize(&mut bytes)?;
    }
    if bytes.first() == Some(&STATED_TAG) {
        trailer.stated = Some(<(u8, _)>::deserialize(&mut bytes)?.1);
    }
    if bytes.first() == Some(&INHERITED_TAG) {
        (_, trailer.inherited_offers) = <(u8, _)>::deserialize(&mut bytes)?;
    }
    Ok((trailer, !bytes.is_empty() && borsh::from_slice(bytes)?))
}

pub fn first_state(booking: &Answer) -> BookingState {
    match (booking.verdict.reason, booking.verdict.expires_ms) {
        (Some(_), _) => BookingState::Refused,
        (None, Some(_)) => BookingState::Held,
        (None, None) => BookingState::Booked,
    }
}

/// Nothing for a record that was pruned.
pub fn head_of(mut record: &[u8]) -> Option<Head> {
    (!record.is_empty()).then(|| Head::deserialize(&mut record).expect(UNDECODABLE))
}

/// How far pruning has gone. No record from `end` on is missing, and none that was made after `time_ms`.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Pruned {
    pub end: Ordinal,
    pub time_ms: u64,
}
