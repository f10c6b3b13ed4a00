//! While no partner can confirm that a partition is closed to an account, a validator tells the account's gateway which units
//! of the shared pools that it asks about are free there. Of an opened partition it always tells that, since a
//! gateway follows only those that its account has used. Of any other it tells only which pools have pulled units to spare,
//! and how far the base chain must have got to have those that have left.

use std::collections::BTreeMap;

use chimera_node::roll::RollCall;
use chimera_node::survey::{Packed, Survey};
use chimera_types::Alias;

use super::hearing::{LIFE_MS, is_fresh};
use crate::shared::{Origin, Pool};
use crate::view::Context;

/// The account is told nothing of a partition whose ledgers all answer within this time.
const SILENCE_MS: u64 = 500;

#[derive(Default)]
pub(super) struct Surveyor {
    requests: BTreeMap<Origin, Request>,
    /// The first of their reads that some ledger has yet to answer, and when it began.
    unanswered: Option<(u64, u64)>,
}

struct Request {
    number: u64,
    pools: Vec<(u8, Pool)>,
    /// A dormant validator needs none, since it has decided all that it has voted for.
    barrier: Option<u64>,
    until_ms: u64,
}

impl Surveyor {
    /// It needs no deadline, since the gateway keeps asking.
    pub fn turn(&mut self, context: &mut Context) {
        let (shared, here, now_ms) = (context.shared, context.partition, context.now_ms);
        for ((caller, _), surveys) in shared.hearings.surveys.take(here) {
            for survey in surveys {
                let Some(Alias(partition)) = context.replica.app().alias(survey.partition) else { continue };
                context.replica.send_roll_call([caller], RollCall::Survey(Survey { partition, ..survey }).encode());
            }
        }
        self.unanswered.take_if(|&mut (barrier, _)| {
            let has_joined = |ledger| context.replica.app().knows_operators_of(ledger);
            context.ledgers().iter().all(|&ledger| is_fresh(barrier, ledger, context) && has_joined(ledger))
        });
        self.requests.retain(|_, request| (here.is_opened() || self.unanswered.is_some()) && now_ms < request.until_ms);
        for (origin, (number, pools)) in shared.hearings.pools.take(here) {
            let (caller, home, surveys) = (origin.0, origin.1, pulled_units(number, &pools, context));
            if !surveys.is_empty() {
                shared.hearings.surveys.post(home, (caller, here), surveys, shared.node());
            }
            let rests = here.is_opened() && context.replica.is_joint() && context.replica.undisturbed_since().is_some();
            let barrier = (!rests).then(|| context.replica.begin_read());
            self.unanswered = self.unanswered.or(barrier.zip(Some(now_ms)));
            self.requests.entry(origin).or_insert(Request { number, pools, barrier, until_ms: now_ms + LIFE_MS });
        }
        if here.is_opened() || self.unanswered.is_some_and(|(_, since_ms)| now_ms >= since_ms + SILENCE_MS) {
            self.requests.retain(|&(caller, home), request| {
                let Some(surveys) = request.answer(context) else { return true };
                // Units that have left since its first word are in neither.
                let both = [pulled_units(request.number, &request.pools, context), surveys].concat();
                shared.hearings.surveys.post(home, (caller, here), both, shared.node());
                false
            });
        }
    }
}

/// This needs no fresh read, since it only prompts a recall. So it comes before the word that the partition is closed.
fn pulled_units(number: u64, pools: &[(u8, Pool)], context: &Context) -> Vec<Survey> {
    let (app, partition) = (context.replica.app(), context.partition);
    let survey = |&ledger| {
        let own = pools.iter().filter(|(_, (own, _))| *own == ledger);
        let stocked = own.clone().filter(|(_, (_, pool))| app.has_unused_pulled_units(ledger, pool));
        let base = context.network.base_chain(ledger);
        let sent = app.sent_so_far(ledger, base).count;
        let (stocked, channels) = (stocked.map(|&(at, _)| at).collect(), [(base, (sent, 0))].into());
        own.clone().next().map(|_| Survey { stocked, channels, ..Survey::new(number, partition, ledger) })
    };
    context.ledgers().iter().filter(|_| !partition.is_opened()).filter_map(survey).collect()
}

impl Request {
    /// One survey for each ledger that it asks about, once this validator is up to date with those.
    fn answer(&self, context: &Context) -> Option<Vec<Survey>> {
        let app = context.replica.app();
        let survey = |ledger| {
            let pools = self.pools.iter().filter_map(|(at, (own, pool))| (*own == ledger).then_some((*at, pool)));
            let units = pools.map(|(at, pool)| (at, app.free_and_doubtful(ledger, pool, context.wall_ms)));
            let channels = app.planned_peers(ledger).map(|peer| (peer, app.channel(ledger, peer)));
            Survey {
                dormant_in: self.barrier.is_none().then(|| context.replica.sets().latest(ledger).id),
                units: units.map(|(at, both)| (at, both.map(Packed::from))).collect(),
                channels: channels.map(|(peer, counts)| (peer, (counts.sent, counts.received))).collect(),
                ..Survey::new(self.number, context.partition, ledger)
            }
        };
        let asked = context.ledgers().iter().filter(|&&ledger| self.pools.iter().any(|(_, (own, _))| *own == ledger));
        let is_due = self.barrier.is_none_or(|barrier| asked.clone().all(|&ledger| is_fresh(barrier, ledger, context)));
        is_due.then(|| asked.copied().map(survey).collect())
    }
}
