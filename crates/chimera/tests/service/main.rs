//! Chimera as a service: real processes from `deploy/generate.sh`, on machines that give trouble.
#![cfg(target_os = "linux")]

mod alerts;
mod amending;
mod charters;
#[path = "../common/mod.rs"]
mod common;
mod counting;
mod deploy;
mod false_additions;
mod first_start;
mod front_desk;
mod handovers;
mod health;
mod hindrances;
mod importing;
mod joining;
mod late_directory;
mod old_peers;
mod operators;
mod processes;
mod recovery;
mod retiring;
mod returning;
mod searching;
mod selections;
mod setbacks;
mod site;
mod strangers;
mod unreported;
