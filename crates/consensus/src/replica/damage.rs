//! What damage to the log means for a recovery.
//!
//! A quorum proves a block through its descendants, and a log can have a block long before any quorum. So damage can hide
//! that whole blocks were decided, on either side of it.

use chimera_types::{Application, Disk, LedgerId};

use super::Replica;
use crate::facts::facts;
use crate::safety::tree::Node;
use crate::{Repairs, salvage};

const ADVICE: &str = "Start a validator whose disk or backup has the damaged blocks, or restore another backup";

impl<A: Application, D: Disk> Replica<A, D> {
    /// Fails if a plan would drop whole blocks of this log, and damage may be the only reason.
    pub(super) fn check_damage_hides_nothing(&self, ledger: LedgerId) -> Result<(), String> {
        let (decided, (proven, tip)) = (self.decided(ledger).0, salvage::tip(facts!(self), ledger));
        let stranded = self.storage.stranded().highest().filter(|_| self.is_damaged());
        if let Some(highest) = stranded.filter(|&highest| highest > decided) {
            return Err(format!(
                "this disk lacks blocks that damage has taken after height {decided}, and a plan would drop those that it \
                 has beyond them, up to height {highest}. {ADVICE}"
            ));
        }
        self.check_replayed()?;
        match self.chain.tree().get(&tip).and_then(|tip| self.last_before_damage(ledger, tip)).map(Node::height) {
            Some(last) => Err(format!(
                "this disk lacks blocks or quorums that damage has taken after height {last}, and a plan would drop the \
                 whole blocks that they proved, after height {proven}. {ADVICE}"
            )),
            None => Ok(()),
        }
    }

    fn is_damaged(&self) -> bool {
        let Repairs { gaps, pieces, .. } = self.storage.repairs();
        gaps + pieces > 0
    }

    fn check_replayed(&self) -> Result<(), String> {
        match self.is_damaged() && self.storage.stranded().has_due() {
            true => Err("the log beyond this disk's damage is still being replayed".into()),
            false => Ok(()),
        }
    }

    /// The ledger's last block before a gap in the log, if it came after `proven`.
    fn last_before_damage(&self, ledger: LedgerId, proven: &Node) -> Option<&Node> {
        let (tree, gap, decided) = (self.chain.tree(), self.storage.last_gap()?, self.decided(ledger));
        let is_open = |node: &&Node| node.height() > decided.0 && !node.concerns.is_recovery;
        let mut open = Vec::from_iter(tree.nodes().filter(is_open).filter(|node| node.position < gap));
        open.sort_by_key(|node| node.position);
        let last = open.into_iter().rfind(|node| tree.extends(ledger, &node.hash, &decided.1))?;
        // A block that was fetched again lies after its descendants.
        let is_later = last.position > proven.position || tree.extends(ledger, &last.hash, &proven.hash);
        (is_later && !tree.extends(ledger, &proven.hash, &last.hash)).then_some(last)
    }
}
