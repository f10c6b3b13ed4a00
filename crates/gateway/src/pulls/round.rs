//! What a round of a [task](super::task) consists of, and what it finds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use chimera_inventory::{Holdings, Listing, Supply};
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Ask, CountQuery};
use chimera_types::{Height, LedgerId, PartitionId, Transit, ValidatorSet};

use super::gains::Watch;
use super::promises::Promise;
use super::sender::Ticket;
use crate::shared::{Gap, Ruling};

/// What one round has found.
#[derive(Default)]
pub(super) struct Round {
    /// The other partitions of each ledger whose units or quota it seeks, but for those that are closed to the account.
    pub sources: Vec<(PartitionId, LedgerId)>,
    /// Those of them that the gateway follows.
    pub followed: Vec<(PartitionId, LedgerId)>,
    /// Those of them that seem closed, though no quorum has said so.
    pub suspects: Vec<(PartitionId, LedgerId)>,
    /// The partitions that are closed to it.
    pub closed: Vec<(PartitionId, LedgerId)>,
    /// The sources whose present state it has seen, or that have answered its pull of quota.
    pub heard: BTreeSet<(PartitionId, LedgerId)>,
    /// The booking's shared pools, as their base chains list them, and all that those had sent to its partition.
    pub listings: BTreeMap<LedgerId, (BTreeMap<PoolDigest, Listing>, Transit)>,
    /// The partitions that may have units of each of those, by the same look, ascending.
    pub holders: BTreeMap<(LedgerId, PoolDigest), Vec<PartitionId>>,
    /// Why that leaves some out. Any unit of such a pool may be free.
    pub gaps: BTreeMap<(LedgerId, PoolDigest), Gap>,
    /// What its unanswered pulls will take from their sources.
    pub asked: Vec<Promise>,
    pub pullable: BTreeMap<PartitionId, Supply>,
    pub possible: BTreeMap<PartitionId, Supply>,
    /// What a recall may find in the other holders. It is asked once, so that the caps are judged for the very same units.
    pub recallable: Option<Vec<(PartitionId, Supply)>>,
    pub transits: Vec<(usize, Transit)>,
    /// How many transfers were decided to have arrived, by ledger, source and destination.
    pub received: BTreeMap<(LedgerId, PartitionId, PartitionId), u64>,
    /// The latest block of each source in which some units are neither surely booked nor pullable.
    pub unsettled: BTreeMap<PartitionId, Height>,
    /// The account's units of the capped pools that it asks about.
    pub holdings: Holdings,
    /// What it has booked of those in each partition, since before any was asked.
    pub watches: BTreeMap<(PartitionId, (LedgerId, PoolDigest)), Watch>,
    /// The source that answers before any other is asked.
    pub first: Option<(PartitionId, LedgerId)>,
    /// The most units that any count has had which were booked during the round.
    pub turnover: u32,
    /// What the closed partitions have counted of those, and how a later round can ask for what they count from now on.
    pub in_closed: BTreeMap<(LedgerId, PoolDigest), u32>,
    pub tallies: BTreeMap<(LedgerId, PoolDigest), Vec<CountQuery>>,
    /// Some pull has brought something, or may if it is tried again.
    pub has_hope: bool,
    /// While its pulls may be all that the booking needs: how many are still to be granted, and what those have sent.
    pub along: Option<(usize, Vec<Transit>)>,
    /// How many base chains have shown at a glance that their operator has stocked its partition, which has the pools.
    pub stocked: usize,
    /// A base chain has shown at a glance that no partition has a unit of its shared pools.
    pub seems_sold_out: bool,
    /// One of them requires overlap.
    pub needs_overlap: bool,
    /// Before a partition opens: whether each member would open its side.
    pub consents: BTreeMap<LedgerId, Ticket>,
    /// Whether the first ledger has this gateway's charter of the second.
    pub charters: BTreeMap<[LedgerId; 2], Arc<Ruling>>,
    pub sets: BTreeMap<LedgerId, Arc<ValidatorSet>>,
}

pub(super) enum Step {
    /// At a base chain: notes what can be pulled from it, which needs no fresh read.
    Glance(LedgerId),
    PullFromBases,
    SeekUnits,
    /// Has the booking sent while its units are on their way, if all of its pulls were granted.
    SendAlong,
    /// The same for a first booking, whose pulls also tell the partition of its account.
    SendAhead,
    SeekQuota,
    Pause(Instant),
    Look(LedgerId),
    /// At a base chain: leaves out the sources that hold none of the capped pools.
    FindHolders(LedgerId),
    Decide,
    BeginRead(LedgerId),
    /// Waits until the gateway is known to be up to date, and the block at this height is committed.
    Confirm(LedgerId, Height),
    /// At a base chain: waits until one of the pools that had a gap up to this one no longer has such a one.
    AwaitHolders(LedgerId, Gap),
    Watch(LedgerId),
    Ask(LedgerId, Ask),
    Hear(LedgerId, Ticket),
    HearRecall(LedgerId, Ticket),
    /// Waits for the answer to a pull of quota for these pools.
    Count(LedgerId, Vec<PoolDigest>, Ticket),
    DateCounts(LedgerId),
    HearTally(LedgerId, Ticket),
    AddClosed,
    Await(Transit),
    /// Waits until the arrival is decided.
    AwaitDecided(Transit),
    /// At a base chain: follows what that has granted or passed on.
    FollowOn(LedgerId),
    BookWithQuota,
    Forecast,
    /// Has the base chains open its partition, unless that takes the account's writes.
    Open,
    CheckConsent(LedgerId),
    CheckOverlap(LedgerId),
    /// Waits until it can ask the base chain whether that would open its side, and then for the answer.
    AskConsent(LedgerId),
    AwaitConsent(LedgerId),
    RenewConsents(Instant),
    AwaitOpening,
}
