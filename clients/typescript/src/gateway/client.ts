import { fromHex, type Hex, toBase64 } from '../codec/bytes.ts';
import { instant } from '../codec/instant.ts';
import { printJson } from '../codec/json.ts';
import { decode, encode, i64 } from '../codec/layout.ts';
import { holds, isVerdict, NoAnswerError, ProofError, wellFormed } from '../errors.ts';
import { checkPayment, type PaymentFile, sealsOfPayment } from '../files/payment-file.ts';
import { AssetId, formatAmount } from '../ledger/asset.ts';
import { type Entry, entryHash } from '../ledger/entry.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { TransactionKey, windowOf } from '../ledger/id.ts';
import type { HoldId } from '../ledger/operation.ts';
import {
  type Account,
  type Asset,
  emptyBook,
  type Hold,
  type MemberBook,
  RecordKey,
  type TicketUse,
} from '../ledger/records.ts';
import type { Transaction } from '../ledger/transaction.ts';
import { type AssetEntry, type AssetFeedPage, placeOf } from '../proof/asset-feed.ts';
import { type FeedPage, FeedProof } from '../proof/feed.ts';
import type { Listed, ListPage, Selection } from '../proof/list.ts';
import { type Reading, verifyAssetFeedPage, verifyFeedPage, verifyListPage, verifyRecord } from '../proof/offline.ts';
import { type Return, returnOfFirst } from '../proof/return.ts';
import { isHistoric } from '../proof/seal.ts';
import type { Statement } from '../proof/statement.ts';
import { type Answer, answerIn, requirePresent } from './answer.ts';
import { type CallOptions, within } from './deadline.ts';
import { Floor } from './floor.ts';
import { entriesOf } from './follow.ts';
import { GatewayMember } from './gateway-member.ts';
import { askAcrossEpochs, fetchHandovers } from './handovers.ts';
import { type KeyedAnswer, keyedAnswerIn, type TransferOrder } from './keyed-transfer.ts';
import { Link, proofIn, type Question, type Reply } from './link.ts';
import { type PageOptions, pathOfList } from './list-path.ts';
import { MAX_SEAL_AGE_MILLIS, OrderersTime } from './orderers-time.ts';
import { PayerScales } from './payer-scales.ts';
import { type Period, statementIn } from './statement-reply.ts';
import { type ClientStore, StoredHandovers } from './store.ts';

/** A gateway sends at most 25,000 entries, of about a kilobyte each. */
const MAX_STATEMENT_BYTES = 48 * 2 ** 20;
/** A page never splits a block, and so may have 131,072 entries. */
const MAX_STATEMENT_PAGE_BYTES = 256 * 2 ** 20;
/** A page of an asset's feed has at most 13,500 entries, and a proof of 5 MB. */
const MAX_ASSET_PAGE_BYTES = 24 * 2 ** 20;

export interface ClientOptions {
  readonly genesis: Genesis;
  /** Such as `http://127.0.0.1:8080`. It is not trusted: the client signs for itself, and checks every answer. */
  readonly gateway: string | URL;
  /** From the gateway's operator, unless it has opened reading. To submit, it must have been made with `--may send`. */
  readonly token?: string;
  /** The number of the gateway's member, whose payment keys are meant. `transfer` and `keyOutcome` need it. */
  readonly member?: number;
  /** Keeps the handovers and the floor across restarts. In Node, use `folderStore` from `granary-ledger/node`. */
  readonly store: ClientStore;
  /** Carries every request, such as through a proxy. Without it Node uses its `http`, which is several times faster. */
  readonly fetch?: typeof fetch;
  /** Unix milliseconds, by which a seal is judged too old. */
  readonly now?: () => number;
}

/**
 * Talks to a gateway, and believes nothing but proofs that lead to the genesis file.
 *
 * A read is proven at or above the floor as it was when the read began, under a seal at most 30 s old. It rejects with
 * GatewayLiedError or NoAnswerError. `submit` and `outcome` never reject for anything that a gateway does, since an
 * exception is easily taken for "it did not happen": without a proof, their answer is `unknown`.
 */
export class GranaryClient {
  readonly genesis: Genesis;
  readonly #link: Link;
  readonly #floor: Floor;
  readonly #now: () => number;
  readonly #orderersTime: OrderersTime;
  readonly #scales = new PayerScales(this);
  readonly #handovers: StoredHandovers;
  readonly #member: GatewayMember;
  #mayLackHandover = false;

  constructor(options: ClientOptions) {
    wellFormed(options.store?.keepHandovers !== undefined, "a client needs a store, such as folderStore('granary')");
    this.genesis = options.genesis;
    this.#link = new Link(options.gateway, options.fetch, options.token);
    this.#floor = new Floor(this.genesis, options.store);
    this.#handovers = new StoredHandovers(this.genesis, options.store);
    this.#now = options.now ?? Date.now;
    this.#orderersTime = new OrderersTime(this.#link, this.genesis, this.#now);
    this.#member = new GatewayMember(this.#link, options.member);
  }

  /** The highest height that this client, or one that shares its store, has seen saved or read. */
  async floor(): Promise<number> {
    await this.#handovers.load();
    return this.#floor.height();
  }

  /** Makes later reads reflect a height that was seen elsewhere, such as in a receipt that the payer sent. */
  raiseFloor(height: number): Promise<void> {
    return this.#floor.raise(height);
  }

  /** Sends a transaction until its outcome is proven. Sending it again, at any time, is safe and gets the same. */
  async submit(transaction: Transaction, options?: CallOptions): Promise<Answer> {
    try {
      transaction.verify(this.genesis);
    } catch (cause) {
      if (cause instanceof ProofError) return { status: 'invalid', key: transaction.key, cause };
      throw cause;
    }
    const body = JSON.stringify({ transaction: toBase64(transaction.bytes) });
    return this.#answer(transaction.key, { path: '/v1/transactions', body }, options, transaction);
  }

  /** Watches without sending. The key is in every entry that the transaction made. */
  async outcome(key: TransactionKey, options?: CallOptions): Promise<Answer> {
    encode(TransactionKey, key);
    return this.#answer(key, { path: `/v1/transactions/${key.origin}/${key.id}/${key.bodyHash}` }, options);
  }

  /**
   * Has the gateway sign and pay a transfer, once for this key, through whichever of its member's gateways it is sent.
   * The receipt proves the payment. That the gateway makes no other rests on the gateway, which has the payer's key.
   */
  async transfer(key: string, order: TransferOrder, options?: CallOptions): Promise<KeyedAnswer> {
    wellFormed(/^[ -~]{1,255}$/.test(key), 'a payment key has 1 to 255 ASCII characters');
    for (const number of [order.from, order.to, order.amount]) encode(i64, number);
    const member = this.#member.number;
    return this.#keyed(options, async (signal) => {
      const scale = await this.#scales.of(order.from, { ...options, signal });
      await this.#member.requireSame(signal);
      const amount = formatAmount(order.amount, scale);
      const { from, to, reference } = order;
      return {
        about: `payment key ${key}`,
        path: '/v1/transfers?voucher=true',
        headers: { 'Idempotency-Key': JSON.stringify(key) },
        body: printJson({ from, to, amount, ...(reference ? { reference } : {}) }),
        believe: (reply) => keyedAnswerIn(this.genesis, reply, { key, member, order }),
      };
    });
  }

  /** Asks what a key has paid, and never pays. For an unused key the answer is `unknown`, with a problem of status 404. */
  async keyOutcome(key: string, options?: CallOptions): Promise<KeyedAnswer> {
    const member = this.#member.number;
    return this.#keyed(options, async (signal) => {
      await this.#member.requireSame(signal);
      return {
        about: `payment key ${key}`,
        // In a path, the keys "." and ".." would name a folder, however they were encoded.
        path: /^\.\.?$/.test(key)
          ? `/v1/keys?key=${key}&voucher=true`
          : `/v1/keys/${encodeURIComponent(key)}?voucher=true`,
        believe: (reply) => keyedAnswerIn(this.genesis, reply, { key, member }),
      };
    });
  }

  /** The value is undefined if it is proven that there is no such account. */
  async account(number: bigint | number, options?: CallOptions): Promise<Reading<Account | undefined>> {
    const asked = BigInt(number);
    return this.#record({ type: 'account', number: asked }, `account ${asked}`, `/v1/accounts/${asked}`, options);
  }

  asset(id: AssetId, options?: CallOptions): Promise<Reading<Asset | undefined>> {
    return this.#record({ type: 'asset', id }, `asset ${id}`, `/v1/assets/${id}`, options);
  }

  hold(id: HoldId, options?: CallOptions): Promise<Reading<Hold | undefined>> {
    return this.#record({ type: 'hold', id }, `hold ${id}`, `/v1/holds/${id}`, options);
  }

  /** Which transaction has used a draft's ticket. It is forgotten after the deadline, so ask `draftOutcome` instead. */
  ticket(name: Hex, options?: CallOptions): Promise<Reading<TicketUse | undefined>> {
    return this.#record({ type: 'ticket', name }, `ticket ${name}`, `/v1/tickets/${name}`, options);
  }

  /** How long a member's feed is, how many accounts and holds it has, and its highest account (see `nextAccount`). */
  async book(member: number, options?: CallOptions): Promise<Reading<MemberBook>> {
    const read = await this.#record({ type: 'book', member }, `member ${member}`, `/v1/members/${member}`, options);
    return { ...read, value: read.value ?? emptyBook(member) };
  }

  /** Up to 1,024 of a member's entries. The cursor is the number of entries that came before: 0 at first. */
  feed(member: number, cursor: number, options?: CallOptions): Promise<Reading<FeedPage>> {
    const believe = byProof((proof) => verifyFeedPage(this.genesis, member, cursor, proof));
    return this.#read(`member ${member}'s feed`, `/v1/members/${member}/entries?cursor=${cursor}`, believe, options);
  }

  /**
   * A member's entries as they come, through any outage, until the signal aborts. To resume, give the last one's `sequence + 1`.
   * It throws a RangeError if a handover rules out an entry before its cursor, since another then takes that number.
   */
  follow(member: number, cursor: number, options?: CallOptions): AsyncGenerator<Entry, void> {
    let last: Entry | undefined;
    let readIn = this.genesis.epoch;
    const pageAt = async (next: number) => {
      const { epoch } = this.genesis;
      const { value: page } = await this.feed(member, next, options);
      if (last && readIn !== this.genesis.epoch) {
        const [again] = (await this.feed(member, last.sequence, options)).value.entries;
        if (!again || entryHash(again) !== entryHash(last))
          throw new RangeError(
            `a handover has ruled out entry ${last.sequence} of this feed, and perhaps earlier ones`,
          );
      }
      readIn = epoch;
      last = page.entries.at(-1) ?? last;
      return { ...page, entries: page.entries.filter(({ sequence }) => sequence >= cursor) };
    };
    return entriesOf(pageAt, cursor > 0 ? cursor - 1 : cursor, options?.signal);
  }

  /** An asset's entries at all members, from about 8,000 of the ledger's. The cursor is '0' at first, or any height. */
  async assetFeed(asset: AssetId, cursor: string, options?: CallOptions): Promise<Reading<AssetFeedPage>> {
    encode(AssetId, asset);
    placeOf(cursor);
    const believe = byProof((proof) => verifyAssetFeedPage(this.genesis, asset, cursor, proof));
    const path = `/v1/assets/${asset}/entries?proofs=true&cursor=${cursor}`;
    return this.#read(`the feed of ${asset}`, path, unlessProblem(believe), options, MAX_ASSET_PAGE_BYTES);
  }

  /**
   * An asset's entries as they come, through any outage, until the signal aborts. To resume, give the last one's `nextCursor`.
   * It throws a RangeError if a handover rules out a block that it has passed, since another then takes that height.
   */
  followAsset(asset: AssetId, cursor: string, options?: CallOptions): AsyncGenerator<AssetEntry, void> {
    let passed = { epoch: this.genesis.epoch.number, height: 0 };
    const pageAt = async (next: string) => {
      const { value: page, height } = await this.assetFeed(asset, next, options);
      const epoch = this.genesis.epoch.number;
      const kept = passed.epoch < epoch ? this.genesis.epochAt(passed.epoch + 1).opening.height : passed.height;
      if (kept < passed.height) throw new RangeError(`a handover has ruled out the blocks after height ${kept}`);
      const place = placeOf(page.nextCursor);
      passed = { epoch, height: Math.min(height, place.index > 0 ? place.height : place.height - 1) };
      return page;
    };
    return entriesOf(pageAt, cursor, options?.signal);
  }

  /** A page of a member's accounts, an asset's holders or an account's holds, proven complete. */
  async list<S extends Selection>(
    selection: S,
    page: PageOptions = {},
    options?: CallOptions,
  ): Promise<Reading<ListPage<Listed<S>>>> {
    const path = pathOfList(selection, page);
    const believe = (reply: Reply, floor: number) => {
      const read = byProof((proof) => verifyListPage(this.genesis, selection, page.cursor, proof))(reply);
      if (read !== undefined && !read.historic) requireAtFloor(read.value.floorHeight, floor);
      return read;
    };
    return within(options, async (signal) => {
      // The executors sign a list's keys with a height but no time. So the floor must first rise to that of a fresh seal.
      await this.#subjectOf(selection, { ...options, signal });
      return this.#read(`a list of ${selection.type}`, path, unlessProblem(believe), { ...options, signal });
    });
  }

  /**
   * Every entry of a period, with its opening and closing balance. A period that has not ended is cut at the seal's time.
   * The value is undefined if it is proven that there is no such account.
   */
  async statement(
    number: bigint | number,
    period: Period = {},
    options?: CallOptions,
  ): Promise<Reading<Statement | undefined>> {
    const asked = BigInt(number);
    const query = new URLSearchParams({ from: instant(period.fromMillis ?? 0), handovers: 'false' });
    if (period.toMillis !== undefined) query.set('to', instant(period.toMillis));
    if (period.limit !== undefined) query.set('limit', `${period.limit}`);
    const believe = (reply: Reply) => statementIn(this.genesis, asked, period, reply);
    return this.#read(
      `account ${asked}'s statement`,
      `/v1/accounts/${asked}/statement?${query}`,
      believe,
      options,
      period.limit === undefined ? MAX_STATEMENT_BYTES : MAX_STATEMENT_PAGE_BYTES,
    );
  }

  /**
   * A payee's receipt for the transaction that made an entry of a feed or a statement, with all its entries in that account.
   * An expiry has none. Its account is as fresh as any read. To keep it, give it to `writePaymentFile`.
   */
  async receipt(
    entry: Pick<Entry, 'account' | 'sequence'>,
    options?: CallOptions,
  ): Promise<{ value: PaymentFile; proof: Uint8Array }> {
    const believeAt = (floor: number) => async (reply: Reply, deadline: AbortSignal) => {
      const hex = (reply.proof as Reply | undefined)?.payment;
      if (typeof hex !== 'string') return undefined;
      const proof = fromHex(hex);
      const value = checkPayment(this.genesis, proof);
      const isAsked = ({ account, sequence }: Entry) => account === entry.account && sequence === entry.sequence;
      holds(value.entries.some(isAsked), 'wrong-subject', 'the receipt is of another entry');
      requirePresent(isHistoric(this.genesis, sealsOfPayment(proof)));
      requireAtFloor(value.height, floor);
      const [ofAccount, ...others] = sealsOfPayment(proof).map((seal) => seal.attestation);
      this.#requireFresh(ofAccount?.timeMillis ?? 0);
      const times = [ofAccount ?? [], others, value.entries].flat();
      await this.#orderersTime.require(Math.max(...times.map(({ timeMillis }) => timeMillis)), deadline);
      return { value, proof };
    };
    const about = `entry ${entry.sequence} of account ${entry.account}`;
    const path = `/v1/accounts/${entry.account}/receipts/${entry.sequence}?handovers=false`;
    const read = await this.#askAtFloor({ about, path }, believeAt, options);
    // A later entry can prove the transaction's entries beside an account that was read before them.
    await this.#floor.raiseToProven(Math.max(read.value.height, ...read.value.entries.map(({ height }) => height)));
    return read;
  }

  /**
   * The operation that pays back the payment which made an entry of the payee's: so many minor units of it, or else all.
   * Sign it with the payee's keys, and submit it as any other.
   */
  async returnOf(
    entry: Pick<Entry, 'account' | 'member' | 'sequence'>,
    amount?: bigint,
    options?: CallOptions,
  ): Promise<Return> {
    const { proof } = await this.feed(entry.member, entry.sequence, options);
    return returnOfFirst(this.genesis, decode(FeedProof, proof), entry.account, amount);
  }

  /** Whoever may read a list may read this record too. */
  #subjectOf(selection: Selection, options: CallOptions): Promise<Reading<unknown>> {
    if (selection.type === 'holds') return this.account(selection.account, options);
    return selection.type === 'holders' ? this.asset(selection.asset, options) : this.book(selection.member, options);
  }

  async #ask<T>(question: Question<T>, deadline: AbortSignal): Promise<T> {
    await this.#handovers.load();
    try {
      return await askAcrossEpochs(this.#link, this.genesis, question, deadline);
    } finally {
      await this.#handovers.keep();
    }
  }

  /** A floor that a handover has ruled out gets no proof, so after a read times out the next one asks for the handovers. */
  #askAtFloor<T>(
    request: Omit<Question<T>, 'believe'>,
    believeAt: (floor: number) => Question<T>['believe'],
    options?: CallOptions,
  ): Promise<T> {
    return within(options, async (deadline) => {
      if (this.#mayLackHandover) {
        this.#mayLackHandover = false;
        await fetchHandovers(this.#link, this.genesis, deadline).catch((error) => {
          // The read may succeed without them.
          if (!(error instanceof NoAnswerError || isVerdict(error))) throw error;
        });
      }
      const floor = await this.floor();
      const path = `${request.path}${request.path.includes('?') ? '&' : '?'}floor=${floor}`;
      try {
        return await this.#ask({ ...request, path, believe: believeAt(floor) }, deadline);
      } finally {
        this.#mayLackHandover ||= deadline.aborted && floor > 0;
      }
    });
  }

  #askOutcome<T extends Answer | KeyedAnswer>(question: Question<T>, signal: AbortSignal): Promise<T> {
    const believe = async (reply: Reply) => {
      const { epoch, timing } = this.genesis;
      const answer: T | undefined = await question.believe(reply, signal);
      if (answer?.status === 'expired' && epoch.number > 0) {
        // Executors can vouch for an expiry only if their epoch outlasted the window. A fresh seal shows that it did.
        const { timeMillis } = await this.book(0, { signal });
        requirePresent(this.genesis.epoch !== epoch);
        if (timeMillis <= windowOf(answer.key.id, timing).closesMillis)
          throw new NoAnswerError("the id's window is still open");
      }
      if (answer?.status === 'expired') {
        await this.#orderersTime.require(windowOf(answer.key.id, timing).closesMillis, signal);
      } else if (answer && 'receipt' in answer) {
        const { opensMillis } = windowOf(answer.key.id, timing);
        await this.#orderersTime.require(Math.max(opensMillis, answer.receipt.seal.attestation.timeMillis), signal);
      }
      const isOld =
        answer && 'receipt' in answer && answer.receipt.seal.attestation.timeMillis < this.#now() - MAX_SEAL_AGE_MILLIS;
      // A fresh receipt shows by itself that no charter has replaced the key that vouched.
      if (answer && 'member' in answer && (isOld || !('receipt' in answer))) {
        await this.#orderersTime.requireRecent(signal);
        requirePresent(this.genesis.epoch !== epoch);
      }
      return isOld ? { ...answer, historic: true } : answer;
    };
    return this.#ask({ ...question, believe }, signal);
  }

  async #keyed(
    options: CallOptions | undefined,
    question: (deadline: AbortSignal) => Promise<Question<KeyedAnswer>>,
  ): Promise<KeyedAnswer> {
    try {
      const answer = await within(options, async (deadline) => this.#askOutcome(await question(deadline), deadline));
      if ('height' in answer) await this.#floor.raiseToProven(answer.height);
      return answer;
    } catch (cause) {
      return { status: 'unknown', cause: cause instanceof Error ? cause : new Error(String(cause)) };
    }
  }

  async #record<K extends RecordKey>(key: K, about: string, path: string, options?: CallOptions) {
    // A name that the caller got wrong must fail here, and not later as though the gateway had lied.
    encode(RecordKey, key);
    return this.#read(
      about,
      path,
      byProof((proof) => verifyRecord(this.genesis, key, proof)),
      options,
    );
  }

  async #read<T>(
    about: string,
    path: string,
    verify: (reply: Reply, floor: number) => Reading<T> | undefined,
    options?: CallOptions,
    maxBytes?: number,
  ) {
    const believeAt = (floor: number) => async (reply: Reply, deadline: AbortSignal) => {
      const read = verify(reply, floor);
      if (read === undefined) return undefined;
      requirePresent(read.historic);
      requireAtFloor(read.height, floor);
      this.#requireFresh(read.timeMillis);
      await this.#orderersTime.require(read.timeMillis, deadline);
      return read;
    };
    const read = await this.#askAtFloor({ about, path, maxBytes }, believeAt, options);
    await this.#floor.raiseToProven(read.height);
    return read;
  }

  /** An old seal is no lie: the ledger may be standing still, or our clock may be wrong. */
  #requireFresh(sealMillis: number): void {
    if (sealMillis < this.#now() - MAX_SEAL_AGE_MILLIS) throw new NoAnswerError('its proof is over 30 s old');
  }

  async #answer(
    key: TransactionKey,
    request: { path: string; body?: string },
    options?: CallOptions,
    sent?: Transaction,
  ): Promise<Answer> {
    const about = `transaction ${key.id}`;
    const believe = (reply: Reply) => answerIn(this.genesis, key, reply, sent?.body.operations);
    try {
      const answer = await within(options, (deadline) => this.#askOutcome({ about, believe, ...request }, deadline));
      if (answer.status !== 'expired') await this.#floor.raiseToProven(answer.height);
      return answer;
    } catch (cause) {
      return { status: 'unknown', key, cause: cause instanceof Error ? cause : new Error(String(cause)) };
    }
  }
}

function requireAtFloor(height: number, floor: number): void {
  holds(height >= floor, 'stale-read', `it is from height ${height}, but height ${floor} has been seen`);
}

function byProof<T>(verify: (proof: Uint8Array) => T): (reply: Reply) => T | undefined {
  return (reply) => {
    const proof = proofIn(reply);
    return proof && verify(proof);
  };
}

/** A problem's proof is of a record that is missing, and must not be taken for a false page. */
function unlessProblem<T>(believe: (reply: Reply, floor: number) => T | undefined): typeof believe {
  return (reply, floor) => (reply.code === undefined ? believe(reply, floor) : undefined);
}
