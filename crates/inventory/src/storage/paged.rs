//! A vector whose pages are copied on the first write after a freeze.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

/// The blocks that follow a freeze copy a page for nearly every pool that they touch, so pages are small.
pub const PAGE_ITEMS: usize = 128;

/// It stays in its box when it is shared, which then copies nothing.
type Items<T> = Box<[T; PAGE_ITEMS]>;

/// Unlike `Arc::make_mut`, a write to an owned page touches no reference count, which would be a second cache miss.
enum Page<T> {
    Owned(Items<T>),
    Shared(Arc<Items<T>>),
}

impl<T: Clone> Page<T> {
    fn share(self) -> Arc<Items<T>> {
        match self {
            Page::Owned(items) => Arc::new(items),
            Page::Shared(shared) => shared,
        }
    }
}

pub struct Paged<T> {
    /// Items beyond `len` mean nothing.
    pages: Vec<Page<T>>,
    len: u32,
    /// The one page that stands for all that were given back.
    blank: Option<Arc<Items<T>>>,
}

impl<T> Default for Paged<T> {
    fn default() -> Self {
        Paged { pages: Vec::new(), len: 0, blank: None }
    }
}

impl<T: Clone> Paged<T> {
    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn push(&mut self, item: T) {
        let at = self.len;
        self.len += 1;
        if at as usize == self.pages.len() * PAGE_ITEMS {
            self.pages.push(Page::Owned(Box::new(std::array::from_fn(|_| item.clone()))));
        } else {
            self[at] = item;
        }
    }

    /// Copies a page only if a frozen vector still has it.
    #[cold]
    fn own(&mut self, number: usize) {
        let (shared, last) = (self.pages.swap_remove(number).share(), self.pages.len());
        self.pages.push(Page::Owned(Arc::unwrap_or_clone(shared)));
        self.pages.swap(number, last);
    }

    /// Gives a page's memory back, or appends one that takes none. Its items are then `item`, which must always be the same.
    pub fn blank(&mut self, page: u32, item: T) {
        let blank = self.blank.get_or_insert_with(|| Arc::new(Box::new(std::array::from_fn(|_| item.clone()))));
        match self.pages.get_mut(page as usize) {
            Some(own) => *own = Page::Shared(blank.clone()),
            None => self.pages.push(Page::Shared(blank.clone())),
        }
        self.len = self.len.max((page + 1) * PAGE_ITEMS as u32);
    }

    pub fn truncate(&mut self, len: u32) {
        self.len = self.len.min(len);
    }

    pub fn freeze(&mut self) -> Paged<T> {
        let both = |page| (Page::Shared(Arc::clone(&page)), Page::Shared(page));
        let pages;
        (self.pages, pages) = self.pages.drain(..).map(Page::share).map(both).unzip();
        Paged { pages, len: self.len, blank: None }
    }
}

impl<T> Index<u32> for Paged<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, at: u32) -> &T {
        debug_assert!(at < self.len);
        match &self.pages[at as usize / PAGE_ITEMS] {
            Page::Owned(items) => &items[at as usize % PAGE_ITEMS],
            Page::Shared(items) => &items[at as usize % PAGE_ITEMS],
        }
    }
}

impl<T: Clone> IndexMut<u32> for Paged<T> {
    #[inline(always)]
    fn index_mut(&mut self, at: u32) -> &mut T {
        debug_assert!(at < self.len);
        let number = at as usize / PAGE_ITEMS;
        if let Page::Shared(_) = self.pages[number] {
            self.own(number);
        }
        match &mut self.pages[number] {
            Page::Owned(items) => &mut items[at as usize % PAGE_ITEMS],
            Page::Shared(_) => unreachable!("it has just become owned"),
        }
    }
}
