//! The way of most bookings that pull: the base chains have the units, and the booking follows them at once.
//!
//! Only a refusal needs fresh reads and a look at every holder. So a booking first glances at the base chains alone, which
//! sends no message. Once its pulls are granted it goes to its leader, who orders it right after their import.

use std::time::{Duration, Instant};

use chimera_inventory::{Headrooms, Holdings, Plan, plan};
use chimera_ops::{Ask, Reason};
use chimera_types::LedgerId;

use super::sender::DARK_AFTER_MS;
use super::strangers::is_opening;
use super::task::{Peers, PullTask, Round, Step};
use crate::view::Context;

impl PullTask {
    /// At home, in its first round.
    pub(super) fn glance_at_bases(&mut self, peers: Peers, context: &Context) {
        let bases = self.lacking_ledgers(context).into_iter().map(|own| (context.network.base_chain(own), own));
        let followed = Vec::from_iter(bases.filter(|&(base, _)| base != self.home && context.shared.runs(base)));
        if followed.is_empty() {
            return self.seek_units(peers, context);
        }
        self.steps.push((self.home, Step::PullFromBases));
        self.steps.extend(followed.iter().map(|&(base, ledger)| (base, Step::Glance(ledger))));
        self.round = Round { followed, ..Round::default() };
        self.until = Instant::now() + Duration::from_millis(DARK_AFTER_MS);
    }

    /// It passes over a base chain with a rule or a cap that could bar the booking, since those are judged first.
    pub(super) fn glance(&mut self, ledger: LedgerId, context: &Context) {
        let (app, home) = (context.replica.app(), self.home);
        let listings = app.listings(self.bundle(), home);
        let may_pull = self.write.operator.is_some() || !context.view().refuses_account();
        if may_pull && listings.values().all(|pool| !pool.may_bar) {
            let pullable = app.sight(self.bundle(), ledger, context.wall_ms).pullable;
            self.round.pullable.insert(context.partition, pullable);
            self.round.stocked += usize::from(app.has_stocked(home) && listings.values().all(|pool| pool.is_told));
            self.round.needs_overlap |= context.replica.sets().latest(ledger).require_overlap;
        }
    }

    /// At home: pulls if the base chains have all that the booking lacks, and otherwise looks everywhere.
    pub(super) fn pull_from_bases(&mut self, peers: Peers, context: &Context) {
        let (app, account) = (context.replica.app(), &self.write.account(context));
        let (own, pullable) = (app.own_supply(account, self.bundle()), std::mem::take(&mut self.round.pullable));
        let goes_ahead = pullable.len() == context.ledgers().len() && self.may_go_ahead(context);
        let planned = plan(self.bundle(), (&own, &Headrooms::default()), &Vec::from_iter(pullable), 0);
        let is_plain = !app.names_capped_pool(self.bundle())
            && !self.is_foregone(context)
            && !app.is_hopeless(account, self.bundle(), &Holdings::new())
            && app.limiting_caps(account, self.bundle(), &Holdings::new()).is_empty();
        let is_first = self.write.operator.is_none() && is_opening(context);
        // Its units are probably there already, and otherwise it is only put off.
        let is_stocked = self.round.stocked == context.ledgers().len();
        match planned.ok().filter(|plan| is_plain && !plan.is_empty()) {
            Some(plan) if is_first => self.open_with(plan, goes_ahead, peers, context),
            None if is_first && is_plain && is_stocked && goes_ahead => {
                self.open_with(Plan::new(), true, peers, context)
            }
            Some(plan) if context.replica.is_joint() => {
                self.doubt(Reason::Busy, plan.keys().map(|&(source, _)| source));
                self.pull(plan)
            }
            _ => self.seek_units(peers, context),
        }
    }

    pub(super) fn pull(&mut self, plan: Plan) {
        self.round.along = Some((plan.len(), Vec::new()));
        self.steps.push((self.home, Step::SendAlong));
        let ask = |((source, ledger), needs)| (source, Step::Ask(ledger, Ask::Units(needs)));
        self.steps.extend(plan.into_iter().map(ask));
    }

    pub(super) fn send_along(&mut self) {
        let (refused, awaited) = self.round.along.take().unwrap_or_default();
        if refused == 0 && !awaited.is_empty() {
            self.pulling().awaited = awaited;
            return self.advise(true);
        }
        self.next_round(Step::SeekUnits);
        self.steps.extend(awaited.into_iter().map(|transit| (transit.to, Step::Await(transit))));
    }
}
