//! Reads a gateway's disk as evidence for a recovery. It writes nothing there.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use chimera_consensus::Record;
use chimera_inventory::{Dossier, Endorsement, GatewayLog, Whole};
use chimera_store::Store;
use chimera_types::{Disk, Manifest, Network, PartitionId};

use crate::owner;

/// Returns the papers of the blocks above `kept` in a partition's folder, and a sentence for each thing that is amiss.
pub fn read_gateways_store(
    path: &Path,
    (network, partition): (&Arc<Network>, PartitionId),
    kept: Whole,
) -> Result<(Dossier, Vec<String>)> {
    owner::check(path, network.id(), &network.partition_name(partition), None)?;
    let (mut store, mut log, mut listed) = (Store::open_read_only(path)?, GatewayLog::default(), Vec::new());
    for position in store.recovered() {
        match Record::read(&mut store, position) {
            Some(Record::Block(block)) => log.blocks.push(block),
            Some(Record::Quorum(quorum)) => log.quorums.push(quorum),
            Some(Record::Snapshot(manifest)) => _ = log.snapshots.insert(manifest.header.draft.height, manifest),
            Some(Record::Pieces(first, pieces)) => {
                listed.truncate(first as usize);
                listed.extend(pieces);
            }
            Some(Record::LongSnapshot(header, _)) => {
                let manifest = Manifest { header: *header, pieces: std::mem::take(&mut listed) };
                log.snapshots.insert(manifest.header.draft.height, manifest.into());
            }
            Some(Record::Endorsement { manifest, quorum, guide }) => {
                log.endorsements.insert(quorum.statement.height, Endorsement { manifest, quorum, guide });
            }
            _ => {}
        }
    }
    let (dossier, unproven) = log.into_dossier((network, partition), kept, &mut |hash| store.piece(hash));
    store.check().map_err(anyhow::Error::msg)?;
    let (shown, damage) = (path.display(), store.take_damage());
    let is_damaged = !(damage.gaps.is_empty() && damage.pieces.is_empty());
    let damaged = is_damaged.then(|| format!("{shown} is damaged, and only the rest of it counts."));
    let unproven = unproven.map(|height| {
        format!("{shown} has a snapshot at height {height} that it can't prove, so bookings up to there need other evidence.")
    });
    Ok((dossier, damaged.into_iter().chain(unproven).collect()))
}
