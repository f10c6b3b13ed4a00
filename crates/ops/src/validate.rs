//! Checks an operation against the limits, as far as that needs no genesis.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::RangeInclusive;

use chimera_types::Identity;

use crate::limits::*;
use crate::wire::Amount;
use crate::*;

type Checked = Result<(), OpError>;

impl Operation {
    pub fn validate(&self) -> Checked {
        self.key().map_or(Ok(()), |key| short_text("key", key))?;
        match self {
            Operation::Book(book) => check_book(book),
            Operation::Cancel(amend) | Operation::Confirm(amend) => other_key("booking", &amend.booking, &amend.key),
            Operation::Stock(stock) => {
                match &stock.pool {
                    Some(_) if !stock.pools.is_empty() => Err(OpError::invalid("pools", "can't go with pool")),
                    Some(pool) => pool_name("pool", pool),
                    None if stock.pools.is_empty() => Err(OpError::invalid("pool", "is missing")),
                    None => distinct_pools(&stock.pools),
                }?;
                parse_ranges(&stock.units).map(drop)
            }
            Operation::Move(op) => check_move(op),
            Operation::Withdraw(op) => amount(&op.pools, op.count, op.units.as_ref()).map(drop),
            Operation::Retire(op) => distinct_pools(&op.pools),
            Operation::AdmitAccount(op) => {
                short_text("account", &op.account)?;
                within("identities", op.identities.len(), 0..=IDENTITIES_MAX, "keys")?;
                strong_keys(&op.identities)
            }
            Operation::LimitAccount(LimitAccount { account, .. })
            | Operation::SuspendAccount(SuspendAccount { account, .. }) => short_text("account", account),
            Operation::RotateOperator(op) => {
                within("identities", op.identities.len(), 1..=IDENTITIES_MAX, "keys")?;
                strong_keys(&op.identities)
            }
            Operation::SetValidators(op) => check_validators(op),
            Operation::ReadPool(read) => pool_name("pool", &read.pool),
            Operation::ReadBooking(read) => short_text("booking", &read.booking),
            Operation::Search(search) => {
                match &search.prefix {
                    Some(_) if !search.pools.is_empty() => Err(OpError::invalid("prefix", "can't go with pools")),
                    Some(prefix) => within("prefix", prefix.len(), 0..=POOL_NAME_BYTES_MAX, "bytes"),
                    None => pool_names(&search.pools, POOLS_PER_OPERATION_MAX),
                }?;
                search.cursor.as_ref().map_or(Ok(()), |cursor| pool_name("cursor", cursor))?;
                page_size(search.limit)
            }
            Operation::Feed(feed) => feed.start().and(page_size(feed.limit)),
        }
    }
}

fn within(field: impl Display, value: usize, range: RangeInclusive<usize>, of: &str) -> Checked {
    if range.contains(&value) {
        return Ok(());
    }
    Err(OpError::invalid(field, format_args!("takes {} to {} {of}, not {value}", range.start(), range.end())))
}

fn short_text(field: &str, text: &str) -> Checked {
    within(field, text.len(), 1..=KEY_BYTES_MAX, "bytes")
}

fn other_key(field: &str, key: &str, own: &str) -> Checked {
    if key == own {
        Err(OpError::invalid(field, "must differ from the operation's own key"))
    } else {
        short_text(field, key)
    }
}

const WEAK_KEY: &str = "is a key of small order, for which anybody can sign";

fn strong_keys(identities: &[Identity]) -> Checked {
    let weak = identities.iter().position(Identity::is_weak);
    weak.map_or(Ok(()), |index| Err(OpError::invalid(format_args!("identities[{index}]"), WEAK_KEY)))
}

fn page_size(limit: Option<u32>) -> Checked {
    within("limit", limit.unwrap_or(PAGE_DEFAULT) as usize, 1..=PAGE_MAX as usize, "items")
}

fn pool_name(field: impl Display, name: &str) -> Checked {
    within(field, nfc(name).len(), 1..=POOL_NAME_BYTES_MAX, "bytes")
}

fn pool_names(names: &[String], most: usize) -> Checked {
    within("pools", names.len(), 1..=most, "pools")?;
    names.iter().enumerate().try_for_each(|(index, name)| pool_name(format_args!("pools[{index}]"), name))
}

fn distinct_pools(names: &[String]) -> Checked {
    pool_names(names, POOLS_PER_OPERATION_MAX)?;
    let mut seen = BTreeSet::new();
    match names.iter().position(|name| !seen.insert(nfc(name))) {
        Some(index) => Err(OpError::invalid(format_args!("pools[{index}]"), "is listed twice")),
        None => Ok(()),
    }
}

fn check_book(book: &Book) -> Checked {
    book.traveler.as_ref().map_or(Ok(()), |traveler| short_text("traveler", traveler))?;
    book.replaces.as_ref().map_or(Ok(()), |old| other_key("replaces", old, &book.key))?;
    book.hold_ms.map_or(Ok(()), |ms| within("hold_ms", ms as usize, 1..=HOLD_MS_MAX as usize, "ms"))?;
    within("legs", book.legs.len(), 1..=LEGS_MAX, "legs")?;
    let check = |(index, leg)| check_leg(leg).map_err(|error| error.within(format_args!("legs[{index}]")));
    book.legs.iter().enumerate().try_for_each(check)
}

fn check_leg(leg: &Leg) -> Checked {
    if leg.any_of.is_empty() {
        return leg.options().try_for_each(check_option);
    }
    if !leg.pools.is_empty() || leg.count.is_some() || leg.units.is_some() {
        return Err(OpError::invalid("any_of", "can't go with pools, count or units"));
    }
    within("any_of", leg.any_of.len(), 1..=OPTIONS_PER_LEG_MAX, "options")?;
    let check = |(index, option)| check_option(option).map_err(|error| error.within(format_args!("any_of[{index}]")));
    leg.options().enumerate().try_for_each(check)
}

fn check_option(option: OptionView) -> Checked {
    pool_names(option.pools, POOLS_PER_OPTION_MAX)?;
    match (option.count, option.units) {
        (Some(count), None) => within("count", count as usize, 1..=UNITS_PER_LEG_MAX, "units"),
        (None, Some(units)) => {
            within("units", units.len(), 1..=UNITS_PER_LEG_MAX, "units").and(listed(units).map(drop))
        }
        _ => Err(count_or_units()),
    }
}

fn count_or_units() -> OpError {
    OpError::invalid("count", "give either count or units")
}

fn check_move(op: &Move) -> Checked {
    if op.from == op.to {
        return Err(OpError::invalid("to", "must differ from `from`"));
    }
    match op.all {
        true if op.pools.is_empty() && op.count.is_none() && op.units.is_none() => Ok(()),
        true => Err(OpError::invalid("all", "can't go with pools, count or units")),
        false if op.page.is_some() => Err(OpError::invalid("page", "goes only with all")),
        false => amount(&op.pools, op.count, op.units.as_ref()).map(drop),
    }
}

fn check_validators(op: &SetValidators) -> Checked {
    if op.validators.is_empty() && op.min_margin.is_none() && op.require_overlap.is_none() {
        return Err(OpError::invalid("validators", "give validators, min_margin or require_overlap"));
    }
    within("validators", op.validators.len(), 0..=VALIDATOR_CHANGES_MAX, "changes")?;
    within("validators", op.validators.iter().filter(|v| v.card.is_some()).count(), 0..=CARDS_MAX, "cards")?;
    op.min_margin.map_or(Ok(()), |margin| {
        within("min_margin", margin as usize, 1..=MARGIN_MAX as usize, "hundredths of a percent")
    })?;
    if let Some(index) = op.validators.iter().position(|v| v.card.as_ref().is_some_and(|card| card.identity.is_weak()))
    {
        return Err(OpError::invalid(format_args!("validators[{index}].card.identity"), WEAK_KEY));
    }
    match op.validators.iter().position(|v| v.card.as_ref().is_some_and(|card| card.name != v.name)) {
        Some(index) => Err(OpError::invalid(format_args!("validators[{index}].card"), "is another validator's")),
        None => Ok(()),
    }
}

fn listed(numbers: &[u16]) -> Result<Units, OpError> {
    let units: Units = numbers.iter().copied().collect();
    if units.len() == numbers.len() { Ok(units) } else { Err(OpError::invalid("units", "lists a unit twice")) }
}

fn few_ranges(units: Units) -> Result<Units, OpError> {
    within("units", units.runs().len(), 1..=RANGES_MAX, "separate ranges").map(|()| units)
}

pub(crate) fn parse_ranges(text: &str) -> Result<Units, OpError> {
    few_ranges(text.parse().map_err(|problem| OpError::invalid("units", problem))?)
}

/// How much a move or a withdrawal takes from each of its pools.
pub(crate) fn amount(pools: &[String], count: Option<u32>, units: Option<&UnitList>) -> Result<Amount, OpError> {
    distinct_pools(pools)?;
    let (field, amount) = match (count, units) {
        (Some(count), None) => ("count", Amount::UpTo(count)),
        (None, Some(UnitList::Numbers(numbers))) => ("units", Amount::Units(few_ranges(listed(numbers)?)?)),
        (None, Some(UnitList::Ranges(text))) => ("units", Amount::Units(parse_ranges(text)?)),
        _ => return Err(count_or_units()),
    };
    within(field, amount.most(), 1..=UNITS_PER_POOL_MAX.min(UNITS_PER_MOVE_MAX / pools.len()), "units a pool")?;
    Ok(amount)
}
