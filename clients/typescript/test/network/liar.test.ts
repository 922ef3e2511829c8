import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { decode, encode, type Layout } from '../../src/codec/layout.ts';
import { Signatures } from '../../src/crypto/quorum.ts';
import {
  type Fault,
  fromBase64,
  fromHex,
  GatewayLiedError,
  newTransactionId,
  toBase64,
  toHex,
  writeReceiptFile,
} from '../../src/index.ts';
import { AssetFeedProof } from '../../src/proof/asset-feed.ts';
import { FeedProof } from '../../src/proof/feed.ts';
import { ListProof } from '../../src/proof/list.ts';
import { Receipt } from '../../src/proof/receipt.ts';
import { RecordProof } from '../../src/proof/register.ts';
import { StatementProof } from '../../src/proof/statement.ts';
import { type Fields, type Lie, startLyingProxy, truthAt } from './lying-proxy.ts';
import {
  fileWith,
  GENESIS_FILE,
  genesis,
  granary,
  newClient,
  outcomeOf,
  PATIENTLY,
  payment,
  settle,
} from './network.ts';

const [PAYER, PAYEE] = [200n, 201n];
const MEMBER = Number(PAYEE) % genesis.epoch.numbering.founders;

const honest = newClient();
const beforeAnyPayment = await truthAt(`/v1/accounts/${PAYEE}`);
const earlier = await settle(honest, await payment(PAYER, PAYEE, 1n));
await settle(honest, await payment(PAYER, PAYEE, 2n));
await settle(honest, await payment(PAYER, PAYEE, 3n));

let lie: Lie = (truth) => truth;
const proxy = await startLyingProxy((truth) => lie(truth));
after(proxy.close);

function toldBy(next: Lie) {
  lie = next;
  return newClient(proxy.url);
}

/** A client that believes a proof goes on to ask for the orderers' tip, which has no such field. */
function altering<T>(layout: Layout<T>, alter: (proof: T) => T): Lie {
  return (truth) =>
    typeof truth.proof !== 'string'
      ? truth
      : {
          ...truth,
          proof: toBase64(encode(layout, alter(decode(layout, fromBase64(truth.proof))))),
        };
}

function caught(fault: Fault) {
  return { name: 'GatewayLiedError', fault };
}

/** Whatever the proxy says, the payment is made. The client must not call it failed, and can learn the truth elsewhere. */
async function assertOutcomeUnknown(told: Lie, fault: Fault): Promise<void> {
  const transaction = await payment(PAYER, PAYEE, 10n);
  const answer = await toldBy(told).submit(transaction, PATIENTLY);

  assert.ok(answer.status === 'unknown' && answer.cause instanceof GatewayLiedError, outcomeOf(answer));
  assert.equal(answer.cause.fault, fault);
  assert.equal(outcomeOf(await honest.outcome(transaction.key, PATIENTLY)), 'settled');
}

test('a balance that is altered beside its proof is not even read', async () => {
  const read = await toldBy((truth) => ({ ...truth, balance: '5' })).account(PAYEE, PATIENTLY);
  assert.equal(read.value?.balance, 1_000_006n);
});

test('a balance that is altered in its proof is caught', async () => {
  const richer = altering(RecordProof, (proof) => {
    const leaves = proof.proven.leaves.map(({ next, record }) => {
      assert.ok(record.type === 'account');
      return { next, record: { ...record, balance: record.balance + 1n } };
    });
    return { ...proof, proven: { ...proof.proven, leaves } };
  });
  await assert.rejects(toldBy(richer).account(PAYEE, PATIENTLY), caught('bad-proof'));
});

test('a genuine balance from before a payment that the client saw is caught', async () => {
  const client = toldBy((truth) => ('balance' in truth ? beforeAnyPayment : truth));
  await settle(client, await payment(PAYER, PAYEE, 4n));
  await assert.rejects(client.account(PAYEE, PATIENTLY), caught('stale-read'));
});

test("another account's proof is caught, also as proof of absence", async () => {
  for (const other of [await truthAt(`/v1/accounts/${PAYER}`), await truthAt('/v1/accounts/999999999')]) {
    await assert.rejects(toldBy(() => other).account(PAYEE, PATIENTLY), caught('wrong-subject'));
  }
});

test('a seal with too few signers is caught', async () => {
  const fewer = altering(RecordProof, (proof) => ({
    ...proof,
    seal: { ...proof.seal, executors: proof.seal.executors.slice(0, 1) },
  }));
  await assert.rejects(toldBy(fewer).account(PAYEE, PATIENTLY), caught('too-few-signatures'));
});

test("another transaction's receipt is caught", () =>
  assertOutcomeUnknown((truth) => ({ ...truth, proof: toBase64(encode(Receipt, earlier.receipt)) }), 'wrong-subject'));

test('a payment that is passed off as refused is caught', () =>
  assertOutcomeUnknown(
    altering(Receipt, (receipt) => {
      const result = { ...receipt.proven.result, outcome: 'insufficient-funds' } as const;
      return { ...receipt, proven: { ...receipt.proven, result } };
    }),
    'bad-proof',
  ));

test("an expiry is proven, and cannot be passed off as another transaction's", async () => {
  const longAgo = newTransactionId(Date.now() - 2 * genesis.timing.idWindowMillis);
  const expired = await honest.submit(await payment(PAYER, PAYEE, 10n, longAgo), PATIENTLY);

  assert.ok(expired.status === 'expired', outcomeOf(expired));
  await assertOutcomeUnknown(
    () => ({ outcome: 'expired', absence: toBase64(encode(Signatures, expired.executors)) }),
    'bad-signature',
  );
});

test('a payment whose replies are lost is sent again as it was, and paid once', async () => {
  const before = (await honest.account(PAYEE, PATIENTLY)).value?.balance ?? 0n;
  const transaction = await payment(PAYER, PAYEE, 100n);
  proxy.bodies.length = 0;
  const client = toldBy((truth) => (proxy.bodies.length < 3 ? undefined : truth));
  await settle(client, transaction);

  assert.deepEqual(new Set(proxy.bodies), new Set([JSON.stringify({ transaction: toBase64(transaction.bytes) })]));
  assert.equal((await client.account(PAYEE, PATIENTLY)).value?.balance, before + 100n);
});

test('a feed with a gap, or without its tail, is caught', async () => {
  const without = (at: number) => altering(FeedProof, (page) => ({ ...page, blocks: page.blocks.toSpliced(at, 1) }));

  await assert.rejects(toldBy(without(1)).feed(MEMBER, 0, PATIENTLY), caught('false-entries'));
  await assert.rejects(toldBy(without(-1)).feed(MEMBER, 0, PATIENTLY), caught('withheld-entries'));
});

test("an asset's feed is whole, and one that hides an entry, a block or an account is caught", async () => {
  const told = (alter: (proof: AssetFeedProof) => AssetFeedProof) =>
    toldBy(altering(AssetFeedProof, alter)).assetFeed('UNIT@0', `${earlier.height}`, PATIENTLY);

  const { entries } = (await told((proof) => proof)).value;
  assert.deepEqual(
    entries.slice(0, 6).map(({ amount }) => amount),
    [-1n, 1n, -2n, 2n, -3n, 3n],
  );
  const resumed = await honest.followAsset('UNIT@0', entries[0]?.nextCursor ?? '', PATIENTLY).next();
  assert.deepEqual(resumed.value, entries[1]);
  await assert.rejects(honest.assetFeed('NONE@0', '0', PATIENTLY), { name: 'NoAnswerError' });

  const reordered = (proof: AssetFeedProof) => ({
    ...proof,
    slices: proof.slices.map((slice) => ({ ...slice, entries: slice.entries.toReversed() })),
  });
  await assert.rejects(told(reordered), caught('false-entries'));
  await assert.rejects(
    told((proof) => ({ ...proof, slices: proof.slices.slice(1) })),
    caught('false-entries'),
  );
  await assert.rejects(
    told((proof) => ({ ...proof, blocks: proof.blocks.slice(1), slices: proof.slices.slice(1) })),
    caught('false-entries'),
  );
  await assert.rejects(
    told((proof) => ({ ...proof, slices: proof.slices.slice(0, -1) })),
    caught('withheld-entries'),
  );
  await assert.rejects(
    told((proof) => ({ ...proof, holders: { ...proof.holders, keys: proof.holders.keys.slice(1) } })),
    caught('bad-signature'),
  );
  const { holders } = decode(AssetFeedProof, (await honest.assetFeed('UNIT@0', '999999999', PATIENTLY)).proof);
  await assert.rejects(
    told((proof) => ({ ...proof, holders })),
    caught('withheld-entries'),
  );
});

test('a list comes in whole pages, and one that hides a record or was searched too early is caught', async () => {
  const accounts = { type: 'accounts', member: MEMBER } as const;
  const first = await honest.list(accounts, { limit: 3 }, PATIENTLY);
  const rest = await honest.list(accounts, { cursor: first.value.nextCursor }, PATIENTLY);
  assert.equal(rest.value.nextCursor, undefined);
  assert.equal(
    first.value.records.length + rest.value.records.length,
    (await honest.book(MEMBER, PATIENTLY)).value.accounts,
  );
  const holders = await honest.list({ type: 'holders', asset: 'UNIT@0' }, { cursor: `${PAYER}`, limit: 2 }, PATIENTLY);
  assert.deepEqual(
    holders.value.records.map(({ number }) => number),
    [PAYER, PAYEE],
  );
  const holds = await honest.list({ type: 'holds', account: PAYER, asPayer: true, asPayee: true }, {}, PATIENTLY);
  assert.deepEqual(holds.value.records, []);

  const { height } = await settle(honest, await payment(PAYER, PAYEE, 4n));
  const told = async (alter: (proof: ListProof) => ListProof) => {
    const client = toldBy((truth) => ('proven_complete' in truth ? altering(ListProof, alter)(truth) : truth));
    await client.raiseFloor(height);
    return client.list(accounts, { limit: 3 }, PATIENTLY);
  };
  const stretchesOf = (proof: Uint8Array) => decode(ListProof, proof).stretches;
  const withoutKey = (proof: ListProof) => ({
    ...proof,
    stretches: proof.stretches.map((stretch) => ({ ...stretch, keys: stretch.keys.slice(1) })),
  });
  await assert.rejects(told(withoutKey), caught('bad-signature'));
  await assert.rejects(
    told((proof) => ({ ...proof, leaves: proof.leaves.slice(1) })),
    caught('bad-proof'),
  );
  await assert.rejects(
    told((proof) => ({ ...proof, leaves: [], path: [] })),
    caught('bad-proof'),
  );
  await assert.rejects(
    told((proof) => ({ ...proof, stretches: stretchesOf(rest.proof) })),
    caught('withheld-entries'),
  );
  await assert.rejects(
    told((proof) => ({ ...proof, stretches: stretchesOf(first.proof) })),
    caught('stale-read'),
  );
});

test("a statement's pages join up to the whole", async () => {
  const whole = (await honest.statement(PAYEE, {}, PATIENTLY)).value;
  assert.ok(whole);
  const pages = [];
  for (let toMillis: number = whole.toMillis; toMillis > 0; ) {
    const { value: page } = await honest.statement(PAYEE, { toMillis, limit: 2 }, PATIENTLY);
    assert.ok(page);
    pages.unshift(page.entries);
    toMillis = page.fromMillis;
  }
  assert.ok(pages.length > 1);
  assert.deepEqual(pages.flat(), whole.entries);
});

test('a statement that drops an entry, or is of a shorter period, is caught', async () => {
  const statementOf = (alter: (proof: StatementProof) => StatementProof) =>
    toldBy((truth) => {
      const proof = decode(StatementProof, fromHex((truth.proof as Fields).statement as string));
      return { ...truth, proof: { statement: toHex(encode(StatementProof, alter(proof))) } };
    }).statement(PAYEE, {}, PATIENTLY);

  await assert.rejects(
    statementOf((proof) => ({ ...proof, chain: proof.chain.toSpliced(1, 1) })),
    caught('false-entries'),
  );
  await assert.rejects(
    statementOf((proof) => ({ ...proof, chain: proof.chain.slice(1) })),
    caught('withheld-entries'),
  );
  const lastMoment = (proof: StatementProof) => ({
    ...proof,
    fromMillis: proof.toMillis,
    chain: proof.chain.slice(-1),
  });
  await assert.rejects(statementOf(lastMoment), caught('wrong-subject'));
});

/** Settles a payment whose window is about to close. On a slow machine it may expire, so each try gives it longer. */
async function paidAtTheLastMoment(leftMillis = 2000): Promise<string> {
  const id = newTransactionId(Date.now() - genesis.timing.idWindowMillis + leftMillis);
  const answer = await honest.submit(await payment(PAYER, PAYEE, 1n, id), PATIENTLY);
  if (answer.status === 'expired') return paidAtTheLastMoment(2 * leftMillis);
  assert.equal(outcomeOf(answer), 'settled');
  return id;
}

test("a conflict that was never ordered needs the executors' signatures, and with them is proven to anybody", async () => {
  const id = await paidAtTheLastMoment();
  const rival = await payment(PAYER, PAYEE, 2n, id);
  // Watching for a body that nobody sends ends only once the ledger has passed the window.
  const watched = await honest.outcome(rival.key, PATIENTLY);
  const sent = await honest.submit(rival, PATIENTLY);
  const stripped = await toldBy((truth) => ({ ...truth, displacement: undefined })).outcome(rival.key, PATIENTLY);

  assert.deepEqual([outcomeOf(watched), outcomeOf(sent)], ['conflict', 'conflict']);
  assert.ok(stripped.status === 'unknown' && stripped.cause instanceof GatewayLiedError, outcomeOf(stripped));
  assert.ok(sent.status === 'refused');
  const file = await fileWith('late-conflict.json', writeReceiptFile(genesis, rival, sent.receipt));
  assert.match(await granary('verify', file, '--genesis', GENESIS_FILE), /refused:conflict. It was never ordered/);
});

test("a payee's receipt is believed only for the entry that was asked for", async () => {
  const [first, second] = (await honest.statement(PAYEE, {}, PATIENTLY)).value?.entries ?? [];
  assert.ok(first && second);
  assert.deepEqual((await toldBy((truth) => truth).receipt(second, PATIENTLY)).value.entries, [second]);

  const another = await truthAt(`/v1/accounts/${PAYEE}/receipts/${first.sequence}`);
  await assert.rejects(toldBy(() => another).receipt(second, PATIENTLY), caught('wrong-subject'));
});
