use chimera_types::{Genesis, Hash, Kind, Network, Scheme, Signature, Statement, ValidatorSet};

use super::*;
use crate::durations::{HEARTBEAT, MARGIN_MIN, SURVEY_INTERVAL};
use crate::testing::{A, Forest, JOINT, NETWORK, context, secret, set};
use crate::{Config, WINDOW};

const ROUND_TRIP: Duration = Duration::from_millis(80);

/// Both ledgers have validators 0 to 13. The first seven are near the leader, and the others far.
fn placed(index: u8) -> Context {
    let (mut genesis, plain): (Genesis, _) = (NETWORK.genesis().clone(), context(index));
    let region = |index: usize| if index < 7 { "a-near" } else { "b-far" };
    for (ledger, id) in genesis.ledgers.iter_mut().zip(0..) {
        let mut set = ValidatorSet::clone(&set(id, 0, 0..14));
        set.validators
            .iter_mut()
            .enumerate()
            .for_each(|(index, validator)| validator.card.region = region(index).into());
        ledger.set = set.into();
    }
    let trips = |from: &str| ["a-near", "b-far"].map(|to| (to.into(), if to == from { 1 } else { 80 })).into();
    genesis.round_trips_ms = ["a-near", "b-far"].map(|from| (from.into(), trips(from))).into();
    let network = Network::with_scheme(genesis, Scheme::Simulated).unwrap();
    Context::new(Config { network, partition: JOINT, region: region(index.into()).into(), ..plain.config }, plain.now)
}

fn far() -> impl Iterator<Item = Identity> {
    (7..14).map(|index| secret(index).identity())
}

/// A leader that proposes every 10 ms, to members who vote at once unless they are `gone` or `unserved`.
struct Leader {
    cx: Context,
    detector: FailureDetector,
    planner: Planner,
    height: Height,
    gone: Vec<Identity>,
    unserved: Vec<Identity>,
    /// These vote on each block only after the next two have been proposed.
    lagging: Vec<Identity>,
}

impl Leader {
    fn new() -> Leader {
        let cx = placed(0);
        let planner = Planner::new(&cx, cx.members.everyone().clone(), &Route::default());
        let (detector, gone, unserved, lagging) = Default::default();
        Leader { cx, detector, planner, height: 0, gone, unserved, lagging }
    }

    fn run(&mut self, time: Duration) -> Route {
        let mut route = Route::default();
        for _ in 0..time.as_millis() / 10 {
            (self.cx.now.monotonic, self.height) = (self.cx.now.monotonic + Duration::from_millis(10), self.height + 1);
            route = self.planner.plan(
                &self.cx,
                &self.detector,
                self.height,
                &Outlook { margin: MARGIN_MIN, may_stand_by: true },
            );
            self.planner.on_proposal(self.height, self.cx.now.monotonic);
            let ballot = self.cx.members.ballot_at(A, (0, 0));
            let vote = Statement { kind: Kind::OneB, ballot, height: self.height, block: Hash::ZERO };
            for member in self.cx.members.everyone().members().filter(|member| !self.gone.contains(member)) {
                self.detector.on_message(&self.cx, member);
                match self.unserved.contains(&member) {
                    true => self.planner.on_ack(&member, Lack::Polka, MARGIN_MIN, self.cx.now.monotonic),
                    false => {
                        let height = self.height - 2 * u64::from(self.lagging.contains(&member));
                        self.planner.on_vote(&self.cx, &member, &Statement { height, ..vote.clone() });
                    }
                }
            }
        }
        route
    }
}

#[test]
fn a_silent_aggregator_is_replaced_by_one_who_answers_and_the_absent_relay_nothing() {
    let mut leader = Leader::new();
    let before = leader.run(Duration::from_secs(1));
    assert!(before.absent.is_empty() && !before.on_standby.is_empty());
    let (placement, aggregator) = (leader.cx.members.everyone().clone(), before.aggregators[1]);
    let trunks = before.tree(&placement, "b-far", 0).unwrap().fed_by(0, &|_| false);
    leader.gone = [vec![aggregator], trunks].concat();
    leader.unserved = far().collect();

    // A standby is missed only once it has been woken.
    let after = leader.run(2 * (ROUND_TRIP + MARGIN_MIN + HEARTBEAT));
    assert!(far().all(|member| after.calls_absent(&placement, &member) == leader.gone.contains(&member)));
    assert!(!leader.gone.contains(&after.aggregators[1]) && after.on_standby.is_empty());
    let tree = after.tree(&placement, "b-far", 0).unwrap();
    for gone in &leader.gone {
        assert!(tree.fed_by(tree.place_of(gone).unwrap(), &|_| false).iter().all(|fed| leader.gone.contains(fed)));
    }
}

#[test]
fn an_aggregator_that_votes_and_serves_nobody_is_replaced_but_not_for_a_few_complaints() {
    let mut leader = Leader::new();
    let aggregator = leader.run(Duration::from_secs(1)).aggregators[1];
    leader.unserved = far().filter(|member| *member != aggregator).take(1).collect();
    assert_eq!(leader.run(Duration::from_secs(1)).aggregators[1], aggregator);
    leader.unserved = far().filter(|member| *member != aggregator).collect();
    assert_ne!(leader.run(ROUND_TRIP + 2 * MARGIN_MIN).aggregators[1], aggregator);
}

#[test]
fn an_aggregator_that_answers_later_than_its_neighbours_is_replaced_and_its_successor_stays_for_a_while() {
    let mut leader = Leader::new();
    let mut aggregators = vec![leader.run(Duration::from_secs(1)).aggregators[1]];
    // The work makes whoever does it slow.
    for _ in 0..10 * 12 {
        let (now, current) = (leader.cx.now.monotonic, aggregators[aggregators.len() - 1]);
        for peer in leader.planner.survey(now) {
            let sent = now - ROUND_TRIP - Duration::from_millis(if peer == current { 10 } else { 1 });
            leader.detector.on_pong(&leader.cx, peer, sent.as_micros() as u64);
        }
        aggregators.push(leader.run(SURVEY_INTERVAL).aggregators[1]);
    }
    let spells: Vec<_> = aggregators.chunk_by(|one, next| one == next).map(<[_]>::len).collect();
    assert_eq!(spells, [31, 40, 50]);
}

#[test]
fn standbys_make_up_for_a_voter_that_is_always_a_little_late() {
    let mut leader = Leader::new();
    let on_standby = leader.run(Duration::from_secs(1)).on_standby;
    let everyone = leader.cx.members.everyone().clone();
    let voter = everyone.regions[0].seats.iter().rfind(|&&seat| !on_standby.contains(seat)).unwrap();
    leader.lagging = vec![everyone.member(*voter)];
    leader.run(Duration::from_secs(1));
    leader.planner.survey(leader.cx.now.monotonic);
    assert!(leader.run(HEARTBEAT).on_standby.iter().count() < on_standby.iter().count());
}

#[test]
fn only_a_leader_that_hears_almost_nobody_is_deaf() {
    for (gone, deaf) in [(7..14, false), (1..14, true)] {
        let mut leader = Leader::new();
        leader.run(Duration::from_secs(1));
        leader.gone = gone.map(|index| secret(index).identity()).collect();
        leader.run(ROUND_TRIP + 2 * MARGIN_MIN);
        assert_eq!(leader.planner.is_deaf(MARGIN_MIN, leader.cx.now.monotonic), deaf);
    }
}

#[test]
fn one_that_has_stopped_proposing_for_want_of_a_quorum_is_not() {
    let mut leader = Leader::new();
    leader.gone = far().collect();
    leader.run(Duration::from_secs(1));
    assert!(!leader.planner.is_deaf(MARGIN_MIN, leader.cx.now.monotonic + Duration::from_secs(1)));
}

/// A chain of proposals, from height 1.
fn proposals(cx: &Context, route: &Route, count: Height) -> Vec<Arc<Proposal>> {
    let (mut forest, ballot) = (Forest::new(), cx.members.ballot_at(A, (0, 0)));
    let mut tip = forest.root();
    let next = |_| {
        tip = forest.joint(tip, 0);
        let (ballot, block, route) = (ballot.clone(), forest.node(tip).block.clone(), route.clone());
        Arc::new(Proposal { ballot, block, route, more: true, signature: Signature([0; 64]), quorums: Vec::new() })
    };
    (0..count).map(next).collect()
}

#[test]
fn a_member_that_lacks_an_announced_proposal_asks_its_aggregator_and_later_the_leader() {
    let route = Route { on_standby: Signers::default(), ..Leader::new().run(Duration::from_secs(1)) };
    let mut cx = (7..14).map(placed).find(|cx| cx.me != route.aggregators[1]).unwrap();
    let (mut overlay, mut outbox, chain) = (Overlay::new(&cx), Outbox::default(), proposals(&cx, &route, 3));
    for proposal in [&chain[2], &chain[0]] {
        assert!(overlay.relay(&cx, &mut outbox, &FailureDetector::default(), proposal, [].into_iter(), |_| true));
    }
    assert!(!overlay.relay(&cx, &mut outbox, &FailureDetector::default(), &chain[0], [].into_iter(), |_| true));
    outbox.take();

    let (ballot, quorums) = (chain[0].ballot.clone(), Vec::new());
    let heartbeat = Heartbeat {
        ballot,
        tip: Some(3),
        first: 1,
        route,
        idle: false,
        dormant: false,
        margin_ms: 0,
        bulky: false,
        stalled: false,
        handoff: None,
        account_rate: None,
        quorums,
    };
    let mut asked = Vec::new();
    for _ in 0..8 {
        overlay.on_heartbeat(
            &cx,
            &mut outbox,
            &heartbeat,
            Holdings { executed: 1, voted: Some(Progress { block: 1, polka: 0 }) },
            MARGIN_MIN,
        );
        let resends = |(_, message): &(_, Message)| {
            matches!(message, Message::Ack { lack: Lack::Proposals { from: 2, resend: true }, .. })
        };
        asked.push(outbox.take_messages().into_iter().filter(resends).map(|(peer, _)| peer).collect::<Vec<_>>());
        cx.now.monotonic += HEARTBEAT;
    }
    let [leader, aggregator] = heartbeat.route.aggregators[..] else { panic!("there are two regions") };
    assert_eq!([&asked[0], &asked[1], &asked[7]], [&vec![], &vec![aggregator], &vec![aggregator, leader]]);
}

#[test]
fn a_second_copy_that_is_lost_too_is_followed_by_a_third() {
    let (cx, peer, mut outbox) = (placed(0), secret(8).identity(), Outbox::default());
    let (mut resender, now) = (Resender::default(), cx.now.monotonic);
    assert!(resender.keep(&proposals(&cx, &Route::default(), 1)[0], now));
    let is_answered = |&beat: &u32| {
        resender.resend(&mut outbox, peer, 0, false, now + beat * Duration::from_millis(100));
        !outbox.take_messages().is_empty()
    };
    assert_eq!((0..50).filter(is_answered).collect::<Vec<_>>(), [0, 20, 40]);
}

#[test]
fn a_proposal_is_sent_again_once_and_the_next_ones_directly_for_a_while() {
    let (cx, peer, mut outbox) = (placed(0), secret(8).identity(), Outbox::default());
    let (mut resender, now, chain) = (Resender::default(), cx.now.monotonic, proposals(&cx, &Route::default(), WINDOW));
    chain.iter().for_each(|proposal| assert!(resender.keep(proposal, now)));
    assert!(!resender.keep(&chain[0], now), "it is too old to be kept");
    for expected in [3, 0] {
        resender.resend(&mut outbox, peer, WINDOW - 2, false, now);
        assert_eq!(outbox.take_messages().len(), expected);
    }
    assert_eq!(resender.fed(&chain[0], &[], now), [peer]);
    assert_eq!(resender.fed(&chain[0], &[], now + DIRECT_FEED_MIN), []);
}
