//! The way back from a partition to a client. Answers cross threads in batches, and become JSON only on arrival.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use chimera_inventory::Receipts;
use chimera_ops::wire::Key;
use chimera_ops::{Assurance, Hold, OpError, Operation, Outcome, Place, PoolNames, Reason, Salt, Status, Tally, Token};
use chimera_types::{Height, Network, PartitionId, Proof};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::budget::{Held, Holder};

/// A client with this many bytes of answers waiting gets no more reads, whose answers can be far larger than they are.
const BACKLOG_BYTES_MAX: usize = 16 << 20;

/// A block's proof, which is serialized once for all its outcomes.
pub struct SharedProof {
    proof: Proof,
    /// When this process had the block, and when the proof.
    pub ordered: Instant,
    pub known: Instant,
    json: OnceLock<Vec<u8>>,
}

/// When a write last took each step in this process.
#[derive(Clone, Copy, Default)]
pub struct Stamps {
    /// It came to a batcher.
    pub queued: Option<Instant>,
    /// Its batch left for the leader.
    pub sealed: Option<Instant>,
}

/// A write whose block is proven.
pub struct Certified {
    pub names: PoolNames,
    pub salt: Option<Salt>,
    pub assurance: Assurance,
    pub receipts: Arc<Receipts>,
    pub entry: usize,
    pub command: usize,
    pub proof: Arc<SharedProof>,
    pub stamps: Stamps,
    /// It has looked for units elsewhere.
    pub has_pulled: bool,
    /// Where what it sent to other partitions has arrived.
    pub arrivals: Vec<Place>,
    /// See [`Outcome::passed_over`].
    pub passed_over: Vec<PartitionId>,
}

/// The common ones are kept small and unboxed, since memory that crosses threads is slow to use again.
pub enum Answer {
    Ready(Box<Outcome>),
    Certified(Certified),
    /// A pool's free, booked and pending units.
    Counts([u32; 3], Source),
    /// With a write's key.
    Overloaded(Option<Box<str>>),
}

/// The blocks that an answer came from.
#[derive(Clone, Copy)]
pub struct Source {
    pub shown: Place,
    pub committed: Place,
}

impl Source {
    /// An answer that says nothing yet but where it is from.
    pub fn outcome(self, network: &Network) -> Outcome {
        let Source { shown, committed } = self;
        // The committed block is named too, since its verdicts are part of the answer.
        let side = (shown.height > committed.height).then_some(shown);
        let token = Token::new(network, side.into_iter().chain([committed]));
        Outcome { status: Status::Ok, height: Some(shown.height), token: Some(token), ..Outcome::default() }
    }
}

/// The kinds of operation that are counted apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Class {
    Book,
    Amend,
    Operator,
    Read,
    Unparsed,
}

impl Class {
    pub fn of(op: &Operation) -> Class {
        match op {
            Operation::Book(_) => Class::Book,
            _ if op.is_read() => Class::Read,
            _ if op.operator().is_some() => Class::Operator,
            _ => Class::Amend,
        }
    }
}

/// Which request an answer is for.
#[derive(Clone, Copy)]
pub struct Label {
    pub line: u64,
    pub class: Class,
    pub received: Instant,
}

pub struct Letter {
    pub label: Label,
    pub answer: Answer,
}

/// Collects the answers for one HTTP request or stream.
pub struct Mailbox {
    letters: Mutex<Vec<Letter>>,
    arrived: Notify,
    /// An estimate of the JSON that the answers will become, from their posting until they are opened.
    posted: Held,
    unsent_bytes: AtomicUsize,
    closed: AtomicBool,
    broken: AtomicBool,
    /// The answer of which this one takes a part.
    whole: Weak<Gathering>,
}

/// An answer that is being put together. Its parts count among the client's unread answers until this is dropped.
pub struct Gathering {
    client: Arc<Mailbox>,
    bytes: AtomicUsize,
}

/// The duty to answer one request, once.
pub struct Reply {
    pub mailbox: Arc<Mailbox>,
    pub label: Label,
}

/// Posts answers, and wakes each mailbox once when flushed.
#[derive(Default)]
pub struct Outbox {
    to_wake: Vec<Arc<Mailbox>>,
}

impl Certified {
    /// With all of its certificate but the proof.
    pub fn outcome(&self, network: &Network) -> Outcome {
        let Certified { names, salt, assurance, receipts, entry, command, arrivals, passed_over, .. } = self;
        let receipt = receipts.receipt(*entry, *command).expect("the batcher saw that the entry had effect");
        let mut outcome = receipt.outcome_with(network, names, *salt, *assurance, None);
        outcome.token = outcome.token.take().map(|token| arrivals.iter().copied().fold(token, Token::and));
        if outcome.reason.is_some_and(Reason::can_be_pulled_for) {
            outcome.passed_over = passed_over.iter().map(|&source| network.partition_name(source).into()).collect();
        }
        outcome
    }

    /// With that too.
    pub fn whole_outcome(&self, network: &Network) -> Outcome {
        let mut outcome = self.outcome(network);
        outcome.certificate.iter_mut().for_each(|own| own.proof = Some(self.proof.proof.clone().into()));
        outcome
    }
}

impl SharedProof {
    pub fn new(proof: Proof, ordered: Instant) -> Arc<SharedProof> {
        Arc::new(SharedProof { proof, ordered, known: Instant::now(), json: OnceLock::new() })
    }

    pub fn height(&self) -> Height {
        self.proof.header.draft.height
    }

    pub fn json(&self) -> &[u8] {
        self.json.get_or_init(|| serde_json::to_vec(&self.proof).expect("a proof has a JSON form"))
    }
}

impl Answer {
    pub fn error(key: Option<&str>, error: OpError) -> Answer {
        Outcome::error(key, error).into()
    }

    pub fn pending(network: &Network, partition: PartitionId, key: &Key) -> Answer {
        Outcome::pending(&key.to_string(), &network.partition_name(partition)).into()
    }

    /// For a repeat that is turned away.
    pub fn still_pending(key: String) -> Answer {
        Answer::from(Outcome { key: Some(key), ..Outcome::default() }).early()
    }

    /// For one that comes before `wait_ms` has passed. A `pending` then needs a reason.
    pub fn early(mut self) -> Answer {
        if let Answer::Ready(outcome) = &mut self
            && outcome.status == Status::Pending
        {
            outcome.reason.get_or_insert(Reason::Busy);
        }
        self
    }

    /// About the length of its JSON, as far as that can be much more than its request's.
    fn estimated_bytes(&self) -> usize {
        const UNIT: usize = 6;
        const ROW: usize = 150;
        let Answer::Ready(outcome) = self else { return 0 };
        let Outcome { free, booked, pending, closed, booking, bookings, pools, changes, moves, .. } = &**outcome;
        let listed = |tally: &Option<Tally>| if let Some(Tally::Units(units)) = tally { units.len() } else { 0 };
        let of_holds = |holds: &[Hold]| -> usize {
            ROW + holds.iter().map(|hold| ROW / 3 + hold.pool.len() + UNIT * hold.units.len()).sum::<usize>()
        };
        let bookings = booking.iter().chain(bookings.iter().flatten().map(|listed| &listed.details));
        let changes = changes.iter().flatten().flat_map(|change| [&change.holds, &change.released]);
        let lots = moves.iter().flatten().flat_map(|movement| &movement.moved);
        let rows = (bookings.map(|booking| &booking.holds).chain(changes).map(|holds| of_holds(holds)))
            .chain(pools.iter().flatten().map(|pool| ROW + pool.pool.len() + ROW / 3 * pool.elsewhere.len()))
            .chain(lots.map(|lot| ROW + lot.pool.len() + 2 * UNIT * lot.units.runs().len()));
        UNIT * [free, booked, pending, closed].map(listed).iter().sum::<usize>() + rows.sum::<usize>()
    }
}

impl From<Outcome> for Answer {
    fn from(outcome: Outcome) -> Answer {
        Answer::Ready(Box::new(outcome))
    }
}

impl Mailbox {
    pub fn new(holder: &Arc<Holder>) -> Arc<Mailbox> {
        Mailbox::within(holder, Weak::new())
    }

    fn within(holder: &Arc<Holder>, whole: Weak<Gathering>) -> Arc<Mailbox> {
        let (letters, arrived, unsent_bytes, closed, broken) = Default::default();
        Arc::new(Mailbox { letters, arrived, posted: holder.hold(0), unsent_bytes, closed, broken, whole })
    }

    /// Waits until there may be letters.
    pub async fn arrival(&self) {
        self.arrived.notified().await;
    }

    pub fn take(&self) -> Vec<Letter> {
        std::mem::take(&mut self.letters.lock())
    }

    /// Notes that a letter which was taken is about to become JSON.
    pub fn open(&self, letter: &Letter) {
        self.posted.free(letter.answer.estimated_bytes());
    }

    pub fn set_unsent(&self, bytes: usize) {
        self.unsent_bytes.store(bytes, Relaxed);
    }

    /// Says that nobody will take the letters.
    pub fn close(&self) {
        self.closed.store(true, Relaxed);
        self.take();
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }

    /// Whether some request will never be answered, so that its connection must end as it would in a crash.
    pub fn is_broken(&self) -> bool {
        self.broken.load(Relaxed)
    }

    pub fn is_congested(&self) -> bool {
        // As with any read, only the other answers can keep it from being made.
        let of_others = |whole: Arc<Gathering>| whole.client.backlog().saturating_sub(whole.bytes.load(Relaxed));
        self.is_closed() || self.whole.upgrade().map_or_else(|| self.backlog(), of_others) > BACKLOG_BYTES_MAX
    }

    fn backlog(&self) -> usize {
        self.posted.bytes() + self.unsent_bytes.load(Relaxed)
    }

    fn charge(&self, bytes: usize) {
        let Some(whole) = self.whole.upgrade() else { return self.posted.add(bytes) };
        whole.bytes.fetch_add(bytes, Relaxed);
        whole.client.posted.add(bytes);
    }
}

impl Gathering {
    pub fn new(client: &Arc<Mailbox>) -> Arc<Gathering> {
        Arc::new(Gathering { client: client.clone(), bytes: AtomicUsize::new(0) })
    }

    pub fn mailbox_for_part(self: &Arc<Self>) -> Arc<Mailbox> {
        Mailbox::within(&Arc::default(), Arc::downgrade(self))
    }
}

impl Drop for Gathering {
    fn drop(&mut self) {
        self.client.posted.free(*self.bytes.get_mut());
    }
}

/// A partition that [is cut short](chimera_inventory::ColdStorage::guard) drops the requests that it had in hand.
impl Drop for Reply {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.mailbox.broken.store(true, Relaxed);
            self.mailbox.arrived.notify_one();
        }
    }
}

impl Outbox {
    pub fn post(&mut self, reply: Reply, answer: Answer) {
        let Reply { ref mailbox, label } = reply;
        if mailbox.is_closed() {
            return;
        }
        mailbox.charge(answer.estimated_bytes());
        let mut letters = mailbox.letters.lock();
        letters.push(Letter { label, answer });
        // Whoever posted an earlier letter wakes the mailbox for this one too.
        let first = letters.len() == 1;
        drop(letters);
        if first {
            self.to_wake.push(mailbox.clone());
        }
    }

    pub fn flush(&mut self) {
        self.to_wake.drain(..).for_each(|mailbox| mailbox.arrived.notify_one());
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn the_parts_of_an_answer_hold_back_the_clients_other_reads_until_they_are_dropped() {
        let client = Mailbox::new(&Arc::default());
        let [first, second] = [(); 2].map(|()| Gathering::new(&client));
        let label = Label { line: 0, class: Class::Read, received: Instant::now() };
        let large = Outcome { free: Some(Tally::Units(vec![0; BACKLOG_BYTES_MAX / 4])), ..Outcome::default() };
        Outbox::default().post(Reply { mailbox: first.mailbox_for_part(), label }, large.into());
        let mailboxes = [client, first.mailbox_for_part(), second.mailbox_for_part()];
        assert_eq!(mailboxes.each_ref().map(|mailbox| mailbox.is_congested()), [true, false, true]);
        drop(first);
        assert_eq!(mailboxes.each_ref().map(|mailbox| mailbox.is_congested()), [false; 3]);
    }

    #[test]
    fn a_client_does_not_wait_for_a_request_that_was_cut_short() {
        let mailbox = Mailbox::new(&Arc::default());
        let label = Label { line: 0, class: Class::Read, received: Instant::now() };
        let reply = || Reply { mailbox: mailbox.clone(), label };
        drop(reply());
        assert!(!mailbox.is_broken());
        let cut_short = || {
            let _in_hand = reply();
            std::panic::resume_unwind(Box::new(()))
        };
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(cut_short)).unwrap_or(());
        assert!(mailbox.arrival().now_or_never().is_some() && mailbox.is_broken());
    }
}
