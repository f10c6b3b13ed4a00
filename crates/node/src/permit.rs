//! The file by which a ledger's operator lets one key be that ledger's archive. It holds no secret.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use chimera_consensus::Permit;
use chimera_types::{Identity, Network, Secret, Signature};
use serde::{Deserialize, Serialize};

use crate::Role;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PermitFile {
    ledger: String,
    archive: Identity,
    operator: Identity,
    signature: Signature,
}

impl PermitFile {
    pub fn sign(network: &Network, ledger: String, operator: &Secret, archive: Identity) -> PermitFile {
        let Permit { operator, signature } = Permit::sign(network, operator, &archive);
        PermitFile { ledger, archive, operator, signature }
    }

    /// The role that a permit gives a key. Only the validators can tell whether its signer is still the operator.
    pub fn read_role(path: &Path, network: &Network, own: &Identity) -> Result<Role> {
        let read = || {
            let PermitFile { ledger, archive, operator, signature } =
                serde_json::from_str(std::fs::read_to_string(path)?.trim_start_matches('\u{feff}'))?;
            let permit = Permit { operator, signature };
            ensure!(archive == *own, "it is for the key {archive}, and this archive has {own}");
            ensure!(permit.is_for(network, own), "it is for another network, or has been changed");
            let lacking = || format!("the genesis and directory.json beside it have no ledger {ledger:?}");
            Ok(Role::Archive { ledger: network.ledger_named(&ledger).with_context(lacking)?, permit })
        };
        read().with_context(|| format!("cannot use the permit {}", path.display()))
    }
}
