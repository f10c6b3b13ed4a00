//! When a replica is *dormant*: it has no timer but for what its state has due, and sends nothing unasked.
//!
//! It is so while its leader has said that nothing is happening, and it has no reason of its own to be awake. Every tick
//! looks at that again, so whatever brings work also wakes it. Its process's [`crate::Lookout`] keeps watch meanwhile.

use std::collections::BTreeSet;
use std::time::Duration;

use chimera_types::{Application, CLOCK_TOLERANCE_MS, Disk, Hash, Identity, LedgerId, SetId};

use super::Replica;
use crate::durations::DIGEST_INTERVAL;
use crate::duties::Asker;
use crate::facts::facts;
use crate::lookout::Report;
use crate::steps::contacts::contacts;
use crate::steps::gossiping::gossiping;
use crate::upkeep::Lane;

#[derive(Default)]
pub(super) struct Dormancy {
    pub is_dormant: bool,
    /// It has just started, and does nothing unasked until its first shift.
    pub is_queued: bool,
    lost: BTreeSet<Identity>,
    is_to_sound: bool,
    stirred_at: Duration,
    pub silent: Vec<Identity>,
    /// What the lookout was last told.
    sets: Vec<SetId>,
    digest: u64,
    digest_at: Duration,
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Whether it needs no turn until an input comes or [`Replica::deadline`] does, which may be never.
    pub fn is_dormant(&self) -> bool {
        self.dormancy.is_dormant || self.dormancy.is_queued
    }

    /// Since when it has been dormant, with no validator falling silent, coming back or restarting.
    pub fn undisturbed_since(&self) -> Option<Duration> {
        self.dormancy.is_dormant.then_some(self.dormancy.stirred_at)
    }

    /// Whether a validator's pulses have stopped.
    pub fn is_silent(&self, validator: &Identity) -> bool {
        self.dormancy.silent.contains(validator)
    }

    pub(super) fn has_work(&self) -> bool {
        self.mempool.has_work(self.cx.now.monotonic)
            || self.fetcher.is_fetching()
            || (!self.storage.wanted_pieces().is_empty() && !self.has_left())
            || !self.proposer.is_quiet()
    }

    pub(super) fn is_busy(&self) -> bool {
        self.has_work()
            || self.cx.mine().iter().any(|&ledger| facts!(self).awaits_progress(&*self.app, &self.mempool, ledger))
    }

    /// Whether some ledgers are dark, and all others have gone solo. No vote for a term can succeed until those are back.
    pub(super) fn awaits_partner(&self) -> bool {
        let (dark, ledgers) = (&self.cx.dark, self.cx.ledgers());
        (1..ledgers.len()).contains(&dark.len())
            && ledgers.iter().all(|ledger| dark.contains(ledger) || self.pacemaker.view(*ledger).1 > 0)
    }

    /// The ledgers whose leaders this replica depends on, and can expect anything of.
    pub(super) fn live_ledgers(&self) -> impl Iterator<Item = LedgerId> {
        let dark = if self.awaits_partner() { &self.cx.dark[..] } else { &[] };
        self.cx.served().iter().copied().filter(|ledger| !dark.contains(ledger))
    }

    /// Whether this validator waits for a ledger to decide a block, or to record a verdict.
    pub(super) fn expects_block(&self, ledger: LedgerId) -> bool {
        let facts = facts!(self);
        let awaits_verdict =
            || facts.unrecorded_verdict(ledger).is_some() && facts.affords_empty_blocks(ledger, Asker::Voter);
        self.cx.mine().contains(&ledger)
            && (facts.awaits_progress(&*self.app, &self.mempool, ledger) || awaits_verdict())
    }

    pub(super) fn may_be_dormant(&self) -> bool {
        let (cx, facts) = (&self.cx, facts!(self));
        let is_calm = |ledger| {
            self.has_dormant_leader(ledger)
                && self.has_started(ledger)
                && !self.expects_block(ledger)
                && !(self.is_joint() && self.pacemaker.wants_another_view(ledger))
                && (facts.excused_until().is_some()
                    || self.voter.votes(ledger).lock.is_none_or(|lock| lock.height <= self.decided(ledger).0))
        };
        cx.has_lookout
            && !(self.has_work() || cx.has_convoys() || self.credentials.are_in_doubt())
            && (self.is_joint() || self.awaits_partner())
            && self.live_ledgers().all(is_calm)
            && cx.mine().iter().all(|&ledger| self.rejoin.is_ready(ledger))
            && cx.ledgers().iter().all(|&ledger| facts.has_caught_up(ledger))
            && !(self.reader.needs_news(cx, &self.chain) || self.is_block_due(Asker::Voter) || cx.members.has_rivals())
    }

    /// Whether a captain makes the blocks, which have no heartbeats, and this replica has nothing against it.
    fn has_lone_blocks(&self) -> bool {
        self.is_lent() && !self.cx.mine().iter().any(|&ledger| self.pacemaker.wants_another_view(ledger))
    }

    fn has_dormant_leader(&self, ledger: LedgerId) -> bool {
        let (cx, leader) = (&self.cx, self.pacemaker.leader(&self.cx, ledger));
        self.is_lent()
            || if leader == cx.me { self.proposer.is_dormant() } else { self.detector.has_dormant_leader(cx, &leader) }
    }

    /// Only the deadline for progress runs then, and that needs few steps.
    pub(super) fn only_awaits_lone_block(&self) -> bool {
        self.has_lone_blocks()
            // Entries for a captain wait for its beat, and it has no heartbeats to watch.
            && (self.is_lent() || self.mempool.only_waits(self.cx.now.monotonic))
            && !self.fetcher.is_fetching()
            && self.storage.wanted_pieces().is_empty()
    }

    /// It then rests in the turn that has brought the decision.
    pub(super) fn has_ended_lone_block(&self) -> bool {
        self.has_lone_blocks() && self.may_be_dormant()
    }

    /// Measures how late a few peers answer, for all of the process's opened partitions.
    pub(crate) fn sound_peers(&mut self) {
        self.dormancy.is_to_sound = true;
        self.look_again();
    }

    pub(super) fn sound_peers_if_asked(&mut self) {
        if std::mem::take(&mut self.dormancy.is_to_sound) {
            let peers = crate::gossip::peers_to_probe(facts!(self), |ledger| ledger == self.cx.ledgers()[0]);
            self.detector.sound(&self.cx, &mut self.outbox, peers);
        }
    }

    /// Returns whether it is dormant from now on.
    pub(super) fn review_dormancy(&mut self) -> bool {
        let (cx, is_dormant) = (&self.cx, self.may_be_dormant());
        let is_at_work = |&ledger: &LedgerId| {
            let leader = self.pacemaker.leader(cx, ledger);
            leader == cx.me
                || self.is_lent()
                || self.pacemaker.promised_at(ledger).is_some()
                || self.offers.tip(ledger) > self.decided(ledger).0
                || !self.detector.has_dormant_leader(cx, &leader)
        };
        if self.dormancy.is_dormant && !is_dormant && self.is_joint() && cx.served().iter().all(is_at_work) {
            self.gossip.on_woken(cx.now.monotonic);
        }
        if !std::mem::replace(&mut self.dormancy.is_dormant, is_dormant) {
            self.dormancy.stirred_at = cx.now.monotonic;
        }
        is_dormant
    }

    /// When it needs its next step, unless it is awake or its disk needs the usual ones.
    pub(super) fn dormant_until(&self) -> Option<Duration> {
        let repeats_vote = || self.quota.needs_snapshot() && self.storage.snapshots().uncertified().is_some();
        let due = || {
            let work_at = self.mempool.work_at(self.cx.now.monotonic).filter(|_| !self.awaits_beat());
            self.block_due_at(Asker::Voter).into_iter().chain(work_at).min()
        };
        (self.dormancy.is_dormant && !self.storage.has_chores(self.has_left()) && !repeats_vote())
            .then(|| due().into_iter().chain(facts!(self).excused_until()).min().unwrap_or(Duration::MAX))
    }

    /// When the state calls for a block, as at a hold's end. A validator must then see to it that its leader makes one.
    fn block_due_at(&self, asker: Asker) -> Option<Duration> {
        let (due_ms, now) = (self.block_due_ms(asker)?, self.cx.now);
        // A captain's block needs no turn here, and nothing can be held against it sooner.
        let is_left_to_captain = self.is_lent() && !self.is_captain() && self.cx.dark.is_empty();
        let due_ms = due_ms.saturating_add(if is_left_to_captain { CLOCK_TOLERANCE_MS } else { 0 });
        Some(now.monotonic + Duration::from_millis(due_ms.saturating_sub(now.wall_ms)))
    }

    pub(super) fn block_due_ms(&self, asker: Asker) -> Option<u64> {
        let facts = facts!(self);
        let due_ms = |ledger| facts.block_due_ms(&*self.app, &facts.ballot(ledger), asker);
        self.live_ledgers().filter(|ledger| self.cx.mine().contains(ledger)).filter_map(due_ms).min()
    }

    pub(super) fn is_block_due(&self, asker: Asker) -> bool {
        self.block_due_at(asker) == Some(self.cx.now.monotonic)
    }

    /// What a follower has told a validator may be lost. Either may be this replica.
    pub(super) fn note_lost(&mut self, peer: Identity) {
        if self.cx.has_lookout && self.knows(&peer) && self.cx.mine().is_empty() == self.is_validator(&peer) {
            self.dormancy.lost.insert(peer);
        }
    }

    pub(crate) fn report(&mut self) -> Report {
        if !std::mem::replace(&mut self.cx.has_lookout, true) {
            let is_rejoining = self.cx.mine().iter().any(|&ledger| !self.rejoin.is_ready(ledger));
            let follows = self.cx.mine().is_empty() && self.cx.config.partition.is_opened();
            self.dormancy.is_queued = (is_rejoining || follows) && !self.may_begin(Lane::Start, 0);
        }
        let latest = || self.cx.ledgers().iter().map(|&ledger| self.cx.sets().latest(ledger).id);
        let validators = (!latest().eq(self.dormancy.sets.iter().copied())).then(|| {
            self.dormancy.sets = latest().collect();
            self.cx.members.everyone().members().filter(|member| *member != self.cx.me).collect()
        });
        let digest = self.new_digest();
        if digest.is_some() {
            // They are sent nothing more, and a dormant one would take that for a quiet partition.
            self.dormancy.lost.extend(self.followers.take_lapsed(&*self.app));
        }
        Report {
            is_dormant: self.is_dormant(),
            follows: self.cx.mine().is_empty(),
            is_watchful: !self.is_joint()
                || self.cx.ledgers().len() == 1
                || self.has_upkeep()
                || self.is_held_back()
                || !self.cx.dark.is_empty(),
            is_held_back: self.is_held_back(),
            is_queued: self.dormancy.is_queued,
            progress: self.headway(),
            delay: self.detector.sampled_delay(&self.cx).filter(|_| self.cx.config.partition.is_opened()),
            validators,
            digest: digest.map(|digest| (digest, self.followers.admitted(&*self.app).collect())),
            lost: std::mem::take(&mut self.dormancy.lost),
        }
    }

    pub(crate) fn set_common_delay(&mut self, delay: Duration) {
        self.detector.set_common_delay(&self.cx, delay);
    }

    /// A busy replica makes one now and then too, since a faulty leader may have told others that nothing is happening.
    fn new_digest(&mut self) -> Option<u64> {
        let now = self.cx.now.monotonic;
        if !self.is_dormant() && now < self.dormancy.digest_at + DIGEST_INTERVAL {
            return None;
        }
        let side = |&ledger| (self.sets().latest(ledger).id, self.pacemaker.view(ledger), self.decided(ledger).1);
        // Replicas with the same decisions may differ in overlap assurance, and only a status then brings its proof.
        let hash = Hash::of("chimera/4/digest", &(Vec::from_iter(self.cx.ledgers().iter().map(side)), self.assured()));
        let digest = u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]));
        self.dormancy.digest_at = now;
        (std::mem::replace(&mut self.dormancy.digest, digest) != digest).then_some(digest)
    }

    /// The process doesn't hear these validators. A replica that was awake has its own, quicker ways to tell.
    pub(crate) fn on_silent(&mut self, silent: &[Identity], has_woken: bool) {
        (self.dormancy.stirred_at, self.dormancy.silent) = (self.cx.now.monotonic, silent.into());
        self.review_dark();
        // Every pull may need a base chain, and there are few, so those don't wait for work to replace a leader.
        if let &[ledger] = self.cx.ledgers()
            && let leader = self.pacemaker.leader(&self.cx, ledger)
            && silent.contains(&leader)
            && self.detector.expect_heartbeat(&self.cx, &leader)
        {
            gossiping!(self).prompt(leader);
            self.look_again();
        }
        for &peer in silent.iter().filter(|_| has_woken) {
            if !self.detector.heard_within(&self.cx, &peer, self.detector.margin(&self.cx)) {
                contacts!(self).on_broken(peer);
            }
        }
    }

    /// The ledgers that have no quorum without these validators.
    pub(super) fn dark_without(&self, silent: &[Identity]) -> Vec<LedgerId> {
        let everyone = self.cx.members.everyone();
        let heard = (0..everyone.committee.members().len()).filter(|&seat| !silent.contains(&everyone.member(seat)));
        let quorate = everyone.committee.quorate(heard);
        self.cx.ledgers().iter().copied().filter(|ledger| !quorate.contains(ledger)).collect()
    }

    /// A dormant replica goes on taking a ledger that has returned for dark, until its shift comes for the merge.
    pub(super) fn review_dark(&mut self) {
        let dark = self.dark_without(&self.dormancy.silent);
        // A side that has yet to open counts as dark too, but is about to be opened by a bundle.
        let is_out = self.cx.config.partition.is_opened() && dark.iter().any(|&ledger| self.sets().has_begun(ledger));
        if std::mem::replace(&mut self.cx.bars_bundles, is_out) != is_out {
            self.pacemaker.on_outage();
        }
        let returned = self.cx.dark.iter().copied().find(|ledger| !dark.contains(ledger));
        let awaited = returned.filter(|_| self.dormancy.is_dormant && self.awaits_partner());
        if dark != self.cx.dark && awaited.is_none_or(|ledger| self.may_begin(Lane::Outage(ledger), 0)) {
            self.cx.dark = dark;
            self.pacemaker.release();
            self.look_again();
        }
    }

    /// A validator's digest differs from this replica's, or it may have forgotten this follower.
    pub(crate) fn compare_with(&mut self, peer: Identity) {
        if self.cx.mine().is_empty() {
            self.credentials.show_again(&peer);
            self.subscriptions.renew(&mut self.outbox, peer);
        }
        gossiping!(self).send_status([peer], true);
        self.look_again();
    }

    pub(super) fn look_again(&mut self) {
        self.schedule.want_tick();
        self.schedule.step_at(self.cx.now.monotonic);
    }
}
