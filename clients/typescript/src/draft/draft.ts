import { fromBase64, fromHex, type Hex, toBase64, toHex } from '../codec/bytes.ts';
import { allowOnly, objectIn, objectsIn, printJson, textIn, textsIn } from '../codec/json.ts';
import { decode, encode } from '../codec/layout.ts';
import type { Signer } from '../crypto/ed25519.ts';
import { MerkleTree } from '../crypto/merkle.ts';
import { holds, wellFormed } from '../errors.ts';
import { handoversFor, openFile, withCarried } from '../files/proof-file.ts';
import type { GranaryClient } from '../gateway/client.ts';
import { type CallOptions, withOwnSignal } from '../gateway/deadline.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { isSameKey, type TransactionKey, windowOf } from '../ledger/id.ts';
import { nameOfTicket, type Ticket } from '../ledger/ticket.ts';
import { type Authorisation, authorise, authorises, Body, keyOf, Transaction } from '../ledger/transaction.ts';
import { seriesFrom } from './body-series.ts';
import { holdsClearedBy, requireNoHoldOfSeries } from './named-holds.ts';
import { originOf, type Party, partiesOf } from './parties.ts';
import { ProofBundle, UnprovenError } from './proof-bundle.ts';
import { ReferencedRecords } from './referenced-records.ts';

const FORMAT = 'granary-draft-1';
const BLANK_SIGNATURE = '00'.repeat(64);
const READS_AT_ONCE = 32;

/** A body on its way from signer to signer, with the signatures so far and the proofs that explain it. */
export class Draft {
  readonly referenced: ReferencedRecords;
  /** The party whose id the draft uses. */
  readonly origin: Party;
  /** The keys of all the bodies that a signature covers, earliest first. Without a deadline there is one. */
  readonly keys: readonly TransactionKey[];
  readonly #bodies: readonly Body[];
  readonly #tree: MerkleTree;

  private constructor(
    readonly body: Body,
    readonly proofBundle: ProofBundle,
    private readonly signatures: ReadonlyMap<Hex, Hex>,
  ) {
    holds(body.networkTag === proofBundle.genesis.networkTag, 'wrong-network');
    // A summary shows only operations, and a signer must see all that it signs.
    wellFormed(body.claim === undefined, 'it has a claim on payment keys, which no draft may have');
    this.#bodies = seriesFrom(body, proofBundle.genesis.timing);
    if (body.ticket !== undefined) requireNoHoldOfSeries(this.#bodies);
    this.keys = this.#bodies.map(keyOf);
    this.#tree = new MerkleTree(this.keys.map((key) => key.bodyHash));
    const { bodyHash } = keyOf(body);
    for (const [key, signature] of signatures) {
      wellFormed(body.signers.includes(key), `this draft needs no signature from the key ${key}`);
      const isSigned = authorises(proofBundle.genesis, key, this.#authorisation(signature, 0), bodyHash);
      holds(isSigned, 'bad-signature', `the key ${key} did not sign this body`);
    }
    // Nobody should sign what will be too large to send.
    Transaction.of(
      body,
      body.signers.map(() => this.#authorisation(BLANK_SIGNATURE, 0)),
    );
    this.referenced = new ReferencedRecords(body, proofBundle);
    this.origin = originOf(body, this.referenced);
    // Under another draft's ticket a signature could call that one off, and a party that is left out could not call off this one.
    wellFormed(
      body.ticket === undefined ||
        nameOfTicket(body.ticket) === nameOfTicket(this.#ticketUntil(body.ticket.deadlineMillis)),
      'its ticket is not the one that its terms and parties give',
    );
  }

  /** Fetches the proof of everything that a body names, so that the other parties need no network. It signs nothing. */
  static async of(client: GranaryClient, body: Body, options?: CallOptions): Promise<Draft> {
    const proofBundle = new ProofBundle(client.genesis);
    const cleared = holdsClearedBy(body);
    for (let start = 0; start < cleared.length; start += READS_AT_ONCE) {
      const some = cleared.slice(start, start + READS_AT_ONCE);
      const readings = await Promise.all(some.map((id) => client.hold(id, withOwnSignal(options))));
      for (const { proof } of readings) proofBundle.addRecord(proof);
      for (const id of some) proofBundle.hold(id);
    }
    for (;;) {
      try {
        return new Draft(body, proofBundle, new Map());
      } catch (error) {
        if (!(error instanceof UnprovenError)) throw error;
        const { type, id } = error.subject;
        const reading = type === 'account' ? client.account(id, options) : client[type](id, options);
        proofBundle.addRecord((await reading).proof);
      }
    }
  }

  /** Reads a draft file and checks every proof and signature, with no network. Throws ProofError or MalformedError. */
  static parse(genesis: Genesis, text: string): Draft {
    const file = openFile(genesis, FORMAT, text);
    const proofs = objectIn(file, 'proofs');
    // No field may be added, so nobody can put words into the file that its body does not say.
    allowOnly(file, 'format', 'network', 'body', 'signatures', 'proofs');
    allowOnly(proofs, 'records', 'handovers');
    const signatures = new Map<Hex, Hex>();
    for (const entry of objectsIn(file, 'signatures')) {
      allowOnly(entry, 'key', 'signature');
      const key = toHex(fromHex(textIn(entry, 'key')));
      const signature = fromBase64(textIn(entry, 'signature'));
      wellFormed(signature.length === 64 && !signatures.has(key), 'a signature is broken, or is given twice');
      signatures.set(key, toHex(signature));
    }
    const proofBundle = new ProofBundle(withCarried(genesis, proofs));
    for (const proof of textsIn(proofs, 'records')) proofBundle.addRecord(fromBase64(proof));
    return new Draft(decode(Body, fromBase64(textIn(file, 'body'))), proofBundle, signatures);
  }

  /**
   * An unsigned draft of the same terms that can settle once, at any time up to the deadline, which may be ten hours
   * after it opens. It goes to `submitDraft`, `draftOutcome` and `cancelDraft`.
   */
  until(deadlineMillis: number): Draft {
    return new Draft({ ...this.body, ticket: this.#ticketUntil(BigInt(deadlineMillis)) }, this.proofBundle, new Map());
  }

  /** The last ledger time at which it can run. */
  get closesMillis(): number {
    return windowOf((this.keys.at(-1) as TransactionKey).id, this.proofBundle.genesis.timing).closesMillis;
  }

  /** The keys that have yet to sign. */
  get missing(): Hex[] {
    return this.body.signers.filter((key) => !this.signatures.has(key));
  }

  /** Whether it clears a hold of which it has no proof, as a file of release 0.5 does. It cannot then be signed. */
  get lacksProofsOfHolds(): boolean {
    return holdsClearedBy(this.body).some((id) => this.referenced.termsAtHand(id) === undefined);
  }

  /** Show the signer `plainWords(draft)` first. */
  async signedBy(signer: Signer): Promise<Draft> {
    const key = signer.publicKey;
    wellFormed(this.body.signers.includes(key), `this draft needs no signature from the key ${key}`);
    wellFormed(
      !this.lacksProofsOfHolds,
      'it ends a hold without proving how much that holds, so it is not signed. Have it drafted again',
    );
    const [{ signature }] = (await authorise(this.proofBundle.genesis, this.#bodies, signer)) as [Authorisation];
    return new Draft(this.body, this.proofBundle, new Map([...this.signatures, [key, signature]]));
  }

  /** The signed transaction that has one of the `keys`. Only a draft without a deadline needs none to be named. */
  transaction(key?: TransactionKey): Transaction {
    wellFormed(
      key !== undefined || this.body.ticket === undefined,
      'no one transaction decides a draft with a deadline: give it to submitDraft',
    );
    const index = key === undefined ? 0 : this.keys.findIndex((own) => isSameKey(own, key));
    wellFormed(index >= 0, "that key is none of this draft's");
    wellFormed(this.missing.length === 0, `it is not yet signed by ${this.missing.join(', ')}`);
    return Transaction.of(
      this.#bodies[index] as Body,
      this.body.signers.map((signer) => this.#authorisation(this.signatures.get(signer) as Hex, index)),
    );
  }

  /** The file to pass on, which the `granary` command and a gateway read too. */
  toFile(): string {
    const { genesis, recordProofs, seals } = this.proofBundle;
    const signatures = this.body.signers.flatMap((key) => {
      const signature = this.signatures.get(key);
      return signature === undefined ? [] : { key, signature: toBase64(fromHex(signature)) };
    });
    const body = toBase64(encode(Body, this.body));
    const proofs = { records: recordProofs.map(toBase64), ...handoversFor(genesis, seals) };
    return `${printJson({ format: FORMAT, network: genesis.network, body, signatures, proofs })}\n`;
  }

  #authorisation(signature: Hex, index: number): Authorisation {
    return { signature, index, bodies: this.keys.length, path: this.#tree.path(index) };
  }

  #ticketUntil(deadlineMillis: bigint): Ticket {
    const { ticket: _, ...terms } = this.body;
    const parties = partiesOf(terms, this.referenced).map((party) => party.origin);
    return { terms: keyOf(terms).bodyHash, deadlineMillis, parties: parties.sort((one, other) => Number(one - other)) };
  }
}
