//! Tells a gateway that has fallen behind whether a *fellow*, another with the same keys, can serve in its place.
//!
//! Gateways don't know each other, so leaders pass the question and the answer on. Only a fellow that is up to date when it is
//! asked answers, so those that are behind together never send each other out of service.

use chimera_node::roll::RollCall;
use chimera_types::{Identity, LedgerId};

use super::roll::{Roster, are_fellows};
use crate::router::Router;
use crate::shared::Fellow;
use crate::view::Context;

const INTERVAL_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct Fellows {
    due_ms: u64,
}

fn own_parties(context: &Context) -> Vec<Option<LedgerId>> {
    context.shared.authority.signers.iter().map(|(&party, _)| party).collect()
}

impl Fellows {
    /// Each partition's thread asks, since the one that is behind may be too busy.
    pub fn turn(&mut self, router: &Router, context: &mut Context) {
        if context.now_ms < self.due_ms || !context.shared.authority.is_gateway() {
            return;
        }
        self.due_ms = context.now_ms + INTERVAL_MS;
        let Some((gateway, partitions)) = context.shared.identity().zip(router.needs_relief(&router.running())) else {
            return context.shared.health.forget_relief();
        };
        let leaders = context.replica.status().ledgers.into_iter().map(|side| side.leader.identity);
        let region = context.shared.authority.region.clone();
        let question = RollCall::Straggler { gateway, region, parties: own_parties(context), partitions };
        context.replica.send_roll_call(leaders.take(1), question.encode());
    }
}

pub(super) fn receive(from: Identity, bytes: &[u8], router: &Router, roster: &mut Roster, context: &mut Context) {
    let Some(message) = RollCall::decode(bytes) else { return };
    if !context.shared.authority.is_gateway() {
        let to = match message {
            RollCall::Straggler { gateway, .. } if gateway == from => roster.fellows_to_ask(from, context),
            RollCall::Relief(straggler, _) if are_fellows(&from, &straggler, context) => vec![straggler],
            _ => return,
        };
        context.replica.send_roll_call(to, message.encode());
    } else if context.replica.is_validator(&from) {
        let (health, here) = (&context.shared.health, &context.shared.authority.region);
        match message {
            RollCall::Straggler { gateway, region, parties, partitions } if parties == own_parties(context) => {
                if region == *here {
                    health.note_fellow(Fellow::BehindNearby);
                }
                if router.can_relieve(&partitions) {
                    context.replica.send_roll_call([from], RollCall::Relief(gateway, here.clone()).encode());
                }
            }
            RollCall::Relief(_, region) => {
                health.note_fellow(if region == *here { Fellow::ReadyNearby } else { Fellow::ReadyElsewhere })
            }
            _ => {}
        }
    }
}
