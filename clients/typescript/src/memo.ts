/** Remembers the last `limit` results of a costly function. */
export class Memo<T extends object> {
  readonly #results = new Map<string, T>();

  constructor(readonly limit: number) {}

  get(key: string, compute: () => T): T {
    const result = this.#results.get(key) ?? compute();
    this.#results.set(key, result);
    const [oldest] = this.#results.keys();
    if (oldest !== undefined && this.#results.size > this.limit) this.#results.delete(oldest);
    return result;
  }
}
