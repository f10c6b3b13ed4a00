//! How transfers cross: the source exports them with a proof, and the destination orders them as imports.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::limits::PAIRING_WORK;
use chimera_ops::wire::PoolDigest;
use chimera_types::{
    BLOCK_WORK_MAX, Entry, Hash, Kind, LedgerId, Network, PartitionId, Proof, Quorum, Rules, SetId, Sets, ValidatorSet,
    encode,
};

use crate::Inventory;
use crate::business::ACCOUNTS_MAX;
use crate::channel::{Channel, ChannelHead, Commitment, Heads, Item, Transfer, extend_chain};
use crate::disclosure::SealKeys;
use crate::execute::Checks;
use crate::peer_sets::Page;
use crate::pools::Change;
use crate::side::Side;

pub const IMPORT_TAG: u8 = 2;
pub const PEER_HANDOVER_TAG: u8 = 3;
const IMPORT_ITEMS_MAX: u32 = 8_192;
const IMPORT_TRANSFER_BYTES_MAX: usize = 1 << 20;
const ITEM_WORK: u64 = 12;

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

/// Tells apart what a side has to export at two times. The default is that of a side with nothing to tell.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ExportVersion {
    events: u64,
    /// An approval that replaces another begins its channel anew, so the count of events can repeat.
    approved: Option<(PartitionId, Hash)>,
}

impl Export {
    pub fn may_reveal(&self) -> bool {
        self.seal_keys.is_some()
    }
}

/// The root of the proven block's extracts follows, unless that is older than those.
#[derive(BorshSerialize, BorshDeserialize)]
struct ImportBytes {
    ledger: LedgerId,
    proof: Proof,
    heads: Heads,
    /// The chain's hash before the first of `transfers`.
    prior: Hash,
    transfers: Vec<Bytes>,
    /// The digests of the transfers between those and the head.
    later: Vec<Hash>,
}

/// Transfers that lead to a header's commitment. Whether that header was decided is still to be checked.
pub struct Import {
    pub ledger: LedgerId,
    proof: Proof,
    head: ChannelHead,
    first: u64,
    transfers: Vec<Vec<Item>>,
}

impl Import {
    pub fn open(mut bytes: &[u8], partition: PartitionId) -> Option<Import> {
        let ImportBytes { ledger, proof, heads, prior, transfers, later } =
            ImportBytes::deserialize(&mut bytes).ok()?;
        let extracts = (!bytes.is_empty()).then(|| borsh::from_slice(bytes)).transpose().ok()?;
        let commitment = Commitment { heads, extracts };
        let head =
            commitment.heads.get(ledger, partition).filter(|_| commitment.digest() == proof.header.results.channels)?;
        let first = head.sent.checked_sub((transfers.len() + later.len()) as u64)?;
        let digests = transfers.iter().map(|bytes| Hash::of_bulk(bytes)).chain(later);
        if digests.fold(prior, extend_chain) != head.chain {
            return None;
        }
        let items = |mut rest: &[u8]| {
            let next = || (!rest.is_empty()).then(|| Item::deserialize(&mut rest).ok().filter(Item::is_valid));
            std::iter::from_fn(next).collect::<Option<_>>()
        };
        let transfers = transfers.iter().map(|bytes| items(bytes)).collect::<Option<_>>()?;
        Some(Import { ledger, proof, head, first, transfers })
    }

    pub fn source(&self) -> PartitionId {
        self.proof.header.draft.partition
    }

    pub fn quorums(&self) -> &[Quorum] {
        &self.proof.quorums
    }

    pub fn work(&self) -> u64 {
        // An order to revoke looks up many pools.
        let weight = |item: &Item| if let Item::Revoke(pools, ..) = item { 1 + pools.len() / 16 } else { 1 };
        let items: usize = self.transfers.iter().flatten().map(weight).sum();
        let work = PAIRING_WORK * self.proof.quorums.len() as u64 + ITEM_WORK * items as u64;
        // An enclosed set may need a pairing for each card, so such an import has a block to itself.
        let plain = self.proof.quorums.iter().all(|quorum| quorum.enclosed.is_empty());
        if plain { work } else { work.max(BLOCK_WORK_MAX) }
    }

    pub fn brings_units(&self) -> bool {
        self.transfers.iter().flatten().any(|item| matches!(item, Item::Units(_)))
    }

    /// Whether it has a transfer or an acknowledgement that the channel lacks, on the word of a set that still counts.
    pub fn is_news(&self, channel: &Channel, rules: Rules) -> bool {
        let adds = self.head.received.min(channel.head.sent) > channel.acknowledged()
            || (!self.transfers.is_empty() && self.first + self.transfers.len() as u64 > channel.head.received);
        adds && !(rules.distrusts_retired_sets() && is_outdated(&self.proof, self.ledger, &channel.peer_sets))
    }

    /// Whether the channel has the transfers before these, and the sets that signed the proof.
    ///
    /// A closed channel may hear of no handover for years, so only the side's `present` set can open it.
    pub fn is_ready(&self, channel: &Channel, present: &Arc<ValidatorSet>) -> bool {
        let is_present = |quorum: &Quorum| quorum.statement.ballot.sets.contains(&present.id);
        (self.transfers.is_empty() || self.first <= channel.head.received)
            && self.proof.quorums.iter().all(|quorum| channel.can_read(quorum))
            && (channel.is_open || (channel.peer_sets.has(present) && self.proof.quorums.iter().all(is_present)))
    }

    pub fn is_proven(&self, channel: &Channel) -> bool {
        self.proof.verify(&channel.peer_sets).is_ok_and(|proven| proven.decided_by.contains(&self.ledger))
    }
}

/// Whether a proof rests on a set of `ledger` that has handed over, for anything but the block in which it did so.
///
/// That block's header commits to all that was sent before, so no other word of the old set is ever needed. Nor are the
/// old set's keys or the handovers before the last one.
fn is_outdated(proof: &Proof, ledger: LedgerId, sets: &Sets) -> bool {
    proof.quorums.iter().any(|Quorum { statement, .. }| {
        let retired = statement.ballot.sets.iter().find(|&&set| set.ledger == ledger && sets.has_retired(set));
        retired.is_some_and(|set| sets.handover(set.next()).is_none_or(|last| last.header.hash() != statement.block))
    })
}

fn predates(quorum: &Quorum, present: SetId) -> bool {
    quorum.statement.ballot.sets.iter().any(|set| set.ledger == present.ledger && *set < present)
}

impl Side {
    pub fn import(&mut self, network: &Network, import: Import, checks: Checks) {
        let (rules, from_base) = (self.summary.rules, import.source() == network.base_chain(self.ledger));
        let Some(channel) = self.summary.channels.get_mut(&import.source()) else { return };
        if !(import.is_news(channel, rules) && import.is_ready(channel, &self.summary.set)) {
            return;
        }
        if checks == Checks::All && !import.is_proven(channel) {
            channel.head.unproven += 1;
            return;
        }
        let source = import.source();
        channel.acknowledge(import.head.received);
        let known = channel.head.received.saturating_sub(import.first) as usize;
        channel.head.received += import.transfers.len().saturating_sub(known) as u64;
        if !channel.is_open {
            self.welcome(import.source());
        }
        for mut item in import.transfers.into_iter().skip(known).flatten() {
            if rules.refuses_weak_keys() {
                item.drop_weak_keys();
            }
            if let Item::Fence(fence) = item {
                self.on_fence(source, fence);
            } else if from_base || !(item.is_policy() && rules.distrusts_retired_sets()) {
                self.receive(item);
            }
        }
    }

    /// Applies an item, whether it came through a channel or is for this very partition.
    pub fn receive(&mut self, item: Item) {
        let pools = &mut self.pools;
        match item {
            Item::Units(lot) => {
                let Some(pool) = self.pool_for(&lot.pool) else { return };
                let pools = &mut self.pools;
                // Only a ledger beyond its bound sends units that are here. Sorting them out could cost a pass over each pool.
                if !(self.summary.rules.meters_work() && pools.present(pool).intersects(&lot.units)) {
                    let new = lot.units.without(&pools.present(pool).intersection(&lot.units));
                    pools.change(pool, Change::Arrive, &new);
                }
            }
            Item::Withdrawn(lot) => {
                if let Some(pool) = pools.find(&PoolDigest::of(&lot.pool))
                    && let Some(issued) = pools.issued(pool).map(|issued| issued.intersection(&lot.units))
                {
                    pools.change(pool, Change::Revoke, &issued);
                }
            }
            Item::Retire(name) => self.retire(&name),
            Item::Fence(_) => {}
            Item::Account(name, account) => {
                let accounts = &mut Arc::make_mut(&mut self.summary.authority).accounts;
                if accounts.len() < ACCOUNTS_MAX || accounts.contains_key(&name) {
                    accounts.insert(name, account);
                }
            }
            Item::Sealed(sealed) => self.receive_sealed(sealed),
            Item::FirstPolicy(name, _) if pools.find(&PoolDigest::of(&name)).is_some() => {}
            Item::Policy(name, policy) | Item::FirstPolicy(name, policy) => self.replace_policy(&name, policy),
            Item::Operators(identities) => Arc::make_mut(&mut self.summary.authority).operators = identities,
            Item::Close(lot, closes) => self.close(&lot, closes),
            Item::PoolRules(pool, rules) => self.set_rules(&pool, rules),
            Item::Revoke(pools, units, reason) => self.order_revocation(&pools, units, reason),
            Item::Claim(digest, unit, claim) => {
                let pool = pools.find(&digest).into_iter();
                pool.for_each(|pool| self.summary.v2.pulls.note_arrival((pool, unit), claim.clone(), pools.time_ms));
            }
            Item::Quota(digest, round, news) => self.hear_of_cap(&digest, round, news),
            Item::Open(introduction) => self.meet(*introduction),
            Item::Rules(number) => self.summary.v2.consent = self.summary.v2.consent.max(number),
        }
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
            seal_keys: SealKeys::of(ledger, &mark.summary),
            sets: sets.clone(),
        };
        used.map(export).collect()
    }

    fn channel_for(&self, export: &Export) -> Option<&Channel> {
        self.side(export.ledger)?.decided().summary.channels.get(&export.from)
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
        self.channel_for(export).is_none_or(|channel| Page::new(export.ledger, &export.sets, channel).is_partial())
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
        let channel = side.channels.get(&export.from);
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
