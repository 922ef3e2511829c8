/** Genuine proofs of any state, made with the sample network's published keys. */
import { toBase64, toHex } from '../src/codec/bytes.ts';
import { encode } from '../src/codec/layout.ts';
import { hashOf, ZERO_HASH } from '../src/crypto/hash.ts';
import { MerkleTree } from '../src/crypto/merkle.ts';
import { Signatures } from '../src/crypto/quorum.ts';
import { Finalization } from '../src/gateway/orderers-time.ts';
import { newTransactionId, type Outcome, sign, type Transaction } from '../src/index.ts';
import { BlockHeader, Vote } from '../src/ledger/handover.ts';
import { TransactionKey } from '../src/ledger/id.ts';
import type { RecordKey, RegisterRecord } from '../src/ledger/records.ts';
import { Receipt, Result } from '../src/proof/receipt.ts';
import { RecordProof, RegisterLeaf } from '../src/proof/register.ts';
import { Attestation, BlockRecord, type Seal, StateSummary } from '../src/proof/seal.ts';
import { GENESIS, sampleKey } from './vectors.ts';

export const NOW_MILLIS = GENESIS.createdMillis;
const BLOCK = 'b1'.repeat(32);

export function transfer(amount: bigint, id = newTransactionId(NOW_MILLIS)): Promise<Transaction> {
  const operations = [{ type: 'transfer', from: 1n, to: 2n, amount }] as const;
  return sign(GENESIS, { id, origin: 1n, operations }, sampleKey('account:1'));
}

export function signedBy(layer: string, signers: number[], message: Uint8Array): Signatures {
  return signers.map((signer) => ({
    signer,
    signature: toHex(sampleKey(`${layer}:${signer}`).sign(message) as Uint8Array),
  }));
}

export function sealOf(height: number, roots: Partial<Seal['state']>, timeMillis = NOW_MILLIS): Seal {
  const state = { records: 1, registerRoot: ZERO_HASH, historyRoot: ZERO_HASH, ...roots };
  const stateRoot = hashOf('state', StateSummary, state);
  const attestation = { height, block: BLOCK, timeMillis, stateRoot, resultsRoot: ZERO_HASH };
  const vote = { choice: 'finalize', view: BigInt(height), block: BLOCK } as const;
  const executors = signedBy('execution', [0, 2], GENESIS.bytesToSign('attestation', Attestation, attestation));
  const orderers = signedBy('ordering', [0, 1, 3], GENESIS.bytesToSign('vote', Vote, vote));
  return { attestation, executors, vote, orderers, state };
}

/** What a gateway says at `/v1/tip`. The orderers have finalized whatever time is asked for, until their epoch's end. */
export function tipReply(url: unknown, endMillis = Number.POSITIVE_INFINITY): Response | undefined {
  const { pathname, searchParams } = new URL(String(url));
  if (pathname !== '/v1/tip') return undefined;
  const timeMillis = Math.min(Number(searchParams.get('since')), endMillis);
  const header = { view: 9n, height: 9, parentView: 8n, parent: BLOCK, timeMillis, payload: BLOCK };
  const vote = { choice: 'finalize', view: 9n, block: hashOf('blockHeader', BlockHeader, header) } as const;
  const orderers = signedBy('ordering', [0, 1, 3], GENESIS.bytesToSign('vote', Vote, vote));
  return Response.json({
    header: toBase64(encode(BlockHeader, header)),
    finalization: toBase64(encode(Finalization, { vote, orderers })),
  });
}

/** A register that holds these records, which come in rising order of key, and proves what is asked by any slot. */
export function registerOf(records: RegisterRecord[], height = 3, timeMillis = NOW_MILLIS) {
  const leaves = records.map((record, slot) => ({ next: records[(slot + 1) % records.length] as RecordKey, record }));
  const tree = new MerkleTree(leaves.map((leaf) => hashOf('leaf', RegisterLeaf, leaf)));
  const seal = sealOf(height, { records: records.length, registerRoot: tree.root }, timeMillis);
  return (key: RecordKey, slot: number) => {
    const proven = { level: 0, index: slot, leaves: leaves.slice(slot, slot + 1), path: tree.path(slot) };
    return encode(RecordProof, { key, proven, seal });
  };
}

/** Of account 2, as a gateway sends it. */
export function accountReply(height: number, balance: bigint, timeMillis = NOW_MILLIS): { proof: string } {
  const keys = { threshold: 1, keys: [BLOCK] };
  const shared = {
    type: 'account',
    member: 0,
    asset: 'UNIT@0',
    status: 'open',
    frozenByIssuer: false,
    consentWithdrawn: false,
    issuer: false,
    keys,
  } as const;
  const accounts = [0n, 1n, 2n, 3n, 4n].map((number) => ({ ...shared, number, balance, held: 0n, entries: ZERO_HASH }));
  return { proof: toBase64(registerOf(accounts, height, timeMillis)({ type: 'account', number: 2n }, 2)) };
}

/** What a gateway says of account 1, which is under this key, and of its asset. */
export function payerReply(url: unknown): Response | undefined {
  const asset = 'UNIT@0';
  const keys = { threshold: 1, keys: [sampleKey('account:1').publicKey] };
  const records: RegisterRecord[] = [
    {
      type: 'account',
      number: 1n,
      member: 0,
      asset,
      status: 'open',
      issuer: false,
      keys,
      balance: 0n,
      held: 0n,
      entries: ZERO_HASH,
      frozenByIssuer: false,
      consentWithdrawn: false,
    },
    {
      type: 'asset',
      id: asset,
      goods: { type: 'currency', name: 'Unit', scale: 2 },
      issuer: 0n,
      issued: 0n,
      powers: [],
      consents: { restricted: false, members: [] },
    },
  ];
  const slot = ['/v1/accounts/1', `/v1/assets/${asset}`].indexOf(new URL(String(url)).pathname);
  const record = records[slot];
  return record && Response.json({ proof: toBase64(registerOf(records)(record as RecordKey, slot)) });
}

export function receiptOf(key: TransactionKey, outcome: Outcome, height: number, sealedMillis = NOW_MILLIS): Receipt {
  const result = { key, outcome };
  const resultsRoot = hashOf('leaf', Result, result);
  const record = {
    height,
    block: BLOCK,
    timeMillis: NOW_MILLIS,
    results: 1,
    resultsRoot,
    entries: 0,
    entriesRoot: ZERO_HASH,
  };
  const history = new MerkleTree([...Array(height - 1).fill(BLOCK), hashOf('leaf', BlockRecord, record)]);
  return {
    proven: { result, position: 0, path: [] },
    block: { record, path: history.path(height - 1) },
    seal: sealOf(height, { historyRoot: history.root }, sealedMillis),
  };
}

export function receiptReply(receipt: Receipt): { proof: string } {
  return { proof: toBase64(encode(Receipt, receipt)) };
}

export function absenceReply(key: TransactionKey, executors: number[], layer = 'execution'): { absence: string } {
  const signatures = signedBy(layer, executors, GENESIS.bytesToSign('absence', TransactionKey, key));
  return { absence: toBase64(encode(Signatures, signatures)) };
}

export function displacementOf(key: TransactionKey, executors: number[]): string {
  const signatures = signedBy('execution', executors, GENESIS.bytesToSign('displacement', TransactionKey, key));
  return toBase64(encode(Signatures, signatures));
}
