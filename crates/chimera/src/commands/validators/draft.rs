//! A change of one ledger's validator set: what it would lead to, and carrying it out.

use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use chimera_gateway::status::{Absence, Status};
use chimera_gateway::succession::{self, Prospects, SILENCE_WAIT_MAX};
use chimera_localnet::Manifest;
use chimera_ops::limits::CARDS_MAX;
use chimera_ops::{Operation, Outcome, SetValidators, ValidatorChange};
use chimera_types::{Validator, ValidatorSet};
use serde_json::{Value, json};

use super::{How, repeats};
use crate::commands::output::{EXIT_REFUSED, is_other_body, print_json, printable, show};
use crate::commands::target::{Connection, Operator, Target, part_key};
use crate::margins::{self, Pair};

const HANDOVER_WAIT_MAX: Duration = Duration::from_secs(15);
const NEWCOMER_WAIT_MAX: Duration = Duration::from_secs(5);
const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Draft {
    connection: Connection,
    ledger: String,
    key: String,
    /// The user has chosen the key, so an earlier run may have made the change.
    may_repeat: bool,
    status: Status,
    /// The members whom an earlier status of this run showed able to vote.
    able: Prospects,
    /// Each ledger's newest set, in the order of their ids. That of a ledger which the gateway doesn't see is empty.
    pub sets: Vec<Arc<ValidatorSet>>,
    own: usize,
}

pub fn member<'a>(set: &'a ValidatorSet, name: &str) -> Option<&'a Validator> {
    set.validators.iter().find(|validator| validator.card.name == name)
}

impl Draft {
    pub async fn begin(by: &Operator) -> Result<Draft> {
        let (connection, ledger, key) = by.connect().await?;
        let (status, mut sets) = (connection.status().await?, Vec::new());
        for first in connection.network.ledgers().iter().map(|ledger| &*ledger.set) {
            sets.push(match connection.sets_with(first.id.ledger, &status).await? {
                Some(known) => known.latest(first.id.ledger).clone(),
                None => Arc::new(ValidatorSet { validators: Vec::new(), ..*first }),
            });
        }
        let id = connection.ledger(&ledger)?.0;
        let own = sets.partition_point(|set| set.id.ledger < id);
        ensure!(!sets[own].validators.is_empty(), "the gateway doesn't follow {ledger}");
        let status = connection.fuller_status(id, &status).await.unwrap_or(status);
        Ok(Draft { connection, ledger, key, may_repeat: by.has_key(), status, able: Prospects::new(), sets, own })
    }

    pub fn set(&self) -> &ValidatorSet {
        &self.sets[self.own]
    }

    pub fn no_member(&self, name: &str) -> String {
        format!("{} is not a validator of {}", printable(name), self.ledger)
    }

    /// Whether an earlier run with this key may have removed a validator that the ledger no longer has.
    pub async fn may_have_removed(&self, name: &str) -> Result<bool> {
        let past = || repeats::cards_through_time(&self.connection, self.set().id.ledger, vec![name]);
        Ok(self.may_repeat && past().await?.iter().flatten().any(Option::is_some))
    }

    /// An operation that changes nothing yet.
    pub fn change(&self) -> SetValidators {
        SetValidators { key: self.key.clone(), ledger: self.ledger.clone(), ..SetValidators::default() }
    }

    /// Whether the gateway's own check is all that the change needs. Unlike this machine, it surely reaches the validators.
    pub fn is_left_to_gateway(&self, change: &SetValidators) -> bool {
        steps(change.clone()).len() == 1
    }

    /// One roll call may miss members who are busy, or who are still taking up the last handover of any ledger. So while
    /// the change needs members that seem absent, this calls the roll again for a while.
    pub async fn await_members(&mut self, change: &SetValidators) -> Result<()> {
        let (next, start) = (apply(self.set(), change)?, Instant::now());
        while !change.validators.is_empty() && (self.unseen_partition().is_some() || self.misses_members(&next)) {
            let mut seen =
                self.status.ledgers.iter().filter(|seen| seen.name == self.ledger).flat_map(|l| &l.validators);
            let catches_up = seen.any(|validator| validator.absence == Some(Absence::CatchingUp));
            if start.elapsed() >= if catches_up { HANDOVER_WAIT_MAX } else { SILENCE_WAIT_MAX } {
                break;
            }
            self.able.extend(self.members().into_iter().filter(|(_, why)| why.is_none()));
            tokio::time::sleep(HANDOVER_POLL_INTERVAL).await;
            self.status = self.fresh_status().await?;
        }
        Ok(())
    }

    fn misses_members(&self, next: &ValidatorSet) -> bool {
        let mut prospects: Prospects = next.validators.iter().map(|v| (v.card.identity, None)).collect();
        prospects.extend(self.members());
        succession::shortfall(next, &prospects).is_some()
    }

    async fn fresh_status(&self) -> Result<Status> {
        let status = self.connection.status().await?;
        Ok(self.connection.fuller_status(self.set().id.ledger, &status).await.unwrap_or(status))
    }

    fn unseen_partition(&self) -> Option<String> {
        self.status.unseen_partitions(&self.connection.network, self.set().id.ledger).into_iter().next()
    }

    /// Shows people the margins and warnings now, and returns them for the JSON at the end.
    pub fn preview(&self, change: &SetValidators, json: bool) -> Result<Value> {
        let mut sets = self.sets.clone();
        sets[self.own] = Arc::new(apply(self.set(), change)?);
        let [before, after] = [&self.sets, &sets].map(|sets| margins::pairs(&self.connection.network, sets));
        let disconnections = before.iter().zip(&after).filter_map(|(old, new)| disconnection(old, new));
        let warnings: Vec<String> = disconnections.chain(self.standstill(&sets[self.own])).collect();
        let margins: Vec<Pair> = after.into_iter().filter(|pair| pair.ledgers.contains(&self.ledger)).collect();
        if !json {
            println!("Margins after the change:");
            margins.iter().for_each(|pair| println!("  {pair}"));
            warnings.iter().for_each(|warning| println!("Warning: {warning}"));
        }
        Ok(json!({ "ledger": self.ledger, "margins": margins, "warnings": warnings }))
    }

    fn members(&self) -> Prospects {
        let seen = self.status.ledgers.iter().filter(|seen| seen.name == self.ledger);
        seen.flat_map(succession::of_members).chain(self.able.clone()).collect()
    }

    /// A key that isn't in the ledger yet has to catch up before it votes.
    fn standstill(&self, next: &ValidatorSet) -> Option<String> {
        let members = self.members();
        let absent = next.validators.iter().filter(|validator| members.get(&validator.card.identity) != Some(&None));
        let names: Vec<_> = absent.map(|validator| printable(&validator.card.name)).collect();
        let text =
            format!("{} will decide nothing until enough of these have caught up: {}", self.ledger, names.join(", "));
        succession::shortfall(next, &members).map(|_| text)
    }

    /// Why the change, or one of its steps, could end the ledger. Those named in `unmade` are taken to be running.
    pub fn objection(&self, change: &SetValidators, unmade: &[String]) -> Result<Option<String>> {
        if let Some(unseen) = self.unseen_partition().filter(|_| !change.validators.is_empty()) {
            return Ok(Some(self.refusal(&succession::unseen(&unseen))));
        }
        let (network, mut set, mut prospects) = (&self.connection.network, self.set().clone(), self.members());
        let cards = change.validators.iter().filter_map(|change| change.card.as_ref());
        prospects.extend(cards.filter(|card| unmade.contains(&card.name)).map(|card| (card.identity, None)));
        let rules = self.status.ledgers.iter().find(|seen| seen.name == self.ledger).map_or(0, |seen| seen.rules);
        for step in steps(change.clone()) {
            let next = apply(&set, &step)?;
            if let Some(objection) =
                succession::objection(network, (&set, &next), (rules, None), &mut prospects, NEWCOMER_WAIT_MAX)?
            {
                return Ok(Some(self.refusal(&objection)));
            }
            set = next;
        }
        Ok(None)
    }

    fn refusal(&self, objection: &str) -> String {
        succession::refusal(&self.connection.network, self.set().id.ledger, objection)
    }

    /// Says why the change is not made, or not made further than the set of `epoch`.
    pub fn refuse(&self, refusal: &str, epoch: Option<u32>, mut report: Value, json: bool) -> Result<ExitCode> {
        let (text, done) =
            (printable(refusal), epoch.map(|epoch| format!("only its first steps were made, up to set {epoch}")));
        let done = done.unwrap_or_else(|| "nothing was changed".into());
        epoch.into_iter().for_each(|epoch| report["epoch"] = epoch.into());
        report["refused"] = text.clone().into();
        let hint = if succession::yields_to_force(refusal) { " `--force` changes it all the same." } else { "" };
        match json {
            true => print_json(&report)?,
            false => println!("Refused, and {done}: {text}.{hint}"),
        }
        Ok(EXIT_REFUSED.into())
    }

    pub async fn commit(
        &self,
        change: SetValidators,
        mut report: Value,
        How { dry_run, by, .. }: &How,
    ) -> Result<ExitCode> {
        report["dry_run"] = (*dry_run).into();
        if !dry_run {
            let (mut epoch, mut outcome) = self.send(change.clone()).await?;
            if self.may_repeat && is_other_body(&outcome) {
                for earlier in repeats::earlier_forms(&self.connection, self.set().id.ledger, &change).await? {
                    (epoch, outcome) = self.send(earlier).await?;
                    if !is_other_body(&outcome) {
                        break;
                    }
                }
            }
            // The gateway checks too, against the set that the change would really be made in.
            if let Some(refusal) = outcome.error.as_ref().and_then(|error| error.message.strip_prefix("validators: ")) {
                return self.refuse(refusal, epoch, report, by.target.json);
            }
            if outcome.status != chimera_ops::Status::Committed {
                return show(&outcome, by.target.json);
            }
            let epoch = epoch.unwrap_or(0);
            let adopted = self.await_handovers(&by.target, epoch).await;
            (report["epoch"], report["handed_over"]) = (epoch.into(), adopted.into());
        }
        match (by.target.json, report["handed_over"].as_bool()) {
            (true, _) => print_json(&report)?,
            (_, None) => println!("Nothing was changed."),
            (_, Some(true)) => {
                println!("Every partition of {} now has validator set {}.", self.ledger, report["epoch"])
            }
            (_, Some(false)) => println!("Committed. Keep old validators up until `chimera status` shows no handover."),
        }
        Ok(ExitCode::SUCCESS)
    }

    /// Sends the change's steps while they commit. Returns the last set that they have made, and the last outcome.
    async fn send(&self, change: SetValidators) -> Result<(Option<u32>, Outcome)> {
        let (mut epoch, mut outcome) = (None, Outcome::default());
        for step in steps(change) {
            outcome = self.connection.send(Operation::SetValidators(step)).await?;
            if outcome.status != chimera_ops::Status::Committed {
                break;
            }
            epoch = outcome.epoch;
        }
        Ok((epoch, outcome))
    }

    /// Whether every partition of the ledger adopted the set in time, and a localnet's manifest shows it.
    async fn await_handovers(&self, target: &Target, epoch: u32) -> bool {
        let published = || {
            let manifest = target.dir.as_deref().and_then(|dir| Manifest::read(dir).ok());
            manifest.is_none_or(|manifest| manifest.epochs.get(&self.ledger) >= Some(&epoch))
        };
        let deadline = Instant::now() + HANDOVER_WAIT_MAX;
        while Instant::now() < deadline {
            if let Ok(status) = self.fresh_status().await {
                let mut sides = status.partitions.iter().flat_map(|partition| &partition.sides);
                let sees_all = status.sees_all_of(&self.connection.network, self.set().id.ledger);
                if sees_all && sides.all(|side| side.ledger != self.ledger || side.epoch >= epoch) && published() {
                    return true;
                }
            }
            tokio::time::sleep(HANDOVER_POLL_INTERVAL).await;
        }
        false
    }
}

/// The set that the ledger will make of a change.
fn apply(set: &ValidatorSet, change: &SetValidators) -> Result<ValidatorSet> {
    let mut next = set.clone();
    for ValidatorChange { name, weight, card } in &change.validators {
        let old = next.validators.extract_if(.., |validator| validator.card.name == *name).next();
        let card = card.clone().or(old.map(|old| old.card)).filter(|_| *weight > 0);
        next.validators.extend(card.map(|card| Validator { card, weight: *weight }));
    }
    next.min_margin = change.min_margin.unwrap_or(set.min_margin);
    next.require_overlap = change.require_overlap.unwrap_or(set.require_overlap);
    next.check_shape().map_err(|problem| anyhow!("{}: {problem}", change.ledger))?;
    Ok(next)
}

fn disconnection(old: &Pair, new: &Pair) -> Option<String> {
    let [a, b] = &new.ledgers;
    if new.bundles_refused && !old.bundles_refused {
        return Some(format!("this leaves {a} and {b} disconnected, and their bundles will be refused"));
    }
    let consequence = "if one goes dark, their bundles in flight stay pending until it returns";
    (old.connected && !new.connected).then(|| format!("this disconnects {a} and {b}: {consequence}"))
}

/// An operation carries only so many cards, so a larger change first lets newcomers in, a group at a time.
fn steps(mut last: SetValidators) -> Vec<SetValidators> {
    let carded: Vec<_> = last.validators.extract_if(.., |change| change.card.is_some()).collect();
    let mut groups: Vec<_> = carded.chunks(CARDS_MAX).map(<[_]>::to_vec).collect();
    last.validators.extend(groups.pop().unwrap_or_default());
    let step = |(validators, number)| {
        let (key, ledger) = (part_key(&last.key, '/', number), last.ledger.clone());
        SetValidators { key, ledger, validators, force: last.force, ..SetValidators::default() }
    };
    let earlier: Vec<_> = groups.into_iter().zip(0..).map(step).collect();
    earlier.into_iter().chain([last]).collect()
}
