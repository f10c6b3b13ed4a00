//! The captain's part: each beat it sends the due blocks off together, lists again what has missed its quorums, and now and
//! then lists the decided tips.
//!
//! All leaves of a list wait for the slowest, so blocks that are likely to be late travel apart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Hash, Height, Identity, Kind, LIST_LEAVES_MAX, LedgerId, PartitionId, SetId, Signers, VoteSalt};

use super::absences::Absences;
use super::beat::Beat;
use super::manifest::Manifest;
use super::offences::Offences;
use super::regroup::{Turnout, regroup};
use super::reigns::Reigns;
use super::route::Route;
use super::voyage::Voyage;
use super::wire::{Cargo, ConvoyId, Head, Signal};
use super::{Fleet, Own, Turn};
use crate::durations::{MARGIN_MAX, MARGIN_MIN, SETTLE_INTERVAL};
use crate::placement::AGGREGATORS_MAX;
use crate::replica::Offered;
use crate::{Now, WINDOW};

const CONVOY_BYTES_MAX: usize = 2 << 20;
/// A larger block would keep every other leaf waiting for its execution.
const HEAVY_BYTES: usize = 256 << 10;
/// Voters refuse a block that is a window above the last decision which they have verified.
const BLOCKS_PER_TIP_MAX: Height = WINDOW * 3 / 8;
/// By then the partitions have begun terms of their own.
const ATTEMPTS_MAX: u32 = 6;

/// The blocks of a beat that travel together.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    /// With those of their ledgers that have just been late, or have failed to cast one of the partition's leaves.
    Usual(Vec<LedgerId>),
    Straggling(Vec<LedgerId>),
    /// Some of its ledgers were late a while ago. After a shortage of CPU most were, and a lane for each combination of them
    /// would keep it short.
    Probation,
    /// A ballot's first polka is verified, and its voters may still be opening the partition.
    First,
    Heavy(PartitionId),
}

/// A convoy that has yet to be judged.
#[derive(Default)]
struct Sent {
    lacks: BTreeMap<(Kind, SetId, Identity), Signers>,
    attempt: u32,
    /// It is of [`Lane::First`], where lateness is nobody's fault.
    is_first: bool,
    /// Who has said that it can sign this one, and who has said so of an earlier one and not signed.
    expected: BTreeSet<Identity>,
    passed_over: BTreeSet<Identity>,
    /// The rounds of votes that have had their quorums in time.
    rounds: u32,
    is_timed: bool,
    /// The leaves whose 2a votes have been counted.
    decided: BTreeSet<usize>,
}

/// The newest blocks whose decisions voters haven't verified.
struct Tips {
    due_at: Duration,
    /// Each with the height of its partition's first such block.
    leaves: BTreeMap<PartitionId, (Height, Arc<Cargo>)>,
}

#[derive(Default)]
pub(super) struct Captain {
    /// When each partition wants a block.
    due: BTreeMap<PartitionId, Duration>,
    beat_at: Option<Duration>,
    number: u64,
    sent: BTreeMap<ConvoyId, Sent>,
    tips: BTreeMap<SetId, Tips>,
    beat: Beat,
    late: Offences<LedgerId>,
    stragglers: Offences<PartitionId>,
    failed: Offences<Identity>,
    /// Aggregators that have failed, or whose connection has broken, are also avoided until they vote again.
    broken: BTreeSet<Identity>,
    absences: Absences,
}

impl Captain {
    pub fn set_due(&mut self, partition: PartitionId, due: Option<Duration>, beat: Duration, now: Now) {
        let Some(due) = due else {
            self.due.remove(&partition);
            return;
        };
        self.due.insert(partition, due);
        let at = self.beat.next(due, beat, now);
        self.beat_at = Some(self.beat_at.map_or(at, |other| other.min(at)));
    }

    pub fn on_lacks(
        &mut self,
        convoy: ConvoyId,
        from: Identity,
        kind: Kind,
        lists: Vec<(SetId, Signers)>,
        voyage: &Voyage,
    ) {
        let Some(sent) = self.sent.get_mut(&convoy).filter(|_| matches!(kind, Kind::OneB | Kind::TwoA)) else { return };
        let roster = |set| voyage.manifest.lists.get(set)?.roster.as_ref();
        for (set, lacks) in lists.iter().filter(|(set, _)| roster(set).is_some_and(|it| it.region_of(&from).is_some()))
        {
            sent.lacks.insert((kind, *set, from), lacks.clone());
        }
    }

    pub fn beat_length(&self, own: &Own, now: Now) -> Duration {
        self.beat.length(own.beat, now.monotonic)
    }

    pub fn on_broken(&mut self, peer: Identity) {
        self.broken.insert(peer);
    }

    pub fn deadline(&self, voyages: &BTreeMap<ConvoyId, Voyage>) -> Option<Duration> {
        let judged = self.sent.iter().filter_map(|(id, sent)| Some(judged_at(voyages.get(id)?, sent)));
        judged.chain(self.tips.values().map(|tips| tips.due_at)).chain(self.beat_at).min()
    }

    /// Returns the convoys that it has sent off.
    pub fn tick(
        &mut self,
        turn: &mut Turn<impl Fleet>,
        reigns: &mut Reigns,
        voyages: &BTreeMap<ConvoyId, Voyage>,
    ) -> Vec<Manifest> {
        let (now, mut convoys) = (turn.now.monotonic, Vec::new());
        for id in Vec::from_iter(self.sent.keys().copied()) {
            match voyages.get(&id) {
                Some(voyage) if now < judged_at(voyage, &self.sent[&id]) => {}
                Some(voyage) => self.judge(turn, reigns, voyage, &mut convoys),
                None => _ = self.sent.remove(&id),
            }
        }
        if self.beat_at.take_if(|at| now >= *at).is_some() {
            self.beat(turn, reigns, &mut convoys);
        }
        for (anchor, tips) in Vec::from_iter(self.tips.extract_if(.., |_, tips| now >= tips.due_at)) {
            let mut lanes = BTreeMap::<_, Vec<_>>::new();
            for (_, cargo) in tips.leaves.into_values() {
                let tip = Cargo { block: None, fillers: Vec::new(), quorums: Vec::new(), ..Cargo::clone(&cargo) };
                lanes.entry(self.lane(&tip, now)).or_default().push(tip);
            }
            lanes.into_values().for_each(|cargo| self.send(turn, reigns, anchor, cargo, Sent::default, &mut convoys));
        }
        convoys
    }

    fn beat(&mut self, turn: &mut Turn<impl Fleet>, reigns: &mut Reigns, convoys: &mut Vec<Manifest>) {
        let (now, beat) = (turn.now, turn.own.beat);
        self.late.sweep(now.monotonic);
        self.stragglers.sweep(now.monotonic);
        self.failed.sweep(now.monotonic);
        self.absences.sweep(now.monotonic);
        let (mut lanes, mut unheard) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, BTreeSet<_>>::new());
        let mut asked = Vec::new();
        for (partition, due) in std::mem::take(&mut self.due) {
            let Some(anchor) = reigns.anchor_of(partition) else { continue };
            let sets = || turn.fleet.visit(partition, |replica| replica.sets().latest_ids()).unwrap_or_default();
            match now.monotonic >= due
                && self.beat.has_room(anchor, now.monotonic)
                && self.absences.admits(sets, now.monotonic)
            {
                true => asked.push((partition, (partition, anchor, &reigns.anchorages[&anchor]))),
                false => self.set_due(partition, Some(due), beat, now),
            }
        }
        let offers = turn.change_each(asked, |replica, (partition, anchor, anchorage)| {
            let report = |voter: &Identity| anchorage.reports.of(voter, anchorage.term, partition);
            Some((partition, anchor, replica.offer_cargo(report, now), replica.cargo_due()))
        });
        for (partition, anchor, offered, next) in offers.into_iter().flatten() {
            match offered {
                Offered::Cargo { cargo, is_first, is_bulky } => {
                    let lane = match () {
                        _ if is_bulky => Lane::Heavy(partition),
                        _ if is_first => Lane::First,
                        _ => self.lane(&cargo, now.monotonic),
                    };
                    lanes.entry((anchor, lane)).or_default().push(cargo);
                }
                Offered::AwaitsReports(voters) => unheard.entry(anchor).or_default().extend(voters),
                Offered::Nothing => {}
            }
            self.set_due(partition, next, beat, now);
        }
        unheard.into_iter().for_each(|(anchor, voters)| reigns.call(anchor, voters, now.monotonic, turn.errands));
        for ((anchor, lane), cargo) in lanes {
            self.send(
                turn,
                reigns,
                anchor,
                cargo,
                || Sent { is_first: lane == Lane::First, ..Sent::default() },
                convoys,
            );
        }
    }

    fn lane(&self, cargo: &Cargo, now: Duration) -> Lane {
        let late = Vec::from_iter(cargo.ballot.ledgers().filter(|ledger| self.late.is_fresh(ledger, now)));
        match () {
            _ if bytes_of(cargo) > HEAVY_BYTES => Lane::Heavy(cargo.partition),
            _ if self.stragglers.bars(&cargo.partition, now) => Lane::Straggling(late),
            _ if late.is_empty() && cargo.ballot.ledgers().any(|ledger| self.late.bars(&ledger, now)) => {
                Lane::Probation
            }
            _ => Lane::Usual(late),
        }
    }

    /// Sends off these leaves, which are in the order of their partitions, in as few convoys as hold them.
    fn send(
        &mut self,
        turn: &mut Turn<impl Fleet>,
        reigns: &Reigns,
        anchor: SetId,
        cargo: Vec<Cargo>,
        sent: impl Fn() -> Sent,
        convoys: &mut Vec<Manifest>,
    ) {
        let own = &*turn.own;
        let Some(anchorage) = reigns.anchorages.get(&anchor).filter(|it| it.captain() == own.me) else { return };
        let is_fit =
            |member: &&Identity| !self.failed.bars(member, turn.now.monotonic) && !self.broken.contains(member);
        let others = anchorage.placement.regions.iter().filter(|region| !region.members.contains(&own.me));
        let others =
            others.filter_map(|region| region.members.iter().filter(is_fit).min_by_key(|it| reigns.seats_of(it)));
        let aggregators = Vec::from_iter([&own.me].into_iter().chain(others).take(AGGREGATORS_MAX).copied());
        let mut cargo = cargo.into_iter().peekable();
        while let Some(first) = cargo.peek() {
            let (sent, first_vote) = (sent(), if first.block.is_some() { Kind::OneB } else { Kind::TwoA });
            // Lists that are made again while voters are short of CPU only add to their queues.
            let margin = MARGIN_MIN.max(2 * self.beat_length(own, turn.now));
            let patience =
                (own.round_trip_max + margin).max(3 * self.beat.usual()) * (1 << sent.attempt.saturating_sub(1));
            // The clock keeps a restarted captain from using a number again.
            self.number = (self.number + 1).max(turn.now.wall_ms << 16);
            let (id, patience_ms) =
                (ConvoyId { captain: own.me, number: self.number }, patience.min(MARGIN_MAX).as_millis() as u16);
            let (mut leaves, mut bytes) = (Vec::new(), 0);
            while let Some(next) = cargo.next_if(|_| leaves.len() < LIST_LEAVES_MAX && bytes < CONVOY_BYTES_MAX) {
                let secret = Hash::of("chimera/6/salt", &(own.nonce, id.number, next.partition));
                bytes += bytes_of(&next);
                leaves.push(Arc::new(Cargo { salt: VoteSalt(std::array::from_fn(|at| secret.0[at])), ..next }));
            }
            let head = Head { id, anchor, aggregators: aggregators.clone(), first_vote, patience_ms };
            let manifest = Manifest::seal(head, leaves, own.scheme(), &own.secret);
            turn.errands.send(aggregators[1..].iter().copied(), Signal::Slice(manifest.slice(&[anchor])));
            self.beat.on_sailing(anchor, turn.now.monotonic, own.round_trip_max, patience.min(MARGIN_MAX));
            self.sent.insert(id, sent);
            convoys.push(manifest);
        }
    }

    /// Notes what the votes on one of its convoys have come to.
    pub fn on_votes(&mut self, voyage: &Voyage, own: &Own, now: Duration) {
        let Manifest { head, cargo, lists } = &voyage.manifest;
        let has_voted = |set: &&SetId| voyage.summing.as_ref().is_some_and(|it| it.has_sum(head.first_vote, **set));
        lists.keys().filter(has_voted).for_each(|&set| self.absences.on_present(set, voyage.arrived_at));
        let (Some(sent), Some(summing)) = (self.sent.get_mut(&head.id), &voyage.summing) else { return };
        if !sent.is_timed && summing.has_sum(head.first_vote, head.anchor) {
            sent.is_timed = true;
            let round_trip = Route::of(&voyage.manifest, &own.network).and_then(|route| route.quorum_round_trip());
            self.beat.on_answer(head.anchor, voyage.arrived_at);
            self.beat.on_quorum(now - voyage.arrived_at, round_trip.unwrap_or(own.round_trip_max), now);
        }
        let is_decided = |cargo: &Cargo| cargo.ballot.sets.iter().all(|&set| summing.has_sum(Kind::TwoA, set));
        for (leaf, cargo) in cargo.iter().enumerate().filter(|_| summing.has_sum(Kind::TwoA, head.anchor)) {
            if !sent.decided.contains(&leaf) && is_decided(cargo) && sent.decided.insert(leaf) && cargo.block.is_some()
            {
                let new = || Tips { due_at: now + SETTLE_INTERVAL, leaves: BTreeMap::new() };
                let tips = self.tips.entry(head.anchor).or_insert_with(new);
                let (first, tip) = tips.leaves.entry(cargo.partition).or_insert((cargo.height, cargo.clone()));
                if cargo.height > tip.height {
                    *tip = cargo.clone();
                }
                if tip.height >= *first + BLOCKS_PER_TIP_MAX {
                    tips.due_at = now;
                }
            }
        }
    }

    /// A round of votes is overdue, unless all its lists have their quorums.
    fn judge(&mut self, turn: &mut Turn<impl Fleet>, reigns: &Reigns, voyage: &Voyage, convoys: &mut Vec<Manifest>) {
        let (Manifest { head, cargo, lists }, now) = (&voyage.manifest, turn.now.monotonic);
        let Some((mut sent, summing)) = self.sent.remove(&head.id).zip(voyage.summing.as_ref()) else { return };
        let kind = if sent.rounds == 0 { head.first_vote } else { Kind::TwoA };
        let (mut turnouts, mut heard) = (BTreeMap::new(), BTreeSet::new());
        for (&set, list, roster) in lists.iter().filter_map(|(set, it)| Some((set, it, it.roster.as_ref()?))) {
            let mut lacks = BTreeMap::new();
            for (seat, voter) in roster.members().enumerate() {
                let (has_signed, report) = (summing.has_share(kind, set, seat), sent.lacks.get(&(kind, set, voter)));
                heard.extend((has_signed || report.is_some()).then_some(voter));
                sent.passed_over
                    .extend((!has_signed && sent.rounds == 0 && sent.expected.contains(&voter)).then_some(voter));
                let report = report.filter(|_| !sent.passed_over.contains(&voter));
                let uncast = report.map(|uncast| uncast.iter().filter_map(|at| list.leaves.get(at).copied()).collect());
                lacks.extend(has_signed.then(BTreeSet::new).or(uncast).map(|leaves| (seat, leaves)));
            }
            turnouts.insert(set, Turnout { committee: roster.committee.clone(), lacks });
        }
        if sent.rounds == 0 {
            self.broken.retain(|peer| !heard.contains(peer));
            if !sent.is_first {
                self.blame_aggregators(turn, voyage, &heard);
            }
        }
        for tip in sent.decided.iter().map(|&leaf| &cargo[leaf]).filter(|cargo| cargo.block.is_none()) {
            turn.fleet.visit(tip.partition, |replica| replica.on_tip_listed(tip));
        }
        if lists.keys().all(|&set| summing.has_sum(kind, set)) {
            self.sent.extend((kind == Kind::OneB).then_some((head.id, Sent { rounds: 1, ..sent })));
            return;
        }
        // An aggregator that can't hear some ledger has no polka, and nor have those whom it serves.
        if let Some(roster) = lists[&head.anchor].roster.as_ref().filter(|_| sent.rounds > 0 && !sent.is_first) {
            let has_signed =
                |it| roster.committee.index_of(it).is_some_and(|seat| summing.has_share(kind, head.anchor, seat));
            head.aggregators[1..].iter().filter(|it| !has_signed(it)).for_each(|it| self.failed.note(*it, now));
        }
        for (&set, _) in turnouts.iter().filter(|(_, turnout)| !turnout.is_present()) {
            if !sent.is_first {
                self.late.note(set.ledger, now);
            }
            self.absences.on_absent(set, voyage.arrived_at, now);
        }
        let open = (0..cargo.len()).filter(|leaf| !sent.decided.contains(leaf) && sent.attempt < ATTEMPTS_MAX);
        let open = open.map(|leaf| (leaf, &cargo[leaf].ballot.sets[..])).collect();
        for group in regroup(&open, &turnouts) {
            let is_sound = group.short.is_empty();
            if !sent.is_first && group.short.iter().any(|set| !self.late.bars(&set.ledger, now)) {
                group.leaves.iter().for_each(|&leaf| self.stragglers.note(cargo[leaf].partition, now));
            }
            let again =
                |&leaf: &usize| turn.fleet.visit(cargo[leaf].partition, |it| it.offer_again(&cargo[leaf], is_sound))?;
            let (leaves, attempt) = (group.leaves.iter().filter_map(again).collect(), sent.attempt + 1);
            let (expected, passed_over) = (&group.expected, &sent.passed_over);
            let next = || Sent {
                attempt,
                is_first: sent.is_first,
                expected: expected.clone(),
                passed_over: passed_over.clone(),
                ..Sent::default()
            };
            self.send(turn, reigns, head.anchor, leaves, next, convoys);
        }
    }

    /// An aggregator has failed if it is silent, or if all the others that it serves are, of sets that aren't wholly silent.
    fn blame_aggregators(&mut self, turn: &Turn<impl Fleet>, voyage: &Voyage, heard: &BTreeSet<Identity>) {
        let Manifest { head, lists, .. } = &voyage.manifest;
        let Some(route) = Route::of(&voyage.manifest, &turn.own.network) else { return };
        let rosters = lists.values().filter_map(|list| list.roster.as_deref());
        let live = rosters.filter(|roster| roster.members().any(|member| heard.contains(&member)));
        let served = Vec::from_iter(live.flat_map(|roster| route.served(roster)));
        for (place, aggregator) in head.aggregators.iter().enumerate().skip(1) {
            let mut others = served.iter().filter(|(by, member)| *by == place && member != aggregator).peekable();
            if !heard.contains(aggregator) {
                self.failed.note(*aggregator, turn.now.monotonic);
                self.broken.insert(*aggregator);
            } else if others.peek().is_some() && !others.any(|(_, it)| heard.contains(it)) {
                self.failed.note_grave(*aggregator, turn.now.monotonic);
            }
        }
    }
}

fn judged_at(voyage: &Voyage, sent: &Sent) -> Duration {
    voyage.arrived_at + voyage.patience() * (sent.rounds + 1)
}

fn bytes_of(cargo: &Cargo) -> usize {
    cargo.block.iter().chain(&cargo.fillers).map(|block| block.size()).sum()
}
