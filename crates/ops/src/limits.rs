//! The limits on one operation and one batch. Gateways and validators both enforce them.

pub const OPERATION_BYTES_MAX: usize = 256 << 10;
/// A read may be longer, since a cursor or a token can name every partition of its party.
pub const READ_BYTES_MAX: usize = 2 << 20;
pub const LEGS_MAX: usize = 8;
pub const OPTIONS_PER_LEG_MAX: usize = 32;
pub const POOLS_PER_OPTION_MAX: usize = 31;
pub const UNITS_PER_LEG_MAX: usize = 16;
/// A booking within this gets a far longer search. It bounds the product of the numbers of options of the legs that compete
/// for a pool. An option with `same_units` counts as one more than its `count`.
pub const COMBINATIONS_MAX: usize = 4_096;
/// For keys, travelers and account names.
pub const KEY_BYTES_MAX: usize = 64;
pub const POOL_NAME_BYTES_MAX: usize = 128;
pub const UNITS_PER_POOL_MAX: usize = 1 << 16;
pub const HOLD_MS_MAX: u64 = 24 * 60 * 60 * 1_000;

/// The pools that one operator's operation or one search lists, and those in one page of `all`.
pub const POOLS_PER_OPERATION_MAX: usize = 1_024;
/// Pools times units in a move or withdrawal that lists its pools, since the outcome lists every unit.
pub const UNITS_PER_MOVE_MAX: usize = 1 << 22;
/// Separate ranges in the `units` of an operator's operation.
pub const RANGES_MAX: usize = 1_024;
/// The keys that one account or operator holds at once.
pub const IDENTITIES_MAX: usize = 8;
pub const VALIDATOR_CHANGES_MAX: usize = 1_000;
/// A margin, in hundredths of a percent.
pub const MARGIN_MAX: u32 = 10_000;
/// New cards in one operation, each of which costs every validator a pairing.
pub const CARDS_MAX: usize = 16;
/// The partitions that one ledger opens, and those that one of its accounts may open for it.
pub const SIDES_MAX: usize = 16_000;
pub const ACCOUNT_OPENINGS_MAX: usize = 10_000;
/// Those that it opens because a partner has much stock there.
pub const INVITED_SIDES_MAX: u32 = 128;

pub const WAIT_MS_DEFAULT: u64 = 10_000;
pub const WAIT_MS_MAX: u64 = 600_000;
pub const AFTER_MAX: usize = 64;
pub const PAGE_DEFAULT: u32 = 100;
pub const PAGE_MAX: u32 = 1_024;

pub const BATCH_COMMANDS_MAX: usize = 1_024;
pub const BATCH_BYTES_MAX: usize = 1 << 20;
pub const BATCH_WORK_MAX: u64 = 100_000;
/// For a new batch of an account, unless it has only one operation. Other accounts wait while a batch is executed.
pub const ACCOUNT_BATCH_WORK_MAX: u64 = 32_000;
/// The work of one pairing; see [`chimera_types::Admission::work`].
pub const PAIRING_WORK: u64 = 5_000;

/// The range of a number or of a length.
#[derive(Debug, Clone, Copy)]
pub struct Limit {
    pub least: usize,
    pub most: usize,
    /// What it counts, for messages.
    pub of: &'static str,
}

impl Limit {
    #[inline]
    pub fn allows(self, value: usize) -> bool {
        (self.least..=self.most).contains(&value)
    }
}

macro_rules! table {
    ($($name:ident: $least:literal ..= $most:expr, $of:literal;)*) => {
        $(pub const $name: Limit = Limit { least: $least, most: $most as usize, of: $of };)*
    };
}

// A gateway's messages, the validators' check of a batch and the OpenAPI document all come from this table.
table! {
    KEY: 1..=KEY_BYTES_MAX, "bytes";
    POOL_NAME: 1..=POOL_NAME_BYTES_MAX, "bytes";
    PREFIX: 0..=POOL_NAME_BYTES_MAX, "bytes";
    LEGS: 1..=LEGS_MAX, "legs";
    OPTIONS: 1..=OPTIONS_PER_LEG_MAX, "options";
    CHECKED: 1..=PAGE_MAX, "options";
    OPTION_POOLS: 1..=POOLS_PER_OPTION_MAX, "pools";
    OPTION_UNITS: 1..=UNITS_PER_LEG_MAX, "units";
    HOLD: 1..=HOLD_MS_MAX, "ms";
    POOLS: 1..=POOLS_PER_OPERATION_MAX, "pools";
    POOL_UNITS: 1..=UNITS_PER_POOL_MAX, "units a pool";
    CAPACITY: 0..=UNITS_PER_POOL_MAX, "units a pool";
    VERSION: 0..=(1u64 << 53) - 1, "as a version";
    RANGES: 1..=RANGES_MAX, "separate ranges";
    CLOSED_RANGES: 0..=256, "separate ranges";
    NEEDS: 1..=LEGS_MAX * POOLS_PER_OPTION_MAX, "needs";
    CANDIDATES: 1..=UNITS_PER_LEG_MAX, "groups of candidates";
    CANDIDATE_RANGES: 1..=32, "separate ranges";
    REASON: 1..=128, "bytes";
    MARK: 0..=32, "bytes";
    OFFER_KEYS: 1..=4, "keys";
    ACCOUNT_KEYS: 0..=IDENTITIES_MAX, "keys";
    OPERATOR_KEYS: 1..=IDENTITIES_MAX, "keys";
    VALIDATOR_CHANGES: 0..=VALIDATOR_CHANGES_MAX, "changes";
    CARDS: 0..=CARDS_MAX, "cards";
    PARTNERS: 0..=chimera_types::LEDGERS_PER_PARTITION_MAX - 1, "sets";
    ALLOWED: 0..=chimera_types::LEDGERS_MAX, "ledgers";
    MARGIN: 1..=MARGIN_MAX, "hundredths of a percent";
    PAGE: 1..=PAGE_MAX, "items";
    WAIT: 0..=WAIT_MS_MAX, "ms";
    AFTER: 0..=AFTER_MAX, "tokens or certificates";
}

/// What a move or a withdrawal may take from each of this many pools.
pub fn moved_units(pools: usize) -> Limit {
    Limit { most: POOL_UNITS.most.min(UNITS_PER_MOVE_MAX / pools.max(1)), ..POOL_UNITS }
}
