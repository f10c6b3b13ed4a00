//! Who takes part in a run: a random trust graph, and which of its validators misbehave.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use chimera_ops::Author;
use chimera_types::trust::{WHOLE, Weight, omissible};
use chimera_types::*;

use crate::adversary::Adversary;
use crate::dice::Dice;
use crate::joining::Newcomer;
use crate::theme::Theme;
use crate::wide::{WIDE_LEDGERS, combinations, draw_wide_weights};

/// A validator's position in the cast, and that of its first process in the world.
pub type ValidatorId = usize;
/// Each validator's weight in one ledger.
pub type Weights = Vec<Weight>;

/// Includes those that are in no ledger at first, and may join.
pub const VALIDATORS_MAX: usize = 12;
pub const GATEWAYS: usize = 2;
/// The account that gateways follow by, and that nobody restricts.
pub const HOUSE: &str = "house";
/// The last isn't in the genesis.
pub const ACCOUNTS: [&str; 3] = [HOUSE, "market", "agent"];
/// How many keys an account or an operator has to rotate through. It starts with the first.
pub const RING: usize = 3;
const LEDGER_NAMES: [&str; WIDE_LEDGERS] = ["air", "hotel", "rail", "ship", "taxi", "tour"];
const REGIONS: [&str; 3] = ["east", "north", "west"];

/// Making keys costs more than a short run, so all runs share them.
pub struct Keys {
    pub validators: Vec<Secret>,
    pub gateways: Vec<Secret>,
    operators: Vec<Secret>,
    accounts: Vec<Secret>,
    /// For each validator, its card in each region.
    cards: Vec<Vec<Card>>,
}

pub static KEYS: LazyLock<Keys> = LazyLock::new(|| {
    let secrets = |role, count| (0..count as u64).map(|i| Secret::from_seed(Hash::of(role, &i).0)).collect::<Vec<_>>();
    let validators = secrets("validator", VALIDATORS_MAX);
    let cards_of =
        |(id, secret)| REGIONS.map(|r| Card::new(format!("v{id}"), r.into(), format!("v{id}:0"), secret)).into();
    Keys {
        cards: validators.iter().enumerate().map(cards_of).collect(),
        validators,
        gateways: secrets("gateway", GATEWAYS),
        operators: secrets("operator", LEDGER_NAMES.len() * RING),
        accounts: secrets("account", ACCOUNTS.len() * RING),
    }
});

impl Keys {
    pub fn ring(&self, author: &Author) -> &[Secret] {
        let (all, owner) = match author {
            Author::Operator(ledger) => (&self.operators, usize::from(*ledger)),
            Author::Account(name) => (&self.accounts, ACCOUNTS.iter().position(|known| known == name).unwrap_or(0)),
        };
        &all[owner * RING..][..RING]
    }
}

/// Validators that never answer, for a Byzantine ledger to stuff its set with.
pub static GHOSTS: LazyLock<Vec<Card>> = LazyLock::new(|| {
    let ghost = |id: usize| {
        let secret = Secret::from_seed(Hash::of("ghost", &(id as u64)).0);
        Card::new(format!("ghost{id}"), REGIONS[id % REGIONS.len()].into(), format!("ghost{id}:0"), &secret)
    };
    (0..200).map(ghost).collect()
});

pub struct Cast {
    pub network: Arc<Network>,
    pub cards: Vec<Card>,
    /// For each ledger, at genesis.
    pub weights: Vec<Weights>,
    pub adversaries: BTreeMap<ValidatorId, Adversary>,
    /// A ledger whose quorum is Byzantine. Nothing is promised about it, and P6 to the others.
    pub rogue: Option<LedgerId>,
    /// A ledger that has yet to join.
    pub newcomer: Option<Newcomer>,
}

enum Villainy {
    None,
    WithinBounds,
    Ledger,
}

impl Cast {
    pub fn draw(dice: &mut Dice, theme: Theme, has_newcomer: bool, opens: bool, is_wide: bool) -> Cast {
        let has_newcomer = has_newcomer && !is_wide;
        let ledgers = if !has_newcomer && dice.percent(if opens { 60 } else { 82 }) { 2 } else { 3 };
        // A ledger can be wholly Byzantine only if it shares little.
        let (villainy, shared) = match (theme, dice.below(100)) {
            (Theme::Sabotage { .. }, _) => (Villainy::Ledger, &[0, 0, 1][..]),
            (Theme::Chance, 85..) => (Villainy::Ledger, &[0, 1][..]),
            (Theme::Ambush, draw) => (if draw < 70 { Villainy::None } else { Villainy::WithinBounds }, &[0, 0, 1][..]),
            (Theme::Breach, _) => (Villainy::WithinBounds, &[3][..]),
            (Theme::Gang(_), _) | (_, 35..) => (Villainy::WithinBounds, &[0, 0, 1, 1, 2, 3, 3, 4][..]),
            _ => (Villainy::None, &[0, 0, 1, 1, 2, 3, 3, 4][..]),
        };
        let (shared, skewed) = (dice.pick(shared), matches!(theme, Theme::Gang(_)) || dice.percent(20));
        let weights =
            if is_wide { draw_wide_weights(dice, shared) } else { draw_weights(dice, ledgers, shared, skewed) };
        let regions = 1 + dice.below(REGIONS.len());
        let cards: Vec<_> = (0..weights[0].len()).map(|id| KEYS.cards[id][dice.below(regions)].clone()).collect();
        let mut genesis = genesis(dice, &cards, &weights);
        let newcomer = genesis.ledgers.pop_if(|_| has_newcomer);
        genesis.partitions.retain(|members| members.iter().all(|&ledger| usize::from(ledger) < genesis.ledgers.len()));
        genesis.partitions.retain(|members| !opens || members.len() == 1);
        let network = Network::with_scheme(genesis, Scheme::Simulated).expect("the drawn genesis is well formed");
        let mut cast = Cast { network, cards, weights, adversaries: BTreeMap::new(), rogue: None, newcomer: None };
        match villainy {
            Villainy::None => {}
            Villainy::WithinBounds => cast.corrupt_within_bounds(dice, theme),
            Villainy::Ledger => cast.corrupt_a_ledger(dice, theme, has_newcomer),
        }
        cast.newcomer = newcomer.and_then(|ledger| Some(Newcomer { ledger, weights: cast.weights.pop()? }));
        cast
    }

    pub fn ledgers(&self) -> std::ops::Range<LedgerId> {
        0..self.weights.len() as LedgerId
    }

    pub fn is_sound(&self, ledger: LedgerId) -> bool {
        self.rogue != Some(ledger)
    }

    pub fn is_correct(&self, validator: ValidatorId) -> bool {
        !self.adversaries.contains_key(&validator)
    }

    pub fn weights_of(&self, set: &ValidatorSet) -> Weights {
        self.cards.iter().map(|card| set.weight_of(&card.identity)).collect()
    }

    /// Whether the Byzantine validators that two of these sets share could undo what their overlap promises.
    pub fn margin_is_breached(&self, sets: &[Arc<ValidatorSet>]) -> bool {
        let breached = |one: &ValidatorSet, other: &ValidatorSet| {
            let (own, foreign) = (self.weights_of(one), self.weights_of(other));
            let shared = weigh(&own, |id| foreign[id] > 0 && !self.is_correct(id));
            shared > 0 && shared * u64::from(WHOLE) >= u64::from(one.margin_toward(other)) * weigh(&own, |_| true)
        };
        sets.iter().any(|one| sets.iter().any(|other| one.id != other.id && breached(one, other)))
    }

    /// Shared validators come first half of the time, since they are the ones that can breach a margin.
    fn corrupt_within_bounds(&mut self, dice: &mut Dice, theme: Theme) {
        let mut candidates = dice.shuffled(0..self.cards.len());
        if theme == Theme::Breach || dice.percent(50) {
            candidates.sort_by_key(|&id| self.weights.iter().filter(|weights| weights[id] == 0).count());
        }
        for candidate in candidates {
            let faulty = |id| id == candidate || !self.is_correct(id);
            let serves = self.weights.iter().any(|weights| weights[candidate] > 0);
            if serves && self.weights.iter().all(|weights| within_bound(weights, faulty)) {
                let adversary = if let Theme::Gang(kind) = theme { kind } else { dice.pick(&Adversary::ALL) };
                self.adversaries.insert(candidate, adversary);
            }
        }
    }

    fn corrupt_a_ledger(&mut self, dice: &mut Dice, theme: Theme, is_last: bool) {
        let rogue = if is_last { self.weights.len() - 1 } else { dice.below(self.weights.len()) };
        let adversary = dice.pick(&[Adversary::Twin, Adversary::Equivocator]);
        let adversary = if theme != Theme::Chance || dice.percent(40) { Adversary::Saboteur } else { adversary };
        let mut candidates: Vec<_> = (0..self.cards.len()).filter(|&id| self.weights[rogue][id] > 0).collect();
        candidates.sort_by_key(|&id| self.weights.iter().filter(|weights| weights[id] > 0).count());
        for candidate in candidates {
            let faulty = |id| id == candidate || !self.is_correct(id);
            if self.weights.iter().enumerate().all(|(ledger, w)| ledger == rogue || within_bound(w, faulty)) {
                self.adversaries
                    .insert(candidate, if dice.percent(85) { adversary } else { dice.pick(&Adversary::ALL) });
            }
        }
        self.rogue = (!within_bound(&self.weights[rogue], |id| !self.is_correct(id))).then_some(rogue as LedgerId);
    }
}

pub fn weigh(weights: &Weights, counted: impl Fn(ValidatorId) -> bool) -> u64 {
    weights.iter().enumerate().filter(|(id, _)| counted(*id)).map(|(_, &weight)| u64::from(weight)).sum()
}

/// Whether the others are still a quorum.
pub fn within_bound(weights: &Weights, faulty: impl Fn(ValidatorId) -> bool) -> bool {
    weigh(weights, faulty) <= omissible(weigh(weights, |_| true))
}

/// A core that all ledgers share, from nobody to everybody, and for each ledger some validators of its own.
fn draw_weights(dice: &mut Dice, ledgers: usize, shared: usize, skewed: bool) -> Vec<Weights> {
    let own = |dice: &mut Dice| (4 - shared + usize::from(dice.percent(20))).min(if ledgers == 2 { 4 } else { 2 });
    let owners: Vec<_> = (0..ledgers).flat_map(|ledger| vec![ledger; own(dice)]).collect();
    // Beside much heavier validators, the spares serve as light ones, which may rest.
    let founders = shared + owners.len();
    let (spares, scale) = if skewed { (1 + dice.below(3), 8) } else { (dice.below(3), 1) };
    let (spread, core_bonus) = (dice.pick(&[1, 1, 2, 5]), dice.pick(&[0, 0, 1, 3]));
    let weights_of = |ledger| {
        let weight = |id: usize| match id.checked_sub(shared).map(|index| owners.get(index)) {
            None => scale * (1 + dice.below(spread) + core_bonus),
            Some(Some(&owner)) if owner == ledger || dice.percent(10) => scale * (1 + dice.below(spread)),
            Some(None) if skewed => dice.below(4),
            Some(_) => 0,
        };
        (0..VALIDATORS_MAX.min(founders + spares)).map(weight).map(|weight| weight as Weight).collect()
    };
    (0..ledgers).map(weights_of).collect()
}

fn genesis(dice: &mut Dice, cards: &[Card], weights: &[Weights]) -> Genesis {
    let ledger = |(id, weights): (usize, &Weights)| {
        let members = cards.iter().zip(weights).filter(|(_, weight)| **weight > 0);
        let set = ValidatorSet {
            id: SetId { ledger: id as LedgerId, epoch: 0 },
            validators: members.map(|(card, &weight)| Validator { card: card.clone(), weight }).collect(),
            min_margin: dice.pick(&[1, MIN_MARGIN_DEFAULT]),
            require_overlap: dice.percent(4),
        };
        let first_key = |author| KEYS.ring(&author)[0].identity();
        let accounts =
            ACCOUNTS[..2].iter().map(|&name| (name.into(), first_key(Author::Account(name.into())))).collect();
        let operator = first_key(Author::Operator(id as LedgerId));
        Ledger { name: LEDGER_NAMES[id].into(), operator, accounts, set: Arc::new(set) }
    };
    let ledgers: Vec<_> = weights.iter().enumerate().map(ledger).collect();
    let (partitions, far_ms) = (combinations(ledgers.len()), dice.pick(&[4, 20, 60, 140]));
    let from = |from| REGIONS.map(|to| (to.to_string(), if from == to { 2 } else { far_ms })).into();
    let round_trips_ms = REGIONS.map(|region| (region.to_string(), from(region))).into();
    Genesis { format: GENESIS_FORMAT, name: "sim".into(), ledgers, partitions, round_trips_ms }
}
