import assert from 'node:assert/strict';
import { test } from 'node:test';
import { verifyingAside } from '../src/crypto/ed25519.ts';
import { fromHex } from '../src/index.ts';
import { rowsOf } from './vectors.ts';

// This has a file of its own, and so a process in which no signature is remembered yet.
test("every edge case of Ed25519 gets the ledger's verdict on Node's other threads, also twice at once", async () => {
  const cases = rowsOf('ledger/crypto/src/test/resources/granary/protocol/crypto/ed25519.csv');
  await Promise.all(
    [...cases, ...cases].map(async ([name, verdict, key = '', message = '', signature = '']) => {
      const valid = await verifyingAside((verify) => verify(key, fromHex(message), signature));
      assert.equal(valid ? 'accept' : 'reject', verdict, name);
    }),
  );
});
