//! What each operation says about itself, so that gateways, validators and clients need no list of operations.
//!
//! Its JSON has [`Json`], and [`Write`] or [`Read`]. Each of a write's wire forms has [`Form`].

use chimera_types::{LedgerId, Network, PartitionId, Rules};

use crate::constraints::Constraints;
use crate::validate::Checked;
use crate::wire::{Body, Key, PoolDigest};
use crate::{Leg, OpError, OpKind, Salt};

/// `Name` tells apart two operations that share their JSON.
pub(crate) trait Json<Name = ()> {
    /// Checks all but the key against the limits, as far as that needs no genesis.
    fn check(&self) -> Checked;

    /// What [`Json::check`] demands, beyond what the names of its fields imply.
    fn constraints() -> Constraints {
        Constraints::default()
    }

    /// The partition that orders this write or answers this read.
    fn partition(&self, network: &Network) -> Result<PartitionId, OpError>;

    /// The texts that are normalized as pool names are.
    fn pool_names(&mut self) -> impl Iterator<Item = &mut String> {
        std::iter::empty()
    }
}

pub(crate) trait Write<Name = ()> {
    /// The wire form of a checked operation, with every pool as a digest.
    fn compile(&self, network: &Network, salt: Option<Salt>) -> Result<Body, OpError>;

    /// The legs and the other pools that its outcome's `holds` can name.
    fn holdable(&self) -> (&[Leg], &[String]) {
        (&[], &[])
    }

    /// A partition that it names, and that may be newer than the one which orders it.
    fn destination(&self) -> Option<&str> {
        None
    }
}

pub(crate) trait Read {
    fn role(&self) -> Role<'_>;

    /// The ledger whose pools it reads.
    fn side(&self) -> Option<&str> {
        None
    }

    /// The most pools, bookings or changes in its answer.
    fn items(&self) -> u32 {
        1
    }
}

pub(crate) trait Form {
    /// The cost of executing it, besides that of its key.
    fn work(&self) -> usize;

    /// Whether it is within the limits, and may be asked here. Validators don't rely on a gateway's checks.
    fn is_valid(&self, site: Site) -> bool;

    /// The operation that it is, given the one in whose row it stands.
    fn kind(&self, row: OpKind) -> OpKind {
        row
    }

    /// Whether a block under these rules may have it.
    fn is_known_to(&self, _: Rules) -> bool {
        true
    }

    /// The key of the booking that it changes, which is its author's or else [`Body::account`]'s.
    fn booking(&self) -> Option<&Key> {
        None
    }

    fn pools(&self) -> Pools<'_> {
        Pools::Digests(&[])
    }

    fn reach(&self) -> Reach {
        Reach::Nowhere
    }

    /// Whether it would give authority to a key for which anybody can sign.
    fn names_weak_key(&self) -> bool {
        false
    }
}

/// The work of making or changing one pool.
pub(crate) const POOL_WORK: usize = 12;
/// That of ending or confirming a booking.
pub(crate) const RELEASE_WORK: usize = 12;
/// That of an operator's operation that lists no pools.
pub(crate) const POLICY_WORK: usize = 1_000;

/// Whose token an operation takes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role<'a> {
    Anyone,
    Account,
    /// The operator of this ledger.
    Operator(&'a str),
}

/// The pools that an operator's operation lists. Its key is kept until they are retired.
#[derive(Debug, Clone, Copy)]
pub enum Pools<'a> {
    Digests(&'a [PoolDigest]),
    /// Those that it may create.
    Names(&'a [String]),
    /// One page of all the ledger's pools.
    Page(u32),
}

/// What an operator's operation sends to the ledger's other partitions, and so which channels it waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Nowhere,
    UnitsTo(PartitionId),
    UnitsHome,
    /// News of its pools.
    Pools,
    /// The ledger's accounts, keys or consent, for which channels keep some room.
    Policy,
}

/// Where a command is ordered, and the ledger whose operator sent it, if one did.
#[derive(Clone, Copy)]
pub(crate) struct Site<'a> {
    pub network: &'a Network,
    pub partition: PartitionId,
    pub operator: Option<LedgerId>,
}

impl Site<'_> {
    pub fn ledgers(&self) -> chimera_types::Members {
        self.network.ledgers_of(self.partition)
    }

    pub fn is_base_chain(&self) -> bool {
        *self.ledgers() == *self.operator.as_slice()
    }

    /// Only the state can tell whether an added partition exists.
    pub fn may_send_to(&self, to: PartitionId) -> bool {
        self.operator.is_some_and(|ledger| self.network.may_have(to, ledger))
    }
}
