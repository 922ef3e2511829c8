/** B2370. The gateway has the founding executors' keys, and hides the handover. */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { GranaryClient, NO_STORE, NoAnswerError, newTransactionId } from '../src/index.ts';
import {
  absenceReply,
  accountReply,
  NOW_MILLIS,
  receiptOf,
  receiptReply,
  tipReply,
  transfer,
} from './sample-ledger.ts';
import { GENESIS } from './vectors.ts';

const DAY_MILLIS = 86_400_000;
const TODAY_MILLIS = NOW_MILLIS + 2 * DAY_MILLIS;
const { key } = await transfer(1n, newTransactionId(NOW_MILLIS + DAY_MILLIS));

function clientOf(reply: object, tip: (url: unknown) => Response | undefined): GranaryClient {
  const gateway: typeof fetch = async (url) => tip(url) ?? Response.json(reply);
  return new GranaryClient({
    store: NO_STORE,
    genesis: GENESIS,
    gateway: 'http://gateway.test',
    fetch: gateway,
    now: () => TODAY_MILLIS,
  });
}

const ended = (url: unknown) => tipReply(url, NOW_MILLIS);
const BRIEFLY = { timeoutMillis: 100 };

for (const [name, status, reply] of [
  ['a receipt of today', 'settled', receiptReply(receiptOf(key, 'settled', 3, TODAY_MILLIS))],
  ['a refusal dated within their epoch', 'refused', receiptReply(receiptOf(key, 'insufficient-funds', 3))],
  ['an expiry', 'expired', absenceReply(key, [0, 2])],
] as const) {
  test(`retired executors cannot make up ${name}`, async () => {
    assert.equal((await clientOf(reply, tipReply).outcome(key)).status, status);
    assert.equal((await clientOf(reply, ended).outcome(key, BRIEFLY)).status, 'unknown');
  });
}

test('retired executors can neither make up a balance nor raise the floor', async () => {
  const client = clientOf(accountReply(1000, 7n, TODAY_MILLIS), ended);

  await assert.rejects(client.account(2, BRIEFLY), NoAnswerError);
  assert.equal(await client.floor(), 0);
});

test("a header counts only with its own finalization, and an older gateway's 404 is not passed on", async () => {
  const reply = accountReply(1000, 7n, TODAY_MILLIS);
  const url = `http://gateway.test/v1/tip?since=${TODAY_MILLIS}`;
  const forged = { ...(await tipReply(url)?.json()), finalization: (await ended(url)?.json())?.finalization };

  await assert.rejects(clientOf(reply, (asked) => tipReply(asked) && Response.json(forged)).account(2), {
    fault: 'not-finalized',
  });
  await assert.rejects(
    clientOf(reply, (asked) => tipReply(asked) && Response.json({}, { status: 404 })).account(2),
    (error) => error instanceof NoAnswerError && error.problem?.status !== 404,
  );
});
