import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer, type ServerResponse } from 'node:http';
import type { AddressInfo } from 'node:net';
import { after, describe, test } from 'node:test';
import { overFetch, usualTransport } from '../src/gateway/transport.ts';

const EURO = Buffer.from('€');
const REPLIES: Record<string, (response: ServerResponse) => unknown> = {
  '/split': (response) => response.writeHead(422).write(EURO.subarray(0, 1), () => response.end(EURO.subarray(1))),
  '/long': (response) => response.end('x'.repeat(101)),
  '/endless': (response) => response.write('x'.repeat(101)),
  '/cut': (response) => response.write('{', () => response.destroy()),
  '/stalled': (response) => response.write('{'),
  '/switch': (response) => response.writeHead(101, { Connection: 'upgrade', Upgrade: 'other' }).end(),
  '/moved': (response) => response.writeHead(307, { Location: '/split' }).end(),
};

const server = createServer((request, response) => REPLIES[request.url ?? '']?.(response))
  .listen(0, '127.0.0.1')
  .unref();
await once(server, 'listening');
const gateway = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;

for (const [name, transport] of Object.entries({ http: usualTransport(new URL(gateway)), fetch: overFetch(fetch) })) {
  const get = (path: string, signal = new AbortController().signal) =>
    transport({ url: gateway + path, method: 'GET', headers: {}, maxBytes: 100, signal });

  describe(`over ${name}`, { timeout: 60_000 }, () => {
    after(() => server.closeAllConnections());

    test('a reply comes whole, whatever its chunks', async () => {
      assert.deepEqual(await get('/split'), { status: 422, text: '€' });
    });

    test('a reply that is too long or is cut short is no reply', async () => {
      await assert.rejects(get('/long'), /too long/);
      await assert.rejects(get('/endless'), /too long/);
      await assert.rejects(get('/cut'));
    });

    test('no reply outlasts the deadline', async () => {
      for (const path of ['/silent', '/stalled', '/switch']) await assert.rejects(get(path, AbortSignal.timeout(100)));
    });

    test('a redirect is not followed', async () => {
      assert.notEqual((await get('/moved').catch(() => undefined))?.text, '€');
    });
  });
}
