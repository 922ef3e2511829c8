import { joined } from '../codec/bytes.ts';
import { nodeHttp, nodeHttps } from '../platform.ts';

/** A gateway serves this many of one caller's payments at once, and a block answers them together. */
const MAX_IDLE_CONNECTIONS = 2048;
/** A gateway closes a connection that has been idle for 30 s. */
const IDLE_MILLIS = 20_000;

export interface HttpRequest {
  readonly url: string;
  readonly method: 'GET' | 'POST';
  readonly headers: Readonly<Record<string, string>>;
  readonly body?: string;
  readonly maxBytes: number;
  readonly signal: AbortSignal;
}

/** Makes one request, and follows no redirect. It rejects if the reply is too long, or is cut short. */
export type Transport = (request: HttpRequest) => Promise<{ status: number; text: string }>;

/** Node's `fetch` costs more for a request than all that the client does with it, so Node's `http` is used there. */
export function usualTransport(gateway: URL): Transport {
  const http = gateway.protocol === 'https:' ? nodeHttps : nodeHttp;
  if (http === undefined) return overFetch(fetch);
  const agent = new http.Agent({ keepAlive: true, maxFreeSockets: MAX_IDLE_CONNECTIONS, timeout: IDLE_MILLIS });
  return ({ url, method, headers, body, maxBytes, signal }) =>
    new Promise((resolve, reject) => {
      const request = http.request(url, { method, headers, agent }, (response) => {
        const text = new BoundedText(maxBytes);
        response.on('data', (chunk) => text.add(chunk) || fail(tooLong()));
        response.on('end', () => resolve({ status: response.statusCode ?? 0, text: text.whole() }));
        response.on('error', reject);
      });
      const fail = (error: Error) => {
        reject(error);
        // An error given to this could reach a socket that has no listener any more, and end the process.
        request.destroy();
      };
      request.on('error', reject);
      // Node's own option for this  also watches the whole stream, which costs more.
      const abort = () => fail(new Error('the time is up'));
      signal.addEventListener('abort', abort);
      request.on('close', () => signal.removeEventListener('abort', abort));
      // Node gives no other sign if the reply was to switch protocols.
      request.on('upgrade', (_, socket) => {
        socket.destroy();
        reject(new Error('the reply is not HTTP'));
      });
      request.end(body);
    });
}

export function overFetch(send: typeof fetch): Transport {
  return async ({ url, maxBytes, ...request }) => {
    const response = await send(url, { ...request, cache: 'no-store', redirect: 'error' });
    const text = new BoundedText(maxBytes);
    const write = (chunk: Uint8Array) => {
      if (!text.add(chunk)) throw tooLong();
    };
    await response.body?.pipeTo(new WritableStream({ write }));
    return { status: response.status, text: text.whole() };
  };
}

const UTF_8 = new TextDecoder();

class BoundedText {
  readonly #chunks: Uint8Array[] = [];
  #length = 0;

  constructor(private readonly maxBytes: number) {}

  add(chunk: Uint8Array): boolean {
    this.#length += chunk.length;
    return this.#length <= this.maxBytes && this.#chunks.push(chunk) > 0;
  }

  whole(): string {
    return UTF_8.decode(this.#chunks.length === 1 ? this.#chunks[0] : joined(this.#chunks));
  }
}

function tooLong(): Error {
  return new Error('the reply is too long');
}
