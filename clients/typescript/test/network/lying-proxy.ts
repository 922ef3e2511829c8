import { once } from 'node:events';
import { createServer, type IncomingMessage } from 'node:http';
import type { AddressInfo } from 'node:net';
import { text } from 'node:stream/consumers';
import { gateway } from './network.ts';

export type Fields = Record<string, unknown>;

/** Given the gateway's true reply, says what the client gets instead. Undefined cuts the connection. */
export type Lie = (truth: Fields) => Fields | undefined;

/** The real gateway's reply to a GET. */
export async function truthAt(path: string): Promise<Fields> {
  return (await fetch(gateway + path)).json();
}

/** A server that passes every request on to the real gateway, and lies about the reply. */
export async function startLyingProxy(lie: Lie) {
  const bodies: string[] = [];
  const forward = async (request: IncomingMessage) => {
    const body = await text(request);
    if (request.method === 'POST') bodies.push(body);
    const post = { method: 'POST', body, headers: { 'Content-Type': 'application/json' } };
    return fetch(gateway + request.url, request.method === 'POST' ? post : {});
  };
  const server = createServer(async (request, response) => {
    const truth = await forward(request);
    const fields = await truth.json();
    // While the gateway has no answer yet, there is nothing to lie about.
    const told = truth.status === 202 || truth.status >= 500 ? fields : lie(fields);
    if (told === undefined) response.destroy();
    else response.writeHead(truth.status).end(JSON.stringify(told));
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    bodies,
    close() {
      server.close();
      server.closeAllConnections();
    },
  };
}
