//! Adversaries that try to fill a shared partition's replicas, and the check that they can't.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use borsh::BorshDeserialize;
use chimera_consensus::{Message, Proposal};
use chimera_ops::{Batch, Commands};
use chimera_store::{Durability, Store};
use chimera_types::*;

use crate::adversary::Adversary;
use crate::cast::GHOSTS;
use crate::opening::slot;
use crate::retired::IMPORT_TAG;
use crate::wire::EVERYONE;
use crate::world::{Micros, SECOND, Seat, World};
use crate::{Path, Verdict, ensure};

/// Beyond what the run has needed so far.
const QUOTA_BYTES: u64 = 1 << 20;
const BYTES_PER_EARLIER_BLOCK: u64 = 16 << 10;
/// What a block may be charged beyond its size, and for each pairing that its entries' proofs need.
const BLOCK_CHARGE: u64 = 6 << 10;
const PAIRING_CHARGE: u64 = 5_000;
const PEER_HANDOVER_TAG: u8 = 3;
/// Solo quorums are charged too, even in rounds that have no block.
const QUORUMS_BYTES_MAX: u64 = QUOTA_BYTES / 2;
/// What `docs/guarantees.md` promises, in quotas, for a partition of this many ledgers.
const MEMORY_MAX: fn(u64) -> u64 = |ledgers| 2 * ledgers + 5;
const LOG_MAX: fn(u64) -> u64 = |ledgers| 16 + MEMORY_MAX(ledgers);
/// A Byzantine ledger may have too few saboteurs to certify anything.
const SERVING_MAX: Micros = 60 * SECOND;
const COURSE_BLOCKS: usize = 12;
const TIMEOUT_CERTIFICATES_PER_COURSE: u32 = 20;

static CROWD: LazyLock<Vec<Validator>> =
    LazyLock::new(|| GHOSTS.iter().map(|card| Validator { card: card.clone(), weight: 1 }).collect());

/// An attack on one partition.
#[derive(Clone, Copy)]
pub struct Exhaustion {
    partition: PartitionId,
    victim: LedgerId,
    /// The bytes of made-up blocks that were offered.
    served: u64,
    markers: u64,
    began_at: Micros,
    is_over: bool,
}

impl World {
    /// Restarts every process with a quota that a run can reach.
    pub fn begin_exhaustion(&mut self, partition: PartitionId, victim: LedgerId) -> Verdict {
        let drafts = self.chains.blocks.values().map(|known| &known.block.header.draft);
        let solo = |draft: &&Draft| draft.partition == partition && draft.links.len() == 1;
        let sound = drafts.filter(solo).filter(|draft| self.cast.is_sound(draft.links[0].set.ledger));
        let estimate = QUOTA_BYTES + BYTES_PER_EARLIER_BLOCK * sound.count() as u64;
        // Under the new quota, voters would have taken only essential entries from five eighths of it on.
        self.timing.quota_bytes = estimate.max(self.solo_bytes_used()? * 8 / 5);
        self.trace(|| format!("exhaustion in partition {partition}, with a quota of {}", self.timing.quota_bytes));
        self.exhaustion =
            Some(Exhaustion { partition, victim, served: 0, markers: 0, began_at: self.now, is_over: false });
        (0..self.processes.len()).for_each(|id| self.crash(id, false));
        self.heal()
    }

    /// The most that a correct replica has charged a sound ledger for its solo work, in any partition. The limits grow with
    /// that, so it must fit the blocks that were made.
    fn solo_bytes_used(&self) -> Result<u64, String> {
        let mut most = 0;
        for seat in self.seats().filter(|seat| self.processes[seat.process].adversary.is_none()) {
            let sides = self.replica(seat).into_iter().flat_map(|replica| replica.status().ledgers);
            for side in sides.filter(|side| self.cast.is_sound(side.set.ledger)) {
                let known = self.chains.blocks.iter().map(|(hash, known)| (hash, &known.block));
                let is_solo = |block: &&Arc<Block>| {
                    let Draft { partition, links, .. } = &block.header.draft;
                    *partition == seat.partition && links.iter().all(|link| link.set.ledger == side.set.ledger)
                };
                let blocks = BTreeMap::from_iter(known.chain(&self.plot.forks)).into_values().filter(is_solo);
                let due: u64 = blocks.map(|block| self.charge_due_for(block)).sum();
                ensure!(
                    side.solo_bytes <= due + QUORUMS_BYTES_MAX,
                    "P6: {seat:?} charges {} bytes for blocks of {due}",
                    side.solo_bytes
                );
                most = most.max(side.solo_bytes);
            }
        }
        Ok(most)
    }

    fn charge_due_for(&self, block: &Block) -> u64 {
        let pairings = |entry: &Entry| match entry {
            Entry::Application(bytes) => match bytes.split_first() {
                Some((&IMPORT_TAG, mut rest)) => {
                    <(LedgerId, Proof)>::deserialize(&mut rest).map_or(0, |(_, proof)| proof.quorums.len() as u64)
                }
                Some((&PEER_HANDOVER_TAG, _)) => 2,
                _ => 0,
            },
            Entry::Handover(_) => 2,
            _ => 0,
        };
        // A batch is charged for the most that it may have to do, even if it is only a replay.
        let work = |entry: &Entry| {
            let (Entry::Application(bytes), partition) = (entry, block.header.draft.partition) else { return None };
            Batch::open(&self.network, partition, bytes)?.decode(&self.network, partition, &mut Commands::default())
        };
        let extra = |entry| PAIRING_CHARGE * pairings(entry) + work(entry).unwrap_or(0);
        BLOCK_CHARGE + block.size() as u64 + block.entries.iter().map(extra).sum::<u64>()
    }

    /// The quota stays as it is.
    pub fn end_exhaustion(&mut self) {
        self.exhaustion.iter_mut().for_each(|exhaustion| exhaustion.is_over = true);
    }

    /// Enough to use up the quota twice, if each brought its blocks.
    pub fn markers_needed(&self) -> u64 {
        self.timing.quota_bytes / 2_048
    }

    /// Whether the adversaries have tried far more than any limit allows.
    pub fn is_sated(&self) -> Verdict {
        let Some(Exhaustion { partition, served, markers, began_at, .. }) = self.exhaustion else { return Ok(()) };
        let ledgers = self.network.ledgers_of(partition).len() as u64;
        let enough = 2 * LOG_MAX(ledgers) * self.timing.quota_bytes;
        let given_up = self.cast.rogue.is_none() || self.now >= began_at + SERVING_MAX;
        ensure!(given_up || served >= enough, "{served} bytes of {enough} were served");
        ensure!(markers >= self.markers_needed(), "{markers} markers were sent");
        Ok(())
    }

    pub fn gorge(&mut self) {
        let Some(Exhaustion { partition, is_over: false, .. }) = self.exhaustion else { return };
        let seats: Vec<_> = self.seats().filter(|seat| seat.partition == partition).collect();
        let adversary = |seat: &Seat| self.processes[seat.process].adversary;
        let saboteurs: Vec<_> = seats.iter().copied().filter(|s| adversary(s) == Some(Adversary::Saboteur)).collect();
        let gateway = seats.iter().copied().find(|seat| self.processes[seat.process].validator.is_none());
        let saboteur = self.dice.any(saboteurs);
        if let Some(seat) = saboteur.or(gateway) {
            self.ask_for_needless_blocks(seat);
        }
        if let Some(seat) = saboteur {
            self.certify_a_course(seat);
            self.rush_through_rounds(seat);
        }
    }

    /// Any of a ledger's validators can have it pad its chain, and anybody can have it order an old batch again.
    fn ask_for_needless_blocks(&mut self, seat: Seat) -> Option<()> {
        let Exhaustion { partition, victim, .. } = self.exhaustion?;
        let here = self.chains.blocks.values().filter(|known| known.block.header.draft.partition == partition);
        let old = here.filter(|known| known.deciders.contains(&victim)).flat_map(|known| &known.block.entries);
        let of_victim = |entry: &&Entry| {
            let Entry::Application(bytes) = entry else { return false };
            let batch = Batch::open(&self.network, partition, bytes);
            batch.is_some_and(|batch| batch.head.author.operator() == Some(victim))
        };
        let replay = self.dice.any(old.filter(of_victim)).cloned();
        let marker = Entry::Marker { ledger: victim, nonce: Hash::of("needless", &self.now), rejoin: true };
        let is_member = |other: &Seat| {
            let validator = self.processes[other.process].validator.filter(|_| other.partition == partition);
            validator.is_some_and(|id| self.chains.latest_weights(victim)[id] > 0)
        };
        let member = self.seats().find(is_member)?;
        self.send_to_group(member, EVERYONE & !(1 << member.process), &Message::Complain(marker.clone()));
        for entry in replay.into_iter().chain([marker, Entry::SnapshotRequest]) {
            self.send_to_group(seat, EVERYONE, &Message::Complain(entry));
        }
        self.exhaustion.as_mut()?.markers += self.timing.window;
        Some(())
    }

    /// The saboteurs' quorum on large blocks: on their own chain, on everybody's, or on the victim's under a merge.
    fn certify_a_course(&mut self, seat: Seat) -> Option<()> {
        let (rogue, victim, ballot) = (self.cast.rogue?, self.exhaustion?.victim, self.rogue_ballot(seat)?);
        let host = self.dice.pick(&[rogue, rogue, victim]);
        let (parent, below) = self.recent(seat, host)?;
        let joint = !below.is_merge() && below.links.len() > 1 && self.dice.percent(30);
        let sets = if joint { below.sets() } else { vec![self.replica(seat)?.sets().latest(host).id] };
        let mut tip = self.cook(seat, &sets, parent, &below)?.pop()?.header.clone();
        if host == victim && !joint {
            tip = self.merge_over(seat, tip)?;
        }
        let kind = if ballot.is_joint() { Kind::TwoA } else { self.dice.pick(&[Kind::OneB, Kind::TwoA]) };
        let quorum = self.certify(seat, Statement { kind, ballot, height: tip.draft.height, block: tip.hash() })?;
        self.coverage.reach(Path::Exhaustion);
        self.send_to_group(seat, EVERYONE, &Message::Quorum(quorum));
        Some(())
    }

    fn rush_through_rounds(&mut self, seat: Seat) -> Option<()> {
        let first = self.rogue_ballot(seat).filter(|ballot| !ballot.is_joint())?;
        for step in 0..self.dice.pick(&[0, 0, 0, TIMEOUT_CERTIFICATES_PER_COURSE]) {
            let ballot = Ballot { round: first.round.saturating_add(step), ..first.clone() };
            let timeout_certificate =
                self.certify(seat, Statement { kind: Kind::Timeout, ballot, height: 0, block: Hash::ZERO })?;
            self.send_to_group(seat, EVERYONE, &Message::Quorum(timeout_certificate));
        }
        Some(())
    }

    /// A faulty leader follows its block with large ones, which no quorum vouches for.
    pub fn overfeed(&mut self, seat: Seat, original: &Proposal) -> Option<()> {
        let header = &original.block.header;
        // Twins relay each other's large blocks, and following those with more would never end.
        self.exhaustion.filter(|exhaustion| {
            exhaustion.partition == seat.partition && !self.plot.forks.contains_key(&header.hash())
        })?;
        self.dice.percent(30).then_some(())?;
        for block in self.cook(seat, &original.ballot.sets, header.hash(), &header.draft)? {
            let proposal = self.signed(seat, original, Block::clone(&block));
            self.send_to_group(seat, EVERYONE & !(1 << seat.process), &Message::Proposal(Arc::new(proposal)));
        }
        self.coverage.reach(Path::Overfed);
        Some(())
    }

    /// A chain of large, valid blocks that change nothing, lowest first.
    fn cook(&mut self, seat: Seat, sets: &[SetId], parent: Hash, below: &Draft) -> Option<Vec<Arc<Block>>> {
        let ledger = sets[0].ledger;
        let marker = Entry::Marker { ledger, nonce: Hash::of("course", &self.now), rejoin: false };
        let (ballast, mut entries) = (self.ballast(seat, ledger)?, self.openings_after(seat, below, sets));
        let count = if entries.is_empty() { COURSE_BLOCKS } else { 1 };
        let bytes = count * ballast.size();
        entries.extend([marker, ballast, Entry::SnapshotRequest]);
        let draft = Draft {
            height: below.height + 1,
            links: sets.iter().map(|&set| Link { set, parent }).collect(),
            body: body_digest(&entries.iter().map(Entry::hash).collect::<Vec<_>>()),
            ..below.clone()
        };
        let headers = self.rehearse_line(seat, draft, &entries, count)?.into_iter();
        let blocks: Vec<_> = headers.map(|header| Arc::new(Block { header, entries: entries.clone() })).collect();
        self.exhaustion.as_mut()?.served += bytes as u64;
        self.plot.forks.extend(blocks.iter().map(|block| (block.header.hash(), block.clone())));
        Some(blocks)
    }

    /// A handover to a large set under a number that is long gone.
    fn ballast(&self, seat: Seat, ledger: LedgerId) -> Option<Entry> {
        let replica = self.replica(seat)?;
        let set = ValidatorSet { validators: CROWD.clone(), ..ValidatorSet::clone(&self.network.ledger(ledger).set) };
        let mut header = replica.block(&replica.decided(ledger).1)?.header.clone();
        header.draft.partition = self.network.base_chain(ledger);
        let ballot = Ballot { term: 0, round: 0, sets: Vec::new() };
        let statement = Statement { kind: Kind::TwoA, ballot, height: 0, block: Hash::ZERO };
        let decision = Quorum::new(statement, Signers::none(0), GHOSTS[0].possession);
        Some(Entry::Handover(Arc::new(Handover { set: Arc::new(set), header, decision })))
    }

    /// P6: no correct replica holds more than a fixed multiple of the quota, in memory or in its log.
    pub fn check_holdings(&self) -> Verdict {
        let Some(Exhaustion { partition, .. }) = self.exhaustion else { return Ok(()) };
        let (ledgers, quota_bytes) = (self.network.ledgers_of(partition).len() as u64, self.timing.quota_bytes);
        for process in self.processes.iter().filter(|process| process.adversary.is_none()) {
            let Some(host) = process.hosts.get(&partition) else { continue };
            let blocks = self.chains.blocks.keys().filter_map(|hash| host.replica.block(hash));
            let held = blocks.flat_map(|block| &block.entries).map(Entry::size).sum::<usize>() as u64;
            let name = &process.name;
            ensure!(held <= MEMORY_MAX(ledgers) * quota_bytes, "P6: {name} holds {held} bytes of blocks in memory");
            let copy = Arc::new(process.disks[slot(partition)].copy());
            let mut log = Store::open_in(copy, Durability::Lazy).map_err(|error| error.to_string())?;
            let logged: usize = log.recovered().into_iter().filter_map(|at| log.read(at)).map(|r| r.len()).sum();
            ensure!(logged as u64 <= LOG_MAX(ledgers) * quota_bytes, "P6: {name} has {logged} bytes in its log");
        }
        Ok(())
    }
}
