//! Judges each outcome by the rules that may have been in force in its block.

use std::collections::BTreeSet;

use chimera_ops::{Author, Effect, Leaf, OpKind, Operation, Reason};
use chimera_types::{Height, LedgerId, PartitionId, SetId};

use super::{Deed, Version};
use crate::books::{Unit, units_of};
use crate::changing::opens_an_intent;
use crate::keeping::sold_by;
use crate::workload::{POOLS, RULED, pool_named};
use crate::world::World;
use crate::{Path, Verdict, ensure};

impl World {
    pub fn check_deeds(&mut self) -> Verdict {
        for (number, (deed, known)) in std::mem::take(&mut self.rules.deeds).into_iter().enumerate() {
            let ledgers = deed.sets.iter().map(|set| set.ledger);
            let in_force = |ledger: LedgerId| match self.network.base_chain(ledger) == deed.partition {
                true => (ledger, &self.rules.versions[usize::from(ledger)][known[usize::from(ledger)] - 1..][..1]),
                false => (ledger, self.rules.candidates(deed.partition, ledger, deed.height)),
            };
            let concerned = ledgers.filter(|&ledger| deed.leaf.author.operator().is_none_or(|own| own == ledger));
            let sides: Vec<_> = concerned.map(in_force).collect();
            let author = &deed.leaf.author;
            let is_removed = sides.iter().any(|(_, versions)| versions.iter().all(|it| it.has_no_keys_for(author)));
            let needs_keys =
                self.books.partings.needs_keys((deed.partition, author.clone()), deed.underway, is_removed);
            if needs_keys && is_removed {
                self.coverage.reach(Path::Parted);
            }
            let path = self.judge(&deed, &sides, number, needs_keys).map_err(|problem| {
                format!("{} at height {} of partition {}: {problem}", deed.leaf.key, deed.height, deed.partition)
            })?;
            path.into_iter().for_each(|path| self.coverage.reach(path));
            let is_sale = !deed.repeat && !deed.leaf.holds.is_empty();
            let deadlines = Vec::from_iter(sides.iter().filter(|_| is_sale).map(|&(ledger, versions)| {
                let shipped = self.shipped_rules(ledger, (deed.partition, deed.height, number));
                let all = versions.iter().chain(shipped).map(|rules| rules.sale.cancel_until_ms.is_some());
                ((ledger, deed.leaf.key.to_string()), [false, true].map(|has| all.clone().any(|own| own == has)))
            }));
            self.rules.deadlines.extend(deadlines);
        }
        Ok(())
    }

    /// Until a side has heard from its base chain, it can have the rules that another shared partition had when that sent it
    /// something. These are such versions, after so many `deeds`.
    fn shipped_rules(&self, ledger: LedgerId, (to, height, deeds): (PartitionId, Height, usize)) -> Vec<&Version> {
        let base = self.network.base_chain(ledger);
        let (mut open, mut sources) = (vec![(to, height, deeds)], BTreeSet::new());
        while let Some((to, height, deeds)) = open.pop() {
            if to != base && self.rules.arrived_before(to, ledger, height) == 0 {
                let all = self.rules.shipments.get(&(to, ledger)).into_iter().flatten().copied();
                open.extend(all.filter(|&source| source.0 != base && source.2 <= deeds && sources.insert(source)));
            }
        }
        sources.into_iter().flat_map(|(from, height, _)| self.rules.candidates(from, ledger, height)).collect()
    }

    fn judge(
        &self,
        deed: &Deed,
        sides: &[(LedgerId, &[Version])],
        number: usize,
        needs_keys: bool,
    ) -> Result<Option<Path>, String> {
        let Leaf { author, verdict, key, .. } = &deed.leaf;
        let may_all = |holds: &dyn Fn(LedgerId, &Version) -> bool| {
            sides.iter().all(|(ledger, versions)| versions.iter().any(|version| holds(*ledger, version)))
        };
        let may_any = |holds: &dyn Fn(LedgerId, &Version) -> bool| {
            sides.iter().any(|(ledger, versions)| versions.iter().any(|version| holds(*ledger, version)))
        };
        let may_rule = |holds: &dyn Fn(LedgerId, &Version) -> bool| {
            let shipped = |ledger| self.shipped_rules(ledger, (deed.partition, deed.height, number));
            may_any(holds) || sides.iter().any(|&(ledger, _)| shipped(ledger).iter().any(|rules| holds(ledger, rules)))
        };
        let admits = |rules: &Version| deed.signer.is_none_or(|signer| rules.admits(author, &signer));
        // A removed account's last keys can only bring its changes of suppliers to an end.
        let begins_nothing = match deed.leaf.notes.map(|notes| notes.op) {
            Some(OpKind::Book | OpKind::Intent) => verdict.reason.is_some(),
            op => op == Some(OpKind::Finish),
        };
        let is_parting = |rules: &Version| {
            (needs_keys && (deed.repeat || begins_nothing))
                && deed.signer.is_some_and(|signer| rules.has_removed(author, &signer))
        };
        ensure!(may_all(&|_, rules| admits(rules) || is_parting(rules)), "its signer doesn't speak for {author:?}");
        let amended = match self.clients.operation(&key.to_string()) {
            Some(Operation::Amend(amend)) => Some(Author::Account(amend.account.clone())),
            _ => None,
        };
        let author = amended.as_ref().unwrap_or(author);
        let capped = |ledger, rules: &Version, bound: fn(&(usize, usize)) -> usize| {
            deed.would_hold.get(&ledger).is_some_and(|units| rules.caps_below(author, bound(units)))
        };
        let books = matches!(self.clients.operation(&key.to_string()), Some(Operation::Book(_)));
        let is_retired = |ledger, rules: &Version, units: &[Unit]| {
            units.iter().any(|unit| unit.0 == ledger && rules.retired_ms.contains_key(&unit.1))
        };
        let confirms_retired = |ledger, rules: &Version| is_retired(ledger, rules, &deed.confirms);
        let breaks = |ledger: LedgerId, rules: &Version| {
            let book = match self.clients.operation(&key.to_string()) {
                Some(Operation::Book(book)) => book,
                Some(Operation::Extend(extend)) if verdict.effect != Some(Effect::AlreadyConfirmed) => {
                    return deed.extends.iter().any(|unit| (unit.0, POOLS[unit.1]) == (ledger, RULED))
                        && rules.sale.max_hold_ms.is_some_and(|most| extend.hold_ms > most);
                }
                _ => return false,
            };
            let Some(leg) = book.legs.iter().find(|leg| self.ledger_of(leg) == ledger) else { return false };
            let is_ruled = sold_by(leg) == [RULED];
            let is_narrowed = deed.kept.narrowed.iter().any(|unit| (unit.0, POOLS[unit.1]) == (ledger, RULED));
            let lacks_consent = leg.offer.is_some() != rules.sale.offer_keys.is_some();
            let has_others =
                !leg.add.is_empty() || deed.kept.units.iter().any(|unit| unit.0 == ledger && POOLS[unit.1] != RULED);
            let is_short = rules.sale.min_pools.is_some() && !has_others;
            let bars_sale = rules.sale.sell_until_ms.is_some()
                || rules.sale.stop_sell
                || rules.sale.max_hold_ms.is_some_and(|most| book.hold_ms > Some(most));
            (is_ruled && bars_sale) || ((is_ruled || is_narrowed) && (is_short || lacks_consent))
        };
        let names_tokens = |ledger: LedgerId, rules: &Version| {
            let Some(Operation::Book(book)) = self.clients.operation(&key.to_string()) else { return false };
            let legs = book.legs.iter().filter(|leg| leg.same_units && self.ledger_of(leg) == ledger);
            legs.flat_map(sold_by).any(|pool| rules.counts[pool_named(pool)].units.is_some())
        };
        // The workload's are all past.
        let deadlines = || deed.gives_up.iter().map(|sale| self.rules.deadlines[sale]);
        let (justified, path) = match verdict.reason {
            // That goes by the hold's own offer, which the books have judged, and by no rule.
            Some(Reason::OfferKeys) if !deed.extends.is_empty() => return Ok(None),
            Some(Reason::MinPools | Reason::MaxHoldMs | Reason::SellUntilMs | Reason::OfferKeys | Reason::StopSell)
                if !deed.repeat =>
            {
                (may_rule(&breaks), Path::RefusedByRule)
            }
            _ if deed.repeat => return Ok(None),
            Some(Reason::MaxPerAccount) => {
                (may_rule(&|_, rules| rules.sale.max_per_account.is_some()), Path::RefusedByCap)
            }
            Some(Reason::CancelUntilMs) if self.clients.orders[&key.to_string()].is_stand_in() => {
                (deadlines().any(|[_, may_have]| may_have), Path::RefusedByRule)
            }
            Some(Reason::HasCapacity) if books => (may_rule(&names_tokens), Path::RefusedByRule),
            Some(Reason::AccountSuspended) => {
                let suspends =
                    |_, rules: &Version| rules.suspends(author) || (needs_keys && rules.has_no_keys_for(author));
                (may_any(&suspends), Path::RefusedSuspended)
            }
            Some(Reason::NotAllowed) => {
                let to = match self.clients.operation(&key.to_string()) {
                    Some(Operation::Move(sent)) => self.network.combination_named(&sent.to).unwrap_or(deed.partition),
                    _ => deed.partition,
                };
                let has_left = |rules: &Version| rules.has_left(to, &self.network);
                // An amendment is joint business, so a partner's leaving counts as it does for a booking.
                let members = self.network.ledgers_of(deed.partition);
                let mut of_all = members.iter().flat_map(|&l| self.rules.candidates(deed.partition, l, deed.height));
                let is_left =
                    if amended.is_some() { of_all.any(has_left) } else { may_any(&|_, rules| has_left(rules)) };
                (is_left, Path::RefusedForLeaving)
            }
            Some(Reason::AccountLimit) => (may_any(&|l, rules| capped(l, rules, |held| held.1)), Path::RefusedByLimit),
            Some(Reason::InsufficientOverlap) => (self.lacks_overlap(&deed.sets), Path::RefusedForOverlap),
            Some(Reason::Retired) if books || !deed.confirms.is_empty() => (may_any(&confirms_retired), Path::Refused),
            Some(_) => return Ok(None),
            None if matches!(self.clients.operation(&key.to_string()), Some(Operation::Attest(_))) => return Ok(None),
            // Its units are those that it has released.
            None if verdict.effect == Some(Effect::Changed) => return Ok(None),
            None => {
                let mut taken = units_of(&deed.leaf, sides[0].0);
                taken.retain(|unit| !deed.kept.units.contains(unit));
                ensure!(may_all(&|l, rules| !is_retired(l, rules, &taken)), "it took units of a retired pool");
                let is_closed = |ledger, rules: &Version| {
                    let mut ruled = taken
                        .iter()
                        .filter(|unit| (books || amended.is_some()) && (unit.0, POOLS[unit.1]) == (ledger, RULED));
                    ruled.any(|unit| rules.closed.iter().any(|closed| closed == unit.2))
                };
                ensure!(
                    may_all(&|l, rules| !(is_closed(l, rules) || breaks(l, rules) || names_tokens(l, rules))),
                    "it took a closed unit, or broke a rule"
                );
                let confirms = matches!(verdict.effect, Some(Effect::Confirmed | Effect::Extended));
                ensure!(!confirms || may_all(&|l, rules| !confirms_retired(l, rules)), "its hold is on a retired pool");
                let stays = |_, rules: &Version| !rules.has_left(deed.partition, &self.network);
                let begins = books || opens_an_intent(&deed.leaf);
                ensure!(!begins || may_all(&stays), "one of its ledgers has left");
                ensure!(!begins || deadlines().all(|[may_lack, _]| may_lack), "it gives up a leg after its deadline");
                let binds = begins || confirms;
                ensure!(!binds || may_all(&|_, rules| !rules.suspends(author)), "{author:?} is suspended");
                ensure!(may_all(&|l, rules| !capped(l, rules, |held| held.0)), "it exceeds the limit of {author:?}");
                ensure!(!(begins && self.lacks_overlap(&deed.sets)), "it lacks the overlap that a ledger requires");
                let original = &self.rules.versions[usize::from(sides[0].0)][0];
                return Ok((!admits(original)).then_some(Path::SignedWithNewKey));
            }
        };
        ensure!(justified, "nothing justifies {:?}", verdict.reason);
        Ok(Some(path))
    }

    fn lacks_overlap(&self, sets: &[SetId]) -> bool {
        let reaches = |&from: &SetId, &to: &SetId| {
            let both = self.chains.weights_of(from).iter().copied().zip(self.chains.weights_of(to).iter().copied());
            chimera_types::trust::margin(&both.filter(|pair| *pair != (0, 0)).collect::<Vec<_>>())
                >= self.rules.policy(from).0
        };
        let apart =
            |one: &SetId| sets.iter().any(|other| other != one && !(reaches(one, other) && reaches(other, one)));
        sets.iter().any(|set| self.rules.policy(*set).1 && apart(set))
    }
}
