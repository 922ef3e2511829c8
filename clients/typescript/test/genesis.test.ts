import assert from 'node:assert/strict';
import { test } from 'node:test';
import { hash } from '../src/codec/layout.ts';
import { Genesis, MalformedError, toHex } from '../src/index.ts';
import { GENESIS, GENESIS_JSON, repositoryFile, sampleKey } from './vectors.ts';

async function signedBy(name: string): Promise<string> {
  const signature = toHex(await sampleKey(name).sign(GENESIS.bytesToSign('genesis', hash, GENESIS.network)));
  return JSON.stringify({ ...JSON.parse(GENESIS_JSON), signatures: [{ member: 0, signature }] });
}

test('genesis is taken only if every member has signed it', async () => {
  const forged = await signedBy('ordering:0');

  assert.equal(Genesis.parse(await signedBy('member:0')).network, GENESIS.network);
  assert.throws(() => Genesis.parse(GENESIS_JSON), /lacks a valid signature from Prairie Cooperative/);
  assert.throws(() => Genesis.parse(forged), /lacks a valid signature/);
});

test('short volumes name another network', () => {
  const network = '3f6437b7e3a550bf468923597d55879618cc7ec1e2754ed9a7d2e4369409c438';
  const changed = { ...JSON.parse(GENESIS_JSON), volume_blocks: 8 };

  assert.equal(Genesis.inspect(JSON.stringify({ ...changed, network })).genesis.network, network);
  assert.throws(() => Genesis.inspect(JSON.stringify(changed)), /has been changed/);
});

test('pruning names another network', () => {
  const network = '580bf1298db0d4a0c64803944909544c4128641f089521614a92657678a5eb96';
  const changed = {
    ...JSON.parse(GENESIS_JSON),
    protocol_version: 3,
    pruning: { archivers: [0, 2], keep_seconds: 60 },
  };

  assert.equal(Genesis.inspect(JSON.stringify({ ...changed, network })).genesis.network, network);
});

test('a genesis file that was changed is refused, unless only an address was', () => {
  const executor = GENESIS.execution.keys[0] as string;
  const changes = [
    [executor, sampleKey('a stranger').publicKey],
    ['"accounts" : 5', '"accounts" : 6'],
    ['"accounts" : 5', '"accounts" : 5, "quorum" : 1'],
    ['300000', '300001'],
    ['"tick_millis" : 100', '"tick_millis" : 101'],
    ['"delay_millis" : 50', '"delay_millis" : 51'],
    ['70000', '70001'],
    ['63000', '62999'],
    ['"accounts" : 100000', '"accounts" : 100001'],
    ['"holds" : 20000', '"holds" : 20001'],
    ['[ 0 ]', '[ 1 ]'],
    ['Prairie', 'Prayrie'],
  ] as const;
  for (const [before, after] of changes) {
    assert.throws(() => Genesis.inspect(GENESIS_JSON.replace(before, after)), MalformedError, after);
  }
  assert.equal(Genesis.inspect(GENESIS_JSON.replace('7600', '7700')).genesis.network, GENESIS.network);
});

test('a genesis of version 3 names the keys that govern', () => {
  const genesis = Genesis.parse(repositoryFile('docs/vectors/version-3/genesis.json'));

  genesis.learn([repositoryFile('docs/vectors/version-3/handover.hex').trim()]);

  assert.equal(genesis.epoch.number, 1);
  assert.equal(genesis.trial, false);
});

test('an unsafe genesis is refused even if all have signed it', () => {
  const file = (name: string): string => repositoryFile(`docs/vectors/version-3/${name}.json`);

  assert.equal(Genesis.parse(file('trial')).trial, true);
  assert.throws(() => Genesis.parse(file('undeclared-trial')), /not declared a trial/);
  assert.throws(() => Genesis.parse(file('client-key-governs')), /no governance key/);
  assert.throws(() => Genesis.parse(JSON.stringify({ ...JSON.parse(file('trial')), trial: undefined })), /changed/);
  assert.throws(() => Genesis.inspect(JSON.stringify({ ...JSON.parse(GENESIS_JSON), trial: true })), /version 3/);
});
