import type { Genesis } from '../ledger/genesis.ts';

/**
 * Where a floor outlives its process. Several clients of one network may share a store. One that ignores epochs must be
 * emptied after a recovery that gave up blocks.
 */
export interface FloorStore {
  /** The highest height that was kept, or 0. One of an ended epoch counts only up to `ends[epoch]`. It is asked before every read. */
  load(ends?: readonly number[]): number | Promise<number>;
  /** Keeps a height, unless a higher one of that epoch is kept already. No answer is given until this has ended. */
  raise(height: number, epoch?: number): void | Promise<void>;
}

/**
 * A height binds only up to the block that opens the next epoch. What lay beyond was given up by a forced recovery, or
 * made up with retired keys. A height with no epoch binds for ever.
 */
export function bindingPart(height: number, epoch: number | undefined, ends: readonly number[]): number {
  return epoch === undefined ? height : Math.min(height, ends[epoch] ?? height);
}

/** The highest height that a reader has seen saved or read. No later read may be proven under a lower one. */
export class Floor {
  readonly #byEpoch = new Map<number | undefined, { height: number; keptHeight: number }>();
  #loaded = { height: 0, inEpoch: 0 };

  constructor(
    private readonly genesis: Genesis,
    private readonly store: FloorStore,
  ) {}

  async height(): Promise<number> {
    const inEpoch = this.genesis.epoch.number;
    const ends = Array.from({ length: inEpoch }, (_, ended) => this.genesis.epochAt(ended + 1).opening.height);
    if (this.#loaded.inEpoch !== inEpoch) this.#loaded = { height: 0, inEpoch };
    const loaded = this.#loaded;
    const stored = checkedHeight(await this.store.load(ends));
    loaded.height = Math.max(loaded.height, stored);
    return Math.max(
      loaded.height,
      ...[...this.#byEpoch].map(([epoch, { height }]) => bindingPart(height, epoch, ends)),
    );
  }

  /** Notes a height that has just been proven. */
  raiseToProven(height: number): Promise<void> {
    return this.raise(height, this.genesis.epoch.number);
  }

  async raise(height: number, epoch?: number): Promise<void> {
    const seen = this.#byEpoch.get(epoch) ?? { height: 0, keptHeight: 0 };
    seen.height = Math.max(seen.height, checkedHeight(height));
    this.#byEpoch.set(epoch, seen);
    // A height that is still on its way to the store does not count: this answer might be seen before it gets there.
    if (height <= seen.keptHeight) return;
    await this.store.raise(height, epoch);
    seen.keptHeight = Math.max(seen.keptHeight, height);
  }
}

function checkedHeight(height: number): number {
  if (!Number.isSafeInteger(height) || height < 0) throw new RangeError(`${height} is not a height`);
  return height;
}
