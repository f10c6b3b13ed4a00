//! Runs a stopped validator's replicas inside a command, without its API.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use chimera_consensus::Standing;
use chimera_gateway::ValidatorConfig;
use chimera_node::roll::{Call, Presence, RollCall};
use chimera_node::{Hook, Node, Now, Output, Replica, Role, Shown};
use chimera_types::{Application, Handover, Identity, LedgerId, Network, PartitionId, SetId};

use crate::setup::first_start;

pub const CALL_WAIT_MAX: Duration = Duration::from_secs(3);
const CANVASS_INTERVAL: Duration = Duration::from_millis(500);
/// A peer shows its highest polka one round after it is asked to prove it, and the answers come in order.
const ROUNDS_TO_BE_HEARD: u32 = 3;
/// How long peers that don't answer are waited for.
const CANVASS_MAX: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

const AT_ONCE_MAX: usize = 64;
const NOT_ALL: &str = "this validator doesn't run all of the ledger's partitions";

/// Does something for each of a ledger's partitions, many at once. There may be hundreds, and each waits out the same silent validators.
pub fn side_by_side<I: Sync, T: Send>(items: &[I], task: impl Fn(&I) -> Result<T> + Sync) -> Result<Vec<T>> {
    let mut results = Vec::new();
    for items in items.chunks(AT_ONCE_MAX) {
        results.extend(std::thread::scope(|scope| {
            let tasks = Vec::from_iter(items.iter().map(|item| scope.spawn(|| task(item))));
            tasks.into_iter().map(|task| task.join().expect("a task doesn't panic")).collect::<Result<Vec<_>>>()
        })?);
    }
    Ok(results)
}

type Task = Box<dyn FnOnce(&mut Replica, &Canvasser) + Send>;

/// Keeps asking every validator of a partition what it has.
#[derive(Default)]
pub struct Canvasser {
    due: Duration,
    answers: BTreeMap<Identity, (u32, Presence)>,
    have_left: BTreeSet<(Identity, LedgerId)>,
}

impl Canvasser {
    /// The answer of a validator whose highest polka this replica has been shown.
    pub fn heard(&self, validator: &Identity) -> Option<&Presence> {
        self.answers.get(validator).filter(|(rounds, _)| *rounds >= ROUNDS_TO_BE_HEARD).map(|(_, presence)| presence)
    }

    /// Whether a validator has signed an earlier plan or has halted for one, and so votes no more in this epoch.
    pub fn has_left(&self, validator: Identity, ledger: LedgerId) -> bool {
        self.have_left.contains(&(validator, ledger))
    }
}

fn members(replica: &Replica) -> Vec<Identity> {
    let sets = replica.sets().ledgers().iter().map(|&ledger| replica.sets().latest(ledger));
    sets.flat_map(|set| &set.validators).map(|validator| validator.card.identity).collect()
}

impl Hook for Canvasser {
    type Request = Task;

    fn request(&mut self, replica: &mut Replica, task: Task, _: Now) {
        task(replica, self);
    }

    fn output(&mut self, _: &mut Replica, output: &Output, _: Now) {
        let &Output::RollCall { from, ref bytes } = output else { return };
        match RollCall::decode(bytes) {
            Some(RollCall::Presence(presence)) => {
                let rounds = self.answers.get(&from).map_or(0, |(rounds, _)| *rounds);
                self.answers.insert(from, (rounds + 1, presence));
            }
            Some(RollCall::Particulars(_, sides)) => {
                self.have_left.retain(|(validator, _)| *validator != from);
                self.have_left.extend(sides.iter().filter(|side| side.has_left_epoch).map(|side| (from, side.ledger)));
            }
            _ => {}
        }
    }

    fn turn(&mut self, replica: &mut Replica, now: Now) {
        if now.monotonic >= self.due {
            self.due = now.monotonic + CANVASS_INTERVAL;
            replica.canvass();
            // Only a call that names a leader is answered with particulars.
            let leaders = members(replica).into_iter().take(1).collect();
            let call = RollCall::Call(Call { canvasses: true, leaders, ..Call::default() });
            replica.send_roll_call(members(replica), call.encode());
        }
    }

    fn deadline(&self) -> Option<Duration> {
        Some(self.due)
    }
}

pub struct Runner {
    node: Node<Task>,
    pub network: Arc<Network>,
    pub identity: Identity,
}

impl Runner {
    pub fn start(config: &Path) -> Result<Runner> {
        let config = ValidatorConfig::read(config)?.node;
        first_start::ensure_done(&config.key)?;
        chimera_node::check_user(&config.data_dir)?;
        let node = Node::start(&config, Role::Validator, |_, replica: &mut Replica| {
            replica.stay_out();
            Canvasser::default()
        });
        let node = node.context("cannot run this validator, which must be stopped")?;
        Ok(Runner { network: node.handle().network().clone(), identity: node.handle().identity(), node })
    }

    pub fn enter(&self, ledger: LedgerId) -> Result<()> {
        self.node.enter(ledger)
    }

    /// The ledger's listed partitions.
    pub fn partitions_of(&self, ledger: LedgerId) -> Result<Vec<PartitionId>> {
        let own = Vec::from_iter(self.network.partitions_of(ledger));
        ensure!(own.iter().all(|&partition| self.node.handle().runs(partition)), NOT_ALL);
        Ok(own)
    }

    /// The sides that the base chain has decided to open, each with its first set.
    pub fn decided_sides(&self, ledger: LedgerId) -> Result<BTreeMap<PartitionId, SetId>> {
        let sides = self.on(self.network.base_chain(ledger), |replica, _| replica.app().sides())?;
        Ok(sides.into_iter().map(|(side, epoch)| (side, SetId { ledger, epoch })).collect())
    }

    /// Runs these sides, also those that the base chain has lost, and gives each the openings that are shown.
    pub fn run_sides(&self, sides: &BTreeMap<PartitionId, SetId>, shown: &Shown) -> Result<()> {
        let (decided, handle, start) = (self.decided_sides(shown.ledger)?, self.node.handle(), Instant::now());
        for &side in sides.keys() {
            let members = self.network.ledgers_of(side);
            members.iter().for_each(|&member| handle.lineages().note(&shown.lineages.of(&self.network, member)));
            if !decided.contains_key(&side) {
                self.node.reclaim(side, shown.ledger)?;
            }
        }
        for (&side, &first) in sides {
            while !handle.runs(side) {
                ensure!(start.elapsed() < CANVASS_MAX, NOT_ALL);
                std::thread::sleep(POLL_INTERVAL);
            }
            let mut signed = shown.openings_in(side);
            signed.retain(|opening| !opening.is_unsigned_opening());
            let begun = self.on(side, move |replica, _| {
                if replica.sets().opening(first.ledger).is_none() {
                    replica.begin_side(first, Standing::Lost, replica.now());
                }
                replica.take_handovers(&signed);
                replica.sets().first(first.ledger).id
            })?;
            ensure!(
                begun == first,
                "{} was opened by validator set {}, and this disk lacks that set or has another opening. Start it on an \
                 empty directory, and give no evidence from before an earlier recovery",
                self.network.partition_name(side),
                first.epoch
            );
        }
        Ok(())
    }

    /// They stand in for those of an added partition that has not been told them yet.
    pub fn operators_on_base_chain(&self, ledger: LedgerId) -> Result<Vec<Identity>> {
        self.patiently(self.network.base_chain(ledger), move |replica: &mut Replica, _: &Canvasser| {
            let block = replica.anchor(ledger).map_or(replica.decided(ledger).1, |anchor| anchor.block);
            replica.app().operators(ledger, block).ok_or("the last block's state is gone".into())
        })
    }

    /// Runs `task` on a partition's thread.
    pub fn on<T: Send + 'static>(
        &self,
        partition: PartitionId,
        task: impl FnOnce(&mut Replica, &Canvasser) -> T + Send + 'static,
    ) -> Result<T> {
        let (sender, result) = sync_channel(1);
        let _ =
            self.node.handle().send(partition, Box::new(move |replica, heard| drop(sender.send(task(replica, heard)))));
        result
            .recv()
            .map_err(|_| self.node.handle().wait().err().unwrap_or_else(|| anyhow!("the validator has stopped")))
    }

    /// Waits until every validator has been heard, or has had its time.
    pub fn canvass(&self, partitions: &[PartitionId]) -> Result<()> {
        // This waits for the logs to be replayed.
        partitions.iter().try_for_each(|&partition| self.on(partition, |_, _| ()))?;
        let (start, me) = (Instant::now(), self.identity);
        let knows_all = move |replica: &mut Replica, canvasser: &Canvasser| {
            members(replica).iter().all(|member| *member == me || canvasser.heard(member).is_some())
        };
        for &partition in partitions {
            while start.elapsed() < CANVASS_MAX && !self.on(partition, knows_all)? {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// Adopts the handovers that these partitions lack, as far as they verify. Returns whether there were any.
    pub fn take_handovers(&self, partitions: &[PartitionId], handovers: &[Arc<Handover>]) -> Result<bool> {
        partitions.iter().try_fold(false, |any, &partition| {
            let own = Vec::from_iter(handovers.iter().filter(|one| one.header.draft.partition == partition).cloned());
            Ok(self.on(partition, move |replica, _| replica.take_handovers(&own))? || any)
        })
    }

    /// Repeats a task while it fails, since blocks may be on their way. It goes on for as long as blocks or pieces arrive.
    pub fn patiently<T: Send + 'static>(
        &self,
        partition: PartitionId,
        task: impl FnOnce(&mut Replica, &Canvasser) -> Result<T, String> + Clone + Send + 'static,
    ) -> Result<T> {
        let (mut start, mut reached) = (Instant::now(), None);
        let progress = |replica: &mut Replica, _: &Canvasser| replica.status().behind.then(|| replica.progress());
        loop {
            if let Some(progress) = self.on(partition, progress)?.filter(|&progress| Some(progress) != reached) {
                (start, reached) = (Instant::now(), Some(progress));
            }
            match self.on(partition, task.clone())? {
                Err(_) if start.elapsed() < CANVASS_MAX => std::thread::sleep(POLL_INTERVAL),
                outcome => {
                    return outcome.map_err(|problem| anyhow!("{}: {problem}", self.network.partition_name(partition)));
                }
            }
        }
    }

    /// Returns once all that was logged is synced.
    pub fn stop(self) -> Result<()> {
        let handle = self.node.handle();
        drop(self.node);
        handle.wait()
    }
}
