//! Checks and executes blocks, once a leader or a quorum vouches for them and their ancestors are here.

mod anchors;
mod catch_up;
mod padding;
mod terms;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_types::{
    Application, Applied, Ballot, Block, CLOCK_TOLERANCE_MS, Disk, Draft, Entry, Execution, Hash, Header, Height,
    Identity, Kind, LedgerId, Link, RESULTS_DIFFER, Rules,
};

use self::anchors::Anchors;
use self::padding::Padding;
use crate::acceptor::Chains;
use crate::context::Context;
use crate::mempool::Mempool;
use crate::offers::Offers;
use crate::orphans::{Lineage, Orphans, Whole};
use crate::outbox::Outbox;
use crate::pacemaker::Pacemaker;
use crate::quota::{Payer, Quota};
use crate::safety::chain::Chain;
use crate::safety::tree::{Node, Tree};
use crate::storage::Storage;
use crate::sync::Fetcher;
use crate::{Note, Output, Record, VoteRefusal, leaps};

/// Validators keep a block's outcomes for at least this long, at any rate that they sustain.
const OUTCOMES_KEPT_MS: u64 = 1_500;
const WITHHELD: &str = "the outcomes are withheld";

struct Side {
    /// The block of this chain that was executed last.
    latest: Hash,
    padding: Padding,
    /// The last block that was taken while the ledger was restricted, and its ballot.
    last_essential: Option<(Ballot, Hash)>,
}

pub(crate) struct Executor {
    sides: BTreeMap<LedgerId, Side>,
    orphans: Orphans,
    anchors: Anchors,
    /// The orphans that were [`Failure::Premature`].
    premature: BTreeSet<Hash>,
}

/// What the executor reads and changes.
pub(crate) struct Surroundings<'a, D> {
    pub cx: &'a Context,
    pub pacemaker: &'a Pacemaker,
    pub outbox: &'a mut Outbox,
    pub app: &'a mut dyn Application,
    pub chain: &'a mut Chain,
    pub offers: &'a mut Offers,
    pub quota: &'a mut Quota,
    pub mempool: &'a mut Mempool,
    pub fetcher: &'a mut Fetcher,
    pub storage: &'a mut Storage<D>,
}

/// The [`Surroundings`] in anything that has those modules as fields.
macro_rules! surroundings {
    ($owner:expr) => {
        $crate::executor::Surroundings {
            cx: &$owner.cx,
            pacemaker: &$owner.pacemaker,
            outbox: &mut $owner.outbox,
            app: &mut *$owner.app,
            chain: &mut $owner.chain,
            offers: &mut $owner.offers,
            quota: &mut $owner.quota,
            mempool: &mut $owner.mempool,
            fetcher: &mut $owner.fetcher,
            storage: &mut $owner.storage,
        }
    };
}
pub(crate) use surroundings;

/// A block that this replica has made and executed itself.
pub(crate) struct Built {
    pub block: Arc<Block>,
    pub entry_hashes: Vec<Hash>,
    pub execution: Execution,
}

/// Why a block wasn't added.
#[derive(Debug, PartialEq)]
pub(crate) enum Failure {
    /// It is invalid, nobody pays for it, or a follower must ask another validator for it.
    Refused,
    /// Every ledger has decided the block at this height, so the state that refuses it is wrong.
    Diverged(Height),
    /// This validator's extract of it is false or incomplete.
    BadExtract(Identity, String),
    /// It drops records, and so must wait for a quorum.
    Premature,
}

impl<D: Disk> Surroundings<'_, D> {
    pub fn change_payer(&mut self, block: Hash, payer: Payer) {
        if self.quota.change_payer(&block, payer) {
            self.storage.log(Record::Payer(block, payer));
        }
    }

    /// Whether a block may drop records on its leader's word. A follower can't tell if they are old enough, and to a
    /// validator a false time would make them seem so.
    fn believes_pruning(&self, draft: &Draft) -> bool {
        let decided =
            self.cx.ledgers().iter().filter_map(|&ledger| self.chain.tree().get(&self.chain.decided(ledger).1));
        let now_ms = decided.map(|node| node.draft().time_ms).fold(self.cx.now.wall_ms, u64::max);
        !self.cx.mirrors && draft.time_ms <= now_ms.saturating_add(2 * CLOCK_TOLERANCE_MS)
    }

    /// Whether one quorum of every ledger has decided an unexecuted block. Each correct ledger has then checked the block
    /// and all its ancestors itself, so none has to take a partner's word for them.
    fn is_decided_by_all(&self, block: &Hash) -> bool {
        self.chain.waiting().iter().any(|cert| {
            let statement = cert.statement();
            statement.kind == Kind::TwoA && statement.block == *block && cert.ledgers() == self.cx.ledgers()
        })
    }
}

impl Executor {
    pub fn new(cx: &Context, tree: &Tree) -> Executor {
        let side = || Side { latest: tree.root().hash, padding: Padding::default(), last_essential: None };
        let sides = cx.ledgers().iter().map(|&ledger| (ledger, side())).collect();
        Executor { sides, orphans: Orphans::default(), anchors: Anchors::default(), premature: BTreeSet::new() }
    }

    pub fn latest(&self, ledger: LedgerId) -> Hash {
        self.sides[&ledger].latest
    }

    pub fn padding(&self, ledger: LedgerId) -> &Padding {
        &self.sides[&ledger].padding
    }

    /// Keeps a block until it is wanted and its ancestors are here.
    pub fn receive(&mut self, tree: &Tree, whole: Whole) {
        if !tree.contains(&whole.hash) {
            self.orphans.insert(whole);
        }
    }

    /// The root has moved up, or is a snapshot's.
    pub fn on_new_root(&mut self, chain: &Chain) {
        self.orphans.drop_up_to(chain.tree().root().height());
        self.sweep_premature();
        for (&ledger, side) in self.sides.iter_mut().filter(|(_, side)| !chain.tree().contains(&side.latest)) {
            side.latest = chain.decided(ledger).1;
        }
    }

    fn sweep_premature(&mut self) {
        self.premature.retain(|hash| self.orphans.draft(hash).is_some());
    }

    pub fn sweep_anchors(&mut self, tree: &Tree) {
        self.anchors.sweep(tree);
    }

    /// The blocks that are vouched for and not executed, lowest first.
    pub fn wanted(&self, around: &Surroundings<impl Disk>) -> Vec<(Height, Hash)> {
        let statements = around.chain.waiting().iter().map(|cert| cert.statement()).chain(around.offers.ends());
        let (named, tree) = (statements.map(|s| (s.height, s.block)), around.chain.tree());
        let mut wanted: Vec<_> = named.chain(self.anchors.blocks()).chain(around.storage.stranded().holes()).collect();
        wanted.retain(|(height, block)| *height > tree.root().height() && !tree.contains(block));
        wanted.sort_unstable();
        wanted.dedup();
        wanted
    }

    /// Executes a wanted block and its ancestors, if they are all here.
    pub fn reach(&mut self, around: &mut Surroundings<impl Disk>, wanted: Hash) -> Result<(), Failure> {
        let (failure, is_dead) = match self.orphans.lineage(wanted, around.chain.tree()) {
            Lineage::Missing(_) => return Ok(()),
            Lineage::Dead => (Failure::Refused, true),
            Lineage::Complete(line) => match self.execute_line(around, &line, &wanted) {
                Ok(()) => return Ok(()),
                Err(failed) => failed,
            },
        };
        if is_dead {
            around.storage.give_up_on(&wanted);
            around.chain.give_up_on(&wanted);
            around.offers.give_up_on(&wanted);
            self.anchors.give_up_on(&wanted);
        }
        Err(failure)
    }

    /// Executes the orphans that lead to a wanted block, as long as they are valid and somebody pays for them. A failure
    /// comes with whether that block must be given up.
    fn execute_line(
        &mut self,
        around: &mut Surroundings<impl Disk>,
        line: &[Hash],
        wanted: &Hash,
    ) -> Result<(), (Failure, bool)> {
        let is_joint = |hash| self.orphans.draft(hash).is_some_and(|d| d.links.len() == around.cx.ledgers().len());
        let last_joint = line.iter().rposition(is_joint);
        let (vouchers, checked) = (self.anchors.vouchers(around, wanted), around.is_decided_by_all(wanted));
        for (index, &hash) in line.iter().enumerate() {
            if vouchers.is_empty() && self.premature.contains(&hash) {
                break;
            }
            let whole = self.orphans.take(&hash).ok_or((Failure::Refused, true))?;
            let height = whole.block.header.draft.height;
            if vouchers.is_empty() && !around.app.is_affordable(&whole.block.entries) {
                around.outbox.note(Note::RefusedVote(height, VoteRefusal::TooCostly));
                return Err((Failure::Refused, true));
            }
            let payer = self.payer_of_block(around, &whole, Some(index) < last_joint, wanted, &vouchers);
            let payer = payer.ok_or((Failure::Refused, true))?;
            let may_prune = !vouchers.is_empty() || around.believes_pruning(&whole.block.header.draft);
            let executed = self.execute_if(around, whole.clone(), checked, may_prune);
            if matches!(executed, Err(Failure::Premature)) {
                self.premature.insert(hash);
                self.orphans.insert(whole);
                self.sweep_premature();
                break;
            }
            executed.map_err(|failure| match failure {
                // A bad extract says nothing of its block, which is then fetched from another validator.
                _ if around.cx.mirrors => (failure, false),
                _ if checked => (Failure::Diverged(height), true),
                _ => (failure, true),
            })?;
            around.change_payer(hash, payer);
            if checked {
                around.chain.set_unchecked(&hash);
            }
        }
        Ok(())
    }

    /// Executes a block whose parents are in the tree. If it has been `checked` before, its signatures aren't verified again.
    pub fn execute(
        &mut self,
        around: &mut Surroundings<impl Disk>,
        whole: Whole,
        checked: bool,
    ) -> Result<(), Failure> {
        self.execute_if(around, whole, checked, true)
    }

    fn execute_if(
        &mut self,
        around: &mut Surroundings<impl Disk>,
        whole: Whole,
        checked: bool,
        may_prune: bool,
    ) -> Result<(), Failure> {
        let Block { header, entries } = &*whole.block;
        if let ([Entry::Extract(extract)], true) = (&entries[..], around.cx.mirrors) {
            return self.apply_extract(around, whole.clone(), extract, may_prune);
        }
        let leap = leaps::without_gap(around.chain.tree(), header);
        let shape = around.chain.tree().check_shape(leap.as_ref().unwrap_or(&header.draft), entries);
        let executed =
            shape.and_then(|()| around.chain.tree().check_openings(&header.draft, entries)).and_then(
                |()| match checked {
                    true => around.app.replay(header, entries, &whole.entry_hashes),
                    false => around.app.follow(header, entries, &whole.entry_hashes),
                },
            );
        match executed {
            // Only a recovery may leap, since no validator votes for one.
            Ok(execution)
                if execution.results == header.results && (leap.is_none() || execution.concerns.is_recovery) =>
            {
                let Whole { hash, block, entry_hashes, .. } = whole;
                return self.adopt_if(around, hash, Built { block, entry_hashes, execution }, may_prune);
            }
            Ok(Execution { results, .. }) => {
                let ours = Header { draft: header.draft.clone(), results }.hash();
                if !around.chain.tree().contains(&ours) {
                    around.app.discard(&ours);
                }
                around.outbox.note(Note::InvalidBlock(RESULTS_DIFFER.into()));
            }
            Err(problem) => around.outbox.note(Note::InvalidBlock(problem)),
        }
        Err(Failure::Refused)
    }

    fn apply_extract(
        &mut self,
        around: &mut Surroundings<impl Disk>,
        whole: Whole,
        extract: &[u8],
        may_prune: bool,
    ) -> Result<(), Failure> {
        let header = &whole.block.header;
        let leap = leaps::without_gap(around.chain.tree(), header);
        let applied = around.chain.tree().check_shape(leap.as_ref().unwrap_or(&header.draft), &[]).and_then(|()| {
            let applied = around.app.views().ok_or("the application takes no extracts")?.apply(header, extract)?;
            // Whoever passes on a proposal still has it in its tree, with its outcomes, whatever the clocks say.
            let is_recent =
                whole.is_proposed || around.cx.now.wall_ms < header.draft.time_ms.saturating_add(OUTCOMES_KEPT_MS);
            if !applied.has_outcomes && is_recent && applied.entries.iter().any(|e| around.mempool.contains(e)) {
                around.app.discard(&whole.hash);
                return Err(WITHHELD.into());
            }
            Ok(applied)
        });
        match applied {
            Ok(Applied { execution, entries, .. }) => {
                let built = Built { block: whole.block, entry_hashes: entries, execution };
                self.adopt_if(around, whole.hash, built, may_prune)
            }
            // A correct validator may have dropped them by now. A follower that refused its proposals for that would have to
            // fetch the next blocks too, as late, and never see an outcome again.
            Err(problem) if problem == WITHHELD && !whole.is_proposed => {
                whole.sender.into_iter().for_each(|sender| around.fetcher.pass_over(sender));
                Err(Failure::Refused)
            }
            Err(problem) => Err(whole.sender.map_or(Failure::Refused, |sender| Failure::BadExtract(sender, problem))),
        }
    }

    /// Adds a block that this replica has made, unless it is here already.
    pub fn adopt_own(&mut self, around: &mut Surroundings<impl Disk>, built: Built) -> Arc<Block> {
        let (hash, block) = (built.block.header.hash(), built.block.clone());
        if !around.chain.tree().contains(&hash) {
            self.adopt(around, hash, built);
        }
        block
    }

    fn adopt_if(
        &mut self,
        around: &mut Surroundings<impl Disk>,
        hash: Hash,
        built: Built,
        may_prune: bool,
    ) -> Result<(), Failure> {
        if built.execution.concerns.prunes && !may_prune {
            around.app.discard(&hash);
            return Err(Failure::Premature);
        }
        self.premature.remove(&hash);
        self.adopt(around, hash, built);
        Ok(())
    }

    fn adopt(&mut self, around: &mut Surroundings<impl Disk>, hash: Hash, built: Built) {
        let Built { block, entry_hashes, mut execution } = built;
        let position = around.storage.log_block(&hash, &block);
        let (draft, window) = (&block.header.draft, around.cx.config.timing.window);
        for link in &draft.links {
            let side = self.sides.get_mut(&link.set.ledger).expect("a checked block has only the partition's ledgers");
            side.latest = hash;
            for entry in &block.entries {
                if let Entry::Marker { ledger, nonce, rejoin: true } = *entry
                    && ledger == link.set.ledger
                {
                    side.padding.on_marker(nonce, draft.height + window);
                }
            }
        }
        around.mempool.bulk.on_block(
            execution.work.iter().map(|served| served.work).sum(),
            block.size(),
            draft.time_ms,
        );
        around.mempool.reprice(around.app, &block.entries, &mut execution.work);
        around.mempool.on_block(around.cx, hash, &entry_hashes, &execution.work);
        let links = draft.links.iter().map(|link| Link { parent: hash, ..*link }).collect();
        let next_rules = around.app.agreed_rules(&Draft { links, ..draft.clone() });
        if Rules::numbered(next_rules).is_none() {
            around.outbox.note(Note::UnknownRules(next_rules));
        }
        let Execution { next_sets, frozen, footprint, concerns, work, .. } = execution;
        around.quota.charge_for_block(hash, &block, footprint);
        let node = Node::new(hash, block.clone(), position);
        around.chain.insert(Node { entry_hashes, next_sets, frozen, concerns, ..node });
        around.outbox.emit(Output::Executed {
            hash,
            block,
            authors: work.iter().map(|served| served.author).collect(),
        });
    }
}
