use std::path::PathBuf;

use chimera_harness::pair;
use clap::ArgGroup;

use crate::cast::Cast;
use crate::report::SECONDS_KEPT_MAX;

/// Offers open-loop load through the HTTP API, verifies every certificate, and reports the waits.
#[derive(Debug, Clone, clap::Args)]
#[command(group(ArgGroup::new("load").required(true).args(["workload", "trace", "merge"])))]
pub struct Args {
    #[command(flatten)]
    pub target: TargetArgs,

    /// The traffic to generate. It first stocks pools of its own
    #[arg(long, value_enum)]
    pub workload: Option<Workload>,
    /// Replays a file of operations with at_ms, region and tag, on the stock that is there
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// Joins the reports of generators that ran side by side, and sends nothing
    #[arg(long, value_name = "REPORT", num_args = 1.., conflicts_with = "history")]
    pub merge: Vec<PathBuf>,

    #[command(flatten)]
    pub shape: Shape,

    /// Writes a line for every attempt, for `chimera check`
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Keeps the certificates in the history
    #[arg(long, requires = "history")]
    pub certificates: bool,
    /// Writes the figures as JSON
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Also reports the bookings that were due from this second of the load on. With --merge it works afterwards
    #[arg(long, value_name = "SECOND", value_parser = clap::value_parser!(u16).range(..SECONDS_KEPT_MAX as i64))]
    pub from: Option<u16>,

    /// For how long an operation is tried again. 0 makes one attempt
    #[arg(long, value_name = "MS", default_value_t = 30_000)]
    pub patience_ms: u64,
    /// Starts the load at this Unix time, and writes Unix times in the history
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u32>,
    /// How long pulled units get to come home, before shared pools are read for the history. With less, the checker can't tell a lost unit
    #[arg(long, value_name = "SECONDS", default_value_t = 61, requires = "history")]
    pub audit_after: u16,
    /// In combinations: lists the partitions that the network lacks, the most wanted first, and sends no load
    #[arg(long, conflicts_with_all = ["trace", "merge", "history", "report"])]
    pub list_unserved: bool,
}

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Network")]
pub struct TargetArgs {
    /// A localnet's directory
    #[arg(long, required_unless_present_any = ["gateways", "merge"], conflicts_with_all = ["gateways", "genesis"])]
    pub dir: Option<PathBuf>,
    /// A gateway of a real network. Each region that is named sends a share
    #[arg(long = "gateway", value_name = "REGION=URL", value_parser = pair, requires_all = ["genesis", "token"])]
    pub gateways: Vec<(String, String)>,
    /// That network's genesis
    #[arg(long, value_name = "FILE")]
    pub genesis: Option<PathBuf>,
    /// The marketplace's bearer token
    #[arg(long, env = "CHIMERA_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// The token for a region's gateways, if they are another marketplace's
    #[arg(long = "region-token", value_name = "REGION=TOKEN", value_parser = pair, value_delimiter = ',')]
    #[arg(env = "CHIMERA_REGION_TOKENS", hide_env_values = true)]
    pub region_tokens: Vec<(String, String)>,
    /// An operator's bearer token. Workloads need those of the ledgers that they book
    #[arg(long = "operator-token", value_name = "LEDGER=TOKEN", value_parser = pair, value_delimiter = ',')]
    #[arg(env = "CHIMERA_OPERATOR_TOKENS", hide_env_values = true)]
    pub operator_tokens: Vec<(String, String)>,
    /// Where an operator's operations go, if not to the gateways above
    #[arg(long = "operator-gateway", value_name = "LEDGER=URL", value_parser = pair, requires = "gateways")]
    pub operator_gateways: Vec<(String, String)>,
    /// A validator or gateway of a real network, whose blocks and messages are to be counted
    #[arg(long, value_name = "URL", value_delimiter = ',', requires = "gateways")]
    pub metrics: Vec<String>,
    /// A read-only token of those that serve HTTPS. The gateways above are sent their own
    #[arg(long, value_name = "TOKEN", env = "CHIMERA_METRICS_TOKEN", hide_env_values = true)]
    pub metrics_token: Option<String>,
    /// Certificate authorities for HTTPS, in place of the system's
    #[arg(long, value_name = "FILE")]
    pub ca: Option<PathBuf>,
}

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct Shape {
    /// Bookings a second
    #[arg(long, default_value_t = 1_000.0, value_parser = between(0.001, 1e7), conflicts_with = "trace")]
    pub rate: f64,
    /// How long load is offered
    #[arg(long, default_value_t = 10.0, value_parser = between(0.001, 604_800.0), conflicts_with = "trace")]
    pub seconds: f64,
    /// The same seed gives the same traffic, on fresh pools and with fresh keys
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The ledgers that play air, hotel and rail, on a network that has others
    #[arg(long, value_name = "A,B,C", default_value = "air,hotel,rail", conflicts_with_all = ["trace", "dir"])]
    pub ledgers: Cast,
    /// Availability reads for each booking
    #[arg(long, value_name = "N", default_value_t = 3.0, value_parser = between(0.0, 1_000.0))]
    pub reads_per_booking: f64,
    /// The share of reads that are local. The rest are linearizable
    #[arg(long, value_name = "SHARE", default_value_t = 0.5, value_parser = between(0.0, 1.0))]
    pub local_reads: f64,
    /// The share of reads that go to a localnet's validators
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = between(0.0, 1.0))]
    pub validator_reads: f64,
    /// The share of bookings that accept overlap assurance
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = between(0.0, 1.0))]
    pub overlap: f64,
    /// Has every pool demand a signed offer, and signs one for every leg
    #[arg(long, conflicts_with = "trace")]
    pub offers: bool,
    /// In hot-city: the bookings a second that want the last rooms [default: 4,000, or half the rate if that is less]
    #[arg(long, value_name = "RATE", value_parser = between(0.0, 1e7))]
    pub hot_rate: Option<f64>,
    /// In flood and giants: the bookings a second that flood air+hotel [default: four times the rate, and 200]
    #[arg(long, value_name = "RATE", value_parser = between(0.0, 1e7))]
    pub flood_rate: Option<f64>,
    /// In flash-sale: the guests a second that come on top during the sale [default: seven times the rate]
    #[arg(long, value_name = "RATE", value_parser = between(0.0, 1e7))]
    pub sale_rate: Option<f64>,
    /// Runs as generator I of N, with an Nth of the rates and pools of its own
    #[arg(long, value_name = "I/N", default_value = "1/1", value_parser = fraction, conflicts_with = "trace")]
    pub generator: (u32, u32),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Workload {
    /// Trains and flights with hotels, on ample stock
    Holiday,
    /// Real traffic's traits: bursts, sales that open, many pools, uneven regions, holds, moves, retries, mass cancellation
    Rush,
    /// Holiday, with a fight over one city's last 200 rooms
    HotCity,
    /// Holiday, while the hotel moves its busiest rooms between partitions
    Moves,
    /// Holiday, while a localnet's validators change until the margin is gone and back
    Churn,
    /// Holiday, while other clients flood air+hotel with small bundles
    Flood,
    /// Holiday, while other clients flood air+hotel with the largest bundles allowed
    Giants,
    /// Holiday with holds, and for the middle third of the run an impatient crowd in hotel+rail
    FlashSale,
    /// Holiday, where every trip begins as a hold and a third are bought
    Checkout,
    /// Bundles of up to four of all the network's ledgers, on shared pools, of which a fifth must pull
    Combinations,
}

fn between(least: f64, most: f64) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let value = text.parse().ok().filter(|value| (least..=most).contains(value));
        value.ok_or_else(|| format!("it must be a number from {least} to {most}"))
    }
}

fn fraction(text: &str) -> Result<(u32, u32), &'static str> {
    let parsed = text.split_once('/').and_then(|(nth, of)| nth.parse().ok().zip(of.parse().ok()));
    parsed.filter(|&(nth, of)| (1..=of).contains(&nth)).ok_or("it must be like 2/5, counting from 1")
}
