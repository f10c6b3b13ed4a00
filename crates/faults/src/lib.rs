//! Fault runs on real processes: clients work while the network fails, and the checker judges what they saw.
//!
//! A run stocks fresh pools, starts the load, and goes through rounds of faults. After each round the network must
//! recover in time. At the end the run resolves every open operation, reads everything back and checks the history.
//! The seed fixes the choices, but not the timing of real processes.

mod audit;
mod background;
mod clock;
mod cluster;
mod command;
mod damage;
mod drills;
mod faults;
mod feeds;
mod keys;
mod load;
mod probes;
mod rounds;
mod second_account;
mod session;
mod summary;
mod suppliers;
mod target;
mod victims;

pub use command::{Args, run};
