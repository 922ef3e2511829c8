/** Makes the drafts that `DraftVectorsTest` reads too. Set REWRITE_VECTORS=1 to publish them anew. */
import assert from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { toUtf8 } from '../src/codec/bytes.ts';
import { encode } from '../src/codec/layout.ts';
import { ZERO_HASH } from '../src/crypto/hash.ts';
import { Draft, newBody, type Operation, plainWords, toBase64 } from '../src/index.ts';
import type { RegisterRecord } from '../src/ledger/records.ts';
import { Body } from '../src/ledger/transaction.ts';
import { registerOf } from './sample-ledger.ts';
import { GENESIS, repositoryFile, sampleKey } from './vectors.ts';

const ID = '01a3185c-5000-7000-8000-000000000001';
const MEMBER_0 = 2n ** 62n;
const keysOf = (name: string) => ({ threshold: 1, keys: [sampleKey(name).publicKey] });
const FARMERS = { type: 'account', member: 0, asset: 'UNIT@0', status: 'open', issuer: false } as const;
const RECORDS: RegisterRecord[] = [
  ...[0n, 2n, 4n].map((number) => ({
    ...FARMERS,
    number,
    keys: keysOf('farmer'),
    balance: 50n,
    held: 0n,
    entries: ZERO_HASH,
    frozenByIssuer: false,
    consentWithdrawn: false,
  })),
  {
    type: 'asset',
    id: 'UNIT@0',
    goods: { type: 'currency', name: 'units', scale: 0 },
    issuer: 0n,
    issued: 150n,
    powers: [],
    consents: { restricted: false, members: [] },
  },
];
const pay = (from: bigint): Operation => ({ type: 'transfer', from, to: 4n, amount: 1n });
const OPEN: Operation = { type: 'open-account', account: 0n, asset: 'UNIT@0', keys: keysOf('drafter') };

function fileOf(origin: bigint, ...operations: Operation[]): string {
  const signers = ['farmer', 'member:0'].map((name) => sampleKey(name).publicKey);
  return JSON.stringify({
    format: 'granary-draft-1',
    network: GENESIS.network,
    body: toBase64(encode(Body, newBody(GENESIS, { id: ID, origin, signers, operations }))),
    signatures: [],
    proofs: { records: RECORDS.map((record, slot) => toBase64(registerOf(RECORDS)(record, slot))) },
  });
}

const DRAFTS = [
  ['the origin pays', 'account 2', fileOf(2n, pay(2n))],
  ['the origin pays second', 'account 0', fileOf(0n, pay(2n), pay(0n))],
  ['the origin opens an account', 'Prairie Cooperative (member 0)', fileOf(MEMBER_0, OPEN, pay(2n))],
  ['the origin is a bystander under the same key', 'refused', fileOf(0n, pay(2n))],
  ['the origin is only paid', 'refused', fileOf(4n, pay(2n))],
  ['the origin is a member that does nothing', 'refused', fileOf(MEMBER_0, pay(2n))],
  ['the origin is said to be opened', 'refused', fileOf(0n, OPEN, pay(2n), pay(0n))],
  ['the origin is said to be opened after it has paid', 'refused', fileOf(0n, pay(0n), pay(2n), OPEN)],
] as const;

test('the drafts are the published ones', () => {
  const rows = DRAFTS.map(([name, origin, file]) => `${name},${origin},${toBase64(toUtf8(file))}\n`);
  const csv = `name,origin,file\n${rows.join('')}`;
  if (process.env.REWRITE_VECTORS) writeFileSync(new URL('../../../docs/vectors/drafts.csv', import.meta.url), csv);

  assert.equal(repositoryFile('docs/vectors/drafts.csv'), csv);
});

for (const [name, origin, file] of DRAFTS) {
  test(`${name}: ${origin}`, () => {
    const firstLine = () => plainWords(Draft.parse(GENESIS, file)).text.split('\n')[0];
    if (origin === 'refused') assert.throws(firstLine, /its origin is not one of its parties/);
    else assert.equal(firstLine(), `Transaction ${ID} of ${origin}`);
  });
}
