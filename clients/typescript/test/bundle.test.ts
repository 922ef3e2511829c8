import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { test } from 'node:test';
import { BUNDLE, bundle } from '../scripts/bundle.ts';

test('the bundle that the gateway serves is built from these sources', async () => {
  const isFresh = (await readFile(BUNDLE, 'utf8')) === (await bundle());
  assert.ok(isFresh, 'the bundle is stale: run "npm run bundle" in clients/typescript, and commit it');
});
