/** Lists. More than a third of the executors sign which keys a list has, and a Merkle proof gives the records. */

import { toHex } from '../codec/bytes.ts';
import {
  checked,
  count,
  encode,
  flag,
  hash,
  i32,
  i64,
  list,
  optional,
  struct,
  u8,
  u16,
  union,
  type ValueOf,
} from '../codec/layout.ts';
import { hashOf } from '../crypto/hash.ts';
import { MultiPath, provesAll } from '../crypto/merkle.ts';
import { checkQuorum, Signatures } from '../crypto/quorum.ts';
import { holds, wellFormed } from '../errors.ts';
import { AssetId } from '../ledger/asset.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { type Account, type Hold, RecordKey, type RegisterRecord } from '../ledger/records.ts';
import { bytesOf, covers, RegisterLeaf } from './register.ts';
import { checkSeal, epochOf, Seal } from './seal.ts';

const PAGE_RECORDS = 1024;
const PAGE_STRETCHES = 64;
const LOWEST_HOLD = '0.00000000-0000-7000-8000-000000000000.0';

const Selection = union('kind of list', 1, {
  accounts: struct({ member: u16 }),
  holders: struct({ asset: AssetId }),
  holds: struct({ account: i64, asPayer: flag, asPayee: flag }),
  'holders-among': struct({ asset: AssetId, accounts: list(u16, i64) }),
});
/** A member's accounts, an asset's holders, or the active holds on an account or in its favour. */
export type Selection = Exclude<ValueOf<typeof Selection>, { type: 'holders-among' }>;
export type Listed<S extends Selection> = S extends { type: 'holds' } ? Hold : Account;

const CLAIM = {
  selection: Selection,
  from: RecordKey,
  limit: u16,
  floorHeight: count,
  keys: list(u16, RecordKey),
  next: optional(RecordKey),
};
export const ListClaim = struct(CLAIM);

export const AttestedKeys = struct({ ...CLAIM, executors: Signatures });
export type AttestedKeys = ValueOf<typeof AttestedKeys>;

export const ListProof = checked(
  struct({
    stretches: list(u8, AttestedKeys),
    leaves: list(u16, struct({ slot: i32, leaf: RegisterLeaf })),
    path: MultiPath,
    seal: Seal,
  }),
  ({ stretches, leaves }) =>
    stretches.length > 0 && stretches.length <= PAGE_STRETCHES && leaves.length <= PAGE_RECORDS,
  'a page of a list is empty or too long',
);
export type ListProof = ValueOf<typeof ListProof>;

/** Between its cursor and the next, every record that belonged to the list from `floorHeight` until the page was made. */
export interface ListPage<T> {
  readonly records: readonly T[];
  /** Undefined on the last page. Any page may be short or empty. */
  readonly nextCursor: string | undefined;
  readonly floorHeight: number;
}

/** The key at which a page begins. It throws if the selection or the cursor is malformed. */
export function firstKey(selection: Selection, cursor: string | undefined): RecordKey {
  encode(Selection, selection);
  wellFormed(selection.type === 'holds' || /^\d{1,18}$/.test(cursor ?? '0'), "the cursor is no account's number");
  const key: RecordKey =
    selection.type === 'holds'
      ? { type: 'hold', id: cursor ?? LOWEST_HOLD }
      : { type: 'account', number: BigInt(cursor ?? 0) };
  encode(RecordKey, key);
  return key;
}

export function checkList<S extends Selection>(
  genesis: Genesis,
  selection: S,
  cursor: string | undefined,
  proof: ListProof,
): ListPage<Listed<S>> {
  const { stretches, seal } = proof;
  checkSeal(genesis, seal);
  const asked = toHex(encode(Selection, selection));
  let next: RecordKey | undefined = firstKey(selection, cursor);
  for (const stretch of stretches) {
    holds(toHex(encode(Selection, stretch.selection)) === asked, 'wrong-subject', 'it is another list');
    holds(next !== undefined && bytesOf(next) === bytesOf(stretch.from), 'withheld-entries');
    checkAttested(genesis, seal, stretch);
    next = stretch.next;
  }
  return {
    records: recordsIn(proof).filter((record): record is Listed<S> => matches(selection, record)),
    nextCursor: next?.type === 'hold' ? next.id : next?.type === 'account' ? `${next.number}` : undefined,
    floorHeight: Math.min(seal.attestation.height, ...stretches.map(({ floorHeight }) => floorHeight)),
  };
}

/** The seal must have been checked. It says which epoch's executors must have signed. */
export function checkAttested(genesis: Genesis, seal: Seal, stretch: AttestedKeys): void {
  const epoch = genesis.epochAt(epochOf(seal));
  checkQuorum(epoch.execution, epoch.bytesToSign('list', hash, hashOf('list', ListClaim, stretch)), stretch.executors);
}

function recordsIn({ stretches, leaves, path, seal }: ListProof): RegisterRecord[] {
  const hashes = leaves.map(({ slot, leaf }) => ({ index: slot, hash: hashOf('leaf', RegisterLeaf, leaf) }));
  holds(provesAll(path, hashes, seal.state.records, seal.state.registerRoot), 'bad-proof');
  const byKey = new Map(leaves.map(({ leaf }) => [bytesOf(leaf.record), leaf.record]));
  return stretches
    .flatMap(({ keys }) => keys.map(bytesOf))
    .flatMap((key) => {
      holds(byKey.has(key) || leaves.some(({ leaf }) => covers(leaf, key)), 'bad-proof');
      return byKey.get(key) ?? [];
    });
}

/** A hold may have ended between the search and the seal. An account never leaves its member or its asset. */
function matches(selection: Selection, record: RegisterRecord): boolean {
  return selection.type === 'holds' ? record.type === 'hold' && record.state === 'active' : record.type === 'account';
}
