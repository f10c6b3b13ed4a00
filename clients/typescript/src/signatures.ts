// BLS signatures in G1 for votes, and Ed25519 for cards.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { type Card, cardDigest } from "./chain.js";
import { type Bytes, hash32, unhex } from "./encoding.js";
import { Memo } from "./memo.js";

const VOTE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

const bls = bls12_381.shortSignatures;
const Key = bls12_381.G2.Point;
const decodedKeys = new Memo<typeof Key.ZERO>(8192);

/** Decoding a key or a signature throws for anything outside the subgroup. */
function blsSigned(keys: string[], message: Bytes, signature: string, tag: string): boolean {
  const points = keys.map((key) => decodedKeys.get(key, () => Key.fromBytes(unhex(key, 96))));
  const sum = points.reduce((total, point) => total.add(point), Key.ZERO);
  return !sum.is0() && bls.verify(unhex(signature, 48), bls.hash(message, tag), sum);
}

export const voteSigned = (keys: string[], digest: string, signature: string): boolean =>
  blsSigned(keys, hash32(digest), signature, VOTE_TAG);

/** Whether the card is signed by its identity, by the rules of ZIP 215, and proves possession of its vote key. */
export const cardSigned = (card: Card): boolean =>
  ed25519.verify(unhex(card.signature, 64), hash32(cardDigest(card)), hash32(card.identity), { zip215: true }) &&
  blsSigned([card.vote_key], unhex(card.vote_key, 96), card.possession, POSSESSION_TAG);
