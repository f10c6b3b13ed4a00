//! Limits how much of a partition's thread each peer can use.
//!
//! The transport shares out frames and bytes, but a frame of ten bytes can ask for megabytes from the disk, and one of
//! a few kilobytes for dozens of pairings. So peers are charged the CPU time that their messages take, and the messages
//! of a peer that is too far in debt are dropped. Every sender repeats what goes unanswered.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_consensus::{Message, Now};
use chimera_types::{Identity, Party};
use rustix::time::{ClockId, clock_gettime};

use crate::Replica;

/// The CPU time that a payer can use at once, beyond its share.
const BURST: Duration = Duration::from_millis(100);
/// Answers of up to 2 MiB each pile up until the turn ends. No replica has more than this many requests out.
const FETCHES_PER_TURN_MAX: usize = 9;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Payer {
    Peer(Identity),
    /// New identities cost nothing, so the followers of one account also pay together, and so do all strangers.
    Account(Party),
    Strangers,
}

impl Payer {
    /// Its share of the thread is one part in this many.
    fn parts(self) -> u32 {
        match self {
            Payer::Account(_) => 2,
            Payer::Peer(_) | Payer::Strangers => 4,
        }
    }
}

#[derive(Default)]
pub(crate) struct Rations {
    /// When each debt will have been worked off.
    debts: BTreeMap<Payer, Duration>,
    /// When the current turn began, and how often each peer has fetched in it.
    turn: Duration,
    fetches: BTreeMap<Identity, usize>,
}

impl Rations {
    /// Gives the replica a message, unless its sender has had its share. Returns whether it did.
    pub fn deliver(&mut self, replica: &mut Replica, from: Identity, message: Message, now: Now) -> bool {
        let payers = payers(replica, from, &message);
        if payers == [None, None] {
            replica.receive(from, message, now);
            return true;
        }
        self.debts.retain(|_, until| *until > now.monotonic);
        let overdrawn = |payer: &Payer| self.debts.get(payer) > Some(&(now.monotonic + BURST * payer.parts()));
        if payers.iter().flatten().any(overdrawn) || (is_fetch(&message) && !self.count_fetch(from, now)) {
            return false;
        }
        let before = cpu_time();
        replica.receive(from, message, now);
        let spent = cpu_time().saturating_sub(before);
        for payer in payers.into_iter().flatten() {
            *self.debts.entry(payer).or_insert(now.monotonic) += spent * payer.parts();
        }
        true
    }

    /// Returns whether the fetch is within the limit.
    fn count_fetch(&mut self, from: Identity, now: Now) -> bool {
        if std::mem::replace(&mut self.turn, now.monotonic) != now.monotonic {
            self.fetches.clear();
        }
        let count = self.fetches.entry(from).or_default();
        *count += 1;
        *count <= FETCHES_PER_TURN_MAX
    }
}

fn is_fetch(message: &Message) -> bool {
    matches!(
        message,
        Message::Fetch { .. } | Message::FetchPiece(_) | Message::FetchLine(_) | Message::FetchHeaders { .. }
    )
}

fn payers(replica: &Replica, from: Identity, message: &Message) -> [Option<Payer>; 2] {
    let peer = Some(Payer::Peer(from));
    if replica.is_validator(&from) {
        // Blocks and votes are the partition's own work, and may take the whole thread.
        let asks = is_fetch(message)
            || matches!(
                message,
                Message::Complain(_)
                    | Message::Spoiled(_)
                    | Message::Status(_)
                    | Message::Handovers(_)
                    | Message::Line { .. }
            );
        return [peer.filter(|_| asks), None];
    }
    match (replica.account_of(&from), message) {
        (Some(account), _) => [peer, Some(Payer::Account(account))],
        // Other strangers must not keep a new follower out.
        (None, Message::Introduce { .. }) => [peer, None],
        (None, _) => [peer, Some(Payer::Strangers)],
    }
}

/// Unlike the clock's time, this doesn't charge a peer for a busy machine.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
