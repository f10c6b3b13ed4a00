//! The rules that a block executes under, which are those of the release that made it.
//!
//! A header names its rules in the domains of its `body` and `channels` hashes, so its shape never changes. A chain
//! never goes back to older rules. There is one state machine, which asks a flag wherever releases differ.
//! Those of rules 4 are below, and later ones have a module for each topic.

mod amendments;
mod budgets;
mod changes;
mod charters;
mod older;
mod outages;
mod partitions;
mod pulls;
mod recovery;
mod revocations;
mod terms;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Draft, Hash};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Rules {
    /// Those of 0.1.0, and of every partition's origin.
    #[default]
    V1,
    /// Those of 0.2.0.
    V2,
    /// Those of 0.3.0.
    V3,
    /// Those of 0.4.0.
    V4,
    /// Those of 0.5.0.
    V5,
    /// Those of 0.6.0.
    V6,
}

impl Rules {
    pub const LATEST: Rules = Rules::V6;
    /// The oldest that a new block may have. They need no consent, since the whole network stopped for them.
    pub const FLOOR: Rules = Rules::V6;
    /// Newest first.
    pub const ALL: [Rules; 6] = [Rules::V6, Rules::V5, Rules::V4, Rules::V3, Rules::V2, Rules::V1];

    /// The number in hash domains, and the format of a snapshot taken under these rules.
    pub fn number(self) -> u32 {
        self as u32 + 1
    }

    pub fn numbered(number: u32) -> Option<Rules> {
        Rules::ALL.into_iter().find(|rules| rules.number() == number)
    }

    /// The rules of a block whose entries have these hashes. There are none if the entries aren't the block's.
    pub fn of(draft: &Draft, entries: &[Hash]) -> Option<Rules> {
        Rules::ALL.into_iter().find(|rules| rules.body_digest(entries) == draft.body)
    }

    /// The digest for [`Draft::body`], from the hashes of the entries.
    pub fn body_digest(self, entries: &[Hash]) -> Hash {
        self.digest("body", entries)
    }

    /// Hashes a value in a domain that names these rules.
    pub fn digest(self, what: &str, value: &(impl BorshSerialize + ?Sized)) -> Hash {
        Hash::of(&format!("chimera/{}/{what}", self.number()), value)
    }
}

/// What is new in [`Rules::V4`]. Each flag says what those rules do, and its comment what older ones did instead.
impl Rules {
    // Snapshots.

    /// Whether a snapshot has of each pool only what differs from the one before. Snapshots of many pools are then taken four
    /// times as often.
    pub fn saves_rows_as_differences(self) -> bool {
        self >= Rules::V4
    }

    /// Whether a snapshot has its small values in named sections. Before, each had a fixed position.
    pub fn names_sections(self) -> bool {
        self >= Rules::V4
    }

    // Bookings and their answers.

    /// A held replacement expires when its original does, or can no longer be replaced. Under `V3` it was certified for
    /// all the time that it asked for.
    pub fn shortens_held_replacements(self) -> bool {
        self >= Rules::V4
    }

    /// A cancel that finds no booking is refused, and a booking can be given up under its own key. Under `V3` such a cancel
    /// was committed, although the booking might stand in another partition.
    pub fn gives_up_bookings(self) -> bool {
        self >= Rules::V4
    }

    /// A refusal names a leg that no pull could serve. `V3` named the first that its own partition lacked.
    pub fn blames_short_legs(self) -> bool {
        self >= Rules::V4
    }

    /// Only adjoining nights count toward the `min_pools` of a night. `V3` counted all of an option's pools.
    pub fn counts_adjoining_nights(self) -> bool {
        self >= Rules::V4
    }

    // Operations after the sale.

    /// Whether a replacement can keep legs, and a booking be revoked leg by leg. Before, such a batch was invalid.
    pub fn keeps_legs(self) -> bool {
        self >= Rules::V4
    }

    /// Whether an operator can amend its legs of a booking, and pull units for that, and whether there is `attest`. Before, such a batch was invalid.
    pub fn amends_legs(self) -> bool {
        self >= Rules::V4
    }

    /// Whether a hold can be given more time. Before, such a batch was invalid.
    pub fn extends_holds(self) -> bool {
        self >= Rules::V4
    }

    /// Whether the book keeps a running total of changes for each account and ledger, which `statement` certifies. Before, such a batch was invalid.
    pub fn keeps_totals(self) -> bool {
        self >= Rules::V4
    }

    /// Whether bookings can have offers, and pools the rules `offer_keys` and `stop_sell`. Before, such a batch was invalid.
    pub fn takes_offers(self) -> bool {
        self >= Rules::V4
    }

    /// Whether an order to revoke looks only at the bookings of its pools. Before, it read two chunks of records in a block.
    pub fn revokes_by_index(self) -> bool {
        self >= Rules::V4
    }

    /// Whether one pass over the records serves several orders to revoke. Before, each had its own.
    pub fn revokes_in_one_pass(self) -> bool {
        self >= Rules::V4
    }

    // Pools' rules.

    /// Whether `set_rules` can change some rules and leave the others. Before, it replaced them all.
    pub fn merges_pool_rules(self) -> bool {
        self >= Rules::V4
    }

    // Channels and pulls.

    /// Whether pulled units go to the base chain once they are idle, and claims go with all units that go there. Before, they
    /// stayed, out of the reach of accounts to which their partition is closed.
    pub fn sends_idle_units_home(self) -> bool {
        self >= Rules::V4
    }

    /// Whether all that a ledger's shared partitions send each other passes through its base chain, which tells only a pool's
    /// holders of it. Before, each had a channel to each other, and all heard of every pool that any did.
    pub fn forms_a_star(self) -> bool {
        self >= Rules::V4
    }

    /// Whether an import is proven by the set of the block that takes it, and voters check the signature. Before, each channel
    /// followed its peer's handovers, and execution checked it.
    pub fn voters_check_imports(self) -> bool {
        self >= Rules::V4
    }

    /// Whether a header commits to a salted tree of its channels' heads. Before, it hashed their list, which each import showed.
    pub fn has_tree_of_heads(self) -> bool {
        self >= Rules::V4
    }

    /// Whether an account's budget pays only for the units that it pulls in vain. Before, it paid for all.
    pub fn charges_pulls_in_vain(self) -> bool {
        self >= Rules::V4
    }

    /// Whether a base chain opens its side of a partition at first use. Before, every ledger had to approve an addition.
    pub fn opens_sides(self) -> bool {
        self >= Rules::V4
    }

    // Reads and extracts.

    /// A side records between which times a recovery has cut its chain, and is told the last heights that were decided
    /// and kept. Under `V3` a read could pass with the cursor or certificate of a lost block.
    pub fn recovery_records_times(self) -> bool {
        self >= Rules::V4
    }

    // Recovery.

    /// Whether a recovery can restore the bookings that evidence proves. Before, those of lost blocks stayed lost.
    pub fn restores_bookings(self) -> bool {
        self >= Rules::V4
    }
}
