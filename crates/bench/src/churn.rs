//! Validators join, leave and change weight, while the hotel's margin toward rail goes to zero and comes back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use chimera_localnet::Localnet;
use chimera_ops::{Operation, SetValidators, ValidatorChange};
use chimera_types::{Validator, ValidatorSet};
use fastrand::Rng;
use indicatif::ProgressBar;

use crate::report::Change;
use crate::routes::{Route, runtime};
use crate::session::Session;

/// 60 times the real 5% an hour.
const TURNOVER_PER_SECOND: f64 = 0.05 / 60.0;
/// A short run or a small network still sees a join, a new weight and a departure in two ledgers.
const TURNOVER_STEPS_MIN: u32 = 6;
const LEDGERS: [&str; 3] = ["hotel", "rail", "air"];
const HOTEL: usize = 0;
const RAIL: usize = 1;

#[derive(Debug, Clone, Copy)]
enum Step {
    Join(usize),
    Reweigh(usize),
    Leave(usize),
    LoseMargin,
    RegainMargin,
}

pub struct Churn<'a> {
    session: &'a Session,
    localnet: &'a Localnet,
    run: &'a str,
    rng: Rng,
    /// In the order of [`LEDGERS`]: the sets as they would be with no loss of margin, and as they are.
    plain: Vec<ValidatorSet>,
    actual: Vec<ValidatorSet>,
    /// What the weights of the hotel's validators outside rail are multiplied by.
    dilution: u32,
}

impl<'a> Churn<'a> {
    pub fn new(session: &'a Session, run: &'a str, seed: u64) -> Result<Churn<'a>> {
        let localnet = session.routes.localnet.as_ref().context("churn starts validators, so it needs --dir")?;
        let (runtime, client) = (runtime()?, session.routes.unmeasured_client(&Route::Gateways)?);
        let current = |name| -> Result<ValidatorSet> {
            let ledger = client.network().ledger_named(name).context("a ledger is missing")?;
            let sets = runtime.block_on(client.sets(client.network().base_chain(ledger)))?;
            Ok(Arc::unwrap_or_clone(sets.latest(ledger).clone()))
        };
        let plain = LEDGERS.into_iter().map(current).collect::<Result<Vec<_>>>()?;
        Ok(Churn { session, localnet, run, rng: Rng::with_seed(seed), actual: plain.clone(), plain, dilution: 1 })
    }

    /// Adds each change that it made to `changes`, also when a later one fails.
    pub fn run(mut self, start: Instant, length: Duration, changes: &mut Vec<Change>) -> Result<()> {
        for (number, (share, step)) in self.schedule(length).into_iter().enumerate() {
            if !self.session.sleep_until(start + length.mul_f64(share)) {
                break;
            }
            let began = Instant::now();
            let (ledger, what) = self.take(step, number)?;
            self.submit(ledger, number).with_context(|| format!("churn failed: {what}"))?;
            changes.push(Change {
                at_s: (began - start).as_secs_f64(),
                took_s: began.elapsed().as_secs_f64(),
                ledger: LEDGERS[ledger].into(),
                what,
                margin_percent: f64::from(self.actual[HOTEL].margin_toward(&self.actual[RAIL])) / 100.0,
            });
        }
        Ok(())
    }

    /// Steps, by the share of the run at which they are due.
    fn schedule(&self, length: Duration) -> Vec<(f64, Step)> {
        use Step::*;
        let cards = self.plain.iter().flat_map(|set| &set.validators).map(|validator| validator.card.identity);
        let validators = cards.collect::<std::collections::BTreeSet<_>>().len();
        let count = ((validators as f64 * TURNOVER_PER_SECOND * length.as_secs_f64()) as u32).max(TURNOVER_STEPS_MIN);
        let turnover = (0..count).map(|nth| {
            // The hotel's newcomer stays while the margin is gone, since a small hotel has no other outside rail.
            let partner = RAIL + nth as usize / 6 % 2;
            let cycle = [Join(HOTEL), Join(partner), Reweigh(partner), Leave(partner), Reweigh(HOTEL), Leave(HOTEL)];
            let step = cycle[nth as usize % cycle.len()];
            ((f64::from(nth) + 0.5) / f64::from(count), step)
        });
        let mut steps: Vec<_> = turnover.chain([(0.33, LoseMargin), (0.67, RegainMargin)]).collect();
        steps.sort_by(|a, b| a.0.total_cmp(&b.0));
        steps
    }

    /// Changes the plan, and returns the ledger concerned and a description.
    fn take(&mut self, step: Step, number: usize) -> Result<(usize, String)> {
        Ok(match step {
            Step::Join(ledger) => {
                let name = format!("new-{}-{number}", self.run);
                let card = self.localnet.add_validator(&name, None)?;
                let weight = self.plain[ledger].validators[self.lightest(ledger)].weight;
                self.plain[ledger].validators.push(Validator { card, weight });
                (ledger, format!("{name} joins"))
            }
            Step::Reweigh(ledger) => {
                let chosen = self.rng.usize(..self.plain[ledger].validators.len());
                let Validator { card, weight } = &mut self.plain[ledger].validators[chosen];
                let change = weight.div_ceil(10);
                *weight = if self.rng.bool() && *weight > 1 { *weight - change } else { weight.saturating_add(change) };
                (ledger, format!("{} changes weight", card.name))
            }
            Step::Leave(ledger) => {
                let lightest = self.lightest(ledger);
                (ledger, format!("{} leaves", self.plain[ledger].validators.remove(lightest).card.name))
            }
            Step::LoseMargin => {
                while self.dilution < 1 << 16 && self.wanted(HOTEL).margin_toward(&self.plain[RAIL]) > 0 {
                    self.dilution *= 2;
                }
                (HOTEL, format!("its validators outside rail weigh {} times as much", self.dilution))
            }
            Step::RegainMargin => {
                self.dilution = 1;
                (HOTEL, "its weights are as before".into())
            }
        })
    }

    /// The earliest of the lightest among the validators that serve the fewest ledgers, so that overlap stays.
    fn lightest(&self, ledger: usize) -> usize {
        let rank = |validator: &Validator| {
            (self.plain.iter().filter(|set| set.weight_of(&validator.card.identity) > 0).count(), validator.weight)
        };
        let validators = self.plain[ledger].validators.iter().enumerate();
        validators.min_by_key(|(_, validator)| rank(validator)).map_or(0, |(index, _)| index)
    }

    fn wanted(&self, ledger: usize) -> ValidatorSet {
        let mut set = self.plain[ledger].clone();
        for Validator { card, weight } in set.validators.iter_mut().filter(|_| ledger == HOTEL) {
            if self.plain[RAIL].weight_of(&card.identity) == 0 {
                *weight = weight.saturating_mul(self.dilution);
            }
        }
        set
    }

    fn submit(&mut self, ledger: usize, number: usize) -> Result<()> {
        let (old, new) = (&self.actual[ledger], self.wanted(ledger));
        let joining = new.validators.iter().filter(|validator| old.weight_of(&validator.card.identity) == 0);
        let change = |Validator { card, .. }: &Validator| {
            let (before, weight) = (old.weight_of(&card.identity), new.weight_of(&card.identity));
            (before != weight).then(|| ValidatorChange {
                name: card.name.clone(),
                weight,
                card: (before == 0).then(|| card.clone()),
            })
        };
        let validators: Vec<_> = old.validators.iter().chain(joining).filter_map(change).collect();
        self.actual[ledger] = new;
        if validators.is_empty() {
            return Ok(());
        }
        let (key, name) = (format!("churn-{}-{number}", self.run), LEDGERS[ledger]);
        let op = Operation::SetValidators(SetValidators { key, ledger: name.into(), validators, ..Default::default() });
        self.session.run_unmeasured(
            &Route::Operator(name.into()),
            "churn",
            [op.into()].into_iter(),
            1,
            &ProgressBar::hidden(),
        )
    }
}
