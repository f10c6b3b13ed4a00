//! The JSON shape of every answer.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::Hash;
use serde::de::value::SeqAccessDeserializer;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Assurance, Capacity, Certificate, OnRevoke, OpError, PoolRules, Token, Units};

/// Declares enumerations that are words in JSON and one byte, their position, in borsh. Add only at the end.
macro_rules! words {
    ($($item:item)*) => {$(
        #[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        #[serde(rename_all = "snake_case")]
        $item
    )*};
}

macro_rules! parts {
    ($($item:item)*) => {$(
        #[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        $item
    )*};
}

words! {
    #[derive(Default)]
    pub enum Status {
        Committed,
        Refused,
        #[default]
        Pending,
        Error,
        Ok,
    }

    /// Why an operation was refused.
    pub enum Reason {
        SoldOut,
        UnitUnavailable,
        /// The partition has no such pool, or it is retired.
        UnknownPool,
        /// The key was cancelled before it arrived, or the booking to confirm or replace was cancelled.
        Cancelled,
        /// Only in a leaf. A client gets the error of the same name.
        KeyReused,
        AlreadyStocked,
        /// A ledger requires overlap, and lacks it.
        InsufficientOverlap,
        /// The key names no booking that succeeded.
        UnknownBooking,
        Expired,
        Replaced,
        AccountSuspended,
        AccountLimit,
        UnknownAccount,
        TooManyAccounts,
        /// A card is bad or missing, or the set would be empty or repeat a key.
        InvalidValidators,
        /// Stock for a pool that is retired, or the confirmation of a hold on one.
        Retired,
        /// The booking to replace has a held replacement already, or is one, or is changing its suppliers.
        ReplacementOpen,
        /// Legs compete for a pool, and the limit on work ended the search among their choices. Or the booking to
        /// replace has had 32 held replacements, the one to amend 64 amendments, or the hold 32 extensions.
        TooComplex,
        /// An option lists a pool twice. A gateway answers with the error of the same name instead.
        Invalid,
        /// The only free units are those whose release awaits a verdict.
        Unsettled,
        /// Only with `pending`: the block had no room left for its author's work.
        Busy,
        /// Only with `pending`: the ledgers keep no more of the account's keys.
        AccountFull,
        /// The booking has no such leg to cancel, keep or amend.
        UnknownLeg,
        /// The booking to confirm, replace or revoke was revoked.
        Revoked,
        /// Each of these five is a rule of a pool; see [`crate::PoolRules`].
        MinPools,
        MaxHoldMs,
        SellUntilMs,
        CancelUntilMs,
        MaxPerAccount,
        /// The addition names other validators than the ledger has now.
        ValidatorsChanged,
        /// The ledger has approved another addition in its place.
        RivalAddition,
        /// A cancel found no booking in its partition. One that arrives there later is refused.
        Preempted,
        /// The booking was sent with `give_up` before it had an outcome.
        GivenUp,
        /// The leg to keep lacks some of those pools or units.
        NotInLeg,
        /// Another rule of a pool.
        MinNights,
        /// The ledger doesn't allow one of the partition's other ledgers as a partner.
        NotAllowed,
        /// The ledger, or the account for it, has opened as many partitions as it may.
        TooManyPartitions,
        /// The ledger knows another ledger by that charter's name or number.
        RivalCharter,
        /// A partner has a charter that the ledger has not been given.
        UnknownCharter,
        /// The booking to amend, or to give other suppliers, is a hold.
        Unconfirmed,
        /// The leg's operator has marked it, so it can't be cancelled or replaced.
        Marked,
        /// The option has no offer that one of its pools' `offer_keys` has signed, or has one that they don't ask for.
        /// Or the hold to extend was made on an offer, which fixes its time.
        OfferKeys,
        OfferExpired,
        /// Another rule of a pool.
        StopSell,
        /// A change of suppliers has run out of time. In `replaced` it means that the old legs stand beside the new.
        ChangeExpired,
        /// Only a shared pool can have a count.
        NotShared,
        /// Each of the pools has had a count with a higher version.
        StaleVersion,
        /// The pool has a count. So it sells no particular units, takes no stock beyond that, and stays shared.
        HasCapacity,
    }

    /// Whose decision makes an outcome final.
    pub enum Scope {
        /// Every ledger of the partition.
        All,
        /// The ledger whose operator sent it.
        Own,
    }

    /// What a cancellation, a confirmation, an extension, a step of a change of suppliers or a count did.
    pub enum Effect {
        Released,
        AlreadyCancelled,
        WasRefused,
        /// Only in outcomes from before 0.4.0. It is a reason now.
        Preempted,
        AlreadyExpired,
        AlreadyReplaced,
        Confirmed,
        AlreadyConfirmed,
        AlreadyRevoked,
        Extended,
        /// The hold had that much time already, or all that the booking which it would replace allows.
        Unchanged,
        /// A change of suppliers has begun.
        Intended,
        /// It has released the old booking's `holds`, which are all that it didn't keep.
        Changed,
        /// It has left the old booking as it was.
        Abandoned,
        /// Some of the pools have had a count with a higher version, and keep that.
        Superseded,
    }

    /// How far a change of suppliers has come in the old booking's partition.
    pub enum IntentState {
        Open,
        /// The new legs are booked, and those that weren't kept are released.
        Confirmed,
        /// The new legs were refused.
        Cancelled,
        /// Nothing was released, though the new legs may be booked.
        Expired,
    }

    pub enum BookingState {
        Booked,
        Cancelled,
        Refused,
        /// A block that changes the booking awaits its verdict.
        Pending,
        Unknown,
        /// Booked until `expires_ms`, unless it is confirmed.
        Held,
        Expired,
        Replaced,
        /// A ledger's operator has ended it.
        Revoked,
    }
}

parts! {
    #[serde(deny_unknown_fields)]
    pub struct Hold {
        /// Counts from 0, and is 0 for a move or a withdrawal.
        #[serde(default)]
        pub leg: u8,
        pub ledger: String,
        pub pool: String,
        pub units: Vec<u16>,
    }

    /// Units of one pool, as ranges.
    #[derive(BorshSerialize, BorshDeserialize)]
    #[serde(deny_unknown_fields)]
    pub struct Lot {
        pub pool: String,
        #[cfg_attr(feature = "openapi", schema(value_type = String))]
        pub units: Units,
    }

    /// What is noted on one leg, besides its units.
    #[serde(deny_unknown_fields)]
    pub struct LegNote {
        pub leg: u8,
        /// Its operator's; see `amend`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub mark: Option<String>,
        /// Those of the offer that it was sold on.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
        pub terms: Option<Hash>,
    }

    /// What an `amend` did to a leg, besides any change of its units.
    pub struct Amendment {
        pub ledger: String,
        pub leg: u8,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub waive: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub mark: Option<String>,
    }

    /// A change of suppliers, as the feed of the old booking shows it.
    pub struct IntentNote {
        /// That of the change, and so of the booking with the new legs.
        pub key: String,
        pub state: IntentState,
        pub expires_ms: u64,
    }

    pub struct Booking {
        pub state: BookingState,
        /// What the booking holds now, so empty unless it is booked or held.
        pub holds: Vec<Hold>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub expires_ms: Option<u64>,
        /// For a held replacement: the key of the booking that stands until it is confirmed. The two may have the same units.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub replaces: Option<String>,
        /// Until when all of it can be cancelled, if its pools had such a rule.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub cancel_until_ms: Option<u64>,
        /// The legs that have a note.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub legs: Vec<LegNote>,
        /// It is left out for `bundle`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub on_revoke: Option<OnRevoke>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
        pub terms: Option<Hash>,
    }

    /// One item of a list of bookings.
    pub struct Listed {
        pub account: String,
        pub booking: String,
        pub partition: String,
        #[serde(flatten)]
        pub details: Booking,
        /// In an operator's list, those of its own legs for which it has sent an `amend` with `waive`.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub waived_legs: Vec<u16>,
        /// In an operator's list, when it last got any of the units that were asked for.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub since_ms: Option<u64>,
    }

    /// What one ledger allows an account.
    pub struct AccountStanding {
        pub name: String,
        /// Whether any key may sign for it.
        pub admitted: bool,
        pub suspended: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub max_units: Option<u32>,
        /// The ledger's units that count against `max_units` in this partition.
        pub units: u64,
    }

    /// What `check` says of one option.
    pub struct Availability {
        pub available: bool,
        /// That for which a booking would be refused.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub reason: Option<Reason>,
        /// How many units are free that would serve it, whatever the rules and caps.
        pub free: u32,
    }

    /// One pool of a search.
    pub struct PoolCounts {
        pub pool: String,
        pub free: u32,
        pub booked: u32,
        pub pending: u32,
        /// Not booked, and not for sale. That is all of them while the pool's rules allow no sale.
        #[serde(default, skip_serializing_if = "is_zero")]
        pub closed: u32,
        /// A booking can take the units that are free `elsewhere` too.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub shared: bool,
        /// Free units in the ledger's other partitions, by name.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        pub elsewhere: BTreeMap<String, u32>,
        /// The pool's, if it has any but `shared`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub rules: Option<PoolRules>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub capacity: Option<Capacity>,
    }

    /// One item of a feed: a booking entered `state`, and took, kept or released `holds`.
    pub struct Change {
        /// Only in a feed of all partitions.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub partition: Option<String>,
        pub height: u64,
        pub account: String,
        pub booking: String,
        pub state: BookingState,
        pub holds: Vec<Hold>,
        /// That of its block, unless 0.1.0 made that.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub time_ms: Option<u64>,
        /// After an extension: the hold's new `expires_ms`. Nothing else has changed.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub extended_to_ms: Option<u64>,
        /// After a cancel, a revocation or an amendment of some legs: what those gave up. The state is unchanged, and `holds`
        /// has all that the booking has now.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub released: Vec<Hold>,
        /// Those of the legs in this change that have a note.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub legs: Vec<LegNote>,
        /// From the making of a held replacement to its confirmation or end: the key of the booking that it is to replace.
        /// Units that both have were sold once, and come free only when both have ended.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub replaces: Option<String>,
        /// The key of the booking that has replaced it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub replaced_by: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub amended: Option<Amendment>,
        /// Only in the account's feed: a change of suppliers has begun or ended. Any release has an item of its own, just before.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub intent: Option<IntentNote>,
        /// The ledger whose operator has revoked it or those legs.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub revoked_by: Option<String>,
        /// That of the revocation or the amendment.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub reason: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
        pub terms: Option<Hash>,
    }

    /// What a statement certifies: the changes between a ledger and an account, at all heights below its own.
    #[serde(deny_unknown_fields)]
    pub struct Turnover {
        pub ledger: String,
        pub account: String,
        pub count: u64,
        #[cfg_attr(feature = "openapi", schema(value_type = String))]
        pub hash: Hash,
    }

    /// In a ledger's feed: its operator took free units out of the partition.
    pub struct Movement {
        /// Only in a feed of all partitions.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub partition: Option<String>,
        pub height: u64,
        pub key: String,
        /// The partition that they go to. A withdrawal has none.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub to: Option<String>,
        pub moved: Vec<Lot>,
    }
}

impl Booking {
    /// One that holds nothing.
    pub fn only(state: BookingState) -> Booking {
        let (holds, expires_ms, replaces, cancel_until_ms, legs, on_revoke, terms) = Default::default();
        Booking { state, holds, expires_ms, replaces, cancel_until_ms, legs, on_revoke, terms }
    }
}

impl PoolCounts {
    pub fn show_rules(&mut self, rules: PoolRules, capacity: Option<Capacity>) {
        (self.shared, self.capacity) = (rules.shared, capacity);
        self.rules = Some(rules).filter(|rules| PoolRules { shared: false, ..rules.clone() } != PoolRules::default());
    }

    /// Counts the free units as closed if the rules refuse every booking at this time. Returns whether they do.
    pub fn close_if_off_sale(&mut self, now_ms: u64) -> bool {
        let is_off_sale = self.rules.as_ref().is_some_and(|rules| rules.bar_all_sales(now_ms));
        if is_off_sale {
            self.closed += std::mem::take(&mut self.free);
            self.elsewhere.values_mut().for_each(|free| *free = 0);
        }
        is_off_sale
    }
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

/// Which units, or only how many.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(untagged)]
pub enum Tally {
    Units(Vec<u16>),
    Count(u32),
}

/// The answer to any operation. Which fields it has depends on the operation and on `status`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Outcome {
    /// In a stream: the request's number, from 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// Where the operation was ordered: a move's source, and the base chain for stock.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partition: Option<String>,
    pub status: Status,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<OpError>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leg: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub effect: Option<Effect>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub height: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub index: Option<u32>,
    /// The time of the block at `height`, in milliseconds since 1970, unless 0.1.0 made that block.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time_ms: Option<u64>,
    /// In an answer that rests on there being no record: records made up to this time may have been pruned.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pruned_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub assurance: Option<Assurance>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holds: Vec<Hold>,
    /// When a hold ends, in the partition's time, as milliseconds since 1970.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_ms: Option<u64>,
    /// Those of the booking that this answers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub terms: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub statement: Option<Box<Turnover>>,
    /// For a change of suppliers that is committed: what became of the old booking, with that partition's certificate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(no_recursion))]
    pub replaced: Option<Box<Outcome>>,
    /// What a move of `all` moved.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moved: Vec<Lot>,
    /// For a move of `all`, a refused one too: how many pages the ledger's pools fill.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pages: Option<u32>,
    /// A move or a withdrawal left free units whose release awaits a verdict.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unsettled: bool,
    /// With `pending`: the partitions that may have the units, or the part of a cap, and have given none so far. In a
    /// refusal: those that are closed to the account. In a read of several partitions: those that gave no answer.
    /// It is only the gateway's word. A committed change of suppliers without `replaced` names the old partition.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub passed_over: Vec<String>,
    /// The number of the validator set that `set_validators` made.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub epoch: Option<u32>,

    #[serde(skip_serializing_if = "Option::is_none")]
    pub free: Option<Tally>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub booked: Option<Tally>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pending: Option<Tally>,
    /// Units that are neither booked nor for sale, if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closed: Option<Tally>,
    /// The pool's, if it has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rules: Option<PoolRules>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capacity: Option<Capacity>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub booking: Option<Booking>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bookings: Option<Vec<Listed>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub account: Option<AccountStanding>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pools: Option<Vec<PoolCounts>>,
    /// For `check`, in the order of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub options: Option<Vec<Availability>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub changes: Option<Vec<Change>>,
    /// In a ledger's feed, beside `changes`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub moves: Option<Vec<Movement>>,
    /// The `cursor` of the next page. A search has none on its last page, and a feed always has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next: Option<String>,
    /// Whether a feed has more to read now, or a move or a withdrawal stopped at its limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub more: Option<bool>,

    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<Token>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub certificate: Option<Certificate>,
}

impl Outcome {
    pub fn error(key: Option<&str>, error: OpError) -> Outcome {
        Outcome { key: key.map(str::to_owned), status: Status::Error, error: Some(error), ..Outcome::default() }
    }

    pub fn pending(key: &str, partition: &str) -> Outcome {
        Outcome { key: Some(key.into()), partition: Some(partition.into()), ..Outcome::default() }
    }

    /// Whether this is a write's last word.
    pub fn is_final(&self) -> bool {
        matches!(self.status, Status::Committed | Status::Refused)
    }

    pub fn http_status(&self) -> u16 {
        match self.status {
            Status::Committed | Status::Ok => 200,
            Status::Pending => 202,
            Status::Refused => 409,
            Status::Error => self.error.as_ref().map_or(500, |error| error.code.http_status()),
        }
    }
}

/// A derived one would write an error message on the way to every count.
impl<'de> Deserialize<'de> for Tally {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Tally, D::Error> {
        struct Either;

        impl<'de> Visitor<'de> for Either {
            type Value = Tally;

            fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.write_str("a list of units, or a count")
            }

            fn visit_u64<E: Error>(self, count: u64) -> Result<Tally, E> {
                count.try_into().map(Tally::Count).map_err(E::custom)
            }

            fn visit_seq<A: SeqAccess<'de>>(self, units: A) -> Result<Tally, A::Error> {
                Deserialize::deserialize(SeqAccessDeserializer::new(units)).map(Tally::Units)
            }
        }
        deserializer.deserialize_any(Either)
    }
}

impl Tally {
    pub fn of(units: &Units, counts: bool) -> Tally {
        if counts { Tally::Count(units.len() as u32) } else { Tally::Units(units.iter().collect()) }
    }

    pub fn count(&self) -> usize {
        match self {
            Tally::Units(units) => units.len(),
            Tally::Count(count) => *count as usize,
        }
    }
}
