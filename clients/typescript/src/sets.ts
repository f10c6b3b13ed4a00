// The validator sets that one partition is known to have had, and the quorums that they form.

import { bytesToHex } from "@noble/hashes/utils.js";
import type { Ballot, Card, Handover, Network, Quorum, SetId, Validator, ValidatorSet } from "./chain.js";
import { ballotBytes, cardBytes, headerHash, linkOf, sameSet, setHash, voteDigest } from "./chain.js";
import { unhex } from "./encoding.js";
import { ensure, present, UnknownSetError } from "./errors.js";
import { cardSigned, voteSigned } from "./signatures.js";
import { quorumOf, WHOLE, weightOf } from "./trust.js";

const VALIDATORS_MAX = 1_000;
const IDENTITY_DIGITS = 64;

/** A set, and the height after which it serves. */
interface Epoch {
  set: ValidatorSet;
  after: number;
}

export class Sets {
  readonly ledgers: number[];
  readonly #epochs: Map<number, Epoch[]>;

  constructor(
    readonly network: Network,
    readonly partition: number,
  ) {
    this.ledgers = present(network.genesis.partitions[partition], "there is no such partition");
    const first = (ledger: number) => present(network.genesis.ledgers[ledger], "there is no such ledger").set;
    this.#epochs = new Map(this.ledgers.map((ledger) => [ledger, [{ set: first(ledger), after: -1 }]]));
  }

  /** Verifies a handover and adds it, unless its set is known. */
  adopt({ set, header, decision }: Handover): void {
    const { ledger, epoch } = set.id;
    const [epochs, hash, { statement }] = [this.#epochsOf(ledger), setHash(set), decision];
    if (epoch < epochs.length) return;
    const old = present(epochs[epoch - 1], "the handover before this one is missing").set;
    ensure(
      statement.ballot.sets.some((id) => sameSet(id, old.id)) &&
        sameSet(linkOf(header, ledger)?.set, old.id) &&
        header.draft.partition === this.partition &&
        header.results.handovers.some((handover) => handover.toLowerCase() === hash) &&
        statement.kind === "two_a" &&
        statement.block.toLowerCase() === headerHash(header) &&
        this.verify(decision).includes(ledger),
      "the handover is not decided by the set before it",
    );
    checkSet(set, old);
    epochs.push({ set, after: header.draft.height });
  }

  voters(ballot: Ballot, enclosed: ValidatorSet[] = []): ValidatorSet[] {
    ballotBytes(ballot);
    const joint = String(ballot.sets.map((id) => id.ledger)) === String(this.ledgers);
    const solo = ballot.sets.length === 1 && this.ledgers.length > 1;
    ensure(ballot.round === 0 ? joint : solo, "the ballot does not fit the partition");
    return ballot.sets.map((id) => {
      const set = enclosed.find((own) => sameSet(own.id, id)) ?? this.#epochsOf(id.ledger)[id.epoch]?.set;
      if (!set) throw new UnknownSetError("a validator set is unknown: newer handovers are needed");
      return set;
    });
  }

  /** The ledgers whose enclosed set isn't the adopted one. It says whose keys signed, and weighs nothing. */
  #disputed(ballot: Ballot, enclosed: ValidatorSet[]): number[] {
    const fits = (own: ValidatorSet) => ballot.sets.some((id) => sameSet(id, own.id));
    ensure(enclosed.length <= ballot.sets.length && enclosed.every(fits), "an enclosed set is not of the ballot");
    return enclosed.flatMap((own) => {
      const [hash, epochs] = [setHash(own), this.#epochsOf(own.id.ledger)];
      const known = epochs[own.id.epoch];
      if (known && setHash(known.set) === hash) return [];
      checkSet(own, present(epochs.at(-1), "the ledger has no set").set);
      return [own.id.ledger];
    });
  }

  /** Checks the signature, and returns the ledgers whose quorum the signers are. */
  verify({ statement, signers, signature, enclosed = [] }: Quorum): number[] {
    const digest = voteDigest(this.network, this.partition, statement);
    const [disputed, voters] = [this.#disputed(statement.ballot, enclosed), this.voters(statement.ballot, enclosed)];
    const members = [...new Set(voters.flatMap((set) => set.validators.map(member)))].sort();
    const bits = BigInt(`0x${bytesToHex(unhex(signers, Math.ceil(members.length / 8)).reverse())}`);
    ensure(bits >> BigInt(members.length) === 0n, "a signer is no member");
    const signed = new Set(members.filter((_, index) => (bits >> BigInt(index)) & 1n));

    const quorate = (set: ValidatorSet) =>
      !disputed.includes(set.id.ledger) &&
      weightOf(set.validators.filter((validator) => signed.has(member(validator)))) >= quorumOf(set) &&
      this.#servedAt(set.id, statement.height);
    const ledgers = voters.filter(quorate).map((set) => set.id.ledger);
    ensure(ledgers.length > 0, "the signers are no ledger's quorum at that height");
    const keys = [...signed].map((name) => name.slice(IDENTITY_DIGITS));
    ensure(voteSigned(keys, digest, signature), "the aggregate signature is wrong");
    return ledgers;
  }

  #epochsOf(ledger: number): Epoch[] {
    return present(this.#epochs.get(ledger), "the ledger is not in this partition");
  }

  #servedAt({ ledger, epoch }: SetId, height: number): boolean {
    const [own, next] = this.#epochsOf(ledger).slice(epoch, epoch + 2);
    return own !== undefined && own.after < height && (next === undefined || height <= next.after);
  }
}

/** The vote key is part of a member's name, so no set can lend its weight to a key that another set chose. */
const member = ({ card }: Validator): string => (card.identity + card.vote_key).toLowerCase();

/** Sums of keys are sound only if each key's owner has proven possession, whoever decided the set. */
function checkSet({ validators, min_margin }: ValidatorSet, old: ValidatorSet): void {
  const sized = validators.length >= 1 && validators.length <= VALIDATORS_MAX;
  const weighted = validators.every((validator) => validator.weight > 0);
  ensure(sized && weighted && min_margin >= 1 && min_margin <= WHOLE, "the set is malformed");
  const cards = validators.map((validator) => validator.card);
  const distinct = (field: (card: Card) => string) => new Set(cards.map(field)).size === cards.length;
  const keysDiffer = distinct((card) => card.identity.toLowerCase()) && distinct((card) => card.vote_key.toLowerCase());
  ensure(keysDiffer && distinct((card) => card.name), "the set repeats a name or a key");
  const known = new Set(old.validators.map(({ card }) => bytesToHex(cardBytes(card))));
  const owned = (card: Card) => known.has(bytesToHex(cardBytes(card))) || cardSigned(card);
  ensure(cards.every(owned), "a card is not its owner's");
}
