//! `chimera stock import`: loads an inventory file, however often it is run.
//!
//! Rows with units that were ever withdrawn are set aside first, since the ledger would take those as new stock. The
//! others go as one operation for each chunk of pools with the same units and partition, under a key that is the digest
//! of its contents. Where a changed file gives a chunk that the ledger has in part, its rows are taken one by one. A
//! repeated key says only that its rows were once loaded, so the ledger is asked whether it still has them.
//!
//! Rules go before the stock, so that no unit is on sale without them. A row that fails must not change them, so the rows
//! of a pool that exists are judged before its rules are sent.

mod counts;
mod finding;
mod rules;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Error, Result, anyhow, bail};
use chimera_ops::limits::SIDES_MAX;
use chimera_ops::{Operation, Outcome, Reason, Status, Stock, Units};
use chimera_types::{Hash, LedgerId, Network, PartitionId};
use serde::Serialize;

use super::bulk::{self, POOLS_PER_CHUNK_MAX};
use super::catalog;
use super::departures::Withdrawals;
use super::ending::{Undone, is_pending};
use super::output::{counted, failure, is_other_body, print_json};
use super::target::{Connection, Target};
use crate::progress::{self, Progress};
use crate::tables::{Columns, StockRow, lookalike_problem, parse_inventory};

const FAILURES_SHOWN_MAX: usize = 100;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Loads CSV with the columns ledger, pool, units and partition, or ledger, pool, capacity and version, and optionally
    /// one for each rule of a pool. It checks the whole file first, and is safe to run again
    Import {
        file: PathBuf,
        /// Only checks the file
        #[arg(long)]
        dry_run: bool,
        /// Puts all of a row's units on sale that the ledger lacks, even if they were withdrawn
        #[arg(long)]
        restock: bool,
        /// Puts the file's rules in force also in the pools to which it adds no units
        #[arg(long)]
        set_rules: bool,
        #[command(flatten)]
        columns: Columns,
        #[command(flatten)]
        target: Target,
    },
}

/// What to do about a row that was loaded before, and whose units have left the ledger.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Withdrawn {
    Report,
    Restock,
    Ignore,
}

#[derive(Default, Serialize)]
pub struct Summary {
    rows: usize,
    units: usize,
    loaded: usize,
    already_loaded: usize,
    /// How many pools had other rules than the file's, and have those now.
    rules_changed: usize,
    /// The rows that weren't restocked, since their pools' counts leave no room for them.
    #[serde(skip_serializing_if = "is_zero")]
    beyond_counts: usize,
    /// By row.
    failed: BTreeMap<usize, String>,
    /// Some of those are not merely pending.
    #[serde(skip)]
    hopeless: bool,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

pub async fn run(Command::Import { file, dry_run, restock, set_rules, columns, target }: Command) -> Result<()> {
    let withdrawn = if restock { Withdrawn::Restock } else { Withdrawn::Report };
    let source = columns.read(&file)?;
    let summary = if dry_run {
        Summary::of(&parse_inventory(&source, &*target.grown_network().await?)?)
    } else {
        let connection = target.connect().await?;
        load(&connection, &parse_inventory(&source, &connection.network)?, withdrawn, set_rules).await
    };
    let Summary { loaded, already_loaded, .. } = summary;
    let (rows, units) = (counted(summary.rows, "row"), counted(summary.units, "unit"));
    match (target.json, dry_run) {
        (true, _) => print_json(&summary)?,
        (false, true) => println!("The file is sound: {rows}, with {units}. Nothing was loaded."),
        (false, false) => println!("{rows}: {loaded} loaded, {already_loaded} already there."),
    }
    if summary.rules_changed > 0 && !target.json {
        println!("The file's rules have replaced those of {}.", counted(summary.rules_changed, "pool"));
    }
    if summary.beyond_counts > 0 && !target.json {
        let rows = counted(summary.beyond_counts, "row");
        println!(
            "Left out, since a pool with a count takes no units beyond that: {rows}. Send those pools' counts again."
        );
    }
    summary.ensure_complete()
}

impl Summary {
    fn of(rows: &[StockRow]) -> Summary {
        let units = |row: &StockRow| row.units.len() + row.count.and_then(|count| count.units).unwrap_or(0) as usize;
        Summary { rows: rows.len(), units: rows.iter().map(units).sum(), ..Summary::default() }
    }

    pub fn ensure_complete(&self) -> Result<()> {
        if self.failed.is_empty() {
            return Ok(());
        }
        let shown = self.failed.iter().take(FAILURES_SHOWN_MAX).map(|(row, why)| format!("\n  row {row}: {why}"));
        let rows = counted(self.failed.len(), "row");
        if !self.hopeless {
            bail!(Undone::Pending(format!(
                "{rows} may yet be loaded. Run the import again{}",
                shown.collect::<String>()
            )));
        }
        bail!("{rows} failed. It is safe to run the import again{}", shown.collect::<String>())
    }
}

/// `rows` are sorted as [`parse_inventory`] leaves them. With `sets_rules`, a pool gets their rules even if it gets no stock.
pub async fn load(connection: &Connection, rows: &[StockRow], withdrawn: Withdrawn, sets_rules: bool) -> Summary {
    let bar = progress::bar("Stocking rows", rows.len());
    let restocks = withdrawn == Withdrawn::Restock;
    let mut import =
        Import { connection, summary: Summary::of(rows), bar, sets_rules, restocks, shared: BTreeSet::new() };
    for rows in rows.chunk_by(|a, b| a.ledger == b.ledger) {
        let (ledger, (counts, rows)): (_, (Rows, Rows)) =
            (rows[0].ledger, rows.iter().partition(|row| row.count.is_some()));
        if !counts.is_empty()
            && let Err(error) = import.load_counts(ledger, counts.clone(), withdrawn).await
        {
            import.fail(&counts, &error);
        }
        let already_loaded = import.summary.already_loaded;
        if !rows.is_empty()
            && let Err(error) = import.load_ledger(ledger, &rows, withdrawn).await
        {
            // A row whose units are there may lack its rules.
            import.summary.already_loaded = already_loaded;
            import.fail(&rows, &error);
        }
    }
    import.summary
}

type Rows<'a> = Vec<&'a StockRow>;
/// Rows, each with those of its units that have not been found.
type Lacking<'a> = Vec<(&'a StockRow, Units)>;

fn whole(row: &StockRow) -> (&StockRow, Units) {
    (row, row.units.clone())
}

/// The rows that were not loaded just now.
#[derive(Default)]
struct Sorted<'a> {
    /// The ledger has their chunk in part.
    mixed: Rows<'a>,
    /// Their chunk's key was used before.
    repeated: Rows<'a>,
    retired: Rows<'a>,
}

struct Import<'a> {
    connection: &'a Connection,
    summary: Summary,
    bar: Progress,
    sets_rules: bool,
    restocks: bool,
    /// The pools that reads have shown to be shared.
    shared: BTreeSet<String>,
}

impl Import<'_> {
    /// An error comes before anything is stocked.
    async fn load_ledger(&mut self, ledger: LedgerId, rows: &[&StockRow], withdrawn: Withdrawn) -> Result<()> {
        let (connection, pools) = (self.connection, BTreeSet::from_iter(rows.iter().map(|row| &*row.pool)));
        let name = &connection.network.ledger(ledger).name;
        let [not_on_sale, retired] = catalog::off_sale(connection, name, pools.clone()).await?;
        let existing = &pools - &not_on_sale;
        let past = match withdrawn {
            Withdrawn::Restock => Withdrawals::default(),
            _ => Withdrawals::read(connection, ledger, &pools, &existing).await?,
        };

        let (retired, rows): (Rows, Rows) = rows.iter().copied().partition(|row| retired.contains(&*row.pool));
        self.settle_retired(&retired, withdrawn);
        let rows = self.fail_lookalikes(name, rows, &existing).await?;

        let mut differing = self.find_differing(name, &rows, &existing).await?;
        let (early, mut others): (Rows, Rows) =
            rows.iter().copied().partition(|row| differing.contains_key(&*row.pool));
        let was_withdrawn = |row: &StockRow| past.among(&row.pool, &row.units).is_some();
        let mut lacking = self.find_absent(ledger, early.iter().copied().map(whole).collect()).await;
        if !lacking.is_empty() {
            self.fail_unreachable(name, &mut lacking).await?;
        }
        let new = lacking.extract_if(.., |(row, missing)| *missing == row.units && !was_withdrawn(row));
        others.extend(new.map(|(row, _)| row));
        others.sort_by_key(|row| (&row.pool, row.number));
        let mut to_restock = self.judge(ledger, lacking, &past, withdrawn).await;

        let failed = early.iter().filter(|row| self.summary.failed.contains_key(&row.number));
        let failed = BTreeMap::from_iter(failed.map(|row| (&*row.pool, row.number)));
        let mut goes_on = |row: &StockRow| {
            let Some(number) = failed.get(&*row.pool) else { return true };
            self.fail(&[row], &anyhow!("it needs the pool's new rules, which aren't set until row {number} is mended"));
            false
        };
        others.retain(|row| goes_on(row));
        to_restock.retain(|(row, _)| goes_on(row));
        differing.retain(|pool, _| !failed.contains_key(pool));
        if !self.sets_rules {
            let growing =
                BTreeSet::from_iter(others.iter().chain(to_restock.iter().map(|(row, _)| row)).map(|row| &*row.pool));
            self.leave_rules(differing.extract_if(.., |pool, _| !growing.contains(pool)).collect(), withdrawn);
        }
        let gets_rules = |row: &&StockRow| !existing.contains(&*row.pool) || differing.contains_key(&*row.pool);
        let set = self.set_rules(ledger, rows.iter().copied().filter(gets_rules)).await;
        set.context("only some of the file's rules may have been set")?;
        self.summary.rules_changed += differing.len();

        let (set_aside, others): (Rows, Rows) = others.into_iter().partition(|row| was_withdrawn(row));
        let mut lacking = self.stock_all(ledger, &others, withdrawn).await;
        lacking.extend(set_aside.into_iter().map(whole));
        to_restock.extend(self.judge(ledger, lacking, &past, withdrawn).await);
        self.restock_parts(to_restock).await;
        for row in early.iter().filter(|row| differing.contains_key(&*row.pool)) {
            self.summary.failed.entry(row.number).and_modify(|why| *why += "; the pool has the file's rules now");
        }
        Ok(())
    }

    /// Fails the rows whose new pool could be taken for one that the ledger has, and returns the others.
    async fn fail_lookalikes<'r>(
        &mut self,
        ledger: &str,
        mut rows: Rows<'r>,
        existing: &BTreeSet<&str>,
    ) -> Result<Rows<'r>> {
        let mut new = BTreeSet::from_iter(rows.iter().map(|row| &*row.pool).filter(|pool| !existing.contains(pool)));
        rows.iter().filter(|row| row.is_exact).for_each(|row| _ = new.remove(&*row.pool));
        let lookalikes = catalog::lookalikes(self.connection, ledger, &new).await?;
        for row in rows.extract_if(.., |row| lookalikes.contains_key(&*row.pool)) {
            self.fail(&[row], &anyhow!(lookalike_problem(&row.pool, "the ledger's", &lookalikes[&*row.pool])));
        }
        Ok(rows)
    }

    /// Fails the rows that the ledger would refuse for their partition.
    async fn fail_unreachable(&mut self, ledger: &str, rows: &mut Lacking<'_>) -> Result<()> {
        let (connection, network) = (self.connection, &self.connection.network);
        let status = connection.status_at(connection.operator(ledger), |partition| partition == ledger).await?;
        let Some(own) = status.ledgers.into_iter().find(|one| one.name == ledger) else { return Ok(()) };
        let partitions = BTreeSet::from_iter(rows.iter().map(|(row, _)| row.partition));
        for partition in partitions {
            let Some(why) = bar_to(partition, network, (&own.disallowed, &own.opened)) else { continue };
            let barred = Vec::from_iter(rows.extract_if(.., |(row, _)| row.partition == partition).map(|(row, _)| row));
            self.fail(&barred, &anyhow!("{ledger} {why}"));
        }
        Ok(())
    }

    /// Returns the rows that the ledger has in part.
    async fn stock_all<'r>(&mut self, ledger: LedgerId, rows: &[&'r StockRow], withdrawn: Withdrawn) -> Lacking<'r> {
        let Sorted { mut mixed, mut repeated, mut retired } = self.stock(ledger, chunks(rows), "").await;
        let (restocks, mut partial) = (self.restocks, Lacking::new());
        if restocks {
            mixed.append(&mut repeated);
        }
        let mut absent = self.find_absent(ledger, mixed.into_iter().map(whole).collect()).await;
        for may_wait in [restocks, false] {
            partial.extend(absent.extract_if(.., |(row, missing)| *missing != row.units));
            // These rows' own keys may have been used before their units were withdrawn.
            let salt = if restocks { new_salt() } else { String::new() };
            let mut singly = self.stock(ledger, absent.drain(..).map(|(row, _)| vec![row]).collect(), &salt).await;
            repeated.append(&mut singly.repeated);
            retired.append(&mut singly.retired);
            let refused = singly.mixed.into_iter().map(whole);
            match may_wait {
                // The base chain refuses withdrawn units until word of that has come from their partition.
                true => absent = self.find_lost(ledger, refused.collect()).await,
                false => partial.extend(refused),
            }
        }

        self.settle_retired(&retired, withdrawn);
        if withdrawn == Withdrawn::Ignore {
            self.succeed(repeated.len(), false);
            return partial;
        }
        let lost = self.find_lost(ledger, repeated.into_iter().map(whole).collect()).await;
        for (row, gone) in self.rule_out_pulls(ledger, lost).await {
            self.fail(&[row], &has_left(gone));
        }
        partial
    }

    fn settle_retired(&mut self, rows: &[&StockRow], withdrawn: Withdrawn) {
        match withdrawn {
            Withdrawn::Ignore => self.succeed(rows.len(), false),
            _ => self.fail(rows, &anyhow!("the pool is retired")),
        }
    }

    /// Settles rows that can't be stocked as they are, and writes nothing. Returns those whose missing units are to be
    /// restocked.
    async fn judge<'r>(
        &mut self,
        ledger: LedgerId,
        mut rows: Lacking<'r>,
        past: &Withdrawals,
        withdrawn: Withdrawn,
    ) -> Lacking<'r> {
        let set_aside = Vec::from_iter(rows.extract_if(.., |(row, _)| past.among(&row.pool, &row.units).is_some()));
        match &past.unread {
            _ if withdrawn == Withdrawn::Ignore => self.succeed(set_aside.len(), false),
            Some(error) => {
                self.find_absent(ledger, set_aside).await.iter().for_each(|(row, _)| self.fail(&[row], error))
            }
            None => rows.extend(set_aside),
        }
        let (mut rows, mut to_restock) = (self.find_lost(ledger, rows).await, Lacking::new());
        if withdrawn == Withdrawn::Restock {
            // No feed need show that they left, since a recovery may have lost their stocking and restored the others.
            to_restock.extend(rows.extract_if(.., |(row, missing)| *missing != row.units));
        } else {
            let unexplained = rows.extract_if(.., |(row, missing)| past.among(&row.pool, missing).is_none()).collect();
            rows.extend(self.rule_out_pulls(ledger, unexplained).await);
        }
        for (row, missing) in rows {
            let why = past.among(&row.pool, &missing).map_or_else(
                || anyhow!("the ledger has these units but for {missing}; to add those, give them their own row"),
                has_left,
            );
            self.fail(&[row], &why);
        }
        to_restock
    }

    /// Loads the missing units as rows of their own.
    async fn restock_parts(&mut self, rows: Lacking<'_>) {
        let parts = Vec::from_iter(rows.into_iter().flat_map(|(row, missing)| {
            let chunks = missing.runs().chunks(chimera_ops::limits::RANGES_MAX);
            Vec::from_iter(chunks.map(|runs| row.part(runs.iter().copied().collect())))
        }));
        if parts.is_empty() {
            return;
        }
        let Summary { mut failed, hopeless, beyond_counts, .. } =
            Box::pin(load(self.connection, &parts, Withdrawn::Restock, false)).await;
        // A row counts once, however many parts it took.
        let rest = parts.chunk_by(|a, b| a.number == b.number).count() - failed.len();
        let beyond_counts = beyond_counts.min(rest);
        self.succeed(rest - beyond_counts, true);
        self.bar.inc((failed.len() + beyond_counts) as u64);
        self.summary.beyond_counts += beyond_counts;
        self.summary.failed.append(&mut failed);
        self.summary.hopeless |= hopeless;
    }

    async fn stock<'r>(&mut self, ledger: LedgerId, chunks: Vec<Rows<'r>>, salt: &str) -> Sorted<'r> {
        let Connection { network, .. } = self.connection;
        let (client, mut sorted) = (self.connection.operator(&network.ledger(ledger).name), Sorted::default());
        let (operations, mut refused_before) = (chunks.iter().map(|chunk| operation(network, chunk, salt)), Vec::new());
        let sent = bulk::send(client, operations, |index, answer| {
            let chunk = &chunks[index];
            // A gateway that lacked an addition has taken the same rows for another partition.
            if salt.is_empty() && answer.as_ref().is_ok_and(is_other_body) {
                return refused_before.push(chunk.clone());
            }
            match bulk::written(answer) {
                Ok(outcome) if outcome.status == Status::Committed && is_repeat(&outcome) => {
                    sorted.repeated.extend(chunk)
                }
                Ok(outcome) if outcome.status == Status::Committed => self.succeed(chunk.len(), true),
                Ok(Outcome { reason: Some(Reason::Retired), .. }) if chunk.len() == 1 => sorted.retired.extend(chunk),
                Ok(Outcome { reason: Some(Reason::AlreadyStocked | Reason::Retired), .. }) => {
                    sorted.mixed.extend(chunk)
                }
                Ok(Outcome { reason: Some(Reason::HasCapacity), .. }) if chunk.len() > 1 => sorted.mixed.extend(chunk),
                Ok(outcome) if is_repeat(&outcome) && salt.is_empty() => refused_before.push(chunk.clone()),
                Ok(Outcome { reason: Some(Reason::HasCapacity), .. }) if self.restocks => {
                    self.summary.beyond_counts += 1;
                    self.bar.inc(1);
                }
                Ok(Outcome { reason: Some(Reason::HasCapacity), .. }) => self.fail(
                    chunk,
                    &anyhow!("the pool has a count, which leaves no room for these units; send a higher one"),
                ),
                Ok(outcome) => self.fail(chunk, &failure(&outcome)),
                Err(error) => self.fail(chunk, &error),
            }
        });
        sent.await;
        if !refused_before.is_empty() {
            // A refusal is final for its key, but its cause may have passed.
            let Sorted { mixed, repeated, retired } = Box::pin(self.stock(ledger, refused_before, &new_salt())).await;
            sorted.mixed.extend(mixed);
            sorted.repeated.extend(repeated);
            sorted.retired.extend(retired);
        }
        sorted
    }

    fn succeed(&mut self, rows: usize, new: bool) {
        *(if new { &mut self.summary.loaded } else { &mut self.summary.already_loaded }) += rows;
        self.bar.inc(rows as u64);
    }

    fn fail(&mut self, rows: &[&StockRow], error: &Error) {
        let why = format!("{error:#}");
        self.summary.hopeless |= !rows.is_empty() && !is_pending(error);
        self.summary.failed.extend(rows.iter().map(|row| (row.number, why.clone())));
        self.bar.inc(rows.len() as u64);
    }
}

/// Why a ledger takes no stock for a partition, given the partners that it doesn't allow and the partitions that it has opened.
fn bar_to(partition: PartitionId, network: &Network, (disallowed, opened): (&[String], &[String])) -> Option<String> {
    let is_member =
        |name: &&String| network.ledger_named(name).is_some_and(|id| network.ledgers_of(partition).contains(&id));
    let is_new = partition.is_opened() && !opened.contains(&network.partition_name(partition).into());
    match disallowed.iter().find(is_member) {
        Some(partner) => Some(format!("doesn't allow {partner} as a partner")),
        None => (is_new && opened.len() >= SIDES_MAX)
            .then(|| format!("has opened {SIDES_MAX} partitions, which is the most")),
    }
}

/// Makes a chunk's key one that was never used.
fn new_salt() -> String {
    jiff::Timestamp::now().as_nanosecond().to_string()
}

fn has_left(gone: Units) -> Error {
    anyhow!(
        "units {gone} were loaded before, and have been withdrawn or retired since; take them out of the file, or put \
         them back on sale with --restock"
    )
}

/// A chunk ends after any pool whose digest starts with a zero byte, so a new row shifts no chunk far from its own.
fn chunks<'r>(rows: &[&'r StockRow]) -> Vec<Rows<'r>> {
    let mut alike = BTreeMap::<_, Rows>::new();
    rows.iter().for_each(|&row| alike.entry((row.partition, row.units.to_string())).or_default().push(row));
    let stretches =
        alike.values().flat_map(|rows| rows.split_inclusive(|row| Hash::of_bulk(row.pool.as_bytes()).0[0] == 0));
    stretches.flat_map(|stretch| stretch.chunks(POOLS_PER_CHUNK_MAX)).map(<[_]>::to_vec).collect()
}

fn operation(network: &Network, chunk: &[&StockRow], salt: &str) -> Operation {
    let StockRow { ledger, units, partition, .. } = chunk[0];
    let pools: Vec<String> = chunk.iter().map(|row| row.pool.clone()).collect();
    let digest = Hash::of("chimera/1/import", &(ledger, partition, units, &pools));
    Operation::Stock(Stock {
        key: format!("import-{}{salt}", hex::encode(&digest.0[..16])),
        ledger: network.ledger(*ledger).name.clone(),
        pool: None,
        pools,
        units: units.to_string(),
        partition: network.partition_name(*partition).into(),
    })
}

/// A repeated key is proven by a later block than the one in which it took effect.
fn is_repeat(outcome: &Outcome) -> bool {
    let proof = outcome.certificate.as_ref().and_then(|certificate| certificate.proof.as_ref());
    proof.is_some_and(|proof| outcome.height < Some(proof.header.draft.height))
}

#[cfg(test)]
mod tests {
    use chimera_types::{Card, Genesis, Ledger, Secret, SetId, Validator, ValidatorSet};

    use super::*;

    #[test]
    fn a_ledger_with_no_room_for_a_partition_takes_stock_only_for_those_that_it_has() {
        let secret = Secret::from_seed([1; 32]);
        let card = Card::new("v".into(), "here".into(), "localhost:1".into(), &secret);
        let ledger = |(name, ledger): (&str, u8)| {
            let (id, validators) = (SetId { ledger, epoch: 0 }, vec![Validator { card: card.clone(), weight: 1 }]);
            let set = ValidatorSet { id, validators, min_margin: 1, require_overlap: false }.into();
            Ledger { name: name.into(), operator: secret.identity(), accounts: [].into(), set }
        };
        let (ledgers, partitions) =
            ([("air", 0), ("hotel", 1), ("rail", 2)].map(ledger).into(), vec![vec![0], vec![1], vec![2]]);
        let genesis = Genesis { format: 1, name: "test".into(), ledgers, partitions, round_trips_ms: [].into() };
        let network = Network::new(genesis).unwrap();
        let barred = |sides: usize| {
            let opened = vec!["air+hotel".to_string(); sides];
            let partitions = ["hotel", "air+hotel", "hotel+rail"].map(|name| network.combination_named(name).unwrap());
            partitions.map(|partition| bar_to(partition, &network, (&[], &opened)).is_some())
        };
        assert_eq!([SIDES_MAX - 1, SIDES_MAX].map(barred), [[false; 3], [false, false, true]]);
    }
}
