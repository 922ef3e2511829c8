/** What the register holds: accounts, assets, holds, and each member's book, catalogue and key logs. */

import type { Hex } from '../codec/bytes.ts';
import {
  converted,
  count,
  flag,
  hash,
  i32,
  i64,
  i128,
  type Layout,
  list,
  oneOf,
  struct,
  u16,
  union,
  type ValueOf,
} from '../codec/layout.ts';
import { wellFormed } from '../errors.ts';
import { AssetId, Goods } from './asset.ts';
import { KeyLog } from './claim.ts';
import type { Genesis } from './genesis.ts';
import { AccountStatus, HoldId, Keyring, Operation } from './operation.ts';

type PlaceHold = Extract<Operation, { type: 'place-hold' }>;

const HoldTerms: Layout<PlaceHold> = converted(
  Operation,
  (operation) => {
    wellFormed(operation.type === 'place-hold', "a hold's terms are those of another operation");
    return operation;
  },
  (terms) => terms,
);

/** The size of a Merkle tree, and a root for each bit that is set in it. */
const Frontier: Layout<{ readonly size: number; readonly peaks: readonly Hex[] }> = {
  read(input) {
    const size = count.read(input);
    wellFormed(size >= 0, 'a log has a negative size');
    return { size, peaks: [...size.toString(2).replaceAll('0', '')].map(() => hash.read(input)) };
  },
  write({ size, peaks }, output) {
    count.write(size, output);
    for (const peak of peaks) hash.write(peak, output);
  },
};

export const RecordKey = union('kind of record', 1, {
  account: struct({ number: i64 }),
  asset: struct({ id: AssetId }),
  hold: struct({ id: HoldId }),
  book: struct({ member: u16 }),
  catalogue: struct({ member: u16 }),
  'key-log': struct({ member: u16, log: KeyLog }),
});
export type RecordKey = ValueOf<typeof RecordKey>;

/** A record begins with the fields of its key, and so can be written as a `RecordKey` too. */
export const RegisterRecord = union('kind of record', 1, {
  account: struct({
    number: i64,
    member: u16,
    asset: AssetId,
    status: AccountStatus,
    issuer: flag,
    keys: Keyring,
    balance: i64,
    held: i64,
    entries: hash,
  }),
  asset: struct({ id: AssetId, goods: Goods, issuer: i64, issued: i128 }),
  hold: struct({
    id: HoldId,
    bodyHash: hash,
    terms: HoldTerms,
    state: oneOf('state of a hold', 0, ['active', 'posted', 'released', 'expired']),
    remaining: i64,
    endedMillis: count,
  }),
  book: struct({ member: u16, entries: count, accounts: i32, holds: i32, highestAccount: i64 }),
  catalogue: struct({ member: u16, assets: list(u16, AssetId) }),
  'key-log': struct({ member: u16, log: KeyLog, frontier: Frontier }),
});
export type RegisterRecord = ValueOf<typeof RegisterRecord>;

export type RecordUnder<K extends RecordKey> = Extract<RegisterRecord, { type: K['type'] }>;

/** `balance` is what it can spend, and `held` lies apart from that. `entries` is the hash of its latest entry. */
export type Account = Extract<RegisterRecord, { type: 'account' }>;
/** `issued` is the sum of all its balances and holds. */
export type Asset = Extract<RegisterRecord, { type: 'asset' }>;
export type Hold = Extract<RegisterRecord, { type: 'hold' }>;
/** `entries` is the length of the member's feed. `accounts` and the active `holds` count against its limits in genesis. */
export type MemberBook = Extract<RegisterRecord, { type: 'book' }>;
export type Catalogue = Extract<RegisterRecord, { type: 'catalogue' }>;

export function emptyBook(member: number): MemberBook {
  return { type: 'book', member, entries: 0, accounts: 0, holds: 0, highestAccount: -1n };
}

/** This leaves room for the numbers that gateways skip. */
const SERIALS_APART = 2n ** 13n;

/** The lowest number above all its accounts that a member may open. If there is none, their count picks a lower one. */
export function nextAccount(genesis: Genesis, book: MemberBook): bigint {
  const { numbering } = genesis.epoch;
  const next = numbering.nextAfter(book.member, book.highestAccount);
  if (next > book.highestAccount) return next;
  return next + BigInt(book.accounts) * SERIALS_APART * (numbering.nextAfter(book.member, next) - next);
}
