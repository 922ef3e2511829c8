import type { Hex } from '../codec/bytes.ts';
import { count, hash, i32, i64, oneOf, struct, u8, u16, type ValueOf } from '../codec/layout.ts';
import { hashOf } from '../crypto/hash.ts';
import { TransactionKey } from './id.ts';
import { Reference } from './reference.ts';

const Kind = oneOf('kind of entry', 0, [
  'transfer',
  'issue',
  'redeem',
  'hold',
  'post',
  'release',
  'expiry',
  'open',
  'freeze',
  'thaw',
  'close',
  'rekey',
  'issuer-freeze',
  'issuer-thaw',
  'consent-withdrawn',
  'consent-given',
  'return',
  'clearing',
]);

/**
 * One thing that happened to one account. It holds the hash of the account's `previous` entry, which makes a statement
 * complete, and its `sequence` among its member's entries, which makes a feed complete. `amount` and `heldAmount` are
 * the changes, after which the account had `balance` and `held`. A `counterparty` or `position` of -1 is none.
 * The `reference` is that of the transaction, and an expiry has none.
 */
export const Entry = struct({
  previous: hash,
  account: i64,
  member: u16,
  sequence: count,
  height: count,
  timeMillis: count,
  position: i32,
  transaction: TransactionKey,
  step: u8,
  kind: Kind,
  counterparty: i64,
  amount: i64,
  heldAmount: i64,
  balance: i64,
  held: i64,
  reference: Reference,
});
export type Entry = ValueOf<typeof Entry>;

/** The link of a return to its payment, as ORIGIN.UUID.STEP. The ledger itself has put that at the start of the reference. */
export function linkOf({ kind, reference }: Entry): { returns?: string } {
  return kind === 'return' ? { returns: reference.replace(/ .*/s, '') } : {};
}

export function entryHash(entry: Entry): Hex {
  return hashOf('entry', Entry, entry);
}
