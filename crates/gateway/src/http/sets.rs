//! The routes from which verifiers learn validator sets.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use chimera_node::Handovers;
use chimera_ops::{Directory, ErrorCode, OpError, Outcome, SetHistory};
use chimera_types::{Approver, Checkpoint, Horizon, Network, PartitionId, SetId, Sets, Step};
use serde::Deserialize;
use tokio::sync::Semaphore;
use utoipa::IntoParams;

use super::api::Api;
use super::caller::{Caller, Failure};
use super::status::gather_calling;
use crate::errors;
use crate::status::{LedgerStatus, Status};

/// An answer takes no further handover of a partition beyond these, as they are encoded for the disk.
const HISTORY_BYTES_FULL: usize = 16 << 20;
const PAGE_BYTES_FULL: usize = 1 << 20;
const PAGE_HANDOVERS_MAX: usize = 512;

/// Each answer is read from the disk on a thread of its own.
static READERS: Semaphore = Semaphore::const_new(4);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SetsOptions {
    /// Only this partition.
    partition: Option<String>,
    /// With `partition`: the epochs that the caller has, one for each of its ledgers, with commas between them.
    after: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StepOptions {
    partition: String,
    ledger: String,
    epoch: u32,
}

fn partition_named(api: &Api, name: &str) -> Result<PartitionId, OpError> {
    let partition = api.router.shared().network().combination_named(name);
    partition.ok_or_else(|| OpError::invalid("partition", "there is no such partition"))
}

/// An opened partition's sets are its base chains', so a verifier needs nothing of it.
fn listed(api: &Api) -> Vec<PartitionId> {
    api.router.running().into_iter().filter(|partition| !partition.is_opened()).collect()
}

/// An operator's gateway doesn't follow its partners' base chains, but learns their handovers in shared partitions.
fn partners_sets(api: &Api, partition: PartitionId) -> Option<Arc<Sets>> {
    let (network, node) = (api.shared.network(), api.shared.node().filter(|node| !node.runs(partition))?);
    let [ledger] = *network.ledgers_of(partition) else { return None };
    let is_partner = node.running().iter().any(|&shared| shared.is_opened() && network.may_have(shared, ledger));
    is_partner.then(|| node.lineages().of(&network, ledger))
}

/// Runs `read` on a partition's handovers, where it may block.
async fn read<T: Send + 'static>(
    api: &Api,
    partition: PartitionId,
    read: impl FnOnce(&Handovers) -> anyhow::Result<T> + Send + 'static,
) -> Result<T, OpError> {
    if api.shared.health.vitals_of(partition).is_some_and(|vitals| vitals.is_on_dropped_fork) {
        return Err(OpError::new(ErrorCode::Behind, "this node has blocks that a recovery has dropped; ask another"));
    }
    let handovers = api.router.shared().node().and_then(|node| node.handovers(partition));
    let handovers = handovers.ok_or_else(|| api.router.not_ready(partition))?;
    let turn = READERS.acquire().await;
    let result = tokio::task::spawn_blocking(move || (read(&handovers), turn).0).await.map_err(|_| errors::behind())?;
    result.map_err(|error| OpError::new(ErrorCode::Behind, format!("this node lacks those handovers: {error:#}")))
}

/// The certified handovers that a verifier needs besides the genesis.
#[utoipa::path(get, path = "/v1/sets", security(("bearer" = [])), params(SetsOptions), responses(
    (status = 200, description = "The next handovers of each partition that this node replicates", body = SetHistory),
    (status = 400, description = "`invalid`", body = Outcome),
    (status = 401, description = "`unauthorized`", body = Outcome),
    (status = 503, description = "`partition_unavailable` or `behind`", body = Outcome),
))]
pub async fn get_sets(
    State(api): State<Arc<Api>>,
    _: Caller,
    options: Result<Query<SetsOptions>, QueryRejection>,
) -> Result<Json<SetHistory>, Failure> {
    let (SetsOptions { partition, after }, network) = (options?.0, api.router.shared().network());
    let only = partition.map(|name| partition_named(&api, &name)).transpose()?;
    let sets_of = |epochs: String| {
        let (ledgers, epochs) = (network.ledgers_of(only?), epochs.split(','));
        let ids = ledgers
            .iter()
            .zip(epochs.clone())
            .map(|(&ledger, epoch)| Some(SetId { ledger, epoch: epoch.parse().ok()? }));
        ids.collect::<Option<Vec<_>>>().filter(|_| epochs.count() == ledgers.len())
    };
    let wrong = || OpError::invalid("after", "give a partition, and an epoch for each of its ledgers");
    let after = after.map(|epochs| sets_of(epochs).ok_or_else(wrong)).transpose()?;
    let mut history = SetHistory::default();
    for partition in only.map_or_else(|| listed(&api), |partition| vec![partition]) {
        let after = after.clone();
        if let Some(sets) = partners_sets(&api, partition) {
            let mut steps = sets.following(&after.unwrap_or_else(|| sets.first_ids())).map(|step| step.handover);
            let page = steps.by_ref().take(PAGE_HANDOVERS_MAX).collect();
            history.partitions.insert(network.partition_name(partition).into(), page);
            history.more |= steps.next().is_some();
            continue;
        }
        let page = move |handovers: &Handovers| {
            let sets = handovers.sets();
            let (count, bytes) =
                if after.is_some() { (PAGE_HANDOVERS_MAX, PAGE_BYTES_FULL) } else { (usize::MAX, HISTORY_BYTES_FULL) };
            let after = after.unwrap_or_else(|| sets.first_ids());
            let steps = handovers.after(&after, count, bytes)?;
            let last = |&id: &SetId| steps.iter().map(Step::id).rfind(|step| step.ledger == id.ledger).unwrap_or(id);
            Ok((after.iter().any(|id| sets.has_retired(last(id))), steps))
        };
        let (more, steps) = read(&api, partition, page).await?;
        history.more |= more;
        let name = network.partition_name(partition).into();
        history.partitions.insert(name, steps.into_iter().map(|step| step.handover).collect());
    }
    if only.is_none() {
        history.directory = Some(directory(&api, 0).await?).filter(|directory| !directory.additions.is_empty());
    }
    Ok(Json(history))
}

/// One handover with the hashes that tie it to earlier ones, for a verifier that has only later ones.
#[utoipa::path(get, path = "/v1/sets/step", security(("bearer" = [])), params(StepOptions), responses(
    (status = 200, description = "The step that brought in that set", body = Object),
    (status = 400, description = "`invalid`", body = Outcome),
    (status = 401, description = "`unauthorized`", body = Outcome),
    (status = 503, description = "`partition_unavailable` or `behind`", body = Outcome),
))]
pub async fn get_step(
    State(api): State<Arc<Api>>,
    _: Caller,
    options: Result<Query<StepOptions>, QueryRejection>,
) -> Result<Json<Step>, Failure> {
    let (StepOptions { partition, ledger, epoch }, network) = (options?.0, api.router.shared().network());
    let partition = partition_named(&api, &partition)?;
    let ledger = network.ledger_named(&ledger).filter(|ledger| network.ledgers_of(partition).contains(ledger));
    let id =
        SetId { ledger: ledger.ok_or_else(|| OpError::invalid("ledger", "the partition has no such ledger"))?, epoch };
    if let Some(sets) = partners_sets(&api, partition) {
        return Ok(Json(sets.step(id).ok_or_else(errors::behind)?));
    }
    let steps = read(&api, partition, move |handovers| handovers.after(&[id.previous()], 1, usize::MAX)).await?;
    let step = steps.into_iter().find(|step| step.id() == id);
    Ok(Json(step.ok_or_else(|| OpError::invalid("epoch", "this node knows of no handover to that epoch"))?))
}

/// Recent validator sets to start from. Nothing proves them, so take them only from a node that you trust.
#[utoipa::path(get, path = "/v1/checkpoint", security(("bearer" = [])), responses(
    (status = 200, description = "Steps of each partition that this node replicates", body = Object),
    (status = 401, description = "`unauthorized`", body = Outcome),
    (status = 503, description = "`partition_unavailable` or `behind`", body = Outcome),
))]
pub async fn get_checkpoint(State(api): State<Arc<Api>>, _: Caller) -> Result<Json<Checkpoint>, Failure> {
    let survey = async |api: Arc<Api>| {
        // The status leaves out the approvals of what is installed, so the network must be no older.
        let status = gather_calling(&api.router, |partition| !partition.is_opened()).await;
        horizon(&api.router.shared().network(), &status)
    };
    let directory = api.surveys.horizon.get(|| survey(api.clone())).await;
    let network = api.router.shared().network();
    let mut checkpoint = Checkpoint { network: network.id(), partitions: Default::default(), directory };
    for partition in listed(&api) {
        let steps = read(&api, partition, |handovers| Ok(handovers.checkpoint())).await?;
        checkpoint.partitions.insert(network.partition_name(partition).into(), steps);
    }
    Ok(Json(checkpoint))
}

fn horizon(network: &Network, status: &Status) -> Horizon {
    let approver = |ledger: &LedgerStatus| {
        let last = ledger.testimony.as_ref()?.approved.as_ref();
        let approver =
            Approver { epoch: ledger.epoch, set: ledger.set.hash(), approved: last.map(|last| last.addition) };
        // A later one hides those between.
        last.is_none_or(|last| last.partition == network.partitions().end).then(|| (ledger.name.clone(), approver))
    };
    let additions = network.additions().iter().map(|addition| addition.hash()).collect();
    let ledgers = status.ledgers.iter().filter_map(approver).collect();
    Horizon { additions, ledgers, charters: Default::default() }.with_charters_of(network)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DirectoryOptions {
    /// How many additions the caller has.
    #[serde(default)]
    #[param(maximum = 65_535)]
    after: u16,
}

/// The ledgers and partitions that were added since the genesis, each with every earlier ledger's certified approval.
#[utoipa::path(get, path = "/v1/directory", security(("bearer" = [])), params(DirectoryOptions), responses(
    (status = 200, description = "The additions that this node has taken on", body = Directory),
    (status = 400, description = "`invalid`", body = Outcome),
    (status = 401, description = "`unauthorized`", body = Outcome),
    (status = 503, description = "`behind`", body = Outcome),
))]
pub async fn get_directory(
    State(api): State<Arc<Api>>,
    _: Caller,
    options: Result<Query<DirectoryOptions>, QueryRejection>,
) -> Result<Json<Directory>, Failure> {
    Ok(Json(directory(&api, options?.after.into()).await?))
}

/// Approvals carry handovers and can be large, so they stay on the disk.
async fn directory(api: &Api, after: usize) -> Result<Directory, OpError> {
    let count = api.router.shared().network().additions().len();
    let Some(node) = api.router.shared().node().filter(|_| after < count) else { return Ok(Directory::default()) };
    let (path, turn) = (chimera_node::directory_path(node.genesis()), READERS.acquire().await);
    let read = tokio::task::spawn_blocking(move || (chimera_node::read_directory(&path), turn).0).await;
    let additions = read.ok().and_then(Result::ok).and_then(|all| Some(all.additions.get(after..count)?.to_vec()));
    let additions = additions.ok_or_else(|| OpError::new(ErrorCode::Behind, "this node cannot read its directory"))?;
    Ok(Directory { additions })
}
