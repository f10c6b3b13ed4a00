//! Values for a few of many numbers. It is frozen as cheaply as a [`Paged`].

use super::Paged;

/// This many numbers share a list, which is sorted.
const LIST_NUMBERS: u32 = 32;

pub struct Sparse<V>(Paged<Vec<(u32, V)>>);

impl<V> Default for Sparse<V> {
    fn default() -> Self {
        Sparse(Paged::default())
    }
}

impl<V: Clone> Sparse<V> {
    /// The number's list, and its place there.
    fn find(&self, number: u32) -> Option<(u32, usize)> {
        let list = Some(number / LIST_NUMBERS).filter(|&list| list < self.0.len())?;
        Some((list, self.0[list].binary_search_by_key(&number, |&(own, _)| own).ok()?))
    }

    pub fn get(&self, number: u32) -> Option<&V> {
        self.find(number).map(|(list, at)| &self.0[list][at].1)
    }

    /// The number must have no value yet.
    pub fn insert(&mut self, number: u32, value: V) {
        while self.0.len() <= number / LIST_NUMBERS {
            self.0.push(Vec::new());
        }
        let list = &mut self.0[number / LIST_NUMBERS];
        list.insert(list.partition_point(|&(own, _)| own < number), (number, value));
    }

    pub fn remove(&mut self, number: u32) {
        let Some((list, at)) = self.find(number) else { return };
        let list = &mut self.0[list];
        list.remove(at);
        if list.is_empty() {
            list.shrink_to_fit();
        }
    }

    pub fn freeze(&mut self) -> Sparse<V> {
        Sparse(self.0.freeze())
    }
}
