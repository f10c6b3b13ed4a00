//! A partner that goes dark again and again, and how soon the other ledger works alone and bundles resume.

use std::collections::BTreeSet;

use chimera_types::{Block, LedgerId};

use crate::fakes::{contents, own_business};
use crate::seat::clock;
use crate::world::{Event, Health, SeatId, World};
use crate::{MS, Micros};

const DARK_FOR: Micros = 3_500 * MS;
const LIGHT_FOR: Micros = 3_000 * MS;

#[derive(Default)]
pub struct Outages {
    /// When the last one began, and the entry that each gateway then sent and still awaits.
    began_at: Option<Micros>,
    awaited: BTreeSet<(SeatId, u64)>,
    /// The gateways that have had no booking committed since.
    stopped: BTreeSet<SeatId>,
    /// The longest wait for own business, and for a booking after the partner's return.
    pub alone: Micros,
    pub resumed: Micros,
}

impl Outages {
    pub fn have_begun(&self) -> bool {
        self.began_at.is_some()
    }
}

impl World {
    /// The first partition's last ledger loses its quorum, and each gateway sends an entry for its first.
    pub fn darken_partner(&mut self) {
        self.note_unmet();
        let (partition, processes) = (self.partitions[0].0, &self.layout.processes);
        let [own, .., partner] = self.layout.network.ledgers_of(partition)[..] else { return };
        let weight = |process: usize, ledger: LedgerId| u64::from(processes[process].weights[usize::from(ledger)]);
        let total: u64 = (0..processes.len()).map(|process| weight(process, partner)).sum();
        let mut members: Vec<_> = (0..processes.len()).filter(|&process| weight(process, partner) > 0).collect();
        members.sort_by_key(|&process| 1_000 * weight(process, own) / weight(process, partner));
        let mut dark = 0;
        for process in members {
            if 3 * dark <= total {
                (self.health[process], dark) = (Health::Silent, dark + weight(process, partner));
            }
        }
        self.outages.began_at = Some(self.now);
        for seat in self.load.gateways().filter(|&seat| self.seats[seat].partition == partition).collect::<Vec<_>>() {
            let number = self.load.next_number();
            self.seats[seat].replica.submit(own_business(number, own)).expect("there is room for it");
            self.outages.awaited.insert((seat, number));
            self.outages.stopped.insert(seat);
            self.wake(seat, self.now);
        }
        self.trace(0, || "the partner goes dark".into());
        self.schedule(self.now + DARK_FOR, Event::Heal);
        if self.now + 2 * (DARK_FOR + LIGHT_FOR) <= self.load.end {
            self.schedule(self.now + DARK_FOR + LIGHT_FOR, Event::Darken);
        }
    }

    /// What hasn't happened yet counts with the time that it has taken.
    pub fn note_unmet(&mut self) {
        let (since, outages) = (self.now.saturating_sub(self.outages_began_at()), &mut self.outages);
        outages.alone = outages.alone.max(since * u64::from(!outages.awaited.is_empty()));
        outages.resumed = outages.resumed.max(since.saturating_sub(DARK_FOR) * u64::from(!outages.stopped.is_empty()));
    }

    fn outages_began_at(&self) -> Micros {
        self.outages.began_at.unwrap_or(Micros::MAX)
    }

    pub fn on_decided(&mut self, seat: SeatId, block: &Block, at: Micros) {
        let (since, outages) = (at.saturating_sub(self.outages_began_at()), &mut self.outages);
        if block.entries.iter().filter_map(contents).any(|(number, _)| outages.awaited.remove(&(seat, number))) {
            outages.alone = outages.alone.max(since);
            self.trace(seat, || format!("own business is decided after {} ms", since / MS));
        }
    }

    /// Only a block that was made after the partner's return counts.
    pub fn on_bookings_committed(&mut self, seat: SeatId, block: &Block, at: Micros) {
        let healed_at = self.outages_began_at().saturating_add(DARK_FOR);
        if block.header.draft.time_ms >= clock(healed_at).wall_ms && self.outages.stopped.remove(&seat) {
            self.outages.resumed = self.outages.resumed.max(at - healed_at);
            self.trace(seat, || format!("bundles resume after {} ms", (at - healed_at) / MS));
        }
    }
}
