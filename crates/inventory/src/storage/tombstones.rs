//! A set of digests that only grows, and that stays on the disk.
//!
//! It is a tree in which each node has sixteen children, by the next four bits of a digest. New digests enter the root.
//! A node that is too full passes its largest share down to one child, so no step rewrites more than a few nodes. A
//! lookup reads a few kilobytes of each node on one path.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use chimera_types::{Hash, Piece};

use super::{Blob, BlobReader, Chunk, ColdReader, Full};

pub type Digest = [u8; 16];

/// A megabyte.
const NODE_DIGESTS_MAX: usize = if cfg!(test) { 64 } else { 1 << 16 };
/// A node is a chunk with this many items, each with the digests that have the same next bits.
const BUCKET_BITS: u32 = 11;
/// Digests would have to agree in 60 bits to fill a node this deep.
const DEPTH_MAX: u32 = 15;

/// A node's depth, and the bits that lead to it.
type Place = (u32, u64);

/// Copies share their nodes, so every block can keep one.
#[derive(Clone, Default)]
pub struct Tombstones(Arc<BTreeMap<Place, Arc<Mutex<Full>>>>);

fn place_of(digest: &Digest, depth: u32) -> Place {
    (depth, u128::from_be_bytes(*digest).unbounded_shr(128 - 4 * depth) as u64)
}

fn bucket_of(digest: &Digest, depth: u32) -> usize {
    (u128::from_be_bytes(*digest) << (4 * depth) >> (128 - BUCKET_BITS)) as usize
}

fn lock(node: &Mutex<Full>) -> MutexGuard<'_, Full> {
    node.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Tombstones {
    /// Also says how many nodes it looked in.
    pub fn contains(&self, digest: &Digest, cold: Option<&ColdReader>) -> (bool, u32) {
        let mut seen = 0;
        let mut path = (0..=DEPTH_MAX).map_while(|depth| Some((depth, self.0.get(&place_of(digest, depth))?)));
        let found = path.any(|(depth, node)| {
            seen += 1;
            lock(node).item(bucket_of(digest, depth), cold).as_chunks().0.contains(digest)
        });
        (found, seen)
    }

    pub fn extend(&mut self, mut digests: Vec<Digest>, cold: Option<&ColdReader>) {
        digests.sort_unstable();
        let mut due = vec![((0, 0), digests)];
        while let Some((place @ (depth, _), added)) = due.pop() {
            let old = self.0.get(&place).map(|node| lock(node).load(cold));
            let buckets = old.iter().flat_map(|chunk| (0..chunk.count()).map(|bucket| chunk.get(bucket).as_chunks().0));
            let mut digests: Vec<Digest> = buckets.flatten().copied().chain(added).collect();
            // This sort is a merge of the two runs.
            digests.sort_by_key(|digest| u128::from_be_bytes(*digest));
            while digests.len() > NODE_DIGESTS_MAX && depth < DEPTH_MAX {
                let child = |digest: &Digest| place_of(digest, depth + 1);
                let largest = digests.chunk_by(|one, other| child(one) == child(other)).max_by_key(|share| share.len());
                let Some(below) = largest.map(|share| child(&share[0])) else { break };
                due.push((below, digests.extract_if(.., |digest| child(digest) == below).collect()));
            }
            let start = |bucket| digests.partition_point(|digest| bucket_of(digest, depth) < bucket);
            let chunk =
                Chunk::new(0, 1 << BUCKET_BITS, |bucket| digests[start(bucket)..start(bucket + 1)].as_flattened());
            Arc::make_mut(&mut self.0).insert(place, Arc::new(Full::from(chunk).into()));
        }
    }

    /// Drops from memory the nodes that the newest snapshot on disk has.
    pub fn chill(&self, stored: &BTreeSet<Hash>) {
        self.0.values().for_each(|node| lock(node).chill(|piece| stored.contains(piece)));
    }

    pub fn freeze(&self) -> impl Iterator<Item = Piece> + Send + use<> {
        let (places, nodes): (Vec<_>, Vec<_>) = self.0.iter().map(|(place, node)| (*place, lock(node).clone())).unzip();
        Blob::of(&places).pieces().map(Piece::from).chain(nodes.into_iter().flat_map(Full::pieces))
    }

    pub fn restore(reader: &mut BlobReader, cold: Option<&ColdReader>) -> Result<Tombstones, String> {
        let (places, mut nodes): (Vec<Place>, _) = (reader.value()?, Vec::new());
        let open = |_, blob| {
            let mut node = Full::from(Chunk::from(blob));
            cold.into_iter().for_each(|cold| node.chill_if_shelved(cold));
            Ok(Arc::new(node.into()))
        };
        reader.blobs(places.len() as u64, open, |node| nodes.push(node))?;
        Ok(Tombstones(Arc::new(places.into_iter().zip(nodes).collect())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_digest_is_found_at_any_depth_and_an_older_copy_lacks_the_later_ones() {
        let digest = |number: u32| *Hash::of("tombstone", &number).0.first_chunk().unwrap();
        let (mut all, mut early) = (Tombstones::default(), Tombstones::default());
        for first in (0..10_000).step_by(100) {
            early = if first == 5_000 { all.clone() } else { early };
            all.extend((first..first + 100).map(digest).collect(), None);
        }
        assert!(all.0.keys().any(|&(depth, _)| depth >= 2));
        for number in 0..12_000 {
            let found = [&all, &early].map(|set| set.contains(&digest(number), None).0);
            assert_eq!(found, [number < 10_000, number < 5_000]);
        }
    }
}
