//! Counts the signatures that this process makes and checks, since they are most of what a block costs.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Effort {
    BlsSigned,
    /// One sum of signatures was verified. One that was remembered as good is not counted again.
    BlsChecked,
    Ed25519Signed,
    Ed25519Checked,
}

static COUNTS: [AtomicU64; Effort::NAMED.len()] = [const { AtomicU64::new(0) }; _];

impl Effort {
    pub const NAMED: [(Effort, &str); 4] = [
        (Effort::BlsSigned, "bls_signed"),
        (Effort::BlsChecked, "bls_checked"),
        (Effort::Ed25519Signed, "ed25519_signed"),
        (Effort::Ed25519Checked, "ed25519_checked"),
    ];

    pub(crate) fn add(self, times: usize) {
        COUNTS[self as usize].fetch_add(times as u64, Relaxed);
    }

    pub fn count(self) -> u64 {
        COUNTS[self as usize].load(Relaxed)
    }
}
