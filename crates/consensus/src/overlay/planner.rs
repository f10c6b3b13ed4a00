//! The leader's choice of a [`Route`], from the votes and acknowledgements that reach it.
//!
//! A member that has the leader's blocks votes, and one that doesn't vote answers the heartbeats. So one round trip and
//! the margin after a failure, the leader knows who is gone and who is only cut off from a block, without asking.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Height, Identity, Kind, Signers, Statement};

use crate::context::Context;
use crate::durations::{
    AGGREGATOR_TENURE_MIN, ALL_VOTE_FOR, HEAD_START, HEARTBEAT, PRESENT_AT_START, RELAPSE_WITHIN, SLUGGISH_BY,
    STANDBY_SILENCE, SURVEY_INTERVAL,
};
use crate::peers::FailureDetector;
use crate::placement::{AGGREGATORS_MAX, Placement, Region};
use crate::{Lack, Route, WINDOW};

/// The round trips that a new aggregator has for making its connections and opening their windows. If it were judged
/// sooner, each of a far region's members would fail in turn.
const TRIAL_TRIPS: u32 = 5;
/// The trial doubles while aggregators keep failing. The region is then probably catching up, which each change upsets.
const TRIAL_DOUBLINGS_MAX: u32 = 3;
const TENURE_DOUBLINGS_MAX: u32 = 8;
/// How many of an aggregator's successors it is compared with, since the first may share its machine.
const RIVALS: usize = 3;
const VOTES_PER_AVERAGE: u32 = 32;
const SENT_MAX: usize = 2 * WINDOW as usize;

#[derive(Clone, Copy, Default)]
struct Member {
    /// The first height that it was asked to vote on since it last rested, and the highest that it has voted on.
    asked_from: Option<Height>,
    voted: Height,
    /// How long its last 1b took beyond the round trip.
    lag: Duration,
    /// The moving average of that, and whether it is well above its region's.
    usual_lag: Duration,
    sluggish: bool,
    /// When it last voted or acknowledged a heartbeat.
    answered_at: Option<Duration>,
    /// Since when it has been present, unless it is absent.
    present_since: Option<Duration>,
    /// It owed a vote and said nothing. It stays absent, also while it rests, until it has been heard after this.
    failed_at: Option<Duration>,
    /// Its vote is overdue.
    late: bool,
    /// When its unbroken run of complaints began, the last of them, and the lowest proposal that it then lacked.
    complaints: Option<(Duration, Duration, Option<Height>)>,
}

#[derive(Clone, Copy)]
struct Aggregator {
    identity: Identity,
    seat: usize,
    trial_end: Duration,
    /// How many before it failed in quick succession.
    relapses: u32,
    /// Until when it stays although it is sluggish, and how many before it were replaced for that.
    tenure: (Duration, u32),
}

pub(crate) struct Planner {
    placement: Arc<Placement>,
    started_at: Duration,
    /// By seat.
    members: Vec<Member>,
    /// By the rank of their region.
    aggregators: BTreeMap<usize, Aggregator>,
    /// The latest proposals, and when they went out.
    sent: VecDeque<(Height, Duration)>,
    all_vote_until: Duration,
    surveyed_at: Duration,
}

/// What the planner needs to know of the moment.
pub(crate) struct Outlook {
    /// How late a vote may be.
    pub margin: Duration,
    /// More blocks will follow. One that nothing follows has no second chance, so everyone votes on it.
    pub may_stand_by: bool,
}

impl Planner {
    /// Starts from the aggregators of the last route, to which everyone is connected, but not from its leader.
    pub fn new(cx: &Context, placement: Arc<Placement>, last: &Route) -> Planner {
        let (now, own) = (cx.now.monotonic, placement.region_of(&cx.me));
        let inherited = last.aggregators.iter().skip(1).filter_map(|&identity| {
            let (rank, seat) = (placement.region_of(&identity)?, placement.committee.index_of(&identity)?);
            (Some(rank) != own)
                .then_some((rank, Aggregator { identity, seat, trial_end: now, relapses: 0, tenure: (now, 0) }))
        });
        Planner {
            aggregators: inherited.collect(),
            members: vec![Member::default(); placement.committee.members().len()],
            placement,
            started_at: now,
            sent: VecDeque::new(),
            all_vote_until: Duration::ZERO,
            surveyed_at: now,
        }
    }

    fn member(&mut self, identity: &Identity) -> Option<&mut Member> {
        self.placement.committee.index_of(identity).map(|seat| &mut self.members[seat])
    }

    pub fn on_proposal(&mut self, height: Height, now: Duration) {
        self.sent.drain(..self.sent.len().saturating_sub(SENT_MAX));
        self.sent.push_back((height, now));
    }

    pub fn on_vote(&mut self, cx: &Context, voter: &Identity, statement: &Statement) {
        let (now, height) = (cx.now.monotonic, statement.height);
        let sent = self.sent.iter().rev().find(|&&(sent, _)| sent == height).filter(|_| statement.kind == Kind::OneB);
        let lag = sent.map(|&(_, at)| now.saturating_sub(at + cx.round_trip_to(voter)));
        if let Some(member) = self.member(voter) {
            if let Some(lag) = lag.filter(|_| height > member.voted) {
                // No vote counts for much more than the average, so that one stall doesn't.
                let counted = lag.min(member.usual_lag + 4 * SLUGGISH_BY);
                member.usual_lag = (member.usual_lag * (VOTES_PER_AVERAGE - 1) + counted) / VOTES_PER_AVERAGE;
                member.lag = lag;
            }
            (member.voted, member.answered_at) = (member.voted.max(height), Some(now));
        }
    }

    /// The median of how late the voters' last votes were. A failure stops votes and doesn't move it, and overload moves
    /// it with the first block.
    pub fn usual_lag(&self) -> Duration {
        let voters = self.members.iter().filter(|member| member.asked_from.is_some() && member.present_since.is_some());
        let mut lags: Vec<_> = voters.map(|member| member.lag).collect();
        let middle = lags.len() / 2;
        if lags.is_empty() { Duration::ZERO } else { *lags.select_nth_unstable(middle).1 }
    }

    pub fn on_ack(&mut self, from: &Identity, lack: Lack, margin: Duration, now: Duration) {
        let Some(member) = self.member(from) else { return };
        member.answered_at = Some(now);
        let since = member.complaints.filter(|&(_, last, _)| now < last + HEARTBEAT + margin).map_or(now, |c| c.0);
        member.complaints = match lack {
            Lack::Nothing | Lack::Proposals { from: Height::MAX, .. } => None,
            Lack::Polka => Some((since, now, None)),
            Lack::Proposals { from, .. } => Some((since, now, Some(from))),
        };
    }

    /// Whether a block above `decided` has been undecided for longer than any quorum takes. Everyone votes from then on.
    pub fn check_for_stall(&mut self, cx: &Context, decided: Height, margin: Duration) -> bool {
        let stalled = self.stalls_at(cx, decided, margin).is_some_and(|at| cx.now.monotonic >= at);
        if stalled {
            self.all_vote_until = cx.now.monotonic + ALL_VOTE_FOR;
        }
        stalled
    }

    fn stalls_at(&self, cx: &Context, decided: Height, margin: Duration) -> Option<Duration> {
        let trips = self.placement.regions.iter().map(|region| cx.round_trip_to_region(&region.name));
        Some(self.sent_above(decided)? + 2 * trips.max().unwrap_or_default() + margin)
    }

    /// When the first proposal above a height went out.
    fn sent_above(&self, height: Height) -> Option<Duration> {
        self.sent.iter().rev().take_while(|&&(sent, _)| sent > height).last().map(|&(_, at)| at)
    }

    /// The lowest proposal that a member may lack.
    pub fn first_lacked_by(&self, identity: &Identity) -> Height {
        let member = self.placement.committee.index_of(identity).map(|seat| self.members[seat]).unwrap_or_default();
        member.complaints.and_then(|(.., from)| from).unwrap_or(0).max(member.voted.saturating_add(1))
    }

    /// Whether a member is present, and votes in time if it is asked to.
    pub fn is_fit(&self, identity: &Identity) -> bool {
        let member = self.placement.committee.index_of(identity).map(|seat| &self.members[seat]);
        member.is_some_and(|member| member.present_since.is_some() && !member.late)
    }

    /// Whether so few votes arrive that this leader is the one that can't hear.
    pub fn is_deaf(&self, margin: Duration, now: Duration) -> bool {
        let (committee, seats) = (&self.placement.committee, 0..self.members.len());
        // One that has voted on every proposal has no more to say.
        let is_done = |member: &Member| self.sent.back().is_some_and(|&(newest, _)| member.voted >= newest);
        let answers = |&seat: &usize| {
            is_done(&self.members[seat])
                || self.members[seat].answered_at.is_some_and(|at| now < at + HEARTBEAT + margin)
        };
        committee.vouched(seats.clone().filter(|&seat| self.members[seat].late)).len() == committee.sets().len()
            && committee.vouched(seats.filter(answers)).is_empty()
    }

    pub fn absent_count(&self) -> usize {
        self.members.iter().filter(|member| member.present_since.is_none()).count()
    }

    /// The round trip within which a quorum of those who vote in time lies.
    pub fn quorum_round_trip(&self, cx: &Context) -> Duration {
        let (mut voters, mut farthest) = (Vec::new(), Duration::ZERO);
        for region in &self.placement.regions {
            let round_trip = cx.round_trip_to_region(&region.name);
            let votes = |&&seat: &&usize| self.members[seat].asked_from.is_some() && !self.members[seat].late;
            voters.extend(region.seats.iter().filter(votes).map(|&seat| (round_trip, seat)));
            farthest = farthest.max(round_trip);
        }
        let radius = |slot| self.placement.nearest_quorum(slot, &voters).map_or(farthest, |(radius, _)| radius);
        (0..self.placement.committee.sets().len()).map(radius).max().unwrap_or(farthest)
    }

    /// Whom to probe now, so that a slow machine shows. On one host all are alike.
    pub fn survey(&mut self, now: Duration) -> Vec<Identity> {
        if self.placement.on_one_host || now < self.surveyed_at + SURVEY_INTERVAL {
            return Vec::new();
        }
        self.surveyed_at = now;
        for region in &self.placement.regions {
            let voters = region.seats.iter().filter(|&&seat| self.members[seat].asked_from.is_some());
            let mut lags: Vec<_> = voters.map(|&seat| self.members[seat].usual_lag).collect();
            lags.sort_unstable();
            let median = lags.get(lags.len() / 2).copied().unwrap_or_default();
            for &seat in &region.seats {
                let member = &mut self.members[seat];
                member.sluggish = member.asked_from.is_some() && member.usual_lag >= median + SLUGGISH_BY;
            }
        }
        let compared = |(&rank, old): (_, &Aggregator)| self.rivals(rank, old.seat).chain([old.seat]);
        self.aggregators.iter().flat_map(compared).map(|seat| self.placement.member(seat)).collect()
    }

    /// The next members of an aggregator's region who are present.
    fn rivals(&self, rank: usize, aggregator: usize) -> impl Iterator<Item = usize> {
        let seats = &self.placement.regions[rank].seats;
        let others =
            seats.iter().copied().cycle().skip_while(move |&seat| seat != aggregator).take(seats.len()).skip(1);
        others.filter(|&seat| self.members[seat].present_since.is_some()).take(RIVALS)
    }

    /// The first neighbour that answers much sooner than a working aggregator, once that has had its time. Even the
    /// neighbour's slower answers must, or a crowded leader would take its own delays for the aggregator's.
    fn quicker_than(&self, cx: &Context, detector: &FailureDetector, rank: usize, old: &Aggregator) -> Option<usize> {
        let lateness = |seat| detector.usual_lateness(cx, &self.placement.member(seat));
        let [own, _] = (cx.now.monotonic >= old.tenure.0).then(|| lateness(old.seat))??;
        self.rivals(rank, old.seat).find(|&seat| lateness(seat).is_some_and(|[_, other]| own >= other + SLUGGISH_BY))
    }

    /// Before a view's first block: a neighbour that has been heard well after an inherited aggregator, as by its timeout
    /// vote. That aggregator has probably failed with the last leader, and its region would go without the first blocks.
    fn outliving(&self, cx: &Context, detector: &FailureDetector, rank: usize, old: &Aggregator) -> Option<usize> {
        let heard_at = detector.heard_at(&old.identity).filter(|_| self.sent.is_empty())?;
        let later = heard_at + detector.margin(cx)..=cx.now.monotonic.saturating_sub(HEAD_START);
        let mut seats = self.placement.regions[rank].seats.iter().copied().filter(|&seat| seat != old.seat);
        seats.find(|&seat| self.members[seat].present_since.is_some_and(|since| later.contains(&since)))
    }

    /// The route for the proposals from `height` on.
    pub fn plan(&mut self, cx: &Context, detector: &FailureDetector, height: Height, outlook: &Outlook) -> Route {
        let (placement, own) = (self.placement.clone(), self.placement.region_of(&cx.me));
        for region in &placement.regions {
            self.judge_members(cx, detector, region, outlook.margin);
        }
        for rank in (0..placement.regions.len()).filter(|&rank| Some(rank) != own).take(AGGREGATORS_MAX - 1) {
            self.choose_aggregator(cx, detector, rank, outlook.margin);
        }
        let others = self.aggregators.values().take(AGGREGATORS_MAX - 1).map(|aggregator| aggregator.identity);
        let mut route = Route { aggregators: [cx.me].into_iter().chain(others).collect(), ..Route::default() };
        route.absent = Signers::none(self.members.len());
        let absent = self.members.iter().enumerate().filter(|(_, member)| member.present_since.is_none());
        absent.for_each(|(seat, _)| route.absent.insert(seat));
        if outlook.may_stand_by && cx.now.monotonic >= self.all_vote_until {
            let missing =
                |seat: usize| self.members[seat].late || self.members[seat].sluggish || route.absent.contains(seat);
            route.on_standby = placement.standbys.choose(&placement.committee, missing);
        }
        for (seat, member) in self.members.iter_mut().enumerate() {
            let stands_by = route.on_standby.contains(seat) && !route.aggregators.contains(&placement.member(seat));
            member.asked_from = member.asked_from.or(Some(height)).filter(|_| !stands_by);
            member.lag *= u32::from(!stands_by);
        }
        route
    }

    fn judge_members(&mut self, cx: &Context, detector: &FailureDetector, region: &Region, margin: Duration) {
        let now = cx.now.monotonic;
        let sent_by = now.saturating_sub(cx.round_trip_to_region(&region.name) + margin);
        let due = self.sent.iter().rev().find(|&&(_, at)| at <= sent_by).map(|&(height, _)| height);
        for (identity, &seat) in region.members.iter().zip(&region.seats) {
            let (member, heard_at) = (&mut self.members[seat], detector.heard_at(identity));
            member.late = due.zip(member.asked_from).is_some_and(|(due, asked)| due >= asked && member.voted < due);
            let answers = member.answered_at.is_some_and(|at| now < at + HEARTBEAT + margin);
            if member.late && !answers {
                member.failed_at = Some(now);
            }
            let earliest = match member.asked_from {
                Some(_) => Duration::ZERO,
                None => detector.ago(cx, detector.slowed(STANDBY_SILENCE) + margin),
            };
            let earliest = earliest.max(self.started_at.saturating_sub(PRESENT_AT_START + margin));
            let heard = heard_at.is_some_and(|at| at >= earliest && member.failed_at.is_none_or(|failed| at > failed));
            let present = *identity == cx.me || ((heard || answers) && !detector.is_suspected(cx, identity));
            member.present_since = member.present_since.or(heard_at).or(Some(now)).filter(|_| present);
        }
    }

    /// Replaces an aggregator that is absent or sluggish, or of which most of its region has complained for a round trip.
    fn choose_aggregator(&mut self, cx: &Context, detector: &FailureDetector, rank: usize, margin: Duration) {
        let (region, now) = (&self.placement.regions[rank], cx.now.monotonic);
        let (old, round_trip) = (self.aggregators.get(&rank).copied(), cx.round_trip_to_region(&region.name));
        let complains = |member: &&Member| {
            let lasting = |(since, last, _)| now < last + HEARTBEAT + margin && last >= since + round_trip + margin / 2;
            member.complaints.is_some_and(lasting)
        };
        let voters = region.seats.iter().map(|&seat| &self.members[seat]);
        let voters = voters.filter(|member| member.present_since.is_some() && member.asked_from.is_some());
        let failed = 2 * voters.clone().filter(complains).count() >= voters.count().saturating_sub(1).max(1);
        let trial = TRIAL_TRIPS * round_trip + margin;
        if let Some(old) =
            old.filter(|old| self.members[old.seat].present_since.is_some() && (!failed || now < old.trial_end))
        {
            if let Some(seat) =
                self.quicker_than(cx, detector, rank, &old).or_else(|| self.outliving(cx, detector, rank, &old))
            {
                let tenure =
                    (now + AGGREGATOR_TENURE_MIN * (1 << old.tenure.1.min(TENURE_DOUBLINGS_MAX)), old.tenure.1 + 1);
                let identity = self.placement.member(seat);
                self.aggregators
                    .insert(rank, Aggregator { identity, seat, trial_end: now + trial, relapses: 0, tenure });
            }
            return;
        }
        let next =
            old.and_then(|old| region.seats.iter().position(|&seat| seat == old.seat)).map_or(0, |place| place + 1);
        let turns = region.seats.iter().cycle().skip(next).take(region.seats.len() - usize::from(old.is_some()));
        let head_start = if old.is_some() { HEAD_START } else { Duration::ZERO };
        // A standby counts as present for seconds. If silence has struck the aggregator, it may have struck that one too.
        let may_be_quiet = old.is_none_or(|old| detector.is_down(cx, &old.identity)) || now < self.started_at + margin;
        let present = |&&seat: &&usize| {
            self.members[seat].present_since.is_some_and(|since| now >= since + head_start)
                && (may_be_quiet || detector.heard_within(cx, &self.placement.member(seat), margin))
        };
        // A region in which nobody answers needs an aggregator too, or the leader would send each member every block.
        let Some(&seat) = turns.clone().find(present).or(region.seats.first().filter(|_| old.is_none())) else {
            return;
        };
        let relapsed = old.filter(|old| failed && now < old.trial_end + RELAPSE_WITHIN);
        let relapses = relapsed.map_or(0, |old| (old.relapses + 1).min(TRIAL_DOUBLINGS_MAX));
        let trial_end = now + trial * (1 << relapses);
        let (identity, tenure) =
            (self.placement.member(seat), (now + AGGREGATOR_TENURE_MIN, old.map_or(0, |old| old.tenure.1)));
        self.aggregators.insert(rank, Aggregator { identity, seat, trial_end, relapses, tenure });
    }
}
