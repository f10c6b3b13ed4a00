//! A leg gets a later option only once the earlier ones are *ruled out*, by the same proof as a refusal needs.
//!
//! The booking's advice says how far that has got, so its block puts it off if a rival has taken the units that it counted on.
//! A source that stays silent, or won't give its units, must not stop a booking that has a free option. So a booking insists
//! on the order only for as long as a round waits for any source.

use std::time::Duration;

use chimera_inventory::{Headrooms, Supply, keep_first, ranks};
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Advice, Units};
use chimera_types::PartitionId;

use super::sender::DARK_AFTER_MS;
use super::task::{Peers, PullTask};
use crate::view::Context;

impl PullTask {
    /// Its advice, which insists on the order of its options while there is time.
    pub(super) fn advice(&mut self) -> &mut Advice {
        let is_late = self.pulling().begun.elapsed() >= Duration::from_millis(DARK_AFTER_MS);
        let bundle = self.bundle();
        let advice = bundle.advice.take().unwrap_or_else(|| Advice::first(bundle).into());
        let advice = bundle.advice.insert(advice);
        if is_late {
            advice.ruled_out.clear();
        }
        advice
    }

    /// At home: whether its block would put it off if it were sent now, for passing over an option.
    pub(super) fn would_pass_over(&mut self, headrooms: &Headrooms<PoolDigest>, context: &Context) -> bool {
        if self.bundle().ruled_out().is_empty() {
            return false;
        }
        let (app, account) = (context.replica.app(), &self.write.account(context));
        let (own, bundle) = (app.own_supply(account, self.bundle()), &*self.bundle());
        let mut legs = ranks(bundle, (&own, headrooms), &[]).into_iter().flatten().zip(app.first_shared(bundle, &own));
        legs.any(|(rank, first)| first.is_some_and(|first| first < rank))
    }

    /// At home, once it has looked at every source: returns whether it can go for the first options that it has found
    /// available. If not, it has laid out the next steps.
    pub(super) fn rule_out_earlier_options(
        &mut self,
        own: &[Option<Units>],
        pullable: &[(PartitionId, Supply)],
        peers: Peers,
        context: &mut Context,
    ) -> bool {
        if !self.bundle().has_alternatives() || self.advice().ruled_out.is_empty() {
            return true;
        }
        let (app, account, forecast) =
            (context.replica.app(), &self.write.account(context), self.pulling().forecast.clone());
        let counted = forecast.clone().unwrap_or_else(|| self.pulling().holdings.clone());
        let headrooms = app.headrooms(account, self.bundle(), &counted);
        let Some(ranks) = ranks(self.bundle(), (own, &headrooms), pullable) else { return true };
        let ledgers = Vec::from_iter(self.bundle().legs().map(|options| options[0].ledger));
        for (leg, first) in app.first_shared(self.bundle(), own).into_iter().enumerate() {
            if first.is_none_or(|first| first >= ranks[leg]) {
                continue;
            }
            // A gateway that doesn't follow the base chain can prove nothing.
            if context.shared.runs(context.network.base_chain(ledgers[leg])) {
                let count = |other: usize| if other <= leg { ranks[other] + u8::from(other < leg) } else { u8::MAX };
                let (earlier, possible) = (keep_first(self.bundle(), own.to_vec(), count), self.round.possible.clone());
                // Nothing is recalled for an option that a rule or a cap would bar.
                if self.fetch_policies(|_| true, context)
                    || (forecast.is_some()
                        && self.counts_first((&earlier, pullable), (&counted, &headrooms), peers, context))
                    || self.prove_lack((earlier, &headrooms), pullable, peers, context).is_none()
                {
                    return false;
                }
                self.round.possible = possible;
            }
            self.advice().ruled_out.get_mut(leg).into_iter().for_each(|ruled_out| *ruled_out = ranks[leg]);
        }
        true
    }
}
