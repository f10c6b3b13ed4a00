// How a supplier signs its consent to one option of a booking.

import { parse, stringify } from "./json.js";
import { native, type Signer, translated } from "./native.js";
import type { Leg, Offer } from "./shapes.js";
import { KNOWLEDGE, type Verifier } from "./verifier.js";

/** `option` is the leg with that number in the booking `key`. `replaces` is only for an option with `keep`. */
export interface Quote {
  partition: string;
  account: string;
  key: string;
  leg: number;
  option: Leg;
  hold_ms?: number;
  replaces?: string;
  terms: string;
  expires_ms: number;
  cancel_until_ms?: number;
}

/** Signs offline, for the verifier's network. */
export class OfferSigner {
  readonly #signer: Signer;
  /** What belongs in a pool's `offer_keys`. */
  readonly identity: string;

  /** `secret` is 64 hexadecimal digits, such as the text of a key file from `chimera keygen`. */
  constructor(verifier: Verifier, secret: string) {
    this.#signer = translated(() => new native.Signer(verifier[KNOWLEDGE], secret));
    this.identity = this.#signer.identity();
  }

  sign(quote: Quote): Offer {
    return parse(translated(() => this.#signer.sign(stringify(quote)))) as Offer;
  }
}
