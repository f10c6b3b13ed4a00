//! Convoys under load on four ledgers, through the loss of a captain, an aggregator and a ledger. `chimera check` judges
//! each history.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use crate::common::*;
use chimera_localnet::Request;
use serde_json::Value;

/// Hotel is the largest, and so anchors its partitions. Rail shares no validator, so it can go dark alone.
const NETWORK: &str = "name,region,air,bus,hotel,rail
h1,eu-west,1,0,1,0
h2,eu-west,0,1,1,0
h3,us-east,1,0,1,0
h4,us-east,0,1,1,0
h5,us-east,0,0,1,0
p1,eu-west,1,1,0,0
p2,us-east,1,1,0,0
r1,eu-west,0,0,0,1
r2,us-east,0,0,0,1";
const HOSTS: [&str; 5] = ["h1", "h2", "h3", "h4", "h5"];
const PROBES: &str = "ledger,pool,units,partition
air,probe,0-99,air+hotel
hotel,probe,0-99,air+hotel
hotel,probe,100-199,hotel+rail
rail,probe,0-99,hotel+rail";
const LOAD: &str = "bench --workload combinations --rate 60 --seconds 15 --audit-after 0 --patience-ms 90000";
const BUNDLES: u64 = 60 * 15;

fn stocked_network() -> Net {
    let file = tempfile::NamedTempFile::with_suffix(".csv").unwrap();
    std::fs::write(&file, NETWORK).unwrap();
    let net = Net::up_empty(&["--network", file.path().to_str().unwrap()]);
    net.write("probes.csv", PROBES);
    net.run("stock import probes.csv", &[]).ok();
    net
}

fn metrics(net: &Net, validator: &str) -> String {
    let (url, mut metrics) = (net.validator(validator).url, String::new());
    let mut socket = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    write!(socket, "GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    socket.read_to_string(&mut metrics).unwrap();
    metrics
}

struct Voyage {
    bench: Guard,
    net: Net,
}

impl Voyage {
    /// Returns once hotel's captain has sent many convoys.
    fn begin() -> Voyage {
        let net = stocked_network();
        let log = std::fs::File::create(net.path("log")).unwrap();
        let mut command = net.command(LOAD, &["--history", "history", "--report", "report"]);
        let voyage = Voyage { bench: Guard(command.stdout(Stdio::null()).stderr(log).spawn().unwrap()), net };
        let log = || std::fs::read_to_string(voyage.net.path("log")).unwrap();
        eventually("load", || log().contains("Offering").then_some(()));
        voyage.await_sent(&voyage.captain(), "slice", 200);
        voyage
    }

    /// Null while it is too busy to report.
    fn partition(&self, name: &str) -> Value {
        let status = self.net.run("status --json", &[]).json();
        status["partitions"].as_array().unwrap().iter().find(|it| it["name"] == name).cloned().unwrap_or_default()
    }

    fn captain(&self) -> String {
        eventually("hotel's report", || self.partition("hotel")["leader"].as_str().map(String::from))
    }

    /// How many signals of a kind a validator has sent.
    fn sent(&self, validator: &str, kind: &str) -> u64 {
        let metrics = metrics(&self.net, validator);
        let name = format!("chimera_messages_sent_total{{kind=\"{kind}\"}} ");
        metrics.lines().find_map(|line| line.strip_prefix(&name)).map_or(0, |count| count.parse().unwrap())
    }

    fn await_sent(&self, validator: &str, kind: &str, more: u64) {
        let goal = self.sent(validator, kind) + more;
        eventually(&format!("{kind} from {validator}"), || {
            self.book("air");
            (self.sent(validator, kind) >= goal).then_some(())
        });
    }

    /// Books a bundle of hotel and a partner, and gives it back.
    #[track_caller]
    fn book(&self, partner: &str) {
        let booked = self.net.run(&format!("book --json --timeout 90 hotel:probe {partner}:probe"), &[]).ok().json();
        let [key, partition] = ["key", "partition"].map(|field| booked[field].as_str().unwrap());
        self.net.run("cancel --timeout 90", &[key, "--partition", partition]).ok();
    }

    fn ask(&self, request: Request) {
        self.net.control().ask(request).unwrap();
    }

    /// Every bundle of the load has its answer, and no promise is broken.
    fn end(mut self) {
        assert!(self.bench.0.wait().unwrap().success(), "{}", std::fs::read_to_string(self.net.path("log")).unwrap());
        let report: Value = serde_json::from_slice(&std::fs::read(self.net.path("report")).unwrap()).unwrap();
        assert_eq!((&report["offered"], &report["missed"]), (&BUNDLES.into(), &0.into()), "{report}");
        run(self.net.home.path(), ["check", "history"]).ok();
    }
}

#[test]
fn a_killed_captains_successor_sends_the_convoys_and_it_votes_again_after_a_restart() {
    let voyage = Voyage::begin();
    let captain = voyage.captain();
    voyage.ask(Request::Kill(captain.clone()));
    let successor = eventually("an election", || Some(voyage.captain()).filter(|next| *next != captain));
    voyage.await_sent(&successor, "slice", 50);
    assert_eq!(eventually("a report", || voyage.partition("air+hotel").get("mode").cloned()), "joint");

    voyage.ask(Request::Start(captain.clone()));
    eventually("its return", || (voyage.net.run("status --stop", &[&successor]).code == 0).then_some(()));
    // Hotel then has no quorum without it.
    voyage.ask(Request::Kill(successor));
    voyage.await_sent(&captain, "shares", 10);
    voyage.end();
}

#[test]
fn a_paused_aggregators_neighbor_serves_its_region() {
    let voyage = Voyage::begin();
    let region = voyage.net.validator(&voyage.captain()).region;
    let mut afar = Vec::from_iter(HOSTS.into_iter().filter(|host| voyage.net.validator(host).region != region));
    afar.sort_by_cached_key(|host| voyage.sent(host, "sums"));
    let aggregator = afar.pop().unwrap();
    let sums = || afar.iter().map(|host| voyage.sent(host, "sums")).sum::<u64>();
    let before = sums();
    voyage.ask(Request::Pause(aggregator.into()));
    // Rail needs its validator in that region.
    eventually("another aggregator", || {
        voyage.book("rail");
        (sums() >= before + 50).then_some(())
    });
    voyage.ask(Request::Resume(aggregator.into()));
    voyage.await_sent(aggregator, "shares", 10);
    voyage.end();
}

#[test]
fn convoys_go_on_without_a_dark_ledger_and_take_its_partitions_again_when_it_is_back() {
    let voyage = Voyage::begin();
    voyage.ask(Request::Cut(vec!["r1".into(), "r2".into()]));
    eventually("a solo round", || {
        voyage.book("air");
        (voyage.partition("hotel+rail")["mode"] == "solo").then_some(())
    });
    voyage.await_sent(&voyage.captain(), "slice", 50);

    let shares = voyage.sent("r1", "shares");
    voyage.ask(Request::Cut(Vec::new()));
    eventually("rail's votes on lists", || {
        voyage.book("rail");
        let is_lent = voyage.partition("hotel+rail")["leader"] == *voyage.captain();
        (is_lent && voyage.sent("r1", "shares") >= shares + 10).then_some(())
    });
    voyage.end();
}

#[test]
fn a_dark_partner_shows_in_the_metrics_of_a_supplier_that_has_no_business_there() {
    let net = stocked_network();
    let await_gauge = |value: u8| {
        let line = format!("chimera_status_solo{{partition=\"*\"}} {value}");
        eventually(&line, || metrics(&net, "h5").contains(&line).then_some(()));
    };
    net.run("book --timeout 90 hotel:probe rail:probe", &[]).ok();
    await_gauge(0);
    net.control().ask(Request::Cut(vec!["r1".into(), "r2".into()])).unwrap();
    await_gauge(1);
    net.control().ask(Request::Cut(Vec::new())).unwrap();
    await_gauge(0);
}
