import { decode } from '../codec/layout.ts';
import { MalformedError, wellFormed } from '../errors.ts';
import type { AssetId } from '../ledger/asset.ts';
import type { Epoch } from '../ledger/epoch.ts';
import type { Genesis } from '../ledger/genesis.ts';
import type { HoldId } from '../ledger/operation.ts';
import type { Account, Asset, Hold, RegisterRecord } from '../ledger/records.ts';
import { checkRecord, RecordProof } from '../proof/register.ts';
import { epochOf, type Seal } from '../proof/seal.ts';

/** No operation needs more than a hold, its four accounts, their assets and a book, apart from a hold for each position. */
const MAX_PROOFS = 8 * 32 + 1000;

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
  #epoch = 0;
  #oldestMillis: number | undefined;
  readonly #known = new Map<string, { record: RegisterRecord | undefined; timeMillis: number }>();

  constructor(readonly genesis: Genesis) {}

  /** The time of the oldest proof of an account that it names, whose keys may have changed since. */
  get oldestMillis(): number | undefined {
    return this.#oldestMillis;
  }

  /** That of the newest proof, so that no later charter changes whom a draft needs. Proofs of holds may be added later, and do not count. */
  get epoch(): Epoch {
    return this.genesis.epochAt(this.#epoch);
  }

  /** Throws unless the proof holds. */
  addRecord(bytes: Uint8Array): void {
    wellFormed(this.recordProofs.length < MAX_PROOFS, 'it has more proofs than a transaction can need');
    const proof = decode(RecordProof, bytes);
    const record = checkRecord(this.genesis, proof.key, proof);
    if (proof.key.type === 'asset' || proof.key.type === 'hold') this.#learn(proof.key, record, proof.seal);
    if (proof.key.type === 'account') this.#learn({ type: 'account', id: proof.key.number }, record, proof.seal);
    if (proof.key.type !== 'hold') this.#epoch = Math.max(this.#epoch, epochOf(proof.seal));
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

  /** Undefined unless it is proven to exist. */
  holdAtHand(id: HoldId): Hold | undefined {
    return this.#known.get(`hold ${id}`)?.record as Hold | undefined;
  }

  #learn({ type, id }: Subject, record: RegisterRecord | undefined, { attestation: { timeMillis } }: Seal): void {
    if (!this.#known.has(`${type} ${id}`)) this.#known.set(`${type} ${id}`, { record, timeMillis });
  }

  #recall(subject: Subject): RegisterRecord {
    const name = `${subject.type} ${subject.id}`;
    const known = this.#known.get(name);
    if (known === undefined) throw new UnprovenError(subject);
    const { record, timeMillis } = known;
    wellFormed(record !== undefined, `there is no ${name}`);
    if (subject.type === 'account') this.#oldestMillis = Math.min(this.#oldestMillis ?? timeMillis, timeMillis);
    return record;
  }
}
