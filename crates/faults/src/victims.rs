//! Chooses the validators that a fault hits.

use chimera_localnet::ValidatorEntry;
use fastrand::Rng;

/// The validators that have any weight.
pub struct Members(Vec<ValidatorEntry>);

impl Members {
    pub fn new(validators: Vec<ValidatorEntry>) -> Self {
        Self(validators.into_iter().filter(|validator| !validator.weights.is_empty()).collect())
    }

    pub fn all(&self) -> &[ValidatorEntry] {
        &self.0
    }

    /// The share of the ledger's weight that `names` have.
    fn share(&self, ledger: &str, names: &[String]) -> (u64, u64) {
        let weight = |validator: &ValidatorEntry| u64::from(validator.weights.get(ledger).copied().unwrap_or_default());
        let named = self.0.iter().filter(|validator| names.contains(&validator.name));
        (named.map(weight).sum(), self.0.iter().map(weight).sum())
    }

    pub fn keeps_quorum(&self, ledger: &str, without: &[String]) -> bool {
        let (lost, total) = self.share(ledger, without);
        3 * lost < total
    }

    pub fn are_within_bounds(&self, names: &[String]) -> bool {
        let named = self.0.iter().filter(|validator| names.contains(&validator.name));
        named.flat_map(|validator| validator.weights.keys()).all(|ledger| self.keeps_quorum(ledger, names))
    }

    /// Up to `most` random validators, who together are within every ledger's fault bound.
    pub fn within_bounds(&self, most: usize, spared: &[String], rng: &mut Rng) -> Vec<String> {
        let mut candidates: Vec<_> = self.0.iter().filter(|validator| !spared.contains(&validator.name)).collect();
        rng.shuffle(&mut candidates);
        let mut names = Vec::new();
        for candidate in candidates {
            names.push(candidate.name.clone());
            if names.len() > most || !self.are_within_bounds(&names) {
                names.pop();
            }
        }
        names
    }

    /// Validators without whom the ledger has no quorum, sparing the other ledgers as far as that can be done.
    pub fn quorum_breakers(&self, ledger: &str) -> Vec<String> {
        let harm = |validator: &ValidatorEntry| {
            let share = |ledger: &str| {
                let (own, total) = self.share(ledger, std::slice::from_ref(&validator.name));
                own as f64 / total as f64
            };
            validator.weights.keys().filter(|other| *other != ledger).map(|other| share(other)).sum::<f64>()
                / share(ledger)
        };
        let mut members: Vec<_> =
            self.0.iter().filter(|v| v.weights.contains_key(ledger)).map(|v| (harm(v), v)).collect();
        members.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut names = Vec::new();
        for (_, member) in members {
            if self.keeps_quorum(ledger, &names) {
                names.push(member.name.clone());
            }
        }
        names
    }

    /// A ledger, and others of its validators without whom it has a quorum only if some of `needed` vote.
    pub fn making_essential(&self, needed: &[String], rng: &mut Rng) -> Option<(String, Vec<String>)> {
        let first = self.0.iter().find(|validator| needed.contains(&validator.name))?;
        let ledger = rng.choice(first.weights.keys())?;
        let mut others: Vec<_> =
            self.0.iter().filter(|v| v.weights.contains_key(ledger) && !needed.contains(&v.name)).collect();
        others.sort_by_key(|validator| std::cmp::Reverse(validator.weights[ledger]));
        let mut names = Vec::new();
        for other in others {
            names.push(other.name.clone());
            if !self.keeps_quorum(ledger, &names) {
                names.pop();
            }
        }
        (!self.keeps_quorum(ledger, &[&names, needed].concat())).then(|| (ledger.clone(), names))
    }
}
