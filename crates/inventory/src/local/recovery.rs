//! The entry that begins a new epoch after a ledger has lost disks, and brings one of its sides in line with the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::Var;
use chimera_ops::limits::POOLS_PER_OPERATION_MAX;
use chimera_ops::wire::{Key, PoolDigest};
use chimera_ops::{Held, Lot, Units};
use chimera_types::{
    Draft, Entry, Hash, Height, Identity, LedgerId, Network, PartitionId, Signature, ValidatorSet, encode,
};

use crate::channels::introduction::Introduction;
use crate::channels::{Item, Spread};
use crate::local::amends::Amends;
use crate::policy::mending::{Mending, Retelling};
use crate::policy::policies::covering;
use crate::policy::restoring::Restoring;
use crate::policy::rewinds::Cut;
use crate::pools::change::Change;
use crate::pools::picking::RANGES_MAX;
use crate::records::format::{Answer, Head, Name, Role};
use crate::state::book::Book;
use crate::state::side::Side;
use crate::state::track::Track;

pub const RECOVERY_TAG: u8 = 4;

/// What one side must change. [`crate::reconcile`] works it out from all of the ledger's sides.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Repair {
    /// The channels whose outbox is dropped, with the number of the next transfer to send.
    pub sent: Vec<(PartitionId, u64)>,
    /// The same for their other ends.
    pub received: Vec<(PartitionId, u64)>,
    /// Units that are elsewhere too, or that the base chain doesn't know. Free ones leave, and the others are closed.
    pub strike: Vec<Lot>,
    /// A lost block may have sold any unit. So every other free one is withdrawn, and the taken ones are closed.
    pub withdraw_all: bool,
    /// On the base chain: pools and units that exist though it doesn't know them, and the other way round.
    pub issue: Vec<Lot>,
    pub revoke: Vec<Lot>,
    pub retire: Vec<String>,
    /// Under rules that close nothing, the pools with a unit that two partitions have booked. They take no more bookings.
    pub withhold: Vec<String>,
    /// The partitions to which the side has no open channel, since it or they were added too recently.
    pub open: Vec<Introduction>,
    pub amends: Amends,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recovery {
    pub ledger: LedgerId,
    /// The only block that this may follow.
    pub parent: Hash,
    /// A digest of the whole plan.
    pub plan: Hash,
    pub repair: Repair,
    /// The same validators again, or in a partition that has missed a change of them, the base chain's next set.
    pub next_set: Arc<ValidatorSet>,
}

/// A recovery with its operator's signature. It takes a quorum's decision of its block to have any effect.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Approved {
    pub recovery: Recovery,
    pub operator: Identity,
    pub signature: Signature,
}

impl Recovery {
    /// What the operator signs.
    pub fn digest(&self, network: &Network) -> Hash {
        Hash::of("chimera/1/recovery", &(network.domain(network.base_chain(self.ledger)), self))
    }
}

impl Approved {
    pub(crate) fn is_entry(entry: &Entry) -> bool {
        matches!(entry, Entry::Application(bytes) if bytes.first() == Some(&RECOVERY_TAG))
    }

    pub fn entry(&self) -> Entry {
        Entry::Application(encode(&(RECOVERY_TAG, self)).into())
    }
}

impl Side {
    pub fn accepts(&self, network: &Network, Approved { recovery, operator, signature }: &Approved) -> bool {
        let operators = &self.summary.authority.operators;
        (operators.contains(operator) || (operators.is_empty() && self.partition != self.base))
            && network.scheme().signed(operator, &recovery.digest(network), signature)
    }

    /// The free units that no unsettled block has freed, and so may leave.
    pub fn removable(&self, pool: u32) -> Units {
        let start = self.summary.unsettled_above(0).unwrap_or(u64::MAX);
        let unsettled: Units = self.pools.releases(pool, start).0.into_iter().map(|(_, run)| run).collect();
        self.pools.free(pool).to_units().without(&unsettled)
    }

    pub(crate) fn recover(&mut self, book: &Track<Book>, draft: &Draft, approved: &Approved) -> Result<(), String> {
        let (network, recovery) = (&self.network.clone(), &approved.recovery);
        if !(matches!(draft.links[..], [link] if link.parent == recovery.parent) && self.accepts(network, approved)) {
            return Err("the recovery is not for this block, or not signed by the ledger's operator".into());
        }
        // The block's set is later than the side's if it leaps over handovers whose blocks are lost.
        if recovery.next_set.id != self.summary.set.id.max(draft.links[0].set).next() {
            return Err("the recovery's set is not the next one".into());
        }
        recovery.next_set.check_shape().map_err(|problem| problem.to_string())?;
        let (repair, base) = (&recovery.repair, network.base_chain(self.ledger));
        repair.open.iter().for_each(|introduction| self.reopen(introduction));
        repair.amends.charters.iter().for_each(|charter| self.recall_charter(charter));
        repair.amends.sides.iter().for_each(|&(side, epoch)| self.reclaim_side(side, epoch));
        if draft.partition == base && self.summary.rules.forms_a_star() {
            // Lost blocks may have made any partition a holder.
            self.summary.v2.private_pools = Default::default();
            self.presume_all_holders();
            self.peers().into_iter().for_each(|peer| self.note_stocked(peer));
        }
        let retold = self.summary.channels.get(&base).filter(|_| repair.amends.retelling.is_some());
        let untold = retold.map(|channel| (base, channel.head.received));
        self.save_undelivered_orders(&repair.amends);
        self.renumber_channels(repair);
        self.renew_hush();
        self.amend(&repair.amends)?;
        let orders = self.summary.v2.orders.count();
        self.summary.restoring = repair.amends.first_page.map(|page| Restoring::new(recovery.plan, page, orders));
        if repair.amends.retelling.is_some_and(|new| new.informant.is_some())
            && self.summary.mending.retelling.is_none()
        {
            self.summary.mending.earlier_doubts = std::mem::take(&mut self.summary.doubtful_units);
        }
        // Before it closes any unit, so that the base chain can tell those from the operator's closures.
        if let Some(Retelling { informant }) = repair.amends.retelling.filter(|_| draft.partition != base) {
            self.retell(&[base], informant == Some(draft.partition));
        }
        let mut withdrawn = Vec::new();
        for Lot { pool: name, units } in &repair.strike {
            let pool = self.pools.find(&PoolDigest::of(name));
            let free = pool.map(|pool| self.removable(pool).intersection(units)).unwrap_or_default();
            pool.into_iter().for_each(|pool| self.pools.change(pool, Change::Leave, &free));
            self.close_taken(name, units.without(&free), &repair.amends);
            withdrawn.extend(pool.zip(Some(free)));
        }
        repair.issue.iter().for_each(|lot| self.learn_of(lot));
        for lot in &repair.revoke {
            self.receive(Item::Withdrawn(lot.clone()));
            withdrawn.extend(self.pools.find(&PoolDigest::of(&lot.pool)).map(|pool| (pool, lot.units.clone())));
        }
        repair.retire.iter().for_each(|name| self.receive(Item::Retire(name.clone())));
        for name in &repair.withhold {
            let Some(pool) = self.pool_for(name) else { continue };
            Arc::make_mut(&mut self.summary.v2.withheld).insert(pool);
        }
        if repair.withdraw_all {
            self.withdraw_all(&repair.amends, &mut withdrawn);
            if self.summary.rules.recovery_dates_cursors() {
                let kept = book.mark(&self.summary.book).ok_or("the last joint block is unknown")?;
                self.note_cut(draft.height, kept.records.end, recovery, untold);
            }
        }
        if self.summary.rules.recovery_records_withdrawals() {
            self.record_withdrawals(draft.height, recovery.parent, withdrawn);
        }
        if draft.partition == base {
            // The transfers that told the other partitions may have been dropped, and so may those in which a pool first left.
            self.summary.v2.private_pools = Default::default();
            self.restart_caps();
            self.tell_policy(&self.peers());
        }
        self.retell_accounts();
        if self.summary.rules.recovery_closes_taken_units() {
            self.begin_mending(recovery.plan, &repair.amends);
        }
        Ok(())
    }

    fn note_cut(&mut self, height: Height, end: u64, recovery: &Recovery, untold: Option<(PartitionId, u64)>) {
        let mut received = BTreeMap::from_iter(recovery.repair.amends.moves.iter().map(|of| (of.sibling, of.received)));
        for (&peer, channel) in self.summary.channels.iter() {
            let count = received.entry(peer).or_default();
            *count = channel.head.received.max(*count);
        }
        let tail = recovery.repair.amends.tail.as_ref();
        if let Some(mut tail) = tail.cloned() {
            tail.kept_ms.retain(|peer, _| received.contains_key(peer));
            Arc::make_mut(&mut self.summary.tails).insert(recovery.plan, tail);
        }
        let received = received.into_iter().collect();
        let epoch = recovery.next_set.id.previous().epoch.max(recovery.repair.amends.last_epoch);
        let (sure, kept) = tail.map_or((height, height), |tail| (tail.sure, tail.kept));
        // Lost blocks may have replaced undecided ones. Not every replica knows where the records ended before those, so no
        // older cursor then passes.
        let (height, end) = (height.min(kept.saturating_add(1)), if sure < kept { 0 } else { end });
        let cut = Cut { end, plan: recovery.plan, height, epoch, received, untold };
        Arc::make_mut(&mut self.summary.rewinds).push(cut);
    }

    fn begin_mending(&mut self, plan: Hash, amends: &Amends) {
        let peers = Vec::from_iter(self.summary.peers().filter(|peer| amends.awaited.contains(peer)));
        let awaited = (!peers.is_empty()).then(|| peers.clone());
        let earlier_doubts = std::mem::take(&mut self.summary.mending.earlier_doubts);
        let mut mending = Mending { plan: Some(plan), awaited, earlier_doubts, ..Mending::default() };
        match self.partition == self.base {
            true => {
                (mending.listeners, mending.retelling) = (peers, amends.retelling.filter(|_| mending.is_under_way()))
            }
            false => peers.into_iter().for_each(|peer| _ = self.send(peer, &Item::EndOfNews(plan))),
        }
        self.summary.mending = mending;
    }

    fn renumber_channels(&mut self, repair: &Repair) {
        for &(peer, next) in &repair.sent {
            let Some(channel) = self.summary.channels.get_mut(&peer) else { continue };
            // Half of the numbers are left, so that none can overflow.
            (channel.head.sent, channel.outbox) = (next.min(u64::MAX / 2).max(channel.head.sent), Arc::default());
        }
        for &(peer, next) in &repair.received {
            let Some(channel) = self.summary.channels.get_mut(&peer) else { continue };
            channel.head.received = next.min(u64::MAX / 2).max(channel.head.received);
        }
        // That ends an old channel between siblings, whose last fence may be among what is dropped.
        for &(peer, _) in &repair.sent {
            self.relays_to(peer).then(|| self.sending.remove(&peer));
        }
        for &(peer, _) in &repair.received {
            self.relays_to(peer).then(|| self.note_end_of(peer));
        }
        // It follows the moves that are kept, and stands for those that are dropped.
        for moves in repair.amends.moves.iter().filter(|moves| moves.sent > 0) {
            self.relays_to(moves.sibling).then(|| self.end_move(moves.sibling, moves.sent.min(u64::MAX / 4)));
        }
    }

    /// Puts them in the ledger's feed, in records no larger than an operator's own. No earlier key can name `parent`.
    pub(super) fn record_withdrawals(&mut self, height: Height, parent: Hash, withdrawn: Vec<(u32, Units)>) {
        let mut lots = withdrawn.into_iter().filter(|(_, units)| !units.is_empty()).peekable();
        while lots.peek().is_some() {
            let (mut answer, mut ranges) = (Answer::default(), 0);
            while let Some((pool, units)) =
                lots.next_if(|_| answer.holds.len() < POOLS_PER_OPERATION_MAX && ranges < RANGES_MAX / 2)
            {
                ranges += units.runs().len();
                answer.others.extend([(self.ledger, Var(pool.into()))]);
                answer.holds.extend([Held { leg: 0, ledger: self.ledger, pool: Var(pool.into()), units }]);
            }
            answer.verdict.business = Some(Box::default());
            answer.date(self.pools.time_ms, self.summary.v2.pruned);
            let key = format!("recovery-{:.16}-{}", parent.to_string(), self.keys.len());
            let name = Name { account: Var(0), key: Key::new(&key).expect("the key is short") };
            let probe = self.keys.probe(name.account, &name.key);
            let head = Head { name, height: Var(height), hold_until: Var(0), role: Role::Release(None) };
            self.keys.append(probe, &head, Some(&answer), self.pools.time_ms);
            self.keys.close_large_chunk(self.pools.time_ms);
        }
    }

    fn withdraw_all(&mut self, amends: &Amends, withdrawn: &mut Vec<(u32, Units)>) {
        for pool in Vec::from_iter(self.pools.numbers()) {
            let units = self.removable(pool);
            if self.pools.get(pool).is_retired() {
                continue;
            }
            let name = self.pools.name_text(pool);
            let taken = self.pools.present(pool).to_units().without(&units);
            self.close_taken(&name, taken.clone(), amends);
            self.pools.change(pool, Change::Leave, &units);
            let forgotten = self.pools.issued(pool).filter(|_| amends.retelling.is_some());
            let units = forgotten.map_or(units, |issued| issued.to_units().without(&taken));
            withdrawn.push((pool, units.clone()));
            if self.partition == self.base {
                self.receive(Item::Withdrawn(Lot { pool: name, units }));
            } else if amends.retelling.is_some() {
                self.send(self.base, &Item::Kept(Lot { pool: name, units: taken }));
            } else if !units.is_empty() {
                self.send(self.base, &Item::Withdrawn(Lot { pool: name, units }));
            }
        }
    }

    /// Keeps units that can't leave from going on sale when their bookings end, here or wherever they are moved.
    fn close_taken(&mut self, name: &str, units: Units, amends: &Amends) {
        if self.summary.rules.recovery_closes_taken_units() && !units.is_empty() {
            let spread = Spread { origin: self.partition, older: amends.older.clone() };
            self.withhold_everywhere(&Lot { pool: name.into(), units: covering(units) }, &spread);
        }
    }
}
