//! What each party's gateway is shown of a partition, and how it knows that nothing was forged or left out.
//!
//! A gateway executes nothing. Its inventory is a *mirror*: for each block it is sent an *extract*, with the changes to
//! availability and the *part* of each party whose key it holds. Others' records are empty in a mirror, as pruned ones
//! are, so every read works on it unchanged. A header commits to all parts of its block, and a snapshot to every party's
//! share of the state. See docs/privacy.md.

pub mod export;
pub mod making;
pub mod mirror;
pub mod restore;
pub mod standings;
pub mod veil;

use bytes::Bytes;
use chimera_ops::Author;
use chimera_types::{Applied, Glance, Hash, Header, Height, Identity, PieceSource, Views};

use crate::extracts::extract::{Extract, Part};
use crate::inventory::Inventory;
use crate::policy::authority::Authority;
use crate::state::side::Side;

/// Whether one of `keys` speaks for `author`, given the authority of each ledger that has a say in that.
pub fn speaks_for<'a>(
    keys: &[Identity],
    author: &Author,
    mut sides: impl Iterator<Item = (u8, &'a Authority)> + Clone,
) -> bool {
    match author {
        Author::Account(name) => keys.iter().any(|key| sides.clone().all(|(_, side)| side.admits(name, key))),
        Author::Operator(own) => {
            sides.any(|(ledger, side)| ledger == *own && keys.iter().any(|key| side.operators.contains(key)))
        }
    }
}

/// Whether a mirror that isn't shown a party's part may thereby miss something. In an opened partition a party has done
/// nothing before the sides have heard of it.
fn may_have_records<'a>(party: &Author, sides: impl Iterator<Item = &'a Side>) -> bool {
    sides.enumerate().all(|(slot, side)| match party {
        Author::Account(name) if slot == 0 || side.partition.is_opened() => {
            side.summary.authority.accounts.contains_key(name)
        }
        Author::Operator(own) if side.ledger == *own && side.partition.is_opened() => {
            !side.summary.authority.operators.is_empty()
        }
        _ => true,
    })
}

impl Inventory {
    /// Whether one of `keys` speaks for `author` in the decided state.
    fn is_entitled(&self, keys: &[Identity], author: &Author) -> bool {
        speaks_for(keys, author, self.sides.iter().map(|side| (side.state.ledger, &*side.decided().summary.authority)))
    }
}

impl Views for Inventory {
    fn extract(&self, block: &Hash, keys: &[Identity]) -> Option<Bytes> {
        self.make_extract(block, keys)
    }

    fn forget_extracts(&mut self, up_to: Height) {
        self.history.forget(up_to);
        self.mirror.iter_mut().for_each(|mirror| mirror.forget(up_to));
    }

    fn guide(&mut self, snapshot: &[Hash], keys: &[Identity], disk: PieceSource) -> Option<Bytes> {
        self.make_guide(snapshot, keys, disk)
    }

    fn exported_piece(
        &mut self,
        snapshot: &[Hash],
        piece: &Hash,
        keys: &[Identity],
        disk: PieceSource,
    ) -> Option<Bytes> {
        self.export_piece(snapshot, piece, keys, disk)
    }

    fn apply(&mut self, header: &Header, extract: &[u8]) -> Result<Applied, String> {
        self.apply_extract(header, extract)
    }

    fn glance(&self, extract: &[u8]) -> Option<Glance> {
        let Extract { parts, .. } = borsh::from_slice(extract).ok()?;
        let entries = parts.iter().flat_map(|(_, part)| &part.batches).map(|placed| placed.entry).collect();
        let has_news = |part: &Part| part.size() > 0 || !part.standings.is_empty() || part.sides.is_some();
        Some(Glance { entries, has_news: parts.iter().any(|(_, part)| has_news(part)) })
    }

    fn recheck(&self, block: &Hash, extract: &[u8]) -> Option<Bytes> {
        self.mirror.as_ref()?.recheck(block, extract)
    }

    fn open_guide(&self, snapshot: &[Hash], guide: &[u8]) -> Option<(Vec<Bytes>, Vec<Hash>)> {
        self.plan_download(snapshot, guide)
    }
}
