import {
  bytes,
  checked,
  converted,
  flag,
  i64,
  type Layout,
  list,
  oneOf,
  optional,
  publicKey,
  signature,
  struct,
  u8,
  u16,
  union,
  type ValueOf,
} from '../codec/layout.ts';
import { wellFormed } from '../errors.ts';
import { AssetId, Goods } from './asset.ts';
import { Claim } from './claim.ts';
import { TransactionId } from './id.ts';
import { IssuerPowers } from './issuer-powers.ts';
import { Ticket } from './ticket.ts';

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

/** What an issuer has said about a member as a whole. */
export const Consent = oneOf('kind of consent', 0, ['unset', 'given', 'withdrawn']);
export type Consent = ValueOf<typeof Consent>;

export interface Definition {
  readonly asset: AssetId;
  /** What the issuer may ever do to the holders. By default it has no power, and none can be added later. */
  readonly powers?: IssuerPowers;
  readonly goods: Goods;
  readonly issuer: bigint;
}

const Definition = converted(
  struct({ asset: AssetId, powers: IssuerPowers, goods: Goods, issuer: i64 }),
  ({ powers, ...rest }): Definition => (powers.length === 0 ? rest : { ...rest, powers }),
  (definition) => ({ ...definition, powers: definition.powers ?? [] }),
);

/** `ORIGIN.UUID.STEP`: a hold is named after the operation that places it, so its name is known in advance. */
export type HoldId = string;
const StepName = converted(
  struct({ origin: i64, id: TransactionId, step: u8 }),
  (parts) => holdId(parts, parts.step),
  (hold) => {
    const [origin = '', id = '', step = ''] = hold.split('.');
    return { origin: BigInt(origin), id, step: Number(step) };
  },
);
export const HoldId = checked(
  StepName,
  (hold) => /^(0|[1-9]\d{0,18})\.[^.]+\.([12]?\d|3[01])$/.test(hold),
  'a hold is written ORIGIN.UUID.STEP',
);

const PaymentEvidence = struct({
  paths: bytes(u16),
  attested: bytes(u8),
  witnesses: list(u8, struct({ key: publicKey, signature })),
});

export const MAX_POSITIONS = 1000;

/** What an account gets in a clearing, or owes if the amount is negative. A debt is paid from the hold, and the rest goes back. */
export interface NetPosition {
  readonly account: bigint;
  readonly amount: bigint;
  readonly hold?: HoldId;
}

const NetPositions = checked(
  list(
    u16,
    converted(
      struct({ account: i64, amount: i64, hold: optional(HoldId) }),
      ({ hold, ...rest }): NetPosition => (hold === undefined ? rest : { ...rest, hold }),
      (position) => ({ ...position, hold: position.hold }),
    ),
  ),
  ({ length }) => length >= 1 && length <= MAX_POSITIONS,
  'a clearing has 1 to 1,000 positions',
);

/**
 * One step of a transaction; docs/ledger.md says who must sign each. Amounts are in minor units. Any numbers are well
 * formed here: the ledger refuses a bad amount or account, with a receipt.
 */
export const Step = union('operation', 1, {
  transfer: struct({ from: i64, to: i64, amount: i64 }),
  'define-asset': Definition,
  issue: struct({ asset: AssetId, to: i64, amount: i64 }),
  redeem: struct({ asset: AssetId, from: i64, amount: i64 }),
  'open-account': struct({ account: i64, asset: AssetId, keys: Keyring }),
  'set-status': struct({ account: i64, status: AccountStatus }),
  rekey: struct({ account: i64, keys: Keyring }),
  // An expiry of zero is never.
  'place-hold': struct({ from: i64, to: i64, amount: i64, poster: i64, releaser: i64, expiresMillis: i64 }),
  'post-hold': struct({ hold: HoldId, amount: i64 }),
  'release-hold': struct({ hold: HoldId }),
  claim: Claim,
  'set-restricted': struct({ asset: AssetId, restricted: flag }),
  'set-member-consent': struct({ asset: AssetId, member: u16, consent: Consent }),
  'set-account-consent': struct({
    asset: AssetId,
    account: i64,
    consent: oneOf('consent to an account', 1, ['given', 'withdrawn']),
  }),
  'set-issuer-freeze': struct({ asset: AssetId, account: i64, frozen: flag }),
  ticket: Ticket,
  // `client.returnOf` makes one. The `payment` is ORIGIN.UUID.STEP, and `sequence` is that of the entry by which `from` was paid.
  return: struct({ from: i64, to: i64, amount: i64, payment: StepName, sequence: i64, evidence: PaymentEvidence }),
  clear: struct({ house: i64, positions: NetPositions }),
});
export type Operation = Exclude<ValueOf<typeof Step>, { type: 'claim' | 'ticket' }>;
export const Operation: Layout<Operation> = converted(
  Step,
  (step) => {
    wellFormed(step.type !== 'claim' && step.type !== 'ticket', 'unknown operation');
    return step;
  },
  (operation) => operation,
);

/** Counts the positions of all the clearings among these operations. */
export function positionsIn(operations: readonly Operation[]): number {
  return operations.reduce((count, each) => count + (each.type === 'clear' ? each.positions.length : 0), 0);
}

/** The hold that a transaction places with its operation number `step`, counted from 0. */
export function holdId(placing: { origin: bigint; id: TransactionId }, step: number): HoldId {
  return `${placing.origin}.${placing.id}.${step}`;
}

/** The origin of a transaction that a member sends as itself, signed with its key in genesis. */
export function originOfMember(member: number): bigint {
  return 2n ** 62n + BigInt(member);
}
