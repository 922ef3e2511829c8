import { fromHex, type Hex, toHex } from '../codec/bytes.ts';
import { Output } from '../codec/cursor.ts';
import { count, decode, encode, hash, i32, type Layout, struct, u8, type ValueOf } from '../codec/layout.ts';
import { hashOf, ZERO_HASH } from '../crypto/hash.ts';
import { type Committee, checkQuorum } from '../crypto/quorum.ts';
import { holds, ProofError, ReleaseTooOldError } from '../errors.ts';
import {
  BlockHeader,
  BlockInRound,
  Charter,
  epochOfView,
  Handover,
  Opening,
  type Seats,
  type Terms,
  VIEWS_PER_EPOCH,
  Vote,
} from './handover.ts';
import { AccountNumbering } from './numbering.ts';

const STATEMENT_KINDS = {
  transactions: 1,
  vote: 4,
  attestation: 5,
  absence: 6,
  genesis: 7,
  displacement: 9,
  claims: 11,
  charter: 12,
  openingEcho: 15,
  adoption: 19,
  keyVoucher: 20,
  list: 25,
} as const;

export type StatementKind = keyof typeof STATEMENT_KINDS;

/** Epoch 0 signs with this number, whichever version it runs. */
export const FIRST_PROTOCOL_VERSION = 2;
export const NEWEST_PROTOCOL_VERSION = 4;

/** Stands where a charter has no key. */
const NO_KEY = ZERO_HASH;

const Heading = struct({ kind: u8, version: u8, charter: hash, epoch: count });

export const RecordLimits = struct({ accounts: i32, holds: i32 });
export type RecordLimits = ValueOf<typeof RecordLimits>;

/** The members and committees of one epoch. Only genesis or a verified handover makes one. */
export class Epoch {
  readonly number: number;
  readonly members: readonly { readonly name: string; readonly clientKey: Hex }[];
  readonly limits: readonly RecordLimits[];
  readonly ordering: Committee;
  readonly execution: Committee;
  readonly #terms: Terms;
  readonly #first: Epoch;

  private constructor(
    readonly charterHash: Hex,
    /** The header of its opening block, or of block 0. */
    readonly opening: BlockHeader,
    terms: Terms,
    first?: Epoch,
    readonly handover?: Hex,
  ) {
    this.number = epochOfView(opening.view);
    this.members = terms.members.map(({ name, clientKey }) => ({ name, clientKey }));
    this.limits = limitsIn(terms);
    this.ordering = allButFaulty(terms.ordering);
    this.execution = { keys: keysOf(terms.execution), quorum: Math.floor(terms.execution.length / 3) + 1 };
    this.#terms = terms;
    this.#first = first ?? this;
  }

  static first(network: Hex, timeMillis: number, terms: Terms): Epoch {
    return new Epoch(
      network,
      { view: 0n, height: 0, parentView: 0n, parent: network, timeMillis, payload: ZERO_HASH },
      terms,
    );
  }

  bytesToSign<T>(kind: StatementKind, layout: Layout<T>, statement: NoInfer<T>): Uint8Array {
    const version = this.number === 0 ? FIRST_PROTOCOL_VERSION : this.#terms.version;
    const heading = { kind: STATEMENT_KINDS[kind], version, charter: this.charterHash, epoch: this.number };
    return Output.lend(
      (output) => {
        Heading.write(heading, output);
        layout.write(statement, output);
      },
      (written) => written.slice(),
    );
  }

  get version(): number {
    return this.#terms.version;
  }

  /** This release can check the handovers of a later version, but cannot tell what its proofs mean. */
  requireKnownVersion(): void {
    if (this.#terms.version <= NEWEST_PROTOCOL_VERSION) return;
    throw new ReleaseTooOldError(
      `this release is too old: epoch ${this.number} runs version ${this.#terms.version} of the protocol, and it has none after version ${NEWEST_PROTOCOL_VERSION}`,
    );
  }

  get numbering(): AccountNumbering {
    return new AccountNumbering(this.#first.members.length, this.members.length);
  }

  /** Verifies the handover that ends this epoch, and returns the next. */
  next(handover: ValueOf<typeof Handover>): Epoch {
    const { header, opening, decision } = handover;
    const block = hashOf('blockHeader', BlockHeader, header);
    holds(
      header.view === BigInt(opening.charter.epoch) * VIEWS_PER_EPOCH &&
        header.payload === hashOf('openingPayload', Opening, opening),
      'malformed',
    );
    const charterHash = this.#checkAmendment(opening, header.timeMillis);
    holds(epochOfView(header.parentView) === this.number, 'broken-chain');
    holds(header.height > this.opening.height && header.timeMillis > this.opening.timeMillis, 'wrong-epoch');
    const decided = { round: 'vote' in decision ? 0 : decision.round, block };
    if ('vote' in decision) {
      const { vote, orderers } = decision;
      holds(vote.view > header.parentView, 'broken-chain');
      holds(vote.choice === 'finalize' && vote.block === block, 'not-finalized');
      holds(epochOfView(vote.view) === this.number, 'wrong-epoch');
      checkQuorum(this.ordering, this.bytesToSign('vote', Vote, vote), orderers);
    } else {
      checkQuorum(this.#governors(), this.#first.bytesToSign('adoption', BlockInRound, decided), decision.members);
    }
    const echo = this.#first.bytesToSign('openingEcho', BlockInRound, decided);
    checkQuorum(allButFaulty(this.#terms.execution), echo, handover.executors);
    return new Epoch(charterHash, header, opening.charter.terms, this.#first, toHex(encode(Handover, handover)));
  }

  #governors(): Committee {
    const keys = this.#terms.members.map((member) => member.governanceKey);
    return { keys, quorum: Math.floor((2 * keys.filter((key) => key !== NO_KEY).length) / 3) + 1 };
  }

  #checkAmendment({ charter, members }: ValueOf<typeof Opening>, timeMillis: number): Hex {
    const isNext =
      charter.network === this.#first.charterHash &&
      charter.epoch === this.number + 1 &&
      charter.previousOpening === hashOf('blockHeader', BlockHeader, this.opening);
    holds(isNext && timeMillis <= charter.deadlineMillis, 'bad-charter');
    const charterHash = hashOf('charter', Charter, charter);
    try {
      checkQuorum(this.#governors(), this.#first.bytesToSign('charter', hash, charterHash), members);
    } catch (error) {
      throw error instanceof ProofError ? new ProofError('bad-charter') : error;
    }
    return charterHash;
  }
}

/**
 * Returns the epochs that are known once these handovers have been verified. A valid rival of a known handover is refused,
 * except that the newest gives way to one with the same charter and a valid successor: that charter's members vouch for it.
 */
export function followHandovers(known: readonly Epoch[], handovers: readonly Hex[]): readonly Epoch[] {
  const epochs = [...known];
  let needsSuccessor = false;
  for (const handover of handovers.map((hex) => decode(Handover, fromHex(hex)))) {
    const number = handover.opening.charter.epoch;
    const [previous, own] = [epochs[number - 1], epochs[number]];
    holds(previous !== undefined, 'unknown-epoch');
    if (own && toHex(encode(BlockHeader, own.opening)) === toHex(encode(BlockHeader, handover.header))) continue;
    const next = previous.next(handover);
    needsSuccessor = own !== undefined;
    holds(
      !own || (own === epochs.at(-1) && own === known.at(-1) && own.charterHash === next.charterHash),
      'rival-handover',
    );
    epochs[number] = next;
  }
  holds(!needsSuccessor, 'rival-handover');
  return epochs;
}

function keysOf(seats: Seats): Hex[] {
  return seats.map((seat) => seat.key);
}

function allButFaulty(seats: Seats): Committee {
  return { keys: keysOf(seats), quorum: seats.length - Math.floor((seats.length - 1) / 3) };
}

/** The parameters begin with the capacity, and then each member's reservation and disperser, of four bytes each. */
function limitsIn({ members, parameters }: Terms): RecordLimits[] {
  const start = 4 + 8 * members.length;
  return members.map((_, at) => decode(RecordLimits, parameters.subarray(start + 8 * at, start + 8 * at + 8)));
}
