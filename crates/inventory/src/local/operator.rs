//! What an operator does to its own side.

use std::collections::BTreeSet;

use chimera_ops::codec::Var;
use chimera_ops::limits::POOLS_PER_OPERATION_MAX;
use chimera_ops::wire::{Body, Command, PoolDigest};
use chimera_ops::{
    AdmitAccountBody, Author, CloseBody, CreateWithRulesBody, LimitAccountBody, Lot, MoveAllBody, MoveBody, Partner,
    Pools, Reach, Reason, RetireBody, RevokeBookingBody, RevokePoolsBody, RotateOperatorBody, Sent, SetRulesBody,
    SetValidatorsBody, StockBody, SuspendAccountBody, Units, UpgradeBody, WithdrawBody,
};
use chimera_types::PartitionId;

use crate::channels::Item;
use crate::local::policies::Closing;
use crate::local::{Local, Report, validators};
use crate::policy::authority::{ACCOUNTS_MAX, Account};
use crate::pools::change::{Change, PRUNED_POOL, UNKNOWN_POOL};
use crate::records::format::{Answer, Head, Name, Ordinal, Role};
use crate::records::receipts::{Leaves, Subject, abridged, repeated};
use crate::records::scratch::Scratch;
use crate::state::side::Side;

/// Runs of units that enter or leave a pool in one unit of work.
pub const EFFECTS_PER_WORK: u64 = 2;

impl Local<'_> {
    pub fn run(&mut self, author: &Author, commands: &[Command], scratch: &mut Scratch, leaves: &mut Leaves) {
        let rules = self.side.summary.rules;
        // Places in the journal differ among replicas, since a restored one starts at 0. Only distances may be rounded.
        let start = self.side.pools.mark().journal;
        let effects = |side: &Side| side.pools.mark().journal - start;
        let work = |side: &Side| side.keys.work() + side.pools.work + effects(side) / EFFECTS_PER_WORK;
        for Command { key, body } in commands {
            let subject = Subject { author, key, operation: body.digest(&mut scratch.bytes), kind: body.kind() };
            let (before, lookups) = (work(self.side), self.side.pools.lookups.doubtful());
            let is_spent = rules.meters_work() && scratch.meter.puts_off();
            match if is_spent { Err(Reason::Busy) } else { self.answer(&subject, body, leaves.next_index()) } {
                Ok((height, answer)) => leaves.push(&subject, height, &answer, |_, pool| self.side.pools.digest(pool)),
                Err(reason) => leaves.put_off(&subject, self.height, reason),
            }
            scratch.meter.count(work(self.side) - before);
            scratch.meter.count_doubtful(self.side.pools.lookups.doubtful() - lookups);
        }
        if rules.meters_work() {
            self.side.keys.close_large_chunk(self.side.pools.time_ms);
        }
    }

    /// The operation's answer and the height at which its key was first ordered, or why it is put off.
    fn answer(&mut self, subject: &Subject, body: &Body, index: Var) -> Result<(Var, Answer), Reason> {
        let name = Name { account: Var(0), key: subject.key.clone() };
        let probe = self.side.keys.probe(name.account, &name.key);
        let found = self.side.keys.find_at(probe, &name, Ordinal::MAX);
        if let Some(first) = repeated(&self.side.keys, &found, &subject.operation) {
            return Ok(first);
        }
        if self.side.unreached_by(body).is_some()
            || self.side.awaits_news_for(body)
            || self.side.awaits_bookings_for(subject.kind)
        {
            return Err(Reason::Busy);
        }
        if matches!(body, Body::SetValidators(_)) && self.has_outrun_check() {
            return Err(Reason::ValidatorsChanged);
        }
        let opening = match body.reach() {
            Reach::UnitsTo(to) if self.side.has_yet_to_open(to) => self.side.check_opening(to, None),
            Reach::UnitsTo(to) if self.partition == self.side.base && self.side.disallowed(to).is_some() => {
                Err(Reason::NotAllowed)
            }
            _ => Ok(()),
        };
        if opening == Err(Reason::Busy) {
            return Err(Reason::Busy);
        }
        let mut answer = Answer { operation: abridged(&subject.operation), index, ..Answer::default() };
        let mut report = Report::default();
        answer.verdict.reason = opening.and_then(|()| self.apply(body, &mut report)).err();
        if report.is_put_off {
            return Err(Reason::Unsettled);
        }
        let side = &mut *self.side;
        if let Some(&Sent { to, count }) = report.business.sent.iter().find(|sent| side.relays_to(sent.to)) {
            side.end_move(to, count);
        }
        (answer.verdict.effect, answer.verdict.business) = (report.effect, Some(Box::new(report.business)));
        answer.holds.extend(report.holds);
        answer.others.extend(side.named_pools(body).into_iter().map(|pool| (side.ledger, Var(pool.into()))));
        if side.summary.rules.dates_outcomes() {
            answer.trailer.remarks = report.remarks;
            answer.date(side.pools.time_ms, side.summary.v2.pruned);
        }
        let role = match *body {
            Body::Move(MoveBody { to, .. }) | Body::MoveAll(MoveAllBody { to, .. }) => Role::Release(Some(to)),
            Body::Withdraw(_) => Role::Release(None),
            _ => Role::Business,
        };
        let head = Head { name, height: Var(self.height), hold_until: Var(0), role };
        side.keys.append(probe, &head, Some(&answer), side.pools.time_ms);
        Ok((head.height, answer))
    }

    /// Whether the set that the batch is to make has been made by another change.
    fn has_outrun_check(&self) -> bool {
        let newest = self.next_set.as_ref().unwrap_or(&self.side.summary.set).id.epoch;
        self.side.summary.rules.binds_changes_to_sets() && (1..=newest.into()).contains(&self.era)
    }

    fn apply(&mut self, body: &Body, report: &mut Report) -> Result<(), Reason> {
        match body {
            Body::Stock(StockBody { pools, units, to }) => self.stock(pools, units, *to, report),
            Body::Move(MoveBody { pools, amount, to }) => {
                self.release_listed(pools, amount, (*to, Item::Units), report)
            }
            Body::MoveAll(MoveAllBody { page, to }) => self.move_all(*page, *to, report),
            Body::Withdraw(WithdrawBody { pools, amount }) => {
                self.release_listed(pools, amount, (self.network.base_chain(self.side.ledger), Item::Withdrawn), report)
            }
            Body::Retire(RetireBody { pools }) => self.retire(pools, report),
            Body::AdmitAccount(AdmitAccountBody { account, identities }) => {
                let may_create = !(identities.is_empty() && self.side.summary.rules.removes_only_known_accounts());
                self.edit_account(account, may_create, report, |account| account.identities = identities.clone())
            }
            Body::LimitAccount(LimitAccountBody { account, max_units }) => {
                self.edit_account(account, false, report, |account| account.max_units = *max_units)
            }
            Body::SuspendAccount(SuspendAccountBody { account, suspended }) => {
                self.edit_account(account, false, report, |account| account.suspended = *suspended)
            }
            Body::RotateOperator(RotateOperatorBody { identities }) => {
                for to in self.side.peers().into_iter().chain([self.partition]) {
                    // Keys mark the end of a welcome, which sends the latest. Any that a recovery has sent ahead must go.
                    let is_early = self.side.summary.newcomers.contains_key(&to);
                    self.deliver(to, Item::Operators(if is_early { Vec::new() } else { identities.clone() }), report);
                }
                Ok(())
            }
            Body::SetValidators(SetValidatorsBody { changes, min_margin, require_overlap }) => {
                let next = validators::successor(&self.side.summary.set, self.next_set);
                let next = validators::changed(next, changes, *min_margin, *require_overlap, self.network.scheme());
                let next = next.filter(|set| validators::is_allowed(set, self.side.summary.rules));
                report.business.epoch = Some(self.next_set.insert(next.ok_or(Reason::InvalidValidators)?).id.epoch);
                Ok(())
            }
            Body::Approve(approval) => self.side.approve(approval),
            Body::AllowPartners(list) => {
                self.side.allow_partners(list).map(|()| self.tell_sides(&list.partners, report))
            }
            Body::LeavePartner(left) => {
                self.side.leave_partner(left.partner).map(|()| self.tell_sides(&[left.partner], report))
            }
            Body::Upgrade(UpgradeBody { rules }) => {
                self.deliver_to_all(self.side.peers(), Item::Rules(*rules), report);
                Ok(())
            }
            Body::Close(CloseBody { pools, units, closes }) => {
                self.close(pools, units, if *closes { Closing::Close } else { Closing::Reopen }, report)
            }
            Body::SetRules(SetRulesBody { pools, rules }) => self.set_rules(pools, |_| rules.clone(), report),
            Body::ReopenListed(list) => self.close(&list.pools, &list.units, Closing::ReopenListed, report),
            Body::SetCapacity(count) => self.set_capacity(count, report),
            Body::MergeRules(merge) => self.merge_rules(merge, report),
            Body::CreateWithRules(CreateWithRulesBody { pools, rules }) => {
                self.create_with_rules(pools, rules.clone(), report)
            }
            Body::RevokeBooking(RevokeBookingBody { account, booking, reason }) => {
                self.revoke_booking(account, booking, reason, report)
            }
            Body::RevokePools(RevokePoolsBody { pools, units, reason }) => {
                self.revoke_pools(pools, units, reason, report)
            }
            // No valid batch has these together with the others.
            Body::Book(_)
            | Body::Cancel(_)
            | Body::CancelLegs(..)
            | Body::Confirm(_)
            | Body::Extend(_)
            | Body::GiveUp(_)
            | Body::Intent(_)
            | Body::Finish(_)
            | Body::Pull(_) => Err(Reason::UnknownAccount),
            Body::Amend(_) | Body::Attest(_) | Body::Statement(_) | Body::OperatorPull(_) => {
                Err(Reason::UnknownAccount)
            }
        }
    }

    pub fn deliver(&mut self, to: PartitionId, mut item: Item, report: &mut Report) {
        if to == self.partition {
            if let Item::Units(lot) = &mut item {
                self.side.drop_twins(lot);
            }
            return self.side.receive(item);
        }
        let count = match item {
            Item::Units(lot) if self.side.relays_to(to) => {
                self.side.send(self.side.base, &Item::Onward(to, lot, Vec::new()));
                self.side.next_move_count(to)
            }
            Item::Units(lot) if let Some(pool) = self.side.pools.find(&PoolDigest::of(&lot.pool)) => {
                self.side.place_units(to, pool, lot)
            }
            item => self.side.send_or_hold_back(to, &item),
        };
        let sent = &mut report.business.sent;
        sent.retain(|sent| sent.to != to);
        sent.push(Sent { to, count });
    }

    /// Delivers an item to these partitions, and to this one.
    pub fn deliver_to_all(&mut self, others: Vec<PartitionId>, item: Item, report: &mut Report) {
        others.into_iter().chain([self.partition]).for_each(|to| self.deliver(to, item.clone(), report));
    }

    fn tell_sides(&mut self, partners: &[Partner], report: &mut Report) {
        let items = self.side.consents_for(|member| partners.iter().any(|partner| partner.0 == member));
        items.into_iter().for_each(|(side, item)| self.deliver(side, item, report));
    }

    /// Delivers an item to every partition that has been told of the pool.
    pub fn announce(&mut self, pool: u32, item: Item, report: &mut Report) {
        self.deliver_to_all(self.side.holders(pool), item, report);
    }

    fn retire(&mut self, digests: &[PoolDigest], report: &mut Report) -> Result<(), Reason> {
        let (mut pools, prunes) = (Vec::new(), self.side.summary.rules.prunes_pools());
        for digest in digests {
            match self.side.pools.find(digest) {
                Some(pool) => pools.push(pool),
                None if self.side.look_for_tombstone(digest) => {}
                None => return Err(Reason::UnknownPool),
            }
        }
        pools.into_iter().for_each(|pool| self.announce(pool, Item::Retire(self.side.pools.name_text(pool)), report));
        if prunes && !self.side.summary.rules.forms_a_star() && !report.business.sent.is_empty() {
            let fence = Item::Fence(self.side.summary.v2.fences.next());
            self.deliver_to_all(self.side.peers(), fence, report);
        }
        Ok(())
    }

    fn edit_account(
        &mut self,
        name: &str,
        may_create: bool,
        report: &mut Report,
        edit: impl FnOnce(&mut Account),
    ) -> Result<(), Reason> {
        let accounts = &self.side.summary.authority.accounts;
        let mut account = match self.side.summary.account(name) {
            Some(account) => account.clone(),
            None if !may_create => return Err(Reason::UnknownAccount),
            None if accounts.len() >= ACCOUNTS_MAX => return Err(Reason::TooManyAccounts),
            None => Account::default(),
        };
        edit(&mut account);
        if !accounts.contains_key(name) && self.side.summary.rules.discloses_on_need() {
            self.side.seal_from_now_on(name, &account);
        }
        let item = self.side.account_item(name, &account);
        // Listed partitions come first, and hear of every account.
        let listed = Vec::from_iter(self.side.summary.peers().take_while(|peer| !peer.is_opened()));
        listed.into_iter().for_each(|to| self.deliver(to, item.clone(), report));
        let (opened, item) =
            (Vec::from_iter(self.side.summary.openings.sides_of(name)), self.side.open_account_item(name, &account));
        opened.into_iter().for_each(|to| self.deliver(to, item.clone(), report));
        self.side.receive(Item::Account(name.into(), account));
        Ok(())
    }

    fn stock(&mut self, names: &[String], units: &Units, to: PartitionId, report: &mut Report) -> Result<(), Reason> {
        let mut seen = BTreeSet::new();
        self.side.pools.expect(names);
        for name in names {
            let (side, digest) = (&mut *self.side, PoolDigest::of(name));
            let pool = side.pools.find(&digest);
            let is_pruned = pool.is_none() && side.look_for_tombstone(&digest);
            if is_pruned || pool.is_some_and(|pool| side.pools.get(pool).is_retired()) {
                return Err(Reason::Retired);
            }
            let issued = pool.and_then(|pool| side.pools.issued(pool));
            if !seen.insert(name) || issued.is_some_and(|issued| issued.intersects(units)) {
                return Err(Reason::AlreadyStocked);
            }
            let room = |pool| Some((side.count_of(pool)?.units as usize).saturating_sub(side.pools.issued_count(pool)));
            if pool.and_then(room).is_some_and(|room| room < units.len()) {
                return Err(Reason::HasCapacity);
            }
        }
        for name in names {
            let (next, pool) = (self.side.pools.mark().count, self.side.pools.find_or_create(name));
            let is_new = pool == next;
            if is_new && self.side.summary.rules.discloses_on_need() && !self.side.summary.rules.forms_a_star() {
                self.side.summary.v2.private_pools.set(pool, to == self.partition);
            }
            self.side.pools.change(pool, Change::Issue, units);
            self.deliver(to, Item::Units(Lot { pool: name.clone(), units: units.clone() }), report);
        }
        Ok(())
    }
}

impl Side {
    /// The pools until whose retirement the operation's key is kept.
    pub fn named_pools(&self, body: &Body) -> Vec<u32> {
        let lacking = |digest: &PoolDigest| if self.has_tombstone(digest) { PRUNED_POOL } else { UNKNOWN_POOL };
        let number = |digest: &PoolDigest| self.pools.find(digest).unwrap_or_else(|| lacking(digest));
        match body.pools() {
            Pools::Names(names) => names.iter().map(|name| number(&PoolDigest::of(name))).collect(),
            Pools::Digests(digests) => digests.iter().map(number).collect(),
            Pools::Page(page) => {
                let page = self.page(page);
                let yet_to_come = (page.len() < POOLS_PER_OPERATION_MAX).then_some(UNKNOWN_POOL);
                let first = page.start;
                page.filter(|&pool| pool == first || !self.pools.is_pruned(pool)).chain(yet_to_come).collect()
            }
        }
    }
}
