//! How the API sees one partition, at a validator or a follower.

use chimera_node::Replica;
use chimera_types::{LedgerId, Network, PartitionId};

use crate::reply::{Answer, Outbox, Reply};
use crate::shared::{Phase, Shared};

/// For reading, on the partition's own thread or, while that sleeps, on any other.
#[derive(Clone, Copy)]
pub struct ReadView<'a> {
    pub shared: &'a Shared,
    pub network: &'a Network,
    pub partition: PartitionId,
    pub replica: &'a Replica,
    /// The replica is catching up, and gives no local reads.
    pub is_lagging: bool,
    /// The ledgers accept none of this gateway's keys, by its replica or by their validators' word. They then send it
    /// nothing, so its state may be of any age.
    pub is_shut_out: bool,
}

/// What the parts of a partition's service work with in one turn.
pub struct Context<'a> {
    pub shared: &'a Shared,
    pub network: &'a Network,
    pub partition: PartitionId,
    pub replica: &'a mut Replica,
    pub is_lagging: bool,
    pub is_shut_out: bool,
    /// A ledger requires more overlap than it has.
    pub lacks_overlap: bool,
    pub now_ms: u64,
    pub wall_ms: u64,
    pub outbox: &'a mut Outbox,
}

impl<'a> ReadView<'a> {
    pub fn ledgers(self) -> chimera_types::Members {
        self.network.ledgers_of(self.partition)
    }

    /// The ledger's other partitions in this process's directory.
    pub fn other_partitions(self, ledger: LedgerId) -> impl Iterator<Item = PartitionId> {
        self.network.partitions_of(ledger).filter(move |&other| other != self.partition)
    }

    /// Those of them to which this one has channels.
    pub fn peers(self, ledger: LedgerId) -> impl Iterator<Item = PartitionId> {
        self.replica.app().peers(ledger).filter(move |peer| self.network.knows(*peer))
    }

    /// A member whose side isn't known to have opened.
    pub fn unopened_member(self) -> Option<LedgerId> {
        self.ledgers().iter().copied().find(|&ledger| !self.replica.sets().has_begun(ledger))
    }

    /// How many sides a base chain has opened, with those that are hidden here. Any other partition has none.
    pub fn side_count(self) -> u32 {
        let [ledger] = *self.ledgers() else { return 0 };
        self.replica.app().planned_peers(ledger).filter(|peer| peer.is_opened()).count() as u32
    }

    /// At a base chain: whether the node follows an opened holder, or is about to. It seeks out those that the operator has
    /// stocked. The others are many, and their free units are on their way home.
    pub fn reaches_holder(self, ledger: LedgerId, holder: PartitionId) -> bool {
        let shared = self.shared;
        if !shared.is_shown(ledger, holder) {
            let is_sought = self.replica.app().has_stocked(holder) && shared.seek_introduction(holder, self.network);
            if !(is_sought && shared.introductions.is_under_way(holder)) {
                return false;
            }
            shared.node().inspect(|node| node.expect(holder));
        }
        shared.runs(holder)
    }

    /// Whether the ledger has opened a partition that this process's directory lacks. Only its base chain can tell.
    pub fn lacks_partition_of(self, ledger: LedgerId) -> bool {
        self.replica.app().peers(ledger).any(|peer| !self.network.knows(peer))
    }

    /// Whether one such partition is a listed one.
    pub fn lacks_listed_peer(self, ledger: LedgerId) -> bool {
        self.replica.app().listed_peers(ledger).any(|peer| !self.network.knows(peer))
    }

    /// The same, if this is a base chain.
    pub fn lacks_addition(self) -> bool {
        matches!(*self.ledgers(), [ledger] if self.lacks_listed_peer(ledger))
    }

    /// A number for the partition's opening, if it has one and this replica knows it. A recovery raises its ledger's epoch, so
    /// no later opening has the same.
    pub fn opening(self) -> Option<u64> {
        let first = self.replica.sets().first_ids();
        let is_known = self.partition.is_opened() && !first.iter().any(|set| set.is_unknown());
        is_known.then(|| first.iter().fold(1, |sum, set| sum + u64::from(set.epoch)))
    }

    /// Whether the ledgers accept this gateway's key for an operator, or for `None` its account, as far as the replica
    /// knows. It may never be told that the block which removes its key was decided.
    pub fn accepts_key_for(self, operator: Option<LedgerId>) -> bool {
        let Some((author, secret)) = self.shared.authority.signers.get(&operator) else { return false };
        let (app, key) = (self.replica.app(), secret.identity());
        app.may_sign(author, &key) && app.may_sign_next(author, &key)
    }

    /// Whether this gateway has an account's key that the ledgers seem not to accept.
    pub fn refuses_account(self) -> bool {
        self.shared.authority.signers.get(&None).is_some() && (self.is_shut_out || !self.accepts_key_for(None))
    }

    /// Whether the replica shows that the ledger's operator has no key that this gateway holds.
    pub fn has_dropped_operator(self, ledger: LedgerId) -> bool {
        self.is_ready(Some(ledger))
            && self.replica.app().knows_operators_of(ledger)
            && !self.accepts_key_for(Some(ledger))
    }

    /// Whether the replica has caught up with one ledger since it started, or for `None` with all.
    pub fn is_ready(self, side: Option<LedgerId>) -> bool {
        side.as_ref()
            .map_or(&*self.ledgers(), std::slice::from_ref)
            .iter()
            .all(|&ledger| self.replica.has_started(ledger))
    }
}

impl<'a> Context<'a> {
    pub fn ledgers(&self) -> chimera_types::Members {
        self.network.ledgers_of(self.partition)
    }

    pub fn view(&self) -> ReadView<'_> {
        let Context { shared, network, partition, is_lagging, is_shut_out, .. } = *self;
        ReadView { shared, network, partition, replica: self.replica, is_lagging, is_shut_out }
    }

    pub fn answer(&mut self, reply: Reply, answer: Answer) {
        let is_cut_short = self.shared.drain.has_reached(Phase::Closing);
        self.outbox.post(reply, if is_cut_short { answer.early() } else { answer });
    }
}
