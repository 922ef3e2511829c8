import { fromBase64, fromHex, type Hex, toBase64, toHex } from '../codec/bytes.ts';
import { allowOnly, objectIn, objectsIn, printJson, textIn, textsIn } from '../codec/json.ts';
import { decode, encode } from '../codec/layout.ts';
import type { Signer } from '../crypto/ed25519.ts';
import { holds, wellFormed } from '../errors.ts';
import { handoversFor, openFile, withCarried } from '../files/proof-file.ts';
import type { CallOptions, GranaryClient } from '../gateway/client.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { type Authorisation, authorise, authorises, Body, keyOf, Transaction } from '../ledger/transaction.ts';
import { originOf, type Party } from './parties.ts';
import { ProofBundle, UnprovenError } from './proof-bundle.ts';
import { ReferencedRecords } from './referenced-records.ts';

const FORMAT = 'granary-draft-1';
const BLANK_SIGNATURE = '00'.repeat(64);

/** A body on its way from signer to signer, with the signatures so far and the proofs that explain it. */
export class Draft {
  readonly referenced: ReferencedRecords;
  /** The party whose id the draft uses. */
  readonly origin: Party;

  private constructor(
    readonly body: Body,
    readonly proofBundle: ProofBundle,
    private readonly signatures: ReadonlyMap<Hex, Hex>,
  ) {
    holds(body.networkTag === proofBundle.genesis.networkTag, 'wrong-network');
    // A summary shows only operations, and a signer must see all that it signs.
    wellFormed(body.claim === undefined, 'it has a claim on payment keys, which no draft may have');
    const { bodyHash } = keyOf(body);
    for (const [key, signature] of signatures) {
      wellFormed(body.signers.includes(key), `this draft needs no signature from the key ${key}`);
      const isSigned = authorises(proofBundle.genesis, key, alone(signature), bodyHash);
      holds(isSigned, 'bad-signature', `the key ${key} did not sign this body`);
    }
    // Nobody should sign what will be too large to send.
    Transaction.of(
      body,
      body.signers.map(() => alone(BLANK_SIGNATURE)),
    );
    this.referenced = new ReferencedRecords(body, proofBundle);
    this.origin = originOf(body, this.referenced);
  }

  /** Fetches the proof of everything that a body names, so that the other parties need no network. It signs nothing. */
  static async of(client: GranaryClient, body: Body, options?: CallOptions): Promise<Draft> {
    const proofBundle = new ProofBundle(client.genesis);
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

  /** The keys that have yet to sign. */
  get missing(): Hex[] {
    return this.body.signers.filter((key) => !this.signatures.has(key));
  }

  /** Show the signer `plainWords(draft)` first. */
  async signedBy(signer: Signer): Promise<Draft> {
    const key = signer.publicKey;
    wellFormed(this.body.signers.includes(key), `this draft needs no signature from the key ${key}`);
    const [{ signature }] = (await authorise(this.proofBundle.genesis, [this.body], signer)) as [Authorisation];
    return new Draft(this.body, this.proofBundle, new Map([...this.signatures, [key, signature]]));
  }

  transaction(): Transaction {
    wellFormed(this.missing.length === 0, `it is not yet signed by ${this.missing.join(', ')}`);
    return Transaction.of(
      this.body,
      this.body.signers.map((key) => alone(this.signatures.get(key) as Hex)),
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
}

function alone(signature: Hex): Authorisation {
  return { signature, index: 0, bodies: 1, path: [] };
}
