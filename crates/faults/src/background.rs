//! The clients of `--wide`: they search, retire pools, follow the feeds and trespass on another account.

use std::sync::Arc;

use anyhow::Result;
use fastrand::Rng;
use futures_util::future::{join_all, try_join_all};
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::cluster::Cluster;
use crate::feeds::Follower;
use crate::load::{self, AMPLE, SCARCE_POOLS, Story, ample_booking, booking_of, read_pool};
use crate::second_account::SecondAccount;
use crate::session::Session;
use crate::summary::Summary;
use crate::{audit, probes, suppliers};

/// Pools whose few units are moved and never booked, so that a search which counts one twice finds too many.
const ROAMING_POOLS: u32 = 8;
const ROAMING_UNITS: &str = "0-1";
/// A search that has more pages is left unfinished.
const PAGES_MAX: usize = 8;
/// For this many ordinary stories there is one in the background, one about shared pools and suppliers, and one of each
/// kind that the second account has.
const STORIES_PER_BACKGROUND_STORY: u32 = 4;
const STORIES_PER_SUPPLIERS_STORY: u32 = 5;
const STORIES_PER_SECOND_ACCOUNT_STORY: u32 = 10;

pub struct BackgroundClients {
    session: Arc<Session>,
    second: Option<SecondAccount>,
    clients: Vec<JoinHandle<u64>>,
    followers: Vec<JoinHandle<Follower>>,
}

impl BackgroundClients {
    pub async fn start(
        session: &Arc<Session>,
        cluster: Option<&Cluster>,
        rate: u32,
        mut rng: Rng,
        stop: &watch::Receiver<()>,
    ) -> Result<Self> {
        let pools: Vec<_> = (0..ROAMING_POOLS).map(|number| roaming_pool(session, number)).collect();
        let stock = async |ledger, mut rng: Rng| {
            let op =
                json!({"op": "stock", "ledger": ledger, "pools": pools, "units": ROAMING_UNITS, "partition": ledger});
            probes::decree(session, op, &mut rng).await
        };
        try_join_all(session.ledgers().map(|ledger| stock(ledger, rng.fork()))).await?;
        let second = match cluster {
            Some(cluster) => Some(SecondAccount::start(session, cluster, &mut rng).await?),
            None => None,
        };
        let other = second.as_ref().map(|second| second.session.clone());
        let mut followers = Follower::of_account(session, &mut rng);
        followers.extend(Follower::of_ledgers(session, &mut rng));
        let mut clients = Vec::new();
        if let Some(other) = &other {
            followers.extend(Follower::of_account(other, &mut rng));
            let (tell, rate) = (Story::tell_as_marketplace, rate.div_ceil(STORIES_PER_SECOND_ACCOUNT_STORY));
            clients.push(tokio::spawn(load::run(other.clone(), tell, rate, rng.fork(), stop.clone())));
        }
        let (rival, each) = (other.clone(), |stories| rate.div_ceil(stories));
        let (tell, rate) =
            (move |story: Story| story.run_in_background(other.clone()), each(STORIES_PER_BACKGROUND_STORY));
        clients.push(tokio::spawn(load::run(session.clone(), tell, rate, rng.fork(), stop.clone())));
        suppliers::stock(session, &mut rng).await?;
        let (tell, rate) = (Story::meet_suppliers, each(STORIES_PER_SUPPLIERS_STORY));
        clients.push(tokio::spawn(load::run(session.clone(), tell, rate, rng.fork(), stop.clone())));
        if let Some(rival) = rival {
            let rate = each(STORIES_PER_SECOND_ACCOUNT_STORY);
            clients.push(tokio::spawn(load::run(rival, Story::compete, rate, rng.fork(), stop.clone())));
        }
        let followers = followers.into_iter().map(|follower| tokio::spawn(follower.follow(stop.clone()))).collect();
        Ok(Self { session: session.clone(), second, clients, followers })
    }

    /// Once the clients have been told to stop: audits both accounts, and reads each feed to its end.
    pub async fn audit(self, summary: &mut Summary, rng: &mut Rng) -> Result<()> {
        summary.skipped_stories += try_join_all(self.clients).await?.into_iter().sum::<u64>();
        let followers = try_join_all(self.followers).await?;
        if let Some(second) = &self.second {
            summary.failures.extend(audit::run_for_second_account(&second.session, rng).await);
        }
        summary.failures.extend(audit::run(&self.session, rng).await);
        let census = suppliers::take_census(&self.session, rng).await;
        summary.failures.extend(census.err().map(|failure| format!("{failure:#}")));
        let unfinished = join_all(followers.into_iter().map(Follower::finish)).await.into_iter().find_map(Result::err);
        summary.failures.extend(unfinished.map(|failure| format!("{failure:#}")));
        Ok(())
    }
}

fn roaming_pool(session: &Session, number: u32) -> String {
    session.pool(format_args!("roaming/{number}"))
}

impl Story {
    async fn run_in_background(mut self, other: Option<Arc<Session>>) {
        match (self.rng.u8(..100), other) {
            (0..30, _) => self.roam().await,
            (30..36, _) => self.retire().await,
            (36..42, Some(other)) => self.trespass(other).await,
            _ => self.window_shop().await,
        }
    }

    async fn window_shop(&mut self) {
        let mut listed: Vec<_> = (0..SCARCE_POOLS).map(|number| self.session.pool(number)).collect();
        listed.extend([self.session.pool(AMPLE), self.session.pool("none"), roaming_pool(&self.session, 0)]);
        self.rng.shuffle(&mut listed);
        let what = match self.rng.bool() {
            true => json!({"pools": listed}),
            false => json!({"prefix": self.session.pool("")}),
        };
        let ledger = self.ledger();
        self.search(&ledger, what).await;
    }

    /// Reads page after page, each from any node.
    async fn search(&mut self, ledger: &str, mut op: Value) {
        (op["op"], op["partition"], op["ledger"]) = ("search".into(), self.partition.as_str().into(), ledger.into());
        op["limit"] = self.rng.u32(3..=16).into();
        let mut page = Value::Null;
        for _ in 0..PAGES_MAX {
            page = self.read(op.clone(), &page).await;
            let Some(next) = page["next"].as_str() else { break };
            op["cursor"] = next.into();
        }
    }

    fn elsewhere(&mut self, ledger: &str) -> Option<String> {
        let others: Vec<_> = self.session.partitions_of(ledger).filter(|other| **other != self.partition).collect();
        self.rng.choice(others).cloned()
    }

    /// Another client, in the same partition.
    fn fellow(&mut self) -> Story {
        Story { session: self.session.clone(), rng: self.rng.fork(), partition: self.partition.clone() }
    }

    /// Searches race a move.
    async fn roam(&mut self) {
        let (ledger, mut searcher) = (self.ledger(), self.fellow());
        let Some(to) = self.elsewhere(&ledger) else { return };
        let (key, pools) = (self.session.fresh_key(), [roaming_pool(&self.session, self.rng.u32(..ROAMING_POOLS))]);
        let op = json!({"op": "move", "key": key, "ledger": ledger, "pools": pools, "count": 2,
                        "from": self.partition, "to": to});
        let search = async {
            searcher.linger(400).await;
            searcher.search(&ledger, json!({"prefix": searcher.session.pool("roaming/")})).await;
        };
        tokio::join!(self.insist(&op), search);
    }

    /// A pool is stocked, sold from and retired while a booking and a move race that, and is then tried in every way.
    async fn retire(&mut self) {
        let (session, ledger, partition) = (self.session.clone(), self.ledger(), self.partition.clone());
        let Some(to) = self.elsewhere(&ledger) else { return };
        let pool = session.pool(format_args!("past/{}", session.fresh_key()));
        let operator = |kind, op| session.order(kind, &ledger, &pool, op);
        let stock = |units| operator("stock", json!({"units": units, "partition": partition}));
        let send_away = || operator("move", json!({"count": 2, "from": partition, "to": to}));
        let book = || booking_of(&session, &partition, &ledger, &pool);
        let first = book();
        self.insist(&stock("0-7")).await;
        self.insist(&first).await;
        let race = async |mut story: Story, op: Value| {
            story.linger(300).await;
            story.insist(&op).await
        };
        let racers = [operator("retire", json!({})), book(), send_away()];
        join_all(racers.map(|op| race(self.fellow(), op))).await;
        let late =
            [book(), send_away(), stock("8-9"), operator("withdraw", json!({"count": 1, "partition": partition}))];
        join_all(late.into_iter().chain([first.clone()]).map(|op| race(self.fellow(), op))).await;
        let cancelled = if self.rng.bool() { self.amend("cancel", &first).await } else { Value::Null };
        self.read(read_pool(&partition, &ledger, &pool), &cancelled).await;
        self.partition = to;
        self.read(read_pool(&self.partition, &ledger, &pool), &Value::Null).await;
    }

    /// The other account reads and cancels a key of this one's, which must stay booked.
    async fn trespass(&mut self, other: Arc<Session>) {
        let mut op = ample_booking(&self.session, &self.partition);
        op["key"] = format!("{}-own", self.session.fresh_key()).into();
        let booked = self.insist(&op).await;
        let mut trespasser = Story { session: other, ..self.fellow() };
        trespasser.read_booking(&op, &booked).await;
        let cancelled = trespasser.amend("cancel", &op).await;
        self.read_booking(&op, &cancelled).await;
    }
}
