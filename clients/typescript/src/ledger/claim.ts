import { bytes, checked, fixed, i64, list, oneOf, publicKey, struct, u8, u16, type ValueOf } from '../codec/layout.ts';

export const KeyLog = oneOf('key log', 0, ['requests', 'files', 'runs', 'tokens']);

/** A member's claim on payment keys, which its gateway adds to a transaction so that the ledger runs one for each key. */
export const Claim = struct({
  member: u16,
  log: KeyLog,
  memberKey: publicKey,
  sinceMillis: i64,
  keys: checked(
    list(u8, fixed(16)),
    (keys) => keys.length >= 1 && keys.length <= 8 && new Set(keys).size === keys.length,
    'a claim has 1 to 8 keys, all different',
  ),
  fingerprint: fixed(16),
  detail: checked(bytes(u8), (detail) => detail.length <= 96, "a claim's detail has at most 96 bytes"),
});
export type Claim = ValueOf<typeof Claim>;
