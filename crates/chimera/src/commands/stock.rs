//! `chimera stock import`: loads an inventory file, however often it is run.
//!
//! Rows with the same ledger, units and partition go as one operation for each chunk of pools, under a key that is the
//! digest of its contents. So the same file again repeats the same keys. Where a changed file gives a chunk that the
//! ledger has in part, its rows are taken one by one. A repeated key says only that its rows were once loaded, so the
//! ledger is asked whether it still has them. Rules go first, so that no unit is on sale without them.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, bail};
use chimera_ops::{Operation, Outcome, ReadPool, Reason, SetRules, Status, Stock, Units};
use chimera_types::{Hash, LedgerId, Network, encode};
use serde::Serialize;

use super::bulk::{self, POOLS_PER_CHUNK_MAX};
use super::output::{counted, headline, print_json, succeeded};
use super::pools::units_in;
use super::target::{Connection, Target, random_key};
use crate::progress::{self, Progress};
use crate::tables::{Source, StockRow, parse_inventory};

const FAILURES_SHOWN_MAX: usize = 100;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Loads CSV with the columns ledger, pool, units and partition, and optionally one for each rule of a pool. It
    /// checks the whole file first, and is safe to run again
    Import {
        file: PathBuf,
        /// Only checks the file
        #[arg(long)]
        dry_run: bool,
        /// Puts rows back on sale that an earlier import loaded and that were withdrawn since
        #[arg(long)]
        restock: bool,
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
    /// By row.
    failed: BTreeMap<usize, String>,
}

pub async fn run(Command::Import { file, dry_run, restock, target }: Command) -> Result<()> {
    let withdrawn = if restock { Withdrawn::Restock } else { Withdrawn::Report };
    let source = Source::read(&file)?;
    let summary = if dry_run {
        Summary::of(&parse_inventory(&source, &*target.network()?)?)
    } else {
        let connection = target.connect().await?;
        load(&connection, &parse_inventory(&source, &connection.network)?, withdrawn).await
    };
    let Summary { loaded, already_loaded, .. } = summary;
    let (rows, units) = (counted(summary.rows, "row"), counted(summary.units, "unit"));
    match (target.json, dry_run) {
        (true, _) => print_json(&summary)?,
        (false, true) => println!("The file is sound: {rows}, with {units}. Nothing was loaded."),
        (false, false) => println!("{rows}: {loaded} loaded, {already_loaded} already there."),
    }
    summary.ensure_complete()
}

impl Summary {
    fn of(rows: &[StockRow]) -> Summary {
        Summary { rows: rows.len(), units: rows.iter().map(|row| row.units.len()).sum(), ..Summary::default() }
    }

    pub fn ensure_complete(&self) -> Result<()> {
        if self.failed.is_empty() {
            return Ok(());
        }
        let shown = self.failed.iter().take(FAILURES_SHOWN_MAX).map(|(row, why)| format!("\n  row {row}: {why}"));
        let rows = counted(self.failed.len(), "row");
        bail!("{rows} failed. It is safe to run the import again{}", shown.collect::<String>())
    }
}

/// `rows` are sorted as [`parse_inventory`] leaves them.
pub async fn load(connection: &Connection, rows: &[StockRow], withdrawn: Withdrawn) -> Summary {
    let mut import = Import { connection, summary: Summary::of(rows), bar: progress::bar("Stocking rows", rows.len()) };
    for rows in rows.chunk_by(|a, b| a.ledger == b.ledger) {
        import.load_ledger(rows[0].ledger, rows, withdrawn).await;
    }
    import.summary
}

type Rows<'a> = Vec<&'a StockRow>;

struct Import<'a> {
    connection: &'a Connection,
    summary: Summary,
    bar: Progress,
}

impl Import<'_> {
    async fn load_ledger(&mut self, ledger: LedgerId, rows: &[StockRow], withdrawn: Withdrawn) {
        if let Err(error) = self.set_rules(ledger, rows).await {
            return self.fail(&Vec::from_iter(rows), format!("the ledger's rules are not all set: {error:#}"));
        }
        let (mut mixed, mut repeated) = self.stock(ledger, chunks(rows), "").await;
        match withdrawn {
            Withdrawn::Ignore => self.succeed(std::mem::take(&mut repeated).len(), false),
            Withdrawn::Restock => mixed.append(&mut repeated),
            Withdrawn::Report => {}
        }
        for (row, gone) in self.find_absent(ledger, repeated).await {
            let why = format!(
                "units {gone} were loaded before, and have been withdrawn or retired since; take them out of the file, \
                 or put them back on sale with --restock"
            );
            self.fail(&[row], why);
        }
        let absent = self.find_absent(ledger, mixed).await;
        let (new, mut partial): (Vec<_>, _) = absent.into_iter().partition(|(row, missing)| *missing == row.units);
        // These rows' own keys may have been used before their units were withdrawn.
        let salt = jiff::Timestamp::now().as_nanosecond().to_string();
        let (refused, repeated) = self.stock(ledger, new.into_iter().map(|(row, _)| vec![row]).collect(), &salt).await;
        self.succeed(repeated.len(), true);
        partial.extend(self.find_absent(ledger, refused).await);
        for (row, missing) in partial {
            let why = format!("the ledger has these units but for {missing}; to add those, give them their own row");
            self.fail(&[row], why);
        }
    }

    /// The keys are new each time, since the pools may have had other rules meanwhile.
    async fn set_rules(&self, ledger: LedgerId, rows: &[StockRow]) -> Result<()> {
        let mut alike = BTreeMap::new();
        for (row, rules) in rows.iter().filter_map(|row| Some((row, row.rules()?))) {
            alike.entry(encode(&rules)).or_insert((rules, Vec::new())).1.push(row.pool.clone());
        }
        let (ledger, mut operations) = (&self.connection.network.ledger(ledger).name, Vec::new());
        for (rules, pools) in alike.values() {
            for pools in pools.chunks(POOLS_PER_CHUNK_MAX).map(<[_]>::to_vec) {
                let (key, ledger) = (random_key()?, ledger.clone());
                operations.push(Operation::SetRules(SetRules { key, ledger, pools, rules: *rules, create: true }));
            }
        }
        let mut refusal = None;
        let note = |outcome: Outcome| refusal = refusal.take().or(outcome.reason.map(|_| headline(&outcome)));
        bulk::write(self.connection, "Setting rules", operations, note).await?;
        refusal.map_or(Ok(()), |refusal| bail!(refusal))
    }

    /// Counts the rows whose units the ledger has, and returns the others with what they lack.
    async fn find_absent<'r>(&mut self, ledger: LedgerId, rows: Rows<'r>) -> Vec<(&'r StockRow, Units)> {
        let network = self.connection.network.clone();
        let own_partition = |row: &StockRow| vec![network.partition_name(row.partition).to_owned()];
        let not_in_place = self.drop_present(ledger, rows, own_partition).await;
        let everywhere = self.connection.partitions_of(ledger);
        self.drop_present(ledger, not_in_place.into_iter().map(|(row, _)| row).collect(), |_| everywhere.clone()).await
    }

    /// Returns the rows of the chunks that the ledger has in part, and those of the chunks whose key was used before.
    async fn stock<'r>(&mut self, ledger: LedgerId, chunks: Vec<Rows<'r>>, salt: &str) -> (Rows<'r>, Rows<'r>) {
        let Connection { network, .. } = self.connection;
        let client = self.connection.operator(&network.ledger(ledger).name);
        let (mut mixed, mut repeated) = (Vec::new(), Vec::new());
        let operations = chunks.iter().map(|chunk| operation(network, chunk, salt));
        let sent = bulk::send(client, operations, |index, answer| {
            let chunk = &chunks[index];
            match answer {
                Ok(outcome) if outcome.status == Status::Committed && is_repeat(&outcome) => repeated.extend(chunk),
                Ok(outcome) if outcome.status == Status::Committed => self.succeed(chunk.len(), true),
                Ok(Outcome { reason: Some(Reason::AlreadyStocked), .. }) => mixed.extend(chunk),
                Ok(Outcome { reason: Some(Reason::Retired), .. }) if chunk.len() > 1 => mixed.extend(chunk),
                Ok(Outcome { reason: Some(Reason::Retired), .. }) => self.fail(chunk, "the pool is retired".into()),
                Ok(Outcome { status: Status::Pending, .. }) => self.fail(chunk, "no answer in time".into()),
                Ok(outcome) => self.fail(chunk, headline(&outcome)),
                Err(error) => self.fail(chunk, error.to_string()),
            }
        });
        sent.await;
        (mixed, repeated)
    }

    /// Counts the rows whose units are all in the given partitions, and returns the others with what they lack.
    async fn drop_present<'r>(
        &mut self,
        ledger: LedgerId,
        rows: Rows<'r>,
        partitions: impl Fn(&StockRow) -> Vec<String>,
    ) -> Vec<(&'r StockRow, Units)> {
        let ledger = &self.connection.network.ledger(ledger).name;
        let places = rows.iter().enumerate().flat_map(|(at, row)| partitions(row).into_iter().map(move |p| (at, p)));
        let places: Vec<(usize, String)> = places.collect();
        let reads = places.iter().map(|(at, partition)| {
            let (partition, ledger, pool) = (partition.clone(), ledger.clone(), rows[*at].pool.clone());
            Operation::ReadPool(ReadPool { partition, ledger, pool, counts: false })
        });
        let mut lacking: Vec<Result<Units>> = rows.iter().map(|row| Ok(row.units.clone())).collect();
        let read = bulk::send(self.connection.operator(ledger), reads, |index, answer| {
            self.bar.inc(0);
            let lacks = &mut lacking[places[index].0];
            match (answer.map_err(anyhow::Error::from).and_then(succeeded), lacks.as_mut()) {
                (Ok(Outcome { free, booked, pending, closed, .. }), Ok(units)) => {
                    [free, booked, pending, closed].iter().for_each(|listed| *units = units.without(&units_in(listed)));
                }
                (Err(error), _) => *lacks = Err(error),
                (Ok(_), Err(_)) => {}
            }
        });
        read.await;

        let mut absent = Vec::new();
        for (row, lacks) in rows.into_iter().zip(lacking) {
            match lacks {
                Ok(units) if units.is_empty() => self.succeed(1, false),
                Ok(units) => absent.push((row, units)),
                Err(error) => self.fail(&[row], format!("{error:#}")),
            }
        }
        absent
    }

    fn succeed(&mut self, rows: usize, new: bool) {
        *(if new { &mut self.summary.loaded } else { &mut self.summary.already_loaded }) += rows;
        self.bar.inc(rows as u64);
    }

    fn fail(&mut self, rows: &[&StockRow], why: String) {
        self.summary.failed.extend(rows.iter().map(|row| (row.number, why.clone())));
        self.bar.inc(rows.len() as u64);
    }
}

/// A chunk ends after any pool whose digest starts with a zero byte, so a new row shifts no chunk far from its own.
fn chunks(rows: &[StockRow]) -> Vec<Rows<'_>> {
    let mut alike = BTreeMap::<_, Rows>::new();
    rows.iter().for_each(|row| alike.entry((row.partition, row.units.to_string())).or_default().push(row));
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
