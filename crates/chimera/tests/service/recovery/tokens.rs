//! Reads that were to include a write which a recovery has lost.

use chimera_client::{Client, Config};
use chimera_ops::{ErrorCode, Outcome, Place, Request, Token};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::mishaps::started;
use crate::site::*;

/// A client that outlasts the recovery.
pub struct Caller(Client, Runtime);

impl Caller {
    pub fn new(site: &Site, role: &str) -> Caller {
        let network = chimera_node::read_genesis(&site.path("genesis.json")).unwrap();
        let (url, token) = (format!("http://{}", site.api(GATEWAY)), site.read(&format!("../{role}.token")));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        Caller(Client::new(Config::new(network, vec![url], token.trim().into())).unwrap(), runtime)
    }

    fn send(&self, op: Value) -> Outcome {
        self.1.block_on(self.0.send(Request::parse(op.to_string().as_bytes()).unwrap())).unwrap()
    }

    fn book(&self, key: &str, partition: &str) -> Outcome {
        let leg = |ledger, pool| json!({"ledger": ledger, "pools": [pool], "count": 1});
        let legs = match partition {
            "hotel" => vec![leg("hotel", "home")],
            _ => vec![leg("hotel", "room"), leg("rail", "seat")],
        };
        self.send(json!({"op": "book", "key": key, "legs": legs}))
    }

    pub fn is_refused(&self, partition: &str, after: &[Value]) -> bool {
        let outcome = self.send(json!({
            "op": "read_pool", "partition": partition, "ledger": "hotel", "pool": "home", "consistency": "local", "after": after,
        }));
        outcome.error.inspect(|error| assert_eq!(error.code, ErrorCode::CursorPruned, "{error:?}")).is_some()
    }
}

#[test]
fn a_read_after_a_lost_write_is_refused_however_long_the_chain_grows() {
    const PARTITIONS: [&str; 2] = ["hotel", "hotel+rail"];
    let mut site = started(&[("a", 1, 1)]);
    let kept = PARTITIONS.map(|partition| (partition, Caller::new(&site, "account").book("kept", partition), false));
    site.back_up("a");
    let (early, late) = (Caller::new(&site, "account"), Caller::new(&site, "account"));
    let lost = PARTITIONS.map(|partition| (partition, early.book("lost", partition), true));
    let highest = PARTITIONS.map(|partition| (partition, late.book("lost too", partition).height));
    let stock = json!({"op": "stock", "key": "k", "ledger": "hotel", "pools": ["p"], "units": "0-1", "partition": "hotel+rail"});
    let sent = ("hotel+rail", Caller::new(&site, "hotel").send(stock), true);
    site.lose(&[GATEWAY, "a"]);
    ["hotel", "rail"].iter().for_each(|ledger| _ = site.recover_ledger(ledger, &format!("{ledger}.plan"), &["a"]));
    site.await_ready(GATEWAY);

    let network = chimera_node::read_network(&site.path("genesis.json")).unwrap();
    let check = |(partition, write, is_lost): &(&str, Outcome, bool)| {
        let places = write.token.as_ref().unwrap().places(&network).unwrap();
        let of_old_release =
            Token::new(&network, places.into_iter().map(|place| Place { cuts: Default::default(), ..place }));
        // A later write's token is refused in that form too.
        let is_older = write.key.as_deref().is_some_and(|key| key == "kept") || *is_lost;
        for after in
            [json!(write.token), json!(write.certificate)].into_iter().chain(is_older.then(|| json!(of_old_release)))
        {
            assert_eq!(Caller::new(&site, "account").is_refused(partition, &[after]), *is_lost, "{write:?}");
        }
    };
    kept.iter().chain(&lost).chain([&sent]).for_each(check);
    site.run("hotel", "stock import hotel.plan.csv --restock").ok();
    for (partition, height) in highest {
        assert_eq!([(); 2].map(|()| early.is_refused(partition, &[])), [true, false]);
        let mut writes = (0..1_000).map(|number| late.book(&number.to_string(), partition));
        check(&(partition, writes.find(|write| write.height > height).unwrap(), false));
        assert_eq!([(); 2].map(|()| late.is_refused(partition, &[])), [true, false]);
    }
    kept.iter().chain(&lost).chain([&sent]).for_each(check);
}

#[test]
fn a_read_after_a_write_between_two_recoveries_from_one_backup_is_refused() {
    let mut site = started(&[("a", 1, 1)]);
    let kept = Caller::new(&site, "account").book("kept", "hotel");
    site.back_up("a");
    let [(caller, lost), (_, new)] = ["first", "second"].map(|plan| {
        site.lose(&[GATEWAY, "a"]);
        [GATEWAY, "a"].iter().for_each(|name| std::fs::remove_dir_all(site.path(&format!("{name}.lost"))).unwrap());
        site.recover(plan, &["a"]);
        site.recover_ledger("rail", &format!("rail.{plan}"), &["a"]);
        site.await_ready(GATEWAY);
        site.run("hotel", &format!("stock import {plan}.csv --restock")).ok();
        let caller = Caller::new(&site, "account");
        let write = caller.book(plan, "hotel");
        (caller, write)
    });
    (0..1_000).find(|number| Caller::new(&site, "account").book(&number.to_string(), "hotel").height > lost.height);

    for (write, expected) in [(kept, [false; 2]), (new, [false; 2]), (lost, [true; 2])] {
        let refused = [json!(write.token), json!(write.certificate)]
            .map(|after| Caller::new(&site, "account").is_refused("hotel", &[after]));
        assert_eq!(refused, expected, "{write:?}");
    }
    assert_eq!([(); 2].map(|()| caller.is_refused("hotel", &[])), [true, false]);
}
