//! One convoy at one validator: its blocks go to the replicas, their casts come back as signed lists, and each leaf whose
//! lists all have sums gets its polka or decision.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{Identity, Kind, Mac, PartitionId, Place, SetId, Signers};

use super::arithmetic::{Check, OwnList, Signing, claim};
use super::manifest::Manifest;
use super::route::Route;
use super::summing::Summing;
use super::wire::{Parcel, Signal, Sum};
use super::{Errands, Fleet, Own, Turn};
use crate::durations::PARTIAL_DELAY;
use crate::replica::Need;
use crate::safety::certs::Attested;
use crate::safety::listed::{CastList, Listed};

#[derive(PartialEq)]
enum Pairing {
    None,
    Running,
    Done,
}

/// A sum, and what this validator has found of it.
struct Heard {
    from: Identity,
    sum: Sum,
    mac: Option<Mac>,
    attested: Option<Attested>,
    pairing: Pairing,
}

impl Heard {
    fn is_spoiled(&self) -> bool {
        self.pairing == Pairing::Done && self.attested.is_none()
    }
}

/// One kind of vote.
struct Round {
    kind: Kind,
    /// For each leaf: this validator's vote, and whether its replica has had the quorum.
    casts: Vec<Option<Listed>>,
    is_handed: Vec<bool>,
    signed: BTreeSet<SetId>,
    sums: BTreeMap<SetId, Heard>,
    /// When the captain is told of any lacks, and when an aggregator no longer waits for all sums.
    report_at: Option<Duration>,
    overdue_at: Duration,
}

pub(super) struct Voyage {
    pub manifest: Manifest,
    pub arrived_at: Duration,
    pub summing: Option<Summing>,
    is_loaded: Vec<bool>,
    rounds: Vec<Round>,
    /// At the captain: how many lists have a sum of 2a votes, and when those are shown without the others.
    overlap: (usize, Option<Duration>),
    /// When it must be advanced although nothing has come.
    pub deadline: Option<Duration>,
}

impl Voyage {
    pub fn new(manifest: Manifest, now: Duration) -> Voyage {
        let (leaves, patience) = (manifest.cargo.len(), Duration::from_millis(manifest.head.patience_ms.into()));
        let kinds = [Kind::OneB, Kind::TwoA].into_iter().filter(|&kind| kind >= manifest.head.first_vote);
        // A first vote needs no other, but perhaps a block from a neighbour.
        let quarters = [(1, 3), (6, 6)].map(|(report, overdue)| (patience * report / 4, patience * overdue / 4));
        let round = |(kind, (report, overdue))| Round {
            kind,
            casts: (0..leaves).map(|_| None).collect(),
            is_handed: vec![false; leaves],
            signed: BTreeSet::new(),
            sums: BTreeMap::new(),
            report_at: Some(now + report),
            overdue_at: now + overdue,
        };
        Voyage {
            rounds: kinds.zip(quarters).map(round).collect(),
            is_loaded: vec![manifest.head.first_vote == Kind::TwoA; leaves],
            manifest,
            arrived_at: now,
            summing: None,
            overlap: (0, None),
            deadline: Some(now),
        }
    }

    pub fn patience(&self) -> Duration {
        Duration::from_millis(self.manifest.head.patience_ms.into())
    }

    /// How many of its blocks no replica has taken.
    pub fn unloaded(&self) -> usize {
        self.is_loaded.iter().filter(|is_loaded| !**is_loaded).count()
    }

    pub fn ends_at(&self) -> Duration {
        self.arrived_at + 3 * self.patience()
    }

    fn next_deadline(&self, now: Duration) -> Option<Duration> {
        let is_open = |round: &&Round| round.is_handed.contains(&false) || round.casts.iter().any(Option::is_none);
        let times = self.rounds.iter().filter(is_open).flat_map(|round| [round.report_at, Some(round.overdue_at)]);
        times.chain([self.overlap.1]).flatten().filter(|&at| at > now).min()
    }

    /// The partitions whose replicas may yet take a block or a polka, or cast a vote, in turns of their own.
    pub fn awaited(&self) -> impl Iterator<Item = PartitionId> {
        let has_polka = |leaf: usize| self.manifest.head.first_vote == Kind::TwoA || self.has_sums(0, leaf);
        let lacks = move |&leaf: &usize| {
            self.rounds.iter().any(|round| round.casts[leaf].is_none() && (round.kind == Kind::OneB || has_polka(leaf)))
        };
        (0..self.manifest.cargo.len()).filter(lacks).map(|leaf| self.manifest.cargo[leaf].partition)
    }

    fn has_sums(&self, round: usize, leaf: usize) -> bool {
        self.manifest.cargo[leaf].ballot.sets.iter().all(|set| self.rounds[round].sums.contains_key(set))
    }

    /// Learns the sets' validators, and passes the convoy on if this is an aggregator. It waits a moment for a partition that
    /// is just opening.
    pub fn relay(&mut self, turn: &mut Turn<impl Fleet>) {
        let Manifest { head, cargo, lists } = &mut self.manifest;
        for (&set, list) in lists.iter_mut().filter(|(_, list)| list.roster.is_none()) {
            let roster = |&leaf: &usize| turn.fleet.visit(cargo[leaf].partition, |replica| replica.roster(set))?;
            list.roster = list.leaves.iter().find_map(roster);
        }
        let has_waited = self.rounds[0].report_at.is_none_or(|at| turn.now.monotonic >= at);
        if self.summing.is_none()
            && let Some(place) = head.aggregators.iter().position(|aggregator| *aggregator == turn.own.me)
            && lists.values().all(|list| list.is_whole() && (has_waited || list.roster.is_some()))
            && let Some(route) = Route::of(&self.manifest, &turn.own.network)
        {
            self.summing = Some(Summing::begin(&self.manifest, &route, place, turn.errands));
        }
    }

    /// A later sum replaces one that was spoiled, which another validator may have found out sooner.
    pub fn on_sums(&mut self, from: Identity, kind: Kind, sums: &[(Sum, Option<Mac>)]) {
        let is_aggregator = self.manifest.head.aggregators.contains(&from);
        let Some(round) = self.rounds.iter_mut().find(|round| round.kind == kind && is_aggregator) else { return };
        for (sum, mac) in sums.iter().cloned() {
            let Some(list) = self.manifest.lists.get(&sum.set) else { continue };
            let is_doubted = |old: &Heard| old.is_spoiled() || (old.pairing == Pairing::Running && old.sum != sum);
            if round.sums.get(&sum.set).is_none_or(|old| old.from == from && is_doubted(old)) {
                list.leaves.iter().for_each(|&leaf| round.is_handed[leaf] = false);
                round.sums.insert(sum.set, Heard { from, sum, mac, attested: None, pairing: Pairing::None });
            }
        }
    }

    /// An aggregator audits the sum. Any other validator has passed it on to a follower, and checks it now.
    pub fn on_spoiled(&mut self, turn: &mut Turn<impl Fleet>, from: Identity, kind: Kind, set: SetId) {
        let Some(list) = self.manifest.lists.get(&set) else { return };
        let knows = |&leaf: &usize| turn.fleet.visit(self.manifest.cargo[leaf].partition, |it| it.knows(&from));
        if !list.leaves.iter().filter_map(knows).any(|knows| knows) {
            return;
        }
        if let Some(summing) = &mut self.summing {
            summing.audit(turn.own, kind, set);
        }
        if let Some(round) = self.rounds.iter().position(|round| round.kind == kind) {
            self.pair(turn, round, [set].into());
        }
    }

    /// An aggregator sends the sums that are ready.
    pub fn pass_on(&mut self, turn: &mut Turn<impl Fleet>) {
        if let Some(summing) = &mut self.summing {
            self.rounds
                .iter()
                .for_each(|it| summing.pass_on(it.kind, turn.now.monotonic >= it.overdue_at, turn.errands));
        }
    }

    /// Does all that has become possible.
    pub fn advance(&mut self, turn: &mut Turn<impl Fleet>) {
        self.pass_on(turn);
        let (captain, now) = (self.manifest.head.id.captain, turn.now);
        let (cargo, open) = (&self.manifest.cargo, (0..self.is_loaded.len()).filter(|&leaf| !self.is_loaded[leaf]));
        let loaded = turn.change_each(open.map(|leaf| (cargo[leaf].partition, leaf)).collect(), |replica, leaf| {
            replica.take_cargo(captain, &cargo[leaf], now).then_some(leaf)
        });
        loaded.into_iter().flatten().for_each(|leaf| self.is_loaded[leaf] = true);
        for round in 0..self.rounds.len() {
            self.sign(turn, round);
            self.hand_over(turn, round);
        }
        self.show_overlaps(turn);
        self.deadline = self.next_deadline(now.monotonic);
    }

    /// Some ledgers' 2a votes may give overlap assurance. That costs everybody pairings, so only the captain shows them, and
    /// only once the next ledger's are well overdue.
    fn show_overlaps(&mut self, turn: &mut Turn<impl Fleet>) {
        let (Manifest { head, cargo, lists }, now, me) = (&self.manifest, turn.now, turn.own.me);
        let Some(summing) = self.summing.as_ref().filter(|_| head.id.captain == me) else { return };
        let decided = lists.keys().filter(|&&set| summing.has_sum(Kind::TwoA, set)).count();
        if head.first_vote == Kind::OneB && decided != self.overlap.0 {
            let at = now.monotonic + PARTIAL_DELAY.max(self.patience() / 2);
            self.overlap = (decided, (decided < lists.len()).then_some(at));
        }
        if self.overlap.1.take_if(|at| now.monotonic >= *at).is_none() {
            return;
        }
        for (leaf, cargo) in cargo.iter().enumerate() {
            let quorum = |kind| self.manifest.partial_quorum(leaf, kind, |set| summing.sum(kind, set));
            let (quorums, all) = ([Kind::OneB, Kind::TwoA].map(quorum), cargo.ballot.sets.len());
            if quorums[0].parts.len() == all && quorums[1].parts.len() < all {
                turn.change(cargo.partition, |replica| replica.take_overlap(quorums, now));
            }
        }
    }

    /// Signs each of this validator's lists whose leaves it has all cast, and reports the others once they are overdue.
    fn sign(&mut self, turn: &mut Turn<impl Fleet>, round: usize) {
        let is_report_due = self.rounds[round].report_at.is_some_and(|at| turn.now.monotonic >= at);
        // A 2a that no polka of this convoy has brought is rare, and is found when the lacks are due.
        let may_be_cast =
            |leaf| round == 0 || is_report_due || self.rounds[round].report_at.is_none() || self.has_sums(0, leaf);
        let open =
            (0..self.is_loaded.len()).filter(|&leaf| self.rounds[round].casts[leaf].is_none() && may_be_cast(leaf));
        let open = Vec::from_iter(open);
        let (manifest, Round { kind, casts, signed, report_at, .. }) = (&self.manifest, &mut self.rounds[round]);
        let (convoy, kind) = (manifest.head.id, *kind);
        for (leaf, cargo) in open.into_iter().map(|leaf| (leaf, &manifest.cargo[leaf])) {
            casts[leaf] = turn.fleet.visit(cargo.partition, |replica| replica.cast_on(cargo, kind)).flatten();
        }
        let Some(route) = Route::of(manifest, &turn.own.network) else { return };
        let (mut lists, mut votes, mut lacks) = (Vec::new(), BTreeMap::new(), Vec::new());
        for (&set, list) in manifest.lists.iter().filter(|(_, list)| list.is_whole()) {
            if signed.contains(&set)
                || list.roster.as_ref().is_none_or(|it| it.committee.index_of(&turn.own.me).is_none())
            {
                continue;
            }
            let leaves = list.leaves.iter().map(|&leaf| Some((casts[leaf].as_ref()?, manifest.cargo[leaf].salt)));
            let Some(leaves) = leaves.collect::<Option<Vec<_>>>() else {
                let mut uncast = Signers::none(list.leaves.len());
                (0..list.leaves.len()).filter(|&at| casts[list.leaves[at]].is_none()).for_each(|at| uncast.insert(at));
                lacks.push((set, uncast));
                continue;
            };
            let cast = CastList::new(&leaves);
            signed.insert(set);
            for (&leaf, place) in list.leaves.iter().zip(&list.places) {
                // A vote that is alone in its list lacks the salt, by which a driver can check the others.
                let cargo = &manifest.cargo[leaf];
                if votes.get(&cargo.partition).is_none_or(|(.., place): &(_, _, Place)| place.path.is_empty()) {
                    votes.insert(cargo.partition, (cargo.statement(kind), lists.len(), place.clone()));
                }
            }
            let audiences = if kind == Kind::OneB { route.audiences(set) } else { Vec::new() };
            let mut mac = |peer| turn.own.keys.with(peer).map_or(Mac::default(), |keys| keys.make(&cast.digest()));
            let macs = audiences.iter().map(|audience| audience.iter().map(&mut mac).collect()).collect();
            lists.push(OwnList { set, cast, macs });
        }
        if !lists.is_empty() {
            let (signer, aggregators) =
                ((turn.own.scheme(), turn.own.secret.clone()), manifest.head.aggregators.clone());
            turn.errands.signings.push(Signing { signer, convoy, kind, aggregators, lists, votes });
        }
        if report_at.take_if(|at| turn.now.monotonic >= *at).is_some() && !lacks.is_empty() {
            turn.errands.send([convoy.captain], Signal::Lacks { convoy, kind, lists: lacks });
        }
    }

    /// Gives each replica its quorum, checked as far as that one needs. Followers get the decisions unchecked.
    fn hand_over(&mut self, turn: &mut Turn<impl Fleet>, round: usize) {
        let (kind, is_tips) = (self.rounds[round].kind, self.manifest.head.first_vote == Kind::TwoA);
        let (mut ready, mut unproven) = (Vec::new(), BTreeSet::new());
        for leaf in (0..self.manifest.cargo.len()).filter(|&leaf| !self.rounds[round].is_handed[leaf]) {
            let cargo = &self.manifest.cargo[leaf];
            let need = || turn.fleet.visit(cargo.partition, |replica| replica.need_for(cargo, kind));
            let need = self.has_sums(round, leaf).then(need).flatten();
            ready.extend(need.filter(|need| *need != Need::Block).map(|need| (leaf, need)));
        }
        ready.retain(|&(leaf, need)| {
            let sets = self.manifest.cargo[leaf].ballot.sets.clone();
            let needs_pairing = need == Need::Pairing
                || (need == Need::Codes && !sets.iter().all(|&set| self.believe(turn.own, round, set)));
            let is_open = |set: &&SetId| needs_pairing && self.rounds[round].sums[set].pairing != Pairing::Done;
            let open = Vec::from_iter(sets.iter().filter(is_open).copied());
            unproven.extend(&open);
            open.is_empty()
        });
        self.pair(turn, round, unproven);
        let (Round { sums, is_handed, .. }, now) = (&mut self.rounds[round], turn.now);
        let (manifest, sums) = (&self.manifest, &*sums);
        ready.iter().for_each(|&(leaf, _)| is_handed[leaf] = true);
        let ready = ready.into_iter().map(|(leaf, need)| (manifest.cargo[leaf].partition, (leaf, need))).collect();
        let handed = turn.fleet.visit_each(ready, |replica, (leaf, need)| {
            let (quorum, cargo) =
                (manifest.quorum(leaf, kind, |set| Some(&sums.get(&set)?.sum))?, &manifest.cargo[leaf]);
            let attested = Vec::from_iter(cargo.ballot.sets.iter().filter_map(|set| sums[set].attested.as_ref()));
            let parcels = if kind == Kind::TwoA { replica.parcels(&quorum, is_tips) } else { Vec::new() };
            let has_changed = replica.take_quorum(sums[&cargo.ballot.sets[0]].from, quorum, need, &attested, now);
            Some(((has_changed || replica.wants_tick()).then_some(cargo.partition), parcels))
        });
        let mut deliveries = BTreeMap::<_, Vec<Parcel>>::new();
        for (changed, parcels) in handed.into_iter().flatten().flatten() {
            turn.errands.turns.extend(changed);
            parcels.into_iter().for_each(|(to, parcel)| deliveries.entry(to).or_default().push(parcel));
        }
        for (follower, parcels) in deliveries {
            turn.errands.send([follower], Signal::Delivery { convoy: self.manifest.head.id, parcels });
        }
    }

    /// Whether a sum's signers are known to have voted.
    fn believe(&mut self, own: &mut Own, round: usize, set: SetId) -> bool {
        let (Round { kind, sums, .. }, list) = (&mut self.rounds[round], &self.manifest.lists[&set]);
        let (Some(heard), Some(roster)) = (sums.get_mut(&set), &list.roster) else { return false };
        if let Some(mac) = heard.mac.take() {
            let claimed = claim(&roster.committee, list.digest(*kind), &heard.sum);
            heard.attested = heard.attested.take().or(Attested::by_codes(claimed, mac, |peer| own.keys.with(peer)));
        }
        heard.attested.is_some()
    }

    /// Has these lists' sums verified together, each at most once.
    fn pair(&mut self, turn: &mut Turn<impl Fleet>, round: usize, sets: BTreeSet<SetId>) {
        let (Round { kind, sums, .. }, Manifest { head, lists, .. }) = (&mut self.rounds[round], &self.manifest);
        let mut open = Vec::new();
        for (set, heard) in sums.iter_mut().filter(|(set, it)| sets.contains(set) && it.pairing == Pairing::None) {
            if let Some(roster) = &lists[set].roster {
                heard.pairing = Pairing::Running;
                open.push((roster.committee.clone(), lists[set].digest(*kind), heard.sum.clone()));
            }
        }
        turn.errands.checks.extend((!open.is_empty()).then_some(Check { voyage: Some((head.id, *kind)), sums: open }));
    }

    pub fn on_verdicts(&mut self, kind: Kind, verdicts: Vec<(Sum, Option<Attested>)>, errands: &mut Errands) {
        let Some(round) = self.rounds.iter_mut().find(|round| round.kind == kind) else { return };
        for (sum, attested) in verdicts {
            let Some(heard) = round.sums.get_mut(&sum.set).filter(|heard| heard.sum == sum) else { continue };
            (heard.attested, heard.pairing, heard.mac) = (attested, Pairing::Done, None);
            let spoiled = Signal::Spoiled { convoy: self.manifest.head.id, kind, set: sum.set };
            errands.send(heard.is_spoiled().then_some(heard.from), spoiled);
        }
    }
}
