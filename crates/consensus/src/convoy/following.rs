//! A follower's part: it keeps each delivered block until somebody needs it, and gives it to its replica only behind a verified
//! decision, on that block or a later one.
//!
//! One check runs at a time, for all partitions that are due. Blocks that nobody [needs](crate::deferral) wait for their captain's
//! list of tips, whose few signatures cover them all.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{Height, Identity, Kind, LIST_LEAVES_MAX, PartitionId, SetId};

use super::arithmetic::Check;
use super::wire::{ConvoyId, Parcel, Signal, Sum};
use super::{Fleet, Turn};
use crate::WINDOW;
use crate::deferral::Urgency;
use crate::durations::PARCEL_KEPT;
use crate::safety::certs::Attested;

/// Beyond these, of one partition and of all, a parcel is due at once. Beyond four times as much it is dropped, and then fetched.
const PARCELS_MAX: usize = WINDOW as usize;
const BYTES_MAX: usize = 16 << 20;

struct Kept {
    from: Identity,
    convoy: ConvoyId,
    parcel: Parcel,
    bytes: usize,
    due_at: Duration,
}

impl Kept {
    fn height(&self) -> Height {
        self.parcel.decision.statement.height
    }

    /// A convoy has one sum for each set, so a parcel with any other is left to fail.
    fn sums(&self) -> impl Iterator<Item = SumId> {
        self.parcel.decision.statement.ballot.sets.iter().map(|&set| (self.from, self.convoy, set))
    }
}

type SumId = (Identity, ConvoyId, SetId);

struct Batch {
    parcels: Vec<Kept>,
    /// In the order of the check.
    sums: Vec<SumId>,
    verdicts: Option<Vec<Option<Attested>>>,
}

#[derive(Default)]
pub(super) struct Depot {
    /// Each partition's, the lowest first.
    lots: BTreeMap<PartitionId, Vec<Kept>>,
    /// When the first of each lot is due.
    agenda: BTreeSet<(Duration, PartitionId)>,
    bytes: usize,
    batch: Option<Batch>,
}

impl Depot {
    /// Every change to a lot goes through here. Returns also whether any parcels are left.
    fn change<T>(&mut self, id: PartitionId, change: impl FnOnce(&mut Vec<Kept>) -> T) -> (T, bool) {
        let due = |lot: &[Kept]| lot.iter().map(|kept| kept.due_at).min().map(|at| (at, id));
        let bytes = |lot: &[Kept]| lot.iter().map(|kept| kept.bytes).sum::<usize>();
        let mut lot = self.lots.remove(&id).unwrap_or_default();
        due(&lot).inspect(|old| _ = self.agenda.remove(old));
        self.bytes -= bytes(&lot);
        let result = change(&mut lot);
        self.agenda.extend(due(&lot));
        self.bytes += bytes(&lot);
        let has_any = !lot.is_empty();
        self.lots.extend(has_any.then_some((id, lot)));
        (result, has_any)
    }

    pub fn on_delivery(&mut self, turn: &mut Turn<impl Fleet>, from: Identity, convoy: ConvoyId, parcels: Vec<Parcel>) {
        let now = turn.now;
        for parcel in parcels.into_iter().take(LIST_LEAVES_MAX) {
            let id = parcel.partition;
            let fill = (self.bytes / BYTES_MAX).max(self.lots.get(&id).map_or(0, Vec::len) / PARCELS_MAX);
            turn.change(id, |replica| {
                (fill < 4 && replica.welcomes(from, &parcel.decision)).then_some(())?;
                if !replica.lacks_decision(&parcel.decision.statement) {
                    return replica.take_blocks(parcel.block.map(|block| (from, block)), now).then_some(());
                }
                let wait = match replica.urgency_of(from, &parcel, now) {
                    Urgency::Wanted if fill == 0 => PARCEL_KEPT[0],
                    Urgency::Foreign if fill == 0 => PARCEL_KEPT[1],
                    _ => Duration::ZERO,
                };
                let bytes = borsh::object_length(&parcel).ok()?;
                let kept = Kept { from, convoy, parcel, bytes, due_at: now.monotonic + wait };
                self.change(id, |lot| lot.insert(lot.partition_point(|it| it.height() <= kept.height()), kept));
                replica.set_has_parcels(true);
                None
            });
        }
    }

    /// Has the last of a partition's decisions verified at once, if it has any.
    pub fn hasten(&mut self, id: PartitionId, now: Duration) {
        self.change(id, |lot| lot.last_mut().into_iter().for_each(|last| last.due_at = last.due_at.min(now)));
    }

    pub fn has(&self, id: PartitionId) -> bool {
        self.lots.contains_key(&id)
    }

    pub fn forget(&mut self, id: PartitionId) {
        self.change(id, Vec::clear);
    }

    pub fn on_verdicts(&mut self, verdicts: Vec<(Sum, Option<Attested>)>) {
        if let Some(batch) = &mut self.batch {
            batch.verdicts = Some(verdicts.into_iter().map(|(_, attested)| attested).collect());
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        match &self.batch {
            Some(batch) => batch.verdicts.as_ref().map(|_| Duration::ZERO),
            None => self.agenda.first().map(|&(at, _)| at),
        }
    }

    pub fn tick(&mut self, turn: &mut Turn<impl Fleet>) {
        if let Some(Batch { parcels, sums, verdicts }) = self.batch.take_if(|batch| batch.verdicts.is_some()) {
            self.hand_over(turn, parcels, sums.into_iter().zip(verdicts.into_iter().flatten()).collect());
        }
        if self.batch.is_none() && self.deadline().is_some_and(|at| at <= turn.now.monotonic) {
            self.begin_check(turn);
        }
    }

    /// Those that will soon be due come along, since a check has a price besides its signatures.
    fn begin_check(&mut self, turn: &mut Turn<impl Fleet>) {
        let horizon = turn.now.monotonic + PARCEL_KEPT[0];
        let due = Vec::from_iter(self.agenda.iter().take_while(|(at, _)| *at <= horizon).map(|&(_, id)| id));
        let (mut parcels, mut sums) = (Vec::new(), BTreeMap::new());
        for id in due {
            let (lot, has_more) = self.change(id, |lot| Vec::from_iter(lot.extract_if(.., |it| it.due_at <= horizon)));
            turn.fleet.visit(id, |replica| {
                let before = parcels.len();
                for kept in lot {
                    let Some(signatures) = replica.signatures_in(kept.from, &kept.parcel.decision) else { continue };
                    let parts = kept.sums().zip(signatures).zip(&kept.parcel.decision.parts);
                    for ((name @ (.., set), (committee, digest)), part) in parts {
                        let sum = || Sum { set, signers: part.signers.clone(), signature: part.signature };
                        sums.entry(name).or_insert_with(|| (committee, digest, sum()));
                    }
                    parcels.push(kept);
                }
                replica.set_has_parcels(has_more || parcels.len() > before);
            });
        }
        if !parcels.is_empty() {
            let (names, sums) = sums.into_iter().unzip();
            self.batch = Some(Batch { parcels, sums: names, verdicts: None });
            turn.errands.checks.push(Check { voyage: None, sums });
        }
    }

    fn hand_over(&mut self, turn: &mut Turn<impl Fleet>, parcels: Vec<Kept>, sums: BTreeMap<SumId, Option<Attested>>) {
        for (&(from, convoy, set), _) in sums.iter().filter(|(_, attested)| attested.is_none()) {
            turn.errands.send([from], Signal::Spoiled { convoy, kind: Kind::TwoA, set });
        }
        let now = turn.now;
        for kept in parcels {
            let attested = Vec::from_iter(kept.sums().filter_map(|name| sums.get(&name)?.as_ref()));
            let (height, Kept { from, parcel: Parcel { partition: id, block, decision }, .. }) = (kept.height(), kept);
            turn.change(id, |replica| {
                let is_right = replica.take_decision(from, decision, &attested, now);
                let is_covered = |kept: &mut Kept| is_right && kept.height() <= height;
                let (covered, has_more) = self.change(id, |lot| Vec::from_iter(lot.extract_if(.., is_covered)));
                replica.set_has_parcels(has_more);
                if !is_right {
                    self.hasten(id, now.monotonic);
                    return None;
                }
                let blocks = covered.into_iter().map(|kept| (kept.from, kept.parcel.block)).chain([(from, block)]);
                replica.take_blocks(blocks.filter_map(|(from, block)| Some((from, block?))), now);
                Some(())
            });
        }
    }
}
