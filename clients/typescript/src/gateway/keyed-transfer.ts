import { verifyingAside } from '../crypto/ed25519.ts';
import { ZERO_HASH } from '../crypto/hash.ts';
import { holds } from '../errors.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { Transaction } from '../ledger/transaction.ts';
import { answerIn, type ProvenAnswer } from './answer.ts';
import { proofIn, type Reply, unprovable } from './link.ts';
import { memberVouchingIn } from './voucher.ts';

/** A payment for the gateway to sign. The amount is in minor units of the payer's asset. */
export interface TransferOrder {
  readonly from: bigint;
  readonly to: bigint;
  readonly amount: bigint;
  readonly reference?: string;
}

export type KeyedAnswer =
  | (ProvenAnswer & { readonly transaction: Transaction; readonly member: number })
  /** The key was cancelled or has lapsed, so nothing ran under it, and nothing ever will. */
  | { readonly status: 'cancelled'; readonly member: number }
  /** Nothing is proven. Ask again under the same key. If the gateway gave a reason, it is the cause's `problem`. */
  | { readonly status: 'unknown'; readonly cause: Error };

/** What an answer must be about. Each member has keys of its own. */
export interface KeyedQuestion {
  readonly key: string;
  readonly member: number;
  readonly order?: TransferOrder;
}

/** Returns the proven outcome in a reply. It must be of this key of the gateway's member, and make no other payment. */
export async function keyedAnswerIn(
  genesis: Genesis,
  reply: Reply,
  asked: KeyedQuestion,
): Promise<KeyedAnswer | undefined> {
  const result = (reply.result ?? reply) as Reply;
  const bytes = proofIn(result, 'transaction');
  if (bytes === undefined) return answerWithoutTransaction(genesis, result, asked);
  const transaction = Transaction.parse(bytes);
  const answer = answerIn(genesis, transaction.key, reply, transaction.body.operations);
  if (answer === undefined) return undefined;
  const member = await verifyingAside((verify) => {
    transaction.verify(genesis, verify);
    const isOrdered = asked.order === undefined || pays(transaction, asked.order);
    holds(isOrdered, 'wrong-subject', 'the transaction is another payment');
    return memberVouchingIn(genesis, result, asked.key, transaction.key.bodyHash, verify);
  });
  requireAskedMember(member, asked);
  return { transaction, member, ...answer };
}

function answerWithoutTransaction(genesis: Genesis, result: Reply, asked: KeyedQuestion): KeyedAnswer | undefined {
  if (result.results !== undefined) throw unprovable("it says that the key is a bulk's, which has no one receipt");
  if (result.voucher === undefined) return undefined;
  if (result.body_hash !== undefined) throw unprovable("it no longer has the key's transaction");
  const member = memberVouchingIn(genesis, result, asked.key, ZERO_HASH);
  requireAskedMember(member, asked);
  return { status: 'cancelled', member };
}

function requireAskedMember(member: number, asked: KeyedQuestion): void {
  holds(
    member === asked.member,
    'wrong-subject',
    `the key is member ${member}'s, and the option "member" is ${asked.member}`,
  );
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
