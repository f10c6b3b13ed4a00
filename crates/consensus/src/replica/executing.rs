//! Checks and executes blocks, once a leader or a quorum vouches for them and their ancestors are here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_types::{Application, Block, Disk, Draft, Entry, Execution, Hash, Height, Kind, LedgerId, Link, Rules};

use super::Replica;
use super::waypoints::Vouched;
use crate::acceptor::Chains;
use crate::orphans::{Lineage, Whole};
use crate::quota::{Payer, Terms};
use crate::safety::tree::Node;
use crate::{Note, Output, Record, VoteRefusal};

impl<A: Application, D: Disk> Replica<A, D> {
    /// The blocks that are vouched for and not executed, lowest first.
    pub(super) fn wanted(&self) -> Vec<(Height, Hash)> {
        let offered = self.sides.values().flat_map(|side| [side.offers.front(), side.offers.back()]).flatten();
        let statements = self.chain.waiting().iter().map(|cert| cert.statement()).chain(offered);
        let waypoints = self.waypoints.iter().map(|waypoint| (waypoint.height, waypoint.block));
        let mut wanted: Vec<_> =
            statements.map(|s| (s.height, s.block)).chain(waypoints).chain(self.stranded.holes()).collect();
        wanted.retain(|(height, block)| {
            *height > self.chain.tree().root().height() && !self.chain.tree().contains(block)
        });
        wanted.sort_unstable();
        wanted.dedup();
        wanted
    }

    pub(super) fn execute_wanted(&mut self) {
        let mut incomplete = BTreeMap::new();
        for (_, hash) in self.wanted() {
            let alive = match self.orphans.lineage(hash, self.chain.tree(), &mut incomplete) {
                Lineage::Complete(line) => self.execute_line(&line, &hash),
                Lineage::Missing(_) => true,
                Lineage::Dead => false,
            };
            if !alive {
                self.stranded.abandon(&hash);
                self.chain.give_up_on(&hash);
                self.waypoints.retain(|waypoint| waypoint.block != hash);
                self.sides.values_mut().for_each(|side| side.offers.retain(|offer| offer.block != hash));
            }
        }
        self.apply_waiting();
    }

    /// Executes the orphans that lead to a wanted block, as long as they are valid and somebody pays for them.
    fn execute_line(&mut self, line: &[Hash], wanted: &Hash) -> bool {
        let is_joint =
            |hash| self.orphans.draft(hash).is_some_and(|draft| draft.links.len() == self.cx.ledgers().len());
        let last_joint = line.iter().rposition(is_joint);
        let (vouchers, checked) = (self.vouchers(wanted), self.is_decided_by_all(wanted));
        // A bad extract says nothing of its block, which is then fetched from another validator.
        let mut has_bad_extract = false;
        let executed = line.iter().enumerate().all(|(index, &hash)| {
            let Some(whole) = self.orphans.take(&hash) else { return false };
            if vouchers.is_empty() && !self.app.is_affordable(&whole.block.entries) {
                self.outbox.note(Note::RefusedVote(whole.block.header.draft.height, VoteRefusal::TooCostly));
                return false;
            }
            let payer = self.payer_of_block(&whole, Some(index) < last_joint, wanted, &vouchers);
            let (Some(payer), height) = (payer, whole.block.header.draft.height) else { return false };
            let valid = self.execute(whole, checked);
            if valid {
                self.change_payer(hash, payer);
                if checked {
                    self.chain.set_unchecked(&hash);
                }
            } else if self.cx.mirrors {
                has_bad_extract = true;
            } else if checked {
                self.diverge(height, 0);
            }
            valid
        });
        executed || has_bad_extract
    }

    /// Who pays for executing a block on the way to `wanted`, which a quorum or a proposal names. Without one it is refused.
    ///
    /// A solo block below a joint one isn't its own ledger's to pay for: a Byzantine partner may have made it up.
    fn payer_of_block(
        &mut self,
        whole: &Whole,
        below_joint: bool,
        wanted: &Hash,
        vouchers: &[Vouched],
    ) -> Option<Payer> {
        let usual = if below_joint { Payer::Joint } else { self.quota.usual_payer(&whole.block.header.draft) };
        let payer =
            |word: &Vouched| self.quota.payer_among(&word.signers, if word.below_joint { Payer::Joint } else { usual });
        if let Some(payer) = vouchers.iter().filter_map(payer).min() {
            return Some(payer);
        }
        let ballot = &self.sides.values().flat_map(|side| &side.offers).find(|offer| offer.block == *wanted)?.ballot;
        let (payer, terms) = self.quota.payer_of_proposal(ballot, usual, self.is_snapshot_pending())?;
        let meets_terms = match terms {
            Terms::Any => true,
            Terms::Settling => self.is_next(whole) && self.settles(whole),
            Terms::Essential => self.is_next(whole) && self.is_vital(ballot.sets[0].ledger, whole),
        };
        meets_terms.then_some(payer)
    }

    /// Whether a block was itself proposed, near the decided ones. A ballot can have only a few such in vain.
    fn is_next(&self, whole: &Whole) -> bool {
        let draft = &whole.block.header.draft;
        let ledgers =
            || draft.links.iter().map(|link| link.set.ledger).filter(|ledger| self.sides.contains_key(ledger));
        ledgers().any(|ledger| self.sides[&ledger].offers.iter().any(|offer| offer.block == whole.hash))
            && ledgers().any(|ledger| draft.height <= self.chain.decided(ledger).0 + 2 * self.cx.config.timing.window)
    }

    /// Whether a joint block adds nothing, and keeps up with the verdicts that let the root move.
    fn settles(&self, whole: &Whole) -> bool {
        let Block { header, entries } = &*whole.block;
        let unsettled = header.draft.height.saturating_sub(header.draft.settled);
        matches!(entries[..], [] | [Entry::SnapshotRequest])
            && (header.draft.is_merge() || unsettled <= 2 * self.cx.config.timing.window)
    }

    /// Whether a solo block has only vital entries, each for the first time, or is one that its round needs.
    fn is_vital(&mut self, ledger: LedgerId, whole: &Whole) -> bool {
        let (side, draft) = (&self.sides[&ledger], &whole.block.header.draft);
        let parent = draft.links[0].parent;
        if whole.block.entries.is_empty() {
            let opens = !self.pacemaker.is_fruitful(ledger)
                || self.chain.tree().get(&parent).is_some_and(|parent| parent.hands_over(ledger));
            return opens || draft.height <= side.pad_to;
        }
        let undecided =
            self.chain.tree().chain(ledger, &parent).take_while(|node| node.height() > self.chain.decided(ledger).0);
        let mut seen: BTreeSet<_> = undecided.flat_map(|node| &node.entry_hashes).collect();
        whole.entry_hashes.iter().all(|hash| seen.insert(hash))
            && whole
                .block
                .entries
                .iter()
                .all(|entry| self.with_mempool(|_, around| around.screen(entry)).is_ok_and(|admission| admission.vital))
    }

    pub(super) fn change_payer(&mut self, block: Hash, payer: Payer) {
        if self.quota.change_payer(&block, payer) {
            self.log(Record::Payer(block, payer));
        }
    }

    /// Whether one quorum of every ledger has decided an unexecuted block. Each correct ledger has then checked the block
    /// and all its ancestors itself, so none has to take a partner's word for them.
    fn is_decided_by_all(&self, block: &Hash) -> bool {
        self.chain.waiting().iter().any(|cert| {
            let statement = cert.statement();
            statement.kind == Kind::TwoA && statement.block == *block && cert.ledgers() == self.cx.ledgers()
        })
    }

    /// Executes a block whose parents are in the tree, and returns whether it is valid. If it has been `checked`
    /// before, its signatures aren't verified again.
    pub(super) fn execute(&mut self, whole: Whole, checked: bool) -> bool {
        let Block { header, entries } = &*whole.block;
        if let ([Entry::Extract(extract)], true) = (&entries[..], self.cx.mirrors) {
            return self.apply_extract(whole.clone(), extract);
        }
        let executed = self.chain.tree().check_shape(&header.draft, entries).and_then(|()| match checked {
            true => self.app.replay(header, entries, &whole.entry_hashes),
            false => self.app.execute_hashed(&header.draft, entries, &whole.entry_hashes),
        });
        match executed {
            Ok(execution) if execution.results == header.results => {
                self.adopt_block(whole.hash, whole.block, whole.entry_hashes, execution);
                return true;
            }
            Ok(Execution { results, .. }) => {
                let ours = chimera_types::Header { draft: header.draft.clone(), results }.hash();
                if !self.chain.tree().contains(&ours) {
                    self.app.discard(&ours);
                }
                self.outbox.note(Note::InvalidBlock("its results differ from ours".into()));
            }
            Err(problem) => self.outbox.note(Note::InvalidBlock(problem)),
        }
        false
    }

    /// Adds a block that the application has executed.
    pub(super) fn adopt_block(&mut self, hash: Hash, block: Arc<Block>, entry_hashes: Vec<Hash>, execution: Execution) {
        let position = self.stranded.release(&hash).unwrap_or_else(|| self.log(Record::Block(block.clone())));
        let (draft, window) = (&block.header.draft, self.cx.config.timing.window);
        for link in &draft.links {
            let side = self.side_mut(link.set.ledger);
            side.latest = hash;
            let rejoins = |entry: &Entry| match entry {
                Entry::Marker { ledger, rejoin, .. } => *rejoin && *ledger == link.set.ledger,
                _ => false,
            };
            if block.entries.iter().any(rejoins) {
                side.pad_to = side.pad_to.max(draft.height + window);
            }
        }
        self.mempool.on_block(&self.cx, hash, &entry_hashes, &execution.work);
        let links = draft.links.iter().map(|link| Link { parent: hash, ..*link }).collect();
        let next_rules = self.app.agreed_rules(&Draft { links, ..draft.clone() });
        if Rules::for_new_block(next_rules).is_none() {
            self.outbox.note(Note::UnknownRules(next_rules));
        }
        let Execution { next_sets, frozen, footprint, .. } = execution;
        self.quota.charge_for_block(hash, &block, footprint);
        self.chain.insert(Node { entry_hashes, next_sets, frozen, ..Node::new(hash, block.clone(), position) });
        self.outbox.emit(Output::Executed { hash, block });
    }
}
