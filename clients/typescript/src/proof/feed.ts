import { checked, count, i32, list, struct, u16, type ValueOf } from '../codec/layout.ts';
import { Path, rootFrom } from '../crypto/merkle.ts';
import { holds } from '../errors.ts';
import { Entry, entryHash } from '../ledger/entry.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { checkRecord, RecordProof } from './register.ts';
import { checkBlock, isAnachronism, ProvenBlock, type Seal } from './seal.ts';

const PAGE_ENTRIES = 1024;

export const ProvenEntry = struct({ entry: Entry, index: i32, path: Path });
export type ProvenEntry = ValueOf<typeof ProvenEntry>;

const BlockEntries = struct({
  block: ProvenBlock,
  entries: checked(list(u16, ProvenEntry), (entries) => entries.length > 0, 'a block is shown without entries'),
});

export const FeedProof = struct({
  member: u16,
  cursor: checked(count, (cursor) => cursor >= 0, 'a cursor is not negative'),
  blocks: list(u16, BlockEntries),
  book: RecordProof,
});
export type FeedProof = ValueOf<typeof FeedProof>;

/** A member's entries from a cursor on, with no gap and no repeat. */
export interface FeedPage {
  readonly entries: readonly Entry[];
  readonly nextCursor: number;
  /** Whether there were more entries under the same seal. */
  readonly hasMore: boolean;
}

export function checkFeed(genesis: Genesis, member: number, cursor: number, proof: FeedProof): FeedPage {
  holds(proof.member === member && proof.cursor === cursor, 'wrong-subject', 'it is another page of a feed');
  const length = checkRecord(genesis, { type: 'book', member }, proof.book)?.entries ?? 0;
  const entries = proof.blocks.flatMap((proven) =>
    checkEntries(genesis, proof.book.seal, proven.block, proven.entries),
  );
  const areInSequence = entries.every((entry, at) => entry.member === member && entry.sequence === cursor + at);
  holds(areInSequence, 'false-entries');
  // The member's book says how long its feed is, so a tail that is withheld shows too.
  holds(entries.length === Math.min(PAGE_ENTRIES, Math.max(0, length - cursor)), 'withheld-entries');
  const nextCursor = cursor + entries.length;
  return { entries, nextCursor, hasMore: nextCursor < length };
}

/** The seal must have been checked. */
export function checkEntries(
  genesis: Genesis,
  seal: Seal,
  block: ProvenBlock,
  proven: readonly ProvenEntry[],
): Entry[] {
  checkBlock(genesis, seal, block);
  return proven.map(({ entry, index, path }) => {
    holds(rootFrom(path, entryHash(entry), index, block.record.entries) === block.record.entriesRoot, 'bad-proof');
    holds(!isAnachronism(genesis, entry.timeMillis, block.record.timeMillis), 'bad-proof');
    return entry;
  });
}
