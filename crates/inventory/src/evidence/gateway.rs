//! Turns what a gateway has on its disk into papers that others can check.
//!
//! Its log has extracts as validators sent them. Its snapshots are its own work, so their records are cut again into the
//! shares whose hashes the validators' snapshot has.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use chimera_types::{
    Block, Entry, Hash, Height, LedgerId, Manifest, Network, PartitionId, PieceSource, Quorum, Rules, Workers,
};

use crate::channels::heads::{ChannelHead, Heads};
use crate::config::Config;
use crate::evidence::dossier::{Dossier, Endorsement, Whole};
use crate::extracts::export::{Directory, Guide};
use crate::extracts::extract::{Extract, Public};
use crate::extracts::shares;
use crate::inventory::Inventory;
use crate::storage::{BlobReader, CHUNK_ITEMS, Names};

/// The records of a gateway's log for one partition.
#[derive(Default)]
pub struct GatewayLog {
    pub blocks: Vec<Arc<Block>>,
    pub quorums: Vec<Quorum>,
    pub snapshots: BTreeMap<Height, Arc<Manifest>>,
    pub endorsements: BTreeMap<Height, Endorsement>,
}

type OwnHeads = BTreeMap<PartitionId, ChannelHead>;

/// Before rules 4 a header hashed all heads, and an extract tells only of the channels that have changed. After a gap this guesses, and the header's hash will tell.
#[derive(Default)]
struct HeadsSoFar {
    by_block: BTreeMap<(Hash, LedgerId), OwnHeads>,
    by_height: BTreeMap<(LedgerId, Height), Hash>,
}

impl HeadsSoFar {
    fn note(&mut self, (block, height): (Hash, Height), heads: &Heads) {
        for &(ledger, peer, head) in &heads.0 {
            self.by_block.entry((block, ledger)).or_default().insert(peer, head);
            self.by_height.insert((ledger, height), block);
        }
    }

    fn after(&self, block: &Block, extract: &[u8]) -> Option<Heads> {
        let public: Public = borsh::from_slice(&borsh::from_slice::<Extract>(extract).ok()?.public).ok()?;
        let (draft, mut heads) = (&block.header.draft, Vec::new());
        for (link, news) in draft.links.iter().zip(public.sides).filter(|_| !public.rules.has_tree_of_heads()) {
            let ledger = link.set.ledger;
            let below = self.by_height.range((ledger, 0)..(ledger, draft.height)).next_back();
            let mut earlier = [link.parent].into_iter().chain(below.map(|(_, block)| *block));
            let mut own = earlier.find_map(|block| self.by_block.get(&(block, ledger))).cloned().unwrap_or_default();
            own.extend(news.channels.into_iter().map(|(peer, status)| (peer.0, status.head)));
            heads.extend(own.into_iter().map(|(peer, head)| (ledger, peer, head)));
        }
        Some(Heads(heads))
    }
}

/// The names of each side's pools in a validators' snapshot, as far as `piece` gives their pieces.
pub(super) fn pool_names(
    (directory, manifest): (&Directory, &Manifest),
    mut piece: impl FnMut(&Hash) -> Option<Bytes>,
) -> Vec<Option<Names>> {
    let read = |hashes: &[Hash]| {
        let (pieces, mut names) = (&mut hashes.iter().map_while(&mut piece), Names::default());
        let restored = names.restore(&mut BlobReader { pieces, workers: Workers::ALONE, rules: Rules::LATEST });
        restored.ok().map(|()| names)
    };
    directory.public_parts(&manifest.pieces).skip(1).map(read).collect()
}

impl Inventory {
    /// This mirror's pieces of the validators' snapshot at its root, without the chunks that end by this height.
    fn endorsed_pieces(&self, endorsement: &Endorsement, kept: Height, disk: PieceSource) -> Option<Vec<Bytes>> {
        let Guide { directory, .. } = borsh::from_slice(&endorsement.guide).ok()?;
        let (records, mut pieces) = (&self.book.state.records, Vec::new());
        pool_names((&Directory::read(&directory)?, &endorsement.manifest), |hash| {
            disk(hash).inspect(|piece| pieces.push(piece.clone()))
        });
        let Guide { indexes, .. } = borsh::from_slice(&endorsement.guide).ok()?;
        let is_ours = |reader: u64| indexes.iter().any(|index| index.reader == Some(reader));
        for first in (0..records.len()).step_by(CHUNK_ITEMS as usize) {
            let ordinals = first..records.len().min(first + CHUNK_ITEMS);
            if ordinals.clone().rev().find_map(|ordinal| records.head(ordinal)).is_some_and(|last| last.height.0 > kept)
            {
                let blobs = shares::blobs(CHUNK_ITEMS, &self.network.ledgers_of(self.partition), |owners| {
                    records.for_each_raw(ordinals, |ordinal, record| owners.add(ordinal, record))
                });
                pieces.extend(
                    blobs.into_iter().filter(|(reader, _)| is_ours(*reader)).flat_map(|(_, blob)| blob.pieces()),
                );
            }
        }
        Some(pieces)
    }
}

impl GatewayLog {
    /// Leaves out what the kept chain has, unless only that numbers the pools. Also returns the height of a snapshot whose records it can't prove, if
    /// the log begins too late to make up for that.
    pub fn into_dossier(
        mut self,
        (network, partition): (&Arc<Network>, PartitionId),
        whole: Whole,
        disk: PieceSource,
    ) -> (Dossier, Option<Height>) {
        let blocks = self.blocks.iter().map(|block| &block.header);
        let is_lost = blocks.chain(self.snapshots.values().map(|own| &own.header)).any(|own| !whole.holds_for(own));
        let Whole { height: kept, knows_pools, .. } = if is_lost { Whole::default() } else { whole };
        let empty = Inventory::mirror(network.clone(), partition, Config::in_memory(), Vec::new());
        let (mut dossier, mut heads) = (Dossier::default(), HeadsSoFar::default());
        heads.note((network.origin(partition), 0), &empty.heads(0..empty.sides.len()));
        for (&height, manifest) in self.snapshots.iter().rev() {
            let Ok(mirror) = empty.thaw(&manifest.header, &mut manifest.pieces.iter().map_while(&mut *disk)) else {
                continue;
            };
            heads.note((manifest.header.hash(), height), &mirror.heads(0..mirror.sides.len()));
            // The newest has all that an older one has.
            if let Some(endorsement) = self.endorsements.remove(&height).filter(|_| dossier.snapshots.is_empty())
                && (height > kept || !knows_pools)
                && let Some(pieces) = mirror.endorsed_pieces(&endorsement, kept, disk)
            {
                dossier.snapshots.push((endorsement, pieces));
            }
        }
        let endorsed = dossier.snapshots.first().map_or(0, |(endorsement, _)| endorsement.quorum.statement.height);
        let numbered = if knows_pools { kept } else { kept.min(endorsed) };
        self.blocks.sort_by_key(|block| block.header.draft.height);
        for block in &self.blocks {
            let (height, [Entry::Extract(extract)]) = (block.header.draft.height, &block.entries[..]) else { continue };
            let own = heads.after(block, extract).inspect(|own| heads.note((block.header.hash(), height), own));
            if height > numbered {
                dossier.exhibit(&block.header).extract = own.map(|own| (own, without_outcomes(extract)));
            }
        }
        self.quorums.iter().for_each(|quorum| dossier.add_quorum(quorum));
        let proven = kept.max(endorsed);
        let first = self.blocks.first().map_or(Height::MAX, |block| block.header.draft.height);
        let unproven = self.snapshots.into_keys().find(|&height| height > proven).filter(|_| first > proven + 1);
        (dossier, unproven)
    }
}

/// The records say all that the outcomes do, in half the room.
fn without_outcomes(extract: &Bytes) -> Bytes {
    let bare = |whole: Extract| chimera_types::encode(&Extract { outcomes: None, ..whole }).into();
    borsh::from_slice(extract).map_or_else(|_| extract.clone(), bare)
}
