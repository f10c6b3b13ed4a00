//! A gateway's first visit to a partition whose ballot is lent.

use chimera_consensus::Message;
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
