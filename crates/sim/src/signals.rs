//! Judges what correct engines send: each vote of a list, and who is shown which leaf.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_consensus::Message;
use chimera_consensus::convoy::{Cargo, ConvoyId, ListShare, Signal, Signed};
use chimera_types::{Ballot, Hash, Height, Identity, Kind, PartitionId, SetId, Statement, Vote, VoteSalt};

use crate::piracy::digests;
use crate::process::ProcessId;
use crate::world::{Seat, World};
use crate::{Path, Verdict, ensure};

#[derive(Default)]
pub struct Register {
    /// The leaves of each convoy that any slice has shown. Of two versions of one, it has the first.
    convoys: BTreeMap<ConvoyId, BTreeMap<PartitionId, Arc<Cargo>>>,
    /// What may be signed for the lists that correct captains have made.
    sealed: BTreeSet<(ConvoyId, Hash)>,
}

/// The blocks that a validator has been offered since its start.
#[derive(Default)]
pub struct Offers {
    /// Whether it had sent a higher 1b of that ballot when the block first came.
    is_late: BTreeMap<Hash, bool>,
    highest: BTreeMap<(PartitionId, Ballot), Height>,
}

impl Offers {
    pub fn note_proposal(&mut self, block: Hash) {
        self.is_late.insert(block, false);
    }

    pub fn note_signal(&mut self, signal: &Signal) {
        match signal {
            Signal::Slice(slice) => {
                for Cargo { partition, ballot, height, hash, .. } in slice.cargo.iter().map(|cargo| &**cargo) {
                    let highest = self.highest.get(&(*partition, ballot.clone()));
                    self.is_late.entry(*hash).or_insert(highest.is_some_and(|highest| highest > height));
                }
            }
            // A new captain votes for the block that it will build on.
            Signal::Report { votes, .. } => votes.iter().for_each(|(_, vote)| self.note_proposal(vote.block)),
            _ => {}
        }
    }

    /// Rule 1 allows no 1b below an earlier one, so a signature that covers such a leaf stands for no cast vote.
    fn judge(&mut self, partition: PartitionId, vote: &Statement) -> Verdict {
        let highest = self.highest.entry((partition, vote.ballot.clone())).or_default();
        let is_late = vote.height < *highest && self.is_late.get(&vote.block) == Some(&true);
        ensure!(!is_late, "a leaf is signed that came after a higher vote: {vote:?}");
        *highest = vote.height.max(*highest);
        // A captain's own block comes in no signal, and its successor may build the very same.
        self.is_late.entry(vote.block).or_insert(false);
        Ok(())
    }
}

impl Register {
    pub fn leaves(&self, convoy: &ConvoyId) -> impl Iterator<Item = &Arc<Cargo>> {
        self.convoys.get(convoy).into_iter().flat_map(BTreeMap::values)
    }

    /// The leaves that a signal bears on.
    pub fn concerned<'a>(&'a self, signal: &'a Signal) -> Vec<&'a Arc<Cargo>> {
        let listed = |convoy, sets: Vec<SetId>| {
            Vec::from_iter(self.leaves(convoy).filter(|leaf| leaf.ballot.sets.iter().any(|set| sets.contains(set))))
        };
        match signal {
            Signal::Slice(slice) => slice.cargo.iter().collect(),
            Signal::Shares { convoy, shares, .. } => listed(convoy, shares.iter().map(|share| share.set).collect()),
            Signal::Sums { convoy, sums, .. } => listed(convoy, sums.iter().map(|(sum, _)| sum.set).collect()),
            Signal::Delivery { convoy, parcels } => {
                self.leaves(convoy).filter(|leaf| parcels.iter().any(|it| it.partition == leaf.partition)).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl World {
    /// Returns whether the signal is the first slice of its convoy.
    pub fn register(&mut self, signal: &Signal) -> bool {
        let Signal::Slice(slice) = signal else { return false };
        slice.cargo.iter().for_each(|cargo| self.note_block_seen(cargo.hash));
        let leaves = self.register.convoys.entry(slice.head.id).or_default();
        let is_new = leaves.is_empty();
        slice.cargo.iter().for_each(|cargo| _ = leaves.entry(cargo.partition).or_insert_with(|| cargo.clone()));
        is_new
    }

    pub fn note_sealed(&mut self, id: ProcessId, signal: &Signal) {
        if let Signal::Slice(slice) = signal
            && slice.head.id.captain == self.processes[id].secret.identity()
        {
            let all = [Kind::OneB, Kind::TwoA].into_iter().flat_map(|kind| digests(slice, kind).into_values());
            self.register.sealed.extend(all.map(|digest| (slice.head.id, digest)));
        }
    }

    /// A validator's signatures leave it. Each must be on the list of exactly those of its votes that name the share's set.
    pub fn judge_signed(&mut self, id: ProcessId, Signed { votes, sends }: &Signed) -> Verdict {
        let mut lists = BTreeSet::new();
        for (_, signal) in sends.iter().filter(|_| self.processes[id].adversary.is_none()) {
            let Signal::Shares { convoy, shares, .. } = signal else { return Err(format!("v{id} signs {signal:?}")) };
            let is_sealed = |share: &ListShare| self.register.sealed.contains(&(*convoy, share.digest));
            let needs_no_seal =
                convoy.captain == self.processes[id].secret.identity() || self.is_faulty(&convoy.captain);
            ensure!(needs_no_seal || shares.iter().all(is_sealed), "v{id} signs a list that its captain never made");
            lists.extend(shares.iter().map(|share| (*convoy, share.set)));
        }
        if let Some(engine) = self.processes[id].engine.as_mut().filter(|_| !lists.is_empty()) {
            let mut one_bs = votes.iter().filter(|(_, vote)| vote.statement.kind == Kind::OneB);
            one_bs.try_for_each(|(partition, vote)| engine.offers.judge(*partition, &vote.statement))?;
        }
        for (convoy, set) in lists {
            let salt = |vote: &Vote| vote.place.as_ref().map_or(VoteSalt([0; _]), |place| place.salt);
            let listed = votes.iter().filter(|(_, vote)| vote.statement.ballot.sets.contains(&set));
            let leaves = Vec::from_iter(listed.map(|(of, vote)| (*of, vote.statement.clone(), salt(vote))));
            self.judge_list(id, &leaves)?;
            let is_tips = self.register.leaves(&convoy).any(|leaf| leaf.block.is_none());
            self.coverage.reach(match (is_tips, leaves[0].1.kind) {
                (true, _) => Path::ListOfTips,
                (_, Kind::OneB) => Path::ListOfOneBs,
                _ => Path::ListOfTwoAs,
            });
            (leaves.len() > 1 && !is_tips).then(|| self.coverage.reach(Path::ListOfSeveralBlocks));
        }
        Ok(())
    }

    /// P8: nobody is sent the leaf, the part or the name of a partition that is none of its business.
    pub fn judge_signal(&mut self, id: ProcessId, to: &[Identity], signal: &Signal) -> Verdict {
        for peer in to {
            let (sender, name) = (&self.processes[id].name, self.name_of(peer));
            let is_in = |partition, sets: &[SetId]| sets.iter().any(|&set| self.may_be_in(id, partition, set, peer));
            match signal {
                Signal::Slice(slice) => {
                    let leak = slice.cargo.iter().find(|leaf| !is_in(leaf.partition, &leaf.ballot.sets));
                    ensure!(leak.is_none(), "P8: {sender} shows {name} {leak:?}");
                    let is_partial = slice.cargo.len() < self.register.leaves(&slice.head.id).count();
                    is_partial.then(|| self.coverage.reach(Path::SliceOfSome));
                }
                // A faulty captain may have shown this aggregator other leaves than the register has.
                Signal::Sums { convoy, sums, .. } if !self.is_faulty(&convoy.captain) => {
                    let own = self.register.leaves(convoy).filter(|leaf| is_in(leaf.partition, &leaf.ballot.sets));
                    let sets = BTreeSet::from_iter(own.flat_map(|leaf| &leaf.ballot.sets));
                    let leak = sums.iter().find(|(sum, _)| !sets.is_empty() && !sets.contains(&sum.set));
                    ensure!(leak.is_none(), "P8: {sender} shows {name} {leak:?}");
                }
                Signal::Report { anchor, term, votes } => {
                    self.check_reign(id, anchor.ledger, *term)?;
                    let leak = votes.iter().find(|(partition, vote)| {
                        !is_in(*partition, &vote.ballot.sets) && !self.is_known(id, *partition, peer)
                    });
                    ensure!(leak.is_none(), "P8: {sender} tells {name} of {leak:?}");
                    (!votes.is_empty()).then(|| self.coverage.reach(Path::UndecidedReported));
                }
                Signal::AskReign(partition) | Signal::Awaits(partition)
                    if self.cast.is_sound(self.anchor_of(*partition)) =>
                {
                    ensure!(self.is_known(id, *partition, peer), "P8: {sender} names {partition} to {name}")
                }
                Signal::Delivery { parcels, .. } => {
                    for parcel in parcels {
                        let seat = Seat { process: id, partition: parcel.partition };
                        let blocks = parcel.block.iter().cloned().collect();
                        let message = Message::Blocks { blocks, quorums: Vec::new(), settled_to: 0 };
                        self.check_height_told(seat, &[*peer], parcel.decision.statement.height)?;
                        self.check_disclosure(seat, &[*peer], &message)?;
                        self.check_extracts_only(&[*peer], &message)?;
                    }
                    self.coverage.reach(Path::Delivered);
                }
                Signal::Lacks { .. } => self.coverage.reach(Path::LeafLacked),
                Signal::Spoiled { .. } => self.coverage.reach(Path::SumSpoiled),
                _ => {}
            }
        }
        Ok(())
    }

    pub fn is_faulty(&self, peer: &Identity) -> bool {
        self.cast.adversaries.keys().any(|&id| self.cast.cards[id].identity == *peer)
    }

    fn is_known(&self, process: ProcessId, partition: PartitionId, peer: &Identity) -> bool {
        self.replica(Seat { process, partition }).is_some_and(|replica| replica.knows(peer))
    }

    /// A Byzantine ledger can sign several sets under one number, and so take in whom it likes.
    fn may_be_in(&self, process: ProcessId, partition: PartitionId, set: SetId, peer: &Identity) -> bool {
        let replicas = self.processes[process].hosts.values().map(|host| &host.replica);
        let mut sharing = replicas.filter(|replica| replica.sets().ledgers().contains(&set.ledger));
        self.network.ledgers_of(partition).contains(&set.ledger)
            && (!self.cast.is_sound(set.ledger)
                || sharing.any(|replica| replica.sets().get(set).is_some_and(|set| set.weight_of(peer) > 0)))
    }
}
