/** The files that the Java tests read too. */
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { fromHex, toUtf8 } from '../src/codec/bytes.ts';
import { Genesis, type Signer, signerFromSeed } from '../src/index.ts';

export function repositoryFile(path: string): string {
  return readFileSync(new URL(`../../../${path}`, import.meta.url), 'utf8');
}

export function rowsOf(path: string): string[][] {
  const [, ...lines] = repositoryFile(path).trim().split('\n');
  return lines.map((line) => line.split(','));
}

export const GENESIS_JSON = repositoryFile('docs/vectors/genesis.json');
export const GENESIS = Genesis.inspect(GENESIS_JSON).genesis;
const VECTORS = new Map(rowsOf('docs/vectors/layouts.csv').map(([name = '', hex = '']) => [name, hex]));

export function vector(name: string): Uint8Array {
  const hex = VECTORS.get(name);
  assert.ok(hex !== undefined, `there is no vector ${name}`);
  return fromHex(hex);
}

/** The first of that layout whose name starts so. */
export function tradeVector(layout: string, name: string): Uint8Array {
  const hex = rowsOf('docs/vectors/trade.csv').find((row) => row[0] === layout && row[1]?.startsWith(name))?.[3];
  assert.ok(hex !== undefined, `there is no vector of ${layout} ${name}`);
  return fromHex(hex);
}

/** A feed's or a statement's proof. */
export function historyVector(name: string): Uint8Array {
  const hex = rowsOf('docs/vectors/statements.csv').find((row) => row[0] === name)?.[2];
  assert.ok(hex !== undefined, `there is no vector ${name}`);
  return fromHex(hex);
}

/** The private key is the name, padded with zeros. */
export function sampleKey(name: string): Signer {
  return signerFromSeed(toUtf8(name.padEnd(32, '\0')));
}
