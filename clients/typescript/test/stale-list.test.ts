/** B3202. The executors sign a list's keys with no time, so a gateway can keep them and show them later under a fresh seal. */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { decode, encode, hash } from '../src/codec/layout.ts';
import { hashOf } from '../src/crypto/hash.ts';
import { fromBase64, GranaryClient, NO_STORE, toBase64 } from '../src/index.ts';
import { firstKey, ListClaim, ListProof } from '../src/proof/list.ts';
import { RecordProof } from '../src/proof/register.ts';
import { accountReply, NOW_MILLIS, signedBy, tipReply } from './sample-ledger.ts';
import { GENESIS } from './vectors.ts';

const LIENS = { type: 'holds', account: 2n, asPayer: true, asPayee: false } as const;
const PRESENT = accountReply(900, 5n);

/** A new client asks a gateway that has the executors' word that there was no hold at that height. */
function listSignedAt(floorHeight: number) {
  const claim = {
    selection: LIENS,
    from: firstKey(LIENS, undefined),
    limit: 1024,
    floorHeight,
    keys: [],
    next: undefined,
  };
  const executors = signedBy('execution', [0, 2], GENESIS.bytesToSign('list', hash, hashOf('list', ListClaim, claim)));
  const { seal } = decode(RecordProof, fromBase64(PRESENT.proof));
  const proof = toBase64(encode(ListProof, { stretches: [{ ...claim, executors }], leaves: [], path: [], seal }));
  const gateway: typeof fetch = async (url) =>
    tipReply(url) ?? Response.json(String(url).includes('/holds') ? { proof } : PRESENT);
  const options = { genesis: GENESIS, gateway: 'http://gateway.test', fetch: gateway, now: () => NOW_MILLIS };
  return new GranaryClient({ ...options, store: NO_STORE }).list(LIENS);
}

test("a client's first read refuses a list that was signed below a fresh seal", async () => {
  assert.deepEqual((await listSignedAt(900)).value.records, []);
  await assert.rejects(listSignedAt(3), { name: 'GatewayLiedError', fault: 'stale-read' });
});
