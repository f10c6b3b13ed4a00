//! How a destination applies the transfers that its peer has proven.
//!
//! An import counts only if the ledger's set in the block that takes it has decided the source's block too, so no retired key
//! can forge one. Execution checks all but that quorum's signature, which it [leaves to voters](crate::inventory::sources).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::limits::PAIRING_WORK;
use chimera_types::{
    BLOCK_WORK_MAX, Hash, Kind, LedgerId, PartitionId, Proof, Quorum, Rules, SetId, Sets, ValidatorSet,
};

use crate::channels::heads::{ChannelHead, Commitment, Heads, ShownHead};
use crate::channels::peer_sets::{can_read, is_outdated};
use crate::channels::{Channel, GREETING, Item, NO_PULLS, extend_chain};
use crate::policy::quotas::News;
use crate::state::side::Side;

pub const IMPORT_TAG: u8 = 9;
/// That of an import whose source's block is older than rules 4.
pub const OLD_IMPORT_TAG: u8 = 2;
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

/// `H` is a [`ShownHead`]. In an old import it is all [`Heads`], and the root of the block's extracts follows, if it has any.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ImportBytes<H> {
    pub ledger: LedgerId,
    pub proof: Proof,
    pub heads: H,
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

/// A quorum whose signature is all that an import still needs.
pub struct Unchecked {
    pub source: PartitionId,
    pub domain: Hash,
    /// A quorum of this must have signed.
    pub set: Arc<ValidatorSet>,
    pub quorum: Quorum,
}

impl Unchecked {
    pub fn cites_partners(&self) -> bool {
        let is_cited = |ledger| ledger != self.set.id.ledger && self.quorum.needs_keys_of(ledger);
        self.quorum.statement.ballot.ledgers().any(is_cited)
    }
}

impl Import {
    pub fn open(bytes: &[u8], partition: PartitionId) -> Option<Import> {
        let import: ImportBytes<ShownHead> = borsh::from_slice(bytes).ok()?;
        let (head, commitment) = (import.heads.head, import.heads.commitment(import.ledger, partition)?);
        Import::leading_to(import, head, &commitment)
    }

    pub fn open_old(mut bytes: &[u8], partition: PartitionId) -> Option<Import> {
        let import = ImportBytes::<Heads>::deserialize(&mut bytes).ok()?;
        let extracts = (!bytes.is_empty()).then(|| borsh::from_slice(bytes)).transpose().ok()?;
        let (head, heads) = (import.heads.get(import.ledger, partition)?, import.heads.clone());
        Import::leading_to(import, head, &Commitment::List { heads, extracts })
    }

    fn leading_to<H>(import: ImportBytes<H>, head: ChannelHead, commitment: &Commitment) -> Option<Import> {
        let ImportBytes { ledger, proof, prior, transfers, later, .. } = import;
        if commitment.digest() != proof.header.results.channels {
            return None;
        }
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
            Item::Wanted(wanted) => 1 + wanted.pools.len(),
            Item::Recall(pools) => 1 + pools.len(),
            Item::Revoke(pools, ..) => 1 + pools.len() / 16,
            Item::Quota(.., News::Yield(_, accounts)) => 1 + accounts.len() / 32,
            _ => 1,
        };
        let items: usize = self.transfers.iter().flatten().map(weight).sum();
        let work = self.pairing_work() + ITEM_WORK * items as u64;
        // An enclosed set may need a pairing for each card, so such an import has a block to itself.
        let plain = self.proof.quorums.iter().all(|quorum| quorum.enclosed.is_empty());
        if plain { work } else { work.max(BLOCK_WORK_MAX) }
    }

    pub fn pairing_work(&self) -> u64 {
        self.proof.quorums.iter().map(|quorum| PAIRING_WORK * quorum.parts.len().max(1) as u64).sum()
    }

    /// How many transfers the channel has once it has these.
    pub fn brings(&self) -> u64 {
        self.first + self.transfers.len() as u64
    }

    pub fn only_acknowledges(&self) -> bool {
        self.transfers.is_empty()
    }

    /// Whether it has at most pulled units, each of which comes with a claim, and the policies that go ahead of them.
    pub fn only_follows_pulls(&self) -> bool {
        let unclaimed = |item: &Item| match item {
            Item::Units(lot) => Some(lot.units.len() as i64),
            Item::Claim(..) => Some(-1),
            Item::Policy(..) => Some(0),
            _ => None,
        };
        self.transfers.iter().flatten().map(unclaimed).sum::<Option<i64>>() == Some(0)
    }

    pub fn brings_units(&self) -> bool {
        self.transfers.iter().flatten().any(|item| matches!(item, Item::Units(_)))
    }

    /// Whether it has a transfer or an acknowledgement that the channel lacks, on the word of a set that still counts.
    /// `present` is the side's own.
    pub fn is_news(&self, channel: &Channel, present: SetId, rules: Rules) -> bool {
        let adds = self.head.received.min(channel.head.sent) > channel.acknowledged()
            || (!self.transfers.is_empty() && self.first + self.transfers.len() as u64 > channel.head.received);
        adds && !match &channel.peer_sets {
            None => predates(&self.proof, present),
            Some(sets) => rules.distrusts_retired_sets() && is_outdated(&self.proof, self.ledger, sets),
        }
    }

    /// Whether the channel has the transfers before these, and takes the word of the set that signed the proof.
    ///
    /// A closed channel may hear of no handover for years, so only the side's `present` set can open it.
    pub fn is_ready(&self, channel: &Channel, present: &Arc<ValidatorSet>) -> bool {
        let is_present = self.proof.quorums.iter().all(|quorum| quorum.statement.ballot.sets.contains(&present.id));
        (self.transfers.is_empty() || self.first <= channel.head.received)
            && channel.peer_sets.as_ref().map_or(is_present, |sets| {
                self.proof.quorums.iter().all(|quorum| can_read(sets, quorum))
                    && (channel.is_open || (sets.has(present) && is_present))
            })
    }

    pub fn is_proven(&self, sets: &Sets) -> bool {
        self.proof.verify(sets).is_ok_and(|proven| proven.decided_by.contains(&self.ledger))
    }

    /// Its one quorum, if that claims to be a decision of the proof's very block by this set.
    pub fn unchecked(&self, set: &Arc<ValidatorSet>, domain: Hash) -> Option<Unchecked> {
        let Proof { header, descendants, quorums } = &self.proof;
        let [quorum @ Quorum { statement, .. }] = &quorums[..] else { return None };
        let voters = &statement.ballot.sets;
        let fits = descendants.is_empty()
            && header.is_small()
            && (statement.kind, statement.height, statement.block) == (Kind::TwoA, header.draft.height, header.hash())
            && header.draft.link(self.ledger).is_some_and(|link| link.set == set.id)
            && (*voters == [set.id] || *voters == header.draft.sets());
        fits.then(|| Unchecked { source: self.source(), domain, set: set.clone(), quorum: quorum.clone() })
    }
}

/// No proof is too old for a side that has yet to make its first block.
pub fn predates(proof: &Proof, present: SetId) -> bool {
    let mut sets = proof.quorums.iter().flat_map(|quorum| &quorum.statement.ballot.sets);
    !present.is_unknown() && sets.any(|set| set.ledger == present.ledger && *set < present)
}

impl Side {
    /// Returns what voters must check, if the import has had an effect on that condition.
    pub fn import(&mut self, import: Import, checks: Checks) -> Option<Unchecked> {
        let (is_live, domain) = (!self.summary.is_drained(import.source()), self.domain(import.source()));
        let (channel, set) = (self.summary.channels.get_mut(&import.source()).filter(|_| is_live)?, &self.summary.set);
        if !(import.is_news(channel, set.id, self.summary.rules) && import.is_ready(channel, set)) {
            return None;
        }
        let unchecked = match &channel.peer_sets {
            None => Some(import.unchecked(set, domain)?),
            Some(sets) if checks == Checks::All && !import.is_proven(sets) => {
                channel.head.unproven += 1;
                return None;
            }
            Some(_) => None,
        };
        self.apply_import(import);
        unchecked
    }

    fn apply_import(&mut self, import: Import) {
        let (rules, from_base) = (self.summary.rules, import.source() == self.base);
        let Some(channel) = self.summary.channels.get_mut(&import.source()) else { return };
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
        let items = import.transfers.iter().skip(known).flatten();
        self.pools.expect(items.filter_map(|item| if let Item::Units(lot) = item { Some(&lot.pool) } else { None }));
        let can_hush = self.partition == self.base && rules.hushes_solo_sides();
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
                Item::Hush if can_hush => self.on_hush(source),
                Item::CatchUp(ticket) if can_hush => self.on_catch_up(source, ticket),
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
