//! Whom to ask for blocks and pieces, when nobody has shown that it has them.

use std::collections::{BTreeMap, BTreeSet};

use chimera_types::{Hash, Identity};

use crate::context::Context;
use crate::outbox::NOBODY;
use crate::peers::FailureDetector;

const BLIND_ONE_IN: u8 = 4;

#[derive(Default)]
pub(super) struct Sources {
    turn: usize,
    /// Peers that were asked in vain. They aren't asked again until all of some ledger have been.
    unhelpful: BTreeSet<Identity>,
}

impl Sources {
    pub fn pass_over(&mut self, peer: Identity) {
        self.unhelpful.insert(peer);
    }

    pub fn acquit(&mut self, peer: &Identity) {
        self.unhelpful.remove(peer);
    }

    pub fn is_worth_asking(&self, cx: &Context, peer: &Identity) -> bool {
        *peer != cx.me && !self.unhelpful.contains(peer)
    }

    /// Ledgers take turns, so that one can't crowd out another with validators who never answer. Every other turn goes
    /// to a near validator. Those that just retired may have what new ones lack. Those whom the leader calls absent
    /// come last.
    pub fn next(
        &mut self,
        cx: &Context,
        detector: &FailureDetector,
        is_absent: impl Fn(&Identity) -> bool,
    ) -> Identity {
        self.turn += 1;
        let begun = Vec::from_iter(cx.sets().latest_ids().into_iter().filter(|id| !id.is_unknown()));
        let (turn, sides) = (self.turn, begun.len().max(1));
        let Some(&latest) = begun.get(turn / 2 % sides) else { return NOBODY };
        let recent = [latest, latest.previous()].map(|id| cx.sets().get(id));
        let cards = recent.iter().flatten().flat_map(|set| &set.validators).map(|v| &v.card);
        let all: BTreeMap<_, _> = cards.map(|card| (card.identity, card.region == cx.config.region)).collect();
        let usable = |peer: &Identity| self.is_worth_asking(cx, peer) && !detector.is_down(cx, peer);
        let mut peers: Vec<_> = all.keys().copied().filter(usable).collect();
        if !peers.iter().all(&is_absent) {
            peers.retain(|peer| !is_absent(peer));
        }
        if turn % 2 == 0 && peers.iter().any(|peer| all[peer]) {
            peers.retain(|peer| all[peer]);
        }
        if peers.is_empty() {
            // Not only this ledger's, or those that it shares with another would keep the rest from ever being asked.
            self.unhelpful.clear();
            peers.extend(all.keys().filter(|peer| **peer != cx.me || all.len() == 1));
        }
        // A follower that starts afresh needs other sources than last time.
        let first = if cx.mirrors { cx.config.nonce.0[0] } else { cx.me.0[0] };
        peers.get((turn / 2 / sides + usize::from(first)) % peers.len().max(1)).copied().unwrap_or(NOBODY)
    }
}

/// A validator that has just been heard. When many are silent, each one asked blindly costs a timeout. Some turns are
/// blind all the same, since those who speak may all be faulty.
pub(super) fn recent_speaker(cx: &Context, detector: &FailureDetector, turn: u64) -> Option<Identity> {
    let spoke = |peer: &Identity| *peer != cx.me && detector.heard_within(cx, peer, 2 * detector.patience(cx));
    let speakers: Vec<_> = cx.members.everyone().members().filter(spoke).collect();
    let [draw, blind, ..] = Hash::of("chimera/1/speaker", &(cx.me, turn)).0;
    speakers.get(usize::from(draw) % speakers.len().max(1)).copied().filter(|_| !blind.is_multiple_of(BLIND_ONE_IN))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{context, peer};

    #[test]
    fn every_other_validator_is_asked_unless_it_was_passed_over_or_is_absent() {
        let (mut sources, cx, detector) = (Sources::default(), context(0), FailureDetector::default());
        sources.pass_over(peer(1));
        let asked: BTreeSet<_> = (0..64).map(|_| sources.next(&cx, &detector, |other| *other == peer(7))).collect();
        assert_eq!(asked, (2..7).map(peer).collect());
    }
}
