//! An error which says that an account isn't admitted waits until validators have confirmed that. This replica can't tell:
//! the admission may still be sealed, and a gateway is sent no blocks while it has no accepted key.

use std::sync::Arc;

use crate::errors;
use crate::queries::Step;
use crate::reply::Answer;
use crate::shared::{Claim, Ruling};
use crate::view::ReadView;

pub struct Appeal {
    ruling: Arc<Ruling>,
    /// That of the write, if it is one.
    key: Option<String>,
    error: Answer,
}

impl Appeal {
    pub(super) fn new(claim: Claim, key: Option<String>, error: Answer, view: ReadView) -> Box<Appeal> {
        Box::new(Appeal { ruling: view.shared.appeals.lodge(view.partition, claim), key, error })
    }

    pub(super) fn step(self: Box<Self>) -> Step<Box<Appeal>> {
        match self.ruling.get() {
            None => Step::Wait(self),
            Some(false) => Step::Answer(self.error),
            Some(true) => Step::Answer(Answer::error(self.key.as_deref(), errors::just_admitted())),
        }
    }

    pub(super) fn give_up(&self) -> Answer {
        Answer::error(self.key.as_deref(), errors::admission_unconfirmed())
    }
}
