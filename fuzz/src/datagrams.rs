//! Two links, whose packets the input loses, repeats, reorders and, as a faulty peer could, changes.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use chimera_net::link::{
    HEADER_BYTES, JUMBO_PACKET_BYTES, Link, Packets, Record, TAG_BYTES, Time, Violation, number_of,
};

use crate::tape::Tape;

const BUFFER_BYTES: u32 = 200_000;
/// Enough to deliver the most that an input can send, over the smallest window.
const CALM_STEPS_MAX: usize = 20_000;

#[derive(Default)]
struct End {
    link: Link,
    outbox: VecDeque<Bytes>,
    sent: Vec<Bytes>,
    received: Vec<Bytes>,
    /// What is on its way here.
    packets: VecDeque<Vec<u8>>,
    records: VecDeque<Record>,
}

impl End {
    /// A link that leaves its deadline in the past would make its thread spin.
    fn transmit(&mut self, other: &mut End, now: Time) -> Result<(), Violation> {
        for _ in 0..100 {
            let mut packets = Packets::default();
            self.link.take_frames(&mut self.received)?;
            self.link.transmit(|| self.outbox.pop_front(), &mut packets, now);
            assert!(packets.lengths.iter().all(|&length| length <= JUMBO_PACKET_BYTES));
            other.packets.extend(packets.iter_mut().map(|packet| packet[..packet.len() - TAG_BYTES].to_vec()));
            other.records.extend(std::iter::from_fn(|| self.link.next_record(|| self.outbox.pop_front())));
            if self.link.deadline().is_none_or(|due| due > now) {
                return Ok(());
            }
        }
        panic!("the link's deadline doesn't move");
    }

    fn take_packets(&mut self, count: usize, now: Time) -> Result<(), Violation> {
        let mut packets = self.packets.drain(..count.min(self.packets.len()));
        packets.try_for_each(|packet| self.link.on_packet(number_of(&packet).unwrap(), &packet[HEADER_BYTES..], now))
    }

    fn take_records(&mut self, now: Time) -> Result<(), Violation> {
        self.records.drain(..).try_for_each(|record| self.link.on_record(record, &mut self.received, now))
    }
}

pub fn datagrams(input: &[u8]) {
    let (mut ends, mut forged) = ([End::default(), End::default()], false);
    let outcome = play(&mut Tape(input), &mut ends, &mut forged);
    if !forged {
        assert_eq!(outcome, Ok(()));
        assert!(ends[0].sent == ends[1].received && ends[1].sent == ends[0].received);
    }
}

fn play(tape: &mut Tape, ends: &mut [End; 2], forged: &mut bool) -> Result<(), Violation> {
    let mut now = Duration::from_secs(1);
    ends.iter_mut().for_each(|end| end.link.set_socket(Some(BUFFER_BYTES)));
    ends[0].link.try_jumbo();
    while !tape.is_over() {
        let side = usize::from(tape.flag());
        let [end, other] = ends.get_disjoint_mut([side, 1 - side]).unwrap();
        let place = tape.below(end.packets.len());
        match tape.below(12) {
            0..=2 => {
                let size = tape.below(1 << 16) >> tape.below(12) << 1;
                end.sent.push((0..size).map(|index| (index / 7 + end.sent.len()) as u8).collect());
                end.outbox.extend(end.sent.last().cloned());
            }
            3 => now += Duration::from_micros(100 << tape.below(16)),
            4..=6 => end.take_packets(place + 1, now)?,
            7 => end.take_records(now)?,
            8 => _ = end.packets.remove(place),
            9 => end.packets.extend(end.packets.get(place).cloned()),
            10 => end.link.set_socket((tape.below(4) > 0).then_some(BUFFER_BYTES)),
            _ => {
                let Some(packet) = end.packets.get_mut(place) else { continue };
                let (start, bytes) = (8 + tape.below(64), tape.bytes(12));
                packet.iter_mut().skip(start).zip(bytes).for_each(|(old, new)| *old = *new);
                *forged = true;
            }
        }
        end.transmit(other, now)?;
    }
    for step in 0..CALM_STEPS_MAX {
        let [end, other] = ends.get_disjoint_mut([step % 2, 1 - step % 2]).unwrap();
        now += Duration::from_millis(5);
        end.take_packets(usize::MAX, now)?;
        end.take_records(now)?;
        end.transmit(other, now)?;
        if (*forged && step > 100) || (end.sent.len() == other.received.len() && other.sent.len() == end.received.len())
        {
            break;
        }
    }
    Ok(())
}
