import { converted, decode, encode, hash, i32, i64, oneOf, struct, u8, type ValueOf } from '../codec/layout.ts';
import { hashOf } from '../crypto/hash.ts';
import { Path, rootFrom } from '../crypto/merkle.ts';
import { checkQuorum, type Signatures } from '../crypto/quorum.ts';
import { holds, wellFormed } from '../errors.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { isSameKey, TransactionKey, windowOf } from '../ledger/id.ts';
import type { RefusedStep } from '../ledger/refused-step.ts';
import { checkBlock, checkSeal, epochOf, isAnachronism, ProvenBlock, Seal, type Trail } from './seal.ts';

/** How a transaction ended. Every outcome is final, and all but the first are refusals that changed nothing. */
export const Outcome = oneOf(
  'outcome',
  0,
  [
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
    'not-claimant',
    'key-taken',
    'no-consent',
    'frozen-by-issuer',
    'over-limit',
    'ticket-used',
    'bad-ticket',
    'tickets-full',
    'unproven-payment',
    'over-returned',
    'payment-too-old',
    'unbalanced',
    'wrong-hold',
  ],
  { 'ticket-used': 27 },
);
export type Outcome = ValueOf<typeof Outcome>;

const LEAVE_THE_ID_UNUSED: readonly Outcome[] = [
  'conflict',
  'wrong-key',
  'unknown-origin',
  'not-claimant',
  'key-taken',
];

/** Only a transaction that its origin has signed uses the id. */
export function usesId(outcome: Outcome): boolean {
  return !LEAVE_THE_ID_UNUSED.includes(outcome);
}

/** Whether a transaction with this outcome has used its ticket, if it has one. */
export function usesTicket(outcome: Outcome): boolean {
  return ![...LEAVE_THE_ID_UNUSED, 'ticket-used', 'bad-ticket', 'tickets-full'].includes(outcome);
}

const PlainResult = struct({ key: TransactionKey, outcome: Outcome });
const ResultWords = struct({ origin: i64, high: i64, low: i64, bodyHash: hash, code: u8 });
const HAS_STEP = 128;
const NUMBER_BITS = 2n ** 53n - 1n;
const VARIANT_BITS = 3n << 62n;

/** From version 3 on, a result says which step refused it, in bits of the key that say nothing else. */
export const Result = converted(
  ResultWords,
  (words): ValueOf<typeof PlainResult> & { readonly refusedStep?: RefusedStep } => {
    if (words.code < HAS_STEP) return decode(PlainResult, encode(ResultWords, words));
    const { origin, high, low, bodyHash, code } = words;
    const plain = {
      origin: (((origin >> 53n) & 1n) << 62n) | (origin & NUMBER_BITS),
      high: (high & ~0xf000n) | 0x7000n,
      low: BigInt.asIntN(64, (low & ~VARIANT_BITS) | (1n << 63n)),
      bodyHash,
      code: code - HAS_STEP,
    };
    const step = Number(((high & 0xf000n) >> 10n) | ((low >> 62n) & 3n));
    wellFormed(step < 32 && plain.code > 0, 'no transaction has that step');
    return {
      ...decode(PlainResult, encode(ResultWords, plain)),
      refusedStep: { step, party: Number((origin >> 54n) & 1023n) },
    };
  },
  (result) => {
    const words = decode(ResultWords, encode(PlainResult, result));
    if (result.refusedStep === undefined) return words;
    const { origin, high, low, bodyHash, code } = words;
    const [step, party] = [BigInt(result.refusedStep.step), BigInt(result.refusedStep.party)];
    return {
      origin: BigInt.asIntN(64, (party << 54n) | ((origin >> 62n) << 53n) | (origin & NUMBER_BITS)),
      high: (high & ~0xf000n) | ((step << 10n) & 0xf000n),
      low: BigInt.asIntN(64, (low & ~VARIANT_BITS) | (step << 62n)),
      bodyHash,
      code: code + HAS_STEP,
    };
  },
);
export const ProvenResult = struct({ result: Result, position: i32, path: Path });

/** Proof of one result. The seal is of the result's block, or of any later one. */
export const Receipt = struct({ proven: ProvenResult, block: ProvenBlock, seal: Seal });

/**
 * A conflict that was never ordered has no result. Its receipt is that of the rival body that used the id, and has a
 * `displacement`: the executors' signatures that this body has no result of its own, such as an earlier refusal.
 */
export type Receipt = ValueOf<typeof Receipt> & { readonly displacement?: Signatures };

/** The outcome that a receipt proves for this very transaction. */
export function checkReceipt(genesis: Genesis, key: TransactionKey, receipt: Receipt, trail?: Trail): Outcome {
  const { proven, block, seal, displacement } = receipt;
  checkSeal(genesis, seal, trail);
  checkBlock(genesis, seal, block);
  trail?.(`block ${block.record.height} is in the history under that state`);
  const root = rootFrom(proven.path, hashOf('leaf', Result, proven.result), proven.position, block.record.results);
  holds(root === block.record.resultsRoot, 'bad-proof');
  const { opensMillis } = windowOf(proven.result.key.id, genesis.timing);
  holds(!isAnachronism(genesis, opensMillis, block.record.timeMillis), 'bad-proof');
  trail?.(`the result is at position ${proven.position} of that block`);

  const { key: shown, outcome } = proven.result;
  const wrongSubject = 'the result is that of another transaction';
  if (displacement === undefined) {
    holds(isSameKey(shown, key), 'wrong-subject', wrongSubject);
    trail?.('it is the result of this very transaction');
    return outcome;
  }
  const isOfRival =
    shown.origin === key.origin &&
    shown.id === key.id &&
    shown.bodyHash !== key.bodyHash &&
    usesId(outcome) &&
    seal.attestation.timeMillis > windowOf(key.id, genesis.timing).closesMillis;
  holds(isOfRival, 'wrong-subject', wrongSubject);
  trail?.('another transaction used this id, whose window has closed');
  const epoch = genesis.epochAt(epochOf(seal));
  checkQuorum(epoch.execution, epoch.bytesToSign('displacement', TransactionKey, key), displacement);
  trail?.(`${displacement.length} executors signed that this transaction has no result of its own`);
  return 'conflict';
}

/** Checks that more than a third of the executors, and so an honest one, signed that it never ran and never will. */
export function checkExpiry(genesis: Genesis, key: TransactionKey, executors: Signatures, epoch = genesis.epoch): void {
  checkQuorum(epoch.execution, epoch.bytesToSign('absence', TransactionKey, key), executors);
}
