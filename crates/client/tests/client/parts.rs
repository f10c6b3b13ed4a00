//! The cases of `clients/vectors.json` whose quorums have parts.

use std::sync::Arc;

use chimera_ops::Assurance;
use chimera_types::testing::{part_of, place_among};
use chimera_types::*;
use serde_json::json;

use crate::cases::Cases;
use crate::forge::*;

const BOTH: &[LedgerId] = &[HOTEL, RAIL];

/// The votes of everybody in these ledgers, each on a list of its own with `count` leaves.
fn listed(forge: &Forge, kind: Kind, header: &Header, ledgers: &[LedgerId], count: usize) -> Quorum {
    let (sets, vote) = (Sets::new(forge.network.clone(), HOTEL_RAIL), statement(kind, header));
    let part = |id: &SetId| {
        let place = place_among(&sets, &vote, count, id.ledger.into());
        part_of(&sets, &forge.sets[id], &vote, place, &forge.secrets)
    };
    let parts = vote.ballot.sets.iter().filter(|id| ledgers.contains(&id.ledger)).filter_map(part).collect();
    Quorum::of_parts(vote, parts)
}

pub fn handover(forge: &Forge, ledgers: &[LedgerId]) -> Arc<Handover> {
    let plain = Handover::clone(&forge.handovers()[0]);
    Arc::new(Handover { decision: listed(forge, Kind::TwoA, &plain.header, ledgers, 5), ..plain })
}

pub fn add_cases(cases: &mut Cases) {
    ledgers(cases);
    forgeries(cases);
}

fn ledgers(cases: &mut Cases) {
    use Assurance::{Full, Overlap};
    use Kind::{OneB, TwoA};
    let (forge, bundle) = (cases.forge, Record::bundle("order-81"));
    let op = json!({"op": "move", "key": "m", "ledger": "hotel", "all": true, "from": "hotel+rail", "to": "hotel"});
    let (moved, late) = (Record::of(op), bundle.clone().at(HANDOVER_HEIGHT + 20));
    let (hotel, rail) = (&[HOTEL][..], &[RAIL][..]);
    for (name, expect, record, assurance, count, quorums) in [
        ("a bundle", "valid", &bundle, Full, 5, &[(TwoA, BOTH)][..]),
        ("lists of one", "valid", &bundle, Full, 1, &[(TwoA, BOTH)]),
        ("the longest lists", "valid", &bundle, Full, LIST_LEAVES_MAX, &[(TwoA, BOTH)]),
        ("a quorum for each ledger", "valid", &bundle, Full, 5, &[(TwoA, hotel), (TwoA, rail)]),
        ("after two handovers", "valid", &late, Full, 5, &[(TwoA, BOTH)]),
        ("one ledger's, whose signers are the other's quorum too", "invalid", &bundle, Full, 5, &[(TwoA, hotel)]),
        ("own business by its ledger", "valid", &moved, Full, 5, &[(TwoA, hotel)]),
        ("own business by the other", "invalid", &moved, Full, 5, &[(TwoA, rail)]),
        ("overlap", "valid", &bundle, Overlap, 5, &[(OneB, BOTH), (TwoA, hotel)]),
        ("overlap with one ledger's polka", "invalid", &bundle, Overlap, 5, &[(OneB, hotel), (TwoA, hotel)]),
    ] {
        cases.proven(&format!("parts: {name}"), expect, record, assurance, |header| {
            let quorums = quorums.iter().map(|&(kind, ledgers)| listed(forge, kind, &header, ledgers, count)).collect();
            Proof { header, descendants: Vec::new(), quorums }
        });
    }
}

fn forgeries(cases: &mut Cases) {
    let (forge, bundle) = (cases.forge, Record::bundle("order-81"));
    let mut add = |name: &str, change: &dyn Fn(&mut Quorum, &Header)| {
        cases.proven(&format!("parts: {name}"), "invalid", &bundle, Assurance::Full, |header| {
            let mut quorum = listed(forge, Kind::TwoA, &header, BOTH, 5);
            change(&mut quorum, &header);
            Proof { header, descendants: Vec::new(), quorums: vec![quorum] }
        });
    };
    add("a polka's as a decision's", &|it, header| it.parts = listed(forge, Kind::OneB, header, BOTH, 5).parts);
    add("another block's", &|it, _| it.parts = listed(forge, Kind::TwoA, &forge.header(HOTEL_RAIL, 40), BOTH, 5).parts);
    add("another ballot's", &|it, _| it.statement.ballot.term += 1);
    add("another salt", &|it, _| it.parts[1].place.salt.0[0] ^= 1);
    add("a path that ends below the root", &|it, _| _ = it.parts[1].place.path.pop());
    add("a list's signature as one on the statement", &|it, _| it.parts[1].place = Place::ALONE);
    add("one ledger's under the other's name", &|it, _| it.parts[1] = Part { ledger: RAIL, ..it.parts[0].clone() });
    // Their plain sum is still right.
    add("signatures swapped", &|it, _| {
        (it.parts[0].signature, it.parts[1].signature) = (it.parts[1].signature, it.parts[0].signature)
    });
    add("a signer beyond the set", &|it, _| it.parts[1].signers.0[0] |= 0x80);
    add("out of order", &|it, _| it.parts.reverse());
    add("one twice", &|it, _| it.parts.insert(0, it.parts[0].clone()));
    add("a stranger's", &|it, _| it.parts.insert(0, Part { ledger: 0, ..it.parts[0].clone() }));
    add("nine", &|it, _| it.parts.resize(9, it.parts[1].clone()));
    add("a path of thirteen, truly signed", &|it, _| {
        let (sets, place) = (Sets::new(forge.network.clone(), HOTEL_RAIL), it.parts[1].place.clone());
        let place = Place { path: vec![Hash::ZERO; PATH_HASHES_MAX + 1], ..place };
        it.parts[1] = part_of(&sets, sets.latest(RAIL), &it.statement, place, &forge.secrets).unwrap();
    });
    for (field, value) in [("signers", json!("ff")), ("parts", json!([])), ("root", json!(Hash::ZERO))] {
        let name = format!("parts: {field} set to {:.8}", value.to_string());
        let case = cases.proven(&name, "invalid", &bundle, Assurance::Full, |header| Proof {
            quorums: vec![listed(forge, Kind::TwoA, &header, BOTH, 5)],
            descendants: Vec::new(),
            header,
        });
        case["outcome"]["certificate"]["proof"]["quorums"][0][field] = value;
    }
}
