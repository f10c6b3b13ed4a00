//! The inventory, driven as consensus drives it, with every outcome verified as a client would.

mod agreeing;
mod authority;
mod back_office;
mod booking;
mod certificates;
mod cold;
mod competing;
mod congestion;
mod costs;
mod harness;
mod holds;
mod keys;
mod lapsing;
mod merging;
mod moving;
mod privacy;
mod properties;
mod pruning;
mod reading;
mod releasing;
mod replacing;
mod retention;
mod room;
mod suppliers;
mod upgrading;
mod validators;
