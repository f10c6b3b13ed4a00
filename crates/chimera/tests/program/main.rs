//! The program as its users run it, mostly on localnets. These are one test program so that they run side by side.

mod bench;
mod commands;
#[path = "../common/mod.rs"]
mod common;
mod completion;
mod convoys;
mod demand;
mod failover;
mod failures;
mod faults;
mod fixtures;
mod floods;
mod joining;
mod lifecycles;
mod openings;
mod privacy;
mod setup;
mod tables;
mod upgrading;
