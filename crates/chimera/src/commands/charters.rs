//! `chimera ledger add`: writing a new ledger's charter. On a localnet it also starts the ledger, and has all allow it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use chimera_gateway::status::{Status, TroubleKind};
use chimera_localnet::{Localnet, Request};
use chimera_types::{
    Card, Charter, Hash, LEDGERS_MAX, Ledger, LedgerId, MIN_MARGIN_DEFAULT, Network, SetId, Validator, ValidatorSet,
};
use serde_json::json;

use super::output::{print_json, printable};
use super::partners;
use super::target::{Connection, Target};
use super::validators::parse_weight;
use crate::files::{self, PUBLIC};
use crate::localnet::Layout;
use crate::margins::parse_percent;
use crate::setup::genesis;
use crate::setup::keygen::PublicCard;
use crate::tables::plain_name;

const START_WAIT_MAX: Duration = Duration::from_secs(60);
const LISTEN_WAIT_MAX: Duration = Duration::from_secs(10);
const START_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Writes a new ledger's charter. On a localnet, also starts it and makes it a partner of every ledger
    Add(NewLedger),
}

#[derive(clap::Args)]
pub struct NewLedger {
    name: String,
    /// On a localnet a new name gets keys, an empty disk and a process
    #[arg(value_name = "VALIDATOR=WEIGHT", value_parser = parse_weight, required = true)]
    weights: Vec<(String, u32)>,
    /// A card, or a folder of them: the operator's, the validators', and those of the accounts to admit
    #[arg(long, value_name = "PATH")]
    cards: Vec<PathBuf>,
    /// It must differ from those of the ledgers that its partners and marketplaces know [default: a free one]
    #[arg(long)]
    number: Option<LedgerId>,
    /// On a localnet, where new validators run [default: the region with the fewest]
    #[arg(long, requires = "dir")]
    region: Option<String>,
    /// The margin below which this ledger isn't connected to another [default: 10]
    #[arg(long, value_name = "PERCENT", value_parser = parse_percent)]
    min_margin: Option<u32>,
    /// Refuses bundles with a ledger that this one isn't connected to
    #[arg(long)]
    require_overlap: bool,
    /// Where the charter goes [default: NAME.charter.json]
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    out: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Command::Add(new): Command) -> Result<ExitCode> {
    let Target { dir, url, json, .. } = &new.target;
    // A localnet's ledgers take their numbers in turn.
    let _turn = dir.as_ref().map(|_| files::lock(&new.target.genesis()?)).transpose()?;
    let connection = if dir.is_some() || !url.is_empty() { Some(new.target.connect().await?) } else { None };
    let (network, sets) = match &connection {
        Some(connection) => (connection.network.clone(), present_sets(connection).await?),
        None => (new.target.network()?, Vec::new()),
    };
    let charter = Arc::new(Charter { network: network.id(), ledger: new.ledger(&network, &sets)? });
    network.accept(std::slice::from_ref(&charter)).map_err(anyhow::Error::msg)?;
    if let Some(connection) = &connection {
        ensure_keys_are_live(connection, &charter.ledger, &sets).await?;
    }
    if !json {
        describe(&charter);
    }
    if let Some(dir) = dir {
        return start(dir, &charter, &new.target).await;
    }
    let file = new.out.clone().unwrap_or_else(|| format!("{}.charter.json", charter.ledger.name).into());
    files::create(&file, &files::json_text(&charter)?, PUBLIC)?;
    match json {
        true => print_json(&json!({ "file": file, "charter": charter.id(), "number": charter.number() }))?,
        false => println!(
            "Wrote {0}. Its validators, its gateway and its marketplaces run `chimera directory install {0}`, and each \
             partner's operator `chimera partners allow {0}`.",
            file.display()
        ),
    }
    Ok(ExitCode::SUCCESS)
}

impl NewLedger {
    fn ledger(&self, network: &Network, sets: &[Arc<ValidatorSet>]) -> Result<Ledger> {
        let name = self.name.to_lowercase();
        Ledger::check_name(&name).map_err(anyhow::Error::msg)?;
        ensure!(network.ledger_named(&name).is_none(), "the network has a ledger {name} already");
        for (nth, (validator, weight)) in self.weights.iter().enumerate() {
            ensure!(*weight > 0, "{} has no weight", plain_name(validator)?);
            ensure!(self.weights[..nth].iter().all(|(other, _)| other != validator), "{validator} is named twice");
        }
        let mut cards = genesis::read_cards(&self.cards)?;
        if let Some(dir) = &self.target.dir {
            cards.extend(Layout(dir.clone()).cards_for_ledger(&name)?);
        }
        let Some(&PublicCard::Operator { identity: operator, .. }) = cards.get(&format!("{name}.operator")) else {
            bail!("--cards has no card for the operator of {name}; it makes one with `chimera keygen operator {name}`");
        };
        let validator = |(name, weight): &(String, u32)| {
            let card = match cards.get(name) {
                Some(PublicCard::Validator(card)) => Card::clone(card),
                _ => self.card_of(name, sets)?,
            };
            Ok(Validator { card, weight: *weight })
        };
        let set = ValidatorSet {
            id: SetId { ledger: self.number(network, &name)?, epoch: 0 },
            validators: self.weights.iter().map(validator).collect::<Result<_>>()?,
            min_margin: self.min_margin.unwrap_or(MIN_MARGIN_DEFAULT),
            require_overlap: self.require_overlap,
        };
        Ok(Ledger { name, operator, accounts: genesis::accounts(&cards), set: set.into() })
    }

    /// Newcomers that don't know of each other would all take the lowest free one, so the name says where to begin.
    fn number(&self, network: &Network, name: &str) -> Result<LedgerId> {
        let free = Vec::from_iter((0..LEDGERS_MAX as LedgerId).filter(|&id| network.find_ledger(id).is_none()));
        let [a, b, ..] = Hash::of("chimera/4/ledger-number", &name).0;
        let place = usize::from(u16::from_le_bytes([a, b])).checked_rem(free.len());
        self.number.or(place.map(|place| free[place])).context("every number is taken")
    }

    /// That of another ledger's validator, or one that the localnet makes.
    fn card_of(&self, name: &str, sets: &[Arc<ValidatorSet>]) -> Result<Card> {
        let cards = sets.iter().flat_map(|set| &set.validators).map(|validator| &validator.card);
        let known: Vec<_> = cards.filter(|card| card.name == name).collect();
        match (known.first(), &self.target.dir) {
            (Some(&card), _) if known.iter().all(|other| *other == card) => Ok(card.clone()),
            (Some(_), _) => bail!("{name} has several cards: choose with --cards"),
            (None, Some(dir)) => Localnet::open(dir)?.add_validator(name, self.region.as_deref()),
            (None, None) => bail!("give the card of {name} with --cards"),
        }
    }
}

/// Each ledger's validators, as far as the gateway knows. No ledger is asked.
async fn present_sets(connection: &Connection) -> Result<Vec<Arc<ValidatorSet>>> {
    let status = connection.status_with(|partition| connection.is_base_chain(partition)).await?;
    let (network, mut sets) = (&connection.network, Vec::new());
    for ledger in network.ledger_ids() {
        let seen = connection.sets_with(ledger, &status).await?;
        let known = seen.iter().map(|sets| sets.latest(ledger)).chain([network.newest_set(ledger)]);
        sets.extend(known.max_by_key(|set| set.id).cloned());
    }
    Ok(sets)
}

/// Fails if a new ledger would start with a card that another has given up, as far as the gateway's base chains tell.
pub async fn ensure_keys_are_live(
    connection: &Connection,
    newcomer: &Ledger,
    sets: &[Arc<ValidatorSet>],
) -> Result<()> {
    let is_present = |card: &&Card| sets.iter().flat_map(|set| &set.validators).any(|v| v.card == **card);
    let strangers: Vec<_> = newcomer.set.validators.iter().map(|v| &v.card).filter(|card| !is_present(card)).collect();
    let status = connection.status_with(|partition| connection.is_base_chain(partition)).await?;
    let (network, mut stale) = (&connection.network, None);
    for present in sets {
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
        "the card of {} is one that {} has replaced or removed, so {} might never start. Give a present card, or none \
         for a validator of another ledger",
        printable(name),
        network.ledger(ledger).name,
        newcomer.name
    )
}

pub fn describe(charter: &Charter) {
    println!("Charter {} is that of {}, number {}.", charter.id(), printable(&charter.ledger.name), charter.number());
    describe_keys(&charter.ledger);
}

pub fn describe_keys(Ledger { operator, accounts, set, .. }: &Ledger) {
    println!("  operator {operator}");
    accounts.iter().for_each(|(name, key)| println!("  account {}: {key}", printable(name)));
    for Validator { card: Card { name, address, identity, .. }, weight } in &set.validators {
        println!("  validator {}, weight {weight}, at {}: {identity}", printable(name), printable(address));
    }
}

/// One party runs every ledger of a localnet. It passes over those that have no quorum.
async fn start(dir: &Path, charter: &Charter, target: &Target) -> Result<ExitCode> {
    await_configs_read(charter).await;
    files::replace(&Layout(dir.into()).charter(), &files::json_text(charter)?, PUBLIC)?;
    Localnet::open(dir)?.ask(Request::InstallCharter)?;
    let (connection, name) = (target.connect().await?, &charter.ledger.name);
    let is_ready = await_start(&connection, name).await?;
    let mut dark = BTreeSet::new();
    if is_ready {
        let others = connection.network.ledger_ids().filter(|&other| other != charter.number());
        let pairs = others.flat_map(|other| [(other, charter.number()), (charter.number(), other)]);
        dark = partners::allow_on_localnet(&connection, pairs).await?;
    }
    match (target.json, is_ready) {
        (true, _) => print_json(&json!({ "partition": name, "ready": is_ready }))?,
        (false, true) => println!("Added {name}. It is ready for stock and bookings."),
        (false, false) => println!(
            "Added {name}, which has yet to start. `chimera status` shows what it lacks. Then give it partners with \
             `chimera partition add`."
        ),
    }
    for other in dark {
        eprintln!("{other} has no quorum. Once it has, `chimera partition add {name}+{other}` makes it a partner.");
    }
    Ok(ExitCode::SUCCESS)
}

/// Installing names the ledger in the validators' configs first, and one that started just then would refuse its own.
async fn await_configs_read(charter: &Charter) {
    let deadline = Instant::now() + LISTEN_WAIT_MAX;
    for Validator { card, .. } in &charter.ledger.set.validators {
        while tokio::net::TcpStream::connect(&card.address).await.is_err() && Instant::now() < deadline {
            tokio::time::sleep(START_POLL_INTERVAL).await;
        }
    }
}

/// Whether each gateway that answers was ready for the base chain in time.
async fn await_start(connection: &Connection, ledger: &str) -> Result<bool> {
    let serves = |status: &Status| {
        let is_shut_out = |kind, partition: Option<&str>| kind == TroubleKind::NotAdmitted && partition == Some(ledger);
        status.partitions.iter().any(|seen| seen.name == ledger && seen.ready)
            && status.ledgers.iter().any(|one| one.name == ledger && one.reachable_weight >= Some(one.quorum))
            && !status.troubles.iter().any(|trouble| is_shut_out(trouble.kind, trouble.partition.as_deref()))
    };
    let deadline = Instant::now() + START_WAIT_MAX;
    for url in connection.urls() {
        let probe = connection.probe(url)?;
        while probe.get::<Status>("/v1/status").await.is_ok_and(|status| !serves(&status)) {
            if Instant::now() >= deadline {
                return Ok(false);
            }
            tokio::time::sleep(START_POLL_INTERVAL).await;
        }
    }
    Ok(true)
}
