//! Lets a crate that has no threads of its own spread work over those of its driver.

use std::sync::{Mutex, PoisonError};

/// Calls a function once on each of some threads, and waits for them all.
#[derive(Clone, Copy)]
pub struct Workers(pub fn(&(dyn Fn() + Sync)));

impl Workers {
    /// The calling thread alone.
    pub const ALONE: Workers = Workers(|work| work());

    /// These workers if there is so much to do that starting them pays.
    pub fn only_if(self, worthwhile: bool) -> Workers {
        if worthwhile { self } else { Workers::ALONE }
    }

    /// The results are in the order of the items, whichever thread made them.
    pub fn map<T, R: Send>(self, items: impl Iterator<Item = T> + Send, make: impl Fn(T) -> R + Sync) -> Vec<R> {
        let (items, results) = (Mutex::new(items.fuse().enumerate()), Mutex::new(Vec::new()));
        let next = || items.lock().unwrap_or_else(PoisonError::into_inner).next();
        self.0(&|| {
            let made: Vec<_> = std::iter::from_fn(next).map(|(position, item)| (position, make(item))).collect();
            results.lock().unwrap_or_else(PoisonError::into_inner).extend(made);
        });
        let mut results = results.into_inner().unwrap_or_else(PoisonError::into_inner);
        results.sort_by_key(|&(position, _)| position);
        results.into_iter().map(|(_, result)| result).collect()
    }
}
