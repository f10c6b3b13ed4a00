//! Follows a chain that is too long to hold unexecuted.
//!
//! Unsettled blocks are fetched from the top, since only their hashes lead from a quorum down to them. On the way a
//! replica notes *sync anchors*. It executes up to the lowest, and then fetches each higher stretch again.

use chimera_types::{Disk, Hash, Height, LedgerId};

use super::Surroundings;
use crate::orphans::Orphans;
use crate::safety::tree::Tree;

/// For each combination of ledgers. That is more stretches than any chain within the quotas has.
const ANCHORS_MAX: usize = 1_024;

/// A block that the quorums of `signers` vouch for, itself or through a descendant.
#[derive(Clone)]
pub(super) struct Vouched {
    height: Height,
    block: Hash,
    pub signers: Vec<LedgerId>,
    /// A joint block lies on the way to it.
    pub below_joint: bool,
}

#[derive(Default)]
pub(super) struct Anchors(Vec<Vouched>);

impl Anchors {
    pub fn blocks(&self) -> impl Iterator<Item = (Height, Hash)> {
        self.0.iter().map(|anchor| (anchor.height, anchor.block))
    }

    pub fn sweep(&mut self, tree: &Tree) {
        self.0.retain(|anchor| anchor.height > tree.root().height() && !tree.contains(&anchor.block));
    }

    pub fn give_up_on(&mut self, block: &Hash) {
        self.0.retain(|anchor| anchor.block != *block);
    }

    /// Each word that a quorum has given for a block which isn't executed.
    pub fn vouchers(&self, around: &Surroundings<impl Disk>, block: &Hash) -> Vec<Vouched> {
        let word =
            |height, signers: &[_]| Vouched { height, block: *block, signers: signers.to_vec(), below_joint: false };
        let certs = around.chain.waiting().iter().filter(|cert| cert.statement().block == *block);
        let direct = certs.map(|cert| word(cert.statement().height, cert.ledgers()));
        // This replica has paid for a hole in its own log before.
        let holes = around.storage.stranded().holes().filter(|(_, hole)| hole == block);
        let own = holes.map(|(height, _)| word(height, around.cx.ledgers()));
        direct.chain(self.0.iter().filter(|anchor| anchor.block == *block).cloned()).chain(own).collect()
    }

    /// The lowest anchor that the same ledgers vouch for as for `target`, or else `target`.
    pub fn lowest_before(&self, around: &Surroundings<impl Disk>, target: Hash) -> Hash {
        let vouchers = self.vouchers(around, &target);
        let leads = |anchor: &&Vouched| vouchers.iter().any(|vouched| vouched.signers == anchor.signers);
        self.0.iter().filter(leads).min_by_key(|anchor| anchor.height).map_or(target, |anchor| anchor.block)
    }

    /// `target`, or a new anchor below it if the orphans can't hold much more of its ancestry.
    pub fn shorten_the_way(&mut self, around: &Surroundings<impl Disk>, orphans: &Orphans, target: Hash) -> Hash {
        let Some((last, line)) = orphans.overlong_line(target, around.chain.tree()) else { return target };
        let Some(above) = self.vouchers(around, &target).into_iter().max_by_key(|vouched| vouched.signers.len()) else {
            return target;
        };
        let below_joint = above.below_joint || line.iter().any(|draft| draft.links.len() == around.cx.ledgers().len());
        let anchor = Vouched { height: last.block.header.draft.height, block: last.hash, below_joint, ..above };
        self.0.retain(|other| other.block != anchor.block || other.signers != anchor.signers);
        let alike = self.0.iter().enumerate().filter(|(_, other)| other.signers == anchor.signers);
        if let Some((oldest, _)) = alike.rev().nth(ANCHORS_MAX - 1) {
            self.0.remove(oldest);
        }
        self.0.push(anchor);
        last.hash
    }
}
