//! A process that meets a release before 0.6.0 says so, whichever of them dials.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use chimera_types::Network;

use crate::common::eventually;
use crate::site::*;

#[test]
fn a_gateway_and_a_validator_each_name_an_older_release_in_their_logs() {
    let mut site = Site::generate(&["a"]);
    let network = Network::new(serde_json::from_str(&site.read("genesis.json")).unwrap()).unwrap();
    let address = &network.ledger(0).set.validators[0].card.address;

    // An old validator closes each connection without a word.
    let old = TcpListener::bind(address).unwrap();
    old.set_nonblocking(true).unwrap();
    site.start(GATEWAY);
    eventually("the gateway's warning", || {
        old.incoming().map_while(Result::ok).for_each(drop);
        site.read(&format!("{GATEWAY}.log")).contains("it may run a release before 0.6.0").then_some(())
    });
    drop(old);

    site.local("validator init --config a.validator.toml").ok();
    site.start("a");
    let mut old = eventually("the validator's port", || TcpStream::connect(address).ok());
    old.write_all(&[&b"CHIMERA\x02"[..], &network.id().0, &[0, 0]].concat()).unwrap();
    assert_eq!(old.read(&mut [0]).unwrap(), 0);
    site.await_log("a", "refused a peer that runs an older release");
}
