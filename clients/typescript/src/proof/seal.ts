import { checked, count, hash, i32, i64, list, oneOf, signature, struct, u16, type ValueOf } from '../codec/layout.ts';
import { verifySignature } from '../crypto/ed25519.ts';
import { hashOf } from '../crypto/hash.ts';
import { Path, rootFrom } from '../crypto/merkle.ts';
import { holds } from '../errors.ts';
import type { Committee, Genesis } from '../ledger/genesis.ts';

/** Told of each check as it passes, in words for people. */
export type Trail = (passed: string) => void;

export const Signatures = checked(
  list(u16, struct({ signer: u16, signature })),
  (entries) => entries.length <= 255 && entries.every(({ signer }, at) => signer > (entries[at - 1]?.signer ?? -1)),
  'signers must be distinct and in rising order',
);
export type Signatures = ValueOf<typeof Signatures>;

export const Attestation = struct({
  height: count,
  block: hash,
  timeMillis: count,
  stateRoot: hash,
  resultsRoot: hash,
});

export const Vote = struct({
  choice: oneOf('kind of vote', 1, ['notarize', 'nullify', 'finalize']),
  view: checked(i64, (view) => view > 0n && view < 2n ** 60n, 'no such view'),
  block: hash,
});

export const StateSummary = struct({ records: i32, registerRoot: hash, historyRoot: hash });

/** What two layers have signed about one block. Every proof that this package accepts starts from a seal. */
export const Seal = struct({
  attestation: Attestation,
  executors: Signatures,
  vote: Vote,
  orderers: Signatures,
  state: StateSummary,
});
export type Seal = ValueOf<typeof Seal>;

export const BlockRecord = struct({
  height: count,
  block: hash,
  timeMillis: count,
  results: i32,
  resultsRoot: hash,
  entries: i32,
  entriesRoot: hash,
});

export const ProvenBlock = struct({ record: BlockRecord, path: Path });
export type ProvenBlock = ValueOf<typeof ProvenBlock>;

export function checkSeal(genesis: Genesis, seal: Seal, trail?: Trail): void {
  const { attestation, executors, vote, orderers } = seal;
  holds(hashOf('state', StateSummary, seal.state) === attestation.stateRoot, 'bad-proof');
  checkQuorum(genesis.execution, genesis.bytesToSign('attestation', Attestation, attestation), executors);
  trail?.(
    `${executors.length} of ${genesis.execution.keys.length} executors signed the state at height ${attestation.height}`,
  );
  holds(vote.choice === 'finalize' && vote.block === attestation.block, 'not-finalized');
  checkQuorum(genesis.ordering, genesis.bytesToSign('vote', Vote, vote), orderers);
  trail?.(`${orderers.length} of ${genesis.ordering.keys.length} orderers made that block final`);
}

/** The seal must have been checked. */
export function checkBlock(seal: Seal, { record, path }: ProvenBlock): void {
  const root = rootFrom(path, hashOf('leaf', BlockRecord, record), record.height - 1, seal.attestation.height);
  holds(root === seal.state.historyRoot, 'bad-proof');
}

/** Every signature must be valid, also those beyond the quorum, so that a proof never wrongs a signer. */
export function checkQuorum(committee: Committee, message: Uint8Array, signatures: Signatures): void {
  holds(signatures.length >= committee.quorum, 'too-few-signatures');
  for (const entry of signatures) {
    const key = committee.keys[entry.signer];
    holds(key !== undefined, 'unknown-signer');
    holds(verifySignature(key, message, entry.signature), 'bad-signature');
  }
}
