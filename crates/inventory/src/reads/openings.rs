//! What a base chain's decided state says of the partitions that open by themselves.

use std::sync::Arc;

use chimera_ops::{Author, Reason};
use chimera_types::{Alias, Charter, Entry, Epoch, LedgerId, Network, PartitionId, Secret};

use crate::channels::table::Channels;
use crate::inventory::Inventory;
use crate::policy::aliases::Aliases;
use crate::policy::openings::{Openings, SidesSeen};

/// The partitions to which a ledger's decided state has a channel that is open and not congested. It shares that state's tables.
pub struct Destinations(Option<(Channels, Aliases)>);

impl Destinations {
    pub fn contains(&self, partition: &PartitionId) -> bool {
        let channel = self.0.as_ref().and_then(|(channels, aliases)| {
            channels.get(partition).or_else(|| channels.get(&aliases.of(*partition).0))
        });
        channel.is_some_and(|channel| channel.is_open && !channel.is_beyond(1))
    }
}

impl Inventory {
    pub(crate) fn openings(&self) -> &Openings {
        &self.sides[0].decided().summary.openings
    }

    /// The opened partitions that this base chain has told of an account, or all of its operator's.
    pub fn known_in(&self, party: &Author) -> Vec<PartitionId> {
        self.known_since(&SidesSeen::default(), party)
    }

    /// The same, but it may leave out those that were known when `seen` was [taken](Inventory::sides_seen).
    pub fn known_since(&self, seen: &SidesSeen, party: &Author) -> Vec<PartitionId> {
        let openings = self.openings();
        match party {
            Author::Account(name) => {
                openings.seen.since(seen, Some(name)).unwrap_or_else(|| openings.sides_of(name).collect())
            }
            Author::Operator(ledger) if *ledger != self.sides[0].state.ledger => Vec::new(),
            Author::Operator(_) => {
                openings.seen.since(seen, None).unwrap_or_else(|| openings.sides.keys().copied().collect())
            }
        }
    }

    /// The operator's, each with the epoch in which it was opened.
    pub fn sides_since(&self, seen: &SidesSeen) -> Vec<(PartitionId, Epoch)> {
        let sides = self.known_since(seen, &Author::Operator(self.sides[0].state.ledger));
        sides.into_iter().map(|side| (side, self.openings().sides[&side])).collect()
    }

    pub fn sides_seen(&self) -> SidesSeen {
        self.openings().seen.clone()
    }

    pub fn destinations(&self, ledger: LedgerId) -> Destinations {
        let summary = self.side(ledger).map(|side| &side.decided().summary);
        Destinations(summary.map(|summary| (summary.channels.clone(), summary.openings.aliases.clone())))
    }

    /// It changes whenever [`Inventory::known_in`] does, for any party.
    pub fn introductions_version(&self) -> u64 {
        self.openings().count() as u64
    }

    /// Whether this base chain has told an opened partition of the account.
    pub fn has_introduced(&self, account: &str, partition: PartitionId) -> bool {
        self.openings().knows(partition, account)
    }

    /// The opened partitions whose other members this base chain's validators invite. Most have opened, and are dark.
    pub fn hushed_sides(&self) -> Vec<PartitionId> {
        let held_back = &self.sides[0].decided().summary.held_back;
        held_back.sides.keys().copied().filter(|&side| side.is_opened() && held_back.is_hushed(side)).collect()
    }

    /// The entry by which the validator with this key accepts an invitation, unless that would have no effect.
    pub fn acceptance(&self, partition: PartitionId, secret: &Secret) -> Option<Entry> {
        self.sides[0].state.acceptance(partition, secret)
    }

    /// Whether this base chain's operator has ever sent units to an opened partition.
    pub fn has_stocked(&self, partition: PartitionId) -> bool {
        self.sides[0].decided().summary.holders.is_stocked(self.openings().aliases.of(partition))
    }

    /// What this base chain calls a partition, unless it hasn't opened that or hasn't told this mirror.
    pub fn alias(&self, partition: PartitionId) -> Option<Alias> {
        self.openings().aliases.find(partition)
    }

    /// The partition that an id stands for, if it is an alias that this replica knows.
    pub fn resolve(&self, partition: PartitionId) -> PartitionId {
        self.openings().aliases.resolve(Alias(partition))
    }

    pub(crate) fn channel_key(&self, peer: PartitionId) -> PartitionId {
        self.sides[0].state.channel_key(peer)
    }

    /// Whether this is a mirror that knows some side only by its alias.
    pub fn has_hidden_sides(&self) -> bool {
        let last = self.sides[0].decided().summary.channels.last_peer();
        last.is_some_and(|peer| peer.is_alias() && peer.serial() > self.openings().aliases.count())
    }

    /// Whether one of those may have only these members, since the account hasn't declared them all.
    pub fn may_hide(&self, account: &str, ledgers: &[LedgerId]) -> bool {
        ledgers.len() > 1 && self.has_hidden_sides() && !self.openings().aliases.has_declared(account, ledgers)
    }

    pub fn has_declared(&self, account: &str, ledgers: &[LedgerId]) -> bool {
        self.openings().aliases.has_declared(account, ledgers)
    }

    /// The id under which this base chain has opened a partition of the same ledgers, or would.
    pub fn current_id(&self, partition: PartitionId) -> PartitionId {
        self.sides[0].state.open_side_like(partition).unwrap_or(partition.with_serial(0))
    }

    /// Those of the partners that this base chain has ever allowed. An account's gateway isn't told of any.
    pub fn charters(&self) -> impl ExactSizeIterator<Item = &Arc<Charter>> {
        self.openings().charters.values()
    }

    /// Whether this base chain allows a partner, or has a side with it.
    pub fn deals_with(&self, partner: LedgerId) -> bool {
        let has_it = |side: &PartitionId| side.members().is_some_and(|members| members.contains(&partner));
        let Openings { partners, sides, .. } = self.openings();
        partners.as_ref().is_some_and(|allowed| allowed.contains(&partner)) || sides.keys().any(has_it)
    }

    /// Whether a side of this base chain is a partition of the ledgers that have its members' numbers in `network`.
    pub fn agrees_on(&self, side: PartitionId, network: &Network) -> bool {
        let own = &self.sides[0].state;
        own.agrees_on(side, network) || !self.covers(&Author::Operator(own.ledger))
    }

    /// Whether one of this partition's ledgers has left it, as of the latest block.
    pub(crate) fn is_left(&self) -> bool {
        self.sides.iter().any(|side| side.state.summary.has_left)
    }

    /// Why the partition refuses every booking.
    pub fn bar(&self, lacks_overlap: bool) -> Option<Reason> {
        self.is_left().then_some(Reason::NotAllowed).or(lacks_overlap.then_some(Reason::InsufficientOverlap))
    }

    /// A member of an opened partition that this base chain doesn't allow, nor is about to. An account's gateway isn't told of any.
    pub fn disallowed(&self, partition: PartitionId) -> Option<LedgerId> {
        let side = &self.sides[0].state;
        side.disallowed(partition)
            .and(side.disallowed_by(self.openings(), partition))
            .filter(|_| self.covers(&Author::Operator(side.ledger)))
    }
}
