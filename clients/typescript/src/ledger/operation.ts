import { checked, converted, i64, list, oneOf, publicKey, struct, u8, union, type ValueOf } from '../codec/layout.ts';
import { AssetId, Goods } from './asset.ts';
import { TransactionId } from './id.ts';

/** Who can sign for an account: any `threshold` of these keys. */
export const Keyring = checked(
  struct({ threshold: u8, keys: list(u8, publicKey) }),
  ({ threshold, keys }) =>
    threshold >= 1 && threshold <= keys.length && keys.length <= 8 && new Set(keys).size === keys.length,
  'an account has 1 to 8 different keys, and a threshold between 1 and their number',
);
export type Keyring = ValueOf<typeof Keyring>;

export const AccountStatus = oneOf('status of an account', 0, ['open', 'frozen', 'closed']);
export type AccountStatus = ValueOf<typeof AccountStatus>;

/** `ORIGIN.UUID.STEP`: a hold is named after the operation that places it, so its name is known in advance. */
export type HoldId = string;
export const HoldId = checked(
  converted(
    struct({ origin: i64, id: TransactionId, step: u8 }),
    (parts) => holdId(parts, parts.step),
    (hold) => {
      const [origin = '', id = '', step = ''] = hold.split('.');
      return { origin: BigInt(origin), id, step: Number(step) };
    },
  ),
  (hold) => /^(0|[1-9]\d{0,18})\.[^.]+\.([12]?\d|3[01])$/.test(hold),
  'a hold is written ORIGIN.UUID.STEP',
);

/**
 * One step of a transaction; docs/ledger.md says who must sign each. Amounts are in minor units. Any numbers are well
 * formed here: the ledger refuses a bad amount or account, with a receipt.
 */
export const OPERATIONS = {
  transfer: struct({ from: i64, to: i64, amount: i64 }),
  'define-asset': struct({ asset: AssetId, goods: Goods, issuer: i64 }),
  issue: struct({ asset: AssetId, to: i64, amount: i64 }),
  redeem: struct({ asset: AssetId, from: i64, amount: i64 }),
  'open-account': struct({ account: i64, asset: AssetId, keys: Keyring }),
  'set-status': struct({ account: i64, status: AccountStatus }),
  rekey: struct({ account: i64, keys: Keyring }),
  // An expiry of zero is never.
  'place-hold': struct({ from: i64, to: i64, amount: i64, poster: i64, releaser: i64, expiresMillis: i64 }),
  'post-hold': struct({ hold: HoldId, amount: i64 }),
  'release-hold': struct({ hold: HoldId }),
};
export const Operation = union('operation', 1, OPERATIONS);
export type Operation = ValueOf<typeof Operation>;

/** The hold that a transaction places with its operation number `step`, counted from 0. */
export function holdId(placing: { origin: bigint; id: TransactionId }, step: number): HoldId {
  return `${placing.origin}.${placing.id}.${step}`;
}

/** The origin of a transaction that a member sends as itself, signed with its key in genesis. */
export function originOfMember(member: number): bigint {
  return 2n ** 62n + BigInt(member);
}
