import { holds } from '../errors.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { Transaction } from '../ledger/transaction.ts';
import { answerIn, type ProvenAnswer } from './answer.ts';
import { proofIn, type Reply } from './link.ts';

/** A payment for the gateway to sign. The amount is in minor units of the payer's asset. */
export interface TransferOrder {
  readonly from: bigint;
  readonly to: bigint;
  readonly amount: bigint;
  readonly reference?: string;
}

export type KeyedAnswer =
  | (ProvenAnswer & { readonly transaction: Transaction })
  /** Nothing is proven. Ask again under the same key. If the gateway gave a reason, it is the cause's `problem`. */
  | { readonly status: 'unknown'; readonly cause: Error };

/** Returns the proven outcome of the transaction in a reply, which must make the order's payment and no other. */
export function keyedAnswerIn(genesis: Genesis, reply: Reply, order?: TransferOrder): KeyedAnswer | undefined {
  const bytes = proofIn((reply.result ?? reply) as Reply, 'transaction');
  if (bytes === undefined) return undefined;
  const transaction = Transaction.parse(bytes);
  const answer = answerIn(genesis, transaction.key, reply);
  if (answer === undefined) return undefined;
  transaction.verify(genesis);
  holds(order === undefined || pays(transaction, order), 'wrong-subject', 'the transaction is another payment');
  return { ...answer, transaction };
}

/** A payment across banks has two legs, of which the first leaves the payer and the second reaches the payee. */
function pays({ body }: Transaction, { from, to, amount, reference = '' }: TransferOrder): boolean {
  const legs = body.operations.flatMap((leg) => (leg.type === 'transfer' && leg.amount === amount ? leg : []));
  return (
    legs.length === body.operations.length &&
    legs.length <= 2 &&
    legs[0]?.from === from &&
    legs.at(-1)?.to === to &&
    (legs.length === 1 || legs[1]?.from !== from) &&
    body.reference === reference
  );
}
