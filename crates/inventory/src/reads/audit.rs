//! Compares a ledger's sides, each at the last block that is kept, and works out what each must change.
//!
//! A side that has forgotten sending units still has them, so they exist twice. One that has forgotten receiving them has
//! lost them, once their transfer was acknowledged. Afterwards every unit is in one place, or else withdrawn or closed.

use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::limits::CLOSED_RANGES;
use chimera_ops::{Lot, Units};
use chimera_types::{BLOCK_BYTES_MAX, Hash, Identity, LedgerId, Network, PartitionId, encode};

use crate::channels::Item;
use crate::inventory::Inventory;
use crate::local::amends::Moves;
use crate::local::recovery::{Approved, Repair};
use crate::policy::mending::Retelling;
use crate::policy::policies::{Policy, covering};
use crate::pools::change::Change;
use crate::reads::census::{Census, Holding};
use crate::reads::policy_audit::PolicyAudit;

/// Lists and amends fill a repair up to this. The rest of its block is for validator sets, and the proofs of channels that it opens.
const AMENDED_BYTES_MAX: usize = BLOCK_BYTES_MAX / 4 * 3;

#[derive(Debug, Default)]
pub struct Audit {
    pub repairs: BTreeMap<PartitionId, Repair>,
    /// The units that will be withdrawn, with the partition in which each was last seen.
    pub off_sale: Vec<(PartitionId, Lot)>,
    /// The units that will be closed, since they are taken and can't be withdrawn, each with a partition that has it.
    pub closed: Vec<(PartitionId, Lot)>,
    /// The same for those that the operator has closed already. Reopening their whole pool won't open them either.
    pub closed_twice: Vec<(PartitionId, Lot)>,
    /// By pool, what is closed already, and the part of that which earlier recoveries have closed.
    pub(crate) closures: BTreeMap<String, (Units, Units)>,
    /// The pools that any side has retired.
    pub(crate) retired: BTreeSet<String>,
    /// The free units that stay on sale, also those on their way.
    pub on_sale: Vec<Lot>,
    /// Units that two partitions have booked.
    pub booked_twice: Vec<Lot>,
    /// By pool, where those are. Some may be on their way.
    pub copies: BTreeMap<String, Vec<(Option<PartitionId>, Units)>>,
}

/// A pool's units that channels will still deliver.
#[derive(Default)]
struct Transit {
    arriving: Vec<Units>,
    withdrawn: Units,
    /// Withdrawn by the operator, though the base chain will never hear of it.
    forgotten: Units,
    /// Closed by an earlier recovery, of which the base chain would never hear either.
    withheld: Units,
}

fn add(to: &mut Units, more: &Units) {
    more.runs().iter().for_each(|&run| to.insert(run));
}

fn lot(pool: &str, units: Units) -> Option<Lot> {
    (!units.is_empty()).then(|| Lot { pool: pool.into(), units })
}

/// `doubtful` are the partitions in which a lost block may have sold any unit, even one that is booked here.
pub fn reconcile(
    network: &Network,
    sides: &BTreeMap<PartitionId, Census>,
    base: PartitionId,
    doubtful: &BTreeSet<PartitionId>,
) -> Audit {
    let policies = PolicyAudit::new(sides, base);
    let (mut audit, mut retelling) = (compare_units(sides, base, doubtful, &policies), None);
    let fits = audit.amend(&policies, base, true) && audit.longest_list() <= AMENDED_BYTES_MAX;
    if sides[&base].mending.retelling.is_some() || !fits {
        audit = compare_units(sides, base, &sides.keys().copied().collect(), &policies);
        for repair in audit.repairs.values_mut() {
            (repair.strike, repair.issue, repair.revoke, repair.retire) = Default::default();
        }
        // The accounts come first, and all of them fit.
        if !audit.amend(&policies, base, false) {
            audit.send_revocations_again(sides, base);
        }
        retelling = Some(Retelling { informant: policies.informant() });
    }
    let moves = last_moves(sides, base);
    for (&at, Repair { amends, .. }) in &mut audit.repairs {
        amends.awaited = if at == base { sides.keys().copied().filter(|&at| at != base).collect() } else { vec![base] };
        amends.retelling = retelling;
        let siblings = sides.keys().copied().filter(|&sibling| at != base && ![at, base].contains(&sibling));
        let counts = |sibling| Moves { sibling, sent: moves[&(at, sibling)], received: moves[&(sibling, at)] };
        amends.moves = siblings.map(counts).collect();
        amends.last_epoch = sides.values().map(|side| side.set.id.epoch).max().unwrap_or_default();
    }
    let last = network.additions().last().map(|addition| (addition.partition, addition.hash()));
    // A later approval awaits those of other ledgers.
    let is_forgotten = |last: &(PartitionId, Hash)| {
        sides.get(&base).is_some_and(|side| side.approved.is_none_or(|own| own != *last && own.0 <= last.0))
    };
    let lost = sides.iter().filter(|&(&at, _)| at.is_opened() && sides[&base].open_channel(at).is_none());
    let members = BTreeSet::from_iter(lost.clone().flat_map(|(&at, _)| network.ledgers_of(at)));
    let charters = network.charters().map(|(charter, _)| charter).filter(|charter| members.contains(&charter.number()));
    audit.repair(base).amends.charters =
        charters.filter(|one| sides[&base].lacks_charter(one.number())).cloned().collect();
    audit.repair(base).amends.sides = lost.map(|(&at, side)| (at, side.first.epoch)).collect();
    audit.repair(base).amends.approved = last.filter(is_forgotten);
    audit
}

/// By source and destination, the highest count of a move that any side remembers.
fn last_moves(sides: &BTreeMap<PartitionId, Census>, base: PartitionId) -> BTreeMap<(PartitionId, PartitionId), u64> {
    let mut last = BTreeMap::new();
    for (&to, side) in sides {
        let known =
            |from: PartitionId| sides[&from].siblings.get(to).moves_sent.max(side.siblings.get(from).moves_received);
        last.extend(sides.keys().map(|&from| ((from, to), known(from))));
        for item in sides[&base].undelivered(to, side.received(base)) {
            if let Item::EndOfMove(from, count) = item {
                last.entry((from, to)).and_modify(|last| *last = count.max(*last));
            }
        }
    }
    last
}

fn compare_units(
    sides: &BTreeMap<PartitionId, Census>,
    base: PartitionId,
    doubtful: &BTreeSet<PartitionId>,
    policies: &PolicyAudit,
) -> Audit {
    let repair = |&partition| (partition, Repair { withdraw_all: doubtful.contains(&partition), ..Repair::default() });
    let mut audit = Audit { repairs: sides.keys().map(repair).collect(), ..Audit::default() };
    let mut transits = audit.join_channels(sides, base, doubtful);
    let names: BTreeSet<_> =
        sides.values().flat_map(|side| side.pools.keys()).chain(transits.keys()).cloned().collect();
    for name in names {
        let holdings: Vec<_> = sides.iter().filter_map(|(&at, side)| Some((at, side.pools.get(&name)?))).collect();
        let policy = policies.policy(&name);
        // Its retirement or its policy makes the pool there too.
        let is_forgotten = holdings.iter().all(|(at, holding)| *at != base && !holding.retired);
        if is_forgotten && policy == Policy::default() {
            audit.repair(base).issue.push(Lot { pool: name.clone(), units: Units::default() });
        }
        if !policy.closed.is_empty() {
            audit.closures.insert(name.clone(), (policy.closed.clone(), policies.doubtful(&name)));
        }
        audit.place_units((&name, policy.closed), holdings, transits.remove(&name).unwrap_or_default(), base, doubtful);
    }
    // The operator may have kept those closed because of a lost booking.
    audit.closed_twice.retain_mut(|(_, lot)| {
        lot.units = lot.units.without(&policies.doubtful(&lot.pool));
        !lot.units.is_empty()
    });
    audit
}

impl Audit {
    fn repair(&mut self, partition: PartitionId) -> &mut Repair {
        self.repairs.entry(partition).or_default()
    }

    fn longest_list(&self) -> usize {
        // Signers must arrive at the same room, and their proofs may differ in size.
        let size = |repair: &Repair| encode(repair).len() - encode(&(&repair.open, &repair.amends)).len();
        self.repairs.values().map(size).max().unwrap_or(0)
    }

    /// Returns whether all the amends fit.
    fn amend(&mut self, policies: &PolicyAudit, base: PartitionId, lists_pools: bool) -> bool {
        let room = AMENDED_BYTES_MAX.saturating_sub(self.longest_list());
        let (all, left_out) =
            policies.amends(&self.repair(base).sent.iter().map(|&(to, _)| to).collect(), room, lists_pools);
        all.into_iter().for_each(|(partition, amends)| self.repair(partition).amends = amends);
        left_out == 0
    }

    fn send_revocations_again(&mut self, sides: &BTreeMap<PartitionId, Census>, base: PartitionId) {
        self.repairs.values_mut().for_each(|repair| repair.amends.revocations.clear());
        let Repair { sent, amends, .. } = self.repair(base);
        amends.reorders = sent.iter().map(|&(to, _)| (to, sides[&to].received(base))).collect();
    }

    fn renumber(&mut self, from: PartitionId, to: PartitionId, next: u64) {
        if next > 0 {
            self.repair(from).sent.push((to, next));
            self.repair(to).received.push((from, next));
        }
    }

    /// Makes both ends of each channel open and agree. What can't be delivered, may have been sold on arrival, or would undo
    /// the closures that the recovery settles on, is dropped.
    fn join_channels(
        &mut self,
        sides: &BTreeMap<PartitionId, Census>,
        base: PartitionId,
        doubtful: &BTreeSet<PartitionId>,
    ) -> BTreeMap<String, Transit> {
        let mut transits = BTreeMap::<String, Transit>::new();
        for (&from, side) in sides {
            for (&to, peer) in sides.iter().filter(|(to, _)| **to != from) {
                let received = peer.received(from);
                let Some(channel) = side.open_channel(to) else {
                    // Siblings need one only to end the other half of what older rules have begun.
                    let is_introduction = |item| matches!(item, Item::Open(other) if other.peer() == from);
                    let is_begun = peer.open_channel(from).is_some()
                        || sides[&base].undelivered(to, peer.received(base)).any(is_introduction);
                    if !(is_begun || [from, to].contains(&base)) {
                        continue;
                    }
                    self.repair(from).open.extend((!to.is_opened()).then(|| peer.introduction.clone()));
                    // A greeting may still be on its way, so its number isn't used again.
                    self.renumber(from, to, side.sent(to).max(received));
                    continue;
                };
                let sent = channel.head.sent;
                let is_whole = (channel.acknowledged()..=sent).contains(&received);
                let reopens = |item| matches!(item, Item::Close(_, false) | Item::Restated(..));
                let would_reopen = !doubtful.is_empty() && side.undelivered(to, received).any(reopens);
                // A lost block may have reopened those units, and no later word of their policy would.
                let closes = |item| match item {
                    Item::Policy(_, policy) => !policy.closed.is_empty(),
                    other => matches!(other, Item::Close(_, true)),
                };
                let would_close = doubtful.contains(&from) && side.undelivered(to, received).any(closes);
                let is_kept =
                    is_whole && (received == sent || !(doubtful.contains(&to) || would_reopen || would_close));
                if !is_kept {
                    self.renumber(from, to, sent.max(received));
                }
                let is_forgotten = |count| to == base && received < count && count <= channel.acknowledged();
                for (_, lot) in side.withdrawals.iter().filter(|&&(count, _)| is_forgotten(count)) {
                    add(&mut transits.entry(lot.pool.clone()).or_default().forgotten, &lot.units);
                }
                for item in side.undelivered(to, received) {
                    match item {
                        Item::Units(lot) | Item::Onward(_, lot, _) if is_kept => {
                            transits.entry(lot.pool).or_default().arriving.push(lot.units)
                        }
                        Item::Withdrawn(lot) => {
                            let transit = transits.entry(lot.pool).or_default();
                            add(if is_kept { &mut transit.withdrawn } else { &mut transit.forgotten }, &lot.units)
                        }
                        Item::Withheld(lot, _) if !is_kept => {
                            add(&mut transits.entry(lot.pool).or_default().withheld, &lot.units)
                        }
                        _ => {}
                    }
                }
            }
        }
        transits
    }

    /// Lists what the sides will close, and apart from that what is `closed` already.
    fn list_closures(
        &mut self,
        (name, closed): (&str, Units),
        holdings: &[(PartitionId, &Holding)],
        twice: &Units,
        base: PartitionId,
        doubtful: &BTreeSet<PartitionId>,
    ) {
        let taken = holdings.iter().filter(|(at, _)| doubtful.contains(at));
        let mut due = Vec::from_iter(taken.map(|&(at, holding)| (at, covering(holding.bound.clone()))));
        due.push((base, covering(twice.clone())));
        let runs: usize = due.iter().map(|(_, units)| units.runs().len()).sum();
        if runs > 0 && runs + closed.runs().len() > CLOSED_RANGES.most {
            due.push((base, Units::every()));
        }
        let mut listed = Units::default();
        for (partition, units) in due {
            let units = units.without(&listed);
            self.closed.extend(lot(name, units.without(&closed)).map(|lot| (partition, lot)));
            self.closed_twice.extend(lot(name, units.intersection(&closed)).map(|lot| (partition, lot)));
            add(&mut listed, &units);
        }
    }

    fn place_units(
        &mut self,
        (name, closed): (&str, Units),
        mut holdings: Vec<(PartitionId, &Holding)>,
        transit: Transit,
        base: PartitionId,
        doubtful: &BTreeSet<PartitionId>,
    ) {
        // A copy that can't be removed stands, and any other goes.
        let (mut kept, mut twice) = (Units::default(), Units::default());
        for units in holdings.iter().map(|(_, holding)| &holding.bound).chain(&transit.arriving) {
            add(&mut twice, &kept.intersection(units));
            add(&mut kept, units);
        }
        self.booked_twice.extend(lot(name, twice.clone()));
        if holdings.iter().any(|(_, holding)| holding.retired) {
            self.retired.insert(name.into());
            // With nothing lost, a side that lacks the retirement is about to get it, or has pruned the pool.
            if doubtful.is_empty() {
                return;
            }
            let open = holdings.iter().filter(|(_, holding)| !holding.retired).map(|&(partition, _)| partition);
            let mut open: BTreeSet<_> = open.collect();
            if !transit.arriving.is_empty() {
                open.extend(self.repairs.keys().filter(|&&at| holdings.iter().all(|&(known, _)| known != at)));
            }
            let may_have_forgotten = doubtful.contains(&base) && holdings.iter().all(|&(known, _)| known != base);
            if may_have_forgotten {
                open.insert(base);
            }
            return open.into_iter().for_each(|partition| self.repair(partition).retire.push(name.into()));
        }
        let issued =
            holdings.iter().find(|(at, _)| *at == base).map(|(_, holding)| holding.issued.clone()).unwrap_or_default();
        if !twice.is_empty() {
            let bound = holdings.iter().map(|(at, holding)| (Some(*at), &holding.bound));
            let all = transit.arriving.iter().map(|units| (None, units)).chain(bound);
            self.copies.insert(name.into(), all.map(|(at, units)| (at, units.intersection(&twice))).collect());
        }
        self.list_closures((name, closed), &holdings, &twice, base, doubtful);
        let all_bound = kept.clone();
        let mut listed = Units::default();
        let mut on_sale = transit.arriving.iter().fold(Units::default(), |all, units| all.union(units));
        // Of two free copies, that in a partition which has forgotten nothing is the later.
        holdings.sort_by_key(|(partition, _)| doubtful.contains(partition));
        for (partition, Holding { removable, .. }) in holdings {
            let sole = removable.without(&kept).without(&listed);
            let (stays, unknown) = (sole.intersection(&issued).without(&transit.withdrawn), sole.without(&issued));
            self.repair(partition).strike.extend(lot(name, removable.without(&stays)));
            let going = if doubtful.contains(&partition) { sole } else { unknown };
            add(&mut on_sale, &stays.without(&going));
            add(&mut listed, &going);
            add(&mut kept, &stays);
            self.off_sale.extend(lot(name, going.without(&transit.forgotten)).map(|lot| (partition, lot)));
        }
        self.on_sale.extend(lot(name, on_sale));
        // After the free copies have left, so that every side closes these.
        let mut closing = transit.withheld.intersection(&all_bound);
        add(&mut closing, &twice);
        self.repairs.values_mut().for_each(|repair| repair.strike.extend(lot(name, closing.clone())));
        let vanished = issued.without(&kept).without(&transit.withdrawn);
        self.off_sale.extend(lot(name, vanished.without(&transit.forgotten).without(&listed)).map(|lot| (base, lot)));
        self.repair(base).revoke.extend(lot(name, vanished));
        self.repair(base).issue.extend(lot(name, kept.without(&issued)));
    }
}

impl Inventory {
    /// What an executed block has sent to the base chain by itself. No outcome shows that.
    pub fn sent_home(&mut self, ledger: LedgerId, block: Hash) -> Vec<(String, chimera_ops::Run)> {
        let Some(side) = self.slot(ledger).map(|slot| &mut self.sides[slot]) else { return Vec::new() };
        let count = side.mark(&block).map_or(0, |mark| mark.summary.runs_sent_home);
        if count == 0 || !side.seek(block) {
            return Vec::new();
        }
        let (pools, end) = (&side.state.pools, side.state.pools.mark().journal);
        let sent = pools.effects(end - count..end).map(|effect| (pools.name_text(effect.pool), effect.run)).collect();
        side.rest();
        sent
    }

    /// The units that an executed block of a base chain has kept, and not passed on. No outcome shows that either.
    pub fn kept_home(&mut self, ledger: LedgerId, block: Hash) -> Vec<Lot> {
        let Some(side) = self.slot(ledger).map(|slot| &mut self.sides[slot]) else { return Vec::new() };
        let kept = side.mark(&block).map(|mark| mark.summary.kept.clone()).unwrap_or_default();
        if kept.is_empty() || !side.seek(block) {
            return Vec::new();
        }
        let lots =
            kept.into_iter().map(|(pool, units)| Lot { pool: side.state.pools.name_text(pool), units }).collect();
        side.rest();
        lots
    }

    /// The units that an executed block of a base chain has stocked for the sake of counts, or with `false` withdrawn, in order.
    pub fn matched_to_counts(&mut self, ledger: LedgerId, block: Hash) -> Vec<(Lot, bool)> {
        let Some(side) = self.slot(ledger).map(|slot| &mut self.sides[slot]) else { return Vec::new() };
        let matched = side.mark(&block).map(|mark| mark.summary.matched.clone()).unwrap_or_default();
        if matched.is_empty() || !side.seek(block) {
            return Vec::new();
        }
        let named =
            |(pool, change, units)| (Lot { pool: side.state.pools.name_text(pool), units }, change == Change::Arrive);
        let lots = matched.into_iter().map(named).collect();
        side.rest();
        lots
    }

    /// The keys of the ledger's operator as of a block, which must have been executed, and not pruned.
    pub fn operators(&self, ledger: LedgerId, block: Hash) -> Option<Vec<Identity>> {
        Some(self.side(ledger)?.mark(&block)?.summary.authority.operators.clone())
    }

    /// Whether the ledger's operator, as of the recovery's parent, has signed it.
    ///
    /// An added partition knows no operator until it has heard from the base chain. It takes any key's signature, and the
    /// validators, whose quorum must sign too, look that key up on the base chain.
    pub fn is_approved(&mut self, approved: &Approved) -> bool {
        let Some(track) = self.slot(approved.recovery.ledger).map(|slot| &mut self.sides[slot]) else { return false };
        let is_approved = track.seek(approved.recovery.parent) && track.state.accepts(&self.network, approved);
        track.rest();
        is_approved
    }
}

#[cfg(test)]
mod tests {
    use chimera_ops::limits::{IDENTITIES_MAX, KEY_BYTES_MAX};

    use super::*;
    use crate::policy::authority::{ACCOUNTS_MAX, Account};

    fn units(text: &str) -> Units {
        if text.is_empty() { Units::default() } else { text.parse().unwrap() }
    }

    fn place(issued: &str, sides: [(&str, &str); 3], transit: Transit, doubtful: &[PartitionId]) -> Audit {
        let holding = |(free, bound)| Holding {
            removable: units(free),
            bound: units(bound),
            issued: units(issued),
            ..Holding::default()
        };
        let (holdings, mut audit) = (sides.map(holding), Audit::default());
        audit.place_units(
            ("p", Units::default()),
            (0..).map(PartitionId::listed).zip(&holdings).collect(),
            transit,
            PartitionId::listed(0),
            &doubtful.iter().copied().collect(),
        );
        audit
    }

    fn all(lots: &[Lot]) -> String {
        lots.iter().flat_map(|lot| lot.units.runs()).copied().collect::<Units>().to_string()
    }

    fn off_sale(audit: &Audit) -> Vec<(PartitionId, String)> {
        audit.off_sale.iter().map(|(partition, lot)| (*partition, lot.units.to_string())).collect()
    }

    #[test]
    fn a_block_can_list_every_account() {
        let account =
            Account { identities: vec![Identity([1; 32]); IDENTITIES_MAX], max_units: Some(1), suspended: true };
        let largest = encode(&("a".repeat(KEY_BYTES_MAX), account, Some(Hash::ZERO))).len();
        assert!(ACCOUNTS_MAX * largest + (64 << 10) <= AMENDED_BYTES_MAX, "no room is left for the channels' counts");
    }

    #[test]
    fn units_on_their_way_stand_and_a_free_copy_of_them_goes() {
        let transit = Transit {
            arriving: vec![units("4-5")],
            withdrawn: units("6"),
            forgotten: units("7"),
            ..Transit::default()
        };
        let audit = place("0-9", [("0-1", ""), ("1-4", ""), ("", "2")], transit, &[]);
        assert_eq!(
            [0, 1].map(|side| all(&audit.repairs[&PartitionId::listed(side)].strike)),
            [Units::default().to_string(), units("1-2,4").to_string()]
        );
        assert_eq!(all(&audit.repairs[&PartitionId::listed(0)].revoke), units("7-9").to_string());
        assert_eq!(off_sale(&audit), [(PartitionId::listed(0), units("8-9").to_string())]);
        assert!(audit.booked_twice.is_empty());
    }

    #[test]
    fn a_base_chain_that_forgot_its_stock_learns_of_what_is_booked_and_the_rest_goes_off_sale() {
        let audit = place("0-1", [("0-1", ""), ("1-4", "5"), ("4", "")], Transit::default(), &[PartitionId::listed(0)]);
        assert_eq!(all(&audit.repairs[&PartitionId::listed(0)].issue), units("5").to_string());
        assert_eq!(all(&audit.repairs[&PartitionId::listed(0)].strike), units("1").to_string());
        assert_eq!(
            off_sale(&audit),
            [(PartitionId::listed(1), units("2-4").to_string()), (PartitionId::listed(0), units("0").to_string())]
        );
    }
}
