use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Block, Disk, Handover, Hash, LedgerId, Position, Quorum, encode};

use crate::acceptor::Acceptor;
use crate::{Manifest, Payer};

/// One record of a partition's log, encoded with borsh.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// A block that was executed. Its parents come before it.
    Block(Arc<Block>),
    /// A ticket, polka, decision or snapshot quorum that was verified.
    Quorum(Quorum),
    /// All votes so far. The last such record counts.
    Votes(Acceptor),
    /// The ledgers for which this log may lack votes. The last such record counts; with none, that is all of them.
    Lost(Vec<LedgerId>),
    Handover(Arc<Handover>),
    /// A snapshot whose pieces are all stored.
    Snapshot(Arc<Manifest>),
    /// Begins the log of a key that has never voted, which is then intact although it has no votes.
    Born,
    /// A polka that was believed for its seal. Its signature was not verified.
    Sealed(Quorum),
    /// A valid handover under a number that another has taken.
    Rival(Arc<Handover>),
    /// Who pays for the block before this record, if not the usual payer.
    Payer(Hash, Payer),
}

impl Record {
    pub fn append_to(&self, disk: &mut impl Disk) -> Position {
        disk.append(encode(self).into())
    }

    pub fn read(disk: &mut impl Disk, position: Position) -> Option<Record> {
        borsh::from_slice(&disk.read(position)?).ok()
    }
}
