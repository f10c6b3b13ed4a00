//! Carries transfers, handovers and evidence between one validator's partitions. It is pure, like the replicas.
//!
//! Each partition has a relayer. The driver shows it every output, calls [`Relayer::before_tick`] and [`Relayer::turn`]
//! around every tick, and gives each parcel that this returns to [`Relayer::accept`] of the partition named with it. Nothing
//! is stored: after a restart the relayers derive the same parcels from the replicas' state.
//!
//! A handover, and other news that goes to many partitions at once, is upkeep. Its parcel waits here for the replica's shift.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chimera_consensus::{Output, Refusal, Replica};
use chimera_inventory::{Accusation, Export, ExportVersion, Inventory};
use chimera_types::{
    Application, Disk, Entry, Evidence, Hash, Identity, LedgerId, Network, PartitionId, SetId, Sets, VoteKey,
};

/// Each export costs its destination a block, so those that follow another are spaced out.
const EXPORT_GAP: Duration = Duration::from_millis(300);
/// How many more may follow at once after a quiet spell, so that an operator's few writes in a row don't wait.
const EXPORT_BURST: u32 = 3;
/// A booking waits for what it has pulled, so that is spaced out only by about a block.
const URGENT_EXPORT_GAP: Duration = Duration::from_millis(25);
/// The acknowledgment of a pull waits for those of later ones. After the first time it goes with any block that is made
/// anyway, and after the second it gets one of its own.
const ACKNOWLEDGMENT_DELAY: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(6)];
/// How much of one channel waits in the destination's replica. A partition that is stuck is given no more.
const EXPORTS_CARRIED_MAX: usize = 8;
const EXPORT_BYTES_CARRIED_MAX: usize = 4 << 20;
/// News for up to so many partitions goes at once.
const PROMPT_EXPORTS_MAX: usize = 8;
/// Of the blocks that one turn has decided. More come only while a replica catches up, and nobody will import from those.
const DECISIONS_SHARED_MAX: usize = 16;
/// So long after this validator's last export, a leader may still make its own from a later block.
const EXPORTS_DIFFER_BY: Duration = Duration::from_secs(1);

/// News for another partition. It makes any earlier parcel of the same slot needless.
#[derive(Debug, Clone)]
pub struct Parcel(Content);

#[derive(Debug, Clone)]
enum Content {
    Export(Box<Export>, Turn),
    /// A base chain's sets.
    Handovers(LedgerId, Arc<Sets>),
    /// A shared partition's, with which this ledger's base chain checks imports.
    Keys(LedgerId, Arc<Sets>),
    Evidence(LedgerId, Accusation),
}

/// When a validator carries an export.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Turn {
    /// It leads the source, which is a base chain. Only captains have the proof as soon.
    First,
    Usual,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Slot {
    Export(LedgerId, PartitionId),
    Handovers(LedgerId),
    Keys(PartitionId),
    Evidence(VoteKey),
}

impl Parcel {
    /// One for each base chain, which knows best whether the offender is one of its own.
    pub(crate) fn accusing(accusation: &Accusation, network: &Network) -> Vec<(PartitionId, Parcel)> {
        let parcel = |ledger| (network.base_chain(ledger), Parcel(Content::Evidence(ledger, accusation.clone())));
        network.ledger_ids().map(parcel).collect()
    }

    pub(crate) fn slot(&self) -> Slot {
        match &self.0 {
            Content::Export(export, _) => Slot::Export(export.ledger, export.from),
            Content::Handovers(ledger, _) => Slot::Handovers(*ledger),
            Content::Keys(_, sets) => Slot::Keys(sets.partition()),
            Content::Evidence(_, accusation) => Slot::Evidence(accusation.evidence.offender),
        }
    }

    /// Whose business it is.
    fn ledger(&self) -> LedgerId {
        match &self.0 {
            Content::Export(export, _) => export.ledger,
            Content::Handovers(ledger, _) | Content::Keys(ledger, _) | Content::Evidence(ledger, _) => *ledger,
        }
    }
}

#[derive(Default)]
struct Exported {
    version: ExportVersion,
    urgent_sends: u64,
    next_at: Duration,
    next_urgent_at: Duration,
    /// A newer version waits until then.
    due_at: Option<Duration>,
}

/// An export that the replica took, with its entries and their size.
struct Carried {
    export: Export,
    entries: Vec<Hash>,
    bytes: usize,
}

/// A channel's latest export, which only acknowledges pulls.
struct Deferred {
    export: Box<Export>,
    /// How many transfers were acknowledged when the wait began, and when that was.
    acknowledged: u64,
    since: Duration,
}

pub struct Relayer {
    validator: Identity,
    exported: BTreeMap<LedgerId, Exported>,
    /// The sets that the other partitions were last told of, and how many the network listed then.
    announced: (Vec<SetId>, usize),
    evidence: Vec<Arc<Evidence>>,
    /// Since the last turn. Before the first there is nothing, since a replay verifies no signature.
    decided: Option<Vec<(LedgerId, Hash)>>,
    /// Parcels that the replica hasn't taken yet, and whether they are worth another try.
    waiting: BTreeMap<Slot, Parcel>,
    retry: bool,
    /// Some of them wait for a shift.
    awaits_shift: bool,
    /// The decided state or the sets have changed, so some exports that were taken or deferred may be done with.
    has_advanced: bool,
    /// An entry was dropped, perhaps because the destination has since learned of another set than its proof's.
    dropped: bool,
    /// Exports that the replica took and may not have ordered yet.
    carried: BTreeMap<Slot, Vec<Carried>>,
    /// The same for handovers, by the set that each brings in.
    handovers: BTreeMap<SetId, Hash>,
    deferred: BTreeMap<Slot, Deferred>,
    /// The slots whose parcels have come since the last turn.
    fresh: BTreeSet<Slot>,
    /// The latest export of each base chain that has sealed accounts, and the version of the accounts here for which its
    /// reveals were carried. A partner's admission can make more of them due at any time.
    sealing: BTreeMap<LedgerId, (Export, Option<u64>)>,
}

impl Relayer {
    pub fn new(validator: Identity) -> Relayer {
        Relayer {
            validator,
            exported: BTreeMap::new(),
            announced: Default::default(),
            evidence: Vec::new(),
            decided: None,
            waiting: BTreeMap::new(),
            retry: false,
            awaits_shift: false,
            has_advanced: false,
            dropped: false,
            carried: BTreeMap::new(),
            handovers: BTreeMap::new(),
            deferred: BTreeMap::new(),
            fresh: BTreeSet::new(),
            sealing: BTreeMap::new(),
        }
    }

    pub fn accept(&mut self, parcel: Parcel) {
        if let Content::Export(export, _) = &parcel.0
            && export.may_reveal()
        {
            self.sealing.insert(export.ledger, (Export::clone(export), None));
        }
        // A partition that has just opened wasn't there to be told of the last handover.
        if let Content::Export(export, _) = &parcel.0
            && let Some(ledger) = only(export.sets().ledgers())
        {
            let handovers = Parcel(Content::Handovers(ledger, export.sets().clone()));
            self.waiting.entry(handovers.slot()).or_insert(handovers);
        }
        self.fresh.insert(parcel.slot());
        self.waiting.insert(parcel.slot(), parcel);
        self.retry = true;
    }

    pub fn observe(&mut self, output: &Output) {
        self.has_advanced |= matches!(output, Output::Decided { .. } | Output::Restored | Output::Changed);
        match output {
            Output::Evidence(evidence) => self.evidence.push(evidence.clone()),
            Output::Dropped(_) => (self.retry, self.dropped) = (true, true),
            Output::Restored => (self.retry, self.exported) = (true, BTreeMap::new()),
            Output::Decided { ledger, hash, .. } => {
                self.decided.iter_mut().for_each(|decided| decided.push((*ledger, *hash)));
                self.retry = true;
            }
            Output::Changed => self.retry = true,
            _ => {}
        }
    }

    /// When the next turn is due even if nothing happens.
    pub fn deadline(&self) -> Option<Duration> {
        let deferred = self.deferred.values().map(|deferred| deferred.since + ACKNOWLEDGMENT_DELAY[1]);
        self.exported.values().filter_map(|exported| exported.due_at).chain(deferred).min()
    }

    /// Gives a leader that is about to make a block the acknowledgments that have waited for one.
    pub fn before_tick<A, D>(&mut self, replica: &mut Replica<A, D>, now: Duration)
    where
        A: Application + Borrow<Inventory>,
        D: Disk,
    {
        // An export that has just come replaces its channel's deferred one.
        self.defer_acknowledgments(replica.app().borrow(), now);
        if replica.has_entries_to_order() && self.end_deferrals(ACKNOWLEDGMENT_DELAY[0], now) {
            self.deliver_waiting(replica);
        }
    }

    fn defer_acknowledgments(&mut self, inventory: &Inventory, now: Duration) {
        for slot in std::mem::take(&mut self.fresh) {
            let earlier = self.deferred.remove(&slot);
            if let Some(Parcel(Content::Export(export, _))) = self.waiting.get(&slot)
                && let Some(acknowledged) = inventory.acknowledges_only_pulls(export)
                && let Some(Parcel(Content::Export(export, _))) = self.waiting.remove(&slot)
            {
                let since = earlier.filter(|it| it.acknowledged == acknowledged).map_or(now, |it| it.since);
                self.deferred.insert(slot, Deferred { export, acknowledged, since });
            }
        }
    }

    /// Returns whether any had lasted that long.
    fn end_deferrals(&mut self, delay: Duration, now: Duration) -> bool {
        let count = self.deferred.len();
        let due = self.deferred.extract_if(.., |_, deferred| now >= deferred.since + delay);
        self.waiting.extend(due.map(|(slot, deferred)| (slot, Parcel(Content::Export(deferred.export, Turn::Usual)))));
        self.deferred.len() < count
    }

    /// Each validator words an import in its own way, so its replica can't tell that the leader's has done the job.
    fn forget_imported<A, D>(&mut self, replica: &mut Replica<A, D>)
    where
        A: Application + Borrow<Inventory>,
        D: Disk,
    {
        let (inventory, mut done): (&Inventory, _) = (replica.app().borrow(), Vec::new());
        self.deferred.retain(|_, deferred| !inventory.has_imported(&deferred.export));
        self.carried.retain(|_, carried| {
            done.extend(carried.extract_if(.., |it| inventory.has_imported(&it.export)).flat_map(|it| it.entries));
            !carried.is_empty()
        });
        done.extend(self.handovers.extract_if(.., |&set, _| replica.sets().has_reached(set)).map(|(_, entry)| entry));
        done.iter().for_each(|entry| replica.stop_carrying(entry));
    }

    fn deliver_waiting<A, D>(&mut self, replica: &mut Replica<A, D>)
    where
        A: Application + Borrow<Inventory>,
        D: Disk,
    {
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.retain(|_, parcel| !self.deliver(replica, parcel));
        self.waiting = waiting;
    }

    /// Hands the replica what has come for it, and returns what it has for other partitions.
    pub fn turn<A, D>(&mut self, replica: &mut Replica<A, D>, now: Duration) -> Vec<(PartitionId, Parcel)>
    where
        A: Application + Borrow<Inventory>,
        D: Disk,
    {
        self.share_decisions(replica, now);
        if std::mem::take(&mut self.dropped) {
            self.recall_outdated(replica.app().borrow());
        }
        self.defer_acknowledgments(replica.app().borrow(), now);
        self.retry |= self.end_deferrals(ACKNOWLEDGMENT_DELAY[1], now);
        self.retry |= replica.is_on_shift() && std::mem::take(&mut self.awaits_shift);
        if std::mem::take(&mut self.has_advanced) {
            self.forget_imported(replica);
        }
        if std::mem::take(&mut self.retry) {
            self.deliver_waiting(replica);
            self.reveal(replica);
        }
        let mut parcels = self.announcements(replica.app().borrow(), replica.sets());
        let turn = if replica.base_term().is_some() && replica.is_leader() { Turn::First } else { Turn::Usual };
        for &ledger in replica.sets().ledgers() {
            let exports = self.exports(replica, ledger, now).into_iter();
            parcels.extend(exports.map(|export| (export.to, Parcel(Content::Export(export.into(), turn)))));
        }
        parcels
    }

    /// While a side has news, any decided block may be the one that a leader imports from.
    fn share_decisions<A, D>(&mut self, replica: &Replica<A, D>, now: Duration)
    where
        A: Application + Borrow<Inventory>,
        D: Disk,
    {
        let (inventory, sets): (&Inventory, _) = (replica.app().borrow(), replica.sets());
        let decided = self.decided.replace(Vec::new()).into_iter().flatten().rev();
        let has_news = |ledger| {
            self.exported.get(&ledger).is_none_or(|last| {
                now < last.next_urgent_at + EXPORTS_DIFFER_BY || inventory.export_version(ledger, sets) != last.version
            })
        };
        let own = decided.filter(|&(ledger, _)| sets.latest(ledger).weight_of(&self.validator) > 0 && has_news(ledger));
        for (ledger, block) in own.take(DECISIONS_SHARED_MAX) {
            replica.proof(&block).inspect(|proof| inventory.decisions().note(ledger, proof, sets));
        }
    }

    fn reveal<A, D>(&mut self, replica: &mut Replica<A, D>)
    where
        A: Application + Borrow<Inventory>,
        D: Disk,
    {
        for (&ledger, (export, done)) in &mut self.sealing {
            let inventory: &Inventory = replica.app().borrow();
            let version = Some(inventory.accounts_version());
            if replica.sets().latest(ledger).weight_of(&self.validator) == 0 {
                *done = None;
            } else if *done != version
                && inventory.reveals(export).into_iter().all(|entry| replica.carry(entry) != Err(Refusal::Overloaded))
            {
                *done = version;
            }
        }
    }

    /// Takes back the exports whose entries would now be written differently.
    fn recall_outdated(&mut self, inventory: &Inventory) {
        for (slot, carried) in &mut self.carried {
            if let Some(newest) =
                carried.last().map(|newest| &newest.export).filter(|newest| inventory.disputes(newest))
            {
                self.waiting
                    .entry(*slot)
                    .or_insert_with(|| Parcel(Content::Export(newest.clone().into(), Turn::Usual)));
                carried.clear();
            }
        }
    }

    fn announcements(&mut self, inventory: &Inventory, sets: &Sets) -> Vec<(PartitionId, Parcel)> {
        let (mut parcels, network) = (Vec::new(), inventory.network());
        for accusation in self.evidence.drain(..).map(|evidence| Accusation::new(evidence, network)) {
            parcels.extend(Parcel::accusing(&accusation, network));
        }
        let last = || sets.ledgers().iter().map(|&ledger| sets.latest(ledger).id);
        if !last().eq(self.announced.0.iter().copied()) || network.partitions().len() != self.announced.1 {
            self.announced = (last().collect(), network.partitions().len());
            let (own, sets) = (sets.partition(), Arc::new(sets.clone()));
            if let Some(ledger) = only(sets.ledgers()) {
                let peers = BTreeSet::from_iter(inventory.planned_peers(ledger).chain(network.partitions_of(ledger)));
                let peers = peers.into_iter().filter(|&to| to != own && sets.last_handover(ledger).is_some());
                parcels.extend(peers.map(|to| (to, Parcel(Content::Handovers(ledger, sets.clone())))));
            } else {
                let keys =
                    |&ledger: &LedgerId| (network.base_chain(ledger), Parcel(Content::Keys(ledger, sets.clone())));
                parcels.extend(sets.ledgers().iter().map(keys));
            }
        }
        parcels
    }

    fn exports<A, D>(&mut self, replica: &Replica<A, D>, ledger: LedgerId, now: Duration) -> Vec<Export>
    where
        A: Application + Borrow<Inventory>,
        D: Disk,
    {
        let (inventory, exported): (&Inventory, _) = (replica.app().borrow(), self.exported.entry(ledger).or_default());
        let version = inventory.export_version(ledger, replica.sets());
        let urgent_sends = inventory.urgent_sends(ledger);
        let is_urgent = urgent_sends != exported.urgent_sends;
        let next_at = if is_urgent { exported.next_urgent_at } else { exported.next_at };
        exported.due_at = Some(next_at).filter(|&next_at| version != exported.version && now < next_at);
        if version == exported.version || exported.due_at.is_some() {
            return Vec::new();
        }
        // A block that came as a snapshot has no proof. The next one will.
        let (_, block) = replica.decided(ledger);
        let Some(proof) = replica.proof(&block) else { return Vec::new() };
        let exports = inventory.exports_since(exported.version, ledger, &proof, replica.sets());
        (exported.version, exported.urgent_sends) = (version, urgent_sends);
        if !exports.is_empty() {
            let earliest = now.saturating_sub(EXPORT_GAP * EXPORT_BURST);
            exported.next_at = exported.next_at.clamp(earliest, now) + EXPORT_GAP;
            exported.next_urgent_at = now + URGENT_EXPORT_GAP;
        }
        exports
    }

    /// Returns whether the parcel is done with. Only the ledger's validators in this partition carry its business,
    /// and others keep the parcel for when they are.
    fn deliver<A, D>(&mut self, replica: &mut Replica<A, D>, parcel: &Parcel) -> bool
    where
        A: Application + Borrow<Inventory>,
        D: Disk,
    {
        // A ledger that has approved an abandoned addition keeps a channel to that number, which others may have taken.
        if !replica.sets().ledgers().contains(&parcel.ledger()) {
            return true;
        }
        let set = replica.sets().latest(parcel.ledger());
        let next = set.id.next();
        match &parcel.0 {
            Content::Keys(_, sets) => {
                Borrow::<Inventory>::borrow(replica.app()).learn_sets(sets);
                replica.on_new_keys();
                true
            }
            _ if set.weight_of(&self.validator) == 0 => false,
            Content::Evidence(_, accusation) => replica.carry(accusation.entry()) != Err(Refusal::Overloaded),
            // One at a time, since each is decided by the set that the one before brings in.
            Content::Handovers(_, sets) => {
                if let Some(handover) = sets.handover(next)
                    && !self.must_wait(replica, next.ledger, handover.header.draft.time_ms)
                    && let Ok(entry) = replica.carry(Entry::Handover(handover))
                {
                    self.handovers.insert(next, entry);
                }
                !sets.has_reached(next)
            }
            Content::Export(export, _)
                if is_upkeep(replica.app().borrow(), export)
                    && self.must_wait(replica, export.ledger, export.time_ms()) =>
            {
                false
            }
            Content::Export(export, turn) => {
                // Units wait for the handover to the set that has sent them.
                let inventory: &Inventory = replica.app().borrow();
                if inventory.lags_behind(export) && brings_units(inventory, export) {
                    replica.hasten();
                }
                let at_once = *turn == Turn::First && !replica.has_captain_of(export.ledger);
                import(replica, (export, at_once), self.carried.entry(parcel.slot()).or_default())
            }
        }
    }

    fn must_wait<A: Application, D: Disk>(
        &mut self,
        replica: &mut Replica<A, D>,
        ledger: LedgerId,
        time_ms: u64,
    ) -> bool {
        let must_wait = !replica.takes_news(ledger, time_ms);
        self.awaits_shift |= must_wait;
        must_wait
    }
}

fn is_upkeep(inventory: &Inventory, export: &Export) -> bool {
    export.among > PROMPT_EXPORTS_MAX && !brings_units(inventory, export) && !inventory.imports(export).is_empty()
}

fn brings_units(inventory: &Inventory, export: &Export) -> bool {
    export.brings_units(inventory.received_so_far(export.ledger, export.from))
}

/// Returns whether the replica has all that the export holds for it.
fn import<A, D>(replica: &mut Replica<A, D>, (export, at_once): (&Export, bool), carried: &mut Vec<Carried>) -> bool
where
    A: Application + Borrow<Inventory>,
    D: Disk,
{
    let inventory: &Inventory = replica.app().borrow();
    while carried.first().is_some_and(|oldest| inventory.imports(&oldest.export).is_empty()) {
        carried.remove(0);
    }
    let bytes: usize = carried.iter().map(|it| it.bytes).sum();
    let counts = Vec::from_iter(carried.iter().map(|it| it.export.sent()));
    let ordered = inventory.received_so_far(export.ledger, export.from);
    if !has_room(&counts, ordered, export.sent()) || bytes >= EXPORT_BYTES_CARRIED_MAX {
        return false;
    }
    let (mut entries, mut bytes, lags) = (Vec::new(), 0, inventory.lags_behind(export));
    for entry in inventory.imports(export) {
        let size = entry.size();
        match if at_once { replica.carry_at_once(entry) } else { replica.carry(entry) } {
            Ok(hash) => {
                entries.push(hash);
                bytes += size;
            }
            Err(Refusal::Overloaded) => return false,
            Err(Refusal::Rejected(_)) => {}
        }
    }
    carried.extend((bytes > 0 && !lags).then(|| Carried { export: export.clone(), entries, bytes }));
    !lags
}

/// Whether the `next` export may join the `carried` ones, when blocks have imported so many transfers. Each export is given
/// as its count of transfers.
///
/// Only a leader learns each decision at once. So a new transfer waits for no export that is `ordered` already.
fn has_room(carried: &[u64], ordered: u64, next: u64) -> bool {
    let is_new = next > ordered && carried.iter().all(|&sent| sent < next);
    carried.iter().filter(|&&sent| !is_new || sent > ordered).count() < EXPORTS_CARRIED_MAX
}

fn only(ledgers: &[LedgerId]) -> Option<LedgerId> {
    ledgers.first().copied().filter(|_| ledgers.len() == 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_transfer_waits_for_no_decision_and_a_stuck_partition_is_given_no_more() {
        let full = EXPORTS_CARRIED_MAX as u64;
        let carried = Vec::from_iter(1..=full);
        assert!(has_room(&carried, 1, full + 1));
        assert!(!has_room(&carried, 0, full + 1));
        assert!(!has_room(&carried, full, full) && has_room(&carried[1..], full, full));
    }
}
