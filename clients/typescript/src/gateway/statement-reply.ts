import { fromHex } from '../codec/bytes.ts';
import { holds } from '../errors.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { type Reading, verifyAccount, verifyStatement } from '../proof/offline.ts';
import type { Statement } from '../proof/statement.ts';
import { proofIn, type Reply } from './link.ts';

/** From `fromMillis` (by default the beginning) up to, but not including, `toMillis` (by default now). */
export interface Period {
  readonly fromMillis?: number;
  readonly toMillis?: number;
  /**
   * Asks for only the period's latest part, with about so many entries (1 to 25,000). If the statement's `fromMillis` is
   * later than this period's, it is the `toMillis` of the next page.
   */
  readonly limit?: number;
}

/** The reply is a statement file, or else a problem with the proof that there is no such account. */
export function statementIn(
  genesis: Genesis,
  number: bigint,
  period: Period,
  reply: Reply,
): Reading<Statement | undefined> | undefined {
  const statement = (reply.proof as Reply | undefined)?.statement;
  if (typeof statement !== 'string') return absenceIn(genesis, number, reply);
  const read = verifyStatement(genesis, fromHex(statement));
  const toMillis = Math.min(period.toMillis ?? Number.POSITIVE_INFINITY, read.timeMillis + 1);
  const fromMillis = Math.min(period.fromMillis ?? 0, toMillis);
  holds(read.value.account.number === number, 'wrong-subject', 'the statement is of another account');
  const isPage = period.limit !== undefined && read.value.fromMillis > fromMillis && read.value.entries.length > 0;
  const isThePeriod = (read.value.fromMillis === fromMillis || isPage) && read.value.toMillis === toMillis;
  holds(isThePeriod, 'wrong-subject', 'the statement is of another period');
  return read;
}

function absenceIn(genesis: Genesis, number: bigint, reply: Reply): Reading<undefined> | undefined {
  const proof = proofIn(reply);
  if (proof === undefined) return undefined;
  const read = verifyAccount(genesis, number, proof);
  holds(read.value === undefined, 'wrong-subject', 'the account exists, but there is no statement');
  return { ...read, value: undefined };
}
