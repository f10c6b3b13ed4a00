//! Ed25519 keys name processes and accounts. BLS12-381 keys (signatures in G1) sign votes, which aggregate.

use std::sync::{Arc, LazyLock};

use blst::{BLST_ERROR::BLST_SUCCESS, MultiPoint, min_sig as bls};
use chacha20::ChaCha20Rng;
use chacha20::rand_core::SeedableRng;
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::memo::Memo;
#[cfg(feature = "testing")]
use crate::testing::signatures as simulated;
use crate::{Effort, Hash, byte_string};

const VOTE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

byte_string!(
    /// An Ed25519 public key: the identity of a validator, an operator or an account.
    Identity,
    32
);
byte_string!(
    /// An Ed25519 signature.
    Signature,
    64
);
byte_string!(
    /// A compressed BLS public key.
    VoteKey,
    96
);
byte_string!(
    /// One validator's BLS signature, uncompressed because that is much cheaper to add up.
    Share,
    96
);
byte_string!(
    /// A compressed BLS signature: a sum of shares, or a proof of possession.
    Aggregate,
    48
);

impl Identity {
    /// Whether it is a point of small order, such as 64 zeros. Anybody can sign for such a key, so none may be admitted.
    pub fn is_weak(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| point.is_small_order())
    }

    /// Checks a signature by the rules of ZIP 215.
    pub fn signed(&self, digest: &Hash, signature: &Signature) -> bool {
        Effort::Ed25519Checked.add(1);
        ed25519_zebra::VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&ed25519_zebra::Signature::from_bytes(&signature.0), &digest.0))
            .is_ok()
    }
}

/// How votes are signed. The program is built without the `testing` feature, and so has only `Bls`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Scheme {
    Bls,
    /// A forgeable checksum that adds up like BLS, so that simulations aren't spent on pairings.
    #[cfg(feature = "testing")]
    Simulated,
}

/// The private keys that one 32-byte seed gives.
#[derive(Clone)]
pub struct Secret {
    seed: [u8; 32],
    identity: Identity,
    signing: ed25519_zebra::SigningKey,
    voting: bls::SecretKey,
    vote_key: VoteKey,
}

impl Secret {
    pub fn from_seed(seed: [u8; 32]) -> Secret {
        let signing = ed25519_zebra::SigningKey::from(seed);
        let identity = Identity(ed25519_zebra::VerificationKey::from(&signing).into());
        let material = Hash::of("chimera/1/vote-key", &seed);
        let voting = bls::SecretKey::key_gen(&material.0, &[]).expect("32 bytes are enough key material");
        let vote_key = VoteKey(voting.sk_to_pk().compress());
        Secret { seed, identity, signing, voting, vote_key }
    }

    /// This identity with another's vote key, so that a model check can show it votes that it never cast.
    pub fn with_vote_key_of(&self, other: &Secret) -> Secret {
        Secret { voting: other.voting.clone(), vote_key: other.vote_key, ..self.clone() }
    }

    /// The seed, which is also the Ed25519 private key.
    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    pub fn identity(&self) -> Identity {
        self.identity
    }

    pub fn vote_key(&self) -> VoteKey {
        self.vote_key
    }

    pub fn sign(&self, digest: &Hash) -> Signature {
        Effort::Ed25519Signed.add(1);
        Signature(self.signing.sign(&digest.0).to_bytes())
    }

    pub fn prove_possession(&self) -> Aggregate {
        Aggregate(self.voting.sign(&self.vote_key.0, POSSESSION_TAG, &[]).compress())
    }

    pub fn share(&self, scheme: Scheme, digest: &Hash) -> Share {
        match scheme {
            Scheme::Bls => {
                Effort::BlsSigned.add(1);
                Share(self.voting.sign(&digest.0, VOTE_TAG, &[]).serialize())
            }
            #[cfg(feature = "testing")]
            Scheme::Simulated => simulated::share(&self.vote_key, digest),
        }
    }
}

/// A vote key ready for arithmetic.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum DecodedKey {
    Bls(Arc<bls::PublicKey>),
    #[cfg(feature = "testing")]
    Simulated(VoteKey),
}

/// That exactly these keys have signed the digest.
pub(crate) struct Claim<'a> {
    pub keys: Vec<&'a DecodedKey>,
    pub digest: Hash,
    pub signature: Aggregate,
}

impl Scheme {
    /// [`Secret::sign`], for what every replica checks of every block.
    pub fn sign(self, secret: &Secret, digest: &Hash) -> Signature {
        match self {
            Scheme::Bls => secret.sign(digest),
            #[cfg(feature = "testing")]
            Scheme::Simulated => simulated::signature(&secret.identity, digest),
        }
    }

    pub fn signed(self, signer: &Identity, digest: &Hash, signature: &Signature) -> bool {
        match self {
            Scheme::Bls => signer.signed(digest, signature),
            #[cfg(feature = "testing")]
            Scheme::Simulated => *signature == simulated::signature(signer, digest),
        }
    }

    /// Whether each of the signatures passes [`Scheme::signed`]. Several of one signer cost little more than one.
    pub fn all_signed(self, claims: &[(Identity, Hash, Signature)]) -> bool {
        if self != Scheme::Bls || claims.len() < 2 {
            return claims.iter().all(|(signer, digest, signature)| self.signed(signer, digest, signature));
        }
        Effort::Ed25519Checked.add(claims.len());
        let mut verifier = ed25519_zebra::batch::Verifier::new();
        for (signer, digest, signature) in claims {
            verifier.queue((signer.0.into(), ed25519_zebra::Signature::from_bytes(&signature.0), &digest.0));
        }
        // The weights of the sum follow from all the claims, so a forger can't choose claims to suit them.
        verifier.verify(ChaCha20Rng::from_seed(Hash::of("chimera/1/weights", claims).0)).is_ok()
    }

    /// Whether `key` is a valid point whose owner made `proof`. Sums of keys are sound only after this check.
    pub fn possessed(self, key: &VoteKey, proof: &Aggregate) -> bool {
        self != Scheme::Bls
            || bls::PublicKey::uncompress(&key.0).ok().zip(bls::Signature::uncompress(&proof.0).ok()).is_some_and(
                |(point, proof)| proof.verify(true, &key.0, POSSESSION_TAG, &[], &point, true) == BLST_SUCCESS,
            )
    }

    /// Adds shares without checking them. Fails if there are none, or one is no point of the curve.
    pub fn aggregate<'a>(self, shares: impl Iterator<Item = &'a Share>) -> Option<Aggregate> {
        #[cfg(feature = "testing")]
        if self == Scheme::Simulated {
            return Some(simulated::sum(shares));
        }
        let points: Vec<_> = shares.map(|share| bls::Signature::deserialize(&share.0).ok()).collect::<Option<_>>()?;
        let sum = bls::AggregateSignature::aggregate(&points.iter().collect::<Vec<_>>(), false).ok()?;
        Some(Aggregate(sum.to_signature().compress()))
    }

    pub(crate) fn decode(self, key: &VoteKey) -> Option<DecodedKey> {
        // The same keys vote in hundreds of partitions.
        static POINTS: Memo<VoteKey, Arc<bls::PublicKey>> = Memo::new();
        let uncompress = || bls::PublicKey::uncompress(&key.0).ok().map(Arc::new);
        match self {
            Scheme::Bls => POINTS.get_or(*key, uncompress).map(DecodedKey::Bls),
            #[cfg(feature = "testing")]
            Scheme::Simulated => Some(DecodedKey::Simulated(*key)),
        }
    }

    pub(crate) fn verify(self, keys: &[&DecodedKey], digest: &Hash, signature: &Aggregate) -> bool {
        self.verify_all(&[Claim { keys: keys.to_vec(), digest: *digest, signature: *signature }])
    }

    /// Whether each of the claims is true.
    pub(crate) fn verify_all(self, claims: &[Claim]) -> bool {
        match self {
            Scheme::Bls => are_true(claims).is_some(),
            #[cfg(feature = "testing")]
            Scheme::Simulated => claims.iter().all(|it| simulated::verify(&it.keys, &it.digest, &it.signature)),
        }
    }
}

/// A claim as points.
struct Equation {
    key: bls::PublicKey,
    digest: Hash,
    signature: bls::Signature,
}

fn are_true(claims: &[Claim]) -> Option<()> {
    // A signature that one partition has verified comes to another of the process again: on a list, or with an import.
    static GOOD: Memo<Hash, ()> = Memo::new();
    let (mut names, mut open) = (Vec::new(), Vec::new());
    for &Claim { ref keys, digest, signature } in claims {
        let points: Vec<_> = keys.iter().filter_map(|key| key.point()).collect();
        let key = bls::AggregatePublicKey::aggregate(&points, false).ok()?.to_public_key();
        let name = Hash::of("chimera/4/verified", &(key.compress(), digest, signature));
        if GOOD.get(&name).is_none() {
            names.push(name);
            open.push(Equation { key, digest, signature: bls::Signature::sig_validate(&signature.0, true).ok()? });
        }
    }
    let holds = open.is_empty() || pair_up(open, Hash::of("chimera/6/weights", &names));
    holds.then(|| names.into_iter().for_each(|name| GOOD.insert(name, ())))
}

/// Whether e(H(digest), key) · e(signature, -generator) is one for each equation.
///
/// It checks their weighted product, since in a plain one two false signatures can cancel. `seed` follows from all of them, so
/// a forger can't choose any to suit the weights. It can try seeds at leisure, so they have 128 bits. The first needs none.
///
/// All factors share one Miller loop's squarings, and equations with one digest share a factor.
fn pair_up(mut equations: Vec<Equation>, seed: Hash) -> bool {
    const WEIGHT_BYTES: usize = 16;
    static NEGATED_GENERATOR: LazyLock<bls::PublicKey> = LazyLock::new(|| {
        const SIGN_BIT: u8 = 0x20;
        let one: [u8; 32] = std::array::from_fn(|at| u8::from(at == 31));
        let mut bytes = bls::SecretKey::from_bytes(&one).expect("one is a scalar").sk_to_pk().compress();
        bytes[0] ^= SIGN_BIT;
        bls::PublicKey::uncompress(&bytes).expect("a point's negation is a point")
    });
    Effort::BlsChecked.add(equations.len());
    equations.sort_by_key(|equation| equation.digest);
    let (first, others) = equations.split_first().expect("there is something to check");
    let weight = |index: usize| Hash::of("chimera/6/weight", &(seed, index as u64)).0.into_iter().take(WEIGHT_BYTES);
    let (weights, bits) = (Vec::from_iter((0..others.len()).flat_map(weight)), 8 * WEIGHT_BYTES);
    let mut signature = bls::AggregateSignature::from_signature(&first.signature);
    if !others.is_empty() {
        signature.add_aggregate(&Vec::from_iter(others.iter().map(|it| it.signature)).mult(&weights, bits));
    }

    let mut product = blst::Pairing::new(true, VOTE_TAG);
    // This fails if the key is the point at infinity.
    let mut multiply = |key: &bls::PublicKey, digest: &Hash, weight: &[u8]| {
        let key = <&blst::blst_p2_affine>::from(key);
        let result = match weight {
            [] => product.aggregate(key, false, &(), false, &digest.0, &[]),
            _ => product.mul_n_aggregate(key, false, &(), false, weight, bits, &digest.0, &[]),
        };
        result == BLST_SUCCESS
    };
    let mut rest = &weights[..];
    for (index, alike) in equations.chunk_by(|one, other| one.digest == other.digest).enumerate() {
        let (plain, weighted) = alike.split_at(usize::from(index == 0));
        let own = rest.split_off(..WEIGHT_BYTES * weighted.len()).expect("each has a weight");
        let is_sound = match alike {
            [Equation { key, digest, .. }] => multiply(key, digest, own),
            _ => {
                let mut key = Vec::from_iter(weighted.iter().map(|it| it.key)).mult(own, bits);
                plain.iter().for_each(|it| key.add_aggregate(&bls::AggregatePublicKey::from_public_key(&it.key)));
                multiply(&key.to_public_key(), &alike[0].digest, &[])
            }
        };
        if !is_sound {
            return false;
        }
    }
    let signature = signature.to_signature();
    product.raw_aggregate((&*NEGATED_GENERATOR).into(), (&signature).into());
    product.commit();
    product.finalverify(None)
}

impl DecodedKey {
    fn point(&self) -> Option<&bls::PublicKey> {
        match self {
            DecodedKey::Bls(point) => Some(point),
            #[cfg(feature = "testing")]
            DecodedKey::Simulated(_) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_miller_loop_judges_every_sum_as_the_library_does() {
        let secrets = [1, 2, 3].map(|seed| Secret::from_seed([seed; 32]));
        let mut keys = secrets.each_ref().map(Secret::vote_key).to_vec();
        // With the first, this one adds up to the point at infinity.
        keys.push(VoteKey(std::array::from_fn(|at| keys[0].0[at] ^ if at == 0 { 0x20 } else { 0 })));
        let keys: Vec<_> = keys.iter().map(|key| Scheme::Bls.decode(key).unwrap()).collect();
        let digest = Hash([7; 32]);
        let sum = |signers: &[Secret], digest| {
            let shares: Vec<_> = signers.iter().map(|secret| secret.share(Scheme::Bls, digest)).collect();
            Scheme::Bls.aggregate(shares.iter()).unwrap()
        };
        let mut sums = vec![sum(&secrets[..1], &digest), sum(&secrets, &digest), sum(&secrets, &Hash::ZERO)];
        // The point at infinity, a point of order three, and others that are outside the group or the curve.
        let point = |flags: u8, x: u8| Aggregate([&[flags][..], &[0; 46], &[x]].concat().try_into().unwrap());
        sums.extend([point(0xc0, 0)].into_iter().chain((0..6).map(|x| point(0x80, x))));
        let mut passed = 0;
        for (signers, sum) in (0..16).flat_map(|signers| sums.iter().map(move |sum| (signers, sum))) {
            let keys: Vec<_> = (0..4).filter(|at| signers >> at & 1 == 1).map(|at| &keys[at]).collect();
            let points: Vec<_> = keys.iter().filter_map(|key| key.point()).collect();
            let expected = bls::Signature::uncompress(&sum.0)
                .is_ok_and(|sum| sum.fast_aggregate_verify(true, &digest.0, VOTE_TAG, &points) == BLST_SUCCESS);
            assert_eq!(Scheme::Bls.verify(&keys, &digest, sum), expected);
            passed += usize::from(expected);
        }
        assert_eq!(passed, 2);
    }

    #[test]
    fn a_product_holds_only_if_each_equation_does_whichever_have_one_digest() {
        let secrets = [1, 2, 3, 4].map(|seed| Secret::from_seed([seed; 32]));
        let point =
            |secret: &Secret, digest| bls::Signature::deserialize(&secret.share(Scheme::Bls, &digest).0).unwrap();
        let error = point(&secrets[0], Hash([9; 32]));
        let mut negated = error.compress();
        negated[0] ^= 0x20;
        let errors = [error, bls::Signature::uncompress(&negated).unwrap()];
        for digests in [[0, 0, 0, 0], [0, 0, 1, 1], [0, 1, 1, 2], [3, 2, 1, 0]] {
            let holds = |false_ones: &[usize]| {
                let equation = |at: usize| {
                    let (secret, digest) = (&secrets[at], Hash([digests[at]; 32]));
                    let mut signature = bls::AggregateSignature::from_signature(&point(secret, digest));
                    for (_, error) in false_ones.iter().zip(&errors).filter(|(place, _)| **place == at) {
                        signature.add_signature(error, true).unwrap();
                    }
                    Equation { key: secret.voting.sk_to_pk(), digest, signature: signature.to_signature() }
                };
                pair_up((0..4).map(equation).collect(), Hash::of("seed", &digests))
            };
            assert!(holds(&[]));
            for one in 0..4 {
                assert!(!holds(&[one]) && (0..one).all(|other| !holds(&[one, other])), "{digests:?}, {one}");
            }
        }
    }
}
