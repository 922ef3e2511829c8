import { encode, struct } from '../codec/layout.ts';
import { wellFormed } from '../errors.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { holdId, type Operation } from '../ledger/operation.ts';
import { type FeedProof, ProvenEntry } from './feed.ts';
import { Attestation, epochOf, ProvenBlock, StateSummary } from './seal.ts';

export type Return = Extract<Operation, { type: 'return' }>;

const Paths = struct({ proven: ProvenEntry, block: ProvenBlock, state: StateSummary });

/** Returns the payment that is the first entry of a verified page: so many minor units of it, or else all. */
export function returnOfFirst(genesis: Genesis, page: FeedProof, account: bigint, amount?: bigint): Return {
  const [first] = page.blocks;
  const proven = first?.entries[0];
  wellFormed(
    first !== undefined && proven?.entry.account === account,
    `account ${account} has no entry ${page.cursor}`,
  );
  const { entry } = proven;
  wellFormed(
    entry.amount > 0n && (entry.kind === 'transfer' || entry.kind === 'post'),
    `entry ${entry.sequence} is no payment to account ${account}`,
  );
  const { seal } = page.book;
  const epoch = genesis.epochAt(epochOf(seal));
  return {
    type: 'return',
    from: account,
    to: entry.counterparty,
    amount: amount ?? entry.amount,
    payment: holdId(entry.transaction, entry.step),
    sequence: BigInt(entry.sequence),
    evidence: {
      paths: encode(Paths, { proven, block: first.block, state: seal.state }),
      attested: epoch.bytesToSign('attestation', Attestation, seal.attestation),
      witnesses: seal.executors.map(({ signer, signature }) => ({
        key: epoch.execution.keys[signer] as string,
        signature,
      })),
    },
  };
}
