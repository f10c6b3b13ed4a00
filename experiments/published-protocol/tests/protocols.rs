use published_protocol::published::{self, Acceptor};
use published_protocol::stall::{self, A, B};
use published_protocol::{stricter, traffic};

#[test]
fn the_published_rules_decide_on_a_good_network_and_keep_to_it() {
    let mut network = published::Network::new(stall::learners());
    for value in ["v", "w"] {
        network.run(&stall::perfect(value));
        network.heal();
        assert_eq!([A, B].map(|learner| network.decisions(learner)), [["v"].into(), ["v"].into()]);
    }
}

#[test]
fn the_published_rules_stall_a_learner_with_no_faults() {
    let mut network = published::Network::new(stall::learners());
    stall::opening().iter().for_each(|step| network.run(step));
    network.heal();
    let healed = network.sent.len();
    for value in ["v", "w", "other"].repeat(4) {
        network.run(&stall::perfect(value));
        network.heal();
    }
    assert_eq!(network.decisions(B), ["w"].into());
    assert_eq!(network.decisions(A), [].into());
    // Only a 2a for A could bury the votes that hold it back, so later ballots would fare no better.
    assert!(!network.sent[healed..].iter().any(|message| message.is_2a_for(A)));
}

#[test]
fn catching_a_shared_acceptor_disconnects_the_learners_and_ends_the_stall() {
    let mut network = published::Network::new(stall::learners());
    stall::opening().iter().for_each(|step| network.run(step));
    let second_proposal = network.sent.iter().find(|message| message.ballot == 2).unwrap();
    let twin = Acceptor::new(2).receive(&network.learners, second_proposal).unwrap();
    network.sent.push(twin);
    network.heal();
    network.run(&stall::perfect("v"));
    assert_eq!(network.decisions(A), ["v"].into());
}

#[test]
fn chimera_finishes_on_the_same_schedule() {
    for value in ["v", "w", "other"] {
        let mut network = stricter::Network::new(stall::learners());
        stall::opening().iter().for_each(|step| network.run(step, &[A, B]));
        network.run(&stall::perfect(value), &[A, B]);
        assert_eq!([A, B].map(|learner| network.decisions(learner)), [[value].into(), [value].into()]);
    }
}

/// The same 2a are then sent as under the published rules, but each binds one ledger only.
#[test]
fn chimera_finishes_when_those_ballots_are_solo() {
    let mut network = stricter::Network::new(stall::learners());
    let [first, second] = stall::opening();
    network.run(&first, &[A]);
    network.run(&second, &[B]);
    network.run(&stall::perfect("other"), &[A]);
    assert_eq!(network.decisions(A), [].into());
    network.run(&stall::perfect("v"), &[A]);
    assert_eq!([A, B].map(|learner| network.decisions(learner)), [["v"].into(), ["w"].into()]);
}

#[test]
fn chimera_sends_less_than_all_to_all() {
    let (theirs, ours) = (traffic::published(16, false), traffic::chimera(16, 5, 20));
    assert_eq!(theirs.messages, (1 + 2 * 16) * 15);
    assert!(ours.messages < theirs.messages && ours.bytes < theirs.bytes, "{ours:?} against {theirs:?}");
}
