//! A validator confirms that a partition is closed to an account only once it is up to date with the ledger that keeps the
//! account out. That ledger admits by itself, and may have done so while it was cut off.

use std::collections::BTreeMap;

use chimera_inventory::Admissions;
use chimera_node::roll::RollCall;
use chimera_types::LedgerId;

use crate::shared::Origin;
use crate::view::Context;

/// The gateway would soon ignore the answer, so a later inquiry takes this one's place.
pub(super) const LIFE_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Docket(BTreeMap<Origin, Hearing>);

struct Hearing {
    number: u64,
    account: String,
    /// Of the booking's own partition.
    home: Admissions,
    barrier: u64,
    /// How many ledgers had confirmed that at the last look.
    confirmed: usize,
    until_ms: u64,
}

pub(super) fn is_fresh(barrier: u64, ledger: LedgerId, context: &Context) -> bool {
    context.replica.read_is_fresh(barrier, ledger) && context.replica.has_started(ledger)
}

impl Docket {
    pub fn turn(&mut self, context: &mut Context) {
        let (shared, here) = (context.shared, context.partition);
        self.0.retain(|_, hearing| context.now_ms < hearing.until_ms);
        for (origin, (number, account, home)) in shared.hearings.questions.take(here) {
            let until_ms = context.now_ms + LIFE_MS;
            let begin =
                || Hearing { number, account, home, barrier: context.replica.begin_read(), confirmed: 0, until_ms };
            self.0.entry(origin).or_insert_with(begin);
        }
        self.0.retain(|&(caller, home), hearing| {
            let is_denied = hearing.is_denied(context);
            if is_denied {
                shared.hearings.denials.post(home, (caller, here), hearing.number, shared.node());
            }
            !is_denied && hearing.confirmed < context.ledgers().len()
        });
        for ((caller, closed), number) in shared.hearings.denials.take(here) {
            context.replica.send_roll_call([caller], RollCall::Denial(number, closed).encode());
        }
    }
}

impl Hearing {
    fn is_denied(&mut self, context: &Context) -> bool {
        let Context { replica, shared, .. } = context;
        let ledgers = context.ledgers().iter().copied();
        let fresh = Vec::from_iter(ledgers.filter(|&ledger| is_fresh(self.barrier, ledger, context)));
        std::mem::replace(&mut self.confirmed, fresh.len()) < fresh.len()
            && replica.app().admissions().exclude_by(
                &fresh,
                &self.home,
                &self.account,
                &shared.exclusions.keys_of(&self.account),
            )
    }
}
