//! P7: faulty validators send a correct leader more than it has room for. It keeps no more, and drops nobody else's entry.

use std::collections::BTreeSet;

use chimera_consensus::Message;
use chimera_types::{Entry, Hash};

use crate::cast::ValidatorId;
use crate::world::{SECOND, Seat, World};
use crate::{Path, Verdict, ensure};

/// The validators' room in the runs that fill it.
pub const SMALL_ROOM_BYTES: u64 = 1 << 20;
/// What keeping an entry takes, at least.
const ENTRY_BYTES: u64 = 512;
const ROOM_ENTRIES: usize = (SMALL_ROOM_BYTES / ENTRY_BYTES) as usize;

impl World {
    /// All is sent once and in one moment, so the blocks show what the leader has kept.
    pub fn withstand_a_full_queue(&mut self) -> Verdict {
        let partition = self.any_partition();
        let leads = |seat: &Seat| self.replica(*seat).is_some_and(|replica| replica.is_leader() && replica.is_joint());
        let is_correct = |seat: &Seat| seat.partition == partition && self.processes[seat.process].adversary.is_none();
        let Some(leader) = self.seats().filter(is_correct).find(leads) else { return Ok(()) };
        let others = (0..self.cast.cards.len()).filter(|&id| id != leader.process);
        let (correct, faulty): (Vec<_>, Vec<_>) =
            others.filter(|&id| self.marker_of(leader, id, 0).is_some()).partition(|&id| self.cast.is_correct(id));
        let Some(modest) = self.dice.any(correct).filter(|_| !faulty.is_empty()) else { return Ok(()) };

        let (middle, mut sent) = (ROOM_ENTRIES + 1, Vec::new());
        let (now, views) = (self.processes[leader.process].now(self.now), self.views_of(leader));
        for number in 0..2 * ROOM_ENTRIES {
            let sender = if number == middle { modest } else { faulty[number % faulty.len()] };
            let (from, entry) = (self.cast.cards[sender].identity, self.marker_of(leader, sender, number));
            let entry = entry.expect("the sender is a member");
            sent.push(entry.hash());
            self.host(leader).replica.receive(from, Message::Submit(entry), now);
        }
        self.turn(leader)?;
        self.run_for(2 * SECOND)?;
        let entries = self.chains.blocks.values().flat_map(|known| &known.block.entries);
        let ordered = BTreeSet::from_iter(entries.filter(|e| matches!(e, Entry::Marker { .. })).map(Entry::hash));
        let kept = sent.iter().filter(|hash| ordered.contains(hash)).count();
        ensure!(kept <= ROOM_ENTRIES, "P7: {leader:?} has queued {kept} entries of validators");
        if kept > ROOM_ENTRIES / 2 && self.views_of(leader) == views {
            ensure!(ordered.contains(&sent[middle]), "P7: {leader:?} has dropped v{modest}'s entry for a flood");
            self.coverage.reach(Path::QueueFilled);
        }
        Ok(())
    }

    /// An entry that any member of the partition may send.
    fn marker_of(&self, leader: Seat, sender: ValidatorId, number: usize) -> Option<Entry> {
        let (sets, sender) = (self.replica(leader)?.sets(), &self.cast.cards[sender].identity);
        let ledger = *sets.ledgers().iter().find(|&&ledger| sets.latest(ledger).weight_of(sender) > 0)?;
        Some(Entry::Marker { ledger, nonce: Hash::of("stuffing", &(number as u64)), rejoin: false })
    }

    fn views_of(&self, seat: Seat) -> Vec<(u32, u32)> {
        let sides = self.replica(seat).into_iter().flat_map(|replica| replica.status().ledgers);
        sides.map(|side| (side.term, side.round)).collect()
    }
}
