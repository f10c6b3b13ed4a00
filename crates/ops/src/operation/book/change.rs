//! A *change of suppliers* is a replacement with a new leg on a ledger that the old booking's partition lacks.
//!
//! It takes three writes. The *intent* notes on the old booking which legs are to go. The *decision* books the new legs in their
//! own partition, and its key's one outcome is the only point of commitment. The *finish* then releases the old legs, or drops the
//! intent. Neither partition hears of the other: the account's gateways carry the word. `models/changing.py` has the forms that fail.

use chimera_types::{CLOCK_TOLERANCE_MS, Hash, LEDGERS_PER_PARTITION_MAX, LedgerId, Rules, encode};

use crate::operation::prelude::*;
use crate::wire::{Command, short_digest};
use crate::{Book, Leg, Replaces};

/// How long an intent lasts, unless a leg that it gives up has an earlier deadline.
pub const INTENT_MS: u64 = 60 * 60 * 1_000;
/// An intent that is this old has lost its gateway, so any other finishes it.
pub const ORPHAN_MS: u64 = 15_000;
/// The decision is refused from this long before the intent expires. That leaves time to finish an orphan, whatever the clocks say.
pub const DECISION_MARGIN_MS: u64 = ORPHAN_MS + 3 * CLOCK_TOLERANCE_MS;

forms! {
    /// It has the change's own key.
    pub struct IntentBody {
        pub booking: Key,
        /// The legs that stay, each with its ledger.
        pub kept: Vec<(LedgerId, u8)>,
        /// See [`Venue`].
        pub sealed: Hash,
    }

    /// Its key says which intent it ends; see [`FinishBody::key`].
    pub struct FinishBody {
        pub booking: Key,
        /// Whether the decision has booked the new legs.
        pub is_booked: bool,
    }

    /// A booking that is sent with `give_up`, by one who has only the first half of its digest.
    pub struct GiveUpBody {
        pub operation: [u8; 16],
    }
}

/// The first two writes of a change.
pub struct TripChange {
    /// The old booking's partition, and its key.
    pub old: PartitionId,
    pub booking: Key,
    pub intent: Command,
    pub venue: Venue,
    /// It still lacks its [`crate::wire::Bundle::until_ms`].
    pub decision: Command,
}

/// Where a change is decided, and by which booking. The intent has it sealed, so that only the account's gateways can read it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Venue {
    pub partition: PartitionId,
    pub operation: [u8; 16],
}

/// Each key has its own salt, and so its own pad.
fn padded(bytes: [u8; 32], salt: Salt) -> [u8; 32] {
    let pad = Hash::of("chimera/6/venue", &salt.0);
    std::array::from_fn(|at| bytes[at] ^ pad.0[at])
}

impl Venue {
    fn seal(&self, network: &Network, salt: Salt) -> Hash {
        const _: () = assert!(LEDGERS_PER_PARTITION_MAX <= 8);
        let (mut bytes, ledgers) = ([0; 32], network.ledgers_of(self.partition));
        bytes[0] = ledgers.len() as u8;
        bytes[1..=ledgers.len()].copy_from_slice(&ledgers);
        bytes[16..].copy_from_slice(&self.operation);
        Hash(padded(bytes, salt))
    }

    /// Nothing if it was sealed with another salt, or names a ledger that this network lacks.
    pub fn open(sealed: &Hash, network: &Network, salt: Salt) -> Option<Venue> {
        let bytes = padded(sealed.0, salt);
        let (ledgers, zeros) = bytes[1..16].split_at_checked(bytes[0].into())?;
        let is_known = |ledger: &LedgerId| network.ledger_ids().any(|known| known == *ledger);
        (ledgers.iter().all(is_known) && !ledgers.is_empty() && zeros.iter().all(|&byte| byte == 0)).then_some(())?;
        Some(Venue { partition: network.combination(ledgers)?, operation: *bytes.last_chunk()? })
    }
}

impl FinishBody {
    /// Every gateway makes the same one for the change with this key, so a finish happens once.
    pub fn key(change: &Key, is_booked: bool) -> Key {
        Key::of_uuid(short_digest(&[b"chimera/6/finish", &[is_booked.into()], change.encoded()]))
    }

    pub fn command(self, change: &Key) -> Command {
        Command { key: FinishBody::key(change, self.is_booked), body: Body::Finish(self) }
    }
}

impl Book {
    /// Whether it is a change of suppliers.
    pub fn changes_suppliers(&self) -> bool {
        let is_beyond = |old: &str, leg: &Leg| leg.keep.is_none() && old.split('+').all(|name| name != leg.ledger);
        let old = self.replaces.as_ref().and_then(Replaces::partition);
        old.is_some_and(|old| self.legs.iter().any(|leg| is_beyond(old, leg)))
    }

    pub(super) fn check_change(&self) -> Checked {
        let is_altered = |leg: &Leg| !(leg.pools.is_empty() && leg.add.is_empty()) || leg.units.is_some();
        let problem = "goes only with a replacement that stays in its partition";
        match self.legs.iter().position(|leg| leg.keep.is_some() && (is_altered(leg) || leg.offer.is_some())) {
            _ if self.hold_ms.is_some() => Err(OpError::invalid("hold_ms", problem)),
            Some(at) => {
                let problem = format_args!("must be kept as it is: `pools`, `units`, `add` or `offer` {problem}");
                Err(OpError::invalid(format_args!("legs[{at}]"), problem))
            }
            None => Ok(()),
        }
    }

    /// Stands in the decision for the traveler. So no other booking with its key can pass for it, and its ledgers learn nothing.
    pub(super) fn change_digest(&self, salt: Salt) -> [u8; 16] {
        let kept = Vec::from_iter(self.legs.iter().filter_map(|leg| Some((&leg.ledger, leg.keep?))));
        let old = self.replaces.as_ref().map(|old| (old.partition(), &**old));
        short_digest(&[b"chimera/6/change", &salt.0, &encode(&(&self.traveler, old, kept))])
    }

    /// For a change of suppliers.
    pub fn change(&self, network: &Network, salt: Option<Salt>) -> Result<TripChange, OpError> {
        self.check()?;
        let body = Write::compile(self, network, salt)?;
        let Some(((old, booking), salt)) = self.old_partition(network)?.zip(self.replaces.as_deref()).zip(salt) else {
            return Err(OpError::invalid("replaces", "makes no change of suppliers"));
        };
        let (key, booking, digest) = (wire_key(&self.key)?, wire_key(booking)?, body.digest(&mut Vec::new()));
        let venue = Venue { partition: self.partition(network)?, operation: std::array::from_fn(|at| digest.0[at]) };
        let kept = self.legs.iter().filter_map(|leg| Some((network.ledger_named(&leg.ledger)?, leg.keep?))).collect();
        let intent = IntentBody { booking: booking.clone(), kept, sealed: venue.seal(network, salt) };
        let intent = Command { key: key.clone(), body: Body::Intent(Box::new(intent)) };
        Ok(TripChange { old, booking, intent, venue, decision: Command { key, body } })
    }
}

impl Form for IntentBody {
    fn work(&self) -> usize {
        RELEASE_WORK
    }

    fn is_valid(&self, site: Site) -> bool {
        self.kept.len() <= LEGS.most
            && self.kept.iter().all(|(ledger, leg)| site.ledgers().contains(ledger) && usize::from(*leg) < LEGS.most)
    }

    fn is_known_to(&self, rules: Rules) -> bool {
        rules.changes_trips()
    }

    fn booking(&self) -> Option<&Key> {
        Some(&self.booking)
    }
}

impl Form for FinishBody {
    fn work(&self) -> usize {
        RELEASE_WORK
    }

    fn is_valid(&self, _: Site) -> bool {
        true
    }

    fn is_known_to(&self, rules: Rules) -> bool {
        rules.changes_trips()
    }

    fn booking(&self) -> Option<&Key> {
        Some(&self.booking)
    }
}

impl GiveUpBody {
    /// Keys are compared by the first half of a digest, so it stands for its booking's.
    pub(crate) fn digest(&self) -> Hash {
        Hash(std::array::from_fn(|at| self.operation.get(at).copied().unwrap_or(0)))
    }
}

impl Form for GiveUpBody {
    fn work(&self) -> usize {
        0
    }

    fn is_valid(&self, _: Site) -> bool {
        true
    }

    fn is_known_to(&self, rules: Rules) -> bool {
        rules.changes_trips()
    }
}
