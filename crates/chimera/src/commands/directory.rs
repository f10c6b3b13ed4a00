//! `chimera ledger add`, `partition add` and `directory`: proposing an addition to the network, approving and installing it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use chimera_gateway::status::{Status, TroubleKind};
use chimera_localnet::{Localnet, Request};
use chimera_ops::{Approve, Approved, Directory, Operation, Outcome, Proposal, Reason};
use chimera_types::{
    Addition, Card, Ledger, LedgerId, MIN_MARGIN_DEFAULT, Network, PartitionId, SetId, Validator, ValidatorSet,
};
use serde_json::json;

use super::output::{print_json, printable, show};
use super::target::{Connection, Operator, Target, random_key};
use super::validators::parse_weight;
use crate::files::{self, PUBLIC};
use crate::localnet::Layout;
use crate::margins::{self, parse_percent};
use crate::setup::keygen::PublicCard;
use crate::setup::{directory, genesis};
use crate::tables::{ledger_named, plain_name};

const START_WAIT_MAX: Duration = Duration::from_secs(60);
const START_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum LedgerCommand {
    /// Adds a ledger to a localnet. Elsewhere, writes the proposal for every ledger to approve
    Add(NewLedger),
}

#[derive(clap::Subcommand)]
pub enum PartitionCommand {
    /// Adds a partition to a localnet. Elsewhere, writes the proposal for every ledger to approve
    Add {
        /// Its ledgers, as in ferry+hotel
        name: String,
        #[command(flatten)]
        how: How,
    },
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Shows a proposal, approves it for one ledger, and adds the certificate to the file
    Approve {
        #[arg(value_name = "PROPOSAL.json")]
        file: PathBuf,
        /// Only shows it
        #[arg(long)]
        dry_run: bool,
        /// Gives up this ledger's approval of another proposal, which not every ledger has approved
        #[arg(long)]
        replace: bool,
        #[command(flatten)]
        by: Operator,
    },
    /// Verifies additions and writes them to directory.json beside the genesis, where running processes find them
    Install {
        /// Copies of a proposal that have every approval between them, or a directory [default: the gateway's]
        #[arg(value_name = "FILE")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(clap::Args)]
pub struct NewLedger {
    name: String,
    /// On a localnet a new name gets keys, an empty disk and a process
    #[arg(value_name = "VALIDATOR=WEIGHT", value_parser = parse_weight, required = true)]
    weights: Vec<(String, u32)>,
    /// A card, or a folder of them: the operator's, new validators', and those of the accounts to admit
    #[arg(long, value_name = "PATH")]
    cards: Vec<PathBuf>,
    /// On a localnet, where new validators run [default: the region with the fewest]
    #[arg(long, requires = "dir")]
    region: Option<String>,
    /// The margin below which this ledger isn't connected to another [default: 10]
    #[arg(long, value_name = "PERCENT", value_parser = parse_percent)]
    min_margin: Option<u32>,
    /// Refuses bundles with a ledger that this one isn't connected to
    #[arg(long)]
    require_overlap: bool,
    #[command(flatten)]
    how: How,
}

#[derive(clap::Args)]
pub struct How {
    /// Where the proposal goes [default: NAME.proposal.json]
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    out: Option<PathBuf>,
    /// The output of `chimera validators history` for a ledger that the gateway doesn't follow
    #[arg(long, value_name = "FILE")]
    sets: Vec<PathBuf>,
    #[command(flatten)]
    target: Target,
}

/// A proposal in the making.
struct Draft<'a> {
    how: &'a How,
    connection: Connection,
    /// Each ledger's present validators.
    sets: Vec<Arc<ValidatorSet>>,
    /// A localnet's additions take turns.
    _turn: Option<std::fs::File>,
}

pub async fn ledger(LedgerCommand::Add(new): LedgerCommand) -> Result<ExitCode> {
    let draft = Draft::begin(&new.how).await?;
    let newcomer = new.ledger(&draft)?;
    draft.finish(Vec::new(), Some(newcomer)).await
}

pub async fn partition(PartitionCommand::Add { name, how }: PartitionCommand) -> Result<ExitCode> {
    let draft = Draft::begin(&how).await?;
    let ledgers = name.split('+').map(|name| ledger_named(&draft.connection.network, name));
    let ledgers = ledgers.collect::<Result<_>>()?;
    draft.finish(ledgers, None).await
}

pub async fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Approve { file, dry_run, replace, by } => {
            let (connection, ledger, key) = by.connect().await?;
            let (mut proposal, json): (Proposal, _) = (files::read_json(&file)?, by.target.json);
            let network = network_before(&connection.network, &proposal.addition);
            let (grown, _) = proposal.check(&network).map_err(|problem| anyhow!("{}: {problem}", file.display()))?;
            ensure_keys_are_live(&connection, &proposal.addition).await?;
            if !json {
                describe(&grown);
            }
            if !dry_run {
                let refused = match replace && has_moved_on(&connection, &proposal.addition, &ledger).await? {
                    true => resume(&connection, &proposal.addition, &ledger, key).await?,
                    false => approve(&connection, &mut proposal, &ledger, key, replace).await?,
                };
                if let Some(outcome) = refused {
                    return refusal(&outcome, json);
                }
                files::replace(&file, &files::json_text(&proposal)?, PUBLIC)?;
            }
            report(&network, &proposal, &file, json)
        }
        Command::Install { files, target } => {
            let offered = match files.is_empty() {
                true => target.connect().await?.client.get::<Directory>("/v1/directory").await?,
                false => directory::gather(&files)?,
            };
            let genesis = target.genesis()?;
            let network = directory::install(&genesis, offered, target.checkpoint.as_deref())?;
            let names: Vec<_> =
                network.additions().iter().map(|added| network.partition_name(added.partition)).collect();
            let path = chimera_node::directory_path(&genesis);
            match target.json {
                true => print_json(&json!({ "directory": path, "additions": names }))?,
                false if names.is_empty() => println!("Nothing has been added to the network."),
                false => println!("{} adds {} to the genesis.", path.display(), names.join(", ")),
            }
            Ok(ExitCode::SUCCESS)
        }
    }
}

impl NewLedger {
    fn ledger(&self, draft: &Draft) -> Result<Ledger> {
        let (name, network) = (self.name.to_lowercase(), &draft.connection.network);
        let id = LedgerId::try_from(network.ledgers().len())?;
        Ledger::check_name(&name).map_err(anyhow::Error::msg)?;
        ensure!(network.ledger_named(&name).is_none(), "the network has a ledger {name} already");
        for (nth, (validator, weight)) in self.weights.iter().enumerate() {
            ensure!(*weight > 0, "{} has no weight", plain_name(validator)?);
            ensure!(self.weights[..nth].iter().all(|(other, _)| other != validator), "{validator} is named twice");
        }
        let mut cards = genesis::read_cards(&self.cards)?;
        if let Some(dir) = &self.how.target.dir {
            cards.extend(Layout(dir.clone()).cards_for_ledger(&name)?);
        }
        let Some(&PublicCard::Operator { identity: operator, .. }) = cards.get(&format!("{name}.operator")) else {
            bail!("--cards has no card for the operator of {name}; it makes one with `chimera keygen operator {name}`");
        };
        let validator = |(name, weight): &(String, u32)| {
            let card = match cards.get(name) {
                Some(PublicCard::Validator(card)) => Card::clone(card),
                _ => self.card_of(name, draft)?,
            };
            Ok(Validator { card, weight: *weight })
        };
        let set = ValidatorSet {
            id: SetId { ledger: id, epoch: 0 },
            validators: self.weights.iter().map(validator).collect::<Result<_>>()?,
            min_margin: self.min_margin.unwrap_or(MIN_MARGIN_DEFAULT),
            require_overlap: self.require_overlap,
        };
        Ok(Ledger { name, operator, accounts: genesis::accounts(&cards), set: set.into() })
    }

    /// That of another ledger's validator, or one that the localnet makes.
    fn card_of(&self, name: &str, draft: &Draft) -> Result<Card> {
        let cards = draft.sets.iter().flat_map(|set| &set.validators).map(|validator| &validator.card);
        let known: Vec<_> = cards.filter(|card| card.name == name).collect();
        match (known.first(), &self.how.target.dir) {
            (Some(&card), _) if known.iter().all(|other| *other == card) => Ok(card.clone()),
            (Some(_), _) => bail!("{name} has several cards: choose with --cards"),
            (None, Some(dir)) => Localnet::open(dir)?.add_validator(name, self.region.as_deref()),
            (None, None) => bail!("{name} is new: give its card with --cards"),
        }
    }
}

impl Draft<'_> {
    async fn begin(how: &How) -> Result<Draft<'_>> {
        let _turn = how.target.dir.as_ref().map(|_| files::lock(&how.target.genesis()?)).transpose()?;
        let connection = how.target.connect().await?;
        for file in &how.sets {
            connection.client.verifier().adopt(&files::read_json(file)?).with_context(|| file.display().to_string())?;
        }
        let status = connection.status_with(|partition| connection.is_base_chain(partition)).await?;
        let (network, mut sets) = (&connection.network, Vec::new());
        for ledger in network.ledgers().iter().map(|ledger| ledger.set.id.ledger) {
            let given = connection.client.verifier().sets(network.base_chain(ledger));
            let seen = connection.sets_with(ledger, &status).await?;
            let known =
                seen.iter().chain([&*given]).map(|sets| sets.latest(ledger)).chain([network.newest_set(ledger)]);
            sets.extend(known.max_by_key(|set| set.id).cloned());
        }
        Ok(Draft { how, connection, sets, _turn })
    }

    async fn finish(&self, ledgers: Vec<LedgerId>, newcomer: Option<Ledger>) -> Result<ExitCode> {
        let (network, json) = (&self.connection.network, self.how.target.json);
        let mut proposal = Proposal::new(network.propose(ledgers, newcomer, self.sets.clone()));
        let (grown, approvers) = proposal.check(network).map_err(anyhow::Error::msg)?;
        let name = grown.partition_name(proposal.addition.partition);
        ensure_keys_are_live(&self.connection, &proposal.addition).await?;
        if !json {
            describe(&grown);
        }
        let Some(dir) = &self.how.target.dir else {
            let file = self.how.out.clone().unwrap_or_else(|| format!("{name}.proposal.json").into());
            files::create(&file, &files::json_text(&proposal)?, PUBLIC)?;
            return report(network, &proposal, &file, json);
        };
        // One party runs every ledger here, so an earlier proposal that got no further is its own to give up.
        for ledger in &approvers {
            if let Some(outcome) = approve(&self.connection, &mut proposal, ledger, random_key()?, true).await? {
                return refusal(&outcome, json);
            }
        }
        files::replace(&Layout(dir.clone()).proposal(), &files::json_text(&proposal)?, PUBLIC)?;
        Localnet::open(dir)?.ask(Request::InstallProposal)?;
        let is_ready = self.await_start(&name).await?;
        match (json, is_ready) {
            (true, _) => print_json(&json!({ "partition": name, "ready": is_ready }))?,
            (false, true) => println!("Added {name}. It is ready for stock and bookings."),
            (false, false) => println!("Added {name}, which has yet to start. `chimera status` shows what it lacks."),
        }
        Ok(ExitCode::SUCCESS)
    }

    /// Whether each gateway that answers was ready for the partition in time, with the ledgers' policies there.
    async fn await_start(&self, partition: &str) -> Result<bool> {
        let serves = |status: &Status| {
            let concerns = |name: Option<&str>| name == Some(partition);
            status.partitions.iter().any(|seen| seen.name == partition && seen.ready)
                && !status
                    .troubles
                    .iter()
                    .any(|t| t.kind == TroubleKind::NotAdmitted && concerns(t.partition.as_deref()))
                && status.moves.iter().all(|open| open.to != partition)
        };
        let deadline = Instant::now() + START_WAIT_MAX;
        for url in self.connection.urls() {
            let probe = self.connection.probe(url)?;
            while probe.get::<Status>("/v1/status").await.is_ok_and(|status| !serves(&status)) {
                if Instant::now() >= deadline {
                    return Ok(false);
                }
                tokio::time::sleep(START_POLL_INTERVAL).await;
            }
        }
        Ok(true)
    }
}

/// Fails if a new ledger would start with a card that the network has given up, as far as the gateway's base chains tell.
/// Such a ledger might never start, and every later addition would need its approval.
async fn ensure_keys_are_live(connection: &Connection, addition: &Addition) -> Result<()> {
    let Some(newcomer) = &addition.newcomer else { return Ok(()) };
    let is_present = |card: &&Card| addition.sets.iter().flat_map(|set| &set.validators).any(|v| v.card == **card);
    let strangers: Vec<_> = newcomer.set.validators.iter().map(|v| &v.card).filter(|card| !is_present(card)).collect();
    let status = connection.status_with(|partition| connection.is_base_chain(partition)).await?;
    let (network, mut stale) = (&connection.network, None);
    for present in &addition.sets {
        let (ledger, base) = (present.id.ledger, network.base_chain(present.id.ledger));
        let mut note = |set: &ValidatorSet| {
            let known = strangers.iter().find(|card| set.id <= present.id && set.weight_of(&card.identity) > 0);
            stale = stale.or(known.map(|card| (&card.name, ledger)));
        };
        [network.first_set(base, ledger), network.newest_set(ledger), present].into_iter().for_each(|set| note(set));
        if !strangers.is_empty() && status.partitions.iter().any(|seen| seen.name == network.partition_name(base)) {
            connection.client.read_history(base, |handover| note(&handover.set)).await?;
        }
    }
    let Some((name, ledger)) = stale else { return Ok(()) };
    bail!(
        "the card of {} is one that {} has replaced or removed, so {} might never start. Make the proposal with a \
         present card, or with none for a validator of another ledger",
        printable(name),
        network.ledger(ledger).name,
        newcomer.name
    )
}

/// An approval that was given up still verifies. If the others install that addition, the ledger has to approve it again.
fn network_before(network: &Arc<Network>, addition: &Arc<Addition>) -> Arc<Network> {
    match network.additions().contains(addition) {
        true => network.as_of(PartitionId::listed(addition.partition.index() as u16 - 1)),
        false => network.clone(),
    }
}

/// Whether the ledger shares an installed partition, and has since had other validators or a later addition.
async fn has_moved_on(connection: &Connection, addition: &Arc<Addition>, name: &str) -> Result<bool> {
    let (installed, ledger) = (connection.network.additions(), connection.ledger(name)?.0);
    if !(installed.contains(addition) && addition.ledgers.contains(&ledger) && addition.newcomer.is_none()) {
        return Ok(false);
    }
    let sets = connection.operator(name).sets(connection.network.base_chain(ledger)).await?;
    Ok(installed.last() != Some(addition) || sets.has_retired(addition.sets[usize::from(ledger)].id))
}

/// Has a ledger return to an installed partition, or returns the outcome that refuses it.
async fn resume(connection: &Connection, addition: &Addition, name: &str, key: String) -> Result<Option<Outcome>> {
    let op = Approve::resuming(&connection.network, addition, connection.ledger(name)?.0, key);
    let outcome = connection.send(Operation::Approve(op)).await?;
    Ok(Some(outcome).filter(|outcome| outcome.status != chimera_ops::Status::Committed))
}

/// Adds a ledger's approval to the proposal, or returns the outcome that isn't one.
async fn approve(
    connection: &Connection,
    proposal: &mut Proposal,
    name: &str,
    key: String,
    replace: bool,
) -> Result<Option<Outcome>> {
    let (network, ledger) = (&network_before(&connection.network, &proposal.addition), connection.ledger(name)?.0);
    let op = Approve::of(network, &proposal.addition, ledger, key, replace);
    let outcome = connection.send(Operation::Approve(op)).await?;
    if outcome.status != chimera_ops::Status::Committed {
        return Ok(Some(outcome));
    }
    let (first, mut handovers) = (network.newest_set(ledger).id, Vec::new());
    let keep = |handover: Arc<chimera_types::Handover>| handovers.extend((handover.set.id > first).then_some(handover));
    connection.operator(name).read_history(network.base_chain(ledger), keep).await?;
    proposal.approvals.insert(name.into(), Approved { handovers, outcome });
    Ok(None)
}

fn refusal(outcome: &Outcome, json: bool) -> Result<ExitCode> {
    let code = show(outcome, json)?;
    match outcome.reason.filter(|_| !json) {
        Some(Reason::ValidatorsChanged) => {
            println!(
                "The proposal names other validators than the ledger has now. Make it anew, or if it is installed, give --replace."
            )
        }
        Some(Reason::RivalAddition) => println!(
            "The ledger has approved another proposal. Install that if every ledger has, and otherwise agree with the \
             others to drop it, and give --replace."
        ),
        _ => {}
    }
    Ok(code)
}

/// Shows people the network's last addition.
fn describe(network: &Network) {
    let Some(addition) = network.additions().last() else { return };
    let kind = if addition.newcomer.is_some() { "ledger" } else { "partition" };
    println!("Proposal {} adds the {kind} {}.", addition.hash(), network.partition_name(addition.partition));
    if let Some(Ledger { operator, accounts, set, .. }) = &addition.newcomer {
        println!("  operator {operator}");
        accounts.iter().for_each(|(name, key)| println!("  account {}: {key}", printable(name)));
        for Validator { card: Card { name, address, identity, .. }, weight } in &set.validators {
            println!("  validator {}, weight {weight}, at {}: {identity}", printable(name), printable(address));
        }
    }
    let sets: Vec<_> =
        network.ledgers().iter().map(|ledger| network.newest_set(ledger.set.id.ledger).clone()).collect();
    let is_member = |name: &String| network.ledger_named(name).is_some_and(|id| addition.ledgers.contains(&id));
    let pairs = margins::pairs(network, &sets).into_iter().filter(|pair| pair.ledgers.iter().all(is_member));
    pairs.for_each(|pair| println!("  {pair}"));
}

/// Says what is to be done with a proposal next.
fn report(network: &Arc<Network>, proposal: &Proposal, file: &Path, json: bool) -> Result<ExitCode> {
    let (grown, missing) = proposal.check(network).map_err(anyhow::Error::msg)?;
    let (addition, shown) = (&proposal.addition, file.display());
    if json {
        let epochs = addition.sets.iter().map(|set| (&network.ledger(set.id.ledger).name, set.id.epoch));
        print_json(&json!({
            "file": file,
            "proposal": addition.hash(),
            "partition": grown.partition_name(addition.partition),
            "epochs": BTreeMap::from_iter(epochs),
            "missing": missing,
        }))?;
    } else if missing.is_empty() {
        println!("Every ledger has approved. On each validator and gateway, run `chimera directory install {shown}`.");
    } else {
        println!("It awaits `chimera directory approve {shown}` by the operators of {}.", missing.join(", "));
    }
    Ok(ExitCode::SUCCESS)
}
