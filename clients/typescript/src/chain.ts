// The JSON and the bytes of the genesis, validator sets, headers and votes.

import { type Bytes, digest, flag, hash32, join, orderedMap, text, u8, u16, u32, u64, unhex, vec } from "./encoding.js";
import { ensure } from "./errors.js";

export type Card = Record<"name" | "region" | "address" | "identity" | "vote_key" | "possession" | "signature", string>;

export interface SetId {
  ledger: number;
  epoch: number;
}

export interface Validator {
  card: Card;
  weight: number;
}

export interface ValidatorSet {
  id: SetId;
  validators: Validator[];
  min_margin: number;
  require_overlap: boolean;
}

interface Ledger {
  name: string;
  operator: string;
  accounts: Record<string, string>;
  set: ValidatorSet;
}

export interface Genesis {
  format: number;
  name: string;
  ledgers: Ledger[];
  partitions: number[][];
  round_trips_ms: Record<string, Record<string, number>>;
}

interface Link {
  set: SetId;
  parent: string;
}

export interface Header {
  draft: { partition: number; height: number; links: Link[]; time_ms: number; settled: number; body: string };
  results: { outcomes: string; outcome_count: number; channels: string; handovers: string[] };
}

export interface Ballot {
  term: number;
  round: number;
  sets: SetId[];
}

export interface Quorum {
  statement: { kind: string; ballot: Ballot; height: number; block: string };
  signers: string;
  signature: string;
  enclosed?: ValidatorSet[];
}

export interface Proof {
  header: Header;
  descendants: Header[];
  quorums: Quorum[];
}

export interface Handover {
  set: ValidatorSet;
  header: Header;
  decision: Quorum;
}

/** The answer of `GET /v1/sets`. */
export interface SetHistory {
  partitions: Record<string, Handover[]>;
}

const KINDS = ["one_b", "two_a"];

/** A genesis, which the caller trusts. */
export class Network {
  readonly id: string;
  readonly ledgers: string[];
  readonly partitions: string[];
  readonly tokenPrefix: string;

  constructor(readonly genesis: Genesis) {
    ensure(genesis.format === 1, "the genesis has a format that this client does not read");
    this.id = digest(
      "chimera/1/genesis",
      u32(genesis.format),
      text(genesis.name),
      vec(genesis.ledgers, ledgerBytes),
      vec(genesis.partitions, (ledgers) => vec(ledgers, u8)),
      orderedMap(genesis.round_trips_ms, (row) => orderedMap(row, u32)),
    );
    this.ledgers = genesis.ledgers.map((ledger) => ledger.name);
    this.partitions = genesis.partitions.map((ids) => ids.map((id) => this.ledgers[id]).join("+"));
    this.tokenPrefix = `1.${this.id.slice(0, 8)}`;
  }
}

const ledgerBytes = ({ name, operator, accounts, set }: Ledger): Bytes =>
  join([text(name), hash32(operator), orderedMap(accounts, hash32), setBytes(set)]);

const setIdBytes = (id: SetId): Bytes => join([u8(id.ledger), u32(id.epoch)]);

function setBytes(set: ValidatorSet): Bytes {
  const validators = vec(set.validators, ({ card, weight }) => join([cardBytes(card), u32(weight)]));
  return join([setIdBytes(set.id), validators, u32(set.min_margin), flag(set.require_overlap)]);
}

const cardText = (card: Card): Bytes => join([card.name, card.region, card.address].map(text));

export function cardBytes(card: Card): Bytes {
  const keys = [hash32(card.identity), unhex(card.vote_key, 96)];
  return join([cardText(card), ...keys, unhex(card.possession, 48), unhex(card.signature, 64)]);
}

export const cardDigest = (card: Card): string => digest("chimera/1/card", cardText(card), unhex(card.vote_key, 96));

export const setHash = (set: ValidatorSet): string => digest("chimera/1/set", setBytes(set));

export const headerHash = ({ draft, results }: Header): string =>
  digest(
    "chimera/1/header",
    join([u16(draft.partition), u64(draft.height)]),
    vec(draft.links, (link) => join([setIdBytes(link.set), hash32(link.parent)])),
    join([u64(draft.time_ms), u64(draft.settled), hash32(draft.body)]),
    join([hash32(results.outcomes), u32(results.outcome_count), hash32(results.channels)]),
    vec(results.handovers, hash32),
  );

export const ballotBytes = ({ term, round, sets }: Ballot): Bytes =>
  join([u32(term), u32(round), vec(sets, setIdBytes)]);

export function voteDigest(network: Network, partition: number, statement: Quorum["statement"]): string {
  const { kind, ballot, height, block } = statement;
  const vote = [u8(KINDS.indexOf(kind)), ballotBytes(ballot), u64(height), hash32(block)];
  return digest("chimera/1/vote", hash32(network.id), u16(partition), ...vote);
}

export const linkOf = (header: Header | undefined, ledger: number): Link | undefined =>
  header?.draft.links.find((link) => link.set.ledger === ledger);

export const sameSet = (a: SetId | undefined, b: SetId): boolean => a?.ledger === b.ledger && a.epoch === b.epoch;
