//! Follows a chain that is too long to hold unexecuted.
//!
//! Unsettled blocks are fetched from the top, since only their hashes lead from a quorum down to them. On the way a
//! replica notes *waypoints*. It executes up to the lowest, and then fetches each higher stretch again.

use chimera_types::{Application, Disk, Hash, Height, LedgerId};

use super::Replica;

/// For each combination of ledgers. That is more stretches than any chain within the allowances has.
const WAYPOINTS_MAX: usize = 1_024;

/// A block that the quorums of `signers` vouch for, itself or through a descendant.
#[derive(Clone)]
pub(super) struct Vouched {
    pub height: Height,
    pub block: Hash,
    pub signers: Vec<LedgerId>,
    /// A joint block lies on the way to it.
    pub below_joint: bool,
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Each word that a quorum has given for a block which isn't executed.
    pub(super) fn vouchers(&self, block: &Hash) -> Vec<Vouched> {
        let certs = self.chain.waiting().iter().filter(|cert| cert.statement().block == *block);
        let direct = certs.map(|cert| Vouched {
            height: cert.statement().height,
            block: *block,
            signers: cert.ledgers().to_vec(),
            below_joint: false,
        });
        // This replica has paid for a hole in its own log before.
        let holes = self.stranded.holes().filter(|(_, hole)| hole == block);
        let own = holes.map(|(height, block)| Vouched {
            height,
            block,
            signers: self.cx.ledgers().to_vec(),
            below_joint: false,
        });
        let waypoints = self.waypoints.iter().filter(|waypoint| waypoint.block == *block);
        direct.chain(waypoints.cloned()).chain(own).collect()
    }

    /// The lowest waypoint that the same ledgers vouch for as for `target`, or else `target`.
    pub(super) fn waypoint_before(&self, target: Hash) -> Hash {
        let vouchers = self.vouchers(&target);
        let leads = |waypoint: &&Vouched| vouchers.iter().any(|vouched| vouched.signers == waypoint.signers);
        self.waypoints.iter().filter(leads).min_by_key(|w| w.height).map_or(target, |waypoint| waypoint.block)
    }

    /// `target`, or a new waypoint below it if the orphans can't hold much more of its ancestry.
    pub(super) fn shorten_the_way(&mut self, target: Hash) -> Hash {
        let Some((last, line)) = self.orphans.overlong_line(target, self.chain.tree()) else { return target };
        let Some(above) = self.vouchers(&target).into_iter().max_by_key(|vouched| vouched.signers.len()) else {
            return target;
        };
        let below_joint = above.below_joint || line.iter().any(|draft| draft.links.len() == self.cx.ledgers().len());
        let waypoint = Vouched { height: last.block.header.draft.height, block: last.hash, below_joint, ..above };
        let waypoints = &mut self.waypoints;
        waypoints.retain(|other| other.block != waypoint.block || other.signers != waypoint.signers);
        let alike = waypoints.iter().enumerate().filter(|(_, other)| other.signers == waypoint.signers);
        if let Some((oldest, _)) = alike.rev().nth(WAYPOINTS_MAX - 1) {
            waypoints.remove(oldest);
        }
        waypoints.push(waypoint);
        last.hash
    }
}
