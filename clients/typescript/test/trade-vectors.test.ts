import assert from 'node:assert/strict';
import { test } from 'node:test';
import { decode, encode, type Layout } from '../src/codec/layout.ts';
import { hashOf } from '../src/crypto/hash.ts';
import { fromHex, MalformedError, ProofError, Transaction, toHex } from '../src/index.ts';
import { Entry, entryHash } from '../src/ledger/entry.ts';
import { Genesis } from '../src/ledger/genesis.ts';
import { isSameKey } from '../src/ledger/id.ts';
import { Operation } from '../src/ledger/operation.ts';
import { RegisterRecord } from '../src/ledger/records.ts';
import { refusalPlace } from '../src/ledger/refused-step.ts';
import { checkReceipt, Receipt } from '../src/proof/receipt.ts';
import { checkLeaves, checkRecord, ProvenRecords, RecordProof, RegisterLeaf } from '../src/proof/register.ts';
import { BlockRecord, checkSeal, Seal } from '../src/proof/seal.ts';
import { repositoryFile, rowsOf } from './vectors.ts';

/** Reads the bytes, and makes sure that writing gives them back. */
function read<T>(layout: Layout<T>, bytes: Uint8Array): T {
  const value = decode(layout, bytes);
  assert.deepEqual(encode(layout, value), bytes);
  return value;
}

/** Throws unless the bytes hold. A published hash follows what it is the hash of, and so some of these return it. */
const checksOn = (genesis: Genesis, lastSeal: Uint8Array): Record<string, (bytes: Uint8Array) => unknown> => ({
  operation: (bytes) => read(Operation, bytes),
  'block-record': (bytes) => read(BlockRecord, bytes),
  entry: (bytes) => entryHash(read(Entry, bytes)),
  record: (bytes) => read(RegisterRecord, bytes),
  leaf: (bytes) => hashOf('leaf', RegisterLeaf, read(RegisterLeaf, bytes)),
  seal: (bytes) => checkSeal(genesis, read(Seal, bytes)),
  transaction(bytes) {
    const transaction = Transaction.parse(bytes);
    transaction.verify(genesis);
    assert.deepEqual(Transaction.of(transaction.body, transaction.authorisations).bytes, bytes);
    return transaction.key.bodyHash;
  },
  receipt(bytes) {
    const receipt = read(Receipt, bytes);
    checkReceipt(genesis, receipt.proven.result.key, receipt);
  },
  'record-proof'(bytes) {
    const proof = read(RecordProof, bytes);
    checkRecord(genesis, proof.key, proof);
  },
  'proven-records': (bytes) => checkLeaves(decode(Seal, lastSeal), read(ProvenRecords, bytes)),
});

for (const suffix of ['', '-3'])
  test(`every vector of trade${suffix}.csv, true or false, gets the same verdict and the same hash as in Java`, () => {
    const rows = rowsOf(`docs/vectors/trade${suffix}.csv`);
    const { genesis } = Genesis.inspect(repositoryFile(`docs/vectors/genesis${suffix}.json`));
    const checks = checksOn(genesis, fromHex(rows.find(([layout]) => layout === 'seal')?.[3] ?? ''));
    assert.ok(rows.length > 100);
    let lastHash: unknown;
    for (const [layout = '', name, verdict, hex = ''] of rows) {
      const check =
        layout === 'hash' ? (bytes: Uint8Array) => assert.equal(lastHash, toHex(bytes), name) : checks[layout];
      assert.ok(check, `nothing checks a ${layout}`);
      if (verdict === 'valid') lastHash = check(fromHex(hex));
      else
        assert.throws(
          () => check(fromHex(hex)),
          (error) => faultOf(error) === verdict,
          `${layout} ${name}`,
        );
    }
  });

test('a refusal names the same step and account as in Java', () => {
  const rows = rowsOf('docs/vectors/trade-3.csv');
  const transactions = rows
    .filter(([layout, , verdict]) => layout === 'transaction' && verdict === 'valid')
    .map(([, , , hex = '']) => Transaction.parse(fromHex(hex)));
  const places = rows
    .filter(([layout]) => layout === 'receipt')
    .map(([, , , hex = '']) => {
      const { key, refusedStep } = decode(Receipt, fromHex(hex)).proven.result;
      const refused = transactions.find((transaction) => isSameKey(transaction.key, key));
      assert.ok(refused);
      return refusedStep && refusalPlace(refusedStep, refused.body.operations);
    });
  assert.deepEqual(places, [undefined, { step: 0, account: 7n }, { step: 0, account: 2n }, { step: 1, role: 'payer' }]);
});

function faultOf(error: unknown): unknown {
  return error instanceof ProofError ? error.fault : error instanceof MalformedError && 'malformed';
}
