//! What replicas send to each other, encoded with borsh. The transport says who sent it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_types::{
    Ballot, Block, Entry, Handover, Hash, Header, Height, Identity, Kind, LedgerId, Mac, Network, Quorum, Secret,
    SetId, Signature, Signers, Statement, Step, Transit, Vote,
};

use crate::acceptor::Mark;
use crate::{Manifest, Permit};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Message {
    /// The 1a.
    Proposal(Arc<Proposal>),
    /// With a 1b, and some 2a votes, come the voter's MACs for the receiving aggregator's region.
    Vote(Vote, Vec<Mac>),
    /// A polka or such a decision, and the sum of its signers' MACs for the receiver.
    AuthenticatedPolka {
        polka: Quorum,
        mac: Mac,
    },
    Quorum(Quorum),
    /// An entry for the leader.
    Submit(Entry),
    /// An entry that the leader has ignored. Validators pass it on, and want another leader if it is still ignored.
    Complain(Entry),
    Status(Box<Status>),
    /// Handovers that the receiver's status lacked, oldest first.
    Handovers(Vec<Arc<Handover>>),
    /// A follower's credentials: each of its keys, with a signature over its identity. It precedes the follower's other messages.
    Introduce(Vec<(Identity, Signature)>),
    /// Tells a peer that it is unknown here, so that it introduces itself again.
    Unknown,
    /// Subscribes for a few seconds to timeout certificates and decisions, and to proposals if asked.
    Follow {
        proposals: bool,
        /// The follower misses nothing, so it lasts until the follower renews it or its connection breaks.
        dormant: bool,
    },
    /// Asks for settled blocks above a height, or else for an unsettled block and its ancestors above it. The
    /// greatest height asks for the block and its nearest ancestors, settled or not.
    Fetch {
        above: Height,
        block: Option<Hash>,
    },
    Blocks {
        blocks: Vec<Arc<Block>>,
        quorums: Vec<Quorum>,
        /// If they are settled blocks, the height above which to ask for more. Otherwise 0.
        settled_to: Height,
    },
    /// Answers a fetch for blocks that are pruned.
    Snapshot {
        manifest: Arc<Manifest>,
        quorum: Quorum,
    },
    /// A peer that lacks the piece answers with its snapshot.
    FetchPiece(Hash),
    Piece(Bytes),
    /// The sender has linearizable reads that need the receiver's row; see [`crate::Reads`].
    Reading,
    Ping {
        sent_us: u64,
    },
    Pong {
        sent_us: u64,
    },
    /// Asks how the receiver came to a set, since its line of handovers isn't the sender's.
    FetchLine(SetId),
    Line {
        handover: Arc<Handover>,
        line: Hash,
    },
    /// Tells an aggregator that its sum of the signatures on this statement is wrong.
    Spoiled(Statement),
    /// The 1b votes of over a third of a ledger, which the leader relays for a block whose time others may doubt.
    PartialPolka(Quorum),
    /// Asks or tells how a process is doing. Only the drivers read it.
    RollCall(Bytes),
    /// Asks for the header of a block that is no higher than `height`, and those before it on a ledger's chain.
    FetchHeaders {
        ledger: LedgerId,
        block: Hash,
        height: Height,
    },
    /// Highest first.
    Headers(LedgerId, Vec<Header>),
    /// The timeout votes of over a third of a ledger, from a collector that has no certificate yet.
    Timeouts(Quorum),
    Heartbeat(Arc<Heartbeat>),
    /// Answers a heartbeat that announced what the sender hasn't got, or hasn't voted on.
    Ack {
        ballot: Ballot,
        lack: Lack,
    },
    /// Asks for a ledger's decision above a height, now or within the next second.
    AskVerdict {
        ledger: LedgerId,
        above: Height,
    },
    /// A snapshot as a follower is offered it, with the way to the pieces of its own share.
    Export {
        manifest: Arc<Manifest>,
        quorum: Quorum,
        guide: Bytes,
    },
    ExportedPiece(Bytes),
    /// Asks for the steps after these sets, of their ledgers only.
    FetchSteps {
        after: Vec<SetId>,
        count: u16,
    },
    /// Only those who fetch old handovers beside a replica read it.
    Steps {
        after: Vec<SetId>,
        steps: Vec<Step>,
    },
    /// Answers a follower's fetch when no frame holds the first extracts.
    LongBlocks(LongBlocks),
    FetchSlice {
        block: Hash,
        offset: u64,
    },
    /// A part of a block's extract, which has this `length` in all.
    Slice {
        block: Hash,
        length: u64,
        offset: u64,
        bytes: Bytes,
    },
    Outline(Box<Outline>),
    /// An archive's credentials, in place of [`Message::Introduce`].
    Permit(Permit),
    /// The leader has dropped the entry with this hash, since its sender has too much waiting.
    NoRoom(Hash),
    /// A validator's signature on its ledger's opening, for a collector.
    OpeningVote(Vote),
    /// Asks for a ledger's opening, and for the handovers of its base chain that lead there from this set.
    FetchOpening(SetId),
    /// An entry for the leader, which is of use only once these transfers are imported.
    SubmitAfter(Entry, Vec<Transit>),
    /// The same, where those transfers also admit its author. The sender can't know who leads yet, so all validators get it.
    /// With no transfers, it is an import for the captain of a partition that has yet to make its first block.
    SubmitAhead(Entry, Vec<Transit>),
    /// Asks for the handovers of a member's base chain after this set.
    FetchLineage(SetId),
    /// Asks for that chain's steps from this set's down to the member's opening.
    FetchAncestors(SetId),
    Ancestors {
        steps: Vec<Step>,
        opening: Arc<Handover>,
    },
    /// The sender turns a client away until the partition has merged or it has caught up.
    Awaited,
    /// Signatures that were made in an opened partition, which show that the sender knows of it already.
    Acquaintance(Vec<Quorum>),
}

/// Stands for a [`Message::Snapshot`] or [`Message::Export`] that no frame holds.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    pub header: Header,
    pub quorum: Quorum,
    pub has_guide: bool,
    /// The hashes of the manifest and the guide, cut into parts that are fetched like pieces.
    pub parts: Vec<Hash>,
}

/// Like [`Message::Blocks`], with the length of each extract in its place.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LongBlocks {
    pub blocks: Vec<(Header, u64)>,
    pub quorums: Vec<Quorum>,
    pub settled_to: Height,
}

impl Message {
    /// Whether it is dealt with as it comes and leaves nothing for a tick, unless it completes a quorum.
    pub(crate) fn is_light(&self) -> bool {
        match self {
            Message::Vote(vote, _) => matches!(vote.statement.kind, Kind::OneB | Kind::TwoA),
            Message::AuthenticatedPolka { .. } | Message::Reading | Message::Ping { .. } => true,
            _ => false,
        }
    }

    /// Whether its sender wants the receiver's latest decision.
    pub(crate) fn asks_for_decisions(&self) -> bool {
        matches!(self, Message::AskVerdict { .. } | Message::Follow { dormant: false, .. })
    }

    /// Whether it is part of the ordinary work on blocks, under sets that are the latest. Others take a while to look up,
    /// and enclosed ones far longer.
    pub(crate) fn is_routine(&self, is_latest: impl Fn(&Ballot) -> bool) -> bool {
        let is_plain = |quorum: &Quorum| quorum.enclosed.is_empty() && is_latest(&quorum.statement.ballot);
        match self {
            Message::Proposal(proposal) => is_latest(&proposal.ballot) && proposal.quorums.iter().all(is_plain),
            Message::Heartbeat(heartbeat) => heartbeat.quorums.iter().all(is_plain),
            Message::Vote(vote, _) => is_latest(&vote.statement.ballot),
            Message::Quorum(quorum) | Message::AuthenticatedPolka { polka: quorum, .. } => is_plain(quorum),
            Message::Ack { lack, .. } => !matches!(lack, Lack::Proposals { resend: true, .. }),
            Message::Reading | Message::Ping { .. } | Message::Pong { .. } => true,
            _ => false,
        }
    }

    pub fn for_each_quorum(&mut self, mut change: impl FnMut(&mut Quorum)) {
        match self {
            Message::Proposal(proposal) => Arc::make_mut(proposal).quorums.iter_mut().for_each(change),
            Message::Heartbeat(heartbeat) => Arc::make_mut(heartbeat).quorums.iter_mut().for_each(change),
            Message::Quorum(quorum) | Message::Snapshot { quorum, .. } | Message::Export { quorum, .. } => {
                change(quorum)
            }
            Message::Outline(outline) => change(&mut outline.quorum),
            Message::Status(status) => status.quorums.iter_mut().for_each(change),
            Message::Blocks { quorums, .. } | Message::LongBlocks(LongBlocks { quorums, .. }) => {
                quorums.iter_mut().for_each(change)
            }
            Message::Handovers(handovers) => {
                handovers.iter_mut().for_each(|handover| change(&mut Arc::make_mut(handover).decision))
            }
            Message::Line { handover, .. } => change(&mut Arc::make_mut(handover).decision),
            _ => {}
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub ballot: Ballot,
    pub block: Arc<Block>,
    pub route: Route,
    /// The leader promises another block soon, which will bring this one's decision.
    pub more: bool,
    /// By the leader, over all of the above.
    pub signature: Signature,
    /// What a voter needs to know first: a timeout certificate, a polka or a decision. They prove themselves.
    pub quorums: Vec<Quorum>,
}

impl Proposal {
    pub fn sign(&mut self, network: &Network, leader: &Secret) {
        self.signature = network.scheme().sign(leader, &self.digest(network));
    }

    pub fn is_signed_by(&self, network: &Network, leader: &Identity) -> bool {
        network.scheme().signed(leader, &self.digest(network), &self.signature)
    }

    fn digest(&self, network: &Network) -> Hash {
        let domain = network.domain(self.block.header.draft.partition);
        Hash::of("chimera/1/proposal", &(domain, &self.ballot, self.block.header.hash(), &self.route, self.more))
    }
}

/// The way that a ballot's blocks and votes take. The bitmaps are over the ballot's members.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Route {
    /// Who relays proposals and adds up votes: the leader, then one validator in each other region.
    pub aggregators: Vec<Identity>,
    /// Who need not vote. It counts only for the standbys.
    pub on_standby: Signers,
    /// Who seems to be gone, and so relays nothing.
    pub absent: Signers,
}

/// The leader's sign of life. It goes straight to every member and follower, also while no block can be proposed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    pub ballot: Ballot,
    /// The height of the newest proposal. Without one, the leader is waiting for its members' statuses.
    pub tip: Option<Height>,
    /// The height of the ballot's first proposal. Blocks below it must be fetched.
    pub first: Height,
    pub route: Route,
    /// The leader has nothing to do, so its next heartbeat comes later.
    pub idle: bool,
    /// No other follows until the leader has work, or the receiver asks for news.
    pub dormant: bool,
    /// How late the leader lets votes be. Members are as patient with blocks.
    pub margin_ms: u16,
    /// Large blocks are on their way, and whatever is queued behind them deserves that margin too.
    pub bulky: bool,
    /// A decision is overdue, so members send their votes again.
    pub stalled: bool,
    /// The leader gives way to the leader of this many terms later.
    pub handoff: Option<u32>,
    /// The work a second that the busiest account usually has ordered. Its successor begins there.
    pub account_rate: Option<u32>,
    /// The newest polka, and the decision on a tip that nothing follows. In a stall, all that a voter may need.
    pub quorums: Vec<Quorum>,
}

impl Heartbeat {
    pub(crate) fn polka(&self) -> Option<&Quorum> {
        self.quorums.iter().find(|quorum| quorum.statement.kind == Kind::OneB && quorum.statement.ballot == self.ballot)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Lack {
    /// The sender is served, but can't vote.
    Nothing,
    Polka,
    /// From this height on, which is the greatest if it only wants the coming ones. It asks only its aggregator to `resend` them, until that has failed.
    Proposals {
        from: Height,
        resend: bool,
    },
}

/// What a replica knows. It is the report to a new leader, the answer to a restarted peer, and the repair for any loss.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// Asks for the receiver's status in return.
    pub reply: bool,
    pub sides: Vec<SideStatus>,
    /// The highest timeout certificate, polka and decision of each ledger, and the newest snapshot's quorum.
    pub quorums: Vec<Quorum>,
    /// The receiver's latest vote as the sender saw it, which shows up a disk that was rolled back.
    pub your_vote: Option<Vote>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SideStatus {
    pub set: SetId,
    /// The digest of the handovers that led the sender to that set.
    pub line: Hash,
    /// The sender knows that this ledger has signed two sets under one number.
    pub disputed: bool,
    pub term: u32,
    pub round: u32,
    pub standing: Standing,
    /// The sender's lock, which it may be unable to prove.
    pub lock: Option<Mark>,
}

/// Whether a replica may vote and answer for a ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    Ready,
    /// It has restarted, and hasn't yet heard from a quorum and caught up.
    Starting,
    /// Its log is empty, damaged or old. It waits until the ledger has decided a new block without it.
    Lost,
}
