import type { Hex } from '../codec/bytes.ts';
import { isObject, type JsonObject } from '../codec/json.ts';
import { hash, i32, struct, text, u16 } from '../codec/layout.ts';
import { type Verify, verifySignature } from '../crypto/ed25519.ts';
import { holds, wellFormed } from '../errors.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { requirePresent } from './answer.ts';
import type { Reply } from './link.ts';

export const KeyVoucher = struct({ member: u16, key: text(i32), outcome: text(i32), bodyHash: hash });

/**
 * Returns the member that has signed that its key ended with this body, or with none if the hash is zero. The ledger
 * knows a key only by a hash under its member's secret, so nothing else can tie a receipt to it.
 */
export function memberVouchingIn(
  genesis: Genesis,
  result: Reply,
  key: string,
  bodyHash: Hex,
  verify: Verify = verifySignature,
): number {
  const { voucher, outcome } = result as JsonObject;
  wellFormed(isObject(voucher) && typeof outcome === 'string', 'no member vouches that the outcome is of this key');
  const { member, epoch, signature } = voucher as Reply;
  wellFormed(isCount(member) && isCount(epoch) && isSignature(signature), 'its voucher is malformed');
  const signer = genesis.epochAt(epoch).members[member]?.clientKey;
  holds(signer !== undefined, 'unknown-signer');
  requirePresent(signer !== genesis.members[member]?.clientKey);
  const signed = genesis.bytesToSign('keyVoucher', KeyVoucher, { member, key, outcome, bodyHash });
  holds(verify(signer, signed, signature), 'wrong-subject', 'the outcome is not of this key');
  return member;
}

function isCount(value: unknown): value is number {
  return Number.isSafeInteger(value) && (value as number) >= 0;
}

function isSignature(value: unknown): value is Hex {
  return typeof value === 'string' && /^[0-9a-f]{128}$/.test(value);
}
