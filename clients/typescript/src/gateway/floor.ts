/** Where a floor outlives its process. Several clients of one network may share a store. */
export interface FloorStore {
  /** The highest height that was kept, or 0. It is asked before every read. */
  load(): number | Promise<number>;
  /** Keeps a height, unless a higher one is kept already. No answer is given until this has ended. */
  raise(height: number): void | Promise<void>;
}

/** The highest height that a reader has seen saved or read. No later read may be proven under a lower one. */
export class Floor {
  #height = 0;
  #keptHeight = 0;

  constructor(private readonly store?: FloorStore) {}

  async height(): Promise<number> {
    this.#note((await this.store?.load()) ?? 0);
    return this.#height;
  }

  async raise(height: number): Promise<void> {
    this.#note(height);
    // A height that is still on its way to the store does not count: this answer might be seen before it gets there.
    if (height <= this.#keptHeight) return;
    await this.store?.raise(height);
    this.#keptHeight = Math.max(this.#keptHeight, height);
  }

  #note(height: number): void {
    if (!Number.isSafeInteger(height) || height < 0) throw new RangeError(`${height} is not a height`);
    this.#height = Math.max(this.#height, height);
  }
}
