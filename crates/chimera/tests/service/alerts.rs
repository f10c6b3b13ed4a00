//! Real scrapes of real faults, replayed through `deploy/alerts.yml` by promtool, in which an hour takes no time.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use serde_json::json;

use crate::common::*;
use crate::site::*;

/// What Prometheus would store, by series.
type Scrape = BTreeMap<String, String>;

/// The first in which a series that begins with `sign` has a value that `shows` the fault.
fn scrape(site: &Site, name: &str, sign: &str, shows: fn(f64) -> bool) -> Scrape {
    eventually(sign, || {
        let text = site.get(name, "/metrics").map_or("up 0".into(), |answer| answer.1 + "up 1");
        let lines = text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '));
        let sample = |(series, value): (&str, &str)| {
            let open = series.strip_suffix('}').map_or(format!("{series}{{"), |open| format!("{open},"));
            (open.replace("{,", "{") + &format!("job=\"chimera\",instance=\"{name}\"}}"), value.to_owned())
        };
        let is_shown = lines.clone().any(|(series, value)| series.starts_with(sign) && shows(value.parse().unwrap()));
        is_shown.then(|| lines.map(sample).collect())
    })
}

/// The alerts that fire at the end, if each scrape is repeated for so many minutes.
fn firing(site: &Site, stretches: &[(&Scrape, usize)]) -> BTreeSet<String> {
    let scrapes = Vec::from_iter(stretches.iter().flat_map(|&(scrape, minutes)| std::iter::repeat_n(scrape, minutes)));
    let series = BTreeSet::from_iter(scrapes.iter().flat_map(|scrape| scrape.keys())).into_iter().map(|name| {
        let values = Vec::from_iter(scrapes.iter().map(|scrape| scrape.get(name).map_or("stale", String::as_str)));
        json!({"series": name, "values": values.join(" ")})
    });
    let query = json!({"expr": "ALERTS{alertstate=\"firing\"}", "eval_time": format!("{}m", scrapes.len() - 1)});
    let test = json!({"interval": "1m", "input_series": Vec::from_iter(series), "promql_expr_test": [query]});
    site.write("replay.yml", json!({"rule_files": [format!("{DEPLOY}/alerts.yml")], "tests": [test]}).to_string());
    // The test expects none, so promtool's complaint lists them.
    let ran = finish(Command::new("promtool").args(["test", "rules"]).arg(site.path("replay.yml")));
    let said = format!("{}{}", ran.out, ran.err);
    let names = said.split("alertname=\"Chimera").skip(1).map(|rest| rest.split('"').next().unwrap().to_owned());
    let names = BTreeSet::from_iter(names);
    assert_eq!(names.is_empty(), ran.code == 0, "{said}");
    names
}

#[track_caller]
fn assert_raises(site: &Site, stretches: &[(&Scrape, usize)], alert: &str) {
    let firing = firing(site, stretches);
    assert!(firing.contains(alert), "{alert} is not among {firing:?}");
}

#[test]
#[ignore = "needs promtool"]
fn damage_that_is_found_before_the_first_scrape_raises_an_alert() {
    let mut site = Site::up(&FOUR);
    for key in ["damaged-order", "later"] {
        site.run("account", &format!("book --key {key} hotel:home")).ok();
    }
    site.run_at(site.api("d"), "account", "booking later --partition hotel").ok();
    let healthy = scrape(&site, "d", "up", |up| up == 1.0);
    site.kill("d");
    let down = scrape(&site, "d", "up", |up| up == 0.0);
    for file in std::fs::read_dir(site.path("data/d/hotel.store")).unwrap().map(|entry| entry.unwrap().path()) {
        let mut bytes = std::fs::read(&file).unwrap_or_default();
        if let Some(at) = bytes.windows(13).position(|bytes| bytes == b"damaged-order") {
            bytes[at] ^= 1;
            std::fs::write(file, bytes).unwrap();
        }
    }
    site.start("d");
    let damaged = scrape(&site, "d", "chimera_log_gaps_found_total", |gaps| gaps > 0.0);
    // After a long absence, and with as much damage as at the last start.
    assert_raises(&site, &[(&healthy, 10), (&down, 65), (&damaged, 5)], "DiskDamaged");
    assert_raises(&site, &[(&damaged, 70)], "DiskDamaged");
}

#[test]
#[ignore = "needs promtool"]
fn each_fault_raises_its_alert_and_health_raises_none() {
    let mut site = Site::generate_with(&[("h", 3, 0), ("b", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.await_command("status --stop b", 0, "Safe to stop");
    let raises =
        |site: &Site, name, sign, shows, alert| assert_raises(site, &[(&scrape(site, name, sign, shows), 12)], alert);
    for name in ["h", GATEWAY] {
        eventually("no alert", || {
            firing(&site, &[(&scrape(&site, name, "up", |up| up == 1.0), 12)]).is_empty().then_some(())
        });
    }

    let unaware = scrape(&site, "b", "chimera_status_solo", |solo| solo == 0.0);
    std::fs::write(site.trouble("b", "fast-clock"), "").unwrap();
    raises(&site, "b", "chimera_status_trouble{kind=\"wrong_clock\"", |has| has == 1.0, "NodeUnfit");
    site.kill("b");
    raises(&site, "b", "up", |up| up == 0.0, "ProcessDown");
    raises(&site, "h", "chimera_status_missing_validators", |missing| missing > 0.0, "ValidatorsMissing");

    site.kill("r");
    raises(&site, GATEWAY, "chimera_status_spare_weight", |spare| spare < 0.0, "LedgerWithoutQuorum");
    site.run("hotel", "move --ledger hotel --from hotel+rail --count 1 room").ok();
    raises(&site, "h", "chimera_status_solo", |solo| solo == 1.0, "PartitionSolo");
    // A process that doesn't see the outage, since it is cut off or runs other partitions, must not hide it.
    let both = unaware.into_iter().chain(scrape(&site, "h", "chimera_status_solo", |solo| solo == 1.0)).collect();
    assert_raises(&site, &[(&both, 12)], "PartitionSolo");

    site.run("hotel", "account remove marketplace --ledger hotel").ok();
    raises(&site, GATEWAY, "chimera_status_trouble{kind=\"not_admitted\"", |has| has == 1.0, "NodeNeedsAttention");

    site.kill("h");
    site.add_gateway("late");
    site.start("late");
    raises(&site, "late", "chimera_status_ready", |ready| ready == 0.0, "NodeBehind");
}

#[test]
#[ignore = "needs promtool"]
fn an_archive_that_hears_nothing_raises_its_alert() {
    const LAG: &str = "chimera_archive_lag_seconds";
    let mut site = Site::up(&["a"]);
    site.add_archive("vault", "hotel");
    site.await_ready("vault");
    assert_eq!(firing(&site, &[(&scrape(&site, "vault", LAG, |lag| lag < 60.0), 12)]), BTreeSet::new());
    site.kill("a");
    // No one wait may take a minute.
    scrape(&site, "vault", LAG, |lag| lag > 30.0);
    assert_raises(&site, &[(&scrape(&site, "vault", LAG, |lag| lag > 60.0), 12)], "ArchiveBehind");
    site.await_unready("vault", "reaches no validator");
}
