//! The book: a partition's bookings and its accounts' keys. Only joint blocks change it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::Var;
use chimera_ops::{Lines, Total, Units};
use chimera_types::{Height, LEDGERS_PER_PARTITION_MAX, LedgerId, Rules};

use crate::config::Config;
use crate::policy::cessions::Cessions;
use crate::policy::expiry::until_ms;
use crate::policy::orders::Progress;
use crate::policy::owners::Owners;
use crate::policy::parting::TripChanges;
use crate::policy::recount::Recount;
use crate::policy::replays::Replays;
use crate::policy::restoring::Bookmark;
use crate::policy::retention::{BATCH_LIFE_MS, OwedSnapshots, Pass, Sweep};
use crate::policy::usage::Usage;
use crate::records::format::{Head, Ordinal, Pruned, Role, head_of, numbered_operator};
use crate::records::{Records, RecordsMark, RecordsStash};
use crate::state::deadlines::Deadlines;
use crate::state::holds::Holds;
use crate::state::mirrored::MirroredBook;
use crate::state::track::Rewind;
use crate::storage::{BlobReader, Digester, Tree};

/// What the book has had since [`Rules::V2`]. It has its default value until then.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct BookV2 {
    /// By the ledger's position in the partition.
    pub revoking: [Progress; LEDGERS_PER_PARTITION_MAX],
    pub recount: Recount,
    pub pruned: Pruned,
    pub pass: Pass,
    pub owed: OwedSnapshots,
    /// By account.
    pub usage: Vec<Usage>,
    pub owners: Owners,
}

/// What the book has had since [`Rules::V3`].
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct BookV3 {
    pub cessions: Cessions,
    /// Of accounts' batches, but for their pulls.
    pub replays: Replays,
    /// The time of the last block that pruned records.
    pub pruned_at_ms: u64,
    /// When the era began, in a shared partition that may ever have lost blocks.
    pub era_since_ms: u64,
}

/// The small part of the book, which every block copies. Its encoding is that of snapshot format 1.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct BookSummary {
    /// Those of the block being executed, or else of the last one.
    #[borsh(skip)]
    pub rules: Rules,
    #[borsh(skip)]
    pub v2: BookV2,
    #[borsh(skip)]
    pub v3: BookV3,
    /// By the ledger's position in the partition.
    #[borsh(skip)]
    pub restored: [Bookmark; LEDGERS_PER_PARTITION_MAX],
    /// The root of the block's [tree of heads](crate::channels::heads), with which a mirror checks its snapshot.
    #[borsh(skip)]
    pub heads: chimera_types::Hash,
    /// What each ledger's operator has stored by its joint business.
    #[borsh(skip)]
    pub operators_usage: BTreeMap<LedgerId, Usage>,
    /// How many records the last snapshot had. Their chunks have an [index by pool](crate::records::by_pool).
    #[borsh(skip)]
    pub indexed: Ordinal,
    /// What [statements](crate::joint::statements) certify, by account and ledger.
    #[borsh(skip)]
    pub totals: Tree<(Var, LedgerId), Total>,
    #[borsh(skip)]
    pub trip_changes: TripChanges,
    #[borsh(skip)]
    pub mirrored: MirroredBook,
    /// A snapshot has them in its public state.
    #[borsh(skip)]
    pub deadlines: Deadlines,
    /// At a validator before [`Rules::V3`], what followers are told instead: a held replacement's units keep its own deadline.
    #[borsh(skip)]
    pub told_deadlines: Deadlines,
    /// The time of the last block that had entries. It only tells a leader when to make an empty one.
    #[borsh(skip)]
    pub busy_ms: u64,
    /// The part of `work_since_snapshot` that a restored replica may have counted otherwise. Only rules 2 have any.
    #[borsh(skip)]
    pub doubtful_work: u64,
    /// The side and the hold to go on from, while lapsed holds are left to end. No snapshot is taken meanwhile.
    #[borsh(skip)]
    pub next_lapsed: Option<(usize, Ordinal)>,
    /// The height of the last merge that took effect. On a base chain, the height of a recovery that may have lost blocks,
    /// and then the time of the block after it.
    pub era: Height,
    pub time_ms: u64,
    /// Accounts are numbered as they first appear.
    pub accounts: Arc<BTreeMap<String, u32>>,
    /// The units that bookings hold, by account and then by the ledger's position in the partition.
    pub units_held: Vec<u64>,
    pub sweep: Sweep,
    pub work_since_snapshot: u64,
}

impl BookSummary {
    /// Whether a batch of this date can't be of the present era. A lost merge may have had the same height.
    pub fn predates_era(&self, date_ms: Option<u64>) -> bool {
        date_ms.is_some_and(|date_ms| date_ms < self.v3.era_since_ms)
    }

    /// Whether an account's batch of this date must be signed anew. A key keeps a write from acting twice only until it is
    /// pruned, and whoever has the batch can keep it for longer. An operator's pruned keys name only retired pools, and a
    /// pull has its own time.
    pub fn is_out_of_date(&self, date_ms: Option<u64>) -> bool {
        let date_ms = date_ms.unwrap_or(0);
        let has_pruned_since = self.v2.pruned.end > 0 && date_ms <= self.v3.pruned_at_ms;
        let age_ms = self.time_ms.checked_sub(date_ms);
        self.rules.dates_batches() && age_ms.is_none_or(|age_ms| has_pruned_since && age_ms >= BATCH_LIFE_MS)
    }
}

pub struct BookMark {
    pub summary: BookSummary,
    pub records: RecordsMark,
    pub first_deadline_ms: Option<u64>,
}

impl BookMark {
    /// The units of holds whose deadline has passed by a reader's clock, though this block has not ended them.
    ///
    /// They read as pending, since a ledger that is solo may have freed its own. While blocks commit on time there are none.
    pub fn overdue(&self, ledger: LedgerId, pool: u32, now_ms: u64) -> Option<Units> {
        let (first_ms, until_ms) =
            (self.summary.mirrored.first_deadline_ms.or(self.first_deadline_ms)?, until_ms(now_ms));
        (first_ms <= until_ms).then(|| self.summary.deadlines.overdue(ledger, pool, until_ms))
    }
}

pub struct Book {
    pub summary: BookSummary,
    pub records: Records,
    pub holds: Holds,
    /// What the block in hand adds to the totals, by account and then by the ledger's position in the partition.
    pub lines: BTreeMap<Var, [Lines; LEDGERS_PER_PARTITION_MAX]>,
}

impl Book {
    pub fn new(config: &Config) -> Book {
        let (summary, holds, lines) = Default::default();
        Book { summary, records: Records::new(config), holds, lines }
    }

    pub fn account_number(&mut self, name: &str, ledgers: usize) -> Var {
        let BookSummary { accounts, units_held, .. } = &mut self.summary;
        if !accounts.contains_key(name) {
            let number = accounts.len() as u32;
            Arc::make_mut(accounts).insert(name.into(), number);
            units_held.resize(accounts.len() * ledgers, 0);
        }
        Var(accounts[name].into())
    }

    pub fn first_deadline_ms(&self) -> Option<u64> {
        self.holds.firsts().next().map(|((deadline_ms, _), _)| deadline_ms)
    }

    pub fn has_overdue_holds(&self) -> bool {
        self.first_deadline_ms().is_some_and(|deadline_ms| deadline_ms <= self.summary.time_ms)
    }

    /// Returns the open holds that were made as replacements.
    pub fn restore_records(
        &mut self,
        reader: &mut BlobReader,
        digests: Option<&Digester>,
    ) -> Result<Vec<Ordinal>, String> {
        let mut replacements = Vec::new();
        self.records.restore(reader, digests, |ordinal, head| match head.role {
            Role::Link(link) => replacements.push(link.replacement.0),
            _ => self.holds.follow(ordinal, head, true),
        })?;
        Ok(self.holds.all().filter(|hold| replacements.binary_search(hold).is_ok()).collect())
    }

    /// See [`Records::mirror`].
    pub fn mirror_records(&mut self, records: &[(Ordinal, Cow<[u8]>)], end: Ordinal) -> Option<()> {
        let follow = |ordinal, head: &Head| self.holds.follow(ordinal, head, true);
        self.records.mirror(records, end, self.summary.time_ms, follow)
    }
}

fn heads(records: &[Vec<u8>], first: Ordinal) -> impl DoubleEndedIterator<Item = (Ordinal, Head)> {
    records.iter().enumerate().filter_map(move |(offset, record)| Some((first + offset as u64, head_of(record)?)))
}

impl Rewind for Book {
    type Mark = BookMark;
    type Stash = RecordsStash;

    fn mark(&self) -> BookMark {
        BookMark {
            summary: self.summary.clone(),
            records: self.records.mark(),
            first_deadline_ms: self.first_deadline_ms(),
        }
    }

    fn rewind(&mut self, to: &BookMark) -> RecordsStash {
        self.lines.clear();
        let stash = self.records.rewind(to.records);
        let undone = heads(&stash.appended, to.records.end).rev();
        undone.for_each(|(at, head)| self.holds.follow(at, &head, false));
        self.summary = to.summary.clone();
        stash
    }

    fn replay(&mut self, stash: RecordsStash, to: &BookMark) {
        let redone = heads(&stash.appended, self.records.len());
        redone.for_each(|(at, head)| self.holds.follow(at, &head, true));
        self.records.replay(stash);
        self.summary = to.summary.clone();
    }

    fn forget(&mut self, root: &BookMark) {
        self.records.forget(root.records);
    }
}

impl BookSummary {
    pub fn number_of(&self, account: &str) -> Option<Var> {
        self.accounts.get(account).map(|&number| Var(number.into()))
    }

    #[inline]
    pub fn usage_mut(&mut self, account: Var) -> &mut Usage {
        if let Some(ledger) = numbered_operator(account) {
            return self.operators_usage.entry(ledger).or_default();
        }
        let (usage, at) = (&mut self.v2.usage, account.0 as usize);
        if usage.len() <= at {
            usage.resize(at + 1, Usage::default());
        }
        &mut usage[at]
    }
}
