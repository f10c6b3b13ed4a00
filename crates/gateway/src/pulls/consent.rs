//! What is checked before any base chain is asked to open a partition. No side ever closes, so none should open for a write
//! that another ledger will turn away.
//!
//! The question goes into a block, behind whatever the ledger's operator has sent by then. A validator's word could overtake that.

use std::time::{Duration, Instant};

use chimera_inventory::lacks_overlap;
use chimera_ops::{Ask, Reason};
use chimera_types::{LedgerId, PartitionId};

use super::sender::DARK_AFTER_MS;
use super::task::{Progress, PullTask, Step};
use crate::errors;
use crate::shared::Claim;
use crate::view::Context;

/// A question that was lost or put off is repeated after this long.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A question takes less than this across the world, unless a member is stalled.
const CONSENT_LIFE: Duration = Duration::from_millis(500);

impl PullTask {
    /// At home: lays out the checks, for these base chains that have yet to tell the partition of the account.
    pub(super) fn lay_out_checks(&mut self, strangers: &[(PartitionId, LedgerId)], context: &Context) {
        let (shared, members) = (context.shared, context.ledgers());
        let bases = Vec::from_iter(members.iter().map(|&ledger| (context.network.base_chain(ledger), ledger)));
        let unused = Vec::from_iter(strangers.iter().filter(|(_, ledger)| !self.is_introduced_by(*ledger, context)));
        // A gateway can neither declare a member that it doesn't follow, nor see its validators.
        let follows_all = bases.iter().all(|&(base, _)| shared.runs(base));
        // Only a ledger's operator is shown its partners' charters. Any other gateway asks its validators.
        for &&(base, ledger) in
            unused.iter().filter(|(_, own)| follows_all && shared.authority.signers.get(&Some(*own)).is_none())
        {
            for &member in members.iter().filter(|&&member| context.network.charter_id(member).is_some()) {
                shared.own_ledgers.want_declared_at(ledger);
                self.round.charters.insert([ledger, member], shared.appeals.lodge(base, Claim::Charter(member)));
            }
        }
        self.steps.extend(unused.first().map(|&&(base, _)| (base, Step::RenewConsents(Instant::now()))));
        self.ask_for_consents(&Vec::from_iter(unused.iter().map(|&&(_, ledger)| ledger)), context);
        if self.write.books() && follows_all && !unused.is_empty() {
            self.round.sets.clear();
            self.steps.extend(bases.into_iter().map(|(base, ledger)| (base, Step::CheckOverlap(ledger))));
        }
        self.steps.extend(strangers.iter().map(|&(base, ledger)| (base, Step::CheckConsent(ledger))));
    }

    fn ask_for_consents(&mut self, ledgers: &[LedgerId], context: &Context) {
        for step in [Step::AwaitConsent, Step::AskConsent] {
            self.steps.extend(ledgers.iter().map(|&ledger| (context.network.base_chain(ledger), step(ledger))));
        }
    }

    /// Asks once more if a member was slow to answer. The others' answers are then old, and its own may have been ordered ahead
    /// of an operator's write that had waited longer.
    pub(super) fn renew_consents(&mut self, asked: Instant, context: &Context) {
        if asked.elapsed() > CONSENT_LIFE {
            self.ask_for_consents(&Vec::from_iter(self.round.consents.keys().copied()), context);
        }
    }

    /// At a base chain.
    pub(super) fn needs_consent(&self, ledger: LedgerId, context: &Context) -> bool {
        !self.is_introduced_by(ledger, context) && !context.view().refuses_account()
    }

    /// The ledger's answer, if it has given one.
    fn consent(&self, ledger: LedgerId) -> Option<Result<(), Reason>> {
        Some(self.round.consents.get(&ledger)?.get()?.result.map(drop))
    }

    pub(super) fn awaits_ruling(&self, ledger: LedgerId, context: &Context) -> bool {
        let lacks_charters = || self.round.charters.iter().any(|(pair, one)| pair[0] == ledger && one.get().is_none());
        self.round.consents.contains_key(&ledger)
            && self.consent(ledger).is_none_or(|answer| answer.is_ok() && lacks_charters())
            && self.needs_consent(ledger, context)
    }

    pub(super) fn hear_ruling(&mut self, ledger: LedgerId, context: &Context) {
        let (here, now) = (context.partition, Instant::now());
        self.until = now + Duration::from_millis(DARK_AFTER_MS);
        match self.consent(ledger) {
            Some(Err(Reason::Busy)) => {
                self.round.consents.remove(&ledger);
                let again = [Step::AwaitConsent(ledger), Step::AskConsent(ledger), Step::Pause(now + ASK_AGAIN_AFTER)];
                self.steps.extend(again.map(|step| (here, step)))
            }
            _ => self.steps.push((here, Step::CheckConsent(ledger))),
        }
    }

    /// At each member's base chain in turn. One that is catching up may not yet show that the partition is in use, where a
    /// repeat has its answer.
    pub(super) fn check_overlap(&mut self, ledger: LedgerId, context: &Context) {
        let members = context.network.ledgers_of(self.home);
        if !context.view().is_ready(Some(ledger))
            || members.iter().all(|&member| self.is_introduced_by(member, context))
        {
            return;
        }
        let sets = &mut self.round.sets;
        sets.insert(ledger, context.replica.sets().latest(ledger).clone());
        if sets.len() == members.len() && lacks_overlap(sets.values().map(|set| &**set)) {
            self.end = Some(Progress::Fail(errors::lacks_overlap()));
        }
    }

    /// At a base chain.
    pub(super) fn check_consent(&mut self, ledger: LedgerId, context: &mut Context) {
        if context.view().refuses_account() {
            self.end = Some(Progress::TurnAway);
        } else if let Some(reason) = self.objection(ledger, context)
            && self.is_up_to_date(ledger, context)
        {
            self.fail_to_open(ledger, reason, context);
        } else if let Some((pair, _)) = self.round.charters.iter().find(|(_, ruling)| ruling.get() == Some(&false)) {
            let names = pair.map(|ledger| &*context.network.ledger(ledger).name);
            self.end = Some(Progress::Fail(errors::rival_charter(names)));
        } else if self.asks_beyond_limit(ledger, context) {
            self.ask_for_no_units(context);
        }
    }

    /// The partition doesn't know the account's `max_units` yet, so the plan has ignored it.
    fn asks_beyond_limit(&self, ledger: LedgerId, context: &Context) -> bool {
        let needs = self.steps.iter().filter_map(|(_, step)| match step {
            Step::Ask(own, Ask::Units(needs)) if *own == ledger => Some(needs),
            _ => None,
        });
        let asked: usize = needs.flatten().map(|need| need.pools.len() * need.count as usize).sum();
        let standing = context.replica.app().read_account(ledger, &self.write.account(context));
        standing.and_then(|own| own.max_units).is_some_and(|max| asked > max as usize)
    }

    /// Only opens the partition, where the next round judges the booking.
    fn ask_for_no_units(&mut self, context: &Context) {
        self.round.along = None;
        self.steps.retain_mut(|(source, step)| {
            let Step::Ask(ledger, ask @ Ask::Units(_)) = step else { return true };
            *ask = Ask::Pools(Vec::new());
            *source == context.network.base_chain(*ledger)
        });
    }

    /// Why this base chain would not tell the partition of the account.
    fn objection(&self, ledger: LedgerId, context: &Context) -> Option<Reason> {
        let app = context.replica.app();
        let is_suspended = app.read_account(ledger, &self.write.account(context)).is_some_and(|own| own.suspended);
        let seen =
            app.disallowed(self.home).map(|_| Reason::NotAllowed).or(is_suspended.then_some(Reason::AccountSuspended));
        self.consent(ledger).and_then(Result::err).or(seen).filter(|_| !self.is_introduced_by(ledger, context))
    }

    pub(super) fn lacks_consent(&self, ledger: LedgerId, context: &Context) -> bool {
        self.objection(ledger, context).is_some()
    }
}
