//! `chimera genesis`: the network's public starting point, built from cards alone.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use chimera_types::{
    GENESIS_FORMAT, Genesis, Identity, Ledger, MIN_MARGIN_DEFAULT, Network, SetId, Validator, ValidatorSet,
};

use super::keygen::{CARD_SUFFIX, PublicCard};
use crate::files::{self, PUBLIC};
use crate::margins::{self, parse_percent};
use crate::tables::{RoundTrips, Source, Topology, parse_round_trips};

#[derive(clap::Args)]
pub struct Args {
    /// CSV with the columns name, region, and a weight for each ledger
    #[arg(long, value_name = "FILE")]
    network: String,
    /// The cards of every validator, operator and account: files, or directories of them
    #[arg(long, required = true, num_args = 1.., value_name = "PATH")]
    cards: Vec<PathBuf>,
    /// CSV of milliseconds between regions, which guides the choice of leaders
    #[arg(long, value_name = "FILE")]
    round_trips: Option<PathBuf>,
    #[arg(long, default_value = "chimera")]
    name: String,
    #[command(flatten)]
    policy: Policy,
    #[arg(long, default_value = "genesis.json", value_name = "FILE")]
    out: PathBuf,
}

/// Each ledger's first policy on overlap.
#[derive(Debug, Default, clap::Args)]
pub struct Policy {
    /// The margin below which a ledger isn't connected to another [default: 10]
    #[arg(long, value_name = "LEDGER=PERCENT", value_parser = parse_min_margin)]
    pub min_margin: Vec<(String, u32)>,
    /// Makes a ledger refuse bundles with any ledger that it isn't connected to
    #[arg(long, value_name = "LEDGER")]
    pub require_overlap: Vec<String>,
}

fn parse_min_margin(text: &str) -> Result<(String, u32)> {
    let (ledger, percent) = text.split_once('=').context("write LEDGER=PERCENT")?;
    Ok((ledger.to_lowercase(), parse_percent(percent)?))
}

pub fn run(args: Args) -> Result<()> {
    let topology = Topology::load(&args.network)?;
    let round_trips = match &args.round_trips {
        Some(path) => parse_round_trips(&Source::read(path)?, &topology.regions())?,
        None => RoundTrips::new(),
    };
    let network = build(&args.name, &topology, &read_cards(&args.cards)?, round_trips, &args.policy)?;
    write(&network, &args.out)?;
    println!("Wrote {}. Every party should see this id: {}", args.out.display(), network.id());
    let sets: Vec<_> = network.genesis().ledgers.iter().map(|ledger| ledger.set.clone()).collect();
    for pair in margins::pairs(&network, &sets) {
        println!("  {pair}");
    }
    Ok(())
}

pub fn write(network: &Network, path: &Path) -> Result<()> {
    files::create(path, &files::json_text(network.genesis())?, PUBLIC)
}

/// Reads a genesis that somebody else may have built. A vote key without a proof of possession could be chosen to cancel
/// the others in a sum, and so sign for a whole ledger.
pub fn read_checked(path: &Path) -> Result<Arc<Network>> {
    let network = chimera_node::read_network(path)?;
    let checked = network.genesis().check_cards().map_err(anyhow::Error::msg);
    checked.with_context(|| format!("the genesis {} is not sound", path.display()))?;
    Ok(network)
}

/// Checked cards, by [`PublicCard::file_stem`].
pub type Cards = BTreeMap<String, PublicCard>;

pub fn read_cards(paths: &[PathBuf]) -> Result<Cards> {
    let mut card_files = Vec::new();
    for path in paths {
        if !path.is_dir() {
            card_files.push(path.clone());
            continue;
        }
        for entry in std::fs::read_dir(path).with_context(|| format!("cannot read {}", path.display()))? {
            card_files.extend(Some(entry?.path()).filter(|file| file.to_string_lossy().ends_with(CARD_SUFFIX)));
        }
    }
    let mut cards = Cards::new();
    for file in card_files {
        let card = PublicCard::read(&file)?;
        let known = cards.entry(card.file_stem()).or_insert_with(|| card.clone());
        ensure!(*known == card, "{} differs from another card of {}", file.display(), card.file_stem());
    }
    Ok(cards)
}

/// Every ledger admits every account that has a card.
pub fn build(
    name: &str,
    topology: &Topology,
    cards: &Cards,
    trips: RoundTrips,
    policy: &Policy,
) -> Result<Arc<Network>> {
    for ledger in policy.min_margin.iter().map(|(ledger, _)| ledger).chain(&policy.require_overlap) {
        ensure!(topology.ledgers.contains(ledger), "the network has no ledger {ledger:?}");
    }
    let mut ledgers = Vec::new();
    for (name, ledger) in topology.ledgers.iter().zip(0..) {
        let Some(PublicCard::Operator { identity, .. }) = cards.get(&format!("{name}.operator")) else {
            bail!("no card for the operator of {name}; it makes one with `chimera keygen operator {name}`");
        };
        let set = ValidatorSet {
            id: SetId { ledger, epoch: 0 },
            validators: validators_of(name, topology, cards)?,
            min_margin: policy.min_margin.iter().rfind(|(of, _)| of == name).map_or(MIN_MARGIN_DEFAULT, |m| m.1),
            require_overlap: policy.require_overlap.contains(name),
        };
        let accounts = accounts(cards);
        ledgers.push(Ledger { name: name.clone(), operator: *identity, accounts, set: Arc::new(set) });
    }
    let partitions = topology.partitions();
    let genesis = Genesis { format: GENESIS_FORMAT, name: name.into(), ledgers, partitions, round_trips_ms: trips };
    Network::new(genesis).map_err(anyhow::Error::msg)
}

pub fn accounts(cards: &Cards) -> BTreeMap<String, Identity> {
    let account = |card: &PublicCard| match card {
        PublicCard::Account { name, identity } => Some((name.clone(), *identity)),
        _ => None,
    };
    cards.values().filter_map(account).collect()
}

fn validators_of(ledger: &str, topology: &Topology, cards: &Cards) -> Result<Vec<Validator>> {
    let mut validators = Vec::new();
    let mut names_by_address = BTreeMap::new();
    for seat in &topology.seats {
        let Some(PublicCard::Validator(card)) = cards.get(&seat.name) else {
            bail!("no card for the validator {}", seat.name);
        };
        let (name, region) = (&seat.name, &seat.region);
        ensure!(card.region == *region, "{name} is in {} by its card, and in {region} by the network", card.region);
        if let Some(other) = names_by_address.insert(&card.address, name) {
            bail!("{name} and {other} both have the address {}", card.address);
        }
        validators.extend(seat.weights.get(ledger).map(|&weight| Validator { card: (**card).clone(), weight }));
    }
    Ok(validators)
}
