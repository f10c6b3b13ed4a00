//! How a scenario is written. Lists are words in a string. Ledgers are `A` and `B`, and `A1` is A's second set.

use chimera_types::{Ballot, Kind, LedgerId, SetId};

use crate::Promise;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Content {
    Plain,
    /// Records that this ancestor is committed.
    Settles(&'static str),
    HandsOver(SetId),
    /// A recovery's handover, by the set that this lost handover has brought in.
    Leaps(&'static str, SetId),
    /// Carries the nonce of the validator that lost its disk.
    Marker,
    /// Has an import that no quorum has signed.
    FalseImport,
    /// Begins its last side with a set that the ledger never had.
    FalseOpening,
}

impl Content {
    pub fn next_set(self) -> Option<SetId> {
        if let Content::HandsOver(set) | Content::Leaps(_, set) = self { Some(set) } else { None }
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Sketch {
    pub name: &'static str,
    pub parents: Vec<(LedgerId, &'static str)>,
    pub content: Content,
}

/// A recovery that drops a block with a polka, and that all sign as if their disks were lost.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Cut {
    pub recovery: &'static str,
    pub dropped: &'static str,
    /// The quorum for a rival block that a signer must see.
    pub proof: Kind,
}

#[derive(Debug, Clone, Default)]
pub struct Scenario {
    pub(crate) sets: Vec<(SetId, Vec<&'static str>)>,
    pub(crate) byzantine: Vec<&'static str>,
    pub(crate) wiped: Vec<&'static str>,
    /// They take the side for a new one, and vote at once.
    pub(crate) are_reborn: bool,
    /// The sets that have signed an opening. Without any, the genesis lists the partition.
    pub(crate) openings: Vec<SetId>,
    /// Sets that every validator knows their base chains to have reached.
    pub(crate) heard: Vec<SetId>,
    pub(crate) witnesses: Vec<&'static str>,
    /// The proposals that are signed by hand, as recoveries.
    pub(crate) recoveries: Vec<usize>,
    pub(crate) cut: Option<Cut>,
    pub(crate) blocks: Vec<Sketch>,
    pub(crate) proposals: Vec<(Ballot, &'static str)>,
    /// The promises that no schedule may break.
    pub keeps: Vec<Promise>,
    /// The promises whose assumptions fail here, so that some schedule must break them.
    pub breaks: Vec<Promise>,
    /// Decisions that some schedule must reach, which shows that the promises aren't kept by doing nothing.
    pub reaches: Vec<&'static str>,
}

fn ledger(name: &str) -> LedgerId {
    name.as_bytes()[0] - b'A'
}

fn set_id(name: &str) -> SetId {
    SetId { ledger: ledger(name), epoch: name[1..].parse().expect("a set is named like A0") }
}

/// Reads `A:X B:Y`.
pub(crate) fn by_ledger(list: &str) -> Vec<(LedgerId, &str)> {
    list.split_whitespace().map(|word| (ledger(word), &word[2..])).collect()
}

impl Scenario {
    /// Members have equal weights.
    pub fn set(mut self, name: &str, members: &'static str) -> Scenario {
        self.sets.push((set_id(name), members.split_whitespace().collect()));
        self
    }

    pub fn byzantine(self, members: &'static str) -> Scenario {
        Scenario { byzantine: members.split_whitespace().collect(), ..self }
    }

    /// Each of these correct validators may lose its disk, once, at any moment.
    pub fn wiping(self, members: &'static str) -> Scenario {
        Scenario { wiped: members.split_whitespace().collect(), ..self }
    }

    pub fn voting_at_once(self) -> Scenario {
        Scenario { are_reborn: true, ..self }
    }

    /// A validator may have been shown any of a partner's openings, or none.
    pub fn opened_by(self, sets: &str) -> Scenario {
        Scenario { openings: sets.split_whitespace().map(set_id).collect(), ..self }
    }

    pub fn having_heard_of(self, sets: &str) -> Scenario {
        Scenario { heard: sets.split_whitespace().map(set_id).collect(), ..self }
    }

    /// Plans to recover with any of these handover blocks, each of which needs a quorum that has these witnesses.
    pub fn recovering(mut self, set: &str, blocks: &'static str, witnesses: &'static str) -> Scenario {
        let first = self.proposals.len();
        let is_shared = self.sets.iter().any(|(id, _)| id.ledger > 0);
        self = self.ballot(0, is_shared.into(), set, blocks);
        self.recoveries.extend(first..self.proposals.len());
        Scenario { witnesses: witnesses.split_whitespace().collect(), ..self }
    }

    pub fn cutting(self, recovery: &'static str, dropped: &'static str, proof: Kind) -> Scenario {
        Scenario { cut: Some(Cut { recovery, dropped, proof }), ..self }
    }

    /// A block with a parent on each of its ledgers, like `A:origin B:X`. `B:origin1` begins a side under B1.
    pub fn block(mut self, name: &'static str, parents: &'static str) -> Scenario {
        self.blocks.push(Sketch { name, parents: by_ledger(parents), content: Content::Plain });
        self
    }

    pub fn settling(self, ancestor: &'static str) -> Scenario {
        self.with_content(Content::Settles(ancestor))
    }

    pub fn handing_over_to(self, set: &str) -> Scenario {
        self.with_content(Content::HandsOver(set_id(set)))
    }

    pub fn leaping(self, over: &'static str, to: &str) -> Scenario {
        self.with_content(Content::Leaps(over, set_id(to)))
    }

    pub fn with_marker(self) -> Scenario {
        self.with_content(Content::Marker)
    }

    pub fn with_false_import(self) -> Scenario {
        self.with_content(Content::FalseImport)
    }

    pub fn with_false_opening(self) -> Scenario {
        self.with_content(Content::FalseOpening)
    }

    fn with_content(mut self, content: Content) -> Scenario {
        self.blocks.last_mut().expect("content follows its block").content = content;
        self
    }

    /// A ballot whose leader may propose any of these blocks, to anyone, in any order.
    pub fn ballot(mut self, term: u32, round: u32, sets: &str, blocks: &'static str) -> Scenario {
        let ballot = Ballot { term, round, sets: sets.split_whitespace().map(set_id).collect() };
        self.proposals.extend(blocks.split_whitespace().map(|block| (ballot.clone(), block)));
        self
    }

    pub fn keeps(self, promises: &[Promise]) -> Scenario {
        Scenario { keeps: promises.to_vec(), ..self }
    }

    pub fn breaks(self, promises: &[Promise]) -> Scenario {
        Scenario { breaks: promises.to_vec(), ..self }
    }

    pub fn reaches(mut self, decisions: &'static str) -> Scenario {
        self.reaches.push(decisions);
        self
    }
}
