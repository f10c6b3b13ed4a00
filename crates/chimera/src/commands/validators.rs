//! `chimera validators set`: changes a ledger's validators and its policy on overlap.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use chimera_localnet::Localnet;
use chimera_ops::limits::CARDS_MAX;
use chimera_ops::{Operation, SetValidators, Status, ValidatorChange};
use chimera_types::{Card, Secret, Validator, ValidatorSet};
use serde_json::json;

use super::output::{print_json, show};
use super::target::{Connection, Key, Target};
use crate::margins::{self, Pair, parse_percent};
use crate::setup::keygen::PublicCard;
use crate::tables::plain_name;

const HANDOVER_WAIT_MAX: Duration = Duration::from_secs(15);
const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Changes weights, where 0 removes, and shows the margins that result
    Set(Args),
}

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    ledger: String,
    /// On a localnet a new name gets keys, an empty disk and a process. Elsewhere it needs --card
    #[arg(value_name = "NAME=WEIGHT", value_parser = parse_weight)]
    #[arg(required_unless_present_any = ["min_margin", "require_overlap"])]
    weights: Vec<(String, u32)>,
    /// The card of a validator that is new, or that has a new key or address
    #[arg(long = "card", value_name = "FILE")]
    cards: Vec<PathBuf>,
    /// On a localnet, where new validators run [default: the region with the fewest]
    #[arg(long, requires = "dir")]
    region: Option<String>,
    /// The margin below which this ledger isn't connected to another
    #[arg(long, value_name = "PERCENT", value_parser = parse_percent)]
    min_margin: Option<u32>,
    /// Whether to refuse bundles with a ledger that this one isn't connected to
    #[arg(long, value_name = "true|false", num_args = 0..=1, default_missing_value = "true")]
    require_overlap: Option<bool>,
    /// Only shows the margins
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    target: Target,
}

fn parse_weight(text: &str) -> Result<(String, u32)> {
    let (name, weight) = text.rsplit_once('=').context("write NAME=WEIGHT")?;
    Ok((name.into(), weight.parse().context("a weight is a whole number")?))
}

pub async fn run(Command::Set(args): Command) -> Result<ExitCode> {
    let connection = args.target.connect()?;
    let (id, ledger) = connection.ledger(&args.ledger)?;
    let before = latest_sets(&connection).await?;
    ensure!(!before[usize::from(id)].validators.is_empty(), "the gateway doesn't follow {ledger}");
    let (mut changes, newcomers) = args.changes(&before, id.into())?;
    let mut after = before.clone();
    after[usize::from(id)] = Arc::new(args.apply(&before[usize::from(id)], &changes)?);

    let concerned = |pair: &Pair| pair.ledgers.contains(&ledger);
    let [before, after] = [before, after].map(|sets| margins::pairs(&connection.network, &sets));
    let warnings: Vec<String> = before.iter().zip(&after).filter_map(|(old, new)| warning(old, new)).collect();
    let margins: Vec<Pair> = after.into_iter().filter(concerned).collect();
    if !args.target.json {
        println!("Margins after the change:");
        margins.iter().for_each(|pair| println!("  {pair}"));
        warnings.iter().for_each(|warning| println!("Warning: {warning}"));
    }
    let mut report = json!({ "ledger": ledger, "margins": margins, "warnings": warnings, "dry_run": args.dry_run });
    if !args.dry_run {
        for change in changes.iter_mut().filter(|change| newcomers.contains(&change.name)) {
            let localnet = Localnet::open(args.target.dir.as_deref().context("only a localnet makes validators")?)?;
            change.card = Some(localnet.add_validator(&change.name, args.region.as_deref())?);
        }
        let mut epoch = 0;
        for step in args.steps(&ledger, changes)? {
            let outcome = connection.send(Operation::SetValidators(step)).await?;
            if outcome.status != Status::Committed {
                return show(&outcome, args.target.json);
            }
            epoch = outcome.epoch.unwrap_or(0);
        }
        let adopted = args.await_handovers(&connection, &ledger, epoch).await;
        (report["epoch"], report["handed_over"]) = (epoch.into(), adopted.into());
    }
    match (args.target.json, report["handed_over"].as_bool()) {
        (true, _) => print_json(&report)?,
        (_, None) => println!("Nothing was changed."),
        (_, Some(true)) => println!("Every partition of {ledger} now has validator set {}.", report["epoch"]),
        (_, Some(false)) => println!("Committed. Keep old validators up until `chimera status` shows no handover."),
    }
    Ok(ExitCode::SUCCESS)
}

/// Each ledger's newest set, in the order of their ids. That of a ledger which the gateway doesn't see is empty.
async fn latest_sets(connection: &Connection) -> Result<Vec<Arc<ValidatorSet>>> {
    let (status, mut latest) = (connection.status().await?, Vec::new());
    for first in connection.network.genesis().ledgers.iter().map(|ledger| &*ledger.set) {
        latest.push(match connection.sets_with(first.id.ledger, &status).await? {
            Some(sets) => sets.latest(first.id.ledger).clone(),
            None => Arc::new(ValidatorSet { validators: Vec::new(), ..*first }),
        });
    }
    Ok(latest)
}

fn warning(old: &Pair, new: &Pair) -> Option<String> {
    let [a, b] = &new.ledgers;
    if new.bundles_refused && !old.bundles_refused {
        return Some(format!("this leaves {a} and {b} disconnected, and their bundles will be refused"));
    }
    let consequence = "if one goes dark, their bundles in flight stay pending until it returns";
    (old.connected && !new.connected).then(|| format!("this disconnects {a} and {b}: {consequence}"))
}

impl Args {
    /// Also returns the names that a localnet has yet to make, whose cards are stand-ins until then.
    fn changes(&self, sets: &[Arc<ValidatorSet>], own: usize) -> Result<(Vec<ValidatorChange>, Vec<String>)> {
        let given = self.cards.iter().map(|path| PublicCard::read_validator(path)).collect::<Result<Vec<_>>>()?;
        if let Some(card) = given.iter().find(|card| !self.weights.iter().any(|(name, w)| *name == card.name && *w > 0))
        {
            bail!("a card of {} is given, but no weight", card.name);
        }
        let (mut changes, mut newcomers) = (Vec::<ValidatorChange>::new(), Vec::new());
        for (name, weight) in self.weights.iter().cloned() {
            ensure!(changes.iter().all(|change| change.name != name), "{name} is named twice");
            let card_in =
                |set: &Arc<ValidatorSet>| set.validators.iter().find(|v| v.card.name == name).map(|v| v.card.clone());
            let (member, known) = (card_in(&sets[own]).is_some(), sets.iter().find_map(card_in));
            ensure!(member || weight > 0, "{name} is not a validator of {}", self.ledger);
            let card = match given.iter().find(|card| card.name == name) {
                Some(card) => Some(card.clone()),
                None if member => None,
                None if known.is_some() => known,
                None => {
                    ensure!(self.target.dir.is_some(), "{name} is new: give its card with --card");
                    newcomers.push(plain_name(&name)?);
                    Some(Card::new(
                        name.clone(),
                        String::new(),
                        String::new(),
                        &Secret::from_seed(chimera_node::random()?),
                    ))
                }
            };
            changes.push(ValidatorChange { name, weight, card });
        }
        Ok((changes, newcomers))
    }

    /// The set that the ledger will make of these changes.
    fn apply(&self, set: &ValidatorSet, changes: &[ValidatorChange]) -> Result<ValidatorSet> {
        let mut next = set.clone();
        for ValidatorChange { name, weight, card } in changes {
            let old = next.validators.extract_if(.., |validator| validator.card.name == *name).next();
            let card = card.clone().or(old.map(|old| old.card)).filter(|_| *weight > 0);
            next.validators.extend(card.map(|card| Validator { card, weight: *weight }));
        }
        next.min_margin = self.min_margin.unwrap_or(set.min_margin);
        next.require_overlap = self.require_overlap.unwrap_or(set.require_overlap);
        next.check_shape().map_err(|problem| anyhow!("{}: {problem}", self.ledger))?;
        Ok(next)
    }

    /// An operation carries only so many cards, so a larger change first lets newcomers in, a group at a time.
    fn steps(&self, ledger: &str, changes: Vec<ValidatorChange>) -> Result<Vec<SetValidators>> {
        let key = self.key.or_random()?;
        let (carded, mut last): (Vec<_>, Vec<_>) = changes.into_iter().partition(|change| change.card.is_some());
        let mut groups: Vec<_> = carded.chunks(CARDS_MAX).map(<[_]>::to_vec).collect();
        last.extend(groups.pop().unwrap_or_default());
        let step = |key, validators| SetValidators { key, ledger: ledger.into(), validators, ..Default::default() };
        let mut steps: Vec<_> =
            groups.into_iter().zip(0..).map(|(group, n)| step(format!("{key}/{n}"), group)).collect();
        steps.push(SetValidators {
            min_margin: self.min_margin,
            require_overlap: self.require_overlap,
            ..step(key, last)
        });
        Ok(steps)
    }

    /// Whether every partition of the ledger adopted the set in time, and a localnet's manifest shows it.
    async fn await_handovers(&self, connection: &Connection, ledger: &str, epoch: u32) -> bool {
        let published = || {
            let manifest = self.target.dir.as_deref().and_then(|dir| chimera_localnet::Manifest::read(dir).ok());
            manifest.is_none_or(|manifest| manifest.epochs.get(ledger) >= Some(&epoch))
        };
        let deadline = Instant::now() + HANDOVER_WAIT_MAX;
        while Instant::now() < deadline {
            if let Ok(status) = connection.status().await {
                let mut sides = status.partitions.iter().flat_map(|partition| &partition.sides);
                if sides.all(|side| side.ledger != ledger || side.epoch >= epoch) && published() {
                    return true;
                }
            }
            tokio::time::sleep(HANDOVER_POLL_INTERVAL).await;
        }
        false
    }
}
