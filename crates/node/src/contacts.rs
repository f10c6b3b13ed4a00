//! The peers that any of a process's partitions knows, for the endpoints that serve several.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use chimera_net::{Endpoint, Waker};
use chimera_types::Identity;
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub(crate) struct Contacts(Arc<Mutex<Book>>);

#[derive(Default)]
struct Book {
    /// Each list of addresses that a peer is known by, and how many hold it.
    peers: HashMap<Identity, BTreeMap<Arc<[String]>, usize>>,
    subscribers: Vec<Weak<News>>,
}

struct News {
    waker: Waker,
    is_any: AtomicBool,
    peers: Mutex<BTreeSet<Identity>>,
}

/// Keeps a peer known until it is dropped.
pub(crate) struct Contact {
    book: Contacts,
    pub peer: Identity,
    pub addresses: Arc<[String]>,
}

/// Keeps one endpoint up to date.
pub(crate) struct Subscription(Contacts, Arc<News>);

impl Book {
    fn announce(&self, peer: Identity) {
        for news in self.subscribers.iter().filter_map(Weak::upgrade) {
            news.peers.lock().insert(peer);
            news.is_any.store(true, Ordering::Release);
            news.waker.wake();
        }
    }
}

impl Contacts {
    pub fn add(&self, peer: Identity, addresses: &[String]) -> Contact {
        let mut book = self.0.lock();
        let entry = book.peers.entry(peer).or_default().entry(addresses.into());
        let (addresses, holders) = (entry.key().clone(), entry.or_default());
        *holders += 1;
        if *holders == 1 {
            book.announce(peer);
        }
        Contact { book: self.clone(), peer, addresses }
    }

    pub fn subscribe(&self, waker: Waker) -> Subscription {
        let mut book = self.0.lock();
        let news =
            Arc::new(News { waker, is_any: true.into(), peers: Mutex::new(book.peers.keys().copied().collect()) });
        book.subscribers.push(Arc::downgrade(&news));
        Subscription(self.clone(), news)
    }
}

impl Drop for Contact {
    fn drop(&mut self) {
        let mut book = self.book.0.lock();
        let lists = book.peers.get_mut(&self.peer).expect("this keeps it there");
        let holders = lists.get_mut(&self.addresses).expect("this keeps it there");
        *holders -= 1;
        if *holders == 0 {
            lists.remove(&self.addresses);
            if lists.is_empty() {
                book.peers.remove(&self.peer);
            }
            book.announce(self.peer);
        }
    }
}

impl Subscription {
    /// Call this before each poll.
    pub fn apply(&self, endpoint: &mut Endpoint) {
        let Subscription(Contacts(book), news) = self;
        if !news.is_any.swap(false, Ordering::AcqRel) {
            return;
        }
        let changed = std::mem::take(&mut *news.peers.lock());
        for peer in changed {
            let addresses = book.lock().peers.get(&peer).map(|lists| interleave(lists.keys()));
            match addresses {
                Some(addresses) => endpoint.know(peer, addresses),
                None => endpoint.forget(&peer),
            }
        }
    }
}

/// Every list's first choice comes before any second one.
fn interleave<'a>(lists: impl Iterator<Item = &'a Arc<[String]>>) -> Vec<String> {
    let (ranked, mut seen) = (BTreeSet::from_iter(lists.flat_map(|list| list.iter().enumerate())), BTreeSet::new());
    ranked.into_iter().map(|(_, address)| address).filter(|address| seen.insert(*address)).cloned().collect()
}
