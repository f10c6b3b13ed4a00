//! All that a replica has on its disk: the log, the settled blocks in it, and snapshots. Nothing else writes there.

mod download;
mod listing;
mod repair;
mod replay;
mod snapshots;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;

use chimera_types::{Application, Block, Disk, Hash, Header, Height, LedgerId, Position, Views};

pub(crate) use self::download::Offer;
use self::listing::Listing;
pub use self::repair::Repairs;
pub(crate) use self::replay::{Refused, Replayed};
use crate::context::Context;
use crate::extracts::Sources;
use crate::facts::{distinct, highest_quorums};
use crate::outbox::Outbox;
use crate::pacemaker::Pacemaker;
use crate::peers::FailureDetector;
use crate::penalties::Penalties;
use crate::rejoin::Rejoin;
use crate::safety::chain::Chain;
use crate::safety::tree::Tree;
use crate::safety::voter::Voter;
use crate::sync::{
    Ancestry, BY_HASH, BlockIndex, Claims, FETCH_BLOCKS_MAX, FETCH_BYTES_MAX, Fetcher, Leftovers, Outlines, Snapshots,
    Taker, Vouchers, WantedPieces,
};
use crate::wal::{Stranded, Survey, Wal};
use crate::{Message, Record};

pub(crate) struct Storage<D> {
    disk: D,
    wal: Wal,
    /// While the log is replayed: the position of the record in hand, which must not be appended again.
    replaying: Option<Position>,
    stranded: Stranded,
    index: BlockIndex,
    leftovers: Leftovers,
    snapshots: Snapshots,
    outlines: Outlines,
    listing: Option<Listing>,
    claims: Claims,
    vouchers: Vouchers,
    wanted_pieces: WantedPieces,
    /// Those of the last download, which the next needn't read again. Copying a large state outlasts many snapshots.
    checked_pieces: BTreeSet<Hash>,
    download_steps: u64,
}

/// What storage reads and changes, when it replaces what is on the disk.
pub(crate) struct Surroundings<'a> {
    pub cx: &'a Context,
    pub voter: &'a Voter,
    pub rejoin: &'a Rejoin,
    pub pacemaker: &'a Pacemaker,
    pub detector: &'a FailureDetector,
    /// This replica has caught up with every ledger since it started.
    pub has_started: bool,
    pub outbox: &'a mut Outbox,
    pub app: &'a mut dyn Application,
    pub chain: &'a mut Chain,
    pub fetcher: &'a mut Fetcher,
    pub ancestry: &'a mut Ancestry,
    pub penalties: &'a mut Penalties,
}

impl<D: Disk> Storage<D> {
    /// It appends nothing until [`Storage::end_replay`].
    pub fn new(disk: D, survey: &Survey) -> Storage<D> {
        Storage {
            disk,
            wal: Wal::new(survey.repaired.clone()),
            replaying: Some(0),
            stranded: Stranded::default(),
            index: BlockIndex::default(),
            leftovers: Leftovers::of(survey),
            snapshots: Snapshots::new(survey.highest_snapshot(), !survey.gaps.is_empty()),
            outlines: Outlines::default(),
            listing: None,
            claims: Claims::default(),
            vouchers: Vouchers::default(),
            wanted_pieces: WantedPieces::default(),
            checked_pieces: BTreeSet::new(),
            download_steps: 0,
        }
    }

    pub fn disk_mut(&mut self) -> &mut D {
        &mut self.disk
    }

    pub fn into_disk(self) -> D {
        self.disk
    }

    pub fn snapshots(&self) -> &Snapshots {
        &self.snapshots
    }

    /// The block of the snapshot that a newcomer is given, once the first blocks are gone.
    pub fn anchor(&self) -> Option<&Header> {
        self.snapshots.certified().filter(|_| self.index.floor() > 0).map(|snapshot| &snapshot.manifest.header)
    }

    pub fn wanted_pieces(&self) -> &WantedPieces {
        &self.wanted_pieces
    }

    pub fn stranded(&self) -> &Stranded {
        &self.stranded
    }

    pub fn is_replaying(&self) -> bool {
        self.replaying.is_some()
    }

    pub fn log(&mut self, record: Record) -> Position {
        self.replaying.unwrap_or_else(|| self.wal.append(&record, &mut self.disk))
    }

    /// Logs a block that has been executed, unless the log had it already.
    pub fn log_block(&mut self, hash: &Hash, block: &Arc<Block>) -> Position {
        self.stranded.release(hash).unwrap_or_else(|| self.log(Record::Block(block.clone())))
    }

    /// A block can't be had, or is invalid.
    pub fn give_up_on(&mut self, block: &Hash) {
        self.stranded.abandon(block);
    }

    pub fn log_votes(&mut self, cx: &Context, chain: &Chain, voter: &Voter, rejoin: &Rejoin) -> Position {
        let best = cx.mine().iter().filter_map(|&ledger| chain.best(ledger));
        let mut polkas = distinct(best.chain(self.stranded.polkas()));
        let held = self.snapshots.certified().map(|own| &own.quorum).into_iter().chain(&self.vouchers.once_held);
        polkas.extend(held.max_by_key(|quorum| quorum.statement.height).filter(|_| !cx.mirrors).cloned());
        let authenticated = distinct(cx.ledgers().iter().filter_map(|&ledger| chain.unverified(ledger)));
        self.log(Record::Voter {
            votes: voter.record().clone(),
            lost: rejoin.standings.lost_ledgers(),
            polkas,
            authenticated,
        })
    }

    /// Logs all that outlives blocks again, and returns where that begins.
    fn restate(&mut self, around: &Surroundings) -> Position {
        let cx = around.cx;
        let first = self.log_votes(cx, around.chain, around.voter, around.rejoin);
        let certified = self.snapshots.certified().cloned();
        let snapshot = certified
            .map(|own| Record::of_snapshot(&cx.config.timing, &own.manifest).chain([Record::Quorum(own.quorum)]));
        let mut records: Vec<_> = snapshot.into_iter().flatten().collect();
        records.extend(cx.members.records());
        let quorums = distinct(highest_quorums(cx, around.chain, around.pacemaker));
        records.extend(quorums.into_iter().map(Record::Quorum).chain(self.wal.repairs()));
        records.into_iter().for_each(|record| _ = self.log(record));
        first
    }

    /// Indexes the blocks up to the next root, and has a snapshot written of the last that was frozen for one.
    pub fn on_settled(&mut self, outbox: &mut Outbox, chain: &mut Chain, (height, root): (Height, Hash)) {
        let settled = chain.tree().ancestry([root], chain.tree().root().height());
        // Below a merge, a block may be no root for the blocks that follow.
        let frozen = settled.iter().take_while(|node| !node.draft().is_merge()).find(|node| node.frozen.is_some());
        let frozen = frozen.map(|node| node.hash);
        if frozen.is_none() && settled.iter().any(|node| node.frozen.is_some()) {
            self.snapshots.note_missed();
        }
        for node in settled.iter().rev() {
            if !Record::omits(&node.block) {
                self.index.add_block(node.height(), node.hash, node.position);
            }
            node.decisions.iter().for_each(|decision| self.index.add_decision(node.height(), decision.position));
        }
        if let Some(hash) = frozen {
            self.queue_snapshot(outbox, chain, hash);
        }
        self.stranded.drop_up_to(height);
    }

    /// The answer for a peer that asks for the blocks `above` a height, on the way to `block`.
    pub fn answer_fetch(&mut self, cx: &Context, tree: &Tree, mut above: Height, block: Option<Hash>) -> Message {
        let (mut blocks, mut quorums, mut bytes) = (Vec::new(), Vec::new(), 0);
        if above == BY_HASH {
            self.leftovers.read_on(&mut self.disk);
            if let Some(top) = block.and_then(|block| self.find_logged(&block, Height::MAX)) {
                return Message::Blocks { blocks: self.read_logged(top, 0), quorums, settled_to: 0 };
            }
            above = tree.root().height();
        }
        // Damage may have kept this replica from restoring its snapshot, most of which it can still serve.
        let unrestored = Some(self.snapshots.certified_height()).filter(|&height| height > tree.root().height());
        if above < unrestored.unwrap_or(self.index.floor()) {
            return self.offer(cx).unwrap_or(Message::Blocks { blocks, quorums, settled_to: 0 });
        } else if above < tree.root().height() {
            return self.index.read_above(above, &mut self.disk);
        } else if let Some(top) = block.and_then(|block| self.stranded.find(&block)) {
            return Message::Blocks { blocks: self.read_logged(top, above), quorums, settled_to: 0 };
        }
        let nodes = block.map_or_else(Vec::new, |block| tree.ancestry([block], above));
        for node in nodes.into_iter().take(FETCH_BLOCKS_MAX) {
            blocks.push(node.block.clone());
            // The asker will serve a long solo chain from its log one day, and needs decisions along it for that.
            let solo = node.draft().links.len() < cx.ledgers().len() && quorums.is_empty();
            quorums.extend(node.decisions.first().filter(|_| solo).map(|decision| decision.quorum.clone()));
            bytes += borsh::object_length(&node.block).unwrap_or(FETCH_BYTES_MAX);
            if bytes >= FETCH_BYTES_MAX {
                break;
            }
        }
        Message::Blocks { blocks, quorums, settled_to: 0 }
    }

    /// The height and the position of a block that is in the log and not in the tree, if it is no higher than `most`.
    fn find_logged(&self, block: &Hash, most: Height) -> Option<(Height, Position)> {
        self.stranded.find(block).or_else(|| self.index.find(block, most)).or_else(|| self.leftovers.find(block))
    }

    /// Such a block, and its like ancestors `above` a height. These may be the last copies.
    fn read_logged(&mut self, top: (Height, Position), above: Height) -> Vec<Arc<Block>> {
        let (mut frontier, mut blocks, mut bytes) = (BTreeSet::from([top]), Vec::new(), 0);
        while let Some((height, position)) = frontier.pop_last().filter(|&(height, _)| height > above)
            && blocks.len() < FETCH_BLOCKS_MAX
            && bytes < FETCH_BYTES_MAX
        {
            if let Some(Record::Block(block)) = Record::read(&mut self.disk, position) {
                let links = block.header.draft.links.iter();
                frontier.extend(links.filter_map(|link| self.find_logged(&link.parent, height)));
                bytes += block.size();
                blocks.push(block);
            }
        }
        blocks
    }

    pub fn headers_below(&mut self, tree: &Tree, ledger: LedgerId, top: (Hash, Height)) -> Vec<Header> {
        self.index.headers_below((tree, &self.stranded), &mut self.disk, ledger, top)
    }

    /// A piece, or else the newest snapshot, since the asker's may be too old.
    pub fn answer_fetch_piece(&mut self, cx: &Context, hash: &Hash) -> Option<Message> {
        let part = |manifest| self.outlines.part(cx, manifest, &mut Taker::Validator, hash);
        let found = self.disk.piece(hash).or_else(|| self.snapshots.on_offer().find_map(part));
        found.map(Message::Piece).or_else(|| self.offer(cx))
    }

    fn offer(&mut self, cx: &Context) -> Option<Message> {
        self.outlines.offer(cx, self.snapshots.certified()?, &mut Taker::Validator)
    }

    /// What followers' extracts are made from.
    pub fn sources<'a>(&'a mut self, cx: &'a Context, views: &'a mut dyn Views, tree: &'a Tree) -> Sources<'a, D> {
        Sources { cx, views, tree, snapshots: &self.snapshots, outlines: &mut self.outlines, disk: &mut self.disk }
    }
}
