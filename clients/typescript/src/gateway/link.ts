import { fromBase64 } from '../codec/bytes.ts';
import { GatewayLiedError, isVerdict, NoAnswerError, type Problem, wellFormed } from '../errors.ts';
import { fieldsOf } from './reply-fields.ts';
import { overFetch, type Transport, usualTransport } from './transport.ts';

/** The longest true reply is a page of a feed, of a few MiB. */
const MAX_REPLY_BYTES = 16 * 2 ** 20;
const FIRST_PAUSE_MILLIS = 50;
const LONGEST_PAUSE_MILLIS = 2000;
const UNPROVABLE: Problem = { status: 200, code: 'unprovable' };

/** A reply's fields, none of which is believed. */
export type Reply = Readonly<Record<string, unknown>>;

export interface Question<T> {
  /** For messages, such as "account 7". */
  readonly about: string;
  readonly path: string;
  /** Makes it a POST. */
  readonly body?: string;
  readonly headers?: Readonly<Record<string, string>>;
  /** For a reply that may be longer than is usual. */
  readonly maxBytes?: number;
  /**
   * Finds the proof in a reply and verifies it. It returns undefined if there is none, throws a verdict if it is false,
   * and throws NoAnswerError if it is true but will not do.
   */
  believe(reply: Reply, deadline: AbortSignal): T | undefined | Promise<T | undefined>;
}

/** HTTP to one gateway. A query is answered only by a response that carries a proof. */
export class Link {
  readonly #base: string;
  readonly #transport: Transport;
  readonly #authorization: Record<string, string>;

  constructor(gateway: string | URL, send?: typeof fetch, token?: string) {
    this.#authorization = token === undefined ? {} : { Authorization: `Bearer ${token.trim()}` };
    this.#transport = send ? overFetch(send) : usualTransport(new URL(gateway));
    this.#base = new URL(gateway).href.replace(/\/$/, '');
  }

  /** Sends the very same request until it has a proven answer. Throws GatewayLiedError or NoAnswerError. */
  async ask<T>(question: Question<T>, deadline: AbortSignal): Promise<T> {
    let last: NoAnswerError | undefined;
    for (let pauseMillis = FIRST_PAUSE_MILLIS; !deadline.aborted; pauseMillis *= 2) {
      try {
        return await this.#askOnce(question, deadline);
      } catch (error) {
        if (isVerdict(error)) throw new GatewayLiedError(question.about, error);
        if (!(error instanceof NoAnswerError)) throw error;
        if (!deadline.aborted || error.problem !== undefined) last = error;
        if (!isWorthRetrying(error.problem)) break;
      }
      await pause(Math.min(pauseMillis, LONGEST_PAUSE_MILLIS), deadline);
    }
    throw new NoAnswerError(
      `the gateway proved nothing about ${question.about}: ${last?.message ?? 'it did not reply'}`,
      last?.problem,
    );
  }

  async #askOnce<T>(question: Question<T>, deadline: AbortSignal): Promise<T> {
    const { status, reply } = await this.exchange(question, deadline);
    const answer = await question.believe(reply, deadline);
    if (answer !== undefined) return answer;
    const problem = { status, code: textOf(reply.code), detail: textOf(reply.detail) };
    throw new NoAnswerError(
      `it replied ${status}${problem.detail ? `, ${JSON.stringify(problem.detail)}` : ''}`,
      problem,
    );
  }

  /** Sends a request once, and believes nothing. */
  async exchange(
    { path, body, headers: own, maxBytes = MAX_REPLY_BYTES }: Omit<Question<unknown>, 'about' | 'believe'>,
    signal: AbortSignal,
  ) {
    const headers = Object.assign({}, own, this.#authorization);
    const request =
      body === undefined
        ? ({ method: 'GET', headers } as const)
        : ({ method: 'POST', body, headers: { 'Content-Type': 'application/json', ...headers } } as const);
    try {
      // A signal that has aborted already fires no event.
      if (signal.aborted) throw new Error('the time is up');
      const { status, text } = await this.#transport({ url: this.#base + path, maxBytes, signal, ...request });
      return { status, reply: fieldsOf(text) };
    } catch (error) {
      const { message, cause } = error as Error;
      throw new NoAnswerError(cause instanceof Error ? `${message} (${cause.message})` : message);
    }
  }
}

/** The bytes that a field holds in base64, if it is there. */
export function proofIn(reply: Reply, name = 'proof'): Uint8Array | undefined {
  const field = reply[name];
  if (field === undefined || field === null) return undefined;
  wellFormed(typeof field === 'string', `"${name}" is not text`);
  return fromBase64(field);
}

/** For a reply that may well be true, but that would prove no more if it were asked for again. */
export function unprovable(reason: string): NoAnswerError {
  return new NoAnswerError(reason, UNPROVABLE);
}

export function isWorthRetrying(problem: Problem | undefined): boolean {
  if (problem === UNPROVABLE) return false;
  return problem === undefined || problem.status < 400 || problem.status >= 500 || [408, 429].includes(problem.status);
}

function textOf(value: unknown): string | undefined {
  return typeof value === 'string' ? value.slice(0, 500) : undefined;
}

export function pause(millis: number, deadline?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const end = () => {
      clearTimeout(timer);
      deadline?.removeEventListener('abort', end);
      resolve();
    };
    const timer = setTimeout(end, deadline?.aborted ? 0 : millis);
    deadline?.addEventListener('abort', end);
  });
}
