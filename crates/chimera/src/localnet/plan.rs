//! A localnet's directory: made once, through the same steps as a real network, and found again to resume.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use chimera_net::{Conditions, Process};
use chimera_types::{Card, Identity, Network};
use serde::{Deserialize, Serialize};

use super::moving;
use super::ports::Ports;
use crate::files::{self, PRIVATE};
use crate::progress;
use crate::setup::configure::{self, Common, Role};
use crate::setup::genesis::{self, Cards, Policy};
use crate::setup::keygen::{self, Holder, PublicCard};
use crate::setup::{directory, first_start, tokens};
use crate::tables::{RoundTrips, Topology};

const PLAN_FORMAT: u32 = 1;
const ACCOUNT: &str = "marketplace";
/// What a localnet makes in its directory before the plan.
const CONTENTS: [&str; 6] = ["genesis.json", "tokens.toml", "keys", "config", "data", "logs"];

/// The paths within a localnet's directory, which is absolute.
#[derive(Debug, Clone)]
pub struct Layout(pub PathBuf);

impl Layout {
    pub fn genesis(&self) -> PathBuf {
        self.0.join("genesis.json")
    }

    pub fn tokens(&self) -> PathBuf {
        self.0.join("tokens.toml")
    }

    /// With several marketplaces, the tokens that one party's gateways accept.
    pub fn tokens_of(&self, party: &str) -> PathBuf {
        self.keys().join(format!("{party}.tokens.toml"))
    }

    pub fn charter(&self) -> PathBuf {
        self.0.join("charter.json")
    }

    /// Those of the marketplaces, and of a new ledger's operator, whose key is made if need be.
    pub fn cards_for_ledger(&self, ledger: &str) -> Result<Cards> {
        if !self.key(&format!("{ledger}.operator")).exists() {
            keygen::generate(&Holder::Operator { ledger: ledger.into() }, &self.keys())?;
        }
        let mut cards = genesis::read_cards(&[self.keys()])?;
        cards.retain(|_, card| !matches!(card, PublicCard::Validator(_)));
        Ok(cards)
    }

    fn conditions(&self) -> PathBuf {
        self.0.join("conditions.json")
    }

    pub fn config(&self, process: &str) -> PathBuf {
        self.0.join("config").join(format!("{process}.toml"))
    }

    pub fn data(&self, process: &str) -> PathBuf {
        self.0.join("data").join(process)
    }

    pub fn log(&self, process: &str) -> PathBuf {
        self.0.join("logs").join(format!("{process}.log"))
    }

    pub fn card(&self, validator: &str) -> Result<Card> {
        PublicCard::read_validator(&keygen::paths(&self.keys(), validator).card)
    }

    fn key(&self, file_stem: &str) -> PathBuf {
        keygen::paths(&self.keys(), file_stem).key
    }

    fn permit(&self, ledger: &str) -> PathBuf {
        self.keys().join(format!("{ledger}.permit.json"))
    }

    fn keys(&self) -> PathBuf {
        self.0.join("keys")
    }

    fn plan(&self) -> PathBuf {
        self.0.join("plan.json")
    }

    /// Present from the start of a set-up until its plan is written.
    fn unfinished(&self) -> PathBuf {
        self.0.join("unfinished")
    }
}

/// How every process of a localnet runs. It may differ from one run to the next.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Tuning {
    pub wan: bool,
    #[serde(default)]
    pub loss_percent: f64,
    pub block_interval_ms: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub region: String,
    identity: Identity,
    /// Where a validator listens for peers. A gateway has none.
    pub peer: Option<SocketAddr>,
    pub api: SocketAddr,
    /// For a gateway of another marketplace than the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub account: Option<String>,
    /// For an operator's own gateway, its ledger.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operator: Option<String>,
    /// For an archive, its ledger.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<String>,
}

impl Member {
    /// The command that runs it.
    pub fn role(&self) -> &'static str {
        match (self.peer, &self.archive) {
            (Some(_), _) => "validator",
            (None, Some(_)) => "archive",
            (None, None) => "gateway",
        }
    }

    /// Whose gateway it is, as the stem of that party's files.
    pub fn party(&self) -> String {
        match &self.operator {
            Some(ledger) => format!("{ledger}.operator"),
            None => format!("{}.account", self.account.as_deref().unwrap_or(ACCOUNT)),
        }
    }
}

/// The contents of `plan.json`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    format: u32,
    pub tuning: Tuning,
    pub members: Vec<Member>,
}

/// A localnet that is set up on disk, with its ports taken.
pub struct Site {
    pub layout: Layout,
    pub network: Arc<Network>,
    pub plan: Plan,
    ports: Ports,
    /// The processes and regions that are cut off. A cut ends with the run.
    cut: BTreeSet<String>,
}

impl Site {
    pub fn exists(layout: &Layout) -> bool {
        layout.plan().exists()
    }

    pub fn create(
        layout: Layout,
        topology: &Topology,
        trips: RoundTrips,
        policy: &Policy,
        marketplaces: usize,
        tuning: Tuning,
    ) -> Result<Site> {
        clear_unfinished(&layout)?;
        let bar = progress::bar("Making keys and disks", 2 * topology.seats.len());
        let mut ports = Ports::new();
        let mut members = Vec::new();
        for seat in &topology.seats {
            members.push(make_validator_key(&layout, &mut ports, &seat.name, &seat.region)?);
            bar.inc(1);
        }
        // Commands try the gateways in this order, so the most central comes first.
        let mut regions: Vec<_> = topology.regions().into_iter().collect();
        regions.sort_by_key(|region| trips.get(*region).map(|trips| trips.values().sum::<u32>()));
        let others: Vec<_> = (2..=marketplaces).map(|number| format!("{ACCOUNT}-{number}")).collect();
        for name in others.iter().cloned() {
            keygen::generate(&Holder::Account { name }, &layout.keys())?;
        }
        // A gateway with an operator's key is sent every account's legs, so rivals' gateways get none.
        let operators = topology.ledgers.iter().filter(|_| marketplaces > 1);
        let operators = operators.map(|ledger| (format!("operator-{ledger}"), regions[0], None, Some(ledger.clone())));
        for (name, region, account, operator) in marketplace_gateways(&regions, &others).chain(operators) {
            ensure!(members.iter().all(|member| member.name != name), "{name} is the name of a localnet's gateway");
            let identity = keygen::generate(&Holder::Gateway { name: name.clone() }, &layout.keys())?.identity();
            let (region, api) = (region.into(), ports.take()?);
            members.push(Member { name, region, identity, peer: None, api, account, operator, archive: None });
        }
        keygen::generate(&Holder::Account { name: ACCOUNT.into() }, &layout.keys())?;
        for ledger in &topology.ledgers {
            keygen::generate(&Holder::Operator { ledger: ledger.clone() }, &layout.keys())?;
        }
        make_tokens(&layout, &topology.ledgers, &others)?;
        let network = genesis::build("localnet", topology, &genesis::read_cards(&[layout.keys()])?, trips, policy)?;
        genesis::write(&network, &layout.genesis())?;

        ["config", "logs"].iter().try_for_each(|name| files::create_private_dir(&layout.0.join(name)))?;
        let plan = Plan { format: PLAN_FORMAT, tuning, members };
        let site = Site { layout, network, plan, ports, cut: BTreeSet::new() };
        for member in &site.plan.members {
            site.prepare(member)?;
            bar.inc(member.peer.is_some().into());
        }
        site.save()?;
        std::fs::remove_file(site.layout.unfinished())?;
        Ok(site)
    }

    pub fn resume(layout: Layout) -> Result<Site> {
        let plan: Plan = files::read_json(&layout.plan())?;
        ensure!(plan.format == PLAN_FORMAT, "this localnet has format {}, and not {PLAN_FORMAT}", plan.format);
        let mut ports = Ports::new();
        for member in &plan.members {
            for address in member.peer.into_iter().chain([member.api]) {
                ports.reclaim(address).with_context(|| format!("{} needs {address}", member.name))?;
            }
        }
        plan.members.iter().try_for_each(|member| moving::follow(&layout.config(&member.name), &layout.0))?;
        Ok(Site { network: chimera_node::read_network(&layout.genesis())?, layout, plan, ports, cut: BTreeSet::new() })
    }

    /// Whether the genesis was built from this network file.
    pub fn began_as(&self, topology: &Topology) -> bool {
        let ledgers = &self.network.genesis().ledgers;
        let built = ledgers.iter().flat_map(|l| l.set.validators.iter().map(|v| ((&v.card.name, &l.name), v.weight)));
        let asked = topology.seats.iter().flat_map(|s| s.weights.iter().map(|(ledger, &w)| ((&s.name, ledger), w)));
        built.collect::<BTreeMap<_, _>>() == asked.collect()
    }

    /// Writes the config files again if the tuning is new. Otherwise they keep any edits.
    pub fn retune(&mut self, tuning: Tuning) -> Result<()> {
        if self.plan.tuning == tuning {
            return Ok(());
        }
        self.plan.tuning = tuning;
        self.plan.members.iter().try_for_each(|member| self.configure(member))?;
        self.save()
    }

    pub fn add_validator(&mut self, name: &str, region: Option<&str>) -> Result<Member> {
        let mut counts = BTreeMap::<&str, usize>::new();
        self.plan.members.iter().for_each(|member| *counts.entry(&member.region).or_default() += 1);
        let emptiest = counts.iter().min_by_key(|(_, count)| **count).map(|(region, _)| *region);
        let region = region.or(emptiest).filter(|region| counts.contains_key(region));
        let region = region.with_context(|| format!("the regions are {:?}", counts.keys()))?;
        let member = make_validator_key(&self.layout, &mut self.ports, name, region)?;
        self.enlist(member)
    }

    /// Sets up an archive for each ledger that has none, and returns those.
    pub fn add_archives(&mut self) -> Result<Vec<Member>> {
        let lacks_one =
            |ledger: &String| self.plan.members.iter().all(|member| member.archive.as_ref() != Some(ledger));
        let ledgers = Vec::from_iter(self.network.ledgers().iter().map(|ledger| ledger.name.clone()).filter(lacks_one));
        ledgers.iter().map(|ledger| self.make_archive(ledger).and_then(|archive| self.enlist(archive))).collect()
    }

    /// Makes the key and the permit of a ledger's archive, in the least central region.
    fn make_archive(&mut self, ledger: &str) -> Result<Member> {
        let (name, layout, members) = (format!("archive-{ledger}"), &self.layout, &self.plan.members);
        ensure!(members.iter().all(|member| member.name != name), "{name} is the name of a localnet's archive");
        let remotest = members.iter().rfind(|member| member.role() == "gateway" && member.operator.is_none());
        let region = remotest.context("the localnet has no gateway")?.region.clone();
        let identity = keygen::generate(&Holder::Archive { name: ledger.into() }, &layout.keys())?.identity();
        let operator = layout.key(&format!("{ledger}.operator"));
        crate::archive::permit(&self.network, ledger, &operator, identity, &layout.permit(ledger))?;
        let (api, archive) = (self.ports.take()?, Some(ledger.into()));
        Ok(Member { name, region, identity, peer: None, api, account: None, operator: None, archive })
    }

    fn enlist(&mut self, member: Member) -> Result<Member> {
        self.prepare(&member)?;
        self.plan.members.push(member.clone());
        self.save()?;
        self.write_conditions()?;
        Ok(member)
    }

    /// Installs the layout's charter. Returns the new ledger's archive and its operator's own gateway, if the others have such.
    pub fn grow(&mut self) -> Result<Vec<Member>> {
        let (none, charters) = directory::gather(&[self.layout.charter()])?;
        self.network.accept(&charters).map_err(anyhow::Error::msg)?;
        let ledger = charters.first().context("that is no charter")?.ledger.name.clone();
        // Processes read their configs again when they find the charter, so those come first.
        self.name_in_configs(&ledger)?;
        self.network = directory::install(&self.layout.genesis(), none, &charters, None)?;
        files::remove(&self.layout.charter())?;
        let has_archives = self.plan.members.iter().any(|member| member.archive.is_some());
        let mut added = if has_archives { self.add_archives()? } else { Vec::new() };
        let token = tokens::add(&self.layout.tokens(), Some(&ledger))?;
        let Some(other) = self.plan.members.iter().find(|member| member.operator.is_some()) else {
            return Ok(added);
        };
        let name = format!("operator-{ledger}");
        let identity = keygen::generate(&Holder::Gateway { name: name.clone() }, &self.layout.keys())?.identity();
        let member = Member { name, identity, api: self.ports.take()?, operator: Some(ledger), ..other.clone() };
        tokens::insert(&self.layout.tokens_of(&member.party()), member.operator.as_deref(), &token)?;
        added.push(self.enlist(member)?);
        Ok(added)
    }

    /// Lets every validator serve a new ledger, and gives its operator's key to the gateways that act for all operators.
    fn name_in_configs(&self, ledger: &str) -> Result<()> {
        let has_rivals = self.plan.members.iter().any(|member| member.operator.is_some());
        let key = toml::Value::try_from(self.layout.key(&format!("{ledger}.operator")))?;
        for member in self.plan.members.iter().filter(|member| member.peer.is_some() || !has_rivals) {
            let path = self.layout.config(&member.name);
            let mut config: toml::Table = chimera_node::read_toml(&path)?;
            let served = config.get_mut("node").and_then(|node| node.get_mut("ledgers")?.as_array_mut());
            served.into_iter().for_each(|ledgers| ledgers.push(ledger.into()));
            let operated = config.get_mut("operator_keys").and_then(toml::Value::as_table_mut);
            operated.into_iter().for_each(|keys| _ = keys.insert(ledger.into(), key.clone()));
            files::replace(&path, &toml::to_string(&config)?, PRIVATE)?;
        }
        Ok(())
    }

    pub fn cut(&mut self, names: &[String]) -> Result<()> {
        for name in names {
            let known = self.plan.members.iter().any(|member| member.name == *name || member.region == *name);
            ensure!(known, "{name:?} is no validator, gateway or region of this localnet");
        }
        self.cut = names.iter().cloned().collect();
        self.write_conditions()
    }

    pub fn write_conditions(&self) -> Result<()> {
        let process = |m: &Member| (m.identity, Process { name: m.name.clone(), region: m.region.clone() });
        let mut conditions = Conditions {
            processes: self.plan.members.iter().map(process).collect(),
            round_trips_ms: BTreeMap::new(),
            loss_percent: self.plan.tuning.loss_percent,
            cut: self.cut.clone(),
        };
        for (from, trips) in self.network.genesis().round_trips_ms.iter().filter(|_| self.plan.tuning.wan) {
            let trips = trips.iter().map(|(to, &ms)| (to.clone(), ms.into())).collect();
            conditions.round_trips_ms.insert(from.clone(), trips);
        }
        Ok(conditions.write(&self.layout.conditions())?)
    }

    fn prepare(&self, member: &Member) -> Result<()> {
        self.configure(member)?;
        member.peer.map_or(Ok(()), |_| first_start::run(&self.layout.config(&member.name), None))
    }

    fn configure(&self, member: &Member) -> Result<()> {
        let Site { layout, plan, network, .. } = self;
        let account = member.account.as_deref().unwrap_or(ACCOUNT);
        let has_rivals = plan.members.iter().any(|member| member.operator.is_some());
        let key = match (member.peer, &member.archive) {
            (Some(_), _) => member.name.clone(),
            (None, Some(ledger)) => format!("{ledger}.archive"),
            (None, None) => format!("{}.gateway", member.name),
        };
        let common = Common {
            process: configure::Process {
                genesis: layout.genesis(),
                key: layout.key(&key),
                data_dir: layout.data(&member.name),
                checkpoint: None,
                api: member.api,
                block_interval_ms: Some(plan.tuning.block_interval_ms),
                conditions: Some(layout.conditions()),
            },
            tokens: if has_rivals && member.peer.is_none() {
                layout.tokens_of(&member.party())
            } else {
                layout.tokens()
            },
            account: member.operator.is_none().then(|| account.into()),
            tls_certificate: None,
            tls_key: None,
        };
        let role = match (member.peer, &member.archive) {
            // One party runs them all, so any ledger may take on any validator.
            (Some(listen), _) => {
                let ledgers = network.ledgers().iter().map(|ledger| ledger.name.clone()).collect();
                Role::Validator { common, listen, ledgers }
            }
            (None, Some(ledger)) => {
                Role::Archive { process: common.process, region: member.region.clone(), permit: layout.permit(ledger) }
            }
            (None, None) => {
                let key = |ledger: &String| (ledger.clone(), layout.key(&format!("{ledger}.operator")));
                let ledgers = network.ledgers().iter().map(|ledger| &ledger.name);
                let operated = ledgers.filter(|ledger| !has_rivals || member.operator.as_ref() == Some(ledger));
                let operator_key = operated.map(key).collect();
                let account_key = member.operator.is_none().then(|| layout.key(&member.party()));
                Role::Gateway { common, region: member.region.clone(), account_key, traveler_key: None, operator_key }
            }
        };
        files::replace(&layout.config(&member.name), &role.config_text()?, PRIVATE)
    }

    fn save(&self) -> Result<()> {
        files::replace(&self.layout.plan(), &files::json_text(&self.plan)?, PRIVATE)
    }
}

/// A gateway's name and region, with its [`Member::account`] and [`Member::operator`].
type Placed<'a> = (String, &'a str, Option<String>, Option<String>);

/// Deals the regions among the marketplaces. If they are too few, the first has them all, and each rival gets a further gateway.
fn marketplace_gateways<'a>(regions: &[&'a str], rivals: &[String]) -> impl Iterator<Item = Placed<'a>> {
    let (dealt, further) = rivals.split_at(if rivals.len() < regions.len() { rivals.len() } else { 0 });
    let accounts = std::iter::once(None).chain(dealt.iter().cloned().map(Some)).cycle();
    let regional = regions.iter().zip(accounts).map(|(&at, account)| (format!("gateway-{at}"), at, account, None));
    let further = further.iter().zip(regions.iter().cycle().skip(1));
    regional.chain(further.map(|(account, &at)| (format!("gateway-{account}"), at, Some(account.clone()), None)))
}

/// Validators accept the first marketplace's token and the operators'. If it has `rivals`, each party also gets a file with
/// only its own.
fn make_tokens(layout: &Layout, ledgers: &[String], rivals: &[String]) -> Result<()> {
    let first = (format!("{ACCOUNT}.account"), None);
    let operators = ledgers.iter().map(|ledger| (format!("{ledger}.operator"), Some(ledger.as_str())));
    for (party, operator) in std::iter::once(first).chain(operators) {
        let token = tokens::add(&layout.tokens(), operator)?;
        if !rivals.is_empty() {
            tokens::insert(&layout.tokens_of(&party), operator, &token)?;
        }
    }
    rivals.iter().try_for_each(|rival| tokens::add(&layout.tokens_of(&format!("{rival}.account")), None).map(drop))
}

fn make_validator_key(layout: &Layout, ports: &mut Ports, name: &str, region: &str) -> Result<Member> {
    let (peer, api) = (ports.take()?, ports.take()?);
    let holder = Holder::Validator { name: name.into(), region: region.into(), address: peer.to_string() };
    let identity = keygen::generate(&holder, &layout.keys())?.identity();
    Ok(Member {
        name: name.into(),
        region: region.into(),
        identity,
        peer: Some(peer),
        api,
        account: None,
        operator: None,
        archive: None,
    })
}

/// Removes what an interrupted set-up left, and refuses to touch anything else.
fn clear_unfinished(layout: &Layout) -> Result<()> {
    let interrupted = layout.unfinished().exists();
    for path in CONTENTS.iter().map(|name| layout.0.join(name)).filter(|path| path.exists()) {
        match (interrupted, path.is_dir()) {
            (false, _) => bail!("{} is in the way, and is no part of a localnet; choose another --dir", path.display()),
            (true, true) => std::fs::remove_dir_all(&path)?,
            (true, false) => std::fs::remove_file(&path)?,
        }
    }
    files::replace(&layout.unfinished(), "", PRIVATE)
}
