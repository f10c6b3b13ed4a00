//! An account's first write in a partition that nobody has set up.
//!
//! Any pull that a base chain executes opens its side, and tells that of the account. So a booking asks for its units as
//! usual, and sends an empty pull to each base chain that it needs nothing of. A plain one follows those at once, *ahead* of its
//! gateway's first look at the partition. Any other write waits at home for that.

use std::time::{Duration, Instant};

use chimera_inventory::{Headrooms, Plan, plan};
use chimera_ops::{Ask, Reason};
use chimera_types::{LedgerId, PartitionId};

use super::sender::DARK_AFTER_MS;
use super::strangers::strangers;
use super::task::{Peers, Progress, PullTask, Step};
use crate::errors;
use crate::shared::Known;
use crate::view::Context;

impl PullTask {
    /// At home, once a booking has looked at its sources.
    pub(super) fn open_and_pull(&mut self, peers: Peers, context: &Context) {
        // It can't see what its earlier pulls have brought, and more would only add to what makes the partition slow.
        if self.pulling().pulls > 0 && context.shared.sides.strangers(self.home).is_empty() {
            return self.open_with(Plan::new(), false, peers, context);
        }
        let (app, account) = (context.replica.app(), context.shared.authority.account.as_deref().unwrap_or_default());
        let (own, pullable) = (app.own_supply(account, self.bundle()), std::mem::take(&mut self.round.pullable));
        let planned = plan(self.bundle(), (&own, &Headrooms::default()), &Vec::from_iter(pullable), 0);
        let listings = &self.round.listings;
        let asks = match planned {
            Ok(plan) if listings.values().all(|(pools, _)| pools.values().all(|pool| !pool.may_bar)) => {
                return self.open_with(plan, false, peers, context);
            }
            _ => Vec::from_iter(
                listings
                    .values()
                    .map(|(pools, sent)| (sent.from, sent.ledger, Ask::Pools(pools.keys().copied().collect()))),
            ),
        };
        self.next_round(Step::SeekUnits);
        self.open(asks, false, peers, context);
    }

    pub(super) fn open_with(&mut self, plan: Plan, goes_ahead: bool, peers: Peers, context: &Context) {
        self.next_round(Step::SeekUnits);
        let asks = plan.into_iter().map(|((source, ledger), needs)| (source, ledger, Ask::Units(needs)));
        self.open(asks.collect(), goes_ahead, peers, context);
    }

    /// At home: lays out these pulls and those that open the partition. The steps below follow once it is open.
    pub(super) fn open(
        &mut self,
        mut asks: Vec<(PartitionId, LedgerId, Ask)>,
        goes_ahead: bool,
        peers: Peers,
        context: &Context,
    ) {
        let bases = Vec::from_iter(strangers(context).into_iter().map(|own| (context.network.base_chain(own), own)));
        if bases.iter().any(|&(base, ledger)| !peers.has(ledger, base)) {
            return self.end = Some(Progress::Fail(errors::behind()));
        }
        for &(base, ledger) in &bases {
            // One that goes ahead must learn which transfer to follow.
            let is_needed = goes_ahead || !context.shared.sides.has(ledger, Known::Account, self.home);
            if is_needed && asks.iter().all(|(source, ..)| *source != base) {
                asks.push((base, ledger, Ask::Pools(Vec::new())));
            }
        }
        self.until = Instant::now() + Duration::from_millis(DARK_AFTER_MS);
        self.doubt(Reason::Busy, bases.iter().map(|&(base, _)| base));
        self.steps.extend([(self.home, Step::Open), (self.home, Step::AwaitOpening)]);
        if goes_ahead {
            self.round.along = Some((asks.len(), Vec::new()));
            self.steps.push((self.home, Step::SendAhead));
        }
        self.steps.extend(asks.into_iter().map(|(source, ledger, ask)| (source, Step::Ask(ledger, ask))));
        self.lay_out_checks(&bases, context);
    }

    /// Whether the gateway would have no reason to keep a booking back, whatever the partition's state. An account that is
    /// new there can't be full, and without `require_overlap` no refusal for that uses up its key.
    pub(super) fn may_go_ahead(&self, context: &Context) -> bool {
        self.write.books() && !self.round.needs_overlap && !context.shared.sides.strangers(self.home).is_empty()
    }

    pub(super) fn send_ahead(&mut self, context: &Context) {
        let (refused, awaited) = self.round.along.take().unwrap_or_default();
        if refused > 0 || awaited.is_empty() || !context.replica.is_joint() {
            return self.steps.extend(awaited.into_iter().map(|transit| (transit.to, Step::Await(transit))));
        }
        self.steps.clear();
        (self.pulling().awaited, self.pulling().is_ahead) = (awaited, true);
        self.advise(true);
    }

    /// Whether a ledger has told the write's partition of the account, if it had to. Only the partition can then refuse the
    /// write. The other members may have done so too, unknown to a gateway that is catching up.
    pub(super) fn is_introduced_by(&self, ledger: LedgerId, context: &Context) -> bool {
        !self.home.is_opened() || context.shared.sides.has(ledger, Known::Account, self.home)
    }

    pub(super) fn fail_to_open(&mut self, ledger: LedgerId, reason: Reason, context: &Context) {
        let (ledger, partition) = (&context.network.ledger(ledger).name, context.network.partition_name(self.home));
        self.end = Some(Progress::Fail(errors::not_opened(ledger, &partition, reason)));
    }
}
