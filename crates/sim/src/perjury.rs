//! The lies of aggregators, voters and an anchor's validators about convoys. `piracy` says when they are told.

use std::sync::Arc;

use chimera_consensus::Message;
use chimera_consensus::convoy::{Signal, Slice, Sum};
use chimera_types::*;

use crate::Path;
use crate::adversary::Adversary;
use crate::cast::KEYS;
use crate::piracy::{Trick, digests};
use crate::process::ProcessId;
use crate::wire::EVERYONE;
use crate::world::{SECOND, Seat, World};

impl World {
    /// Only the adversaries have signed these sums, and made their MACs. Some claim that everybody has.
    pub fn boast(&mut self, id: ProcessId, peer: &Identity, slice: &Slice) {
        let kinds = self.dice.pick(&[&[Kind::OneB][..], &[Kind::TwoA], &[Kind::OneB, Kind::TwoA]]);
        for &kind in kinds {
            let mut sums = Vec::new();
            for (set, digest) in digests(slice, kind) {
                let claims_all = self.dice.percent(70) && self.cast.is_sound(set.ledger);
                sums.extend(self.sum_of_adversaries(id, peer, (set, digest), claims_all));
            }
            self.coverage.reach(Path::FalseSums);
            self.send_signal(id, peer, Signal::Sums { convoy: slice.head.id, kind, sums }, 0);
        }
    }

    fn sum_of_adversaries(
        &self,
        id: ProcessId,
        peer: &Identity,
        (set, digest): (SetId, Hash),
        claims_all: bool,
    ) -> Option<(Sum, Option<Mac>)> {
        let committee =
            self.processes[id].hosts.values().find_map(|host| host.replica.sets().committee(&[set]).ok())?;
        let (mut signers, mut shares, mut mac) = (Signers::none(committee.members().len()), Vec::new(), Mac::default());
        for key in self.cast.adversaries.keys().map(|&id| &KEYS.validators[id]) {
            if let Some(seat) = committee.index_of(&key.identity()) {
                signers.insert(seat);
                shares.push(key.share(Scheme::Simulated, &digest));
                mac = mac ^ MacKeys::new(Scheme::Simulated, key, peer)?.make(&digest);
            }
        }
        (0..committee.members().len()).filter(|_| claims_all).for_each(|seat| signers.insert(seat));
        Some((Sum { set, signers, signature: Scheme::Simulated.aggregate(shares.iter())? }, Some(mac)))
    }

    /// What some peers get in place of a true signal.
    pub fn garble(&mut self, adversary: Adversary, id: ProcessId, truth: &Signal) -> Option<Signal> {
        let (mut signal, spell) = (truth.clone(), self.now / SECOND % 4);
        let garbles = (adversary == Adversary::Liar && self.dice.percent(20)) || self.tries(Trick::Garbling);
        match &mut signal {
            // It begins only after a while, since an aggregator ignores a voter that it has caught.
            Signal::Shares { kind, shares, .. } if adversary == Adversary::Spoiler && spell > 0 => {
                (self.dice.percent(60) && (spell == 3 || (spell == 1) == (*kind == Kind::OneB))).then_some(())?;
                self.dice.any(shares)?.share.0[0] ^= 1
            }
            Signal::Report { anchor, votes, .. } if self.tries(Trick::FalseWitness) => {
                let shared = self.seats().filter(|seat| seat.process == id);
                let made_up = Vec::from_iter(shared.filter_map(|seat| self.made_up_vote(seat)));
                *votes = made_up.into_iter().filter(|(_, vote)| vote.ballot.sets.contains(anchor)).collect();
                self.coverage.reach(Path::FalseVoteReported);
            }
            _ if !garbles => return None,
            Signal::Shares { shares, .. } => self.dice.any(shares)?.macs.iter_mut().for_each(|mac| mac.0 ^= 1),
            Signal::Sums { kind, sums, .. } => match (self.dice.below(5), &mut sums[..]) {
                // All together, these add up to what they should.
                (0, [(one, _), (other, _), ..]) => {
                    std::mem::swap(&mut one.signature, &mut other.signature);
                    self.coverage.reach(Path::PartsCancelled);
                }
                (1, [(_, one), (_, other), ..]) => std::mem::swap(one, other),
                (2, _) if *kind == Kind::OneB => *kind = Kind::TwoA,
                // Good MACs on a bad signature make locks that nobody can prove.
                (_, sums) => self.dice.any(sums)?.0.signature.0[0] ^= 1,
            },
            Signal::Slice(slice) if self.dice.percent(40) => self.swap_a_block(id, slice)?,
            Signal::Slice(slice) if self.dice.percent(50) => _ = slice.cargo.remove(self.dice.below(slice.cargo.len())),
            Signal::Slice(slice) => Arc::make_mut(self.dice.any(&mut slice.cargo)?).salt.0[0] ^= 1,
            Signal::Delivery { parcels, .. } => {
                let parcel = self.dice.any(parcels)?;
                if self.dice.percent(50) {
                    parcel.decision.parts.first_mut()?.signature.0[0] ^= 1;
                    return Some(signal);
                }
                let truth = Message::Blocks { blocks: vec![parcel.block.take()?], quorums: Vec::new(), settled_to: 0 };
                let forged = self.falsify_extracts(Seat { process: id, partition: parcel.partition }, &truth);
                let Some(Message::Blocks { mut blocks, .. }) = forged else { return None };
                parcel.block = blocks.pop();
            }
            _ => return None,
        }
        Some(signal)
    }

    /// A 1b on a block that nobody has, just above the decided one.
    fn made_up_vote(&self, seat: Seat) -> Option<(PartitionId, Statement)> {
        let replica = self.replica(seat).filter(|replica| replica.is_lent())?;
        let side = replica.status().ledgers.into_iter().next()?;
        let ballot = Ballot { term: side.term, round: 0, sets: replica.sets().latest_ids() };
        let (height, block) = (side.decided + 1 + self.now % 3, Hash::of("nowhere", &self.now));
        Some((seat.partition, Statement { kind: Kind::OneB, ballot, height, block }))
    }

    /// A voter says that it can sign any list or none, or that a sum is spoiled.
    pub fn bear_false_witness(&mut self, id: ProcessId, from: &Identity, heard: &Signal) {
        match heard {
            Signal::Slice(slice) if self.tries(Trick::FalseWitness) => {
                let lacks = Signers(vec![self.dice.pick(&[0, 1, u8::MAX])]);
                let lists = slice.seals.iter().map(|(set, _)| (*set, lacks.clone())).collect();
                let (convoy, kind) = (slice.head.id, slice.head.first_vote);
                self.send_signal(id, &convoy.captain, Signal::Lacks { convoy, kind, lists }, 0);
            }
            &Signal::Sums { convoy, kind, ref sums } if self.tries(Trick::FalseWitness) => {
                let spoiled = sums.first().map(|(sum, _)| Signal::Spoiled { convoy, kind, set: sum.set });
                spoiled.into_iter().for_each(|signal| self.send_signal(id, from, signal, 0));
            }
            _ => {}
        }
    }

    /// All adversaries name a new term of each of their ledgers, to some or all.
    pub fn lie_about_terms(&mut self) {
        if self.cast.adversaries.is_empty() || !(self.piracy.is_relentless || self.tries(Trick::Flapping)) {
            return;
        }
        self.piracy.named_term += 1;
        let (mut term, mut audience) = (self.piracy.named_term, EVERYONE);
        if !self.piracy.is_relentless {
            term = if self.now.is_multiple_of(997) { u32::MAX } else { term };
            audience = if self.dice.percent(50) { self.some() } else { audience };
        }
        for (id, ledger) in self.faulty_members() {
            for to in (0..self.processes.len()).filter(|to| audience >> to & 1 == 1) {
                if self.processes[id].up {
                    self.send_signal(id, &self.processes[to].secret.identity(), Signal::Reign { ledger, term }, 0);
                }
            }
            let is_shared = |at: &PartitionId| self.network.ledgers_of(*at).len() > 1;
            if !self.cast.is_sound(ledger) && self.partitions().filter(is_shared).any(|at| self.anchor_of(at) == ledger)
            {
                self.coverage.reach(Path::CaptainsFlapped);
            }
        }
    }
}
