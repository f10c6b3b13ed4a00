//! Values for some of many numbers, where neighbours mostly have the same. It is frozen as cheaply as a [`Paged`].

use super::{PAGE_ITEMS, Paged};

/// This many numbers share a list, in which each value has a bit for each of its numbers.
const LIST_NUMBERS: u32 = u64::BITS;

pub struct Sparse<V>(Paged<Box<[(u64, V)]>>);

impl<V> Default for Sparse<V> {
    fn default() -> Self {
        Sparse(Paged::default())
    }
}

fn bit(number: u32) -> u64 {
    1 << (number % LIST_NUMBERS)
}

impl<V: Copy + PartialEq> Sparse<V> {
    pub fn get(&self, number: u32) -> Option<V> {
        let list = Some(number / LIST_NUMBERS).filter(|&list| list < self.0.len())?;
        self.0[list].iter().find(|(bits, _)| bits & bit(number) != 0).map(|&(_, value)| value)
    }

    /// The number must have no value yet.
    pub fn insert(&mut self, number: u32, value: V) {
        while self.0.len() <= number / LIST_NUMBERS {
            self.0.blank(self.0.len() / PAGE_ITEMS as u32, Box::default());
        }
        let list = &mut self.0[number / LIST_NUMBERS];
        match list.iter_mut().find(|(_, own)| *own == value) {
            Some((bits, _)) => *bits |= bit(number),
            None => *list = list.iter().copied().chain([(bit(number), value)]).collect(),
        }
    }

    pub fn remove(&mut self, number: u32) {
        if self.get(number).is_none() {
            return;
        }
        let list = &mut self.0[number / LIST_NUMBERS];
        list.iter_mut().for_each(|(bits, _)| *bits &= !bit(number));
        if list.iter().any(|&(bits, _)| bits == 0) {
            *list = list.iter().copied().filter(|&(bits, _)| bits != 0).collect();
        }
    }

    /// Gives back the room around a number, if none of those there has a value.
    pub fn shrink_around(&mut self, number: u32) {
        let page = number / LIST_NUMBERS / PAGE_ITEMS as u32;
        let mut lists = page * PAGE_ITEMS as u32..(page + 1) * PAGE_ITEMS as u32;
        if lists.end <= self.0.len() && lists.all(|list| self.0[list].is_empty()) {
            self.0.blank(page, Box::default());
        }
    }

    pub fn freeze(&mut self) -> Sparse<V> {
        Sparse(self.0.freeze())
    }
}
