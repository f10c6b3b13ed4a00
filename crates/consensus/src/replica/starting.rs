//! Opens a replica on its log.

use chimera_types::{Application, Disk, Vote};

use super::Replica;
use super::dormancy::Dormancy;
use super::loans::Lending;
use super::shifts::Shifts;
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
use crate::openings::Openings;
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
use crate::safety::tree::Tree;
use crate::safety::voter::Voter;
use crate::schedule::Schedule;
use crate::steps::replaying::replaying;
use crate::storage::Storage;
use crate::strangers::Strangers;
use crate::sync::{Ancestry, Fetcher, ParkedFetches};
use crate::verdicts::Verdicts;
use crate::wal::Survey;
use crate::{Config, Now, OpenError};

impl<A: Application, D: Disk> Replica<A, D> {
    /// Opens a replica on a new application and a log, which it replays.
    ///
    /// An empty log is taken for a lost one. One with just [`crate::Record::Born`] is intact, and may be an old copy like any other.
    pub fn open(config: Config, mut app: A, mut disk: D, now: Now) -> Result<Replica<A, D>, OpenError> {
        let survey = Survey::of(&mut disk)?;
        let mirrors = !config.accounts.is_empty() && app.views().is_some();
        let cx = Context { mirrors, ..Context::new(config, now) };
        let tree = Tree::at_origin(&cx.config.network, cx.config.partition);
        let mut replica = Replica {
            outbox: Outbox::default(),
            app: Box::new(app),
            unfinished: None,
            dormancy: Dormancy::default(),
            lending: Lending::default(),
            shifts: Shifts::default(),
            aggregator: Aggregator::default(),
            ancestry: Ancestry::default(),
            credentials: Credentials::default(),
            deferral: Deferral::default(),
            detector: FailureDetector::default(),
            executor: Executor::new(&cx, &tree),
            chain: Chain::new(tree),
            extracts: Extracts::default(),
            fetcher: Fetcher::default(),
            followers: Followers::default(),
            gossip: Gossip::default(),
            mempool: Mempool::default(),
            offers: Offers::new(&cx),
            lobby: Default::default(),
            openings: Openings::default(),
            overlay: Overlay::new(&cx),
            pacemaker: Pacemaker::new(&cx),
            parked: ParkedFetches::default(),
            penalties: Penalties::default(),
            proposer: Proposer::default(),
            quota: Quota::new(cx.config.timing.quota_bytes, cx.ledgers().len()),
            reader: Reader::default(),
            rejoin: Rejoin::new(cx.config.nonce, Standings::default()),
            schedule: Schedule::new(now.monotonic),
            storage: Storage::new(disk, &survey),
            strangers: Strangers::default(),
            subscriptions: Subscriptions::default(),
            verdicts: Verdicts::default(),
            voter: Voter::from_log(survey.acceptor.clone(), cx.ledgers()),
            cx,
        };
        replaying!(replica).start(survey)?;
        replica.lend();
        Ok(replica)
    }

    /// Takes a vote whose log is synced. What it returns must be stored before the vote is sent, and given to the next start
    /// in [`crate::History::last_votes`]. It needs no sync.
    pub fn note_last_vote(&mut self, vote: &Vote) -> Option<Vec<u8>> {
        self.rejoin.standings.last_votes.note(&self.cx, vote)
    }

    /// The last votes, if the log now makes up for some that it will never have. They must be synced before the log is, or
    /// the next start would take that for an old copy.
    pub fn take_shrunk_last_votes(&mut self) -> Option<Vec<u8>> {
        self.rejoin.standings.last_votes.take_shrunk()
    }
}
