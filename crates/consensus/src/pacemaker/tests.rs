use chimera_types::{Aggregate, Hash, Identity, Kind, SetId, Signers, Statement};

use super::timeouts::Exit;
use super::*;
use crate::durations::{HEARTBEAT, MARGIN_MIN};
use crate::outbox::Outbox;
use crate::testing::{A, B, Forest, context};
use crate::{Message, Note, Output, TimeoutReason};

/// One of A's validators, which leads none of the first views.
struct Bench {
    cx: Context,
    detector: FailureDetector,
    pacemaker: Pacemaker,
    situation: Situation,
    /// These neither send heartbeats nor answer probes.
    silent: Vec<Identity>,
    votes: Vec<View>,
    reasons: Vec<TimeoutReason>,
}

fn timeout_quorum(ledger: LedgerId, (term, round): View) -> Quorum {
    let ballot = Ballot { term, round, sets: vec![SetId { ledger, epoch: 0 }] };
    Quorum::new(
        Statement { kind: Kind::Timeout, ballot, height: 0, block: Hash::ZERO },
        Signers::default(),
        Aggregate([0; 48]),
    )
}

impl Bench {
    fn new() -> Bench {
        let leads_soon = |cx: &Context| (0..4).any(|term| cx.members.everyone().leader(term, 0) == cx.me);
        let cx = (0..4).map(context).find(|cx| !leads_soon(cx)).unwrap();
        let (mut detector, mut pacemaker) = (FailureDetector::default(), Pacemaker::new(&cx));
        pacemaker.restart(&cx);
        cx.members.everyone().members().for_each(|member| detector.on_message(&cx, member));
        let situation = Situation { reluctance: 1, affords_empty_blocks: true, ..Situation::default() };
        let mut bench =
            Bench { cx, detector, pacemaker, situation, silent: Vec::new(), votes: Vec::new(), reasons: Vec::new() };
        bench.watch();
        bench.decide();
        bench.run(100);
        bench
    }

    fn leader(&self, steps: u32) -> Identity {
        Exit::Term.leader(&self.cx, A, self.pacemaker.view(A), steps)
    }

    fn current_leader(&self) -> Identity {
        self.cx.members.leader(&self.pacemaker.ballot(&self.cx, A))
    }

    fn watch(&mut self) {
        self.detector.watch(&self.cx, &[self.current_leader()], &[self.current_leader()]);
    }

    fn enter(&mut self, view: View) {
        for ledger in if view.1 == 0 { vec![A, B] } else { vec![A] } {
            assert!(self.pacemaker.enter(&self.cx, &mut self.detector, ledger, view, &[timeout_quorum(ledger, view)]));
        }
        self.watch();
    }

    fn decide(&mut self) {
        let mut forest = Forest::new();
        let joint = self.pacemaker.view(A).1 == 0;
        let block = if joint { forest.joint(forest.root(), 0) } else { forest.solo(A, forest.root(), 0) };
        self.pacemaker.on_decided(&self.cx, A, &forest.node(block).block, joint, false);
    }

    /// Returns the views that got a timeout vote meanwhile.
    fn run(&mut self, ms: u64) -> Vec<View> {
        self.votes.clear();
        for _ in 0..ms / 10 {
            self.cx.now.monotonic += Duration::from_millis(10);
            let (leader, mut outbox) = (self.current_leader(), Outbox::default());
            if !self.silent.contains(&leader) {
                self.detector.on_message(&self.cx, leader);
                self.detector.on_heartbeat(&self.cx, leader, HEARTBEAT, HEARTBEAT);
            }
            self.pacemaker.on_timer(&self.cx, &mut outbox, &mut self.detector, A, &self.situation, &[]);
            for output in outbox.take() {
                match output {
                    Output::Send { message: Message::Vote(vote, _), .. } => {
                        let ballot = vote.statement.ballot;
                        assert!(ballot.ledgers().eq([A]), "a timeout vote names one ledger");
                        self.votes.push((ballot.term, ballot.round));
                    }
                    Output::Send { to, message: Message::Ping { .. }, .. } => {
                        let live = to.into_iter().filter(|peer| !self.silent.contains(peer));
                        live.for_each(|peer| self.detector.on_message(&self.cx, peer));
                    }
                    Output::Noted(Note::TimedOut(reason)) => self.reasons.push(reason),
                    _ => {}
                }
            }
        }
        self.votes.sort_unstable();
        self.votes.dedup();
        self.votes.clone()
    }
}

#[test]
fn a_leader_that_sends_heartbeats_stays_while_nothing_waits() {
    assert_eq!(Bench::new().run(30_000), []);
}

#[test]
fn a_silent_leader_is_voted_out_after_three_heartbeats_and_silent_successors_with_it() {
    for gone in 1..=2 {
        let mut bench = Bench::new();
        bench.silent = (0..gone).map(|steps| bench.leader(steps)).collect();
        assert_eq!(bench.run((HEARTBEAT + MARGIN_MIN).as_millis() as u64 - 10), []);
        let live = (1..).find(|&steps| !bench.silent.contains(&bench.leader(steps))).unwrap();
        assert_eq!(bench.run(10), (1..=live).map(|term| (term, 0)).collect::<Vec<_>>());
        assert_eq!(bench.reasons, [TimeoutReason::LeaderSilent]);
        assert_eq!(bench.pacemaker.heir(&bench.cx, &bench.detector, A), Some(bench.leader(live)));
    }
}

#[test]
fn without_progress_a_ledger_votes_for_the_term_and_then_for_a_solo_round_as_well() {
    let mut bench = Bench::new();
    bench.situation.undecided = true;
    assert_eq!(bench.run(700), []);
    assert_eq!(bench.run(700), [(1, 0)]);
    assert_eq!(bench.run(1_200), [(0, 1), (1, 0)]);

    // Progress ends both.
    bench.decide();
    assert_eq!(bench.run(700), []);
}

#[test]
fn new_terms_put_off_going_solo_only_if_their_leader_has_the_partner() {
    for (lacks_partner, goes_solo) in [(None, true), (Some(true), true), (Some(false), false)] {
        let mut bench = Bench::new();
        (bench.situation.undecided, bench.situation.lacks_partner) = (true, Some(true));
        assert_eq!(bench.run(700), [(1, 0)]);
        bench.enter((1, 0));
        bench.situation.lacks_partner = lacks_partner;
        assert_eq!(bench.run(400).contains(&(1, 1)), goes_solo);
    }
}

#[test]
fn a_vote_for_the_term_stands_in_the_first_solo_spell_only() {
    let mut bench = Bench::new();
    bench.situation.undecided = true;
    for (term, stands) in [(0, true), (1, false)] {
        bench.run(10_000);
        bench.enter((term, 1));
        assert_eq!(bench.run(100).contains(&(term + 1, 0)), stands);
        bench.enter((term + 1, 0));
    }
}

#[test]
fn a_validator_that_could_not_vote_in_a_term_does_not_ask_for_one() {
    let mut bench = Bench::new();
    (bench.situation.undecided, bench.situation.partly_rejoining) = (true, true);
    assert_eq!(bench.run(2_000), [(0, 1)]);
    assert_eq!(bench.pacemaker.would_follow(&bench.cx, &timeout_quorum(A, (1, 0)).statement.ballot, false), []);
}

#[test]
fn its_own_stall_is_not_held_against_the_leader_unless_it_has_made_the_blocks_too_old() {
    for (is_too_old, reasons) in [(false, &[][..]), (true, &[TimeoutReason::BlocksRefused])] {
        let mut bench = Bench::new();
        bench.situation.undecided = true;
        bench.run(10);
        bench.detector.expect_turn(&bench.cx, bench.cx.now.monotonic);
        bench.cx.now.monotonic += Duration::from_secs(6);
        bench.detector.on_clock(&bench.cx);
        bench.situation.refusing_since = is_too_old.then_some(bench.cx.now.monotonic);
        bench.run(800);
        assert_eq!(bench.reasons, reasons);
    }
}

#[test]
fn a_solo_round_that_has_done_its_work_votes_for_the_next_term() {
    let mut bench = Bench::new();
    bench.enter((0, 1));
    assert_eq!(bench.run(600), []);
    bench.decide();
    assert_eq!(bench.run(5_000), [(1, 0)]);

    // If that term fails too, the ledger goes solo again at once.
    bench.enter((1, 0));
    assert_eq!(bench.run(1_700), [(1, 1)]);
}

#[test]
fn failed_terms_double_the_deadline_and_use_up_the_patience_with_partners() {
    let mut bench = Bench::new();
    let deadline = |bench: &Bench| bench.pacemaker.deadline(&bench.cx, &bench.detector, A);
    let first = deadline(&bench);
    (1..=4).for_each(|term| bench.enter((term, 0)));
    assert_eq!(deadline(&bench), 4 * first);
    let partner = timeout_quorum(B, (5, 0)).statement.ballot;
    assert_eq!(bench.pacemaker.would_follow(&bench.cx, &partner, true), []);
    assert_eq!(bench.run(3_200), [(4, 1)]);

    bench.decide();
    assert_eq!(deadline(&bench), first);
    assert_eq!(bench.run(10), []);
    assert_eq!(bench.pacemaker.would_follow(&bench.cx, &partner, true), [A]);
}

#[test]
fn a_third_of_the_own_ledger_is_joined_and_only_a_quorum_of_a_partner_is_seconded() {
    let mut bench = Bench::new();
    let follows = |bench: &Bench, ledger, view, is_quorum| {
        bench.pacemaker.would_follow(&bench.cx, &timeout_quorum(ledger, view).statement.ballot, is_quorum) == [A]
    };
    assert!(follows(&bench, A, (1, 0), false) && follows(&bench, A, (0, 1), false) && follows(&bench, B, (1, 0), true));
    assert!(!follows(&bench, B, (1, 0), false) && !follows(&bench, B, (0, 1), true));
    bench.enter((0, 1));
    assert!(!follows(&bench, B, (1, 0), true), "a partner must not end a ledger's solo work");
}

#[test]
fn a_term_needs_a_quorum_of_every_ledger_and_a_later_one_will_do() {
    let Bench { cx, mut pacemaker, .. } = Bench::new();
    pacemaker.on_term_quorum(&cx, timeout_quorum(B, (u32::MAX, 0)));
    assert_eq!(pacemaker.certified_term(&cx, cx.ledgers()), None);
    pacemaker.on_term_quorum(&cx, timeout_quorum(A, (2, 0)));
    pacemaker.on_term_quorum(&cx, timeout_quorum(A, (1, 0)));
    assert_eq!(pacemaker.certified_term(&cx, cx.ledgers()).map(|(term, quorums)| (term, quorums.len())), Some((2, 2)));
}

#[test]
fn a_handoff_is_voted_for_at_once_and_passes_over_others_only_after_a_good_tenure() {
    let mut bench = Bench::new();
    bench.decide();
    bench.pacemaker.on_heartbeat(&bench.cx, A, Some(3));
    assert_eq!(bench.run(10), [(1, 0)]);
    bench.pacemaker.on_heartbeat(&bench.cx, A, None);
    assert_eq!(bench.run(TENURE_MIN.as_millis() as u64), []);
    bench.pacemaker.on_heartbeat(&bench.cx, A, Some(3));
    assert_eq!(bench.run(10), [(1, 0), (2, 0), (3, 0)]);
}

#[test]
fn a_busy_leader_hands_off_after_its_tenure_but_not_to_one_that_was_evicted() {
    let mut bench = Bench::new();
    let handoff = |bench: &Bench, fitness| bench.pacemaker.handoff(&bench.cx, A, fitness, |_| true);
    bench.run(TENURE_MIN.as_millis() as u64);
    assert_eq!(handoff(&bench, Fitness::Busy), None);
    bench.run(TENURE.as_millis() as u64);
    assert_eq!((handoff(&bench, Fitness::Busy), handoff(&bench, Fitness::Idle)), (Some(1), None));
    let evicted = bench.leader(1);
    bench.pacemaker.evictions.add(evicted, bench.cx.now.monotonic);
    assert_eq!(handoff(&bench, Fitness::Busy), Some(2));
}

#[test]
fn a_leader_that_never_hands_off_is_voted_out() {
    let mut bench = Bench::new();
    bench.situation.undecided = true;
    for _ in 0..2 * TENURE.as_secs() * 2 + 1 {
        bench.decide();
        bench.run(500);
    }
    assert_eq!(bench.reasons, [TimeoutReason::TenureOver]);
}

#[test]
fn so_is_one_that_pauses_after_each_block_but_not_one_that_has_little_to_do() {
    for (gap, reasons) in [(TENURE_MIN / 10, &[TimeoutReason::TenureOver][..]), (TENURE_MIN * 2, &[])] {
        let mut bench = Bench::new();
        for _ in 0..2 * TENURE.as_secs() / gap.as_secs() + 2 {
            bench.decide();
            bench.run(gap.as_millis() as u64);
        }
        assert_eq!(bench.reasons, reasons);
    }
}

#[test]
fn a_leader_that_has_asked_for_needless_snapshots_cannot_choose_its_successor() {
    let mut bench = Bench::new();
    bench.run(TENURE_MIN.as_millis() as u64 * 19 / 20);
    let mut steps = |requests: u64| {
        (0..requests).for_each(|_| bench.pacemaker.on_needless_request(A));
        bench.pacemaker.on_heartbeat(&bench.cx, A, Some(3));
        bench.pacemaker.pace(A).handoff
    };
    assert_eq!([steps(0), steps(3 * chimera_types::REQUESTS_PER_SNAPSHOT)], [Some(3), Some(1)]);
}

#[test]
fn leaders_cannot_keep_passing_over_validators_that_are_up() {
    for (are_up, expected) in [(true, [3, 1, 1]), (false, [3, 3, 3])] {
        let mut bench = Bench::new();
        let steps = [(); 3].map(|()| {
            bench.decide();
            bench.run(TENURE.as_millis() as u64);
            bench.pacemaker.on_heartbeat(&bench.cx, A, Some(3));
            let steps = bench.pacemaker.pace(A).handoff.unwrap();
            let passed_over = [bench.leader(1), bench.leader(2)];
            bench.cx.me =
                (0..4).map(|index| context(index).me).find(|me| (0..4).all(|n| bench.leader(n) != *me)).unwrap();
            bench.silent = if are_up { Vec::new() } else { passed_over.into() };
            bench.enter((bench.pacemaker.view(A).0 + steps, 0));
            steps
        });
        assert_eq!(steps, expected);
    }
}

#[test]
fn a_handoff_that_is_cut_short_for_fairness_stops_only_at_a_validator_that_is_up() {
    for is_up in [true, false] {
        let mut bench = Bench::new();
        bench.pacemaker.slights.note(vec![bench.cx.me], 0);
        bench.run(TENURE_MIN.as_millis() as u64);
        bench.silent.extend((!is_up).then_some(bench.leader(1)));
        let will_do = |next| next != bench.leader(0) && !bench.silent.contains(&next);
        let steps = (1..SKIPS_MAX).find(|&steps| will_do(bench.leader(steps))).unwrap();
        bench.pacemaker.on_heartbeat(&bench.cx, A, Some(SKIPS_MAX));
        bench.run(10);
        // The leader carries on meanwhile.
        bench.pacemaker.on_heartbeat(&bench.cx, A, None);
        assert_eq!(bench.run(700).last(), Some(&(steps, 0)));
    }
}

#[test]
fn a_verdict_is_given_up_only_once_it_has_failed_under_leaders_with_a_third_of_the_weight() {
    let mut bench = Bench::new();
    bench.situation.unrecorded_verdict = Some(5..9);
    let leader = |round| bench.cx.members.leader_at(A, (0, round));
    let mut rounds: Vec<_> = (1..).filter(|&round| leader(round) == leader(1)).take(3).collect();
    rounds.extend((rounds[2]..).filter(|&round| leader(round) != leader(1)).take(2));
    let hopeless = rounds.into_iter().map(|round| {
        bench.enter((0, round));
        bench.run(10);
        [5, 6].map(|settled| bench.pacemaker.is_verdict_hopeless(&bench.cx, A, settled))
    });
    assert!(hopeless.eq([[false; 2], [false; 2], [false; 2], [false; 2], [true, false]]));
}

#[test]
fn crowded_leaders_hand_off_ever_less_often() {
    let (mut bench, mut tenures) = (Bench::new(), Vec::new());
    for term in 1..=4 {
        let began = bench.cx.now.monotonic;
        while bench.pacemaker.handoff(&bench.cx, A, Fitness::Crowded, |_| true).is_none() {
            bench.decide();
            bench.run(100);
        }
        tenures.push((bench.cx.now.monotonic - began + Duration::from_millis(100)).as_secs());
        bench.pacemaker.on_heartbeat(&bench.cx, A, Some(1));
        bench.enter((term, 0));
        bench.pacemaker.evictions = Evictions::default();
    }
    assert_eq!(tenures, [10, 20, 40, 60]);
}

#[test]
fn a_validator_blames_no_leader_while_it_rejoins_nor_for_some_seconds_after_its_start() {
    let mut bench = Bench::new();
    bench.pacemaker.restart(&bench.cx);
    (bench.situation.rejoining, bench.situation.omitted_since) = (true, Some(bench.cx.now.monotonic));
    assert_eq!(bench.run(10_000), []);
    bench.situation.rejoining = false;
    assert_eq!(bench.run(2_900), []);
    assert_eq!(bench.run(200), [(1, 0)]);
}

#[test]
fn blocks_without_the_awaited_verdict_do_not_save_a_solo_leader_but_each_verdict_does() {
    // In the last case the leader records one block at a time of the many that it could.
    for (verdicts_per_block, open, is_replaced) in [(0, 1, true), (1, 1, false), (1, 1_000, true)] {
        let mut bench = Bench::new();
        bench.enter((0, 1));
        let mut votes = Vec::new();
        for block in 0..20 {
            bench.decide();
            let settled = block * verdicts_per_block;
            bench.situation.unrecorded_verdict = Some(settled..settled + open);
            votes.extend(bench.run(300));
        }
        assert_eq!(votes.contains(&(0, 2)), is_replaced);
    }
}

#[test]
fn no_verdict_is_given_up_for_leaders_that_have_crashed() {
    let mut bench = Bench::new();
    bench.situation.unrecorded_verdict = Some(5..9);
    for round in 1..=8 {
        bench.enter((0, round));
        bench.run(10);
        bench.detector.on_broken(&bench.cx, bench.cx.members.leader_at(A, (0, round)));
    }
    assert!(!bench.pacemaker.is_verdict_hopeless(&bench.cx, A, 5));
}
