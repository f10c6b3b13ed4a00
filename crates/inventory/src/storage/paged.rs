//! A vector whose pages are copied on the first write after a freeze.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

/// The blocks that follow a freeze copy a page for nearly every pool that they touch, so pages are small.
const PAGE_ITEMS: usize = 128;

/// Unlike `Arc::make_mut`, a write to an owned page touches no reference count, which would be a second cache miss.
enum Page<T> {
    Owned(Box<[T]>),
    Shared(Arc<Box<[T]>>),
}

impl<T: Clone> Page<T> {
    #[inline]
    fn own(&mut self) -> &mut [T] {
        if let Page::Shared(shared) = self {
            *self = Page::Owned(std::mem::take(Arc::make_mut(shared)));
        }
        match self {
            Page::Owned(items) => items,
            Page::Shared(shared) => Arc::<Box<[T]>>::make_mut(shared),
        }
    }

    fn share(&mut self) -> Page<T> {
        let shared = match self {
            Page::Owned(items) => Arc::new(std::mem::take(items)),
            Page::Shared(shared) => shared.clone(),
        };
        *self = Page::Shared(shared.clone());
        Page::Shared(shared)
    }
}

pub struct Paged<T> {
    /// Items beyond `len` mean nothing.
    pages: Vec<Page<T>>,
    len: u32,
}

impl<T> Default for Paged<T> {
    fn default() -> Self {
        Paged { pages: Vec::new(), len: 0 }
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
            self.pages.push(Page::Owned(vec![item; PAGE_ITEMS].into()));
        } else {
            self[at] = item;
        }
    }

    pub fn truncate(&mut self, len: u32) {
        self.len = self.len.min(len);
    }

    pub fn freeze(&mut self) -> Paged<T> {
        Paged { pages: self.pages.iter_mut().map(Page::share).collect(), len: self.len }
    }
}

impl<T> Index<u32> for Paged<T> {
    type Output = T;

    #[inline]
    fn index(&self, at: u32) -> &T {
        debug_assert!(at < self.len);
        match &self.pages[at as usize / PAGE_ITEMS] {
            Page::Owned(items) => &items[at as usize % PAGE_ITEMS],
            Page::Shared(items) => &items[at as usize % PAGE_ITEMS],
        }
    }
}

impl<T: Clone> IndexMut<u32> for Paged<T> {
    #[inline]
    fn index_mut(&mut self, at: u32) -> &mut T {
        debug_assert!(at < self.len);
        &mut self.pages[at as usize / PAGE_ITEMS].own()[at as usize % PAGE_ITEMS]
    }
}
