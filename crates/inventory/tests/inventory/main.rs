//! The inventory, driven as consensus drives it, with every outcome verified as a client would.

mod authority;
mod booking;
mod certificates;
mod cold;
mod congestion;
mod harness;
mod holds;
mod keys;
mod lapsing;
mod merging;
mod moving;
mod properties;
mod reading;
mod replacing;
mod retention;
mod room;
mod upgrading;
mod validators;
