//! The files in `deploy/`, with real processes. `deploy/check` runs the tests that need other programs.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::common::*;
use crate::site::*;

fn deployed(file: &str) -> String {
    std::fs::read_to_string(format!("{DEPLOY}/{file}")).unwrap()
}

/// The words of each `KEY: [...]` in a YAML file.
fn lists(yaml: &str, key: &str) -> Vec<Vec<String>> {
    let lists = yaml.lines().filter_map(|line| line.trim().strip_prefix(key)?.strip_prefix(": [")?.strip_suffix(']'));
    lists.map(|list| list.split(", ").map(|word| word.trim_matches('"').into()).collect()).collect()
}

/// With its default settings, and its files in `home`.
fn start_nginx(home: &Path, proxy: SocketAddr, gateway: &str) -> Guard {
    let scratch =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|kind| format!("{kind}_temp_path nginx-{kind};"));
    let server = format!("server {{ listen {proxy}; location / {{ proxy_pass {gateway}; }} }}");
    let process = "user root; daemon off; master_process off; pid nginx.pid; error_log nginx.log; events {}";
    let config = format!("{process} http {{ access_log access.log; {} {server} }}", scratch.concat());
    std::fs::write(home.join("nginx.conf"), config).unwrap();
    let nginx = Command::new("nginx").arg("-p").arg(home).args(["-e", "nginx.log", "-c", "nginx.conf"]).spawn();
    let nginx = Guard(nginx.unwrap());
    eventually("nginx", || TcpStream::connect(proxy).ok());
    nginx
}

#[test]
#[ignore = "needs nginx"]
fn the_load_generator_works_behind_nginx_with_its_defaults() {
    let (net, [port]) = (Net::up(&[]), free_ports());
    let (manifest, proxy) = (net.manifest(), SocketAddr::from(([127, 0, 0, 1], port)));
    let _nginx = start_nginx(net.home.path(), proxy, &manifest.gateways[0].url);
    let tokens: Vec<_> = manifest.operator_tokens.iter().map(|(ledger, token)| format!("{ledger}={token}")).collect();
    let load = "bench --workload holiday --rate 300 --seconds 3 --history history --report report";
    let network = format!("--gateway us-east=http://{proxy} --genesis net/genesis.json --token {}", manifest.token);
    run(net.home.path(), format!("{load} {network} --operator-token {}", tokens.join(",")).split(' ')).ok();
    run(net.home.path(), ["check", "history"]).ok();
    let report: Value = serde_json::from_slice(&std::fs::read(net.path("report")).unwrap()).unwrap();
    let tags = report["by_tag"].as_object().unwrap();
    assert!(!tags.is_empty() && tags.values().all(|figures| figures["missed"] == 0), "{report}");
    assert!(!std::fs::read_to_string(net.path("nginx.log")).unwrap().contains("[error]"));
}

#[test]
#[ignore = "needs nginx"]
fn every_command_works_behind_nginx_with_its_defaults() {
    let site = Site::up(&["a"]);
    let proxy = SocketAddr::from((site.host, 18_080));
    let _nginx = start_nginx(&site.path(""), proxy, &format!("http://{}", site.api(GATEWAY)));

    // Several times the body that nginx takes.
    let name = |number: u32| format!("A hotel with a long name/a room with a long name/{number:05}");
    let rows: String = (0..30_000).map(|n| format!("hotel,{},0-{},hotel+rail\n", name(n), n % 1_000)).collect();
    site.write("many.csv", format!("ledger,pool,units,partition\n{rows}"));
    site.write("op.json", r#"{"op":"book","key":"sent","legs":[{"ledger":"hotel","pools":["home"],"count":1}]}"#);
    let chimera = |role, words| site.run_at(proxy, role, words).ok();
    chimera("hotel", "stock import many.csv");
    chimera("account", "book --key b --hold-ms 600000 hotel:room rail:seat");
    for words in [
        "confirm b --partition hotel+rail",
        "booking b --partition hotel+rail",
        "cancel b --partition hotel+rail",
        "send op.json",
        "pool room --ledger hotel",
        "search --ledger hotel --prefix A --partition hotel+rail",
        "feed --partition hotel+rail",
        "status",
        "validators history",
    ] {
        chimera("account", words);
    }
    for words in [
        "move --ledger hotel --all --from hotel+rail --record home.json",
        "bookings --ledger hotel home",
        "withdraw --ledger hotel home --count 1 --partition hotel",
        "rebalance --ledger hotel --prefix home --seconds 1",
        "retire --ledger hotel --prefix A",
        "account limit marketplace --ledger hotel --max-units 50",
        "operator rotate --ledger hotel --card ../keys/hotel.operator.card.json",
        "validators set --ledger hotel a=2",
    ] {
        chimera("hotel", words);
    }
    let moved: Value = serde_json::from_str(&site.read("home.json")).unwrap();
    assert!(moved.to_string().contains(&name(29_999)));
    assert!(!site.read("access.log").contains("\" 413 ") && !site.read("nginx.log").contains("[error]"));
}

#[test]
#[ignore = "needs Prometheus"]
fn every_query_of_the_dashboard_and_the_alerts_has_data() {
    let mut site = Site::up(&["a", "b"]);
    site.add_archive("vault", "hotel");
    let (address, validator, archive) = (SocketAddr::from((site.host, 19_090)), site.api("b"), site.api("vault"));
    let job = format!(
        "{{ job_name: chimera, static_configs: [{{ targets: ['{validator}', '{archive}', '{}'] }}] }}",
        site.api(GATEWAY)
    );
    let global = "global: { scrape_interval: 2s, evaluation_interval: 1s }";
    site.write("prometheus.yml", format!("{global}\nrule_files: ['{DEPLOY}/alerts.yml']\nscrape_configs: [{job}]"));
    let mut prometheus = Command::new("prometheus");
    prometheus.current_dir(site.path("")).arg(format!("--web.listen-address={address}")).stderr(Stdio::null());
    site.spawn("prometheus", prometheus.args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]));
    let has_data = |query: &str| {
        let ran = finish(Command::new("promtool").args([
            "query",
            "instant",
            "-o",
            "json",
            &format!("http://{address}"),
            query,
        ]));
        ran.code == 0 && ran.json().as_array().unwrap().iter().any(|series| series["value"][1] != "NaN")
    };

    let dashboard: Value = serde_json::from_str(&deployed("dashboard.json")).unwrap();
    let targets = dashboard["panels"].as_array().unwrap().iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let mut bookings = 0..;
    for target in targets {
        let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "1m").replace("$instance", ".*");
        eventually(&query, || {
            let book = format!("book --key {} hotel:room rail:seat", bookings.next().unwrap());
            has_data(&query).then_some(()).or_else(|| (site.run("account", &book), None).1)
        });
    }
    // A company that runs only a validator scrapes only that.
    let alerts = deployed("alerts.yml");
    let queries = alerts.lines().filter_map(|line| line.trim().strip_prefix("expr: "));
    let words = queries.flat_map(|query| query.split(|letter: char| !letter.is_alphanumeric() && letter != '_'));
    let metrics: BTreeSet<_> = words.filter(|word| word.starts_with("chimera_")).collect();
    assert!(metrics.len() > 10);
    for metric in metrics {
        let instance = if metric.starts_with("chimera_archive_") { archive } else { validator };
        eventually(metric, || has_data(&format!("{metric}{{instance=\"{instance}\"}}")).then_some(()));
    }
    site.kill("a");
    for alert in ["ChimeraLedgerWithoutQuorum", "ChimeraNodeUnfit"] {
        eventually(alert, || has_data(&format!("ALERTS{{alertname=\"{alert}\"}}")).then_some(()));
    }
}

/// Loopback addresses stand in for the containers' names.
#[test]
fn the_compose_files_commands_make_a_network_that_books() {
    let mut site = Site::generate(&["a"]);
    let (image, volume) = (site.path("image"), site.path("volume"));
    [&image, &volume].iter().for_each(|folder| std::fs::create_dir(folder).unwrap());
    let copy = deployed("Containerfile").lines().find_map(|line| Some(line.strip_prefix("COPY deploy/")?.to_owned()));
    for file in copy.unwrap().replace("deploy/", "").split(' ').filter(|file| !file.starts_with('/')) {
        std::fs::copy(format!("{DEPLOY}/{file}"), image.join(file.rsplit('/').next().unwrap())).unwrap();
    }
    let names = ["a", "b", "c", "d", GATEWAY];
    let base = site.host.to_bits() ^ 0x0060_0000;
    let host = |name: &str| {
        Ipv4Addr::from_bits(base + ((names.iter().position(|known| *known == name).unwrap_or(names.len()) as u32) << 5))
            .to_string()
    };
    let table = names.iter().fold(site.read("image/network.csv"), |table, name| {
        table.replace(&format!("local,{name},"), &format!("local,{},", host(name)))
    });
    site.write("image/network.csv", table);
    let here = |word: &String| {
        let word = names.iter().fold(word.clone(), |word, name| {
            word.replace(&format!("network/{name}/"), &format!("network/{}/", host(name)))
        });
        word.replace("/usr/local/share/chimera", image.to_str().unwrap())
            .replace("/var/lib/chimera", volume.to_str().unwrap())
    };
    let compose = deployed("compose/compose.yaml");
    let setup: Vec<_> = lists(&compose, "entrypoint")[0].iter().map(here).collect();
    let set_up = || finish(Command::new(&setup[0]).args([&setup[1], &host(&setup[2])]).env("CHIMERA", PROGRAM)).ok();
    set_up();
    let genesis = site.read("volume/network/genesis.json");
    set_up();
    assert_eq!(site.read("volume/network/genesis.json"), genesis);
    for words in lists(&compose, "command") {
        let name = words[2].rsplit('/').nth(1).unwrap();
        let words: Vec<_> = words.iter().map(here).collect();
        site.write(&words[2], site.read(&words[2]).replace("0.0.0.0", &host(name)));
        site.spawn(&words[2], command(&volume).args(&words).stderr(Stdio::null()));
    }
    site.write("volume/stock.csv", "ledger,pool,units,partition\nhotel,room,0-9,hotel");
    let at = format!("--url http://{}:8080 --genesis network/genesis.json --token-file network", host(GATEWAY));
    run(&volume, format!("stock import stock.csv {at}/hotel.token").split(' ')).ok();
    run(&volume, format!("book hotel:room {at}/account.token").split(' ')).ok();
    let copy = "archive copy --config network/archives/archive-hotel.archive.toml --to copy";
    eventually("the archive", || Some(run(&volume, copy.split(' '))).filter(|ran| ran.code == 0));
}

/// Folders stand in for the pods' mounts. As in a pod, secrets are links to files that only their group may read.
#[test]
fn the_kubernetes_configs_make_a_network_that_certifies() {
    let mut site = Site::generate(&["a"]);
    site.add_archive("vault", "hotel");
    site.kill("vault");
    for (name, role, key) in [
        ("a", "validator", ("validator.key", "a.key")),
        (GATEWAY, "gateway", ("account.key", "marketplace.account.key")),
        ("vault", "archive", ("archive.key", "vault.archive.key")),
    ] {
        let root = site.path(&format!("{role}-pod")).display().to_string();
        let here = |text: &str| {
            ["/etc/chimera", "/run/chimera", "/var/lib/chimera"]
                .iter()
                .fold(text.to_owned(), |text, mount| text.replace(mount, &format!("{root}{mount}")))
        };
        for mount in ["/etc/chimera", "/run/chimera/secrets/..data", "/var/lib/chimera"] {
            std::fs::create_dir_all(here(mount)).unwrap();
        }
        for (secret, source) in [key, ("tokens.toml", "tokens.toml")] {
            let file = here(&format!("/run/chimera/secrets/..data/{secret}"));
            std::fs::copy(site.path(source), &file).unwrap();
            std::fs::set_permissions(&file, PermissionsExt::from_mode(0o440)).unwrap();
            symlink(format!("..data/{secret}"), here(&format!("/run/chimera/secrets/{secret}"))).unwrap();
        }
        let config = deployed(&format!("kubernetes/{role}.toml")).replace("0.0.0.0:8080", &site.api(name).to_string());
        let config = here(&config.replace("0.0.0.0:7400", &format!("{}:17400", site.host)));
        site.write(&here(&format!("/etc/chimera/{role}.toml")), config);
        site.write(&here("/etc/chimera/genesis.json"), site.read("genesis.json"));
        site.write(&here("/etc/chimera/permit.json"), site.read("vault.permit.json"));
        let manifest = deployed(&format!("kubernetes/{role}.yaml"));
        let first = match &lists(&manifest, "command")[..] {
            [keygen] => keygen[2].replace("chimera", PROGRAM),
            _ if role == "archive" => String::new(),
            _ => format!(
                "{PROGRAM} validator init --config {} --pass {}",
                here("/etc/chimera/validator.toml"),
                site.path("a.key.unused").display()
            ),
        };
        let prepare = || finish(Command::new("sh").current_dir(here("/var/lib/chimera")).args(["-c", &first])).ok();
        prepare();
        if role == "gateway" {
            // The kubelet applies fsGroup again after the volume has been restored.
            let key = here("/var/lib/chimera/pod.gateway.key");
            std::fs::set_permissions(key, PermissionsExt::from_mode(0o660)).unwrap();
            prepare();
        }
        let args: Vec<_> = lists(&manifest, "args")[0].iter().map(|word| here(word)).collect();
        site.spawn(name, command(&site.path("")).args(args).stderr(Stdio::null()));
    }
    [GATEWAY, "vault"].iter().for_each(|name| site.await_ready(name));
    assert_eq!(site.run("account", "book --json hotel:room").exits(3).json()["reason"], "unknown_pool");

    // A volume that is restored from a snapshot must not take the last votes back with it.
    assert!(site.path("validator-pod/var/lib/chimera/data.votes/hotel").exists());
    for pod in ["validator", "validator-shell"] {
        let manifest = deployed(&format!("kubernetes/{pod}.yaml"));
        let volume_of = |folder: &str| {
            let mounts = manifest.lines().filter_map(|line| line.split_once(", mountPath: "));
            let mounts = mounts.map(|(volume, rest)| (rest.split([' ', ',']).next().unwrap(), volume));
            mounts.filter(|(path, _)| Path::new(folder).starts_with(path)).max().unwrap().1
        };
        assert_ne!(volume_of("/var/lib/chimera/data.votes"), volume_of("/var/lib/chimera/data"), "{pod}");
    }
}

/// Without a tag, any restart would take the newest release, from which there is no way back.
#[test]
fn the_pods_run_this_release() {
    for pod in ["validator", "validator-shell", "gateway", "archive"] {
        let manifest = deployed(&format!("kubernetes/{pod}.yaml"));
        let images = BTreeSet::from_iter(manifest.lines().filter_map(|line| line.trim().strip_prefix("image: ")));
        assert_eq!(images, [concat!("chimera:", env!("CARGO_PKG_VERSION"))].into(), "{pod}");
    }
}

/// A recovery begins by stopping these, and their disks are its evidence.
#[test]
fn the_disks_of_gateways_and_archives_outlive_their_pods() {
    for role in ["gateway", "archive"] {
        let manifest = deployed(&format!("kubernetes/{role}.yaml"));
        assert!(manifest.contains("{ name: data, mountPath: /var/lib/chimera }"), "{role}");
        assert!(manifest.contains("volumeClaimTemplates:\n    - metadata: { name: data }"), "{role}");
    }
}

#[test]
fn files_that_were_saved_on_windows_set_a_network_up() {
    let home = tempfile::tempdir().unwrap();
    let generate = |table: &str| {
        std::fs::write(home.path().join("network.csv"), table).unwrap();
        let mut script = Command::new(format!("{DEPLOY}/generate.sh"));
        finish(script.current_dir(home.path()).args(["network.csv", "out"]).env("CHIMERA", PROGRAM))
    };
    generate("").fails_with("there is no column name");
    generate("name,region,host,hotel\na,eu").fails_with("the row 'a eu' has no host");
    generate("\u{feff}Name, Region, Host, Hotel\r\n,,,\r\n a , eu, localhost, 1\r\n  \r\n").ok();

    let genesis = std::fs::read_to_string(home.path().join("out/genesis.json")).unwrap();
    for (name, text) in [("genesis.json", &*genesis), ("stock.csv", "ledger,pool,units,partition\nhotel,a,0-9,hotel")] {
        let utf16 = Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
        std::fs::write(home.path().join(name), utf16).unwrap();
    }
    run(home.path(), "stock import stock.csv --dry-run --genesis genesis.json".split(' ')).ok();
}
