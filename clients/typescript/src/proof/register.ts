/**
 * The register is a binary Merkle trie, in which a record lies on the way that the hash of its key spells out, as high as
 * it can while being alone. A proof gives all the records of one subtree, so what is not among them does not exist.
 */
import type { Hex } from '../codec/bytes.ts';
import { list, struct, u16, type ValueOf } from '../codec/layout.ts';
import { hashOf, join, ZERO_HASH } from '../crypto/hash.ts';
import { Path } from '../crypto/merkle.ts';
import { holds } from '../errors.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { Filed, type FiledUnder, RecordKey } from '../ledger/records.ts';
import { checkSeal, Seal } from './seal.ts';

export const ProvenRecords = struct({ records: list(u16, Filed), path: Path });
export type ProvenRecords = ValueOf<typeof ProvenRecords>;

export const RecordProof = struct({ key: RecordKey, proven: ProvenRecords, seal: Seal });
export type RecordProof = ValueOf<typeof RecordProof>;

/** A record's way down the trie, as 256 noughts and ones. */
type Slot = string;
type Placed = { slot: Slot; leaf: Hex };

/** The record under that key, or undefined if it is proven that there is none. */
export function checkRecord<K extends RecordKey>(
  genesis: Genesis,
  key: K,
  proof: RecordProof,
): FiledUnder<K> | undefined {
  holds(slotOf(proof.key) === slotOf(key), 'wrong-subject', 'the proof is of another record');
  checkSeal(genesis, proof.seal);
  return recordUnder(proof.seal, key, proof.proven);
}

/** The seal must have been checked. */
export function recordUnder<K extends RecordKey>(seal: Seal, key: K, proven: ProvenRecords): FiledUnder<K> | undefined {
  const asked = slotOf(key);
  const depth = proven.path.length;
  const placed = proven.records.map((record) => ({ slot: slotOf(record), leaf: hashOf('leaf', Filed, record) }));
  const inOrderOnTheWay = placed.every(
    ({ slot }, at) => slot.startsWith(asked.slice(0, depth)) && slot > (placed[at - 1]?.slot ?? ''),
  );
  holds(inOrderOnTheWay, 'bad-proof');
  const root = proven.path.reduce(
    (node, sibling, above) => (asked[depth - 1 - above] === '1' ? join(sibling, node) : join(node, sibling)),
    subtree(placed, depth),
  );
  holds(root === seal.state.registerRoot, 'bad-proof');
  return proven.records.find((_, at) => placed[at]?.slot === asked) as FiledUnder<K> | undefined;
}

function subtree(placed: readonly Placed[], depth: number): Hex {
  if (placed.length <= 1) return placed[0]?.leaf ?? ZERO_HASH;
  const side = (bit: string) => placed.filter(({ slot }) => slot[depth] === bit);
  return join(subtree(side('0'), depth + 1), subtree(side('1'), depth + 1));
}

function slotOf(key: RecordKey): Slot {
  const bits = BigInt(`0x${hashOf('recordKey', RecordKey, key)}`);
  return bits.toString(2).padStart(256, '0');
}
