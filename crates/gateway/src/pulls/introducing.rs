//! On a base chain: sends the empty pulls that tell opened partitions of the account, for the sake of its reads.

use chimera_ops::wire::{Body, Command, Key};
use chimera_ops::{Ask, Pull, Reason, Seniority};
use chimera_types::PartitionId;

use super::sender::Ticket;
use super::task::Senders;
use crate::shared::Known;
use crate::view::Context;

#[derive(Default)]
pub(super) struct Introducer {
    sent: u64,
    awaited: Vec<(PartitionId, Ticket)>,
}

impl Introducer {
    pub fn turn(&mut self, senders: &mut Senders, context: &Context) {
        let [ledger] = *context.ledgers() else { return };
        let (Some(sender), introductions) = (senders.get_mut(&ledger), &context.shared.introductions) else { return };
        let decided = context.replica.app().height(Some(ledger));
        let is_decided = |(_, ticket): &mut (_, Ticket)| ticket.get().is_some_and(|heard| heard.height <= decided);
        let (time_ms, mut due) = (context.replica.app().latest_time_ms(ledger), Vec::new());
        for (partition, ticket) in self.awaited.extract_if(.., is_decided) {
            // This process's clock is wrong, and the block that said so has the right time.
            if matches!(ticket.get().map(|heard| heard.result), Some(Err(Reason::Expired))) {
                due.push((partition, time_ms));
            }
            // A suspended account's pull is refused, and yet an open side is told of it.
            if let Some(Err(reason @ (Reason::NotAllowed | Reason::TooManyPartitions | Reason::AccountSuspended))) =
                ticket.get().map(|heard| heard.result)
                && !context.shared.sides.has(ledger, Known::Account, partition)
            {
                introductions.note_refusal(ledger, partition, reason);
            }
        }
        // They wait for a dark ledger, so that the first read after its return finds them made.
        if !sender.is_dark(context.now_ms) {
            due.extend(introductions.take_unsent(ledger).into_iter().map(|to| (to, time_ms.max(context.wall_ms))));
        }
        for (to, since_ms) in due {
            if self.awaited.iter().any(|&(awaited, _)| awaited == to) {
                continue;
            }
            self.sent += 1;
            let lot = context.shared.health.process;
            let key = Key::new(&format!("{lot:016x}+{}", self.sent)).expect("it is short");
            let seniority = Seniority { since_ms, lot };
            let body = Body::Pull(Pull { ledger, to, seniority, ask: Ask::Pools(Vec::new()) }.into());
            self.awaited.push((to, sender.enqueue(Command { key, body }, to)));
        }
    }
}
