//! The pieces that a replica wants from its peers. A piece proves itself by its hash, so any peer may supply it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{Hash, Identity};

use crate::durations::{PIECE_REFUSAL_PAUSE, PIECE_TIMEOUT};

const IN_FLIGHT_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct WantedPieces {
    missing: BTreeSet<Hash>,
    own: usize,
    /// Those of them that are parts of an outline. The others may be of a snapshot that peers have dropped.
    first: BTreeSet<Hash>,
    /// Who was asked for each, and until when it may answer.
    asked: BTreeMap<Hash, (Identity, Duration)>,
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
        if self.asked.len() >= IN_FLIGHT_MAX {
            return None;
        }
        let later = self.missing.range(self.last_asked.unwrap_or(Hash::ZERO)..);
        let later = later.filter(|hash| Some(**hash) != self.last_asked);
        self.first.iter().chain(later).chain(&self.missing).copied().find(|hash| !self.asked.contains_key(hash))
    }

    /// Once every piece has been asked for: the one that has waited longest for another peer than this, which is idle.
    pub fn straggler(&self, idle: &Identity) -> Option<Hash> {
        let others = self.asked.iter().filter(|(_, (peer, _))| peer != idle && self.asked.len() == self.missing.len());
        others.min_by_key(|(_, (_, until))| *until).map(|(hash, _)| *hash)
    }

    pub fn note_asked(&mut self, hash: Hash, peer: Identity, now: Duration) {
        self.asked.insert(hash, (peer, now + PIECE_TIMEOUT));
        self.last_asked = Some(hash).filter(|hash| !self.first.contains(hash)).or(self.last_asked);
    }

    pub fn was_asked(&self, peer: &Identity) -> bool {
        self.asked.values().any(|(asked, _)| asked == peer)
    }

    /// Returns whether the piece was wanted.
    pub fn receive(&mut self, hash: &Hash) -> bool {
        self.asked.remove(hash);
        self.first.remove(hash);
        self.missing.remove(hash)
    }

    /// A peer lacks a piece. It answers in order, so that is the one which it was asked for first.
    pub fn on_refusal(&mut self, from: &Identity, now: Duration) {
        let open = self.asked.values_mut().filter(|(peer, until)| peer == from && *until > now + PIECE_REFUSAL_PAUSE);
        open.min_by_key(|(_, until)| *until).into_iter().for_each(|(_, until)| *until = now + PIECE_REFUSAL_PAUSE);
    }

    /// Takes back the questions that were in vain, and returns whom they went to.
    pub fn expire(&mut self, now: Duration) -> Vec<Identity> {
        self.asked.extract_if(.., |_, (_, until)| now >= *until).map(|(_, (peer, _))| peer).collect()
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

    #[test]
    fn pieces_that_nobody_has_hold_up_no_others() {
        let (mut wanted, peer, mut asked) = (WantedPieces::default(), Identity([1; 32]), BTreeSet::new());
        wanted.want_only(BTreeSet::new(), (1..=20).map(|number| Hash([number; 32])));
        for second in 0..3 {
            let now = Duration::from_secs(second);
            wanted.expire(now);
            while let Some(hash) = wanted.next() {
                wanted.note_asked(hash, peer, now);
                asked.insert(hash);
            }
            assert_eq!(asked.len(), 20.min(IN_FLIGHT_MAX * (second as usize + 1)));
        }
        let now = Duration::from_secs(2);
        wanted.on_refusal(&peer, now);
        assert_eq!((wanted.expire(now), wanted.expire(now + PIECE_REFUSAL_PAUSE)), (vec![], vec![peer]));
    }
}
