//! Which network a command talks to, and as whom.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use chimera_client::{Client, Config, Error, Verifier};
use chimera_gateway::status::{PartitionStatus, Status};
use chimera_localnet::Manifest;
use chimera_ops::{Assurance, ErrorCode, Outcome, Request};
use chimera_types::{LedgerId, Network, Sets};
use futures_util::future::select_ok;

use super::ending::{may_pass, unanswered};
use super::known_sets::KnownSets;
use super::output::{printable, succeeded};
use crate::files;
use crate::tables::{ledger_named, partition_named};

/// A gateway that has no quorum's word after this long is left for the next.
pub const QUORUM_WAIT_MS: u64 = 3_000;
const STATUS: &str = "/v1/status";
const THOROUGH_STATUS: &str = "/v1/status?thorough=true";
const URL_VARIABLE: &str = "CHIMERA_URL";
const PATIENCE_S_DEFAULT: u64 = 30;
pub const RETRY_PAUSE: Duration = Duration::from_millis(250);
const STATUS_WAIT_MAX: Duration = Duration::from_secs(5);

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Network")]
pub struct Target {
    /// A localnet's directory, in place of the URL, genesis and token
    #[arg(long, env = "CHIMERA_DIR")]
    pub dir: Option<PathBuf>,
    /// A gateway. With several, a request moves on when one fails
    #[arg(long, env = URL_VARIABLE, value_delimiter = ',')]
    pub url: Vec<String>,
    /// The genesis that certificates are verified against
    #[arg(long, env = "CHIMERA_GENESIS", value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Validator sets to take on trust, from `chimera validators checkpoint`, in place of verifying all since the genesis
    #[arg(long, env = "CHIMERA_CHECKPOINT", value_name = "FILE")]
    pub checkpoint: Option<PathBuf>,
    /// The bearer token. Other users can see a command line, so prefer the variable or --token-file
    #[arg(long, env = "CHIMERA_TOKEN", hide_env_values = true)]
    token: Option<String>,
    #[arg(long, env = "CHIMERA_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The PEM certificates to trust for HTTPS, in place of the usual ones
    #[arg(long, env = "CHIMERA_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// How long to keep trying for an answer
    #[arg(long, default_value_t = PATIENCE_S_DEFAULT, value_name = "SECONDS")]
    timeout: u64,
    /// Prints JSON
    #[arg(long, help_heading = None)]
    pub json: bool,
}

/// For the commands whose answers can come sooner, or at all, while a partner is dark.
#[derive(Clone, Copy, clap::Args)]
pub struct Accept {
    /// Also counts what has only overlap assurance, because a partner went dark before deciding it
    #[arg(long)]
    accept_overlap: bool,
}

impl Target {
    /// For work that needs the genesis, and no gateway.
    pub fn network(&self) -> Result<Arc<Network>> {
        chimera_node::read_network(&self.genesis()?)
    }

    /// With the additions that a gateway knows of, if one is given.
    pub async fn grown_network(&self) -> Result<Arc<Network>> {
        if self.url.is_empty() { self.network() } else { Ok(self.connect().await?.network) }
    }

    pub fn genesis(&self) -> Result<PathBuf> {
        match (&self.genesis, &self.dir) {
            (Some(path), _) => Ok(path.clone()),
            (None, Some(dir)) => Ok(Manifest::read(dir)?.genesis),
            (None, None) => bail!("give --dir for a localnet, or else --genesis"),
        }
    }

    /// Whether the network is read from a localnet's own files, which have every addition and every charter.
    pub fn knows_every_ledger(&self) -> bool {
        self.dir.is_some() && self.genesis.is_none()
    }

    /// Gives a verifier the checkpoint, if there is one.
    pub fn prime(&self, verifier: &Verifier) -> Result<()> {
        let Some(path) = &self.checkpoint else { return Ok(()) };
        let checkpoint = chimera_node::read_checkpoint_for(path, verifier.network(), &self.genesis()?)?;
        verifier.trust(&checkpoint).map_err(anyhow::Error::msg)
    }

    /// A URL, genesis or token that is given beside `--dir` takes the place of the localnet's.
    pub async fn connect(&self) -> Result<Connection> {
        self.connect_within(Duration::from_secs(self.timeout)).await
    }

    /// Fails if no gateway has answered within `patience`.
    pub async fn connect_within(&self, patience: Duration) -> Result<Connection> {
        // A variable left over from work on a real network would take a localnet's command there.
        ensure!(
            self.dir.is_none() || std::env::var_os(URL_VARIABLE).is_none(),
            "both a localnet and {URL_VARIABLE} are given; unset that variable, or drop --dir and CHIMERA_DIR"
        );
        let manifest = self.dir.as_deref().map(Manifest::read).transpose()?;
        let manifest = manifest.as_ref();
        let urls = Some(self.url.clone()).filter(|urls| !urls.is_empty()).or(manifest.map(gateway_urls));
        let urls = urls.context("give --dir for a localnet, or --url, --genesis and a token")?;
        let from_file = self.token_file.as_deref().map(files::read_text).transpose()?;
        let (token, operator_tokens) = match (from_file.or(self.token.clone()), manifest) {
            (Some(token), _) if token.trim().is_empty() => bail!("the token is empty"),
            (Some(token), _) => (token.trim().to_owned(), BTreeMap::new()),
            (None, Some(manifest)) => (manifest.token.clone(), manifest.operator_tokens.clone()),
            (None, None) => bail!("--url needs a token: set CHIMERA_TOKEN, or give --token-file"),
        };
        let mut config = Config::new(self.network()?, urls, token);
        config.ca_pem = self.ca.as_deref().map(files::read_text).transpose()?.map(String::into_bytes);
        config.patience = Duration::from_secs(self.timeout);
        self.prime(&config.verifier)?;
        if !self.knows_every_ledger() {
            learn_of_additions(&config, patience).await?;
        }
        let known = KnownSets::load(&config.verifier, self.dir.as_deref());
        // What rests on a checkpoint is not saved, or commands that aren't given it would trust it too.
        let known = known.filter(|_| self.checkpoint.is_none()).map(Arc::new);
        let connection = Connection::new(config, operator_tokens, manifest.filter(|_| self.url.is_empty()))?;
        Ok(Connection { _known: known, ..connection })
    }
}

/// Takes the word of the first gateway that answers. Without it, a command would leave the added partitions out.
async fn learn_of_additions(config: &Config, patience: Duration) -> Result<()> {
    let ask = async |url: &String| {
        let client = Client::new(Config { gateways: vec![url.clone()], ..config.clone() })?;
        patiently(patience, || client.fetch_directory()).await
    };
    match select_ok(config.gateways.iter().map(|url| Box::pin(ask(url)))).await {
        Err(Error::Rejected { status: 401, message }) => bail!("unauthorized: {message}"),
        result => Ok(result.map(drop)?),
    }
}

/// Repeats a request that is no operation, and that the client therefore makes only once.
async fn patiently<T, F: Future<Output = Result<T, Error>>>(
    patience: Duration,
    ask: impl Fn() -> F,
) -> Result<T, Error> {
    let deadline = Instant::now() + patience;
    loop {
        match ask().await {
            Err(error) if may_pass(&error) && Instant::now() < deadline => tokio::time::sleep(RETRY_PAUSE).await,
            result => return result,
        }
    }
}

fn repeat_advice(key: &str) -> String {
    format!("the outcome is unknown; to learn it, repeat the command with the key {key}")
}

fn gateway_urls(manifest: &Manifest) -> Vec<String> {
    manifest.gateways.iter().map(|gateway| gateway.url.clone()).collect()
}

#[derive(Clone)]
pub struct Connection {
    pub network: Arc<Network>,
    pub client: Client,
    config: Config,
    /// What a request accepts unless it says so itself.
    assurance: Option<Assurance>,
    _known: Option<Arc<KnownSets>>,
    /// On a localnet, a client with each ledger's operator token.
    operators: BTreeMap<String, Client>,
}

#[derive(serde::Deserialize)]
pub struct TokenLimits {
    writes: Option<Vec<chimera_ops::OpKind>>,
    pub prefix: Option<String>,
}

impl TokenLimits {
    pub fn allow(&self, kind: chimera_ops::OpKind) -> bool {
        self.writes.as_ref().is_none_or(|writes| writes.contains(&kind))
    }
}

impl Connection {
    /// Operators use their own gateways, if `localnet` has such.
    fn new(
        config: Config,
        operator_tokens: BTreeMap<String, String>,
        localnet: Option<&Manifest>,
    ) -> Result<Connection> {
        let client = Client::new(config.clone())?;
        let operator = |(ledger, token): (String, String)| {
            let client = match localnet.and_then(|localnet| localnet.operator_gateways.get(&ledger)) {
                Some(own) => Client::new(Config { gateways: vec![own.url.clone()], token, ..config.clone() })?,
                None => client.with_token(&token)?,
            };
            Ok((ledger, client))
        };
        let operators = operator_tokens.into_iter().map(operator).collect::<Result<_>>()?;
        let network = client.network().clone();
        Ok(Connection { network, client, config, assurance: None, _known: None, operators })
    }

    pub fn to_localnet(manifest: &Manifest) -> Result<Connection> {
        let network = chimera_node::read_network(&manifest.genesis)?;
        let mut config = Config::new(network, gateway_urls(manifest), manifest.token.clone());
        config.patience = Duration::from_secs(PATIENCE_S_DEFAULT);
        Connection::new(config, manifest.operator_tokens.clone(), Some(manifest))
    }

    pub fn urls(&self) -> &[String] {
        &self.config.gateways
    }

    pub fn accepting(self, Accept { accept_overlap }: Accept) -> Connection {
        Connection { assurance: accept_overlap.then_some(Assurance::Overlap), ..self }
    }

    /// A read of bookings needs every ledger of their partition, unless its command is told that one will do.
    pub fn advise_overlap(&self, answer: &Outcome) {
        let is_unavailable = answer.error.as_ref().is_some_and(|error| error.code == ErrorCode::PartitionUnavailable);
        if self.assurance.is_none() && (is_unavailable || !answer.passed_over.is_empty()) {
            eprintln!("Note: while a partner is dark, --accept-overlap shows what the other ledgers know.");
        }
    }

    pub fn with_patience(&self, patience: Duration) -> Connection {
        let operators = self.operators.iter().map(|(ledger, own)| (ledger.clone(), own.with_patience(patience)));
        let (client, config) = (self.client.with_patience(patience), Config { patience, ..self.config.clone() });
        Connection { client, config, operators: operators.collect(), ..self.clone() }
    }

    /// A client of one process, which gives up at the first failure.
    pub fn probe(&self, url: &str) -> Result<Client> {
        let mut config = self.config.clone();
        (config.gateways, config.patience) = (vec![url.into()], Duration::ZERO);
        Ok(Client::new(config)?)
    }

    pub fn operator(&self, ledger: &str) -> &Client {
        self.operators.get(ledger).unwrap_or(&self.client)
    }

    pub async fn send(&self, request: impl Into<Request>) -> Result<Outcome> {
        let request = request.into();
        self.send_for(request.op.key().map(str::to_owned).as_deref(), request).await
    }

    /// `key` is the one with which the user can repeat the command.
    pub async fn send_for(&self, key: Option<&str>, mut request: Request) -> Result<Outcome> {
        request.assurance = request.assurance.or(self.assurance);
        let op = &request.op;
        op.validate()?;
        let client = op.operator_role().map_or(&self.client, |ledger| self.operator(ledger));
        client.send(request).await.map_err(|error| match key {
            Some(key) => unanswered(error, repeat_advice(key)),
            None => anyhow::Error::from(error).context("the read failed"),
        })
    }

    /// Reads where the ledger's operator writes, and fails unless the read is answered.
    pub async fn read_as(&self, ledger: &str, read: Request) -> Result<Outcome> {
        succeeded(self.operator(ledger).send(read).await?)
    }

    /// How long a request keeps trying.
    pub fn patience(&self) -> Duration {
        self.config.patience
    }

    /// The status from whichever gateway sees the most of the network, since one may be cut off.
    pub async fn status(&self) -> Result<Status> {
        self.best_status(THOROUGH_STATUS).await
    }

    /// The same for those who only look, or need to know nothing of validators.
    pub async fn glance(&self) -> Result<Status> {
        self.best_status(STATUS).await
    }

    async fn best_status(&self, path: &'static str) -> Result<Status> {
        let mut asked = tokio::task::JoinSet::new();
        for url in self.urls() {
            let probe = self.probe(url)?;
            asked.spawn(async move { status_of(&probe, path).await });
        }
        let sight = |status: &Status| {
            let epochs: u64 = status.ledgers.iter().map(|ledger| u64::from(ledger.epoch)).sum();
            let reachable: u64 = status.ledgers.iter().filter_map(|ledger| ledger.reachable_weight).sum();
            (epochs, reachable, status.partitions.iter().map(|partition| partition.height).sum::<u64>())
        };
        let answers = asked.join_all().await;
        let best = answers.into_iter().max_by_key(|answer| answer.as_ref().ok().map(sight));
        best.context("no gateway is given")?
    }

    /// On a localnet, that of the ledger's operator, if it shows partitions that `status` doesn't.
    pub async fn fuller_status(&self, ledger: LedgerId, status: &Status) -> Option<Status> {
        let is_whole = |status: &Status| status.sees_all_of(&self.network, ledger);
        let operator = self.operators.get(&self.network.ledger(ledger).name).filter(|_| !is_whole(status))?;
        status_of(operator, THOROUGH_STATUS).await.ok().filter(|own| own.ready && is_whole(own))
    }

    /// Like [`Connection::glance`], for those who take a missing partition for one that the gateway doesn't follow.
    pub async fn status_with(&self, is_needed: impl Fn(&str) -> bool) -> Result<Status> {
        self.await_reports(is_needed, || self.glance()).await
    }

    /// The same from the gateway that a client is using.
    pub async fn status_at(&self, client: &Client, is_needed: impl Fn(&str) -> bool) -> Result<Status> {
        let ask = || async { Ok(patiently(self.patience(), || client.get(STATUS)).await?) };
        self.await_reports(is_needed, ask).await
    }

    /// What the token of this ledger's operator is limited to.
    pub async fn limits(&self, ledger: &str) -> Result<TokenLimits> {
        Ok(patiently(self.patience(), || self.operator(ledger).get("/v1/me")).await?)
    }

    async fn await_reports<F: Future<Output = Result<Status>>>(
        &self,
        is_needed: impl Fn(&str) -> bool,
        ask: impl Fn() -> F,
    ) -> Result<Status> {
        let deadline = Instant::now() + self.patience();
        loop {
            let status = ask().await?;
            let Some(busy) = status.unreported.iter().find(|name| is_needed(name)) else { return Ok(status) };
            ensure!(Instant::now() < deadline, "{} is too busy on this gateway to report; try again", printable(busy));
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    pub fn is_base_chain(&self, partition: &str) -> bool {
        self.network.ledgers().iter().any(|ledger| ledger.name == partition)
    }

    /// Verified sets from a partition that has the ledger's newest, if the gateway follows any of its partitions.
    /// An operator's own gateway doesn't follow its partners' base chains.
    pub async fn sets_with(&self, ledger: LedgerId, status: &Status) -> Result<Option<Sets>> {
        let name = &self.network.ledger(ledger).name;
        let epoch = |partition: &PartitionStatus| Some(partition.sides.iter().find(|side| side.ledger == *name)?.epoch);
        // An opened partition has only the sets since its opening.
        let listed =
            status.partitions.iter().filter_map(|one| Some((epoch(one), self.network.partition_named(&one.name)?)));
        let partition = listed.max_by_key(|(epoch, _)| *epoch).map(|(_, partition)| partition);
        match partition.filter(|&partition| self.network.ledgers_of(partition).contains(&ledger)) {
            Some(partition) => Ok(Some(self.client.sets(partition).await?)),
            None => Ok(None),
        }
    }

    pub fn ledger(&self, name: &str) -> Result<(LedgerId, String)> {
        ledger_named(&self.network, name).map(|id| (id, self.network.ledger(id).name.clone()))
    }

    /// The partition's own spelling of its name.
    pub fn partition(&self, name: &str) -> Result<String> {
        partition_named(&self.network, name).map(|id| self.network.partition_name(id).into())
    }

    /// Fails if the ledger, or else any, has opened a partition that the command doesn't know. It follows `latest` reads
    /// by the same client, whose gateway is then up to date.
    pub async fn ensure_knows_partitions(&self, client: &Client, ledger: Option<&str>) -> Result<()> {
        let is_needed = |partition: &str| self.is_base_chain(partition) && ledger.is_none_or(|name| name == partition);
        let ledgers = self.status_at(client, is_needed).await?.ledgers;
        // No chain opens a new ledger's base chain, so only the approvals tell that there may be one.
        let testimonies = Vec::from_iter(ledgers.iter().filter_map(|one| one.testimony.as_ref()));
        let may_have_grown = !testimonies.is_empty() && testimonies.iter().all(|said| said.approved.is_some());
        ensure!(
            ledger.is_some() || !may_have_grown,
            "the ledgers have approved an addition that this gateway lacks; install the directory at every gateway"
        );
        for one in ledgers.iter().filter(|one| ledger.is_none_or(|name| name == one.name)) {
            ensure!(
                self.network.partitions().contains(&one.last_partition),
                "{} has an added partition that this command was not told of; install the directory at every gateway",
                printable(&one.name)
            );
        }
        Ok(())
    }
}

async fn status_of(probe: &Client, path: &str) -> Result<Status> {
    Ok(tokio::time::timeout(STATUS_WAIT_MAX, probe.get(path)).await.context("no answer for /v1/status")??)
}

/// The idempotency key of a write.
#[derive(clap::Args)]
pub struct Key {
    /// Repeating a command with the same key gives the first result [default: a random one]
    #[arg(id = Key::ID, long = "key", value_name = "KEY", help_heading = None)]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    key: Option<String>,
}

impl Key {
    pub const ID: &str = "idempotency_key";

    pub fn is_given(words: &clap::ArgMatches) -> bool {
        words.ids().any(|id| id == Key::ID) || words.subcommand().is_some_and(|(_, rest)| Key::is_given(rest))
    }

    pub fn of(request: &Request) -> Key {
        Key { key: request.op.key().map(String::from) }
    }

    /// A key that is given may be that of a write which is under way, so finding no gateway doesn't make it a failure.
    pub async fn connect(&self, target: &Target) -> Result<Connection> {
        target.connect().await.map_err(|error| match (&self.key, error.downcast_ref()) {
            (Some(key), Some(cause)) if may_pass(cause) => unanswered(cause.clone(), repeat_advice(key)),
            _ => error,
        })
    }

    pub fn or_random(&self) -> Result<String> {
        self.key.clone().map_or_else(random_key, Ok)
    }

    /// For a write that would act again under a new key. An interrupted command has no later chance to name a random one.
    pub fn announce(&self, chosen: &str) {
        if self.key.is_none() {
            announce_key(chosen);
        }
    }
}

pub fn announce_key(key: &str) {
    eprintln!("Sending with --key {key}");
}

/// What each write of a ledger's operator takes.
#[derive(clap::Args)]
pub struct Operator {
    #[arg(long)]
    ledger: String,
    #[command(flatten)]
    pub key: Key,
    #[command(flatten)]
    pub target: Target,
}

impl Operator {
    pub fn has_key(&self) -> bool {
        self.key.key.is_some()
    }

    /// Also returns the ledger's own spelling of its name, and the write's key.
    pub async fn connect(&self) -> Result<(Connection, String, String)> {
        let connection = self.key.connect(&self.target).await?;
        let ledger = connection.ledger(&self.ledger)?.1;
        Ok((connection, ledger, self.key.or_random()?))
    }
}

pub fn random_key() -> Result<String> {
    Ok(hex::encode(&chimera_node::random()?[..12]))
}

/// The key of one of the writes that a command sends under `key`. A digest stands for a key that leaves no room.
pub fn part_key(key: &str, separator: char, number: impl std::fmt::Display) -> String {
    let suffix = format!("{separator}{number}");
    match key.len() + suffix.len() <= chimera_ops::limits::KEY_BYTES_MAX {
        true => format!("{key}{suffix}"),
        false => hex::encode(&chimera_types::Hash::of("chimera/5/part-key", key).0[..16]) + &suffix,
    }
}
