//! What spares a validator the pairing that proves an import, and what doesn't.

use std::sync::Arc;

use borsh::BorshDeserialize;
use chimera_inventory::{Decisions, IMPORT_TAG, Inventory};
use chimera_types::testing::take_simulated_work;
use chimera_types::*;
use serde_json::json;

use crate::harness::*;

/// The hotel has changed its validators once, and three rooms are on their way home.
struct Case {
    world: World,
    /// The source's block, and the import from it.
    source: Hash,
    import: Entry,
}

impl Case {
    fn new() -> Case {
        let mut world = World::stocked();
        let joining = json!([{"name": "v30", "weight": 1, "card": card(30)}]);
        world.send(json!({"op": "set_validators", "key": "new", "ledger": "hotel", "validators": joining}));
        world.order(move_rooms("m", 3, "hotel+rail", "hotel"));
        let import = world.imports(HOTEL, "hotel+rail", "hotel").remove(0);
        Case { source: world.main().tips[&HOTEL], world, import }
    }

    fn proof(&mut self, ledgers: &[LedgerId]) -> Proof {
        self.world.main().proof(self.source, ledgers)
    }

    /// The same import with a false signature.
    fn spoiled(&self) -> Entry {
        let Entry::Application(bytes) = &self.import else { unreachable!() };
        let mut rest = &bytes[1..];
        let (ledger, mut proof) = <(LedgerId, Proof)>::deserialize(&mut rest).unwrap();
        proof.quorums[0].signature.0[0] ^= 1;
        Entry::Application([&encode(&(IMPORT_TAG, ledger, proof)), rest].concat().into())
    }

    /// A new replica of the hotel's base chain, in a process whose replica of the source has verified this proof.
    fn validator(&mut self, verified: Option<(&Proof, &Sets)>) -> Inventory {
        let (decisions, sets) = (Decisions::default(), self.world.main().sets.clone());
        verified.inspect(|(proof, sets)| decisions.note(HOTEL, proof, sets));
        let chain = self.world.chain("hotel");
        let (mut app, mut log) = (inventory(chain.id, 2, u64::MAX).sharing(decisions), Vec::from_iter(&chain.blocks));
        log.sort_by_key(|(_, block)| block.header.draft.height);
        for (hash, block) in log {
            app.execute(&block.header.draft, &block.entries).unwrap();
            app.decide(HOTEL, hash);
        }
        app.learn_sets(&sets.into());
        app
    }

    /// A voter's verdicts on a block with the import, for the hotel and for another ledger, and the pairings that they took.
    fn vote(&mut self, import: Entry, verified: Option<(&Proof, &Sets)>) -> ([Result<(), Unproven>; 2], u64) {
        let (mut voter, chain) = (self.validator(verified), self.world.chain("hotel"));
        let (parent, body) = (chain.tips[&HOTEL], body_digest(&[import.hash()]));
        let below = chain.blocks[&parent].header.draft.clone();
        let draft = Draft { height: below.height + 1, links: vec![Link { parent, ..below.links[0] }], body, ..below };
        let block = Header { results: voter.execute(&draft, &[import]).unwrap().results, draft }.hash();
        take_simulated_work();
        ([HOTEL, RAIL].map(|ledger| voter.check_imports(&block, ledger)), take_simulated_work().pairings)
    }
}

#[test]
fn a_voter_needs_a_pairing_only_for_its_own_ledgers_import_whose_source_it_has_not_seen_decided() {
    let mut case = Case::new();
    let (solo, sets) = (case.proof(&[HOTEL]), case.world.main().sets.clone());
    let child = case.world.main().commit(Vec::new());
    let Proof { header, quorums, .. } = case.world.main().proof(child, &[HOTEL, RAIL]);
    let by_child = Proof { descendants: vec![header], quorums, ..solo.clone() };

    assert_eq!(case.vote(case.import.clone(), None), ([Ok(()); 2], 1));
    assert_eq!(case.vote(case.spoiled(), None), ([Err(Unproven::False), Ok(())], 1));
    for proof in [solo, by_child] {
        assert_eq!(case.vote(case.import.clone(), Some((&proof, &sets))), ([Ok(()); 2], 0));
        assert_eq!(case.vote(case.spoiled(), Some((&proof, &sets))), ([Ok(()); 2], 0));
    }
}

#[test]
fn neither_a_polka_nor_a_decision_of_a_partner_or_of_another_fork_stands_in_for_the_proof() {
    let mut case = Case::new();
    let (own, partners) = (case.proof(&[HOTEL]), case.proof(&[RAIL]));
    let chain = case.world.main();
    let polka = chain.quorum(Statement { kind: Kind::OneB, ..own.quorums[0].statement.clone() }, |_| true);
    let rival = chain.quorum(Statement { block: Hash::ZERO, ..own.quorums[0].statement.clone() }, |_| true);
    let sets = chain.sets.clone();
    for quorums in [vec![polka], vec![rival], partners.quorums] {
        let proof = Proof { quorums, ..own.clone() };
        assert_eq!(case.vote(case.spoiled(), Some((&proof, &sets))).0[0], Err(Unproven::False));
    }
}

#[test]
fn nor_does_a_decision_by_another_set_of_the_same_number() {
    let mut case = Case::new();
    let (proof, chain) = (case.proof(&[HOTEL]), case.world.main());
    // The retired keys show a replica that lags another handover.
    let Handover { mut set, mut header, decision } = Handover::clone(&chain.sets.history()[0]);
    Arc::make_mut(&mut set).validators[0].weight += 1;
    header.results.handovers = vec![set.hash()];
    let decision = chain.quorum(Statement { block: header.hash(), ..decision.statement }, |_| true);
    let mut misled = Sets::new(NETWORK.clone(), chain.id);
    assert!(misled.adopt(&Arc::new(Handover { set, header, decision })).unwrap());
    assert_eq!(misled.weigh(&proof.quorums[0]).unwrap(), [HOTEL]);
    assert_eq!(case.vote(case.spoiled(), Some((&proof, &misled))).0[0], Err(Unproven::False));
}

#[test]
fn a_leader_orders_only_a_true_proof_and_verifies_one_only_once() {
    let mut case = Case::new();
    let (joint, solo, sets) = (case.proof(&[HOTEL, RAIL]), case.proof(&[HOTEL]), case.world.main().sets.clone());
    let mut screen = |import: Entry, verified: &Proof| {
        let mut leader = case.validator(Some((verified, &sets)));
        take_simulated_work();
        (leader.admit(&import).map(drop), take_simulated_work().pairings)
    };
    let (import, spoiled) = (Case::new().import, Case::new().spoiled());
    assert_eq!([screen(import.clone(), &joint), screen(import, &solo)], [(Ok(()), 0), (Ok(()), 1)]);
    assert_eq!(screen(spoiled, &joint), (Err(Rejection::Invalid), 1));
}
