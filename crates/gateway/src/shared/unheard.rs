//! The outcomes of repeats that came after their clients had been answered `pending`.
//!
//! A repeat needs a block for its certificate, so a client that never waits that long would never get one. Only repeats
//! are kept, since a client that sends each write once doesn't come back.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use chimera_ops::limits::WAIT_MS_MAX;
use chimera_types::Hash;
use parking_lot::Mutex;

use crate::reply::Answer;

const KEPT_MAX: usize = 4_096;
/// It is no older than an answer that a client could have waited for.
const LIFE: Duration = Duration::from_millis(WAIT_MS_MAX);

#[derive(Default)]
pub struct Unheard(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    answers: HashMap<Hash, Answer>,
    oldest_first: VecDeque<(Hash, Instant)>,
}

impl Kept {
    fn forget_old(&mut self) {
        while let Some(&(write, since)) = self.oldest_first.front()
            && (self.oldest_first.len() > KEPT_MAX || since.elapsed() > LIFE)
        {
            self.oldest_first.pop_front();
            self.answers.remove(&write);
        }
    }
}

impl Unheard {
    /// `write` stands for its partition, author, key and body.
    pub fn keep(&self, write: Hash, answer: Answer) {
        let mut kept = self.0.lock();
        kept.answers.insert(write, answer);
        kept.oldest_first.push_back((write, Instant::now()));
        kept.forget_old();
    }

    pub fn take(&self, write: &Hash) -> Option<Answer> {
        let mut kept = self.0.lock();
        kept.forget_old();
        kept.answers.remove(write)
    }
}
