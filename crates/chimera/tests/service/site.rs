//! One host's folder from `deploy/generate.sh`, whose processes a test starts and stops itself.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;

use chimera_turns::Turn;
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::common::*;

pub const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");
pub const GATEWAY: &str = "gateway";
pub const FOUR: [&str; 4] = ["a", "b", "c", "d"];
const FIRST_API_PORT: u16 = 18_400;

pub struct Site {
    running: BTreeMap<String, Guard>,
    /// A loopback address of its own, so that every site can use the same ports.
    pub host: Ipv4Addr,
    pub names: Vec<String>,
    pub home: TempDir,
    _turn: Turn,
}

impl Site {
    /// Each validator has the same weight in hotel and in rail. Nothing has run yet.
    pub fn generate(validators: &[&str]) -> Site {
        Site::generate_with(&validators.iter().map(|&name| (name, 1, 1)).collect::<Vec<_>>())
    }

    /// With each validator's weights in hotel and in rail.
    pub fn generate_with(validators: &[(&str, u32, u32)]) -> Site {
        let rows = validators.iter().map(|&(name, hotel, rail)| (name, format!("{hotel},{rail}")));
        Site::generate_for("hotel,rail", &Vec::from_iter(rows))
    }

    /// The same for any ledgers. Commas separate those, and the weights.
    pub fn generate_for(ledgers: &str, validators: &[(&str, String)]) -> Site {
        let _turn = Turn::take_idle();
        let host = _turn.host();
        let home = tempfile::tempdir().unwrap();
        let rows: String = validators.iter().map(|(name, weights)| format!("{name},eu,{host},{weights}\n")).collect();
        std::fs::write(home.path().join("network.csv"), format!("name,region,host,{ledgers}\n{rows}")).unwrap();
        let mut script = Command::new(format!("{DEPLOY}/generate.sh"));
        script.current_dir(home.path()).args(["network.csv", "out", &format!("eu={host}")]).env("CHIMERA", PROGRAM);
        script.envs([("LISTEN", host.to_string()), ("API_LISTEN", host.to_string())]);
        finish(script.env("PEER_PORT", "17400").env("API_PORT", FIRST_API_PORT.to_string())).ok();
        let names = validators.iter().map(|row| row.0).chain([GATEWAY]).map(Into::into).collect();
        let site = Site { running: BTreeMap::new(), host, names, home, _turn };
        let generated = format!("gateway-eu-{}", site.api(GATEWAY).port());
        let config =
            site.read(&format!("{generated}.gateway.toml")).replace(&format!("data/{generated}"), "data/gateway");
        std::fs::remove_file(site.path(&format!("{generated}.gateway.toml"))).unwrap();
        site.write("gateway.gateway.toml", config);
        site
    }

    /// All processes ready, with a hundred rooms in `hotel+rail` and in `hotel`, and as many seats.
    pub fn up(validators: &[&str]) -> Site {
        let mut site = Site::generate(validators);
        site.first_start();
        site
    }

    pub fn start_all(&mut self) {
        for name in self.names.clone() {
            if name != GATEWAY {
                self.local(&format!("validator init --config {name}.validator.toml")).ok();
            }
            self.start(&name);
        }
        self.names.iter().for_each(|name| self.await_ready(name));
    }

    pub fn first_start(&mut self) {
        self.start_all();
        for (ledger, rows) in
            [("hotel", "room,0-99,hotel+rail\nhotel,home,0-99,hotel"), ("rail", "seat,0-99,hotel+rail")]
        {
            self.write("stock.csv", format!("ledger,pool,units,partition\n{ledger},{rows}"));
            self.run(ledger, "stock import stock.csv").ok();
        }
    }

    /// Sets up a key that no ledger has yet, and starts it.
    pub fn add_validator(&mut self, name: &str, ledgers: &str, init: bool) {
        self.configure_validator(name, ledgers);
        match init {
            true => drop(self.local(&format!("validator init --config {name}.validator.toml")).ok()),
            false => std::fs::remove_file(self.path(&format!("{name}.key.unused"))).unwrap(),
        }
        self.start(name);
        eventually("its API", || self.get(name, "/healthz"));
    }

    /// The same for a new key of the validator `of`, whose process and files have `name`.
    pub fn add_successor(&mut self, of: &str, name: &str, ledgers: &str) {
        self.configure_validator(name, ledgers);
        let address = format!("{}:{}", self.host, self.api(name).port() - 1_000);
        std::fs::create_dir(self.path(name)).unwrap();
        run(&self.path(name), format!("keygen validator {of} --region eu --address {address}").split(' ')).ok();
        for ending in ["key", "key.unused", "card.json"] {
            std::fs::rename(self.path(&format!("{name}/{of}.{ending}")), self.path(&format!("{name}.{ending}")))
                .unwrap();
        }
        self.local(&format!("validator init --config {name}.validator.toml")).ok();
        self.start(name);
        eventually("its API", || self.get(name, "/healthz"));
    }

    pub fn configure_validator(&mut self, name: &str, ledgers: &str) {
        let (files, address) = (self.enrol(name), format!("{}:{}", self.host, self.api(name).port() - 1_000));
        self.local(&format!("keygen validator {name} --region eu --address {address}")).ok();
        let own = format!("--key {name}.key --listen {address} --ledger {}", ledgers.replace(',', " --ledger "));
        self.local(&format!("configure validator --out {name}.validator.toml {files} {own}")).ok();
    }

    /// Sets up another gateway of the account, and doesn't start it.
    pub fn add_gateway(&mut self, name: &str) {
        self.add_gateway_with(name, "--account-key marketplace.account.key");
    }

    pub fn add_gateway_with(&mut self, name: &str, keys: &str) {
        let (files, own) = (self.enrol(name), format!("--region eu {keys}"));
        self.local(&format!("keygen gateway {name}")).ok();
        self.local(&format!("configure gateway --out {name}.gateway.toml --key {name}.gateway.key {files} {own}")).ok();
    }

    /// Sets up a ledger's archive with the data directory `data/NAME`, and starts it.
    pub fn add_archive(&mut self, name: &str, ledger: &str) {
        let files = self.enrol(name).replace(" --tokens tokens.toml", "");
        self.local(&format!("keygen archive {name}")).ok();
        self.permit(name, ledger, &format!("{ledger}.operator.key")).ok();
        let own = format!("--key {name}.archive.key --region eu --permit {name}.permit.json");
        self.local(&format!("configure archive --out {name}.archive.toml {files} {own}")).ok();
        self.start(name);
    }

    /// Replaces an archive's permit with one that `key` has signed.
    pub fn permit(&self, name: &str, ledger: &str, key: &str) -> Ran {
        std::fs::remove_file(self.path(&format!("{name}.permit.json"))).ok();
        let files = format!("--genesis genesis.json --key {key} --out {name}.permit.json");
        self.local(&format!("archive permit {name}.archive.card.json --ledger {ledger} {files}"))
    }

    /// Returns the flags that every config needs.
    fn enrol(&mut self, name: &str) -> String {
        self.names.push(name.into());
        format!("--genesis genesis.json --data-dir data/{name} --tokens tokens.toml --api {}", self.api(name))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(format!("out/{}", self.host)).join(name)
    }

    pub fn read(&self, name: &str) -> String {
        std::fs::read_to_string(self.path(name)).unwrap_or_default()
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        std::fs::write(self.path(name), contents).unwrap();
    }

    pub fn api(&self, name: &str) -> SocketAddr {
        (self.host, FIRST_API_PORT + self.names.iter().position(|known| known == name).unwrap() as u16).into()
    }

    /// A trouble of `troubles.c`, which lasts while the file is there.
    pub fn trouble(&self, name: &str, trouble: &str) -> PathBuf {
        let folder = self.path(&format!("{name}.troubles"));
        std::fs::create_dir_all(&folder).unwrap();
        folder.join(trouble)
    }

    /// A shell's `script`, where `$0` is the program, with the troubles of one process.
    pub fn shell(&self, name: &str, script: &str) -> Command {
        let mut shell = Command::new("sh");
        shell.current_dir(self.path("")).args(["-c", script, PROGRAM]).stdin(Stdio::null());
        shell.env("LD_PRELOAD", &*TROUBLES).env("TROUBLES", self.trouble(name, "")).env("CHIMERA_LOG", "info");
        shell
    }

    /// `before` is for the shell that starts the process.
    pub fn process(&self, name: &str, before: &str) -> Command {
        let role = self.role(name);
        let mut process = self.shell(name, &format!("{before}\nexec \"$0\" {role} --config {name}.{role}.toml"));
        let log = std::fs::File::options().create(true).append(true).open(self.path(&format!("{name}.log")));
        process.stderr(log.unwrap());
        process
    }

    pub fn spawn(&mut self, name: &str, process: &mut Command) {
        self.running.insert(name.into(), Guard(process.spawn().unwrap()));
    }

    pub fn start(&mut self, name: &str) {
        self.spawn(name, &mut self.process(name, ""));
    }

    pub fn kill(&mut self, name: &str) {
        self.running.remove(name).unwrap();
    }

    pub fn signal(&self, name: &str, which: Signal) {
        signal(self.running[name].0.id(), which);
    }

    pub fn await_exit(&mut self, name: &str) -> ExitStatus {
        let mut process = self.running.remove(name).unwrap();
        eventually("an exit", || process.0.try_wait().unwrap())
    }

    pub fn await_ready(&self, name: &str) {
        eventually(&format!("{name} to be ready"), || self.get(name, "/readyz").filter(|answer| answer.0 == 200));
    }

    #[track_caller]
    pub fn await_log(&self, name: &str, text: &str) {
        eventually(&format!("{name} to log {text:?}"), || {
            self.read(&format!("{name}.log")).contains(text).then_some(())
        });
    }

    #[track_caller]
    pub fn await_unready(&self, name: &str, why: &str) {
        let says_so = |answer: &(u16, String)| answer.0 == 503 && answer.1.contains(why);
        eventually(&format!("{name} to say {why:?}"), || self.get(name, "/readyz").filter(says_so));
    }

    /// Repeats a command of the hotel's operator until it exits with `code` and prints `text`.
    #[track_caller]
    pub fn await_command(&self, words: &str, code: i32, text: &str) {
        let what = format!("`{words}` to print {text:?}");
        eventually(&what, || Some(self.run("hotel", words)).filter(|ran| ran.code == code && ran.out.contains(text)));
    }

    /// Breaks the links between one process and some others. Each must have been started after `watch_links`.
    pub fn cut(&self, one: &str, others: &[&str]) {
        for (name, cut) in others.iter().map(|&other| (other, vec![one])).chain([(one, others.to_vec())]) {
            self.write_links(name, &cut);
        }
    }

    pub fn watch_links(&self, names: &[&str]) {
        for name in names {
            let config = format!("{name}.{}.toml", self.role(name));
            self.write(&config, self.read(&config).replace("[node]", &format!("[node]\nconditions = '{name}.links'")));
            self.write_links(name, &[]);
        }
    }

    pub fn write_links(&self, name: &str, cut: &[&str]) {
        let mut conditions = chimera_net::Conditions::default();
        for &peer in cut {
            let config: toml::Table = self.read(&format!("{peer}.{}.toml", self.role(peer))).parse().unwrap();
            let key = chimera_node::read_key(&self.path(config["node"]["key"].as_str().unwrap())).unwrap();
            conditions
                .processes
                .insert(key.identity(), chimera_net::Process { name: peer.into(), region: "eu".into() });
            conditions.cut.extend([peer.into()]);
        }
        conditions.write(&self.path(&format!("{name}.links"))).unwrap();
    }

    fn role(&self, name: &str) -> &'static str {
        let has_config = |role: &&str| self.path(&format!("{name}.{role}.toml")).exists();
        ["gateway", "archive"].into_iter().find(has_config).unwrap_or("validator")
    }

    /// A command that needs no gateway.
    pub fn local(&self, words: &str) -> Ran {
        run(&self.path(""), words.split(' '))
    }

    /// A command with the token of `role`: a ledger's name, or `account`.
    pub fn run(&self, role: &str, words: &str) -> Ran {
        self.run_at(self.api(GATEWAY), role, words)
    }

    pub fn run_at(&self, api: SocketAddr, role: &str, words: &str) -> Ran {
        self.local(&format!("{words} --url http://{api} --genesis genesis.json --token-file ../{role}.token"))
    }

    #[track_caller]
    pub fn book(&self, key: &str) -> Value {
        self.run("account", &format!("book --json --key {key} hotel:room rail:seat")).ok().json()
    }

    /// The head of an HTTP/1.1 request with the account's token, without its last line.
    pub fn head(&self, method: &str, path: &str) -> String {
        let token = self.read("../account.token");
        format!("{method} {path} HTTP/1.1\r\nhost: test\r\nauthorization: Bearer {}\r\n", token.trim())
    }

    pub fn connect(&self, name: &str) -> Option<TcpStream> {
        let socket = TcpStream::connect(self.api(name)).ok()?;
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        Some(socket)
    }

    pub fn get(&self, name: &str, path: &str) -> Option<(u16, String)> {
        let mut socket = self.connect(name)?;
        write!(socket, "{}connection: close\r\n\r\n", self.head("GET", path)).ok()?;
        answer(socket)
    }
}

/// The status and body of the one answer before the connection closes.
pub fn answer(mut socket: TcpStream) -> Option<(u16, String)> {
    let mut text = String::new();
    socket.read_to_string(&mut text).ok()?;
    Some((text.get(9..12)?.parse().ok()?, text.split_once("\r\n\r\n")?.1.into()))
}

impl Drop for Site {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.home.disable_cleanup(true);
            eprintln!("the logs are in {}", self.path("").display());
        }
    }
}
