//! What every module may read, and none may change.

use chimera_types::{Identity, LedgerId, Sets};

use crate::membership::Membership;
use crate::{Config, Now};

pub(crate) struct Context {
    pub config: Config,
    pub me: Identity,
    /// The time of the input in hand.
    pub now: Now,
    pub members: Membership,
}

impl Context {
    pub fn new(config: Config, now: Now) -> Context {
        let me = config.secret.identity();
        Context { members: Membership::new(config.network.clone(), config.partition, me), me, now, config }
    }

    pub fn sets(&self) -> &Sets {
        self.members.sets()
    }

    /// The partition's ledgers, ascending.
    pub fn ledgers(&self) -> &[LedgerId] {
        self.sets().ledgers()
    }

    /// The ledgers whose latest set has this replica's key.
    pub fn mine(&self) -> &[LedgerId] {
        self.members.mine()
    }
}
