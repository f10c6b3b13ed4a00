//! Each test shows a replica a forgery, which it must ignore, and then the real thing, which it must act on.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use chimera_consensus::{Manifest, Message, Now, Output, Proposal, Route};
use chimera_types::testing::signed_by;
use chimera_types::*;

use crate::cluster::{A, Cluster, GATEWAY, secret};
use crate::disjoint;
use crate::fakes::{ACCOUNT, Command, Tape};

const EVERYONE: Range<usize> = 0..8;
const UNKNOWN_PEER: usize = 20;

/// A cluster at rest, one of its validators that doesn't lead, and the block that could come next.
struct Scene {
    cluster: Cluster,
    sets: Sets,
    leader: usize,
    target: usize,
    block: Block,
}

impl Scene {
    fn new() -> Scene {
        let mut cluster = disjoint();
        cluster.load(10, |_, _| {});
        let (leader, gateway) = (cluster.leader(), cluster.replica(GATEWAY));
        let (sets, (height, parent)) = (gateway.sets().clone(), gateway.decided(A));
        let links = sets.latest_ids().into_iter().map(|set| Link { set, parent }).collect();
        let below = gateway.block(&parent).unwrap().header.draft.clone();
        let draft = Draft { height: height + 1, links, body: body_digest(&[]), ..below };
        let header = Header { results: Tape::default().execute(&draft, &[]).unwrap().results, draft };
        Scene { cluster, sets, leader, target: (leader + 1) % 8, block: Block { header, entries: Vec::new() } }
    }

    /// What the target sends once it has the message.
    fn answers(&mut self, from: usize, message: Message) -> Vec<(Vec<Identity>, Message)> {
        self.cluster.now += Duration::from_millis(20);
        let now = Now { monotonic: self.cluster.now, wall_ms: self.cluster.now.as_millis() as u64 };
        let replica = self.cluster.replica(self.target);
        replica.receive(secret(from).identity(), message, now);
        replica.tick(now);
        let sent = |output| if let Output::Send { to, message, .. } = output { Some((to, message)) } else { None };
        replica.outputs().into_iter().filter_map(sent).collect()
    }

    fn votes(&mut self, kind: Kind, message: Message) -> bool {
        let statement = self.statement(kind);
        let is_vote = |(_, sent): &(_, Message)| matches!(sent, Message::Vote(vote, _) if vote.statement == statement);
        self.answers(self.leader, message).iter().any(is_vote)
    }

    fn statement(&self, kind: Kind) -> Statement {
        let (header, ballot) = (&self.block.header, Ballot { term: 0, round: 0, sets: self.sets.latest_ids() });
        Statement { kind, ballot, height: header.draft.height, block: header.hash() }
    }

    fn proposal(&self, signer: usize) -> Message {
        let mut proposal = Proposal {
            ballot: self.statement(Kind::OneB).ballot,
            block: Arc::new(self.block.clone()),
            route: Route {
                aggregators: [self.leader, self.target].map(|aggregator| secret(aggregator).identity()).into(),
                ..Route::default()
            },
            more: false,
            signature: Signature([0; 64]),
            quorums: Vec::new(),
        };
        proposal.sign(self.sets.network(), &secret(signer));
        Message::Proposal(Arc::new(proposal))
    }

    /// Names `named` as its signers, and has the signatures of `signing`.
    fn quorum(&self, statement: Statement, named: Range<usize>, signing: Range<usize>) -> Quorum {
        let signers = signed_by(&self.sets, statement.clone(), named.map(secret)).signers;
        Quorum { signers, ..signed_by(&self.sets, statement, signing.map(secret)) }
    }

    /// Its signature is false, so only its MACs can convince.
    fn authenticated_polka(&self, named: Range<usize>, sealing: Range<usize>) -> Message {
        let polka = self.quorum(self.statement(Kind::OneB), named, 0..1);
        let (digest, to) = (polka.statement.digest(self.sets.network(), self.sets.partition()), secret(self.target));
        let mac = |index| MacKeys::new(Scheme::Simulated, &secret(index), &to.identity()).unwrap().make(&digest);
        Message::AuthenticatedPolka { polka, mac: sealing.map(mac).fold(Mac::default(), |sum, mac| sum ^ mac) }
    }
}

#[test]
fn only_the_leaders_proposal_gets_a_vote() {
    let mut scene = Scene::new();
    assert!(!scene.votes(Kind::OneB, scene.proposal((scene.leader + 2) % 8)));
    assert!(scene.votes(Kind::OneB, scene.proposal(scene.leader)));
}

#[test]
fn a_polka_needs_the_mac_of_each_signer_and_a_quorum_of_each_ledger() {
    let mut scene = Scene::new();
    assert!(scene.votes(Kind::OneB, scene.proposal(scene.leader)));
    assert!(!scene.votes(Kind::TwoA, scene.authenticated_polka(EVERYONE, 0..7)));
    assert!(!scene.votes(Kind::TwoA, scene.authenticated_polka(0..6, 0..6)));
    assert!(scene.votes(Kind::TwoA, scene.authenticated_polka(EVERYONE, EVERYONE)));
}

#[test]
fn a_quorum_needs_the_signature_of_each_signer() {
    let mut scene = Scene::new();
    scene.answers(scene.leader, scene.proposal(scene.leader));
    for (signing, believed) in [(0..7, false), (EVERYONE, true)] {
        scene.answers(scene.leader, Message::Quorum(scene.quorum(scene.statement(Kind::TwoA), EVERYONE, signing)));
        assert_eq!(scene.cluster.replica(scene.target).decided(A).1 == scene.block.header.hash(), believed);
    }
}

#[test]
fn a_bitmap_with_more_bytes_than_the_committee_needs_is_not_even_counted() {
    let scene = Scene::new();
    let mut quorum = scene.quorum(scene.statement(Kind::TwoA), EVERYONE, EVERYONE);
    assert!(scene.sets.weigh(&quorum).is_ok());
    quorum.signers.0.push(0);
    assert!(scene.sets.weigh(&quorum).is_err());
}

#[test]
fn a_block_with_a_bloated_header_is_neither_kept_nor_relayed() {
    for (handovers, relayed) in [(100_000, false), (1, true)] {
        let mut scene = Scene::new();
        scene.target = scene.leader;
        scene.answers(GATEWAY, Message::Follow { proposals: true, dormant: false });
        scene.block.header.results.handovers = vec![Hash::ZERO; handovers];
        let sent = scene.answers(scene.leader, scene.proposal(scene.leader));
        assert_eq!(sent.iter().any(|(_, message)| matches!(message, Message::Proposal(_))), relayed);
    }
}

#[test]
fn a_follower_needs_an_admitted_accounts_signature_on_its_own_identity() {
    let mut scene = Scene::new();
    for (vouched, admitted) in [(UNKNOWN_PEER + 1, false), (UNKNOWN_PEER, true)] {
        let digest = Hash::of("chimera/1/follower", &(scene.sets.network().id(), secret(vouched).identity()));
        let signature = Scheme::Simulated.sign(&ACCOUNT, &digest);
        scene.answers(UNKNOWN_PEER, Message::Introduce(vec![(ACCOUNT.identity(), signature)]));
        let sent = scene.answers(UNKNOWN_PEER, Message::Fetch { above: 0, block: None });
        assert_eq!(sent.iter().any(|(_, message)| matches!(message, Message::Blocks { .. })), admitted);
    }
}

#[test]
fn a_snapshot_is_downloaded_only_with_a_true_quorum() {
    for (signing, downloaded) in [(0..7, false), (EVERYONE, true)] {
        let mut scene = Scene::new();
        let decision = Message::Quorum(scene.quorum(scene.statement(Kind::TwoA), EVERYONE, EVERYONE));
        let mut sent = scene.answers(scene.leader, decision.clone());
        sent.extend(scene.answers(scene.leader, decision));
        let (asked, _) = sent.iter().find(|(_, message)| matches!(message, Message::Fetch { .. })).unwrap();
        let asked = EVERYONE.clone().find(|&index| secret(index).identity() == asked[0]).unwrap();

        let manifest = Arc::new(Manifest { header: scene.block.header.clone(), pieces: vec![Hash::ZERO] });
        let quorum = scene.quorum(manifest.statement(), EVERYONE, signing);
        let sent = scene.answers(asked, Message::Snapshot { manifest, quorum });
        assert_eq!(sent.iter().any(|(_, message)| matches!(message, Message::FetchPiece(_))), downloaded);
    }
}

#[test]
fn only_a_few_of_one_senders_complaints_are_passed_on_at_a_time() {
    let mut scene = Scene::new();
    let mut passed_on = |from, number: u64| {
        let entry = Command::Bundle(number).entry();
        let sent = scene.answers(from, Message::Complain(entry.clone()));
        sent.iter().any(|(_, message)| *message == Message::Submit(entry.clone()))
    };
    assert_eq!((0..20).filter(|&number| passed_on(GATEWAY, number)).count(), 16);
    assert!(passed_on(7, 20));
}
