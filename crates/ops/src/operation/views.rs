//! What can be asked of an operation, whichever it is.

use super::*;

/// One option of a leg, whichever way the leg was written.
#[derive(Debug, Clone, Copy)]
pub struct OptionView<'a> {
    pub pools: &'a [String],
    pub count: Option<u32>,
    pub units: Option<&'a [u16]>,
    pub same_units: bool,
}

impl Book {
    /// The most work that its options can take; see [`crate::wire::Body::work`].
    pub fn work(&self) -> u64 {
        let count = |option: &OptionView| option.units.map_or(option.count.unwrap_or(0) as usize, <[u16]>::len);
        let options = self.legs.iter().flat_map(Leg::options);
        options.map(|option| crate::wire::option_work(option.pools.len(), count(&option)) as u64).sum()
    }
}

impl Leg {
    pub fn options(&self) -> impl Iterator<Item = OptionView<'_>> {
        let Leg { pools, count, units, any_of, same_units, .. } = self;
        let own = OptionView { pools, count: *count, units: units.as_deref(), same_units: *same_units };
        let listed = any_of.iter().map(move |option| OptionView {
            pools: &option.pools,
            count: option.count,
            units: option.units.as_deref(),
            same_units: *same_units || option.same_units,
        });
        any_of.is_empty().then_some(own).into_iter().chain(listed)
    }
}

impl Operation {
    /// The idempotency key, which every write has and no read has.
    pub fn key(&self) -> Option<&str> {
        match self {
            Operation::Book(Book { key, .. })
            | Operation::Cancel(Amend { key, .. })
            | Operation::Confirm(Amend { key, .. }) => Some(key),
            _ => self.operator_fields().map(|(key, _)| key),
        }
    }

    pub fn is_read(&self) -> bool {
        self.key().is_none()
    }

    /// The ledger whose operator alone may send this write.
    pub fn operator(&self) -> Option<&str> {
        self.operator_fields().map(|(_, ledger)| ledger)
    }

    /// The ledger whose operator's token this operation takes, a read too.
    pub fn operator_role(&self) -> Option<&str> {
        match self {
            Operation::Feed(Feed { ledger, .. }) | Operation::ReadBooking(ReadBooking { ledger, .. }) => {
                ledger.as_deref()
            }
            Operation::ListBookings(ListBookings { ledger, .. })
            | Operation::ReadAccount(ReadAccount { ledger, account: Some(_), .. }) => Some(ledger),
            _ => self.operator(),
        }
    }

    fn operator_fields(&self) -> Option<(&str, &str)> {
        match self {
            Operation::Stock(Stock { key, ledger, .. })
            | Operation::Move(Move { key, ledger, .. })
            | Operation::Withdraw(Withdraw { key, ledger, .. })
            | Operation::Retire(Retire { key, ledger, .. })
            | Operation::AdmitAccount(AdmitAccount { key, ledger, .. })
            | Operation::LimitAccount(LimitAccount { key, ledger, .. })
            | Operation::SuspendAccount(SuspendAccount { key, ledger, .. })
            | Operation::RotateOperator(RotateOperator { key, ledger, .. })
            | Operation::Close(Close { key, ledger, .. })
            | Operation::Reopen(Close { key, ledger, .. })
            | Operation::SetRules(SetRules { key, ledger, .. })
            | Operation::Revoke(Revoke { key, ledger, .. })
            | Operation::Upgrade(Upgrade { key, ledger, .. })
            | Operation::Approve(Approve { key, ledger, .. })
            | Operation::SetValidators(SetValidators { key, ledger, .. }) => Some((key, ledger)),
            _ => None,
        }
    }

    /// Visits every pool name in the operation, and a search's texts.
    pub(crate) fn for_each_pool_name(&mut self, mut visit: impl FnMut(&mut String)) {
        fn of_leg(leg: &mut Leg) -> impl Iterator<Item = &mut String> {
            leg.pools.iter_mut().chain(leg.any_of.iter_mut().flat_map(|option| &mut option.pools))
        }
        match self {
            Operation::Book(book) => book.legs.iter_mut().flat_map(of_leg).for_each(visit),
            Operation::Stock(Stock { pool, pools, .. }) => pool.iter_mut().chain(pools).for_each(visit),
            Operation::Search(Search { prefix, containing, pools, .. }) => {
                prefix.iter_mut().chain(containing).chain(pools).for_each(visit)
            }
            Operation::Move(Move { pools, .. })
            | Operation::Withdraw(Withdraw { pools, .. })
            | Operation::Close(Close { pools, .. })
            | Operation::Reopen(Close { pools, .. })
            | Operation::SetRules(SetRules { pools, .. })
            | Operation::Revoke(Revoke { pools, .. })
            | Operation::ListBookings(ListBookings { pools, .. })
            | Operation::Retire(Retire { pools, .. }) => pools.iter_mut().for_each(visit),
            Operation::ReadPool(read) => visit(&mut read.pool),
            _ => {}
        }
    }

    /// The pools that an outcome's `holds` can name.
    pub(crate) fn holdable_pools(&self) -> impl Iterator<Item = &String> {
        let (legs, pools): (&[Leg], &[String]) = match self {
            Operation::Book(book) => (&book.legs, &[]),
            Operation::Move(Move { pools, .. }) | Operation::Withdraw(Withdraw { pools, .. }) => (&[], pools),
            _ => (&[], &[]),
        };
        legs.iter().flat_map(Leg::options).flat_map(|option| option.pools).chain(pools)
    }
}
