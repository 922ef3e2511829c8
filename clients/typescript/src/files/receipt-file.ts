import { fromHex, toHex } from '../codec/bytes.ts';
import { instant } from '../codec/instant.ts';
import { type JsonObject, objectIn, printJson, textIn } from '../codec/json.ts';
import { decode, encode } from '../codec/layout.ts';
import { Signatures } from '../crypto/quorum.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { type RefusalPlace, refusalPlace } from '../ledger/refused-step.ts';
import { Transaction } from '../ledger/transaction.ts';
import { checkReceipt, type Outcome, ProvenResult, type Receipt } from '../proof/receipt.ts';
import { ProvenBlock, Seal } from '../proof/seal.ts';
import { operationFields } from './operation-fields.ts';
import { checkShown, type FileVerdict, find, handoversFor, openFile, withCarried } from './proof-file.ts';

const FORMAT = 'granary-receipt-2';

/** What a receipt file proves: who paid what to whom, and how and when it ended. */
export interface ReceiptFile extends Partial<RefusalPlace> {
  readonly transaction: Transaction;
  readonly outcome: Outcome;
  /** What a refusal leaves open. Show it wherever the outcome is shown. */
  readonly caution?: string;
  readonly height: number;
  readonly position: number;
  readonly timeMillis: number;
  readonly receipt: Receipt;
}

/** Checks the text of a receipt file, as `granary verify` does, with no network. */
export function verifyReceiptFile(known: Genesis, text: string): FileVerdict<ReceiptFile> {
  return find((trail) => {
    const shown = openFile(known, FORMAT, text);
    const genesis = withCarried(known, objectIn(shown, 'proof'));
    const proof = (name: string) => fromHex(textIn(objectIn(shown, 'proof'), name));
    const transaction = Transaction.parse(proof('transaction'));
    const receipt: Receipt = {
      proven: decode(ProvenResult, proof('result')),
      block: decode(ProvenBlock, proof('block')),
      seal: decode(Seal, proof('seal')),
      ...('displacement' in objectIn(shown, 'proof') && { displacement: decode(Signatures, proof('displacement')) }),
    };
    const outcome = checkReceipt(genesis, transaction.key, receipt, trail);
    transaction.verify(genesis);
    trail('every signer of the transaction signed it');
    checkShown(shown, fields(genesis, transaction, receipt));
    trail('every field of the file says what the proof shows');
    const { height, timeMillis } = receipt.block.record;
    const value = {
      transaction,
      outcome,
      ...placeIn(receipt, transaction),
      ...cautionOn(outcome, transaction.key.origin),
      height,
      position: receipt.proven.position,
      timeMillis,
      receipt,
    };
    return { value, genesis, seals: [receipt.seal] };
  });
}

/** The text of a receipt file, which `granary verify` and the console can check. */
export function writeReceiptFile(genesis: Genesis, transaction: Transaction, receipt: Receipt): string {
  return `${printJson(fields(genesis, transaction, receipt))}\n`;
}

/** Anybody can have a copy of a payment refused, by signing it with other keys or under another origin. */
function cautionOn(outcome: Outcome, origin: bigint): { caution?: string } {
  const notOfTheId = (why: string) => ({
    caution: `This is not the outcome of the id. ${why}. The payment with this id may have gone through.`,
  });
  switch (outcome) {
    case 'settled':
      return {};
    case 'ticket-used':
    case 'bad-ticket':
    case 'tickets-full':
      return { caution: 'This is not the outcome of the draft. Another of its bodies may have gone through.' };
    case 'conflict':
      return notOfTheId('Another body had used the id');
    case 'key-taken':
      return notOfTheId('Another transaction had used its payment key');
    case 'not-claimant':
      return notOfTheId('Its claim was not signed by its member, so anybody could have made it');
    case 'wrong-key':
    case 'unknown-origin':
      return notOfTheId('This body was not signed for its origin, so anybody could have made it');
    default:
      return {
        caution:
          `This is the outcome of the id under origin ${origin} only. The same payment may have gone through under another origin. ` +
          'Check that the origin and the body hash are those of your payment.',
      };
  }
}

function placeIn({ proven, displacement }: Receipt, { body }: Transaction): RefusalPlace | undefined {
  const { refusedStep } = proven.result;
  return displacement === undefined && refusedStep ? refusalPlace(refusedStep, body.operations) : undefined;
}

function fields(genesis: Genesis, transaction: Transaction, receipt: Receipt): JsonObject {
  const { proven, block, seal, displacement } = receipt;
  const { key } = transaction;
  const isOwn = displacement === undefined;
  const place = placeIn(receipt, transaction);
  const outcome = isOwn ? proven.result.outcome : 'conflict';
  return {
    format: FORMAT,
    network: genesis.network,
    id: key.id,
    origin: key.origin,
    outcome: outcome === 'settled' ? outcome : `refused:${outcome}`,
    ...(place && { ...place, step: BigInt(place.step) }),
    ...cautionOn(outcome, key.origin),
    height: BigInt(block.record.height),
    position: BigInt(proven.position),
    time: instant(block.record.timeMillis),
    operations: transaction.body.operations.map(operationFields),
    reference: transaction.body.reference,
    body_hash: key.bodyHash,
    signers: transaction.body.signers,
    ...(isOwn ? {} : { id_used_by: proven.result.key.bodyHash }),
    sealed_height: BigInt(seal.attestation.height),
    state_root: seal.attestation.stateRoot,
    proof: {
      transaction: toHex(transaction.bytes),
      result: toHex(encode(ProvenResult, proven)),
      block: toHex(encode(ProvenBlock, block)),
      seal: toHex(encode(Seal, seal)),
      ...(displacement && { displacement: toHex(encode(Signatures, displacement)) }),
      ...handoversFor(genesis, [seal]),
    },
  };
}
