//! `chimera localnet`: a whole network of real processes on loopback.

mod control;
mod generate;
mod moving;
mod plan;
mod ports;
mod process;
mod supervisor;

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use chimera_localnet::{Localnet, MANIFEST_FILE};

pub use self::plan::Layout;
use self::plan::{Site, Tuning};
pub use self::process::die_with_supervisor;
pub use self::supervisor::Supervisor;
use crate::commands::output::counted;
use crate::commands::stock;
use crate::commands::target::Connection;
use crate::files;
use crate::interrupt::Interrupt;
use crate::setup::genesis::Policy;
use crate::tables::{Columns, RoundTrips, Source, Topology, built_in_round_trips, parse_inventory, parse_round_trips};

/// The block interval that one standby adds when it has a core to itself: `tessera` on 32 cores comes to 32 ms.
const BLOCK_INTERVAL_US_PER_STANDBY_CORE: usize = 4_600;
/// A voter signs, syncs and sends twice for each block. A gateway follows every partition, and checks each with a pairing.
const STANDBYS_PER_VOTER: usize = 4;
const STANDBYS_PER_GATEWAY: usize = 4;
const BLOCK_INTERVAL_MS_MIN: u64 = 5;
const BLOCK_INTERVAL_MS_MAX: u64 = 1_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Runs a network until interrupted, with a gateway in each region. An existing directory resumes
    Up(Up),
    /// Prints a network file with many uneven ledgers that partly overlap, for `up --network`
    Generate(generate::Generate),
    /// Cuts validators, gateways or whole regions off from the rest, in place of any earlier cut
    Cut {
        #[arg(long, env = "CHIMERA_DIR")]
        dir: PathBuf,
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Ends the cut
    Heal {
        #[arg(long, env = "CHIMERA_DIR")]
        dir: PathBuf,
    },
}

#[derive(Default, clap::Args)]
pub struct Up {
    #[arg(long, env = "CHIMERA_DIR")]
    pub dir: PathBuf,
    /// small (the default), tessera, tessera-flat, or a CSV file with the columns name, region and one for each ledger
    #[arg(long, value_name = "NAME|FILE")]
    network: Option<String>,
    /// Delays traffic between regions, by typical round trips or by those in a CSV file
    #[arg(long, value_name = "FILE")]
    wan: Option<Option<PathBuf>>,
    /// Loses this share of the packets between regions
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    loss: Option<f64>,
    /// CSV with the columns ledger, pool, units and partition, to stock before the network counts as ready
    #[arg(long, value_name = "FILE")]
    inventory: Option<PathBuf>,
    #[command(flatten)]
    columns: Columns,
    /// Makes this many accounts, and gives each of them and each operator gateways of their own
    #[arg(long, value_name = "N")]
    marketplaces: Option<std::num::NonZeroUsize>,
    /// Gives each ledger an archive, from now on
    #[arg(long)]
    archives: bool,
    /// Leaves a process down when it dies
    #[arg(long)]
    no_restart: bool,
    /// The least time between a partition's blocks [default: by the number of validators for each core]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..=BLOCK_INTERVAL_MS_MAX))]
    block_interval_ms: Option<u64>,
    #[command(flatten)]
    policy: Policy,
}

fn percent(text: &str) -> Result<f64, &'static str> {
    let number = text.strip_suffix('%').unwrap_or(text).parse().ok();
    number.filter(|number| (0.0..=100.0).contains(number)).ok_or("it must be a number from 0 to 100")
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Up(args) => {
            Interrupt::listen()?.or(up(args)).await.transpose()?;
        }
        Command::Generate(args) => print!("{}", args.csv()?),
        Command::Cut { dir, names } => {
            Localnet::open(&dir)?.cut(&names)?;
            println!("Cut off: {}", names.join(", "));
        }
        Command::Heal { dir } => {
            Localnet::open(&dir)?.heal()?;
            println!("Healed.");
        }
    }
    Ok(())
}

async fn up(args: Up) -> Result<()> {
    let inventory = args.inventory.as_deref().map(|path| args.columns.read(path)).transpose()?;
    let Running { mut supervisor, _lock } = args.start(inventory.as_ref()).await?;
    supervisor.publish()?;
    let manifest = supervisor.manifest();
    println!("Ready: {}, and a gateway in each region:", counted(manifest.validators.len(), "validator"));
    for gateway in manifest.gateways.iter().chain(&manifest.other_gateways) {
        println!("  {:<14} {}", gateway.region, gateway.url);
    }
    for (ledger, gateway) in &manifest.operator_gateways {
        println!("The operator of {ledger} has its own: {}", gateway.url);
    }
    for (ledger, archive) in &manifest.archives {
        println!("The archive of {ledger} is in {}", archive.data_dir.display());
    }
    println!("Tokens and processes are in {}. Interrupt to stop.", args.dir.join(MANIFEST_FILE).display());
    supervisor.supervise(!args.no_restart).await
}

pub struct Running {
    pub supervisor: Supervisor,
    /// Dropped last, so that the next supervisor finds the ports free.
    _lock: File,
}

impl Up {
    pub fn in_dir(dir: PathBuf, network: String) -> Up {
        Up { dir, network: Some(network), ..Up::default() }
    }

    /// Returns once the network is ready and stocked.
    pub async fn start(&self, inventory: Option<&Source>) -> Result<Running> {
        files::create_private_dir(&self.dir)?;
        let layout = Layout(self.dir.canonicalize()?);
        let lock = File::create(layout.0.join("supervisor.lock"))?;
        lock.try_lock().with_context(|| format!("a localnet is already running in {}", self.dir.display()))?;
        // One that a killed supervisor left would say that the network is ready.
        std::fs::remove_file(layout.0.join(MANIFEST_FILE)).ok();

        let mut site = if Site::exists(&layout) { self.resume(layout)? } else { self.create(layout)? };
        if self.archives {
            site.add_archives()?;
        }
        let rows = inventory.map(|source| parse_inventory(source, &site.network)).transpose()?;
        let (processes, interval) = (site.plan.members.len(), site.plan.tuning.block_interval_ms);
        eprintln!("Starting {processes} processes, with blocks at least {interval} ms apart");
        let mut supervisor = Supervisor::start(site).await?;
        supervisor.ready().await?;
        if let Some(rows) = rows {
            let connection = Connection::to_localnet(supervisor.manifest())?;
            stock::load(&connection, &rows, stock::Withdrawn::Ignore, false).await.ensure_complete()?;
        }
        Ok(Running { supervisor, _lock: lock })
    }

    fn create(&self, layout: Layout) -> Result<Site> {
        let topology = Topology::load(self.network.as_deref().unwrap_or("small"))?;
        let regions = topology.regions();
        let trips = match &self.wan {
            Some(Some(path)) => parse_round_trips(&Source::read(path)?, &regions)?,
            Some(None) => parse_round_trips(&built_in_round_trips(), &regions).context("give --wan a file")?,
            // Where they fit, these let a later run add --wan.
            None => parse_round_trips(&built_in_round_trips(), &regions).unwrap_or_else(|_| RoundTrips::new()),
        };
        let tuning = Tuning {
            wan: self.wan.is_some(),
            loss_percent: self.loss.unwrap_or(0.0),
            block_interval_ms: self.block_interval_ms(&topology),
        };
        Site::create(layout, &topology, trips, &self.policy, self.marketplaces.map_or(1, usize::from), tuning)
    }

    /// Keeps the earlier tuning, apart from what the flags ask for.
    fn resume(&self, layout: Layout) -> Result<Site> {
        let mut site = Site::resume(layout)?;
        let (dir, trips) = (self.dir.display(), &site.network.genesis().round_trips_ms);
        if let Some(network) = &self.network {
            ensure!(site.began_as(&Topology::load(network)?), "{dir} holds another network than {network}");
        }
        if let Some(file) = &self.wan {
            let source = file.as_deref().map_or_else(|| Ok(built_in_round_trips()), Source::read)?;
            let regions = site.plan.members.iter().map(|member| member.region.as_str()).collect();
            let same = parse_round_trips(&source, &regions)? == *trips;
            ensure!(same, "the network in {dir} was made with other round trips, which are part of its genesis");
        }
        let accounts = site.network.genesis().ledgers[0].accounts.len();
        let is_as_asked = self.marketplaces.is_none_or(|count| count.get() == accounts);
        ensure!(is_as_asked, "the network in {dir} was made with another number of marketplaces: {accounts}");
        let set = |name: &str| site.network.ledger_named(name).map(|id| &site.network.ledger(id).set);
        let same_policy =
            self.policy.min_margin.iter().all(|(l, margin)| set(l).is_some_and(|s| s.min_margin == *margin))
                && self.policy.require_overlap.iter().all(|ledger| set(ledger).is_some_and(|set| set.require_overlap));
        ensure!(same_policy, "the network in {dir} exists: change its policy with `chimera validators set`");

        let Tuning { wan, loss_percent, block_interval_ms } = site.plan.tuning;
        let block_interval_ms = self.block_interval_ms.unwrap_or(block_interval_ms);
        site.retune(Tuning {
            wan: wan || self.wan.is_some(),
            loss_percent: self.loss.unwrap_or(loss_percent),
            block_interval_ms,
        })?;
        Ok(site)
    }

    /// Every block has a fixed cost on each process, and they all share this machine's cores.
    fn block_interval_ms(&self, topology: &Topology) -> u64 {
        let (voters, gateways) = (topology.voters_needed(), topology.regions().len());
        let cost = topology.seats.len() - voters + STANDBYS_PER_VOTER * voters + STANDBYS_PER_GATEWAY * gateways;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let paced = (cost * BLOCK_INTERVAL_US_PER_STANDBY_CORE).div_ceil(cores * 1_000) as u64;
        self.block_interval_ms.unwrap_or(paced.clamp(BLOCK_INTERVAL_MS_MIN, BLOCK_INTERVAL_MS_MAX))
    }
}
