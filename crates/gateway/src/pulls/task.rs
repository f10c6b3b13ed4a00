//! One booking's way through the partitions, from finding that it lacks something to being sent.
//!
//! It goes in rounds. One ends with the booking being sent, or else leaves a doubt, and another follows. No limit on
//! time leads to a refusal.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use chimera_inventory::{Headrooms, PULL_LIFE_MS, has_rival_legs};
use chimera_ops::wire::{Body, Bundle, Command, Key, PoolDigest};
use chimera_ops::{Ask, OpError, OperatorPull, Pull, Reason, Seniority};
use chimera_types::{Alias, Hash, LedgerId, PartitionId, Transit};

use super::gains::Gains;
use super::promises::Promises;
pub(super) use super::round::{Round, Step};
use super::sender::{DARK_AFTER_MS, Heard, Sender};
use super::strangers::is_opening;
use crate::batcher::{Pulling, Write};
use crate::shared::Closure;
use crate::view::Context;

/// The first rounds follow each other at once. Later ones are apart by a share of the time so far.
const QUICK_ROUNDS: usize = 3;
const PAUSE_SHARE: u32 = 8;
const PAUSE_MAX: Duration = Duration::from_secs(1);

pub struct PullTask {
    pub write: Box<Write>,
    pub home: PartitionId,
    /// The next is last.
    pub(super) steps: Vec<(PartitionId, Step)>,
    pub(super) round: Round,
    /// When the round stops waiting for any one partition.
    pub(super) until: Instant,
    /// It goes no further.
    pub(super) end: Option<Progress>,
    pub(super) has_rival_legs: bool,
    /// What the base chains that it has visited call its partition.
    aliases: BTreeMap<LedgerId, Alias>,
}

pub enum Progress {
    /// It goes on in that partition.
    Forward(PartitionId),
    Wait,
    /// It is at home, and ready to be sent.
    Book,
    Fail(OpError),
    /// This base chain seems not to accept the account's key.
    TurnAway,
}

/// The partitions other than the present one in which the gateway follows a ledger.
pub trait Followed {
    /// This looks at every partition that runs.
    fn all(&self, ledger: LedgerId) -> Vec<PartitionId>;

    fn has(&self, ledger: LedgerId, partition: PartitionId) -> bool;
}

pub type Peers<'a> = &'a dyn Followed;
pub(super) type Senders = BTreeMap<LedgerId, Sender>;

impl PullTask {
    /// For a booking in this partition that lacks units, or quota if that is the `reason`.
    pub fn new(mut write: Box<Write>, reason: Reason, context: &Context) -> Box<PullTask> {
        let lot = Hash::of("chimera/2/lot", &write.command.key);
        let seniority =
            Seniority { since_ms: context.wall_ms, lot: u64::from_le_bytes(std::array::from_fn(|at| lot.0[at])) };
        write.pulling.get_or_insert_with(|| Pulling::new(seniority).into()).promised = None;
        write.names.lengthen(&mut write.command.body);
        let has_rival_legs = write.command.body.bundle().is_some_and(has_rival_legs);
        let (steps, round) = Default::default();
        let mut task = Box::new(PullTask {
            write,
            home: context.partition,
            steps,
            round,
            until: Instant::now(),
            end: None,
            has_rival_legs,
            aliases: BTreeMap::new(),
        });
        task.next_round(match task.write.command.body.bundle() {
            Some(_) if reason == Reason::MaxPerAccount => Step::SeekQuota,
            Some(bundle) if !bundle.gives_up => Step::SeekUnits,
            _ => Step::Open,
        });
        if std::mem::take(&mut task.pulling().is_ahead) {
            task.until += Duration::from_millis(DARK_AFTER_MS);
            task.steps.push((task.home, Step::AwaitOpening));
        }
        task
    }

    pub(super) fn bundle(&mut self) -> &mut Bundle {
        self.write.command.body.bundle_mut().expect("only a write with a bundle pulls")
    }

    pub fn pulling(&mut self) -> &mut Pulling {
        self.write.pulling.as_mut().expect("a task's write is pulling")
    }

    /// How many rounds it has begun that may need a costly search, of which an ordinary booking has none, and when it came.
    pub(super) fn rank(&mut self) -> (usize, Instant) {
        (if self.has_rival_legs { self.pulling().rounds } else { 0 }, self.pulling().begun)
    }

    /// Has another round follow the steps that are laid out from here on.
    pub(super) fn next_round(&mut self, first: Step) {
        self.steps.push((self.home, first));
        let Pulling { rounds, begun, seniority, .. } = self.pulling();
        *rounds += 1;
        if *rounds > QUICK_ROUNDS {
            // Bookings that have taken from each other don't come back in step.
            let luck = (seniority.lot.rotate_left(*rounds as u32 * 7) % 128) as f64 / 128.0;
            let pause = (begun.elapsed() / PAUSE_SHARE).min(PAUSE_MAX).mul_f64(0.5 + luck);
            self.steps.push((self.home, Step::Pause(Instant::now() + pause)));
        }
    }

    /// Begins a round for these ledgers' sake, with their listed partitions, and returns the sources that the gateway follows.
    ///
    /// An account has no business in a partition with a ledger that doesn't admit it. Its gateway then follows nothing of
    /// that ledger, or is turned away. Neither proves it, so it asks a quorum.
    pub(super) fn begin_round(
        &mut self,
        ledgers: impl Iterator<Item = LedgerId>,
        needed: Closure,
        peers: Peers,
        context: &Context,
    ) -> Vec<(PartitionId, LedgerId)> {
        (self.round, self.until) = (Round::default(), Instant::now() + Duration::from_millis(DARK_AFTER_MS));
        let is_foreign = |&ledger: &LedgerId| {
            !(context.ledgers().contains(&ledger) || peers.has(ledger, context.network.base_chain(ledger)))
                && peers.all(ledger).is_empty()
        };
        let is_operator = self.write.operator.is_some();
        let seems_closed = |source: PartitionId| {
            (!is_operator && context.network.partitions().contains(&source))
                && (context.network.ledgers_of(source).iter().any(is_foreign)
                    || context.shared.health.is_turned_away_from(source))
        };
        let mut since = (needed == Closure::InEffect).then_some(self.pulling().begun);
        let all = ledgers.flat_map(|ledger| context.view().other_partitions(ledger).map(move |peer| (peer, ledger)));
        for source @ (partition, ledger) in all {
            let is_suspect = seems_closed(partition);
            let since = is_suspect.then(|| *since.get_or_insert_with(|| self.all_named_at(context)));
            if since.is_some_and(|since| context.shared.exclusions.inquire((source, needed), since, self.home)) {
                self.round.closed.push(source);
                continue;
            }
            self.round.sources.push(source);
            self.round.suspects.extend(is_suspect.then_some(source));
            self.round.followed.extend(peers.has(ledger, partition).then_some(source));
        }
        if needed == Closure::Confirmed && !self.round.suspects.is_empty() {
            self.ask_about_pulled_units(context);
        }
        self.round.followed.clone()
    }

    /// Makes sources of those of these opened partitions that the gateway follows for its party, and returns them.
    pub(super) fn add_openings(
        &mut self,
        (ledger, candidates): (LedgerId, impl IntoIterator<Item = PartitionId>),
        peers: Peers,
        context: &Context,
    ) -> Vec<(PartitionId, LedgerId)> {
        let is_served = |&source: &PartitionId| {
            (source.is_opened() && source != self.home && peers.has(ledger, source))
                && (self.write.operator.is_some()
                    || (context.shared.sides.strangers(source).is_empty()
                        && !context.shared.health.is_turned_away_from(source)))
        };
        let opened = Vec::from_iter(candidates.into_iter().filter(is_served).map(|source| (source, ledger)));
        self.round.sources.extend(&opened);
        self.round.followed.extend(&opened);
        opened
    }

    /// At a base chain: drops the ledger's other sources from the round, but for these.
    pub(super) fn keep_to_holders(&mut self, ledger: LedgerId, holders: &BTreeSet<PartitionId>, context: &Context) {
        let counts = |&(source, own): &(PartitionId, LedgerId)| {
            own != ledger || source == context.partition || source == self.home || holders.contains(&source)
        };
        let Round { sources, followed, suspects, closed, .. } = &mut self.round;
        [sources, followed, suspects, closed].into_iter().for_each(|list| list.retain(counts));
        self.steps.retain(|(source, step)| match *step {
            Step::Look(own) | Step::Watch(own) | Step::Ask(own, _) => counts(&(*source, own)),
            _ => true,
        });
    }

    /// Takes the steps that are in this partition. `senders` are those of the ledgers that it can pull from now.
    pub fn advance(
        &mut self,
        senders: &mut Senders,
        (gains, promises): (&mut Gains, &mut Promises),
        peers: Peers,
        context: &mut Context,
    ) -> Progress {
        // No units would ever be seen to arrive, and the booking is turned away like any other.
        let is_account = self.write.operator.is_none();
        if context.partition == self.home && is_account && context.view().refuses_account() && !is_opening(context) {
            if matches!(self.write.command.body, Body::Book(_)) {
                self.advise(true);
            }
            return Progress::Book;
        }
        if let ([ledger], true) = (&*context.ledgers(), self.home.is_opened()) {
            self.aliases.extend(context.replica.app().alias(self.home).map(|alias| (*ledger, alias)));
        }
        while let Some((_, step)) = self.steps.pop_if(|(place, _)| *place == context.partition) {
            if let (Step::Await(transit), Some((_, awaited))) = (&step, &mut self.round.along)
                && transit.to == self.home
            {
                awaited.push(*transit);
                continue;
            }
            if self.must_wait(&step, senders, context) {
                self.steps.push((context.partition, step));
                return Progress::Wait;
            }
            match step {
                Step::SeekUnits if self.pulling().rounds == 1 => self.glance_at_bases(peers, context),
                Step::Glance(ledger) if can_pull(senders, ledger, context) => self.glance(ledger, context),
                Step::PullFromBases => self.pull_from_bases(promises, peers, context),
                Step::SeekUnits => self.seek_units(peers, context),
                Step::SendAlong => self.send_along(),
                Step::SendAhead => self.send_ahead(context),
                Step::SeekQuota => self.seek_quota(peers, context),
                Step::Look(ledger) => {
                    let more = self.look(ledger, can_pull(senders, ledger, context), peers, context);
                    self.steps.extend(more.into_iter().rev().map(|(source, own)| (source, Step::Look(own))))
                }
                Step::FindHolders(ledger) => {
                    let pools = self.round.holdings.keys().filter(|(own, _)| *own == ledger).map(|(_, pool)| pool);
                    let holders = pools.flat_map(|pool| context.replica.app().holders(ledger, pool)).collect();
                    self.keep_to_holders(ledger, &holders, context)
                }
                Step::Watch(ledger) => {
                    self.note_if_solo(ledger, can_pull(senders, ledger, context), context);
                    let pools = self.round.holdings.keys().filter(|(own, _)| *own == ledger);
                    let (account, app) = (self.write.account(context), context.replica.app());
                    self.round
                        .watches
                        .extend(pools.map(|&pool| ((context.partition, pool), gains.watch(&account, pool, app))))
                }
                Step::BeginRead(ledger) => _ = self.is_up_to_date(ledger, context),
                Step::Decide => self.decide(promises, peers, context),
                Step::Forecast => self.note_forecast(),
                Step::Ask(ledger, ask) if can_pull(senders, ledger, context) => self.ask(ledger, ask, senders, context),
                Step::Hear(ledger, ticket) => {
                    ticket.get().into_iter().for_each(|own| self.hear_of_units(ledger, own, context))
                }
                // A later round finds the units on the base chain.
                Step::HearRecall(ledger, ticket) => ticket
                    .get()
                    .filter(|own| own.result.is_err())
                    .into_iter()
                    .for_each(|own| self.hear(ledger, own, context)),
                Step::Count(ledger, pools, ticket) => {
                    gains.catch_up(context.replica.app());
                    self.count(ledger, &pools, ticket.get(), context)
                }
                Step::DateCounts(ledger) => self.date_counts(ledger, context),
                Step::HearTally(ledger, ticket) => {
                    ticket.get().into_iter().for_each(|own| self.hear_tally(ledger, own))
                }
                Step::AddClosed => self.add_closed(),
                Step::FollowOn(ledger) if self.round.has_hope => {
                    self.steps.push((self.home, Step::Await(context.replica.app().sent_so_far(ledger, self.home))))
                }
                Step::BookWithQuota => self.advise_on_quota(),
                Step::Open if is_opening(context) => self.open(Vec::new(), false, peers, context),
                Step::CheckConsent(ledger) => self.check_consent(ledger, context),
                Step::CheckOverlap(ledger) => self.check_overlap(ledger, context),
                Step::AskConsent(ledger) if self.needs_consent(ledger, context) => {
                    self.ask(ledger, Ask::Consent, senders, context)
                }
                Step::RenewConsents(asked) => self.renew_consents(asked, context),
                Step::AwaitConsent(ledger) => self.hear_ruling(ledger, context),
                _ => {}
            }
            if let Some(end) = self.end.take() {
                return end;
            }
        }
        self.steps.last().map_or(Progress::Book, |(place, _)| Progress::Forward(*place))
    }

    fn must_wait(&mut self, step: &Step, senders: &Senders, context: &mut Context) -> bool {
        let (app, now) = (context.replica.app(), Instant::now());
        let is_committed = |height| height <= app.height(None) || !context.replica.is_joint();
        match *step {
            Step::Pause(until) => now < until,
            Step::AskConsent(ledger) => self.needs_consent(ledger, context) && !can_pull(senders, ledger, context),
            Step::AwaitConsent(ledger) => self.awaits_ruling(ledger, context),
            Step::Hear(ledger, ref ticket)
            | Step::HearRecall(ledger, ref ticket)
            | Step::HearTally(ledger, ref ticket)
            | Step::Count(ledger, _, ref ticket)
                if ticket.get().is_none() =>
            {
                can_pull(senders, ledger, context)
            }
            _ if now >= self.until => false,
            Step::Count(.., ref ticket) => ticket.get().is_some_and(|heard| !is_committed(heard.height)),
            Step::AwaitOpening => is_opening(context),
            Step::AwaitHolders(ledger, gap) => self.awaits_holders(ledger, gap, context),
            Step::CheckConsent(ledger) => self.lacks_consent(ledger, context) && !self.is_up_to_date(ledger, context),
            Step::Confirm(ledger, height) => !(is_committed(height) && self.is_up_to_date(ledger, context)),
            Step::Await(Transit { ledger, from, to, count }) => from != to && app.received_so_far(ledger, from) < count,
            Step::AwaitDecided(Transit { ledger, from, count, .. }) => app.channel(ledger, from).received < count,
            _ => false,
        }
    }

    /// Whether it waits for a block of this partition, which brings a turn. Only time can end such a wait otherwise.
    pub(super) fn awaits_block(&self) -> bool {
        use Step::*;
        let step = self.steps.last().map(|(_, step)| step);
        matches!(step, Some(Hear(..) | HearRecall(..) | HearTally(..) | Count(..) | Await(_) | AwaitDecided(_)))
    }

    /// Whether the gateway has all that the ledger had decided here when the booking first came by.
    pub(super) fn is_up_to_date(&mut self, ledger: LedgerId, context: &mut Context) -> bool {
        let read = *self.pulling().reads.entry(context.partition).or_insert_with(|| context.replica.begin_read());
        let is_fresh = context.replica.read_is_fresh(read, ledger);
        if !is_fresh {
            context.replica.renew_reads();
        }
        is_fresh && context.view().is_ready(Some(ledger))
    }

    /// The caps that are known to limit the booking's choice. It must be at home.
    pub(super) fn headrooms(&self, context: &Context) -> Headrooms<PoolDigest> {
        let account = &self.write.account(context);
        let (Some(bundle), Some(pulling)) = (self.write.command.body.bundle(), &self.write.pulling) else {
            unreachable!("a task's write is a booking that pulls")
        };
        context.replica.app().headrooms(account, bundle, &pulling.holdings)
    }

    /// Notes what a `pending` is to say.
    pub(super) fn doubt(&mut self, reason: Reason, partitions: impl IntoIterator<Item = PartitionId>) {
        let others = partitions.into_iter().filter(|&partition| partition != self.home).collect();
        let pulling = self.pulling();
        (pulling.doubt, pulling.passed_over) = (reason, others);
    }

    /// The sources that the round has no news of.
    pub(super) fn silent(&self) -> Vec<(PartitionId, LedgerId)> {
        self.round.sources.iter().copied().filter(|source| !self.round.heard.contains(source)).collect()
    }

    /// Has the booking sent, once no step is left.
    pub(super) fn advise(&mut self, may_pull: bool) {
        let seniority = Some(self.pulling().seniority);
        let advice = self.advice();
        (advice.may_pull, advice.seniority, advice.grounds) = (may_pull, seniority, None);
        advice.held.get_or_insert_default();
    }

    /// What a pull here names. A sibling's partners must not learn an opened partition's id, so until that has an alias the
    /// units go only as far as the base chain, where their claims keep them for the next round.
    fn destination(&self, ledger: LedgerId, context: &Context) -> PartitionId {
        let base = context.network.base_chain(ledger);
        match self.home.is_opened() && ![base, self.home].contains(&context.partition) {
            true => self.aliases.get(&ledger).map_or(base, |alias| alias.0),
            false => self.home,
        }
    }

    fn ask(&mut self, ledger: LedgerId, mut ask: Ask, senders: &mut Senders, context: &Context) {
        let base = context.network.base_chain(ledger);
        let first_stop =
            if matches!(ask, Ask::Units(_) | Ask::Pools(_)) && context.partition == base { self.home } else { base };
        let (to, Pulling { seniority, pulls, .. }) = (self.destination(ledger, context), self.pulling());
        // A pull counts only near the time of its block, however long the booking has waited and whatever the clock says.
        let time_ms = context.replica.app().latest_time_ms(ledger);
        if seniority.since_ms + PULL_LIFE_MS / 2 < time_ms {
            seniority.since_ms = time_ms;
        }
        *pulls += 1;
        let key = Key::new(&format!("{:x}{:016x}/{pulls}", seniority.since_ms, seniority.lot)).expect("it is short");
        let body = Body::Pull(Pull { ledger, to, seniority: *seniority, ask: ask.clone() }.into());
        if !body.is_valid(context.network, context.partition, None) {
            // The halves may be counted at different moments.
            self.round.first = None;
            let halves = ask.split_off_half().map(|rest| [ask, rest]).into_iter().flatten();
            return self.steps.extend(halves.map(|half| (context.partition, Step::Ask(ledger, half))));
        }
        let Some(sender) = senders.get_mut(&ledger) else { return };
        let Some(body) = self.sent_by_author(body, context) else {
            self.round.heard.insert((context.partition, ledger));
            return;
        };
        let ticket = sender.enqueue(Command { key, body }, first_stop);
        let step = match ask {
            Ask::Units(_) | Ask::Pools(_) => Step::Hear(ledger, ticket),
            Ask::Quota(pools) => Step::Count(ledger, pools.into_iter().map(|(pool, _)| pool).collect(), ticket),
            Ask::Tally(_) => Step::HearTally(ledger, ticket),
            Ask::Recall(..) | Ask::RecallSome(..) => Step::HearRecall(ledger, ticket),
            Ask::Aliases(_) => return,
            Ask::Consent => return self.round.consents.extend([(ledger, ticket)]),
        };
        // All sources are asked before any is waited for.
        let asks = self.steps.iter().rev().take_while(|(_, step)| matches!(step, Step::Ask(..))).count();
        self.steps.insert(self.steps.len() - asks, (context.partition, step));
    }

    /// The pull as its author sends it. An operator names an account only where that is known, and so may hold units.
    fn sent_by_author(&self, body: Body, context: &Context) -> Option<Body> {
        let (Body::Pull(pull), Some(ledger)) = (&body, self.write.operator) else { return Some(body) };
        let account = pull.ask.is_for_quota().then(|| self.write.account(context).into_owned());
        let is_known = account.as_ref().is_none_or(|name| context.replica.app().read_account(ledger, name).is_some());
        is_known.then(|| Body::OperatorPull(OperatorPull { pull: (**pull).clone(), account }.into()))
    }

    pub(super) fn hear(&mut self, ledger: LedgerId, heard: &Heard, context: &Context) {
        self.round.has_hope |= !matches!(heard.result, Err(Reason::SoldOut | Reason::MaxPerAccount));
        match heard.result {
            // Another source may turn the booking away, and then nothing is ever seen to arrive.
            Ok(transit) if transit.to == self.home => {
                let last_heard = self.steps.iter().position(|(_, step)| matches!(step, Step::Hear(..)));
                self.steps.insert(last_heard.unwrap_or(self.steps.len()), (self.home, Step::Await(transit)))
            }
            Ok(transit) if self.round.followed.contains(&(transit.to, ledger)) => {
                self.steps.push((transit.to, Step::Await(transit)))
            }
            Err(Reason::Expired) => self.pulling().seniority.since_ms = context.replica.app().latest_time_ms(ledger),
            Err(reason @ Reason::TooManyPartitions) => self.fail_to_open(ledger, reason, context),
            Err(Reason::AccountSuspended) if self.write.operator.is_some() => {}
            Err(reason @ (Reason::AccountSuspended | Reason::NotAllowed))
                if self.write.operator.is_none() && !self.is_introduced_by(ledger, context) =>
            {
                self.fail_to_open(ledger, reason, context)
            }
            // Its own partition refuses the booking for that, once it knows.
            Err(Reason::AccountSuspended | Reason::NotAllowed) => {
                self.steps = vec![(self.home, Step::Pause(Instant::now()))]
            }
            _ => {}
        }
    }
}

fn can_pull(senders: &Senders, ledger: LedgerId, context: &Context) -> bool {
    senders.get(&ledger).is_some_and(|sender| !sender.is_dark(context.now_ms))
        && context.view().is_ready(Some(ledger))
        && !context.is_lagging
}
