import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { test } from 'node:test';
import { NoAnswerError } from '../src/errors.ts';
import { Link } from '../src/gateway/link.ts';

async function replyTo(text: string) {
  const link = new Link('http://127.0.0.1', async () => new Response(text));
  return (await link.exchange({ path: '/' }, new AbortController().signal)).reply;
}

test('a field with very many values is never built, and the others are kept (B3362)', async () => {
  const [many, proof] = [300_000, { statement: `"\\{[,${'ab'.repeat(300_000)}` }];
  for (const crowd of [`[${'{},'.repeat(many)}{}]`, '['.repeat(many) + ']'.repeat(many)]) {
    const reply = await replyTo(` {"first": [1, {}], "entries": ${crowd}, "proof": ${JSON.stringify(proof)}}\n`);
    assert.deepEqual(Object.keys(reply), ['first', 'proof']);
    assert.deepEqual(reply, { first: [1, {}], proof });
  }
  assert.equal(Object.keys(await replyTo(`{${'"a":0,'.repeat(many)}"b":0}`)).length, 0);
});

test('nothing is sent once the deadline has passed (B3364)', async (context) => {
  const server = createServer((_, response) => response.end('{}')).listen(0, '127.0.0.1');
  context.after(() => server.close().closeAllConnections());
  await once(server, 'listening');
  const link = new Link(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);

  await assert.rejects(link.exchange({ path: '/' }, AbortSignal.abort()), NoAnswerError);
});
