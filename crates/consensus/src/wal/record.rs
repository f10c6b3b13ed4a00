use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_types::{
    Block, Disk, EXTRACT_BYTES_MAX, Entry, Handover, Hash, Header, Height, LedgerId, PartitionId, Position, Quorum,
    Step, encode,
};

use crate::acceptor::Acceptor;
use crate::{Manifest, Payer, Timing};

/// One record of a partition's log, encoded with borsh.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// A block that was executed. Its parents come before it, unless they were written again after damage.
    Block(Arc<Block>),
    /// A timeout certificate, polka, decision or snapshot quorum that was verified.
    Quorum(Quorum),
    /// All votes so far. The last such record counts. It is logged as a part of [`Record::Voter`].
    Votes(Acceptor),
    /// The ledgers for which this log may lack votes. The last such record counts; with none, that is all of them.
    Lost(Vec<LedgerId>),
    Handover(Arc<Handover>),
    /// A snapshot whose pieces are all stored.
    Snapshot(Arc<Manifest>),
    /// Begins the log of a key that has never voted, which is then intact although it has no votes.
    Born,
    /// A polka that was believed for its MAC. Its signature was not verified.
    Authenticated(Quorum),
    /// A valid handover under a number that another has taken.
    Rival(Arc<Handover>),
    /// Who pays for the block before this record, if not the usual payer.
    Payer(Hash, Payer),
    /// [`Record::Votes`] and [`Record::Lost`] in one, so that no damage before it can hide either.
    Voter {
        votes: Acceptor,
        lost: Vec<LedgerId>,
        /// The highest polkas. This log may be the only one to have them, and a lock without its polka can stall a ledger.
        /// The quorum of a validator's certified snapshot follows, so that it knows that one again if damage takes it.
        polkas: Vec<Quorum>,
        /// The same for those that were believed for their MACs.
        authenticated: Vec<Quorum>,
    },
    /// The gaps in this log whose records have been written again, or were never needed. The last such record counts.
    Repaired(Vec<Range<Position>>),
    /// One of a ledger's last handovers, which needs none before it.
    Step(Step),
    /// Stands for a block whose extract is too long for a log. After a start it is fetched again.
    Omitted(Hash),
    /// Some of the pieces of the next [`Record::LongSnapshot`], from this place in its list on.
    Pieces(u64, Vec<Hash>),
    /// Stands for a [`Record::Snapshot`] that is too long for a log, with the hash that its statement has.
    LongSnapshot(Box<Header>, Hash),
    /// In a gateway's log: the validators' snapshot at the height of its own. No start needs it, but with it the gateway's
    /// snapshot proves its records to a recovery.
    Endorsement {
        manifest: Arc<Manifest>,
        quorum: Quorum,
        guide: Bytes,
    },
}

impl Record {
    pub(crate) fn of_snapshot(timing: &Timing, manifest: &Arc<Manifest>) -> impl Iterator<Item = Record> + use<> {
        let most = timing.list_bytes / size_of::<Hash>();
        if manifest.pieces.len() <= most {
            return vec![Record::Snapshot(manifest.clone())].into_iter();
        }
        let lists = (0..).step_by(most).zip(manifest.pieces.chunks(most));
        let end = Record::LongSnapshot(manifest.header.clone().into(), manifest.statement().block);
        Vec::from_iter(lists.map(|(first, pieces)| Record::Pieces(first, pieces.into())).chain([end])).into_iter()
    }

    pub fn append_to(&self, disk: &mut impl Disk) -> Position {
        match self {
            Record::Block(block) if Record::omits(block) => Record::Omitted(block.header.hash()).append_to(disk),
            _ => disk.append(encode(self).into()),
        }
    }

    pub(crate) fn omits(block: &Block) -> bool {
        matches!(&block.entries[..], [Entry::Extract(extract)] if extract.len() > EXTRACT_BYTES_MAX)
    }

    /// The height of the block in a record that was recovered, without reading the rest. Blocks are most of a log.
    pub(crate) fn height_of_block(disk: &mut impl Disk, position: Position) -> Option<Height> {
        type Start = (u8, PartitionId, Height);
        let (variant, _, height) = Start::deserialize(&mut &disk.read_start(position, size_of::<Start>())?[..]).ok()?;
        (variant == 0).then_some(height)
    }

    pub fn read(disk: &mut impl Disk, position: Position) -> Option<Record> {
        borsh::from_slice(&disk.read(position)?).ok()
    }
}
