//! Setting up a network among parties that share no private key. A localnet goes through the same steps.

pub mod configure;
pub mod directory;
pub mod first_start;
pub mod genesis;
pub mod keygen;
pub mod tokens;
