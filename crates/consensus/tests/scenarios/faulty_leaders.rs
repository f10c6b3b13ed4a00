//! What a leader controls, and what voters make of it. The tests sign as the leader, or set its clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chimera_consensus::acceptor::{Mark, Votes};
use chimera_consensus::{Message, Note, Proposal, Record, Route, TimeoutReason, VoteRefusal};
use chimera_types::testing::signed_by;
use chimera_types::*;

use crate::cluster::{A, B, Cluster, GATEWAY, secret, set};
use crate::disjoint;
use crate::fakes::{Command, Records, Tape};

const TOLERANCE: i64 = CLOCK_TOLERANCE_MS as i64;
const HOUR_MS: i64 = 3_600_000;

impl Cluster {
    pub fn tip(&mut self, ledger: LedgerId) -> Header {
        let gateway = self.replica(GATEWAY);
        gateway.block(&gateway.decided(ledger).1).unwrap().header.clone()
    }

    /// How far the ledger's last decided block is ahead of the true time.
    fn lead_ms(&mut self, ledger: LedgerId) -> i64 {
        self.tip(ledger).draft.time_ms as i64 - self.clock().wall_ms as i64
    }

    pub fn joint_ballot(&mut self) -> Ballot {
        let gateway = self.replica(GATEWAY);
        Ballot { term: gateway.status().ledgers[0].term, round: 0, sets: gateway.sets().latest_ids() }
    }

    /// In the leader's name.
    pub fn proposal(&mut self, ballot: Ballot, block: Block) -> Message {
        let leader = secret(self.leader());
        let mut proposal = Proposal {
            ballot,
            block: Arc::new(block),
            route: Route { aggregators: vec![leader.identity()], ..Route::default() },
            more: false,
            signature: Signature([0; 64]),
            quorums: Vec::new(),
        };
        proposal.sign(self.replica(GATEWAY).sets().network(), &leader);
        Message::Proposal(Arc::new(proposal))
    }

    /// The leader proposes these blocks in turn to everyone. Returns the reasons given for refusing the last.
    fn refusals_of(&mut self, blocks: &[&Header]) -> Vec<VoteRefusal> {
        let (leader, ballot, now) = (secret(self.leader()), self.joint_ballot(), self.clock());
        for &header in blocks {
            let message = self.proposal(ballot.clone(), Block { header: header.clone(), entries: Vec::new() });
            (0..8).for_each(|index| self.replica(index).receive(leader.identity(), message.clone(), now));
        }
        self.run(300);
        let last = blocks[blocks.len() - 1].draft.height;
        let reason = |(_, note): &(usize, Note)| match note {
            Note::RefusedVote(height, refusal) if *height == last => Some(*refusal),
            _ => None,
        };
        self.notes.iter().filter_map(reason).collect()
    }

    pub fn commits_within(&mut self, ms: u64) -> bool {
        let bundle = self.submit(Command::Bundle(self.now.as_millis() as u64));
        (0..ms / 100).any(|_| {
            self.run(100);
            self.proven(&bundle).is_some_and(|proven| proven.full)
        })
    }
}

/// An empty block on the chains of `parents`.
fn child(parents: &[(LedgerId, &Header)], time_ms: u64, rules: Rules) -> Header {
    let link =
        |&(ledger, parent): &(LedgerId, &Header)| Link { set: SetId { ledger, epoch: 0 }, parent: parent.hash() };
    let draft = Draft {
        height: parents.iter().map(|(_, parent)| parent.draft.height + 1).max().unwrap(),
        links: parents.iter().map(link).collect(),
        time_ms,
        body: rules.body_digest(&[]),
        ..parents[0].1.draft.clone()
    };
    Header { results: Tape::default().execute(&draft, &[]).unwrap().results, draft }
}

/// The same on one parent, with a command.
fn child_with(parent: &Header, ledgers: &[LedgerId], time_ms: u64, command: Command) -> Block {
    let (parents, entries) = (Vec::from_iter(ledgers.iter().map(|&ledger| (ledger, parent))), vec![command.entry()]);
    let draft = Draft { body: body_digest(&[entries[0].hash()]), ..child(&parents, time_ms, Rules::LATEST).draft };
    Block { header: Header { results: Tape::default().execute(&draft, &entries).unwrap().results, draft }, entries }
}

fn joint_child(parent: &Header, time_ms: u64) -> Header {
    child(&[(A, parent), (B, parent)], time_ms, Rules::LATEST)
}

#[test]
fn a_leader_cannot_keep_a_gateway_quiet_with_a_block_that_no_validator_is_shown() {
    let mut cluster = disjoint();
    let (leader, ballot, now) = (cluster.leader(), cluster.joint_ballot(), cluster.clock());
    // The leader's own replica stays ignorant of the entry, and its heartbeats go on.
    cluster.losing = Some(|from, message| from == GATEWAY && matches!(message, Message::Submit(_)));
    let (entries, bundle) = (vec![Command::Bundle(0).entry()], cluster.submit(Command::Bundle(0)));
    let draft = Draft { body: body_digest(&[bundle]), ..joint_child(&cluster.tip(A), now.wall_ms).draft };
    let header = Header { results: Tape::default().execute(&draft, &entries).unwrap().results, draft };
    let message = cluster.proposal(ballot, Block { header, entries });
    cluster.replica(GATEWAY).receive(secret(leader).identity(), message, now);
    cluster.run(3_000);
    assert!(cluster.proven(&bundle).is_some(), "{:?}", cluster.notes);
}

#[test]
fn nor_by_keeping_it_behind() {
    let mut cluster = disjoint();
    // The gateway has to fetch each block, and learns of the next decision meanwhile.
    cluster.losing = Some(|from, message| from == GATEWAY && matches!(message, Message::Submit(_)));
    cluster.starved.insert(GATEWAY);
    let bundle = cluster.submit(Command::Bundle(0));
    for number in 1..150 {
        cluster.replica(0).submit(Command::Bundle(number).entry()).unwrap();
        cluster.run(20);
    }
    assert!(cluster.proven(&bundle).is_some(), "{:?}", cluster.notes);
}

#[test]
fn a_leader_whose_blocks_reach_nobody_is_replaced_without_any_complaint() {
    let mut cluster = disjoint();
    let leader = cluster.leader();
    cluster.withholding.insert(leader);
    cluster.losing = Some(|_, message| matches!(message, Message::Complain(_) | Message::Blocks { .. }));
    assert!(cluster.commits_within(2_000), "{:?}", cluster.notes);
}

#[test]
fn a_leader_cannot_add_up_small_steps_of_time() {
    let mut cluster = disjoint();
    let leader = cluster.leader();
    cluster.load(3_000, |cluster, ms| {
        cluster.clock_errors_ms.insert(leader, ms as i64 * 100);
        assert!(cluster.lead_ms(A) <= TOLERANCE);
    });
    assert_ne!(cluster.leader(), leader);
    assert!(cluster.notes.iter().any(|(_, note)| matches!(note, Note::RefusedVote(_, VoteRefusal::TimeAhead))));
}

#[test]
fn nor_can_it_open_its_ballot_with_an_old_time() {
    let mut cluster = disjoint();
    let first = cluster.leader();
    cluster.kill(first);
    assert!(cluster.commits_within(2_000));
    let second = cluster.leader();

    let mut cluster = disjoint();
    cluster.clock_errors_ms.insert(second, -HOUR_MS);
    cluster.run(60_000);
    cluster.cut.insert(first);
    let (before, bundle) = (cluster.tip(A), cluster.submit(Command::Bundle(0)));
    for _ in 0..1_000 {
        cluster.run(5);
        if cluster.notes.iter().any(|(_, note)| matches!(note, Note::RefusedVote(_, VoteRefusal::TimeBehind))) {
            cluster.cut.clear();
        }
        assert!(cluster.tip(A) == before || cluster.lead_ms(A) >= -TOLERANCE);
    }
    assert!(cluster.cut.is_empty() && cluster.proven(&bundle).is_some());
}

#[test]
fn nor_hide_an_old_block_under_a_timely_one() {
    let mut cluster = disjoint();
    cluster.run(60_000);
    let tip = cluster.tip(A);
    let old = joint_child(&tip, tip.draft.time_ms);
    let timely = joint_child(&old, cluster.clock().wall_ms);
    assert_eq!(cluster.refusals_of(&[&old, &timely]), [VoteRefusal::TimeBehind; 8]);
    assert_eq!(cluster.tip(A), tip);
}

#[test]
fn nor_go_on_under_an_older_releases_rules() {
    let mut cluster = disjoint();
    let tip = cluster.tip(A);
    let block = child(&[(A, &tip), (B, &tip)], cluster.clock().wall_ms, Rules::V1);
    assert_eq!(cluster.refusals_of(&[&block]), [VoteRefusal::WrongRules; 8]);
}

#[test]
fn a_slow_clock_keeps_no_hold_alive_on_a_quiet_partition() {
    let mut cluster = disjoint();
    let (leader, due_ms) = (cluster.leader(), cluster.clock().wall_ms + 1_000);
    cluster.clock_errors_ms.insert(leader, -HOUR_MS);
    (0..8).for_each(|index| cluster.replica(index).app_mut().due_ms = Some(due_ms));
    cluster.run(1_000 + CLOCK_TOLERANCE_MS + 1_500);
    assert!(cluster.tip(A).draft.time_ms >= due_ms);
}

#[test]
fn a_chain_whose_time_is_ahead_goes_on_and_one_wrong_clock_in_four_does_not_stop_it() {
    let mut cluster = disjoint();
    cluster.clock_errors_ms.extend((0..8).map(|index| (index, HOUR_MS)));
    cluster.load(10, |_, _| {});
    let ahead_ms = cluster.tip(A).draft.time_ms;
    cluster.clock_errors_ms.clear();
    assert!(cluster.commits_within(500));
    assert_eq!(cluster.tip(A).draft.time_ms, ahead_ms);

    let mut cluster = disjoint();
    let leader = cluster.leader();
    cluster.clock_errors_ms.extend([(leader, HOUR_MS), ((leader + 4) % 8, -HOUR_MS)]);
    assert!(cluster.commits_within(5_000));
    assert!(cluster.lead_ms(A).abs() < 1_000);
}

#[test]
fn a_merge_does_not_inherit_the_time_of_a_partners_solo_blocks() {
    let mut cluster = disjoint();
    cluster.cut.extend(0..4);
    cluster.clock_errors_ms.extend((4..8).map(|index| (index, HOUR_MS)));
    cluster.submit(Command::Own(B, 0));
    cluster.run(5_000);
    assert!(cluster.lead_ms(B) > HOUR_MS / 2);
    cluster.cut.clear();
    cluster.clock_errors_ms.clear();
    assert!(cluster.commits_within(10_000));
    assert!(cluster.lead_ms(A).abs() < 1_000);
}

#[test]
fn a_merge_is_only_a_ballots_first_block() {
    let mut cluster = disjoint();
    let (tip, now) = (cluster.tip(A), cluster.clock().wall_ms);
    let solo = child(&[(A, &tip)], now, Rules::LATEST);
    let merge = child(&[(A, &solo), (B, &tip)], now, Rules::LATEST);
    assert_eq!(cluster.refusals_of(&[&solo, &merge]), [VoteRefusal::MergeNotFirst; 8]);
    assert_eq!(cluster.tip(A), tip);
}

#[test]
fn a_polka_whose_block_every_voter_has_lost_stops_nothing() {
    let mut cluster = disjoint();
    let (leader, tip, ballot, now) = (cluster.leader(), cluster.tip(A), cluster.joint_ballot(), cluster.clock());
    let lost = Statement { kind: Kind::OneB, ballot, height: tip.draft.height + 1, block: Hash::of("lost", &0) };
    // The votes themselves were synced. A log that lacked one would be old.
    for (disk, ledger) in cluster.disks.iter_mut().zip([A, A, A, A, B, B, B, B]) {
        let last = *disk.find(|record| matches!(record, Record::Voter { .. })).last().unwrap();
        let mut record = Record::read(disk, last).unwrap();
        let Record::Voter { votes, .. } = &mut record else { unreachable!() };
        votes.recall(ledger, &lost);
        record.append_to(disk);
    }
    let polka = Message::Quorum(cluster.quorum(lost, 0..8));
    (0..8).for_each(|index| cluster.start(index));
    (0..8).for_each(|index| cluster.replica(index).receive(secret(leader).identity(), polka.clone(), now));
    assert!(cluster.commits_within(3_000), "{:?}", cluster.notes);
}

#[test]
fn a_validator_that_is_needed_after_a_restart_votes_in_a_new_ballot_and_not_in_the_old() {
    let mut cluster = Cluster::base_chain(0..4);
    let [gone, restarted] = [2, 3].map(|step| (cluster.leader() + step) % 4);
    cluster.kill(gone);
    assert!(cluster.commits_within(1_000));
    cluster.start(restarted);
    assert!(cluster.commits_within(10_000));
    assert!(
        cluster.notes.contains(&(restarted, Note::TimedOut(TimeoutReason::Restarted)))
            && cluster.joint_ballot().term > 0
    );
}

/// A network of the last release was stopped a month ago, and one of its four validators never comes back. Of the others,
/// one is locked on a block, one has voted for it, and one has never seen it. Both voters went on to vote for a rival.
/// In the last case this release made the block, just after its parent.
#[test]
fn a_locked_tail_is_decided_however_old_it_is_and_even_if_its_polka_is_false() {
    for (is_provable, rules, age_ms) in
        [(true, Rules::V1, 10_000), (false, Rules::V1, 10_000), (false, Rules::LATEST, 2)]
    {
        let mut cluster = Cluster::base_chain(0..4);
        let (gone, tip, ballot) = (cluster.leader(), cluster.tip(A), cluster.joint_ballot());
        let [locked, voter, _] = [1, 2, 3].map(|step| (gone + step) % 4);
        let [block, rival] = [age_ms, 1].map(|ms| child(&[(A, &tip)], tip.draft.time_ms + ms, rules));

        let statement = Statement { kind: Kind::OneB, ballot, height: block.draft.height, block: block.hash() };
        let sets = cluster.replica(GATEWAY).sets().clone();
        let quorum = |statement: Statement, signing: &[usize]| {
            let signers = signed_by(&sets, statement.clone(), [locked, voter, gone].map(secret)).signers;
            Quorum { signers, ..signed_by(&sets, statement, signing.iter().copied().map(secret)) }
        };
        let (mark, next) = (Mark::of(&statement, A).unwrap(), Ballot { term: 1, ..statement.ballot.clone() });
        let polka = quorum(statement, &[locked, voter, gone][..2 + usize::from(is_provable)]);
        let timeout = Statement { kind: Kind::Timeout, ballot: next, height: 0, block: Hash::ZERO };
        let timeout_certificate = quorum(timeout, &[locked, voter, gone]);

        for index in [locked, voter] {
            let lock =
                Some(if index == locked { mark } else { Mark { height: mark.height - 1, block: tip.hash(), ..mark } });
            let votes = |voted| {
                let votes = BTreeMap::from([(A, Votes { voted: Some(voted), lock })]);
                Record::Votes(borsh::from_slice(&encode(&votes)).unwrap())
            };
            let logged = |header: &Header| Record::Block(Arc::new(Block { header: header.clone(), entries: vec![] }));
            let mut records = vec![logged(&block), votes(mark)];
            records.extend((index == locked).then(|| Record::Authenticated(polka.clone())));
            records.push(Record::Quorum(timeout_certificate.clone()));
            records.extend([logged(&rival), votes(Mark { rank: (0, 1, 0), block: rival.hash(), ..mark })]);
            records.iter().for_each(|record| _ = record.append_to(&mut cluster.disks[index]));
        }
        cluster.now += Duration::from_secs(30 * 86_400);
        (0..=GATEWAY).for_each(|index| cluster.start(index));
        cluster.kill(gone);
        assert!(cluster.commits_within(60_000), "{:?}", cluster.notes);
        assert_eq!(cluster.decided[&(A, block.draft.height)], block.hash());
    }
}

/// A lock that nobody can prove relies on its voters remembering that the block was timely.
#[test]
fn every_1b_is_in_the_log_though_no_2a_follows() {
    let mut cluster = disjoint();
    assert!(cluster.commits_within(1_000));
    cluster.run(300);
    cluster.losing = Some(|_, message| matches!(message, Message::Vote(..)));
    let (leader, block) = (cluster.leader(), joint_child(&cluster.tip(A), cluster.clock().wall_ms));
    cluster.refusals_of(&[&block]);
    for index in (0..4).filter(|&index| index != leader) {
        let disk = &mut cluster.disks[index];
        let voted = disk.recovered().into_iter().rev().find_map(|position| match Record::read(disk, position)? {
            Record::Voter { votes, .. } => votes.votes(A).voted,
            _ => None,
        });
        assert_eq!(voted.map(|vote| vote.block), Some(block.hash()));
    }
}

/// Everyone has restarted. A liar claims a lock on an old block that nobody voted for, and votes for no other, so views
/// fail for as long as a correct validator is cut off.
#[test]
fn a_false_lock_gets_no_old_block_decided_however_many_views_fail_after_a_restart() {
    let mut cluster = Cluster::base_chain(0..4);
    let (absent, tip, ballot) = (cluster.leader(), cluster.tip(A), cluster.joint_ballot());
    let header = child(&[(A, &tip)], tip.draft.time_ms + 2, Rules::LATEST);
    let mark = Mark { rank: ballot.rank(A).unwrap(), height: header.draft.height, block: header.hash() };
    let votes = BTreeMap::from([(A, Votes { voted: Some(mark), lock: Some(mark) })]);
    let records = [
        Record::Block(Arc::new(Block { header, entries: vec![] })),
        Record::Votes(borsh::from_slice(&encode(&votes)).unwrap()),
    ];
    records.iter().for_each(|record| _ = record.append_to(&mut cluster.disks[(absent + 1) % 4]));
    cluster.now += Duration::from_secs(60);
    (0..=GATEWAY).for_each(|index| cluster.start(index));
    cluster.cut.insert(absent);
    cluster.submit(Command::Bundle(0));
    cluster.run(300_000);
    assert!(cluster.joint_ballot().term > 6);
    cluster.cut.clear();
    assert!(cluster.commits_within(120_000), "{:?}", cluster.notes);
    assert_ne!(cluster.decided[&(A, mark.height)], mark.block);
}

/// Only one validator saw a ballot's first polka, and locked on it. Its disk then lost the polka, and kept the lock.
#[test]
fn a_lock_whose_polka_is_lost_is_decided_though_no_polka_of_its_rank_is_left() {
    let mut cluster = Cluster::base_chain(0..4);
    let (gone, tip, ballot) = (cluster.leader(), cluster.tip(A), Ballot { term: 1, ..cluster.joint_ballot() });
    let [locked, voter] = [1, 2].map(|step| (gone + step) % 4);
    let header = child(&[(A, &tip)], tip.draft.time_ms + 2, Rules::LATEST);
    let mark = Mark { rank: (0, 1, 0), height: header.draft.height, block: header.hash() };
    let certificate = cluster.quorum(Statement { kind: Kind::Timeout, ballot, height: 0, block: Hash::ZERO }, 0..4);
    let decided = Mark { rank: (0, 0, 0), height: tip.draft.height, block: tip.hash() };
    for (index, lock) in [(locked, mark), (voter, decided)] {
        let votes = BTreeMap::from([(A, Votes { voted: Some(mark), lock: Some(lock) })]);
        let records = [
            Record::Quorum(certificate.clone()),
            Record::Block(Arc::new(Block { header: header.clone(), entries: vec![] })),
            Record::Votes(borsh::from_slice(&encode(&votes)).unwrap()),
        ];
        records.iter().for_each(|record| _ = record.append_to(&mut cluster.disks[index]));
    }
    cluster.now += Duration::from_secs(60);
    (0..=GATEWAY).for_each(|index| cluster.start(index));
    cluster.kill(gone);
    assert!(cluster.commits_within(60_000), "{:?}", cluster.notes);
    assert_eq!(cluster.decided[&(A, mark.height)], mark.block);
}

/// The same lock, but the disk has kept the polka and lost the block, and restarts again before a peer supplies that.
#[test]
fn the_polka_behind_a_lock_outlasts_restarts_while_its_block_is_lost() {
    let mut cluster = Cluster::base_chain(0..4);
    let (gone, tip, ballot) = (cluster.leader(), cluster.tip(A), Ballot { term: 1, ..cluster.joint_ballot() });
    let [locked, voter] = [1, 2].map(|step| (gone + step) % 4);
    let header = child(&[(A, &tip)], tip.draft.time_ms + 2, Rules::LATEST);
    let mark = Mark { rank: (0, 1, 0), height: header.draft.height, block: header.hash() };
    let timeout = Statement { kind: Kind::Timeout, ballot, height: 0, block: Hash::ZERO };
    let statement = Statement { kind: Kind::OneB, height: mark.height, block: mark.block, ..timeout.clone() };
    let (certificate, polka) = (cluster.quorum(timeout, 0..4), cluster.quorum(statement, [gone, locked, voter]));
    let decided = Mark { rank: (0, 0, 0), height: tip.draft.height, block: tip.hash() };
    Record::Block(Arc::new(Block { header, entries: vec![] })).append_to(&mut cluster.disks[voter]);
    for (index, lock, polkas) in [(locked, mark, vec![polka]), (voter, decided, vec![])] {
        let votes = BTreeMap::from([(A, Votes { voted: Some(mark), lock: Some(lock) })]);
        let votes = borsh::from_slice(&encode(&votes)).unwrap();
        let records =
            [Record::Quorum(certificate.clone()), Record::Voter { votes, lost: vec![], polkas, authenticated: vec![] }];
        records.iter().for_each(|record| _ = record.append_to(&mut cluster.disks[index]));
    }
    cluster.now += Duration::from_secs(60);
    cluster.start(locked);
    (0..=GATEWAY).for_each(|index| cluster.start(index));
    cluster.kill(gone);
    let mut disk = cluster.disks[locked].copy();
    let has_polka = |record: &Record| match record {
        Record::Voter { polkas, .. } => polkas.iter().any(|polka| polka.statement.block == mark.block),
        _ => false,
    };
    assert!(disk.find(has_polka).len() >= 3, "each start logs it again");
    assert!(cluster.commits_within(60_000), "{:?}", cluster.notes);
    assert_eq!(cluster.decided[&(A, mark.height)], mark.block);
}

#[test]
fn a_false_time_makes_nobody_drop_records() {
    let mut cluster = disjoint();
    let (leader, ballot, now) = (secret(cluster.leader()).identity(), cluster.joint_ballot(), cluster.clock());
    let block = child_with(&cluster.tip(A), &[A, B], now.wall_ms + HOUR_MS as u64, Command::Pruning);
    let (hash, message) = (block.header.hash(), cluster.proposal(ballot, block));
    for index in 0..8 {
        cluster.replica(index).receive(leader, message.clone(), now);
        cluster.replica(index).tick(now);
        assert!(cluster.replica(index).block(&hash).is_none());
    }
    let timely = cluster.submit(Command::Pruning);
    cluster.run(5_000);
    assert!(cluster.proven(&timely).is_some(), "{:?}", cluster.notes);
}

#[test]
fn a_leader_cannot_propose_a_recovery() {
    let mut cluster = disjoint();
    let (leader, ballot, now) = (secret(cluster.leader()).identity(), cluster.joint_ballot(), cluster.clock());
    let block = child_with(&cluster.tip(A), &[A, B], now.wall_ms, Command::Recovery(set(A, 1, [0])));
    let (height, message) = (block.header.draft.height, cluster.proposal(ballot, block));
    (0..8).for_each(|index| cluster.replica(index).receive(leader, message.clone(), now));
    assert!(cluster.commits_within(5_000));
    assert_eq!(cluster.replica(GATEWAY).sets().latest(A).id.epoch, 0);
    assert!(cluster.notes.iter().any(|(_, note)| *note == Note::RefusedVote(height, VoteRefusal::Recovery)));
}
