//! On a base chain: shows other threads the sides that it has opened for this process's parties, and has a gateway follow them.

use chimera_inventory::SidesSeen;
use chimera_ops::Author;
use chimera_types::PartitionId;

use crate::router::Router;
use crate::shared::{Base, Known};
use crate::view::Context;

#[derive(Default)]
pub(super) struct Herald {
    /// That of the sides when they were last shown, and the count of the ledgers that were known.
    version: Option<(u64, usize)>,
    seen: SidesSeen,
    base: Base,
    /// In an opened partition: that it has been shown to know the account.
    is_introduced: bool,
}

impl Herald {
    fn publish_introduction(&mut self, context: &Context) {
        let account = context.shared.authority.account.as_deref();
        if let Some(account) = account.filter(|_| !self.is_introduced && context.partition.is_opened()) {
            let admissions = context.replica.app().admissions();
            self.is_introduced = context.ledgers().iter().all(|&ledger| admissions.has_heard_of(ledger, account));
            if self.is_introduced {
                context.shared.sides.note_introduced(context.partition);
            }
        }
    }

    /// Call it before any read sees a newly decided state.
    pub fn publish(&mut self, router: &Router, context: &Context) {
        let [ledger] = *context.ledgers() else { return self.publish_introduction(context) };
        let (app, shared) = (context.replica.app(), context.shared);
        // The node's network grows after the router's, and it follows no partition of a ledger that it lacks.
        let Some(network) = shared.node().map(|node| node.network()) else { return };
        let network = std::cmp::min_by_key(&*network, context.network, |one| one.ledgers().len());
        let version = Some((app.introductions_version(), network.ledgers().len()));
        let is_left = context.replica.has_left();
        if (self.version, self.base.is_left) == (version, is_left) {
            return;
        }
        // A side that was unreadable needs another look.
        let seen =
            Some(std::mem::replace(&mut self.seen, app.sides_seen())).filter(|_| self.base.unreadable.is_empty());
        let known_in = |party| app.known_since(&seen.clone().unwrap_or_default(), &party);
        (self.version, self.base) = (version, Base { is_left, ..Base::default() });
        let mut note = |known, partitions: Vec<PartitionId>| {
            for partition in partitions.into_iter().filter(|&partition| !shared.sides.has(ledger, known, partition)) {
                if !(network.knows(partition) && app.agrees_on(partition, network)) {
                    self.base.unreadable.insert((known, partition));
                    continue;
                }
                router.follow(partition);
                [Known::Side, known].into_iter().for_each(|known| shared.sides.note(ledger, known, partition));
                if known == Known::Account {
                    shared.charters.compare(ledger, partition, context.network, &shared.appeals);
                }
            }
        };
        note(Known::Side, known_in(Author::Operator(ledger)));
        if let Some(account) = &shared.authority.account {
            note(Known::Account, known_in(Author::Account(account.clone())));
        }
        shared.sides.note_base(ledger, self.base.clone());
    }
}
