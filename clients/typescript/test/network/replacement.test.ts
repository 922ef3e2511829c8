/** Replaces every node, so the files that run after this one test the gateway and the console in a later epoch. */
import assert from 'node:assert/strict';
import { mkdir, readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { test } from 'node:test';
import {
  GranaryClient,
  NO_STORE,
  newTransactionId,
  originOfMember,
  sign,
  verifyReceiptFile,
  verifyStatementFile,
  writeReceiptFile,
} from '../../src/index.ts';
import {
  accountKey,
  DIR,
  fileWith,
  GENESIS_FILE,
  gateway,
  genesis,
  granary,
  memberKey,
  newClient,
  outcomeOf,
  PATIENTLY,
  payment,
  settle,
} from './network.ts';

test('a client and its gateway follow the handover, and an old payment is proven again', async () => {
  const founding = genesis.withHandovers([]);
  const token = await readFile(join(DIR, 'gateway/token'), 'utf8');
  const client = new GranaryClient({ store: NO_STORE, genesis, gateway, token, member: 44 });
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

test('a later member opens an account, and pays from it under a new key', async () => {
  const [member, account] = [45, 2n ** 52n + 45n * 2n ** 44n];
  const client = newClient();
  const owner = accountKey(623n);
  const open = async (number: bigint, key = memberKey(member)) => {
    const asset = (await client.account(623n, PATIENTLY)).value?.asset;
    assert.ok(asset);
    const operations = [
      { type: 'open-account', account: number, asset, keys: { threshold: 1, keys: [owner.publicKey] } } as const,
    ];
    return outcomeOf(
      await client.submit(await sign(genesis, { origin: originOfMember(member), operations }, key), PATIENTLY),
    );
  };

  await granary('amend', '--dir', DIR, '--admit', 'Orchard');
  const firstKey = memberKey(member);
  assert.equal(await open(account), 'settled');
  await settle(client, await payment(623n, account, 7n));
  await granary('amend', '--dir', DIR, '--rekey-member', 'Orchard');
  assert.equal(await open(account + 1n, firstKey), 'wrong-key');
  assert.equal(await open(account + 1n), 'settled');
  const operations = [{ type: 'transfer', from: account, to: account + 1n, amount: 2n } as const];
  await settle(client, await sign(genesis, { origin: account, operations }, owner));

  assert.equal(genesis.members[member]?.name, 'Orchard');
  assert.equal((await client.account(account, PATIENTLY)).value?.balance, 5n);
  const { value: statement } = await client.statement(account, {}, PATIENTLY);
  assert.deepEqual(
    statement?.entries.map(({ kind }) => kind),
    ['open', 'transfer', 'transfer'],
  );
  assert.equal((await client.feed(member, 0, PATIENTLY)).value.entries.length, 5);
});

test("a payment's answer has no handovers unless they are asked for, and either receipt verifies offline", async () => {
  const headers = {
    Authorization: `Bearer ${(await readFile(join(DIR, 'gateway/token'), 'utf8')).trim()}`,
    'Content-Type': 'application/json',
    'Idempotency-Key': 'small-receipt',
  };
  const body = JSON.stringify({ from: 621, to: 622, amount: '1' });
  const pay = (query: string) => fetch(`${gateway}/v1/transfers${query}`, { method: 'POST', headers, body });
  const get = async (path: string) => (await fetch(gateway + path, { headers })).text();
  await mkdir(join(DIR, 'offline'));
  const alone = await fileWith('offline/genesis.json', await readFile(GENESIS_FILE, 'utf8'));
  const verify = async (answer: string, ...more: string[]) =>
    granary(
      'verify',
      await fileWith('small.json', JSON.stringify(JSON.parse(answer).receipt)),
      '--genesis',
      alone,
      ...more,
    );

  assert.equal((await pay('?handovers=yes')).status, 400);
  const small = await (await pay('')).text();
  assert.ok(small.length < 8192 && !small.includes('handovers'), `it has ${small.length} bytes`);
  await assert.rejects(verify(small), { code: 3, stdout: /^NOT proven.*--handovers/s });
  assert.match(
    await verify(small, '--handovers', await fileWith('all.json', await get('/v1/handovers'))),
    /^Genuine\. /,
  );
  assert.match(await verify(await (await pay('?handovers=true')).text()), /^Genuine\. /);
  assert.match(await verify(await get('/v1/keys/small-receipt?handovers=true')), /^Genuine\. /);
  assert.match(await get('/v1/accounts/622/statement'), /"handovers"/);
  assert.doesNotMatch(await get('/v1/accounts/622/statement?handovers=false'), /handovers/);
});
