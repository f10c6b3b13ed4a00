//! Answers questions from the rows, and keeps the parts that it can't answer yet.
//!
//! A question often overtakes its asker's credentials, or the block that admits it. So what gets no answer waits a little,
//! in the same way whether or not the partition exists.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Identity, PartitionId};

use super::{Answer, Claim, Question, QuestionId, Row};
use crate::durations::FOLLOWER_LEASE;

/// How many names may wait: of one known asker, of all unknown ones together, and in all. Others are asked for again.
const WAITING_MAX: [usize; 3] = [16 << 10, 1 << 10, 256 << 10];

struct Waiting {
    question: QuestionId,
    place: u16,
    until: Duration,
    /// Whose share it takes. `None` is that of the unknown.
    payer: Option<Identity>,
}

#[derive(Default)]
pub(super) struct Table {
    rows: BTreeMap<PartitionId, Row>,
    /// Only an asker's last question about each, since that serves its earlier reads too.
    waiting: BTreeMap<(PartitionId, Identity), Waiting>,
    shares: BTreeMap<Option<Identity>, usize>,
    swept_at: Duration,
}

fn claims(row: &Row, place: u16) -> impl Iterator<Item = Claim> {
    row.locks().map(move |(slot, line, height)| Claim { place, slot: slot as u8, line, height })
}

impl Table {
    pub fn row(&self, partition: PartitionId) -> Option<&Row> {
        self.rows.get(&partition)
    }

    pub fn withdraw(&mut self, partition: PartitionId) {
        self.rows.remove(&partition);
    }

    /// Returns the answers that have waited for this.
    pub fn write(&mut self, me: &Identity, row: Row) -> Vec<(Identity, Answer)> {
        let (partition, mut answers) = (row.roster.partition, Vec::new());
        let (old, everyone) =
            (self.rows.get(&partition), (partition, Identity([0; 32]))..=(partition, Identity([255; 32])));
        let shown = |row: &Row, asker| Vec::from_iter(row.locks().filter(|_| row.admits(asker)).map(|(slot, ..)| slot));
        for ((_, asker), &Waiting { question, place, .. }) in self.waiting.range(everyone) {
            let slots = shown(&row, asker);
            if !slots.is_empty() && old.is_none_or(|old| shown(old, asker) != slots) {
                answers.push((*asker, Answer { question, claims: claims(&row, place).collect(), is_addendum: true }));
            }
        }
        if !answers.is_empty() && row.is_whole(me) {
            answers.iter().for_each(|(asker, _)| self.release(&(partition, *asker)));
        }
        self.rows.insert(partition, row);
        answers
    }

    pub fn answer(
        &mut self,
        me: &Identity,
        (asker, is_known): (Identity, bool),
        Question { id, partitions }: &Question,
        now: Duration,
    ) -> Answer {
        self.sweep(now);
        let mut answer = Answer { question: *id, claims: Vec::new(), is_addendum: false };
        for (place, &partition) in (0..).zip(partitions) {
            let row = self.rows.get(&partition).filter(|row| row.admits(&asker));
            answer.claims.extend(row.into_iter().flat_map(|row| claims(row, place)));
            if !row.is_some_and(|row| row.is_whole(me)) {
                let (until, payer) = (now + FOLLOWER_LEASE, is_known.then_some(asker));
                self.keep((partition, asker), Waiting { question: *id, place, until, payer });
            }
        }
        answer
    }

    fn keep(&mut self, key: (PartitionId, Identity), waiting: Waiting) {
        self.release(&key);
        let share = self.shares.get(&waiting.payer).copied().unwrap_or(0);
        if share < WAITING_MAX[usize::from(waiting.payer.is_none())] && self.waiting.len() < WAITING_MAX[2] {
            self.shares.insert(waiting.payer, share + 1);
            self.waiting.insert(key, waiting);
        }
    }

    fn release(&mut self, key: &(PartitionId, Identity)) {
        if let Some(waiting) = self.waiting.remove(key) {
            self.shares.entry(waiting.payer).and_modify(|share| *share -= 1);
        }
    }

    fn sweep(&mut self, now: Duration) {
        if now >= self.swept_at + FOLLOWER_LEASE / 2 {
            self.swept_at = now;
            for (_, waiting) in self.waiting.extract_if(.., |_, waiting| waiting.until <= now) {
                self.shares.entry(waiting.payer).and_modify(|share| *share -= 1);
            }
            self.shares.retain(|_, share| *share > 0);
        }
    }

    #[cfg(test)]
    pub fn waiting_count(&self) -> usize {
        self.waiting.len()
    }
}
