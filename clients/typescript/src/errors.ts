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

export function ensure(condition: unknown, problem: string): asserts condition {
  if (!condition) throw new VerifyError(problem);
}

export function present<T>(value: T | null | undefined, problem: string): T {
  ensure(value != null, problem);
  return value;
}

/** Runs code on JSON whose types are only claimed, and turns whatever that causes into a `VerifyError`. */
export function untrusted<T>(check: () => T): T {
  try {
    return check();
  } catch (cause) {
    throw cause instanceof ChimeraError ? cause : new VerifyError(`malformed: ${cause}`, { cause });
  }
}
