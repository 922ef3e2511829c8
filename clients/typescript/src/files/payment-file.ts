import { fromHex, toHex } from '../codec/bytes.ts';
import { instant } from '../codec/instant.ts';
import { type JsonObject, objectIn, printJson, textIn } from '../codec/json.ts';
import { decode, i32, list, optional, struct } from '../codec/layout.ts';
import { ZERO_HASH } from '../crypto/hash.ts';
import { holds, wellFormed } from '../errors.ts';
import { formatAmount } from '../ledger/asset.ts';
import { Entry, entryHash, linkOf } from '../ledger/entry.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { isSameKey } from '../ledger/id.ts';
import type { Account } from '../ledger/records.ts';
import { checkEntries } from '../proof/feed.ts';
import { provenAccount, RecordProof } from '../proof/register.ts';
import { checkSeal, type Seal, type Trail } from '../proof/seal.ts';
import { checkDates, EntryProof, provenScale, sealsOf } from '../proof/statement.ts';
import { checkShown, type FileVerdict, find, handoversFor, openFile, withCarried } from './proof-file.ts';

const FORMAT = 'granary-payment-2';

const PaymentProof = struct({
  // The account's entry before the transaction, if it has one, and then the transaction's own.
  chain: list(i32, Entry),
  // The account's next entry. Without one, the account's own head must be the transaction's last entry.
  later: optional(EntryProof),
  account: RecordProof,
  asset: RecordProof,
});

/** What a payee's receipt proves: all the entries that one transaction made in its account. */
export interface PaymentFile {
  readonly id: string;
  /** What the payer wrote for the payee. */
  readonly reference: string;
  /** As it stood at `height`, which may be long after the payment. */
  readonly account: Account;
  readonly height: number;
  readonly scale: number;
  readonly entries: readonly Entry[];
}

/** Checks the text of a file from `granary receipt`, as `granary verify` does, with no network. */
export function verifyPaymentFile(known: Genesis, text: string): FileVerdict<PaymentFile> {
  return find((trail) => {
    const shown = openFile(known, FORMAT, text);
    const genesis = withCarried(known, objectIn(shown, 'proof'));
    const bytes = fromHex(textIn(objectIn(shown, 'proof'), 'payment'));
    const payment = checkPayment(genesis, bytes, trail);
    checkShown(shown, fields(genesis, payment, bytes));
    trail('every field of the file says what the proof shows');
    return { value: payment, genesis, seals: sealsOfPayment(bytes) };
  });
}

/** The text of a payee's receipt, which `granary verify` and the console can check. */
export function writePaymentFile(genesis: Genesis, proof: Uint8Array): string {
  return `${printJson(fields(genesis, checkPayment(genesis, proof), proof))}\n`;
}

export function sealsOfPayment(proof: Uint8Array): Seal[] {
  return sealsOf(decode(PaymentProof, proof));
}

export function checkPayment(genesis: Genesis, bytes: Uint8Array, trail?: Trail): PaymentFile {
  const proof = decode(PaymentProof, bytes);
  const account = provenAccount(genesis, proof.account, trail);
  const scale = provenScale(genesis, account.asset, proof.asset);
  trail?.(`account ${account.number} holds ${account.asset}`);
  if (proof.later !== undefined) {
    checkSeal(genesis, proof.later.seal);
    checkEntries(genesis, proof.later.seal, proof.later.block, [proof.later.proven]);
  }
  const later = proof.later?.proven.entry;
  const start = proof.chain.reduceRight((head, entry) => {
    holds(entry.account === account.number && entryHash(entry) === head, 'bad-proof');
    return entry.previous;
  }, later?.previous ?? account.entries);
  checkDates(genesis, proof);
  trail?.("the entries are an unbroken part of that account's chain");

  const last = proof.chain.at(-1);
  wellFormed(last !== undefined && last.kind !== 'expiry', 'it shows no entry of a transaction');
  // An expiry only names the hold's transaction.
  const isOwn = (entry: Entry) => isSameKey(entry.transaction, last.transaction) && entry.kind !== 'expiry';
  wellFormed(proof.chain.slice(1).every(isOwn), 'an entry is of another transaction');
  const entries = proof.chain.filter(isOwn);
  holds((start === ZERO_HASH || entries.length < proof.chain.length) && !(later && isOwn(later)), 'withheld-entries');
  trail?.('they are all the entries that one transaction made there');
  const { height } = proof.account.seal.attestation;
  return { id: last.transaction.id, reference: last.reference, account, height, scale, entries };
}

function fields(
  genesis: Genesis,
  { id, reference, account, scale, entries }: PaymentFile,
  proof: Uint8Array,
): JsonObject {
  return {
    format: FORMAT,
    network: genesis.network,
    id,
    outcome: 'settled',
    account: account.number,
    asset: account.asset,
    reference,
    entries: entries.map((entry) => ({
      ...linkOf(entry),
      kind: entry.kind,
      counterparty: entry.counterparty,
      amount: formatAmount(entry.amount, scale),
      held_amount: formatAmount(entry.heldAmount, scale),
      origin: String(entry.transaction.origin),
      height: BigInt(entry.height),
      position: BigInt(entry.position),
      time: instant(entry.timeMillis),
    })),
    proof: { payment: toHex(proof), ...handoversFor(genesis, sealsOfPayment(proof)) },
  };
}
