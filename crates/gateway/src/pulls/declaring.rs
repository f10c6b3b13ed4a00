//! On a base chain: declares the ledgers that admit the account, so that it is told which of their partitions are open.
//!
//! It does so only while the base chain has sides that it knows by alias alone, or for a check, and so about once in the account's life.

use chimera_ops::wire::{Body, Command, Key};
use chimera_ops::{Ask, Pull, Seniority};

use super::sender::Ticket;
use super::task::Senders;
use crate::view::Context;

#[derive(Default)]
pub(super) struct Declarer {
    sent: u64,
    awaited: Option<Ticket>,
}

impl Declarer {
    pub fn turn(&mut self, senders: &mut Senders, context: &Context) {
        let [ledger] = *context.ledgers() else { return };
        let (Some(sender), app) = (senders.get_mut(&ledger), context.replica.app()) else { return };
        let (shared, view) = (context.shared, context.view());
        for other in shared.own_ledgers.note(ledger, view.is_ready(None) && !view.refuses_account()) {
            shared.node().inspect(|node| _ = node.send(context.network.base_chain(other), ()));
        }
        self.awaited.take_if(|ticket| ticket.get().is_some_and(|heard| heard.height <= app.height(Some(ledger))));
        let for_checks = || {
            let account = shared.authority.account.as_deref().filter(|_| shared.own_ledgers.are_wanted_at(ledger))?;
            Some(shared.own_ledgers.all())
                .filter(|all| all.len() > 1 && all.contains(&ledger) && !app.has_declared(account, all))
        };
        if self.awaited.is_none()
            && let Some(ledgers) = shared.due_declaration(ledger, app).or_else(for_checks)
        {
            self.sent += 1;
            let (since_ms, lot) = (app.latest_time_ms(ledger).max(context.wall_ms), shared.health.process);
            let key = Key::new(&format!("{lot:016x}:{}", self.sent)).expect("it is short");
            let (to, seniority) = (context.partition, Seniority { since_ms, lot });
            let body = Body::Pull(Pull { ledger, to, seniority, ask: Ask::Aliases(ledgers) }.into());
            self.awaited = Some(sender.enqueue(Command { key, body }, to));
        }
    }
}
