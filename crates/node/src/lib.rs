//! Runs replicas on real threads, sockets and disks.

mod config;
mod files;

pub use config::{Config, Seed};
pub use files::{generate_key, read_genesis, read_key, read_toml, write_genesis, write_key, write_private};
