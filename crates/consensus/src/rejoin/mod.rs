//! When a validator may vote again, after a start or after it has found its log to be old.
//!
//! It can't know that its disk is its latest. So it asks each ledger to decide a block with a new nonce, without its
//! help. All of its earlier votes are for blocks that don't extend that one, and none of those can win a later ballot.
//! If its log is lost it then sits out a window of heights, so that it never signs twice at one height; an intact log
//! prevents that by itself. `models/rejoining.py` checks this. Only when the ledger can't move
//! without it does it trust its log, and then only if its peers, the *witnesses*, show no vote that the log lacks.

mod last_votes;
mod rollback;
mod standings;
mod steps;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{Block, Entry, Hash, Height, Identity, LedgerId, SetId, ValidatorSet};

pub use self::last_votes::decode_last_votes;
pub(crate) use self::rollback::{Claim, has_unlogged_vote};
pub(crate) use self::standings::{Finding, Log, Standings};
pub(crate) use self::steps::{Step, has_started, marker_to_offer, next_step};
use crate::context::Context;
use crate::durations::{REJOIN_PATIENCE, WITNESS_QUERY_INTERVAL, WITNESS_WAIT};
use crate::outbox::Outbox;
use crate::safety::chain::Chain;
use crate::safety::voter::Voter;
use crate::{Output, SideStatus, Standing};

/// What the members of one set have said. It says nothing about a later set.
#[derive(Default)]
struct Hearing {
    asked_at: Option<Duration>,
    standings: BTreeMap<Identity, Standing>,
}

pub(crate) struct Rejoin {
    pub standings: Standings,
    nonce: Hash,
    /// When the first turn began. Replaying the log may have taken long.
    since: Option<Duration>,
    query_at: Duration,
    /// It has just heard that a quorum votes without it, which its marker has waited for.
    pub is_marker_due: bool,
    hearings: BTreeMap<SetId, Hearing>,
    /// The markers that this replica has asked for.
    markers: BTreeMap<LedgerId, Hash>,
    /// The height at which each ledger has decided its nonce.
    marked_at: BTreeMap<LedgerId, Height>,
    /// The ledgers that have decided it again since.
    marked_twice: BTreeSet<LedgerId>,
    /// Ledgers for which it votes on the strength of its log. What they decided last may live only in locks.
    trusted: BTreeSet<LedgerId>,
    /// What it had decided before it started over. It answers from nothing older.
    reached: BTreeMap<LedgerId, Height>,
    /// It runs only to look at the chains, and must add nothing to them.
    pub stays_out: bool,
}

impl Rejoin {
    pub fn new(nonce: Hash, standings: Standings) -> Rejoin {
        let (hearings, markers, marked_at, marked_twice, trusted, reached) = Default::default();
        Rejoin {
            standings,
            nonce,
            since: None,
            query_at: Duration::ZERO,
            is_marker_due: false,
            hearings,
            markers,
            marked_at,
            marked_twice,
            trusted,
            reached,
            stays_out: false,
        }
    }

    /// See [`Standings::on_birth`].
    pub fn on_birth(&mut self, cx: &Context, first: SetId, standing: Standing) -> Option<Finding> {
        // One that has started over may be an old image of a run that went on to vote.
        let standing =
            if standing == Standing::Ready && !self.reached.is_empty() { Standing::Starting } else { standing };
        self.standings.on_birth(cx, first, standing)
    }

    pub fn standing(&self, ledger: LedgerId) -> Standing {
        self.standings.of(ledger)
    }

    pub fn is_ready(&self, ledger: LedgerId) -> bool {
        self.standing(ledger) == Standing::Ready
    }

    /// Begins again, with a nonce that no block has. Returns the markers that are no longer of use.
    ///
    /// A resumed virtual machine has the memory of one that ran on, so the new nonce depends on the clocks.
    pub fn start_over(&mut self, cx: &Context, outbox: &mut Outbox, chain: &Chain) -> Vec<Hash> {
        let nonce = Hash::of("chimera/1/rejoin", &(self.nonce, cx.now.monotonic.as_nanos(), cx.now.wall_ms));
        self.standings.suspend();
        let new = Rejoin { stays_out: self.stays_out, ..Rejoin::new(nonce, std::mem::take(&mut self.standings)) };
        let old = std::mem::replace(self, new);
        let highest = |(ledger, height): (_, Height)| (ledger, height.max(old.reached(ledger)));
        self.reached = chain.decided_heights().map(highest).collect();
        outbox.emit(Output::Changed);
        old.markers.into_values().collect()
    }

    fn reached(&self, ledger: LedgerId) -> Height {
        self.reached.get(&ledger).copied().unwrap_or(0)
    }

    fn is_trusted(&self, ledger: LedgerId) -> bool {
        self.trusted.contains(&ledger)
    }

    /// Whether it is time to ask again.
    pub fn is_query_due(&mut self, now: Duration) -> bool {
        self.since.get_or_insert(now);
        let due = now >= self.query_at;
        if due {
            self.query_at = now + WITNESS_QUERY_INTERVAL;
        }
        due
    }

    /// Whether witnesses still have time to answer.
    fn is_early(&self, now: Duration) -> bool {
        self.since.is_none_or(|since| now < since + WITNESS_WAIT)
    }

    fn marker(&self, ledger: LedgerId) -> Entry {
        Entry::Marker { ledger, nonce: self.nonce, rejoin: self.standing(ledger) == Standing::Lost }
    }

    /// A new marker that only makes the chain grow.
    pub fn filler(&self, cx: &Context, ledger: LedgerId) -> Entry {
        let nonce = Hash::of("chimera/3/filler", &(self.nonce, cx.now.monotonic.as_nanos()));
        Entry::Marker { ledger, nonce, rejoin: true }
    }

    pub fn note_offered(&mut self, ledger: LedgerId, marker: Hash) {
        self.markers.insert(ledger, marker);
    }

    pub fn on_decided(&mut self, ledger: LedgerId, block: &Block) {
        let is_own = |entry: &_| matches!(*entry, Entry::Marker { ledger: of, nonce, .. } if (of, nonce) == (ledger, self.nonce));
        if !self.is_ready(ledger) && block.entries.iter().any(is_own) {
            self.marked_twice.extend(self.marked_at.contains_key(&ledger).then_some(ledger));
            self.marked_at.entry(ledger).or_insert(block.header.draft.height);
        }
    }

    /// The height from which it may vote.
    fn resume_at(&self, cx: &Context, ledger: LedgerId) -> Option<Height> {
        let window = cx.config.timing.window * Height::from(self.standing(ledger) == Standing::Lost);
        self.marked_at.get(&ledger).map(|height| height + window)
    }

    /// Returns whether it has heard a witness.
    pub fn on_status(&mut self, cx: &Context, from: Identity, sides: &[SideStatus]) -> bool {
        let mut is_witness = false;
        for side in sides {
            let starting = self.standing(side.set.ledger) == Standing::Starting;
            if starting && side.set == cx.sets().latest(side.set.ledger).id {
                let set = cx.sets().latest(side.set.ledger);
                let could = self.can_do_without(set, cx.me);
                self.on_witness(side.set, from, side.standing);
                self.is_marker_due |= !could && self.can_do_without(set, cx.me);
                is_witness = true;
            }
        }
        is_witness
    }

    fn on_witness(&mut self, set: SetId, witness: Identity, standing: Standing) {
        self.hearings.entry(set).or_default().standings.insert(witness, standing);
    }

    /// The members to ask for their status. A lost log needs no witnesses.
    pub fn ask(&mut self, set: &ValidatorSet, now: Duration) -> Vec<Identity> {
        if self.standing(set.id.ledger) != Standing::Starting {
            return Vec::new();
        }
        let hearing = self.hearings.entry(set.id).or_default();
        hearing.asked_at.get_or_insert(now);
        let members = set.validators.iter().map(|validator| validator.card.identity);
        members.filter(|member| !hearing.standings.contains_key(member)).collect()
    }

    /// The weight of the members but `me` whose standing `counts`. That of an unheard one is `None`.
    fn weight(&self, set: &ValidatorSet, me: Identity, counts: impl Fn(Option<Standing>) -> bool) -> u64 {
        let standing = |member: &Identity| self.hearings.get(&set.id)?.standings.get(member).copied();
        let others = set.validators.iter().filter(|validator| validator.card.identity != me);
        others.filter(|other| counts(standing(&other.card.identity))).map(|other| u64::from(other.weight)).sum()
    }

    /// Whether `me` has an intact log, and so many are starting that the ledger has no quorum without some of them.
    pub fn is_needed(&self, set: &ValidatorSet, me: Identity) -> bool {
        self.standing(set.id.ledger) == Standing::Starting
            && self.weight(set, me, |standing| standing.is_none_or(|s| s == Standing::Ready)) < quorum_of(set)
    }

    /// Whether a quorum of the others has said that it votes.
    pub fn can_do_without(&self, set: &ValidatorSet, me: Identity) -> bool {
        self.weight(set, me, |standing| standing == Some(Standing::Ready)) >= quorum_of(set)
    }

    /// Whether the witnesses have had their say, and the ledger needs `me` or has stood still since `progressed_at`.
    fn may_trust_log(&self, set: &ValidatorSet, me: Identity, progressed_at: Duration, now: Duration) -> bool {
        let intact = self.weight(set, me, |standing| standing.is_some_and(|standing| standing != Standing::Lost));
        let heard = u64::from(set.weight_of(&me)) + intact >= quorum_of(set);
        let asked_at = self.hearings.get(&set.id).and_then(|hearing| hearing.asked_at);
        let waited = asked_at.is_some_and(|at| now >= at + WITNESS_WAIT);
        let stalled = self.since.is_some_and(|since| now >= since.max(progressed_at) + REJOIN_PATIENCE);
        heard
            && (waited || self.weight(set, me, |standing| standing.is_none()) == 0)
            && (self.is_needed(set, me) || stalled)
    }

    /// It votes for a ledger again. Returns its marker, if one is still on offer.
    pub fn finish(&mut self, cx: &Context, voter: &Voter, ledger: LedgerId, trusted: bool) -> Option<Hash> {
        self.standings.restore(cx, voter, ledger, Standing::Ready);
        self.trusted.extend(trusted.then_some(ledger));
        self.hearings.retain(|set, _| set.ledger != ledger);
        self.markers.remove(&ledger)
    }
}

fn quorum_of(set: &ValidatorSet) -> u64 {
    chimera_types::trust::quorum(set.validators.iter().map(|validator| u64::from(validator.weight)).sum())
}

#[cfg(test)]
mod tests {
    use chimera_types::{Card, Secret, Validator};

    use super::*;
    use crate::testing::{Forest, context};

    fn starting() -> Rejoin {
        Rejoin::new(Hash::ZERO, Standings::all(&[0], Standing::Starting))
    }

    fn four() -> (ValidatorSet, Vec<Identity>) {
        let card = |seed| Card::new(format!("v{seed}"), "r".into(), "v:0".into(), &Secret::from_seed([seed; 32]));
        let validators: Vec<_> = (0..4).map(|seed| Validator { card: card(seed), weight: 1 }).collect();
        let members = validators.iter().map(|validator| validator.card.identity).collect();
        (ValidatorSet { id: SetId { ledger: 0, epoch: 0 }, validators, min_margin: 1, require_overlap: false }, members)
    }

    #[test]
    fn a_log_is_trusted_once_every_member_is_heard_or_has_had_its_time() {
        let ((set, members), mut rejoin, zero) = (four(), starting(), Duration::ZERO);
        assert!(rejoin.is_query_due(zero) && rejoin.ask(&set, zero).len() == 4);
        rejoin.on_witness(set.id, members[1], Standing::Starting);
        assert!(!rejoin.may_trust_log(&set, members[0], zero, 10 * WITNESS_WAIT), "two are no quorum");
        rejoin.on_witness(set.id, members[2], Standing::Starting);
        assert!(!rejoin.may_trust_log(&set, members[0], zero, REJOIN_PATIENCE));
        assert!(rejoin.may_trust_log(&set, members[0], zero, WITNESS_WAIT));
        rejoin.on_witness(set.id, members[3], Standing::Lost);
        assert!(rejoin.may_trust_log(&set, members[0], zero, zero));
    }

    #[test]
    fn a_side_that_begins_after_a_start_over_is_neither_lost_nor_ready() {
        let (cx, mut rejoin) = (context(0), starting());
        rejoin.standings.await_birth(0);
        rejoin.start_over(&cx, &mut Outbox::default(), &Chain::new(Forest::new().tree));
        assert!(rejoin.standings.lost_ledgers().is_empty());
        assert_eq!(rejoin.on_birth(&cx, SetId { ledger: 0, epoch: 0 }, Standing::Ready), Some(Finding::Nothing));
        assert_eq!(rejoin.standing(0), Standing::Starting);
    }

    #[test]
    fn two_runs_of_one_memory_image_start_over_with_different_markers() {
        let marker = |wall_ms| {
            let (mut cx, mut rejoin) = (context(0), starting());
            cx.now.wall_ms = wall_ms;
            rejoin.start_over(&cx, &mut Outbox::default(), &Chain::new(Forest::new().tree));
            rejoin.marker(0)
        };
        assert!(marker(1) != marker(2) && marker(1) != starting().marker(0));
    }
}
