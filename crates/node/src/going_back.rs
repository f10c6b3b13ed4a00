//! Tells a directory on which an older release has gone on after an upgrade from a mere copy of before that upgrade.
//!
//! Both lack the votes in `DATA_DIR.votes`. But only the first has votes beyond those that the upgrade found.

use std::collections::BTreeMap;

use anyhow::Result;
use chimera_consensus::Record;
use chimera_consensus::acceptor::Mark;
use chimera_store::{Durability, Store};
use chimera_types::{Disk, Hash, LedgerId, PartitionId, encode};

use crate::data_dir::DataDir;
use crate::files::{self, Existing, PRIVATE, Stored};
use crate::last_votes;

const NAME: &str = "upgrade.marks";

/// The highest vote in each log, for each ledger.
type Marks = BTreeMap<(PartitionId, LedgerId), Mark>;

fn check(marks: &Marks) -> Hash {
    Hash::of("chimera/3/upgrade-marks", marks)
}

fn parse(bytes: &[u8]) -> Option<Marks> {
    borsh::from_slice(bytes).ok().and_then(|(marks, sum): (Marks, Hash)| (sum == check(&marks)).then_some(marks))
}

fn raise(marks: &mut Marks, (seat, mark): ((PartitionId, LedgerId), Mark)) {
    marks.entry(seat).and_modify(|highest| *highest = mark.max(*highest)).or_insert(mark);
}

/// `None` if a log is damaged.
fn marks_of(data: &DataDir) -> Result<Option<Marks>> {
    let mut marks = Marks::new();
    for partition in data.partitions()? {
        let mut store = Store::open(&data.store(partition)?, Durability::Synced)?;
        let last = store.recovered().into_iter().rev().find_map(|at| match Record::read(&mut store, at)? {
            Record::Votes(votes) | Record::Voter { votes, .. } => Some(votes),
            _ => None,
        });
        store.check().map_err(anyhow::Error::msg)?;
        if store.damaged() {
            return Ok(None);
        }
        for (ledger, mark) in last.iter().flat_map(|votes| votes.marks()) {
            raise(&mut marks, ((partition, ledger), mark));
        }
    }
    Ok(Some(marks))
}

/// For a validator's directory that an older release wrote last. Drops the last votes of an upgrade that was given up.
pub(crate) fn note_upgrade(data: &DataDir) -> Result<()> {
    let Some(found) = marks_of(data)? else { return Ok(()) };
    let (folder, network) = (last_votes::folder_of(data.path())?, data.network());
    let mut marks = match Stored::read(&folder.join(NAME), parse)?.whole() {
        Some(earlier) => earlier,
        None if last_votes::exist(data.path(), &network)? => return Ok(()),
        None => found.clone(),
    };
    if found.iter().any(|(seat, mark)| marks.get(seat) < Some(mark)) {
        tracing::warn!(
            "an older release has voted here since the last upgrade, whose last votes are therefore dropped"
        );
        last_votes::forget(data.path(), &network)?;
    }
    found.into_iter().for_each(|one| raise(&mut marks, one));
    let write = || {
        chimera_store::create_durably(&folder)?;
        files::write_file(&folder.join(NAME), &encode(&(&marks, check(&marks))), PRIVATE, Existing::Replace)
    };
    write().or_else(|error| if error.downcast_ref().is_some_and(last_votes::is_refusal) { Ok(()) } else { Err(error) })
}
