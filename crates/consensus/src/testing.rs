//! What the modules' unit tests share: two ledgers of four validators, and blocks that nobody executes.

mod modules;
mod withholder;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use chimera_types::testing::signed_by;
use chimera_types::*;

pub(crate) use self::modules::Modules;
pub(crate) use self::withholder::Withholder;
use crate::acceptor::Mark;
use crate::context::Context;
use crate::safety::certs::Verified;
use crate::safety::tree::{Node, Tree};
use crate::{Config, Now, fakes};

pub const A: LedgerId = 0;
pub const B: LedgerId = 1;
pub const JOINT: PartitionId = PartitionId::listed(2);

pub fn secret(index: u8) -> &'static Secret {
    static SECRETS: LazyLock<Vec<Secret>> = LazyLock::new(|| (0..16).map(|n| Secret::from_seed([n; 32])).collect());
    &SECRETS[usize::from(index)]
}

pub fn peer(index: u8) -> Identity {
    secret(index).identity()
}

pub fn set(ledger: LedgerId, epoch: Epoch, members: std::ops::Range<u8>) -> Arc<ValidatorSet> {
    let card = |index| Card::new(format!("v{index}"), "here".into(), format!("v{index}:0"), secret(index));
    let validators = members.map(|index| Validator { card: card(index), weight: 1 }).collect();
    Arc::new(ValidatorSet { id: SetId { ledger, epoch }, validators, min_margin: 1_000, require_overlap: false })
}

/// Validators 0 to 3 serve A, and 4 to 7 serve B.
pub static NETWORK: LazyLock<Arc<Network>> = LazyLock::new(|| {
    let operator = secret(15).identity();
    let ledger = |name: &str, set| Ledger { name: name.into(), operator, accounts: BTreeMap::new(), set };
    let genesis = Genesis {
        format: GENESIS_FORMAT,
        name: "units".into(),
        ledgers: vec![ledger("a", set(A, 0, 0..4)), ledger("b", set(B, 0, 4..8))],
        partitions: vec![vec![A], vec![B], vec![A, B]],
        round_trips_ms: BTreeMap::new(),
    };
    Network::with_scheme(genesis, Scheme::Simulated).unwrap()
});

pub struct Forest {
    pub tree: Tree,
}

impl Forest {
    pub fn new() -> Forest {
        Forest { tree: Tree::at_origin(&NETWORK, JOINT) }
    }

    pub fn root(&self) -> Hash {
        self.tree.root().hash
    }

    pub fn node(&self, block: Hash) -> &Node {
        self.tree.get(&block).unwrap()
    }

    pub fn joint(&mut self, parent: Hash, time_ms: u64) -> Hash {
        self.merge([parent, parent], time_ms)
    }

    pub fn solo(&mut self, ledger: LedgerId, parent: Hash, time_ms: u64) -> Hash {
        self.grow(&[(ledger, parent)], time_ms)
    }

    pub fn merge(&mut self, parents: [Hash; 2], time_ms: u64) -> Hash {
        self.grow(&[(A, parents[0]), (B, parents[1])], time_ms)
    }

    fn grow(&mut self, parents: &[(LedgerId, Hash)], time_ms: u64) -> Hash {
        let links = parents.iter().map(|&(ledger, parent)| Link { set: SetId { ledger, epoch: 0 }, parent }).collect();
        let height = parents.iter().map(|&(_, parent)| self.node(parent).height() + 1).max().unwrap();
        let root = self.tree.root().block.header.clone();
        let draft = Draft { height, links, time_ms, body: Rules::LATEST.body_digest(&[]), ..root.draft };
        let header = Header { draft, ..root };
        let hash = header.hash();
        self.tree.insert(Node::new(hash, Arc::new(Block { header, entries: Vec::new() }), 0));
        hash
    }
}

pub fn mark(forest: &Forest, (term, round): (u32, u32), block: Hash) -> Mark {
    Mark { rank: (0, term, round), height: forest.node(block).height(), block }
}

pub fn joint_ballot(term: u32) -> Ballot {
    Ballot { term, round: 0, sets: [A, B].map(|ledger| SetId { ledger, epoch: 0 }).into() }
}

pub fn solo_ballot(ledger: LedgerId, round: u32) -> Ballot {
    Ballot { term: 0, round, sets: vec![SetId { ledger, epoch: 0 }] }
}

/// In the first term.
pub fn one_b(height: Height, block: Hash) -> Statement {
    Statement { kind: Kind::OneB, ballot: joint_ballot(0), height, block }
}

/// These validators' votes on a statement.
pub fn quorum(statement: Statement, voters: impl IntoIterator<Item = u8>) -> Quorum {
    signed_by(&Sets::new(NETWORK.clone(), JOINT), statement, voters.into_iter().map(secret))
}

pub fn verified(statement: Statement, voters: impl IntoIterator<Item = u8>) -> Verified {
    Verified::check(&Sets::new(NETWORK.clone(), JOINT), &quorum(statement, voters)).unwrap()
}

/// A decided handover at height 1.
pub fn handover_to(set: Arc<ValidatorSet>) -> Arc<Handover> {
    let mut forest = Forest::new();
    let block = forest.joint(forest.root(), 0);
    handover_at(forest.node(block).block.header.clone(), set)
}

pub fn handover_at(mut header: Header, set: Arc<ValidatorSet>) -> Arc<Handover> {
    header.results.handovers.push(set.hash());
    let statement = Statement { kind: Kind::TwoA, ..one_b(header.draft.height, header.hash()) };
    Arc::new(Handover { set, header, decision: quorum(statement, 0..8) })
}

pub fn party(number: u8) -> Party {
    Party::Account(Hash([number; 32]))
}

/// That of the process with this key, in the joint partition.
pub fn context(index: u8) -> Context {
    let config = Config { nonce: Hash::ZERO, ..fakes::config(&NETWORK, JOINT, secret(index), "here") };
    Context::new(config, Now { monotonic: Duration::from_secs(100), wall_ms: 100_000 })
}

/// An application that only admits batches.
#[derive(Default)]
pub struct Stub {
    pub era: u8,
    pub screenings: usize,
    pub withholder: Option<Withholder>,
}

impl Stub {
    pub const OPERATOR_KEYS: std::ops::Range<u8> = 12..16;

    /// Batches from this number on may be replays.
    pub const REPLAYS: u64 = 1 << 32;

    pub fn batch(account: u8, era: u8, work: u64, number: u64) -> Entry {
        Entry::Application(encode(&(account, era, work, number)).into())
    }
}

impl Application for Stub {
    fn admit(&mut self, entry: &Entry) -> Result<Admission, Rejection> {
        self.screenings += 1;
        let Entry::Application(bytes) = entry else { return Err(Rejection::Invalid) };
        let (account, era, work, number): (u8, u8, u64, u64) =
            borsh::BorshDeserialize::deserialize(&mut &bytes[..]).map_err(|_| Rejection::Invalid)?;
        match era.cmp(&self.era) {
            Ordering::Less => Err(Rejection::Stale),
            Ordering::Equal => Ok(Admission {
                owner: None,
                author: Some(party(account)),
                work,
                essential: false,
                can_wait: false,
                may_be_replay: number >= Stub::REPLAYS,
                is_settlement: false,
            }),
            Ordering::Greater => Err(Rejection::Early),
        }
    }

    /// Each of account 0's batches brings one.
    fn transfers_after(&self, next: &[Entry], _: LedgerId, _: PartitionId) -> u64 {
        next.iter().filter(|entry| matches!(entry, Entry::Application(bytes) if bytes[0] == 0)).count() as u64
    }

    fn execute(&mut self, _: &Draft, _: &[Entry]) -> Result<Execution, String> {
        Err("the stub executes nothing".into())
    }

    fn discard(&mut self, _: &Hash) {}

    fn decide(&mut self, _: LedgerId, _: &Hash) {}

    fn prune(&mut self, _: &Hash) {}

    fn due_ms(&self) -> Option<u64> {
        None
    }

    fn views(&mut self) -> Option<&mut dyn Views> {
        self.withholder.as_mut().map(|withholder| withholder as _)
    }

    fn party_of(&self, key: &Identity) -> Option<Party> {
        Stub::OPERATOR_KEYS.into_iter().any(|index| secret(index).identity() == *key).then_some(Party::Operator(A))
    }

    fn restore(&mut self, _: &Header, _: &mut dyn Iterator<Item = bytes::Bytes>) -> Result<(), String> {
        Err("the stub has no state".into())
    }
}
