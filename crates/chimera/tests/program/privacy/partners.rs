//! The hotel deals with a railway, an airline and an airship company. Neither the railway's validator nor a marketplace that
//! only the hotel and the railway admit is told of the other two.

use std::sync::Arc;

use chimera_localnet::GatewayEntry;
use chimera_node::roll::RollCall;
use chimera_ops::wire::PoolDigest;
use chimera_types::*;
use serde_json::{Value, json};

use super::rival::Rival;
use super::{as_operator, contains, mentions};
use crate::common::*;

/// With fewer ledgers the genesis would list every partition.
const NETWORK: &str = "name,region,air,bus,hotel,rail
of-air,eu-west,1,1,0,0
of-hotel,eu-west,0,0,1,0
of-rail,eu-west,0,0,0,1";

/// It never runs, since a ledger opens its side alone.
fn airship(network: &Network) -> Arc<Charter> {
    let secret = Secret::from_seed([9; 32]);
    let card =
        Card::new("of-zeppelin".into(), "eu-west".into(), format!("127.0.0.1:{}", free_ports::<1>()[0]), &secret);
    let (id, validators) = (SetId { ledger: 77, epoch: 0 }, vec![Validator { card, weight: 1 }]);
    let set = ValidatorSet { id, validators, min_margin: MIN_MARGIN_DEFAULT, require_overlap: false }.into();
    let operator = Secret::from_seed([10; 32]).identity();
    let ledger = Ledger { name: "zeppelin".into(), operator, accounts: Default::default(), set };
    Charter { network: network.id(), ledger }.into()
}

fn send(network: &Arc<Network>, (gateway, token): (&GatewayEntry, &str), mut request: Value) -> Value {
    if !["search", "read_pool", "check"].contains(&request["op"].as_str().unwrap()) {
        request["key"] = fastrand::u64(..).to_string().into();
    }
    let config = chimera_client::Config::new(network.clone(), vec![gateway.url.clone()], token.into());
    let request = chimera_ops::Request::from_value(request).unwrap();
    let call = async { chimera_client::Client::new(config).unwrap().send(request).await.unwrap() };
    serde_json::to_value(tokio::runtime::Runtime::new().unwrap().block_on(call)).unwrap()
}

#[test]
fn neither_a_partner_nor_a_gateway_is_told_whom_else_a_ledger_deals_with() {
    let file = tempfile::NamedTempFile::with_suffix(".csv").unwrap();
    std::fs::write(&file, NETWORK).unwrap();
    let net = Net::up_empty(&["--network", file.path().to_str().unwrap(), "--marketplaces", "2"]);
    let (manifest, founders) = (net.manifest(), net.control().network().unwrap());
    let charter = airship(&founders);
    let network = founders.with_charter(&charter, Source::User).unwrap();
    let id = |name: &str| network.combination_named(name).unwrap();
    let flying = (&manifest.gateways[0], &*manifest.token);
    let grounded = (&manifest.other_gateways[0], manifest.other_gateways[0].token.as_deref().unwrap());
    let hotel = (&manifest.operator_gateways["hotel"], &*manifest.operator_tokens["hotel"]);
    let operate = |ledger, operation| as_operator(&net, ledger, [operation].into_iter());
    let stock = |pool, units, partition| json!({"op": "stock", "pool": pool, "units": units, "partition": partition});
    let book = |by, travel: &str, room: &str| {
        let leg = |ledger, pool| json!({"ledger": ledger, "pools": [pool], "count": 1});
        let outcome = send(&network, by, json!({"op": "book", "legs": [leg(travel, "seat"), leg("hotel", room)]}));
        outcome.get("reason").unwrap_or(&outcome["status"]).clone()
    };

    let identities = [Secret::from_seed([7; 32]).identity()];
    operate("air", json!({"op": "admit_account", "account": "marketplace-2", "identities": identities}));
    operate("hotel", json!({"op": "allow_partners", "charter": charter}));
    eventually("the hotel's gateway to know the charter", || {
        let mut cabins = stock("cabin", "0-1", "hotel+zeppelin");
        cabins["ledger"] = "hotel".into();
        (send(&network, hotel, cabins)["status"] == "committed").then_some(())
    });
    operate("air", stock("seat", "0-9", "air+hotel"));
    operate("rail", stock("seat", "0-9", "hotel+rail"));
    operate("hotel", stock("suite", "0-5", "hotel+rail"));
    operate("hotel", json!({"op": "set_rules", "pools": ["suite"], "rules": {"shared": true, "max_per_account": 4}}));
    operate("hotel", stock("single", "0-2", "hotel+rail"));
    operate("hotel", json!({"op": "set_rules", "pools": ["single"], "rules": {"shared": true}}));

    // The railway's validator serves the pulls of units and of a cap, the first of them before their destination is open.
    assert_eq!(book(flying, "rail", "single"), "committed");
    let rooms = ["single", "single", "single", "suite", "suite", "suite", "suite", "suite"];
    let outcomes = rooms.map(|room| book(flying, "air", room));
    assert_eq!(outcomes[..3], ["committed", "committed", "sold_out"]);
    assert_eq!(outcomes[3..], ["committed", "committed", "committed", "committed", "max_per_account"]);

    // The other marketplace still finds what lies in a partition of its own ledgers, and gets what lies in any.
    operate("hotel", stock("loft", "0-1", "air+hotel"));
    operate("hotel", json!({"op": "set_rules", "pools": ["loft"], "rules": {"shared": true}}));
    let found =
        send(&network, grounded, json!({"op": "search", "ledger": "hotel", "partition": "hotel", "pools": ["suite"]}));
    assert_eq!(found["pools"][0]["elsewhere"], json!({"hotel+rail": 2}), "{found}");
    assert_eq!(["loft"; 3].map(|room| book(grounded, "rail", room)), ["committed", "committed", "sold_out"]);

    let key = chimera_node::read_key(&net.path("net/keys/marketplace-2.account.key")).unwrap();
    let (own_id, mut records) = (encode(&id("hotel+rail")), Vec::new());
    for partition in ["hotel", "hotel+rail"] {
        let mut rival = Rival::new(&founders, id(partition), &key, &[]);
        let pools = vec![(network.ledger_named("hotel").unwrap(), PoolDigest::of("loft"))];
        rival.keep_asking(RollCall::Inquiry(1, pools));
        eventually("the blocks, and a survey of each holder", || {
            rival.pry();
            let is_surveyed = partition != "hotel" || rival.surveyed.len() == 2;
            (contains(&rival.record, "loft") && contains(&rival.record, &own_id) && is_surveyed).then_some(())
        });
        records.push((partition, rival.record));
    }
    let pools = Vec::from_iter((0..1_000).map(|number| format!("p{number}")));
    operate("hotel", json!({"op": "stock", "pools": pools, "units": "0-0", "partition": "hotel"}));
    let mut late = Rival::new(&founders, id("hotel"), &key, &[]);
    eventually("a snapshot", || {
        as_operator(&net, "hotel", (0..40).map(|_| json!({"op": "reopen", "pools": pools})));
        late.pry();
        late.has_a_snapshot().then_some(())
    });
    eventually("every piece to be asked for", || {
        late.pry();
        late.has_tried_a_snapshot().then_some(())
    });
    records.push(("the snapshot", late.record));
    let status = net.run(&format!("status --json --url {} --token {}", grounded.0.url, grounded.1), &[]).out;
    assert!(status.contains("hotel+rail"), "{status}");
    records.push(("the status", status.into()));

    let secrets = [
        ("the airline's partition", encode(&id("air+hotel"))),
        ("the airship's partition", encode(&id("hotel+zeppelin"))),
        ("the airship's name", b"zeppelin".into()),
        ("the airship's id", charter.id().0.into()),
    ];
    let disks = [net.validator("of-rail").data_dir, net.path("net/data").join(&grounded.0.name)];
    // The same search finds them where they belong.
    assert!(secrets.iter().all(|(_, secret)| mentions(&net.validator("of-hotel").data_dir, secret)));
    assert!(disks.iter().all(|disk| mentions(disk, &own_id) && mentions(disk, "loft")));
    // Pulls went straight to the hotel's third side, and not by way of a second pull.
    assert!(mentions(&disks[0], &encode(&Alias::numbered(network.ledger_named("hotel").unwrap(), 3))));
    let mut leaks = Vec::new();
    for (what, secret) in secrets.into_iter().chain([("its name", b"air+hotel".into())]) {
        let sent = records.iter().filter(|(_, record)| contains(record, &secret));
        leaks.extend(sent.map(|(place, _)| format!("{what} in {place}")));
        leaks.extend(disks.iter().filter(|disk| mentions(disk, &secret)).map(|disk| format!("{what} in {disk:?}")));
    }
    assert!(leaks.is_empty(), "{leaks:#?}");
}
