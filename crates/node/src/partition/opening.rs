//! Opens a partition's files and its replica.

use std::collections::BTreeMap;
use std::sync::{Arc, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use chimera_consensus::{History, OpenError, Record};
use chimera_inventory::{ColdStorage, HOT_CHUNKS_DEFAULT, Inventory, SIDE_BYTES_DEFAULT, SNAPSHOT_WORK_DEFAULT};
use chimera_store::{Durability, OsDirectory, Store};
use chimera_types::{Hash, PartitionId};
use tracing::Span;

use super::{Partition, read_clocks};
use crate::frames::Frames;
use crate::handover_store::{DiskHandovers, FOREIGN_BYTES_MAX};
use crate::launcher::{Birth, Launcher};
use crate::load::Load;
use crate::mailbox::Mailbox;
use crate::old_handovers::Keeper;
use crate::peers::Peers;
use crate::report::{Report, routine};
use crate::stages::Stopwatch;
use crate::storage::Storage;
use crate::worker::Users;
use crate::{Hook, Relayer, Replica, SharedReplica, random};

fn open_replica<H: Hook>(
    launcher: &Launcher<H>,
    (partition, birth): (PartitionId, Birth),
    handovers: &Arc<DiskHandovers>,
    last_votes: Vec<u8>,
    started: Instant,
) -> Result<Replica> {
    let (duties, config) = (launcher.shared.duties(), &launcher.config);
    let network = duties.network.clone();
    let durability = if launcher.mirrors() { Durability::Lazy } else { Durability::Synced };
    let keys = duties.keys_in(partition);
    let roles: Vec<_> = keys.iter().map(|(author, key)| (author.clone(), key.identity())).collect();
    let path = match launcher.mirrors() {
        false => launcher.data.store(partition)?,
        true => launcher.data.mirror_store(partition, &roles, handovers.clone())?,
    };
    let timing = launcher.timing(partition);
    let folder = OsDirectory::in_locked(&path)?.with_zeros_ahead(!timing.on_one_host);
    let mut store = Store::open_in(Arc::new(folder), durability)?;
    if birth == Birth::Unvoted {
        store.begin_with(|store| Record::Born.append_to(store));
    }
    let seed = random()?;
    let inventory = chimera_inventory::Config {
        seed: std::array::from_fn(|i| seed[i]),
        keep_receipts: true,
        snapshot_work: SNAPSHOT_WORK_DEFAULT,
        side_bytes_max: SIDE_BYTES_DEFAULT,
        quota_bytes: chimera_types::QUOTA_BYTES,
        cold: Some(ColdStorage {
            piece_store: Arc::new(store.pieces()),
            hot_chunks: HOT_CHUNKS_DEFAULT,
            budget: launcher.memory.clone(),
        }),
    };
    let app = match launcher.mirrors() {
        false => Inventory::new(network.clone(), partition, inventory).sharing(launcher.decisions.clone()),
        true => Inventory::mirror(network.clone(), partition, inventory, roles)
            .holding(keys.iter().map(|(_, key)| key.clone()).collect()),
    };
    let mut checkpoint = handovers.newest()?;
    checkpoint.extend(launcher.checkpoint.iter().flat_map(|given| given.steps(&network, partition)).cloned());
    let config = chimera_consensus::Config {
        history: History {
            store: handovers.clone(),
            checkpoint,
            lineages: launcher.shared.lineages.clone(),
            last_votes,
            has_joined: network.ledgers_of(partition).iter().any(|&ledger| launcher.data.has_joined(ledger)),
            ..History::default()
        },
        network,
        partition,
        secret: launcher.secret.clone(),
        accounts: keys.iter().map(|(_, key)| key.clone()).collect(),
        permit: duties.role.permit(),
        region: config.region.clone().unwrap_or_default(),
        nonce: Hash(random()?),
        seeds: config.seeds.iter().map(|seed| seed.identity).collect(),
        timing,
    };
    let opened = ColdStorage::guard(|| Replica::open(config, app, store, read_clocks(started)));
    opened.map_err(OpenError::Unread).flatten().with_context(|| format!("cannot open {}", path.display()))
}

impl<H: Hook> Partition<H> {
    pub fn open(
        launcher: Arc<Launcher<H>>,
        (id, birth): (PartitionId, Birth),
        mailbox: Arc<Mailbox<H::Request>>,
    ) -> Result<Partition<H>> {
        let shared = &launcher.shared;
        let started = launcher.harbor.started;
        let opened_at = started.elapsed();
        launcher.data.claim_handovers(id)?;
        let (path, served) = (launcher.data.handovers_path(id), shared.duties().served.iter().copied().collect());
        let handovers = Arc::new(DiskHandovers::open(path, served, FOREIGN_BYTES_MAX, shared.shutdown.clone())?);
        let open_votes = || launcher.data.votes.open(&shared.network(), id);
        let (last_votes, stored) = launcher.validates().then(open_votes).transpose()?.unzip();
        let mut replica = open_replica(&launcher, (id, birth), &handovers, stored.unwrap_or_default(), started)?;
        let unsighted = match replica.sets().ledgers() {
            &[ledger] if launcher.validates() => Some(ledger),
            _ => None,
        };
        let pool = if replica.sets().ledgers().len() == 1 { &launcher.pools.urgent } else { &launcher.pools.fetchers };
        let keeper = Keeper::new(handovers, &replica, pool.clone(), mailbox.bell.clone());
        shared.handovers.write().unwrap_or_else(PoisonError::into_inner).insert(id, keeper.handovers.clone());
        routine!(id, info, seconds = (started.elapsed() - opened_at).as_secs_f64(), "opened the log");
        let meters = shared.metrics.of((!id.is_opened()).then_some(&shared.network().partition_name(id)));
        // A start opens thousands.
        replica.disk_mut().close_readers();
        launcher.lookout.set_loading(launcher.pools.openers.has_queue());
        launcher.lookout.attend(&mut replica);
        let mut hook = (launcher.make_hook)(id, &mut replica);
        let users = Users::waiting(replica.can_wait());
        let replica = SharedReplica::new(replica.into());
        hook.share(&replica);
        let folder = launcher.data.store_path(id).file_name().unwrap_or_default().to_string_lossy().into();
        let (bell, snapshots) = (mailbox.bell.clone(), shared.metrics.totals.snapshots.clone());
        Ok(Partition {
            id,
            identity: shared.identity,
            started,
            opened_at,
            unread: None,
            span: Span::current().into(),
            hook,
            replica,
            turn_at: Duration::ZERO,
            hook_at: Duration::MAX,
            has_begun: false,
            is_recorded: false,
            has_decided: false,
            users,
            is_on_probation: !launcher.is_wanted(id) || (id.is_opened() && launcher.mirrors()),
            openings_shown: 0,
            peers: Peers::new(launcher.config.seeds.clone(), launcher.contacts.clone(), shared.lineages.clone()),
            keeper,
            frames: Frames::default(),
            storage: Storage::new(shared.shutdown.clone(), bell, launcher.new_writes(), folder, snapshots),
            relayer: launcher.validates().then(|| Relayer::new(shared.identity)),
            last_votes,
            unsighted,
            mailbox,
            report: Report::new(id, meters),
            load: Load::new(shared.loads.clone(), id),
            own_messages: Vec::new(),
            kinds: shared.metrics.kinds.counter(shared.identity, shared.network().ledgers_of(id).len()),
            stopwatch: Stopwatch::new(shared.metrics.stages.clone()),
            diverged_at: None,
            has_cleared_former: !launcher.mirrors(),
            kept_drops: BTreeMap::new(),
            launcher,
        })
    }
}
