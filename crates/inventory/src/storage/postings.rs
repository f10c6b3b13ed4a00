//! Which items of one chunk have a key, at four bytes for each pair. It is exact, so nobody can aim at its cost.

use super::CHUNK_ITEMS;

const SLOT_BITS: u32 = CHUNK_ITEMS.trailing_zeros();

/// A pair is one number, with the slot in its low bits. The pairs that share their upper half form a run.
#[derive(Default)]
pub struct Postings(Box<[(u32, Box<[u32]>)]>);

/// Keys have at most 51 bits.
impl FromIterator<(u64, usize)> for Postings {
    fn from_iter<I: IntoIterator<Item = (u64, usize)>>(pairs: I) -> Postings {
        let mut pairs = Vec::from_iter(pairs.into_iter().map(|(key, slot)| key << SLOT_BITS | slot as u64));
        pairs.sort_unstable();
        let upper = |pair: &u64| (pair >> u32::BITS) as u32;
        let runs = pairs.chunk_by(|one, other| upper(one) == upper(other));
        Postings(runs.map(|run| (upper(&run[0]), run.iter().map(|&pair| pair as u32).collect())).collect())
    }
}

impl Postings {
    /// In order.
    pub fn slots(&self, key: u64) -> impl Iterator<Item = usize> {
        let (upper, first) = ((key << SLOT_BITS >> u32::BITS) as u32, (key << SLOT_BITS) as u32);
        let run = self.0.binary_search_by_key(&upper, |(own, _)| *own).map_or(&[][..], |at| &self.0[at].1);
        let rest = &run[run.partition_point(|&pair| pair < first)..];
        rest.iter().map(move |pair| (pair - first) as usize).take_while(|&slot| slot < CHUNK_ITEMS as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_differ_in_any_one_bit_are_kept_apart() {
        let keys = || (0..51).map(|bit| 1 << bit).chain([0]).zip(0..);
        let postings = Postings::from_iter(keys().flat_map(|(key, slot)| [(key, 8_191), (key, slot)]));
        keys().for_each(|(key, slot)| assert_eq!(Vec::from_iter(postings.slots(key)), [slot, 8_191]));
        assert_eq!(postings.slots(3).count(), 0);
    }
}
