/** Everything that this package throws on purpose. */
export class GranaryError extends Error {
  override name = 'GranaryError';
}

/** Bytes, text or a value that is not in the ledger's format. */
export class MalformedError extends GranaryError {
  override name = 'MalformedError';
}

const EXPLANATIONS = {
  malformed: "the bytes are truncated or not in the ledger's format",
  'bad-signature': 'a signature is not valid for this network',
  'unknown-signer': 'a signer is not in the committee',
  'too-few-signatures': 'there are too few signatures',
  'wrong-network': 'the transaction is for another network',
  'not-finalized': 'the finalization is not of that block',
  'bad-proof': 'the proof does not lead to the signed root',
  'wrong-subject': 'the proof is about something other than what was asked',
  'stale-read': 'the answer is older than what the reader has seen',
  'false-entries': 'an entry was dropped, repeated or invented',
  'withheld-entries': 'the entries stop short of all that there are',
  'unknown-epoch': 'it is of an epoch whose handover is missing',
  'wrong-epoch': 'it was signed with the keys of one epoch, and is about another',
  'bad-charter': "the opening block's amendment cannot be enacted",
  'broken-chain': 'the blocks do not form a chain',
  'rival-handover': 'two handovers open one epoch with different blocks, so retired keys have been misused',
  misreported: 'what the answer says is not what its proof shows',
} as const;

/** What was wrong with a proof. */
export type Fault = keyof typeof EXPLANATIONS;

/** A proof or a signature that does not hold. */
export class ProofError extends GranaryError {
  override name = 'ProofError';

  constructor(
    readonly fault: Fault,
    detail: string = EXPLANATIONS[fault],
  ) {
    super(detail);
  }
}

/** The gateway gave an answer that no honest gateway gives. Nothing in it was believed. */
export class GatewayLiedError extends GranaryError {
  override name = 'GatewayLiedError';
  readonly fault: Fault;

  constructor(question: string, cause: ProofError | MalformedError) {
    super(`the gateway lied about ${question}: ${cause.message}`, { cause });
    this.fault = cause instanceof ProofError ? cause.fault : 'malformed';
  }
}

/** What a gateway says went wrong (RFC 9457). Nothing proves it. */
export interface Problem {
  readonly status: number;
  readonly code?: string;
  readonly detail?: string;
}

/** No proven answer could be had. That says nothing about the ledger: ask again, or ask another gateway. */
export class NoAnswerError extends GranaryError {
  override name = 'NoAnswerError';

  constructor(
    message: string,
    readonly problem?: Problem,
  ) {
    super(message);
  }
}

/** A verified handover has activated a version of the protocol that this release lacks. Asking again cannot help. */
export class ReleaseTooOldError extends GranaryError {
  override name = 'ReleaseTooOldError';
}

export function wellFormed(condition: boolean, complaint: string): asserts condition {
  if (!condition) throw new MalformedError(complaint);
}

export function holds(condition: boolean, fault: Fault, detail?: string): asserts condition {
  if (!condition) throw new ProofError(fault, detail);
}

/** Whether an error is a verdict on somebody else's input, and not a defect of our own. */
export function isVerdict(error: unknown): error is ProofError | MalformedError {
  return error instanceof ProofError || error instanceof MalformedError;
}
