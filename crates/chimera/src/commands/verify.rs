//! `chimera verify`: checks an outcome, or evidence of double signing, with no network at hand.
//! It can also ask the network whether a booking still stands.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use chimera_client::Verifier;
use chimera_ops::{
    Assurance, Author, Booking, BookingState, Certificate, Consistency, Effect, Expected, Operation, Outcome,
    ReadAccount, ReadBooking, Request, VerifyError,
};
use chimera_types::{Evidence, ProofError, Sets};
use serde_json::{Map, Value, json};

use super::bookings::read_request;
use super::ending::is_out_of_reach;
use super::output::{EXIT_PENDING, EXIT_REFUSED, describe, print_json, printable, pruned, succeeded, time, words};
use super::target::{Connection, Target};
use crate::files;
use crate::setup::genesis;

#[derive(clap::Args)]
pub struct Args {
    /// Outcomes with their certificates, or evidence of double signing
    #[arg(required = true, value_name = "OUTCOME.json")]
    files: Vec<PathBuf>,
    /// The answer of /v1/sets, which is needed once validators have changed
    #[arg(long, value_name = "FILE")]
    sets: Option<PathBuf>,
    /// Fetches from a gateway the validator sets that the certificates name, however old, and verifies them
    #[arg(long)]
    fetch: bool,
    /// The operation that the outcome must answer
    #[arg(long, value_name = "FILE")]
    op: Option<PathBuf>,
    /// The account whose outcome it must be, or which an operator's --op must name. Keys are unique only within an account
    #[arg(long, value_name = "NAME")]
    account: Option<String>,
    /// Also asks the network whether the booking still stands, and exits with 3 if it doesn't. Implies --fetch
    #[arg(long)]
    current: bool,
    /// With --current: asks as this ledger's operator, about its own legs
    #[arg(long, requires = "current")]
    ledger: Option<String>,
    #[command(flatten)]
    target: Target,
}

/// Reports on every file, in order. Checking the genesis is most of the work, and is done once.
pub async fn run(args: Args) -> Result<ExitCode> {
    let connection = if args.current || args.fetch { Some(args.target.connect().await?) } else { None };
    let source = connection.as_ref();
    let (basis, mut codes) = (args.basis(source), BTreeSet::new());
    for file in &args.files {
        let basis = basis.as_ref().map_err(|error| anyhow!("{error:#}"));
        let fetched = fetch_sets(source, file).await;
        let mut verdict = fetched.and(basis).and_then(|(verifier, request)| {
            let expected = request.as_ref().map(Expected::from).unwrap_or_default();
            check(file, Expected { account: args.account.as_deref(), ..expected }, verifier, source.is_some())
        });
        let asks = args.current || verdict.as_ref().is_ok_and(|verified| verified.is_dropped);
        if let (Ok(verified), Some(connection)) = (&mut verdict, source.filter(|_| asks)) {
            let answer = verified.ask_network(connection, args.ledger.as_deref()).await;
            match verified.ensure_restored(answer) {
                Ok(code) => codes.extend(code),
                Err(error) => verdict = Err(error),
            }
        } else if let Ok(Verified { text, booking: Some(_), .. }) = &mut verdict {
            text.push_str("\nThis proves only that the booking was made. --current asks whether it still stands.");
        }
        let label = if args.files.len() > 1 { format!("{}: ", file.display()) } else { String::new() };
        match (&verdict, args.target.json) {
            (Ok(verified), true) => print_json(&verified.json)?,
            (Err(error), true) => print_json(&json!({ "valid": false, "reason": format!("{error:#}") }))?,
            (Ok(verified), false) => println!("{label}{}", verified.text),
            (Err(_), false) => {}
        }
        if let Err(error) = verdict {
            eprintln!("error: {label}not verified: {error:#}");
            codes.insert(1);
        }
    }
    Ok(codes.first().map_or(ExitCode::SUCCESS, |&code| code.into()))
}

impl Args {
    fn basis(&self, source: Option<&Connection>) -> Result<(Arc<Verifier>, Option<Request>)> {
        let network = genesis::read_checked(&self.target.genesis()?)?;
        let verifier = source.map_or_else(|| Verifier::new(network).into(), |source| source.client.verifier().clone());
        self.target.prime(&verifier)?;
        let handovers = self.sets.as_deref().map(files::read_json).transpose()?.unwrap_or_default();
        verifier.adopt(&handovers).context("--sets")?;
        Ok((verifier, self.op.as_deref().map(read_request).transpose()?))
    }
}

/// A file that is no outcome is left to the check.
async fn fetch_sets(source: Option<&Connection>, file: &Path) -> Result<()> {
    let Some((source, outcome)) = source.and_then(|source| Some((source, files::read_json::<Outcome>(file).ok()?)))
    else {
        return Ok(());
    };
    source.client.fetch_sets_for(&outcome).await.context("cannot fetch its validator sets")
}

/// What a file proves, for people and for programs.
struct Verified {
    text: String,
    json: Value,
    /// The outcome, if it is a booking that was committed.
    booking: Option<Outcome>,
    /// Its block lies beyond the end of its signers' epoch, so it counts only if a recovery has restored the booking.
    is_dropped: bool,
}

impl Verified {
    /// Takes the result of [`Verified::ask_network`].
    fn ensure_restored(&self, answer: Result<Option<u8>>) -> Result<Option<u8>> {
        const DROPPED: &str =
            "a recovery has dropped its block, and the network doesn't show that the booking stands so";
        if self.is_dropped {
            ensure!(answer.context(DROPPED)?.is_none(), DROPPED);
            return Ok(None);
        }
        answer
    }

    /// Adds what has become of the booking. Returns an exit code, unless it stands with the units of its certificate.
    async fn ask_network(&mut self, connection: &Connection, ledger: Option<&str>) -> Result<Option<u8>> {
        let outcome = self.booking.as_ref().context("--current takes the outcome of a booking that was committed")?;
        let (Some(key), Some(partition), Some(Certificate { author: Author::Account(account), .. })) =
            (&outcome.key, &outcome.partition, &outcome.certificate)
        else {
            bail!("the outcome is no account's");
        };
        let ledger = ledger.map(|name| connection.ledger(name)).transpose()?.map(|(_, name)| name);
        if ledger.is_none() {
            // Keys are unique only within an account, so another's gateway would speak of another booking.
            let first = outcome.holds[0].ledger.clone();
            let read = ReadAccount { partition: partition.clone(), ledger: first, account: None };
            // The name needs no quorum, which a dark partner would withhold.
            let (consistency, assurance) = (Some(Consistency::Local), Some(Assurance::Overlap));
            let read = Request { consistency, assurance, ..Operation::ReadAccount(read).into() };
            let answer = connection.client.send(read).await;
            if is_out_of_reach(&answer) {
                return Ok(self.add_unknown("the network can't be read now", json!({}), EXIT_PENDING));
            }
            let own = succeeded(answer?)?.account;
            let advice = "the booking is another account's; an operator gives --ledger";
            ensure!(own.is_some_and(|own| own.name == *account), advice);
        }
        let promised = outcome.holds.iter().filter(|hold| ledger.as_ref().is_none_or(|own| *own == hold.ledger));
        let account = ledger.as_ref().map(|_| account.clone());
        let read = ReadBooking { partition: partition.clone(), booking: key.clone(), ledger: ledger.clone(), account };
        let client = ledger.as_ref().map_or(&connection.client, |ledger| connection.operator(ledger));
        let answer = client.send(Operation::ReadBooking(read)).await;
        if is_out_of_reach(&answer) {
            return Ok(self.add_unknown("not all of its ledgers answer now", json!({}), EXIT_PENDING));
        }
        let now = succeeded(answer?)?;
        let Booking { state, holds, .. } = now.booking.context("the answer shows no booking")?;
        if let Some(pruned_ms) = now.pruned_ms.filter(|&until_ms| outcome.time_ms <= Some(until_ms)) {
            return Ok(self.add_unknown(&pruned(pruned_ms), json!({ "state": state, "pruned_ms": pruned_ms }), 1));
        }
        let is_live = matches!(state, BookingState::Booked | BookingState::Held);
        let (news, code) = match state {
            BookingState::Pending => ("Whether it stands awaits a verdict.".into(), Some(EXIT_PENDING)),
            _ if !is_live => (format!("It no longer stands: it is {}.", words(state)), Some(EXIT_REFUSED)),
            _ if !promised.eq(&holds) => {
                ("It no longer stands whole: legs were cancelled, revoked or moved.".into(), Some(EXIT_REFUSED))
            }
            _ => (format!("It still stands, and is {}.", words(state)), None),
        };
        self.text = format!("{}\n{news}", self.text);
        let stands = (state != BookingState::Pending).then_some(code.is_none());
        self.json["current"] = json!({ "stands": stands, "state": state, "holds": holds });
        Ok(code)
    }

    /// Adds that the network doesn't say whether the booking stands. The certificate is as valid as before.
    fn add_unknown(&mut self, why: &str, facts: Value, code: u8) -> Option<u8> {
        self.text = format!("{}\nWhether it stands is unknown: {why}.", self.text);
        self.json["current"] = facts;
        self.json["current"]["stands"] = Value::Null;
        Some(code)
    }
}

/// It passes a certificate of a dropped block only if the caller `may_ask` the network.
fn check(file: &Path, expected: Expected, verifier: &Verifier, may_ask: bool) -> Result<Verified> {
    let text = files::read_text(file)?;
    let fields: Map<String, Value> = files::parse_json(&text, file)?;
    if fields.contains_key("offender") {
        ensure!(
            expected.op.is_none() && expected.account.is_none(),
            "the file is evidence, which answers no operation"
        );
        let text = check_evidence(&files::parse_json(&text, file)?, verifier)?;
        return Ok(Verified { text, json: json!({ "valid": true }), booking: None, is_dropped: false });
    }
    let outcome = Outcome::parse_exact(&text).with_context(|| format!("cannot understand {}", file.display()))?;
    check_outcome(&outcome, expected, verifier, may_ask)
}

/// Whether the outcome would verify if the sets that have signed it had never handed over.
fn was_certified(outcome: &Outcome, expected: Expected, verifier: &Verifier) -> Option<()> {
    let draft = &outcome.certificate.as_ref()?.proof.as_ref()?.header.draft;
    let known = verifier.sets(draft.partition);
    let signers = known.ledgers().iter().map(|&ledger| known.get(draft.link(ledger)?.set)).collect::<Option<_>>()?;
    chimera_ops::verify(outcome, expected, &Sets::starting(known.network().clone(), draft.partition, signers)).ok()
}

fn check_outcome(outcome: &Outcome, expected: Expected, verifier: &Verifier, may_ask: bool) -> Result<Verified> {
    let network = verifier.network();
    let name = outcome.partition.as_deref().context("the outcome names no partition")?;
    network.combination_named(name).with_context(|| {
        format!("this network has no partition {name:?}; install its charters, or give --sets or --fetch")
    })?;
    let is_dropped = match verifier.check(outcome, expected) {
        Err(error @ VerifyError::Proof(ProofError::UnknownSet(_) | ProofError::ForgottenSet(_))) => {
            bail!("{error}; give --sets or --fetch")
        }
        Err(VerifyError::Proof(_)) if may_ask && was_certified(outcome, expected, verifier).is_some() => true,
        verdict => verdict.map(|()| false)?,
    };
    let certificate = outcome.certificate.as_ref().context("it has no certificate")?;
    let time_ms =
        outcome.time_ms.unwrap_or(certificate.proof.as_ref().context("it has no proof")?.header.draft.time_ms);
    let (role, author) = match &certificate.author {
        Author::Account(account) => ("account", account),
        Author::Operator(ledger) => ("operator", &network.ledger(*ledger).name),
    };
    let op = expected.op.map(serde_json::to_value).transpose()?;
    let signed = serde_json::to_value(certificate.op)?;
    let kind =
        signed.as_str().or(op.as_ref().and_then(|op| op["op"].as_str())).or(evident_kind(outcome, &certificate.author));
    let assurance = outcome.assurance.unwrap_or_default();

    let what = kind.map_or("an operation (--op would tell which)".into(), |kind| format!("a `{kind}`"));
    let time = time(time_ms);
    let mut lines = vec![
        format!("Verified, with {} assurance.", words(assurance)),
        format!("It answers {what} of the {role} {}, in a block of {time}.", printable(author)),
        describe(outcome),
    ];
    lines.extend(is_dropped.then(|| "A recovery has dropped that block, and has restored the booking.".into()));
    let mut retired = Vec::new();
    for set in outcome.parts().flat_map(|part| &part.certificate).flat_map(|own| verifier.retired(own)) {
        let (ledger, epoch) = (&network.ledger(set.ledger).name, set.epoch);
        retired.push(json!({ "ledger": ledger, "epoch": epoch }));
        lines.push(format!(
            "It is signed by validator set {epoch} of {ledger}, which has retired. Keys of that set that were kept can \
             sign a false past, so trust it only if you got it before then. Sending the operation again gives a current one."
        ));
    }
    let json = json!({
        "valid": true, "author": { role: author }, "op": kind, "time_ms": time_ms, "assurance": assurance, "retired": retired,
    });
    let booking = (role == "account" && !outcome.holds.is_empty() && !matches!(kind, Some("attest" | "finish")))
        .then(|| outcome.clone());
    Ok(Verified { text: lines.join("\n"), json, booking, is_dropped })
}

/// A certificate of format 1 has only its operation's digest, but most outcomes can come from just one kind.
fn evident_kind(outcome: &Outcome, author: &Author) -> Option<&'static str> {
    match (author, outcome.effect) {
        (Author::Operator(_), _) if outcome.epoch.is_some() => Some("set_validators"),
        (Author::Operator(_), _) => outcome.pages.map(|_| "move"),
        (_, Some(Effect::Confirmed | Effect::AlreadyConfirmed)) => Some("confirm"),
        (_, Some(_)) => Some("cancel"),
        (_, None) => (!outcome.holds.is_empty() || outcome.leg.is_some()).then_some("book"),
    }
}

fn check_evidence(evidence: &Evidence, verifier: &Verifier) -> Result<String> {
    let network = verifier.network();
    let partition = evidence.partition;
    ensure!(network.knows(partition), "this network has no such partition");
    ensure!(evidence.verify(network), "these are not two conflicting votes by that key in this network");
    let sets = verifier.sets(partition);
    let statement = &evidence.votes[0].statement;
    let voters: Vec<_> = statement.ballot.sets.iter().filter_map(|&id| sets.get(id)).collect();
    let members = voters.iter().flat_map(|set| &set.validators);
    let card = members.map(|validator| &validator.card).find(|card| card.vote_key == evidence.offender);
    let name = printable(&card.context("the key is no known validator's in that ballot; --sets may name it")?.name);
    let (partition, height) = (network.partition_name(partition), statement.height);
    Ok(format!("Verified: {name} voted for two blocks at height {height} of {partition}, in one ballot."))
}
