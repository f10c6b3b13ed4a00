//! An operator's say over its pools, given by name or by a pattern such as a date: `retire`, `close`, `reopen`, `rules`
//! and `revoke`.
//!
//! Such a command may take many operations, and be repeated. A pattern can match other pools by then, so operations of
//! several pools would not be the same again. A command whose key is known therefore sends one for each pool.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, bail, ensure};
use chimera_ops::limits::CLOSED_RANGES;
use chimera_ops::{
    Close, Effect, ErrorCode, ListBookings, NamedRules, OpKind, Operation, Outcome, PoolRule, PoolRules, Reason,
    Retire, Revoke, Run, Search, SetRules, Status, UnitList, Units, nfc,
};
use chimera_types::{Hash, Identity};
use clap::builder::NonEmptyStringValueParser;
use serde_json::json;

use super::bulk::{self, POOLS_PER_CHUNK_MAX};
use super::ending::{EXIT_REFUSED, Undone, exit_code};
use super::output::{counted, failure, print_json, printable, show};
use super::target::{Connection, Operator, announce_key};
use super::{catalog, manifest};
use crate::tables::parse_time_ms;
use crate::tables::{Columns, Source, Step, parse_inventory_for};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("which").required(true).multiple(true).args(["pools", "prefix", "containing"])))]
pub struct Selection {
    #[arg(value_name = "POOL", conflicts_with_all = ["prefix", "containing"])]
    pools: Vec<String>,
    /// Every pool whose name starts with this
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    prefix: Option<String>,
    /// Every pool whose name has this in it, such as /2027-07-14
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    containing: Option<String>,
    /// Changes nothing, and lists what would be affected
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    pub(super) by: Operator,
}

/// The pools that a selection names, on a network.
pub(super) struct Selected {
    pub connection: Connection,
    pub ledger: String,
    pub keys: Keys,
    pub pools: Vec<String>,
    /// Why a pattern may match more of them, which only a partition that can't be read still has.
    are_all: Result<()>,
    /// They were listed one by one, so some may be mistyped.
    is_listed: bool,
    pub dry_run: bool,
    pub json: bool,
}

/// The text, in NFC, that each selected pool has in its name.
pub(super) enum Pattern {
    Prefix(String),
    Containing(String),
}

impl Selection {
    pub(super) fn pattern(&self) -> Option<Pattern> {
        let prefix = self.prefix.as_ref().map(|text| Pattern::Prefix(nfc(text).into()));
        prefix.or(self.containing.as_ref().map(|text| Pattern::Containing(nfc(text).into())))
    }

    /// With `retired`, a pattern also matches the pools that are retired.
    pub(super) async fn resolve(self, retired: bool) -> Result<Selected> {
        let Selection { mut pools, prefix, containing, dry_run, by } = self;
        let ((connection, ledger, key), is_listed) = (by.connect().await?, prefix.is_none() && containing.is_none());
        let mut are_all = Ok(());
        if !is_listed {
            let pattern = Search { prefix, containing, retired, ..Search::default() };
            pools = catalog::matching(&connection, &ledger, pattern.clone()).await?;
            if retired {
                let pruned;
                (pruned, are_all) = catalog::matching_elsewhere(&connection, &ledger, &pattern).await;
                pools = BTreeSet::from_iter(pools.into_iter().chain(pruned)).into_iter().collect();
            }
        }
        // Keys follow from the names, however those were spelled.
        let pools = pools.iter().map(|pool| nfc(pool).into()).collect();
        let keys = Keys { key, is_known: by.has_key() };
        Ok(Selected { connection, ledger, keys, pools, are_all, is_listed, dry_run, json: by.target.json })
    }
}

impl Selected {
    /// Does to the pools what `operation` makes of a key, the ledger and some of them. `done` is a word for that.
    pub async fn apply(
        &self,
        done: &str,
        operation: impl Fn(String, String, Vec<String>) -> Operation,
    ) -> Result<ExitCode> {
        let Selected { connection, ledger, keys, pools, dry_run, .. } = self;
        let is_taken = self.is_key_taken(&operation).await?;
        if is_taken || (self.is_listed && !dry_run && pools.len() == 1) {
            let key = if is_taken { keys.key.clone() } else { keys.of(done, pools) };
            let only = operation(key, ledger.clone(), pools.clone());
            let mut outcome = connection.send_for(Some(&keys.key), only.into()).await?;
            // Only the command's key repeats it. A certificate needs the operation's.
            if !(self.json && outcome.is_final()) {
                outcome.key = Some(keys.key.clone());
            }
            return show(&outcome, self.json);
        }
        self.ensure_known().await?;
        if !dry_run {
            self.in_chunks(done, operation).await?;
        }
        match (self.json, dry_run) {
            (true, _) => print_json(&json!({ "ledger": ledger, "pools": pools, "dry_run": dry_run }))?,
            (false, false) => println!("{done} {}.", counted(pools.len(), "pool")),
            (false, true) => {
                pools.iter().for_each(|pool| println!("{}", printable(pool)));
                eprintln!("Found {}. Nothing was changed.", counted(pools.len(), "pool"));
            }
        }
        Ok(ExitCode::SUCCESS)
    }

    /// Claims the command's key with an operation that is always refused, since it names no real pool. Another command may
    /// have that key, or one operation of all the pools, as 0.4.0 and the API send it. Such an operation is repeated as it was.
    async fn is_key_taken(&self, operation: impl Fn(String, String, Vec<String>) -> Operation) -> Result<bool> {
        let Selected { connection, ledger, keys, .. } = self;
        if self.dry_run || !keys.is_known {
            return Ok(false);
        }
        let unreal = connection.limits(ledger).await?.prefix.unwrap_or_default() + &keys.of("Claimed", &[])[..24];
        let claim = operation(keys.key.clone(), ledger.clone(), vec![unreal]);
        let answer = connection.send_for(Some(&keys.key), claim.into()).await?;
        if answer.error.as_ref().is_some_and(|error| error.code == ErrorCode::KeyReused) {
            ensure!(self.is_listed, "another command or operation has the key {}; this run changed nothing", keys.key);
            return Ok(true);
        }
        bulk::written(Ok(answer)).with_context(|| format!("this run changed nothing; {}", keys.advice())).map(|_| false)
    }

    /// A pattern that matches nothing is probably mistyped. Only `retire` leaves its own pattern with no match.
    pub fn ensure_any(&self) -> Result<&Selected> {
        ensure!(!self.pools.is_empty(), Undone::Refused(format!("no pool of {} matches", self.ledger)));
        Ok(self)
    }

    /// For what the ledger doesn't judge as a whole: a dry run, or several operations.
    pub async fn ensure_known(&self) -> Result<()> {
        let listed = if self.is_listed { &self.pools[..] } else { &[] };
        catalog::ensure_known_or_booked(&self.connection, &self.ledger, listed)
            .await
            .context("this run changed nothing")
    }

    pub async fn in_chunks(
        &self,
        done: &str,
        operation: impl Fn(String, String, Vec<String>) -> Operation,
    ) -> Result<()> {
        let chunk = |pools: &[String]| operation(self.keys.of(done, pools), self.ledger.clone(), pools.to_vec());
        write_all(&self.connection, &self.keys, self.keys.chunks(&self.pools).map(chunk).collect()).await
    }
}

/// The keys of a command's operations, which follow from its own.
pub(super) struct Keys {
    key: String,
    /// The user has it, and can repeat the command with it.
    is_known: bool,
}

impl Keys {
    pub fn make_known(&mut self) {
        if !std::mem::replace(&mut self.is_known, true) {
            announce_key(&self.key);
        }
    }

    fn chunks<'a>(&self, pools: &'a [String]) -> std::slice::Chunks<'a, String> {
        pools.chunks(if self.is_known { 1 } else { POOLS_PER_CHUNK_MAX })
    }

    /// `step` tells apart what one command does to the same pools.
    pub fn of(&self, step: &str, pools: &[String]) -> String {
        format!("chunk-{}", hex::encode(&Hash::of("chimera/1/chunk", &(step, &self.key, pools)).0[..16]))
    }

    pub fn advice(&self) -> String {
        if self.is_known {
            format!("repeat the command with --key {}", self.key)
        } else {
            "run the command again".into()
        }
    }
}

async fn write_all(connection: &Connection, keys: &Keys, operations: Vec<Operation>) -> Result<()> {
    let revoked = BTreeMap::from_iter(operations.iter().filter_map(|operation| match operation {
        Operation::Revoke(Revoke { key, pools, .. }) => Some((key.clone(), pools.join(", "))),
        _ => None,
    }));
    let mut refusals = refusals(connection, keys, operations).await?;
    let late = refusals.extract_if(.., |outcome| has_come_late(outcome)).count();
    let Some(first) = refusals.first() else {
        let problem = "the pools that have had a higher version keep their counts, and any others have this one";
        ensure!(late == 0, Undone::Refused(problem.into()));
        return Ok(());
    };
    let names = refusals.iter().filter_map(|refusal| revoked.get(refusal.key.as_ref()?));
    names.for_each(|pools| eprintln!("Not revoked: {}", printable(pools)));
    Err(failure(first).context("some pools are left as they were"))
}

/// Whether some or all of a count's pools have had a higher version.
pub fn has_come_late(outcome: &Outcome) -> bool {
    outcome.reason == Some(Reason::StaleVersion) || outcome.effect == Some(Effect::Superseded)
}

async fn refusals(connection: &Connection, keys: &Keys, operations: Vec<Operation>) -> Result<Vec<Outcome>> {
    operations.iter().try_for_each(Operation::validate)?;
    let mut refusals = Vec::new();
    let note = |outcome| {
        refusals.extend(Some(outcome).filter(|own: &Outcome| own.status == Status::Refused || has_come_late(own)))
    };
    let written = bulk::write(connection, "Sending", operations, note).await;
    written.with_context(|| format!("some pools may be left; {}", keys.advice()))?;
    Ok(refusals)
}

pub async fn retire(selection: Selection) -> Result<ExitCode> {
    selection
        .resolve(false)
        .await?
        .apply("Retired", |key, ledger, pools| Operation::Retire(Retire { key, ledger, pools }))
        .await
}

#[derive(clap::Args)]
pub struct CloseArgs {
    /// The units in an inventory file, such as the list of those that a recovery has closed
    #[arg(long, value_name = "FILE", group = "which")]
    #[arg(conflicts_with_all = ["pools", "prefix", "containing", "units", "dry_run"])]
    list: Option<PathBuf>,
    #[command(flatten)]
    columns: Columns,
    /// Only these units, such as 101-102,110 [default: all]
    #[arg(long)]
    units: Option<String>,
    #[command(flatten)]
    selection: Selection,
}

pub async fn close(CloseArgs { list, columns, units, selection }: CloseArgs, closes: bool) -> Result<ExitCode> {
    let (done, kind): (_, fn(Close) -> Operation) =
        if closes { ("Closed", Operation::Close) } else { ("Reopened", Operation::Reopen) };
    if let Some(list) = list {
        let kind = |close: Close| kind(Close { spare_later: close.spare_later && !closes, ..close });
        return close_listed(&columns.read(&list)?, &selection.by, done, kind).await;
    }
    let operation = |key, ledger, pools| {
        kind(Close { key, ledger, pools, units: units.clone().map(UnitList::Ranges), spare_later: false })
    };
    selection.resolve(false).await?.ensure_any()?.apply(done, operation).await
}

/// The fewest operations' worth, since a pool's closures may be too scattered halfway through them. None is a whole pool,
/// whose reopening would leave out what a recovery has closed.
fn portions(units: Units) -> Vec<Units> {
    if units == Units::every() {
        let last = Units::from(Run { first: u16::MAX, last: u16::MAX });
        return vec![units.without(&last), last];
    }
    units.runs().chunks(CLOSED_RANGES.most).map(|runs| runs.iter().copied().collect()).collect()
}

async fn close_listed(
    source: &Source,
    by: &Operator,
    done: &str,
    kind: impl Fn(Close) -> Operation,
) -> Result<ExitCode> {
    let (connection, ledger, key) = by.connect().await?;
    let keys = Keys { key, is_known: by.has_key() };
    let (rows, mut alike) =
        (parse_inventory_for(Step::Reopen, source, &connection.network)?, BTreeMap::<_, Vec<_>>::new());
    if let Some(row) = rows.iter().find(|row| connection.network.ledger(row.ledger).name != ledger) {
        bail!("row {} is of another ledger than {ledger}", row.number);
    }
    if let Some(row) = rows.iter().find(|row| row.count.is_some()) {
        bail!("row {} has a capacity, and names no units", row.number);
    }
    for rows in rows.chunk_by(|a, b| a.pool == b.pool) {
        let units: Units = rows.iter().flat_map(|row| row.units.runs()).copied().collect();
        portions(units).iter().for_each(|units| alike.entry(units.to_string()).or_default().push(rows[0].pool.clone()));
    }
    let spare_later = rows.iter().any(|row| row.is_closed_by_recovery);
    let chunks = alike.iter().flat_map(|(units, pools)| keys.chunks(pools).map(move |pools| (units, pools)));
    let operation = |done: &str, (units, pools): (&String, &[String])| {
        let (key, units) = (keys.of(&format!("{done} {units}"), pools), Some(UnitList::Ranges(units.clone())));
        kind(Close { key, ledger: ledger.clone(), pools: pools.to_vec(), units, spare_later })
    };
    let pools = Vec::from_iter(BTreeSet::from_iter(alike.values().flatten().cloned()));
    // Only a write tells a pruned pool, which the ledger passes over, from a wrong name. It changes nothing for either.
    let unknown = catalog::unknown(&connection, &ledger, &pools).await?;
    let trial = |(units, pools): (_, &[String])| {
        let pools = Vec::from_iter(pools.iter().filter(|pool| unknown.contains(&*nfc(pool))).cloned());
        (!pools.is_empty()).then(|| operation("Tried", (units, &pools)))
    };
    let trials = Vec::from_iter(chunks.clone().filter_map(trial));
    if !trials.is_empty() && !refusals(&connection, &keys, trials).await?.is_empty() {
        return Err(anyhow!(catalog::refusal_of(&ledger, &unknown)).context("nothing was changed"));
    }
    write_all(&connection, &keys, chunks.map(|chunk| operation(done, chunk)).collect()).await?;
    match by.target.json {
        true => print_json(&json!({ "ledger": ledger, "pools": pools, "dry_run": false }))?,
        false => println!("{done} units of {}.", counted(pools.len(), "pool")),
    }
    Ok(ExitCode::SUCCESS)
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("rules").required(true).multiple(true)))]
pub struct RulesArgs {
    /// A booking may take the free units from any of the ledger's partitions
    #[arg(long, group = "rules")]
    shared: bool,
    /// The most units of each pool that one account may hold, in all partitions together
    #[arg(long, group = "rules", value_name = "COUNT")]
    max_per_account: Option<u32>,
    /// A minimum stay: the fewest adjoining nights in a leg, by the dates that end the pools' names
    #[arg(long, group = "rules", value_name = "COUNT")]
    min_nights: Option<u8>,
    /// The fewest pools of any kind in a leg
    #[arg(long, group = "rules", value_name = "COUNT")]
    min_pools: Option<u8>,
    /// The longest hold
    #[arg(long, group = "rules", value_name = "MS")]
    max_hold_ms: Option<u64>,
    /// When sales end, such as 2027-07-14T08:00:00+02:00
    #[arg(long, group = "rules", value_name = "TIME", value_parser = parse_time_ms)]
    sell_until: Option<u64>,
    /// Until when the bookings made from now on can be cancelled or replaced
    #[arg(long, group = "rules", value_name = "TIME", value_parser = parse_time_ms)]
    cancel_until: Option<u64>,
    /// Sells only on offers that one of these public keys has signed
    #[arg(long, group = "rules", value_name = "IDENTITIES", value_delimiter = ',')]
    offer_keys: Option<Vec<Identity>>,
    /// Bars all sales, until --lift stop_sell. It leaves closed units as they are
    #[arg(long, group = "rules")]
    stop_sell: bool,
    /// Lifts these rules, such as shared,max_per_account
    #[arg(long, group = "rules", value_name = "RULES", value_delimiter = ',', value_parser = parse_rule)]
    lift: Vec<PoolRule>,
    /// Lifts every rule that isn't given [default: leaves those as they are]
    #[arg(long)]
    replace: bool,
    /// Lifts every rule
    #[arg(long, group = "rules", conflicts_with_all = ["shared", "max_per_account", "min_nights", "min_pools", "max_hold_ms", "sell_until", "cancel_until", "offer_keys", "stop_sell"])]
    none: bool,
    #[command(flatten)]
    selection: Selection,
}

fn parse_rule(name: &str) -> Result<PoolRule> {
    let names = || Vec::from_iter(PoolRule::ALL.iter().map(|rule| rule.name())).join(", ");
    PoolRule::named(name).with_context(|| format!("the rules are {}", names()))
}

pub async fn rules(args: RulesArgs) -> Result<ExitCode> {
    let RulesArgs {
        shared,
        max_per_account,
        min_nights,
        min_pools,
        max_hold_ms,
        sell_until: sell_until_ms,
        cancel_until: cancel_until_ms,
        offer_keys,
        stop_sell,
        lift,
        replace,
        none,
        selection,
    } = args;
    let given = NamedRules::from(PoolRules {
        capacity: None,
        shared,
        min_pools,
        max_hold_ms,
        sell_until_ms,
        cancel_until_ms,
        max_per_account,
        min_nights,
        offer_keys: offer_keys.map(Into::into),
        stop_sell,
    });
    if let Some(rule) = lift.iter().find(|&&rule| given.has(rule)) {
        bail!("{} is both set and lifted", rule.name());
    }
    let (rules, merge) = (lift.into_iter().fold(given, NamedRules::naming), !(replace || none));
    let operation = |key, ledger, pools| {
        Operation::SetRules(SetRules { key, ledger, pools, rules: rules.clone(), merge, create: false })
    };
    selection.resolve(false).await?.ensure_any()?.apply("Set the rules of", operation).await
}

#[derive(clap::Args)]
#[command(mut_group("which", |which| which.arg("booking")))]
pub struct RevokeArgs {
    /// Why, for the feeds
    #[arg(long, required_unless_present = "dry_run")]
    reason: Option<String>,
    /// One booking, in place of pools
    #[arg(long, requires_all = ["account", "partition"])]
    #[arg(conflicts_with_all = ["pools", "prefix", "containing", "units", "keep_open", "dry_run"])]
    booking: Option<String>,
    #[arg(long, requires = "booking")]
    account: Option<String>,
    #[arg(long, requires = "booking")]
    partition: Option<String>,
    /// Leaves the units on sale [default: closes them first]
    #[arg(long)]
    keep_open: bool,
    /// Only these units, such as 101-102,110 [default: all]
    #[arg(long)]
    units: Option<String>,
    #[command(flatten)]
    selection: Selection,
}

pub async fn revoke(args: RevokeArgs) -> Result<ExitCode> {
    let RevokeArgs { reason, booking, account, partition, keep_open, units, selection } = args;
    let (reason, units) = (reason.unwrap_or_default(), units.map(UnitList::Ranges));
    if let Some(partition) = partition {
        let (connection, ledger, key) = selection.by.connect().await?;
        let partition = Some(connection.partition(&partition)?);
        let revoke = Revoke { key, ledger, reason, partition, account, booking, ..Revoke::default() };
        return show(&connection.send(Operation::Revoke(revoke)).await?, selection.by.target.json);
    }
    // The bookings on a retired pool stand until they are revoked.
    let mut selected = selection.resolve(true).await?;
    selected.ensure_any()?;
    selected.ensure_known().await?;
    if selected.dry_run {
        let Selected { connection, ledger, pools, json, .. } = selected;
        let list = ListBookings { ledger, pools, units, ..ListBookings::default() };
        return manifest::print(&connection, (list, manifest::Names::Known), json).await.map(|()| ExitCode::SUCCESS);
    }
    // Under a new key, a repeat would end the bookings that were made since.
    selected.keys.make_known();
    let revoke = |key, ledger, pools| {
        Operation::Revoke(Revoke {
            key,
            ledger,
            pools,
            units: units.clone(),
            reason: reason.clone(),
            ..Revoke::default()
        })
    };
    if !keep_open {
        // Nothing is closed for a revocation that would be turned away.
        revoke(selected.keys.key.clone(), selected.ledger.clone(), vec!["any".into()]).validate()?;
        let may_revoke = selected.connection.limits(&selected.ledger).await?.allow(OpKind::Revoke);
        ensure!(may_revoke, "this token is limited, and may not revoke; this run changed nothing");
    }
    let closes = !keep_open && !selected.is_key_taken(revoke).await?;
    if closes {
        selected
            .in_chunks("Closed", |key, ledger, pools| {
                Operation::Close(Close { key, ledger, pools, units: units.clone(), spare_later: false })
            })
            .await?;
    }
    let revoked = selected.apply("Revoked the bookings on", revoke).await;
    let code = revoked.as_ref().map_or_else(exit_code, |code| *code);
    if code == EXIT_REFUSED.into() {
        let closed = if closes { "The pools are closed. " } else { "" };
        eprintln!(
            "{closed}Bookings may still stand where the revocation is refused, and a repeat gets the same answer. A pool that \
             is refused as retired was revoked for this reason under an earlier release, and needs another --reason."
        );
    } else if closes && code != ExitCode::SUCCESS {
        eprintln!("The pools are closed, and their bookings may still stand. To finish, {}.", selected.keys.advice());
    }
    revoked?;
    selected.are_all.with_context(|| format!("bookings on pruned pools may be left; {}", selected.keys.advice()))?;
    Ok(code)
}
