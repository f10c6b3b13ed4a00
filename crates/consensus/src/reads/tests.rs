use std::sync::Arc;

use chimera_types::Hash;

use super::*;
use crate::durations::FOLLOWER_LEASE;
use crate::facts::facts;
use crate::testing::{A, B, JOINT, Modules, NETWORK, peer};

const ASKER: u8 = 9;
const MS: Duration = Duration::from_millis(1);

/// The row of a ready replica, which has begun so many reads.
fn row(me: u8, partition: PartitionId, read: u64) -> Row {
    let (mut modules, []) = Modules::with_blocks(me);
    modules.reader.admit(&modules.cx, peer(ASKER));
    let row = modules.reader.new_row(facts!(modules), |_| true).unwrap();
    Row { roster: Arc::new(Roster { partition, ..Roster::of(&modules.cx) }), read, ..row }
}

fn opened(count: u64) -> impl Iterator<Item = PartitionId> {
    (0..count).map(|serial| PartitionId::opened(&[A, B], serial).unwrap())
}

fn is_of(ledger: u8, peer: &Identity) -> bool {
    NETWORK.ledger(ledger).set.weight_of(peer) > 0
}

struct Asker {
    reads: Reads,
    now: Duration,
    row: Row,
}

impl Asker {
    fn new() -> Asker {
        Asker { reads: Reads::new(peer(ASKER), 1), now: Duration::from_secs(100), row: row(ASKER, JOINT, 0) }
    }

    fn begin(&mut self) {
        self.row.read += 1;
        self.reads.post(self.row.clone(), self.now);
    }

    fn next_round(&mut self) -> Vec<(Identity, Question)> {
        self.now = self.now.max(self.reads.deadline().unwrap());
        self.reads.tick(self.now);
        let question = |(to, message)| if let ReadMessage::Ask(it) = message { (to, it) } else { panic!() };
        self.reads.take_messages().into_iter().map(question).collect()
    }

    /// Gives these heights, by their slots, for every name.
    fn answer(&mut self, (from, question): &(Identity, Question), heights: &[(u8, Height)], line: u64) {
        let claims = |place| heights.iter().map(move |&(slot, height)| Claim { place, slot, line, height });
        let claims = (0..question.partitions.len() as u16).flat_map(claims).collect();
        let answer = Answer { question: question.id, claims, is_addendum: false };
        self.reads.receive((*from, true), ReadMessage::Answer(answer), self.now);
    }

    fn word(&mut self, partition: PartitionId) -> Word {
        self.reads.inquiries.get_mut(&partition).unwrap().take_word()
    }

    fn fresh(&mut self) -> [bool; 2] {
        let word = self.word(JOINT);
        [0, 1].map(|slot| word.fresh[slot] == self.row.read)
    }
}

#[test]
fn one_question_to_each_validator_serves_all_partitions_and_wakes_none_of_its_replicas() {
    let mut asker = Asker::new();
    let template = |me| row(me, JOINT, u64::from(me == ASKER));
    let of =
        |row: &Row, partition| Row { roster: Roster { partition, ..Roster::clone(&row.roster) }.into(), ..row.clone() };
    let own = template(ASKER);
    opened(500).for_each(|partition| asker.reads.post(of(&own, partition), asker.now));
    let questions = asker.next_round();
    assert_eq!(BTreeSet::from_iter(questions.iter().map(|(to, _)| to)).len(), questions.len());
    for (to, question) in questions {
        let (mut validator, row) = (Reads::new(to, 2), template((0..8).find(|&it| peer(it) == to).unwrap()));
        opened(500).for_each(|partition| validator.post(of(&row, partition), asker.now));
        validator.receive((peer(ASKER), true), ReadMessage::Ask(question), asker.now);
        let [(_, answer)] = validator.take_messages().try_into().unwrap();
        assert!(validator.take_turns().is_empty());
        asker.reads.receive((to, true), answer, asker.now);
    }
    assert!(opened(500).all(|partition| asker.word(partition).fresh[..2] == [1, 1]));
    assert_eq!((asker.reads.deadline(), asker.reads.take_turns().len()), (None, 500));
}

#[test]
fn a_stranger_gets_the_same_answer_whatever_exists_and_the_rest_once_it_is_admitted() {
    let (now, stranger) = (Duration::ZERO, (peer(10), false));
    let question = Question { id: QuestionId { run: 1, round: 1, part: 0 }, partitions: vec![JOINT] };
    let [mut empty, mut running] = [(); 2].map(|()| Reads::new(peer(0), 2));
    running.post(row(0, JOINT, 0), now);
    let [first, second] = [&mut empty, &mut running].map(|reads| {
        reads.receive(stranger, ReadMessage::Ask(question.clone()), now);
        (reads.take_messages(), reads.take_turns())
    });
    assert_eq!(first, second);
    running.post(row(0, JOINT, 0), now);
    assert_eq!(running.take_messages(), []);
    running.post(Row { guests: [peer(10)].into(), ..row(0, JOINT, 0) }, now);
    assert!(matches!(&running.take_messages()[..], [(_, ReadMessage::Answer(late))] if !late.claims.is_empty()));
}

#[test]
fn strangers_together_leave_little_waiting_and_not_for_long() {
    let (mut reads, id) = (Reads::new(peer(0), 2), QuestionId { run: 1, round: 1, part: 0 });
    let mut ask = |asker, names, now| {
        reads.receive(asker, ReadMessage::Ask(Question { id, partitions: opened(names).collect() }), now);
        reads.table.waiting_count()
    };
    let counts = [10, 11, 12].map(|stranger| ask((peer(stranger), false), 1_000, Duration::ZERO));
    assert_eq!(counts, [1_000, 1_024, 1_024]);
    assert_eq!(ask((peer(ASKER), true), 1_000, Duration::ZERO), 2_024);
    assert_eq!(ask((peer(ASKER), true), 0, FOLLOWER_LEASE), 0);
}

#[test]
fn a_read_is_fresh_for_the_ledger_whose_quorum_has_answered_and_the_other_is_asked_again() {
    let mut asker = Asker::new();
    asker.begin();
    asker.next_round().iter().filter(|(to, _)| is_of(A, to)).for_each(|asked| asker.answer(asked, &[(0, 0)], 0));
    assert_eq!(asker.fresh(), [true, false]);
    let asked = asker.next_round();
    assert!(asked.len() == 4 && asked.iter().all(|(to, _)| is_of(B, to)));
}

#[test]
fn validators_that_answer_for_one_ledger_only_are_asked_for_it_in_every_round() {
    let mut asker = Asker::new();
    for read in 0..20 {
        asker.now += 300 * MS;
        asker.begin();
        asker.next_round().iter().for_each(|asked| asker.answer(asked, &[(0, 0)], 0));
        assert!(asker.fresh()[0], "read {read} needs another round");
    }
}

#[test]
fn every_read_that_false_heights_hold_up_is_repeated_to_all_and_those_who_gave_them_are_prompted() {
    let mut asker = Asker::new();
    for _ in 0..3 {
        asker.begin();
        let [_, again] = [(); 2].map(|()| {
            let questions = asker.next_round();
            questions.iter().for_each(|asked| asker.answer(asked, &[(0, 9), (1, 9)], 0));
            questions.len()
        });
        assert_eq!(again, asker.row.roster.placement.members().count());
        let word = asker.word(JOINT);
        assert!(word.is_outdone && !word.to_prompt.is_empty() && word.fresh[..2] == [0, 0]);
    }
}

#[test]
fn no_answer_counts_that_is_of_another_line_another_life_or_an_earlier_round() {
    let fresh = |spoil: fn(&mut Asker, &mut Question) -> u64| {
        let mut asker = Asker::new();
        asker.begin();
        for (to, mut question) in asker.next_round() {
            let line = spoil(&mut asker, &mut question);
            asker.answer(&(to, question), &[(0, 0), (1, 0)], line);
        }
        asker.fresh()
    };
    assert_eq!(fresh(|_, _| 0), [true; 2]);
    assert_eq!(fresh(|_, _| 7), [false; 2]);
    let of_last_run = |_: &mut Asker, question: &mut Question| std::mem::take(&mut question.id.run) - 1;
    let begins_another = |asker: &mut Asker, _: &mut Question| {
        asker.begin();
        0
    };
    let is_reopened = |asker: &mut Asker, _: &mut Question| {
        let roster = Roster { nonce: Hash([5; 32]), ..Roster::of(&crate::testing::context(ASKER)) };
        asker.reads.post(Row { roster: roster.into(), ..asker.row.clone() }, asker.now);
        0
    };
    assert_eq!([fresh(of_last_run), fresh(begins_another), fresh(is_reopened)], [[false; 2]; 3]);
}

#[test]
fn a_broken_connection_costs_no_timeout() {
    let mut asker = Asker::new();
    asker.begin();
    let (began, (dead, _)) = (asker.now, asker.next_round().remove(0));
    asker.reads.peer_down(dead, asker.now);
    let questions = asker.next_round();
    questions.iter().filter(|(to, _)| *to != dead).for_each(|asked| asker.answer(asked, &[(0, 0), (1, 0)], 0));
    assert!(asker.fresh() == [true; 2] && asker.now <= began + asker.row.pace.gap);
}

#[test]
fn a_read_without_a_replica_is_confirmed_by_every_ledger_in_a_later_round_and_asks_for_no_turn() {
    let mut asker = Asker::new();
    asker.begin();
    let earlier = asker.next_round();
    let read = asker.reads.begin(&[JOINT], asker.now);
    earlier.iter().for_each(|asked| asker.answer(asked, &[(0, 0), (1, 0)], 0));
    assert_eq!((asker.reads.confirmed(JOINT, read), asker.reads.take_turns().len()), (None, 1));
    let questions = asker.next_round();
    let confirmed = [A, B].map(|ledger| {
        questions.iter().filter(|(to, _)| is_of(ledger, to)).for_each(|asked| asker.answer(asked, &[(ledger, 0)], 0));
        asker.reads.confirmed(JOINT, read)
    });
    assert_eq!((confirmed, asker.reads.take_turns().len()), ([None, Some(0)], 0));
}

#[test]
fn it_needs_no_partners_word_for_one_ledger_and_does_not_wait_out_an_old_gap() {
    let mut asker = Asker::new();
    asker.row.pace.gap = 1_000 * MS;
    asker.begin();
    asker.next_round().iter().for_each(|asked| asker.answer(asked, &[(0, 0), (1, 0)], 0));
    let (began, read) = (asker.now, asker.reads.begin(&[JOINT], asker.now));
    asker.next_round().iter().filter(|(to, _)| is_of(A, to)).for_each(|asked| asker.answer(asked, &[(0, 0)], 0));
    assert_eq!([A, B].map(|ledger| asker.reads.confirmed_by(ledger, JOINT, read)), [Some(0), None]);
    assert!(asker.now <= began + asker.row.pace.step);
}
