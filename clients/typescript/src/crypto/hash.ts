import { sha256 } from '@noble/hashes/sha2.js';
import { type Hex, toHex } from '../codec/bytes.ts';
import { Output } from '../codec/cursor.ts';
import { hash, type Layout, struct } from '../codec/layout.ts';
import { nodeCrypto } from '../platform.ts';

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
  list: 20,
} as const;

const Pair = struct({ left: hash, right: hash });

export const ZERO_HASH: Hex = '00'.repeat(32);

export function hashOf<T>(domain: keyof typeof TAGS, layout: Layout<T>, value: NoInfer<T>): Hex {
  return Output.lend((output) => {
    output.integer(TAGS[domain], 1);
    layout.write(value, output);
  }, digest);
}

function digest(bytes: Uint8Array): Hex {
  return nodeCrypto?.hash('sha256', bytes) ?? toHex(sha256(bytes));
}

export function join(left: Hex, right: Hex): Hex {
  return hashOf('innerNode', Pair, { left, right });
}
