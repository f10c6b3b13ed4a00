//! The file by which a ledger's operator lets one key be that ledger's archive. It holds no secret.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use chimera_consensus::Permit;
use chimera_types::{Identity, LedgerId, Network, Secret, Signature};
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
    pub fn sign(network: &Network, ledger: LedgerId, operator: &Secret, archive: Identity) -> PermitFile {
        let Permit { operator, signature, .. } = Permit::sign(network, ledger, operator, &archive);
        PermitFile { ledger: network.ledger(ledger).name.clone(), archive, operator, signature }
    }

    /// The role that a permit gives a key. Only the validators can tell whether its signer is still the operator.
    pub fn read_role(path: &Path, network: &Network, own: &Identity) -> Result<Role> {
        let read = || {
            let PermitFile { ledger, archive, operator, signature } =
                serde_json::from_str(std::fs::read_to_string(path)?.trim_start_matches('\u{feff}'))?;
            ensure!(archive == *own, "it is for the key {archive}, and this archive has {own}");
            let lacking = || format!("the genesis and directory.json beside it have no ledger {ledger:?}");
            let permit = Permit { ledger: network.ledger_named(&ledger).with_context(lacking)?, operator, signature };
            ensure!(
                permit.is_for(network, own),
                "it is for another network or ledger, has been changed, or was signed under 0.4.0 with a rotated key; \
                 ask the operator for a new one"
            );
            Ok(Role::Archive(permit))
        };
        read().with_context(|| format!("cannot use the permit {}", path.display()))
    }
}
