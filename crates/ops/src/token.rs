//! Read tokens. A chain doesn't fork, so a height on it names a block, until a recovery cuts the chain short.

use chimera_types::{Height, LedgerId, Network, PartitionId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

const FORMAT: &str = "1.";
const PLACES_MAX: usize = 64;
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
    pub cuts: Option<Cuts>,
}

/// The recoveries that had cut a place's chains short when it was named. They are written as leading zeros, since the
/// verifiers of 0.2.0 refuse a token with any other addition.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cuts {
    /// The height has so many zeros, and one more.
    pub count: u8,
    /// A digest of their plans, which tells two recoveries from one backup apart. The partition has so many zeros.
    pub plans: u8,
}

impl Cuts {
    pub const MAX: Cuts = Cuts { count: u8::MAX, plans: u8::MAX };

    /// These and the others, in any order.
    pub fn and(self, others: Cuts) -> Cuts {
        Cuts { count: self.count.saturating_add(others.count), plans: self.plans ^ others.plans }
    }
}

/// Names the blocks that an answer came from. A read that carries it never answers from before them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Token(pub String);

impl Token {
    pub fn new(network: &Network, places: impl IntoIterator<Item = Place>) -> Token {
        let mut text = String::with_capacity(USUAL_BYTES);
        text.extend([FORMAT, network_tag(network).as_str()]);
        places.into_iter().fold(Token(text), Token::and)
    }

    /// Adds a place, such as that where a move arrived.
    pub fn and(mut self, Place { partition, ledger, height, cuts }: Place) -> Token {
        let [a, b, c] = &mut [itoa::Buffer::new(); 3];
        let ledger = ledger.map_or("all", |ledger| b.format(ledger));
        self.0.push('.');
        self.0.extend(std::iter::repeat_n('0', cuts.map_or(0, |cuts| cuts.plans.into())));
        self.0.extend([a.format(partition), "-", ledger, "-"]);
        self.0.extend(std::iter::repeat_n('0', cuts.map_or(0, |cuts| usize::from(cuts.count) + 1)));
        self.0.push_str(c.format(height));
        self
    }

    /// Fails unless this network has all of its partitions.
    pub fn places(&self, network: &Network) -> Result<Places, &'static str> {
        self.places_that(Place::fits, network)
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
        self.claimed_places(network).any(|place| place.partition >= network.partitions().end)
    }

    fn parse(&self, network: &Network) -> Option<impl Iterator<Item = Option<Place>>> {
        let tag = network_tag(network);
        let places = [FORMAT, tag.as_str(), "."].into_iter().try_fold(self.0.as_str(), str::strip_prefix)?;
        Some(places.splitn(PLACES_MAX, ['.']).map(Place::parse))
    }
}

fn network_tag(network: &Network) -> const_hex::Buffer<4> {
    const_hex::Buffer::new().const_format(&std::array::from_fn(|index| network.id().0[index]))
}

impl Place {
    pub fn new(partition: PartitionId, ledger: Option<LedgerId>, height: Height) -> Place {
        Place { partition, ledger, height, cuts: None }
    }

    fn parse(text: &str) -> Option<Place> {
        let (partition, rest) = text.split_once(['-'])?;
        let (ledger, height) = rest.split_once(['-'])?;
        let ledger = if ledger == "all" { None } else { Some(ledger.parse().ok()?) };
        let zeros = |number: &str| number.len().checked_sub(number.trim_start_matches('0').len().max(1));
        let count = zeros(height)?.checked_sub(1).and_then(|count| count.try_into().ok());
        let cuts = count.zip(zeros(partition)?.try_into().ok()).map(|(count, plans)| Cuts { count, plans });
        Some(Place { partition: partition.parse().ok()?, ledger, height: height.parse().ok()?, cuts })
    }

    /// It fits, or is in a partition that was added after those that are known here.
    pub(crate) fn may_fit(&self, network: &Network) -> bool {
        self.partition >= network.partitions().end || self.fits(network)
    }

    pub(crate) fn fits(&self, network: &Network) -> bool {
        network.partitions().contains(&self.partition)
            && self.ledger.is_none_or(|ledger| network.ledgers_of(self.partition).contains(&ledger))
    }
}
