//! A network set up from public cards and config files, with no localnet.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;

use crate::common::*;
use chimera_types::{Ballot, Evidence, Hash, Kind, PartitionId, Scheme, Secret, Statement, Vote};
use rustix::process::Signal;

fn mode(path: &Path) -> u32 {
    std::fs::metadata(path).unwrap().permissions().mode() & 0o777
}

#[test]
fn a_genesis_needs_only_sound_cards() {
    let home = tempfile::tempdir().unwrap();
    let path = |name: &str| home.path().join(name);
    let chimera = |words: &str| run(home.path(), words.split(' '));
    std::fs::write(path("network.csv"), "name,region,hotel,rail\na,eu,1,2\n").unwrap();
    chimera("keygen validator a --region eu --address a.example").fails_with("HOST:PORT");
    chimera("keygen validator a --region eu --address 0.0.0.0:7400").fails_with("peers cannot dial");
    chimera("keygen validator a --region eu --address a.example:7400").ok();
    let key = std::fs::read_to_string(path("a.key")).unwrap();
    chimera("keygen validator a --region eu --address a.example:7400").fails_with("exists already");
    assert_eq!(std::fs::read_to_string(path("a.key")).unwrap(), key);
    assert_eq!((mode(&path("a.key")), mode(&path("a.card.json"))), (0o600, 0o644));
    std::fs::remove_file(path("a.key")).unwrap();

    let genesis = "genesis --network network.csv --cards . --min-margin rail=12.5 --require-overlap rail";
    assert!(chimera("keygen offer desk").ok().out.contains("desk.offer.key"));
    chimera("keygen operator hotel").ok();
    chimera(genesis).fails_with("no card for the operator of rail");
    chimera("keygen operator rail").ok();
    let card = std::fs::read_to_string(path("a.card.json")).unwrap();
    std::fs::write(path("a.card.json"), card.replace("a.example", "b.example")).unwrap();
    chimera(genesis).fails_with("not signed by its identity");
    std::fs::write(path("a.card.json"), card).unwrap();
    assert!(chimera(genesis).ok().out.contains("rail toward hotel 100% (needs 12.5%): connected"));
    let network = chimera_node::read_genesis(&path("genesis.json")).unwrap();
    assert_eq!([0, 1].map(|ledger| network.ledger(ledger).set.require_overlap), [false, true]);
    chimera(genesis).fails_with("genesis.json");
}

#[test]
fn a_genesis_with_an_unproven_vote_key_is_refused() {
    let home = tempfile::tempdir().unwrap();
    let chimera = |words: &str| run(home.path(), words.split(' '));
    std::fs::write(home.path().join("network.csv"), "name,region,hotel\na,eu,9\nrogue,eu,1\n").unwrap();
    chimera("keygen validator a --region eu --address localhost:7400").ok();
    chimera("keygen validator rogue --region eu --address localhost:7401").ok();
    chimera("keygen operator hotel").ok();
    chimera("keygen gateway g").ok();
    chimera("genesis --network network.csv --cards .").ok();

    let path = home.path().join("genesis.json");
    let mut genesis = chimera_node::read_genesis(&path).unwrap().genesis().clone();
    let validators = &mut Arc::make_mut(&mut genesis.ledgers[0].set).validators;
    let rogue = validators.iter_mut().find(|validator| validator.card.name == "rogue").unwrap();
    rogue.card.possession = Secret::from_seed([7; 32]).prove_possession();
    std::fs::write(&path, serde_json::to_vec(&genesis).unwrap()).unwrap();

    let files = "--genesis genesis.json --data-dir data --tokens tokens.toml";
    chimera(&format!("configure validator --out a.toml --key a.key {files}")).ok();
    let keys = "--key g.gateway.key --operator-key hotel=hotel.operator.key";
    chimera(&format!("configure gateway --out g.toml --region eu {keys} {files}")).ok();
    for command in ["validator init --config a.toml", "gateway --config g.toml", "verify --genesis genesis.json x"] {
        chimera(command).fails_with("rogue has no valid proof of possession");
    }
    assert!(home.path().join("a.key.unused").exists());
}

#[test]
fn a_localnets_command_never_goes_to_the_url_in_the_environment() {
    let (dir, elsewhere) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut retire = command(dir.path());
    retire.env("CHIMERA_URL", format!("http://{}", elsewhere.local_addr().unwrap()));
    finish(retire.args("retire --dir net --ledger hotel p".split(' '))).fails_with("both a localnet and CHIMERA_URL");
}

#[test]
fn a_tokens_file_keeps_its_owner() {
    let home = tempfile::tempdir().unwrap();
    let (path, add) = (home.path().join("tokens.toml"), || run(home.path(), "token add --file tokens.toml".split(' ')));
    add().ok();
    // Only root can give a file away.
    let owner = if rustix::process::geteuid().is_root() { 4_321 } else { rustix::process::geteuid().as_raw() };
    std::os::unix::fs::chown(&path, Some(owner), None).unwrap();
    add().ok();
    assert_eq!((std::fs::metadata(&path).unwrap().uid(), mode(&path)), (owner, 0o600));
}

#[test]
fn a_tokens_file_stays_readable_for_its_group() {
    let home = tempfile::tempdir().unwrap();
    let (path, add) = (home.path().join("tokens.toml"), || run(home.path(), "token add --file tokens.toml".split(' ')));
    add().ok();
    let group = if rustix::process::geteuid().is_root() { 4_321 } else { rustix::process::getegid().as_raw() };
    std::os::unix::fs::chown(&path, None, Some(group)).unwrap();
    std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o640)).unwrap();
    add().ok();
    assert_eq!((std::fs::metadata(&path).unwrap().gid(), mode(&path)), (group, 0o640));
}

#[test]
fn no_tokens_file_is_written_that_a_process_would_refuse() {
    let home = tempfile::tempdir().unwrap();
    std::fs::write(home.path().join("tokens.toml"), "account = ['short']").unwrap();
    run(home.path(), "token add --file tokens.toml".split(' ')).fails_with("at least 16");
    assert_eq!(std::fs::read_to_string(home.path().join("tokens.toml")).unwrap(), "account = ['short']");
}

#[test]
fn a_token_is_not_called_revoked_while_a_links_target_has_it() {
    let home = tempfile::tempdir().unwrap();
    let path = |name: &str| home.path().join(name);
    std::fs::write(path("token"), run(home.path(), "token add --file real.toml".split(' ')).ok().out).unwrap();
    std::os::unix::fs::symlink("real.toml", path("link.toml")).unwrap();
    let revoke = |file| {
        let token = std::fs::File::open(path("token")).unwrap();
        finish(command(home.path()).args(["token", "revoke", "--file", file]).stdin(token))
    };
    revoke("link.toml").fails_with("symbolic link");
    assert!(path("link.toml").is_symlink());
    revoke("real.toml").ok();
}

#[test]
fn tokens_that_are_added_at_once_are_all_kept() {
    let home = tempfile::tempdir().unwrap();
    let add = || run(home.path(), "token add --file tokens.toml".split(' ')).ok().out;
    let tokens = std::thread::scope(|scope| [(); 20].map(|()| scope.spawn(add)).map(|adder| adder.join().unwrap()));
    let kept = std::fs::read_to_string(home.path().join("tokens.toml")).unwrap();
    assert!(tokens.iter().all(|token| kept.contains(token.trim())));
}

/// A network of the one validator `a`, up to its `init`. It has agreed to serve only one of its ledgers.
fn lone_validator(api: SocketAddr) -> tempfile::TempDir {
    let home = tempfile::tempdir().unwrap();
    let chimera = |words: &str| run(home.path(), words.split(' ')).ok();
    std::fs::write(home.path().join("network.csv"), "name,region,hotel,rail\na,eu,1,1\n").unwrap();
    chimera("keygen validator a --region eu --address localhost:7400");
    chimera("keygen operator hotel");
    chimera("keygen operator rail");
    chimera("genesis --network network.csv --cards .");
    chimera("token add --file tokens.toml");
    let files = "--genesis genesis.json --key a.key --data-dir data --tokens tokens.toml";
    chimera(&format!("configure validator --out a.toml {files} --listen 127.0.0.1:0 --api {api} --ledger hotel"));
    home
}

#[test]
fn a_key_cannot_run_while_init_would_still_accept_it() {
    // A start that got as far as its API would fail for another reason, and not hang.
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let home = lone_validator(taken.local_addr().unwrap());
    let chimera = |words: &str| run(home.path(), words.split(' '));
    chimera("validator --config a.toml").fails_with("run `chimera validator init` first");
    chimera("validator init --config a.toml").ok();
    std::fs::remove_dir_all(home.path().join("data")).unwrap();
    chimera("validator init --config a.toml").fails_with("may have run before");
    chimera("validator --config a.toml").fails_with("the API cannot listen");
}

#[test]
fn a_validator_warns_of_a_ledger_that_its_config_omits() {
    let home = lone_validator(([127, 0, 0, 1], 0).into());
    run(home.path(), "validator init --config a.toml".split(' ')).ok();
    let (mut start, log) = (command(home.path()), home.path().join("log"));
    start.args(["validator", "--config", "a.toml"]).env("CHIMERA_LOG", "warn");
    let _validator = Guard(start.stderr(std::fs::File::create(&log).unwrap()).spawn().unwrap());
    let is_warning = |line: &str| line.contains("the config omits a ledger") && line.contains("rail");
    eventually("a warning", || std::fs::read_to_string(&log).unwrap().lines().any(is_warning).then_some(()));
}

#[test]
fn a_crash_leaves_no_core_dump() {
    let api = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let home = lone_validator(api);
    run(home.path(), "validator init --config a.toml".split(' ')).ok();
    let script = r#"ulimit -c "$(ulimit -H -c)" && exec "$0" validator --config a.toml"#;
    let mut shell = Command::new("sh");
    shell.current_dir(home.path()).args(["-c", script, PROGRAM]).stderr(Stdio::null());
    let mut validator = Guard(shell.spawn().unwrap());
    eventually("the API", || TcpStream::connect(api).ok());
    signal(validator.0.id(), Signal::ABORT);
    let status = validator.0.wait().unwrap();
    assert_eq!((status.signal(), status.core_dumped()), (Some(Signal::ABORT.as_raw()), false));
}

#[test]
fn evidence_of_double_signing_is_verified_offline() {
    let home = tempfile::tempdir().unwrap();
    let chimera = |words: &str| run(home.path(), words.split(' '));
    std::fs::write(home.path().join("network.csv"), "name,region,hotel\ntwin,eu,1\n").unwrap();
    chimera("keygen validator twin --region eu --address localhost:7400").ok();
    chimera("keygen operator hotel").ok();
    chimera("genesis --network network.csv --cards .").ok();
    let network = chimera_node::read_genesis(&home.path().join("genesis.json")).unwrap();
    let secret = chimera_node::read_key(&home.path().join("twin.key")).unwrap();
    let vote = |(height, block)| {
        let ballot = Ballot { term: 1, round: 0, sets: vec![network.ledger(0).set.id] };
        let statement = Statement { kind: Kind::OneB, ballot, height, block: Hash([block; 32]) };
        Vote::new(statement.clone(), secret.share(Scheme::Bls, &statement.digest(&network, PartitionId::listed(0))))
    };
    let verify = |partition, votes: [(u64, u8); 2]| {
        let evidence = Evidence { partition, offender: secret.vote_key(), votes: votes.map(vote) };
        std::fs::write(home.path().join("evidence.json"), serde_json::to_vec(&evidence).unwrap()).unwrap();
        chimera("verify --genesis genesis.json evidence.json")
    };
    assert!(
        verify(PartitionId::listed(0), [(5, 1), (5, 2)]).ok().out.contains("twin voted for two blocks at height 5")
    );
    verify(PartitionId::listed(0), [(5, 1), (6, 2)]).fails_with("not two conflicting votes");
    verify(PartitionId::listed(9), [(5, 1), (5, 2)]).fails_with("no such partition");
}

#[test]
fn the_deployment_script_gives_rivals_only_their_own_secrets() {
    let home = tempfile::tempdir().unwrap();
    let network = "name,region,host,hotel,rail\na,eu,a.test,1,\nb,us,b.test,1,1\nc,us,two.test,,1\n";
    std::fs::write(home.path().join("network.csv"), network).unwrap();
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/generate.sh"));
    script.current_dir(home.path()).args(["network.csv", "out", "eu=one.test", "us=two.test"]);
    finish(script.env("CHIMERA", PROGRAM).env("MARKETPLACES", "2")).ok();

    let out = home.path().join("out");
    let secrets = ["account", "marketplace-2", "hotel", "rail"].map(|party| format!("{party}.token")).into_iter();
    let keys = ["marketplace.account", "marketplace-2.account", "hotel.operator", "rail.operator"];
    let secrets: Vec<_> = secrets.chain(keys.map(|party| format!("keys/{party}.key"))).collect();
    let held_by = |host: &str| {
        let files = std::fs::read_dir(out.join(host)).unwrap();
        let all: String = files.map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap()).collect();
        let is_held = |secret: &&String| all.contains(std::fs::read_to_string(out.join(secret)).unwrap().trim());
        Vec::from_iter(secrets.iter().filter(is_held).map(String::as_str))
    };
    assert_eq!(held_by("one.test"), ["account.token", "keys/marketplace.account.key"]);
    assert_eq!(held_by("two.test"), ["marketplace-2.token", "keys/marketplace-2.account.key"]);
    let tokens_of = |file: &str| chimera_gateway::Tokens::parse(&std::fs::read_to_string(out.join(file)).unwrap());
    let own = vec![std::fs::read_to_string(out.join("two.test.validators.token")).unwrap().trim().to_owned()];
    let validators = tokens_of("two.test/tokens.toml").unwrap();
    assert_eq!((&validators.account, &validators.operators["rail"]), (&own, &own));
    let rail = chimera_gateway::GatewayConfig::read(&out.join("b.test/operator-rail.gateway.toml")).unwrap();
    assert!(
        rail.account_key.is_none() && rail.operator_keys.keys().eq(["rail"]) && rail.files().all(|file| file.exists())
    );
    let tokens: chimera_gateway::Tokens = toml::from_str(&std::fs::read_to_string(rail.api.tokens).unwrap()).unwrap();
    assert!(tokens.account.is_empty() && tokens.operators.keys().eq(["rail"]));
}

#[test]
fn the_deployment_script_gives_a_network_that_books() {
    let home = tempfile::tempdir().unwrap();
    let network = "name,region,host,hotel,rail\na,eu,localhost,1,1\nb,eu,localhost,1,0\nc,us,localhost,0,1\n";
    std::fs::write(home.path().join("network.csv"), network).unwrap();
    let [peer_port] = free_ports();
    let api_port = peer_port + 10;
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/generate.sh"));
    script.current_dir(home.path()).args(["network.csv", "out", "eu=localhost"]).env("CHIMERA", PROGRAM);
    finish(script.env("PEER_PORT", peer_port.to_string()).env("API_PORT", api_port.to_string())).ok();

    let out = home.path().join("out");
    let chimera = |words: &str| run(&out, words.split(' '));
    let start = |role, name: &str| {
        let config = format!("localhost/{name}.{role}.toml");
        assert_eq!(mode(&out.join(&config)), 0o600);
        Guard(command(&out).args([role, "--config", &config]).stderr(Stdio::null()).spawn().unwrap())
    };
    let _validators = ["a", "b", "c"].map(|name| {
        chimera(&format!("validator init --config localhost/{name}.validator.toml")).ok();
        start("validator", name)
    });
    let _gateway = start("gateway", &format!("gateway-eu-{}", api_port + 3));

    let at = format!("--url http://localhost:{} --genesis genesis.json --token-file", api_port + 3);
    for ledger in ["hotel", "rail"] {
        std::fs::write(out.join("stock.csv"), format!("ledger,pool,units,partition\n{ledger},p,0-0,hotel+rail"))
            .unwrap();
        chimera(&format!("stock import stock.csv {at} {ledger}.token")).ok();
    }
    chimera(&format!("stock import stock.csv {at} hotel.token")).fails_with("unauthorized");
    chimera(&format!("book hotel:p rail:p {at} account.token")).ok();
    chimera(&format!("book hotel:p rail:p {at} account.token")).exits(3);

    // An operator's own gateway follows only its ledger's partitions, and must be enough for its work.
    chimera("keygen gateway desk --out localhost").ok();
    let files = "--genesis genesis.json --key desk.gateway.key --data-dir data/desk --tokens tokens.toml";
    let own = format!("--region eu --operator-key hotel=hotel.operator.key --api 127.0.0.1:{}", api_port + 4);
    chimera(&format!("configure gateway --out localhost/desk.gateway.toml {files} {own}")).ok();
    let _desk = start("gateway", "desk");
    let desk = format!("--url http://localhost:{} --genesis genesis.json --token-file hotel.token", api_port + 4);
    chimera(&format!("pool p --ledger hotel {desk}")).ok();
    assert!(chimera(&format!("status --stop c {desk}")).exits(3).out.contains("rail would be left with"));
    chimera(&format!("validators set --ledger hotel d=1 {desk}")).fails_with("give its card");
    // The config of c doesn't have the hotel, which must not come to need it.
    chimera(&format!("validators set --ledger hotel c=1 {desk}")).exits(3);
    let joined = chimera(&format!("validators set --ledger hotel a=2 b=2 c=1 {desk}")).ok();
    assert!(joined.out.contains("now has validator set 1"), "{joined:?}");

    std::fs::write(out.join("new.token"), chimera("token add --file localhost/tokens.toml").ok().out).unwrap();
    let old = std::fs::File::open(out.join("account.token")).unwrap();
    finish(command(&out).args("token revoke --file localhost/tokens.toml".split(' ')).stdin(old)).ok();
    let read = |token: &str| chimera(&format!("pool p --ledger rail {at} {token}"));
    eventually("the old token to lapse", || read("account.token").err.contains("unauthorized").then_some(()));
    read("new.token").ok();
}
