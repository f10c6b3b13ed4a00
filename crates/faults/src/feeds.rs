//! Clients that follow a feed, each page from any node, and now and then go back to an earlier cursor.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::load::Story;
use crate::probes;
use crate::session::Session;

const PAUSE: Duration = Duration::from_millis(400);
/// Pages are short, so that there are many cursors, unless the follower is behind.
const SHORT_PAGE_MAX: u32 = 200;
const PAGE_MAX: u32 = 1_024;

pub struct Follower {
    story: Story,
    ledger: Option<String>,
    /// Every cursor so far, from the feed's start.
    cursors: Vec<Value>,
    is_behind: bool,
}

impl Follower {
    fn new(session: &Arc<Session>, partition: &str, ledger: Option<&String>, rng: Rng) -> Self {
        let story = Story { session: session.clone(), rng, partition: partition.into() };
        Self { story, ledger: ledger.cloned(), cursors: vec![Value::Null], is_behind: false }
    }

    pub fn of_account(session: &Arc<Session>, rng: &mut Rng) -> Vec<Self> {
        session.partitions.iter().map(|partition| Self::new(session, partition, None, rng.fork())).collect()
    }

    pub fn of_ledgers(session: &Arc<Session>, rng: &mut Rng) -> Vec<Self> {
        let follow = |(ledger, partition): (_, &String)| Self::new(session, partition, Some(ledger), rng.fork());
        session.sides().map(follow).collect()
    }

    /// The request for the page after one of the cursors.
    fn request(&mut self, cursor: usize) -> Value {
        let limit = if self.is_behind { PAGE_MAX } else { self.story.rng.u32(1..=SHORT_PAGE_MAX) };
        let mut op = json!({"op": "feed", "partition": self.story.partition, "limit": limit});
        let optional = [("ledger", json!(self.ledger)), ("cursor", self.cursors[cursor].clone())];
        optional.into_iter().filter(|(_, value)| !value.is_null()).for_each(|(field, value)| op[field] = value);
        op
    }

    /// Says whether there is more to read now.
    fn turn(&mut self, page: &Value) -> bool {
        self.cursors.extend(page.get("next").cloned());
        self.is_behind = page["more"] == true;
        self.is_behind
    }

    pub async fn follow(mut self, stop: watch::Receiver<()>) -> Self {
        while stop.has_changed().is_ok() {
            if self.story.rng.u8(..8) == 0 {
                let earlier = self.story.rng.usize(..self.cursors.len());
                let op = self.request(earlier);
                self.story.read(op, &Value::Null).await;
            }
            let op = self.request(self.cursors.len() - 1);
            let page = self.story.read(op, &Value::Null).await;
            if !self.turn(&page) {
                tokio::time::sleep(PAUSE).await;
            }
        }
        self
    }

    /// Reads linearizably to the end.
    pub async fn finish(mut self) -> Result<()> {
        loop {
            let op = self.request(self.cursors.len() - 1);
            let page = probes::insist(&self.story.session, &op, &mut self.story.rng).await?;
            let has_advanced = self.cursors.last() != page.get("next");
            if !self.turn(&page) {
                return Ok(());
            }
            anyhow::ensure!(has_advanced, "stall: a feed has more, but its cursor stands still: {op}");
        }
    }
}
