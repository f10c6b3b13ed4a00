//! A read that takes part of its answer from the base chain first waits there, as a read of that chain would.

use crate::queries::{Progress, Read, Step};
use crate::reply::Answer;
use crate::view::ReadView;

pub struct Gate<T> {
    /// It has the consistency and the base chain's tokens. Its answer counts only if it is an error.
    read: Read,
    has_begun: bool,
    next: T,
}

pub enum Passage<T> {
    Open(T),
    Shut(Step<Box<Gate<T>>>),
}

impl<T> Gate<T> {
    pub fn new(read: Read, next: T) -> Box<Gate<T>> {
        Box::new(Gate { read, has_begun: false, next })
    }

    pub fn as_read(&mut self) -> Option<&mut Read> {
        self.has_begun.then_some(&mut self.read)
    }

    pub fn step(mut self: Box<Self>, patient: bool, view: ReadView) -> Passage<T> {
        if view.partition != self.read.home {
            return Passage::Shut(Step::Forward(self.read.home, self));
        }
        // Nobody would confirm the barrier of a validator that has left, so it answers as a partner's validator does.
        if view.replica.has_left() {
            return Passage::Open(self.next);
        } else if !std::mem::replace(&mut self.has_begun, true) {
            return Passage::Shut(Step::Forward(view.partition, self));
        }
        match self.read.step(patient, view) {
            Progress::Wait(read) => Passage::Shut(Step::Wait(Box::new(Gate { read, ..*self }))),
            Progress::Answer(Answer::Ready(outcome)) if outcome.error.is_some() => {
                Passage::Shut(Step::Answer(Answer::Ready(outcome)))
            }
            Progress::Answer(_) => Passage::Open(self.next),
            _ => Passage::Shut(Step::Answer(Answer::error(None, crate::errors::behind()))),
        }
    }
}
