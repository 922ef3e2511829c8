/** Proofs that are consistent with themselves, and so get past the hashes, but prove nothing. */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { decode, encode } from '../src/codec/layout.ts';
import { hashOf, ZERO_HASH } from '../src/crypto/hash.ts';
import { MerkleTree, rootFrom } from '../src/crypto/merkle.ts';
import { Signatures } from '../src/crypto/quorum.ts';
import {
  MalformedError,
  signAll,
  Transaction,
  verifyReceiptFile,
  verifyRecord,
  writeReceiptFile,
} from '../src/index.ts';
import { entryHash } from '../src/ledger/entry.ts';
import { Vote } from '../src/ledger/handover.ts';
import { emptyBook } from '../src/ledger/records.ts';
import { checkFeed, FeedProof } from '../src/proof/feed.ts';
import { RegisterLeaf } from '../src/proof/register.ts';
import { BlockRecord, checkSeal } from '../src/proof/seal.ts';
import { NOW_MILLIS, receiptOf, registerOf, sealOf, signedBy, transfer } from './sample-ledger.ts';
import { GENESIS, historyVector, sampleKey } from './vectors.ts';

const SEAL = sealOf(3, {});

test('a seal needs a quorum of each layer, and no false signature beyond it', () => {
  const forged = { signer: 3, signature: '01'.repeat(64) };

  checkSeal(GENESIS, SEAL);
  assert.throws(() => checkSeal(GENESIS, { ...SEAL, executors: SEAL.executors.slice(1) }), {
    fault: 'too-few-signatures',
  });
  assert.throws(() => checkSeal(GENESIS, { ...SEAL, orderers: SEAL.orderers.slice(1) }), {
    fault: 'too-few-signatures',
  });
  assert.throws(() => checkSeal(GENESIS, { ...SEAL, executors: [...SEAL.executors, forged] }), {
    fault: 'bad-signature',
  });
  assert.throws(() => encode(Signatures, [forged, forged]), MalformedError);
});

test('a seal needs a vote to finalize its own block', () => {
  for (const vote of [
    { ...SEAL.vote, choice: 'notarize' as const },
    { ...SEAL.vote, block: 'ee'.repeat(32) },
  ]) {
    const orderers = signedBy('ordering', [0, 1, 2], GENESIS.bytesToSign('vote', Vote, vote));
    assert.throws(() => checkSeal(GENESIS, { ...SEAL, vote, orderers }), { fault: 'not-finalized' });
  }
});

test('only the leaf that covers a key speaks for it, also above the highest key and below the lowest', () => {
  const books = [1, 3, 200, 256].map(emptyBook);
  const prove = registerOf(books);
  const coveringSlots = new Map([
    [0, 3],
    [1, 0],
    [2, 0],
    [3, 1],
    [199, 1],
    [200, 2],
    [255, 2],
    [256, 3],
    [40_000, 3],
  ]);
  for (const [member, covering] of coveringSlots) {
    const key = { type: 'book', member } as const;
    for (const slot of books.keys()) {
      const shown = () => verifyRecord(GENESIS, key, prove(key, slot)).value;
      if (slot === covering)
        assert.deepEqual(
          shown(),
          books.find((book) => book.member === member),
        );
      else assert.throws(shown, /not of the leaf that covers/);
    }
  }
});

test('a path proves its leaf at one index only, in trees of every shape', () => {
  for (let size = 1; size <= 13; size++) {
    const leaves = Array.from({ length: size }, (_, at) => at.toString(16).padStart(64, 'f'));
    const tree = new MerkleTree(leaves);
    leaves.forEach((leaf, at) => {
      for (let claimed = -1; claimed <= size; claimed++) {
        assert.equal(rootFrom(tree.path(at), leaf, claimed, size) === tree.root, claimed === at);
      }
    });
  }
});

test("a feed cannot hold another member's entry, however genuine", () => {
  const sample = decode(FeedProof, historyVector('feed-whole')).blocks[0]?.entries[0]?.entry;
  assert.ok(sample);
  const pageWithEntryOf = (member: number): FeedProof => {
    const entry = { ...sample, member };
    const book = { ...emptyBook(0), entries: 1 };
    const leaf = { next: book, record: book };
    const empty = { block: ZERO_HASH, results: 0, resultsRoot: ZERO_HASH };
    const record = { ...empty, height: 1, timeMillis: NOW_MILLIS, entries: 1, entriesRoot: entryHash(entry) };
    const seal = sealOf(1, {
      historyRoot: hashOf('leaf', BlockRecord, record),
      registerRoot: hashOf('leaf', RegisterLeaf, leaf),
    });
    const blocks = [{ block: { record, path: [] }, entries: [{ entry, index: 0, path: [] }] }];
    return {
      member: 0,
      cursor: 0,
      blocks,
      book: { key: book, proven: { level: 0, index: 0, leaves: [leaf], path: [] }, seal },
    };
  };

  assert.equal(checkFeed(GENESIS, 0, 0, pageWithEntryOf(0)).nextCursor, 1);
  assert.throws(() => checkFeed(GENESIS, 0, 0, pageWithEntryOf(1)), { fault: 'false-entries' });
});

test('a receipt file must hold a transaction that is truly signed, for this network', async () => {
  const [payment, other] = [await transfer(1n), await transfer(2n)];
  const [foreign] = await signAll(GENESIS, [{ ...payment.body, networkTag: '00000000' }], [sampleKey('account:1')]);
  const isGenuine = (shown: Transaction) =>
    verifyReceiptFile(GENESIS, writeReceiptFile(GENESIS, shown, receiptOf(shown.key, 'settled', 2))).genuine;

  assert.equal(isGenuine(payment), true);
  assert.equal(isGenuine(Transaction.of(payment.body, other.authorisations)), false);
  assert.equal(isGenuine(foreign as Transaction), false);
});
