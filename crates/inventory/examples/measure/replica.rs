//! One partition's inventory and snapshot pieces, driven as consensus drives them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_inventory::{ColdStorage, Config, HOT_CHUNKS_DEFAULT, Inventory, SNAPSHOT_WORK_DEFAULT};
use chimera_store::{Durability, Store};
use chimera_types::*;
use rustix::fs::{Advice, fadvise};
use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;

pub const LEDGERS: [&str; 2] = ["hotel", "rail"];
pub const JOINT: PartitionId = PartitionId::listed(2);

pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

pub fn secret() -> Secret {
    Secret::from_seed([1; 32])
}

pub fn network() -> Arc<Network> {
    let card = Card::new("v".into(), "here".into(), "localhost:1".into(), &secret());
    let ledger = |(name, ledger): (&str, LedgerId)| {
        let validators = vec![Validator { card: card.clone(), weight: 1 }];
        let set = ValidatorSet { id: SetId { ledger, epoch: 0 }, validators, min_margin: 1, require_overlap: false };
        let accounts = BTreeMap::from([("market".into(), card.identity)]);
        Ledger { name: name.into(), operator: card.identity, accounts, set: Arc::new(set) }
    };
    let (ledgers, partitions) =
        (LEDGERS.into_iter().zip(0..).map(ledger).collect(), vec![vec![0], vec![1], vec![0, 1]]);
    let round_trips_ms = BTreeMap::new();
    Network::new(Genesis { format: GENESIS_FORMAT, name: "measure".into(), ledgers, partitions, round_trips_ms })
        .unwrap()
}

fn inventory(network: &Arc<Network>, partition: PartitionId, store: &Store) -> Inventory {
    let cold = Some(ColdStorage {
        piece_store: Arc::new(store.pieces()),
        hot_chunks: HOT_CHUNKS_DEFAULT,
        budget: Default::default(),
    });
    Inventory::new(network.clone(), partition, config(cold))
}

/// A gateway's mirror, with what it has cost so far.
pub struct Gateway {
    app: Inventory,
    keys: Vec<Identity>,
    /// The validator's time to make its extracts, and its own to apply them.
    pub making: Duration,
    pub applying: Duration,
    pub bytes: usize,
}

impl Gateway {
    pub fn new(network: &Arc<Network>, account: Option<&str>) -> Gateway {
        let roles =
            Vec::from_iter(account.map(|name| (chimera_ops::Author::Account(name.into()), secret().identity())));
        let keys = roles.iter().map(|(_, key)| *key).collect();
        let app = Inventory::mirror(network.clone(), JOINT, config(None), roles);
        Gateway { app, keys, making: Duration::ZERO, applying: Duration::ZERO, bytes: 0 }
    }

    fn follow(&mut self, validator: &Inventory, header: &Header) {
        let (block, start) = (header.hash(), cpu_time());
        let extract = validator.extract(&block, &self.keys).unwrap();
        let made = cpu_time();
        self.app.apply(header, &extract).unwrap();
        header.draft.links.iter().for_each(|link| self.app.decide(link.set.ledger, &block));
        self.app.prune(&block);
        (self.making, self.applying) = (self.making + made - start, self.applying + cpu_time() - made);
        self.bytes += extract.len();
    }
}

fn config(cold: Option<ColdStorage>) -> Config {
    Config {
        seed: [3; 16],
        keep_receipts: true,
        snapshot_work: SNAPSHOT_WORK_DEFAULT,
        side_bytes_max: chimera_inventory::SIDE_BYTES_DEFAULT,
        quota_bytes: chimera_types::QUOTA_BYTES,
        cold,
    }
}

pub struct Replica {
    pub network: Arc<Network>,
    pub partition: PartitionId,
    pub app: Inventory,
    /// The time spent on blocks, which leaves out the writing of snapshots.
    pub busy: Duration,
    /// The same by the clock, so with the waits for the disk.
    pub elapsed: Duration,
    pub longest: Duration,
    pub gateways: Vec<Gateway>,
    pub tip: Option<Header>,
    undecided: VecDeque<Hash>,
    frozen: Option<(Header, Box<dyn Frozen>)>,
    snapshot: Option<(Header, Vec<Hash>)>,
    store: Store,
    directory: TempDir,
}

impl Replica {
    pub fn new(network: &Arc<Network>, partition: PartitionId) -> Replica {
        let directory = TempDir::new().unwrap();
        let store = Store::open(directory.path(), Durability::Lazy).unwrap();
        let (app, network) = (inventory(network, partition, &store), network.clone());
        let (busy, elapsed, longest, gateways, tip, undecided, frozen, snapshot) = Default::default();
        Replica {
            network,
            partition,
            app,
            busy,
            elapsed,
            longest,
            gateways,
            tip,
            undecided,
            frozen,
            snapshot,
            store,
            directory,
        }
    }

    /// Executes a block, and decides all but the last `undecided`.
    pub fn extend(&mut self, entries: &[Entry], undecided: usize) {
        let (partition, ledgers) = (self.partition, self.network.ledgers_of(self.partition));
        let parent = self.tip.as_ref().map_or(self.network.origin(partition), Header::hash);
        let height = self.tip.as_ref().map_or(1, |tip| tip.draft.height + 1);
        let links = ledgers.iter().map(|&ledger| Link { set: SetId { ledger, epoch: 0 }, parent }).collect();
        let settled = self.app.height(None);
        let (start, began) = (cpu_time(), Instant::now());
        let hashes: Vec<_> = entries.iter().map(Entry::hash).collect();
        let draft = Draft { partition, height, links, time_ms: height, settled, body: body_digest(&hashes) };
        let Execution { results, frozen, .. } = self.app.execute_hashed(&draft, entries, &hashes).unwrap();
        let header = self.tip.insert(Header { draft, results });
        self.undecided.push_back(header.hash());
        while self.undecided.len() > undecided {
            let block = self.undecided.pop_front().unwrap();
            ledgers.iter().for_each(|&ledger| self.app.decide(ledger, &block));
            self.app.prune(&block);
        }
        let spent = cpu_time() - start;
        (self.busy, self.longest) = (self.busy + spent, self.longest.max(spent));
        self.elapsed += began.elapsed();
        self.gateways.iter_mut().for_each(|gateway| gateway.follow(&self.app, header));
        self.frozen = frozen.map(|frozen| (header.clone(), frozen)).or(self.frozen.take());
        if let Some((header, frozen)) = self.frozen.take_if(|(header, _)| header.draft.height <= self.app.height(None))
        {
            self.write_snapshot(header, frozen);
        }
    }

    fn write_snapshot(&mut self, header: Header, frozen: Box<dyn Frozen>) {
        let pieces = self.store.pieces();
        let put = |Piece { hash, bytes }| bytes.map_or(Ok(()), |bytes| pieces.put(hash, &bytes)).map(|()| hash);
        let hashes: Vec<Hash> = frozen.pieces().map(put).collect::<Result<_, _>>().unwrap();
        pieces.sync().unwrap();
        self.app.snapshot_stored(&hashes);
        self.app.forget_extracts(self.snapshot.as_ref().map_or(0, |(previous, _)| previous.draft.height));
        self.store.keep_pieces(hashes.iter().copied().collect());
        self.store.take_job().map(|job| job.run()).transpose().unwrap();
        self.snapshot = Some((header, hashes));
    }

    /// Drops the snapshot from the page cache, unless it is on a file system in memory.
    pub fn evict_pieces(&self) {
        for entry in std::fs::read_dir(&self.directory).unwrap() {
            fadvise(std::fs::File::open(entry.unwrap().path()).unwrap(), 0, None, Advice::DontNeed).unwrap();
        }
    }

    /// Restores the last snapshot, if there is one. Returns its bytes, the time taken, and the blocks that were lost.
    pub fn restart(&mut self) -> Option<(usize, Duration, Height)> {
        let (header, hashes) = self.snapshot.take()?;
        self.app = inventory(&self.network, self.partition, &self.store);
        let (start, mut bytes) = (Instant::now(), 0);
        let pieces = self.store.pieces_in_order(&hashes);
        self.app.restore(&header, &mut pieces.inspect(|piece| bytes += piece.len())).unwrap();
        Some((bytes, start.elapsed(), self.tip.take()?.draft.height - header.draft.height))
    }

    pub fn proof(&self, sets: &Sets) -> Proof {
        let header = self.tip.clone().unwrap();
        let ballot = Ballot { term: 0, round: 0, sets: sets.latest_ids() };
        let statement = Statement { kind: Kind::TwoA, ballot, height: header.draft.height, block: header.hash() };
        let share = secret().share(Scheme::Bls, &statement.digest(&self.network, self.partition));
        let signature = Scheme::Bls.aggregate([&share].into_iter()).unwrap();
        Proof { header, descendants: vec![], quorums: vec![Quorum::new(statement, Signers(vec![1]), signature)] }
    }
}
