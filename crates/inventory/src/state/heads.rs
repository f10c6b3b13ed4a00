//! What the end of a block does to a side's channels, and how a snapshot has them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Hash, Height, PartitionId, SetId};

use crate::channels::heads::ChannelHead;
use crate::channels::introduction::Introduction;
use crate::channels::{Channel, Transfer};
use crate::state::side::Side;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SavedChannel {
    peer: PartitionId,
    head: ChannelHead,
    salt: Hash,
    outbox: Arc<VecDeque<Transfer>>,
    is_open: bool,
    peer_sets: Option<Introduction>,
}

impl Side {
    /// In a side's first block under rules 4. Every head is then new to the trie.
    pub fn upgrade_channels(&mut self) {
        self.summary.channels = self.summary.channels.iter().map(|(&peer, channel)| (peer, channel.clone())).collect();
        self.drop_needless_sets();
    }

    fn drop_needless_sets(&mut self) {
        let is_spoke = |peer| self.partition == self.base || peer == self.base;
        let needless = self.summary.channels.touched().filter(|&(&peer, channel)| {
            channel.peer_sets.is_some() && channel.is_open && (is_spoke(peer) || self.summary.is_drained(peer))
        });
        for peer in Vec::from_iter(needless.map(|(&peer, _)| peer)) {
            self.summary.channels.get_mut(&peer).into_iter().for_each(|channel| channel.peer_sets = None);
        }
    }

    /// Ends a block's sending.
    pub fn flush(&mut self) {
        for (to, open) in std::mem::take(&mut self.sending) {
            self.summary.channels.get_mut(&to).into_iter().zip([open]).for_each(|(channel, open)| channel.send(open));
        }
        if self.summary.rules.voters_check_imports() {
            self.drop_needless_sets();
        }
    }

    /// Salts the heads that a block has changed. `set` votes on it.
    pub fn commit_heads(&mut self, set: SetId, height: Height) {
        let secret = Some(self.summary.v2.secret).filter(|_| self.summary.rules.has_tree_of_heads());
        let salt = |peer| Some(Hash::of("chimera/4/head-salt", &(secret?, set.ledger, peer)));
        self.summary.channels.end_block(set, height, salt);
    }

    pub fn saved_channels(&self) -> Vec<SavedChannel> {
        let channels = &self.summary.channels;
        let saved = |(&peer, channel): (&PartitionId, &Channel)| SavedChannel {
            peer,
            head: channel.head,
            salt: channels.salt(peer),
            outbox: channel.outbox.clone(),
            is_open: channel.is_open,
            peer_sets: (channel.peer_sets.as_ref())
                .map(|sets| Introduction { last: sets.tail(usize::MAX), ..Introduction::of(sets) }),
        };
        channels.iter().map(saved).collect()
    }

    pub fn restore_channels(&mut self, saved: Vec<SavedChannel>, height: Height) {
        let salts = BTreeMap::from_iter(saved.iter().map(|channel| (channel.peer, channel.salt)));
        let restored = saved.into_iter().map(|SavedChannel { peer, head, outbox, is_open, peer_sets, .. }| {
            let mut channel = Channel::new(peer_sets.map(|sets| sets.into_sets(&self.network)), is_open);
            (channel.head, channel.outbox) = (head, outbox);
            (peer, channel)
        });
        self.summary.channels = restored.collect();
        self.summary.channels.end_block(self.summary.set.id, height, |peer| salts.get(&peer).copied());
    }
}
