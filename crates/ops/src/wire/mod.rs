//! The compact form in which validators receive a write.

mod key;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Hash, Identity, LedgerId, Network, PartitionId, Rules, SIDE_BY_SIDE, byte_string};
use sha2::{Digest, Sha256};

pub use self::key::Key;
use crate::codec::{List, Var, append, malformed};
use crate::limits::*;
use crate::{Advice, HeldElsewhere, OpKind, PoolRules, Pull, Units, ValidatorChange};

byte_string!(
    /// Stands for a pool's name wherever the name itself would be too long.
    PoolDigest,
    16
);

/// The first half of the SHA-256 of the parts, joined.
pub(crate) fn short_digest(parts: &[&[u8]]) -> [u8; 16] {
    let digest = parts.iter().fold(Sha256::new(), Digest::chain_update).finalize();
    std::array::from_fn(|index| digest[index])
}

impl PoolDigest {
    /// The digest of a name that is already in NFC.
    pub fn of(name: &str) -> PoolDigest {
        PoolDigest(short_digest(&[b"chimera/1/pool", name.as_bytes()]))
    }
}

const BODY_DOMAIN: &[u8; 12] = b"chimera/1/op";

/// A pool, by its number on its side of the partition or by its digest.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PoolRef {
    Number(u32),
    Digest(PoolDigest),
}

impl BorshSerialize for PoolRef {
    #[inline(always)]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            PoolRef::Number(number) => Var(u64::from(*number) + 1).serialize(writer),
            PoolRef::Digest(digest) => {
                let mut bytes = [0; 1 + size_of::<PoolDigest>()];
                bytes[1..].copy_from_slice(&digest.0);
                writer.write_all(&bytes)
            }
        }
    }
}

impl BorshDeserialize for PoolRef {
    #[inline(always)]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<PoolRef> {
        match Var::read::<u32>(reader)?.checked_sub(1) {
            Some(number) => Ok(PoolRef::Number(number)),
            None => PoolDigest::deserialize_reader(reader).map(PoolRef::Digest),
        }
    }
}

/// What an option takes from each of its pools.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Want {
    Lowest(u8),
    /// The lowest units that are free in all the pools.
    Same(u8),
    Units(Units),
}

impl Want {
    pub fn count(&self) -> usize {
        match self {
            Want::Lowest(count) | Want::Same(count) => usize::from(*count),
            Want::Units(units) => units.len(),
        }
    }
}

/// Each run of units is an effect of its own, and an option that fails is taken back.
pub fn option_work(pools: usize, units: usize) -> usize {
    pools * units.div_ceil(4)
}

/// One option of one leg.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Choice {
    pub leg: u8,
    pub ledger: LedgerId,
    /// How many of [`Bundle::pools`] are this option's.
    pub pools: u8,
    pub want: Want,
}

impl Choice {
    /// The work of trying it once.
    #[inline]
    pub fn work(&self) -> u64 {
        option_work(self.pools.into(), self.want.count()) as u64
    }
}

/// A booking, flattened so that an ordinary one needs no allocation.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Bundle {
    pub traveler: Option<[u8; 16]>,
    pub terms: Option<Box<Hash>>,
    /// 0 for a booking that needs no confirmation.
    pub hold_ms: Var,
    pub replaces: Option<Box<Key>>,
    pub choices: List<Choice, 4>,
    /// The pools of the first choice, then those of the second, and so on.
    pub pools: List<PoolRef, 16>,
    pub advice: Option<Box<Advice>>,
}

/// How much a move or a withdrawal takes from each pool, as far as it is free.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Amount {
    UpTo(u32),
    Units(Units),
    /// Up to `count` of the units `among`, on one condition or both. Every listed pool must be on sale.
    Strict {
        count: u32,
        among: Units,
        same_units: bool,
        all_or_none: bool,
    },
}

impl Amount {
    pub fn most(&self) -> usize {
        match self {
            Amount::UpTo(count) | Amount::Strict { count, .. } => *count as usize,
            Amount::Units(units) => units.len(),
        }
    }
}

/// What is compared when a key is repeated.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "bookings are the common case, and a box would cost each an allocation")]
pub enum Body {
    Book(Bundle),
    Cancel(Key),
    Confirm(Key),
    Stock {
        pools: Vec<String>,
        units: Units,
        to: PartitionId,
    },
    Move {
        pools: Vec<PoolDigest>,
        amount: Amount,
        to: PartitionId,
    },
    MoveAll {
        page: u32,
        to: PartitionId,
    },
    Withdraw {
        pools: Vec<PoolDigest>,
        amount: Amount,
    },
    Retire {
        pools: Vec<PoolDigest>,
    },
    AdmitAccount {
        account: String,
        identities: Vec<Identity>,
    },
    LimitAccount {
        account: String,
        max_units: Option<u32>,
    },
    SuspendAccount {
        account: String,
        suspended: bool,
    },
    RotateOperator {
        identities: Vec<Identity>,
    },
    SetValidators {
        changes: Vec<ValidatorChange>,
        min_margin: Option<u32>,
        require_overlap: Option<bool>,
    },
    Upgrade {
        rules: u32,
    },
    /// With a bit for each leg to release.
    CancelLegs(Key, u8),
    Close {
        pools: Vec<PoolDigest>,
        units: Units,
        closes: bool,
    },
    SetRules {
        pools: Vec<PoolDigest>,
        rules: PoolRules,
    },
    RevokeBooking {
        account: String,
        booking: Key,
        reason: String,
    },
    RevokePools {
        pools: Vec<PoolDigest>,
        units: Units,
        reason: String,
    },
    Pull(Box<Pull>),
    CreateWithRules {
        pools: Vec<String>,
        rules: PoolRules,
    },
    Approve(Box<crate::Approval>),
}

/// The position of [`Body::Pull`].
pub(crate) const PULL_TAG: u8 = 19;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Command {
    pub key: Key,
    pub body: Body,
}

/// The bits of a bundle's first byte. With no terms that is an `Option`'s tag, so older bookings keep their digests.
const HAS_TRAVELER: u8 = 1;
const HAS_TERMS: u8 = 2;
const HAS_ADVICE: u8 = 4;
const HAS_HELD: u8 = 8;
const HAS_GROUNDS: u8 = 16;

impl BorshSerialize for Bundle {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Bundle { traveler, terms, hold_ms, replaces, choices, pools, advice } = self;
        let parts = traveler.map_or(0, |_| HAS_TRAVELER) | terms.as_ref().map_or(0, |_| HAS_TERMS);
        let held = self.held_elsewhere();
        let grounds = held.and(advice.as_ref()).and_then(|advice| advice.grounds.as_ref());
        let parts = parts | grounds.map_or(0, |_| HAS_GROUNDS);
        (parts | advice.as_ref().map_or(0, |_| HAS_ADVICE) | held.map_or(0, |_| HAS_HELD)).serialize(writer)?;
        traveler.iter().try_for_each(|traveler| traveler.serialize(writer))?;
        terms.iter().try_for_each(|terms| terms.serialize(writer))?;
        (hold_ms, replaces, choices, pools).serialize(writer)?;
        advice.iter().try_for_each(|advice| advice.serialize(writer))?;
        held.iter().try_for_each(|held| held.serialize(writer))?;
        grounds.iter().try_for_each(|grounds| grounds.serialize(writer))
    }
}

impl BorshDeserialize for Bundle {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Bundle> {
        let mut bundle = Bundle::default();
        bundle.read_over(reader).map(|()| bundle)
    }
}

impl Command {
    /// Decodes in place. A booking is large, and building it elsewhere first would double the cost.
    #[inline]
    pub(crate) fn read_over(&mut self, bytes: &mut &[u8]) -> io::Result<()> {
        const BOOK_TAG: u8 = 0;
        self.key = Key::deserialize_reader(bytes)?;
        match (*bytes, &mut self.body) {
            ([BOOK_TAG, rest @ ..], Body::Book(bundle)) => {
                *bytes = rest;
                bundle.read_over(bytes)
            }
            (_, body) => Body::deserialize_reader(bytes).map(|read| *body = read),
        }
    }
}

impl Bundle {
    #[inline]
    fn read_over(&mut self, reader: &mut impl Read) -> io::Result<()> {
        let parts = u8::deserialize_reader(reader)?;
        // Each part of the advice needs those before it.
        let forms = [0, HAS_ADVICE, HAS_ADVICE | HAS_HELD, HAS_ADVICE | HAS_HELD | HAS_GROUNDS];
        if !forms.contains(&(parts & !(HAS_TRAVELER | HAS_TERMS))) {
            return Err(malformed("a booking has unknown parts"));
        }
        self.traveler =
            (parts & HAS_TRAVELER != 0).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        self.terms = (parts & HAS_TERMS != 0).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        self.hold_ms = Var::deserialize_reader(reader)?;
        self.replaces = BorshDeserialize::deserialize_reader(reader)?;
        self.choices.read_over(reader)?;
        self.pools.read_over(reader)?;
        self.advice = (parts & HAS_ADVICE != 0).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        if let Some(advice) = self.advice.as_mut().filter(|_| parts & HAS_HELD != 0) {
            advice.held = Some(BorshDeserialize::deserialize_reader(reader)?);
            advice.grounds =
                (parts & HAS_GROUNDS != 0).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        }
        Ok(())
    }

    /// See [`crate::Grounds::caps`].
    pub fn assumed_rooms(&self) -> Option<&crate::CapRooms> {
        self.advice.as_ref()?.grounds.as_ref()?.caps.as_ref()
    }

    pub fn held_elsewhere(&self) -> Option<&HeldElsewhere> {
        self.advice.as_ref()?.held.as_ref()
    }

    /// Each option, and its pools.
    pub fn options(&self) -> impl Iterator<Item = (&Choice, &[PoolRef])> {
        let mut rest = &self.pools[..];
        self.choices.iter().map_while(move |choice| Some((choice, rest.split_off(..choice.pools.into())?)))
    }

    /// The ledger and the pools of each option.
    #[inline]
    pub fn options_mut(&mut self) -> impl Iterator<Item = (LedgerId, &mut [PoolRef])> {
        let mut rest = &mut self.pools[..];
        self.choices.iter().map_while(move |choice| Some((choice.ledger, rest.split_off_mut(..choice.pools.into())?)))
    }

    /// The options of each leg.
    #[inline]
    pub fn legs(&self) -> impl Iterator<Item = &[Choice]> {
        self.choices.chunk_by(|a, b| a.leg == b.leg)
    }

    /// Whether some leg has several options.
    pub fn has_alternatives(&self) -> bool {
        self.legs().any(|options| options.len() > 1)
    }

    fn is_valid(&self, ledgers: &[LedgerId]) -> bool {
        // The legs so far, the ledger and the options of the last, and a bit for each ledger that has been named.
        let (mut legs, mut ledger, mut options, mut named, mut pools) = (0, 0, 0, 0u32, 0);
        for choice in self.choices.iter() {
            if usize::from(choice.leg) == legs {
                (legs, ledger, options) = (legs + 1, choice.ledger, 0);
            }
            (options, pools) = (options + 1, pools + usize::from(choice.pools));
            let Some(slot) = ledgers.iter().position(|&known| known == choice.ledger) else { return false };
            named |= 1 << slot;
            if (usize::from(choice.leg) + 1, choice.ledger) != (legs, ledger)
                || !(LEGS.allows(legs) && OPTIONS.allows(options))
                || !(OPTION_POOLS.allows(choice.pools.into()) && OPTION_UNITS.allows(choice.want.count()))
            {
                return false;
            }
        }
        (self.hold_ms.0 == 0 || HOLD.allows(self.hold_ms.0 as usize))
            && self.advice.as_ref().is_none_or(|advice| advice.neighbours.len() <= self.choices.len())
            && self.assumed_rooms().is_none_or(|rooms| rooms.len() <= self.pools.len())
            && self.held_elsewhere().is_none_or(|held| held.len() <= self.pools.len())
            && (pools, named + 1) == (self.pools.len(), 1 << ledgers.len())
    }
}

impl Body {
    #[inline]
    pub fn kind(&self) -> OpKind {
        match self {
            Body::Book(_) => OpKind::Book,
            Body::Cancel(_) | Body::CancelLegs(..) => OpKind::Cancel,
            Body::Confirm(_) => OpKind::Confirm,
            Body::Stock { .. } => OpKind::Stock,
            Body::Move { .. } | Body::MoveAll { .. } => OpKind::Move,
            Body::Withdraw { .. } => OpKind::Withdraw,
            Body::Retire { .. } => OpKind::Retire,
            Body::AdmitAccount { .. } => OpKind::AdmitAccount,
            Body::LimitAccount { .. } => OpKind::LimitAccount,
            Body::SuspendAccount { .. } => OpKind::SuspendAccount,
            Body::RotateOperator { .. } => OpKind::RotateOperator,
            Body::SetValidators { .. } => OpKind::SetValidators,
            Body::Upgrade { .. } => OpKind::Upgrade,
            Body::Close { closes: true, .. } => OpKind::Close,
            Body::Close { closes: false, .. } => OpKind::Reopen,
            Body::SetRules { .. } | Body::CreateWithRules { .. } => OpKind::SetRules,
            Body::RevokeBooking { .. } | Body::RevokePools { .. } => OpKind::Revoke,
            Body::Pull(_) => OpKind::Pull,
            Body::Approve(_) => OpKind::Approve,
        }
    }

    /// The key of the booking that this cancels, confirms or replaces.
    pub fn booking(&self) -> Option<&Key> {
        match self {
            Body::Book(bundle) => bundle.replaces.as_deref(),
            Body::Cancel(key) | Body::CancelLegs(key, _) | Body::Confirm(key) => Some(key),
            _ => None,
        }
    }

    /// Whether it would give authority to a key for which anybody can sign.
    pub fn names_weak_key(&self) -> bool {
        match self {
            Body::AdmitAccount { identities, .. } | Body::RotateOperator { identities } => {
                identities.iter().any(Identity::is_weak)
            }
            Body::SetValidators { changes, .. } => {
                changes.iter().flat_map(|change| &change.card).any(|card| card.identity.is_weak())
            }
            _ => false,
        }
    }

    /// The operation's digest, if every pool in it is a digest. `scratch` only saves an allocation.
    pub fn digest(&self, scratch: &mut Vec<u8>) -> Hash {
        scratch.clear();
        scratch.extend_from_slice(BODY_DOMAIN);
        self.append_digested(scratch);
        Hash(Sha256::digest(scratch).into())
    }

    #[inline]
    fn append_digested(&self, bytes: &mut Vec<u8>) {
        match self {
            Body::Book(bundle) if bundle.advice.is_some() => {
                append(bytes, &Body::Book(Bundle { advice: None, ..bundle.clone() }))
            }
            _ => append(bytes, self),
        }
    }

    /// Replaces the contents of `digests` with the [`Body::digest`] of each, in less time.
    pub fn digest_each<'a>(bodies: impl Iterator<Item = &'a Body>, scratch: &mut Vec<u8>, digests: &mut Vec<Hash>) {
        let (mut bodies, mut bounds) = (bodies.peekable(), [0; SIDE_BY_SIDE + 1]);
        digests.clear();
        while bodies.peek().is_some() {
            scratch.clear();
            let write = |(end, body): (&mut usize, &Body)| {
                body.append_digested(scratch);
                *end = scratch.len();
            };
            let count = bounds[1..].iter_mut().zip(&mut bodies).map(write).count();
            Hash::of_each(
                BODY_DOMAIN,
                bounds[..=count].windows(2).map(|bounds| &scratch[bounds[0]..bounds[1]]),
                digests,
            );
        }
    }

    /// The cost of executing it, in the unit of [`chimera_types::Admission::work`].
    pub fn work(&self) -> u64 {
        const KEY: usize = 4;
        const RELEASE: usize = 12;
        const NEW_POOL: usize = 12;
        let work = match self {
            Body::Book(bundle) => {
                bundle.choices.iter().map(Choice::work).sum::<u64>() as usize
                    + bundle.replaces.as_ref().map_or(0, |_| RELEASE)
            }
            Body::Cancel(_) | Body::CancelLegs(..) | Body::Confirm(_) => RELEASE,
            Body::Stock { pools, units, .. } => pools.len() * (NEW_POOL + units.runs().len() / 16),
            Body::Move { pools, .. } | Body::Withdraw { pools, .. } | Body::Retire { pools } => pools.len() * NEW_POOL,
            Body::Close { pools, .. } => pools.len() * 4 * NEW_POOL,
            Body::SetRules { pools, .. } | Body::RevokePools { pools, .. } => pools.len() * NEW_POOL,
            Body::CreateWithRules { pools, .. } => pools.len() * 2 * NEW_POOL,
            Body::MoveAll { .. } => POOLS_PER_OPERATION_MAX * NEW_POOL,
            Body::SetValidators { changes, .. } => {
                PAIRING_WORK as usize * (1 + changes.iter().filter(|change| change.card.is_some()).count())
            }
            Body::Pull(pull) => pull.work(),
            // Each partner's card takes a pairing, so a batch has room for only one of these.
            Body::Approve(_) => BATCH_WORK_MAX as usize * 3 / 4,
            _ => 1_000,
        };
        (KEY + work) as u64
    }

    /// Whether it is within the limits, and something that an account (`None`) or an operator may ask here.
    ///
    /// Only the state can tell whether an added partition that it sends to exists.
    pub fn is_valid(&self, network: &Network, partition: PartitionId, operator: Option<LedgerId>) -> bool {
        let ledgers = network.ledgers_of(partition);
        let Some(ledger) = operator else {
            return match self {
                Body::Book(bundle) => bundle.is_valid(ledgers),
                Body::Pull(pull) => pull.is_valid(network, partition),
                other => matches!(other, Body::Cancel(_) | Body::CancelLegs(_, 1..) | Body::Confirm(_)),
            };
        };
        let on_base = ledgers == [ledger];
        let picks = |pools: &[PoolDigest], amount: &Amount| {
            // A count beyond the size of a pool does no harm.
            POOLS.allows(pools.len())
                && Limit { most: UNITS_PER_MOVE_MAX / pools.len(), ..POOL_UNITS }.allows(amount.most())
                && !matches!(amount, Amount::Strict { among, .. } if !RANGES.allows(among.runs().len()))
        };
        match self {
            Body::Book(_) | Body::Cancel(_) | Body::CancelLegs(..) | Body::Confirm(_) | Body::Pull(_) => false,
            Body::Move { pools, amount, to } => {
                picks(pools, amount) && network.may_have(*to, ledger) && *to != partition
            }
            Body::MoveAll { to, .. } => network.may_have(*to, ledger) && *to != partition,
            Body::Withdraw { pools, amount } => picks(pools, amount),
            Body::RevokeBooking { account, reason, .. } => KEY.allows(account.len()) && REASON.allows(reason.len()),
            _ if !on_base => false,
            Body::Close { pools, units, .. } => POOLS.allows(pools.len()) && CLOSED_RANGES.allows(units.runs().len()),
            Body::SetRules { pools, .. } => POOLS.allows(pools.len()),
            Body::CreateWithRules { pools, .. } => {
                POOLS.allows(pools.len()) && pools.iter().all(|name| POOL_NAME.allows(name.len()))
            }
            Body::RevokePools { pools, units, reason } => {
                POOLS.allows(pools.len()) && CLOSED_RANGES.allows(units.runs().len()) && REASON.allows(reason.len())
            }
            Body::Stock { pools, units, to } => {
                network.may_have(*to, ledger)
                    && POOLS.allows(pools.len())
                    && pools.iter().all(|name| POOL_NAME.allows(name.len()))
                    && RANGES.allows(units.runs().len())
            }
            Body::Retire { pools } => POOLS.allows(pools.len()),
            Body::AdmitAccount { account, identities } => {
                KEY.allows(account.len()) && ACCOUNT_KEYS.allows(identities.len())
            }
            Body::LimitAccount { account, .. } | Body::SuspendAccount { account, .. } => KEY.allows(account.len()),
            Body::RotateOperator { identities } => OPERATOR_KEYS.allows(identities.len()),
            Body::Approve(approval) => PARTNERS.allows(approval.partners.len()),
            Body::SetValidators { changes, .. } => VALIDATOR_CHANGES.allows(changes.len()),
            // So a ledger can consent only to rules that a quorum of its validators knows.
            Body::Upgrade { rules } => Rules::numbered(*rules).is_some(),
        }
    }
}
