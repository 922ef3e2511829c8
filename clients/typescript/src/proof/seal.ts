import { count, hash, i32, type Layout, struct, type ValueOf } from '../codec/layout.ts';
import { hashOf } from '../crypto/hash.ts';
import { Path, rootFrom } from '../crypto/merkle.ts';
import { checkQuorum, Signatures } from '../crypto/quorum.ts';
import { holds } from '../errors.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { BlockHeader, epochOfView, VIEWS_PER_EPOCH, Vote } from '../ledger/handover.ts';

/** Told of each check as it passes, in words for people. */
export type Trail = (passed: string) => void;

export const Attestation = struct({
  height: count,
  block: hash,
  timeMillis: count,
  stateRoot: hash,
  resultsRoot: hash,
});

export const StateSummary = struct({ records: i32, registerRoot: hash, historyRoot: hash });

const Signed = struct({
  attestation: Attestation,
  executors: Signatures,
  vote: Vote,
  orderers: Signatures,
  state: StateSummary,
});

/**
 * What two layers have signed about one block. Every proof that this package accepts starts from a seal. After the first
 * epoch it ends with the block's header, so that the orderers too vouch for its height and time.
 */
export type Seal = ValueOf<typeof Signed> & { readonly header?: BlockHeader };
export const Seal: Layout<Seal> = {
  read(input) {
    const signed = Signed.read(input);
    return epochOf(signed) === 0 ? signed : { header: BlockHeader.read(input), ...signed };
  },
  write(seal, output) {
    Signed.write(seal, output);
    if (seal.header) BlockHeader.write(seal.header, output);
  },
};

export function epochOf(seal: Seal): number {
  return epochOfView(seal.vote.view);
}

/** Whether any of the seals is of an epoch that is known to have ended, so that retired keys could have made it. */
export function isHistoric(genesis: Genesis, seals: readonly Seal[]): boolean {
  return seals.some((seal) => epochOf(seal) < genesis.epoch.number);
}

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
  const epoch = genesis.epochAt(epochOf(seal));
  epoch.requireKnownVersion();
  const isAfterStart = epoch.number === 0 || precedes(epoch.opening, attestation);
  const isBeforeEnd = epoch === genesis.epoch || precedes(attestation, genesis.epochAt(epoch.number + 1).opening);
  holds(isAfterStart && isBeforeEnd, 'wrong-epoch');
  checkQuorum(epoch.execution, epoch.bytesToSign('attestation', Attestation, attestation), executors);
  trail?.(
    `${executors.length} of ${epoch.execution.keys.length} executors signed the state at height ${attestation.height}`,
  );
  holds(vote.choice === 'finalize' && vote.block === attestation.block, 'not-finalized');
  if (epoch.number > 0) checkHeader(seal);
  checkQuorum(epoch.ordering, epoch.bytesToSign('vote', Vote, vote), orderers);
  trail?.(`${orderers.length} of ${epoch.ordering.keys.length} orderers made that block final`);
}

type Place = Pick<BlockHeader, 'height' | 'timeMillis'>;

function precedes(earlier: Place, later: Place): boolean {
  return earlier.height < later.height && earlier.timeMillis < later.timeMillis;
}

function checkHeader({ attestation, header, vote }: Seal): void {
  holds(
    header !== undefined &&
      hashOf('blockHeader', BlockHeader, header) === attestation.block &&
      header.height === attestation.height &&
      header.timeMillis === attestation.timeMillis &&
      header.view % VIEWS_PER_EPOCH !== 0n,
    'not-finalized',
  );
  holds(epochOfView(header.view) === epochOfView(vote.view), 'wrong-epoch');
}

/**
 * Whether something is dated after the block that vouches for it. Retired keys could otherwise prove later events under a
 * seal of their own epoch. While only the first epoch is known, nothing bounds a seal's own time, so this would gain nothing.
 */
export function isAnachronism(genesis: Genesis, timeMillis: number, blockMillis: number): boolean {
  return timeMillis > blockMillis && genesis.epoch.number > 0;
}

/** The seal must have been checked. */
export function checkBlock(genesis: Genesis, seal: Seal, { record, path }: ProvenBlock): void {
  const root = rootFrom(path, hashOf('leaf', BlockRecord, record), record.height - 1, seal.attestation.height);
  holds(
    root === seal.state.historyRoot && !isAnachronism(genesis, record.timeMillis, seal.attestation.timeMillis),
    'bad-proof',
  );
}
