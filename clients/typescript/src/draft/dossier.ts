import { decode } from '../codec/layout.ts';
import { MalformedError, wellFormed } from '../errors.ts';
import type { AssetId } from '../ledger/asset.ts';
import type { Genesis } from '../ledger/genesis.ts';
import type { HoldId } from '../ledger/operation.ts';
import type { Account, Asset, Filed, Hold } from '../ledger/records.ts';
import { AccountProof, checkAccount, subjectOf } from '../proof/account.ts';
import { checkRecord, RecordProof } from '../proof/register.ts';

/** A hold names four accounts, no operation names more, and a transaction has 32 of them at most. */
const MAX_PROOFS = 4 * 32;

export type Subject = { type: 'account'; id: bigint } | { type: 'asset' | 'hold'; id: string };

export class UnprovenError extends MalformedError {
  constructor(readonly subject: Subject) {
    super(`it has no proof of ${subject.type} ${subject.id}`);
  }
}

/** What a draft's proofs show of the ledger. Of two proofs of one thing, the first counts. */
export class Dossier {
  /** The time of the oldest proof of an account, whose keys may have changed since. */
  readonly oldestMillis: number | undefined;
  readonly #known = new Map<string, Filed | undefined>();

  /** Verifies every proof. */
  constructor(
    readonly genesis: Genesis,
    readonly accountProofs: readonly Uint8Array[],
    readonly recordProofs: readonly Uint8Array[],
  ) {
    const most = Math.max(accountProofs.length, recordProofs.length);
    wellFormed(most <= MAX_PROOFS, 'it has more proofs than a transaction can need');
    const accounts = accountProofs.map((bytes) => decode(AccountProof, bytes));
    for (const proof of accounts) {
      this.#learn({ type: 'account', id: subjectOf(proof) }, checkAccount(genesis, subjectOf(proof), proof));
    }
    for (const proof of recordProofs.map((bytes) => decode(RecordProof, bytes))) {
      const record = checkRecord(genesis, proof.key, proof);
      if (proof.key.type === 'asset' || proof.key.type === 'hold') this.#learn(proof.key, record);
    }
    const times = accounts.map((proof) => proof.seal.attestation.timeMillis);
    this.oldestMillis = times.length === 0 ? undefined : Math.min(...times);
  }

  with(subject: Subject, proof: Uint8Array): Dossier {
    return subject.type === 'account'
      ? new Dossier(this.genesis, [...this.accountProofs, proof], this.recordProofs)
      : new Dossier(this.genesis, this.accountProofs, [...this.recordProofs, proof]);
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

  #learn({ type, id }: Subject, record: Filed | undefined): void {
    if (!this.#known.has(`${type} ${id}`)) this.#known.set(`${type} ${id}`, record);
  }

  #recall(subject: Subject): Filed {
    const name = `${subject.type} ${subject.id}`;
    if (!this.#known.has(name)) throw new UnprovenError(subject);
    const record = this.#known.get(name);
    wellFormed(record !== undefined, `there is no ${name}`);
    return record;
  }
}
