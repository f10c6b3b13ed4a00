//! Read tokens. A chain doesn't fork, so a height on it names a block.

use std::fmt::Write;

use chimera_types::{Height, LedgerId, Network, PartitionId};
use serde::{Deserialize, Serialize};

const PLACES_MAX: usize = 64;

/// A decided block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub partition: PartitionId,
    /// The ledger on whose chain the block is. `None` is a block on the chains of all the partition's ledgers.
    pub ledger: Option<LedgerId>,
    pub height: Height,
}

/// Names the blocks that an answer came from. A read that carries it never answers from before them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Token(pub String);

impl Token {
    pub fn new(network: &Network, places: impl IntoIterator<Item = Place>) -> Token {
        places.into_iter().fold(Token(prefix(network)), Token::and)
    }

    /// Adds a place, such as that where a move arrived.
    pub fn and(mut self, Place { partition, ledger, height }: Place) -> Token {
        // Writing to a string can't fail.
        let _ = match ledger {
            Some(ledger) => write!(self.0, ".{partition}-{ledger}-{height}"),
            None => write!(self.0, ".{partition}-all-{height}"),
        };
        self
    }

    pub fn places(&self, network: &Network) -> Result<Vec<Place>, &'static str> {
        let places = self.0.strip_prefix(&prefix(network)).and_then(|rest| rest.strip_prefix('.'));
        let places = places.ok_or("is not a token of this network")?.splitn(PLACES_MAX, '.');
        places.map(|text| Place::parse(text).filter(|place| place.fits(network)).ok_or("is a damaged token")).collect()
    }
}

fn prefix(network: &Network) -> String {
    format!("1.{}", hex::encode(&network.id().0[..4]))
}

impl Place {
    fn parse(text: &str) -> Option<Place> {
        let (partition, rest) = text.split_once('-')?;
        let (ledger, height) = rest.split_once('-')?;
        let ledger = if ledger == "all" { None } else { Some(ledger.parse().ok()?) };
        Some(Place { partition: partition.parse().ok()?, ledger, height: height.parse().ok()? })
    }

    pub(crate) fn fits(&self, network: &Network) -> bool {
        network.partitions().contains(&self.partition)
            && self.ledger.is_none_or(|ledger| network.ledgers_of(self.partition).contains(&ledger))
    }
}
