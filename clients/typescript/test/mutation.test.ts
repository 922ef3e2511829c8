import assert from 'node:assert/strict';
import { test } from 'node:test';
import { decode } from '../src/codec/layout.ts';
import { Signatures } from '../src/crypto/quorum.ts';
import { isVerdict } from '../src/errors.ts';
import {
  fromBase64,
  Transaction,
  verifyAccount,
  verifyFeedPage,
  verifyReceiptFile,
  verifyRecord,
  verifyStatement,
  writeReceiptFile,
} from '../src/index.ts';
import { emptyBook } from '../src/ledger/records.ts';
import { FeedProof } from '../src/proof/feed.ts';
import { checkExpiry, checkReceipt, Receipt } from '../src/proof/receipt.ts';
import { checkRecord, RecordProof } from '../src/proof/register.ts';
import { absenceReply, accountReply, registerOf } from './sample-ledger.ts';
import { GENESIS, historyVector, tradeVector, vector } from './vectors.ts';

const ALONE = Transaction.parse(vector('transaction-alone'));

/** The proof holds as it is. With any one byte changed, cut short or lengthened, it gets a verdict and never a crash. */
function assertEveryByteCounts(proof: Uint8Array, verify: (bytes: Uint8Array) => unknown): void {
  verify(proof);
  assert.throws(() => verify(Uint8Array.of(...proof, 0)), isVerdict);
  for (let at = 0; at < proof.length; at++) {
    const changed = Uint8Array.from(proof, (byte, index) => (index === at ? byte ^ (1 << (at % 8)) : byte));
    assert.throws(() => verify(changed), isVerdict, `byte ${at} changed`);
    assert.throws(() => verify(proof.subarray(0, at)), isVerdict, `cut at byte ${at}`);
  }
}

test('every byte of a transaction counts', () => {
  assertEveryByteCounts(vector('transaction-shared'), (bytes) => Transaction.parse(bytes).verify(GENESIS));
});

test('every byte of a receipt counts', () => {
  assertEveryByteCounts(vector('receipt'), (bytes) => checkReceipt(GENESIS, ALONE.key, decode(Receipt, bytes)));
});

test('every byte of an expiry counts', () => {
  const proof = fromBase64(absenceReply(ALONE.key, [0, 3]).absence);
  assertEveryByteCounts(proof, (bytes) => checkExpiry(GENESIS, ALONE.key, decode(Signatures, bytes)));
});

test("every byte of an account's proof counts", () => {
  assertEveryByteCounts(fromBase64(accountReply(3, 500n).proof), (bytes) => verifyAccount(GENESIS, 2, bytes));
});

test('every byte of an absence counts', () => {
  const key = { type: 'book', member: 5 } as const;
  const proof = registerOf([1, 3, 7].map(emptyBook))(key, 1);
  assertEveryByteCounts(proof, (bytes) => verifyRecord(GENESIS, key, bytes));
});

test("every byte of a hold's and of an asset's proof counts", () => {
  for (const name of ['hold-', 'asset-']) {
    const proof = tradeVector('record-proof', name);
    const { key } = decode(RecordProof, proof);
    assertEveryByteCounts(proof, (bytes) => checkRecord(GENESIS, key, decode(RecordProof, bytes)));
  }
});

test('every byte of a page of a feed counts', () => {
  const page = historyVector('feed-resumed');
  const { member, cursor } = decode(FeedProof, page);
  assertEveryByteCounts(page, (bytes) => verifyFeedPage(GENESIS, member, cursor, bytes));
});

test('every byte of a statement counts, but for its period: the same entries can be all those of another', () => {
  const statement = historyVector('statement-past');
  const period = statement.subarray(0, 16);
  assertEveryByteCounts(statement.subarray(16), (bytes) =>
    verifyStatement(GENESIS, Uint8Array.of(...period, ...bytes)),
  );
});

test('no field of a receipt file can be changed, dropped, added or repeated', () => {
  const text = writeReceiptFile(GENESIS, ALONE, decode(Receipt, vector('receipt')));
  const lines = text.split('\n');
  const forgeries = [text.replace('{', '{"note": "paid in full",'), text.replace('"amount": 250', '"amount": 250.0')];
  lines.forEach((line, at) => {
    const withLine = (other: string) => lines.with(at, other).join('\n');
    if (/": .*[^[{]$/.test(line)) {
      forgeries.push(withLine(''), withLine(`${line.replace(/,$/, '')},\n${line}`));
      forgeries.push(withLine(line.replace(/(\w)("?,?)$/, (_, last, end) => (last === '1' ? '2' : '1') + end)));
    }
  });

  assert.ok(verifyReceiptFile(GENESIS, text).genuine);
  assert.ok(forgeries.length > 50);
  for (const forgery of forgeries) assert.equal(verifyReceiptFile(GENESIS, forgery).genuine, false, forgery);
});
