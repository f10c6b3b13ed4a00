//! What a client has got back.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use serde::Deserialize;

use super::{Listing, Unit, Units};
use crate::name::{Name, Token};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Committed,
    Refused,
    #[default]
    Pending,
    Error,
    Ok,
}

#[derive(Debug, Default, Deserialize)]
pub struct Outcome {
    pub status: Status,
    pub key: Option<Box<str>>,
    pub partition: Option<Name>,
    pub height: Option<u64>,
    pub index: Option<u32>,
    pub assurance: Option<Name>,
    #[serde(default)]
    pub holds: Box<[Hold]>,
    /// What a move of `all` moved. Reading turns these into `holds`.
    #[serde(default)]
    pub moved: Box<[Lot]>,
    /// That of a change's old partition. Reading turns its `holds` into `released`.
    pub replaced: Option<Box<Outcome>>,
    #[serde(skip)]
    pub released: Box<[Hold]>,
    pub pages: Option<u32>,
    pub reason: Option<Name>,
    pub leg: Option<usize>,
    pub effect: Option<Name>,
    pub error: Option<Failure>,
    pub token: Option<Token>,
    pub free: Option<Listing>,
    pub booked: Option<Listing>,
    pub pending: Option<Listing>,
    pub closed: Option<Listing>,
    pub capacity: Option<Capacity>,
    pub booking: Option<Box<Booking>>,
    pub bookings: Option<Box<[Listed]>>,
    pub account: Option<Box<Standing>>,
    pub statement: Option<Box<Statement>>,
    pub expires_ms: Option<u64>,
    pub time_ms: Option<u64>,
    pub terms: Option<Name>,
    #[serde(default)]
    pub passed_over: Box<[Name]>,
    pub pools: Option<Box<[Row]>>,
    pub changes: Option<Box<[Change]>>,
    #[serde(default)]
    pub moves: Box<[Movement]>,
    pub next: Option<Name>,
    #[serde(default)]
    pub more: bool,
    /// A move or a withdrawal left units whose release had no verdict yet.
    #[serde(default)]
    pub unsettled: bool,
    /// Set by a client that got a certificate which did not verify.
    #[serde(default)]
    pub unverified: bool,
}

impl Outcome {
    /// What a repeated key must get again.
    pub fn result(&self) -> impl PartialEq {
        let verdict = (self.status, self.reason, self.leg, self.effect, self.expires_ms);
        (verdict, self.height, self.index, &self.holds, &self.released, &self.statement)
    }

    /// Whether a refusal names this leg, or none.
    pub fn may_blame(&self, leg: usize) -> bool {
        self.leg.is_none_or(|named| named == leg)
    }

    pub fn is_overlap(&self) -> bool {
        self.assurance.is_some_and(|assurance| assurance.as_str() == "overlap")
    }

    pub fn effect(&self) -> &'static str {
        self.effect.map_or("", Name::as_str)
    }

    pub fn reason(&self) -> &'static str {
        self.reason.map_or("", Name::as_str)
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct Failure {
    pub code: Name,
}

#[derive(Debug, Deserialize)]
pub struct Booking {
    pub state: Name,
    #[serde(default)]
    pub holds: Box<[Hold]>,
    pub expires_ms: Option<u64>,
    pub terms: Option<Name>,
    #[serde(default)]
    pub legs: Box<[LegNote]>,
}

/// What a read shows of a leg besides its units, or what a feed shows of an amendment.
#[derive(Debug, PartialEq, Deserialize)]
pub struct LegNote {
    pub leg: usize,
    pub mark: Option<Box<str>>,
    #[serde(default)]
    pub waive: bool,
    pub ledger: Option<Name>,
    pub terms: Option<Box<str>>,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct Statement {
    pub ledger: Name,
    pub account: Name,
    pub count: u64,
    pub hash: Box<str>,
}

#[derive(Debug, Deserialize)]
pub struct Listed {
    pub account: Name,
    pub booking: Box<str>,
    pub partition: Name,
    #[serde(flatten)]
    pub details: Booking,
}

/// What one ledger allows an account, and how many of its units the account has in one partition.
#[derive(Debug, Deserialize)]
pub struct Standing {
    pub name: Name,
    pub suspended: bool,
    pub max_units: Option<u32>,
    pub units: u64,
}

/// One pool of a search.
#[derive(Debug, Deserialize)]
pub struct Row {
    pub pool: Name,
    pub free: u32,
    pub booked: u32,
    pub pending: u32,
    #[serde(default)]
    pub closed: u32,
    #[serde(default)]
    pub elsewhere: BTreeMap<Name, u32>,
    pub capacity: Option<Capacity>,
}

/// A supplier's count of a pool.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Capacity {
    pub units: u64,
    pub version: u64,
}

/// One item of a feed.
#[derive(Debug, PartialEq, Deserialize)]
pub struct Change {
    pub height: u64,
    pub account: Name,
    pub booking: Box<str>,
    pub state: Name,
    pub holds: Box<[Hold]>,
    /// What a cancel or a revocation of some legs has freed. The state is then unchanged.
    pub released: Option<Box<[Hold]>>,
    pub terms: Option<Box<str>>,
    pub time_ms: Option<u64>,
    pub replaced_by: Option<Box<str>>,
    pub revoked_by: Option<Name>,
    pub amended: Option<LegNote>,
    pub intent: Option<IntentNote>,
    pub extended_to_ms: Option<u64>,
    pub reason: Option<Box<str>>,
    #[serde(default)]
    pub legs: Box<[LegNote]>,
    /// How many bytes the history has put in front of the booking's key.
    #[serde(skip)]
    pub qualifier: usize,
}

/// A step of a change of suppliers, which leaves the booking as it is.
#[derive(Debug, PartialEq, Deserialize)]
pub struct IntentNote {
    pub key: Box<str>,
    pub state: Name,
    pub expires_ms: u64,
}

impl Change {
    /// Whether its booking enters the state, and wasn't in it already.
    pub fn is_step(&self) -> bool {
        self.released.is_none() && self.amended.is_none() && self.extended_to_ms.is_none() && self.intent.is_none()
    }
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct Hold {
    #[serde(default)]
    pub leg: usize,
    pub ledger: Name,
    pub pool: Name,
    pub units: Box<[Unit]>,
}

/// A move or a withdrawal in a ledger's feed.
#[derive(Debug, PartialEq, Deserialize)]
pub struct Movement {
    pub height: u64,
    pub key: Box<str>,
    pub to: Option<Name>,
    pub moved: Box<[Lot]>,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct Lot {
    pub pool: Name,
    pub units: Units,
}

impl Hold {
    pub fn set(&self) -> RoaringBitmap {
        self.units.iter().map(|unit| u32::from(*unit)).collect()
    }
}
