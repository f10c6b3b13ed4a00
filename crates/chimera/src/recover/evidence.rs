//! `recover plan --evidence`: reads the sources, has the kept chains examine them, and says what each was worth.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use chimera_consensus::witnesses::Loss;
use chimera_gateway::ValidatorConfig;
use chimera_inventory::{Appraisal, Dossier, Edge, Flaw};
use chimera_node::{Shown, former_stores, is_mirror, read_gateways_store, take_evidence};
use chimera_ops::SetHistory;
use chimera_types::{Handover, LedgerId, Network, PartitionId, Sets};

use super::certificates::Collector;
use super::plan::{AllFacts, Dossiers, HEADING, Part, PlanFile};
use super::runner::Runner;

const GONE: &str = "the last block's state is gone";
const UNPACK: &str = "Unpack it if it is compressed, and export a database as JSON or CSV";

/// What lies under one path that was given.
#[derive(Default)]
pub struct Source {
    path: PathBuf,
    /// Data directories, of any kind of process.
    disks: Vec<PathBuf>,
    /// The folders of partitions, in those or on their own.
    stores: Vec<PathBuf>,
    files: Vec<PathBuf>,
    /// Those of the files that are histories of validator sets.
    histories: Vec<SetHistory>,
}

fn is_store(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "store") && path.is_dir()
}

fn partition_of(network: &Network, store: &Path) -> Option<PartitionId> {
    chimera_node::partition_of_file(network, store)
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read the evidence {}", path.display()))
}

fn each_of(all: Dossiers) -> impl Iterator<Item = (PartitionId, Dossier)> {
    all.into_iter().flat_map(|(partition, own)| own.into_iter().map(move |one| (partition, one)))
}

impl Source {
    pub fn find(path: &Path) -> Result<Source> {
        let mut source = Source { path: path.into(), ..Source::default() };
        source.add(path).with_context(|| format!("cannot read the evidence {}", path.display()))?;
        for disk in &source.disks {
            source.stores.extend(former_stores(disk)?);
        }
        Ok(source)
    }

    /// Adds the whole blocks and the handovers that it has to a stopped validator's disk.
    pub fn give_blocks_to(&self, config: &Path, shown: &Shown) -> Result<()> {
        let config = ValidatorConfig::read(config)?.node;
        for disk in &self.disks {
            take_evidence(&config, disk, shown)?.iter().for_each(|line| println!("{line}"));
        }
        Ok(())
    }

    pub fn handovers(&self) -> impl Iterator<Item = Arc<Handover>> {
        self.histories.iter().flat_map(|history| history.partitions.values().flatten().cloned())
    }

    pub fn show_lineages(&self, shown: &mut Shown) -> Result<()> {
        self.disks.iter().try_for_each(|disk| shown.read_lineages(disk))?;
        shown.take(self.handovers());
        Ok(())
    }

    /// Adds the sides that it shows the ledger to have opened.
    pub fn show_sides(&self, shown: &mut Shown) -> Result<()> {
        let network = &shown.network.clone();
        if network.lists_every_combination() {
            return Ok(());
        }
        shown.take(self.handovers());
        for store in &self.stores {
            partition_of(network, store).map_or(Ok(()), |partition| shown.read_store(store, partition))?;
        }
        let (mut collector, mut dossiers) = (Collector::new(network, shown.ledger), Vec::new());
        for path in &self.files {
            match read_file(path)? {
                file if file.starts_with(HEADING) => {
                    let PlanFile { openings, evidence, .. } = PlanFile::read(path, network)?;
                    shown.take(openings);
                    dossiers.extend(each_of(evidence));
                }
                file => collector.read(&file),
            }
        }
        dossiers.extend(collector.finish().0);
        // A certificate doesn't have the opening, but shows that there was one.
        for (partition, dossier) in dossiers.into_iter().filter(|(at, _)| at.is_opened() && network.knows(*at)) {
            let bases = network.ledgers_of(partition).iter().map(|&ledger| shown.lineages.of(network, ledger));
            let sets = Sets::of_base_chains(network.clone(), partition, bases.collect());
            dossier.first_signer(&sets, shown.ledger).into_iter().for_each(|first| shown.presume(partition, first));
        }
        Ok(())
    }

    fn add(&mut self, path: &Path) -> std::io::Result<()> {
        if is_store(path) {
            self.stores.push(path.into());
        } else if !path.metadata()?.is_dir() {
            match crate::files::read_json(path) {
                Ok(history) => self.histories.push(history),
                Err(_) => self.files.push(path.into()),
            }
        } else {
            let mut inside = path.read_dir()?.map(|entry| Ok(entry?.path())).collect::<std::io::Result<Vec<_>>>()?;
            inside.sort();
            if path.join("node.toml").exists() {
                self.disks.push(path.into());
                inside.retain(|path| is_store(path));
            }
            inside.iter().try_for_each(|path| self.add(path))?;
        }
        Ok(())
    }

    /// Returns its papers, and adds what people should know to `remarks`.
    fn read(&self, runner: &Runner, edges: &Edges, remarks: &mut Vec<String>) -> Result<Vec<(PartitionId, Dossier)>> {
        let (network, mut dossiers, mut has_plan) = (&runner.network, Vec::new(), false);
        for store in &self.stores {
            if !is_mirror(store)? {
                let is_taken = store.parent().is_some_and(|parent| self.disks.iter().any(|disk| disk == parent));
                ensure!(is_taken, "{} has whole blocks, so give the data directory that it is in", store.display());
                continue;
            }
            let Some((&partition, &edge)) = partition_of(network, store).and_then(|at| edges.parts.get_key_value(&at))
            else {
                continue;
            };
            let kept = runner
                .on(partition, move |replica, _| replica.app().whole_up_to(edge, replica.sets()))?
                .context(GONE)?;
            let (dossier, troubles) = read_gateways_store(store, (network, partition), kept)?;
            remarks.extend(troubles);
            dossiers.push((partition, dossier));
        }
        let mut collector = Collector::new(network, edges.ledger);
        for path in &self.files {
            let file = read_file(path)?;
            if file.starts_with(HEADING) {
                let earlier = each_of(PlanFile::read(path, network)?.evidence);
                dossiers.extend(earlier.filter(|(at, _)| edges.parts.contains_key(at)));
                has_plan = true;
            } else {
                let before = collector.count;
                collector.read(&file);
                remarks.extend(
                    (collector.count == before).then(|| format!("{} has no certificate. {UNPACK}.", path.display())),
                );
            }
        }
        ensure!(
            collector.count > 0 || has_plan || !self.stores.is_empty() || !self.histories.is_empty(),
            "{} has no certificate, and is no process's data directory. {UNPACK}",
            self.path.display()
        );
        let (certified, problems) = collector.finish();
        remarks.extend(
            problems.iter().map(|(problem, count)| format!("Certificates that are ignored, since {problem}: {count}.")),
        );
        let (certified, others): (Vec<_>, Vec<_>) =
            certified.into_iter().partition(|(at, _)| edges.parts.contains_key(at));
        for (partition, _) in others {
            let name = network.partition_name(partition);
            remarks.push(format!("Its certificates of {name} are ignored, since the plan has no such partition."));
        }
        dossiers.extend(certified);
        Ok(dossiers)
    }
}

/// Where a plan cuts each of its ledger's chains.
pub struct Edges {
    ledger: LedgerId,
    parts: BTreeMap<PartitionId, Edge>,
}

impl Edges {
    pub fn of<'a>(ledger: LedgerId, parts: impl IntoIterator<Item = (&'a PartitionId, &'a Part)>) -> Edges {
        let edge = |(&partition, Part { anchor, loss, .. }): (_, &Part)| {
            (
                partition,
                Edge {
                    ledger,
                    block: anchor.block,
                    decided: anchor.decided,
                    may_lack_bookings: *loss == Loss::AnyBlock,
                },
            )
        };
        Edges { ledger, parts: parts.into_iter().map(edge).collect() }
    }

    /// The same for one part, as if its evidence had refuted no block.
    pub fn before_refutation(ledger: LedgerId, partition: PartitionId, part: &Part) -> Edges {
        let mut edges = Edges::of(ledger, [(&partition, part)]);
        edges.parts.values_mut().for_each(|edge| edge.block = part.anchor.tip().1);
        edges
    }

    /// Verifies the dossiers on this validator, and takes out of them what proves nothing.
    pub fn examine(
        &self,
        runner: &Runner,
        all: &mut Dossiers,
    ) -> Result<(AllFacts, BTreeMap<PartitionId, Vec<Appraisal>>)> {
        let (mut proven, mut appraisals, mut contested) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for (&partition, &edge) in &self.parts {
            let mut dossiers = all.remove(&partition).unwrap_or_default();
            let (found, dossiers) = runner.on(partition, move |replica, _| {
                let sets = replica.sets().clone();
                (replica.app_mut().examine(edge, &sets, &mut dossiers), dossiers)
            })?;
            let (facts, own) = found.context(GONE)?;
            facts.add_units_to(&mut contested);
            all.insert(partition, dossiers);
            appraisals.insert(partition, own);
            proven.push(facts);
        }
        let (contested, mut all_facts) = (Arc::new(contested), AllFacts::new());
        for ((&partition, &edge), mut facts) in self.parts.iter().zip(proven) {
            let contested = contested.clone();
            let facts = runner.on(partition, move |replica, _| {
                replica.app_mut().add_kept(edge, &mut facts, &contested).map(|()| facts)
            });
            all_facts.insert(partition, facts?.context(GONE)?);
        }
        Ok((all_facts, appraisals))
    }

    /// Reads and verifies the sources. Returns the papers that signers need, what they prove, and in words what each
    /// source was worth.
    pub fn gather(&self, runner: &Runner, sources: &[Source]) -> Result<(Dossiers, AllFacts, Vec<String>)> {
        let (network, mut all, mut reports) = (&runner.network, Dossiers::new(), Vec::new());
        for source in sources {
            let (mut remarks, mut places) = (Vec::new(), Vec::new());
            for (partition, dossier) in source.read(runner, self, &mut remarks)? {
                let own = all.entry(partition).or_default();
                places.push((partition, own.len()));
                own.push(dossier);
            }
            reports.push((source, remarks, places));
        }
        let mut unguessed = BTreeMap::new();
        for (&partition, &edge) in &self.parts {
            let Some(mut own) = all.remove(&partition) else { continue };
            let guessed = runner.on(partition, move |replica, _| {
                let sets = replica.sets().clone();
                replica.app_mut().guess_operations(edge, &sets, &mut own).map(|lacking| (own, lacking))
            });
            let (own, lacking) = guessed?.context(GONE)?;
            all.insert(partition, own);
            unguessed.insert(partition, lacking);
        }
        let ((facts, appraisals), mut words) = (self.examine(runner, &mut all)?, Vec::new());
        for (source, mut remarks, places) in reports {
            remarks.extend(places.iter().flat_map(|&(partition, at)| {
                in_words(network, partition, &appraisals[&partition][at], unguessed[&partition][at])
            }));
            if !remarks.is_empty() {
                words.push(format!("Evidence in {}:\n  {}", source.path.display(), remarks.join("\n  ")));
            }
        }
        for (&partition, &edge) in &self.parts {
            if runner.on(partition, move |replica, _| replica.app().is_restoring_at(edge))? {
                words.push(format!(
                    "The last recovery has not finished restoring bookings in {}, and this plan takes its place. Make sure that \
                     its plan is among the --evidence.",
                    network.partition_name(partition)
                ));
            }
        }
        all.values_mut().for_each(|own| own.retain(|dossier| !dossier.is_empty()));
        Ok((all, facts, words))
    }
}

fn in_words(
    network: &Network,
    partition: PartitionId,
    Appraisal { proven, stale, flaws }: &Appraisal,
    unguessed: usize,
) -> Vec<String> {
    let name = network.partition_name(partition);
    let mut lines = vec![format!("Lost outcomes and changes that it proves in {name}: {proven}.")];
    lines.extend(
        (*stale > 0).then(|| format!("Certificates of {name} that are older than the loss, and not needed: {stale}.")),
    );
    lines.extend((unguessed > 0).then(|| {
        format!(
            "Operations in {name} that it lacks, and that could not be guessed: {unguessed}. Unless a marketplace's gateway \
             shows those bookings, they get the default on_revoke, and what they have replaced may stand again."
        )
    }));
    for (flaw, count) in flaws {
        let set =
            |id: &chimera_types::SetId| format!("validator set {} of {}", id.epoch, network.ledger(id.ledger).name);
        let why = match flaw {
            Flaw::Forged => "their signatures are forged, or of another network".into(),
            Flaw::Altered => "they were altered or damaged, and don't match their blocks".into(),
            Flaw::Undecided => "nothing shows that their blocks were committed".into(),
            Flaw::UnknownSet(id) => format!("nothing proves {}, which a gateway's disk or an archive would", set(id)),
            Flaw::RetiredSet(id) => {
                format!("they rest on {}, and too many of their signers had left before this loss", set(id))
            }
            Flaw::UnknownPool => "the blocks that named their pools are missing".into(),
        };
        lines.push(format!("Proofs of {name} that are ignored, since {why}: {count}."));
    }
    lines
}
