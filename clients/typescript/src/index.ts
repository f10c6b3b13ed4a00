export type { Card, Charter, Genesis, Handover, SetHistory } from "./chain.js";
export { Client, type ClientOptions, type Result } from "./client.js";
export { ChimeraError, UnknownSetError, UnreachableError, VerifyError } from "./errors.js";
export { parse, stringify } from "./json.js";
export { OfferSigner, type Quote } from "./offers.js";
export type * from "./shapes.js";
export { reconcile } from "./statements.js";
export { ReadTokens, Verifier } from "./verifier.js";
