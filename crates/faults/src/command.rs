//! `chimera faults`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use chimera_check::{History, Inventory, Scope};
use clap::ValueEnum;
use fastrand::Rng;
use tokio::signal::unix::{SignalKind, signal};

use crate::background::BackgroundClients;
use crate::cluster::{Cluster, Supervisor};
use crate::drills::Drill;
use crate::faults::{Kind, Striker};
use crate::rounds::Scene;
use crate::session::Session;
use crate::summary::{Round, Summary};
use crate::target::{Endpoint, Target};
use crate::{audit, damage, load};

const HISTORY_FILE: &str = "history.jsonl";

/// Hurts a network under load, and checks what its clients saw. Exits with 0 only if every promise held.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Start a localnet: small, tessera, tessera-flat or a CSV file [default: small]
    #[arg(long, value_name = "NAME|FILE", conflicts_with_all = ["dir", "urls"])]
    network: Option<String>,
    /// Delay traffic between the new localnet's regions
    #[arg(long, conflicts_with_all = ["dir", "urls"])]
    wan: bool,
    /// Lose this share of the packets between them
    #[arg(long, value_name = "PERCENT", conflicts_with_all = ["dir", "urls"])]
    loss: Option<f64>,
    /// Use this running localnet instead. Its disks get wiped, and its validators replaced
    #[arg(long, conflicts_with = "urls")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    remote: Remote,
    /// Keep the history, the summary and the new localnet in this new directory [default: only after a failure]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Start no round after this long [default: after one round of each fault, or 60 with --url]
    #[arg(long)]
    seconds: Option<u64>,
    /// Client stories to start each second, of about three operations each
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    rate: u32,
    /// Bring about only these faults, one at a time and in this order [default: all, shuffled, some two at a time]
    #[arg(long, value_delimiter = ',', conflicts_with = "urls")]
    faults: Vec<Kind>,
    /// After any --faults, run these drills, which time a fault to hit something. With no names, all of them
    #[arg(long, value_delimiter = ',', num_args = 0..=1, conflicts_with = "urls")]
    drills: Option<Vec<Drill>>,
    /// Clients also search, follow feeds, pull shared units under caps, and retire and revoke, and on a localnet a second account books
    #[arg(long)]
    wide: bool,
    /// How old a disk must be before a rollback brings it back
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    rollback_age: u64,
    /// How long each fault lasts [default: 500 to 5000, at random]
    #[arg(long, value_name = "MS")]
    fault_ms: Option<u64>,
    /// The ledger to darken, churn or drill [default: any]
    #[arg(long)]
    ledger: Option<String>,
    /// The partition whose leader is hit [default: any]
    #[arg(long)]
    partition: Option<String>,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Only load, record and check, while you bring about the faults")]
struct Remote {
    /// A gateway that holds the account's key and every operator's. Repeat for more
    #[arg(long = "url", value_name = "URL", requires_all = ["genesis", "token", "operator_tokens"])]
    urls: Vec<String>,
    /// A validator to read from. Repeat for more
    #[arg(long = "validator-url", value_name = "URL", requires = "urls")]
    validator_urls: Vec<String>,
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// The account's token, which all of these processes must accept
    #[arg(long, env = "CHIMERA_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// One for each ledger
    #[arg(long = "operator-token", value_name = "LEDGER=TOKEN", env = "CHIMERA_OPERATOR_TOKENS")]
    #[arg(value_delimiter = ',', hide_env_values = true, value_parser = chimera_harness::pair)]
    operator_tokens: Vec<(String, String)>,
    /// The certificates to trust for https, as PEM
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
}

impl Remote {
    fn connect(&self, history: &Path) -> Result<Arc<Session>> {
        let target = Target {
            genesis: self.genesis.clone().context("--url needs --genesis")?,
            ca: self.ca.clone(),
            token: self.token.clone().unwrap_or_default(),
            operator_tokens: self.operator_tokens.iter().cloned().collect(),
            gateways: self.urls.iter().map(|url| Endpoint::at(url)).collect(),
            operator_gateways: Vec::new(),
            validators: self.validator_urls.iter().map(|url| Endpoint::at(url)).collect(),
        };
        let session = Session::new(target, history)?;
        if let Some(ledger) = session.ledgers().find(|ledger| !session.target().operator_tokens.contains_key(*ledger)) {
            bail!("--operator-token has no token for {ledger}");
        }
        Ok(session)
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut scratch = tempfile::Builder::new().prefix("chimera-faults-").tempdir()?;
    let out = args.out.clone().unwrap_or_else(|| scratch.path().into());
    fs::create_dir_all(&out)?;
    ensure!(fs::read_dir(&out)?.next().is_none(), "{} is not empty", out.display());
    let recorded = tokio::runtime::Runtime::new()?.block_on(record(&args, &out));
    let has_passed = recorded.and_then(|summary| judge(summary, &out));
    if !matches!(has_passed, Ok(true)) || args.out.is_some() {
        scratch.disable_cleanup(args.out.is_none());
        println!("The history, the summary and any logs are in {}", out.display());
    }
    Ok(if has_passed? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn judge(mut summary: Summary, out: &Path) -> Result<bool> {
    let history = History::read(File::open(out.join(HISTORY_FILE))?)?;
    // The run's pools are its own.
    summary.check = chimera_check::check(&history, &Inventory::default(), Scope::All);
    fs::write(out.join("summary.json"), serde_json::to_vec_pretty(&summary)?)?;
    println!("{}", summary.check);
    summary.failures.iter().for_each(|failure| println!("FAILED {failure}"));
    let has_passed = summary.failures.is_empty() && summary.check.violations() == 0;
    println!("Seed {} {}.", summary.seed, if has_passed { "passed" } else { "failed" });
    Ok(has_passed)
}

async fn record(args: &Args, out: &Path) -> Result<Summary> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (mut supervisor, mut cluster) = (None, None);
    let work = async {
        let history = out.join(HISTORY_FILE);
        if !args.remote.urls.is_empty() {
            return drive(args, args.remote.connect(&history)?, None).await;
        }
        let dir = args.dir.clone().unwrap_or_else(|| out.join("localnet"));
        if args.dir.is_none() {
            let network = args.network.as_deref().unwrap_or("small");
            println!("Starting {network}");
            supervisor = Some(Supervisor::start(&dir, network, args.wan, args.loss, &out.join("localnet.log")).await?);
        }
        let cluster = cluster.insert(Cluster::open(&dir)?);
        let target = Target::from(&cluster.localnet.manifest()?);
        drive(args, Session::new(target, &history)?, Some(cluster)).await
    };
    let summary = tokio::select! {
        summary = work => return summary,
        _ = interrupt.recv() => Err(anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow!("terminated")),
    };
    if let Some(borrowed) = cluster.filter(|_| supervisor.is_none()) {
        borrowed.mend().await?;
    }
    summary
}

async fn drive(args: &Args, session: Arc<Session>, cluster: Option<&Cluster>) -> Result<Summary> {
    let is_known = |name: &Option<String>| name.as_ref().is_none_or(|name| session.partitions.contains(name));
    ensure!(
        is_known(&args.ledger) && is_known(&args.partition),
        "the partitions are {}",
        session.partitions.join(", ")
    );
    let mut rng = Rng::with_seed(args.seed);
    let mut summary = Summary { seed: args.seed, ..Summary::default() };
    load::stock(&session, &mut rng.fork()).await?;
    println!("Stocked. Clients start {} stories a second.", args.rate);
    let (stop, stopped) = tokio::sync::watch::channel(());
    let background = match args.wide {
        // With their own generator, they leave the other choices of a seed as they are.
        true => {
            Some(BackgroundClients::start(&session, cluster, args.rate, Rng::with_seed(!args.seed), &stopped).await?)
        }
        false => None,
    };
    let clients = tokio::spawn(load::run(session.clone(), load::Story::tell, args.rate, rng.fork(), stopped));
    if let Some(cluster) = cluster {
        let (ledger, partition) = (args.ledger.clone(), args.partition.clone());
        let (copied, copies_ripen, copy_age) = (Vec::new(), Instant::now(), Duration::from_secs(args.rollback_age));
        let striker =
            Striker { cluster, session: &session, rate: args.rate, ledger, partition, copied, copies_ripen, copy_age };
        if let Err(failure) = hurt(args, striker, &mut summary.rounds, rng.fork()).await {
            println!("FAILED {failure:#}");
            summary.failures.push(format!("{failure:#}"));
        }
        cluster.mend().await?;
    } else {
        tokio::time::sleep(Duration::from_secs(args.seconds.unwrap_or(60))).await;
    }
    drop(stop);
    println!("Resolving open operations, and reading everything back");
    summary.skipped_stories = clients.await?;
    match background {
        Some(background) => background.audit(&mut summary, &mut rng).await?,
        None => summary.failures.extend(audit::run(&session, &mut rng).await),
    }
    for gateway in &session.target().gateways {
        let sent = damage::metric(&session, gateway, "chimera_peer_datagram_sent_bytes_total").await;
        summary.datagram_bytes += sent.unwrap_or(0.0);
    }
    session.close_history()?;
    Ok(summary)
}

/// Goes through the rounds, up to the first that fails.
async fn hurt(args: &Args, mut striker: Striker<'_>, rounds: &mut Vec<Round>, mut rng: Rng) -> Result<()> {
    let is_random = args.faults.is_empty() && args.drills.is_none();
    let drills = args.drills.as_deref().map(|named| if named.is_empty() { Drill::value_variants() } else { named });
    let drills = drills.unwrap_or_default();
    let mut kinds = if is_random { Kind::value_variants().to_vec() } else { args.faults.clone() };
    if kinds.contains(&Kind::Rollback) {
        striker.prepare_rollback(&mut rng.fork()).await?;
    }
    let (started, cycle) = (Instant::now(), kinds.len() + drills.len());
    for turn in 0.. {
        if args.seconds.map_or(turn == cycle, |seconds| started.elapsed().as_secs() >= seconds) {
            break;
        }
        if is_random && turn % cycle == 0 {
            // Damage stays last, when the disks hold the most.
            rng.shuffle(&mut kinds[..cycle - 1]);
        }
        let extra = rng.choice(Kind::EXTRAS).filter(|_| is_random && rng.u8(..3) == 0);
        let together: Vec<_> = kinds.get(turn % cycle).copied().into_iter().chain(extra).collect();
        let lasts = Duration::from_millis(args.fault_ms.unwrap_or(rng.u64(500..=5_000)));
        let mut round = Round::default();
        if together.contains(&Kind::Rollback) {
            tokio::time::sleep_until(striker.copies_ripen.into()).await;
        }
        let scene = Scene::open(&mut striker, &mut round, lasts, rng.fork()).await;
        let result = match (turn % cycle).checked_sub(kinds.len()) {
            Some(drill) => drills[drill].run(scene).await,
            None => scene.play(&together).await,
        };
        if round.recovered_ms.is_none() {
            round.end_ms = striker.session.now_ms();
        }
        round.measure(&striker.session.partitions, &striker.session.samples());
        println!("{round}");
        rounds.push(round);
        result?;
    }
    striker.cluster.ensure_alive(&[])
}
