//! `chimera validators`: changes a ledger's validators, their keys, and its policy on overlap.

mod draft;
mod repeats;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use chimera_localnet::Localnet;
use chimera_ops::{SetHistory, SetValidators, ValidatorChange};
use chimera_types::{Card, Checkpoint, Secret};
use serde_json::Value;

use self::draft::{Draft, member};
use super::output::{print_json, printable};
use super::target::{Operator, Target};
use crate::margins::parse_percent;
use crate::setup::keygen::PublicCard;
use crate::tables::plain_name;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Changes weights, where 0 removes, and shows the margins that result
    Set(Args),
    /// Gives a validator's name and weight to its new key, which must be running already
    Rotate {
        /// The new key's card
        #[arg(long, value_name = "FILE")]
        card: PathBuf,
        #[command(flatten)]
        how: How,
    },
    /// Prints the handovers and additions since the genesis, which `chimera verify --sets` takes
    History(Target),
    /// Prints recent validator sets, from which new processes and commands can start. Ask a node that you trust
    Checkpoint(Target),
}

#[derive(clap::Args)]
pub struct Args {
    /// On a localnet a new name gets keys, an empty disk and a process. Elsewhere it needs --card
    #[arg(value_name = "NAME=WEIGHT", value_parser = parse_weight)]
    #[arg(required_unless_present_any = ["min_margin", "require_overlap"])]
    weights: Vec<(String, u32)>,
    /// The card of a validator that is new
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
    #[command(flatten)]
    how: How,
}

#[derive(clap::Args)]
pub struct How {
    /// Only shows the margins, and whether the change would be refused
    #[arg(long)]
    dry_run: bool,
    /// Makes the change even if the new set seems to have no running quorum. If it has none, the ledger ends
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    by: Operator,
}

pub fn parse_weight(text: &str) -> Result<(String, u32)> {
    let (name, weight) = text.rsplit_once('=').context("write NAME=WEIGHT")?;
    Ok((name.into(), weight.parse().context("a weight is a whole number")?))
}

pub async fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Set(args) => {
            let mut draft = Draft::begin(&args.how.by).await?;
            let (validators, newcomers) = args.changes(&draft).await?;
            let Args { min_margin, require_overlap, .. } = args;
            let change =
                SetValidators { validators, min_margin, require_overlap, force: args.how.force, ..draft.change() };
            args.how.await_members(&mut draft, &change, &newcomers).await?;
            let preview = draft.preview(&change, args.how.by.target.json)?;
            if args.how.dry_run || newcomers.is_empty() {
                return args.how.finish(&draft, change, &newcomers, preview).await;
            }
            if let Some(objection) = args.how.objection(&draft, &change, &newcomers)? {
                return draft.refuse(&objection, None, preview, args.how.by.target.json);
            }
            args.how.finish(&draft, args.start_newcomers(change, &newcomers)?, &[], preview).await
        }
        Command::Rotate { card, how } => {
            let (card, mut draft) = (PublicCard::read_validator(&card)?, Draft::begin(&how.by).await?);
            let weight = member(draft.set(), &card.name).with_context(|| draft.no_member(&card.name))?.weight;
            let validators = vec![ValidatorChange { name: card.name.clone(), weight, card: Some(card) }];
            // Another change may come first, and this one mustn't undo it.
            let change = SetValidators { validators, same_weights: true, force: how.force, ..draft.change() };
            how.await_members(&mut draft, &change, &[]).await?;
            let preview = draft.preview(&change, how.by.target.json)?;
            how.finish(&draft, change, &[], preview).await
        }
        Command::History(target) => {
            let (connection, mut history) = (target.connect().await?, SetHistory::default());
            let mut sources = BTreeSet::new();
            for partition in connection.status_with(|_| true).await?.partitions {
                match connection.network.combination_named(&partition.name) {
                    Some(id) => sources.extend(connection.client.verifier().sources(id)),
                    None => {
                        eprintln!("warning: {} is left out; install its ledgers' charters", printable(&partition.name))
                    }
                }
            }
            for id in sources {
                let handovers = history.partitions.entry(connection.network.partition_name(id).into()).or_default();
                connection.client.read_history(id, |handover| handovers.push(handover)).await?;
            }
            if !connection.network.additions().is_empty() {
                history.directory = Some(connection.client.get("/v1/directory").await?);
            }
            print_json(&history)?;
            Ok(ExitCode::SUCCESS)
        }
        Command::Checkpoint(target) => {
            let connection = target.connect().await?;
            let checkpoint: Checkpoint = connection.client.get("/v1/checkpoint").await?;
            let names = connection.network.ledgers().iter().map(|ledger| &ledger.name);
            for name in names.filter(|name| !checkpoint.directory.ledgers.contains_key(*name)) {
                eprintln!(
                    "warning: the checkpoint doesn't say what {name} has approved, so its retired keys still count for additions"
                );
            }
            print_json(&checkpoint)?;
            Ok(ExitCode::SUCCESS)
        }
    }
}

impl How {
    /// A localnet makes no validator for a change that would be refused.
    fn checks_here(&self, draft: &Draft, change: &SetValidators, unmade: &[String]) -> bool {
        !self.force && (self.dry_run || !unmade.is_empty() || !draft.is_left_to_gateway(change))
    }

    async fn await_members(&self, draft: &mut Draft, change: &SetValidators, unmade: &[String]) -> Result<()> {
        if self.checks_here(draft, change, unmade) { draft.await_members(change).await } else { Ok(()) }
    }

    fn objection(&self, draft: &Draft, change: &SetValidators, unmade: &[String]) -> Result<Option<String>> {
        if self.checks_here(draft, change, unmade) { draft.objection(change, unmade) } else { Ok(None) }
    }

    async fn finish(&self, draft: &Draft, change: SetValidators, unmade: &[String], report: Value) -> Result<ExitCode> {
        match self.objection(draft, &change, unmade)? {
            Some(objection) => draft.refuse(&objection, None, report, self.by.target.json),
            None => draft.commit(change, report, self).await,
        }
    }
}

impl Args {
    /// Also returns the names that a localnet has yet to make, whose cards are stand-ins until then.
    async fn changes(&self, draft: &Draft) -> Result<(Vec<ValidatorChange>, Vec<String>)> {
        let given = self.cards.iter().map(|path| PublicCard::read_validator(path)).collect::<Result<Vec<_>>>()?;
        if let Some(card) = given.iter().find(|card| !self.weights.iter().any(|(name, w)| *name == card.name && *w > 0))
        {
            bail!("a card of {} is given, but no weight; `chimera validators rotate` keeps the weight", card.name);
        }
        let (mut changes, mut newcomers) = (Vec::<ValidatorChange>::new(), Vec::new());
        for (name, weight) in self.weights.iter().cloned() {
            ensure!(changes.iter().all(|change| change.name != name), "{name} is named twice");
            let is_member = member(draft.set(), &name).is_some();
            ensure!(is_member || weight > 0 || draft.may_have_removed(&name).await?, draft.no_member(&name));
            let known: Vec<_> = draft.sets.iter().filter_map(|set| Some(&member(set, &name)?.card)).collect();
            let card = match given.iter().find(|card| card.name == name) {
                Some(card) => Some(card.clone()),
                None if is_member || weight == 0 => None,
                None if !known.is_empty() => {
                    ensure!(known.iter().all(|card| *card == known[0]), "{name} has several cards: choose with --card");
                    Some(known[0].clone())
                }
                None => {
                    ensure!(self.how.by.target.dir.is_some(), "{name} is new: give its card with --card");
                    newcomers.push(plain_name(&name)?);
                    let secret = Secret::from_seed(chimera_node::random()?);
                    Some(Card::new(name.clone(), String::new(), String::new(), &secret))
                }
            };
            changes.push(ValidatorChange { name, weight, card });
        }
        Ok((changes, newcomers))
    }

    fn start_newcomers(&self, mut change: SetValidators, newcomers: &[String]) -> Result<SetValidators> {
        for newcomer in change.validators.iter_mut().filter(|change| newcomers.contains(&change.name)) {
            let dir = self.how.by.target.dir.as_deref().context("only a localnet makes validators")?;
            newcomer.card = Some(Localnet::open(dir)?.add_validator(&newcomer.name, self.region.as_deref())?);
        }
        Ok(change)
    }
}
