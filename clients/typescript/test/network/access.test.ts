/** The client and the console at a gateway that asks for a token. The gateway is open again afterwards. */
import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, before, describe, test } from 'node:test';
import { GranaryClient, NO_STORE, NoAnswerError } from '../../src/index.ts';
import {
  DIR,
  fileWith,
  gateway,
  genesis,
  granary,
  launchChromium,
  newClient,
  PATIENTLY,
  payment,
  settle,
  WITH_CHROMIUM,
} from './network.ts';

const gatewayCommand = (...words: string[]) => granary('gateway', ...words, '--dir', DIR);

async function restartWith(settings: string) {
  await fileWith('gateway.toml', settings);
  await gatewayCommand('stop');
  await gatewayCommand('start');
}

describe('a gateway that asks for a token', async () => {
  const usual = await readFile(join(DIR, 'gateway.toml'), 'utf8');
  const name = `test-${Date.now()}`;
  let token: string;

  before(async () => {
    await restartWith('');
    token = await gatewayCommand('token', 'create', name, '--may', 'send');
  });
  after(() => restartWith(usual));

  test('serves the client only with one', async () => {
    await assert.rejects(
      newClient().account(701),
      (error) => error instanceof NoAnswerError && error.problem?.code === 'no-token',
    );

    const client = new GranaryClient({ store: NO_STORE, genesis, gateway, token });
    const { height } = await settle(client, await payment(700n, 701n, 5n));
    assert.ok((await client.account(701, PATIENTLY)).height >= height);
  });

  test('has the console ask for one, use it, and ask again once it is revoked', WITH_CHROMIUM, async (context) => {
    const browser = await launchChromium();
    context.after(() => browser.close());
    const page = await browser.newPage();
    page.setDefaultTimeout(PATIENTLY.timeoutMillis);

    await page.goto(`${gateway}/#/accounts/701`);
    await page.getByLabel('Token').fill(token.trim());
    await page.getByRole('button', { name: 'Sign in' }).click();
    await page.getByText('Closing balance').waitFor();

    await page.getByRole('link', { name: 'Network' }).click();
    await page.getByText('Sealed height').first().waitFor();
    await gatewayCommand('token', 'revoke', name);
    await page.getByText('That token is unknown, revoked or expired').waitFor();
    await page.getByRole('button', { name: 'Sign out' }).click();
    await page.getByText('This gateway needs a token').waitFor();
  });
});
