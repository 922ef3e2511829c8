import { randomBytes } from '@noble/hashes/utils.js';
import { toHex } from '../codec/bytes.ts';
import { checked, converted, fixed, hash, i64, struct, type ValueOf } from '../codec/layout.ts';
import { wellFormed } from '../errors.ts';
import type { Timing } from './genesis.ts';

const UUID_V7 = /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/;

/** A UUIDv7 in lower case: 48 bits of Unix milliseconds, then random bits. Its time says when it may run. */
export type TransactionId = string;
export const TransactionId = checked(
  converted(fixed(16), withDashes, (id) => id.replaceAll('-', '')),
  (id) => UUID_V7.test(id),
  'an id must be a UUIDv7',
);

/** All that is needed to ask what became of a transaction. */
export const TransactionKey = struct({ origin: i64, id: TransactionId, bodyHash: hash });
export type TransactionKey = ValueOf<typeof TransactionKey>;

export function newTransactionId(timeMillis: number = Date.now()): TransactionId {
  wellFormed(Number.isInteger(timeMillis) && timeMillis >= 0 && timeMillis < 2 ** 48, 'an id cannot hold that time');
  const random = toHex(randomBytes(10));
  const variant = (8 + (Number.parseInt(random.charAt(3), 16) % 4)).toString(16);
  const time = timeMillis.toString(16).padStart(12, '0');
  return withDashes(`${time}7${random.slice(0, 3)}${variant}${random.slice(4, 19)}`);
}

/** The first and the last ledger time at which an id may run. */
export function windowOf(id: TransactionId, timing: Timing): { opensMillis: number; closesMillis: number } {
  const timeMillis = Number.parseInt(id.replace('-', '').slice(0, 12), 16);
  return { opensMillis: timeMillis - timing.idSkewMillis, closesMillis: timeMillis + timing.idWindowMillis };
}

/** The id with the same random bits at another time. */
export function withTime(id: TransactionId, timeMillis: number): TransactionId {
  return withDashes(timeMillis.toString(16).padStart(12, '0') + id.replaceAll('-', '').slice(12));
}

function withDashes(digits: string): string {
  return `${digits.slice(0, 8)}-${digits.slice(8, 12)}-${digits.slice(12, 16)}-${digits.slice(16, 20)}-${digits.slice(20)}`;
}

/** An id is unique only under its origin, and several bodies may claim it. */
export function isSameKey(one: TransactionKey, other: TransactionKey): boolean {
  return one.origin === other.origin && one.id === other.id && one.bodyHash === other.bodyHash;
}
