use chimera_types::{Hash, Scheme, Secret};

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
