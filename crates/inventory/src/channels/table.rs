//! All of one side's channels. A base chain may have thousands, and a block uses few.
//!
//! So blocks share the table, and it notes which channels are changed. The end of a block looks only at those.

use std::collections::BTreeSet;
use std::ops::Index;

use chimera_types::{Hash, Height, LedgerId, PartitionId, SetId};

use crate::channels::Channel;
use crate::channels::heads::{ChannelHead, Trie, leaf};
use crate::storage::Tree;

/// A channel's head at the end of the last block that changed it.
#[derive(Clone, Copy)]
struct Leaf {
    head: ChannelHead,
    salt: Hash,
    height: Height,
}

#[derive(Clone, Default)]
pub struct Channels {
    ends: Tree<PartitionId, Channel>,
    /// Those that may have changed since the last [`Channels::end_block`].
    touched: BTreeSet<PartitionId>,
    leaves: Tree<PartitionId, Leaf>,
    /// It is empty under older rules, and at a mirror.
    trie: Trie,
    /// With the bytes of each one's outbox, and their sum.
    unacknowledged: Tree<PartitionId, usize>,
    outbox_bytes: usize,
    /// By [`Leaf::height`]. Those aren't in a snapshot, so replicas may differ on them.
    by_height: Tree<(Height, PartitionId), ()>,
    /// The set of the last block, and the height of its first.
    epoch: Option<(SetId, Height)>,
}

/// As of a map.
impl Channels {
    pub fn get(&self, peer: &PartitionId) -> Option<&Channel> {
        self.ends.get(peer)
    }

    pub fn get_mut(&mut self, peer: &PartitionId) -> Option<&mut Channel> {
        self.ends.get_mut(peer).inspect(|_| _ = self.touched.insert(*peer))
    }

    pub fn contains_key(&self, peer: &PartitionId) -> bool {
        self.ends.contains_key(peer)
    }

    pub fn insert(&mut self, peer: PartitionId, channel: Channel) {
        self.ends.insert_mut(peer, channel);
        self.touched.insert(peer);
    }

    pub fn remove(&mut self, peer: &PartitionId) {
        self.ends.remove_mut(peer);
        self.touched.insert(*peer);
    }

    pub fn len(&self) -> usize {
        self.ends.size()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&PartitionId, &Channel)> {
        self.ends.iter()
    }

    pub fn last_peer(&self) -> Option<PartitionId> {
        self.ends.last().map(|(&peer, _)| peer)
    }

    pub fn keys(&self) -> impl Iterator<Item = &PartitionId> {
        self.ends.keys()
    }

    pub fn values(&self) -> impl Iterator<Item = &Channel> {
        self.ends.values()
    }
}

impl Index<&PartitionId> for Channels {
    type Output = Channel;

    fn index(&self, peer: &PartitionId) -> &Channel {
        &self.ends[peer]
    }
}

impl FromIterator<(PartitionId, Channel)> for Channels {
    fn from_iter<I: IntoIterator<Item = (PartitionId, Channel)>>(ends: I) -> Channels {
        let mut channels = Channels::default();
        ends.into_iter().for_each(|(peer, channel)| channels.insert(peer, channel));
        channels
    }
}

impl Channels {
    /// Those that the block in hand may have changed.
    pub fn touched(&self) -> impl Iterator<Item = (&PartitionId, &Channel)> {
        self.touched.iter().filter_map(|peer| self.ends.get_key_value(peer))
    }

    /// Those with something in their outbox, in no set order.
    pub fn unacknowledged(&self) -> impl Iterator<Item = (&PartitionId, &Channel)> {
        let earlier = self.unacknowledged.keys().filter(|peer| !self.touched.contains(peer));
        let all = earlier.map(|peer| (peer, &self[peer])).chain(self.touched());
        all.filter(|(_, channel)| !channel.is_acknowledged())
    }

    /// Of all outboxes together.
    pub fn outbox_bytes(&self) -> usize {
        let before: usize = self.touched.iter().filter_map(|peer| self.unacknowledged.get(peer)).sum();
        self.outbox_bytes - before + self.touched().map(|(_, channel)| channel.outbox_bytes()).sum::<usize>()
    }

    /// Takes note of the changed heads, and puts each in the trie if it gets a salt. `set` votes on the block.
    pub fn end_block(&mut self, set: SetId, height: Height, salt_for: impl Fn(PartitionId) -> Option<Hash>) {
        self.epoch = self.epoch.filter(|(last, _)| *last == set).or(Some((set, height)));
        self.outbox_bytes = self.outbox_bytes();
        for peer in std::mem::take(&mut self.touched) {
            let channel = self.ends.get(&peer);
            match channel.filter(|channel| !channel.is_acknowledged()) {
                Some(channel) => self.unacknowledged.insert_mut(peer, channel.outbox_bytes()),
                None => _ = self.unacknowledged.remove_mut(&peer),
            }
            let head = channel.map(|channel| channel.head);
            if head != self.leaves.get(&peer).map(|old| old.head) {
                self.remove_leaf(peer);
                head.into_iter().for_each(|head| self.add_leaf((set.ledger, peer), head, height, salt_for(peer)));
            }
        }
    }

    fn remove_leaf(&mut self, peer: PartitionId) {
        if let Some(&Leaf { salt, height, .. }) = self.leaves.get(&peer) {
            self.leaves.remove_mut(&peer);
            self.by_height.remove_mut(&(height, peer));
            self.trie.set(salt, None);
        }
    }

    fn add_leaf(
        &mut self,
        (ledger, peer): (LedgerId, PartitionId),
        head: ChannelHead,
        height: Height,
        salt: Option<Hash>,
    ) {
        self.leaves.insert_mut(peer, Leaf { head, salt: salt.unwrap_or_default(), height });
        self.by_height.insert_mut((height, peer), ());
        salt.into_iter().for_each(|salt| self.trie.set(salt, Some(leaf(salt, ledger, peer, &head))));
    }

    /// That of the trie.
    pub fn root(&self) -> Option<Hash> {
        self.trie.root()
    }

    pub fn salt(&self, peer: PartitionId) -> Hash {
        self.leaves.get(&peer).map_or(Hash::ZERO, |leaf| leaf.salt)
    }

    pub fn path(&self, peer: PartitionId) -> Vec<Hash> {
        self.trie.path(&self.salt(peer))
    }

    fn epoch_start(&self) -> Height {
        self.epoch.map_or(0, |(_, height)| height)
    }

    /// The height of the last block that has anything new to prove.
    pub fn last_change(&self) -> Height {
        self.by_height.last().map_or(0, |(&(height, _), ())| height).max(self.epoch_start())
    }

    /// Those of which a proof from this height no longer says all. A new set must prove every head again.
    pub fn changed_after(&self, height: Height) -> impl Iterator<Item = PartitionId> {
        let first = if height < self.epoch_start() { 0 } else { height + 1 };
        self.by_height.range((first, PartitionId::MIN)..).map(|(&(_, peer), ())| peer)
    }
}
