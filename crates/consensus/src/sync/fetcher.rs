//! Asks for missing blocks, one question at a time. It stays with a peer while its answers help, but only for a turn.
//!
//! No test of an answer can show that another peer wouldn't do better: a faulty one may give as little as passes, or serve
//! an endless chain that its ledger has signed. Turns grow with the time spent, so that one of them suffices in the end.

use std::collections::BTreeSet;
use std::time::Duration;

use chimera_types::{Hash, Height, Identity};

use super::sources::{Sources, recent_speaker};
use super::{FETCH_BLOCKS_MAX, Inquiry, inquiry};
use crate::Message;
use crate::context::Context;
use crate::durations::{
    FEED_PATIENCE, FETCH_GRACE, FETCH_RETRY_DELAY, FETCH_TIMEOUT, MARGIN_MIN, OWN_STALL_MAX, SOURCE_TURN,
};
use crate::outbox::Outbox;
use crate::peers::FailureDetector;

const FEED_LAG_MAX: Height = 16;
/// In place of a height, it asks for a block and its nearest ancestors, even if a snapshot stands for them.
pub(crate) const BY_HASH: Height = Height::MAX;

#[derive(Default)]
pub(crate) struct Fetcher {
    sources: Sources,
    /// A validator that has shown that it knows more.
    hint: Option<Identity>,
    /// A voter that may be the only one with the block.
    holder: Option<Identity>,
    asked: Option<Identity>,
    /// From when that peer's silence is a reason to ask another. It is none if the peer was silent already, and was asked
    /// for want of a better one, or while earlier answers may be filling the link.
    silence_counts_from: Option<Duration>,
    /// That peer is sending its answer in slices.
    is_sliced: bool,
    /// How long a slice may take for its size. Short answers come between the attempts, and say nothing of that.
    slice_transfer: Duration,
    /// The questions since nothing was last missing, and when the first was put.
    inquiry: Inquiry,
    began_at: Option<Duration>,
    /// The peer whose last answer helped, and when its turn ends.
    helper: Option<Identity>,
    turn_ends_at: Duration,
    /// Settled blocks up to here have been fetched, though not all executed.
    cursor: Height,
    /// Another peer than the one that is asked has sent those, and may have made them up.
    is_cursor_inherited: bool,
    next_at: Option<Duration>,
    /// The block whose ancestry is being fetched.
    target: Option<Hash>,
    /// The newest proposal that could be executed, and when.
    fed: Option<(Height, Duration)>,
    /// The highest that this has been since blocks began to be missing, and since when.
    highest_fed: Option<(Height, Duration)>,
    /// An answer didn't help, so what is missing may fork below the blocks that were executed.
    from_root: bool,
    /// It lacks a block that correct validators have decided, so some peer is sure to have an answer.
    is_behind: bool,
    /// A snapshot was offered in place of blocks, and couldn't be trusted.
    has_refused_offer: bool,
    /// The last question was put [`BY_HASH`].
    is_by_hash: bool,
    /// The feeders that have been asked since nothing was last missing.
    tried: Vec<Identity>,
    turn: u64,
    is_hurried: bool,
}

/// The block to go for next.
pub(crate) struct Aim {
    pub block: Hash,
    /// Whether to go by way of its sync anchors. Nobody may have their ancestors any more.
    pub by_anchors: bool,
}

/// What to ask for.
pub(crate) struct Question {
    pub target: Hash,
    /// The target is a hole in this replica's log, or lies below one.
    pub mends_log: bool,
    /// The target's highest ancestor that isn't here.
    pub missing: Option<Hash>,
    /// The height up to which every chain is executed, if that is below all that is wanted.
    pub executed: Option<Height>,
    /// What every ledger has decided.
    pub decided: Height,
    pub root: Height,
    /// Those whom the proposals on top of it came through, nearest first, if only a few blocks are missing.
    pub feeders: Vec<Identity>,
}

/// What came of an answer.
pub(crate) struct Answer {
    /// If its blocks reach down to the tree: the height up to which they are settled.
    pub grounded: Option<Height>,
    /// More is decided, or a block that was missing is here.
    pub progressed: bool,
    pub decided: Height,
}

impl Fetcher {
    /// A follower has no blocks to give, and new ones cost their account nothing.
    pub fn hint(&mut self, cx: &Context, peer: Identity) {
        let is_nearer = |old: Identity| self.is_hurried && cx.round_trip_to(&old) < cx.round_trip_to(&peer);
        if cx.members.is_validator(&peer) && !self.hint.is_some_and(is_nearer) {
            self.hint = Some(peer);
        }
    }

    /// Unlike a hint, it is asked next even if others are nearer.
    pub fn ask_holder(&mut self, voter: Identity) {
        self.holder = Some(voter);
    }

    /// A new follower's first booking waits, so it starts from whoever answers first. One that starts afresh isn't new.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub fn on_fed(&mut self, height: Height, now: Duration) {
        self.fed = Some((height, now));
    }

    pub fn give_up_on(&mut self, peer: &Identity) {
        if self.asked == Some(*peer) {
            self.next_at = Some(Duration::ZERO);
        }
    }

    pub fn forget(&mut self, peer: &Identity) {
        self.sources.acquit(peer);
    }

    pub fn pass_over(&mut self, peer: Identity) {
        self.sources.pass_over(peer);
    }

    pub fn next_peer(&mut self, cx: &Context, detector: &FailureDetector) -> Identity {
        self.sources.next(cx, detector, |_| false)
    }

    /// A peer has no blocks up to `height`, and this replica has executed those already.
    pub fn skip_to(&mut self, peer: Identity, height: Height, now: Duration) {
        if height > self.cursor {
            (self.asked, self.helper, self.cursor, self.next_at) = (None, Some(peer), height, Some(now));
        }
    }

    pub fn note_refused_offer(&mut self) {
        self.has_refused_offer = true;
    }

    pub fn finish(&mut self) {
        self.is_hurried &= !self.is_fetching();
        (self.has_refused_offer, self.is_by_hash) = (false, false);
        (self.asked, self.helper, self.cursor, self.next_at, self.from_root) = (None, None, 0, None, false);
        self.tried.clear();
        (self.inquiry, self.slice_transfer, self.began_at, self.highest_fed) = Default::default();
    }

    pub fn is_fetching(&self) -> bool {
        self.next_at.is_some()
    }

    pub fn was_asked(&self, peer: &Identity) -> bool {
        self.asked == Some(*peer)
    }

    /// Whether a peer that sends blocks has been asked, now or earlier. Each question counts once.
    pub fn take_answer(&mut self, peer: &Identity, is_empty: bool, now: Duration) -> bool {
        // That peer is behind too, and its promptness says nothing of the link.
        if is_empty && self.is_behind {
            return self.take_question(peer);
        }
        let before = self.next_at;
        let was_owed = self.inquiry.on_answer(peer, now, self.next_at.as_mut());
        if self.next_at > before {
            self.silence_counts_from = self.silence_counts_from.map(|from| from.max(now + self.inquiry.transfer()));
        }
        was_owed
    }

    /// The same for one that sends something else in their place. Nothing large is then under way that the next question
    /// would have to wait for.
    pub fn take_question(&mut self, peer: &Identity) -> bool {
        let was_owed = self.inquiry.close(peer);
        if was_owed && self.was_asked(peer) {
            self.next_at = self.next_at.map(|at| at.saturating_sub(self.inquiry.transfer()));
        }
        was_owed
    }

    /// Gives a peer time for the next slice of its answer.
    pub fn stay_with(&mut self, cx: &Context, detector: &FailureDetector, peer: Identity) {
        let transferred_at = cx.now.monotonic + self.slice_transfer;
        (self.asked, self.is_sliced, self.silence_counts_from) = (Some(peer), true, Some(transferred_at));
        self.next_at = Some(transferred_at + answer_timeout(cx, detector));
        self.inquiry.go_on_with(peer, cx.now.monotonic);
    }

    pub fn awaits_slice(&self, peer: &Identity) -> bool {
        self.is_sliced && self.was_asked(peer)
    }

    /// Whether it is time to ask for these blocks.
    pub fn is_due(&mut self, cx: &Context, detector: &FailureDetector, wanted: &[(Height, Hash)]) -> bool {
        let now = cx.now.monotonic;
        let silence_counts = self.silence_counts_from.is_some_and(|from| now >= from);
        if let Some(peer) = self.asked.filter(|peer| silence_counts && detector.is_silent(cx, peer)) {
            self.give_up_on(&peer);
        }
        self.next_at.iter_mut().for_each(|next_at| self.inquiry.prolong(detector, now, next_at));
        let awaits_feed = self.awaits_feed(cx, detector, wanted);
        now >= *self.next_at.get_or_insert(now + FETCH_GRACE + detector.ambient_delay()) && !awaits_feed
    }

    /// Whether proposals will probably bring these blocks. A faulty leader can keep promising or repeating some, so a
    /// feed that gets no higher is waited for only as long as an answer would be.
    fn awaits_feed(&mut self, cx: &Context, detector: &FailureDetector, wanted: &[(Height, Hash)]) -> bool {
        let (Some((fed, at)), now) = (self.fed, cx.now.monotonic) else { return false };
        // A new follower lacks older blocks than any that are sent again.
        if cx.mine().is_empty() && fed == 0 {
            return false;
        }
        self.highest_fed.take_if(|(highest, _)| fed > *highest);
        let (_, since) = *self.highest_fed.get_or_insert((fed, now));
        let lag = if detector.expects_queues(cx) { crate::WINDOW / 2 } else { FEED_LAG_MAX };
        now < (at + FEED_PATIENCE).min(since + answer_timeout(cx, detector))
            && wanted.iter().all(|(height, _)| (fed + 1..=fed + lag).contains(height))
    }

    /// Keeps to one block while that gets anywhere. Otherwise it draws one, often some ledger's highest decision, so
    /// that neither a block that nobody has nor a ledger that certifies many such can hold up the rest.
    ///
    /// Half of the draws go to the `holes` in its own log, the lower the more. When every log has holes, a peer can serve
    /// only those below its own.
    ///
    /// The draws differ at each start. A follower that starts afresh would otherwise go the same way again, to validators
    /// who leave out its parts.
    pub fn aim(
        &mut self,
        cx: &Context,
        wanted: &[(Height, Hash)],
        decisions: &[Option<Hash>],
        holes: &BTreeSet<Hash>,
    ) -> Aim {
        if let Some(peer) = self.asked {
            self.pass_over(peer);
            (self.helper, self.hint, self.cursor) = (None, None, 0);
            if self.is_sliced {
                self.slice_transfer = inquiry::longer(self.slice_transfer);
            }
        } else if let Some(peer) = self.helper.take_if(|_| cx.now.monotonic >= self.turn_ends_at) {
            self.pass_over(peer);
            self.hint = None;
        }
        self.turn += 1;
        let is_wanted = |block: &Hash| wanted.iter().any(|(_, hash)| hash == block);
        let lacks = |(_, decision): (_, &Option<Hash>)| decision.as_ref().is_some_and(is_wanted);
        let mut sides = cx.ledgers().iter().zip(decisions);
        self.is_behind = sides.clone().all(lacks) || sides.any(|side| cx.mine().contains(side.0) && lacks(side));
        let target = if self.is_hurried { decisions[0] } else { self.target };
        if let Some(block) = target.filter(|target| self.helper.is_some() && is_wanted(target)) {
            return Aim { block, by_anchors: false };
        }
        let [side, any, kind, detour, mends, rung, ..] =
            Hash::of("chimera/1/fetch", &(cx.config.nonce, self.turn)).0.map(usize::from);
        let decided = decisions[side % decisions.len()].filter(|block| kind % 4 > 0 && is_wanted(block));
        let mut own = wanted.iter().map(|(_, hash)| *hash).filter(|hash| mends % 2 == 0 && holes.contains(hash));
        let block = own
            .nth(rung.trailing_ones() as usize)
            .or(decided)
            .unwrap_or(wanted[wanted.len() - 1 - any % wanted.len()].1);
        Aim { block, by_anchors: self.helper.is_some() || detour % 4 > 0 }
    }

    pub fn ask(
        &mut self,
        cx: &Context,
        outbox: &mut Outbox,
        detector: &mut FailureDetector,
        question: Question,
        is_absent: impl Fn(&Identity) -> bool,
    ) {
        let is_heard = |peer| detector.heard_within(cx, &peer, FETCH_TIMEOUT) || detector.is_arriving(&peer);
        let unanswered = !self.asked.is_none_or(is_heard);
        // A validator that is retired or behind leaves out the parts for keys that were admitted later, and the follower
        // must then start afresh. So whoever answers first mustn't be the one that it starts from each time.
        let draws = cx.mirrors && question.root == 0 && !self.is_hurried;
        let hint = self.hint.take().filter(|peer| !draws && self.sources.is_worth_asking(cx, peer));
        let speaker = unanswered.then(|| recent_speaker(cx, detector, self.turn)).flatten();
        // A relay may lack the same blocks. The aggregator is as near, and the leader has them for certain.
        let is_untried =
            |peer: &&Identity| **peer != cx.me && !self.tried.contains(peer) && !detector.is_suspected(cx, peer);
        let feeder = question.feeders.iter().find(is_untried).copied().filter(|_| !draws);
        let hint = hint.filter(|hint| feeder.is_none_or(|feeder| cx.round_trip_to(hint) <= cx.round_trip_to(&feeder)));
        let peer = self.holder.take().filter(|holder| *holder != cx.me).or(self.helper).or(hint).or(feeder).or(speaker);
        let peer = peer.unwrap_or_else(|| self.sources.next(cx, detector, is_absent));
        self.tried.extend(feeder.filter(|&feeder| feeder == peer));
        if self.inquiry.is_answering(detector, &peer) {
            detector.probe(cx, outbox, detector.overdue_at(cx, &peer).is_none().then_some(peer));
            self.next_at = Some(cx.now.monotonic + FETCH_RETRY_DELAY);
            self.helper = None;
            return self.pass_over(peer);
        }
        let executed = question.executed.filter(|_| !self.from_root && question.missing.is_some());
        // Many ask a feeder at once, so it is spared all that is decided. If the fork lies lower, the next peer is asked for that.
        let recent = question.executed.unwrap_or(question.decided).max(question.root);
        let above = self.cursor.max(if feeder == Some(peer) { recent } else { executed.unwrap_or(question.root) });
        // The peers may be too light ever to vouch for their snapshot. But they may lack the blocks too, so this lasts
        // only while it helps.
        let goes_on = self.is_by_hash && self.helper.is_some();
        self.is_by_hash = question.mends_log && (std::mem::take(&mut self.has_refused_offer) || goes_on);
        let (above, now) = (if self.is_by_hash { BY_HASH } else { above }, cx.now.monotonic);
        if self.helper.is_none() {
            let spent = now - *self.began_at.get_or_insert(now);
            self.turn_ends_at = now + (spent / 2).clamp(SOURCE_TURN[0], SOURCE_TURN[1]);
        }
        self.is_cursor_inherited = self.helper.is_none() && self.cursor > 0;
        (self.asked, self.target, self.is_sliced) = (Some(peer), Some(question.target), false);
        self.next_at = Some(self.inquiry.ask(detector, peer, now, answer_timeout(cx, detector)));
        self.silence_counts_from = (!detector.is_silent(cx, &peer)).then(|| now + self.inquiry.transfer());
        // The answer may be large, so a probe shows sooner that none will come.
        detector.probe(cx, outbox, [peer]);
        outbox.send([peer], Message::Fetch { above, block: question.missing });
    }

    pub fn on_answer(&mut self, from: Identity, answer: Answer, now: Duration) {
        // Blocks that don't reach down to the tree are no ground to go on from, however many follow.
        let forks_lower = answer.grounded.is_none() && !std::mem::replace(&mut self.from_root, true);
        let was_misled = std::mem::take(&mut self.is_cursor_inherited) && answer.grounded <= Some(self.cursor);
        let forks_lower = forks_lower || was_misled;
        let cursor = if forks_lower { 0 } else { answer.grounded.unwrap_or(0).max(self.cursor) };
        let advancing = cursor > self.cursor && cursor <= answer.decided + 2 * FETCH_BLOCKS_MAX as Height;
        if advancing || forks_lower || answer.progressed {
            (self.asked, self.helper, self.cursor, self.next_at) = (None, Some(from), cursor, Some(now));
            self.sources.acquit(&from);
        } else {
            self.from_root = true;
            // Further answers that don't help must not put off asking another peer.
            self.next_at = Some(self.next_at.map_or(now, |at| at.min(now + FETCH_RETRY_DELAY)));
        }
    }
}

/// Whatever holds a leader up, asking another peer costs little.
fn answer_timeout(cx: &Context, detector: &FailureDetector) -> Duration {
    FETCH_TIMEOUT + 2 * (detector.margin(cx).min(2 * OWN_STALL_MAX) - MARGIN_MIN)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{context, peer};

    /// Asks for a block at height 1,000, and returns whom, and above which height.
    fn ask(fetcher: &mut Fetcher, cx: &Context) -> (Identity, Height) {
        let (mut outbox, block) = (Outbox::default(), Hash([1; 32]));
        let target = fetcher.aim(cx, &[(1_000, block)], &[None], &BTreeSet::new()).block;
        let question = Question {
            target,
            mends_log: false,
            missing: Some(block),
            executed: Some(7),
            decided: 6,
            root: 5,
            feeders: Vec::new(),
        };
        fetcher.ask(cx, &mut outbox, &mut FailureDetector::default(), question, |_| false);
        match outbox.take_messages()[..] {
            [(_, Message::Ping { .. }), (peer, Message::Fetch { above, .. })] => (peer, above),
            ref other => panic!("{other:?}"),
        }
    }

    #[test]
    fn the_lowest_of_many_holes_is_drawn_often_and_no_wanted_block_never() {
        let wanted: Vec<_> = (1..=20).map(|height| (Height::from(height), Hash([height; 32]))).collect();
        let (mut fetcher, holes) = (Fetcher::default(), wanted[..19].iter().map(|(_, hash)| *hash).collect());
        let cx = context(0);
        let aims: Vec<_> = (0..2_000).map(|_| fetcher.aim(&cx, &wanted, &[Some(wanted[19].1)], &holes).block).collect();
        let counts: Vec<_> = wanted.iter().map(|(_, hash)| aims.iter().filter(|aim| *aim == hash).count()).collect();
        assert!(counts[0] > 400 && counts[19] > 600 && !counts.contains(&0), "{counts:?}");
    }

    #[test]
    fn an_offer_in_place_of_blocks_ends_the_wait_for_a_long_transfer() {
        let (mut fetcher, mut cx, detector) = (Fetcher::default(), context(0), FailureDetector::default());
        for _ in 0..6 {
            let (slow, _) = ask(&mut fetcher, &cx);
            cx.now.monotonic += 20 * FETCH_TIMEOUT;
            assert!(fetcher.take_answer(&slow, false, cx.now.monotonic));
        }
        let ((prompt, _), wanted) = (ask(&mut fetcher, &cx), [(1_000, Hash([1; 32]))]);
        cx.now.monotonic += 2 * FETCH_TIMEOUT;
        assert!(!fetcher.is_due(&cx, &detector, &wanted));
        assert!(fetcher.take_question(&prompt));
        assert!(fetcher.is_due(&cx, &detector, &wanted));
    }

    #[test]
    fn only_a_feed_that_gets_higher_puts_off_fetching() {
        let first_due = |heights: fn(Height) -> Height| {
            let (mut fetcher, mut cx, detector) = (Fetcher::default(), context(0), FailureDetector::default());
            (0..60).find(|&beat| {
                cx.now.monotonic += FETCH_TIMEOUT / 15;
                fetcher.on_fed(heights(beat), cx.now.monotonic);
                fetcher.is_due(&cx, &detector, &[(16, Hash([1; 32]))])
            })
        };
        assert_eq!(first_due(|beat| beat / 5), None);
        assert_eq!(first_due(|_| 9), Some(15));
        assert_eq!(first_due(|beat| 9 - beat % 2), Some(15));
    }

    #[test]
    fn after_the_relay_it_asks_the_aggregator_and_then_the_leader() {
        let (cx, mut fetcher, block) = (context(0), Fetcher::default(), Hash([1; 32]));
        fetcher.hint(&cx, peer(5));
        for expected in [5, 2, 1] {
            let target = fetcher.aim(&cx, &[(9, block)], &[None], &BTreeSet::new()).block;
            let feeders = vec![peer(2), peer(1)];
            let question = Question {
                target,
                mends_log: false,
                missing: Some(block),
                executed: Some(7),
                decided: 6,
                root: 5,
                feeders,
            };
            fetcher.ask(&cx, &mut Outbox::default(), &mut FailureDetector::default(), question, |_| false);
            assert!(fetcher.was_asked(&peer(expected)));
        }
    }

    #[test]
    fn a_blocks_holder_is_asked_first_and_once_whatever_hints_follow() {
        let (cx, mut fetcher) = (context(0), Fetcher::default());
        fetcher.ask_holder(peer(5));
        fetcher.hint(&cx, peer(2));
        assert_eq!(ask(&mut fetcher, &cx).0, peer(5));
        assert_ne!(ask(&mut fetcher, &cx).0, peer(5));
    }

    #[test]
    fn asking_a_peer_that_is_silent_already_is_not_repeated_at_once() {
        let (mut fetcher, mut cx, mut detector) = (Fetcher::default(), context(0), FailureDetector::default());
        let (mut outbox, block) = (Outbox::default(), Hash([1; 32]));
        let peers: Vec<_> = cx.members.everyone().members().filter(|peer| *peer != cx.me).collect();
        detector.probe(&cx, &mut outbox, peers.iter().copied());
        cx.now.monotonic = peers.iter().filter_map(|peer| detector.suspected_at(&cx, peer)).max().unwrap();
        let question = Question {
            target: block,
            mends_log: false,
            missing: Some(block),
            executed: None,
            decided: 0,
            root: 0,
            feeders: Vec::new(),
        };
        fetcher.ask(&cx, &mut outbox, &mut detector, question, |_| false);
        assert!(detector.is_silent(&cx, &fetcher.asked.unwrap()));
        assert!(!fetcher.is_due(&cx, &detector, &[(1, block)]));
    }

    #[test]
    fn a_follower_that_keeps_starting_afresh_does_not_keep_to_one_validator() {
        let first_source = |start: u64| {
            let (mut fetcher, mut cx, block) = (Fetcher::default(), context(0), Hash([1; 32]));
            (cx.mirrors, cx.config.nonce) = (true, Hash::of("nonce", &start));
            fetcher.hint(&cx, crate::testing::secret(1).identity());
            let question = Question {
                target: block,
                mends_log: false,
                missing: Some(block),
                executed: None,
                decided: 0,
                root: 0,
                feeders: Vec::new(),
            };
            fetcher.ask(&cx, &mut Outbox::default(), &mut FailureDetector::default(), question, |_| false);
            fetcher.asked
        };
        let sources: BTreeSet<_> = (0..64).map(first_source).collect();
        assert_eq!(sources.len(), context(0).sets().latest(0).validators.len() - 1);
    }

    #[test]
    fn nor_does_it_keep_to_one_ledgers_chain() {
        let wanted = [(9, Hash([1; 32])), (70, Hash([2; 32]))];
        let first_aim = |start: u64| {
            let mut cx = context(0);
            cx.config.nonce = Hash::of("nonce", &start);
            Fetcher::default().aim(&cx, &wanted, &wanted.map(|(_, block)| Some(block)), &BTreeSet::new()).block
        };
        assert_eq!((0..16).map(first_aim).collect::<BTreeSet<_>>().len(), 2);
    }

    #[test]
    fn it_stays_with_a_peer_that_helps_and_starts_from_the_root_with_the_next() {
        let (mut fetcher, cx) = (Fetcher::default(), context(0));
        let (first, above) = ask(&mut fetcher, &cx);
        assert_eq!(above, 7);
        fetcher.on_answer(first, Answer { grounded: Some(200), progressed: true, decided: 190 }, Duration::ZERO);
        assert_eq!(ask(&mut fetcher, &cx), (first, 200));
        // Blocks that nothing decides are no help for long.
        fetcher.on_answer(first, Answer { grounded: Some(900), progressed: false, decided: 190 }, Duration::ZERO);
        let (second, above) = ask(&mut fetcher, &cx);
        assert!(second != first && second != cx.me && above == 5);
    }

    #[test]
    fn a_follower_that_shows_a_quorum_is_not_asked_for_its_blocks() {
        let (mut fetcher, cx) = (Fetcher::default(), context(0));
        [5, 9].into_iter().for_each(|index| fetcher.hint(&cx, peer(index)));
        assert_eq!(ask(&mut fetcher, &cx).0, peer(5));
    }

    #[test]
    fn an_overdue_answer_is_no_reason_to_fetch_executed_blocks_again() {
        let (mut fetcher, cx) = (Fetcher::default(), context(0));
        assert_eq!([(); 2].map(|()| ask(&mut fetcher, &cx).1), [7, 7]);
    }
}
