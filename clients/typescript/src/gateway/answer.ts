import { decode } from '../codec/layout.ts';
import { Signatures } from '../crypto/quorum.ts';
import { NoAnswerError, ProofError } from '../errors.ts';
import type { Genesis } from '../ledger/genesis.ts';
import type { TransactionKey } from '../ledger/id.ts';
import type { Operation } from '../ledger/operation.ts';
import { type RefusalPlace, refusalPlace } from '../ledger/refused-step.ts';
import { checkExpiry, checkReceipt, type Outcome, Receipt } from '../proof/receipt.ts';
import { isHistoric } from '../proof/seal.ts';
import { proofIn, type Reply } from './link.ts';

interface Saved {
  readonly key: TransactionKey;
  readonly height: number;
  readonly position: number;
  readonly receipt: Receipt;
  /** Set if the seal is over 30 s old, so that its keys may have retired without the client's knowledge. */
  readonly historic?: true;
}

/** What a proof says became of a transaction. Each is final. */
export type ProvenAnswer =
  | (Saved & { readonly status: 'settled' })
  /** It changed nothing, and never will. A new attempt needs a new id. */
  | (Saved & Partial<RefusalPlace> & { readonly status: 'refused'; readonly outcome: Exclude<Outcome, 'settled'> })
  /** It did not run and never will, as these executors signed. Send it with a new id. */
  | { readonly status: 'expired'; readonly key: TransactionKey; readonly executors: Signatures };

export type Answer =
  | ProvenAnswer
  /** These bytes are forged or for another network, by the client's own check. They were not sent. */
  | { readonly status: 'invalid'; readonly key: TransactionKey; readonly cause: ProofError }
  /**
   * It may have run, or may yet. Submit the same transaction again, never a new one. The cause is a NoAnswerError, a
   * GatewayLiedError, a ReleaseTooOldError, or whatever the floor's store threw.
   */
  | { readonly status: 'unknown'; readonly key: TransactionKey; readonly cause: Error };

/** The outcome that the gateway reports is never read. A refusal's proof comes inside a problem, as its `result`. */
export function answerIn(
  genesis: Genesis,
  key: TransactionKey,
  reply: Reply,
  operations: readonly Operation[] = [],
): ProvenAnswer | undefined {
  const result = (reply.result ?? reply) as Reply;
  const absence = proofIn(result, 'absence');
  if (absence !== undefined) {
    const executors = decode(Signatures, absence);
    requirePresent(epochOfExpiry(genesis, key, executors) < genesis.epoch.number);
    return { status: 'expired', key, executors };
  }
  const proof = proofIn(result);
  if (proof === undefined) return undefined;
  const displacement = proofIn(result, 'displacement');
  const receipt: Receipt = {
    ...decode(Receipt, proof),
    ...(displacement && { displacement: decode(Signatures, displacement) }),
  };
  const outcome = checkReceipt(genesis, key, receipt);
  requirePresent(isHistoric(genesis, [receipt.seal]));
  const saved = { key, height: receipt.block.record.height, position: receipt.proven.position, receipt };
  if (outcome === 'settled') return { status: outcome, ...saved };
  const refusedStep = displacement === undefined ? receipt.proven.result.refusedStep : undefined;
  return { status: 'refused', outcome, ...(refusedStep && refusalPlace(refusedStep, operations)), ...saved };
}

/** Retired keys may have made a proof of an ended epoch. But it is no lie, since the gateway may not have heard of the end. */
export function requirePresent(historic = false): void {
  if (historic) throw new NoAnswerError('its proof is of an epoch that has ended');
}

/** An absence names no epoch, so only its signatures tell. */
function epochOfExpiry(genesis: Genesis, key: TransactionKey, executors: Signatures): number {
  for (let number = genesis.epoch.number; ; number--) {
    try {
      checkExpiry(genesis, key, executors, genesis.epochAt(number));
      return number;
    } catch (error) {
      if (number === 0 || !(error instanceof ProofError)) throw error;
    }
  }
}
