//! How the API sees one partition, at a validator or a follower.

use chimera_node::Replica;
use chimera_types::{LedgerId, Network, PartitionId};

use crate::reply::{Answer, Outbox, Reply};
use crate::shared::Shared;

/// For reading, on the partition's own thread or, while that sleeps, on any other.
#[derive(Clone, Copy)]
pub struct ReadView<'a> {
    pub shared: &'a Shared,
    pub network: &'a Network,
    pub partition: PartitionId,
    pub replica: &'a Replica,
    /// The replica is catching up, and gives no local reads.
    pub is_lagging: bool,
}

/// What the parts of a partition's service work with in one turn.
pub struct Context<'a> {
    pub shared: &'a Shared,
    pub network: &'a Network,
    pub partition: PartitionId,
    pub replica: &'a mut Replica,
    pub is_lagging: bool,
    /// A ledger requires more overlap than it has.
    pub lacks_overlap: bool,
    pub now_ms: u64,
    pub wall_ms: u64,
    pub outbox: &'a mut Outbox,
}

impl<'a> ReadView<'a> {
    pub fn ledgers(self) -> &'a [LedgerId] {
        self.network.ledgers_of(self.partition)
    }

    /// The ledger's other partitions, as far as this one has channels to them and this process knows them.
    pub fn peers(self, ledger: LedgerId) -> impl Iterator<Item = PartitionId> {
        self.replica.app().peers(ledger).filter(move |peer| self.network.partitions().contains(peer))
    }

    /// Whether the ledger has opened a partition that this process's directory lacks.
    pub fn lacks_partition_of(self, ledger: LedgerId) -> bool {
        self.replica.app().peers(ledger).any(|peer| !self.network.partitions().contains(&peer))
    }

    /// Whether this gateway has an account's key that the ledgers don't accept, as far as the replica knows. It may never
    /// be told that the block which removes its key was decided.
    pub fn refuses_account(self) -> bool {
        let Some((author, secret)) = self.shared.authority.signers.get(&None) else { return false };
        let (app, key) = (self.replica.app(), secret.identity());
        !(app.may_sign(author, &key) && app.may_sign_next(author, &key))
    }

    /// Whether the replica has caught up with one ledger since it started, or for `None` with all.
    pub fn is_ready(self, side: Option<LedgerId>) -> bool {
        side.as_ref()
            .map_or(self.ledgers(), std::slice::from_ref)
            .iter()
            .all(|&ledger| self.replica.has_started(ledger))
    }
}

impl<'a> Context<'a> {
    pub fn ledgers(&self) -> &'a [LedgerId] {
        self.network.ledgers_of(self.partition)
    }

    pub fn view(&self) -> ReadView<'_> {
        let Context { shared, network, partition, is_lagging, .. } = *self;
        ReadView { shared, network, partition, replica: self.replica, is_lagging }
    }

    pub fn answer(&mut self, reply: Reply, answer: Answer) {
        self.outbox.post(reply, answer);
    }
}
