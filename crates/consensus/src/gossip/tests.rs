use super::*;
use crate::extracts::Extracts;
use crate::facts::facts;
use crate::testing::{A, Modules, one_b, peer, verified};

#[test]
fn statuses_that_nobody_asked_for_are_limited_and_an_unknown_peers_has_no_quorums() {
    let ((mut modules, [block]), mut gossip) = (Modules::with_blocks(0), Gossip::default());
    modules.chain.raise(&verified(one_b(1, block), 0..8));
    let around = &mut Surroundings { facts: facts!(modules), app: &*modules.app, outbox: &mut modules.outbox };
    [1, 1, 9].into_iter().for_each(|index| gossip.send_unasked(around, peer(index), true));
    let quorums =
        |(to, message)| if let Message::Status(status) = message { (to, status.quorums.len()) } else { panic!() };
    assert_eq!(
        modules.outbox.take_messages().into_iter().map(quorums).collect::<Vec<_>>(),
        [(peer(1), 1), (peer(9), 0)]
    );
}

#[test]
fn a_follower_subscribes_once_and_leaves_a_source_that_it_distrusts() {
    let ((mut modules, []), mut subscriptions) = (Modules::with_blocks(9), Subscriptions::default());
    let (leader, now) = (modules.pacemaker.leader(&modules.cx, A), modules.cx.now.monotonic);
    let mut feeders = |extracts: &Extracts| {
        subscriptions.update(facts!(modules), &mut modules.outbox, extracts, false);
        let feeds = |(to, message)| (message == Message::Follow { proposals: true, dormant: false }).then_some(to);
        modules.outbox.take_messages().into_iter().filter_map(feeds).collect::<Vec<_>>()
    };
    let mut extracts = Extracts::default();
    assert_eq!([feeders(&extracts), feeders(&extracts)], [vec![leader], vec![]]);
    extracts.distrust(leader, now);
    assert!(matches!(feeders(&extracts)[..], [other] if other != leader));
}
