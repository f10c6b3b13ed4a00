//! The form of an extract, and the tree of hashes that ties it to a header.
//!
//! The tree's leaves are the public part, a part for each ledger of the block, and in a joint block one for each account.
//! A solo block has one for each account that pulls in it, or for all if its [`Sequel`] concerns them.
//! Every part but the first is salted, so that its hash doesn't show whether it is empty.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::Author;
use chimera_ops::codec::{Var, append};
use chimera_types::merkle::{self, Tree};
use chimera_types::{Alias, Hash, PartitionId, Rules, ValidatorSet};

use crate::channels::ChannelStatus;
use crate::extracts::keys::Keys;
use crate::extracts::sparse::Sparse;
use crate::policy::holders::HolderNews;
use crate::policy::hush::Hearing;
use crate::policy::openings::SidesNews;
use crate::policy::policies::Policy;
use crate::policy::recount::Recount;
use crate::policy::siblings::Sibling;
use crate::records::format::Pruned;
use crate::records::receipts::{Placed, Proven};
use crate::state::deadlines::Changes;
use crate::state::mirrored::Listed;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Extract {
    /// An encoded [`Public`].
    pub public: Bytes,
    pub leaf_count: u32,
    /// With their positions among the leaves, ascending.
    pub parts: Vec<(u32, Part)>,
    pub siblings: Vec<Hash>,
    /// The outcomes of the parts' batches. Validators keep them only for a while.
    pub outcomes: Option<Proven>,
}

/// What every follower learns of a block.
pub struct Public {
    pub rules: Rules,
    /// One for each of the block's links.
    pub sides: Vec<SideNews>,
    /// Unless it is a solo block or a merge.
    pub book: Option<BookNews>,
    /// The root of the [tree of heads](crate::channels::heads), from rules 4 on. A follower lacks the salts.
    pub heads: Hash,
    pub sequel: Sequel,
}

/// No [`Sequel`] has this tag. Only a block that ends a retelling has it, with each side's flag, before its sequel.
const RETOLD_TAG: u8 = 4;
/// Nor this. A block with a stale side has it after that, with each side's [`Hearing`].
const HEARING_TAG: u8 = 16;

impl BorshSerialize for Public {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.rules, &self.sides, &self.book).serialize(writer)?;
        if let Some(book) = self.book.as_ref().filter(|_| self.rules.passes_over_capped_options()) {
            Some(book.recount).filter(|recount| recount.begun_ms > 0).serialize(writer)?;
        }
        for side in self.sides.iter().filter(|_| self.rules.forms_a_star()) {
            Some(&side.star).filter(|&star| *star != StarNews::default()).serialize(writer)?;
        }
        if self.rules.has_tree_of_heads() {
            self.heads.serialize(writer)?;
        }
        if self.sides.iter().any(|side| side.is_retold) {
            (RETOLD_TAG, Vec::from_iter(self.sides.iter().map(|side| side.is_retold))).serialize(writer)?;
        }
        if self.sides.iter().any(|side| side.hearing != Hearing::Current) {
            (HEARING_TAG, Vec::from_iter(self.sides.iter().map(|side| side.hearing))).serialize(writer)?;
        }
        self.sequel.serialize(writer)
    }
}

impl BorshDeserialize for Public {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Public> {
        let (rules, mut sides, mut book) = <(Rules, Vec<SideNews>, Option<BookNews>)>::deserialize_reader(reader)?;
        if let Some(book) = book.as_mut().filter(|_| rules.passes_over_capped_options()) {
            book.recount = Option::deserialize_reader(reader)?.unwrap_or_default();
        }
        for side in sides.iter_mut().filter(|_| rules.forms_a_star()) {
            side.star = Option::deserialize_reader(reader)?.unwrap_or_default();
        }
        let heads = if rules.has_tree_of_heads() { Hash::deserialize_reader(reader)? } else { Hash::ZERO };
        let mut tag = [u8::deserialize_reader(reader)?];
        if tag == [RETOLD_TAG] {
            let flags = Vec::<bool>::deserialize_reader(reader)?;
            sides.iter_mut().zip(flags).for_each(|(side, flag)| side.is_retold = flag);
            tag = [u8::deserialize_reader(reader)?];
        }
        if tag == [HEARING_TAG] {
            let all = Vec::<Hearing>::deserialize_reader(reader)?;
            sides.iter_mut().zip(all).for_each(|(side, hearing)| side.hearing = hearing);
            tag = [u8::deserialize_reader(reader)?];
        }
        Ok(Public { rules, sides, book, heads, sequel: Sequel::deserialize_reader(&mut tag.chain(reader))? })
    }
}

/// What else a follower must know of a block. The first two are encoded as older releases encode a `bool`.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Sequel {
    Nothing,
    Snapshot,
    /// It is a recovery that may have lost blocks.
    Rewind(crate::policy::rewinds::Cut),
    /// It is a solo block that changes some account's cap or suspension.
    Standings,
    /// It is a [`Sequel::Rewind`] whose plan says how the kept chains ended.
    RewindTo(crate::policy::rewinds::Cut, crate::policy::rewinds::Tail) = RETOLD_TAG + 1,
}

impl Sequel {
    /// Whether every account has a part even if the block is solo.
    pub fn concerns_accounts(&self) -> bool {
        matches!(self, Sequel::Rewind(_) | Sequel::RewindTo(..) | Sequel::Standings)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SideNews {
    pub new_pools: Vec<String>,
    /// See [`super::effects`].
    pub effects: Vec<u8>,
    pub next_set: Option<Arc<ValidatorSet>>,
    pub keys: Keys,
    /// By peer, those that are new or have changed.
    pub channels: Vec<(Alias, ChannelStatus)>,
    /// The ordinals of the holds that have lapsed.
    pub lapsed: Vec<Var>,
    pub policies: Vec<(u32, Policy)>,
    /// How many orders to revoke the side has had.
    pub orders: Var,
    /// The pages of pools that the block has pruned.
    pub pruned: Vec<u32>,
    /// Whether the base chain's retelling after a recovery ends with this block.
    #[borsh(skip)]
    pub is_retold: bool,
    #[borsh(skip)]
    pub hearing: Hearing,
    /// It follows the book's news, from rules 4 on.
    #[borsh(skip)]
    pub star: StarNews,
}

#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StarNews {
    pub siblings: Vec<(PartitionId, Sibling)>,
    pub holders: HolderNews,
    /// The set that a side of an opened partition begins with.
    pub first_set: Option<Arc<ValidatorSet>>,
    pub has_left: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct BookNews {
    pub end: Var,
    /// How many of each side's orders to revoke are carried out.
    pub revoked: Vec<Var>,
    pub pruned: Pruned,
    pub deadlines: Changes,
    /// The earliest of all deadlines, rounded like them.
    pub first_deadline_ms: Option<u64>,
    /// It follows the others from rules 3 on.
    #[borsh(skip)]
    pub recount: Recount,
}

/// An account as the book knows it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Holder {
    pub name: String,
    /// It has none until it sends its first batch.
    pub number: Option<u32>,
}

#[derive(Clone)]
pub struct Part {
    pub salt: Hash,
    /// The party's batches in the block.
    pub batches: Vec<Placed>,
    pub records: Records,
    pub standings: Vec<Listed>,
    /// Only a base chain has any.
    pub sides: Option<SidesNews>,
    pub party: Party,
}

/// No [`Party`] has this tag. It comes before a part's news of sides, if there is any.
const SIDES_TAG: u8 = 2;

impl BorshSerialize for Part {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.salt, &self.batches, &self.records, &self.standings).serialize(writer)?;
        self.sides.iter().try_for_each(|sides| (SIDES_TAG, sides).serialize(writer))?;
        self.party.serialize(writer)
    }
}

impl BorshDeserialize for Part {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Part> {
        let (salt, batches, records, standings, tag) = BorshDeserialize::deserialize_reader(reader)?;
        let (sides, tag) = match tag {
            SIDES_TAG => (Some(SidesNews::deserialize_reader(reader)?), u8::deserialize_reader(reader)?),
            _ => (None, tag),
        };
        Ok(Part {
            salt,
            batches,
            records,
            standings,
            sides,
            party: Party::deserialize_reader(&mut [tag].chain(reader))?,
        })
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Party {
    Account {
        holder: Holder,
        is_full: bool,
    },
    /// The part's own records are the operator's keys, which end at `end`.
    Ledger {
        end: Var,
        pruned: Pruned,
        legs: Vec<(Holder, Records)>,
    },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Records {
    pub digest: Hash,
    /// A [`Sparse`]. Legs are left out for a follower that is sent the whole bookings.
    pub bytes: Option<Bytes>,
}

impl From<Sparse> for Records {
    fn from(sparse: Sparse) -> Records {
        Records { digest: Records::digest_of(&sparse).digest, bytes: Some(sparse.into()) }
    }
}

impl Records {
    /// Without the bytes.
    pub fn digest_of(sparse: &[u8]) -> Records {
        Records { digest: if sparse.is_empty() { Hash::ZERO } else { Hash::of_bulk(sparse) }, bytes: None }
    }

    fn is_sound(&self) -> bool {
        self.bytes.as_ref().is_none_or(|bytes| self.digest == Records::digest_of(bytes).digest)
    }
}

impl Part {
    pub fn leaf(&self) -> Hash {
        let Part { salt, batches, records, standings, sides, party } = self;
        let mut bytes = Vec::with_capacity(256);
        append(&mut bytes, &(salt, batches, records.digest, standings));
        sides.iter().for_each(|sides| append(&mut bytes, &(SIDES_TAG, sides)));
        match party {
            Party::Account { holder, is_full } => append(&mut bytes, &(0u8, holder, is_full)),
            Party::Ledger { end, pruned, legs } => {
                append(&mut bytes, &(1u8, end, pruned));
                legs.iter().for_each(|(holder, records)| append(&mut bytes, &(holder, records.digest)));
            }
        }
        merkle::leaf(&bytes)
    }

    pub fn legs(&self) -> &[(Holder, Records)] {
        if let Party::Ledger { legs, .. } = &self.party { legs } else { &[] }
    }

    pub fn account(&self) -> Option<&str> {
        if let Party::Account { holder, .. } = &self.party { Some(&holder.name) } else { None }
    }

    pub fn size(&self) -> usize {
        let lists = self.legs().iter().map(|(_, records)| records).chain([&self.records]);
        lists.filter_map(|records| records.bytes.as_ref()).map(Bytes::len).sum()
    }
}

pub fn public_leaf(public: &[u8]) -> Hash {
    merkle::leaf(&Hash::of_bulk(public).0)
}

impl Extract {
    /// The root that it leads to, if its records match their digests and only needless ones are left out.
    pub fn root(&self) -> Option<Hash> {
        let parts = || self.parts.iter().map(|(_, part)| part);
        let shown = BTreeSet::from_iter(parts().filter_map(Part::account));
        let has_legs = |(holder, legs): &(Holder, Records)| {
            legs.is_sound() && (legs.bytes.is_some() || shown.contains(&*holder.name))
        };
        let is_whole =
            |part: &Part| part.records.bytes.is_some() && part.records.is_sound() && part.legs().iter().all(has_legs);
        let leaves = self.parts.iter().map(|(position, part)| (*position, part.leaf()));
        let leaves: Vec<_> = [(0, public_leaf(&self.public))].into_iter().chain(leaves).collect();
        Some(Tree::partial(self.leaf_count, &leaves, &self.siblings).filter(|_| parts().all(is_whole))?.root())
    }
}

/// Those that `author` may see. They must be in order.
pub fn shown_to(author: &Author, mut all: &[Listed]) -> Vec<Listed> {
    let mut shown = Vec::new();
    while let Some(&((ledger, _), _)) = all.first() {
        let listed = all.split_off(..all.partition_point(|((of, _), _)| *of == ledger)).unwrap_or_default();
        shown.extend_from_slice(match author {
            Author::Account(own) => {
                listed.binary_search_by_key(&own, |((_, name), _)| name).map_or(&[], |at| &listed[at..=at])
            }
            Author::Operator(own) if *own == ledger => listed,
            Author::Operator(_) => &[],
        });
    }
    shown
}
