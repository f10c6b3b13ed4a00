//! Counts blocks and messages by kind, which tells what a booking costs the network.
//!
//! A block is counted only by its leader and a message only by its sender, so the counts of all processes add up. They
//! have no label for the partition, since a process may have a thousand.

use std::collections::BTreeMap;

use chimera_consensus::{Message, Proposal};
use chimera_types::{Ballot, Block, Entry, Height, Identity};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

type Label = (&'static str, &'static str);

#[derive(Clone, Default)]
pub(crate) struct Kinds {
    blocks: Family<[Label; 2], Counter>,
    messages: Family<[Label; 1], Counter>,
}

impl Kinds {
    pub fn register(&self, registry: &mut Registry) {
        registry.register("chimera_blocks_proposed", "Blocks that this validator proposed", self.blocks.clone());
        registry.register("chimera_messages_sent", "Messages that replicas sent to peers", self.messages.clone());
    }

    pub fn counter(&self, me: Identity, ledgers: usize) -> KindCounter {
        KindCounter { kinds: self.clone(), me, ledgers, messages: BTreeMap::new(), last_proposed: None }
    }
}

/// Counts what one partition sends.
pub(crate) struct KindCounter {
    kinds: Kinds,
    me: Identity,
    /// How many the partition has.
    ledgers: usize,
    /// Spares each message the family's lock.
    messages: BTreeMap<&'static str, Counter>,
    last_proposed: Option<(Ballot, Height)>,
}

impl KindCounter {
    pub fn sent(&mut self, message: &Message, peers: usize) {
        let counter = |kind: &&'static str| self.kinds.messages.get_or_create_owned(&[("kind", kind)]);
        self.messages.entry(message.into()).or_insert_with_key(counter).inc_by(peers as u64);
        if let Message::Proposal(proposal) = message
            && proposal.route.aggregators.first() == Some(&self.me)
        {
            self.proposed(proposal);
        }
    }

    /// A leader sends the same proposal several times.
    fn proposed(&mut self, Proposal { ballot, block, .. }: &Proposal) {
        let draft = &block.header.draft;
        if self.last_proposed.as_ref().is_some_and(|(last, height)| last == ballot && draft.height <= *height) {
            return;
        }
        self.last_proposed = Some((ballot.clone(), draft.height));
        let chain = match (self.ledgers, draft.links.len()) {
            (1, _) => "base",
            (_, 1) => "solo",
            _ => "joint",
        };
        self.kinds.blocks.get_or_create(&[("chain", chain), ("kind", kind_of(block))]).inc();
    }
}

/// The first of these that it is or has.
fn kind_of(Block { header, entries }: &Block) -> &'static str {
    let has = |tag| entries.iter().any(|entry| matches!(entry, Entry::Application(bytes) if bytes.starts_with(&[tag])));
    let kinds = [
        ("merge", header.draft.is_merge()),
        ("handover", !header.results.handovers.is_empty()),
        ("batch", has(chimera_ops::BATCH_TAG)),
        ("import", has(chimera_inventory::IMPORT_TAG)),
        ("empty", entries.is_empty()),
    ];
    kinds.into_iter().find(|(_, fits)| *fits).map_or("other", |(kind, _)| kind)
}
