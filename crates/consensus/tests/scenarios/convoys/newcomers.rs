//! A gateway's first visit to a partition whose ballot is lent.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use chimera_consensus::Message;
use chimera_consensus::convoy::Signal;
use chimera_types::{PartitionId, Transit};

use super::all;
use super::sea::*;
use crate::fakes::Command;

#[test]
fn a_first_bundle_waits_at_the_captain_and_follows_its_accounts_admission() {
    let (mut sea, id) = (Sea::launched(Some(BEAT), TWIN), partition(&[0, 5]));
    LEDGERS[0].iter().chain(LEDGERS[5]).for_each(|&index| sea.replica(index, id).app_mut().awaits_admission = true);
    sea.kill(GATEWAY);
    sea.run(5_000);
    sea.restart(GATEWAY);
    sea.replica(GATEWAY, id).app_mut().awaits_admission = true;
    sea.meddler = Some(Box::new(|from, _, packet| {
        use Message::{Complain, Submit, SubmitAfter};
        from != GATEWAY || !matches!(packet, Packet::Message(_, Submit(_) | SubmitAfter(..) | Complain(_)))
    }));
    let (awaited, since) = (Transit { ledger: 0, from: PartitionId::listed(0), to: id, count: 1 }, sea.now);
    let bundle = sea.replica(GATEWAY, id).submit_ahead(Command::Bundle(0).entry(), vec![awaited]).unwrap();
    sea.watch(id, bundle);
    sea.run(1_200);
    assert_eq!(sea.longest(since, all), u128::MAX);

    let captain = LEDGERS[0].iter().copied().find(|&index| sea.replica(index, id).is_captain()).unwrap();
    sea.replica(captain, id).submit(Command::Admission.entry()).unwrap();
    sea.run(3_000);
    // Five trips of 40 ms decide both blocks, one tells the gateway, and it fetches the settled blocks and then the rest.
    let wait_ms = sea.longest(since, all) - 1_200;
    assert!(wait_ms < 11 * 40, "{wait_ms}");
}

#[test]
fn one_leaf_has_the_openings_the_imports_and_the_first_bundle() {
    let (mut sea, id) = (Sea::launched(Some(BEAT), TWIN), partition(&[0, 5]));
    for &index in LEDGERS[0].iter().chain(LEDGERS[5]).chain(&[GATEWAY]) {
        let tape = sea.replica(index, id).app_mut();
        (tape.awaits_admission, tape.lacks_imports) = (true, 1 | 1 << 5);
    }
    let leaves = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = leaves.clone();
    sea.meddler = Some(Box::new(move |_, _, packet| {
        if let Packet::Signal(Signal::Slice(slice)) = packet {
            seen.borrow_mut().extend(slice.cargo.iter().filter(|it| it.partition == id).map(|it| it.height));
        }
        true
    }));
    let awaited = [0, 5].map(|ledger| Transit { ledger, from: PartitionId::listed(ledger.into()), to: id, count: 1 });
    for (ledger, index) in [(0, 3), (5, 21)] {
        sea.replica(index, id).carry_at_once(Command::Import(ledger).entry()).unwrap();
    }
    let (since, bundle) = (sea.now, Command::Bundle(0).entry());
    let bundle = sea.replica(GATEWAY, id).submit_ahead(bundle, awaited.into()).unwrap();
    sea.watch(id, bundle);
    sea.run(3_000);
    assert!(sea.longest(since, all) < 1_000 && sea.timed_out().is_empty(), "{:?}", sea.notes);
    assert_eq!(*leaves.borrow(), [3].into());
}
