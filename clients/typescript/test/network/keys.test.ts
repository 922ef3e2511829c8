import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { test } from 'node:test';
import { GatewayLiedError, GranaryClient, NoAnswerError, writeReceiptFile } from '../../src/index.ts';
import { DIR, fileWith, GENESIS_FILE, gateway, genesis, granary, PATIENTLY } from './network.ts';

const token = await readFile(join(DIR, 'gateway/token'), 'utf8');
const newPayer = (send = fetch) => new GranaryClient({ genesis, gateway, token, fetch: send });

test('a key pays once from any number of clients, and its receipt is the one that Java checks', async () => {
  const order = { from: 611n, to: 612n, amount: 75n, reference: 'Invoice 9' };
  const key = 'typescript "9"/a b';
  const unused = await newPayer().keyOutcome(key, PATIENTLY);
  assert.ok('cause' in unused && unused.cause instanceof NoAnswerError && unused.cause.problem?.status === 404);

  const answers = await Promise.all([1, 2, 3].map(() => newPayer().transfer(key, order, PATIENTLY)));
  const reader = newPayer();
  const asked = await reader.keyOutcome(key, PATIENTLY);

  assert.ok(asked.status === 'settled');
  for (const answer of answers) assert.deepEqual('key' in answer && answer.key, asked.key);
  assert.equal((await reader.account(612n, PATIENTLY)).value?.balance, 1_000_075n);
  const file = await fileWith('keyed.json', writeReceiptFile(genesis, asked.transaction, asked.receipt));
  assert.match(await granary('verify', file, '--genesis', GENESIS_FILE), /Genuine/);
});

test('the receipt of another payment is a lie', async () => {
  const order = { from: 613n, to: 614n, amount: 5n };
  assert.equal((await newPayer().transfer('typescript-other', order, PATIENTLY)).status, 'settled');
  const lying: typeof fetch = (url, init) =>
    init?.method === 'POST'
      ? fetch(`${gateway}/v1/keys/typescript-other`, { headers: { Authorization: `Bearer ${token.trim()}` } })
      : fetch(url, init);

  const answer = await newPayer(lying).transfer('typescript-new', { ...order, amount: 6n }, PATIENTLY);

  assert.ok('cause' in answer && answer.cause instanceof GatewayLiedError);
});
