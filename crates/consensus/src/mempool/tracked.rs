//! An entry that this replica sees through: its own, or another's about which it has heard a complaint.

use std::cell::OnceCell;
use std::time::Duration;

use chimera_types::{Admission, Application, Entry, Hash, Height, LedgerId, Party, Served, Transit};

use super::queue::BLOCK_WORK_AIM;
use super::throttle::{COSTLY_FROM, price_of};
use super::{Submitter, cost_of};
use crate::context::Context;
use crate::durations::{CARRY_DELAY, CARRY_SPREAD, CARRY_SPREAD_MAX, HOUSEKEEPING_WAIT};

/// The turns are further apart if all validators' copies of an entry would otherwise come faster than this.
const COPIED_BYTES_PER_MS: usize = 2_000;
/// What a narrow link may take to carry an entry and its block, behind a few others as large.
const CARRYING_TIME_PER_BYTE: Duration = Duration::from_micros(2);
/// An author that gets this much ordered within a timeout isn't being ignored.
const SHARE_WORK: u64 = BLOCK_WORK_AIM / 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// This replica's own, which it offers until it is decided.
    Own,
    /// The same, but done with only once it is stale. A leader may order it before what it depends on, to no effect.
    Carried,
    /// Another's, and who complained of it.
    Watched(Submitter),
}

pub(super) struct Tracked {
    pub entry: Entry,
    pub hash: Hash,
    pub bytes: usize,
    pub role: Role,
    /// `None` while the application calls it early.
    pub admission: Option<Admission>,
    /// The transfers that a leader should import first.
    pub awaited: Vec<Transit>,
    pub born_at: Duration,
    /// Since when the current leader owes it.
    pub offered_at: Option<Duration>,
    pub offer_at: Duration,
    /// Until then it is left to the leader, and no reason to be awake.
    pub left_until: Duration,
    /// The leader has said that it had no room for the last offer.
    pub was_dropped: bool,
    pub screened_at: Duration,
    /// Until when the last complaint of it, or the first by another replica, will do.
    pub raised_until: Option<Duration>,
    /// An undecided block that holds it.
    pub included_in: Option<Hash>,
    /// How much of its author's other work a correct leader may still order first, and how much it just has.
    pub work_ahead: u64,
    pub work_served: u64,
    /// Only a stalled partition asks.
    pub is_housekeeping: OnceCell<bool>,
}

impl Tracked {
    pub fn new(entry: Entry, hash: Hash, role: Role, admission: Option<Admission>, now: Duration) -> Tracked {
        Tracked {
            bytes: entry.size(),
            entry,
            hash,
            role,
            admission,
            awaited: Vec::new(),
            born_at: now,
            offered_at: None,
            left_until: Duration::ZERO,
            offer_at: now,
            was_dropped: false,
            screened_at: now,
            raised_until: None,
            included_in: None,
            work_ahead: 0,
            work_served: 0,
            is_housekeeping: OnceCell::new(),
        }
    }

    pub fn is_own(&self) -> bool {
        !matches!(self.role, Role::Watched(_))
    }

    /// Whether it waits only for the application, and not for this validator's turn.
    pub fn is_early_and_first(&self) -> bool {
        self.admission.is_none() && self.left_until.is_zero()
    }

    pub fn owner(&self) -> Option<LedgerId> {
        self.admission?.owner
    }

    pub fn author(&self) -> Option<Party> {
        self.admission?.author
    }

    /// The ledger whose leader it goes to. A marketplace's entry needs a joint ballot, which any ledger's then is.
    pub fn ledger(&self, cx: &Context) -> LedgerId {
        self.owner().unwrap_or(cx.ledgers()[0])
    }

    pub fn waits_for(&self, ledger: LedgerId, joint: bool) -> bool {
        self.included_in.is_none() && self.admission.is_some_and(|a| a.owner.map_or(joint, |owner| owner == ledger))
    }

    /// Whether it can wait a while longer for a stalled ballot. So can a marker, unless it is for a lost log, or is to
    /// replace a `lock` above that decided block.
    pub fn can_wait(&self, app: &dyn Application, lock: Option<Hash>, now: Duration) -> bool {
        now < self.born_at + HOUSEKEEPING_WAIT
            && match self.entry {
                Entry::Marker { nonce, rejoin, .. } => !rejoin && Some(nonce) != lock,
                _ => *self.is_housekeeping.get_or_init(|| app.is_housekeeping(&self.entry)),
            }
    }

    /// Whether to screen it again now. Each validator words a carried entry in its own way, so only the application can
    /// tell that a block has done its job. That must be known before the leader is blamed, however seldom it is sent.
    pub fn may_be_done(&self, cx: &Context) -> bool {
        let is_owed = self.role == Role::Carried && self.offered_at.is_some();
        let now = cx.now.monotonic;
        is_owed && now >= self.screened_at + cx.config.timing.timeout / 2
    }

    /// Whether a correct leader may queue it behind its account's costly entries. That leader may put the work a
    /// little higher, since it goes by another state.
    pub fn may_be_throttled(&self) -> bool {
        let is_costly = |admission: Admission| price_of(admission.work, self.bytes) >= COSTLY_FROM / 2;
        !self.is_own() && matches!(self.author(), Some(Party::Account(_))) && self.admission.is_some_and(is_costly)
    }

    /// Since when the leader could have ordered it. A large carried entry travels there first, and then back in a block.
    pub fn owed_since(&self) -> Option<Duration> {
        let bytes = if self.role == Role::Carried { self.bytes } else { 0 };
        Some(self.offered_at? + CARRYING_TIME_PER_BYTE * bytes as u32)
    }

    /// Counts a block's work for its author, who could otherwise depose every leader by complaining of more than any can
    /// order. A censor can serve an author with replays, so those are no excuse for leaving a new entry out.
    pub fn excuse(&mut self, block: &[Served], now: Duration) {
        let Some(Admission { author, work, may_be_replay, .. }) = self.admission else { return };
        let counts = |served: &&Served| Some(served.author) == author && (may_be_replay || !served.may_be_replay);
        self.work_served += block.iter().filter(counts).map(|served| served.work).sum::<u64>();
        if self.work_served >= SHARE_WORK && self.work_ahead >= SHARE_WORK && self.offered_at.is_some() {
            // Each lane may have one entry ahead of it, however large.
            let own = self.may_be_throttled().then(|| cost_of(work, self.bytes));
            let served = std::mem::take(&mut self.work_served);
            self.work_ahead = self.work_ahead.saturating_sub(own.map_or(served, |own| own.min(served)));
            self.offered_at = Some(now);
        }
    }

    fn spread(&self, cx: &Context) -> Duration {
        let copying = Duration::from_millis((self.bytes * cx.members.validator_count() / COPIED_BYTES_PER_MS) as u64);
        copying.clamp(CARRY_SPREAD, CARRY_SPREAD_MAX)
    }

    /// Validators take turns, so that a slow leader isn't buried under copies that each cost it a pairing.
    pub fn turn_delay(&self, cx: &Context, patience: Duration) -> Duration {
        let turn = Hash::of("chimera/1/carrier", &(&cx.me, &self.hash)).0[0];
        leaders_turn(cx, patience) + self.spread(cx) * u32::from(turn) / 256
    }

    /// How much longer than usual a validator waits before it sends a large entry again.
    pub fn repeat_delay(&self, cx: &Context) -> Duration {
        if cx.mine().is_empty() { Duration::ZERO } else { (self.spread(cx) - CARRY_SPREAD) / 4 }
    }
}

/// How long a leader has to carry an entry before anybody else does.
pub(super) fn leaders_turn(cx: &Context, patience: Duration) -> Duration {
    CARRY_DELAY + patience.saturating_sub(cx.config.timing.timeout)
}

/// How current a replica's copy of one ledger's chain is.
#[derive(Default)]
pub(super) struct Freshness {
    /// It has executed every block that it then knew to be decided.
    pub as_of: Duration,
    /// The height that it lacked at a later time.
    goal: Option<(Height, Duration)>,
}

impl Freshness {
    pub fn update(&mut self, decided: Height, lacks: Option<Height>, now: Duration) {
        let reached = self.goal.take_if(|(height, _)| decided >= *height || lacks.is_none());
        self.as_of = if lacks.is_none() { now } else { reached.map_or(self.as_of, |(_, at)| at) };
        self.goal = self.goal.or(lacks.map(|height| (height, now)));
    }
}
