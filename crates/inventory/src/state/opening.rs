//! How a ledger approves a new partition, and opens its channels to it.
//!
//! The approval gives the base chain a *closed* channel, which carries nothing but a greeting, since the other ledgers may
//! never approve. Once the new partition has acknowledged the greeting, the ledger's validators are running it. The base
//! chain then [welcomes](crate::state::welcome) it.

use std::sync::Arc;

use chimera_ops::wire::Body;
use chimera_ops::{Approval, Reach, Reason};
use chimera_types::{Hash, PartitionId, Sets, ValidatorSet};

use crate::channels::introduction::Introduction;
use crate::channels::{Channel, GREETING, Item};
use crate::state::side::{Side, SideSummary};

/// A side opens no more than this, so that a faulty ledger can't fill its partners' validators with channels.
const CHANNELS_MAX: usize = 32;
/// A base chain has no partners, and its idle channels cost only their memory.
const BASE_CHANNELS_MAX: usize = 4_096;

impl SideSummary {
    /// The partitions whose channels are open, and not [drained](crate::state::fences).
    pub fn peers(&self) -> impl Iterator<Item = PartitionId> {
        let open = self.channels.iter().filter(|(_, channel)| channel.is_open);
        open.map(|(&peer, _)| peer).filter(|&peer| !self.is_drained(peer))
    }

    pub fn reaches(&self, peer: PartitionId) -> bool {
        self.channels.get(&peer).is_some_and(|channel| channel.is_open)
    }

    /// Whether an account may have something sent there. What goes into a slow channel might not arrive for long, and
    /// the operator needs the room.
    pub fn serves_pulls_to(&self, peer: PartitionId) -> bool {
        self.channels.get(&peer).is_some_and(|channel| channel.is_open && !channel.is_slow())
    }
}

impl Side {
    /// The partition that an operation sends units to, if no channel to it is open or would open.
    pub fn unreached_by(&self, body: &Body) -> Option<PartitionId> {
        let Reach::UnitsTo(to) = body.reach() else { return None };
        let is_reached = to == self.partition
            || self.summary.reaches(self.channel_key(self.first_stop(to)))
            || self.has_yet_to_open(to);
        Some(to).filter(|_| !is_reached)
    }

    pub fn approve(&mut self, approval: &Approval) -> Result<(), Reason> {
        let Approval { addition, previous, partition, set, partners, replace } = approval;
        let SideSummary { set: own, channels, v2, .. } = &self.summary;
        let (place, last) = ((*partition, *addition), v2.approved);
        if self.summary.rules.resumes_additions() && partners.iter().any(|set| set.id.ledger == self.ledger) {
            return self.resume(place, partners);
        }
        if *set != own.hash() {
            return Err(Reason::ValidatorsChanged);
        }
        if last == Some(place) {
            return Ok(());
        }
        let follows = |(at, hash): (PartitionId, Hash)| (at.index() + 1, hash) == (partition.index(), *previous);
        let given_up = last.filter(|&last| !follows(last)).map(|(at, _)| at);
        let undecided = given_up.map_or(*partition, |at| at.min(*partition));
        let is_later =
            |at: PartitionId| at >= undecided && !(at.is_opened() && self.summary.rules.approves_beside_openings());
        if (given_up.is_some() && !replace) || self.summary.peers().chain([self.partition]).any(is_later) {
            return Err(Reason::RivalAddition);
        }
        if !partners.is_empty() {
            self.begin_channel(*partition, partners.iter().chain([own]).cloned().collect())?;
        } else if self.summary.rules.forgets_abandoned_partners() && channels.contains_key(partition) {
            let alone = Introduction { peer: *partition, first: vec![own.clone()], last: Vec::new() };
            self.note_addition(*partition, &[self.ledger], false);
            self.sending.remove(partition);
            self.add_channel(alone, false);
        }
        if self.summary.rules.forgets_abandoned_partners() {
            self.summary.approvals.add(self.summary.set.id.epoch, *addition);
        }
        self.summary.v2.approved = Some(place);
        Ok(())
    }

    /// Returns to a partition that was installed after the ledger had given up its approval. That approves nothing, so
    /// the ledger's set in `first` may be an old one. The channel opens only once it has led to the present one.
    fn resume(
        &mut self,
        place @ (partition, _): (PartitionId, Hash),
        first: &[Arc<ValidatorSet>],
    ) -> Result<(), Reason> {
        let last = self.summary.v2.approved.filter(|&(at, _)| at >= partition && partition > self.partition);
        let (at, _) = last.ok_or(Reason::RivalAddition)?;
        let fits = |sets: &Arc<Sets>| sets.ledgers().iter().map(|&ledger| sets.first(ledger)).eq(first);
        if self.summary.reaches(partition) {
            return Ok(());
        } else if !self
            .summary
            .channels
            .get(&partition)
            .and_then(|channel| channel.peer_sets.as_ref())
            .is_some_and(fits)
        {
            self.begin_channel(partition, first.into())?;
        }
        if at == partition {
            self.summary.v2.approved = Some(place);
        }
        Ok(())
    }

    /// Greets a partition that starts with these sets, over a new closed channel.
    fn begin_channel(&mut self, peer: PartitionId, mut first: Vec<Arc<ValidatorSet>>) -> Result<(), Reason> {
        if !self.has_room_for_channel() {
            return Err(Reason::TooComplex);
        }
        first.sort_by_key(|set| set.id);
        let ledgers = Vec::from_iter(first.iter().map(|set| set.id.ledger));
        if self.has_opened(&ledgers) {
            return Err(Reason::RivalAddition);
        }
        let introduction = Introduction { peer, first, last: Vec::new() };
        // A key without its proof of possession could cancel this ledger's own keys in a sum.
        let cards = introduction.first.iter().flat_map(|set| &set.validators).map(|validator| &validator.card);
        let mut foreign = cards.filter(|card| self.summary.set.validators.iter().all(|known| known.card != **card));
        if !(introduction.is_valid() && foreign.all(|card| card.check(self.network.scheme()).is_ok())) {
            return Err(Reason::InvalidValidators);
        }
        self.sending.remove(&peer);
        self.add_channel(introduction, false);
        self.note_addition(peer, &ledgers, false);
        self.greet(peer);
        Ok(())
    }

    /// Sends an item that the peer acknowledges like any other, and that only ends a wish for quiet.
    pub fn greet(&mut self, peer: PartitionId) {
        self.send(peer, &Item::Rules(GREETING));
    }

    pub fn meet(&mut self, introduction: Introduction) {
        let Introduction { peer, first, .. } = &introduction;
        let is_new = *peer != self.partition && !self.summary.channels.contains_key(peer);
        if is_new && self.has_room_for_channel() && first.iter().any(|set| set.id.ledger == self.ledger) {
            let peer = *peer;
            self.note_addition(peer, &Vec::from_iter(first.iter().map(|set| set.id.ledger)), true);
            self.add_channel(introduction, true);
            // Older rules have introduced it, and it may have sent something under those.
            if self.relays_to(peer) {
                self.send_last_fence(peer);
            }
        }
    }

    fn has_room_for_channel(&self) -> bool {
        let is_hub = self.summary.rules.forms_a_star() && self.partition == self.base;
        self.summary.channels.len() - self.summary.openings.sides.size()
            < if is_hub { BASE_CHANNELS_MAX } else { CHANNELS_MAX }
    }

    /// In a recovery, opens a channel that is missing or closed. A closed one may be left from another proposal, so it
    /// begins anew.
    pub fn reopen(&mut self, introduction: &Introduction) {
        if introduction.is_valid() && !self.summary.reaches(introduction.peer) {
            self.summary.channels.remove(&introduction.peer);
            self.meet(introduction.clone());
        }
    }

    /// Begins a channel whose imports [execution checks](crate::channels::peer_sets).
    pub fn add_channel(&mut self, introduction: Introduction, is_open: bool) {
        self.summary
            .channels
            .insert(introduction.peer, Channel::new(Some(introduction.into_sets(&self.network)), is_open));
    }

    /// Begins either end of a channel between a base chain and a shared partition.
    pub fn open_channel(&mut self, peer: PartitionId) {
        self.summary.channels.insert(peer, Channel::new(None, true));
    }

    /// A mirror's end of a channel, which is made if it is new.
    pub fn mirrored_channel(&mut self, peer: PartitionId) -> &mut Channel {
        if !self.summary.channels.contains_key(&peer) {
            self.open_channel(peer);
        }
        self.summary.channels.get_mut(&peer).expect("it was just made")
    }
}
