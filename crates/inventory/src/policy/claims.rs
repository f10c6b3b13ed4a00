//! What a side remembers of recent pulls: their keys, each account's spending, and the claims on units that arrived.
//!
//! An account pays only for the units that it pulls in vain. That shows seconds later, and only on the base chain, to
//! which they come back. Until then each pulled unit takes a *deposit* out of the same budget. Quota can't be hoarded,
//! since it is the account's own. Its pulls take only the deposit, which bounds the keys that are kept.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::{Author, Seniority, Units};
use chimera_types::{Hash, Rules};

use crate::policy::pulled::IDLE_MS;
use crate::storage::Tree;

/// A pull counts only in a block whose time is this close to its booking's.
pub const PULL_LIFE_MS: u64 = 30_000;
/// Everything is remembered for one or two of these, so a key outlives its pull.
const GENERATION_MS: u64 = 2 * PULL_LIFE_MS;
/// The units that one account may spend at a side in a generation, with its deposits.
const BUDGET_UNITS: u64 = 1 << 18;
/// By then a unit that nobody has booked has had two looks, and has travelled home.
const DEPOSIT_S: u64 = 2 * IDLE_MS / 1_000 + 2;
/// How long a unit waits for its booking, which a far gateway sends one round trip after the unit's arrival.
const CLAIM_MS: u64 = 1_000;
/// How often one account may pull a unit that nobody books in between, before it must let the unit rest.
const PULLS_IN_VAIN_MAX: usize = 3;
/// For how long after its arrival. Any other booking that waits has had a round by then. It doubles with each further pull.
const REST_MS: u64 = 4 * CLAIM_MS;
const PULLERS_MAX: usize = 8 * PULLS_IN_VAIN_MAX;
const ITEM_BYTES: u64 = 128;

/// An account, by a digest of its name.
pub type Puller = u64;

pub fn puller(author: &Author) -> Puller {
    let digest = Hash::of("chimera/2/puller", author);
    u64::from_le_bytes(std::array::from_fn(|at| digest.0[at]))
}

/// Travels with a pulled unit, and ends when the unit is booked.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    seniority: Seniority,
    /// Whoever has pulled the unit since it was last booked, oldest first.
    pullers: Vec<Puller>,
}

impl Claim {
    pub fn is_valid(&self) -> bool {
        self.pullers.len() <= PULLERS_MAX
    }

    /// How long the unit must have been in one place before this account pulls it again.
    fn rest_ms(&self, puller: Option<Puller>, rules: Rules) -> u64 {
        let pulls = self.pullers.iter().filter(|&&other| Some(other) == puller).count();
        match pulls.checked_sub(PULLS_IN_VAIN_MAX) {
            None => 0,
            Some(further) if rules.rests_units_between_pulls() => REST_MS << further,
            Some(_) => u64::MAX,
        }
    }
}

/// The time of arrival with which a unit waits for no booking, and begins its rest.
fn unclaimed_arrival_ms(now_ms: u64, rules: Rules) -> u64 {
    if rules.rests_units_between_pulls() { now_ms.saturating_sub(CLAIM_MS) } else { 0 }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Generation {
    keys: Tree<Hash, ()>,
    spent: Tree<Puller, u64>,
    /// By pool and unit, each with the time of its arrival.
    claims: Tree<(u32, u16), (Claim, u64)>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Pulls {
    begun_ms: u64,
    /// The newer first.
    generations: [Generation; 2],
    /// Grows whenever the side sends something that a booking waits for.
    pub urgent_sends: u64,
    /// By the second of the pull. Snapshots have them in a section.
    #[borsh(skip)]
    pub deposits: Tree<(u64, Puller), u64>,
}

impl Pulls {
    /// Forgets what is old. Whoever adds something calls it first.
    pub fn age(&mut self, now_ms: u64) {
        let passed = now_ms.saturating_sub(self.begun_ms) / GENERATION_MS;
        if passed > 0 {
            let [newer, _] = std::mem::take(&mut self.generations);
            self.generations[1] = if passed == 1 { newer } else { Generation::default() };
            self.begun_ms += passed * GENERATION_MS;
        }
        while let Some((&old, _)) = self.deposits.first().filter(|((second, _), _)| second + DEPOSIT_S < now_ms / 1_000)
        {
            self.deposits.remove_mut(&old);
        }
    }

    pub fn bytes(&self) -> u64 {
        let items: usize = self.generations.iter().map(|own| own.keys.size() + own.claims.size()).sum();
        (items + self.deposits.size()) as u64 * ITEM_BYTES
    }

    pub fn has_served(&self, key: &Hash) -> bool {
        self.generations.iter().any(|generation| generation.keys.contains_key(key))
    }

    fn spent(&self, puller: Puller) -> u64 {
        *self.generations[0].spent.get(&puller).unwrap_or(&0)
    }

    pub fn can_afford(&self, puller: Puller, units: u64, now_ms: u64) -> bool {
        let seconds = (now_ms / 1_000).saturating_sub(DEPOSIT_S)..=now_ms / 1_000;
        let deposited: u64 = seconds.filter_map(|second| self.deposits.get(&(second, puller))).sum();
        self.spent(puller) + deposited + units <= BUDGET_UNITS
    }

    /// Whether the base chain passes on the units of one pull. Their deposit is with their source.
    pub fn lets_through(&self, claims: &[Claim]) -> bool {
        let puller = claims.first().and_then(|claim| claim.pullers.last());
        puller.is_none_or(|&puller| self.spent(puller) + claims.len() as u64 <= BUDGET_UNITS)
    }

    pub fn note_served(&mut self, key: Hash) {
        self.generations[0].keys.insert_mut(key, ());
    }

    pub fn charge(&mut self, puller: Puller, units: u64) {
        let total = self.spent(puller) + units;
        self.generations[0].spent.insert_mut(puller, total);
    }

    pub fn take_deposit(&mut self, puller: Puller, units: u64, now_ms: u64) {
        let place = (now_ms / 1_000, puller);
        let total = self.deposits.get(&place).unwrap_or(&0) + units;
        self.deposits.insert_mut(place, total);
    }

    fn charge_last_puller(&mut self, claim: &Claim) {
        claim.pullers.last().into_iter().for_each(|&puller| self.charge(puller, 1));
    }

    /// A pull brings a unit to the base chain, or through it. If an earlier one was in vain, this one keeps that from
    /// showing, and so pays for it.
    pub fn note_passage(&mut self, claim: &Claim) {
        if claim.pullers.len() > 1 {
            self.charge_last_puller(claim);
        }
    }

    /// The units of a pool that await a booking senior to this one, or that `puller` must let rest. Also how many
    /// claims it looked at.
    pub fn barred(
        &self,
        pool: u32,
        (puller, own): (Option<Puller>, Option<Seniority>),
        (now_ms, rules): (u64, Rules),
    ) -> (Units, usize) {
        let claims = || self.generations.iter().flat_map(|own| own.claims.range((pool, 0)..=(pool, u16::MAX)));
        let bars = |(claim, arrived_ms): &(Claim, u64)| {
            (own.is_none_or(|own| claim.seniority < own) && now_ms < arrived_ms.saturating_add(CLAIM_MS))
                || now_ms.saturating_sub(*arrived_ms) < claim.rest_ms(puller, rules)
        };
        (claims().filter(|(_, claim)| bars(claim)).map(|(&(_, unit), _)| unit).collect(), claims().count())
    }

    /// A booking has been served, so the units of a pool that it has pulled and not taken wait no longer. Returns how many
    /// claims it looked at.
    pub fn waive(&mut self, pool: u32, own: Seniority, (now_ms, rules): (u64, Rules)) -> usize {
        let mut seen = 0;
        for Generation { claims, .. } in &mut self.generations {
            let all = claims.range((pool, 0)..=(pool, u16::MAX)).inspect(|_| seen += 1);
            let left = all.filter(|(_, (claim, _))| claim.seniority == own);
            for (place, claim) in Vec::from_iter(left.map(|(&place, (claim, _))| (place, claim.clone()))) {
                claims.insert_mut(place, (claim, unclaimed_arrival_ms(now_ms, rules)));
            }
        }
        seen
    }

    /// The claim with which a unit leaves.
    pub fn claim_leaving(&mut self, place: (u32, u16), (puller, seniority): (Puller, Seniority)) -> Claim {
        let mut pullers = self.remove(place).map(|claim| claim.pullers).unwrap_or_default();
        pullers.push(puller);
        pullers.drain(..pullers.len().saturating_sub(PULLERS_MAX));
        Claim { seniority, pullers }
    }

    pub fn note_arrival(&mut self, place: (u32, u16), claim: Claim, now_ms: u64) {
        self.age(now_ms);
        self.remove(place);
        self.generations[0].claims.insert_mut(place, (claim, now_ms));
    }

    /// The unit has come home unbooked.
    pub fn note_spent(&mut self, place: (u32, u16), claim: Claim, (now_ms, rules): (u64, Rules)) {
        self.charge_last_puller(&claim);
        self.note_arrival(place, claim, unclaimed_arrival_ms(now_ms, rules));
    }

    /// Removes the claims on these units of a pool.
    pub fn remove_all(&mut self, pool: u32, units: &Units) -> Vec<(u16, Claim)> {
        let all = self.generations.iter().flat_map(|own| own.claims.range((pool, 0)..=(pool, u16::MAX)));
        let claimed = Units::from_iter(all.map(|(&(_, unit), _)| unit)).intersection(units);
        claimed.iter().filter_map(|unit| Some((unit, self.remove((pool, unit))?))).collect()
    }

    pub fn has_claims(&self) -> bool {
        self.generations.iter().any(|generation| !generation.claims.is_empty())
    }

    pub fn remove(&mut self, place: (u32, u16)) -> Option<Claim> {
        self.generations.iter_mut().find_map(|Generation { claims, .. }| {
            let (claim, _) = claims.get(&place)?.clone();
            claims.remove_mut(&place);
            Some(claim)
        })
    }
}
