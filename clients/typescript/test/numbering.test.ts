import assert from 'node:assert/strict';
import { test } from 'node:test';
import { AccountNumbering } from '../src/ledger/numbering.ts';

const BLOCK_OF_4 = 4573968371548160n;
const numbering = new AccountNumbering(4, 5);

test('only an admitted member’s block is taken from the founders', () => {
  const accounts = [6n, BLOCK_OF_4 - 1n, BLOCK_OF_4, BLOCK_OF_4 + 2n ** 44n - 1n, BLOCK_OF_4 + 2n ** 44n];
  assert.deepEqual(
    accounts.map((account) => numbering.openerOf(account)),
    [2, 3, 4, 4, 0],
  );
});

test('every member’s next number is its own', () => {
  assert.equal(numbering.nextAfter(1, 5n), 9n);
  assert.equal(numbering.nextAfter(4, -1n), BLOCK_OF_4);
  assert.equal(numbering.nextAfter(4, BLOCK_OF_4), BLOCK_OF_4 + 1n);
  assert.equal(numbering.nextAfter(1, BLOCK_OF_4 - 3n), BLOCK_OF_4 + 2n ** 44n + 1n);
});

test("after a member's last number comes another of its own", () => {
  const numbers = new AccountNumbering(4, 6);

  assert.equal(numbers.openerOf(numbers.nextAfter(4, BLOCK_OF_4 + 2n ** 44n - 1n)), 4);
  assert.equal(numbers.nextAfter(3, 2n ** 53n - 1n), 3n + 4n * 2n ** 43n);
});
