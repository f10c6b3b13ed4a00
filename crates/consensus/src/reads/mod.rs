//! Asks and answers for the linearizable reads of all of a process's replicas, so that a read wakes no validator's replica.
//!
//! Each replica keeps a [`Row`] in a table: the height of its locks, and who may be told them. A *round* sends each validator
//! one [`Question`], which names the partitions of all waiting reads that need it, and the validator answers from its table.
//! A row is never behind a 2a that has left, since it comes first among the outputs that have the vote. A missing row is no
//! answer, and a replica withdraws its heights whenever its log may lack a lock. `safety/read_index.rs` has the rule.
//!
//! A stranger gets the same empty answer whatever partitions exist. So it is the asker that acts on a missing row: its
//! replica sends that validator's [`crate::Message::Reading`], after its credentials.
//!
//! A driver gives [`Reads::post`] each [`crate::Output::Row`] before it handles the outputs behind that, gives
//! [`Reads::tick`] a timer, and sees to [`Reads::take_messages`] and [`Reads::take_turns`].

mod inquiry;
mod row;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Application, Disk, Height, Identity, LedgerId, PartitionId};

use self::inquiry::Inquiry;
pub use self::row::Row;
pub(crate) use self::row::{Pace, Roster, Word};
use self::table::Table;
use crate::durations::{READER_ACTIVE_FOR, REST_PER_QUESTION, ROUND_REST_MAX};
use crate::{Now, Replica};

/// A round with more names for one validator sends it several questions, so that none keeps the table for long.
const NAMES_MAX: usize = 1_024;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum ReadMessage {
    Ask(Question),
    Answer(Answer),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Question {
    pub id: QuestionId,
    /// Only ones that the receiver is a validator of.
    pub partitions: Vec<PartitionId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuestionId {
    /// Drawn when the asker started, so that an answer to an earlier life never counts.
    run: u64,
    /// Rounds are numbered by the clock, which tells nothing of those that went to others.
    round: u64,
    part: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    pub question: QuestionId,
    /// In the order of the question.
    pub claims: Vec<Claim>,
    /// It only adds what the first answer lacked.
    pub is_addendum: bool,
}

/// How high one ledger of one partition may have decided.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    /// The partition's place in the question, and the ledger's in the partition.
    pub place: u16,
    pub slot: u8,
    line: u64,
    pub height: Height,
}

/// A validator that has been asked.
#[derive(Default)]
struct Peer {
    unanswered_since: Option<Duration>,
    is_down: bool,
    /// The questions that it may still answer, or add to, each with when it was asked.
    open: VecDeque<(Duration, Question)>,
}

type Peers = BTreeMap<Identity, Peer>;

impl Peer {
    fn has_answered_since(&self, time: Duration) -> bool {
        !self.is_down && self.unanswered_since.is_none_or(|since| since > time)
    }
}

pub struct Reads {
    me: Identity,
    run: u64,
    table: Table,
    inquiries: BTreeMap<PartitionId, Inquiry>,
    agenda: BTreeSet<(Duration, PartitionId)>,
    peers: Peers,
    last_round: u64,
    /// The more questions a round had, the longer reads gather for the next.
    rests_until: Duration,
    messages: Vec<(Identity, ReadMessage)>,
    turns: BTreeSet<PartitionId>,
}

impl Reads {
    /// `run` must differ at each start of the process.
    pub fn new(me: Identity, run: u64) -> Reads {
        let (table, inquiries, agenda, peers, last_round, rests_until, messages, turns) = Default::default();
        Reads { me, run, table, inquiries, agenda, peers, last_round, rests_until, messages, turns }
    }

    pub fn post(&mut self, row: Row, now: Duration) {
        let id = row.roster.partition;
        if self.table.row(id).is_some_and(|old| old.roster.nonce != row.roster.nonce) {
            self.forget(id);
        }
        let old = self.table.row(id);
        if row.read > old.map_or(0, |old| old.read) {
            self.inquiries.entry(id).or_default().want(self.last_round + 1, now);
        }
        if let Some(inquiry) = self.inquiries.get_mut(&id) {
            if let Some(old) = old.filter(|old| !std::sync::Arc::ptr_eq(&old.roster, &row.roster)) {
                inquiry.on_new_roster(&old.roster, &row);
            }
            inquiry.count(&row);
        }
        for (asker, answer) in self.table.write(&self.me, row) {
            self.send(asker, ReadMessage::Answer(answer), now);
        }
        self.review(id, now);
    }

    /// Begins a read of these partitions that wakes none of their replicas. Returns what to ask [`Reads::confirmed`] about.
    pub fn begin(&mut self, partitions: &[PartitionId], now: Duration) -> u64 {
        for &id in partitions {
            if self.table.row(id).is_some() {
                let inquiry = self.inquiries.entry(id).or_default();
                inquiry.want(self.last_round + 1, now);
                inquiry.skips_gap = true;
                self.review(id, now);
            }
        }
        self.last_round + 1
    }

    /// A height above which none of the partition's ledgers had decided when that read began, once all have confirmed it.
    pub fn confirmed(&self, id: PartitionId, read: u64) -> Option<Height> {
        let (inquiry, row) = self.inquiries.get(&id).zip(self.table.row(id))?;
        let heights = row.heights.iter().enumerate();
        heights
            .map(|(slot, heights)| heights.decided.filter(|_| inquiry.is_fresh(slot, read)))
            .try_fold(0, |most, height| Some(most.max(height?)))
    }

    /// The same by one ledger's word.
    pub fn confirmed_by(&self, ledger: LedgerId, id: PartitionId, read: u64) -> Option<Height> {
        let (inquiry, row) = self.inquiries.get(&id).zip(self.table.row(id))?;
        let slot = row.roster.placement.committee.sets().iter().position(|set| set.id.ledger == ledger)?;
        row.heights.get(slot)?.decided.filter(|_| inquiry.is_fresh(slot, read))
    }

    /// The process no longer runs a partition.
    pub fn forget(&mut self, id: PartitionId) {
        self.table.withdraw(id);
        if let Some(due) = self.inquiries.remove(&id).and_then(|inquiry| inquiry.due) {
            self.agenda.remove(&(due, id));
        }
    }

    /// Tells a replica which of its reads are fresh, and whom it must write to. Its outputs must then be taken.
    pub fn attend<A: Application, D: Disk>(&mut self, replica: &mut Replica<A, D>, now: Now) {
        let id = replica.sets().partition();
        let is_posted = self.table.row(id).is_some_and(|row| replica.has_posted(row));
        match self.inquiries.get_mut(&id) {
            _ if !is_posted => replica.post_again(),
            Some(inquiry) => replica.hear_of_reads(inquiry.take_word(), now),
            None => {}
        }
    }

    /// `is_known` is whether any of the process's replicas knows the sender. The others share one allowance.
    pub fn receive(&mut self, (from, is_known): (Identity, bool), message: ReadMessage, now: Duration) {
        match message {
            ReadMessage::Ask(question) if question.partitions.len() <= NAMES_MAX => {
                let answer = self.table.answer(&self.me, (from, is_known), &question, now);
                self.send(from, ReadMessage::Answer(answer), now);
            }
            ReadMessage::Ask(_) => {}
            ReadMessage::Answer(answer) => self.on_answer(from, &answer, now),
        }
    }

    fn on_answer(&mut self, from: Identity, answer: &Answer, now: Duration) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let Some(at) = peer.open.iter().rposition(|(_, question)| question.id == answer.question) else { return };
        (peer.unanswered_since, peer.is_down) = (None, false);
        let Some((asked_at, question)) = peer.open.remove(at) else { return };
        let (mut rest, mut is_whole) = (&answer.claims[..], !answer.is_addendum);
        for (place, &id) in (0..).zip(&question.partitions) {
            let own;
            (own, rest) = rest.split_at(rest.iter().take_while(|claim| claim.place == place).count());
            if !(answer.is_addendum && own.is_empty())
                && let Some((inquiry, row)) = self.inquiries.get_mut(&id).zip(self.table.row(id))
            {
                is_whole &= inquiry.on_answer(row, (&from, question.id.round), own, now);
                self.review(id, now);
            }
        }
        if !is_whole {
            self.peers.entry(from).or_default().open.insert(at, (asked_at, question));
        }
    }

    /// The connection that carries questions broke, or could not be made.
    pub fn peer_down(&mut self, peer: Identity, now: Duration) {
        let Some(peer) = self.peers.get_mut(&peer) else { return };
        let (lost, was_down) = (std::mem::take(&mut peer.open), std::mem::replace(&mut peer.is_down, true));
        for id in lost.into_iter().filter(|_| !was_down).flat_map(|(_, question)| question.partitions) {
            if let Some((inquiry, row)) = self.inquiries.get_mut(&id).zip(self.table.row(id)) {
                inquiry.ask_anew(row);
                self.review(id, now);
            }
        }
    }

    /// Follows every change to a partition's inquiry.
    fn review(&mut self, id: PartitionId, now: Duration) {
        let Some((inquiry, row)) = self.inquiries.get_mut(&id).zip(self.table.row(id)) else { return };
        let due = inquiry.deadline(row, now);
        if due != inquiry.due {
            std::mem::replace(&mut inquiry.due, due).inspect(|&old| _ = self.agenda.remove(&(old, id)));
            self.agenda.extend(due.map(|due| (due, id)));
        }
        self.turns.extend(std::mem::take(&mut inquiry.has_news).then_some(id));
    }

    fn send(&mut self, to: Identity, message: ReadMessage, now: Duration) {
        match to == self.me {
            true => self.receive((to, true), message, now),
            false => self.messages.push((to, message)),
        }
    }

    /// When the next round is due. Any other call may bring that forward.
    pub fn deadline(&self) -> Option<Duration> {
        self.agenda.first().map(|&(due, _)| due.max(self.rests_until))
    }

    pub fn tick(&mut self, now: Duration) {
        if self.deadline().is_none_or(|due| now < due) {
            return;
        }
        self.last_round = (self.last_round + 1).max(now.as_micros() as u64);
        let mut names = BTreeMap::<Identity, Vec<PartitionId>>::new();
        for id in Vec::from_iter(self.agenda.iter().take_while(|(due, _)| *due <= now).map(|&(_, id)| id)) {
            let (inquiry, row) = self.inquiries.get_mut(&id).zip(self.table.row(id)).expect("it is on the agenda");
            for seat in inquiry.open_round(row, (&self.me, &self.peers), self.last_round, now) {
                names.entry(row.roster.seats.members[seat].0).or_default().push(id);
            }
            self.review(id, now);
        }
        self.rests_until = now + (REST_PER_QUESTION * names.len() as u32).min(ROUND_REST_MAX);
        self.peers.retain(|_, peer| {
            while peer.open.pop_front_if(|(at, _)| now >= *at + READER_ACTIVE_FOR).is_some() {}
            !peer.open.is_empty() || !peer.has_answered_since(now)
        });
        for (validator, names) in names {
            for (part, names) in (0..).zip(names.chunks(NAMES_MAX)) {
                let id = QuestionId { run: self.run, round: self.last_round, part };
                let (question, peer) =
                    (Question { id, partitions: names.into() }, self.peers.entry(validator).or_default());
                peer.unanswered_since.get_or_insert(now);
                peer.open.push_back((now, question.clone()));
                self.send(validator, ReadMessage::Ask(question), now);
            }
        }
    }

    pub fn has_messages(&self) -> bool {
        !self.messages.is_empty()
    }

    /// Any other call may leave some.
    pub fn take_messages(&mut self) -> Vec<(Identity, ReadMessage)> {
        std::mem::take(&mut self.messages)
    }

    /// The replicas that need a turn, before which [`Reads::attend`] must have them. Any other call may leave some.
    pub fn take_turns(&mut self) -> BTreeSet<PartitionId> {
        std::mem::take(&mut self.turns)
    }

    /// What a question about one of a partition's ledgers would be told now, by the ledger's place in it.
    pub fn height(&self, partition: PartitionId, slot: usize) -> Option<Height> {
        self.table.row(partition)?.heights.get(slot)?.locked
    }
}
