import { NoAnswerError } from '../errors.ts';
import { isWorthRetrying, pause } from './link.ts';

const QUIET_FEED_PAUSE_MILLIS = 100;

/** The entries of any feed as they come, through any outage, until the signal aborts. */
export async function* entriesOf<C, E>(
  pageAt: (cursor: C) => Promise<{ entries: readonly E[]; nextCursor: C; hasMore: boolean }>,
  cursor: C,
  signal?: AbortSignal,
): AsyncGenerator<E, void> {
  for (let next = cursor; !signal?.aborted; ) {
    try {
      const page = await pageAt(next);
      next = page.nextCursor;
      yield* page.entries;
      if (page.entries.length === 0 && !page.hasMore) await pause(QUIET_FEED_PAUSE_MILLIS, signal);
    } catch (error) {
      if (!(error instanceof NoAnswerError && isWorthRetrying(error.problem))) throw error;
    }
  }
}
