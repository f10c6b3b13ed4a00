//! The inventory, driven as consensus drives it, with every outcome verified as a client would.

mod authority;
mod booking;
mod certificates;
mod cold;
mod harness;
mod holds;
mod merging;
mod moving;
mod properties;
mod reading;
mod retention;
mod room;
mod upgrading;
mod validators;
