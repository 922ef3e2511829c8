import assert from 'node:assert/strict';
import { test } from 'node:test';
import { fromHex, verifySignature } from '../src/index.ts';
import { rowsOf } from './vectors.ts';

test("every edge case of Ed25519 gets the ledger's verdict", () => {
  const cases = rowsOf('ledger/crypto/src/test/resources/granary/protocol/crypto/ed25519.csv');
  assert.ok(cases.length >= 65);
  for (const [name, verdict, key = '', message = '', signature = ''] of [...cases, ...cases]) {
    assert.equal(verifySignature(key, fromHex(message), signature) ? 'accept' : 'reject', verdict, name);
  }
});
