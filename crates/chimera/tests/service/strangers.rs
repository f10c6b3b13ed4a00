//! Whom the validators tell that an opened partition exists.

use std::time::Instant;

use chimera_consensus::Message;
use chimera_net::{Event, HANDSHAKE_TIME_MAX, Settings, Transport};
use chimera_node::roll::{Call, RollCall};
use chimera_types::{Handover, Secret, SetId, ValidatorSet, encode};

use crate::recovery::sides::open_site;

#[test]
fn an_outsider_hears_the_same_of_a_used_pair_a_half_opened_one_and_an_unused_one() {
    let site = open_site(&["a"]);
    site.book_in("used", "air+hotel");
    site.stock_suites("bus+hotel");
    let network = chimera_node::read_network(&site.path("genesis.json")).unwrap();
    let hotel = &network.ledger(network.ledger_named("hotel").unwrap()).set;
    let hear = |(name, partner): (&str, &str)| {
        let (partition, card) = (network.combination_named(name).unwrap(), &hotel.validators[0].card);
        let key = Secret::from_seed(chimera_node::random().unwrap());
        let transport = Transport::new(Settings::new(network.id(), key)).unwrap();
        let mut endpoint = transport.endpoint_for(&network, partition).unwrap();
        endpoint.know(card.identity, vec![card.address.clone()]);
        let id = SetId { ledger: network.ledger_named(partner).unwrap(), epoch: 7 };
        let claimed = Handover::opening(partition, ValidatorSet { id, ..ValidatorSet::clone(hotel) }.into());
        let questions = [
            Message::FetchOpening(hotel.id),
            Message::Follow { proposals: true, dormant: false },
            Message::RollCall(RollCall::Call(Call::default()).encode()),
            Message::Handovers(vec![claimed.into()]),
        ];
        questions.iter().for_each(|question| endpoint.send(card.identity, encode(question).into()));
        // Frames for a partition that isn't running are given up after a handshake's time.
        let (end, mut events) = (Instant::now() + 2 * HANDSHAKE_TIME_MAX, Vec::new());
        while let Some(left) = end.checked_duration_since(Instant::now()) {
            endpoint.poll(Some(left), &mut events).unwrap();
        }
        let read = |event| if let Event::Frame(_, frame) = event { borsh::from_slice(&frame).ok() } else { None };
        let heard: Vec<Option<Message>> = events.into_iter().map(read).collect();
        assert_eq!(heard, [Some(Message::FetchOpening(SetId { epoch: 0, ..id }))], "{name}");
    };
    let pairs = [("air+hotel", "air"), ("bus+hotel", "bus"), ("hotel+rail", "rail")];
    std::thread::scope(|scope| pairs.into_iter().for_each(|pair| _ = scope.spawn(move || hear(pair))));
}

/// Neither ledger knows a living validator of the other, so only the gateway can carry their openings over.
#[test]
fn a_pair_opens_although_each_ledger_has_replaced_its_validators_while_the_other_was_dark() {
    let mut site = open_site(&["a"]);
    site.kill("r");
    for (ledger, old, new) in [("hotel", "a", "b"), ("rail", "r", "s")] {
        site.add_validator(new, ledger, true);
        site.run(ledger, &format!("validators set --ledger {ledger} {old}=0 {new}=1 --card {new}.card.json")).ok();
        site.await_ready(new);
        site.kill(old);
        if ledger == "hotel" {
            site.kill(new);
            site.start("r");
        }
    }
    site.start("b");
    site.book_in("first", "hotel+rail");
}
