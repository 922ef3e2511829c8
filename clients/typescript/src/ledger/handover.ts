/** The layouts of the chain that a client needs: a block's header, a vote on it, and the handover that begins an epoch. */
import {
  bytes,
  checked,
  count,
  hash,
  i32,
  i64,
  type Layout,
  list,
  oneOf,
  publicKey,
  struct,
  text,
  u8,
  u16,
  type ValueOf,
} from '../codec/layout.ts';
import { Signatures } from '../crypto/quorum.ts';

export const VIEWS_PER_EPOCH = 2n ** 40n;

export function epochOfView(view: bigint): number {
  return view < 0n ? -1 : Number(view / VIEWS_PER_EPOCH);
}

export const BlockHeader = struct({
  view: i64,
  height: count,
  parentView: i64,
  parent: hash,
  timeMillis: count,
  payload: hash,
});
export type BlockHeader = ValueOf<typeof BlockHeader>;

export const Vote = struct({
  choice: oneOf('kind of vote', 1, ['notarize', 'nullify', 'finalize']),
  view: checked(i64, (view) => view > 0n && view < 2n ** 60n, 'no such view'),
  block: hash,
});

export const Seats = checked(
  list(u16, struct({ member: u16, key: publicKey })),
  (seats) => seats.length >= 4 && seats.length <= 255,
  'a layer needs between 4 and 255 nodes',
);
export type Seats = ValueOf<typeof Seats>;

const Terms = struct({
  version: u8,
  members: list(u16, struct({ name: text(i32), clientKey: publicKey, governanceKey: publicKey })),
  ordering: Seats,
  storage: Seats,
  execution: Seats,
  parameters: bytes(i32),
});
export type Terms = ValueOf<typeof Terms>;

export const Charter = struct({
  network: hash,
  epoch: count,
  previousOpening: hash,
  deadlineMillis: i64,
  terms: Terms,
});

export const Opening = struct({ charter: Charter, members: Signatures, carried: bytes(i32) });

/** What an executor echoes, and what a member adopts. */
export const BlockInRound = struct({ round: i32, block: hash });

const Kind = oneOf('kind of handover', 1, ['ordered', 'adopted']);
const Ordered = struct({ vote: Vote, orderers: Signatures });
const Adopted = struct({
  round: checked(i32, (round) => round > 0, "a recovery's rounds begin at 1"),
  members: Signatures,
});

/** Who chose an opening block: the orderers, or the members in a round of a recovery. */
export type Decision = ValueOf<typeof Ordered> | ValueOf<typeof Adopted>;
const Decision: Layout<Decision> = {
  read: (input) => (Kind.read(input) === 'ordered' ? Ordered.read(input) : Adopted.read(input)),
  write(decision, output) {
    Kind.write('vote' in decision ? 'ordered' : 'adopted', output);
    if ('vote' in decision) Ordered.write(decision, output);
    else Adopted.write(decision, output);
  },
};

export const Handover = struct({
  header: BlockHeader,
  opening: Opening,
  decision: Decision,
  executors: Signatures,
});
