//! Which snapshots a replica has, which it is writing or fetching, and whether its state is the certified one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Aggregate, Hash, Height, Identity, Quorum, Signers, Statement};

use crate::context::Context;
use crate::durations::{DOWNLOAD_STALL, OFFER_TIMEOUT};
use crate::{Manifest, SnapshotJob};

#[derive(Clone)]
pub(crate) struct Certified {
    pub manifest: Arc<Manifest>,
    pub quorum: Quorum,
}

impl Certified {
    /// A follower's snapshot is only its own share of the state, so no quorum is ever on it. It vouches for it itself.
    pub fn by_follower(manifest: Arc<Manifest>) -> Certified {
        Certified { quorum: Quorum::new(manifest.statement(), Signers::default(), Aggregate([0; 48])), manifest }
    }

    pub fn height(&self) -> Height {
        self.quorum.statement.height
    }
}

struct Download {
    snapshot: Certified,
    /// When it is given up, unless a piece comes. The disk's own certified snapshot never is.
    stalls_at: Option<Duration>,
}

/// The state is wrong, and must be replaced.
struct Divergence {
    /// The lowest snapshot that will do.
    least: Height,
    asked: Option<Identity>,
    ask_at: Duration,
}

/// A follower's questions for the [endorsement](crate::Record::Endorsement) of its snapshot at some height.
#[derive(Default)]
struct Plea {
    height: Height,
    /// When it asks next, and how long it then waits, unless it has it.
    next: Option<(Duration, Duration)>,
}

#[derive(Default)]
pub(crate) struct Snapshots {
    due: Option<SnapshotJob>,
    /// The last that was due could not be written, since a merge came before its block was settled.
    is_missed: bool,
    /// The height of the one that is being written.
    writing: Option<Height>,
    /// What is being written was frozen from a state that has since been replaced.
    writing_is_stale: bool,
    /// The newest snapshot that the state has passed through, and this disk has.
    written: Option<Arc<Manifest>>,
    /// The newest snapshot on this disk that has a quorum, and the one before, which peers may still be fetching.
    certified: Option<Certified>,
    previous: Option<Arc<Manifest>>,
    /// The newest quorum, whether or not this disk has its snapshot.
    quorum: Option<Quorum>,
    /// Older ones, for the snapshots that this replica is late to write.
    overtaken: Vec<Quorum>,
    download: Option<Download>,
    divergence: Option<Divergence>,
    plea: Plea,
    /// The snapshot that ended the last divergence. If that didn't help, installing it again won't.
    reinstalled: Height,
    /// The highest snapshot in the log at the start. Until a higher one is written, every piece on the disk stays:
    /// damage may have taken the list that names it, and a peer may need this copy.
    inherited: Height,
    /// The log had gaps, which may have held a still higher list. Then every piece stays until the replica has caught up.
    lists_may_be_lost: bool,
}

fn height_of(manifest: &Option<Arc<Manifest>>) -> Height {
    manifest.as_ref().map_or(0, |manifest| manifest.header.draft.height)
}

impl Snapshots {
    pub fn new(inherited: Height, lists_may_be_lost: bool) -> Snapshots {
        Snapshots { inherited, lists_may_be_lost, ..Snapshots::default() }
    }

    pub fn inherited(&self) -> Height {
        self.inherited
    }

    pub fn on_caught_up(&mut self) {
        self.lists_may_be_lost = false;
    }

    pub fn is_news(&self, statement: &Statement) -> bool {
        self.quorum.as_ref().is_none_or(|known| known.statement.height < statement.height)
    }

    pub fn newest_quorum(&self) -> Option<&Quorum> {
        self.quorum.as_ref()
    }

    pub fn note_quorum(&mut self, quorum: Quorum) {
        let awaited = [self.writing, self.due.as_ref().map(|job| job.header.draft.height)];
        self.overtaken.extend(self.quorum.replace(quorum));
        self.overtaken.retain(|old| awaited.contains(&Some(old.statement.height)));
    }

    pub fn certified(&self) -> Option<&Certified> {
        self.certified.as_ref()
    }

    pub fn certified_height(&self) -> Height {
        self.certified.as_ref().map_or(0, Certified::height)
    }

    pub fn previous_height(&self) -> Height {
        height_of(&self.previous)
    }

    pub fn written_height(&self) -> Height {
        height_of(&self.written)
    }

    /// The snapshots that peers may be fetching.
    pub fn on_offer(&self) -> impl Iterator<Item = &Arc<Manifest>> {
        self.certified.iter().map(|own| &own.manifest).chain(&self.previous)
    }

    /// The newest snapshot on this disk, if it still lacks its quorum.
    pub fn uncertified(&self) -> Option<&Arc<Manifest>> {
        self.written.as_ref().filter(|_| self.written_height() > self.certified_height() && !self.has_diverged())
    }

    /// Whether a snapshot is written that the validators in office could still certify.
    pub fn is_pending(&self, cx: &Context) -> bool {
        self.uncertified().is_some_and(|written| written.header.draft.sets() == cx.sets().latest_ids())
    }

    /// The newest snapshot on this disk, with a quorum of the same height, unless that is known to be its own.
    pub fn to_compare(&self) -> Option<Certified> {
        let (manifest, mut quorums) = (self.uncertified()?, self.quorum.iter().chain(&self.overtaken));
        let quorum = quorums.find(|quorum| quorum.statement.height == manifest.header.draft.height)?;
        Some(Certified { manifest: manifest.clone(), quorum: quorum.clone() })
    }

    pub fn set_certified(&mut self, snapshot: Certified) {
        if snapshot.height() > self.certified_height() {
            if self.is_news(&snapshot.quorum.statement) {
                self.quorum = Some(snapshot.quorum.clone());
            }
            self.previous = self.certified.replace(snapshot).map(|previous| previous.manifest);
        }
    }

    pub fn queue(&mut self, job: SnapshotJob) {
        (self.due, self.is_missed) = (Some(job), false);
    }

    pub fn note_missed(&mut self) {
        self.is_missed = true;
    }

    pub fn is_missed(&self) -> bool {
        self.is_missed
    }

    pub fn is_being_written(&self) -> bool {
        self.due.is_some() || self.writing.is_some()
    }

    /// The job to run now. One runs at a time.
    pub fn next_job(&mut self) -> Option<SnapshotJob> {
        let job = self.due.take_if(|_| self.writing.is_none() && self.divergence.is_none())?;
        self.writing = Some(job.header.draft.height);
        Some(job)
    }

    /// Takes a job's result, and returns whether it is now the newest snapshot.
    pub fn finish_job(&mut self, manifest: &Arc<Manifest>) -> bool {
        self.writing = None;
        let sound = !std::mem::take(&mut self.writing_is_stale) && !self.has_diverged();
        let newest = sound && manifest.header.draft.height > self.written_height();
        if newest {
            self.written = Some(manifest.clone());
        }
        newest
    }

    /// The state is now that of this snapshot.
    pub fn on_restored(&mut self, manifest: &Arc<Manifest>) {
        if self.divergence.take().is_some() {
            self.reinstalled = manifest.header.draft.height;
        }
        (self.written, self.due, self.writing_is_stale) = (Some(manifest.clone()), None, self.writing.is_some());
        self.is_missed = false;
    }

    /// The pieces that this disk should have.
    pub fn own_pieces(&self) -> impl Iterator<Item = &Hash> {
        let written = self.written.as_ref().filter(|_| !self.has_diverged());
        written.into_iter().chain(self.certified.iter().map(|own| &own.manifest)).flat_map(|own| &own.pieces)
    }

    /// Whether the state may still read from a piece, or a start would.
    pub fn relies_on(&self, piece: &Hash) -> bool {
        self.written.iter().chain(self.certified.iter().map(|own| &own.manifest)).any(|own| own.pieces.contains(piece))
    }

    /// The pieces that must stay. While a snapshot is being written, that isn't known.
    pub fn pieces_to_keep(&self) -> Option<BTreeSet<Hash>> {
        let certified = self.certified.iter().chain(self.downloading()).map(|snapshot| &snapshot.manifest);
        let manifests = certified.chain(&self.written).chain(&self.previous);
        (self.writing.is_none() && !self.lists_may_be_lost && self.written_height() > self.inherited)
            .then(|| manifests.flat_map(|manifest| &manifest.pieces).copied().collect())
    }

    pub fn downloading(&self) -> Option<&Certified> {
        self.download.as_ref().map(|download| &download.snapshot)
    }

    /// Whether blocks would be of no use now. A replica that repairs its own snapshot may yet be offered a newer one.
    pub fn holds_up_blocks(&self) -> bool {
        self.has_diverged() || self.download.as_ref().is_some_and(|download| download.stalls_at.is_some())
    }

    pub fn begin_download(&mut self, snapshot: Certified, now: Duration) {
        let is_own = snapshot.height() == self.certified_height() && !self.has_diverged();
        self.download = Some(Download { snapshot, stalls_at: (!is_own).then_some(now + DOWNLOAD_STALL) });
    }

    pub fn note_progress(&mut self, now: Duration) {
        let stalls_at = self.download.as_mut().and_then(|download| download.stalls_at.as_mut());
        stalls_at.into_iter().for_each(|at| *at = now + DOWNLOAD_STALL);
    }

    pub fn has_stalled(&self, now: Duration) -> bool {
        self.download.as_ref().and_then(|download| download.stalls_at).is_some_and(|at| now >= at)
    }

    pub fn end_download(&mut self) -> Option<Certified> {
        self.download.take().map(|download| download.snapshot)
    }

    pub fn has_diverged(&self) -> bool {
        self.divergence.is_some()
    }

    /// The state is known to be wrong, and a snapshot of this height or more will be right.
    pub fn diverge(&mut self, least: Height) {
        let least = least.max(self.certified_height()).max(self.reinstalled + 1);
        self.divergence = Some(Divergence { least, asked: None, ask_at: Duration::ZERO });
    }

    pub fn ends_divergence(&self, height: Height) -> bool {
        self.divergence.as_ref().is_some_and(|divergence| height >= divergence.least)
    }

    /// Whether the state is wrong, and no snapshot is known that would replace it.
    pub fn awaits_new_one(&self) -> bool {
        self.has_diverged() && !self.ends_divergence(self.newest_quorum().map_or(0, |quorum| quorum.statement.height))
    }

    pub fn needs_offer(&self, now: Duration) -> bool {
        self.download.is_none() && self.divergence.as_ref().is_some_and(|divergence| now >= divergence.ask_at)
    }

    pub fn note_offer_asked(&mut self, peer: Identity, now: Duration) {
        self.divergence.iter_mut().for_each(|own| (own.asked, own.ask_at) = (Some(peer), now + OFFER_TIMEOUT));
    }

    /// Whether a follower should ask now. It waits ever longer, since validators may never certify that snapshot.
    pub fn take_plea(&mut self, now: Duration) -> bool {
        if self.plea.height < self.certified_height() {
            self.plea = Plea { height: self.certified_height(), next: Some((now + OFFER_TIMEOUT, OFFER_TIMEOUT)) };
        }
        let due = self.plea.next.as_mut().filter(|(at, _)| now >= *at);
        due.map(|next| *next = (now + next.1, next.1 * 2)).is_some()
    }

    pub fn lacks_endorsement(&self, height: Height) -> bool {
        self.plea.height == height && self.plea.next.is_some()
    }

    pub fn note_endorsement(&mut self) {
        self.plea.next = None;
    }

    /// Whether this is the offer that was asked for. It counts only once.
    pub fn take_offer(&mut self, from: &Identity) -> bool {
        self.divergence.as_mut().and_then(|divergence| divergence.asked.take_if(|asked| asked == from)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Forest, quorum};

    /// A snapshot whose one piece is named after `content`.
    fn snapshot(height: Height, content: u8) -> Certified {
        let forest = Forest::new();
        let mut header = forest.node(forest.root()).block.header.clone();
        header.draft.height = height;
        let manifest = Arc::new(Manifest { header, pieces: vec![Hash([content; 32])] });
        Certified { quorum: quorum(manifest.statement(), 0..4), manifest }
    }

    #[test]
    fn a_snapshot_that_is_written_after_later_ones_are_certified_still_meets_its_quorum() {
        let mut snapshots = Snapshots { writing: Some(10), ..Snapshots::default() };
        [10, 20, 30].into_iter().for_each(|height| snapshots.note_quorum(snapshot(height, 1).quorum));
        assert!(snapshots.finish_job(&snapshot(10, 1).manifest));
        assert_eq!(snapshots.to_compare().map(|found| found.height()), Some(10));
    }

    #[test]
    fn pieces_from_before_a_start_stay_until_a_higher_snapshot_is_written() {
        let mut snapshots = Snapshots::new(20, false);
        snapshots.on_restored(&snapshot(10, 1).manifest);
        assert!(snapshots.finish_job(&snapshot(20, 2).manifest) && snapshots.pieces_to_keep().is_none());
        assert!(snapshots.finish_job(&snapshot(30, 3).manifest));
        assert_eq!(snapshots.pieces_to_keep(), Some([Hash([3; 32])].into()));
    }

    #[test]
    fn after_damage_to_the_log_every_piece_stays_until_the_replica_has_caught_up() {
        let mut snapshots = Snapshots::new(0, true);
        snapshots.on_restored(&snapshot(10, 1).manifest);
        assert!(snapshots.finish_job(&snapshot(20, 2).manifest) && snapshots.pieces_to_keep().is_none());
        snapshots.on_caught_up();
        assert_eq!(snapshots.pieces_to_keep(), Some([Hash([2; 32])].into()));
    }

    #[test]
    fn a_wrong_state_is_never_signed_and_one_snapshot_is_tried_only_once() {
        let (mut snapshots, right) = (Snapshots::new(0, false), snapshot(10, 1));
        snapshots.diverge(10);
        assert!(!snapshots.finish_job(&snapshot(20, 9).manifest));
        assert!(!snapshots.ends_divergence(9) && snapshots.ends_divergence(10));
        snapshots.on_restored(&right.manifest);
        snapshots.set_certified(right);
        assert!(!snapshots.has_diverged());
        snapshots.diverge(0);
        assert!(!snapshots.ends_divergence(10) && snapshots.ends_divergence(11));
    }
}
