//! Retries, tokens and validator changes. Single operations and streams must behave alike, so each test runs both.

use std::sync::LazyLock;
use std::time::Duration;

use chimera_client::{Client, Config, Error, Stream, Verifier};
use chimera_ops::*;
use chimera_types::{
    Approver, Checkpoint, Handover, Hash, Horizon, Ledger, ProofError, SetId, Sets, Step, ValidatorSet,
};

use crate::forge::*;
use crate::gateway::{Gateway, TOKEN, error};

pub static FORGE: LazyLock<Forge> = LazyLock::new(|| Forge::new("behaviour"));
pub const BOTH_WAYS: [bool; 2] = [false, true];

pub fn config(urls: &[&str]) -> Config {
    Config::new(FORGE.network.clone(), urls.iter().map(|url| url.to_string()).collect(), TOKEN.into())
}

pub fn once(url: &str) -> Config {
    Config { patience: Duration::ZERO, ..config(&[url]) }
}

pub fn booking() -> Request {
    Record::bundle("order-81").op.into()
}

pub fn honest(request: &Request) -> Option<Outcome> {
    Some(match request.op.key() {
        Some(key) => FORGE.certify(&Record::bundle(key)),
        None => Outcome { status: Status::Ok, ..Outcome::default() },
    })
}

/// Sends one operation after another, singly or on one stream.
pub struct Sender(Client, Option<Stream<()>>);

impl Sender {
    pub fn new(config: &Config, streamed: bool) -> Result<Sender, Error> {
        let client = Client::new(config.clone())?;
        Ok(Sender(client.clone(), streamed.then(|| client.stream())))
    }

    pub async fn send(&mut self, request: Request) -> Result<Outcome, Error> {
        let Some(stream) = &mut self.1 else { return self.0.send(request).await };
        stream.submit(request, ()).unwrap();
        loop {
            let attempt = stream.next().await.unwrap();
            if attempt.last {
                return attempt.conclusion();
            }
        }
    }
}

pub async fn send(config: &Config, streamed: bool, request: Request) -> Result<Outcome, Error> {
    Sender::new(config, streamed)?.send(request).await
}

#[tokio::test]
async fn the_same_request_goes_to_each_gateway_until_one_proves_its_answer() {
    for streamed in BOTH_WAYS {
        let forged = |request: &Request| honest(request).map(|outcome| Outcome { holds: Vec::new(), ..outcome });
        let gateways = [
            Gateway::start(|_| Some(error(ErrorCode::Overloaded))).await,
            Gateway::start(|_| Some(Outcome::pending("order-81", "hotel+rail"))).await,
            Gateway::start(|_| None).await,
            Gateway::start(forged).await,
            Gateway::start(honest).await,
        ];
        let broken = Gateway::broken().await;
        let urls: Vec<&str> =
            [&broken].into_iter().chain(gateways.iter().map(|gateway| &gateway.url)).map(|url| &**url).collect();
        let request = Request { wait_ms: Some(500), ..booking() };
        assert_eq!(send(&config(&urls), streamed, request.clone()).await.ok(), honest(&request));
        gateways.iter().for_each(|gateway| assert_eq!(gateway.received(), std::slice::from_ref(&request)));
    }
}

#[tokio::test]
async fn an_error_that_names_another_key_is_not_believed() {
    let stray = Gateway::start(|_| Some(Outcome { key: Some("order-80".into()), ..error(ErrorCode::KeyReused) })).await;
    for streamed in BOTH_WAYS {
        assert_eq!(send(&once(&stray.url), streamed, booking()).await, Err(VerifyError::Operation.into()));
    }
}

#[tokio::test]
async fn after_a_call_without_a_final_answer_the_next_starts_at_another_gateway() {
    let (cut_off, healthy) = (Gateway::start(|_| Some(Outcome::default())).await, Gateway::start(honest).await);
    let urls = [&Gateway::broken().await, &cut_off.url, &healthy.url].map(String::clone).into();
    let config = Config { gateways: urls, ..once("") };
    for streamed in BOTH_WAYS {
        let (mut client, mut statuses) = (Sender::new(&config, streamed).unwrap(), Vec::new());
        for _ in 0..4 {
            statuses.push(client.send(booking()).await.ok().map(|outcome| outcome.status));
        }
        assert_eq!(statuses, [None, Some(Status::Pending), Some(Status::Committed), Some(Status::Committed)]);
    }
}

#[tokio::test]
async fn a_call_that_no_gateway_can_serve_draws_no_other_to_a_hung_one() {
    let hung = Gateway::start(|_| None).await;
    let healthy = Gateway::start(|request| match request.op.key() {
        Some("barred") => Some(error(ErrorCode::Unauthorized)),
        _ => honest(request),
    })
    .await;
    let client = Client::new(config(&[&hung.url, &healthy.url])).unwrap();
    let brief = |key| Request { wait_ms: Some(0), ..Record::bundle(key).op.into() };
    assert!(client.send(brief("barred")).await.is_err());
    assert_eq!(client.send(brief("order-81")).await.unwrap().status, Status::Committed);
    assert_eq!(hung.received(), [brief("barred")]);
}

#[tokio::test]
async fn a_read_at_a_validator_draws_no_write_there() {
    let serving = |reads: bool, otherwise| {
        Gateway::start(
            move |request| if request.op.is_read() == reads { honest(request) } else { Some(error(otherwise)) },
        )
    };
    let (gateway, validator) = (serving(false, ErrorCode::Behind).await, serving(true, ErrorCode::Unauthorized).await);
    let client = Client::new(config(&[&gateway.url, &validator.url])).unwrap();
    assert_eq!(client.send(local_read()).await.unwrap().status, Status::Ok);
    assert_eq!(client.send(booking()).await.unwrap().status, Status::Committed);
}

#[tokio::test]
async fn a_lasting_error_is_not_retried() {
    for streamed in BOTH_WAYS {
        let gateway = Gateway::start(|_| Some(error(ErrorCode::KeyReused))).await;
        let config = config(&[&gateway.url]);
        assert_eq!(send(&config, streamed, booking()).await, Ok(error(ErrorCode::KeyReused)));
        let guesser = Config { token: "guess".into(), ..config };
        assert_eq!(send(&guesser, streamed, booking()).await, Ok(error(ErrorCode::Unauthorized)));
        assert_eq!(gateway.received().len(), 1);
    }
}

#[tokio::test]
async fn an_error_after_a_pending_attempt_is_reported_as_pending() {
    for streamed in BOTH_WAYS {
        let first = std::sync::Mutex::new(Some(Outcome::default()));
        let gateway =
            Gateway::start(move |_| first.lock().unwrap().take().or(Some(error(ErrorCode::Overloaded)))).await;
        let config = Config { patience: Duration::from_secs(1), ..config(&[&gateway.url]) };
        assert_eq!(send(&config, streamed, booking()).await.unwrap().status, Status::Pending);
        assert_eq!(send(&config, streamed, booking()).await, Ok(error(ErrorCode::Overloaded)));
    }
}

#[tokio::test]
async fn a_lasting_error_after_a_pending_attempt_does_not_claim_that_nothing_changed() {
    for code in [ErrorCode::Unauthorized, ErrorCode::Invalid, ErrorCode::TooLarge] {
        for streamed in BOTH_WAYS {
            let first = Gateway::start(|_| Some(Outcome::default())).await;
            let second = Gateway::start(move |_| Some(error(code))).await;
            let result = send(&config(&[&first.url, &second.url]), streamed, booking()).await;
            assert!(
                matches!(result, Err(Error::Rejected { status, .. }) if status == code.http_status()),
                "{result:?}"
            );
        }
    }
}

#[tokio::test]
async fn an_answer_without_a_certificate_passes_on_nothing_that_looks_like_a_result() {
    let gateway = Gateway::start(|request| Some(Outcome { status: Status::Pending, ..honest(request)? })).await;
    for streamed in BOTH_WAYS {
        assert_eq!(
            send(&once(&gateway.url), streamed, booking()).await,
            Ok(Outcome::pending("order-81", "hotel+rail"))
        );
    }
}

pub fn local_read() -> Request {
    let read = Operation::ReadBooking(ReadBooking {
        partition: "hotel+rail".into(),
        booking: "k".into(),
        ..ReadBooking::default()
    });
    Request { consistency: Some(Consistency::Local), ..read.into() }
}

pub fn token_at(height: u64) -> Token {
    Token::new(&FORGE.network, [Place::new(HOTEL_RAIL, None, height)])
}

/// Has reached `height`, and answers each read with a token of `claim`.
pub async fn replica(height: u64, claim: u64) -> Gateway {
    Gateway::start(move |request| {
        if request.places(&FORGE.network).unwrap().iter().any(|place| place.height > height) {
            return Some(error(ErrorCode::Behind));
        }
        let answer = honest(request)?;
        Some(Outcome { token: answer.token.clone().or(Some(token_at(claim))), ..answer })
    })
    .await
}

#[tokio::test]
async fn a_claimed_place_that_no_gateway_reaches_is_dropped_within_the_call() {
    for streamed in BOTH_WAYS {
        let (liar, honest) = (replica(50, 999_999).await, replica(50, 50).await);
        let config = config(&[&liar.url, &honest.url]);
        send(&config, streamed, booking()).await.unwrap();
        send(&config, streamed, local_read()).await.unwrap();
        // Another process that is handed the claim must not be stopped by it either.
        let heir = self::config(&[&honest.url]);
        heir.read_tokens.note(&config.read_tokens.latest(HOTEL_RAIL).unwrap());

        for config in [heir, config] {
            assert_eq!(send(&config, streamed, local_read()).await.unwrap().status, Status::Ok);
        }
        let asked: Vec<_> = honest.received().into_iter().map(|request| request.after).collect();
        assert_eq!(asked, [999_999, 40, 999_999].map(|height| vec![After::Token(token_at(height))]));
        assert_eq!(liar.received().pop().unwrap().after, [After::Token(token_at(40))]);
    }
}

#[tokio::test]
async fn a_proven_place_is_never_dropped_nor_a_claim_that_some_gateway_reaches() {
    for streamed in BOTH_WAYS {
        let (lagging, current) = (replica(30, 30).await, replica(50, 50).await);
        let config = Config { patience: Duration::from_millis(300), ..config(&[&lagging.url]) };
        send(&config, streamed, booking()).await.unwrap();
        assert_eq!(send(&config, streamed, local_read()).await, Ok(error(ErrorCode::Behind)));

        let both = Config { gateways: vec![lagging.url, current.url.clone()], patience: Duration::MAX, ..config };
        for height in [40, 50] {
            assert_eq!(send(&both, streamed, local_read()).await.unwrap().status, Status::Ok);
            assert_eq!(current.received().pop().unwrap().after, [After::Token(token_at(height))]);
        }
    }
}

#[tokio::test]
async fn an_opened_partition_that_has_yet_to_follow_a_handover_is_asked_again() {
    let legs = ["air", "hotel", "rail"].map(|ledger| serde_json::json!({"ledger": ledger, "pools": ["p"], "count": 1}));
    let record = Record::of(serde_json::json!({"op": "book", "key": "k", "legs": legs}));
    let (set, mut header) =
        (FORGE.sets[&SetId { ledger: HOTEL, epoch: 1 }].clone(), FORGE.header(FORGE.network.base_chain(HOTEL), 9));
    header.results.handovers.push(set.hash());
    let handover =
        chimera_types::Handover { set, decision: FORGE.quorum(chimera_types::Kind::TwoA, &header, EVERYONE), header };
    let on_base_chain =
        SetHistory { partitions: [("hotel".into(), vec![handover.into()])].into(), ..SetHistory::default() };
    let by_successors = FORGE.outcome(&record, Assurance::Full, |mut header| {
        header.draft.links[1].set.epoch = 1;
        FORGE.decided(header, EVERYONE)
    });
    for streamed in BOTH_WAYS {
        let answers = [by_successors.clone(), FORGE.certify(&record), FORGE.certify(&record)];
        let answers = std::sync::Mutex::new(Vec::from(answers));
        let gateway = Gateway::start(move |_| answers.lock().unwrap().pop()).await;
        let hasty = once(&gateway.url);
        hasty.verifier.adopt(&on_base_chain).unwrap();
        let early = send(&hasty, streamed, record.op.clone().into()).await.unwrap();
        assert_eq!((early.status, early.certificate), (Status::Pending, None));
        let patient = Config { patience: Duration::from_secs(60), ..hasty };
        assert_eq!(send(&patient, streamed, record.op.clone().into()).await, Ok(by_successors.clone()));
    }
}

#[tokio::test]
async fn a_set_that_was_known_to_have_retired_answers_nothing_new() {
    for streamed in BOTH_WAYS {
        let gateway = Gateway::start(honest).await;
        let config = once(&gateway.url);
        let old = send(&config, streamed, booking()).await.unwrap();
        config.verifier.adopt(&history(FORGE.handovers())).unwrap();
        assert_eq!(send(&config, streamed, booking()).await, Err(VerifyError::Retired.into()));

        assert_eq!(config.verifier.check(&old, None), Ok(()));
        assert_eq!(config.verifier.retired(&old.certificate.unwrap()), [SetId { ledger: HOTEL, epoch: 0 }]);
    }
}

#[test]
fn a_remembered_proof_ends_with_a_handover_that_disproves_it() {
    let (verifier, late) = (config(&[]).verifier, Record::bundle("order-81").at(HANDOVER_HEIGHT + 5));
    let forged = FORGE.outcome(&late, Assurance::Full, |mut header| {
        header.draft.links[0].set.epoch = 0;
        FORGE.decided(header, EVERYONE)
    });
    assert_eq!(verifier.check(&forged, None), Ok(()));
    verifier.adopt(&history(FORGE.handovers())).unwrap();
    assert_eq!(verifier.check(&forged, None), Err(VerifyError::Assurance));
}

#[test]
fn a_checkpoint_holds_for_partitions_that_are_learned_of_later() {
    let ((forge, first, directory), late) = (Forge::grown("grown"), Record::bundle("late").at(HANDOVER_HEIGHT + 20));
    let saved = Verifier::new(forge.network.clone());
    saved.adopt(&history(forge.handovers())).unwrap();

    let restarted = Verifier::new(first);
    restarted.trust(&saved.checkpoint()).unwrap();
    let saved_again = restarted.checkpoint();
    restarted.extend(&directory).unwrap();
    let by_retired_keys = forge.outcome(&late, Assurance::Full, |mut header| {
        header.draft.links[0].set.epoch = 0;
        forge.decided(header, EVERYONE)
    });
    assert!(restarted.check(&by_retired_keys, None).is_err());
    assert_eq!(restarted.check(&forge.certify(&late), None), Ok(()));
    assert_eq!([saved_again, restarted.checkpoint()], [saved.checkpoint(), saved.checkpoint()]);
}

#[test]
fn a_checkpoint_keeps_retired_keys_from_approving_an_addition() {
    let (forge, first, directory) = Forge::grown("grown");
    let retire = |ledger: &Ledger| {
        let set = ValidatorSet { id: ledger.set.id.next(), ..(*ledger.set).clone() }.into();
        let header = forge.header(first.base_chain(ledger.set.id.ledger), HANDOVER_HEIGHT);
        let handover = Handover { set, header, ..(*forge.handovers()[0]).clone() }.into();
        (ledger.name.clone(), vec![Step { handover, before: Hash::ZERO, milestone: Hash::ZERO }])
    };
    let trusting = |additions: &[Hash], approved| {
        let approver = |ledger: &Ledger| {
            (ledger.name.clone(), Approver { epoch: 1, set: retire(ledger).1[0].handover.set.hash(), approved })
        };
        let directory = Horizon {
            additions: additions.into(),
            ledgers: first.ledgers().iter().map(approver).collect(),
            ..Horizon::default()
        };
        let (partitions, verifier) = (first.ledgers().iter().map(retire).collect(), Verifier::new(first.clone()));
        verifier.trust(&Checkpoint { network: first.id(), partitions, directory }).unwrap();
        verifier
    };
    let verifier = trusting(&[], None);
    assert_eq!(
        [0, 1].map(chimera_types::PartitionId::listed).map(|base| verifier.sets(base).latest_ids()[0].epoch),
        [1, 1]
    );
    assert!(verifier.extend(&directory).is_err(), "retired keys have added a partition");
    let restarted = Verifier::new(first.clone());
    restarted.trust(&verifier.checkpoint()).unwrap();
    assert!(restarted.extend(&directory).is_err());

    for (named, is_taken) in [(directory.additions[0].addition.hash(), true), (Hash::ZERO, false)] {
        assert_eq!(trusting(&[named], None).extend(&directory).is_ok(), is_taken, "installed");
        assert_eq!(trusting(&[], Some(named)).extend(&directory).is_ok(), is_taken, "approved");
    }
}

#[tokio::test]
async fn concurrent_calls_share_requests_and_only_the_unproven_are_repeated() {
    let spoil = |request: &Request| match request.op.key()? {
        "3" => Some(Outcome { holds: Vec::new(), ..honest(request)? }),
        "5" => Some(error(ErrorCode::Overloaded)),
        _ => honest(request),
    };
    let (first, second) = (Gateway::start(spoil).await, Gateway::start(honest).await);
    let client = Client::new(config(&[&first.url, &second.url])).unwrap();
    let requests: Vec<Request> = (0..20).map(|key| Record::bundle(&key.to_string()).op.into()).collect();
    let results = futures_util::future::join_all(requests.iter().map(|request| client.send(request.clone()))).await;
    requests.iter().zip(results).for_each(|(request, result)| assert_eq!(result.ok(), honest(request)));
    assert_eq!((first.received().len(), first.streams(), second.received().len()), (20, 1, 2));
}

#[tokio::test]
async fn an_answer_to_something_else_is_not_believed() {
    let bundle = Record::bundle("order-81");
    let lies = [
        FORGE.certify(&Record::bundle("order-80")),
        FORGE.certify(&Record { author: Author::Account("rival".into()), ..bundle.clone() }),
        FORGE.outcome(&bundle, Assurance::Overlap, |header| FORGE.overlapping(header)),
        Outcome { status: Status::Ok, ..Outcome::default() },
        Outcome { status: Status::Refused, reason: Some(Reason::SoldOut), ..Outcome::default() },
    ];
    for lie in lies {
        let gateway = Gateway::start(move |_| Some(lie.clone())).await;
        for streamed in BOTH_WAYS {
            let config = Config { account: Some("tours".into()), ..once(&gateway.url) };
            assert!(matches!(send(&config, streamed, booking()).await, Err(Error::Unverified(_))));
        }
    }
}

#[tokio::test]
async fn a_local_read_carries_the_highest_token_of_its_partition() {
    for streamed in BOTH_WAYS {
        let at = |key: &str| FORGE.certify(&Record::bundle(key).at(key.parse().unwrap()));
        let gateway = Gateway::start(move |request| request.op.key().map(at).or_else(|| honest(request))).await;
        let config = config(&[&gateway.url]);
        for key in ["50", "30"] {
            send(&config, streamed, Record::bundle(key).op.into()).await.unwrap();
        }
        for (partition, after) in [("hotel+rail", at("50").token), ("hotel", None)] {
            let read = Operation::ReadBooking(ReadBooking {
                partition: partition.into(),
                booking: "50".into(),
                ..ReadBooking::default()
            });
            send(&config, streamed, Request { consistency: Some(Consistency::Local), ..read.into() }).await.unwrap();
            assert_eq!(gateway.received().pop().unwrap().after, Vec::from_iter(after.map(After::Token)));
        }
    }
}

#[tokio::test]
async fn new_validators_are_believed_only_with_their_handovers() {
    for streamed in BOTH_WAYS {
        let gateway = Gateway::start(|_| Some(FORGE.certify(&Record::bundle("order-81").at(500)))).await;
        let config = once(&gateway.url);
        let withheld = send(&config, streamed, booking()).await;
        assert!(matches!(withheld, Err(Error::Unverified(VerifyError::Proof(ProofError::UnknownSet(_))))));

        let usurper = FORGE.handover(FORGE.handovers()[0].set.clone(), RAIL_ONLY);
        *gateway.sets.lock().unwrap() = history(vec![usurper]);
        assert_eq!(send(&config, streamed, booking()).await, Err(VerifyError::Proof(ProofError::BadHandover).into()));

        *gateway.sets.lock().unwrap() = history(FORGE.handovers());
        assert_eq!(send(&config, streamed, booking()).await.unwrap().status, Status::Committed);
    }
}

#[tokio::test]
async fn outcomes_that_shared_a_proof_across_a_handover_each_verify_offline() {
    let record = |nth: usize| Record::bundle(&(nth / 4).to_string()).at(95 + nth as u64 / 4);
    let outcomes: Vec<_> = (0..25).map(|block| FORGE.certify(&record(4 * block))).collect();
    let gateway = Gateway::start(move |request| outcomes.get(request.op.key()?.parse::<usize>().ok()?).cloned()).await;
    *gateway.sets.lock().unwrap() = history(FORGE.handovers());
    let mut sets = Sets::new(FORGE.network.clone(), HOTEL_RAIL);
    FORGE.handovers().iter().for_each(|handover| assert_eq!(sets.adopt(handover), Ok(true)));

    let mut ended = Vec::new();
    let client = Client::new(once(&gateway.url)).unwrap();
    client.send_all((0..100).map(|nth| record(nth).op), 64, |nth, result| ended.push((nth, result.unwrap()))).await;
    assert_eq!(ended.len(), 100);
    ended.iter().for_each(|(nth, outcome)| assert_eq!(verify(outcome, Some(&record(*nth).op), &sets), Ok(())));
}

#[tokio::test]
async fn an_overlap_proof_does_not_stand_in_for_a_full_one() {
    let (bundle, verifier) = (Record::bundle("order-81"), config(&[]).verifier);
    let weak = |assurance| FORGE.outcome(&bundle, assurance, |header| FORGE.overlapping(header));
    assert_eq!(verifier.verify(&mut weak(Assurance::Overlap), None), Ok(()));
    assert_eq!(verifier.verify(&mut weak(Assurance::Full), None), Err(VerifyError::Assurance));
    assert_eq!(verifier.verify(&mut FORGE.certify(&bundle), None), Ok(()));

    let mut upgraded = weak(Assurance::Full);
    assert_eq!(verifier.verify(&mut upgraded, None), Ok(()));
    assert_eq!(upgraded, FORGE.certify(&bundle));
}

#[tokio::test]
async fn giving_up_reports_every_operation_in_flight() {
    let gateway = Gateway::start(|_| None).await;
    let mut stream = Client::new(config(&[&gateway.url])).unwrap().stream();
    (0..3).for_each(|nth| stream.submit(booking(), nth).unwrap());
    stream.give_up();
    for nth in 0..3 {
        let attempt = stream.next().await.unwrap();
        assert!(attempt.call.context == nth && attempt.last && attempt.result.is_err());
    }
    assert!(stream.next().await.is_none());
}

#[tokio::test]
async fn https_needs_a_certificate_from_a_trusted_authority() {
    let ((gateway, own), (_, foreign)) = (Gateway::start_https(honest).await, Gateway::start_https(honest).await);
    for streamed in BOTH_WAYS {
        let trusting = |pem: &str| Config { ca_pem: Some(pem.into()), ..once(&gateway.url) };
        assert_eq!(send(&trusting(&own), streamed, booking()).await.unwrap().status, Status::Committed);
        assert!(matches!(send(&trusting(&foreign), streamed, booking()).await, Err(Error::Unreachable { .. })));
    }
    assert_eq!(gateway.received().len(), 2);
}

#[test]
fn a_bad_configuration_is_refused() {
    let injected = Config { token: "a\r\nHost: b".into(), ..once("http://127.0.0.1:1") };
    let no_authority = Config { ca_pem: Some(b"text".into()), ..once("https://127.0.0.1:1") };
    for config in [config(&[]), once("127.0.0.1:1"), once("ftp://127.0.0.1"), injected, no_authority] {
        assert!(matches!(Client::new(config), Err(Error::Config(_))));
    }
}
