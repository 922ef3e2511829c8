import type { Hex } from '../codec/bytes.ts';
import { toHex, toUtf8 } from '../codec/bytes.ts';
import {
  bytes,
  checked,
  converted,
  decode,
  encode,
  fixed,
  hash,
  i64,
  type Layout,
  list,
  publicKey,
  signature,
  struct,
  u8,
  u16,
  type ValueOf,
} from '../codec/layout.ts';
import { type Signer, type Verify, verifySignature } from '../crypto/ed25519.ts';
import { hashOf } from '../crypto/hash.ts';
import { MerkleTree, Path, rootFrom } from '../crypto/merkle.ts';
import { holds, wellFormed } from '../errors.ts';
import type { Claim } from './claim.ts';
import type { Genesis } from './genesis.ts';
import { newTransactionId, TransactionId, type TransactionKey } from './id.ts';
import { MAX_POSITIONS, type Operation, originOfMember, positionsIn, Step } from './operation.ts';
import { Reference } from './reference.ts';
import type { Ticket } from './ticket.ts';

const MAX_BYTES = 8192;
const BYTES_OF_POSITION = 42;
const TOO_LARGE = `a transaction has at most ${MAX_BYTES} bytes, and ${BYTES_OF_POSITION} more for each position`;
export const MAX_BODIES = 128;

/** In its bytes, a body's claim or ticket is one more operation at the end. */
const BodyBytes = struct({
  networkTag: fixed(4),
  id: TransactionId,
  origin: i64,
  signers: checked(
    list(u8, publicKey),
    (keys) => keys.length >= 1 && keys.length <= 16 && new Set(keys).size === keys.length,
    'a transaction has 1 to 16 signers, all different',
  ),
  steps: list(u8, Step),
  reference: Reference,
  memo: bytes(u16),
});

/** What a transaction says. Its hash names the transaction, however it comes to be signed. */
export type Body = Omit<ValueOf<typeof BodyBytes>, 'steps'> & {
  readonly operations: readonly Operation[];
  readonly claim?: Claim;
  readonly ticket?: Ticket;
};
export const Body = checked(
  converted(
    BodyBytes,
    ({ steps, ...rest }): Body => {
      const operations = steps.filter((step) => step.type !== 'claim' && step.type !== 'ticket');
      const last = steps.at(-1);
      wellFormed(
        !steps.some((step) => step.type === 'return') || toUtf8(rest.reference).length <= 80,
        "a return's reference has at most 80 bytes",
      );
      wellFormed(
        operations.length === steps.length - (last?.type === 'claim' || last?.type === 'ticket' ? 1 : 0),
        'a ticket or a claim must come last',
      );
      wellFormed(positionsIn(operations) <= MAX_POSITIONS, 'a transaction has at most 1,000 positions');
      wellFormed(
        positionsIn(operations) === 0 || operations.every(({ type }) => type !== 'return'),
        'a transaction has clearings or returns, not both',
      );
      return {
        operations,
        ...rest,
        ...(last?.type === 'claim' && { claim: last }),
        ...(last?.type === 'ticket' && { ticket: last }),
      };
    },
    (body) => ({
      networkTag: body.networkTag,
      id: body.id,
      origin: body.origin,
      signers: body.signers,
      reference: body.reference,
      memo: body.memo,
      steps: [
        ...body.operations,
        ...(body.claim ? [{ ...body.claim, type: 'claim' as const }] : []),
        ...(body.ticket ? [{ ...body.ticket, type: 'ticket' as const }] : []),
      ],
    }),
  ),
  ({ operations, claim, ticket, origin }) =>
    operations.length <= 32 &&
    (operations.length >= 1 ||
      ticket !== undefined ||
      (claim !== undefined && origin === originOfMember(claim.member))),
  'a transaction has 1 to 32 operations',
);

/** A signature on the root of a tree of bodies, and one body's way to that root. Signed alone, the path is empty. */
export const Authorisation = checked(
  struct({ signature, index: u8, bodies: u8, path: Path }),
  ({ index, bodies }) => index < bodies && bodies <= MAX_BODIES,
  'one signature covers 1 to 128 transactions',
);
export type Authorisation = ValueOf<typeof Authorisation>;

const Signed: Layout<{ body: Body; authorisations: readonly Authorisation[] }> = {
  read(input) {
    const body = Body.read(input);
    const length = body.signers.length + (body.claim ? 1 : 0);
    return { body, authorisations: Array.from({ length }, () => Authorisation.read(input)) };
  },
  write({ body, authorisations }, output) {
    Body.write(body, output);
    for (const authorisation of authorisations) Authorisation.write(authorisation, output);
  },
};

export interface BodyParts {
  /** The account, or the member (see `originOfMember`), whose ids the transaction draws on. It must be signed for. */
  readonly origin: bigint;
  /** The public key of everybody who will sign. Of an m-of-n account, name the m. */
  readonly signers: readonly Hex[];
  readonly operations: readonly Operation[];
  /** Up to 140 bytes that reach every party in its feed, statement and receipt, such as the number of an invoice. */
  readonly reference?: string;
  /** Any bytes. They are signed and stored with the transaction, but no feed or statement shows them. */
  readonly memo?: string | Uint8Array;
  /** By default a new one, which may run from now. `newTransactionId(later)` sets the window ahead. */
  readonly id?: TransactionId;
  /** Only for calling off a draft, as `cancelDraft` does. `Draft.until` gives a draft its own. */
  readonly ticket?: Ticket;
}

export function newBody(genesis: Genesis, parts: BodyParts): Body {
  const { id = newTransactionId(), reference = '', memo = '' } = parts;
  const memoBytes = typeof memo === 'string' ? toUtf8(memo) : memo;
  return decode(Body, encode(Body, { ...parts, networkTag: genesis.networkTag, id, reference, memo: memoBytes }));
}

export function keyOf(body: Body): TransactionKey {
  return { origin: body.origin, id: body.id, bodyHash: hashOf('leaf', Body, body) };
}

/** A body, an authorisation for each signer, and a last one for any claim. Only `verify` says that it is truly signed. */
export class Transaction {
  readonly body: Body;
  readonly authorisations: readonly Authorisation[];
  readonly key: TransactionKey;
  readonly #bytes: Uint8Array;

  private constructor(encoded: Uint8Array) {
    wellFormed(encoded.length <= MAX_BYTES + MAX_POSITIONS * BYTES_OF_POSITION, TOO_LARGE);
    this.#bytes = new Uint8Array(encoded);
    ({ body: this.body, authorisations: this.authorisations } = decode(Signed, encoded));
    wellFormed(encoded.length <= MAX_BYTES + positionsIn(this.body.operations) * BYTES_OF_POSITION, TOO_LARGE);
    this.key = keyOf(this.body);
  }

  static parse(encoded: Uint8Array): Transaction {
    return new Transaction(encoded);
  }

  static of(body: Body, authorisations: readonly Authorisation[]): Transaction {
    return new Transaction(encode(Signed, { body, authorisations }));
  }

  /** Store these before sending them: after a crash, only the same bytes are safe to send. */
  get bytes(): Uint8Array {
    return this.#bytes.slice();
  }

  /** Throws ProofError unless it is for this network and every signer has signed it. */
  verify(genesis: Genesis, verify: Verify = verifySignature): void {
    holds(this.body.networkTag === genesis.networkTag, 'wrong-network');
    this.body.signers.forEach((signer, at) => {
      holds(
        authorises(genesis, signer, this.authorisations[at], this.key.bodyHash, 'transactions', verify),
        'bad-signature',
      );
    });
    for (const { evidence } of this.body.operations.filter((operation) => operation.type === 'return')) {
      holds(
        evidence.witnesses.every(({ key, signature }) => verify(key, evidence.attested, signature)),
        'bad-signature',
      );
    }
    const { claim } = this.body;
    const last = this.authorisations.at(-1);
    holds(!claim || authorises(genesis, claim.memberKey, last, this.key.bodyHash, 'claims', verify), 'bad-signature');
  }
}

export function authorises(
  genesis: Genesis,
  signer: Hex,
  given: Authorisation | undefined,
  bodyHash: Hex,
  kind: 'transactions' | 'claims' = 'transactions',
  verify: Verify = verifySignature,
): boolean {
  if (given === undefined) return false;
  const root = rootFrom(given.path, bodyHash, given.index, given.bodies);
  return root !== undefined && verify(signer, genesis.bytesToSign(kind, hash, root), given.signature);
}

/** Signs once, and returns an authorisation for each of 1 to 128 bodies, in order. */
export async function authorise(genesis: Genesis, bodies: readonly Body[], signer: Signer): Promise<Authorisation[]> {
  wellFormed(bodies.length >= 1 && bodies.length <= MAX_BODIES, 'one signature covers 1 to 128 transactions');
  const tree = new MerkleTree(bodies.map((body) => keyOf(body).bodyHash));
  const signed = toHex(await signer.sign(genesis.bytesToSign('transactions', hash, tree.root)));
  return bodies.map((_, index) => ({ signature: signed, index, bodies: bodies.length, path: tree.path(index) }));
}

/** Signs many bodies, with one signature from each signer for every 128 that name it. Each still stands alone. */
export async function signAll(genesis: Genesis, bodies: readonly Body[], signers: Signer[]): Promise<Transaction[]> {
  const given = new Map(bodies.map((body) => [body, new Map<Hex, Authorisation>()]));
  for (const signer of signers) {
    const named = bodies.filter((body) => body.signers.includes(signer.publicKey));
    for (let start = 0; start < named.length; start += MAX_BODIES) {
      const share = named.slice(start, start + MAX_BODIES);
      for (const authorisation of await authorise(genesis, share, signer)) {
        given.get(share[authorisation.index] as Body)?.set(signer.publicKey, authorisation);
      }
    }
  }
  return bodies.map((body) => {
    const authorisations = body.signers.map((key) => {
      const authorisation = given.get(body)?.get(key);
      wellFormed(authorisation !== undefined, `no signer was given for the key ${key}`);
      return authorisation;
    });
    return Transaction.of(body, authorisations);
  });
}

/** Builds a transaction and signs it with all of these signers, for a caller that holds every key that it needs. */
export async function sign(
  genesis: Genesis,
  parts: Omit<BodyParts, 'signers'>,
  ...signers: Signer[]
): Promise<Transaction> {
  const body = newBody(genesis, { ...parts, signers: [...new Set(signers.map((signer) => signer.publicKey))] });
  const [transaction] = await signAll(genesis, [body], signers);
  return transaction as Transaction;
}
