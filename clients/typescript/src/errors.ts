/** There is no believable answer. A write may still take effect: repeat it with the same key. */
export class ChimeraError extends Error {
  override readonly name = this.constructor.name;
}

/** The gateway gave no answer. */
export class UnreachableError extends ChimeraError {}

/** A certificate or a handover does not prove what it claims. */
export class VerifyError extends ChimeraError {}

/** The certificate is signed by validators for which newer handovers are needed. */
export class UnknownSetError extends VerifyError {}
