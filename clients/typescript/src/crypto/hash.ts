import { sha256 } from '@noble/hashes/sha2.js';
import { type Hex, toHex } from '../codec/bytes.ts';
import { encode, hash, type Layout, struct } from '../codec/layout.ts';

/** What a hash is of. The tag is hashed first, so that no value of one kind can pass for a value of another. */
const TAGS = {
  leaf: 0,
  innerNode: 1,
  genesis: 2,
  blockHeader: 5,
  state: 7,
  entry: 8,
  charter: 13,
  openingPayload: 14,
} as const;

const Pair = struct({ left: hash, right: hash });

export const ZERO_HASH: Hex = '00'.repeat(32);

export function hashOf<T>(domain: keyof typeof TAGS, layout: Layout<T>, value: NoInfer<T>): Hex {
  return toHex(sha256.create().update(Uint8Array.of(TAGS[domain])).update(encode(layout, value)).digest());
}

export function join(left: Hex, right: Hex): Hex {
  return hashOf('innerNode', Pair, { left, right });
}
