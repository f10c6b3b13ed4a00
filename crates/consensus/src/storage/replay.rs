//! Reads the log back, at a start and wherever a hole had stopped that.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_types::{Block, Disk, Hash, Height, Kind, Position, Quorum, Rules};

use super::Storage;
use crate::acceptor::Chains;
use crate::safety::chain::Chain;
use crate::safety::tree::Tree;
use crate::safety::voter::Voter;
use crate::sync::{BlockIndex, Certified};
use crate::wal::Survey;
use crate::{OpenError, Payer, Record};

/// The logged blocks that this program finds invalid, and their descendants, with the height and the rules of the first.
pub(crate) type Refused = BTreeMap<Hash, (Height, Option<Rules>)>;

/// A record that can be acted on now.
pub(crate) enum Replayed {
    /// Its parents are in the tree.
    Block(Hash, Arc<Block>),
    Quorum(Quorum),
    Payer(Hash, Payer),
    /// A quorum has executed the block at this height on more than a snapshot holds, and this replica can't.
    Irreproducible(Height),
}

impl<D: Disk> Storage<D> {
    pub fn recall_snapshots(&mut self, survey: &Survey) {
        self.vouchers.once_held = survey.last_held.clone();
        for (manifest, quorum) in survey.certified() {
            self.snapshots.set_certified(Certified { manifest: manifest.clone(), quorum: quorum.clone() });
        }
    }

    /// Damage may have left only a snapshot that has no quorum. Peers can't take that, so they need the blocks below it.
    pub fn index_blocks_below_base(&mut self, tree: &Tree, survey: &Survey) {
        let heights = self.snapshots.certified_height() + 1..=tree.root().height();
        if heights.is_empty() {
            return;
        }
        let top = (tree.root().height(), tree.root().hash);
        self.index = BlockIndex::patchy(self.snapshots.certified_height(), top);
        for &(position, _) in &survey.chain {
            match Record::read(&mut self.disk, position) {
                Some(Record::Block(block)) if heights.contains(&block.header.draft.height) => {
                    self.index.add_block(block.header.draft.height, block.header.hash(), position);
                }
                Some(Record::Quorum(Quorum { statement, .. }))
                    if statement.kind == Kind::TwoA && heights.contains(&statement.height) =>
                {
                    self.index.add_decision(statement.height, position);
                }
                _ => {}
            }
        }
        self.find_holes(top);
    }

    /// The next record that had to wait for a block, and no longer does.
    pub fn next_unstranded(&mut self) -> Option<Position> {
        self.stranded.next_due()
    }

    /// `None` for a record that is of no use, or must wait for a block.
    pub fn read_back(
        &mut self,
        tree: &Tree,
        position: Position,
        refused: &mut Refused,
    ) -> Result<Option<Replayed>, OpenError> {
        self.replaying = self.replaying.and(Some(position));
        let Some(bytes) = self.disk.read(position) else { return Ok(None) };
        Ok(match borsh::from_slice(&bytes).or(Err(OpenError::Undecodable { position }))? {
            Record::Block(block) => {
                let (hash, height) = (block.header.hash(), block.header.draft.height);
                if height <= tree.root().height() || tree.contains(&hash) {
                    return Ok(None);
                }
                let parents = || block.header.draft.links.iter().map(|link| link.parent);
                if let Some(first) = parents().find_map(|parent| refused.get(&parent).copied()) {
                    refused.insert(hash, first);
                    return Ok(None);
                }
                self.stranded.insert(hash, height, position, parents().filter(|parent| !tree.contains(parent)));
                let is_due = parents().all(|parent| tree.contains(&parent));
                is_due.then_some(Replayed::Block(hash, block))
            }
            Record::Quorum(quorum) if !self.stranded.attach(&quorum.statement.block, position) => {
                match refused.get(&quorum.statement.block) {
                    Some(&(height, Some(rules))) if rules.leaves_results_open() => {
                        Some(Replayed::Irreproducible(height))
                    }
                    Some(&(height, _)) => return Err(OpenError::Mismatch { height }),
                    None => Some(Replayed::Quorum(quorum)),
                }
            }
            Record::Payer(block, payer) if !self.stranded.attach(&block, position) => {
                Some(Replayed::Payer(block, payer))
            }
            _ => None,
        })
    }

    pub fn note_backup(&mut self, end: Position) {
        self.stranded.backup_end = end;
    }

    /// Sets aside the decision of a block that the replay hasn't met, not even beyond a hole. Returns whether this is one.
    pub fn set_hearsay_aside(&mut self, tree: &Tree, Quorum { statement, .. }: &Quorum) -> bool {
        let is_hearsay = statement.kind == Kind::TwoA
            && !tree.contains(&statement.block)
            && self.stranded.find(&statement.block).is_none();
        if is_hearsay {
            self.stranded.keep_hearsay(statement.clone());
        }
        is_hearsay
    }

    /// The decisions before `end` whose blocks lie beyond a hole, highest first.
    pub fn stranded_decisions(&mut self, end: Position) -> impl Iterator<Item = Quorum> {
        let positions = self.stranded.sequels().into_iter().filter(move |&position| position < end);
        positions.filter_map(|position| match Record::read(&mut self.disk, position)? {
            Record::Quorum(quorum) if quorum.statement.kind == Kind::TwoA => Some(quorum),
            _ => None,
        })
    }

    /// The log's authenticated polkas whose blocks are in the tree, latest first.
    pub fn logged_authenticated(&mut self, tree: &Tree, survey: &Survey) -> impl Iterator<Item = Quorum> {
        let usable = survey.authenticated_at.iter().rev().filter(|(_, block)| tree.contains(block));
        usable.filter_map(|&(position, _)| match Record::read(&mut self.disk, position)? {
            Record::Authenticated(polka) => Some(polka),
            _ => None,
        })
    }

    /// Keeps the log's votes and polkas, whose blocks may yet have to be fetched.
    pub fn keep_votes(&mut self, tree: &Tree, survey: &Survey, polkas: Vec<Quorum>) {
        self.stranded.keep_polkas(polkas);
        self.stranded.keep_votes(survey.votes.iter().copied().filter(|(_, vote)| vote.height >= tree.root().height()));
    }

    /// Tells the voter of the logged votes whose blocks are here now. Returns the logged polkas that are still needed.
    ///
    /// This log may have the only polka behind its lock, and without that nobody could unlock it. So the polka stays in
    /// the record of votes until the chain has one as high.
    pub fn recall_votes(&mut self, chain: &Chain, voter: &mut Voter) -> Vec<Quorum> {
        for (ledger, vote) in self.stranded.take_votes(|block| chain.tree().contains(block)) {
            voter.on_replayed(chain, ledger, vote);
        }
        let is_needed = |Quorum { statement, .. }: &&Quorum| {
            let is_unproven = |ledger| voter.votes(ledger).lock > chain.polka(ledger);
            statement.height > chain.tree().root().height()
                && statement.ballot.ledgers().any(|l| is_unproven(l) && chain.would_raise(statement, l))
        };
        let polkas: Vec<_> = self.stranded.polkas().iter().filter(is_needed).cloned().collect();
        self.stranded.keep_polkas(polkas.clone());
        polkas
    }

    pub fn check_reads(&self) -> Result<(), OpenError> {
        self.disk.check().map_err(OpenError::Unread)
    }

    pub fn end_replay(&mut self) {
        self.replaying = None;
    }
}
