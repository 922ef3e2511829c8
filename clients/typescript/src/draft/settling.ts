/** Submits drafts, finds out what became of them, and calls them off. Any call may be repeated, through any gateway. */

import type { Signer } from '../crypto/ed25519.ts';
import { NoAnswerError, wellFormed } from '../errors.ts';
import type { Answer } from '../gateway/answer.ts';
import type { GranaryClient } from '../gateway/client.ts';
import { type CallOptions, within, withOwnSignal } from '../gateway/deadline.ts';
import { isSameKey, newTransactionId, type TransactionKey, windowOf } from '../ledger/id.ts';
import { nameOfTicket } from '../ledger/ticket.ts';
import { sign, type Transaction } from '../ledger/transaction.ts';
import { type Outcome, usesTicket } from '../proof/receipt.ts';
import type { Draft } from './draft.ts';

/** What has become of a draft. All are proven and final, but for `open` and `unknown`. */
export type DraftOutcome =
  /** The key is that of the body that ran: see `Draft.transaction`. */
  | Extract<Answer, { status: 'settled' | 'refused' }>
  /** A party called it off. After the deadline it is `expired`. */
  | { readonly status: 'cancelled'; readonly by: TransactionKey }
  | { readonly status: 'expired' }
  /** It had not run at that height, and may still. The `obstacle` is why the ledger refused what has just been sent. */
  | { readonly status: 'open'; readonly height: number; readonly timeMillis: number; readonly obstacle?: Outcome }
  | { readonly status: 'unknown'; readonly cause: Error };

/** Sends nothing, and needs no signature. A draft without a deadline cannot be proven open, so this waits for its end. */
export function draftOutcome(client: GranaryClient, draft: Draft, options?: CallOptions): Promise<DraftOutcome> {
  return within(options, async (signal) => provenOf(await lookUp(client, draft, { ...options, signal })));
}

/** Sends whichever body of a fully signed draft can run now, unless the draft has ended. */
export async function submitDraft(client: GranaryClient, draft: Draft, options?: CallOptions): Promise<DraftOutcome> {
  const first = draft.transaction(draft.keys[0]);
  if (draft.body.ticket === undefined) return decidedBy(await client.submit(first, options));
  const { timing } = client.genesis;
  return sendWhileOpen(client, draft, options, async (ledgerMillis) => {
    const due = draft.keys.findLast(
      ({ id }) => windowOf(id, timing).closesMillis - timing.idWindowMillis <= ledgerMillis,
    );
    return due === undefined ? first : draft.transaction(due);
  });
}

/**
 * Calls off a draft with a deadline, whoever has signed it so far. If the draft comes first, that is the outcome.
 * The origin is one of its parties or that party's member (see `originOfMember`), and the signers are the origin's.
 */
export async function cancelDraft(
  client: GranaryClient,
  draft: Draft,
  by: { readonly origin: bigint; readonly signers: readonly Signer[] },
  options?: CallOptions,
): Promise<DraftOutcome> {
  const { ticket } = draft.body;
  wellFormed(ticket !== undefined, 'only a draft with a deadline can be called off');
  return sendWhileOpen(client, draft, options, (ledgerMillis) =>
    sign(
      client.genesis,
      { origin: by.origin, operations: [], ticket, id: newTransactionId(ledgerMillis) },
      ...by.signers,
    ),
  );
}

/**
 * The proof that a ticket is unused is the record before it, which a gateway hides from a token for certain accounts. Such a draft is
 * not proven open, but may be sent all the same, since the ledger lets only one transaction use the ticket.
 */
interface SaidOpen {
  readonly status: 'said-open';
  readonly timeMillis: number;
}

function sendWhileOpen(
  client: GranaryClient,
  draft: Draft,
  given: CallOptions | undefined,
  dueAt: (ledgerMillis: number) => Promise<Transaction>,
): Promise<DraftOutcome> {
  return within(given, async (signal) => {
    const options = { ...given, signal };
    let ledgerMillis = 0;
    let found = await lookUp(client, draft, options);
    while (found.status === 'open' || found.status === 'said-open') {
      ledgerMillis = Math.max(ledgerMillis, found.timeMillis);
      if (ledgerMillis > draft.closesMillis) return search(client, draft, options);
      const answer = await client.submit(await dueAt(ledgerMillis), options);
      if ('cause' in answer) return decidedBy(answer);
      if (hasUsedTicket(answer)) return isOf(draft, answer.key) ? answer : { status: 'cancelled', by: answer.key };
      found = await lookUp(client, draft, options);
      if (answer.status === 'refused') return provenOf(found, answer.outcome);
      ledgerMillis = windowOf(answer.key.id, client.genesis.timing).closesMillis + 1;
    }
    return found;
  });
}

function provenOf(found: DraftOutcome | SaidOpen, obstacle?: Outcome): DraftOutcome {
  if (found.status !== 'said-open') return found.status === 'open' && obstacle ? { ...found, obstacle } : found;
  const refusal = obstacle ? `this try was refused as ${obstacle}, and ` : '';
  const cause = new NoAnswerError(`${refusal}the gateway says that the draft is open, but shows this token no proof`);
  return { status: 'unknown', cause };
}

async function lookUp(client: GranaryClient, draft: Draft, options: CallOptions): Promise<DraftOutcome | SaidOpen> {
  const { ticket } = draft.body;
  if (ticket === undefined) return decidedBy(await client.outcome(draft.keys[0] as TransactionKey, options));
  try {
    const read = await client.ticket(nameOfTicket(ticket), options).catch(unlessSaidUnused);
    if (read?.value !== undefined) {
      const { user } = read.value;
      return isOf(draft, user) ? decidedBy(await client.outcome(user, options)) : { status: 'cancelled', by: user };
    }
    const { height, timeMillis } = read ?? (await client.book(draft.origin.member, options));
    if (timeMillis > draft.closesMillis) return await search(client, draft, options);
    return read === undefined ? { status: 'said-open', timeMillis } : { status: 'open', height, timeMillis };
  } catch (cause) {
    return { status: 'unknown', cause: cause instanceof Error ? cause : new Error(String(cause)) };
  }
}

function unlessSaidUnused(error: unknown): undefined {
  if (!(error instanceof NoAnswerError && error.problem?.status === 404)) throw error;
}

/** After the deadline the register forgets the ticket, but every body has a receipt or an absence for ever. One that ran ends the search. */
async function search(client: GranaryClient, draft: Draft, options: CallOptions): Promise<DraftOutcome> {
  const found = new AbortController();
  const signal = AbortSignal.any([found.signal, ...(options.signal ? [options.signal] : [])]);
  const answers = await Promise.all(
    draft.keys.map(async (key) => {
      const answer = await client.outcome(key, withOwnSignal({ ...options, signal }));
      if (hasUsedTicket(answer)) found.abort();
      return answer;
    }),
  );
  const deciding = answers.find(hasUsedTicket) ?? answers.find((answer) => 'cause' in answer);
  return deciding === undefined ? { status: 'expired' } : decidedBy(deciding);
}

function isOf(draft: Draft, key: TransactionKey): boolean {
  return draft.keys.some((own) => isSameKey(own, key));
}

function hasUsedTicket(answer: Answer): boolean {
  return answer.status === 'settled' || (answer.status === 'refused' && usesTicket(answer.outcome));
}

function decidedBy(answer: Answer): DraftOutcome {
  return answer.status === 'invalid' ? { status: 'unknown', cause: answer.cause } : answer;
}
