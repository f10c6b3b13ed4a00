export type { Card, Genesis, Handover, SetHistory } from "./chain.js";
export { Client, type ClientOptions } from "./client.js";
export { ChimeraError, UnknownSetError, UnreachableError, VerifyError } from "./errors.js";
export type * from "./shapes.js";
export type { Result } from "./stream.js";
export { ReadTokens } from "./tokens.js";
export { Verifier } from "./verifier.js";
