//! One booking's way through the partitions, from finding that it lacks something to being sent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use chimera_inventory::{Supply, Transit, plan};
use chimera_ops::wire::{Body, Bundle, Command, Key};
use chimera_ops::{Ask, Pull, Reason, Seniority};
use chimera_types::{Hash, LedgerId, PartitionId};

use super::sender::{Sender, Ticket};
use crate::batcher::{Pulling, Write};
use crate::view::Context;

/// After this long a booking goes without. It outlasts a source's going dark, and the claims of an account that pulls a
/// unit as often as it may.
const PATIENCE: Duration = Duration::from_secs(6);
/// For this much of that, a booking waits for a source that seems dark, since the fault may be its gateway's and be over.
const BENEFIT_OF_DOUBT: Duration = Duration::from_secs(3);

pub struct PullTask {
    pub write: Box<Write>,
    pub home: PartitionId,
    /// The next is last.
    steps: Vec<(PartitionId, Step)>,
    /// The other partitions of the ledgers whose units or quota it seeks.
    sources: BTreeSet<PartitionId>,
    sights: Sights,
    /// Some pull has brought something, or may if it is tried again.
    has_hope: bool,
    met_busy_source: bool,
}

/// What the other partitions have shown.
#[derive(Default)]
struct Sights {
    supplies: Vec<(PartitionId, Supply)>,
    transits: Vec<Transit>,
    /// How many transfers had arrived, by ledger, source and destination.
    received: BTreeMap<(LedgerId, PartitionId, PartitionId), u64>,
}

enum Step {
    Look,
    Decide,
    Ask(LedgerId, Ask),
    Hear(LedgerId, Ticket),
    Await(Transit),
    /// At a base chain: follows what that has granted.
    FollowGrant(LedgerId),
    /// The booking has its units, unless another has been quicker.
    Review,
    BookWithQuota,
}

pub enum Progress {
    /// It goes on in that partition.
    Forward(PartitionId),
    Wait,
    /// It is at home, and ready to be sent.
    Book,
    /// Its time is up, and a refusal might be unjust.
    GiveUp,
}

/// The partitions other than `home` in which the gateway follows this ledger.
pub type Peers<'a> = &'a dyn Fn(LedgerId) -> Vec<PartitionId>;

fn bundle_of(write: &mut Write) -> &mut Bundle {
    let Body::Book(bundle) = &mut write.command.body else { unreachable!("only bookings pull") };
    bundle
}

impl PullTask {
    /// For a booking in this partition that lacks units, or quota if that is the `reason`.
    pub fn new(mut write: Box<Write>, reason: Reason, peers: Peers, context: &Context) -> Box<PullTask> {
        let lot = Hash::of("chimera/2/lot", &write.command.key);
        let seniority =
            Seniority { since_ms: context.wall_ms, lot: u64::from_le_bytes(std::array::from_fn(|at| lot.0[at])) };
        let begun = || {
            Pulling {
                seniority,
                until: Instant::now() + PATIENCE,
                attempts: 0,
                pulls: 0,
                barred: Vec::new(),
                passed_over: BTreeSet::new(),
                is_cap_unknown: false,
            }
            .into()
        };
        write.pulling.get_or_insert_with(begun);
        context.replica.app().lengthen(bundle_of(&mut write));
        let (steps, sources, sights, has_hope, met_busy_source) = Default::default();
        let mut task =
            Box::new(PullTask { write, home: context.partition, steps, sources, sights, has_hope, met_busy_source });
        if reason == Reason::MaxPerAccount {
            task.seek_quota(peers, context)
        } else {
            task.seek_units(peers, context)
        }
        task
    }

    fn pulling(&mut self) -> &mut Pulling {
        self.write.pulling.as_mut().expect("a task's write is pulling")
    }

    /// Once an attempt's steps are laid out: any source that has none is passed over.
    fn note_sources(&mut self, ledgers: &[LedgerId], context: &Context) {
        self.sources = ledgers.iter().flat_map(|&ledger| context.view().peers(ledger)).collect();
        let is_unvisited = |source: &PartitionId| self.steps.iter().all(|(place, _)| place != source);
        self.pulling().passed_over = self.sources.iter().copied().filter(is_unvisited).collect();
    }

    fn pass_over(&mut self, context: &Context) {
        self.pulling().passed_over.insert(context.partition);
    }

    fn seek_units(&mut self, peers: Peers, context: &Context) {
        let (app, mut ledgers) = (context.replica.app(), context.ledgers().to_vec());
        ledgers.retain(|&ledger| app.names_shared_pool(bundle_of(&mut self.write), ledger));
        let mut sources: BTreeSet<_> = ledgers.iter().flat_map(|&ledger| peers(ledger)).collect();
        sources.retain(|source| !self.pulling().barred.contains(source));
        self.sights = Sights::default();
        self.steps.push((self.home, Step::Decide));
        self.steps.extend(sources.into_iter().rev().map(|source| (source, Step::Look)));
        self.note_sources(&ledgers, context);
    }

    /// No gateway is shown quotas, so every partition is asked.
    fn seek_quota(&mut self, peers: Peers, context: &Context) {
        self.steps.push((self.home, Step::BookWithQuota));
        let (mut asks, mut capped) = (Vec::new(), Vec::new());
        for &ledger in context.ledgers() {
            let pools = context.replica.app().capped_pools(bundle_of(&mut self.write), ledger);
            let (base, mut sources) = (context.network.base_chain(ledger), peers(ledger));
            sources.push(self.home);
            capped.extend((!pools.is_empty()).then_some(ledger));
            if !pools.is_empty() && sources.contains(&base) {
                self.steps.push((base, Step::FollowGrant(ledger)));
                asks.extend(sources.into_iter().map(|source| (source, Step::Ask(ledger, Ask::Quota(pools.clone())))));
            }
        }
        self.steps.extend(asks);
        self.note_sources(&capped, context);
    }

    /// Takes the steps that are in this partition. `senders` are those of the ledgers that it can pull from now.
    pub fn advance(&mut self, senders: &mut BTreeMap<LedgerId, Sender>, peers: Peers, context: &Context) -> Progress {
        if self.pulling().until <= Instant::now() {
            return match context.partition == self.home {
                _ if self.pulling().is_cap_unknown => Progress::GiveUp,
                true => {
                    self.pulling().passed_over = std::mem::take(&mut self.sources);
                    self.book(false)
                }
                false => Progress::Forward(self.home),
            };
        }
        let app = context.replica.app();
        let is_early = Instant::now() + (PATIENCE - BENEFIT_OF_DOUBT) < self.pulling().until;
        while let Some((_, step)) = self.steps.pop_if(|(place, _)| *place == context.partition) {
            let is_open = |senders: &BTreeMap<_, Sender>, ledger| {
                senders.get(&ledger).is_some_and(|sender| !sender.is_dark(context.now_ms))
                    && context.view().is_ready(Some(ledger))
                    && !context.is_lagging
            };
            match step {
                Step::Look => {
                    let legs = &bundle_of(&mut self.write).choices;
                    if legs.iter().all(|leg| !context.ledgers().contains(&leg.ledger) || is_open(senders, leg.ledger)) {
                        let supply = self.look(context);
                        self.sights.supplies.push((context.partition, supply));
                    } else if is_early {
                        return self.wait(step, context);
                    } else {
                        self.pass_over(context);
                    }
                }
                Step::Decide => match self.decide(context) {
                    Some(may_pull) => return self.book(may_pull),
                    None => self.pulling().attempts += 1,
                },
                Step::Ask(ledger, ask) if is_open(senders, ledger) => self.ask(ledger, ask, senders, context),
                Step::Ask(..) if is_early => return self.wait(step, context),
                Step::Ask(..) => self.pass_over(context),
                Step::Hear(ledger, ticket) => match ticket.get() {
                    Some(&answer) => self.hear(answer, context),
                    None if is_early || is_open(senders, ledger) => {
                        return self.wait(Step::Hear(ledger, ticket), context);
                    }
                    None => self.pass_over(context),
                },
                Step::Await(transit) if transit.from != transit.to => {
                    if app.received_so_far(transit.ledger, transit.from) < transit.count {
                        return self.wait(step, context);
                    }
                }
                Step::Await(_) => {}
                Step::FollowGrant(ledger) => self
                    .steps
                    .extend(self.has_hope.then(|| (self.home, Step::Await(app.sent_so_far(ledger, self.home))))),
                Step::Review => self.seek_units(peers, context),
                Step::BookWithQuota => {
                    self.pulling().is_cap_unknown = self.met_busy_source;
                    return self.book(self.has_hope);
                }
            }
        }
        Progress::Forward(self.steps.last().map_or(self.home, |(place, _)| *place))
    }

    fn wait(&mut self, step: Step, context: &Context) -> Progress {
        self.steps.push((context.partition, step));
        Progress::Wait
    }

    fn book(&mut self, may_pull: bool) -> Progress {
        let seniority = Some(self.pulling().seniority);
        let advice = bundle_of(&mut self.write).advice.get_or_insert_default();
        (advice.may_pull, advice.seniority) = (may_pull, seniority);
        Progress::Book
    }

    fn look(&mut self, context: &Context) -> Supply {
        let (app, here) = (context.replica.app(), context.partition);
        let (supply, transits) = app.shared_supply(bundle_of(&mut self.write), context.wall_ms);
        self.sights.transits.extend(transits);
        for &ledger in context.ledgers() {
            let counts =
                context.view().peers(ledger).map(|from| ((ledger, from, here), app.received_so_far(ledger, from)));
            self.sights.received.extend(counts);
        }
        supply
    }

    /// Lays out the next steps, or else says whether the booking, which is to be sent now, may come back for a pull.
    fn decide(&mut self, context: &Context) -> Option<bool> {
        let account = context.shared.authority.account.as_deref().unwrap_or_default();
        if !context.replica.is_joint() || context.replica.app().is_foregone(account, &self.write.command.key) {
            return Some(true);
        }
        self.look(context);
        let (attempts, bundle) = (self.pulling().attempts, bundle_of(&mut self.write));
        let own = context.replica.app().own_supply(account, bundle, context.wall_ms);
        let Sights { supplies, transits, received } = &self.sights;
        let steps: Vec<_> = match plan(bundle, &own, supplies, attempts) {
            Some(plan) if plan.is_empty() => return Some(true),
            Some(plan) => plan
                .into_iter()
                .map(|((source, ledger), needs)| (source, Step::Ask(ledger, Ask::Units(needs))))
                .collect(),
            // Units on their way are shown by no partition.
            None => {
                let is_on_its_way = |Transit { ledger, from, to, count }: &&Transit| {
                    received.get(&(*ledger, *from, *to)).is_some_and(|received| received < count)
                };
                transits.iter().filter(is_on_its_way).map(|&transit| (transit.to, Step::Await(transit))).collect()
            }
        };
        if steps.is_empty() {
            return Some(false);
        }
        self.steps.extend([(self.home, Step::Review)].into_iter().chain(steps));
        None
    }

    fn ask(&mut self, ledger: LedgerId, ask: Ask, senders: &mut BTreeMap<LedgerId, Sender>, context: &Context) {
        let first_stop = if matches!(ask, Ask::Units(_)) { self.home } else { context.network.base_chain(ledger) };
        let (to, Pulling { seniority, pulls, barred, .. }) = (self.home, self.pulling());
        *pulls += 1;
        let key = Key::new(&format!("{:x}{:016x}/{pulls}", seniority.since_ms, seniority.lot)).expect("it is short");
        let body = Body::Pull(Pull { ledger, to, seniority: *seniority, ask }.into());
        let Some(sender) = senders.get_mut(&ledger).filter(|_| body.is_valid(context.network, context.partition, None))
        else {
            barred.push(context.partition);
            return self.pass_over(context);
        };
        let ticket = sender.enqueue(Command { key, body }, first_stop);
        // All sources are asked before any is waited for.
        let asks = self.steps.iter().rev().take_while(|(_, step)| matches!(step, Step::Ask(..))).count();
        self.steps.insert(self.steps.len() - asks, (context.partition, Step::Hear(ledger, ticket)));
    }

    fn hear(&mut self, answer: Result<Transit, Reason>, context: &Context) {
        self.has_hope |= matches!(answer, Ok(_) | Err(Reason::Busy | Reason::Unsettled));
        self.met_busy_source |= answer == Err(Reason::Busy);
        match answer {
            Ok(transit) => self.steps.push((transit.to, Step::Await(transit))),
            Err(Reason::Expired | Reason::AccountSuspended | Reason::AccountLimit) => {
                self.pulling().barred.push(context.partition);
                self.pass_over(context);
            }
            Err(_) => {}
        }
    }
}
