//! Checks an operation against the limits, as far as that needs no genesis.

use std::fmt::Display;

use chimera_types::{Identity, Rules};
use smallvec::SmallVec;

use crate::limits::*;
use crate::wire::Amount;
use crate::*;

type Checked = Result<(), OpError>;

impl Operation {
    pub fn validate(&self) -> Checked {
        self.key().map_or(Ok(()), |key| short_text("key", key))?;
        match self {
            Operation::Book(book) => check_book(book),
            Operation::Confirm(Amend { legs: Some(_), .. }) => Err(OpError::invalid("legs", "goes only with cancel")),
            Operation::Cancel(amend) | Operation::Confirm(amend) => {
                other_key("booking", &amend.booking, &amend.key)?;
                amend.legs.as_deref().map_or(Ok(()), check_leg_numbers)
            }
            Operation::Stock(stock) => {
                match &stock.pool {
                    Some(_) if !stock.pools.is_empty() => Err(OpError::invalid("pools", "can't go with pool")),
                    Some(pool) => pool_name("pool", pool),
                    None if stock.pools.is_empty() => Err(OpError::invalid("pool", "is missing")),
                    None => distinct_pools(&stock.pools, POOLS),
                }?;
                parse_ranges(&stock.units).map(drop)
            }
            Operation::Move(op) => check_move(op),
            Operation::Withdraw(op) => op.amount().map(drop),
            Operation::Retire(op) => distinct_pools(&op.pools, POOLS),
            Operation::AdmitAccount(op) => {
                short_text("account", &op.account)?;
                within("identities", op.identities.len(), ACCOUNT_KEYS)?;
                strong_keys(&op.identities)
            }
            Operation::LimitAccount(LimitAccount { account, .. })
            | Operation::SuspendAccount(SuspendAccount { account, .. }) => short_text("account", account),
            Operation::RotateOperator(op) => {
                within("identities", op.identities.len(), OPERATOR_KEYS)?;
                strong_keys(&op.identities)
            }
            Operation::SetValidators(op) => check_validators(op),
            Operation::Approve(op) => within("approval.partners", op.approval.partners.len(), PARTNERS),
            Operation::Upgrade(op) => match Rules::numbered(op.rules) {
                Some(_) => Ok(()),
                None => Err(OpError::invalid(
                    "rules",
                    format_args!("this program knows rules 1 to {}", Rules::LATEST.number()),
                )),
            },
            Operation::Close(op) | Operation::Reopen(op) => {
                distinct_pools(&op.pools, POOLS).and(units_or_every(op.units.as_ref()).map(drop))
            }
            Operation::SetRules(SetRules { pools, rules, .. }) => {
                distinct_pools(pools, POOLS)?;
                rules.min_pools.map_or(Ok(()), |least| within("rules.min_pools", least.into(), OPTION_POOLS))
            }
            Operation::Revoke(op) => check_revoke(op),
            Operation::ReadPool(read) => pool_name("pool", &read.pool),
            Operation::ReadBooking(read) if read.ledger.is_some() != read.account.is_some() => {
                Err(OpError::invalid("account", "an operator gives both ledger and account, and an account neither"))
            }
            Operation::ReadBooking(ReadBooking { booking, account, .. }) => account
                .iter()
                .try_for_each(|account| short_text("account", account))
                .and(short_text("booking", booking)),
            Operation::ReadAccount(read) => read.account.iter().try_for_each(|account| short_text("account", account)),
            Operation::ListBookings(list) => {
                distinct_pools(&list.pools, POOLS)?;
                list.units.as_ref().map(UnitList::parse).transpose().and(page_size(list.limit))
            }
            Operation::Search(search) => {
                match &search.prefix {
                    Some(_) if !search.pools.is_empty() => Err(OpError::invalid("prefix", "can't go with pools")),
                    Some(_) if search.same_units => Err(OpError::invalid("same_units", "goes only with pools")),
                    Some(prefix) => within("prefix", prefix.len(), PREFIX),
                    None => pool_names(&search.pools, POOLS),
                }?;
                match (&search.containing, &search.cursor) {
                    (Some(_), _) if search.prefix.is_none() => {
                        Err(OpError::invalid("containing", "goes only with prefix"))
                    }
                    (Some(_), Some(cursor)) if cursor.parse::<u32>().is_err() => {
                        Err(OpError::invalid("cursor", "is not from a search with containing"))
                    }
                    (Some(text), _) => within("containing", text.len(), PREFIX),
                    (None, cursor) => cursor.as_ref().map_or(Ok(()), |cursor| pool_name("cursor", cursor)),
                }?;
                page_size(search.limit)
            }
            Operation::Feed(feed) => feed.start().and(page_size(feed.limit)),
        }
    }
}

pub(crate) fn within(field: impl Display, value: usize, limit: Limit) -> Checked {
    if limit.allows(value) {
        return Ok(());
    }
    let Limit { least, most, of } = limit;
    Err(OpError::invalid(field, format_args!("takes {least} to {most} {of}, not {value}")))
}

fn short_text(field: &str, text: &str) -> Checked {
    within(field, text.len(), KEY)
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
    within("limit", limit.unwrap_or(PAGE_DEFAULT) as usize, PAGE)
}

fn pool_name(field: impl Display, name: &str) -> Checked {
    within(field, nfc(name).len(), POOL_NAME)
}

fn pool_names(names: &[String], limit: Limit) -> Checked {
    within("pools", names.len(), limit)?;
    names.iter().enumerate().try_for_each(|(index, name)| pool_name(format_args!("pools[{index}]"), name))
}

fn distinct_pools(names: &[String], limit: Limit) -> Checked {
    pool_names(names, limit)?;
    let mut sorted: SmallVec<[_; 8]> = names.iter().map(|name| nfc(name)).zip(0usize..).collect();
    sorted.sort_unstable();
    match sorted.windows(2).filter(|pair| pair[0].0 == pair[1].0).map(|pair| pair[1].1).min() {
        Some(index) => Err(OpError::invalid(format_args!("pools[{index}]"), "is listed twice")),
        None => Ok(()),
    }
}

fn check_book(book: &Book) -> Checked {
    book.traveler.as_ref().map_or(Ok(()), |traveler| short_text("traveler", traveler))?;
    book.replaces.as_ref().map_or(Ok(()), |old| other_key("replaces", old, &book.key))?;
    book.hold_ms.map_or(Ok(()), |ms| within("hold_ms", ms as usize, HOLD))?;
    within("legs", book.legs.len(), LEGS)?;
    let check = |(index, leg)| check_leg(leg).map_err(|error| error.within(format_args!("legs[{index}]")));
    book.legs.iter().enumerate().try_for_each(check)
}

fn check_leg_numbers(legs: &[u8]) -> Checked {
    within("legs", legs.len(), LEGS)?;
    let is_bad = |(index, leg): (usize, &u8)| usize::from(*leg) >= LEGS.most || legs[..index].contains(leg);
    match legs.iter().enumerate().position(is_bad) {
        Some(index) => Err(OpError::invalid(format_args!("legs[{index}]"), "is listed twice, or is no leg's number")),
        None => Ok(()),
    }
}

fn check_leg(leg: &Leg) -> Checked {
    if leg.any_of.is_empty() {
        return leg.options().try_for_each(check_option);
    }
    if !leg.pools.is_empty() || leg.count.is_some() || leg.units.is_some() {
        return Err(OpError::invalid("any_of", "can't go with pools, count or units"));
    }
    within("any_of", leg.any_of.len(), OPTIONS)?;
    let check = |(index, option)| check_option(option).map_err(|error| error.within(format_args!("any_of[{index}]")));
    leg.options().enumerate().try_for_each(check)
}

fn check_option(option: OptionView) -> Checked {
    distinct_pools(option.pools, OPTION_POOLS)?;
    match (option.count, option.units) {
        (Some(count), None) => within("count", count as usize, OPTION_UNITS),
        (None, Some(units)) => within("units", units.len(), OPTION_UNITS).and(listed(units).map(drop)),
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
        true if op.same_units || op.all_or_none => {
            Err(OpError::invalid("all", "can't go with same_units or all_or_none"))
        }
        true if op.pools.is_empty() && op.count.is_none() && op.units.is_none() => Ok(()),
        true => Err(OpError::invalid("all", "can't go with pools, count or units")),
        false if op.page.is_some() => Err(OpError::invalid("page", "goes only with all")),
        false => op.amount().map(drop),
    }
}

fn check_revoke(Revoke { reason, partition, account, booking, pools, units, .. }: &Revoke) -> Checked {
    within("reason", reason.len(), REASON)?;
    match (partition, account, booking) {
        (None, None, None) => distinct_pools(pools, POOLS).and(units_or_every(units.as_ref()).map(drop)),
        (Some(_), Some(account), Some(booking)) if pools.is_empty() && units.is_none() => {
            short_text("account", account).and(short_text("booking", booking))
        }
        _ => Err(OpError::invalid("booking", "give either partition, account and booking, or else pools")),
    }
}

/// The units of a closure or a revocation.
pub(crate) fn units_or_every(units: Option<&UnitList>) -> Result<Units, OpError> {
    let units = units.map_or_else(|| Ok(Units::every()), UnitList::parse)?;
    within("units", units.runs().len(), CLOSED_RANGES).map(|()| units)
}

fn check_validators(op: &SetValidators) -> Checked {
    if op.validators.is_empty() && op.min_margin.is_none() && op.require_overlap.is_none() {
        return Err(OpError::invalid("validators", "give validators, min_margin or require_overlap"));
    }
    within("validators", op.validators.len(), VALIDATOR_CHANGES)?;
    within("validators", op.validators.iter().filter(|v| v.card.is_some()).count(), CARDS)?;
    op.min_margin.map_or(Ok(()), |margin| within("min_margin", margin as usize, MARGIN))?;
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

impl Move {
    pub(crate) fn amount(&self) -> Result<Amount, OpError> {
        amount(&self.pools, self.count, self.units.as_ref(), [self.same_units, self.all_or_none])
    }
}

impl Withdraw {
    pub(crate) fn amount(&self) -> Result<Amount, OpError> {
        amount(&self.pools, self.count, self.units.as_ref(), [self.same_units, self.all_or_none])
    }
}

/// How much a move or a withdrawal takes from each of its pools.
fn amount(
    pools: &[String],
    count: Option<u32>,
    units: Option<&UnitList>,
    [same_units, all_or_none]: [bool; 2],
) -> Result<Amount, OpError> {
    distinct_pools(pools, POOLS)?;
    let (field, amount) = match (count, units) {
        (Some(count), None) => ("count", Amount::UpTo(count)),
        (None, Some(units)) => ("units", Amount::Units(units.parse()?)),
        _ => return Err(count_or_units()),
    };
    within(field, amount.most(), moved_units(pools.len()))?;
    if !(same_units || all_or_none) {
        return Ok(amount);
    }
    let count = amount.most() as u32;
    let among = if let Amount::Units(units) = amount { units } else { Units::every() };
    Ok(Amount::Strict { count, among, same_units, all_or_none })
}
