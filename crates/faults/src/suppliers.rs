//! More clients of `--wide`: they pull shared units, run into caps, and have their bookings revoked.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use chimera_ops::Quote;
use chimera_types::{Hash, Secret};
use fastrand::Rng;
use futures_util::future::try_join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::load::{Story, ample_booking, booking_of, read_pool};
use crate::probes;
use crate::session::Session;
use crate::target::{entries, ledgers_of};

/// Scarce shared pools that are sold together, like a room's nights.
const NIGHTS: [&str; 4] = ["stay/0", "stay/1", "stay/2", "stay/3"];
/// A scarce shared pool, of which each account may have only a few units.
const CAPPED: &str = "capped";
const CAP: u32 = 5;
/// A shared pool that begins on the base chain and outlasts a run, with a cap that nobody reaches. So each of its
/// bookings in another partition pulls both a unit and quota, and no refusal is just.
const WING: &str = "wing";
const WING_UNITS: u32 = 8_000;
const SCARCE_UNITS: u32 = 4;
/// No pull can be under way for this long.
const CENSUS_MAX: Duration = Duration::from_secs(42);

pub async fn stock(session: &Session, rng: &mut Rng) -> Result<()> {
    let mut ops = Vec::new();
    for ledger in session.ledgers() {
        let (nights, [capped, wing]) =
            (NIGHTS.map(|night| session.pool(night)), [CAPPED, WING].map(|p| session.pool(p)));
        let scarce = [&nights[..], std::slice::from_ref(&capped)].concat();
        for (share, partition) in (0..).zip(session.partitions_of(ledger)) {
            let units = format!("{}-{}", share * SCARCE_UNITS, (share + 1) * SCARCE_UNITS - 1);
            ops.push(json!({"op": "stock", "ledger": ledger, "pools": scarce, "units": units, "partition": partition}));
        }
        let units = format!("0-{}", WING_UNITS - 1);
        ops.push(json!({"op": "stock", "ledger": ledger, "pool": wing, "units": units, "partition": ledger}));
        ops.push(share(ledger, &nights, None));
        ops.push(share(ledger, &[capped], Some(CAP)));
        ops.push(share(ledger, &[wing], Some(WING_UNITS)));
    }
    let decree = async |op, mut rng: Rng| probes::decree(session, op, &mut rng).await;
    let (stocks, rules): (Vec<_>, Vec<_>) = ops.into_iter().partition(|op| op["op"] == "stock");
    try_join_all(stocks.into_iter().map(|op| decree(op, rng.fork()))).await?;
    try_join_all(rules.into_iter().map(|op| decree(op, rng.fork()))).await.map(drop)
}

pub fn share(ledger: &str, pools: &[String], cap: Option<u32>) -> Value {
    let mut op = json!({"op": "set_rules", "ledger": ledger, "pools": pools, "rules": {"shared": true}});
    cap.into_iter().for_each(|cap| op["rules"]["max_per_account"] = cap.into());
    op
}

/// Once the clients have stopped: reads each shared pool in every partition, until each of its units has shown once.
///
/// It fails by itself if that never happens. The checker sees only the last reads, and must allow for units that go home.
pub async fn take_census(session: &Session, rng: &mut Rng) -> Result<()> {
    let started = Instant::now();
    let count = async |ledger: &String, name: &str, mut rng: Rng| {
        let partitions = Vec::from_iter(session.partitions_of(ledger));
        let stocked = if name == WING { WING_UNITS } else { SCARCE_UNITS * partitions.len() as u32 };
        loop {
            let (is_last, mut shown) = (started.elapsed() > CENSUS_MAX, Vec::new());
            for partition in &partitions {
                let read =
                    probes::insist(session, &read_pool(partition, ledger, &session.pool(name)), &mut rng).await?;
                let units = ["free", "booked", "pending", "closed"].iter().flat_map(|state| entries(&read[state]));
                shown.extend(units.filter_map(Value::as_u64));
            }
            shown.sort_unstable();
            let missing = Vec::from_iter((0..stocked.into()).filter(|unit| shown.binary_search(unit).is_err()));
            let surplus = shown.len() + missing.len() - stocked as usize;
            if missing.is_empty() && surplus == 0 {
                return Ok(());
            }
            ensure!(!is_last, "{ledger}'s pool {name} lacks the units {missing:?}, and has {surplus} too many");
            sleep(Duration::from_secs(1)).await;
        }
    };
    let pools = session.ledgers().flat_map(|ledger| NIGHTS.into_iter().chain([CAPPED, WING]).map(move |p| (ledger, p)));
    try_join_all(pools.map(|(ledger, name)| count(ledger, name, rng.fork()))).await.map(drop)
}

impl Story {
    pub async fn meet_suppliers(mut self) {
        match self.rng.u8(..20) {
            0 => {
                self.lose_a_booking().await;
                self.lose_a_leg().await
            }
            1 => self.be_moved().await,
            2 if self.rng.bool() => self.buy_on_offer().await,
            _ => self.compete().await,
        }
    }

    /// A story that needs no operator.
    pub async fn compete(mut self) {
        let ledger = self.ledger();
        match self.rng.u8(..100) {
            0..35 => self.stay(&ledger).await,
            35..55 => {
                self.book_a_while(booking_of(&self.session, &self.partition, &ledger, &self.session.pool(CAPPED))).await
            }
            55..70 => self.book_the_wing(&ledger).await,
            70..78 => self.drop_a_leg().await,
            _ => self.look_around(&ledger).await,
        }
    }

    fn nights(&mut self) -> Vec<String> {
        let first = self.rng.usize(..NIGHTS.len());
        NIGHTS[first..].iter().take(self.rng.usize(1..=3)).map(|night| self.session.pool(night)).collect()
    }

    async fn stay(&mut self, ledger: &str) {
        let mut op = ample_booking(&self.session, &self.partition);
        for leg in op["legs"].as_array_mut().into_iter().flatten().filter(|leg| leg["ledger"] == ledger) {
            (leg["pools"], leg["same_units"]) = (self.nights().into(), (self.rng.u8(..4) > 0).into());
            leg["count"] = self.rng.u32(1..=2).into();
        }
        self.book_a_while(op).await;
    }

    async fn book_a_while(&mut self, mut op: Value) {
        if self.rng.u8(..4) == 0 {
            op["hold_ms"] = self.rng.u64(200..2_000).into();
        }
        let outcome = self.insist(&op).await;
        if outcome["status"] != "refused" {
            self.linger(2_000).await;
            let cancelled = self.amend("cancel", &op).await;
            self.read_booking(&op, &cancelled).await;
        }
    }

    async fn book_the_wing(&mut self, ledger: &str) {
        let op = booking_of(&self.session, &self.partition, ledger, &self.session.pool(WING));
        let outcome = if self.rng.u8(..6) == 0 { self.once(&op).await } else { self.insist(&op).await };
        self.read_booking(&op, &outcome).await;
    }

    async fn drop_a_leg(&mut self) {
        let mut op = ample_booking(&self.session, &self.partition);
        op["terms"] = format!("{:064x}", self.rng.u128(..)).into();
        self.insist(&op).await;
        let (key, leg) = (self.session.fresh_key(), self.rng.usize(..entries(&op["legs"]).count()));
        let cancel =
            json!({"op": "cancel", "key": key, "partition": self.partition, "booking": op["key"], "legs": [leg]});
        let cancelled = self.insist(&cancel).await;
        self.read_booking(&op, &cancelled).await;
    }

    async fn look_around(&mut self, ledger: &str) {
        let (nights, partition) = (self.nights(), &self.partition);
        let op = match self.rng.u8(..8) {
            0 => json!({"op": "read_account", "partition": partition, "ledger": ledger}),
            1..3 => {
                json!({"op": "search", "partition": partition, "ledger": ledger, "pools": nights, "same_units": true})
            }
            3..5 => read_pool(partition, ledger, &self.session.pool(CAPPED)),
            _ => read_pool(partition, ledger, &nights[0]),
        };
        self.read(op, &Value::Null).await;
    }

    /// A pool's revocation takes one leg of a booking. A replacement keeps the others, and pulls a capped unit in its place.
    async fn lose_a_leg(&mut self) {
        let (session, ledger, partition) = (self.session.clone(), self.ledger(), self.partition.clone());
        let pool = session.pool(format_args!("dropped/{}", session.fresh_key()));
        let (mut first, mut second) = (ample_booking(&session, &partition), ample_booking(&session, &partition));
        let leg = |pool: &str| json!({"ledger": ledger, "pools": [pool], "count": 1});
        let kept = ledgers_of(&partition).zip(0..).map(|(ledger, number)| json!({"ledger": ledger, "keep": number}));
        (second["replaces"], second["legs"]) = (first["key"].clone(), kept.chain([leg(&session.pool(WING))]).collect());
        first["legs"].as_array_mut().into_iter().for_each(|legs| legs.push(leg(&pool)));
        first["on_revoke"] = "leg".into();
        self.insist(&session.order("stock", &ledger, &pool, json!({"units": "0-0", "partition": partition}))).await;
        self.insist(&first).await;
        self.insist(&session.order("revoke", &ledger, &pool, json!({"reason": "strike"}))).await;
        self.read_booking(&first, &Value::Null).await;
        let replaced = self.insist(&second).await;
        self.read_booking(&second, &replaced).await;
    }

    /// A pool that demands offers has its units on the base chain. The offer forbids cancelling.
    async fn buy_on_offer(&mut self) {
        let (session, ledger, partition) = (self.session.clone(), self.ledger(), self.partition.clone());
        let Some(account) = session.account.clone() else { return };
        let (pool, signer) =
            (session.pool(format_args!("offered/{}", session.fresh_key())), Secret::from_seed([9; 32]));
        let rules = json!({"rules": {"shared": true, "offer_keys": [signer.identity()]}});
        self.insist(&session.order("stock", &ledger, &pool, json!({"units": "0-1", "partition": ledger}))).await;
        self.insist(&session.order("set_rules", &ledger, &pool, rules)).await;
        let [bare, mut op] = [(); 2].map(|()| booking_of(&session, &partition, &ledger, &pool));
        let leg = ledgers_of(&partition).take_while(|own| *own != ledger).count();
        let quote = json!({"partition": partition, "account": account, "key": op["key"], "leg": leg,
                           "option": op["legs"][leg], "terms": Hash::ZERO, "expires_ms": 1u64 << 50, "cancel_until_ms": 1});
        let quote: Quote = serde_json::from_value(quote).expect("it is a quote");
        // The session's network lacks a ledger that has joined since.
        let Ok(offer) = quote.sign(&session.network, &signer) else { return };
        op["legs"][leg]["offer"] = json!(offer);
        for op in if self.rng.bool() { [&bare, &op] } else { [&op, &bare] } {
            self.insist(op).await;
        }
        self.amend("cancel", &op).await;
    }

    /// The operator moves a leg to scarce units, which it may have to pull, and marks it for a while.
    async fn be_moved(&mut self) {
        let (session, ledger, partition) = (self.session.clone(), self.ledger(), self.partition.clone());
        let Some(account) = &session.account else { return };
        let (op, leg) = (ample_booking(&session, &partition), ledgers_of(&partition).position(|own| own == ledger));
        let pools = if self.rng.bool() { self.nights() } else { vec![session.pool(CAPPED)] };
        let amendment = |field: &str, value: Value| {
            json!({"op": "amend", "key": session.fresh_key(), "ledger": ledger, "partition": partition,
                   "account": account, "booking": op["key"], "leg": leg, "reason": "works", field: value})
        };
        self.insist(&op).await;
        let moved = self.insist(&amendment("to", json!({"pools": pools, "count": 1}))).await;
        self.read_booking(&op, &moved).await;
        if self.rng.bool() {
            self.insist(&amendment("mark", "used".into())).await;
            self.amend("cancel", &op).await;
            self.insist(&amendment("mark", "".into())).await;
        }
        let cancelled = self.amend("cancel", &op).await;
        self.read_booking(&op, &cancelled).await;
    }

    /// A booked unit is closed and its booking revoked. It is sold again only once it has been reopened.
    async fn lose_a_booking(&mut self) {
        let (session, ledger, partition) = (self.session.clone(), self.ledger(), self.partition.clone());
        let pool = session.pool(format_args!("repaired/{}", session.fresh_key()));
        let order = |kind, op| session.order(kind, &ledger, &pool, op);
        let book = || booking_of(&session, &partition, &ledger, &pool);
        let first = book();
        self.insist(&order("stock", json!({"units": "0-1", "partition": partition}))).await;
        let booked = self.insist(&first).await;
        let list = json!({"op": "list_bookings", "ledger": ledger, "pools": [pool], "partition": partition});
        self.read(list, &booked).await;
        self.insist(&order("close", json!({"units": [0]}))).await;
        self.insist(&order("revoke", json!({"units": [0], "reason": "flood"}))).await;
        self.read_booking(&first, &Value::Null).await;
        if let Some(account) = &session.account {
            let read = json!({"op": "read_booking", "partition": partition, "booking": first["key"],
                              "ledger": ledger, "account": account});
            self.read(read, &Value::Null).await;
        }
        self.insist(&book()).await;
        self.insist(&order("reopen", json!({}))).await;
        let last = self.insist(&book()).await;
        self.read(read_pool(&partition, &ledger, &pool), &last).await;
    }
}
