import assert from 'node:assert/strict';
import { test } from 'node:test';
import { instant } from '../src/codec/instant.ts';
import { parseJson, printJson } from '../src/codec/json.ts';
import { safeMemo, safeText } from '../src/draft/safe-text.ts';
import { formatAmount, MalformedError, newTransactionId, parseAmount, windowOf } from '../src/index.ts';
import { GENESIS } from './vectors.ts';

test('amounts are exact, and never rounded', () => {
  assert.equal(parseAmount('12.5', 2), 1250n);
  assert.equal(parseAmount('92233720368547758.07', 2), 2n ** 63n - 1n);
  assert.deepEqual([formatAmount(5n, 3), formatAmount(-1250n, 2), formatAmount(7n, 0)], ['0.005', '-12.50', '7']);
  for (const bad of ['12.505', '0.00', '-1', '1e3', '1,000', '.5', '1.', ' 1', '1\n', '', '92233720368547758.08']) {
    assert.throws(() => parseAmount(bad, 2), MalformedError, bad);
  }
});

test('JSON keeps every digit, and refuses what two readers could read differently', () => {
  const value = { amount: 9007199254740993n, list: [null, true, 1.5, 'a "quoted" ]\\', {}, []], '': -1n };

  assert.deepEqual(parseJson(printJson(value)), value);
  assert.deepEqual(Object.keys(parseJson('{"__proto__": {"a": 1}}')), ['__proto__']);
  for (const bad of [
    '{"a": 1, "\\u0061": 1}',
    '{} {}',
    '[]',
    '{"a": 01}',
    '{"a" 1}',
    `{"a":${'['.repeat(9999)}${']'.repeat(9999)}}`,
  ]) {
    assert.throws(() => parseJson(bad), MalformedError, bad.slice(0, 30));
  }
});

test("times are written as Java's Instant writes them, however far off", () => {
  assert.equal(instant(1_800_000_000_000), '2027-01-15T08:00:00Z');
  assert.equal(instant(1_800_000_000_100), '2027-01-15T08:00:00.100Z');
  assert.equal(instant(-1), '1969-12-31T23:59:59.999Z');
  assert.equal(instant(2n ** 63n - 1n), '+292278994-08-17T07:12:55.807Z');
  assert.equal(instant(-(2n ** 63n)), '-292275055-05-16T16:47:04.192Z');
});

test("somebody else's text cannot move a cursor or reorder a line", () => {
  assert.equal(safeText('blé\u001b[2J\n\u202eא\u3164\\'), 'blé\\u{1b}[2J\\u{a}\\u{202e}\\u{5d0}\\u{3164}\\\\');
  assert.equal(safeMemo(Uint8Array.of(0xff, 0x00)), '\\x{ff00}');
});

test('an id carries the time from which it may run', () => {
  const id = newTransactionId(1_800_000_000_000);

  assert.match(id, /^01a3185c-5000-7...-[89ab]/);
  assert.deepEqual(windowOf(id, GENESIS.timing), { opensMillis: 1_799_999_995_000, closesMillis: 1_800_000_300_000 });
});
