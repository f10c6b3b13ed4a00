//! A rival's gateway whose code does nothing but ask: it follows every validator, fetches whatever it hears of, claims
//! others' keys, and records every byte that it is sent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_consensus::Message;
use chimera_net::{Endpoint, Event, Settings, Transport};
use chimera_node::roll::RollCall;
use chimera_types::{Block, Entry, Hash, Height, Identity, Network, PartitionId, Secret, encode};

const ROUND: Duration = Duration::from_millis(200);
/// Validators limit a peer's questions, so more would only be dropped.
const PIECES_PER_ROUND: usize = 64;
/// How far from a guide's end it takes any bytes for a piece's hash.
const GUESSES_MAX: usize = 128;

pub struct Rival {
    endpoint: Endpoint,
    validators: Vec<Identity>,
    introductions: Vec<Message>,
    rounds: usize,
    settled_to: Height,
    tip: Option<Hash>,
    pieces: BTreeSet<Hash>,
    asked: BTreeMap<Hash, usize>,
    pub record: Vec<u8>,
    /// Whether it was sent a block's entries or a piece as validators have them.
    pub saw_whole: bool,
    pub surveyed: BTreeSet<PartitionId>,
}

impl Rival {
    /// It signs with `own`, and shows the credentials that the holders of `stolen` keys gave to another process.
    pub fn new(network: &Arc<Network>, partition: PartitionId, own: &Secret, stolen: &[Secret]) -> Rival {
        let process = Secret::from_seed(chimera_node::random().unwrap());
        let credential = |follower: Identity| Hash::of("chimera/1/follower", &(network.id(), follower));
        let introduce = |account: &Secret, signer: &Secret, follower| {
            Message::Introduce(vec![(account.identity(), network.scheme().sign(signer, &credential(follower)))])
        };
        let mut introductions = vec![introduce(own, own, process.identity())];
        for other in stolen {
            introductions.extend([introduce(other, own, process.identity()), introduce(other, other, own.identity())]);
        }
        let mut endpoint =
            Transport::new(Settings::new(network.id(), process)).unwrap().endpoint_for(network, partition).unwrap();
        let sets = network.ledgers_of(partition).iter().map(|&ledger| &network.ledger(ledger).set);
        let cards: BTreeMap<_, _> = sets.flat_map(|set| &set.validators).map(|v| (v.card.identity, &v.card)).collect();
        cards.values().for_each(|card| endpoint.know(card.identity, vec![card.address.clone()]));
        let (validators, (rounds, settled_to, tip, pieces, asked, record, saw_whole, surveyed)) =
            (cards.into_keys().collect(), Default::default());
        Rival {
            endpoint,
            validators,
            introductions,
            rounds,
            settled_to,
            tip,
            pieces,
            asked,
            record,
            saw_whole,
            surveyed,
        }
    }

    pub fn keep_asking(&mut self, question: RollCall) {
        self.introductions.push(Message::RollCall(question.encode()));
    }

    pub fn has_a_snapshot(&self) -> bool {
        !self.pieces.is_empty()
    }

    /// Whether it has asked for each piece more than once.
    pub fn has_tried_a_snapshot(&self) -> bool {
        self.pieces.iter().all(|piece| self.asked.get(piece) > Some(&1))
    }

    /// Asks for everything once more, and listens for a while.
    pub fn pry(&mut self) {
        let mut questions = self.introductions.clone();
        questions.extend([Message::Follow { proposals: true, dormant: false }, Message::Reading]);
        questions.extend([0, self.settled_to].map(|above| Message::Fetch { above, block: self.tip }));
        questions.push(Message::FetchPiece(Hash::ZERO));
        for &validator in &self.validators {
            questions.iter().for_each(|question| self.endpoint.send(validator, encode(question).into()));
        }
        let mut pieces = Vec::from_iter(self.pieces.iter().copied());
        pieces.sort_by_key(|piece| self.asked.get(piece).copied());
        self.rounds += 1;
        for (piece, &validator) in
            pieces.into_iter().take(PIECES_PER_ROUND).zip(self.validators.iter().cycle().skip(self.rounds))
        {
            *self.asked.entry(piece).or_default() += 1;
            self.endpoint.send(validator, encode(&Message::FetchPiece(piece)).into());
        }
        let (end, mut events) = (Instant::now() + ROUND, Vec::new());
        while let Some(left) = end.checked_duration_since(Instant::now()) {
            self.endpoint.poll(Some(left), &mut events).unwrap();
        }
        for event in events {
            if let Event::Frame(_, frame) = event {
                self.record.extend_from_slice(&frame);
                self.learn(borsh::from_slice(&frame).unwrap());
            }
        }
    }

    fn learn(&mut self, message: Message) {
        match message {
            Message::Proposal(proposal) => self.note(&proposal.block),
            Message::Blocks { blocks, settled_to, .. } => {
                blocks.iter().for_each(|block| self.note(block));
                self.settled_to = self.settled_to.max(settled_to);
            }
            Message::Status(status) => {
                self.tip =
                    status.quorums.iter().map(|quorum| &quorum.statement).max_by_key(|of| of.height).map(|of| of.block)
            }
            Message::Export { manifest, guide, .. } => {
                self.pieces.extend(&manifest.pieces);
                // Its own shares are among these.
                self.pieces.extend(guide.array_windows().rev().take(GUESSES_MAX).map(|&bytes| Hash(bytes)));
            }
            Message::RollCall(bytes) if let Some(RollCall::Survey(survey)) = RollCall::decode(&bytes) => {
                self.surveyed.insert(survey.partition);
            }
            Message::Snapshot { .. } | Message::Piece(_) | Message::Submit(_) | Message::Complain(_) => {
                self.saw_whole = true
            }
            _ => {}
        }
    }

    fn note(&mut self, block: &Block) {
        self.saw_whole |= !matches!(block.entries[..], [Entry::Extract(_)]);
    }
}
