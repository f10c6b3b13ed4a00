//! The checks that several operations share, each with an error that names the field at fault.

use std::fmt::Display;

use chimera_types::Identity;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::limits::*;
use crate::{OpError, Units, nfc};

pub(crate) type Checked = Result<(), OpError>;

/// Units, as a list of numbers or as inclusive ranges such as `"0-99,120"`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(untagged, expecting = "expected a list of numbers from 0 to 65535, or ranges such as \"0-99,120\"")]
pub enum UnitList {
    Numbers(Vec<u16>),
    Ranges(String),
}

pub(crate) fn within(field: impl Display, value: usize, limit: Limit) -> Checked {
    if limit.allows(value) {
        return Ok(());
    }
    let Limit { least, most, of } = limit;
    Err(OpError::invalid(field, format_args!("takes {least} to {most} {of}, not {value}")))
}

pub(crate) fn short_text(field: &str, text: &str) -> Checked {
    within(field, text.len(), KEY)
}

pub(crate) fn other_key(field: &str, key: &str, own: &str) -> Checked {
    if key == own {
        Err(OpError::invalid(field, "must differ from the operation's own key"))
    } else {
        short_text(field, key)
    }
}

pub(crate) const WEAK_KEY: &str = "is a key of small order, for which anybody can sign";

pub(crate) fn strong_keys(identities: &[Identity], limit: Limit) -> Checked {
    strong_keys_in("identities", identities, limit)
}

pub(crate) fn strong_keys_in(field: &str, identities: &[Identity], limit: Limit) -> Checked {
    within(field, identities.len(), limit)?;
    let weak = identities.iter().position(Identity::is_weak);
    weak.map_or(Ok(()), |index| Err(OpError::invalid(format_args!("{field}[{index}]"), WEAK_KEY)))
}

pub(crate) fn page_size(limit: Option<u32>) -> Checked {
    within("limit", limit.unwrap_or(PAGE_DEFAULT) as usize, PAGE)
}

pub(crate) fn pool_name(field: impl Display, name: &str) -> Checked {
    within(field, nfc(name).len(), POOL_NAME)
}

pub(crate) fn pool_names(names: &[String], limit: Limit) -> Checked {
    within("pools", names.len(), limit)?;
    names.iter().enumerate().try_for_each(|(index, name)| pool_name(format_args!("pools[{index}]"), name))
}

pub(crate) fn distinct_pools(names: &[String], limit: Limit) -> Checked {
    pool_names(names, limit)?;
    let mut sorted: SmallVec<[_; 8]> = names.iter().map(|name| nfc(name)).zip(0usize..).collect();
    sorted.sort_unstable();
    match sorted.windows(2).filter(|pair| pair[0].0 == pair[1].0).map(|pair| pair[1].1).min() {
        Some(index) => Err(OpError::invalid(format_args!("pools[{index}]"), "is listed twice")),
        None => Ok(()),
    }
}

/// Whether the names in a wire form are within the limits.
pub(crate) fn are_pool_names(names: &[String]) -> bool {
    POOLS.allows(names.len()) && names.iter().all(|name| POOL_NAME.allows(name.len()))
}

pub(crate) fn count_or_units() -> OpError {
    OpError::invalid("count", "give either count or units")
}

/// The units of a closure or a revocation.
pub(crate) fn units_or_every(units: Option<&UnitList>) -> Result<Units, OpError> {
    let units = units.map_or_else(|| Ok(Units::every()), UnitList::parse)?;
    within("units", units.runs().len(), CLOSED_RANGES).map(|()| units)
}

pub(crate) fn listed(numbers: &[u16]) -> Result<Units, OpError> {
    let units: Units = numbers.iter().copied().collect();
    if units.len() == numbers.len() { Ok(units) } else { Err(OpError::invalid("units", "lists a unit twice")) }
}

fn few_ranges(units: Units) -> Result<Units, OpError> {
    within("units", units.runs().len(), RANGES).map(|()| units)
}

impl UnitList {
    pub fn parse(&self) -> Result<Units, OpError> {
        match self {
            UnitList::Numbers(numbers) => few_ranges(listed(numbers)?),
            UnitList::Ranges(text) => parse_ranges(text),
        }
    }
}

pub(crate) fn parse_ranges(text: &str) -> Result<Units, OpError> {
    few_ranges(text.parse().map_err(|problem| OpError::invalid("units", problem))?)
}
