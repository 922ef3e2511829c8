import assert from 'node:assert/strict';
import { mkdtemp, rm, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { describe, test } from 'node:test';
import { decode, encode, list, u8 } from '../src/codec/layout.ts';
import { Signatures } from '../src/crypto/quorum.ts';
import { isVerdict } from '../src/errors.ts';
import {
  type ClientStore,
  type FileVerdict,
  fromBase64,
  fromHex,
  GatewayLiedError,
  type Genesis,
  GranaryClient,
  NO_STORE,
  NoAnswerError,
  ReleaseTooOldError,
  Transaction,
  toBase64,
  toHex,
  verifyFeedPage,
  verifyPaymentFile,
  verifyReceiptFile,
  verifyStatementFile,
  writePaymentFile,
  writeReceiptFile,
  writeStatementFile,
} from '../src/index.ts';
import { Handover } from '../src/ledger/handover.ts';
import { TransactionKey } from '../src/ledger/id.ts';
import { folderStore } from '../src/node.ts';
import { FeedProof } from '../src/proof/feed.ts';
import { checkExpiry, Receipt } from '../src/proof/receipt.ts';
import { RecordProof } from '../src/proof/register.ts';
import { accountReply, NOW_MILLIS, payerReply, tipReply } from './sample-ledger.ts';
import { GENESIS, rowsOf, sampleKey } from './vectors.ts';

const ROWS = rowsOf('docs/vectors/epochs.csv').map(
  ([query = '', name = '', verdict = '', known = '', subject = '', proof = '']) => ({
    query,
    name,
    verdict,
    known,
    subject: fromHex(subject),
    proof: fromHex(proof),
  }),
);
type Row = (typeof ROWS)[number];

function row(query: string, name: string): Row {
  const found = ROWS.find((one) => one.query === query && one.name === name);
  assert.ok(found, name);
  return found;
}

function handoversIn({ proof }: Row): string[] {
  return decode(list(u8, Handover), proof).map((handover) => toHex(encode(Handover, handover)));
}

function knowing(names: string): Genesis {
  return GENESIS.withHandovers(names.split(' ').flatMap((name) => (name ? handoversIn(row('handovers', name)) : [])));
}

function words(verdict: FileVerdict<unknown>): string {
  if (!verdict.genuine) return 'unproven';
  return verdict.historic ? 'historic' : 'proven';
}

function receiptFile(genesis: Genesis, { subject, proof }: Row): string {
  return writeReceiptFile(genesis, Transaction.parse(subject), decode(Receipt, proof));
}

function verdictOn(one: Row, genesis: Genesis): string {
  switch (one.query) {
    case 'handovers':
      return String(genesis.withHandovers(handoversIn(one)).epoch.number);
    case 'outcome':
      return words(verifyReceiptFile(genesis, receiptFile(genesis, one)));
    case 'expiry':
      checkExpiry(genesis, Transaction.parse(one.subject).key, decode(Signatures, one.proof));
      return 'proven';
    case 'feed':
      return verifyFeedPage(genesis, 0, 0, one.proof).historic ? 'historic' : 'proven';
    case 'payment':
      return words(verifyPaymentFile(genesis, writePaymentFile(genesis, one.proof)));
    default:
      return words(verifyStatementFile(genesis, writeStatementFile(genesis, one.proof, 'csv')));
  }
}

for (const one of ROWS) {
  test(`${one.query} ${one.name} is ${one.verdict}`, () => {
    const genesis = knowing(one.known);
    let verdict = 'unproven';
    try {
      verdict = verdictOn(one, genesis);
    } catch (error) {
      if (!isVerdict(error)) throw error;
    }
    assert.equal(verdict, one.verdict);
  });
}

test('files of a later epoch are those that Java writes, and need only genesis', () => {
  const [receipt = '', json = '', csv = '', payment = ''] = rowsOf('docs/vectors/epoch-files.csv').map(([file = '']) =>
    new TextDecoder().decode(fromBase64(file)),
  );
  const writer = knowing('first second');
  const statement = row('statement', 'epoch-1-present').proof;

  assert.deepEqual(JSON.parse(receiptFile(writer, row('outcome', 'epoch-1-present'))), JSON.parse(receipt));
  assert.deepEqual(JSON.parse(writeStatementFile(writer, statement, 'json')), JSON.parse(json));
  assert.equal(writeStatementFile(writer, statement, 'csv'), csv);
  assert.deepEqual(JSON.parse(writePaymentFile(writer, row('payment', 'epoch-1-present').proof)), JSON.parse(payment));
  const verdicts = [
    verifyReceiptFile(GENESIS, receipt),
    verifyStatementFile(GENESIS, json),
    verifyStatementFile(GENESIS, csv),
    verifyPaymentFile(GENESIS, payment),
  ];
  assert.deepEqual(verdicts.map(words), ['proven', 'proven', 'proven', 'proven']);
  assert.equal(GENESIS.epoch.number, 0);

  const short = (text: string) =>
    JSON.stringify(JSON.parse(text), (name, value) => (name === 'handovers' ? undefined : value));
  for (const verdict of [
    verifyReceiptFile(GENESIS, short(receipt)),
    verifyStatementFile(GENESIS, short(json)),
    verifyPaymentFile(GENESIS, short(payment)),
  ]) {
    assert.ok(!verdict.genuine && verdict.lacksHandover);
  }
});

describe('a client', () => {
  const BRIEFLY = { timeoutMillis: 300 };
  const { book } = decode(FeedProof, row('feed', 'epoch-1-present').proof);
  const nowMillis = book.seal.attestation.timeMillis;
  const keyIn = ({ subject }: Row) => Transaction.parse(subject).key;
  const paid = row('outcome', 'epoch-1-present');

  function clientOf(known: string, reply: object, served = 'first', now = nowMillis) {
    const gateway: typeof fetch = async (url) => {
      if (String(url).includes('/v1/handovers'))
        return Response.json({ handovers: handoversIn(row('handovers', served)) });
      return Response.json(
        String(url).includes('/v1/members/0?') ? { proof: toBase64(encode(RecordProof, book)) } : reply,
      );
    };
    return new GranaryClient({
      store: NO_STORE,
      genesis: knowing(known),
      gateway: 'http://gateway.test',
      fetch: gateway,
      now: () => now,
    });
  }

  test('fetches the handover that a proof needs', async () => {
    const client = clientOf('', { proof: toBase64(paid.proof) });
    const answer = await client.outcome(keyIn(paid));

    assert.ok(answer.status === 'settled' && !answer.historic);
    assert.equal(client.genesis.epoch.number, 1);
  });

  const FORGED_HEIGHT = 2 ** 24;

  /** Its gateway forges a height for account 2, with the first epoch's keys, and is otherwise honest. */
  function clientAtFloor(known: string, store: ClientStore = NO_STORE) {
    const gateway: typeof fetch = async (url) => {
      const { pathname, searchParams } = new URL(String(url));
      if (pathname === '/v1/handovers') return Response.json({ handovers: handoversIn(row('handovers', 'first')) });
      if (pathname === '/v1/accounts/2') return Response.json(accountReply(FORGED_HEIGHT, 0n, nowMillis));
      if (Number(searchParams.get('floor')) > book.seal.attestation.height)
        return Response.json({ code: 'below-floor' }, { status: 503 });
      return tipReply(url) ?? Response.json({ proof: toBase64(encode(RecordProof, book)) });
    };
    return new GranaryClient({
      store,
      genesis: knowing(known),
      gateway: 'http://gateway.test',
      fetch: gateway,
      now: () => nowMillis,
    });
  }

  test('comes down from a height that a handover rules out (B2381)', async (context) => {
    const folder = await mkdtemp(join(tmpdir(), 'granary-floor-'));
    context.after(() => rm(folder, { recursive: true }));
    const running = clientAtFloor('');
    await running.account(2);
    await clientAtFloor('', folderStore(folder)).account(2);

    for (const client of [running, clientAtFloor('', folderStore(folder))]) {
      await assert.rejects(client.book(0, BRIEFLY), NoAnswerError);
      const { height } = await client.book(0, { timeoutMillis: 10_000 });
      assert.equal(await client.floor(), height);
    }
    assert.equal(await clientAtFloor('first', folderStore(folder)).floor(), book.seal.attestation.height);
  });

  test('remembers a handover after a restart, and so believes no retired keys', async (context) => {
    const folder = await mkdtemp(join(tmpdir(), 'granary-store-'));
    context.after(() => rm(folder, { recursive: true }));
    await clientAtFloor('', folderStore(folder)).book(0);

    const restarted = clientAtFloor('', folderStore(folder));

    await assert.rejects(restarted.account(2, BRIEFLY));
    assert.equal(restarted.genesis.epoch.number, 1);
  });

  test('cannot be made without a store', () => {
    assert.throws(
      () => new GranaryClient({ genesis: knowing(''), gateway: 'http://gateway.test' } as never),
      /needs a store/,
    );
  });

  test('keeps a height whose epoch it was not told', async (context) => {
    const folder = await mkdtemp(join(tmpdir(), 'granary-floor-'));
    context.after(() => rm(folder, { recursive: true }));
    const afterHandover = () => clientAtFloor('first', folderStore(folder)).floor();
    const client = clientAtFloor('', folderStore(folder));

    await writeFile(join(folder, '1000000'), '');
    assert.equal(await afterHandover(), 1_000_000);
    await client.raiseFloor(2_000_000);
    await client.account(2);
    assert.equal(await afterHandover(), 2_000_000);
  });

  test("keeps an earlier release's floor beside an equal or higher one of an ended epoch (B2542)", async (context) => {
    for (const height of [100, 101]) {
      for (const isEarlierFirst of [true, false]) {
        const folder = await mkdtemp(join(tmpdir(), 'granary-floor-'));
        context.after(() => rm(folder, { recursive: true }));
        const raises = [() => writeFile(join(folder, '100'), ''), () => folderStore(folder).raise(height, 0)];
        for (const raise of isEarlierFirst ? raises : raises.reverse()) await raise();

        assert.equal(await folderStore(folder).load([50]), 100);
      }
    }
  });

  test("reads release 0.4's floor, and not the copy of it that has no epoch", async (context) => {
    const folder = await mkdtemp(join(tmpdir(), 'granary-floor-'));
    context.after(() => rm(folder, { recursive: true }));
    await Promise.all(['100.0', '0100'].map((name) => writeFile(join(folder, name), '')));

    assert.equal(await folderStore(folder).load(), 100);
    assert.ok((await folderStore(folder).load([50])) < 100);
  });

  test('follows a feed into a new epoch only if its last entry stands (B2541)', async () => {
    const [sample] = decode(FeedProof, row('feed', 'epoch-0-present').proof).blocks.flatMap(({ entries }) => entries);
    assert.ok(sample);
    const entry = (sequence: number, amount: bigint) => ({ ...sample.entry, sequence, amount });
    const afterHandover = async (lastAmount: bigint) => {
      const client = clientAtFloor('');
      let feed = [entry(0, 1n), entry(1, 2n)];
      client.feed = async (_, cursor) =>
        ({ value: { entries: feed.slice(cursor), nextCursor: feed.length, hasMore: false } }) as never;
      const entries = client.follow(0, 1);
      assert.deepEqual((await entries.next()).value, feed[1]);
      feed = [entry(0, 1n), entry(1, lastAmount), entry(2, 3n)];
      client.genesis.learn(handoversIn(row('handovers', 'first')));
      return (await entries.next()).value;
    };

    assert.deepEqual(await afterHandover(2n), entry(2, 3n));
    await assert.rejects(afterHandover(9n), /ruled out entry 1/);
  });

  test('follows an asset into a new epoch only if every block that it has passed stands', async () => {
    const kept = knowing('first').epoch.opening.height;
    const afterHandover = async (nextCursor: string) => {
      const client = clientAtFloor('');
      client.assetFeed = async (_, cursor) =>
        ({ value: { entries: [cursor], nextCursor, hasMore: true }, height: kept + 5 }) as never;
      const entries = client.followAsset('UNIT@0', '0');
      await entries.next();
      client.genesis.learn(handoversIn(row('handovers', 'first')));
      return (await entries.next()).value;
    };

    assert.equal(await afterHandover(`${kept + 1}-0`), `${kept + 1}-0`);
    await assert.rejects(afterHandover(`${kept + 1}-1`), /ruled out the blocks after/);
  });

  test("reads a payer's scale again after a handover (B2381)", async () => {
    const genesis = knowing('');
    const sent: unknown[] = [];
    const gateway: typeof fetch = async (url, init) => {
      if (init?.body) sent.push(init.body);
      return tipReply(url) ?? payerReply(url) ?? Response.json({}, { status: 403 });
    };
    const client = new GranaryClient({
      store: NO_STORE,
      genesis,
      gateway: 'http://gateway.test',
      fetch: gateway,
      now: () => NOW_MILLIS,
      member: 0,
    });
    const order = { from: 1n, to: 2n, amount: 500n };

    await client.transfer('before', order);
    genesis.learn(handoversIn(row('handovers', 'first')));
    await client.transfer('after', order, BRIEFLY);

    assert.equal(sent.length, 1, 'an amount was sent in a scale that only retired keys vouch for');
  });

  test('says that it is too old for a later version, and calls nobody a liar', async () => {
    const client = clientOf('', { proof: toBase64(paid.proof) }, 'next-version');
    const answer = await client.outcome(keyIn(paid));

    assert.ok(answer.status === 'unknown' && answer.cause instanceof ReleaseTooOldError);
    assert.match(answer.cause.message, /epoch 1 runs version 5/);
    await assert.rejects(client.book(0), ReleaseTooOldError);
    const [[file = ''] = []] = rowsOf('docs/vectors/epoch-files.csv');
    const short = JSON.stringify(JSON.parse(atob(file)), (name, value) => (name === 'handovers' ? undefined : value));
    assert.throws(() => verifyReceiptFile(client.genesis, short), ReleaseTooOldError);
  });

  test('takes a forged handover for a lie', async () => {
    const client = clientOf('', { proof: toBase64(paid.proof) }, 'too-few-orderers');
    const answer = await client.outcome(keyIn(paid));

    assert.ok(answer.status === 'unknown' && answer.cause instanceof GatewayLiedError);
    assert.equal(client.genesis.epoch.number, 0);
  });

  test('takes no answer from the keys of an ended epoch', async () => {
    const [outcome, expiry, feed] = ['outcome', 'expiry', 'feed'].map((query) => row(query, 'epoch-0-present')) as [
      Row,
      Row,
      Row,
    ];
    const ask = (reply: object) => clientOf('first', reply, 'first', GENESIS.createdMillis);

    for (const answer of [
      await ask({ proof: toBase64(outcome.proof) }).outcome(keyIn(outcome), BRIEFLY),
      await ask({ absence: toBase64(expiry.proof) }).outcome(keyIn(expiry), BRIEFLY),
    ]) {
      assert.ok(answer.status === 'unknown' && answer.cause instanceof NoAnswerError);
    }
    await assert.rejects(ask({ proof: toBase64(feed.proof) }).feed(0, 0, BRIEFLY), NoAnswerError);
  });

  test('believes an expiry only if the epoch outlasted the window', async () => {
    const expiry = row('expiry', 'epoch-1-present');
    const message = knowing('first').epoch.bytesToSign('absence', TransactionKey, keyIn(paid));
    const early = await Promise.all(
      [0, 1].map(async (signer) => ({
        signer,
        signature: toHex(await sampleKey(`execution:${signer}@1`).sign(message)),
      })),
    );

    assert.equal((await clientOf('', { absence: toBase64(expiry.proof) }).outcome(keyIn(expiry))).status, 'expired');
    const answer = await clientOf('first', { absence: toBase64(encode(Signatures, early)) }).outcome(
      keyIn(paid),
      BRIEFLY,
    );
    assert.ok(answer.status === 'unknown' && answer.cause instanceof NoAnswerError);
  });

  test('calls an outcome under an old seal historic', async () => {
    const answer = await clientOf('first', { proof: toBase64(paid.proof) }, 'first', nowMillis + 30_001).outcome(
      keyIn(paid),
    );

    assert.ok(answer.status === 'settled' && answer.historic);
  });
});
