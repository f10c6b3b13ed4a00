// The JSON of the genesis, validator sets and proofs.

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

/** What a ledger joins a network with. */
export interface Charter {
  network: string;
  ledger: Ledger;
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

/** One ledger's signatures on a list that has the quorum's statement. */
export interface Part {
  ledger: number;
  place: { salt: string; path: string[] };
  signers: string;
  signature: string;
}

/** It has either `signers` and `signature`, or `parts`. */
export interface Quorum {
  statement: { kind: string; ballot: Ballot; height: number; block: string };
  signers?: string;
  signature?: string;
  parts?: Part[];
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
  /** Later handovers follow. */
  more?: boolean;
}
