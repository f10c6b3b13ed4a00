//! A command exits with 0 only when its job is done, and does nothing that it wasn't asked to.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::common::*;
use rustix::process::Signal;
use serde_json::json;

fn import(net: &Net, rows: impl IntoIterator<Item = impl AsRef<str>>) -> Ran {
    let rows: String = rows.into_iter().map(|row| format!("{}\n", row.as_ref())).collect();
    net.write("stock.csv", format!("ledger,pool,units,partition,shared\n{rows}"));
    net.run("stock import stock.csv", &[])
}

fn signal_validators(net: &Net, prefix: &str, what: Signal) {
    let validators = net.manifest().validators.into_iter().filter(|validator| validator.name.starts_with(prefix));
    validators.for_each(|validator| signal(validator.pid, what));
}

fn strs(names: &[String]) -> Vec<&str> {
    names.iter().map(String::as_str).collect()
}

#[test]
fn a_move_of_all_goes_on_after_a_first_page_with_nothing_free() {
    let net = Net::up_empty(&[]);
    let past = Vec::from_iter((0..1_024).map(|night| format!("past/{night:04}")));
    import(&net, past.iter().map(|pool| format!("hotel,{pool},0-9,hotel+rail"))).ok();
    import(&net, ["hotel,summer,0-9,hotel+rail"]).ok();
    net.run("move --ledger hotel --from hotel+rail", &strs(&past)).ok();
    net.run("move --ledger hotel --from hotel+rail --all", &[]).ok();
    assert_eq!((net.free_rooms("summer", "hotel+rail"), net.free_rooms("summer", "hotel")), (0, 10));
}

#[test]
fn withdrawn_units_stay_off_sale_however_the_file_changes() {
    let net = Net::up(&[]);
    let nights = |count: u32| (0..count).map(|night| format!("hotel,night/{night},0-9,hotel"));
    import(&net, nights(3)).ok();
    import(&net, nights(4)).ok();
    net.run("withdraw --ledger hotel --partition hotel night/1", &[]).ok();
    net.run("move --ledger hotel --from hotel --to air+hotel night/3", &[]).ok();
    net.run("withdraw --ledger hotel --partition air+hotel night/3", &[]).ok();
    for count in [4, 5] {
        let said = import(&net, nights(count)).exits(1).err;
        assert!(["2 rows failed", "row 3: units 0-9 were", "row 5: units 0-9 were"].iter().all(|s| said.contains(s)));
    }
    import(&net, ["hotel,night/1,5-14,hotel+rail"]).fails_with("units 5-9 were loaded before");
    assert_eq!([1, 3, 4].map(|night| net.free_rooms(&format!("night/{night}"), "hotel")), [0, 0, 10]);

    // New units of the same pool need no flag, and a dark partner doesn't hide what was withdrawn.
    signal_validators(&net, "air-", Signal::STOP);
    import(&net, ["hotel,night/1,10-14,hotel", "hotel,night/3,0-9,hotel"]).fails_with("1 row failed");
    assert_eq!([net.free_rooms("night/1", "hotel"), net.free_rooms("night/3", "hotel")], [5, 0]);
    signal_validators(&net, "air-", Signal::CONT);
    net.run("stock import stock.csv --restock", &[]).ok();
    assert!(net.run("stock import stock.csv", &[]).ok().out.contains("0 loaded, 2 already there"));
}

#[test]
fn a_row_that_was_withdrawn_in_part_can_be_restocked() {
    let net = Net::up(&[]);
    import(&net, ["hotel,wing,0-9,hotel+rail", "hotel,annex,0-9,hotel+rail"]).ok();
    net.run("withdraw --ledger hotel --partition hotel+rail --units 2-3,7 wing annex", &[]).ok();
    import(&net, ["hotel,wing,0-9,hotel+rail", "hotel,annex,0-11,hotel+rail"]).fails_with("--restock");
    assert!(net.run("stock import stock.csv --restock", &[]).ok().out.contains("2 loaded"));
    assert_eq!(["wing", "annex"].map(|pool| net.free_rooms(pool, "hotel+rail")), [10, 12]);
}

#[test]
fn withdrawn_units_are_restocked_however_scattered() {
    let net = Net::up(&[]);
    import(&net, ["hotel,hall,0-2099,hotel"]).ok();
    for half in [0..1_050, 1_050..2_100] {
        let units = Vec::from_iter(half.step_by(2).map(|unit| unit.to_string())).join(",");
        net.run("withdraw --ledger hotel --partition hotel hall --units", &[&units]).ok();
    }
    assert!(net.run("stock import stock.csv --restock", &[]).ok().out.contains("1 loaded"));
    assert_eq!(net.free_rooms("hall", "hotel"), 2_100);
}

#[test]
fn a_row_that_is_restocked_in_parts_does_not_make_up_for_one_that_fails() {
    let net = Net::up(&[]);
    import(&net, ["hotel,hall,0-2099,hotel", "hotel,wing,0-2099,hotel"]).ok();
    for half in [0..1_050, 1_050..2_100] {
        let units = Vec::from_iter(half.step_by(2).map(|unit| unit.to_string())).join(",");
        net.run("withdraw --ledger hotel --partition hotel hall --units", &[&units]).ok();
    }
    for words in ["book hotel:wing", "withdraw --ledger hotel --partition hotel wing", "retire --ledger hotel wing"] {
        net.run(words, &[]).ok();
    }
    let ran = net.run("stock import stock.csv --restock", &[]).exits(1);
    assert!(ran.out.contains("1 loaded, 0 already") && ran.err.contains("row 3: the pool is retired"), "{ran:?}");
}

#[test]
fn a_command_that_is_killed_has_named_the_key_to_repeat_it_with() {
    let net = Net::up(&[]);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    for words in [
        "book hotel:any",
        "withdraw any --count 1 --ledger hotel --partition hotel",
        "move any --count 1 --ledger hotel --from hotel+rail",
    ] {
        let mut command = Guard(net.command(words, &["--url", &url]).stderr(Stdio::piped()).spawn().unwrap());
        let mut request = BufReader::new(listener.accept().unwrap().0).split(b'"').map(Result::unwrap);
        let key = request.by_ref().skip_while(|text| text != b"key").nth(2).unwrap();
        command.0.kill().unwrap();
        let said = std::io::read_to_string(command.0.stderr.take().unwrap()).unwrap();
        assert!(said.contains(&format!("--key {}", String::from_utf8(key).unwrap())), "{words}: {said}");
    }
}

#[test]
fn units_on_their_way_are_not_called_withdrawn() {
    let net = Net::up(&[]);
    import(&net, ["hotel,roaming,0-9,hotel"]).ok();
    let is_done = AtomicBool::new(false);
    let imports = std::thread::scope(|scope| {
        scope.spawn(|| {
            let routes = ["hotel --to hotel+rail", "hotel+rail --to air+hotel", "air+hotel --to hotel"];
            for route in routes.iter().cycle().take_while(|_| !is_done.load(Relaxed)) {
                net.run(&format!("move roaming --ledger hotel --from {route}"), &[]).ok();
            }
        });
        let imports = [(); 20].map(|()| net.run("stock import stock.csv", &[]));
        is_done.store(true, Relaxed);
        imports
    });
    imports.into_iter().for_each(|ran| drop(ran.ok()));
}

#[test]
fn a_selection_is_carried_out_whole_and_no_further() {
    let net = Net::up(&[]);
    let state = |key| net.run("booking --json --partition hotel+rail", &[key]).ok().json()["booking"]["state"].clone();
    net.bundle("a", "rail");
    net.write("list.csv", "ledger,pool,units,partition\nhotel,other,0-0,hotel");
    net.run("revoke --ledger hotel --reason flood --list list.csv", &[]).exits(2);
    for command in ["close", "retire", "rules --none", "revoke"] {
        let ran = net.run(&format!("{command} --dry-run --ledger hotel Typo"), &[ROOM]).exits(3);
        assert!(ran.err.ends_with("1 unknown pool in hotel\n  Typo\n"), "{ran:?}");
    }
    import(&net, ["hotel,listed,0-9,hotel"]).ok();
    net.write("list.csv", "ledger,pool,units,partition\nhotel,listed,0-9,hotel\nhotel,Typo,0-4,hotel");
    net.run("close --ledger hotel --list list.csv", &[]).exits(3);
    assert_eq!(net.free_rooms("listed", "hotel"), 10);
    net.run("revoke --ledger hotel --reason flood Typo", &[ROOM]).exits(3);
    net.run("account remove Marketplace --ledger hotel", &[]).exits(3);
    net.run("account suspend Marketplace --ledger hotel", &[]).exits(3);
    assert!(net.run("withdraw --ledger hotel --partition hotel Typo", &[ROOM]).exits(3).err.contains("Typo"));
    assert_eq!((state("a"), net.free_rooms(ROOM, "hotel")), (json!("booked"), 0));

    net.run("retire --ledger rail", &[TRAIN]).ok();
    net.run("close --dry-run --ledger rail", &[TRAIN]).ok();
    assert!(net.run("revoke --ledger rail --prefix MR12 --dry-run", &[]).ok().out.ends_with("1 booking\n"));
    net.run("revoke --ledger rail --containing /2nd --reason storm", &[]).ok();
    assert_eq!(state("a"), "revoked");

    let pools = Vec::from_iter((0..1_300).map(|n| format!("hall/{n}")));
    import(&net, pools.iter().map(|pool| format!("hotel,{pool},0-49999,hotel"))).ok();
    net.run("book --key last hotel:hall/1299", &[]).ok();
    net.run("revoke --ledger hotel --reason fire", &strs(&pools)).ok();
    assert!(net.run("booking last --partition hotel", &[]).ok().out.contains("revoked"));
    // One operation takes 41,943 units of each of 100 pools.
    for _ in 0..2 {
        let all = "withdraw --json --key all --same-units --ledger hotel --partition hotel";
        assert_eq!(net.run(all, &strs(&pools[..100])).ok().json()["units"], 5_000_000);
    }
}

#[test]
fn a_list_reopens_all_that_lies_between_as_many_closures_as_a_pool_may_have() {
    let net = Net::up(&[]);
    import(&net, ["hotel,hall,0-512,hotel"]).ok();
    net.run("close --ledger hotel hall", &[]).ok();
    let rows: String = (0..256).map(|gap| format!("\nhotel,hall,{0}-{0},hotel", 2 * gap)).collect();
    net.write("list.csv", format!("ledger,pool,units,partition{rows}\nhotel,hall,512-65535,hotel"));
    net.run("reopen --ledger hotel --list list.csv", &[]).ok();
    assert_eq!(net.free_rooms("hall", "hotel"), 257);
    net.write("list.csv", "ledger,pool,units,partition\nhotel,hall,0-65535,hotel");
    net.run("reopen --ledger hotel --list list.csv", &[]).ok();
    assert_eq!(net.free_rooms("hall", "hotel"), 513);
}

#[test]
fn what_may_yet_be_done_exits_with_4() {
    let net = Net::up(&[]);
    net.write("bundle.json", net.bundle("order", "air"));
    net.run("book --key order", &[&format!("rail:{TRAIN}"), "hotel:no such room"]).exits(3);
    assert!(net.run("cancel order --partition hotel+rail", &[]).exits(3).err.contains("stands in air+hotel"));

    signal_validators(&net, "air-", Signal::STOP);
    assert!(net.run("cancel order --partition hotel", &[]).exits(3).err.contains("stands in air+hotel"));
    let verdict = net.run("verify --current --json --timeout 1 bundle.json", &[]).exits(4).json();
    assert_eq!((&verdict["valid"], &verdict["current"]), (&json!(true), &json!({"stands": null})));

    signal_validators(&net, "", Signal::STOP);
    let pools = Vec::from_iter((0..100).map(|n| format!("room/{n}")));
    net.run("withdraw --ledger hotel --partition hotel --timeout 1", &strs(&pools)).exits(4);
    signal_validators(&net, "", Signal::CONT);

    // A gateway that takes the request and hangs up.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || listener.incoming().flatten().for_each(|stream| _ = stream.peek(&mut [0])));
    assert!(net.run("book --key lost --timeout 0 hotel:any --url", &[&url]).exits(4).err.contains("the key lost"));
    let genesis = net.manifest().genesis;
    net.run("book --key lost --timeout 0 hotel:any --url", &[&url, "--genesis", genesis.to_str().unwrap()]).exits(4);
}

#[test]
fn a_feed_that_is_followed_from_now_misses_nothing_at_a_failover() {
    let net = Net::up(&["--no-restart"]);
    let gateways = net.manifest().gateways;
    let mut follow = net.command("feed --follow --partition hotel --cursor now", &[]);
    let mut follower = Guard(follow.stdout(Stdio::piped()).spawn().unwrap());
    std::thread::sleep(std::time::Duration::from_secs(3));
    signal(gateways[0].pid, Signal::STOP);
    let book = |key| net.run("book --key", &[key, &format!("hotel:{ROOM}"), "--url", &gateways[1].url]).ok();
    book("earlier");
    signal(gateways[0].pid, Signal::KILL);
    std::thread::sleep(std::time::Duration::from_secs(2));
    book("later");
    let first = BufReader::new(follower.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(first.contains("earlier"), "{first}");
}

#[test]
fn the_rebalancer_moves_what_it_should_and_nothing_else() {
    let net = Net::up(&[]);
    let nights =
        (0..300).flat_map(|n| [format!("hotel,year/{n:03},0-0,hotel+rail"), format!("hotel,year/{n:03},1-4,hotel")]);
    let others = [
        "hotel,year/private,1-4,hotel",
        "hotel,class/1st,0-0,hotel+rail",
        "hotel,class/1st,1-9,hotel",
        "hotel,class/2nd,100-100,hotel+rail",
        "hotel,class/2nd,101-109,hotel",
    ];
    import(&net, nights.chain(others.map(String::from))).ok();
    let seat = format!("rail:{TRAIN}");
    for stay in 0..10 {
        let nights = Vec::from_iter((0..30).map(|night| format!("hotel:year/{:03}", stay * 30 + night)));
        net.run("book", &[&[&*seat][..], &strs(&nights)].concat()).ok();
    }
    ["hotel:class/1st", "hotel:class/2nd"].iter().for_each(|class| drop(net.run("book", &[&seat, class]).ok()));
    let _rebalancer = Guard(net.command("rebalance --ledger hotel", &[]).stdout(Stdio::null()).spawn().unwrap());
    for pool in ["year/299", "class/1st", "class/2nd"] {
        eventually(pool, || (net.free_rooms(pool, "hotel+rail") > 0).then_some(()));
    }
    assert_eq!(net.free_rooms("year/private", "hotel"), 4);

    // Bringing the units home is what makes the partition solo.
    signal_validators(&net, "air-", Signal::STOP);
    net.run("move --ledger hotel --all --from air+hotel", &[]).ok();
    net.run("rebalance --ledger hotel --seconds 3", &[]).ok();
    assert_eq!(net.free_rooms(ROOM, "air+hotel"), 0);
    signal_validators(&net, "air-", Signal::CONT);
}
