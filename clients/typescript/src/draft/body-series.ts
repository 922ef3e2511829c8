import { wellFormed } from '../errors.ts';
import type { Timing } from '../ledger/genesis.ts';
import { windowOf, withTime } from '../ledger/id.ts';
import { type Body, MAX_BODIES } from '../ledger/transaction.ts';

export const DAY_MILLIS = 86_400_000;

/**
 * All the bodies of a draft, from its first. They differ only in the time of their ids, their windows overlap by a
 * twentieth, and the last closes exactly at the deadline. Without a ticket, the first is the only one.
 */
export function seriesFrom(first: Body, timing: Timing): Body[] {
  const bodies = [first];
  if (first.ticket === undefined) return bodies;
  const { idWindowMillis } = timing;
  const strideMillis = idWindowMillis - Math.floor(idWindowMillis / 20);
  const deadlineMillis = Number(first.ticket.deadlineMillis);
  let { opensMillis, closesMillis } = windowOf(first.id, timing);
  const latestMillis = Math.min(closesMillis + (MAX_BODIES - 1) * strideMillis, opensMillis + DAY_MILLIS, 2 ** 48 - 1);
  wellFormed(
    deadlineMillis <= latestMillis,
    `a draft's deadline is at most ${Math.floor((latestMillis - opensMillis) / 60_000)} minutes after it opens`,
  );
  wellFormed(deadlineMillis >= closesMillis, "a draft's deadline cannot come before its first id's window closes");
  while (closesMillis < deadlineMillis) {
    closesMillis = Math.min(closesMillis + strideMillis, deadlineMillis);
    bodies.push({ ...first, id: withTime(first.id, closesMillis - idWindowMillis) });
  }
  return bodies;
}
