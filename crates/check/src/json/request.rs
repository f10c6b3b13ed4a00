//! What a client has sent.

use std::fmt;

use serde::{Deserialize, Deserializer, de};

use super::{Hold, Listing, Lot, Units};
use crate::changing::OldTrip;
use crate::name::{Name, Token};
use crate::rules::GivenRules;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Book,
    Cancel,
    Confirm,
    Extend,
    Move,
    Stock,
    Withdraw,
    Retire,
    AdmitAccount,
    LimitAccount,
    SuspendAccount,
    RotateOperator,
    AllowPartners,
    LeavePartner,
    Close,
    Reopen,
    SetRules,
    SetCapacity,
    Revoke,
    Amend,
    Attest,
    Statement,
    ReadPool,
    ReadBooking,
    ListBookings,
    ReadAccount,
    Search,
    Feed,
    /// A [change of suppliers](crate::changing) that its old partition has refused.
    #[serde(skip)]
    Intent,
    #[default]
    #[serde(other)]
    Other,
}

impl Kind {
    pub fn is_read(self) -> bool {
        matches!(
            self,
            Self::ReadPool | Self::ReadBooking | Self::ListBookings | Self::ReadAccount | Self::Search | Self::Feed
        )
    }
}

#[derive(Debug, Default, Deserialize)]
pub struct Request {
    pub op: Kind,
    #[serde(default)]
    pub key: Box<str>,
    pub traveler: Option<Box<str>>,
    pub terms: Option<Box<str>>,
    #[serde(default)]
    pub legs: Box<[Leg]>,
    pub hold_ms: Option<u64>,
    /// These two are filled in from `original`.
    #[serde(skip)]
    pub replaces: Option<Box<str>>,
    #[serde(skip)]
    pub replaces_in: Option<Name>,
    #[serde(rename = "replaces")]
    original: Option<Original>,
    /// It books the new legs of a [change of suppliers](crate::changing), or else releases the old ones.
    #[serde(skip)]
    pub old_trip: Option<Box<OldTrip>>,
    #[serde(skip)]
    pub is_finish: bool,
    on_revoke: Option<Name>,
    #[serde(default)]
    pub give_up: bool,
    pub booking: Option<Box<str>>,
    #[serde(default)]
    pub partition: Name,
    #[serde(default)]
    pub ledger: Name,
    #[serde(default)]
    pub pool: Name,
    #[serde(default)]
    pub pools: Box<[Name]>,
    pub count: Option<u64>,
    /// These two are filled in from `amount`. A `set_capacity` that has no capacity lifts it.
    #[serde(skip)]
    pub units: Option<Units>,
    #[serde(skip)]
    pub capacity: Option<u64>,
    #[serde(rename = "units")]
    amount: Option<Listing>,
    #[serde(default)]
    pub version: u64,
    #[serde(default)]
    pub all: bool,
    #[serde(default)]
    pub same_units: bool,
    #[serde(default)]
    pub all_or_none: bool,
    #[serde(default)]
    pub create: bool,
    pub page: Option<u32>,
    /// Where a move begins, and what an amendment expects its leg to have. They are filled in from `source`.
    #[serde(skip)]
    pub from: Option<Name>,
    #[serde(skip)]
    pub expected: Option<Box<[Lot]>>,
    #[serde(rename = "from")]
    source: Option<Source>,
    /// The pools whose units stay in a leg that is amended.
    #[serde(default, rename = "keep")]
    pub kept_pools: Box<[Name]>,
    /// Where a move goes. Like an amendment's `legs`, it is filled in from `target`.
    #[serde(skip)]
    pub to: Option<Name>,
    #[serde(rename = "to")]
    target: Option<Target>,
    pub leg: Option<usize>,
    #[serde(default)]
    pub waive: bool,
    pub mark: Option<Box<str>>,
    pub consistency: Option<Name>,
    pub assurance: Option<Name>,
    #[serde(default)]
    pub after: Box<[Token]>,
    pub prefix: Option<Name>,
    pub cursor: Option<Name>,
    pub limit: Option<u32>,
    pub account: Option<Name>,
    #[serde(default)]
    pub identities: Box<[Name]>,
    pub max_units: Option<u32>,
    #[serde(default)]
    pub suspended: bool,
    pub rules: Option<Box<GivenRules>>,
    #[serde(default)]
    pub merge: bool,
    partner: Option<Name>,
    #[serde(default)]
    partners: Box<[Name]>,
    charter: Option<Box<serde_json::Value>>,
}

#[derive(Debug, Deserialize)]
#[serde(untagged)]
enum Target {
    Partition(Name),
    Units(Box<WrittenLeg>),
}

#[derive(Debug, Deserialize)]
#[serde(untagged)]
enum Source {
    Partition(Name),
    Units(Box<[Lot]>),
}

#[derive(Debug, Deserialize)]
#[serde(untagged)]
enum Original {
    Key(Box<str>),
    Placed { partition: Name, booking: Box<str> },
}

impl Request {
    /// An operation on a booking.
    pub fn about(op: Kind, key: String, partition: Name, booking: Box<str>, legs: Box<[Leg]>) -> Request {
        Request { op, key: key.into(), partition, booking: Some(booking), legs, ..Request::default() }
    }

    /// An amendment that moves its leg gets that among its `legs`, after as many empty ones as its number says.
    pub fn complete(&mut self) {
        match self.original.take() {
            Some(Original::Key(key)) => self.replaces = Some(key),
            Some(Original::Placed { partition, booking }) => {
                (self.replaces, self.replaces_in) = (Some(booking), Some(Name::partition_of(partition.ledgers())))
            }
            None => {}
        }
        match self.amount.take() {
            Some(Listing::Units(units)) => self.units = Some(Units(units)),
            Some(Listing::Count(count)) => self.capacity = Some(count),
            None => {}
        }
        match self.source.take() {
            Some(Source::Partition(name)) => self.from = Some(name),
            Some(Source::Units(lots)) => self.expected = Some(lots),
            None => {}
        }
        match self.target.take() {
            Some(Target::Partition(name)) => self.to = Some(name),
            Some(Target::Units(leg)) => {
                let before = (0..self.leg.unwrap_or(0).min(63)).map(|_| Leg::default());
                self.legs = before.chain([Leg { ledger: self.ledger, ..Leg::from(*leg) }]).collect();
            }
            None => {}
        }
    }

    /// What a repeated key must repeat.
    pub fn body(&self) -> impl PartialEq {
        let marketplace = (&self.traveler, &self.terms, &self.legs, self.hold_ms, &self.replaces, &self.booking);
        let operator =
            (self.ledger, self.pool, &self.pools, self.count, &self.units, self.all, self.page, self.from, self.to);
        let rules = self.rules.as_ref().map(|given| (given.rules, self.merge.then_some(&given.names)));
        let standing =
            (self.account, &self.identities, self.max_units, self.suspended, rules, self.capacity, self.version);
        let flags = [self.same_units, self.all_or_none, self.create, self.revokes_by_leg()];
        (
            self.op,
            self.partition,
            marketplace,
            operator,
            standing,
            flags,
            (self.partner, &self.partners, &self.charter),
            (self.leg, self.waive, &self.mark, &self.kept_pools, &self.expected, &self.old_trip),
        )
    }

    /// Those that it allows or leaves.
    pub fn named_partners(&self) -> impl Iterator<Item = Name> {
        let chartered = self.charter.as_ref().and_then(|charter| charter["ledger"]["name"].as_str().map(Name::new));
        self.partners.iter().copied().chain(self.partner).chain(chartered)
    }

    pub fn revokes_by_leg(&self) -> bool {
        self.on_revoke.is_some_and(|word| word.as_str() == "leg")
    }

    /// What the leg with this number keeps, unless it is a new sale.
    pub fn keep(&self, leg: usize) -> Option<&Keep> {
        self.legs.get(leg)?.keep.as_deref()
    }

    /// Whether one of its holds is a new sale, and not carried over.
    pub fn sells(&self, hold: &Hold) -> bool {
        self.keep(hold.leg).is_none_or(|keep| keep.add.contains(&hold.pool)) && !self.kept_pools.contains(&hold.pool)
    }

    /// Whether an answer shows the `terms` that this booking has.
    pub fn has_terms(&self, shown: Option<&str>) -> bool {
        self.terms.as_deref().map(str::to_lowercase).as_deref() == shown
    }

    /// The booking that this one stands beside until it is confirmed, if it is a held replacement.
    pub fn original(&self) -> Option<&str> {
        self.replaces.as_deref().filter(|_| self.hold_ms.is_some())
    }

    /// Whether two legs name one pool. Each may then give way to the other.
    pub fn has_rival_legs(&self) -> bool {
        fn pools(leg: &Leg) -> impl Iterator<Item = (Name, Name)> {
            leg.options.iter().flat_map(|option| &option.pools).map(|pool| (leg.ledger, *pool))
        }
        let shares = |one: &Leg, other: &Leg| {
            one.ledger == other.ledger && pools(one).any(|pool| pools(other).any(|theirs| theirs == pool))
        };
        self.legs.iter().enumerate().any(|(at, leg)| self.legs[..at].iter().any(|earlier| shares(leg, earlier)))
    }

    /// The chains that order this operation.
    pub fn chain(&self) -> Chain {
        let own = |partition| Chain { partition, ledger: Some(self.ledger) };
        match self.op {
            Kind::Book if let Some(partition) = self.replaces_in => Chain::joint(partition),
            Kind::Book => Chain::joint(Name::partition_of(self.legs.iter().map(|leg| leg.ledger))),
            Kind::Cancel | Kind::Confirm | Kind::Extend | Kind::Amend | Kind::Feed => Chain::joint(self.partition),
            Kind::Attest | Kind::Statement | Kind::Intent => Chain::joint(self.partition),
            Kind::ReadBooking | Kind::ListBookings | Kind::ReadAccount => Chain::joint(self.partition),
            Kind::Move | Kind::Withdraw | Kind::ReadPool | Kind::Search => own(self.from.unwrap_or(self.partition)),
            Kind::Revoke if self.booking.is_some() => own(self.partition),
            _ => own(self.ledger),
        }
    }
}

/// One ledger's chain in a partition or, with no ledger, the joint blocks that are on all of its chains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Chain {
    pub partition: Name,
    pub ledger: Option<Name>,
}

impl Chain {
    pub fn joint(partition: Name) -> Self {
        Self { partition, ledger: None }
    }

    /// The chains of single ledgers that have what this one has.
    pub fn sides(self) -> impl Iterator<Item = Chain> {
        let ledgers = self.partition.ledgers().filter(move |ledger| self.ledger.is_none_or(|own| own == *ledger));
        ledgers.map(move |ledger| Chain { ledger: Some(ledger), ..self })
    }
}

#[derive(Debug, Default)]
pub struct Leg {
    pub ledger: Name,
    /// Those of a kept leg are the ones that it may first have been sold by.
    pub options: Box<[Wanted]>,
    pub keep: Option<Box<Keep>>,
    /// A cancel names a leg by its number alone.
    pub number: Option<u64>,
}

impl PartialEq for Leg {
    fn eq(&self, other: &Self) -> bool {
        (self.ledger, self.number, &self.keep) == (other.ledger, other.number, &other.keep)
            && (self.keep.is_some() || self.options == other.options)
    }
}

/// A leg of the replaced booking, or only some of its pools or units, and any pools that it gains.
#[derive(Debug, PartialEq)]
pub struct Keep {
    pub add: Box<[Name]>,
    pub same_units: bool,
    /// That of the added pools, if there are any.
    pub offer: Option<Box<Offer>>,
    pub from: usize,
    pub pools: Box<[Name]>,
    pub units: Option<Units>,
}

impl<'de> Deserialize<'de> for Leg {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(LegVisitor)
    }
}

struct LegVisitor;

impl<'de> de::Visitor<'de> for LegVisitor {
    type Value = Leg;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a leg, or its number")
    }

    fn visit_u64<E>(self, number: u64) -> Result<Leg, E> {
        Ok(Leg { number: Some(number), ..Leg::default() })
    }

    fn visit_map<A: de::MapAccess<'de>>(self, fields: A) -> Result<Leg, A::Error> {
        WrittenLeg::deserialize(de::value::MapAccessDeserializer::new(fields)).map(Leg::from)
    }
}

/// One option of a leg.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Wanted {
    pub pools: Box<[Name]>,
    pub count: Option<u64>,
    pub units: Option<Units>,
    #[serde(default)]
    pub same_units: bool,
    pub offer: Option<Box<Offer>>,
}

impl Wanted {
    /// Whether it takes units for more than tokens, which those of a pool with a count are.
    pub fn names_units(&self) -> bool {
        self.same_units || self.units.is_some()
    }
}

/// Its signature is taken on trust, as a certificate's is.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Offer {
    pub signer: Name,
    pub terms: Box<str>,
    pub expires_ms: u64,
    pub cancel_until_ms: Option<u64>,
}

#[derive(Debug, Deserialize)]
struct WrittenLeg {
    offer: Option<Box<Offer>>,
    #[serde(default)]
    ledger: Name,
    keep: Option<usize>,
    #[serde(default)]
    add: Box<[Name]>,
    any_of: Option<Box<[Wanted]>>,
    #[serde(default)]
    pools: Box<[Name]>,
    count: Option<u64>,
    units: Option<Units>,
    #[serde(default)]
    same_units: bool,
}

impl From<WrittenLeg> for Leg {
    fn from(WrittenLeg { ledger, keep, add, any_of, pools, count, units, same_units, offer }: WrittenLeg) -> Self {
        if let Some(from) = keep {
            let added = Wanted { pools: add.clone(), count: None, units: None, same_units, offer: offer.clone() };
            let options = Some(added).filter(|_| !add.is_empty()).into_iter().collect();
            let keep = Some(Box::new(Keep { from, pools, units, add, same_units, offer }));
            return Self { ledger, options, keep, number: None };
        }
        let mut options = any_of.unwrap_or_else(|| Box::new([Wanted { pools, count, units, same_units, offer }]));
        options.iter_mut().for_each(|option| option.same_units |= same_units);
        Self { ledger, options, ..Self::default() }
    }
}
