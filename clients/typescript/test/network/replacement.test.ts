/** Replaces every node, so the files that run after this one test the gateway and the console in a later epoch. */
import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { test } from 'node:test';
import {
  GranaryClient,
  newTransactionId,
  verifyReceiptFile,
  verifyStatementFile,
  writeReceiptFile,
} from '../../src/index.ts';
import { DIR, fileWith, GENESIS_FILE, gateway, genesis, granary, PATIENTLY, payment } from './network.ts';

test('a client and its gateway follow the handover, and an old payment is proven again', async () => {
  const founding = genesis.withHandovers([]);
  const token = await readFile(join(DIR, 'gateway/token'), 'utf8');
  const client = new GranaryClient({ genesis, gateway, token });
  const pay = async () => {
    const answer = await client.transfer('before-the-boundary', { from: 621n, to: 622n, amount: 9n }, PATIENTLY);
    assert.ok(answer.status === 'settled', 'cause' in answer ? answer.cause.message : answer.status);
    return writeReceiptFile(genesis, answer.transaction, answer.receipt);
  };
  const verify = async (text: string, ...more: string[]) =>
    granary('verify', await fileWith('epochs.json', text), '--genesis', GENESIS_FILE, ...more);
  const get = async (path: string) => (await fetch(gateway + path)).text();
  const before = await pay();

  await granary(
    'amend',
    '--dir',
    DIR,
    ...['ordering', 'storage', 'execution'].flatMap((layer) => ['--replace', `${layer}:0-3`]),
  );
  const again = await pay();

  assert.equal(genesis.epoch.number, 1);
  assert.equal(JSON.parse(again).height, JSON.parse(before).height);
  assert.equal((await client.account(622n, PATIENTLY)).value?.balance, 1_000_009n);
  assert.ok(verifyReceiptFile(founding, again).genuine);
  assert.ok(verifyStatementFile(founding, await get('/v1/accounts/622/statement?format=csv')).genuine);
  assert.match(await verify(again), /^Genuine\. /);
  assert.match(
    await verify(before, '--handovers', await fileWith('handovers.json', await get('/v1/handovers'))),
    /^Genuine, but historic/,
  );
  const { origin, id, body_hash } = JSON.parse(before);
  const journey = JSON.parse(await get(`/v1/transactions/${origin}/${id}/${body_hash}/journey`));
  assert.ok(verifyReceiptFile(founding, journey.receipt_file).genuine);
  assert.equal(JSON.parse(await get(`/v1/blocks/${genesis.epoch.opening.height}`)).leader, null);
  assert.doesNotMatch(await get('/v1/network'), /"down"/);
  const late = await payment(621n, 622n, 1n, newTransactionId(Date.now() - 2 * genesis.timing.idWindowMillis));
  assert.equal((await client.submit(late, PATIENTLY)).status, 'expired');
});
