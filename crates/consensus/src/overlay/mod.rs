//! Spreads proposals, and repairs the way when it fails, with no new block and no new view.
//!
//! The leader names a [`Route`]: an *aggregator* in each region, which relays blocks and adds up votes, the *standbys* who
//! may rest, and the members who are absent. Blocks go from aggregator to aggregator, and down a tree in each region.
//! Nobody on that way is trusted. The leader's heartbeats come directly and say what a replica should have by now. One
//! that lacks a proposal asks its aggregator and then the leader, and takes a missing polka from the heartbeat itself.

mod planner;
mod resender;
mod route;
mod standbys;
#[cfg(test)]
mod tests;
mod watch;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Ballot, Height, Identity, LedgerId, Signers};

pub(crate) use self::planner::{Outlook, Planner};
use self::resender::Resender;
pub(crate) use self::route::has_tree;
use self::standbys::HeldBack;
pub(crate) use self::standbys::Standbys;
pub(crate) use self::watch::{Holdings, Progress};
use self::watch::{Patience, Watch};
use crate::context::Context;
use crate::durations::{DIRECT_FEED_MIN, GONE_AFTER, HOLD, progress_deadline};
use crate::outbox::Outbox;
use crate::peers::FailureDetector;
use crate::{Heartbeat, Lack, Message, Proposal, Route};

/// The margins, beyond a round trip, after which a replica gives up on its aggregator and asks the leader itself.
const MARGINS_FOR_AGGREGATOR: u32 = 2;

/// One current ballot's traffic.
#[derive(Default)]
struct Stream {
    resender: Resender,
    /// The height up to which the route is known. An older proposal's doesn't replace it.
    routed_to: Height,
    watch: Watch,
    /// When the aggregator was last asked for proposals, unless a relay has passed one on since.
    bypassed_at: Option<Duration>,
    /// When this replica last sent its votes again.
    repeated_at: Duration,
    /// Who was absent at the last two looks, and when the last was.
    absent: ([Signers; 2], Duration),
}

impl Stream {
    /// Whether a member has long been absent. Its blocks would only pile up in the transport, and it asks for them
    /// when it is back.
    fn is_gone(&self, route: &Route, seat: usize) -> bool {
        self.absent.0.iter().chain([&route.absent]).all(|absent| absent.contains(seat))
    }
}

/// What a replica must do about a heartbeat.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Repairs {
    pub take_polka: bool,
    pub repeat_votes: bool,
    /// Proposals are on their way or were just asked for, so fetching their blocks can wait.
    pub awaits_proposals: bool,
}

pub(crate) struct Overlay {
    routes: BTreeMap<LedgerId, Route>,
    streams: BTreeMap<Ballot, Stream>,
    held: HeldBack,
    /// The last proposal went on to other validators.
    feeds_others: bool,
}

impl Overlay {
    pub fn new(cx: &Context) -> Overlay {
        let routes = cx.ledgers().iter().map(|&ledger| (ledger, Route::default())).collect();
        Overlay { routes, streams: BTreeMap::new(), held: HeldBack::default(), feeds_others: false }
    }

    pub fn route(&self, ledger: LedgerId) -> &Route {
        &self.routes[&ledger]
    }

    pub fn feeds_others(&self) -> bool {
        self.feeds_others
    }

    pub fn is_aggregator(&self, cx: &Context) -> bool {
        self.routes.values().any(|route| route.aggregators.contains(&cx.me))
    }

    /// Whether this replica need not vote in a current ballot.
    pub fn stands_by(&self, cx: &Context, ballot: &Ballot) -> bool {
        self.route(ballot.sets[0].ledger).puts_on_standby(cx.members.placement(ballot), &cx.me)
    }

    pub fn calls_absent(&self, cx: &Context, ballot: &Ballot, member: &Identity) -> bool {
        self.route(ballot.sets[0].ledger).calls_absent(cx.members.placement(ballot), member)
    }

    /// Whether those whom the leader calls present are a quorum of `ledger`, and not of all the ballot's. `None` until
    /// it has said.
    pub fn lacks_partner(&self, cx: &Context, ballot: &Ballot, ledger: LedgerId) -> Option<bool> {
        let (committee, absent) = (&cx.members.placement(ballot).committee, &self.route(ledger).absent);
        let quorate = committee.quorate((0..committee.members().len()).filter(|&seat| !absent.contains(seat)));
        (!absent.0.is_empty()).then(|| quorate.contains(&ledger) && quorate.len() < ballot.sets.len())
    }

    /// How late this replica may be sent a current ballot's blocks. In a lent one, the anchor has a deadline in which to
    /// replace its captain, and a busy captain has a backlog.
    pub fn lag(&self, cx: &Context, ballot: &Ballot) -> Duration {
        if cx.members.is_lent(ballot) {
            return progress_deadline(cx.config.timing.timeout) * cx.backlog;
        }
        let placement = cx.members.placement(ballot);
        let is_relayed =
            || placement.region_of(&cx.me).is_some_and(|rank| has_tree(placement, &placement.regions[rank]));
        HOLD * u32::from(self.stands_by(cx, ballot) && !is_relayed())
    }

    /// The aggregators stay, since timeout votes go to them and the next leader starts from them.
    pub fn on_new_ballots(&mut self, outbox: &mut Outbox, changed: &[LedgerId], current: &[Ballot]) {
        for (_, route) in self.routes.iter_mut().filter(|(ledger, _)| changed.contains(ledger)) {
            *route = Route { aggregators: std::mem::take(&mut route.aggregators), ..Route::default() };
        }
        self.streams.retain(|ballot, _| current.contains(ballot));
        self.release_all(outbox);
    }

    /// Takes the leader's route for a current ballot's blocks up to `height`. Returns whether the aggregators changed.
    pub fn adopt(&mut self, cx: &Context, outbox: &mut Outbox, ballot: &Ballot, route: &Route, height: Height) -> bool {
        self.streams.entry(ballot.clone()).or_default().routed_to = height;
        let old = self.route(ballot.sets[0].ledger);
        let moved = old.aggregators != route.aggregators;
        if ballot.ledgers().any(|ledger| self.route(ledger) != route) {
            ballot.ledgers().for_each(|ledger| _ = self.routes.insert(ledger, route.clone()));
            self.held.release(outbox, |member, _| !route.puts_on_standby(cx.members.placement(ballot), member));
        }
        moved
    }

    /// Passes a signed proposal of a current ballot on, unless one has come at its height before. Returns whether it did.
    ///
    /// The copies of standbys who `may_wait` are held back, and sent several at a time.
    pub fn relay(
        &mut self,
        cx: &Context,
        outbox: &mut Outbox,
        detector: &FailureDetector,
        proposal: &Arc<Proposal>,
        subscribers: impl Iterator<Item = Identity>,
        may_wait: impl Fn(&Identity) -> bool,
    ) -> bool {
        let (now, route, placement) = (cx.now.monotonic, &proposal.route, cx.members.placement(&proposal.ballot));
        let stream = self.streams.entry(proposal.ballot.clone()).or_default();
        if !stream.resender.keep(proposal, now) {
            return false;
        }
        let mut to = route.audience(placement, &cx.me);
        let mut waiting = Vec::new();
        match route
            .tree(placement, &cx.config.region, proposal.block.size())
            .and_then(|tree| Some((tree.place_of(&cx.me)?, tree)))
        {
            Some((place, tree)) => {
                to.retain(|member| tree.place_of(member).is_none());
                to.extend(tree.fed_by(place, &|member| detector.is_down(cx, member)));
            }
            None => {
                waiting.extend(to.extract_if(.., |member| route.puts_on_standby(placement, member) && may_wait(member)))
            }
        }
        if route.aggregators.contains(&cx.me) {
            let feeds = |other: &&Identity| route.feeder_of(&cx.config.network, placement, other) == Some(cx.me);
            to.extend(route.aggregators.iter().filter(feeds));
        }
        if now >= stream.absent.1 + GONE_AFTER {
            stream.absent = ([std::mem::take(&mut stream.absent.0[1]), route.absent.clone()], now);
        }
        to.retain(|member| !placement.committee.index_of(member).is_some_and(|seat| stream.is_gone(route, seat)));
        self.feeds_others = !to.is_empty();
        to.extend(subscribers);
        to.extend(stream.resender.fed(proposal, &to, now));
        waiting.iter().filter(|member| !to.contains(member)).for_each(|&member| self.held.hold(cx, member, proposal));
        self.held.release(outbox, |member, held| held.is_due(now) || to.contains(member));
        outbox.send(to, Message::Proposal(proposal.clone()));
        true
    }

    /// Any copy of a proposal shows that its sender works.
    pub fn on_copy(&mut self, from: &Identity, proposal: &Proposal) {
        if let Some(stream) =
            self.streams.get_mut(&proposal.ballot).filter(|_| !proposal.route.aggregators.contains(from))
        {
            stream.bypassed_at = None;
        }
    }

    /// Whether a proposal's route is newer than the one in use.
    pub fn is_newer(&self, proposal: &Proposal) -> bool {
        self.streams.get(&proposal.ballot).is_none_or(|stream| proposal.block.header.draft.height > stream.routed_to)
    }

    /// Takes a heartbeat's route, asks for what the route hasn't delivered, and tells the leader if this replica hasn't
    /// kept up.
    pub fn on_heartbeat(
        &mut self,
        cx: &Context,
        outbox: &mut Outbox,
        heartbeat: &Heartbeat,
        holdings: Holdings,
        margin: Duration,
    ) -> Repairs {
        let (ballot, route, now) = (&heartbeat.ballot, &heartbeat.route, cx.now.monotonic);
        let Some(tip) = heartbeat.tip else { return Repairs::default() };
        let (moved, leader) = (self.adopt(cx, outbox, ballot, route, tip), route.aggregators[0]);
        let holdings = Holdings { voted: holdings.voted.filter(|_| !self.stands_by(cx, ballot)), ..holdings };
        let patience = Patience {
            route: self.lag(cx, ballot) + margin * 2 / 5,
            aggregator: cx.round_trip_to(&leader) + MARGINS_FOR_AGGREGATOR * margin,
        };
        let stream = self.streams.entry(ballot.clone()).or_default();
        let newest = Progress { block: tip, polka: heartbeat.polka().map_or(0, |polka| polka.statement.height) };
        let (mut lack, take_polka) = stream.watch.on_heartbeat(newest, &holdings, &stream.resender, &patience, now);
        let overdue = matches!(lack, Some(Lack::Proposals { resend: true, .. }));
        let awaits_proposals = !overdue && stream.resender.first_gap(holdings.executed, tip).is_some();

        let placement = cx.members.placement(ballot);
        let near = route.aggregator_in(placement, &cx.config.region);
        let near = near.filter(|near| *near != cx.me && !route.calls_absent(placement, near));
        let mut ask = |to: Option<Identity>, from| {
            outbox.send(to, Message::Ack { ballot: ballot.clone(), lack: Lack::Proposals { from, resend: true } });
            Some(now)
        };
        if let Some(Lack::Proposals { from, resend }) = &mut lack {
            let other = near.filter(|near| *near != leader);
            (stream.bypassed_at, *resend) = (ask(other, *from), *resend || other.is_none());
        } else if stream.bypassed_at.take_if(|at| now >= *at + DIRECT_FEED_MIN / 2).is_some()
            && route.tree(placement, &cx.config.region, 0).is_some_and(|tree| !tree.is_trunk(&cx.me))
        {
            // The direct feed is renewed for as long as its copies are the only ones.
            stream.bypassed_at = ask(near, Height::MAX);
        }
        lack.into_iter().for_each(|lack| outbox.send([leader], Message::Ack { ballot: ballot.clone(), lack }));

        let repeat_votes = moved || (heartbeat.stalled && now >= stream.repeated_at + 2 * margin);
        stream.repeated_at = if repeat_votes { now } else { stream.repeated_at };
        Repairs { take_polka, repeat_votes, awaits_proposals }
    }

    /// Sends a replica the proposals of a current ballot from a height on.
    pub fn resend(&mut self, cx: &Context, outbox: &mut Outbox, ballot: &Ballot, to: Identity, from: Height) {
        let urgent = self.route(ballot.sets[0].ledger).aggregators.contains(&to);
        if let Some(stream) = self.streams.get_mut(ballot) {
            stream.resender.resend(outbox, to, from, urgent, cx.now.monotonic);
        }
    }

    /// This region's aggregator, and the leader.
    pub fn feeders(&self, cx: &Context, ballot: &Ballot) -> Vec<Identity> {
        let near = self.route(ballot.sets[0].ledger).aggregator_in(cx.members.placement(ballot), &cx.config.region);
        near.into_iter().chain([cx.members.leader(ballot)]).collect()
    }

    /// From whom a replica that isn't one of a ballot's members takes its proposals, and its decisions.
    pub fn sources(&self, cx: &Context, detector: &FailureDetector, ballot: &Ballot) -> [Identity; 2] {
        let (route, placement) = (self.route(ballot.sets[0].ledger), cx.members.placement(ballot));
        let is_up = |member: &Identity| !route.calls_absent(placement, member) && !detector.is_suspected(cx, member);
        let Some(near) = route.aggregator_in(placement, &cx.config.region).filter(is_up) else {
            // Only this replica may have lost the leader.
            let (leader, others) = (cx.members.leader(ballot), route.aggregators.iter().copied().filter(is_up));
            let other = others.min_by_key(|other| cx.round_trip_to(other)).filter(|_| !is_up(&leader));
            return [other.unwrap_or(leader); 2];
        };
        let leaf = route.tree(placement, &cx.config.region, 0).and_then(|tree| tree.leaf_for(&cx.me));
        [leaf.filter(is_up).unwrap_or(near), near]
    }

    /// Sends what was held back from a member.
    pub fn release(&mut self, outbox: &mut Outbox, to: &Identity) {
        self.held.release(outbox, |member, _| member == to);
    }

    pub fn release_all(&mut self, outbox: &mut Outbox) {
        self.held.release(outbox, |_, _| true);
    }

    pub fn on_timer(&mut self, cx: &Context, outbox: &mut Outbox, decided: impl Fn(&Ballot) -> Height) {
        let now = cx.now.monotonic;
        self.held.release(outbox, |_, held| held.is_due(now));
        self.streams.iter_mut().for_each(|(ballot, stream)| stream.resender.sweep(decided(ballot), now));
    }
}
