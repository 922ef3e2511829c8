/** Checks of the `proof` that a gateway's answers carry. They know no floor and no clock: look at the reading's height. */
import { fromBase64 } from '../codec/bytes.ts';
import { decode } from '../codec/layout.ts';
import type { AssetId } from '../ledger/asset.ts';
import type { Genesis } from '../ledger/genesis.ts';
import type { Account, RecordKey, RecordUnder } from '../ledger/records.ts';
import { type AssetFeedPage, AssetFeedProof, checkAssetFeed } from './asset-feed.ts';
import { checkFeed, type FeedPage, FeedProof } from './feed.ts';
import { checkList, type Listed, type ListPage, ListProof, type Selection } from './list.ts';
import { checkRecord, RecordProof } from './register.ts';
import { isHistoric, type Seal } from './seal.ts';
import { checkStatement, type Statement, StatementProof, sealsOf } from './statement.ts';

/** What was so at one height, and the proof of it, which anybody can check with the genesis file. */
export interface Reading<T> {
  readonly value: T;
  readonly height: number;
  readonly timeMillis: number;
  readonly seal: Seal;
  readonly proof: Uint8Array;
  /** Set if the proof rests on keys that have retired. A client gives no such reading. */
  readonly historic?: true;
}

/** @param proof its bytes, or those in base64. Throws ProofError or MalformedError unless it holds. */
export function verifyAccount(
  genesis: Genesis,
  number: bigint | number,
  proof: Uint8Array | string,
): Reading<Account | undefined> {
  return verifyRecord(genesis, { type: 'account', number: BigInt(number) }, proof);
}

/** The same for any record, such as `{ type: 'asset', id: 'USD@41' }`. */
export function verifyRecord<K extends RecordKey>(
  genesis: Genesis,
  key: K,
  proof: Uint8Array | string,
): Reading<RecordUnder<K> | undefined> {
  const bytes = bytesOf(proof);
  const decoded = decode(RecordProof, bytes);
  return reading(genesis, checkRecord(genesis, key, decoded), decoded.seal, bytes);
}

export function verifyFeedPage(
  genesis: Genesis,
  member: number,
  cursor: number,
  proof: Uint8Array | string,
): Reading<FeedPage> {
  const bytes = bytesOf(proof);
  const decoded = decode(FeedProof, bytes);
  return reading(genesis, checkFeed(genesis, member, cursor, decoded), decoded.book.seal, bytes);
}

export function verifyAssetFeedPage(
  genesis: Genesis,
  asset: AssetId,
  cursor: string,
  proof: Uint8Array | string,
): Reading<AssetFeedPage> {
  const bytes = bytesOf(proof);
  const decoded = decode(AssetFeedProof, bytes);
  return reading(genesis, checkAssetFeed(genesis, asset, cursor, decoded), decoded.seal, bytes);
}

/** The page is complete as of its own `floorHeight`, which may be lower than the reading's height. */
export function verifyListPage<S extends Selection>(
  genesis: Genesis,
  selection: S,
  cursor: string | undefined,
  proof: Uint8Array | string,
): Reading<ListPage<Listed<S>>> {
  const bytes = bytesOf(proof);
  const decoded = decode(ListProof, bytes);
  return reading(genesis, checkList(genesis, selection, cursor, decoded), decoded.seal, bytes);
}

/** Whose statement it is, and of what period, is for the caller to look at. */
export function verifyStatement(genesis: Genesis, proof: Uint8Array | string): Reading<Statement> {
  const bytes = bytesOf(proof);
  const decoded = decode(StatementProof, bytes);
  return reading(genesis, checkStatement(genesis, decoded), decoded.account.seal, bytes, sealsOf(decoded));
}

function reading<T>(genesis: Genesis, value: T, seal: Seal, proof: Uint8Array, all = [seal]): Reading<T> {
  return {
    value,
    height: seal.attestation.height,
    timeMillis: seal.attestation.timeMillis,
    seal,
    proof,
    ...(isHistoric(genesis, all) && { historic: true }),
  };
}

function bytesOf(proof: Uint8Array | string): Uint8Array {
  return typeof proof === 'string' ? fromBase64(proof) : proof;
}
