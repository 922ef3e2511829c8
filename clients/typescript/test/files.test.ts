/** The true files that Java wrote, with references that are meant to mislead. */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { fromBase64, fromUtf8 } from '../src/codec/bytes.ts';
import { fileKindOf, verifyPaymentFile, verifyReceiptFile, verifyStatementFile } from '../src/index.ts';
import { GENESIS, GENESIS_JSON, rowsOf } from './vectors.ts';

const VERIFY = { receipt: verifyReceiptFile, payment: verifyPaymentFile, statement: verifyStatementFile };

const FILES = rowsOf('docs/vectors/files.csv').map(([name = '', kind = '', base64 = '']) => ({
  name,
  kind: kind as keyof typeof VERIFY,
  text: fromUtf8(fromBase64(base64)) ?? '',
}));

for (const { name, kind, text } of FILES) {
  test(`${name} is a genuine ${kind}`, () => {
    const verdict = VERIFY[kind](GENESIS, text);

    assert.equal(fileKindOf(text), kind);
    assert.equal(verdict.genuine || verdict.reason, true);
  });
}

test('a refusal says what it leaves open, and is not genuine without that', () => {
  const refusals = FILES.filter(({ text }) => text.includes('"refused:'));

  assert.equal(refusals.length, 4);
  for (const { text } of refusals) {
    const verdict = verifyReceiptFile(GENESIS, text);
    assert.match((verdict.genuine && verdict.value.caution) || '', /may have gone through/);
    assert.equal(verifyReceiptFile(GENESIS, text.replace(/"caution".*/, '')).genuine, false);
  }
});

test('other files are told by their own fields', () => {
  const texts = [GENESIS_JSON, '{"format": "granary-draft-1"}', '{"a": {"format": "granary-payment-2"}}', 'null', '{'];

  assert.deepEqual(texts.map(fileKindOf), ['genesis', 'draft', 'other', 'other', 'other']);
});
