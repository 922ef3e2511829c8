import { checked, count, hash, i64, list, publicKey, struct, u8, u16, union, type ValueOf } from '../codec/layout.ts';
import { hashOf } from '../crypto/hash.ts';
import { Path, rootFrom } from '../crypto/merkle.ts';
import { holds, wellFormed } from '../errors.ts';
import { UNIT } from '../ledger/asset.ts';
import type { Genesis } from '../ledger/genesis.ts';
import type { Account } from '../ledger/records.ts';
import { ProvenRecords, recordUnder } from './register.ts';
import { checkSeal, Seal, type Trail } from './seal.ts';

/** In place of a row's balance, once the account has moved to the register. */
const MOVED = -1n;

export const AccountRow = struct({ number: i64, member: u16, key: publicKey, balance: i64, entries: hash });

const ProvenRow = checked(
  struct({ level: u8, index: count, rows: list(u16, AccountRow), path: Path }),
  ({ level, rows }) => level === 0 && rows.length === 1,
  'the proof is not of one row',
);
type ProvenRow = ValueOf<typeof ProvenRow>;

/** An account, or that there is none, from wherever it is kept. */
export const AccountProof = union('kind of proof', 1, {
  table: struct({ proven: ProvenRow, seal: Seal }),
  register: struct({ number: i64, proven: ProvenRecords, seal: Seal }),
});
export type AccountProof = ValueOf<typeof AccountProof>;

/** Which account a proof claims to be of. */
export function subjectOf(proof: AccountProof): bigint {
  return proof.type === 'table' ? BigInt(proof.proven.index) : proof.number;
}

/** The account with that number, or undefined if it is proven that there is none. */
export function checkAccount(
  genesis: Genesis,
  number: bigint,
  proof: AccountProof,
  trail?: Trail,
): Account | undefined {
  holds(subjectOf(proof) === number, 'wrong-subject', `the proof is of account ${subjectOf(proof)}, not ${number}`);
  checkSeal(genesis, proof.seal, trail);
  if (proof.type === 'table') return rowUnder(proof.seal, proof.proven);
  const account = recordUnder(proof.seal, { type: 'account', number }, proof.proven);
  // A founding account that is not in the register is in the table, so this cannot show that one is missing.
  const isFounding = number >= 0n && number < proof.seal.state.accounts;
  wellFormed(account !== undefined || !isFounding, 'the account is in the table');
  return account;
}

function rowUnder({ state }: Seal, { index, rows: [row], path }: ProvenRow): Account {
  wellFormed(row !== undefined && row.balance !== MOVED, 'the row is no longer in use');
  holds(rootFrom(path, hashOf('leaf', AccountRow, row), index, state.accounts) === state.accountsRoot, 'bad-proof');
  const { key, ...shared } = row;
  const keys = { threshold: 1, keys: [key] };
  return { type: 'account', ...shared, asset: UNIT, status: 'open', issuer: false, keys, held: 0n };
}
