//! A validator's modules with nothing to route between them, for the tests of those that read or change several.

use chimera_types::testing::MemoryDisk;
use chimera_types::{Disk, Hash};

use super::{A, B, Forest, Stub, context};
use crate::acceptor::Acceptor;
use crate::aggregator::Aggregator;
use crate::context::Context;
use crate::credentials::Credentials;
use crate::deferral::Deferral;
use crate::executor::Executor;
use crate::extracts::Extracts;
use crate::followers::Followers;
use crate::gossip::{Gossip, Subscriptions};
use crate::mempool::Mempool;
use crate::offers::Offers;
use crate::outbox::Outbox;
use crate::overlay::Overlay;
use crate::pacemaker::Pacemaker;
use crate::peers::FailureDetector;
use crate::penalties::Penalties;
use crate::proposer::Proposer;
use crate::quota::Quota;
use crate::reader::Reader;
use crate::rejoin::{Rejoin, Standings};
use crate::safety::chain::Chain;
use crate::safety::voter::Voter;
use crate::schedule::Schedule;
use crate::storage::{Storage, Surroundings};
use crate::sync::{Ancestry, Fetcher, ParkedFetches};
use crate::verdicts::Verdicts;
use crate::wal::Survey;
use crate::{Record, Standing};

pub(crate) struct Modules {
    pub cx: Context,
    pub outbox: Outbox,
    pub app: Box<Stub>,
    pub aggregator: Aggregator,
    pub ancestry: Ancestry,
    pub chain: Chain,
    pub credentials: Credentials,
    pub deferral: Deferral,
    pub detector: FailureDetector,
    pub executor: Executor,
    pub extracts: Extracts,
    pub fetcher: Fetcher,
    pub followers: Followers,
    pub gossip: Gossip,
    pub mempool: Mempool,
    pub offers: Offers,
    pub overlay: Overlay,
    pub pacemaker: Pacemaker,
    pub parked: ParkedFetches,
    pub penalties: Penalties,
    pub proposer: Proposer,
    pub quota: Quota,
    pub reader: Reader,
    pub rejoin: Rejoin,
    pub schedule: Schedule,
    pub storage: Storage<MemoryDisk>,
    pub subscriptions: Subscriptions,
    pub verdicts: Verdicts,
    pub voter: Voter,
}

impl Modules {
    /// Those of the process with this key, which is ready to vote and has executed a chain of joint blocks.
    pub fn with_blocks<const COUNT: usize>(index: u8) -> (Modules, [Hash; COUNT]) {
        let (cx, mut forest) = (context(index), Forest::new());
        let mut tip = forest.root();
        let blocks = [(); COUNT].map(|()| {
            tip = forest.joint(tip, cx.now.wall_ms);
            tip
        });
        let mut storage = Storage::new(MemoryDisk::default(), &Survey::default());
        storage.end_replay();
        let modules = Modules {
            outbox: Outbox::default(),
            app: Box::default(),
            aggregator: Aggregator::default(),
            ancestry: Ancestry::default(),
            credentials: Credentials::default(),
            deferral: Deferral::default(),
            detector: FailureDetector::default(),
            executor: Executor::new(&cx, &forest.tree),
            chain: Chain::new(forest.tree),
            extracts: Extracts::default(),
            fetcher: Fetcher::default(),
            followers: Followers::default(),
            gossip: Gossip::default(),
            mempool: Mempool::default(),
            offers: Offers::new(&cx),
            overlay: Overlay::new(&cx),
            pacemaker: Pacemaker::new(&cx),
            parked: ParkedFetches::default(),
            penalties: Penalties::default(),
            proposer: Proposer::default(),
            quota: Quota::new(cx.config.timing.quota_bytes, 2),
            reader: Reader::default(),
            rejoin: Rejoin::new(Hash::ZERO, Standings::all(&[A, B], Standing::Ready)),
            schedule: Schedule::new(cx.now.monotonic),
            storage,
            subscriptions: Subscriptions::default(),
            verdicts: Verdicts::default(),
            voter: Voter::from_log(Acceptor::default(), cx.ledgers()),
            cx,
        };
        (modules, blocks)
    }

    pub fn records(&mut self) -> Vec<Record> {
        let disk = self.storage.disk_mut();
        disk.recovered().into_iter().filter_map(|position| Record::read(disk, position)).collect()
    }

    pub fn with_storage(&mut self, step: impl FnOnce(&mut Storage<MemoryDisk>, &mut Surroundings)) {
        let Modules { storage, cx, voter, rejoin, pacemaker, detector, outbox, chain, fetcher, .. } = self;
        let (app, ancestry, penalties, has_started) = (&mut *self.app, &mut self.ancestry, &mut self.penalties, true);
        #[rustfmt::skip]
        let around = &mut Surroundings {
            cx, voter, rejoin, pacemaker, detector, has_started, outbox, app, chain, fetcher, ancestry, penalties,
        };
        step(storage, around);
    }
}
