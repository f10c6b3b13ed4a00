//! How a destination checks and applies the transfers that its peer has proven.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::limits::PAIRING_WORK;
use chimera_types::{
    BLOCK_WORK_MAX, Hash, LedgerId, Network, PartitionId, Proof, Quorum, Rules, SetId, Sets, ValidatorSet,
};

use crate::channels::{Channel, ChannelHead, Commitment, GREETING, Heads, Item, NO_PULLS, extend_chain};
use crate::policy::quotas::News;
use crate::state::side::Side;

pub const IMPORT_TAG: u8 = 2;
pub const PEER_HANDOVER_TAG: u8 = 3;
pub const IMPORT_ITEMS_MAX: u32 = 8_192;
pub const IMPORT_TRANSFER_BYTES_MAX: usize = 1 << 20;
const ITEM_WORK: u64 = 12;
/// One import sorts out no more, so that a faulty ledger can't make it slow.
const TWIN_RUNS_MAX: usize = 1 << 15;

/// Which of a block's batches and imports have their signatures verified. That is most of the cost of a small block.
#[derive(Clone, Copy, PartialEq)]
pub enum Checks {
    All,
    None,
}

/// Tells apart what a side has to export at two times. The default is that of a side with nothing to tell.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ExportVersion {
    pub events: u64,
    /// An approval that replaces another begins its channel anew, so the count of events can repeat.
    pub approved: Option<(PartitionId, Hash)>,
}

/// The root of the proven block's extracts follows, unless that is older than those.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ImportBytes {
    pub ledger: LedgerId,
    pub proof: Proof,
    pub heads: Heads,
    /// The chain's hash before the first of `transfers`.
    pub prior: Hash,
    pub transfers: Vec<Bytes>,
    /// The digests of the transfers between those and the head.
    pub later: Vec<Hash>,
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
        let weight = |item: &Item| match item {
            Item::Onward(.., claims) => 1 + claims.len() / 16,
            Item::Recall(pools) => 1 + pools.len(),
            Item::Revoke(pools, ..) => 1 + pools.len() / 16,
            Item::Quota(.., News::Yield(_, accounts)) => 1 + accounts.len() / 32,
            _ => 1,
        };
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
pub fn is_outdated(proof: &Proof, ledger: LedgerId, sets: &Sets) -> bool {
    proof.quorums.iter().any(|Quorum { statement, .. }| {
        let retired = statement.ballot.sets.iter().find(|&&set| set.ledger == ledger && sets.has_retired(set));
        retired.is_some_and(|set| sets.handover(set.next()).is_none_or(|last| last.header.hash() != statement.block))
    })
}

pub fn predates(quorum: &Quorum, present: SetId) -> bool {
    quorum.statement.ballot.sets.iter().any(|set| set.ledger == present.ledger && *set < present)
}

impl Side {
    pub fn import(&mut self, network: &Network, import: Import, checks: Checks) {
        let (rules, from_base) = (self.summary.rules, import.source() == network.base_chain(self.ledger));
        let is_live = !self.summary.is_drained(import.source());
        let Some(channel) = self.summary.channels.get_mut(&import.source()).filter(|_| is_live) else { return };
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
        if from_base && rules.recovery_compares_policies() {
            self.summary.heard.note(import.proof.header.draft.time_ms, channel.head.received >= import.head.sent);
        }
        if !channel.is_open {
            self.welcome(import.source());
        }
        let (mut twins, mut was_pulled) = (0, false);
        for mut item in import.transfers.into_iter().skip(known).flatten() {
            if rules.refuses_weak_keys() {
                item.drop_weak_keys();
            }
            if let Item::Units(lot) = &mut item
                && twins < TWIN_RUNS_MAX
            {
                twins += self.drop_twins(lot);
            }
            was_pulled |= matches!(item, Item::Claim(..));
            self.note_withdrawal(source, &item);
            match item {
                Item::Rules(GREETING) => self.forget_wishes_of(source),
                Item::Rules(NO_PULLS) if !from_base => self.heed_wish_for_no_pulls(source),
                Item::Fence(fence) => self.on_fence(source, fence),
                Item::EndOfMove(peer, count) => self.on_end_of_move(source, peer, count),
                Item::EndOfNews(plan) => self.on_end_of_news(source, plan),
                Item::Knows(account) => self.introduce_account(source, &account),
                item if from_base || self.heeds(source, &item) => self.receive(item),
                _ => {}
            }
        }
        if was_pulled {
            self.discourage_pulls(source);
        }
    }
}
