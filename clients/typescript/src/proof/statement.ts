import { checked, count, i32, list, optional, struct, type ValueOf } from '../codec/layout.ts';
import { ZERO_HASH } from '../crypto/hash.ts';
import { holds, wellFormed } from '../errors.ts';
import type { AssetId } from '../ledger/asset.ts';
import { Entry, entryHash } from '../ledger/entry.ts';
import type { Genesis } from '../ledger/genesis.ts';
import type { Account } from '../ledger/records.ts';
import { checkEntries, ProvenEntry } from './feed.ts';
import { checkRecord, provenAccount, RecordProof } from './register.ts';
import { checkSeal, isAnachronism, ProvenBlock, Seal, type Trail } from './seal.ts';

export const EntryProof = struct({ proven: ProvenEntry, block: ProvenBlock, seal: Seal });

export const StatementProof = checked(
  struct({
    fromMillis: count,
    toMillis: count,
    account: RecordProof,
    asset: RecordProof,
    // From the last entry before the period, or else the account's first, to the last in the period.
    chain: list(i32, Entry),
    later: optional(EntryProof),
  }),
  ({ fromMillis, toMillis }) => fromMillis >= 0 && fromMillis <= toMillis,
  'the period ends before it begins',
);
export type StatementProof = ValueOf<typeof StatementProof>;

/** What an account can spend, and what is held apart from that. */
export interface Position {
  readonly balance: bigint;
  readonly held: bigint;
}

/** Everything that happened to an account from `fromMillis` up to, but not including, `toMillis`. */
export interface Statement {
  /** As it stood under the seal, which may be long after the period. */
  readonly account: Account;
  readonly scale: number;
  readonly fromMillis: number;
  readonly toMillis: number;
  readonly opening: Position;
  readonly entries: readonly Entry[];
  readonly closing: Position;
}

/** Each entry holds the hash of the one before, so only the end of the chain needs a path to a seal. */
export function checkStatement(genesis: Genesis, proof: StatementProof, trail?: Trail): Statement {
  const { fromMillis, toMillis, chain } = proof;
  const account = provenAccount(genesis, proof.account, trail);
  const scale = provenScale(genesis, account.asset, proof.asset);
  trail?.(`account ${account.number} is in that state`);
  const later = checkEnd(genesis, account, proof);
  trail?.(later ? "the account's next entry lies after the period" : 'the account has had no entry since the period');
  checkChain(proof, later?.previous ?? account.entries);
  checkDates(genesis, proof);
  trail?.('the entries form an unbroken chain from there back to before the period');

  const entries = chain.filter((entry) => entry.timeMillis >= fromMillis);
  const { balance, held } = chain.at(-1) ?? (later ? before(later) : account);
  const closing = { balance, held };
  return { account, scale, fromMillis, toMillis, opening: entries[0] ? before(entries[0]) : closing, entries, closing };
}

/** What a statement and a payee's receipt have in common. */
type ChainProof = Pick<StatementProof, 'account' | 'asset' | 'chain' | 'later'>;

export function sealsOf({ account, asset, later }: ChainProof): Seal[] {
  return [account.seal, asset.seal, ...(later ? [later.seal] : [])];
}

/** No entry may be dated after the seal from which the chain hangs. */
export function checkDates(genesis: Genesis, { account, chain, later }: ChainProof): void {
  const { timeMillis } = (later ?? account).seal.attestation;
  holds(!chain.some((entry) => isAnachronism(genesis, entry.timeMillis, timeMillis)), 'false-entries');
}

export function provenScale(genesis: Genesis, id: AssetId, proof: RecordProof): number {
  const asset = checkRecord(genesis, { type: 'asset', id }, proof);
  wellFormed(asset !== undefined, "the asset is not the account's");
  return asset.goods.scale;
}

/** An entry after the period proves where it ends. Without one, the account must be seen at or after that end. */
function checkEnd(genesis: Genesis, account: Account, { later, toMillis, account: proof }: StatementProof) {
  if (later === undefined) {
    holds(proof.seal.attestation.timeMillis >= toMillis - 1, 'withheld-entries');
    return undefined;
  }
  const { entry } = later.proven;
  holds(entry.account === account.number && entry.timeMillis >= toMillis, 'bad-proof');
  checkSeal(genesis, later.seal);
  checkEntries(genesis, later.seal, later.block, [later.proven]);
  return entry;
}

function checkChain({ chain, fromMillis, toMillis }: StatementProof, head: string): void {
  const start = chain.reduceRight((expected, entry, at) => {
    const belongs = entry.timeMillis < toMillis && (at === 0 || entry.timeMillis >= fromMillis);
    holds(belongs && entryHash(entry) === expected, 'false-entries');
    return entry.previous;
  }, head);
  holds(start === ZERO_HASH || (chain[0] !== undefined && chain[0].timeMillis < fromMillis), 'withheld-entries');
}

function before(entry: Entry): Position {
  return { balance: entry.balance - entry.amount, held: entry.held - entry.heldAmount };
}
