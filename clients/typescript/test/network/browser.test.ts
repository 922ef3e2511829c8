import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { test } from 'node:test';
import { DIR, GENESIS_FILE, gateway, granary, launchChromium, payment, WITH_CHROMIUM } from './network.ts';

test("in Chromium, the gateway's bundle checks Java's receipt, pays, and reads", WITH_CHROMIUM, async (context) => {
  const receiptFile = join(DIR, 'browser-receipt.json');
  await granary('transfer', '--dir', DIR, '--from', '300', '--to', '301', '--amount', '70', '--receipt', receiptFile);
  const given = {
    bundle: `${gateway}/granary.js`,
    genesisText: await readFile(GENESIS_FILE, 'utf8'),
    receipt: await readFile(receiptFile, 'utf8'),
    transaction: [...(await payment(300n, 301n, 5n)).bytes],
  };
  const browser = await launchChromium();
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(gateway);

  const seen = await page.evaluate(async ({ bundle, genesisText, receipt, transaction }) => {
    const ledger: typeof import('../../src/index.ts') = await import(bundle);
    const genesis = ledger.Genesis.parse(genesisText);
    const client = new ledger.GranaryClient({ store: ledger.NO_STORE, genesis, gateway: location.origin });
    const forged = ledger.verifyReceiptFile(genesis, receipt.replace(/"amount" : 70/, '"amount" : 700'));
    const stranger = ledger.signerFromSeed(crypto.getRandomValues(new Uint8Array(32)));
    const operations = [{ type: 'transfer', from: 300n, to: 301n, amount: 1n }] as const;
    const theft = await client.submit(await ledger.sign(genesis, { origin: 300n, operations }, stranger));
    return {
      genuine: ledger.verifyReceiptFile(genesis, receipt).genuine,
      forged: forged.genuine || forged.reason,
      theft: theft.status === 'refused' && theft.outcome,
      paid: (await client.submit(ledger.Transaction.parse(Uint8Array.from(transaction)))).status,
      balance: (await client.account(301)).value?.balance,
    };
  }, given);

  assert.deepEqual(seen, {
    genuine: true,
    forged: '"operations[0].amount" is 700, but the proof shows 70',
    theft: 'wrong-key',
    paid: 'settled',
    balance: 1_000_075n,
  });
});
