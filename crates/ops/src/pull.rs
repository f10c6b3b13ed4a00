//! What a gateway asks of validators on a booking's behalf, when the booking's own partition lacks something.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Alias, LedgerId, PartitionId, Rules};

use crate::limits::*;
use crate::wire::{Bundle, PoolDigest};
use crate::{Form, Reason, Site, Units};

/// Goes with a booking, and is no part of its digest. So one key can be sent with other advice, or with none.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Advice {
    /// In place of a refusal that a pull could avert, the booking is put off and its key stays unused. A gateway clears it
    /// only once it has seen that no pull can.
    pub may_pull: bool,
    /// That of its pulls. While it may pull, it leaves alone the units that more senior bookings have just pulled.
    pub seniority: Option<Seniority>,
    pub neighbours: Vec<Neighbours>,
    /// With this, the booking is refused for a cap only if the account's units here and these reach it. The bundle encodes
    /// it, since only [`chimera_types::Rules::proves_refusals`] allows it.
    #[borsh(skip)]
    pub held: Option<HeldElsewhere>,
    /// Why it may not pull. The bundle encodes this too, and only with `held`.
    #[borsh(skip)]
    pub grounds: Option<Grounds>,
    /// For each leg, how many of its first options no pull can serve. While it may pull, the booking is put off in place of
    /// passing over another whose units may be elsewhere. If this is empty, any option will do. The bundle encodes it.
    #[borsh(skip)]
    pub ruled_out: Vec<u8>,
}

impl Advice {
    /// For a booking of which nothing is known yet.
    pub fn first(bundle: &Bundle) -> Advice {
        let legs = if bundle.has_alternatives() { bundle.legs().count() } else { 0 };
        Advice { may_pull: true, ruled_out: vec![0; legs], ..Advice::default() }
    }
}

/// A gateway pulls for no option that breaks a rule, so its word that no pull can help says nothing of that option's units.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grounds {
    /// A digest of the rules of the booking's pools, and if it has `caps`, of the room under each `max_units` that limits its
    /// choice. Under any others it may pull after all.
    pub rules: chimera_types::Hash,
    /// There may be units, but only for choices that pass a limit or one of these. With more room it may pull after all.
    pub caps: Option<CapRooms>,
    /// The leg that the units of all partitions together can't serve. The bundle encodes it.
    #[borsh(skip)]
    pub short_leg: Option<u8>,
}

/// How many more units of some capped pools a booking may have, in ascending order.
pub type CapRooms = Vec<((LedgerId, PoolDigest), u32)>;

/// For some capped pools, in ascending order.
pub type HeldElsewhere = Vec<((LedgerId, PoolDigest), Holding)>;

/// How many units of a pool an account held at one moment, at least: in a booking's partition, and in the ledger's others.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holding {
    pub here: u32,
    pub elsewhere: u32,
}

impl Holding {
    /// Those elsewhere that count beside the units that it has here now. A unit that it has booked since may have taken the
    /// place of one of those.
    pub fn beside(self, here_now: usize) -> u32 {
        self.elsewhere.saturating_sub((here_now as u32).saturating_sub(self.here))
    }
}

/// The pools just before and after those of an option with `same_units`, such as the nights around a stay.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Neighbours {
    /// The option's position among the bundle's choices.
    pub choice: u8,
    pub pools: [Option<u32>; 2],
}

/// An account asks one ledger, in the partition that orders this, to send something to another of its partitions.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pull {
    /// It comes first, so that a batch's owner can be read without decoding the batch.
    pub ledger: LedgerId,
    /// A sibling is given its [`Alias`], since a partner's validators read this.
    #[borsh(deserialize_with = "Alias::or_id")]
    pub to: PartitionId,
    pub seniority: Seniority,
    pub ask: Ask,
}

/// A pull by the ledger's operator. It names an account only to ask for that one's part of a cap.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OperatorPull {
    pub pull: Pull,
    pub account: Option<String>,
}

/// Of two bookings that want a unit, the lesser gets it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Seniority {
    /// When the booking reached its gateway. A pull counts only in a block of about that time.
    pub since_ms: u64,
    pub lot: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ask {
    /// Free units of shared pools: all of these needs, or none.
    Units(Vec<Need>),
    /// For each of these pools, the right to book this many more units under its `max_per_account`.
    Quota(Vec<(PoolDigest, u8)>),
    /// Of a base chain: how many units the account holds in partitions where it can't pull. Nothing is sent.
    Tally(Vec<CountQuery>),
    /// Of a base chain: the policies of those of these pools that it shares, now and whenever they change.
    Pools(Vec<PoolDigest>),
    /// Of a base chain: that an opened partition, where the account can't pull, send these shared pools' free units home.
    /// Only gateways of rules 4 ask that, and from rules 5 on it takes no units that the operator has placed.
    Recall(#[borsh(deserialize_with = "Alias::or_id")] PartitionId, Vec<PoolDigest>),
    /// Of a base chain: the aliases of its sides whose members are all among these ledgers, now and whenever one opens.
    Aliases(Vec<LedgerId>),
    /// Of a base chain: that a partition where the account can't pull send these free units of shared pools home.
    RecallSome(#[borsh(deserialize_with = "Alias::or_id")] PartitionId, Vec<Wanted>),
    /// Of a base chain: whether it would open that partition for the account. Nothing changes.
    Consent,
}

/// Up to `count` unit numbers among some, in each of these pools.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Wanted {
    pub pools: Vec<PoolDigest>,
    pub count: u8,
    pub among: Units,
}

/// Asks for what a partition has counted in a pool, once it had received more than `after` transfers from its base chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CountQuery {
    pub pool: PoolDigest,
    pub partition: PartitionId,
    pub after: u64,
    /// A count that may include bookings above this height is left out.
    pub through: chimera_types::Height,
}

/// Any `count` units among the candidates, the earlier ones first.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Need {
    pub pools: Vec<PoolDigest>,
    pub count: u8,
    pub candidates: Vec<Candidates>,
}

/// Units that would do, if they came in each of some pools.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Candidates {
    pub units: Units,
    /// A bit for each of the need's pools that the destination lacks them in.
    pub lacking: u32,
}

impl Reason {
    /// Whether a pull could avert such a refusal of a booking.
    pub fn can_be_pulled_for(self) -> bool {
        matches!(self, Reason::SoldOut | Reason::UnitUnavailable | Reason::MaxPerAccount)
    }
}

impl Ask {
    pub fn is_for_quota(&self) -> bool {
        matches!(self, Ask::Quota(_) | Ask::Tally(_))
    }

    /// Keeps one half, for an ask that is too large for one pull. Nothing if it can't be divided.
    pub fn split_off_half(&mut self) -> Option<Ask> {
        match self {
            Ask::Units(needs) => (needs.len() > 1).then(|| Ask::Units(needs.split_off(needs.len() / 2))),
            Ask::Quota(pools) => (pools.len() > 1).then(|| Ask::Quota(pools.split_off(pools.len() / 2))),
            Ask::Tally(all) => (all.len() > 1).then(|| Ask::Tally(all.split_off(all.len() / 2))),
            Ask::Recall(holder, pools) => {
                (pools.len() > 1).then(|| Ask::Recall(*holder, pools.split_off(pools.len() / 2)))
            }
            Ask::RecallSome(holder, all) => {
                (all.len() > 1).then(|| Ask::RecallSome(*holder, all.split_off(all.len() / 2)))
            }
            Ask::Pools(pools) => (pools.len() > 1).then(|| Ask::Pools(pools.split_off(pools.len() / 2))),
            Ask::Aliases(_) | Ask::Consent => None,
        }
    }
}

impl Candidates {
    /// The positions among the need's pools.
    pub fn lacking(&self) -> impl Iterator<Item = usize> + '_ {
        (0..u32::BITS as usize).filter(|at| self.lacking >> at & 1 == 1)
    }
}

impl Wanted {
    pub fn is_valid(&self) -> bool {
        OPTION_POOLS.allows(self.pools.len())
            && OPTION_UNITS.allows(self.count.into())
            && CANDIDATE_RANGES.allows(self.among.runs().len())
    }

    /// The most units that it can bring.
    pub fn most(&self) -> usize {
        self.pools.len() * usize::from(self.count)
    }
}

impl Need {
    /// What its first candidates would take.
    pub fn first_choice(&self) -> Option<Wanted> {
        let first = self.candidates.first()?;
        Some(Wanted {
            pools: first.lacking().map(|at| self.pools[at]).collect(),
            count: self.count,
            among: first.units.clone(),
        })
    }

    fn is_valid(&self) -> bool {
        let fits = |Candidates { units, lacking }: &Candidates| {
            CANDIDATE_RANGES.allows(units.runs().len()) && (1..1 << self.pools.len()).contains(&u64::from(*lacking))
        };
        OPTION_POOLS.allows(self.pools.len())
            && OPTION_UNITS.allows(self.count.into())
            && CANDIDATES.allows(self.candidates.len())
            && self.candidates.iter().all(fits)
    }
}

impl Form for Pull {
    fn is_known_to(&self, rules: Rules) -> bool {
        match self.ask {
            Ask::Consent => rules.orders_consents(),
            Ask::RecallSome(..) => rules.recalls_what_is_lacking(),
            _ if self.to.is_alias() => rules.forms_a_star(),
            Ask::Units(_) | Ask::Quota(_) => true,
            Ask::Tally(_) => rules.proves_refusals(),
            Ask::Pools(_) | Ask::Recall(..) | Ask::Aliases(_) => rules.forms_a_star(),
        }
    }

    fn is_valid(&self, Site { network, partition, .. }: Site) -> bool {
        let is_in_bounds = match &self.ask {
            Ask::Units(needs) => self.to != partition && NEEDS.allows(needs.len()) && needs.iter().all(Need::is_valid),
            Ask::Quota(pools) => NEEDS.allows(pools.len()),
            Ask::Recall(holder, pools) => {
                holder.is_opened() && NEEDS.allows(pools.len()) && network.ledgers_of(partition).len() == 1
            }
            Ask::RecallSome(holder, all) => {
                (*holder != partition && network.ledgers_of(partition).len() == 1)
                    && (NEEDS.allows(all.len()) && all.iter().all(Wanted::is_valid))
            }
            Ask::Aliases(ledgers) => ledgers.is_sorted_by(|a, b| a < b) && network.ledgers_of(partition).len() == 1,
            Ask::Consent => self.to.is_opened() && network.ledgers_of(partition).len() == 1,
            Ask::Tally(all) => NEEDS.allows(all.len()) && network.ledgers_of(partition).len() == 1,
            Ask::Pools(pools) => {
                self.to != partition && pools.len() <= NEEDS.most && network.ledgers_of(partition).len() == 1
            }
        };
        network.ledgers_of(partition).contains(&self.ledger)
            && network.may_have(self.to, self.ledger)
            && !(self.to.is_alias() && network.ledgers_of(partition).len() == 1)
            && is_in_bounds
            && self.work() <= BATCH_WORK_MAX as usize / 2
    }

    fn work(&self) -> usize {
        /// Looking a pool up, and sending one unit with its claim.
        const POOL: usize = 12;
        match &self.ask {
            Ask::Units(needs) => {
                let each = |need: &Need| POOL * usize::from(need.count) + 2 * need.candidates.len();
                needs.iter().map(|need| need.pools.len() * each(need)).sum()
            }
            Ask::Quota(pools) => 2 * POOL * pools.len(),
            Ask::Tally(all) => POOL * all.len(),
            Ask::Pools(pools) | Ask::Recall(_, pools) => POOL * (1 + pools.len()),
            Ask::RecallSome(_, all) => POOL * (1 + all.iter().map(Wanted::most).sum::<usize>()),
            // It looks at every side, but only when it names a ledger that is new for its account.
            Ask::Aliases(_) => 256,
            Ask::Consent => POOL,
        }
    }
}

impl Form for OperatorPull {
    fn is_known_to(&self, rules: Rules) -> bool {
        rules.amends_legs()
    }

    fn is_valid(&self, site: Site) -> bool {
        (site.operator == Some(self.pull.ledger) && self.pull.is_valid(site))
            && self.account.as_ref().is_some_and(|name| KEY.allows(name.len())) == self.pull.ask.is_for_quota()
    }

    fn work(&self) -> usize {
        self.pull.work()
    }
}
