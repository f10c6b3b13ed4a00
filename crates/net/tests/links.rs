//! Links on simulated paths and a simulated clock.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use chimera_net::link::{
    HEADER_BYTES, JUMBO_PACKET_BYTES, Link, PACKET_BYTES, Packets, Record, TAG_BYTES, Time, number_of,
};

const TICK: Duration = Duration::from_micros(250);
/// The load begins once the links have found their datagrams' way.
const START: Time = Duration::from_secs(2);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// What the links' senders have in common. The way back has the same faults, but no cap.
#[derive(Clone, Default)]
struct Path {
    one_way: Duration,
    loss: f64,
    /// How many packets in a row are lost, beyond the first, on average.
    longer: f64,
    /// The shares of packets that come 10 ms late, and twice.
    late: f64,
    twice: f64,
    /// Each packet is late by up to this much, and this share of them by so much more.
    jitter: Duration,
    detour: (f64, Duration),
    /// Bytes a second, and the longest that a packet waits for them.
    cap: Option<(f64, Duration)>,
    /// When packets over this size vanish.
    blocked: (Range<Time>, usize),
    /// When the stream stalls too.
    outage: Range<Time>,
    /// The devices at both ends take jumbo packets.
    jumbo: bool,
}

enum Arrival {
    Packet(Vec<u8>),
    Record(Record),
}

#[derive(Default)]
struct End {
    link: Link,
    outbox: VecDeque<Bytes>,
    inbox: BTreeMap<(Time, u64), Arrival>,
    losing: bool,
    stream_free: Time,
}

#[derive(Default, Debug)]
struct Outcome {
    /// How much longer than the path's delay each frame took, by link and in order.
    late: Vec<Vec<Duration>>,
    frame_bytes: usize,
    datagram_bytes: usize,
    packets: usize,
    overflowed_bytes: usize,
    stream_bytes: usize,
    on_datagrams: bool,
    silence_max: Duration,
}

impl Outcome {
    fn late_ms(&self, share: f64) -> u128 {
        let mut all = self.late.concat();
        all.sort();
        all[((all.len() - 1) as f64 * share) as usize].as_millis()
    }

    fn bytes_ratio(&self) -> f64 {
        self.datagram_bytes as f64 / self.frame_bytes as f64
    }
}

fn frame(serial: usize, size: usize) -> Bytes {
    (0..size).map(|place| (place * 31 + place / 256 + serial) as u8).collect()
}

/// Each of `links` is offered a frame every `gap` for `seconds`, with the sizes in turn. All must arrive, in order.
fn run(path: &Path, links: usize, sizes: &[usize], gap: Duration, seconds: u32) -> Outcome {
    let mut pairs: Vec<[End; 2]> = (0..links).map(|_| Default::default()).collect();
    let mut outcome = Outcome { late: vec![Vec::new(); links], ..Outcome::default() };
    let (mut dice, mut serial, mut free_at, mut packets) =
        (fastrand::Rng::with_seed(1), 0, Time::ZERO, Packets::default());
    let mut disorder = fastrand::Rng::with_seed(2);
    let frames: Vec<_> = (0..sizes.len() * 3).map(|serial| frame(serial, sizes[serial % sizes.len()])).collect();
    let (total, mut offered, mut now) = ((seconds * ms(1_000)).div_duration_f64(gap) as usize, 0, Time::ZERO);
    for [sender, receiver] in &mut pairs {
        [&mut *sender, receiver].into_iter().for_each(|end| end.link.set_socket(Some(4 << 20)));
        if path.jumbo {
            sender.link.try_jumbo();
        }
        sender.outbox.push_back("hello".into());
    }
    while outcome.late.iter().any(|late| late.len() < total) {
        now += TICK;
        assert!(now < START + 4 * seconds * ms(1_000), "frames are stuck");
        let offer = (offered < total && now >= START + gap * offered as u32).then(|| &frames[offered % frames.len()]);
        offered += usize::from(offer.is_some());
        // The order changes, or the first link would always find room in the queue.
        for (link, side) in (0..2 * links).map(|turn| ((turn / 2 + offered) % links, turn % 2)) {
            let [end, other] = pairs[link].get_disjoint_mut([side, 1 - side]).unwrap();
            let (mut stirred, mut delivered) = (end.link.deadline().is_some_and(|due| due <= now), Vec::new());
            if let Some(frame) = offer.filter(|_| side == 0) {
                end.outbox.push_back(frame.clone());
                outcome.frame_bytes += frame.len();
                stirred = true;
            }
            while let Some(entry) = end.inbox.first_entry().filter(|entry| entry.key().0 <= now) {
                match entry.remove() {
                    Arrival::Record(record) => end.link.on_record(record, &mut delivered, now).unwrap(),
                    Arrival::Packet(packet) => {
                        let chunks = &packet[HEADER_BYTES..packet.len() - TAG_BYTES];
                        end.link.on_packet(number_of(&packet).unwrap(), chunks, now).unwrap();
                    }
                }
                stirred = true;
            }
            if !stirred && now > TICK {
                continue;
            }
            end.link.take_frames(&mut delivered).unwrap();
            for frame in delivered.into_iter().filter(|frame| frame != "hello") {
                let place = outcome.late[link].len();
                assert!(frame == frames[place % frames.len()], "frame {place} differs");
                outcome.late[link].push(now - START - gap * place as u32 - path.one_way);
            }
            packets.clear();
            end.link.transmit(|| end.outbox.pop_front(), &mut packets, now);
            for packet in packets.iter_mut() {
                assert!(packet.len() <= if path.jumbo { JUMBO_PACKET_BYTES } else { PACKET_BYTES });
                outcome.packets += 1;
                outcome.datagram_bytes += packet.len();
                let mut leaves = now;
                if let Some((rate, queue)) = path.cap.filter(|_| side == 0) {
                    if free_at > now + queue {
                        outcome.overflowed_bytes += packet.len();
                        continue;
                    }
                    free_at = free_at.max(now) + Duration::from_secs_f64(packet.len() as f64 / rate);
                    leaves = free_at;
                }
                let stays = path.longer / (1.0 + path.longer);
                end.losing = dice.f64() < if end.losing { stays.max(path.loss) } else { path.loss * (1.0 - stays) };
                let blocked =
                    path.outage.contains(&now) || path.blocked.0.contains(&now) && packet.len() > path.blocked.1;
                for _ in 0..if end.losing || blocked { 0 } else { 1 + usize::from(dice.f64() < path.twice) } {
                    let arrives = leaves + path.one_way + if dice.f64() < path.late { ms(10) } else { Duration::ZERO };
                    let is_detoured = disorder.f64() < path.detour.0;
                    let arrives =
                        arrives + path.jitter.mul_f64(disorder.f64()) + path.detour.1 * u32::from(is_detoured);
                    serial += 1;
                    other.inbox.insert((arrives, serial), Arrival::Packet(packet.to_vec()));
                }
            }
            while let Some(record) = end.link.next_record(|| end.outbox.pop_front()) {
                if let (Record::Part { bytes, .. }, true) = (&record, now > TICK) {
                    outcome.stream_bytes += bytes.len();
                }
                // TCP backs off, so it resumes some time after an outage.
                let leaves = if path.outage.contains(&now) { path.outage.end + ms(1_500) } else { now };
                (end.stream_free, serial) = (end.stream_free.max(leaves), serial + 1);
                other.inbox.insert((end.stream_free + path.one_way, serial), Arrival::Record(record));
            }
        }
    }
    outcome.on_datagrams = pairs.iter().all(|[sender, _]| sender.link.uses_datagrams());
    outcome.silence_max = pairs[0][0].link.silence_max();
    outcome
}

fn far(loss: f64) -> Path {
    Path { one_way: ms(74), loss, ..Path::default() }
}

const BLOCKS_AND_VOTES: &[usize] = &[12_000, 550, 250];

#[test]
fn a_clean_path_adds_no_wait_and_few_bytes() {
    for (one_way, ratio_max) in [(TICK, 1.08), (ms(74), 1.35)] {
        let outcome = run(&Path { one_way, ..Path::default() }, 1, BLOCKS_AND_VOTES, ms(4), 10);
        assert_eq!((outcome.late_ms(1.0), outcome.stream_bytes), (0, 0));
        assert!(outcome.bytes_ratio() < ratio_max, "{}", outcome.bytes_ratio());
    }
}

#[test]
fn a_lone_message_on_a_clean_path_takes_one_packet_and_its_acknowledgement() {
    let outcome = run(&far(0.0), 1, &[250], ms(500), 50);
    assert!(outcome.packets < 220, "{}", outcome.packets);
}

#[test]
fn a_copy_that_finds_no_room_in_later_packets_does_not_wait_for_one() {
    let outcome = run(&far(0.001), 1, &[1_000], ms(2), 30);
    assert!(outcome.late_ms(0.999) <= 12, "{}", outcome.late_ms(0.999));
}

#[test]
fn random_loss_costs_no_round_trip() {
    for (loss, share) in [(0.001, 1.0), (0.01, 0.999), (0.05, 0.99)] {
        let outcome = run(&far(loss), 1, BLOCKS_AND_VOTES, ms(4), 60);
        assert!(outcome.late_ms(share) <= 20 && outcome.stream_bytes == 0, "{loss}: {}", outcome.late_ms(share));
        assert!(outcome.bytes_ratio() < 1.9, "{loss}: {}", outcome.bytes_ratio());
    }
}

#[test]
fn loss_in_bursts_seldom_costs_one() {
    let outcome = run(&Path { longer: 2.0, ..far(0.01) }, 1, BLOCKS_AND_VOTES, ms(4), 60);
    assert!(
        outcome.late_ms(0.95) <= 12 && outcome.late_ms(1.0) < 350,
        "{:?}",
        [0.95, 0.99, 1.0].map(|s| outcome.late_ms(s))
    );
}

#[test]
fn a_short_path_repairs_loss_within_milliseconds() {
    let outcome = run(&Path { one_way: ms(1), loss: 0.02, ..Path::default() }, 1, BLOCKS_AND_VOTES, ms(4), 20);
    assert!(outcome.late_ms(0.999) <= 12, "{}", outcome.late_ms(0.999));
}

#[test]
fn a_burst_after_an_idle_minute_waits_for_no_window() {
    let outcome = run(&far(0.0), 1, &[300_000], ms(60_000), 180);
    assert_eq!(outcome.late_ms(1.0), 0);
}

#[test]
fn reordering_and_duplicates_are_not_taken_for_congestion() {
    let outcome = run(&Path { late: 0.3, twice: 0.1, ..far(0.0) }, 1, BLOCKS_AND_VOTES, ms(4), 20);
    assert!(outcome.late_ms(1.0) <= 10, "{}", outcome.late_ms(1.0));
}

#[test]
fn nor_are_packets_that_many_others_have_overtaken() {
    for one_way in [ms(1), ms(74)] {
        for (jitter, detoured) in [(50, 0.0), (300, 0.0), (0, 0.25), (0, 0.75)] {
            let path = Path { one_way, jitter: ms(jitter), detour: (detoured, ms(300)), ..Path::default() };
            let late_ms = run(&path, 1, BLOCKS_AND_VOTES, ms(4), 20).late_ms(1.0);
            assert!(late_ms <= 300, "{one_way:?}, {jitter}, {detoured}: {late_ms}");
        }
    }
}

#[test]
fn a_cap_is_still_found_on_a_path_that_reorders() {
    let path = Path { cap: Some((5e6, ms(20))), detour: (0.02, ms(300)), ..far(0.0) };
    let outcome = run(&path, 4, &[50_000], ms(20), 20);
    let dropped = outcome.overflowed_bytes as f64 / outcome.datagram_bytes as f64;
    assert!(dropped < 0.33, "{dropped}");
}

#[test]
fn frames_of_every_size_survive_a_terrible_path() {
    let sizes = [0, 1, 1_324, 1_325, 2_649, 16_704, 16_705, 58_256, 58_257, 0, 200_000, 7];
    for jumbo in [false, true] {
        let outcome = run(&Path { late: 0.2, twice: 0.2, longer: 1.0, jumbo, ..far(0.25) }, 1, &sizes, ms(200), 20);
        assert!(outcome.on_datagrams);
    }
}

#[test]
fn jumbo_packets_are_used_only_while_the_path_carries_them() {
    let run =
        |blocked| run(&Path { jumbo: true, blocked: (blocked, PACKET_BYTES), ..far(0.0) }, 1, &[50_000], ms(20), 10);
    let [always, never, at_first] = [ms(0)..ms(0), ms(0)..ms(60_000), ms(5_000)..ms(60_000)].map(run);
    assert!(4 * always.packets < never.packets, "{} and {}", always.packets, never.packets);
    assert_eq!([&always, &never].map(|outcome| (outcome.late_ms(1.0), outcome.stream_bytes)), [(0, 0); 2]);
    assert!(at_first.on_datagrams && at_first.late_ms(1.0) < 2_000, "{}", at_first.late_ms(1.0));
}

#[test]
fn the_window_grows_to_carry_thirty_megabytes_a_second() {
    let outcome = run(&far(0.01), 1, &[600_000], ms(20), 6);
    let last = outcome.late[0].last().unwrap();
    assert!(*last < ms(20), "{last:?}");
}

#[test]
fn links_that_overload_a_cap_share_it_and_waste_little() {
    // Four links are offered 10 MB/s for 20 s, and 5 MB/s can pass.
    for queue in [ms(3), ms(20), ms(100), ms(1_000)] {
        let outcome = run(&Path { cap: Some((5e6, queue)), ..far(0.0) }, 4, &[50_000], ms(20), 20);
        let ends: Vec<_> = outcome.late.iter().map(|late| 20 + late.last().unwrap().as_secs()).collect();
        let figures = format!("{queue:?}: {ends:?} s, {:.2} times the bytes", outcome.bytes_ratio());
        println!("{figures}");
        assert!(ends.iter().all(|end| (30..60).contains(end)) && outcome.bytes_ratio() < 1.6, "{figures}");
    }
}

#[test]
fn forty_links_that_overload_one_uplink_send_little_more_than_it_carries() {
    // They are offered 10 MB/s for 16 s, and 5 MB/s can pass.
    for one_way in [ms(1), ms(34)] {
        let path = Path { one_way, cap: Some((5e6, ms(50))), ..Path::default() };
        let outcome = run(&path, 40, &[25_000], ms(100), 16);
        let dropped = outcome.overflowed_bytes as f64 / outcome.datagram_bytes as f64;
        assert!(dropped < 0.33 && outcome.stream_bytes < outcome.frame_bytes / 20, "{one_way:?}: {dropped}");
    }
}

#[test]
fn frames_take_the_stream_while_datagrams_are_blocked_or_too_large() {
    for (blocked, size) in [(ms(0)..ms(9_000), 0), (ms(5_000)..ms(9_000), 0), (ms(5_000)..ms(9_000), 1_000)] {
        let outcome = run(&Path { blocked: (blocked, size), ..far(0.0) }, 1, BLOCKS_AND_VOTES, ms(4), 15);
        assert!(outcome.stream_bytes > 1 << 20 && outcome.on_datagrams);
        assert!(outcome.late_ms(1.0) < 2_000, "{}", outcome.late_ms(1.0));
    }
}

#[test]
fn datagrams_resume_after_an_outage_without_waiting_for_the_stream() {
    let outcome = run(&Path { outage: ms(4_000)..ms(7_000), ..far(0.0) }, 1, BLOCKS_AND_VOTES, ms(4), 10);
    assert!(outcome.stream_bytes == 0 && outcome.late_ms(1.0) < 3_800, "{}", outcome.late_ms(1.0));
}

#[test]
fn the_stream_may_be_silent_for_longer_only_behind_a_long_queue() {
    let silence_max = |one_way| run(&Path { one_way, ..Path::default() }, 1, &[100], ms(100), 5).silence_max;
    assert_eq!([ms(1), ms(150), ms(800)].map(silence_max), [1, 1, 6].map(|times| times * chimera_net::SILENCE_MAX));
}
