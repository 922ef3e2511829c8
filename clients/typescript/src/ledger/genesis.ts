import { fromHex, type Hex, toHex } from '../codec/bytes.ts';
import {
  allowOnly,
  type JsonObject,
  numberIn,
  numbersIn,
  objectIn,
  objectsIn,
  parseJson,
  textIn,
} from '../codec/json.ts';
import type { ValueOf } from '../codec/layout.ts';
import {
  count,
  encode,
  hash,
  i32,
  type Layout,
  list,
  publicKey,
  rest,
  struct,
  text,
  u8,
  u16,
} from '../codec/layout.ts';
import { verifySignature } from '../crypto/ed25519.ts';
import { hashOf, ZERO_HASH } from '../crypto/hash.ts';
import type { Committee } from '../crypto/quorum.ts';
import { holds, wellFormed } from '../errors.ts';
import {
  Epoch,
  FIRST_PROTOCOL_VERSION,
  followHandovers,
  NEWEST_PROTOCOL_VERSION,
  RecordLimits,
  type StatementKind,
} from './epoch.ts';
import { Seats } from './handover.ts';

const OWN_LANE = -1;
const STANDARD_VOLUME_BLOCKS = 8192;
const MAX_RECORDS = 1_000_000_000;
const DAY_MILLIS = 86_400_000;
const Timing = struct({
  idWindowMillis: count,
  idSkewMillis: count,
  batchLifetimeMillis: count,
  tickMillis: count,
  delayMillis: count,
});
export type Timing = ValueOf<typeof Timing>;

const Member = struct({ name: text(i32), clientKey: publicKey });
export type Member = ValueOf<typeof Member>;

/** Each list is as long as that of the members, and has no count of its own. So this can be hashed, but not read back. */
const Capacity = struct({ perSecond: i32, reservations: rest(i32), dispersers: rest(i32), limits: rest(RecordLimits) });
type Capacity = ValueOf<typeof Capacity>;

const Founding = struct({
  version: u8,
  name: text(i32),
  createdMillis: count,
  timing: Timing,
  members: list(u16, Member),
  ordering: Seats,
  storage: Seats,
  execution: Seats,
  accounts: i32,
  accountsHash: hash,
  capacity: Capacity,
});

/** What version 3 appends. The keys are a pair for each member, and a missing observer's is all zeros. Pruning has one entry or none. */
const Additions = struct({
  volumeBlocks: i32,
  trial: u8,
  keys: rest(struct({ governanceKey: publicKey, observerKey: publicKey })),
  pruning: rest(struct({ archivers: list(u8, u8), keepSeconds: i32 })),
});
type Founding = ValueOf<typeof Founding> & ValueOf<typeof Additions>;

const WithAdditions = struct({ founding: Founding, additions: Additions });

/** In version 2, the length of a volume is hashed only if it is not the standard one. */
const WithShortVolumes = struct({ founding: Founding, volumeBlocks: i32 });

/**
 * The founding record, and the only thing that this package takes on trust. Never fetch it from a gateway. It also keeps
 * the handovers that have been verified against it, so whatever a client learns serves all who share the object.
 */
export class Genesis {
  /** The hash that names the network. */
  readonly network: Hex;
  readonly name: string;
  readonly createdMillis: number;
  readonly timing: Timing;
  /** Whether the founders agreed that one member may own enough nodes to forge results. Keep nothing of value on a trial. */
  readonly trial: boolean;
  readonly #founding: Founding;
  #epochs: readonly Epoch[];

  private constructor(founding: Founding) {
    this.network = networkOf(founding);
    this.trial = founding.trial === 1;
    this.name = founding.name;
    this.createdMillis = founding.createdMillis;
    this.timing = founding.timing;
    this.#founding = founding;
    const members = founding.members.map((member, at) => ({
      ...member,
      governanceKey: founding.keys[at]?.governanceKey ?? member.clientKey,
    }));
    const terms = { ...founding, members, parameters: encode(Capacity, founding.capacity) };
    this.#epochs = [Epoch.first(this.network, founding.createdMillis, terms)];
  }

  /** Reads the text of `genesis.json`, and refuses it unless every member has signed it and it is safe. */
  static parse(json: string): Genesis {
    const { genesis, missing } = Genesis.inspect(json);
    wellFormed(missing.length === 0, `the genesis file lacks a valid signature from ${missing.join(', ')}`);
    checkSafety(genesis.#founding);
    return genesis;
  }

  /** Reads a genesis file whoever has signed it, and names the members whose signature is absent or false. */
  static inspect(json: string): { genesis: Genesis; missing: string[] } {
    const file = parseJson(json);
    const genesis = new Genesis(checkFounding(readFounding(file)));
    wellFormed(
      genesis.network === textIn(file, 'network'),
      'its contents do not hash to the network that it names, so it has been changed',
    );
    const signatures = readSignatures(file, genesis.members.length);
    const agreement = genesis.bytesToSign('genesis', hash, genesis.network);
    const missing = genesis.members.filter(({ clientKey }, member) => {
      const signature = signatures.get(member);
      return signature === undefined || !verifySignature(clientKey, agreement, signature);
    });
    return { genesis, missing: missing.map((member) => member.name) };
  }

  /** The newest epoch that is known. */
  get epoch(): Epoch {
    return this.epochAt(this.#epochs.length - 1);
  }

  get members(): readonly Member[] {
    return this.epoch.members;
  }

  /** For each member, how many accounts and active holds it may have. */
  get limits(): readonly RecordLimits[] {
    return this.epoch.limits;
  }

  get ordering(): Committee {
    return this.epoch.ordering;
  }

  get execution(): Committee {
    return this.epoch.execution;
  }

  /** The verified handovers, in order. Keep them for `learn`, so that a later process cannot be shown an ended epoch. */
  get handovers(): Hex[] {
    return this.#epochs.flatMap((epoch) => epoch.handover ?? []);
  }

  epochAt(number: number): Epoch {
    const epoch = this.#epochs[number];
    holds(epoch !== undefined, 'unknown-epoch');
    return epoch;
  }

  /** Verifies handovers from any source, and keeps those that are new. If one is false it throws, and keeps none. */
  learn(handovers: readonly Hex[]): void {
    this.#epochs = followHandovers(this.#epochs, handovers);
  }

  /** Returns a copy that has learnt these handovers too. */
  withHandovers(handovers: readonly Hex[]): Genesis {
    const copy = new Genesis(this.#founding);
    copy.#epochs = followHandovers(this.#epochs, handovers);
    return copy;
  }

  /** The first four bytes of the network, with which every transaction begins. */
  get networkTag(): Hex {
    return this.network.slice(0, 8);
  }

  bytesToSign<T>(kind: StatementKind, layout: Layout<T>, statement: NoInfer<T>): Uint8Array {
    return this.epochAt(0).bytesToSign(kind, layout, statement);
  }
}

/** The members' keys other than their client keys. */
function laterKeysOf({ keys, members }: Founding): Hex[] {
  return keys.flatMap(({ governanceKey, observerKey }, at) => [
    ...(governanceKey === members[at]?.clientKey ? [] : [governanceKey]),
    ...(observerKey === ZERO_HASH ? [] : [observerKey]),
  ]);
}

/** Whether it has anything that version 2 has no place for. Every later genesis that is safe does. */
function hasAdditions(founding: Founding): boolean {
  return founding.trial === 1 || founding.pruning.length > 0 || laterKeysOf(founding).length > 0;
}

function networkOf(founding: Founding): Hex {
  if (hasAdditions(founding)) {
    return hashOf('genesis', WithAdditions, { founding, additions: founding });
  }
  const { volumeBlocks } = founding;
  return volumeBlocks === STANDARD_VOLUME_BLOCKS
    ? hashOf('genesis', Founding, founding)
    : hashOf('genesis', WithShortVolumes, { founding, volumeBlocks });
}

function readFounding(file: JsonObject): Founding {
  const layers = ['ordering', 'storage', 'execution'];
  const header = ['protocol_version', 'network', 'name', 'created_millis', 'timing', 'accounts', 'accounts_hash'];
  const optional = ['payment_keys', 'volume_blocks', 'trial', 'pruning', 'signatures'];
  allowOnly(file, ...header, 'capacity', 'members', ...layers, ...optional);
  wellFormed(file.trial === undefined || file.trial === true, 'trial can only be true');
  const timing = objectIn(file, 'timing');
  allowOnly(timing, 'id_window_millis', 'id_skew_millis', 'batch_lifetime_millis', 'tick_millis', 'delay_millis');
  return {
    version: numberIn(file, 'protocol_version'),
    name: textIn(file, 'name'),
    createdMillis: numberIn(file, 'created_millis'),
    timing: {
      idWindowMillis: numberIn(timing, 'id_window_millis'),
      idSkewMillis: numberIn(timing, 'id_skew_millis'),
      batchLifetimeMillis: numberIn(timing, 'batch_lifetime_millis'),
      tickMillis: numberIn(timing, 'tick_millis'),
      delayMillis: numberIn(timing, 'delay_millis'),
    },
    members: objectsIn(file, 'members').map((member) => {
      allowOnly(member, 'name', 'client_key', 'governance_key', 'observer_key');
      return { name: textIn(member, 'name'), clientKey: hexIn(member, 'client_key', 32) };
    }),
    ordering: readSeats(file, 'ordering'),
    storage: readSeats(file, 'storage'),
    execution: readSeats(file, 'execution'),
    accounts: numberIn(file, 'accounts'),
    accountsHash: hexIn(file, 'accounts_hash', 32),
    capacity: readCapacity(objectIn(file, 'capacity')),
    volumeBlocks: file.volume_blocks === undefined ? STANDARD_VOLUME_BLOCKS : numberIn(file, 'volume_blocks'),
    trial: file.trial ? 1 : 0,
    keys: objectsIn(file, 'members').map(readLaterKeys),
    pruning: file.pruning === undefined ? [] : [readPruning(objectIn(file, 'pruning'))],
  };
}

/** Pruning changes no proof, so only the network's hash needs it. */
function readPruning(pruning: JsonObject): Founding['pruning'][number] {
  allowOnly(pruning, 'archivers', 'keep_seconds');
  return { archivers: numbersIn(pruning, 'archivers'), keepSeconds: numberIn(pruning, 'keep_seconds') };
}

function readLaterKeys(member: JsonObject): Founding['keys'][number] {
  const governanceKey = hexIn(member, member.governance_key === undefined ? 'client_key' : 'governance_key', 32);
  const observerKey = member.observer_key === undefined ? undefined : hexIn(member, 'observer_key', 32);
  wellFormed(governanceKey !== ZERO_HASH && observerKey !== ZERO_HASH, "a member's key is all zeros");
  return { governanceKey, observerKey: observerKey ?? ZERO_HASH };
}

function readCapacity(capacity: JsonObject): Capacity {
  allowOnly(capacity, 'per_second', 'reservations', 'dispersers', 'limits');
  return {
    perSecond: numberIn(capacity, 'per_second'),
    reservations: numbersIn(capacity, 'reservations'),
    dispersers: numbersIn(capacity, 'dispersers'),
    limits: objectsIn(capacity, 'limits').map((own) => {
      allowOnly(own, 'accounts', 'holds');
      return { accounts: numberIn(own, 'accounts'), holds: numberIn(own, 'holds') };
    }),
  };
}

function readSeats(file: JsonObject, layer: string): Seats {
  const seats = objectsIn(file, layer);
  wellFormed(seats.length >= 4 && seats.length <= 255, `the ${layer} layer needs between 4 and 255 nodes`);
  return seats.map((seat) => {
    allowOnly(seat, 'member', 'key', 'host', 'port');
    return { member: numberIn(seat, 'member'), key: hexIn(seat, 'key', 32) };
  });
}

function readSignatures(file: JsonObject, members: number): Map<number, Hex> {
  const entries = file.signatures === undefined ? [] : objectsIn(file, 'signatures');
  return new Map(
    entries.map((entry) => {
      allowOnly(entry, 'member', 'signature');
      const member = numberIn(entry, 'member');
      wellFormed(member >= 0 && member < members, "a signature is no member's");
      return [member, hexIn(entry, 'signature', 64)];
    }),
  );
}

function checkFounding(founding: Founding): Founding {
  const { capacity, members, timing } = founding;
  const seats = [...founding.ordering, ...founding.storage, ...founding.execution];
  const keys = [
    ...members.map((member) => member.clientKey),
    ...laterKeysOf(founding),
    ...seats.map((seat) => seat.key),
  ];
  wellFormed(
    founding.version !== FIRST_PROTOCOL_VERSION || !hasAdditions(founding),
    'before version 3 a genesis has no trial, no governance keys and no observers',
  );
  wellFormed(
    founding.version >= FIRST_PROTOCOL_VERSION && founding.version <= NEWEST_PROTOCOL_VERSION,
    'it is for another version of the protocol',
  );
  wellFormed(founding.createdMillis >= 0, 'the creation time cannot be negative');
  wellFormed(founding.accounts > 0, 'there must be at least one account');
  wellFormed(within(timing.idWindowMillis, 1, DAY_MILLIS), 'the id window must be between 1 ms and a day');
  wellFormed(within(timing.idSkewMillis, 0, timing.idWindowMillis), 'the id skew must be between 0 and the window');
  wellFormed(within(timing.batchLifetimeMillis, 1, 30_000), 'the batch lifetime must be between 1 ms and 30 s');
  wellFormed(within(timing.tickMillis, 20, 500), 'the tick must be between 20 and 500 ms');
  wellFormed(within(timing.delayMillis, 5, 1000), 'the delay bound must be between 5 ms and a second');
  wellFormed(within(founding.volumeBlocks, 1, STANDARD_VOLUME_BLOCKS), 'a volume must have between 1 and 8,192 blocks');
  checkCapacity(capacity, members.length, founding.storage.length);
  checkLimits(capacity.limits, members.length);
  wellFormed(new Set(keys).size === keys.length, 'a key is used twice');
  wellFormed(
    seats.every((seat) => within(seat.member, 0, members.length - 1)),
    'a node belongs to no member',
  );
  return founding;
}

/** A ledger that was founded before these rules keeps running. */
function checkSafety({ version, trial, members, keys, ordering, storage, execution }: Founding): void {
  if (version === FIRST_PROTOCOL_VERSION) return;
  members.forEach(({ name, clientKey }, at) => {
    wellFormed(keys[at]?.governanceKey !== clientKey, `${name} has no governance key apart from its client key`);
    const owned = (seats: Seats): number => seats.filter((seat) => seat.member === at).length;
    const ownsTooMuch =
      3 * owned(ordering) >= ordering.length ||
      3 * owned(storage) > storage.length ||
      3 * owned(execution) >= execution.length;
    wellFormed(
      trial === 1 || !ownsTooMuch,
      `${name} owns more of a layer than it survives, and this is not declared a trial`,
    );
  });
}

function checkCapacity({ perSecond, reservations, dispersers }: Capacity, members: number, storageNodes: number): void {
  wellFormed(within(perSecond, 1, 1_000_000), 'the capacity must be between 1 and a million a second');
  wellFormed(
    reservations.length === members && dispersers.length === members,
    'each member needs one reservation and one disperser',
  );
  wellFormed(
    reservations.every((reservation) => reservation > 0),
    'every member needs a reservation',
  );
  wellFormed(
    reservations.reduce((sum, reservation) => sum + reservation, 0) <= perSecond,
    'the reservations add up to more than the capacity',
  );
  wellFormed(
    dispersers.every((disperser) => within(disperser, OWN_LANE, storageNodes - 1)),
    "a member's disperser is no storage node",
  );
}

function checkLimits(limits: readonly RecordLimits[], members: number): void {
  wellFormed(limits.length === members, 'each member needs a capacity of accounts and holds');
  wellFormed(
    limits.every(({ accounts, holds }) => accounts >= 0 && holds >= 0),
    "a member's capacity cannot be negative",
  );
  wellFormed(
    limits.reduce((sum, { accounts, holds }) => sum + accounts + 2 * holds, 0) <= MAX_RECORDS,
    "the members' accounts and holds add up to more than a billion records",
  );
}

function hexIn(parent: JsonObject, name: string, length: number): Hex {
  const bytes = fromHex(textIn(parent, name));
  wellFormed(bytes.length === length, `"${name}" is not ${2 * length} hex digits`);
  return toHex(bytes);
}

function within(value: number, least: number, most: number): boolean {
  return value >= least && value <= most;
}
