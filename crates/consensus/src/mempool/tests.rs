use super::*;
use crate::testing::{A, B, Forest, Stub, context, joint_ballot, party, secret};

const TIMEOUT: Duration = Duration::from_millis(500);
const GATEWAY: u8 = 8;

/// One replica's mempool in term 0, which has had no block yet.
struct Bench {
    mempool: Mempool,
    cx: Context,
    outbox: Outbox,
    app: Stub,
    forest: Forest,
}

impl Bench {
    fn new(leads: bool) -> Bench {
        let is_leader = |cx: &Context| cx.members.leader(&joint_ballot(0)) == cx.me;
        let cx = (0..8).map(context).find(|cx| is_leader(cx) == leads).unwrap();
        Bench {
            mempool: Mempool::default(),
            cx,
            outbox: Outbox::default(),
            app: Stub::default(),
            forest: Forest::new(),
        }
    }

    fn with(&mut self, step: impl FnOnce(&mut Mempool, &mut Surroundings)) {
        let route = || Route {
            ballot: joint_ballot(0),
            is_current: true,
            leader_is_down: false,
            heir: None,
            timeout: TIMEOUT,
            lag: Duration::ZERO,
            lacks: None,
            is_restricted: false,
            proposed: None,
            decided: self.forest.root(),
        };
        let routes = [(A, route()), (B, route())].into();
        let Bench { mempool, cx, outbox, app, forest } = self;
        let quota = &Quota::new(chimera_types::QUOTA_BYTES, 2);
        step(mempool, &mut Surroundings { cx, outbox, app, tree: &forest.tree, quota, routes, patience: TIMEOUT });
    }

    fn submit(&mut self, from: u8, entry: Entry) {
        let (from, submitter) = (secret(from).identity(), Submitter::Party(party(from)));
        self.with(|mempool, around| mempool.on_submit(around, from, submitter, entry, Vec::new()));
    }

    fn relay(&mut self, from: u8, entry: Entry) {
        let from = secret(from).identity();
        self.with(|mempool, around| mempool.on_submit(around, from, Submitter::Validator(from), entry, Vec::new()));
    }

    /// The validators but this one.
    fn peers(&self) -> Vec<u8> {
        (0..8).filter(|&index| secret(index).identity() != self.cx.me).collect()
    }

    /// All that is queued, in the order of the blocks.
    fn drain(&mut self) -> Vec<Entry> {
        let aim = Aim::new(usize::MAX, Duration::ZERO);
        let block = || {
            self.cx.now.monotonic += TIMEOUT;
            self.mempool.pick((&self.cx, &self.app), &joint_ballot(0), false, aim, [].into_iter()).entries
        };
        std::iter::repeat_with(block).take_while(|entries| !entries.is_empty()).flatten().collect()
    }

    fn complain(&mut self, from: u8, account: u8, entry: Entry) {
        let (from, submitter, hash) = (secret(from).identity(), Submitter::Party(party(account)), entry.hash());
        self.with(|mempool, around| mempool.on_complaint(around, from, submitter, entry, hash));
    }

    fn wait(&mut self, time: Duration) {
        self.cx.now.monotonic += time;
        self.with(Mempool::on_timer);
    }

    fn waited(&self) -> Option<Duration> {
        self.mempool.watched_since(A, true).map(|since| self.cx.now.monotonic - since)
    }
}

#[test]
fn a_peers_early_entry_is_screened_once_and_a_full_queue_screens_nothing() {
    let mut bench = Bench::new(true);
    bench.submit(GATEWAY, Stub::batch(1, 1, 100, 0));
    bench.wait(TIMEOUT);
    assert!(bench.mempool.is_empty());
    assert_eq!((bench.app.screenings, bench.mempool.rejections()), (1, 1));

    (0..1_000).for_each(|number| bench.submit(GATEWAY, Stub::batch(1, 0, 100_000, number)));
    assert_eq!(bench.app.screenings, 1 + 100);
    bench.submit(GATEWAY + 1, Stub::batch(2, 0, 100, 0));
    assert_eq!(
        bench
            .mempool
            .pick(
                (&bench.cx, &bench.app),
                &joint_ballot(0),
                false,
                Aim::new(usize::MAX, Duration::ZERO),
                [].into_iter()
            )
            .entries[0],
        Stub::batch(2, 0, 100, 0)
    );
}

#[test]
fn only_a_ledgers_validator_can_ask_it_to_pad_its_chain() {
    let mut bench = Bench::new(true);
    for (from, is_queued) in [(GATEWAY, false), (4, false), (3, true)] {
        bench.submit(from, Entry::Marker { ledger: A, nonce: Hash::ZERO, rejoin: true });
        assert_eq!(bench.mempool.has_work_for(&bench.cx, &joint_ballot(0), false), is_queued);
    }
}

#[test]
fn an_accounts_followers_share_its_complaints() {
    let mut bench = Bench::new(false);
    (0..64).for_each(|number| bench.complain(GATEWAY + number % 4, 1, Stub::batch(1, 0, 100, number.into())));
    bench.complain(GATEWAY, 2, Stub::batch(2, 0, 100, 0));
    assert_eq!(bench.outbox.take_messages().len(), WATCHED_MAX.count + 1);
}

#[test]
fn a_leader_is_excused_only_while_it_works_off_the_same_authors_backlog() {
    let waited = |work, served: u8| {
        let mut bench = Bench::new(false);
        bench.complain(GATEWAY, 1, Stub::batch(1, 0, work, 0));
        for _ in 0..20 {
            bench.wait(TIMEOUT / 5);
            let served = Served { author: party(served), work: BLOCK_WORK_AIM, may_be_replay: false };
            bench.mempool.on_block(&bench.cx, Hash::ZERO, &[], &[served]);
        }
        bench.waited().unwrap()
    };
    assert_eq!(waited(100_000, 1), Duration::ZERO);
    assert_eq!(waited(100_000, 2), 4 * TIMEOUT);
    // No backlog can keep a light entry waiting in a fair queue.
    assert_eq!(waited(200, 1), 4 * TIMEOUT);
}

#[test]
fn replays_excuse_a_leader_only_for_what_may_be_one_too() {
    let waited = |number| {
        let mut bench = Bench::new(false);
        bench.complain(GATEWAY, 1, Stub::batch(1, 0, 100_000, number));
        for _ in 0..20 {
            bench.wait(TIMEOUT / 5);
            let served = Served { author: party(1), work: BLOCK_WORK_AIM, may_be_replay: true };
            bench.mempool.on_block(&bench.cx, Hash::ZERO, &[], &[served]);
        }
        bench.waited().unwrap()
    };
    assert_eq!([0, Stub::REPLAYS].map(waited), [4 * TIMEOUT, Duration::ZERO]);
}

#[test]
fn so_a_correct_leader_lets_a_new_entry_pass_them() {
    let mut bench = Bench::new(true);
    for number in (Stub::REPLAYS..).take(100).chain([0]) {
        bench.relay(bench.peers()[0], Stub::batch(1, 0, 30_000, number));
    }
    assert_eq!(bench.drain()[0], Stub::batch(1, 0, 30_000, 0));
}

#[test]
fn a_complaints_clock_runs_on_in_a_new_era() {
    let mut bench = Bench::new(false);
    bench.complain(GATEWAY, 1, Stub::batch(1, 0, 100, 0));
    bench.app.era = 1;
    bench.wait(TIMEOUT * 4 / 5);
    assert_eq!(bench.waited(), None);
    bench.complain(GATEWAY, 1, Stub::batch(1, 1, 100, 0));
    assert_eq!(bench.waited(), Some(TIMEOUT / 2));
}

/// A batch of 1 MiB.
fn large(account: u8, number: u64) -> Entry {
    let Entry::Application(batch) = Stub::batch(account, 0, 1, number) else { unreachable!() };
    let mut bytes = vec![0; 1 << 20];
    bytes[..batch.len()].copy_from_slice(&batch);
    Entry::Application(bytes.into())
}

#[test]
fn validators_share_one_room_and_whoever_fills_it_loses_only_its_own_flood() {
    let mut bench = Bench::new(true);
    let [modest, ref flooders @ ..] = bench.peers()[..] else { unreachable!() };
    for (number, &flooder) in (0..300).zip(flooders.iter().cycle()) {
        bench.relay(flooder, large(1, number));
    }
    // A correct validator may have passed that flood on, and then passes on another account's complaint.
    let kept = [(modest, large(1, 1_000)), (flooders[0], Stub::batch(2, 0, 1, 0))];
    kept.iter().for_each(|(from, entry)| bench.relay(*from, entry.clone()));
    (300..350).for_each(|number| bench.relay(flooders[0], large(1, number)));
    let queued = bench.drain();
    assert!((120..=128).contains(&queued.len()), "{} MiB", queued.len());
    assert!(kept.iter().all(|(_, entry)| queued.contains(entry)));
}

#[test]
fn whoever_sends_an_entry_first_cannot_keep_it_behind_its_own_backlog() {
    let victim = Stub::batch(1, 0, 100, 0);
    for is_validator in [true, false] {
        let mut bench = Bench::new(true);
        let peers = bench.peers();
        for entry in (1..100).map(|number| Stub::batch(1, 0, 30_000, number)).chain([victim.clone()]) {
            if is_validator { bench.relay(peers[0], entry) } else { bench.submit(GATEWAY + 1, entry) }
        }
        if is_validator {
            bench.relay(peers[1], victim.clone())
        } else {
            bench.submit(GATEWAY, victim.clone())
        }
        let places = Vec::from_iter(bench.drain().iter().enumerate().filter(|(_, e)| **e == victim).map(|(at, _)| at));
        assert_eq!(places, [0]);
    }
}

#[test]
fn an_entry_that_several_have_sent_is_screened_and_ordered_once() {
    let (mut bench, entries) = (Bench::new(true), [0, 1].map(|number| Stub::batch(1, 0, 100, number)));
    bench.submit(GATEWAY, entries[0].clone());
    entries.iter().for_each(|entry| bench.relay(bench.peers()[0], entry.clone()));
    assert_eq!((bench.drain(), bench.app.screenings), (entries.into(), 2));
}

#[test]
fn a_ledgers_validators_share_their_turns_however_many_they_are() {
    let mut bench = Bench::new(true);
    let marker = |ledger, from: u8, n: u8| Entry::Marker { ledger, nonce: Hash::of("", &[from, n]), rejoin: false };
    let peers = bench.peers();
    for number in 0..100 {
        peers.iter().filter(|&&from| from >= 4).for_each(|&from| bench.relay(from, marker(B, from, number)));
        bench.relay(peers[0], marker(A, peers[0], number));
    }
    let own = bench.drain()[..100].iter().filter(|entry| matches!(entry, Entry::Marker { ledger: A, .. })).count();
    assert_eq!(own, 50);
}

#[test]
fn a_complaint_outlives_the_copy_that_its_gateway_sent_long_before() {
    let (mut bench, entry) = (Bench::new(true), Stub::batch(1, 0, 100, 0));
    bench.submit(GATEWAY, entry.clone());
    bench.wait(crate::durations::QUEUED_ENTRY_LIFETIME - TIMEOUT / 5);
    bench.relay(bench.peers()[0], entry.clone());
    bench.wait(TIMEOUT / 5);
    assert_eq!(bench.drain(), [entry]);
}

#[test]
fn the_throttle_holds_no_complaint_back_for_a_timeout() {
    let mut bench = Bench::new(true);
    bench.submit(GATEWAY, Stub::batch(2, 0, 100, 0));
    (0..3).for_each(|number| bench.relay(bench.peers()[0], Stub::batch(1, 0, BLOCK_WORK_MAX, number)));
    assert_eq!(bench.drain().len(), 4);
}

/// One account sends two million units a second, and another a trickle from one of those batches on.
fn nothing_waits(mut bench: Bench, company_from: u64) {
    for number in 0..300 {
        if number >= company_from && number % 50 == 0 {
            bench.submit(GATEWAY + 1, Stub::batch(2, 0, 100, number));
        }
        bench.submit(GATEWAY, Stub::batch(1, 0, 20_000, number));
        bench.wait(TIMEOUT / 50);
        bench.mempool.pick(
            (&bench.cx, &bench.app),
            &joint_ballot(0),
            false,
            Aim::new(usize::MAX, Duration::ZERO),
            [].into_iter(),
        );
        assert!(bench.mempool.is_empty(), "batch {number} waits");
    }
}

#[test]
fn a_second_account_does_not_hold_the_first_back_while_validators_keep_up() {
    nothing_waits(Bench::new(true), 100);
}

#[test]
fn nor_does_it_at_a_new_leader() {
    let mut bench = Bench::new(true);
    bench.mempool.inherit_account_rate(&bench.cx, Some(2_000_000));
    nothing_waits(bench, 0);
}

#[test]
fn a_leader_says_what_it_drops_and_that_is_offered_again_as_soon_as_there_is_room() {
    let (mut leader, mut sender) = (Bench::new(true), Bench::new(false));
    let entries = Vec::from_iter((0..102).map(|number| Stub::batch(1, 0, 100_000, number)));
    for entry in &entries {
        sender.with(|mempool, around| assert!(mempool.submit(around, entry.clone(), Vec::new()).is_ok()));
        leader.submit(GATEWAY, entry.clone());
    }
    let sent = |bench: &mut Bench| Vec::from_iter(bench.outbox.take_messages().into_iter().map(|(_, message)| message));
    let dropped = [100, 101].map(|index| entries[index].hash());
    assert_eq!(sent(&mut leader), dropped.map(Message::NoRoom));
    sent(&mut sender);
    dropped.iter().for_each(|hash| sender.with(|mempool, around| mempool.on_no_room(around, leader.cx.me, hash)));
    sender.mempool.on_block(&sender.cx, Hash::ZERO, &[entries[0].hash()], &[]);
    sender.wait(TIMEOUT / 50);
    assert_eq!(sent(&mut sender), [Message::Submit(entries[100].clone())]);
}

fn after(count: u64) -> Vec<Transit> {
    let (from, to) = (chimera_types::PartitionId::listed(0), crate::testing::JOINT);
    vec![Transit { ledger: A, from, to, count }]
}

#[test]
fn an_entry_follows_the_import_that_it_awaits_in_one_block_and_holds_up_no_other() {
    let mut bench = Bench::new(true);
    let [first, second, plain] = [0, 1, 2].map(|number| Stub::batch(1, 0, 100, number));
    let (from, submitter, import) =
        (secret(GATEWAY).identity(), Submitter::Party(party(GATEWAY)), Stub::batch(0, 0, 900, 0));
    for (entry, count) in [(&first, 1), (&second, 2)] {
        bench.with(|mempool, around| mempool.on_submit(around, from, submitter, entry.clone(), after(count)));
    }
    assert!(!bench.mempool.has_work_for(&bench.cx, &joint_ballot(0), false));
    bench.submit(GATEWAY, plain.clone());
    bench.relay(bench.peers()[0], import.clone());
    let block = |bench: &mut Bench| {
        let aim = Aim::new(usize::MAX, Duration::ZERO);
        bench.mempool.pick((&bench.cx, &bench.app), &joint_ballot(0), false, aim, [].into_iter()).entries
    };
    assert_eq!(block(&mut bench), [plain, import, first]);
    assert_eq!(block(&mut bench), []);
    bench.wait(crate::durations::IMPORT_AWAITED_FOR);
    assert!(bench.mempool.has_work_for(&bench.cx, &joint_ballot(0), false));
    assert_eq!(block(&mut bench), [second]);
}

#[test]
fn a_complaint_ends_the_wait_for_an_import_and_none_is_made_while_that_may_last() {
    let (mut leader, mut sender, entry) = (Bench::new(true), Bench::new(false), Stub::batch(1, 0, 100, 0));
    sender.with(|mempool, around| assert!(mempool.submit(around, entry.clone(), after(1)).is_ok()));
    sender.wait(crate::durations::IMPORT_AWAITED_FOR - TIMEOUT / 10);
    let sent = sender.outbox.take_messages();
    assert!(!sent.is_empty() && sent.iter().all(|(_, sent)| *sent == Message::SubmitAfter(entry.clone(), after(1))));
    sender.wait(2 * TIMEOUT);
    assert!(sender.outbox.take_messages().iter().any(|(_, sent)| *sent == Message::Complain(entry.clone())));

    let (from, submitter) = (secret(GATEWAY).identity(), Submitter::Party(party(GATEWAY)));
    leader.with(|mempool, around| mempool.on_submit(around, from, submitter, entry.clone(), after(1)));
    leader.relay(leader.peers()[0], entry.clone());
    assert_eq!(leader.drain(), [entry]);
}
