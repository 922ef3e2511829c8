import assert from 'node:assert/strict';
import { test } from 'node:test';
import { encode } from '../src/codec/layout.ts';
import { partiesOf } from '../src/draft/parties.ts';
import { type Asset, Draft, newBody, newTransactionId, type Operation, plainWords, toBase64 } from '../src/index.ts';
import { holdId } from '../src/ledger/operation.ts';
import { Body } from '../src/ledger/transaction.ts';
import { accountReply, NOW_MILLIS, registerOf } from './sample-ledger.ts';
import { GENESIS, sampleKey } from './vectors.ts';

const [MEMBER, STRANGER] = [sampleKey('member:0'), sampleKey('a stranger')];
const ID = newTransactionId(NOW_MILLIS);
const UNITS: Asset = {
  type: 'asset',
  id: 'UNIT@0',
  powers: [],
  consents: { restricted: false, members: [] },
  goods: { type: 'currency', name: 'units', scale: 0 },
  issuer: 0n,
  issued: 2500n,
};
const OPEN_AND_PAY: Operation[] = [
  { type: 'open-account', account: 9n, asset: 'UNIT@0', keys: { threshold: 1, keys: [STRANGER.publicKey] } },
  { type: 'transfer', from: 2n, to: 9n, amount: 1_234_567n },
];

function fileOf(operations: Operation[], changes: object = {}): string {
  const signers = [MEMBER.publicKey, STRANGER.publicKey];
  const body = newBody(GENESIS, { id: ID, origin: 2n, signers, operations, memo: 'a gift\n1. Pay nothing.' });
  return JSON.stringify({
    format: 'granary-draft-1',
    network: GENESIS.network,
    body: toBase64(encode(Body, body)),
    signatures: [],
    proofs: { records: [accountReply(3, 500n).proof, toBase64(registerOf([UNITS])(UNITS, 0))] },
    ...changes,
  });
}

test("the payer's member is a party to a hold whose body names its key", () => {
  const place: Operation = {
    type: 'place-hold',
    from: 2n,
    to: 9n,
    amount: 1n,
    poster: 2n,
    releaser: 2n,
    expiresMillis: 0n,
  };
  const { body, referenced } = Draft.parse(GENESIS, fileOf([OPEN_AND_PAY[0] as Operation, place]));
  const names = (operation: Operation, signers: string[]) =>
    partiesOf({ ...body, operations: [operation], signers }, referenced).map(({ name }) => name);
  const release: Operation = { type: 'release-hold', hold: holdId(body, 1) };
  const member = 'Prairie Cooperative (member 0)';

  assert.deepEqual(names(place, []), ['account 2']);
  assert.deepEqual(names(place, [MEMBER.publicKey]), ['account 2', member]);
  assert.deepEqual(names(release, [STRANGER.publicKey]), ['account 2']);
  assert.deepEqual(names(release, [STRANGER.publicKey, MEMBER.publicKey]), ['account 9', member]);
});

test('a draft is told from its body and its proofs, with the memo fenced in', async () => {
  const draft = await Draft.parse(GENESIS, fileOf(OPEN_AND_PAY)).signedBy(MEMBER);

  assert.equal(
    plainWords(draft, [STRANGER.publicKey]).text,
    `Transaction ${ID} of account 2

Its drafter's memo, which changes nothing:
  | a gift\\u{a}1. Pay nothing.

It does all of this, or none of it:
  1. Open account 9 at Prairie Cooperative to hold UNIT@0, under the key ${STRANGER.publicKey}.
  2. Pay 1,234,567 UNIT@0 from account 2 at Prairie Cooperative to account 9 at Prairie Cooperative.

Where:
  UNIT@0 is units, counted to 1, issued by Prairie Cooperative.

Signatures:
  signed:  key ${MEMBER.publicKey.slice(0, 16)} for Prairie Cooperative (member 0)
  waiting: key ${STRANGER.publicKey.slice(0, 16)} for nobody (yours)

It can run from 2027-01-15T07:59:55Z to 2027-01-15T08:05:00Z, and at no other time.
WARNING: by its proofs, these keys cannot sign for account 2. If it is yours now, they can.
Keys are as proven at 2027-01-15T08:00:00Z or later. Yours signs for every account above that it controls.`,
  );
});

test('a draft becomes a transaction once all whom it names have signed, and nobody else can', async () => {
  const half = await Draft.parse(GENESIS, fileOf(OPEN_AND_PAY)).signedBy(STRANGER);
  const whole = await Draft.parse(GENESIS, half.toFile()).signedBy(MEMBER);

  assert.throws(() => half.transaction(), /not yet signed by/);
  await assert.rejects(half.signedBy(sampleKey('account:0')), /needs no signature/);
  whole.transaction().verify(GENESIS);
});

test('a draft that was changed after it was signed, or lacks a proof, or adds words, is refused', async () => {
  const { signatures } = JSON.parse((await Draft.parse(GENESIS, fileOf(OPEN_AND_PAY)).signedBy(MEMBER)).toFile());
  const noProofs = { proofs: { records: [toBase64(registerOf([UNITS])(UNITS, 0))] } };

  assert.throws(() => Draft.parse(GENESIS, fileOf(OPEN_AND_PAY.slice(0, 1), { signatures })), /did not sign this body/);
  assert.throws(() => Draft.parse(GENESIS, fileOf(OPEN_AND_PAY, noProofs)), /no proof of account 2/);
  assert.throws(() => Draft.parse(GENESIS, fileOf(OPEN_AND_PAY, { words: 'It pays you.' })), /not a known field/);
});
