//! A ledger's channels form a star, so units go from one shared partition to another by way of the base chain.
//!
//! That passes them on in the block which imports them, and can therefore send the pool's policy ahead. The two ends count
//! their moves, since a certificate must name something that the destination can tell has arrived.

use chimera_ops::Lot;
use chimera_ops::wire::PoolDigest;
use chimera_types::PartitionId;

use crate::channels::Item;
use crate::policy::claims::Claim;
use crate::pools::change::Change;
use crate::state::side::Side;

impl Side {
    /// Whether what this side sends there must go through the base chain.
    pub fn relays_to(&self, to: PartitionId) -> bool {
        self.summary.rules.forms_a_star() && self.partition != self.base && to != self.base && to != self.partition
    }

    pub fn first_stop(&self, to: PartitionId) -> PartitionId {
        if self.relays_to(to) { self.base } else { to }
    }

    /// The count of the next move to a sibling. It lies beyond the old channel's transfers, and a last fence that may be to come.
    pub fn next_move_count(&self, to: PartitionId) -> u64 {
        let old = self.summary.channels.get(&to).map_or(0, |channel| channel.head.sent);
        self.summary.siblings.get(to).moves_sent.max(old + 1) + 1
    }

    /// Tells a sibling that all moves up to this count have been sent.
    pub fn end_move(&mut self, to: PartitionId, count: u64) {
        self.summary.siblings.get_mut(to).moves_sent = count;
        self.send(self.base, &Item::EndOfMove(to, count));
    }

    /// On the way to the base chain `peer` is the destination, and from there on it is the source.
    pub fn on_end_of_move(&mut self, source: PartitionId, peer: PartitionId, count: u64) {
        if source == self.base {
            let received = &mut self.summary.siblings.get_mut(peer).moves_received;
            *received = count.max(*received);
        } else if self.partition == self.base && self.summary.reaches(peer) {
            self.send(peer, &Item::EndOfMove(source, count));
        }
    }

    /// Sends pulled units, which have a claim each.
    pub fn send_pulled(&mut self, to: PartitionId, pool: u32, lot: Lot, claims: Vec<Claim>) {
        if self.relays_to(to) {
            self.send(self.base, &Item::Onward(to, lot, claims));
            return;
        }
        let (digest, units) = (self.pools.digest(pool), lot.units.clone());
        self.send_units(to, pool, lot);
        units.iter().zip(claims).for_each(|(unit, claim)| _ = self.send(to, &Item::Claim(digest, unit, claim)));
    }

    /// On the base chain. Units that can't go on stay here, like any that have come home.
    pub fn pass_on(&mut self, to: PartitionId, mut lot: Lot, claims: Vec<Claim>) {
        if claims.is_empty() && (self.knows_members_of(to) || !self.summary.rules.opens_only_with_known_partners()) {
            self.open_side(to);
        }
        let sent = lot.units.clone();
        let has_twins = self.drop_twins(&mut lot) > 0;
        self.receive(Item::Units(lot.clone()));
        let Some(pool) = self.pools.find(&PoolDigest::of(&lot.pool)) else { return };
        let (is_allowed, summary) = (self.disallowed(to).is_none(), &mut self.summary);
        let goes_on = match claims.is_empty() {
            _ if !is_allowed => false,
            true => summary.reaches(to),
            false => {
                !has_twins && summary.serves_pulls_to(to) && !summary.v2.quotas.counts.without_pulls.contains_key(&to)
            }
        };
        if goes_on && summary.v2.pulls.lets_through(&claims) && !self.pools.get(pool).is_retired() {
            claims.iter().for_each(|claim| summary.v2.pulls.note_passage(claim));
            summary.v2.pulls.urgent_sends += 1;
            // Gateways see by this that the units are on their way.
            self.pools.change(pool, Change::Leave, &lot.units);
            if claims.is_empty() {
                self.note_stocked(to);
            }
            self.send_pulled(to, pool, lot, claims);
        } else {
            let now = (self.pools.time_ms, summary.rules);
            sent.iter().zip(claims).for_each(|(unit, claim)| summary.v2.pulls.note_spent((pool, unit), claim, now));
            summary.kept.push((pool, lot.units));
        }
    }
}
