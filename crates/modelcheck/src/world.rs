//! A scenario turned into real sets, blocks and signed quorums.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_consensus::fakes::{Command, Tape};
use chimera_types::{
    Application, Ballot, Block, Committee, Draft, Entry, Handover, Hash, Header, Height, Identity, Kind, LedgerId,
    Link, Network, PartitionId, Quorum, Rules, Secret, SetId, Signers, Statement, ValidatorSet,
};

use crate::facts::{self, Facts, PROPOSALS_MAX, Votes};
use crate::scenario::{Content, Scenario, Sketch};
use crate::search::CORRECT_MAX;
use crate::stand_ins::{self, PARTITION};

pub struct Node {
    pub name: &'static str,
    pub hash: Hash,
    pub block: Arc<Block>,
    pub content: Content,
}

impl Node {
    pub fn draft(&self) -> &Draft {
        &self.block.header.draft
    }
}

/// One set's part in the ballots.
struct Electorate {
    ledger: LedgerId,
    votes: Votes,
    /// Each least group of correct validators that makes a quorum with the Byzantine ones.
    groups: Vec<Vec<usize>>,
}

/// A signed quorum, and the facts that must hold for it to exist.
#[derive(Clone)]
pub struct Exhibit {
    pub quorum: Quorum,
    pub facts: Facts,
}

pub struct World {
    pub scenario: Scenario,
    pub network: Arc<Network>,
    pub partition: PartitionId,
    pub sets: BTreeMap<SetId, Arc<ValidatorSet>>,
    pub secrets: BTreeMap<Identity, Secret>,
    pub correct: Vec<&'static str>,
    /// Parents come first.
    pub nodes: Vec<Node>,
    /// The 1b of each proposal.
    pub proposals: Vec<Statement>,
    electorates: Vec<Electorate>,
}

impl World {
    pub fn new(scenario: &Scenario) -> World {
        let set = |(id, members): &(SetId, Vec<&str>)| {
            (*id, stand_ins::validator_set(*id, members.iter().map(|&name| (name, "here"))))
        };
        let sets: BTreeMap<_, _> = scenario.sets.iter().map(set).collect();
        let names: BTreeSet<_> = scenario.sets.iter().flat_map(|(_, members)| members).copied().collect();
        let mut world = World {
            scenario: scenario.clone(),
            network: stand_ins::network(sets.values().filter(|set| set.id.epoch == 0).cloned().collect()),
            partition: PartitionId::opened(&[0, 1], 0).filter(|_| !scenario.openings.is_empty()).unwrap_or(PARTITION),
            sets,
            secrets: names.iter().map(|name| stand_ins::secret(name)).map(|key| (key.identity(), key)).collect(),
            correct: names.into_iter().filter(|name| !scenario.byzantine.contains(name)).collect(),
            nodes: Vec::new(),
            proposals: Vec::new(),
            electorates: Vec::new(),
        };
        assert!(world.correct.len() <= CORRECT_MAX && scenario.proposals.len() <= PROPOSALS_MAX);
        for sketch in &scenario.blocks {
            world.nodes.push(world.build(sketch));
        }
        for (ballot, name) in &scenario.proposals {
            let node = world.named(name);
            let (height, block) = (node.draft().height, node.hash);
            world.proposals.push(Statement { kind: Kind::OneB, ballot: ballot.clone(), height, block });
        }
        world.electorates =
            world.sets.keys().flat_map(|&id| [false, true].map(|by_hand| world.electorate(id, by_hand))).collect();
        world
    }

    fn build(&self, sketch: &Sketch) -> Node {
        let link = |&(ledger, parent): &(LedgerId, &str)| {
            if let Some(epoch) = parent.strip_prefix("origin") {
                return Link { set: SetId { ledger, epoch: epoch.parse().unwrap_or(0) }, parent: self.origin() };
            }
            let parent = self.named(parent);
            let set = match parent.content.next_set() {
                Some(set) if set.ledger == ledger => set,
                _ => parent.draft().link(ledger).expect("a parent is on the same chain").set,
            };
            Link { set, parent: parent.hash }
        };
        let (mut links, mut passed): (Vec<Link>, _) = (sketch.parents.iter().map(link).collect(), None);
        if let Content::Leaps(over, to) = sketch.content {
            (links[0].set, passed) = (to.previous(), Some(self.named(over).draft()));
        }
        let parents = || links.iter().map(|link| self.node(&link.parent).map(Node::draft));
        let height = 1 + parents().flatten().chain(passed).map(|parent| parent.height).max().unwrap_or(0);
        let settled = match sketch.content {
            Content::Settles(ancestor) => self.named(ancestor).draft().height,
            _ => parents().map(|parent| parent.map_or(0, |parent| parent.settled)).min().unwrap_or(0),
        };
        let content = match sketch.content {
            Content::HandsOver(set) => vec![Command::NextSet(self.sets[&set].clone()).entry()],
            Content::FalseImport => vec![Command::FalseImport.entry()],
            Content::Leaps(_, set) => vec![Command::Recovery(self.sets[&set].clone()).entry()],
            _ => Vec::new(),
        };
        // The time tells otherwise equal blocks apart.
        let mut draft = Draft {
            partition: self.partition,
            height,
            links,
            time_ms: self.nodes.len() as u64,
            settled,
            body: Hash::ZERO,
        };
        let entries = [self.openings_in(&draft, sketch.content), content].concat();
        draft.body = Rules::LATEST.body_digest(&entries.iter().map(Entry::hash).collect::<Vec<_>>());
        let results = Tape::default().execute(&draft, &entries).expect("the tape refuses no block").results;
        let header = Header { draft, results };
        let (name, content) = (sketch.name, sketch.content);
        Node { name, hash: header.hash(), block: Arc::new(Block { header, entries }), content }
    }

    /// The sets that a block carries, as the first on their sides that is no merge.
    fn openings_in(&self, draft: &Draft, content: Content) -> Vec<Entry> {
        let is_first = |link: &&Link| self.chain(link.set.ledger, &link.parent).all(|node| node.draft().is_merge());
        let due = draft.links.iter().filter(|_| self.partition.is_opened() && !draft.is_merge()).filter(is_first);
        let mut sets = Vec::from_iter(due.map(|link| self.sets[&link.set].clone()));
        if let (Some(last), Content::FalseOpening) = (sets.last_mut(), content) {
            *last = stand_ins::validator_set(last.id, [("usurper", "here")].into_iter());
        }
        sets.into_iter().map(Entry::Opening).collect()
    }

    fn electorate(&self, id: SetId, by_hand: bool) -> Electorate {
        let committee = self.committee(&[id]);
        let is_quorum = |group: &Vec<usize>| {
            let signs = |name: &str| self.is_byzantine(name) || group.iter().any(|&i| self.correct[i] == name);
            let members = committee.members().iter().enumerate().filter(|(_, member)| signs(&member.card.name));
            !committee.quorate(members.map(|(index, _)| index)).is_empty()
                && (!by_hand || self.scenario.witnesses.iter().all(|witness| signs(witness)))
        };
        let members = |mask: Facts| (0..self.correct.len()).filter(|i| mask >> i & 1 == 1).collect::<Vec<_>>();
        let groups = facts::minimal((0..1 << self.correct.len()).filter(|&mask| is_quorum(&members(mask))).collect());
        let proposals = self.proposals.iter().enumerate().filter(|(_, one_b)| one_b.ballot.sets.contains(&id));
        let proposals = proposals.filter(|(p, _)| self.scenario.recoveries.contains(p) == by_hand);
        let votes = proposals.map(|(p, _)| facts::vote(Kind::OneB, p) | facts::vote(Kind::TwoA, p)).sum();
        Electorate { ledger: id.ledger, votes, groups: groups.into_iter().map(members).collect() }
    }

    /// The quorums there are if each correct validator has cast these votes.
    pub fn quorums(&self, cast: impl Fn(usize) -> Votes) -> Facts {
        let mut found = 0;
        for Electorate { ledger, votes, groups } in &self.electorates {
            for group in groups {
                found |= facts::quorums(*ledger, group.iter().fold(*votes, |votes, &voter| votes & cast(voter)));
            }
        }
        found
    }

    pub fn is_byzantine(&self, name: &str) -> bool {
        self.scenario.byzantine.contains(&name)
    }

    pub fn ledgers(&self) -> chimera_types::Members {
        self.network.ledgers_of(self.partition)
    }

    pub fn sets_of(&self, name: &str) -> Vec<SetId> {
        self.scenario.sets.iter().filter(|(_, members)| members.contains(&name)).map(|(id, _)| *id).collect()
    }

    pub fn origin(&self) -> Hash {
        self.network.origin(self.partition)
    }

    pub fn named(&self, name: &str) -> &Node {
        self.nodes.iter().find(|node| node.name == name).expect("a block is declared before it is used")
    }

    /// `None` for the origin.
    pub fn node(&self, hash: &Hash) -> Option<&Node> {
        self.nodes.iter().find(|node| node.hash == *hash)
    }

    pub fn height(&self, hash: &Hash) -> Height {
        self.node(hash).map_or(0, |node| node.draft().height)
    }

    /// A block and its ancestors on one ledger's chain, without the origin.
    pub fn chain(&self, ledger: LedgerId, from: &Hash) -> impl Iterator<Item = &Node> + use<'_> {
        std::iter::successors(self.node(from), move |node| self.node(&node.draft().link(ledger)?.parent))
    }

    pub fn extends(&self, ledger: LedgerId, block: &Hash, ancestor: &Hash) -> bool {
        *ancestor == self.origin() || self.chain(ledger, block).any(|node| node.hash == *ancestor)
    }

    pub fn conflict(&self, ledger: LedgerId, one: &Hash, other: &Hash) -> bool {
        !self.extends(ledger, one, other) && !self.extends(ledger, other, one)
    }

    /// The proposals in ballots that concern a ledger.
    pub fn proposals_of(&self, ledger: LedgerId) -> impl Iterator<Item = (usize, &Statement)> {
        self.proposals.iter().enumerate().filter(move |(_, one_b)| one_b.ballot.rank(ledger).is_some())
    }

    pub fn full_polka(&self, proposal: usize) -> Facts {
        self.proposals[proposal].ballot.ledgers().map(|ledger| facts::polka(ledger, proposal)).sum()
    }

    fn committee(&self, ids: &[SetId]) -> Committee {
        Committee::new(self.network.scheme(), ids.iter().map(|id| self.sets[id].clone()).collect())
    }

    fn sign(&self, statement: Statement, committee: &Committee, members: &[usize]) -> Quorum {
        let (scheme, digest) = (self.network.scheme(), statement.digest(&self.network, self.partition));
        let secret = |&member: &usize| &self.secrets[&committee.members()[member].card.identity];
        let shares: Vec<_> = members.iter().map(|member| secret(member).share(scheme, &digest)).collect();
        let mut signers = Signers::none(committee.members().len());
        members.iter().for_each(|&member| signers.insert(member));
        Quorum::new(statement, signers, scheme.aggregate(shares.iter()).expect("a quorum has members"))
    }

    pub fn timeout_certificate(&self, ballot: &Ballot) -> Quorum {
        self.signed_by_all(Statement { kind: Kind::Timeout, ballot: ballot.clone(), height: 0, block: Hash::ZERO })
    }

    pub fn signed_by_all(&self, statement: Statement) -> Quorum {
        let committee = self.committee(&statement.ballot.sets);
        self.sign(statement, &committee, &(0..committee.members().len()).collect::<Vec<_>>())
    }

    /// Every proposal's polka and decisions, signed by one group for each combination of ledgers that a group can be.
    pub fn exhibits(&self) -> Vec<Exhibit> {
        let mut exhibits = Vec::new();
        for (proposal, one_b) in self.proposals.iter().enumerate() {
            let committee = self.committee(&one_b.ballot.sets);
            let size = committee.members().len();
            let groups = (0..1u32 << size).map(|mask| (0..size).filter(|i| mask >> i & 1 == 1).collect::<Vec<_>>());
            let by_ledgers: BTreeMap<_, _> = groups.map(|g| (committee.quorate(g.iter().copied()), g)).collect();
            for (ledgers, group) in by_ledgers.iter().filter(|(ledgers, _)| !ledgers.is_empty()) {
                for kind in [Kind::OneB, Kind::TwoA] {
                    let facts = ledgers.iter().map(|&ledger| facts::quorums(ledger, facts::vote(kind, proposal))).sum();
                    let quorum = self.sign(Statement { kind, ..one_b.clone() }, &committee, group);
                    exhibits.push(Exhibit { quorum, facts });
                }
            }
        }
        exhibits
    }

    /// The handover that a quorum would prove, if it is a decision on one.
    pub fn handover(&self, quorum: &Quorum) -> Option<Arc<Handover>> {
        let node = self.node(&quorum.statement.block).filter(|_| quorum.statement.kind == Kind::TwoA)?;
        let set = node.content.next_set()?;
        let (set, header) = (self.sets[&set].clone(), node.block.header.clone());
        Some(Arc::new(Handover { set, header, decision: quorum.clone() }))
    }

    pub fn describe(&self, proposal: usize) -> String {
        let (ballot, block) = &self.scenario.proposals[proposal];
        let sets: Vec<_> =
            ballot.sets.iter().map(|id| format!("{}{}", char::from(b'A' + id.ledger), id.epoch)).collect();
        format!("{block} in ballot {}.{} of {}", ballot.term, ballot.round, sets.join("+"))
    }
}
