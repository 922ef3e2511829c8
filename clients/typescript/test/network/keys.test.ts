import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { test } from 'node:test';
import { toHex } from '../../src/codec/bytes.ts';
import { KeyVoucher } from '../../src/gateway/voucher.ts';
import {
  GatewayLiedError,
  GranaryClient,
  NO_STORE,
  NoAnswerError,
  newTransactionId,
  sign,
  signerFromSeed,
  toBase64,
  writeReceiptFile,
} from '../../src/index.ts';
import { openDemo } from '../../src/node.ts';
import { DIR, fileWith, GENESIS_FILE, gateway, genesis, granary, PATIENTLY } from './network.ts';

const token = await readFile(join(DIR, 'gateway/token'), 'utf8');
const newPayer = (send = fetch) =>
  new GranaryClient({ store: NO_STORE, genesis, gateway, token, fetch: send, member: 44 });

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

const call = async (path: string, init: RequestInit = {}) => {
  const headers = { Authorization: `Bearer ${token.trim()}`, 'Content-Type': 'application/json' };
  return (await fetch(gateway + path, { ...init, headers })).json();
};
const answering =
  (reply: object): typeof fetch =>
  (url, init) =>
    /\/v1\/(transfers|keys)/.test(String(url)) ? Promise.resolve(Response.json(reply)) : fetch(url, init);
const isLie = (answer: object) => 'cause' in answer && answer.cause instanceof GatewayLiedError;

test("the true refusal or expiry of a stranger's look-alike is not the key's outcome", async () => {
  const order = { from: 615n, to: 616n, amount: 7n };
  const stranger = signerFromSeed(new Uint8Array(32).fill(7));
  for (const ageMillis of [0, 3_600_000]) {
    const id = newTransactionId(Date.now() - ageMillis);
    const copy = await sign(
      genesis,
      { id, origin: order.from, operations: [{ type: 'transfer', ...order }] },
      stranger,
    );
    const body = JSON.stringify({ transaction: toBase64(copy.bytes) });
    const reply = await call('/v1/transactions?wait=120', { method: 'POST', body });
    assert.match(reply.result.outcome, /expired|wrong-key/);

    assert.ok(isLie(await newPayer(answering(reply)).transfer('typescript-look-alike', order, PATIENTLY)));
  }
});

test('an equal payment under another key is a lie, whichever other member vouches for it', async () => {
  const rent = { from: 617n, to: 618n, amount: 9n };
  let send = fetch;
  const experienced = newPayer((url, init) => send(url, init));
  assert.equal((await experienced.transfer('january', rent, PATIENTLY)).status, 'settled');
  const january = await call('/v1/keys/january');
  assert.ok(isLie(await newPayer(answering(january)).transfer('february', rent, PATIENTLY)));
  const vouched = answering(await call('/v1/keys/january?voucher=true'));
  assert.ok(isLie(await newPayer(vouched).transfer('february', rent, PATIENTLY)));
  assert.ok(isLie(await newPayer(vouched).keyOutcome('february', PATIENTLY)));

  const statement = { member: 3, key: 'february', outcome: 'settled', bodyHash: january.body_hash };
  const signature = await (await openDemo(DIR))
    .memberKey(3)
    .sign(genesis.bytesToSign('keyVoucher', KeyVoucher, statement));
  send = answering({ ...january, voucher: { member: 3, epoch: 0, signature: toHex(signature) } });

  assert.ok(isLie(await newPayer(send).transfer('february', rent, PATIENTLY)));
  assert.ok(isLie(await newPayer(send).keyOutcome('february', PATIENTLY)));
  assert.ok(isLie(await experienced.keyOutcome('february', PATIENTLY)));
});

test("another member's own payment is not taken for a key's", async () => {
  const demo = await openDemo(DIR);
  const operations = [{ type: 'transfer', from: 633n, to: 634n, amount: 1n }] as const;
  const own = await sign(genesis, { id: newTransactionId(), origin: 633n, operations }, demo.accountKey(633));
  const transaction = toBase64(own.bytes);
  const reply = await call('/v1/transactions?wait=120', { method: 'POST', body: JSON.stringify({ transaction }) });
  const statement = { member: 3, key: 'march', outcome: 'settled', bodyHash: own.key.bodyHash };
  const signature = await demo.memberKey(3).sign(genesis.bytesToSign('keyVoucher', KeyVoucher, statement));
  const send = answering({ ...reply, transaction, voucher: { member: 3, epoch: 0, signature: toHex(signature) } });

  assert.ok(isLie(await newPayer(send).keyOutcome('march', PATIENTLY)));
  const order = { from: 633n, to: 634n, amount: 1n };
  assert.equal((await newPayer(send).transfer('march', order, PATIENTLY)).status, 'unknown');
});

test('a cancelled key has a final answer', async () => {
  assert.equal((await call('/v1/keys/withdrawn?wait=120', { method: 'DELETE' })).outcome, 'cancelled');
  const order = { from: 629n, to: 619n, amount: 1n };

  const told = newPayer();

  assert.deepEqual(await told.transfer('withdrawn', order, PATIENTLY), { status: 'cancelled', member: 44 });
  assert.deepEqual(await told.keyOutcome('withdrawn', PATIENTLY), { status: 'cancelled', member: 44 });
});

test('a key that looks like a folder is found', async () => {
  for (const key of ['.', '..', 'a/../b', '../', ' spaced ']) {
    const payer = newPayer();
    assert.equal((await payer.transfer(key, { from: 619n, to: 620n, amount: 1n }, PATIENTLY)).status, 'settled');
    assert.equal((await payer.keyOutcome(key, PATIENTLY)).status, 'settled', key);
  }
});

test('no spoiled repeat of a settled payment says that nothing was paid', async () => {
  const order = { from: 635n, to: 636n, amount: 2n };
  const paid = await newPayer().transfer('spoiled', order, PATIENTLY);
  assert.ok(paid.status === 'settled');
  const narrow = await granary(
    'gateway',
    'token',
    'create',
    'spoiled',
    '--may',
    'sign',
    '--accounts',
    '9',
    '--dir',
    DIR,
  );
  const cut: typeof fetch = (url, init) => fetch(url, { ...init, body: init?.body && String(init.body).slice(0, -6) });
  const fullDisk = { ...NO_STORE, raise: () => Promise.reject(new Error('the disk is full')) };
  const clocks = [-2, 2].map((days) => ({ now: () => Date.now() + days * 86_400_000 }));
  const briefly = { timeoutMillis: 3000 };

  await Promise.all(
    [{ token: narrow }, { token: 'mistyped' }, { member: 3 }, { fetch: cut }, { store: fullDisk }, ...clocks].map(
      async (spoiled) => {
        const client = new GranaryClient({ store: NO_STORE, genesis, gateway, token, member: 44, ...spoiled });
        const repeats = [
          client.transfer('spoiled', order, briefly),
          client.keyOutcome('spoiled', briefly),
          client.submit(paid.transaction, briefly),
        ];
        for (const { status } of await Promise.all(repeats)) assert.match(status, /^(settled|unknown)$/);
      },
    ),
  );
  assert.equal((await newPayer().account(636n, PATIENTLY)).value?.balance, 1_000_002n);
});
