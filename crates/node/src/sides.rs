//! The opened partitions that a process runs, and what an empty log means in each.
//!
//! A validator or an archive learns them from its own ledgers' base chains, after each start anew. A recovery adds those that a
//! base chain has lost, and [`Births`] those of a ledger that the validator has left.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use chimera_consensus::{Now, Standing};
use chimera_inventory::SidesSeen;
use chimera_types::{Application, Identity, LedgerId, PartitionId, SetId};

use crate::births::Births;
use crate::files::{self, Existing, PRIVATE, Stored};
use crate::invitations::Invitations;
use crate::launcher::{Birth, Launcher};
use crate::{Hook, Replica, partners_of};

pub(crate) const BIRTHS: &str = "births";

#[derive(Default)]
pub(crate) struct Sides {
    /// With the sets under which this process's own ledgers have opened them. A gateway has none of those.
    wanted: BTreeMap<PartitionId, BTreeMap<SetId, Standing>>,
    /// A gateway follows these for a request alone. No base chain has told it of them.
    expected: BTreeSet<PartitionId>,
    /// The sides that have yet to start, since the process lacks a member's charter, as they stood when it saw them.
    passed_over: BTreeMap<(PartitionId, SetId), (Standing, Birth)>,
    /// That of each base chain's list when it was last read.
    versions: BTreeMap<LedgerId, (u64, SidesSeen)>,
    /// The latest set of each of a validator's base chains, and whom that allows.
    pub partners: BTreeMap<LedgerId, (SetId, BTreeSet<LedgerId>)>,
    pub invitations: Invitations,
    pub births: Births,
    /// A task is writing the births, and whether they have changed since it took them.
    is_storing: bool,
    has_news: bool,
    reclaimed: Vec<(PartitionId, LedgerId)>,
}

impl Sides {
    pub fn open(data_dir: &Path, is_first_disk: bool) -> Result<Sides> {
        let births = match Stored::read(&data_dir.join(BIRTHS), |bytes| Some(bytes.to_vec()))? {
            Stored::Whole(bytes) => Births::open(Some(&bytes), is_first_disk),
            stored => Births::open(None, is_first_disk && stored == Stored::Absent),
        };
        Ok(Sides { births, ..Sides::default() })
    }

    pub fn wants(&self, partition: PartitionId) -> bool {
        self.wanted.contains_key(&partition)
    }

    /// The replica that has been closed may have voted, so the next one can't vote at once.
    pub fn note_closing(&mut self, partition: PartitionId) {
        let standings = self.wanted.get_mut(&partition).into_iter().flat_map(BTreeMap::values_mut);
        standings.filter(|standing| **standing == Standing::Ready).for_each(|standing| *standing = Standing::Starting);
    }
}

impl<H: Hook> Launcher<H> {
    /// Has a gateway follow a partition, if it follows the base chain of one of its ledgers.
    pub fn follow(self: &Arc<Self>, partition: PartitionId, is_open: bool) -> Result<()> {
        if !(self.mirrors() && self.shared.duties().may_open(partition)) {
            return Ok(());
        }
        let mut sides = self.sides.lock();
        if is_open {
            sides.expected.remove(&partition);
        } else if !sides.wants(partition) {
            sides.expected.insert(partition);
        }
        sides.wanted.entry(partition).or_default();
        self.start(partition, Birth::Unknown).map(|()| self.open_door(partition))
    }

    /// A partition that a gateway has expected in vain is wanted no more.
    pub fn end_expectation(&self, partition: PartitionId) {
        let mut sides = self.sides.lock();
        if sides.expected.remove(&partition) {
            sides.wanted.remove(&partition);
            self.shared.doors.write().unwrap_or_else(std::sync::PoisonError::into_inner).remove(&partition);
        }
    }

    /// Runs a side until its base chain lists it again. The log has the opening, and nobody can say that it lacks no vote.
    pub fn reclaim(self: &Arc<Self>, partition: PartitionId, ledger: LedgerId) -> Result<()> {
        if !self.shared.duties().may_open(partition) {
            return Ok(());
        }
        self.data.mark_reclaimed(partition, ledger, true)?;
        let mut sides = self.sides.lock();
        sides.wanted.entry(partition).or_default();
        sides.reclaimed.push((partition, ledger));
        self.start(partition, Birth::Unknown).map(|()| self.open_door(partition))
    }

    /// Starts the sides that a base chain has opened.
    pub fn start_sides(self: &Arc<Self>, ledger: LedgerId, base: &Replica) -> Result<()> {
        let version = base.app().sides_version();
        let earlier = self.sides.lock().versions.get(&ledger).cloned();
        if earlier.as_ref().is_none_or(|earlier| earlier.0 != version) {
            self.sides.lock().versions.insert(ledger, (version, base.app().sides_seen()));
            // A side that was passed over needs another look.
            let seen = earlier.filter(|_| self.sides.lock().passed_over.is_empty()).unwrap_or_default().1;
            // Only now, or the review that follows a growth could be lost.
            let duties = self.shared.duties();
            for (partition, epoch) in base.app().sides_since(&seen) {
                let (mut sides, set) = (self.sides.lock(), SetId { ledger, epoch });
                let (standing, birth) = match self.validates() {
                    true if !sides.births.has_logged(partition) => {
                        (sides.births.standing(ledger, partition), Birth::Unvoted)
                    }
                    true => (sides.births.standing(ledger, partition), Birth::Unknown),
                    false => (Standing::Lost, Birth::Unknown),
                };
                let (standing, birth) = sides.passed_over.remove(&(partition, set)).unwrap_or((standing, birth));
                if !(duties.may_open(partition) && base.app().agrees_on(partition, &duties.network)) {
                    sides.passed_over.insert((partition, set), (standing, birth));
                } else if let Entry::Vacant(side) = sides.wanted.entry(partition).or_default().entry(set) {
                    side.insert(standing);
                    self.start(partition, birth)?;
                    self.open_door(partition);
                    self.bell(partition).inspect(|bell| bell.ring());
                    if sides.reclaimed.contains(&(partition, ledger)) {
                        self.data.mark_reclaimed(partition, ledger, false)?;
                    }
                }
            }
        }
        if self.validates() {
            let news = (base.sets().latest(ledger).id, partners_of(ledger, base));
            if self.sides.lock().partners.insert(ledger, news.clone()) != Some(news) {
                self.lookout.wake();
            }
        }
        if self.sides.lock().births.note_sets(&self.shared.identity, ledger, base.sets()) {
            let running = Vec::from_iter(self.sides.lock().wanted.keys().copied());
            running.into_iter().filter_map(|side| self.bell(side)).for_each(|bell| bell.ring());
            let left_behind = self.sides.lock().births.left_behind();
            left_behind.into_iter().try_for_each(|side| self.start_left_side(side))?;
        }
        if self.validates() && self.sides.lock().births.note_base_chain(ledger, base) {
            self.store_births();
        }
        Ok(())
    }

    /// On a validator's base chain: says where it invites its partners, and accepts their invitations.
    pub fn tend_invitations(&self, ledger: LedgerId, base: &mut Replica) {
        let due = {
            let invitations = &mut self.sides.lock().invitations;
            invitations.set_own(ledger, if base.has_left() { Vec::new() } else { base.app().hushed_sides() });
            invitations.take_due(ledger)
        };
        for partition in due {
            // The partner repeats it if need be.
            base.app().acceptance(partition, &self.secret).into_iter().for_each(|entry| _ = base.submit(entry));
        }
    }

    /// A peer has sent a frame for a partition that isn't running.
    pub fn knock(self: &Arc<Self>, peer: Identity, partition: PartitionId) {
        let is_needed = self.sides.lock().births.on_knock(peer, partition);
        if is_needed && let Err(error) = self.start_left_side(partition) {
            tracing::warn!("{error:#}");
        }
        self.wake(partition);
        self.pools.openers.hasten(partition);
    }

    fn start_left_side(self: &Arc<Self>, partition: PartitionId) -> Result<()> {
        let mut sides = self.sides.lock();
        if !sides.wants(partition) && self.shared.duties().may_open(partition) {
            sides.wanted.entry(partition).or_default();
            self.start(partition, if sides.births.has_logged(partition) { Birth::Unknown } else { Birth::Unvoted })?;
            self.open_door(partition);
        }
        Ok(())
    }

    /// A vote or a decided block has been synced to a partition's log.
    pub fn note_log(self: &Arc<Self>, partition: PartitionId) {
        if self.sides.lock().births.note_log(partition) {
            self.store_births();
        }
    }

    /// One write serves all the changes that have come since the last began.
    fn store_births(self: &Arc<Self>) {
        let (mut sides, launcher) = (self.sides.lock(), self.clone());
        sides.has_news = true;
        if std::mem::replace(&mut sides.is_storing, true) {
            return;
        }
        self.pools.chores.run(move || {
            let take_news = || {
                let mut sides = launcher.sides.lock();
                sides.is_storing = std::mem::take(&mut sides.has_news);
                sides.is_storing.then(|| sides.births.encode())
            };
            let path = launcher.data.path().join(BIRTHS);
            std::iter::from_fn(take_news)
                .try_for_each(|bytes| files::write_file(&path, &bytes, PRIVATE, Existing::Replace))
        });
    }

    /// Shows other threads the charters that a base chain has decided on.
    pub fn note_charters(&self, ledger: LedgerId, base: &Replica) {
        let mut consented = self.shared.consented.lock();
        let known = consented.entry(ledger).or_default();
        if known.len() != base.app().charters().len() {
            *known = base.app().charters().cloned().collect();
            self.review_sides();
        }
    }

    /// The network has grown, so a side that was passed over may have become known.
    pub fn review_sides(&self) {
        self.sides.lock().versions.clear();
    }

    /// Begins a replica's own sides. Returns whether all could.
    pub fn begin_sides(&self, replica: &mut Replica, now: Now) -> bool {
        let own = self.sides.lock().wanted.get(&replica.sets().partition()).cloned().unwrap_or_default();
        let have_begun =
            own.into_iter().filter(|&(set, standing)| !replica.begin_side(set, standing, now)).count() == 0;
        self.sides.lock().births.begin_left_sides(replica, now) && have_begun
    }
}
