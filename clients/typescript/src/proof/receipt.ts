import { i32, oneOf, struct, type ValueOf } from '../codec/layout.ts';
import { hashOf } from '../crypto/hash.ts';
import { Path, rootFrom } from '../crypto/merkle.ts';
import { holds } from '../errors.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { TransactionKey, windowOf } from '../ledger/id.ts';
import { checkBlock, checkQuorum, checkSeal, ProvenBlock, Seal, type Signatures, type Trail } from './seal.ts';

/** How a transaction ended. Every outcome is final, and all but the first are refusals that changed nothing. */
export const Outcome = oneOf('outcome', 0, [
  'settled',
  'insufficient-funds',
  'bad-amount',
  'unknown-account',
  'same-account',
  'overflow',
  'missing-signer',
  'conflict',
  'wrong-key',
  'unknown-origin',
  'wrong-asset',
  'unknown-asset',
  'not-issuer',
  'account-frozen',
  'account-closed',
  'account-in-use',
  'already-exists',
  'not-permitted',
  'unknown-hold',
  'hold-spent',
  'hold-expired',
  'register-full',
]);
export type Outcome = ValueOf<typeof Outcome>;

const LEAVE_THE_ID_UNUSED: readonly Outcome[] = ['conflict', 'wrong-key', 'unknown-origin'];

export const Result = struct({ key: TransactionKey, outcome: Outcome });
export const ProvenResult = struct({ result: Result, position: i32, path: Path });

/** Proof of one result. The seal is of the result's block, or of any later one. */
export const Receipt = struct({ proven: ProvenResult, block: ProvenBlock, seal: Seal });
export type Receipt = ValueOf<typeof Receipt>;

/**
 * The outcome that a receipt proves for this very transaction. That is the receipt's own, with one exception: a
 * conflict that came too late to be ordered has no result, and is proven by the receipt of the body that used the id,
 * under a seal past the end of the id's window.
 */
export function checkReceipt(genesis: Genesis, key: TransactionKey, receipt: Receipt, trail?: Trail): Outcome {
  const { proven, block, seal } = receipt;
  checkSeal(genesis, seal, trail);
  checkBlock(seal, block);
  trail?.(`block ${block.record.height} is in the history under that state`);
  const root = rootFrom(proven.path, hashOf('leaf', Result, proven.result), proven.position, block.record.results);
  holds(root === block.record.resultsRoot, 'bad-proof');
  trail?.(`the result is at position ${proven.position} of that block`);

  const { key: shown, outcome } = proven.result;
  const isOwn = shown.bodyHash === key.bodyHash;
  const displaces =
    !LEAVE_THE_ID_UNUSED.includes(outcome) &&
    seal.attestation.timeMillis > windowOf(key.id, genesis.timing).closesMillis;
  holds(
    shown.origin === key.origin && shown.id === key.id && (isOwn || displaces),
    'wrong-subject',
    'the result is that of another transaction',
  );
  trail?.(
    isOwn ? 'it is the result of this very transaction' : 'another transaction used this id, whose window has closed',
  );
  return isOwn ? outcome : 'conflict';
}

/** Checks that more than a third of the executors, and so an honest one, signed that it never ran and never will. */
export function checkExpiry(genesis: Genesis, key: TransactionKey, executors: Signatures): void {
  checkQuorum(genesis.execution, genesis.bytesToSign('absence', TransactionKey, key), executors);
}
