//! Sorts a block's changes by pool, in a time that is linear in their number.

/// Fewer items are sorted sooner by comparing them.
const RADIX_SORTED_MIN: usize = 48;
const DIGIT_BITS_MAX: u32 = 9;

/// Items with one key stay in their order. Keys have `bits` bits at most, and `spare` only saves an allocation.
#[inline]
pub fn sort<T: Copy>(items: &mut Vec<T>, spare: &mut Vec<T>, bits: u32, key: impl Fn(&T) -> u64) {
    if items.len() < RADIX_SORTED_MIN || bits == 0 {
        return items.sort_by_key(key);
    }
    let width = bits.div_ceil(bits.div_ceil(DIGIT_BITS_MAX));
    spare.resize(items.len(), items[0]);
    for shift in (0..bits).step_by(width as usize) {
        let digit = |item: &T| (key(item) >> shift & ((1 << width) - 1)) as usize % (1 << DIGIT_BITS_MAX);
        let mut next = [0u32; 1 << DIGIT_BITS_MAX];
        items.iter().for_each(|item| next[digit(item)] += 1);
        next[..1 << width].iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let sorted = &mut spare[..];
        for item in &*items {
            let at = &mut next[digit(item)];
            sorted[*at as usize] = *item;
            *at += 1;
        }
        std::mem::swap(items, spare);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn items_are_sorted_by_their_keys_alone(numbers in prop::collection::vec(any::<u64>(), 0..200), bits in 0..=40u32) {
            let mut items: Vec<_> = numbers.iter().map(|number| number % (1 << bits)).zip(0..).collect();
            let mut expected = items.clone();
            super::sort(&mut items, &mut Vec::new(), bits, |&(key, _)| key);
            expected.sort_by_key(|&(key, _)| key);
            prop_assert_eq!(items, expected);
        }
    }
}
