/** B3269. A gateway answers a token for certain accounts with no proof that a ticket is unused. */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { encode } from '../src/codec/layout.ts';
import {
  cancelDraft,
  Draft,
  draftOutcome,
  fromBase64,
  GranaryClient,
  NO_STORE,
  submitDraft,
  Transaction,
  toBase64,
} from '../src/index.ts';
import { emptyBook } from '../src/ledger/records.ts';
import { Body } from '../src/ledger/transaction.ts';
import {
  accountReply,
  NOW_MILLIS,
  payerReply,
  receiptOf,
  receiptReply,
  registerOf,
  tipReply,
  transfer,
} from './sample-ledger.ts';
import { GENESIS, sampleKey } from './vectors.ts';

const PAYER = sampleKey('account:1');
const HOUR = 3_600_000;

async function signedDraft(): Promise<Draft> {
  const replies = ['accounts/1', 'assets/UNIT@0'].map((path) => payerReply(`http://gateway.test/v1/${path}`)?.json());
  const records = [...(await Promise.all(replies)), accountReply(3, 0n)].map(({ proof }) => proof);
  const body = toBase64(encode(Body, (await transfer(5n)).body));
  const file = { format: 'granary-draft-1', network: GENESIS.network, body, signatures: [], proofs: { records } };
  return Draft.parse(GENESIS, JSON.stringify(file))
    .until(NOW_MILLIS + HOUR)
    .signedBy(PAYER);
}

const draft = await signedDraft();

/** The gateway settles whatever it is sent, has a receipt for the draft's last body, and has no answer about the others. */
function clientAt(nowMillis: number): GranaryClient {
  const last = draft.keys.at(-1);
  assert.ok(last);
  const gateway: typeof fetch = async (url, init) => {
    const { pathname } = new URL(String(url));
    if (pathname.startsWith('/v1/tickets/')) return Response.json({ code: 'not-found' }, { status: 404 });
    if (pathname === '/v1/members/0')
      return Response.json({
        proof: toBase64(registerOf([emptyBook(0)], 3, nowMillis)({ type: 'book', member: 0 }, 0)),
      });
    if (init?.method === 'POST') {
      const { key } = Transaction.parse(fromBase64(JSON.parse(String(init.body)).transaction));
      return Response.json(receiptReply(receiptOf(key, 'settled', 3)));
    }
    if (pathname.includes(last.id)) return Response.json(receiptReply(receiptOf(last, 'settled', 3, nowMillis)));
    return tipReply(url) ?? Response.json({}, { status: 202 });
  };
  return new GranaryClient({
    genesis: GENESIS,
    gateway: 'http://gateway.test',
    fetch: gateway,
    now: () => nowMillis,
    store: NO_STORE,
  });
}

test('the draft is sent or called off all the same, but is never said to be open', async () => {
  assert.equal((await submitDraft(clientAt(NOW_MILLIS), draft)).status, 'settled');
  assert.equal((await cancelDraft(clientAt(NOW_MILLIS), draft, { origin: 1n, signers: [PAYER] })).status, 'cancelled');
  assert.equal((await draftOutcome(clientAt(NOW_MILLIS), draft)).status, 'unknown');
});

test("after its deadline one body's receipt decides, without waiting for the others' absences", async () => {
  const endless = { timeoutMillis: 100 * HOUR };

  assert.equal((await draftOutcome(clientAt(NOW_MILLIS + 2 * HOUR), draft, endless)).status, 'settled');
});
