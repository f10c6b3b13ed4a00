//! The numbers by which commands name pools.

use chimera_ops::wire::{Command, PoolRef};
use chimera_types::LedgerId;

use crate::pools::Pools;
use crate::pools::change::UNKNOWN_POOL;

#[inline]
pub fn number_of(pools: &Pools, reference: &PoolRef) -> u32 {
    match reference {
        PoolRef::Number(number) => *number,
        PoolRef::Digest(digest) => pools.find(digest).unwrap_or(UNKNOWN_POOL),
    }
}

/// Whether every pool that the commands give by number exists.
pub fn numbers_exist(commands: &mut [Command], has: impl Fn(LedgerId, u32) -> bool) -> bool {
    let mut exist = true;
    for_each_option(commands, |ledger, pools| {
        exist &= pools.iter().all(|pool| !matches!(*pool, PoolRef::Number(number) if !has(ledger, number)));
    });
    exist
}

#[inline]
pub fn for_each_option(commands: &mut [Command], mut visit: impl FnMut(LedgerId, &mut [PoolRef])) {
    for command in commands {
        if let Some(bundle) = command.body.bundle_mut() {
            bundle.options_mut().for_each(|(ledger, pools)| visit(ledger, pools));
        }
    }
}
