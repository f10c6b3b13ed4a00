//! Judges a booking's caps before it pulls or recalls units, since an account may pull a unit in vain only a few times.
//!
//! A booking that no units would help is sent at once with the counts. Its block checks that, and otherwise puts it off.

use chimera_inventory::{Headrooms, Holdings, Plan, Supply, plan, pooled};
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Reason, Units};
use chimera_types::PartitionId;

use super::quota::held_elsewhere;
use super::task::{Peers, PullTask, Step};
use crate::view::Context;

impl PullTask {
    /// What to pull in place of the `planned`. Nothing if it must count first, or has the booking sent as it is.
    pub(super) fn heed_caps(
        &mut self,
        planned: Plan,
        (own, pullable): (&[Option<Units>], &[(PartitionId, Supply)]),
        peers: Peers,
        context: &mut Context,
    ) -> Option<Plan> {
        let (app, account) = (context.replica.app(), &self.write.account(context));
        let (attempt, counted) = (self.pulling().rounds - 1, self.pulling().forecast.clone());
        let Some(mut counted) = counted else {
            return Some(planned);
        };
        let limiting = app.limiting_caps(account, self.bundle(), &counted);
        if app.is_hopeless(account, self.bundle(), &counted) {
            // Only those were all counted in the last round.
            counted.retain(|pool, _| limiting.caps.contains_key(pool));
            self.pulling().forecast = None;
            self.advise(true);
            self.bundle().advice.iter_mut().for_each(|advice| advice.held = Some(held_elsewhere(&counted)));
            return None;
        }
        if self.counts_first((own, pullable), (&counted, &limiting), peers, context) {
            return None;
        }
        let within = (!limiting.is_empty()).then(|| plan(self.bundle(), (own, &limiting), pullable, attempt));
        if within == Some(Err(Reason::SoldOut)) && !app.headrooms(account, self.bundle(), &counted).is_empty() {
            counted.retain(|pool, _| limiting.caps.contains_key(pool));
            self.advice().held = Some(held_elsewhere(&counted));
            // If it has to wait, it counts again.
            (self.pulling().holdings, self.pulling().forecast) = (counted, Some(Holdings::new()));
            self.refuse_unless_in_doubt(own.to_vec(), pullable, peers, context);
            self.pulling().holdings.clear();
            return None;
        }
        if within.as_ref().is_some_and(|within| within.as_ref().is_ok_and(Plan::is_empty)) {
            // Only an option that passes a cap needs a pull.
            self.advise(true);
            return None;
        }
        Some(within.and_then(Result::ok).unwrap_or(planned))
    }

    /// Lays out a count if the booking would pull or recall a capped pool that isn't `counted` yet, and returns that.
    pub(super) fn counts_first(
        &mut self,
        (own, pullable): (&[Option<Units>], &[(PartitionId, Supply)]),
        (counted, limiting): (&Holdings, &Headrooms<PoolDigest>),
        peers: Peers,
        context: &Context,
    ) -> bool {
        let app = context.replica.app();
        let capped = app.names_capped_pool(self.bundle()).then(|| {
            app.capped_pools_among(&pooled(own, pullable), self.bundle(), limiting).or_else(|| {
                let all = [pullable, &self.recallable(context)].concat();
                app.capped_pools_among(&pooled(own, &all), self.bundle(), limiting)
            })
        });
        let capped = capped.flatten().unwrap_or_default();
        let is_due =
            capped.iter().any(|(&ledger, pools)| pools.iter().any(|&(pool, _)| !counted.contains_key(&(ledger, pool))));
        if is_due {
            self.ask_for_quota((capped, limiting), Step::Forecast, peers, context);
        }
        is_due
    }

    pub(super) fn note_forecast(&mut self) {
        let counted = std::mem::take(&mut self.round.holdings);
        self.pulling().forecast.get_or_insert_default().extend(counted);
        self.steps.push((self.home, Step::SeekUnits));
    }
}
