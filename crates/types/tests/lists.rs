//! Quorums with parts, with real signatures, and each forgery that `models/convoy_signatures.py` prints.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use blst::min_sig as bls;
use chimera_types::testing::{listed_by, part_of, place_among, take_simulated_work};
use chimera_types::*;
use serde_json::json;

/// Each ledger's validators. The first two share three, and the last has more than one byte of signers.
const LEDGERS: [Range<usize>; 3] = [0..4, 1..5, 5..15];
const AB: PartitionId = PartitionId::listed(3);
const AC: PartitionId = PartitionId::listed(4);
const SALT: VoteSalt = VoteSalt([9; _]);

static KEYS: LazyLock<Vec<Secret>> = LazyLock::new(|| (0..16).map(|seed| Secret::from_seed([seed; 32])).collect());

fn set(ledger: LedgerId, epoch: Epoch, members: Range<usize>) -> Arc<ValidatorSet> {
    let card = |at: usize| Card::new(format!("v{at}"), "here".into(), "localhost:1".into(), &KEYS[at]);
    let validators = members.map(|at| Validator { card: card(at), weight: 1 }).collect();
    Arc::new(ValidatorSet { id: SetId { ledger, epoch }, validators, min_margin: 1, require_overlap: false })
}

fn network(scheme: Scheme) -> Arc<Network> {
    let ledger = |(members, id): (Range<usize>, LedgerId)| Ledger {
        name: format!("l{id}"),
        operator: KEYS[15].identity(),
        accounts: [].into(),
        set: set(id, 0, members),
    };
    let ledgers = LEDGERS.into_iter().zip(0..).map(ledger).collect();
    let partitions = vec![vec![0], vec![1], vec![2], vec![0, 1], vec![0, 2]];
    let genesis = Genesis { format: GENESIS_FORMAT, name: "n".into(), ledgers, partitions, round_trips_ms: [].into() };
    Network::with_scheme(genesis, scheme).unwrap()
}

fn sets(partition: PartitionId) -> Sets {
    static NETWORK: LazyLock<Arc<Network>> = LazyLock::new(|| network(Scheme::Bls));
    Sets::new(NETWORK.clone(), partition)
}

fn two_a(sets: &Sets, block: u8) -> Statement {
    let ballot = Ballot { term: 1, round: 0, sets: sets.latest_ids() };
    Statement { kind: Kind::TwoA, ballot, height: 7, block: Hash([block; 32]) }
}

fn leaf(sets: &Sets, statement: &Statement) -> Hash {
    statement.leaf(sets.network().id(), sets.partition(), SALT)
}

#[test]
fn every_leaf_of_a_list_leads_to_one_digest_and_a_list_of_one_signs_the_statement() {
    let sets = sets(AB);
    let (domain, statement) = (sets.network().id(), |at: usize| Statement { height: at as u64, ..two_a(&sets, 1) });
    for count in (1..20).chain([LIST_LEAVES_MAX - 1, LIST_LEAVES_MAX]) {
        let list = List::new((0..count).map(|at| leaf(&sets, &statement(at))).collect()).unwrap();
        let due = match count {
            1 => statement(0).digest(sets.network(), AB),
            _ => Hash::of("chimera/6/votes", &(Kind::TwoA, list.root())),
        };
        for at in (0..count).rev().take(20) {
            let place = list.place(at, SALT);
            assert!(place.is_well_formed() && place.digest(&statement(at), domain, AB) == due);
        }
    }
    assert_eq!([0, LIST_LEAVES_MAX + 1].map(|count| List::new(vec![Hash::ZERO; count])), [None, None]);
}

#[test]
fn a_part_counts_only_for_its_own_ledger() {
    let sets = sets(AB);
    let both = listed_by(&sets, two_a(&sets, 1), 5, &KEYS[1..4]);
    assert_eq!(sets.verify(&both), Ok(vec![0, 1]));
    // These signers are a quorum of either ledger.
    for (part, ledger) in both.parts.iter().zip([0, 1]) {
        assert_eq!(sets.verify(&Quorum::of_parts(two_a(&sets, 1), vec![part.clone()])), Ok(vec![ledger]));
    }
    // Nor do two parts' signers add up: those of both are a quorum of either ledger, and those of each aren't.
    let half = |ledger, keys| part_of(&sets, sets.latest(ledger), &both.statement, Place::ALONE, keys).unwrap();
    let halves = Quorum::of_parts(two_a(&sets, 1), vec![half(0, &KEYS[1..3]), half(1, &KEYS[3..5])]);
    assert_eq!(sets.verify(&halves), Err(ProofError::NoQuorum));
    let voters = sets.signatories(&halves).unwrap();
    assert_eq!((voters.vouched_in(&halves), voters.signers_of(&halves).count()), (vec![0, 1], 4));
}

#[test]
fn a_signature_on_a_list_counts_for_nothing_but_its_leaves_and_its_kind() {
    let (sets, other) = (sets(AB), sets(PartitionId::listed(0)));
    let real = listed_by(&sets, two_a(&sets, 1), 8, &KEYS[..5]);
    let forgeries: [fn(&mut Quorum); 13] = [
        |it| it.statement.kind = Kind::OneB,
        |it| it.statement.ballot.term += 1,
        |it| it.statement.height += 1,
        |it| it.statement.block.0[0] ^= 1,
        |it| it.parts[1].place.salt.0[15] ^= 1,
        |it| it.parts[1].place.path[2].0[0] ^= 1,
        |it| it.parts[1].place.path.swap(0, 1),
        |it| _ = it.parts[1].place.path.pop(),
        |it| it.parts[1].place = Place::ALONE,
        |it| it.parts[1].place = it.parts[0].place.clone(),
        |it| it.parts[1].signature = it.parts[0].signature,
        |it| it.parts[1].signers.0[0] ^= 1,
        // A part that weighs nothing must be true too, or its names would pass for signers.
        |it| it.parts[1].signers.0[0] = 1,
    ];
    for (number, forge) in forgeries.iter().enumerate() {
        let mut forged = real.clone();
        forge(&mut forged);
        assert_eq!(sets.verify(&forged), Err(ProofError::BadSignature), "forgery {number}");
    }
    // A path into one partition's leaf is none into another's, even of the same ballot and block.
    let solo = Statement { ballot: Ballot { term: 0, round: 0, sets: other.latest_ids() }, ..two_a(&sets, 1) };
    let part = part_of(&sets, sets.latest(0), &solo, place_among(&sets, &solo, 4, 0), &KEYS[..4]).unwrap();
    assert_eq!(other.verify(&Quorum::of_parts(solo, vec![part])), Err(ProofError::BadSignature));
}

#[test]
fn malformed_parts_are_refused_before_any_pairing() {
    let sets = Sets::new(network(Scheme::Simulated), AB);
    let real = listed_by(&sets, two_a(&sets, 1), 8, &KEYS[..5]);
    let refusal = |change: fn(&mut Quorum)| {
        let mut quorum = real.clone();
        change(&mut quorum);
        take_simulated_work();
        let refusal = sets.verify(&quorum).unwrap_err();
        assert_eq!(take_simulated_work().pairings, 0);
        refusal
    };
    let misshapen: [fn(&mut Quorum); 7] = [
        |it| it.parts.reverse(),
        |it| it.parts[1] = it.parts[0].clone(),
        |it| it.parts[1].ledger = 2,
        |it| it.parts[1].place.path = vec![Hash::ZERO; PATH_HASHES_MAX + 1],
        |it| it.parts[1].place.path.clear(),
        |it| it.signers = Signers(vec![0x1f]),
        |it| it.signature = it.parts[0].signature,
    ];
    assert!(misshapen.into_iter().all(|change| refusal(change) == ProofError::BadParts));
    let strangers: [fn(&mut Quorum); 3] =
        [|it| it.parts[1].signers.0[0] |= 0x10, |it| it.parts[1].signers.0.push(0), |it| it.parts[1].signers.0.clear()];
    assert!(strangers.into_iter().all(|change| refusal(change) == ProofError::BadSignature));
}

#[test]
fn false_parts_that_cancel_in_a_plain_sum_are_refused() {
    let sets = sets(AC);
    let mut quorum = listed_by(&sets, two_a(&sets, 2), 3, &KEYS[..15]);
    let error = KEYS[0].prove_possession();
    let negated = Aggregate(std::array::from_fn(|at| error.0[at] ^ if at == 0 { 0x20 } else { 0 }));
    let add = |terms: [Aggregate; 2]| {
        let [one, other] = terms.map(|term| bls::Signature::uncompress(&term.0).unwrap());
        Aggregate(bls::AggregateSignature::aggregate(&[&one, &other], true).unwrap().to_signature().compress())
    };
    let total = |quorum: &Quorum| add([quorum.parts[0].signature, quorum.parts[1].signature]);
    let real = quorum.clone();
    quorum
        .parts
        .iter_mut()
        .zip([error, negated])
        .for_each(|(part, error)| part.signature = add([part.signature, error]));
    assert_eq!(total(&quorum), total(&real));
    assert_eq!(sets.verify(&quorum), Err(ProofError::BadSignature));
    let apart = [0, 1].map(|at| Quorum::of_parts(quorum.statement.clone(), vec![quorum.parts[at].clone()]));
    assert!(verify_together(apart.iter().map(|quorum| (&sets, quorum))).iter().all(Result::is_err));
    assert_eq!(sets.verify(&real), Ok(vec![0, 2]));
}

/// The quorums of `count` blocks in each of two partitions, from one list for each ledger.
fn convoy(network: &Arc<Network>, count: u8) -> Vec<(Sets, Quorum)> {
    let blocks = (0..count).flat_map(|block| [AB, AC].map(|partition| (Sets::new(network.clone(), partition), block)));
    let mut all =
        Vec::from_iter(blocks.map(|(sets, block)| (sets.clone(), Quorum::of_parts(two_a(&sets, block), vec![]))));
    for ledger in 0..3 {
        let own = Vec::from_iter(all.iter_mut().filter(|(sets, _)| sets.ledgers().contains(&ledger)));
        let list = List::new(own.iter().map(|(sets, quorum)| leaf(sets, &quorum.statement)).collect()).unwrap();
        let (sets, first) = &*own[0];
        let signed = part_of(sets, sets.latest(ledger), &first.statement, list.place(0, SALT), &*KEYS).unwrap();
        for (at, (_, quorum)) in own.into_iter().enumerate() {
            quorum.parts.push(Part { place: list.place(at, SALT), ..signed.clone() });
        }
    }
    all
}

#[test]
fn a_convoy_costs_one_check_for_each_list() {
    let all = convoy(&network(Scheme::Simulated), 20);
    take_simulated_work();
    let verdicts = verify_together(all.iter().map(|(sets, quorum)| (sets, quorum)));
    assert!(verdicts.iter().zip(&all).all(|(verdict, (sets, _))| verdict.as_deref() == Ok(sets.ledgers())));
    assert_eq!((verdicts.len(), take_simulated_work().pairings), (40, 3));
}

#[test]
fn a_forgery_among_many_quorums_fails_alone() {
    let mut all = convoy(sets(AB).network(), 4);
    all[1].1.parts[0].place.salt.0[0] ^= 1;
    // The same root and signature as the others', under other names.
    all[2].1.parts[1].signers.0[0] ^= 1;
    all[3].1.statement.ballot.sets[0].epoch = 1;
    all[4].1.parts.reverse();
    let verdicts = verify_together(all.iter().map(|(sets, quorum)| (sets, quorum)));
    assert_eq!(
        Vec::from_iter(verdicts.iter().map(Result::is_ok)),
        [true, false, false, false, false, true, true, true]
    );
    assert_eq!(verdicts, Vec::from_iter(all.iter().map(|(sets, quorum)| sets.verify(quorum))));
}

fn header(sets: &Sets, handovers: Vec<Hash>) -> Header {
    let links = sets.latest_ids().into_iter().map(|set| Link { set, parent: Hash::ZERO }).collect();
    Header {
        draft: Draft { partition: sets.partition(), height: 7, links, time_ms: 0, settled: 0, body: Hash::ZERO },
        results: Results { outcomes: Hash::ZERO, outcome_count: 0, channels: Hash::ZERO, handovers },
    }
}

#[test]
fn overlap_assurance_needs_a_polka_with_every_ledgers_part() {
    let sets = sets(AB);
    let header = header(&sets, Vec::new());
    let quorum = |kind, parts| {
        let mut quorum = listed_by(&sets, Statement { kind, block: header.hash(), ..two_a(&sets, 0) }, 6, &KEYS[..5]);
        quorum.parts.truncate(parts);
        quorum
    };
    let proven = |quorums| Proof { header: header.clone(), descendants: Vec::new(), quorums }.verify(&sets);
    assert!(proven(vec![quorum(Kind::TwoA, 2)]).unwrap().full);
    let overlap = Proven { decided_by: vec![0], full: false, overlap: true };
    assert_eq!(proven(vec![quorum(Kind::OneB, 2), quorum(Kind::TwoA, 1)]), Ok(overlap));
    assert_eq!(proven(vec![quorum(Kind::OneB, 1), quorum(Kind::TwoA, 1)]), Err(ProofError::Malformed));
}

#[test]
fn a_handover_needs_the_part_of_its_own_ledger() {
    let (mut sets, next) = (sets(AB), set(1, 1, 2..6));
    let header = header(&sets, vec![next.hash()]);
    let decision = listed_by(&sets, Statement { block: header.hash(), ..two_a(&sets, 0) }, 6, &KEYS[1..4]);
    let mut adopt = |part: usize| {
        let decision = Quorum { parts: vec![decision.parts[part].clone()], ..decision.clone() };
        sets.adopt(&Arc::new(Handover { set: next.clone(), header: header.clone(), decision }))
    };
    assert_eq!([adopt(0), adopt(1)], [Err(ProofError::BadHandover), Ok(true)]);
}

#[test]
fn the_part_of_a_rival_set_is_read_with_its_enclosed_keys_and_weighs_nothing() {
    let (sets, rival) = (sets(AB), set(1, 0, 10..14));
    let mut quorum = listed_by(&sets, two_a(&sets, 3), 4, &KEYS[..4]);
    quorum.parts[1] = part_of(&sets, &rival, &quorum.statement, quorum.parts[1].place.clone(), &*KEYS).unwrap();
    assert_eq!(sets.verify(&quorum), Err(ProofError::BadSignature));
    quorum.enclosed.push(rival);
    assert_eq!(sets.verify(&quorum), Ok(vec![0]));
}

#[test]
fn listed_votes_are_evidence_only_for_leaves_that_were_signed() {
    let sets = sets(AB);
    let vote = |block, count| {
        let statement = Statement { kind: Kind::OneB, ..two_a(&sets, block) };
        let place = place_among(&sets, &statement, count, 1);
        let share = KEYS[0].share(Scheme::Bls, &place.digest(&statement, sets.network().id(), AB));
        Vote::listed(statement, share, place)
    };
    let convicts = |votes| Evidence { partition: AB, offender: KEYS[0].vote_key(), votes }.verify(sets.network());
    assert!(convicts([vote(1, 5), vote(2, 9)]) && convicts([vote(1, 5), vote(2, 1)]));
    assert!(!convicts([vote(1, 5), vote(1, 9)]), "one vote may be listed again");
    assert!(!convicts([vote(1, 5), Vote { statement: vote(2, 5).statement, ..vote(1, 5) }]));
    assert!(!convicts([vote(1, 5), Vote { place: None, ..vote(2, 5) }]));
}

#[test]
fn a_list_adds_no_byte_to_votes_and_quorums_without_one() {
    let sets = sets(AB);
    let (statement, share, signature) = (two_a(&sets, 1), Share([4; _]), Aggregate([5; _]));
    for signers in [Signers::default(), Signers(vec![3])] {
        let plain = Quorum { enclosed: vec![set(1, 0, 0..1)], ..Quorum::new(statement.clone(), signers, signature) };
        assert_eq!(encode(&plain), encode(&(&statement, &plain.signers, signature, &plain.enclosed)));
        assert_eq!(borsh::from_slice::<Quorum>(&encode(&plain)).unwrap(), plain);
    }
    let alone = Vote::listed(statement.clone(), share, Place::ALONE);
    assert_eq!(encode(&alone), encode(&(&statement, share)));
    assert_eq!(json!(alone), json!({ "statement": statement, "share": share }));

    let quorum = listed_by(&sets, statement.clone(), 5, &KEYS[..5]);
    let vote = Vote::listed(statement, share, quorum.parts[0].place.clone());
    let all = (quorum, vote, alone);
    assert_eq!(borsh::from_slice::<(Quorum, Vote, Vote)>(&encode(&all)).unwrap(), all);
    assert_eq!(serde_json::from_value::<(Quorum, Vote, Vote)>(json!(all)).unwrap(), all);
}

#[test]
fn no_encoding_has_too_many_parts_or_none_or_both_forms() {
    let sets = sets(AB);
    let quorum = listed_by(&sets, two_a(&sets, 1), 5, &KEYS[..5]);
    let part = &quorum.parts[0];
    let far = Part { place: Place { salt: SALT, path: vec![Hash::ZERO; PATH_HASHES_MAX + 1] }, ..part.clone() };
    let decodes =
        |parts: &[&Part]| borsh::from_slice::<Quorum>(&encode(&(128u8, &quorum.statement, parts, 0u32))).is_ok();
    assert_eq!([&[part; 8][..], &[part; 9], &[], &[&far]].map(decodes), [true, false, false, false]);

    let refusal = |field: &str, value| {
        let mut json = json!(quorum);
        json[field] = value;
        serde_json::from_value::<Quorum>(json).unwrap_err().to_string()
    };
    assert_eq!(refusal("parts", json!([])), "a quorum has 1 to 8 parts");
    assert_eq!(refusal("parts", json!(vec![part; 9])), "a quorum has 1 to 8 parts");
    assert_eq!(refusal("signers", json!("")), "a quorum with parts has no signers or signature of its own");
    assert!(refusal("root", json!("")).starts_with("unknown field `root`"));
}
