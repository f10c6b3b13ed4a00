//! Judges agreement from the votes themselves.
//!
//! A block counts as decided as soon as correct validators have sent enough 2a votes that the Byzantine ones could
//! complete a quorum. So a fork is found even if no replica ever assembles either certificate.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_consensus::Manifest;
use chimera_ops::{Batch, Leaf, Lot, Run};
use chimera_types::*;

use crate::books::Unit;
use crate::cast::{Cast, ValidatorId, Weights, within_bound};
use crate::clients::receipts_of;
use crate::counting::Matches;
use crate::opening::partitions;
use crate::pulling::is_pull;
use crate::wire::{Group, group};
use crate::workload::pool_named;
use crate::world::{Seat, World};
use crate::{Path, Verdict, ensure};

pub struct Known {
    pub block: Arc<Block>,
    pub leaves: Vec<Leaf>,
    /// Those of pulls, each with its ledger, also if it was put off.
    pub pulls: Vec<(LedgerId, Leaf)>,
    pub sent_home: Vec<Unit>,
    /// What a base chain has not passed on.
    pub kept_home: Vec<Unit>,
    pub matches: Matches,
    /// For each leaf that begins a batch, who signed that.
    pub signers: Vec<Option<Identity>>,
    pub deciders: BTreeSet<LedgerId>,
    /// The bookings that it revokes with their pools, wholly or in part, each with the ledger that ordered it.
    pub swept: BTreeSet<(String, LedgerId)>,
    /// Those revoked by their keys, once such an order can queue for some blocks.
    pub revoked_singly: BTreeSet<(String, LedgerId)>,
    /// The bookings that its feeds show as cancelled, each with the one that they show as booked next.
    pub cancelled_before: BTreeSet<(String, String)>,
    /// The first deadline for cancelling of those that it has booked or confirmed, as a read then shows it.
    pub deadlines_ms: BTreeMap<String, u64>,
    /// The ledgers whose revocations of pools may have left it no room for another order.
    pub sweeping: BTreeSet<LedgerId>,
}

/// One ledger's chain in one partition.
struct Chain {
    tip: (Height, Hash),
    epoch: Epoch,
    /// The height that some replica has seen decided, which a client may have been told.
    seen: Height,
}

pub struct Chains {
    pub blocks: BTreeMap<Hash, Known>,
    /// Blocks whose results an adversary made up.
    pub wrong_blocks: BTreeSet<Hash>,
    pub contraband: crate::smuggling::Contraband,
    chains: BTreeMap<(PartitionId, LedgerId), Chain>,
    /// Each set that a correct validator has adopted.
    weights: BTreeMap<SetId, Weights>,
    latest: Vec<Arc<ValidatorSet>>,
    one_bs: BTreeMap<(PartitionId, Ballot, Height), Vec<(ValidatorId, Hash)>>,
    two_as: BTreeMap<Statement, Group>,
    /// Blocks with a proof of overlap assurance, under a margin that holds.
    pub assured: BTreeSet<Hash>,
    snapshots: BTreeMap<Hash, Statement>,
}

impl Chains {
    pub fn new(cast: &Cast) -> Chains {
        let mut chains = Chains {
            blocks: BTreeMap::new(),
            wrong_blocks: BTreeSet::new(),
            contraband: BTreeMap::new(),
            chains: BTreeMap::new(),
            weights: BTreeMap::new(),
            latest: Vec::new(),
            one_bs: BTreeMap::new(),
            two_as: BTreeMap::new(),
            assured: BTreeSet::new(),
            snapshots: BTreeMap::new(),
        };
        partitions(&cast.network).for_each(|partition| chains.add(cast, partition));
        chains
    }

    /// Begins a partition's chains, and takes in the ledgers that are new.
    pub fn add(&mut self, cast: &Cast, partition: PartitionId) {
        let network = &cast.network;
        for &ledger in network.ledgers_of(partition) {
            let epoch = network.set_at_origin(partition, ledger).id.epoch;
            self.chains.insert((partition, ledger), Chain { tip: (0, network.origin(partition)), epoch, seen: 0 });
        }
        for ledger in &network.ledgers()[self.latest.len()..] {
            self.weights.insert(ledger.set.id, cast.weights_of(&ledger.set));
            self.latest.push(ledger.set.clone());
        }
    }

    /// A base chain has opened its side under this set.
    pub fn begin(&mut self, partition: PartitionId, set: SetId) {
        self.chains.entry((partition, set.ledger)).and_modify(|chain| chain.epoch = set.epoch);
    }

    pub fn seen(&self, partition: PartitionId, ledger: LedgerId) -> Height {
        self.chains[&(partition, ledger)].seen
    }

    pub fn height(&self, partition: PartitionId, ledger: LedgerId) -> Height {
        self.chains[&(partition, ledger)].tip.0
    }

    pub fn tip(&self, partition: PartitionId, ledger: LedgerId) -> Hash {
        self.chains[&(partition, ledger)].tip.1
    }

    pub fn weights_from(&self, ledger: LedgerId, epoch: Epoch) -> impl DoubleEndedIterator<Item = &Weights> {
        self.weights.range(SetId { ledger, epoch }..=SetId { ledger, epoch: Epoch::MAX }).map(|(_, weights)| weights)
    }

    pub fn weights_of(&self, set: SetId) -> &Weights {
        &self.weights[&set]
    }

    pub fn latest_set(&self, ledger: LedgerId) -> &Arc<ValidatorSet> {
        &self.latest[usize::from(ledger)]
    }

    pub fn latest_weights(&self, ledger: LedgerId) -> &Weights {
        self.weights_from(ledger, 0).next_back().expect("the genesis has a set")
    }

    pub fn weights_in_force(&self, ledger: LedgerId) -> impl Iterator<Item = &Weights> {
        let epochs = self.chains.iter().filter(|((_, of), _)| *of == ledger).map(|(_, chain)| chain.epoch);
        self.weights_from(ledger, epochs.min().unwrap_or(0))
    }

    pub fn has_served(&self, validator: ValidatorId, ledger: LedgerId) -> bool {
        self.weights_from(ledger, 0).any(|weights| weights[validator] > 0)
    }

    /// The correct validators that have sent this vote.
    pub fn voters(&self, partition: PartitionId, statement: &Statement) -> Group {
        if statement.kind == Kind::TwoA {
            return self.two_as.get(statement).copied().unwrap_or(0);
        }
        let votes = self.one_bs.get(&(partition, statement.ballot.clone(), statement.height));
        group(votes.into_iter().flatten().filter(|(_, block)| *block == statement.block).map(|(voter, _)| *voter))
    }

    pub fn one_bs_at(&self, partition: PartitionId, ballot: &Ballot, height: Height) -> &[(ValidatorId, Hash)] {
        self.one_bs.get(&(partition, ballot.clone(), height)).map_or(&[], Vec::as_slice)
    }

    pub fn snapshot_made(&mut self, manifest: &Manifest) -> Verdict {
        let first = self.snapshots.entry(manifest.header.hash()).or_insert_with(|| manifest.statement());
        ensure!(*first == manifest.statement(), "two snapshots of block {:?} differ", manifest.header.hash());
        Ok(())
    }

    /// A correct replica passes a quorum on. One on a false snapshot would keep it from ever dropping its log.
    pub fn check_relayed(&self, statement: &Statement) -> Verdict {
        let real = statement.kind != Kind::Snapshot || self.snapshots.values().any(|made| made == statement);
        ensure!(real, "P6: a correct replica believes in a snapshot that nobody made: {statement:?}");
        Ok(())
    }
}

impl World {
    /// Whether every ledger of the partition is within its fault bound.
    pub fn is_sound(&self, partition: PartitionId) -> bool {
        self.network.ledgers_of(partition).iter().all(|&ledger| self.cast.is_sound(ledger))
    }

    pub fn has_a_sound_ledger(&self, partition: PartitionId) -> bool {
        self.network.ledgers_of(partition).iter().any(|&ledger| self.cast.is_sound(ledger))
    }

    pub fn record_block(&mut self, seat: Seat, hash: Hash, block: &Arc<Block>) {
        if self.chains.blocks.contains_key(&hash) || self.processes[seat.process].validator.is_none() {
            return;
        }
        self.note_block_seen(hash);
        let Some(receipts) = self.host(seat).replica.app().receipts(&hash) else { return };
        let (mut leaves, mut pulls, mut signers) = (Vec::new(), Vec::new(), Vec::new());
        for (index, entry) in block.entries.iter().enumerate() {
            let Entry::Application(bytes) = entry else { continue };
            let Some(batch) = Batch::open(&self.network, seat.partition, bytes) else { continue };
            leaves.extend(receipts_of(&receipts, index).map(|receipt| receipt.leaf));
            let all = (0..).map_while(|command| receipts.receipt(index, command)).map(|receipt| receipt.leaf);
            pulls.extend(batch.owner.into_iter().cycle().zip(all.take_while(is_pull)));
            signers.push(Some(batch.head.signer));
            signers.resize(leaves.len(), None);
        }
        let (mut sent_home, mut kept_home, mut matches) = (Vec::new(), Vec::new(), Matches::new());
        for ledger in block.header.draft.links.iter().map(|link| link.set.ledger) {
            let units =
                |(pool, run): (String, Run)| (run.first..=run.last).map(move |unit| (ledger, pool_named(&pool), unit));
            sent_home.extend(self.host(seat).replica.app_mut().sent_home(ledger, hash).into_iter().flat_map(units));
            let of = |lot: Lot| Vec::from_iter(lot.units.iter().map(|unit| (ledger, pool_named(&lot.pool), unit)));
            kept_home.extend(self.host(seat).replica.app_mut().kept_home(ledger, hash).into_iter().flat_map(of));
            let matched = self.host(seat).replica.app_mut().matched_to_counts(ledger, hash).into_iter();
            matches.extend(matched.map(|(lot, is_stocked)| (of(lot), is_stocked)).filter(|own| !own.0.is_empty()));
        }
        let (deciders, swept, revoked_singly, cancelled_before, deadlines_ms, sweeping) = Default::default();
        self.chains.blocks.insert(
            hash,
            Known {
                block: block.clone(),
                leaves,
                pulls,
                sent_home,
                kept_home,
                matches,
                signers,
                deciders,
                swept,
                revoked_singly,
                cancelled_before,
                deadlines_ms,
                sweeping,
            },
        );
    }

    /// A correct validator sends a vote.
    pub fn record_vote(&mut self, seat: Seat, statement: &Statement) -> Verdict {
        let (voter, Statement { kind, ballot, height, block }) = (seat.process, statement);
        ensure!(!self.chains.wrong_blocks.contains(block), "v{voter} voted for wrong outcomes");
        self.check_for_contraband(seat, statement)?;
        self.check_right_to_vote(seat, statement)?;
        if *kind == Kind::OneB && !self.processes[voter].excused {
            let votes = self.chains.one_bs.entry((seat.partition, ballot.clone(), *height)).or_default();
            let twice = votes.iter().any(|(earlier, other)| *earlier == voter && other != block);
            ensure!(!twice, "correct v{voter} made evidence against itself at height {height} of {ballot:?}");
            votes.push((voter, *block));
        }
        if *kind != Kind::TwoA {
            return Ok(());
        }
        self.check_merge(seat.partition, statement)?;
        let voters = self.chains.two_as.entry(statement.clone()).or_default();
        *voters |= 1 << voter;
        let voters = *voters;
        for id in ballot.sets.iter().filter(|id| self.cast.rogue != Some(id.ledger)).collect::<Vec<_>>() {
            if !self.chains.weights.contains_key(id) {
                self.record_sets(seat);
            }
            let silent = |id: ValidatorId| voters >> id & 1 == 0 && self.cast.is_correct(id);
            if within_bound(&self.chains.weights[id], silent) {
                self.decide(seat.partition, id.ledger, *block)?;
            }
        }
        Ok(())
    }

    pub fn record_sets(&mut self, seat: Seat) {
        for handover in self.host(seat).replica.sets().history() {
            self.chains.weights.entry(handover.set.id).or_insert_with(|| self.cast.weights_of(&handover.set));
            let (set, latest) = (&handover.set, &mut self.chains.latest[usize::from(handover.set.id.ledger)]);
            if set.id > latest.id {
                let rotated = |new: &Validator| {
                    let same_name = |old: &&Validator| old.card.name == new.card.name;
                    latest.validators.iter().find(same_name).is_some_and(|old| old.card.identity != new.card.identity)
                };
                if set.validators.iter().any(rotated) {
                    self.coverage.reach(Path::ValidatorRotated);
                }
                *latest = set.clone();
            }
        }
    }

    /// P1 and P6: a ledger within its bound has one chain.
    fn decide(&mut self, partition: PartitionId, ledger: LedgerId, through: Hash) -> Verdict {
        let (tip_height, tip) = self.chains.chains[&(partition, ledger)].tip;
        let (mut path, mut hash) = (Vec::new(), through);
        while hash != tip {
            let known = self.chains.blocks.get(&hash);
            if path.is_empty() && known.is_some_and(|known| known.deciders.contains(&ledger)) {
                return Ok(());
            }
            let draft = known.map(|known| &known.block.header.draft).filter(|draft| draft.height > tip_height);
            let link = draft.and_then(|draft| draft.link(ledger));
            let fork = || format!("P1: ledger {ledger} forked in partition {partition}: {through:?} against {tip:?}");
            path.push(hash);
            hash = link.ok_or_else(fork)?.parent;
        }
        path.into_iter().rev().try_for_each(|hash| self.extend_chain(partition, ledger, hash))
    }

    fn extend_chain(&mut self, partition: PartitionId, ledger: LedgerId, hash: Hash) -> Verdict {
        self.check_time(hash, &self.chains.blocks[&hash].block.header.draft)?;
        let ledgers = self.network.ledgers_of(partition).len();
        let known = self.chains.blocks.get_mut(&hash).expect("the path is of known blocks");
        let chain = self.chains.chains.get_mut(&(partition, ledger)).expect("the ledger is the partition's");
        known.deciders.insert(ledger);
        let (Header { draft, results }, committed) = (&known.block.header, known.deciders.len() == ledgers);
        chain.tip = (draft.height, hash);
        chain.epoch = draft.link(ledger).map_or(chain.epoch, |link| link.set.epoch);
        let (solo, handover) = (draft.links.len() < ledgers, !results.handovers.is_empty());
        let paths = [
            (solo, Path::SoloBlock),
            (committed && draft.is_merge(), Path::Merge),
            (handover, Path::Handover),
            (handover && solo, Path::HandoverWhileSolo),
        ];
        paths.into_iter().filter(|(reached, _)| *reached).for_each(|(_, path)| self.coverage.reach(path));
        self.enter_in_books(ledger, hash, committed)
    }

    /// A replica believes that a ledger has decided a block.
    pub fn check_decided(&mut self, ledger: LedgerId, hash: Hash, block: &Block) -> Verdict {
        let draft = &block.header.draft;
        if self.cast.is_sound(ledger) {
            let decided = self.chains.blocks.get(&hash).is_some_and(|known| known.deciders.contains(&ledger));
            ensure!(decided, "P1: a replica took {hash:?} as decided by ledger {ledger}, which had no quorum for it");
            let chain = self.chains.chains.get_mut(&(draft.partition, ledger)).expect("the ledger is the partition's");
            chain.seen = chain.seen.max(draft.height);
        }
        Ok(())
    }

    pub fn record_overlap(&mut self, seat: Seat, hash: Hash) -> Verdict {
        if !self.is_sound(seat.partition) {
            return Ok(());
        }
        let replica = &self.processes[seat.process].hosts[&seat.partition].replica;
        let proof = replica.proof(&hash).ok_or("a block with overlap assurance has no proof")?;
        let proven = proof.verify(replica.sets());
        ensure!(proven.as_ref().is_ok_and(|p| p.overlap || p.full), "the overlap proof of {hash:?} gives {proven:?}");
        let voters = proof.quorums.iter().filter_map(|quorum| replica.sets().voters(&quorum.statement.ballot).ok());
        if voters.into_iter().any(|voters| self.cast.margin_is_breached(voters.sets())) {
            self.coverage.reach(Path::BreachedMargin);
        } else {
            self.coverage.reach(Path::OverlapProof);
            self.chains.assured.insert(hash);
            self.read_on_overlap(seat)?;
        }
        Ok(())
    }

    /// Finds the joint blocks that one ledger decided and another passed by. None may have had overlap assurance.
    pub fn check_verdicts(&mut self) -> Verdict {
        for (hash, Known { block, leaves, deciders, .. }) in &self.chains.blocks {
            let draft = &block.header.draft;
            let passed = |link: &Link| {
                let ledger = link.set.ledger;
                !deciders.contains(&ledger) && self.chains.height(draft.partition, ledger) >= draft.height
            };
            if deciders.is_empty() || !draft.links.iter().any(passed) {
                continue;
            }
            ensure!(!self.chains.assured.contains(hash), "block {hash:?} had overlap assurance, and is void");
            if draft.is_merge() {
                self.coverage.reach(Path::DroppedMerge);
            } else if leaves.iter().any(|leaf| crate::amending::owner_of(leaf).is_none()) {
                self.coverage.reach(Path::Void);
            }
        }
        Ok(())
    }
}

impl Known {
    pub fn revoked(&self) -> impl Iterator<Item = String> {
        self.swept.union(&self.revoked_singly).map(|(booking, _)| booking.clone())
    }
}
