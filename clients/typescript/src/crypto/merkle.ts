/** Trees in the shape of RFC 6962: neighbours are paired level by level, and a node without one moves up unchanged. */
import type { Hex } from '../codec/bytes.ts';
import { hash, i32, list, u8, type ValueOf } from '../codec/layout.ts';
import { join, ZERO_HASH } from './hash.ts';

const REMEMBERED_JOINS = 4096;
const joinsByLeft = new Map<Hex, { readonly right: Hex; readonly parent: Hex }>();

/** The siblings on the way from a leaf to the root, lowest first. */
export const Path = list(u8, hash);
export type Path = ValueOf<typeof Path>;

/**
 * Undefined if no path of this length starts at that index in a tree of that size. A path pins the leaf's index only if
 * the number of leaves comes from something that is signed.
 */
export function rootFrom(path: Path, leaf: Hex, index: number, leaves: number): Hex | undefined {
  if (index < 0 || index >= leaves) return undefined;
  let node = leaf;
  let used = 0;
  for (let at = index, last = leaves - 1; last > 0; at = half(at), last = half(last)) {
    if (neighbourOf(at) <= last) {
      const sibling = path[used++];
      if (sibling === undefined) return undefined;
      node = at % 2 === 0 ? joinAgain(node, sibling) : joinAgain(sibling, node);
    }
  }
  return used === path.length ? node : undefined;
}

/** The receipts of one block share most of their paths. */
function joinAgain(left: Hex, right: Hex): Hex {
  const known = joinsByLeft.get(left);
  if (known?.right === right) return known.parent;
  const parent = join(left, right);
  if (joinsByLeft.size >= REMEMBERED_JOINS) joinsByLeft.clear();
  joinsByLeft.set(left, { right, parent });
  return parent;
}

/** One proof for many leaves: the siblings that they do not give themselves, from the lowest level up and left to right. */
export const MultiPath = list(i32, hash);

/** Whether the indexes rise, and a tree of so many leaves has these hashes there. */
export function provesAll(
  path: Path,
  given: readonly { index: number; hash: Hex }[],
  leaves: number,
  root: Hex,
): boolean {
  if (!given.every(({ index }, at) => index > (given[at - 1]?.index ?? -1) && index < leaves)) return false;
  let nodes = new Map(given.map((leaf) => [leaf.index, leaf.hash]));
  let used = 0;
  for (let last = leaves - 1; last > 0; last = half(last)) {
    const parents = new Map<number, Hex>();
    for (const [at, node] of nodes) {
      if (parents.has(half(at))) continue;
      if (neighbourOf(at) > last) {
        parents.set(half(at), node);
        continue;
      }
      const sibling = nodes.get(neighbourOf(at)) ?? path[used++];
      if (sibling === undefined) return false;
      parents.set(half(at), at % 2 === 0 ? join(node, sibling) : join(sibling, node));
    }
    nodes = parents;
  }
  return used === path.length && (nodes.size === 0 || nodes.get(0) === root);
}

export class MerkleTree {
  readonly root: Hex;
  readonly #levels: (readonly Hex[])[] = [];

  constructor(leaves: readonly Hex[]) {
    let level = leaves;
    for (; level.length > 1; level = above(level)) this.#levels.push(level);
    this.root = level[0] ?? ZERO_HASH;
  }

  path(leaf: number): Path {
    return this.#levels.flatMap((level, height) => level[neighbourOf(leaf >> height)] ?? []);
  }
}

function above(level: readonly Hex[]): Hex[] {
  return level.flatMap((left, at) => {
    if (at % 2 === 1) return [];
    const right = level[at + 1];
    return right === undefined ? left : join(left, right);
  });
}

// Bitwise operators would cut a height to 32 bits.
function half(index: number): number {
  return Math.floor(index / 2);
}

function neighbourOf(index: number): number {
  return index % 2 === 0 ? index + 1 : index - 1;
}
