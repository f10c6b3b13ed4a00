//! How a source proves its transfers, and the entries with which their destination orders them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use borsh::BorshSerialize;
use chimera_types::{Entry, Identity, Kind, LedgerId, PartitionId, Proof, Quorum, Sets, encode};

use crate::channels::peer_sets::Page;
use crate::channels::{Channel, Commitment, Transfer};
use crate::inventory::Inventory;
use crate::local::import::{
    ExportVersion, IMPORT_ITEMS_MAX, IMPORT_TAG, IMPORT_TRANSFER_BYTES_MAX, ImportBytes, PEER_HANDOVER_TAG,
    is_outdated, predates,
};
use crate::state::seals::{REVEAL_TAG, Reveal, SealKeys, tag};
use crate::state::side::{Side, SideSummary};

impl Inventory {
    /// Changes whenever [`Inventory::reveals`] may have more for the same export.
    pub fn accounts_version(&self) -> u64 {
        let from_base =
            |side: &Side, summary: &SideSummary| summary.channels.get(&side.base).map(|end| end.head.received);
        self.sides.iter().filter_map(|side| from_base(&side.state, &side.decided().summary)).sum()
    }

    /// The entries that reveal those of a ledger's accounts which every other ledger here admits under one same key,
    /// or which this side has already.
    pub(crate) fn reveals_with(&self, SealKeys { ledger, keys, authority }: &SealKeys) -> Vec<Entry> {
        let Some(own) = self.side(*ledger).map(|side| &side.decided().summary) else { return Vec::new() };
        if own.v2.seals.closed.is_empty() || self.partition.is_opened() {
            return Vec::new();
        }
        let others = self.sides.iter().filter(|side| side.state.ledger != *ledger).map(|side| {
            let summary = &side.decided().summary;
            let tags: BTreeSet<_> = summary.v2.seals.closed.values().flat_map(|sealed| &sealed.tags).collect();
            (side.state.ledger, summary, tags)
        });
        let others: Vec<_> = others.collect();
        let all_admit = |name: &str, identity: &Identity| {
            let mut others = others.iter();
            others.all(|(other, side, tags)| side.admits(name, identity) || tags.contains(&tag(*other, name, identity)))
        };
        let is_common = |name: &str| {
            authority
                .accounts
                .get(name)
                .is_some_and(|account| account.identities.iter().any(|key| all_admit(name, key)))
        };
        let reveals = keys.iter().map(|(name, &key)| (name, Reveal { ledger: *ledger, key }));
        // A base chain that forgot an account in a recovery admits it under a new seal, and this side still has the old keys.
        let is_known = |name: &str| own.authority.accounts.contains_key(name);
        let due = reveals.filter(|(name, reveal)| reveal.is_ready(own) && (is_known(name) || is_common(name)));
        due.map(|(_, reveal)| Entry::Application(encode(&(REVEAL_TAG, reveal)).into())).collect()
    }
}

/// What one partition can prove to another. [`Inventory::imports`] turns it into entries there.
#[derive(Debug, Clone)]
pub struct Export {
    pub ledger: LedgerId,
    pub from: PartitionId,
    pub to: PartitionId,
    proof: Proof,
    commitment: Commitment,
    outbox: Arc<VecDeque<Transfer>>,
    seal_keys: Option<SealKeys>,
    sets: Arc<Sets>,
}

impl Export {
    /// How many transfers it proves to have been sent.
    pub fn sent(&self) -> u64 {
        self.commitment.heads.get(self.ledger, self.to).map_or(0, |head| head.sent)
    }

    pub fn may_reveal(&self) -> bool {
        self.seal_keys.is_some()
    }
}

fn entry(tag: u8, value: &impl BorshSerialize) -> Entry {
    Entry::Application(encode(&(tag, value)).into())
}

impl Inventory {
    /// Changes whenever [`Inventory::exports`] has more to tell of the ledger's decided state. `sets` are this partition's.
    pub fn export_version(&self, ledger: LedgerId, sets: &Sets) -> ExportVersion {
        let Some(summary) = self.side(ledger).map(|side| &side.decided().summary) else {
            return ExportVersion::default();
        };
        let transfers: u64 = summary.channels.values().map(|channel| channel.head.sent + channel.head.received).sum();
        // Partners' handovers travel at once too, or a later move would have to wait for years of them.
        let handovers = sets.ledgers().iter().map(|&l| u64::from(sets.latest(l).id.epoch - sets.first(l).id.epoch));
        let events = transfers + u64::from(summary.set.id.epoch) + handovers.sum::<u64>();
        ExportVersion { events, approved: summary.v2.approved }
    }

    /// What `proof` shows to each of the ledger's other partitions. `sets` are this partition's.
    ///
    /// The ledger must have decided the block, which must not have been pruned yet.
    pub fn exports(&self, ledger: LedgerId, proof: &Proof, sets: &Sets) -> Vec<Export> {
        let block = proof.header.hash();
        let (Some(executed), Some(mark)) = (self.blocks.get(&block), self.side(ledger).and_then(|s| s.mark(&block)))
        else {
            return Vec::new();
        };
        // The destination may have been told otherwise of a partner's quorums, and one bad quorum spoils a proof.
        let (mut proof, sets) = (proof.clone(), Arc::new(sets.clone()));
        let own = |quorum: &Quorum| sets.weigh(quorum).is_ok_and(|ledgers| ledgers.contains(&ledger));
        proof.quorums.retain(|quorum| quorum.statement.kind == Kind::TwoA && own(quorum));
        // An idle channel needs the handovers too, or its other end would go on trusting the old keys.
        let handed_over = sets.latest_ids() != sets.first_ids();
        let has_news = |channel: &Channel| handed_over || channel.head.sent + channel.head.received > 0;
        let used = mark.summary.channels.iter().filter(|(_, channel)| has_news(channel));
        let export = |(&to, channel): (&PartitionId, &Channel)| Export {
            ledger,
            from: self.partition,
            to,
            proof: proof.clone(),
            commitment: executed.commitment.clone(),
            outbox: channel.outbox.clone(),
            seal_keys: SealKeys::of(ledger, &mark.summary).filter(|_| self.sides.len() == 1),
            sets: sets.clone(),
        };
        used.map(export).collect()
    }

    /// A replica that is behind may still have the channel of a proposal that was given up, with other ledgers.
    fn channel_for(&self, export: &Export) -> Option<&Channel> {
        let channel = self.side(export.ledger)?.decided().summary.channels.get(&export.from)?;
        let fits = channel.peer_sets.ledgers() == export.sets.ledgers() || channel.is_open;
        (fits && !self.has_drained(export)).then_some(channel)
    }

    fn has_drained(&self, export: &Export) -> bool {
        self.side(export.ledger).is_some_and(|side| side.decided().summary.is_drained(export.from))
    }

    /// Whether this partition and the export's source have been shown different sets of some ledger.
    pub fn disputes(&self, export: &Export) -> bool {
        let differs =
            |channel: &Channel| export.sets.ledgers().iter().any(|&l| export.sets.disputes(&channel.peer_sets, l));
        self.channel_for(export).is_some_and(differs)
    }

    /// Whether the export has more handovers for this partition than [`Inventory::imports`] gives at once, or its channel
    /// has yet to open here.
    pub fn lags_behind(&self, export: &Export) -> bool {
        let is_partial = |channel| Page::new(export.ledger, &export.sets, channel).is_partial();
        !self.has_drained(export) && self.channel_for(export).is_none_or(is_partial)
    }

    /// The next entries, in order, that bring this partition up to date with an export. Often there are none.
    pub fn imports(&self, export: &Export) -> Vec<Entry> {
        let entries = self.entries_for(export);
        entries.iter().filter_map(|entry| self.open_carried(entry)).for_each(|entry| self.disputes.believe(&entry));
        entries
    }

    /// The entries that make known here the accounts which every ledger now admits. They don't depend on the imports.
    pub fn reveals(&self, export: &Export) -> Vec<Entry> {
        export.seal_keys.as_ref().map(|keys| self.reveals_with(keys)).unwrap_or_default()
    }

    fn entries_for(&self, export: &Export) -> Vec<Entry> {
        let Export { ledger, proof, commitment: Commitment { heads, extracts }, outbox, sets, .. } = export;
        let Some(side) = self.side(*ledger).map(|side| &side.decided().summary) else { return Vec::new() };
        let channel = self.channel_for(export);
        let Some((channel, head)) = channel.zip(heads.get(*ledger, self.partition)) else { return Vec::new() };
        // Such an import could never be ordered, and its relayer would wait for that with the later handovers in hand.
        let cannot_open = !channel.is_open && proof.quorums.iter().any(|quorum| predates(quorum, side.set.id));
        let missing = head.sent.saturating_sub(channel.head.received).min(outbox.len() as u64) as usize;
        // An outdated proof has a successor, which this validator exports once it has executed the handover.
        let proves = (missing > 0 || head.received > channel.acknowledged())
            && !(cannot_open || is_outdated(proof, *ledger, sets) || is_outdated(proof, *ledger, &channel.peer_sets));
        let page = Page::new(*ledger, sets, channel);
        let mut entries: Vec<_> = page.handovers.iter().map(|handover| entry(PEER_HANDOVER_TAG, handover)).collect();
        if !(proves && page.reaches_own_set()) {
            return entries;
        }
        let mut proof = proof.clone();
        proof.quorums.iter_mut().for_each(|quorum| page.enclose(quorum, *ledger));

        let mut start = outbox.len() - missing;
        loop {
            let end = start + fitting(outbox.range(start..));
            let import = ImportBytes {
                ledger: *ledger,
                proof: proof.clone(),
                heads: heads.clone(),
                prior: outbox.get(start).map_or(head.chain, |transfer| transfer.prior),
                transfers: outbox.range(start..end).map(|transfer| transfer.bytes.clone()).collect(),
                later: outbox.range(end..).map(|transfer| transfer.digest).collect(),
            };
            entries
                .push(extracts.map_or_else(|| entry(IMPORT_TAG, &import), |root| entry(IMPORT_TAG, &(&import, root))));
            if end == outbox.len() {
                return entries;
            }
            start = end;
        }
    }
}

/// How many of the first transfers one import takes. That is at least one, if there is one.
fn fitting<'a>(transfers: impl Iterator<Item = &'a Transfer>) -> usize {
    let (mut items, mut bytes) = (0, 0);
    let fits = |&(index, transfer): &(usize, &Transfer)| {
        (items, bytes) = (items + transfer.items, bytes + transfer.bytes.len());
        index == 0 || (items <= IMPORT_ITEMS_MAX && bytes <= IMPORT_TRANSFER_BYTES_MAX)
    };
    transfers.enumerate().take_while(fits).count()
}
