//! Who is each anchor's captain, and what a new one must know before it builds.
//!
//! The captain is whoever would lead the present term of the anchor's base chain, under the anchor's set in the partition's
//! own ballot. A process that doesn't have that chain takes the highest term which over a third of the set has named.
//! Nothing here changes a view or restarts a deadline, so a faulty anchor can waste its partners' ballots and no more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Identity, Kind, LedgerId, PartitionId, SetId, Statement};

use super::wire::{Head, Signal};
use super::{Conduct, Errands, Fleet, Turn};
use crate::durations::{PROMPT_INTERVAL, REIGN_RENEWAL};
use crate::placement::Placement;

/// The partitions whose ballots name one set of their anchor.
pub(super) struct Anchorage {
    /// The anchor's base chain, and the set in that chain's order.
    chain: PartitionId,
    pub placement: Arc<Placement>,
    pub term: u32,
    partitions: BTreeSet<PartitionId>,
    named: BTreeMap<Identity, u32>,
    asked_at: Option<Duration>,
    /// At a captain: each voter's latest report, and when the missing ones were last asked for.
    pub reports: Reports,
    called_at: Option<Duration>,
}

impl Anchorage {
    pub fn captain(&self) -> Identity {
        self.placement.leader(self.term, 0)
    }

    /// The partition in whose name this process turns to the anchor's validators. They heed it only in one that it still has a part in.
    fn witness(&self, fleet: &mut impl Fleet) -> Option<PartitionId> {
        let has_part = |&&id: &&PartitionId| fleet.visit(id, |replica| replica.has_a_part()) == Some(true);
        self.partitions.iter().find(has_part).or(self.partitions.first()).copied()
    }

    fn vouched_term(&self) -> u32 {
        let committee = &self.placement.committee;
        let from = |term: u32| self.named.iter().filter(move |(_, named)| **named >= term);
        let is_vouched =
            |&term: &u32| !committee.vouched(from(term).filter_map(|(peer, _)| committee.index_of(peer))).is_empty();
        self.named.values().copied().filter(|&term| term > self.term).filter(is_vouched).max().unwrap_or(0)
    }
}

/// Each voter's term, and its undecided 1b votes when that began.
#[derive(Default)]
pub(crate) struct Reports(BTreeMap<Identity, (u32, BTreeMap<PartitionId, Statement>)>);

impl Reports {
    /// `None` if the voter hasn't reported to this term's captain.
    pub fn of(&self, voter: &Identity, term: u32, partition: PartitionId) -> Option<Option<&Statement>> {
        self.0.get(voter).filter(|(since, _)| *since >= term).map(|(_, votes)| votes.get(&partition))
    }
}

#[derive(Default)]
pub(super) struct Reigns {
    pub anchorages: BTreeMap<SetId, Anchorage>,
    anchors: BTreeMap<PartitionId, SetId>,
    /// The validators of any partition here. Only they have reports to make.
    voters: BTreeSet<Identity>,
    /// The terms of the base chains that this process has, and until when each peer wants to hear of changes.
    terms: BTreeMap<LedgerId, u32>,
    listeners: BTreeMap<(LedgerId, Identity), Duration>,
    /// When each anchor was last told of such conduct, and what it has yet to be told.
    told_at: BTreeMap<(LedgerId, Conduct), Duration>,
    untold: BTreeSet<(SetId, Conduct)>,
    /// Since the last tick, some anchorage may have got a new term or is new.
    is_stirred: bool,
    renew_at: Duration,
}

impl Reigns {
    pub fn on_base_chain(&mut self, ledger: LedgerId, term: u32, now: Duration, errands: &mut Errands) {
        if self.terms.insert(ledger, term) != Some(term) {
            self.is_stirred = true;
            let listeners = self.listeners.iter().filter(|&(&(of, _), &until)| of == ledger && now < until);
            errands.send(listeners.map(|(&(_, peer), _)| peer), Signal::Reign { ledger, term });
        }
    }

    /// Has an anchor's base chain told, at a limited rate. A follower tells its validators.
    pub fn note(&mut self, anchor: SetId, conduct: Conduct, at: Duration) {
        if self.told_at.get(&(anchor.ledger, conduct)).is_none_or(|&told_at| at >= told_at + PROMPT_INTERVAL) {
            self.told_at.insert((anchor.ledger, conduct), at);
            self.untold.insert((anchor, conduct));
        }
    }

    fn tell(&self, turn: &mut Turn<impl Fleet>, anchor: SetId, conduct: Conduct) {
        let Some(anchorage @ Anchorage { chain, placement, .. }) = self.anchorages.get(&anchor) else { return };
        if placement.committee.index_of(&turn.own.me).is_none() {
            let awaited = (conduct == Conduct::IsAwaited).then(|| anchorage.witness(turn.fleet)).flatten();
            awaited.inspect(|&partition| turn.errands.send(placement.members(), Signal::Awaits(partition)));
        } else if turn.fleet.visit(*chain, |replica| replica.on_conduct(conduct, turn.now)).is_some() {
            turn.errands.turns.insert(*chain);
        } else {
            turn.errands.conduct.push((*chain, conduct));
        }
    }

    /// It costs the captain one probe from each validator.
    pub fn on_awaits(&mut self, turn: &mut Turn<impl Fleet>, from: Identity, partition: PartitionId) {
        let anchor = self.anchor_for(turn, from, partition);
        let is_own = |anchor: &SetId| self.anchorages[anchor].placement.committee.index_of(&turn.own.me).is_some();
        anchor.filter(is_own).into_iter().for_each(|anchor| self.note(anchor, Conduct::IsAwaited, turn.now.monotonic));
    }

    /// Only for one who may know of the partition.
    fn anchor_for(&self, turn: &mut Turn<impl Fleet>, peer: Identity, partition: PartitionId) -> Option<SetId> {
        self.anchor_of(partition).filter(|_| turn.fleet.visit(partition, |replica| replica.knows(&peer)) == Some(true))
    }

    pub fn on_convoy(&mut self, head: &Head, arrived_at: Duration) {
        let is_captains = self.anchorages.get(&head.anchor).is_some_and(|it| it.captain() == head.id.captain);
        if is_captains && head.first_vote == Kind::OneB {
            self.note(head.anchor, Conduct::Sails, arrived_at);
        }
    }

    /// Notes a partition's anchor. `seat` gives that set's base chain and placement, and the partition's validators, if they are news.
    pub fn anchor(
        &mut self,
        partition: PartitionId,
        sets_changed: bool,
        anchor: SetId,
        seat: impl FnOnce(bool) -> (Option<(PartitionId, Arc<Placement>)>, Vec<Identity>),
    ) -> &Anchorage {
        if sets_changed || self.anchors.get(&partition) != Some(&anchor) {
            let (placement, voters) = seat(!self.anchorages.contains_key(&anchor));
            self.voters.extend(voters);
            if let Some((chain, placement)) = placement {
                let (partitions, named, reports) = Default::default();
                let term = self.terms.get(&anchor.ledger).copied().unwrap_or(0);
                let new =
                    Anchorage { chain, placement, term, partitions, named, asked_at: None, reports, called_at: None };
                self.anchorages.insert(anchor, new);
                self.is_stirred = true;
            }
            if self.anchors.get(&partition) != Some(&anchor) {
                self.forget(partition);
                self.anchors.insert(partition, anchor);
                self.anchorages.entry(anchor).and_modify(|it| _ = it.partitions.insert(partition));
            }
        }
        &self.anchorages[&anchor]
    }

    pub fn anchor_of(&self, partition: PartitionId) -> Option<SetId> {
        self.anchors.get(&partition).copied()
    }

    /// Of how many anchors a validator is, which is a measure of its other work.
    pub fn seats_of(&self, validator: &Identity) -> usize {
        self.anchorages.values().filter(|it| it.placement.committee.index_of(validator).is_some()).count()
    }

    pub fn is_voter(&self, peer: &Identity) -> bool {
        self.voters.contains(peer)
    }

    pub fn forget(&mut self, partition: PartitionId) {
        let Some(anchor) = self.anchors.remove(&partition) else { return };
        self.anchorages.entry(anchor).and_modify(|it| _ = it.partitions.remove(&partition));
        self.anchorages.retain(|set, it| *set != anchor || !it.partitions.is_empty());
    }

    pub fn on_question(&mut self, turn: &mut Turn<impl Fleet>, from: Identity, partition: PartitionId) {
        if let Some(SetId { ledger, .. }) = self.anchor_for(turn, from, partition) {
            self.listeners.insert((ledger, from), turn.now.monotonic + 3 * REIGN_RENEWAL);
            if let Some(&term) = self.terms.get(&ledger).filter(|&&term| term > 0) {
                turn.errands.send([from], Signal::Reign { ledger, term });
            }
        }
    }

    pub fn on_reign(&mut self, from: Identity, ledger: LedgerId, term: u32) {
        for (_, anchorage) in self.anchorages.iter_mut().filter(|(set, _)| set.ledger == ledger) {
            if anchorage.placement.committee.index_of(&from).is_some() && term > anchorage.term {
                anchorage.named.insert(from, term);
                self.is_stirred = true;
            }
        }
    }

    pub fn on_report(&mut self, from: Identity, anchor: SetId, term: u32, votes: Vec<(PartitionId, Statement)>) {
        if let Some(anchorage) = self.anchorages.get_mut(&anchor).filter(|_| self.voters.contains(&from)) {
            let known = votes.into_iter().filter(|(partition, _)| anchorage.partitions.contains(partition));
            anchorage.reports.0.insert(from, (term, known.collect()));
        }
    }

    /// Asks these voters for the reports that a captain lacks.
    pub fn call(&mut self, anchor: SetId, voters: BTreeSet<Identity>, now: Duration, errands: &mut Errands) {
        if let Some(anchorage) = self.anchorages.get_mut(&anchor)
            && anchorage.called_at.is_none_or(|at| now >= at + PROMPT_INTERVAL)
        {
            anchorage.called_at = Some(now);
            errands.send(voters, Signal::AskReport(anchor));
        }
    }

    /// Reports to an anchor's captain, unless somebody else is `asking`.
    pub fn report(&self, turn: &mut Turn<impl Fleet>, anchor: SetId, asking: Option<Identity>) {
        let Some(anchorage) = self.anchorages.get(&anchor) else { return };
        let (captain, term) = (anchorage.captain(), anchorage.term);
        if asking.is_none_or(|asking| asking == captain) && self.voters.contains(&turn.own.me) {
            let vote = |&id: &PartitionId| Some((id, turn.fleet.visit(id, |replica| replica.undecided_vote())??));
            let votes = anchorage.partitions.iter().filter_map(vote).collect();
            turn.errands.send([captain], Signal::Report { anchor, term, votes });
        }
    }

    pub fn deadline(&self) -> Duration {
        if self.is_stirred || !self.untold.is_empty() { Duration::ZERO } else { self.renew_at }
    }

    pub fn tick(&mut self, turn: &mut Turn<impl Fleet>) {
        std::mem::take(&mut self.untold).into_iter().for_each(|(anchor, conduct)| self.tell(turn, anchor, conduct));
        let now = turn.now.monotonic;
        if now < self.deadline() {
            return;
        }
        let mut new = Vec::new();
        for (&set, anchorage) in &mut self.anchorages {
            let term = anchorage.vouched_term().max(self.terms.get(&set.ledger).copied().unwrap_or(0));
            if term > anchorage.term {
                anchorage.term = term;
                let (captain, now) = (anchorage.captain(), turn.now);
                for &partition in &anchorage.partitions {
                    turn.change(partition, |replica| replica.follow_captain(captain, term, now).then_some(()));
                }
                new.push(set);
            }
            let is_member = anchorage.placement.committee.index_of(&turn.own.me).is_some();
            if !is_member
                && anchorage.asked_at.is_none_or(|at| now >= at + REIGN_RENEWAL)
                && let Some(partition) = anchorage.witness(turn.fleet)
            {
                anchorage.asked_at = Some(now);
                turn.errands.send(anchorage.placement.members(), Signal::AskReign(partition));
            }
        }
        new.into_iter().for_each(|anchor| self.report(turn, anchor, None));
        self.listeners.retain(|_, until| now < *until);
        let asked_at = self.anchorages.values().filter_map(|anchorage| anchorage.asked_at).min();
        (self.is_stirred, self.renew_at) = (false, asked_at.unwrap_or(now) + REIGN_RENEWAL);
    }
}
