//! Counts the rare paths that runs reach, so that a green result can't come from never trying them.

use std::collections::BTreeMap;

/// The rarest paths come in about one run of 60, so fewer runs than this may miss one by chance.
pub const RUNS_FOR_COVERAGE: u64 = 576;

macro_rules! paths {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Path {
            $($(#[$doc])* $name,)*
        }

        impl Path {
            pub const ALL: &[Path] = &[$(Path::$name,)*];
        }
    };
}

paths! {
    Booked,
    Refused,
    Cancelled,
    GivenUp,
    /// A booking released some of its legs, and kept the rest.
    LegsCancelled,
    /// A replacement carried some legs over.
    LegsKept,
    /// A booking lost a leg to a revocation, and stood on.
    LegRevoked,
    /// An operator moved its leg of a booking.
    LegAmended,
    Attested,
    HoldExtended,
    StatementAddedUp,
    SoldOnOffer,
    Replaced,
    /// A replacement was held, while its original stood.
    ReplacementHeld,
    Confirmed,
    HoldExpired,
    /// A solo ledger moved or withdrew a unit of a hold that no committed block had ended.
    HoldLapsed,
    ConfirmedTooLate,
    KeyRepeated,
    Moved,
    /// A move took the same units of two pools.
    MovedTogether,
    Withdrawn,
    Retired,
    /// An operator closed or reopened units.
    Closed,
    PoolRulesSet,
    RefusedByRule,
    Pulled,
    PulledWhileSolo,
    /// A pull sent units out behind a ledger's moves home, which had to be repeated.
    PulledBehindMoves,
    /// A partition gave up some of an account's share of a cap.
    QuotaPulled,
    RefusedByCap,
    Revoked,
    /// A booking was revoked with its pool.
    PoolRevoked,
    /// A key got a second outcome, a week after its pools were retired.
    KeyPruned,
    /// A replica read records that it had dropped from memory.
    ColdRead,
    AccountAdmitted,
    AccountLimited,
    AccountSuspended,
    OperatorRotated,
    /// An operation succeeded under a key that the genesis doesn't have.
    SignedWithNewKey,
    RefusedByLimit,
    RefusedSuspended,
    /// A ledger changed its `min_margin` or `require_overlap`.
    PolicyChanged,
    RefusedForOverlap,
    FreshRead,
    /// A read carried a token that its replica hadn't reached.
    TokenReadWaited,
    /// A read met units whose block awaits its verdict.
    PendingRead,
    SoloBlock,
    Merge,
    /// One ledger decided a merge, and another went on without it.
    DroppedMerge,
    /// One ledger decided a block with an account's operations, and another went on without it.
    Void,
    LateTwoA,
    OverlapProof,
    /// A reader who accepts overlap saw a booking begin or change before that was committed.
    OverlapRead,
    /// Every replica of a ledger showed such a block while its partners were dark.
    OverlapReadInOutage,
    BreachedMargin,
    /// Real votes of unconnected ledgers came with sets that make them look connected.
    ForgedOverlap,
    Handover,
    HandoverWhileSolo,
    /// A validator got a new key under its old name.
    ValidatorRotated,
    /// A set that had handed over signed a made-up transfer.
    RetiredImport,
    /// A block with an import that was never sent had a partner's polka, which its own ledger was shown.
    Smuggled,
    /// A leader ordered a true transfer, from a block that was executed and not decided.
    SmuggledEarly,
    /// A leader ordered a true import with a false signature.
    ProofSpoiled,
    /// It signed another past for a replica that was behind.
    RetiredPast,
    /// It did so for a gateway, with an extract that fits the false header.
    RetiredExtract,
    /// It signed false state for a true block, and a validator without a disk was offered only that.
    RetiredState,
    /// A leader overwrote the signature of a batch that a later one vouched for.
    SignatureOverwritten,
    /// A gateway's feed was found the same as a validator's.
    FeedMirrored,
    /// A gateway caught a validator at altering an extract.
    ForgedExtractCaught,
    /// It caught one at leaving out its part or its outcomes.
    OmissionCaught,
    /// A leader sent a gateway an extract with more records than a block can append.
    InflatedExtract,
    /// A validator told a process that its key is shared and not admitted.
    FalseReport,
    /// A gateway restored its share of a validator's snapshot.
    ShareRestored,
    /// It emptied its disk, since a key was accepted again.
    StartedAfresh,
    SnapshotRestored,
    /// The decided blocks were executed again from a snapshot, with tiny budgets.
    RestoredAtRandom,
    TornWrite,
    DamagedLog,
    FlippedBit,
    ZeroedPage,
    MisplacedPage,
    MissingFile,
    /// A bad page took the header of the log file that has the latest votes, and those stood.
    VotesOutlivedHeader,
    /// Over two thirds of the processes had a disk damaged at the same moment.
    MostDisksDamaged,
    /// Damage took a validator's latest votes.
    VotesDamaged,
    /// A validator with a damaged log kept its standing.
    StandingKept,
    Repaired,
    /// A correct process restarted on an old copy of its disks.
    RolledBack,
    /// That copy was from before its first start.
    BornAgain,
    RollbackDetected,
    Rejoined,
    /// A log that had come back stopped counting as lost for a ledger that its validator didn't serve.
    LossCleared,
    /// A restarted validator voted on the strength of its log, since its ledger needed it.
    TrustedLog,
    InvalidBlock,
    Evidence,
    /// A correct leader let light validators rest.
    Resting,
    Dormant,
    DormantAlone,
    /// A Byzantine leader told all who can rest to do so.
    AllResting,
    /// A wholly Byzantine ledger decided two conflicting blocks.
    PartnerForked,
    /// A wholly Byzantine ledger certified something that no correct validator would.
    Sabotage,
    /// It proposed a merge with a chain that it had made up.
    RivalMerge,
    /// A replica found that it had signed two validator sets under one number.
    RivalSets,
    Flood,
    /// A leader proposed a block with a time beyond the tolerance.
    FalseTime,
    /// A leader proposed a merge in a healthy term.
    NeedlessMerge,
    /// A validator sent the leader a waiting entry behind old ones.
    EntryBuried,
    /// A solo leader made a block with a verdict fail.
    VerdictDoomed,
    /// One recorded the verdicts of many blocks one by one.
    VerdictDripped,
    /// Validators filled their room in a leader's queue, and a correct one's entry was still ordered.
    QueueFilled,
    /// A leader ran a batch again that used up a block's budget, ahead of a new one of its account.
    CostlyReplay,
    /// A leader kept asking for snapshots, and recorded no verdict.
    NeedlessRequests,
    /// A leader proposed more batches than a block can pay for.
    Overloaded,
    /// A leader ordered one account's backlog, and another's batch passed it.
    AccountFlood,
    /// That batch was in a block that was abandoned, and passed the backlog again.
    FloodOnFork,
    /// A flood began while the last was still being ordered.
    FloodsOverlap,
    /// A wholly Byzantine ledger certified large blocks without end.
    Exhaustion,
    /// A faulty leader proposed such blocks.
    Overfed,
    /// A replica stopped voting in joint ballots because of them.
    Overdrawn,
    /// A correct ledger spent half of its quota.
    Restricted,
    /// It brought its units home after that.
    CameHomeRestricted,
    /// It merged after that.
    MergedRestricted,
    /// A ledger brought its units home and sold them while its partners were dark or Byzantine.
    SoldAlone,
    /// Pulled units that nobody used went to the base chain.
    IdleWentHome,
    /// A correct validator signed a list of a convoy.
    ListOfOneBs,
    ListOfTwoAs,
    ListOfTips,
    ListOfSeveralBlocks,
    /// A partner was shown only its own leaves of a convoy.
    SliceOfSome,
    /// A follower got its blocks from a convoy.
    Delivered,
    /// A voter told its captain of a leaf that it hadn't cast.
    LeafLacked,
    /// One told a new captain of an undecided vote.
    UndecidedReported,
    SumSpoiled,
    /// The power went when only some votes of a signed list were synced.
    CutBetweenLeaves,
    FaultyCaptain,
    /// It listed a rival block too. This and the next seven are `piracy`'s tricks.
    TwoRoots,
    LeafHidden,
    FalseTips,
    Starved,
    BlockSwapped,
    FalseSums,
    PartsCancelled,
    FalseVoteReported,
    /// A wholly Byzantine anchor named ever new terms.
    CaptainsFlapped,
    /// It did nothing else, and its partner brought its units home.
    FlappingOutlasted,
    /// A validator asked for another leader of its base chain, since a partition had waited in vain for that captain.
    StarverOpposed,
    /// A captain died with a block undecided that its successor had to build on.
    ReportsHeeded,
    /// A long outage sent shared units to the base chain. That takes small limits.
    SentHome,
    /// A side opened under a later set than its ledger's first. This and the rest take a network whose partitions open.
    OpenedAfterHandover,
    /// A validator began a side that had opened before it had caught up, on a disk that could have had its votes.
    BegunAfterRestart,
    /// The same, on a disk that came after the opening.
    BegunAsLost,
    /// A validator lost one side's folder, and nothing else.
    FolderRemoved,
    /// One that had left a ledger started a side because its former fellows were running it.
    Summoned,
    /// A ledger left a partner, or allowed it again. This and the next two take a seed in which one does.
    ConsentChanged,
    /// It left one that was dark or Byzantine, and its units came home.
    LeftAlone,
    RefusedForLeaving,
    /// A finish released the legs that were to go. This and the next seven take a seed with changes of suppliers.
    SuppliersChanged,
    ChangeDropped,
    /// A leg that was to go had been revoked, so the booking ended when its change failed.
    RevokedAfterChange,
    DecidedTooLate,
    IntentExpired,
    /// A removed account's last keys were still in use.
    Parted,
    /// A replacement added a pool to a leg that it kept.
    PoolAdded,
    /// One had no leg on one of its partition's ledgers.
    LedgerDropped,
    /// A sale took the last unit that a pool's count allows. This and the next six take a seed with counts.
    SoldUpToCount,
    CountBelowBookings,
    CountCameLate,
    StockedToCount,
    WithdrawnToCount,
    /// A partition sent home the free units of a pool that owed some.
    OwedUnitsReturned,
    OwedUnitsReturnedWhileSolo,
    /// A replica has passed on a quorum with parts that it had kept. This and the next two take a seed with lists.
    ListedStatus,
    ListedHandover,
    ListedSnapshot,
}

/// How often each path was reached.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<Path, u64>);

impl Coverage {
    pub fn count(&self, path: Path) -> u64 {
        self.0.get(&path).copied().unwrap_or(0)
    }

    /// Of those that the ordinary seeds can reach.
    pub fn unreached(&self) -> Vec<Path> {
        Path::ALL.iter().copied().filter(|&path| path < Path::SentHome && self.count(path) == 0).collect()
    }

    pub(crate) fn reach(&mut self, path: Path) {
        *self.0.entry(path).or_default() += 1;
    }

    /// Counts one more for each path that `run` reached at all.
    pub(crate) fn add_run(&mut self, run: &Coverage) {
        run.0.keys().for_each(|&path| self.reach(path));
    }
}
