import assert from 'node:assert/strict';
import { mkdtemp, readdir, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { describe, test } from 'node:test';
import {
  type Answer,
  type ClientStore,
  type Fault,
  GatewayLiedError,
  GranaryClient,
  MalformedError,
  NO_STORE,
  NoAnswerError,
  Transaction,
  toBase64,
  toHex,
  verifyReceiptFile,
  verifyStatement,
} from '../src/index.ts';
import { folderStore } from '../src/node.ts';
import {
  absenceReply,
  accountReply,
  displacementOf,
  NOW_MILLIS,
  receiptOf,
  receiptReply,
  tipReply,
  transfer,
} from './sample-ledger.ts';
import { GENESIS, historyVector } from './vectors.ts';

type Scripted = object | Error | Promise<object>;

const AFTER_THE_WINDOW_MILLIS = NOW_MILLIS + GENESIS.timing.idWindowMillis + 1;
const BRIEFLY = { timeoutMillis: 100 };

/** A client of a gateway that gives these replies in turn, and then the last one for ever. */
function clientOf(replies: Scripted[], store: ClientStore = NO_STORE) {
  const requests: { url: string; body: unknown }[] = [];
  const gateway: typeof fetch = async (url, init) => {
    const tip = tipReply(url);
    if (tip) return tip;
    const scripted = replies[Math.min(requests.length, replies.length - 1)];
    requests.push({ url: String(url), body: init?.body });
    const reply = await scripted;
    if (reply instanceof Error) throw reply;
    return reply instanceof Response ? reply : Response.json(reply);
  };
  const options = { genesis: GENESIS, gateway: 'http://gateway.test', fetch: gateway, now: () => NOW_MILLIS, store };
  return { client: new GranaryClient(options), requests };
}

function assertUnknownForLie(answer: Answer, fault: Fault): void {
  assert.ok(answer.status === 'unknown' && answer.cause instanceof GatewayLiedError, answer.status);
  assert.equal(answer.cause.fault, fault);
}

function later<T>(): { promise: Promise<T>; resolve: (value: T) => void } {
  let resolve: (value: T) => void = () => {};
  const promise = new Promise<T>((given) => {
    resolve = given;
  });
  return { promise, resolve };
}

describe('an outcome', async () => {
  const payment = await transfer(500n);
  const rival = await transfer(501n, payment.key.id);
  const settled = receiptReply(receiptOf(payment.key, 'settled', 7));
  const displacement = displacementOf(payment.key, [1, 3]);
  const submitTo = (...replies: Scripted[]) => clientOf(replies).client.submit(payment);

  test('is asked for with the same bytes through every failure', async () => {
    const failures = [
      new TypeError('reset'),
      new Response('<h1>Bad gateway', { status: 502 }),
      Response.json({ outcome: 'unknown' }, { status: 202 }),
    ];
    const { client, requests } = clientOf([...failures, settled]);

    assert.equal((await client.submit(payment)).status, 'settled');
    const sent = JSON.stringify({ transaction: toBase64(payment.bytes) });
    assert.deepEqual(
      requests.map((request) => request.body),
      [sent, sent, sent, sent],
    );
  });

  test("is the proof's, whatever the gateway calls it", async () => {
    const refusal = receiptReply(receiptOf(payment.key, 'insufficient-funds', 7));
    const refused = await submitTo({ outcome: 'settled', ...refusal });
    const problem = Response.json({ result: { outcome: 'expired', ...settled } }, { status: 422 });

    assert.equal(refused.status === 'refused' && refused.outcome, 'insufficient-funds');
    assert.equal((await submitTo(problem)).status, 'settled');
  });

  test('is unknown, and never failed, when the gateway only says so', async () => {
    for (const outcome of ['settled', 'expired', 'refused:insufficient-funds']) {
      for (const status of [200, 400, 422, 500]) {
        const answer = await clientOf([Response.json({ outcome }, { status })]).client.submit(payment, BRIEFLY);
        assert.ok(answer.status === 'unknown' && answer.cause instanceof NoAnswerError, `${status} ${outcome}`);
      }
    }
  });

  test("is not another transaction's", async () => {
    const other = await transfer(500n);
    assertUnknownForLie(
      await submitTo(receiptReply(receiptOf(other.key, 'settled', 7, AFTER_THE_WINDOW_MILLIS))),
      'wrong-subject',
    );
  });

  test("is a late conflict only if a rival used the id, the id's window has closed, and a quorum says so", async () => {
    const byRival = (outcome: 'settled' | 'wrong-key', millis: number) =>
      submitTo({ ...receiptReply(receiptOf(rival.key, outcome, 7, millis)), displacement });
    const conflict = await byRival('settled', AFTER_THE_WINDOW_MILLIS);
    const receiptAlone = receiptReply(receiptOf(rival.key, 'settled', 7, AFTER_THE_WINDOW_MILLIS));

    assert.equal(conflict.status === 'refused' && conflict.outcome, 'conflict');
    assertUnknownForLie(await byRival('settled', AFTER_THE_WINDOW_MILLIS - 1), 'wrong-subject');
    assertUnknownForLie(await byRival('wrong-key', AFTER_THE_WINDOW_MILLIS), 'wrong-subject');
    assertUnknownForLie(await submitTo(receiptAlone), 'wrong-subject');
  });

  test("is not taken from a stranger's use of the same id", async () => {
    const strangers = receiptOf({ ...rival.key, origin: 3n }, 'settled', 7, AFTER_THE_WINDOW_MILLIS);
    assertUnknownForLie(await submitTo(receiptReply(strangers)), 'wrong-subject');
    assertUnknownForLie(await submitTo({ ...receiptReply(strangers), displacement }), 'wrong-subject');
  });

  test('is expired only if more than a third of the executors sign that of this body', async () => {
    assert.equal((await submitTo({ result: absenceReply(payment.key, [1, 3]) })).status, 'expired');
    assertUnknownForLie(await submitTo(absenceReply(payment.key, [1])), 'too-few-signatures');
    assertUnknownForLie(await submitTo(absenceReply(payment.key, [1, 4])), 'unknown-signer');
    assertUnknownForLie(await submitTo(absenceReply(payment.key, [1, 3], 'ordering')), 'bad-signature');
    assertUnknownForLie(await submitTo(absenceReply(rival.key, [1, 3])), 'bad-signature');
  });

  test('is invalid, with nothing sent, if the signature is false', async () => {
    const { client, requests } = clientOf([settled]);
    const answer = await client.submit(Transaction.of(payment.body, rival.authorisations));

    assert.equal(answer.status, 'invalid');
    assert.deepEqual(requests, []);
  });

  test('is withheld while its height cannot be kept', async () => {
    const broken = { ...NO_STORE, load: () => 0, raise: () => Promise.reject(new Error('the disk is full')) };
    assert.equal((await clientOf([settled], broken).client.submit(payment)).status, 'unknown');
  });
});

describe('a read', () => {
  const stale = { name: 'GatewayLiedError', fault: 'stale-read' };

  test('reflects what its reader saw saved', async () => {
    const payment = await transfer(500n);
    const { client, requests } = clientOf([
      receiptReply(receiptOf(payment.key, 'settled', 7)),
      accountReply(6, 0n),
      accountReply(7, 500n),
    ]);
    await client.submit(payment);

    await assert.rejects(client.account(2), stale);
    assert.equal((await client.account(2)).value?.balance, 500n);
    assert.equal(requests.at(-1)?.url, 'http://gateway.test/v1/accounts/2?floor=7');
  });

  test('that was overtaken is no lie, and does not lower the floor', async () => {
    const slowReply = later<object>();
    const { client } = clientOf([slowReply.promise, accountReply(9, 2n), accountReply(8, 1n)]);
    const slow = client.account(2);
    await client.account(2);
    slowReply.resolve(accountReply(8, 1n));

    assert.equal((await slow).height, 8);
    await assert.rejects(client.account(2), stale);
  });

  test('is not shown before its height is kept, even if another read is keeping the same', async () => {
    const [disk, twoAsked] = [later<void>(), later<void>()];
    let asked = 0;
    const raise = () => {
      if (++asked === 2) twoAsked.resolve();
      return disk.promise;
    };
    const { client } = clientOf([accountReply(9, 2n)], { ...NO_STORE, raise });
    const reads = [client.account(2), client.account(2)];

    assert.equal(await Promise.race([...reads, twoAsked.promise]), undefined);
    disk.resolve();
    await Promise.all(reads);
  });

  test('respects the floor of an earlier process, and of one beside it', async (context) => {
    const folder = await mkdtemp(join(tmpdir(), 'granary-floor-'));
    context.after(() => rm(folder, { recursive: true }));
    const beside = clientOf([accountReply(8, 1n)], folderStore(folder)).client;
    await beside.account(2);
    await clientOf([accountReply(9, 2n)], folderStore(folder)).client.account(2);

    assert.deepEqual((await readdir(folder)).sort(), ['9.0']);
    await assert.rejects(beside.account(2), stale);
    await Promise.all([12, 30, 11, 29].map((height) => folderStore(folder).raise(height)));
    assert.equal(await folderStore(folder).load(), 30);
  });

  test('is refused when its seal is over 30 s old', async () => {
    const old = accountReply(8, 1n, NOW_MILLIS - 30_001);

    await assert.rejects(clientOf([old]).client.account(2, BRIEFLY), NoAnswerError);
    assert.equal((await clientOf([old, accountReply(9, 2n)]).client.account(2)).height, 9);
  });

  test("does not take the gateway's word that an account is missing", async () => {
    const { client } = clientOf([Response.json({ code: 'unknown-account' }, { status: 404 })]);
    await assert.rejects(client.account(2), {
      name: 'NoAnswerError',
      problem: { status: 404, code: 'unknown-account', detail: undefined },
    });
  });

  test("of a misspelt asset is the caller's mistake, not the gateway's", async () => {
    await assert.rejects(clientOf([{}]).client.asset('usd'), MalformedError);
  });
});

test('a reply that never ends is cut off long before it could fill the memory', async () => {
  let mebibytes = 0;
  const endless = new ReadableStream({
    pull(controller) {
      mebibytes++;
      controller.enqueue(new Uint8Array(2 ** 20).fill(32));
    },
  });

  await clientOf([new Response(endless), accountReply(3, 5n)]).client.account(2);

  assert.ok(mebibytes < 32, `${mebibytes} MiB were read`);
});

test('the reason why a file is not genuine cannot move a cursor', () => {
  const finding = verifyReceiptFile(GENESIS, '\u001b[2KGenuine');

  assert.match(finding.genuine ? '' : finding.reason, /^[ -~]+$/);
});

describe('a statement', () => {
  const proof = historyVector('statement-past');
  const { account, fromMillis, toMillis } = verifyStatement(GENESIS, proof).value;
  const { client } = clientOf([{ proof: { statement: toHex(proof) } }]);
  const wrongSubject = { name: 'GatewayLiedError', fault: 'wrong-subject' };

  test('is of the account and the period that were asked for', async () => {
    assert.deepEqual((await client.statement(account.number, { fromMillis, toMillis })).value?.account, account);
    await assert.rejects(client.statement(account.number + 1n, { fromMillis, toMillis }), wrongSubject);
    await assert.rejects(client.statement(account.number, { toMillis }), wrongSubject);
    await assert.rejects(client.statement(account.number, { fromMillis }), wrongSubject);
  });

  test('is not denied to an account that exists', () =>
    assert.rejects(clientOf([accountReply(3, 5n)]).client.statement(2), wrongSubject));
});

test('following outlasts an outage that is longer than its timeout, and ends at a refusal', async () => {
  const refusal = Response.json({ code: 'no-token' }, { status: 401 });
  const { client } = clientOf([...Array(5).fill(new Error('down')), refusal]);

  await assert.rejects(
    client.follow(0, 0, BRIEFLY).next(),
    (error) => error instanceof NoAnswerError && error.problem?.status === 401,
  );
});
