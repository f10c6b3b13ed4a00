//! A replica's part in the recovery of a ledger that has lost too many disks to decide anything.
//!
//! The ledger's validators sign, by hand and outside any ballot, the decision of one handover block on top of the highest
//! polka. Nothing here runs unless an operator's command calls it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{
    Application, Ballot, Block, Disk, Draft, Entry, Hash, Header, Height, Kind, LedgerId, Quorum, Rules, Statement,
    Vote,
};

use super::Replica;
use crate::Standing;
use crate::acceptor::Chains;
use crate::acceptor::Ending;

/// The last block that a recovery keeps.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    pub height: Height,
    pub block: Hash,
    pub time_ms: u64,
    /// The last block that is known to be decided.
    pub decided: Height,
    /// The ballot in whose name the handover is signed.
    pub ballot: Ballot,
    /// The highest polka and decision, for a signer that hasn't seen them.
    pub quorums: Vec<Quorum>,
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Asks every validator for its highest quorums. Their blocks are then fetched as usual.
    pub fn canvass(&mut self) {
        self.prove_sealed();
        let everyone: Vec<_> = self.cx.members.everyone().members().collect();
        self.send_status(everyone, true);
    }

    /// Verifies the polkas that were believed for their seals, so that this replica's status has them.
    pub fn prove_locks(&mut self) {
        self.prove_sealed();
    }

    /// The block of the ledger's highest polka, or why nothing can be built on it.
    pub fn anchor(&self, ledger: LedgerId) -> Result<Anchor, String> {
        let set = self.cx.sets().latest(ledger).id;
        let best = self.chain.polka(ledger).filter(|best| best.height > self.chain.decided(ledger).0);
        let (height, block) = best.map_or(self.chain.decided(ledger), |best| (best.height, best.block));
        let node =
            self.chain.tree().get(&block).filter(|_| self.has_caught_up(ledger) && !self.snapshots.has_diverged());
        let node =
            node.ok_or_else(|| format!("this disk lacks blocks up to height {height}, which a quorum has signed"))?;
        if !self.chain.tree().extends(ledger, &block, &self.chain.decided(ledger).1) || self.is_on_dropped_fork(ledger)
        {
            return Err("the highest polka and the last decided block are on different forks".into());
        }
        if node.child_link(ledger).is_none_or(|link| link.set != set) {
            return Err("a change of validators was being decided".into());
        }
        let (term, round) = self.pacemaker.view(ledger);
        let round = if self.cx.ledgers().len() > 1 { round.max(1) } else { 0 };
        let (ballot, time_ms) = (Ballot { term, round, sets: vec![set] }, node.draft().time_ms);
        let quorums = self.chain.highest_quorums(ledger).cloned().collect();
        Ok(Anchor { height, block, time_ms, decided: self.chain.decided(ledger).0, ballot, quorums })
    }

    /// Executes and logs the block of `entry` on top of the anchor, if that is this replica's too. Every signer gets the same.
    pub fn build_recovery(&mut self, ledger: LedgerId, anchor: &Anchor, entry: Entry) -> Result<Header, String> {
        self.on_quorums(self.cx.me, &anchor.quorums);
        let own = self.anchor(ledger)?;
        if (own.block, &own.ballot.sets) != (anchor.block, &anchor.ballot.sets) {
            return Err(format!(
                "the plan keeps a block at height {}, and this validator one at {}",
                anchor.height, own.height
            ));
        }
        let parent = self.chain.tree().get(&own.block).ok_or("the block is gone")?;
        let (links, hashes) = (Vec::from_iter(parent.child_link(ledger)), vec![entry.hash()]);
        let (partition, height, settled) = (self.cx.config.partition, own.height + 1, parent.draft().settled);
        let mut draft = Draft { partition, height, links, time_ms: own.time_ms, settled, body: Hash::ZERO };
        let rules =
            Rules::for_new_block(self.app.agreed_rules(&draft)).ok_or("this program lacks the chain's rules")?;
        draft.body = rules.body_digest(&hashes);
        let entries = vec![entry];
        let execution = self.app.execute(&draft, &entries)?;
        let header = Header { draft, results: execution.results.clone() };
        if !self.chain.tree().contains(&header.hash()) {
            self.adopt_block(header.hash(), Arc::new(Block { header: header.clone(), entries }), hashes, execution);
        }
        Ok(header)
    }

    /// Signs the decision of a block from [`Replica::build_recovery`]. The vote may leave only once the log is synced.
    ///
    /// From then on the log counts as intact: it refuses the old epoch, and no later one has begun.
    pub fn sign_recovery(&mut self, anchor: &Anchor, header: &Header, abandon: bool) -> Result<Vote, String> {
        let (set, height, block) = (anchor.ballot.sets[0], header.draft.height, header.hash());
        let (ledger, own) = (set.ledger, self.anchor(set.ledger)?);
        let (highest, is_lost) = (self.chain.polka(ledger), self.is_lost(ledger));
        let ending = Ending { epoch: set.epoch, height, block, highest, decided: own.decided, is_lost, abandon };
        if own.block != anchor.block || !self.voter.end_epoch(ledger, &ending) {
            return Err("this validator is locked on a later block, or has signed another plan".into());
        }
        if self.sides[&ledger].standing == Standing::Lost {
            self.side_mut(ledger).standing = Standing::Starting;
        }
        self.log_votes();
        Ok(self.sign(Statement { kind: Kind::TwoA, ballot: anchor.ballot.clone(), height, block }))
    }

    /// Whether this replica has decided blocks of an old epoch that don't lead to the handover which ended it. A disk
    /// that returns after a recovery can have those. A partner's word doesn't count here, since it could be false.
    pub fn is_on_dropped_fork(&self, ledger: LedgerId) -> bool {
        let (height, block) = self.chain.decided(ledger);
        let Some(handover) = self.cx.sets().handovers(ledger).last() else { return false };
        let link = || self.chain.tree().get(&block)?.child_link(ledger);
        (self.cx.ledgers().len() == 1 || self.cx.mine().contains(&ledger))
            && height >= handover.header.draft.height
            && link().is_some_and(|link| {
                link.set < handover.set.id
                    || (height == handover.header.draft.height && block != handover.header.hash())
            })
    }
}
