//! The JSON shape of every operation.

mod views;

use std::sync::Arc;

use chimera_types::{Card, Hash, Identity, ValidatorSet};
use serde::{Deserialize, Serialize};

pub use self::views::OptionView;

/// Declares request bodies, which all reject unknown fields.
macro_rules! bodies {
    ($($item:item)*) => {$(
        #[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        #[serde(deny_unknown_fields)]
        $item
    )*};
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Operation {
    Book(Book),
    Cancel(Amend),
    Confirm(Amend),
    Stock(Stock),
    Move(Move),
    Withdraw(Withdraw),
    Retire(Retire),
    AdmitAccount(AdmitAccount),
    LimitAccount(LimitAccount),
    SuspendAccount(SuspendAccount),
    RotateOperator(RotateOperator),
    SetValidators(SetValidators),
    Upgrade(Upgrade),
    Approve(Approve),
    Close(Close),
    Reopen(Close),
    SetRules(SetRules),
    Revoke(Revoke),
    ReadPool(ReadPool),
    ReadBooking(ReadBooking),
    ListBookings(ListBookings),
    ReadAccount(ReadAccount),
    Search(Search),
    Feed(Feed),
}

/// Units, as a list of numbers or as inclusive ranges such as `"0-99,120"`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(untagged, expecting = "expected a list of numbers from 0 to 65535, or ranges such as \"0-99,120\"")]
pub enum UnitList {
    Numbers(Vec<u16>),
    Ranges(String),
}

bodies! {
    /// Takes every leg or none, in the partition of exactly the legs' ledgers.
    pub struct Book {
        pub key: String,
        /// Reaches the ledgers only as a keyed digest.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub traveler: Option<String>,
        pub legs: Vec<Leg>,
        /// Releases the units after this long, unless the booking is confirmed.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub hold_ms: Option<u64>,
        /// The key of a booking in the same partition, which ends if and only if this one succeeds.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub replaces: Option<String>,
        /// 32 bytes, such as the hash of a quoted price. They are in the certificate, and in each ledger's feed.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
        pub terms: Option<Hash>,
    }

    /// Either `pools` with `count` or `units`, or `any_of`.
    pub struct Leg {
        pub ledger: String,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub pools: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub count: Option<u32>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<Vec<u16>>,
        /// Options, of which the first that is wholly available is taken.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub any_of: Vec<LegOption>,
        /// Takes the same unit numbers from each pool of an option.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub same_units: bool,
    }

    /// The lowest `count` free units, or the listed `units`, of every one of `pools`.
    pub struct LegOption {
        pub pools: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub count: Option<u32>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<Vec<u16>>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub same_units: bool,
    }

    /// Cancels a booking, or confirms a hold.
    pub struct Amend {
        pub key: String,
        pub partition: String,
        /// The booking's key.
        pub booking: String,
        /// For a cancel: releases only these legs, numbered from 0, and keeps the rest.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub legs: Option<Vec<u8>>,
    }

    /// Adds `units` to `pool`, or to each of `pools`. If the ledger already has any of them, all are refused.
    pub struct Stock {
        pub key: String,
        pub ledger: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub pool: Option<String>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub pools: Vec<String>,
        /// Inclusive ranges, such as `0-199`.
        pub units: String,
        /// Where the units will be sold.
        pub partition: String,
    }

    /// Moves free units: `units` or up to `count` from each of `pools`, or one page of `all`.
    pub struct Move {
        pub key: String,
        pub ledger: String,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub pools: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub count: Option<u32>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<UnitList>,
        /// Takes the same units from every pool: only those that are free in all.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub same_units: bool,
        /// Takes nothing unless all that was asked for is free.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub all_or_none: bool,
        /// Every free unit in one page of the ledger's pools. The outcome says how many `pages` there are.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub all: bool,
        /// With `all`: the page, from 0.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub page: Option<u32>,
        pub from: String,
        pub to: String,
    }

    /// Takes free units out of sale. They can be stocked again.
    pub struct Withdraw {
        pub key: String,
        pub ledger: String,
        pub pools: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub count: Option<u32>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<UnitList>,
        /// Takes the same units from every pool: only those that are free in all.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub same_units: bool,
        /// Takes nothing unless all that was asked for is free.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub all_or_none: bool,
        pub partition: String,
    }

    /// Closes pools for good, in every partition. Seven days later their bookings and keys may be pruned.
    pub struct Retire {
        pub key: String,
        pub ledger: String,
        pub pools: Vec<String>,
    }

    /// Takes units out of sale in every partition, or puts them back. A booked unit stays booked, and closed.
    pub struct Close {
        pub key: String,
        pub ledger: String,
        pub pools: Vec<String>,
        /// Left out, it is every unit.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<UnitList>,
    }

    /// Replaces the rules of these pools in every partition.
    pub struct SetRules {
        pub key: String,
        pub ledger: String,
        pub pools: Vec<String>,
        #[serde(deserialize_with = "rules_by_name")]
        pub rules: PoolRules,
        /// Adds any pool that the ledger lacks, with no units, so that its first stock is sold under the rules.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub create: bool,
    }

    /// A booking that breaks one is refused with that rule's name as the reason.
    #[derive(Copy, borsh::BorshSerialize, borsh::BorshDeserialize)]
    pub struct PoolRules {
        /// A booking may take the pool's free units from any of the ledger's partitions.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub shared: bool,
        /// The fewest pools in an option that has this one: a minimum stay.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub min_pools: Option<u8>,
        /// The longest `hold_ms`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub max_hold_ms: Option<u64>,
        /// When sales end, in milliseconds since 1970.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub sell_until_ms: Option<u64>,
        /// Until when a booking can be cancelled or replaced. It keeps the deadline that it was made under.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub cancel_until_ms: Option<u64>,
        /// The most units of the pool that one account may hold, in all partitions together.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub max_per_account: Option<u32>,
    }

    /// Ends bookings, with every leg on every ledger: one, given by `partition`, `account` and `booking`, or all on `pools`.
    pub struct Revoke {
        pub key: String,
        pub ledger: String,
        /// Shown in the feeds.
        pub reason: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub partition: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub account: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub booking: Option<String>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub pools: Vec<String>,
        /// With `pools`: only the bookings that have any of these units.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<UnitList>,
    }

    /// Sets the keys that may sign for an account. The account keeps its bookings. With no keys it is shut out.
    pub struct AdmitAccount {
        pub key: String,
        pub ledger: String,
        pub account: String,
        #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
        pub identities: Vec<Identity>,
    }

    /// Caps the units of this ledger that an account holds in each partition.
    pub struct LimitAccount {
        pub key: String,
        pub ledger: String,
        pub account: String,
        /// Left out, it lifts the limit.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub max_units: Option<u32>,
    }

    /// A suspended account can cancel and read, but can't book or confirm.
    pub struct SuspendAccount {
        pub key: String,
        pub ledger: String,
        pub account: String,
        pub suspended: bool,
    }

    /// Sets the keys that may sign for the ledger's operator.
    pub struct RotateOperator {
        pub key: String,
        pub ledger: String,
        #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
        pub identities: Vec<Identity>,
    }

    /// Makes the ledger's next validator set. What isn't named stays as it is.
    pub struct SetValidators {
        pub key: String,
        pub ledger: String,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub validators: Vec<ValidatorChange>,
        /// In hundredths of a percent.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub min_margin: Option<u32>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub require_overlap: Option<bool>,
        /// Makes it an error unless each validator that it names has that weight already, as when only cards change.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub same_weights: bool,
        /// Skips the gateway's check that the new set has a running quorum. If it has none, the ledger ends.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub force: bool,
    }

    /// Gives the ledger's consent to newer rules. A partition takes them up once all of its ledgers have consented.
    pub struct Upgrade {
        pub key: String,
        pub ledger: String,
        /// The number of the rules, which every validator of the ledger must know.
        pub rules: u32,
    }

    /// Gives the ledger's approval to the network's next ledger or partition.
    pub struct Approve {
        pub key: String,
        pub ledger: String,
        pub approval: Approval,
    }

    /// What a base chain is told of an addition; see [`crate::Proposal`].
    #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
    pub struct Approval {
        /// The addition's hash.
        #[cfg_attr(feature = "openapi", schema(value_type = String))]
        pub addition: Hash,
        /// That of the addition before, or of the genesis.
        #[cfg_attr(feature = "openapi", schema(value_type = String))]
        pub previous: Hash,
        /// The number of the new partition.
        pub partition: u16,
        /// The hash of this ledger's present validator set.
        #[cfg_attr(feature = "openapi", schema(value_type = String))]
        pub set: Hash,
        /// The sets of the ledgers that this one will share the partition with, if any. With its own among them, the
        /// ledger only returns to a partition that it had given up.
        #[cfg_attr(feature = "openapi", schema(value_type = Vec<Object>))]
        pub partners: Vec<Arc<ValidatorSet>>,
        /// Gives up the ledger's last approval, which was for an addition that others have not approved.
        #[serde(default)]
        pub replace: bool,
    }

    #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
    pub struct ValidatorChange {
        pub name: String,
        /// 0 removes the validator.
        pub weight: u32,
        /// Needed for a validator that joins the ledger, or changes its keys or address.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[cfg_attr(feature = "openapi", schema(value_type = Option<Object>))]
        pub card: Option<Card>,
    }

    pub struct ReadPool {
        pub partition: String,
        pub ledger: String,
        pub pool: String,
        /// Answers with how many units there are, instead of which.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub counts: bool,
    }

    pub struct ReadBooking {
        pub partition: String,
        pub booking: String,
        /// For an operator, with `account`: that account's booking, with only this ledger's legs.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub ledger: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub account: Option<String>,
    }

    /// For an operator: the bookings that stand on these pools, one partition after another.
    pub struct ListBookings {
        pub ledger: String,
        pub pools: Vec<String>,
        /// Only the bookings that have any of these units.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub units: Option<UnitList>,
        /// Only those in this partition.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub partition: Option<String>,
        /// The `next` of the page before.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub cursor: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub limit: Option<u32>,
    }

    /// An account's standing with a ledger, and the units that count against its cap in a partition.
    pub struct ReadAccount {
        pub partition: String,
        pub ledger: String,
        /// For the ledger's operator. An account reads its own.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub account: Option<String>,
    }

    /// Counts the units of the listed `pools`, or of those whose names start with `prefix`, in order of name.
    pub struct Search {
        pub partition: String,
        pub ledger: String,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub pools: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub prefix: Option<String>,
        /// With `prefix`: only names that have this text. They come in the order in which they were stocked.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub containing: Option<String>,
        /// With `prefix`: also the pools that are retired, until they are pruned.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub retired: bool,
        /// With `pools`: the answer's `free` also says how many units are free in all of them.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub same_units: bool,
        /// The `next` of the page before.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub cursor: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub limit: Option<u32>,
    }

    /// Committed changes to the account's bookings, in order.
    pub struct Feed {
        pub partition: String,
        /// For an operator: every account's changes to this ledger's items instead.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub ledger: Option<String>,
        /// Waits up to `wait_ms` for a change, in place of answering with an empty page.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub follow: bool,
        /// The `next` of the page before, from any replica, or `now` to skip every change so far.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub cursor: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub limit: Option<u32>,
    }
}

/// Serde would also take a list, and so read `[]` as lifting every rule.
fn rules_by_name<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<PoolRules, D::Error> {
    struct Named;

    impl<'de> serde::de::Visitor<'de> for Named {
        type Value = PoolRules;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("an object of rules")
        }

        fn visit_map<A: serde::de::MapAccess<'de>>(self, rules: A) -> Result<PoolRules, A::Error> {
            PoolRules::deserialize(serde::de::value::MapAccessDeserializer::new(rules))
        }
    }
    deserializer.deserialize_map(Named)
}
