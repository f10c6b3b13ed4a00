//! The pieces that a replica wants from its peers. A piece proves itself by its hash, so any peer may supply it.
//!
//! Pieces that are late may be crowding a narrow link, and each further question would add to that. So the wait follows
//! how long pieces take, and while live peers are late only one new question is open at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{Hash, Identity};

use super::leeway::Leeway;
use crate::durations::{ARRIVAL_GAP, PIECE_REFUSAL_PAUSE, PIECE_TIMEOUT, TRANSFER_MAX};

const IN_FLIGHT_MAX: usize = 8;

struct Question {
    peer: Identity,
    at: Duration,
    until: Duration,
    is_refused: bool,
}

#[derive(Default)]
pub(crate) struct WantedPieces {
    missing: BTreeSet<Hash>,
    own: usize,
    /// Those of them that are parts of an outline. The others may be of a snapshot that peers have dropped.
    first: BTreeSet<Hash>,
    asked: BTreeMap<Hash, Question>,
    /// Questions that were taken back, and whose answers may yet come.
    overdue: BTreeMap<Hash, Question>,
    /// How much longer than usual a piece may take, and how many fewer are asked for at once.
    transfer: Duration,
    withheld: usize,
    leeway: Leeway,
    /// The last piece took longer than usual.
    was_slow: bool,
    /// Pieces take turns, so that those which nobody has can't hold up the rest.
    last_asked: Option<Hash>,
}

impl WantedPieces {
    /// It takes effect with the next [`WantedPieces::want_only`].
    pub fn want_first(&mut self, parts: BTreeSet<Hash>) {
        self.first = parts;
    }

    /// Wants those that the disk's `own` snapshots lack, and those of a download. Returns those that it gives up.
    pub fn want_only(&mut self, own: BTreeSet<Hash>, downloaded: impl Iterator<Item = Hash>) -> Vec<Hash> {
        self.own = own.len();
        let old = std::mem::replace(&mut self.missing, own);
        self.missing.extend(downloaded.chain(self.first.iter().copied()));
        self.asked.retain(|hash, _| self.missing.contains(hash));
        old.difference(&self.missing).copied().collect()
    }

    /// How many of the disk's own were missing at the last [`WantedPieces::want_only`].
    pub fn own(&self) -> usize {
        self.own
    }

    pub fn is_empty(&self) -> bool {
        self.missing.is_empty()
    }

    pub fn contains(&self, hash: &Hash) -> bool {
        self.missing.contains(hash)
    }

    /// The piece to ask for next, unless enough are on their way.
    pub fn next(&self) -> Option<Hash> {
        if self.asked.len() + self.withheld >= IN_FLIGHT_MAX {
            return None;
        }
        let later = self.missing.range(self.last_asked.unwrap_or(Hash::ZERO)..);
        let later = later.filter(|hash| Some(**hash) != self.last_asked);
        self.first.iter().chain(later).chain(&self.missing).copied().find(|hash| !self.asked.contains_key(hash))
    }

    /// Once every piece has been asked for: the one that has waited longest for another peer than this, which is idle.
    /// On a narrow link a second copy would come no sooner.
    pub fn straggler(&self, idle: &Identity) -> Option<Hash> {
        let others = self.asked.iter().filter(|(_, own)| own.peer != *idle && self.asked.len() == self.missing.len());
        others.min_by_key(|(_, own)| own.until).filter(|_| !self.was_slow).map(|(hash, _)| *hash)
    }

    pub fn note_asked(&mut self, hash: Hash, peer: Identity, now: Duration) {
        self.asked.insert(hash, Question { peer, at: now, until: now + self.wait(), is_refused: false });
        self.last_asked = Some(hash).filter(|hash| !self.first.contains(hash)).or(self.last_asked);
    }

    pub fn was_asked(&self, peer: &Identity) -> bool {
        self.asked.values().any(|question| question.peer == *peer)
    }

    fn wait(&self) -> Duration {
        PIECE_TIMEOUT + self.transfer
    }

    /// How much longer than usual a download may go without a piece.
    pub fn slack(&self) -> Duration {
        2 * self.transfer
    }

    /// Returns whether the piece was wanted.
    pub fn receive(&mut self, hash: &Hash, from: &Identity, now: Duration) -> bool {
        if let Some(question) = self.asked.get(hash).filter(|own| own.peer == *from) {
            self.leeway.on_answer(now - question.at);
        }
        let questions = [self.asked.remove(hash), self.overdue.remove(hash)].into_iter().flatten();
        let times = questions.filter(|own| own.peer == *from).map(|own| (own.at, own.at));
        if let Some((last, first)) = times.reduce(|(last, _), (_, first)| (last, first)) {
            // A peer answers in order, so it has dropped what it was asked before.
            let may_come = |_: &Hash, own: &mut Question| own.peer != *from || own.at >= first || own.is_refused;
            self.asked.retain(may_come);
            self.overdue.retain(may_come);
            self.on_delivery(now - last, now);
        }
        self.first.remove(hash);
        let was_wanted = self.missing.remove(hash);
        if was_wanted && self.missing.is_empty() {
            (self.transfer, self.withheld, self.leeway, self.overdue) = Default::default();
        }
        was_wanted
    }

    /// The other pieces get twice as long as this one `took`. They may be far larger, so the wait falls only slowly.
    fn on_delivery(&mut self, took: Duration, now: Duration) {
        self.transfer = (2 * took).saturating_sub(PIECE_TIMEOUT).clamp(self.transfer * 7 / 8, TRANSFER_MAX);
        (self.withheld, self.was_slow) = (self.withheld.saturating_sub(1), took >= PIECE_TIMEOUT);
        let wait = self.wait();
        for (hash, question) in
            self.overdue.extract_if(.., |hash, own| now < own.at + wait && self.missing.contains(hash))
        {
            self.asked.entry(hash).or_insert(question);
        }
        for own in self.asked.values_mut().filter(|own| !own.is_refused) {
            own.until = (own.at + wait).max(own.until.min(now + ARRIVAL_GAP));
        }
    }

    /// Keeps the questions open whose answers arrive, and returns whether there are any.
    pub fn prolong(&mut self, now: Duration, is_arriving: impl Fn(&Identity) -> bool) -> bool {
        let (mut is_any, mut given_up) = (false, Duration::ZERO);
        for own in self.asked.values_mut().filter(|own| !own.is_refused && is_arriving(&own.peer)) {
            if self.leeway.covers(now - own.at) {
                (own.until, is_any) = (own.until.max(now + ARRIVAL_GAP), true);
            } else if now >= own.until {
                given_up = given_up.max(now - own.at);
            }
        }
        self.leeway.on_repeat(given_up);
        is_any
    }

    /// A peer lacks a piece. It answers in order, so that is the one which it was asked for first.
    pub fn on_refusal(&mut self, from: &Identity, now: Duration) {
        let open = self.asked.values_mut().filter(|own| own.peer == *from && own.until > now + PIECE_REFUSAL_PAUSE);
        if let Some(question) = open.min_by_key(|own| own.until) {
            (question.until, question.is_refused) = (now + PIECE_REFUSAL_PAUSE, true);
            // Otherwise those who withhold a rare piece could make the search for it ever slower.
            (self.transfer, self.withheld) = (self.transfer / 2, self.withheld.saturating_sub(1));
            self.leeway = Leeway::default();
        }
    }

    /// Takes back the questions that were in vain, and returns whom they went to. `has_got` says whether a peer is known
    /// to have got what it was asked at some time.
    pub fn expire(&mut self, now: Duration, has_got: impl Fn(&Identity, Duration) -> bool) -> Vec<Identity> {
        let expired = Vec::from_iter(self.asked.extract_if(.., |_, own| now >= own.until));
        let (peers, wait) = (expired.iter().map(|(_, own)| own.peer).collect(), self.wait());
        let unanswered = Vec::from_iter(expired.into_iter().filter(|(_, own)| !own.is_refused));
        // Those that were asked with a shorter wait have nothing new to show.
        if unanswered.iter().any(|(_, own)| own.until >= own.at + wait && has_got(&own.peer, own.at)) {
            (self.transfer, self.withheld) = ((self.transfer + wait).min(TRANSFER_MAX), IN_FLIGHT_MAX - 1);
        }
        self.overdue.retain(|_, own| now < own.at + IN_FLIGHT_MAX as u32 * TRANSFER_MAX);
        self.overdue.extend(unanswered);
        peers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_delivers_takes_over_the_last_pieces_from_those_that_are_silent() {
        let (mut wanted, [quick, silent]) = (WantedPieces::default(), [1, 2].map(|number| Identity([number; 32])));
        let pieces = [1, 2, 3].map(|number| Hash([number; 32]));
        wanted.want_only(BTreeSet::new(), pieces.into_iter());
        wanted.note_asked(pieces[1], silent, Duration::ZERO);
        assert_eq!(wanted.straggler(&quick), None);
        wanted.note_asked(pieces[0], silent, PIECE_REFUSAL_PAUSE);
        wanted.note_asked(pieces[2], quick, Duration::ZERO);
        for straggler in [Some(pieces[1]), Some(pieces[0]), None] {
            assert_eq!(wanted.straggler(&quick), straggler);
            straggler.into_iter().for_each(|hash| wanted.note_asked(hash, quick, PIECE_TIMEOUT));
        }
    }

    /// As a validator does once the asker has had its share of the thread.
    #[test]
    fn questions_that_a_prompt_peer_has_dropped_cost_one_wait() {
        let (mut wanted, peer, mut now) = (WantedPieces::default(), Identity([1; 32]), Duration::ZERO);
        wanted.want_only(BTreeSet::new(), (0..1_000u32).map(|number| Hash::of("piece", &number)));
        let (mut served, mut deaf_until) = (0, now);
        while !wanted.is_empty() {
            wanted.expire(now, |_, _| true);
            let asked = Vec::from_iter(std::iter::from_fn(|| {
                wanted.next().inspect(|&hash| wanted.note_asked(hash, peer, now))
            }));
            now += Duration::from_millis(10);
            for hash in asked {
                if now >= deaf_until && wanted.receive(&hash, &peer, now) {
                    served += 1;
                    deaf_until = if served % 100 == 0 { now + PIECE_TIMEOUT / 2 } else { now };
                }
            }
        }
        assert!(now < 12 * PIECE_TIMEOUT, "{now:?}");
    }

    #[test]
    fn pieces_that_nobody_has_hold_up_no_others() {
        let (mut wanted, peer, mut asked) = (WantedPieces::default(), Identity([1; 32]), BTreeSet::new());
        wanted.want_only(BTreeSet::new(), (1..=20).map(|number| Hash([number; 32])));
        for second in 0..3 {
            let now = Duration::from_secs(second);
            wanted.expire(now, |_, _| false);
            while let Some(hash) = wanted.next() {
                wanted.note_asked(hash, peer, now);
                asked.insert(hash);
            }
            assert_eq!(asked.len(), 20.min(IN_FLIGHT_MAX * (second as usize + 1)));
        }
        let now = Duration::from_secs(2);
        wanted.on_refusal(&peer, now);
        assert_eq!(
            (wanted.expire(now, |_, _| false), wanted.expire(now + PIECE_REFUSAL_PAUSE, |_, _| false)),
            (vec![], vec![peer])
        );
    }
}
