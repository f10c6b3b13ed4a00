use std::os::unix::fs::PermissionsExt;

use chimera_gateway::{Server, Tls};
use chimera_node::{Existing, PRIVATE, PUBLIC, write_file};
use chimera_ops::Request;
use serde_json::{Value, json};

use crate::cluster::*;

#[test]
fn each_token_has_only_its_role() {
    let cluster = Cluster::start();
    let stock =
        json!({"op": "stock", "key": "s", "ledger": "hotel", "pool": "room", "units": "0-1", "partition": "hotel"});
    let denied = [
        ("gateway", "no-such-token-at-all", read_rooms(SHARED)),
        ("gateway", ACCOUNT, stock.clone()),
        ("gateway", RAIL, stock.clone()),
        ("gateway", HOTEL, bundle("b")),
        ("gateway", HOTEL, json!({"op": "read_booking", "partition": SHARED, "booking": "b"})),
        ("gateway", HOTEL, json!({"op": "feed", "partition": SHARED})),
        ("gateway", RAIL, json!({"op": "feed", "partition": SHARED, "ledger": "hotel"})),
        ("gateway", ACCOUNT, json!({"op": "feed", "partition": SHARED, "ledger": "hotel"})),
        ("h", HOTEL, stock),
        ("h", ACCOUNT, bundle("b")),
    ];
    for (node, token, op) in denied {
        assert_eq!(at(&cluster.post(node, token, &op), "/error/code"), "unauthorized", "{token} at {node}: {op}");
    }
    assert_eq!(at(&cluster.post("gateway", RAIL, &read_rooms(SHARED)), "/status"), "ok");
    assert_eq!(at(&cluster.post("r", ACCOUNT, &read_rooms("hotel")), "/error/code"), "partition_unavailable");
}

#[test]
fn a_gateway_without_an_account_serves_each_operator_whose_key_it_has() {
    let mut cluster = Cluster::start();
    cluster.start_gateway("operators", |config| config.account_key = None);
    cluster.await_ready("operators");
    for (ledger, token) in [("hotel", HOTEL), ("rail", RAIL)] {
        let stock =
            json!({"op": "stock", "key": "s", "ledger": ledger, "pool": "p", "units": "0-1", "partition": SHARED});
        assert_eq!(at(&cluster.post("operators", token, &stock), "/status"), "committed", "{ledger}");
    }
}

#[test]
fn tokens_rotate_without_a_restart_and_a_bad_file_adds_none() {
    let mut cluster = Cluster::unstarted();
    cluster.start_gateway("gateway", |_| {});
    let accepts = |token| cluster.call("gateway", token, "/v1/ops", Some("{}")).status() != 401;
    let new = "the-next-account-token";
    assert!(accepts(ACCOUNT) && !accepts(new));
    cluster.set_account_tokens(&[ACCOUNT, new]);
    assert!(accepts(ACCOUNT) && accepts(new));
    cluster.set_account_tokens(&[new]);
    eventually("the old one is gone", || !accepts(ACCOUNT));

    cluster.set_account_tokens(&[new, "short"]);
    std::thread::sleep(std::time::Duration::from_millis(1_200));
    assert!(accepts(new) && !accepts("short"));

    cluster.set_account_tokens(&[new]);
    let config = cluster.gateway_config("other");
    std::fs::set_permissions(&config.api.tokens, PermissionsExt::from_mode(0o644)).unwrap();
    assert!(format!("{:#}", Server::gateway(&config).err().unwrap()).contains("chmod 600"));
}

#[test]
fn a_faulty_tokens_file_leaves_no_revoked_token_in_force() {
    let mut cluster = Cluster::unstarted();
    cluster.start_gateway("gateway", |_| {});
    let (path, kept) = (cluster.dir.path().join("tokens.toml"), "the-token-that-stays");
    // An unknown token makes the process look at the file at once.
    let accepts =
        |token| ["none", token].map(|token| cluster.call("gateway", token, "/v1/me", None).status())[1] == 200;
    for (text, mode) in [
        (format!("account = ['{kept}']\noperators.hotels = ['{HOTEL}']"), PRIVATE),
        (format!("account = ['{kept}', 'short']"), PRIVATE),
        (format!("account = ['{kept}', # '{ACCOUNT}'\n]\n[operators"), PRIVATE),
        (format!("account = ['{kept}']\nacount = ['{ACCOUNT}']"), PRIVATE),
        (format!("account = ['{kept}']"), PUBLIC),
    ] {
        cluster.set_account_tokens(&[ACCOUNT, kept]);
        assert!(accepts(ACCOUNT));
        write_file(&path, text.as_bytes(), mode, Existing::Replace).unwrap();
        assert_eq!([ACCOUNT, HOTEL, kept].map(accepts), [false, false, true], "{text}");
    }
    std::fs::remove_file(&path).unwrap();
    assert!(!accepts(kept));
}

#[test]
fn a_slip_in_the_tokens_file_locks_out_no_token_that_it_still_has() {
    let mut cluster = Cluster::unstarted();
    cluster.start_gateway("gateway", |_| {});
    let accepts =
        |token| ["none", token].map(|token| cluster.call("gateway", token, "/v1/me", None).status())[1] == 200;
    let commented_out = format!("// account = ['{ACCOUNT}']");
    for slip in [&b"account = [\"a-new-token-left-open]"[..], commented_out.as_bytes(), b"# f\xfcr Graz"] {
        cluster.set_account_tokens(&[ACCOUNT]);
        assert!(accepts(ACCOUNT));
        let text = [slip, format!("\n[operators]\nhotel = [\"{HOTEL}\"]").as_bytes()].concat();
        write_file(&cluster.dir.path().join("tokens.toml"), &text, PRIVATE, Existing::Replace).unwrap();
        assert_eq!([ACCOUNT, HOTEL].map(accepts), [false, true], "{}", slip.escape_ascii());
    }
}

#[test]
fn a_gateway_starts_with_a_token_for_a_ledger_that_is_yet_to_be_added() {
    let mut cluster = Cluster::unstarted();
    let text = format!("account = ['{ACCOUNT}']\noperators.ferry = ['{HOTEL}']");
    write_file(&cluster.dir.path().join("tokens.toml"), text.as_bytes(), PRIVATE, Existing::Replace).unwrap();
    cluster.start_gateway("gateway", |_| {});
    assert_eq!([ACCOUNT, HOTEL].map(|token| cluster.call("gateway", token, "/v1/me", None).status()), [200, 401]);
}

#[test]
fn bad_requests_get_clear_errors_and_every_v1_route_is_guarded() {
    let mut cluster = Cluster::unstarted();
    cluster.start_gateway("gateway", |_| {});
    let invalid = cluster.send(&with(bundle("b"), json!({"colour": "red"})));
    assert_eq!((at(&invalid, "/key"), at(&invalid, "/error/field")), (json!("b"), json!("colour")));
    assert_eq!(cluster.call("gateway", ACCOUNT, "/v1/ops", Some("{")).status(), 400);
    assert_eq!(cluster.call("gateway", ACCOUNT, "/v1/ops", Some(&" ".repeat((256 << 10) + 1))).status(), 413);
    assert_eq!(cluster.call("gateway", ACCOUNT, "/v1/sets?partition=sea", None).status(), 400);

    let text = cluster.call("gateway", "", "/openapi.json", None).into_body();
    let document: Value = serde_json::from_str(&text).unwrap();
    for reference in text.split("\"$ref\":\"#").skip(1).filter_map(|rest| rest.split('"').next()) {
        assert!(document.pointer(reference).is_some(), "{reference} is not in the document");
    }
    let paths = document["paths"].as_object().unwrap();
    assert_eq!(paths.len(), 12);
    for (path, methods) in paths {
        let status = cluster.call("gateway", "", path, methods.get("post").map(|_| "")).status();
        assert_eq!(status == 401, path.starts_with("/v1/"), "{path}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn the_kernel_watches_a_silent_client() {
    const KEEPALIVE_TIMER: &str = "02:";
    let mut cluster = Cluster::unstarted();
    cluster.start_gateway("gateway", |_| {});
    let client = std::net::TcpStream::connect(cluster.address("gateway")).unwrap();
    let [far, near] = [client.peer_addr(), client.local_addr()].map(|end| format!(":{:04X}", end.unwrap().port()));
    eventually("the gateway's end has a keepalive timer", || {
        std::fs::read_to_string("/proc/net/tcp").unwrap().lines().any(|socket| {
            let fields: Vec<_> = socket.split_whitespace().collect();
            fields[1].ends_with(&far) && fields[2].ends_with(&near) && fields[5].starts_with(KEEPALIVE_TIMER)
        })
    });
}

#[test]
fn a_client_books_over_https() {
    let mut cluster = Cluster::start();
    cluster.stock("0-0");
    let issued = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let tls = Tls { certificate: cluster.dir.path().join("chain.pem"), key: cluster.dir.path().join("key.pem") };
    std::fs::write(&tls.certificate, issued.cert.pem()).unwrap();
    let (key, mut exposed) = (issued.signing_key.serialize_pem(), cluster.gateway_config("secure"));
    exposed.api.tls = Some(tls.clone());
    write_file(&tls.key, key.as_bytes(), PUBLIC, Existing::Refuse).unwrap();
    assert!(format!("{:#}", Server::gateway(&exposed).err().unwrap()).contains("any user may read it"));
    write_file(&tls.key, key.as_bytes(), PRIVATE, Existing::Replace).unwrap();
    cluster.start_gateway("secure", |config| config.api.tls = Some(tls));

    let urls = vec![format!("https://{}", cluster.address("secure"))];
    let mut config = chimera_client::Config::new(cluster.network.clone(), urls, ACCOUNT.into());
    config.ca_pem = Some(issued.cert.pem().into_bytes());
    let request = Request::from_value(bundle("b")).unwrap();
    let booking = async { chimera_client::Client::new(config).unwrap().send(request).await.unwrap() };
    assert_eq!(at(&tokio::runtime::Runtime::new().unwrap().block_on(booking), "/status"), "committed");
}

#[test]
fn a_limited_token_has_only_its_writes_and_its_pools() {
    let cluster = Cluster::start();
    let (path, reader, property) =
        (cluster.dir.path().join("tokens.toml"), "a-token-that-reads", "a-token-for-the-annex");
    let text = std::fs::read_to_string(&path).unwrap()
        + &format!("[[limited]]\ntoken = {reader:?}\nwrites = []\n[[limited]]\ntoken = {property:?}\n")
        + "operator = 'hotel'\nwrites = ['stock', 'move', 'revoke']\nprefix = 'annex/'\n";
    std::fs::write(&path, &text).unwrap();
    let stock = |pools: &[&str]| json!({"op": "stock", "key": "s", "ledger": "hotel", "pools": pools, "units": "0-1", "partition": "hotel"});
    let search = |prefix| json!({"op": "search", "partition": "hotel", "ledger": "hotel", "prefix": prefix});
    let denied = [
        (reader, bundle("b")),
        (property, stock(&["annex/1", "room"])),
        (property, search("annex")),
        (property, read_rooms(SHARED)),
        (property, json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": ["annex/1"]})),
        (property, json!({"op": "move", "key": "m", "ledger": "hotel", "all": true, "from": SHARED, "to": "hotel"})),
        (
            property,
            json!({"op": "revoke", "key": "v", "ledger": "hotel", "partition": SHARED, "account": "a", "booking": "b", "reason": "r"}),
        ),
        (property, json!({"op": "feed", "partition": SHARED, "ledger": "hotel"})),
    ];
    for (token, op) in denied {
        assert_eq!(at(&cluster.post("gateway", token, &op), "/error/code"), "unauthorized", "{op}");
    }
    assert_eq!(at(&cluster.post("gateway", property, &stock(&["annex/1"])), "/status"), "committed");
    assert_eq!(at(&cluster.post("gateway", property, &search("annex/")), "/pools/0/pool"), "annex/1");

    // A mistyped limit makes the file invalid, and doesn't lift the limit. An unknown token has the file read at once.
    std::fs::write(&path, text.replace("prefix", "prefx")).unwrap();
    for token in ["none", property] {
        assert_eq!(at(&cluster.post("gateway", token, &read_rooms(SHARED)), "/error/code"), "unauthorized");
    }
}
