//! Fetches the blocks that this replica lacks, and serves those that others lack.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Application, Block, Disk, Hash, Height, Identity, Kind, LedgerId, Quorum, SetId};

use super::Replica;
use crate::Message;
use crate::orphans::{Lineage, Whole};
use crate::sync::{FETCH_BLOCKS_MAX, FETCH_BYTES_MAX};
use crate::tree::Node;

/// A quorum often overtakes its block by a moment.
const GRACE: Duration = Duration::from_millis(10);
/// While proposals are coming, the next few are probably queued, and fetching them would only lengthen the queue.
const FEED_PATIENCE: Duration = Duration::from_millis(150);
const FEED_LAG_MAX: Height = 16;
const FETCH_TIMEOUT: Duration = Duration::from_millis(750);
const BLIND_ONE_IN: u8 = 4;
/// The pause after an answer that didn't help.
const RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Fetching {
    /// A peer that has shown that it knows more.
    hint: Option<Identity>,
    asked: Option<Identity>,
    /// The peer whose last answer helped.
    helper: Option<Identity>,
    /// Settled blocks up to here have been fetched, though not all executed.
    cursor: Height,
    next_at: Option<Duration>,
    /// The block whose ancestry is being fetched.
    target: Option<Hash>,
    /// The newest proposal that could be executed, and when.
    pub fed: Option<(Height, Duration)>,
    /// An answer didn't help, so what is missing may fork below the blocks that were executed.
    from_root: bool,
    turn: u64,
    peer_turn: usize,
    /// Peers that were asked in vain. They aren't asked again until all of some ledger have been.
    unhelpful: BTreeSet<Identity>,
}

impl Fetching {
    pub fn hint(&mut self, peer: Identity) {
        self.hint = Some(peer);
    }

    pub fn give_up_on(&mut self, peer: &Identity) {
        if self.asked == Some(*peer) {
            self.next_at = Some(Duration::ZERO);
        }
    }

    pub fn pass_over(&mut self, peer: Identity) {
        self.unhelpful.insert(peer);
    }

    /// A peer has no blocks up to `height`, and this replica has executed those already.
    pub fn skip_to(&mut self, peer: Identity, height: Height, now: Duration) {
        if height > self.cursor {
            (self.asked, self.helper, self.cursor, self.next_at) = (None, Some(peer), height, Some(now));
        }
    }

    pub fn finish(&mut self) {
        (self.asked, self.helper, self.cursor, self.next_at) = (None, None, 0, None);
        self.from_root = false;
    }

    fn are_on_their_way(&self, wanted: &[(Height, Hash)], now: Duration) -> bool {
        let soon = |fed: Height| wanted.iter().all(|(height, _)| (fed + 1..=fed + FEED_LAG_MAX).contains(height));
        self.fed.is_some_and(|(fed, at)| now < at + FEED_PATIENCE && soon(fed))
    }

    pub fn was_asked(&self, peer: &Identity) -> bool {
        self.asked == Some(*peer)
    }
}

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn is_behind(&self) -> bool {
        self.fetching.next_at.is_some()
    }

    /// Whether the highest decision known for a ledger has been executed.
    pub(super) fn has_caught_up(&self, ledger: LedgerId) -> bool {
        let side = &self.sides[&ledger];
        let handed_over = self.cx.sets().handovers(ledger).last().map(|handover| handover.header.draft.height);
        side.decision
            .as_ref()
            .map(|decision| decision.statement.height)
            .max(handed_over)
            .is_none_or(|height| height <= side.decided.0)
    }

    pub(super) fn fetch_wanted(&mut self) {
        let (wanted, now) = (self.wanted(), self.cx.now.monotonic);
        if wanted.is_empty() {
            return self.fetching.finish();
        }
        if now < *self.fetching.next_at.get_or_insert(now + GRACE + self.detector.ambient_delay())
            || self.snapshots.holds_up_blocks()
            || self.fetching.are_on_their_way(&wanted, now)
        {
            return;
        }
        let unanswered =
            self.fetching.asked.is_some_and(|peer| !self.detector.heard_within(&self.cx, &peer, FETCH_TIMEOUT));
        if let Some(peer) = self.fetching.asked.take() {
            self.fetching.pass_over(peer);
            self.fetching.from_root = true;
            (self.fetching.helper, self.fetching.hint, self.fetching.cursor) = (None, None, 0);
        }
        let target = self.choose_target(&wanted);
        let block = match self.orphans.lineage(target, &self.tree, &mut BTreeMap::new()) {
            Lineage::Missing(hash) => Some(hash),
            Lineage::Complete(_) | Lineage::Dead => None,
        };
        let hint =
            self.fetching.hint.take().filter(|peer| *peer != self.cx.me && !self.fetching.unhelpful.contains(peer));
        let speaker = unanswered.then(|| self.recent_speaker()).flatten();
        let peer = self.fetching.helper.or(hint).or(speaker).unwrap_or_else(|| self.next_peer());
        let executed = self.sides.values().filter_map(|side| self.tree.get(&side.latest)).map(Node::height).min();
        let executed = executed.filter(|&height| !self.fetching.from_root && block.is_some() && height < wanted[0].0);
        let above = self.fetching.cursor.max(executed.unwrap_or(self.tree.root().height()));
        (self.fetching.asked, self.fetching.next_at) =
            (Some(peer), Some(now + FETCH_TIMEOUT + 2 * self.detector.ambient_delay()));
        self.outbox.send([peer], Message::Fetch { above, block });
    }

    /// Keeps to one block while that gets anywhere. Otherwise it draws one, often some ledger's highest decision, so
    /// that neither a block that nobody has nor a ledger that certifies many such can hold up the rest.
    fn choose_target(&mut self, wanted: &[(Height, Hash)]) -> Hash {
        let is_wanted = |block: &Hash| wanted.iter().any(|(_, hash)| hash == block);
        let kept = self.fetching.target.filter(|target| self.fetching.helper.is_some() && is_wanted(target));
        self.fetching.turn += 1;
        let [side, any, kind, detour, ..] = Hash::of("chimera/1/fetch", &self.fetching.turn).0.map(usize::from);
        let decision = self.sides[&self.cx.ledgers()[side % self.cx.ledgers().len()]].decision.as_ref();
        let decided = decision.map(|quorum| quorum.statement.block).filter(|block| kind % 4 > 0 && is_wanted(block));
        let drawn = decided.unwrap_or(wanted[wanted.len() - 1 - any % wanted.len()].1);
        // Nobody may have a waypoint's ancestors any more.
        let direct = self.fetching.helper.is_none() && detour % 4 == 0;
        let target = self.shorten_the_way(kept.unwrap_or(if direct { drawn } else { self.waypoint_before(drawn) }));
        *self.fetching.target.insert(target)
    }

    /// A validator that has just been heard. When many are silent, each one asked blindly costs a timeout. Some turns are
    /// blind all the same, since those who speak may all be faulty.
    fn recent_speaker(&self) -> Option<Identity> {
        let spoke =
            |peer: &Identity| *peer != self.cx.me && self.detector.heard_within(&self.cx, peer, 2 * self.patience());
        let speakers: Vec<_> = self.cx.members.everyone().members().filter(spoke).collect();
        let [draw, blind, ..] = Hash::of("chimera/1/speaker", &(self.cx.me, self.fetching.turn)).0;
        speakers.get(usize::from(draw) % speakers.len().max(1)).copied().filter(|_| !blind.is_multiple_of(BLIND_ONE_IN))
    }

    /// Ledgers take turns, so that one can't crowd out another with validators who never answer. Every other turn goes
    /// to a near validator. Those that just retired may have what new ones lack.
    pub(super) fn next_peer(&mut self) -> Identity {
        self.fetching.peer_turn += 1;
        let (turn, sides) = (self.fetching.peer_turn, self.cx.ledgers().len());
        let latest = self.cx.sets().latest(self.cx.ledgers()[turn / 2 % sides]).id;
        let recent = [latest, SetId { epoch: latest.epoch.saturating_sub(1), ..latest }];
        let cards =
            recent.iter().filter_map(|&id| self.cx.sets().get(id)).flat_map(|set| &set.validators).map(|v| &v.card);
        let all: BTreeMap<_, _> = cards.map(|card| (card.identity, card.region == self.cx.config.region)).collect();
        let usable = |peer: &Identity| {
            *peer != self.cx.me && !self.detector.is_down(&self.cx, peer) && !self.fetching.unhelpful.contains(peer)
        };
        let mut peers: Vec<_> = all.keys().copied().filter(usable).collect();
        if turn % 2 == 0 && peers.iter().any(|peer| all[peer]) {
            peers.retain(|peer| all[peer]);
        }
        if peers.is_empty() {
            // Not only this ledger's, or those that it shares with another would keep the rest from ever being asked.
            self.fetching.unhelpful.clear();
            peers.extend(all.keys());
        }
        peers[(turn / 2 / sides + usize::from(self.cx.me.0[0])) % peers.len()]
    }

    pub(super) fn on_fetch(&mut self, from: Identity, above: Height, block: Option<Hash>) {
        // Damage may have kept this replica from restoring its snapshot, most of which it can still serve.
        let unrestored = Some(self.snapshots.certified_height()).filter(|&height| height > self.tree.root().height());
        let message = if above < unrestored.unwrap_or(self.archive.floor()) {
            self.snapshots.offer()
        } else if above < self.tree.root().height() {
            Some(self.archive.read_above(above, &mut self.disk))
        } else {
            let (mut blocks, mut quorums, mut bytes) = (Vec::new(), Vec::new(), 0);
            let nodes = block.map_or_else(Vec::new, |block| self.tree.ancestry([block], above));
            for node in nodes.into_iter().take(FETCH_BLOCKS_MAX) {
                blocks.push(node.block.clone());
                // The asker will serve a long solo chain from its log one day, and needs decisions along it for that.
                let solo = node.draft().links.len() < self.cx.ledgers().len() && quorums.is_empty();
                quorums.extend(node.decisions.first().filter(|_| solo).map(|decision| decision.quorum.clone()));
                bytes += borsh::object_length(&node.block).unwrap_or(FETCH_BYTES_MAX);
                if bytes >= FETCH_BYTES_MAX {
                    break;
                }
            }
            Some(Message::Blocks { blocks, quorums, settled_to: 0 })
        };
        self.outbox.send(
            [from],
            message.unwrap_or(Message::Blocks { blocks: Vec::new(), quorums: Vec::new(), settled_to: 0 }),
        );
    }

    pub(super) fn on_blocks(
        &mut self,
        from: Identity,
        blocks: Vec<Arc<Block>>,
        quorums: Vec<Quorum>,
        settled_to: Height,
    ) {
        if blocks.len() > 2 * FETCH_BLOCKS_MAX {
            return;
        }
        self.take_lost_blocks(from, &blocks, &quorums);
        if !self.fetching.was_asked(&from) {
            return;
        }
        let progress = |replica: &Self| {
            let mut incomplete = BTreeMap::new();
            let missing = replica.wanted().into_iter().map(|(_, hash)| {
                match replica.orphans.lineage(hash, &replica.tree, &mut incomplete) {
                    Lineage::Missing(hash) => Some(hash),
                    Lineage::Complete(_) | Lineage::Dead => None,
                }
            });
            (replica.sides.values().map(|side| side.decided.0).sum::<Height>(), missing.collect::<Vec<_>>())
        };
        let before = progress(self);
        let highest = blocks.iter().map(|block| &block.header).max_by_key(|header| header.draft.height);
        let (height, tip) = highest.map_or((0, self.tree.root().hash), |header| (header.draft.height, header.hash()));
        for whole in blocks.into_iter().filter_map(Whole::check).filter(|whole| !self.tree.contains(&whole.hash)) {
            self.orphans.insert(whole);
        }
        // Blocks that don't reach down to the tree are no ground to go on from, however many follow.
        let grounded = matches!(self.orphans.lineage(tip, &self.tree, &mut BTreeMap::new()), Lineage::Complete(_));
        let forks_lower = !grounded && !std::mem::replace(&mut self.fetching.from_root, true);
        let reached = if grounded { settled_to.min(height) } else { 0 };
        let cursor = if forks_lower { 0 } else { reached.max(self.fetching.cursor) };
        // The last decision of each ledger decides all before it.
        let mut covered = Vec::new();
        for quorum in
            quorums.into_iter().rev().take(FETCH_BLOCKS_MAX).filter(|quorum| quorum.statement.kind == Kind::TwoA)
        {
            let ledgers = self.cx.sets().weigh(&quorum).unwrap_or_default();
            if !covered.contains(&ledgers) {
                covered.push(ledgers);
                self.on_quorum(from, quorum);
            }
        }
        self.execute_wanted();
        let decided = self.sides.values().map(|side| side.decided.0).max().unwrap_or(0);
        let advancing = cursor > self.fetching.cursor && cursor <= decided + 2 * FETCH_BLOCKS_MAX as Height;
        let helped = advancing || forks_lower || progress(self) != before;
        let now = self.cx.now.monotonic;
        if helped {
            (self.fetching.asked, self.fetching.helper, self.fetching.cursor) = (None, Some(from), cursor);
            self.fetching.unhelpful.remove(&from);
        }
        // Further answers that don't help must not put off asking another peer.
        let retry_at = self.fetching.next_at.map_or(now, |at| at.min(now + RETRY_DELAY));
        self.fetching.next_at = Some(if helped { now } else { retry_at });
    }
}
