//! The cases of `clients/vectors.json`, each with the answer that every verifier must give.

use std::sync::Arc;

use chimera_ops::*;
use chimera_types::*;
use serde_json::{Value, json};

use crate::forge::*;

pub struct Cases<'a> {
    pub forge: &'a Forge,
    list: Vec<Value>,
}

impl Cases<'_> {
    /// `sets` names the handovers that the verifier takes in first.
    fn add(&mut self, name: &str, expect: &str, sets: &str, op: &Operation, outcome: &Outcome) -> &mut Value {
        self.list.push(json!({"name": name, "expect": expect, "sets": sets, "op": op, "outcome": outcome}));
        self.list.last_mut().unwrap()
    }

    fn certified(&mut self, name: &str, record: &Record) -> &mut Value {
        self.add(name, "valid", "none", &record.op, &self.forge.certify(record))
    }

    pub fn proven(
        &mut self,
        name: &str,
        expect: &str,
        record: &Record,
        assurance: Assurance,
        prove: impl FnOnce(Header) -> Proof,
    ) -> &mut Value {
        let sets = if record.height > HANDOVER_HEIGHT { "true" } else { "none" };
        self.add(name, expect, sets, &record.op, &self.forge.outcome(record, assurance, prove));
        let case = self.list.last_mut().unwrap();
        if assurance == Assurance::Overlap {
            case["op"]["assurance"] = "overlap".into();
        }
        case
    }
}

pub fn cases(forge: &Forge) -> Vec<Value> {
    let mut cases = Cases { forge, list: Vec::new() };
    for add in
        [marketplace, operators, authors, notes, tampered, quorums, chains, overlap, handovers, rivals, recoveries]
    {
        add(&mut cases);
    }
    crate::parts::add_cases(&mut cases);
    cases.list
}

fn marketplace(cases: &mut Cases) {
    cases.certified("bundle", &Record::bundle("order-81"));
    cases.certified("repeated key", &Record { first_height: Some(17), ..Record::bundle("order-81") });
    let verdict = Verdict { leg: Some(1), ..Verdict::refused(Reason::SoldOut) };
    cases.certified("sold out", &Record { verdict, holds: Vec::new(), ..Record::bundle("order-82") });
    let verdict = Verdict::refused(Reason::Retired);
    cases.certified("the last reason", &Record { verdict, holds: Vec::new(), ..Record::bundle("ключ") });

    let (composed, decomposed) = ("Zürich/Suite", "Zu\u{308}rich/Suite");
    let op = json!({"op": "book", "key": "0f8fad5b-d9cb-469f-a165-70867728950e", "hold_ms": 600_000,
        "replaces": "0F8FAD5B-D9CB-469F-A165-70867728950E", "legs": [
        {"ledger": "hotel", "same_units": true, "any_of": [
            {"pools": ["a", "b"], "count": 2}, {"pools": [decomposed], "units": [900, 3, 4]}]},
        {"ledger": "air", "any_of": [{"pools": ["c"], "count": 1, "same_units": true}, {"pools": ["d"], "count": 1}]},
        {"ledger": "hotel", "pools": ["e"], "units": [65_535]}]});
    let mut record = Record::of(op.clone()).holding(0, HOTEL, composed, "3-4,900").holding(1, 0, "d", "0");
    record = record.holding(2, HOTEL, "e", "65535");
    record.verdict.expires_ms = Some(1_800_000_600_040);
    cases.certified("every option of a booking", &record)["op"] = op;

    for (op, effect) in [("cancel", Effect::Preempted), ("confirm", Effect::AlreadyConfirmed)] {
        let mut record = Record::of(json!({"op": op, "key": "k", "partition": "hotel+rail", "booking": "order-81"}));
        record.verdict.effect = Some(effect);
        cases.certified(op, &record);
    }
    let cancel = Record::of(json!({"op": "cancel", "key": "k", "partition": "hotel+rail", "booking": "none"}));
    cases.certified("preempted", &Record { verdict: Verdict::refused(Reason::Preempted), ..cancel });
    let given_up = Record { verdict: Verdict::refused(Reason::GivenUp), holds: Vec::new(), ..Record::bundle("unsure") };
    cases.certified("given up", &given_up)["op"]["give_up"] = true.into();
}

fn operators(cases: &mut Cases) {
    let card = cases.forge.sets[&SetId { ledger: HOTEL, epoch: 1 }].validators[0].card.clone();
    let (from, to) = ("hotel+rail", "air+hotel");
    let bodies = [
        json!({"op": "stock", "pool": "Zu\u{308}rich", "units": "200-299, 7,0-6", "partition": from}),
        json!({"op": "stock", "pools": ["a", "b"], "units": "0-65535", "partition": "hotel"}),
        json!({"op": "move", "pools": ["a", "b"], "count": 20, "from": from, "to": to}),
        json!({"op": "move", "pools": ["a"], "units": [9, 2, 3], "from": from, "to": "hotel"}),
        json!({"op": "move", "all": true, "page": 2, "from": to, "to": "hotel"}),
        json!({"op": "withdraw", "pools": ["a"], "units": "2-3,9", "partition": from}),
        json!({"op": "retire", "pools": ["a", "b"]}),
        json!({"op": "admit_account", "account": "new", "identities": [card.identity]}),
        json!({"op": "limit_account", "account": "new", "max_units": 0}),
        json!({"op": "limit_account", "account": "new"}),
        json!({"op": "suspend_account", "account": "new", "suspended": true}),
        json!({"op": "upgrade", "rules": 2}),
        json!({"op": "close", "pools": ["room"], "units": [1]}),
        json!({"op": "set_rules", "pools": ["room"], "rules": {"min_pools": 2}}),
        json!({"op": "revoke", "pools": ["room"], "reason": "flood"}),
        json!({"op": "rotate_operator", "identities": [card.identity]}),
        json!({"op": "set_validators", "min_margin": 500, "require_overlap": false,
            "validators": [{"name": "v0", "weight": 0}, {"name": card.name, "weight": 4, "card": card}]}),
        json!({"op": "set_capacity", "pools": ["a", "b"], "units": 65_536, "version": (1_u64 << 53) - 1}),
        json!({"op": "set_capacity", "pools": ["a"], "lift": true, "version": 0}),
    ];
    for (nth, mut op) in bodies.into_iter().enumerate() {
        (op["key"], op["ledger"]) = ("k".into(), "hotel".into());
        let mut record = Record::of(op.clone());
        let business = record.verdict.business.as_mut().unwrap();
        business.sent.push(Sent { to: PartitionId::listed(3), count: 70_000 });
        match &record.op {
            Operation::Move(Move { all: true, .. }) => {
                (business.moved, business.pages) =
                    (vec![Lot { pool: "a".into(), units: "0-9,12".parse().unwrap() }], Some(3));
            }
            Operation::Move(_) | Operation::Withdraw(_) => record = record.holding(0, HOTEL, "a", "2-3,9"),
            Operation::SetValidators(_) => business.epoch = Some(1),
            Operation::SetCapacity(SetCapacity { lift: false, .. }) => record.verdict.effect = Some(Effect::Superseded),
            _ => {}
        }
        let name = format!("operator {nth}: {}", op["op"].as_str().unwrap());
        cases.certified(&name, &record)["op"] = op.clone();
        if let Some(units) = op["units"].as_u64() {
            for (field, value) in [("units", units - 1), ("version", 1)] {
                let case = cases.certified(&format!("a count with other {field}"), &record);
                (case["op"][field], case["expect"]) = (value.into(), "invalid".into());
            }
        }
    }
}

/// Each is checked `alone`, without its operation, and some as an `account`'s.
fn authors(cases: &mut Cases) {
    let (forge, bundle) = (cases.forge, Record::bundle("order-81"));
    let op = json!({"op": "move", "key": "order-81", "ledger": "hotel", "pools": ["a"], "count": 1,
        "from": "hotel+rail", "to": "hotel"});
    let moved = Record::of(op).holding(0, HOTEL, "a", "3");
    let disguised = Record { author: moved.author.clone(), verdict: moved.verdict.clone(), ..bundle.clone() };
    let mut expiring = moved.clone();
    expiring.verdict.expires_ms = Some(1);
    let legs = json!([{"ledger": "hotel", "pools": ["a"], "count": 1}]);
    let mut at_home = Record::of(json!({"op": "book", "key": "k", "legs": legs})).holding(0, RAIL, "a", "3");
    at_home.height = 7;
    for (name, expect, record, voters, account) in [
        ("a bundle as its account's", "valid", &bundle, EVERYONE, Some("tours")),
        ("a bundle as another account's", "invalid", &bundle, EVERYONE, Some("rival")),
        ("an operator's own units", "valid", &moved, HOTEL_ONLY, None),
        ("an operator's outcome as an account's", "invalid", &moved, HOTEL_ONLY, Some("tours")),
        ("an operator's outcome with a partner's units", "invalid", &disguised, HOTEL_ONLY, None),
        ("an operator's outcome that is a hold", "invalid", &expiring, HOTEL_ONLY, None),
        ("a base chain's booking of another ledger's units", "invalid", &at_home, HOTEL_ONLY, None),
    ] {
        let case = cases.proven(name, expect, record, Assurance::Full, |header| forge.decided(header, voters));
        (case["alone"], case["account"]) = (true.into(), account.into());
    }
}

/// What a leaf of format 3 adds.
fn recoveries(cases: &mut Cases) {
    let (forge, once) = (cases.forge, Cuts::of(&chimera_types::Hash(std::array::from_fn(|at| at as u8))));
    let after = |cuts| {
        let (time_ms, remarks) = (codec::Var(1_700_000_000_000), Remarks::default());
        let notes = Notes { scope: Scope::All, op: OpKind::Book, time_ms, remarks, put_off: false, cuts };
        Record { notes: Some(notes), ..Record::bundle("order-81") }
    };
    let claiming = |record: &Record, cuts| {
        let mut outcome = forge.certify(record);
        let place = outcome.token.as_ref().unwrap().places(&forge.network).unwrap()[0];
        outcome.token = Some(Token::new(&forge.network, [chimera_ops::Place { cuts, ..place }]));
        outcome
    };
    let (old, never, recovered) = (after(None), after(Some(Cuts::default())), after(Some(once)));
    for (name, expect, record, claimed) in [
        ("format 2: a token with a recovery", "valid", &old, once),
        ("format 3: no recovery", "valid", &never, Cuts::default()),
        ("format 3: a recovery", "valid", &recovered, once),
        ("format 3: a token that invents a recovery", "invalid", &never, once),
        ("format 3: a token that hides a recovery", "invalid", &recovered, Cuts::default()),
    ] {
        cases.add(name, expect, "none", &record.op, &claiming(record, claimed));
    }
    for (name, record, field, value) in [
        ("format 3: an invented recovery in both", &never, "recoveries", json!(once)),
        ("format 3: passed off as format 2", &never, "format", json!(2)),
        ("format 2: recoveries added", &old, "recoveries", json!(once)),
    ] {
        cases.add(name, "invalid", "none", &record.op, &claiming(record, once))["outcome"]["certificate"][field] =
            value;
    }
}

/// What a leaf of format 2 adds.
fn notes(cases: &mut Cases) {
    let forge = cases.forge;
    let noted = |record: &Record, scope, op, remarks| {
        let notes = Notes { scope, op, time_ms: codec::Var(1_700_000_000_000), remarks, put_off: false, cuts: None };
        Record { notes: Some(notes), ..record.clone() }
    };
    let op = json!({"op": "move", "key": "m", "ledger": "hotel", "pools": ["a"], "count": 9,
        "from": "hotel+rail", "to": "hotel"});
    let (bundle, moved, none) =
        (Record::bundle("order-81"), Record::of(op).holding(0, HOTEL, "a", "3"), Remarks::default());
    let every = Remarks {
        pruned_ms: codec::Var(1_600_000_000_000),
        more: true,
        unsettled: true,
        terms: Some(chimera_types::Hash([9; 32])),
    };
    let (own, shared) = (noted(&moved, Scope::Own, OpKind::Move, every), noted(&moved, Scope::All, OpKind::Move, none));
    for (name, expect, record, voters) in [
        ("format 2: a bundle", "valid", &noted(&bundle, Scope::All, OpKind::Book, none), EVERYONE),
        (
            "format 2: a bundle of one ledger's scope",
            "invalid",
            &noted(&bundle, Scope::Own, OpKind::Book, none),
            EVERYONE,
        ),
        ("format 2: a bundle as a move", "invalid", &noted(&bundle, Scope::All, OpKind::Move, none), EVERYONE),
        ("format 2: own business", "valid", &own, HOTEL_ONLY),
        ("format 2: an operator's joint business", "valid", &shared, EVERYONE),
        ("format 2: an operator's joint business by its ledger", "invalid", &shared, HOTEL_ONLY),
    ] {
        cases.proven(name, expect, record, Assurance::Full, |header| forge.decided(header, voters));
    }
    for (pointer, value) in [
        ("/outcome/time_ms", json!(1_700_000_000_001u64)),
        ("/outcome/time_ms", Value::Null),
        ("/outcome/pruned_ms", Value::Null),
        ("/outcome/more", json!(false)),
        ("/outcome/unsettled", json!(false)),
        ("/outcome/certificate/format", json!(1)),
        ("/outcome/certificate/scope", json!("all")),
        ("/outcome/certificate/op", json!("withdraw")),
    ] {
        let name = format!("format 2: {pointer} changed to {value}");
        *cases.add(&name, "invalid", "none", &own.op, &forge.certify(&own)).pointer_mut(pointer).unwrap() = value;
    }
    for (field, value) in [("time_ms", json!(1)), ("pruned_ms", json!(1)), ("more", json!(true))] {
        let name = format!("format 1: {field} added");
        cases.add(&name, "invalid", "none", &bundle.op, &forge.certify(&bundle))["outcome"][field] = value;
    }
}

fn tampered(cases: &mut Cases) {
    let (record, other) = (Record::bundle("order-81"), json!(Hash::of("other", &0u8)));
    let outcome = cases.forge.certify(&record);
    let another_signature = cases.forge.quorum(Kind::OneB, &cases.forge.header(HOTEL_RAIL, 40), EVERYONE).signature;
    let changes = [
        ("/outcome/holds/0/units", json!([40, 42])),
        ("/outcome/holds/0/units", json!([41, 40])),
        ("/outcome/holds/0/units", json!([40, 40, 41])),
        ("/outcome/holds/0/units", json!(["40", "41"])),
        ("/outcome/holds/0/pool", json!("Wien-Linz/2027-07-14")),
        ("/outcome/holds/1/ledger", json!("rail")),
        ("/outcome/holds/1/leg", json!(257)),
        ("/outcome/holds/1/leg", json!(true)),
        ("/outcome/holds", json!([])),
        ("/outcome/key", json!("order-80")),
        ("/outcome/status", json!("refused")),
        ("/outcome/partition", json!("air+hotel")),
        ("/outcome/height", json!(39)),
        ("/outcome/index", json!(1)),
        ("/outcome/token", json!(outcome.token.as_ref().unwrap().0.replace("all-40", "all-4"))),
        ("/outcome/token", json!(format!("{}.4-all-999", outcome.token.as_ref().unwrap().0))),
        ("/outcome/certificate", Value::Null),
        ("/outcome/certificate/format", json!(2)),
        ("/outcome/certificate/block", other.clone()),
        ("/outcome/certificate/author", json!({"account": "rival"})),
        ("/outcome/certificate/salt", json!("00".repeat(16))),
        ("/outcome/certificate/position", json!(3)),
        ("/outcome/certificate/path/0", other.clone()),
        ("/outcome/certificate/path", json!([])),
        ("/outcome/certificate/proof/header/results/outcomes", other),
        ("/outcome/certificate/proof/header/draft/time_ms", json!(0)),
        ("/outcome/certificate/proof/quorums", json!([])),
        ("/outcome/certificate/proof/quorums/0/signers", json!("7f")),
        ("/outcome/certificate/proof/quorums/0/signers", json!("ff00")),
        ("/outcome/certificate/proof/quorums/0/signature", json!(another_signature)),
        ("/outcome/certificate/proof/quorums/0/signature", json!(format!("c0{}", "00".repeat(47)))),
        ("/outcome/certificate/proof/quorums/0/statement/ballot/term", json!(4)),
        ("/op/key", json!("order-80")),
        ("/op/traveler", json!("t-205")),
        ("/op/legs/0/count", json!(1)),
        ("/op/legs/1/pools/0", json!("Graz/Suite/2027-07-14")),
    ];
    for (pointer, value) in changes {
        let case = cases.add(
            &format!("{pointer} changed to {:.24}", value.to_string()),
            "invalid",
            "none",
            &record.op,
            &outcome,
        );
        *case.pointer_mut(pointer).unwrap() = value;
    }
    for (field, value) in [
        ("expires_ms", json!(0)),
        ("epoch", json!(0)),
        ("free", json!(0)),
        ("effect", json!("released")),
        ("paid", json!(true)),
    ] {
        cases.add(&format!("{field} added"), "invalid", "none", &record.op, &outcome)["outcome"][field] = value;
    }
    cases.add("another network", "invalid", "none", &record.op, &Forge::new("other").certify(&record));
}

fn quorums(cases: &mut Cases) {
    let (forge, bundle, full) = (cases.forge, Record::bundle("order-81"), Assurance::Full);
    let moved = Record::of(
        json!({"op": "move", "key": "m", "ledger": "hotel", "all": true, "from": "hotel+rail", "to": "hotel"}),
    );
    cases.proven("a bare quorum of both", "valid", &bundle, full, |header| forge.decided(header, &[0, 1, 2, 4, 6]));
    cases.proven("no quorum", "invalid", &bundle, full, |header| forge.decided(header, &[0, 1, 4, 5, 6, 7]));
    cases.proven("one ledger's quorum", "invalid", &bundle, full, |header| forge.decided(header, HOTEL_ONLY));
    cases.proven("own business by its ledger", "valid", &moved, full, |header| forge.decided(header, HOTEL_ONLY));
    cases.proven("own business by the other", "invalid", &moved, full, |header| forge.decided(header, RAIL_ONLY));
    for (name, kind, partition) in
        [("a polka alone", Kind::OneB, HOTEL_RAIL), ("another partition", Kind::TwoA, PartitionId::listed(3))]
    {
        cases.proven(name, "invalid", &bundle, full, |header| {
            let quorums = vec![forge.sign(partition, statement(kind, &header), EVERYONE)];
            Proof { header, descendants: Vec::new(), quorums }
        });
    }
}

/// The hotel decides the block itself, and rail a solo block that may or may not descend from it.
fn chains(cases: &mut Cases) {
    let forge = cases.forge;
    for (name, expect, descends) in [("a solo descendant", "valid", true), ("a solo stranger", "invalid", false)] {
        cases.proven(name, expect, &Record::bundle("order-81"), Assurance::Full, |header| {
            let mut solo = forge.header(HOTEL_RAIL, 41);
            solo.draft.links.retain(|link| link.set.ledger == RAIL);
            if descends {
                solo.draft.links[0].parent = header.hash();
            }
            let mut vote = statement(Kind::TwoA, &solo);
            vote.ballot.round = 1;
            let quorums = vec![forge.quorum(Kind::TwoA, &header, HOTEL_ONLY), forge.sign(HOTEL_RAIL, vote, EVERYONE)];
            Proof { header, descendants: vec![solo], quorums }
        });
    }
    cases.proven(
        "a merge that extends it for one ledger",
        "invalid",
        &Record::bundle("k"),
        Assurance::Full,
        |header| {
            let mut merge = forge.header(HOTEL_RAIL, 41);
            merge.draft.links[0].parent = header.hash();
            Proof { header, quorums: vec![forge.quorum(Kind::TwoA, &merge, EVERYONE)], descendants: vec![merge] }
        },
    );
}

fn overlap(cases: &mut Cases) {
    let (forge, bundle, overlap) = (cases.forge, Record::bundle("order-81"), Assurance::Overlap);
    cases.proven("overlap", "valid", &bundle, overlap, |header| forge.overlapping(header));
    cases.proven("overlap for an operation that wants full", "invalid", &bundle, overlap, |header| {
        forge.overlapping(header)
    })["op"] = json!(bundle.op);
    cases.proven("overlap claimed as full", "invalid", &bundle, Assurance::Full, |header| forge.overlapping(header));
    cases.proven("overlap without a polka", "invalid", &bundle, overlap, |header| forge.decided(header, HOTEL_ONLY));
    cases.proven("overlap with one ledger's polka", "invalid", &bundle, overlap, |header| {
        let mut proof = forge.overlapping(header);
        proof.quorums[0] = forge.quorum(Kind::OneB, &proof.header, HOTEL_ONLY);
        proof
    });
    cases.proven("overlap across two ballots", "invalid", &bundle, overlap, |header| {
        let mut proof = forge.overlapping(header);
        let mut polka = proof.quorums[0].statement.clone();
        polka.ballot.term -= 1;
        proof.quorums[0] = forge.sign(HOTEL_RAIL, polka, EVERYONE);
        proof
    });
    let legs = json!([{"ledger": "air", "pools": ["a"], "count": 1}, {"ledger": "hotel", "pools": ["b"], "count": 1}]);
    let unconnected = Record::of(json!({"op": "book", "key": "k", "legs": legs}));
    cases.proven("overlap without a margin", "invalid", &unconnected, overlap, |header| forge.overlapping(header));
}

fn handovers(cases: &mut Cases) {
    let (forge, late) = (cases.forge, Record::bundle("order-81").at(HANDOVER_HEIGHT + 20));
    let outcome = forge.certify(&late);
    cases.add("after two handovers", "valid", "true", &late.op, &outcome);
    cases.add("without the handovers", "unknown_set", "none", &late.op, &outcome);
    let last = Record::bundle("order-81").at(HANDOVER_HEIGHT);
    cases.add("the old set's last block", "valid", "true", &last.op, &forge.certify(&last));
    for (name, record, epoch) in [("a retired set", &late, 0), ("a set before its time", &last, 1)] {
        let outcome = forge.outcome(record, Assurance::Full, |mut header| {
            header.draft.links[0].set.epoch = epoch;
            forge.decided(header, EVERYONE)
        });
        cases.add(name, "invalid", "true", &record.op, &outcome);
    }
}

/// The hotel has signed two sets under one number, and the quorum encloses one of them.
fn rivals(cases: &mut Cases) {
    let (forge, height) = (cases.forge, HANDOVER_HEIGHT + 5);
    let [adopted, later] = [1, 2].map(|epoch| ValidatorSet::clone(&forge.sets[&SetId { ledger: HOTEL, epoch }]));
    let rival = ValidatorSet { id: adopted.id, ..later.clone() };
    let mut unproven = rival.clone();
    unproven.validators[2].card.possession = rival.validators[0].card.possession;
    let moved = |ledger| {
        let op = json!({"op": "move", "key": "m", "ledger": ledger, "all": true, "from": "hotel+rail", "to": ledger});
        Record::of(op).at(height)
    };
    let bundle = Record::bundle("order-81").at(height);
    for (name, expect, record, set) in [
        ("the adopted set enclosed", "valid", &bundle, &adopted),
        ("a rival set beside own business", "valid", &moved("rail"), &rival),
        ("a rival set for its own business", "invalid", &moved("hotel"), &rival),
        ("a rival set for a bundle", "invalid", &bundle, &rival),
        ("a rival set with an unproven key", "invalid", &moved("rail"), &unproven),
        ("an enclosed set of another ballot", "invalid", &moved("rail"), &later),
    ] {
        cases.proven(name, expect, record, Assurance::Full, |header| {
            let (vote, enclosed) = (statement(Kind::TwoA, &header), vec![Arc::new(set.clone())]);
            let quorums = vec![forge.sign_enclosing(HOTEL_RAIL, vote, EVERYONE, enclosed)];
            Proof { header, descendants: Vec::new(), quorums }
        });
    }
    cases.proven("overlap with an enclosed set", "invalid", &Record::bundle("k"), Assurance::Overlap, |header| {
        let mut proof = forge.overlapping(header);
        proof.quorums[1].enclosed.push(forge.sets[&SetId { ledger: RAIL, epoch: 0 }].clone());
        proof
    });
}

/// Answers of `/v1/sets` by name, and whether a verifier takes them in.
pub fn histories(forge: &Forge) -> Value {
    let next = &forge.sets[&SetId { ledger: HOTEL, epoch: 1 }];
    let changed = |change: &dyn Fn(&mut ValidatorSet)| {
        let mut set = ValidatorSet::clone(next);
        change(&mut set);
        Arc::new(set)
    };
    let decided = |change: &dyn Fn(&mut ValidatorSet)| vec![forge.handover(changed(change), EVERYONE)];
    let swapped =
        Handover { set: changed(&|set| set.validators[0].weight = 9), ..Handover::clone(&forge.handovers()[0]) };
    // The neutral point as a key, in an encoding that only ZIP 215 allows, with a signature that fits any message.
    let odd_key = |set: &mut ValidatorSet| {
        set.validators[0].card.identity = format!("ee{}7f", "ff".repeat(30)).parse().unwrap();
        set.validators[0].card.signature = Signature([0; 64]);
    };
    let histories = [
        ("none", true, Vec::new()),
        ("true", true, forge.handovers()),
        ("a card that is valid by ZIP 215 only", true, decided(&odd_key)),
        ("a gap", false, forge.handovers().split_off(1)),
        ("decided by the other ledger", false, vec![forge.handover(next.clone(), RAIL_ONLY)]),
        ("another set than was decided", false, vec![Arc::new(swapped)]),
        (
            "a borrowed proof of possession",
            false,
            decided(&|set| set.validators[0].card.possession = next.validators[1].card.possession),
        ),
        (
            "a card that its owner did not sign",
            false,
            decided(&|set| set.validators[0].card.address = "thief:1".into()),
        ),
        ("a validator twice", false, decided(&|set| set.validators.push(next.validators[0].clone()))),
        ("no least margin", false, decided(&|set| set.min_margin = 0)),
        ("decided in parts", true, vec![crate::parts::handover(forge, &[HOTEL, RAIL])]),
        ("decided by the other ledger's part", false, vec![crate::parts::handover(forge, &[RAIL])]),
    ];
    histories
        .into_iter()
        .map(|(name, valid, handovers)| (name, json!({"valid": valid, "answer": history(handovers)})))
        .collect()
}
