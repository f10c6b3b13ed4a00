//! Read tokens. A chain doesn't fork, so a height on it names a block, until a recovery cuts the chain short.

use std::fmt::{self, Write};

use chimera_types::{Hash, Height, LedgerId, Network, PartitionId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

const FORMAT: &str = "1.";
/// Stands between a ledger's number and the start of its charter's id.
const CHARTER: &str = "-charter-";
/// The text of a token with two places.
const USUAL_BYTES: usize = 48;

/// A read usually names one place or two, which need no allocation.
pub type Places = SmallVec<[Place; 2]>;

/// A decided block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub partition: PartitionId,
    /// The ledger on whose chain the block is. `None` is a block on the chains of all the partition's ledgers.
    pub ledger: Option<LedgerId>,
    pub height: Height,
    pub cuts: Cuts,
}

/// The recoveries that had cut a place's chains short when it was named.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Cuts {
    pub count: u8,
    /// A digest of their plans, which tells two recoveries from one backup apart.
    pub plans: [u8; 8],
    /// The digest has only its first byte, as in a token of 0.3.0.
    pub is_short: bool,
}

impl Cuts {
    pub const MAX: Cuts = Cuts { count: u8::MAX, plans: [u8::MAX; 8], is_short: true };

    /// The recovery by one plan. Its digest begins as a short one does, and the other bytes cover the rest of the plan's.
    pub fn of(plan: &Hash) -> Cuts {
        let mut plans = [plan.0[0], 0, 0, 0, 0, 0, 0, 0];
        plan.0[1..].iter().zip((1..plans.len()).cycle()).for_each(|(byte, at)| plans[at] ^= byte);
        Cuts { count: 1, plans, is_short: false }
    }

    /// These and the others, in any order.
    pub fn and(self, others: Cuts) -> Cuts {
        let plans = std::array::from_fn(|at| self.plans[at] ^ others.plans[at]);
        Cuts { count: self.count.saturating_add(others.count), plans, is_short: self.is_short || others.is_short }
    }

    /// Whether these are the `known` ones, as far as their digest tells.
    pub fn matches(&self, known: &Cuts) -> bool {
        self.count == known.count && known.plans.starts_with(self.digest())
    }

    /// Appends them to a leaf.
    #[inline]
    pub(crate) fn push(&self, bytes: &mut Vec<u8>) {
        bytes.push(self.count);
        if self.count > 0 {
            bytes.extend_from_slice(self.digest());
        }
    }

    /// Takes them from a leaf.
    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Cuts> {
        match *bytes.split_off_first()? {
            0 => Some(Cuts::default()),
            count => Cuts::with_digest(count, bytes.split_off(..size_of::<u64>())?),
        }
    }

    fn digest(&self) -> &[u8] {
        if self.is_short { &self.plans[..1] } else { &self.plans }
    }

    fn with_digest(count: u8, digest: &[u8]) -> Option<Cuts> {
        match *digest {
            _ if count == 0 => None,
            [first] => Some(Cuts { count, plans: [first, 0, 0, 0, 0, 0, 0, 0], is_short: true }),
            _ => Some(Cuts { count, plans: digest.try_into().ok()?, is_short: false }),
        }
    }

    fn parse(text: &str) -> Option<Cuts> {
        let (count, digest) = text.split_once('-')?;
        Cuts::with_digest(count.parse().ok()?, &const_hex::decode(digest).ok()?)
    }

    /// 0.3.0 put as many zeros before the partition as the digest's byte, and before the height one more than the count.
    fn from_zeros(partition: &str, height: &str) -> Option<Cuts> {
        let zeros = |number: &str| number.len().checked_sub(number.trim_start_matches('0').len().max(1));
        Cuts::with_digest(zeros(height)?.checked_sub(1)?.try_into().ok()?, &[zeros(partition)?.try_into().ok()?])
    }
}

impl fmt::Display for Cuts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.count, const_hex::encode(self.digest()))
    }
}

impl From<Cuts> for String {
    fn from(cuts: Cuts) -> String {
        cuts.to_string()
    }
}

impl TryFrom<String> for Cuts {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Cuts, &'static str> {
        Cuts::parse(&text).filter(|cuts| !cuts.is_short).ok_or("recoveries are a count and a digest")
    }
}

/// Names the blocks that an answer came from. A read that carries it never answers from before them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Token(pub String);

impl Token {
    /// For a read's token.
    pub const PLACES_MAX: usize = 64;
    /// An operator's write names each partition that it has reached, and a ledger may have as many listed ones as sides.
    const ARRIVALS_MAX: usize = 2 * crate::limits::SIDES_MAX;

    pub fn new(network: &Network, places: impl IntoIterator<Item = Place>) -> Token {
        let mut text = String::with_capacity(USUAL_BYTES);
        text.extend([FORMAT, tag(&network.id()).as_str()]);
        places.into_iter().fold(Token(text), Token::and)
    }

    /// Adds a place, such as that where a move arrived.
    pub fn and(mut self, Place { partition, ledger, height, cuts }: Place) -> Token {
        let [a, b, c] = &mut [itoa::Buffer::new(); 3];
        let ledger = ledger.map_or("all", |ledger| b.format(ledger));
        match partition.number() {
            Some(number) => self.0.extend([".", a.format(number)]),
            None => write!(self.0, ".{partition}").expect("writing to memory cannot fail"),
        }
        self.0.extend(["-", ledger, "-", c.format(height)]);
        if cuts.count > 0 {
            write!(self.0, "-{cuts}").expect("writing to memory cannot fail");
        }
        self
    }

    /// Adds which charter a ledger's number stands for, if it has one.
    pub fn and_charter_of(mut self, ledger: LedgerId, network: &Network) -> Token {
        if let Some(id) = network.charter_id(ledger) {
            write!(self.0, ".{ledger}{CHARTER}{}", tag(&id).as_str()).expect("writing to memory cannot fail");
        }
        self
    }

    /// The ledgers of which this network has another charter than the token's author.
    pub fn rival_ledgers(&self, network: &Network) -> impl Iterator<Item = LedgerId> {
        let named = self.parts(network).into_iter().flatten().filter_map(parse_charter);
        let is_rival =
            |(ledger, id): &(LedgerId, [u8; 4])| network.charter_id(*ledger).is_some_and(|own| !own.0.starts_with(id));
        named.filter(is_rival).map(|(ledger, _)| ledger)
    }

    /// Fails unless this network has all of its partitions.
    pub fn places(&self, network: &Network) -> Result<Places, &'static str> {
        self.places_that(Place::fits, network)
    }

    /// The places of an answer's token. It may name a partner's partitions, whose charter the caller needn't have.
    pub fn answered_places(&self, network: &Network) -> Result<Places, &'static str> {
        let fits = |place: &Place, network: &Network| {
            let may_need_charter = place.partition.is_opened() || place.partition.chartered_ledger().is_some();
            if may_need_charter { place.may_fit(network) } else { place.fits(network) }
        };
        self.places_that(fits, network)
    }

    pub(crate) fn places_that(
        &self,
        fit: fn(&Place, &Network) -> bool,
        network: &Network,
    ) -> Result<Places, &'static str> {
        let places = self.parse(network).ok_or("is not a token of this network")?;
        places.map(|place| place.filter(|place| fit(place, network)).ok_or("is a damaged token")).collect()
    }

    /// Its places, with those in partitions that must have been added since.
    pub fn claimed_places(&self, network: &Network) -> impl Iterator<Item = Place> {
        self.parse(network).into_iter().flatten().flatten().filter(|place| place.may_fit(network))
    }

    pub(crate) fn is_ahead_of(&self, network: &Network) -> bool {
        self.claimed_places(network).any(|place| !network.knows(place.partition))
    }

    fn parse(&self, network: &Network) -> Option<impl Iterator<Item = Option<Place>>> {
        // The first part is always a place.
        let places = self.parts(network)?.enumerate().filter(|&(at, part)| at == 0 || parse_charter(part).is_none());
        Some(places.map(|(_, place)| Place::parse(place)))
    }

    fn parts<'a>(&'a self, network: &Network) -> Option<impl Iterator<Item = &'a str> + use<'a>> {
        let tag = tag(&network.id());
        let parts = [FORMAT, tag.as_str(), "."].into_iter().try_fold(self.0.as_str(), str::strip_prefix)?;
        Some(parts.splitn(1 + Token::ARRIVALS_MAX, ['.']))
    }
}

fn tag(id: &Hash) -> const_hex::Buffer<4> {
    const_hex::Buffer::new().const_format(&std::array::from_fn(|index| id.0[index]))
}

fn parse_charter(part: &str) -> Option<(LedgerId, [u8; 4])> {
    let (ledger, rest) = part.split_at(part.find('-')?);
    Some((ledger.parse().ok()?, const_hex::decode_to_array(rest.strip_prefix(CHARTER)?).ok()?))
}

impl Place {
    pub fn new(partition: PartitionId, ledger: Option<LedgerId>, height: Height) -> Place {
        Place { partition, ledger, height, cuts: Cuts::default() }
    }

    fn parse(text: &str) -> Option<Place> {
        let (partition, rest) = text.split_once(['-'])?;
        let (ledger, height) = rest.split_once(['-'])?;
        let ledger = if ledger == "all" { None } else { Some(ledger.parse().ok()?) };
        let (height, cuts) = match height.split_once(['-']) {
            Some((height, cuts)) => (height, Cuts::parse(cuts)?),
            None => (height, Cuts::from_zeros(partition, height).unwrap_or_default()),
        };
        Some(Place { partition: partition.parse().ok()?, ledger, height: height.parse().ok()?, cuts })
    }

    /// It fits, or is in a partition that was added after those that are known here.
    pub(crate) fn may_fit(&self, network: &Network) -> bool {
        !network.knows(self.partition) || self.fits(network)
    }

    pub(crate) fn fits(&self, network: &Network) -> bool {
        network.knows(self.partition)
            && self.ledger.is_none_or(|ledger| network.ledgers_of(self.partition).contains(&ledger))
    }
}
