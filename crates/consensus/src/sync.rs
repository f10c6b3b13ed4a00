//! What a replica keeps in order to fetch blocks and snapshots from its peers, and to serve theirs.

mod ancestry;
mod block_index;
mod claims;
mod fetcher;
mod inquiry;
mod leeway;
mod leftovers;
mod manifest;
mod outlines;
mod parked;
mod pieces;
mod slices;
mod snapshots;
mod sources;
mod vouchers;

pub(crate) use self::ancestry::Ancestry;
pub(crate) use self::block_index::{BlockIndex, FETCH_BLOCKS_MAX, FETCH_BYTES_MAX};
pub(crate) use self::claims::Claims;
pub(crate) use self::fetcher::{Aim, Answer, BY_HASH, Fetcher, Question};
pub(crate) use self::inquiry::Inquiry;
pub(crate) use self::leftovers::Leftovers;
pub use self::manifest::{Manifest, SnapshotJob};
pub(crate) use self::outlines::{Outlines, Taker};
pub(crate) use self::parked::ParkedFetches;
pub(crate) use self::pieces::WantedPieces;
pub(crate) use self::slices::{Assembly, LongExtracts, Next};
pub(crate) use self::snapshots::{Certified, Snapshots};
pub(crate) use self::vouchers::Vouchers;
