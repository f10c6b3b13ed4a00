//! What the certificates of `attest` prove: that a booking stood at some moment, and with which units.

use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_ops::wire::{Body, Key, PoolDigest};
use chimera_ops::{AttestBody, Author, BookingState, Held, Reason, Remarks, Verdict};
use chimera_types::LedgerId;

use crate::policy::restoring::{ATTESTED_OPERATION, Made};
use crate::records::amended::Amended;
use crate::records::receipts::abridged;

/// A block's time and height, and an index in it. Times also order the blocks of two forks that were lost one after another.
pub type Moment = (u64, chimera_types::Height, u64);

/// The reason of an amendment that only an attestation shows. It has the attestation's time, and may be much older.
pub const UNSEEN_AMENDMENT: &str = "its reason was lost in a recovery";

#[derive(Clone)]
pub struct Attested {
    pub author: Author,
    pub key: String,
    pub moment: Moment,
    pub verdict: Verdict,
    pub remarks: Remarks,
    /// Only the recovering ledger's.
    pub holds: Vec<Held<PoolDigest>>,
    /// All that it shows, as bits.
    pub legs: u8,
    /// An operator of a shared partition is shown only the legs on its ledger.
    pub only_of: Option<LedgerId>,
}

impl Attested {
    pub fn shows_all_legs(&self) -> bool {
        self.only_of.is_none()
    }

    /// The state in which it found the booking, if that had ended.
    pub fn end(&self) -> Option<BookingState> {
        match self.verdict.reason? {
            Reason::Expired => Some(BookingState::Expired),
            Reason::Replaced => Some(BookingState::Replaced),
            Reason::Cancelled if self.shows_all_legs() => Some(BookingState::Cancelled),
            Reason::Revoked if self.shows_all_legs() => Some(BookingState::Revoked),
            _ => None,
        }
    }

    /// The booking as if it had been made just then, for want of any other proof.
    pub fn booking(&self) -> Made<PoolDigest> {
        Made::from_leaf(ATTESTED_OPERATION, self.verdict.clone(), self.holds.clone(), self.remarks)
    }

    /// The amendments that a booking with these holds must have had since.
    pub fn amendments(&self, before: &[Held<PoolDigest>]) -> Vec<Amended<PoolDigest>> {
        let (time_ms, height, index) = self.moment;
        let amendment = |holds: &[Held<PoolDigest>]| Amended {
            ledger: holds[0].ledger,
            leg: holds[0].leg,
            moment: (Var(time_ms), Var(height), Var(index)),
            holds: holds.to_vec(),
            waives: false,
            mark: None,
            reason: UNSEEN_AMENDMENT.into(),
        };
        let has_moved = |now: &&[Held<PoolDigest>]| before.iter().filter(|held| held.leg == now[0].leg).ne(*now);
        self.holds.chunk_by(|one, other| one.leg == other.leg).filter(has_moved).map(amendment).collect()
    }
}

/// Those whose booking isn't known yet, by their operation's digest.
#[derive(Default)]
pub struct Unassigned(pub BTreeMap<[u8; 16], Vec<Attested>>);

impl Unassigned {
    /// Takes out those of this booking.
    pub fn take(&mut self, account: &str, booking: &Key) -> Vec<Attested> {
        let (mut taken, askers) = (Vec::new(), [None, Some(account)]);
        for named in askers.into_iter().filter(|_| !self.0.is_empty()).collect::<Vec<_>>() {
            let body = Body::Attest(AttestBody { booking: booking.clone(), account: named.map(String::from) });
            let is_meant = |own: &mut Attested| !matches!(&own.author, Author::Account(name) if name != account);
            let all = self.0.get_mut(&abridged(&body.digest(&mut Vec::new())));
            taken.extend(all.into_iter().flat_map(|all| all.extract_if(.., is_meant)));
        }
        taken
    }
}
