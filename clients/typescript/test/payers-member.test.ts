/** B2380. Member 0 vouches that an old payment, which equals the order, is the outcome of a new key. */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { hash } from '../src/codec/layout.ts';
import { KeyVoucher } from '../src/gateway/voucher.ts';
import { GranaryClient, NO_STORE, Transaction, toBase64, toHex } from '../src/index.ts';
import { authorise, keyOf } from '../src/ledger/transaction.ts';
import { NOW_MILLIS, payerReply, receiptOf, receiptReply, tipReply, transfer } from './sample-ledger.ts';
import { GENESIS, sampleKey } from './vectors.ts';

const MEMBER = sampleKey('member:0');
const PAYER = sampleKey('account:1');
const unclaimed = await transfer(9n);

async function claimed(): Promise<Transaction> {
  const name = '01'.repeat(16);
  const claim = {
    member: 0,
    log: 'requests',
    memberKey: MEMBER.publicKey,
    sinceMillis: 0n,
    keys: [name],
    fingerprint: name,
    detail: new Uint8Array(),
    charges: [],
  } as const;
  const body = { ...unclaimed.body, claim };
  const [payers] = await authorise(GENESIS, [body], PAYER);
  assert.ok(payers);
  const signature = toHex(await MEMBER.sign(GENESIS.bytesToSign('claims', hash, keyOf(body).bodyHash)));
  return Transaction.of(body, [payers, { ...payers, signature }]);
}

async function statusOf(old: Transaction, member: number | undefined) {
  const statement = { member: 0, key: 'february', outcome: 'settled', bodyHash: old.key.bodyHash };
  const signature = toHex(await MEMBER.sign(GENESIS.bytesToSign('keyVoucher', KeyVoucher, statement)));
  const reply = {
    ...receiptReply(receiptOf(old.key, 'settled', 3)),
    transaction: toBase64(old.bytes),
    outcome: 'settled',
    voucher: { member: 0, epoch: 0, signature },
  };
  const gateway: typeof fetch = async (url) => tipReply(url) ?? payerReply(url) ?? Response.json(reply);
  const client = new GranaryClient({
    store: NO_STORE,
    genesis: GENESIS,
    gateway: 'http://gateway.test',
    fetch: gateway,
    now: () => NOW_MILLIS,
    member,
  });
  return (await client.transfer('february', { from: 1n, to: 2n, amount: 9n })).status;
}

test('a key has an outcome only for a client that names its member', async () => {
  const old = await claimed();

  assert.equal(await statusOf(old, 0), 'settled');
  assert.equal(await statusOf(old, 1), 'unknown');
  await assert.rejects(statusOf(old, undefined), /needs the option "member"/);
});

test("a client that names another member than the gateway's sends no payment (B3227)", async () => {
  const posted: unknown[] = [];
  const gateway: typeof fetch = async (url, init) => {
    if (init?.method === 'POST') posted.push(url);
    return tipReply(url) ?? payerReply(url) ?? Response.json({ name: 'app', member: 44 });
  };
  const options = {
    genesis: GENESIS,
    gateway: 'http://gateway.test',
    fetch: gateway,
    now: () => NOW_MILLIS,
    member: 40,
  };
  const client = new GranaryClient({ ...options, store: NO_STORE });
  const answer = await client.transfer('february', { from: 1n, to: 2n, amount: 9n }, { timeoutMillis: 5000 });

  assert.ok(answer.status === 'unknown');
  assert.match(answer.cause.message, /this gateway is member 44's, but the option "member" is 40/);
  assert.deepEqual(posted, []);
});

test('a voucher counts only if its epoch went on until lately (B2546)', async () => {
  const NOW = NOW_MILLIS + 3_600_000;
  const oldPayment = {
    ...receiptReply(receiptOf(unclaimed.key, 'settled', 3)),
    transaction: toBase64(unclaimed.bytes),
  };
  for (const [outcome, bodyHash, proofs] of [
    ['cancelled', '00'.repeat(32), {}],
    ['settled', unclaimed.key.bodyHash, oldPayment],
  ] as const) {
    const statement = { member: 0, key: 'february', outcome, bodyHash };
    const signature = toHex(await MEMBER.sign(GENESIS.bytesToSign('keyVoucher', KeyVoucher, statement)));
    const reply = { ...proofs, outcome, voucher: { member: 0, epoch: 0, signature } };
    const statusIfEndedAt = async (endMillis: number, timeoutMillis: number) => {
      const gateway: typeof fetch = async (url) => tipReply(url, endMillis) ?? Response.json(reply);
      const options = { genesis: GENESIS, gateway: 'http://gateway.test', fetch: gateway, now: () => NOW, member: 0 };
      return (await new GranaryClient({ ...options, store: NO_STORE }).keyOutcome('february', { timeoutMillis }))
        .status;
    };

    assert.equal(await statusIfEndedAt(NOW, 30_000), outcome);
    assert.equal(await statusIfEndedAt(NOW - 60_000, 500), 'unknown');
  }
});
