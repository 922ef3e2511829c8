/** One story, in order: every operation is built and signed here, and Java's ledger and tools must agree with it all. */
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { test } from 'node:test';
import { objectIn, parseJson, printJson } from '../../src/codec/json.ts';
import {
  cancelDraft,
  Draft,
  draftOutcome,
  holdId,
  newBody,
  newTransactionId,
  nextAccount,
  type Operation,
  originOfMember,
  plainWords,
  type Signer,
  sign,
  signAll,
  signerFromSeed,
  submitDraft,
  type Transaction,
  toBase64,
  verifyReceiptFile,
  verifyStatementFile,
  writePaymentFile,
  writeReceiptFile,
  writeStatementFile,
} from '../../src/index.ts';
import {
  accountKey,
  fileWith,
  GENESIS_FILE,
  gateway,
  genesis,
  granary,
  memberKey,
  newClient,
  outcomeOf,
  PATIENTLY,
  settle,
} from './network.ts';

const MEMBER = 10;
const ISSUER = 100n;
const [WHEAT, USD] = [`WHEAT@${MEMBER}`, `USD@${MEMBER}`];

const client = newClient();
const [member, issuer] = [memberKey(MEMBER), accountKey(ISSUER)];
const newKey = () => signerFromSeed(randomBytes(32));
const [farmer, buyer, treasurer, auditor] = [newKey(), newKey(), newKey(), newKey()];
const first = nextAccount(genesis, (await client.book(MEMBER, PATIENTLY)).value);
const numbered = (at: number) => first + BigInt(at * genesis.epoch.numbering.founders);
const [farmerWheat, farmerCash, buyerWheat, buyerCash] = [numbered(0), numbered(1), numbered(2), numbered(3)];
const keyring = (threshold: number, ...signers: Signer[]) => ({ threshold, keys: signers.map((key) => key.publicKey) });

async function post(path: string, body: string) {
  const reply = await fetch(gateway + path, { method: 'POST', body, headers: { 'Content-Type': 'application/json' } });
  return reply.text();
}

/** Also checks that Java tells it in the same words, and writes its receipt with the same fields. */
async function run(origin: bigint, operations: Operation[], ...signers: Signer[]): Promise<Transaction> {
  const transaction = await sign(genesis, { origin, operations }, ...signers);
  const draft = await Draft.of(client, transaction.body, PATIENTLY);
  const explained = await post('/v1/drafts/explain', `{"draft": ${draft.toFile()}}`);
  const ours = plainWords(draft);
  for (const line of [...ours.operations, ...ours.assets, ...ours.signers, ours.window, ...ours.cautions]) {
    assert.ok(explained.includes(line.replaceAll('\n', '\\n')), `Java does not say "${line}", but ${explained}`);
  }
  await settle(client, transaction);
  const again = await post('/v1/transactions', JSON.stringify({ transaction: toBase64(transaction.bytes) }));
  const finding = verifyReceiptFile(genesis, printJson(objectIn(parseJson(again), 'receipt')));
  assert.equal(finding.genuine || finding.reason, true);
  return transaction;
}

async function balances(...accounts: bigint[]) {
  const readings = await Promise.all(accounts.map((account) => client.account(account, PATIENTLY)));
  return readings.map(({ value }) => value && [value.balance, value.held]);
}

test('what does not exist yet is proven missing', async () => {
  assert.deepEqual(await balances(farmerWheat), [undefined]);
  assert.equal((await client.asset(WHEAT, PATIENTLY)).value, undefined);
  assert.equal((await client.hold(holdId({ origin: 1n, id: newTransactionId() }, 0), PATIENTLY)).value, undefined);
  assert.equal((await client.statement(farmerWheat, {}, PATIENTLY)).value, undefined);
});

test('a member defines assets, opens accounts and issues', async () => {
  const wheat = {
    type: 'grain',
    commodity: 'Hard red wheat',
    grade: 'No. 2',
    cropYear: 2026,
    measure: 'bushels',
    scale: 3,
  } as const;
  const operations: Operation[] = [
    { type: 'define-asset', asset: WHEAT, goods: wheat, issuer: ISSUER },
    {
      type: 'define-asset',
      asset: USD,
      goods: { type: 'currency', name: 'US dollars', scale: 2 },
      issuer: ISSUER,
      powers: ['consent', 'freeze'],
    },
    { type: 'open-account', account: farmerWheat, asset: WHEAT, keys: keyring(1, farmer) },
    { type: 'open-account', account: farmerCash, asset: USD, keys: keyring(1, farmer) },
    { type: 'open-account', account: buyerWheat, asset: WHEAT, keys: keyring(1, buyer) },
    { type: 'open-account', account: buyerCash, asset: USD, keys: keyring(2, buyer, treasurer, auditor) },
    { type: 'issue', asset: WHEAT, to: farmerWheat, amount: 5_000_000n },
    { type: 'issue', asset: USD, to: buyerCash, amount: 2n ** 60n + 1n },
  ];
  await run(originOfMember(MEMBER), operations, member, issuer);

  const issued = {
    type: 'asset',
    id: WHEAT,
    powers: [],
    consents: { restricted: false, members: [] },
    goods: wheat,
    issuer: ISSUER,
    issued: 5_000_000n,
  };
  assert.deepEqual((await client.asset(WHEAT, PATIENTLY)).value, issued);
  assert.equal((await client.account(ISSUER, PATIENTLY)).value?.issuer, true);
});

test('one key of two is refused, with a receipt', async () => {
  const operations: Operation[] = [{ type: 'transfer', from: buyerCash, to: farmerCash, amount: 1n }];
  const alone = await sign(genesis, { origin: buyerWheat, operations }, buyer);
  assert.equal(outcomeOf(await client.submit(alone, PATIENTLY)), 'missing-signer');
});

test("a trade is signed by passing a file, and Java's command accepts its receipt", async () => {
  const operations: Operation[] = [
    { type: 'transfer', from: farmerWheat, to: buyerWheat, amount: 1_000_000n },
    { type: 'transfer', from: buyerCash, to: farmerCash, amount: 612_500n },
  ];
  const parties = [farmer, buyer, auditor];
  const body = newBody(genesis, { origin: farmerWheat, signers: parties.map((key) => key.publicKey), operations });
  let file = (await Draft.of(client, body, PATIENTLY)).toFile();
  for (const party of parties) file = (await Draft.parse(genesis, file).signedBy(party)).toFile();
  const trade = Draft.parse(genesis, file).transaction();
  const { receipt } = await settle(client, trade);

  assert.deepEqual(await balances(buyerWheat, farmerCash), [
    [1_000_000n, 0n],
    [612_500n, 0n],
  ]);
  const receiptFile = await fileWith('trade-receipt.json', writeReceiptFile(genesis, trade, receipt));
  assert.match(await granary('verify', receiptFile, '--genesis', GENESIS_FILE), /^Genuine/);
});

test('a draft that Java made is signed here', async () => {
  const operations = [
    { type: 'transfer', from: Number(farmerCash), to: Number(buyerCash), amount: '25.00', asset: USD },
  ];
  const made = JSON.parse(await post('/v1/drafts', JSON.stringify({ operations })));
  const draft = await Draft.parse(genesis, JSON.stringify(made.draft)).signedBy(farmer);

  assert.match(plainWords(draft).operations.join(), /^Pay 25.00 USD@10 from account/);
  assert.match(await post('/v1/drafts/explain', `{"draft": ${draft.toFile()}}`), /"complete" ?: ?true/);
  await settle(client, draft.transaction());
});

test('a hold is placed, posted in part and released', async () => {
  const terms = { from: farmerCash, to: buyerCash, poster: buyerWheat, releaser: farmerWheat };
  const expiresMillis = BigInt(Date.now() + 3_600_000);
  const placing = await run(farmerCash, [{ type: 'place-hold', ...terms, amount: 10_000n, expiresMillis }], farmer);
  const hold = holdId(placing.key, 0);
  await run(buyerWheat, [{ type: 'post-hold', hold, amount: 4_000n }], buyer);

  assert.deepEqual(await balances(farmerCash), [[600_000n, 6_000n]]);
  assert.equal((await client.hold(hold, PATIENTLY)).value?.remaining, 6_000n);
  await run(farmerWheat, [{ type: 'release-hold', hold }], farmer);
  assert.equal((await client.hold(hold, PATIENTLY)).value?.state, 'released');
});

test('grain is redeemed, and an account is frozen and given new keys', async () => {
  const operations: Operation[] = [
    { type: 'redeem', asset: WHEAT, from: buyerWheat, amount: 1_000_000n },
    { type: 'set-status', account: buyerWheat, status: 'frozen' },
    { type: 'rekey', account: buyerWheat, keys: keyring(2, treasurer, auditor) },
  ];
  await run(buyerWheat, operations, buyer, issuer, member);

  const { status, keys, balance } = (await client.account(buyerWheat, PATIENTLY)).value ?? {};
  assert.deepEqual({ status, keys, balance }, { status: 'frozen', keys: keyring(2, treasurer, auditor), balance: 0n });
});

test('transfers that share a signature each settle alone', async () => {
  const bodies = [1n, 2n, 3n, 4n, 5n].map((amount) => {
    const operations: Operation[] = [{ type: 'transfer', from: farmerCash, to: buyerCash, amount }];
    return newBody(genesis, { origin: farmerCash, signers: [farmer.publicKey], operations });
  });
  const transfers = await signAll(genesis, bodies, [farmer]);
  await Promise.all(transfers.map((transfer) => settle(client, transfer)));

  assert.equal(new Set(transfers.map((transfer) => transfer.authorisations[0]?.signature)).size, 1);
  assert.deepEqual(await balances(farmerCash), [[605_985n, 0n]]);
});

test("the feed resumes with no gap, and gives a payee its payment's receipt", async () => {
  const whole = (await client.feed(MEMBER, 0, PATIENTLY)).value.entries;
  const resumed = [];
  for await (const entry of client.follow(MEMBER, 5, PATIENTLY)) {
    if (resumed.push(entry) === whole.length - 5) break;
  }
  const paid = whole.find((entry) => entry.account === farmerCash && entry.amount === 612_500n);

  assert.deepEqual(resumed, whole.slice(5));
  assert.ok(paid);
  assert.equal(outcomeOf(await newClient().outcome(paid.transaction, PATIENTLY)), 'settled');
});

test('a statement has every entry of its period', async () => {
  const whole = (await client.statement(farmerCash, {}, PATIENTLY)).value;
  const [, , , held, , released] = whole?.entries ?? [];
  assert.ok(held && released);
  const period = { fromMillis: held.timeMillis, toMillis: released.timeMillis };
  const part = (await client.statement(farmerCash, period, PATIENTLY)).value;

  assert.deepEqual(whole?.closing, { balance: 605_985n, held: 0n });
  assert.deepEqual(
    part?.entries.map((entry) => entry.kind),
    ['hold', 'post'],
  );
  assert.deepEqual(
    [part?.opening, part?.closing],
    [
      { balance: 610_000n, held: 0n },
      { balance: 600_000n, held: 6_000n },
    ],
  );
});

test("Java's statement files hold here, and ours hold there", async () => {
  const { proof } = await client.statement(farmerCash, {}, PATIENTLY);
  for (const format of ['json', 'csv'] as const) {
    const javas = await (await fetch(`${gateway}/v1/accounts/${farmerCash}/statement?format=${format}`)).text();
    const finding = verifyStatementFile(genesis, javas);
    const ours = await fileWith(`statement.${format}`, writeStatementFile(genesis, proof, format));

    assert.deepEqual(finding.genuine ? finding.value.closing : finding.reason, { balance: 605_985n, held: 0n });
    assert.match(await granary('verify', ours, '--genesis', GENESIS_FILE), /^Genuine/);
  }
});

/** A swap that was drafted so long ago, and is signed by both after a trip through its file. */
async function swap(agoMillis: number, deadlineMillis: number): Promise<Draft> {
  const signers = [accountKey(101n), accountKey(102n)];
  const body = newBody(genesis, {
    id: newTransactionId(Date.now() - agoMillis),
    origin: 101n,
    signers: signers.map((key) => key.publicKey),
    operations: [
      { type: 'transfer', from: 101n, to: 102n, amount: 7n },
      { type: 'transfer', from: 102n, to: 101n, amount: 2n },
    ],
  });
  let draft = (await Draft.of(client, body, PATIENTLY)).until(deadlineMillis);
  for (const signer of signers) draft = await Draft.parse(genesis, draft.toFile()).signedBy(signer);
  return draft;
}

const HOUR = 3_600_000;

test('a draft that was signed hours ago settles once, and Java tells it alike', async () => {
  const before = (await client.account(102n, PATIENTLY)).value?.balance as bigint;
  const draft = await swap(5 * HOUR, Date.now() + 5 * HOUR);
  const sent = `{"draft": ${draft.toFile()}}`;
  assert.ok((await post('/v1/drafts/explain', sent)).includes(plainWords(draft).window));
  assert.equal((await draftOutcome(client, draft, PATIENTLY)).status, 'open');

  assert.equal((await submitDraft(client, draft, PATIENTLY)).status, 'settled');
  assert.match(await post('/v1/drafts/submit', sent), /"outcome":"settled"/);
  const tooLate = await cancelDraft(client, draft, { origin: 102n, signers: [accountKey(102n)] }, PATIENTLY);
  assert.equal(tooLate.status, 'settled');
  assert.equal((await client.account(102n, PATIENTLY)).value?.balance, before + 5n);
});

test('a party calls a draft off, a stranger cannot, and one that is left alone expires', async () => {
  const draft = await swap(0, Date.now() + HOUR);
  const stranger = await cancelDraft(client, draft, { origin: 103n, signers: [accountKey(103n)] }, PATIENTLY);
  assert.equal(stranger.status === 'open' && stranger.obstacle, 'bad-ticket');
  const party = await cancelDraft(client, draft, { origin: 102n, signers: [accountKey(102n)] }, PATIENTLY);
  assert.equal(party.status, 'cancelled');
  assert.equal((await submitDraft(client, draft, PATIENTLY)).status, 'cancelled');

  assert.equal((await submitDraft(client, await swap(10 * HOUR, Date.now() - 60_000), PATIENTLY)).status, 'expired');
  await assert.rejects(swap(0, Date.now() + 11 * HOUR), /deadline is at most/);
});

test('an issuer consents to an account, freezes it and withdraws consent, in the words that Java uses', async () => {
  const other = MEMBER + 1;
  const account = genesis.epoch.numbering.nextAfter(other, 30_000_000n);
  const opening: Operation = { type: 'open-account', account, asset: USD, keys: keyring(1, buyer) };
  const alone = await sign(genesis, { origin: originOfMember(other), operations: [opening] }, memberKey(other));
  assert.equal(outcomeOf(await client.submit(alone, PATIENTLY)), 'no-consent');

  const operations: Operation[] = [
    opening,
    { type: 'set-issuer-freeze', asset: USD, account, frozen: true },
    { type: 'set-account-consent', asset: USD, account, consent: 'withdrawn' },
    { type: 'set-member-consent', asset: USD, member: other, consent: 'withdrawn' },
    { type: 'set-restricted', asset: USD, restricted: false },
    {
      type: 'define-asset',
      asset: `EUR@${MEMBER}`,
      goods: { type: 'currency', name: 'euro', scale: 2 },
      powers: ['freeze'],
      issuer: ISSUER,
    },
  ];
  const parties = [memberKey(other), issuer, member];
  const body = newBody(genesis, { origin: ISSUER, signers: parties.map((key) => key.publicKey), operations });
  let draft = await Draft.of(client, body, PATIENTLY);
  for (const party of parties) draft = await draft.signedBy(party);
  const { text } = JSON.parse(await post('/v1/drafts/explain', `{"draft": ${draft.toFile()}}`));
  for (const sentence of plainWords(draft).operations)
    assert.ok(text.replace(/\s+/g, ' ').includes(sentence), sentence);
  const { receipt } = await settle(client, draft.transaction());

  const { status, frozenByIssuer, consentWithdrawn } = (await client.account(account, PATIENTLY)).value ?? {};
  assert.deepEqual([status, frozenByIssuer, consentWithdrawn], ['open', true, true]);
  assert.deepEqual((await client.asset(USD, PATIENTLY)).value?.consents, {
    restricted: false,
    members: [{ member: other, consent: 'withdrawn' }],
  });
  const receiptFile = await fileWith('issuer-receipt.json', writeReceiptFile(genesis, draft.transaction(), receipt));
  assert.match(await granary('verify', receiptFile, '--genesis', GENESIS_FILE), /^Genuine/);
});

test('a payment is returned in parts but not beyond, and Java reads the link in our statement and receipt', async () => {
  const paid = await run(104n, [{ type: 'transfer', from: 104n, to: 105n, amount: 9n }], accountKey(104n));
  const entry = (await client.statement(105n, {}, PATIENTLY)).value?.entries.at(-1);
  assert.ok(entry);

  await run(105n, [await client.returnOf(entry, 4n, PATIENTLY)], accountKey(105n));
  const operations = [await client.returnOf(entry, undefined, PATIENTLY)];
  const whole = await sign(genesis, { origin: 105n, operations }, accountKey(105n));
  assert.equal(outcomeOf(await client.submit(whole, PATIENTLY)), 'over-returned');

  const { value, proof } = await client.statement(104n, {}, PATIENTLY);
  const back = value?.entries.at(-1);
  assert.ok(back);
  const receipt = writePaymentFile(genesis, (await client.receipt(back, PATIENTLY)).proof);
  for (const file of [writeStatementFile(genesis, proof, 'json'), receipt]) {
    assert.ok(file.includes(`"returns": "104.${paid.key.id}.0"`));
    assert.match(await granary('verify', await fileWith('returned.json', file), '--genesis', GENESIS_FILE), /^Genuine/);
  }
});

test('a clearing names the account that is short, in a receipt that Java accepts, and then settles', async () => {
  const [house, debtor, creditor] = [106n, 107n, 108n];
  const terms = { from: debtor, to: house, poster: house, releaser: house, amount: 10n, expiresMillis: 0n };
  const hold = holdId((await run(debtor, [{ type: 'place-hold', ...terms }], accountKey(debtor))).key, 0);
  const clearing = (amount: bigint): Operation[] => [
    {
      type: 'clear',
      house,
      positions: [
        { account: creditor, amount },
        { account: debtor, amount: -amount, hold },
      ],
    },
  ];

  const short = await sign(genesis, { origin: house, operations: clearing(11n) }, accountKey(house));
  const answer = await client.submit(short, PATIENTLY);
  assert.ok(answer.status === 'refused');
  assert.deepEqual([answer.outcome, answer.step, answer.account], ['insufficient-funds', 0, debtor]);
  const file = await fileWith('short.json', writeReceiptFile(genesis, short, answer.receipt));
  assert.match(await granary('verify', file, '--genesis', GENESIS_FILE), /Operation 1 was refused, over account 107/);

  await run(house, clearing(7n), accountKey(house));
  assert.equal((await client.hold(hold, PATIENTLY)).value?.state, 'posted');
  const statement = await client.statement(debtor, {}, PATIENTLY);
  const statementFile = await fileWith('cleared.csv', writeStatementFile(genesis, statement.proof, 'csv'));
  assert.match(await granary('verify', statementFile, '--genesis', GENESIS_FILE), /^Genuine/);
});
