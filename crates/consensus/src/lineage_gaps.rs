//! Fetches the sets of a member's base chain that an opened partition shows the process to lack.
//!
//! They can be *later* ones. Clients check an opened partition's certificates with its ledgers' base handovers, and an
//! operator's gateway doesn't follow its partners' base chains. Or a side has opened under an *earlier* set than the process's
//! checkpoint has. The hashes of the handovers then lead back to that one.

use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Handover, Identity, SetId, Step};

use crate::Message;
use crate::context::Context;
use crate::membership::{self, HANDOVERS_PER_MESSAGE_MAX};
use crate::outbox::Outbox;

/// A faulty partner may never show its base handovers, so questions that bring nothing become rare.
const DOUBLINGS_MAX: u32 = 8;

/// A gateway's questions about later sets.
#[derive(Default)]
pub(crate) struct Pursuit {
    /// The last known set of each base chain whose side has got further.
    behind: Vec<SetId>,
    attempts: u32,
    next_at: Duration,
}

impl Pursuit {
    pub fn deadline(&self) -> Option<Duration> {
        (!self.behind.is_empty()).then_some(self.next_at)
    }

    pub fn on_tick(&mut self, cx: &Context, outbox: &mut Outbox, patience: Duration) {
        if !cx.config.partition.is_opened() || cx.config.accounts.is_empty() {
            return;
        }
        let known_before = |last: &Arc<Handover>| {
            let known = cx.config.history.lineages.latest(&cx.config.network, last.set.id.ledger).id;
            (known < last.set.id).then_some(known)
        };
        let handovers = cx.ledgers().iter().filter_map(|&ledger| cx.sets().last_handover(ledger));
        let (behind, now) = (Vec::from_iter(handovers.filter_map(known_before)), cx.now.monotonic);
        if behind != self.behind {
            // The base chain or another partition may be about to bring them.
            *self = Pursuit { behind, attempts: 0, next_at: now + patience };
        } else if self.deadline().is_some_and(|due| due <= now) {
            let turn = self.attempts as usize + usize::from(cx.me.0[0]);
            let sets = cx.ledgers().iter().map(|&ledger| &cx.sets().latest(ledger).validators);
            let asked = sets.filter_map(|all| Some(all[turn.checked_rem(all.len())?].card.identity));
            let asked = std::collections::BTreeSet::from_iter(asked);
            behind.into_iter().for_each(|known| outbox.send(asked.clone(), Message::FetchLineage(known)));
            self.attempts = self.attempts.saturating_add(1);
            self.next_at = now + patience * (1 << self.attempts.min(DOUBLINGS_MAX));
        }
    }
}

/// Sends the base handovers after `known`, as far as this partition has followed them.
pub(crate) fn send_later(cx: &Context, outbox: &mut Outbox, from: Identity, known: SetId) {
    let Some(last) = cx.sets().last_handover(known.ledger).filter(|_| cx.config.partition.is_opened()) else { return };
    let base = cx.config.history.lineages.of(&cx.config.network, known.ledger);
    let lacking = last.set.id.epoch.saturating_sub(known.epoch) as usize;
    let page = membership::page(&base, &[known.min(last.set.id)], lacking.min(HANDOVERS_PER_MESSAGE_MAX));
    if !page.is_empty() {
        outbox.send([from], Message::Handovers(page.into_iter().map(|step| step.handover).collect()));
    }
}

/// Sends the base chain's steps that lead from the one of `start` down to its side's opening.
pub(crate) fn send_earlier(cx: &Context, outbox: &mut Outbox, from: Identity, start: SetId) {
    let Some(opening) = cx.sets().opening(start.ledger).filter(|own| !own.is_unsigned_opening()) else { return };
    let (base, goal) = (cx.config.history.lineages.of(&cx.config.network, start.ledger), opening.set.id);
    let next = |step: &Step| (step.id() > goal).then(|| base.step(step.toward(goal.epoch).0)).flatten();
    let path = std::iter::successors(base.step(start), next).take(HANDOVERS_PER_MESSAGE_MAX);
    let steps = membership::fitting(path);
    if !steps.is_empty() {
        outbox.send([from], Message::Ancestors { steps, opening: opening.clone() });
    }
}
