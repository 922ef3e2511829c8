/** The console in Chromium. These tests kill a node and turn another, so this file comes last. */
import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, afterEach, before, describe, test } from 'node:test';
import { setTimeout as pause } from 'node:timers/promises';
import type { Browser, Page } from 'playwright-core';
import {
  nextAccount,
  type Operation,
  originOfMember,
  sign,
  verifyPaymentFile,
  writeReceiptFile,
} from '../../src/index.ts';
import {
  accountKey,
  DIR,
  GENESIS_FILE,
  gateway,
  genesis,
  granary,
  launchChromium,
  memberKey,
  newClient,
  PATIENTLY,
  payment,
  settle,
  WITH_CHROMIUM,
} from './network.ts';

const MEMBER = 20;
const BARLEY = `BARLEY@${MEMBER}`;
const MARKUP = '<img src=x onerror=alert(1)>';

interface NodeStatus {
  layer: string;
  index: number;
  pid: number;
  metrics: Record<string, number>;
}

describe('the console', WITH_CHROMIUM, () => {
  const client = newClient();
  const complaints: string[] = [];
  let browser: Browser;
  let page: Page;

  const visit = (path: string) => page.goto(`${gateway}/#/${path}`);
  const shows = (words: string | RegExp, within = 'main') => page.locator(within).getByText(words).first().waitFor();
  const follow = (name: string | RegExp) => page.getByRole('link', { name }).first().click();
  const row = (words: string) => page.getByRole('row').filter({ hasText: words }).first();

  async function drop(text: string) {
    const dataTransfer = await page.evaluateHandle((content) => {
      const transfer = new DataTransfer();
      transfer.items.add(new File([content], 'dropped.json'));
      return transfer;
    }, text);
    await page.dispatchEvent('main', 'drop', { dataTransfer });
  }

  async function download(name: string, within = page.locator('body')): Promise<string> {
    const [file] = await Promise.all([page.waitForEvent('download'), within.getByText(name).click()]);
    return readFile(await file.path(), 'utf8');
  }

  async function receiptOf(transaction: Awaited<ReturnType<typeof payment>>): Promise<string> {
    const answer = await client.submit(transaction, PATIENTLY);
    assert.ok('receipt' in answer);
    return writeReceiptFile(genesis, transaction, answer.receipt);
  }

  async function statusOf(layer: string, index: number): Promise<NodeStatus> {
    const { nodes } = JSON.parse(await granary('status', '--dir', DIR, '--json', '--metrics'));
    return nodes.find((node: NodeStatus) => node.layer === layer && node.index === index);
  }

  before(async () => {
    browser = await launchChromium();
    page = await browser.newPage();
    page.setDefaultTimeout(PATIENTLY.timeoutMillis);
    page.on('console', (message) => complaints.push(message.text()));
    page.on('pageerror', (error) => complaints.push(error.message));
    page.on('request', (request) => {
      if (new URL(request.url()).origin !== gateway) complaints.push(`it asked for ${request.url()}`);
    });
  });

  afterEach(() => assert.deepEqual(complaints.splice(0), []));
  after(() => browser.close());

  test('shows a healthy network, counts what settles, and times it', async () => {
    await visit('');
    await shows('All 12 nodes are healthy.');
    await page.locator('[data-measure="Sealed height"]').getByText('State root').waitFor();

    const began = new Date(Date.now() - 1000).toISOString();
    let paid = 0;
    const latency = page.locator('[data-measure=Latency]').getByText('ms median');
    for (const deadline = Date.now() + PATIENTLY.timeoutMillis; paid < 20 || !(await latency.isVisible()); paid++) {
      assert.ok(Date.now() < deadline, 'no latency was shown');
      await settle(client, await payment(400n, 401n, 1n));
    }
    await shows(/^[1-9]\d* transactions a second/);

    await eventually(async () => {
      const { seconds } = await (await fetch(`${gateway}/v1/network`)).json();
      const since: { time: string; transactions: number }[] = seconds;
      return since.reduce((sum, second) => sum + (second.time >= began ? second.transactions : 0), 0) === paid;
    }, `the seconds do not add up to the ${paid} payments`);
  });

  test('walks the nodes by keyboard, and gives a node’s word as its word', async () => {
    await page.getByRole('button', { name: /^ordering:0/ }).focus();
    await page.keyboard.press('ArrowRight');

    assert.match((await page.locator(':focus').getAttribute('aria-label')) ?? '', /^ordering:1 Healthy, run by /);
    await shows(/Says it is ready at height \d/, '[data-layer=ordering]');
  });

  test('verifies a dropped receipt, and follows it to its block and its batch', async () => {
    const operations = [{ type: 'transfer', from: 402n, to: 403n, amount: 1250n }] as const;
    const transaction = await sign(
      genesis,
      { origin: 402n, operations, reference: 'Invoice 7', memo: MARKUP },
      accountKey(402n),
    );
    await drop(await receiptOf(transaction));

    await shows('A genuine receipt: settled');
    await shows('Pay 1,250 UNIT@0 from account 402 to account 403');
    await shows(MARKUP);
    await shows('Invoice 7', '.reference');
    await shows('of 4 orderers made that block final');
    assert.equal(await page.locator('.fingerprint').textContent(), genesis.network);

    await follow('Follow its journey');
    await shows(/[34] of 4 storage nodes signed that their piece was on disk/);
    await shows(/[2-4] of 4 executors signed the same root/);
    assert.equal(JSON.parse(await download('Download the receipt')).id, transaction.key.id);

    await follow(/^block \d/);
    await page.getByRole('button', { name: 'Show transactions' }).first().click();
    await row(transaction.key.id).getByText('Transfer from 402 to 403').waitFor();
    await follow(/^Blocks$/);
    await page.getByRole('table', { name: 'Blocks' }).waitFor();
  });

  test('shows on a payee’s receipt what a hold paid out beside what came in', async () => {
    const terms = { from: 431n, to: 430n, amount: 900n, poster: 430n, releaser: 430n, expiresMillis: 0n };
    const placing = await sign(
      genesis,
      { origin: 431n, operations: [{ type: 'place-hold', ...terms }] },
      accountKey(431n),
    );
    await settle(client, placing);
    const operations = [
      { type: 'transfer', from: 430n, to: 431n, amount: 900n },
      { type: 'post-hold', hold: `431.${placing.key.id}.0`, amount: 900n },
    ] as const;
    const { key } = await settle(client, await sign(genesis, { origin: 430n, operations }, accountKey(430n)));
    const file = join(DIR, 'in-and-out.json');
    await visit('verify');
    await shows('Drop a receipt or a statement here');
    await granary('receipt', '--dir', DIR, '--account', '431', '--id', key.id, '--out', file);

    await drop(await readFile(file, 'utf8'));

    await shows('Received from account 430: 900 UNIT@0');
    assert.match(await page.locator('ol.operations').innerText(), /Hold paid out to account 430: −900 UNIT@0/);
  });

  test('verifies the receipt that a payee fetched for itself', async () => {
    const operations = [{ type: 'transfer', from: 408n, to: 409n, amount: 33n }] as const;
    const parts = { origin: 408n, operations, reference: `${MARKUP}\u202e` };
    const { key } = await settle(client, await sign(genesis, parts, accountKey(408n)));
    const file = join(DIR, 'paid.json');
    await granary('receipt', '--dir', DIR, '--account', '409', '--id', key.id, '--out', file);
    const paid = JSON.parse(await readFile(file, 'utf8'));

    await drop(JSON.stringify(paid));
    await shows('Received from account 408: 33 UNIT@0');
    await shows(`${MARKUP}\\u{202e}`, '.reference');
    await drop(JSON.stringify({ ...paid, reference: 'Invoice 8' }));
    await shows('"reference" is "Invoice 8"', '.failed');
    const entries = [{ ...paid.entries[0], amount: '34' }];
    await drop(JSON.stringify({ ...paid, entries }));
    await shows('but the proof shows "33"', '.failed');
    const inflated = paid.proof.payment.replace(
      `0000000000000021${'0'.repeat(16)}`,
      `0000000000000022${'0'.repeat(16)}`,
    );
    await drop(JSON.stringify({ ...paid, entries, proof: { payment: inflated } }));
    await shows('does not lead to the signed root', '.failed');
  });

  test('refuses a receipt that was changed, and does not dress a refusal as a payment', async () => {
    const receipt = JSON.parse(await receiptOf(await payment(404n, 405n, 70n)));
    const flipped = (hex: string, at: number) => hex.slice(0, at) + (hex[at] === '0' ? '1' : '0') + hex.slice(at + 1);
    const forgeries = {
      'is 700, but the proof shows 70': { ...receipt, operations: [{ ...receipt.operations[0], amount: 700 }] },
      'signature is not valid': { ...receipt, proof: { ...receipt.proof, seal: flipped(receipt.proof.seal, 240) } },
      'names another network': { ...receipt, network: flipped(receipt.network, 0) },
    };
    for (const [reason, forgery] of Object.entries(forgeries)) {
      await drop(JSON.stringify(forgery));
      await shows(reason, '.failed');
      await shows('Not genuine');
    }

    await drop(await receiptOf(await payment(404n, 405n, 10n ** 9n)));
    await shows('A genuine receipt, of a refusal: insufficient funds');
    await page.locator('input[type=file]').setInputFiles(GENESIS_FILE);
    await shows('The same network');
  });

  test('shows an asset, an account, its hold and its statement, and checks that statement as a file', async () => {
    const silo = nextAccount(genesis, (await client.book(MEMBER, PATIENTLY)).value);
    const [buyer, issuer] = [silo + BigInt(genesis.epoch.numbering.founders), BigInt(MEMBER)];
    const keys = { threshold: 1, keys: [accountKey(issuer).publicKey] };
    const goods = {
      type: 'grain',
      commodity: 'Barley',
      grade: 'Feed',
      cropYear: 2026,
      measure: 'tonnes',
      scale: 3,
    } as const;
    const operations: Operation[] = [
      { type: 'define-asset', asset: BARLEY, goods, issuer },
      { type: 'open-account', account: silo, asset: BARLEY, keys },
      { type: 'open-account', account: buyer, asset: BARLEY, keys },
      { type: 'issue', asset: BARLEY, to: silo, amount: 1_500_250n },
      {
        type: 'place-hold',
        from: silo,
        to: buyer,
        amount: 200_000n,
        poster: buyer,
        releaser: buyer,
        expiresMillis: 0n,
      },
    ];
    const signers = [memberKey(MEMBER), accountKey(issuer)];
    const reference = `=1+1, "${MARKUP}"`;
    await settle(client, await sign(genesis, { origin: originOfMember(MEMBER), operations, reference }, ...signers));

    await follow(/^Assets$/);
    await row(BARLEY).getByText('1,500.250').waitFor();
    await follow(BARLEY);
    await shows('1,500.250 tonnes');

    await page.getByRole('searchbox').fill(String(silo));
    await page.keyboard.press('Enter');
    await shows(`1,300.250 ${BARLEY}`);
    await row('Issued by').getByText('+1,500.250').waitFor();
    await row('Issued by').getByText(reference).waitFor();
    const opened = await row('Opening balance').locator('time').innerText();
    assert.ok(Date.parse(`${opened} UTC`) > genesis.createdMillis - 1000, `it opens at ${opened}, before genesis`);
    const desk = page.viewportSize();
    assert.ok(desk);
    await page.setViewportSize({ width: 375, height: 667 });
    for (const figure of ['+1,500.250', '1,300.250', '200.000']) {
      const box = await page.getByRole('table', { name: 'Statement' }).getByText(figure).last().boundingBox();
      assert.ok(box && box.x >= 0 && box.x + box.width <= 375, `${figure} is off a phone's screen`);
    }
    await page.setViewportSize(desk);
    const [json, csv] = [await download('Download JSON'), await download('Download CSV')];
    const receipt = await download('Receipt', row('Issued by'));
    assert.equal(JSON.parse(receipt).reference, reference);
    assert.ok(verifyPaymentFile(genesis, receipt).genuine);
    await follow(/^Hold$/);
    await shows(`200.000 ${BARLEY}`);
    await follow(/^Accounts$/);
    await page.getByRole('link', { name: genesis.members[MEMBER]?.name, exact: true }).click();
    await row('Hold placed').getByText('−200.000').waitFor();
    await row('Hold placed').getByText(reference).waitFor();
    await follow('Journey');
    await shows(`Issue 1,500.250 ${BARLEY} to account ${silo}`);

    for (const statement of [json, csv]) {
      await drop(statement);
      await shows('A genuine and complete statement');
      await drop(statement.replace('1500.250', '1500.251'));
      await shows('Not genuine');
    }
  });

  test('shows a debtor what it paid in a clearing, in every view', async () => {
    const [house, debtor, creditor] = [440n, 441n, 442n];
    const terms = { from: debtor, to: house, amount: 5000n, poster: house, releaser: house, expiresMillis: 0n };
    const placing = await sign(
      genesis,
      { origin: debtor, operations: [{ type: 'place-hold', ...terms }] },
      accountKey(debtor),
    );
    await settle(client, placing);
    const positions = [
      { account: debtor, amount: -3125n, hold: `${debtor}.${placing.key.id}.0` },
      { account: creditor, amount: 3125n },
    ];
    const operations = [{ type: 'clear', house, positions }] as const;
    await settle(client, await sign(genesis, { origin: house, operations }, accountKey(house)));

    await visit(`members/${(await client.account(debtor, PATIENTLY)).value?.member}`);
    await row('Paid in a clearing').getByText('−3,125').waitFor();
    await visit(`accounts/${debtor}`);
    await shows('Closing balance');
    await row('Paid in a clearing').getByText('−3,125').waitFor();
    await drop(await download('Receipt', row('Paid in a clearing')));
    await shows('−3,125 UNIT@0');
  });

  test('shows the statement of a busy account in parts', async () => {
    const operations = Array(32).fill({ type: 'transfer', from: 450n, to: 451n, amount: 1n });
    const pay = async () => settle(client, await sign(genesis, { origin: 450n, operations }, accountKey(450n)));
    for (let round = 0; round < 16; round++) await Promise.all(Array.from({ length: 50 }, pay));

    await visit('accounts/450');
    await shows('in the part of this period');
    await page.getByRole('button', { name: 'Earlier part' }).click();
    await row('Opening balance').getByText('1,000,000').waitFor();
    await shows('in the part of this period');
    assert.equal(await page.getByRole('button', { name: 'Earlier part' }).count(), 0);
  });

  test('shows a killed node as down and a liar as caught, and blames nobody else', async () => {
    await visit('');
    process.kill((await statusOf('storage', 1)).pid, 'SIGKILL');
    await granary('node', 'lie', '--dir', DIR, 'execution:2', 'false-root');

    await row('storage:1').getByText('Does not answer this gateway').waitFor();
    await row('execution:2')
      .getByText(/Proven Signed a false root for height \d/)
      .waitFor();
    await shows('Settling, with no margin in storage and execution. Of 12 nodes: 1 caught lying, 1 down.');
    await shows('Survives 1 more fault', '[data-layer=ordering]');

    const { key } = await settle(client, await payment(406n, 407n, 1n));
    await eventually(async () => {
      await page.goto('about:blank');
      await visit(`transactions/${key.origin}/${key.id}/${key.bodyHash}`);
      await shows('Run and sealed');
      return page.getByText('execution:2 signed a false one').isVisible();
    }, 'the journey does not show the false root');
  });

  test('runs under a policy that forbids markup from strings, and other hosts', async () => {
    const attempts = await page.evaluate(async () => [
      await (async () => document.body.insertAdjacentHTML('beforeend', '<b>'))().catch(() => 'refused'),
      await fetch(location.origin.replace('127.0.0.1', 'localhost'), { mode: 'no-cors' }).catch(() => 'refused'),
    ]);

    assert.deepEqual(attempts, ['refused', 'refused']);
    await excuse(/Content Security Policy|TrustedHTML/);
  });

  test('says so when the gateway stops answering, and recovers', async () => {
    await visit('');
    await shows('The three layers');
    await page.route('**/v1/**', (route) => route.abort());
    await shows('What you see is out of date');
    await follow(/^Blocks$/);
    // The page that is being left has the same words in its banner, so the new page's own failure is awaited first.
    await shows('This could not be shown');
    await shows('The gateway does not answer.');

    await page.unroute('**/v1/**');
    await page.getByRole('button', { name: 'Try again' }).click();
    await page.getByRole('table', { name: 'Blocks' }).waitFor();
    await excuse(/ERR_FAILED/);
  });

  test('leaves the network alone once nobody is looking', async () => {
    await visit('');
    await shows('The three layers');
    const links = async () => (await statusOf('ordering', 0)).metrics.links;
    const whileWatched = await links();
    await page.close();

    await eventually(async () => (await links()) === Number(whileWatched) - 2, 'the gateway kept its links', 10_000);
  });

  async function excuse(expected: RegExp) {
    await page.goto('about:blank');
    complaints.push(...complaints.splice(0).filter((words) => !expected.test(words)));
    await visit('verify');
  }
});

async function eventually(holds: () => Promise<boolean>, otherwise: string, everyMillis = 500) {
  for (const deadline = Date.now() + PATIENTLY.timeoutMillis; !(await holds()); await pause(everyMillis)) {
    assert.ok(Date.now() < deadline, otherwise);
  }
}
