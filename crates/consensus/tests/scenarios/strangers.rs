//! Whom an opened partition tells that it exists.

use std::sync::Arc;

use chimera_consensus::{Message, Output, Standing, ask_stranger};
use chimera_types::testing::sum_of_votes;
use chimera_types::*;

use crate::cluster::{A, B, Cluster, GATEWAY, secret, set};
use crate::fakes::{ACCOUNT, Command};
use crate::openings::{begin, hand_over, opened};

const STRANGER: usize = 99;

fn questions(partition: PartitionId) -> Vec<Message> {
    let first = SetId { ledger: A, epoch: 0 };
    let [own, partners, later] =
        [set(A, 0, 0..4), set(B, 0, 4..8), set(B, 7, 4..8)].map(|set| Handover::opening(partition, set));
    vec![
        Message::FetchOpening(first),
        Message::FetchLine(first),
        Message::FetchSteps { after: vec![first], count: 1 },
        Message::Follow { proposals: true, dormant: false },
        Message::Reading,
        Message::RollCall(Default::default()),
        Message::Quorum(own.decision.clone()),
        Message::Acquaintance(vec![own.decision, partners.decision.clone()]),
        Message::Acquaintance(vec![later.decision.clone()]),
        Message::Handovers(vec![Arc::new(partners)]),
        Message::Handovers(vec![Arc::new(later)]),
        // It has an account's key, and not its signature.
        Message::Introduce(vec![(ACCOUNT.identity(), Signature([0; 64]))]),
        Message::FetchOpening(first),
    ]
}

/// All that comes of a message for the stranger, at the first validator.
fn answers_to(cluster: &mut Cluster, message: Message) -> Vec<Message> {
    let (stranger, now, replica) = (secret(STRANGER).identity(), cluster.clock(), cluster.replica(0));
    replica.receive(stranger, message, now);
    replica.tick(now);
    let answer = |output| match output {
        Output::Send { to, message, .. } if to.contains(&stranger) => Some(message),
        Output::RollCall { bytes, .. } => Some(Message::RollCall(bytes)),
        _ => None,
    };
    replica.outputs().into_iter().filter_map(answer).collect()
}

#[test]
fn a_stranger_gets_the_same_whether_a_partition_has_both_sides_one_or_none() {
    for sides in 0..=2 {
        let mut cluster = Cluster::unopened(0..4, 4..8);
        [(A, 0..4), (B, 4..8)]
            .into_iter()
            .take(sides)
            .for_each(|(ledger, own)| begin(&mut cluster, (ledger, 0), own, Standing::Ready));
        cluster.run(2_000);
        let (partition, mut asked) = (cluster.replica(0).sets().partition(), 0);
        for question in questions(partition) {
            let due = Vec::from_iter(ask_stranger(&cluster.network, &cluster.lineages[0], partition, &question));
            asked += due.len();
            assert_eq!(answers_to(&mut cluster, question), due, "with {sides} sides");
        }
        assert_eq!(asked, 2);
    }
}

#[test]
fn only_a_quorums_signature_shows_that_a_stranger_knows_of_the_partition() {
    let mut cluster = opened();
    cluster.run(2_000);
    let opening = cluster.replica(0).sets().opening(B).unwrap().clone();
    let (statement, partition) = (&opening.decision.statement, opening.header.draft.partition);
    let voters = Committee::new(Scheme::Simulated, vec![opening.set.clone()]);
    let [here, elsewhere] = [partition, cluster.network.base_chain(B)].map(|id| statement.digest(&cluster.network, id));
    let is_answered = [(here, 4..6), (elsewhere, 4..8), (here, 5..8)].map(|(digest, keys)| {
        let shown = sum_of_votes(&voters, &digest, statement.clone(), keys.map(secret)).unwrap();
        answers_to(&mut cluster, Message::Acquaintance(vec![shown]));
        !answers_to(&mut cluster, Message::FetchOpening(opening.set.id)).is_empty()
    });
    assert_eq!(is_answered, [false, false, true]);
}

/// Neither side knows a living validator of the other, and the partition admits no account until they have met.
#[test]
fn a_gateway_brings_two_sides_together_that_opened_after_replacing_all_their_validators() {
    let mut cluster = Cluster::unopened(0..4, 4..8);
    (0..8).chain([GATEWAY]).for_each(|index| cluster.kill(index));
    for (ledger, members) in [(A, 8..10), (B, 10..12)] {
        for informed in [members.clone(), GATEWAY..GATEWAY + 1] {
            hand_over(&cluster, ledger, members.clone(), informed);
        }
        members.clone().for_each(|index| cluster.replica(index).app_mut().awaits_admission = true);
        begin(&mut cluster, (ledger, 1), members, Standing::Ready);
    }
    cluster.tape.awaits_admission = true;
    cluster.start(GATEWAY);
    cluster.run(5_000);
    assert!(![A, B].iter().any(|&ledger| cluster.replica(GATEWAY).sets().has_begun(ledger)));

    for (index, ledger) in [(8, A), (9, A), (10, B), (11, B)] {
        cluster.replica(index).app_mut().has_pulled = true;
        cluster.replica(index).submit(Command::Own(ledger, index as u64).entry()).unwrap();
    }
    cluster.run(30_000);
    cluster.replica(8).submit(Command::Admission.entry()).unwrap();
    cluster.run(10_000);
    assert!(cluster.load(200, |_, _| {}) <= 160);
}
