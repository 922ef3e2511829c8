import type { Hex } from '../codec/bytes.ts';
import {
  bytes,
  checked,
  fixed,
  i64,
  type Layout,
  oneOf,
  publicKey,
  struct,
  u8,
  u16,
  type ValueOf,
} from '../codec/layout.ts';

export const KeyLog = oneOf('key log', 0, ['requests', 'files', 'runs', 'tokens']);

/** What a transaction adds to one of its claimant's daily counters, which may not pass `limit`. */
const Charge = checked(
  struct({ counter: i64, amount: i64, limit: i64, day: struct({ beginsMillis: i64, endsMillis: i64 }) }),
  ({ limit, day }) => limit >= 0n && day.beginsMillis >= 0n && day.beginsMillis < day.endsMillis,
  "a charge's limit is not negative, and its day ends after it begins",
);

const Claimant = struct({ member: u16, log: KeyLog, memberKey: publicKey, sinceMillis: i64 });
const Name = fixed(16);
const Detail = checked(bytes(u8), (detail) => detail.length <= 96, "a claim's detail has at most 96 bytes");

/** A member's claim on payment keys, which its gateway adds to a transaction so that the ledger runs one for each key. */
export type Claim = ValueOf<typeof Claimant> & {
  readonly keys: readonly Hex[];
  readonly fingerprint: Hex;
  readonly detail: Uint8Array;
  readonly charges: readonly ValueOf<typeof Charge>[];
};

/** One byte counts the charges in its high half, and the keys in its low half. */
export const Claim: Layout<Claim> = checked<Claim>(
  {
    read(input) {
      const claimant = Claimant.read(input);
      const counts = u8.read(input);
      return {
        keys: Array.from({ length: counts & 15 }, () => Name.read(input)),
        fingerprint: Name.read(input),
        detail: Detail.read(input),
        charges: Array.from({ length: counts >> 4 }, () => Charge.read(input)),
        ...claimant,
      };
    },
    write(claim, output) {
      Claimant.write(claim, output);
      u8.write((claim.charges.length << 4) | claim.keys.length, output);
      for (const name of [...claim.keys, claim.fingerprint]) Name.write(name, output);
      Detail.write(claim.detail, output);
      for (const charge of claim.charges) Charge.write(charge, output);
    },
  },
  ({ keys, charges }) =>
    keys.length >= 1 && keys.length <= 8 && new Set(keys).size === keys.length && charges.length <= 8,
  'a claim has 1 to 8 keys, all different, and at most 8 charges',
);
