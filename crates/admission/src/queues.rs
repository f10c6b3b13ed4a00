//! A queue for each client. They take turns, so only those that cause the load wait long.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use crate::Client;

pub struct Queues<T> {
    /// None is empty.
    queues: BTreeMap<Client, VecDeque<T>>,
    last: Client,
}

impl<T> Default for Queues<T> {
    fn default() -> Self {
        Queues { queues: BTreeMap::new(), last: Client::default() }
    }
}

impl<T> Queues<T> {
    pub fn push(&mut self, client: Client, item: T) {
        self.queues.entry(client).or_default().push_back(item);
    }

    /// The oldest item of the next client.
    pub fn pop(&mut self) -> Option<T> {
        self.last = *self.queues.range((Excluded(self.last), Unbounded)).chain(&self.queues).next()?.0;
        let queue = self.queues.get_mut(&self.last)?;
        let item = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&self.last);
        }
        item
    }

    /// Takes from the front of each queue for as long as its items are late.
    pub fn take_late(&mut self, is_late: impl Fn(Client, &T) -> bool) -> Vec<T> {
        let mut late = Vec::new();
        self.queues.retain(|&client, queue| {
            late.extend(std::iter::from_fn(|| queue.pop_front_if(|item| is_late(client, item))));
            !queue.is_empty()
        });
        late
    }

    /// Takes out such items, wherever they stand.
    pub fn withdraw(&mut self, is_over: impl Fn(&T) -> bool) -> Vec<T> {
        let mut withdrawn = Vec::new();
        for queue in self.queues.values_mut().filter(|queue| queue.iter().any(&is_over)) {
            let (over, rest): (VecDeque<_>, _) = queue.drain(..).partition(&is_over);
            withdrawn.extend(over);
            *queue = rest;
        }
        self.queues.retain(|_, queue| !queue.is_empty());
        withdrawn
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.queues.values_mut().flatten()
    }

    pub fn has_any_of(&self, client: Client) -> bool {
        self.queues.contains_key(&client)
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }
}
