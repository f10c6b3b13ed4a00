//! The simulator's MACs skip the key agreement, and a wrong MAC only costs a pairing, so nothing else would notice one.

use chimera_types::{Hash, Identity, MacKeys, Scheme, Secret};

fn keys(own: u8, peer: u8) -> MacKeys {
    MacKeys::new(Scheme::Bls, &Secret::from_seed([own; 32]), &Secret::from_seed([peer; 32]).identity()).unwrap()
}

const DIGEST: Hash = Hash([9; 32]);

#[test]
fn a_sum_of_macs_fits_only_its_senders_recipient_and_digest() {
    let made =
        |senders: &[u8], to, digest| senders.iter().map(|&from| keys(from, to).make(&digest)).reduce(|a, b| a ^ b);
    let expected = [1, 2, 3].into_iter().map(|from| keys(3, from).expect(&DIGEST)).reduce(|a, b| a ^ b);
    assert_eq!(made(&[1, 2, 3], 3, DIGEST), expected);
    assert_ne!(made(&[1, 3], 3, DIGEST), expected);
    assert_ne!(made(&[1, 4, 3], 3, DIGEST), expected);
    assert_ne!(made(&[1, 2, 3], 2, DIGEST), expected);
    assert_ne!(made(&[1, 2, 3], 3, Hash([8; 32])), expected);
}

#[test]
fn a_mac_cannot_be_reflected_or_made_from_public_keys() {
    assert_ne!(keys(1, 2).make(&DIGEST), keys(1, 2).expect(&DIGEST));
    let (sender, recipient) = (Secret::from_seed([1; 32]), Secret::from_seed([2; 32]).identity());
    let without_agreement = MacKeys::new(Scheme::Simulated, &sender, &recipient).unwrap();
    assert_ne!(without_agreement.make(&DIGEST), keys(2, 1).expect(&DIGEST));
}

#[test]
fn an_identity_off_the_curve_has_no_keys() {
    let mut bytes = [0; 32];
    bytes[0] = 2;
    assert!(MacKeys::new(Scheme::Bls, &Secret::from_seed([1; 32]), &Identity(bytes)).is_none());
}
