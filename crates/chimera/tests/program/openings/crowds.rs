//! Shared pools with more holders than a request visits.

use rustix::process::Signal;

use super::outcomes::{said, share, stay};
use super::*;

/// With three regions the first marketplace has two gateways.
const FIVE: &str = "name,region,air,bus,car,hotel,rail
a,eu-west,1,1,1,1,1
b,eu-west,1,1,1,1,1
c,us-east,1,1,1,1,1
d,us-west,1,1,1,1,1";
const ROOMS: usize = 10;

/// Guests of the first marketplace have asked for ten rooms in 14 partitions. Returns the winners' partners.
fn sold_out() -> (Net, Vec<Vec<&'static str>>) {
    let net = up_with(FIVE, "2");
    share(&net, "room", &format!("0-{}", ROOMS - 1), "hotel");
    let some = |bits: u8| ["air", "bus", "car", "rail"].into_iter().zip(0..).filter(move |(_, at)| bits >> at & 1 == 1);
    let wins = |partners: &Vec<&str>| match said(&net, "marketplace", stay("guest", &["room"], partners)) {
        answer if answer == "committed" => true,
        answer => answer != "sold_out" && panic!("{answer}"),
    };
    let winners = std::thread::scope(|scope| {
        let guests = (1..15).map(|bits| Vec::from_iter(some(bits).map(|(partner, _)| partner)));
        let guests = Vec::from_iter(guests.map(|partners| scope.spawn(|| Some(partners).filter(wins))));
        Vec::from_iter(guests.into_iter().filter_map(|guest| guest.join().unwrap()))
    });
    assert_eq!(winners.len(), ROOMS);
    (net, winners)
}

fn partition(partners: &[&str]) -> String {
    let mut members = [partners, &["hotel"]].concat();
    members.sort_unstable();
    members.join("+")
}

fn cancel(net: &Net, gateway: usize, partners: &[&str]) {
    let cancel = json!({"op": "cancel", "key": "off", "partition": partition(partners), "booking": "guest"});
    assert_eq!(ask(net, gateway, cancel)["status"], "committed");
}

fn check() -> Value {
    json!({"op": "check", "options": [{"ledger": "hotel", "pools": ["room"], "count": 1}]})
}

#[test]
fn a_search_counts_only_the_holders_that_have_units_and_misses_none() {
    let (net, winners) = sold_out();
    let search =
        json!({"op": "search", "partition": "hotel", "ledger": "hotel", "pools": ["room"], "consistency": "local"});
    let elsewhere = || ask(&net, 0, search.clone())["pools"][0]["elsewhere"].take();
    eventually("a search with no visit", || elsewhere().is_null().then_some(()));
    for partners in &winners[..3] {
        cancel(&net, 0, partners);
        assert_eq!(elsewhere()[partition(partners)], 1);
    }
}

#[test]
fn a_room_that_was_given_back_while_the_gateway_was_paused_is_not_sold_out() {
    let (net, winners) = sold_out();
    let manifest = net.manifest();
    let (gateway, token) = (&manifest.gateways[0], &manifest.token);
    for (turn, partners) in winners.iter().enumerate() {
        assert_eq!(ask(&net, 0, check())["options"][0]["reason"], "sold_out");
        assert_eq!(said(&net, "marketplace", stay(&format!("early {turn}"), &["room"], &[])), "sold_out");
        signal(gateway.pid, Signal::STOP);
        cancel(&net, 1, partners);
        let booking = stay(&format!("late {turn}"), &["room"], &[]);
        let request = if turn % 2 == 0 { &booking } else { &check() };
        let answer = std::thread::scope(|scope| {
            let answer = scope.spawn(|| post_to(&gateway.url, token, request));
            signal(gateway.pid, Signal::CONT);
            answer.join().unwrap().unwrap()
        });
        assert!(answer["status"] != "refused" && answer["options"][0]["reason"] != "sold_out", "{answer}");
        assert_eq!(said(&net, "marketplace", booking), "committed");
    }
}

#[test]
fn a_marketplace_that_follows_no_holder_is_refused_only_while_no_room_is_free() {
    let (net, winners) = sold_out();
    let rival = &net.manifest().other_gateways[0];
    let checked = || send(&net, rival, rival.token.as_ref().unwrap(), check())["options"][0].take();
    for (turn, partners) in winners[..4].iter().enumerate() {
        eventually("a check's verdict", || (checked()["reason"] == "sold_out").then_some(()));
        assert_eq!(said(&net, "marketplace-2", stay(&format!("early {turn}"), &["room"], &[])), "sold_out");
        cancel(&net, 0, partners);
        assert!(turn % 2 == 0 || checked()["reason"] != "sold_out");
        assert_eq!(said(&net, "marketplace-2", stay(&format!("late {turn}"), &["room"], &[])), "committed");
    }
}
