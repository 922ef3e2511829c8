import { decode } from '../codec/layout.ts';
import { MalformedError, wellFormed } from '../errors.ts';
import type { AssetId } from '../ledger/asset.ts';
import type { Genesis } from '../ledger/genesis.ts';
import type { HoldId } from '../ledger/operation.ts';
import type { Account, Asset, Hold, RegisterRecord } from '../ledger/records.ts';
import { checkRecord, RecordProof } from '../proof/register.ts';
import { epochOf, type Seal } from '../proof/seal.ts';

/** No operation needs more than a hold, its four accounts, their assets and a book. A transaction has 32 at most. */
const MAX_PROOFS = 8 * 32;

export type Subject = { type: 'account'; id: bigint } | { type: 'asset' | 'hold'; id: string };

export class UnprovenError extends MalformedError {
  constructor(readonly subject: Subject) {
    super(`it has no proof of ${subject.type} ${subject.id}`);
  }
}

/** What a draft's proofs show of the ledger. Of two proofs of one thing, the first counts. */
export class ProofBundle {
  readonly recordProofs: Uint8Array[] = [];
  readonly seals: Seal[] = [];
  readonly #accountTimesMillis: number[] = [];
  readonly #known = new Map<string, RegisterRecord | undefined>();

  constructor(readonly genesis: Genesis) {}

  /** The time of the oldest proof of an account, whose keys may have changed since. */
  get oldestMillis(): number | undefined {
    return this.#accountTimesMillis.length === 0 ? undefined : Math.min(...this.#accountTimesMillis);
  }

  /** Those of the newest proof's epoch, so that no later charter changes whom a draft needs. */
  get members(): Genesis['members'] {
    return this.genesis.epochAt(Math.max(0, ...this.seals.map(epochOf))).members;
  }

  /** Throws unless the proof holds. */
  addRecord(bytes: Uint8Array): void {
    wellFormed(this.recordProofs.length < MAX_PROOFS, 'it has more proofs than a transaction can need');
    const proof = decode(RecordProof, bytes);
    const record = checkRecord(this.genesis, proof.key, proof);
    if (proof.key.type === 'asset' || proof.key.type === 'hold') this.#learn(proof.key, record);
    if (proof.key.type === 'account') {
      this.#learn({ type: 'account', id: proof.key.number }, record);
      this.#accountTimesMillis.push(proof.seal.attestation.timeMillis);
    }
    this.recordProofs.push(bytes);
    this.seals.push(proof.seal);
  }

  account(id: bigint): Account {
    return this.#recall({ type: 'account', id }) as Account;
  }

  asset(id: AssetId): Asset {
    return this.#recall({ type: 'asset', id }) as Asset;
  }

  hold(id: HoldId): Hold {
    return this.#recall({ type: 'hold', id }) as Hold;
  }

  #learn({ type, id }: Subject, record: RegisterRecord | undefined): void {
    if (!this.#known.has(`${type} ${id}`)) this.#known.set(`${type} ${id}`, record);
  }

  #recall(subject: Subject): RegisterRecord {
    const name = `${subject.type} ${subject.id}`;
    if (!this.#known.has(name)) throw new UnprovenError(subject);
    const record = this.#known.get(name);
    wellFormed(record !== undefined, `there is no ${name}`);
    return record;
  }
}
