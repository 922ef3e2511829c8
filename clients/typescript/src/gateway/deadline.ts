const USUAL_TIMEOUT_MILLIS = 30_000;

export interface CallOptions {
  /** How long to keep trying: 30 s unless given. */
  readonly timeoutMillis?: number;
  readonly signal?: AbortSignal;
}

/** For one of many calls side by side, since Node warns of a signal that has over ten listeners. */
export function withOwnSignal(options: CallOptions | undefined): CallOptions {
  return { ...options, signal: AbortSignal.any(options?.signal ? [options.signal] : []) };
}

export async function within<T>(
  options: CallOptions | undefined,
  run: (deadline: AbortSignal) => Promise<T>,
): Promise<T> {
  const { timeoutMillis = USUAL_TIMEOUT_MILLIS, signal } = options ?? {};
  const deadline = new AbortController();
  const end = () => deadline.abort();
  // A longer delay would overflow the timer, which then fires at once.
  const timer = setTimeout(end, Math.min(timeoutMillis, 2 ** 31 - 1));
  if (signal?.aborted) end();
  signal?.addEventListener('abort', end);
  try {
    return await run(deadline.signal);
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener('abort', end);
  }
}
