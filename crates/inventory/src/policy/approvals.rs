//! The additions that a base chain has approved in one epoch. A disk that begins later may have replaced one that ran them.

use std::cmp::Ordering;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Epoch, Hash};

const LISTED_MAX: usize = 1_024;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Approvals {
    epoch: Epoch,
    /// Those that were given up too, since their certificates still verify.
    listed: Arc<Vec<Hash>>,
    is_partial: bool,
}

impl Approvals {
    /// For an epoch in which some were made under rules that kept no list.
    pub fn unlisted(epoch: Epoch) -> Approvals {
        Approvals { epoch, is_partial: true, ..Approvals::default() }
    }

    pub fn add(&mut self, epoch: Epoch, addition: Hash) {
        if self.epoch != epoch {
            *self = Approvals { epoch, ..Approvals::default() };
        }
        self.is_partial |= self.listed.len() >= LISTED_MAX;
        if !self.is_partial {
            Arc::make_mut(&mut self.listed).push(addition);
        }
    }

    /// `None` if any addition may have been approved in that epoch.
    pub fn in_epoch(&self, epoch: Epoch) -> Option<Vec<Hash>> {
        match self.epoch.cmp(&epoch) {
            Ordering::Less => Some(Vec::new()),
            Ordering::Equal if !self.is_partial => Some(self.listed.to_vec()),
            _ => None,
        }
    }
}
