import { wellFormed } from '../errors.ts';
import type { AssetId } from '../ledger/asset.ts';
import type { Epoch } from '../ledger/epoch.ts';
import type { GranaryClient } from './client.ts';
import type { CallOptions } from './deadline.ts';

const MAX_PAYERS_KEPT = 100_000;

interface Payer {
  readonly scale: number;
  readonly readIn: Epoch;
}

/** Remembers the scale of each payer's asset, so that a transfer needs no read. */
export class PayerScales {
  readonly #client: GranaryClient;
  readonly #payers = new Map<bigint, Payer>();
  readonly #scales = new Map<AssetId, Payer>();

  constructor(client: GranaryClient) {
    this.#client = client;
  }

  /** Within an epoch a payer's scale never changes. */
  async of(number: bigint, options: CallOptions): Promise<number> {
    const known = this.#payers.get(number);
    const readIn = this.#client.genesis.epoch;
    if (known?.readIn === readIn) return known.scale;
    const { value: account } = await this.#client.account(number, options);
    wellFormed(account !== undefined, `there is no account ${number}`);
    const kept = this.#scales.get(account.asset);
    const scale =
      kept?.readIn === readIn ? kept.scale : (await this.#client.asset(account.asset, options)).value?.goods.scale;
    wellFormed(scale !== undefined, `there is no asset ${account.asset}`);
    if (this.#payers.size >= MAX_PAYERS_KEPT) {
      this.#payers.clear();
      this.#scales.clear();
    }
    const payer = { scale, readIn };
    this.#payers.set(number, payer);
    this.#scales.set(account.asset, payer);
    return scale;
  }
}
