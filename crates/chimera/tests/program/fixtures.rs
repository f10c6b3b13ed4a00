//! What each release left behind still opens and verifies. `fixtures/make` adds a release's folder.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use crate::common::*;
use serde_json::{Value, json};

fn releases() -> Vec<PathBuf> {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    assert!(fixtures.join("0.1.0").is_dir());
    std::fs::read_dir(fixtures).unwrap().map(|entry| entry.unwrap().path()).filter(|path| path.is_dir()).collect()
}

/// The 6 of 0.6.0.
fn number(release: &Path) -> u32 {
    release.file_name().unwrap().to_str().unwrap().split('.').nth(1).unwrap().parse().unwrap()
}

fn certificate(release: &Path, name: &str) -> Value {
    serde_json::from_slice(&std::fs::read(release.join(format!("certificates/{name}.json"))).unwrap()).unwrap()
}

#[test]
fn old_certificates_verify_and_altered_ones_do_not() {
    let scratch = tempfile::tempdir().unwrap();
    for release in releases() {
        let verify = |file: &Path| {
            finish(command(&release).args(["verify", "--genesis", "genesis.json", "--sets", "sets.json"]).arg(file))
        };
        let from_0_6_0 = ["counted", "changed"].into_iter().filter(|_| number(&release) >= 6);
        for name in ["booked", "refused", "cancelled", "moved", "booked-after-handovers"].into_iter().chain(from_0_6_0)
        {
            verify(&release.join(format!("certificates/{name}.json"))).ok();
            let (mut outcome, altered) = (certificate(&release, name), scratch.path().join("altered.json"));
            outcome["key"] = "another".into();
            std::fs::write(&altered, outcome.to_string()).unwrap();
            verify(&altered).fails_with("not verified");
        }
    }
}

#[test]
fn a_certificate_is_verified_from_a_pipe() {
    let script = r#"cat certificates/booked.json | "$0" verify --genesis genesis.json /dev/stdin"#;
    finish(Command::new("sh").current_dir(&releases()[0]).args(["-c", script, PROGRAM])).ok();
}

/// One that is a quorum alone.
struct Validator {
    home: PathBuf,
    url: String,
    _process: Guard,
}

impl Validator {
    /// `home` has `genesis.json`, `a.key` and `data`.
    fn start(home: &Path) -> Validator {
        std::fs::set_permissions(home.join("a.key"), Permissions::from_mode(0o600)).unwrap();
        let chimera = |words: &str| run(home, words.split(' '));
        std::fs::write(home.join("token"), chimera("token add --file tokens.toml").ok().out).unwrap();
        let api = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let files = "--genesis genesis.json --key a.key --data-dir data --tokens tokens.toml";
        chimera(&format!("configure validator --out a.toml {files} --listen 127.0.0.1:0 --api {api}")).ok();
        let process = command(home).args(["validator", "--config", "a.toml"]).stderr(Stdio::null()).spawn().unwrap();
        Validator { home: home.into(), url: format!("http://{api}"), _process: Guard(process) }
    }

    fn read(&self, words: &str) -> Value {
        let at = format!("--json --partition hotel+rail --url {} --genesis genesis.json --token-file token", self.url);
        run(&self.home, format!("{words} {at}").split(' ')).ok().json()
    }
}

#[test]
fn an_old_data_directory_opens_with_its_snapshot_and_log() {
    for release in releases() {
        let home = tempfile::tempdir().unwrap();
        finish(Command::new("cp").arg("-R").arg(release.join(".")).arg(home.path())).ok();
        let validator = Validator::start(home.path());
        let read = |words: &str| validator.read(words);
        // The first is only in the snapshot, and the second only in the log.
        for (key, name) in [("early", "booked"), ("late", "booked-after-handovers")] {
            let booking = &read(&format!("booking {key}"))["booking"];
            assert_eq!(
                (&booking["state"], &booking["holds"]),
                (&json!("booked"), &certificate(&release, name)["holds"])
            );
        }
        assert_eq!(read("booking undone")["booking"]["state"], "cancelled");
        assert_eq!(read("booking greedy")["booking"]["state"], "refused");
        let rooms = read("pool p --ledger hotel");
        assert_eq!((&rooms["booked"], &rooms["free"]), (&json!([0, 1, 2]), &json!([3, 4, 5, 6, 7])));
    }
}

/// `fixtures/make-busy` made it. Its log has blocks whose work its snapshot doesn't give.
#[test]
fn a_directory_that_0_2_0_left_amid_moves_and_could_not_open_has_every_booking() {
    let (home, archive) = (tempfile::tempdir().unwrap(), "tests/fixtures/0.2.0-busy.tar.xz");
    finish(Command::new("tar").arg("-xf").arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(archive)).current_dir(&home))
        .ok();
    let seats = std::fs::read(home.path().join("seats.json")).unwrap();
    let seats: BTreeMap<String, u16> = serde_json::from_slice(&seats).unwrap();
    let validator = Validator::start(home.path());

    let all = BTreeSet::from_iter(seats.values());
    assert_eq!((all.len(), &validator.read("pool train --ledger rail")["booked"]), (seats.len(), &json!(all)));
    for (key, seat) in seats.iter().step_by(500) {
        assert_eq!(validator.read(&format!("booking {key}"))["booking"]["holds"][0]["units"], json!([seat]));
    }
}
