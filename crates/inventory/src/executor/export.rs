//! How a source proves its transfers, and the entries with which their destination orders them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use borsh::BorshSerialize;
use chimera_types::{Entry, Hash, Height, Identity, Kind, LedgerId, PartitionId, Proof, Quorum, Sets, encode};

use crate::channels::heads::{ChannelHead, Commitment, Heads, ShownHead, join_all};
use crate::channels::peer_sets::{Page, is_outdated};
use crate::channels::{Channel, Item, Transfer};
use crate::inventory::Inventory;
use crate::inventory::sources::with_partners;
use crate::local::import::{
    IMPORT_ITEMS_MAX, IMPORT_TAG, IMPORT_TRANSFER_BYTES_MAX, ImportBytes, OLD_IMPORT_TAG, PEER_HANDOVER_TAG, predates,
};
use crate::state::seals::{REVEAL_TAG, Reveal, SealKeys, tag};
use crate::state::side::{Side, SideSummary};

/// An outbox within these is far from holding up a pull.
const UNHURRIED_TRANSFERS_MAX: usize = 32;
const UNHURRIED_BYTES_MAX: usize = 64 << 10;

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
    /// How many were made at once.
    pub among: usize,
    proof: Proof,
    head: ChannelHead,
    shown: Shown,
    outbox: Arc<VecDeque<Transfer>>,
    seal_keys: Option<SealKeys>,
    sets: Arc<Sets>,
}

/// What leads from a head to its header.
#[derive(Debug, Clone)]
enum Shown {
    Own(ShownHead),
    /// Before rules 4, with the root of the extracts.
    All(Heads, Option<Hash>),
}

/// Tells apart what a side has to export at two times. The default is that of a side with nothing to tell.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ExportVersion {
    last_change: Height,
    /// An [old channel](crate::channels::peer_sets) needs each of these, of all the partition's ledgers.
    handovers: u64,
}

impl Export {
    /// How many transfers it proves to have been sent.
    pub fn sent(&self) -> u64 {
        self.head.sent
    }

    /// Those of its source.
    pub fn sets(&self) -> &Arc<Sets> {
        &self.sets
    }

    /// That of the block which proves it.
    pub fn time_ms(&self) -> u64 {
        self.proof.header.draft.time_ms
    }

    /// Whether units are among its transfers after the first `received`. A booking or a move waits for those.
    pub fn brings_units(&self, received: u64) -> bool {
        let missing = self.outbox.iter().rev().take(self.head.sent.saturating_sub(received) as usize);
        missing.flat_map(Transfer::items).any(|item| matches!(item, Item::Units(_) | Item::Onward(..)))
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
        let handovers =
            sets.ledgers().iter().map(|&l| u64::from(sets.last_handover(l).map_or(0, |last| last.set.id.epoch)));
        ExportVersion { last_change: summary.channels.last_change(), handovers: handovers.sum() }
    }

    /// What `proof` shows to each of the ledger's other partitions. `sets` are this partition's.
    ///
    /// The ledger must have decided the block, which must not have been pruned yet.
    pub fn exports(&self, ledger: LedgerId, proof: &Proof, sets: &Sets) -> Vec<Export> {
        self.exports_since(ExportVersion::default(), ledger, proof, sets)
    }

    /// The same, but only for those to which it shows more than the exports of an earlier version did.
    pub fn exports_since(&self, told: ExportVersion, ledger: LedgerId, proof: &Proof, sets: &Sets) -> Vec<Export> {
        let block = proof.header.hash();
        let summary = |ledger| Some(&self.side(ledger)?.mark(&block)?.summary);
        let Some((executed, own)) = self.blocks.get(&block).zip(summary(ledger)) else { return Vec::new() };
        // One quorum is enough, and a solo one needs no partner's keys.
        let is_own = |quorum: &&Quorum| sets.weigh(quorum).is_ok_and(|ledgers| ledgers.contains(&ledger));
        let decisions = proof.quorums.iter().filter(|q| (q.statement.kind, q.statement.block) == (Kind::TwoA, block));
        let decision = decisions.filter(is_own).min_by_key(|quorum| quorum.statement.ballot.sets.len());
        let quorums = Vec::from_iter(decision.cloned());
        let proof = Proof { header: proof.header.clone(), descendants: Vec::new(), quorums };

        let version = self.export_version(ledger, sets);
        let goes_on = told.handovers == version.handovers && told.last_change <= version.last_change;
        let changed = own.channels.changed_after(if goes_on { told.last_change } else { 0 });
        let has_news = |peer: &PartitionId| version.handovers > 0 || own.channels[peer].head != ChannelHead::default();
        let roots = |ledgers: &dyn Fn(LedgerId) -> bool| {
            let links = proof.header.draft.links.iter().filter(|link| ledgers(link.set.ledger));
            Vec::from_iter(links.filter_map(|link| summary(link.set.ledger)?.channels.root()))
        };
        let others =
            Vec::from_iter(join_all(roots(&|other| other < ledger)).into_iter().chain(roots(&|other| other > ledger)));
        let (sets, seal_keys) = (Arc::new(sets.clone()), SealKeys::of(ledger, own).filter(|_| self.sides.len() == 1));
        let destinations = Vec::from_iter(changed.filter(has_news));
        let among = destinations.len();
        let export = |to: PartitionId| {
            let Channel { head, outbox, .. } = own.channels[&to].clone();
            let shown = match executed.commitment.clone() {
                Commitment::Tree { extracts, .. } => {
                    let (salt, path) = (own.channels.salt(to), [own.channels.path(to), others.clone()].concat());
                    Shown::Own(ShownHead { head, salt, path, extracts })
                }
                Commitment::List { heads, extracts } => Shown::All(heads, extracts),
            };
            let (proof, seal_keys, sets) = (proof.clone(), seal_keys.clone(), sets.clone());
            Export { ledger, from: self.partition, to, among, proof, head, shown, outbox, seal_keys, sets }
        };
        destinations.into_iter().map(export).collect()
    }

    /// Takes the sets of this validator's replica of a shared partition, with which a base chain checks imports from there.
    pub fn learn_sets(&self, sets: &Arc<Sets>) {
        self.sources.learn(sets);
    }

    /// A replica that is behind may still have the channel of a proposal that was given up, with other ledgers.
    fn channel_for(&self, export: &Export) -> Option<&Channel> {
        let channel = self.side(export.ledger)?.decided().summary.channels.get(&export.from)?;
        let fits = channel.is_open || channel.peer_sets.iter().all(|sets| sets.ledgers() == export.sets.ledgers());
        (fits && !self.has_drained(export)).then_some(channel)
    }

    fn has_drained(&self, export: &Export) -> bool {
        self.side(export.ledger).is_some_and(|side| side.decided().summary.is_drained(export.from))
    }

    /// Whether validators may have been shown other sets of some ledger than the export's source has.
    pub fn disputes(&self, export: &Export) -> bool {
        self.channel_for(export).is_some_and(|channel| match &channel.peer_sets {
            None => self.sources.doubts(export.from),
            Some(known) => export.sets.ledgers().iter().any(|&ledger| export.sets.disputes(known, ledger)),
        })
    }

    /// Whether [`Inventory::imports`] may give more for this export later: once its channel has opened here, or this side has
    /// reached its set.
    pub fn lags_behind(&self, export: &Export) -> bool {
        let present = self.side(export.ledger).map(|side| side.decided().summary.set.id);
        let lags = |channel: &Channel| match &channel.peer_sets {
            None => present < export.proof.header.draft.link(export.ledger).map(|link| link.set),
            Some(known) => Page::new(export.ledger, &export.sets, known).is_partial(),
        };
        !self.has_drained(export) && self.channel_for(export).is_none_or(lags)
    }

    /// Whether decided blocks have brought all of an export's transfers and acknowledgments.
    pub fn has_imported(&self, export: &Export) -> bool {
        let ChannelHead { sent, received, .. } = export.head;
        self.channel_for(export).is_some_and(|end| end.head.received >= sent && end.acknowledged() >= received)
            && self.imports(export).is_empty()
    }

    /// If all that an export brings is the acknowledgment of a few pulls, for which nothing waits: how many transfers are
    /// acknowledged without it.
    pub fn acknowledges_only_pulls(&self, export: &Export) -> Option<u64> {
        let end = self.channel_for(export).filter(|end| end.is_open && end.peer_sets.is_none())?;
        let is_bare = end.head.received >= export.head.sent
            && (end.acknowledged() + 1..=end.head.sent).contains(&export.head.received);
        let is_short = end.outbox.len() <= UNHURRIED_TRANSFERS_MAX && end.outbox_bytes() <= UNHURRIED_BYTES_MAX;
        let claims = || end.undelivered(0).filter(|(_, item)| matches!(item, Item::Claim(..)));
        let are_pulls = || BTreeSet::from_iter(claims().map(|(transfer, _)| transfer)).len() == end.outbox.len();
        (is_bare && is_short && are_pulls()).then(|| end.acknowledged())
    }

    /// The next entries, in order, that bring this partition up to date with an export. Often there are none.
    pub fn imports(&self, export: &Export) -> Vec<Entry> {
        let Export { ledger, head, sets, .. } = export;
        let present = self.side(*ledger).map(|side| side.decided().summary.set.id);
        let Some((channel, present)) = self.channel_for(export).zip(present) else { return Vec::new() };
        let missing = head.sent.saturating_sub(channel.head.received).min(export.outbox.len() as u64) as usize;
        let (is_news, mut proof) = (missing > 0 || head.received > channel.acknowledged(), export.proof.clone());
        // An outdated proof has a successor, which this validator exports once its source has gone on.
        let is_old = predates(&proof, present);
        self.sources.learn(sets);
        let Some(known) = &channel.peer_sets else {
            if self.sources.doubts(export.from) {
                proof.quorums.iter_mut().for_each(|quorum| *quorum = with_partners(sets, quorum, *ledger));
            }
            let is_due = is_news && !is_old && !self.lags_behind(export);
            // A solo side may have no room for the transfers, and its units can't go home through a slow channel.
            let is_solo = self.side(*ledger).is_some_and(|side| side.decided().summary.outage.has_begun());
            let goes_ahead = is_solo && missing > 0 && channel.is_slow() && head.received > channel.acknowledged();
            let counts = goes_ahead.then_some(0).into_iter().chain([missing]).filter(|_| is_due);
            return counts.flat_map(|count| export.entries(&proof, count)).collect();
        };
        let page = Page::new(*ledger, sets, known);
        let mut entries = Vec::from_iter(page.handovers.iter().map(|handover| entry(PEER_HANDOVER_TAG, handover)));
        let is_void =
            (is_old && !channel.is_open) || [sets, known].iter().any(|sets| is_outdated(&proof, *ledger, sets));
        if is_news && !is_void && page.reaches_own_set() {
            proof.quorums.iter_mut().for_each(|quorum| page.enclose(quorum, *ledger));
            entries.extend(export.entries(&proof, missing));
        }
        entries.iter().filter_map(|entry| self.open_carried(entry)).for_each(|entry| self.disputes.believe(&entry));
        entries
    }

    /// The entries that make known here the accounts which every ledger now admits. They don't depend on the imports.
    pub fn reveals(&self, export: &Export) -> Vec<Entry> {
        export.seal_keys.as_ref().map(|keys| self.reveals_with(keys)).unwrap_or_default()
    }
}

impl Export {
    /// The imports of its last transfers. There is at least one, which may only acknowledge.
    fn entries(&self, proof: &Proof, missing: usize) -> Vec<Entry> {
        let Export { ledger, head, outbox, .. } = self;
        let (mut entries, mut start) = (Vec::new(), outbox.len() - missing);
        loop {
            let end = start + fitting(outbox.range(start..));
            let (ledger, proof) = (*ledger, proof.clone());
            let prior = outbox.get(start).map_or(head.chain, |transfer| transfer.prior);
            let transfers = outbox.range(start..end).map(|transfer| transfer.bytes.clone()).collect();
            let later = outbox.range(end..).map(|transfer| transfer.digest).collect();
            entries.push(match &self.shown {
                Shown::Own(heads) => entry(IMPORT_TAG, &ImportBytes { ledger, proof, heads, prior, transfers, later }),
                Shown::All(heads, extracts) => {
                    let import = ImportBytes { ledger, proof, heads, prior, transfers, later };
                    extracts
                        .map_or_else(|| entry(OLD_IMPORT_TAG, &import), |root| entry(OLD_IMPORT_TAG, &(&import, root)))
                }
            });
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
