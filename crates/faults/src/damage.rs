//! Damages stopped validators' disks, as far as the network must repair by itself: another validator of each ledger
//! keeps every block and piece, and nobody's latest votes are touched.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use chimera_consensus::Record;
use chimera_store::{Durability, Store, place_of};
use chimera_types::Disk;
use fastrand::Rng;

use crate::session::Session;
use crate::target::{Endpoint, ledgers_of};
use crate::victims::Members;

const PAGE_BYTES: u64 = 4_096;
const HARMS_PER_STORE_MAX: usize = 3;

/// A place that may be damaged, and whether its whole file may go.
struct Spot {
    file: PathBuf,
    offset: u64,
    removable: bool,
}

/// Damages each partition's folder on each of `victims`, but for the copies that must stay whole.
pub fn damage_disks(members: &Members, partitions: &[String], victims: &[String], rng: &mut Rng) -> Result<()> {
    for partition in partitions {
        let mut hit: Vec<_> = members.all().iter().filter(|member| victims.contains(&member.name)).collect();
        rng.shuffle(&mut hit);
        for ledger in ledgers_of(partition) {
            let own = members.all().iter().filter(|member| member.weights.contains_key(ledger)).count();
            if own == hit.iter().filter(|member| member.weights.contains_key(ledger)).count()
                && let Some(keeper) = hit.iter().position(|member| member.weights.contains_key(ledger))
            {
                hit.remove(keeper);
            }
        }
        let stores = hit.iter().map(|member| member.data_dir.join(format!("{partition}.store")));
        for store in stores.filter(|store| store.exists()) {
            damage_store(&store, rng).with_context(|| format!("cannot damage {}", store.display()))?;
        }
    }
    Ok(())
}

fn damage_store(store: &Path, rng: &mut Rng) -> Result<()> {
    let (records, pieces) = (old_records(store)?, pieces(store, rng)?);
    for _ in 0..rng.usize(1..=HARMS_PER_STORE_MAX) {
        let spots = if pieces.is_empty() || rng.bool() { &records } else { &pieces };
        let (Some(spot), Some(other)) = (rng.choice(spots), rng.choice(spots)) else { continue };
        // An earlier harm may have removed either.
        if !spot.file.exists() || !other.file.exists() {
            continue;
        }
        match rng.u8(..4) {
            0 if spot.removable => fs::remove_file(&spot.file)?,
            0 | 1 => change_page(spot, |page| page[(spot.offset % PAGE_BYTES) as usize] ^= 1 << rng.u8(..8))?,
            2 => change_page(spot, |page| page.fill(0))?,
            _ => {
                let misplaced = read_page(other)?;
                change_page(spot, |page| page.iter_mut().zip(misplaced).for_each(|(old, new)| *old = new))?;
            }
        }
    }
    Ok(())
}

/// The records in the older three quarters of the log, which the keepers have too, and a page or more before the votes.
fn old_records(path: &Path) -> Result<Vec<Spot>> {
    let mut store = Store::open(path, Durability::Lazy)?;
    let positions = store.recovered();
    let votes = positions.iter().rposition(|&at| matches!(Record::read(&mut store, at), Some(Record::Voter { .. })));
    let Some(&limit) = votes.map(|votes| &positions[votes * 3 / 4]) else { return Ok(Vec::new()) };
    let spot = |&position: &u64| {
        let (name, offset) = place_of(position);
        Spot { removable: name != place_of(limit).0, file: path.join(name), offset }
    };
    Ok(positions.iter().filter(|&&position| position + PAGE_BYTES <= limit).map(spot).collect())
}

fn pieces(store: &Path, rng: &mut Rng) -> Result<Vec<Spot>> {
    let mut files = fs::read_dir(store)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    files.retain(|file| file.extension().is_some_and(|extension| extension == "piece"));
    files.sort();
    files
        .into_iter()
        .map(|file| Ok(Spot { offset: rng.u64(..file.metadata()?.len()), file, removable: true }))
        .collect()
}

fn read_page(spot: &Spot) -> Result<Vec<u8>> {
    let (file, start) = (fs::File::open(&spot.file)?, spot.offset / PAGE_BYTES * PAGE_BYTES);
    let mut page = vec![0; (file.metadata()?.len() - start).min(PAGE_BYTES) as usize];
    file.read_exact_at(&mut page, start)?;
    Ok(page)
}

fn change_page(spot: &Spot, change: impl FnOnce(&mut [u8])) -> Result<()> {
    let mut page = read_page(spot)?;
    change(&mut page);
    Ok(OpenOptions::new().write(true).open(&spot.file)?.write_all_at(&page, spot.offset / PAGE_BYTES * PAGE_BYTES)?)
}

/// One of a validator's metrics, summed over its partitions.
pub async fn metric(session: &Session, at: &Endpoint, name: &str) -> Result<f64> {
    Ok(samples(session, at, name).await?.iter().map(|(_, value)| value).sum())
}

/// Each value of one of a validator's metrics, with its partition if it has one.
pub async fn samples(session: &Session, at: &Endpoint, name: &str) -> Result<Vec<(String, f64)>> {
    let text = String::from_utf8(session.get(at, "/metrics").await?)?;
    let sample = |line: &str| {
        let (partition, rest) =
            line.split_once("partition=\"").map_or(Some(("", line)), |(_, rest)| rest.split_once('"'))?;
        Some((partition.to_owned(), rest.rsplit(' ').next()?.parse().ok()?))
    };
    let lines =
        text.lines().filter(|line| line.strip_prefix(name).is_some_and(|labels| labels.starts_with(['{', ' '])));
    lines.map(|line| sample(line).with_context(|| format!("{line:?} is no partition's number"))).collect()
}

/// Whether a copy must show no damage at its next start, after its validator has reported these `repairs`. Peers don't
/// serve one that has left the partition, so that copy stays damaged, unless it says otherwise.
pub fn must_be_whole(partition: &str, validates: impl Fn(&str) -> bool, repairs: &[(String, f64)]) -> bool {
    ledgers_of(partition).any(validates)
        || repairs.iter().any(|(repaired, count)| repaired == partition && *count > 0.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_copy_that_was_left_and_never_repaired_may_stay_damaged() {
        let repairs = [("air".to_owned(), 0.0), ("rail".to_owned(), 1.0)];
        let partitions = ["hotel", "air+hotel", "rail", "air", "air+rail"];
        let whole = partitions.map(|partition| must_be_whole(partition, |ledger| ledger == "hotel", &repairs));
        assert_eq!(whole, [true, true, true, false, false]);
    }
}
