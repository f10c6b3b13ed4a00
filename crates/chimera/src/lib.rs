//! The `chimera` program: set-up, the processes, a localnet, and commands for marketplaces and operators.

mod archive;
pub mod cli;
pub mod commands;
mod demo;
mod files;
mod interrupt;
mod localnet;
mod logging;
mod margins;
mod progress;
pub mod recover;
mod serve;
mod setup;
pub mod tables;
