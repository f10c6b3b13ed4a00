// Proof that ledgers decided a block, and the way from a leaf to that block's root.

import { bytesToHex } from "@noble/hashes/utils.js";
import { ballotBytes, type Header, headerHash, linkOf, type Proof, sameSet, type ValidatorSet } from "./chain.js";
import { type Bytes, hash32, sha256, u8, u32 } from "./encoding.js";
import { ensure, present } from "./errors.js";
import type { Sets } from "./sets.js";
import { connected } from "./trust.js";

const HEADERS_MAX = 1_024;
const QUORUMS_MAX = 9;

export interface Proven {
  block: string;
  decidedBy: Set<number>;
  full: boolean;
  overlap: boolean;
}

export function verifyProof({ header, descendants, quorums }: Proof, sets: Sets): Proven {
  ensure(descendants.length <= HEADERS_MAX && quorums.length >= 1 && quorums.length <= QUORUMS_MAX, "bad proof size");
  ensure(header.draft.partition === sets.partition, "the proof is of another partition");
  const target = headerHash(header);
  const headers = new Map([...descendants, header].map((known) => [headerHash(known), known]));

  const [decidedBy, polkas, anchored] = [new Set<number>(), new Set<string>(), new Set<string>()];
  for (const quorum of quorums) {
    const { kind, ballot, height } = quorum.statement;
    const block = quorum.statement.block.toLowerCase();
    const linked = ballot.sets.every((id) => sameSet(linkOf(headers.get(block), id.ledger)?.set, id));
    ensure(linked && headers.get(block)?.draft.height === height, "a quorum is on another header");
    const quorate = sets.verify(quorum);
    const reaching = quorate.filter((ledger) => descends(headers, ledger, block, target));
    const place = bytesToHex(ballotBytes(ballot)) + block;
    if (kind === "one_b") {
      ensure(reaching.length === sets.ledgers.length, "a polka is not joint");
      polkas.add(place);
    } else {
      for (const ledger of reaching) decidedBy.add(ledger);
      const partial = quorate.length < sets.ledgers.length && !quorum.enclosed?.length;
      if (partial && hasAnchor(sets.voters(ballot), quorate)) anchored.add(place);
    }
  }
  const overlap = [...anchored].some((place) => polkas.has(place));
  return { block: target, decidedBy, full: decidedBy.size === sets.ledgers.length, overlap };
}

function descends(headers: Map<string, Header>, ledger: number, block: string, target: string): boolean {
  const link = linkOf(headers.get(block), ledger);
  return link !== undefined && (block === target || descends(headers, ledger, link.parent.toLowerCase(), target));
}

/** Whether one of the quorate ledgers is connected to all the others. */
function hasAnchor(voters: ValidatorSet[], quorate: number[]): boolean {
  const candidates = voters.filter((set) => quorate.includes(set.id.ledger));
  return candidates.some((set) => voters.every((other) => other === set || connected(set, other)));
}

/** The tree has the shape of RFC 6962: the last node of an odd level moves up unchanged. */
export function merkleRoot(leaf: Bytes, position: number, leaves: number, path: string[]): string {
  ensure(u32(position) && position < leaves, "the block has no such leaf");
  const siblings = path.map(hash32);
  const sibling = () => present(siblings.shift(), "the path is too short");
  let node = sha256(u8(0), leaf);
  for (
    let [index, count] = [position, leaves];
    count > 1;
    index = Math.floor(index / 2), count = Math.ceil(count / 2)
  ) {
    if (index % 2 === 1) node = sha256(u8(1), sibling(), node);
    else if (index + 1 < count) node = sha256(u8(1), node, sibling());
  }
  ensure(siblings.length === 0, "the path is too long");
  return bytesToHex(node);
}
