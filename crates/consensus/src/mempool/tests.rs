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
        step(mempool, &mut Surroundings { cx, outbox, app, tree: &forest.tree, routes, patience: TIMEOUT });
    }

    fn submit(&mut self, from: u8, entry: Entry) {
        let (from, submitter) = (secret(from).identity(), Submitter::Party(party(from)));
        self.with(|mempool, around| mempool.on_submit(around, from, submitter, entry));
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
            .pick(&bench.cx, &joint_ballot(0), false, Aim::new(usize::MAX, Duration::ZERO), [].into_iter())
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
            bench.mempool.on_block(&bench.cx, Hash::ZERO, &[], &[(party(served), BLOCK_WORK_AIM)]);
        }
        bench.waited().unwrap()
    };
    assert_eq!(waited(100_000, 1), Duration::ZERO);
    assert_eq!(waited(100_000, 2), 4 * TIMEOUT);
    // No backlog can keep a light entry waiting in a fair queue.
    assert_eq!(waited(200, 1), 4 * TIMEOUT);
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
