/** The running network that scripts/check-typescript starts. Each test file keeps to accounts of its own. */
import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { chromium } from 'playwright-core';
import { type Answer, GranaryClient, NO_STORE, sign, type Transaction } from '../../src/index.ts';
import { openDemo } from '../../src/node.ts';

assert.ok(process.env.GRANARY_DIR, 'set GRANARY_DIR to the folder of a running network');

export const DIR = process.env.GRANARY_DIR;
export const GENESIS_FILE = join(DIR, 'genesis.json');
export const { genesis, gateway, accountKey, memberKey } = await openDemo(DIR);
export const PATIENTLY = { timeoutMillis: 120_000 };
export const WITH_CHROMIUM = { skip: process.env.GRANARY_CHROMIUM ? false : 'GRANARY_CHROMIUM is not set' };

export function newClient(url = gateway): GranaryClient {
  return new GranaryClient({ store: NO_STORE, genesis, gateway: url });
}

/** Runs the `granary` command, which must succeed, and returns what it printed. */
export async function granary(...args: string[]): Promise<string> {
  const command = fileURLToPath(new URL('../../../../granary', import.meta.url));
  return (await promisify(execFile)(command, args)).stdout;
}

export async function fileWith(name: string, text: string): Promise<string> {
  await writeFile(join(DIR, name), text);
  return join(DIR, name);
}

export function payment(from: bigint, to: bigint, amount: bigint, id?: string): Promise<Transaction> {
  return sign(genesis, { id, origin: from, operations: [{ type: 'transfer', from, to, amount }] }, accountKey(from));
}

export async function settle(client: GranaryClient, transaction: Transaction) {
  const answer = await client.submit(transaction, PATIENTLY);
  assert.ok(answer.status === 'settled', outcomeOf(answer));
  return answer;
}

export function outcomeOf(answer: Answer): string {
  if ('cause' in answer) return `${answer.status}: ${answer.cause.message}`;
  return answer.status === 'refused' ? answer.outcome : answer.status;
}

export function launchChromium() {
  return chromium.launch({ executablePath: process.env.GRANARY_CHROMIUM, args: ['--disable-gpu', '--disable-quic'] });
}
