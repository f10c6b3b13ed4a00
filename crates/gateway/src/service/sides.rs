//! On a base chain: shows other threads the sides that it has opened for this process's parties, and has a gateway follow them.

use chimera_ops::Author;
use chimera_types::PartitionId;

use crate::router::Router;
use crate::shared::Known;
use crate::view::Context;

#[derive(Default)]
pub(super) struct Herald {
    /// That of the sides when they were last shown, and the count of the ledgers that were known.
    version: Option<(u64, usize)>,
}

impl Herald {
    /// Call it before any read sees a newly decided state.
    pub fn publish(&mut self, router: &Router, context: &Context) {
        let [ledger] = *context.ledgers() else { return };
        let (app, shared) = (context.replica.app(), context.shared);
        let version = Some((app.introductions_version(), context.network.ledgers().len()));
        if shared.node().is_none() || std::mem::replace(&mut self.version, version) == version {
            return;
        }
        let note = |known, partitions: Vec<PartitionId>| {
            let is_news = |&partition: &_| {
                !shared.sides.has(ledger, known, partition)
                    && context.network.knows(partition)
                    && app.agrees_on(partition, context.network)
            };
            for partition in partitions.into_iter().filter(is_news) {
                router.follow(partition);
                [Known::Side, known].into_iter().for_each(|known| shared.sides.note(ledger, known, partition));
                if known == Known::Account {
                    shared.charters.compare(ledger, partition, context.network, &shared.appeals);
                }
            }
        };
        note(Known::Side, app.known_in(&Author::Operator(ledger)));
        if let Some(account) = &shared.authority.account {
            note(Known::Account, app.known_in(&Author::Account(account.clone())));
        }
    }
}
