import assert from 'node:assert/strict';
import { test } from 'node:test';
import { fromHex, verifyStatementFile, writeStatementFile } from '../src/index.ts';
import { GENESIS, repositoryFile, rowsOf } from './vectors.ts';

const PROOFS = rowsOf('docs/vectors/statements.csv')
  .filter(([name, verdict]) => name?.startsWith('statement-') && verdict === 'valid')
  .map(([, , hex = '']) => fromHex(hex));

const isGenuine = (text: string) => verifyStatementFile(GENESIS, text).genuine;

test('the published files, which Java wrote, hold and say the same', () => {
  const json = verifyStatementFile(GENESIS, repositoryFile('docs/vectors/statement-file.json'));

  assert.equal(json.genuine || json.reason, true);
  assert.deepEqual(verifyStatementFile(GENESIS, repositoryFile('docs/vectors/statement-file.csv')), json);
});

test('a statement says the same as JSON and as CSV, also after a spreadsheet has saved it', () => {
  assert.ok(PROOFS.length >= 6);
  for (const proof of PROOFS) {
    const json = verifyStatementFile(GENESIS, writeStatementFile(GENESIS, proof, 'json'));
    const resaved = `\uFEFF${writeStatementFile(GENESIS, proof, 'csv').replaceAll('\r\n', '\n')}\n`;

    assert.ok(json.genuine);
    assert.deepEqual(verifyStatementFile(GENESIS, resaved), json);
  }
});

test('no cell of a CSV can be changed or added, and no row dropped or repeated', () => {
  const lines = writeStatementFile(GENESIS, PROOFS[0] as Uint8Array, 'csv')
    .trim()
    .split('\r\n');
  assert.ok(lines.length > 4);
  lines.forEach((line, at) => {
    const cells = line.split(',');
    const changed = cells.map((cell, column) => [cells.with(column, `${cell}0`).join(',')]);
    for (const instead of [[], [line, line], [`${line},`], ...changed]) {
      assert.equal(isGenuine(lines.toSpliced(at, 1, ...instead).join('\n')), false, instead.join());
    }
  });
});

test('no entry of a JSON file can be hidden from the reader', () => {
  const file = JSON.parse(writeStatementFile(GENESIS, PROOFS[0] as Uint8Array, 'json'));

  assert.ok(isGenuine(JSON.stringify(file)));
  assert.equal(isGenuine(JSON.stringify({ ...file, entries: file.entries.slice(0, -1) })), false);
  assert.equal(isGenuine(JSON.stringify({ ...file, closing: { ...file.closing, balance: '0.01' } })), false);
});
