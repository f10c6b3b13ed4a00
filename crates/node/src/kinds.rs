//! Counts blocks, messages, signatures and timeouts by kind, which tells what a booking costs the network.
//!
//! A block is counted only by its leader and a message only by its sender, so the counts of all processes add up. They
//! have no label for the partition, since a process may have a thousand.

use std::collections::BTreeMap;

use chimera_consensus::{Message, Note, Output};
use chimera_types::{Ballot, Block, Effort, Entry, Height, Identity};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

type Label = (&'static str, &'static str);

#[derive(Clone, Default)]
pub(crate) struct Kinds {
    blocks: Family<[Label; 2], Counter>,
    messages: Family<[Label; 1], Counter>,
    timeouts: Family<[(&'static str, String); 1], Counter>,
}

impl Kinds {
    pub fn register(&self, registry: &mut Registry) {
        registry.register("chimera_blocks_proposed", "Blocks that this validator proposed", self.blocks.clone());
        registry.register("chimera_messages_sent", "Messages that replicas sent to peers", self.messages.clone());
        registry.register("chimera_timeouts", "Times that a replica asked for another ballot", self.timeouts.clone());
        registry.register_collector(Box::new(Signatures));
    }

    /// For a message that no one partition sends.
    pub fn note_sent(&self, kind: &'static str) {
        self.messages.get_or_create(&[("kind", kind)]).inc();
    }

    pub fn count_messages(&self, kind: &'static str, peers: usize) {
        self.messages.get_or_create(&[("kind", kind)]).inc_by(peers as u64);
    }

    pub fn counter(&self, me: Identity, ledgers: usize) -> KindCounter {
        KindCounter { kinds: self.clone(), me, ledgers, messages: BTreeMap::new(), last_proposed: None }
    }
}

#[derive(Debug)]
struct Signatures;

impl Collector for Signatures {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let mut family = encoder.encode_descriptor(
            "chimera_signatures",
            "Signatures made and checked.",
            None,
            MetricType::Counter,
        )?;
        Effort::NAMED.iter().try_for_each(|&(effort, kind)| {
            ConstCounter::new(effort.count()).encode(family.encode_family(&[("kind", kind)])?)
        })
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
            self.proposed(&proposal.ballot, &proposal.block);
        }
    }

    pub fn observe(&self, output: &Output) {
        if let Output::Noted(Note::TimedOut(reason)) = output {
            self.kinds.timeouts.get_or_create(&[("reason", reason.to_string())]).inc();
        }
    }

    /// A leader sends the same proposal several times.
    pub fn proposed(&mut self, ballot: &Ballot, block: &Block) {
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
