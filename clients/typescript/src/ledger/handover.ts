/** The layouts of the chain that a client needs: a block's header, a vote on it, and the handover that begins an epoch. */
import {
  bytes,
  checked,
  count,
  hash,
  i32,
  i64,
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

export const OpeningEcho = struct({ round: i32, block: hash });

export const Handover = struct({
  header: BlockHeader,
  opening: Opening,
  kind: oneOf('kind of handover', 1, ['ordered']),
  vote: Vote,
  orderers: Signatures,
  executors: Signatures,
});
