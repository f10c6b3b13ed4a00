//! An opened partition has a trunk of its own only while it exists and is busy, so an answer there would show a stranger who
//! deals with whom. TLS answers before it knows its caller. So the preamble of such a trunk is followed by a *pass*: the
//! caller's key, and a MAC that only those two can make. Any caller but a known peer meets what it would without the trunk.

use chimera_types::{Hash, Identity, MacKeys, Scheme, Secret};

use crate::Trunk;
use crate::wire::Preamble;

pub(crate) const PASS_BYTES: usize = 48;

pub(crate) type Pass = [u8; PASS_BYTES];

pub(crate) fn is_needed_for(trunk: Trunk) -> bool {
    matches!(trunk, Trunk::Own(partition) if partition.is_opened())
}

fn digest(preamble: &Preamble) -> Hash {
    Hash::of("chimera/6/pass", preamble)
}

pub(crate) fn make(secret: &Secret, callee: &Identity, preamble: &Preamble) -> Pass {
    let mac = MacKeys::new(Scheme::Bls, secret, callee).map(|keys| keys.make(&digest(preamble))).unwrap_or_default();
    let bytes = [&secret.identity().0[..], &mac.0.to_le_bytes()].concat();
    std::array::from_fn(|at| bytes[at])
}

pub(crate) fn is_good(pass: &Pass, secret: &Secret, preamble: &Preamble, knows: impl Fn(&Identity) -> bool) -> bool {
    let (caller, mac) = (Identity(std::array::from_fn(|at| pass[at])), std::array::from_fn(|at| pass[32 + at]));
    let keys = knows(&caller).then(|| MacKeys::new(Scheme::Bls, secret, &caller)).flatten();
    keys.is_some_and(|keys| keys.expect(&digest(preamble)).0 == u128::from_le_bytes(mac))
}
