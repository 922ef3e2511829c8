import type { Hex } from '../codec/bytes.ts';
import type { Genesis } from '../ledger/genesis.ts';
import type { FloorStore } from './floor.ts';

/** Where what a client has learnt outlives its process. Several clients of one network may share a store. */
export interface ClientStore extends FloorStore {
  /** The longest list that was kept, or an empty one. The client verifies it. */
  loadHandovers(): readonly Hex[] | Promise<readonly Hex[]>;
  /** Keeps a list, unless a longer one is kept already. No answer is given until this has ended. */
  keepHandovers(handovers: readonly Hex[]): void | Promise<void>;
}

/** For tests, and for a program that trusts its gateway. After a restart, a gateway with retired keys can fool it. */
export const NO_STORE: ClientStore = {
  load: () => 0,
  raise: () => {},
  loadHandovers: () => [],
  keepHandovers: () => {},
};

/** Keeps a store's handovers and a genesis's in step, so that no later process can be shown an epoch that this one saw end. */
export class StoredHandovers {
  #isLoaded = false;
  #lastKept: Hex | undefined;

  constructor(
    private readonly genesis: Genesis,
    private readonly store: ClientStore,
  ) {}

  async load(): Promise<void> {
    if (this.#isLoaded) return;
    const kept = await this.store.loadHandovers();
    this.genesis.learn(kept);
    this.#lastKept ??= kept.at(-1);
    this.#isLoaded = true;
  }

  async keep(): Promise<void> {
    const last = this.genesis.epoch.handover;
    if (last === this.#lastKept) return;
    await this.store.keepHandovers(this.genesis.handovers);
    this.#lastKept = last;
  }
}
