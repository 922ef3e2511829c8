/** Files that Java wrote on either side of the heights 2³¹ and 2³², where JavaScript's bit operations wrap. */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { fromBase64, fromUtf8 } from '../src/codec/bytes.ts';
import { verifyReceiptFile, verifyStatementFile } from '../src/index.ts';
import { GENESIS, rowsOf } from './vectors.ts';

for (const [kind = '', height = '', base64 = ''] of rowsOf('docs/vectors/large-heights.csv')) {
  test(`a ${kind} verifies at height ${height}, and at no other`, () => {
    const verify = kind === 'receipt' ? verifyReceiptFile : verifyStatementFile;
    const text = fromUtf8(fromBase64(base64)) ?? '';
    const wrapped = text.replace(`height" : ${height}`, `height" : ${Number(height) + 2 ** 32}`);
    const verdict = verify(GENESIS, text);

    assert.equal(verdict.genuine ? verdict.value.height : verdict.reason, Number(height));
    assert.equal(verify(GENESIS, wrapped).genuine, false);
  });
}
