use std::sync::Arc;

use bytes::Bytes;
use chimera_types::{Block, Evidence, Hash, Height, Identity, LedgerId};

use crate::{Message, SnapshotJob};

/// What the driver must do or may want to know, in the order in which it happened.
pub enum Output {
    /// `to` may include this replica, which then expects the message back through `receive`.
    /// A `durable` message must wait until everything appended to the disk so far is synced.
    Send {
        to: Vec<Identity>,
        message: Message,
        durable: bool,
    },
    /// The application has executed a block, which may never be decided.
    Executed {
        hash: Hash,
        block: Arc<Block>,
        /// Of its entries, as far as this replica is shown them.
        authors: Vec<chimera_types::Party>,
    },
    /// One ledger has decided a block.
    Decided {
        ledger: LedgerId,
        hash: Hash,
        block: Arc<Block>,
    },
    /// Every ledger has decided a joint block, so its proof has full assurance.
    Committed {
        hash: Hash,
        block: Arc<Block>,
    },
    /// A joint block that isn't committed yet has a proof with overlap assurance.
    Overlap {
        hash: Hash,
        block: Arc<Block>,
    },
    /// A submitted entry, named by its hash, can have no effect from here on and is no longer offered.
    Dropped(Hash),
    /// Run this job on another thread, and give its result to `snapshot_written`.
    Snapshot(SnapshotJob),
    /// The state was replaced by a snapshot. The blocks that it stands for are never reported.
    Restored,
    Evidence(Arc<Evidence>),
    /// A leader, mode, set or standing has changed; see `status`.
    Changed,
    /// For [`crate::Reads::post`], before any later output is handled.
    Row(crate::Row),
    /// More reads are fresh; see `read_is_fresh`.
    ReadsFresh,
    /// A peer, perhaps an unknown one, has sent [`Message::RollCall`].
    RollCall {
        from: Identity,
        bytes: Bytes,
    },
    Noted(Note),
}

/// Rare events, for logs and for the simulator's coverage.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Note {
    /// An archive has shown its permit, and may be sent whole blocks.
    FeedsArchive(Identity),
    /// A 2a went out after the next ballot had begun, at its leader's request.
    LateTwoA,
    /// This validator began to vote for another view.
    TimedOut(TimeoutReason),
    /// This validator didn't vote for the proposal at this height. It still may, if the reason passes.
    RefusedVote(Height, VoteRefusal),
    /// A peer or the last votes showed a vote that the log doesn't have.
    RolledBack,
    /// A new block let this validator vote again.
    Rejoined(LedgerId),
    /// The log was lost before this ledger's side opened, or before the validator joined it, so it lacks none of its votes.
    Cleared(LedgerId),
    /// A block failed its checks.
    InvalidBlock(String),
    /// A ledger decided two conflicting blocks, so it is beyond its fault bound. The second is ignored.
    LedgerForked(LedgerId),
    /// A ledger signed two validator sets under one number. The partition stays solo for good.
    RivalSets(LedgerId),
    /// A ledger has spent half of its quota. Until it merges, it orders only what brings its items home.
    Restricted(LedgerId),
    /// More is held than correct ledgers could have caused, so joint ballots get no vote.
    Overdrawn,
    /// The partition's ledgers have agreed on the rules with this number, and this program is too old for them.
    UnknownRules(u32),
    /// A validator sent this follower an extract that was false or incomplete.
    BadExtract(Identity, String),
    /// A snapshot could not be restored.
    BadSnapshot(String),
    /// The disk has lost so many stretches of the log, and pieces of snapshots.
    Damaged { gaps: usize, pieces: usize },
    /// The same, in a partition that this validator has left. Peers don't serve it, so that waits until it joins again.
    DamagedAfterLeaving { gaps: usize, pieces: usize },
    /// All that was lost and is still needed has been written again.
    Repaired,
    /// The state at this height isn't what a quorum has certified. A certified snapshot will replace it.
    Diverged(Height),
    /// Follows that, if no certified snapshot is known that would end it. Opening the log again may.
    DivergedWithoutSnapshot(Height),
}

/// Why a proposal got no 1b.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum VoteRefusal {
    Rejoining,
    RankSpent,
    RivalSets,
    Overdrawn,
    WrongSets,
    HandoverUndecided,
    ForksFromDecided,
    BeyondWindow,
    MergeNotFirst,
    MergeWithoutPolka,
    FalseVerdict,
    WrongRules,
    Recovery,
    TooCostly,
    LacksKeys,
    FalseImport,
    TimeAhead,
    TimeBehind,
    LowerRank,
    SecondChain,
    Locked,
}

impl VoteRefusal {
    pub fn explanation(self) -> &'static str {
        match self {
            VoteRefusal::Rejoining => "this validator has restarted, and may not vote yet",
            VoteRefusal::RankSpent => "this validator has restarted since it last voted in this ballot",
            VoteRefusal::RivalSets => "a ledger has signed two validator sets under one number",
            VoteRefusal::Overdrawn => "a ledger has made this validator hold too much",
            VoteRefusal::WrongSets => "the block isn't for the ballot's validator sets",
            VoteRefusal::HandoverUndecided => "this validator hasn't yet executed the last handover",
            VoteRefusal::ForksFromDecided => "the block doesn't extend the decided one",
            VoteRefusal::BeyondWindow => "the block is too far above the decided one",
            VoteRefusal::MergeNotFirst => "a merge can only be a ballot's first block",
            VoteRefusal::MergeWithoutPolka => "the block is, or builds on, a merge that has no polka",
            VoteRefusal::FalseVerdict => "the block settles what this validator hasn't seen committed",
            VoteRefusal::WrongRules => "the block's rules aren't those that its ledgers have agreed on",
            VoteRefusal::Recovery => "the block is a recovery, which validators sign only by hand",
            VoteRefusal::TooCostly => "the block encloses a validator set that this validator has no reason to check",
            VoteRefusal::LacksKeys => "the block imports from a partition whose validators this one doesn't know yet",
            VoteRefusal::FalseImport => "the block has an import whose signature is wrong",
            VoteRefusal::TimeAhead => "the block's time is ahead of this validator's clock",
            VoteRefusal::TimeBehind => "the block's time is behind this validator's clock",
            VoteRefusal::LowerRank => "this validator has voted in a later ballot",
            VoteRefusal::SecondChain => "this validator has voted along another chain in this ballot",
            VoteRefusal::Locked => "the block extends neither this validator's lock nor a later polka",
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum TimeoutReason {
    #[error("the leader is down")]
    LeaderDown,
    #[error("the leader is silent")]
    LeaderSilent,
    #[error("nothing is decided")]
    NoProgress,
    #[error("an entry is ignored")]
    EntryOmitted,
    #[error("the leader doesn't record which blocks are committed")]
    VerdictOmitted,
    #[error("the leader keeps asking for needless snapshots")]
    NeedlessSnapshots,
    #[error("the leader's blocks are too old, or on a dead fork")]
    BlocksRefused,
    #[error("a partner has no quorum present")]
    PartnerAbsent,
    #[error("a partner has left the ballot")]
    PartnerLeft,
    #[error("a ledger is beyond its fault bound")]
    PartnerBeyondBound,
    #[error("partners may be back")]
    SoloWorkDone,
    #[error("the leader hands off")]
    Handoff,
    #[error("the leader is slow")]
    LeaderSlow,
    #[error("the leader's tenure is over")]
    TenureOver,
    #[error("the partition is too busy for convoys")]
    TooBusyForConvoys,
    #[error("the leader's convoys leave out a partition")]
    CaptainStarves,
    #[error("this validator has restarted during the view")]
    Restarted,
}
