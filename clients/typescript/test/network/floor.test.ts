import assert from 'node:assert/strict';
import { test } from 'node:test';
import type { GranaryClient } from '../../src/index.ts';
import { newClient, PATIENTLY, payment, settle } from './network.ts';

test('every verified answer raises the floor of a new client', async () => {
  const transaction = await payment(432n, 433n, 1n);
  const payer = newClient();
  const { key, height } = await settle(payer, transaction);
  const { value: statement } = await payer.statement(433n, {}, PATIENTLY);
  const entry = statement?.entries.at(-1);
  assert.ok(statement && entry);
  const calls: Record<string, (client: GranaryClient) => Promise<unknown>> = {
    submit: (client) => client.submit(transaction, PATIENTLY),
    outcome: (client) => client.outcome(key, PATIENTLY),
    account: (client) => client.account(433n, PATIENTLY),
    asset: (client) => client.asset(statement.account.asset, PATIENTLY),
    hold: (client) => client.hold(`432.${key.id}.0`, PATIENTLY),
    book: (client) => client.book(entry.member, PATIENTLY),
    feed: (client) => client.feed(entry.member, entry.sequence, PATIENTLY),
    follow: (client) => client.follow(entry.member, entry.sequence, PATIENTLY).next(),
    statement: (client) => client.statement(433n, {}, PATIENTLY),
    receipt: (client) => client.receipt(entry, PATIENTLY),
  };

  for (const [name, call] of Object.entries(calls)) {
    const client = newClient();
    const answer = (await call(client)) as { height?: number };
    assert.ok((await client.floor()) >= (answer.height ?? height), name);
  }
});
