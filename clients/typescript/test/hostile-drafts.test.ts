/** B3201 and B3217. `SignersWordsTest` runs these drafts on the real ledger, and checks that Java's words about them are true. */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { toUtf8 } from '../src/codec/bytes.ts';
import { rest, u8 } from '../src/codec/layout.ts';
import { hashOf } from '../src/crypto/hash.ts';
import { Draft, Genesis, MalformedError, plainWords } from '../src/index.ts';
import { repositoryFile, rowsOf, sampleKey } from './vectors.ts';

const { genesis } = Genesis.inspect(repositoryFile('docs/vectors/genesis-drafts.json'));
const ROWS = rowsOf('docs/vectors/hostile-drafts.csv');
const SIGNERS = ['bank', 'borrower', 'old', 'new'].map(sampleKey);

function unlessRefused(error: unknown): undefined {
  assert.ok(error instanceof MalformedError, String(error));
}

async function verdictOn(body: string, proofs: string): Promise<{ verdict: string; text?: string }> {
  const records = proofs.split(' ').map((index) => ROWS[Number(index)]?.[1]);
  const file = { format: 'granary-draft-1', network: genesis.network, body, signatures: [], proofs: { records } };
  const draft = await Promise.resolve()
    .then(() => Draft.parse(genesis, JSON.stringify(file)))
    .catch(unlessRefused);
  if (draft === undefined) return { verdict: 'refused' };
  const signer = SIGNERS.find(({ publicKey }) => draft.body.signers.includes(publicKey));
  assert.ok(signer);
  const signed = await draft.signedBy(signer).catch(unlessRefused);
  const { text } = plainWords(draft);
  return { verdict: `${signed ? 'signed' : 'shown'} ${hashOf('leaf', rest(u8), [...toUtf8(text)])}`, text };
}

test('a hostile draft is refused, or told in the same words, as in Java', async () => {
  const drafts = ROWS.filter(([kind]) => kind === 'draft');
  for (const [seed, [, body = '', proofs = '', expected]] of drafts.entries()) {
    const { verdict, text } = await verdictOn(body, proofs);
    assert.equal(verdict, expected, `seed ${seed}: ${verdict}, not ${expected}\n${text}`);
  }
  assert.equal(new Set(drafts.map((row) => row[3]?.split(' ')[0])).size, 3);
});
