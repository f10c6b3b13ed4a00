//! The commands that talk to a running network, or check what it answered.

pub mod accounts;
pub mod amend;
pub mod available;
pub mod bookings;
pub mod bulk;
mod catalog;
pub mod charters;
pub mod control;
mod departures;
pub mod directory;
pub mod ending;
pub mod feed;
pub mod items;
mod known_sets;
pub mod manifest;
pub mod output;
mod partitions;
pub mod partners;
pub mod pools;
pub mod rebalance;
mod release;
pub mod status;
pub mod stock;
pub mod target;
pub mod validators;
pub mod verify;
mod whereabouts;
