//! The form of what gateways are shown, and what validators and mirrors keep in order to make and check it.

pub mod deadlines;
pub mod effects;
pub mod export;
pub mod extract;
pub mod frozen;
pub mod history;
pub mod keys;
pub mod legs;
pub mod mirror;
pub mod parts;
pub mod radix;
pub mod recent;
pub mod shares;
pub mod sparse;
