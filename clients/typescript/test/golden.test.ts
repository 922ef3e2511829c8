import assert from 'node:assert/strict';
import { test } from 'node:test';
import { decode, encode, hash } from '../src/codec/layout.ts';
import {
  fromHex,
  newBody,
  ProofError,
  signAll,
  Transaction,
  toHex,
  verifyAccount,
  verifyFeedPage,
  verifyStatement,
} from '../src/index.ts';
import { Claim } from '../src/ledger/claim.ts';
import { Vote } from '../src/ledger/handover.ts';
import { TransactionKey } from '../src/ledger/id.ts';
import { RegisterRecord } from '../src/ledger/records.ts';
import { Body, keyOf } from '../src/ledger/transaction.ts';
import { FeedProof } from '../src/proof/feed.ts';
import { checkReceipt, Receipt } from '../src/proof/receipt.ts';
import { checkLeaves, ProvenRecords } from '../src/proof/register.ts';
import { Attestation, checkSeal, Seal } from '../src/proof/seal.ts';
import { GENESIS, rowsOf, sampleKey, vector } from './vectors.ts';

function sampleBody(serial: number, from: bigint): Body {
  return newBody(GENESIS, {
    id: `01a3185c-5000-7000-8000-00000000000${serial}`,
    origin: from,
    signers: [sampleKey(`account:${from}`).publicKey],
    operations: [{ type: 'transfer', from, to: 4n, amount: 250n * BigInt(serial) }],
    reference: 'Invoice 42',
    memo: 'wheat',
  });
}

const BODY = sampleBody(1, 0n);
const KEY = keyOf(BODY);

test('genesis hashes to the published network', () => {
  assert.equal(GENESIS.network, toHex(vector('network')));
});

test('a transfer is built and signed to the published bytes', async () => {
  const [alone] = await signAll(GENESIS, [BODY], [sampleKey('account:0')]);

  assert.deepEqual(encode(Body, BODY), vector('body'));
  assert.equal(KEY.bodyHash, toHex(vector('body-hash')));
  assert.deepEqual(alone?.bytes, vector('transaction-alone'));
});

test('so is one that shares its signature', async () => {
  const bodies = [2, 3, 4].map((serial) => sampleBody(serial, 1n));
  const shared = await signAll(GENESIS, bodies, [sampleKey('account:1')]);

  assert.deepEqual(shared[1]?.bytes, vector('transaction-shared'));
  Transaction.parse(vector('transaction-shared')).verify(GENESIS);
});

test('claims, notes and key logs read and write as published', () => {
  const claimed = Transaction.parse(vector('transaction-with-claim'));
  const note = Transaction.parse(vector('transaction-note'));
  claimed.verify(GENESIS);
  note.verify(GENESIS);

  assert.deepEqual(encode(Body, claimed.body), vector('body-with-claim'));
  assert.deepEqual([claimed.body.operations.length, claimed.body.claim?.keys.length], [1, 2]);
  assert.deepEqual(note.body.operations, []);
  assert.deepEqual(encode(RegisterRecord, decode(RegisterRecord, vector('key-log-head'))), vector('key-log-head'));
});

test('charges and daily counters read and write as published', () => {
  const untagged = vector('claim-with-charges').slice(1);
  const claim = decode(Claim, untagged);
  const group = decode(RegisterRecord, vector('daily-counters'));

  const day = { beginsMillis: 1_799_992_800_000n, endsMillis: 1_800_079_200_000n };
  assert.deepEqual(claim.charges, [
    { counter: 0x107n, amount: 250n, limit: 1000n, day },
    { counter: -2n, amount: -5n, limit: 0n, day },
  ]);
  assert.deepEqual(encode(Claim, claim), untagged);
  assert.deepEqual(group.type === 'counters' && group.counters[0], {
    name: 0x107n,
    total: 250n,
    endsMillis: day.endsMillis,
  });
  assert.deepEqual(encode(RegisterRecord, group), vector('daily-counters'));
});

test("an account's signature does not pass for a claim's", () => {
  const { body, authorisations } = Transaction.parse(vector('transaction-note'));
  const twice = authorisations.slice(0, 1).flatMap((first) => [first, first]);

  assert.throws(() => Transaction.of(body, twice).verify(GENESIS), ProofError);
});

test('what is signed is what is published', () => {
  const seal = decode(Seal, vector('seal'));

  assert.deepEqual(GENESIS.bytesToSign('transactions', hash, KEY.bodyHash), vector('to-sign-transactions'));
  assert.deepEqual(GENESIS.bytesToSign('absence', TransactionKey, KEY), vector('to-sign-absence'));
  assert.deepEqual(GENESIS.bytesToSign('displacement', TransactionKey, KEY), vector('to-sign-displacement'));
  assert.deepEqual(GENESIS.bytesToSign('attestation', Attestation, seal.attestation), vector('to-sign-attestation'));
  assert.deepEqual(GENESIS.bytesToSign('vote', Vote, seal.vote), vector('to-sign-vote'));
});

test('the published seal and receipt hold', () => {
  checkSeal(GENESIS, decode(Seal, vector('seal')));
  assert.equal(checkReceipt(GENESIS, KEY, decode(Receipt, vector('receipt'))), 'settled');
});

test('the published record and range hold', () => {
  assert.equal(verifyAccount(GENESIS, 3, vector('record-proof')).value?.balance, 1003n);
  const [seal, range] = [decode(Seal, vector('seal')), decode(ProvenRecords, vector('proven-records'))];
  checkLeaves(seal, range);
  assert.throws(() => checkLeaves(seal, { ...range, index: 0 }), ProofError);
});

test('every published feed and statement, true or false, gets the same verdict as in Java', () => {
  const cases = rowsOf('docs/vectors/statements.csv');
  assert.ok(cases.length >= 25);
  for (const [name = '', verdict, hex = ''] of cases) {
    assert.equal(verdictOn(name, fromHex(hex)), verdict, name);
  }
});

function verdictOn(name: string, proof: Uint8Array): string {
  try {
    if (name.startsWith('feed-')) {
      const { member, cursor } = decode(FeedProof, proof);
      verifyFeedPage(GENESIS, member, cursor, proof);
    } else {
      verifyStatement(GENESIS, proof);
    }
    return 'valid';
  } catch (error) {
    if (error instanceof ProofError) return error.fault;
    throw error;
  }
}
