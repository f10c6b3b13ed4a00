//! A booking that has pulled from two ledgers, whose imports reach the captain at different times.

use chimera_types::{LedgerId, PartitionId, Transit};

use super::sea::*;
use crate::fakes::Command;

/// Returns the partition and its captain, once that has the booking.
fn send_booking(sea: &mut Sea) -> (PartitionId, usize) {
    let to = partition(&[0, 1]);
    sea.load(300, 2);
    sea.run(3_000);
    let (captain, now) = (sea.leader(to).0, sea.clock());
    sea.replica(captain, to).app_mut().lacks_imports = 0b11;
    let transit = |ledger: LedgerId| Transit { ledger, from: PartitionId::listed(ledger.into()), to, count: 1 };
    sea.replica(GATEWAY, to).tick(now);
    sea.replica(GATEWAY, to).submit_after(Command::Bundle(0).entry(), [0, 1].map(transit).into()).unwrap();
    sea.run(50);
    sea.counts.blocks = 0;
    (to, captain)
}

fn import(sea: &mut Sea, (to, captain): (PartitionId, usize), ledger: LedgerId) {
    let now = sea.clock();
    sea.replica(captain, to).tick(now);
    sea.replica(captain, to).carry(Command::Import(ledger).entry()).unwrap();
}

#[test]
fn the_first_import_waits_for_the_last_and_one_block_has_both_and_the_booking() {
    let mut sea = Sea::new(Some(BEAT));
    let (to, captain) = send_booking(&mut sea);
    import(&mut sea, (to, captain), 0);
    sea.run(150);
    import(&mut sea, (to, captain), 1);
    sea.run(200);
    let (_, last) = sea.replica(GATEWAY, to).decided(0);
    assert_eq!((sea.counts.blocks, sea.replica(GATEWAY, to).block(&last).unwrap().entries.len()), (1, 3));
}

#[test]
fn it_waits_only_briefly_for_one_that_never_comes_and_not_at_all_beside_other_work() {
    for (other, wait_ms) in [(None, 450), (Some(Command::Bundle(1)), 100)] {
        let mut sea = Sea::new(Some(BEAT));
        let (to, captain) = send_booking(&mut sea);
        import(&mut sea, (to, captain), 0);
        other.into_iter().for_each(|command| _ = sea.submit(to, command));
        sea.run(wait_ms);
        assert_eq!(sea.replica(captain, to).app().lacks_imports, 0b10);
    }
}
