import type { Network } from "./chain.js";

const PLACE = /^(\d{1,5})-(all|\d{1,3})-(\d{1,15})$/;

/** Remembers how far a client has seen each chain, so that its local reads never go back. */
export class ReadTokens {
  readonly #network: Network;
  /** By partition and then by chain: a ledger's, or that of all of them. */
  readonly #seen: Map<string, number>[];

  constructor(network: Network) {
    this.#network = network;
    this.#seen = network.genesis.partitions.map((ledgers) => new Map(["all", ...ledgers].map((id) => [`${id}`, 0])));
  }

  /** Takes in a token, which may come from another client. One that is not of this network is ignored. */
  note(token: string): void {
    if (!token.startsWith(`${this.#network.tokenPrefix}.`)) return;
    for (const place of token.split(".").slice(2)) {
      const [, partition, chain = "", height] = PLACE.exec(place) ?? [];
      const heights = this.#seen[Number(partition)];
      if (Number(height) > (heights?.get(chain) ?? Infinity)) heights?.set(chain, Number(height));
    }
  }

  /** One token for all that was seen of the partition. */
  latest(partition: string): string | undefined {
    const number = this.#network.partitions.indexOf(partition);
    const seen = [...(this.#seen[number] ?? [])].filter(([, height]) => height > 0);
    const places = seen.map(([chain, height]) => `${number}-${chain}-${height}`);
    return places.length > 0 ? [this.#network.tokenPrefix, ...places].join(".") : undefined;
  }
}
