//! `check` says of each of many options whether a booking could take it.

use super::book::{Book, Leg, OptionView, check_option, option_constraints};
use super::prelude::*;

bodies! {
    /// Judges each option by itself, as `book` would, and takes nothing.
    pub struct Check {
        pub options: Vec<CheckOption>,
        /// The ledgers of the bundle that the options are for, such as `hotel+rail`. Left out, each is booked alone. It
        /// matters to pools that aren't shared, and to an account's `max_units`.
        #[serde(default, skip_serializing_if = "String::is_empty")]
        pub partition: String,
        /// That of the booking, if it is to be a hold.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub hold_ms: Option<u64>,
    }

    /// Any `count` units, or the listed `units`, of every one of `pools`.
    pub struct CheckOption {
        pub ledger: String,
        pub pools: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub count: Option<u32>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<Vec<u16>>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub same_units: bool,
    }
}

impl Check {
    /// The partition in which the option at this position would be booked.
    pub fn home(&self, at: usize, network: &Network) -> Result<PartitionId, OpError> {
        let ledger = &self.options[at].ledger;
        let base = base_chain(network, ledger).map_err(|error| error.within(format_args!("options[{at}]")))?;
        if self.partition.is_empty() {
            Ok(base)
        } else {
            partition_named(network, "partition", &self.partition, Some(ledger))
        }
    }

    /// A booking of only that option.
    pub fn booking(&self, at: usize) -> Book {
        let CheckOption { ledger, pools, count, units, same_units } = self.options[at].clone();
        let legs = vec![Leg { ledger, pools, count, units, same_units, ..Leg::default() }];
        Book { key: at.to_string(), legs, hold_ms: self.hold_ms, ..Book::default() }
    }
}

impl Json for Check {
    fn check(&self) -> Checked {
        within("options", self.options.len(), CHECKED)?;
        self.hold_ms.map_or(Ok(()), |ms| within("hold_ms", ms as usize, HOLD))?;
        self.options.iter().enumerate().try_for_each(|(at, CheckOption { pools, count, units, same_units, .. })| {
            let option =
                OptionView { pools, count: *count, units: units.as_deref(), same_units: *same_units, offer: None };
            check_option(option).map_err(|error| error.within(format_args!("options[{at}]")))
        })
    }

    fn constraints() -> Constraints {
        Constraints::default().field("options", items(CHECKED)).part("CheckOption", option_constraints())
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        let none = Err(OpError::invalid("options", "is empty"));
        (0..self.options.len()).map(|at| self.home(at, network)).reduce(Result::and).unwrap_or(none)
    }

    fn pool_names(&mut self) -> impl Iterator<Item = &mut String> {
        self.options.iter_mut().flat_map(|option| &mut option.pools)
    }
}

impl Read for Check {
    fn role(&self) -> Role<'_> {
        Role::Account
    }

    fn items(&self) -> u32 {
        self.options.iter().map(|option| option.pools.len() as u32).sum()
    }
}
