//! A network whose keys the tests hold, so that they can certify anything.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_ops::codec::Var;
use chimera_ops::wire::PoolDigest;
use chimera_ops::*;
use chimera_types::*;

pub const HOTEL: LedgerId = 1;
pub const RAIL: LedgerId = 2;
pub const HOTEL_RAIL: PartitionId = PartitionId::listed(4);
/// Validators 0 to 3 serve the hotel and rail, 4 and 5 the hotel, 6 and 7 rail, and 8 to 10 air.
pub const EVERYONE: &[usize] = &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13];
/// A quorum of the hotel's first set that is none of rail's, and the reverse.
pub const HOTEL_ONLY: &[usize] = &[0, 1, 2, 4];
pub const RAIL_ONLY: &[usize] = &[0, 1, 2, 6];
/// In `hotel+rail`, the hotel's validators change completely at this height, and in part ten blocks later.
pub const HANDOVER_HEIGHT: Height = 100;

pub struct Forge {
    pub network: Arc<Network>,
    pub secrets: Vec<Secret>,
    /// Every set that may sign, by its name.
    pub sets: BTreeMap<SetId, Arc<ValidatorSet>>,
}

/// What a ledger made of an operation.
#[derive(Clone)]
pub struct Record {
    pub op: Operation,
    pub author: Author,
    pub verdict: Verdict,
    /// Legs, ledgers, pools and units.
    pub holds: Vec<(u8, LedgerId, String, Units)>,
    pub height: Height,
    /// Where the key was first ordered, if it is a repeat.
    pub first_height: Option<Height>,
    /// A leaf of 0.1.0 has none.
    pub notes: Option<Notes>,
}

impl Forge {
    pub fn new(name: &str) -> Forge {
        let secrets: Vec<_> = (1..=EVERYONE.len() as u8).map(|seed| Secret::from_seed([seed; 32])).collect();
        let set = |ledger, epoch, weights: &[(usize, u32)]| {
            let card =
                |n: usize| Card::new(format!("v{n}"), "zürich".into(), format!("v{n}.example:7400"), &secrets[n]);
            let validators = weights.iter().map(|&(n, weight)| Validator { card: card(n), weight }).collect();
            let id = SetId { ledger, epoch };
            (
                id,
                Arc::new(ValidatorSet { id, validators, min_margin: MIN_MARGIN_DEFAULT, require_overlap: ledger == 0 }),
            )
        };
        let sets = BTreeMap::from([
            set(0, 0, &[(8, 1), (9, 1), (10, 1), (3, 1)]),
            set(HOTEL, 0, &[(0, 10), (1, 10), (2, 10), (3, 10), (4, 5), (5, 5)]),
            set(RAIL, 0, &[(0, 10), (1, 10), (2, 10), (3, 10), (6, 5), (7, 5)]),
            set(HOTEL, 1, &[(11, 1), (12, 1)]),
            set(HOTEL, 2, &[(11, 3), (12, 1), (13, 2)]),
        ]);
        let ledger = |(name, ledger): (&str, LedgerId)| Ledger {
            name: name.into(),
            operator: secrets[0].identity(),
            // UTF-8 and UTF-16 put the last two in different orders.
            accounts: ["tours", "10", "9", "ｚ", "𝔞"].map(|name| (name.into(), secrets[1].identity())).into(),
            set: sets[&SetId { ledger, epoch: 0 }].clone(),
        };
        let genesis = Genesis {
            format: 1,
            name: name.into(),
            ledgers: ["air", "hotel", "rail"].into_iter().zip(0..).map(ledger).collect(),
            partitions: vec![vec![0], vec![1], vec![2], vec![0, 1], vec![1, 2]],
            round_trips_ms: [("zürich".into(), [("zürich".into(), 1), ("oslo".into(), 300)].into())].into(),
        };
        Forge { network: Network::new(genesis).unwrap(), secrets, sets }
    }

    /// The same ledgers, whose genesis lacks `hotel+rail`. Also returns the network before that was added, and its directory.
    pub fn grown(name: &str) -> (Forge, Arc<Network>, Directory) {
        let mut forge = Forge::new(name);
        let mut genesis = forge.network.genesis().clone();
        let ledgers = genesis.partitions.pop().unwrap();
        let first = Network::new(genesis).unwrap();
        forge.network = first.clone();
        let sets = first.ledgers().iter().map(|ledger| ledger.set.clone()).collect();
        let mut proposal = Proposal::new(first.propose(ledgers, None, sets));
        for (ledger, id) in first.ledgers().iter().zip(0..) {
            let op = Operation::Approve(Approve::of(&first, &proposal.addition, id, "approve".into(), false));
            let outcome = forge.certify(&Record::of(serde_json::to_value(op).unwrap()));
            proposal.approvals.insert(ledger.name.clone(), Approved { handovers: Vec::new(), outcome });
        }
        let directory = Directory { additions: vec![proposal.into()] };
        forge.network = directory.extend(&first).unwrap();
        (forge, first, directory)
    }

    /// A joint block's header, under the sets that serve at that height.
    pub fn header(&self, partition: PartitionId, height: Height) -> Header {
        let handovers = [HANDOVER_HEIGHT, HANDOVER_HEIGHT + 10].into_iter().filter(|&at| at < height).count();
        let link = |&ledger: &LedgerId| {
            let epoch = if (partition, ledger) == (HOTEL_RAIL, HOTEL) { handovers as Epoch } else { 0 };
            Link { set: SetId { ledger, epoch }, parent: Hash::of("parent", &height) }
        };
        let links = self.network.ledgers_of(partition).iter().map(link).collect();
        let body = Hash::of("body", &height);
        Header {
            draft: Draft { partition, height, links, time_ms: 1_800_000_000_000 + height, settled: height - 1, body },
            results: Results { outcomes: Hash::ZERO, outcome_count: 0, channels: body, handovers: Vec::new() },
        }
    }

    pub fn sign(&self, partition: PartitionId, statement: Statement, voters: &[usize]) -> Quorum {
        self.sign_enclosing(partition, statement, voters, Vec::new())
    }

    /// The enclosed sets stand in for those of their names.
    pub fn sign_enclosing(
        &self,
        partition: PartitionId,
        statement: Statement,
        voters: &[usize],
        enclosed: Vec<Arc<ValidatorSet>>,
    ) -> Quorum {
        let set = |id: &SetId| enclosed.iter().find(|set| set.id == *id).unwrap_or(&self.sets[id]).clone();
        let committee = Committee::new(Scheme::Bls, statement.ballot.sets.iter().map(set).collect());
        let (mut signers, mut shares) = (Signers::none(committee.members().len()), Vec::new());
        for secret in voters.iter().map(|&voter| &self.secrets[voter]) {
            if let Some(member) = committee.index_of(&secret.identity()) {
                signers.insert(member);
                shares.push(secret.share(Scheme::Bls, &statement.digest(&self.network, partition)));
            }
        }
        Quorum { enclosed, ..Quorum::new(statement, signers, Scheme::Bls.aggregate(shares.iter()).unwrap()) }
    }

    pub fn quorum(&self, kind: Kind, header: &Header, voters: &[usize]) -> Quorum {
        self.sign(header.draft.partition, statement(kind, header), voters)
    }

    pub fn handover(&self, set: Arc<ValidatorSet>, voters: &[usize]) -> Arc<Handover> {
        let mut header = self.header(HOTEL_RAIL, HANDOVER_HEIGHT + 10 * (Height::from(set.id.epoch) - 1));
        header.results.handovers.push(set.hash());
        Arc::new(Handover { set, decision: self.quorum(Kind::TwoA, &header, voters), header })
    }

    pub fn handovers(&self) -> Vec<Arc<Handover>> {
        [1, 2].map(|epoch| self.handover(self.sets[&SetId { ledger: HOTEL, epoch }].clone(), EVERYONE)).into()
    }

    /// The outcome as the third of five leaves, with the proof that `prove` makes of its block.
    pub fn outcome(&self, record: &Record, assurance: Assurance, prove: impl FnOnce(Header) -> Proof) -> Outcome {
        let (salt, partition) = (TravelerKey([7; 32]).salt(&record.op), record.op.partition(&self.network).unwrap());
        let command = record.op.compile(&self.network, salt).unwrap();
        let held = |(leg, ledger, pool, units): (u8, LedgerId, String, Units)| Held {
            leg,
            ledger,
            pool: PoolDigest::of(&pool),
            units,
        };
        let leaf = Leaf {
            stated: None,
            author: record.author.clone(),
            key: command.key,
            operation: command.body.digest(&mut Vec::new()),
            height: Var(record.first_height.unwrap_or(record.height)),
            index: Var(record.first_height.map_or(2, |_| 300)),
            verdict: record.verdict.clone(),
            holds: record.holds.iter().cloned().map(held).collect(),
            notes: record.notes,
        };
        let mut bytes = Vec::new();
        leaf.write(&mut bytes);
        // The last leaf of five moves up unpaired, which a repeat exercises.
        let position = record.first_height.map_or(2, |_| 4);
        let leaves = (0..5).map(|nth| if nth == position { merkle::leaf(&bytes) } else { merkle::leaf(&[nth as u8]) });
        let (tree, mut header) = (merkle::Tree::new(leaves.collect()), self.header(partition, record.height));
        (header.results.outcomes, header.results.outcome_count) = (tree.root(), 5);
        let proof = prove(header);
        let receipt = Receipt { partition, block: proof.header.hash(), leaf, position, path: tree.path(position) };
        receipt.outcome(&self.network, &record.op, salt, assurance, Some(Arc::new(proof)))
    }

    /// A proof by 2a votes on the block itself.
    pub fn decided(&self, header: Header, voters: &[usize]) -> Proof {
        Proof { quorums: vec![self.quorum(Kind::TwoA, &header, voters)], descendants: Vec::new(), header }
    }

    pub fn certify(&self, record: &Record) -> Outcome {
        self.outcome(record, Assurance::Full, |header| self.decided(header, EVERYONE))
    }

    /// A joint polka, and the hotel's 2a quorum alone.
    pub fn overlapping(&self, header: Header) -> Proof {
        let quorums = vec![self.quorum(Kind::OneB, &header, EVERYONE), self.quorum(Kind::TwoA, &header, HOTEL_ONLY)];
        Proof { header, descendants: Vec::new(), quorums }
    }
}

pub fn statement(kind: Kind, header: &Header) -> Statement {
    let ballot = Ballot { term: 3, round: 0, sets: header.draft.sets() };
    Statement { kind, ballot, height: header.draft.height, block: header.hash() }
}

pub fn history(handovers: Vec<Arc<Handover>>) -> SetHistory {
    SetHistory { directory: None, partitions: [("hotel+rail".into(), handovers)].into(), more: false }
}

impl Record {
    /// The operation succeeded, and holds nothing.
    pub fn of(op: serde_json::Value) -> Record {
        let op = Request::from_value(op).unwrap().op;
        let operator = op.operator().and_then(|name| ["air", "hotel", "rail"].iter().position(|known| *known == name));
        Record {
            author: operator.map_or(Author::Account("tours".into()), |ledger| Author::Operator(ledger as LedgerId)),
            verdict: Verdict { business: operator.map(|_| Box::default()), ..Verdict::default() },
            op,
            holds: Vec::new(),
            height: 40,
            first_height: None,
            notes: None,
        }
    }

    pub fn holding(mut self, leg: u8, ledger: LedgerId, pool: &str, units: &str) -> Record {
        self.holds.push((leg, ledger, pool.into(), units.parse().unwrap()));
        self
    }

    pub fn at(self, height: Height) -> Record {
        Record { height, ..self }
    }

    /// Two seats and a room.
    pub fn bundle(key: &str) -> Record {
        let legs = serde_json::json!([
            {"ledger": "rail", "pools": ["Wien-Graz/2027-07-14"], "count": 2},
            {"ledger": "hotel", "pools": ["Graz/Double/2027-07-14"], "count": 1},
        ]);
        Record::of(serde_json::json!({"op": "book", "key": key, "traveler": "t-204", "legs": legs}))
            .holding(0, RAIL, "Wien-Graz/2027-07-14", "40-41")
            .holding(1, HOTEL, "Graz/Double/2027-07-14", "300")
    }
}
