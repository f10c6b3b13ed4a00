//! An application with almost no state, whose entries say what their block does.

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_types::{
    Admission, Application, Applied, Concerns, Draft, Entry, Execution, Footprint, Frozen, Hash, Header, Height,
    Identity, LedgerId, PartitionId, Party, Piece, PieceSource, REQUESTS_PER_SNAPSHOT, Rejection, Results, Rules,
    Secret, Served, Unproven, ValidatorSet, Views, encode,
};

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Command {
    Bundle(u64),
    Own(LedgerId, u64),
    NextSet(Arc<ValidatorSet>),
    /// A bundle too.
    Large(u64, Vec<u8>),
    /// The rival account's bundle, with its work.
    Rivals(u64, u64),
    /// A handover that must be signed by hand.
    Recovery(Arc<ValidatorSet>),
    /// A bundle whose block drops old records.
    Pruning,
    /// A bundle that takes so many milliseconds to execute.
    Slow(u64),
    /// A bundle whose block sends what another partition waits for.
    Urgent(u64),
    /// The first ledger's import that executes like any other, and that only voters can find out.
    FalseImport,
    /// The first ledger's import that admits the accounts.
    Admission,
    /// Own business that can wait.
    News(LedgerId, u64),
    /// It brings what a ledger [lacks](Tape::lacks_imports). The first ledger's also admits the accounts.
    Import(LedgerId),
    /// An account's, on the first ledger. Its block is urgent.
    Pull(u64),
}

impl Command {
    pub fn entry(&self) -> Entry {
        Entry::Application(encode(self).into())
    }

    fn of(entry: &Entry) -> Option<Command> {
        if let Entry::Application(bytes) = entry { borsh::from_slice(bytes).ok() } else { None }
    }
}

pub static ACCOUNT: LazyLock<Secret> = LazyLock::new(|| Secret::from_seed([200; 32]));
pub static RIVAL: LazyLock<Secret> = LazyLock::new(|| Secret::from_seed([201; 32]));

/// How a wrong state shows. Restoring a snapshot ends it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Flaw {
    InSnapshots,
    InResults,
}

#[derive(Clone, Copy)]
pub struct Tape {
    pub flaw: Option<Flaw>,
    pub rules: Rules,
    /// The block that gets other results from this replica, whatever it was restored from.
    pub differs_at: Option<Height>,
    pub snapshot_every: Height,
    /// When a hold expires.
    pub due_ms: Option<u64>,
    /// When idle units should go home.
    pub idle_ms: Option<u64>,
    /// Whether every key may follow, and not only the two accounts'.
    pub admits_all: bool,
    /// Until it has executed a [`Command::Admission`], it knows no account.
    pub awaits_admission: bool,
    /// The ledgers whose transfers are on their way, as bits.
    pub lacks_imports: u8,
    pub has_block: bool,
    /// The last block that it was told of as decided, with no proof.
    pub unproven: Hash,
    /// While it awaits admission, one side has heard of the first.
    pub has_pulled: bool,
    /// With this, followers are sent extracts. It is the length of those of blocks that have a [`Command::Own`].
    pub extract_bytes: Option<usize>,
    /// The last such blocks.
    pub long_blocks: [Hash; 8],
    /// Whether extracts concern none of their follower's parties.
    pub are_foreign: bool,
    /// The last blocks that have a [`Command::FalseImport`].
    pub false_imports: [Hash; 4],
    /// With `extract_bytes` and this, followers are offered snapshots. It is the length of their guides.
    pub guide_bytes: Option<usize>,
    pub piece_bytes: usize,
    /// How long every joint block takes that is no merge.
    pub slowness_ms: u64,
    /// How long the blocks have taken, since a driver last took this.
    pub spent_ms: u64,
    /// The most work that an execution shows for one entry, whatever its admission has estimated.
    pub shown_work_max: u64,
}

impl Default for Tape {
    fn default() -> Tape {
        Tape {
            flaw: None,
            rules: Rules::LATEST,
            differs_at: None,
            snapshot_every: 200,
            due_ms: None,
            idle_ms: None,
            admits_all: false,
            awaits_admission: false,
            lacks_imports: 0,
            has_block: false,
            unproven: Hash::ZERO,
            has_pulled: false,
            extract_bytes: None,
            long_blocks: [Hash::ZERO; 8],
            are_foreign: false,
            false_imports: [Hash::ZERO; 4],
            guide_bytes: None,
            piece_bytes: 1,
            slowness_ms: 0,
            spent_ms: 0,
            shown_work_max: u64::MAX,
        }
    }
}

impl Frozen for Tape {
    fn pieces(self: Box<Self>) -> Box<dyn Iterator<Item = Piece>> {
        let first = u8::from(self.flaw == Some(Flaw::InSnapshots));
        Box::new((first..first + 20).map(move |piece| Bytes::from(vec![piece; self.piece_bytes]).into()))
    }
}

impl Application for Tape {
    fn admit(&mut self, entry: &Entry) -> Result<Admission, Rejection> {
        let (owner, author, work) = match Command::of(entry).ok_or(Rejection::Invalid)? {
            Command::Bundle(_) if self.awaits_admission => return Err(Rejection::UnknownAuthor),
            Command::Admission => (Some(0), Party::Operator(0), 1),
            Command::Import(_) if !self.has_block => return Err(Rejection::Early),
            Command::Import(ledger) if self.lacks_imports & 1 << ledger == 0 => return Err(Rejection::Stale),
            Command::Import(ledger) => (Some(ledger), Party::Operator(ledger), 1),
            Command::Bundle(_) | Command::Large(..) | Command::Pruning | Command::Slow(_) | Command::Urgent(_) => {
                (None, Party::account("account"), 1)
            }
            Command::Pull(_) => (Some(0), Party::account("account"), 1),
            Command::Rivals(_, work) => (None, Party::account("rival"), work),
            Command::FalseImport => return Err(Rejection::Invalid),
            Command::Recovery(_) => return Err(Rejection::Stale),
            Command::Own(ledger, _) | Command::News(ledger, _) => (Some(ledger), Party::Operator(ledger), 1),
            Command::NextSet(set) => (Some(set.id.ledger), Party::Operator(set.id.ledger), 1),
        };
        Ok(Admission {
            owner,
            author: Some(author).filter(|_| !matches!(Command::of(entry), Some(Command::Import(_)))),
            work,
            essential: owner.is_some(),
            can_wait: matches!(Command::of(entry), Some(Command::News(..))),
            may_be_replay: false,
            is_settlement: false,
        })
    }

    fn execute(&mut self, draft: &Draft, entries: &[Entry]) -> Result<Execution, String> {
        _ = [&mut self.due_ms, &mut self.idle_ms].map(|due| due.take_if(|due_ms| *due_ms <= draft.time_ms));
        let follows = |set: &ValidatorSet| draft.link(set.id.ledger).is_some_and(|l| l.set.epoch + 1 == set.id.epoch);
        let next_set = entries.iter().find_map(|entry| match Command::of(entry) {
            Some(Command::NextSet(set) | Command::Recovery(set)) if follows(&set) => Some(set),
            _ => None,
        });
        let handovers = next_set.iter().map(|set| set.hash()).collect();
        let joint = draft.links.len() == 2 && !draft.is_merge();
        let due = (draft.height.is_multiple_of(self.snapshot_every) && joint)
            || (draft.height.is_multiple_of(REQUESTS_PER_SNAPSHOT) && entries.contains(&Entry::SnapshotRequest));
        let has = |is_it: fn(Command) -> bool| entries.iter().filter_map(Command::of).any(is_it);
        self.awaits_admission &= !has(|command| matches!(command, Command::Admission | Command::Import(0)));
        self.has_block = true;
        self.spent_ms += if joint { self.slowness_ms } else { 0 };
        for command in entries.iter().filter_map(Command::of) {
            self.spent_ms += if let Command::Slow(ms) = command { ms } else { 0 };
            self.lacks_imports &= if let Command::Import(ledger) = command { !(1 << ledger) } else { u8::MAX };
        }
        let concerns = Concerns {
            cites_partners: false,
            changes_keys: false,
            opens_side: false,
            is_recovery: has(|command| matches!(command, Command::Recovery(_))),
            prunes: has(|command| matches!(command, Command::Pruning)),
            is_urgent: has(|command| matches!(command, Command::Urgent(_) | Command::Pull(_))),
        };
        let outcome_count = (self.flaw == Some(Flaw::InResults) || self.differs_at == Some(draft.height)).into();
        let results = Results { outcomes: draft.body, outcome_count, channels: Hash::ZERO, handovers };
        if self.extract_bytes.is_some() && has(|command| matches!(command, Command::Own(..))) {
            self.long_blocks.rotate_right(1);
            self.long_blocks[0] = Header { draft: draft.clone(), results: results.clone() }.hash();
        }
        if has(|command| matches!(command, Command::FalseImport)) {
            self.false_imports.rotate_right(1);
            self.false_imports[0] = Header { draft: draft.clone(), results: results.clone() }.hash();
        }
        let shown_work_max = self.shown_work_max;
        Ok(Execution {
            results,
            frozen: (due && next_set.is_none()).then(|| Box::new(*self) as Box<dyn Frozen>),
            next_sets: next_set.into_iter().collect(),
            footprint: Footprint::default(),
            work: entries
                .iter()
                .filter_map(|entry| self.admit(entry).ok())
                .filter_map(|Admission { author, work, may_be_replay, .. }| {
                    Some(Served { author: author?, work: work.min(shown_work_max), may_be_replay })
                })
                .collect(),
            concerns,
        })
    }

    fn check_imports(&self, block: &Hash, ledger: LedgerId) -> Result<(), Unproven> {
        if ledger == 0 && self.false_imports.contains(block) { Err(Unproven::False) } else { Ok(()) }
    }

    fn note_unproven_decision(&mut self, block: &Hash, _: &ValidatorSet) {
        self.unproven = *block;
    }

    fn transfers_after(&self, next: &[Entry], ledger: LedgerId, _: PartitionId) -> u64 {
        let lacks = self.lacks_imports & 1 << ledger != 0 && !next.contains(&Command::Import(ledger).entry());
        if self.awaits_admission || lacks { 0 } else { u64::MAX }
    }
    fn discard(&mut self, _: &Hash) {}
    fn decide(&mut self, _: LedgerId, _: &Hash) {}
    fn prune(&mut self, _: &Hash) {}
    fn due_ms(&self) -> Option<u64> {
        self.due_ms.into_iter().chain(self.idle_ms).min()
    }
    fn pressing_due_ms(&self) -> Option<u64> {
        self.due_ms
    }
    fn is_housekeeping(&self, entry: &Entry) -> bool {
        matches!(Command::of(entry), Some(Command::Import(_)))
    }
    fn agreed_rules(&self, _: &Draft) -> u32 {
        self.rules.number()
    }
    fn solo_due_ms(&self, _: LedgerId) -> Option<u64> {
        self.due_ms()
    }
    fn party_of(&self, key: &Identity) -> Option<Party> {
        [(&ACCOUNT, "account"), (&RIVAL, "rival")]
            .iter()
            .find(|(of, _)| of.identity() == *key && !self.awaits_admission)
            .map(|(_, name)| Party::account(name))
            .or(self.admits_all.then_some(Party::Operator(0)))
    }
    fn has_heard_of(&self, key: &Identity) -> bool {
        self.party_of(key).is_some() || (self.has_pulled && *key == ACCOUNT.identity())
    }
    fn views(&mut self) -> Option<&mut dyn Views> {
        self.extract_bytes.map(|_| self as _)
    }
    fn restore(&mut self, _: &Header, pieces: &mut dyn Iterator<Item = Bytes>) -> Result<(), String> {
        self.flaw = None;
        if pieces.count() == 20 { Ok(()) } else { Err("a piece is missing".into()) }
    }
}

/// An extract repeats its block's hash and its own length. So does a guide, with a piece's. A follower's share is all pieces.
impl Views for Tape {
    fn extract(&self, block: &Hash, _: &[Identity]) -> Option<Bytes> {
        Some(extract_of(block, if self.long_blocks.contains(block) { self.extract_bytes? } else { 0 }))
    }

    fn apply(&mut self, header: &Header, extract: &[u8]) -> Result<Applied, String> {
        if extract != extract_of(&header.hash(), extract.len()) {
            return Err("the extract is not that of this block".into());
        }
        let execution =
            Execution { results: header.results.clone(), frozen: None, ..self.execute(&header.draft, &[])? };
        Ok(Applied { execution, entries: Vec::new(), has_outcomes: true })
    }

    fn glance(&self, _: &[u8]) -> Option<chimera_types::Glance> {
        Some(chimera_types::Glance { entries: Vec::new(), has_news: !self.are_foreign })
    }

    fn forget_extracts(&mut self, _: Height) {}
    fn guide(&mut self, snapshot: &[Hash], _: &[Identity], _: PieceSource) -> Option<Bytes> {
        Some(extract_of(&snapshot[0], self.guide_bytes?))
    }
    fn exported_piece(&mut self, _: &[Hash], piece: &Hash, _: &[Identity], disk: PieceSource) -> Option<Bytes> {
        self.guide_bytes.and_then(|_| disk(piece))
    }
    fn recheck(&self, _: &Hash, _: &[u8]) -> Option<Bytes> {
        None
    }
    fn open_guide(&self, snapshot: &[Hash], guide: &[u8]) -> Option<(Vec<Bytes>, Vec<Hash>)> {
        (guide == extract_of(snapshot.first()?, self.guide_bytes?)).then(|| (Vec::new(), snapshot.into()))
    }
}

/// It has about this many `bytes`.
fn extract_of(block: &Hash, bytes: usize) -> Bytes {
    let count = (bytes / size_of::<(Hash, u64)>()).max(1);
    encode(&(block, count as u64)).repeat(count).into()
}
