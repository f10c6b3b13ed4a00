//! A gateway follows blocks whose extracts fit in no frame and in no record of its log, without a snapshot.

use chimera_consensus::{Message, Record, Timing};
use chimera_types::{EXTRACT_BYTES_MAX, Height, LedgerId};

use crate::cluster::{A, B, Cluster, GATEWAY};
use crate::disjoint;
use crate::fakes::{self, Command, Records};

const FRAME_BYTES: usize = 8 << 20;

fn with_extracts(bytes: usize) -> Cluster {
    let mut cluster = disjoint();
    (cluster.tape.extract_bytes, cluster.tape.snapshot_every) = (Some(bytes), Height::MAX);
    cluster.disks[GATEWAY] = fakes::new_disk();
    cluster.losing = Some(|_, message| borsh::object_length(message).unwrap() > FRAME_BYTES);
    cluster.restart_with(Timing::default());
    cluster
}

fn validator_of(ledger: LedgerId) -> usize {
    4 * usize::from(ledger)
}

/// Has a ledger decide a block with a long extract.
fn order_long(cluster: &mut Cluster, ledger: LedgerId) {
    let (validator, command) = (validator_of(ledger), Command::Own(ledger, cluster.now.as_millis() as u64));
    let before = cluster.replica(validator).decided(ledger);
    cluster.replica(validator).submit(command.entry()).unwrap();
    cluster.run(4_000);
    assert!(cluster.replica(validator).decided(ledger) > before);
}

#[track_caller]
fn assert_follows(cluster: &mut Cluster, ledger: LedgerId) {
    assert_eq!(cluster.replica(GATEWAY).decided(ledger), cluster.replica(validator_of(ledger)).decided(ledger));
    assert!(!cluster.replica(GATEWAY).lags(ledger));
}

#[test]
fn a_gateway_follows_long_blocks_also_in_an_outage_and_after_a_restart() {
    for bytes in [FRAME_BYTES + 1_000, 4 * FRAME_BYTES] {
        let mut cluster = with_extracts(bytes);
        order_long(&mut cluster, A);
        assert_follows(&mut cluster, A);
        (4..8).for_each(|index| cluster.kill(index));
        order_long(&mut cluster, A);
        assert_follows(&mut cluster, A);

        let is_long = |record: &Record| matches!(record, Record::Block(block) if block.size() > EXTRACT_BYTES_MAX);
        assert_eq!(cluster.disks[GATEWAY].find(is_long), []);
        cluster.start(GATEWAY);
        cluster.run(6_000);
        assert_follows(&mut cluster, A);
    }
}

#[test]
fn a_gateway_catches_up_on_settled_solo_blocks_that_share_their_heights() {
    for bytes in [FRAME_BYTES / 3, FRAME_BYTES + 1_000] {
        let mut cluster = with_extracts(bytes);
        cluster.kill(GATEWAY);
        cluster.cut.extend(4..8);
        [A, B, A, B].into_iter().for_each(|ledger| order_long(&mut cluster, ledger));
        cluster.cut.clear();
        cluster.run(10_000);
        assert!(cluster.replica(0).is_joint());
        cluster.start(GATEWAY);
        cluster.run(6_000);
        [A, B].into_iter().for_each(|ledger| assert_follows(&mut cluster, ledger));
    }
}

#[test]
fn a_gateway_that_is_sent_no_slices_knows_that_it_lags_while_validators_answer() {
    let mut cluster = with_extracts(FRAME_BYTES);
    cluster.losing = Some(|_, message| matches!(message, Message::Slice { .. }));
    order_long(&mut cluster, A);
    assert_eq!([A, B].map(|ledger| cluster.replica(GATEWAY).lags(ledger)), [true; 2]);

    (4..8).for_each(|index| cluster.kill(index));
    cluster.run(6_000);
    assert_eq!([A, B].map(|ledger| cluster.replica(GATEWAY).lags(ledger)), [true, false]);

    cluster.losing = None;
    cluster.run(4_000);
    assert_follows(&mut cluster, A);
}

#[test]
fn a_gateway_gets_slices_that_take_its_link_longer_than_a_fetch_may() {
    let mut cluster = with_extracts(FRAME_BYTES + 1_000);
    cluster.narrow = Some((GATEWAY, 1_250, cluster.now));
    order_long(&mut cluster, A);
    cluster.run(16_000);
    assert_follows(&mut cluster, A);
}
