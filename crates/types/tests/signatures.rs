use chimera_types::{Hash, Identity, MacKeys, Scheme, Secret};
use curve25519_dalek::constants::EIGHT_TORSION;

#[test]
fn signatures_checked_together_pass_only_if_each_would() {
    let secrets = [1, 1, 2, 1, 3].map(|seed| Secret::from_seed([seed; 32]));
    let claim =
        |(secret, number): (&Secret, u8)| (secret.identity(), Hash([number; 32]), secret.sign(&Hash([number; 32])));
    let good: Vec<_> = secrets.iter().zip(0..).map(claim).collect();
    for count in 0..=good.len() {
        assert!(Scheme::Bls.all_signed(&good[..count]));
        for (bad, part) in (0..count).flat_map(|bad| (0..4).map(move |part| (bad, part))) {
            let mut claims = good[..count].to_vec();
            let (signer, digest, signature) = &mut claims[bad];
            let (point, scalar) = signature.0.split_at_mut(32);
            [&mut signer.0[..], &mut digest.0, point, scalar][part][0] ^= 1;
            assert!(!Scheme::Bls.all_signed(&claims));
        }
    }
    // These errors cancel in a sum without weights.
    let mut swapped = good.clone();
    swapped[0].2.0[32..].copy_from_slice(&good[1].2.0[32..]);
    swapped[1].2.0[32..].copy_from_slice(&good[0].2.0[32..]);
    assert!(!Scheme::Bls.all_signed(&swapped));
}

#[test]
fn every_spelling_of_a_point_of_small_order_is_a_weak_key() {
    let secret = Secret::from_seed([1; 32]);
    // The last two are 0 and 1, plus the field's prime.
    let unreduced = [0xed, 0xee].map(|low| std::array::from_fn(|at| if at == 0 { low } else { 0xff }));
    for mut bytes in EIGHT_TORSION.map(|point| point.compress().0).into_iter().chain(unreduced) {
        for _sign in 0..2 {
            assert!(Identity(bytes).is_weak() && MacKeys::new(Scheme::Bls, &secret, &Identity(bytes)).is_none());
            bytes[31] ^= 0x80;
        }
    }
    assert!(!secret.identity().is_weak());
}
