//! What the module of every operation imports.

pub(super) use borsh::{BorshDeserialize, BorshSerialize};
pub(super) use chimera_types::{Network, PartitionId};
pub(super) use serde::{Deserialize, Serialize};

pub(super) use super::traits::*;
pub(super) use crate::compile::*;
pub(super) use crate::constraints::*;
pub(super) use crate::limits::*;
pub(super) use crate::validate::*;
pub(super) use crate::wire::{Body, Key, PoolDigest};
pub(super) use crate::{OpError, Units, nfc};

/// Declares request bodies, which all reject unknown fields.
macro_rules! bodies {
    ($($item:item)*) => {$(
        #[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        #[serde(deny_unknown_fields)]
        $item
    )*};
}

/// Declares wire forms, whose encoding is their fields in order.
macro_rules! forms {
    ($($item:item)*) => {$(
        #[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
        $item
    )*};
}

pub(super) use {bodies, forms};
