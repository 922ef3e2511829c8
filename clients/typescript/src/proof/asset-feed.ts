/**
 * An asset's feed. An entry does not name its asset, so a page's proof has all the entries of consecutive blocks, and the
 * executors' signatures on which of their accounts are in the asset.
 */
import {
  bytes,
  checked,
  converted,
  count,
  decode,
  encode,
  i32,
  list,
  rest,
  struct,
  u16,
  type ValueOf,
} from '../codec/layout.ts';
import { hashOf } from '../crypto/hash.ts';
import { MerkleTree, MultiPath, Path, provesAll, rootFrom } from '../crypto/merkle.ts';
import { holds, wellFormed } from '../errors.ts';
import type { AssetId } from '../ledger/asset.ts';
import { Entry, entryHash } from '../ledger/entry.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { AttestedKeys, checkAttested } from './list.ts';
import { BlockRecord, checkSeal, Seal } from './seal.ts';

const SLICE_ENTRIES = 4096;
const FULL_BYTES = 3 << 19;
const FULL_BLOCKS = 4096;

const Place = checked(
  struct({ height: count, index: i32 }),
  ({ height, index }) => height >= 1 && index >= 0,
  'no entry has that place',
);
type Place = ValueOf<typeof Place>;

const Entries = rest(Entry);
const Slice = struct({
  entries: converted(
    bytes(i32),
    (packed) => decode(Entries, packed),
    (entries) => encode(Entries, entries),
  ),
  path: Path,
});

export const AssetFeedProof = struct({
  from: Place,
  blocks: list(u16, BlockRecord),
  path: MultiPath,
  slices: list(u16, Slice),
  seal: Seal,
  holders: AttestedKeys,
});
export type AssetFeedProof = ValueOf<typeof AssetFeedProof>;

/** An entry, with the cursor of a reader that has had it. */
export type AssetEntry = Entry & { readonly nextCursor: string };

/** An asset's entries from a cursor on, with no gap and no repeat. There may be none, though more follow. */
export interface AssetFeedPage {
  readonly entries: readonly AssetEntry[];
  readonly nextCursor: string;
  /** Whether the ledger had later entries under the same seal, which may or may not be the asset's. */
  readonly hasMore: boolean;
}

/** Reads `HEIGHT-INDEX`, or `HEIGHT` for the start of a block. */
export function placeOf(cursor: string): Place {
  const [, height, index] = /^(\d{1,15})(?:-(\d{1,9}))?$/.exec(cursor) ?? [];
  wellFormed(height !== undefined, "the cursor of an asset's feed is HEIGHT or HEIGHT-INDEX");
  return Number(height) === 0 ? { height: 1, index: 0 } : { height: Number(height), index: Number(index ?? 0) };
}

export function checkAssetFeed(genesis: Genesis, asset: AssetId, cursor: string, proof: AssetFeedProof): AssetFeedPage {
  const { seal, holders } = proof;
  holds(textOf(proof.from) === textOf(placeOf(cursor)), 'wrong-subject', 'it is another page of a feed');
  checkSeal(genesis, seal);
  const { entries, next } = checkSpan(proof);
  const { selection, from } = holders;
  holds(selection.type === 'holders-among' && selection.asset === asset, 'wrong-subject', "it is another asset's feed");
  const asked = new Set(selection.accounts);
  const isWhole = from.type === 'account' && from.number === 0n && holders.next === undefined;
  // Below the seal's height, the executors might not yet have had one of the accounts.
  holds(
    isWhole && holders.floorHeight >= seal.attestation.height && entries.every(({ account }) => asked.has(account)),
    'withheld-entries',
  );
  checkAttested(genesis, seal, holders);
  const inAsset = new Set(holders.keys.flatMap((key) => (key.type === 'account' ? key.number : [])));
  return {
    entries: entries.filter(({ account }) => inAsset.has(account)),
    nextCursor: textOf(next),
    hasMore: next.height <= seal.attestation.height,
  };
}

function checkSpan(proof: AssetFeedProof): { entries: AssetEntry[]; next: Place } {
  const { from, blocks, path, slices, seal } = proof;
  const leaves = blocks.map((block, at) => ({ index: from.height - 1 + at, hash: hashOf('leaf', BlockRecord, block) }));
  holds(provesAll(path, leaves, seal.attestation.height, seal.state.historyRoot), 'false-entries');
  const due = slicesDue(proof);
  const entries = slices.flatMap((slice) => {
    const turn = due.next().value;
    holds(turn !== undefined, 'false-entries');
    const { block, index } = turn;
    const { root } = new MerkleTree(slice.entries.map(entryHash));
    const reached = rootFrom(slice.path, root, index / SLICE_ENTRIES, Math.ceil(block.entries / SLICE_ENTRIES));
    holds(
      reached === block.entriesRoot && slice.entries.length === Math.min(SLICE_ENTRIES, block.entries - index),
      'false-entries',
    );
    return slice.entries
      .map((entry, at) => ({ ...entry, nextCursor: textOf({ height: block.height, index: index + at + 1 }) }))
      .slice(block.height === from.height ? Math.max(0, from.index - index) : 0);
  });
  const lacking = due.next().value;
  const after = blocks.length === 0 ? from : { height: from.height + blocks.length, index: 0 };
  const next = lacking ? { height: lacking.block.height, index: lacking.index } : after;
  const isFull = () => slices.reduce((sum, slice) => sum + encode(Entries, slice.entries).length, 0) >= FULL_BYTES;
  holds(
    next.height > seal.attestation.height || next.height - from.height === FULL_BLOCKS || isFull(),
    'withheld-entries',
  );
  return { entries, next };
}

/** The block and first index of each slice that the span must have, until it is full. */
function* slicesDue({
  from,
  blocks,
}: AssetFeedProof): Generator<{ block: ValueOf<typeof BlockRecord>; index: number }, undefined> {
  for (const block of blocks) {
    const first = block.height === from.height ? from.index - (from.index % SLICE_ENTRIES) : 0;
    for (let index = first; index < block.entries; index += SLICE_ENTRIES) yield { block, index };
  }
}

function textOf({ height, index }: Place): string {
  return `${height}-${index}`;
}
