/**
 * The register is one Merkle tree of all the records. Each leaf also names the next higher stored key, and the highest
 * names the lowest. So one leaf shows what is stored under a key, or that nothing is.
 */
import { type Hex, toHex } from '../codec/bytes.ts';
import { checked, encode, i32, list, struct, u8, u16, type ValueOf } from '../codec/layout.ts';
import { hashOf } from '../crypto/hash.ts';
import { MerkleTree, Path, rootFrom } from '../crypto/merkle.ts';
import { holds, wellFormed } from '../errors.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { type Account, RecordKey, type RecordUnder, RegisterRecord } from '../ledger/records.ts';
import { checkSeal, Seal, type Trail } from './seal.ts';

const MAX_LEVEL = 12;

export const RegisterLeaf = struct({ next: RecordKey, record: RegisterRecord });
export type RegisterLeaf = ValueOf<typeof RegisterLeaf>;

/** The leaves in the `2^level` slots from `index * 2^level` on, and the path from their subtree to the root. */
export const ProvenRecords = checked(
  struct({ level: u8, index: i32, leaves: list(u16, RegisterLeaf), path: Path }),
  ({ level, index }) => level <= MAX_LEVEL && index >= 0 && index < 2 ** (31 - level),
  'no such range of leaves',
);
export type ProvenRecords = ValueOf<typeof ProvenRecords>;

export const RecordProof = struct({ key: RecordKey, proven: ProvenRecords, seal: Seal });
export type RecordProof = ValueOf<typeof RecordProof>;

/** The record under that key, or undefined if it is proven that there is none. */
export function checkRecord<K extends RecordKey>(
  genesis: Genesis,
  key: K,
  proof: RecordProof,
  trail?: Trail,
): RecordUnder<K> | undefined {
  const asked = bytesOf(key);
  holds(bytesOf(proof.key) === asked, 'wrong-subject', 'the proof is of another record');
  const { level, leaves } = proof.proven;
  const leaf = level === 0 && leaves.length === 1 ? leaves[0] : undefined;
  wellFormed(leaf !== undefined && covers(leaf, asked), 'the proof is not of the leaf that covers its key');
  checkSeal(genesis, proof.seal, trail);
  checkLeaves(proof.seal, proof.proven);
  return bytesOf(leaf.record) === asked ? (leaf.record as RecordUnder<K>) : undefined;
}

/** For a file that says itself which account it is about. */
export function provenAccount(genesis: Genesis, proof: RecordProof, trail?: Trail): Account {
  const record = checkRecord(genesis, proof.key, proof, trail);
  wellFormed(record?.type === 'account', 'the account is not shown to exist');
  return record;
}

/** Throws unless these are exactly the leaves of their range. The seal must have been checked. */
export function checkLeaves({ state }: Seal, { level, index, leaves, path }: ProvenRecords): void {
  const width = 2 ** level;
  holds(leaves.length === Math.max(0, Math.min(width, state.records - index * width)), 'bad-proof');
  if (leaves.length === 0) {
    holds(path.length === 0, 'bad-proof');
    return;
  }
  const subtree = new MerkleTree(leaves.map((leaf) => hashOf('leaf', RegisterLeaf, leaf))).root;
  holds(rootFrom(path, subtree, index, Math.ceil(state.records / width)) === state.registerRoot, 'bad-proof');
}

/** Whether the key is the leaf's own, or lies in the gap after it. */
export function covers(leaf: RegisterLeaf, key: Hex): boolean {
  const [own, next] = [bytesOf(leaf.record), bytesOf(leaf.next)];
  return own < next ? own <= key && key < next : own <= key || key < next;
}

/** Keys sort as their bytes do, and so as these strings do. */
export function bytesOf(key: RecordKey): Hex {
  return toHex(encode(RecordKey, key));
}
