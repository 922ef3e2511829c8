/** What the register holds: accounts, assets, holds, and each member's book, catalogue, key logs and daily counters. */

import type { Hex } from '../codec/bytes.ts';
import {
  checked,
  converted,
  count,
  decode,
  encode,
  flag,
  hash,
  i32,
  i64,
  i128,
  type Layout,
  list,
  oneOf,
  struct,
  u8,
  u16,
  union,
  type ValueOf,
} from '../codec/layout.ts';
import { wellFormed } from '../errors.ts';
import { AssetId, Goods } from './asset.ts';
import { KeyLog } from './claim.ts';
import type { Genesis } from './genesis.ts';
import { TransactionKey } from './id.ts';
import { IssuerPowers } from './issuer-powers.ts';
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

const FROZEN_BY_ISSUER = 4;
const CONSENT_WITHDRAWN = 8;

/** What the asset's issuer has set on an account shares one byte with the status that the account's member has set. */
const AccountFields = converted(
  struct({
    number: i64,
    member: u16,
    asset: AssetId,
    status: u8,
    issuer: flag,
    keys: Keyring,
    balance: i64,
    held: i64,
    entries: hash,
  }),
  (account) =>
    ({
      ...account,
      status: decode(AccountStatus, Uint8Array.of(account.status & ~(FROZEN_BY_ISSUER | CONSENT_WITHDRAWN))),
      frozenByIssuer: (account.status & FROZEN_BY_ISSUER) !== 0,
      consentWithdrawn: (account.status & CONSENT_WITHDRAWN) !== 0,
    }) as const,
  (account) => ({
    ...account,
    status:
      decode(u8, encode(AccountStatus, account.status)) |
      (account.frozenByIssuer ? FROZEN_BY_ISSUER : 0) |
      (account.consentWithdrawn ? CONSENT_WITHDRAWN : 0),
  }),
);

/** Which members may hold an asset. */
const Consents = struct({
  restricted: flag,
  members: checked(
    list(u8, struct({ member: u16, consent: oneOf('kind of consent', 1, ['given', 'withdrawn']) })),
    (all) => all.every(({ member }, index) => member > (all[index - 1]?.member ?? -1)),
    "an asset's consents are out of order",
  ),
});

const AssetTail = struct({ goods: Goods, issuer: i64, issued: i128 });

/** Only an asset whose issuer has the power of consent has bytes for its consents. */
const AssetFields: Layout<
  Readonly<{ id: AssetId; powers: IssuerPowers; consents: ValueOf<typeof Consents> }> & ValueOf<typeof AssetTail>
> = {
  read(input) {
    const id = AssetId.read(input);
    const powers = IssuerPowers.read(input);
    const consents = powers.includes('consent') ? Consents.read(input) : { restricted: false, members: [] };
    return { id, powers, consents, ...AssetTail.read(input) };
  },
  write(asset, output) {
    AssetId.write(asset.id, output);
    IssuerPowers.write(asset.powers, output);
    if (asset.powers.includes('consent')) Consents.write(asset.consents, output);
    AssetTail.write(asset, output);
  },
};

export const RecordKey = union(
  'kind of record',
  1,
  {
    account: struct({ number: i64 }),
    asset: struct({ id: AssetId }),
    hold: struct({ id: HoldId }),
    book: struct({ member: u16 }),
    catalogue: struct({ member: u16 }),
    'key-log': struct({ member: u16, log: KeyLog }),
    counters: struct({ member: u16, group: u8 }),
    ticket: struct({ name: hash }),
    returns: struct({ account: i64, sequence: count }),
  },
  { ticket: 8 },
);
export type RecordKey = ValueOf<typeof RecordKey>;

/** A record begins with the fields of its key, and so can be written as a `RecordKey` too. */
export const RegisterRecord = union(
  'kind of record',
  1,
  {
    account: AccountFields,
    asset: AssetFields,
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
    counters: struct({
      member: u16,
      group: u8,
      counters: checked(
        list(u8, struct({ name: i64, total: i64, endsMillis: i64 })),
        (all) => all.length <= 32,
        'a group has at most 32 counters',
      ),
    }),
    ticket: struct({ name: hash, deadlineMillis: count, member: u16, user: TransactionKey }),
    returns: struct({
      account: i64,
      sequence: count,
      member: u16,
      returned: i64,
      closesAccount: flag,
      closesMember: flag,
    }),
  },
  { ticket: 8 },
);
export type RegisterRecord = ValueOf<typeof RegisterRecord>;

export type RecordUnder<K extends RecordKey> = Extract<RegisterRecord, { type: K['type'] }>;

/** `balance` is what it can spend, and `held` lies apart from that. `entries` is the hash of its latest entry. */
export type Account = Extract<RegisterRecord, { type: 'account' }>;
/** `issued` is the sum of all its balances and holds. */
export type Asset = Extract<RegisterRecord, { type: 'asset' }>;
export type Hold = Extract<RegisterRecord, { type: 'hold' }>;
/** `entries` is the length of the member's feed. `accounts` and the active `holds` count against its limits in genesis. */
export type MemberBook = Extract<RegisterRecord, { type: 'book' }>;
export type TicketUse = Extract<RegisterRecord, { type: 'ticket' }>;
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
