/** Submits drafts, finds out what became of them, and calls them off. Any call may be repeated, through any gateway. */

import type { Signer } from '../crypto/ed25519.ts';
import { wellFormed } from '../errors.ts';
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
  return within(options, (signal) => lookUp(client, draft, { ...options, signal }));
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

function sendWhileOpen(
  client: GranaryClient,
  draft: Draft,
  given: CallOptions | undefined,
  dueAt: (ledgerMillis: number) => Promise<Transaction>,
): Promise<DraftOutcome> {
  return within(given, async (signal) => {
    const options = { ...given, signal };
    let ledgerMillis = 0;
    let outcome = await lookUp(client, draft, options);
    while (outcome.status === 'open') {
      ledgerMillis = Math.max(ledgerMillis, outcome.timeMillis);
      if (ledgerMillis > draft.closesMillis) return search(client, draft, options);
      const answer = await client.submit(await dueAt(ledgerMillis), options);
      if ('cause' in answer || (hasUsedTicket(answer) && isOf(draft, answer.key))) return decidedBy(answer);
      outcome = await lookUp(client, draft, options);
      if (answer.status === 'refused' && outcome.status === 'open') return { ...outcome, obstacle: answer.outcome };
      ledgerMillis = windowOf(answer.key.id, client.genesis.timing).closesMillis + 1;
    }
    return outcome;
  });
}

async function lookUp(client: GranaryClient, draft: Draft, options: CallOptions): Promise<DraftOutcome> {
  const { ticket } = draft.body;
  if (ticket === undefined) return decidedBy(await client.outcome(draft.keys[0] as TransactionKey, options));
  try {
    const { value: use, height, timeMillis } = await client.ticket(nameOfTicket(ticket), options);
    if (use === undefined) {
      return timeMillis <= draft.closesMillis
        ? { status: 'open', height, timeMillis }
        : await search(client, draft, options);
    }
    return isOf(draft, use.user)
      ? decidedBy(await client.outcome(use.user, options))
      : { status: 'cancelled', by: use.user };
  } catch (cause) {
    return { status: 'unknown', cause: cause instanceof Error ? cause : new Error(String(cause)) };
  }
}

/** After the deadline the register forgets the ticket, but every body has a receipt or an absence for ever. */
async function search(client: GranaryClient, draft: Draft, options: CallOptions): Promise<DraftOutcome> {
  const answers = await Promise.all(draft.keys.map((key) => client.outcome(key, withOwnSignal(options))));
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
