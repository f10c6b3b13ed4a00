//! A read that has passed its barrier: it waits for its tokens, then for the verdicts that touch its answer.

mod access;
mod answers;
mod listing;
mod stranger;
mod unopened;
mod untold;

use std::time::{Instant, SystemTime};

use chimera_inventory::{Audience, Moment, View};
use chimera_ops::wire::PoolDigest;
use chimera_ops::{
    After, Assurance, Consistency, CursorScope, Feed, FeedCursor, OpError, Operation, Outcome, Place, Places,
    PoolCounts, Request,
};
use chimera_types::{Height, LedgerId, Network, PartitionId};

pub use self::listing::may_be_of;
pub use self::untold::Untold;
use super::delivery::Delivery;
use super::losses::Cited;
use crate::errors;
use crate::reply::{Answer, Source};
use crate::shared::Claim;
use crate::troubles::is_out_of_touch;
use crate::view::ReadView;

pub struct Read {
    subject: Subject,
    /// The partition that it reads. Until that has opened, it goes to a base chain.
    pub home: PartitionId,
    /// Since when it has waited for the base chains to tell `home` of the account.
    awaits_introduction: Option<Instant>,
    /// The side that it reads, or `None` for the bookings.
    pub side: Option<LedgerId>,
    /// A ledger that reads its bookings. Its own word will do while it has decided no joint block, since there are none.
    pub lister: Option<LedgerId>,
    /// It is a part of a read that must reach all of its ledgers' partitions.
    pub is_part: bool,
    /// This node's copy will do although no quorum has confirmed it since the node started.
    pub takes_any_copy: bool,
    pub consistency: Consistency,
    pub assurance: Assurance,
    /// How often a search has started over.
    pub restarts: u8,
    /// For a search with `containing`: the base chain's next shared pools, each with its number there, and where those go on.
    pub shared_pools: Option<Box<SharedPools>>,
    /// It has passed its barrier, and only looks further.
    is_fresh: bool,
    after: Places,
    /// Those of the certificates in `after`, until their places are known.
    deliveries: Vec<Delivery>,
    cited: Cited,
    /// See [`listing::cited`].
    listed: Box<[PartitionId]>,
    /// For an account in an opened partition: the read that takes over if it is a [stranger], and in that, where this one ended.
    /// For a read of pools: the one with the tokens for [untold] pools.
    on_base_chain: Option<Box<Read>>,
    origin: Option<Box<Outcome>>,
    /// By the clock. Holds that were overdue then don't read as live.
    pub begun_ms: u64,
    undecided: Option<Undecided>,
    /// A local read has one only if it must ask the ledgers after all.
    pub(super) barrier: Option<u64>,
    /// It waits for further ledgers to confirm its barrier, since it would show a hold or may have missed a recovery.
    pub(super) awaits_partners: bool,
    /// It follows a feed, and no quorum that would know of a change has answered for seconds.
    pub(super) lacks_contact: bool,
    /// How many orders to revoke a base chain had when it reached the tokens.
    orders: Option<u64>,
}

pub type SharedPools = (Vec<(u32, PoolCounts)>, Option<u32>);

pub enum Subject {
    /// The common read, which waits without holding any memory of its own.
    Pool {
        digest: PoolDigest,
        counts: bool,
    },
    Other(Box<Operation>),
    Probe(Probe),
}

/// Looks at a side for the account, keeps what it finds, and returns whether some of that awaits a verdict. Its last look counts.
pub type Probe = Box<dyn Fn(View, Moment, ReadView) -> bool + Send>;

/// The heights at which a read found part of its answer awaiting a verdict.
#[derive(Clone, Copy)]
struct Undecided {
    /// That of the highest block that bore on it, the first time. Once that is committed the committed state will do,
    /// which spares a read of a busy pool from chasing ever newer blocks.
    horizon: Height,
    /// The sum of all the heights that it depends on, the last time.
    progress: Height,
}

/// How far a read has come.
pub enum Progress {
    Answer(Answer),
    /// This error is the answer, unless the ledgers have admitted that unknown to this replica.
    Unadmitted(Claim, Answer),
    /// It tries again when the partition has advanced.
    Wait(Read),
    /// It goes on after the partition's other work has had its turn.
    Yield(Read),
    /// It begins anew in that partition.
    Forward(PartitionId, Read),
    /// A search has found this page of a ledger's pools, in that state.
    Page(Read, LedgerId, View, Box<Outcome>),
    /// The base chain must complete the answer.
    Untold(Read, Box<Untold>),
}

/// The ledger whose operator reads, if one does.
fn operator(op: &Operation, view: ReadView) -> Option<LedgerId> {
    op.operator_role().and_then(|name| view.network.ledger_named(name))
}

fn feed_start(feed: &Feed, view: ReadView) -> Result<FeedCursor, OpError> {
    feed_scope(feed, view).position(feed.cursor.as_deref()).and(feed.start())
}

fn feed_scope(feed: &Feed, view: ReadView) -> CursorScope {
    feed.scope(view.network, view.partition, view.shared.authority.account.as_deref())
}

impl Read {
    pub fn new(
        Request { op, consistency, assurance, after, .. }: Request,
        network: &Network,
        partition: PartitionId,
        side: Option<LedgerId>,
        places: &[Place],
    ) -> Read {
        let on_base_chain = match &op {
            Operation::ReadAccount(read) if partition.is_opened() => network.ledger_named(&read.ledger).map(|ledger| {
                Read::of(
                    Subject::Other(op.clone().into()),
                    network,
                    (network.base_chain(ledger), side),
                    (&after, places),
                )
                .into()
            }),
            Operation::ReadPool(_) | Operation::Search(_) => {
                let is_cited = |base| base != partition && places.iter().any(|place| place.partition == base);
                let ledger = side.filter(|&ledger| is_cited(network.base_chain(ledger)));
                ledger.map(|ledger| untold::of_base_chain(network, ledger, (&after, places)).into())
            }
            _ => None,
        };
        let listed = listing::cited(&op, network, places);
        let subject = match op {
            Operation::ReadPool(read) => Subject::Pool { digest: PoolDigest::of(&read.pool), counts: read.counts },
            op => Subject::Other(Box::new(op)),
        };
        let (consistency, assurance) = (consistency.unwrap_or_default(), assurance.unwrap_or_default());
        Read {
            consistency,
            assurance,
            on_base_chain,
            listed,
            ..Read::of(subject, network, (partition, side), (&after, places))
        }
    }

    /// `places` are all that `cited` names.
    pub fn of(
        subject: Subject,
        network: &Network,
        (partition, side): (PartitionId, Option<LedgerId>),
        (cited, places): (&[After], &[Place]),
    ) -> Read {
        let mut after = Places::from_iter(places.iter().copied().filter(|place| place.partition == partition));
        let deliveries = Vec::from_iter(cited.iter().filter_map(|after| match after {
            After::Certificate(certificate) => Delivery::claimed(certificate, partition),
            After::Token(_) => None,
        }));
        let cited = Cited::new(cited, &mut after, network, partition);
        let (consistency, assurance) = Default::default();
        let begun_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let (lister, restarts, is_fresh, undecided, barrier, awaits_partners, orders) = Default::default();
        Read {
            subject,
            home: partition,
            awaits_introduction: None,
            side,
            lister,
            is_part: false,
            takes_any_copy: false,
            consistency,
            assurance,
            restarts,
            shared_pools: None,
            is_fresh,
            after,
            deliveries,
            cited,
            listed: Box::default(),
            on_base_chain: None,
            origin: None,
            begun_ms,
            undecided,
            barrier,
            awaits_partners,
            lacks_contact: false,
            orders,
        }
    }

    /// These are places of its own partition.
    pub fn add_tokens(&mut self, places: &[Place]) {
        self.cited.add_tokens(places, &mut self.after);
    }

    pub fn needs_barrier(&self) -> bool {
        self.consistency == Consistency::Latest && self.restarts == 0 && !self.is_fresh
    }

    /// The ledger that it must be up to date with, if that is one in particular.
    pub fn ledger(&self) -> Option<LedgerId> {
        self.side.or(self.lister)
    }

    /// The ledger that must confirm its barrier, if that is one in particular.
    pub fn confirmer(&self, view: ReadView) -> Option<LedgerId> {
        // No partner knows the last of a ledger's moves, caps and suspensions.
        let owner = match self.op().filter(|_| self.takes_any_ledger()) {
            Some(op @ Operation::Feed(_)) => operator(op, view),
            Some(Operation::ReadAccount(read)) => view.network.ledger_named(&read.ledger),
            _ => None,
        };
        self.ledger().or(owner).filter(|_| view.partition == self.home)
    }

    /// Whether one ledger's word will do for the bookings, so that a dark partner doesn't hold it up.
    pub fn takes_any_ledger(&self) -> bool {
        self.side.is_none() && self.assurance == Assurance::Overlap
    }

    pub fn is_ready(&self, view: ReadView) -> bool {
        self.takes_any_copy
            || view.is_ready(self.ledger().filter(|_| view.partition == self.home))
            || (self.takes_any_ledger() && view.ledgers().iter().any(|&ledger| view.is_ready(Some(ledger))))
    }

    /// Whether a feed of all partitions asks where this node's copy ends. Any such end skips no later change.
    pub fn seeks_last_known_end(&self) -> bool {
        (self.is_part && self.consistency == Consistency::Local)
            && matches!(self.op(), Some(Operation::Feed(feed)) if feed.cursor.as_deref() == Some("now"))
    }

    /// Whether it is local, and short enough to keep the partition's thread waiting.
    pub fn is_inline(&self) -> bool {
        (self.consistency, self.assurance) == (Consistency::Local, Assurance::Full)
            && (matches!(self.subject, Subject::Pool { .. })
                || matches!(self.op(), Some(Operation::Search(search)) if !search.pools.is_empty()))
    }

    pub fn step(mut self, patient: bool, view: ReadView) -> Progress {
        if let Some(end) = self.exclusion(view) {
            return end;
        }
        if view.partition != self.home {
            return self.step_on_base_chain(patient, view);
        }
        let app = view.replica.app();
        if self.lister.take_if(|&mut ledger| app.has_traded(ledger)).is_some() {
            self.is_fresh = false;
            return Progress::Yield(self);
        }
        if !self.is_ready(view) || (self.consistency == Consistency::Local && view.is_lagging) {
            return Progress::Answer(Answer::error(None, errors::behind()));
        }
        if let Some(owner) = self.owner(view).filter(|owner| !app.covers(owner)) {
            return self.without_records_of(&owner, view);
        }
        if let Some(owner) = self.owner(view).filter(|owner| Read::may_be_veiled(owner, view)) {
            let admitting = view.shared.own_ledgers.all();
            let is_on_its_way = view.ledgers().iter().all(|ledger| admitting.contains(ledger));
            return if is_on_its_way { Progress::Wait(self) } else { self.without_records_of(&owner, view) };
        }
        if self.may_have_missed_a_recovery(view) {
            self.awaits_partners = true;
            return Progress::Wait(self);
        }
        if let Some(refusal) = self.cited.refusal(&self.after, view) {
            return Progress::Answer(refusal.into());
        }
        if self.may_be_amid_a_recovery(view) {
            self.awaits_partners = true;
            return Progress::Wait(self);
        }
        self.deliveries.retain_mut(|delivery| delivery.place(view).map(|place| self.after.push(place)).is_none());
        if !self.deliveries.is_empty() || (patient && self.awaits_declaration(view)) {
            return Progress::Wait(self);
        }
        let assured = (self.assurance == Assurance::Overlap).then(|| view.replica.assured());
        let widest = app.view_for(self.side, assured, &self.after);
        let heights = view.ledgers().iter().map(|&ledger| app.height(Some(ledger)));
        let progress = heights.sum::<Height>() + app.height_in(widest, None);
        let unchanged = patient && self.undecided.is_some_and(|undecided| undecided.progress == progress);
        self.awaits_partners = false;
        if unchanged || !self.has_tokens(widest, view) {
            return Progress::Wait(self);
        }
        if self.would_omit_a_partition(view) {
            return Progress::Answer(Answer::error(None, errors::lacks_addition()));
        }
        if self.lists_unheard_of_partition(view) {
            // Only the base chain's progress can change that.
            let is_base = view.ledgers().len() == 1;
            return if is_base {
                Progress::Wait(self)
            } else {
                Progress::Answer(Answer::error(None, errors::behind()))
            };
        }
        let horizon = self.undecided.map(|undecided| undecided.horizon);
        let look = |state: View| (state, self.look(state, state.at(self.begun_ms), view));
        let committed = horizon.filter(|&horizon| horizon <= app.height(None)).map(|_| look(View::Committed));
        let (state, (mut answer, awaits_verdict)) =
            committed.filter(|(_, (_, awaits_verdict))| !awaits_verdict).unwrap_or_else(|| look(widest));
        let has_failed = matches!(&answer, Answer::Ready(outcome) if outcome.error.is_some());
        let place = || app.place_at(None, app.height(None));
        let origin = || Source { shown: place(), committed: place() }.outcome(view.network);
        if has_failed && let Some(next) = self.ask_base_chain(origin) {
            return next;
        }
        let lacks_lapse = self.lacks_lapse(state, view);
        let is_incomplete =
            !has_failed && (lacks_lapse || self.is_incomplete(state, view) || self.has_old_standing(state, view));
        if patient && self.consistency == Consistency::Latest && (awaits_verdict || is_incomplete) {
            let horizon =
                horizon.unwrap_or_else(|| app.horizon(if is_incomplete { View::Shared } else { widest }, self.side));
            self.undecided = Some(Undecided { horizon, progress });
            return Progress::Wait(self);
        }
        if is_incomplete {
            match &mut answer {
                // A feed of all partitions would read the rest locally, and then take that for the end.
                Answer::Ready(page) if !lacks_lapse && page.changes.as_ref().is_some_and(|all| !all.is_empty()) => {
                    page.more = Some(true)
                }
                _ => return Progress::Answer(Answer::error(None, errors::unconfirmed())),
            }
        }
        if self.doubts_holds(state, view) {
            // Partners soon answer in a joint term. A validator would have to index every hold to see if that matters.
            let has_to_look = !(patient && view.replica.is_joint()) || view.shared.authority.is_gateway();
            match has_to_look.then(|| self.look(state, state.doubting_holds(), view)) {
                Some((doubting, has_holds)) if !(patient && has_holds) => answer = doubting,
                _ => {
                    // No height changes when they do, so the next look mustn't be skipped.
                    self.undecided = horizon.map(|horizon| Undecided { horizon, progress: Height::MAX });
                    self.awaits_partners = true;
                    return Progress::Wait(self);
                }
            }
        }
        if patient && let Some(step) = self.look_further(&answer, view) {
            return step(self);
        }
        if self.is_quiet_feed(&answer) && (self.lacks_contact || is_out_of_touch(view.shared, view.partition)) {
            return Progress::Answer(Answer::error(None, errors::behind()));
        }
        self.return_to_origin(&mut answer, view.network);
        match (answer, self.side) {
            (Answer::Ready(page), Some(ledger)) if page.pools.is_some() => Progress::Page(self, ledger, state, page),
            (Answer::Ready(answer), _) if let Some((ledger, pool)) = self.lacking_pool(view) => {
                Progress::Untold(self, Untold { ledger, pool, stale: None, answer: *answer }.into())
            }
            (Answer::Ready(answer), Some(ledger)) if let Some((pool, stale)) = self.stale_pool(state, view) => {
                Progress::Untold(self, Untold { ledger, pool, stale: Some(stale), answer: *answer }.into())
            }
            (answer, _) => self.conclude(answer, has_failed.then(|| self.account_claim(view)).flatten()),
        }
    }

    /// Whether it counts the units of a base chain's holders, and is about to be told of more.
    fn awaits_declaration(&self, view: ReadView) -> bool {
        (matches!(self.subject, Subject::Probe(_)) || matches!(self.op(), Some(Operation::Search(_))))
            && self.side.is_some_and(|ledger| view.shared.due_declaration(ledger, view.replica.app()).is_some())
    }

    /// Whether one ledger has confirmed its barrier, or for `None` every ledger.
    fn is_confirmed_by(&self, ledger: Option<LedgerId>, view: ReadView) -> bool {
        let members = view.ledgers();
        let ledgers = ledger.as_ref().map_or(&*members, std::slice::from_ref);
        self.barrier.is_some_and(|barrier| ledgers.iter().all(|&ledger| view.replica.read_is_fresh(barrier, ledger)))
    }

    /// A token or a cursor may name recoveries that this replica doesn't know of. Only their ledgers' quorums can tell
    /// whether the replica is behind, or a later recovery has lost those.
    fn may_have_missed_a_recovery(&self, view: ReadView) -> bool {
        let cursor = if let Some(Operation::Feed(feed)) = self.op() { feed_start(feed, view).ok() } else { None };
        let of_cursor = cursor.filter(|cursor| view.replica.app().is_cursor_ahead(cursor)).map(|_| None);
        let mut chains = self.cited.unknown(&self.after, view).map(|place| place.ledger).chain(of_cursor);
        chains.any(|ledger| !self.is_confirmed_by(ledger, view))
    }

    /// Between two plans a chain looks as it does just after any handover. Only the new set's quorum can tell which it is.
    fn may_be_amid_a_recovery(&self, view: ReadView) -> bool {
        let is_doubted = |place: &&Place| view.replica.app().may_await_a_cut(place, view.replica.sets());
        self.after.iter().filter(is_doubted).any(|place| !self.is_confirmed_by(place.ledger, view))
    }

    /// Whether the answer would include all that `after` names.
    fn has_tokens(&mut self, state: View, view: ReadView) -> bool {
        let app = view.replica.app();
        let mut own = self.after.iter().filter(|place| place.partition == view.partition).peekable();
        if own.peek().is_none() {
            return true;
        }
        // A feed has the moves that its ledger has decided, whatever else it counts.
        let mover = self.mover(view);
        let is_decided =
            |place: &Place| mover.is_none() || app.has_reached(&Place { ledger: place.ledger.or(mover), ..*place });
        if !own.all(|place| app.includes(state, self.side, place) && is_decided(place)) {
            return false;
        }
        // Before rules 3 a revocation's token names only the block with the order, and later blocks may carry that out.
        let [ledger] = *view.ledgers() else { return true };
        let (ordered, done) = app.revocations(ledger);
        done >= *self.orders.get_or_insert(ordered)
    }

    /// Whether a partner may have let holds lapse unknown to this replica. No clock can rule that out, only its quorum.
    fn doubts_holds(&self, state: View, view: ReadView) -> bool {
        let shows_holds = !matches!(self.op(), Some(Operation::Feed(_) | Operation::ReadAccount(_)));
        (self.consistency == Consistency::Latest && shows_holds && view.ledgers().len() > 1)
            && view.replica.app().has_open_holds(state)
            && !self.is_confirmed_by(None, view)
    }

    /// Whether a `latest` answer that has no way to say `pending` may lack a committed change. One ledger's word doesn't
    /// tell which of its last blocks the others have decided.
    fn is_incomplete(&self, state: View, view: ReadView) -> bool {
        let account = view.shared.authority.account.as_deref().unwrap_or_default();
        let audience = match self.op().filter(|_| self.consistency == Consistency::Latest && self.takes_any_ledger()) {
            Some(op @ Operation::Feed(_)) => operator(op, view).map_or(Audience::Account(account), Audience::Ledger),
            Some(Operation::ReadAccount(read)) => Audience::Account(read.account.as_deref().unwrap_or(account)),
            _ => return false,
        };
        view.replica.app().has_unjudged_changes(state, audience)
    }

    /// Whether a `latest` feed would lack the end of a hold that already reads as expired. Every ledger has answered, so the
    /// merge is near. A reader who takes one ledger's word would wait for all of an outage.
    fn lacks_lapse(&self, state: View, view: ReadView) -> bool {
        let Some(op @ Operation::Feed(_)) = self.op() else { return false };
        let account = view.shared.authority.account.as_deref().unwrap_or_default();
        let audience = operator(op, view).map_or(Audience::Account(account), Audience::Ledger);
        (self.needs_barrier() && !self.takes_any_ledger())
            && view.replica.app().has_unrecorded_lapses(state, Some(audience))
    }

    fn has_old_standing(&self, state: View, view: ReadView) -> bool {
        let Some(Operation::ReadAccount(read)) = self.op() else { return false };
        let ledger = view.network.ledger_named(&read.ledger).filter(|_| self.consistency == Consistency::Latest);
        ledger.is_some_and(|ledger| view.replica.app().may_lack_standings(state, ledger))
    }

    /// A list goes through the partitions of this process's directory, unless it names one.
    fn would_omit_a_partition(&self, view: ReadView) -> bool {
        let of_all = self.op().and_then(|op| listing::of_all(op, view.network));
        of_all.is_some_and(|(_, ledger)| view.lacks_partition_of(ledger)) || (self.is_part && view.lacks_addition())
    }

    /// The pool that it reads, if only the base chain can know that.
    fn lacking_pool(&self, view: ReadView) -> Option<(LedgerId, PoolDigest)> {
        let (&Subject::Pool { digest, .. }, Some(ledger)) = (&self.subject, self.side) else { return None };
        (view.ledgers().len() > 1 && view.replica.app().pool_number(ledger, &digest).is_none())
            .then_some((ledger, digest))
    }

    pub fn op(&self) -> Option<&Operation> {
        if let Subject::Other(op) = &self.subject { Some(op) } else { None }
    }

    /// The ledger whose feed it reads, if it reads one's.
    pub(super) fn mover(&self, view: ReadView) -> Option<LedgerId> {
        self.op().filter(|op| matches!(op, Operation::Feed(_))).and_then(|op| operator(op, view))
    }

    pub(super) fn follows(&self) -> bool {
        matches!(self.op(), Some(Operation::Feed(feed)) if feed.follow)
    }

    /// Whether it follows a feed, and has found nothing so far.
    pub(super) fn awaits_changes(&self) -> bool {
        self.follows() && self.is_fresh
    }

    /// Whether it follows a feed, and the answer has nothing to tell. After a gap from pruning, only that page can tell of it.
    fn is_quiet_feed(&self, answer: &Answer) -> bool {
        let Answer::Ready(page) = answer else { return false };
        let is_empty = page.changes.as_ref().is_some_and(Vec::is_empty) && page.moves.iter().all(Vec::is_empty);
        self.follows() && is_empty && page.pruned_ms.is_none()
    }

    /// Moves the cursor past an empty page that the client would rather not get, and says how the read goes on.
    fn look_further(&mut self, answer: &Answer, view: ReadView) -> Option<fn(Read) -> Progress> {
        let is_quiet_feed = self.is_quiet_feed(answer);
        let (Subject::Other(op), Answer::Ready(page)) = (&mut self.subject, answer) else { return None };
        let step: fn(Read) -> Progress = match &mut **op {
            Operation::Feed(feed) if is_quiet_feed => {
                feed.cursor.clone_from(&page.next);
                if page.more == Some(true) { Progress::Yield } else { Progress::Wait }
            }
            Operation::ListBookings(list) => {
                page.bookings.as_ref().filter(|bookings| bookings.is_empty())?;
                list.cursor = Some(page.next.clone()?);
                list.start(view.network).ok().filter(|(next, _)| *next == view.partition)?;
                Progress::Yield
            }
            _ => return None,
        };
        (self.is_fresh, self.undecided) = (true, None);
        Some(step)
    }
}
